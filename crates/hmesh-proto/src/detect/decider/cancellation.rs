//! Which verdicts of other nodes make a decision unnecessary.

use std::collections::BTreeMap;
use std::task::Poll;

use hmesh_correlate::{Engine, Episode, Score, ScoreQuery};
use hmesh_identity::SiteId;
use hmesh_verdict::{CheckedVerdict, VerdictBody};

use super::candidate::{Decider, Tier};
use super::get_engine;
use crate::context::Context;
use crate::detect::attestation::is_attestation_valid;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;
use crate::fleet::summaries::continue_sample_score;
use crate::link::SubscriptionKey;
use crate::log::{LogStore, Position};
use crate::wire::Attestation;

/// A sampled verdict whose check reads more facts is left to its candidate's next step.
const MAX_IMMEDIATE_READS: u64 = 2048;

/// Whether a console will accept `verdict`, given proof of its score.
pub(super) fn is_verdict_acceptable(context: &Context, verdict: &CheckedVerdict) -> bool {
    !verdict.has_revoked_evidence
        && !verdict.has_rule_summary
        && context.is_rule_known(&verdict.rule_digest)
}

/// Whether `verdict` proves only a sample, and would end its episode if this node's evidence confirmed it.
fn is_usable_sample(context: &Context, verdict: &CheckedVerdict) -> bool {
    !verdict.is_complete
        && is_verdict_acceptable(context, verdict)
        && !context.logs.trust.is_revoked(&verdict.decider)
        && has_present_rule(context, &verdict.body)
}

fn has_present_rule(context: &Context, body: &VerdictBody) -> bool {
    (context.rules.get_rule(body.key.rule)).is_some_and(|rule| *rule == body.rule)
}

/// Returns the engine whose evidence can confirm the sampled verdict `body`.
fn find_checking_engine<'a>(
    context: &Context,
    replicas: &'a mut Replicas,
    ring: &'a mut RingOwner,
    tier: Tier,
    body: &VerdictBody,
) -> Option<&'a mut Engine> {
    get_engine(context, replicas, ring, tier).filter(|_| has_present_rule(context, body))
}

/// This node's scores at the times of an episode's sampled verdicts, during one [`poll_decided`].
#[derive(Default)]
pub struct SampleCheck {
    /// By the first and the last time that was read, and the verdict's single site.
    scores: BTreeMap<(i64, i64, Option<SiteId>), Score>,
    running: Option<(ScoreQuery, Option<SiteId>)>,
}

impl SampleCheck {
    /// Returns `None` until a later call has read the rest of the evidence.
    fn continue_score(
        &mut self,
        logs: &LogStore,
        engine: &mut Engine,
        body: &VerdictBody,
        since_ms: i64,
    ) -> Option<&Score> {
        let scope = (since_ms, body.time_ms, body.find_single_site());
        if !self.scores.contains_key(&scope) {
            // Verdicts that arrive meanwhile do not restart the running query.
            let (query, single_site) = self.running.get_or_insert_with(|| {
                let mut query = ScoreQuery::new(body.key.clone(), body.time_ms);
                query.since_ms = since_ms;
                (query, scope.2)
            });
            let score = continue_sample_score(logs, engine, query, *single_site)?;
            (self.scores).insert((query.since_ms, query.at_ms, *single_site), score);
            self.running = None;
        }
        self.scores.get(&scope)
    }
}

