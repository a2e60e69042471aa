//! A node: a [`Service`] with inputs.

use std::sync::Arc;

use anyhow::Context;
use hmesh_alerts::StoreOptions;
use hmesh_identity::Role;

use crate::config::NodeConfig;
use crate::ingest::Ingestor;
use crate::input::start_input;
use crate::service::{Service, ServiceConfig};
use crate::shared_host::{adjust_priority, restrict_affinity};

/// Runs a node until SIGTERM or SIGINT. Call it inside [`crate::run_process`].
pub async fn run_node(config: NodeConfig) -> anyhow::Result<()> {
    if config.shared_host {
        restrict_affinity().context("shared_host: cannot set the CPU affinity")?;
    }
    let retention_ms = config.mesh.get_retention_ms();
    let mut service = Service::start(ServiceConfig {
        role: Role::Node,
        data_directory: config.data_directory.clone(),
        credentials_directory: config.credentials_directory,
        rules_directory: config.rules_directory,
        mesh: config.mesh,
        network: config.network,
        http: config.http,
        alert_store: StoreOptions::for_node(retention_ms),
        matched_lines_mib: config.ingest.matched_lines_mib,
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
    )?);
    for (index, input) in config.inputs.iter().enumerate() {
        start_input(&mut service, &ingestor, input, &config.data_directory)
            .with_context(|| format!("[[input]] number {}", index + 1))?;
    }
    service.ingestor = Some(ingestor.clone());
    service.add_metrics(move |writer| ingestor.write_metrics(writer));
    service.serve_until_stopped().await
}
