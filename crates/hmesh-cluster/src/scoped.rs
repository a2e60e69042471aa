//! A cluster that does not outlive the program that started it.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};

use hmesh_rules::RuleSource;
use tokio::signal::unix::{SignalKind, signal};

use crate::{Cluster, Topology, write_rules};

/// The exit status that shells report for a command that SIGINT ended.
const INTERRUPTED_STATUS: i32 = 130;
/// Stops the cluster when standard input closes, which it does however this program ends.
const WATCHDOG_SCRIPT: &str = r#"read -r line; exec "$0" cluster down --dir "$1""#;

/// A cluster whose processes are killed when it is dropped, and stopped if this program dies.
pub struct ScopedCluster(Arc<Resources>);

struct Resources {
    cluster: Cluster,
    is_temporary: bool,
    watchdog: Mutex<Child>,
}

impl ScopedCluster {
    /// Prepares a cluster that runs `executable` with `rules`, without starting it. Without a
    /// `directory` it uses a temporary one, which is deleted with the cluster.
    pub fn create(
        directory: Option<&Path>,
        topology: &Topology,
        rules: &[RuleSource],
        executable: PathBuf,
    ) -> anyhow::Result<Self> {
        let mut temporary = tempfile::TempDir::with_prefix("hmesh-cluster-")?;
        let is_temporary = directory.is_none();
        let directory = directory.unwrap_or(temporary.path());
        let rules_directory = directory.join("config/rules");
        write_rules(&rules_directory, rules)?;
        let cluster = Cluster::create(directory, topology, Some(&rules_directory))?;
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .arg(&executable)
            .arg(directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        temporary.disable_cleanup(is_temporary);
        Ok(Self(Arc::new(Resources {
            cluster: cluster.with_executable(executable),
            is_temporary,
            watchdog: Mutex::new(watchdog),
        })))
    }

    /// Makes SIGINT, SIGTERM and SIGHUP destroy the cluster before they end this program.
    pub fn destroy_on_signal(&self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build()?;
        let context = runtime.enter();
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        drop(context);
        let resources = Arc::downgrade(&self.0);
        std::thread::spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = interrupt.recv() => {}
                    _ = terminate.recv() => {}
                    _ = hangup.recv() => {}
                }
            });
            // Held until the exit, so that no other thread starts another process.
            let _lock = resources.upgrade().map(|resources| resources.destroy());
            std::process::exit(INTERRUPTED_STATUS);
        });
        Ok(())
    }
}

impl std::ops::Deref for ScopedCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0.cluster
    }
}

impl Drop for ScopedCluster {
    fn drop(&mut self) {
        if let Err(error) = self.0.destroy() {
            eprintln!(
                "cannot clean up {}: {error:#}",
                self.get_directory().display()
            );
        }
    }
}

impl Resources {
    /// Kills all processes, deletes a temporary directory, and returns the directory's lock.
    fn destroy(&self) -> anyhow::Result<std::fs::File> {
        let cluster = &self.cluster;
        let lock = cluster.lock_directory()?;
        cluster.kill(&cluster.get_local_members())?;
        cluster.shut_down()?;
        let mut watchdog = self.watchdog.lock().unwrap_or_else(PoisonError::into_inner);
        watchdog.kill()?;
        watchdog.wait()?;
        if self.is_temporary {
            std::fs::remove_dir_all(cluster.get_directory())?;
        }
        Ok(lock)
    }
}
