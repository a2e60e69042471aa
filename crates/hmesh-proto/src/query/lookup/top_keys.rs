//! Evaluates the keys that the engines nominate for the watchlist.

use hmesh_api::LookupAnswer;
use hmesh_correlate::{Fact, Key, KeyScore, RuleId};
use hmesh_identity::SiteId;

use super::evidence::KeyPager;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;

/// Bounds the work of a job, and with [`hmesh_correlate::MAX_ENTITY_BYTES`] the size of its answer.
const MAX_SCORES: usize = 3072;
const MAX_FACTS_PER_KEY: usize = 4096;
/// Once a task has read [`MAX_FACTS_PER_KEY`], it reads only this many of each further key, because
/// most of those are bots with many facts and a low score.
const SAMPLE_FACTS: usize = 64;
/// A key with this estimated share of its threshold is read in full if its sample misses the condition.
const FULL_READ_SHARE: f32 = 0.9;
const FACTS_PER_SLICE: usize = 2048;
/// What one read costs, as a number of facts.
const READ_COST: usize = 64;

pub struct TopKeysJob {
    /// The rules that remain, each with whether its keys come from the ring owner's engine.
    tasks: Vec<(RuleId, bool)>,
    limit: usize,
    excluded_hashes: Vec<u32>,
    /// The remaining keys of the last task with their estimated shares, the strongest last. `None`
    /// until they are nominated.
    nominees: Option<Vec<(Key, f32)>>,
    /// The current key, and whether to read it in full if these facts miss the condition.
    reader: Option<(KeyPager, bool)>,
    /// The facts that the last task has read.
    read_count: usize,
    facts: Vec<Fact>,
    scores: Vec<KeyScore>,
}

impl TopKeysJob {
    pub fn new(
        context: &Context,
        site: SiteId,
        includes_site: bool,
        rules: &[RuleId],
        limit: usize,
        excluded_hashes: Vec<u32>,
    ) -> Self {
        let known =
            (context.rules.rules().iter().map(|rule| rule.id())).filter(|id| rules.contains(id));
        let mut tasks = Vec::from_iter(known.flat_map(|id| [(id, false), (id, true)]));
        tasks.retain(|(_, is_ring)| match is_ring {
            true => context.is_own_site(site),
            false => includes_site,
        });
        Self {
            limit: limit.min(MAX_SCORES / tasks.len().max(1)),
            excluded_hashes,
            tasks,
            nominees: None,
            reader: None,
            read_count: 0,
            facts: Vec::new(),
            scores: Vec::new(),
        }
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        let mut cost = 0;
        while cost < FACTS_PER_SLICE {
            let Some(&(id, is_ring)) = self.tasks.last() else {
                let delegates = context.membership.view.get_delegates().iter().copied();
                let has_owners = context.is_own_site(site) && !context.directory.is_vessel(site);
                let owners = delegates
                    .filter(|node| has_owners && *node != context.identity.node)
                    .collect();
                return Some(LookupAnswer::TopKeys {
                    scores: std::mem::take(&mut self.scores),
                    owners,
                });
            };
            let engine = match is_ring {
                true => ring.get_engine(),
                false => replicas.get_engine(&site),
            };
            let is_finished =
                self.reader.is_none() && self.nominees.as_ref().is_some_and(Vec::is_empty);
            let (Some(engine), Some(rule), false) =
                (engine, context.rules.get_rule(id), is_finished)
            else {
                self.tasks.pop();
                (self.nominees, self.read_count) = (None, 0);
                continue;
            };
            // A peak in the last timespan rests on up to one horizon of earlier evidence.
            let since_ms = context.unix_ms - rule.timespan_ms();
            let Some(nominees) = &mut self.nominees else {
                let mut nominees = engine.poll_top_keys(rule, since_ms, usize::MAX)?;
                nominees.retain(|(key, _)| {
                    (self.excluded_hashes.binary_search(&(key.get_hash() as u32))).is_err()
                });
                nominees.truncate(self.limit);
                nominees.reverse();
                self.nominees = Some(nominees);
                continue;
            };
            let create_pager = |key, max_facts| {
                KeyPager::new(key, since_ms - rule.horizon_ms()..i64::MAX, max_facts)
            };
            let (mut pager, may_repeat) = self.reader.take().or_else(|| {
                let (key, share) = nominees.pop()?;
                Some(match self.read_count < MAX_FACTS_PER_KEY {
                    true => (create_pager(key, MAX_FACTS_PER_KEY), false),
                    false => (create_pager(key, SAMPLE_FACTS), share >= FULL_READ_SHARE),
                })
            })?;
            self.facts.extend(pager.read_slice(context, engine));
            cost += READ_COST + self.facts.len();
            if !pager.is_finished() {
                self.reader = Some((pager, may_repeat));
                continue;
            }
            let facts = std::mem::take(&mut self.facts);
            self.read_count += facts.len();
            let score = rule.compute_scores(&pager.key, &facts, context.unix_ms);
            if may_repeat && pager.is_truncated() && !score.has_met_condition {
                self.reader = Some((create_pager(pager.key, MAX_FACTS_PER_KEY), false));
            } else if score.peak_score > 0.0 {
                self.scores.push(score);
            }
        }
        None
    }
}
