//! The settlement round: a site's first holder proposes its unsettled entries to every delegate,
//! through one server of each shore site, since a delegate may have no inbound port. It
//! logs them as settled when the confirmations cover all partitions. A round that fails costs
//! nothing but a longer load at the next handoff.
//!
//! An owner confirms only with a complete feed from every shore site itself, so the two sides of a
//! network partition never settle the two halves of an episode.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_correlate::PARTITION_COUNT;
use hmesh_identity::SiteId;
use rand::Rng;

use super::owner::RingOwner;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::get_site_keys;
use crate::log::Coverage;
use crate::routing::{Peer, list_member_peers, rank_servers, require_peer_link};
use crate::wire::{Message, SettlementRequest};

/// Each round costs one handshake with every shore site, and there one with each delegate.
const PROPOSAL_INTERVAL_MS: i64 = 300_000;
/// The dials, three checkpoint intervals, and the drain time or an audit.
const ROUND_TIMEOUT_MS: i64 = 150_000;
/// The time that an owner gives its candidates to be decided before it confirms.
const DRAIN_MS: i64 = 8000;
const DIALS_PER_PASS: usize = 2;
const MAX_CONFIRMATIONS: usize = 2048;

struct Proposal {
    id: u64,
    proposed: Coverage,
    oldest_ms: i64,
    deadline_ms: i64,
    unasked: Vec<Peer>,
    asked: BTreeSet<ConnectionId>,
    confirmed: BTreeSet<u16>,
    /// The shore sites that were known at the start, whose feeds every owner needs.
    shore_sites: Vec<SiteId>,
}

impl Proposal {
    fn new(context: &mut Context, proposed: Coverage, oldest_ms: i64, unasked: Vec<Peer>) -> Self {
        Proposal {
            id: context.allocate_id(),
            proposed,
            oldest_ms,
            deadline_ms: context.clock_ms + ROUND_TIMEOUT_MS,
            unasked,
            asked: BTreeSet::new(),
            confirmed: BTreeSet::new(),
            shore_sites: context.directory.list_shore_sites(),
        }
    }
}

enum ConfirmationStage {
    /// The site's feed has not covered the proposal yet.
    Covering,
    /// Every feed must deliver a complete checkpoint that was requested after this identifier.
    Synchronizing { barrier: u64 },
    /// Everything was evaluated at this time, for these partitions.
    Draining {
        since_ms: i64,
        partitions: BTreeSet<u16>,
    },
}

/// An owner's side of a round.
pub struct Confirmation {
    pub request: SettlementRequest,
    deadline_ms: i64,
    stage: ConfirmationStage,
}

impl Confirmation {
    pub fn is_synchronizing(&self) -> bool {
        matches!(self.stage, ConfirmationStage::Synchronizing { .. })
    }
}

pub type Confirmations = BTreeMap<(SiteId, ConnectionId), Confirmation>;

/// The rounds that this node starts as the first holder of sites.
#[derive(Default)]
pub struct Proposer {
    proposals: BTreeMap<SiteId, Proposal>,
    next_proposals_ms: BTreeMap<SiteId, i64>,
    /// The rounds that this node relays to its site's delegates, each with the proposer's identifier.
    relayed: BTreeMap<(SiteId, ConnectionId), (u64, Proposal)>,
}

fn ask_peers(context: &mut Context, site: SiteId, proposal: &mut Proposal, needs_relay: bool) {
    let batch = proposal
        .unasked
        .split_off(proposal.unasked.len().saturating_sub(DIALS_PER_PASS));
    for peer in batch {
        let Some(connection) = require_peer_link(context, peer) else {
            proposal.unasked.extend(Some(peer).filter(|(_, address)| {
                address.is_some_and(|address| !context.links.is_backed_off(address))
            }));
            continue;
        };
        let request = SettlementRequest {
            id: proposal.id,
            proposed: proposal.proposed.clone(),
            rule_version: context.rules.version(),
            needs_relay,
            oldest_ms: proposal.oldest_ms,
        };
        (context.links).send(connection, Message::RequestSettlement(site, request));
        proposal.asked.insert(connection);
    }
    for connection in &proposal.asked {
        context.links.keep_link(*connection);
    }
}

impl Proposer {
    pub fn reconcile_settlements(&mut self, context: &mut Context, replicas: &mut Replicas) {
        self.proposals
            .retain(|_, proposal| proposal.deadline_ms > context.clock_ms);
        self.relayed.retain(|(site, connection), (_, proposal)| {
            ask_peers(context, *site, proposal, false);
            proposal.deadline_ms > context.clock_ms && context.links.is_active(*connection)
        });
        let first_held = replicas
            .iter_replicas()
            .filter(|(_, replica)| replica.is_first_holder && replica.is_synchronized);
        for site in first_held.map(|(site, _)| *site).collect::<Vec<_>>() {
            replicas.open_settlement_state(context, site);
            let running = self.proposals.remove(&site);
            if let Some(mut proposal) =
                running.or_else(|| self.start_proposal(context, replicas, site))
            {
                ask_peers(context, site, &mut proposal, true);
                self.proposals.insert(site, proposal);
            }
        }
    }

