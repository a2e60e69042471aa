//! The two tests for a second source node.

use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::{Event, EventCopy};
use crate::{Delivery, Host};

fn iter_copies<'a>(events: &[Event<'a>]) -> impl Iterator<Item = &'a EventCopy> {
    events.iter().flat_map(|event| event.copies)
}

fn has_copy(event: &Event, predicate: impl Fn(&Delivery) -> bool) -> bool {
    event.copies.iter().any(|copy| predicate(&copy.delivery))
}

/// What one event gives to the test by host.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct EventHosts {
    /// The node and the host of each copy that counts.
    sources: BTreeSet<(u32, Host)>,
    /// The hosts that the decider knows the event to have.
    known_hosts: BTreeSet<Host>,
}

impl EventHosts {
    fn has_own_host(&self, other: &Self) -> bool {
        (self.sources.iter()).any(|(_, host)| !other.known_hosts.contains(host))
    }

    fn differs_from(&self, other: &Self) -> bool {
        let has_differing_copy = |&(node, host): &(u32, Host)| {
            (other.sources.iter()).any(|&(other_node, other_host)| {
                node != other_node && host.differs_from(other_host)
            })
        };
        self.sources.iter().any(has_differing_copy)
            && self.has_own_host(other)
            && other.has_own_host(self)
    }
}

/// Whether two copies for which `is_counted` holds differ in their event, node and host. Each of the
/// two events must have a host that no copy of the other names for which `is_known` holds.
pub(crate) fn has_two_hosts(
    events: &[Event],
    is_counted: impl Fn(&EventCopy) -> bool,
    is_known: impl Fn(&EventCopy) -> bool,
) -> bool {
    let mut earlier = BTreeSet::new();
    events.iter().any(|event| {
        let copies = (event.copies.iter()).filter(|copy| copy.delivery.host != Host::Missing);
        let hosts = EventHosts {
            sources: (copies.clone().filter(|copy| is_counted(copy)))
                .map(|copy| (copy.delivery.node, copy.delivery.host))
                .collect(),
            known_hosts: (copies.filter(|copy| is_known(copy)))
                .map(|copy| copy.delivery.host)
                .collect(),
        };
        let is_found = earlier.iter().any(|other| hosts.differs_from(other));
        earlier.insert(hosts);
        is_found
    })
}

/// Whether the copies of `events` for which `is_counted` holds span sites, of which one shares none
/// of `all_events` with another. No flood then stands for other nodes' events.
pub(crate) fn has_independent_site(
    events: &[Event],
    all_events: &[Event],
    is_counted: impl Fn(&EventCopy) -> bool,
) -> bool {
    let counted = iter_copies(events).filter(|copy| is_counted(copy));
    let sites = BTreeSet::from_iter(counted.map(|copy| copy.delivery.site));
    let is_shared = |event: &Event, site| {
        has_copy(event, |copy| copy.site == site) && has_copy(event, |copy| copy.site != site)
    };
    sites.len() > 1
        && (sites.iter()).any(|&site| !all_events.iter().any(|event| is_shared(event, site)))
}

/// Whether two nodes share an event of a flood that names no host. The test by node is then undefined.
pub(crate) fn has_shared_hostless_flood(events: &[Event]) -> bool {
    events.iter().any(|event| {
        event.copies.iter().any(|copy| {
            copy.is_flooded
                && copy.delivery.host == Host::Missing
                && has_copy(event, |other| other.node != copy.delivery.node)
        })
    })
}

/// Whether one node was sent all of `events`, or is flooded and may be treated as if it was.
/// `floods` are the key's events that have a copy at a flooded node.
pub(crate) fn may_have_one_node(events: &[Event], floods: &[Event]) -> bool {
    let mut flood_hosts =
        BTreeMap::from_iter(iter_copies(events).map(|copy| (copy.delivery.node, BTreeSet::new())));
    for copy in
        iter_copies(floods).filter(|copy| copy.is_flooded && copy.delivery.host != Host::Missing)
    {
        if let Some(hosts) = flood_hosts.get_mut(&copy.delivery.node) {
            hosts.insert(copy.delivery.host);
        }
    }
    flood_hosts.iter().any(|(&node, hosts)| {
        let is_covered = |copy: &Delivery| {
            copy.node == node
                || (copy.host != Host::Missing
                    && hosts.iter().any(|host| !host.differs_from(copy.host)))
        };
        events.iter().all(|event| has_copy(event, is_covered))
    })
}

/// Returns a node that a decider must see as the source of all `events`, if it knows at least the
/// copies for which `is_known` holds.
pub(crate) fn find_single_source(
    events: &[Event],
    is_known: impl Fn(&Delivery) -> bool,
) -> Option<u32> {
    let mut nodes = events.first()?.copies.iter().map(|copy| copy.delivery.node);
    nodes.find(|&node| {
        events.len() == 1
            || events.iter().all(|event| {
                !has_copy(event, |copy| copy.node != node)
                    || has_copy(event, |copy| copy.node == node && is_known(copy))
            })
    })
}
