//! Classifies a JSON line: an ECS document, a vendor's record, or an envelope around a raw line.

use super::error_log::{Source, block_line};
use super::shipper_fields::{
    BEATS_POSITION, DOCKER_FIELDS, JOURNAL_POSITION, PATH_FIELDS, PROGRAM_FIELDS, SHIPPER_FIELDS,
    has_only_envelope_fields, is_application_event, is_header_field, is_shipper_envelope,
    read_envelope_header, read_native_message, read_position, read_tag,
};
use super::shipper_time::{apply_shipper_times, find_timestamp, is_shipper_time_field};
use super::syslog_ng::decode_message;
use super::{MessageKind, cef, parse_syslog_message, suricata, web, windows, zeek};
use crate::fingerprint::Content;
use crate::former_identity::FormerDating;
use crate::record::Record;
use crate::syslog::{self, Header};
use crate::text::skip_prefix;
use crate::{
    BODY_FIELD, Format, JSON_BODY_FIELD, ParseError, USER_ATTRIBUTE_FIELD, ValueKind,
    is_derived_field, json,
};

/// Parses a line that starts with `{`.
pub(crate) fn parse_json_line<'a>(
    line: &'a str,
    record: &mut Record<'a>,
) -> Result<(), ParseError> {
    json::flatten_object(line, record)?;
    let (mut timestamp, mut message, mut original, mut body) = (None, None, None, None);
    let (mut has_ecs_fields, mut has_vendor_fields, mut has_derived_fields) = (false, false, false);
    let (mut has_user_name, mut has_user_attribute, mut has_json_body) = (false, false, false);
    let (mut has_shipper_times, mut has_native_message, mut is_decoded_cef) = (false, false, false);
    let mut has_application_time = false;
    for field in record.fields.iter() {
        match field.name {
            "@timestamp" if field.kind != ValueKind::Null => {
                timestamp = timestamp.or(Some(field.value))
            }
            "message" => message = Some(field.value),
            "log" => message = message.or(Some(field.value)),
            "MESSAGE" => message = message.or_else(|| Some(decode_message(field.value, record))),
            "msg" | "Message" => has_native_message = true,
            "timestamp" | "ts" | "time" => has_application_time = true,
            "cef.name" => is_decoded_cef = true,
            "event.original" => original = Some(field.value),
            BODY_FIELD => body = Some(field.value),
            "event.category" | "event.action" | "event.outcome" | "source.ip"
            | "destination.ip" | "dns.question.name" => has_ecs_fields = true,
            "user.name" => has_user_name = true,
            USER_ATTRIBUTE_FIELD => has_user_attribute = true,
            JSON_BODY_FIELD => has_json_body = true,
            "winlog.event_id"
            | "EventID"
            | "win.system.eventID"
            | "data.win.system.eventID"
            | "log_name"
            | "computer"
            | "remote_addr"
            | "event_type"
            | "id.orig_h"
            | "id_orig_h"
            | "_path"
            | "__REALTIME_TIMESTAMP"
            | "SYSLOG_IDENTIFIER"
            | "syslog_identifier" => has_vendor_fields = true,
            name if name.ends_with(".id.orig_h") => has_vendor_fields = true,
            name if is_shipper_time_field(name) => has_shipper_times = true,
            name => has_derived_fields |= is_derived_field(name),
        }
    }
    if has_user_attribute || has_json_body {
        (record.fields)
            .retain(|field| !matches!(field.name, USER_ATTRIBUTE_FIELD | JSON_BODY_FIELD));
    }
    let is_document = has_ecs_fields || (has_user_name && !has_user_attribute);
    has_ecs_fields |= has_user_name;
    if has_shipper_times || (has_application_time && timestamp.is_some()) {
        apply_shipper_times(is_document, record);
    } else {
        record.set_time(timestamp.unwrap_or_else(|| find_timestamp(record)));
    }
    if has_native_message && message.is_none() {
        message = read_native_message(record);
    }
    record.is_ecs = true;
    if has_derived_fields {
        record.freeze_document();
        record.fields.retain(|field| !is_derived_field(field.name));
    }
    if !record.selection.settings.formats.is_empty() {
        record.selection.select_path(record.get_any(PATH_FIELDS));
        record.selection.select_tag(read_tag(record).0);
    }
    if body.and_then(|body| unwrap_body(body, record)).is_some() {
        return Ok(());
    }
    if has_vendor_fields && map_vendor_record(has_ecs_fields, record).is_some() {
        return Ok(());
    }
    if is_decoded_cef
        && record.selection.allows(Format::Cef)
        && record.get("event.category").is_empty()
    {
        map_decoded_cef(original, record);
        return Ok(());
    }
    if matches!(record.selection.format, Format::Parser(_)) && parse_pack_object(record).is_some() {
        return Ok(());
    }
    // A shipper that has parsed the header leaves only the rest of the line in `message`.
    let lines = [original, message.filter(|_| message != original)];
    match record.selection.format {
        Format::Auto => {
            if !is_document
                && unwrap_lines(lines, has_json_body, record).is_none()
                && !has_ecs_fields
            {
                record.unrecognised_program = Some(record.get_any(PROGRAM_FIELDS));
            }
            if record.unrecognised_program.is_some() {
                parse_pack_object(record);
            }
        }
        // A client may choose the values of an application's object, but not its field names.
        Format::Json => {
            if !is_document && (has_json_body || is_shipper_envelope(record)) {
                unwrap_lines(lines, has_json_body, record);
            }
        }
        // The object can only be an envelope, whose own fields must not pass for an event's.
        _ => {
            if has_ecs_fields || has_vendor_fields {
                record.fields.retain(|field| is_header_field(field.name));
                record.is_ecs = false;
            }
            if unwrap_lines(lines, has_json_body, record).is_none() {
                record.unrecognised_program = Some(record.get_any(PROGRAM_FIELDS));
            }
        }
    }
    Ok(())
}

