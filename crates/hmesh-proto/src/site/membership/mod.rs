//! The membership of one site: SWIM with Lifeguard's local health and dynamic suspicion.
//!
//! Departures from the papers:
//!
//! - A node believes a failure only if it has checked that. A gossiped suspicion makes it ping the suspect, and
//!   the suspect refutes by answering. So there are no incarnation numbers, and neither a healed
//!   minority nor a compromised node can declare others dead.
//! - A member loses its roles as soon as it is suspect. Death only affects counts and masking.
//! - Each member that goes silent, or returns, triggers pings to [`FANOUT`] others in the same
//!   former state. A network partition or a heal is therefore mapped in two or three rounds.
//! - The dead are pinged for ever.
//! - Arrivals spread over the tree (`roster`), and not in probes.

mod archives;
mod awareness;
mod clones;
mod detector;
mod exchange;
mod holders;
mod member;
pub mod probe;
mod processor;
mod roster;
mod roster_pings;
mod slowness;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_identity::{Certificate, Credentials, Identity, NodeId, Role};
use hmesh_verdict::trust::Trust;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

pub use self::awareness::{MAX_SLACK_MS, SLACK_PER_DELAY};
use self::member::{Liveness, Member};
use self::probe::{Demotion, MemberStatus};
use self::roster_pings::derive_roster_secret;
pub use self::slowness::{Hold, MIN_LATENESS_MS};
use crate::config::MeshConfig;
use crate::placement::{REPLICA_COUNT, compute_role_key, count_delegates};

/// Four times the largest supported site.
pub const MAX_MEMBERS: usize = 4000;
const FANOUT: usize = 16;
/// A failure changes the view at once, but arrivals are collected for this long. Otherwise a start
/// or a heal would pass through many views, each with its own tree and delegates.
const JOIN_DELAY_MS: i64 = 700;

/// The members of a site that starts as a whole have heard of each other after this long.
const STARTUP_MS: i64 = 30_000;

/// The membership as the roles use it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The responsive members and this node, in role order: ready, then demoted, then starting, and in
    /// each group the larger disk budget first.
    pub order: Vec<NodeId>,
    /// This node's index in `order`.
    pub own_index: usize,
    pub ready_count: usize,
    /// Whether a silent member that is not dead would precede `order`. Other nodes may still reach it.
    pub is_first_suspected: bool,
    /// The ready members that other sites can dial and that are not exhausted, in role order. Those whose
    /// budget is too small for the history, and slow ones, count only if there are no others.
    pub open: Vec<NodeId>,
    /// The number of ready members that are demoted no further than the first.
    pub capable_count: usize,
    pub unrouted: Vec<NodeId>,
    /// The number of responsive members that are demoted as slow.
    pub slow_count: usize,
    /// Whether a responsive member has found the site's link to other sites congested.
    pub is_congested: bool,
    /// The members that are not dead and this node, sorted.
    pub alive: Vec<NodeId>,
    /// The number of members that are not retired, and how many of those are in `alive`.
    pub enrolled_count: usize,
    pub alive_count: usize,
    /// Whether more than half of them are in `order`, which follows a failure at once.
    pub has_responsive_majority: bool,
    pub are_all_responsive: bool,
    /// The enrolled members that keep the whole retention period, whether or not they are alive.
    pub archives: Vec<NodeId>,
    /// The third largest budget. Archives and servers of at least this size never delete anything early.
    pub archive_budget_mib: u32,
    /// Whether more than half of those archives are alive and full, or all of `open`.
    pub are_archives_full: bool,
    /// The responsive archives of at least that budget that have all of the site's evidence.
    pub complete_archives: Vec<NodeId>,
    /// Whether archives are missing, and too few of the other members have room to stand in for them.
    pub are_stand_ins_full: bool,
    /// The responsive members that take the site's evidence, in role order.
    pub holders: Vec<NodeId>,
    /// Those of `holders` that are neither archives nor servers, and rank among the first three.
    pub stand_ins: Vec<NodeId>,
    /// Those of `holders` that are ready and have all of the site's evidence that has not expired.
    pub complete_holders: Vec<NodeId>,
    /// The ready holders and the first three members, in role order.
    core: Vec<NodeId>,
    /// One for each of `core`.
    core_tiers: Vec<holders::Tier>,
    /// The servers, and the first three members that other sites can dial even if their budgets are small.
    /// It includes this node while it is a substitute.
    pub possible_servers: Vec<NodeId>,
    /// The servers that other sites are told of.
    pub offered_servers: Vec<NodeId>,
}

