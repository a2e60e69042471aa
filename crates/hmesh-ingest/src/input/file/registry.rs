//! What the node's file inputs have read, by content, in `file-registry-v1.jsonl`.
//!
//! Invariant: no line is ingested before a [`Span`] that covers it is on disk, and the span of a
//! line never changes. So a line gives the same event whenever it is read. Everything else here
//! only saves work, and may be lost in a crash.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::content::{FileId, FileVersion};
use super::identity::{Checkpoint, ContentId};
use super::journal::Journal;

const MAX_CHECKPOINTS: usize = 24;
/// Beyond this many changes of the settings within one file, its first two spans are merged.
const MAX_SPANS: usize = 256;
/// The registry keeps this many records, and as many finished files, that no scan sees any more.
/// Their files may be on a file system that is not mounted.
const MAX_UNUSED_COUNT: usize = 8192;
/// What was used within this time is never evicted.
const UNUSED_AFTER_SECONDS: u64 = 3600;

/// The encoded settings that decide which events a line gives, such as its time zone.
pub type Settings = Arc<str>;

/// The lines that end after the previous span and no later than this offset, and their settings.
#[derive(Clone, Serialize, Deserialize)]
pub struct Span(pub u64, pub Settings);

/// A content, and the hash of the pattern of the input that reads it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordKey(pub ContentId, pub u64);

#[derive(Clone, Default)]
struct Record {
    spans: Vec<Span>,
    /// In ascending order. The evidence before each is durable.
    checkpoints: Vec<Checkpoint>,
}

/// A file that an input follows. If its content disappears, it is sought beside `path`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct OpenFile {
    /// The name at the time of opening, without symbolic links.
    pub path: PathBuf,
    /// The name that the input's pattern matches.
    pub log_path: PathBuf,
    pub version: FileVersion,
    /// `None` until the file has a line with a time.
    pub id: Option<ContentId>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Span(RecordKey, Span),
    Checkpoints(RecordKey, Vec<Checkpoint>),
    /// A file that needs no reading while it has this version, and the records of its content.
    Finished(FileVersion, Vec<RecordKey>),
    /// The hash of a pattern or of a log's path, and the Unix time in nanoseconds from which its
    /// rotations are read.
    StartTime(u64, i64),
    Opened(u64, OpenFile),
    Closed(u64, FileId),
}

/// A map that knows when each value was last used.
struct LruMap<K, V>(BTreeMap<K, (V, u64)>);

impl<K: Ord + Copy, V: Default> LruMap<K, V> {
    fn get_or_insert(&mut self, key: K, time: u64) -> &mut V {
        let (value, used) = self.0.entry(key).or_default();
        *used = time;
        value
    }

    fn get_value(&mut self, key: &K, time: u64) -> Option<&V> {
        let (value, used) = self.0.get_mut(key)?;
        *used = time;
        Some(value)
    }

    /// Evicts the excess of the values that were last used before `unused_time`. Returns the other
    /// keys, the least recently used first.
    fn evict_unused(&mut self, unused_time: u64) -> Vec<K> {
        let mut keys = Vec::from_iter(self.0.iter().map(|(key, (_, used))| (*used, *key)));
        keys.sort_unstable();
        let unused_count = keys.partition_point(|(used, _)| *used < unused_time);
        for (_, key) in keys.drain(..unused_count.saturating_sub(MAX_UNUSED_COUNT)) {
            self.0.remove(&key);
        }
        Vec::from_iter(keys.into_iter().map(|(_, key)| key))
    }
}

pub struct Registry {
    journal: Journal,
    records: LruMap<RecordKey, Record>,
    finished: LruMap<FileVersion, Vec<RecordKey>>,
    start_times_ns: BTreeMap<u64, i64>,
    open_files: BTreeMap<(u64, FileId), OpenFile>,
    /// The Unix time in nanoseconds of the last write before this start.
    pub stop_time_ns: Option<i64>,
    /// Whether a span or a start time is not yet on disk.
    needs_sync: bool,
    /// Loaded entries are dated by their index, and later uses by this count plus the running time.
    loaded_count: u64,
    started_at: Instant,
    /// Added to the running time.
    #[cfg(test)]
    pub skipped_seconds: u64,
}

impl Registry {
    pub const FILE_NAME: &str = "file-registry-v1.jsonl";

