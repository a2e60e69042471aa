//! Matching lines that were rejected for their distance from the node's clock, kept in case that
//! clock is the wrong one.
//!
//! Only `POST /v1/events` tells its client which lines it rejected. The other inputs sync such lines
//! to `deferred-v1/` before they acknowledge them; refusing them would let one host with a wrong
//! clock block its relay's queue. Lines are kept as text, because the clock supplies the year of many
//! timestamps. A record is a newline followed by a checksum and JSON, so a torn record spoils no other.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hmesh_event::{SourceSettings, TimeError, TimeZone};
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};

use super::{BatchBuilder, DropReason, Ingestor, Protocol};

const DIRECTORY_NAME: &str = "deferred-v1";
const SEGMENT_BYTES: u64 = 4 << 20;
/// About three days at 3 matching lines of 150 bytes a second.
const MAX_TOTAL_BYTES: u64 = 128 << 20;
/// Measured in the process's running time, since the clock is in doubt.
const SEGMENT_LIFETIME: Duration = Duration::from_secs(5 * 86_400);
/// Covers a Zeek header.
const MAX_HEADER_BYTES: usize = 8 << 10;

/// On which side of the accepted period a line is dated.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SkewDirection {
    /// Evicted first, because any old file yields such lines.
    Old,
    Ahead,
}

impl SkewDirection {
    /// Returns `None` if `error` does not depend on the clock.
    pub fn from_error(error: &TimeError) -> Option<Self> {
        match error {
            TimeError::TooOld(_) => Some(Self::Old),
            TimeError::TooFarAhead(_) => Some(Self::Ahead),
            _ => None,
        }
    }

    fn get_extension(self) -> &'static str {
        match self {
            Self::Old => "old",
            Self::Ahead => "ahead",
        }
    }
}

/// Lines of one stream, with what is needed to give them the same identity in every replay.
#[derive(Serialize, Deserialize)]
pub struct DeferredRecord {
    /// Set for a file, whose equal lines are numbered across its records.
    file_id: Option<u64>,
    zone_name: Option<String>,
    zone_offset_seconds: i32,
    #[serde(default)]
    settings: SourceSettings,
    lines: Vec<String>,
}

fn format_checksum(json: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(json))
}

impl DeferredRecord {
    fn encode(&self) -> io::Result<Vec<u8>> {
        let json = serde_json::to_vec(self)?;
        Ok([b"\n", format_checksum(&json).as_bytes(), &json].concat())
    }

    /// Returns `None` if `line` is torn or damaged.
    fn decode(line: &[u8]) -> Option<Self> {
        let (checksum, json) = line.split_at_checked(16)?;
        (checksum == format_checksum(json).as_bytes()).then(|| serde_json::from_slice(json).ok())?
    }

    fn get_time_zone(&self) -> Option<TimeZone> {
        match &self.zone_name {
            Some(name) => TimeZone::get(name).ok(),
            None => Offset::from_seconds(self.zone_offset_seconds)
                .map(TimeZone::fixed)
                .ok(),
        }
    }
}

/// The deferred lines of one stream that are not yet written.
pub struct DeferredBuffer {
    file_id: Option<u64>,
    /// The latest header lines, which name the columns of later rows.
    header: Vec<String>,
    lines: Vec<(SkewDirection, String)>,
}

impl DeferredBuffer {
    pub fn new(protocol: Protocol) -> Self {
        Self {
            file_id: (protocol == Protocol::File).then(rand::random),
            header: Vec::new(),
            lines: Vec::new(),
        }
    }

    /// Notes a `line` that yielded neither an event nor an error.
    pub fn push_header(&mut self, line: &[u8]) {
        if !line.trim_ascii().is_empty() {
            self.header.push(String::from_utf8_lossy(line).into());
            let get_size = |line: &String| size_of::<String>() + line.len();
            while self.header.iter().map(get_size).sum::<usize>() > MAX_HEADER_BYTES {
                self.header.remove(0);
            }
        }
    }

