//! Tracks the files that match one pattern, through rotation and truncation.
//!
//! A renamed or deleted file stays open until it has stopped growing. When a checkpoint has lost its
//! file (to `copytruncate`, or to a rotation while the node was down), the directory is searched for
//! a file with the same content, and the rest of that file is read.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::reader::{Checkpoint, FileReader, LineSink, Progress, get_file_id};

/// How long a writer may take to reopen its log after a rotation.
const ROTATION_GRACE_TIME: Duration = Duration::from_secs(300);
/// The magic numbers of gzip, zstd, xz and bzip2.
const COMPRESSED_PREFIXES: [&[u8; 3]; 4] = [b"\x1f\x8b\x08", b"\x28\xb5\x2f", b"\xfd7z", b"BZh"];

pub struct Follower<S, F> {
    pattern: String,
    create_sink: F,
    readers: Vec<FileReader<S>>,
    /// Checkpoints that have no reader.
    orphans: Vec<Checkpoint>,
    /// The paths that failed in the last poll. Each is logged when it starts to fail.
    pub failed_paths: BTreeSet<PathBuf>,
}

impl<S: LineSink, F: FnMut() -> S> Follower<S, F> {
    pub fn new(pattern: String, checkpoints: Vec<Checkpoint>, create_sink: F) -> Self {
        Self {
            pattern,
            create_sink,
            readers: Vec::new(),
            orphans: checkpoints,
            failed_paths: BTreeSet::new(),
        }
    }

    pub fn get_checkpoints(&self) -> Vec<Checkpoint> {
        let followed = self.readers.iter().map(|reader| &reader.checkpoint);
        followed.chain(&self.orphans).cloned().collect()
    }

    /// Opens new files, and reads one block of each file. Returns whether more input is available.
    pub fn poll_files(&mut self, now: Instant) -> bool {
        for checkpoint in std::mem::take(&mut self.orphans) {
            self.resume_checkpoint(&checkpoint, now);
        }
        let mut failures = self.open_matching_files(now);
        let mut is_behind = false;
        self.readers.retain_mut(|reader| {
            let is_expired = |reader: &FileReader<S>| {
                !reader.is_matched && now >= reader.changed_at + ROTATION_GRACE_TIME
            };
            match reader.read_block(now, is_expired(reader)) {
                Ok(Progress::AtEnd) => return !is_expired(reader),
                Ok(Progress::Behind) => is_behind = true,
                Ok(Progress::Truncated) => {
                    self.orphans.push(reader.checkpoint.clone());
                    return false;
                }
                Err(error) => {
                    failures.push((reader.checkpoint.path.clone(), error));
                    return !is_expired(reader);
                }
            }
            true
        });
        let previous_paths = std::mem::take(&mut self.failed_paths);
        for (path, error) in failures {
            if !previous_paths.contains(&path) && error.kind() != io::ErrorKind::Interrupted {
                tracing::warn!(path = %path.display(), %error, "cannot follow a file");
            }
            self.failed_paths.insert(path);
        }
        is_behind || !self.orphans.is_empty()
    }

    fn resume_checkpoint(&mut self, checkpoint: &Checkpoint, now: Instant) {
        let siblings = checkpoint
            .path
            .parent()
            .into_iter()
            .flat_map(fs::read_dir)
            .flatten()
            .flatten();
        let paths = [checkpoint.path.clone()]
            .into_iter()
            .chain(siblings.map(|entry| entry.path()));
        let files = paths.filter(|path| path.is_file()).flat_map(File::open);
        for file in files.filter(|file| checkpoint.matches_file(file)) {
            if let Ok(reader) = FileReader::new(
                &checkpoint.path,
                file,
                Some(checkpoint),
                (self.create_sink)(),
                now,
            ) && self.readers.iter().all(|other| other.id != reader.id)
            {
                return self.readers.push(reader);
            }
        }
    }

    fn open_matching_files(&mut self, now: Instant) -> Vec<(PathBuf, io::Error)> {
        let (mut matched_ids, mut failures) = (BTreeSet::new(), Vec::new());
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
                if metadata.is_file()
                    && matched_ids.insert(id)
                    && self.readers.iter().all(|reader| reader.id != id)
                {
                    self.open_file(&path, now)?;
                }
                Ok(())
            });
            failures.extend(result.err().map(|error| (path, error)));
        }
        for reader in &mut self.readers {
            if reader.is_matched != matched_ids.contains(&reader.id) {
                (reader.is_matched, reader.changed_at) = (!reader.is_matched, now);
            }
        }
        if matched_ids.is_empty() && failures.is_empty() {
            failures.push((
                self.pattern.clone().into(),
                io::Error::other("no regular file matches yet"),
            ));
        }
        failures
    }

    fn open_file(&mut self, path: &Path, now: Instant) -> io::Result<()> {
        let file = File::open(path)?;
        let mut prefix = [0; 3];
        if file.read_at(&mut prefix, 0)? < prefix.len() || !COMPRESSED_PREFIXES.contains(&&prefix) {
            self.readers.push(FileReader::new(
                path,
                file,
                None,
                (self.create_sink)(),
                now,
            )?);
        }
        Ok(())
    }
}
