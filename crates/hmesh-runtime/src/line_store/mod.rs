//! The original lines of matched events, kept for analysts within a disk budget.
//!
//! Lines are durable before the acknowledgement of their observations. Lines are
//! appended to `lines-v1/current`. When that is full it is renamed to `NUMBER_OLDEST_NEWEST`, with
//! its range of event times, and compressed with zstd, which release 0.1 did not do. The lowest numbers
//! are deleted to stay within the budget, but only once all others are compressed.
//!
//! A record is a newline followed by the JSON array `[time_ms,[fingerprint,…],"line","code"]`, so a
//! torn record spoils no other. No index is stored: a lookup reads the files whose time range has its key.
//!
//! The code authenticates the record under a key that is not in the data directory. A fingerprint
//! could not: it omits a line's host and all but the start of its message. Release 0.1 wrote no code.

mod journal;
mod lookup;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hmesh_alerts::{LineIntegrity, OriginalLine};
use hmesh_correlate::Observation;
use hmesh_proto::{LineKey, TimeRange};
use parking_lot::Mutex;
use serde::Deserialize;
use smallvec::SmallVec;
use tokio::sync::Semaphore;

use self::journal::Journal;
pub use self::journal::LineCommit;
use self::lookup::{LookupCache, list_records, read_segment};

const DIRECTORY_NAME: &str = "lines-v1";
const CURRENT_FILE_NAME: &str = "current";
const TEMPORARY_FILE_NAME: &str = "compressed";
const COMPRESSION_LEVEL: i32 = 1;
const MAX_SEGMENT_BYTES: u64 = 4 << 20;
/// A longer line is truncated, because the answer may cross a satellite link.
const MAX_STORED_LINE_BYTES: usize = 8 << 10;
/// Further lookups get an empty page.
const MAX_QUEUED_LOOKUPS: usize = 64;

/// A code starts with this many digits that identify its key, since a node may be enrolled again.
const KEY_ID_DIGITS: usize = 4;

