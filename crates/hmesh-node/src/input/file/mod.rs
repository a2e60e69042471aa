//! Follows log files on a thread of its own, with durable offsets.
//!
//! An offset is saved only after the evidence before it is on disk. It may lag, because reading a
//! line again adds nothing.

mod follower;
mod reader;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use self::follower::Follower;
use self::reader::{Checkpoint, LineSink};
use super::Input;
use crate::ingest::{Batch, DropReason, EventStream, Protocol};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

struct StreamSink {
    stream: EventStream,
    shutdown: CancellationToken,
}

impl LineSink for StreamSink {
    fn replay_lines(&mut self, lines: &[u8]) {
        self.stream.replay_lines(lines);
    }

    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<bool> {
        let ingestion = self.stream.ingest_batch(Batch::from_lines(lines.into()));
        let result = Handle::current().block_on(self.shutdown.run_until_cancelled(ingestion));
        Ok(result
            .ok_or(io::ErrorKind::Interrupted)?
            .map_err(io::Error::other)?
            .contribution_count
            > 0)
    }
}

/// Starts following `pattern`. The returned future completes after the shutdown.
pub fn follow_files(
    input: Input,
    pattern: &Path,
    data_directory: &Path,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
    let pattern = std::path::absolute(pattern)?.to_string_lossy().into_owned();
    glob::Pattern::new(&pattern).with_context(|| format!("invalid path = {pattern:?}"))?;
    let pattern_hash = xxhash_rust::xxh3::xxh3_64(pattern.as_bytes());
    let checkpoint_path = data_directory.join(format!("file-offsets-v1-{pattern_hash:016x}.json"));
    let thread =
        tokio::task::spawn_blocking(move || run_follower(&input, pattern, &checkpoint_path));
    Ok(async { Ok(thread.await?) })
}

fn run_follower(input: &Input, pattern: String, checkpoint_path: &Path) {
    let saved_json = fs::read(checkpoint_path).unwrap_or_default();
    let mut saved: Vec<Checkpoint> = serde_json::from_slice(&saved_json).unwrap_or_default();
    let create_sink = || StreamSink {
        stream: input.open_stream(Protocol::File),
        shutdown: input.shutdown.clone(),
    };
    let mut follower = Follower::new(pattern, saved.clone(), create_sink);
    let mut saved_at = Instant::now();
    let mut is_stopping = false;
    while !is_stopping {
        if !follower.poll_files(Instant::now()) {
            std::thread::sleep(POLL_INTERVAL);
        }
        if !follower.failed_paths.is_empty() {
            input.ingestor.count_drop(DropReason::FileUnreadable);
        }
        is_stopping = input.shutdown.is_cancelled();
        if is_stopping || saved_at.elapsed() >= CHECKPOINT_INTERVAL {
            saved_at = Instant::now();
            let checkpoints = follower.get_checkpoints();
            if checkpoints != saved {
                match save_checkpoints(checkpoint_path, &checkpoints) {
                    Ok(()) => saved = checkpoints,
                    Err(error) => tracing::warn!(%error, "cannot save the file offsets"),
                }
            }
        }
    }
}

fn save_checkpoints(path: &Path, checkpoints: &[Checkpoint]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(checkpoints)?)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)
}
