//! The second filter on the insert path: what is known about episodes that the bounds permit.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use rustc_hash::FxBuildHasher;

use super::partial::{Partial, Shortfall};
use crate::{Key, Source};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Status {
    /// Not known to exist.
    #[default]
    Idle,
    /// In the engine's queue of candidates.
    Queued,
    /// In the engine's queue of background searches.
    Searching,
    /// Handed to the caller, and neither refuted nor decided.
    Open,
    Decided,
}

/// The search over visible facts only, which is valid while the same facts are hidden.
#[derive(Debug, Default)]
pub(super) struct MaskedPartial {
    pub partial: Partial,
    /// The first and the last hidden source of each node and log.
    pub hidden: BTreeMap<(u64, u64), [Source; 2]>,
}

#[derive(Debug, Default)]
pub(super) struct Partials {
    pub unmasked: Partial,
    pub masked: Option<Box<MaskedPartial>>,
}

impl Partials {
    pub fn get_memory_bytes(&self) -> usize {
        let masked_bytes = self.masked.as_ref().map_or(0, |masked| {
            size_of::<MaskedPartial>()
                + masked.partial.get_heap_bytes()
                + masked.hidden.len() * size_of::<[Source; 4]>()
        });
        size_of::<Self>() + self.unmasked.get_heap_bytes() + masked_bytes
    }
}

/// The state of one episode.
#[derive(Debug, Default)]
pub(super) struct Watch {
    pub window: i64,
    pub status: Status,
    pub shortfall: Shortfall,
    /// The earliest time inserted that `partials` has not been told about.
    pub earliest_insert_ms: Option<i64>,
    pub partials: Option<Box<Partials>>,
    /// The engine's insert count at the last use.
    pub last_use: u64,
}

impl Watch {
    pub fn record_insert(&mut self, time_ms: i64, units: u128, node: u64) {
        self.earliest_insert_ms = Some(self.earliest_insert_ms.unwrap_or(time_ms).min(time_ms));
        self.shortfall.units = self.shortfall.units.saturating_sub(units);
        self.shortfall
            .sole_source
            .take_if(|sole_source| *sole_source != node);
    }

    /// Returns whether the episode may exist, and is neither decided nor in a queue.
    pub fn is_due(&self) -> bool {
        matches!(self.status, Status::Idle | Status::Open)
            && self.shortfall.units == 0
            && self.shortfall.sole_source.is_none()
    }

    /// Forgets the results of all searches.
    pub fn reset_search(&mut self) {
        self.shortfall = Shortfall::default();
        self.partials = None;
    }

    /// Returns the size including an equal share of the table.
    pub fn get_memory_bytes(&self) -> usize {
        WATCH_BYTES
            + self
                .partials
                .as_ref()
                .map_or(0, |partials| partials.get_memory_bytes())
    }
}

const WATCH_BYTES: usize = size_of::<Watch>() + 2 * size_of::<(Key, Vec<Watch>)>();

/// All watches. Losing one that is in no queue only costs another candidate.
#[derive(Default)]
pub(super) struct WatchTable {
    /// Each key's watches are sorted by window.
    watches: HashMap<Key, Vec<Watch>, FxBuildHasher>,
    /// The size after the last call of `retain`.
    pub retained_bytes: usize,
    /// The bytes allocated since.
    pub allocated_bytes: usize,
}

impl WatchTable {
    /// Returns the existing watches of `key`.
    #[inline]
    pub fn get_watches(&mut self, key: &Key) -> &mut [Watch] {
        self.watches.get_mut(key).map_or(&mut [], |watches| watches)
    }

    pub fn get_or_create(&mut self, key: &Key, window: i64, clock: u64) -> &mut Watch {
        let watches = self.watches.entry(key.clone()).or_default();
        let index = watches
            .binary_search_by_key(&window, |watch| watch.window)
            .unwrap_or_else(|index| {
                self.allocated_bytes += WATCH_BYTES;
                watches.reserve_exact(1);
                watches.insert(
                    index,
                    Watch {
                        window,
                        ..Watch::default()
                    },
                );
                index
            });
        watches[index].last_use = clock;
        &mut watches[index]
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Watch)> {
        self.watches
            .iter()
            .flat_map(|(key, watches)| watches.iter().map(move |watch| (key, watch)))
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&Key, &mut Watch) -> bool) {
        self.watches.retain(|key, watches| {
            watches.retain_mut(|watch| is_kept(key, watch));
            watches.shrink_to_fit();
            !watches.is_empty()
        });
        self.watches.shrink_to(2 * self.watches.len());
        self.retained_bytes = self.iter().map(|(_, watch)| watch.get_memory_bytes()).sum();
        self.allocated_bytes = 0;
    }

    pub fn remove(&mut self, key: &Key, window: i64) {
        if let Some(watches) = self.watches.get_mut(key) {
            watches.retain(|watch| watch.window != window);
            if watches.is_empty() {
                self.watches.remove(key);
            }
        }
    }
}

/// Returns the part of one key's `watches` that lies in `windows`.
#[inline]
pub(super) fn select_windows<'a>(
    watches: &'a mut [Watch],
    windows: &RangeInclusive<i64>,
) -> &'a mut [Watch] {
    let start = watches.partition_point(|watch| watch.window < *windows.start());
    let end = watches.partition_point(|watch| watch.window <= *windows.end());
    &mut watches[start..end]
}
