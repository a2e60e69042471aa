//! Tracks the files that match one pattern, through rotation and truncation.
//!
//! A renamed or deleted file stays open until it has stopped growing. When a checkpoint has lost its
//! file (to `copytruncate`, or to a rotation while the node was down), the directory is searched for
//! a file with the same content, and the rest of that file is read. So is every rotation that was
//! written since the checkpoint, compressed or not.
//!
//! Lines without a zone get other times if they are read again after a change of zone. So a file
//! that is a copy of known content is followed from the end of that content.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::content::Content;
use super::reader::{
    CommittedOffset, DeviceInode, FileReader, LineSink, Progress, get_file_id, get_modified_ns,
};
use super::rotation::{DirectoryCache, is_rotated_path, list_log_names};
use crate::driver::get_unix_ms;

/// How long a writer may take to reopen its log after a rotation.
const ROTATION_GRACE_TIME: Duration = Duration::from_secs(300);
/// The coarsest of common file systems.
const MODIFICATION_TIME_RESOLUTION_MS: i64 = 2000;
/// A compressor may give an old rotation a new modification time. So this many finished rotations of
/// each log keep their checkpoints, however old they are.
const MIN_FINISHED_COUNT: usize = 2;
/// How long a checkpoint waits for its log, whose file system may not be mounted yet.
const MAX_MISSING_MS: i64 = 7 * 86_400_000;
/// A log that appears after this many others gets only the rotations since the previous scan.
const MAX_SEEN_PATHS: usize = 65_536;

pub struct Follower<S, F> {
    pattern: String,
    create_sink: F,
    readers: Vec<FileReader<S>>,
    /// Checkpoints that have no reader.
    orphans: Vec<CommittedOffset>,
    /// Checkpoints that become orphans again once their log can be opened.
    missing: Vec<CommittedOffset>,
    /// The checkpoints of closed rotations, the last closed first.
    finished: Vec<CommittedOffset>,
    /// Earlier checkpoints of the files that the last poll found truncated. A copy lacks the lines
    /// that were written between the two steps of `copytruncate`.
    before_truncation: Vec<CommittedOffset>,
    /// Each log with a rotation that could not be opened, or is a prefix of it as during
    /// `copytruncate`. Each poll tries these rotations again.
    deferred_rotations: BTreeSet<(PathBuf, PathBuf)>,
    /// The matched files that the scan in progress left unopened, as possible copies of an open file.
    deferred_paths: Vec<PathBuf>,
    /// The paths that failed in the last poll. Each is logged when it starts to fail.
    pub failed_paths: BTreeSet<PathBuf>,
    /// The failures of the poll in progress.
    failures: Vec<(PathBuf, io::Error)>,
    /// The number of checkpoints whose file was not found. Their files may have had unread lines.
    pub missing_count: u64,
    /// A file that has changed since the last scan has at least this modification time.
    scan_time_ns: Option<i64>,
    /// The same for the last scan before the start. It applies to each log's first appearance.
    stop_time_ns: Option<i64>,
    /// The same for the last save before the start. The first scan takes it, for the missing logs.
    save_time_ns: Option<i64>,
    /// The logs that have appeared since the start, or whose rotations the first scan has opened.
    /// An unread rotation of a log has at least the modification time that is its value.
    seen_paths: BTreeMap<PathBuf, i64>,
}

/// Returns the Unix time, less the resolution of modification times.
fn get_scan_time_ns() -> i64 {
    (get_unix_ms() - MODIFICATION_TIME_RESOLUTION_MS).saturating_mul(1_000_000)
}

impl<S: LineSink, F: FnMut() -> S> Follower<S, F> {
    pub fn new(pattern: String, checkpoints: Vec<CommittedOffset>, create_sink: F) -> Self {
        let (finished, orphans) =
            (checkpoints.into_iter()).partition(|checkpoint| checkpoint.is_finished);
        Self {
            pattern,
            create_sink,
            readers: Vec::new(),
            orphans,
            missing: Vec::new(),
            finished,
            before_truncation: Vec::new(),
            deferred_rotations: BTreeSet::new(),
            deferred_paths: Vec::new(),
            failed_paths: BTreeSet::new(),
            failures: Vec::new(),
            missing_count: 0,
            scan_time_ns: None,
            stop_time_ns: None,
            save_time_ns: None,
            seen_paths: BTreeMap::new(),
        }
    }

