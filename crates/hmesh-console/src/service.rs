//! A console: a mesh [`Service`] with outputs.

use std::path::PathBuf;
use std::sync::Arc;

use hmesh_alerts::{AlertStoreOptions, run_annotation_sync};
use hmesh_identity::Role;
use hmesh_runtime::{Service, ServiceConfig, write_site_metrics};

use crate::ConsoleConfig;
use crate::output::{AlertOutput, collect_metrics};

/// Runs a console until SIGTERM or SIGINT. Call it inside [`hmesh_runtime::run_process`].
pub async fn run_console(config_path: PathBuf) -> anyhow::Result<()> {
    let config = ConsoleConfig::load(&config_path)?;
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
    let console_name = service.mesh.run_query(|mesh| mesh.get_status()).node;
    let mut outputs = Vec::new();
    for output_config in &config.outputs {
        let output = AlertOutput::new(output_config, &service.alerts, &console_name)?;
        let delivery = service
            .shutdown
            .clone()
            .run_until_cancelled_owned(output.clone().run());
        service.spawn_task(async {
            delivery.await;
            Ok(())
        });
        outputs.push(output);
    }
    service.add_metrics(move |writer| writer.write_snapshot("output", &collect_metrics(&outputs)));
    let mesh = service.mesh.clone();
    service.add_metrics(move |writer| {
        write_site_metrics(writer, &mesh.run_query(|mesh| mesh.get_fleet()))
    });
    service.serve_until_stopped().await
}
