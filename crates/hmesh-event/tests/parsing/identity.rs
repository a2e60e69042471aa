//! Which lines are the same event, and which values are the same entity.

use std::collections::BTreeSet;

use hmesh_event::{Parser, ParserOptions, canonicalize_value};

use crate::{FAILED_LOGIN, get_identities, parse_event};

#[test]
fn json_identity_ignores_key_order_spacing_nesting_and_escapes() {
    let expected = get_identities(r#"{"a":{"b":"x/","c":1},"d":[1,2]}"#);
    assert_eq!(
        get_identities(r#" { "d": [1, 2], "a.c": 1.0, "a.b": "\u0078\/" }"#),
        expected
    );
    for different in [
        r#"{"a":{"b":"x/","c":1},"d":[2,1]}"#,
        r#"{"a":{"b":"x/","c":"1"},"d":[1,2]}"#,
        r#"{"a":{"c":"x/","b":1},"d":[1,2]}"#,
        r#"{"a":{"b":"x/","c":1},"d":[1,2],"e":null}"#,
    ] {
        assert_ne!(get_identities(different), expected, "{different}");
    }
    assert_ne!(
        get_identities(r#"{"a":9007199254740992}"#),
        get_identities(r#"{"a":9007199254740993}"#)
    );
}

#[test]
fn an_event_id_identifies_together_with_host_and_time() {
    let line = r#"{"@timestamp":"2027-01-08T10:00:00Z","event":{"id":"first"},"host.name":"crane","note":"x"}"#;
    let expected = get_identities(line);
    for (from, to, is_same) in [
        ("\"x\"", "2", true),
        ("10:00:00Z", "11:00:00.000+01:00", true),
        ("first", "second", false),
        ("crane", "quay", false),
        ("00Z", "00.001Z", false),
    ] {
        assert_eq!(
            get_identities(&line.replace(from, to)) == expected,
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
        (0..replay_count).for_each(|_| parser.replay_line(FAILED_LOGIN.as_bytes()));
        (replay_count..3)
            .flat_map(|_| parse_event(&mut parser, FAILED_LOGIN).get_identities())
            .collect::<Vec<_>>()
    };
    let identities = read_lines(true, 0);
    assert_eq!(BTreeSet::from_iter(&identities).len(), 3);
    assert_eq!(read_lines(true, 2), identities[2..]);
    assert_eq!(read_lines(false, 0), [identities[0]; 3]);
}

#[test]
fn each_repeat_has_its_own_identity() {
    let identities = get_identities("Jan  8 09:59:00 a b: message repeated 5 times: [ c]");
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
