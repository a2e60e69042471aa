//! Follows log files on a thread of its own, with durable offsets.
//!
//! An offset is saved only after the evidence before it is on disk. It may lag, because reading a
//! line again adds nothing.

mod content;
mod follower;
#[cfg(test)]
mod logrotate_tests;
mod reader;
mod rotation;
#[cfg(test)]
mod tests;

use std::fs::{self};
use std::io::{self};
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use self::follower::Follower;
use self::reader::{CommittedOffset, LineSink, get_modified_ns};
use super::Input;
use crate::data_directory::replace_file;
use crate::ingest::{Batch, DropReason, EventStream, Protocol};

const CHECKPOINT_FILE_PREFIX: &str = "file-offsets-v1-";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// Leaves time to save the offsets within the service's shutdown timeout.
const SHUTDOWN_GRACE_TIME: Duration = Duration::from_secs(2);

struct StreamSink {
    stream: EventStream,
    shutdown: CancellationToken,
}

impl LineSink for StreamSink {
    fn replay_lines(&mut self, lines: &[u8]) {
        self.stream.replay_lines(lines);
    }

    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<bool> {
        let ingestion = self
            .stream
            .ingest_batch(Batch::from_file_block(lines.into()));
        let result = Handle::current().block_on(run_until_shutdown(&self.shutdown, ingestion));
        Ok(result
            .ok_or(io::ErrorKind::Interrupted)?
            .map_err(io::Error::other)?
            .contribution_count
            > 0)
    }
}

/// Starts no `ingestion` after `shutdown`, but gives one in progress [`SHUTDOWN_GRACE_TIME`]. Its
/// observations may already be submitted, and the saved offset should cover them.
async fn run_until_shutdown<T>(
    shutdown: &CancellationToken,
    ingestion: impl Future<Output = T>,
) -> Option<T> {
    if shutdown.is_cancelled() {
        return None;
    }
    let mut ingestion = std::pin::pin!(ingestion);
    match shutdown.run_until_cancelled(&mut ingestion).await {
        Some(result) => Some(result),
        None => tokio::time::timeout(SHUTDOWN_GRACE_TIME, ingestion)
            .await
            .ok(),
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
    let checkpoint_path =
        data_directory.join(format!("{CHECKPOINT_FILE_PREFIX}{pattern_hash:016x}.json"));
    // The runtime's blocking pool is bounded, and other work waits for it.
    let (runtime, (sender, receiver)) = (Handle::current(), oneshot::channel());
    std::thread::Builder::new()
        .name("file-input".into())
        .spawn(move || {
            let _guard = runtime.enter();
            run_follower(&input, pattern, &checkpoint_path);
            _ = sender.send(());
        })
        .context("cannot start the thread of a file input")?;
    Ok(async { receiver.await.context("a file input panicked") })
}

fn run_follower(input: &Input, pattern: String, checkpoint_path: &Path) {
    let checkpoints = load_checkpoints(checkpoint_path);
    let settings = std::sync::Arc::new(input.settings.for_file(Path::new(&pattern)));
    let create_sink = || StreamSink {
        stream: {
            let mut stream = input.open_stream(Protocol::File);
            stream.settings = settings.clone();
            stream
        },
        shutdown: input.shutdown.clone(),
    };
    let mut follower = Follower::new(pattern, checkpoints.clone(), create_sink);
    let mut saved = fs::metadata(checkpoint_path).ok().map(|metadata| {
        follower.set_save_time(get_modified_ns(&metadata));
        checkpoints
    });
    // The `path` of an input that has read the same files may have been changed to this one.
    if saved.is_none() {
        follower.add_fallbacks(load_all_checkpoints(
            checkpoint_path.parent().unwrap_or(checkpoint_path),
        ));
    }
    let mut save_checkpoints = |checkpoints: Vec<CommittedOffset>, time_ns: Option<i64>| {
        if saved.as_ref() != Some(&checkpoints) {
            let json = serde_json::to_vec(&checkpoints).expect("the paths are valid UTF-8");
            match write_checkpoints(checkpoint_path, &json, time_ns) {
                Ok(()) => saved = Some(checkpoints),
                Err(error) => tracing::warn!(%error, "cannot save the file offsets"),
            }
        }
    };
    // Even an empty list is saved at once, since its time dates the rotations that are unread.
    let mut save_due = Instant::now();
    while !input.shutdown.is_cancelled() {
        // Without a checkpoint, a file that is rotated after a kill would never be searched for.
        if follower.open_files(Instant::now()) || Instant::now() >= save_due {
            save_due = Instant::now() + CHECKPOINT_INTERVAL;
            save_checkpoints(follower.get_checkpoints(), follower.get_save_time());
        }
        if !follower.read_files(Instant::now()) {
            std::thread::sleep(POLL_INTERVAL);
        }
        if !follower.failed_paths.is_empty() {
            input.ingestor.count_drop(DropReason::FileUnreadable);
        }
        for _ in 0..std::mem::take(&mut follower.missing_count) {
            input.ingestor.count_drop(DropReason::RotatedFileMissing);
        }
    }
    save_checkpoints(follower.get_checkpoints(), follower.get_save_time());
}

/// Replaces `path` with `json`. Its modification time, `time_ns`, dates the rotations that are unread.
fn write_checkpoints(path: &Path, json: &[u8], time_ns: Option<i64>) -> io::Result<()> {
    replace_file(path, json)?;
    time_ns.map_or(Ok(()), |time_ns| {
        let time = UNIX_EPOCH + Duration::from_nanos(time_ns.max(0).unsigned_abs());
        fs::File::open(path)?.set_modified(time)
    })
}

/// Returns the checkpoints of every present and former file input.
fn load_all_checkpoints(data_directory: &Path) -> Vec<CommittedOffset> {
    let entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
    let offset_files = entries.filter(|entry| {
        (entry.file_name().to_str())
            .is_some_and(|name| name.starts_with(CHECKPOINT_FILE_PREFIX) && name.ends_with(".json"))
    });
    Vec::from_iter(offset_files.flat_map(|entry| load_checkpoints(&entry.path())))
}

fn load_checkpoints(path: &Path) -> Vec<CommittedOffset> {
    let Ok(metadata) = fs::metadata(path) else {
        return Vec::new();
    };
    let result = fs::read(path).and_then(|json| Ok(serde_json::from_slice(&json)?));
    let mut checkpoints: Vec<CommittedOffset> = result.unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "cannot load the file offsets; reading each file from its start");
        Vec::new()
    });
    for checkpoint in &mut checkpoints {
        if checkpoint.modified_ns == 0 {
            checkpoint.modified_ns = get_modified_ns(&metadata);
        }
    }
    checkpoints
}
