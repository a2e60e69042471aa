//! Which partitions a delegate owns, and how far back it has loaded each.

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_correlate::{Engine, Key, PARTITION_COUNT, RuleId};
use hmesh_identity::{NodeId, SiteId};

use super::feed::{Feed, Requester};
use super::floods::FloodedKeys;
use super::settlement::Confirmations;
use crate::api::ConnectionId;
use crate::encoding::compute_digest;
use crate::mesh::Mesh;
use crate::placement::{REPLICA_COUNT, rank_nodes, rank_replicas};
use crate::storage::IndexName;
use crate::wire::{FeedRequest, Message, Selector};

/// An owner keeps a lost partition this long, while its successor loads it.
const OVERLAP_MS: i64 = 8000;
/// A floor is set this much lower than required, plus a quarter of its age, so that a backlog that
/// arrives newest first causes few loads.
const FLOOR_SLACK_MS: i64 = 120_000;

struct Partition {
    /// Every fact that reaches this time has been requested.
    floor_ms: i64,
    /// This node's rank among the owners.
    rank: usize,
    acquired_ms: i64,
    lost_ms: Option<i64>,
}

pub struct Owner {
    pub engine: Engine,
    pub(super) feeds: BTreeMap<SiteId, Feed>,
    pub(super) confirmations: Confirmations,
    pub(super) flooded_keys: FloodedKeys,
    partitions: BTreeMap<u16, Partition>,
    horizons_ms: Vec<(RuleId, i64)>,
    view_digest: u64,
}

impl Owner {
    pub fn iter_partitions(&self) -> impl Iterator<Item = u16> {
        self.partitions.keys().copied()
    }

    /// Returns this node's rank among the owners of `partition`; last while handing it off.
    pub fn get_rank(&self, partition: u16) -> Option<usize> {
        self.partitions
            .get(&partition)
            .map(|state| state.lost_ms.map_or(state.rank, |_| REPLICA_COUNT))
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

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        for feed in self.feeds.values_mut() {
            feed.connection.take_if(|used| *used == connection);
        }
    }

    /// Drops cached facts before `time_ms`, and raises the floors so that they are loaded again
    /// if late evidence needs them.
    pub fn expire_facts(&mut self, time_ms: i64, longest_horizon_ms: i64) {
        self.engine.expire(time_ms);
        for state in self.partitions.values_mut() {
            state.floor_ms = state.floor_ms.max(time_ms + longest_horizon_ms);
        }
    }

    fn build_selector(&self, partitions: Vec<u16>, reach_ms: Range<i64>) -> Selector {
        Selector {
            partitions,
            horizons_ms: self.horizons_ms.clone(),
            reach_ms,
        }
    }

    fn build_live_selector(&self) -> Selector {
        let floor_ms = self
            .partitions
            .values()
            .map(|state| state.floor_ms)
            .min()
            .unwrap_or(i64::MAX);
        self.build_selector(self.iter_partitions().collect(), floor_ms..i64::MAX)
    }

    fn group_by_floor(&self, above_ms: i64) -> BTreeMap<i64, Vec<u16>> {
        let mut groups = BTreeMap::<i64, Vec<u16>>::new();
        for (partition, state) in self
            .partitions
            .iter()
            .filter(|(_, state)| state.floor_ms > above_ms)
        {
            groups.entry(state.floor_ms).or_default().push(*partition);
        }
        groups
    }

    fn build_full_loads(&self) -> Vec<Selector> {
        let groups = self.group_by_floor(i64::MIN).into_iter().rev();
        groups
            .map(|(floor_ms, partitions)| self.build_selector(partitions, floor_ms..i64::MAX))
            .collect()
    }

    /// Lowers the floors above `required_ms` to `floor_ms`, and returns the loads that this needs.
    fn lower_floors(&mut self, required_ms: i64, floor_ms: i64) -> Vec<Selector> {
        let groups = self.group_by_floor(required_ms);
        for state in self
            .partitions
            .values_mut()
            .filter(|state| state.floor_ms > required_ms)
        {
            state.floor_ms = floor_ms;
        }
        groups
            .into_iter()
            .rev()
            .map(|(former_ms, partitions)| self.build_selector(partitions, floor_ms..former_ms))
            .collect()
    }

    fn assign_partitions(&mut self, ranks: &BTreeMap<u16, usize>, clock_ms: i64) {
        for (partition, state) in &mut self.partitions {
            state.lost_ms =
                (!ranks.contains_key(partition)).then(|| state.lost_ms.unwrap_or(clock_ms));
        }
        for (&partition, &rank) in ranks {
            let acquired = Partition {
                floor_ms: i64::MAX,
                rank,
                acquired_ms: clock_ms,
                lost_ms: None,
            };
            self.partitions.entry(partition).or_insert(acquired).rank = rank;
        }
    }
}

