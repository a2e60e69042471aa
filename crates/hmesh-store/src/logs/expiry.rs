//! Deletes whole segments, after rewriting the few chunks in them that are still needed.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use hmesh_log::{Coverage, Floors, LogId};

use super::catalog::EXPIRED_PREFIX;
use super::segment::{Class, Run};
use super::store::Store;
use super::{FileId, format_file_name, get_chunk_indexes, remove_obsolete_file, widen_to_chunks};

/// Bounds the time for which one call blocks the event loop.
const MAX_SEGMENTS_PER_CALL: usize = 16;

/// The arguments of one [`hmesh_log::Storage::expire`], and the floors at that time.
pub(super) struct ExpiryLimits {
    pub before_ms: i64,
    pub evidence_before_ms: i64,
    pub floors: Floors,
}

impl ExpiryLimits {
    /// Returns the time below which the chunks of `class` have expired.
    fn get_expiry_ms(&self, class: Class) -> i64 {
        match class {
            Class::OwnEvidence | Class::Replica(_) => self.evidence_before_ms,
            Class::Decision | Class::Control | Class::Withheld => self.before_ms,
        }
    }

    /// Returns the time below which the chunks of `class` are deleted if they are in [`Floors::deletable`].
    fn get_floor_ms(&self, class: Class) -> i64 {
        self.get_expiry_ms(class).max(match class {
            Class::Replica(site) => self.floors.get_replica_ms(site),
            Class::Decision => self.floors.decision_ms,
            Class::OwnEvidence | Class::Control | Class::Withheld => i64::MIN,
        })
    }
}

impl Store {
    /// Returns the time below which the chunks that overlap `sequences` of `log` are deleted.
    fn get_limit_ms(&self, limits: &ExpiryLimits, log: LogId, sequences: &Range<u64>) -> i64 {
        let class = Class::of_log(log, limits.floors.own_node);
        let mut stored = (self.coverage).intersect(log, widen_to_chunks(log, sequences));
        match stored.all(|range| limits.floors.deletable.contains_range(log, &range)) {
            true => limits.get_floor_ms(class),
            false => limits.get_expiry_ms(class),
        }
    }

    /// Whether half of the entries of `runs` have expired or are deletable. Otherwise the deletion of their
    /// segment would rewrite the same chunks in every call.
    fn is_mostly_deletable(&self, limits: &ExpiryLimits, runs: &[Run]) -> bool {
        let (mut entry_count, mut kept) = (0, Coverage::default());
        for run in runs {
            entry_count += run.sequences.end - run.sequences.start;
            let class = Class::of_log(run.log, limits.floors.own_node);
            if run.times.newest_ms >= limits.get_expiry_ms(class) {
                let stored = self.coverage.intersect(run.log, run.sequences.clone());
                kept.extend(stored.map(|range| (run.log, range)));
            }
        }
        kept.subtract(&limits.floors.deletable);
        2 * kept.count_entries() <= entry_count
    }

    pub(super) fn expire_chunks(&mut self, limits: &ExpiryLimits) -> io::Result<()> {
        let own_node = limits.floors.own_node;
        let expired = self.memtable.iter_records().filter(|record| {
            let sequences = record.log.get_chunk_range(record.first_sequence);
            record.times.newest_ms < self.get_limit_ms(limits, record.log, &sequences)
        });
        for (log, sequences, newest_ms) in expired
            .map(|record| {
                (
                    record.log,
                    record.log.get_chunk_range(record.first_sequence),
                    record.times.newest_ms,
                )
            })
            .collect::<Vec<_>>()
        {
            self.discard_chunks(log, sequences);
            self.record_expired_time(log, newest_ms);
        }
        self.memtable.update_oldest_evidence();
        let (mut deleted_count, mut result) = (0, Ok(()));
        for id in self.catalog.segments.keys().copied().collect::<Vec<_>>() {
            let segment = &self.catalog.segments[&id];
            let (class, expiry_ms) = (segment.get_class(own_node), segment.expiry_ms);
            let before_ms = class.map_or(i64::MAX, |class| limits.get_floor_ms(class));
            let is_being_written = self
                .flush
                .as_ref()
                .is_some_and(|flush| flush.lengths.contains_key(&id));
            if is_being_written || (expiry_ms >= before_ms && class != Some(Class::Withheld)) {
                continue;
            }
            let runs = match self.catalog.read_summary(id) {
                Ok(summary) => summary.runs,
                Err(error) => {
                    result = Err(error);
                    self.catalog.list_runs(id)
                }
            };
            let is_removed = |run: &Run| {
                self.coverage
                    .intersect(run.log, run.sequences.clone())
                    .next()
                    .is_none()
            };
            let has_expired = class.is_none_or(|class| expiry_ms < limits.get_expiry_ms(class));
            if has_expired
                || expiry_ms < before_ms && self.is_mostly_deletable(limits, &runs)
                || runs.iter().all(is_removed)
            {
                match self.delete_segment(id, &runs, limits) {
                    Ok(is_deleted) => deleted_count += usize::from(is_deleted),
                    Err(error) => result = Err(error),
                }
                if deleted_count == MAX_SEGMENTS_PER_CALL {
                    break;
                }
            }
        }
        if self.flush.is_none() {
            let needed = self.memtable.tombstones.iter().filter(|(log, sequences)| {
                self.catalog
                    .find_chunks(*log, get_chunk_indexes(*log, sequences))
                    .next()
                    .is_some()
            });
            self.memtable.tombstones = needed.collect();
        }
        result
    }

