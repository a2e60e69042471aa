//! The summaries of the sites that this node holds, and the feeds that follow them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{
    CounterId, Episode, Fact, PARTITION_BITS, PARTITION_COUNT, SummaryPlan, SummaryUpdate,
    split_postings,
};
use hmesh_identity::SiteId;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::get_first_retained_day;
use super::held::{ExportCursor, HeldSummaries};
use super::served_feed::{ServedFeed, has_window};
use crate::context::Context;
use crate::detect::replicas::{Replicas, may_hold_site};
use crate::fleet::directory::is_shore_node;
use crate::link::{Links, SiteStatusCursor, SubscriptionKey, Urgency};
use crate::log::{Coverage, LogId, Stream};
use crate::routing::get_own_servers;
use crate::site::replication::send_partial_expiry;
use crate::timing::BACKLOG_PAUSE_MS;
use crate::wire::{KeySelector, Priority, SummaryReply, SummaryRequest};

/// About 200 MB. An owner of the built-in pack has a few thousand.
const MAX_WATCHES: usize = 1 << 20;

struct ServedSite {
    held: HeldSummaries,
    feeds: BTreeMap<ConnectionId, Box<ServedFeed>>,
    /// A cache of the feeds of each partition. A server has hundreds of feeds of one site.
    subscribers: FxHashMap<u16, SmallVec<[ConnectionId; 2]>>,
    /// Includes the hash of the entity of every watch, so that other facts need no visit to their feeds.
    watched_entities: FxHashSet<u64>,
    /// At this size, the entities of ended watches are removed from `watched_entities`.
    max_watched_entities: usize,
}

impl ServedSite {
    /// Must precede the start of each watch.
    fn add_watched_entity(&mut self, entity_hash: u64) {
        if self.watched_entities.len() >= self.max_watched_entities {
            let watches = (self.feeds.values()).flat_map(|feed| feed.keys.iter_watches());
            let hashes = Vec::from_iter(watches.map(|(_, watch)| watch.key.get_entity_hash()));
            self.watched_entities = hashes.iter().copied().collect();
            // The visits to the feeds and their watches are paid for by the insertions until the next.
            self.max_watched_entities =
                self.watched_entities.len() + hashes.len() / 4 + self.feeds.len();
        }
        self.watched_entities.insert(entity_hash);
    }

    /// Calls `visit` with the feeds of `partition`, and schedules a flush of those for which it returns true.
    fn visit_subscribers(
        &mut self,
        context: &mut Context,
        partition: u16,
        urgency: Urgency,
        mut visit: impl FnMut(&mut Context, &mut ServedFeed) -> bool,
    ) {
        let connections = self.subscribers.entry(partition).or_insert_with(|| {
            let feeds = (self.feeds.iter()).filter(|(_, feed)| feed.has_partition(partition));
            feeds.map(|(connection, _)| *connection).collect()
        });
        for connection in connections {
            if (self.feeds.get_mut(connection)).is_some_and(|feed| visit(context, feed)) {
                context.links.schedule_flush(*connection, urgency);
            }
        }
    }

    fn queue_updates(
        &mut self,
        context: &mut Context,
        updates: &mut Vec<SummaryUpdate>,
        priority: Priority,
        urgency: Urgency,
    ) {
        if !self.feeds.is_empty() {
            for updates in updates.chunk_by(|left, right| left.partition == right.partition) {
                self.visit_subscribers(context, updates[0].partition, urgency, |_, feed| {
                    (updates.iter()).for_each(|update| feed.queue_update(update.clone(), priority));
                    true
                });
            }
        }
        updates.clear();
    }
}

/// Whether owners may take the feed of its own site from this node.
fn serves_own_site(context: &Context) -> bool {
    is_shore_node(&context.identity)
        && context.membership.is_ready()
        && (context.membership.is_archive()
            || context.membership.is_substitute()
            || context.logs.has_history_from(i64::MIN)
            || get_own_servers(context).contains(&context.identity.node))
}

