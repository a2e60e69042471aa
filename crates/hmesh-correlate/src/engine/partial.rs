//! The exact, incremental search for the earliest time at which one episode exists.
//!
//! An evaluator only moves forward, but facts arrive in any order. So a partial keeps a snapshot of
//! the evaluator from a little before the recent inserts, and each search replays the index from
//! there. An insert behind the snapshot discards it, and makes the next one lag further.

use std::ops::Range;

use super::lookback::Lookback;
use super::reader::KeyReader;
use super::shortfall::{Shortfall, SweepProfile};
use super::witness::SupportPass;
use crate::Direction;
use crate::counter::Precision;
use crate::evaluator::{Evaluator, KeyFact, split_by_time};
use crate::plan::Plan;

/// Covers batching and transit, so that live inserts land after the snapshot.
const INITIAL_LAG_MS: i64 = 3000;

/// A time at which the episode exists.
#[derive(Debug)]
pub(super) struct Crossing {
    pub time_ms: i64,
    /// No earlier fact is needed to prove it.
    pub origin_ms: i64,
    /// The times of the root stage's sufficient matches, and of two sources. With them, those of
    /// the nested stages down to `support_depth`.
    pub support_times: Vec<i64>,
    pub support_depth: usize,
    /// The suspended pass for the next depth.
    pub pass: Option<Box<SupportPass>>,
    /// Whether it took more than one slice.
    is_costly: bool,
}

pub(super) enum Outcome {
    Found(Crossing),
    Absent(Shortfall),
    /// The budget ran out. The next search continues.
    Suspended,
}

/// An evaluator that has seen every fact in `origin_ms..next_ms`, and no episode.
#[derive(Clone, Debug)]
struct Sweep {
    evaluator: Evaluator,
    origin_ms: i64,
    next_ms: i64,
    is_in_window: bool,
    /// Whether the rule has findings, and its condition has held at the time of an event in the window.
    has_finding: bool,
    profile: SweepProfile,
    sites: LastSeen,
    nodes: LastSeen,
}

/// The site or node of the newest fact, and the newest time of any other.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastSeen {
    id: u64,
    time_ms: i64,
    other_ms: i64,
}

impl LastSeen {
    pub const NONE: Self = Self {
        id: 0,
        time_ms: i64::MIN,
        other_ms: i64::MIN,
    };

    pub fn update(&mut self, id: u64, time_ms: i64) {
        if id != self.id {
            self.other_ms = self.time_ms;
        }
        (self.id, self.time_ms) = (id, time_ms);
    }

    /// Returns the id of all facts after `after_ms`, if they have one.
    fn find_sole_id(&self, after_ms: i64) -> Option<u64> {
        (self.time_ms > after_ms && self.other_ms <= after_ms).then_some(self.id)
    }
}

/// Returns whether the condition holds on facts of several `sites`, given that no episode exists at
/// `time_ms`.
pub(super) fn is_refuted_across_sites(
    plan: &Plan,
    evaluator: &Evaluator,
    sites: &LastSeen,
    time_ms: i64,
) -> bool {
    sites.other_ms > time_ms - plan.root().horizon_ms
        && evaluator.get_units() >= plan.root().required_units
}

impl Sweep {
    fn new(plan: &Plan, window: &Range<i64>, lookback: &Lookback) -> Box<Self> {
        let origin_ms = lookback.get_origin_ms(plan, window);
        Box::new(Self {
            evaluator: Evaluator::new(plan, Precision::Condition),
            origin_ms,
            next_ms: origin_ms,
            is_in_window: false,
            has_finding: false,
            profile: SweepProfile::new(plan),
            sites: LastSeen::NONE,
            nodes: LastSeen::NONE,
        })
    }

    /// Adds the `entries` of one millisecond, and returns whether the episode exists at that time.
    fn add_entries(&mut self, plan: &Plan, entries: &[KeyFact]) -> bool {
        for entry in entries {
            self.profile.record_entry(entry);
            self.sites.update(entry.source.site.into(), entry.time_ms);
            self.nodes.update(entry.source.node, entry.time_ms);
        }
        self.evaluator.add_entries(plan, entries)
    }

    fn enter_window(&mut self, plan: &Plan, window: &Range<i64>) {
        if !std::mem::replace(&mut self.is_in_window, true) {
            self.evaluator.advance_to(plan, window.start - 1);
            self.profile.record_score(&self.evaluator);
        }
    }

