//! Matches the repeats of a syslog summary with the full copies that another path delivered.

use std::collections::BTreeSet;

use hmesh_event::RepeatSummary;

use super::Engine;
use crate::busy_keys::{BUSY_FACT_COUNT, BusyKeys};
use crate::{Contribution, Observation, ObservationOrigin};

/// Bounds each of the up to two reads for one summary of a busy key.
const MAX_READ_FACTS: usize = 2048;
/// How far back the repeats of a summary are sought if its previous line is unknown.
const UNKNOWN_INTERVAL_MS: i64 = 600_000;

impl Engine {
    /// Gives `repeats`, which are the observations of `summary`, the identities of the stored events
    /// that they stand for: those of the same host and message since the summary's previous line.
    /// The other repeats keep the summary's time and its first fingerprints.
    ///
    /// Without the previous line, that is done only if some repeats of the summary's own second are
    /// stored, which shows that it is sent again or has full copies.
    ///
    /// Evidence has only a host's first label. `is_other_host` excludes events by time and fingerprint.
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
        let mut facts = Vec::new();
        (self.store.rules).derive_facts(&repeats[0], origin, &mut facts);
        let Some(own) = facts.first().map(|fact| &fact.contribution) else {
            return;
        };
        let key_hash = own.key.get_hash();
        if busy_keys.contains(key_hash, own.time_ms) {
            return;
        }
        let amount_hash = own.fingerprint ^ repeats[0].get_masked_fingerprint();
        let get_line_fingerprint = |copy: &Contribution| {
            copy.fingerprint ^ amount_hash ^ copy.provenance.get_host_mask().unwrap_or(0)
        };
        let earliest_times_ms = summary.collect_copy_fingerprints();
        let mut load_facts = |times| {
            let stored = self.load_facts(&own.key, times, MAX_READ_FACTS);
            if stored.len() >= BUSY_FACT_COUNT {
                busy_keys.insert(key_hash, own.time_ms);
            }
            stored
        };
        let nodes = summary.get_required_copy().map(|(time_ms, fingerprint)| {
            let copies = (load_facts(time_ms..time_ms + 1).into_iter())
                .filter(|fact| get_line_fingerprint(&fact.contribution) == fingerprint);
            BTreeSet::from_iter(copies.map(|fact| fact.source.node))
        });
        let mut load_copies = |times| -> BTreeSet<_> {
            (load_facts(times).iter())
                .filter(|fact| {
                    (nodes.as_ref()).is_none_or(|nodes| nodes.contains(&fact.source.node))
                })
                .map(|fact| &fact.contribution)
                .filter(|copy| {
                    !copy.provenance.is_version_1()
                        && copy.provenance.get_host() == own.provenance.get_host()
                        && (copy.matched_rule, &copy.value) == (own.matched_rule, &own.value)
                })
                .map(|copy| (copy.time_ms, get_line_fingerprint(copy)))
                .filter(|(time_ms, fingerprint)| {
                    (earliest_times_ms.get(fingerprint)).is_some_and(|from_ms| from_ms <= time_ms)
                        && !is_other_host(*time_ms, *fingerprint)
                })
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
