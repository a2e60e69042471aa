//! Tracks the files that match one pattern, through rotation and truncation.
//!
//! A renamed or deleted file stays open until it has stopped growing. When a checkpoint has lost its
//! file (to `copytruncate`, or to a rotation while the node was down), the directory is searched for
//! a file with the same content, and the rest of that file is read. So is every rotation that was
//! written since the checkpoint, compressed or not.
//!
//! Lines without a zone get other times if they are read again after a change of zone. So names and
//! modification times decide only which files are opened, and content decides where reading starts.
//! A file with the name of a rotation may be a log, a rotation or a copy. It is opened like any
//! other, and is pending until [`Follower::resolve_pending_files`] can tell from its content.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::content::Content;
use super::reader::{
    CommittedOffset, DeviceInode, FileReader, LineSink, Progress, get_changed_ns, get_file_id,
    get_modified_ns,
};
use super::rotation::{
    DirectoryCache, differs_from_input, has_compression_suffix, is_being_compressed, is_of_log,
    list_log_paths,
};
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
/// A log that appears after the first scan and this many others gets only the rotations since the
/// previous scan.
const MAX_SEEN_PATHS: usize = if cfg!(test) { 4096 } else { 65_536 };
/// Each archive that is being read keeps a decoder and a block in memory, so further ones wait.
const MAX_ACTIVE_ARCHIVES: usize = 8;

pub struct Follower<S, F> {
    pattern: String,
    /// The last component of `pattern`.
    name_pattern: glob::Pattern,
    create_sink: F,
    readers: Vec<FileReader<S>>,
    /// Checkpoints that have no reader.
    orphans: Vec<CommittedOffset>,
    /// Checkpoints that become orphans again once their log can be opened.
    missing: Vec<CommittedOffset>,
    /// A checkpoint for each matched path that cannot be opened, or whose rotations still cannot.
    waiting: BTreeMap<PathBuf, CommittedOffset>,
    /// The checkpoints of closed rotations, the last closed first.
    finished: Vec<CommittedOffset>,
    /// By inode, the positions at which the first scan may start a file that no checkpoint resumes.
    fallbacks: BTreeMap<u64, Vec<CommittedOffset>>,
    /// Earlier checkpoints of the files that the last poll found truncated. A copy lacks the lines
    /// that were written between the two steps of `copytruncate`. Also the checkpoints whose file
    /// this scan did not find by name.
    before_truncation: Vec<CommittedOffset>,
    /// Each log with a rotation that could not be opened, or is still being compressed. Each poll
    /// tries these rotations again.
    deferred_rotations: BTreeSet<(PathBuf, PathBuf)>,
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
    /// The pattern's directories at the last scan. A mount replaces one.
    directory_ids: BTreeSet<DeviceInode>,
    /// The logs that have appeared since the start, or whose rotations have. An unread rotation of a
    /// log has at least the modification time that is its value. This dates the search where the
    /// previous scan did not look: in a new directory, or beside the target of a symbolic link.
    seen_paths: BTreeMap<PathBuf, i64>,
    /// Returns the Unix time, on the clock of modification times.
    pub get_time_ms: fn() -> i64,
}

impl<S: LineSink, F: FnMut() -> S> Follower<S, F> {
    pub fn new(pattern: String, checkpoints: Vec<CommittedOffset>, create_sink: F) -> Self {
        let written_back = checkpoints
            .iter()
            .filter_map(CommittedOffset::get_written_back_checkpoint);
        let written_back = Vec::from_iter(written_back);
        let (waiting, checkpoints): (Vec<_>, Vec<_>) =
            (checkpoints.into_iter()).partition(|checkpoint| checkpoint.is_waiting);
        let waiting = (waiting.into_iter())
            .filter_map(|checkpoint| Some((checkpoint.list_paths().last()?.clone(), checkpoint)));
        let (finished, orphans) =
            (checkpoints.into_iter()).partition(|checkpoint| checkpoint.is_finished);
        let name = Path::new(&pattern).file_name().unwrap_or_default();
        let mut follower = Self {
            name_pattern: glob::Pattern::new(&name.to_string_lossy()).unwrap_or_default(),
            pattern,
            create_sink,
            readers: Vec::new(),
            orphans,
            missing: Vec::new(),
            waiting: waiting.collect(),
            finished,
            fallbacks: BTreeMap::new(),
            before_truncation: Vec::new(),
            deferred_rotations: BTreeSet::new(),
            failed_paths: BTreeSet::new(),
            failures: Vec::new(),
            missing_count: 0,
            scan_time_ns: None,
            stop_time_ns: None,
            directory_ids: BTreeSet::new(),
            seen_paths: BTreeMap::new(),
            get_time_ms: get_unix_ms,
        };
        follower.add_fallbacks(written_back);
        follower
    }