#[derive(Default)]
pub struct SummaryServer {
    /// Compiled at its first use under each pack.
    plan: Option<Arc<SummaryPlan>>,
    sites: BTreeMap<SiteId, ServedSite>,
    /// Includes every feed that has work.
    busy_feeds: BTreeSet<SubscriptionKey>,
    last_feed: Option<SubscriptionKey>,
    /// When a snapshot last advanced.
    snapshot_ms: Option<i64>,
    /// The first retained day at the last reconciliation.
    first_day: i32,
    /// A buffer that is empty between calls.
    updates: Vec<SummaryUpdate>,
}

impl SummaryServer {
    pub fn get_plan(&mut self, context: &Context) -> Arc<SummaryPlan> {
        let compile_plan = || Arc::new(SummaryPlan::new(context.rules.clone()));
        self.plan.get_or_insert_with(compile_plan).clone()
    }

    fn open_site(&mut self, context: &mut Context, site: SiteId) -> &mut ServedSite {
        let plan = self.get_plan(context);
        self.sites.entry(site).or_insert_with(|| ServedSite {
            held: HeldSummaries::open(context, site, &plan),
            feeds: BTreeMap::new(),
            subscribers: FxHashMap::default(),
            watched_entities: FxHashSet::default(),
            max_watched_entities: 0,
        })
    }

    /// Whether [`Self::feed_facts`] must get the facts of every new entry of `site`.
    pub fn has_site(&self, site: SiteId) -> bool {
        self.sites.contains_key(&site)
    }

    #[cfg(test)]
    pub fn get_table(&self, site: SiteId) -> &hmesh_correlate::SiteTable {
        &self.sites[&site].held.table
    }

    pub fn has_feeds(&self) -> bool {
        self.iter_feeds().next().is_some()
    }

    pub fn iter_feeds(&self) -> impl Iterator<Item = SubscriptionKey> {
        (self.sites.keys()).flat_map(|site| self.iter_site_feeds(*site))
    }

    pub fn iter_site_feeds(&self, site: SiteId) -> impl Iterator<Item = SubscriptionKey> {
        (self.sites.get(&site).into_iter())
            .flat_map(move |served| served.feeds.keys().map(move |link| (site, *link)))
    }

    pub fn iter_served_feeds(
        &self,
        site: SiteId,
    ) -> impl Iterator<Item = (ConnectionId, &ServedFeed)> {
        let feeds = self
            .sites
            .get(&site)
            .into_iter()
            .flat_map(|served| &served.feeds);
        feeds.map(|(connection, feed)| (*connection, &**feed))
    }

    /// Sends `facts` of watched keys that this node does not hold.
    pub fn send_facts(
        &mut self,
        links: &mut Links,
        key: SubscriptionKey,
        priority: Priority,
        facts: &[Fact],
    ) {
        if let Some(feed) =
            (self.sites.get_mut(&key.0)).and_then(|served| served.feeds.get_mut(&key.1))
        {
            let reply = feed.keys.build_reply(priority, facts, None);
            feed.send_reply(links, reply);
        }
    }

    /// Keeps the summaries of this node's site from now on.
    pub fn open_own_site(&mut self, context: &mut Context) {
        self.open_site(context, context.identity.site);
    }

    /// Returns some records of this node's site from `day` and `cursor` on, which move to ever older days.
    /// Returns `None` while the summaries are incomplete.
    pub fn export_own_records(
        &mut self,
        context: &mut Context,
        (day, cursor): &mut (i32, ExportCursor),
    ) -> Option<Vec<Vec<u8>>> {
        const BATCHES_PER_CALL: usize = 4;
        let counters = self.get_plan(context).list_counters();
        let held = &mut self.open_site(context, context.identity.site).held;
        let counter_map = (!held.is_replaying()).then(|| held.table.map_counters(&counters))?;
        let (partitions, mut batches) = (Vec::from_iter(0..PARTITION_COUNT), Vec::new());
        while batches.len() < BATCHES_PER_CALL {
            if !held.export_slice(
                context,
                (*day, &partitions, cursor),
                &counter_map,
                &mut batches,
            ) {
                *day = held.table.find_day_before(*day).unwrap_or(i32::MIN);
                *cursor = ExportCursor::default();
                break;
            }
        }
        Some(batches)
    }

