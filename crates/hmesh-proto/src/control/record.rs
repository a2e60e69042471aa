//! The format of a control record: its commands, signing and decoding.

use hmesh_correlate::RuleSource;
use hmesh_identity::{Certificate, Credentials, NodeId, PublicKey, Role, SiteId};
use serde::{Deserialize, Serialize};

use super::{BlockList, Renewal};
use crate::encoding::{compute_hash, decode, decode_versioned, encode, encode_versioned};
use crate::log::{
    ChunkId, Entries, FLEET_SCOPE, Head, LogId, LogStore, MAX_CONTROL_BYTES, Piece, Position,
    Stream, hash_leaf,
};

const ENTRY_VERSION: u8 = 1;
/// The start of a record: its version, and two constant bytes.
const RECORD_PREFIX: [u8; 3] = [1, 11, 0];

/// A command to the whole fleet. Commands are signed and stored, so variants may only be appended.
/// An earlier release stores and relays those that it does not know.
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
    /// Stops dialling a site, and counting it in the shore majority.
    RetireSite {
        /// The retired site. Its mirrors keep serving its logs.
        site: SiteId,
    },
    /// Like `Revoke`, but what the site and its mirrors hold when they learn of it stays valid too.
    RevokeKeepingHistory {
        /// The key's owner.
        node: NodeId,
        /// The revoked key.
        public_key: PublicKey,
        /// The ends of its logs, as the operator's server knew them.
        retained: Vec<Position>,
        /// The key's site.
        site: SiteId,
        /// The nodes whose history stays valid: the owner, or nodes that it enrolled. Without the owner,
        /// the key's other history is void, and all evidence is evaluated again.
        origins: Vec<NodeId>,
    },
    /// A node's answer to `RevokeKeepingHistory`. It is the only command that a node may sign.
    Retain {
        /// The revoked key.
        public_key: PublicKey,
        /// The ends of its logs, as the node held them.
        retained: Vec<Position>,
    },
    /// Makes firewalls refuse some values. A console may sign it too.
    Block {
        /// The values.
        list: BlockList,
        /// When it ends.
        expires_at_ms: i64,
        /// The sites in which it is in force. Empty means all.
        site_names: Vec<String>,
    },
    /// Ends the blocks of some values that were issued no later. A console may sign it too.
    Unblock(BlockList),
    /// Gives nodes and consoles certificates with a later expiry.
    Renew(Renewal),
}

impl ControlCommand {
    /// The HTTP header with the result of [`crate::Mesh::find_min_issue_ms`].
    pub const MIN_ISSUE_TIME_HEADER: &str = "hmesh-min-issue-ms";

    /// Fails if the command exceeds the size of a control record.
    pub fn check_size(&self) -> Result<(), ControlError> {
        // The version and the longest issue time precede the command.
        let byte_count = encode(&(ENTRY_VERSION, i64::MAX, self)).len();
        (byte_count <= MAX_CONTROL_BYTES)
            .then_some(())
            .ok_or(ControlError::TooLarge(byte_count))
    }

    pub(crate) fn is_about_blocks(&self) -> bool {
        matches!(self, Self::Block { .. } | Self::Unblock(_))
    }

    pub(super) fn may_be_signed_by(&self, role: Role) -> bool {
        let is_retention = matches!(self, Self::Retain { .. });
        match role {
            Role::Operator => !is_retention,
            Role::Console => self.is_about_blocks(),
            Role::Node => is_retention,
        }
    }

    pub(crate) fn is_revocation(&self) -> bool {
        self.get_revoked_key().is_some()
    }

    pub(super) fn get_revoked_key(&self) -> Option<PublicKey> {
        match self {
            Self::Revoke { public_key, .. } | Self::RevokeKeepingHistory { public_key, .. } => {
                Some(*public_key)
            }
            _ => None,
        }
    }
}

