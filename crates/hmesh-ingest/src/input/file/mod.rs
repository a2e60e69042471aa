//! Follows log files so that reading a line twice is harmless.
//!
//! An event counts once however often it is ingested, as long as its line is read with the same
//! time zone, host and format. The [`registry`] records those for each range of each content. So no
//! code here has to notice a rotation, or decide that a file is a copy: every file that may have
//! unread lines is opened ([`scanner`]), recognised by its content ([`identity`]), and read from the
//! greatest checkpoint that it has ([`reader`]).

mod archives;
mod content;
mod failures;
mod follower;
mod identity;
mod input;
mod journal;
mod offsets_v1;
mod pipeline;
mod reader;
mod registry;
mod rotation;
mod scanner;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use glob::Pattern;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::archives::ArchiveFollower;
use self::follower::Follower;
use self::input::FileInput;
pub use self::input::FileInputs;
use self::pipeline::{IngestorPipeline, SHUTDOWN_GRACE_TIME};
use super::Input;
use crate::config::{InputConfig, InputKind};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn parse_pattern(path: &Path) -> anyhow::Result<Pattern> {
    let pattern = std::path::absolute(path)?.to_string_lossy().into_owned();
    Pattern::new(&pattern).with_context(|| format!("invalid path = {pattern:?}"))
}

/// Opens the state that the `file` inputs among `configs` share.
pub fn open_file_inputs(
    configs: &[InputConfig],
    data_directory: &Path,
) -> anyhow::Result<Arc<FileInputs>> {
    // `follow_files` reports an invalid pattern, with the number of its input.
    let inputs = (configs
        .iter()
        .filter(|config| config.kind == InputKind::File))
    .filter_map(|config| {
        let pattern = parse_pattern(config.path.as_ref()?).ok()?;
        let declaration = (
            &config.time_zone,
            &config.host,
            config.format,
            &config.formats,
        );
        Some((pattern, serde_json::to_string(&declaration).ok()?))
    });
    Ok(Arc::new(FileInputs::open(
        data_directory,
        inputs.collect(),
    )?))
}

/// Starts following `pattern`. The returned future completes after the shutdown.
pub fn follow_files(
    input: Input,
    pattern: &Path,
    shared: Arc<FileInputs>,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>> + use<>> {
    let (shutdown, ingestor) = (input.shutdown.clone(), input.ingestor.clone());
    let pipeline = IngestorPipeline::new(input);
    let input = Arc::new(FileInput::new(shared, parse_pattern(pattern)?, pipeline));
    let (mut archives, token) = (ArchiveFollower::new(input.clone()), shutdown.clone());
    let archive_thread = spawn_thread("file-archives", move || {
        while !token.is_cancelled() {
            archives.poll_files(Instant::now());
            let delay = token.run_until_cancelled(tokio::time::sleep(ARCHIVE_POLL_INTERVAL));
            Handle::current().block_on(delay);
        }
    })?;
    let token = shutdown.clone();
    let follower_thread = spawn_thread("file-input", move || {
        let (mut follower, mut reported_bytes) = (Follower::new(input.clone()), 0);
        while !token.is_cancelled() {
            let is_behind = follower.poll_files(Instant::now());
            let byte_count = follower.count_unterminated_bytes() as i64;
            ingestor.add_unterminated_bytes(byte_count - reported_bytes);
            reported_bytes = byte_count;
            if !is_behind {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        ingestor.add_unterminated_bytes(-reported_bytes);
        if let Err(error) = input.lock_registry().sync_entries() {
            tracing::warn!(%error, "cannot save the positions of the followed files");
        }
    })?;
    // The decompression of a known archive can take minutes, and has nothing to save.
    let archive_timeout = async move {
        shutdown.cancelled().await;
        tokio::time::sleep(SHUTDOWN_GRACE_TIME).await;
    };
    let archive_thread = async {
        tokio::select! {
            result = archive_thread => result,
            () = archive_timeout => Ok(()),
        }
    };
    Ok(async {
        let result = tokio::try_join!(follower_thread, archive_thread);
        result.map(drop).context("a file input panicked")
    })
}

/// Runs `work` outside the runtime's blocking pool, which is bounded and which other work waits for.
fn spawn_thread(
    name: &str,
    work: impl FnOnce() + Send + 'static,
) -> anyhow::Result<oneshot::Receiver<()>> {
    let (runtime, (sender, receiver)) = (Handle::current(), oneshot::channel());
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || {
            let _guard = runtime.enter();
            work();
            _ = sender.send(());
        })
        .context("cannot start the thread of a file input")?;
    Ok(receiver)
}
