//! P1: every alert that any host ever served is an episode, with a score no higher than the exact one.

use std::collections::BTreeMap;

use hmesh_oracle::Delivery;

use super::Run;
use super::connectivity::find_connection_end_ms;
use crate::history::{Quarantine, ServedAlert};
use crate::timeline::Timeline;
use crate::workload::{EPOCH_MS, EventKey, get_host, get_rule_kind, parse_versioned_episode};
use crate::{Event, HostIndex};

pub fn find_violations(run: &Run) -> Vec<String> {
    let timeline = run.history.timeline.ignore_saturation();
    let false_alerts = run.iter_verdicts().filter_map(|served| {
        let reason = check_alert(run, &timeline, served).err()?;
        let alert = &served.alert;
        Some(format!(
            "host {} served a false alert at {} ms: {reason}: {} decided {:?} at {} ms from {:?}",
            served.host,
            served.time_ms,
            alert.detected_by,
            alert.entity,
            alert.event_time.0 - EPOCH_MS,
            alert.sources
        ))
    });
    // All nodes are honest, so a verdict that fails its check is a bug in the decider or the verifier.
    let quarantines = (run.history.quarantines.iter())
        .filter(|quarantine| {
            run.history.revocations.is_empty() || !quarantine.reason.contains("revoked")
        })
        .map(
            |Quarantine {
                 host,
                 origin,
                 reason,
             }| format!("host {host} quarantined a verdict of {origin}: {reason}"),
        );
    false_alerts.chain(quarantines).collect()
}

fn check_alert(run: &Run, timeline: &Timeline, served: &ServedAlert) -> Result<(), String> {
    let episode = parse_versioned_episode(&served.alert).ok_or("the episode is malformed")?;
    let (decider, detected_ms) = run
        .find_decision(served)
        .ok_or("no host's clock showed detected_at")?;
    let find_end_ms =
        |node, start_ms| find_connection_end_ms(run.topology, timeline, [decider, node], start_ms);
    let key = (get_rule_kind(episode.rule), episode.entity.0);
    let is_ordered = find_ordered_stream(run, key).is_some_and(|(nodes, start_ms)| {
        (nodes.into_iter()).all(|node| find_end_ms(node, start_ms) > detected_ms)
    });
    let alert = hmesh_oracle::Alert {
        episode,
        event_time_ms: served.alert.event_time.0,
        score: served.alert.score,
        // No copy of an ordered stream is too recent to be known.
        detected_ms: if is_ordered { i64::MAX } else { detected_ms },
    };
    let is_reachable = |copy: &Delivery| {
        let node = get_host(copy.node);
        // Any node of its site or of the shore may have the last replica of a copy.
        let reaches_replicas = || {
            let mut holders = (run.topology.get_peers(node)).chain(run.topology.get_shore_nodes());
            holders.all(|holder| find_end_ms(holder, detected_ms) > detected_ms)
        };
        let is_stored = |index: usize| {
            let submission = &run.history.submissions[index];
            (submission.host, submission.acknowledged_ms) == (node, copy.acknowledged_ms)
                && (!(run.history).is_disk_lost(node, submission.sent_ms, detected_ms)
                    || run.survivals[index]
                        && !run.may_be_withheld(index, key)
                        && reaches_replicas())
        };
        find_end_ms(node, detected_ms) > detected_ms && run.iter_submissions(key).any(is_stored)
    };
    run.oracle
        .check_alert(&alert, is_reachable)
        .map_err(|violation| violation.to_string())
}

/// If two nodes recorded the events of `key` in one order from the start, returns them and the
/// time of the first request. Such a stream raises no alert while they are connected.
fn find_ordered_stream(run: &Run, key: EventKey) -> Option<([HostIndex; 2], i64)> {
    let mut streams = BTreeMap::<HostIndex, Vec<&Event>>::new();
    let submissions = (run.iter_submissions(key)).map(|index| &run.history.submissions[index]);
    for submission in submissions.clone() {
        submission.acknowledged_ms?;
        let events = (submission.events.iter())
            .filter(|event| event.get_key() == key && event.is_recorded_under(submission.pack));
        streams.entry(submission.host).or_default().extend(events);
    }
    let [(first_node, first), (second_node, second)] = Vec::from_iter(streams).try_into().ok()?;
    let start_ms = submissions.map(|submission| submission.sent_ms).min()?;
    (first.starts_with(&second) || second.starts_with(&first))
        .then_some(([first_node, second_node], start_ms))
}
