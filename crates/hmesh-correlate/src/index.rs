//! The storage interface of the engine, and its in-memory implementation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use smallvec::SmallVec;

use crate::{CompactBytes, Provenance, RuleId, Source};

/// A log entry with more terms for one entity has several postings.
pub const MAX_POSTING_TERMS: usize = 32;

/// The sort key of a posting: the entity's hash, then the event time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexPosition {
    /// The value of [`crate::Key::get_entity_hash`].
    pub key_hash: u64,
    /// The event time.
    pub time_ms: i64,
}

/// Names one way to derive a value from an observation. The leaves of several rules may share it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TermId(pub u64);

/// The part of a fact that depends on its rule.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    /// How the value was derived.
    pub id: TermId,
    /// At most a few bytes longer than [`crate::MAX_VALUE_BYTES`].
    pub value: CompactBytes,
}

/// What the facts of one posting share, apart from their entity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PostedEvent {
    /// The event time.
    pub time_ms: i64,
    /// The value of [`crate::Contribution::fingerprint`].
    pub fingerprint: u32,
    /// The value of [`crate::Contribution::provenance`].
    pub provenance: Provenance,
    /// Where the event is logged.
    pub source: Source,
}

/// The facts that one log entry gives to one entity.
#[derive(Clone, Copy, Debug)]
pub struct Posting<'a> {
    /// The value of [`crate::Key::entity`].
    pub entity: &'a [u8],
    /// The result of [`crate::hash_entity`].
    pub entity_hash: u64,
    /// The log entry.
    pub event: PostedEvent,
    /// Not empty, and at most [`MAX_POSTING_TERMS`].
    pub terms: &'a [Term],
}

impl Posting<'_> {
    /// Returns the sort key.
    #[inline]
    pub fn get_position(&self) -> IndexPosition {
        IndexPosition {
            key_hash: self.entity_hash,
            time_ms: self.event.time_ms,
        }
    }
}

/// Selects the facts of some rules by position and by time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The rules. The engine translates them into the terms that an index is asked for.
    pub rules: SmallVec<[RuleId; 4]>,
    /// The positions that have not been read yet.
    pub positions: Range<IndexPosition>,
    /// The event times.
    pub times: Range<i64>,
}

impl Selection {
    /// Selects the facts of `rule` with an entity hash in `key_hashes` and a time in `times`.
    pub fn new(rule: RuleId, key_hashes: RangeInclusive<u64>, times: Range<i64>) -> Self {
        Self::for_rules([rule], key_hashes, times)
    }

    /// Like [`Self::new`] for several rules. One pass reads them all, at little more than the cost of one.
    pub fn for_rules(
        rules: impl IntoIterator<Item = RuleId>,
        key_hashes: RangeInclusive<u64>,
        times: Range<i64>,
    ) -> Self {
        let start = IndexPosition {
            key_hash: *key_hashes.start(),
            time_ms: times.start,
        };
        let end = IndexPosition {
            key_hash: *key_hashes.end(),
            time_ms: times.end,
        };
        Self {
            rules: rules.into_iter().collect(),
            positions: start..end,
            times,
        }
    }

