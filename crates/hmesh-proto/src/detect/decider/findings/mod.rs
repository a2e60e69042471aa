//! From a condition that holds without two sources to a signed finding.
//!
//! Evidence without two sources has been acknowledged by one node, whose site therefore holds all of it. So
//! only sites decide findings, from their own logs, and ask nobody. Deciders go by the same ranks as for an
//! alert. The candidates have a queue of their own, and a finding changes no state of the episode's alert.
//! journal/design/findings.md has the alternatives.

mod queue;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;

use hmesh_correlate::{
    Episode, EpisodeEvidence, Fact, FactUse, Finding, Key, Rule, ScoreQuery, Source, Timing,
    Witness,
};
use hmesh_verdict::toggle_finding_key;

use self::queue::FindingCandidate;
pub use self::queue::FindingQueue;
use super::cancellation::{is_verdict_acceptable, poll_decided};
use super::candidate::{CandidateKey, Decider, MAX_STARTED_CANDIDATES, Tier};
use super::entries::find_entry_wait_ms;
use super::gaps::GapCause;
use super::mask::build_mask;
use super::prover::{Proving, request_proofs};
use super::repeats::poll_surplus_exclusion;
use super::rule_changes::{MAX_READ_FACTS, read_pack_dates, select_sources};
use super::search::{classify_sources, collect_gaps};
use super::steps::Parts;
use super::waits::{Decision, Sources, compute_rank_wait_ms, decide_or_wait};
use super::{READS_PER_SLICE, count_reads, evaluate_visible};
use crate::log::Stream;
use crate::timing::RANK_WAIT_MS;
use crate::timing::{COPY_WAIT_MS, RECENT_EVENT_MS};

/// Signing this many findings takes about 2 ms, which is all that they can add to an alert's step.
const STEPS_PER_SLICE: usize = 4;
/// A step that depends on something else is repeated after half the candidate's age, within these limits.
const RETRY_LIMITS_MS: (i64, i64) = (500, 30_000);

