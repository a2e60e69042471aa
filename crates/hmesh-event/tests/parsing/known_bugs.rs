//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use std::collections::BTreeSet;

use hmesh_event::{MAX_REPEAT_COUNT, Parser};

use crate::{FAILED_LOGIN, parse_event};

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
