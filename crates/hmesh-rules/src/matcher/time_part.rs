//! The parts of a timestamp that the modifiers `minute` to `year` compare.

use hmesh_event::{WrittenTime, parse_written_time};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

use crate::expression::TimePart;

/// Every zone's offset from UTC is a multiple of this.
const OFFSET_UNIT_MS: i64 = 15 * 60_000;
const MAX_OFFSET_MS: i64 = 14 * 3_600_000;

/// Reads `value` in the zone in which it is written. `now_ms` supplies a missing year.
pub(super) fn extract_time_part(value: &str, now_ms: i64, part: TimePart) -> Option<f64> {
    let time = match parse_written_time(value, now_ms) {
        Some(written) => convert_local_time(written.local_ms)?,
        // No log is dated without seconds, but another field may be.
        None => {
            let pieces = Pieces::parse(value).ok()?;
            pieces.date().to_datetime(pieces.time().unwrap_or_default())
        }
    };
    Some(get_time_part(time, part))
}

/// Reads the event's time `time_ms` in the zone of its `@timestamp` field, or else in UTC.
pub(super) fn extract_event_time_part(
    time_ms: i64,
    timestamp: Option<&str>,
    part: TimePart,
) -> Option<f64> {
    let find_offset_ms = |written: WrittenTime| {
        // Without a zone, it is the event's time in the input's zone, unless it is another instant.
        let difference_ms = written.local_ms - time_ms;
        let is_offset = difference_ms % OFFSET_UNIT_MS == 0 && difference_ms.abs() <= MAX_OFFSET_MS;
        written.offset_ms.or(is_offset.then_some(difference_ms))
    };
    let written = timestamp.and_then(|text| parse_written_time(text, time_ms));
    let local_ms = time_ms + written.and_then(find_offset_ms).unwrap_or(0);
    Some(get_time_part(convert_local_time(local_ms)?, part))
}

fn convert_local_time(local_ms: i64) -> Option<DateTime> {
    Some(Offset::UTC.to_datetime(Timestamp::from_millisecond(local_ms).ok()?))
}

fn get_time_part(time: DateTime, part: TimePart) -> f64 {
    match part {
        TimePart::Minute => time.minute().into(),
        TimePart::Hour => time.hour().into(),
        TimePart::Day => time.day().into(),
        TimePart::Week => time.date().iso_week_date().week().into(),
        TimePart::Month => time.month().into(),
        TimePart::Year => time.year().into(),
    }
}
