//! The watchlist of one node: the keys across sites if it is an owner, and those that a site's engine nominates.

use std::collections::BTreeMap;

use hmesh_api::LookupAnswer;
use hmesh_correlate::{Fact, Key, KeyScore, RuleId, TopKeysQuery};
use hmesh_identity::SiteId;

use super::evidence::KeyPager;
use super::fleet_top_keys::FleetTopKeys;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;

/// Bounds the work of a job, and with [`hmesh_correlate::MAX_ENTITY_BYTES`] the size of its answer.
pub const MAX_SCORES: usize = 3072;
pub const MAX_FACTS_PER_KEY: usize = 4096;
/// Once it has read [`MAX_FACTS_PER_KEY`] for a rule, a job reads only this many of each further key, because
/// most of those are bots with many facts and a low score.
const SAMPLE_FACTS: usize = 64;
/// A key with this estimated share of its threshold is read in full if its sample misses the condition.
pub const FULL_READ_SHARE: f32 = 0.9;
pub const FACTS_PER_SLICE: usize = 2048;
/// What one read costs, as a number of facts.
pub const READ_COST: usize = 64;

/// The keys of each rule that remain, with their estimated shares, the strongest last.
type Nominees = BTreeMap<RuleId, Vec<(Key, f32)>>;

pub struct TopKeysJob {
    /// The query of the site's engine, until its nominees have been evaluated.
    site_query: Option<TopKeysQuery>,
    /// The rules and the limit of [`Self::fleet_keys`], until the first slice starts that.
    fleet_query: Option<(Vec<RuleId>, usize)>,
    pub fleet_keys: Option<FleetTopKeys>,
    is_partial: bool,
    excluded_hashes: Vec<u32>,
    /// The result of `site_query`, once it has ended.
    nominees: Option<Nominees>,
    /// The current key, and whether to read it in full if these facts miss the condition.
    reader: Option<(KeyPager, bool)>,
    /// The facts that have been read for the current rule.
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
        let known = Vec::from_iter(known);
        let tier_count = usize::from(includes_site) + usize::from(context.is_own_site(site));
        let limit = limit.min(MAX_SCORES / (known.len() * tier_count).max(1));
        Self {
            site_query: includes_site.then(|| TopKeysQuery::new(&known, context.unix_ms, limit)),
            fleet_query: context.is_own_site(site).then_some((known, limit)),
            fleet_keys: None,
            is_partial: false,
            excluded_hashes,
            nominees: None,
            reader: None,
            read_count: 0,
            facts: Vec::new(),
            scores: Vec::new(),
        }
    }

    /// Whether the job can do nothing until an answer or a timeout.
    pub fn is_waiting(&self, clock_ms: i64) -> bool {
        (self.fleet_keys.as_ref()).is_some_and(|job| job.is_waiting(clock_ms))
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        let is_excluded =
            |key: &Key| (self.excluded_hashes.binary_search(&(key.get_hash() as u32))).is_ok();
        if let Some((rules, limit)) = self.fleet_query.take() {
            self.fleet_keys = FleetTopKeys::new(context, ring, &rules, limit);
        }
        if let Some(job) = &mut self.fleet_keys {
            job.run_slice(context, ring, &is_excluded).then_some(())?;
            (self.scores, self.is_partial) = (std::mem::take(&mut job.scores), job.is_partial);
            self.fleet_keys = None;
        }
        let mut cost = 0;
        while cost < FACTS_PER_SLICE {
            let Some(query) = &mut self.site_query else {
                let delegates = context.membership.view.get_delegates().iter().copied();
                let has_owners = context.is_own_site(site) && !context.directory.is_vessel(site);
                let owners = delegates
                    .filter(|node| has_owners && *node != context.identity.node)
                    .collect();
                return Some(LookupAnswer::TopKeys {
                    scores: std::mem::take(&mut self.scores),
                    owners,
                    is_partial: self.is_partial,
                });
            };
            let is_finished = self.nominees.as_ref().is_some_and(Nominees::is_empty);
            let Some(engine) = replicas.get_engine(&site).filter(|_| !is_finished) else {
                self.site_query = None;
                continue;
            };
            let Some(mut entry) = self.nominees.as_mut().and_then(Nominees::first_entry) else {
                let mut nominees = engine.continue_top_keys(query, &is_excluded)?;
                nominees.values_mut().for_each(|keys| keys.reverse());
                self.nominees = Some(nominees);
                continue;
            };
            let has_keys = self.reader.is_some() || !entry.get().is_empty();
            let Some(rule) = context.rules.get_rule(*entry.key()).filter(|_| has_keys) else {
                entry.remove();
                (self.reader, self.read_count) = (None, 0);
                self.facts.clear();
                continue;
            };
            let nominees = entry.get_mut();
            // A peak in the last timespan rests on up to one horizon of earlier evidence.
            let since_ms = context.unix_ms - rule.timespan_ms();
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
