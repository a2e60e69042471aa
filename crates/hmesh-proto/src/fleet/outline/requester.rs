//! A ring owner's part: searching its index for the windows that the outlined backlogs may complete.
//! Of a partition's owners only the first searches, and all get the answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{
    Engine, Fact, Key, KeyPrefix, Outline, PARTITION_BITS, Rule, RuleId, Selection, WindowFinder,
    WindowRequest,
};
use hmesh_identity::SiteId;
use rustc_hash::FxHashSet;

use super::{
    FACTS_PER_SLICE, MAX_QUEUED_REQUESTS, READ_COST, RequestQueue, RuleOrder, get_rule_order,
};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::ring::RingOwner;
use crate::link::SubscriptionKey;

/// The shortest pause after a search of a rule. The pause is also at least as long as the search.
const SEARCH_PAUSE_MS: i64 = 2000;
/// With more changed keys than this, all keys of the rule are searched.
const MAX_CHANGED_KEYS: usize = 4096;
/// Loaded facts have been evaluated and decided once the engine has been idle this long.
const LOAD_IDLE_MS: i64 = 2000;
const MAX_LOAD_WAIT_MS: i64 = 300_000;

struct RequestedBacklog {
    connection: ConnectionId,
    requests: RequestQueue,
}

struct Search {
    started_ms: i64,
    finder: WindowFinder,
    /// The site of each of the finder's outlines.
    sites: Vec<SiteId>,
    unread: Vec<Selection>,
}

#[derive(Default)]
struct RuleState {
    outlines: BTreeMap<SiteId, Arc<Outline>>,
    needs_full_search: bool,
    /// The keys that have new facts since they were searched, with the times of those.
    changed_keys: BTreeMap<Key, RangeInclusive<i64>>,
    search: Option<Search>,
    next_search_ms: i64,
    /// The hashes of the requests since the last outline.
    requested: FxHashSet<u64>,
}

#[derive(Default)]
pub struct WindowRequester {
    backlogs: BTreeMap<SiteId, RequestedBacklog>,
    rules: BTreeMap<RuleOrder, RuleState>,
    /// The partitions of which this node is the first owner.
    partitions: BTreeSet<u16>,
    /// From the start of a load of stored facts to its last activity. Searches wait for its end, because
    /// they would request all the windows that the engine has not yet found to be decided.
    load_ms: Option<Range<i64>>,
}

impl RuleState {
    fn start_search(
        &mut self,
        rule: &Arc<Rule>,
        partitions: &BTreeSet<u16>,
        engine: &mut Engine,
        clock_ms: i64,
    ) -> Search {
        let finder = WindowFinder::new(rule.clone(), self.outlines.values().cloned().collect());
        let times = finder.get_times();
        let changed_keys = std::mem::take(&mut self.changed_keys);
        let unread = if std::mem::take(&mut self.needs_full_search) {
            let select_partition = |partition: &u16| {
                let first_hash = u64::from(*partition) << (u64::BITS - PARTITION_BITS);
                Selection::new(
                    rule.id(),
                    first_hash..=first_hash | u64::MAX >> PARTITION_BITS,
                    times.clone(),
                )
            };
            partitions.iter().map(select_partition).collect()
        } else {
            let select_key = |(key, changed_ms): (Key, RangeInclusive<i64>)| {
                let episode = rule.get_episode(&key, *changed_ms.start());
                let window_ms = episode.get_time_range();
                // This spares the busiest keys, whose windows are decided early.
                let is_decided =
                    window_ms.contains(changed_ms.end()) && engine.is_marked_decided(&episode);
                let times = times.start.max(window_ms.start - rule.horizon_ms())..times.end;
                (!is_decided).then(|| {
                    Selection::new(
                        rule.id(),
                        key.get_entity_hash()..=key.get_entity_hash(),
                        times,
                    )
                })
            };
            changed_keys.into_iter().filter_map(select_key).collect()
        };
        Search {
            started_ms: clock_ms,
            finder,
            sites: self.outlines.keys().copied().collect(),
            unread,
        }
    }
}

impl WindowRequester {
    pub fn handle_outline(
        &mut self,
        context: &mut Context,
        ring: &RingOwner,
        (site, connection): SubscriptionKey,
        outline: Outline,
    ) {
        let rule = context
            .rules
            .get_rule(outline.rule)
            .filter(|rule| outline.describes(rule));
        let Some(rule) = rule.filter(|_| ring.get_feed_link(site) == Some(connection)) else {
            return context.count_drop("outline_unsolicited");
        };
        if (self.backlogs.get(&site)).is_none_or(|backlog| backlog.connection != connection) {
            self.end_backlog(site);
            self.backlogs.insert(
                site,
                RequestedBacklog {
                    connection,
                    requests: RequestQueue::default(),
                },
            );
        }
        let state = self.rules.entry(get_rule_order(rule)).or_default();
        state.outlines.insert(site, Arc::new(outline));
        state.needs_full_search = true;
        state.requested.clear();
    }

    pub fn handle_end(&mut self, (site, connection): SubscriptionKey) {
        if (self.backlogs.get(&site)).is_some_and(|backlog| backlog.connection == connection) {
            self.end_backlog(site);
        }
    }

    fn end_backlog(&mut self, site: SiteId) {
        self.backlogs.remove(&site);
        self.rules.retain(|_, state| {
            state.outlines.remove(&site);
            !state.outlines.is_empty()
        });
    }

