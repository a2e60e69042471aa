//! P6: after the faults, the console lists every episode whose evidence survives under P4.

use std::collections::BTreeSet;

use super::{Run, build_oracle, iter_copies};
use crate::workload::parse_episode;

pub fn find_violations(run: &Run) -> Vec<String> {
    // Without a shore site, each vessel is on its own, and its nodes must list its episodes.
    let has_shore = !run.topology.get_shore_sites().is_empty();
    let (scopes, listed): (Vec<_>, BTreeSet<_>) = if has_shore {
        (vec![run.topology.get_nodes()], run.console_episodes.clone())
    } else {
        let served = run
            .history
            .alerts
            .iter()
            .filter_map(|served| parse_episode(&served.alert));
        (
            run.topology
                .get_sites()
                .map(|site| run.topology.get_site_hosts(site))
                .collect(),
            served.collect(),
        )
    };
    let required = scopes.into_iter().flat_map(|nodes| {
        let submissions = run
            .history
            .submissions
            .iter()
            .zip(&run.survivals)
            .filter(|(submission, _)| nodes.contains(&submission.host));
        let copies = submissions.flat_map(|(submission, &survives)| {
            // What a flooded node withholds is on its own disk alone.
            let is_origin_lost =
                run.history
                    .is_disk_lost(submission.host, submission.sent_ms, i64::MAX);
            iter_copies(submission, survives).map(move |(event, host, acknowledged_ms)| {
                (
                    event,
                    host,
                    acknowledged_ms.filter(|_| !(is_origin_lost && run.is_flooded(host, &event))),
                )
            })
        });
        build_oracle(copies).find_required_episodes()
    });
    required
        .filter(|required| !listed.contains(&required.episode))
        .map(|required| format!("no alert for {required:?}"))
        .collect()
}
