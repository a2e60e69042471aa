//! The timestamp formats of logs, and the year and zone that many of them omit.

use std::cell::Cell;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use crate::syslog::split_tag;
use crate::text::{skip_prefix, split_digits, split_while, split_word};

/// A timestamp without a year gets the latest year in which it is at most this far ahead. The margin
/// exceeds [`crate::MAX_FUTURE_MS`], so a fast clock is reported as ahead, not as a year behind.
const YEAR_MARGIN_MS: i64 = 7 * 86_400_000;

/// The mean length of a Gregorian year.
const YEAR_MS: i64 = 31_556_952_000;
/// How far the lines of a live stream may be out of order, or from the clock.
const MAX_DISORDER_MS: i64 = 10 * 60_000;

/// Every zone's offset is a multiple of this.
const OFFSET_STEP_MS: i64 = 15 * 60_000;
/// The offsets that zones have.
const OFFSET_RANGE_MS: RangeInclusive<i64> = -12 * 3_600_000..=14 * 3_600_000;
/// How long after the start of a line's second an OTLP sender may date it.
const MAX_LAG_MS: i64 = 2000;
/// A device's unset clock counts as right within this distance. The copies of two relays then have one time.
const MAX_CLOCK_ERROR_MS: u64 = 60_000;

/// A header and its message are in one zone if their clocks are this close.
const MAX_HEADER_DISTANCE_MS: i64 = 5 * 60_000;

/// Returns whether `time_ms`, from a clock that has not been set, agrees with `reference_ms`.
pub(crate) fn is_clock_right(time_ms: i64, reference_ms: i64) -> bool {
    time_ms.abs_diff(reference_ms) <= MAX_CLOCK_ERROR_MS
}

/// What a shipper or a header states about the zone of a line. It overrides the input's zone.
#[derive(Clone, Copy, Default)]
pub(crate) enum StatedZone<'a> {
    #[default]
    Unknown,
    /// Minutes east of UTC when the shipper read the line.
    CurrentOffset(i16),
    /// Minutes east of UTC at the line's time.
    Offset(i16),
    /// An IANA name.
    Name(&'a str),
    /// A time that gives the offset, if it differs from the line's by a zone's offset and nothing else.
    Instant { time_ms: i64, may_lag: bool },
    /// The time and the offset of a syslog header, which a relay in another zone may have written.
    Header { time_ms: i64, minutes: i16 },
}

impl<'a> StatedZone<'a> {
    pub fn is_from_shipper(self) -> bool {
        !matches!(self, Self::Unknown | Self::Header { .. })
    }

    /// Parses `+08:00`, `UTC` or `Asia/Singapore`. Other abbreviations are ambiguous.
    pub fn parse(text: &'a str) -> Option<Self> {
        let mut cursor = Cursor(text.as_bytes());
        match cursor.read_offset() {
            Some(minutes) if cursor.0.is_empty() => Some(Self::CurrentOffset(minutes)),
            _ => text.contains('/').then_some(Self::Name(text)),
        }
    }
}

/// A timestamp as written, to the minute.
#[derive(Clone, Copy, PartialEq, Eq)]
struct CivilMinute {
    year: Option<i16>,
    month: i8,
    day: i8,
    hour: i8,
    minute: i8,
    offset_minutes: Option<i16>,
    /// The next word, if it may be the abbreviation of a zone.
    zone_name: Option<ZoneName>,
}

/// Three to five capital letters, padded with zeros.
type ZoneName = [u8; 5];

/// Converts the timestamps of one input to Unix milliseconds.
#[derive(Clone)]
pub(crate) struct TimeParser {
    time_zone: TimeZone,
    /// The arguments and result of the last conversion.
    cache: Cell<Option<(CivilMinute, i64, i64)>>,
    /// The last minute that was converted from the input's zone.
    previous_local_ms: Cell<Option<i64>>,
    /// The last minute of the repeated hour that was given its earlier instant after both had passed.
    ambiguous_minute_ms: Cell<Option<i64>>,
    /// A minute of the current line in the zone that it or its header states, and in the input's zone.
    correction_ms: Cell<Option<(i64, i64)>>,
}

impl TimeParser {
    pub fn new(time_zone: TimeZone) -> Self {
        Self {
            time_zone,
            cache: Cell::new(None),
            previous_local_ms: Cell::new(None),
            ambiguous_minute_ms: Cell::new(None),
            correction_ms: Cell::new(None),
        }
    }

