//! The check of a `promises` record against each promise of docs/guarantees.md.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_cluster::Alert;
use hmesh_oracle::Oracle;
use serde::Serialize;

use super::inspection::get_verdict_id;
use super::plan::Plan;
use super::record::Record;
use super::report::{DETECTION_LIMIT_MS, Distribution, Report, TIMELY_CLASS};
use super::roles::ROLES;

const ACKNOWLEDGEMENT_LIMIT_MS: i64 = 250;
/// The time in which a node must notice a cut.
const CUT_DETECTION_MS: i64 = 30_000;
const PACKET_RATIO_LIMIT: f64 = 2.0;

/// The result of one check. A check without a sample fails.
#[derive(Debug, Serialize)]
pub(super) struct PromiseCheck {
    pub(super) name: &'static str,
    pub(super) sample_count: usize,
    pub(super) violations: Vec<String>,
}

impl PromiseCheck {
    fn new(
        name: &'static str,
        sample_count: usize,
        violations: impl IntoIterator<Item = String>,
    ) -> Self {
        let mut violations = Vec::from_iter(violations);
        violations.extend((sample_count == 0).then(|| "the load produced no sample".to_owned()));
        Self {
            name,
            sample_count,
            violations,
        }
    }

    fn from_p99(name: &'static str, distribution: &Distribution, limit_ms: i64) -> Self {
        let violation = (distribution.p99 > limit_ms as f64)
            .then(|| format!("p99 is {} ms, above {limit_ms} ms", distribution.p99));
        Self::new(name, distribution.count, violation)
    }
}

pub(super) fn check_promises(
    plan: &Plan,
    record: &Record,
    oracle: &Oracle<u32>,
    report: &Report,
) -> Vec<PromiseCheck> {
    let correctness = &report.correctness;
    let empty = Distribution::new(Vec::new());
    let get_class = |class| report.detection_ms.get(class).unwrap_or(&empty);
    let check_latency =
        |name, class| PromiseCheck::from_p99(name, get_class(class), DETECTION_LIMIT_MS);
    let alerts = record.alerts.iter().map(|observed| &observed.alert);
    let console_ids: BTreeSet<_> = alerts.clone().map(|alert| &alert.id).collect();
    let lost_alerts = (record.node_alerts.iter())
        .filter(|(id, _)| !console_ids.contains(id))
        .map(|(id, copies)| format!("{} served {id}", plan.layout.members[copies[0].node].name));
    // A console that completes a sampled proof adds sources that the decider did not count.
    let verdicts = BTreeMap::from_iter(
        (alerts.clone().chain(&record.node_verdicts)).map(|alert| (get_verdict_id(alert), alert)),
    );
    let recovered = get_class("recovered");
    let packet_ratio = report.resources.scanner_packet_ratio;
    vec![
        check_role_faults(plan, record),
        PromiseCheck::new(
            "P1 no false alert",
            alerts.len(),
            correctness.false_alerts.clone(),
        ),
        check_latency("P2 detection", TIMELY_CLASS),
        check_latency("P2 detection after a fault", "all_after_fault"),
        check_latency("P3 detection while cut off", "cut_off_decision"),
        PromiseCheck::new(
            "P3 no unreachable source",
            verdicts.len(),
            (verdicts.values()).filter_map(|alert| find_stale_source(plan, record, alert)),
        ),
        PromiseCheck::from_p99(
            "P4 acknowledgement",
            &report.ingest.acknowledgement_ms,
            ACKNOWLEDGEMENT_LIMIT_MS,
        ),
        PromiseCheck::new(
            "P4 exact scores",
            record.scores.len(),
            find_wrong_scores(plan, record, oracle),
        ),
        PromiseCheck::new(
            "P5 no duplicate",
            alerts.len(),
            correctness.duplicate_alerts.clone(),
        ),
        PromiseCheck::new(
            "P5 node alerts at the console",
            record.node_alerts.len(),
            lost_alerts,
        ),
        PromiseCheck::new(
            "P6 no missed episode",
            correctness.required_episode_count,
            correctness.missed_episodes.clone(),
        ),
        PromiseCheck::new(
            "P6 deadline",
            recovered.count,
            correctness.overdue_alerts.clone(),
        ),
        check_latency("P8 detection without the console", "console_down_decision"),
        PromiseCheck::new(
            "P9 packet ratio",
            packet_ratio.iter().len(),
            packet_ratio
                .filter(|&ratio| ratio > PACKET_RATIO_LIMIT)
                .map(|ratio| format!("the ratio is {ratio:.2}")),
        ),
        check_latency("P9 detection during the scan", "planted_during_scanner"),
    ]
}

