//! A ring owner's side: the windows in which its own peaks and those of the outlines can add up to
//! an episode.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::peak::{EventFilter, Peak, Peaks, SlidingScore, count_terms, get_edge, may_hold};
use super::{KeyPrefix, Outline, OutlineTerm, SharedValues};
use crate::{Contribution, Episode, Key, Rule};

/// Bounds the work for one event of a nested rule whose inner timespan is far longer than the outer.
const MAX_WINDOWS_PER_EVENT: i64 = 64;

/// Asks a site for the evidence of some windows of a key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WindowRequest {
    /// The key.
    pub key: KeyPrefix,
    /// The first of the rule's windows.
    pub first_window: i64,
    /// The number of windows.
    pub window_count: u32,
    /// What all other sites can add to each term in those windows.
    pub peaks: Peaks,
}

impl WindowRequest {
    /// Returns the event times that can matter to the windows.
    pub fn get_times(&self, rule: &Rule) -> Range<i64> {
        let get_start = |window: i64| {
            (window.saturating_mul(rule.timespan_ms()))
                .clamp(crate::VALID_TIMES_MS.start, crate::VALID_TIMES_MS.end)
        };
        get_start(self.first_window) - rule.horizon_ms() + 1
            ..get_start(self.first_window.saturating_add(self.window_count.into()))
    }
}

/// Finds the requests for one rule. It returns each with the index of the outline to ask.
pub struct WindowFinder {
    rule: Arc<Rule>,
    outlines: Vec<Arc<Outline>>,
    /// The windows that each outline can affect.
    outline_windows: Vec<RangeInclusive<i64>>,
    /// The union over the outlines.
    shared_values: SharedValues,
    shared_peaks: Peaks,
    /// The most that the outlines' defaults add to each term together.
    default_limits: Peaks,
    /// The key being read, if some outline may contain it.
    key: Option<Key>,
    key_hash: Option<u64>,
    filter: EventFilter,
    /// For each term, its score and the first window whose start has not been sampled.
    scores: Vec<(SlidingScore, i64)>,
    peaks: BTreeMap<i64, Peaks>,
    /// The windows that were found since the last call of [`Self::take_requests`].
    found: Vec<(Episode, Vec<(usize, Peaks)>)>,
}

impl WindowFinder {
    /// Starts a search. Every outline must describe `rule`.
    pub fn new(rule: Arc<Rule>, outlines: Vec<Arc<Outline>>) -> Self {
        let get_windows = |outline: &Arc<Outline>| {
            let last_ms = outline.times_ms.end + rule.horizon_ms() - 2;
            outline.times_ms.start.div_euclid(rule.timespan_ms())
                ..=last_ms.div_euclid(rule.timespan_ms())
        };
        let values = outlines.iter().flat_map(|outline| &outline.shared_values.0);
        let shared_values = SharedValues(values.copied().collect());
        let shared_peaks = shared_values.compute_peaks(&rule.plan);
        Self {
            default_limits: compute_default_limits(&rule, &outlines, &shared_peaks),
            shared_peaks,
            shared_values,
            outline_windows: outlines.iter().map(get_windows).collect(),
            scores: (0..count_terms(&rule.plan))
                .map(|_| Default::default())
                .collect(),
            rule,
            outlines,
            key: None,
            key_hash: None,
            filter: EventFilter::default(),
            peaks: BTreeMap::new(),
            found: Vec::new(),
        }
    }

    /// Starts the vessel's own search for the windows of `request` that it can complete. That is
    /// stricter than the owner's, since its `outline` has one peak for all windows.
    pub fn for_request(rule: Arc<Rule>, outline: &Outline, request: &WindowRequest) -> Self {
        let get_term = |term| OutlineTerm {
            default: request.peaks.get(term).copied().unwrap_or(0),
            listed: Vec::new(),
        };
        let others = Outline {
            rule: rule.id(),
            derivation_id: rule.derivation_id(),
            times_ms: 0..1,
            terms: (0..count_terms(&rule.plan)).map(get_term).collect(),
            shared_values: SharedValues::default(),
        };
        let last_window = request
            .first_window
            .saturating_add(i64::from(request.window_count) - 1);
        Self {
            outline_windows: vec![request.first_window..=last_window],
            // `request.peaks` already count them.
            shared_values: outline.shared_values.clone(),
            ..Self::new(rule, vec![Arc::new(others)])
        }
    }