    /// Sets the zone of later timestamps, and keeps the stream's position in time.
    pub fn set_time_zone(&mut self, time_zone: TimeZone) {
        (self.time_zone, self.cache) = (time_zone, Cell::new(None));
    }

    /// Forgets the stream's position in time.
    pub fn reset_stream(&mut self) {
        (self.cache, self.previous_local_ms) = Default::default();
    }

    /// Forgets what applies to one line.
    #[inline]
    pub fn start_line(&mut self) {
        self.correction_ms = Cell::new(None);
    }

    /// If a zone that the line or its header states has given `time_ms`, returns the time in the input's
    /// zone. A copy without that header has it, and so has the entry of release 0.3.3.
    #[inline]
    pub fn find_uncorrected_time(&self, time_ms: i64) -> Option<i64> {
        let (stated_ms, local_ms) = self.correction_ms.get()?;
        ((stated_ms..stated_ms + 60_000).contains(&time_ms)).then(|| time_ms - stated_ms + local_ms)
    }

    /// Returns the zone of the header whose timestamp was just parsed as `time_ms`, if that has an offset.
    #[inline]
    pub fn find_header_zone(&self, time_ms: i64) -> Option<StatedZone<'static>> {
        let (civil, _, minute_ms) = self.cache.get()?;
        let minutes = civil.offset_minutes?;
        ((minute_ms..minute_ms + 60_000).contains(&time_ms))
            .then_some(StatedZone::Header { time_ms, minutes })
    }

    /// Like [`Self::parse_value`], in a `zone` that the line itself states.
    pub fn parse_in_own_zone(&self, text: &str, now_ms: i64, zone: StatedZone<'_>) -> Option<i64> {
        let zone = match zone {
            StatedZone::CurrentOffset(minutes) => StatedZone::Offset(minutes),
            zone => zone,
        };
        let time_ms = self.parse_value(text, now_ms, &Cell::new(zone))?;
        let local_ms = self.parse_value(text, now_ms, &Cell::default())?;
        (self.correction_ms).set((time_ms != local_ms).then_some((time_ms, local_ms)));
        Some(time_ms)
    }

    /// Parses a whole value: a date and time, or Unix time in any common unit.
    pub fn parse_value(&self, text: &str, now_ms: i64, zone: &Cell<StatedZone<'_>>) -> Option<i64> {
        match self.split_timestamp(text, now_ms, zone) {
            Some((time_ms, rest)) if rest.is_empty() || is_zone_abbreviation(rest) => Some(time_ms),
            _ => parse_unix_time(text),
        }
    }

    /// Parses the date and time at the start of `text`, and returns the remainder too.
    pub fn split_timestamp<'a>(
        &self,
        text: &'a str,
        now_ms: i64,
        zone: &Cell<StatedZone<'_>>,
    ) -> Option<(i64, &'a str)> {
        let mut cursor = Cursor(text.as_bytes());
        let has_weekday = cursor.skip_weekday();
        // `journalctl -o short-full` always names the zone.
        let has_zone_name = has_weekday && cursor.0.first().is_some_and(u8::is_ascii_digit);
        let (mut year, month, day) = cursor.read_date()?;
        let hour = cursor.read_short_number()?;
        cursor.expect_byte(b':')?;
        let minute = cursor.read_number::<2>()? as i8;
        cursor.expect_byte(b':')?;
        let second = cursor.read_number::<2>().filter(|second| *second <= 60)?;
        let millisecond = i64::from(second.min(59)) * 1000 + cursor.read_fraction();
        if year.is_none() {
            year = cursor.try_read(|cursor| {
                let year = cursor.read_trailing_year()?;
                // RFC 3164 has the host in this position, before the tag. Its name may be a number.
                let rest = text[text.len() - cursor.0.len()..].trim_ascii_start();
                let is_near = (1970 + now_ms / YEAR_MS - i64::from(year)).abs() <= 1;
                let has_zone = rest.starts_with("UTC:") || skip_zone_abbreviation(rest) != rest;
                (has_weekday || is_near || has_zone || split_tag(rest).is_none()).then_some(year)
            });
        }
        let offset_minutes = cursor.try_read(Cursor::read_offset);
        let mut rest = &text[text.len() - cursor.0.len()..];
        let zone_name = (rest.strip_prefix(' '))
            .filter(|_| offset_minutes.is_none())
            .and_then(read_zone_name);
        // A host name, never an abbreviation, follows RFC 3164's form and ISO 8601's.
        if offset_minutes.is_none() && has_zone_name {
            rest = split_while(skip_prefix(rest, " "), |byte| byte.is_ascii_uppercase()).1;
        } else if offset_minutes.is_none() && year.is_some() && text.as_bytes()[10] != b'T' {
            rest = skip_zone_abbreviation(rest);
        }
        let civil = CivilMinute {
            year,
            month,
            day,
            hour,
            minute,
            offset_minutes,
            zone_name,
        };
        if offset_minutes.is_none()
            && !matches!(zone.get(), StatedZone::Unknown)
            && let Some(minute_ms) = self.convert_in_stated_zone(civil, millisecond, now_ms, zone)
        {
            return Some((minute_ms + millisecond, rest));
        }
        // An envelope and its line differ in `now_ms`, which a complete timestamp does not need.
        let now_ms = if year.is_some() && offset_minutes.is_some() {
            0
        } else {
            now_ms
        };
        let minute_ms = match self.cache.get() {
            Some((cached, cached_now_ms, minute_ms))
                if (cached, cached_now_ms) == (civil, now_ms) =>
            {
                minute_ms
            }
            _ => {
                let minute_ms = self.convert_minute(civil, &self.time_zone, now_ms)?;
                if offset_minutes.is_none() {
                    self.previous_local_ms.set(Some(minute_ms));
                }
                self.cache.set(Some((civil, now_ms, minute_ms)));
                minute_ms
            }
        };
        Some((minute_ms + millisecond, rest))
    }

    /// Converts `civil`, which has no offset, unless `zone` leaves that to the input's zone. The first
    /// timestamp that agrees with an instant fixes the offset of the line's later ones.
    fn convert_in_stated_zone(
        &self,
        civil: CivilMinute,
        millisecond: i64,
        now_ms: i64,
        zone: &Cell<StatedZone<'_>>,
    ) -> Option<i64> {
        let convert_with_offset = |minutes| {
            let offset_minutes = Some(minutes);
            self.convert_minute(
                CivilMinute {
                    offset_minutes,
                    ..civil
                },
                &self.time_zone,
                now_ms,
            )
        };
        match zone.get() {
            StatedZone::Unknown => None,
            StatedZone::Offset(minutes) => convert_with_offset(minutes),
            StatedZone::Name(name) => {
                self.convert_minute(civil, &TimeZone::get(name).ok()?, now_ms)
            }
            StatedZone::CurrentOffset(minutes) => {
                // An input's zone that agrees also knows the offset before a change of the clocks.
                let input_offset = self
                    .time_zone
                    .to_offset(Timestamp::from_millisecond(now_ms).ok()?);
                (input_offset.seconds() != i32::from(minutes) * 60)
                    .then(|| convert_with_offset(minutes))?
            }
            StatedZone::Header { time_ms, minutes } => {
                let stated_ms = convert_with_offset(minutes)?;
                let local_ms = self.convert_minute(civil, &self.time_zone, now_ms)?;
                // A delayed message precedes its header, and no message follows it.
                let max_distance_ms = MAX_HEADER_DISTANCE_MS.max(local_ms - time_ms - 1);
                let is_stated =
                    (-max_distance_ms..=MAX_HEADER_DISTANCE_MS).contains(&(stated_ms - time_ms));
                (is_stated && stated_ms != local_ms).then(|| {
                    self.correction_ms.set(Some((stated_ms, local_ms)));
                    stated_ms
                })
            }
            StatedZone::Instant { time_ms, may_lag } => {
                let local_ms = convert_with_offset(0)?;
                let difference_ms = time_ms.checked_sub(local_ms + floor_to_second(millisecond))?;
                let lag_ms = difference_ms.rem_euclid(OFFSET_STEP_MS);
                let offset_ms = lag_ms.checked_sub(difference_ms)?;
                let agrees =
                    [0, millisecond % 1000].contains(&lag_ms) || (may_lag && lag_ms < MAX_LAG_MS);
                (agrees && OFFSET_RANGE_MS.contains(&offset_ms)).then(|| {
                    zone.set(StatedZone::Offset((offset_ms / 60_000) as i16));
                    local_ms - offset_ms
                })
            }
        }
    }

    /// Converts `time` from `time_zone`. In the repeated hour of autumn, the result is the
    /// instant that `zone_name` selects. Without one, it is the later instant if the stream has passed
    /// the earlier one, or if the later one is the present.
    fn convert_local_time(
        &self,
        time: DateTime,
        time_zone: &TimeZone,
        zone_name: Option<ZoneName>,
        now_ms: i64,
    ) -> Option<i64> {
        let candidates = time_zone.to_ambiguous_timestamp(time);
        let earlier_ms = candidates.compatible().ok()?.as_millisecond();
        if !matches!(candidates.offset(), AmbiguousOffset::Fold { .. }) {
            return Some(earlier_ms);
        }
        let later_ms = candidates.later().ok()?.as_millisecond();
        let has_zone_name = |time_ms| {
            Timestamp::from_millisecond(time_ms).is_ok_and(|time| {
                read_zone_name(time_zone.to_offset_info(time).abbreviation()) == zone_name
            })
        };
        if zone_name.is_some() && has_zone_name(earlier_ms) != has_zone_name(later_ms) {
            return [earlier_ms, later_ms]
                .into_iter()
                .find(|time_ms| has_zone_name(*time_ms));
        }
        let second_pass = earlier_ms + MAX_DISORDER_MS..later_ms + MAX_DISORDER_MS;
        let is_later = match self.previous_local_ms.get() {
            _ if later_ms > now_ms.saturating_add(MAX_DISORDER_MS) => false,
            Some(previous_ms) if second_pass.contains(&previous_ms) => true,
            // A stream that is in its first pass may be a backlog, whatever the clock says.
            Some(previous_ms) if (earlier_ms - previous_ms).abs() <= MAX_DISORDER_MS => false,
            _ => later_ms + MAX_DISORDER_MS >= now_ms,
        };
        let is_ambiguous = !is_later && later_ms <= now_ms;
        (self.ambiguous_minute_ms).set(is_ambiguous.then_some(earlier_ms));
        Some(if is_later { later_ms } else { earlier_ms })
    }

    /// Returns whether the last result, `time_ms`, may be an hour early.
    #[inline]
    pub fn is_ambiguous(&self, time_ms: Option<i64>) -> bool {
        (self.ambiguous_minute_ms.get().zip(time_ms))
            .is_some_and(|(minute_ms, time_ms)| (minute_ms..minute_ms + 60_000).contains(&time_ms))
    }

    fn convert_minute(&self, civil: CivilMinute, time_zone: &TimeZone, now_ms: i64) -> Option<i64> {
        let convert_in_year = |year| {
            let time =
                DateTime::new(year, civil.month, civil.day, civil.hour, civil.minute, 0, 0).ok()?;
            let Some(minutes) = civil.offset_minutes else {
                return self.convert_local_time(time, time_zone, civil.zone_name, now_ms);
            };
            let offset = Offset::from_seconds(i32::from(minutes) * 60).ok()?;
            Some(offset.to_timestamp(time).ok()?.as_millisecond())
        };
        if let Some(year) = civil.year {
            return convert_in_year(year);
        }
        let latest_ms = now_ms.saturating_add(YEAR_MARGIN_MS);
        let latest_year = time_zone
            .to_datetime(Timestamp::from_millisecond(latest_ms).ok()?)
            .year();
        // 29 February occurs in one of any five consecutive years.
        (latest_year - 4..=latest_year)
            .rev()
            .filter_map(convert_in_year)
            .find(|time_ms| *time_ms <= latest_ms)
    }
}

