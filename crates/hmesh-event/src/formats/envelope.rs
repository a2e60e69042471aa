//! Classifies a JSON line: an ECS document, a vendor's record, or an envelope around a raw line.

use super::error_log::{Source, block_line};
use super::{MessageKind, parse_syslog_message, suricata, web, windows, zeek};
use crate::{
    BODY_FIELD, Format, JSON_BODY_FIELD, OBSERVED_TIME_FIELD, ParseError, USER_ATTRIBUTE_FIELD,
    ValueKind,
    entity::canonicalize_host,
    fingerprint::Content,
    history::hash_key,
    is_derived_field, json,
    record::Record,
    repeats::LogPosition,
    syslog::{self, Header},
    text::{skip_prefix, take_before},
};

/// Where shippers put the time when there is no `@timestamp`.
const TIME_FIELDS: &[&str] = &[
    "timestamp",
    "ts",
    "time",
    "timereported",
    "date",
    "EventTime",
    "TimeCreated",
];
/// Where syslog-ng puts the time of its `MESSAGE`. Only `DATE` lacks the year and zone.
const SYSLOG_NG_TIME_FIELDS: &[&str] = &["ISODATE", "DATE"];
const HOST_FIELDS: &[&str] = &[
    "_HOSTNAME",
    "log.syslog.hostname",
    // Where both exist, `host.name` is the machine of the shipper.
    "hostname",
    "host.name",
    "host",
    "host.hostname",
    "HOST",
];
/// Where shippers put the tag of a syslog header that they have parsed.
const TAG_FIELDS: &[&str] = &[
    "SYSLOG_IDENTIFIER",
    "_COMM",
    "log.syslog.appname",
    "syslog.identifier",
    "process.program",
    "appname",
    "programname",
    "ident",
    "PROGRAM",
];
/// The tag fields that applications use too.
const APPLICATION_TAG_FIELDS: &[&str] = &["appname", "ident"];
/// Fields that an application's logger writes, and a parser of syslog does not.
const LOGGER_FIELDS: &[&str] = &[
    "event.id",
    "level",
    "levelname",
    "log.level",
    "log.logger",
    "logger",
    "logger_name",
    "thread_name",
];
/// Where shippers put the priority of a syslog header.
const PRIORITY_FIELDS: &[&str] = &[
    "facility",
    "pri",
    "priority",
    "severity",
    "syslogfacility",
    "syslogseverity",
];
/// Fields by which Beats, Logstash, the OpenTelemetry Collector, Vector, Docker and Fluent Bit mark a
/// line that they have read.
const SHIPPER_FIELDS: &[&str] = &[
    "log.file.path",
    "log.file.name",
    "log.offset",
    "agent.id",
    "@metadata.beat",
    "source_type",
    "log",
];
/// Prefixes of the fields that Filebeat and Logstash's data streams add by default. `log.` is not
/// one of them, because an application's logger writes `log.level`.
const BEATS_FIELD_PREFIXES: &[&str] = &[
    "agent.",
    "data_stream.",
    "ecs.version",
    "host.",
    "input.type",
    "log.file.",
    "log.offset",
];
/// The fields of each line in a file of Docker's `json-file` driver.
const DOCKER_FIELDS: &[&str] = &["log", "stream", "time"];
/// Where shippers put the name of the file that they read.
const PATH_FIELDS: &[&str] = &["log.file.path", "log.file.name", "file"];
/// Where container runtimes and shippers tell standard output from standard error.
const STREAM_FIELDS: &[&str] = &["stream", "log.iostream", "PRIORITY"];
/// Program names that other documents have too.
const PROGRAM_FIELDS: &[&str] = &["process.name", "program"];
const PID_FIELDS: &[&str] = &[
    "SYSLOG_PID",
    "_PID",
    "log.syslog.procid",
    "syslog.pid",
    "process.pid",
    "procid",
    "proc_id",
    "pid",
    "PID",
];

/// Where an envelope states the position of its line.
struct PositionFields {
    offset: &'static str,
    /// The names of the machine that has the log.
    machine: &'static [&'static str],
    /// These identify the log. The first two are required.
    log: [&'static str; 3],
}

const BEATS_POSITION: PositionFields = PositionFields {
    offset: "log.offset",
    machine: &["agent.hostname", "agent.name"],
    log: ["agent.id", "log.file.path", "log.file.inode"],
};
const JOURNAL_POSITION: PositionFields = PositionFields {
    offset: "__REALTIME_TIMESTAMP",
    machine: &["_HOSTNAME"],
    log: ["_MACHINE_ID", "_BOOT_ID", "_TRANSPORT"],
};

