//! What a node and a console have in common: the mesh, its files, the alert store and the HTTP server.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use hmesh_alerts::{AlertStore, AlertStoreOptions};
use hmesh_correlate::RuleSet;
use hmesh_identity::{Credentials, Identity, Role};
use hmesh_net::{AdaptiveTransport, NetworkConfig, Transport};
use hmesh_proto::{Mesh, MeshConfig};
use hmesh_store::{DiskFileSystem, Store};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio_util::sync::CancellationToken;

use crate::audit::AuditTrail;
use crate::certificate_file::store_renewals;
use crate::config::HttpConfig;
use crate::data_directory::{check_recorded_fleet, record_fleet};
use crate::driver::{Clock, Driver, DriverMessage, MeshHandle};
use crate::drop_log::log_drops;
use crate::http::{Api, IngestApi, MetricsSource, Server};
use crate::line_store::LineStore;
use crate::listener::{count_failed_handshakes, count_refused_connections};
use crate::metrics::MetricsWriter;
use crate::problem_metrics::write_own_problems;
use crate::process::count_dropped_log_lines;
use crate::reload::{ConfigWatcher, Reloader};
use crate::resolver::resolve_names;

/// How long requests in progress may take to finish after SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The settings of a [`Service`].
pub struct ServiceConfig {
    /// The configuration file, which SIGHUP reads again.
    pub config_path: PathBuf,
    /// Fails if a start would refuse that file.
    pub check_config: fn(&Path) -> anyhow::Result<()>,
    /// The role that the certificate must have.
    pub role: Role,
    /// Holds the logs, indexes and alerts.
    pub data_directory: PathBuf,
    /// Holds the key and the certificates.
    pub credentials_directory: PathBuf,
    /// Holds Sigma rules. Without it the built-in pack applies.
    pub rules_directory: Option<PathBuf>,
    /// Protocol settings.
    pub mesh: MeshConfig,
    /// Transport settings.
    pub network: NetworkConfig,
    /// The HTTP API.
    pub http: HttpConfig,
    /// The alert store's profile.
    pub alert_store: AlertStoreOptions,
    /// The disk budget for matched lines; 0 for a console.
    pub matched_lines_mib: u32,
    /// See [`DiskFileSystem::uses_direct_io`].
    pub uses_direct_io: bool,
}

/// A mesh member whose driver is running, and whose HTTP port is bound but not yet served.
pub struct Service {
    /// The running mesh.
    pub mesh: MeshHandle,
    /// The alerts that the mesh has reported.
    pub alerts: AlertStore,
    /// The audit trail.
    pub audit: AuditTrail,
    /// Cancelled when the shutdown begins.
    pub shutdown: CancellationToken,
    /// The original lines of matched events.
    pub lines: Arc<LineStore>,
    /// Enables the node's routes.
    pub ingest_api: Option<Arc<dyn IngestApi>>,
    alert_router: axum::Router,
    reloader: Reloader,
    server: Server,
    audit_reports: tokio::sync::mpsc::UnboundedReceiver<hmesh_alerts::Report>,
    driver: JoinHandle<()>,
    tasks: JoinSet<anyhow::Result<()>>,
    metrics_sources: Vec<MetricsSource>,
    signals: [Signal; 3],
}

