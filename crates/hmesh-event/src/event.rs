//! One parsed log record.

use std::cell::{OnceCell, RefCell};

use bumpalo::Bump;
use serde_json::{Map, Value};
use xxhash_rust::xxh3::xxh3_64;

use crate::entity::{canonicalize_host, is_entity, normalize_number};
use crate::fingerprint::{
    Content, Occurrence, OccurrenceCounter, combine_hash, compute_fingerprint,
};
use crate::former_identity::{FormerDating, FormerIdentity};
use crate::repeats::{LogPosition, MatchedLine, RecentLines, RepeatSummary};
use crate::time::is_clock_right;
use crate::{CanonicalValue, Collector, MAX_FUTURE_MS, TimeError, is_derived_field};

/// The JSON type of a field's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueKind {
    /// Text, with escapes decoded.
    String,
    /// A number, as it was written.
    Number,
    /// `true` or `false`.
    Boolean,
    /// `null`. The value is empty.
    Null,
}

/// One value of an event. An array gives one `Field` for each element, all with the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// The dotted name, such as `source.ip`.
    pub name: &'a str,
    /// The value as text.
    pub value: &'a str,
    /// The value's JSON type.
    pub kind: ValueKind,
    /// A hash of the array indexes that lead to the value.
    pub(crate) array_path: u32,
}

impl<'a> Field<'a> {
    pub(crate) fn from_text(name: &'a str, value: &'a str) -> Self {
        Self {
            name,
            value,
            kind: ValueKind::String,
            array_path: 0,
        }
    }
}

/// Returns every non-null value of the field `name` in `fields`.
#[inline]
pub(crate) fn find_values<'a, 'n>(
    fields: &'a [Field<'a>],
    name: &'n str,
) -> impl Iterator<Item = &'a str> + use<'a, 'n> {
    fields
        .iter()
        .filter(move |field| field.name == name && field.kind != ValueKind::Null)
        .map(|field| field.value)
}

/// A log record as a flat list of fields with dotted ECS names.
pub struct Event<'a> {
    /// The event's own time in Unix milliseconds. For a log line or a Windows event, it is the start of a second.
    pub time_ms: Option<i64>,
    /// How many events the line stands for: 5 for `message repeated 5 times`, and usually 1.
    pub repeat_count: u32,
    /// Whether the line states more events than [`crate::MAX_REPEAT_COUNT`].
    pub exceeds_repeat_limit: bool,
    /// Whether the time is in autumn's repeated hour, states no zone, and may be an hour early.
    pub has_ambiguous_time: bool,
    /// Whether the input declares that `host.name` is the machine that wrote the line.
    pub has_declared_host: bool,
    pub(crate) blocked_source: Option<&'a str>,
    pub(crate) has_unset_clock: bool,
    pub(crate) is_repeat_summary: bool,
    pub(crate) log_key: u64,
    pub(crate) position: Option<LogPosition>,
    pub(crate) is_container_line: bool,
    pub(crate) recent_lines: &'a RecentLines,
    pub(crate) line: &'a str,
    pub(crate) fields: &'a [Field<'a>],
    pub(crate) content: Content<'a>,
    pub(crate) former_dating: Option<FormerDating<'a>>,
    pub(crate) continuation_index: u8,
    pub(crate) is_ecs: bool,
    pub(crate) unrecognised_program: Option<&'a str>,
    pub(crate) occurrence_counter: Option<&'a RefCell<OccurrenceCounter>>,
    pub(crate) occurrence: &'a OnceCell<Occurrence>,
    pub(crate) collector: Option<Collector<'a>>,
    pub(crate) arena: &'a Bump,
}

