//! Pairs the entries that record one event under two identities.
//!
//! An entry's *mark* says under which other identity its event may be logged: as a full copy of a
//! syslog summary's repeat, or under the time that its line had before a parser dated it. A mark is
//! indexed as one more fact beside each fact of its entry. It has no leaf, so evaluators and bounds
//! ignore it. [`find_surplus_entries`] selects one side of each pair, which readers leave out, except
//! for the rules that only that side matched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_event::{FormerIdentity, RepeatSummary};
use hmesh_rules::CorrelationKind as Kind;

use crate::floods::is_withheld_by_peer;
use crate::observation::{FORMER_IDENTITY_TAG, REPEAT_MARK_TAG};
use crate::versions::{SECOND_MS, round_down_to_second};
use crate::{CompactBytes, Contribution, Fact, MARK_RULE, Observation, Rule, Source, Surplus};

/// The time of a line, and its fingerprint without the masks of a host or an amount.
pub(crate) type LineId = (i64, u32);

enum Mark {
    Repeat(RepeatSummary),
    Former(FormerIdentity),
}

/// A decoded mark fact. Its value has three little-endian numbers (`leaf`, the tag of the mark's field,
/// and `line_fingerprint`), and then the mark's text.
struct MarkFact<'a> {
    leaf: u32,
    /// The fingerprint of the observation.
    line_fingerprint: u32,
    text: &'a str,
    mark: Mark,
}

impl<'a> MarkFact<'a> {
    fn decode(contribution: &'a Contribution) -> Option<Self> {
        contribution.is_mark().then_some(())?;
        let mut rest = &contribution.value[..];
        let mut take_number = || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?));
        let (leaf, tag, line_fingerprint) = (take_number()?, take_number()?, take_number()?);
        let text = str::from_utf8(rest).ok()?;
        let mark = match tag {
            REPEAT_MARK_TAG => {
                Mark::Repeat(RepeatSummary::decode_mark(text, contribution.time_ms)?)
            }
            FORMER_IDENTITY_TAG => Mark::Former(FormerIdentity::decode_mark(text)?),
            _ => return None,
        };
        Some(Self {
            leaf,
            line_fingerprint,
            text,
            mark,
        })
    }

    fn is_unanchored_repeat(&self) -> bool {
        matches!(&self.mark, Mark::Repeat(summary) if !summary.has_previous_line())
    }
}

impl Observation {
    /// Returns the mark facts that accompany `fact`, which is derived from this observation.
    pub fn derive_marks(&self, fact: &Fact) -> impl Iterator<Item = Fact> {
        let marks = self.iter_mark_fields().map(|field| {
            let numbers = [fact.contribution.matched_rule, field.tag, self.fingerprint];
            let mut value = CompactBytes::from_slice(numbers.map(u32::to_le_bytes).as_flattened());
            value.extend_from_slice(field.value.to_string().as_bytes());
            let mut mark = fact.clone();
            (mark.contribution.matched_rule, mark.contribution.value) = (MARK_RULE, value);
            mark
        });
        marks.filter(|mark| mark.contribution.is_within_limits())
    }

    /// Inserts the marks after each fact of `facts[start..]`, which are derived from this observation.
    #[inline]
    pub(crate) fn insert_marks(&self, facts: &mut Vec<Fact>, start: usize) {
        if self.iter_mark_fields().next().is_some() {
            for fact in facts.split_off(start) {
                facts.push(fact.clone());
                facts.extend(self.derive_marks(&fact));
            }
        }
    }
}

/// Gives the mark of `summary` to its `repeats`.
pub fn mark_repeats<'a>(
    summary: &RepeatSummary,
    repeats: impl Iterator<Item = &'a mut Observation>,
) {
    let mark = summary.encode_mark();
    repeats.for_each(|repeat| repeat.add_mark(REPEAT_MARK_TAG, &mark));
}

/// Returns the earliest time of a fact that pairing must read because of `contribution`, if that is a mark.
pub(crate) fn find_paired_start_ms(contribution: &Contribution) -> Option<i64> {
    Some(match MarkFact::decode(contribution)?.mark {
        Mark::Repeat(summary) => summary.get_earliest_ms(),
        // A former entry outside the reader's times counts for nothing there.
        Mark::Former(_) => contribution.time_ms,
    })
}

