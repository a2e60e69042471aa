//! An owner's side of the feed of one site.
//!
//! Invariant: every selected fact in `covered` has been delivered, or is selected by one of
//! `loads`. A load is forgotten only at a checkpoint from the server that completed it, and that
//! checkpoint replaces what earlier servers vouched for. So coverage never widens with a selector.

use std::collections::BTreeMap;
use std::ops::Range;

use hmesh_api::ConnectionId;
use hmesh_correlate::Fact;
use hmesh_identity::SiteId;
use rand::Rng;

use super::owner::RingOwner;
use crate::context::Context;
use crate::link::Links;
use crate::log::{Coverage, Position, Stream};
use crate::routing::{is_current_holder, require_holder};
use crate::wire::{FeedCheckpoint, FeedReply, FeedRequest, Message, Priority, Selector};

/// A checkpoint lists every active log of the site; a resumed feed scans what came after it.
const CHECKPOINT_INTERVAL_MS: i64 = 30_000;
/// With more loads than this waiting for a server, everything is loaded again instead.
const MAX_LOADS: usize = 64;
/// A feed leaves a server that is no longer a holder at two reviews in a row.
const SERVER_REVIEW_MS: std::ops::Range<i64> = 5000..25_000;
/// The same for a live shore site. Its delegates need not catch up, and a former one may be far
/// from the root of its tree.
const DELEGATE_REVIEW_MS: std::ops::Range<i64> = 1000..4000;

#[derive(Default)]
pub struct Feed {
    pub connection: Option<ConnectionId>,
    pub subscribed_ms: i64,
    pub oldest_unsettled_ms: Option<i64>,
    /// When the backlog channel last brought unflooded evidence.
    backlog_received_ms: Option<i64>,
    /// When it last did so outside a scan, because the server itself was receiving a backlog.
    backlog_relayed_ms: Option<i64>,
    /// The highest event time received.
    newest_event_ms: Option<i64>,
    /// The same at the last subscription. A scan may repeat the facts up to this time.
    delivered_event_ms: Option<i64>,
    review_ms: i64,
    is_server_outdated: bool,
    covered: Option<Coverage>,
    loads: BTreeMap<u64, Selector>,
    /// The last request sent, until the server has finished it.
    unfinished_id: Option<u64>,
    /// The same for loads and resumptions only.
    scan_id: Option<u64>,
    /// The highest request that the server has finished.
    loaded_id: u64,
    requested_checkpoint: Option<u64>,
    received_checkpoint: Option<FeedCheckpoint>,
    next_checkpoint_ms: i64,
    /// The last checkpoint, if the server had everything of its site that it could get.
    complete_checkpoint: Option<u64>,
    /// Whether the last checkpoint was a first and empty one, as all are if the server lacks selected history.
    is_partial: bool,
}

/// What a feed needs to send requests.
pub struct FeedSender<'a> {
    pub site: SiteId,
    pub links: &'a mut Links,
    pub last_id: &'a mut u64,
}

impl FeedSender<'_> {
    fn allocate_id(&mut self) -> u64 {
        *self.last_id += 1;
        *self.last_id
    }

    fn send_request(&mut self, connection: Option<ConnectionId>, request: FeedRequest) {
        if let Some(connection) = connection {
            self.links
                .send(connection, Message::FeedRequest(self.site, request));
        }
    }
}

impl Feed {
    pub fn covers(&self, coverage: &Coverage) -> bool {
        self.covered
            .as_ref()
            .is_some_and(|covered| covered.is_superset(coverage))
    }

    /// Whether the server is reading stored facts for this feed.
    pub fn is_scanning(&self) -> bool {
        self.connection.is_some() && self.scan_id.is_some()
    }

    pub fn is_complete_since(&self, id: u64) -> bool {
        self.loads.is_empty()
            && self
                .complete_checkpoint
                .is_some_and(|checkpoint| checkpoint > id)
    }

