//! A console: a mesh [`Service`] with outputs.

use hmesh_alerts::StoreOptions;
use hmesh_identity::Role;
use hmesh_node::{Service, ServiceConfig};

use crate::ConsoleConfig;
use crate::output::{Output, collect_metrics};

/// Runs a console until SIGTERM or SIGINT. Call it inside [`hmesh_node::run_process`].
pub async fn run_console(config: ConsoleConfig) -> anyhow::Result<()> {
    let mut service = Service::start(ServiceConfig {
        role: Role::Console,
        alert_store: StoreOptions::for_console(),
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
    let console_name = service.mesh.run_query(|mesh| mesh.get_status()).node;
    let mut outputs = Vec::new();
    for output_config in &config.outputs {
        let output = Output::new(output_config, &service.alerts, &console_name)?;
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
    service.serve_until_stopped().await
}
