//! A prototype of [`Distribution::Owners`] and [`Distribution::Holders`].
//!
//! Evidence logs travel only up the tree, to the holders: the first nodes in role order, which
//! serve the uplink and the feeds. With `Owners`, an origin also sends each contribution to the three
//! owners of its key, in an authenticated datagram without acknowledgement. An owner that finds a
//! witness broadcasts the episode as suspicious, and a holder then proves and decides it. The ring
//! decides what the owners miss.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_correlate::{Episode, Fact};
use hmesh_identity::NodeId;

use crate::api::ConnectionId;
use crate::config::Distribution;
use crate::link::Urgency;
use crate::log::ContributionView;
use crate::membership::probe::ProbeKind;
use crate::mesh::Mesh;
use crate::placement::{REPLICA_COUNT, count_delegates, rank_nodes};
use crate::wire::{Message, Purpose, SiteMessage};

const FACTS_PER_DATAGRAM: usize = 12;
/// The facts per partition that an origin keeps for a new owner.
const MAX_HANDOFF_FACTS: usize = 256;
const MAX_SUSPICIOUS_EPISODES: usize = 16_384;

struct Partition {
    owners: Vec<NodeId>,
    own_facts: VecDeque<Fact>,
}

#[derive(Default)]
pub struct SiteOwners {
    /// The members from which the owners in `partitions` were chosen.
    members: Vec<NodeId>,
    partitions: BTreeMap<u16, Partition>,
    unsent: BTreeMap<NodeId, Vec<Fact>>,
    suspicious: BTreeSet<Episode>,
}

fn select_owners(partition: u16, members: &[NodeId]) -> Vec<NodeId> {
    let ranked = rank_nodes(partition.into(), members.iter().copied());
    ranked[..REPLICA_COUNT.min(ranked.len())].to_vec()
}

impl SiteOwners {
    fn open_partition(&mut self, index: u16) -> &mut Partition {
        self.partitions.entry(index).or_insert_with(|| Partition {
            owners: select_owners(index, &self.members),
            own_facts: VecDeque::new(),
        })
    }
}

impl Mesh {
    /// Whether `node` receives all evidence logs of the site.
    pub(crate) fn is_log_holder(&self, node: NodeId) -> bool {
        let view = &self.membership.view;
        let holder_count = count_delegates(view.enrolled_count).min(view.order.len());
        self.config.distribution == Distribution::Broadcast
            || view.order[..holder_count].contains(&node)
    }

    pub(crate) fn get_tree_purpose(&self) -> Purpose {
        if self.is_log_holder(self.identity.node) {
            Purpose::Tree
        } else {
            Purpose::UpwardTree
        }
    }

    /// Queues a fact for its owners, if this node is its origin.
    pub(crate) fn route_fact(&mut self, fact: &Fact, urgency: Urgency) {
        if self.config.distribution != Distribution::Owners
            || fact.source.node != self.identity.node.0
        {
            return;
        }
        let partition = self
            .site_owners
            .open_partition(fact.contribution.key.get_partition());
        partition.own_facts.truncate(MAX_HANDOFF_FACTS - 1);
        partition.own_facts.push_front(fact.clone());
        for owner in partition.owners.clone() {
            self.site_owners
                .unsent
                .entry(owner)
                .or_default()
                .push(fact.clone());
        }
        if urgency != Urgency::Routine {
            self.send_routed_facts();
        }
    }

    fn send_routed_facts(&mut self) {
        for (owner, facts) in std::mem::take(&mut self.site_owners.unsent) {
            // A holder receives the facts with the logs.
            if !self.is_log_holder(owner) {
                for batch in facts.chunks(FACTS_PER_DATAGRAM) {
                    self.membership
                        .send_to_member(owner, ProbeKind::Facts(batch.to_vec()));
                }
            }
        }
    }

    /// Sends the queued facts, and this node's earlier facts to each new owner.
    pub(crate) fn reconcile_site_owners(&mut self) {
        let state = &mut self.site_owners;
        if state.members != self.membership.view.get_ready() {
            state.members = self.membership.view.get_ready().to_vec();
            for (index, partition) in &mut state.partitions {
                let owners = select_owners(*index, &state.members);
                for owner in owners
                    .iter()
                    .filter(|owner| !partition.owners.contains(owner))
                {
                    state
                        .unsent
                        .entry(*owner)
                        .or_default()
                        .extend(partition.own_facts.iter().cloned());
                }
                partition.owners = owners;
            }
        }
        self.send_routed_facts();
    }

    pub(crate) fn index_routed_facts(&mut self) {
        for fact in std::mem::take(&mut self.membership.received_facts) {
            if fact.source.site == self.identity.site.0
                && ContributionView::from(&fact.contribution).is_valid()
            {
                self.index_fact(fact);
            }
        }
    }

    /// Whether this node evaluates `episode` with the evidence of its site.
    pub(crate) fn is_site_evaluator(&mut self, episode: &Episode) -> bool {
        if self.config.distribution == Distribution::Owners
            && !self.site_owners.suspicious.contains(episode)
        {
            let partition = self.site_owners.open_partition(episode.key.get_partition());
            return partition.owners.contains(&self.identity.node);
        }
        self.is_log_holder(self.identity.node)
    }

    /// Sends `episode` along the tree, except back to `source`. Returns whether it was new.
    pub(crate) fn broadcast_suspicious_episode(
        &mut self,
        episode: &Episode,
        source: Option<ConnectionId>,
    ) -> bool {
        let suspicious = &mut self.site_owners.suspicious;
        if suspicious.len() >= MAX_SUSPICIOUS_EPISODES {
            suspicious.clear();
        }
        if self.config.distribution != Distribution::Owners || !suspicious.insert(episode.clone()) {
            return false;
        }
        for connection in self.list_tree_links() {
            if Some(connection) != source {
                self.links.send(
                    connection,
                    Message::Site(SiteMessage::SuspiciousEpisode(episode.clone())),
                );
            }
        }
        true
    }

    pub(crate) fn list_tree_links(&self) -> Vec<ConnectionId> {
        [Purpose::Tree, Purpose::UpwardTree]
            .map(|purpose| self.subscriptions.find_inbound(self.identity.site, purpose))
            .concat()
    }
}