    /// Lets the first scan skip what was read before `checkpoints`, in files that no checkpoint resumes.
    pub fn add_fallbacks(&mut self, checkpoints: Vec<CommittedOffset>) {
        for checkpoint in checkpoints {
            (self.fallbacks.entry(checkpoint.inode).or_default()).push(checkpoint);
        }
    }

    /// Sets the time of the last scan before the checkpoints were saved, for the logs that they do not name.
    pub fn set_save_time(&mut self, saved_ns: i64) {
        self.stop_time_ns = Some(saved_ns - MODIFICATION_TIME_RESOLUTION_MS * 1_000_000);
    }

    /// Returns the time for [`Self::set_save_time`]. Ingestion may have blocked the scans since then.
    pub fn get_save_time(&self) -> Option<i64> {
        (self.scan_time_ns).map(|time_ns| time_ns + MODIFICATION_TIME_RESOLUTION_MS * 1_000_000)
    }

    pub fn get_checkpoints(&self) -> Vec<CommittedOffset> {
        let unopened = (self.orphans.iter())
            .chain(&self.missing)
            .chain(self.waiting.values())
            .chain(&self.finished);
        // A deleted file's checkpoint would resume in its copy, before the later one of that copy.
        let followed = (self.readers.iter())
            .filter(|reader| !(reader.is_replaced && reader.is_copied))
            .map(FileReader::get_saved_checkpoint);
        followed.chain(unopened.cloned()).collect()
    }

