//! Signing a proven witness as a verdict, logging it, and notifying the vessels that it involves.

use std::collections::BTreeSet;

use hmesh_identity::SiteId;

use super::VerdictBody;
use super::candidate::CandidateKey;
use super::prover::Proving;
use crate::encoding::encode;
use crate::log::{MAX_ENTRY_BYTES, Proof, Stream};
use crate::mesh::Mesh;
use crate::wire::Message;

/// A larger proof is replaced by a sample; this one takes 1.5 s of a 64 kbit/s link.
const MAX_PROOF_BYTES: usize = 12 << 10;

/// Returns `proof` if it is small; otherwise the smallest chunk proofs of two nodes.
fn limit_proof_size(mut proof: Proof) -> Proof {
    if encode(&proof).len() <= MAX_PROOF_BYTES {
        return proof;
    }
    proof
        .chunks
        .sort_by_key(|chunk| chunk.entries.as_bytes().len());
    let mut nodes = BTreeSet::new();
    proof
        .chunks
        .retain(|chunk| nodes.len() < 2 && nodes.insert(chunk.chunk.log.origin));
    // Merging drops the certificates that are no longer used.
    let mut sample = Proof::default();
    sample.merge(proof);
    sample
}

impl Mesh {
    pub(super) fn write_verdict(&mut self, (level, episode): &CandidateKey, proving: Proving) {
        let Proving {
            rule,
            witness,
            proof,
            ..
        } = proving;
        let sites: BTreeSet<SiteId> = witness
            .facts
            .iter()
            .map(|fact| SiteId(fact.source.site))
            .collect();
        let proof = limit_proof_size(proof);
        let verdict = VerdictBody {
            rule: (*rule).clone(),
            key: episode.key.clone(),
            time_ms: witness.time_ms,
            score: witness.score,
            detected_ms: self.unix_ms,
            fact_count: witness.facts.len() as u64,
            oldest_ms: witness
                .facts
                .iter()
                .map(|fact| fact.contribution.time_ms)
                .min()
                .unwrap_or(witness.time_ms),
            sites: sites.clone(),
            delays_seconds: self.list_delays(*level, episode.key.get_partition(), &proof),
            proof,
        }
        .sign(&self.credentials);
        if verdict.len() > MAX_ENTRY_BYTES {
            tracing::error!(
                rule = rule.name(),
                bytes = verdict.len(),
                limit = MAX_ENTRY_BYTES,
                "verdict is too large"
            );
            return self.count_drop("verdict_oversized");
        }
        for site in sites
            .into_iter()
            .filter(|site| self.directory.is_vessel(*site))
        {
            if let Some(connection) = self.get_feed_link(site) {
                self.links.send(
                    connection,
                    Message::Notice {
                        site,
                        verdict: verdict.clone().into(),
                    },
                );
            }
        }
        self.counters.verdicts += 1;
        self.append_entries(self.identity.site, Stream::Verdict, [verdict]);
        self.finish_candidate(*level, episode);
    }
}
