//! Reports the files that cannot be read.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use super::pipeline::Pipeline;
use crate::pipeline::DropReason;

/// The paths that failed in the last poll.
#[derive(Default)]
pub struct FailureLog(BTreeSet<PathBuf>);

impl FailureLog {
    /// Counts a poll that has `failures`, and logs each path when it starts to fail.
    pub fn report_failures(
        &mut self,
        pipeline: &impl Pipeline,
        failures: Vec<(PathBuf, io::Error)>,
    ) {
        let previous_paths = std::mem::take(&mut self.0);
        // The shutdown interrupts an ingestion.
        let is_failure = |(_, error): &(_, io::Error)| error.kind() != io::ErrorKind::Interrupted;
        for (path, error) in failures.into_iter().filter(is_failure) {
            if !previous_paths.contains(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot follow a file");
            }
            self.0.insert(path);
        }
        if !self.0.is_empty() {
            pipeline.count_drop(DropReason::FileUnreadable);
        }
    }
}
