//! A console: a mesh [`Service`] with outputs.

use std::path::PathBuf;
use std::sync::Arc;

use hmesh_alerts::{AlertStoreOptions, run_annotation_sync};
use hmesh_identity::Role;
use hmesh_output::OutputSettings;
use hmesh_runtime::{Service, ServiceConfig, write_site_metrics};

use crate::ConsoleConfig;

fn get_output_settings(config: &ConsoleConfig) -> anyhow::Result<OutputSettings> {
    Ok(OutputSettings {
        configs: config.outputs.clone(),
        page_url: config.http.get_page_url()?,
    })
}

/// Runs a console until SIGTERM or SIGINT. Call it inside [`hmesh_runtime::run_process`].
pub async fn run_console(config_path: PathBuf) -> anyhow::Result<()> {
    let mut config = ConsoleConfig::load(&config_path)?;
    config.mesh.has_outputs = !config.outputs.is_empty();
    let outputs = get_output_settings(&config)?;
    let mut service = Service::start(ServiceConfig {
        config_path,
        check_config: |path| ConsoleConfig::load(path).map(drop),
        role: Role::Console,
        alert_store: AlertStoreOptions::for_console(),
        data_directory: config.data_directory,
        credentials_directory: config.credentials_directory,
        rules_directory: config.rules_directory,
        mesh: config.mesh,
        network: config.network,
        http: config.http,
        matched_lines_mib: 0,
        uses_direct_io: false,
    })?;
    tokio::spawn(service.alerts.clone().run_checkpoints());
    tokio::spawn(run_annotation_sync(
        service.alerts.clone(),
        Arc::new(service.mesh.clone()),
    ));
    hmesh_output::start_outputs(&mut service, outputs, |path| {
        get_output_settings(&ConsoleConfig::load(path)?)
    })?;
    let mesh = service.mesh.clone();
    service.add_metrics(move |writer| {
        write_site_metrics(writer, &mesh.run_query(|mesh| mesh.get_fleet()))
    });
    service.serve_until_stopped().await
}
