//! Reads the compressed candidates of one input, one at a time.
//!
//! Even an archive of known lines is decompressed to its end once, so this has a thread of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::content::FileVersion;
use super::failures::FailureLog;
use super::input::FileInput;
use super::pipeline::Pipeline;
use super::reader::{FileReader, Progress};
use super::scanner::{Candidate, Scanner};
use crate::pipeline::DropReason;

/// An attempt that fails after the archive was opened may have decompressed most of it.
const RETRY_DELAY: Duration = Duration::from_secs(30);

pub struct ArchiveFollower<P> {
    input: Arc<FileInput<P>>,
    scanner: Scanner,
    failures: FailureLog,
    /// When each unfinished archive of the last scan may be read. One that is still being written
    /// has a new version at each scan, and so is not read.
    due_times: BTreeMap<FileVersion, Instant>,
}

impl<P: Pipeline> ArchiveFollower<P> {
    pub fn new(input: Arc<FileInput<P>>) -> Self {
        Self {
            scanner: input.create_scanner(true),
            input,
            failures: FailureLog::default(),
            due_times: BTreeMap::new(),
        }
    }

    /// Reads each archive that is unfinished, and has not changed since the previous call.
    pub fn poll_files(&mut self, now: Instant) {
        let mut scan = self.scanner.scan_files();
        // The follower of the other files reports what the scan could not list.
        scan.failures.clear();
        let mut candidates = std::mem::take(&mut scan.candidates);
        candidates.sort_by_key(|candidate| Reverse(candidate.version.modified_ns));
        let previous_times = std::mem::take(&mut self.due_times);
        for candidate in candidates {
            if self.input.lock_registry().is_finished(&candidate.version) {
                continue;
            }
            let mut due_time = previous_times.get(&candidate.version).copied();
            if due_time.is_some_and(|time| time <= now) {
                let _guard = self.input.shared.archive_lock.lock();
                let result = FileReader::open(&candidate, now).and_then(|reader| {
                    // A rotation may have given the name to another archive since the scan.
                    if reader.get_version() == candidate.version {
                        due_time = Some(now + RETRY_DELAY);
                    }
                    self.read_archive(reader, &candidate, now)
                });
                if let Err(error) = result {
                    scan.add_failure(candidate.path, error);
                }
            }
            (self.due_times).insert(candidate.version, due_time.unwrap_or(now));
        }
        (self.failures).report_failures(&self.input.pipeline, scan.failures);
    }

    fn read_archive(
        &self,
        mut reader: FileReader<P::Sink>,
        candidate: &Candidate,
        now: Instant,
    ) -> io::Result<()> {
        let input = &*self.input;
        while reader.get_version() == candidate.version {
            match reader.read_block(input, now)? {
                Progress::Read(block) => {
                    input.lock_registry().sync_spans()?;
                    reader.ingest_block(input, block)?;
                }
                Progress::Skipped => {}
                Progress::Waiting | Progress::Replaced => break,
                Progress::AtEnd | Progress::Historic => {
                    // If its writer has only paused, the rest gives the archive a new version.
                    reader.finish_reading(input);
                    if reader.is_damaged() {
                        return Err(io::Error::other(
                            "the compressed file is incomplete or damaged",
                        ));
                    } else if reader.unterminated_bytes > 0 {
                        input.pipeline.count_drop(DropReason::PartialLine);
                    }
                    break;
                }
            }
        }
        Ok(())
    }
}
