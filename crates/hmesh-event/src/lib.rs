//! Turns log lines into events with ECS field names.
//!
//! A [`Parser`] holds the state of one input stream and reuses its buffers, so an [`Event`] borrows
//! from it and is valid until the next line.

mod compression;
mod derived;
mod entity;
mod error;
mod event;
mod fingerprint;
mod formats;
mod former_identity;
mod history;
mod host_names;
mod json;
mod lines;
mod pack_parser;
mod parser;
mod record;
mod repeats;
mod service_logins;
mod settings;
mod syslog;
mod text;
mod time;
mod unrecognised;

pub use compression::{MAGIC_NUMBER_BYTES, decompress_stream, is_compressed};
pub use derived::{Collector, DERIVED_FIELD_NAMES, is_derived_field};
pub use entity::{
    CanonicalValue, canonicalize_host, canonicalize_value, is_domain_field, parse_ip_address,
};
pub use error::{ParseError, SettingError, TimeError};
pub use event::{Event, Field, ValueKind};
pub use former_identity::FormerIdentity;
pub use history::SharedHistory;
pub use host_names::RecentHostNames;
pub use jiff::tz::TimeZone;
pub use lines::LineReader;
pub use pack_parser::{
    Case, Decoder, EventKind, MAX_SELECTOR_COUNT, PackParser, ParserSet, Pattern, Selector,
    Template, check_constant, is_field_name,
};
pub use parser::{Parser, ParserOptions};
pub use repeats::RepeatSummary;
pub use settings::{
    DeclaredHost, Format, FormatTable, ParserName, RepeatSummaries, SourceSettings,
};
pub use time::{WrittenTime, parse_written_time};
pub use unrecognised::UnrecognisedCounts;

/// The longest accepted line. Windows events with script blocks reach about 64 KiB.
pub const MAX_LINE_BYTES: usize = 1 << 20;
/// The deepest accepted nesting of JSON objects and arrays.
pub const MAX_JSON_DEPTH: usize = 64;
/// How far an accepted event's time may be ahead of the clock.
pub const MAX_FUTURE_MS: i64 = 24 * 3_600_000;
/// The most bytes that the dotted field names of one event may total. Flattening repeats an object's
/// name for each member, so without this limit the cost of a line would be quadratic.
pub const MAX_FIELD_NAME_BYTES: usize = 16 << 20;
/// The most events that one line stands for. Each is a signed entry with a 32-bit fingerprint, and two
/// of this many collide in 1% of cases. A repeat summary of more is rejected. A device's own count,
/// which has no bound in a flood, is reduced to this.
pub const MAX_REPEAT_COUNT: u32 = 10_000;
/// The field in which an envelope holds a JSON document as text. That document is the event, and
/// has its own identity, whatever other fields the envelope has.
pub const BODY_FIELD: &str = "otlp.body";
/// The field whose presence states that `user.name` is an attribute of the log line in `message`, and
/// does not make the envelope an ECS document. It is no part of the event.
pub const USER_ATTRIBUTE_FIELD: &str = "otlp.has_user_attribute";
/// The field whose presence states that `message` is a shipped line, which may be JSON. It is no
/// part of the event.
pub const JSON_BODY_FIELD: &str = "otlp.has_json_body";
/// The field for the time at which a shipper read a record. It applies only if there is no other time.
pub const OBSERVED_TIME_FIELD: &str = "otlp.observed_time";
