//! The fields in which shippers state the host, tag, file and position of a line.

use super::shipper_time::{TIME_FIELDS, apply_parsed_time};
use crate::OBSERVED_TIME_FIELD;
use crate::entity::canonicalize_host;
use crate::history::hash_key;
use crate::record::Record;
use crate::repeats::LogPosition;
use crate::syslog::{Header, split_tag};

const HOST_FIELDS: &[&str] = &[
    "_HOSTNAME",
    "log.syslog.hostname",
    // Where both exist, `host.name` is the machine of the shipper.
    "hostname",
    "sysloghost",
    "logsource",
    "host.name",
    "host",
    "host.hostname",
    "HOST",
    "Hostname",
    // Fluent Bit can strip the underscore of the journal's names, and write them in lower case.
    "HOSTNAME",
    "_hostname",
];
/// Where shippers put the tag of a syslog header that they have parsed.
const TAG_FIELDS: &[&str] = &[
    "SYSLOG_IDENTIFIER",
    "syslog_identifier",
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
pub(super) const SHIPPER_FIELDS: &[&str] = &[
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
pub(super) const DOCKER_FIELDS: &[&str] = &["log", "stream", "time"];
/// Where shippers put the name of the file that they read.
pub(super) const PATH_FIELDS: &[&str] = &["log.file.path", "log.file.name", "file"];
/// Where container runtimes and shippers tell standard output from standard error.
const STREAM_FIELDS: &[&str] = &["stream", "log.iostream", "PRIORITY"];
/// Program names that other documents have too.
pub(super) const PROGRAM_FIELDS: &[&str] = &["process.name", "program"];
const PID_FIELDS: &[&str] = &[
    "SYSLOG_PID",
    "syslog_pid",
    "_PID",
    "_pid",
    "log.syslog.procid",
    "syslog.pid",
    "process.pid",
    "procid",
    "proc_id",
    "pid",
    "PID",
];

/// Where an envelope states the position of its line.
pub(super) struct PositionFields {
    offset: &'static [&'static str],
    /// The names of the machine that has the log.
    machine: &'static [&'static str],
    /// These identify the log. The first two are required.
    log: [&'static str; 3],
}

pub(super) const BEATS_POSITION: PositionFields = PositionFields {
    offset: &["log.offset"],
    machine: &["agent.hostname", "agent.name"],
    log: ["agent.id", "log.file.path", "log.file.inode"],
};
pub(super) const JOURNAL_POSITION: PositionFields = PositionFields {
    // The OpenTelemetry Collector removes the first.
    offset: &["__REALTIME_TIMESTAMP", "__MONOTONIC_TIMESTAMP"],
    machine: &["_HOSTNAME"],
    log: ["_MACHINE_ID", "_BOOT_ID", "_TRANSPORT"],
};

/// Returns the position that `envelope` states, unless `header` names another machine. A relay's
/// log can have two copies of such a line.
pub(super) fn read_position(
    fields: &PositionFields,
    header: &Header<'_>,
    envelope: &Record<'_>,
) -> Option<LogPosition> {
    let offset = envelope.get_any(fields.offset).parse().ok()?;
    let machine = envelope.get_any(fields.machine);
    let [first, second, third] = fields.log.map(|name| envelope.get(name));
    let is_local = canonicalize_host(header.get_host())
        .is_none_or(|host| Some(host) == canonicalize_host(machine));
    (is_local && !first.is_empty() && !second.is_empty()).then(|| LogPosition {
        log_hash: hash_key(&[machine, first, second, third]),
        offset,
    })
}

/// Returns whether a field name of `document` shows that a shipper wrote it.
pub(super) fn is_shipper_envelope(document: &Record<'_>) -> bool {
    let has_field = |name: &&str| !document.get(name).is_empty();
    match has_field(&"log") {
        true => DOCKER_FIELDS.iter().all(has_field) || document.fields.len() == 2,
        false => {
            SHIPPER_FIELDS.iter().any(has_field)
                || read_native_message(document).is_some()
                || (TAG_FIELDS.iter())
                    .any(|name| !APPLICATION_TAG_FIELDS.contains(name) && has_field(name))
                || has_only_envelope_fields(document) && has_field(&"event.original")
        }
    }
}

/// Returns whether an envelope uses the field `name` for its line, or for that line's origin.
pub(super) fn is_header_field(name: &str) -> bool {
    let names: [&[&str]; _] = [
        &["message", "MESSAGE", "event.original", "@timestamp"],
        HOST_FIELDS,
        TAG_FIELDS,
        PID_FIELDS,
        &[
            "syslogtag",
            "syslog-tag",
            "SourceModuleName",
            "SourceName",
            "ProcessID",
        ],
        PATH_FIELDS,
        STREAM_FIELDS,
        SHIPPER_FIELDS,
    ];
    names.iter().any(|names| names.contains(&name)) || name.starts_with("agent.")
}

/// Returns whether NXLog wrote `record`.
pub(super) fn is_nxlog_record(record: &Record<'_>) -> bool {
    !record
        .get_any(&["SourceModuleName", "EventReceivedTime"])
        .is_empty()
}

/// Returns the syslog tag that a shipper has parsed, and the process id unless [`PID_FIELDS`] have it.
pub(super) fn read_tag<'a>(record: &Record<'a>) -> (&'a str, &'a str) {
    // rsyslog's `syslogtag` is the whole `sshd[41]:`.
    let whole_tag = split_tag(record.get_any(&["syslogtag", "syslog-tag"]));
    match (record.get_any(TAG_FIELDS), whole_tag) {
        (_, Some((program, pid, _))) => (program, pid),
        ("", None) if is_nxlog_record(record) => {
            (record.get("SourceName"), record.get_any(&["ProcessID"]))
        }
        (tag, None) => (tag, ""),
    }
}

