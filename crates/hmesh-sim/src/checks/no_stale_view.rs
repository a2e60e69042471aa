//! P3: 30 s after a cut, a minority side counts no evidence from the other side. A vessel never
//! counts another site's evidence.

use std::collections::BTreeSet;

use super::Run;
use crate::{HostIndex, Topology};

const NOTICE_MS: i64 = 30_000;

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    for served in run.iter_verdicts() {
        let Some((decider, decided_ms)) = run.find_decision(served) else {
            continue;
        };
        let side = find_presumed_side(run, decider, decided_ms);
        for source in served
            .alert
            .sources
            .iter()
            .filter_map(|name| run.topology.find_host(name))
        {
            if !may_count(run.topology, &side, decider, source) {
                let entity = &served.alert.entity;
                violations.push(format!("host {decider} counted unreachable host {source} for {entity:?} at {decided_ms} ms"));
            }
        }
    }
    violations
}

/// Returns the nodes that the decider's side reached in the last 30 s. Cuts overlap, and each may
/// go unnoticed for that long, by the decider and by the nodes that relay to it.
fn find_presumed_side(run: &Run, decider: HostIndex, decided_ms: i64) -> BTreeSet<HostIndex> {
    let (timeline, nodes) = (&run.history.timeline, run.topology.get_nodes());
    let decision_period = &timeline.get_periods_from(decided_ms)[0];
    let side: Vec<_> = nodes
        .clone()
        .filter(|&node| decision_period.is_same_side(decider, node))
        .collect();
    let periods = timeline
        .get_periods_from(decided_ms - NOTICE_MS)
        .iter()
        .take_while(|period| period.start_ms <= decided_ms);
    let is_presumed = |&node: &HostIndex| {
        periods.clone().any(|period| {
            !period.hosts[decider].is_healthy
                || side.iter().any(|&member| period.is_same_side(member, node))
        })
    };
    nodes.filter(is_presumed).collect()
}

fn may_count(
    topology: &Topology,
    side: &BTreeSet<HostIndex>,
    decider: HostIndex,
    source: HostIndex,
) -> bool {
    let source_peers = topology.get_peers(source);
    let is_reported =
        side.contains(&source) || 2 * side.range(source_peers.clone()).count() > source_peers.len();
    if source_peers.contains(&decider) {
        return is_reported;
    }
    let shore_sites = topology.get_shore_sites();
    let present_sites = shore_sites
        .clone()
        .filter(|&site| side.range(topology.get_site_hosts(site)).next().is_some());
    !topology.is_on_vessel(decider)
        && (is_reported || 2 * present_sites.count() > shore_sites.len())
}
