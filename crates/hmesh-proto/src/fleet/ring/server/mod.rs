//! A holder's side of a feed. Facts travel without proofs; an owner asks for those of the few that
//! it uses in a verdict.
//!
//! The owner may have a rule that this node has not received or derived yet. That part of a scan is
//! postponed, and the feed confirms no checkpoint until it has been sent.

mod scan;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_correlate::{Fact, PARTITION_COUNT, RuleSet};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;

use self::scan::Scan;
use crate::context::{Context, is_served_by_mirrors};
use crate::detect::replicas::{Replica, Replicas, may_hold_site};
use crate::fleet::ring::selector::is_ring_fact;
use crate::fleet::summaries::SummaryServer;
use crate::link::{Links, SiteStatusCursor, SubscriptionKey, Urgency, get_site_keys};
use crate::log::{Coverage, LogId, LogStore, Position, Stream};
use crate::site::replication::send_partial_expiry;
use crate::timing::BACKLOG_PAUSE_MS;
use crate::wire::{FeedCheckpoint, FeedReply, FeedRequest, Message, Priority, Selector};

/// An owner that falls this far behind the live facts loses its link, and resumes from its last checkpoint.
const MAX_QUEUED_FACTS: usize = 100_000;
/// A holder that catches up may receive faster than an owner. Further facts wait in the logs.
const MAX_QUEUED_BACKLOG_FACTS: usize = 16_384;
const MAX_QUEUED_LOADS: usize = 2048;
const FACTS_PER_MESSAGE: usize = 2048;
/// A resumed feed reads this many missing entries from the logs in any case.
const MIN_INDEX_RESUME_ENTRIES: u64 = 4096;
/// About the facts of a port that an owner's horizons select at the reference load.
const MAX_LOG_RESUME_ENTRIES: u64 = 250_000;
const UNSETTLED_RESOLUTION_MS: i64 = 60_000;

#[derive(Default)]
pub struct ServedFeed {
    site_status: SiteStatusCursor,
    /// The live selector as the owner sent it.
    requested: Selector,
    /// The lowest event time that `requested` selects.
    oldest_ms: i64,
    /// The part of `requested` that this node's rules derive.
    selector: Selector,
    /// The scans that wait for their rules, each with the positions that it omits.
    postponed: Vec<(Selector, Coverage)>,
    /// New facts, by [`Priority`].
    queues: [Vec<Fact>; 2],
    /// The backlog facts that stayed queued at the last spill.
    unspilled_count: usize,
    /// Each scan has the id of its request, unless it was postponed or replaces a queue.
    scans: VecDeque<(Option<u64>, Scan)>,
    /// When a scan last advanced.
    scanned_ms: i64,
    checkpoint_cursor: u64,
    /// The request's id, and whether a settlement round waits for it.
    requested_checkpoint: Option<(u64, bool)>,
    reported_unsettled_ms: Option<i64>,
    /// Whether this node has lacked old evidence that `requested` selects.
    is_partial: bool,
}

impl ServedFeed {
    /// Updates `selector`, and returns the remainder of `requested`.
    fn apply_rules(&mut self, rules: &RuleSet) -> Option<Selector> {
        self.selector = self.requested.clone();
        self.selector
            .split_off_rules(|rule| !rule.is_derived_by(rules))
    }

    fn resume_postponed_scans(&mut self, rules: &RuleSet, replica: &Replica) {
        self.postponed.retain_mut(|(selector, covered)| {
            let ready = selector.split_off_rules(selector.build_index_test(rules, replica));
            self.scans
                .extend(ready.map(|ready| (None, Scan::Waiting(ready, covered.clone()))));
            !selector.rules.is_empty()
        });
    }

    /// Notes whether this node lacks selected history, and sends everything again once it has it.
    fn review_history(&mut self, logs: &LogStore) {
        let is_partial = !logs.has_history_from(self.oldest_ms);
        if std::mem::replace(&mut self.is_partial, is_partial) && !is_partial {
            self.postponed
                .push((self.requested.clone(), Coverage::default()));
        }
    }