/// Returns the line of an envelope of rsyslog or NXLog. Applications use these field names too.
pub(super) fn read_native_message<'a>(record: &Record<'a>) -> Option<&'a str> {
    let name = match record.get_any(&["programname", "syslogtag", "syslog-tag"]) {
        "" => is_nxlog_record(record).then_some("Message")?,
        _ => "msg",
    };
    Some(record.get(name)).filter(|message| !message.is_empty())
}

/// Returns what an envelope states about its line, and makes its time the source of a missing year.
pub(super) fn read_envelope_header<'a>(record: &mut Record<'a>) -> Header<'a> {
    record.now_ms = record.time_ms.unwrap_or(record.now_ms);
    let (program, pid) = match read_tag(record) {
        ("", _) => (record.get_any(PROGRAM_FIELDS), ""),
        tag => tag,
    };
    apply_parsed_time(!program.is_empty(), record);
    Header {
        time_ms: record.time_ms,
        outer_host: record.get_any(HOST_FIELDS),
        program,
        pid: match pid {
            "" => record.get_any(PID_FIELDS),
            pid => pid,
        },
        stream: record.get_any(STREAM_FIELDS),
        ..Header::default()
    }
}

/// Returns whether the tag of `document` is an application's name for itself. Otherwise a shipper has
/// parsed a syslog line, whose raw copy may arrive too.
pub(super) fn is_application_event(document: &Record<'_>) -> bool {
    let has_field = |name: &&str| !document.get(name).is_empty();
    LOGGER_FIELDS.iter().any(has_field)
        && !PRIORITY_FIELDS.iter().any(has_field)
        && (TAG_FIELDS.iter()).all(|name| APPLICATION_TAG_FIELDS.contains(name) || !has_field(name))
}

/// Returns whether `document` states no more than a line, its time, its host, its file and its shipper.
pub(super) fn has_only_envelope_fields(document: &Record<'_>) -> bool {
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
