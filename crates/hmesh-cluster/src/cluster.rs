//! Control of the processes that one machine runs for a cluster.
//!
//! There is no supervisor: all state is in the cluster's directory, so any command can act on it.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use hmesh_net::LinkEmulation;
use hmesh_runtime::disk_budget::measure_directory;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::bundle::Bundle;
use crate::client::Client;
use crate::files::read_json;
use crate::layout::Layout;
use crate::parallel::map_parallel;
use crate::process::{Process, raise_open_file_limit};
use crate::time::wait_until;

pub(crate) const SHARE_FILE: &str = "share.json";
pub(crate) const LEASE_DIRECTORY: &str = "port-leases";
/// A process in a slow disk operation reacts to no signal until that returns.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(10);
const LISTEN_TIMEOUT: Duration = Duration::from_secs(5);
const READY_TIMEOUT: Duration = Duration::from_secs(240);

/// Which part of which bundle a directory runs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Share {
    pub(crate) bundle_directory: PathBuf,
    pub(crate) machine: usize,
}

/// The state of one member's process.
#[derive(Clone, Debug, Serialize)]
pub struct MemberStatus {
    /// The member's name.
    pub name: String,
    /// The process id, if it runs.
    pub pid: Option<i32>,
    /// Whether the process exists, paused or not.
    pub running: bool,
    /// Whether it is stopped by SIGSTOP.
    pub paused: bool,
    /// Whether it answers that it has caught up.
    pub ready: bool,
    /// The live nodes of its site in its view, if it answers.
    pub members_alive: Option<usize>,
    /// Whether it answers that it keeps only its own logs.
    pub leaf: bool,
    /// The CPU time since its start, if it runs.
    pub cpu_ms: Option<u64>,
    /// Its resident anonymous memory, if it runs.
    pub heap_kib: Option<u64>,
    /// The size of its data directory.
    pub disk_bytes: u64,
}

/// This machine's share of a cluster. Members are named by their index in [`Layout::members`].
#[derive(Clone)]
pub struct Cluster {
    directory: PathBuf,
    pub(crate) share: Share,
    pub(crate) bundle: Bundle,
    executable: PathBuf,
    http: reqwest::blocking::Client,
}

