//! Blocks the sources that contain nginx's error log.
//!
//! nginx writes a client's newlines to that log unescaped, and no parser can tell the lines after
//! one from real ones. So a source gives no evidence after its first entry about a connection,
//! unless the operator has declared its format.

use crate::Format;
use crate::record::Record;
use crate::syslog::Header;
use crate::text::{split_first, take_before};

/// nginx's levels, by syslog severity.
const LEVELS: [&str; 8] = [
    "emerg", "alert", "crit", "error", "warn", "notice", "info", "debug",
];

/// The sequence of lines that a line belongs to.
#[derive(Clone, Copy)]
pub(crate) enum Source<'h, 'a> {
    /// The file, connection, request or UDP sender that the parser reads.
    Stream,
    /// The host and the container's stream of this envelope, with the path that it states.
    Shipped(&'h Header<'a>, &'a str),
    /// The host, tag, priority and container's stream of this header.
    Tagged(&'h Header<'a>),
}

/// Returns the level of `2027/01/08 10:00:00 [LEVEL] PID#TID: *CONNECTION TEXT`. An entry without a
/// connection quotes no client.
#[inline]
fn read_entry_level(line: &str) -> Option<&str> {
    let [_, _, _, _, b'/', _, _, b'/', ..] = line.as_bytes() else {
        return None;
    };
    let (header, text) = split_first(line.get(19..)?.strip_prefix(" [")?, ": ")?;
    (header.contains('#') && text.starts_with('*')).then(|| take_before(header, "]"))
}

/// Returns whether each message under `header` is whole: that of another known program, which only
/// imitates an entry, or an entry of `level` that nginx has sent to syslog itself.
fn has_whole_messages(header: &Header<'_>, level: &str) -> bool {
    if super::find_program_parser(header.program).is_some() {
        return true;
    }
    // A journal entry's stream is its severity.
    let priority = (header.priority.parse::<usize>()).or_else(|_| header.stream.parse());
    header.program == "nginx"
        && priority.map_or(
            header.pid.is_empty() && header.stream.is_empty(),
            |priority| LEVELS[priority % LEVELS.len()] == level,
        )
}

/// Records `line` as the next line of `source`. If an earlier one was an entry, this names the source
/// in `record` and returns true.
#[inline]
pub(crate) fn block_line<'a>(source: Source<'_, 'a>, line: &str, record: &mut Record<'a>) -> bool {
    let level = read_entry_level(line);
    let history = record.history;
    (level.is_some()
        || !history.stream.error_logs.is_empty()
        || !history.shared.error_logs.is_empty())
        && block_line_of_error_log(source, level, record)
}

#[cold]
fn block_line_of_error_log<'a>(
    source: Source<'_, 'a>,
    level: Option<&str>,
    record: &mut Record<'a>,
) -> bool {
    let (selection, history) = (record.selection, record.history);
    let own_path = selection.settings.file_path.as_deref().unwrap_or("");
    let [host, name, priority, stream] = match source {
        Source::Stream => ["", own_path, "", ""],
        Source::Shipped(header, path) => [header.get_host(), path, "", header.stream],
        Source::Tagged(header) => {
            let name = match header.program {
                "" => record.shipped_path,
                tag => tag,
            };
            [header.get_host(), name, header.priority, header.stream]
        }
    };
    // The format of an input with many files or tags does not say that this one is safe.
    let is_declared = match selection.format {
        Format::Auto => false,
        Format::Web | Format::WebError => true,
        _ => selection.is_specific || (name.is_empty() && own_path.is_empty()),
    };
    if is_declared {
        return false;
    }
    // A named source continues in the sender's next connection or request.
    let sender = bumpalo::format!(in record.arena, "{}", history.stream.sender).into_bump_str();
    let (sources, sender) = match name.is_empty() {
        true => (&history.stream.error_logs, sender),
        false => (&history.shared.error_logs, ""),
    };
    let key = [host, name, priority, stream, sender];
    if sources.contains(&key) {
        let name = if name.is_empty() { own_path } else { name };
        let description = bumpalo::format!(in record.arena, "{} {} {}", host, name, stream);
        record.blocked_source = Some(description.into_bump_str().trim_ascii());
        return true;
    }
    if let Some(level) = level
        && !matches!(source, Source::Tagged(header) if has_whole_messages(header, level))
    {
        sources.insert(&key);
    }
    false
}
