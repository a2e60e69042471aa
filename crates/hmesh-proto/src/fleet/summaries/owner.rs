//! An owner's side of the feeds of summaries.
//!
//! A site's records come from the one holder on whose link the owner asks for its proofs, and are
//! replaced when that link is. What only a former holder had could not be proven anyway.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{
    CounterId, Episode, Fact, FeedId, FleetTable, Rule, SummaryCandidate, SummaryPlan,
};
use hmesh_identity::SiteId;

use super::shadow::{Shadow, ShadowReport, SiteState};
use super::watches::Watches;
use super::{get_first_open_day, get_first_retained_day};
use crate::config::WatchStart;
use crate::context::Context;
use crate::link::{LinkKind, SubscriptionKey};
use crate::wire::{Decoder, KeySelector, Message, Priority, SummaryReply, SummaryRequest};

/// As long as a decider waits for each higher rank.
const RANK_WAIT_MS: i64 = 300;
/// A site that has all the evidence normally decides by itself within this time.
const SINGLE_SITE_WAIT_MS: i64 = 600;
/// Stored records wait this long for the other sites' lists of decided episodes.
const CLAIM_WAIT_MS: i64 = 800;
/// A key is watched early for the events of this recent past, and of the future.
const EARLY_AGE_MS: i64 = 60_000;
/// About a millisecond.
const ENTITIES_PER_SLICE: usize = 256;
const SWEEP_INTERVAL_MS: i64 = 600_000;

pub(super) struct SummaryFeed {
    connection: ConnectionId,
    /// Names the feed on the wire.
    id: u64,
    pub(super) table_id: FeedId,
    is_complete: bool,
    subscribed_ms: i64,
    /// By [`Priority`].
    decoders: [Decoder; 2],
}

/// The summaries and the watches of a delegate's partitions.
pub struct SummaryOwner {
    pub(super) table: FleetTable,
    counters: Vec<CounterId>,
    /// This node's rank among the owners of each partition.
    ranks: BTreeMap<u16, usize>,
    /// A feed whose link has closed stays until its successor starts, for the bound of the others.
    pub(super) feeds: BTreeMap<SiteId, SummaryFeed>,
    pub(super) watches: Watches,
    shadow: Shadow,
    first_day: i32,
    /// Candidates whose windows end by this time may have been discarded as expired.
    discarded_end_ms: i64,
    next_sweep_ms: i64,
}

fn create_table(context: &Context) -> (FleetTable, Vec<CounterId>) {
    let plan = Arc::new(SummaryPlan::new(context.rules.clone()));
    (FleetTable::new(plan.clone()), plan.list_counters())
}

impl SummaryOwner {
    pub fn new(context: &Context) -> Self {
        let (table, counters) = create_table(context);
        Self {
            table,
            counters,
            ranks: BTreeMap::new(),
            feeds: BTreeMap::new(),
            watches: Watches::default(),
            shadow: Shadow::default(),
            first_day: i32::MIN,
            discarded_end_ms: i64::MIN,
            next_sweep_ms: context.clock_ms + SWEEP_INTERVAL_MS,
        }
    }

    /// Counts the bytes of a message that crosses between sites.
    fn record_message(&mut self, context: &Context, connection: ConnectionId, message: &Message) {
        if (context.links.get(connection)).is_some_and(|link| link.kind != LinkKind::Site) {
            self.shadow.record_message(message);
        }
    }

    fn send_requests(&mut self, context: &mut Context) {
        for (site, request) in std::mem::take(&mut self.watches.requests) {
            if let Some(connection) = self.feeds.get(&site).map(|feed| feed.connection) {
                let message = Message::SummaryRequest(site, request);
                self.record_message(context, connection, &message);
                context.links.send(connection, message);
            }
        }
    }

    /// Ends all feeds. The next reconciliation loads everything again, under the present rules.
    pub fn reset_feeds(&mut self, context: &mut Context) {
        self.watches.reset_watches(&context.rules);
        (self.watches.requests).extend(
            self.feeds
                .keys()
                .map(|site| (*site, SummaryRequest::Unsubscribe)),
        );
        self.send_requests(context);
        self.feeds.clear();
        self.ranks.clear();
        self.discarded_end_ms = i64::MIN;
        self.shadow.excuse_verdicts();
        (self.table, self.counters) = create_table(context);
        context.request_reconciliation();
    }