/// Returns the position that `envelope` states, unless `header` names another machine. A relay's
/// log can have two copies of such a line.
fn read_position(
    fields: &PositionFields,
    header: &Header<'_>,
    envelope: &Record<'_>,
) -> Option<LogPosition> {
    let offset = envelope.get(fields.offset).parse().ok()?;
    let machine = envelope.get_any(fields.machine);
    let [first, second, third] = fields.log.map(|name| envelope.get(name));
    let is_local = canonicalize_host(header.get_host())
        .is_none_or(|host| Some(host) == canonicalize_host(machine));
    (is_local && !first.is_empty() && !second.is_empty()).then(|| LogPosition {
        log_hash: hash_key(&[machine, first, second, third]),
        offset,
    })
}

/// Parses a line that starts with `{`.
pub(crate) fn parse_json_line<'a>(
    line: &'a str,
    record: &mut Record<'a>,
) -> Result<(), ParseError> {
    json::flatten_object(line, record)?;
    let (mut timestamp, mut message, mut original, mut body) = (None, None, None, None);
    let (mut has_ecs_fields, mut has_vendor_fields, mut has_derived_fields) = (false, false, false);
    let (mut has_user_name, mut has_user_attribute, mut has_json_body) = (false, false, false);
    for field in &record.fields {
        match field.name {
            "@timestamp" if field.kind != ValueKind::Null => {
                timestamp = timestamp.or(Some(field.value))
            }
            "message" => message = Some(field.value),
            "log" | "MESSAGE" => message = message.or(Some(field.value)),
            "event.original" => original = Some(field.value),
            BODY_FIELD => body = Some(field.value),
            "event.category" | "event.action" | "event.outcome" | "source.ip"
            | "destination.ip" | "dns.question.name" => has_ecs_fields = true,
            "user.name" => has_user_name = true,
            USER_ATTRIBUTE_FIELD => has_user_attribute = true,
            JSON_BODY_FIELD => has_json_body = true,
            "winlog.event_id"
            | "EventID"
            | "log_name"
            | "remote_addr"
            | "event_type"
            | "id.orig_h"
            | "id_orig_h"
            | "_path"
            | "__REALTIME_TIMESTAMP"
            | "SYSLOG_IDENTIFIER" => has_vendor_fields = true,
            name if name.ends_with(".id.orig_h") => has_vendor_fields = true,
            name => has_derived_fields |= is_derived_field(name),
        }
    }
    if has_user_attribute || has_json_body {
        (record.fields)
            .retain(|field| !matches!(field.name, USER_ATTRIBUTE_FIELD | JSON_BODY_FIELD));
    }
    let is_document = has_ecs_fields || (has_user_name && !has_user_attribute);
    has_ecs_fields |= has_user_name;
    record.set_time(timestamp.unwrap_or_else(|| find_timestamp(record)));
    record.is_ecs = true;
    if has_derived_fields {
        record.freeze_document();
        record.fields.retain(|field| !is_derived_field(field.name));
    }
    if !record.selection.settings.formats.is_empty() {
        record.selection.select_path(record.get_any(PATH_FIELDS));
        record.selection.select_tag(record.get_any(TAG_FIELDS));
    }
    if body.and_then(|body| unwrap_body(body, record)).is_some() {
        return Ok(());
    }
    if has_vendor_fields && map_vendor_record(has_ecs_fields, record).is_some() {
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

/// Returns whether a field name of `document` shows that a shipper wrote it.
fn is_shipper_envelope(document: &Record<'_>) -> bool {
    let has_field = |name: &&str| !document.get(name).is_empty();
    match has_field(&"log") {
        true => DOCKER_FIELDS.iter().all(has_field) || document.fields.len() == 2,
        false => {
            SHIPPER_FIELDS.iter().any(has_field)
                || (TAG_FIELDS.iter())
                    .any(|name| !APPLICATION_TAG_FIELDS.contains(name) && has_field(name))
                || has_only_envelope_fields(document) && has_field(&"event.original")
        }
    }
}

/// Returns whether an envelope uses the field `name` for its line, or for that line's origin.
fn is_header_field(name: &str) -> bool {
    let names: [&[&str]; _] = [
        &["message", "MESSAGE", "event.original", "@timestamp"],
        HOST_FIELDS,
        TAG_FIELDS,
        PID_FIELDS,
        PATH_FIELDS,
        STREAM_FIELDS,
        SHIPPER_FIELDS,
    ];
    names.iter().any(|names| names.contains(&name)) || name.starts_with("agent.")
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

/// Returns the first of [`TIME_FIELDS`] that is long enough for a timestamp, as a duration is not, or
/// else syslog-ng's time.
fn find_timestamp<'a>(record: &Record<'a>) -> &'a str {
    let is_exact = |value: &&str| take_before(value, ".").len() >= 10;
    let values = TIME_FIELDS.iter().map(|name| record.get(name));
    // A time with an exponent may be rounded, so it precedes only the time of receipt.
    (values.clone().find(is_exact))
        .or_else(|| values.clone().find(|value| is_time_with_exponent(value)))
        .or_else(|| Some(record.get(OBSERVED_TIME_FIELD)).filter(is_exact))
        .unwrap_or_else(|| match record.get("MESSAGE") {
            "" => "",
            _ => record.get_any(SYSLOG_NG_TIME_FIELDS),
        })
}

/// Returns whether `value`, such as `1.79e+09`, has as many digits as a Unix time.
fn is_time_with_exponent(value: &str) -> bool {
    value.contains(['e', 'E'])
        && value
            .parse()
            .is_ok_and(|number| (1e9..1e19).contains(&number))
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
        .get_any(&["__REALTIME_TIMESTAMP", "SYSLOG_IDENTIFIER"])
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
    record.set_time(record.get_any(&["_SOURCE_REALTIME_TIMESTAMP", "__REALTIME_TIMESTAMP"]));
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

/// Returns what an envelope states about its line, and makes its time the source of a missing year.
fn read_envelope_header<'a>(record: &mut Record<'a>) -> Header<'a> {
    record.now_ms = record.time_ms.unwrap_or(record.now_ms);
    Header {
        time_ms: record.time_ms,
        outer_host: record.get_any(HOST_FIELDS),
        program: match record.get_any(TAG_FIELDS) {
            "" => record.get_any(PROGRAM_FIELDS),
            tag => tag,
        },
        pid: record.get_any(PID_FIELDS),
        stream: record.get_any(STREAM_FIELDS),
        ..Header::default()
    }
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
    let has_tag = !record.get_any(TAG_FIELDS).is_empty();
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
    let has_container_prefix = header.is_container_prefix;
    header.inherit_missing_parts(&envelope_header);
    let kind = parse_syslog_message(&mut header, &mut inner);
    // A shipper that states the tag has already removed the header from `message`.
    if kind == MessageKind::Text && (has_header || !has_tag) {
        inner.add_field("message", header.message, ValueKind::String);
    }
    inner.position = read_position(&BEATS_POSITION, &header, record);
    if has_header || inner.unrecognised_program.is_none() {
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
        (is_json && (has_json_body || is_shipped || is_container_envelope)).then_some(())?;
        has_container_prefix || has_own_time(&inner)
    };
    if !has_own_identity {
        // Only the outer object tells this line from an equal one of the same second.
        record.freeze_document();
        (inner.content, inner.time_ms) = (record.content, record.time_ms);
    }
    Some(inner)
}

