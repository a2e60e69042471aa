//! An owner's side of the feeds: it finds candidates in the summaries, and indexes their watched facts.
//!
//! A site's records come from the one holder on whose link the owner asks for its proofs, and are
//! replaced when that link is. What only a former holder had could not be proven anyway.
//!
//! The caller chooses the partitions and the links. Nothing here reads a local replica.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{
    CandidateBasis, CounterId, Engine, Episode, EvidenceIndex, Fact, FeedId, FleetTable, Key,
    RuleSet, SummaryCandidate, SummaryPlan,
};
use hmesh_identity::SiteId;
use hmesh_verdict::{MAX_PROVEN_FACTS, VerdictBody};

use super::watch_queues::{QueueKey, WatchClass, WatchKind};
use super::watches::{Watch, WatchCandidate, Watches};
use super::{get_first_open_day, get_first_retained_day};
use crate::context::{Context, QueueId};
use crate::link::SubscriptionKey;
use crate::log::Position;
use crate::timing::{
    ANSWER_TIMEOUT_MS, RANK_WAIT_MS, RECENT_EVENT_MS, SINGLE_SITE_WAIT_MS, VERDICT_TRANSIT_MS,
};
use crate::wire::{
    Decoder, KeySelector, Message, PageEnd, PreviewUpdate, Priority, SummaryReply, SummaryRequest,
};

/// A key is watched early for the events of this recent past, and of the future.
const EARLY_AGE_MS: i64 = 60_000;
/// The ranks that check a sampled verdict. One of them has not signed it, and so finds a false one.
const CHECKING_OWNER_COUNT: usize = 2;
/// A few milliseconds.
const ENTITIES_PER_SLICE: usize = 1024;
/// A new owner has a feed of every reachable site within this time.
const DIAL_TIME_MS: i64 = 5000;
/// A watch and its part of the decider's state take about 2 kB, and all together a quarter as much as the table.
const TABLE_BYTES_PER_WATCH: usize = 8192;
/// While a queue of watches is full, one slice of deferred shards is evaluated this often, for the other queues.
const DEFERRED_INTERVAL_MS: i64 = 100;
const SWEEP_INTERVAL_MS: i64 = 600_000;
/// The index keeps the facts of ended watches until it has this many bytes, and twice as many as the
/// running watches had loaded. Then it is emptied, and those load their facts again.
const MIN_COMPACTED_INDEX_BYTES: u64 = 16 << 20;

pub(super) struct SummaryFeed {
    /// `None` once the link has closed. The loopback link returns with the same id.
    connection: Option<ConnectionId>,
    /// Names the feed on the wire.
    id: u64,
    pub(super) table_id: FeedId,
    is_complete: bool,
    /// Whether the holder's list of decided episodes has arrived.
    has_claims: bool,
    /// Since when the holder has been degraded.
    degraded_ms: Option<i64>,
    /// When the holder last reported a backlog.
    backlog_ms: Option<i64>,
    /// The records that have arrived while the feed was incomplete.
    loaded_record_count: usize,
    /// By [`Priority`].
    decoders: [Decoder; 2],
}

/// Which changes are evaluated.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evaluation {
    Live,
    Backlog,
    /// Those of a requeued shard. Its candidates are not deferred again, so each gets its turn.
    Deferred,
    /// Those of a requeued shard, while some queue has no room for its candidates.
    Retried,
}

/// What a reply has brought for the decider.
pub enum Delivery {
    /// The engine may have candidates. Their verdicts may still be in transit if `is_backlog`.
    Facts { is_backlog: bool },
    /// An unchecked verdict.
    Verdict(Vec<u8>),
}

/// The summaries and the watches of some partitions.
pub struct SummaryOwner {
    /// Has the facts of the watched episodes. Its other candidates are incomplete, and must be ignored.
    pub engine: Engine,
    pub(super) table: FleetTable,
    counters: Vec<CounterId>,
    /// This node's rank among the owners of each partition.
    ranks: BTreeMap<u16, usize>,
    /// A feed whose link has closed stays until its successor starts, for the bound of the others.
    pub(super) feeds: BTreeMap<SiteId, SummaryFeed>,
    pub(super) watches: Watches,
    /// The sites whose previews had defaults at the last reconciliation, or have had any since.
    default_sites: BTreeSet<SiteId>,
    /// When this node last gained a partition.
    acquired_ms: i64,
    first_day: i32,
    /// Candidates whose windows end by this time may have been discarded as expired.
    discarded_end_ms: i64,
    next_sweep_ms: i64,
    next_retry_ms: i64,
    /// The suspended episodes whose facts an audit or a comparison has yet to read from the index.
    unaudited: VecDeque<Episode>,
    /// The size of the index at the first sweep after it was emptied.
    loaded_index_bytes: Option<u64>,
}