    /// Follows the partitions in `ranks` on `links`, which has the link to a holder of each site.
    pub fn reconcile_feeds(
        &mut self,
        context: &mut Context,
        ranks: impl Iterator<Item = (u16, usize)> + Clone,
        links: impl Iterator<Item = SubscriptionKey>,
    ) {
        let first_day = get_first_retained_day(context);
        if std::mem::replace(&mut self.first_day, first_day) > first_day
            || self.discarded_end_ms > context.logs.get_retention_start_ms()
        {
            tracing::debug!("reloading the summaries, since the retention start has moved back");
            self.reset_feeds(context);
        }
        let is_changed = !(ranks.clone().map(|rank| rank.0)).eq(self.ranks.keys().copied());
        if !ranks.clone().eq(self
            .ranks
            .iter()
            .map(|(partition, rank)| (*partition, *rank)))
        {
            self.ranks = ranks.collect();
        }
        if is_changed {
            self.table
                .set_partitions(&Vec::from_iter(self.ranks.keys().copied()));
            self.forget_other_episodes(context);
        }
        for (site, connection) in links {
            let is_new = (self.feeds.get(&site)).is_none_or(|feed| feed.connection != connection);
            if is_new {
                self.replace_feed(context, site, connection);
            }
            if is_new || is_changed {
                let request = SummaryRequest::Subscribe {
                    feed: self.feeds[&site].id,
                    partitions: self.ranks.keys().copied().collect(),
                    counters: self.counters.clone(),
                };
                self.watches.requests.push((site, request));
            }
            if is_new {
                self.watches.repeat_watches(site);
            }
        }
        self.send_requests(context);
        let get_site_state = |site: SiteId| {
            let feed = self.feeds.get(&site)?;
            context.links.get(feed.connection)?;
            Some(SiteState {
                subscribed_ms: feed.subscribed_ms,
                is_complete: feed.is_complete,
            })
        };
        (self.shadow).check_overdue_verdicts(context.clock_ms, &mut self.watches, get_site_state);
    }

    fn replace_feed(&mut self, context: &mut Context, site: SiteId, connection: ConnectionId) {
        self.watches
            .requests
            .push((site, SummaryRequest::Unsubscribe));
        self.send_requests(context);
        let feed = SummaryFeed {
            connection,
            id: context.allocate_id(),
            table_id: self.table.open_feed(),
            is_complete: false,
            subscribed_ms: context.clock_ms,
            decoders: Default::default(),
        };
        if let Some(former) = self.feeds.insert(site, feed) {
            self.table.close_feed(former.table_id);
        }
    }

    fn forget_other_episodes(&mut self, context: &Context) {
        let start_ms = context.logs.get_retention_start_ms();
        self.discarded_end_ms = self.discarded_end_ms.max(start_ms);
        let is_kept = |episode: &Episode| {
            self.ranks.contains_key(&episode.key.get_partition())
                && episode.get_time_range().end > start_ms
        };
        self.watches.retain_episodes(is_kept);
        self.shadow.retain_verdicts(is_kept, start_ms);
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        id: u64,
        reply: SummaryReply,
    ) {
        self.record_message(
            context,
            connection,
            &Message::SummaryReply(site, id, reply.clone()),
        );
        let feed = self.feeds.get_mut(&site);
        let Some(feed) = feed.filter(|feed| (feed.connection, feed.id) == (connection, id)) else {
            return;
        };
        match reply {
            SummaryReply::Records(priority, batch) => {
                if (self
                    .table
                    .merge_batch(feed.table_id, &batch, priority == Priority::Live))
                .is_none()
                {
                    return context.reject_link(connection, "message_malformed");
                }
                self.evaluate_entities(context, true, usize::MAX);
            }
            SummaryReply::Decided(prefixes) => self.watches.add_claims(site, prefixes),
            SummaryReply::Complete(is_complete) => feed.is_complete = is_complete,
            SummaryReply::Facts {
                priority,
                facts,
                page,
            } => {
                let mut input = &facts[..];
                while !input.is_empty() {
                    let fact = feed.decoders[priority as usize].take_fact(&mut input);
                    let Some(fact) = fact.filter(|fact| fact.source.site == site.0) else {
                        return context.reject_link(connection, "message_malformed");
                    };
                    self.shadow.record_watched_fact(&fact, context.clock_ms);
                }
                if let Some((id, end)) = page {
                    self.watches.handle_page(site, id, end);
                }
                self.shadow.confirm_verdicts(&mut self.watches);
            }
        }
        self.send_requests(context);
    }

    /// Evaluates up to `limit` entities. Returns whether more may remain.
    fn evaluate_entities(&mut self, context: &Context, is_live: bool, limit: usize) -> bool {
        let early_from_ms = match context.config.summary_shadow {
            Some(WatchStart::Early) => context.unix_ms - EARLY_AGE_MS,
            _ => i64::MAX,
        };
        let mut candidates = Vec::new();
        let has_more = (0..limit).all(|_| {
            self.table
                .evaluate_entity(is_live, early_from_ms, &mut candidates)
        });
        for candidate in candidates {
            self.add_candidate(context, candidate, is_live);
        }
        self.watches.start_due_watches(context.clock_ms);
        has_more
    }

