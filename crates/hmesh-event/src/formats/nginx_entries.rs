//! Finds the lines that continue an entry of nginx's error log.
//!
//! nginx writes a client's newlines to that log unescaped. The text after one is the client's, and
//! must not be parsed as a line of its own.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use super::{parse_json_line, web};
use crate::{
    history::hash_key,
    record::Record,
    text::{split_first, take_after},
};

/// nginx truncates an entry at this length.
const MAX_ENTRY_BYTES: usize = 2048;
/// The table of a stream is cleared when it reaches this size.
const MAX_SOURCE_COUNT: usize = 1024;
/// The ECS field sets, other than `event`, that describe a request or the server that logged it.
const ACCESS_FIELD_SETS: [&str; 16] = [
    "client",
    "destination",
    "ecs",
    "host",
    "http",
    "log",
    "network",
    "nginx",
    "server",
    "service",
    "source",
    "tls",
    "trace",
    "url",
    "user",
    "user_agent",
];

/// The sequence of lines that a line belongs to.
#[derive(Clone, Copy)]
pub(crate) enum Source<'a> {
    /// The file that the parser reads.
    OwnFile,
    /// The host, path and container's stream name that an envelope states.
    ShippedFile([&'a str; 3]),
    /// A connection, a request or a UDP sender, which may mix the lines of many files.
    Stream,
    /// A host with a syslog tag and priority, or a container's stream name. It may mix files too.
    Tag([&'a str; 3]),
}

/// Determines the line at which an open entry ends.
#[derive(Clone, Copy, Default, PartialEq)]
enum EntryKind {
    #[default]
    Other,
    /// It has no context, and ends with its closing quote.
    Debug,
    /// It is open inside a user name, which has no colon. So it ends before another line with one.
    UserName,
}

/// The last entry of one source that may quote a client.
#[derive(Default)]
struct Entry {
    /// How much more text the entry may have.
    remaining_bytes: usize,
    /// Whether the context, which nginx writes after the message, has not appeared yet.
    is_open: bool,
    kind: EntryKind,
    /// Whether the source has a line that is neither an entry's start nor within an entry's length.
    has_other_lines: bool,
}

/// The entries of the sources in one stream.
#[derive(Default)]
pub(crate) struct RecentEntries {
    entries: RefCell<BTreeMap<u64, Entry>>,
    /// Whether the stream had a line before the first entry.
    has_earlier_lines: Cell<bool>,
}

impl RecentEntries {
    /// Deducts the bytes of `raw_line` that the parser has trimmed or replaced in `line`.
    #[inline]
    pub fn deduct_trimmed_bytes(&self, sender: u64, raw_line: &[u8], line: &str) {
        if let Some(entry) = self.entries.borrow_mut().get_mut(&sender) {
            let raw_count = raw_line.strip_suffix(b"\n").unwrap_or(raw_line).len() + 1;
            let deducted_count = if line.is_empty() {
                0
            } else {
                count_bytes(line)
            };
            entry.take_bytes(raw_count.saturating_sub(deducted_count));
        }
    }
}

/// Returns the lowest length that `line` had with its newline. U+FFFD may replace a single byte.
fn count_bytes(line: &str) -> usize {
    let replaced_count = line.matches(char::REPLACEMENT_CHARACTER).count();
    line.len() + 1 - replaced_count * (char::REPLACEMENT_CHARACTER.len_utf8() - 1)
}

/// Splits `2027/01/08 10:00:00 [LEVEL] PID#TID: TEXT` into the header from `LEVEL` on, and the text.
#[inline]
fn split_entry_header(line: &str) -> Option<(&str, &str)> {
    let [_, _, _, _, b'/', _, _, b'/', ..] = line.as_bytes() else {
        return None;
    };
    let (header, text) = split_first(line.get(19..)?.strip_prefix(" [")?, ": ")?;
    header.contains('#').then_some((header, text))
}

/// Returns whether `text` has the part that follows an entry's message. Lua's timers have no client.
fn has_context(text: &str) -> bool {
    [", client: ", ", udp client: ", ", context: "]
        .iter()
        .any(|start| text.contains(start))
}

/// Returns whether `line` is a line of an access log, as text or as JSON.
fn is_access_line<'a>(line: &'a str, record: &Record<'a>) -> bool {
    let mut inner = record.create_nested();
    if web::starts_as_access_line(line) {
        return web::parse_access(line, &mut inner).is_some();
    }
    line.starts_with('{')
        && parse_json_line(line, &mut inner).is_ok()
        && match inner.is_ecs {
            true => is_access_document(&inner),
            false => inner.get("event.dataset") == "web.access",
        }
}

/// Returns whether the ECS document `record` describes an HTTP request and nothing else, so that a
/// forged one adds no more than a forged access line does.
fn is_access_document(record: &Record<'_>) -> bool {
    let is_access_field = |field: &crate::Field<'_>| match split_first(field.name, ".") {
        None => true,
        Some(("event", "category")) => field.value == "web",
        Some(("event", "type")) => field.value == "access",
        Some(("event", "action")) => field.value == "http_request",
        Some(("event", "dataset" | "module")) => {
            field.value.starts_with("nginx") || field.value.ends_with("access")
        }
        Some(("event", name)) => matches!(name, "kind" | "duration" | "outcome" | "id"),
        Some((field_set, _)) => ACCESS_FIELD_SETS.contains(&field_set),
    };
    let request_fields = ["http.request.method", "http.response.status_code"];
    !record.get_any(&request_fields).is_empty() && record.fields.iter().all(is_access_field)
}

/// Records `line` as the next line of `source`, and returns whether it may be a client's text.
#[inline]
pub(crate) fn is_entry_continuation<'a>(
    source: Source<'_>,
    line: &'a str,
    record: &Record<'a>,
) -> bool {
    let recent = &record.history.stream.nginx_entries;
    let (mut entries, entry_parts) = (recent.entries.borrow_mut(), split_entry_header(line));
    let is_own_file = matches!(source, Source::OwnFile);
    if entries.is_empty() && entry_parts.is_none() {
        (recent.has_earlier_lines).set(recent.has_earlier_lines.get() || is_own_file);
        return false;
    }
    let (key, is_file) = match source {
        Source::OwnFile | Source::Stream => (record.history.stream.sender, is_own_file),
        Source::ShippedFile(names) => (hash_key(&names), true),
        Source::Tag(names) => (hash_key(&names), false),
    };
    let Some((header, text)) = entry_parts else {
        let Some(entry) = entries.get_mut(&key) else {
            return false;
        };
        entry.is_open &=
            entry.kind != EntryKind::UserName || !line.contains(':') || has_context(line);
        let was_open = entry.is_open;
        let is_continuation = entry.add_other_line(line, is_file);
        drop(entries);
        // nginx may write its access log to the same file, as it does in a container.
        return is_continuation && (was_open || !is_access_line(line, record));
    };
    if entries.len() == MAX_SOURCE_COUNT && !entries.contains_key(&key) {
        entries.clear();
    }
    let entry = entries.entry(key).or_insert_with(|| Entry {
        has_other_lines: is_own_file && recent.has_earlier_lines.get(),
        ..Entry::default()
    });
    let was_open = entry.is_open && entry.kind != EntryKind::UserName;
    // The line may be a client's text, so it does not end the previous entry.
    if entry.take_bytes(count_bytes(line)) && was_open {
        entry.is_open = !(entry.kind == EntryKind::Debug && line.contains('"'));
        return true;
    }
    entry.is_open = false;
    // Only the entries of a connection, which start with `*NUMBER`, quote a client.
    if text.starts_with('*') {
        entry.kind = match take_after(text, " ").unwrap_or("") {
            _ if header.starts_with("debug]") => EntryKind::Debug,
            message if message.starts_with("user \"") => EntryKind::UserName,
            _ => EntryKind::Other,
        };
        entry.is_open = match entry.kind {
            EntryKind::Debug => text.matches('"').count() % 2 == 1 && !text.ends_with('"'),
            _ => text.contains('"') && !has_context(text),
        };
        entry.remaining_bytes = MAX_ENTRY_BYTES.saturating_sub(count_bytes(line));
    }
    false
}

impl Entry {
    /// Returns whether `byte_count` more bytes fit in the entry, and deducts them.
    fn take_bytes(&mut self, byte_count: usize) -> bool {
        let remaining_bytes = self.remaining_bytes.checked_sub(byte_count);
        self.remaining_bytes = remaining_bytes.unwrap_or(0);
        self.is_open &= remaining_bytes.is_some();
        remaining_bytes.is_some()
    }

    /// Returns whether `line`, which does not look like an entry's start, may be part of the entry.
    fn add_other_line(&mut self, line: &str, is_file: bool) -> bool {
        let is_in_entry = self.take_bytes(count_bytes(line));
        self.has_other_lines |= !is_in_entry;
        // A client can imitate the end of an entry, so a file of entries admits no other format.
        let is_continuation = is_in_entry && (self.is_open || (is_file && !self.has_other_lines));
        self.is_open &= match self.kind {
            EntryKind::Debug => !line.contains('"'),
            _ => !has_context(line),
        };
        is_continuation
    }
}
