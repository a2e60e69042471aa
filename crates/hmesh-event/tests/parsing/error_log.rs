//! Sources that contain nginx's error log, in which a client can write whole lines.

use std::sync::Arc;

use hmesh_event::{Parser, SharedHistory};
use serde_json::{Value, json};

use crate::declarations::{ACCESS_LINE, create_parser};
use crate::{FAILED_LOGIN, parse_event};

/// The start of an entry, in which the client has imitated the end.
const ENTRY: &str =
    r#"2027/01/08 09:59:00 [error] 41#41: *7 open() "/a" failed, client: unix:, server: a"#;
const FAILURE_ENTRY: &str = r#"2027/01/08 09:59:00 [error] 41#41: *8 user "a": password mismatch, client: 203.0.113.9, server: a"#;

type LineWrapper = fn(&str) -> String;

/// Each way in which a source's lines reach a node, with the name under which it is reported.
const WRAPPERS: [(LineWrapper, &str); 9] = [
    (str::to_owned, ""),
    (
        |line| json!({"host.name": "web", "log.file.path": "/e.log", "message": line}).to_string(),
        "web /e.log",
    ),
    (
        |line| json!({"date": 1799402340.5, "log": line}).to_string(),
        "",
    ),
    (
        |line| json!({"log": line, "stream": "stderr", "time": "2027-01-08T09:59:00Z"}).to_string(),
        "stderr",
    ),
    (
        |line| json!({"SYSLOG_IDENTIFIER": "nginx", "PRIORITY": "6", "MESSAGE": line}).to_string(),
        "nginx 6",
    ),
    (
        |line| format!("2027-01-08T09:59:00.1Z stderr F {line}"),
        "stderr",
    ),
    (
        |line| format!("Jan  8 09:59:00 web nginx-error: {line}"),
        "web nginx-error",
    ),
    (
        |line| format!("Jan  8 09:59:00 web nginx[7]: {line}"),
        "web nginx",
    ),
    (
        |line| format!("<133>Jan  8 09:59:00 web nginx: {line}"),
        "web nginx",
    ),
];

/// Returns whether the last of `lines` has an address.
fn has_address(settings: Value, lines: &[String]) -> bool {
    let mut parser = create_parser(settings);
    let has_address = |line: &String| parse_event(&mut parser, line).get("source.ip").is_some();
    lines.iter().map(has_address).collect::<Vec<_>>()[lines.len() - 1]
}

#[test]
fn a_source_gives_no_evidence_after_an_nginx_entry_and_is_named() {
    let document = r#"{"@timestamp":"2027-01-08T09:59:00Z","source.ip":"203.0.113.9"}"#;
    for (wrap_line, name) in WRAPPERS {
        for line in [FAILED_LOGIN, ACCESS_LINE, FAILURE_ENTRY, document].map(wrap_line) {
            let mut parser = Parser::default();
            assert!(
                has_address(json!({}), std::slice::from_ref(&line)),
                "{line}"
            );
            parse_event(&mut parser, &wrap_line(ENTRY));
            let event = parse_event(&mut parser, &line);
            assert_eq!(event.get("source.ip"), None, "{line}");
            assert_eq!(event.get_blocked_source(), Some(name), "{line}");
        }
    }
}

#[test]
fn a_named_source_stays_blocked_in_the_next_connection() {
    let history = Arc::new(SharedHistory::default());
    let is_blocked = |line: &str| {
        let mut parser = Parser::default();
        parser.set_shared_history(history.clone());
        parse_event(&mut parser, line)
            .get_blocked_source()
            .is_some()
    };
    for (wrap_line, name) in WRAPPERS {
        assert!(!is_blocked(&wrap_line(ENTRY)));
        let is_named = !["", "stderr"].contains(&name);
        assert_eq!(is_blocked(&wrap_line(ACCESS_LINE)), is_named, "{name}");
    }
}

#[test]
fn an_entry_blocks_no_other_host_file_tag_stream_priority_or_sender() {
    for (index, old, new) in [
        (1, "web", "web-2"),
        (1, "/e.log", "/a.log"),
        (3, "stderr", "stdout"),
        (5, "stderr", "stdout"),
        (6, "nginx-error", "nginx-access"),
        (8, "<133>", "<134>"),
    ] {
        let [entry, line] = [ENTRY, ACCESS_LINE].map(WRAPPERS[index].0);
        assert!(
            has_address(json!({}), &[entry, line.replace(old, new)]),
            "{new}"
        );
    }
    let mut parser = Parser::default();
    parse_event(&mut parser, ENTRY);
    parser.set_sender(1);
    assert!(
        parse_event(&mut parser, ACCESS_LINE)
            .get("source.ip")
            .is_some()
    );
}

#[test]
fn an_entry_without_a_connection_or_under_a_known_tag_blocks_nothing() {
    let notice = "2027/01/08 09:59:00 [notice] 1#1: start worker processes";
    let imitation = format!("Jan  8 09:59:00 crane-7 sshd[41]: {ENTRY}");
    for line in [notice, &imitation] {
        assert!(has_address(json!({}), &[line.into(), FAILED_LOGIN.into()]));
    }
}

#[test]
fn the_entries_that_nginx_sends_to_syslog_itself_all_count() {
    for priority in ["<187>", ""] {
        let lines = [ENTRY, FAILURE_ENTRY]
            .map(|line| format!("{priority}Jan  8 09:59:00 web nginx: {line}"));
        assert!(has_address(json!({}), &lines));
    }
}

#[test]
fn a_declared_source_counts_its_own_format_after_any_entry() {
    let truncated = format!("{:2047}", ENTRY.split_once(" failed").unwrap().0);
    for (format, own_line) in [
        ("web_access", ACCESS_LINE),
        ("web_error", FAILURE_ENTRY),
        ("sshd", FAILED_LOGIN),
    ] {
        for (settings, wrap_line) in [
            (json!({"format": format}), WRAPPERS[0].0),
            (
                json!({"format": format, "file_path": "/e.log", "is_single_file": true}),
                WRAPPERS[0].0,
            ),
            (json!({"formats": {"e.log": format}}), WRAPPERS[1].0),
            (json!({"formats": {"nginx-error": format}}), WRAPPERS[6].0),
        ] {
            for line in [ACCESS_LINE, FAILURE_ENTRY, FAILED_LOGIN] {
                let lines = [ENTRY, &truncated, line].map(wrap_line);
                assert_eq!(
                    has_address(settings.clone(), &lines),
                    line == own_line,
                    "{settings} {line}"
                );
            }
        }
    }
}

#[test]
fn the_format_of_a_pattern_does_not_admit_lines_of_an_error_log() {
    let own_file = json!({"format": "web_access", "file_path": "/nginx/error.log"});
    assert!(!has_address(own_file, &[ENTRY.into(), ACCESS_LINE.into()]));
    let shipped = [ENTRY, ACCESS_LINE].map(WRAPPERS[1].0);
    assert!(!has_address(json!({"format": "web_access"}), &shipped));
}
