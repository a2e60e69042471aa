//! Which lines are the same event, and which values are the same entity.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_event::{Collector, DERIVED_FIELD_NAMES, Parser, ParserOptions, canonicalize_value};
use serde_json::{Value, json};

use crate::{assert_fields, get_fingerprints, parse_event};

const DATED_LOGIN: &str = "2027-01-08T09:59:00.250Z crane-7 sshd[41]: Failed password for ops from 203.0.113.9 port 4022 ssh2";

/// Returns the time and fingerprint of the first event of `line`.
fn get_identity(line: &str) -> (Option<i64>, u32) {
    (
        parse_event(&mut Parser::default(), line).time_ms,
        get_fingerprints(line)[0],
    )
}

/// Each case has the lines that real shippers wrote for the same events, and the path of each line.
#[test]
fn copies_from_real_shippers_have_frozen_fingerprints() {
    let mut actual = String::new();
    for case in include_str!("identity.ndjson").lines() {
        let case: Value = serde_json::from_str(case).unwrap();
        let get_strings = |name| {
            case[name]
                .as_array()
                .unwrap()
                .iter()
                .map(|value| value.as_str().unwrap())
        };
        let mut parsers = BTreeMap::new();
        let mut events = Vec::new();
        for (line, path) in get_strings("lines").zip(get_strings("paths")) {
            let parser = parsers.entry(path).or_insert_with(|| {
                Parser::new(ParserOptions {
                    count_equal_lines: path.ends_with("[file]"),
                    ..ParserOptions::default()
                })
            });
            let event = parse_event(parser, line);
            assert_eq!(event.get_unrecognised_program(), None, "{line}");
            events.extend(
                event
                    .get_fingerprints()
                    .map(|fingerprint| (event.time_ms, fingerprint)),
            );
        }
        let received_ms = events.iter().find_map(|(time_ms, _)| *time_ms).unwrap();
        let events = BTreeSet::from_iter(
            events
                .iter()
                .map(|(time_ms, fingerprint)| (time_ms.unwrap_or(received_ms), fingerprint)),
        );
        assert_eq!(case["expected_event_count"], events.len(), "{case}");
        for (time_ms, fingerprint) in events {
            actual += &format!(
                "{}\t{time_ms}\t{fingerprint:08x}\n",
                case["kind"].as_str().unwrap()
            );
        }
    }
    assert_eq!(actual, include_str!("fingerprints.tsv"));
}

#[test]
fn json_fingerprints_are_frozen_and_precede_mapping() {
    let fingerprints = [
        r#"{"event":{"id":"first"},"host.name":"crane"}"#,
        r#"{"a":{"b":"x","c":1.5},"d":[true,null]}"#,
        r#"{"ts":1799402400.5,"id.orig_h":"10.0.0.9","conn_state":"S0"}"#,
    ]
    .map(|line| get_fingerprints(line)[0]);
    assert_eq!(fingerprints, [3462470290, 2326033106, 2403802522]);
}

#[test]
fn only_the_process_id_of_sshd_is_part_of_a_line_identity() {
    for (left, right, is_same) in [
        ("sshd[1]", "sshd-session[1]", true),
        ("sshd[1]", "sshd[2]", false),
        ("sshd[1]", "sshd", false),
        ("login[1]", "su[2]", true),
    ] {
        let [left, right] = [left, right].map(|tag| DATED_LOGIN.replace("sshd[41]", tag));
        assert_eq!(
            get_identity(&left) == get_identity(&right),
            is_same,
            "{right}"
        );
    }
}

#[test]
fn the_host_is_the_first_label_or_the_address_of_the_innermost_header() {
    for (header, expected) in [
        ("Jan  8 09:59:00 Crane-7.Fleet.example", Some("crane-7")),
        ("Jan  8 09:59:00 ::ffff:192.0.2.7", Some("192.0.2.7")),
        (
            "Jan  8 09:59:01 relay Jan  8 09:59:00 crane-7",
            Some("crane-7"),
        ),
        ("Jan  8 09:59:01 relay Jan  8 09:59:00", Some("relay")),
        ("Jan  8 09:59:00", None),
    ] {
        let line = format!("{header} sshd[1]: Invalid user a from 203.0.113.9");
        let host = parse_event(&mut Parser::default(), &line)
            .get_host()
            .map(|host| host.to_string());
        assert_eq!(host.as_deref(), expected, "{header}");
    }
}