    /// Opens new and rotated files. Returns whether it opened any.
    pub fn open_files(&mut self, now: Instant) -> bool {
        let (mut orphans, previous_count) = (std::mem::take(&mut self.orphans), self.readers.len());
        let now_ms = (self.get_time_ms)();
        orphans.extend((self.missing).extract_if(.., |checkpoint| checkpoint.has_readable_path()));
        let expiry_ms = now_ms - MAX_MISSING_MS;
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
        let mut orphans = Vec::from_iter(orphans.into_iter().map(|mut checkpoint| {
            // Release 0.1 stored the names of symbolic links.
            checkpoint.resolve_links();
            add_known_time(&checkpoint);
            // A log that appears during the search must not make its failure final.
            let is_readable = checkpoint.has_readable_path();
            (checkpoint, is_readable)
        }));
        directories.repeat_search(|directories| {
            orphans.retain(|(checkpoint, _)| {
                !self.resume_checkpoint(checkpoint, directories, now)
                    && !self.resume_as_rotation(checkpoint, directories, now)
            });
            orphans.is_empty()
        });
        for (mut checkpoint, is_readable) in orphans {
            // No signature finds an unread `a.log.1` that has become `a.log.2.gz`.
            if checkpoint.is_before_first_content() {
                for path in list_log_paths(&checkpoint.path) {
                    let mut renamed = checkpoint.clone();
                    renamed.path = path;
                    add_known_time(&renamed);
                }
            }
            if checkpoint.offset > 0 && checkpoint.missing_since_ms.is_none() {
                let (path, offset) = (checkpoint.path.display(), checkpoint.offset);
                tracing::warn!(%path, offset, "cannot find a rotated file; any lines after the offset are lost unless it reappears");
                self.missing_count += 1;
                self.before_truncation.push(checkpoint.clone());
            }
            if !is_readable {
                checkpoint.missing_since_ms.get_or_insert(now_ms);
                self.missing.push(checkpoint);
            }
        }
        let scan_ns = (now_ms - MODIFICATION_TIME_RESOLUTION_MS).saturating_mul(1_000_000);
        let previous_scan_ns = self.scan_time_ns.replace(scan_ns);
        // Ingestion may have blocked this thread for several rotations.
        for checkpoint in self.open_matching_files(now) {
            add_known_time(&checkpoint);
        }
        let unopened_paths = self.list_unopened_logs();
        for (path, checkpoint) in &self.waiting {
            if !unopened_paths.contains(path) {
                add_known_time(checkpoint);
            }
        }
        // rsync replaces a log before it delivers the rotation that has the rest of the old file.
        for reader in self.readers.iter().filter(|reader| reader.is_replaced) {
            // It also resets the directory's modification time, but not its change time.
            let directory = reader.checkpoint.path.parent().map(fs::metadata);
            if let Some(Ok(metadata)) = directory
                && Some(get_modified_ns(&metadata).max(get_changed_ns(&metadata)))
                    >= previous_scan_ns
            {
                add_known_time(&reader.checkpoint);
            }
        }
        // A log may have been both created and rotated since the last scan, or while the node was down.
        if previous_scan_ns.is_none() {
            let newest_ns = (known_times_ns.values().max().copied()).max(self.get_finished_time());
            self.stop_time_ns = newest_ns.into_iter().chain(self.stop_time_ns).min();
        }
        let previous_ids = std::mem::take(&mut self.directory_ids);
        let opened = self.readers[previous_count..].iter();
        let mut paths =
            Vec::from_iter(opened.flat_map(|reader| reader.checkpoint.list_paths().cloned()));
        paths.extend(self.list_missing_logs(&mut directories, &previous_ids, previous_scan_ns));
        for path in paths {
            let unread_ns = match self.seen_paths.get(&path) {
                _ if self.was_scanned(&path, &previous_ids) => None,
                Some(&unread_ns) => Some(unread_ns),
                None if previous_scan_ns.is_none() || self.seen_paths.len() < MAX_SEEN_PATHS => {
                    self.stop_time_ns
                }
                None => None,
            };
            if self.seen_paths.len() < MAX_SEEN_PATHS {
                self.seen_paths.entry(path.clone()).or_insert(scan_ns);
            }
            if let Some(known_ns) = unread_ns.into_iter().chain(previous_scan_ns).min() {
                known_times_ns.entry(path).or_insert(known_ns);
            }
        }
        let unread_ns = previous_scan_ns.or(self.stop_time_ns);
        self.stop_time_ns.get_or_insert(scan_ns);
        for (path, rotated_path) in std::mem::take(&mut self.deferred_rotations) {
            self.open_or_defer_rotation(&path, rotated_path, i64::MIN, now);
        }
        directories.repeat_search(|directories| {
            for (path, known_ns) in &known_times_ns {
                for rotated_path in directories.list_rotations(path) {
                    self.open_or_defer_rotation(path, rotated_path, *known_ns, now);
                }
            }
            known_times_ns.is_empty()
        });
        self.update_waiting_logs(unopened_paths, unread_ns);
        self.resolve_pending_files(now);
        self.before_truncation.clear();
        self.fallbacks.clear();
        self.remove_old_checkpoints(scan_ns);
        self.readers.len() > previous_count
    }

    /// Returns the matched paths that this scan could not open, for their mode or for lack of a descriptor.
    fn list_unopened_logs(&self) -> BTreeSet<PathBuf> {
        let unopened = self.failures.iter().filter(|(path, error)| {
            error.kind() != io::ErrorKind::NotFound && !has_compression_suffix(path)
        });
        unopened.map(|(path, _)| path.clone()).collect()
    }

