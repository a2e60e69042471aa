//! A mirror's part: records and facts go toward the ring owners, and watches toward the gateway.
//!
//! The holder of the uplink also passes its preview to the other mirrors, which relay it in the same way.
//! Each keeps the records, and the facts of the watched keys, so that those cross the satellite once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{FULL_BATCH_BYTES, Fact, Key, PreviewDefaults, SummaryPlan};
use hmesh_identity::SiteId;

use super::{MAX_WATCHES, hash_counters};
use crate::context::Context;
use crate::fleet::summaries::SummaryServer;
use crate::link::{Links, SubscriptionKey, get_site_keys};
use crate::log::{LogId, Position};
use crate::routing::find_mirrors;
use crate::site::replication::Replicator;
use crate::wire::{
    FactBatch, KeySelector, Message, PreviewReply, PreviewRequest, PreviewUpdate, Priority,
    Purpose, SummaryReply, SummaryRequest,
};

/// For one site. A split vessel or a change of its gateway has two.
const MAX_PREVIEWS: usize = 4;
/// 16 MB. Older records are not sent to new recipients.
const MAX_STORED_BATCHES: usize = 1024;
/// About 50 MB. Beyond this the facts are forgotten, and a later watch of their keys waits for the backlog.
const MAX_STORED_FACTS: usize = 1 << 19;
/// A recipient that falls this far behind starts again.
const MAX_QUEUED_ITEMS: usize = 1 << 16;
const MAX_ANNOUNCED_LOGS: usize = 1 << 16;
const MAX_DEFAULTS: usize = 4096;
const WATCHES_PER_MESSAGE: usize = 32;
const ITEMS_PER_SLICE: usize = 64;

/// The site, the link toward its gateway, and the id of the preview on that link.
type PreviewKey = (SiteId, ConnectionId, u64);

#[derive(Clone)]
enum Item {
    Records(Arc<Vec<u8>>),
    Defaults(PreviewDefaults),
    Facts(Arc<[Fact]>),
}

/// Another mirror, or a ring owner.
struct Recipient {
    connection: ConnectionId,
    /// An owner's feed and its partitions.
    feed: Option<(u64, Vec<u16>)>,
    /// The key of each watch.
    watches: BTreeMap<u64, Key>,
    /// By [`Priority`].
    queues: [VecDeque<Item>; 2],
}

/// One watch at the gateway.
struct SharedWatch {
    id: u64,
    selector: KeySelector,
    /// The ids of the recipients and of their watches.
    watchers: Vec<(u64, u64)>,
}

#[derive(Default)]
struct WatchedKey {
    watches: Vec<SharedWatch>,
    pages: Vec<Arc<[Fact]>>,
}

#[derive(Default)]
struct RelayedPreview {
    counters_hash: u16,
    opened_ms: i64,
    batches: VecDeque<Arc<Vec<u8>>>,
    defaults: PreviewDefaults,
    keys: BTreeMap<Key, WatchedKey>,
    stored_fact_count: usize,
    /// The highest sequence number of each log among the facts, up to which the gateway has that log.
    last_sequences: BTreeMap<LogId, u64>,
    watch_count: usize,
    last_watch_id: u64,
    /// The watches that the gateway has yet to get, by [`Priority`].
    started_watches: [BTreeMap<u64, KeySelector>; 2],
    /// These precede every later watch, which may need the facts again.
    ended_watches: Vec<u64>,
    /// By the id under which each knows the preview.
    recipients: BTreeMap<u64, Recipient>,
}

impl Recipient {
    fn send_update(
        &self,
        links: &mut Links,
        (site, id, counters_hash): (SiteId, u64, u16),
        update: PreviewUpdate,
    ) {
        let message = match &self.feed {
            Some((feed, _)) => {
                Message::SummaryReply(site, *feed, SummaryReply::Preview(id, update))
            }
            None => Message::PreviewReply(site, id, PreviewReply::Update(counters_hash, update)),
        };
        links.send(self.connection, message);
    }

