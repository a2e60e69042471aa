//! The two tests for a second source node.

use std::collections::BTreeSet;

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

fn list_nodes(events: &[Event]) -> BTreeSet<u32> {
    iter_copies(events).map(|copy| copy.delivery.node).collect()
}

/// Whether `events` is not empty, and no node was sent all of them.
pub(crate) fn has_two_nodes(events: &[Event]) -> bool {
    let has_all = |node| (events.iter()).all(|event| has_copy(event, |copy| copy.node == node));
    !events.is_empty() && !list_nodes(events).into_iter().any(has_all)
}

/// Whether each node of `events` is flooded, and they differ only in events that they may withhold.
pub(crate) fn differs_only_in_withheld_events(events: &[Event]) -> bool {
    let nodes = list_nodes(events);
    iter_copies(events).all(|copy| copy.is_flooded)
        && events.iter().all(|event| {
            event.copies.iter().all(|copy| copy.may_be_withheld) || list_nodes(&[*event]) == nodes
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

/// Whether one node lacks only those of `events` that the others may withhold.
pub(crate) fn lacks_only_withheld_events(events: &[Event]) -> bool {
    list_nodes(events).into_iter().any(|node| {
        events.iter().all(|event| {
            has_copy(event, |copy| copy.node == node)
                || event.copies.iter().all(|copy| copy.may_be_withheld)
        })
    })
}
