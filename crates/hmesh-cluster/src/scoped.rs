//! A cluster that does not outlive the program that started it.

use std::path::{Path, PathBuf};

use hmesh_rules::RuleSource;
use tokio::signal::unix::{SignalKind, signal};

use crate::{Cluster, Topology, write_rules};

/// The exit status that shells report for a command that SIGINT ended.
const INTERRUPTED_STATUS: i32 = 130;

/// A cluster whose processes are killed when it is dropped.
pub struct ScopedCluster {
    cluster: Cluster,
    is_temporary: bool,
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
        let cluster = Cluster::create(directory, topology, Some(&rules_directory))?
            .with_executable(executable);
        temporary.disable_cleanup(is_temporary);
        Ok(Self {
            cluster,
            is_temporary,
        })
    }

    /// Makes SIGINT, SIGTERM and SIGHUP destroy the cluster and then end this program.
    pub fn destroy_on_signal(&self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build()?;
        let context = runtime.enter();
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        drop(context);
        let (cluster, is_temporary) = (self.cluster.clone(), self.is_temporary);
        std::thread::spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = interrupt.recv() => {}
                    _ = terminate.recv() => {}
                    _ = hangup.recv() => {}
                }
            });
            // Held until the exit, so that no other thread starts another process.
            let _lock = cluster.lock_directory();
            destroy_cluster(&cluster, is_temporary);
            std::process::exit(INTERRUPTED_STATUS);
        });
        Ok(())
    }
}

impl std::ops::Deref for ScopedCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for ScopedCluster {
    fn drop(&mut self) {
        let _lock = self.cluster.lock_directory();
        destroy_cluster(&self.cluster, self.is_temporary);
    }
}

fn destroy_cluster(cluster: &Cluster, is_temporary: bool) {
    let destroy = || {
        cluster.kill(&cluster.get_local_members())?;
        cluster.shut_down()?;
        if is_temporary {
            std::fs::remove_dir_all(cluster.get_directory())?;
        }
        anyhow::Ok(())
    };
    if let Err(error) = destroy() {
        eprintln!(
            "cannot clean up {}: {error:#}",
            cluster.get_directory().display()
        );
    }
}
