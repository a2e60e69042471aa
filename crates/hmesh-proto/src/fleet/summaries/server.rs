//! A holder's side of the feeds of summaries.
//!
//! Every batch carries states of counters that only rise, so the stored records and the changes need
//! no order between them, and anything can be sent again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{
    CounterId, CounterMap, FULL_BATCH_BYTES, Fact, PARTITION_BITS, PARTITION_COUNT, SummaryPlan,
    SummaryUpdate, VALID_TIMES_MS, split_postings,
};
use hmesh_identity::SiteId;
use smallvec::SmallVec;

use super::held::HeldSummaries;
use super::key_server::KeyServer;
use crate::context::Context;
use crate::detect::replicas::{Replicas, may_hold_site};
use crate::link::{Links, SubscriptionKey, Urgency};
use crate::routing::is_delegate;
use crate::wire::{FeedReply, Message, Priority, SummaryReply, SummaryRequest};

/// With more changes waiting for the link, all records are sent again instead.
const MAX_QUEUED_UPDATES: usize = 32_768;
const UPDATES_PER_MESSAGE: usize = 1024;
const PREFIXES_PER_MESSAGE: usize = 4096;
/// About 200 MB. An owner of the built-in pack has a few thousand.
const MAX_WATCHES: usize = 1 << 20;

/// The stored records that a feed has yet to send of some partitions.
struct Snapshot {
    partitions: Vec<u16>,
    /// The day in progress. It is `i32::MAX` while the decided episodes are being sent.
    day: i32,
    partition_index: usize,
}

struct ServedFeed {
    id: u64,
    partitions: Vec<u16>,
    counters: Vec<CounterId>,
    counter_map: CounterMap,
    /// The last one runs first.
    snapshots: Vec<Snapshot>,
    /// Changes, by [`Priority`].
    queues: [Vec<SummaryUpdate>; 2],
    is_reported_complete: bool,
    keys: KeyServer,
}

fn has_window(links: &Links, connection: ConnectionId, priority: Priority) -> bool {
    (links.get(connection)).is_some_and(|link| link.has_window(priority))
}

impl ServedFeed {
    fn start_snapshot(&mut self, partitions: Vec<u16>) {
        self.snapshots
            .extend((!partitions.is_empty()).then_some(Snapshot {
                partitions,
                day: i32::MAX,
                partition_index: 0,
            }));
    }

    fn restart_snapshot(&mut self) {
        (self.snapshots, self.queues) = Default::default();
        self.start_snapshot(self.partitions.clone());
    }

    fn set_partitions(&mut self, partitions: Vec<u16>) {
        let mut added = partitions.clone();
        added.retain(|partition| self.partitions.binary_search(partition).is_err());
        self.partitions = partitions;
        self.start_snapshot(added);
        if self.snapshots.len() > usize::from(PARTITION_COUNT) {
            self.restart_snapshot();
        }
    }

    /// Returns the next messages of the newest snapshot.
    fn advance_snapshot(
        &mut self,
        held: &HeldSummaries,
        replicas: &Replicas,
        site: SiteId,
    ) -> Vec<SummaryReply> {
        let (mut prefixes, mut batches) = (Vec::new(), vec![Vec::new()]);
        while let Some(snapshot) = self.snapshots.last_mut()
            && batches.iter().map(Vec::len).sum::<usize>() + size_of_val(&prefixes[..])
                < FULL_BATCH_BYTES
        {
            let Some(&partition) = snapshot.partitions.get(snapshot.partition_index) else {
                match held.table.find_day_before(snapshot.day) {
                    Some(day) => (snapshot.day, snapshot.partition_index) = (day, 0),
                    None => drop(self.snapshots.pop()),
                }
                continue;
            };
            snapshot.partition_index += 1;
            if snapshot.day == i32::MAX {
                let ids = replicas.verdicts.iter_decided(site, partition);
                prefixes.extend(ids.filter_map(|id| id.first_chunk().copied()));
            } else {
                let bucket = (snapshot.day, partition);
                (held.table).export_bucket(bucket, &self.counter_map, &mut batches);
            }
        }
        let decided =
            (prefixes.chunks(PREFIXES_PER_MESSAGE)).map(|ids| SummaryReply::Decided(ids.to_vec()));
        batches.retain(|batch| !batch.is_empty());
        let records = (batches.into_iter())
            .map(|batch| SummaryReply::Records(Priority::Backlog, batch.into()));
        decided.chain(records).collect()
    }

