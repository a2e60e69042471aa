//! Background processes that outlive the command that started them.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Context;
use procfs::process::Stat;
use rustix::process::{Pid, Signal, WaitOptions};

/// A process, identified by its id and its start time, so that a reused id is never signalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    /// The process id.
    pub pid: i32,
    start_ticks: u64,
}

/// The resources that a process uses.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// User and system time since the process started.
    pub cpu_ms: u64,
    /// The resident set, including the pages of the executable that all processes share.
    pub resident_kib: u64,
}

impl Process {
    /// Returns this process.
    pub fn get_current() -> Self {
        Self::from_id(std::process::id())
    }

    fn from_id(id: u32) -> Self {
        let pid = id.cast_signed();
        Self {
            pid,
            start_ticks: read_stat(pid).map_or(0, |stat| stat.starttime),
        }
    }

    /// Starts `command` in a process group of its own, appends its output to `log_path`, and
    /// records its identity in `pid_path`.
    pub(crate) fn spawn(
        command: &mut Command,
        log_path: &Path,
        pid_path: &Path,
    ) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(log_path)?;
        let mut child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()?;
        let Self { pid, start_ticks } = Self::from_id(child.id());
        let written = fs::write(pid_path, format!("{pid} {start_ticks}\n"));
        if written.is_err() {
            child.kill()?;
        }
        written.with_context(|| format!("cannot write {}", pid_path.display()))
    }

    /// Returns the process recorded in `pid_path` if it is still running.
    pub(crate) fn find_running(pid_path: &Path) -> Option<Self> {
        let text = fs::read_to_string(pid_path).ok()?;
        let (pid, start_ticks) = text.trim().split_once(' ')?;
        Some(Self {
            pid: pid.parse().ok()?,
            start_ticks: start_ticks.parse().ok()?,
        })
        .filter(Self::is_running)
    }

    /// Whether the process still holds its files and sockets. Reaps it if it is an exited child.
    pub(crate) fn is_running(&self) -> bool {
        let Some(stat) = self.get_stat() else {
            return false;
        };
        // The main thread becomes a zombie before the other threads have exited.
        let has_exited = matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1;
        if has_exited && let Some(pid) = Pid::from_raw(self.pid) {
            // This fails if another command started the process; then init reaps it.
            let _ = rustix::process::waitpid(Some(pid), WaitOptions::NOHANG);
        }
        !has_exited
    }

    /// Whether SIGSTOP has taken effect.
    pub fn is_paused(&self) -> bool {
        self.get_stat().is_some_and(|stat| stat.state == 'T')
    }

    /// Returns the resource usage, or `None` if the process is gone.
    pub fn get_usage(&self) -> Option<Usage> {
        self.get_stat().map(|stat| Usage {
            cpu_ms: (stat.utime + stat.stime) * 1_000 / procfs::ticks_per_second(),
            resident_kib: stat.rss * procfs::page_size() / 1_024,
        })
    }

    /// Returns the resident anonymous memory, which is the heap and the stacks.
    pub fn get_heap_kib(&self) -> Option<u64> {
        let memory = procfs::process::Process::new(self.pid).ok()?.statm().ok()?;
        Some(memory.resident.saturating_sub(memory.shared) * procfs::page_size() / 1_024)
    }

    /// Returns how long the present threads have waited for a core, or `None` if the process is gone.
    pub fn sum_run_queue_ms(&self) -> Option<u64> {
        let tasks = procfs::process::Process::new(self.pid).ok()?.tasks().ok()?;
        let delays_ns = tasks.filter_map(|task| Some(task.ok()?.schedstat().ok()?.run_delay));
        Some(delays_ns.sum::<u64>() / 1_000_000)
    }

    /// Returns the number of open file descriptors, or `None` if the process is gone.
    pub fn count_descriptors(&self) -> Option<usize> {
        procfs::process::Process::new(self.pid)
            .ok()?
            .fd_count()
            .ok()
    }

    /// Sends `signal`. A process that has exited in the meantime is no error.
    pub(crate) fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        let pid = Pid::from_raw(self.pid).context("the process id is 0")?;
        match rustix::process::kill_process(pid, signal) {
            Err(rustix::io::Errno::SRCH) => Ok(()),
            result => result.with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    fn get_stat(&self) -> Option<Stat> {
        read_stat(self.pid).filter(|stat| stat.starttime == self.start_ticks)
    }
}

fn read_stat(pid: i32) -> Option<Stat> {
    procfs::process::Process::new(pid).ok()?.stat().ok()
}

/// Raises the soft limit of open files to the hard limit: a client holds sockets to every node.
pub(crate) fn raise_open_file_limit() -> std::io::Result<()> {
    let resource = rustix::process::Resource::Nofile;
    let mut limit = rustix::process::getrlimit(resource);
    limit.current = limit.maximum;
    Ok(rustix::process::setrlimit(resource, limit)?)
}