/// Returns the times of the facts that decide `episode`, and whether it is within its rule's scope.
fn get_watched_times(rules: &RuleSet, episode: &Episode) -> Option<Range<i64>> {
    let (key, window_ms) = (&episode.key, episode.get_time_range());
    let times_ms = rules.get_rule(key.rule)?.get_evidence_times(episode);
    let former_ms = (rules.get_versions(key.rule))
        .and_then(|versions| versions.get_evidence_times(key, window_ms.start));
    Some(former_ms.map_or(times_ms.start, |former| former.start.min(times_ms.start))..times_ms.end)
}

impl SummaryOwner {
    /// Creates an owner without partitions, and empties `index` for its facts.
    pub fn new(context: &Context, index: Box<dyn EvidenceIndex>) -> Self {
        let plan = Arc::new(SummaryPlan::new(context.rules.clone()));
        let max_watches = context.config.get_summary_memory_bytes() / TABLE_BYTES_PER_WATCH;
        let mut engine = Engine::new(context.rules.clone(), index);
        engine.clear();
        Self {
            engine,
            counters: plan.list_counters(),
            table: FleetTable::new(plan),
            ranks: BTreeMap::new(),
            feeds: BTreeMap::new(),
            default_sites: BTreeSet::new(),
            acquired_ms: context.clock_ms,
            watches: Watches::new(max_watches, &context.rules),
            first_day: i32::MIN,
            discarded_end_ms: i64::MIN,
            next_sweep_ms: context.clock_ms + SWEEP_INTERVAL_MS,
            next_retry_ms: 0,
            unaudited: VecDeque::new(),
            loaded_index_bytes: None,
        }
    }

    /// Empties `index`, and moves the records to it that exceed the memory limit.
    pub fn set_spill(&mut self, context: &Context, index: Box<dyn EvidenceIndex>) {
        (self.table).set_spill(index, context.config.get_summary_memory_bytes());
    }

    fn send_requests(&mut self, context: &mut Context) {
        for episode in self.watches.joined_episodes.drain(..) {
            self.engine.reopen_episode(&episode);
        }
        context.counters.watches += std::mem::take(&mut self.watches.started_count);
        for (site, request) in self.watches.take_messages(context.clock_ms) {
            if let Some(connection) = self.feeds.get(&site).and_then(|feed| feed.connection) {
                (context.links).send(connection, Message::SummaryRequest(site, request));
            }
        }
    }

    fn end_feed(&mut self, context: &mut Context, site: SiteId) -> Option<SummaryFeed> {
        let feed = self.feeds.remove(&site)?;
        let request = Message::SummaryRequest(site, SummaryRequest::Unsubscribe);
        if let Some(connection) = feed.connection {
            context.links.send(connection, request);
        }
        self.table.close_feed(feed.table_id);
        Some(feed)
    }

    pub fn remove_link_state(&mut self, connection: ConnectionId) {
        for feed in self.feeds.values_mut() {
            feed.connection.take_if(|used| *used == connection);
        }
    }

    /// Ends all feeds. The next reconciliation loads everything again, under the present rules.
    pub fn reset_feeds(&mut self, context: &mut Context) {
        self.watches.reset_watches(&context.rules);
        for site in Vec::from_iter(self.feeds.keys().copied()) {
            self.end_feed(context, site);
        }
        self.ranks.clear();
        self.discarded_end_ms = i64::MIN;
        let plan = Arc::new(SummaryPlan::new(context.rules.clone()));
        self.counters = plan.list_counters();
        self.table.reset(plan);
        self.clear_index(context);
        self.engine.set_rules(context.rules.clone());
        self.engine.expire(i64::MIN);
        context.request_reconciliation();
    }