    fn compute_shortfall(
        &mut self,
        plan: &Plan,
        window: &Range<i64>,
        has_findings: bool,
    ) -> Shortfall {
        self.enter_window(plan, window);
        // Once two nodes have facts, a new host on either can be the second source.
        let sole_source = (self.nodes)
            .find_sole_id(window.start - plan.root().horizon_ms)
            .filter(|_| (self.has_finding || !has_findings) && !plan.lists_alert_evidence);
        (self.profile).compute_shortfall(plan, self.evaluator.get_held_stages(), sole_source)
    }
}

#[derive(Debug, Default)]
pub(super) struct Partial {
    snapshot: Option<Box<Sweep>>,
    suspended: Option<Box<Sweep>>,
    /// Where the current sweep is to take the next snapshot.
    snapshot_due_ms: Option<i64>,
    /// Where the current sweep is to start its recent peaks.
    recent_due_ms: Option<i64>,
    crossing: Option<Crossing>,
    /// A costly crossing that has given a witness, until a fact is inserted at or before its time.
    proven: Option<Crossing>,
    /// The earliest time inserted since the current sweep started.
    earliest_insert_ms: Option<i64>,
    /// How often an insert fell behind the snapshot.
    invalidation_count: u32,
    lookback: Lookback,
    /// Whether the condition has held on facts of several sites that had a sole source.
    is_copied: bool,
    /// The same for facts of several nodes.
    pub has_single_source: bool,
    /// Whether a sweep has had [`Sweep::has_finding`] since this was last reset.
    pub has_finding: bool,
}

impl Partial {
    pub fn record_insert(&mut self, time_ms: i64) {
        self.proven.take_if(|crossing| time_ms <= crossing.time_ms);
        self.earliest_insert_ms = Some(
            self.earliest_insert_ms
                .map_or(time_ms, |earliest_ms| earliest_ms.min(time_ms)),
        );
    }

    pub fn take_copied_flag(&mut self) -> bool {
        std::mem::take(&mut self.is_copied)
    }

    /// Keeps a crossing that has given no witness yet for the next call of [`Self::search`].
    pub fn keep_crossing(&mut self, mut crossing: Crossing) {
        crossing.is_costly = true;
        self.crossing = Some(crossing);
    }

    /// Keeps `crossing` if a new search would be suspended. A caller that waits for copies asks again,
    /// and would take that for a refutation.
    pub fn keep_proven_crossing(&mut self, crossing: Crossing) {
        let is_current = (self.earliest_insert_ms).is_none_or(|time_ms| time_ms > crossing.time_ms);
        self.proven = (crossing.is_costly && is_current).then_some(crossing);
    }

    /// Searches `window` until the store's read count reaches `read_limit`.
    pub fn search(
        &mut self,
        reader: &mut KeyReader<'_>,
        window: &Range<i64>,
        read_limit: u64,
    ) -> Outcome {
        if let Some(crossing) = self.crossing.take().or_else(|| self.proven.take()) {
            return Outcome::Found(crossing);
        }
        let (plan, is_resumed) = (reader.plan, self.suspended.is_some());
        self.lookback.initialize(reader, window);
        let mut sweep = self
            .suspended
            .take()
            .unwrap_or_else(|| self.start_sweep(plan, window));
        loop {
            if reader.store.read_count >= read_limit {
                self.suspended = Some(sweep);
                return Outcome::Suspended;
            }
            let crossing = self.sweep_page(&mut sweep, reader, window);
            self.has_finding |= sweep.has_finding;
            if let Some(mut crossing) = crossing {
                crossing.is_costly = is_resumed;
                return Outcome::Found(crossing);
            }
            let is_finished = sweep.next_ms == window.end;
            if !self.lookback.is_complete(plan) && (is_finished || sweep.is_in_window) {
                self.lookback.extend(plan);
                sweep = Sweep::new(plan, window, &self.lookback);
            } else if is_finished {
                self.run_due_steps(plan, window, &mut sweep, window.end);
                if self.earliest_insert_ms.is_none() {
                    if sweep.evaluator.has_abandoned_search() {
                        (reader.store.abandoned_episodes).record_episode(reader.key, window);
                    }
                    let has_findings = reader.store.has_findings(reader.key.rule);
                    return Outcome::Absent(sweep.compute_shortfall(plan, window, has_findings));
                }
                sweep = self.start_sweep(plan, window);
            }
        }
    }

