//! The storage interface of the engine, and its in-memory implementation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Fact, RuleId};

/// An index forgets its oldest spilled values beyond this many: 21 days of 16 one-hour rules.
pub const MAX_SPILLED_VALUES: usize = 8192;

/// The sort key of a fact within its rule: the key's hash, then the event time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexPosition {
    /// The value of [`crate::Key::get_entity_hash`].
    pub key_hash: u64,
    /// The event time.
    pub time_ms: i64,
}

/// A rule under one derivation. An index keeps the facts of different derivations apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexedRule {
    /// The rule of the keys.
    pub id: RuleId,
    /// The value of [`crate::Rule::derivation_id`].
    pub derivation_id: u32,
}

impl From<RuleId> for IndexedRule {
    /// Stands for a rule whose definition is unknown.
    fn from(id: RuleId) -> Self {
        Self {
            id,
            derivation_id: 0,
        }
    }
}

/// Selects the facts of one rule by position and by time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The rule.
    pub rule: IndexedRule,
    /// The positions that have not been read yet.
    pub positions: Range<IndexPosition>,
    /// The event times.
    pub times: Range<i64>,
}

impl Selection {
    /// Selects the facts with a key hash in `key_hashes` and a time in `times`.
    pub fn new(rule: RuleId, key_hashes: RangeInclusive<u64>, times: Range<i64>) -> Self {
        let start = IndexPosition {
            key_hash: *key_hashes.start(),
            time_ms: times.start,
        };
        let end = IndexPosition {
            key_hash: *key_hashes.end(),
            time_ms: times.end,
        };
        Self {
            rule: rule.into(),
            positions: start..end,
            times,
        }
    }

    /// Returns whether nothing remains to be read.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty() || self.times.is_empty()
    }

    /// Returns whether a fact of the selected rule at `position` is selected.
    #[inline]
    pub fn contains(&self, position: IndexPosition) -> bool {
        self.times.contains(&position.time_ms) && self.positions.contains(&position)
    }

    /// Removes the positions up to the last one of `key_hash`.
    pub fn skip_key(&mut self, key_hash: u64) {
        let time_ms = self.times.end;
        self.positions.start = self
            .positions
            .start
            .max(IndexPosition { key_hash, time_ms });
    }

    /// Removes and returns the part that comes before `boundary` in `direction`; all if it is `None`.
    pub fn split_page(&mut self, direction: Direction, boundary: Option<IndexPosition>) -> Self {
        let Range { start, end } = self.positions;
        let (page, rest) = match (boundary, direction) {
            (None, _) => (start..end, end..end),
            (Some(boundary), Direction::Ascending) => (start..boundary, boundary..end),
            (Some(boundary), Direction::Descending) => (boundary..end, start..boundary),
        };
        self.positions = rest;
        Self {
            positions: page,
            ..self.clone()
        }
    }
}

/// The end of a [`Selection`] from which pages are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Lowest positions first.
    Ascending,
    /// Highest positions first.
    Descending,
}

/// The number and the time range of some facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The number of facts.
    pub fact_count: u64,
    /// No fact is older.
    pub oldest_ms: i64,
    /// No fact is newer.
    pub newest_ms: i64,
}

impl Default for Extent {
    fn default() -> Self {
        Self {
            fact_count: 0,
            oldest_ms: i64::MAX,
            newest_ms: i64::MIN,
        }
    }
}

impl Extent {
    /// Adds one fact.
    #[inline]
    pub fn add_fact(&mut self, time_ms: i64) {
        *self = self.merge(Self {
            fact_count: 1,
            oldest_ms: time_ms,
            newest_ms: time_ms,
        });
    }

    /// Returns the extent of both sets of facts.
    #[inline]
    pub fn merge(self, other: Self) -> Self {
        Self {
            fact_count: self.fact_count.saturating_add(other.fact_count),
            oldest_ms: self.oldest_ms.min(other.oldest_ms),
            newest_ms: self.newest_ms.max(other.newest_ms),
        }
    }

    /// Returns whether a fact may have a time in `times`.
    pub fn overlaps(&self, times: &Range<i64>) -> bool {
        self.oldest_ms < times.end && self.newest_ms >= times.start
    }
}

/// The resources that an index occupies.
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexUsage {
    /// An estimate of its heap memory.
    pub memory_bytes: u64,
    /// The length of its files.
    pub disk_bytes: u64,
}

/// A set of facts, sorted by rule and [`IndexPosition`]. It is derived from the logs, so an I/O error
/// only sets [`is_damaged`](Self::is_damaged).
pub trait EvidenceIndex: Send {
    /// Adds `fact` under `rule`. Its key has the hash `key_hash`, and it is within the limits.
    fn insert(&mut self, rule: IndexedRule, key_hash: u64, fact: &Fact);

    /// Removes a non-empty range of positions from one end of the non-empty `selection`, and visits
    /// every selected fact in it, in any order and possibly twice. The range is chosen so that the
    /// work is in proportion to `page_size` facts.
    fn read_page(
        &mut self,
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(u64, &Fact),
    );