impl<'a> Event<'a> {
    /// The original line, without its line ending, and with invalid UTF-8 replaced.
    #[inline]
    pub fn line(&self) -> &'a str {
        self.line
    }

    /// All fields but the derived ones, in input order.
    #[inline]
    pub fn fields(&self) -> impl ExactSizeIterator<Item = Field<'a>> + Clone + use<'a> {
        self.fields.iter().copied()
    }

    /// Returns the element of [`Self::fields`] at `index`, which must be in range.
    #[inline]
    pub fn get_field(&self, index: usize) -> Field<'a> {
        self.fields[index]
    }

    /// Returns the first non-null value of the field `name`.
    #[inline]
    pub fn get(&self, name: &str) -> Option<&'a str> {
        self.get_all(name).next()
    }

    /// Returns every non-null value of the field `name`. Equal JSON numbers give equal text.
    #[inline]
    pub fn get_all<'n>(&self, name: &'n str) -> impl Iterator<Item = &'a str> + use<'a, 'n> {
        let fields = if is_derived_field(name) {
            self.derive_field(name)
        } else {
            self.fields
        };
        let arena = self.arena;
        (fields.iter().filter(move |field| field.name == name)).filter_map(move |field| match field
            .kind
        {
            ValueKind::Null => None,
            ValueKind::Number => Some(normalize_number(field.value, arena)),
            _ => Some(field.value),
        })
    }

    /// Returns whether a `group-by` value of this event is an entity. Every value of an ECS document
    /// is, unless it is empty. In other formats, placeholders and loopback addresses are not, though rules can match them.
    /// `value` is one that [`Self::get_all`] returned.
    pub fn is_entity(&self, value: &str) -> bool {
        if self.is_ecs {
            return !value.is_empty();
        }
        is_entity(value) || (value == "-" && self.is_windows_attribute(value))
    }

    /// Returns whether `value` is Windows event data that names neither a client nor a target
    /// account. There, `-` is an ordinary value, such as the `ProcessName` of a network logon.
    fn is_windows_attribute(&self, value: &str) -> bool {
        const ENTITY_KEYS: [&str; 4] = [
            "IpAddress",
            "TargetUserName",
            "Workstation",
            "WorkstationName",
        ];
        self.fields()
            .filter(|field| std::ptr::eq(field.value, value))
            .filter_map(|field| field.name.strip_prefix("winlog.event_data."))
            .any(|key| !ENTITY_KEYS.contains(&key))
    }

    /// Returns `host.name` as the test for two sources compares it: a whole address, or else the
    /// first label in lower case.
    pub fn get_host(&self) -> Option<CanonicalValue<'a>> {
        canonicalize_host(self.get("host.name")?)
    }

    /// Sets a time that is missing, or from an unset clock that is wrong, to the start of the second that contains `received_ms`.
    #[inline]
    pub fn set_receipt_time(&mut self, received_ms: i64) {
        (self.time_ms)
            .take_if(|time_ms| self.has_unset_clock && !is_clock_right(*time_ms, received_ms));
        self.time_ms
            .get_or_insert(crate::time::floor_to_second(received_ms));
    }

    /// Returns one fingerprint for each of the `repeat_count` events of this line. Events with equal
    /// times and fingerprints are the same event. If the parser counts equal lines, only lines for
    /// which this is called are counted.
    pub fn get_fingerprints(&self) -> impl ExactSizeIterator<Item = u32> + Clone + use<> {
        let first = self.get_occurrence();
        (0..self.repeat_count).map(move |index| {
            compute_fingerprint(
                first.content_hash,
                u64::from(first.number) + u64::from(index),
            )
        })
    }

    /// Returns the identity that each of the `repeat_count` events had without the pack's parser that
    /// dated the line, or in release 0.1. Returns none if that is the present identity.
    pub fn iter_former_identities(&self) -> impl Iterator<Item = FormerIdentity> + use<> {
        let first = self.former_dating.and_then(|former| {
            let occurrence = self.get_occurrence();
            let identity = FormerIdentity {
                time_ms: match former.content.unwrap_or(self.content) {
                    Content::Document(_) => former.time_ms,
                    _ => crate::time::floor_to_second(former.time_ms),
                },
                content_hash: (former.content)
                    .map_or(occurrence.content_hash, Content::compute_hash),
                occurrence: occurrence.number,
            };
            let present = (self.time_ms?, occurrence.content_hash);
            ((identity.time_ms, identity.content_hash) != present).then_some(identity)
        });
        (0..self.repeat_count).map_while(move |index| {
            let mut identity = first?;
            identity.occurrence = identity.occurrence.saturating_add(index);
            Some(identity)
        })
    }

    /// Counts this line once among the equal lines of its log.
    pub(crate) fn get_occurrence(&self) -> Occurrence {
        *self.occurrence.get_or_init(|| {
            let mut occurrence = Occurrence {
                content_hash: self.content.compute_hash(),
                number: 0,
                follows_eviction: false,
            };
            let time_ms = self.time_ms.unwrap_or(0);
            let hash_content = || {
                combine_hash(occurrence.content_hash, time_ms.cast_unsigned())
                    ^ u64::from(self.continuation_index)
            };
            let hash_line = || match self.content {
                // A container runtime's timestamp differs between equal lines.
                Content::Document(_) if !self.is_container_line => xxh3_64(self.line.as_bytes()),
                _ => hash_content(),
            };
            if let Some(counter) = self.occurrence_counter {
                if !self.content.has_id() {
                    let mut counter = counter.borrow_mut();
                    let number = counter.add_occurrences(hash_line(), time_ms, self.repeat_count);
                    occurrence.follows_eviction = number == 0 && counter.has_evicted(time_ms);
                    occurrence.number = number;
                }
            } else if let Some(position) = self.position
                && (self.is_message() || self.unrecognised_program.is_some())
                && !self.content.has_id()
            {
                let key = combine_hash(hash_content(), position.log_hash);
                occurrence.number =
                    (self.recent_lines).add_occurrences(key, position.offset, self.repeat_count);
            }
            occurrence
        })
    }

    /// Returns whether this line may have the fingerprint of an earlier equal line of its file,
    /// because the table of equal lines was full.
    pub fn follows_eviction(&self) -> bool {
        self.get_occurrence().follows_eviction
    }

    pub(crate) fn is_message(&self) -> bool {
        matches!(self.content, Content::Message { .. })
    }

    /// Records that this line matched a rule. If it is a syslog summary that may stand for events of
    /// earlier seconds, returns what is known of them.
    pub fn record_match(&self) -> Option<RepeatSummary> {
        self.is_message().then_some(())?;
        let occurrence = self.get_occurrence();
        self.recent_lines.record_match(MatchedLine {
            log_key: self.log_key,
            content_hash: occurrence.content_hash,
            time_ms: self.time_ms?,
            first_occurrence: occurrence.number,
            repeat_count: self.repeat_count,
            is_summary: self.is_repeat_summary,
            is_host_ambiguous: self.is_repeat_summary
                && (self.get("host.name")).is_none_or(|name| {
                    name.contains('.') && crate::parse_ip_address(name).is_none()
                }),
        })
    }

    /// Returns the program of a line that no format recognised, which is empty if the line names
    /// none. Returns `None` for a recognised line.
    #[inline]
    pub fn get_unrecognised_program(&self) -> Option<&'a str> {
        self.unrecognised_program
    }

    /// Returns the host, path or tag of the line's source if that has had an entry of nginx's error
    /// log. A client may have written such a line, so it is not parsed and gives no evidence.
    #[inline]
    pub fn get_blocked_source(&self) -> Option<&'a str> {
        self.blocked_source
    }

    /// Returns the event's time if it is at most 24 h after `now_ms` and at most `retention_ms`
    /// before it.
    #[inline]
    pub fn validate_time(&self, now_ms: i64, retention_ms: i64) -> Result<i64, TimeError> {
        let time_ms = self.require_time()?;
        match time_ms.saturating_sub(now_ms) {
            ahead_ms if ahead_ms > MAX_FUTURE_MS => Err(TimeError::TooFarAhead(ahead_ms)),
            ahead_ms if ahead_ms < retention_ms.saturating_neg() => {
                Err(TimeError::TooOld(retention_ms))
            }
            _ => Ok(time_ms),
        }
    }

    /// Returns the event's time, whatever its age, or the reason why it has none.
    #[inline]
    pub fn require_time(&self) -> Result<i64, TimeError> {
        self.time_ms.ok_or_else(|| match self.get("@timestamp") {
            Some(text) => TimeError::Invalid(text.chars().take(64).collect()),
            None => TimeError::Missing,
        })
    }

    /// Returns the fields as a JSON object with dotted keys. `@timestamp` is `time_ms`.
    pub fn to_json(&self) -> Map<String, Value> {
        let mut object = Map::new();
        for field in self.fields() {
            let value = match field.kind {
                ValueKind::String => field.value.into(),
                ValueKind::Null => Value::Null,
                _ => field.value.parse().unwrap_or_else(|_| field.value.into()),
            };
            match object.get_mut(field.name) {
                None => drop(object.insert(field.name.to_owned(), value)),
                Some(Value::Array(values)) => values.push(value),
                Some(first) => *first = Value::Array(vec![first.take(), value]),
            }
        }
        if let Some(Ok(time)) = self.time_ms.map(jiff::Timestamp::from_millisecond) {
            object.insert("@timestamp".into(), format!("{time:.3}").into());
        }
        object
    }
}

impl std::fmt::Debug for Event<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}", Value::Object(self.to_json()))
    }
}