    /// Moves the feed to another server, or to none. `new_loads` select what `live` adds to the
    /// former selector, and `full_loads` everything needed.
    pub fn change_server(
        &mut self,
        requester: &mut FeedSender,
        connection: Option<ConnectionId>,
        live: &Selector,
        new_loads: Vec<Selector>,
        full_loads: Vec<Selector>,
    ) {
        requester.send_request(self.connection, FeedRequest::Unsubscribe);
        self.connection = connection;
        self.is_server_outdated = false;
        self.delivered_event_ms = self.newest_event_ms;
        self.subscribed_ms = requester.links.clock_ms;
        self.requested_checkpoint = None;
        self.received_checkpoint = None;
        self.next_checkpoint_ms = 0;
        (self.unfinished_id, self.scan_id) = (None, None);
        let unconfirmed: Vec<Selector> = std::mem::take(&mut self.loads)
            .into_values()
            .chain(new_loads)
            .collect();
        requester.send_request(connection, FeedRequest::Subscribe(live.clone()));
        let Some(covered) = self.covered.clone() else {
            return self.send_loads(requester, full_loads);
        };
        let id = *self.unfinished_id.insert(requester.allocate_id());
        self.scan_id = Some(id);
        requester.send_request(connection, FeedRequest::Resume { id, covered });
        self.send_loads(requester, unconfirmed);
    }

    /// Subscribes again, so that the server forgets the loads of rules that `live` lacks.
    pub fn change_rules(
        &mut self,
        requester: &mut FeedSender,
        live: &Selector,
        new_loads: Vec<Selector>,
        full_loads: Vec<Selector>,
    ) {
        self.loads.retain(|_, load| {
            load.rules.retain(|rule| live.rules.contains(rule));
            !load.rules.is_empty()
        });
        self.change_server(requester, self.connection, live, new_loads, full_loads);
    }

    /// Replaces the live selector, and loads the stored facts that it adds.
    pub fn change_selector(
        &mut self,
        requester: &mut FeedSender,
        live: &Selector,
        loads: Vec<Selector>,
    ) {
        requester.send_request(self.connection, FeedRequest::Subscribe(live.clone()));
        self.send_loads(requester, loads);
        if self.connection.is_none() && self.loads.len() > MAX_LOADS {
            self.loads.clear();
            self.covered = None;
            self.complete_checkpoint = None;
        }
    }

    fn send_loads(&mut self, requester: &mut FeedSender, loads: Vec<Selector>) {
        for selector in loads {
            let id = *self.unfinished_id.insert(requester.allocate_id());
            self.scan_id = Some(id);
            requester.send_request(
                self.connection,
                FeedRequest::Load {
                    id,
                    selector: selector.clone(),
                },
            );
            self.loads.insert(id, selector);
        }
    }

    /// Applies a checkpoint that has arrived on both channels, and requests the next when due.
    pub fn advance_checkpoints(&mut self, requester: &mut FeedSender, is_for_settlement: bool) {
        if let Some(checkpoint) = self
            .received_checkpoint
            .take_if(|_| self.unfinished_id.is_none())
        {
            let is_partial = checkpoint.is_first && checkpoint.changed.is_empty();
            if !std::mem::replace(&mut self.is_partial, is_partial) && is_partial {
                // The site may only have no evidence yet, which a second checkpoint shows.
                self.next_checkpoint_ms = 0;
            }
            let mut covered = self
                .covered
                .take()
                .filter(|_| !checkpoint.is_first)
                .unwrap_or_default();
            covered.extend(checkpoint.changed.iter_site(requester.site));
            self.covered = Some(covered);
            self.loads.retain(|id, _| *id > checkpoint.id);
            self.requested_checkpoint = None;
            self.complete_checkpoint = checkpoint.is_complete.then_some(checkpoint.id);
        }
        let is_idle = self.connection.is_some()
            && self.unfinished_id.is_none()
            && self.requested_checkpoint.is_none();
        if is_idle
            && (!self.loads.is_empty() || requester.links.clock_ms >= self.next_checkpoint_ms)
        {
            self.next_checkpoint_ms = requester.links.clock_ms + CHECKPOINT_INTERVAL_MS;
            let id = *self.requested_checkpoint.insert(requester.allocate_id());
            self.unfinished_id = Some(id);
            requester.send_request(
                self.connection,
                FeedRequest::Checkpoint {
                    id,
                    is_for_settlement,
                },
            );
        }
    }
}

