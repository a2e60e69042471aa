//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use std::collections::BTreeSet;

use hmesh_event::{MAX_REPEAT_COUNT, Parser, ParserOptions, TimeZone};
use jiff::Timestamp;

use crate::{FAILED_LOGIN, NOW_MS, parse_event};

/// Returns the number of distinct events in `connections`, each of which has its own parser.
fn count_events(connections: &[&[String]]) -> usize {
    let mut identities = BTreeSet::new();
    for lines in connections {
        let mut parser = Parser::default();
        for line in *lines {
            let event = parse_event(&mut parser, line);
            identities.extend((event.get_fingerprints()).map(|value| (event.time_ms, value)));
        }
    }
    identities.len()
}

fn format_failure(second: u32) -> String {
    FAILED_LOGIN.replace("09:59:00", &format!("09:59:{second:02}"))
}

fn format_summary(second: u32, repeat_count: u32) -> String {
    let prefix = format!("message repeated {repeat_count} times: [ Failed");
    format_failure(second).replace("Failed", &prefix) + "]"
}

#[test]
#[should_panic(expected = "equal messages of two hosts count once")]
fn equal_messages_of_two_hosts_on_two_connections_are_two_events() {
    let lines = ["crane-7", "crane-8"].map(|host| FAILED_LOGIN.replace("crane-7", host));
    assert_eq!(count_events(&[&lines[..1], &[format_failure(1)]]), 2);
    assert_eq!(
        count_events(&[&lines[..1], &lines[1..]]),
        2,
        "equal messages of two hosts count once"
    );
}

#[test]
#[should_panic(expected = "equal lines with different headers count once")]
fn equal_lines_of_two_servers_behind_one_relay_are_two_events() {
    let format_request = |host: &str, path: &str| {
        format!(
            r#"Jan  8 09:59:00 {host} nginx: 203.0.113.9 - - [08/Jan/2027:09:59:00 +0000] "GET {path} HTTP/1.1" 404 1"#
        )
    };
    let count_requests =
        |path| count_events(&[&[format_request("web-1", "/a"), format_request("web-2", path)]]);
    assert_eq!(count_requests("/b"), 2);
    assert_eq!(
        count_requests("/a"),
        2,
        "equal lines with different headers count once"
    );
}

#[test]
#[should_panic(expected = "equal lines of one connection count once")]
fn equal_lines_of_one_connection_are_separate_events() {
    assert_eq!(count_events(&[&[0, 1, 2].map(format_failure)]), 3);
    assert_eq!(
        count_events(&[&[0, 0, 0].map(format_failure)]),
        3,
        "equal lines of one connection count once"
    );
}

#[test]
#[should_panic(expected = "repeats above MAX_REPEAT_COUNT are not counted")]
fn a_repeat_summary_counts_in_full() {
    let count_repeats = |repeat_count| count_events(&[&[format_summary(0, repeat_count)]]) as u32;
    assert_eq!(count_repeats(MAX_REPEAT_COUNT), MAX_REPEAT_COUNT);
    assert_eq!(
        count_repeats(1500),
        1500,
        "repeats above MAX_REPEAT_COUNT are not counted"
    );
}