    /// Removes the facts without a host whose other copies this node may have deleted. An owner would
    /// take such a copy for a second source. They follow when the feed is no longer partial.
    fn withhold_doubtful_copies(&mut self, context: &Context, facts: &mut Vec<Fact>) {
        let count = facts.len();
        facts.retain(
            |Fact {
                 source,
                 contribution,
                 ..
             }| {
                contribution.provenance.get_host().is_some()
                    || !context.is_own_site(SiteId(source.site))
                    || !context.logs.has_deleted_copies_at(contribution.time_ms)
            },
        );
        self.is_partial |= facts.len() < count;
    }

    /// Replaces the queued backlog with a scan of its chunks. A vessel's answers to window requests are
    /// not in the logs yet, and stay.
    fn spill_backlog(&mut self, logs: &LogStore) {
        let chunks = self.queues[Priority::Backlog as usize]
            .extract_if(.., |fact| logs.held.contains(fact.source.into()))
            .map(|fact| {
                let Position { log, sequence } = fact.source.into();
                (log, log.get_chunk_range(sequence))
            });
        match self.scans.back_mut() {
            Some((None, Scan::Logs { missing, .. })) => missing.extend(chunks),
            _ => {
                let (verdicts, missing) = (Vec::new(), chunks.collect());
                self.scans
                    .push_back((None, Scan::Logs { verdicts, missing }));
            }
        }
        self.unspilled_count = self.queues[Priority::Backlog as usize].len();
    }

    fn has_sent_everything(&self) -> bool {
        self.queues.iter().all(Vec::is_empty)
            && self.postponed.is_empty()
            && self.scans.iter().all(|(id, _)| id.is_some())
    }
}

fn is_fed_log(log: LogId) -> bool {
    log.stream.is_evidence() || log.stream == Stream::Verdict
}

fn send_facts(links: &mut Links, connection: ConnectionId, priority: Priority, facts: &[Fact]) {
    for facts in facts.chunks(FACTS_PER_MESSAGE) {
        let Some(link) = links.get_mut(connection) else {
            return;
        };
        let mut batch = Vec::new();
        facts.iter().for_each(|fact| {
            link.flows[priority as usize]
                .encoder
                .put_fact(fact, &mut batch)
        });
        links.send(connection, Message::Facts(priority, batch.into()));
    }
}

#[derive(Default)]
pub struct FeedServer {
    pub summaries: SummaryServer,
    feeds: BTreeMap<SubscriptionKey, ServedFeed>,
    /// A cache of the links that may subscribe to a site's partition. A server has thousands of feeds.
    subscribers: FxHashMap<(SiteId, u16), Vec<ConnectionId>>,
    /// Includes every feed that has a queued or postponed scan.
    scanning: BTreeSet<SubscriptionKey>,
    last_scanned_feed: Option<SubscriptionKey>,
}

impl FeedServer {
    pub fn iter_feeds(
        &self,
        keys: impl std::ops::RangeBounds<SubscriptionKey>,
    ) -> impl Iterator<Item = (&SubscriptionKey, &ServedFeed)> {
        self.feeds.range(keys)
    }

    /// Whether a scan is in progress. One whose owner has stopped reading does not count.
    pub fn is_scanning(&self, clock_ms: i64) -> bool {
        (self.scanning.iter())
            .filter_map(|key| self.feeds.get(key))
            .any(|feed| !feed.scans.is_empty() && clock_ms - feed.scanned_ms < BACKLOG_PAUSE_MS)
    }

    pub fn iter_status_cursors(
        &mut self,
        site: SiteId,
    ) -> impl Iterator<Item = (ConnectionId, &mut SiteStatusCursor)> {
        (self.feeds.range_mut(get_site_keys(site)))
            .map(|(key, feed)| (key.1, &mut feed.site_status))
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        self.feeds.retain(|key, _| key.1 != connection);
        self.summaries.remove_link_state(connection);
    }