    /// Returns the extent of the facts that reading all keys of `rule` in `times` has to examine.
    fn get_extent(&self, rule: IndexedRule, times: &Range<i64>) -> Extent;

    /// Starts to make the facts inserted so far durable, together with `checkpoint`.
    fn commit(&mut self, checkpoint: Vec<u8>);

    /// Returns the newest checkpoint whose facts the index holds.
    fn get_checkpoint(&self) -> Option<Vec<u8>>;

    /// Permits the index to drop facts older than `before_ms`.
    fn expire(&mut self, before_ms: i64);

    /// Removes all facts and the checkpoint, and resets `is_damaged`.
    fn clear(&mut self);

    /// Returns the resources in use.
    fn get_usage(&self) -> IndexUsage;

    /// Keeps an evicted cache entry outside memory until `newest_ms` expires, if possible, and
    /// returns its id.
    fn spill_value(&mut self, _newest_ms: i64, _bytes: &[u8]) -> Option<u64> {
        None
    }

    /// Removes and returns a value that this instance spilled.
    fn take_spilled_value(&mut self, _id: u64) -> Option<Vec<u8>> {
        None
    }

    /// Replaces the cache of `rule`, or removes it if `bytes` is empty. It may survive a restart, and
    /// may come back outdated or damaged.
    fn store_cache(&mut self, rule: RuleId, bytes: &[u8]);

    /// Returns the cache of `rule`.
    fn load_cache(&self, rule: RuleId) -> Option<Vec<u8>>;

    /// Returns whether facts were lost.
    fn is_damaged(&self) -> bool {
        false
    }

    /// Returns whether [`run_work`](Self::run_work) can make progress.
    fn has_work(&self) -> bool {
        false
    }

    /// Does a few milliseconds of deferred work.
    fn run_work(&mut self) {}
}

/// Every stored fact is `Some`; `None` sorts first, and serves as a range bound.
type FactSet = BTreeSet<(IndexPosition, Option<Box<Fact>>)>;

/// An index for offline evaluation and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryIndex {
    rules: BTreeMap<IndexedRule, (Extent, FactSet)>,
    checkpoint: Option<Vec<u8>>,
    caches: BTreeMap<RuleId, Vec<u8>>,
}

impl EvidenceIndex for MemoryIndex {
    fn insert(&mut self, rule: IndexedRule, key_hash: u64, fact: &Fact) {
        let time_ms = fact.contribution.time_ms;
        let (extent, facts) = self.rules.entry(rule).or_default();
        if facts.insert((
            IndexPosition { key_hash, time_ms },
            Some(Box::new(fact.clone())),
        )) {
            extent.add_fact(time_ms);
        }
    }

    fn read_page(
        &mut self,
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(u64, &Fact),
    ) {
        let facts = self.rules.get(&selection.rule);
        let iterate = |positions: Range<IndexPosition>| {
            facts.into_iter().flat_map(move |(_, facts)| {
                facts.range((positions.start, None)..(positions.end, None))
            })
        };
        let mut positions = iterate(selection.positions.clone()).map(|(position, _)| *position);
        let boundary = match direction {
            Direction::Ascending => positions.nth(page_size).map(|last| IndexPosition {
                time_ms: last.time_ms + 1,
                ..last
            }),
            Direction::Descending => positions.nth_back(page_size),
        };
        let page = selection.split_page(direction, boundary);
        for (position, fact) in iterate(page.positions.clone()) {
            if let Some(fact) = fact
                && page.contains(*position)
            {
                visit(position.key_hash, fact);
            }
        }
    }

    fn get_extent(&self, rule: IndexedRule, times: &Range<i64>) -> Extent {
        self.rules
            .get(&rule)
            .map(|(extent, _)| *extent)
            .filter(|extent| extent.overlaps(times))
            .unwrap_or_default()
    }

    fn commit(&mut self, checkpoint: Vec<u8>) {
        self.checkpoint = Some(checkpoint);
    }

    fn get_checkpoint(&self) -> Option<Vec<u8>> {
        self.checkpoint.clone()
    }

    fn expire(&mut self, before_ms: i64) {
        for (extent, facts) in self
            .rules
            .values_mut()
            .filter(|(extent, _)| extent.oldest_ms < before_ms)
        {
            facts.retain(|(position, _)| position.time_ms >= before_ms);
            *extent = Extent::default();
            facts
                .iter()
                .for_each(|(position, _)| extent.add_fact(position.time_ms));
        }
    }

    fn store_cache(&mut self, rule: RuleId, bytes: &[u8]) {
        self.caches.insert(rule, bytes.to_vec());
    }

    fn load_cache(&self, rule: RuleId) -> Option<Vec<u8>> {
        self.caches.get(&rule).cloned()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }

    fn get_usage(&self) -> IndexUsage {
        let fact_count: u64 = self
            .rules
            .values()
            .map(|(extent, _)| extent.fact_count)
            .sum();
        IndexUsage {
            memory_bytes: fact_count * size_of::<(Fact, IndexPosition, IndexPosition)>() as u64,
            disk_bytes: 0,
        }
    }
}