    /// Notes that the ring's engine has received stored facts, which any key may have.
    pub fn record_load(&mut self, clock_ms: i64) {
        self.load_ms.get_or_insert(clock_ms..clock_ms).end = clock_ms;
        (self.rules.values_mut()).for_each(|state| state.needs_full_search = true);
    }

    /// Notes the keys of `facts`, which the ring's engine has just received.
    pub fn record_facts(&mut self, facts: &[Fact]) {
        for ((_, rule), state) in &mut self.rules {
            for Fact {
                contribution,
                source,
            } in facts
                .iter()
                .filter(|fact| fact.contribution.key.rule == *rule)
            {
                let (key, time_ms) = (&contribution.key, contribution.time_ms);
                let prefix = KeyPrefix::new(key.get_entity_hash());
                // A site's own outline already accounts for its backlog.
                let mut others = state.outlines.iter().filter(|(site, outline)| {
                    site.0 != source.site || time_ms >= outline.times_ms.end
                });
                if !state.needs_full_search
                    && contribution.is_within_limits()
                    && self.partitions.contains(&prefix.get_partition())
                    && others.any(|(_, outline)| outline.may_contain(prefix))
                {
                    let times = state
                        .changed_keys
                        .entry(key.clone())
                        .or_insert(time_ms..=time_ms);
                    *times = time_ms.min(*times.start())..=time_ms.max(*times.end());
                    state.needs_full_search = state.changed_keys.len() > MAX_CHANGED_KEYS;
                }
            }
        }
    }

    pub fn reconcile_requests(&mut self, context: &mut Context, ring: &RingOwner) {
        let is_ended = |(site, backlog): &(&SiteId, &RequestedBacklog)| {
            ring.get_feed_link(**site) != Some(backlog.connection)
        };
        for site in Vec::from_iter(self.backlogs.iter().filter(is_ended).map(|(site, _)| *site)) {
            self.end_backlog(site);
        }
        let Some(owner) = ring.get_owner().filter(|_| !self.backlogs.is_empty()) else {
            return;
        };
        let partitions = owner
            .iter_partitions()
            .filter(|partition| owner.get_rank(*partition) == Some(0));
        let former = std::mem::replace(&mut self.partitions, partitions.collect());
        if !self.partitions.is_subset(&former) {
            (self.rules.values_mut()).for_each(|state| state.needs_full_search = true);
        }
        for (site, backlog) in &mut self.backlogs {
            backlog
                .requests
                .send_requests(context, backlog.connection, *site);
        }
    }

    /// Advances the search of the rule with the highest level. Returns whether there was one.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        ring: &mut RingOwner,
    ) -> Option<()> {
        let engine = ring.get_engine()?;
        if let Some(load_ms) = &mut self.load_ms {
            if engine.has_unevaluated_facts() || engine.is_evaluating() {
                load_ms.end = context.clock_ms;
            }
            if context.clock_ms >= load_ms.end + LOAD_IDLE_MS {
                self.load_ms = None;
            } else if context.clock_ms < load_ms.start + MAX_LOAD_WAIT_MS {
                return None;
            }
        }
        let (&(_, rule_id), state) = self.rules.iter_mut().find(|(_, state)| {
            state.search.is_some()
                || (state.needs_full_search || !state.changed_keys.is_empty())
                    && context.clock_ms >= state.next_search_ms
        })?;
        let mut requests = Vec::new();
        let mut search = match state.search.take() {
            Some(search) => search,
            None => {
                let is_full = state.needs_full_search;
                let search = state.start_search(
                    context.rules.get_rule(rule_id)?,
                    &self.partitions,
                    engine,
                    context.clock_ms,
                );
                requests.extend(
                    is_full
                        .then(|| search.finder.find_shared_keys())
                        .into_iter()
                        .flatten(),
                );
                requests
                    .retain(|(_, request)| self.partitions.contains(&request.key.get_partition()));
                search
            }
        };
        let mut cost = 0;
        while cost < FACTS_PER_SLICE
            && let Some(unread) = search.unread.last_mut()
        {
            let page = engine.read_sorted_page(unread, FACTS_PER_SLICE);
            cost += READ_COST + page.len();
            for (key_hash, fact) in page {
                search.finder.add_contribution(key_hash, &fact.contribution);
            }
            if search.unread.pop_if(|unread| unread.is_empty()).is_some() {
                search.finder.finish_key();
            }
        }
        requests.extend(search.finder.take_requests(|episode| {
            engine.is_marked_decided(episode) || !replicas.verdicts.find_logged(episode).is_empty()
        }));
        for (index, request) in requests {
            let site = search.sites[index];
            if let Some(backlog) = self.backlogs.get_mut(&site) {
                backlog.queue_request(context, state, (site, rule_id), request);
            }
        }
        state.next_search_ms =
            context.clock_ms + SEARCH_PAUSE_MS.max(context.clock_ms - search.started_ms);
        state.search = (!search.unread.is_empty()).then_some(search);
        Some(())
    }
}

impl RequestedBacklog {
    fn queue_request(
        &mut self,
        context: &mut Context,
        state: &mut RuleState,
        (site, rule): (SiteId, RuleId),
        request: WindowRequest,
    ) {
        if state.requested.len() >= MAX_QUEUED_REQUESTS {
            state.requested.clear();
        }
        if state.requested.insert(compute_hash(&(site, &request))) {
            self.requests.add_windows(context, rule, [request]);
        }
    }
}