    pub fn handle_feed_request(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
        request: FeedRequest,
    ) {
        let (site, connection) = key;
        if let FeedRequest::Subscribe(selector) | FeedRequest::Load { selector, .. } = &request
            && !(selector.is_valid() && may_hold_site(context, site))
        {
            return context.reject_link(connection, "feed_refused");
        }
        if let FeedRequest::Subscribe(_) = request {
            replicas.open_replica(context, site);
            replicas.open_settlement_state(context, site);
            self.feeds.entry(key).or_default();
            self.subscribers.clear();
            send_partial_expiry(context, key, &Coverage::default());
            context.request_reconciliation();
        }
        let Some(feed) = self.feeds.get_mut(&key) else {
            return;
        };
        self.scanning.insert(key);
        match request {
            FeedRequest::Subscribe(selector) => {
                let horizon_ms = selector.rules.iter().map(|rule| rule.horizon_ms).max();
                feed.oldest_ms = (selector.reach_ms.start).saturating_sub(horizon_ms.unwrap_or(0));
                feed.requested = selector;
                feed.apply_rules(&context.rules);
                feed.review_history(&context.logs);
            }
            FeedRequest::Unsubscribe => drop(self.feeds.remove(&key)),
            _ if feed.scans.len() + feed.postponed.len() >= MAX_QUEUED_LOADS => {
                context.reject_link(connection, "feed_overflow")
            }
            FeedRequest::Load { id, selector } => feed
                .scans
                .push_back((Some(id), Scan::Waiting(selector, Coverage::default()))),
            FeedRequest::Resume { id, covered } => {
                let mut missing = context.logs.select_held(site, is_fed_log);
                let selected_count = missing.count_entries() / u64::from(PARTITION_COUNT)
                    * feed.selector.partitions.len() as u64;
                missing.subtract(&covered);
                // The logs hold all partitions, and the index all times.
                if feed.selector != feed.requested
                    || missing.count_entries()
                        > selected_count.clamp(MIN_INDEX_RESUME_ENTRIES, MAX_LOG_RESUME_ENTRIES)
                {
                    return feed
                        .scans
                        .push_back((Some(id), Scan::Waiting(feed.requested.clone(), covered)));
                }
                let mut verdicts = replicas.verdicts.select_positions(site, &feed.selector);
                verdicts.retain(|position| missing.contains(*position));
                let missing = missing
                    .iter()
                    .filter(|(log, _)| log.stream.is_evidence())
                    .collect();
                feed.scans
                    .push_back((Some(id), Scan::Logs { verdicts, missing }));
            }
            FeedRequest::Checkpoint {
                id,
                is_for_settlement,
            } => {
                feed.requested_checkpoint = Some((id, is_for_settlement));
                context.links.schedule_flush(connection, Urgency::Routine);
            }
        }
    }

    pub fn handle_new_rules(&mut self, context: &Context) {
        self.summaries.handle_new_rules(context);
        self.scanning.extend(self.feeds.keys());
        for feed in self.feeds.values_mut() {
            let suspended = feed.apply_rules(&context.rules);
            feed.postponed
                .extend(suspended.map(|selector| (selector, Coverage::default())));
        }
    }

    /// Queues a new fact for the owners of its partition.
    pub fn feed_fact(
        &mut self,
        context: &mut Context,
        fact: &Fact,
        priority: Priority,
        urgency: Urgency,
    ) {
        if self.feeds.is_empty() || !is_ring_fact(context, fact) {
            return;
        }
        let (site, partition) = (
            SiteId(fact.source.site),
            fact.contribution.key.get_partition(),
        );
        let connections = self
            .subscribers
            .entry((site, partition))
            .or_insert_with(|| {
                (self.feeds.range(get_site_keys(site)))
                    .filter(|(_, feed)| feed.requested.partitions.binary_search(&partition).is_ok())
                    .map(|(key, _)| key.1)
                    .collect()
            });
        let mut overflowed = None;
        for connection in connections {
            if let Some(feed) = self.feeds.get_mut(&(site, *connection))
                && feed.selector.selects(partition, &fact.contribution)
            {
                let queue = &mut feed.queues[priority as usize];
                queue.push(fact.clone());
                overflowed = overflowed.or((queue.len() > MAX_QUEUED_FACTS).then_some(*connection));
                context.links.schedule_flush(
                    *connection,
                    if queue.len() >= FACTS_PER_MESSAGE {
                        Urgency::Immediate
                    } else {
                        urgency
                    },
                );
                if priority == Priority::Backlog
                    && queue.len() >= feed.unspilled_count + MAX_QUEUED_BACKLOG_FACTS
                {
                    feed.spill_backlog(&context.logs);
                    self.scanning.insert((site, *connection));
                }
            }
        }
        if let Some(connection) = overflowed {
            context.reject_link(connection, "feed_overflow");
        }
    }