    pub fn iter_status_cursors(
        &mut self,
        site: SiteId,
    ) -> impl Iterator<Item = (ConnectionId, &mut SiteStatusCursor)> {
        (self.sites.get_mut(&site).into_iter())
            .flat_map(|served| &mut served.feeds)
            .map(|(connection, feed)| (*connection, &mut feed.site_status))
    }

    /// Whether stored records are being sent. A feed whose owner has stopped reading does not count.
    pub fn is_sending_snapshot(&self, clock_ms: i64) -> bool {
        self.snapshot_ms
            .is_some_and(|ms| clock_ms - ms < BACKLOG_PAUSE_MS)
            && (self.busy_feeds.iter())
                .filter_map(|(site, connection)| self.sites.get(site)?.feeds.get(connection))
                .any(|feed| feed.has_snapshot())
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        for served in self.sites.values_mut() {
            served.feeds.remove(&connection);
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
        request: SummaryRequest,
    ) {
        let (site, connection) = key;
        if let SummaryRequest::Subscribe {
            feed,
            partitions,
            counters,
        } = request
        {
            return self.handle_subscription(context, replicas, key, feed, (partitions, counters));
        }
        let Some(served) = self.sites.get_mut(&site) else {
            return;
        };
        if let SummaryRequest::Watch { selector, .. } = &request {
            served.add_watched_entity(selector.key.get_entity_hash());
        }
        let ServedSite { held, feeds, .. } = served;
        let Some(feed) = feeds.get_mut(&connection) else {
            return;
        };
        match request {
            SummaryRequest::Watch { id, selector } => {
                if !selector.has_valid_times() {
                    return context.reject_link(connection, "feed_refused");
                }
                feed.keys.add_watch(id, selector);
            }
            SummaryRequest::RequestPage { id } => feed.keys.request_page(id),
            SummaryRequest::Unwatch { id } => return feed.keys.remove_watch(id),
            SummaryRequest::Suspend { id } => {
                if let Some(KeySelector { key, times_ms, .. }) = feed.keys.suspend_watch(id) {
                    held.table.publish_all_events(&key.entity, &times_ms);
                }
            }
            SummaryRequest::RequestVerdicts {
                id,
                episode,
                priority,
            } => feed.keys.request_verdicts(id, episode, priority),
            SummaryRequest::Subscribe { .. } | SummaryRequest::Unsubscribe => {
                return drop(feeds.remove(&connection));
            }
        }
        if feed.keys.count_requests() > MAX_WATCHES {
            return context.reject_link(connection, "feed_refused");
        }
        feed.answer_request(context, replicas);
        self.busy_feeds.extend(feed.has_work().then_some(key));
    }

    fn handle_subscription(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
        id: u64,
        (partitions, counters): (Vec<u16>, Vec<CounterId>),
    ) {
        let (site, connection) = key;
        if !(partitions.is_sorted_by(|left, right| left < right)
            && partitions.last() < Some(&PARTITION_COUNT)
            && may_hold_site(context, site))
        {
            return context.reject_link(connection, "feed_refused");
        }
        replicas.open_replica(context, site);
        let served = self.open_site(context, site);
        served.subscribers.clear();
        let continued = (served.feeds.remove(&connection)).filter(|feed| feed.id == id);
        let mut feed = continued.unwrap_or_else(|| {
            send_partial_expiry(context, key, &Coverage::default());
            Box::new(ServedFeed::new(key, id, counters, &served.held))
        });
        feed.keys.review_history(&context.logs);
        feed.set_partitions(partitions);
        feed.report_state(context, replicas, &served.held);
        served.feeds.insert(connection, feed);
        self.busy_feeds.insert(key);
        context.request_reconciliation();
    }

    /// Counts the `facts` of new entries of `log`, and queues them and the changes for their owners.
    pub fn feed_facts(
        &mut self,
        context: &mut Context,
        log: LogId,
        facts: &[Fact],
        priority: Priority,
        urgency: Urgency,
    ) {
        let Some(served) = self.sites.get_mut(&log.site).filter(|_| !facts.is_empty()) else {
            return;
        };
        let is_backlog = (log.stream, priority) == (Stream::Evidence, Priority::Backlog);
        let priority = match log.stream {
            Stream::Flood => Priority::Backlog,
            _ => priority,
        };
        served.held.add_facts(facts, &mut self.updates);
        served.queue_updates(context, &mut self.updates, priority, urgency);
        let has_feeds = !served.feeds.is_empty();
        for (entity_hash, posting) in split_postings(facts).take_while(|_| has_feeds) {
            if !is_backlog && !served.watched_entities.contains(&entity_hash) {
                continue;
            }
            let partition = (entity_hash >> (u64::BITS - PARTITION_BITS)) as u16;
            served.visit_subscribers(context, partition, urgency, |context, feed| {
                if is_backlog {
                    feed.report_backlog(&mut context.links);
                }
                let feed_fact = |fact: &&Fact| feed.keys.feed_fact(context, fact, priority);
                posting.iter().filter(feed_fact).count() > 0
            });
        }
        self.enforce_memory_limit(context);
    }

    /// Seals records of the largest site while the open records of all sites exceed their limit.
    fn enforce_memory_limit(&mut self, context: &mut Context) {
        let max_bytes = context.config.get_summary_memory_bytes() / 2;
        let get_bytes = |served: &ServedSite| served.held.table.get_heap_bytes();
        while self.sites.values().map(get_bytes).sum::<usize>() > max_bytes
            && let Some(served) = self
                .sites
                .values_mut()
                .max_by_key(|served| get_bytes(served))
        {
            served.held.free_memory(context);
        }
    }

    /// Sends a new verdict of `site` to the owners of its `episode`, so that they need not decide. A link
    /// without room gets only the claim.
    pub fn feed_verdict(
        &self,
        links: &mut Links,
        (site, episode): (SiteId, &Episode),
        verdict: &[u8],
        priority: Priority,
    ) {
        let feeds = self
            .sites
            .get(&site)
            .into_iter()
            .flat_map(|served| &served.feeds);
        let partition = episode.key.get_partition();
        for (connection, feed) in feeds.filter(|(_, feed)| feed.has_partition(partition)) {
            let reply = match has_window(links, *connection, priority) {
                true => SummaryReply::Verdict(priority, verdict.to_vec().into()),
                false => {
                    SummaryReply::Decided(Vec::from_iter(episode.get_id().first_chunk().copied()))
                }
            };
            feed.send_reply(links, reply);
        }
    }

    pub fn handle_new_rules(&mut self, context: &Context) {
        self.plan = None;
        let Some(plan) = (!self.sites.is_empty()).then(|| self.get_plan(context)) else {
            return;
        };
        for served in self.sites.values_mut() {
            served.held.set_plan(context, &plan);
            (served.feeds.values_mut())
                .for_each(|feed| feed.handle_new_rules(context, &served.held));
        }
        self.busy_feeds = self.iter_feeds().collect();
    }

    pub fn handle_revocation(&mut self) {
        for feed in (self.sites.values_mut()).flat_map(|served| served.feeds.values_mut()) {
            feed.keys.handle_revocation();
        }
        self.busy_feeds = self.iter_feeds().collect();
    }

    /// Sends the queued changes and facts of the feeds on `connection`. Returns whether there were any.
    pub fn flush_feeds(
        &mut self,
        links: &mut Links,
        connection: ConnectionId,
        priority: Priority,
    ) -> bool {
        let mut has_sent = false;
        for (site, served) in &mut self.sites {
            if let Some(feed) = served.feeds.get_mut(&connection) {
                has_sent |= feed.flush_queues(links, priority);
                // An overflow of a queue starts such work.
                (self.busy_feeds).extend(feed.has_work().then_some((*site, connection)));
            }
        }
        has_sent
    }

    /// Does one slice of work for a feed, taking them in turn. Returns whether it did.
    pub fn run_feed_slice(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        let (later, earlier): (Vec<_>, Vec<_>) =
            (self.busy_feeds.iter()).partition(|key| Some(**key) > self.last_feed);
        let advanced = (later.into_iter().chain(earlier))
            .find(|key| self.advance_feed(context, replicas, *key));
        self.last_feed = advanced.or(self.last_feed);
        advanced.is_some()
    }

    fn advance_feed(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
    ) -> bool {
        let Some((feed, held)) = (self.sites.get_mut(&key.0))
            .and_then(|served| Some((served.feeds.get_mut(&key.1)?, &mut served.held)))
            .filter(|(feed, _)| feed.has_work())
        else {
            self.busy_feeds.remove(&key);
            return false;
        };
        let has_sent = feed.run_slice(context, replicas, held);
        if has_sent && feed.has_snapshot() {
            self.snapshot_ms = Some(context.clock_ms);
        }
        has_sent
    }

    /// Does one slice of the derivation of an index, and one of the work on the summaries of a site, unless
    /// the first has served both. Returns whether there was any.
    pub fn run_rebuild_slice(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        let (mut observed_site, mut is_shared) = (None, false);
        let mut has_worked = replicas.run_rebuild_work(context, |site, entries, facts, rules| {
            if let Some(served) = self.sites.get_mut(&site) {
                observed_site = Some(site);
                is_shared =
                    (served.held).add_stored_facts((entries, facts), rules, &mut self.updates);
            }
        });
        let (priority, urgency) = (Priority::Backlog, Urgency::Routine);
        if let Some(served) = observed_site.and_then(|site| self.sites.get_mut(&site)) {
            served.queue_updates(context, &mut self.updates, priority, urgency);
        }
        has_worked |= self.sites.iter_mut().any(|(site, served)| {
            let may_replay = !is_shared || observed_site != Some(*site);
            let has_worked = served.held.continue_save(context).is_some()
                || may_replay && served.held.continue_replay(context, &mut self.updates);
            served.queue_updates(context, &mut self.updates, priority, urgency);
            has_worked
        });
        self.enforce_memory_limit(context);
        has_worked
    }

    /// Keeps the summaries of every site that this node may have to serve, so that it can take over at
    /// once, and tells the owners about changes of its state.
    pub fn reconcile_sites(&mut self, context: &mut Context, replicas: &Replicas) {
        for (site, _) in replicas.iter_replicas() {
            if !self.has_site(*site) && (!context.is_own_site(*site) || serves_own_site(context)) {
                self.open_site(context, *site);
            }
        }
        // A table ignores the facts of expired days, so it must learn at once that those have returned.
        let first_day = get_first_retained_day(context);
        if std::mem::replace(&mut self.first_day, first_day) > first_day {
            (self.sites.values_mut()).for_each(|served| served.held.expire_days(context));
        }
        self.sites.retain(|site, served| {
            if replicas.get_replica(site).is_none() && served.feeds.is_empty() {
                served.held.delete_files(context);
                return false;
            }
            for (connection, feed) in &mut served.feeds {
                feed.keys.review_history(&context.logs);
                feed.report_state(context, replicas, &served.held);
                (self.busy_feeds).extend(feed.has_work().then_some((*site, *connection)));
            }
            true
        });
    }

    /// Expires and saves the summaries.
    pub fn maintain_sites(&mut self, context: &mut Context) {
        for served in self.sites.values_mut() {
            served.held.expire_days(context);
            served.held.save_if_due(context);
        }
    }
}