impl View {
    pub fn get_ready(&self) -> &[NodeId] {
        &self.order[..self.ready_count]
    }

    pub fn get_delegates(&self) -> &[NodeId] {
        // The enrolled count keeps the number steady under churn; a fragment needs fewer.
        let count = count_delegates(self.enrolled_count.min(2 * self.order.len()));
        &self.order[..count.min(self.capable_count)]
    }

    /// Returns the members that other sites should dial: the open delegates that are archives, or
    /// at least three open members.
    pub fn get_servers(&self) -> &[NodeId] {
        let delegates = self.get_delegates();
        let delegate_count = self
            .open
            .partition_point(|node| delegates.contains(node) && self.archives.contains(node));
        &self.open[..delegate_count.max(REPLICA_COUNT).min(self.open.len())]
    }

    /// Whether too few archives are complete and in reach to permit an early deletion.
    pub fn lacks_archives(&self) -> bool {
        self.complete_archives.len() < REPLICA_COUNT
    }

    /// Returns the live members if they are not more than half of the enrolled ones.
    pub fn get_minority(&self) -> Option<&[NodeId]> {
        (self.alive_count * 2 <= self.enrolled_count).then_some(&self.alive)
    }
}

/// What a member has appended to an authentic ping or ack.
pub struct ProbeTrailer {
    pub sender: NodeId,
    /// For an ack, when this node sent the ping. A ping may be a replay.
    pub requested_ms: Option<i64>,
    pub bytes: Vec<u8>,
}

pub struct Membership {
    /// Appended to each ping and ack.
    pub trailer: Vec<u8>,
    pub received_trailers: Vec<ProbeTrailer>,
    pub view: View,
    pub awareness: awareness::Awareness,
    pub processor: processor::ProcessorHistory,
    /// Datagrams to send.
    pub datagrams: Vec<(SocketAddr, Vec<u8>)>,
    /// Members whose silence this node must announce.
    pub accusations: Vec<NodeId>,
    /// Whether the result of [`Membership::list_members`] has changed.
    pub is_member_list_changed: bool,
    pub suspicion_count: u64,
    /// The times that this node has declared itself slow, or its site congested.
    pub demotion_count: u64,
    credentials: Credentials,
    /// When the certificate was renewed. Pings carry it until the member answers a later one.
    renewed_ms: i64,
    advertised: Option<SocketAddr>,
    archive_count: usize,
    members: BTreeMap<NodeId, Member>,
    /// Includes every member that is not settled, so that no periodic task reads all members.
    unsettled: BTreeSet<NodeId>,
    /// The last revision of any member or of this node, and that of this node.
    revision: u64,
    own_revision: u64,
    enrolment_hash: u64,
    /// The first [`FANOUT`] members in role order, alive or not, if all budgets were equal.
    first_members: Vec<NodeId>,
    /// How many of the members that it has never heard of this node pinged in the last interval.
    search_count: usize,
    retired: BTreeSet<NodeId>,
    /// The members that have a check in progress.
    pending_checks: BTreeSet<NodeId>,
    next_check_ms: Option<i64>,
    /// The rest of the current round of probes, in random order.
    probe_queue: Vec<NodeId>,
    next_probe_ms: i64,
    next_move_announcement_ms: i64,
    /// Limits the answers to pings that cannot be authenticated.
    hello_answers: hmesh_correlate::TokenBucket,
    status: MemberStatus,
    slowness: slowness::Slowness,
    /// Until then, a process outside the site uses this node in place of a server.
    substitute_until_ms: i64,
    /// When `view` must next be recomputed.
    view_due_ms: i64,
    instance: u32,
    roster_secret: crate::wire::RosterSecret,
    clock_ms: i64,
    unix_ms: i64,
    random: ChaCha8Rng,
}