    /// Sets the time at which the checkpoints were saved, for the logs that they do not name.
    pub fn set_save_time(&mut self, saved_ns: i64) {
        self.save_time_ns = Some(saved_ns - MODIFICATION_TIME_RESOLUTION_MS * 1_000_000);
        if self.orphans.is_empty() {
            self.stop_time_ns = self.save_time_ns;
        }
    }

    pub fn get_checkpoints(&self) -> Vec<CommittedOffset> {
        let followed = self.readers.iter().map(|reader| &reader.checkpoint);
        followed
            .chain(&self.orphans)
            .chain(&self.missing)
            .chain(&self.finished)
            .cloned()
            .collect()
    }

    /// Opens new and rotated files. Returns whether it opened any.
    pub fn open_files(&mut self, now: Instant) -> bool {
        let (mut orphans, previous_count) = (std::mem::take(&mut self.orphans), self.readers.len());
        orphans.extend((self.missing).extract_if(.., |checkpoint| checkpoint.has_readable_path()));
        let expiry_ms = get_unix_ms() - MAX_MISSING_MS;
        (self.missing).retain(|checkpoint| checkpoint.missing_since_ms > Some(expiry_ms));
        let mut directories = DirectoryCache::default();
        // For each path, the time up to which its rotations are known.
        let mut known_times_ns = BTreeMap::new();
        let mut add_known_time = |checkpoint: &CommittedOffset| {
            for path in checkpoint.list_paths() {
                let known_ns = known_times_ns.entry(path.clone()).or_insert(i64::MAX);
                *known_ns = checkpoint.modified_ns.min(*known_ns);
            }
        };
        for mut checkpoint in orphans {
            // Release 0.1 stored the names of symbolic links.
            checkpoint.resolve_links();
            // A log that appears during the search must not make its failure final.
            let is_readable = checkpoint.has_readable_path();
            if !self.resume_checkpoint(&checkpoint, &mut directories, now)
                && !self.resume_as_rotation(&checkpoint, &mut directories, now)
            {
                if checkpoint.offset > 0 && checkpoint.missing_since_ms.is_none() {
                    let (path, offset) = (checkpoint.path.display(), checkpoint.offset);
                    tracing::warn!(%path, offset, "cannot find a rotated file; any lines after the offset are lost unless it reappears");
                    self.missing_count += 1;
                }
                if !is_readable {
                    checkpoint.missing_since_ms.get_or_insert_with(get_unix_ms);
                    self.missing.push(checkpoint.clone());
                }
            }
            add_known_time(&checkpoint);
        }
        let scan_ns = get_scan_time_ns();
        let previous_scan_ns = self.scan_time_ns.replace(scan_ns);
        // Ingestion may have blocked this thread for several rotations.
        for checkpoint in self.open_matching_files(now) {
            add_known_time(&checkpoint);
        }
        // A log may have been both created and rotated since the last scan, or while the node was down.
        if previous_scan_ns.is_none() {
            self.stop_time_ns = self.stop_time_ns.or(known_times_ns.values().max().copied());
        }
        for reader in &self.readers[previous_count..] {
            for path in reader.checkpoint.list_paths() {
                let known_ns = match self.seen_paths.get(path) {
                    Some(&unread_ns) => previous_scan_ns.map(|scan_ns| scan_ns.min(unread_ns)),
                    None if self.seen_paths.len() < MAX_SEEN_PATHS => {
                        self.seen_paths.insert(path.clone(), scan_ns);
                        self.stop_time_ns.or(previous_scan_ns)
                    }
                    None => previous_scan_ns,
                };
                if let Some(known_ns) = known_ns {
                    known_times_ns.entry(path.clone()).or_insert(known_ns);
                }
            }
        }
        // A possible copy may be an empty log of its own. Like a missing log, it has no checkpoint.
        let mut unopened_paths = std::mem::take(&mut self.deferred_paths);
        for path in &unopened_paths {
            if self.seen_paths.len() < MAX_SEEN_PATHS {
                let first_ns = previous_scan_ns.map(|time_ns| self.stop_time_ns.unwrap_or(time_ns));
                (self.seen_paths.entry(path.clone())).or_insert(first_ns.unwrap_or(scan_ns));
            }
            if let (Some(unread_ns), Some(_)) = (self.seen_paths.get_mut(path), previous_scan_ns) {
                known_times_ns.entry(path.clone()).or_insert(*unread_ns);
                // Otherwise every scan would open a damaged rotation again.
                *unread_ns = scan_ns.max(*unread_ns);
            }
        }
        if let Some(saved_ns) = self.save_time_ns.take() {
            unopened_paths.extend(directories.list_missing_logs(Path::new(&self.pattern)));
            for path in unopened_paths {
                let is_unread = |rotated_path: &PathBuf| {
                    fs::metadata(rotated_path)
                        .is_ok_and(|metadata| get_modified_ns(&metadata) >= saved_ns)
                };
                if directories.list_rotations(&path).iter().any(is_unread) {
                    self.seen_paths.insert(path.clone(), scan_ns);
                    known_times_ns.entry(path).or_insert(saved_ns);
                }
            }
        }
        let deferred = std::mem::take(&mut self.deferred_rotations).into_iter();
        let mut rotations = Vec::from_iter(
            (deferred.filter(|(_, rotated_path)| rotated_path.exists()))
                .map(|paths| (paths, i64::MIN)),
        );
        for (path, known_ns) in known_times_ns {
            let rotated_paths = directories.list_rotations(&path).into_iter();
            rotations
                .extend(rotated_paths.map(|rotated_path| ((path.clone(), rotated_path), known_ns)));
        }
        for ((path, rotated_path), known_ns) in rotations {
            if let Err(error) = self.open_rotation(&path, &rotated_path, known_ns, now) {
                self.deferred_rotations.insert((path, rotated_path.clone()));
                self.failures.push((rotated_path, error));
            }
        }
        self.before_truncation.clear();
        self.remove_old_checkpoints();
        self.readers.len() > previous_count
    }

