//! An exported proof is a verdict, then further entries of its key if it needs any, and then the verdicts
//! that it follows, if any. It may start with the signed rule pack that has its rule, so that it stays
//! verifiable after that rule has changed.

use hmesh_log::MAX_CONTROL_BYTES;
use hmesh_log::encoding::{decode, encode, encode_into, take_value};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use super::VerdictError;
use crate::proof::Proof;

/// The largest entry, with room for its head and certificate.
const MAX_RECORD_BYTES: usize = MAX_CONTROL_BYTES + (64 << 10);
/// The first byte of such a proof. No verdict has this version.
const PACK_MARKER: u8 = 0;

/// A verdict, and the further entries of its key.
#[derive(Serialize, Deserialize)]
pub struct ProofPart {
    /// The signed verdict.
    pub verdict: ByteBuf,
    /// The rest of a sample, and the originals of followed events that the verdict lacks.
    pub pages: Proof,
}

/// Returns the exported proof of `verdict`. Each of `followed` must come after those that it follows.
pub fn build_export(mut verdict: Vec<u8>, pages: &Proof, followed: &[ProofPart]) -> Vec<u8> {
    if !pages.chunks.is_empty() || !followed.is_empty() {
        encode_into(pages, &mut verdict);
    }
    if !followed.is_empty() {
        encode_into(&followed, &mut verdict);
    }
    verdict
}

/// Decodes what [`build_export`] has appended to a verdict.
pub(crate) fn decode_appendix(mut bytes: &[u8]) -> Option<(Proof, Vec<ProofPart>)> {
    if bytes.is_empty() {
        return Some(Default::default());
    }
    let pages = take_value(&mut bytes)?;
    match bytes.is_empty() {
        true => Some((pages, Vec::new())),
        false => Some((pages, decode(bytes)?)),
    }
}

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