/// Whether a known verdict makes deciding `episode` unnecessary. A verdict that carries only a
/// sample must agree with this node's own evidence, so a false one cancels nothing. If that evidence
/// takes several slices to read, the next call with the same `check` continues.
pub(super) fn poll_decided(
    context: &mut Context,
    replicas: &mut Replicas,
    ring: &mut RingOwner,
    (tier, episode): (Tier, &Episode),
    check: &mut SampleCheck,
) -> Poll<bool> {
    let mut positions = replicas.verdicts.find_logged(episode);
    positions.retain(|position| tier == Tier::Ring || position.log.site == context.identity.site);
    let from_feeds = if tier == Tier::Ring {
        replicas.verdicts.find_from_feeds(episode)
    } else {
        Vec::new()
    };
    let logged = positions.into_iter().map(|position| (None, Some(position)));
    for (bytes, position) in logged.chain(from_feeds.into_iter().map(|bytes| (Some(bytes), None))) {
        if let Some(bytes) = bytes.or_else(|| context.logs.read_entry(position?))
            && let Some(verdict) = check_cancelling_verdict(context, &bytes, position)
        {
            let body = &verdict.body;
            if verdict.is_complete {
                return Poll::Ready(true);
            }
            if let Some(engine) = find_checking_engine(context, replicas, ring, tier, body) {
                // The times of the witness nearly always suffice, and a busy key has far more in its horizon.
                for since_ms in [body.oldest_ms, i64::MIN] {
                    let Some(score) = check.continue_score(&context.logs, engine, body, since_ms)
                    else {
                        return Poll::Pending;
                    };
                    if score.confirms_score(body.score) {
                        return Poll::Ready(true);
                    }
                }
            }
        }
    }
    *check = SampleCheck::default();
    Poll::Ready(false)
}

/// Returns the verdict in `bytes` if a console will accept it, given proof of its score.
fn check_cancelling_verdict(
    context: &mut Context,
    bytes: &[u8],
    position: Option<Position>,
) -> Option<CheckedVerdict> {
    let verdict = context.check_verdict(bytes).ok()?;
    let is_decider_revoked = match position {
        Some(position) => context.logs.trust.is_revoked_at(&verdict.decider, position),
        None => context.logs.trust.is_revoked(&verdict.decider),
    };
    (!is_decider_revoked && is_verdict_acceptable(context, &verdict)).then_some(verdict)
}

impl Decider {
    pub fn handle_feed_verdict(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        (site, connection): SubscriptionKey,
        (bytes, attestation): (Vec<u8>, Option<&Attestation>),
    ) {
        let server = context
            .links
            .get_peer(connection)
            .map(|peer| peer.node)
            .filter(|node| *node != context.identity.node);
        let Ok(verdict) = context.check_verdict(&bytes) else {
            return context.count_drop("verdict_false");
        };
        // A server could sign a verdict and never log it. That must not cancel an episode of
        // other sites, whose evidence it cannot withhold.
        let is_corroborated = Some(verdict.decider.node) != server
            || (verdict.facts.iter()).all(|proven| proven.origin.site == site)
                && (verdict.is_complete || verdict.body.find_single_site() == Some(site))
            || attestation.is_some_and(|attestation| {
                is_attestation_valid(context, (site, &verdict.decider), &bytes, attestation)
            });
        let episode = verdict.body.get_episode();
        if let Some(summaries) = ring.get_summaries() {
            summaries.record_verdict(&episode, is_corroborated, context.clock_ms);
            if is_corroborated && is_usable_sample(context, &verdict) {
                summaries.record_sample(context, site, &verdict.body);
            }
        }
        if is_corroborated
            && !self.finish_proven_candidate(context, replicas, ring, Tier::Ring, &verdict)
            && !verdict.is_complete
        {
            replicas.verdicts.insert_from_feed(&episode, bytes);
        }
    }

    /// Stops evaluating the episode of `verdict` if the verdict proves it, and returns whether it does.
    /// A sample is checked now if it has a candidate, whose turn may come after thousands of others.
    pub fn finish_proven_candidate(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        tier: Tier,
        verdict: &CheckedVerdict,
    ) -> bool {
        let (body, key) = (&verdict.body, (tier, verdict.body.get_episode()));
        let mut check_sample = || {
            self.candidates.get(&key)?;
            let mut query = ScoreQuery::new(body.key.clone(), body.time_ms);
            (query.since_ms, query.max_reads_per_call) = (body.oldest_ms, MAX_IMMEDIATE_READS);
            let engine = find_checking_engine(context, replicas, ring, tier, body)?;
            continue_sample_score(&context.logs, engine, &mut query, body.find_single_site())
        };
        let is_proven = is_verdict_acceptable(context, verdict)
            && !context.logs.trust.is_revoked(&verdict.decider)
            && (verdict.is_complete
                || check_sample().is_some_and(|score| score.confirms_score(body.score)));
        if is_proven {
            self.finish_candidate(context, replicas, ring, tier, &key.1);
        }
        is_proven
    }
}