/// Returns one mark of `facts` for each summary and each dated line.
pub(crate) fn select_distinct_marks<'a>(
    facts: impl Iterator<Item = &'a Fact>,
) -> Vec<Contribution> {
    let marks = facts.filter_map(|Fact { contribution, .. }| {
        let (mark, event) = (MarkFact::decode(contribution)?, contribution.get_event_id());
        let amount_hash = event.fingerprint ^ mark.line_fingerprint;
        Some(((event.time_ms, mark.text, amount_hash), contribution))
    });
    BTreeMap::from_iter(marks).into_values().cloned().collect()
}

/// Returns each [`crate::EventId::fingerprint`] that the event of `mark` can have under another identity, with
/// the times that it can have then.
pub(crate) fn list_other_identities(mark: &Contribution) -> Vec<(u32, Range<i64>)> {
    let Some(decoded) = MarkFact::decode(mark) else {
        return Vec::new();
    };
    let amount_hash = mark.get_event_id().fingerprint ^ decoded.line_fingerprint;
    match decoded.mark {
        Mark::Repeat(summary) => (summary.collect_copy_fingerprints().into_iter())
            .map(|(fingerprint, earliest_ms)| {
                let start_ms = earliest_ms.max(summary.get_start_ms());
                (fingerprint ^ amount_hash, start_ms..mark.time_ms)
            })
            .collect(),
        // A node that has a later occurrence has the first one too.
        Mark::Former(former) => Vec::from([0, former.occurrence].map(|occurrence| {
            let times = former.time_ms..former.time_ms.saturating_add(1);
            (former.get_fingerprint(occurrence) ^ amount_hash, times)
        })),
    }
}

/// Recognises the facts that have the key, the host, the rule and the value of one repeat.
pub(crate) struct LineMatcher<'a> {
    repeat: &'a Contribution,
    amount_hash: u32,
    /// If the summary's host is ambiguous, the nodes that have its first line.
    nodes: Option<BTreeSet<u64>>,
    earliest_times_ms: BTreeMap<u32, i64>,
}

impl<'a> LineMatcher<'a> {
    /// `line_fingerprint` is that of the observation of `repeat`. `load_facts` must return at least the
    /// facts with a given time and [`crate::EventId::fingerprint`].
    pub fn new(
        summary: &RepeatSummary,
        repeat: &'a Contribution,
        line_fingerprint: u32,
        load_facts: impl FnOnce(i64, u32) -> Vec<Fact>,
    ) -> Self {
        let mut matcher = Self {
            repeat,
            amount_hash: repeat.get_event_id().fingerprint ^ line_fingerprint,
            nodes: None,
            earliest_times_ms: summary.collect_copy_fingerprints(),
        };
        matcher.nodes = summary.get_required_copy().map(|line| {
            let facts = load_facts(line.0, line.1 ^ matcher.amount_hash).into_iter();
            let copies = facts.filter(|fact| matcher.get_line_id(fact) == line);
            copies.map(|fact| fact.source.node).collect()
        });
        matcher
    }

    fn get_line_id(&self, fact: &Fact) -> LineId {
        let event = fact.contribution.get_event_id();
        (event.time_ms, event.fingerprint ^ self.amount_hash)
    }

    fn is_similar(&self, fact: &Fact) -> bool {
        let (copy, repeat) = (&fact.contribution, self.repeat);
        !copy.provenance.is_version_1()
            && copy.provenance.get_host() == repeat.provenance.get_host()
            && has_equal_effect(copy, repeat)
    }

    /// Returns the line of `fact`, if that can be a full copy of a repeat.
    pub fn match_copy(&self, fact: &Fact) -> Option<LineId> {
        let (time_ms, fingerprint) = self.get_line_id(fact);
        (self.is_similar(fact)
            && (self.nodes.as_ref()).is_none_or(|nodes| nodes.contains(&fact.source.node))
            && (self.earliest_times_ms.get(&fingerprint)).is_some_and(|ms| *ms <= time_ms))
        .then_some((time_ms, fingerprint))
    }
}

fn has_equal_effect(left: &Contribution, right: &Contribution) -> bool {
    (&left.key, left.matched_rule, &left.value) == (&right.key, right.matched_rule, &right.value)
}

/// Whether two copies of a line can be one event, whichever rules they matched. Events that differ in
/// their entity or counted value are different.
fn can_be_one_event(left: &Contribution, right: &Contribution) -> bool {
    left.key == right.key
        && (left.value == right.value || left.value.is_empty() || right.value.is_empty())
}

