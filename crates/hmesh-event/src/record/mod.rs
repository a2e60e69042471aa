//! An event under construction.

mod ecs;
mod escapes;
mod field_list;

use std::cell::Cell;

use bumpalo::Bump;
use bumpalo::collections::{String as ArenaString, Vec as ArenaVec};

pub(crate) use self::ecs::{DESTINATION, FirewallAction, SOURCE};
pub(crate) use self::escapes::Escape;
use self::field_list::FieldList;
use crate::entity::is_placeholder;
use crate::fingerprint::Content;
use crate::former_identity::FormerDating;
use crate::history::History;
use crate::json::LayoutCache;
use crate::repeats::LogPosition;
use crate::settings::FormatSelection;
use crate::text::split_digits;
use crate::time::{StatedZone, TimeParser, floor_to_second};
use crate::{Field, ParserSet, ValueKind, is_derived_field};

pub(crate) struct Record<'a> {
    pub arena: &'a Bump,
    pub fields: FieldList<'a>,
    pub time_ms: Option<i64>,
    /// Whether the device marks `time_ms` as that of an unset clock, and no relay has dated the line.
    pub has_unset_clock: bool,
    /// Not yet limited to [`crate::MAX_REPEAT_COUNT`].
    pub repeat_count: u32,
    /// Whether a syslog daemon wrote the line in place of the repeats of its previous line.
    pub is_repeat_summary: bool,
    /// Identifies the line's log within the stream.
    pub log_key: u64,
    pub position: Option<LogPosition>,
    /// Whether the outermost wrapper is a container runtime's, which writes each line once.
    pub is_container_line: bool,
    /// What identifies the event, or `None` if `fields` are a document as it was sent.
    pub content: Option<Content<'a>>,
    /// Not 0 if `content` is that of an earlier line, which began the event. Lines with different
    /// indexes are counted separately as equal lines.
    pub continuation_index: u8,
    /// Whether the line is an ECS document, whose values are all taken literally.
    pub is_ecs: bool,
    pub unrecognised_program: Option<&'a str>,
    pub pack_parsers: Option<&'a ParserSet>,
    /// If one of `pack_parsers` has read the line, whether it has found a time.
    pub is_dated_by_parser: Option<bool>,
    /// See [`crate::Event::iter_former_identities`].
    pub former_dating: Option<FormerDating<'a>>,
    /// If the message's first word arrived as its tag, the rest, which identified it in release 0.3.3.
    pub text_without_tag: Option<&'a str>,
    /// The syslog tag before the JSON object that the record holds.
    pub tag: &'a str,
    /// How many headers and envelopes have been removed from the line.
    pub wrapper_count: u8,
    /// The time from which a missing year is inferred.
    pub now_ms: i64,
    pub layouts: &'a LayoutCache,
    pub history: &'a History,
    /// The host that the headers around the current message name.
    pub host: &'a str,
    /// The path that the envelope around the current message states.
    pub shipped_path: &'a str,
    pub selection: FormatSelection<'a>,
    /// See [`crate::Event::get_blocked_source`].
    pub blocked_source: Option<&'a str>,
    time_parser: &'a TimeParser,
    zone: Cell<StatedZone<'a>>,
    /// The offset of a syslog header. Only [`Self::set_time_in_zone`] applies it.
    header_zone: Cell<StatedZone<'a>>,
}

impl<'a> Record<'a> {
    #[inline]
    pub fn new(
        arena: &'a Bump,
        layouts: &'a LayoutCache,
        history: &'a History,
        time_parser: &'a TimeParser,
        selection: FormatSelection<'a>,
        now_ms: i64,
    ) -> Self {
        Self {
            arena,
            layouts,
            history,
            host: "",
            shipped_path: "",
            selection,
            blocked_source: None,
            fields: FieldList::new(arena),
            time_ms: None,
            has_unset_clock: false,
            zone: Cell::default(),
            header_zone: Cell::default(),
            repeat_count: 1,
            is_repeat_summary: false,
            log_key: 0,
            position: None,
            is_container_line: false,
            content: None,
            continuation_index: 0,
            wrapper_count: 0,
            is_ecs: false,
            unrecognised_program: None,
            pack_parsers: None,
            is_dated_by_parser: None,
            former_dating: None,
            text_without_tag: None,
            tag: "",
            now_ms,
            time_parser,
        }
    }

    /// Returns an empty record for a line or document that is embedded in this one.
    pub fn create_nested(&self) -> Self {
        Self {
            time_ms: self.time_ms,
            wrapper_count: self.wrapper_count,
            shipped_path: self.shipped_path,
            pack_parsers: self.pack_parsers,
            zone: self.zone.clone(),
            header_zone: self.header_zone.clone(),
            ..Self::new(
                self.arena,
                self.layouts,
                self.history,
                self.time_parser,
                self.selection,
                self.now_ms,
            )
        }
    }