    pub fn push_line(&mut self, direction: SkewDirection, line: &str) {
        self.lines.push((direction, line.into()));
    }

    /// Removes the lines of one direction, which were read in `zone` and with `settings`.
    pub fn take_record(
        &mut self,
        zone: &TimeZone,
        settings: &SourceSettings,
    ) -> Option<(SkewDirection, Arc<DeferredRecord>)> {
        let direction = self.lines.first()?.0;
        let lines = self.lines.extract_if(.., |line| line.0 == direction);
        let record = DeferredRecord {
            file_id: self.file_id,
            zone_name: zone.iana_name().map(String::from),
            zone_offset_seconds: zone.to_offset(jiff::Timestamp::now()).seconds(),
            settings: settings.clone(),
            lines: (self.header.iter().cloned())
                .chain(lines.map(|line| line.1))
                .collect(),
        };
        Some((direction, Arc::new(record)))
    }
}

struct DeferredSegment {
    path: PathBuf,
    direction: SkewDirection,
    byte_count: u64,
    expires_at: Instant,
    /// `None` once the segment is sealed.
    file: Option<File>,
}

/// The files of deferred lines.
pub struct DeferredStore {
    directory: PathBuf,
    /// Oldest first.
    segments: Vec<DeferredSegment>,
    next_number: u64,
    max_bytes: u64,
}

impl DeferredStore {
    /// `budget_bytes` is the store's share of the disk budget.
    pub fn open(data_directory: &Path, budget_bytes: u64) -> Self {
        let directory = data_directory.join(DIRECTORY_NAME);
        let load_segment = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (number, extension) = name.to_str()?.split_once('.')?;
            let mut directions = [SkewDirection::Old, SkewDirection::Ahead].into_iter();
            let segment = DeferredSegment {
                path: entry.path(),
                direction: directions.find(|direction| direction.get_extension() == extension)?,
                byte_count: entry.metadata().ok()?.len(),
                expires_at: Instant::now() + SEGMENT_LIFETIME,
                file: None,
            };
            Some((number.parse::<u64>().ok()?, segment))
        };
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let segments = std::collections::BTreeMap::from_iter(entries.filter_map(load_segment));
        Self {
            directory,
            next_number: segments.keys().next_back().map_or(0, |number| number + 1),
            segments: segments.into_values().collect(),
            max_bytes: MAX_TOTAL_BYTES.min(budget_bytes),
        }
    }

    fn create_segment(&mut self, direction: SkewDirection) -> io::Result<usize> {
        let name = format!("{}.{}", self.next_number, direction.get_extension());
        let path = self.directory.join(name);
        fs::create_dir_all(&self.directory)?;
        let file = File::options()
            .append(true)
            .create(true)
            .mode(0o600)
            .open(&path)?;
        for directory in self.directory.ancestors().take(2) {
            File::open(directory)?.sync_all()?;
        }
        self.next_number += 1;
        self.segments.push(DeferredSegment {
            path,
            direction,
            byte_count: 0,
            expires_at: Instant::now() + SEGMENT_LIFETIME,
            file: Some(file),
        });
        Ok(self.segments.len() - 1)
    }

    /// Writes and syncs `record`. Returns the number of segments that were evicted for it.
    pub fn append_record(
        &mut self,
        direction: SkewDirection,
        record: &DeferredRecord,
    ) -> io::Result<u64> {
        let bytes = record.encode()?;
        let is_open =
            |segment: &DeferredSegment| segment.direction == direction && segment.file.is_some();
        let index = match self.segments.iter().position(is_open) {
            Some(index) => index,
            None => self.create_segment(direction)?,
        };
        let segment = &mut self.segments[index];
        let file = segment.file.as_mut().expect("the segment is open");
        file.write_all(&bytes)?;
        file.sync_data()?;
        segment.byte_count += bytes.len() as u64;
        segment.expires_at = Instant::now() + SEGMENT_LIFETIME;
        segment
            .file
            .take_if(|_| segment.byte_count >= SEGMENT_BYTES.min(self.max_bytes / 8));
        let mut evicted_count = 0;
        while self
            .segments
            .iter()
            .map(|segment| segment.byte_count)
            .sum::<u64>()
            > self.max_bytes
            && let Some(oldest) = self.segments.iter().min_by_key(|segment| segment.direction)
        {
            let path = oldest.path.clone();
            evicted_count += self.remove_segments(|segment| segment.path == path);
        }
        Ok(evicted_count)
    }

    fn remove_segments(&mut self, predicate: impl FnMut(&mut DeferredSegment) -> bool) -> u64 {
        let mut removed_count = 0;
        for segment in self.segments.extract_if(.., predicate) {
            // A file that remains is found again at the next start.
            _ = fs::remove_file(segment.path);
            removed_count += 1;
        }
        removed_count
    }

    fn seal_segments(&mut self) -> Vec<PathBuf> {
        let seal_segment = |segment: &mut DeferredSegment| {
            segment.file = None;
            segment.path.clone()
        };
        self.segments.iter_mut().map(seal_segment).collect()
    }
}

