//! Which partitions a delegate owns, and from which holders it takes their feeds.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Key, PARTITION_COUNT};
use hmesh_identity::SiteId;

use super::holder_choice::HolderChoice;
use super::proof_requests::ProofRequests;
use crate::context::Context;
use crate::encoding::compute_hash;
use crate::fleet::summaries::SummaryOwner;
use crate::placement::REPLICA_COUNT;
use crate::routing::{find_owners, is_delegate};
use crate::storage::IndexName;

/// An owner keeps a lost partition this long, plus the time in which its successor loads as many
/// records as it has loaded itself at [`SLOWEST_LOADED_RECORDS_PER_MS`].
const OVERLAP_MS: i64 = 8000;
const SLOWEST_LOADED_RECORDS_PER_MS: usize = 100;
/// After a revocation the shore sites reload this far apart, so that each partition keeps an owner.
const RELOAD_SPACING_MS: i64 = 20_000;

struct Partition {
    /// This node's rank among the owners.
    rank: usize,
    lost_ms: Option<i64>,
}

impl Partition {
    fn get_rank(&self) -> usize {
        self.lost_ms.map_or(self.rank, |_| REPLICA_COUNT)
    }
}

pub struct Owner {
    pub summaries: SummaryOwner,
    holders: BTreeMap<SiteId, HolderChoice>,
    partitions: BTreeMap<u16, Partition>,
    view_hash: u64,
    /// Whether a fact was retracted because it was revoked. A holder's record may retain it after all.
    has_retracted_revoked: bool,
    /// When the cache will be loaded again.
    reload_ms: Option<i64>,
}

impl Owner {
    fn new(context: &mut Context) -> Self {
        let index = context.logs.storage.open_index(IndexName::Ring);
        let mut summaries = SummaryOwner::new(context, index);
        let index = context.logs.storage.open_index(IndexName::Summaries);
        summaries.set_spill(context, index);
        Self {
            summaries,
            holders: BTreeMap::new(),
            partitions: BTreeMap::new(),
            view_hash: 0,
            has_retracted_revoked: false,
            reload_ms: None,
        }
    }

    pub fn iter_partitions(&self) -> impl Iterator<Item = u16> {
        self.partitions.keys().copied()
    }

    /// Returns this node's rank among the owners of `partition`; last while handing it off.
    pub fn get_rank(&self, partition: u16) -> Option<usize> {
        self.partitions.get(&partition).map(Partition::get_rank)
    }

    pub fn list_connected_sites(&self) -> Vec<SiteId> {
        (self.holders.iter())
            .filter_map(|(site, holder)| holder.connection.map(|_| *site))
            .collect()
    }

    /// Iterates over the links that carry a feed, each with the time at which that feed began.
    pub fn iter_feed_links(&self) -> impl Iterator<Item = (ConnectionId, i64)> {
        (self.holders.values()).filter_map(|holder| Some((holder.connection?, holder.chosen_ms)))
    }

    fn assign_partitions(&mut self, ranks: BTreeMap<u16, usize>, clock_ms: i64) {
        for state in self.partitions.values_mut() {
            state.lost_ms.get_or_insert(clock_ms);
        }
        let lost_ms = None;
        (self.partitions).extend(
            (ranks.into_iter()).map(|(partition, rank)| (partition, Partition { rank, lost_ms })),
        );
    }
}

/// The ring role of this node.
#[derive(Default)]
pub struct RingOwner {
    /// Set on a delegate, and while a former one hands off.
    owner: Option<Owner>,
    pub proof_requests: ProofRequests,
}

fn compute_ranks(context: &Context) -> BTreeMap<u16, usize> {
    let find_rank = |partition| {
        find_owners(context, partition).position(|(_, node)| node == Some(context.identity.node))
    };
    (0..PARTITION_COUNT)
        .filter_map(|partition| Some((partition, find_rank(partition)?)))
        .collect()
}

impl RingOwner {
    pub fn get_owner(&self) -> Option<&Owner> {
        self.owner.as_ref()
    }

    /// Returns the engine that has the facts of the watched keys.
    pub fn get_engine(&mut self) -> Option<&mut Engine> {
        Some(&mut self.get_summaries()?.engine)
    }

    pub fn get_summaries(&mut self) -> Option<&mut SummaryOwner> {
        Some(&mut self.owner.as_mut()?.summaries)
    }

    /// Whether this node is an owner whose summaries meet `predicate`.
    pub fn check_summaries(&self, predicate: impl FnOnce(&SummaryOwner) -> bool) -> bool {
        (self.owner.as_ref()).is_some_and(|owner| predicate(&owner.summaries))
    }

