//! The exact score of one key, in slices.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use super::reader::KeyReader;
use super::search::get_search_budget;
use super::witness::SourceCover;
use super::{Engine, SurplusSearch};
use crate::counter::Precision;
use crate::evaluator::{Evaluator, split_by_time};
use crate::plan::Plan;
use crate::versions::round_down_to_second;
use crate::{Direction, Fact, Key, Score, Source, Surplus, VALID_TIMES_MS};

/// The progress of [`Engine::continue_score`].
pub struct ScoreQuery {
    /// The key.
    pub key: Key,
    /// The time of the score.
    pub at_ms: i64,
    /// Earlier facts are not read, so a later time than the horizon gives a lower bound.
    pub since_ms: i64,
    /// Lowers the number of facts after which one call returns.
    pub max_reads_per_call: u64,
    /// For the caller, which may learn in any call that facts of the key are missing.
    pub is_lower_bound: bool,
    surplus_search: Option<Box<SurplusSearch>>,
    /// The result of `surplus_search`.
    surplus: Option<Surplus>,
    sweep: Option<Box<ScoreSweep>>,
}

struct ScoreSweep {
    plan: Arc<Plan>,
    unread: Range<i64>,
    evaluator: Evaluator,
    cover: SourceCover,
    is_episode: bool,
}

impl Score {
    /// Whether this shows an episode with at least `claimed_score`.
    pub fn confirms_score(&self, claimed_score: f64) -> bool {
        self.is_episode && self.score >= claimed_score
    }
}

impl ScoreQuery {
    /// Creates a query that has read nothing.
    pub fn new(key: Key, at_ms: i64) -> Self {
        Self {
            key,
            at_ms,
            since_ms: i64::MIN,
            max_reads_per_call: u64::MAX,
            is_lower_bound: false,
            surplus_search: None,
            surplus: None,
            sweep: None,
        }
    }
}

impl Engine {
    /// Reads up to [`crate::Limits::search_facts`] facts of `query`, and returns the score from the
    /// visible ones after the last. It counts every fact that was stored at the first call.
    pub fn continue_score(
        &mut self,
        query: &mut ScoreQuery,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Option<Score> {
        let at_ms = query.at_ms;
        let bounds = self.find_rule_bounds(query.key.rule);
        let Some(bounds) = bounds.filter(|_| VALID_TIMES_MS.contains(&at_ms)) else {
            return Some(Score::default());
        };
        let plan = &bounds.rule.plan.clone();
        // The evaluator belongs to one definition of the rule.
        let resumed = (query.sweep.take()).filter(|sweep| Arc::ptr_eq(&sweep.plan, plan));
        let mut sweep = resumed.unwrap_or_else(|| {
            Box::new(ScoreSweep {
                plan: plan.clone(),
                unread: round_down_to_second(
                    query
                        .since_ms
                        .clamp(at_ms + 1 - plan.root().horizon_ms, at_ms),
                )..at_ms + 1,
                evaluator: Evaluator::new(plan, Precision::Score),
                cover: SourceCover::default(),
                is_episode: false,
            })
        });
        let budget = get_search_budget(plan, self.limits.search_facts);
        let read_limit = self.store.read_count + budget.min(query.max_reads_per_call);
        let page_size = self.store.page_size / 4;
        let surplus = query.surplus.as_ref().filter(|surplus| !surplus.is_empty());
        let mut classify = surplus.map(|surplus| |fact: &Fact, _| surplus.classify_fact(fact));
        let mut reader = KeyReader {
            store: &mut self.store,
            plan,
            key: &query.key,
            is_visible: &mut |source| is_visible(source),
            classify: classify.as_mut().map(|classify| classify as _),
            cache: Default::default(),
        };
        let start_ms = at_ms - plan.root().timespan_ms;
        while !sweep.unread.is_empty() {
            if reader.store.read_count >= read_limit {
                query.sweep = Some(sweep);
                return None;
            }
            let page = reader.read_entries(&mut sweep.unread, Direction::Ascending, page_size);
            for entries in split_by_time(&page) {
                let time_ms = entries[0].time_ms;
                sweep.is_episode = sweep.evaluator.add_entries(plan, entries) && time_ms == at_ms;
                if time_ms > start_ms {
                    sweep.cover.add_entries(plan, entries);
                }
            }
        }
        sweep.evaluator.advance_to(plan, at_ms);
        let pair = sweep.evaluator.find_host_pair(plan);
        (sweep.cover).add_pair(pair.filter(|pair| pair[0].time_ms > start_ms));
        let aliases = sweep.cover.select_nodes().into_iter();
        let mut sources = Vec::from_iter(aliases.map(|alias| self.store.aliases.get_node(alias)));
        sources.sort_unstable();
        Some(Score {
            score: sweep.evaluator.get_score(plan),
            sources,
            is_episode: sweep.is_episode,
        })
    }

    /// Like [`Self::continue_score`], without the entries that count an event a second time.
    pub fn continue_paired_score(
        &mut self,
        query: &mut ScoreQuery,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Option<Score> {
        let rule = self.store.rules.get_rule(query.key.rule);
        if let Some(rule) = rule.filter(|_| VALID_TIMES_MS.contains(&query.at_ms))
            && query.surplus.is_none()
        {
            let times = query.at_ms + 1 - rule.horizon_ms()..query.at_ms + 1;
            let search = (query.surplus_search).get_or_insert_with(|| {
                SurplusSearch::new(&query.key, times.clone(), times, Vec::new()).into()
            });
            let Poll::Ready(surplus) = self.poll_surplus(search, is_visible) else {
                return None;
            };
            (query.surplus_search, query.surplus) = (None, Some(surplus));
        }
        let score = self.continue_score(query, is_visible);
        query.surplus.take_if(|_| score.is_some());
        score
    }

    /// Runs a [`ScoreQuery`] to its end, so an event loop must use [`Self::continue_score`] instead.
    pub fn get_score(
        &mut self,
        key: &Key,
        at_ms: i64,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Score {
        let mut query = ScoreQuery::new(key.clone(), at_ms);
        loop {
            if let Some(score) = self.continue_score(&mut query, is_visible) {
                return score;
            }
        }
    }
}