/// The facts other than marks, and the entries among them that are surplus so far.
#[derive(Default)]
struct Pairing<'a> {
    by_source: BTreeMap<Source, Vec<&'a Fact>>,
    /// By [`crate::EventId::fingerprint`] and time, without the facts of release 0.1.
    by_line: BTreeMap<(u32, i64), Vec<&'a Fact>>,
    /// The facts of release 0.1, by the start of their second.
    version_1_facts: BTreeMap<i64, Vec<&'a Fact>>,
    event_counts: BTreeMap<u64, usize>,
    surplus: BTreeSet<Source>,
    /// The entries with a former identity whose former line was found.
    resolved: BTreeSet<Source>,
    /// The repeats of the summaries whose previous line is unknown.
    unanchored_repeats: BTreeSet<Source>,
    /// The facts of the nodes that have a flood.
    flood_facts: Vec<&'a Fact>,
}

/// The entries of one line that parsers have dated differently.
#[derive(Default)]
struct DatedLine {
    kept: BTreeSet<Source>,
    dropped: BTreeSet<Source>,
}

impl<'a> Pairing<'a> {
    fn new(facts: &'a [Fact]) -> Self {
        let (mut pairing, mut held_events) = (Self::default(), BTreeSet::new());
        for fact in facts.iter().filter(|fact| !fact.contribution.is_mark()) {
            let (event, node) = (fact.contribution.get_event_id(), fact.source.node);
            let line = (event.fingerprint, event.time_ms);
            let similar = match fact.contribution.provenance.is_version_1() {
                true => (pairing.version_1_facts)
                    .entry(round_down_to_second(event.time_ms))
                    .or_default(),
                false => pairing.by_line.entry(line).or_default(),
            };
            similar.push(fact);
            pairing.by_source.entry(fact.source).or_default().push(fact);
            *pairing.event_counts.entry(node).or_default() +=
                usize::from(held_events.insert((node, event)));
        }
        let counted = || pairing.by_source.values().flatten().copied();
        let flooded = counted().filter(|fact| fact.contribution.provenance.is_flooded());
        let flooded_nodes = BTreeSet::from_iter(flooded.map(|fact| fact.source.node));
        pairing.flood_facts =
            Vec::from_iter(counted().filter(|fact| flooded_nodes.contains(&fact.source.node)));
        pairing
    }

