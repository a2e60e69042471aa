//! Self-contained proofs that entries are in their origins' signed logs.

use std::sync::Arc;

use hmesh_correlate::{Fact, Observation, ObservationOrigin, Rule};
use hmesh_identity::{Certificate, Identity, SignedMessage};
use hmesh_log::merkle::{Hash, Head, Tree, collect_first_leaf_path, hash_leaf, rebuild_root};
use hmesh_log::{
    CHUNK_ENTRIES, Chunk, ChunkId, Entries, Position, decode_observation, derive_facts,
    get_event_time,
};
use serde::{Deserialize, Serialize};

use crate::trust::{Trust, may_write_log};

/// Proves some entries of one chunk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkProof {
    /// The index of the origin in [`Proof::certificates`].
    pub certificate_index: usize,
    /// The chunk.
    pub chunk: ChunkId,
    /// Its signed Merkle root.
    pub head: Head,
    /// Bit `n` is set if the entry at offset `n` is in `entries`.
    pub selection: u64,
    /// The proven entries.
    pub entries: Entries,
    /// The hashes that lead from the entries to the root.
    pub path: Vec<Hash>,
}

/// Proves entries of any number of chunks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The origins' certificates.
    pub certificates: Vec<Certificate>,
    /// One element for each chunk.
    pub chunks: Vec<ChunkProof>,
}

/// A fact whose origin's signature has been checked.
#[derive(Clone)]
pub struct ProvenFact {
    /// The fact that the entry gives.
    pub fact: Fact,
    /// `None` for an entry of release 0.1.
    pub observation: Option<Arc<Observation>>,
    /// The node that logged the entry.
    pub origin: Arc<Identity>,
    /// Whether a revocation voids the entry.
    pub is_revoked: bool,
}

impl ProvenFact {
    /// Iterates over the marks of the fact, and then the fact.
    pub fn iter_marked_facts(&self) -> impl Iterator<Item = Fact> {
        let marks = (self.observation.iter()).flat_map(|entry| entry.derive_marks(&self.fact));
        marks.chain([self.fact.clone()])
    }
}

fn iter_offsets(selection: u64) -> impl Iterator<Item = u8> {
    (0..CHUNK_ENTRIES as u8).filter(move |offset| selection >> offset & 1 == 1)
}

impl ChunkProof {
    fn iter_entries(&self) -> impl Iterator<Item = (Position, &[u8])> {
        iter_offsets(self.selection)
            .map(|offset| self.chunk.get_position(offset))
            .zip(self.entries.iter())
    }

    /// Reduces a proof that has passed [`Proof::verify`] to that of its first entry.
    pub fn retain_first_entry(&mut self) {
        let mut path = Vec::new();
        collect_first_leaf_path(
            0..self.head.entry_count.into(),
            self.selection,
            &mut self.entries.iter().map(hash_leaf),
            &mut self.path.iter().copied(),
            &mut path,
        );
        self.path = path;
        self.selection &= self.selection.wrapping_neg();
        self.entries = self.entries.iter().take(1).collect();
    }
}

/// Removes and returns the facts that count an event a second time, according to their entries' marks.
pub(crate) fn extract_surplus_facts(rule: &Rule, facts: &mut Vec<ProvenFact>) -> Vec<ProvenFact> {
    let marked = Vec::from_iter(facts.iter().flat_map(ProvenFact::iter_marked_facts));
    let surplus = hmesh_correlate::find_surplus_entries(Some(rule), &marked);
    Vec::from_iter(facts.extract_if(.., |proven| surplus.contains(&proven.fact.source)))
}

impl Proof {
    /// Adds the selected entries of `chunk` that its head covers. If there are any, returns the root
    /// with which the caller can check that head.
    pub fn add_entries(
        &mut self,
        id: ChunkId,
        chunk: &Chunk,
        selection: u64,
        certificate: &Certificate,
    ) -> Option<Hash> {
        let head = chunk.head?;
        let selection = selection & u64::MAX >> (CHUNK_ENTRIES - u64::from(head.entry_count));
        if selection == 0 {
            return None;
        }
        let tree = Tree::new(&chunk.hash_leaves(head.entry_count));
        let entries = (iter_offsets(selection))
            .filter_map(|offset| chunk.iter_from(offset).next())
            .collect();
        let certificate_index = self.add_certificate(certificate);
        self.chunks.push(ChunkProof {
            certificate_index,
            chunk: id,
            head,
            selection,
            entries,
            path: tree.build_path(selection),
        });
        Some(tree.get_root())
    }