    /// Gives each file of `unopened_paths` a waiting checkpoint that is no later than `unread_ns`,
    /// and removes those of the logs that are open with all their rotations.
    fn update_waiting_logs(&mut self, unopened_paths: BTreeSet<PathBuf>, unread_ns: Option<i64>) {
        let deferred = BTreeSet::from_iter(self.deferred_rotations.iter().map(|(path, _)| path));
        self.waiting.retain(|path, checkpoint| {
            unopened_paths.contains(path)
                || checkpoint.list_paths().any(|path| deferred.contains(path))
        });
        for path in unopened_paths {
            if !self.waiting.contains_key(&path)
                && let Some(metadata) = fs::metadata(&path).ok().filter(fs::Metadata::is_file)
            {
                let mut checkpoint = CommittedOffset::from_start(&path, &metadata);
                checkpoint.modified_ns = checkpoint.modified_ns.min(unread_ns.unwrap_or(i64::MAX));
                checkpoint.is_waiting = true;
                self.waiting.insert(path, checkpoint);
            }
        }
    }

    /// Returns the logs that have rotations but do not exist, in the directories that are not among
    /// `previous_ids` or have changed since `previous_scan_ns`.
    fn list_missing_logs(
        &mut self,
        directories: &mut DirectoryCache,
        previous_ids: &BTreeSet<DeviceInode>,
        previous_scan_ns: Option<i64>,
    ) -> Vec<PathBuf> {
        let (pattern, mut paths) = (Path::new(&self.pattern), Vec::new());
        let parent = pattern.parent().unwrap_or(pattern);
        // `a/**/*.log` covers `a`, but the expansion of `a/**` omits it.
        let root = parent.parent().filter(|_| parent.ends_with("**"));
        let parents = [parent].into_iter().chain(root);
        for directory in parents
            .flat_map(|path| expand_pattern(&path.to_string_lossy()))
            .flatten()
        {
            let Ok(metadata) = fs::metadata(&directory) else {
                continue;
            };
            let id = get_file_id(&metadata);
            self.directory_ids.insert(id);
            let is_changed =
                !previous_ids.contains(&id) || Some(get_modified_ns(&metadata)) >= previous_scan_ns;
            if is_changed && !pattern.exists() {
                paths.extend(directories.list_missing_logs(&directory, &self.name_pattern));
            }
        }
        paths
    }

    /// Returns whether a scan of the directories `ids` has covered the log `path`, present or not.
    fn was_scanned(&self, path: &Path, ids: &BTreeSet<DeviceInode>) -> bool {
        let (name, parent) = (path.file_name(), path.parent().unwrap_or(path));
        name.is_some_and(|name| self.name_pattern.matches(&name.to_string_lossy()))
            && fs::metadata(parent).is_ok_and(|metadata| ids.contains(&get_file_id(&metadata)))
    }

    /// Returns the latest modification time of a finished rotation.
    fn get_finished_time(&self) -> Option<i64> {
        self.finished
            .iter()
            .map(|finished| finished.modified_ns)
            .max()
    }

    /// Forgets the finished rotations that no scan would open again, before or after a restart.
    fn remove_old_checkpoints(&mut self, scan_ns: i64) {
        if self.finished.is_empty() {
            return;
        }
        let mut known_times_ns = BTreeMap::new();
        let followed = (self.readers.iter().map(|reader| &reader.checkpoint))
            .map(|checkpoint| (checkpoint, checkpoint.list_paths().cloned().collect()));
        // The search for a missing `a.log.1` opens `a.log.1.gz`, whichever rotation has that name.
        let missing = (self.missing.iter().chain(self.waiting.values()))
            .map(|missing| (missing, list_possible_logs(missing)));
        for (checkpoint, paths) in followed.chain(missing) {
            for path in paths {
                let known_ns = known_times_ns.entry(path).or_insert(i64::MAX);
                *known_ns = checkpoint.modified_ns.min(*known_ns);
            }
        }
        // For a log without a checkpoint, the next start searches from no earlier time.
        let next_stop_ns = self.get_finished_time().unwrap_or(scan_ns).min(scan_ns);
        let mut counts = BTreeMap::new();
        self.finished.retain(|checkpoint| {
            let followed_path = (checkpoint.list_paths())
                .find_map(|path| Some(known_times_ns.get_key_value(path)?.0));
            let is_among_last = followed_path.is_some_and(|path| {
                let count = counts.entry(path).or_insert(0);
                *count += 1;
                *count <= MIN_FINISHED_COUNT
            });
            let stop_ns = (self.stop_time_ns).filter(|_| {
                !(checkpoint.list_paths()).all(|path| self.seen_paths.contains_key(path))
            });
            is_among_last
                || (list_possible_logs(checkpoint).iter())
                    .filter_map(|path| known_times_ns.get(path).copied())
                    .chain(stop_ns)
                    .chain([next_stop_ns])
                    .any(|known_ns| checkpoint.modified_ns >= known_ns)
        });
    }

