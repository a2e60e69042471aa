//! P7: once every node knows of a revocation, no verdict counts what the revoked key acknowledged
//! later, or anything of it if its history is void.

use super::Run;
use super::connectivity::find_known_ms;
use crate::HostIndex;
use crate::history::RevokedHost;
use crate::workload::EPOCH_MS;

pub fn find_violations(run: &Run) -> Vec<String> {
    (run.history.revocations.iter())
        .filter_map(|revoked| {
            let record = &run.history.commands[revoked.command_index];
            let known_ms = find_known_ms(run.topology, run.history, record)?;
            Some(list_void_verdicts(run, revoked, known_ms))
        })
        .flatten()
        .collect()
}

/// Returns the hosts of whose first key every node must know that its history is void.
pub fn list_voided_hosts(run: &Run) -> Vec<HostIndex> {
    let is_known = |record| find_known_ms(run.topology, run.history, record).is_some();
    (run.history.revocations.iter())
        .filter(|revoked| {
            revoked.is_history_void && is_known(&run.history.commands[revoked.command_index])
        })
        .map(|revoked| revoked.host)
        .collect()
}

fn list_void_verdicts(run: &Run, revoked: &RevokedHost, known_ms: i64) -> Vec<String> {
    // A site that has lost all its disks is like one that was cut off, and learns of the command again.
    let has_site_forgotten = |sent_ms: i64| {
        let mut peers = run.topology.get_peers(revoked.host);
        peers.all(|peer| run.history.is_disk_lost(peer, revoked.revoked_ms, sent_ms))
    };
    let is_valid = |time_ms: i64| {
        run.history.submissions.iter().any(|submission| {
            submission.host == revoked.host
                && (submission.key_index > 0
                    || !revoked.is_history_void
                        && (submission.sent_ms <= known_ms
                            || has_site_forgotten(submission.sent_ms)))
                && (submission.events.iter()).any(|event| EPOCH_MS + event.time_ms == time_ms)
        })
    };
    let mut violations = Vec::new();
    for served in run.iter_verdicts().chain(run.iter_findings()) {
        let Some((decider, decided_ms)) = run.find_decision(served) else {
            continue;
        };
        let is_informed = decided_ms > known_ms
            && run.history.find_exclusion_ms(decider) > known_ms
            && !run.history.is_disk_lost(decider, known_ms, decided_ms);
        let is_revoked = |name: &str| run.topology.find_host(name) == Some(revoked.host);
        let mut evidence = served.alert.evidence.iter();
        if is_informed && evidence.any(|item| is_revoked(&item.node) && !is_valid(item.time.0)) {
            violations.push(format!(
                "host {decider} counted revoked evidence for {:?} at {decided_ms} ms",
                served.alert.entity
            ));
        }
    }
    violations
}
