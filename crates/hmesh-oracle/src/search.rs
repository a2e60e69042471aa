//! The search for the moment from which an episode is required.

use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::{Event, EventCopy, merge_copies, select_interval};
use crate::score::Evaluator;
use crate::sources::{
    differs_only_in_withheld_events, has_two_hosts, has_two_nodes, lacks_only_withheld_events,
};
use crate::{Episode, Input, Kind, RequiredEpisode, Rule};

/// Withheld events need not count after this many half-lives.
const WITHHELD_HALF_LIFE_COUNT: i64 = 6;

/// The copies of one key, of which those that were acknowledged by `deadline_ms` count.
#[derive(Clone, Copy)]
struct Search<'a> {
    rule: &'a Rule,
    copies: &'a [EventCopy],
    deadline_ms: i64,
    counts_withheld: bool,
    needs_two_sources: bool,
    accepts_by_node: bool,
    /// Whether withheld events may be all that one node lacks.
    compares_floods: bool,
}

/// Returns `episode` with its completion, if `copies` prove it at the time of one of `candidates`.
pub(crate) fn find_completion<E>(
    episode: Episode<E>,
    rule: &Rule,
    copies: &[EventCopy],
    candidates: &[EventCopy],
    needs_two_sources: bool,
) -> Option<RequiredEpisode<E>> {
    let build_search = |deadline_ms| Search {
        rule,
        copies,
        deadline_ms,
        counts_withheld: true,
        needs_two_sources,
        accepts_by_node: true,
        compares_floods: true,
    };
    let find_by = |deadline_ms| build_search(deadline_ms).find_event_time(candidates);
    find_by(i64::MAX)?;
    let get_acknowledged_ms = |copy: &EventCopy| copy.delivery.acknowledged_ms;
    let first_ms = candidates.iter().filter_map(get_acknowledged_ms).min()?;
    let deadlines = BTreeSet::from_iter(copies.iter().filter_map(get_acknowledged_ms));
    let deadlines: Vec<i64> = deadlines.range(first_ms..).copied().collect();
    // A hot key crosses after a few events, so an exponential search precedes the binary search.
    let mut end = 1;
    while end < deadlines.len() && find_by(deadlines[end - 1]).is_none() {
        end = deadlines.len().min(end * 8);
    }
    let completed_ms = deadlines
        [deadlines[..end - 1].partition_point(|&deadline_ms| find_by(deadline_ms).is_none())];
    let search = build_search(completed_ms);
    let event_time_ms = search.find_event_time(candidates)?;
    let mut sources = BTreeMap::new();
    for copy in select_interval(copies, event_time_ms - rule.get_horizon_ms(), event_time_ms) {
        if let Some(time_ms) = get_acknowledged_ms(copy).filter(|&time_ms| time_ms <= completed_ms)
        {
            let first_ms = sources.entry(copy.delivery.node).or_insert(time_ms);
            *first_ms = time_ms.min(*first_ms);
        }
    }
    let simultaneous = select_interval(candidates, event_time_ms - 1, event_time_ms);
    let is_unproven = |search: Search| search.find_event_time(simultaneous).is_none();
    Some(RequiredEpisode {
        episode,
        completed_ms,
        event_time_ms,
        sources,
        needs_withheld_events: is_unproven(Search {
            counts_withheld: false,
            ..search
        }),
        needs_flood_comparison: is_unproven(Search {
            compares_floods: false,
            ..search
        }),
        is_only_by_node: is_unproven(Search {
            accepts_by_node: false,
            ..search
        }),
    })
}

