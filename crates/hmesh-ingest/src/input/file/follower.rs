//! Follows the uncompressed candidates of one input.
//!
//! Each poll opens every candidate that is neither open nor finished, so no step of a rotation
//! needs to be observed. A file that the pattern does not match stays open until it is idle,
//! because its writer may append to it even after its deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use super::content::FileVersion;
use super::failures::FailureLog;
use super::input::FileInput;
use super::pipeline::{LineSink, Pipeline};
use super::reader::{Block, FileReader, Progress};
use super::registry::OpenFile;
use super::scanner::{Candidate, Scan, Scanner, TIME_RESOLUTION};
use crate::pipeline::DropReason;

/// How long a writer may take to reopen its log after a rotation.
const ROTATION_GRACE_TIME: Duration = Duration::from_secs(300);
/// An unterminated last line is logged once it has not grown for this time.
const UNTERMINATED_LOG_DELAY: Duration = Duration::from_secs(5);
/// One sync of the registry covers the blocks of many files, up to this size.
const MAX_PENDING_BYTES: usize = 4 << 20;
/// A file that is renamed or compressed during one search is found by the next.
const SEARCH_COUNT: u32 = 3;

/// A file that was open at the node's stop, or was truncated, until its content is found again.
struct LostFile {
    file: OpenFile,
    remaining_search_count: u32,
}

pub struct Follower<P: Pipeline> {
    input: Arc<FileInput<P>>,
    scanner: Scanner,
    failures: FailureLog,
    readers: Vec<FileReader<P::Sink>>,
    lost_files: Vec<LostFile>,
    /// Whether the registry's list of open files is out of date.
    has_new_open_files: bool,
    /// The paths whose unterminated last lines have been logged.
    unterminated_paths: BTreeSet<PathBuf>,
}

impl<P: Pipeline> Follower<P> {
    pub fn new(input: Arc<FileInput<P>>) -> Self {
        let open_files = input.lock_registry().list_open_files(input.hash);
        Self {
            scanner: input.create_scanner(false),
            input,
            failures: FailureLog::default(),
            readers: Vec::new(),
            lost_files: Vec::from_iter(open_files.into_iter().map(LostFile::new)),
            has_new_open_files: false,
            unterminated_paths: BTreeSet::new(),
        }
    }

    /// Reads one block of each file. Returns whether more input may be available now.
    pub fn poll_files(&mut self, now: Instant) -> bool {
        let mut scan = self.scanner.scan_files();
        self.open_candidates(&mut scan, now);
        let searched_count = self.lost_files.len();
        let is_behind = self.read_files(&mut scan.failures, now);
        // Without a match, the file system may not be mounted yet.
        if scan.has_match {
            self.find_lost_files(searched_count, now);
        } else if scan.failures.is_empty() {
            let error = io::Error::other("no regular file matches yet");
            scan.failures
                .push((self.input.pattern.as_str().into(), error));
        }
        if std::mem::take(&mut self.has_new_open_files) {
            let open_files = (self.readers.iter().map(|reader| &reader.file))
                .chain(self.lost_files.iter().map(|lost| &lost.file));
            let open_files = BTreeMap::from_iter(open_files.map(|file| (file.version.file, file)));
            (self.input.lock_registry()).set_open_files(self.input.hash, open_files);
        }
        self.input.update_start_time();
        if let Err(error) = self.input.lock_registry().sync_spans() {
            scan.failures.push(("the file registry".into(), error));
        }
        self.log_unterminated_lines(now);
        (self.failures).report_failures(&self.input.pipeline, scan.failures);
        is_behind
    }

    /// Returns the total length of the open files' unterminated last lines.
    pub fn count_unterminated_bytes(&self) -> u64 {
        (self.readers.iter().map(|reader| reader.unterminated_bytes)).sum()
    }

