//! Tests of the parser through its public interface.

mod authentication;
mod cases;
mod client_text;
mod compression;
mod corpus;
mod declarations;
mod envelope;
mod error_log;
mod history;
mod identity;
mod json;
mod lines;
mod network;
mod repeat_limit;
mod shipper_times;
mod shippers;
mod standards;
mod time;
mod windows;

use hmesh_event::{Event, Parser};
use serde_json::Value;

/// 2027-01-08T10:00:00Z
const NOW_MS: i64 = 1_799_402_400_000;
const FAILED_LOGIN: &str =
    "Jan  8 09:59:00 crane-7 sshd[41]: Failed password for ops from 203.0.113.9 port 4022 ssh2";

fn parse_event<'a>(parser: &'a mut Parser, line: &'a str) -> Event<'a> {
    parser.parse_line(line.as_bytes(), NOW_MS).unwrap().unwrap()
}

fn parse_last_line(text: &str) -> serde_json::Map<String, Value> {
    let mut parser = Parser::default();
    let events = text.lines().filter_map(|line| {
        let event = parser.parse_line(line.as_bytes(), NOW_MS).unwrap()?;
        Some((event.to_json(), event.repeat_count))
    });
    let (mut actual, repeat_count) = events.collect::<Vec<_>>().pop().unwrap();
    actual.insert("event.count".into(), repeat_count.into());
    actual
}

/// Asserts each field of `expected`, in which `null` means absent, on the last line of `text`.
#[track_caller]
fn assert_fields(text: &str, expected: Value) {
    let actual = parse_last_line(text);
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(
            actual.get(name).unwrap_or(&Value::Null),
            value,
            "{name} of {text}"
        );
    }
}

fn get_fingerprints(line: &str) -> Vec<u32> {
    parse_event(&mut Parser::default(), line)
        .get_fingerprints()
        .collect()
}