    /// Drops all facts, and makes the started watches load theirs again.
    fn clear_index(&mut self, context: &Context) {
        (self.unaudited.drain(..)).for_each(|episode| self.table.defer_episode(&episode));
        self.engine.clear();
        self.loaded_index_bytes = None;
        (self.feeds.keys()).for_each(|site| {
            self.watches
                .repeat_watches(*site, context.clock_ms - RECENT_EVENT_MS)
        });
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
        // While the disk refuses writes, the index would only overflow again.
        if self.table.needs_reload() && context.durability.failure.is_none() {
            tracing::warn!("reloading the summaries, since those on disk are damaged or outdated");
            self.reset_feeds(context);
        }
        self.table.set_time(context.unix_ms);
        let is_changed = !(ranks.clone().map(|rank| rank.0)).eq(self.ranks.keys().copied());
        if is_changed || !(ranks.clone().map(|rank| rank.1)).eq(self.ranks.values().copied()) {
            let former = std::mem::replace(&mut self.ranks, ranks.collect());
            (self.watches).promote_watches(context.clock_ms, |episode| {
                self.ranks.get(&episode.key.get_partition()) == Some(&0)
            });
            let must_check = |key: &Key| {
                (self.ranks.get(&key.get_partition()))
                    .is_some_and(|rank| *rank < CHECKING_OWNER_COUNT)
            };
            for episode in self.watches.take_delegated_episodes(must_check) {
                self.table.defer_episode(&episode);
            }
            if !(self.ranks.keys()).all(|partition| former.contains_key(partition)) {
                self.acquired_ms = context.clock_ms;
                (self.feeds.values_mut())
                    .for_each(|feed| (feed.is_complete, feed.has_claims) = (false, false));
            }
        }
        if is_changed {
            (self.table).set_partitions(&Vec::from_iter(self.ranks.keys().copied()));
            self.forget_other_episodes(context);
        }
        for (site, connection) in links {
            let is_new =
                (self.feeds.get(&site)).is_none_or(|feed| feed.connection != Some(connection));
            if is_new {
                self.replace_feed(context, site, connection);
            }
            if is_new || is_changed {
                let request = SummaryRequest::Subscribe {
                    feed: self.feeds[&site].id,
                    partitions: self.ranks.keys().copied().collect(),
                    counters: self.counters.clone(),
                };
                self.watches.requests.push_notification(site, request);
            }
            if is_new {
                self.watches
                    .repeat_watches(site, context.clock_ms - RECENT_EVENT_MS);
            }
        }
        for id in self.watches.buffers.list_ids() {
            self.insert_page((id, Vec::new()), context.clock_ms);
        }
        let default_sites = self.list_feed_sites(&self.table.list_default_feeds());
        if !std::mem::replace(&mut self.default_sites, default_sites).is_subset(&self.default_sites)
        {
            self.watches.retain_speculative_watches(&self.default_sites);
        }
        self.send_requests(context);
    }

    fn replace_feed(&mut self, context: &mut Context, site: SiteId, connection: ConnectionId) {
        self.send_requests(context);
        let former = self.end_feed(context, site);
        self.watches.remove_feed(site);
        let feed = SummaryFeed {
            connection: Some(connection),
            id: context.allocate_id(),
            table_id: self.table.open_feed(),
            is_complete: false,
            has_claims: false,
            degraded_ms: None,
            backlog_ms: former.and_then(|former| former.backlog_ms),
            loaded_record_count: 0,
            decoders: Default::default(),
        };
        self.feeds.insert(site, feed);
    }