/// Keeps a feed on its server while that answers. A former holder stays synchronized for as
/// long as it serves a feed, so leaving it can wait until its successor has caught up, and the
/// owners leave at different times.
pub(super) fn choose_server(
    context: &mut Context,
    site: SiteId,
    feed: &mut Feed,
) -> Option<ConnectionId> {
    let Some(current) = feed.connection else {
        return require_holder(context, site);
    };
    context.links.keep_link(current);
    if (context.links.get(current)).is_some_and(|link| {
        link.is_peer_exhausted
            || link.is_peer_in_minority() && !is_current_holder(context, site, current)
    }) {
        return require_holder(context, site).or(Some(current));
    }
    if context.clock_ms < feed.review_ms {
        return Some(current);
    }
    let is_outdated = !is_current_holder(context, site, current);
    if std::mem::replace(&mut feed.is_server_outdated, is_outdated) && is_outdated {
        return require_holder(context, site).or(Some(current));
    }
    let review_ms = if context.directory.live_shore_sites.contains(&site) {
        DELEGATE_REVIEW_MS
    } else {
        SERVER_REVIEW_MS
    };
    feed.review_ms = context.clock_ms + context.random.random_range(review_ms);
    Some(current)
}

impl RingOwner {
    pub fn get_feed_link(&self, site: SiteId) -> Option<ConnectionId> {
        self.owner.as_ref()?.feeds.get(&site)?.connection
    }

    /// Whether the checkpoints of its site's feed, which list the signed entries, omit `position`.
    pub fn is_uncovered(&self, position: Position) -> bool {
        (self.owner.as_ref())
            .and_then(|owner| owner.feeds.get(&position.log.site)?.covered.as_ref())
            .is_some_and(|covered| !covered.contains(position))
    }

    /// Whether the feed of `site` may lack selected facts. A load may select a time that the last
    /// checkpoint did not.
    pub fn may_have_partial_feed(&self, site: SiteId) -> bool {
        (self.owner.as_ref().and_then(|owner| owner.feeds.get(&site)))
            .is_some_and(|feed| !feed.loads.is_empty() || feed.is_partial)
    }

    /// Returns the event times for which a connected feed has yet to load facts of `key`, whose rule
    /// has `horizon_ms`.
    pub fn list_loading_times(
        &self,
        key: &hmesh_correlate::Key,
        horizon_ms: i64,
    ) -> Vec<Range<i64>> {
        let Some(owner) = &self.owner else {
            return Vec::new();
        };
        let partition = key.get_partition();
        let unrequested_ms =
            (owner.partitions.get(&partition)).map(|state| i64::MIN..state.low_watermark_ms);
        let loads = (owner.feeds.values().filter(|feed| feed.is_scanning()))
            .flat_map(|feed| feed.loads.range(feed.loaded_id + 1..))
            .map(|(_, load)| load)
            .filter(|load| load.partitions.binary_search(&partition).is_ok())
            .filter(|load| load.rules.iter().any(|rule| rule.id == key.rule));
        let convert_reach = |reach_ms: i64| reach_ms.saturating_sub(horizon_ms);
        (loads
            .map(|load| load.reach_ms.clone())
            .chain(unrequested_ms))
        .map(|reach_ms| convert_reach(reach_ms.start)..convert_reach(reach_ms.end))
        .collect()
    }

    /// Whether the ring's index has the facts of `key` from `site` that reach `time_ms`.
    pub fn has_loaded(&self, site: SiteId, key: &hmesh_correlate::Key, time_ms: i64) -> bool {
        let partition =
            (self.owner.as_ref()).and_then(|owner| owner.partitions.get(&key.get_partition()));
        partition.is_some_and(|partition| partition.low_watermark_ms <= time_ms)
            && !self.may_have_partial_feed(site)
    }

    /// Whether an earlier subscription may have delivered `fact` already.
    pub fn may_have_received(&self, fact: &Fact) -> bool {
        (self.owner.as_ref())
            .and_then(|owner| {
                owner
                    .feeds
                    .get(&SiteId(fact.source.site))?
                    .delivered_event_ms
            })
            .is_some_and(|delivered_ms| fact.contribution.time_ms <= delivered_ms)
    }

