//! P3: 30 s after a cut, a minority side counts no evidence from the other side. A vessel never
//! counts another site's evidence.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Run;
use crate::timeline::{Period, Timeline};
use crate::{HostIndex, Topology};

const NOTICE_MS: i64 = 30_000;

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    for served in run.iter_verdicts().chain(run.iter_findings()) {
        let Some((decider, decided_ms)) = run.find_decision(served) else {
            continue;
        };
        let side = find_presumed_side(
            &run.history.timeline,
            run.topology.get_nodes(),
            decider,
            decided_ms,
        );
        let mut excluded = BTreeSet::from_iter(run.topology.get_nodes());
        excluded.retain(|&node| run.history.find_exclusion_ms(node) <= decided_ms);
        for source in served
            .alert
            .sources
            .iter()
            .filter_map(|name| run.topology.find_host(name))
        {
            if !may_count(run.topology, &side, &excluded, decider, source) {
                let entity = &served.alert.entity;
                violations.push(format!("host {decider} counted unreachable host {source} for {entity:?} at {decided_ms} ms"));
            }
        }
    }
    violations
}

/// Returns the nodes that the decider's side reached in the last 30 s. Cuts overlap, and each may
/// go unnoticed for that long, by the decider and by the nodes that relay to it.
fn find_presumed_side(
    timeline: &Timeline,
    nodes: Range<HostIndex>,
    decider: HostIndex,
    decided_ms: i64,
) -> BTreeSet<HostIndex> {
    let periods = timeline.get_periods_from(decided_ms - NOTICE_MS);
    let periods = &periods[..periods.partition_point(|period| period.start_ms <= decided_ms)];
    // Members that are inside the same cuts reach the same nodes, so one stands for the others.
    let mut memberships = BTreeSet::new();
    // Each member of the side, with the periods until it last was one.
    let side: Vec<_> = (nodes.clone())
        .filter(|node| {
            let cuts = periods.iter().flat_map(|period| &period.cuts);
            memberships.insert(Vec::from_iter(cuts.map(|cut| cut.hosts.contains(node))))
        })
        .filter_map(|node| {
            let last = (periods.iter()).rposition(|period| period.is_same_side(decider, node))?;
            Some((node, &periods[..=last]))
        })
        .collect();
    let is_presumed = |&node: &HostIndex| {
        (side.iter()).any(|&(member, periods)| allows_round_trip(periods.iter(), member, node))
    };
    nodes.filter(is_presumed).collect()
}

/// Whether a packet could pass from `member` to `node`, and one back at the same time or later.
/// With overlapping one-way cuts, the two directions need not be open in the same period.
fn allows_round_trip<'a>(
    periods: impl Iterator<Item = &'a Period>,
    member: HostIndex,
    node: HostIndex,
) -> bool {
    periods
        .skip_while(|period| period.is_cut(member, node))
        .any(|period| !period.is_cut(node, member))
}

fn may_count(
    topology: &Topology,
    side: &BTreeSet<HostIndex>,
    excluded: &BTreeSet<HostIndex>,
    decider: HostIndex,
    source: HostIndex,
) -> bool {
    // A revoked or retired node is no longer enrolled, for those that know of it.
    let has_majority = |hosts: Range<HostIndex>| {
        let absent = (excluded.range(hosts.clone())).filter(|node| !side.contains(node));
        2 * side.range(hosts.clone()).count() > hosts.len() - absent.count()
    };
    let source_peers = topology.get_peers(source);
    let is_reported = side.contains(&source) || has_majority(source_peers.clone());
    if source_peers.contains(&decider) {
        return is_reported;
    }
    let shore_sites = topology.get_shore_sites();
    let present_sites = shore_sites
        .clone()
        .filter(|&site| has_majority(topology.get_site_hosts(site)));
    let retired_sites = shore_sites.clone().filter(|&site| {
        let mut nodes = topology.get_site_hosts(site);
        !has_majority(nodes.clone()) && nodes.all(|node| excluded.contains(&node))
    });
    !topology.is_on_vessel(decider)
        && (is_reported || 2 * present_sites.count() > shore_sites.len() - retired_sites.count())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CutDirection::{self, Both, Inbound, Outbound};
    use crate::network::Cut;

    /// Cuts node 0 off in the direction `first` from 0 to 40 s, and in `second` from 35 s on.
    fn build_timeline(first: CutDirection, second: CutDirection) -> Timeline {
        let build_period = |start_ms, directions: &[CutDirection]| Period {
            start_ms,
            hosts: Vec::new(),
            cuts: (directions.iter())
                .map(|&direction| Cut {
                    hosts: [0].into(),
                    peers: None,
                    direction,
                })
                .collect(),
            is_network_impaired: false,
            is_saturated: false,
        };
        Timeline(vec![
            build_period(i64::MIN, &[]),
            build_period(0, &[first]),
            build_period(35_000, &[first, second]),
            build_period(40_000, &[second]),
        ])
    }

    #[test]
    fn an_overlapping_cut_has_its_own_timeout_only_if_the_decider_receives_packets_again() {
        for first in [Both, Inbound, Outbound] {
            for second in [Both, Inbound, Outbound] {
                let timeline = build_timeline(first, second);
                let is_presumed =
                    |decided_ms| find_presumed_side(&timeline, 0..2, 0, decided_ms).contains(&1);
                let is_renewed = (first, second) == (Inbound, Outbound);
                assert_eq!(
                    [29_999, 30_000, 39_999, 40_000, 64_999, 65_000].map(is_presumed),
                    [true, false, false, is_renewed, is_renewed, false],
                    "{first:?}, then {second:?}"
                );
            }
        }
    }

    #[test]
    fn a_shore_site_belongs_to_the_side_with_more_than_half_of_its_nodes() {
        let topology = Topology::new(&[3, 3, 3], &[]);
        assert!(may_count(
            &topology,
            &[0, 1, 3, 4].into(),
            &BTreeSet::new(),
            0,
            6
        ));
        assert!(!may_count(
            &topology,
            &[0, 1, 3].into(),
            &BTreeSet::new(),
            0,
            6
        ));
    }
}
