//! Process-wide set-up: the allocator, the descriptor limit, the log and the runtime.

use std::io::IsTerminal;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Context;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::allocator::{limit_allocator_arenas, maintain_heap};
use crate::descriptors::raise_descriptor_limit;

/// Further log lines are dropped and counted while nothing reads standard error.
const MAX_QUEUED_LOG_LINES: usize = 1024;
/// How long the exit waits for the log, and then for worker threads.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

static DROPPED_LOG_LINES: OnceLock<ErrorCounter> = OnceLock::new();

/// Runs `main` on a single-threaded runtime, with logs on standard error: text on a terminal, and
/// otherwise one JSON object a line. `HMESH_LOG` sets the levels.
pub fn run_process(main: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    limit_allocator_arenas();
    let log_guard = initialize_logging()?;
    if let Err(error) = raise_descriptor_limit() {
        tracing::warn!(%error, "cannot raise the descriptor limit");
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("worker")
        // A task that yields lets sockets and timers be polled within this many turns.
        .event_interval(8)
        .build()?;
    runtime.spawn(maintain_heap());
    let result = runtime.block_on(main);
    // Dropping the guard flushes the log, and can block on standard error.
    let flush = runtime.spawn_blocking(|| drop(log_guard));
    _ = runtime.block_on(async { tokio::time::timeout(EXIT_TIMEOUT, flush).await });
    runtime.shutdown_timeout(EXIT_TIMEOUT);
    result
}

pub(crate) fn count_dropped_log_lines() -> u64 {
    DROPPED_LOG_LINES
        .get()
        .map_or(0, ErrorCounter::dropped_lines) as u64
}

fn initialize_logging() -> anyhow::Result<WorkerGuard> {
    let levels = std::env::var("HMESH_LOG").unwrap_or_else(|_| "info".into());
    let filter: Targets = levels.parse().context("invalid HMESH_LOG")?;
    let registry = tracing_subscriber::registry().with(filter);
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
        .thread_name("log")
        .finish(std::io::stderr());
    DROPPED_LOG_LINES.get_or_init(|| writer.error_counter());
    // Internal errors would bypass the queue.
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        .log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        registry.with(layer).init();
    } else {
        registry.with(layer.json().flatten_event(true)).init();
    }
    Ok(guard)
}