    /// Takes the time and identity of the embedded record `inner`, whose fields override this one's.
    pub fn merge_nested(&mut self, mut inner: Self) {
        if let old_count @ 1.. = self.fields.len() {
            self.fields.append_fields(&inner.fields);
            self.fields.remove_overridden_fields(old_count);
            std::mem::swap(&mut self.fields, &mut inner.fields);
        }
        inner.repeat_count = inner.repeat_count.saturating_mul(self.repeat_count);
        *self = inner;
    }

    /// Records that the line had `time_ms` without a pack's parser, or in release 0.1.
    pub fn set_former_time(&mut self, time_ms: Option<i64>) {
        let content = None;
        self.former_dating = time_ms.map(|time_ms| FormerDating { time_ms, content });
    }

    /// Returns under which other identity the event of `line` may have been logged.
    #[inline]
    pub fn find_former_dating(&self, line: &'a str) -> Option<FormerDating<'a>> {
        let is_changed = |former: &FormerDating<'_>| {
            let second_ms = self.time_ms.map(floor_to_second);
            former.content.is_some() || Some(floor_to_second(former.time_ms)) != second_ms
        };
        let find_uncorrected = || {
            let (time_ms, content) = (self.time_parser.find_uncorrected_time(self.time_ms?)?, None);
            Some(FormerDating { time_ms, content })
        };
        // Without a parser, the line has no time. This mark pairs the readings of two parsers.
        let build_undated = || FormerDating {
            time_ms: 0,
            content: Some(Content::from_field("", line, self.arena)),
        };
        let find_untagged = || {
            let (time_ms, text) = (self.time_ms?, self.text_without_tag?);
            let content = Some(Content::Message { text, pid: "" });
            Some(FormerDating { time_ms, content })
        };
        (self.former_dating.filter(is_changed))
            .or_else(find_untagged)
            .or_else(find_uncorrected)
            .or(self.former_dating)
            .or_else(|| (self.is_dated_by_parser == Some(true)).then(build_undated))
    }

    /// Makes `text` the event's identity. A format calls this if its message starts after a header
    /// that only the format can parse.
    #[inline]
    pub fn set_message(&mut self, text: &'a str) {
        self.content = Some(Content::Message { text, pid: "" });
    }

    /// Makes `text` the record's only field and its identity.
    pub fn replace_with_text(&mut self, text: &'a str) {
        self.fields.clear();
        self.is_ecs = false;
        self.add_text("message", text);
        self.set_message(text);
    }

    /// Makes the current fields the event's identity unless it has one, so that they may change.
    pub fn freeze_document(&mut self) {
        self.content
            .get_or_insert_with(|| Content::Document(self.arena.alloc_slice_copy(&self.fields)));
    }

    /// Makes the event's identity that of its document without the field `name`.
    pub fn remove_from_identity(&mut self, name: &str) {
        let fields = match self.content {
            None => &self.fields[..],
            Some(Content::Document(fields)) => fields,
            Some(_) => return,
        };
        if fields.iter().any(|field| field.name == name) {
            let kept = fields.iter().filter(|field| field.name != name).copied();
            let kept = ArenaVec::from_iter_in(kept, self.arena).into_bump_slice();
            self.content = Some(Content::Document(kept));
        }
    }

