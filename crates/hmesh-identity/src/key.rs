//! Ed25519 keys and signatures.

use std::fmt;
use std::str::FromStr;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::ed25519::KeypairBytes;
use ed25519_zebra::ed25519::pkcs8::{DecodePrivateKey, EncodePrivateKey};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::IdentityError;

/// An Ed25519 public key. It prints and parses as 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// Checks `signature` by the ZIP 215 rules, on which every verifier agrees.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .is_ok()
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = IdentityError;

    fn from_str(text: &str) -> Result<Self, IdentityError> {
        hex::FromHex::from_hex(text)
            .map(Self)
            .map_err(|_| IdentityError::MalformedKey("64 hexadecimal digits"))
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_big_array::BigArray")] pub [u8; 64]);

/// An Ed25519 private key. `Debug` prints only its public key.
#[derive(Clone)]
pub struct PrivateKey {
    signing_key: SigningKey,
    public_key: PublicKey,
}

impl PrivateKey {
    /// Expands `seed`, which must be secret and uniformly random outside tests.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signing_key = SigningKey::from(seed);
        let public_key = PublicKey(VerificationKeyBytes::from(&signing_key).into());
        Self {
            signing_key,
            public_key,
        }
    }

    /// Parses a PKCS #8 `PRIVATE KEY` block.
    pub fn from_pem(text: &str) -> Result<Self, IdentityError> {
        pem::parse(text)
            .ok()
            .and_then(|block| KeypairBytes::from_pkcs8_der(block.contents()).ok())
            .map(|pair| Self::from_seed(pair.secret_key))
            .ok_or(IdentityError::MalformedKey(
                "an unencrypted Ed25519 PRIVATE KEY block in PEM",
            ))
    }

    /// Encodes the key as a PKCS #8 `PRIVATE KEY` block.
    pub fn to_pem(&self) -> String {
        let pair = KeypairBytes {
            secret_key: self.signing_key.into(),
            public_key: None,
        };
        pair.to_pkcs8_pem(Default::default())
            .expect("a 32-byte key is encodable")
            .to_string()
    }

    /// The matching public key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.signing_key.sign(message).into())
    }

    pub(crate) fn derive_shared_key(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        let point = CompressedEdwardsY(peer.0)
            .decompress()
            .filter(|point| !point.is_small_order())?;
        // The Ed25519 scalar is the clamped first half of the seed's SHA-512 (RFC 8032, 5.1.5).
        let scalar = *Sha512::digest(self.signing_key).first_chunk()?;
        let secret = point.to_montgomery().mul_clamped(scalar);
        let material = [
            secret.0,
            self.public_key.min(*peer).0,
            self.public_key.max(*peer).0,
        ];
        Some(blake3::derive_key(
            "hmesh 1 shared key",
            material.as_flattened(),
        ))
    }

    pub(crate) fn derive_secret(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, self.signing_key.as_ref())
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PrivateKey(public_key: {})", self.public_key)
    }
}

impl rcgen::PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl rcgen::PublicKeyData for PrivateKey {
    fn der_bytes(&self) -> &[u8] {
        self.public_key.der_bytes()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        self.public_key.algorithm()
    }
}

impl rcgen::SigningKey for PrivateKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(PrivateKey::sign(self, message).0.to_vec())
    }
}