    fn send_reply(
        &self,
        links: &mut Links,
        (site, connection): SubscriptionKey,
        reply: SummaryReply,
    ) {
        links.send(connection, Message::SummaryReply(site, self.id, reply));
    }

    /// Sends one requested page. Returns whether it could.
    fn send_page(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
    ) -> bool {
        let reply = [Priority::Live, Priority::Backlog]
            .into_iter()
            .find_map(|priority| {
                has_window(&context.links, key.1, priority)
                    .then(|| self.keys.poll_page(context, replicas, key.0, priority))?
            });
        reply
            .map(|reply| self.send_reply(&mut context.links, key, reply))
            .is_some()
    }

    /// Tells the owner if the records that it has been sent have become complete or incomplete.
    fn report_completeness(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        held: &HeldSummaries,
        key: SubscriptionKey,
    ) {
        let is_complete = self.snapshots.is_empty()
            && !held.is_replaying()
            && self.counter_map.count_counters() == self.counters.len()
            && context.logs.has_history_from(i64::MIN)
            && replicas.get_replica(&key.0).is_some()
            && (self.is_reported_complete || self.queues[Priority::Backlog as usize].is_empty());
        if std::mem::replace(&mut self.is_reported_complete, is_complete) != is_complete {
            self.send_reply(&mut context.links, key, SummaryReply::Complete(is_complete));
        }
    }
}

struct ServedSite {
    held: HeldSummaries,
    feeds: BTreeMap<ConnectionId, ServedFeed>,
    /// A cache of the feeds of each partition. A server has hundreds of feeds of one site.
    subscribers: BTreeMap<u16, SmallVec<[ConnectionId; 4]>>,
}

impl ServedSite {
    /// Calls `visit` with the feeds of `partition`, and schedules a flush of those for which it returns true.
    fn visit_subscribers(
        &mut self,
        links: &mut Links,
        partition: u16,
        urgency: Urgency,
        mut visit: impl FnMut(&mut ServedFeed) -> bool,
    ) {
        let connections = self.subscribers.entry(partition).or_insert_with(|| {
            let feeds = self.feeds.iter();
            let feeds = feeds.filter(|(_, feed)| feed.partitions.binary_search(&partition).is_ok());
            feeds.map(|(connection, _)| *connection).collect()
        });
        for connection in connections {
            if self.feeds.get_mut(connection).is_some_and(&mut visit) {
                links.schedule_flush(*connection, urgency);
            }
        }
    }

    fn queue_updates(
        &mut self,
        links: &mut Links,
        updates: &mut Vec<SummaryUpdate>,
        priority: Priority,
        urgency: Urgency,
    ) {
        for update in updates.drain(..) {
            self.visit_subscribers(links, update.partition, urgency, |feed| {
                feed.queues[priority as usize].push(update.clone());
                if feed.queues[priority as usize].len() > MAX_QUEUED_UPDATES {
                    feed.restart_snapshot();
                }
                true
            });
        }
    }
}

/// The summaries of the sites that this node holds, and the owners that follow them.
#[derive(Default)]
pub struct SummaryServer {
    /// Compiled at its first use under each pack.
    plan: Option<Arc<SummaryPlan>>,
    sites: BTreeMap<SiteId, ServedSite>,
    /// Includes every feed that has a snapshot or a requested page.
    busy_feeds: BTreeSet<SubscriptionKey>,
    last_feed: Option<SubscriptionKey>,
    /// A buffer that is empty between calls.
    updates: Vec<SummaryUpdate>,
}

impl SummaryServer {
    fn get_plan(&mut self, context: &Context) -> Arc<SummaryPlan> {
        let compile_plan = || Arc::new(SummaryPlan::new(context.rules.clone()));
        self.plan.get_or_insert_with(compile_plan).clone()
    }

