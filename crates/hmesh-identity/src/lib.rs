//! Names, keys and certificates of a fleet. This crate does no I/O and reads no clock.
//!
//! An [`Authority`] issues Ed25519 X.509 [`Certificate`]s. A [`TrustRoot`] verifies one and returns
//! the [`Identity`] it names. [`Credentials`] are an identity with its private key, which both signs
//! the holder's logs and opens its QUIC connections.

mod authority;
mod batch;
mod certificate;
mod credentials;
mod key;
mod subject;
#[cfg(test)]
mod tests;

pub use authority::{Authority, NEVER_EXPIRES_MS};
pub use batch::{SIGNATURES_PER_BATCH, SignedMessage, verify_batch};
pub use certificate::{Certificate, Identity, TrustRoot};
pub use credentials::Credentials;
pub use key::{PrivateKey, PublicKey, Signature};
pub use subject::{MAX_NAME_BYTES, NodeId, Role, SiteId, Subject, Uplink};

/// Why a name, key or certificate was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    /// A fleet, site or node name is empty, too long or has a forbidden character.
    #[error(
        "invalid name {0:?}: expected 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', starting with a letter or digit"
    )]
    InvalidName(String),
    /// The bytes are not a certificate in the fleet's format.
    #[error("malformed certificate: {0}")]
    MalformedCertificate(&'static str),
    /// The text is not an Ed25519 key.
    #[error("malformed key: expected {0}")]
    MalformedKey(&'static str),
    /// The signature chain does not lead to the trust root.
    #[error("certificate is not signed by this fleet's authority")]
    UnknownIssuer,
    /// A site authority signed, or was asked to sign, something other than a node of its site.
    #[error(
        "the authority of site {0:?} can issue only node certificates with its site and uplink"
    )]
    OutOfScope(String),
    /// The private key does not belong to the certificate.
    #[error("private key does not match the certificate")]
    KeyMismatch,
    /// The certificate cannot replace the present one in a running process.
    #[error("the certificate has another holder, key or issuer, or no later expiry")]
    NoRenewal,
}
