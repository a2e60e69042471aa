//! The per-stream parser.

use std::cell::{OnceCell, RefCell};
use std::sync::Arc;

use bumpalo::Bump;

use crate::entity::canonicalize_host;
use crate::fingerprint::{Content, OccurrenceCounter};
use crate::formats::error_log::{Source, block_line};
use crate::formats::{self, pam, web, zeek};
use crate::history::{History, SharedHistory};
use crate::json::LayoutCache;
use crate::record::Record;
use crate::settings::FormatSelection;
use crate::text::skip_prefix;
use crate::time::{TimeParser, floor_to_second};
use crate::{
    CanonicalValue, DeclaredHost, Event, Format, MAX_JSON_DEPTH, MAX_LINE_BYTES, MAX_REPEAT_COUNT,
    ParseError, ParserSet, RepeatSummaries, SourceSettings, TimeZone,
};

/// An arena that one unusual line has grown past this size is freed.
const MAX_RETAINED_ARENA_BYTES: usize = 256 << 10;

/// The settings of one input.
#[derive(Clone, Debug)]
pub struct ParserOptions {
    /// The zone of timestamps that state none. The default is UTC.
    pub time_zone: TimeZone,
    /// Whether equal lines are different events. Set it for a file that the process reads itself,
    /// with one parser for each file. On a network input, an equal line may be a retry or a
    /// relay's copy, whose host name and fraction of a second may differ.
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
pub struct Parser {
    /// Holds the current event's field list and decoded strings.
    arena: Bump,
    layouts: LayoutCache,
    time_parser: TimeParser,
    history: History,
    settings: Arc<SourceSettings>,
    pack_parsers: Option<Arc<ParserSet>>,
    /// The entry of `settings.formats` for `settings.file_path`.
    file_format: Option<Format>,
    is_file: bool,
    /// Whether this file has had an access line that starts with a virtual host, which clients choose.
    has_virtual_hosts: bool,
    occurrence_counter: Option<RefCell<OccurrenceCounter>>,
}

impl Default for Parser {
    fn default() -> Self {
        Self::new(ParserOptions::default())
    }
}

impl Parser {
    /// Creates a parser for the start of a stream.
    pub fn new(options: ParserOptions) -> Self {
        Self {
            arena: Bump::new(),
            layouts: LayoutCache::default(),
            time_parser: TimeParser::new(options.time_zone),
            history: History::default(),
            settings: Arc::default(),
            pack_parsers: None,
            file_format: None,
            is_file: options.count_equal_lines,
            has_virtual_hosts: false,
            occurrence_counter: options.count_equal_lines.then(RefCell::default),
        }
    }

    /// Makes the parser use and update `shared` instead of a history of its own.
    pub fn set_shared_history(&mut self, shared: Arc<SharedHistory>) {
        self.history.shared = shared;
    }

    /// Sets the declared host and formats of later lines.
    pub fn set_settings(&mut self, settings: Arc<SourceSettings>) {
        let path = settings.file_path.as_deref().unwrap_or("");
        (self.file_format, self.settings) = (settings.formats.find_format(path), settings);
    }

    /// Sets the parsers of the rule pack, which read the later lines that no compiled format does.
    pub fn set_pack_parsers(&mut self, parsers: Arc<ParserSet>) {
        self.pack_parsers = Some(parsers);
    }

    /// Identifies the sender of the next lines, in a stream that has several.
    pub fn set_sender(&mut self, sender: u64) {
        self.history.stream.sender = sender;
    }

    /// Sets the zone of later timestamps that state none.
    pub fn set_time_zone(&mut self, time_zone: TimeZone) {
        self.time_parser.set_time_zone(time_zone);
    }

    /// Forgets the stream's state but keeps the caches, so that the parser can serve another stream.
    pub fn reset_stream(&mut self) {
        self.history.stream.clear();
        self.has_virtual_hosts = false;
        self.time_parser.reset_stream();
        self.occurrence_counter.as_ref().map(RefCell::take);
    }