/// Returns the start of the second that contains `time_ms`.
#[inline]
pub(crate) fn floor_to_second(time_ms: i64) -> i64 {
    time_ms - time_ms.rem_euclid(1000)
}

/// Returns whether `text`, the end of a timestamp value, is a space and a name such as `MSK`.
fn is_zone_abbreviation(text: &str) -> bool {
    text.strip_prefix(' ').is_some_and(|name| {
        matches!(name.len(), 3..=5) && name.bytes().all(|byte| byte.is_ascii_uppercase())
    })
}

/// Returns the first word of `text` if it has the form of a zone's abbreviation.
#[inline]
fn read_zone_name(text: &str) -> Option<ZoneName> {
    let (name, rest) = split_while(text, |byte| byte.is_ascii_uppercase());
    if name.len() < 3 || !(rest.is_empty() || rest.starts_with([' ', ':', ']'])) {
        return None;
    }
    let mut padded = ZoneName::default();
    padded
        .get_mut(..name.len())?
        .copy_from_slice(name.as_bytes());
    Some(padded)
}

/// Skips an abbreviation such as `CET` or `IST`. These are ambiguous, so the input's zone applies.
pub(crate) fn skip_zone_abbreviation(text: &str) -> &str {
    let (name, rest) = split_while(skip_prefix(text, " "), |byte| byte.is_ascii_uppercase());
    let is_whole_word = rest.is_empty() || rest.starts_with([' ', ':']);
    if matches!(name.len(), 3 | 4) && name.ends_with('T') && is_whole_word {
        rest
    } else {
        text
    }
}

