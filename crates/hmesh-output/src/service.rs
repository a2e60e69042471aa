//! Runs the outputs of a node or a console.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use hmesh_alerts::{MessageKind, watch_fleet_problems};
use hmesh_identity::Role;
use hmesh_runtime::Service;
use url::Url;

use crate::lease::Lease;
use crate::level_filter::LevelFilter;
use crate::{OutputConfig, OutputQueue, Sender, Server, collect_metrics};

/// Fails if [`start_outputs`] would refuse `configs`.
pub fn check_outputs(configs: &[OutputConfig]) -> anyhow::Result<()> {
    configs.iter().try_for_each(|config| {
        (Sender::new(config, "hmesh")
            .and(LevelFilter::new(config))
            .map(drop))
        .with_context(|| format!("output {:?}", config.name))
    })
}

/// Delivers messages until the shutdown. `page_url` is the address that their links start with.
pub fn start_outputs(
    service: &mut Service,
    configs: &[OutputConfig],
    page_url: Url,
) -> anyhow::Result<()> {
    let identity = service.mesh.run_query(|mesh| mesh.get_identity());
    let server = Server {
        store: service.alerts.clone(),
        name: identity.name.clone(),
        is_console: identity.role == Role::Console,
        page_url,
    };
    let mut queues = Vec::new();
    for config in configs {
        let describe_output = || format!("output {:?}", config.name);
        let sender = Arc::new(Sender::new(config, &server.name).with_context(describe_output)?);
        if !config.url.protocol.is_acknowledged() {
            let output = &config.name;
            tracing::warn!(
                output,
                "syslog has no acknowledgement, so a lost alert can go unnoticed; relp:// has one"
            );
        }
        for &kind in BTreeSet::from_iter(&config.include) {
            let mut queue = OutputQueue::new(config, kind, sender.clone(), &server)
                .with_context(describe_output)?;
            queue.lease = Some(Lease::new(service.mesh.clone(), queue.outbox.clone()));
            queues.push(Arc::new(queue));
        }
    }
    for queue in &queues {
        let delivery = (service.shutdown.clone()).run_until_cancelled_owned(queue.clone().run());
        service.spawn_task(async {
            delivery.await;
            Ok(())
        });
    }
    if (configs.iter()).any(|config| config.include.contains(&MessageKind::FleetProblems)) {
        tokio::spawn(watch_fleet_problems(
            server.store,
            Arc::new(service.mesh.clone()),
        ));
    }
    if server.is_console || !queues.is_empty() {
        service
            .add_metrics(move |writer| writer.write_snapshot("output", &collect_metrics(&queues)));
    }
    Ok(())
}
