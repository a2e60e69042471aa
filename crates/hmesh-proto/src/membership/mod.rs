//! The membership of one site: SWIM with Lifeguard's local health and dynamic suspicion.
//!
//! Departures from the papers:
//!
//! - A node believes only what it has checked. A gossiped suspicion makes it ping the suspect, and
//!   the suspect refutes by answering. So there are no incarnation numbers, and neither a healed
//!   minority nor a compromised node can declare others dead.
//! - A member loses its roles as soon as it is suspect. Death only affects counts and masking.
//! - Each member that goes silent, or returns, triggers pings to [`FANOUT`] others in the same
//!   former state. A network partition or a heal is therefore mapped in two or three rounds.
//! - The dead are pinged for ever.

mod awareness;
mod detector;
mod exchange;
mod member;
mod messages;
pub mod probe;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::{Certificate, Credentials, Identity, NodeId, Role};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

pub use self::awareness::{MAX_SLACK_MS, SLACK_PER_DELAY};
use self::member::{Health, Member};
use crate::config::MeshConfig;
use crate::placement::{TREE_FANOUT, compute_role_key, count_delegates, rank_nodes};
use crate::trust::Trust;

/// Four times the largest supported site.
const MAX_MEMBERS: usize = 2000;
const FANOUT: usize = 16;
/// A failure changes the view at once, but arrivals are collected for this long. Otherwise a start
/// or a heal would pass through many views, each with its own tree and delegates.
const JOIN_DELAY_MS: i64 = 700;

/// The membership as the roles use it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The responsive members and this node, in role order: ready ones first.
    pub order: Vec<NodeId>,
    pub ready_count: usize,
    /// The members that are not dead and this node, sorted.
    pub alive: Vec<NodeId>,
    pub enrolled_count: usize,
}

impl View {
    pub fn get_ready(&self) -> &[NodeId] {
        &self.order[..self.ready_count]
    }

    pub fn get_delegates(&self) -> &[NodeId] {
        // The enrolled count keeps the number steady under churn; a fragment needs fewer.
        &self.order
            [..count_delegates(self.enrolled_count.min(2 * self.order.len())).min(self.ready_count)]
    }

    /// Returns the top of the tree, which includes the delegates. These nodes receive every head
    /// at once, and rank first among the site's deciders.
    pub fn get_core(&self) -> &[NodeId] {
        &self.order[..count_delegates(self.enrolled_count)
            .max(1 + TREE_FANOUT)
            .min(self.order.len())]
    }

    /// Returns the ready members in their rank order for the key that has `key_hash`.
    pub fn rank_deciders(&self, key_hash: u64) -> Vec<NodeId> {
        let (core, others) = self
            .get_ready()
            .split_at(self.get_core().len().min(self.ready_count));
        [core, others]
            .map(|nodes| rank_nodes(key_hash, nodes.iter().copied()))
            .concat()
    }

    /// Returns the live members if they are not more than half of the enrolled ones.
    pub fn get_minority(&self) -> Option<&[NodeId]> {
        (self.alive.len() * 2 <= self.enrolled_count).then_some(&self.alive)
    }
}

pub struct Membership {
    pub view: View,
    pub awareness: awareness::Awareness,
    /// Datagrams to send.
    pub datagrams: Vec<(SocketAddr, Vec<u8>)>,
    /// Members whose silence this node must announce.
    pub accusations: Vec<NodeId>,
    /// Whether the result of [`Membership::list_members`] has changed.
    pub is_member_list_changed: bool,
    pub suspicion_count: u64,
    credentials: Credentials,
    advertised: Option<SocketAddr>,
    members: BTreeMap<NodeId, Member>,
    retired: BTreeSet<NodeId>,
    /// The members that have a check in progress.
    pending_checks: BTreeSet<NodeId>,
    next_check_ms: Option<i64>,
    /// The rest of the current round of probes, in random order.
    probe_queue: Vec<NodeId>,
    next_probe_ms: i64,
    is_ready: bool,
    /// When `view` must next be recomputed.
    view_due_ms: i64,
    clock_ms: i64,
    random: ChaCha8Rng,
}

impl Membership {
    pub fn new(config: &MeshConfig, credentials: Credentials, mut random: ChaCha8Rng) -> Self {
        let identity = credentials.identity();
        let members = config
            .peers
            .iter()
            .filter(|peer| peer.name != identity.name && identity.role == Role::Node)
            .map(|peer| {
                let member = Member::new(peer.name.clone(), peer.address, random.random());
                (NodeId::from_names(&identity.site_name, &peer.name), member)
            })
            .collect();
        Membership {
            view: View::default(),
            datagrams: Vec::new(),
            accusations: Vec::new(),
            is_member_list_changed: false,
            suspicion_count: 0,
            advertised: config
                .advertise
                .filter(|address| !address.ip().is_unspecified()),
            credentials,
            members,
            retired: BTreeSet::new(),
            pending_checks: BTreeSet::new(),
            next_check_ms: None,
            probe_queue: Vec::new(),
            next_probe_ms: 0,
            awareness: Default::default(),
            is_ready: false,
            view_due_ms: 0,
            clock_ms: 0,
            random,
        }
    }

