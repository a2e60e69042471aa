//! Findings: none is false, none is missed or late, and the console lists each once. Every simulated rule
//! has the level `high`.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_oracle::{Episode, RequiredEpisode};
use hmesh_proto::Alert;

use super::complete::may_expire_unlisted;
use super::connectivity::find_healthy_end_ms;
use super::exactly_once::{may_be_void, may_precede_refill};
use super::rule_changes::{get_final_index, select_required};
use super::{Run, TIMELY_MS, build_surviving_oracle};
use crate::history::ServedAlert;
use crate::workload::{
    EPOCH_MS, Entity, describe_episode, get_identity, get_rule_kind, parse_episode,
    parse_versioned_episode,
};
use crate::{HostIndex, PackChange, RuleKind};

/// The promised 99th percentile of the latency. Without a fault, every finding must meet it.
const FINDING_LATENCY_MS: i64 = 10_000;
/// A backlog may last this long after a fault.
const BACKLOG_MS: i64 = 30_000;

pub fn find_violations(run: &Run) -> Vec<String> {
    [list_false(run), list_misreported(run), list_missed(run)].concat()
}

/// Whether one of the sources of `finding` was sent all listed events, and nodes matched the key under different
/// packs. The proof then needs the copies that matched further detection rules.
fn may_need_copies(run: &Run, finding: &Alert, episode: &Episode<Entity>) -> bool {
    let key = (get_rule_kind(episode.rule), episode.entity.0);
    let submissions = (run.iter_submissions(key)).map(|index| &run.history.submissions[index]);
    let has_all_events = |source: HostIndex| {
        finding.evidence.iter().all(|item| {
            (submissions
                .clone()
                .filter(|submission| submission.host == source))
            .flat_map(|submission| &submission.events)
            .any(|event| event.get_key() == key && EPOCH_MS + event.time_ms == item.time.0)
        })
    };
    let versions = (submissions.clone())
        .map(|submission| submission.pack.has_change(PackChange::BroadenDetection));
    BTreeSet::from_iter(versions).len() > 1
        && (finding.sources.iter())
            .any(|name| run.topology.find_host(name).is_some_and(has_all_events))
}

/// Each finding must meet the condition, with the evidence of one node.
fn list_false(run: &Run) -> Vec<String> {
    let oracle = run.oracle.clone().into_finding_oracle();
    let check_finding = |served: &ServedAlert| {
        let finding = &served.alert;
        let claims = hmesh_oracle::Alert {
            episode: parse_versioned_episode(finding).ok_or("the episode is malformed")?,
            event_time_ms: finding.event_time.0,
            score: finding.score,
            detected_ms: served.time_ms,
        };
        (oracle.check_alert(&claims, |_| false)).map_err(|violation| violation.to_string())?;
        match finding.sources.len() {
            1 => Ok(()),
            _ if may_need_copies(run, finding, &claims.episode) => Ok(()),
            _ => Err(format!("it has the sources {:?}", finding.sources)),
        }
    };
    let describe_violation = |served: &ServedAlert| {
        let (reason, entity): (String, _) = (check_finding(served).err()?, &served.alert.entity);
        Some(format!(
            "host {} served a false finding of {entity:?} at {} ms: {reason}",
            served.host, served.time_ms
        ))
    };
    run.iter_findings().filter_map(describe_violation).collect()
}

