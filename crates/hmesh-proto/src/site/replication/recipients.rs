//! Finds the subscriptions that can take a new entry, without a pass over a holder's hundreds of leaves.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use super::filter::LeafFilter;
use crate::link::{SubscriptionKey, get_site_keys};
use crate::log::{LogId, Stream};

/// Indexes the outbound subscriptions. It may keep a key until the end of its link.
#[derive(Default)]
pub struct Recipients {
    /// The subscriptions without a leaf's filter.
    unfiltered: BTreeSet<SubscriptionKey>,
    /// The others, by the leaf's node.
    leaves: BTreeSet<(NodeId, ConnectionId)>,
    /// Those of `leaves` that take verdicts.
    verdict_leaves: BTreeSet<ConnectionId>,
}

impl Recipients {
    pub fn add_subscription(&mut self, key: SubscriptionKey, leaf: Option<&LeafFilter>) {
        match leaf {
            Some(leaf) => {
                self.unfiltered.remove(&key);
                self.leaves.insert((leaf.node, key.1));
                self.verdict_leaves
                    .extend(leaf.needs_verdicts.then_some(key.1));
            }
            None => drop(self.unfiltered.insert(key)),
        }
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.unfiltered.retain(|key| key.1 != connection);
        self.leaves.retain(|(_, other)| *other != connection);
        self.verdict_leaves.remove(&connection);
    }

    /// Iterates over distinct connections that include each one whose subscription carries `log`.
    pub fn iter_connections(&self, log: LogId) -> impl Iterator<Item = ConnectionId> {
        let (first, last) = match log.stream {
            Stream::Settlement => (NodeId(0), NodeId(u64::MAX)),
            _ => (log.origin, log.origin),
        };
        let leaves = (self.leaves).range((first, ConnectionId(0))..=(last, ConnectionId(u64::MAX)));
        let takes_verdict = move |connection: &ConnectionId| {
            log.stream.is_verdict() && self.verdict_leaves.contains(connection)
        };
        let filtered = (leaves.map(|(_, connection)| *connection))
            .filter(move |connection| !takes_verdict(connection))
            .chain(
                self.verdict_leaves
                    .iter()
                    .copied()
                    .take_while(takes_verdict),
            )
            .filter(move |connection| !self.unfiltered.contains(&(log.site, *connection)));
        (self
            .unfiltered
            .range(get_site_keys(log.site))
            .map(|key| key.1))
        .chain(filtered)
    }
}