    fn build_request(&self, index: usize, key: KeyPrefix, peaks: Peaks) -> WindowRequest {
        let windows = &self.outline_windows[index];
        WindowRequest {
            key,
            first_window: *windows.start(),
            window_count: (windows.end() - windows.start() + 1).min(u32::MAX.into()) as u32,
            peaks,
        }
    }

    /// Returns the times of the owner's facts that can share an episode with an outline's.
    pub fn get_times(&self) -> Range<i64> {
        let times = (0..self.outlines.len()).map(|index| {
            self.build_request(index, KeyPrefix(0), Peaks::new())
                .get_times(&self.rule)
        });
        times
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
            .unwrap_or(0..0)
    }

    /// If `own` and the peaks of `key` in the outlines that `is_selected` can meet the condition,
    /// returns each outline that contributes, with the sum of all other peaks.
    fn select_outlines(
        &self,
        key: KeyPrefix,
        own: &[Peak],
        is_selected: impl Fn(usize) -> bool,
    ) -> Vec<(usize, Peaks)> {
        let contributions: SmallVec<[(usize, Peaks); 2]> = (0..self.outlines.len())
            .filter(|index| is_selected(*index))
            .map(|index| {
                (
                    index,
                    Peaks::from_iter(self.outlines[index].iter_peaks(key)),
                )
            })
            .filter(|(_, peaks)| peaks.iter().any(|peak| *peak > 0))
            .collect();
        let sum_peaks = |excluded: Option<usize>| {
            let others = contributions
                .iter()
                .filter(|(index, _)| Some(*index) != excluded);
            Peaks::from_iter((0..own.len()).map(|term| {
                let mut sums = [own[term].saturating_add(self.shared_peaks[term]), 0];
                for (index, peaks) in others.clone() {
                    let is_default = peaks[term] == self.outlines[*index].terms[term].default;
                    let sum = &mut sums[usize::from(is_default)];
                    *sum = sum.saturating_add(peaks[term]);
                }
                sums[0].saturating_add(sums[1].min(self.default_limits[term]))
            }))
        };
        if contributions.is_empty() || !may_hold(&self.rule.plan, 0, &sum_peaks(None)) {
            return Vec::new();
        }
        contributions
            .iter()
            .map(|(index, _)| (*index, sum_peaks(Some(*index))))
            .collect()
    }

    /// Returns the requests for the keys that several backlogs can complete without the owner's facts.
    pub fn find_shared_keys(&self) -> Vec<(usize, WindowRequest)> {
        let mut requests = Vec::new();
        if self.outlines.len() < 2 {
            return requests;
        }
        for key in BTreeSet::from_iter(
            self.outlines
                .iter()
                .flat_map(|outline| outline.iter_listed_keys()),
        ) {
            let indexes = self.select_outlines(key, &vec![0; self.scores.len()], |_| true);
            if indexes.len() > 1 {
                requests.extend(
                    indexes
                        .into_iter()
                        .map(|(index, peaks)| (index, self.build_request(index, key, peaks))),
                );
            }
        }
        requests
    }

    /// Adds the next contribution in order of key hash and time.
    pub fn add_contribution(&mut self, key_hash: u64, contribution: &Contribution) {
        if self.key_hash != Some(key_hash) {
            self.finish_key();
            self.key_hash = Some(key_hash);
            let is_relevant = (self.outlines.iter())
                .any(|outline| outline.may_contain(KeyPrefix::new(key_hash)))
                && !self.rule.is_site_local_key(&contribution.key);
            self.key = is_relevant.then(|| contribution.key.clone());
        }
        if self.key.is_some()
            && let Some(leaf) = self
                .filter
                .find_leaf(&self.rule.plan, key_hash, contribution)
        {
            for term in self
                .shared_values
                .iter_terms(&self.rule.plan, leaf, contribution)
            {
                self.sample_window_starts(term, contribution.time_ms);
                let (score, next_window) = &mut self.scores[term];
                score.add_event(&self.rule.plan, term, contribution);
                let reach_ms = get_reach_ms(&self.rule, term);
                *next_window =
                    (contribution.time_ms + reach_ms).div_euclid(self.rule.timespan_ms()) + 1;
                self.record_peak(term, contribution.time_ms);
            }
        }
    }

