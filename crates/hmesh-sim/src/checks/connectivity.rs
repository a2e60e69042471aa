//! For how long hosts count as connected, also through other sites.

use std::ops::Range;

use crate::history::{CommandRecord, History};
use crate::timeline::{Period, RECONNECTION_MS, Timeline};
use crate::{HostIndex, Topology};

/// The time without faults in which a command must reach every host.
const PROPAGATION_MS: i64 = RECONNECTION_MS + 10_000;

/// Returns until when the sites of `hosts` reach a shore node that others can dial,
/// without interruption since `start_ms`. `hosts` is not empty.
pub fn find_route_end_ms(
    topology: &Topology,
    timeline: &Timeline,
    hosts: &[HostIndex],
    start_ms: i64,
) -> i64 {
    let find_disconnection_ms = |host| timeline.find_disconnection_ms(hosts[0], host, start_ms);
    let is_routed = |node: &HostIndex| !topology.unrouted_nodes.contains(node);
    // A site is promptly connected while its live nodes with a route are not outnumbered.
    let find_site_end_ms = |&host: &HostIndex| {
        let peers = topology.get_peers(host);
        let mut ends_ms =
            Vec::from_iter(peers.clone().filter(is_routed).map(find_disconnection_ms));
        ends_ms.sort_unstable();
        let rank = (peers.len() - ends_ms.len()).saturating_sub(1);
        ends_ms.into_iter().nth_back(rank).unwrap_or(i64::MIN)
    };
    // Sites and the console are connected through a shore node that they can dial.
    let relay_end_ms = (topology.get_shore_nodes().filter(is_routed))
        .filter(|&node| topology.has_inbound_port(node))
        .map(find_disconnection_ms)
        .max()
        .unwrap_or(i64::MIN);
    (hosts.iter().map(find_site_end_ms)).fold(relay_end_ms, i64::min)
}

/// Returns until when two nodes count as connected without interruption since `start_ms`.
pub fn find_connection_end_ms(
    topology: &Topology,
    timeline: &Timeline,
    nodes: [HostIndex; 2],
    start_ms: i64,
) -> i64 {
    let end_ms = timeline.find_disconnection_ms(nodes[0], nodes[1], start_ms);
    if topology.get_peers(nodes[0]).contains(&nodes[1]) {
        return end_ms;
    }
    end_ms.min(find_route_end_ms(topology, timeline, &nodes, start_ms))
}

/// Returns the groups of hosts that are connected at the end. Without a shore site, each is on its own.
pub fn list_scopes(topology: &Topology) -> Vec<Range<HostIndex>> {
    if topology.get_shore_sites().is_empty() {
        let sites = topology.get_sites();
        sites.map(|site| topology.get_site_hosts(site)).collect()
    } else {
        std::iter::once(topology.get_hosts()).collect()
    }
}

/// Returns the end of the first interval of `duration_ms` after `start_ms` in which `host` is connected
/// with all others that are not revoked or retired.
pub fn find_healthy_end_ms(
    topology: &Topology,
    history: &History,
    host: HostIndex,
    start_ms: i64,
    duration_ms: i64,
) -> Option<i64> {
    let is_healthy = |period: &Period| {
        topology.get_hosts().all(|other| {
            period.is_connected(host, other)
                || other != host
                    && history.find_exclusion_ms(other) <= period.start_ms.max(start_ms)
        })
    };
    (history.timeline.get_periods_from(start_ms).iter())
        .map(|period| period.start_ms.max(start_ms))
        .find(|&from_ms| history.timeline.find_end_ms(from_ms, is_healthy) > from_ms + duration_ms)
        .map(|from_ms| from_ms + duration_ms)
}

/// Returns the time by which every host that is not revoked or retired must know of `record`, unless
/// the command may be lost by then.
pub fn find_known_ms(
    topology: &Topology,
    history: &History,
    record: &CommandRecord,
) -> Option<i64> {
    let CommandRecord {
        server, time_ms, ..
    } = *record;
    let known_ms = find_healthy_end_ms(topology, history, server, time_ms, PROPAGATION_MS)?;
    let is_durable = record.is_acknowledged && !history.is_disk_lost(server, time_ms, known_ms);
    (is_durable && !topology.get_shore_sites().is_empty()).then_some(known_ms)
}