    /// Returns `prefix.key`.
    #[inline]
    pub fn join_name(&self, prefix: &str, key: &str) -> &'a str {
        let mut name = ArenaString::with_capacity_in(prefix.len() + 1 + key.len(), self.arena);
        name.push_str(prefix);
        name.push('.');
        name.push_str(key);
        name.into_bump_str()
    }

    pub fn to_lowercase(&self, text: &str) -> &'a str {
        let copy = self.arena.alloc_str(text);
        copy.make_ascii_lowercase();
        copy
    }

    /// Returns the first value of the field `name`, or an empty string.
    #[inline(always)]
    pub fn get(&self, name: &str) -> &'a str {
        self.fields.find_field(name).map_or("", |field| field.value)
    }

    /// Returns the value of the first of `names` that is no placeholder, or an empty string.
    #[inline(always)]
    pub fn get_any(&self, names: &[&str]) -> &'a str {
        for name in names {
            match self.fields.find_field(name) {
                Some(field) if !is_placeholder(field.value) => return field.value,
                _ => {}
            }
        }
        ""
    }

    #[inline]
    pub fn add_field(&mut self, name: &'a str, value: &'a str, kind: ValueKind) {
        self.fields.push(Field {
            name,
            value,
            kind,
            array_path: 0,
        });
    }

    /// Adds a string field, unless `value` is empty or `-`.
    #[inline]
    pub fn add_text(&mut self, name: &'a str, value: &'a str) {
        if !matches!(value, "" | "-") {
            self.add_field(name, value, ValueKind::String);
        }
    }

    /// Like [`Self::add_text`], for a `name` that the sender chose.
    #[inline]
    pub fn add_native_text(&mut self, name: &'a str, value: &'a str) {
        if !is_derived_field(name) {
            self.add_text(name, value);
        }
    }

    /// Adds a numeric field if `value` is an unsigned integer.
    #[inline]
    pub fn add_number(&mut self, name: &'a str, value: &'a str) {
        let value = value.strip_suffix(".0").unwrap_or(value);
        if !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_digit()) {
            self.add_field(name, value, ValueKind::Number);
        }
    }

    /// Copies the first value of each native field to an ECS name. Pairs are `(native, ecs)`.
    pub fn copy_fields(&mut self, pairs: &[(&str, &'static str)]) {
        for (native_name, name) in pairs {
            match self.fields.find_field(native_name) {
                Some(&field) if !is_placeholder(field.value) => {
                    self.add_field(name, field.value, field.kind)
                }
                _ => {}
            }
        }
    }

    /// Removes each of the first `old_count` fields whose name a later field has too.
    #[inline]
    pub fn remove_overridden_fields(&mut self, old_count: usize) {
        self.fields.remove_overridden_fields(old_count);
    }

    /// Applies the offset or zone name `text`, which a shipper states, to timestamps without a zone.
    pub fn set_zone(&mut self, text: &'a str) {
        if let Some(zone) = StatedZone::parse(text) {
            self.zone.set(zone);
        }
    }

    /// Notes that a shipper may have parsed the present time from a timestamp without a zone, unless it
    /// states the zone. `may_lag` says that it may also have taken it from its clock a moment later.
    pub fn set_parsed_instant(&mut self, may_lag: bool) {
        if let Some(time_ms) = self.time_ms.filter(|_| !self.zone.get().is_from_shipper()) {
            self.zone.set(StatedZone::Instant { time_ms, may_lag });
        }
    }

    /// Parses a timestamp at the start of `text`, and returns it with the remainder.
    #[inline]
    pub fn split_timestamp<'t>(&self, text: &'t str) -> Option<(i64, &'t str)> {
        self.time_parser
            .split_timestamp(text, self.now_ms, &self.zone)
    }

    /// Like [`Self::split_timestamp`], for a syslog header. Its offset may apply to later timestamps.
    #[inline]
    pub fn split_header_timestamp<'t>(&self, text: &'t str) -> Option<(i64, &'t str)> {
        let (time_ms, rest) = self.split_timestamp(text)?;
        if !self.zone.get().is_from_shipper()
            && let Some(zone) = self.time_parser.find_header_zone(time_ms)
        {
            self.header_zone.set(zone);
        }
        Some((time_ms, rest))
    }

    /// Like [`Self::set_time`], for a line that may state the offset or name `zone` in another field, or
    /// an offset in its header. `value` must be part of the event's content: otherwise the mark of the
    /// uncorrected time would be the identity of an equal message, one offset later.
    pub fn set_time_in_zone(&mut self, value: &str, zone: &str) -> bool {
        let parse_in_header_zone = || {
            (!self.zone.get().is_from_shipper()).then_some(())?;
            (self.time_parser).parse_value(value, self.now_ms, &self.header_zone)
        };
        let time_ms = (StatedZone::parse(zone))
            .and_then(|zone| self.time_parser.parse_in_own_zone(value, self.now_ms, zone))
            .or_else(parse_in_header_zone);
        self.time_ms = time_ms.or(self.time_ms);
        time_ms.is_some() || self.set_time(value)
    }

    /// Sets the event's time if `value` is a timestamp, and returns whether it is.
    #[inline]
    pub fn set_time(&mut self, value: &str) -> bool {
        let time_ms = self.time_parser.parse_value(value, self.now_ms, &self.zone);
        self.time_ms = time_ms.or(self.time_ms);
        time_ms.is_some()
    }

    /// Applies a timestamp from inside the message, which overrides the header's.
    pub fn set_inner_time(&mut self, inner_ms: Option<i64>) {
        self.time_ms = inner_ms.or(self.time_ms);
    }

    /// Multiplies the repeat count by the positive number at the start of `text`, if there is one.
    pub fn multiply_repeat_count(&mut self, text: &str) {
        let factor = match split_digits(text).0.parse::<u32>() {
            Ok(factor) => factor.max(1),
            Err(error) if *error.kind() == std::num::IntErrorKind::PosOverflow => u32::MAX,
            Err(_) => 1,
        };
        self.repeat_count = self.repeat_count.saturating_mul(factor);
    }
}
