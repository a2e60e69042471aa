//! Keyed BLAKE3 of many 64-byte inputs, one in each SIMD lane.
//!
//! `blake3::platform` is exempt from semantic versioning, so Cargo.toml pins the crate's version.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use smallvec::SmallVec;

use super::CHUNK_ENTRIES;
use super::merkle::Hash;

/// The input of one BLAKE3 compression.
pub type Block = [u8; 64];

// The domain flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Writes `blake3::keyed_hash(key, block)` for each of `blocks` to the start of `hashes`.
pub fn hash_blocks(key: &[u8; 32], blocks: &[Block], hashes: &mut [Hash]) {
    let inputs: SmallVec<[&Block; CHUNK_ENTRIES as usize]> = blocks.iter().collect();
    Platform::detect().hash_many(
        &inputs,
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes[..blocks.len()].as_flattened_mut(),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_lane_equals_the_keyed_hash() {
        let key = [7; 32];
        let blocks: Vec<Block> = (0..70).map(|byte| [byte; _]).collect();
        let expected: Vec<Hash> = blocks
            .iter()
            .map(|block| blake3::keyed_hash(&key, block).into())
            .collect();
        for block_count in 0..=blocks.len() {
            let mut hashes = vec![Hash::default(); block_count];
            hash_blocks(&key, &blocks[..block_count], &mut hashes);
            assert_eq!(hashes, expected[..block_count]);
        }
    }
}