    fn open_candidates(&mut self, scan: &mut Scan, now: Instant) {
        let get_file_id = |reader: &FileReader<_>| reader.get_version().file;
        let mut open_ids = BTreeSet::from_iter(self.readers.iter().map(get_file_id));
        let mut matched_ids = BTreeSet::new();
        for candidate in std::mem::take(&mut scan.candidates) {
            let version = candidate.version;
            matched_ids.extend(candidate.is_matched().then_some(version.file));
            if open_ids.contains(&version.file)
                || (!candidate.is_matched() && self.input.lock_registry().is_finished(&version))
            {
                continue;
            }
            match FileReader::open(&candidate, now) {
                // Another file may have taken the name since the scan.
                Ok(reader) if !open_ids.insert(get_file_id(&reader)) => {}
                Ok(reader) => self.add_reader(reader),
                Err(error) => {
                    if candidate.is_matched() {
                        self.input.record_unopened_log(&candidate);
                    }
                    scan.add_failure(candidate.path, error);
                }
            }
        }
        for reader in &mut self.readers {
            if reader.is_matched != matched_ids.contains(&get_file_id(reader)) {
                (reader.is_matched, reader.changed_at) = (!reader.is_matched, now);
            }
        }
    }

    fn add_reader(&mut self, reader: FileReader<P::Sink>) {
        self.readers.push(reader);
        self.has_new_open_files = true;
    }

    fn read_files(&mut self, failures: &mut Vec<(PathBuf, io::Error)>, now: Instant) -> bool {
        let input = self.input.clone();
        let (mut blocks, mut pending_bytes) = (Vec::new(), 0);
        let (mut closed_indexes, mut is_behind) = (Vec::new(), false);
        for index in 0..self.readers.len() {
            let reader = &mut self.readers[index];
            let previous_id = reader.file.id;
            match reader.read_block(&input, now) {
                Ok(Progress::Read(block)) => {
                    pending_bytes += block.lines.len();
                    blocks.push((index, block));
                }
                Ok(Progress::Skipped) => is_behind = true,
                Ok(Progress::Waiting) => {}
                Ok(Progress::AtEnd) if now < reader.changed_at + ROTATION_GRACE_TIME => {}
                Ok(Progress::AtEnd | Progress::Historic) if reader.is_matched => {
                    input.touch_records(&reader.identity);
                }
                Ok(Progress::AtEnd | Progress::Historic) => {
                    reader.finish_reading(&input);
                    if reader.unterminated_bytes > 0 {
                        input.pipeline.count_drop(DropReason::PartialLine);
                    }
                    closed_indexes.push(index);
                }
                Ok(Progress::Replaced) => {
                    let lost = previous_id.map(|_| LostFile::new(reader.file.clone()));
                    self.lost_files.extend(lost);
                    reader.restart_reading(now);
                    is_behind = true;
                }
                Err(error) => {
                    failures.push((reader.file.path.clone(), error));
                    // The next scan opens it again, which a stale handle of a network mount needs.
                    if now >= reader.changed_at + ROTATION_GRACE_TIME {
                        closed_indexes.push(index);
                    }
                }
            }
            self.has_new_open_files |= reader.file.id != previous_id;
            if pending_bytes >= MAX_PENDING_BYTES || index + 1 == self.readers.len() {
                is_behind |= self.ingest_blocks(std::mem::take(&mut blocks), failures);
                pending_bytes = 0;
            }
        }
        for index in closed_indexes.into_iter().rev() {
            self.readers.remove(index);
            self.has_new_open_files = true;
        }
        is_behind
    }

    /// Ingests `blocks`, each with the index of its reader. Returns whether one of those is behind.
    fn ingest_blocks(
        &mut self,
        blocks: Vec<(usize, Block)>,
        failures: &mut Vec<(PathBuf, io::Error)>,
    ) -> bool {
        // The end of the poll tries again, and reports the error.
        if blocks.is_empty() || self.input.lock_registry().sync_spans().is_err() {
            return false;
        }
        let mut is_behind = false;
        for (index, block) in blocks {
            let reader = &mut self.readers[index];
            let has_successor = block.has_successor;
            match reader.ingest_block(&self.input, block) {
                Ok(()) => is_behind |= has_successor,
                Err(error) => failures.push((reader.file.path.clone(), error)),
            }
        }
        is_behind
    }

