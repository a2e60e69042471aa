//! What a stream's earlier lines say about the repeats of a message.

use std::cell::RefCell;
use std::collections::BTreeMap;

use crate::MAX_REPEAT_COUNT;
use crate::fingerprint::compute_fingerprint;

/// Keys with one slot replace each other, and the earlier line is then unknown.
const SLOT_COUNT: usize = 256;
/// How far back the repeats of a summary can lie if its previous line is unknown.
const UNKNOWN_INTERVAL_MS: i64 = 600_000;

/// A direct-mapped cache, which allocates at its first use.
#[derive(Default)]
struct SlotTable<T>(RefCell<Vec<T>>);

impl<T: Clone + Default> SlotTable<T> {
    fn update_slot<R>(&self, key: u64, update: impl FnOnce(&mut T) -> R) -> R {
        let mut slots = self.0.borrow_mut();
        slots.resize(SLOT_COUNT, T::default());
        update(&mut slots[key as usize % SLOT_COUNT])
    }
}

/// The position that a shipper states for a line of its own machine.
#[derive(Clone, Copy)]
pub(crate) struct LogPosition {
    /// A hash of what identifies the machine and the file or journal.
    pub log_hash: u64,
    /// Increases with each line of the log, and is equal in every copy of a line.
    pub offset: u64,
}

#[derive(Clone, Default)]
struct PositionedLines {
    key: u64,
    greatest_offset: u64,
    event_count: u32,
}

/// The last line of a log that matched a rule.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MatchedLine {
    pub log_key: u64,
    pub content_hash: u64,
    pub time_ms: i64,
    pub first_occurrence: u32,
    pub repeat_count: u32,
    pub is_summary: bool,
    /// Whether it is a summary that names no host, or one with a domain. Evidence has only the first label.
    pub is_host_ambiguous: bool,
}

#[derive(Default)]
pub(crate) struct RecentLines {
    positioned: SlotTable<PositionedLines>,
    /// Each line with the time of the full message that it is or repeats, if that is known.
    matched: SlotTable<(MatchedLine, Option<i64>)>,
}

impl RecentLines {
    pub fn clear(&mut self) {
        self.positioned.0.get_mut().clear();
        self.matched.0.get_mut().clear();
    }

    /// Counts `repeat_count` events at `offset` among the equal lines `key` of one log, and returns
    /// how many preceded them. A line at no greater offset is a retry, and gets 0. So the numbers in
    /// use never exceed those of a node that reads the log itself.
    pub fn add_occurrences(&self, key: u64, offset: u64, repeat_count: u32) -> u32 {
        self.positioned.update_slot(key, |lines| {
            if lines.key != key {
                *lines = PositionedLines::default();
            } else if offset <= lines.greatest_offset {
                return 0;
            }
            (lines.key, lines.greatest_offset) = (key, offset);
            let end = lines.event_count.saturating_add(repeat_count);
            std::mem::replace(&mut lines.event_count, end)
        })
    }

    /// Records `line`. If it is a summary that may stand for events of earlier seconds, returns what
    /// is known of them.
    pub fn record_match(&self, line: MatchedLine) -> Option<RepeatSummary> {
        let (previous, is_equal, first_line_ms) = self.matched.update_slot(line.log_key, |slot| {
            let previous = slot.0;
            let is_equal =
                (previous.log_key, previous.content_hash) == (line.log_key, line.content_hash);
            let first_line_ms = match line.is_summary {
                true => slot.1.filter(|_| is_equal),
                false => Some(line.time_ms),
            };
            *slot = (line, first_line_ms);
            (previous, is_equal, first_line_ms)
        });
        line.is_summary.then_some(())?;
        let is_earlier = previous.time_ms < line.time_ms;
        let may_be_resent = line.first_occurrence == 0 && (!is_equal || previous.is_summary);
        let previous = Some(previous).filter(|_| is_equal && is_earlier);
        (previous.is_some() || may_be_resent).then_some(RepeatSummary {
            line,
            previous,
            first_line_ms,
        })
    }
}

/// The events that a line such as `message repeated 5 times` stands for. They lie between the
/// previous line of its log and its own time.
#[derive(Clone, Copy, Debug)]
pub struct RepeatSummary {
    line: MatchedLine,
    previous: Option<MatchedLine>,
    /// The time of the full message that precedes this summary and any earlier ones.
    first_line_ms: Option<i64>,
}

impl RepeatSummary {
    /// Whether the previous line is in the summary's stream.
    pub fn has_previous_line(&self) -> bool {
        self.previous.is_some()
    }

