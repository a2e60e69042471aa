//! Runs the outputs of a node or a console, and replaces them at SIGHUP.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::{MessageKind, watch_fleet_problems};
use hmesh_identity::Role;
use hmesh_runtime::reload::{ConfigWatcher, log_reload_error};
use hmesh_runtime::{MeshHandle, Service};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use url::Url;

use crate::lease::Lease;
use crate::level_filter::LevelFilter;
use crate::{OutputConfig, OutputQueue, Sender, Server, collect_metrics};

/// How long a shutdown waits for the attempts in progress. One that it interrupts is sent again.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// What the outputs take from a configuration file.
pub struct OutputSettings {
    /// The `[[output]]` sections.
    pub configs: Vec<OutputConfig>,
    /// The address that the links in messages start with.
    pub page_url: Url,
}

/// Fails if [`start_outputs`] would refuse `configs`.
pub fn check_outputs(configs: &[OutputConfig]) -> anyhow::Result<()> {
    configs.iter().try_for_each(|config| {
        (Sender::new(config, "hmesh")
            .and(LevelFilter::new(config))
            .map(drop))
        .with_context(|| format!("output {:?}", config.name))
    })
}

struct Supervisor {
    mesh: MeshHandle,
    audit: hmesh_runtime::audit::AuditTrail,
    server: Server,
    /// Set once the leases of this process can be used.
    is_connected: Arc<OnceCell<()>>,
    queues: Arc<Mutex<Vec<Arc<OutputQueue>>>>,
    /// The last queue of each name and kind, whose lock and totals its successors share.
    predecessors: BTreeMap<(String, MessageKind), Arc<OutputQueue>>,
    deliveries: JoinSet<()>,
    problem_watcher: JoinSet<()>,
}

impl Supervisor {
    fn build_queues(&mut self, settings: &OutputSettings) -> anyhow::Result<Vec<Arc<OutputQueue>>> {
        self.server.page_url = settings.page_url.clone();
        let mut queues = Vec::new();
        for config in &settings.configs {
            let describe_output = || format!("output {:?}", config.name);
            let sender = Sender::new(config, &self.server.name).with_context(describe_output)?;
            let sender = Arc::new(sender);
            if !config.url.protocol.is_acknowledged() {
                let output = &config.name;
                tracing::warn!(
                    output,
                    "syslog has no acknowledgement, so a lost alert can go unnoticed; relp:// has one"
                );
            }
            for &kind in BTreeSet::from_iter(&config.include) {
                let mut queue = OutputQueue::new(config, kind, sender.clone(), &self.server)
                    .with_context(describe_output)?;
                let (mesh, is_connected) = (self.mesh.clone(), self.is_connected.clone());
                queue.lease = Some(Lease::new(mesh, queue.outbox.clone(), is_connected));
                let key = (config.name.clone(), kind);
                if let Some(former) = self.predecessors.get(&key) {
                    if let (Some(lease), Some(former)) = (&mut queue.lease, &former.lease) {
                        lease.yield_timeout = former.yield_timeout.clone();
                    }
                    queue.batch_lock = former.batch_lock.clone();
                    queue.sent_count = former.sent_count.clone();
                    queue.failure_count = former.failure_count.clone();
                }
                let queue = Arc::new(queue);
                self.predecessors.insert(key, queue.clone());
                queues.push(queue);
            }
        }
        Ok(queues)
    }

    fn start_queues(&mut self, settings: &OutputSettings, queues: Vec<Arc<OutputQueue>>) {
        for queue in &queues {
            self.deliveries.spawn(queue.clone().run());
        }
        self.mesh.set_has_outputs(!settings.configs.is_empty());
        *self.queues.lock() = queues;
        let kinds = BTreeSet::from_iter(settings.configs.iter().flat_map(|config| &config.include));
        (self.audit).set_has_output(kinds.contains(&MessageKind::Audit));
        if !kinds.contains(&MessageKind::FleetProblems) {
            self.problem_watcher = JoinSet::new();
        } else if self.problem_watcher.is_empty() {
            let (store, mesh) = (self.server.store.clone(), Arc::new(self.mesh.clone()));
            (self.problem_watcher).spawn(watch_fleet_problems(store, mesh));
        }
    }

    /// Lets each queue finish and record its attempt in progress, and start no other.
    fn stop_queues(&self) {
        (self.queues.lock().iter()).for_each(|queue| queue.stop.cancel());
    }

    /// Every output gets a new sender, which reads its files again. Its queue is on the disk.
    fn reload_outputs(&mut self, settings: &OutputSettings) -> anyhow::Result<()> {
        let queues = self.build_queues(settings)?;
        self.stop_queues();
        self.start_queues(settings, queues);
        Ok(())
    }

    /// Returns at the shutdown, or when a queue panics.
    async fn run(mut self, mut watcher: ConfigWatcher<OutputSettings>) -> anyhow::Result<()> {
        loop {
            let settings = tokio::select! {
                           settings = watcher.wait_for_reload() => settings,
                           Some(result) = self.deliveries.join_next() => {
            result?;
            continue;
            }
                       };
            let Some(settings) = settings else {
                self.stop_queues();
                _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, self.deliveries.join_all()).await;
                return Ok(());
            };
            match self.reload_outputs(&settings) {
                Ok(()) => tracing::info!(
                    output_count = settings.configs.len(),
                    "reloaded the outputs"
                ),
                Err(error) => log_reload_error(&error),
            }
        }
    }
}

/// Delivers messages until the shutdown. After SIGHUP, `load_settings` gives the successor of `settings`.
pub fn start_outputs(
    service: &mut Service,
    settings: OutputSettings,
    load_settings: fn(&Path) -> anyhow::Result<OutputSettings>,
) -> anyhow::Result<()> {
    let identity = service.mesh.run_query(|mesh| mesh.get_identity());
    let is_console = identity.role == Role::Console;
    let mut supervisor = Supervisor {
        mesh: service.mesh.clone(),
        audit: service.audit.clone(),
        server: Server {
            store: service.alerts.clone(),
            name: identity.name.clone(),
            is_console,
            page_url: settings.page_url.clone(),
        },
        is_connected: Arc::default(),
        queues: Arc::default(),
        predecessors: BTreeMap::new(),
        deliveries: JoinSet::new(),
        problem_watcher: JoinSet::new(),
    };
    let queues = supervisor.build_queues(&settings)?;
    supervisor.start_queues(&settings, queues);
    let queues = supervisor.queues.clone();
    service.add_metrics(move |writer| {
        let queues = queues.lock();
        if is_console || !queues.is_empty() {
            writer.write_snapshot("output", &collect_metrics(&queues));
        }
    });
    service.spawn_task(supervisor.run(service.watch_config(load_settings)));
    Ok(())
}
