//! Classifies a JSON line: an ECS document, a vendor's record, or an envelope around a raw line.

use super::{Classification, parse_syslog_message, suricata, windows, zeek};
use crate::{
    ParseError, ValueKind,
    identity::Content,
    json,
    record::Record,
    syslog::{self, Header},
    text::take_before,
};

/// Where shippers put the time when there is no `@timestamp`.
const TIME_FIELDS: &[&str] = &["timestamp", "ts", "time", "timereported", "date"];
const HOST_FIELDS: &[&str] = &["host.name", "hostname", "host", "host.hostname", "HOST"];
const PROGRAM_FIELDS: &[&str] = &[
    "process.name",
    "log.syslog.appname",
    "appname",
    "programname",
    "program",
    "ident",
    "PROGRAM",
];

/// Parses a line that starts with `{`.
pub(crate) fn parse_json_line<'a>(
    line: &'a str,
    record: &mut Record<'a>,
) -> Result<Classification<'a>, ParseError> {
    json::flatten_object(line, record)?;
    let (mut timestamp, mut message) = (None, None);
    let (mut has_ecs_fields, mut has_vendor_fields) = (false, false);
    for field in &record.fields {
        match field.name {
            "@timestamp" if field.kind != ValueKind::Null => {
                timestamp = timestamp.or(Some(field.value))
            }
            "message" => message = Some(field.value),
            "log" | "MESSAGE" | "event.original" => message = message.or(Some(field.value)),
            "event.category" | "event.action" | "event.outcome" | "source.ip"
            | "destination.ip" | "user.name" | "dns.question.name" => has_ecs_fields = true,
            "winlog.event_id"
            | "event_type"
            | "id.orig_h"
            | "_path"
            | "__REALTIME_TIMESTAMP"
            | "SYSLOG_IDENTIFIER" => has_vendor_fields = true,
            _ => {}
        }
    }
    record.set_time(timestamp.unwrap_or_else(|| find_timestamp(record)));
    let mut classification = Classification {
        content: Content::Fields,
        is_ecs: true,
    };
    if !has_vendor_fields && (has_ecs_fields || message.is_none()) {
        return Ok(classification);
    }
    let native_count = record.fields.len();
    let content = (has_vendor_fields
        .then(|| map_vendor_record(has_ecs_fields, record))
        .flatten())
    .or_else(|| unwrap_line(message.filter(|_| !has_ecs_fields)?, record));
    if let Some(content) = content {
        record.remove_overridden_fields(native_count);
        classification = Classification {
            content,
            is_ecs: false,
        };
    }
    Ok(classification)
}

/// Returns the first of [`TIME_FIELDS`] that is long enough for a timestamp, as a duration is not.
fn find_timestamp<'a>(record: &Record<'a>) -> &'a str {
    TIME_FIELDS
        .iter()
        .map(|name| record.get(name))
        .find(|value| take_before(value, ".").len() >= 10)
        .unwrap_or("")
}

fn map_vendor_record<'a>(has_ecs_fields: bool, record: &mut Record<'a>) -> Option<Content<'a>> {
    // Winlogbeat itself writes `event.action` and `event.outcome`, but no category.
    if !record.get("winlog.event_id").is_empty() && record.get("event.category").is_empty() {
        windows::map_record(record);
    } else if has_ecs_fields {
        return None;
    } else {
        suricata::map_record(record)
            .or_else(|| zeek::map_json_record(record))
            .or_else(|| map_journal_entry(record))?;
    }
    Some(Content::Fields)
}

/// Maps the output of `journalctl -o json`.
fn map_journal_entry(record: &mut Record<'_>) -> Option<()> {
    let values = record.fields.iter().filter(|field| field.name == "MESSAGE");
    let message = match values.clone().next()? {
        // journald writes a message that is not printable UTF-8 as an array of bytes.
        field if field.kind == ValueKind::Number => {
            let bytes: Vec<u8> = values
                .filter_map(|field| field.value.parse().ok())
                .collect();
            record.arena.alloc_str(&String::from_utf8_lossy(&bytes))
        }
        field => field.value,
    };
    record.set_time(record.get_any(&["_SOURCE_REALTIME_TIMESTAMP", "__REALTIME_TIMESTAMP"]));
    let mut header = Header {
        time_ms: record.time_ms,
        host: record.get("_HOSTNAME"),
        program: record.get_any(&["SYSLOG_IDENTIFIER", "_COMM"]),
        pid: record.get_any(&["_PID", "SYSLOG_PID"]),
        message: message.trim_ascii(),
        ..Header::default()
    };
    parse_syslog_message(&mut header, record);
    record.add_text("message", header.message);
    Some(())
}

/// Parses `line` if it has a syslog header or a known format. Its own time overrides the envelope's,
/// which is usually the time at which the shipper read it.
fn unwrap_line<'a>(line: &'a str, record: &mut Record<'a>) -> Option<Content<'a>> {
    let line = line.trim_ascii();
    let (field_count, envelope_time_ms) = (record.fields.len(), record.time_ms);
    let envelope_host = record.get_any(HOST_FIELDS);
    record.now_ms = envelope_time_ms.unwrap_or(record.now_ms);
    if line.starts_with('{') {
        return unwrap_vendor_record(line, record);
    }
    let mut header = syslog::parse_header(line, record);
    let has_header =
        header.time_ms.is_some() && !header.host.is_empty() && !header.program.is_empty();
    if header.program.is_empty() {
        header.program = record.get_any(PROGRAM_FIELDS);
    }
    if !parse_syslog_message(&mut header, record) && !has_header {
        record.fields.truncate(field_count);
        (record.time_ms, record.repeat_count) = (envelope_time_ms, 1);
        return None;
    }
    let host = if header.host.is_empty() {
        envelope_host
    } else {
        ""
    };
    record.add_text("host.name", host);
    if record.time_ms.is_some() {
        return Some(Content::Line { line, host });
    }
    record.time_ms = envelope_time_ms;
    Some(Content::Fields)
}

/// Parses a line of a JSON log, such as eve.json, that the shipper read as text.
fn unwrap_vendor_record<'a>(line: &'a str, record: &mut Record<'a>) -> Option<Content<'a>> {
    let mut inner = record.create_nested();
    json::flatten_object(line, &mut inner).ok()?;
    inner.set_time(find_timestamp(&inner));
    map_vendor_record(false, &mut inner)?;
    (record.time_ms, record.repeat_count) = (Some(inner.time_ms?), inner.repeat_count);
    record.fields.extend_from_slice_copy(&inner.fields);
    Some(Content::Line { line, host: "" })
}