    fn add_candidate(
        &mut self,
        context: &Context,
        candidate: SummaryCandidate,
        is_live: bool,
    ) -> Option<()> {
        let SummaryCandidate { episode, feeds } = candidate;
        let end_ms = episode.get_time_range().end;
        if self.watches.is_decided(&episode) {
            return None;
        }
        if end_ms <= context.logs.get_retention_start_ms() {
            self.discarded_end_ms = self.discarded_end_ms.max(end_ms);
            return None;
        }
        let rule = context.rules.get_rule(episode.key.rule)?;
        let is_current = is_live || end_ms > context.unix_ms - EARLY_AGE_MS;
        let selector = KeySelector {
            key: episode.key.clone(),
            derivation_id: rule.derivation_id(),
            times_ms: rule.get_evidence_times(&episode),
            priority: if is_current {
                Priority::Live
            } else {
                Priority::Backlog
            },
        };
        let wait_ms = *self.ranks.get(&episode.key.get_partition())? as i64 * RANK_WAIT_MS
            + i64::from(feeds.len() == 1) * SINGLE_SITE_WAIT_MS
            + i64::from(!is_current) * CLAIM_WAIT_MS;
        let sites = (self.feeds.iter())
            .filter(|(_, feed)| feeds.binary_search(&feed.table_id).is_ok())
            .map(|(site, _)| *site);
        (self.watches).add_candidate((episode, selector), sites, (context.clock_ms, wait_ms));
        Some(())
    }

    /// Does one slice of deferred work. Returns whether more remains.
    pub fn run_slice(&mut self, context: &mut Context) -> bool {
        let mut has_work = self.evaluate_entities(context, false, ENTITIES_PER_SLICE);
        if !has_work && context.clock_ms >= self.next_sweep_ms {
            has_work = (self.table).sweep_shard(self.first_day..get_first_open_day(context));
            if !has_work {
                self.next_sweep_ms = context.clock_ms + SWEEP_INTERVAL_MS;
                self.forget_other_episodes(context);
            }
        }
        self.send_requests(context);
        has_work
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        let has_requests = !self.watches.requests.is_empty();
        has_requests
            .then_some(i64::MIN)
            .or(self.watches.poll_timeout())
    }

    /// Ends the watch of an episode whose verdict this node has checked or written.
    pub fn mark_decided(&mut self, episode: &Episode) {
        if self.ranks.contains_key(&episode.key.get_partition()) && !self.shadow.is_pending(episode)
        {
            self.watches.mark_decided(episode);
        }
    }

    /// Notes `facts` that a feed of facts has brought in `byte_count` bytes.
    pub fn record_fed_facts(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        (priority, byte_count): (Priority, usize),
        facts: &[Fact],
    ) {
        let is_remote =
            (context.links.get(connection)).is_some_and(|link| link.kind != LinkKind::Site);
        (self.shadow).record_fed_facts(
            facts,
            usize::from(is_remote) * byte_count,
            priority,
            context.clock_ms,
        );
    }

    /// Expects the watches to supply `facts`, with which the ring has just decided `episode`.
    pub fn expect_witness(
        &mut self,
        context: &Context,
        (rule, episode): (&Rule, &Episode),
        facts: &[Fact],
    ) {
        // The ring may still have the facts of an expired window, which is no candidate.
        if episode.get_time_range().end <= context.logs.get_retention_start_ms() {
            return tracing::debug!(?episode, "expecting no watch of an expired window");
        }
        // A witness that was found before a change of rules may be none afterwards.
        let is_current = context
            .rules
            .get_rule(rule.id())
            .is_some_and(|current| **current == *rule);
        if let Some(&rank) = self.ranks.get(&episode.key.get_partition())
            && is_current
            && !self.watches.is_decided(episode)
        {
            (self.shadow).expect_witness(episode, facts, rank == 0, context.clock_ms);
            self.shadow.confirm_verdicts(&mut self.watches);
        }
    }

    #[cfg(test)]
    pub fn get_watches(&self) -> &Watches {
        &self.watches
    }

    pub fn take_report(&mut self) -> ShadowReport {
        ShadowReport {
            watch_count: std::mem::take(&mut self.watches.started_count),
            ..std::mem::take(&mut self.shadow.report)
        }
    }

    pub fn get_violation(&self) -> Option<&'static str> {
        self.shadow.violation
    }
}