    /// Forgets the finished rotations that no scan would open again.
    fn remove_old_checkpoints(&mut self) {
        if self.finished.is_empty() {
            return;
        }
        let mut known_times_ns = BTreeMap::new();
        let followed = self.readers.iter().map(|reader| &reader.checkpoint);
        for checkpoint in followed.chain(&self.missing) {
            for path in checkpoint.list_paths() {
                let known_ns = known_times_ns.entry(path).or_insert(i64::MAX);
                *known_ns = checkpoint.modified_ns.min(*known_ns);
            }
        }
        let mut counts = BTreeMap::new();
        self.finished.retain(|checkpoint| {
            let Some((path, known_ns)) =
                (checkpoint.list_paths()).find_map(|path| known_times_ns.get_key_value(path))
            else {
                return false;
            };
            let count = counts.entry(*path).or_insert(0);
            *count += 1;
            *count <= MIN_FINISHED_COUNT || checkpoint.modified_ns >= *known_ns
        });
    }

    /// Reads one block of each open file. Returns whether more input is available.
    pub fn read_files(&mut self, now: Instant) -> bool {
        let mut failures = std::mem::take(&mut self.failures);
        let mut is_behind = false;
        self.readers.retain_mut(|reader| {
            let is_closing = reader.is_compressed()
                || (!reader.is_matched && now >= reader.changed_at + ROTATION_GRACE_TIME);
            let start = (reader.is_matched && reader.checkpoint.offset == 0)
                .then(|| reader.checkpoint.clone());
            let result = reader.read_block(now, is_closing);
            // No signature shows a truncation before offset 0, so the next scan looks for rotations.
            self.orphans
                .extend(start.filter(|start| {
                    *start != reader.checkpoint && reader.is_modified_since(start)
                }));
            match result {
                Ok(Progress::AtEnd) if is_closing => {
                    let mut checkpoint = reader.checkpoint.clone();
                    checkpoint.is_finished = true;
                    for path in checkpoint.list_paths() {
                        if let Some(unread_ns) = self.seen_paths.get_mut(path) {
                            *unread_ns = checkpoint.modified_ns.saturating_add(1).max(*unread_ns);
                        }
                    }
                    self.finished.retain(|other| *other != checkpoint);
                    self.finished.insert(0, checkpoint);
                    return false;
                }
                Ok(Progress::AtEnd) => {}
                Ok(Progress::Behind) => is_behind = true,
                Ok(Progress::Truncated) => {
                    self.orphans.push(reader.checkpoint.clone());
                    (self.before_truncation).extend(reader.list_recent_checkpoints());
                    return false;
                }
                // The shutdown interrupted it, and its checkpoint is about to be saved.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    failures.push((reader.checkpoint.path.clone(), error));
                    return !is_closing;
                }
            }
            true
        });
        let previous_paths = std::mem::take(&mut self.failed_paths);
        for (path, error) in failures {
            if !previous_paths.contains(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot follow a file");
            }
            self.failed_paths.insert(path);
        }
        is_behind || !self.orphans.is_empty()
    }

    fn is_followed(&self, id: DeviceInode) -> bool {
        self.readers.iter().any(|reader| reader.id == id)
    }

    /// Returns whether some file has the content of `checkpoint`, and now has a reader.
    fn resume_checkpoint(
        &mut self,
        checkpoint: &CommittedOffset,
        directories: &mut DirectoryCache,
        now: Instant,
    ) -> bool {
        let is_same_file = |reader: &FileReader<S>| reader.checkpoint.has_same_inode(checkpoint);
        if checkpoint.offset == 0 && self.readers.iter().any(is_same_file) {
            return true;
        }
        let mut try_path = |path: &PathBuf| self.try_resume(path, checkpoint, now);
        checkpoint.list_paths().any(|path| {
            try_path(path)
                || directories.list_rotations(path).iter().any(&mut try_path)
                || (directories.list_uncompressed(path).iter()).any(&mut try_path)
        })
    }

    /// Like [`Self::resume_checkpoint`], for a file that was opened under the name of a rotation, and
    /// has since become a later rotation of the same log.
    fn resume_as_rotation(
        &mut self,
        checkpoint: &CommittedOffset,
        directories: &mut DirectoryCache,
        now: Instant,
    ) -> bool {
        let name = checkpoint.path.file_name().unwrap_or_default();
        let min_modified_ns = checkpoint.modified_ns - MODIFICATION_TIME_RESOLUTION_MS * 1_000_000;
        let mut renamed = checkpoint.clone();
        list_log_names(&name.to_string_lossy()).iter().any(|name| {
            renamed.path.set_file_name(name);
            directories
                .list_rotations(&renamed.path)
                .iter()
                .any(|path| {
                    fs::metadata(path)
                        .is_ok_and(|metadata| get_modified_ns(&metadata) >= min_modified_ns)
                        && self.try_resume(path, &renamed, now)
                })
        })
    }

    /// Follows `path` from `checkpoint` and returns true, if it has that content and no reader.
    fn try_resume(&mut self, path: &Path, checkpoint: &CommittedOffset, now: Instant) -> bool {
        fs::metadata(path)
            .is_ok_and(|metadata| metadata.is_file() && !self.is_followed(get_file_id(&metadata)))
            && Content::open(path)
                .and_then(|content| self.add_reader(content, checkpoint, now))
                .unwrap_or(false)
    }

    /// Follows `rotated_path`, a rotation of `path`, unless it is older than `known_ns`, which is
    /// `i64::MIN` for a deferred rotation.
    fn open_rotation(
        &mut self,
        path: &Path,
        rotated_path: &Path,
        known_ns: i64,
        now: Instant,
    ) -> io::Result<()> {
        let metadata = fs::metadata(rotated_path)?;
        if get_modified_ns(&metadata) >= known_ns && !self.is_followed(get_file_id(&metadata)) {
            let mut content = Content::open(rotated_path)?;
            for reader in &mut self.readers {
                if reader.is_matched
                    && reader.checkpoint.has_path(path)
                    && (reader.has_prefix(&mut content)? || reader.is_truncated()?)
                {
                    (self.deferred_rotations).insert((path.to_owned(), rotated_path.to_owned()));
                    return Ok(());
                }
            }
            if !self.resume_copy(path, rotated_path, now)? {
                self.read_from_start(path, content, now)?;
            }
            // Otherwise the next scan would take this for another rotation.
            if let Some(reader) = self.readers.last_mut() {
                reader.is_matched = false;
            }
        }
        Ok(())
    }

    /// If `rotated_path` is a copy of a known rotation of `path`, as compression makes one, follows
    /// it from the end of their common content and returns true.
    fn resume_copy(&mut self, path: &Path, rotated_path: &Path, now: Instant) -> io::Result<bool> {
        let mut checkpoints = Vec::new();
        // If the pattern matches rotations, a checkpoint may have the name of one.
        let is_of_log = |checkpoint: &CommittedOffset| {
            (checkpoint.list_paths()).any(|name| name == path || is_rotated_path(name, path))
        };
        for reader in &mut self.readers {
            if is_of_log(&reader.checkpoint) && !reader.is_matched && !reader.is_compressed() {
                // The open file may have grown since the copy was made.
                checkpoints.extend([reader.read_end_offset()?, reader.checkpoint.clone()]);
            }
        }
        let closed = self.finished.iter().chain(&self.before_truncation);
        checkpoints.extend(closed.filter(|checkpoint| is_of_log(checkpoint)).cloned());
        self.resume_longest(rotated_path, checkpoints, now)
    }

    /// Follows `path` from the last of `checkpoints` that was taken in its content, if any was.
    fn resume_longest(
        &mut self,
        path: &Path,
        mut checkpoints: Vec<CommittedOffset>,
        now: Instant,
    ) -> io::Result<bool> {
        checkpoints.sort_by_key(|checkpoint| std::cmp::Reverse(checkpoint.offset));
        checkpoints.dedup();
        for checkpoint in checkpoints {
            // A compressed file that is damaged before this offset may have earlier lines.
            if (self.add_reader(Content::open(path)?, &checkpoint, now)).unwrap_or(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Follows `path`, which the pattern matches. The copy of an open file is left for a later poll,
    /// since `copytruncate` may be in progress and that file's checkpoint will then resume in it.
    fn open_new_file(&mut self, path: &Path, now: Instant) -> io::Result<()> {
        let mut content = Content::open(path)?;
        if content.is_compressed() {
            return Ok(());
        }
        let is_original = |checkpoint: &CommittedOffset| {
            (checkpoint.list_paths()).any(|log_path| is_rotated_path(path, log_path))
        };
        for reader in &mut self.readers {
            // In this order, a truncation between the two reads is noticed.
            if is_original(&reader.checkpoint)
                && (reader.has_prefix(&mut content)? || reader.is_truncated()?)
            {
                self.deferred_paths.push(path.to_owned());
                return Ok(());
            }
        }
        let mut checkpoints = self.before_truncation.clone();
        checkpoints.retain(is_original);
        if !self.resume_longest(path, checkpoints, now)? {
            self.read_from_start(path, content, now)?;
        }
        Ok(())
    }

    /// Returns the checkpoints of the open files that the pattern has stopped matching.
    fn open_matching_files(&mut self, now: Instant) -> Vec<CommittedOffset> {
        let (mut matched_ids, mut failures) = (BTreeSet::new(), Vec::new());
        let followed_ids = BTreeSet::from_iter(self.readers.iter().map(|reader| reader.id));
        // `glob` inspects each directory of the path twice, even if it has no wildcard.
        let entries = if self.pattern.contains(['*', '?', '[']) {
            Vec::from_iter(glob::glob(&self.pattern).into_iter().flatten())
        } else {
            vec![Ok(PathBuf::from(&self.pattern))]
        };
        for entry in entries {
            let path = match entry {
                Ok(path) => path,
                Err(error) => {
                    failures.push((error.path().to_owned(), io::Error::other(error)));
                    continue;
                }
            };
            let result = fs::metadata(&path).and_then(|metadata| {
                let id = get_file_id(&metadata);
                if metadata.is_file() && matched_ids.insert(id) && !followed_ids.contains(&id) {
                    self.open_new_file(&path, now)?;
                }
                Ok(())
            });
            failures.extend(result.err().map(|error| (path, error)));
        }
        let mut rotated = Vec::new();
        for reader in &mut self.readers {
            if reader.is_matched != matched_ids.contains(&reader.id) {
                (reader.is_matched, reader.changed_at) = (!reader.is_matched, now);
                rotated.extend((!reader.is_matched).then(|| reader.checkpoint.clone()));
            }
        }
        if matched_ids.is_empty() && failures.is_empty() {
            failures.push((
                self.pattern.clone().into(),
                io::Error::other("no regular file matches yet"),
            ));
        }
        self.failures.append(&mut failures);
        rotated
    }

    fn read_from_start(&mut self, path: &Path, content: Content, now: Instant) -> io::Result<bool> {
        let mut checkpoint = CommittedOffset::from_start(path, &content)?;
        checkpoint.resolve_links();
        self.add_reader(content, &checkpoint, now)
    }

    /// Returns false if `checkpoint` was taken in other content.
    fn add_reader(
        &mut self,
        content: Content,
        checkpoint: &CommittedOffset,
        now: Instant,
    ) -> io::Result<bool> {
        let reader = FileReader::resume(content, checkpoint, &mut self.create_sink, now)?;
        Ok(reader.map(|reader| self.readers.push(reader)).is_some())
    }
}