impl Service {
    /// Recovers the data directory and joins the mesh. Call it inside [`crate::run_process`].
    pub fn start(config: ServiceConfig) -> anyhow::Result<Self> {
        let signals = [
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
            signal(SignalKind::hangup())?,
        ];
        let credentials = load_credentials(&config.credentials_directory, config.role)?;
        let identity = credentials.identity().clone();
        let rules = load_rules(config.rules_directory.as_deref())?;
        // This locks the directory, so it precedes everything else that writes there.
        let mut file_system = DiskFileSystem::open(
            &config
                .data_directory
                .join(crate::disk_budget::MESH_DIRECTORY),
        )?;
        file_system.uses_direct_io = config.uses_direct_io;
        let describe_directory = || format!("data directory {}", config.data_directory.display());
        let is_fleet_recorded =
            check_recorded_fleet(&config.data_directory, credentials.trust_root())
                .with_context(describe_directory)?;
        let server = Server::bind(&config.http, &config.data_directory)?;
        let transport = Transport::bind(&config.network, &credentials)?;
        let mesh_address = transport.local_address();

        let (sender, messages) = mpsc::unbounded_channel();
        let sync_sender = sender.clone();
        let on_synced =
            move |token, result| _ = sync_sender.send(DriverMessage::Synced(token, result));
        let store_options = hmesh_store::StoreOptions::default()
            .with_jitter(identity.node.0)
            .with_budget(config.mesh.get_disk_budget_bytes());
        let mut storage = Store::open(Arc::new(file_system), store_options, on_synced)
            .with_context(describe_directory)?;
        if !is_fleet_recorded {
            record_fleet(
                &config.data_directory,
                credentials.trust_root(),
                &mut storage,
            )
            .with_context(describe_directory)?;
        }
        let alerts = AlertStore::open(&config.data_directory, config.alert_store)
            .with_context(describe_directory)?;
        let lines = LineStore::open(
            &config.data_directory,
            u64::from(config.matched_lines_mib) << 20,
            credentials.derive_secret("hmesh matched lines"),
        );
        let mut lines = lines.with_context(describe_directory)?;
        lines.skips_syncs = config.uses_direct_io;
        if let Err(error) = lines.restore_lines(&mut storage) {
            tracing::warn!(%error, "cannot restore the last original lines");
        }
        let lines = Arc::new(lines);

        let has_host_names = config.mesh.has_host_names();
        let clock = Clock::start();
        let mesh = Mesh::new(
            config.mesh,
            credentials,
            Arc::new(rules),
            Box::new(storage),
            alerts.get_coverage(),
            rand::random(),
            clock.get_now(),
        );
        let mesh = MeshHandle::new(mesh, clock, sender);
        if has_host_names {
            tokio::spawn(resolve_names(mesh.clone()));
        }
        let credentials_directory = config.credentials_directory;
        tokio::spawn(store_renewals(mesh.clone(), credentials_directory.clone()));
        let reloader = Reloader {
            initial_config: crate::config::read_toml(&config.config_path)?,
            config_path: config.config_path,
            check_config: config.check_config,
            data_directory: config.data_directory.clone(),
            credentials_directory,
            mesh: mesh.clone(),
            tokens: server.tokens.clone(),
            http_address: config.http.listen,
            http_tls: server.listener.tls.clone(),
            reloads: tokio::sync::watch::Sender::new(()),
        };
        tokio::spawn(hmesh_alerts::run_annotation_sharing(
            alerts.clone(),
            Arc::new(mesh.clone()),
        ));
        let alert_router = hmesh_alerts::build_router(alerts.clone(), Arc::new(mesh.clone()));
        let (audit, audit_reports) = AuditTrail::new(identity.name.clone());
        let driver = Driver {
            audit: audit.clone(),
            alert_router: alert_router.clone(),
            handle: mesh.clone(),
            transport: AdaptiveTransport::new(transport),
            messages,
            alerts: alerts.clone(),
            lines: lines.clone(),
            foreground_time: Duration::ZERO,
            report_pause: hmesh_proto::ReportPause::None,
        };
        tracing::info!(
            name = identity.name,
            site = identity.site_name,
            %mesh_address,
            http_address = %server.get_address()?,
            "started"
        );
        let mut service = Self {
            mesh,
            alerts,
            audit: audit.clone(),
            shutdown: CancellationToken::new(),
            lines,
            ingest_api: None,
            alert_router,
            reloader,
            server,
            driver: tokio::spawn(driver.run()),
            audit_reports,
            tasks: JoinSet::new(),
            metrics_sources: Vec::new(),
            signals,
        };
        let mesh = service.mesh.clone();
        service.add_metrics(move |writer| {
            write_identity_metrics(writer, &mesh.run_query(|mesh| mesh.get_identity()));
            write_own_problems(writer, &mesh)
        });
        service.add_metrics(|writer| {
            writer.add_drops("process", "log_queue_full", count_dropped_log_lines());
            writer.add_drops("process", "connection_limit", count_refused_connections());
            writer.add_drops("process", "tls_handshake", count_failed_handshakes());
        });
        Ok(service)
    }

    /// Returns a watcher that calls `load_config` after each SIGHUP that finds a well-formed file.
    pub fn watch_config<T>(&self, load_config: fn(&Path) -> anyhow::Result<T>) -> ConfigWatcher<T> {
        ConfigWatcher {
            config_path: self.reloader.config_path.clone(),
            load_config,
            reloads: self.reloader.reloads.subscribe(),
            shutdown: self.shutdown.clone(),
        }
    }