    pub fn set_clock(&mut self, clock_ms: i64) {
        self.clock_ms = clock_ms;
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Whether this node is in [`View::get_core`].
    pub fn is_in_core(&self) -> bool {
        self.view
            .get_core()
            .contains(&self.credentials.identity().node)
    }

    /// Makes this node eligible for roles, and tells every member.
    pub fn announce_ready(&mut self) {
        self.is_ready = true;
        self.invalidate_view_lazily();
        self.ping_all();
    }

    pub fn get_address(&self, node: NodeId) -> Option<SocketAddr> {
        self.members.get(&node).map(|member| member.address)
    }

    /// Returns the address at which other sites reach `node`, which may be this node.
    pub fn get_public_address(&self, node: NodeId) -> Option<SocketAddr> {
        match self.members.get(&node) {
            Some(member) => Some(member.advertised.unwrap_or(member.address)),
            None => self.advertised,
        }
    }

    pub fn get_name(&self, node: NodeId) -> Option<&str> {
        let identity = self.credentials.identity();
        let own_name = (node == identity.node).then_some(&identity.name);
        own_name
            .or(self.members.get(&node).map(|member| &member.name))
            .map(String::as_str)
    }

    /// Iterates over the members whose certificate is known, for the full-state exchange.
    pub fn list_members(&self) -> impl Iterator<Item = (NodeId, (Certificate, SocketAddr))> {
        self.members.iter().filter_map(|(node, member)| {
            let (identity, _) = member.authentication.as_ref()?;
            Some((*node, (identity.certificate.clone(), member.address)))
        })
    }

    /// Enrols the unknown members of a stored or received list, and pings them.
    pub fn merge_members(&mut self, members: Vec<(Certificate, SocketAddr)>, trust: &mut Trust) {
        for (certificate, address) in members.into_iter().take(MAX_MEMBERS) {
            let Some(identity) = self.verify_member(&certificate, trust) else {
                continue;
            };
            let node = identity.node;
            if self
                .members
                .get(&node)
                .is_none_or(|member| member.authentication.is_none())
                && let Some(key) = self.credentials.derive_shared_key(&identity.public_key)
            {
                self.enrol_member(identity, key, address);
                self.ping_member(node);
            }
        }
    }

    fn verify_member(&self, certificate: &Certificate, trust: &mut Trust) -> Option<Arc<Identity>> {
        let own = self.credentials.identity();
        trust.verify_certificate(certificate).filter(|identity| {
            identity.role == Role::Node
                && identity.site == own.site
                && identity.node != own.node
                && !trust.is_revoked(identity)
                && !self.retired.contains(&identity.node)
                && (self.members.len() < MAX_MEMBERS || self.members.contains_key(&identity.node))
        })
    }

    fn enrol_member(&mut self, identity: Arc<Identity>, key: [u8; 32], address: SocketAddr) {
        let member = self
            .members
            .entry(identity.node)
            .or_insert_with(|| Member::new(identity.name.clone(), address, self.random.random()));
        member.authentication = Some((identity, key));
        self.is_member_list_changed = true;
        self.invalidate_view_lazily();
    }

    /// Removes `node` from the enrolled members for good.
    pub fn retire_member(&mut self, node: NodeId) {
        self.retired.insert(node);
        self.remove_members(|member_node, _| member_node == node);
    }

    /// Removes the members whose key is revoked, and `owner` of a revoked key unless another key
    /// of it is known. They may return with a new key.
    pub fn remove_revoked(&mut self, owner: NodeId, trust: &Trust) {
        self.remove_members(|node, member| {
            member
                .authentication
                .as_ref()
                .map_or(node == owner, |(identity, _)| trust.is_revoked(identity))
        });
    }

    fn remove_members(&mut self, predicate: impl Fn(NodeId, &Member) -> bool) {
        self.members
            .retain(|node, member| !predicate(*node, member));
        self.pending_checks
            .retain(|node| self.members.contains_key(node));
        self.is_member_list_changed = true;
        self.invalidate_view(0);
    }

    fn invalidate_view(&mut self, delay_ms: i64) {
        self.view_due_ms = self.view_due_ms.min(self.clock_ms + delay_ms);
    }

    fn invalidate_view_lazily(&mut self) {
        self.invalidate_view(JOIN_DELAY_MS + self.awareness.get_slack_ms() / 2);
    }

    pub fn is_view_stale(&self) -> bool {
        self.view_due_ms <= self.clock_ms
    }

    /// Recomputes `view` if a member's state has changed.
    pub fn refresh_view(&mut self) {
        if !self.is_view_stale() {
            return;
        }
        self.view_due_ms = i64::MAX;
        let own_node = self.credentials.identity().node;
        let responsive = self
            .members
            .iter()
            .filter(|(_, member)| member.is_responsive());
        let mut order: Vec<(NodeId, bool)> = responsive
            .map(|(node, member)| (*node, member.is_ready))
            .collect();
        order.push((own_node, self.is_ready));
        order.sort_by_cached_key(|(node, is_ready)| (!is_ready, compute_role_key(*node)));
        let not_dead = self
            .members
            .iter()
            .filter(|(_, member)| member.health != Health::Dead);
        let mut alive: Vec<NodeId> = not_dead.map(|(node, _)| *node).chain([own_node]).collect();
        alive.sort();
        self.view = View {
            ready_count: order.partition_point(|(_, is_ready)| *is_ready),
            order: order.into_iter().map(|(node, _)| node).collect(),
            alive,
            enrolled_count: self.members.len() + 1,
        };
    }
}