    /// Iterates over the facts with `fingerprint` in `times` that are not surplus.
    fn iter_lines(&self, fingerprint: u32, times: Range<i64>) -> impl Iterator<Item = &'a Fact> {
        let lines = (self.by_line).range((fingerprint, times.start)..(fingerprint, times.end));
        (lines.flat_map(|(_, facts)| facts).copied()).filter(|fact| self.is_counted(fact))
    }

    fn is_counted(&self, fact: &Fact) -> bool {
        !self.surplus.contains(&fact.source)
    }

    /// Returns the greatest number of events that a node of `sources` has. The side of a pair with more
    /// is kept, so that a node which has every event in one form or the other stays the only source.
    fn count_held_events<'s>(&self, sources: impl IntoIterator<Item = &'s Source>) -> usize {
        let counts = (sources.into_iter()).map(|source| self.event_counts[&source.node]);
        counts.max().unwrap_or(0)
    }

    /// Returns the entries that count the events of `summary` a second time: repeats, or as many full
    /// copies. `own` is the fact of one repeat, and `marked` has the entries of the unmatched ones.
    fn select_repeat_surplus(
        &self,
        rule: Option<&Rule>,
        summary: &RepeatSummary,
        (own, line_fingerprint): (&Fact, u32),
        marked: &BTreeSet<Source>,
    ) -> Option<Vec<Source>> {
        let (summary_ms, own_node) = (own.contribution.time_ms, own.source.node);
        let load_line = |time_ms: i64, fingerprint| {
            Vec::from_iter(self.iter_lines(fingerprint, time_ms..time_ms + 1).cloned())
        };
        let matcher = LineMatcher::new(summary, &own.contribution, line_fingerprint, load_line);
        let iter_lines =
            |fingerprint: u32, times| self.iter_lines(fingerprint ^ matcher.amount_hash, times);
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for fingerprint in matcher.earliest_times_ms.keys() {
            for fact in iter_lines(*fingerprint, summary.get_start_ms()..summary_ms) {
                if let Some(line) = matcher.match_copy(fact) {
                    copies.entry(line).or_default().push(fact.source);
                }
            }
        }
        let is_own = |sources: &[Source]| sources.iter().any(|source| source.node == own_node);
        let list_sources = |fingerprint| {
            let facts = iter_lines(fingerprint, summary_ms..summary_ms + 1);
            Vec::from_iter(
                facts
                    .filter(|fact| matcher.is_similar(fact))
                    .map(|fact| fact.source),
            )
        };
        let mut repeats = Vec::from_iter(summary.iter_fingerprints().map(list_sources));
        let repeat_count = repeats.len();
        let pairable_count = match summary.has_previous_line() {
            true => repeat_count,
            // Earlier lines may be another run, unless a repeat of the summary's own second has a copy.
            false => {
                let is_copy = |source| !self.unanchored_repeats.contains(source);
                let copied = (repeats.iter()).filter(|sources| sources.iter().any(is_copy));
                match copied.count() {
                    0 => 0,
                    copied_count => {
                        let own_count = repeats.iter().filter(|sources| is_own(sources)).count();
                        own_count.saturating_sub(copied_count)
                    }
                }
            }
        };
        repeats.retain(|sources| is_own(sources));
        let surplus_count = (repeats.len() + copies.len())
            .saturating_sub(repeat_count)
            .min(repeats.len().min(pairable_count));
        // The first repeats may be full lines of that second too, which other nodes then keep.
        let summary_nodes = BTreeSet::from_iter(repeats.last()?.iter().map(|source| source.node));
        let mut others = Vec::from_iter(copies.into_values().filter(|sources| !is_own(sources)));
        let keeps_repeats = (1..=others.len()).contains(&surplus_count)
            && self.count_held_events(others.iter().flatten()) < self.event_counts[&own_node];
        Some(match keeps_repeats {
            true => others.split_off(others.len() - surplus_count).concat(),
            false => {
                let sources = repeats.split_off(repeats.len() - surplus_count).concat();
                let is_summarized = |source: &Source| summary_nodes.contains(&source.node);
                let is_withheld = rule.is_some_and(|rule| self.is_withheld(rule, &own.source));
                let withheld = marked.iter().copied().filter(|_| is_withheld);
                (sources.into_iter().filter(is_summarized).chain(withheld)).collect()
            }
        })
    }

    /// Whether another node may have withheld the full copy of the entry `repeat`.
    fn is_withheld(&self, rule: &Rule, repeat: &Source) -> bool {
        let floods = || (self.flood_facts.iter().copied()).filter(|fact| self.is_counted(fact));
        (self.by_source[repeat].iter()).all(|fact| is_withheld_by_peer(rule, fact, floods()))
    }

    /// Returns the entries of the event that `own` had under `former`, unless `paired` has them.
    fn find_former_entries(
        &self,
        former: &FormerIdentity,
        Fact {
            contribution: own,
            source,
        }: &Fact,
        amount_hash: u32,
        paired: &BTreeSet<Source>,
    ) -> BTreeSet<Source> {
        let is_copy = |fact: &&Fact| {
            let (copy, provenance) = (&fact.contribution, fact.contribution.provenance);
            let masks = (provenance.get_host_mask(), own.provenance.get_host_mask());
            can_be_one_event(copy, own)
                && copy.get_event_id() != own.get_event_id()
                && !paired.contains(&fact.source)
                && !matches!(masks, (Some(left), Some(right)) if left != right)
        };
        let times = former.time_ms..former.time_ms.saturating_add(1);
        let iter_copies = |occurrence: &u32| {
            self.iter_lines(
                former.get_fingerprint(*occurrence) ^ amount_hash,
                times.clone(),
            )
        };
        let is_stored = |occurrence: &u32| {
            let line = (
                former.get_fingerprint(*occurrence) ^ amount_hash,
                former.time_ms,
            );
            self.by_line.contains_key(&line)
        };
        let mut lines = std::iter::once(former.occurrence)
            .chain((0..former.occurrence).take_while(is_stored))
            .map(|occurrence| {
                BTreeSet::from_iter(
                    iter_copies(&occurrence)
                        .filter(is_copy)
                        .map(|fact| fact.source),
                )
            });
        let mut sources = lines
            .find(|sources| !sources.is_empty())
            .filter(|_| !self.resolved.contains(source))
            .unwrap_or_default();
        // Release 0.1 has other fingerprints, so any of its events in that second may be this one.
        let second_ms = (former.time_ms).saturating_sub(former.time_ms.rem_euclid(SECOND_MS));
        let old_facts = self.version_1_facts.get(&second_ms).into_iter().flatten();
        let mut copies = (old_facts.copied().filter(is_copy))
            .filter(|fact| has_equal_effect(&fact.contribution, own))
            .filter(|_| second_ms != round_down_to_second(own.time_ms))
            .peekable();
        let event = copies.peek().map(|fact| fact.contribution.get_event_id());
        copies
            .filter(|fact| Some(fact.contribution.get_event_id()) == event)
            .for_each(|fact| sources.extend([fact.source]));
        sources
    }

    fn iter_contributions(
        &self,
        sources: &BTreeSet<Source>,
    ) -> impl Iterator<Item = &'a Contribution> {
        (sources.iter().flat_map(|source| &self.by_source[source])).map(|fact| &fact.contribution)
    }

    /// Returns whether to keep `old` rather than `present`, which are the entries of one line. `None`
    /// keeps both.
    fn prefers_former_entries(
        &self,
        old: &BTreeSet<Source>,
        present: &BTreeSet<Source>,
    ) -> Option<bool> {
        let [old_effects, present_effects] = [old, present].map(|sources| {
            let contributions = self.iter_contributions(sources);
            BTreeSet::from_iter(contributions.map(|one| (&one.key, one.matched_rule, &one.value)))
        });
        let has_more_events = self.count_held_events(old) > self.count_held_events(present);
        if present_effects.is_superset(&old_effects) {
            return Some(has_more_events && old_effects == present_effects);
        }
        if old_effects.is_superset(&present_effects) {
            return Some(true);
        }
        let is_one_event = self.iter_contributions(old).any(|left| {
            (self.iter_contributions(present)).any(|right| can_be_one_event(left, right))
        });
        is_one_event.then_some(has_more_events)
    }

    /// Pairs the event of `own` with the one that its line was under `former`. `paired` has the former
    /// entries that other events have taken, and `line` those of a parser that read another time.
    fn pair_former_identity(
        &mut self,
        former: &FormerIdentity,
        (own_fact, line_fingerprint): (&Fact, u32),
        line: &mut DatedLine,
        paired: &mut BTreeSet<Source>,
    ) {
        let (own, event) = (&own_fact.contribution, own_fact.contribution.get_event_id());
        let copies = self.iter_lines(event.fingerprint, event.time_ms..event.time_ms + 1);
        let present = BTreeSet::from_iter(
            (copies.filter(|fact| fact.contribution.fingerprint == own.fingerprint))
                .map(|fact| fact.source),
        );
        let amount_hash = event.fingerprint ^ line_fingerprint;
        let mut old = self.find_former_entries(former, own_fact, amount_hash, paired);
        if !old.is_empty() {
            self.resolved.extend(&present);
        }
        paired.extend(&old);
        old.extend(line.kept.difference(&present));
        old.retain(|source| !self.surplus.contains(source));
        let (kept, dropped) = match self.prefers_former_entries(&old, &present) {
            Some(true) => (old, present),
            Some(false) => (present, old),
            None => return,
        };
        line.kept = kept;
        line.dropped.extend(&dropped);
        self.surplus.extend(dropped);
    }

    /// Adds the facts of the dropped entries of `line` whose rule no kept entry has to `surplus`.
    fn add_supplements(&self, line: &DatedLine, surplus: &mut Surplus) {
        let kept_rules = (self.iter_contributions(&line.kept)).map(|kept| kept.matched_rule);
        // The identity under which each rule counts.
        let mut events = BTreeMap::from_iter(kept_rules.map(|rule| (rule, None)));
        let get_provenance = |source| self.by_source[source][0].contribution.provenance;
        let copies = Vec::from_iter(line.kept.iter().map(|kept| (*kept, get_provenance(kept))));
        for fact in (line.dropped.iter()).flat_map(|source| &self.by_source[source]) {
            let (rule, event) = (
                fact.contribution.matched_rule,
                fact.contribution.get_event_id(),
            );
            if *events.entry(rule).or_insert(Some(event)) == Some(event) {
                (surplus.supplements).insert((fact.source, rule), copies.clone());
            }
        }
    }
}

