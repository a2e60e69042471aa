//! Sets of log positions.

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_identity::{NodeId, SiteId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{ChunkId, LogId, Position, Stream};

type Bounds = SmallVec<[(u64, u64); 1]>;

/// Sorted, disjoint, non-adjacent ranges of sequence numbers. Nearly every log has one range,
/// which is stored inline: a ring owner tracks about 150,000 logs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bounds")]
struct Ranges(Bounds);

impl TryFrom<Bounds> for Ranges {
    type Error = &'static str;

    fn try_from(bounds: Bounds) -> Result<Self, Self::Error> {
        let is_valid = !bounds.is_empty()
            && bounds.iter().all(|(start, end)| start < end)
            && bounds.windows(2).all(|pair| pair[0].1 < pair[1].0);
        is_valid
            .then_some(Ranges(bounds))
            .ok_or("ranges are empty, unsorted or overlapping")
    }
}

impl Ranges {
    fn insert(&mut self, range: Range<u64>) {
        if let Some((_, end)) = self.0.last_mut().filter(|last| last.1 == range.start) {
            *end = range.end;
            return;
        }
        let first = self.0.partition_point(|bounds| bounds.1 < range.start);
        let last = self.0.partition_point(|bounds| bounds.0 <= range.end);
        if first == last {
            self.0.insert(first, (range.start, range.end));
        } else {
            self.0[first] = (
                self.0[first].0.min(range.start),
                self.0[last - 1].1.max(range.end),
            );
            self.0.drain(first + 1..last);
        }
    }

    fn find_overlapping(&self, range: &Range<u64>) -> Range<usize> {
        let first = self.0.partition_point(|bounds| bounds.1 <= range.start);
        first
            ..self
                .0
                .partition_point(|bounds| bounds.0 < range.end)
                .max(first)
    }

    fn remove(&mut self, range: Range<u64>) {
        let indexes = self.find_overlapping(&range);
        if indexes.is_empty() {
            return;
        }
        let remainders = [
            (range.end, self.0[indexes.end - 1].1),
            (self.0[indexes.start].0, range.start),
        ];
        self.0.drain(indexes.clone());
        for bounds in remainders.into_iter().filter(|(start, end)| start < end) {
            self.0.insert(indexes.start, bounds);
        }
    }
}

/// A set of log positions, as ranges per log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage(BTreeMap<LogId, Ranges>);

impl Coverage {
    /// Iterates over the position after the last one of each log.
    pub fn iter_log_ends(&self) -> impl Iterator<Item = Position> {
        self.iter_logs().filter_map(|log| {
            let sequence = self.get_last_range(log)?.end;
            Some(Position { log, sequence })
        })
    }

    /// Adds `range` of `log`.
    pub fn insert(&mut self, log: LogId, range: Range<u64>) {
        if !range.is_empty() {
            self.0.entry(log).or_default().insert(range);
        }
    }

    /// Adds one position.
    pub fn insert_position(&mut self, position: Position) {
        self.insert(
            position.log,
            position.sequence..position.sequence.saturating_add(1),
        );
    }

    /// Removes `range` of `log`.
    pub fn remove(&mut self, log: LogId, range: Range<u64>) {
        if let Some(ranges) = self.0.get_mut(&log).filter(|_| !range.is_empty()) {
            ranges.remove(range);
            if ranges.0.is_empty() {
                self.0.remove(&log);
            }
        }
    }

    /// Whether `position` is in the set.
    pub fn contains(&self, position: Position) -> bool {
        let range = position.sequence..position.sequence.saturating_add(1);
        self.intersect(position.log, range).next().is_some()
    }

    /// Whether `range` of `log` is in the set and not empty.
    pub fn contains_range(&self, log: LogId, range: &Range<u64>) -> bool {
        self.intersect(log, range.clone()).next().as_ref() == Some(range)
    }

    /// Returns the parts of `range` of `log` that are in the set, in order.
    pub fn intersect(
        &self,
        log: LogId,
        range: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = Range<u64>> {
        let overlapping = self
            .0
            .get(&log)
            .map_or(&[][..], |ranges| &ranges.0[ranges.find_overlapping(&range)]);
        overlapping
            .iter()
            .map(move |bounds| bounds.0.max(range.start)..bounds.1.min(range.end))
            .filter(|part| !part.is_empty())
    }

    /// Returns the highest range of `log`.
    pub fn get_last_range(&self, log: LogId) -> Option<Range<u64>> {
        self.0.get(&log)?.0.last().map(|bounds| bounds.0..bounds.1)
    }

    /// Iterates over all ranges, in order of log and sequence.
    pub fn iter(&self) -> impl Iterator<Item = (LogId, Range<u64>)> {
        flatten_ranges(self.0.iter())
    }

    /// Iterates over the ranges of the logs of `site`.
    pub fn iter_site(&self, site: SiteId) -> impl Iterator<Item = (LogId, Range<u64>)> {
        let first = LogId {
            site,
            stream: Stream::Control,
            origin: NodeId(0),
            epoch: 0,
        };
        self.iter_from(first)
            .take_while(move |(log, _)| log.site == site)
    }

    /// Iterates over the ranges of `first` and of the logs that sort after it.
    pub fn iter_from(&self, first: LogId) -> impl Iterator<Item = (LogId, Range<u64>)> {
        flatten_ranges(self.0.range(first..))
    }

    /// Removes and returns the highest position of the first log.
    pub fn pop_position(&mut self) -> Option<Position> {
        let log = *self.0.keys().next()?;
        let sequence = self.get_last_range(log)?.end - 1;
        self.remove(log, sequence..sequence + 1);
        Some(Position { log, sequence })
    }

    /// Removes and returns the highest positions of the first log that lie in one chunk.
    pub fn pop_chunk(&mut self) -> Option<(ChunkId, Range<u8>)> {
        self.pop_chunk_of(*self.0.keys().next()?)
    }

    /// Removes and returns the highest positions of `log` that lie in one chunk.
    pub fn pop_chunk_of(&mut self, log: LogId) -> Option<(ChunkId, Range<u8>)> {
        let range = self.get_last_range(log)?;
        let sequence = range.start.max(log.get_chunk_range(range.end - 1).start);
        self.remove(log, sequence..range.end);
        let first = Position { log, sequence };
        let offset = first.get_offset();
        Some((
            first.get_chunk(),
            offset..offset + (range.end - sequence) as u8,
        ))
    }

    /// Iterates over the logs that have a position in the set.
    pub fn iter_logs(&self) -> impl Iterator<Item = LogId> {
        self.0.keys().copied()
    }

    /// Returns the positions that `other` has too.
    pub fn select_common(&self, other: &Coverage) -> Coverage {
        (other.iter())
            .flat_map(|(log, range)| self.intersect(log, range).map(move |part| (log, part)))
            .collect()
    }

    /// Removes every position of `other`.
    pub fn subtract(&mut self, other: &Coverage) {
        for (log, range) in other.iter() {
            self.remove(log, range);
        }
    }

    /// Whether every position of `other` is in the set.
    pub fn is_superset(&self, other: &Coverage) -> bool {
        other
            .iter()
            .all(|(log, range)| self.contains_range(log, &range))
    }

    /// Whether the set has no position.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of positions.
    pub fn count_entries(&self) -> u64 {
        self.iter().fold(0, |sum, (_, range)| {
            sum.saturating_add(range.end - range.start)
        })
    }
}

fn flatten_ranges<'a>(
    logs: impl Iterator<Item = (&'a LogId, &'a Ranges)>,
) -> impl Iterator<Item = (LogId, Range<u64>)> {
    logs.flat_map(|(log, ranges)| ranges.0.iter().map(|bounds| (*log, bounds.0..bounds.1)))
}

impl Extend<(LogId, Range<u64>)> for Coverage {
    fn extend<I: IntoIterator<Item = (LogId, Range<u64>)>>(&mut self, ranges: I) {
        for (log, range) in ranges {
            self.insert(log, range);
        }
    }
}

impl FromIterator<(LogId, Range<u64>)> for Coverage {
    fn from_iter<I: IntoIterator<Item = (LogId, Range<u64>)>>(ranges: I) -> Self {
        let mut coverage = Coverage::default();
        coverage.extend(ranges);
        coverage
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    const LOG: LogId = LogId {
        site: SiteId(1),
        stream: Stream::Evidence,
        origin: NodeId(2),
        epoch: 3,
    };

    #[test]
    fn coverage_equals_a_set_of_positions() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut coverage, mut expected) = (Coverage::default(), BTreeSet::new());
        for _ in 0..5000 {
            let start = random.random_range(0..60);
            let range = start..start + random.random_range(0..9);
            let overlap: Vec<u64> = coverage.intersect(LOG, range.clone()).flatten().collect();
            assert_eq!(
                overlap,
                expected.range(range.clone()).copied().collect::<Vec<_>>()
            );
            if random.random() {
                coverage.insert(LOG, range.clone());
                expected.extend(range);
            } else {
                coverage.remove(LOG, range.clone());
                expected.retain(|sequence| !range.contains(sequence));
            }
            assert_eq!(coverage.count_entries(), expected.len() as u64);
            let encoded = postcard::to_stdvec(&coverage).unwrap();
            assert_eq!(postcard::from_bytes(&encoded), Ok(coverage.clone()));
        }
    }

    #[test]
    fn invalid_ranges_are_refused_when_decoded() {
        for bounds in [
            vec![],
            vec![(5u64, 5u64)],
            vec![(7, 3)],
            vec![(0, 5), (4, 9)],
        ] {
            let encoded = postcard::to_stdvec(&bounds).unwrap();
            assert!(postcard::from_bytes::<Ranges>(&encoded).is_err());
        }
    }
}