    /// Whether the feed of `site` has brought old evidence within the last `pause_ms`.
    pub fn is_feed_catching_up(&self, context: &Context, site: SiteId, pause_ms: i64) -> bool {
        (self.owner.as_ref())
            .and_then(|owner| owner.feeds.get(&site)?.backlog_received_ms)
            .is_some_and(|received_ms| context.clock_ms - received_ms < pause_ms)
    }

    /// Whether the server of `site` has passed on a backlog of its own within the last `pause_ms`.
    pub fn is_feed_relaying_backlog(&self, context: &Context, site: SiteId, pause_ms: i64) -> bool {
        (self.owner.as_ref())
            .and_then(|owner| owner.feeds.get(&site)?.backlog_relayed_ms)
            .is_some_and(|relayed_ms| context.clock_ms - relayed_ms < pause_ms)
    }

    /// Indexes the requested facts of `batch`, and appends them to `facts`, which must be empty.
    /// `candidate_count` is the length of the decider's queue. Returns whether a scan sent the facts.
    pub fn handle_facts(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        priority: Priority,
        mut batch: &[u8],
        facts: &mut Vec<Fact>,
        candidate_count: usize,
    ) -> bool {
        let (mut is_scan, byte_count) = (false, batch.len());
        while !batch.is_empty()
            && let Some(link) = context.links.get_mut(connection)
        {
            let fact = link.flows[priority as usize].decoder.take_fact(&mut batch);
            let Some(fact) =
                fact.filter(|fact| Position::from(fact.source).log.stream.is_evidence())
            else {
                context.reject_link(connection, "message_malformed");
                break;
            };
            let feed = (self.owner.as_mut())
                .and_then(|owner| owner.feeds.get_mut(&SiteId(fact.source.site)));
            match feed.filter(|feed| feed.connection == Some(connection)) {
                Some(feed) => {
                    if priority == Priority::Backlog
                        && Position::from(fact.source).log.stream == Stream::Evidence
                    {
                        feed.backlog_received_ms = Some(context.clock_ms);
                        if !feed.is_scanning() {
                            feed.backlog_relayed_ms = Some(context.clock_ms);
                        }
                    }
                    is_scan |= priority == Priority::Backlog && feed.is_scanning();
                    feed.newest_event_ms =
                        feed.newest_event_ms.max(Some(fact.contribution.time_ms));
                    facts.push(fact);
                }
                None => context.count_drop("fact_unsolicited"),
            }
            context.counters.feed_facts[priority as usize] += 1;
        }
        if let Some(owner) = &mut self.owner {
            if let Some(summaries) = &mut owner.summaries {
                summaries.record_fed_facts(context, connection, (priority, byte_count), facts);
            }
            if is_scan {
                owner.insert_in_bulk(context, facts);
                owner.record_scan_progress(context, facts.len());
                owner.retain_late_facts(context, facts);
            } else if owner.is_overloaded(candidate_count) {
                owner.insert_in_bulk(context, facts);
            } else {
                owner.engine.insert_facts(facts);
            }
        }
        is_scan
    }

    pub fn handle_feed_reply(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        site: SiteId,
        reply: FeedReply,
    ) {
        let feed = self
            .owner
            .as_mut()
            .and_then(|owner| owner.feeds.get_mut(&site));
        let Some(feed) = feed.filter(|feed| feed.connection == Some(connection)) else {
            return;
        };
        match reply {
            FeedReply::Loaded { id } => {
                feed.loaded_id = feed.loaded_id.max(id);
                feed.unfinished_id.take_if(|unfinished| *unfinished == id);
                if feed
                    .scan_id
                    .take_if(|unfinished| *unfinished == id)
                    .is_some()
                {
                    context.request_reconciliation();
                }
            }
            FeedReply::Checkpoint(checkpoint)
                if feed.requested_checkpoint == Some(checkpoint.id) =>
            {
                feed.received_checkpoint = Some(checkpoint);
            }
            FeedReply::Checkpoint(_) | FeedReply::Verdict(..) => {}
            FeedReply::Unsettled { oldest_ms } => {
                feed.oldest_unsettled_ms = Some(oldest_ms);
                context.request_reconciliation();
            }
        }
    }
}
