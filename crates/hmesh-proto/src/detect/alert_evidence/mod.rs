//! Logs the events of an alert as evidence for the rules that list `{evidence-of: NAME}`.
//!
//! The decider does so together with its verdict, from the whole proof. The site's core and archives later
//! compare each verdict and notice with their index, and log what that lacks: after the loss of the
//! decider's disk, after a revocation, or for an alert from before the pack that follows its rule. The first of them
//! also follows the events that a sample omits. A site on release 0.2 does neither, so its mirrors do both.

mod samples;

use std::collections::BTreeSet;

use hmesh_correlate::{AlertLink, Engine, Episode, Fact, Observation, ObservationOrigin, Rule};
use hmesh_identity::SiteId;
use hmesh_verdict::{CheckedVerdict, VerdictHeader};

use self::samples::SampleJobs;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;
use crate::log::{Coverage, LogId, Position, Proof, ProvenFact, Stream, encode_observation};

/// A verdict waits for one to two intervals. This is that of the core's first node, and each next rank adds twice as much.
const BATCH_INTERVAL_MS: i64 = 500;
/// The ranks after this one wait equally long.
const MAX_RANK: usize = 8;
/// A pass reads this many headers, or checks this many verdicts.
const HEADERS_PER_PASS: usize = 256;
const CHECKS_PER_PASS: usize = 8;
/// The most facts of one key and millisecond that are searched for an entry.
const MAX_SEARCHED_FACTS: usize = 4096;

/// Returns the events of `facts` as evidence of `episode`, whose verdict proves `sample`. Each comes with
/// the facts that it gives to the current rules, and has some.
fn build_evidence(
    context: &Context,
    (rule, episode): (&Rule, &Episode),
    sample: &[ProvenFact],
    facts: &[ProvenFact],
) -> Vec<(Observation, Vec<Fact>)> {
    let (alert_id, mut sources) = (hex::encode(episode.get_id()), BTreeSet::new());
    let names = sample.iter().filter_map(|proven| {
        Some((proven.observation.as_ref()?).list_source_names(&proven.origin.name))
    });
    let mut names = Vec::from_iter(names.flatten());
    names.dedup();
    let build_item = |proven: &ProvenFact| {
        let origin_name = &*proven.origin.name;
        let other_node = names.iter().find(|name| **name != origin_name);
        let evidence =
            proven.to_alert_evidence((rule, &alert_id), other_node.unwrap_or(&origin_name))?;
        let mut derived = Vec::new();
        (context.rules).derive_facts(&evidence, &ObservationOrigin::default(), &mut derived);
        (!derived.is_empty()).then_some((evidence, derived))
    };
    (facts.iter())
        .filter(|proven| proven.fact.contribution.key == episode.key && !proven.is_revoked)
        .filter(|proven| sources.insert(proven.fact.source))
        .filter_map(build_item)
        .collect()
}

fn append_evidence(context: &mut Context, evidence: &[(Observation, Vec<Fact>)]) {
    let entries = evidence.iter().map(|(entry, _)| encode_observation(entry));
    context.append_entries(context.identity.site, Stream::Evidence, entries);
}

/// Logs the evidence of the alert that this node is about to write, if a rule follows `rule`.
pub fn log_decided_evidence(context: &mut Context, decided: (&Rule, &Episode), proof: &Proof) {
    if context.rules.is_followed(decided.0.id()) {
        let facts = (proof.verify(&mut context.logs.trust, decided.0)).unwrap_or_default();
        let evidence = build_evidence(context, decided, &facts, &facts);
        append_evidence(context, &evidence);
    }
}

/// Whether `engine` has a copy of `fact` that can be proven.
fn is_indexed(context: &Context, engine: &mut Engine, Fact { contribution, .. }: &Fact) -> bool {
    let times_ms = contribution.time_ms..contribution.time_ms + 1;
    let copies = engine.load_facts(&contribution.key, times_ms, MAX_SEARCHED_FACTS);
    copies.iter().any(|copy| {
        let position = copy.source.into();
        copy.contribution == *contribution
            && !context.logs.is_invalid_or_revoked(position)
            && !context.logs.is_unsigned(position)
    })
}

/// Returns the verdict `entry`, unless a console would not accept it.
fn check_followed_verdict(
    context: &mut Context,
    position: Position,
    entry: &[u8],
) -> Option<CheckedVerdict> {
    (context.check_verdict(entry).ok()).filter(|verdict| {
        context.is_rule_known(&verdict.rule_digest)
            && !verdict.has_rule_summary
            && !context.logs.is_invalid_or_revoked(position)
    })
}