    /// Updates the stream's state with a line that an earlier run has processed. To resume a file,
    /// pass its first lines, for a Zeek header, and those just before the offset, for equal lines.
    pub fn replay_line(&mut self, line: &[u8]) {
        let now_ms = jiff::Timestamp::now().as_millisecond();
        if let Ok(Some(event)) = self.parse_line(line, now_ms) {
            event.get_occurrence();
            event.record_match();
        }
    }

    /// Returns the parser that must be given each record of `batch` before this one, if there is a need.
    ///
    /// Whether a PAM failure counts depends on a later record. Without a preview, that is known only
    /// from the second attempt on. The preview continues this parser's stream, and changes nothing in it
    /// but what [`SharedHistory::create_preview`] shares.
    pub fn create_preview(&self, batch: &[u8]) -> Option<Self> {
        pam::has_undecided_failure(batch).then(|| Self {
            time_parser: self.time_parser.clone(),
            history: self.history.create_preview(),
            settings: self.settings.clone(),
            pack_parsers: self.pack_parsers.clone(),
            file_format: self.file_format,
            is_file: self.is_file,
            has_virtual_hosts: self.has_virtual_hosts,
            ..Self::default()
        })
    }

    /// Previews `lines`, each of which is a record. See [`Self::create_preview`].
    pub fn preview_lines(&self, lines: &[u8]) {
        if let Some(mut preview) = self.create_preview(lines) {
            (lines.split(|byte| *byte == b'\n')).for_each(|line| preview.replay_line(line));
        }
    }

    /// Parses `line`, which may have a line ending or a byte order mark. Returns `None` for a blank
    /// line or a file header. `now_ms` only supplies the year of timestamps that lack one.
    pub fn parse_line<'a>(
        &'a mut self,
        line: &'a [u8],
        now_ms: i64,
    ) -> Result<Option<Event<'a>>, ParseError> {
        if self.arena.allocated_bytes() > MAX_RETAINED_ARENA_BYTES {
            self.arena = Bump::new();
        }
        self.arena.reset();
        self.layouts.clear_if_stale();
        self.time_parser.start_line();
        let line = decode_line(line, &self.arena)?;
        if line.is_empty() {
            return Ok(None);
        }
        let mut record = Record::new(
            &self.arena,
            &self.layouts,
            &self.history,
            &self.time_parser,
            FormatSelection::new(&self.settings, self.file_format),
            now_ms,
        );
        record.pack_parsers = self.pack_parsers.as_deref();
        if block_line(Source::Stream, line, &mut record) {
            record.replace_with_text(line);
        } else if line.starts_with('{') {
            if let Err(error) = formats::parse_json_line(line, &mut record) {
                if !web::starts_as_access_line(line) {
                    return Err(error);
                }
                record = record.create_nested();
                formats::parse_text_line(line, &mut record);
                if record.unrecognised_program.is_some() {
                    return Err(error);
                }
            }
        } else if !record.selection.allows(Format::Zeek)
            || (line.starts_with(['#', '[']) && web::starts_as_access_line(line))
        {
            formats::parse_text_line(line, &mut record);
        } else if line.starts_with('#') && zeek::apply_header("", line, &record) {
            return Ok(None);
        } else if zeek::parse_row("", line, &mut record).is_some() {
            record.set_message(line);
        } else if line == "[" || line.starts_with("[{") {
            return Err(ParseError::JsonArray);
        } else if line.as_bytes().starts_with(&[b'['; MAX_JSON_DEPTH + 1]) {
            return Err(ParseError::TooDeep);
        } else if zeek::is_row(line) {
            return Err(ParseError::MissingZeekHeader);
        } else {
            formats::parse_text_line(line, &mut record);
            if !self.has_virtual_hosts {
                self.has_virtual_hosts = self.is_file
                    && web::starts_with_virtual_host(line)
                    && record.get("event.dataset") == "web.access";
            } else if record.get("event.dataset") != "web.access" && web::has_rejected_request(line)
            {
                // A Host header with spaces has imitated another format.
                record = record.create_nested();
                record.replace_with_text(line);
                record.unrecognised_program = Some("");
            }
        }
        let has_declared_host = (self.settings.host.as_ref())
            .is_some_and(|host| apply_declared_host(host, &mut record));
        let repeat_summaries = self.settings.repeat_summaries;
        if record.is_repeat_summary && repeat_summaries == RepeatSummaries::Ignore {
            record.repeat_count = 0;
        }
        if record.is_repeat_summary && record.repeat_count > MAX_REPEAT_COUNT {
            return Err(ParseError::TooManyRepeats(record.repeat_count));
        }
        let former_dating = record.find_former_dating(line);
        let fields = record.fields.into_slice();
        let content = record.content.unwrap_or(Content::Document(fields));
        Ok(Some(Event {
            time_ms: match content {
                Content::Document(_) => record.time_ms,
                // Fluent Bit and some versions of NXLog omit the fraction of a Windows event's time.
                Content::Message { .. } | Content::WindowsEvent { .. } => {
                    record.time_ms.map(floor_to_second)
                }
            },
            repeat_count: record.repeat_count.min(MAX_REPEAT_COUNT),
            exceeds_repeat_limit: record.repeat_count > MAX_REPEAT_COUNT,
            has_declared_host,
            has_unset_clock: record.has_unset_clock,
            blocked_source: record.blocked_source,
            has_ambiguous_time: self.time_parser.is_ambiguous(record.time_ms),
            is_repeat_summary: record.is_repeat_summary
                && repeat_summaries == RepeatSummaries::Match,
            log_key: record.log_key,
            position: record.position,
            is_container_line: record.is_container_line,
            recent_lines: &self.history.stream.recent_lines,
            line,
            fields,
            content,
            former_dating,
            continuation_index: record.continuation_index,
            is_ecs: record.is_ecs,
            unrecognised_program: record.unrecognised_program,
            occurrence_counter: self.occurrence_counter.as_ref(),
            occurrence: self.arena.alloc(OnceCell::new()),
            collector: None,
            arena: &self.arena,
        }))
    }
}

