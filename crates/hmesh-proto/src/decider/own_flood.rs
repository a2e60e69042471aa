//! Episodes by node that only a flooded node can find.
//!
//! Other deciders must assume that it has withheld a copy of every event whose host may be one of its
//! own. It can read its withheld log instead. If no other node is flooded, it evaluates the events of which
//! it has no flood or withheld entry. All copies of those are published, so two sources among them are
//! two sources of the whole evidence. The witness has no flood entry, so every release accepts it.

use std::collections::{BTreeSet, VecDeque};

use hmesh_correlate::{Episode, Fact, Finding, Rule, Source, Witness};

use super::candidate::{Candidate, Decider, Tier};
use super::prover::Proving;
use super::waits::{may_have_deleted_copies, may_lack_copies, may_lack_refilled_copies};
use crate::context::Context;
use crate::log::{LogId, Position, Stream, derive_facts, get_event_time};
use crate::origin::Origin;
use crate::replicas::Replicas;
use crate::replication::Replicator;

/// Another node's event counts after this time, in which a lagging input delivers this node's copy.
/// It may have to wait for a pending check first, and P2 allows 30 s.
const CHECK_DELAY_MS: i64 = 12_000;
const MAX_PENDING_CHECKS: usize = 4096;
/// The limits of one check. Beyond them, the flood stands for the other nodes' events.
const MAX_READ_FACTS: usize = 4096;
const MAX_PEER_FACTS: usize = 256;
const MAX_WITHHELD_ENTRIES: u64 = 1 << 18;

struct FloodCheck {
    due_ms: i64,
    episode: Episode,
    /// The other nodes' facts that were known [`CHECK_DELAY_MS`] before `due_ms`.
    known_sources: BTreeSet<Source>,
}

#[derive(Default)]
pub struct FloodChecks {
    /// In the order of their due times.
    queue: VecDeque<FloodCheck>,
    episodes: BTreeSet<Episode>,
}

/// The time and the fingerprint of an event.
type EventId = (i64, u32);

fn get_event_id(fact: &Fact) -> EventId {
    (fact.contribution.time_ms, fact.contribution.fingerprint)
}

fn iter_peer_facts<'a>(
    context: &Context,
    facts: &'a [Fact],
) -> impl Iterator<Item = &'a Fact> + use<'a> {
    let own_node = context.identity.node.0;
    (facts.iter()).filter(move |fact| fact.source.node != own_node)
}

/// Returns the facts that can concern `episode`, if some are flood entries and this run wrote all of
/// those. An earlier run's withheld log may have been lost with its disk.
fn load_flooded_facts(
    context: &Context,
    replicas: &mut Replicas,
    episode: &Episode,
) -> Option<Vec<Fact>> {
    let site = context.identity.site;
    let flood_log = context.get_log_end(site, Stream::Flood)?.log;
    let horizon_ms = context.rules.get_rule(episode.key.rule)?.horizon_ms();
    let window = episode.get_time_range();
    // The flood entry that precedes a withheld event may be anywhere in that event's window.
    let times = window.start - horizon_ms - episode.timespan_ms..window.end;
    let facts = (replicas.get_engine(&site)?).load_facts(&episode.key, times, MAX_READ_FACTS);
    let flood_logs: BTreeSet<LogId> = (facts.iter())
        .map(|fact| Position::from(fact.source).log)
        .filter(|log| log.stream == Stream::Flood)
        .collect();
    (flood_logs.into_iter().eq([flood_log])
        && facts.len() < MAX_READ_FACTS
        && iter_peer_facts(context, &facts).count() <= MAX_PEER_FACTS
        && !(facts.iter()).any(|fact| fact.contribution.provenance.is_version_1()))
    .then_some(facts)
}

/// Returns this node's withheld events of `episode`'s key at `times_ms`, unless some may be unknown.
fn read_withheld_events(
    context: &mut Context,
    origin: &Origin,
    rule: &Rule,
    episode: &Episode,
    times_ms: &BTreeSet<i64>,
) -> Option<BTreeSet<EventId>> {
    let mut unread = origin.select_withheld_since(context, *times_ms.first()?);
    let logs = &mut context.logs;
    unread.subtract(&logs.storage.select_newer(times_ms.last()? + 1));
    if unread.count_entries() > MAX_WITHHELD_ENTRIES {
        return None;
    }
    let mut facts = Vec::new();
    while let Some((chunk, offsets)) = unread.pop_chunk() {
        logs.visit_entries(chunk, offsets, |position, entry| {
            if get_event_time(entry).is_some_and(|time_ms| times_ms.contains(&time_ms)) {
                derive_facts(
                    entry,
                    position,
                    &context.identity,
                    |observation, origin, facts| rule.derive_facts(observation, origin, facts),
                    &mut facts,
                );
            }
        });
    }
    facts.retain(|fact| fact.contribution.key == episode.key);
    (!logs.has_unreadable(|log| log.stream == Stream::Withheld)
        && logs.storage.get_status().corrupt_record_count == 0)
        .then(|| facts.iter().map(get_event_id).collect())
}

