//! Floods of distinct entities inside the vessel: spoofed addresses, or a storm of alerts.

use std::ops::Range;

use hmesh_cluster::parallel::map_parallel;
use hmesh_cluster::{Cluster, get_unix_ms, sleep_until};

use super::probes::post_events;
use crate::load::Plan;
use crate::load::events::Event;
use crate::load::workload::Recipe;

/// Above the entity of every probe.
const FIRST_FLOOD_ENTITY: u32 = 1 << 20;
const BATCH_MS: i64 = 100;

pub(super) struct Flood {
    /// The events of each entity. Each step has its own node.
    pub(super) recipe: Recipe,
    pub(super) entities_per_s: u32,
}

impl Flood {
    /// Returns the entities of the first `elapsed_ms`.
    pub(super) fn get_entities(&self, elapsed_ms: i64) -> Range<u32> {
        let entity_count = elapsed_ms * i64::from(self.entities_per_s) / 1_000;
        FIRST_FLOOD_ENTITY..FIRST_FLOOD_ENTITY + entity_count as u32
    }

    /// Sends the flood to `nodes` for the duration of `plan`, and prints the rate achieved.
    pub(super) fn send_events(
        &self,
        cluster: &Cluster,
        plan: &Plan,
        nodes: Range<usize>,
    ) -> anyhow::Result<()> {
        let duration_ms = plan.options.get_duration_ms();
        let send_step = |step: usize| {
            let ((signal, value), host) = (self.recipe[step], nodes.start + step % nodes.len());
            for elapsed_ms in (BATCH_MS..=duration_ms).step_by(BATCH_MS as usize) {
                let time_ms = plan.start_ms + elapsed_ms;
                sleep_until(time_ms);
                let entities =
                    self.get_entities(elapsed_ms - BATCH_MS).end..self.get_entities(elapsed_ms).end;
                let events = entities.map(|entity| Event {
                    id: rand::random(),
                    time_ms,
                    host,
                    signal,
                    entity,
                    value,
                });
                post_events(cluster, plan, host, &Vec::from_iter(events))?;
            }
            Ok(())
        };
        map_parallel(&Vec::from_iter(0..self.recipe.len()), send_step)
            .into_iter()
            .collect::<anyhow::Result<()>>()?;
        let entity_count = self.get_entities(duration_ms).len() as i64;
        println!(
            "flood: {entity_count} entities, {} a second",
            entity_count * 1_000 / (get_unix_ms() - plan.start_ms)
        );
        Ok(())
    }
}