    fn open_site(&mut self, context: &mut Context, site: SiteId) -> &mut ServedSite {
        let plan = self.get_plan(context);
        self.sites.entry(site).or_insert_with(|| ServedSite {
            held: HeldSummaries::open(context, site, &plan),
            feeds: BTreeMap::new(),
            subscribers: BTreeMap::new(),
        })
    }

    /// Whether [`Self::feed_facts`] must get the facts of every new entry of `site`.
    pub fn has_site(&self, site: SiteId) -> bool {
        self.sites.contains_key(&site)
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
        if context.config.summary_shadow.is_none() {
            return context.count_drop("message_unknown");
        }
        if let SummaryRequest::Subscribe {
            feed,
            partitions,
            counters,
        } = request
        {
            return self.handle_subscription(context, replicas, key, feed, (partitions, counters));
        }
        let Some(feeds) = self.sites.get_mut(&site).map(|served| &mut served.feeds) else {
            return;
        };
        let Some(feed) = feeds.get_mut(&connection) else {
            return;
        };
        match request {
            SummaryRequest::Watch { id, selector } => {
                let times_ms = [selector.times_ms.start, selector.times_ms.end];
                if feed.keys.count_watches() >= MAX_WATCHES
                    || !times_ms
                        .iter()
                        .all(|time_ms| VALID_TIMES_MS.contains(time_ms))
                {
                    return context.reject_link(connection, "feed_refused");
                }
                feed.keys.add_watch(id, selector);
            }
            SummaryRequest::RequestPage { id } => feed.keys.request_page(id),
            SummaryRequest::Unwatch { id } => return feed.keys.remove_watch(id),
            SummaryRequest::RequestVerdict(episode) => {
                let mut positions = replicas.verdicts.find_logged(&episode).into_iter();
                // Without an answer, the owner watches the episode.
                if has_window(&context.links, connection, Priority::Backlog)
                    && let Some(position) = positions.find(|position| position.log.site == site)
                    && let Some(verdict) = context.logs.read_entry(position)
                {
                    let reply = FeedReply::Verdict(Priority::Backlog, verdict.into());
                    context
                        .links
                        .send(connection, Message::FeedReply(site, reply));
                }
                return;
            }
            SummaryRequest::Subscribe { .. } | SummaryRequest::Unsubscribe => {
                return drop(feeds.remove(&connection));
            }
        }
        feed.send_page(context, replicas, key);
        self.busy_feeds
            .extend(feed.keys.has_requested_pages().then_some(key));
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
        let mut feed = continued.unwrap_or_else(|| ServedFeed {
            id,
            partitions: Vec::new(),
            counter_map: served.held.table.map_counters(&counters),
            counters,
            snapshots: Vec::new(),
            queues: Default::default(),
            is_reported_complete: false,
            keys: KeyServer::default(),
        });
        feed.set_partitions(partitions);
        feed.report_completeness(context, replicas, &served.held, key);
        served.feeds.insert(connection, feed);
        self.busy_feeds.insert(key);
    }

    /// Counts the `facts` of new entries of `site`, and queues them and the changes for their owners.
    pub fn feed_facts(
        &mut self,
        context: &mut Context,
        site: SiteId,
        facts: &[Fact],
        priority: Priority,
        urgency: Urgency,
    ) {
        let Some(served) = self.sites.get_mut(&site) else {
            return;
        };
        served.held.add_facts(facts, &mut self.updates);
        served.queue_updates(&mut context.links, &mut self.updates, priority, urgency);
        for (entity_hash, posting) in split_postings(facts) {
            let partition = (entity_hash >> (u64::BITS - PARTITION_BITS)) as u16;
            served.visit_subscribers(&mut context.links, partition, urgency, |feed| {
                let feed_fact = |fact: &&Fact| feed.keys.feed_fact(&context.rules, fact, priority);
                posting.iter().filter(feed_fact).count() > 0
            });
        }
    }

