//! The watchlist's keys with evidence in several sites.
//!
//! The first owner of a partition nominates keys by their summaries, and fetches their facts from the
//! sites' holders. A first round takes a sample of each key, which for most is everything. A second one
//! completes the strongest of the others. A score is computed from those facts alone.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::{ConnectionId, FactRequest, Lookup, LookupAnswer, RequestId};
use hmesh_correlate::{Fact, Key, KeyScore, Nomination, PARTITION_COUNT, RuleId, SummaryNominee};
use hmesh_identity::SiteId;

use super::facts::MAX_REQUESTED_KEYS;
use super::top_keys::{FACTS_PER_SLICE, FULL_READ_SHARE, MAX_FACTS_PER_KEY, READ_COST};
use crate::context::Context;
use crate::fleet::ring::RingOwner;
use crate::wire::{Decoder, Message};

/// Both rounds end within [`super::REQUEST_TIMEOUT_MS`].
const ROUND_TIMEOUT_MS: i64 = 1500;
/// A key's sites share its limit, but each gets at least [`MIN_FACTS_PER_SITE`].
const SAMPLE_FACTS: usize = 256;
const MIN_FACTS_PER_SITE: usize = 16;
/// The second round completes this many keys of each rule, and any that may just meet their condition.
const FULL_READS_PER_RULE: usize = 8;
const MAX_FULL_READS: usize = 64;
/// Keys are spread over the partitions at random, so an owner nominates twice its share and this many.
const SPARE_NOMINEES: usize = 8;

struct FetchedKey {
    key: Key,
    share: f32,
    /// The sites that may have further facts.
    sites: BTreeSet<SiteId>,
    facts: Vec<Fact>,
}

/// The keys of one request, as indexes of [`FleetTopKeys::keys`], and the limit of each.
struct OpenRequest {
    connection: ConnectionId,
    site: SiteId,
    limits: Vec<(usize, usize)>,
}

pub struct FleetTopKeys {
    nomination: Option<Nomination>,
    /// The keys of this round that have yet to be evaluated. Each rule's strongest comes last.
    keys: Vec<FetchedKey>,
    /// `None` in the second round.
    incomplete_keys: Option<Vec<FetchedKey>>,
    requests: BTreeMap<RequestId, OpenRequest>,
    deadline_ms: i64,
    pub scores: Vec<KeyScore>,
    /// Whether a holder has not answered.
    pub is_partial: bool,
}

impl FleetTopKeys {
    /// Returns `None` unless this node is the first owner of a partition.
    pub fn new(
        context: &Context,
        ring: &RingOwner,
        rules: &[RuleId],
        limit: usize,
    ) -> Option<Self> {
        let owner = ring.get_owner()?;
        let is_first = |partition: &u16| owner.get_rank(*partition) == Some(0);
        let partitions = Vec::from_iter(owner.iter_partitions().filter(is_first));
        let share = (2 * limit * partitions.len()).div_ceil(PARTITION_COUNT.into());
        let limit = (share + SPARE_NOMINEES).min(limit);
        (!partitions.is_empty()).then(|| Self {
            nomination: Some(Nomination::new(rules, partitions, context.unix_ms, limit)),
            keys: Vec::new(),
            incomplete_keys: Some(Vec::new()),
            requests: BTreeMap::new(),
            deadline_ms: 0,
            scores: Vec::new(),
            is_partial: false,
        })
    }

    pub fn has_request(&self, request: RequestId, connection: ConnectionId) -> bool {
        (self.requests.get(&request)).is_some_and(|open| open.connection == connection)
    }

    /// Whether the job can do nothing until an answer or a timeout.
    pub fn is_waiting(&self, clock_ms: i64) -> bool {
        !self.requests.is_empty() && clock_ms < self.deadline_ms
    }

