//! P5: an episode has one id wherever it is decided, and every alert that a surviving disk holds
//! reaches the console. The console lists each id once, and a client that follows it misses none.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_proto::Alert;

use super::rule_changes::{may_be_lost_rule, may_be_void_rule};
use super::{Run, TIMELY_MS};
use crate::history::ServedAlert;
use crate::workload::{EPOCH_MS, parse_episode, parse_versioned_episode};

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    let mut listed_ids = BTreeSet::new();
    for Alert { id, .. } in run.history.iter_console_alerts() {
        if !listed_ids.insert(id) || !run.history.followed_ids.contains(id) {
            violations.push(format!(
                "the console lists {id} twice, or its client missed it"
            ));
        }
    }
    let (mut ids, mut episodes) = (BTreeMap::new(), BTreeMap::new());
    // A revocation retains only the entries that still exist, so a proof of a lost one is void.
    let has_lost_entries = run.history.revocations.iter().any(|revoked| {
        // Revoking a running node records a disk loss at `revoked_ms`.
        (run.history.submissions.iter().zip(&run.survivals)).any(|(submission, survives)| {
            submission.host == revoked.host
                && submission.acknowledged_ms.is_some()
                && !survives
                && run.history.disk_losses.iter().any(|&(lost_ms, host)| {
                    host == revoked.host
                        && (submission.sent_ms..=revoked.revoked_ms).contains(&lost_ms)
                })
        })
    });
    // Nothing proves a rule that only a revoked operator's pack had.
    let has_void_rule = |alert: &Alert| {
        parse_versioned_episode(alert)
            .is_some_and(|episode| may_be_void_rule(run.history, episode.rule))
    };
    // Nor does anything prove a rule whose pack no disk has any more.
    let has_lost_rule = |alert: &Alert| {
        let first = (run.history.alerts.iter()).find(|served| served.alert.id == alert.id);
        (parse_versioned_episode(alert).zip(first))
            .is_some_and(|(episode, first)| may_be_lost_rule(run, episode.rule, first.time_ms))
    };
    let listed = (run.history.iter_console_alerts()).filter(|alert| {
        alert.verified
            || alert.revoked && has_lost_entries
            || has_void_rule(alert)
            || has_lost_rule(alert)
    });
    let mut accounted_ids: BTreeSet<_> = listed.map(|alert| &alert.id).collect();
    for served in &run.history.alerts {
        let (id, episode) = (&served.alert.id, parse_episode(&served.alert));
        if *ids.entry(episode).or_insert(id) != id
            || *episodes.entry(id).or_insert(episode) != episode
        {
            violations.push(format!(
                "{episode:?} and id {id} do not correspond one to one"
            ));
        }
        // An optional episode may be decided just before the run ends.
        let can_reach_console = !run.topology.get_shore_sites().is_empty()
            && served.time_ms + TIMELY_MS < run.history.end_ms;
        if can_reach_console
            && !may_be_void(run, served)
            && !may_precede_refill(run, served)
            && !run
                .history
                .is_disk_lost(served.host, served.time_ms, i64::MAX)
            && accounted_ids.insert(id)
        {
            violations.push(format!(
                "host {} served {episode:?} at {} ms, but the console has no verified alert",
                served.host, served.time_ms
            ));
        }
    }
    violations
}

/// Whether a revoked key may have signed a part of the verdict that its revocation does not retain.
pub(super) fn may_be_void(run: &Run, served: &ServedAlert) -> bool {
    let signers = served
        .alert
        .sources
        .iter()
        .chain([&served.alert.detected_by]);
    signers
        .filter_map(|name| run.topology.find_host(name))
        .any(|signer| run.history.may_be_void(signer, 0, served.time_ms))
}

/// Whether the console lost its disk after the alert was decided, and its refill may omit it as expired.
pub(super) fn may_precede_refill(run: &Run, served: &ServedAlert) -> bool {
    let decided_ms = run.find_decision(served).map_or(0, |(_, time_ms)| time_ms);
    (run.history).is_disk_lost(run.topology.get_console(), decided_ms, i64::MAX)
        && (run.expiry).may_have_expired(served.alert.event_time.0 - EPOCH_MS, run.history.end_ms)
}