    fn forget_other_episodes(&mut self, context: &Context) {
        let start_ms = context.logs.get_retention_start_ms();
        self.discarded_end_ms = self.discarded_end_ms.max(start_ms);
        (self.watches).retain_episodes(start_ms, |key| {
            self.ranks.contains_key(&key.get_partition())
        });
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        id: u64,
        reply: SummaryReply,
    ) -> Option<Delivery> {
        let feed = (self.feeds.get_mut(&site))
            .filter(|feed| (feed.connection, feed.id) == (Some(connection), id))?;
        let (clock_ms, mut delivery) = (context.clock_ms, None);
        (self.watches.requests).record_reply(site, reply.get_priority(), clock_ms);
        match reply {
            SummaryReply::Records(priority, batch) => {
                let is_live = priority == Priority::Live;
                let Some(count) = self.table.merge_batch(feed.table_id, &batch, is_live) else {
                    context.reject_link(connection, "message_malformed");
                    return None;
                };
                feed.has_claims |= !is_live;
                context.counters.feed_records += count as u64;
                feed.loaded_record_count += usize::from(!is_live && !feed.is_complete) * count;
                self.evaluate_entities(context, Evaluation::Live, usize::MAX);
            }
            SummaryReply::Preview(id, PreviewUpdate::Records(priority, batch)) => {
                let (id, is_live) = ((feed.table_id, id), priority == Priority::Live);
                if self.table.add_preview_batch(id, &batch, is_live).is_none() {
                    context.reject_link(connection, "message_malformed");
                }
                self.evaluate_entities(context, Evaluation::Live, usize::MAX);
            }
            SummaryReply::Preview(id, PreviewUpdate::Defaults(defaults)) => {
                (self.default_sites).extend((!defaults.amounts.is_empty()).then_some(site));
                (self.table).set_preview_defaults((feed.table_id, id), defaults)
            }
            SummaryReply::Preview(id, PreviewUpdate::End) => {
                self.table.end_preview((feed.table_id, id))
            }
            SummaryReply::Decided(prefixes) => self.watches.add_claims(site, prefixes),
            SummaryReply::Complete(is_complete) => {
                feed.is_complete = is_complete;
                feed.has_claims |= is_complete;
            }
            SummaryReply::Degraded(is_degraded) => {
                feed.degraded_ms = is_degraded.then_some(clock_ms)
            }
            SummaryReply::ReceivingBacklog => feed.backlog_ms = Some(clock_ms),
            SummaryReply::Verdict(_, verdict) => {
                delivery = Some(Delivery::Verdict(verdict.into_vec()))
            }
            SummaryReply::VerdictsEnd(_, id) => {
                _ = self.watches.handle_verdicts_end((site, id), clock_ms)
            }
            SummaryReply::Facts {
                priority,
                facts,
                page,
            } => {
                let Some(facts) = decode_facts(&mut feed.decoders[priority as usize], site, &facts)
                else {
                    context.reject_link(connection, "message_malformed");
                    return None;
                };
                context.counters.feed_facts[priority as usize] += facts.len() as u64;
                self.insert_facts(context, site, facts, page);
                let is_backlog = priority == Priority::Backlog && page.is_none();
                delivery = Some(Delivery::Facts { is_backlog });
            }
        }
        self.send_requests(context);
        delivery
    }

    fn insert_facts(
        &mut self,
        context: &Context,
        site: SiteId,
        facts: Vec<Fact>,
        page: Option<(u64, PageEnd)>,
    ) {
        let clock_ms = context.clock_ms;
        let oldest_ms = facts.iter().map(|fact| fact.contribution.time_ms).min();
        if let Some((id, end)) = page
            && (self.watches)
                .handle_page((site, id), (end, oldest_ms), clock_ms)
                .is_some()
        {
            return self.insert_page((id, facts), clock_ms);
        }
        self.engine.insert_facts(&facts);
        // These facts may have crossed the suspension of their watch, and have changed no summary.
        if self.watches.may_have_suspended() && page.is_none_or(|(id, _)| !self.watches.has_id(id))
        {
            for Fact { contribution, .. } in &facts {
                self.table
                    .queue_key(&contribution.key, contribution.time_ms);
            }
            self.evaluate_entities(context, Evaluation::Live, usize::MAX);
        }
        match page {
            Some((id, end)) => {
                _ = (self.watches).handle_check_page(context, &mut self.engine, (site, id), end)
            }
            None => (facts.iter()).for_each(|fact| {
                self.watches
                    .record_new_fact(&fact.contribution.key, clock_ms)
            }),
        }
    }

    /// Indexes those facts of `page` and of the buffer of its watch whose times all sites have sent.
    fn insert_page(&mut self, (id, facts): (u64, Vec<Fact>), clock_ms: i64) {
        let Some((first, watch)) = self.watches.find_watch_by_id(id) else {
            return;
        };
        let episodes = Vec::from_iter(watch.iter_episodes(first));
        let end_ms = watch.find_loading_end_ms(|site| self.is_connected(site));
        if let Some(facts) = self
            .watches
            .buffers
            .release_facts((id, facts), end_ms, clock_ms)
        {
            self.engine.insert_facts(&facts);
            // The engine may have had these facts before the watch, and even an empty page can close a gap.
            (episodes.iter()).for_each(|episode| self.engine.reopen_episode(episode));
        }
    }