#[test]
fn derived_fields_ignore_the_values_of_the_sender() {
    let line = json!({"source": {"ip": "::ffff:203.0.113.9", "network": "forged"}, "destination.ip": "2001:DB8:0:1:2::3", "hmesh.site": "forged"}).to_string();
    assert_fields(&line, json!({"source.network": null, "hmesh.site": null}));
    assert_fields(
        "CEF:0|a|b|1|2|c|3|hmesh.site=forged",
        json!({"hmesh.site": null}),
    );
    let mut parser = Parser::default();
    let event = parse_event(&mut parser, &line);
    assert_eq!(event.get("hmesh.site"), None);
    let event = event.with_collector(Collector {
        site_name: "vessel-01",
        is_satellite: true,
    });
    let object = event.with_derived_fields().to_json();
    for (name, expected) in DERIVED_FIELD_NAMES.into_iter().zip([
        "203.0.113.0/24",
        "2001:db8:0:1::/64",
        "vessel-01",
        "satellite",
    ]) {
        assert_eq!(event.get_all(name).collect::<Vec<_>>(), [expected]);
        assert_eq!(object[name], expected);
    }
}

#[test]
fn json_identity_ignores_key_order_spacing_nesting_and_escapes() {
    let expected = get_fingerprints(r#"{"a":{"b":"x/","c":1},"d":[1,2]}"#);
    assert_eq!(
        get_fingerprints(r#" { "d": [1, 2], "a.c": 1.0, "a.b": "\u0078\/" }"#),
        expected
    );
    for different in [
        r#"{"a":{"b":"x/","c":1},"d":[2,1]}"#,
        r#"{"a":{"b":"x/","c":"1"},"d":[1,2]}"#,
        r#"{"a":{"c":"x/","b":1},"d":[1,2]}"#,
        r#"{"a":{"b":"x/","c":1},"d":[1,2],"e":null}"#,
    ] {
        assert_ne!(get_fingerprints(different), expected, "{different}");
    }
    assert_ne!(
        get_fingerprints(r#"{"a":9007199254740992}"#),
        get_fingerprints(r#"{"a":9007199254740993}"#)
    );
}

#[test]
fn an_event_id_identifies_together_with_host_and_time() {
    let line = r#"{"@timestamp":"2027-01-08T10:00:00Z","event":{"id":"first"},"host.name":"crane","note":"x"}"#;
    let expected = get_identity(line);
    for (from, to, is_same) in [
        ("\"x\"", "2", true),
        ("10:00:00Z", "11:00:00.000+01:00", true),
        ("first", "second", false),
        ("crane", "quay", false),
        ("00Z", "00.001Z", false),
    ] {
        assert_eq!(
            get_identity(&line.replace(from, to)) == expected,
            is_same,
            "{to}"
        );
    }
}

#[test]
fn equal_lines_differ_only_within_a_file_and_a_second_read_adds_nothing() {
    let read_lines = |count_equal_lines, replay_count| {
        let mut parser = Parser::new(ParserOptions {
            count_equal_lines,
            ..ParserOptions::default()
        });
        (0..replay_count).for_each(|_| parser.replay_line(DATED_LOGIN.as_bytes()));
        (replay_count..3)
            .flat_map(|_| parse_event(&mut parser, DATED_LOGIN).get_fingerprints())
            .collect::<Vec<_>>()
    };
    let identities = read_lines(true, 0);
    assert_eq!(BTreeSet::from_iter(&identities).len(), 3);
    assert_eq!(read_lines(true, 2), identities[2..]);
    assert_eq!(read_lines(false, 0), [identities[0]; 3]);
}

#[test]
fn each_repeat_has_its_own_identity() {
    let identities = get_fingerprints("Jan  8 09:59:00 a b: message repeated 5 times: [ c]");
    assert_eq!(BTreeSet::from_iter(identities).len(), 5);
}

#[test]
fn values_are_compared_in_canonical_form() {
    for (field, value, expected) in [
        ("source.ip", "::FFFF:203.0.113.9", "203.0.113.9"),
        ("source.ip", "2001:0DB8:0:0:0:0:0:1", "2001:db8::1"),
        ("user.name", "ÅSA.", "åsa."),
        ("dns.question.name", "EXAMPLE.com.", "example.com"),
        ("url.registered_domain", "Example.com.", "example.com"),
    ] {
        assert_eq!(canonicalize_value(field, value).to_string(), expected);
    }
}

#[test]
fn a_dash_groups_windows_events_unless_it_replaces_the_client() {
    let line = r#"{"EventID":4625,"Channel":"Security","ProcessName":"-","IpAddress":"-"}"#;
    let mut parser = Parser::default();
    let event = parse_event(&mut parser, line);
    for (name, expected) in [
        ("ProcessName", true),
        ("winlog.event_data.ProcessName", true),
        ("winlog.event_data.IpAddress", false),
    ] {
        assert_eq!(
            event.is_entity(event.get(name).unwrap()),
            expected,
            "{name}"
        );
    }
}

#[test]
fn a_record_that_a_restarted_shipper_reads_again_keeps_its_identity() {
    let format_records = |run: &str, record_id: u32| {
        [
            json!({"event.created": run, "host.ip": run, "winlog": {"event_id": 4625, "record_id": record_id}}),
            json!({"event.created": run, "agent.ephemeral_id": run, "source.ip": "10.0.0.9", "source.port": record_id}),
            json!({"EventReceivedTime": run, "EventID": 4625, "Channel": "Security", "RecordNumber": record_id}),
        ]
        .map(|record| get_fingerprints(&record.to_string()))
    };
    let first = format_records("first", 1);
    assert_eq!(format_records("second", 1), first);
    for (left, right) in first.iter().zip(&format_records("first", 2)) {
        assert_ne!(left, right);
    }
}

#[test]
fn the_spellings_of_a_json_number_are_one_value() {
    let line = r#"{"a":[22,22.0,2.2e1,0.50,-0.0,"22.0",9007199254740993,1e300]}"#;
    assert_eq!(
        Vec::from_iter(parse_event(&mut Parser::default(), line).get_all("a")),
        [
            "22",
            "22",
            "22",
            "0.5",
            "0",
            "22.0",
            "9007199254740993",
            "1e300"
        ]
    );
}

#[test]
fn copies_in_one_connection_count_once_whatever_header_a_relay_wrote() {
    let list_fingerprints = |lines: &[(u64, String)], count_equal_lines| {
        let mut parser = Parser::new(ParserOptions {
            count_equal_lines,
            ..ParserOptions::default()
        });
        BTreeSet::from_iter(lines.iter().flat_map(|(sender, line)| {
            parser.set_sender(*sender);
            parse_event(&mut parser, line).get_fingerprints()
        }))
    };
    let replace_text = |from, to| DATED_LOGIN.replace(from, to);
    for (sender, other) in [
        (0, replace_text("crane-7", "crane-8")),
        (0, replace_text(".250", ".251")),
        (0, replace_text("crane-7", "Crane-7.fleet.example")),
        (0, replace_text("crane-7", "192.0.2.7")),
        (0, replace_text(".250", "")),
        (
            0,
            json!({"message": replace_text(".250", ".251")}).to_string(),
        ),
        (0, format!("<38>{}", replace_text(".250", ".251"))),
        (1, replace_text("crane-7", "relay")),
    ] {
        let lines = [(0, DATED_LOGIN.to_owned()), (sender, other)];
        // Sending the lines again adds nothing, and a file with the first line gives the same event.
        let fingerprints = list_fingerprints(&[lines.clone(), lines.clone()].concat(), false);
        assert_eq!(
            fingerprints,
            list_fingerprints(&lines[..1], true),
            "{lines:?}"
        );
    }
}

const ACCESS_LINE: &str =
    r#"203.0.113.9 - - [08/Jan/2027:09:59:00 +0000] "POST /login HTTP/1.1" 401 1"#;

fn collect_fingerprints(lines: &[String], count_equal_lines: bool) -> BTreeSet<u32> {
    let mut parser = Parser::new(ParserOptions {
        count_equal_lines,
        ..ParserOptions::default()
    });
    let get_fingerprints = |line: &String| parse_event(&mut parser, line).get_fingerprints();
    lines.iter().flat_map(get_fingerprints).collect()
}

fn format_beat(line: &str, machine: &str, path: &str, offset: u64) -> String {
    json!({
        "message": line, "host.name": machine, "agent": {"id": machine, "name": machine},
        "log": {"offset": offset, "file.path": path},
    })
    .to_string()
}

fn format_journal_entry(machine: &str, offset: u64) -> String {
    json!({
        "MESSAGE": ACCESS_LINE, "SYSLOG_IDENTIFIER": "nginx", "_HOSTNAME": machine,
        "_MACHINE_ID": machine, "_BOOT_ID": "1",
        "__REALTIME_TIMESTAMP": (1_799_402_340_000_000 + offset).to_string(),
    })
    .to_string()
}

#[test]
fn equal_lines_at_different_positions_of_a_shipped_log_count_as_in_the_file() {
    let offsets = [0, 80, 0, 80, 160, 160];
    for (line, envelopes) in [
        (
            ACCESS_LINE,
            offsets.map(|offset| format_beat(ACCESS_LINE, "web-1", "a.log", offset)),
        ),
        (
            DATED_LOGIN,
            offsets.map(|offset| format_beat(DATED_LOGIN, "crane-7.fleet", "a.log", offset)),
        ),
        (
            ACCESS_LINE,
            offsets.map(|offset| format_journal_entry("web-1", offset)),
        ),
    ] {
        let expected = collect_fingerprints(&vec![line.to_owned(); 3], true);
        assert_eq!(collect_fingerprints(&envelopes, false), expected, "{line}");
        // Any part may be sent again, to any node.
        for first_resent in 0..envelopes.len() {
            assert!(collect_fingerprints(&envelopes[first_resent..], false).is_subset(&expected));
        }
    }
}

#[test]
fn offsets_that_restart_within_a_second_add_no_event() {
    let lines = [80, 160, 0, 80].map(|offset| format_beat(ACCESS_LINE, "web-1", "a.log", offset));
    let expected = collect_fingerprints(&vec![ACCESS_LINE.to_owned(); 2], true);
    assert_eq!(collect_fingerprints(&lines, false), expected);
}

#[test]
fn positions_separate_no_lines_of_two_logs_or_of_another_machine() {
    let format_access = |machine, path, offset| format_beat(ACCESS_LINE, machine, path, offset);
    for lines in [
        [
            format_access("web-1", "a.log", 0),
            format_access("web-1", "b.log", 80),
        ],
        [
            format_access("web-1", "a.log", 0),
            format_access("relay", "a.log", 80),
        ],
        // The file was shortened at its start, and read again.
        [
            format_access("web-1", "a.log", 80),
            format_access("web-1", "a.log", 0),
        ],
        [0, 80].map(|offset| format_access("", "a.log", offset)),
        [0, 80].map(|offset| format_beat(DATED_LOGIN, "relay", "a.log", offset)),
        [
            format_journal_entry("web-1", 0),
            format_journal_entry("relay", 80),
        ],
    ] {
        assert_eq!(collect_fingerprints(&lines, false).len(), 1, "{lines:?}");
    }
}

#[test]
fn a_line_reports_that_its_equal_lines_may_have_been_evicted() {
    let mut parser = Parser::new(ParserOptions {
        count_equal_lines: true,
        ..ParserOptions::default()
    });
    let mut follows_eviction = |second: u32, number: u32| {
        let line = format!("Jan  8 09:59:{second:02} a b: {number}");
        parse_event(&mut parser, &line).follows_eviction()
    };
    assert!(!(0..1 << 16).any(|number| follows_eviction(0, number)));
    assert!(!follows_eviction(1, 0));
    assert!(follows_eviction(0, 0));
    assert!(!follows_eviction(0, 1 << 15));
}

#[test]
fn undeclared_equal_lines_count_once_because_they_may_be_copies() {
    // A relay may have renamed the host, and a client may have resent a frame in its session.
    let renamed = DATED_LOGIN.replace("crane-7", "crane-8");
    let mut parser = Parser::default();
    for line in [DATED_LOGIN, DATED_LOGIN, &renamed] {
        let event = parse_event(&mut parser, line);
        assert!(!event.has_declared_host);
        assert!(event.get_fingerprints().eq(get_fingerprints(DATED_LOGIN)));
    }
}
