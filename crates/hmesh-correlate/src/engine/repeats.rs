//! Matches the repeats of a syslog summary with the full copies that another path delivered: at the
//! summary's origin if it has them, and otherwise before a verdict or a score.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_event::RepeatSummary;

use super::Engine;
use crate::busy_keys::{BUSY_FACT_COUNT, BusyKeys};
use crate::{Contribution, Fact, Key, Observation, ObservationOrigin, Source};

/// Bounds each read for one summary of a busy key.
const MAX_READ_FACTS: usize = 2048;
/// How far back the repeats of a summary are sought if its previous line is unknown.
const UNKNOWN_INTERVAL_MS: i64 = 600_000;

/// The time of a line, and its fingerprint without the masks of a host or an amount.
type LineId = (i64, u32);

/// An entry of a repeat that its origin could not match with a full copy.
pub struct MarkedRepeat {
    source: Source,
    summary: RepeatSummary,
    time_ms: i64,
    masked_fingerprint: u32,
}

impl MarkedRepeat {
    /// Returns `None` unless `observation`, which is logged at `source`, has a summary's mark.
    pub fn new(source: Source, observation: &Observation) -> Option<Self> {
        Some(Self {
            source,
            summary: observation.get_repeat_summary()?,
            time_ms: observation.time_ms,
            masked_fingerprint: observation.get_masked_fingerprint(),
        })
    }
}

/// Recognises the facts that have the host, the rule and the value of one repeat.
struct LineMatcher<'a> {
    repeat: &'a Contribution,
    amount_hash: u32,
    /// If the summary's host is ambiguous, the nodes that have its first line.
    nodes: Option<BTreeSet<u64>>,
    earliest_times_ms: BTreeMap<u32, i64>,
}

impl<'a> LineMatcher<'a> {
    /// `masked_fingerprint` is that of the observation of `repeat`.
    fn new(
        summary: &RepeatSummary,
        repeat: &'a Contribution,
        masked_fingerprint: u32,
        load_facts: impl FnOnce(Range<i64>) -> Vec<Fact>,
    ) -> Self {
        let mut matcher = Self {
            repeat,
            amount_hash: repeat.fingerprint ^ masked_fingerprint,
            nodes: None,
            earliest_times_ms: summary.collect_copy_fingerprints(),
        };
        matcher.nodes = summary.get_required_copy().map(|line| {
            let facts = load_facts(line.0..line.0 + 1).into_iter();
            let copies = facts.filter(|fact| matcher.get_line_id(fact) == line);
            copies.map(|fact| fact.source.node).collect()
        });
        matcher
    }

    fn get_line_id(&self, fact: &Fact) -> LineId {
        let copy = &fact.contribution;
        let host_mask = copy.provenance.get_host_mask().unwrap_or(0);
        (
            copy.time_ms,
            copy.fingerprint ^ self.amount_hash ^ host_mask,
        )
    }

    fn is_similar(&self, fact: &Fact) -> bool {
        let (copy, repeat) = (&fact.contribution, self.repeat);
        !copy.provenance.is_version_1()
            && copy.provenance.get_host() == repeat.provenance.get_host()
            && (copy.matched_rule, &copy.value) == (repeat.matched_rule, &repeat.value)
    }

    /// Returns the line of `fact`, if that can be a full copy of a repeat.
    fn match_copy(&self, fact: &Fact) -> Option<LineId> {
        let (time_ms, fingerprint) = self.get_line_id(fact);
        (self.is_similar(fact)
            && (self.nodes.as_ref()).is_none_or(|nodes| nodes.contains(&fact.source.node))
            && (self.earliest_times_ms.get(&fingerprint)).is_some_and(|ms| *ms <= time_ms))
        .then_some((time_ms, fingerprint))
    }
}