    /// The earliest time that a repeat can have.
    pub fn get_start_ms(&self) -> i64 {
        let default_ms = self.line.time_ms.saturating_sub(UNKNOWN_INTERVAL_MS);
        (self.previous).map_or(default_ms, |previous| previous.time_ms)
    }

    /// Returns the time and fingerprint of the first line, if the host does not suffice to tell
    /// full copies from another host's events. Their node must then have that line too.
    pub fn get_required_copy(&self) -> Option<(i64, u32)> {
        let previous = self.previous.filter(|_| self.line.is_host_ambiguous)?;
        Some((
            self.first_line_ms?,
            compute_fingerprint(previous.content_hash, 0),
        ))
    }

    /// The time of the earliest line that identifies the full copies.
    pub fn get_earliest_ms(&self) -> i64 {
        let required_ms = self.get_required_copy().map(|(time_ms, _)| time_ms);
        required_ms.unwrap_or(self.get_start_ms())
    }

    /// Iterates over the fingerprints that the repeats have in the summary's own second.
    pub fn iter_fingerprints(&self) -> impl Iterator<Item = u32> {
        let (line, first) = (self.line, u64::from(self.line.first_occurrence));
        (first..first + u64::from(line.repeat_count))
            .map(move |number| compute_fingerprint(line.content_hash, number))
    }

    /// Returns the text that a repeat's log entry carries. It has hexadecimal numbers: the hash of the
    /// message, the first occurrence and the number of the repeats. If the previous line is known, the
    /// milliseconds since that and the occurrence after it follow, and, if [`Self::get_required_copy`]
    /// names a line, the milliseconds since that. The format is frozen.
    pub fn encode_mark(&self) -> String {
        let line = self.line;
        let mut numbers = vec![
            line.content_hash,
            line.first_occurrence.into(),
            line.repeat_count.into(),
        ];
        if let Some(previous) = self.previous {
            let next = (previous.first_occurrence).saturating_add(previous.repeat_count);
            numbers.extend([line.time_ms.abs_diff(previous.time_ms), next.into()]);
        }
        numbers.extend((self.get_required_copy()).map(|(ms, _)| line.time_ms.abs_diff(ms)));
        Vec::from_iter(numbers.iter().map(|number| format!("{number:x}"))).join(" ")
    }

    /// Reads the result of [`Self::encode_mark`] in an entry that is dated `time_ms`.
    pub fn decode_mark(mark: &str, time_ms: i64) -> Option<Self> {
        let numbers = mark
            .split(' ')
            .map(|text| u64::from_str_radix(text, 16).ok());
        let numbers = numbers.collect::<Option<Vec<_>>>()?;
        let (&[content_hash, first, count], optional) = numbers.split_first_chunk()?;
        let go_back = |age_ms: u64| time_ms.checked_sub_unsigned(age_ms);
        let line = MatchedLine {
            content_hash,
            time_ms,
            first_occurrence: first.try_into().ok()?,
            repeat_count: (count.try_into().ok()).filter(|count| *count <= MAX_REPEAT_COUNT)?,
            is_summary: true,
            is_host_ambiguous: optional.len() > 2,
            ..MatchedLine::default()
        };
        let previous = match *optional {
            [interval_ms, next, ..] => Some(MatchedLine {
                content_hash,
                time_ms: go_back(interval_ms).filter(|start_ms| *start_ms < time_ms)?,
                first_occurrence: next.try_into().ok()?,
                ..MatchedLine::default()
            }),
            _ => None,
        };
        Some(Self {
            line,
            previous,
            first_line_ms: optional.get(2).and_then(|age_ms| go_back(*age_ms)),
        })
    }

    /// Returns each fingerprint that a full copy of a repeat can have, and its earliest time.
    pub fn collect_copy_fingerprints(&self) -> BTreeMap<u32, i64> {
        let list_fingerprints = |first: u64, from_ms: i64| {
            (first..first + u64::from(self.line.repeat_count))
                .map(move |number| (compute_fingerprint(self.line.content_hash, number), from_ms))
        };
        let Some(previous) = self.previous else {
            return list_fingerprints(0, i64::MIN).collect();
        };
        let next = u64::from(previous.first_occurrence) + u64::from(previous.repeat_count);
        let mut fingerprints = BTreeMap::from_iter(list_fingerprints(0, previous.time_ms + 1));
        fingerprints.extend(list_fingerprints(next, previous.time_ms));
        fingerprints
    }
}
