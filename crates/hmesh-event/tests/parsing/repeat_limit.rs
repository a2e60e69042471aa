//! Lines that stand for many events.

use std::collections::BTreeSet;

use hmesh_event::{MAX_REPEAT_COUNT, ParseError, Parser};

use crate::{FAILED_LOGIN, parse_event};

fn format_summary(repeat_count: u32) -> String {
    let prefix = format!("message repeated {repeat_count} times: [ Failed");
    FAILED_LOGIN.replace("Failed", &prefix) + "]"
}

#[test]
fn a_repeat_summary_counts_in_full() {
    for repeat_count in [1000, 1500, MAX_REPEAT_COUNT] {
        let (mut parser, line) = (Parser::default(), format_summary(repeat_count));
        let fingerprints = BTreeSet::from_iter(parse_event(&mut parser, &line).get_fingerprints());
        assert_eq!(fingerprints.len(), repeat_count as usize);
    }
}

#[test]
fn a_repeat_summary_above_the_limit_is_rejected() {
    for repeat_count in [MAX_REPEAT_COUNT + 1, 4_000_000_000] {
        let (mut parser, line) = (Parser::default(), format_summary(repeat_count));
        let error = parser.parse_line(line.as_bytes(), 0).err();
        assert_eq!(error, Some(ParseError::TooManyRepeats(repeat_count)));
    }
}

#[test]
fn a_repeat_count_that_overflows_32_bits_is_rejected() {
    let line = format_summary(7).replace(" 7 times", " 99999999999999999999 times");
    let error = Parser::default().parse_line(line.as_bytes(), 0).err();
    assert_eq!(error, Some(ParseError::TooManyRepeats(u32::MAX)));
}
