//! Comparison of an outage's alerts with the oracle.
//!
//! Hundreds of millions of events do not fit in memory. Keys are independent, so each pass generates
//! all events again and keeps some keys, in one oracle for each shard.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, ensure};
use hmesh_cluster::Alert;
use hmesh_cluster::parallel::map_chunks_parallel;
use hmesh_oracle::{Delivery, Episode, History, RequiredEpisode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Outcome;
use crate::load::events::FIRST_PLANTED_ENTITY;
use crate::load::monitor::COMPLETENESS_MS;
use crate::load::{Distribution, Plan, RECONNECT_MS, Workload};

/// About 6 GB.
const DELIVERIES_PER_PASS: f64 = 40e6;
const SHARDS_PER_PASS: usize = 32;
const BATCHES_PER_STEP: usize = 1_024;
const MAX_LISTED_EPISODES: usize = 20;

/// Calls `function` with each index below [`SHARDS_PER_PASS`] on its own thread.
fn map_shards<T: Send>(function: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let indexes = Vec::from_iter(0..SHARDS_PER_PASS);
    map_chunks_parallel(&indexes, 1, |indexes| vec![function(indexes[0])])
}

#[derive(Clone, Copy)]
struct Pass {
    index: usize,
    count: usize,
}

impl Pass {
    /// Returns the shard of a key, if this pass has it.
    fn find_shard(self, rule: usize, entity: u32) -> Option<usize> {
        let hash = xxh3_64_with_seed(&entity.to_le_bytes(), rule as u64) as usize;
        (hash / SHARDS_PER_PASS % self.count == self.index).then_some(hash % SHARDS_PER_PASS)
    }

    /// An event counts as acknowledged at its due time, or at the heal if that is later.
    fn build_histories(self, Outcome { plan, heal_ms, .. }: &Outcome) -> Vec<Mutex<History<u32>>> {
        let workload = plan.options.workload;
        let rules = Vec::from_iter(workload.get_rules().iter().map(|(_, rule)| rule.clone()));
        let histories = map_shards(|_| Mutex::new(History::new(rules.clone())));
        let batches = Vec::from_iter(0..plan.get_batch_count());
        map_shards(|thread| {
            let mut buffers = vec![Vec::new(); SHARDS_PER_PASS];
            let steps = batches.chunks(BATCHES_PER_STEP);
            for step in steps.skip(thread).step_by(SHARDS_PER_PASS) {
                for node in plan.layout.get_nodes() {
                    for &batch in step {
                        let acknowledged_ms = Some(plan.get_due_ms(node, batch).max(*heal_ms));
                        for event in plan.generate_events(node, batch) {
                            for rule in workload.find_rules(&event) {
                                if let Some(shard) = self.find_shard(rule, event.entity) {
                                    let delivery = workload.build_delivery(
                                        &event,
                                        &plan.layout,
                                        node,
                                        acknowledged_ms,
                                    );
                                    buffers[shard].push((rule, event.entity, delivery));
                                }
                            }
                        }
                    }
                }
                for (history, buffer) in histories.iter().zip(&mut buffers) {
                    let mut history = history.lock().unwrap_or_else(PoisonError::into_inner);
                    for (rule, entity, delivery) in buffer.drain(..) {
                        history.add_delivery(rule, entity, delivery);
                    }
                }
            }
        });
        histories
    }

    /// Returns the required episodes of this pass's keys, and a description of each false alert.
    fn evaluate_keys(
        self,
        outcome: &Outcome,
        alerts: &BTreeMap<Episode<u32>, &Alert>,
    ) -> Vec<(Vec<RequiredEpisode<u32>>, Vec<String>)> {
        let histories = self.build_histories(outcome);
        map_shards(|shard| {
            let mut history = (histories[shard].lock()).unwrap_or_else(PoisonError::into_inner);
            let oracle = std::mem::replace(&mut *history, History::new(Vec::new())).into_oracle();
            let violations = (alerts.iter())
                .filter(|(episode, _)| self.find_shard(episode.rule, episode.entity) == Some(shard))
                .filter_map(|(&episode, alert)| {
                    let claims = hmesh_oracle::Alert {
                        episode,
                        event_time_ms: alert.event_time.as_millisecond(),
                        score: alert.score,
                        detected_ms: alert.detected_at.as_millisecond(),
                    };
                    let layout = &outcome.plan.layout;
                    let site = (layout.find_member(&alert.detected_by))
                        .map(|node| layout.get_site_index(node));
                    let is_reachable = |copy: &Delivery| {
                        site == Some(copy.site as usize)
                            || claims.detected_ms >= outcome.heal_ms + RECONNECT_MS
                    };
                    let violation = oracle.check_alert(&claims, is_reachable).err()?;
                    Some(format!("{violation}: {alert:?}"))
                });
            (oracle.find_required_episodes(), violations.collect())
        })
    }
}

fn parse_episode(plan: &Plan, alert: &Alert) -> Option<Episode<u32>> {
    let workload = plan.options.workload;
    let rules = workload.get_rules();
    let rule = rules.iter().position(|(name, _)| *name == alert.rule)?;
    Some(Episode {
        rule,
        entity: workload.parse_entity(plan.codec, alert)?,
        window: rules[rule].1.get_window(alert.event_time.as_millisecond()),
    })
}

fn classify_alert(
    Outcome { plan, heal_ms, .. }: &Outcome,
    required: &RequiredEpisode<u32>,
    alert: &Alert,
) -> &'static str {
    let decider = plan.layout.find_member(&alert.detected_by);
    if required.completed_ms > *heal_ms {
        match required.episode.entity >= FIRST_PLANTED_ENTITY {
            true => "live attacks, from their last event",
            false => "live background episodes, from their last event",
        }
    } else if alert.received_at.as_millisecond() < *heal_ms {
        "listed before the heal"
    } else if decider.is_some_and(|node| plan.layout.get_site(node).is_vessel()) {
        "late, decided on a vessel"
    } else {
        "late, decided ashore"
    }
}

