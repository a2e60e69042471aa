//! Zeek's tab-separated rows, and the headers that name their columns.

use std::cell::RefCell;

use super::map_record;
use crate::record::Record;
use crate::text::{split_digits, split_first};
use crate::{ValueKind, is_derived_field};

/// One connection can carry all of a sensor's logs. Beyond this count, the oldest header is dropped.
const MAX_HEADER_COUNT: usize = 64;
const MAX_HEADER_BYTES: usize = 16 << 10;

/// The header of one log. `names` and `types` are tab-separated.
#[derive(Clone, Default, PartialEq)]
struct LogHeader {
    /// The syslog tag under which the log is forwarded.
    tag: String,
    /// Tells apart the files and hosts whose lines one stream interleaves. 0 in a shared header.
    log_key: u64,
    path: String,
    names: String,
    types: String,
    tab_count: usize,
}

impl LogHeader {
    /// Returns whether each value of `row` is valid for the type of its column.
    fn matches_types(&self, row: &str) -> bool {
        std::iter::zip(self.types.split('\t'), row.split('\t')).all(|column| match column {
            (_, "-") => true,
            ("bool", value) => matches!(value, "T" | "F"),
            ("addr", value) => value.parse::<std::net::IpAddr>().is_ok(),
            ("count" | "port", value) => value.parse::<u64>().is_ok(),
            ("int" | "double" | "interval" | "time", value) => value.parse::<f64>().is_ok(),
            _ => true,
        })
    }
}

/// The complete headers of all streams, oldest first. A shipper sends a header once for each file,
/// and not again when it reconnects.
#[derive(Default)]
pub(crate) struct SharedHeaders {
    headers: Vec<LogHeader>,
    pub is_changed: bool,
}

impl SharedHeaders {
    /// Returns no headers if `text` is not a result of [`Self::encode`].
    pub fn decode(text: &str) -> Self {
        let rows: Vec<[String; 4]> = serde_json::from_str(text).unwrap_or_default();
        let headers = rows.into_iter().map(|[tag, path, names, types]| LogHeader {
            tab_count: count_tabs(&names),
            tag,
            log_key: 0,
            path,
            names,
            types,
        });
        Self {
            headers: headers.collect(),
            is_changed: false,
        }
    }

    pub fn encode(&self) -> String {
        let rows = (self.headers.iter())
            .map(|header| [&*header.tag, &header.path, &header.names, &header.types]);
        serde_json::Value::from_iter(rows).to_string()
    }

    fn insert_header(&mut self, header: &LogHeader) {
        let header = LogHeader {
            log_key: 0,
            ..header.clone()
        };
        if self.headers.contains(&header) {
            return;
        }
        self.headers.retain(|other| {
            (&other.tag, &other.path, other.tab_count)
                != (&header.tag, &header.path, header.tab_count)
        });
        push_header(&mut self.headers, header);
        self.is_changed = true;
    }
}

/// The headers that a stream has had, oldest first.
#[derive(Default)]
pub(crate) struct Schema(RefCell<Vec<LogHeader>>);

/// Applies `line` if it is a header line, and returns whether it is one.
pub(crate) fn apply_header(tag: &str, line: &str, record: &Record<'_>) -> bool {
    let (history, log_key) = (record.history, record.log_key);
    let (keyword, value) = line.split_once(['\t', ' ']).unwrap_or((line, ""));
    match keyword {
        "#path" | "#fields" | "#types" if tag.len() + line.len() <= MAX_HEADER_BYTES => {}
        "#separator" | "#set_separator" | "#empty_field" | "#unset_field" | "#open" | "#close" => {
            return true;
        }
        _ => return false,
    }
    let mut headers = history.stream.zeek_schema.0.borrow_mut();
    let mut header = headers
        .iter()
        .rposition(|header| header.tag == tag && header.log_key == log_key)
        .filter(|index| keyword == "#types" || headers[*index].names.is_empty())
        .map_or_else(LogHeader::default, |index| headers.remove(index));
    (header.tag, header.log_key) = (tag.into(), log_key);
    *match keyword {
        "#path" => &mut header.path,
        "#fields" => &mut header.names,
        _ => &mut header.types,
    } = Vec::from_iter(value.split_ascii_whitespace()).join("\t");
    header.tab_count = count_tabs(&header.names);
    if keyword == "#types" && header.tab_count > 0 {
        history.shared.zeek_headers.lock().insert_header(&header);
    }
    push_header(&mut headers, header);
    true
}

