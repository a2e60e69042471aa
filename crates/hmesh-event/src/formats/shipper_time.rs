//! The time of a JSON object, and the zone that its shipper states.
//!
//! Most shippers add the time at which they read a record. It differs at each reading, so it dates a
//! record only if that has no time of its own, and is then no part of its identity either.

use super::shipper_fields::is_nxlog_record;
use crate::record::Record;
use crate::text::take_before;
use crate::{OBSERVED_TIME_FIELD, ValueKind};

/// Where shippers put the time when there is no `@timestamp`.
pub(super) const TIME_FIELDS: &[&str] = &[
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
/// The digits of an OTLP record's time, which is in nanoseconds.
const OTLP_TIME_DIGIT_COUNT: usize = 19;

/// Returns whether an object with the field `name` needs [`apply_shipper_times`].
#[inline]
pub(super) fn is_shipper_time_field(name: &str) -> bool {
    matches!(
        name,
        "event.timezone"
            | "TZOFFSET"
            | "date"
            | "source_type"
            | "timereported"
            | "ISODATE"
            | "EventTime"
    )
}

/// Dates the object `record`, which may have a stated zone or a time of reading beside its own time.
/// `is_document` says that it is in ECS, where `@timestamp` is the event's time.
pub(super) fn apply_shipper_times(is_document: bool, record: &mut Record<'_>) {
    record.set_zone(record.get_any(&["event.timezone", "TZOFFSET"]));
    let origin_name = find_origin_time_name(is_document, record);
    let read_name = match origin_name.is_some() && !record.get("@timestamp").is_empty() {
        true => "@timestamp",
        false => find_read_time_name(record),
    };
    let own_time = match record.get(origin_name.unwrap_or("@timestamp")) {
        "" if read_name.is_empty() => find_timestamp(record),
        "" => find_exact_time(record, read_name).unwrap_or(""),
        time => time,
    };
    if read_name.is_empty() {
        record.set_time(own_time);
    } else if set_own_time(record.get(read_name), own_time, record) {
        record.remove_from_identity(read_name);
    }
}

/// Returns the name of the field with the record's own time, if Filebeat or Logstash may have added `@timestamp`.
fn find_origin_time_name(is_document: bool, record: &Record<'_>) -> Option<&'static str> {
    let has_field = |name: &str| !record.get(name).is_empty();
    let is_stamped = has_field("log.offset") || (!is_document && has_field("@version"));
    let mut application_names = ["timestamp", "ts", "time"]
        .into_iter()
        .filter(|_| is_stamped);
    match () {
        _ if !is_document && has_field("timereported") => Some("timereported"),
        _ if !is_document && has_field("ISODATE") && has_field("MESSAGE") => Some("ISODATE"),
        _ if !is_document && has_field("EventTime") && is_nxlog_record(record) => Some("EventTime"),
        _ => application_names.find(|name| is_exact_time(&record.get(name))),
    }
}

/// Returns the name of the field in which Fluent Bit or Vector has dated `record`, or an empty string.
fn find_read_time_name(record: &Record<'_>) -> &'static str {
    if has_fluent_bit_date(record) {
        "date"
    } else if !record.get("source_type").is_empty() && !record.get("timestamp").is_empty() {
        "timestamp"
    } else {
        ""
    }
}

/// Dates `record` by `own_time`, or else by `shipper_time`, and returns whether by the former.
fn set_own_time(shipper_time: &str, own_time: &str, record: &mut Record<'_>) -> bool {
    if record.set_time(shipper_time) && !own_time.is_empty() {
        record.set_parsed_instant(false);
    }
    record.set_time(own_time)
}

/// Dates the vendor's record `record` by `own_time`, so that any other time can only be a shipper's.
pub(super) fn set_vendor_time(own_time: &str, record: &mut Record<'_>) {
    if set_own_time(record.get("@timestamp"), own_time, record) {
        record.remove_from_identity("@timestamp");
        let read_name = find_read_time_name(record);
        if record.get(read_name) != own_time {
            record.remove_from_identity(read_name);
        }
    }
}

/// Returns whether `date` has Fluent Bit's default form, seconds with a fraction, or its `iso8601`.
fn has_fluent_bit_date(record: &Record<'_>) -> bool {
    let mut dates = record.fields.iter().filter(|field| field.name == "date");
    dates.next().is_some_and(|date| match date.kind {
        ValueKind::Number => date.value.find('.') == Some("1799402340".len()),
        _ => date.value.len() == "2027-01-08T09:59:00.000000Z".len() && date.value.ends_with('Z'),
    })
}

/// Lets the time of `envelope` supply the zone of its line, if the shipper may have parsed it from that line.
/// `has_program` says that the shipper has parsed the line's header.
pub(super) fn apply_parsed_time(has_program: bool, envelope: &mut Record<'_>) {
    let timestamp = envelope.get("@timestamp");
    if timestamp.len() == OTLP_TIME_DIGIT_COUNT
        && timestamp.bytes().all(|byte| byte.is_ascii_digit())
    {
        envelope.set_parsed_instant(true);
    } else if has_program {
        envelope.set_parsed_instant(false);
    }
}

/// Returns whether `value` is long enough for a timestamp, as a duration is not.
fn is_exact_time(value: &&str) -> bool {
    take_before(value, ".").len() >= 10
}

fn find_exact_time<'a>(record: &Record<'a>, skipped_name: &str) -> Option<&'a str> {
    let names = TIME_FIELDS.iter().filter(|name| **name != skipped_name);
    names.map(|name| record.get(name)).find(is_exact_time)
}

/// Returns the first of [`TIME_FIELDS`] that is a timestamp, or else syslog-ng's time.
pub(super) fn find_timestamp<'a>(record: &Record<'a>) -> &'a str {
    let mut values = TIME_FIELDS.iter().map(|name| record.get(name));
    // A time with an exponent may be rounded, so it precedes only the time of receipt.
    find_exact_time(record, "")
        .or_else(|| values.find(|value| is_time_with_exponent(value)))
        .or_else(|| Some(record.get(OBSERVED_TIME_FIELD)).filter(is_exact_time))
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
