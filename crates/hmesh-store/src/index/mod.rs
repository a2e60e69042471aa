//! The evidence index on disk: a log-structured merge tree sorted by rule, key hash and time.
//!
//! A partition is the leading bits of the key hash, so a key and a partition are both range reads.
//!
//! # Files
//!
//! - `PREFIX-NUMBER.run`: an immutable sorted run ([`run`], [`block`]).
//! - `PREFIX-NUMBER.spill`: evicted cache entries of the running process ([`spill`]).
//! - `PREFIX-RULE.cache`: a rule's saved bounds. The engine's checkpoint has their checksum.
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
mod manifest;
mod memtable;
mod merge;
mod run;
mod spill;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use codec::Codec;
use hmesh_correlate::{
    Direction, EvidenceIndex, Extent, Fact, IndexUsage, IndexedRule, RuleId, Selection,
};
use hmesh_log::IndexName;
use manifest::Commit;
use memtable::FactMemtable;
use merge::{Merge, MergeError, MergePolicy};
use run::{IndexRun, RunWriter};
use spill::SpillFiles;

use crate::{FileSystem, SyncHandle};

/// The start of the name of every index file.
pub(crate) const INDEX_PREFIX: &str = "index-";
pub(crate) const RING_INDEX_PREFIX: &str = "index-ring-";
const CACHE_SUFFIX: &str = ".cache";
/// 1.5 MB of facts, which take about 3 ms to sort and write.
pub(crate) const MEMTABLE_FACTS: usize = 1 << 15;
/// While writes fail, the memtable grows to this many times its usual size.
const MAX_MEMTABLE_OVERFLOW: usize = 16;
/// Beyond this many runs that await a merge, `insert` merges, because the caller does not keep up.
const MAX_UNMERGED_RUNS: usize = 40;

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
    memtable: FactMemtable,
    runs: Vec<IndexRun>,
    merge: Option<Merge>,
    spill_files: SpillFiles,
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

    fn get_cache_name(&self, rule: RuleId) -> String {
        self.get_name(&format!("{:08x}{CACHE_SUFFIX}", rule.0))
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
        let spill_files = state.spill_files.list_used_files(&self.files);
        let is_used = |name: &String| {
            state.runs.iter().any(|run| run.name == *name)
                || state
                    .merge
                    .as_ref()
                    .is_some_and(|merge| merge.get_output_name() == name)
                || self.is_committed_file(name)
                || spill_files.contains(name)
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

    fn flush_memtable(&mut self) -> io::Result<()> {
        if self.state.memtable.get_fact_count() == 0 {
            // Frees the capacity that a backlog has left.
            self.state.memtable.clear();
            return Ok(());
        }
        let written = RunWriter::create(&mut self.files).and_then(|mut writer| {
            self.state.memtable.visit_sorted_records(|record| {
                writer.push_record(record);
                if writer.is_buffer_full() {
                    writer.write_buffer(&mut self.files)?;
                }
                Ok(())
            })?;
            writer.finish(&mut self.files)
        });
        let run = written.inspect_err(|_| self.remove_unused_files())?;
        self.state.runs.push(run);
        self.state.memtable.clear();
        self.schedule_merge();
        Ok(())
    }

    fn get_merge_policy(&self) -> MergePolicy {
        MergePolicy {
            memtable_capacity: self.memtable_capacity,
            max_merge_bytes: self.max_merge_bytes,
        }
    }

    fn schedule_merge(&mut self) {
        let expiry_ms = self.state.expiry_ms.unwrap_or(i64::MIN);
        self.state.is_merge_due = (self.get_merge_policy())
            .choose_inputs(&self.state.runs, expiry_ms)
            .is_some();
    }

    fn continue_merge(&mut self) -> Result<(), MergeError> {
        let policy = self.get_merge_policy();
        let state = &mut self.state;
        let expiry_ms = state.expiry_ms.unwrap_or(i64::MIN);
        if state.merge.is_none()
            && std::mem::take(&mut state.is_merge_due)
            && let Some(inputs) = policy.choose_inputs(&state.runs, expiry_ms)
        {
            state.merge = Some(Merge::start(&mut self.files, inputs, expiry_ms)?);
        }
        let Some(mut merge) = state.merge.take() else {
            return Ok(());
        };
        if merge.copy_records(&mut self.files, 2 * self.memtable_capacity)? {
            merge.replace_inputs(&mut self.files, &mut state.runs)?;
            self.schedule_merge();
            self.remove_unused_files();
        } else {
            state.merge = Some(merge);
        }
        Ok(())
    }

    fn try_read_page(
        &mut self,
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(u64, &Fact),
    ) -> io::Result<()> {
        let IndexState {
            runs,
            memtable,
            codec,
            ..
        } = &mut self.state;
        let file_system = &*self.files.file_system;
        let get_fact_count = |run: &IndexRun| {
            run.extents
                .select(selection.rule, &selection.times)
                .fact_count
        };
        let total_count: u64 = runs.iter().map(get_fact_count).sum();
        let is_single_key = selection.positions.start.key_hash == selection.positions.end.key_hash;
        let mut boundary = None;
        let mut page = selection.clone();
        for run in runs.iter_mut().filter(|run| get_fact_count(run) > 0) {
            // A page of one key comes from few runs, as runs follow each other in time. A page of
            // many keys comes from all of them.
            let share = if is_single_key {
                1.0
            } else {
                get_fact_count(run) as f64 / total_count as f64
            };
            if let Some(closer) = run.find_boundary(
                file_system,
                &page,
                direction,
                (page_size as f64 * share) as usize,
            )? {
                boundary = Some(closer);
                page = page.split_page(direction, boundary);
                if is_single_key {
                    page.times = page.positions.start.time_ms.max(page.times.start)
                        ..page.positions.end.time_ms.min(page.times.end);
                }
            }
        }
        selection.split_page(direction, boundary);
        let mut decoder = codec.create_decoder(page.rule, visit);
        for run in runs {
            run.read_facts(file_system, &page, &mut decoder)?;
        }
        memtable
            .read_facts(&page, &mut decoder)
            .ok_or_else(build_corruption_error)
    }
}

impl EvidenceIndex for DiskIndex {
    fn insert(&mut self, rule: IndexedRule, key_hash: u64, fact: &Fact) {
        if self.state.is_damaged {
            return;
        }
        self.state
            .memtable
            .insert(&mut self.state.codec, rule, key_hash, fact);
        let fact_count = self.state.memtable.get_fact_count();
        if fact_count < self.memtable_capacity || !fact_count.is_multiple_of(self.memtable_capacity)
        {
            return;
        }
        if let Err(error) = self.flush_memtable()
            && fact_count >= MAX_MEMTABLE_OVERFLOW * self.memtable_capacity
        {
            self.mark_damaged(&error);
        }
        let unmerged = self
            .state
            .runs
            .iter()
            .filter_map(|run| self.get_merge_policy().get_tier(run));
        for _ in 0..unmerged.skip(MAX_UNMERGED_RUNS).take(8).count() {
            self.run_work();
        }
    }

    fn read_page(
        &mut self,
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(u64, &Fact),
    ) {
        if let Err(error) = self.try_read_page(selection, direction, page_size, visit) {
            selection.split_page(direction, None);
            self.mark_damaged(&error);
        }
    }

    fn get_extent(&self, rule: IndexedRule, times: &Range<i64>) -> Extent {
        let extents = self
            .state
            .runs
            .iter()
            .map(|run| run.extents.select(rule, times));
        extents.fold(
            self.state.memtable.extents.select(rule, times),
            Extent::merge,
        )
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
        let run_count = self.state.runs.len();
        self.state
            .runs
            .retain(|run| run.extents.get_total().newest_ms >= before_ms);
        self.state.expiry_ms = Some(before_ms);
        self.state.spill_files.expire(before_ms);
        self.schedule_merge();
        if self.state.runs.len() < run_count {
            self.state
                .merge
                .take_if(|merge| !merge.has_inputs_in(&self.state.runs));
            self.remove_unused_files();
        }
        let extents = self.state.runs.iter().map(|run| run.extents.get_total());
        self.state.codec.expire(
            extents
                .fold(self.state.memtable.extents.get_total(), Extent::merge)
                .oldest_ms,
        );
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

    fn spill_value(&mut self, newest_ms: i64, bytes: &[u8]) -> Option<u64> {
        let id = self
            .state
            .spill_files
            .write_value(&self.files, newest_ms, bytes)
            .ok();
        if self.state.spill_files.has_rotated() {
            self.remove_unused_files();
        }
        id
    }

    fn take_spilled_value(&mut self, id: u64) -> Option<Vec<u8>> {
        self.state.spill_files.take_value(&self.files, id)
    }

    fn store_cache(&mut self, rule: RuleId, bytes: &[u8]) {
        let (file_system, name) = (&self.files.file_system, self.files.get_cache_name(rule));
        // Errors cost only a rebuild: a file that is left fails the engine's checksum.
        let _ = file_system.remove_file(&name);
        if !bytes.is_empty() && file_system.create_file(&name).is_ok() {
            let _ = file_system.append(&name, bytes);
            file_system.start_sync(&[name]);
        }
    }

    fn load_cache(&self, rule: RuleId) -> Option<Vec<u8>> {
        self.files
            .file_system
            .read_file(&self.files.get_cache_name(rule))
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
            && (has_sync_result || self.state.merge.is_some() || self.state.is_merge_due)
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