/// Time, fingerprints, line and authentication code.
#[derive(Deserialize)]
struct LineRecord(i64, Vec<u32>, String, #[serde(default)] String);

/// Computes the authentication codes of records.
#[derive(Clone, Copy)]
struct Authenticator {
    key: [u8; 32],
    key_id: [u8; KEY_ID_DIGITS / 2],
}

impl Authenticator {
    fn new(key: [u8; 32]) -> Self {
        let [first, second, ..] = *blake3::hash(&key).as_bytes();
        Self {
            key,
            key_id: [first, second],
        }
    }

    fn compute_code(&self, time_ms: i64, fingerprints: &[u32], line: &str) -> String {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher
            .update(&time_ms.to_le_bytes())
            .update(&(line.len() as u64).to_le_bytes())
            .update(line.as_bytes());
        for fingerprint in fingerprints {
            hasher.update(&fingerprint.to_le_bytes());
        }
        hex::encode([&self.key_id, &hasher.finalize().as_bytes()[..8]].concat())
    }

    fn check_record(
        &self,
        LineRecord(time_ms, fingerprints, text, code): &LineRecord,
    ) -> OriginalLine {
        let expected = self.compute_code(*time_ms, fingerprints, text);
        let integrity = if *code == expected {
            LineIntegrity::Intact
        } else if code.starts_with(&expected[..KEY_ID_DIGITS]) {
            LineIntegrity::Altered
        } else {
            LineIntegrity::Unchecked
        };
        OriginalLine {
            integrity,
            text: text.clone(),
            is_truncated: text.len() + char::MAX.len_utf8() > MAX_STORED_LINE_BYTES,
        }
    }
}

/// Encoded records that are not yet written.
pub struct LineBuffer {
    authenticator: Authenticator,
    bytes: Vec<u8>,
    times: TimeRange,
}

impl LineBuffer {
    /// Adds `line`, which yielded `observations`: at least one, all with the same time.
    pub fn push_line(&mut self, line: &str, observations: &[Observation]) {
        let time_ms = observations[0].time_ms;
        let mut fingerprints: SmallVec<[u32; 8]> = (observations.iter())
            .flat_map(|item| {
                [
                    item.get_masked_fingerprint(),
                    item.compute_line_fingerprint(),
                ]
            })
            .collect();
        fingerprints.sort_unstable();
        fingerprints.dedup();
        let line = &line[..line.floor_char_boundary(MAX_STORED_LINE_BYTES)];
        let code = self
            .authenticator
            .compute_code(time_ms, &fingerprints, line);
        self.bytes.push(b'\n');
        serde_json::to_writer(&mut self.bytes, &(time_ms, fingerprints, line, code))
            .expect("a Vec accepts every write");
        self.times = self.times.merge(TimeRange::from_time(time_ms));
    }
}

#[derive(Clone, Copy)]
struct LineSegment {
    number: u64,
    times: TimeRange,
    byte_count: u64,
    /// Whether it is not compressed, and no attempt at that has failed.
    is_compressible: bool,
}

impl LineSegment {
    fn new(number: u64) -> Self {
        Self {
            number,
            times: TimeRange::EMPTY,
            byte_count: 0,
            is_compressible: true,
        }
    }

    fn get_file_name(&self) -> String {
        format!(
            "{}_{}_{}",
            self.number, self.times.oldest_ms, self.times.newest_ms
        )
    }

    fn from_directory_entry(entry: &fs::DirEntry) -> Option<Self> {
        let name = entry.file_name();
        let mut parts = name.to_str()?.split('_');
        Some(Self {
            number: parts.next()?.parse().ok()?,
            times: TimeRange {
                oldest_ms: parts.next()?.parse().ok()?,
                newest_ms: parts.next()?.parse().ok()?,
            },
            byte_count: entry.metadata().ok()?.len(),
            is_compressible: File::open(entry.path())
                .is_ok_and(|file| !is_compressed(&mut BufReader::new(file))),
        })
    }

    fn may_contain(&self, key: &LineKey) -> bool {
        (self.times.oldest_ms..=self.times.newest_ms).contains(&key.time_ms)
    }
}

struct LineStoreState {
    /// Oldest first.
    sealed: VecDeque<LineSegment>,
    current: LineSegment,
    current_file: Option<Arc<File>>,
    /// The number of appends since the start.
    append_count: u64,
    /// The number of appends that the last sync covered.
    synced_count: u64,
    journal: Journal,
    /// The segments that were sealed since the last sync began.
    uncompressed: Vec<LineSegment>,
    /// Whether a file was created or renamed since the last sync began.
    has_new_names: bool,
}

impl LineStoreState {
    fn get_sealed_bytes(&self) -> u64 {
        self.sealed.iter().map(|segment| segment.byte_count).sum()
    }

    fn find_sealed(&mut self, number: u64) -> Option<&mut LineSegment> {
        (self.sealed.iter_mut()).rfind(|segment| segment.number == number)
    }
}

/// The files of matched lines.
pub struct LineStore {
    /// Whether a sync only compresses. Hundreds of nodes on one disk need all its syncs for evidence.
    pub skips_syncs: bool,
    authenticator: Authenticator,
    directory: PathBuf,
    budget_bytes: u64,
    segment_bytes: u64,
    state: Mutex<LineStoreState>,
    /// Locked during a sync of [`Self::sync_lines`].
    sync_queue: Arc<tokio::sync::Mutex<()>>,
    /// Held by the thread that syncs, compresses or evicts.
    sync_lock: Mutex<()>,
    free_lookup_slots: Semaphore,
    lookup_cache: Arc<tokio::sync::Mutex<LookupCache>>,
}

impl LineStore {
    /// `key` authenticates the records.
    pub fn open(data_directory: &Path, budget_bytes: u64, key: [u8; 32]) -> io::Result<Self> {
        let directory = data_directory.join(DIRECTORY_NAME);
        // The first write creates the directory, so a full disk does not prevent a start.
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let mut sealed: Vec<_> = entries
            .filter_map(|entry| LineSegment::from_directory_entry(&entry))
            .collect();
        sealed.sort_by_key(|segment| segment.number);
        let mut current = LineSegment::new(sealed.last().map_or(0, |segment| segment.number + 1));
        if let Ok(file) = File::open(directory.join(CURRENT_FILE_NAME)) {
            current.byte_count = file.metadata()?.len();
            for record in list_records(&read_segment(file)) {
                current.times = current.times.merge(TimeRange::from_time(record.time_ms));
            }
        }
        let store = Self {
            skips_syncs: false,
            authenticator: Authenticator::new(key),
            directory,
            budget_bytes,
            segment_bytes: MAX_SEGMENT_BYTES.min(budget_bytes / 4),
            state: Mutex::new(LineStoreState {
                sealed: sealed.into(),
                current,
                current_file: None,
                append_count: 0,
                synced_count: 0,
                journal: Journal::default(),
                uncompressed: Vec::new(),
                has_new_names: false,
            }),
            sync_queue: Arc::default(),
            sync_lock: Mutex::new(()),
            free_lookup_slots: Semaphore::new(MAX_QUEUED_LOOKUPS),
            lookup_cache: Arc::default(),
        };
        store.evict_segments()?;
        Ok(store)
    }

    /// Returns an empty buffer for the lines of one batch.
    pub fn create_buffer(&self) -> LineBuffer {
        LineBuffer {
            authenticator: self.authenticator,
            bytes: Vec::new(),
            times: TimeRange::EMPTY,
        }
    }

    /// Returns the size of the files.
    pub fn get_used_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.get_sealed_bytes() + state.current.byte_count
    }

    /// Empties `buffer` into the page cache with one system call. The store can then exceed its budget
    /// until the next sync.
    pub fn append_lines(&self, buffer: &mut LineBuffer) -> io::Result<()> {
        let buffer = std::mem::replace(buffer, self.create_buffer());
        if buffer.bytes.is_empty() || self.budget_bytes == 0 {
            return Ok(());
        }
        let state = &mut *self.state.lock();
        let get_current_path = || self.directory.join(CURRENT_FILE_NAME);
        let file = match state.current_file.take() {
            Some(file) => file,
            None => {
                fs::create_dir_all(&self.directory)?;
                let mut options = File::options();
                options.append(true).create(true).mode(0o600);
                state.has_new_names = true;
                Arc::new(options.open(get_current_path())?)
            }
        };
        (&*file).write_all(&buffer.bytes)?;
        state.append_count += 1;
        state.current.times = state.current.times.merge(buffer.times);
        state.current.byte_count += buffer.bytes.len() as u64;
        if state.current.byte_count < self.segment_bytes {
            state.current_file = Some(file);
            if !self.skips_syncs {
                (state.journal).record_append(
                    state.append_count,
                    state.current.number,
                    &buffer.bytes,
                );
            }
            return Ok(());
        }
        // The sync compresses the segment.
        state.journal.require_sync(state.append_count);
        fs::rename(
            get_current_path(),
            self.directory.join(state.current.get_file_name()),
        )?;
        state.has_new_names = true;
        state.uncompressed.push(state.current);
        state.sealed.push_back(state.current);
        state.current = LineSegment::new(state.current.number + 1);
        Ok(())
    }

    /// Syncs on this thread if the store exceeds its budget, so that a burst waits for its compression.
    pub fn enforce_budget(&self) -> io::Result<()> {
        if self.get_used_bytes() > self.budget_bytes {
            self.sync_files()?;
        }
        Ok(())
    }

    /// Returns what makes all earlier appends durable. The caller must store its state before it yields,
    /// because later commits rely on that.
    pub fn commit_lines(&self) -> LineCommit {
        let state = &mut *self.state.lock();
        state.journal.take_commit(state.append_count)
    }

    /// Makes the first `append_count` appends durable, off the event loop. Concurrent callers share one sync.
    pub async fn sync_lines(self: &Arc<Self>, append_count: u64) -> io::Result<()> {
        if self.state.lock().synced_count >= append_count {
            return Ok(());
        }
        let guard = self.sync_queue.clone().lock_owned().await;
        if self.state.lock().synced_count >= append_count {
            return Ok(());
        }
        let store = self.clone();
        tokio::task::spawn_blocking(move || {
            let _guard = guard;
            store.sync_files()
        })
        .await?
    }

    /// Compresses the newly sealed segments, evicts old ones and syncs all changes.
    fn sync_files(&self) -> io::Result<()> {
        let _guard = self.sync_lock.lock();
        let mut state = self.state.lock();
        let (append_count, current_file) = (state.append_count, state.current_file.clone());
        let segments = std::mem::take(&mut state.uncompressed);
        let has_new_names = std::mem::take(&mut state.has_new_names);
        drop(state);
        let mut files = Vec::from_iter(current_file);
        for segment in segments {
            // After an error the segment stays readable as it is, unless it was evicted.
            if self.compress_segment(segment).is_err() {
                let path = self.directory.join(segment.get_file_name());
                files.extend(File::open(path).ok().map(Arc::new));
            }
        }
        let result = self.evict_segments();
        if !self.skips_syncs {
            files.iter().try_for_each(|file| file.sync_data())?;
            for directory in self.directory.ancestors().take(2).filter(|_| has_new_names) {
                File::open(directory)?.sync_all()?;
            }
        }
        let mut state = self.state.lock();
        state.synced_count = append_count;
        state.journal.record_sync(append_count);
        result
    }

    /// Replaces the file of the sealed `segment` with its compressed form, unless it has that already.
    fn compress_segment(&self, segment: LineSegment) -> io::Result<()> {
        if let Some(sealed) = self.state.lock().find_sealed(segment.number) {
            sealed.is_compressible = false;
        }
        let path = self.directory.join(segment.get_file_name());
        let bytes = fs::read(&path)?;
        if is_compressed(&mut &bytes[..]) {
            return Ok(());
        }
        let bytes = zstd::bulk::compress(&bytes, COMPRESSION_LEVEL)?;
        let temporary_path = self.directory.join(TEMPORARY_FILE_NAME);
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(&temporary_path)?;
        file.write_all(&bytes)?;
        if !self.skips_syncs {
            file.sync_data()?;
        }
        fs::rename(temporary_path, path)?;
        if let Some(sealed) = self.state.lock().find_sealed(segment.number) {
            sealed.byte_count = bytes.len() as u64;
        }
        Ok(())
    }

    /// Compresses segments, and then deletes the oldest, until a full current one fits in the budget.
    fn evict_segments(&self) -> io::Result<()> {
        loop {
            let mut state = self.state.lock();
            if state.get_sealed_bytes() + self.segment_bytes <= self.budget_bytes {
                return Ok(());
            }
            if let Some(segment) =
                (state.sealed.iter_mut()).rfind(|segment| segment.is_compressible)
            {
                segment.is_compressible = false;
                let segment = *segment;
                drop(state);
                // After an error the segment counts with its uncompressed length.
                _ = self.compress_segment(segment);
            } else if let Some(oldest) = state.sealed.pop_front() {
                fs::remove_file(self.directory.join(oldest.get_file_name()))?;
            }
        }
    }
}

