//! A site lists the episodes that its own evidence proves, even if another site has decided them.

use std::collections::BTreeSet;

use super::rule_changes::{get_final_index, select_required};
use super::{Run, build_surviving_oracle};
use crate::workload::{EPOCH_MS, describe_episode, get_identity, parse_episode};

pub fn find_violations(run: &Run) -> Vec<String> {
    let history = run.history;
    // Copies in another site can take an episode's second source.
    let fleet_required = run.oracle.find_required_episodes().into_iter();
    let fleet_episodes = BTreeSet::from_iter(fleet_required.map(|required| required.episode));
    let mut violations = Vec::new();
    for site in run.topology.get_sites() {
        let nodes = run.topology.get_site_hosts(site);
        let oracle = build_surviving_oracle(run, nodes.clone());
        let mut required =
            select_required(&oracle, history, get_final_index(history, nodes.clone()));
        required.retain(|required| {
            fleet_episodes.contains(&required.episode)
                && !(run.expiry).may_have_expired(required.event_time_ms - EPOCH_MS, history.end_ms)
        });
        for (node, indexes) in history.final_alert_indexes.range(nodes) {
            let alerts = indexes.iter().map(|&index| &history.alerts[index].alert);
            let listed = BTreeSet::from_iter(alerts.filter_map(parse_episode));
            violations.extend(
                (required.iter())
                    .filter(|required| !listed.contains(&get_identity(required.episode)))
                    .map(|required| {
                        format!(
                            "host {node} does not list {}; needs_flood_comparison: {}",
                            describe_episode(&required.episode),
                            required.needs_flood_comparison
                        )
                    }),
            );
        }
    }
    violations
}