/// Parses the leading Unix time of `journalctl -o short-unix`, and returns the remainder too.
pub(crate) fn split_unix_time(text: &str) -> Option<(i64, &str)> {
    let (seconds, _) = split_digits(text);
    let (timestamp, rest) = matches!(seconds.len(), 10 | 13).then(|| split_word(text))?;
    Some((parse_unix_time(timestamp)?, rest))
}

/// A timestamp as it is written.
#[derive(Clone, Copy, Debug)]
pub struct WrittenTime {
    /// The Unix time of its date and time of day, as if they were in UTC.
    pub local_ms: i64,
    /// Its zone's offset from UTC, if it states one.
    pub offset_ms: Option<i64>,
}

/// Parses a timestamp in any format that dates an event. `now_ms` supplies a missing year.
pub fn parse_written_time(text: &str, now_ms: i64) -> Option<WrittenTime> {
    let parser = TimeParser::new(TimeZone::UTC);
    let time_ms = parser.parse_value(text, now_ms, &Cell::default())?;
    let offset_minutes = (parser.cache.get()).map_or(Some(0), |(civil, ..)| civil.offset_minutes);
    let offset_ms = offset_minutes.map(|minutes| i64::from(minutes) * 60_000);
    Some(WrittenTime {
        local_ms: time_ms + offset_ms.unwrap_or(0),
        offset_ms,
    })
}