fn push_header(headers: &mut Vec<LogHeader>, header: LogHeader) {
    if headers.len() >= MAX_HEADER_COUNT {
        headers.remove(0);
    }
    headers.push(header);
}

fn count_tabs(text: &str) -> usize {
    memchr::memchr_iter(b'\t', text.as_bytes()).count()
}

/// Returns whether `line` starts as a Zeek row does: Unix time in microsecond precision, and a tab.
#[inline]
pub(crate) fn is_row(line: &str) -> bool {
    line.as_bytes().get(17) == Some(&b'\t') && split_digits(line).0.len() == 10
}

/// Parses a header or a row that is the message of a syslog line, where a tab may be `#011`.
pub(crate) fn parse_forwarded_line<'a>(
    tag: &str,
    message: &'a str,
    record: &mut Record<'a>,
) -> Option<()> {
    if !message.starts_with('#') && split_digits(message).0.len() != 10 {
        return None;
    }
    let line = record.arena.alloc_str(&message.replace("#011", "\t"));
    if apply_header(tag, line, record) {
        return Some(());
    }
    parse_row(tag, line, record)
}

/// Parses `line` if a header under `tag` has a name for each of its columns. The header of another
/// stream applies only if it is the only one whose types match.
#[inline]
pub(crate) fn parse_row<'a>(tag: &str, line: &'a str, record: &mut Record<'a>) -> Option<()> {
    let history = record.history;
    let own_headers = history.stream.zeek_schema.0.borrow();
    if own_headers.is_empty() && !is_row(line) {
        return None;
    }
    let tab_count = Some(count_tabs(line)).filter(|count| *count > 0)?;
    let has_columns = |header: &&LogHeader| header.tab_count == tab_count && header.tag == tag;
    let is_match = |header: &&LogHeader| has_columns(header) && header.matches_types(line);
    let shared;
    let own_matches = || own_headers.iter().filter(is_match);
    let header = match (own_matches().rfind(|header| header.log_key == record.log_key))
        .or_else(|| own_matches().next_back())
    {
        Some(header) => header,
        None => {
            shared = history.shared.zeek_headers.lock();
            let mut matches = shared.headers.iter().filter(is_match);
            (matches.next().filter(|_| matches.next().is_none()))
                .or_else(|| own_headers.iter().rfind(has_columns))?
        }
    };
    let mut rows = [
        &*record.arena.alloc_str(&header.names),
        record.arena.alloc_str(&header.types),
        line,
    ];
    for _ in 0..=tab_count {
        let [name, column_type, value] = rows.each_mut().map(|row| {
            let column;
            (column, *row) = split_first(row, "\t").unwrap_or((row, ""));
            column
        });
        match column_type {
            _ if matches!(value, "-" | "(empty)") || is_derived_field(name) => {}
            "bool" => record.add_field(
                name,
                if value == "T" { "true" } else { "false" },
                ValueKind::Boolean,
            ),
            "count" | "int" | "port" | "double" | "interval" | "time" => {
                record.add_field(name, value, ValueKind::Number)
            }
            container if container.ends_with(']') => value
                .split(',')
                .for_each(|item| record.add_text(name, item)),
            _ => record.add_text(name, value),
        }
    }
    map_record(&header.path, record);
    Some(())
}
