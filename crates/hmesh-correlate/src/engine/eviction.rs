//! Keeps the records and the cached searches within their memory budgets. No call visits all records.

use std::cmp::Reverse;

use super::Engine;
use super::record::{Record, edit_slice};
use crate::hash_entity;

/// A watch of a past window, or a cached search, is dropped after this many inserts without a use:
/// five minutes in a 250-node site.
const MAX_IDLE_INSERTS: u64 = 1 << 20;
/// One record is cleaned for this many inserted facts.
const INSERTS_PER_CLEANUP: u64 = 64;
/// Inserts can create records faster than they clean them, so each expiry cleans up to this many more.
const CLEANUPS_PER_EXPIRY: usize = 1 << 15;
/// An eviction removes the least valuable of this many adjacent records.
const EVICTION_SAMPLE_SIZE: usize = 8;
/// One call ends after this many samples in which every record has a queued candidate.
const MAX_FAILED_EVICTIONS: usize = 16;
/// By default, a sketch is large from 256 KiB on.
const RECORD_BYTES_PER_LARGE_SKETCH_BYTE: usize = 512;

/// The positions of the two cyclic passes over the records.
#[derive(Default)]
pub(super) struct EvictionState {
    eviction_index: usize,
    cleanup_index: usize,
    /// The engine's insert count up to which records have been cleaned.
    cleaned_count: u64,
}

/// A record near a threshold stays longer, because its key is the likeliest to need an exact count.
fn compute_eviction_rank(record: &Record, insert_count: u64) -> u32 {
    (insert_count as u32).wrapping_sub(record.last_use) / (1 + u32::from(record.strength).pow(2))
}

impl Engine {
    #[inline]
    pub(super) fn enforce_budgets(&mut self) {
        while self.eviction.cleaned_count + INSERTS_PER_CLEANUP <= self.statistics.inserted_facts {
            self.eviction.cleaned_count += INSERTS_PER_CLEANUP;
            self.clean_next_record();
        }
        let mut failure_count = 0;
        while self.entities.get_memory_bytes() > self.limits.record_bytes
            && failure_count < MAX_FAILED_EVICTIONS
        {
            failure_count += usize::from(self.evict_record().is_none());
        }
        if self.added_partial_bytes > self.limits.partial_bytes / 4 {
            self.evict_partials();
        }
    }

    /// Returns `None` if no record of the sample may be evicted.
    fn evict_record(&mut self) -> Option<()> {
        let record_count = self.entities.count_records();
        let start = Some(self.eviction.eviction_index).filter(|index| *index < record_count);
        let start = start.unwrap_or(0);
        self.eviction.eviction_index = start + EVICTION_SAMPLE_SIZE;
        let insert_count = self.statistics.inserted_facts;
        let (index, _) = (start..record_count.min(start + EVICTION_SAMPLE_SIZE))
            .map(|index| (index, self.entities.get_entry(index).1))
            .filter(|(_, record)| !record.watches.iter().any(|watch| watch.is_in_queue()))
            .max_by_key(|(_, record)| compute_eviction_rank(record, insert_count))?;
        let (entity, record) = self.entities.remove_record(index);
        if !self.is_index_only {
            let (entity_hash, newest_ms) = (hash_entity(&entity), record.activity.newest_ms);
            for cell in &record.cells {
                self.bounds[cell.get_slot()].add_evicted_cell(
                    entity_hash,
                    cell,
                    newest_ms,
                    self.limits.record_bytes / RECORD_BYTES_PER_LARGE_SKETCH_BYTE,
                );
            }
        }
        Some(())
    }

    pub(super) fn clean_expired_records(&mut self) {
        for _ in 0..self.entities.count_records().min(CLEANUPS_PER_EXPIRY) {
            self.clean_next_record();
        }
    }

    /// Drops the expired cells and the unused watches of one record, and the record if that empties it.
    fn clean_next_record(&mut self) -> Option<()> {
        let last_index = self.entities.count_records().checked_sub(1)?;
        let index = (self.eviction.cleanup_index.wrapping_sub(1)).min(last_index);
        self.eviction.cleanup_index = index;
        let (table, expiry_ms) = (&self.bounds, self.expiry_ms);
        let idle_before = (self.statistics.inserted_facts).saturating_sub(MAX_IDLE_INSERTS);
        let is_empty = self.entities.update_record(index, |record| {
            edit_slice(&mut record.cells, |cells| {
                cells.retain(|cell| {
                    let bounds = &table[cell.get_slot()];
                    let end_ms = match cell.get_channel() {
                        Some(_) => bounds.layout.get_slice_end_ms(cell.slice),
                        None => (cell.get_last_window() + 1) * bounds.rule.timespan_ms(),
                    };
                    end_ms >= expiry_ms
                })
            });
            edit_slice(&mut record.watches, |watches| {
                watches.retain_mut(|watch| {
                    let bounds = &table[watch.slot];
                    let is_expired = watch.window < expiry_ms.div_euclid(bounds.rule.timespan_ms());
                    if watch.is_in_queue() || (watch.last_use >= idle_before && !is_expired) {
                        return true;
                    }
                    watch.partials = None;
                    // A key of a 7-day window may be silent for hours, and a search reads all its history.
                    watch.window >= bounds.newest_ms.div_euclid(bounds.rule.timespan_ms())
                })
            });
            record.cells.is_empty() && record.watches.is_empty()
        });
        if is_empty {
            self.entities.remove_record(index);
        }
        Some(())
    }

    /// Drops the least recently used partials. The rest of a watch is small, and prevents most searches.
    fn evict_partials(&mut self) {
        let mut usage = Vec::new();
        for episode in std::mem::take(&mut self.cached_episodes) {
            if let Some(partials) =
                (self.find_watch(&episode)).and_then(|watch| watch.partials.as_ref())
            {
                usage.push((
                    Reverse(partials.last_use),
                    partials.get_memory_bytes(),
                    episode,
                ));
            }
        }
        usage.sort_unstable();
        (self.kept_partial_bytes, self.added_partial_bytes) = (0, 0);
        for (_, bytes, episode) in usage {
            let is_over_budget = self.kept_partial_bytes + bytes > self.limits.partial_bytes;
            match self.find_watch(&episode) {
                Some(watch) if is_over_budget && !watch.is_in_queue() => watch.partials = None,
                _ => {
                    self.kept_partial_bytes += bytes;
                    self.cached_episodes.insert(episode);
                }
            }
        }
    }
}