/// Returns the entries among `facts` that count an event a second time, according to the marks among
/// `facts`. They may have several keys, repeat, and be in any order. `rule` is the rule of all of
/// them, if they are to be scored.
pub fn find_surplus_entries(rule: Option<&Rule>, facts: &[Fact]) -> Surplus {
    let mut marks = Vec::from_iter(
        (facts.iter()).filter_map(|fact| Some((fact, MarkFact::decode(&fact.contribution)?))),
    );
    if marks.is_empty() {
        return Surplus::default();
    }
    // An earlier summary's repeats can be the copies of a later one's. A summary that was sent again
    // without its previous line is first reduced to the repeats that it had with that line.
    marks.sort_by_key(|(fact, mark)| {
        let order = (fact.contribution.time_ms, !mark.is_unanchored_repeat());
        (order, fact.source.node, *fact)
    });
    let mut pairing = Pairing::new(facts);
    let mut summaries = BTreeMap::<_, BTreeSet<Source>>::new();
    for (fact, mark) in &marks {
        if let Mark::Repeat(_) = mark.mark {
            let repeats = summaries.entry(identify_summary(fact, mark)).or_default();
            repeats.insert(fact.source);
            (pairing.unanchored_repeats).extend(mark.is_unanchored_repeat().then_some(fact.source));
        }
    }
    let (mut applied, mut paired, mut dated) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for (fact, mark) in &marks {
        let (contribution, source) = (&fact.contribution, &fact.source);
        let is_own = |fact: &&&Fact| {
            let own = &fact.contribution;
            (&own.key, own.matched_rule, own.time_ms)
                == (&contribution.key, mark.leaf, contribution.time_ms)
        };
        let own = (pairing.by_source.get(source)).and_then(|facts| facts.iter().find(is_own));
        let Some(&own) = own.filter(|own| pairing.is_counted(own)) else {
            continue;
        };
        let own = (own, mark.line_fingerprint);
        match &mark.mark {
            Mark::Repeat(summary) => {
                if let Some(marked) = summaries.remove(&identify_summary(fact, mark)) {
                    let surplus = pairing.select_repeat_surplus(rule, summary, own, &marked);
                    pairing.surplus.extend(surplus.into_iter().flatten());
                }
            }
            Mark::Former(former) => {
                // Release 0.1 has an entry for each fact, so each leaf is paired by itself.
                let (host, key) = (contribution.provenance.get_host_mask(), &contribution.key);
                if applied.insert((contribution.time_ms, host, mark.text, key, mark.leaf)) {
                    let line = dated.entry((*former, host, key)).or_default();
                    pairing.pair_former_identity(former, own, line, &mut paired);
                }
            }
        }
    }
    let mut surplus = Surplus::default();
    // Such a rule counts an event as much as separate events that each match one of its rules.
    if rule.is_some_and(|Rule { plan, .. }| {
        !plan.is_nested() && matches!(plan.root().kind, Kind::RiskScore | Kind::Temporal)
    }) {
        (dated.values()).for_each(|line| pairing.add_supplements(line, &mut surplus));
    }
    surplus.entries = pairing.surplus;
    surplus
}

/// Returns what the repeats of one summary at one node have in common.
fn identify_summary<'a>(fact: &Fact, mark: &MarkFact<'a>) -> (i64, u64, Option<u32>, &'a str) {
    let host = fact.contribution.provenance.get_host();
    let host_hash = host.map(|host| host.hash);
    (
        fact.contribution.time_ms,
        fact.source.node,
        host_hash,
        mark.text,
    )
}

/// Returns the events of `facts` that have only surplus entries, each as named by `get_event`.
pub fn find_surplus_events<T: Ord>(facts: &[Fact], get_event: impl Fn(&Fact) -> T) -> BTreeSet<T> {
    let surplus = find_surplus_entries(None, facts);
    if surplus.is_empty() {
        return BTreeSet::new();
    }
    let is_surplus = |fact: &&Fact| surplus.contains(&fact.source);
    let mut events = BTreeSet::from_iter(facts.iter().filter(is_surplus).map(&get_event));
    for fact in facts.iter().filter(|fact| !is_surplus(fact)) {
        events.remove(&get_event(fact));
    }
    events
}
