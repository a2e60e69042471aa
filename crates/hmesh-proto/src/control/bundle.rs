//! The control records that a peer lacks, compressed against a rule pack that it has. A changed line
//! of a large pack costs little more than that line.

use std::cmp::Reverse;

use hmesh_api::MAX_MESSAGE_BYTES;
use serde_bytes::ByteBuf;
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound, get_frame_content_size};

use super::record::{decode_piece, export_record};
use super::{ControlCommand, HeldRecord, MAX_URGENT_BYTES, Records, is_replicated};
use crate::context::Context;
use crate::encoding::{compute_hash, decode, encode};
use crate::log::{Coverage, FLEET_SCOPE, LogId, MAX_CONTROL_BYTES, Piece, Position};
use crate::wire::BundleId;

/// The window holds the largest base and the largest bundle.
const WINDOW_LOG: u32 = (2 * MAX_MESSAGE_BYTES).ilog2();

/// A zstd frame that holds a list of signed records.
pub struct Bundle {
    pub id: BundleId,
    pub bytes: Vec<u8>,
}

/// The records of a bundle, in order, and the pack against which they are compressed.
#[derive(PartialEq)]
pub struct BundleContents {
    logs: Vec<LogId>,
    base: Option<LogId>,
    /// Whether it has a record that is not urgent, or urgent ones that together are large.
    pub has_bulk_record: bool,
}

fn read_base(context: &mut Context, base: Option<LogId>) -> Vec<u8> {
    base.and_then(|log| context.logs.read_entry(Position { log, sequence: 0 }))
        .unwrap_or_default()
}

impl BundleContents {
    /// Selects what is outside `held`, without the voided records that a peer would refuse. Urgent records
    /// do not share a bundle with large ones. Revocations go first, so that they precede their keys'
    /// records. Packs go last and newest first, so that no superseded pack is ever applied.
    pub fn new(context: &Context, records: &Records, held: &Coverage, omits_packs: bool) -> Self {
        let get_pack_time = |log: &LogId| {
            (records.get(log))
                .filter(|record| matches!(record.command, ControlCommand::PublishRules(_)))
                .map(|record| record.issued_at_ms)
        };
        let (common, mut logs): (Vec<_>, Vec<_>) = (context.logs.held.iter_site(FLEET_SCOPE))
            .map(|(log, _)| log)
            .partition(|&log| held.contains(Position { log, sequence: 0 }));
        logs.retain(|log| {
            // A standby's gateway fetches the renewals too, which are as large as a pack.
            let is_omitted = omits_packs
                && matches!(
                    records.get(log).map(|record| &record.command),
                    Some(ControlCommand::Renew(_) | ControlCommand::PublishRules(_))
                );
            !is_omitted && is_replicated(context, records, *log)
        });
        let is_urgent = |log: &LogId| records.get(log).is_some_and(HeldRecord::is_urgent);
        let is_large = |log: &LogId| records.get(log).is_some_and(HeldRecord::is_large);
        if logs.iter().any(is_urgent) && logs.iter().any(is_large) {
            logs.retain(is_urgent);
        }
        logs.sort_by_key(|&log| {
            let record = records.get(&log);
            (
                get_pack_time(&log).map(Reverse),
                !record.is_some_and(|record| record.command.is_revocation()),
                (context.logs).is_invalid_or_revoked(Position { log, sequence: 0 }),
                record.map(|record| record.byte_count),
            )
        });
        let base = (common.into_iter())
            .filter(|_| logs.iter().any(|log| get_pack_time(log).is_some()))
            .filter_map(|log| Some((get_pack_time(&log)?, log)))
            .max()
            .map(|(_, log)| log);
        let held_records = logs.iter().filter_map(|log| records.get(log));
        let byte_count: usize = held_records.map(|record| record.byte_count).sum();
        BundleContents {
            has_bulk_record: byte_count > MAX_URGENT_BYTES || !logs.iter().all(is_urgent),
            logs,
            base,
        }
    }

    /// Compresses the first record, and as many more as fit [`MAX_CONTROL_BYTES`].
    pub fn build_bundle(&self, context: &mut Context) -> Bundle {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for record in (self.logs.iter()).filter_map(|log| export_record(&mut context.logs, *log)) {
            byte_count += record.len();
            if byte_count > MAX_CONTROL_BYTES && !records.is_empty() {
                break;
            }
            records.push(ByteBuf::from(record));
        }
        let (content, base) = (encode(&records), read_base(context, self.base));
        let mut bytes = Vec::with_capacity(compress_bound(content.len()));
        let mut compressor = CCtx::create();
        (compressor.set_parameter(CParameter::WindowLog(WINDOW_LOG)))
            .and(compressor.set_parameter(CParameter::EnableLongDistanceMatching(true)))
            .and(compressor.ref_prefix(&base))
            .and(compressor.compress2(&mut bytes, &content))
            .expect("the parameters are in range, and the buffer holds the bound");
        let id = BundleId {
            hash: compute_hash(&serde_bytes::Bytes::new(&bytes)),
            byte_count: bytes.len(),
            base: self.base,
        };
        Bundle { id, bytes }
    }
}

impl Bundle {
    /// Returns the records as pieces, whose signatures are yet to be verified.
    pub fn decode_pieces(&self, context: &mut Context) -> Option<Vec<Piece>> {
        let base = read_base(context, self.id.base);
        let content_bytes = get_frame_content_size(&self.bytes).ok()??;
        let mut content = Vec::with_capacity(content_bytes.min(MAX_MESSAGE_BYTES as u64) as usize);
        let mut decompressor = DCtx::create();
        decompressor.ref_prefix(&base).ok()?;
        decompressor.decompress(&mut content, &self.bytes).ok()?;
        let records: Vec<&serde_bytes::Bytes> = decode(&content)?;
        records
            .into_iter()
            .map(|record| decode_piece(record))
            .collect()
    }
}
