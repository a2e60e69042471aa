//! Signing a proven witness as a verdict, logging it, and notifying the vessels that it involves.

use std::collections::BTreeSet;

use hmesh_correlate::{Episode, Rule, Witness};
use hmesh_identity::SiteId;
use hmesh_verdict::VerdictBody;
use hmesh_verdict::trust::Trust;

use super::candidate::{CandidateKey, Decider, Tier};
use super::prover::Proving;
use super::rule_changes::select_signed_flag;
use crate::context::Context;
use crate::detect::alert_evidence::log_decided_evidence;
use crate::detect::replicas::Replicas;
use crate::encoding::encode;
use crate::fleet::ring::RingOwner;
use crate::log::{Proof, Stream, decode_observation};
use crate::wire::Message;

/// A larger proof is replaced by a sample; this one takes 1.5 s of a 64 kbit/s link.
const MAX_PROOF_BYTES: usize = 12 << 10;
/// A sample causes no block, so a rule with `respond` may use what the key and the rule leave of an entry.
const MAX_RESPONDING_PROOF_BYTES: usize = crate::log::MAX_ENTRY_BYTES - (16 << 10);

/// Returns `proof` if it is small; otherwise the smallest chunk proofs of two nodes, or one entry of
/// each. Two entries, a key and a rule or its summary are far below [`crate::log::MAX_ENTRY_BYTES`].
fn limit_proof_size(mut proof: Proof, max_bytes: usize, trust: &mut Trust) -> Proof {
    // Each entry also has a delay, of up to 6 bytes.
    let delay_bytes = if max_bytes > MAX_PROOF_BYTES {
        6 * proof.iter_entries().count()
    } else {
        0
    };
    if encode(&proof).len() + delay_bytes <= max_bytes {
        return proof;
    }
    proof
        .chunks
        .sort_by_key(|chunk| chunk.entries.as_bytes().len());
    let mut nodes = BTreeSet::new();
    proof.chunks.retain(|chunk| {
        let origin = trust.verify_certificate(&proof.certificates[chunk.certificate_index]);
        nodes.len() < 2
            && origin.is_some_and(|origin| nodes.insert((origin.node, origin.public_key)))
    });
    // Merging drops the certificates that are no longer used.
    let mut sample = Proof::default();
    sample.merge(proof);
    if encode(&sample).len() > MAX_PROOF_BYTES {
        for chunk in &mut sample.chunks {
            chunk.retain_first_entry();
        }
    }
    sample
}

/// Whether another `site` meets the condition with its own part of `witness`. Only a notice tells its nodes
/// that their finding is unnecessary or superseded.
fn may_have_finding(
    context: &Context,
    (rule, episode): (&Rule, &Episode),
    witness: &Witness,
    site: SiteId,
) -> bool {
    let facts = witness
        .facts
        .iter()
        .filter(|fact| fact.source.site == site.0);
    !context.is_own_site(site)
        && context.rules.has_findings(rule.id())
        && (rule.to_finding_rule()).has_episode(episode, &Vec::from_iter(facts.cloned()))
}

impl Decider {
    /// Returns the unsigned alert that `proving` has proven. It takes the proof.
    pub(super) fn build_verdict(
        &self,
        context: &mut Context,
        replicas: &Replicas,
        (tier, episode): &CandidateKey,
        proving: &mut Proving,
    ) -> VerdictBody {
        let (rule, witness) = (&proving.rule, &proving.witness);
        let facts = witness.facts.iter();
        // The evidence of an alert also involves the site that acknowledged its event.
        let linked_sites = (proving.proof.iter_entries()).filter_map(|(_, entry)| {
            Some(SiteId::from_name(
                decode_observation(entry)?.get_alert_link()?.site,
            ))
        });
        let sites = (facts.clone().map(|fact| SiteId(fact.source.site)))
            .chain(linked_sites)
            .collect();
        let max_bytes = match context.rules.get_response(rule.id()) {
            Some(_) => MAX_RESPONDING_PROOF_BYTES,
            None => MAX_PROOF_BYTES,
        };
        let proof = std::mem::take(&mut proving.proof);
        let proof = limit_proof_size(proof, max_bytes, &mut context.logs.trust);
        let changed_ms =
            (rule.definition().changed_ms).filter(|time_ms| witness.time_ms < *time_ms);
        VerdictBody {
            is_retroactive: select_signed_flag(context, proving.timing, changed_ms, &proof),
            is_finding: false,
            rule: rule.clone(),
            key: episode.key.clone(),
            time_ms: witness.time_ms,
            score: witness.score,
            detected_ms: context.unix_ms,
            fact_count: witness.facts.len() as u64,
            oldest_ms: (facts.map(|fact| fact.contribution.time_ms))
                .fold(witness.time_ms, i64::min),
            sites,
            delays_seconds: (proof.iter_event_times())
                .map(|event| match tier {
                    Tier::Site => replicas.get_delay_seconds(context, event),
                    Tier::Ring => *proving.delays_seconds.get(&event.0).unwrap_or(&Some(0)),
                })
                .collect(),
            proof,
        }
    }

    pub(super) fn write_verdict(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        key @ (tier, episode): &CandidateKey,
        mut proving: Proving,
    ) {
        log_decided_evidence(context, (&proving.rule, episode), &proving.proof);
        let body = self.build_verdict(context, replicas, key, &mut proving);
        let Proving { rule, witness, .. } = proving;
        let sites = body.sites.clone();
        let verdict = body.sign(&context.credentials);
        // A vessel decides its own episodes too. In a storm, their notices would fill its downlink
        // and delay the acknowledgements of its uplink.
        let is_cross_site = sites.len() > 1;
        let is_notified = |site: &SiteId| {
            context.directory.is_vessel(*site)
                || !context.is_own_site(*site) && context.rules.is_followed(rule.id())
                || may_have_finding(context, (&rule, episode), &witness, *site)
        };
        for site in Vec::from_iter(
            sites
                .into_iter()
                .filter(|site| is_cross_site && is_notified(site)),
        ) {
            if let Some(connection) = ring.get_feed_link(site) {
                context.links.send(
                    connection,
                    Message::Notice {
                        site,
                        verdict: verdict.clone().into(),
                    },
                );
            }
        }
        context.counters.verdicts += 1;
        tracing::debug!(
            alert_id = hex::encode(episode.get_id()),
            ?tier,
            "decided an episode"
        );
        context.append_entries(context.identity.site, Stream::Verdict, [verdict]);
        self.finish_candidate(context, replicas, ring, *tier, episode);
    }
}