/// Returns the entries among `facts` that count the events of the summary of `marked` a second time.
/// Those are repeats, or as many full copies if the summary's node has more events than any node of
/// theirs. So a node that has every event in one form or the other stays the only source.
fn select_surplus(facts: &[Fact], marked: &MarkedRepeat) -> Option<Vec<Source>> {
    let (summary, own_node) = (&marked.summary, marked.source.node);
    let own = facts.iter().find(|fact| fact.source == marked.source)?;
    let matcher = LineMatcher::new(
        summary,
        &own.contribution,
        marked.masked_fingerprint,
        |_| facts.to_vec(),
    );
    let (mut copies, mut simultaneous) =
        (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    let interval = summary.get_start_ms()?..marked.time_ms;
    for fact in facts.iter().filter(|fact| matcher.is_similar(fact)) {
        let line = matcher.get_line_id(fact);
        if line.0 == marked.time_ms {
            simultaneous.entry(line.1).or_default().push(fact.source);
        } else if interval.contains(&line.0) && matcher.match_copy(fact).is_some() {
            copies.entry(line).or_default().push(fact.source);
        }
    }
    let is_own = |sources: &[Source]| sources.iter().any(|source| source.node == own_node);
    let mut repeats = Vec::from_iter(
        (summary.iter_fingerprints())
            .filter_map(|fingerprint| simultaneous.remove(&fingerprint))
            .filter(|sources| is_own(sources)),
    );
    let surplus_count = (repeats.len() + copies.len())
        .saturating_sub(summary.iter_fingerprints().count())
        .min(repeats.len());
    // The first repeats may be full lines of that second too, which other nodes then keep.
    let summary_nodes = BTreeSet::from_iter(repeats.last()?.iter().map(|source| source.node));
    let count_events = |node: u64| {
        let held = facts.iter().filter(|fact| fact.source.node == node);
        BTreeSet::from_iter(held.map(|fact| fact.contribution.get_event_id())).len()
    };
    let mut others = Vec::from_iter(copies.into_values().filter(|sources| !is_own(sources)));
    let other_nodes = BTreeSet::from_iter(others.iter().flatten().map(|source| source.node));
    let keeps_repeats = others.len() >= surplus_count
        && other_nodes.into_iter().map(count_events).max() < Some(count_events(own_node));
    Some(match keeps_repeats {
        true => others.split_off(others.len() - surplus_count).concat(),
        false => {
            let sources = repeats.split_off(repeats.len() - surplus_count).concat();
            let is_summarized = |source: &Source| summary_nodes.contains(&source.node);
            sources.into_iter().filter(is_summarized).collect()
        }
    })
}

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
                .for_each(|repeat| repeat.mark_repeat(&mark));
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
        let fingerprint = repeats[0].get_masked_fingerprint();
        let matcher = LineMatcher::new(summary, own, fingerprint, &mut load_facts);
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

    /// Returns the entries of `key` in `times` that count the events of the summaries of `marked` a
    /// second time, among those that satisfy `is_valid`.
    pub fn find_surplus_entries(
        &mut self,
        key: &Key,
        times: Range<i64>,
        mut marked: Vec<MarkedRepeat>,
        is_valid: &dyn Fn(&Source) -> bool,
    ) -> BTreeSet<Source> {
        let mut surplus = BTreeSet::new();
        let starts_ms = marked.iter().map(|repeat| repeat.summary.get_earliest_ms());
        let ends_ms = marked.iter().map(|repeat| repeat.time_ms + 1);
        let Some((start_ms, end_ms)) = starts_ms.min().zip(ends_ms.max()) else {
            return surplus;
        };
        let mut facts = self.load_facts(key, start_ms.min(times.start)..end_ms, MAX_READ_FACTS);
        facts.extend(self.load_facts(key, end_ms..times.end, MAX_READ_FACTS));
        facts.retain(|fact| is_valid(&fact.source));
        // An earlier summary's repeats can be the copies of a later one's.
        let get_summary = |repeat: &MarkedRepeat| {
            let mark = repeat.summary.encode_mark();
            (repeat.time_ms, repeat.source.node, mark)
        };
        marked.sort_by_cached_key(get_summary);
        marked.dedup_by_key(|repeat| get_summary(repeat));
        for repeat in &marked {
            surplus.extend(select_surplus(&facts, repeat).into_iter().flatten());
            facts.retain(|fact| !surplus.contains(&fact.source));
        }
        surplus
    }
}
