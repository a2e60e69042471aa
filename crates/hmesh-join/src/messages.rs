//! The bodies of `POST /v1/join`, in postcard. A refusal is unsigned text.

use hmesh_identity::{Certificate, PrivateKey, PublicKey, Signature};
use hmesh_proto::Address;
use serde::{Deserialize, Serialize};

pub const PATH: &str = "/v1/join";
pub const MAX_REQUEST_BYTES: usize = 4 << 10;
/// Above the addresses of a site of 10,000 nodes.
pub const MAX_REPLY_BYTES: u64 = 4 << 20;

/// The keys sign other things too, so each message has a domain.
fn hash_message(domain: &str, message: &impl Serialize) -> [u8; 32] {
    blake3::derive_key(domain, &encode_message(message))
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("the messages have no type that postcard lacks")
}

#[derive(Serialize, Deserialize)]
pub struct Application {
    pub authority_key: PublicKey,
    pub token_key: PublicKey,
    pub node_key: PublicKey,
    pub name: String,
    /// Where the node's peers reach it.
    pub address: Address,
    /// Keeps an earlier reply, with outdated addresses, from being replayed.
    pub nonce: [u8; 16],
}

impl Application {
    fn compute_hash(&self) -> [u8; 32] {
        hash_message("hmesh 1 join request", self)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub application: Application,
    token_signature: Signature,
    node_signature: Signature,
}

impl Request {
    pub fn new(application: Application, token_key: &PrivateKey, node_key: &PrivateKey) -> Self {
        let hash = application.compute_hash();
        Self {
            application,
            token_signature: token_key.sign(&hash),
            node_signature: node_key.sign(&hash),
        }
    }

    pub fn is_authentic(&self) -> bool {
        let (application, hash) = (&self.application, self.application.compute_hash());
        application.token_key.verify(&hash, &self.token_signature)
            && application.node_key.verify(&hash, &self.node_signature)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub fleet_certificate: Certificate,
    pub certificate: Certificate,
    /// The `[mesh]` table, as TOML.
    pub mesh: String,
}

impl Grant {
    fn compute_hash(&self, application: &Application) -> [u8; 32] {
        hash_message("hmesh 1 join reply", &(application, self))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    grant: Grant,
    signature: Signature,
}

impl Reply {
    pub fn new(grant: Grant, application: &Application, authority_key: &PrivateKey) -> Self {
        let signature = authority_key.sign(&grant.compute_hash(application));
        Self { grant, signature }
    }

    /// Returns the grant if the authority of `application` has signed it as the answer to that.
    pub fn verify(self, application: &Application) -> Option<Grant> {
        let hash = self.grant.compute_hash(application);
        (application.authority_key.verify(&hash, &self.signature)).then_some(self.grant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_application(name: &str) -> Application {
        let [authority_key, token_key, node_key] =
            [1, 2, 3].map(|seed| build_key(seed).public_key());
        let address = Address::Name("host:7400".into());
        Application {
            authority_key,
            token_key,
            node_key,
            name: name.into(),
            address,
            nonce: [0; 16],
        }
    }

    fn build_key(seed: u8) -> PrivateKey {
        PrivateKey::from_seed([seed; 32])
    }

    #[test]
    fn a_request_needs_both_keys_and_cannot_be_altered() {
        for (token_seed, node_seed, name, expected) in [
            (2, 3, "first", true),
            (9, 3, "first", false),
            (2, 9, "first", false),
            (2, 3, "other", false),
        ] {
            let mut request = Request::new(
                build_application("first"),
                &build_key(token_seed),
                &build_key(node_seed),
            );
            request.application.name = name.into();
            assert_eq!(request.is_authentic(), expected);
        }
    }

    #[test]
    fn a_reply_holds_only_from_the_authority_and_for_its_request() {
        for (seed, name, expected) in [(1, "first", true), (9, "first", false), (1, "other", false)]
        {
            let certificate = Certificate::from_bytes(&[]);
            let grant = Grant {
                fleet_certificate: certificate.clone(),
                certificate,
                mesh: String::new(),
            };
            let reply = Reply::new(grant, &build_application(name), &build_key(seed));
            assert_eq!(
                reply.verify(&build_application("first")).is_some(),
                expected
            );
        }
    }
}