    /// Sends the next item that the link has room for.
    fn send_item(
        &mut self,
        context: &mut Context,
        (summaries, plan): (&mut SummaryServer, &SummaryPlan),
        name @ (site, id, _): (SiteId, u64, u16),
    ) -> Option<()> {
        let link = context.links.get(self.connection)?;
        let (priority, item) =
            [Priority::Live, Priority::Backlog]
                .into_iter()
                .find_map(|priority| {
                    let queue = &mut self.queues[priority as usize];
                    Some((priority, queue.pop_front_if(|_| link.has_window(priority))?))
                })?;
        let links = &mut context.links;
        match (item, &self.feed) {
            (Item::Defaults(defaults), _) => {
                self.send_update(links, name, PreviewUpdate::Defaults(defaults))
            }
            (Item::Records(batch), feed) => {
                let selected = match feed {
                    Some((_, partitions)) => plan.select_records(&batch, partitions),
                    None => Some(batch.to_vec()),
                };
                match selected {
                    Some(batch) if batch.is_empty() => {}
                    Some(batch) => self.send_update(
                        links,
                        name,
                        PreviewUpdate::Records(priority, batch.into()),
                    ),
                    None => context.count_drop("message_malformed"),
                }
            }
            (Item::Facts(facts), Some(_)) => {
                summaries.send_facts(links, (site, self.connection), priority, &facts)
            }
            (Item::Facts(facts), None) => {
                let reply = PreviewReply::Facts(priority, FactBatch::new(facts.to_vec()));
                links.send(self.connection, Message::PreviewReply(site, id, reply));
            }
        }
        Some(())
    }
}

impl RelayedPreview {
    fn queue_item(&mut self, item: Item, priority: Priority) {
        for recipient in self.recipients.values_mut() {
            recipient.queues[priority as usize].push_back(item.clone());
        }
    }

    fn add_records(&mut self, batch: Vec<u8>, priority: Priority) {
        match self.batches.back_mut() {
            Some(last) if last.len() < FULL_BATCH_BYTES => Arc::make_mut(last).extend(&batch),
            _ => self.batches.push_back(Arc::new(batch.clone())),
        }
        if self.batches.len() > MAX_STORED_BATCHES {
            self.batches.pop_front();
        }
        self.queue_item(Item::Records(Arc::new(batch)), priority);
    }

    /// Stores the sorted `facts` that are watched, and queues them for their watchers.
    fn add_facts(&mut self, facts: &[Fact], priority: Priority) {
        if self.stored_fact_count > MAX_STORED_FACTS {
            (self.keys.values_mut()).for_each(|watched| watched.pages.clear());
            self.stored_fact_count = 0;
        }
        for Position { log, sequence } in facts.iter().map(|fact| fact.source.into()) {
            if self.last_sequences.len() >= MAX_ANNOUNCED_LOGS {
                self.last_sequences.clear();
            }
            let last_sequence = self.last_sequences.entry(log).or_default();
            *last_sequence = sequence.max(*last_sequence);
        }
        for facts in facts.chunk_by(|left, right| left.contribution.key == right.contribution.key) {
            let Some(watched) = self.keys.get_mut(&facts[0].contribution.key) else {
                continue;
            };
            let page = Arc::<[Fact]>::from(facts);
            let watchers = watched.watches.iter().flat_map(|watch| &watch.watchers);
            let mut ids = Vec::from_iter(watchers.map(|(recipient, _)| recipient));
            ids.sort_unstable();
            ids.dedup();
            for id in ids {
                if let Some(recipient) = self.recipients.get_mut(id) {
                    recipient.queues[priority as usize].push_back(Item::Facts(page.clone()));
                }
            }
            self.stored_fact_count += page.len();
            watched.pages.push(page);
        }
    }

    /// Starts or repeats the watch `watcher`, which is the id of a recipient and its own.
    fn add_watch(
        &mut self,
        context: &mut Context,
        watcher: (u64, u64),
        selector: &KeySelector,
    ) -> Option<()> {
        let rule = context.rules.get_rule(selector.key.rule);
        if rule.is_some_and(|rule| rule.is_site_local_key(&selector.key)) {
            return None;
        } else if self.watch_count >= MAX_WATCHES {
            context.count_drop("preview_watch_refused");
            return None;
        }
        let recipient = self.recipients.get_mut(&watcher.0)?;
        let key = (recipient.watches.entry(watcher.1)).or_insert_with(|| selector.key.clone());
        let watched = (*key == selector.key).then(|| self.keys.entry(key.clone()).or_default())?;
        let is_selected = |fact: &Fact| selector.times_ms.contains(&fact.contribution.time_ms);
        let pages = (watched.pages.iter()).filter(|page| page.iter().any(is_selected));
        recipient.queues[selector.priority as usize].extend(pages.cloned().map(Item::Facts));
        if (watched.watches.iter()).any(|watch| watch.watchers.contains(&watcher)) {
            return None;
        }
        self.watch_count += 1;
        if let Some(watch) = watched.watches.iter_mut().find(|watch| {
            (&watch.selector.times_ms, watch.selector.derivation_id)
                == (&selector.times_ms, selector.derivation_id)
        }) {
            watch.watchers.push(watcher);
        } else {
            self.last_watch_id += 1;
            let id = self.last_watch_id;
            self.started_watches[selector.priority as usize].insert(id, selector.clone());
            watched.watches.push(SharedWatch {
                id,
                selector: selector.clone(),
                watchers: vec![watcher],
            });
        }
        Some(())
    }

