//! An identity together with its private key.

use std::sync::Arc;

use crate::{Certificate, Identity, IdentityError, PrivateKey, PublicKey, Signature, TrustRoot};

/// Everything a node, console or operator needs to authenticate itself and others.
#[derive(Clone, Debug)]
pub struct Credentials {
    identity: Identity,
    trust_root: TrustRoot,
    private_key: Arc<PrivateKey>,
}

impl Credentials {
    /// Checks that `certificate` is valid under `trust_root` and names `private_key`.
    pub fn new(
        trust_root: TrustRoot,
        certificate: &Certificate,
        private_key: PrivateKey,
    ) -> Result<Self, IdentityError> {
        let identity = trust_root.verify_certificate(certificate)?;
        if identity.public_key != private_key.public_key() {
            return Err(IdentityError::KeyMismatch);
        }
        Ok(Self {
            identity,
            trust_root,
            private_key: Arc::new(private_key),
        })
    }

    /// Returns these credentials with `certificate`, which must pass [`Identity::is_renewal_of`].
    pub fn renew(&self, certificate: &Certificate) -> Result<Self, IdentityError> {
        let identity = self.trust_root.verify_certificate(certificate)?;
        if !identity.is_renewal_of(&self.identity) {
            return Err(IdentityError::NoRenewal);
        }
        Ok(Self {
            identity,
            ..self.clone()
        })
    }

    /// The holder.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The fleet's trust root.
    pub fn trust_root(&self) -> &TrustRoot {
        &self.trust_root
    }

    /// The holder's private key.
    pub fn private_key(&self) -> &PrivateKey {
        &self.private_key
    }

    /// Signs `message`. TLS uses the same key, so `message` must be bound to its own domain.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.private_key.sign(message)
    }

    /// Derives a key that only this holder and `peer` can compute, by static X25519.
    /// Returns `None` if `peer` is not a curve point or has small order.
    pub fn derive_shared_key(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        self.private_key.derive_shared_key(peer)
    }

    /// Derives a secret for the purpose `context` that is the same after every restart.
    pub fn derive_secret(&self, context: &str) -> [u8; 32] {
        self.private_key.derive_secret(context)
    }
}