fn parse_pack_object(record: &mut Record<'_>) -> Option<()> {
    (record.pack_parsers?).parse_object(record.tag, record)
}

/// Maps a CEF record that Filebeat or Logstash has decoded, but not classified. If the shipper has kept
/// the `original` line, that is the event, and equals a copy that arrives as syslog.
fn map_decoded_cef<'a>(original: Option<&'a str>, record: &mut Record<'a>) {
    let inner = original.and_then(|line| unwrap_line(line, false, record));
    match inner.filter(|inner| inner.get("event.dataset") == "cef") {
        Some(inner) => record.merge_nested(inner),
        None => cef::map_decoded_record(record),
    }
}

/// Makes the JSON object `body` the event, to which the other fields of `record` only add.
fn unwrap_body<'a>(body: &'a str, record: &mut Record<'a>) -> Option<()> {
    (record.wrapper_count == 0).then_some(())?;
    record.wrapper_count += 1;
    record.fields.retain(|field| field.name != BODY_FIELD);
    let header = Header {
        message: body,
        ..read_envelope_header(record)
    };
    if block_line(
        Source::Shipped(&header, record.get_any(PATH_FIELDS)),
        body,
        record,
    ) {
        record.replace_with_text(body);
        return Some(());
    }
    parse_embedded_document(&header, record)
}

/// Parses the message of `header` if it is a JSON object.
#[inline]
pub(super) fn parse_embedded_document<'a>(
    header: &Header<'a>,
    record: &mut Record<'a>,
) -> Option<()> {
    let document = skip_prefix(header.message, "@cee:").trim_ascii_start();
    let mut inner = document.starts_with('{').then(|| record.create_nested())?;
    inner.time_ms = header.time_ms.map(crate::time::floor_to_second);
    inner.tag = header.program;
    parse_json_line(document, &mut inner).ok()?;
    inner.freeze_document();
    if inner.get("host.name").is_empty() {
        inner.add_text("host.name", header.get_host());
    }
    if inner.unrecognised_program == Some("") {
        inner.unrecognised_program = Some(header.program);
    }
    inner.is_container_line = header.is_container_prefix && record.wrapper_count == 1;
    record.merge_nested(inner);
    Some(())
}

fn map_vendor_record(has_ecs_fields: bool, record: &mut Record<'_>) -> Option<()> {
    if !has_ecs_fields && map_journal_entry(record).is_some() {
        return Some(());
    }
    record.freeze_document();
    let native_count = record.fields.len();
    let mut map_record = |format, map_fields: fn(&mut Record<'_>) -> Option<()>| {
        record
            .selection
            .allows(format)
            .then(|| map_fields(record))?
    };
    if map_record(Format::Windows, windows::map_record).is_none() {
        if has_ecs_fields {
            return None;
        }
        map_record(Format::Suricata, suricata::map_record)
            .or_else(|| map_record(Format::Zeek, zeek::map_json_record))
            .or_else(|| map_record(Format::WebAccess, web::map_json_record))?;
        record.is_ecs = false;
    }
    record.remove_overridden_fields(native_count);
    Some(())
}

/// Maps a journald entry, as `journalctl -o json` or a shipper writes it.
fn map_journal_entry(record: &mut Record<'_>) -> Option<()> {
    if record
        .get_any(&[
            "__REALTIME_TIMESTAMP",
            "SYSLOG_IDENTIFIER",
            "syslog_identifier",
        ])
        .is_empty()
    {
        return None;
    }
    let values = record
        .fields
        .iter()
        .filter(|field| matches!(field.name, "MESSAGE" | "message"));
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
    record.set_time(record.get_any(&[
        "_SOURCE_REALTIME_TIMESTAMP",
        "SOURCE_REALTIME_TIMESTAMP",
        "_source_realtime_timestamp",
        "source_realtime_timestamp",
        "__REALTIME_TIMESTAMP",
    ]));
    let mut header = Header {
        message: message.trim_ascii(),
        ..read_envelope_header(record)
    };
    let mut inner = record.create_nested();
    if parse_syslog_message(&mut header, &mut inner) == MessageKind::Text {
        inner.add_text("message", header.message);
    }
    inner.position = read_position(&JOURNAL_POSITION, &header, record);
    record.merge_nested(inner);
    Some(())
}