/// Parses Unix time. The number of digits gives the unit: 10 for seconds, up to 19 for nanoseconds.
fn parse_unix_time(text: &str) -> Option<i64> {
    let (integer, rest) = split_digits(text);
    let (fraction, rest) = split_digits(skip_prefix(rest, "."));
    if rest.starts_with(['e', 'E']) {
        return parse_unix_time(&text.parse::<f64>().ok()?.to_string());
    }
    if !rest.is_empty() || !(1..=19).contains(&integer.len()) {
        return None;
    }
    let subsecond_digit_count = integer.len().saturating_sub(9) / 3 * 3;
    let digit_count = integer.len() + 3 - subsecond_digit_count;
    let whole = &integer.as_bytes()[..digit_count.min(integer.len())];
    let fraction_digits = (0..digit_count - whole.len())
        .map(|index| *fraction.as_bytes().get(index).unwrap_or(&b'0'));
    Some(fraction_digits.fold(whole.iter().copied().fold(0, append_digit), append_digit))
}

fn append_digit(number: i64, digit: u8) -> i64 {
    number * 10 + i64::from(digit - b'0')
}

/// The unread part of a timestamp. It only ever advances over ASCII.
#[derive(Clone, Copy)]
struct Cursor<'a>(&'a [u8]);

impl Cursor<'_> {
    /// Runs `read`, and advances only if it succeeds.
    #[inline(always)]
    fn try_read<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut copy = *self;
        read(&mut copy).inspect(|_| *self = copy)
    }

    #[inline(always)]
    fn read_byte(&mut self, predicate: impl FnOnce(&u8) -> bool) -> Option<u8> {
        self.try_read(|cursor| cursor.0.split_off_first().copied().filter(predicate))
    }

    #[inline(always)]
    fn expect_byte(&mut self, expected: u8) -> Option<u8> {
        self.read_byte(|byte| *byte == expected)
    }

    #[inline(always)]
    fn read_number<const DIGIT_COUNT: usize>(&mut self) -> Option<i16> {
        let (digits, rest) = self.0.split_first_chunk::<DIGIT_COUNT>()?;
        digits.iter().all(u8::is_ascii_digit).then(|| {
            self.0 = rest;
            digits.iter().copied().fold(0, append_digit) as i16
        })
    }

    #[inline(always)]
    fn read_short_number(&mut self) -> Option<i8> {
        Some(
            self.read_number::<2>()
                .or_else(|| self.read_number::<1>())? as i8,
        )
    }

    #[inline(always)]
    fn read_month_name(&mut self) -> Option<i8> {
        let (name, rest) = self.0.split_first_chunk::<3>()?;
        let (names, _) = b"JanFebMarAprMayJunJulAugSepOctNovDec".as_chunks();
        let index = names.iter().position(|candidate| candidate == name)?;
        self.0 = rest;
        Some(index as i8 + 1)
    }

    #[inline(always)]
    fn skip_weekday(&mut self) -> bool {
        let Some((b"Mon " | b"Tue " | b"Wed " | b"Thu " | b"Fri " | b"Sat " | b"Sun ", rest)) =
            self.0.split_first_chunk()
        else {
            return false;
        };
        self.0 = rest;
        true
    }

    /// Reads `Jan  8`.
    #[inline(always)]
    fn read_month_and_day(&mut self) -> Option<(i8, i8)> {
        let month = self.read_month_name()?;
        self.expect_byte(b' ')?;
        self.expect_byte(b' ');
        Some((month, self.read_short_number()?))
    }

    /// Reads year, month and day, and the separator before the time of day.
    #[inline(always)]
    fn read_date(&mut self) -> Option<(Option<i16>, i8, i8)> {
        let is_separator = |byte: &u8| matches!(byte, b'-' | b'/');
        let date = if let Some(year) = self.read_number::<4>() {
            // 2027 Jan  8, 2027-01-08 or 2027/01/08
            let (month, day) = if self.expect_byte(b' ').is_some() {
                self.read_month_and_day()?
            } else {
                self.read_byte(is_separator)?;
                let month = self.read_number::<2>()? as i8;
                self.read_byte(is_separator)?;
                (month, self.read_number::<2>()? as i8)
            };
            (Some(year), month, day)
        } else if let Some(day) = self.read_short_number() {
            // 08-Jan-2027 or 08/Jan/2027
            self.read_byte(is_separator)?;
            let month = self.read_month_name()?;
            self.read_byte(is_separator)?;
            (Some(self.read_number::<4>()?), month, day)
        } else {
            // Jan  8 or Jan 08 2027
            let (month, day) = self.read_month_and_day()?;
            (self.try_read(Self::read_trailing_year), month, day)
        };
        self.read_byte(|byte| matches!(byte, b'T' | b't' | b' ' | b':'))?;
        Some(date)
    }

    #[inline(always)]
    fn read_trailing_year(&mut self) -> Option<i16> {
        self.expect_byte(b' ')?;
        let year = self
            .read_number::<4>()
            .filter(|year| (1970..2100).contains(year))?;
        match self.0 {
            // The host field of RFC 3164 can be an IPv6 address such as `2001:db8::1`.
            [b':', next, ..] if next.is_ascii_hexdigit() || *next == b':' => None,
            [] | [b' ' | b']' | b':', ..] => Some(year),
            _ => None,
        }
    }

    /// Reads an optional fraction of a second, truncated to milliseconds.
    #[inline(always)]
    fn read_fraction(&mut self) -> i64 {
        let [b'.' | b',', b'0'..=b'9', ..] = self.0 else {
            return 0;
        };
        self.0 = &self.0[1..];
        let millisecond = (0..3)
            .map(|_| self.read_byte(u8::is_ascii_digit).unwrap_or(b'0'))
            .fold(0, append_digit);
        while self.read_byte(u8::is_ascii_digit).is_some() {}
        millisecond
    }

    /// Reads `Z`, `UTC`, `GMT`, `+02`, `+0200` or `+02:00`, as minutes east of UTC.
    #[inline(always)]
    fn read_offset(&mut self) -> Option<i16> {
        if self.read_byte(|byte| matches!(byte, b'Z' | b'z')).is_some() {
            return Some(0);
        }
        self.expect_byte(b' ');
        if let Some(rest) = self.0.strip_prefix(b"UTC").or(self.0.strip_prefix(b"GMT")) {
            self.0 = rest;
            if matches!(rest.first(), None | Some(b' ' | b':')) {
                return Some(0);
            }
        }
        let sign = self.read_byte(|byte| matches!(byte, b'+' | b'-'))?;
        let hours = self.read_number::<2>()?;
        self.expect_byte(b':');
        let minutes = self.read_number::<2>().unwrap_or(0);
        (hours < 24 && minutes < 60)
            .then_some((hours * 60 + minutes) * if sign == b'-' { -1 } else { 1 })
    }
}