    /// Seeks the first `count` lost files, which were lost before this poll's scan. Such a file
    /// may have any name in its directory, and need not be a candidate.
    fn find_lost_files(&mut self, count: usize, now: Instant) {
        if count == 0 {
            return;
        }
        self.has_new_open_files = true;
        let mut open_ids = BTreeSet::new();
        for reader in &self.readers {
            open_ids.extend(list_search_keys(reader));
        }
        let mut lost_files = Vec::from_iter(self.lost_files.drain(..count));
        lost_files.retain(|lost| !open_ids.contains(&lost.get_search_key()));
        let directories = lost_files.iter().filter_map(|lost| lost.file.path.parent());
        for directory in BTreeSet::from_iter(directories.map(Path::to_owned)) {
            self.search_directory(&directory, &mut lost_files, now);
        }
        for mut lost in lost_files {
            lost.remaining_search_count -= 1;
            if lost.remaining_search_count > 0 {
                self.lost_files.push(lost);
            } else if lost.file.id.is_some() {
                tracing::warn!(path = %lost.file.path.display(), "cannot find a rotated file; any unread lines are lost unless it reappears");
                (self.input.pipeline).count_drop(DropReason::RotatedFileMissing);
            }
        }
    }

    /// Follows the files of `directory` that continue `lost_files`, and removes these.
    fn search_directory(&mut self, directory: &Path, lost_files: &mut Vec<LostFile>, now: Instant) {
        let open_ids = BTreeSet::from_iter(self.readers.iter().map(|open| open.get_version().file));
        let times_ns = lost_files.iter().map(|lost| lost.file.version.modified_ns);
        let min_modified_ns =
            (times_ns.min().unwrap_or(0)).saturating_sub(TIME_RESOLUTION.as_nanos() as i64);
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let Some(metadata) = entry.metadata().ok().filter(fs::Metadata::is_file) else {
                continue;
            };
            let candidate = Candidate {
                path: entry.path(),
                log_path: PathBuf::new(),
                version: FileVersion::from(&metadata),
            };
            if candidate.version.modified_ns >= min_modified_ns
                && !open_ids.contains(&candidate.version.file)
                && !self.scanner.is_of_other_input(&candidate.path)
                && let Ok(mut reader) = FileReader::open(&candidate, now)
                && reader.update_identity().is_ok()
            {
                let keys = Vec::from_iter(list_search_keys(&reader));
                let found = lost_files.extract_if(.., |lost| keys.contains(&lost.get_search_key()));
                if let Some(lost) = found.last()
                    && !self.scanner.is_archive_of_input(&candidate.path)
                {
                    reader.file.log_path = lost.file.log_path;
                    self.add_reader(reader);
                }
            }
        }
    }

    fn log_unterminated_lines(&mut self, now: Instant) {
        let previous_paths = std::mem::take(&mut self.unterminated_paths);
        for reader in &self.readers {
            let (path, byte_count) = (&reader.file.path, reader.unterminated_bytes);
            if byte_count > 0 && now >= reader.changed_at + UNTERMINATED_LOG_DELAY {
                if !previous_paths.contains(path) {
                    tracing::info!(path = %path.display(), byte_count, "the last line counts once it has its newline");
                }
                self.unterminated_paths.insert(path.clone());
            }
        }
    }
}

/// What shows that a file continues a lost one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum SearchKey {
    Content(u64),
    /// The inode and the creation time, for a file that had no dated line.
    Inode(u64, u64),
}

fn list_search_keys<S: LineSink>(reader: &FileReader<S>) -> impl Iterator<Item = SearchKey> {
    let file = reader.get_version().file;
    // Without a creation time, the inode may be that of any later file.
    let inode = (file.created_ns > 0).then_some(SearchKey::Inode(file.inode, file.created_ns));
    (reader.identity.list_dated_ids().map(SearchKey::Content)).chain(inode)
}

impl LostFile {
    fn new(file: OpenFile) -> Self {
        Self {
            file,
            remaining_search_count: SEARCH_COUNT,
        }
    }

    fn get_search_key(&self) -> SearchKey {
        let file = self.file.version.file;
        (self.file.id).map_or(
            SearchKey::Inode(file.inode, file.created_ns),
            SearchKey::Content,
        )
    }
}