/// Makes the first of `lines` that has a known format the event, or else the first with a syslog header.
fn unwrap_lines<'a>(
    lines: [Option<&'a str>; 2],
    has_json_body: bool,
    record: &mut Record<'a>,
) -> Option<()> {
    let mut candidates =
        (lines.into_iter().flatten()).filter_map(|line| unwrap_line(line, has_json_body, record));
    let is_recognised = |inner: &Record<'_>| inner.unrecognised_program.is_none();
    let mut inner = candidates.next()?;
    if !is_recognised(&inner) {
        inner = candidates.find(is_recognised).unwrap_or(inner);
    }
    inner.is_container_line = DOCKER_FIELDS
        .iter()
        .all(|name| !record.get(name).is_empty());
    record.merge_nested(inner);
    Some(())
}

/// Parses `line` if it has a syslog header or a known format, or is a shipper's JSON line. Its own
/// time overrides the envelope's, which is usually the time at which the shipper read it.
fn unwrap_line<'a>(
    line: &'a str,
    has_json_body: bool,
    record: &mut Record<'a>,
) -> Option<Record<'a>> {
    let envelope_header = read_envelope_header(record);
    let origin = [envelope_header.outer_host, record.get_any(PATH_FIELDS)];
    let has_tag = !envelope_header.program.is_empty() && !read_tag(record).0.is_empty();
    let mut inner = record.create_nested();
    inner.shipped_path = origin[1];
    if (!has_tag || !origin[1].is_empty())
        && block_line(
            Source::Shipped(&envelope_header, origin[1]),
            line.trim_ascii(),
            &mut inner,
        )
    {
        inner.replace_with_text(line);
        return Some(inner);
    }
    let mut header = syslog::parse_header(line.trim_ascii(), &inner);
    syslog::resolve_last_message(line.trim_ascii(), &origin, &mut header, &mut inner);
    let has_header =
        header.time_ms.is_some() && !header.host.is_empty() && !header.program.is_empty();
    let (has_container_prefix, has_time) = (header.is_container_prefix, header.time_ms.is_some());
    header.inherit_missing_parts(&envelope_header);
    let kind = parse_syslog_message(&mut header, &mut inner);
    // A shipper that states the tag has already removed the header from `message`.
    if kind == MessageKind::Text && (has_header || !has_tag) {
        inner.add_field("message", header.message, ValueKind::String);
    }
    inner.position = read_position(&BEATS_POSITION, &header, record);
    let is_shipped_ecs = || {
        is_undated_ecs_document(&inner) && (has_json_body || !record.get("log.offset").is_empty())
    };
    // A pack's parser that finds no time leaves the identity as it is without that parser.
    let is_undated = (inner.is_dated_by_parser == Some(false)
        && (!has_time || has_container_prefix))
        || (!has_time && !has_tag && is_shipped_ecs());
    let is_document_without_parser = !has_header && (!has_tag || is_application_event(record));
    let has_parser_id = inner.content.is_some_and(Content::has_id)
        && (inner.former_dating).is_some_and(|former| former.content.is_some());
    if inner.is_dated_by_parser == Some(true) && is_document_without_parser && !has_parser_id {
        record.freeze_document();
        let content = record.content;
        inner.former_dating = (record.time_ms).map(|time_ms| FormerDating { time_ms, content });
    }
    if has_header || (inner.unrecognised_program.is_none() && !is_undated) {
        return Some(inner);
    }
    let has_own_identity = if has_tag {
        kind == MessageKind::Document || !is_application_event(record)
    } else {
        let is_json = kind == MessageKind::Document
            && (has_container_prefix || line.trim_ascii().starts_with('{'));
        // A pipeline that keeps `event.original` may have corrected that line's fields.
        let is_shipped =
            !record.get_any(SHIPPER_FIELDS).is_empty() && record.get("event.original").is_empty();
        let is_container_envelope = has_container_prefix && has_only_envelope_fields(record);
        let is_wrapped_json = is_json && (has_json_body || is_shipped || is_container_envelope);
        (is_wrapped_json || is_undated).then_some(())?;
        is_wrapped_json && (has_container_prefix || has_own_time(&inner))
    };
    if !has_own_identity {
        // Only the outer object tells this line from an equal one of the same second.
        record.freeze_document();
        (inner.content, inner.time_ms) = (record.content, record.time_ms);
    }
    Some(inner)
}

fn has_own_time(document: &Record<'_>) -> bool {
    matches!(document.content, Some(Content::Message { .. }))
        || !document.get("@timestamp").is_empty()
        || !find_timestamp(document).is_empty()
}

/// Returns whether only an envelope can tell `document` from an equal one.
fn is_undated_ecs_document(document: &Record<'_>) -> bool {
    document.is_ecs
        && document.unrecognised_program.is_none()
        && (document.content).is_some_and(|content| !content.has_id())
        && !has_own_time(document)
}
