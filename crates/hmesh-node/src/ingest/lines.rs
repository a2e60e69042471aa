//! The original lines of matched events, kept for analysts within a disk budget.
//!
//! The files are never synced: a power loss can lose recent lines, but no evidence. Lines are
//! appended to `lines-v1/current`. When that is full it is renamed to `NUMBER_OLDEST_NEWEST`, with
//! its range of event times, and the lowest numbers are deleted to stay within the budget.
//!
//! A record is a newline followed by the JSON array `[time_ms,[fingerprint,…],"line"]`, so a torn
//! record spoils no other. There is no index: a lookup scans the files whose time range has its key.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hmesh_correlate::Contribution;
use hmesh_proto::{LineKey, TimeRange};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Semaphore;

const DIRECTORY_NAME: &str = "lines-v1";
const CURRENT_FILE_NAME: &str = "current";
const MAX_SEGMENT_BYTES: u64 = 4 << 20;
/// A longer line is truncated, because the answer may cross a satellite link.
const MAX_STORED_LINE_BYTES: usize = 8 << 10;
/// Further lookups are answered as if no line was kept.
const MAX_QUEUED_LOOKUPS: usize = 64;

/// Encoded records that are not yet written.
pub struct LineBuffer {
    bytes: Vec<u8>,
    times: TimeRange,
}

impl Default for LineBuffer {
    fn default() -> Self {
        Self {
            bytes: Vec::new(),
            times: TimeRange::EMPTY,
        }
    }
}

impl LineBuffer {
    /// Adds `line`, which yielded `contributions`: at least one, all with the same time.
    pub fn push_line(&mut self, line: &str, contributions: &[Contribution]) {
        let time_ms = contributions[0].time_ms;
        let mut fingerprints: SmallVec<[u32; 8]> =
            contributions.iter().map(|item| item.fingerprint).collect();
        fingerprints.sort_unstable();
        fingerprints.dedup();
        let line = &line[..line.floor_char_boundary(MAX_STORED_LINE_BYTES)];
        self.bytes.push(b'\n');
        serde_json::to_writer(&mut self.bytes, &(time_ms, fingerprints, line))
            .expect("a Vec accepts every write");
        self.times = self.times.merge(TimeRange::from_time(time_ms));
    }
}

#[derive(Clone, Copy)]
struct Segment {
    number: u64,
    times: TimeRange,
    byte_count: u64,
}

impl Segment {
    fn new(number: u64) -> Self {
        Self {
            number,
            times: TimeRange::EMPTY,
            byte_count: 0,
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
        })
    }

    fn may_contain(&self, key: &LineKey) -> bool {
        (self.times.oldest_ms..=self.times.newest_ms).contains(&key.time_ms)
    }
}

struct State {
    /// Oldest first.
    sealed: VecDeque<Segment>,
    current: Segment,
    current_file: Option<File>,
}

impl State {
    fn get_sealed_bytes(&self) -> u64 {
        self.sealed.iter().map(|segment| segment.byte_count).sum()
    }
}

/// The files of matched lines.
pub struct LineStore {
    directory: PathBuf,
    budget_bytes: u64,
    segment_bytes: u64,
    state: Mutex<State>,
    free_lookup_slots: Semaphore,
    lookup_lock: tokio::sync::Mutex<()>,
}

impl LineStore {
    pub fn open(data_directory: &Path, budget_bytes: u64) -> io::Result<Self> {
        let directory = data_directory.join(DIRECTORY_NAME);
        // The first write creates the directory, so a full disk does not prevent a start.
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let mut sealed: Vec<_> = entries
            .filter_map(|entry| Segment::from_directory_entry(&entry))
            .collect();
        sealed.sort_by_key(|segment| segment.number);
        let mut current = Segment::new(sealed.last().map_or(0, |segment| segment.number + 1));
        if let Ok(file) = File::open(directory.join(CURRENT_FILE_NAME)) {
            current.byte_count = file.metadata()?.len();
            scan_records(file, |time_ms, _| {
                current.times = current.times.merge(TimeRange::from_time(time_ms))
            });
        }
        let store = Self {
            directory,
            budget_bytes,
            segment_bytes: MAX_SEGMENT_BYTES.min(budget_bytes / 4),
            state: Mutex::new(State {
                sealed: sealed.into(),
                current,
                current_file: None,
            }),
            free_lookup_slots: Semaphore::new(MAX_QUEUED_LOOKUPS),
            lookup_lock: tokio::sync::Mutex::new(()),
        };
        store.evict_segments(&mut store.state.lock())?;
        Ok(store)
    }