impl Mesh {
    /// Iterates over the owners of `partition` in rank order: each one's site, and the node if
    /// that is this node's site.
    pub(crate) fn find_owners(
        &self,
        partition: u16,
    ) -> impl Iterator<Item = (SiteId, Option<NodeId>)> {
        rank_replicas(partition.into(), &self.live_shore_sites)
            .take(REPLICA_COUNT)
            .map(move |(site, rank)| {
                let delegates = if self.is_own_site(site) {
                    self.membership.view.get_delegates()
                } else {
                    &[]
                };
                (
                    site,
                    rank_nodes(partition.into(), delegates.iter().copied())
                        .get(rank)
                        .copied(),
                )
            })
    }

    /// Returns this node's rank among the owners of the partition of `key`.
    pub(crate) fn get_ring_rank(&self, key: &Key) -> Option<usize> {
        self.owner.as_ref()?.get_rank(key.get_partition())
    }

    fn compute_ranks(&self) -> BTreeMap<u16, usize> {
        let find_rank = |partition| {
            self.find_owners(partition)
                .position(|(_, node)| node == Some(self.identity.node))
        };
        (0..PARTITION_COUNT)
            .filter_map(|partition| Some((partition, find_rank(partition)?)))
            .collect()
    }

    fn create_owner(&mut self) -> Owner {
        let mut engine = Engine::new(
            self.rules.clone(),
            self.logs.storage.open_index(IndexName::Ring),
        );
        engine.clear();
        let mut horizons_ms: Vec<_> = self
            .rules
            .rules()
            .iter()
            .map(|rule| (rule.id(), rule.horizon_ms()))
            .collect();
        horizons_ms.sort();
        Owner {
            engine,
            feeds: BTreeMap::new(),
            confirmations: BTreeMap::new(),
            flooded_keys: FloodedKeys::default(),
            partitions: BTreeMap::new(),
            horizons_ms,
            view_digest: 0,
        }
    }

    /// Ends all feeds and deletes the ring's cache, including one that an earlier run left.
    pub(crate) fn reset_owner(&mut self) {
        let mut owner = self.owner.take().unwrap_or_else(|| self.create_owner());
        owner.engine.clear();
        for (site, feed) in owner.feeds {
            if let Some(connection) = feed.connection {
                self.links.send(
                    connection,
                    Message::FeedRequest(site, FeedRequest::Unsubscribe),
                );
            }
        }
    }

    /// Does one slice of the ring engine's deferred work. Returns whether more remains.
    pub(crate) fn run_owner_work(&mut self) -> bool {
        let Some(owner) = &mut self.owner else {
            return false;
        };
        if owner.engine.is_damaged() {
            self.reset_owner();
            return false;
        }
        owner.engine.has_work() && {
            owner.engine.run_work();
            owner.engine.has_work()
        }
    }

    pub(crate) fn reconcile_owner(&mut self) {
        let Some(mut owner) = self
            .owner
            .take()
            .or_else(|| self.is_delegate().then(|| self.create_owner()))
        else {
            return;
        };
        let view_digest =
            compute_digest(&(&self.live_shore_sites, self.membership.view.get_delegates()));
        if std::mem::replace(&mut owner.view_digest, view_digest) != view_digest {
            owner.assign_partitions(&self.compute_ranks(), self.clock_ms);
        }
        let partition_count = owner.partitions.len();
        owner.partitions.retain(|_, state| {
            state
                .lost_ms
                .is_none_or(|lost_ms| self.clock_ms - lost_ms < OVERLAP_MS)
        });

        let reported = owner
            .feeds
            .values()
            .filter_map(|feed| feed.oldest_unsettled_ms);
        let proposed = owner
            .confirmations
            .values()
            .map(|confirmation| confirmation.oldest_ms);
        let retained_ms = self.unix_ms - self.config.get_retention_ms() - FLOOR_SLACK_MS;
        let required_ms = reported
            .chain(proposed)
            .fold(self.unix_ms, i64::min)
            .max(retained_ms);
        let loads = owner.lower_floors(
            required_ms,
            required_ms - FLOOR_SLACK_MS - (self.unix_ms - required_ms) / 4,
        );
        let is_selector_changed = !loads.is_empty() || owner.partitions.len() != partition_count;
        let live = owner.build_live_selector();

        for site in self.directory.list_sites() {
            let connection = self.choose_server(site, owner.feeds.entry(site).or_default());
            let has_new_server =
                owner.feeds.get(&site).and_then(|feed| feed.connection) != connection;
            let full_loads = has_new_server.then(|| owner.build_full_loads());
            let feed = owner.feeds.entry(site).or_default();
            let mut requester = Requester {
                site,
                links: &mut self.links,
                last_id: &mut self.last_id,
            };
            if let Some(full_loads) = full_loads {
                feed.change_server(&mut requester, connection, &live, loads.clone(), full_loads);
            } else if is_selector_changed {
                feed.change_selector(&mut requester, &live, loads.clone());
            }
            feed.advance_checkpoints(&mut requester);
        }
        let is_finished = owner.partitions.is_empty() && !self.is_delegate();
        self.owner = Some(owner);
        if is_finished {
            self.reset_owner();
        }
        self.reconcile_floods();
    }
}
