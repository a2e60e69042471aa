//! Comparison of a load's alerts with the oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, ensure};
use hmesh_cluster::Alert;
use hmesh_oracle::{Delivery, Episode, History, Oracle, RequiredEpisode};

use super::breakdown::Breakdown;
use super::events::{FIRST_PLANTED_ENTITY, FIRST_SCANNER_ENTITY};
use super::faults::is_disturbed;
use super::history::STEP_COUNT;
use super::latency::{LatencySamples, Outages};
use super::monitor::COMPLETENESS_MS;
use super::options::Scenario;
use super::plan::Plan;
use super::promises::check_promises;
use super::record::{ObservedAlert, Record, SenderRecord, update_checksum};
use super::report::{Correctness, DETECTION_LIMIT_MS, Distribution, Ingest, Report};
use super::resources::summarize_resources;
use super::trend::Trend;

/// What a matching event and an episode take on an uplink: docs/performance.md#the-uplink.
const BACKLOG_BYTES_PER_EVENT: usize = 32;
const BACKLOG_BYTES_PER_EPISODE: usize = 3_000;

/// Checks the `records` of all machines of one load.
pub fn check_records(records: Vec<Record>) -> anyhow::Result<Report> {
    let record = Record::merge(records)?;
    let plan = Plan::new(
        record.options.clone(),
        record.layout.clone(),
        record.start_ms,
    )?;
    let outages = Outages::new(&plan, &record);
    let (oracle, ingest) = replay_senders(&plan, &record, &outages)?;

    let required = oracle.find_required_episodes();
    let backlogs_ms = estimate_backlogs_ms(&plan, &record, &required);

    let mut correctness = Correctness {
        alert_count: record.alerts.len(),
        ..Correctness::default()
    };
    let mut alerts = BTreeMap::new();
    let mut alert_ids = BTreeSet::new();
    for observed in &record.alerts {
        let alert = &observed.alert;
        let name = describe_alert(&plan, alert);
        match check_alert(&plan, &oracle, &outages, alert) {
            Err(error) => correctness
                .false_alerts
                .push(format!("{name}, score {}: {error}", alert.score)),
            Ok(episode) if alerts.contains_key(&episode) || !alert_ids.insert(&alert.id) => {
                correctness.duplicate_alerts.push(name)
            }
            Ok(episode) => drop(alerts.insert(episode, observed)),
        }
    }

    let mut latencies = LatencySamples::default();
    for episode in &required {
        match alerts.remove(&episode.episode) {
            Some(observed) => {
                let delay_ms = latencies.add_episode(&outages, episode, observed);
                let describe_delay = || {
                    format!(
                        "{delay_ms} ms, decided by {} at +{} ms: {}",
                        observed.alert.detected_by,
                        observed.alert.detected_at.as_millisecond() - plan.start_ms,
                        describe_episode(&plan, episode)
                    )
                };
                let backlog_ms = (episode.sources.iter())
                    .map(|(&node, &first_ms)| (node as usize, first_ms..observed.read_ms))
                    .filter(|(node, interval_ms)| is_cut_off(&plan, &record, *node, interval_ms))
                    .map(|(node, _)| backlogs_ms[plan.layout.get_site_index(node)])
                    .fold(0, i64::max);
                if delay_ms > COMPLETENESS_MS + backlog_ms {
                    correctness.overdue_alerts.push(describe_delay());
                } else if delay_ms > DETECTION_LIMIT_MS {
                    correctness.slow_alerts.push(describe_delay());
                }
            }
            None => correctness
                .missed_episodes
                .push(describe_episode(&plan, episode)),
        }
    }
    for (episode, ObservedAlert { alert, .. }) in alerts {
        let entity_kind = match episode.entity.checked_sub(FIRST_PLANTED_ENTITY) {
            Some(index) if index < plan.options.get_attack_count() => "attack",
            Some(_) => "decoy",
            None => "background",
        };
        let cause = oracle.find_optional_cause(&episode, alert.event_time.as_millisecond());
        let class = format!("{entity_kind}, {cause:?}");
        let descriptions = correctness.optional_alerts.entry(class).or_default();
        descriptions.push(describe_alert(&plan, alert));
    }
    let entities: BTreeSet<u32> = required
        .iter()
        .map(|required| required.episode.entity)
        .collect();
    correctness.required_episode_count = required.len();
    correctness.crossing_background_percent = entities.range(..FIRST_SCANNER_ENTITY).count() as f64
        * 100.0
        / f64::from(FIRST_SCANNER_ENTITY);

    let get_offset_s = |time_ms: i64| (time_ms - plan.start_ms) as f64 / 1_000.0;
    let faults = record.faults.iter().map(|fault| {
        (
            format!(
                "{:?} {}{}",
                fault.kind,
                plan.layout.members[fault.member].name,
                fault
                    .role
                    .map(|role| format!(" ({role:?})"))
                    .unwrap_or_default()
            ),
            &fault.period_ms,
        )
    });
    let faults = faults.chain(
        record
            .cut_ms
            .iter()
            .map(|period_ms| ("Cut".to_owned(), period_ms)),
    );
    let mut report = Report {
        node_count: plan.layout.get_nodes().len(),
        site_count: plan.layout.sites.len(),
        machine_count: plan.layout.machines.len(),
        start_ms: plan.start_ms,
        faults: faults
            .map(|(name, period_ms)| {
                format!(
                    "{name} from +{} s to +{} s",
                    get_offset_s(period_ms.start),
                    get_offset_s(period_ms.end)
                )
            })
            .collect(),
        ingest,
        correctness,
        trend: Trend::new(&plan, &record, &latencies.detections),
        breakdown: Breakdown::new(&plan, &record, latencies.late_deciders.iter().copied()),
        heal: latencies.summarize_heal(&plan, &record),
        detection_ms: latencies.into_distributions(),
        resources: summarize_resources(&plan, &record),
        errors: record.errors.clone(),
        options: plan.options.clone(),
        promises: Vec::new(),
    };
    if plan.options.scenario == Scenario::Promises {
        report.promises = check_promises(&plan, &record, &oracle, &report);
    }
    Ok(report)
}