    /// Does one slice of work, unless it [`Self::is_waiting`]. Returns whether the scores are final.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        ring: &mut RingOwner,
        is_excluded: &dyn Fn(&Key) -> bool,
    ) -> bool {
        if let Some(nomination) = &mut self.nomination {
            let Some(summaries) = ring.get_summaries() else {
                self.is_partial = true;
                return true;
            };
            let table = summaries.get_table();
            let Some(nominees) = table.continue_nomination(nomination, is_excluded) else {
                return false;
            };
            let nominees = nominees.into_values().flatten().rev();
            (self.keys).extend(
                nominees.map(|SummaryNominee { key, share, feeds }| FetchedKey {
                    key,
                    share,
                    sites: summaries.list_feed_sites(&feeds),
                    facts: Vec::new(),
                }),
            );
            self.nomination = None;
            self.send_requests(context, ring, SAMPLE_FACTS);
        }
        if self.is_waiting(context.clock_ms) {
            return false;
        }
        self.is_partial |= !std::mem::take(&mut self.requests).is_empty();
        let mut cost = 0;
        while cost < FACTS_PER_SLICE {
            if let Some(fetched) = self.keys.pop() {
                cost += READ_COST + fetched.facts.len();
                self.evaluate_key(context, fetched);
            } else if let Some(keys) = self.incomplete_keys.take() {
                self.keys = keys;
                self.send_requests(context, ring, MAX_FACTS_PER_KEY);
                return self.keys.is_empty();
            } else {
                return true;
            }
        }
        false
    }

    fn evaluate_key(&mut self, context: &Context, fetched: FetchedKey) -> Option<()> {
        let rule = context.rules.get_rule(fetched.key.rule)?;
        let score = rule.compute_scores(&fetched.key, &fetched.facts, context.unix_ms);
        if let Some(keys) = &mut self.incomplete_keys
            && !fetched.sites.is_empty()
            && keys.len() < MAX_FULL_READS
            && (fetched.share >= FULL_READ_SHARE && !score.has_met_condition
                || (keys.iter().filter(|other| other.key.rule == rule.id())).count()
                    < FULL_READS_PER_RULE)
        {
            keys.push(fetched);
        } else if score.peak_score > 0.0 {
            self.scores.push(score);
        }
        Some(())
    }

    /// Asks each site of each key for its share of `max_facts`.
    fn send_requests(&mut self, context: &mut Context, ring: &RingOwner, max_facts: usize) {
        self.deadline_ms = context.clock_ms + ROUND_TIMEOUT_MS;
        let mut limits_by_site = BTreeMap::<SiteId, Vec<_>>::new();
        for (index, fetched) in self.keys.iter_mut().enumerate().rev() {
            let limit = (max_facts / fetched.sites.len().max(1)).max(MIN_FACTS_PER_SITE);
            for site in std::mem::take(&mut fetched.sites) {
                limits_by_site.entry(site).or_default().push((index, limit));
            }
        }
        for (site, mut limits) in limits_by_site {
            let Some(connection) = ring.get_feed_link(site) else {
                self.is_partial = true;
                continue;
            };
            limits.truncate(MAX_REQUESTED_KEYS);
            let build_request = |&(index, max_facts): &(usize, usize)| {
                let key = self.keys[index].key.clone();
                // A peak in the last timespan rests on up to one horizon of earlier evidence.
                let age_ms = (context.rules.get_rule(key.rule))
                    .map_or(0, |rule| rule.timespan_ms() + rule.horizon_ms());
                FactRequest {
                    key,
                    since_ms: context.unix_ms - age_ms,
                    max_facts,
                }
            };
            let lookup = Box::new(Lookup::Facts(limits.iter().map(build_request).collect()));
            let request = RequestId(context.allocate_id());
            let message = Message::RequestLookup {
                request,
                site,
                node: None,
                lookup,
            };
            context.links.send(connection, message);
            let open = OpenRequest {
                connection,
                site,
                limits,
            };
            self.requests.insert(request, open);
        }
    }

    pub fn handle_answer(&mut self, request: RequestId, answer: Option<LookupAnswer>) {
        let open = self.requests.remove(&request);
        self.is_partial |= match open.zip(answer) {
            Some((open, LookupAnswer::Facts(batch))) => self.add_facts(&open, &batch).is_none(),
            _ => true,
        };
    }

    /// Returns `None` if `batch` is malformed, or has a fact that `request` did not ask for.
    fn add_facts(&mut self, request: &OpenRequest, mut batch: &[u8]) -> Option<()> {
        let (mut decoder, mut limits) = (Decoder::default(), &request.limits[..]);
        let mut fact_count = 0;
        while !batch.is_empty() {
            let fact = decoder.take_fact(&mut batch)?;
            while self.keys[limits.first()?.0].key != fact.contribution.key {
                (limits, fact_count) = (&limits[1..], 0);
            }
            let (fetched, limit) = (&mut self.keys[limits[0].0], limits[0].1);
            fact_count += 1;
            if fact_count > limit || fact.source.site != request.site.0 {
                return None;
            }
            fetched.facts.push(fact);
            (fetched.sites).extend((fact_count == limit).then_some(request.site));
        }
        Some(())
    }
}