fn describe_episode(outcome: &Outcome, required: &RequiredEpisode<u32>) -> String {
    let (workload, Episode { rule, entity, .. }) =
        (outcome.plan.options.workload, required.episode);
    format!(
        "{} {} (entity {entity}), at {} s and complete at {} s from the heal",
        workload.get_rules()[rule].0,
        workload.format_entity(outcome.plan.codec, rule, entity),
        (required.event_time_ms - outcome.heal_ms) / 1_000,
        (required.completed_ms - outcome.heal_ms) / 1_000,
    )
}

/// Prints the delays by class, and returns the number of `required` episodes that lack an alert.
fn print_delays(
    outcome: &Outcome,
    alerts: &BTreeMap<Episode<u32>, &Alert>,
    required: &[RequiredEpisode<u32>],
) -> usize {
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    let mut missing = Vec::new();
    for required in required {
        match alerts.get(&required.episode) {
            Some(alert) => {
                let delay_ms = alert.received_at.as_millisecond() - required.completed_ms;
                let class = classes.entry(classify_alert(outcome, required, alert));
                class.or_default().push((delay_ms.max(0), required));
            }
            None if required.completed_ms + COMPLETENESS_MS > outcome.plan.get_end_ms() => {}
            None => missing.push(required),
        }
    }
    for (class, mut delays) in classes {
        delays.sort_by_key(|(delay_ms, _)| -delay_ms);
        let delays_ms = delays.iter().map(|(delay_ms, _)| *delay_ms as f64);
        let Distribution {
            count,
            p50,
            p99,
            max,
            ..
        } = Distribution::new(delays_ms.collect());
        println!("{count} {class}: p50 {p50} ms, p99 {p99} ms, last {max} ms");
        if max > 0.0 {
            println!("    last: {}", describe_episode(outcome, delays[0].1));
        }
    }
    for required in missing.iter().take(MAX_LISTED_EPISODES) {
        println!("no alert: {}", describe_episode(outcome, required));
    }
    missing.len()
}

pub(super) fn check_alerts(outcome: &Outcome) -> anyhow::Result<()> {
    let plan = &outcome.plan;
    let mut alerts = BTreeMap::new();
    for alert in &outcome.alerts {
        let episode = parse_episode(plan, alert)
            .with_context(|| format!("unknown rule or entity: {alert:?}"))?;
        alerts.entry(episode).or_insert(alert);
    }
    let rules_per_event = match plan.options.workload {
        Workload::Reference | Workload::Soak => 1.0,
        Workload::Production => 3.0,
    };
    let count = (plan.estimate_event_count() * rules_per_event / DELIVERIES_PER_PASS) as usize + 1;
    let (required, violations): (Vec<_>, Vec<_>) = (0..count)
        .flat_map(|index| Pass { index, count }.evaluate_keys(outcome, &alerts))
        .unzip();
    let (required, violations) = (required.concat(), violations.concat());
    let missing_count = print_delays(outcome, &alerts, &required);
    for violation in violations.iter().take(MAX_LISTED_EPISODES) {
        println!("false alert: {violation}");
    }
    let duplicate_count = outcome.alerts.len() - alerts.len();
    let summary = format!(
        "{} required episodes: {missing_count} {}, {} false alerts, {duplicate_count} duplicates",
        required.len(),
        if outcome.is_drained {
            "missed"
        } else {
            "waiting for the backlog"
        },
        violations.len(),
    );
    ensure!(
        violations.is_empty()
            && duplicate_count == 0
            && (missing_count == 0 || !outcome.is_drained),
        summary
    );
    println!("{summary}");
    Ok(())
}