/// Whether the cut separated `node` from the console during a part of `interval_ms`.
fn is_cut_off(plan: &Plan, record: &Record, node: usize, interval_ms: &Range<i64>) -> bool {
    (plan.cut.as_ref().zip(record.cut_ms.as_ref()))
        .is_some_and(|(cut, cut_ms)| cut.is_cut_off[node] && is_disturbed(interval_ms, cut_ms))
}

/// Returns, for each site, the time that its uplink needs for the backlog of the cut.
fn estimate_backlogs_ms(
    plan: &Plan,
    record: &Record,
    required: &[RequiredEpisode<u32>],
) -> Vec<i64> {
    let layout = &plan.layout;
    let estimate_backlog_ms = |site: usize| {
        let kbit_s = layout.sites[site].kbit_s?;
        let (cut, cut_ms) = plan.cut.as_ref().zip(record.cut_ms.as_ref())?;
        let is_in_backlog = |node: usize, time_ms: i64| {
            layout.get_site_index(node) == site && cut.is_cut_off[node] && cut_ms.contains(&time_ms)
        };
        let event_count: usize = (layout.get_site_nodes(site))
            .flat_map(|node| (0..plan.get_batch_count()).map(move |batch| (node, batch)))
            .filter(|&(node, batch)| is_in_backlog(node, plan.get_due_ms(node, batch)))
            .map(|(node, batch)| plan.generate_events(node, batch).len())
            .sum();
        let episodes = required.iter().filter(|episode| {
            (episode.sources.iter()).any(|(&node, &time_ms)| is_in_backlog(node as usize, time_ms))
        });
        let byte_count =
            event_count * BACKLOG_BYTES_PER_EVENT + episodes.count() * BACKLOG_BYTES_PER_EPISODE;
        Some(byte_count as i64 * 8 / i64::from(kbit_s))
    };
    (0..layout.sites.len())
        .map(|site| estimate_backlog_ms(site).unwrap_or(0))
        .collect()
}

