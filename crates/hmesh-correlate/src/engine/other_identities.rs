//! Finds the entries that may record the events of a witness under other identities.
//!
//! A mark is in the entry of only one side of a pair. So the index that has the witness supplies its marks,
//! and any other index adds its own. [`crate::marks`] then does the pairing.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Engine;
use crate::marks::{find_paired_start_ms, list_other_identities, select_distinct_marks};
use crate::{Contribution, EventId, Fact, Key, Rule, VALID_TIMES_MS};

/// Bounds each read of the index.
const MAX_READ_FACTS: usize = 1 << 14;

/// Some events, sorted by fingerprint and then by time.
struct EventLookup(BTreeSet<(u32, i64)>);

impl EventLookup {
    fn new(events: impl Iterator<Item = EventId>) -> Self {
        Self(
            events
                .map(|event| (event.fingerprint, event.time_ms))
                .collect(),
        )
    }

    /// Iterates over the events that may be the event of `mark` under another identity.
    fn iter_paired_events(&self, mark: &Contribution) -> impl Iterator<Item = EventId> {
        let identities = list_other_identities(mark).into_iter();
        (identities.filter(|(_, times)| !times.is_empty()))
            .flat_map(|(hash, times)| self.0.range((hash, times.start)..(hash, times.end)))
            .map(|&(fingerprint, time_ms)| EventId {
                time_ms,
                fingerprint,
            })
    }
}

impl Rule {
    /// Returns the times that pairing reads for a witness of `key` at `time_ms` that has `marks`.
    pub fn get_paired_times(&self, key: &Key, time_ms: i64, marks: &[Contribution]) -> Range<i64> {
        let times = self.get_evidence_times(&self.get_episode(key, time_ms));
        let starts_ms = marks.iter().filter_map(find_paired_start_ms);
        let start_ms = starts_ms.fold(times.start + 1, i64::min);
        start_ms.max(VALID_TIMES_MS.start)..times.end
    }
}

/// Returns one mark of `facts` for each summary and each dated line that has one of `events`.
pub fn select_marks_of_events(facts: &[Fact], events: &BTreeSet<EventId>) -> Vec<Contribution> {
    let is_selected = |fact: &&Fact| events.contains(&fact.contribution.get_event_id());
    select_distinct_marks(facts.iter().filter(is_selected))
}

/// Returns one mark of `facts` for each summary and each dated line that may stand for one of `events`.
fn select_naming_marks(facts: &[Fact], events: &BTreeSet<EventId>) -> Vec<Contribution> {
    let lookup = EventLookup::new(events.iter().copied());
    let mut marks = select_distinct_marks(facts.iter());
    marks.retain(|mark| lookup.iter_paired_events(mark).next().is_some());
    marks
}

impl Engine {
    /// Returns the facts and marks in the horizon of the newest of `events`, or none if no mark can be there.
    fn load_marked_horizon(
        &mut self,
        rule: &Rule,
        key: &Key,
        events: &BTreeSet<EventId>,
    ) -> Vec<Fact> {
        let end_ms = events.last().map_or(0, |event| event.time_ms + 1);
        let times = end_ms - rule.horizon_ms()..end_ms;
        match self.store.may_have_marks(key.rule, &times) {
            true => self.load_marked_facts(key, times, MAX_READ_FACTS),
            false => Vec::new(),
        }
    }

    /// Returns the marks that connect the `events` of a witness of `key` with other identities.
    pub fn load_witness_marks(
        &mut self,
        rule: &Rule,
        key: &Key,
        events: &BTreeSet<EventId>,
    ) -> Vec<Contribution> {
        let facts = self.load_marked_horizon(rule, key, events);
        let mut marks = select_marks_of_events(&facts, events);
        marks.extend(select_naming_marks(&facts, events));
        marks
    }

    /// Returns the facts of `key` that pairing needs of each node that may have one of `events` under another
    /// identity, according to `marks` or to the stored ones. The facts with those identities come first.
    pub fn load_paired_facts(
        &mut self,
        rule: &Rule,
        key: &Key,
        events: &BTreeSet<EventId>,
        marks: &[Contribution],
    ) -> Vec<Fact> {
        let stored_marks =
            select_naming_marks(&self.load_marked_horizon(rule, key, events), events);
        let all_marks = [marks, &stored_marks].concat();
        let Some(newest) = events.last().filter(|_| !all_marks.is_empty()) else {
            return Vec::new();
        };
        let times = rule.get_paired_times(key, newest.time_ms, &all_marks);
        let mut facts = self.load_facts(key, times, MAX_READ_FACTS);
        let get_event = |fact: &Fact| fact.contribution.get_event_id();
        let lookup = EventLookup::new(facts.iter().map(get_event));
        let mut paired = BTreeSet::from_iter(stored_marks.iter().map(Contribution::get_event_id));
        paired.extend(
            marks
                .iter()
                .flat_map(|mark| lookup.iter_paired_events(mark)),
        );
        let is_paired = |fact: &&Fact| paired.contains(&get_event(fact));
        let nodes =
            BTreeSet::from_iter(facts.iter().filter(is_paired).map(|fact| fact.source.node));
        facts.retain(|fact| nodes.contains(&fact.source.node));
        facts.sort_by_key(|fact| !is_paired(&fact));
        facts
    }
}