/// Returns whether the tag of `document` is an application's name for itself. Otherwise a shipper has
/// parsed a syslog line, whose raw copy may arrive too.
fn is_application_event(document: &Record<'_>) -> bool {
    let has_field = |name: &&str| !document.get(name).is_empty();
    LOGGER_FIELDS.iter().any(has_field)
        && !PRIORITY_FIELDS.iter().any(has_field)
        && (TAG_FIELDS.iter()).all(|name| APPLICATION_TAG_FIELDS.contains(name) || !has_field(name))
}

/// Returns whether `document` states no more than a line, its time, its host, its file and its shipper.
fn has_only_envelope_fields(document: &Record<'_>) -> bool {
    let names: [&[&str]; _] = [
        &["message", "@timestamp", OBSERVED_TIME_FIELD],
        // Logstash and Fluentd add these.
        &["@version", "event.original", "path", "tag", "tags", "type"],
        TIME_FIELDS,
        HOST_FIELDS,
        PATH_FIELDS,
    ];
    // Logstash copies the shipped line to `event.original`. An application's object differs from its `message`.
    let is_whole_line = document.get("event.original") == document.get("message");
    let is_beats_field =
        |name: &str| (BEATS_FIELD_PREFIXES.iter()).any(|prefix| name.starts_with(prefix));
    document.fields.iter().all(|field| {
        names.iter().any(|names| names.contains(&field.name))
            || (is_whole_line && is_beats_field(field.name))
    })
}

fn has_own_time(document: &Record<'_>) -> bool {
    matches!(document.content, Some(Content::Message { .. }))
        || !document.get("@timestamp").is_empty()
        || !find_timestamp(document).is_empty()
}