    /// Adds the content of `other`, which must have passed [`Proof::verify`].
    pub fn merge(&mut self, other: Proof) {
        for mut chunk in other.chunks {
            chunk.certificate_index =
                self.add_certificate(&other.certificates[chunk.certificate_index]);
            self.chunks.push(chunk);
        }
    }

    fn add_certificate(&mut self, certificate: &Certificate) -> usize {
        self.certificates
            .iter()
            .position(|known| known == certificate)
            .unwrap_or_else(|| {
                self.certificates.push(certificate.clone());
                self.certificates.len() - 1
            })
    }

    /// Returns the size of the proven entries.
    pub fn count_entry_bytes(&self) -> usize {
        let chunks = self.chunks.iter();
        chunks.map(|chunk| chunk.entries.as_bytes().len()).sum()
    }

    /// Iterates over each entry and its position.
    pub fn iter_entries(&self) -> impl Iterator<Item = (Position, &[u8])> {
        self.chunks.iter().flat_map(ChunkProof::iter_entries)
    }

    /// Iterates over the position and event time of each entry.
    pub fn iter_event_times(&self) -> impl Iterator<Item = (Position, i64)> {
        self.iter_entries()
            .filter_map(|(position, entry)| Some((position, get_event_time(entry)?)))
    }

    /// Returns the facts of the entries under `rule`, of every key and even if revoked, or
    /// `None` if any part is false.
    pub fn verify(&self, trust: &mut Trust, rule: &Rule) -> Option<Vec<ProvenFact>> {
        let derive = |observation: &Observation, origin: &ObservationOrigin, facts: &mut Vec<_>| {
            rule.derive_facts(observation, origin, facts)
        };
        self.verify_in_batch(trust, derive, Vec::new())
    }

    /// Like [`Proof::verify`] with the facts of `derive`, but the signatures in `batch` must be valid too.
    pub fn verify_in_batch(
        &self,
        trust: &mut Trust,
        derive: impl Fn(&Observation, &ObservationOrigin, &mut Vec<Fact>),
        mut batch: Vec<SignedMessage>,
    ) -> Option<Vec<ProvenFact>> {
        let mut facts = Vec::new();
        for proof in &self.chunks {
            let origin =
                trust.verify_certificate(self.certificates.get(proof.certificate_index)?)?;
            let ChunkId { log, index } = proof.chunk;
            if !(log.stream.is_evidence() && may_write_log(&origin, log))
                || index >= ChunkId::INDEX_LIMIT
                || u64::from(proof.head.entry_count) > CHUNK_ENTRIES
            {
                return None;
            }
            let (mut leaves, mut path) = (
                proof.entries.iter().map(hash_leaf),
                proof.path.iter().copied(),
            );
            let root = rebuild_root(
                0..proof.head.entry_count.into(),
                proof.selection,
                &mut leaves,
                &mut path,
            )?;
            let has_surplus = leaves.next().is_some() || path.next().is_some();
            if has_surplus {
                return None;
            }
            batch.push(
                proof
                    .head
                    .to_signed_message(origin.public_key, proof.chunk, root),
            );
            for (position, entry) in proof.iter_entries() {
                let mut derived = Vec::new();
                derive_facts(entry, position, &origin, &derive, &mut derived);
                let observation = decode_observation(entry).map(Arc::new);
                facts.extend(derived.into_iter().map(|fact| ProvenFact {
                    fact,
                    observation: observation.clone(),
                    origin: origin.clone(),
                    is_revoked: trust.is_revoked_at(&origin, position),
                }));
            }
        }
        trust.verify_signatures(batch).then_some(facts)
    }
}