impl Ingestor {
    /// Returns `Ok` once `record` is on disk.
    pub(super) async fn store_deferred_record(
        &self,
        direction: SkewDirection,
        record: Arc<DeferredRecord>,
    ) -> io::Result<()> {
        let mut store = self.deferred.clone().lock_owned().await;
        let task = tokio::task::spawn_blocking(move || store.append_record(direction, &record));
        for _ in 0..task.await?? {
            self.count_drop(DropReason::DeferredLinesEvicted);
        }
        Ok(())
    }

    pub(super) fn expire_deferred_lines(&self) {
        if let Ok(mut store) = self.deferred.try_lock() {
            store.remove_segments(|segment| segment.expires_at <= Instant::now());
        }
    }

    /// Ingests every deferred line again, and deletes the segments whose lines were all accepted.
    pub(super) async fn replay_deferred_lines(self: &Arc<Self>) {
        let paths = self.deferred.lock().await.seal_segments();
        let mut streams = HashMap::new();
        for path in paths {
            let bytes = match tokio::fs::read(&path).await {
                Ok(bytes) => bytes,
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "cannot read deferred lines");
                    continue;
                }
            };
            let mut is_accepted = true;
            for line in bytes
                .split(|byte| *byte == b'\n')
                .filter(|line| !line.is_empty())
            {
                let Some(record) = DeferredRecord::decode(line) else {
                    tracing::warn!(path = %path.display(), "skipping a torn or damaged record of deferred lines");
                    continue;
                };
                let key = (
                    record.file_id,
                    record.zone_name.clone(),
                    record.zone_offset_seconds,
                );
                let stream = streams.entry(key).or_insert_with(|| {
                    let is_file = record.file_id.is_some();
                    self.open_stream(Protocol::Deferred { is_file }, record.get_time_zone())
                });
                stream.settings = Arc::new(record.settings);
                let mut lines = BatchBuilder::default();
                record
                    .lines
                    .iter()
                    .for_each(|line| lines.push_record(line.as_bytes()));
                let result = stream.ingest_batch(lines.take_batch()).await;
                is_accepted &= result.is_ok_and(|report| report.rejected.is_empty());
            }
            if is_accepted {
                self.deferred
                    .lock()
                    .await
                    .remove_segments(|segment| segment.path == path);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferred_lines_stay_within_their_share_of_the_disk_budget() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = DeferredStore::open(directory.path(), 8000);
        let record = DeferredRecord {
            file_id: None,
            zone_name: None,
            zone_offset_seconds: 0,
            settings: SourceSettings::default(),
            lines: vec!["x".repeat(1000)],
        };
        for _ in 0..12 {
            store.append_record(SkewDirection::Old, &record).unwrap();
        }
        let byte_count = hmesh_runtime::disk_budget::measure_directory(directory.path(), None);
        assert!((6000..=8000).contains(&byte_count), "{byte_count}");
    }
}