    fn remove_watch(&mut self, watcher: (u64, u64)) -> Option<()> {
        let key = (self.recipients.get_mut(&watcher.0)?.watches).remove(&watcher.1)?;
        let watched = self.keys.get_mut(&key)?;
        self.watch_count -= 1;
        watched.watches.retain_mut(|watch| {
            watch.watchers.retain(|other| *other != watcher);
            let unsent = &mut self.started_watches[watch.selector.priority as usize];
            if watch.watchers.is_empty() && unsent.remove(&watch.id).is_none() {
                self.ended_watches.push(watch.id);
            }
            !watch.watchers.is_empty()
        });
        if watched.watches.is_empty() {
            let pages = self.keys.remove(&key)?.pages;
            self.stored_fact_count -= pages.iter().map(|page| page.len()).sum::<usize>();
        }
        Some(())
    }

    fn add_recipient(&mut self, id: u64, connection: ConnectionId, feed: Option<(u64, Vec<u16>)>) {
        let recipient = Recipient {
            connection,
            feed,
            watches: BTreeMap::new(),
            queues: [
                [Item::Defaults(self.defaults.clone())].into(),
                self.batches.iter().cloned().map(Item::Records).collect(),
            ],
        };
        self.recipients.insert(id, recipient);
    }

    fn remove_recipient(&mut self, links: &mut Links, site: SiteId, id: u64) -> Option<()> {
        for watch in Vec::from_iter(self.recipients.get(&id)?.watches.keys().copied()) {
            self.remove_watch((id, watch));
        }
        let recipient = self.recipients.remove(&id)?;
        recipient.send_update(links, (site, id, self.counters_hash), PreviewUpdate::End);
        Some(())
    }

    /// Sends the changes of the watches. They get a part of the live window, like a storm's verdicts.
    fn send_watches(&mut self, links: &mut Links, (site, upstream, id): PreviewKey) {
        while (links.get(upstream)).is_some_and(|link| link.has_storm_window()) {
            let ended = std::mem::take(&mut self.ended_watches);
            let [live, stored] = &mut self.started_watches;
            let started = std::iter::from_fn(|| live.pop_first().or_else(|| stored.pop_first()));
            let started = Vec::from_iter(started.take(WATCHES_PER_MESSAGE));
            if ended.is_empty() && started.is_empty() {
                return;
            }
            let request = PreviewRequest::Watch { ended, started };
            links.send(upstream, Message::PreviewRequest(site, id, request));
        }
    }
}

#[derive(Default)]
pub struct PreviewRelay {
    previews: BTreeMap<PreviewKey, RelayedPreview>,
    /// The highest id on each uplink. A gateway has one preview at a time, whose end can overtake its records.
    last_ids: BTreeMap<SubscriptionKey, u64>,
}

fn get_preview_keys(site: SiteId) -> std::ops::RangeInclusive<PreviewKey> {
    (site, ConnectionId(0), 0)..=(site, ConnectionId(u64::MAX), u64::MAX)
}

fn get_purpose(replicator: &Replicator, key: SubscriptionKey) -> Option<Purpose> {
    replicator.get_inbound(&key).map(|inbound| inbound.purpose)
}

/// Returns the links to the mirrors that get the preview on `upstream` from this node. Mirrors all have
/// links to each other, so one passes on only what it has from a gateway, or from a node that is no mirror.
fn list_mirrors(
    context: &Context,
    replicator: &Replicator,
    (site, upstream): SubscriptionKey,
) -> Vec<ConnectionId> {
    let mirrors = find_mirrors(context, site);
    let is_mirror = |node| mirrors.iter().any(|(mirror, _)| *mirror == node);
    let is_first = get_purpose(replicator, (site, upstream)) == Some(Purpose::Uplink)
        || is_mirror(context.identity.node)
            && (context.links.get_peer(upstream)).is_some_and(|peer| !is_mirror(peer.node));
    let subscriptions = replicator.iter_outbound(get_site_keys(site));
    subscriptions
        .filter(|(key, outbound)| {
            is_first && key.1 != upstream && outbound.purpose == Purpose::Mirror
        })
        .map(|(key, _)| key.1)
        .collect()
}