/// Why a step has written no finding.
enum Stop {
    /// None is needed, or other nodes decide. The text is for the log.
    End(&'static str),
    WaitUntil(i64),
    /// The condition holds only with evidence that does not count now.
    Masked,
}

fn schedule_retry(candidate: &FindingCandidate, clock_ms: i64) -> Stop {
    let age_ms = clock_ms - candidate.common.created_ms;
    Stop::WaitUntil(clock_ms + (age_ms / 2).clamp(RETRY_LIMITS_MS.0, RETRY_LIMITS_MS.1))
}

/// Whether the site's logs have a finding of `episode` that a console will accept. A sample must agree with
/// this node's evidence, as far as one slice of reads can tell.
fn has_logged_finding(parts: &mut Parts<'_>, episode: &Episode) -> bool {
    let (context, replicas) = (&mut *parts.context, &mut *parts.replicas);
    let (site, mut header_episode) = (context.identity.site, episode.clone());
    toggle_finding_key(&mut header_episode.key);
    let positions = replicas.verdicts.find_logged(&header_episode).into_iter();
    positions
        .filter(|position| position.log.site == site)
        .any(|position| {
            let bytes = context.logs.read_entry(position).unwrap_or_default();
            let Ok(finding) = context.check_alert_or_finding(&bytes) else {
                return false;
            };
            let body = &finding.body;
            let mut query = ScoreQuery::new(body.key.clone(), body.time_ms);
            query.since_ms = body.oldest_ms;
            body.get_episode() == *episode
                && is_verdict_acceptable(context, &finding)
                && !context.logs.trust.is_revoked_at(&finding.decider, position)
                && (finding.is_complete
                    || replicas.get_engine(&site).is_some_and(|engine| {
                        (engine.continue_score(&mut query, &|_| true))
                            .is_none_or(|score| score.score >= body.score)
                    }))
        })
}

/// Ends `candidate` if its episode has an alert.
fn check_alert(
    parts: &mut Parts<'_>,
    episode: &Episode,
    candidate: &mut FindingCandidate,
) -> Result<(), Stop> {
    let engine = (parts.replicas.get_engine(&parts.context.identity.site))
        .ok_or(Stop::End("the site has no index"))?;
    if engine.is_marked_decided(episode) {
        return Err(Stop::End("it has an alert"));
    }
    let mut check = candidate.alert_check.take().unwrap_or_default();
    match poll_decided(
        parts.context,
        parts.replicas,
        parts.ring,
        (Tier::Site, episode),
        &mut check,
    ) {
        Poll::Ready(false) => Ok(()),
        Poll::Ready(true) => Err(Stop::End("it has an alert")),
        Poll::Pending => {
            candidate.alert_check = Some(check);
            Err(Stop::WaitUntil(parts.context.clock_ms))
        }
    }
}

/// Reads one slice of the search for the earliest facts that meet the condition.
fn search_witness(
    parts: &mut Parts<'_>,
    episode: &Episode,
    candidate: &mut FindingCandidate,
) -> Result<Witness, Stop> {
    let context = &*parts.context;
    let engine = (parts.replicas.get_engine(&context.identity.site))
        .ok_or(Stop::End("the site has no index"))?;
    let mask = build_mask(context, Tier::Site);
    // The earlier slices of a search may have had masked facts.
    let mut may_be_masked = candidate.search.is_some();
    let mut search = candidate.search.take().unwrap_or_default();
    let mut classify = |fact @ Fact { source, .. }: &Fact, _| {
        let is_visible = mask.is_visible(source);
        may_be_masked |= !is_visible;
        match is_visible && !context.logs.is_invalid_or_revoked((*source).into()) {
            true => candidate.common.classify_fact(fact),
            false => FactUse::Ignored,
        }
    };
    match engine.poll_finding_witness(episode, &mut search, &mut classify) {
        Poll::Ready(Some(witness)) => Ok(witness),
        Poll::Pending => {
            candidate.search = Some(search);
            Err(Stop::WaitUntil(context.clock_ms))
        }
        Poll::Ready(None) => {
            let attempts = candidate.common.attempts.take().unwrap_or_default();
            if !attempts.unproven_sources.is_empty() {
                Err(schedule_retry(candidate, context.clock_ms))
            } else if may_be_masked {
                Err(Stop::Masked)
            } else {
                Err(Stop::End("it has no witness"))
            }
        }
    }
}

fn has_two_sources(rule: &Rule, episode: &Episode, witness: &Witness) -> bool {
    (rule.evaluate_at(&episode.key, witness.time_ms, &witness.facts)).is_some()
}

/// Omits the copies of other nodes from `witness`, unless the condition needs them.
fn select_single_node(rule: &Rule, key: &Key, witness: Witness) -> Witness {
    let nodes = BTreeSet::from_iter(witness.facts.iter().map(|fact| fact.source.node));
    let restrict_witness = |node: &u64| {
        let (time_ms, mut facts) = (witness.time_ms, witness.facts.clone());
        facts.retain(|fact| fact.source.node == *node);
        let score = rule.to_finding_rule().evaluate_at(key, time_ms, &facts)?;
        Some(Witness {
            time_ms,
            score,
            facts,
        })
    };
    let restricted = (nodes.len() > 1).then(|| nodes.iter().find_map(restrict_witness));
    restricted.flatten().unwrap_or(witness)
}

/// Waits while the index is known to lack evidence of the time of an old `witness`, or leaves that time to the
/// archives. A node that copies its site's history would otherwise see one source in many past alerts.
fn check_gaps(
    parts: &mut Parts<'_>,
    key: &CandidateKey,
    candidate: &mut FindingCandidate,
    (rule, witness): (&Rule, &Witness),
) -> Result<(), Stop> {
    let clock_ms = parts.context.clock_ms;
    let created_unix_ms = parts.context.unix_ms - (clock_ms - candidate.common.created_ms);
    if witness.time_ms > created_unix_ms - RECENT_EVENT_MS {
        return Ok(());
    }
    let mut causes =
        collect_gaps(parts, key, &candidate.common, rule, witness).find_causes(&witness.facts);
    // This lasts for as long as the vessel is cut off.
    causes.remove(&GapCause::Refill);
    if causes.is_empty() {
        return Ok(());
    }
    let timers = &mut candidate.common.get_attempts().timers;
    match decide_or_wait(&Sources::InGaps(causes), timers, clock_ms) {
        Decision::Decide => Ok(()),
        Decision::WaitUntil(..) => Err(schedule_retry(candidate, clock_ms)),
        Decision::Abandon(_) => Err(Stop::End("its witness is in a gap")),
    }
}

/// Relates the finding at `time_ms` to the last change of its rule.
fn classify_timing(parts: &mut Parts<'_>, episode: &Episode, time_ms: i64) -> Option<Timing> {
    let (context, key) = (&mut *parts.context, &episode.key);
    let rules = context.rules.clone();
    let versions = rules.get_versions(key.rule)?;
    let Some(times) = versions.get_evidence_times(key, time_ms) else {
        return Some(Timing::Live);
    };
    let facts =
        (parts.replicas.get_engine(&context.identity.site)?).load_facts(key, times, MAX_READ_FACTS);
    let evidence = EpisodeEvidence {
        is_truncated: facts.len() >= MAX_READ_FACTS,
        facts: &facts,
        pack_dates_ms: &read_pack_dates(context, select_sources(&facts)),
    };
    let timing = versions.classify_finding(key, time_ms, &evidence);
    if timing == Timing::OutOfScope {
        // A late event can bring it into scope.
        (parts.replicas.get_engine(&context.identity.site)?).reopen_finding(episode);
        return None;
    }
    Some(timing)
}

impl Decider {
    /// Takes one slice of steps with the due finding candidates.
    pub(super) fn run_due_findings(&mut self, parts: &mut Parts<'_>) {
        for _ in 0..std::mem::take(&mut self.findings.dropped_count) {
            parts.context.count_drop("finding_queue_full");
        }
        let (clock_ms, mut read_limit) = (parts.context.clock_ms, None);
        for _ in 0..STEPS_PER_SLICE {
            let Some((episode, mut candidate)) = self.findings.take_due_candidate(clock_ms) else {
                return;
            };
            let read_limit = *read_limit.get_or_insert_with(|| {
                count_reads(parts.context, parts.replicas, parts.ring) + READS_PER_SLICE
            });
            let key = (Tier::Site, episode);
            match self.prove_finding(parts, &key, &mut candidate) {
                Ok(proving) => self.write_finding(parts, &key, proving),
                Err(Stop::End(reason)) => {
                    let alert_id = hex::encode(key.1.get_id());
                    tracing::debug!(alert_id, reason, "a finding candidate has ended");
                }
                Err(Stop::WaitUntil(due_ms)) => {
                    self.findings.put_candidate(key.1, candidate, Some(due_ms))
                }
                Err(Stop::Masked) => self.findings.put_candidate(key.1, candidate, None),
            }
            if count_reads(parts.context, parts.replicas, parts.ring) >= read_limit {
                return;
            }
        }
    }

