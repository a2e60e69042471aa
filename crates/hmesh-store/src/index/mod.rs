//! The evidence index on disk: a log-structured merge tree of postings for each day, sorted by entity
//! hash and time.
//!
//! A partition is the leading bits of the entity hash, so an entity and a partition are both range reads.
//!
//! # Files
//!
//! - `PREFIX-NUMBER.run`: an immutable sorted run of one day ([`run`], [`block`], [`policy`]).
//! - `PREFIX-NUMBER.cache`: a page of the engine's saved records. Its checkpoint has their checksums.
//! - `PREFIX-manifest`: the format version, the runs, the dictionaries and the checkpoint ([`manifest`]).
//!
//! # Invariants
//!
//! - A manifest gets its final name only after its runs are synced, and they are removed only after
//!   a later manifest is durable.
//! - Checksums form a tree from the manifest down to each block, and every read checks them.
//! - The index is derived from the logs. If it cannot be opened it starts empty, without a
//!   checkpoint. A failed read or sync marks it as damaged. A failed write is retried.

mod block;
mod codec;
mod cursor;
mod dictionary;
mod filter;
mod manifest;
mod memtable;
mod merge;
mod policy;
mod run;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use codec::Codec;
use hmesh_correlate::{Direction, EvidenceIndex, Extent, IndexUsage, Posting, Selection, TermId};
use hmesh_log::IndexName;
use manifest::Commit;
use memtable::Memtable;
use merge::{Merge, MergeError};
use policy::{DayTable, MergePolicy, get_day, sum_lengths};
use run::{IndexRun, RunWriter};

use crate::{FileSystem, SyncHandle};

/// The start of the name of every index file.
pub(crate) const INDEX_PREFIX: &str = "index-";
pub(crate) const RING_INDEX_PREFIX: &str = "index-ring-";
const CACHE_SUFFIX: &str = ".cache";
/// 2 MB of postings, which take about 3 ms to sort and write.
pub(crate) const MEMTABLE_FACTS: usize = 1 << 15;
/// While writes fail, the memtable grows to this many times its usual size.
const MAX_MEMTABLE_OVERFLOW: usize = 16;
/// A memtable is also flushed when its postings have this many bytes for each of its capacity.
const MEMTABLE_BYTES_PER_POSTING: usize = 128;
/// While merges are overdue, because the caller does not keep up, a flush runs up to this many slices.
const MAX_SLICES_PER_FLUSH: usize = 16;
/// A merge interrupts one that is this many times as long.
const INTERRUPTION_RATIO: u64 = 4;

/// An [`EvidenceIndex`] in files.
pub struct DiskIndex {
    files: Files,
    pub(crate) memtable_capacity: usize,
    pub(crate) max_merge_bytes: u64,
    state: IndexState,
}

/// The files of one index.
struct Files {
    file_system: Arc<dyn FileSystem>,
    prefix: String,
    next_run_number: u64,
    /// The syncs whose results have not been seen.
    syncs: Vec<SyncHandle>,
}

#[derive(Default)]
struct IndexState {
    codec: Codec,
    memtable: Memtable,
    runs: Vec<IndexRun>,
    /// The number of flushes that have failed in a row.
    failed_flush_count: usize,
    days: DayTable,
    /// Each has interrupted the one before it.
    merges: Vec<Merge>,
    is_merge_due: bool,
    expiry_ms: Option<i64>,
    checkpoint: Option<Vec<u8>>,
    commit: Option<Commit>,
    /// The runs of the durable manifest.
    durable_runs: BTreeSet<String>,
    is_damaged: bool,
}

impl Files {
    fn get_name(&self, suffix: &str) -> String {
        format!("{}{suffix}", self.prefix)
    }

    fn get_cache_name(&self, id: u32) -> String {
        self.get_name(&format!("{id:08x}{CACHE_SUFFIX}"))
    }

    fn start_sync(&mut self, names: &[String]) {
        self.syncs.push(self.file_system.start_sync(names));
    }
}

fn build_corruption_error() -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        "invalid checksum, encoding or format version",
    )
}