/// Returns a witness among the events of `facts` of which all copies are in evidence logs.
fn find_unflooded_witness(
    context: &mut Context,
    replicas: &mut Replicas,
    origin: &Origin,
    rule: &Rule,
    check: &FloodCheck,
    facts: &[Fact],
) -> Option<Witness> {
    // A withheld log is kept for the horizon after its newest event.
    let oldest_ms = context.unix_ms - rule.horizon_ms();
    let is_comparable = |fact: &&Fact| {
        check.known_sources.contains(&fact.source) && fact.contribution.time_ms >= oldest_ms
    };
    let (comparable, others): (Vec<_>, Vec<_>) =
        iter_peer_facts(context, facts).partition(is_comparable);
    let times_ms = BTreeSet::from_iter(comparable.iter().map(|fact| fact.contribution.time_ms));
    let mut omitted = read_withheld_events(context, origin, rule, &check.episode, &times_ms)?;
    let flooded = (facts.iter()).filter(|fact| fact.contribution.provenance.is_flooded());
    omitted.extend(flooded.chain(others).map(get_event_id));
    let excluded = (facts.iter())
        .filter(|fact| omitted.contains(&get_event_id(fact)))
        .map(|fact| fact.source)
        .collect();
    let is_valid = |source: &Source| !context.logs.is_invalid_or_revoked((*source).into());
    let engine = replicas.get_engine(&context.identity.site)?;
    match engine.find_witness_without(&check.episode, &excluded, &is_valid) {
        Finding::Found(witness) => Some(witness),
        _ => None,
    }
}

impl FloodChecks {
    /// Schedules a check of `episode`, which this site's published evidence does not show.
    pub(super) fn schedule_check(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        episode: &Episode,
    ) {
        if (context.get_log_end(context.identity.site, Stream::Flood)).is_some()
            && self.queue.len() < MAX_PENDING_CHECKS
            && self.episodes.insert(episode.clone())
        {
            let facts = load_flooded_facts(context, replicas, episode).unwrap_or_default();
            self.queue.push_back(FloodCheck {
                due_ms: context.clock_ms + CHECK_DELAY_MS,
                episode: episode.clone(),
                known_sources: (iter_peer_facts(context, &facts).map(|fact| fact.source)).collect(),
            });
        }
    }
}

impl Decider {
    /// Runs the due checks up to the first that reads the withheld log. A witness becomes a candidate's.
    pub fn run_flood_checks(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        origin: &Origin,
        replicator: &Replicator,
    ) {
        while let Some(check) =
            (self.flood_checks.queue).pop_front_if(|check| check.due_ms <= context.clock_ms)
        {
            self.flood_checks.episodes.remove(&check.episode);
            let (Some(facts), Some(rule)) = (
                load_flooded_facts(context, replicas, &check.episode),
                context.rules.get_rule(check.episode.key.rule).cloned(),
            ) else {
                continue;
            };
            let witness = find_unflooded_witness(context, replicas, origin, &rule, &check, &facts);
            let witness = witness.filter(|witness| {
                !may_lack_copies(context, replicas, Tier::Site, witness)
                    && !may_lack_refilled_copies(context, replicator, witness)
                    && !may_have_deleted_copies(context, witness)
            });
            if let Some(witness) = witness {
                let key = (Tier::Site, check.episode);
                self.take_candidate(&key);
                let candidate = Candidate {
                    proving: Some(Proving::new(rule, witness, 0, context.clock_ms)),
                    created_ms: context.clock_ms,
                    ..Candidate::default()
                };
                self.put_candidate(key, candidate, Some(context.clock_ms));
            } else if iter_peer_facts(context, &facts)
                .any(|fact| !check.known_sources.contains(&fact.source))
            {
                (self.flood_checks).schedule_check(context, replicas, &check.episode);
            }
            if !check.known_sources.is_empty() {
                return;
            }
        }
    }
}