    pub fn open(path: &Path) -> io::Result<Self> {
        let (journal, entries) = Journal::open(path.to_owned())?;
        let metadata = path.metadata().ok();
        let mut registry = Self {
            journal,
            records: LruMap(BTreeMap::new()),
            finished: LruMap(BTreeMap::new()),
            start_times_ns: BTreeMap::new(),
            open_files: BTreeMap::new(),
            stop_time_ns: metadata.map(|metadata| FileVersion::from(&metadata).modified_ns),
            needs_sync: true,
            loaded_count: entries.len() as u64,
            started_at: Instant::now(),
            #[cfg(test)]
            skipped_seconds: 0,
        };
        for (index, entry) in entries.into_iter().enumerate() {
            registry.apply_entry(entry, index as u64);
        }
        Ok(registry)
    }

    fn get_time(&self) -> u64 {
        let time = self.loaded_count + self.started_at.elapsed().as_secs();
        #[cfg(test)]
        let time = time + self.skipped_seconds;
        time
    }

    fn add_entry(&mut self, entry: Entry) {
        self.journal.append_entry(&entry);
        self.needs_sync |= matches!(entry, Entry::Span(..) | Entry::StartTime(..));
        self.apply_entry(entry, self.get_time());
    }

    fn apply_entry(&mut self, entry: Entry, time: u64) {
        match entry {
            Entry::Span(key, span) => self.records.get_or_insert(key, time).add_span(span),
            Entry::Checkpoints(key, checkpoints) => {
                let record = self.records.get_or_insert(key, time);
                (checkpoints.into_iter()).for_each(|checkpoint| record.add_checkpoint(checkpoint));
            }
            Entry::Finished(version, keys) => *self.finished.get_or_insert(version, time) = keys,
            Entry::StartTime(input, time_ns) => _ = self.start_times_ns.insert(input, time_ns),
            Entry::Opened(input, file) => {
                self.open_files.insert((input, file.version.file), file);
            }
            Entry::Closed(input, file) => _ = self.open_files.remove(&(input, file)),
        }
    }

    /// Makes every span durable.
    pub fn sync_spans(&mut self) -> io::Result<()> {
        if self.needs_sync && !self.journal.sync_entries() {
            self.write_snapshot()?;
        }
        self.needs_sync = false;
        Ok(())
    }

    /// Makes every entry durable.
    pub fn sync_entries(&mut self) -> io::Result<()> {
        self.needs_sync = true;
        self.sync_spans()
    }

    fn write_snapshot(&mut self) -> io::Result<()> {
        // A loaded value may be in use, until the scans have had time to see its file.
        let unused_time = Some(self.get_time().saturating_sub(UNUSED_AFTER_SECONDS))
            .filter(|time| *time >= self.loaded_count)
            .unwrap_or(0);
        let records = (self.records.evict_unused(unused_time).into_iter()).flat_map(|key| {
            let Record { spans, checkpoints } = self.records.0[&key].0.clone();
            (spans.into_iter().map(move |span| Entry::Span(key, span)))
                .chain([Entry::Checkpoints(key, checkpoints)])
        });
        let finished = (self.finished.evict_unused(unused_time).into_iter())
            .map(|version| Entry::Finished(version, self.finished.0[&version].0.clone()));
        let inputs = (self.start_times_ns.iter()).map(|(input, ns)| Entry::StartTime(*input, *ns));
        let open_files =
            (self.open_files.iter()).map(|((input, _), file)| Entry::Opened(*input, file.clone()));
        (self.journal).write_snapshot(inputs.chain(records).chain(finished).chain(open_files))
    }

    pub fn get_start_time(&self, hash: u64) -> Option<i64> {
        self.start_times_ns.get(&hash).copied()
    }

    pub fn set_start_time(&mut self, hash: u64, time_ns: i64) {
        if self.get_start_time(hash) != Some(time_ns) {
            self.add_entry(Entry::StartTime(hash, time_ns));
        }
    }

    /// Returns whether `key` has a record, and keeps that from eviction.
    pub fn touch_record(&mut self, key: RecordKey) -> bool {
        self.records.get_value(&key, self.get_time()).is_some()
    }