impl DiskIndex {
    /// Opens the index `name`, or starts an empty one if it is missing or unreadable.
    pub fn open(file_system: Arc<dyn FileSystem>, name: IndexName) -> Self {
        let prefix = match name {
            IndexName::Site(site) => format!("{INDEX_PREFIX}{:08x}-", site.0),
            IndexName::Summaries => format!("{INDEX_PREFIX}summaries-"),
            IndexName::Ring => RING_INDEX_PREFIX.to_owned(),
        };
        let files = Files {
            file_system,
            prefix,
            next_run_number: 0,
            syncs: Vec::new(),
        };
        let mut index = Self {
            files,
            memtable_capacity: MEMTABLE_FACTS,
            max_merge_bytes: u64::MAX,
            state: IndexState::default(),
        };
        if let Err(error) = index.load_manifest() {
            index.log_error("cannot be opened, and starts empty", &error);
            index.state = IndexState::default();
        }
        index.remove_unused_files();
        index
    }

    fn log_error(&self, consequence: &str, error: &io::Error) {
        tracing::warn!(
            "the evidence index {}* {consequence}: {error}",
            self.files.prefix
        );
    }

    fn mark_damaged(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.state.is_damaged, true) {
            self.log_error("is damaged", error);
        }
    }

    fn remove_unused_files(&self) {
        let (state, file_system) = (&self.state, &self.files.file_system);
        let is_used = |name: &String| {
            state.runs.iter().any(|run| run.name == *name)
                || (state.merges.iter()).any(|merge| merge.get_output_name() == name)
                || self.is_committed_file(name)
                || state.checkpoint.is_some() && name.ends_with(CACHE_SUFFIX)
        };
        let result = file_system
            .list_files(&self.files.prefix)
            .and_then(|names| {
                names
                    .iter()
                    .filter(|name| !is_used(name))
                    .try_for_each(|name| file_system.remove_file(name))
            });
        if let Err(error) = result {
            self.log_error("cannot remove a file", &error);
        }
    }

    /// Writes the memtable as one run for each of its days.
    fn write_memtable(&mut self) -> io::Result<Vec<IndexRun>> {
        let IndexState { memtable, days, .. } = &mut self.state;
        let order = memtable.sort_postings();
        let mut orders = BTreeMap::<i64, Vec<u32>>::new();
        if get_day(memtable.extent.oldest_ms) == get_day(memtable.extent.newest_ms) {
            orders.insert(days.assign_day(memtable.extent.oldest_ms), order);
        } else {
            for index in order {
                let day = days.assign_day(memtable.get_time_ms(index));
                orders.entry(day).or_default().push(index);
            }
        }
        let mut runs = Vec::new();
        for (day, order) in orders {
            if order.len() >= memtable.count_postings() / 32 {
                days.record_write(day);
            }
            let times_ms = order.iter().map(|&index| memtable.get_time_ms(index));
            let mut writer =
                RunWriter::create(&mut self.files, day, times_ms.fold(i64::MAX, i64::min))?;
            for index in order {
                writer.push_posting(&memtable.get_posting(index));
                if writer.is_buffer_full() {
                    writer.write_buffer(&mut self.files)?;
                }
            }
            runs.push(writer.finish(&mut self.files)?);
        }
        Ok(runs)
    }

    fn flush_memtable(&mut self) -> io::Result<()> {
        self.state.days.start_flush(&self.state.runs);
        if self.state.memtable.count_postings() > 0 {
            let runs = (self.write_memtable()).inspect_err(|_| self.remove_unused_files())?;
            self.state.runs.extend(runs);
            self.schedule_merge();
        }
        // Without postings, this frees the capacity that a backlog has left.
        self.state.memtable.clear();
        self.state.failed_flush_count = 0;
        Ok(())
    }

    fn schedule_merge(&mut self) {
        let policy = (self.state).get_merge_policy(self.memtable_capacity, self.max_merge_bytes);
        self.state.is_merge_due = policy.choose_inputs().is_some();
    }

    fn continue_merge(&mut self) -> Result<(), MergeError> {
        let state = &mut self.state;
        if std::mem::take(&mut state.is_merge_due) {
            let policy = state.get_merge_policy(self.memtable_capacity, self.max_merge_bytes);
            let max_bytes = (state.merges.last())
                .map_or(u64::MAX, |merge| merge.input_bytes / INTERRUPTION_RATIO);
            if let Some(inputs) = policy
                .choose_inputs()
                .filter(|inputs| sum_lengths(inputs) <= max_bytes)
            {
                let merge = Merge::start(&mut self.files, &inputs, policy.expiry_ms)?;
                state.merges.push(merge);
            }
        }
        let Some(mut merge) = state.merges.pop() else {
            return Ok(());
        };
        if merge.copy_postings(&mut self.files, 2 * self.memtable_capacity)? {
            merge.replace_inputs(&mut self.files, &mut state.runs)?;
            self.schedule_merge();
            self.remove_unused_files();
        } else {
            state.merges.push(merge);
        }
        Ok(())
    }

    fn try_read_page(
        &mut self,
        terms: &[TermId],
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(&Posting<'_>),
    ) -> io::Result<u64> {
        let (state, file_system) = (&mut self.state, &*self.files.file_system);
        let mut decoder = state.codec.create_decoder(terms, visit);
        let shape_mask = decoder.shape_mask;
        let mut runs = Vec::from_iter(
            (state.runs.iter_mut()).filter(|run| run.may_match(selection, shape_mask)),
        );
        let total_count: u64 = runs.iter().map(|run| run.extent.fact_count).sum();
        let is_single_entity =
            selection.positions.start.key_hash == selection.positions.end.key_hash;
        // The first runs that limit the page spare the lookups in the others.
        match direction {
            _ if !is_single_entity => runs.sort_by_key(|run| Reverse(run.extent.fact_count)),
            Direction::Ascending => runs.sort_by_key(|run| run.extent.oldest_ms),
            Direction::Descending => runs.sort_by_key(|run| Reverse(run.extent.newest_ms)),
        }
        let (mut boundary, mut page) = (None, selection.clone());
        for run in &mut runs {
            // A page of one entity comes from few runs, as runs follow each other in time. A page of
            // many entities comes from all of them.
            let share = match is_single_entity {
                true => 1.0,
                false => run.extent.fact_count as f64 / total_count as f64,
            };
            let posting_count = (page_size as f64 * share) as usize;
            if run.extent.overlaps(&page.times)
                && let Some(closer) =
                    run.find_boundary(file_system, &page, shape_mask, direction, posting_count)?
            {
                boundary = Some(closer);
                page = page.split_page(direction, boundary);
                if is_single_entity {
                    page.times = page.positions.start.time_ms.max(page.times.start)
                        ..page.positions.end.time_ms.min(page.times.end);
                }
            }
        }
        selection.split_page(direction, boundary);
        for run in runs
            .into_iter()
            .filter(|run| run.extent.overlaps(&page.times))
        {
            run.read_postings(file_system, &page, &mut decoder)?;
        }
        (state.memtable.read_postings(&page, &mut decoder)).ok_or_else(build_corruption_error)?;
        Ok(decoder.skipped_count)
    }
}