    /// Evaluates up to `limit` entities. Returns whether more may remain.
    fn evaluate_entities(
        &mut self,
        context: &Context,
        evaluation: Evaluation,
        limit: usize,
    ) -> bool {
        let is_live = evaluation == Evaluation::Live;
        let (early_from_ms, mut candidates) = (context.unix_ms - EARLY_AGE_MS, Vec::new());
        let is_decided = |episode: &Episode| self.watches.is_decided(episode);
        let has_more = (0..limit).all(|_| {
            (self.table).evaluate_entity(is_live, early_from_ms, is_decided, &mut candidates)
        });
        // Most episodes of stored records are decided, which another site's list may be about to show.
        let awaits_claims = !is_live && !candidates.is_empty() && self.may_lack_claims(context);
        for candidate in candidates {
            self.add_candidate(context, candidate, evaluation, awaits_claims);
        }
        self.watches.start_due_watches(context);
        has_more
    }

    fn may_lack_claims(&self, context: &Context) -> bool {
        context.clock_ms < self.acquired_ms + DIAL_TIME_MS
            || (self.feeds.values()).any(|feed| !feed.has_claims || feed.connection.is_none())
    }

    /// Evaluates the entities of some shards whose changes or candidates had no room. Returns whether
    /// more may remain.
    fn evaluate_deferred_shards(&mut self, context: &Context) -> bool {
        let may_retry = context.clock_ms >= self.next_retry_ms;
        let mut cost = 0;
        while cost < ENTITIES_PER_SLICE {
            let evaluation = match self.watches.has_spare_room() {
                true => Evaluation::Deferred,
                false if may_retry => Evaluation::Retried,
                false => return false,
            };
            let Some(count) = self.table.requeue_shard() else {
                return false;
            };
            self.next_retry_ms = context.clock_ms + DEFERRED_INTERVAL_MS;
            self.evaluate_entities(context, evaluation, count);
            cost += count + 1;
        }
        true
    }

    /// See [`Watches::suspend_watches`]. `is_needed` selects the episodes that the decider works on, and
    /// `is_audited` those of audits and comparisons. These need no watch, because the index keeps their facts.
    pub fn suspend_watches(
        &mut self,
        context: &mut Context,
        is_needed: impl Fn(&Episode) -> bool,
        is_audited: impl Fn(&Episode) -> bool,
    ) {
        const REVIEWED_EPISODES: usize = 512;
        if !self.engine.has_work() && self.engine.count_waiting_candidates() == 0 {
            let mut episodes = self.watches.suspend_watches(context.clock_ms, is_needed);
            context.counters.suspended_watches += episodes.len() as u64;
            episodes.extend((self.unaudited).drain(..self.unaudited.len().min(REVIEWED_EPISODES)));
            episodes
                .retain(|episode| self.engine.has_queued_copies(episode) || is_audited(episode));
            self.unaudited.extend(episodes);
            self.send_requests(context);
        }
    }

    /// Makes `episode` a candidate again if its watch is suspended. Returns whether that has started.
    pub fn resume_watch(&mut self, episode: &Episode) -> bool {
        if self.watches.get_watch(episode).is_none() {
            (self.table).queue_key(&episode.key, episode.get_time_range().start);
        }
        self.get_started_watch(episode).is_some()
    }