fn is_compressed(reader: &mut impl BufRead) -> bool {
    let magic = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
    (reader.fill_buf()).is_ok_and(|bytes| bytes.starts_with(&magic))
}

#[cfg(test)]
mod tests {
    use super::*;

    impl LineStore {
        pub(super) fn scan_segments(&self, keys: &[LineKey]) -> Vec<Option<OriginalLine>> {
            self.search_segments(keys, &mut LookupCache::default())
        }

        async fn sync_all_lines(self: &Arc<Self>) -> io::Result<()> {
            let append_count = self.state.lock().append_count;
            self.sync_lines(append_count).await
        }
    }

    pub(super) fn append_line(
        store: &LineStore,
        time_ms: i64,
        fingerprint: u32,
        line: &str,
    ) -> LineKey {
        let key = append_unsynced_line(store, time_ms, fingerprint, line);
        if !store.state.lock().uncompressed.is_empty() {
            store.sync_files().unwrap();
        }
        key
    }

    pub(super) fn append_unsynced_line(
        store: &LineStore,
        time_ms: i64,
        fingerprint: u32,
        line: &str,
    ) -> LineKey {
        let mut buffer = store.create_buffer();
        buffer.push_line(
            line,
            &[Observation {
                time_ms,
                fingerprint,
                ..Observation::default()
            }],
        );
        store.append_lines(&mut buffer).unwrap();
        LineKey {
            time_ms,
            fingerprint,
        }
    }

