//! The second filter on the insert path: what is known about episodes that the bounds permit.

use std::collections::{BTreeMap, BTreeSet};

use super::partial::Partial;
use super::shortfall::Shortfall;
use crate::Source;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum WatchStatus {
    /// Not known to exist, or handed to the caller.
    #[default]
    Idle,
    /// In the engine's queue of candidates.
    Queued,
    /// In the engine's queue of background searches.
    Searching,
}

/// The search over visible facts only, which is valid while the same facts are hidden.
#[derive(Debug, Default)]
pub(super) struct MaskedPartial {
    pub partial: Partial,
    pub hidden: HiddenSources,
}

const MAX_LISTED_SOURCES: usize = 1024;

/// The sources that a search skipped: all of them up to a limit, and a sample of the rest.
#[derive(Debug, Default)]
pub(super) struct HiddenSources {
    listed: BTreeSet<Source>,
    /// The first and the last other source of each node and log.
    extremes: BTreeMap<(u64, u64), [Source; 2]>,
}

impl HiddenSources {
    pub fn insert(&mut self, source: Source) {
        if self.listed.len() < MAX_LISTED_SOURCES {
            self.listed.insert(source);
        } else {
            let [first, last] = self
                .extremes
                .entry((source.node, source.log))
                .or_insert([source; 2]);
            (*first, *last) = (source.min(*first), source.max(*last));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Source> {
        self.listed.iter().chain(self.extremes.values().flatten())
    }

    fn get_heap_bytes(&self) -> usize {
        (self.listed.len() + 2 * self.extremes.len()) * 2 * size_of::<Source>()
    }
}

#[derive(Debug, Default)]
pub(super) struct Partials {
    pub unmasked: Partial,
    pub masked: Option<Box<MaskedPartial>>,
    /// The engine's insert count at the last search.
    pub last_use: u64,
}

impl Partials {
    pub fn get_memory_bytes(&self) -> usize {
        let masked_bytes = self.masked.as_ref().map_or(0, |masked| {
            size_of::<MaskedPartial>()
                + masked.partial.get_heap_bytes()
                + masked.hidden.get_heap_bytes()
        });
        size_of::<Self>() + self.unmasked.get_heap_bytes() + masked_bytes
    }
}

/// The state of one episode. Losing a watch that is in no queue only costs another candidate.
#[derive(Debug)]
pub(super) struct Watch {
    /// The slot of its rule.
    pub slot: usize,
    pub window: i64,
    pub status: WatchStatus,
    pub shortfall: Shortfall,
    /// The work, in facts read, of the search in progress, or of the last one if that found no episode.
    pub read_count: u64,
    /// The earliest time inserted that `partials` has not been told about.
    pub earliest_insert_ms: Option<i64>,
    /// The earliest time at which the episode may have arisen since it was last handed to the caller.
    pub changed_ms: i64,
    pub partials: Option<Box<Partials>>,
    /// The engine's insert count at the last use.
    pub last_use: u64,
}

impl Watch {
    pub fn new(slot: usize, window: i64) -> Self {
        Self {
            slot,
            window,
            status: WatchStatus::Idle,
            shortfall: Shortfall::default(),
            read_count: 0,
            earliest_insert_ms: None,
            changed_ms: i64::MAX,
            partials: None,
            last_use: 0,
        }
    }

    pub fn record_change(&mut self, time_ms: i64) {
        self.earliest_insert_ms = Some(self.earliest_insert_ms.unwrap_or(time_ms).min(time_ms));
        self.changed_ms = self.changed_ms.min(time_ms);
    }

    pub fn is_in_queue(&self) -> bool {
        self.status != WatchStatus::Idle
    }

    /// Returns whether the episode may exist, and is in no queue.
    pub fn is_due(&self) -> bool {
        !self.is_in_queue() && self.shortfall.is_met()
    }

    /// Forgets the results of all searches.
    pub fn reset_search(&mut self) {
        self.shortfall = Shortfall::default();
        self.partials = None;
    }
}
