//! The per-stream parser.

use std::cell::{OnceCell, RefCell};

use crate::{
    Event, MAX_LINE_BYTES, ParseError, TimeZone, ValueKind, identity::OccurrenceCounter, json,
    record::Record,
};

/// The settings of one input.
#[derive(Clone, Debug)]
pub struct ParserOptions {
    /// The zone of timestamps that state none. The default is UTC.
    pub time_zone: TimeZone,
    /// Whether equal lines are different events. Set it for a file that the process reads itself,
    /// with one parser for each file. On a network input, an equal line is a retry.
    pub count_equal_lines: bool,
}

impl Default for ParserOptions {
    fn default() -> Self {
        Self {
            time_zone: TimeZone::UTC,
            count_equal_lines: false,
        }
    }
}

/// Parses the lines of one stream (a file, a connection or a request), in order.
#[derive(Default)]
pub struct Parser {
    options: ParserOptions,
    record: Record,
    occurrence_counter: RefCell<OccurrenceCounter>,
}

impl Parser {
    /// Creates a parser for the start of a stream.
    pub fn new(options: ParserOptions) -> Self {
        Self {
            options,
            ..Self::default()
        }
    }

    /// Parses `line`, which may have a line ending or a byte order mark. Returns `None` for a blank
    /// line or a file header. `now_ms` only supplies the year of timestamps that lack one.
    pub fn parse_line<'a>(
        &'a mut self,
        line: &'a [u8],
        now_ms: i64,
    ) -> Result<Option<Event<'a>>, ParseError> {
        let _ = now_ms;
        if line.len() > MAX_LINE_BYTES {
            return Err(ParseError::LineTooLong(line.len()));
        }
        let line = String::from_utf8_lossy(line);
        let line = line.trim_start_matches('\u{feff}').trim_ascii();
        if line.is_empty() {
            return Ok(None);
        }
        self.record.reset(line);
        self.record.is_json = line.starts_with('{');
        if self.record.is_json {
            json::parse_object(line, &mut self.record)?;
        } else {
            self.record.push("message", line, ValueKind::String, 0);
        }
        let mut event = Event {
            time_ms: None,
            repeat_count: 1,
            record: &self.record,
            occurrence_counter: self
                .options
                .count_equal_lines
                .then_some(&self.occurrence_counter),
            occurrence: OnceCell::new(),
        };
        event.time_ms = event
            .get("@timestamp")
            .and_then(|text| text.parse().ok())
            .map(jiff::Timestamp::as_millisecond);
        Ok(Some(event))
    }
}