    pub fn handle_new_rules(&mut self, context: &Context) {
        self.plan = None;
        for site in Vec::from_iter(self.sites.keys().copied()) {
            let plan = self.get_plan(context);
            let served = self
                .sites
                .get_mut(&site)
                .expect("the site was listed above");
            served.held.set_plan(context, &plan);
            for (connection, feed) in &mut served.feeds {
                feed.counter_map = served.held.table.map_counters(&feed.counters);
                // A record that was saturated under the former pack may now change again.
                feed.restart_snapshot();
                feed.keys.handle_new_rules(&context.rules);
                self.busy_feeds.insert((site, *connection));
            }
        }
    }

    /// Sends the queued changes and facts of the feeds on `connection`. Returns whether there were any.
    pub fn flush_feeds(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        connection: ConnectionId,
        priority: Priority,
    ) -> bool {
        let mut has_sent = false;
        for (site, served) in &mut self.sites {
            let Some(feed) = served.feeds.get_mut(&connection) else {
                continue;
            };
            let key = (*site, connection);
            while has_window(&context.links, connection, priority) {
                let queue = &mut feed.queues[priority as usize];
                let reply = feed.keys.poll_new_facts(priority).or_else(|| {
                    let mut updates =
                        queue.split_off(queue.len().saturating_sub(UPDATES_PER_MESSAGE));
                    let batch = (!updates.is_empty())
                        .then(|| feed.counter_map.encode_updates(&mut updates));
                    Some(SummaryReply::Records(priority, batch?.into()))
                });
                let Some(reply) = reply else { break };
                feed.send_reply(&mut context.links, key, reply);
                has_sent = true;
            }
            feed.report_completeness(context, replicas, &served.held, key);
            // An overflow of a queue starts such work.
            if !feed.snapshots.is_empty() || feed.keys.has_requested_pages() {
                self.busy_feeds.insert(key);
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

    /// Does one slice of work on the summaries of a site. Returns whether there was any.
    pub fn run_site_slice(&mut self, context: &mut Context, replicas: &Replicas) -> bool {
        self.sites.iter_mut().any(|(site, served)| {
            let was_replaying = served.held.is_replaying();
            let has_worked = served.held.run_slice(context, &mut self.updates);
            served.queue_updates(
                &mut context.links,
                &mut self.updates,
                Priority::Backlog,
                Urgency::Routine,
            );
            for (connection, feed) in served.feeds.iter_mut().filter(|_| was_replaying) {
                feed.report_completeness(context, replicas, &served.held, (*site, *connection));
            }
            has_worked
        })
    }

    fn advance_feed(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
    ) -> bool {
        const PAGES_PER_SLICE: usize = 8;
        let served = self.sites.get_mut(&key.0);
        let Some((feed, held)) = served
            .and_then(|served| Some((served.feeds.get_mut(&key.1)?, &served.held)))
            .filter(|(feed, _)| !feed.snapshots.is_empty() || feed.keys.has_requested_pages())
        else {
            self.busy_feeds.remove(&key);
            return false;
        };
        let pages = (0..PAGES_PER_SLICE).take_while(|_| feed.send_page(context, replicas, key));
        let has_sent_page = pages.count() > 0;
        if feed.snapshots.is_empty() || !has_window(&context.links, key.1, Priority::Backlog) {
            return has_sent_page;
        }
        for reply in feed.advance_snapshot(held, replicas, key.0) {
            feed.send_reply(&mut context.links, key, reply);
        }
        feed.report_completeness(context, replicas, held, key);
        true
    }

    /// Expires and saves the summaries. A delegate keeps those of all its replicas, so that it can
    /// take over as their server at once.
    pub fn maintain_sites(&mut self, context: &mut Context, replicas: &Replicas) {
        if context.config.summary_shadow.is_some() && is_delegate(context) {
            for (site, _) in replicas.iter_replicas() {
                self.open_site(context, *site);
            }
        }
        self.sites.retain(|site, served| {
            if replicas.get_replica(site).is_none() && served.feeds.is_empty() {
                served.held.delete_files(context);
                return false;
            }
            served.held.expire_days(context);
            served.held.save_if_due(context);
            for (connection, feed) in &mut served.feeds {
                feed.report_completeness(context, replicas, &served.held, (*site, *connection));
            }
            true
        });
    }
}
