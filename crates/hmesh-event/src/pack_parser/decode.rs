//! Splits a message into key-value pairs or columns.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;

use crate::text::{split_first, split_quoted};

/// Further pairs make a line ambiguous, and further columns are ignored.
const MAX_VALUE_COUNT: usize = 512;

type Values<'a> = ArenaVec<'a, (&'a str, &'a str)>;

/// The structure of a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Decoder {
    /// Only patterns read it.
    #[default]
    Text,
    /// `key=value` or `key="value"`, between spaces or this separator.
    KeyValue(char),
    /// Columns between this separator, with the quoting of RFC 4180.
    Csv(char),
    /// A JSON object, whose dotted field names are the names of the values.
    Json,
}

impl Decoder {
    pub(super) fn split_message<'a>(self, message: &'a str, arena: &'a Bump) -> Values<'a> {
        match self {
            Self::KeyValue(separator) => split_pairs(message, separator, arena),
            Self::Csv(separator) => split_columns(message, separator, arena),
            Self::Text | Self::Json => Values::new_in(arena),
        }
    }
}

/// A client's text can contain `key=value`, and quotes that a device does not escape. So a key that
/// occurs twice has no value, even if one occurrence seems to be inside quotes.
fn split_pairs<'a>(mut text: &'a str, separator: char, arena: &'a Bump) -> Values<'a> {
    let get_last_word = |text: &'a str| text.rsplit([' ', separator]).next().unwrap_or(text);
    let mut pairs = Values::with_capacity_in(64, arena);
    let mut keys = ArenaVec::with_capacity_in(64, arena);
    while let Some((before, rest)) = split_first(text, "=") {
        let value;
        (value, text) =
            split_quoted(rest).unwrap_or_else(|| rest.split_once(separator).unwrap_or((rest, "")));
        pairs.push((get_last_word(before), value));
        keys.push(get_last_word(before));
        for (index, _) in value.match_indices('=').take(MAX_VALUE_COUNT) {
            // The first word of a value cannot be a key of the device.
            let key = get_last_word(&value[..index]);
            keys.extend((key.len() < index).then_some(key));
        }
        if keys.len() > MAX_VALUE_COUNT {
            return Values::new_in(arena);
        }
    }
    keys.sort_unstable_by_key(|key| (key.len(), *key));
    for repeated in keys.windows(2).filter(|keys| keys[0] == keys[1]) {
        pairs.retain(|(key, _)| *key != repeated[0]);
    }
    pairs
}

fn split_columns<'a>(message: &'a str, separator: char, arena: &'a Bump) -> Values<'a> {
    let mut columns = Values::with_capacity_in(128, arena);
    let mut rest = Some(message);
    while let Some(text) = rest.filter(|_| columns.len() < MAX_VALUE_COUNT) {
        // Inside a quoted column, a separator follows an odd number of quotes.
        let (is_quoted, mut is_inside) = (text.starts_with('"'), false);
        let parts = text.split_once(|character| {
            is_inside ^= is_quoted && character == '"';
            character == separator && !is_inside
        });
        let mut value = parts.map_or(text, |(value, _)| value);
        rest = parts.map(|(_, rest)| rest);
        if is_quoted {
            value = value[1..].strip_suffix('"').unwrap_or(&value[1..]);
            if value.contains('"') {
                value = arena.alloc_str(&value.replace("\"\"", "\""));
            }
        }
        columns.push(("", value));
    }
    columns
}
