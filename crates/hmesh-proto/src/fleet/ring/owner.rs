//! Which partitions a delegate owns, and how far back it has loaded each.

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Key, PARTITION_COUNT};
use hmesh_identity::SiteId;

use super::feed::{Feed, FeedSender, choose_server};
use super::loading::Loading;
use super::settlement::{Confirmation, Confirmations};
use crate::context::Context;
use crate::encoding::compute_hash;
use crate::fleet::summaries::SummaryOwner;
use crate::placement::REPLICA_COUNT;
use crate::routing::{find_owners, is_delegate};
use crate::storage::IndexName;
use crate::wire::{FeedRequest, Message, SelectedRule, Selector};

/// An owner keeps a lost partition this long, plus the time in which its successor loads as much
/// as it holds itself at [`SLOWEST_LOAD_BYTES_PER_MS`].
const OVERLAP_MS: i64 = 8000;
/// About 250,000 facts a second.
const SLOWEST_LOAD_BYTES_PER_MS: u64 = 4000;
/// After a revocation the shore sites reload this far apart, so that each partition keeps an owner.
const RELOAD_SPACING_MS: i64 = 20_000;

pub(super) struct Partition {
    /// Every fact that reaches this time has been requested.
    pub(super) low_watermark_ms: i64,
    /// This node's rank among the owners.
    rank: usize,
    acquired_ms: i64,
    lost_ms: Option<i64>,
}

impl Partition {
    fn get_rank(&self) -> usize {
        self.lost_ms.map_or(self.rank, |_| REPLICA_COUNT)
    }
}

pub struct Owner {
    pub engine: Engine,
    /// Set in shadow mode.
    pub(super) summaries: Option<SummaryOwner>,
    pub(super) feeds: BTreeMap<SiteId, Feed>,
    pub(super) confirmations: Confirmations,
    pub(super) partitions: BTreeMap<u16, Partition>,
    pub(super) loading: Loading,
    pub(super) rules: Vec<SelectedRule>,
    view_hash: u64,
    /// Whether a fact was retracted because it was revoked. A holder's record may retain it after all.
    has_retracted_revoked: bool,
    /// When the cache will be loaded again. Nothing is confirmed until then.
    pub(super) reload_ms: Option<i64>,
}

impl Owner {
    pub fn iter_partitions(&self) -> impl Iterator<Item = u16> {
        self.partitions.keys().copied()
    }

    /// Returns this node's rank among the owners of `partition`; last while handing it off.
    pub fn get_rank(&self, partition: u16) -> Option<usize> {
        self.partitions.get(&partition).map(Partition::get_rank)
    }

    pub fn get_acquired_ms(&self, partition: u16) -> Option<i64> {
        self.partitions
            .get(&partition)
            .map(|state| state.acquired_ms)
    }

    pub(super) fn has_owned_since(&self, partition: u16, time_ms: i64) -> bool {
        self.get_acquired_ms(partition)
            .is_some_and(|acquired_ms| acquired_ms <= time_ms)
    }

    pub fn list_connected_sites(&self) -> Vec<SiteId> {
        self.feeds
            .iter()
            .filter(|(_, feed)| feed.connection.is_some())
            .map(|(site, _)| *site)
            .collect()
    }

    /// Iterates over the links that carry a feed, each with the time at which that feed began.
    pub fn iter_feed_links(&self) -> impl Iterator<Item = (ConnectionId, i64)> {
        self.feeds
            .values()
            .filter_map(|feed| Some((feed.connection?, feed.subscribed_ms)))
    }

    pub(super) fn build_selector(&self, partitions: Vec<u16>, reach_ms: Range<i64>) -> Selector {
        Selector {
            partitions,
            rules: self.rules.clone(),
            reach_ms,
        }
    }

    fn build_live_selector(&self) -> Selector {
        let low_watermark_ms = self
            .partitions
            .values()
            .map(|state| state.low_watermark_ms)
            .min()
            .unwrap_or(i64::MAX);
        self.build_selector(self.iter_partitions().collect(), low_watermark_ms..i64::MAX)
    }

    pub(super) fn group_by_low_watermark(&self, above_ms: i64) -> BTreeMap<i64, Vec<u16>> {
        let mut groups = BTreeMap::<i64, Vec<u16>>::new();
        for (partition, state) in self
            .partitions
            .iter()
            .filter(|(_, state)| state.low_watermark_ms > above_ms)
        {
            groups
                .entry(state.low_watermark_ms)
                .or_default()
                .push(*partition);
        }
        groups
    }

    fn build_full_loads(&self) -> Vec<Selector> {
        let groups = self.group_by_low_watermark(i64::MIN).into_iter().rev();
        groups
            .map(|(low_watermark_ms, partitions)| {
                self.build_selector(partitions, low_watermark_ms..i64::MAX)
            })
            .collect()
    }

