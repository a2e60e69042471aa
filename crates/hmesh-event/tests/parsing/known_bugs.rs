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