impl IndexState {
    fn get_merge_policy(&self, memtable_capacity: usize, max_merge_bytes: u64) -> MergePolicy<'_> {
        let is_free = |run: &&IndexRun| !self.merges.iter().any(|merge| merge.has_input(run));
        MergePolicy {
            memtable_capacity,
            max_merge_bytes,
            expiry_ms: self.expiry_ms.unwrap_or(i64::MIN),
            days: &self.days,
            runs: self.runs.iter().filter(is_free).collect(),
        }
    }
}

impl EvidenceIndex for DiskIndex {
    fn insert(&mut self, posting: &Posting<'_>) {
        let state = &mut self.state;
        if state.is_damaged {
            return;
        }
        state.memtable.insert(&mut state.codec, posting);
        let size = (state.memtable.count_postings())
            .max(state.memtable.get_length() / MEMTABLE_BYTES_PER_POSTING);
        if size < self.memtable_capacity * (1 + state.failed_flush_count) {
            return;
        }
        if let Err(error) = self.flush_memtable() {
            self.state.failed_flush_count += 1;
            if self.state.failed_flush_count >= MAX_MEMTABLE_OVERFLOW {
                self.mark_damaged(&error);
            }
        }
        let policy = (self.state).get_merge_policy(self.memtable_capacity, self.max_merge_bytes);
        for _ in 0..policy.count_overdue_runs().min(MAX_SLICES_PER_FLUSH) {
            self.run_work();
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
        let result = self.try_read_page(terms, selection, direction, page_size, visit);
        result.unwrap_or_else(|error| {
            selection.split_page(direction, None);
            self.mark_damaged(&error);
            0
        })
    }

    fn get_extent(&self, terms: &[TermId], times: &Range<i64>) -> Extent {
        let shape_numbers = self.state.codec.select_shapes(terms);
        let runs = (self.state.runs.iter()).filter(|run| run.extent.overlaps(times));
        (runs.map(|run| &run.shape_extents))
            .chain([&self.state.memtable.shape_extents])
            .map(|extents| extents.select(&shape_numbers, times))
            .fold(Extent::default(), Extent::merge)
    }

    fn commit(&mut self, checkpoint: Vec<u8>) {
        self.poll_syncs();
        // This also retries a merge whose write failed.
        self.schedule_merge();
        if self.state.commit.is_none()
            && !self.state.is_damaged
            && let Err(error) = self.start_commit(checkpoint)
        {
            self.log_error("cannot be committed", &error);
            self.remove_unused_files();
        }
    }

    fn get_checkpoint(&self) -> Option<Vec<u8>> {
        self.state.checkpoint.clone()
    }

    fn expire(&mut self, before_ms: i64) {
        let state = &mut self.state;
        let expired =
            Vec::from_iter((state.runs).extract_if(.., |run| run.extent.newest_ms < before_ms));
        (state.merges).retain(|merge| !expired.iter().any(|run| merge.has_input(run)));
        state.expiry_ms = Some(before_ms);
        let extents = state.runs.iter().map(|run| run.extent);
        (state.codec).expire(extents.fold(state.memtable.extent, Extent::merge).oldest_ms);
        self.schedule_merge();
        if !expired.is_empty() {
            self.remove_unused_files();
        }
    }

    fn clear(&mut self) {
        self.state = IndexState::default();
        self.files.syncs.clear();
        self.remove_unused_files();
    }

    fn get_usage(&self) -> IndexUsage {
        let state = &self.state;
        let run_bytes: usize = state.runs.iter().map(IndexRun::get_memory_bytes).sum();
        IndexUsage {
            memory_bytes: (run_bytes
                + state.memtable.get_memory_bytes()
                + state.codec.get_memory_bytes()) as u64,
            disk_bytes: state.runs.iter().map(IndexRun::get_length).sum(),
        }
    }

    fn remove_cache(&mut self, id: u32) -> bool {
        let name = self.files.get_cache_name(id);
        self.files.file_system.remove_file(&name).is_ok()
    }

    fn append_cache(&mut self, id: u32, bytes: &[u8]) {
        let (file_system, name) = (&self.files.file_system, self.files.get_cache_name(id));
        // Errors cost only a rebuild: a file with other content fails the engine's checksum.
        if file_system.get_length(&name).is_ok() || file_system.create_file(&name).is_ok() {
            let _ = file_system.append(&name, bytes);
            file_system.start_sync(&[name]);
        }
    }

    fn load_cache(&self, id: u32) -> Option<Vec<u8>> {
        self.files
            .file_system
            .read_file(&self.files.get_cache_name(id))
            .ok()
    }

    fn is_damaged(&self) -> bool {
        self.state.is_damaged
    }

    fn has_work(&self) -> bool {
        let has_sync_result = self
            .files
            .syncs
            .first()
            .is_some_and(|sync| sync.get_result().is_some());
        !self.state.is_damaged
            && (has_sync_result || !self.state.merges.is_empty() || self.state.is_merge_due)
    }

    fn run_work(&mut self) {
        self.poll_syncs();
        match self.continue_merge() {
            Ok(()) => return,
            Err(MergeError::Read(error)) => self.mark_damaged(&error),
            Err(MergeError::Write(error)) => self.log_error("cannot merge its runs", &error),
        }
        self.remove_unused_files();
    }
}