    fn add_candidate(
        &mut self,
        context: &Context,
        candidate: SummaryCandidate,
        evaluation: Evaluation,
        awaits_claims: bool,
    ) -> Option<()> {
        let is_live = evaluation == Evaluation::Live;
        let SummaryCandidate {
            episode,
            feeds,
            default_feeds,
            basis,
        } = candidate;
        let end_ms = episode.get_time_range().end;
        if self.watches.is_decided(&episode) {
            return None;
        }
        if end_ms <= context.logs.get_retention_start_ms() {
            self.discarded_end_ms = self.discarded_end_ms.max(end_ms);
            return None;
        }
        let class = match (is_live, end_ms > context.unix_ms - EARLY_AGE_MS) {
            (true, _) => WatchClass::New,
            (false, true) => WatchClass::Open,
            (false, false) => WatchClass::Closed,
        };
        let [first, last] = self.watches.get_shared_episodes(&episode);
        let selector = KeySelector {
            key: episode.key.clone(),
            derivation_id: context.rules.get_rule(episode.key.rule)?.derivation_id(),
            times_ms: get_watched_times(&context.rules, &first)?.start..last.get_time_range().end,
            priority: class.get_priority(),
        };
        let rank = *self.ranks.get(&episode.key.get_partition())?;
        // A standby's wait starts when the condition may hold, so a timely verdict saves its watch.
        let is_early_standby = basis == CandidateBasis::NextEvent && rank > 0;
        let kind =
            if basis == CandidateBasis::Default || is_early_standby && !default_feeds.is_empty() {
                WatchKind::Speculative
            } else if is_early_standby && self.watches.get_watch(&episode).is_none() {
                return None;
            } else if self.watches.is_claimed(&episode) {
                WatchKind::Claimed
            } else {
                WatchKind::Regular
            };
        let queue = QueueKey {
            class,
            kind,
            rule: episode.key.rule,
            is_standby: rank > 0,
        };
        if evaluation != Evaluation::Deferred
            && !self
                .watches
                .has_room(&episode, queue, evaluation == Evaluation::Retried)
        {
            self.table.defer_episode(&episode);
            return None;
        }
        // Most episodes of stored records are decided, which another site's list may be about to show.
        let wait_ms = rank as i64 * RANK_WAIT_MS
            + i64::from(feeds.len() == 1) * SINGLE_SITE_WAIT_MS
            + i64::from(awaits_claims) * VERDICT_TRANSIT_MS;
        let candidate = WatchCandidate {
            episode,
            selector,
            queue,
            wait_ms,
            sites: self.list_feed_sites(&feeds),
            default_sites: self.list_feed_sites(&default_feeds),
        };
        self.watches.add_candidate(candidate, context.clock_ms);
        Some(())
    }

    /// Does one slice of deferred work. Returns whether more remains.
    pub fn run_slice(&mut self, context: &mut Context) -> bool {
        if self.engine.is_damaged() {
            self.clear_index(context);
        } else if self.engine.has_work() {
            self.engine.run_work();
        }
        let mut has_work = self.evaluate_entities(context, Evaluation::Backlog, ENTITIES_PER_SLICE)
            || self.evaluate_deferred_shards(context);
        has_work |= self.table.run_index_work();
        if !has_work && context.clock_ms >= self.next_sweep_ms {
            has_work = (self.table).sweep_shard(self.first_day..get_first_open_day(context));
            if !has_work {
                self.finish_sweep(context);
            }
        }
        self.send_requests(context);
        has_work || self.engine.has_work()
    }

    fn finish_sweep(&mut self, context: &Context) {
        self.next_sweep_ms = context.clock_ms + SWEEP_INTERVAL_MS;
        self.forget_other_episodes(context);
        self.engine.expire(context.logs.get_retention_start_ms());
        let index_bytes = self.engine.get_disk_bytes();
        let loaded_bytes = *self.loaded_index_bytes.get_or_insert(index_bytes);
        if index_bytes > MIN_COMPACTED_INDEX_BYTES.max(2 * loaded_bytes) {
            self.clear_index(context);
        }
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        let has_requests = self.watches.requests.has_changes();
        (has_requests.then_some(i64::MIN)).or(self.watches.poll_timeout())
    }

    /// See [`Watches::record_verdict`].
    pub fn record_verdict(&mut self, episode: &Episode, is_corroborated: bool, clock_ms: i64) {
        self.watches
            .record_verdict(episode, is_corroborated, clock_ms);
    }

    /// Notes a sampled verdict from `site`, which ends its episode if the facts confirm it.
    pub fn record_sample(&mut self, context: &mut Context, site: SiteId, body: &VerdictBody) {
        let Some(rank) = self.ranks.get(&body.key.get_partition()) else {
            return;
        };
        // A larger witness is unproven even if its decider is honest.
        if *rank >= CHECKING_OWNER_COUNT && body.fact_count <= MAX_PROVEN_FACTS as u64 {
            self.watches.delegate_episode(site, body.get_episode());
        } else {
            let can_check = !body.sites.is_empty()
                && (context.clock_ms < self.acquired_ms + DIAL_TIME_MS
                    || body.sites.iter().all(|site| self.is_connected(site)));
            self.watches
                .record_sample((site, body), can_check, context.clock_ms);
        }
        self.send_requests(context);
    }