impl Cluster {
    /// Opens the cluster in `directory`. Its members run the current executable.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let share: Share = read_json(&directory.join(SHARE_FILE))
            .with_context(|| format!("{} holds no cluster", directory.display()))?;
        raise_open_file_limit()?;
        Ok(Self {
            directory: std::path::absolute(directory)?,
            bundle: Bundle::read(&share.bundle_directory)?,
            share,
            executable: std::env::current_exe()?,
            // A pooled connection would outlive the process that a fault kills.
            http: reqwest::blocking::Client::builder()
                .no_proxy()
                .pool_max_idle_per_host(0)
                .build()?,
        })
    }

    /// Makes members run the `hmesh` binary at `executable`.
    pub fn with_executable(self, executable: PathBuf) -> Self {
        Self { executable, ..self }
    }

    /// Returns the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the layout of the whole cluster.
    pub fn get_layout(&self) -> &Layout {
        &self.bundle.layout
    }

    /// Returns the bearer token of all HTTP APIs.
    pub fn get_token(&self) -> &str {
        &self.bundle.token
    }

    /// Whether this machine runs `member`.
    pub fn is_local(&self, member: usize) -> bool {
        self.get_layout().members[member].machine == self.share.machine
    }

    /// Returns the members that this machine runs.
    pub fn get_local_members(&self) -> Vec<usize> {
        (0..self.get_layout().members.len())
            .filter(|&member| self.is_local(member))
            .collect()
    }

    /// Splits `items`, one per local member, into those of the nodes and that of the console.
    pub fn split_console<T>(&self, mut items: Vec<T>) -> (Vec<T>, Option<T>) {
        let console = items.pop_if(|_| self.is_local(self.get_layout().get_console_index()));
        (items, console)
    }

    /// Returns the local members among `targets`: node names, site names or `console`.
    pub fn resolve_targets(&self, targets: &[impl AsRef<str>]) -> anyhow::Result<Vec<usize>> {
        let mut members = self.get_layout().resolve_targets(targets)?;
        members.retain(|&member| self.is_local(member));
        Ok(members)
    }

    /// Returns a client of the HTTP API of the local `member`.
    pub fn get_client(&self, member: usize) -> Client<'_> {
        Client {
            http: &self.http,
            token: self.get_token(),
            url: self.get_layout().get_url(member),
            timeout: Duration::from_secs(30),
        }
    }

    /// Returns the data directory of `member`.
    pub fn get_data_directory(&self, member: usize) -> PathBuf {
        self.build_path("data", member, "")
    }

    /// Returns the configuration file of `member`.
    pub fn get_config_path(&self, member: usize) -> PathBuf {
        self.build_path("config", member, "toml")
    }

    /// Returns the file that receives the output of `member`.
    pub fn get_log_path(&self, member: usize) -> PathBuf {
        self.build_path("logs", member, "log")
    }

    /// Returns the members' rule directory, or `None` if they use the built-in rules.
    pub fn get_rules_directory(&self) -> Option<PathBuf> {
        Some(
            self.share
                .bundle_directory
                .join(self.bundle.rules_directory.as_ref()?),
        )
    }

    /// Returns the index of this machine in the layout.
    pub fn get_machine(&self) -> usize {
        self.share.machine
    }

    /// Returns the directory of the bundle that the cluster was created from.
    pub fn get_bundle_directory(&self) -> &Path {
        &self.share.bundle_directory
    }

    pub(crate) fn get_emulation_path(&self) -> PathBuf {
        self.directory.join("run/links")
    }

    fn get_pid_path(&self, member: usize) -> PathBuf {
        self.build_path("run", member, "pid")
    }

    fn build_path(&self, subdirectory: &str, member: usize, extension: &str) -> PathBuf {
        self.directory
            .join(subdirectory)
            .join(self.get_name(member))
            .with_extension(extension)
    }

    fn get_name(&self, member: usize) -> &str {
        &self.get_layout().members[member].name
    }

    /// Returns the process of `member` if it runs.
    pub fn get_process(&self, member: usize) -> Option<Process> {
        Process::find_running(&self.get_pid_path(member))
    }

    /// Starts those of `members` that do not run, and waits briefly for their HTTP ports.
    pub fn start(&self, members: &[usize]) -> anyhow::Result<()> {
        let lock = self.lock_directory()?;
        let results = map_parallel(members, |member| self.spawn_process(member));
        drop(lock);
        results.into_iter().collect::<anyhow::Result<()>>()?;
        let mut pending = members.to_vec();
        wait_until(LISTEN_TIMEOUT, || {
            pending.retain(|&member| {
                let address = self.get_layout().get_http_address(member);
                self.get_process(member).is_some()
                    && TcpStream::connect_timeout(&address, LISTEN_TIMEOUT).is_err()
            });
            pending.is_empty()
        });
        members
            .iter()
            .try_for_each(|&member| self.require_process(member).map(drop))
    }

    fn spawn_process(&self, member: usize) -> anyhow::Result<()> {
        if self.get_process(member).is_some() {
            return Ok(());
        }
        let is_console = member == self.get_layout().get_console_index();
        let mut command = Command::new(&self.executable);
        command
            .arg(if is_console { "console" } else { "node" })
            .arg("--config")
            .arg(self.get_config_path(member));
        Process::spawn(
            &mut command,
            &self.get_log_path(member),
            &self.get_pid_path(member),
        )
        .with_context(|| format!("cannot start {}", self.get_name(member)))
    }

    /// Keeps other commands and threads from starting processes until the result is dropped.
    pub(crate) fn lock_directory(&self) -> std::io::Result<File> {
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        Ok(lock)
    }

    /// Returns the process of `member`, or an error with the end of its log.
    pub fn require_process(&self, member: usize) -> anyhow::Result<Process> {
        self.get_process(member).ok_or_else(|| {
            let log_path = self.get_log_path(member);
            let log = fs::read_to_string(&log_path).unwrap_or_default();
            let last_line = log.lines().last().unwrap_or_default();
            anyhow!(
                "{} is not running; {} ends with: {last_line}",
                self.get_name(member),
                log_path.display()
            )
        })
    }

    /// Starts all local members, and waits until each is ready and sees its whole site.
    pub fn start_all(&self) -> anyhow::Result<()> {
        self.start(&self.get_local_members())?;
        self.wait_until_ready()
    }

    /// Waits until every local member is ready.
    pub fn wait_until_ready(&self) -> anyhow::Result<()> {
        let members = self.get_local_members();
        let layout = self.get_layout();
        let progress = indicatif::ProgressBar::new(members.len() as u64);
        let mut pending = members.clone();
        wait_until(READY_TIMEOUT, || {
            let statuses = self.get_statuses(&pending);
            let is_pending = |&(&member, status): &(&usize, &MemberStatus)| {
                let node_count = layout.members[member]
                    .site
                    .map(|site| layout.sites[site].node_count);
                !status.ready || status.members_alive < node_count
            };
            pending = pending
                .iter()
                .zip(&statuses)
                .filter(is_pending)
                .map(|(&member, _)| member)
                .collect();
            progress.set_position((members.len() - pending.len()) as u64);
            pending.is_empty() || statuses.iter().any(|status| !status.running)
        });
        progress.finish_and_clear();
        members
            .iter()
            .try_for_each(|&member| self.require_process(member).map(drop))?;
        ensure!(
            pending.is_empty(),
            "{} processes are not ready after {READY_TIMEOUT:?}; see {}",
            pending.len(),
            self.get_log_path(pending[0]).display()
        );
        Ok(())
    }

    /// Sends SIGKILL to those of `members` that run, and waits until they have exited.
    pub fn kill(&self, members: &[usize]) -> anyhow::Result<()> {
        self.signal_members(members, Signal::KILL, SIGNAL_TIMEOUT, |_| false)
    }

    /// Sends SIGSTOP to those of `members` that run, and waits until they have stopped.
    pub fn pause(&self, members: &[usize]) -> anyhow::Result<()> {
        self.require_any_process(members)?;
        self.signal_members(members, Signal::STOP, SIGNAL_TIMEOUT, Process::is_paused)
    }

    /// Sends SIGCONT to those of `members` that run.
    pub fn resume(&self, members: &[usize]) -> anyhow::Result<()> {
        self.require_any_process(members)?;
        self.signal_members(members, Signal::CONT, SIGNAL_TIMEOUT, |process| {
            !process.is_paused()
        })
    }

    fn require_any_process(&self, members: &[usize]) -> anyhow::Result<()> {
        let running = members
            .iter()
            .find(|&&member| self.get_process(member).is_some());
        running
            .or(members.first())
            .map_or(Ok(()), |&member| self.require_process(member).map(drop))
    }

    /// Sends `signal`, and waits until each process satisfies `has_reacted` or has exited.
    fn signal_members(
        &self,
        members: &[usize],
        signal: Signal,
        timeout: Duration,
        has_reacted: impl Fn(&Process) -> bool,
    ) -> anyhow::Result<()> {
        let mut processes: Vec<_> = members
            .iter()
            .filter_map(|&member| self.get_process(member))
            .collect();
        for process in &processes {
            process.send_signal(signal)?;
            if signal == Signal::TERM {
                // A paused process handles SIGTERM only after it is resumed.
                process.send_signal(Signal::CONT)?;
            }
        }
        wait_until(timeout, || {
            processes.retain(|process| process.is_running() && !has_reacted(process));
            processes.is_empty()
        });
        ensure!(
            processes.is_empty(),
            "process {} did not react to {signal:?} within {timeout:?}",
            processes[0].pid
        );
        Ok(())
    }

    /// Empties the data directories of `members`. Changes nothing if one of them runs.
    pub fn wipe(&self, members: &[usize]) -> anyhow::Result<()> {
        let _lock = self.lock_directory()?;
        for &member in members {
            ensure!(
                self.get_process(member).is_none(),
                "{} is running; kill it first",
                self.get_name(member)
            );
        }
        for directory in members
            .iter()
            .map(|&member| self.get_data_directory(member))
            .filter(|directory| directory.exists())
        {
            // The directory itself stays, since it may be a mount point or a link to one.
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                let result = if path.is_dir() {
                    fs::remove_dir_all(&path)
                } else {
                    fs::remove_file(&path)
                };
                result.with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }

    /// Replaces the network partition. `member_sides` has each member's side; empty heals.
    pub fn set_partition(&self, member_sides: &[u16]) -> anyhow::Result<()> {
        let mut sides = vec![Vec::new(); member_sides.iter().max().map_or(0, |&side| side.into())];
        for (member, &side) in member_sides
            .iter()
            .enumerate()
            .filter(|&(_, &side)| side > 0)
        {
            sides[usize::from(side) - 1].push(self.get_layout().get_mesh_address(member));
        }
        LinkEmulation::open(&self.get_emulation_path())?.set_partition(&sides);
        Ok(())
    }

    /// Returns the state of each of `members`.
    pub fn get_statuses(&self, members: &[usize]) -> Vec<MemberStatus> {
        map_parallel(members, |member| {
            let process = self.get_process(member);
            let paused = process.is_some_and(|process| process.is_paused());
            let client = self.get_client(member).with_timeout(LISTEN_TIMEOUT);
            let status = process
                .filter(|_| !paused)
                .and_then(|_| client.get_status().ok());
            MemberStatus {
                name: self.get_name(member).to_owned(),
                pid: process.map(|process| process.pid),
                running: process.is_some(),
                paused,
                ready: status.is_some_and(|status| status.ready),
                members_alive: status.map(|status| status.members_alive),
                leaf: (status.and_then(|_| client.get_json("/v1/roles").ok()))
                    .is_some_and(|roles: serde_json::Value| roles["leaf"] == true),
                cpu_ms: process.and_then(|process| Some(process.get_usage()?.cpu_ms)),
                heap_kib: process.and_then(|process| process.get_heap_kib()),
                disk_bytes: measure_directory(&self.get_data_directory(member), None),
            }
        })
    }

    /// Stops every local process, with SIGKILL if SIGTERM is too slow, and frees the ports.
    pub fn shut_down(&self) -> anyhow::Result<()> {
        let members = self.get_local_members();
        self.signal_members(&members, Signal::TERM, TERMINATION_TIMEOUT, |_| false)
            .or_else(|_| self.kill(&members))?;
        let lease_directory = self.directory.join(LEASE_DIRECTORY);
        if lease_directory.exists() {
            fs::remove_dir_all(lease_directory)?;
        }
        Ok(())
    }
}