#[test]
#[should_panic(expected = "a URL forges an nginx entry")]
fn a_url_with_a_newline_forges_no_nginx_entry() {
    const HEADER: &str = "2027/01/08 09:59:00 [error] 41#41: *7";
    let forged = format!(r#"{HEADER} user "a": password mismatch, client: 10.20.0.9, server: a"#);
    let is_forged = |path: &str| {
        let text = format!("{HEADER} open() \"{path}\n{forged}\n\" failed, client: 203.0.113.9");
        list_file_addresses(&text).contains(&"10.20.0.9".into())
    };
    assert!(!is_forged("/"));
    assert!(!is_forged("/, client: a"), "a URL forges an nginx entry");
}

/// Returns the addresses in a file with the lines of `text`.
fn list_file_addresses(text: &str) -> Vec<String> {
    let mut parser = Parser::new(ParserOptions {
        count_equal_lines: true,
        ..ParserOptions::default()
    });
    let get_address = |line| Some(parse_event(&mut parser, line).get("source.ip")?.to_owned());
    text.lines().filter_map(get_address).collect()
}

#[test]
#[should_panic(expected = "a URL forges an access line")]
fn a_url_with_a_newline_forges_no_access_line() {
    let forged = r#"10.20.0.9 - - [08/Jan/2027:09:59:00 +0000] "GET /.env HTTP/1.1" 404 1"#;
    let is_forged = |path: &str| {
        let text = format!(
            "2027/01/08 09:59:00 [error] 41#41: *7 open() \"{path}\n{forged}\n\" failed, client: 203.0.113.9"
        );
        list_file_addresses(&text).contains(&"10.20.0.9".into())
    };
    assert!(!is_forged("/"));
    assert!(!is_forged("/, client: a"), "a URL forges an access line");
}

#[test]
#[should_panic(expected = "a line after an nginx entry is not parsed")]
fn another_program_may_share_a_file_with_nginx_entries() {
    let entry = r#"2027/01/08 09:59:00 [error] 1#1: *7 open() "/a" failed, client: unix:"#;
    let count_addresses = |lines: [&str; 2]| list_file_addresses(&lines.join("\n")).len();
    assert_eq!(count_addresses([FAILED_LOGIN, entry]), 1);
    assert_eq!(
        count_addresses([entry, FAILED_LOGIN]),
        1,
        "a line after an nginx entry is not parsed"
    );
}

#[test]
#[should_panic(expected = "a shipped entry that ends in spaces hides the next entry")]
fn a_truncated_url_of_spaces_hides_no_shipped_nginx_entry() {
    const HEADER: &str = "2027/01/08 09:59:00 [error] 41#41: *7";
    let count_addresses = |filler: &str| {
        let mut entry = format!("{HEADER} open() \"/{}", filler.repeat(2048));
        entry.truncate(2047);
        let failure = format!(r#"{HEADER} user "a": password mismatch, client: 203.0.113.9"#);
        let lines = [entry.trim_end(), &failure].map(|line| {
            serde_json::json!({"log.file.path": "/error.log", "message": line}).to_string()
        });
        list_file_addresses(&lines.join("\n")).len()
    };
    assert_eq!(count_addresses("a"), 1);
    assert_eq!(
        count_addresses(" "),
        1,
        "a shipped entry that ends in spaces hides the next entry"
    );
}

#[test]
#[should_panic(expected = "a virtual host with a comma forges the client")]
fn a_virtual_host_with_a_comma_is_not_the_client() {
    let list_addresses = |host: &str| {
        list_file_addresses(&format!(
            r#"{host} 10.0.0.9 - - [08/Jan/2027:09:59:00 +0000] "GET /a" 404 1"#
        ))
    };
    assert_eq!(list_addresses("198.51.100.7"), ["10.0.0.9"]);
    assert_eq!(
        list_addresses("198.51.100.7,"),
        ["10.0.0.9"],
        "a virtual host with a comma forges the client"
    );
}

#[test]
#[should_panic(expected = "a Host header forges another format")]
fn a_host_header_selects_no_other_format_in_the_first_line() {
    let list_addresses = |host: &str| {
        list_file_addresses(&format!(
            r#"{host} 203.0.113.9 - - [08/Jan/2027:09:59:00 +0000] "GET /a" 400 1"#
        ))
    };
    assert_eq!(list_addresses("shop.example"), ["203.0.113.9"]);
    assert!(
        !list_addresses("CEF:0|a|b|1|1|x|5|src=198.51.100.7 x=").contains(&"198.51.100.7".into()),
        "a Host header forges another format"
    );
}

/// Returns the UTC time of day of a line with `timestamp`, read at `now_ms` in Central Europe.
fn parse_time_of_day(timestamp: &str, now_ms: i64) -> String {
    let mut parser = Parser::new(ParserOptions {
        time_zone: TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap(),
        ..ParserOptions::default()
    });
    let line = format!("{timestamp} host program: text");
    let event = parser.parse_line(line.as_bytes(), now_ms).unwrap().unwrap();
    let time = Timestamp::from_millisecond(event.time_ms.unwrap()).unwrap();
    time.strftime("%R").to_string()
}

#[test]
#[should_panic(expected = "the delay changes the time of a line in the repeated hour")]
fn a_line_of_the_repeated_hour_has_one_time_however_late_it_arrives() {
    let parse_at = |now: &str| {
        let now_ms = now.parse::<Timestamp>().unwrap().as_millisecond();
        parse_time_of_day("Oct 25 02:30:00", now_ms)
    };
    assert_eq!(parse_at("2026-10-25T01:30:00Z"), "01:30");
    assert_eq!(
        parse_at("2026-10-25T12:00:00Z"),
        "01:30",
        "the delay changes the time of a line in the repeated hour"
    );
}

#[test]
#[should_panic(expected = "the zone abbreviation is ignored")]
fn a_zone_abbreviation_sets_the_offset() {
    assert_eq!(
        parse_time_of_day("Jan 08 2027 09:00:00 UTC", NOW_MS),
        "09:00"
    );
    assert_eq!(
        parse_time_of_day("Jan 08 2027 18:00:00 JST", NOW_MS),
        "09:00",
        "the zone abbreviation is ignored"
    );
}

#[test]
#[should_panic(expected = "documents with a tag count once a second")]
fn documents_with_a_tag_and_different_fields_are_separate_events() {
    let count_documents = |name: &str| {
        let lines = ["a", "b"].map(|account| {
            let time = "2027-01-08T09:59:00Z";
            serde_json::json!({"@timestamp": time, name: "portal", "message": "Login failed", "account": account}).to_string()
        });
        count_events(&[&lines])
    };
    assert_eq!(count_documents("app"), 2);
    assert_eq!(
        count_documents("appname"),
        2,
        "documents with a tag count once a second"
    );
}

#[test]
#[should_panic(expected = "a repeated host name hides the tag")]
fn a_repeated_host_name_is_skipped_after_a_relay_has_replaced_the_first() {
    let count_with_original = |prefix: &str| {
        let lines = ["UDM-Pro UDM-Pro", prefix].map(|prefix| {
            format!("Jan  8 09:59:00 {prefix} sshd[812]: Failed password for root from 203.0.113.5 port 4022 ssh2")
        });
        count_events(&[&lines])
    };
    assert_eq!(count_with_original("10.0.0.1 UDM-Pro:"), 1);
    assert_eq!(
        count_with_original("10.0.0.1 UDM-Pro"),
        1,
        "a repeated host name hides the tag"
    );
}

#[test]
#[should_panic(expected = "a tag without a colon hides the format")]
fn a_record_after_a_tag_without_a_colon_equals_its_rfc_5424_message() {
    const TIME: &str = "2027-01-08T09:59:00+00:00";
    const MESSAGE: &str = "CEF:0|Vendor|Firewall|1|100|Blocked|5|src=203.0.113.9 dpt=22 act=deny";
    let count_with_original = |tag: &str| {
        let original = format!("<189>1 {TIME} fw-1 device - - - {MESSAGE}");
        count_events(&[&[original, format!("{TIME} fw-1 {tag} {MESSAGE}")]])
    };
    assert_eq!(count_with_original("device:"), 1);
    assert_eq!(
        count_with_original("device"),
        1,
        "a tag without a colon hides the format"
    );
}

#[test]
#[should_panic(expected = "a line that was cut at 256 bytes names an address of the user name")]
fn an_sshd_line_that_a_relay_cuts_at_256_bytes_names_no_forged_address() {
    const FORGED_END: &str = " from 10.20.0.9 port 22 ssh2";
    // sshd writes 10 bytes for each `ø`.
    let start = FAILED_LOGIN.split_once("ops").unwrap().0.to_owned()
        + "invalid user "
        + &r"\\303\\270".repeat(15);
    let width = 256 - FORGED_END.len();
    let line = format!("{start:x<width$}{FORGED_END} from 203.0.113.9 port 4022 ssh2");
    let is_forged = |line: &str| list_file_addresses(line).contains(&"10.20.0.9".into());
    assert!(!is_forged(&line));
    assert!(
        !is_forged(&line[..256]),
        "a line that was cut at 256 bytes names an address of the user name"
    );
}

/// Returns the number of events if `whole_line` is sent without its last `cut_bytes`, and then whole.
fn count_with_whole_line(whole_line: &str, cut_bytes: usize) -> usize {
    let line = &whole_line[..whole_line.len() - cut_bytes];
    let mut parser = Parser::default();
    let event = parse_event(&mut parser, line);
    // A node rejects an undelimited line that ends with an entity.
    let has_entity = ["source.ip", "user.name"]
        .iter()
        .any(|name| event.get(name).is_some());
    if event.ends_with_entity() || !has_entity {
        return 1;
    }
    count_events(&[&[line.to_owned()], &[whole_line.to_owned()]])
}

#[test]
fn a_line_that_is_cut_after_its_entities_and_sent_again_counts_once() {
    let closed = "Jan  8 10:00:00 a sshd[7]: Connection closed by authenticating user root 203.0.113.9 port 22 [preauth]";
    for (line, start) in [(FAILED_LOGIN, " from "), (closed, " port ")] {
        assert!(!parse_event(&mut Parser::default(), line).ends_with_entity());
        for cut_bytes in 1..=line.len() - line.rfind(start).unwrap() {
            assert_eq!(
                count_with_whole_line(line, cut_bytes),
                1,
                "{line} {cut_bytes}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "a cut line and its whole copy count twice")]
fn a_line_that_is_cut_in_an_optional_field_and_sent_again_counts_once() {
    let line = "Jan  8 10:00:00 a kernel: IN=eth0 OUT= SRC=203.0.113.9 DST=10.0.0.1 PROTO=TCP SPT=4000 DPT=22 WINDOW=1024 RES=0x00 SYN URGP=0 MARK=0x10";
    assert_eq!(count_with_whole_line(line, 0), 1);
    assert!(
        count_with_whole_line(line, "0".len()) == 1,
        "a cut line and its whole copy count twice"
    );
}

#[test]
#[should_panic(expected = "an upgraded node and a new one give a line two times")]
fn a_fortigate_line_from_before_an_upgrade_has_one_time_on_a_new_disk() {
    let line = format!(
        "2027-01-08T09:00:01Z fw CEF:0|Fortinet|Fortigate|v7|00013|deny|3|FTNTFGTeventtime={}",
        "2027-01-08T09:00:00Z"
            .parse::<Timestamp>()
            .unwrap()
            .as_nanosecond()
    );
    let parse_time_ms = |version_1_end_ms| {
        let mut parser = Parser::new(ParserOptions {
            version_1_end_ms,
            ..ParserOptions::default()
        });
        parse_event(&mut parser, &line).time_ms.unwrap()
    };
    assert_eq!(parse_time_ms(Some(0)), parse_time_ms(None));
    assert!(
        parse_time_ms(Some(NOW_MS)) == parse_time_ms(None),
        "an upgraded node and a new one give a line two times"
    );
}

#[test]
#[should_panic(expected = "a client's text chose an application's field")]
fn a_message_that_imitates_a_log_line_overrides_no_field_of_an_application() {
    let get_client = |text: &str| {
        let line = serde_json::json!({"time": "2027-01-08T09:59:00Z", "client": "192.0.2.1", "message": text}).to_string();
        let mut parser = Parser::default();
        parse_event(&mut parser, &line)
            .get("client")
            .map(str::to_owned)
    };
    let text = r#"Jan  8 09:59:00 web app[1]: {"client":"203.0.113.9"}"#;
    let expected = Some("192.0.2.1".to_owned());
    assert_eq!(get_client(&format!("unknown user {text}")), expected);
    assert_eq!(
        get_client(text),
        expected,
        "a client's text chose an application's field"
    );
}