    /// Sends a new verdict of `site` to the owners of `partition`, so that they need not decide.
    pub fn feed_verdict(
        &self,
        context: &mut Context,
        site: SiteId,
        partition: u16,
        verdict: &[u8],
        priority: Priority,
    ) {
        for ((_, connection), feed) in self.feeds.range(get_site_keys(site)) {
            let has_window = context
                .links
                .get(*connection)
                .is_some_and(|link| link.has_window(priority));
            if has_window && feed.selector.partitions.binary_search(&partition).is_ok() {
                context.links.send(
                    *connection,
                    Message::FeedReply(site, FeedReply::Verdict(priority, verdict.to_vec().into())),
                );
            }
        }
    }

    /// Sends the queued facts of the feeds on `connection`, and then any requested checkpoint.
    pub fn flush_feeds(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        connection: ConnectionId,
        priority: Priority,
    ) -> bool {
        let mut has_sent = self
            .summaries
            .flush_feeds(context, replicas, connection, priority);
        let mut completed_sites = Vec::new();
        for (site, replica) in replicas.iter_replicas() {
            let has_window = context
                .links
                .get(connection)
                .is_some_and(|link| link.has_window(priority));
            let Some(feed) = self
                .feeds
                .get_mut(&(*site, connection))
                .filter(|_| has_window)
            else {
                continue;
            };
            let mut facts = std::mem::take(&mut feed.queues[priority as usize]);
            feed.withhold_doubtful_copies(context, &mut facts);
            if priority == Priority::Backlog {
                feed.unspilled_count = 0;
            }
            send_facts(&mut context.links, connection, priority, &facts);
            has_sent |= !facts.is_empty();
            if feed.requested_checkpoint.is_some() {
                feed.review_history(&context.logs);
            }
            let has_sent_everything = feed.has_sent_everything();
            // The channels overtake each other, so a checkpoint goes on both, behind all facts.
            if let Some((id, is_for_settlement)) =
                feed.requested_checkpoint.take_if(|_| has_sent_everything)
            {
                let is_first = feed.checkpoint_cursor == 0 || feed.is_partial;
                let mut changed =
                    context
                        .logs
                        .select_changed(*site, &mut feed.checkpoint_cursor, |log| {
                            log.stream.is_evidence()
                        });
                changed.subtract(&context.logs.unknown_entries);
                if feed.is_partial {
                    // The index lacks the old facts of entries that are held.
                    (changed, feed.checkpoint_cursor) = (Coverage::default(), 0);
                }
                let is_split = *site == context.identity.site
                    && context.membership.view.get_minority().is_some();
                // Each side of a cut mirrors the other's shore sites, and must not settle without them.
                let is_shore_mirror = *site != context.identity.site
                    && context.directory.is_shore_site(*site)
                    && !is_served_by_mirrors(context, *site);
                let checkpoint = FeedCheckpoint {
                    id,
                    changed,
                    is_first,
                    is_complete: is_for_settlement
                        && replica.is_synchronized
                        && replica.is_established(context.clock_ms)
                        && context.durability.failure.is_none()
                        && !feed.is_partial
                        && !is_split
                        && !is_shore_mirror,
                };
                completed_sites.extend(checkpoint.is_complete.then_some(*site));
                context.links.send(
                    connection,
                    Message::FeedReply(*site, FeedReply::Loaded { id }),
                );
                context.links.send(
                    connection,
                    Message::FeedReply(*site, FeedReply::Checkpoint(checkpoint)),
                );
            }
        }
        for site in completed_sites {
            replicas.require_inventory(context, site);
        }
        has_sent
    }

    pub fn report_unsettled_times(&mut self, context: &mut Context, replicas: &Replicas) {
        for ((site, connection), feed) in &mut self.feeds {
            feed.review_history(&context.logs);
            if !feed.postponed.is_empty() {
                self.scanning.insert((*site, *connection));
            }
            // Until it has the settlement logs, a new holder takes everything for unsettled.
            let replica = replicas
                .get_replica(site)
                .filter(|replica| replica.has_settlements);
            let Some(oldest_ms) = replica
                .and_then(|replica| replica.settlement_state.as_ref()?.get_oldest_unsettled_ms())
            else {
                continue;
            };
            let oldest_ms = oldest_ms - oldest_ms.rem_euclid(UNSETTLED_RESOLUTION_MS);
            if feed.reported_unsettled_ms.replace(oldest_ms) != Some(oldest_ms) {
                context.links.send(
                    *connection,
                    Message::FeedReply(*site, FeedReply::Unsettled { oldest_ms }),
                );
            }
        }
    }
}
