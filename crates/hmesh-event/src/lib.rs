//! Turns log lines into events with ECS field names.
//!
//! A [`Parser`] holds the state of one input stream and reuses its buffers, so an [`Event`] borrows
//! from it and is valid until the next line.

mod entity;
mod error;
mod event;
mod identity;
mod json;
mod parser;
mod record;

pub use entity::{CanonicalValue, canonicalize_value, is_domain_field, parse_ip_address};
pub use error::{ParseError, TimeError};
pub use event::{Event, Field, ValueKind};
pub use jiff::tz::TimeZone;
pub use parser::{Parser, ParserOptions};

/// The longest accepted line. Windows events with script blocks reach about 64 KiB.
pub const MAX_LINE_BYTES: usize = 1 << 20;
/// The deepest accepted nesting of JSON objects and arrays.
pub const MAX_JSON_DEPTH: usize = 64;
/// How far an accepted event's time may be ahead of the clock.
pub const MAX_FUTURE_MS: i64 = 24 * 3_600_000;
