//! The fleet's revocations as a file, and the pack in an exported proof, with which a proof can be checked offline.

use std::collections::BTreeSet;

use hmesh_correlate::RuleSet;
use hmesh_identity::{Identity, PublicKey, TrustRoot};
use hmesh_verdict::alert::Timestamp;
use hmesh_verdict::take_pack;
use hmesh_verdict::trust::{Trust, may_write_log};
use serde_bytes::{ByteBuf, Bytes};

use super::precedence::select_revocations;
use super::record::{decode_record, export_record};
use super::revocation::{is_signed_under, update_revocations, voids_history};
use super::{Control, ControlCommand, ControlError, HeldRecord, Records};
use crate::context::Context;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::{LogId, Position, compute_root, hash_leaf};

const EXPORT_VERSION: u8 = 1;

impl Control {
    /// Returns the signed records that decide what is revoked.
    pub fn export_revocations(&self, context: &mut Context) -> Vec<u8> {
        let records: Vec<ByteBuf> = (self.records.iter())
            .filter(|(_, record)| {
                record.command.is_revocation()
                    || matches!(record.command, ControlCommand::Retain { .. })
            })
            .filter_map(|(log, _)| export_record(&mut context.logs, *log).map(ByteBuf::from))
            .collect();
        encode_versioned(EXPORT_VERSION, &records)
    }

    /// Returns the keys of the revocations that keep no node's history, or `None` before the first
    /// comparison of the records with a peer's.
    pub fn list_voided_keys(&self) -> Option<BTreeSet<PublicKey>> {
        self.has_compared_records.then(|| {
            (select_revocations(&self.records).iter())
                .filter(|revocation| revocation.origins.is_empty())
                .map(|revocation| revocation.key)
                .collect()
        })
    }

    /// Whether a revocation in force voids the history of `identity`.
    pub fn is_history_void(&self, context: &Context, identity: &Identity) -> bool {
        select_revocations(&self.records).iter().any(|revocation| {
            is_signed_under(identity, revocation.key)
                && voids_history(context, &self.records[&revocation.log])
        })
    }
}

/// Returns the trust of `root` under the result of [`crate::Mesh::export_revocations`].
pub fn import_revocations(root: &TrustRoot, export: &[u8]) -> Result<Trust, ControlError> {
    let mut trust = Trust::new(root.clone());
    let records = import_records(&mut trust, export)?;
    update_revocations(&records, &mut trust);
    Ok(trust)
}

impl ControlCommand {
    /// Returns the ends of the logs of the revocations in `export` that `signer` issued and that are in
    /// force. A revocation of `signer` must retain them, or their keys become valid again.
    pub fn list_signed_revocations(
        root: &TrustRoot,
        export: &[u8],
        signer: PublicKey,
    ) -> Result<Vec<Position>, ControlError> {
        let records = import_records(&mut Trust::new(root.clone()), export)?;
        let logs = (select_revocations(&records).into_iter())
            .map(|revocation| revocation.log)
            .filter(|log| records[log].signer.public_key == signer);
        Ok(logs.map(|log| Position { log, sequence: 1 }).collect())
    }
}

/// The rule pack in an exported proof.
pub struct SignedPack {
    /// Its rules.
    pub rules: RuleSet,
    /// The name of the operator who signed it.
    pub operator: String,
    /// When that was.
    pub issued_at: Timestamp,
}

/// Returns the pack in the exported `proof`, unless it has none or a revocation has undone it.
pub fn import_pack(
    trust: &mut Trust,
    mut proof: &[u8],
) -> Result<Option<SignedPack>, ControlError> {
    let Some(record) = take_pack(&mut proof).map_err(|_| ControlError::Malformed)? else {
        return Ok(None);
    };
    let (log, record) = import_record(trust, &record)?;
    let ControlCommand::PublishRules(sources) = record.command else {
        return Err(ControlError::Malformed);
    };
    if trust.is_revoked_at(&record.signer, Position { log, sequence: 0 }) {
        return Ok(None);
    }
    Ok(Some(SignedPack {
        rules: RuleSet::compile_published(&sources)
            .map_err(|error| ControlError::InvalidRules(error.to_string()))?,
        operator: record.signer.name.clone(),
        issued_at: Timestamp(record.issued_at_ms),
    }))
}

fn import_records(trust: &mut Trust, export: &[u8]) -> Result<Records, ControlError> {
    let exported: Vec<&Bytes> =
        decode_versioned(EXPORT_VERSION, export).ok_or(ControlError::Malformed)?;
    (exported.into_iter())
        .map(|record| import_record(trust, record))
        .collect()
}

/// Decodes `record`, and checks its signature and the role of its signer.
fn import_record(trust: &mut Trust, record: &[u8]) -> Result<(LogId, HeldRecord), ControlError> {
    let (piece, entry) = decode_record(record)?;
    let root_hash = compute_root(&Vec::from_iter(piece.entries.iter().map(hash_leaf)));
    let signer = (piece.certificate.as_ref())
        .and_then(|certificate| trust.verify_certificate(certificate))
        .filter(|signer| may_write_log(signer, piece.chunk.log))
        .filter(|signer| entry.command.may_be_signed_by(signer.role))
        .filter(|signer| {
            piece.head.is_some_and(|head| {
                head.to_signed_message(signer.public_key, piece.chunk, root_hash)
                    .verify()
            })
        })
        .ok_or(ControlError::Unauthorized)?;
    let record = HeldRecord {
        signer,
        issued_at_ms: entry.issued_at_ms,
        command: entry.command,
        header: Default::default(),
        block: None,
        byte_count: record.len(),
    };
    Ok((piece.chunk.log, record))
}