    fn prove_finding(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (_, episode): &CandidateKey,
        candidate: &mut FindingCandidate,
    ) -> Result<Proving, Stop> {
        let (rules, clock_ms) = (&parts.context.rules, parts.context.clock_ms);
        let rule: Arc<Rule> = (rules.get_rule(episode.key.rule).cloned())
            .filter(|rule| rules.has_findings(rule.id()))
            .ok_or(Stop::End("its rule has no findings"))?;
        self.await_storm_turn(parts, episode, candidate)?;
        check_alert(parts, episode, candidate)?;
        if has_logged_finding(parts, episode) {
            self.findings.record_decision(episode);
            return Err(Stop::End("it is logged"));
        }
        let mut proving = match candidate.proving.take() {
            Some(proving) if proving.is_visible(parts.context, Tier::Site) => proving,
            _ => Box::new(self.prove_witness(parts, key, candidate, rule)?),
        };
        match poll_surplus_exclusion(parts, key, &mut candidate.common, &mut proving) {
            // The episode's next search reports it again, if further copies leave it one source.
            Poll::Ready(false) if has_two_sources(&proving.rule, episode, &proving.witness) => {
                return Err(Stop::End("its witness has two sources"));
            }
            Poll::Ready(false) => return Ok(*proving),
            Poll::Ready(true) => {}
            Poll::Pending => candidate.proving = Some(proving),
        }
        Err(Stop::WaitUntil(clock_ms))
    }

