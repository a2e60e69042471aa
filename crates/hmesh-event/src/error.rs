//! The reasons for which a line is rejected.

use crate::{MAX_FIELD_NAME_BYTES, MAX_JSON_DEPTH, MAX_LINE_BYTES, MAX_REPEAT_COUNT};

/// Why a line yields no event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ParseError {
    /// The line exceeds [`MAX_LINE_BYTES`].
    #[error("line is longer than the limit of {MAX_LINE_BYTES} bytes")]
    LineTooLong,
    /// The line exceeds [`MAX_JSON_DEPTH`].
    #[error("JSON is nested deeper than {MAX_JSON_DEPTH} levels")]
    TooDeep,
    /// The line exceeds [`MAX_FIELD_NAME_BYTES`].
    #[error("flattened field names exceed the limit of {MAX_FIELD_NAME_BYTES} bytes")]
    FieldNamesTooLong,
    /// The line is a repeat summary of this many messages, which exceeds [`MAX_REPEAT_COUNT`].
    #[error("summary of {0} repeated messages exceeds the limit of {MAX_REPEAT_COUNT}")]
    TooManyRepeats(u32),
    /// The line has a UTF-16 byte order mark, or a zero in every other byte.
    #[error("text is encoded as UTF-16, expected UTF-8")]
    Utf16,
    /// The line is a Zeek row, but no earlier header describes its columns.
    #[error("Zeek row has no matching #fields header")]
    MissingZeekHeader,
    /// The line starts a JSON array.
    #[error("line starts a JSON array, expected one object on each line")]
    JsonArray,
    /// The line starts as JSON but is not a valid JSON object.
    #[error("invalid JSON at column {column}: expected {expected}")]
    InvalidJson {
        /// The position of the offending byte, from 1.
        column: usize,
        /// The token that the grammar requires there.
        expected: &'static str,
    },
}

/// Why an event's time is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
    /// The event has no timestamp.
    #[error("event has no timestamp")]
    Missing,
    /// The event's `@timestamp` has this value, which is no known timestamp format.
    #[error("invalid timestamp {0:?}: expected RFC 3339 or Unix time")]
    Invalid(String),
    /// The event is this many milliseconds ahead of the clock.
    #[error("timestamp is {:.1} h in the future, the limit is 24 h", *.0 as f64 / 3.6e6)]
    TooFarAhead(i64),
    /// The event is older than the retention period, given in milliseconds.
    #[error("timestamp is older than the retention period of {:.1} days", *.0 as f64 / 8.64e7)]
    TooOld(i64),
}

/// Why a value of `host`, `format` or `formats` is refused.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SettingError {
    /// The host is an address, or no name at all.
    #[error("invalid host {0:?}: expected a host name, which is no address, or \"*\"")]
    Host(String),
    /// No format has this name.
    #[error("invalid format: {0}, or `parser:NAME`")]
    Format(serde::de::value::Error),
    /// No parser can have this name.
    #[error(
        "invalid parser name {0:?}: expected 1 to 31 lower-case letters, digits, `_`, `-` or `.`"
    )]
    ParserName(String),
    /// This key of `formats` is no glob pattern, for this reason.
    #[error("invalid pattern {0:?} in formats: {1}")]
    Pattern(String, &'static str),
}