    fn assign_partitions(&mut self, ranks: &BTreeMap<u16, usize>, clock_ms: i64) {
        for (partition, state) in &mut self.partitions {
            state.lost_ms =
                (!ranks.contains_key(partition)).then(|| state.lost_ms.unwrap_or(clock_ms));
        }
        for (&partition, &rank) in ranks {
            let acquired = Partition {
                low_watermark_ms: i64::MAX,
                rank,
                acquired_ms: clock_ms,
                lost_ms: None,
            };
            self.partitions.entry(partition).or_insert(acquired).rank = rank;
        }
    }
}

/// The ring role of this node.
#[derive(Default)]
pub struct RingOwner {
    /// Set on a delegate, and while a former one hands off.
    pub(super) owner: Option<Owner>,
}

fn compute_ranks(context: &Context) -> BTreeMap<u16, usize> {
    let find_rank = |partition| {
        find_owners(context, partition).position(|(_, node)| node == Some(context.identity.node))
    };
    (0..PARTITION_COUNT)
        .filter_map(|partition| Some((partition, find_rank(partition)?)))
        .collect()
}

fn select_rules(context: &Context) -> Vec<SelectedRule> {
    let mut rules = Vec::from_iter(context.rules.rules().iter().map(|rule| SelectedRule {
        id: rule.id(),
        derivation_id: rule.derivation_id(),
        horizon_ms: rule.horizon_ms(),
    }));
    rules.sort_by_key(|rule| rule.id);
    rules
}

fn create_owner(context: &mut Context) -> Owner {
    let mut engine = Engine::new(
        context.rules.clone(),
        context.logs.storage.open_index(IndexName::Ring),
    );
    engine.clear();
    Owner {
        engine,
        summaries: (context.config.summary_shadow).map(|_| SummaryOwner::new(context)),
        feeds: BTreeMap::new(),
        confirmations: BTreeMap::new(),
        partitions: BTreeMap::new(),
        rules: select_rules(context),
        loading: Loading::default(),
        view_hash: 0,
        has_retracted_revoked: false,
        reload_ms: None,
    }
}

impl RingOwner {
    pub fn get_owner(&self) -> Option<&Owner> {
        self.owner.as_ref()
    }

    pub fn get_engine(&mut self) -> Option<&mut Engine> {
        Some(&mut self.owner.as_mut()?.engine)
    }

    pub fn get_summaries(&mut self) -> Option<&mut SummaryOwner> {
        self.owner.as_mut()?.summaries.as_mut()
    }