    /// Records what the score of `term` carries into the windows that start before `until_ms`.
    fn sample_window_starts(&mut self, term: usize, until_ms: i64) {
        for _ in 0..MAX_WINDOWS_PER_EVENT {
            let (score, next_window) = &mut self.scores[term];
            if score.is_empty() {
                return;
            }
            let time_ms = *next_window * self.rule.timespan_ms() - get_reach_ms(&self.rule, term);
            if time_ms > until_ms {
                return;
            }
            *next_window += 1;
            score.advance_to(get_edge(&self.rule.plan, term).0, time_ms);
            self.record_peak(term, time_ms);
        }
    }

    fn record_peak(&mut self, term: usize, time_ms: i64) {
        if self.scores[term].0.is_empty() {
            return;
        }
        let peak = self.scores[term].0.get_peak(&self.rule.plan, term).max(1);
        let first_window = time_ms.div_euclid(self.rule.timespan_ms());
        let last_window =
            (time_ms + get_reach_ms(&self.rule, term)).div_euclid(self.rule.timespan_ms());
        for window in first_window..=last_window.min(first_window + MAX_WINDOWS_PER_EVENT) {
            let peaks = (self.peaks.entry(window))
                .or_insert_with(|| SmallVec::from_elem(0, self.scores.len()));
            peaks[term] = peak.max(peaks[term]);
        }
    }

    /// Ends the current key. The next contribution may have any key and time.
    pub fn finish_key(&mut self) {
        let (Some(key_hash), Some(key)) = (self.key_hash.take(), self.key.take()) else {
            return;
        };
        for term in 0..self.scores.len() {
            self.sample_window_starts(term, i64::MAX);
            self.scores[term].0.clear();
        }
        self.filter = EventFilter::default();
        while let Some((window, peaks)) = self.peaks.pop_first() {
            let is_selected = |index: usize| self.outline_windows[index].contains(&window);
            let indexes = self.select_outlines(KeyPrefix::new(key_hash), &peaks, is_selected);
            if !indexes.is_empty() {
                let episode = self
                    .rule
                    .get_episode(&key, window * self.rule.timespan_ms());
                self.found.push((episode, indexes));
            }
        }
    }

    /// Returns the requests for the finished keys' windows that are not decided.
    pub fn take_requests(
        &mut self,
        mut is_decided: impl FnMut(&Episode) -> bool,
    ) -> Vec<(usize, WindowRequest)> {
        let mut requests = Vec::<(usize, WindowRequest)>::new();
        for (episode, indexes) in self
            .found
            .drain(..)
            .filter(|(episode, _)| !is_decided(episode))
        {
            let key = KeyPrefix::new(episode.key.get_entity_hash());
            let build_request = |peaks| WindowRequest {
                key,
                first_window: episode.window,
                window_count: 1,
                peaks,
            };
            requests.extend(
                indexes
                    .into_iter()
                    .map(|(index, peaks)| (index, build_request(peaks))),
            );
        }
        requests
    }
}

/// If the defaults of many vessels would make nearly every key worth a request, only the highest counts.
/// An episode that needs more of them waits for the backlogs.
fn compute_default_limits(rule: &Rule, outlines: &[Arc<Outline>], shared_peaks: &[Peak]) -> Peaks {
    let iter_defaults = |term: usize| {
        outlines
            .iter()
            .map(move |outline| outline.terms[term].default)
    };
    let terms = 0..shared_peaks.len();
    let highest = Peaks::from_iter(
        terms
            .clone()
            .map(|term| iter_defaults(term).max().unwrap_or(0)),
    );
    // The vessels' live evidence soon gives the owner as much of such a key as one of them has.
    let sums = Peaks::from_iter(terms.map(|term| {
        iter_defaults(term).fold(
            highest[term].saturating_add(shared_peaks[term]),
            Peak::saturating_add,
        )
    }));
    match may_hold(&rule.plan, 0, &sums) {
        true => highest,
        false => Peaks::from_elem(Peak::MAX, sums.len()),
    }
}

/// Returns for how long a match of the innermost correlation of `term` matters to the outer ones.
fn get_reach_ms(rule: &Rule, term: usize) -> i64 {
    let outer = rule.plan.leaves[term % rule.plan.leaves.len()]
        .path
        .iter()
        .rev()
        .skip(1);
    outer
        .map(|edge| rule.plan.stages[edge.stage].timespan_ms - 1)
        .sum()
}
