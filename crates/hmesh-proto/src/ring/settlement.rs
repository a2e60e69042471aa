//! The settlement round: a site's first holder proposes its unsettled entries to every delegate,
//! and logs them as settled when the confirmations cover all partitions. A round that fails costs
//! nothing but a longer load at the next handoff.
//!
//! An owner confirms only with a complete feed from every shore site itself, so the two sides of a
//! network partition never settle the two halves of an episode.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::PARTITION_COUNT;
use hmesh_identity::SiteId;
use rand::Rng;

use super::Settlement;
use crate::api::ConnectionId;
use crate::encoding::encode_versioned;
use crate::fleet::Peer;
use crate::log::{Coverage, Stream};
use crate::mesh::Mesh;
use crate::verdict::Level;
use crate::wire::Message;

/// Each round costs one handshake with every delegate of the fleet.
const PROPOSAL_INTERVAL_MS: i64 = 300_000;
/// The dials, three checkpoint intervals, and the drain time or an audit.
const ROUND_TIMEOUT_MS: i64 = 150_000;
/// The time that an owner gives its candidates to be decided before it confirms.
const DRAIN_MS: i64 = 8000;
const DIALS_PER_PASS: usize = 2;
const MAX_CONFIRMATIONS: usize = 2048;
/// Keeps a settlement entry under the entry size limit.
const RANGES_PER_ENTRY: usize = 1500;
/// Events may be dated a day ahead.
const EXTRA_RETENTION_MS: i64 = 2 * 86_400_000;

pub struct Proposal {
    id: u64,
    proposed: Coverage,
    oldest_ms: i64,
    deadline_ms: i64,
    unasked: Vec<Peer>,
    asked: BTreeSet<ConnectionId>,
    confirmed: BTreeSet<u16>,
}

enum Stage {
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
    pub oldest_ms: i64,
    id: u64,
    proposed: Coverage,
    deadline_ms: i64,
    stage: Stage,
}

pub type Confirmations = BTreeMap<(SiteId, ConnectionId), Confirmation>;

impl Mesh {
    pub(crate) fn reconcile_settlements(&mut self) {
        let first_held = self
            .holdings
            .iter()
            .filter(|(_, holding)| holding.is_first_holder && holding.is_synchronized);
        for site in first_held.map(|(site, _)| *site).collect::<Vec<_>>() {
            let clock_ms = self.clock_ms;
            let running = self
                .open_ledger(site)
                .and_then(|ledger| ledger.proposal.take());
            let running = running.filter(|proposal| proposal.deadline_ms > clock_ms);
            if let Some(mut proposal) = running.or_else(|| self.start_proposal(site)) {
                self.ask_delegates(site, &mut proposal);
                if let Some(ledger) = self.open_ledger(site) {
                    ledger.proposal = Some(proposal);
                }
            }
        }
        self.advance_confirmations();
    }

    fn start_proposal(&mut self, site: SiteId) -> Option<Proposal> {
        let ledger = self.holdings.get_mut(&site)?.ledger.as_mut()?;
        let due_ms = ledger.next_proposal_ms.get_or_insert_with(|| {
            self.clock_ms
                + self
                    .random
                    .random_range(PROPOSAL_INTERVAL_MS / 4..PROPOSAL_INTERVAL_MS * 7 / 4)
        });
        let oldest_ms = (*due_ms <= self.clock_ms).then(|| ledger.get_oldest_unsettled_ms())??;
        ledger.next_proposal_ms = None;
        let proposed =
            Some(ledger.select_unsettled(&self.logs)).filter(|proposed| !proposed.is_empty())?;
        Some(Proposal {
            unasked: self
                .live_shore_sites
                .iter()
                .flat_map(|host| self.rank_delegates(*host, 0))
                .collect(),
            id: self.allocate_id(),
            proposed,
            oldest_ms,
            deadline_ms: self.clock_ms + ROUND_TIMEOUT_MS,
            asked: BTreeSet::new(),
            confirmed: BTreeSet::new(),
        })
    }