    fn start_sweep(&mut self, plan: &Plan, window: &Range<i64>) -> Box<Sweep> {
        let earliest_ms = self.earliest_insert_ms.take();
        if self
            .snapshot
            .take_if(|snapshot| earliest_ms.is_some_and(|time_ms| time_ms < snapshot.next_ms))
            .is_some()
        {
            self.invalidation_count = (self.invalidation_count + 1).min(12);
        }
        let lag_ms =
            (INITIAL_LAG_MS << (2 * self.invalidation_count)).min(plan.root().horizon_ms / 8);
        self.snapshot_due_ms = earliest_ms.map(|time_ms| time_ms - lag_ms);
        self.recent_due_ms = earliest_ms.map(|time_ms| time_ms - lag_ms.min(INITIAL_LAG_MS));
        self.snapshot
            .clone()
            .unwrap_or_else(|| Sweep::new(plan, window, &self.lookback))
    }

    fn sweep_page(
        &mut self,
        sweep: &mut Sweep,
        reader: &mut KeyReader<'_>,
        window: &Range<i64>,
    ) -> Option<Crossing> {
        let plan = reader.plan;
        let has_full_lookback = self.lookback.is_complete(plan);
        let has_findings = reader.store.has_findings(reader.key.rule);
        let mut times = sweep.next_ms..window.end;
        let page = reader.read_entries(&mut times, Direction::Ascending, reader.store.page_size);
        let page = self.lookback.thin_entries(plan, window, page);
        for entries in split_by_time(&page) {
            let time_ms = entries[0].time_ms;
            if has_full_lookback {
                self.run_due_steps(plan, window, sweep, time_ms);
            }
            if time_ms < window.start {
                sweep.add_entries(plan, entries);
                continue;
            }
            sweep.enter_window(plan, window);
            // The earlier entries may have two hosts, which make the better witness of a nested rule.
            let is_episode = sweep.add_entries(plan, entries);
            if is_episode
                && (has_full_lookback
                    || !plan.is_nested()
                    || sweep.evaluator.find_host_pair(plan).is_some())
            {
                let mut support_times = Vec::new();
                sweep.evaluator.append_support(plan, 0, &mut support_times);
                return Some(Crossing {
                    time_ms,
                    origin_ms: sweep.origin_ms,
                    support_times,
                    support_depth: 0,
                    pass: None,
                    is_costly: false,
                });
            }
            sweep.has_finding |= has_findings
                && !is_episode
                && sweep.evaluator.get_units() >= plan.root().required_units;
            self.is_copied |=
                is_refuted_across_sites(plan, &sweep.evaluator, &sweep.sites, time_ms);
            self.has_single_source |=
                is_refuted_across_sites(plan, &sweep.evaluator, &sweep.nodes, time_ms);
            sweep.profile.record_score(&sweep.evaluator);
            if !has_full_lookback {
                break;
            }
        }
        sweep.next_ms = times.start;
        None
    }

    /// Takes the snapshot and starts the recent peaks if they are due. `sweep` has seen exactly the
    /// facts before `reached_ms`.
    fn run_due_steps(
        &mut self,
        plan: &Plan,
        window: &Range<i64>,
        sweep: &mut Sweep,
        reached_ms: i64,
    ) {
        if let Some(due_ms) = self.snapshot_due_ms.take_if(|due_ms| *due_ms <= reached_ms) {
            self.snapshot = Some(Box::new(Sweep {
                next_ms: due_ms.max(sweep.next_ms),
                ..sweep.clone()
            }));
        }
        let due_ms = self.recent_due_ms.take_if(|due_ms| *due_ms <= reached_ms);
        if let Some(time_ms) = due_ms.map(|due_ms| due_ms.max(sweep.next_ms) - 1)
            && time_ms >= window.start
        {
            sweep.enter_window(plan, window);
            sweep.evaluator.advance_to(plan, time_ms);
            (sweep.profile).start_recent_peaks(plan, time_ms, &sweep.evaluator);
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let sweeps = self.snapshot.iter().chain(&self.suspended);
        let sweep_bytes = sweeps.map(|sweep| {
            size_of::<Sweep>() + sweep.evaluator.get_heap_bytes() + sweep.profile.get_heap_bytes()
        });
        let crossing_bytes = self.crossing.iter().chain(&self.proven).map(|crossing| {
            size_of_val(&crossing.support_times[..])
                + (crossing.pass.as_ref()).map_or(0, |pass| pass.get_heap_bytes())
        });
        sweep_bytes.chain(crossing_bytes).sum()
    }
}