    pub fn find_shadow_violation(&self) -> Option<&'static str> {
        self.owner.as_ref()?.summaries.as_ref()?.get_violation()
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        self.owner.as_ref()?.summaries.as_ref()?.poll_timeout()
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        for feed in self
            .owner
            .iter_mut()
            .flat_map(|owner| owner.feeds.values_mut())
        {
            feed.connection.take_if(|used| *used == connection);
        }
    }

    pub fn expire_facts(&mut self, expiry_ms: i64) {
        (self.owner.iter_mut()).for_each(|owner| owner.expire_facts(expiry_ms));
    }

    /// Returns this node's rank among the owners of the partition of `key`.
    pub fn get_ring_rank(&self, key: &Key) -> Option<usize> {
        self.owner.as_ref()?.get_rank(key.get_partition())
    }

    /// Evaluates the loaded facts under the new pack, and loads those of the rules that select others.
    pub fn handle_new_rules(&mut self, context: &mut Context) {
        let Some(owner) = &mut self.owner else { return };
        owner.engine.set_rules(context.rules.clone());
        owner.confirmations.clear();
        (owner.summaries.iter_mut()).for_each(|summaries| summaries.reset_feeds(context));
        let former_rules = std::mem::replace(&mut owner.rules, select_rules(context));
        if owner.rules == former_rules {
            return;
        }
        let new_rules = (owner.rules.iter()).filter(|rule| !former_rules.contains(rule));
        if let Some(horizon_ms) = new_rules.map(|rule| rule.horizon_ms).max() {
            owner.drop_settled_periods(context, context.unix_ms - horizon_ms);
        }
        let (live, full_loads) = (owner.build_live_selector(), owner.build_full_loads());
        let new_loads = Vec::from_iter(
            (full_loads.iter().cloned())
                .filter_map(|mut load| load.split_off_rules(|rule| !former_rules.contains(rule))),
        );
        for (&site, feed) in &mut owner.feeds {
            let mut requester = FeedSender {
                site,
                links: &mut context.links,
                last_id: &mut context.last_id,
            };
            feed.change_rules(&mut requester, &live, new_loads.clone(), full_loads.clone());
        }
    }

    pub fn record_revoked_fact(&mut self) {
        (self.owner.iter_mut()).for_each(|owner| owner.has_retracted_revoked = true);
    }

    /// Replaces the cache, because a feed may have omitted facts that are retained now. Proofs keep
    /// revoked facts out of verdicts meanwhile, so that can wait unless the cache is known to be wrong.
    pub fn handle_revocation(&mut self, context: &mut Context, voids_entries: bool) {
        let Some(owner) = &mut self.owner else { return };
        if voids_entries || owner.has_retracted_revoked {
            return self.reset_owner(context);
        }
        let sites = context.directory.live_shore_sites.iter();
        let rank = sites.filter(|site| **site <= context.identity.site).count() as i64;
        owner.confirmations.clear();
        (owner.reload_ms).get_or_insert(context.clock_ms + rank * RELOAD_SPACING_MS);
    }

    /// Ends all feeds and deletes the ring's cache, including one that an earlier run left.
    pub fn reset_owner(&mut self, context: &mut Context) {
        let mut owner = self.owner.take().unwrap_or_else(|| create_owner(context));
        owner.engine.clear();
        (owner.summaries.iter_mut()).for_each(|summaries| summaries.reset_feeds(context));
        for (site, feed) in owner.feeds {
            if let Some(connection) = feed.connection {
                context.links.send(
                    connection,
                    Message::FeedRequest(site, FeedRequest::Unsubscribe),
                );
            }
        }
    }

    /// Does one slice of the ring engine's deferred work. Returns whether more remains.
    pub fn run_owner_work(&mut self, context: &mut Context) -> bool {
        let Some(owner) = &mut self.owner else {
            return false;
        };
        if owner.engine.is_damaged()
            || owner
                .reload_ms
                .is_some_and(|due_ms| due_ms <= context.clock_ms)
        {
            self.reset_owner(context);
            return false;
        }
        if owner.engine.has_work() {
            owner.engine.run_work();
        }
        (owner.summaries.as_mut()).is_some_and(|summaries| summaries.run_slice(context))
            || owner.engine.has_work()
    }

    pub fn reconcile_owner(&mut self, context: &mut Context) {
        let Some(mut owner) = self
            .owner
            .take()
            .or_else(|| is_delegate(context).then(|| create_owner(context)))
        else {
            return;
        };
        let view_hash = compute_hash(&(
            &context.directory.hosting_sites,
            context.membership.view.get_delegates(),
        ));
        if std::mem::replace(&mut owner.view_hash, view_hash) != view_hash {
            owner.assign_partitions(&compute_ranks(context), context.clock_ms);
        }
        let partition_count = owner.partitions.len();
        let overlap_ms =
            OVERLAP_MS + (owner.engine.get_disk_bytes() / SLOWEST_LOAD_BYTES_PER_MS) as i64;
        owner.partitions.retain(|_, state| {
            state
                .lost_ms
                .is_none_or(|lost_ms| context.clock_ms - lost_ms < overlap_ms)
        });

        let loads = owner.plan_loads(context);
        let is_selector_changed = !loads.is_empty() || owner.partitions.len() != partition_count;
        let live = owner.build_live_selector();
        let is_for_settlement = (owner.confirmations.values()).any(Confirmation::is_synchronizing);

        for site in context.directory.list_sites() {
            let connection = choose_server(context, site, owner.feeds.entry(site).or_default());
            let has_new_server =
                owner.feeds.get(&site).and_then(|feed| feed.connection) != connection;
            let full_loads = has_new_server.then(|| owner.build_full_loads());
            let feed = owner.feeds.entry(site).or_default();
            let mut requester = FeedSender {
                site,
                links: &mut context.links,
                last_id: &mut context.last_id,
            };
            if let Some(full_loads) = full_loads {
                feed.change_server(&mut requester, connection, &live, loads.clone(), full_loads);
            } else if is_selector_changed {
                feed.change_selector(&mut requester, &live, loads.clone());
            }
            feed.advance_checkpoints(&mut requester, is_for_settlement);
        }
        if let Some(summaries) = &mut owner.summaries {
            let ranks =
                (owner.partitions.iter()).map(|(partition, state)| (*partition, state.get_rank()));
            let links =
                (owner.feeds.iter()).filter_map(|(site, feed)| Some((*site, feed.connection?)));
            summaries.reconcile_feeds(context, ranks, links);
        }
        let is_finished = owner.partitions.is_empty() && !is_delegate(context);
        self.owner = Some(owner);
        if is_finished {
            self.reset_owner(context);
        }
    }
}