/// Gives `record` the name in `host` unless it has one. Returns whether its host is then the declared one.
fn apply_declared_host<'a>(host: &'a DeclaredHost, record: &mut Record<'a>) -> bool {
    match (host, canonicalize_host(record.get("host.name"))) {
        // A relay writes an address in place of a name that it does not keep.
        (DeclaredHost::EachLine, own_host) => matches!(own_host, Some(CanonicalValue::Text(_))),
        (DeclaredHost::Name(name), None) => {
            record.freeze_document();
            record.fields.retain(|field| field.name != "host.name");
            record.add_text("host.name", name);
            true
        }
        (DeclaredHost::Name(name), own_host) => own_host == canonicalize_host(name),
    }
}

/// Returns `line` as text, without a byte order mark, surrounding whitespace or a terminating zero.
#[inline]
fn decode_line<'a>(line: &'a [u8], arena: &'a Bump) -> Result<&'a str, ParseError> {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    match line {
        _ if line.len() > MAX_LINE_BYTES => return Err(ParseError::LineTooLong),
        [0xff, 0xfe, _, 0, ..]
        | [0xfe, 0xff, 0, ..]
        | [0, 1..=0x7f, 0, 1..=0x7f, ..]
        | [1..=0x7f, 0, 1..=0x7f, 0, ..] => return Err(ParseError::Utf16),
        _ => {}
    }
    let text = simdutf8::basic::from_utf8(line)
        .unwrap_or_else(|_| arena.alloc_str(&String::from_utf8_lossy(line)));
    Ok(skip_prefix(text.trim_matches('\0'), "\u{feff}").trim_ascii())
}