impl PreviewRelay {
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        key @ (site, upstream, id): PreviewKey,
        reply: PreviewReply,
    ) {
        if get_purpose(replicator, (site, upstream)) == Some(Purpose::Uplink)
            && matches!(reply, PreviewReply::Update(..))
            && !self.previews.contains_key(&key)
        {
            let last_id = self.last_ids.entry((site, upstream)).or_default();
            if id <= *last_id {
                return;
            }
            let former_id = std::mem::replace(last_id, id);
            self.end_preview(&mut context.links, (site, upstream, former_id));
        }
        if let PreviewReply::Update(counters_hash, update) = &reply
            && *update != PreviewUpdate::End
            && !self.previews.contains_key(&key)
        {
            let purpose = get_purpose(replicator, (site, upstream));
            if !context.directory.is_vessel(site)
                || !matches!(purpose, Some(Purpose::Uplink | Purpose::Mirror))
            {
                return context.count_drop("preview_unsolicited");
            }
            // A refused preview would not be sent again, and the oldest is the likeliest to have ended.
            let previews = self.previews.range(get_preview_keys(site));
            if previews.clone().count() >= MAX_PREVIEWS
                && let Some((&oldest, _)) = previews.min_by_key(|(_, preview)| preview.opened_ms)
            {
                self.end_preview(&mut context.links, oldest);
            }
            let preview = self.previews.entry(key).or_default();
            (preview.counters_hash, preview.opened_ms) = (*counters_hash, context.clock_ms);
            context.request_reconciliation();
        }
        let Some(preview) = self.previews.get_mut(&key) else {
            return;
        };
        match reply {
            PreviewReply::Update(_, PreviewUpdate::Records(priority, batch)) => {
                match batch.len() > 4 * FULL_BATCH_BYTES {
                    true => context.count_drop("message_malformed"),
                    false => preview.add_records(batch.into_vec(), priority),
                }
            }
            PreviewReply::Update(_, PreviewUpdate::Defaults(defaults)) => {
                if defaults.amounts.len() > MAX_DEFAULTS {
                    return context.count_drop("message_malformed");
                }
                preview.defaults = defaults.clone();
                preview.queue_item(Item::Defaults(defaults), Priority::Live);
            }
            PreviewReply::Update(_, PreviewUpdate::End) => {
                self.end_preview(&mut context.links, key)
            }
            PreviewReply::Facts(priority, batch) => match batch.unpack_facts() {
                Some(facts) if facts.iter().all(|fact| fact.source.site == site.0) => {
                    preview.add_facts(&facts, priority)
                }
                _ => context.count_drop("message_malformed"),
            },
        }
    }

    fn end_preview(&mut self, links: &mut Links, key: PreviewKey) {
        let preview = self.previews.remove(&key).unwrap_or_default();
        for (id, recipient) in preview.recipients {
            recipient.send_update(
                links,
                (key.0, id, preview.counters_hash),
                PreviewUpdate::End,
            );
        }
    }

    /// Handles a request of the mirror that knows a preview as `id`.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        (site, connection, id): PreviewKey,
        request: PreviewRequest,
    ) {
        let mut previews = self.previews.range_mut(get_preview_keys(site));
        let Some((&(_, upstream, upstream_id), preview)) = previews.find(|(_, preview)| {
            (preview.recipients.get(&id))
                .is_some_and(|recipient| recipient.connection == connection)
        }) else {
            // A late message may have opened it again.
            let reply = PreviewReply::Update(0, PreviewUpdate::End);
            return (context.links).send(connection, Message::PreviewReply(site, id, reply));
        };
        match request {
            PreviewRequest::Watch { ended, started } => {
                for watch in ended {
                    preview.remove_watch((id, watch));
                }
                for (watch, selector) in started {
                    preview.add_watch(context, (id, watch), &selector);
                }
            }
            PreviewRequest::Chunks(_) => (context.links).send(
                upstream,
                Message::PreviewRequest(site, upstream_id, request),
            ),
        }
    }

    /// Follows the watches of the owner on `connection`.
    pub fn handle_feed_request(
        &mut self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        request: &SummaryRequest,
    ) {
        for (_, preview) in self.previews.range_mut(get_preview_keys(site)) {
            let Some((&recipient, _)) = (preview.recipients.iter()).find(|(_, recipient)| {
                recipient.connection == connection && recipient.feed.is_some()
            }) else {
                continue;
            };
            match request {
                SummaryRequest::Watch { id, selector } => {
                    preview.add_watch(context, (recipient, *id), selector)
                }
                SummaryRequest::Unwatch { id } | SummaryRequest::Suspend { id } => {
                    preview.remove_watch((recipient, *id))
                }
                SummaryRequest::Subscribe { .. } | SummaryRequest::Unsubscribe => {
                    preview.remove_recipient(&mut context.links, site, recipient)
                }
                _ => None,
            };
        }
    }

    /// Asks the gateway for the chunks of those `positions` of `site` that may be waiting on board.
    /// Returns whether there are any.
    pub fn request_chunks(
        &self,
        context: &mut Context,
        site: SiteId,
        positions: &[Position],
    ) -> bool {
        let missing = (positions.iter()).filter(|position| !context.logs.held.contains(**position));
        let mut chunks = Vec::from_iter(missing.map(|position| position.get_chunk()));
        chunks.dedup();
        let previews = (self.previews.range(get_preview_keys(site))).filter(|_| !chunks.is_empty());
        previews.fold(false, |_, (&(_, upstream, id), _)| {
            let request = PreviewRequest::Chunks(chunks.clone());
            (context.links).send(upstream, Message::PreviewRequest(site, id, request));
            true
        })
    }

    /// Whether a present preview shows that its gateway has `position`. The entries of an earlier one may be lost.
    pub fn is_announced(&self, position: Position) -> bool {
        (self.previews.range(get_preview_keys(position.log.site))).any(|(_, preview)| {
            preview.last_sequences.get(&position.log) >= Some(&position.sequence)
        })
    }

    /// Ends the previews whose source is gone, and gives each of the others its present recipients.
    pub fn reconcile_recipients(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        summaries: &mut SummaryServer,
    ) {
        (self.last_ids).retain(|key, _| get_purpose(replicator, *key).is_some());
        let is_orphaned = |key: &&PreviewKey| get_purpose(replicator, (key.0, key.1)).is_none();
        for key in Vec::from_iter(self.previews.keys().filter(is_orphaned).copied()) {
            self.end_preview(&mut context.links, key);
        }
        for (&(site, upstream, _), preview) in &mut self.previews {
            let counters = summaries.get_plan(context).list_counters();
            let has_same_plan = hash_counters(&counters) == preview.counters_hash;
            let feeds = (summaries.iter_served_feeds(site))
                .filter(|(_, feed)| has_same_plan && feed.get_counters() == counters)
                .map(|(connection, feed)| ((connection, Some(feed.id)), Some(feed)));
            let mirrors = list_mirrors(context, replicator, (site, upstream)).into_iter();
            let mut missing =
                BTreeMap::from_iter(feeds.chain(mirrors.map(|link| ((link, None), None))));
            let is_obsolete = |(_, recipient): &(&u64, &Recipient)| {
                let name = (
                    recipient.connection,
                    recipient.feed.as_ref().map(|feed| feed.0),
                );
                recipient
                    .queues
                    .iter()
                    .any(|queue| queue.len() > MAX_QUEUED_ITEMS)
                    || missing.remove(&name).is_none()
            };
            for id in Vec::from_iter(
                preview
                    .recipients
                    .iter()
                    .filter(is_obsolete)
                    .map(|(id, _)| *id),
            ) {
                preview.remove_recipient(&mut context.links, site, id);
            }
            for ((connection, _), feed) in missing {
                let id = context.allocate_id();
                preview.add_recipient(
                    id,
                    connection,
                    feed.map(|feed| (feed.id, feed.get_partitions().to_vec())),
                );
                for (watch, selector) in feed.into_iter().flat_map(|feed| feed.keys.iter_watches())
                {
                    preview.add_watch(context, (id, watch), selector);
                }
            }
        }
    }

    /// Sends some of what the links have room for. Returns whether more may remain.
    pub fn run_slice(&mut self, context: &mut Context, summaries: &mut SummaryServer) -> bool {
        let mut item_count = 0;
        for (key, preview) in &mut self.previews {
            let plan = summaries.get_plan(context);
            preview.send_watches(&mut context.links, *key);
            for (id, recipient) in &mut preview.recipients {
                let name = (key.0, *id, preview.counters_hash);
                // Every recipient gets a turn, so that one that loads does not delay the others.
                while recipient
                    .send_item(context, (summaries, &plan), name)
                    .is_some()
                {
                    item_count += 1;
                    if item_count >= ITEMS_PER_SLICE {
                        break;
                    }
                }
            }
        }
        item_count >= ITEMS_PER_SLICE
    }
}