    fn ask_delegates(&mut self, site: SiteId, proposal: &mut Proposal) {
        let batch = proposal
            .unasked
            .split_off(proposal.unasked.len().saturating_sub(DIALS_PER_PASS));
        for peer in batch {
            let Some(connection) = self.require_peer_link(peer) else {
                proposal.unasked.extend(Some(peer).filter(|(_, address)| {
                    address.is_some_and(|address| !self.links.is_backed_off(address))
                }));
                continue;
            };
            let Proposal { id, oldest_ms, .. } = *proposal;
            self.links.send(
                connection,
                Message::RequestSettlement {
                    id,
                    site,
                    proposed: proposal.proposed.clone(),
                    oldest_ms,
                },
            );
            proposal.asked.insert(connection);
        }
        for connection in &proposal.asked {
            self.links.keep_link(*connection);
        }
    }

    pub(crate) fn handle_settlement_request(
        &mut self,
        key: (SiteId, ConnectionId),
        id: u64,
        proposed: Coverage,
        oldest_ms: i64,
    ) {
        if let Some(owner) = self
            .owner
            .as_mut()
            .filter(|owner| owner.confirmations.len() < MAX_CONFIRMATIONS)
        {
            let deadline_ms = self.clock_ms + ROUND_TIMEOUT_MS;
            owner.confirmations.insert(
                key,
                Confirmation {
                    oldest_ms,
                    id,
                    proposed,
                    deadline_ms,
                    stage: Stage::Covering,
                },
            );
        }
    }

    fn advance_confirmations(&mut self) {
        let barrier = self.allocate_id();
        let Some(owner) = &mut self.owner else { return };
        let mut confirmations = std::mem::take(&mut owner.confirmations);
        confirmations.retain(|(site, connection), confirmation| {
            match &mut confirmation.stage {
                Stage::Covering
                    if owner
                        .feeds
                        .get(site)
                        .is_some_and(|feed| feed.covers(&confirmation.proposed)) =>
                {
                    confirmation.stage = Stage::Synchronizing { barrier };
                }
                Stage::Synchronizing { barrier }
                    if owner
                        .feeds
                        .values()
                        .all(|feed| feed.is_complete_since(*barrier))
                        // A configured site has no feed until its certificate is known.
                        && (self.directory.list_shore_sites().iter())
                            .all(|site| owner.feeds.contains_key(site))
                        && !owner.engine.has_work() =>
                {
                    let partitions = owner.iter_partitions().collect();
                    confirmation.stage = Stage::Draining {
                        since_ms: self.clock_ms,
                        partitions,
                    };
                }
                Stage::Draining {
                    since_ms,
                    partitions,
                } if self.clock_ms - *since_ms >= DRAIN_MS
                    && self.audits.is_finished_until(*since_ms) =>
                {
                    for episode in self.decider.iter_candidates(Level::Ring, *since_ms) {
                        partitions.remove(&episode.key.get_partition());
                    }
                    let partitions = partitions
                        .iter()
                        .copied()
                        .filter(|partition| owner.has_owned_since(*partition, *since_ms));
                    let message = Message::ConfirmSettlement {
                        id: confirmation.id,
                        site: *site,
                        partitions: partitions.collect(),
                    };
                    self.links.send(*connection, message);
                    return false;
                }
                _ => {}
            }
            confirmation.deadline_ms > self.clock_ms
        });
        owner.confirmations = confirmations;
    }

    pub(crate) fn handle_confirmation(
        &mut self,
        (site, connection): (SiteId, ConnectionId),
        id: u64,
        partitions: Vec<u16>,
    ) {
        let Some(ledger) = self.open_ledger(site) else {
            return;
        };
        let completed = ledger.proposal.take_if(|proposal| {
            if proposal.id == id && proposal.asked.remove(&connection) {
                proposal.confirmed.extend(
                    partitions
                        .into_iter()
                        .filter(|partition| *partition < PARTITION_COUNT),
                );
            }
            proposal.confirmed.len() == usize::from(PARTITION_COUNT)
        });
        let Some(proposal) = completed else { return };
        self.counters.settlements += 1;
        self.append_settlement(site, &proposal.proposed);
    }

    pub(crate) fn append_settlement(&mut self, site: SiteId, settled: &Coverage) {
        let retained_from_ms = self.unix_ms + EXTRA_RETENTION_MS;
        let ranges: Vec<_> = settled.iter().collect();
        let entries = ranges.chunks(RANGES_PER_ENTRY).map(|ranges| {
            encode_versioned(&Settlement {
                retained_from_ms,
                settled: ranges.iter().cloned().collect(),
            })
        });
        self.append_entries(site, Stream::Settlement, entries);
    }
}