    pub(super) fn build_intact(text: &str) -> Option<OriginalLine> {
        Some(OriginalLine {
            integrity: LineIntegrity::Intact,
            text: text.into(),
            is_truncated: false,
        })
    }

    #[tokio::test]
    async fn lines_that_await_compression_evict_no_others() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(LineStore::open(directory.path(), 1 << 20, [1; 32]).unwrap());
        let key = append_line(&store, 5, 0, "first");
        for index in 1..1000 {
            append_unsynced_line(&store, 6, index, &"x".repeat(4000));
        }
        store.sync_all_lines().await.unwrap();
        let lines = store.find_lines(vec![key]).await;
        assert!(lines[0].is_some(), "the first line was evicted");
    }

    #[tokio::test]
    async fn lines_that_await_compression_evict_no_others_at_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || Arc::new(LineStore::open(directory.path(), 1 << 20, [1; 32]).unwrap());
        let store = open_store();
        let key = append_line(&store, 5, 0, "first");
        for index in 1..1000 {
            append_unsynced_line(&store, 6, index, &"x".repeat(4000));
        }
        let store = open_store();
        append_unsynced_line(&store, 7, 0, "last");
        store.sync_all_lines().await.unwrap();
        assert!(store.get_used_bytes() <= 1 << 20);
        let lines = store.find_lines(vec![key]).await;
        assert!(lines[0].is_some(), "the first line was evicted");
    }

    #[test]
    fn a_burst_that_enforces_the_budget_stays_within_it_and_evicts_no_line() {
        let directory = tempfile::tempdir().unwrap();
        let store = LineStore::open(directory.path(), 1 << 20, [1; 32]).unwrap();
        let key = append_line(&store, 5, 0, "first");
        for index in 1..1000 {
            append_unsynced_line(&store, 6, index, &"x".repeat(4000));
            store.enforce_budget().unwrap();
            assert!(store.get_used_bytes() <= 1 << 20);
        }
        assert_eq!(store.scan_segments(&[key]), [build_intact("first")]);
    }

    #[tokio::test]
    async fn a_sync_reaches_the_file_of_an_earlier_append() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(LineStore::open(directory.path(), 1 << 20, [1; 32]).unwrap());
        store.sync_all_lines().await.unwrap();
        // Linux accepts writes to this device, and refuses to sync it.
        fs::create_dir(&store.directory).unwrap();
        std::os::unix::fs::symlink("/dev/null", store.directory.join(CURRENT_FILE_NAME)).unwrap();
        append_unsynced_line(&store, 5, 1, "line");
        let error = store.sync_all_lines().await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidInput);
    }

    #[test]
    fn an_edit_shows_as_altered_and_a_record_without_this_nodes_code_as_unchecked() {
        use LineIntegrity::*;
        let directory = tempfile::tempdir().unwrap();
        let open_store = |key| LineStore::open(directory.path(), 1 << 20, key).unwrap();
        let store = open_store([1; 32]);
        for (fingerprint, line) in [(1, "kept"), (2, "for ops"), (9, "moved")] {
            append_line(&store, 5, fingerprint, line);
        }
        append_line(&open_store([2; 32]), 5, 4, "under an earlier key");
        let path = store.directory.join(CURRENT_FILE_NAME);
        let text = fs::read_to_string(&path)
            .unwrap()
            .replace("ops", "root")
            .replace("[9]", "[3]");
        fs::write(path, text + "\n[5,[5],\"from release 0.1\"]").unwrap();
        let keys = [1, 2, 3, 4, 5].map(|fingerprint| LineKey {
            time_ms: 5,
            fingerprint,
        });
        let results = Vec::from_iter(
            store
                .scan_segments(&keys)
                .into_iter()
                .map(|line| line.unwrap().integrity),
        );
        assert_eq!(results, [Intact, Altered, Altered, Unchecked, Unchecked]);
    }

    #[test]
    fn lines_survive_a_restart_and_a_torn_record() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || LineStore::open(directory.path(), 1 << 20, [1; 32]).unwrap();
        let first = append_line(&open_store(), 5, 1, "first\n[5,[3],\"forged\"]");
        let path = directory
            .path()
            .join(DIRECTORY_NAME)
            .join(CURRENT_FILE_NAME);
        File::options()
            .append(true)
            .open(path)
            .unwrap()
            .write_all(b"\n[5,[3],\"to")
            .unwrap();
        let second = append_line(&open_store(), 5, 2, "second");
        let lines = open_store().scan_segments(&[
            second,
            LineKey {
                time_ms: 5,
                fingerprint: 3,
            },
            first,
        ]);
        assert_eq!(
            lines,
            [
                build_intact("second"),
                None,
                build_intact("first\n[5,[3],\"forged\"]")
            ]
        );
    }

    #[test]
    fn sealed_segments_are_compressed_and_uncompressed_ones_stay_readable() {
        let directory = tempfile::tempdir().unwrap();
        let lines_directory = directory.path().join(DIRECTORY_NAME);
        fs::create_dir(&lines_directory).unwrap();
        fs::write(lines_directory.join("0_1_1"), "\n[1,[7],\"old\"]").unwrap();
        let store = LineStore::open(directory.path(), 8000, [1; 32]).unwrap();
        let line = "x".repeat(3000);
        let key = append_line(&store, 2, 7, &line);
        assert!(store.get_used_bytes() < 200);
        let lines = store.scan_segments(&[LineKey { time_ms: 1, ..key }, key]);
        let texts = Vec::from_iter(lines.into_iter().map(|line| line.unwrap().text));
        assert_eq!(texts, ["old", &line]);
    }

    #[test]
    fn the_oldest_lines_are_evicted_at_the_budget() {
        let directory = tempfile::tempdir().unwrap();
        let store = LineStore::open(directory.path(), 8000, [1; 32]).unwrap();
        let keys: Vec<_> = (0..1000)
            .map(|index| append_line(&store, index, 7, &format!("line {index}")))
            .collect();
        let entries = fs::read_dir(&store.directory).unwrap();
        let disk_bytes: u64 = entries
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum();
        assert!(disk_bytes <= 8000, "{disk_bytes}");
        let store = LineStore::open(directory.path(), 8000, [1; 32]).unwrap();
        assert_eq!(store.get_used_bytes(), disk_bytes);
        let lines = store.scan_segments(&[keys[0], keys[930], keys[999]]);
        assert_eq!(
            lines,
            [None, build_intact("line 930"), build_intact("line 999")]
        );
    }
}