/// Why a control record was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    /// The bytes are no control record of a supported version and size.
    #[error("malformed control record, or larger than {MAX_CONTROL_BYTES} bytes")]
    Malformed,
    /// The command has this many bytes.
    #[error("the command has {0} bytes, and the limit is {MAX_CONTROL_BYTES}")]
    TooLarge(usize),
    /// The signature or the certificate is not acceptable.
    #[error("the record is not signed by a valid operator key of this fleet")]
    Unauthorized,
    /// The rule pack does not compile.
    #[error("invalid rule pack: {0}")]
    InvalidRules(String),
    /// A pack with a later issue time is in use.
    #[error("the rule pack in use was issued later, at {0}; check the operator's clock")]
    Superseded(hmesh_verdict::alert::Timestamp),
    /// The pack's issue time is ahead of the server's clock, which has this time.
    #[error(
        "the rule pack is dated ahead of the server's clock, which shows {0}; check both clocks"
    )]
    IssuedInFuture(hmesh_verdict::alert::Timestamp),
    /// The date in the pack's lineage is too far from the server's clock, which has the second time.
    #[error(
        "the rule pack is dated {0}, but the server's clock shows {1}; they may differ by 60 s, so check both clocks"
    )]
    WrongDate(
        hmesh_verdict::alert::Timestamp,
        hmesh_verdict::alert::Timestamp,
    ),
    /// A block or an unblock is refused for this reason.
    #[error("refused: {0}")]
    InvalidBlock(String),
    /// No peer would accept the record from this server.
    #[error(
        "this server is excluded from the fleet (see `hmesh status`); pass another one with --url"
    )]
    ServerExcluded,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ControlEntry {
    pub(super) issued_at_ms: i64,
    pub(super) command: ControlCommand,
}

impl ControlEntry {
    pub(super) fn decode(entry: &[u8]) -> Option<Self> {
        decode_versioned(ENTRY_VERSION, entry)
    }
}

/// A control log of one entry, as an operator submits it.
#[derive(Serialize, Deserialize)]
struct ControlRecord<'a> {
    log: LogId,
    sequence: u64,
    #[serde(with = "serde_bytes")]
    entry: &'a [u8],
    head: Head,
    certificate: Certificate,
}

/// Returns a signed control record for [`crate::Mesh::submit_control`].
pub fn sign_control(operator: &Credentials, issued_at_ms: i64, command: ControlCommand) -> Vec<u8> {
    let entry = encode_versioned(
        ENTRY_VERSION,
        &ControlEntry {
            issued_at_ms,
            command,
        },
    );
    sign_entry(operator, &entry)
}

/// Returns the record of a new control log that holds `entry`.
pub(crate) fn sign_entry(operator: &Credentials, entry: &[u8]) -> Vec<u8> {
    let identity = operator.identity();
    let epoch = compute_hash(&(entry, identity.public_key)) % LogId::EPOCH_LIMIT;
    let chunk = ChunkId {
        log: LogId {
            site: FLEET_SCOPE,
            stream: Stream::Control,
            origin: identity.node,
            epoch,
        },
        index: 0,
    };
    let record = ControlRecord {
        log: chunk.log,
        sequence: 0,
        entry,
        head: Head::sign(operator, chunk, &[hash_leaf(entry)]),
        certificate: identity.certificate.clone(),
    };
    encode(&(RECORD_PREFIX, record))
}

/// Returns the signed record that `log` holds.
pub(super) fn export_record(logs: &mut LogStore, log: LogId) -> Option<Vec<u8>> {
    let id = ChunkId { log, index: 0 };
    let piece = logs.read_chunk(id, |chunk| chunk.build_piece(id, 0));
    let record = ControlRecord {
        log,
        sequence: 0,
        entry: piece.entries.iter().next()?,
        head: piece.head?,
        certificate: logs.get_origin(log)?.certificate.clone(),
    };
    Some(encode(&(RECORD_PREFIX, record)))
}

/// Returns the piece in `record` and its entry. Does not verify the signature.
pub(crate) fn decode_record(record: &[u8]) -> Result<(Piece, ControlEntry), ControlError> {
    let piece = decode_piece(record).ok_or(ControlError::Malformed)?;
    let entry = piece.entries.iter().next().and_then(ControlEntry::decode);
    Ok((piece, entry.ok_or(ControlError::Malformed)?))
}

/// Returns the piece in `record`, even if its command is unknown.
pub(super) fn decode_piece(record: &[u8]) -> Option<Piece> {
    let record = (record.strip_prefix(&RECORD_PREFIX))
        .and_then(decode::<ControlRecord>)
        .filter(|record| record.log.stream == Stream::Control && record.sequence == 0)?;
    Some(Piece {
        chunk: ChunkId {
            log: record.log,
            index: 0,
        },
        offset: 0,
        entries: Entries::from_iter([record.entry]),
        head: Some(record.head),
        certificate: Some(record.certificate),
    })
}
