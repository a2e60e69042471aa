//! An exported proof may start with the signed rule pack that has its rule, so that it stays verifiable
//! after that rule has changed.

use hmesh_log::MAX_CONTROL_BYTES;
use hmesh_log::encoding::{encode, take_value};
use serde_bytes::Bytes;

use super::VerdictError;

/// The largest entry, with room for its head and certificate.
const MAX_RECORD_BYTES: usize = MAX_CONTROL_BYTES + (64 << 10);
/// The first byte of such a proof. No verdict has this version.
const PACK_MARKER: u8 = 0;

/// Returns `proof` with the control record of a pack.
pub fn attach_pack(proof: &[u8], record: &[u8]) -> Vec<u8> {
    let compressed = zstd::bulk::compress(record, 0).expect("compression into a Vec succeeds");
    [&encode(&(PACK_MARKER, Bytes::new(&compressed))), proof].concat()
}

/// Reverses [`attach_pack`]: removes the record from the start of `proof`, if it has one.
pub fn take_pack(proof: &mut &[u8]) -> Result<Option<Vec<u8>>, VerdictError> {
    if proof.first() != Some(&PACK_MARKER) {
        return Ok(None);
    }
    let (_, compressed): (u8, &[u8]) = take_value(proof).ok_or(VerdictError::Malformed)?;
    let record = zstd::bulk::decompress(compressed, MAX_RECORD_BYTES);
    record.map(Some).map_err(|_| VerdictError::Malformed)
}