    fn start_proposal(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        site: SiteId,
    ) -> Option<Proposal> {
        let settlement_state = replicas.get_replica(&site)?.settlement_state.as_ref()?;
        let due_ms = self.next_proposals_ms.entry(site).or_insert_with(|| {
            context.clock_ms
                + context
                    .random
                    .random_range(PROPOSAL_INTERVAL_MS / 4..PROPOSAL_INTERVAL_MS * 7 / 4)
        });
        let oldest_ms =
            (*due_ms <= context.clock_ms).then(|| settlement_state.get_oldest_unsettled_ms())??;
        self.next_proposals_ms.remove(&site);
        let proposed = Some(settlement_state.select_unsettled(&context.logs))
            .filter(|proposed| !proposed.is_empty())?;
        let subject = context.random.random();
        let servers = (context.directory.live_shore_sites.iter())
            .filter_map(|host| rank_servers(context, *host, subject).pop())
            .collect();
        Some(Proposal::new(context, proposed, oldest_ms, servers))
    }

    /// Starts to confirm `request`, or passes it on to the delegates of this node's site.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        ring: &mut RingOwner,
        key: (SiteId, ConnectionId),
        request: SettlementRequest,
    ) {
        if request.rule_version != context.rules.version() {
            return context.count_drop("settlement_of_other_pack");
        }
        if !request.needs_relay {
            return ring.start_confirmation(context, key, request);
        }
        if self.relayed.len() >= MAX_CONFIRMATIONS {
            return context.count_drop("settlement_over_limit");
        }
        let delegates = list_member_peers(context, context.membership.view.get_delegates());
        let proposal = Proposal::new(context, request.proposed, request.oldest_ms, delegates);
        self.relayed.insert(key, (request.id, proposal));
    }

    pub fn handle_confirmation(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        (site, connection): (SiteId, ConnectionId),
        id: u64,
        partitions: Vec<u16>,
    ) {
        for ((_, proposer), (proposer_id, proposal)) in self.relayed.range_mut(get_site_keys(site))
        {
            if proposal.id == id && proposal.asked.remove(&connection) {
                let id = *proposer_id;
                return context.links.send(
                    *proposer,
                    Message::ConfirmSettlement {
                        id,
                        site,
                        partitions,
                    },
                );
            }
        }
        let Some(proposal) = self.proposals.get_mut(&site) else {
            return;
        };
        if proposal.id == id && proposal.asked.contains(&connection) {
            proposal.confirmed.extend(
                partitions
                    .into_iter()
                    .filter(|partition| *partition < PARTITION_COUNT),
            );
        }
        if proposal.confirmed.len() == usize::from(PARTITION_COUNT) {
            context.counters.settlements += 1;
            let shore_sites = std::mem::take(&mut proposal.shore_sites);
            replicas.append_evaluation(
                context,
                site,
                &proposal.proposed,
                proposal.oldest_ms,
                shore_sites,
            );
            self.proposals.remove(&site);
        }
    }
}

impl RingOwner {
    fn start_confirmation(
        &mut self,
        context: &Context,
        key: (SiteId, ConnectionId),
        request: SettlementRequest,
    ) {
        if let Some(owner) = &mut self.owner
            && owner.reload_ms.is_none()
            && owner.confirmations.len() < MAX_CONFIRMATIONS
        {
            let confirmation = Confirmation {
                request,
                deadline_ms: context.clock_ms + ROUND_TIMEOUT_MS,
                stage: ConfirmationStage::Covering,
            };
            owner.confirmations.insert(key, confirmation);
        }
    }

    /// `find_undecided` returns the partitions that had an undecided candidate at a time, once known.
    pub fn advance_confirmations(
        &mut self,
        context: &mut Context,
        find_undecided: impl Fn(i64) -> Option<BTreeSet<u16>>,
    ) {
        let barrier = context.allocate_id();
        let Some(owner) = &mut self.owner else { return };
        let mut confirmations = std::mem::take(&mut owner.confirmations);
        confirmations.retain(|(site, connection), confirmation| {
            match &mut confirmation.stage {
                ConfirmationStage::Covering
                    if owner
                        .feeds
                        .get(site)
                        .is_some_and(|feed| feed.covers(&confirmation.request.proposed)) =>
                {
                    confirmation.stage = ConfirmationStage::Synchronizing { barrier };
                }
                ConfirmationStage::Synchronizing { barrier }
                    if owner
                        .feeds
                        .values()
                        .all(|feed| feed.is_complete_since(*barrier))
                        // A configured site has no feed until its certificate is known.
                        && (context.directory.list_shore_sites().iter())
                            .all(|site| owner.feeds.contains_key(site))
                        && owner.has_requested_everything() && !owner.engine.has_work() =>
                {
                    let partitions = owner.iter_partitions().collect();
                    confirmation.stage = ConfirmationStage::Draining {
                        since_ms: context.clock_ms,
                        partitions,
                    };
                }
                ConfirmationStage::Draining {
                    since_ms,
                    partitions,
                } if context.clock_ms - *since_ms >= DRAIN_MS
                    && let Some(undecided) = find_undecided(*since_ms) =>
                {
                    let partitions = partitions
                        .difference(&undecided)
                        .copied()
                        .filter(|partition| owner.has_owned_since(*partition, *since_ms));
                    let message = Message::ConfirmSettlement {
                        id: confirmation.request.id,
                        site: *site,
                        partitions: partitions.collect(),
                    };
                    context.links.send(*connection, message);
                    return false;
                }
                _ => {}
            }
            confirmation.deadline_ms > context.clock_ms
        });
        owner.confirmations = confirmations;
    }
}