    /// Reads one block of each open file. Returns whether more input is available.
    pub fn read_files(&mut self, now: Instant) -> bool {
        let mut failures = std::mem::take(&mut self.failures);
        let (mut is_behind, mut archive_count) = (false, 0);
        self.readers.retain_mut(|reader| {
            if reader.is_compressed() && archive_count == MAX_ACTIVE_ARCHIVES {
                return true;
            }
            let is_idle = |reader: &FileReader<S>| now >= reader.changed_at + ROTATION_GRACE_TIME;
            let is_closing = (reader.is_compressed() && !reader.is_pending())
                || (!reader.is_matched && is_idle(reader) && !reader.has_new_length());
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
                    if checkpoint.offset > 0 {
                        self.finished.retain(|other| *other != checkpoint);
                        self.finished.insert(0, checkpoint);
                    }
                    return false;
                }
                Ok(Progress::AtEnd) => {}
                Ok(Progress::Behind) => {
                    is_behind = true;
                    archive_count += usize::from(reader.is_compressed());
                }
                Ok(Progress::Truncated) => {
                    self.orphans.push(reader.checkpoint.clone());
                    (self.before_truncation).extend(reader.list_recent_checkpoints(u64::MAX));
                    return false;
                }
                // The shutdown interrupted it, and its checkpoint is about to be saved.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    failures.push((reader.checkpoint.path.clone(), error));
                    // The writer of an incomplete archive may still be at work.
                    return !is_closing || (reader.is_compressed() && !is_idle(reader));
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
        checkpoint.list_paths().any(|path| {
            self.try_resume(path, checkpoint, now)
                || (0..self.readers.len()).any(|index| {
                    checkpoint.offset > 0
                        && self.readers[index].pending_logs.contains(path)
                        && (self.resume_pending(index, checkpoint, now)).unwrap_or(false)
                })
                || (sort_newest_first(directories.list_rotations(path)).iter())
                    .any(|path| self.try_resume(path, checkpoint, now))
                || (directories.list_uncompressed(path).iter())
                    .any(|path| self.try_resume(path, checkpoint, now))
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
        let min_modified_ns = checkpoint.modified_ns - MODIFICATION_TIME_RESOLUTION_MS * 1_000_000;
        let mut renamed = checkpoint.clone();
        list_log_paths(&checkpoint.path).into_iter().any(|path| {
            renamed.path = path;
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
                .and_then(|content| self.add_reader(path, content, checkpoint, now))
                .unwrap_or(false)
    }

    /// Calls [`Self::open_rotation`], and defers a rotation that exists but cannot be opened.
    fn open_or_defer_rotation(
        &mut self,
        path: &Path,
        rotated_path: PathBuf,
        known_ns: i64,
        now: Instant,
    ) {
        if let Err(error) = self.open_rotation(path, &rotated_path, known_ns, now)
            && error.kind() != io::ErrorKind::NotFound
        {
            (self.deferred_rotations).insert((path.to_owned(), rotated_path.clone()));
            self.failures.push((rotated_path, error));
        }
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
        if get_modified_ns(&metadata) < known_ns
            || self.is_followed(get_file_id(&metadata))
            || (self.finished.iter()).any(|finished| finished.is_of_unchanged_file(&metadata))
        {
            return Ok(());
        }
        // Each poll retries a deferred rotation, so only the first attempt compares the contents.
        if is_being_compressed(rotated_path)
            && (known_ns == i64::MIN || !differs_from_input(rotated_path))
        {
            (self.deferred_rotations).insert((path.to_owned(), rotated_path.to_owned()));
            return Ok(());
        }
        let content = Content::open(rotated_path)?;
        // `a_100234.1.log` is named as a rotation of both `a.log` and `a_100234.log`.
        let followed = self.readers.iter().map(|reader| &reader.checkpoint);
        let log_paths = list_log_paths(rotated_path);
        let specific_path = (followed
            .chain(&self.missing)
            .map(|other| other.path.as_path()))
        .filter(|other| log_paths.iter().any(|log_path| log_path == other))
        .filter(|other| *other != path && is_of_log(other, path))
        .min_by_key(|other| other.as_os_str().len());
        let checkpoint =
            CommittedOffset::from_start(specific_path.unwrap_or(path), &content.get_metadata()?);
        if self.add_reader(rotated_path, content, &checkpoint, now)?
            && let Some(reader) = self.readers.last_mut()
        {
            // Otherwise the next scan would take this for another rotation.
            reader.is_matched = false;
        }
        Ok(())
    }

    /// Decides where each pending file that has content is read from.
    fn resolve_pending_files(&mut self, now: Instant) {
        let mut indexes = Vec::from_iter((0..self.readers.len()).filter(|index| {
            let reader = &self.readers[*index];
            reader.has_pending_content()
                && !(reader.is_being_written(now) && self.before_truncation.is_empty())
        }));
        if indexes.is_empty() {
            return;
        }
        // An original is resolved before its copies, which have longer names or are compressed.
        indexes.sort_by_key(|index| {
            let reader = &self.readers[*index];
            (reader.is_compressed(), reader.pending_logs.len())
        });
        let mut indexes_by_path = BTreeMap::<PathBuf, Vec<usize>>::new();
        for (index, reader) in self.readers.iter().enumerate() {
            for path in reader.checkpoint.list_paths() {
                indexes_by_path.entry(path.clone()).or_default().push(index);
            }
        }
        let deleted = (self.readers.iter())
            .filter(|reader| !reader.is_matched && reader.is_deleted())
            .map(|reader| &reader.checkpoint);
        let removed = Vec::from_iter(deleted.chain(&self.before_truncation).cloned());
        for index in indexes {
            let log_paths = self.readers[index].pending_logs.iter();
            let originals = log_paths.filter_map(|path| indexes_by_path.get(path));
            let originals = Vec::from_iter(originals.flatten().copied());
            if let Err(error) = self.resolve_pending_file(index, &originals, &removed, now) {
                let reader = &mut self.readers[index];
                reader.changed_at = now;
                self.failures.push((reader.checkpoint.path.clone(), error));
            }
        }
    }

    /// Leaves the reader `index` pending if `copytruncate` may be writing it from one of the readers
    /// `originals`. After the truncation, that reader's checkpoint resumes in the copy.
    fn resolve_pending_file(
        &mut self,
        index: usize,
        originals: &[usize],
        removed: &[CommittedOffset],
        now: Instant,
    ) -> io::Result<()> {
        self.readers[index].detect_compression()?;
        for original_index in originals {
            if let Ok([reader, original]) = self.readers.get_disjoint_mut([index, *original_index])
                && !original.is_pending()
            {
                // In this order, a truncation between the two reads is noticed.
                if original.has_prefix(reader)? {
                    return Ok(());
                }
                // logrotate's `copy` leaves the log whole. A damaged archive is no copy.
                let copy_end =
                    (reader.is_compressed() && original.is_matched && !original.is_compressed())
                        .then(|| original.find_end_of_copy(reader).ok()?)
                        .flatten();
                if original.is_truncated()? {
                    // It may have unread lines, so it must not be closed as idle.
                    reader.changed_at = now;
                    return Ok(());
                }
                if let Some(end) = copy_end.map(|end| reader.checkpoint.with_position_of(&end))
                    && self.resume_pending(index, &end, now)?
                {
                    return Ok(());
                }
            }
        }
        self.resume_after_known_content(index, removed, now)
    }

    /// Starts the pending reader `index` at the last checkpoint of its possible logs that was taken
    /// in the same content, or at offset 0. An archive may also be of a file that has disappeared, whose
    /// checkpoint is in `removed`.
    fn resume_after_known_content(
        &mut self,
        index: usize,
        removed: &[CommittedOffset],
        now: Instant,
    ) -> io::Result<()> {
        let log_paths = self.readers[index].pending_logs.clone();
        let is_related = |checkpoint: &CommittedOffset| {
            (checkpoint.list_paths())
                .any(|path| log_paths.iter().any(|log_path| is_of_log(path, log_path)))
        };
        let is_compressed = self.readers[index].is_compressed();
        // An archive with no rotated name, such as `a-1.log.gz`, may be of any log of its directory.
        let is_candidate = |checkpoint: &CommittedOffset| match &log_paths[..] {
            [log_path] if is_compressed => {
                (checkpoint.list_paths()).any(|path| path.parent() == log_path.parent())
            }
            _ => is_related(checkpoint),
        };
        // Logs with names such as `10.1.2.3.log` are all related, as rotations of `10.log`.
        let max_offset = self.readers[index].get_max_offset()?;
        let closed = (self.finished.iter().chain(&self.before_truncation))
            .filter(|closed| closed.offset <= max_offset);
        let mut checkpoints = Vec::from_iter(closed.filter(|closed| is_candidate(closed)).cloned());
        for reader in &mut self.readers {
            // An uncompressed copy of a matched file would be a prefix of it.
            if (is_compressed || !reader.is_matched) && is_candidate(&reader.checkpoint) {
                if reader.checkpoint.offset <= max_offset {
                    checkpoints.push(reader.checkpoint.clone());
                }
                // Only a copy of a truncated log can end before the last checkpoint.
                if is_related(&reader.checkpoint) {
                    checkpoints.extend(reader.list_recent_checkpoints(max_offset));
                }
            }
            // Nothing truncates a rotation, so its reader will reach its end.
            if is_compressed
                && (!reader.is_matched || reader.is_deleted())
                && !reader.is_compressed()
                && !reader.is_pending()
                && is_related(&reader.checkpoint)
            {
                let end = reader.read_end_offset()?;
                // After a restart, that reader could not resume in a copy without a signature.
                if reader.checkpoint.offset == 0 && end.offset > 0 {
                    self.readers[index].changed_at = now;
                    return Ok(());
                }
                checkpoints.push(end);
            }
        }
        let reader = &mut self.readers[index];
        let mut known = reader.find_last_checkpoint(checkpoints)?;
        // `a.log` may have become `old-20270109.log.gz`, which is named as a rotation of `old.log`.
        if known.is_none() && is_compressed && log_paths.len() > 1 {
            let is_beside = |checkpoint: &&CommittedOffset| {
                (checkpoint.list_paths()).any(|path| path.parent() == log_paths[0].parent())
            };
            known =
                reader.find_last_checkpoint(removed.iter().filter(is_beside).cloned().collect())?;
        }
        // The rest may be known content. Only this scan has `before_truncation`, so that cannot wait.
        if reader.is_being_written(now) && self.before_truncation.is_empty() {
            return Ok(());
        }
        if let Some(known) = known {
            let start = reader.checkpoint.clone();
            let is_modified = reader.is_matched && reader.is_modified_since(&start);
            if self.resume_pending(index, &start.with_position_of(&known), now)? {
                // It may be a log with a known header, so it gets the search of `read_files`.
                self.orphans.extend(is_modified.then_some(start));
                return Ok(());
            }
        }
        self.readers[index].pending_logs.clear();
        Ok(())
    }

    /// Moves the pending reader `index` to `checkpoint`. Returns false if that was taken in other content.
    fn resume_pending(
        &mut self,
        index: usize,
        checkpoint: &CommittedOffset,
        now: Instant,
    ) -> io::Result<bool> {
        let pending = &mut self.readers[index];
        let content = pending.reopen_content()?;
        let reader = FileReader::resume(content, checkpoint, &mut self.create_sink, now)?;
        let Some(mut reader) = reader else {
            return Ok(false);
        };
        reader.is_matched = pending.is_matched;
        *pending = reader;
        Ok(true)
    }

    /// Follows `path`, which the pattern matches, unless it is compressed.
    fn open_new_file(&mut self, path: &Path, now: Instant) -> io::Result<()> {
        // A compressor creates its output before it writes the magic number.
        if has_compression_suffix(path) && fs::metadata(path)?.len() == 0 {
            return Ok(());
        }
        let mut content = Content::open(path)?;
        if !content.is_compressed() {
            let mut checkpoint = CommittedOffset::from_start(path, &content.get_metadata()?);
            for fallback in self.fallbacks.get(&checkpoint.inode).into_iter().flatten() {
                if fallback.offset > checkpoint.offset
                    && fallback.is_position_in(&checkpoint, &mut content)
                {
                    checkpoint = checkpoint.with_position_of(fallback);
                }
            }
            // rsync replaces a file with a longer copy, whose known lines must not count again.
            for reader in &mut self.readers {
                if reader.is_matched
                    && !reader.is_compressed()
                    && reader.checkpoint.path.as_os_str() == checkpoint.path.as_os_str()
                    && reader.is_continued_by(&mut content).unwrap_or(false)
                    && !reader.is_truncated().unwrap_or(true)
                {
                    if reader.checkpoint.offset > 0 {
                        checkpoint = checkpoint.with_position_of(&reader.checkpoint);
                    }
                    reader.hand_over_to_copy(&mut content, &mut checkpoint);
                }
            }
            self.add_reader(path, content, &checkpoint, now)?;
        }
        Ok(())
    }

    /// Returns the checkpoints of the open files that the pattern has stopped matching.
    fn open_matching_files(&mut self, now: Instant) -> Vec<CommittedOffset> {
        let (mut matched_ids, mut failures) = (BTreeSet::new(), Vec::new());
        let followed_ids = BTreeSet::from_iter(self.readers.iter().map(|reader| reader.id));
        for entry in expand_pattern(&self.pattern) {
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
                reader.is_replaced = !reader.is_matched && reader.is_deleted();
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

    /// Follows `content`, the file at `path`. Returns false if `checkpoint` was taken in other content.
    fn add_reader(
        &mut self,
        path: &Path,
        content: Content,
        checkpoint: &CommittedOffset,
        now: Instant,
    ) -> io::Result<bool> {
        let reader = FileReader::resume(content, checkpoint, &mut self.create_sink, now)?;
        let Some(mut reader) = reader else {
            return Ok(false);
        };
        if checkpoint.offset == 0 {
            reader.pending_logs = list_log_paths(path);
        }
        self.readers.push(reader);
        Ok(true)
    }
}

/// An archive is decompressed to be compared, and an old one is the least likely to match.
fn sort_newest_first(mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
    paths.sort_by_cached_key(|path| Reverse(path.metadata().ok().as_ref().map(get_modified_ns)));
    paths
}

fn expand_pattern(pattern: &str) -> Vec<glob::GlobResult> {
    // `glob` inspects each directory of the path twice, even if it has no wildcard.
    if pattern.contains(['*', '?', '[']) {
        Vec::from_iter(glob::glob(pattern).into_iter().flatten())
    } else {
        vec![Ok(PathBuf::from(pattern))]
    }
}

/// Returns the names of `checkpoint`, and the logs of which they can be rotations.
fn list_possible_logs(checkpoint: &CommittedOffset) -> Vec<PathBuf> {
    let log_paths = (checkpoint.list_paths()).flat_map(|path| list_log_paths(path));
    checkpoint.list_paths().cloned().chain(log_paths).collect()
}