impl Membership {
    pub fn new(config: &MeshConfig, credentials: Credentials, mut random: ChaCha8Rng) -> Self {
        let identity = credentials.identity();
        let members: BTreeMap<_, _> = config
            .peers
            .iter()
            .filter(|peer| peer.name != identity.name && identity.role == Role::Node)
            .map(|peer| {
                let member = Member::new(
                    peer.name.clone(),
                    peer.address.get_socket_address(),
                    random.random(),
                );
                (NodeId::from_names(&identity.site_name, &peer.name), member)
            })
            .collect();
        let mut membership = Membership {
            view: View::default(),
            trailer: Vec::new(),
            received_trailers: Vec::new(),
            datagrams: Vec::new(),
            accusations: Vec::new(),
            is_member_list_changed: false,
            suspicion_count: 0,
            demotion_count: 0,
            advertised: config
                .advertise
                .filter(|address| !address.ip().is_unspecified()),
            archive_count: config.archive_count,
            credentials,
            renewed_ms: i64::MIN,
            unsettled: members.keys().copied().collect(),
            revision: 1,
            own_revision: 1,
            enrolment_hash: 0,
            first_members: Vec::new(),
            search_count: 0,
            members,
            retired: BTreeSet::new(),
            pending_checks: BTreeSet::new(),
            next_check_ms: None,
            probe_queue: Vec::new(),
            next_probe_ms: 0,
            next_move_announcement_ms: 0,
            hello_answers: Default::default(),
            awareness: Default::default(),
            processor: Default::default(),
            status: MemberStatus {
                budget_mib: config.disk_budget_mib.unwrap_or(u32::MAX),
                ..MemberStatus::default()
            },
            slowness: Default::default(),
            substitute_until_ms: 0,
            view_due_ms: 0,
            instance: random.random(),
            roster_secret: derive_roster_secret(&random),
            clock_ms: 0,
            unix_ms: 0,
            random,
        };
        membership.refresh_enrolment();
        membership
    }

    pub fn set_clock(&mut self, clock_ms: i64, unix_ms: i64) {
        (self.clock_ms, self.unix_ms) = (clock_ms, unix_ms);
    }

    pub fn is_ready(&self) -> bool {
        self.status.is_ready
    }

    /// Whether this node is in [`View::get_core`].
    pub fn is_in_core(&self) -> bool {
        (self.view.core).contains(&self.credentials.identity().node)
    }

    /// Makes this node eligible for roles, and tells every member.
    pub fn announce_ready(&mut self) {
        self.announce_status(MemberStatus {
            is_ready: true,
            ..self.status
        });
    }

    /// Announces `demotion`, or else whether this node is slow.
    pub fn announce_demotion(&mut self, demotion: Option<Demotion>) {
        let demotion = demotion.or(self.review_slowness());
        if demotion == Some(Demotion::Slow) && !self.is_slow() {
            tracing::warn!("this node is much slower than its peers, and gives up its roles");
            self.demotion_count += 1;
            self.invalidate_view(0);
        }
        self.announce_status(MemberStatus {
            demotion,
            ..self.status
        });
    }

    pub fn is_slow(&self) -> bool {
        self.status.is_slow()
    }

    pub fn announce_congestion(&mut self, is_congested: bool) {
        self.demotion_count += u64::from(is_congested && !self.status.is_congested);
        self.announce_status(MemberStatus {
            is_congested,
            ..self.status
        });
    }

    /// Records that a process outside the site has reached this node at `address`.
    pub fn announce_open(&mut self, address: SocketAddr) {
        self.advertised.get_or_insert(address);
        self.announce_status(MemberStatus {
            is_open: true,
            ..self.status
        });
    }

    fn announce_status(&mut self, status: MemberStatus) {
        if self.status != status {
            self.status = status;
            self.advance_version();
            self.invalidate_view_lazily();
            self.ping_contacts();
        }
    }

    pub fn get_address(&self, node: NodeId) -> Option<SocketAddr> {
        self.members.get(&node)?.address
    }