/// Each role must get at least half of the faults planned for it, and at least one.
fn check_role_faults(plan: &Plan, record: &Record) -> PromiseCheck {
    let held_roles = plan.options.node_roles.concat();
    let find_violation = |role| {
        let [planned_count, hit_count] = [&plan.faults, &record.faults].map(|faults| {
            faults
                .iter()
                .filter(|fault| fault.role == Some(role))
                .count()
        });
        (held_roles.contains(&role) && hit_count < planned_count.div_ceil(2).max(1))
            .then(|| format!("{hit_count} of {planned_count} planned faults hit a {role:?}"))
    };
    PromiseCheck::new(
        "faults at role holders",
        record.faults.iter().filter_map(|fault| fault.role).count(),
        ROLES.into_iter().filter_map(find_violation),
    )
}

/// Describes a source of `alert` that its decider was not allowed to count.
fn find_stale_source(plan: &Plan, record: &Record, alert: &Alert) -> Option<String> {
    let layout = &plan.layout;
    let decider = layout.find_member(&alert.detected_by)?;
    let own_site = layout.get_site_index(decider);
    let is_cut_noticed = record.cut_ms.as_ref().is_some_and(|cut_ms| {
        (cut_ms.start + CUT_DETECTION_MS..cut_ms.end).contains(&alert.detected_at.as_millisecond())
    });
    let cut = plan.cut.as_ref().filter(|_| is_cut_noticed);
    let is_reachable =
        |node: &usize| cut.is_none_or(|cut| cut.is_cut_off[*node] == cut.is_cut_off[decider]);
    let has_majority = |site: &usize| {
        2 * layout.get_site_nodes(*site).filter(is_reachable).count()
            > layout.sites[*site].node_count
    };
    let shore = (0..layout.sites.len()).filter(|&site| !layout.sites[site].is_vessel());
    let has_shore_majority = 2 * shore.clone().filter(has_majority).count() > shore.count();
    let may_count = |node: usize| {
        let site = layout.get_site_index(node);
        let is_on_side = is_reachable(&node) || has_majority(&site);
        if site == own_site {
            is_on_side
        } else {
            !layout.sites[own_site].is_vessel() && (is_on_side || has_shore_majority)
        }
    };
    let source = alert
        .sources
        .iter()
        .find(|name| !layout.find_member(name).is_some_and(may_count))?;
    Some(format!(
        "{} counted {source} for {} at {}",
        alert.detected_by, alert.id, alert.detected_at
    ))
}

fn find_wrong_scores(plan: &Plan, record: &Record, oracle: &Oracle<u32>) -> Vec<String> {
    let mut expected_ranges = BTreeMap::new();
    let mut violations = Vec::new();
    for observed in &record.scores {
        let site = plan.layout.get_site_index(observed.node);
        let expected = expected_ranges
            .entry((site, observed.rule, observed.entity))
            .or_insert_with(|| {
                let nodes = plan.layout.get_site_nodes(site);
                oracle.get_score_range(observed.rule, &observed.entity, plan.get_end_ms(), |node| {
                    nodes.contains(&(node as usize))
                })
            });
        if !expected.contains(&observed.score) {
            violations.push(format!(
                "{} scores {} {} as {}, expected {expected:?}",
                plan.layout.members[observed.node].name,
                plan.options.workload.get_rules()[observed.rule].0,
                plan.options
                    .workload
                    .format_entity(plan.codec, observed.rule, observed.entity),
                observed.score
            ));
        }
    }
    violations
}
