//! The format of a control record: its commands, signing and decoding.

use hmesh_correlate::RuleSource;
use hmesh_identity::{Credentials, NodeId, PublicKey, SiteId};
use serde::{Deserialize, Serialize};

use crate::encoding::{FORMAT_VERSION, compute_digest, decode_versioned, encode_versioned};
use crate::log::{
    ChunkId, Entries, FLEET_SCOPE, Head, LogId, MAX_CONTROL_BYTES, Piece, Position, Stream,
    hash_leaf,
};
use crate::wire::{Decoder, Encoder};

/// A command to the whole fleet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlCommand {
    /// Replaces the rules. The pack with the latest issue time wins.
    PublishRules(Vec<RuleSource>),
    /// Refuses a key's connections, and everything that it signed outside `retained`.
    Revoke {
        /// The key's owner.
        node: NodeId,
        /// The revoked key.
        public_key: PublicKey,
        /// The ends of the parts of its logs that stay valid.
        retained: Vec<Position>,
    },
    /// Stops counting a node as enrolled in its site.
    Retire {
        /// The retired node.
        node: NodeId,
    },
    /// Stops dialling a site, counting it in the shore majority and awaiting it in settlements.
    RetireSite {
        /// The retired site. Its mirrors keep serving its logs.
        site: SiteId,
    },
}

/// Why a control record was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    /// The bytes are no control record of a supported version and size.
    #[error("malformed control record, or larger than {MAX_CONTROL_BYTES} bytes")]
    Malformed,
    /// The signature or the certificate is not acceptable.
    #[error("the record is not signed by a valid operator key of this fleet")]
    Unauthorized,
    /// The rule pack does not compile.
    #[error("invalid rule pack: {0}")]
    InvalidRules(String),
    /// A pack with a later issue time is in use.
    #[error("the rule pack in use was issued later, at {0}; check the operator's clock")]
    Superseded(crate::alert::Timestamp),
}

#[derive(Serialize, Deserialize)]
pub(super) struct ControlEntry {
    pub(super) issued_at_ms: i64,
    pub(super) command: ControlCommand,
}

/// Returns a signed control record for [`crate::Mesh::submit_control`].
pub fn sign_control(operator: &Credentials, issued_at_ms: i64, command: ControlCommand) -> Vec<u8> {
    let entry = encode_versioned(&ControlEntry {
        issued_at_ms,
        command,
    });
    let identity = operator.identity();
    let epoch = compute_digest(&(&entry, identity.public_key)) % LogId::EPOCH_LIMIT;
    let chunk = ChunkId {
        log: LogId {
            site: FLEET_SCOPE,
            stream: Stream::Control,
            origin: identity.node,
            epoch,
        },
        index: 0,
    };
    let mut entries = Entries::default();
    entries.push(&entry);
    let head = Some(Head::sign(operator, chunk, &[hash_leaf(&entry)]));
    let piece = Piece {
        chunk,
        offset: 0,
        entries,
        head,
        certificate: Some(identity.certificate.clone()),
    };
    let mut record = vec![FORMAT_VERSION];
    Encoder::default().put_piece(&piece, &mut record);
    record
}

/// Returns the piece in `record` and its entry. Does not verify the signature.
pub(super) fn decode_record(record: &[u8]) -> Result<(Piece, ControlEntry), ControlError> {
    let piece = record
        .strip_prefix(&[FORMAT_VERSION])
        .and_then(|mut input| Decoder::default().take_piece(&mut input));
    let piece = piece
        .filter(|piece| piece.chunk.log.stream == Stream::Control)
        .ok_or(ControlError::Malformed)?;
    let entry: ControlEntry = piece
        .entries
        .iter()
        .next()
        .and_then(decode_versioned)
        .ok_or(ControlError::Malformed)?;
    Ok((piece, entry))
}
