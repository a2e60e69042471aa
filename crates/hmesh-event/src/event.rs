//! One parsed log record.

use std::cell::{OnceCell, RefCell};

use serde_json::{Map, Value};

use crate::{
    MAX_FUTURE_MS, TimeError,
    entity::is_entity,
    identity::{self, Content, OccurrenceCounter},
};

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

/// A log record as a flat list of fields with dotted ECS names.
pub struct Event<'a> {
    /// The event's own time in Unix milliseconds. A plain syslog input sets it to the receipt time
    /// if it is `None`.
    pub time_ms: Option<i64>,
    /// How many events the line stands for: 5 for `message repeated 5 times`, and usually 1.
    pub repeat_count: u32,
    pub(crate) line: &'a str,
    pub(crate) fields: &'a [Field<'a>],
    pub(crate) content: Content<'a>,
    pub(crate) is_ecs: bool,
    pub(crate) occurrence_counter: Option<&'a RefCell<OccurrenceCounter>>,
    pub(crate) occurrence: OnceCell<u32>,
}

impl<'a> Event<'a> {
    /// The original line, without its line ending, and with invalid UTF-8 replaced.
    #[inline]
    pub fn line(&self) -> &'a str {
        self.line
    }

    /// All fields, in input order.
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

    /// Returns every non-null value of the field `name`.
    #[inline]
    pub fn get_all<'n>(&self, name: &'n str) -> impl Iterator<Item = &'a str> + use<'a, 'n> {
        self.fields()
            .filter(move |field| field.name == name && field.kind != ValueKind::Null)
            .map(|field| field.value)
    }

    /// Returns whether a `group-by` value of this event is an entity. Every value of an ECS document
    /// is. In other formats, placeholders and loopback addresses are not, though rules can match them.
    pub fn is_entity(&self, value: &str) -> bool {
        self.is_ecs || is_entity(value)
    }

    /// Returns `event.id`, unless it is missing or empty.
    pub fn get_event_id(&self) -> Option<&'a str> {
        self.get("event.id").filter(|id| !id.is_empty())
    }

    /// Returns one identity hash for each of the `repeat_count` events of this line. It covers
    /// `event.id`, `host.name` and the time, or else the content, and the occurrence number if the
    /// parser counts equal lines. Only lines for which this is called are counted.
    pub fn get_identities(&self) -> impl ExactSizeIterator<Item = u64> + Clone + use<> {
        let occurrence = self.get_occurrence();
        let hash = identity::hash_event(self);
        (0..self.repeat_count).map(move |index| identity::derive_identity(hash, occurrence, index))
    }

    /// Counts this line once, and returns how many equal lines preceded it.
    pub(crate) fn get_occurrence(&self) -> u32 {
        let Some(counter) = self.occurrence_counter else {
            return 0;
        };
        *self
            .occurrence
            .get_or_init(|| counter.borrow_mut().count_line(self.line))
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