    /// Finds the earliest witness, and proves it from this node's logs.
    fn prove_witness(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (_, episode): &CandidateKey,
        candidate: &mut FindingCandidate,
        rule: Arc<Rule>,
    ) -> Result<Proving, Stop> {
        let clock_ms = parts.context.clock_ms;
        let age_ms = clock_ms - candidate.common.created_ms;
        if candidate.search.is_none() && self.is_alert_imminent(parts, key, &rule, age_ms) {
            return Err(schedule_retry(candidate, clock_ms));
        }
        let witness = search_witness(parts, episode, candidate)?;
        // One of the two sources may only repeat the other's events under other identities, which the proof shows.
        let witness = match has_two_sources(&rule, episode, &witness) {
            true => witness,
            false => select_single_node(&rule, &episode.key, witness),
        };
        check_gaps(parts, key, candidate, (&rule, &witness))?;
        if let Some(due_ms) = find_entry_wait_ms(parts, &mut candidate.common, &witness) {
            return Err(Stop::WaitUntil(due_ms));
        }
        let timing = classify_timing(parts, episode, witness.time_ms)
            .ok_or(Stop::End("it is out of scope"))?;
        let mut proving = Proving::new(rule, witness, timing, parts.context);
        request_proofs(
            parts.context,
            parts.replicas,
            parts.ring,
            Tier::Site,
            &mut proving,
        );
        if !proving.is_finished() {
            proving.record_failure(parts.context, parts.ring, candidate.common.get_attempts());
            return Err(Stop::WaitUntil(clock_ms));
        }
        Ok(proving)
    }

    /// In a storm, leaves each higher rank a millisecond for each candidate of the rule.
    fn await_storm_turn(
        &self,
        parts: &Parts<'_>,
        episode: &Episode,
        candidate: &mut FindingCandidate,
    ) -> Result<(), Stop> {
        let count = self.findings.count_rule_candidates(episode.key.rule);
        if count < MAX_STARTED_CANDIDATES
            || std::mem::replace(&mut candidate.has_awaited_storm, true)
        {
            return Ok(());
        }
        let rank_wait_ms = compute_rank_wait_ms(parts.context, parts.ring, Tier::Site, episode);
        match count as i64 * rank_wait_ms / RANK_WAIT_MS {
            0 => Ok(()),
            wait_ms => Err(Stop::WaitUntil(parts.context.clock_ms + wait_ms)),
        }
    }

    /// Whether the episode is complete, and its alert only waits for its turn. A storm of alerts would
    /// otherwise give a finding for each.
    fn is_alert_imminent(
        &self,
        parts: &mut Parts<'_>,
        key: &CandidateKey,
        rule: &Rule,
        age_ms: i64,
    ) -> bool {
        let Some(candidate) = self.candidates.get(key) else {
            return false;
        };
        let result = evaluate_visible(
            parts.context,
            parts.replicas,
            parts.ring,
            Tier::Site,
            |engine, is_visible| {
                engine.find_witness(&key.1, &|source: &Source| {
                    is_visible(source) && candidate.is_provable(source)
                })
            },
        );
        // A witness by node may lie in a gap for days.
        let is_awaited = age_ms < COPY_WAIT_MS
            || self.count_rule_candidates(rule.id()) >= MAX_STARTED_CANDIDATES;
        matches!(result, Some(Finding::Found(witness)) if match classify_sources(rule, &witness) {
            Sources::ByHost => true,
            sources => is_awaited && sources == Sources::ByNode,
        })
    }

    fn write_finding(&mut self, parts: &mut Parts<'_>, key: &CandidateKey, mut proving: Proving) {
        let (context, episode) = (&mut *parts.context, &key.1);
        let mut body = self.build_verdict(context, parts.replicas, key, &mut proving);
        body.is_finding = true;
        let finding = body.sign(&context.credentials);
        context.counters.findings += 1;
        tracing::debug!(
            alert_id = hex::encode(episode.get_id()),
            "decided a finding"
        );
        context.append_entries(context.identity.site, Stream::Verdict, [finding]);
        self.findings.record_decision(episode);
    }
}
