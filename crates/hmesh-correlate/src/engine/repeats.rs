//! Matches the repeats of a syslog summary, at its origin, with the full copies that its site has, and
//! marks the others for [`crate::marks`].

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use hmesh_event::RepeatSummary;
use serde::{Deserialize, Serialize};

use super::Engine;
use crate::busy_keys::{BUSY_FACT_COUNT, BusyKeys};
use crate::marks::{LineId, LineMatcher, mark_repeats};
use crate::{Fact, Key, Observation, ObservationOrigin, VALID_TIMES_MS};

/// Bounds each read for one summary of a busy key.
const MAX_READ_FACTS: usize = 2048;

/// Bounds the work of one [`RepeatQuery`].
const MAX_QUERY_RANGES: usize = 32;

/// The reads that matching one summary needs, for a node whose index lacks the other nodes' facts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RepeatQuery {
    /// The keys and times of the possible full copies.
    pub copy_ranges: Vec<(Key, Range<i64>)>,
    /// The windows that matter only if another node has a flood in them.
    pub flood_ranges: Vec<(Key, Range<i64>)>,
}

impl Engine {
    /// Returns what [`Self::identify_repeats`] and [`Self::void_flooded_repeats`] will read for `repeat`.
    pub fn build_repeat_query(
        &self,
        summary: &RepeatSummary,
        origin: &ObservationOrigin<'_>,
        busy_keys: &BusyKeys,
        repeat: &Observation,
    ) -> RepeatQuery {
        let (rules, time_ms, mut facts) = (&self.store.rules, repeat.time_ms, Vec::new());
        rules.derive_facts(repeat, origin, &mut facts);
        let keys = facts.iter().map(|fact| &fact.contribution.key);
        let mut query = RepeatQuery::default();
        if let Some(key) = keys.clone().next()
            && !busy_keys.contains(key.get_hash(), time_ms)
        {
            let start_ms = summary.get_start_ms();
            let first_line = (summary.get_required_copy()).map(|(line_ms, _)| line_ms..line_ms + 1);
            let ranges = [start_ms..time_ms, time_ms..time_ms + 1].into_iter();
            (query.copy_ranges).extend(ranges.chain(first_line).map(|times| (key.clone(), times)));
        }
        query.flood_ranges.extend(keys.filter_map(|key| {
            let episode = rules.get_rule(key.rule)?.get_episode(key, time_ms);
            Some((key.clone(), episode.get_time_range()))
        }));
        query
    }

    /// Answers the `query` of the node `requester`. Without `has_floods`, no other node has a flood log.
    pub fn load_repeat_facts(
        &mut self,
        query: &RepeatQuery,
        requester: u64,
        has_floods: bool,
    ) -> Vec<Fact> {
        let mut load_range = |(key, times): &(Key, Range<i64>)| {
            let times = times.start.max(VALID_TIMES_MS.start)..times.end.min(VALID_TIMES_MS.end);
            self.load_facts(key, times, MAX_READ_FACTS)
        };
        let copy_ranges = query.copy_ranges.iter().take(MAX_QUERY_RANGES);
        let mut facts = Vec::from_iter(copy_ranges.flat_map(&mut load_range));
        let mut flood_facts = Vec::new();
        for range in (query.flood_ranges.iter()).take(usize::from(has_floods) * MAX_QUERY_RANGES) {
            let mut stored = load_range(range);
            stored.retain(|fact| fact.source.node != requester);
            // Repeats are voided only if all their keys are flooded.
            if !(stored.iter()).any(|fact| fact.contribution.provenance.is_flooded()) {
                return facts;
            }
            flood_facts.append(&mut stored);
        }
        facts.append(&mut flood_facts);
        facts
    }