    /// Makes each scrape of `/metrics` call `source`.
    pub fn add_metrics(&mut self, source: impl Fn(&mut MetricsWriter) + Send + Sync + 'static) {
        self.metrics_sources.push(Box::new(source));
    }

    /// Runs `task`, which should return soon after [`Self::shutdown`] is cancelled. An error stops
    /// the process.
    pub fn spawn_task(&mut self, task: impl Future<Output = anyhow::Result<()>> + Send + 'static) {
        self.tasks.spawn(task);
    }

    /// Serves HTTP until SIGTERM, SIGINT or a fatal error. Then finishes the requests in progress,
    /// closes the mesh connections and commits the alert store.
    pub async fn serve_until_stopped(mut self) -> anyhow::Result<()> {
        let api = Arc::new(Api {
            mesh: self.mesh.clone(),
            alerts: self.alerts.clone(),
            alert_router: self.alert_router,
            metrics_sources: self.metrics_sources,
            ingest_api: self.ingest_api,
        });
        (self.tasks).spawn(log_drops(api.clone(), self.shutdown.clone()));
        // Requests and the mesh write audit records until they have stopped.
        let audit_end = CancellationToken::new();
        let audit_writer = (self.audit.clone()).store_reports(
            self.audit_reports,
            self.alerts.clone(),
            audit_end.clone(),
        );
        let audit_writer = tokio::spawn(audit_writer);
        let server = self
            .server
            .serve_api(api, self.audit, self.shutdown.clone());
        self.tasks.spawn(async {
            server.await;
            Ok(())
        });
        let mesh = self.mesh.clone();
        tokio::spawn(hmesh_alerts::run_follower(
            self.alerts.clone(),
            Arc::new(mesh.clone()),
        ));
        let alert_writer = tokio::spawn(self.alerts.run_writer(move || mesh.request_refill()));
        let [mut terminate, mut interrupt, mut hangup] = self.signals;
        tokio::spawn(async move {
            while hangup.recv().await.is_some() {
                self.reloader.reload_settings();
            }
        });
        let result = tokio::select! {
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            result = join_tasks(&mut self.tasks) => result,
            error = alert_writer => Err(error?).context("the alert store failed"),
            result = &mut self.driver => return result.context("the mesh driver failed"),
        };

        tracing::info!("stopping");
        self.shutdown.cancel();
        let drained = tokio::time::timeout(SHUTDOWN_TIMEOUT, join_tasks(&mut self.tasks)).await;
        self.mesh.stop_driver();
        self.driver.await?;
        audit_end.cancel();
        audit_writer.await?;
        let flushed = self.alerts.flush().await;
        result?;
        drained.unwrap_or(Ok(()))?;
        Ok(flushed?)
    }
}

/// Reads the credentials in `directory`, which must be for `role`.
pub(crate) fn load_credentials(directory: &Path, role: Role) -> anyhow::Result<Credentials> {
    let credentials = hmesh_credentials::read_credentials(directory)?;
    let found_role = credentials.identity().role;
    ensure!(
        found_role == role,
        "the certificate in {} has the role {found_role:?}, expected {role:?}",
        directory.display(),
    );
    Ok(credentials)
}

/// Waits for all of `tasks`, or for the first that fails.
async fn join_tasks(tasks: &mut JoinSet<anyhow::Result<()>>) -> anyhow::Result<()> {
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

/// Compiles the rules in `directory`, or else the built-in pack.
pub fn load_rules(directory: Option<&Path>) -> anyhow::Result<RuleSet> {
    let sources = match directory {
        Some(directory) => hmesh_rules::read_rule_directory(directory)?,
        None => hmesh_rules::get_default_sources(),
    };
    Ok(RuleSet::compile(&sources)?)
}

fn write_identity_metrics(writer: &mut MetricsWriter, identity: &Identity) {
    let labels = [
        ("name", identity.name.as_str()),
        ("site", &identity.site_name),
        ("version", env!("CARGO_PKG_VERSION")),
    ];
    writer
        .begin_gauge("info", "The identity and version of this process.")
        .write_sample(&labels, 1);
    writer
        .begin_gauge(
            "certificate_expiry_timestamp_seconds",
            "When the mesh certificate expires.",
        )
        .write_sample(&[], identity.expires_ms / 1000);
}