impl Search<'_> {
    fn is_counted(&self, copy: &EventCopy) -> bool {
        copy.delivery.is_acknowledged_by(self.deadline_ms)
            && (self.counts_withheld || !copy.may_be_withheld)
    }

    /// Returns a time of one of `candidates`, which share a window, at which the episode is required.
    fn find_event_time(&self, candidates: &[EventCopy]) -> Option<i64> {
        let tolerance_ms = self.rule.get_flood_tolerance_ms();
        if tolerance_ms == 0 || !self.copies.iter().any(|copy| copy.is_flooded) {
            return self.bisect_times(candidates, 0, &|copy| self.is_counted(copy));
        }
        // Either no flooded node is needed, or the episode survives a move of every event.
        let start_ms =
            self.rule.get_window(candidates.first()?.delivery.time_ms) * self.rule.timespan_ms;
        let interior = select_interval(
            candidates,
            start_ms + tolerance_ms - 1,
            start_ms + tolerance_ms.max(self.rule.timespan_ms - tolerance_ms) - 1,
        );
        self.bisect_times(candidates, 0, &|copy| {
            self.is_counted(copy) && !copy.is_flooded
        })
        .or_else(|| self.bisect_times(interior, tolerance_ms, &|copy| self.is_counted(copy)))
    }

    /// Whether `events` have two sources. The exception for floods is not monotone, so it applies only
    /// if `is_exact`: if `events` are the evidence of one time, and no union over several.
    fn has_two_sources(
        &self,
        events: &[Event],
        is_counted: impl Fn(&EventCopy) -> bool,
        is_exact: bool,
    ) -> bool {
        has_two_hosts(events, is_counted, |_| true)
            || (events.iter()).any(|event| self.rule.has_alert_evidence(event.matched_rules))
            || self.accepts_by_node
                && has_two_nodes(events)
                && !(is_exact && differs_only_in_withheld_events(events))
                && (self.compares_floods || !is_exact || !lacks_only_withheld_events(events))
    }

    /// Whether the events of an inner correlation have two sources by themselves, at a match that
    /// counts at `time_ms` or later.
    fn has_nested_sources(
        &self,
        evaluator: Evaluator,
        events: &[Event],
        time_ms: i64,
        is_counted: &dyn Fn(&EventCopy) -> bool,
    ) -> bool {
        self.rule.inputs.iter().any(|input| {
            let Input::Nested { rule, group_field } = input else {
                return false;
            };
            let mask = rule.get_detection_mask();
            let is_inner =
                |copy: &EventCopy| is_counted(copy) && copy.delivery.matched_rules & mask != 0;
            let mut inner = events.to_vec();
            inner.retain(|event| event.matched_rules & mask != 0);
            let find_end = |end_ms| inner.partition_point(|event| event.time_ms <= end_ms);
            let nesting_ms = rule.get_horizon_ms() - rule.timespan_ms;
            self.has_two_sources(&inner, is_inner, false)
                && (evaluator.list_inner_match_times(rule, *group_field, &inner))
                    .into_iter()
                    .filter(|match_ms| *match_ms > evaluator.get_start_ms(self.rule, time_ms))
                    .any(|match_ms| {
                        let start = find_end(evaluator.get_start_ms(rule, match_ms) - nesting_ms);
                        self.has_two_sources(&inner[start..find_end(match_ms)], is_inner, true)
                    })
        })
    }

    /// Returns the earliest time of one of `candidates` at which the condition holds with two sources.
    ///
    /// Trying each time in turn would be quadratic. Both tests are monotone in the set of events, so a
    /// range of times is skipped if even the union of their evidence fails, and bisected otherwise.
    fn bisect_times(
        &self,
        candidates: &[EventCopy],
        tolerance_ms: i64,
        is_counted: &dyn Fn(&EventCopy) -> bool,
    ) -> Option<i64> {
        let (rule, evaluator) = (self.rule, Evaluator::with_tolerance(tolerance_ms));
        let first = candidates.iter().position(is_counted)?;
        let last = candidates.iter().rposition(is_counted)?;
        let [first_ms, last_ms] = [first, last].map(|index| candidates[index].delivery.time_ms);
        let oldest_withheld_ms = match rule.kind {
            Kind::RiskScore { half_life_ms, .. } => {
                first_ms - WITHHELD_HALF_LIFE_COUNT * half_life_ms
            }
            _ => i64::MIN,
        };
        let is_evidence = |copy: &EventCopy| {
            is_counted(copy)
                && (!copy.may_be_withheld || copy.delivery.time_ms >= oldest_withheld_ms)
        };
        let events = merge_copies(
            select_interval(self.copies, first_ms - rule.get_horizon_ms(), last_ms),
            is_evidence,
        );
        let evidence = &events[events
            .partition_point(|event| event.time_ms <= evaluator.get_start_ms(rule, first_ms))..];
        let is_proven = evaluator
            .evaluate_events(rule, &events, first_ms..=last_ms)
            .1
            && (!self.needs_two_sources
                || self.has_two_sources(evidence, is_evidence, first_ms == last_ms)
                || self.has_nested_sources(evaluator, &events, first_ms, &is_evidence));
        if !is_proven || first_ms == last_ms {
            return is_proven.then_some(first_ms);
        }
        let (earlier, later) = candidates[first..=last].split_at((last - first).div_ceil(2));
        self.bisect_times(earlier, tolerance_ms, is_counted)
            .or_else(|| self.bisect_times(later, tolerance_ms, is_counted))
    }
}