    fn record_expired_time(&mut self, log: LogId, time_ms: i64) {
        let newest_ms = &mut self.discarded.newest_evidence_ms;
        *newest_ms = (*newest_ms).max(log.stream.is_evidence().then_some(time_ms));
        let newest_ms = &mut self.discarded.newest_verdict_ms;
        *newest_ms = (*newest_ms).max(log.stream.is_verdict().then_some(time_ms));
    }

    fn discard_chunks(&mut self, log: LogId, sequences: Range<u64>) {
        self.discarded.expired.extend(
            self.coverage
                .intersect(log, sequences.clone())
                .map(|stored| (log, stored)),
        );
        self.remove_chunks(log, sequences);
    }

    /// Returns false if the segment stays, because a full disk has no room for its unexpired chunks.
    fn delete_segment(
        &mut self,
        id: FileId,
        runs: &[Run],
        limits: &ExpiryLimits,
    ) -> io::Result<bool> {
        let mut expired: Coverage = runs
            .iter()
            .map(|run| (run.log, widen_to_chunks(run.log, &run.sequences)))
            .collect();
        let is_disk_full = self.sync_error == Some(io::ErrorKind::StorageFull);
        let (mut unexpired, mut expired_times) = (Vec::new(), Vec::new());
        for run in runs {
            let before_ms = self.get_limit_ms(limits, run.log, &run.sequences);
            if run.times.newest_ms < before_ms {
                expired_times.push((run.log, run.times.newest_ms));
            }
            for index in self.find_unexpired_candidates(id, run, before_ms) {
                if let Some(record) = self.try_read_chunk((run.log, index))? {
                    let sequences = run.log.get_chunk_sequences(index);
                    if record.times.newest_ms < self.get_limit_ms(limits, run.log, &sequences) {
                        expired_times.push((run.log, record.times.newest_ms));
                        continue;
                    }
                    if is_disk_full {
                        return Ok(false);
                    }
                    self.cache_certificate(run.log)?;
                    expired.remove(run.log, record.log.get_chunk_range(record.first_sequence));
                    unexpired.push(record);
                }
            }
        }
        // A log that was continued during a read error may have its certificate only here.
        for run in runs {
            if !self.catalog.has_other_certificate(run.log, id)
                && let Some(last) = self.coverage.get_last_range(run.log)
                && !expired.contains_range(run.log, &(last.end - 1..last.end))
                && !is_disk_full
                && let Some(record) =
                    self.try_read_chunk((run.log, run.log.get_chunk_index(last.end - 1)))?
            {
                self.cache_certificate(run.log)?;
                unexpired.push(record);
            }
        }
        for record in unexpired {
            self.insert_record(record);
        }
        for (log, sequences) in expired.iter() {
            self.discard_chunks(log, sequences);
        }
        for (log, time_ms) in expired_times {
            self.record_expired_time(log, time_ms);
        }
        let mut name = self.catalog.remove_segment(id);
        // The manifest that omits the segment cannot be written until space is freed.
        if let Some(name) = name.as_mut().filter(|_| is_disk_full) {
            let file_system = &*self.catalog.file_system;
            remove_obsolete_file(file_system, name);
            *name = format_file_name(EXPIRED_PREFIX, id);
            // Without this file, a restart only reports the segment as missing.
            _ = file_system.create_file(name);
        }
        self.wal.request_rotation(name);
        Ok(true)
    }

    /// Returns the chunks of `run` that are dated ahead, or were continued or replaced elsewhere.
    fn find_unexpired_candidates(&self, id: FileId, run: &Run, before_ms: i64) -> BTreeSet<u64> {
        let indexes = get_chunk_indexes(run.log, &run.sequences);
        if run.times.newest_ms >= before_ms {
            return indexes.collect();
        }
        let in_newer_segments = self
            .catalog
            .find_chunks(run.log, indexes.clone())
            .filter(|(segment, _)| *segment > id);
        in_newer_segments
            .flat_map(|(_, indexes)| indexes)
            .chain(self.memtable.find_chunks(run.log, indexes))
            .collect()
    }
}
