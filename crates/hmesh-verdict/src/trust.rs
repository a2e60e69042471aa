//! Which keys may sign what: verified certificates and revocations.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_identity::{
    Certificate, Identity, NodeId, PublicKey, Role, SignedMessage, TrustRoot, Uplink, verify_batch,
};
use hmesh_log::{
    Coverage, FLEET_SCOPE, LogId, Position, RESPONSE_SCOPE, Stream, toggle_vessel_scope,
};
use rustc_hash::{FxHashMap, FxHashSet};

/// Above the size of a fleet; reaching it only costs repeated verification.
const MAX_CACHED_CERTIFICATES: usize = 20_000;
/// In each of the two generations: 540 kB, and the heads of 900,000 observations. The episodes of a
/// heal or a storm share their chunks, and a decider checks each proof, and then its verdict.
const MAX_CACHED_SIGNATURES: usize = 14_336;

/// A fleet's authority and the revocations in force.
pub struct Trust {
    root: TrustRoot,
    identities: FxHashMap<Certificate, Arc<Identity>>,
    /// The hashes of recently verified messages, with their keys and signatures. The newer generation is first.
    valid_signatures: [FxHashSet<[u8; 32]>; 2],
    /// The positions that remain valid, by revoked key.
    pub revocations: BTreeMap<PublicKey, Coverage>,
    /// Identifies the set of keys whose history is void, and is 0 if that is empty.
    pub voided_keys_hash: u64,
}

impl Trust {
    /// Trusts every key that `root` has certified.
    pub fn new(root: TrustRoot) -> Self {
        Trust {
            root,
            identities: FxHashMap::default(),
            valid_signatures: Default::default(),
            revocations: BTreeMap::new(),
            voided_keys_hash: 0,
        }
    }

    /// Returns the identity in `certificate` if this fleet issued it. Ignores revocations.
    pub fn verify_certificate(&mut self, certificate: &Certificate) -> Option<Arc<Identity>> {
        if let Some(identity) = self.identities.get(certificate) {
            return Some(identity.clone());
        }
        let identity = Arc::new(self.root.verify_certificate(certificate).ok()?);
        if self.identities.len() >= MAX_CACHED_CERTIFICATES {
            self.identities.clear();
        }
        self.identities
            .insert(identity.certificate.clone(), identity.clone());
        Some(identity)
    }

    /// Returns whether all signatures in `batch` are valid. Recent ones are not checked again.
    pub fn verify_signatures(&mut self, mut batch: Vec<SignedMessage>) -> bool {
        let [newer, older] = &mut self.valid_signatures;
        let mut hashes = Vec::with_capacity(batch.len());
        batch.retain(|signed| {
            let parts = [&signed.key.0[..], &signed.signature.0, &signed.message];
            let hash: [u8; 32] = blake3::hash(&parts.concat()).into();
            hashes.push(hash);
            !newer.contains(&hash) && !older.contains(&hash)
        });
        let is_valid = verify_batch(&batch);
        if is_valid {
            if newer.len() + hashes.len() > MAX_CACHED_SIGNATURES {
                std::mem::swap(newer, older);
                newer.clear();
            }
            newer.extend(hashes);
        }
        is_valid
    }

    /// Whether `key` is a site authority that issued a recently verified certificate.
    pub fn is_known_issuer(&self, key: PublicKey) -> bool {
        (self.identities.values()).any(|identity| identity.issuer_key == Some(key))
    }

    /// Returns whether any key is revoked.
    pub fn has_revocations(&self) -> bool {
        !self.revocations.is_empty()
    }

    /// Whether the key of `identity` or of its issuer is revoked.
    pub fn is_revoked(&self, identity: &Identity) -> bool {
        self.find_revocations(identity).next().is_some()
    }

    /// Returns whether a revocation of `identity` voids the entry at `position`.
    pub fn is_revoked_at(&self, identity: &Identity, position: Position) -> bool {
        self.find_revoked_start(identity, position.log)
            .is_some_and(|start| start <= position.sequence)
    }

    /// Returns the first sequence number of `log` that a revocation of `identity` covers.
    pub fn find_revoked_start(&self, identity: &Identity, log: LogId) -> Option<u64> {
        self.find_revocations(identity)
            .map(|retained| retained.get_last_range(log).map_or(0, |range| range.end))
            .min()
    }

    fn find_revocations(&self, identity: &Identity) -> impl Iterator<Item = &Coverage> {
        let keys = [Some(identity.public_key), identity.issuer_key];
        keys.into_iter()
            .flatten()
            .filter_map(|key| self.revocations.get(&key))
    }
}

/// The first key seen for each node id. Authorities that do not know of each other can issue one
/// name, and so one id, to several keys. Each of those keys is a source.
#[derive(Default)]
pub struct NodeKeys(BTreeMap<NodeId, PublicKey>);

impl NodeKeys {
    /// Records `identity`. Returns an id for its key if its node id was first seen with another key.
    pub fn assign_alias(&mut self, identity: &Identity) -> Option<u64> {
        let key = identity.public_key;
        (*self.0.entry(identity.node).or_insert(key) != key)
            .then(|| hmesh_log::encoding::compute_hash(&(identity.node, key)))
    }
}

/// Whether `identity` is allowed to be the origin of `log`.
pub fn may_write_log(identity: &Identity, log: LogId) -> bool {
    let is_permitted = match log.stream {
        // Which commands a role may sign is checked when they are read.
        Stream::Control => log.site == FLEET_SCOPE,
        Stream::Annotation => match identity.role {
            Role::Console => log.site != FLEET_SCOPE,
            Role::Node => {
                log.site == RESPONSE_SCOPE
                    || identity.uplink == Uplink::Satellite
                        && log.site == toggle_vessel_scope(identity.site)
            }
            Role::Operator => false,
        },
        Stream::Notice | Stream::Settlement => {
            identity.role == Role::Node && identity.uplink == Uplink::Terrestrial
        }
        _ => identity.role == Role::Node && identity.site == log.site,
    };
    is_permitted && identity.node == log.origin && log.epoch < LogId::EPOCH_LIMIT
}

#[cfg(test)]
mod tests {
    use hmesh_identity::{Authority, PrivateKey};

    use super::*;

    #[test]
    fn a_cached_signature_is_valid_only_for_its_key_and_message() {
        let mut trust = Trust::new(Authority::from_seed([1; 32], "fleet").trust_root().clone());
        let key = PrivateKey::from_seed([2; 32]);
        let valid = SignedMessage {
            key: key.public_key(),
            message: vec![1],
            signature: key.sign(&[1]),
        };
        let alterations: [fn(&mut SignedMessage); 3] = [
            |signed| signed.key.0[0] ^= 1,
            |signed| signed.message.push(0),
            |signed| signed.signature.0[0] ^= 1,
        ];
        for alter_message in alterations.repeat(2) {
            assert!(trust.verify_signatures(vec![valid.clone()]));
            let mut altered = valid.clone();
            alter_message(&mut altered);
            assert!(!trust.verify_signatures(vec![valid.clone(), altered]));
        }
    }
}
