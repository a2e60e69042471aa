//! Process-wide set-up: the allocator, the log and the runtime.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Context;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Runs `main` on a single-threaded runtime, with logs on standard error: text on a terminal, and
/// otherwise one JSON object a line. `HMESH_LOG` sets the levels.
pub fn run_process(main: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    limit_allocator_arenas();
    initialize_logging()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("worker")
        // A task that yields lets sockets and timers be polled within this many turns.
        .event_interval(8)
        .build()?;
    let result = runtime.block_on(main);
    runtime.shutdown_timeout(Duration::from_secs(1));
    result
}

fn initialize_logging() -> anyhow::Result<()> {
    let levels = std::env::var("HMESH_LOG").unwrap_or_else(|_| "info".into());
    let filter: Targets = levels.parse().context("invalid HMESH_LOG")?;
    let registry = tracing_subscriber::registry().with(filter);
    // Reporting a failed write to standard error, on standard error, would panic on a full disk.
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        registry.with(layer).init();
    } else {
        registry.with(layer.json().flatten_event(true)).init();
    }
    Ok(())
}

/// glibc gives each thread an arena, and each arena keeps its own free memory.
fn limit_allocator_arenas() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` takes no pointers, and no other thread is running yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 2);
    }
}
