//! Matches the repeats of a syslog summary, at its origin, with the full copies that its site has, and
//! marks the others for [`crate::marks`].

use std::cell::Cell;
use std::collections::BTreeSet;

use hmesh_event::RepeatSummary;

use super::Engine;
use crate::busy_keys::{BUSY_FACT_COUNT, BusyKeys};
use crate::marks::{LineId, LineMatcher};
use crate::observation::REPEAT_MARK_TAG;
use crate::{Observation, ObservationOrigin};

/// Bounds each read for one summary of a busy key.
const MAX_READ_FACTS: usize = 2048;
/// How far back the repeats of a summary are sought if its previous line is unknown.
const UNKNOWN_INTERVAL_MS: i64 = 600_000;

impl Engine {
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
    /// The repeats stay distinct, and each is either unchanged or a copy of a stored event.
    pub fn identify_repeats(
        &mut self,
        summary: &RepeatSummary,
        is_other_host: &dyn Fn(i64, u32) -> bool,
        origin: &ObservationOrigin<'_>,
        busy_keys: &mut BusyKeys,
        repeats: &mut [Observation],
    ) {
        let (summary_ms, has_other_host) = (repeats[0].time_ms, Cell::new(false));
        let is_other_host = |(time_ms, fingerprint): LineId| {
            let is_other = is_other_host(time_ms, fingerprint);
            has_other_host.set(has_other_host.get() || is_other);
            is_other
        };
        self.adopt_stored_copies(summary, &is_other_host, origin, busy_keys, repeats);
        if let Some(mark) = summary.encode_mark().filter(|_| !has_other_host.get()) {
            (repeats.iter_mut())
                .filter(|repeat| repeat.time_ms == summary_ms)
                .for_each(|repeat| repeat.add_mark(REPEAT_MARK_TAG, &mark));
        }
    }

    fn adopt_stored_copies(
        &mut self,
        summary: &RepeatSummary,
        is_other_host: &dyn Fn(LineId) -> bool,
        origin: &ObservationOrigin<'_>,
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
            let stored = self.load_facts(&own.key, times, MAX_READ_FACTS);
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
        let (start_ms, kept_count) = match summary.get_start_ms() {
            Some(start_ms) => (start_ms, 0),
            None => match load_copies(own.time_ms..own.time_ms + 1).len() {
                count if count == 0 || count >= repeats.len() => return,
                count => (own.time_ms - UNKNOWN_INTERVAL_MS, count),
            },
        };
        let copies = load_copies(start_ms..own.time_ms);
        for (repeat, copy) in (repeats[kept_count..].iter_mut().rev()).zip(copies.into_iter().rev())
        {
            (repeat.time_ms, repeat.fingerprint) = copy;
        }
    }
}