    /// Returns whether nothing remains to be read.
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty() || self.times.is_empty()
    }

    /// Returns whether a fact of a selected rule at `position` is selected.
    #[inline]
    pub fn contains(&self, position: IndexPosition) -> bool {
        self.times.contains(&position.time_ms) && self.positions.contains(&position)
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
    /// The number of facts. An index may count those of one posting once.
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

/// A set of postings, sorted by [`IndexPosition`]. It is derived from the logs, so an I/O error only
/// sets [`is_damaged`](Self::is_damaged). Each argument `terms` is sorted and distinct.
pub trait EvidenceIndex: Send {
    /// Adds `posting`, whose entity and time are within their limits.
    fn insert(&mut self, posting: &Posting<'_>);

    /// Removes a non-empty range of positions from one end of the non-empty `selection`, and visits
    /// the postings in it that have one of `terms`, without their other terms, in any order and
    /// possibly twice. The range is chosen so that the work is in proportion to `page_size` postings.
    /// Returns the number of postings that were examined and not visited.
    fn read_page(
        &mut self,
        terms: &[TermId],
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(&Posting<'_>),
    ) -> u64;

    /// Returns an extent that includes the postings with one of `terms` in `times`.
    fn get_extent(&self, terms: &[TermId], times: &Range<i64>) -> Extent;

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

    /// Removes the cache page `id`, and returns whether there was one.
    fn remove_cache(&mut self, id: u32) -> bool;

    /// Appends `bytes` to the cache page `id`, which it creates if there is none. A page may survive a
    /// restart, and may come back outdated or damaged.
    fn append_cache(&mut self, id: u32, bytes: &[u8]);

    /// Returns the cache page `id`.
    fn load_cache(&self, id: u32) -> Option<Vec<u8>>;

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

/// The event, the entity and the value of one term.
type StoredTerm = (PostedEvent, CompactBytes, CompactBytes);
/// Every stored term is `Some`; `None` sorts first, and serves as a range bound.
type TermSet = BTreeSet<(IndexPosition, Option<Box<StoredTerm>>)>;

/// An index for offline evaluation and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryIndex {
    terms: BTreeMap<TermId, (Extent, TermSet)>,
    checkpoint: Option<Vec<u8>>,
    caches: BTreeMap<u32, Vec<u8>>,
}

impl EvidenceIndex for MemoryIndex {
    fn insert(&mut self, posting: &Posting<'_>) {
        for Term { id, value } in posting.terms {
            let (extent, stored) = self.terms.entry(*id).or_default();
            let term = (posting.event, posting.entity.into(), value.clone());
            if stored.insert((posting.get_position(), Some(Box::new(term)))) {
                extent.add_fact(posting.event.time_ms);
            }
        }
    }

    fn read_page(
        &mut self,
        terms: &[TermId],
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(&Posting<'_>),
    ) -> u64 {
        let mut positions = Vec::new();
        for (_, stored) in terms.iter().filter_map(|id| self.terms.get(id)) {
            let Range { start, end } = selection.positions;
            let selected =
                (stored.range((start, None)..(end, None))).map(|(position, _)| *position);
            match direction {
                Direction::Ascending => positions.extend(selected.take(page_size + 1)),
                Direction::Descending => positions.extend(selected.rev().take(page_size + 1)),
            }
        }
        positions.sort();
        let boundary = match direction {
            Direction::Ascending => positions.get(page_size).map(|last| IndexPosition {
                time_ms: last.time_ms + 1,
                ..*last
            }),
            Direction::Descending => positions.into_iter().nth_back(page_size),
        };
        let page = selection.split_page(direction, boundary);
        for (id, (_, stored)) in terms.iter().filter_map(|id| self.terms.get_key_value(id)) {
            let Range { start, end } = page.positions;
            for (position, term) in stored.range((start, None)..(end, None)) {
                if let Some((event, entity, value)) = term.as_deref()
                    && page.contains(*position)
                {
                    let value = value.clone();
                    visit(&Posting {
                        entity,
                        entity_hash: position.key_hash,
                        event: *event,
                        terms: &[Term { id: *id, value }],
                    });
                }
            }
        }
        0
    }

    fn get_extent(&self, terms: &[TermId], times: &Range<i64>) -> Extent {
        (terms.iter().filter_map(|id| Some(self.terms.get(id)?.0)))
            .filter(|extent| extent.overlaps(times))
            .fold(Extent::default(), Extent::merge)
    }

    fn commit(&mut self, checkpoint: Vec<u8>) {
        self.checkpoint = Some(checkpoint);
    }

    fn get_checkpoint(&self) -> Option<Vec<u8>> {
        self.checkpoint.clone()
    }

    fn expire(&mut self, before_ms: i64) {
        for (extent, facts) in self
            .terms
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

    fn remove_cache(&mut self, id: u32) -> bool {
        self.caches.remove(&id).is_some()
    }

    fn append_cache(&mut self, id: u32, bytes: &[u8]) {
        self.caches.entry(id).or_default().extend(bytes);
    }

    fn load_cache(&self, id: u32) -> Option<Vec<u8>> {
        self.caches.get(&id).cloned()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }

    fn get_usage(&self) -> IndexUsage {
        let fact_count: u64 = self
            .terms
            .values()
            .map(|(extent, _)| extent.fact_count)
            .sum();
        IndexUsage {
            memory_bytes: fact_count
                * size_of::<(StoredTerm, IndexPosition, IndexPosition)>() as u64,
            disk_bytes: 0,
        }
    }
}
