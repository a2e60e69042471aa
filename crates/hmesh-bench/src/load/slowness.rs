//! Faults that leave a role holder alive but slow.

use std::ops::Range;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use hmesh_cluster::{Cluster, get_unix_ms, sleep_until};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::process::{Pid, Signal, kill_process};

/// Shorter than any failure timeout.
const STOP_MS: Range<u64> = 200..800;
const RUN_INTERVAL: Duration = Duration::from_millis(30);
const SYNC_DELAY_MS: u32 = 800;

/// Stops `member` again and again until `end_ms`, and lets it run briefly in between.
pub(super) fn stop_repeatedly(cluster: &Cluster, member: usize, end_ms: i64) -> anyhow::Result<()> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(member as u64);
    while get_unix_ms() < end_ms {
        cluster.pause(&[member])?;
        std::thread::sleep(Duration::from_millis(random.random_range(STOP_MS)));
        cluster.resume(&[member])?;
        std::thread::sleep(RUN_INTERVAL);
    }
    Ok(())
}

/// Delays each sync of `member` until `end_ms`. `strace` slows its other system calls too.
pub(super) fn delay_syncs(cluster: &Cluster, member: usize, end_ms: i64) -> anyhow::Result<()> {
    let mut tracer = Command::new("strace")
        .args(["--follow-forks", "--trace=fsync,fdatasync"])
        .arg(format!(
            "--inject=fsync,fdatasync:delay_enter={SYNC_DELAY_MS}ms"
        ))
        .arg(format!("--attach={}", cluster.require_process(member)?.pid))
        .stderr(Stdio::null())
        .spawn()
        .context("--slow-syncs needs strace")?;
    sleep_until(end_ms);
    ensure!(
        tracer.try_wait()?.is_none(),
        "strace could not attach to a node"
    );
    kill_process(Pid::from_child(&tracer), Signal::TERM)?;
    tracer.wait()?;
    Ok(())
}
