//! A node: a [`Service`] with inputs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::AlertStoreOptions;
use hmesh_identity::{Identity, Role};
use hmesh_ingest::{
    EventsApi, Ingestor, check_inputs, persist_hosts, report_problems, start_inputs,
};
use hmesh_output::OutputSettings;
use hmesh_runtime::check_service;
use hmesh_runtime::disk_budget::{
    SHARE_DIVISOR, compute_default_budget_mib, report_external_bytes,
};
use hmesh_runtime::service::{Service, ServiceConfig};

use crate::config::NodeConfig;
use crate::shared_host::{adjust_priority, restrict_affinity};

const PACK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Fails if a node would refuse the file at `config_path` or those that it names. Starts nothing.
pub fn check_node(config_path: &Path) -> anyhow::Result<Identity> {
    let config = NodeConfig::load(config_path)?;
    check_inputs(&config.inputs)?;
    hmesh_output::check_outputs(&config.outputs)?;
    check_service(
        Role::Node,
        &config.credentials_directory,
        &config.data_directory,
        config.rules_directory.as_deref(),
        &config.http,
    )
}

fn get_output_settings(config: &NodeConfig) -> anyhow::Result<OutputSettings> {
    Ok(OutputSettings {
        configs: config.outputs.clone(),
        page_url: config.http.get_page_url()?,
    })
}

/// Runs a node until SIGTERM or SIGINT. Call it inside [`hmesh_runtime::run_process`].
pub async fn run_node(config_path: PathBuf) -> anyhow::Result<()> {
    let mut config = NodeConfig::load(&config_path)?;
    if config.shared_host {
        restrict_affinity().context("shared_host: cannot set the CPU affinity")?;
    }
    let retention_ms = config.mesh.get_retention_ms();
    let budget_mib = match config.mesh.disk_budget_mib {
        Some(budget_mib) => budget_mib,
        None => compute_default_budget_mib(&config.data_directory)
            .context("cannot find the default of mesh.disk_budget_mib")?,
    };
    config.mesh.disk_budget_mib = Some(budget_mib);
    let share_bytes = config.mesh.get_disk_budget_bytes() / u64::from(SHARE_DIVISOR);
    config.mesh.has_outputs = !config.outputs.is_empty();
    let outputs = get_output_settings(&config)?;
    let mut service = Service::start(ServiceConfig {
        config_path,
        check_config: |path| NodeConfig::load(path).map(drop),
        role: Role::Node,
        data_directory: config.data_directory.clone(),
        credentials_directory: config.credentials_directory,
        rules_directory: config.rules_directory,
        mesh: config.mesh,
        network: config.network,
        http: config.http,
        alert_store: AlertStoreOptions::for_node(retention_ms, share_bytes),
        matched_lines_mib: config
            .ingest
            .matched_lines_mib
            .min(budget_mib / SHARE_DIVISOR),
        uses_direct_io: config.shared_host,
    })?;
    if config.shared_host {
        tokio::spawn(adjust_priority(service.mesh.clone()));
    }
    let ingestor = Arc::new(Ingestor::new(
        &config.ingest,
        retention_ms,
        service.mesh.clone(),
        service.lines.clone(),
        &config.data_directory,
        share_bytes,
    )?);
    let mesh = service.mesh.clone();
    tokio::spawn(ingestor.gate.clone().open_after(async move {
        while !mesh.run_query(|mesh| mesh.has_newest_pack()) {
            tokio::time::sleep(PACK_POLL_INTERVAL).await;
        }
    }));
    tokio::spawn(ingestor.clone().follow_clock());
    tokio::spawn(persist_hosts(
        ingestor.clone(),
        config.data_directory.clone(),
    ));
    start_inputs(
        &mut service,
        ingestor.clone(),
        &config.data_directory,
        &config.inputs,
        |path| Ok(NodeConfig::load(path)?.inputs),
    )?;
    tokio::spawn(report_external_bytes(
        config.data_directory.clone(),
        service.mesh.clone(),
    ));
    tokio::spawn(report_problems(ingestor.clone(), service.mesh.clone()));
    hmesh_output::start_outputs(&mut service, outputs, |path| {
        get_output_settings(&NodeConfig::load(path)?)
    })?;
    service.ingest_api = Some(Arc::new(EventsApi::new(ingestor.clone())));
    service.add_metrics(move |writer| ingestor.write_metrics(writer));
    service.serve_until_stopped().await
}