    pub fn get_used_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.get_sealed_bytes() + state.current.byte_count
    }

    /// Writes `buffer` to the page cache with one system call.
    pub fn append_lines(&self, buffer: LineBuffer) -> io::Result<()> {
        if buffer.bytes.is_empty() || self.budget_bytes == 0 {
            return Ok(());
        }
        let state = &mut *self.state.lock();
        let get_current_path = || self.directory.join(CURRENT_FILE_NAME);
        let mut file = match state.current_file.take() {
            Some(file) => file,
            None => {
                fs::create_dir_all(&self.directory)?;
                File::options()
                    .append(true)
                    .create(true)
                    .mode(0o600)
                    .open(get_current_path())?
            }
        };
        file.write_all(&buffer.bytes)?;
        state.current.times = state.current.times.merge(buffer.times);
        state.current.byte_count += buffer.bytes.len() as u64;
        if state.current.byte_count < self.segment_bytes {
            state.current_file = Some(file);
            return Ok(());
        }
        fs::rename(
            get_current_path(),
            self.directory.join(state.current.get_file_name()),
        )?;
        state.sealed.push_back(state.current);
        state.current = Segment::new(state.current.number + 1);
        self.evict_segments(state)
    }

    /// Deletes the oldest segments until a full current one fits in the budget.
    fn evict_segments(&self, state: &mut State) -> io::Result<()> {
        while state.get_sealed_bytes() + self.segment_bytes > self.budget_bytes
            && let Some(oldest) = state.sealed.pop_front()
        {
            fs::remove_file(self.directory.join(oldest.get_file_name()))?;
        }
        Ok(())
    }

    /// Returns the line of each key, or `None` if it is not kept. Runs one lookup at a time, off the
    /// event loop.
    pub async fn find_lines(self: Arc<Self>, keys: Vec<LineKey>) -> Vec<Option<String>> {
        let not_found = vec![None; keys.len()];
        let Ok(_slot) = self.free_lookup_slots.try_acquire() else {
            return not_found;
        };
        let _guard = self.lookup_lock.lock().await;
        let store = self.clone();
        tokio::task::spawn_blocking(move || store.scan_segments(&keys))
            .await
            .unwrap_or(not_found)
    }

    fn scan_segments(&self, keys: &[LineKey]) -> Vec<Option<String>> {
        let state = self.state.lock();
        // Opened under the lock, because an append may rename it.
        let mut current_file = Some(File::open(self.directory.join(CURRENT_FILE_NAME)));
        let segments: Vec<_> = state
            .sealed
            .iter()
            .copied()
            .chain([state.current])
            .collect();
        drop(state);
        let mut lines = vec![None; keys.len()];
        for segment in segments.iter().rev() {
            let opened_file = current_file.take();
            if !keys
                .iter()
                .zip(&lines)
                .any(|(key, line)| line.is_none() && segment.may_contain(key))
            {
                continue;
            }
            let Ok(file) = opened_file
                .unwrap_or_else(|| File::open(self.directory.join(segment.get_file_name())))
            else {
                continue;
            };
            scan_records(file, |time_ms, record| {
                if keys.iter().any(|key| key.time_ms == time_ms)
                    && let Ok((_, fingerprints, text)) =
                        serde_json::from_slice::<(i64, Vec<u32>, String)>(record)
                {
                    for (key, line) in keys.iter().zip(&mut lines) {
                        if key.time_ms == time_ms && fingerprints.contains(&key.fingerprint) {
                            *line = Some(text.clone());
                        }
                    }
                }
            });
        }
        lines
    }
}

/// Calls `visit` with the time and the bytes of each record, up to the first read error.
fn scan_records(file: File, mut visit: impl FnMut(i64, &[u8])) {
    let parse_time = |record: &[u8]| {
        let digits = record.strip_prefix(b"[")?;
        str::from_utf8(&digits[..memchr::memchr(b',', digits)?])
            .ok()?
            .parse()
            .ok()
    };
    for record in BufReader::with_capacity(64 << 10, file)
        .split(b'\n')
        .map_while(Result::ok)
    {
        if let Some(time_ms) = parse_time(&record) {
            visit(time_ms, &record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_line(store: &LineStore, time_ms: i64, fingerprint: u32, line: &str) -> LineKey {
        let mut buffer = LineBuffer::default();
        buffer.push_line(
            line,
            &[Contribution {
                time_ms,
                fingerprint,
                ..Contribution::default()
            }],
        );
        store.append_lines(buffer).unwrap();
        LineKey {
            time_ms,
            fingerprint,
        }
    }

    #[test]
    fn lines_survive_a_restart_and_a_torn_record() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || LineStore::open(directory.path(), 1 << 20).unwrap();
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
                Some("second".into()),
                None,
                Some("first\n[5,[3],\"forged\"]".into())
            ]
        );
    }

    #[test]
    fn the_oldest_lines_are_evicted_at_the_budget() {
        let directory = tempfile::tempdir().unwrap();
        let store = LineStore::open(directory.path(), 4000).unwrap();
        let keys: Vec<_> = (0..1000)
            .map(|index| append_line(&store, index, 7, &format!("line {index}")))
            .collect();
        let entries = fs::read_dir(&store.directory).unwrap();
        let disk_bytes: u64 = entries
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum();
        assert!(disk_bytes <= 4000, "{disk_bytes}");
        let store = LineStore::open(directory.path(), 4000).unwrap();
        assert_eq!(store.get_used_bytes(), disk_bytes);
        let lines = store.scan_segments(&[keys[0], keys[930], keys[999]]);
        assert_eq!(
            lines,
            [None, Some("line 930".into()), Some("line 999".into())]
        );
    }
}