    /// Extends the record of `key` with the longest that an input has for the same content, among
    /// those for which `is_shared` holds.
    pub fn inherit_record(&mut self, key: RecordKey, is_shared: impl Fn(u64) -> bool) {
        let records = (self.records.0).range(RecordKey(key.0, 0)..=RecordKey(key.0, u64::MAX));
        let get_end = |Record { spans, checkpoints }: &Record| {
            (spans.last().map(|span| span.0), checkpoints.last().copied())
        };
        let inherited = records
            .filter(|(other, _)| is_shared(other.1))
            .max_by_key(|(other, (record, _))| (get_end(record), **other == key));
        if let Some((_, (record, _))) = inherited.filter(|(other, _)| **other != key) {
            let Record { spans, checkpoints } = record.clone();
            (spans.into_iter()).for_each(|span| self.add_entry(Entry::Span(key, span)));
            self.add_entry(Entry::Checkpoints(key, checkpoints));
        }
    }

    pub fn get_checkpoints(&mut self, key: RecordKey) -> &[Checkpoint] {
        (self.records.get_value(&key, self.get_time())).map_or(&[], |record| &record.checkpoints)
    }

    pub fn add_checkpoint(&mut self, key: RecordKey, checkpoint: Checkpoint) {
        if !self.get_checkpoints(key).contains(&checkpoint) {
            self.add_entry(Entry::Checkpoints(key, vec![checkpoint]));
        }
    }

    /// Returns the span of the first of the lines that end in `line_ends`. If it has none, they all
    /// get a new one with `settings`, which needs [`Self::sync_spans`].
    pub fn reserve_span(
        &mut self,
        key: RecordKey,
        line_ends: RangeInclusive<u64>,
        settings: Settings,
    ) -> Span {
        let record = self.records.get_or_insert(key, self.get_time());
        if let Some(span) = (record.spans.iter()).find(|span| span.0 >= *line_ends.start()) {
            return span.clone();
        }
        let span = Span(*line_ends.end(), settings);
        self.add_entry(Entry::Span(key, span.clone()));
        span
    }

    /// Returns whether the file needs no reading, and then keeps its records from eviction.
    pub fn is_finished(&mut self, version: &FileVersion) -> bool {
        let time = self.get_time();
        let keys = self.finished.get_value(version, time);
        for key in keys.into_iter().flatten() {
            self.records.get_value(key, time);
        }
        keys.is_some()
    }

    pub fn add_finished(&mut self, version: FileVersion, keys: Vec<RecordKey>) {
        self.add_entry(Entry::Finished(version, keys));
    }

    pub fn list_open_files(&self, input: u64) -> Vec<OpenFile> {
        let files = (self.open_files.iter()).filter(|((other, _), _)| *other == input);
        Vec::from_iter(files.map(|(_, file)| file.clone()))
    }

    pub fn set_open_files(&mut self, input: u64, mut files: BTreeMap<FileId, &OpenFile>) {
        for stored in self.list_open_files(input) {
            match files.get(&stored.version.file) {
                None => self.add_entry(Entry::Closed(input, stored.version.file)),
                Some(file) if **file == stored => _ = files.remove(&stored.version.file),
                Some(_) => {}
            }
        }
        for file in files.into_values() {
            self.add_entry(Entry::Opened(input, file.clone()));
        }
    }
}

impl Record {
    fn add_span(&mut self, span: Span) {
        match self.spans.last_mut() {
            Some(last) if last.0 >= span.0 => {}
            Some(last) if last.1 == span.1 => last.0 = span.0,
            _ => self.spans.push(span),
        }
        if self.spans.len() > MAX_SPANS {
            self.spans.remove(0);
        }
    }

    /// Keeps the checkpoints densest near the end, where a copy or a power loss cuts a log.
    fn add_checkpoint(&mut self, checkpoint: Checkpoint) {
        let Err(new_index) = self.checkpoints.binary_search(&checkpoint) else {
            return;
        };
        self.checkpoints.insert(new_index, checkpoint);
        if self.checkpoints.len() > MAX_CHECKPOINTS {
            let get_offset = |index: usize| self.checkpoints[index].get_offset() as f64;
            let compute_relative_gap = |index: &usize| {
                (get_offset(index + 1) - get_offset(index - 1))
                    / (get_offset(MAX_CHECKPOINTS) - get_offset(*index) + 1.0)
            };
            let index = (1..MAX_CHECKPOINTS)
                .filter(|index| *index != new_index)
                .min_by(|left, right| {
                    compute_relative_gap(left).total_cmp(&compute_relative_gap(right))
                });
            self.checkpoints.remove(index.unwrap_or(0));
        }
    }
}