    fn is_connected(&self, site: &SiteId) -> bool {
        (self.feeds.get(site)).is_some_and(|feed| feed.connection.is_some())
    }

    /// See [`Watches::held_verdicts`].
    pub fn take_held_verdicts(&mut self) -> Vec<(QueueId, i64)> {
        std::mem::take(&mut self.watches.held_verdicts)
    }

    pub fn release_watches(&mut self, queue: QueueId, clock_ms: i64) {
        self.watches.release_watches(queue, clock_ms);
    }

    /// Iterates over the partitions of which this node is the first owner. There are none during a handoff,
    /// in which the standbys know of episodes that this node has yet to find.
    pub fn iter_loaded_first_partitions(&self, clock_ms: i64) -> impl Iterator<Item = u16> {
        let is_loaded = clock_ms >= self.acquired_ms + ANSWER_TIMEOUT_MS
            || self.feeds.values().all(|feed| feed.is_complete);
        (self.ranks.iter())
            .filter(move |(_, rank)| is_loaded && **rank == 0)
            .map(|(partition, _)| *partition)
    }

    /// Ends the watch of an episode whose verdict this node has checked or written.
    pub fn mark_decided(&mut self, episode: &Episode) {
        if self.ranks.contains_key(&episode.key.get_partition()) {
            self.watches.mark_decided(episode);
        }
    }

    #[cfg(test)]
    pub fn get_feed_id(&self, site: SiteId) -> u64 {
        self.feeds[&site].id
    }

    pub fn get_watches(&self) -> &Watches {
        &self.watches
    }

    /// Returns the watch of `episode` if it has started. No other episode may be evaluated.
    pub fn get_started_watch(&self, episode: &Episode) -> Option<&Watch> {
        (self.watches.get_watch(episode))
            .filter(|watch| watch.is_started() && !watch.is_speculative())
    }

    /// Returns the time below which the index lacks stored facts of `episode` that a connected site has.
    pub fn find_loading_end_ms(&self, episode: &Episode) -> Option<i64> {
        let watch = self.get_started_watch(episode)?;
        (watch.find_loading_end_ms(|site| self.is_connected(site)))
            .max(self.watches.buffers.get_end_ms(watch.get_id()))
    }

    /// Whether the table has all records of `site`.
    pub fn is_feed_complete(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.is_complete)
    }

    /// Whether the engine has every fact of `episode` that the holder of `site` should have.
    pub fn has_loaded(&self, site: SiteId, episode: &Episode) -> bool {
        self.is_feed_complete(site)
            && self.watches.get_watch(episode).is_none_or(|watch| {
                (watch.sites.get(&site)).is_none_or(|progress| {
                    progress.end == Some(PageEnd::Complete)
                        && self.watches.buffers.get_end_ms(watch.get_id()).is_none()
                })
            })
    }

    /// Returns the time since which the holder of `site` has been degraded.
    pub fn get_degraded_ms(&self, site: SiteId) -> Option<i64> {
        self.feeds.get(&site)?.degraded_ms
    }

    /// Returns when a holder of `site` last reported that it receives a backlog.
    pub fn get_backlog_ms(&self, site: SiteId) -> Option<i64> {
        self.feeds.get(&site)?.backlog_ms
    }

    /// Returns the number of stored records that the present feeds have brought.
    pub fn count_loaded_records(&self) -> usize {
        (self.feeds.values().map(|feed| feed.loaded_record_count)).sum()
    }
}

/// Returns `None` unless `input` has only facts of the evidence of `site`.
fn decode_facts(decoder: &mut Decoder, site: SiteId, mut input: &[u8]) -> Option<Vec<Fact>> {
    let mut facts = Vec::new();
    while !input.is_empty() {
        facts.push(decoder.take_fact(&mut input).filter(|fact| {
            let log = Position::from(fact.source).log;
            log.site == site && log.stream.is_evidence()
        })?);
    }
    Some(facts)
}