    pub fn get_feed_link(&self, site: SiteId) -> Option<ConnectionId> {
        self.owner.as_ref()?.holders.get(&site)?.connection
    }

    /// Whether the holder of `site` has received a backlog of evidence within the last `pause_ms`.
    pub fn is_feed_relaying_backlog(&self, context: &Context, site: SiteId, pause_ms: i64) -> bool {
        self.check_summaries(|summaries| {
            (summaries.get_backlog_ms(site)).is_some_and(|ms| context.clock_ms - ms < pause_ms)
        })
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        self.owner.as_ref()?.summaries.poll_timeout()
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        self.proof_requests.remove_link_state(connection);
        let Some(owner) = &mut self.owner else { return };
        owner.summaries.remove_link_state(connection);
        for holder in owner.holders.values_mut() {
            holder.connection.take_if(|used| *used == connection);
        }
    }

    /// Returns this node's rank among the owners of the partition of `key`.
    pub fn get_ring_rank(&self, key: &Key) -> Option<usize> {
        self.owner.as_ref()?.get_rank(key.get_partition())
    }

    pub fn handle_new_rules(&mut self, context: &mut Context) {
        (self.owner.iter_mut()).for_each(|owner| owner.summaries.reset_feeds(context));
    }

    pub fn record_revoked_fact(&mut self) {
        (self.owner.iter_mut()).for_each(|owner| owner.has_retracted_revoked = true);
    }

    /// Replaces the cache, in which a revoked copy or verdict may hide an episode. Proofs keep revoked
    /// facts out of verdicts meanwhile, so that can wait unless the cache is known to be wrong.
    pub fn handle_revocation(&mut self, context: &mut Context, voids_entries: bool) {
        let Some(owner) = &mut self.owner else { return };
        if voids_entries || owner.has_retracted_revoked {
            return self.reset_owner(context);
        }
        let sites = context.directory.live_shore_sites.iter();
        let rank = sites.filter(|site| **site <= context.identity.site).count() as i64;
        (owner.reload_ms).get_or_insert(context.clock_ms + rank * RELOAD_SPACING_MS);
    }

    /// Ends all feeds and deletes the ring's cache, including one that an earlier run left.
    pub fn reset_owner(&mut self, context: &mut Context) {
        let mut owner = self.owner.take().unwrap_or_else(|| Owner::new(context));
        owner.summaries.reset_feeds(context);
    }

    /// Does one slice of the owner's deferred work. Returns whether more remains.
    pub fn run_owner_work(&mut self, context: &mut Context) -> bool {
        let Some(owner) = &mut self.owner else {
            return false;
        };
        if (owner.reload_ms).is_some_and(|due_ms| due_ms <= context.clock_ms) {
            self.reset_owner(context);
            return false;
        }
        owner.summaries.run_slice(context)
    }

    pub fn reconcile_owner(&mut self, context: &mut Context) {
        self.proof_requests.reconcile_requests(context);
        if self.owner.is_none() && is_delegate(context) {
            self.owner = Some(Owner::new(context));
        }
        let Some(owner) = &mut self.owner else { return };
        let view_hash = compute_hash(&(
            &context.directory.hosting_sites,
            context.membership.view.get_delegates(),
        ));
        if std::mem::replace(&mut owner.view_hash, view_hash) != view_hash {
            owner.assign_partitions(compute_ranks(context), context.clock_ms);
        }
        let overlap_ms = OVERLAP_MS
            + (owner.summaries.count_loaded_records() / SLOWEST_LOADED_RECORDS_PER_MS) as i64;
        owner.partitions.retain(|_, state| {
            (state.lost_ms).is_none_or(|lost_ms| context.clock_ms - lost_ms < overlap_ms)
        });
        if owner.partitions.is_empty() && !is_delegate(context) {
            return self.reset_owner(context);
        }
        for site in context.directory.list_sites() {
            let degraded_ms = owner.summaries.get_degraded_ms(site);
            let backlog_ms = owner.summaries.get_backlog_ms(site);
            (owner.holders.entry(site).or_default()).review_holder(
                context,
                site,
                degraded_ms,
                backlog_ms,
            );
        }
        let ranks =
            (owner.partitions.iter()).map(|(partition, state)| (*partition, state.get_rank()));
        let links =
            (owner.holders.iter()).filter_map(|(site, holder)| Some((*site, holder.connection?)));
        owner.summaries.reconcile_feeds(context, ranks, links);
    }
}
