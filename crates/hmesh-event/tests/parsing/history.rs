//! Lines whose meaning depends on other lines of their stream.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_event::{LineReader, Parser, ParserOptions, SharedHistory, UnrecognisedCounts};

use crate::{FAILED_LOGIN, NOW_MS, parse_event};

/// Returns how many events of the file `lines` have `value` in the field `name`.
fn count_events(lines: &[&str], name: &str, value: &str) -> u32 {
    let text = lines.join("\n");
    let (mut reader, mut parser) = (LineReader::new(text.as_bytes()), Parser::default());
    let mut event_count = 0;
    while let Some((_, line)) = reader.read_previewed_line(&parser).unwrap() {
        let event = parser.parse_line(line, NOW_MS).unwrap().unwrap();
        event_count += event.repeat_count * u32::from(event.get(name) == Some(value));
    }
    event_count
}

fn count_failures(lines: &[&str]) -> u32 {
    count_events(lines, "event.outcome", "failure")
}

#[test]
fn a_directory_account_fails_only_if_its_own_module_does() {
    let [unix, failure, success] = [("unix", "failure"), ("sss", "failure"), ("sss", "success")].map(|(module, result)| {
        format!("Jan  8 09:59:00 mail auth: pam_{module}(dovecot:auth): authentication {result}; logname= ruser=ops rhost=203.0.113.9 user=ops")
    });
    assert_eq!(count_failures(&[&*unix, &success].repeat(8)), 0);
    assert_eq!(count_failures(&[&*unix, &failure].repeat(8)), 8);
    assert_eq!(count_failures(&[&failure]), 1);
    assert_eq!(count_failures(&[&unix.replace("ops", "root"), &success]), 1);
    assert_eq!(
        count_failures(&[&unix.replace("mail", "quay"), &success]),
        1
    );
}

#[test]
fn a_directory_account_stays_known_in_the_file_after_a_rotation() {
    let node_history = SharedHistory::default();
    let outcomes = [
        "sss(imap:auth): authentication success",
        "unix(imap:auth): authentication failure",
    ]
    .map(|text| {
        let mut parser = Parser::default();
        parser.set_shared_history(Arc::new(node_history.create_file_history()));
        let line =
            format!("Jan  8 09:59:00 mail auth: pam_{text}; ruser=ops rhost=203.0.113.9 user=ops");
        parse_event(&mut parser, &line)
            .get("event.outcome")
            .map(str::to_owned)
    });
    assert_eq!(outcomes, [Some("success".to_owned()), None]);
}

#[test]
fn a_sudo_failure_counts_once_with_or_without_the_summary_that_sudo_rs_lacks() {
    let pam = "Jan  8 09:59:00 gate sudo[7]: pam_unix(sudo:auth): authentication failure; logname=ops ruser=ops rhost=  user=root";
    let [one, three] = ["1 incorrect password attempt", "3 incorrect password attempts"].map(|text| {
        format!("Jan  8 09:59:09 gate sudo[7]:   ops : {text} ; TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/id")
    });
    assert_eq!(count_failures(&[pam]), 1);
    assert_eq!(count_events(&[pam], "user.name", "ops"), 1);
    assert_eq!(count_failures(&[pam, &one]), 1);
    assert_eq!(count_failures(&[pam, &three].repeat(2)), 6);
    assert_eq!(count_failures(&[&three]), 3);
    assert_eq!(count_failures(&[&pam.replace("gate", "quay"), &three]), 4);
}

#[test]
fn the_legacy_pam_line_counts_only_without_the_line_of_sshd() {
    let legacy = "Jan  8 09:58:58 crane-7 sshd(pam_unix)[41]: authentication failure; logname= ruser= rhost=203.0.113.9  user=ops";
    assert_eq!(count_failures(&[legacy]), 1);
    assert_eq!(count_failures(&[legacy, FAILED_LOGIN]), 1);
    assert_eq!(
        count_failures(&[&legacy.replace("crane-7", "quay"), FAILED_LOGIN]),
        2
    );
}

#[test]
fn a_refusal_that_bind_logs_twice_counts_once() {
    let denied = "client @0x7f 203.0.113.9#4022 (a.example): query (cache) 'a.example/A/IN' denied";
    let failed = "client @0x7f 203.0.113.9#4022 (a.example): query failed (REFUSED) for a.example/IN/A at query.c:5498";
    for (lines, expected) in [
        (&[denied, failed][..], 1),
        (&[failed], 1),
        (&[denied, &failed.replace("4022", "4023")], 2),
    ] {
        assert_eq!(
            count_events(lines, "dns.response_code", "REFUSED"),
            expected
        );
    }
}