/// Logs what this site's index lacks of `facts` as evidence of `verdict`. Of a notice it takes only this
/// site's events, since a vessel counts no others.
fn log_missing_evidence(
    context: &mut Context,
    replicas: &mut Replicas,
    (position, verdict): (Position, &CheckedVerdict),
    facts: &[ProvenFact],
) {
    let Some(engine) = replicas.get_engine(&context.identity.site) else {
        return;
    };
    let episode = verdict.body.get_episode();
    // The index has no older facts, so the archives decide those.
    let oldest_ms = (context.logs.history.floor_ms).max(context.logs.get_retention_start_ms());
    let decided = (&*verdict.body.rule, &episode);
    let mut evidence = build_evidence(context, decided, &verdict.facts, facts);
    evidence.retain(|(evidence, facts)| {
        let is_own = |link: AlertLink| link.site == context.identity.site_name;
        (position.log.stream == Stream::Verdict || evidence.get_alert_link().is_some_and(is_own))
            && evidence.time_ms >= oldest_ms
            && !facts.iter().all(|fact| is_indexed(context, engine, fact))
    });
    append_evidence(context, &evidence);
}

/// The verdicts that this node has not compared with its index.
#[derive(Default)]
pub struct EvidenceRepair {
    due: Coverage,
    /// These become due at `next_batch_ms`.
    waiting: Coverage,
    /// These start to wait then.
    arrived: Coverage,
    next_batch_ms: i64,
    /// The sites of which every verdict that was held under the current pack and revocations has been queued.
    queued_sites: BTreeSet<SiteId>,
    pub samples: SampleJobs,
}

/// Whether this node follows the verdicts of `log`, given that it follows those of its site.
fn is_followed_log(context: &Context, log: LogId) -> bool {
    log.stream == Stream::Verdict || log.stream == Stream::Notice && context.is_own_site(log.site)
}

impl EvidenceRepair {
    pub fn add_verdict(&mut self, context: &Context, position: Position) {
        if self.queued_sites.contains(&position.log.site) && is_followed_log(context, position.log)
        {
            self.arrived.insert_position(position);
        }
    }

    /// Compares every verdict again, after a change of the pack or of the revocations.
    pub fn restart_comparison(&mut self) {
        *self = Self::default();
    }

    /// Compares some verdicts that are due.
    pub fn reconcile_evidence(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &RingOwner,
        runs_release_0_2: impl Fn(SiteId) -> bool,
    ) {
        let (site, rules) = (context.identity.site, context.rules.clone());
        let followers = || (rules.rules().iter()).filter(|rule| rule.lists_alert_evidence());
        if followers().next().is_none() {
            return;
        }
        let held_sites = replicas.iter_replicas().map(|(site, _)| *site);
        let sites =
            BTreeSet::from_iter(held_sites.filter(|held| *held == site || runs_release_0_2(*held)));
        for added in sites.difference(&self.queued_sites) {
            let held = (context.logs).select_held(*added, |log| is_followed_log(context, log));
            self.arrived.extend(held.iter());
        }
        self.queued_sites = sites;
        let membership = &context.membership;
        let is_derived = replicas.get_replica(&site).is_some_and(|replica| {
            followers().all(|rule| replica.derivation.is_derived(rule.id(), i64::MIN))
        });
        if !(membership.is_in_core() || membership.is_archive())
            || !(membership.is_ready() && is_derived && replicas.is_indexed(site))
        {
            return;
        }
        let core = membership.view.get_core().iter().take(MAX_RANK);
        let rank = core
            .take_while(|node| **node != context.identity.node)
            .count();
        if context.clock_ms >= self.next_batch_ms {
            self.next_batch_ms = context.clock_ms + BATCH_INTERVAL_MS * (1 + 2 * rank as i64);
            let due = std::mem::replace(&mut self.waiting, std::mem::take(&mut self.arrived));
            self.due.extend(due.iter());
        }
        let mut check_count = 0;
        for position in std::iter::from_fn(|| self.due.pop_position()).take(HEADERS_PER_PASS) {
            if let Some(entry) = context.logs.read_entry(position)
                && VerdictHeader::decode(&entry)
                    .is_some_and(|header| rules.is_followed(header.key.rule))
            {
                check_count += 1;
                if let Some(verdict) = check_followed_verdict(context, position, &entry) {
                    log_missing_evidence(context, replicas, (position, &verdict), &verdict.facts);
                    if !verdict.is_complete {
                        self.samples.add_verdict(position);
                    }
                }
            }
            if check_count == CHECKS_PER_PASS {
                break;
            }
        }
        // The other ranks keep their samples, in case they become the first.
        if rank == 0 || self.queued_sites.len() > 1 {
            self.samples.reconcile_jobs(context, replicas, ring);
        }
    }
}