    /// Returns the newest facts of `key` in `times`, from the index and from `fetched`.
    pub(super) fn load_site_facts(
        &mut self,
        key: &Key,
        times: Range<i64>,
        fetched: &[Fact],
    ) -> Vec<Fact> {
        let mut facts = self.load_facts(key, times.clone(), MAX_READ_FACTS);
        if !fetched.is_empty() {
            let is_selected = |Fact { contribution, .. }: &&Fact| {
                contribution.key == *key && times.contains(&contribution.time_ms)
            };
            facts.extend(fetched.iter().filter(is_selected).cloned());
            facts.sort_unstable();
            facts.dedup();
        }
        facts
    }

    /// Gives `repeats`, which are the observations of `summary`, the identities of the stored events
    /// that they stand for: those of the same host and message since the summary's previous line.
    /// The other repeats keep the summary's time and its first fingerprints, and get its mark.
    ///
    /// Without the previous line, that is done only if some repeats of the summary's own second are
    /// stored, which shows that it is sent again or has full copies.
    ///
    /// Evidence has only a host's first label. `is_other_host` excludes events by time and fingerprint.
    /// If it excludes any, nothing is marked, because no other node could tell the hosts apart.
    ///
    /// `fetched` is another node's result of [`Self::load_repeat_facts`], and counts as stored.
    ///
    /// The repeats stay distinct, and each is either unchanged or a copy of a stored event.
    pub fn identify_repeats(
        &mut self,
        summary: &RepeatSummary,
        is_other_host: &dyn Fn(i64, u32) -> bool,
        origin: &ObservationOrigin<'_>,
        fetched: &[Fact],
        busy_keys: &mut BusyKeys,
        repeats: &mut [Observation],
    ) {
        let (summary_ms, has_other_host) = (repeats[0].time_ms, Cell::new(false));
        let is_other_host = |(time_ms, fingerprint): LineId| {
            let is_other = is_other_host(time_ms, fingerprint);
            has_other_host.set(has_other_host.get() || is_other);
            is_other
        };
        self.adopt_stored_copies(summary, &is_other_host, origin, fetched, busy_keys, repeats);
        if !has_other_host.get() {
            mark_repeats(
                summary,
                repeats
                    .iter_mut()
                    .filter(|repeat| repeat.time_ms == summary_ms),
            );
        }
    }

    fn adopt_stored_copies(
        &mut self,
        summary: &RepeatSummary,
        is_other_host: &dyn Fn(LineId) -> bool,
        origin: &ObservationOrigin<'_>,
        fetched: &[Fact],
        busy_keys: &mut BusyKeys,
        repeats: &mut [Observation],
    ) {
        let mut facts = Vec::new();
        (self.store.rules).derive_facts(&repeats[0], origin, &mut facts);
        let Some(own) = facts.first().map(|fact| &fact.contribution) else {
            return;
        };
        let key_hash = own.key.get_hash();
        if busy_keys.contains(key_hash, own.time_ms) {
            return;
        }
        let mut load_facts = |times| {
            let stored = self.load_site_facts(&own.key, times, fetched);
            if stored.len() >= BUSY_FACT_COUNT {
                busy_keys.insert(key_hash, own.time_ms);
            }
            stored
        };
        let load_line = |time_ms, _| load_facts(time_ms..time_ms + 1);
        let matcher = LineMatcher::new(summary, own, repeats[0].fingerprint, load_line);
        let mut load_copies = |times| -> BTreeSet<_> {
            (load_facts(times).iter())
                .filter_map(|fact| matcher.match_copy(fact))
                .filter(|line| !is_other_host(*line))
                .collect()
        };
        let kept_count = match summary.has_previous_line() {
            true => 0,
            false => match load_copies(own.time_ms..own.time_ms + 1).len() {
                count if count == 0 || count >= repeats.len() => return,
                count => count,
            },
        };
        let copies = load_copies(summary.get_start_ms()..own.time_ms);
        for (repeat, copy) in (repeats[kept_count..].iter_mut().rev()).zip(copies.into_iter().rev())
        {
            (repeat.time_ms, repeat.fingerprint) = copy;
        }
    }
}