    /// Returns the number of members with which this process has derived a key.
    #[cfg(test)]
    pub fn count_keys(&self) -> usize {
        (self.members.values().filter(|member| member.key.is_some())).count()
    }

    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(Member::is_responsive)
    }

    /// Whether `node` is an enrolled member that does not answer.
    pub fn is_silent(&self, node: NodeId) -> bool {
        (self.members.get(&node)).is_some_and(|member| !member.is_responsive())
    }

    /// Returns the members that do not answer. While this node starts, it has not asked all of them.
    pub fn list_silent_members(&self) -> Vec<NodeId> {
        self.select_unsettled(|node, member| {
            !member.is_responsive()
                && (self.clock_ms >= STARTUP_MS || self.is_contact(node, member))
        })
    }

    /// Replaces the configured addresses of `node`.
    pub fn set_candidates(&mut self, node: NodeId, candidates: Vec<SocketAddr>) {
        if let Some(member) = self.members.get_mut(&node) {
            member.candidates = candidates;
            self.ping_member(node);
        }
    }

    /// Returns the address at which other sites reach `node`, which may be this node.
    pub fn get_public_address(&self, node: NodeId) -> Option<SocketAddr> {
        match self.members.get(&node) {
            Some(member) => member.advertised.or(member.address),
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
            let identity = member.identity.as_ref()?;
            Some((*node, (identity.certificate.clone(), member.address?)))
        })
    }

    /// Iterates over the names of the dead members, each with whether its certificate has expired.
    pub fn list_dead_names(&self) -> impl Iterator<Item = (&str, bool)> {
        self.iter_dead_members().map(|(name, identity)| {
            let is_expired = identity.is_some_and(|identity| identity.expires_ms < self.unix_ms);
            (name, is_expired)
        })
    }

    /// Iterates over the names of the dead members, each with its last known certificate.
    pub fn iter_dead_members(&self) -> impl Iterator<Item = (&str, Option<&Identity>)> {
        (self.members.iter())
            .filter(|(node, _)| self.view.alive.binary_search(node).is_err())
            .map(|(_, member)| (member.name.as_str(), member.identity.as_deref()))
    }

    /// Replaces this node's certificate with a renewal, which the next pings announce.
    pub fn set_credentials(&mut self, credentials: Credentials) {
        (self.credentials, self.renewed_ms) = (credentials, self.clock_ms);
    }

    /// Enrols the unknown members of a stored or received list, takes the addresses of silent ones
    /// from it, and pings those of both that are contacts.
    pub fn merge_members(&mut self, members: Vec<(Certificate, SocketAddr)>, trust: &mut Trust) {
        let mut silent = Vec::new();
        for (certificate, address) in members.into_iter().take(MAX_MEMBERS) {
            let Some(identity) = self.verify_member(&certificate, trust) else {
                continue;
            };
            let node = identity.node;
            // Only its own probes show that a retired node still runs.
            if self.retired.contains(&node) && !self.members.contains_key(&node) {
                continue;
            }
            if (self.members.get(&node)).is_none_or(|member| member.identity.is_none()) {
                self.enrol_member(identity, None, address);
            }
            if let Some(member) = self.members.get_mut(&node)
                && !member.is_responsive()
            {
                self.is_member_list_changed |= member.address.replace(address) != Some(address);
                silent.push(node);
            }
        }
        self.refresh_enrolment();
        silent.retain(|node| self.is_contact(*node, &self.members[node]));
        silent.into_iter().for_each(|node| self.probe_member(node));
    }

    fn verify_member(&self, certificate: &Certificate, trust: &mut Trust) -> Option<Arc<Identity>> {
        let own = self.credentials.identity();
        trust.verify_certificate(certificate).filter(|identity| {
            identity.role == Role::Node
                && identity.site == own.site
                && identity.node != own.node
                && !trust.is_revoked(identity)
                && (self.members.len() < MAX_MEMBERS || self.members.contains_key(&identity.node))
        })
    }

    fn enrol_member(
        &mut self,
        identity: Arc<Identity>,
        key: Option<[u8; 32]>,
        address: SocketAddr,
    ) {
        let member = self.members.entry(identity.node).or_insert_with(|| {
            Member::new(identity.name.clone(), Some(address), self.random.random())
        });
        member.address.get_or_insert(address);
        self.unsettled.insert(identity.node);
        (member.identity, member.key) = (Some(identity), key);
        self.is_member_list_changed = true;
        self.invalidate_view_lazily();
    }

    /// Excludes `nodes` from the majority. Each stays a member only while it answers, because the
    /// events that it acknowledges must still reach the site.
    pub fn set_retired(&mut self, nodes: BTreeSet<NodeId>) {
        if self.retired != nodes {
            self.retired = nodes;
            self.remove_dead_retired_members();
            self.invalidate_view(0);
        }
    }

    fn remove_dead_retired_members(&mut self) {
        let mut dead = self.retired.clone();
        dead.retain(|node| {
            (self.members.get(node)).is_some_and(|member| member.liveness == Liveness::Dead)
        });
        if !dead.is_empty() {
            self.remove_members(|node, _| dead.contains(&node));
        }
    }

    /// Removes the members whose key is revoked, and `owner` of a revoked key unless another key
    /// of it is known. They may return with a new key.
    pub fn remove_revoked(&mut self, owner: NodeId, trust: &Trust) {
        self.remove_members(|node, member| {
            member
                .identity
                .as_ref()
                .map_or(node == owner, |identity| trust.is_revoked(identity))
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

    /// A member that has become slow loses its roles at once, like one that has failed.
    fn invalidate_view_after_change(&mut self, has_become_slow: bool) {
        match has_become_slow {
            true => self.invalidate_view(0),
            false => self.invalidate_view_lazily(),
        }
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
        let mut order: Vec<(NodeId, MemberStatus)> = responsive
            .map(|(node, member)| (*node, member.status))
            .collect();
        order.push((own_node, self.status));
        let compute_order_key = |&(node, status): &(NodeId, MemberStatus)| {
            (
                !status.is_ready,
                status.demotion,
                // Such a node drops the evidence that it would have to relay.
                status.is_exhausted(),
                std::cmp::Reverse(status.budget_mib),
                compute_role_key(node),
            )
        };
        order.sort_by_cached_key(compute_order_key);
        let not_dead = self
            .members
            .iter()
            .filter(|(_, member)| member.liveness != Liveness::Dead && !member.is_unconfirmed);
        let is_first_suspected = not_dead.clone().any(|(node, member)| {
            compute_order_key(&(*node, member.status)) < compute_order_key(&order[0])
        });
        let mut alive: Vec<NodeId> = not_dead.map(|(node, _)| *node).chain([own_node]).collect();
        alive.sort();
        let select_nodes = |predicate: fn(&MemberStatus) -> bool| {
            order
                .iter()
                .filter(|(_, status)| predicate(status))
                .map(|(node, _)| *node)
                .collect()
        };
        let tiers: [fn(&MemberStatus) -> bool; 3] = [
            |status| status.can_serve() && !status.is_limited && !status.is_slow(),
            |status| status.can_serve() && !status.is_limited,
            MemberStatus::can_serve,
        ];
        let open: Vec<NodeId> = (tiers.into_iter().map(select_nodes))
            .find(|nodes: &Vec<NodeId>| !nodes.is_empty())
            .unwrap_or_default();
        let count_enrolled = |nodes: &mut dyn Iterator<Item = NodeId>| {
            nodes.filter(|node| !self.retired.contains(node)).count()
        };
        let enrolled_count = count_enrolled(&mut self.members.keys().copied().chain([own_node]));
        let responsive_count = count_enrolled(&mut order.iter().map(|(node, _)| *node));
        self.view = View {
            alive_count: count_enrolled(&mut alive.iter().copied()),
            has_responsive_majority: responsive_count * 2 > enrolled_count,
            are_all_responsive: responsive_count == enrolled_count,
            ready_count: order.partition_point(|(_, status)| status.is_ready),
            own_index: (order.iter().position(|(node, _)| *node == own_node)).unwrap_or(0),
            open,
            capable_count: order.partition_point(|(_, status)| {
                status.is_ready && status.demotion == order[0].1.demotion
            }),
            unrouted: select_nodes(|status| status.demotion == Some(Demotion::Route)),
            slow_count: order.iter().filter(|(_, status)| status.is_slow()).count(),
            is_congested: order.iter().any(|(_, status)| status.is_congested),
            order: order.into_iter().map(|(node, _)| node).collect(),
            is_first_suspected,
            alive,
            enrolled_count,
            ..View::default()
        };
        self.refresh_archives();
        self.refresh_holders();
        self.refresh_enrolment();
        // No role at the top of the tree rests on another member's word.
        let first = Vec::from_iter(self.view.get_ready().iter().copied().take(FANOUT));
        self.check_hearsay(&first);
    }
}