/// Generates every matching event again, and pairs it with its recorded acknowledgement.
pub(super) fn replay_senders(
    plan: &Plan,
    record: &Record,
    outages: &Outages,
) -> anyhow::Result<(Oracle<u32>, Ingest)> {
    let workload = plan.options.workload;
    let mut history = History::new(
        workload
            .get_rules()
            .iter()
            .map(|(_, rule)| rule.clone())
            .collect(),
    );
    for event in (0..STEP_COUNT).flat_map(|step| plan.generate_history(step)) {
        let acknowledged_ms = plan.options.history_end_ms;
        let delivery = workload.build_delivery(&event, &plan.layout, event.host, acknowledged_ms);
        for rule in workload.find_rules(&event) {
            history.add_delivery(rule, event.entity, delivery);
        }
    }
    let mut acknowledgement_ms = Vec::new();
    let mut matching_event_count = 0;
    for sender in &record.senders {
        let node = sender.node;
        let mut latencies_ms = sender.latencies_ms.iter();
        let mut checksum = 0;
        for batch in 0..sender.sent_batch_count {
            let events = plan.generate_events(node, batch);
            if events.is_empty() {
                continue;
            }
            let due_ms = plan.get_due_ms(node, batch);
            let acknowledged_ms = latencies_ms
                .next()
                .map(|&latency_ms| due_ms + i64::from(latency_ms));
            if let Some(time_ms) = acknowledged_ms
                && outages.find_fault_end(node, &(due_ms..time_ms)).is_none()
            {
                acknowledgement_ms.push((time_ms - due_ms) as f64);
            }
            let acknowledged_ms =
                acknowledged_ms.filter(|&time_ms| !outages.may_be_lost(node, time_ms));
            for event in &events {
                for rule in workload.find_rules(event) {
                    history.add_delivery(
                        rule,
                        event.entity,
                        workload.build_delivery(event, &plan.layout, node, acknowledged_ms),
                    );
                }
            }
            matching_event_count += events.len();
            checksum = events.iter().fold(checksum, update_checksum);
        }
        ensure!(
            checksum == sender.checksum,
            "cannot regenerate the events of {}; use the version that ran the load",
            plan.layout.members[node].name
        );
    }
    let sum_field =
        |get_field: fn(&SenderRecord) -> u64| record.senders.iter().map(get_field).sum::<u64>();
    let event_count = sum_field(|sender| sender.acknowledged_event_count);
    let end_ms = record
        .senders
        .iter()
        .map(|sender| sender.last_acknowledged_ms)
        .fold(plan.get_end_ms(), i64::max);
    let ingest = Ingest {
        event_count,
        matching_event_count,
        events_per_s: event_count as f64 * 1_000.0 / (end_ms - plan.start_ms) as f64,
        mean_event_bytes: sum_field(|sender| sender.acknowledged_bytes) / event_count.max(1),
        request_count: sum_field(|sender| sender.request_count),
        refused_request_count: sum_field(|sender| sender.refused_count),
        unanswered_request_count: sum_field(|sender| sender.unanswered_count),
        acknowledgement_ms: Distribution::new(acknowledgement_ms),
    };
    Ok((history.into_oracle(), ingest))
}

/// Returns the episode of `alert`, or the reason why it is false.
fn check_alert(
    plan: &Plan,
    oracle: &Oracle<u32>,
    outages: &Outages,
    alert: &Alert,
) -> anyhow::Result<Episode<u32>> {
    let rules = plan.options.workload.get_rules();
    let rule = rules
        .iter()
        .position(|(name, _)| *name == alert.rule)
        .context("unknown rule")?;
    let entity = plan
        .options
        .workload
        .parse_entity(plan.codec, alert)
        .context("unknown entity")?;
    let decider = plan
        .layout
        .find_member(&alert.detected_by)
        .context("unknown decider")?;
    let (event_time_ms, detected_ms) = (
        alert.event_time.as_millisecond(),
        alert.detected_at.as_millisecond(),
    );
    let episode = Episode {
        rule,
        entity,
        window: rules[rule].1.get_window(event_time_ms),
    };
    let is_reachable = |copy: &Delivery| {
        let origin = copy.node as usize;
        let find_outage_end = |interval_ms: Range<i64>| {
            let is_one_side = plan.layout.get_site_index(decider) == copy.site as usize
                && (plan.cut.as_ref())
                    .is_none_or(|cut| cut.is_cut_off[origin] == cut.is_cut_off[decider]);
            let ends_ms = [origin, decider].map(|member| match is_one_side {
                true => outages.find_fault_end(member, &interval_ms),
                false => outages.find_outage_end(member, &interval_ms),
            });
            ends_ms.into_iter().max().flatten()
        };
        find_outage_end(detected_ms..detected_ms).is_none()
    };
    oracle.check_alert(
        &hmesh_oracle::Alert {
            episode,
            event_time_ms,
            score: alert.score,
            detected_ms,
        },
        is_reachable,
    )?;
    Ok(episode)
}

fn describe_alert(plan: &Plan, alert: &Alert) -> String {
    format!(
        "{} {} at +{} ms from {:?}, decided by {} at +{} ms",
        alert.rule,
        alert.format_entity(),
        alert.event_time.as_millisecond() - plan.start_ms,
        alert.sources,
        alert.detected_by,
        alert.detected_at.as_millisecond() - plan.start_ms
    )
}

fn describe_episode(plan: &Plan, required: &RequiredEpisode<u32>) -> String {
    let Episode { rule, entity, .. } = required.episode;
    let sources = required.sources.iter().take(6).map(|(&node, time_ms)| {
        format!(
            "{} (+{} ms)",
            plan.layout.members[node as usize].name,
            time_ms - plan.start_ms
        )
    });
    format!(
        "{} {}, completed at +{} ms by {} nodes: {}",
        plan.options.workload.get_rules()[rule].0,
        plan.options
            .workload
            .format_entity(plan.codec, rule, entity),
        required.completed_ms - plan.start_ms,
        required.sources.len(),
        Vec::from_iter(sources).join(", ")
    )
}