#[test]
fn the_lines_of_one_bind_lookup_share_one_identity() {
    // Each line is a kind and the second of its timestamp. Upper case asks for AAAA and not for A.
    let count_identities = |lines: &str, count_equal_lines| {
        let mut parser = Parser::new(ParserOptions {
            count_equal_lines,
            ..ParserOptions::default()
        });
        let identities = lines.split(' ').map(|line| {
            let (kind, second) = line.split_at(1);
            let record_type = if kind == kind.to_lowercase() { "A" } else { "AAAA" };
            let text = match &*kind.to_lowercase() {
                "q" => format!("query: a.example IN {record_type} +E(0) (10.0.0.53)"),
                "d" => format!("query (cache) 'a.example/{record_type}/IN' denied"),
                _ => format!("query failed (REFUSED) for a.example/IN/{record_type} at query.c:5498"),
            };
            let line = format!("Jan  8 09:59:{second:0>2} ns named[9]: client @0x7f 203.0.113.9#4022 (a.example): {text}");
            let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap();
            (event.time_ms, event.get_fingerprints().next())
        });
        BTreeSet::from_iter(identities).len()
    };
    for (lines, expected_from_network, expected_from_file) in [
        ("q0 d0 f0", 1, 1),
        ("q0 d1 f1", 1, 1),
        ("d0 f0", 1, 1),
        ("q0 f10", 1, 1),
        ("q0 f30", 2, 2),
        ("q0 Q0 d0 D0 F0 f0", 2, 2),
        ("q0 d0 f0 q1 d1 f1", 2, 2),
        ("d0 d1 d2", 3, 3),
        ("d0 f0 d1 f1", 2, 2),
        ("d0 d0", 1, 2),
        ("q0 d0 f0 q0 d0 f0", 1, 2),
        ("q0 q0 d0 d0 f0 f0", 1, 2),
    ] {
        assert_eq!(
            count_identities(lines, false),
            expected_from_network,
            "{lines}"
        );
        assert_eq!(count_identities(lines, true), expected_from_file, "{lines}");
    }
}

#[test]
fn last_message_repeated_refers_to_the_same_host() {
    let repeated = "Jan  8 09:59:30 crane-7 last message repeated 4 times";
    let other = "Jan  8 09:59:10 quay cron[1]: started";
    assert_eq!(
        count_failures(&[FAILED_LOGIN, other, repeated, repeated]),
        9
    );
    assert_eq!(
        count_failures(&[FAILED_LOGIN, &other.replace("quay", "crane-7"), repeated]),
        1
    );
    assert_eq!(
        count_failures(&[FAILED_LOGIN, &repeated.replace("crane-7", "quay")]),
        1
    );
}

#[test]
fn unrecognised_lines_are_counted_for_a_bounded_number_of_programs() {
    let (mut parser, mut counts) = (Parser::default(), UnrecognisedCounts::default());
    counts.add_event(&parse_event(&mut parser, FAILED_LOGIN));
    assert!(counts.is_empty());
    for index in (0..1000).chain([7]) {
        counts.add_event(&parse_event(
            &mut parser,
            &format!("Jan  8 09:59:10 quay job{index}: started"),
        ));
    }
    assert_eq!(counts.iter().count(), 101);
    assert!(
        counts
            .to_string()
            .starts_with("lines in no recognised format: 1001\n  (other): 900\n    Jan  8 09:59:10 quay job100: started\n  \
                 job7: 2\n    Jan  8 09:59:10 quay job7: started\n")
    );
}

/// Parses `lines` as a new stream, and returns the field `name` and the repeat count of the last.
fn parse_stream(shared: &Arc<SharedHistory>, lines: &str, name: &str) -> Option<(String, u32)> {
    let mut parser = Parser::default();
    parser.set_shared_history(shared.clone());
    lines.lines().fold(None, |_, line| {
        let event = parser.parse_line(line.as_bytes(), 0).ok()??;
        Some((event.get(name)?.to_owned(), event.repeat_count))
    })
}

#[test]
fn sudo_lines_in_two_streams_count_each_attempt_once() {
    let shared = Arc::default();
    let counts = [
        "pam_unix(sudo:auth): authentication failure; logname=ops uid=1000 euid=0 tty=/dev/pts/0 ruser=ops rhost=  user=ops",
        "ops : 3 incorrect password attempts ; TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/sh",
    ]
    .map(|message| {
        let line = format!("2027-01-08T10:00:00Z crane-7 sudo: {message}");
        parse_stream(&shared, &line, "event.outcome").unwrap().1
    });
    assert_eq!(counts, [1, 2]);
}

#[test]
fn a_zeek_row_takes_the_only_header_of_other_streams_whose_types_match() {
    let shared = Arc::default();
    for (path, column_type) in [("ssh", "bool"), ("conn", "count")] {
        let header =
            format!("#path\t{path}\n#fields\tts\tid.orig_h\tx\n#types\ttime\taddr\t{column_type}");
        parse_stream(&shared, &header, "");
    }
    let text = shared.take_changed_zeek_headers().unwrap();
    assert_eq!(shared.take_changed_zeek_headers(), None);
    for history in [shared, Arc::new(SharedHistory::with_zeek_headers(&text))] {
        for (value, expected) in [
            ("T", Some("zeek.ssh")),
            ("7", Some("zeek.conn")),
            ("-", None),
            ("text", None),
        ] {
            let row = format!("1799402340.000000\t10.0.0.9\t{value}");
            let dataset = parse_stream(&history, &row, "event.dataset").map(|result| result.0);
            assert_eq!(dataset.as_deref(), expected, "{value}");
        }
    }
}