/// The console must list every served finding once, with its alert's id, as superseded exactly if it has that alert.
fn list_misreported(run: &Run) -> Vec<String> {
    let history = run.history;
    let alert_ids = BTreeMap::from_iter(
        history
            .iter_console_alerts()
            .map(|alert| (parse_episode(alert), &alert.id)),
    );
    let (mut violations, mut episodes, mut verified_ids) =
        (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for stored in &history.console_findings {
        let (finding, episode) = (&stored.alert, parse_episode(&stored.alert));
        let alert_id = alert_ids.get(&episode);
        if !episodes.insert(episode)
            || !finding.finding
            || stored.superseded != alert_id.is_some()
            || alert_id.is_some_and(|id| **id != finding.id)
        {
            violations.push(format!(
                "the console lists the finding {episode:?} twice, or with a wrong id or mark"
            ));
        }
        // A command can void the rule or the evidence of a sample.
        if finding.verified || !history.commands.is_empty() {
            verified_ids.insert(&finding.id);
        }
    }
    for served in &history.findings {
        if !run.topology.get_shore_sites().is_empty()
            && served.time_ms + TIMELY_MS < history.end_ms
            && !may_be_void(run, served)
            && !may_precede_refill(run, served)
            && !history.is_disk_lost(served.host, served.time_ms, i64::MAX)
            && verified_ids.insert(&served.alert.id)
        {
            violations.push(format!(
                "host {} served the finding {:?} at {} ms, but the console has no verified one",
                served.host,
                parse_episode(&served.alert),
                served.time_ms
            ));
        }
    }
    violations
}

/// A condition that one node's surviving evidence meets needs a finding, or else an alert. If the episode is not
/// complete within 5 s, only a timely finding will do.
fn list_missed(run: &Run) -> Vec<String> {
    let history = run.history;
    let has_console = !run.topology.get_shore_sites().is_empty();
    let listed: BTreeSet<_> = match has_console {
        true => (history
            .console_findings
            .iter()
            .chain(&history.console_alerts))
        .filter_map(|stored| parse_episode(&stored.alert))
        .collect(),
        false => (history.findings.iter().chain(&history.alerts))
            .filter_map(|served| parse_episode(&served.alert))
            .collect(),
    };
    // An optional alert makes a finding unnecessary too.
    let mut listed_times_ms = BTreeMap::new();
    let at_console = (history.findings.iter().chain(&history.alerts))
        .filter(|served| served.host == run.topology.get_console());
    for served in at_console {
        let time_ms = listed_times_ms
            .entry(parse_episode(&served.alert))
            .or_insert(i64::MAX);
        *time_ms = served.time_ms.min(*time_ms);
    }
    let mut violations = BTreeMap::<Episode<Entity>, String>::new();
    for node in BTreeSet::from_iter(history.submissions.iter().map(|submission| submission.host)) {
        let oracle = build_surviving_oracle(run, node..node + 1).into_finding_oracle();
        let final_index = get_final_index(history, run.topology.get_peers(node));
        for required in select_required(&oracle, history, final_index) {
            let episode = get_identity(required.episode);
            let listed_ms = listed_times_ms
                .get(&Some(episode))
                .copied()
                .unwrap_or(i64::MAX);
            let problem = if required.sources.len() > 1 {
                // Each key of a host is another source.
                continue;
            } else if !listed.contains(&episode) && !may_expire_unlisted(run, &required) {
                "missing".to_owned()
            } else if find_deadline_ms(run, node, &required)
                .is_some_and(|deadline_ms| listed_ms > deadline_ms)
            {
                format!("listed at {listed_ms} ms")
            } else {
                continue;
            };
            let (name, met_ms) = (describe_episode(&required.episode), required.completed_ms);
            violations.insert(
                episode,
                format!(
                    "the finding of {name}, which host {node} met at {met_ms} ms, is {problem}"
                ),
            );
        }
    }
    violations.into_values().collect()
}

/// Returns when the console must list `required`, if the fleet had no fault around that time.
fn find_deadline_ms(run: &Run, node: HostIndex, required: &RequiredEpisode<Entity>) -> Option<i64> {
    let first_ms = *required.sources.values().min()?;
    let (start_ms, deadline_ms) = (
        first_ms - BACKLOG_MS,
        required.completed_ms + FINDING_LATENCY_MS,
    );
    let healthy_end_ms = find_healthy_end_ms(
        run.topology,
        run.history,
        node,
        start_ms,
        deadline_ms - start_ms,
    )?;
    let console = run.topology.get_console();
    let is_due = healthy_end_ms == deadline_ms
        && (run.history.timeline).find_disconnection_ms(node, console, start_ms) > deadline_ms
        && deadline_ms < run.history.end_ms
        && !run.topology.get_shore_sites().is_empty()
        && !required.needs_withheld_events
        && !RuleKind::CHANGED.contains(&get_rule_kind(required.episode.rule))
        && !(run.expiry).may_have_expired(required.event_time_ms - EPOCH_MS, deadline_ms);
    is_due.then_some(deadline_ms)
}
