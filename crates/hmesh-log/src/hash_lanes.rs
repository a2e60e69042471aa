//! BLAKE3 of many short inputs, eight at a time in SIMD lanes.
//!
//! The `blake3` crate vectorizes only within one input of several KiB, and a Merkle tree consists of
//! inputs of one or two blocks. The results equal the crate's (journal/design/cost-of-a-holder.md).

use std::array::from_fn;

use blake3::BLOCK_LEN;

use crate::merkle::Hash;

const LANE_COUNT: usize = 8;
/// With fewer inputs, hashing them one by one is faster.
const MIN_INPUT_COUNT: usize = 3;
/// All lanes take as long as the longest input. It must not exceed [`blake3::CHUNK_LEN`].
const MAX_INPUT_BYTES: usize = 8 * BLOCK_LEN;

// The constants of the BLAKE3 specification.
const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// The same word of each input.
type Lanes = [u32; LANE_COUNT];

/// Appends the hash of each of `inputs` to `hashes`: `blake3::keyed_hash` with a `key`, and
/// otherwise `blake3::hash`.
pub fn hash_inputs(key: Option<&[u8; 32]>, inputs: &[&[u8]], hashes: &mut impl Extend<Hash>) {
    for group in inputs.chunks(LANE_COUNT) {
        if group.len() >= MIN_INPUT_COUNT
            && group.iter().all(|input| input.len() <= MAX_INPUT_BYTES)
        {
            hashes.extend(dispatch_group(key, group).into_iter().take(group.len()));
        } else {
            hashes.extend(group.iter().map(|input| match key {
                Some(key) => Hash::from(blake3::keyed_hash(key, input)),
                None => blake3::hash(input).into(),
            }));
        }
    }
}

fn dispatch_group(key: Option<&[u8; 32]>, group: &[&[u8]]) -> [Hash; LANE_COUNT] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn hash_group_avx2(key: Option<&[u8; 32]>, group: &[&[u8]]) -> [Hash; LANE_COUNT] {
            hash_group(key, group)
        }
        // SAFETY: the processor has AVX2.
        return unsafe { hash_group_avx2(key, group) };
    }
    hash_group(key, group)
}

#[inline(always)]
fn hash_group(key: Option<&[u8; 32]>, group: &[&[u8]]) -> [Hash; LANE_COUNT] {
    let (key_words, key_flag) = match key {
        Some(key) => (
            from_fn(|index| u32::from_le_bytes(key.as_chunks().0[index])),
            KEYED_HASH,
        ),
        None => (IV, 0),
    };
    let mut chaining_values = key_words.map(|word| [word; LANE_COUNT]);
    let mut hashes = [Hash::default(); LANE_COUNT];
    let longest_bytes = group.iter().map(|input| input.len()).max().unwrap_or(0);
    for start in (0..longest_bytes.max(1)).step_by(BLOCK_LEN) {
        let mut blocks = [[0; BLOCK_LEN]; LANE_COUNT];
        let (mut lengths, mut flags) = (Lanes::default(), Lanes::default());
        for (lane, input) in group.iter().enumerate().take(LANE_COUNT) {
            if start > 0 && start >= input.len() {
                continue;
            }
            let remainder = &input[start..];
            match remainder.first_chunk() {
                Some(block) => blocks[lane] = *block,
                None => blocks[lane][..remainder.len()].copy_from_slice(remainder),
            }
            lengths[lane] = remainder.len().min(BLOCK_LEN) as u32;
            flags[lane] = key_flag
                | (u32::from(start == 0) * CHUNK_START)
                | (u32::from(remainder.len() <= BLOCK_LEN) * (CHUNK_END | ROOT));
        }
        compress_blocks(&mut chaining_values, &blocks, &lengths, &flags);
        for (lane, hash) in hashes.iter_mut().enumerate() {
            if flags[lane] & ROOT != 0 {
                for (bytes, words) in hash.as_chunks_mut().0.iter_mut().zip(&chaining_values) {
                    *bytes = words[lane].to_le_bytes();
                }
            }
        }
    }
    hashes
}

/// The compression function with a counter of 0. The compiler vectorizes the loop over the lanes.
#[inline(always)]
fn compress_blocks(
    chaining_values: &mut [Lanes; 8],
    blocks: &[[u8; BLOCK_LEN]; LANE_COUNT],
    lengths: &Lanes,
    flags: &Lanes,
) {
    for lane in 0..LANE_COUNT {
        let mut state: [u32; 16] = from_fn(|index| match index {
            0..8 => chaining_values[index][lane],
            8..12 => IV[index - 8],
            14 => lengths[lane],
            15 => flags[lane],
            _ => 0,
        });
        let mut words = from_fn(|index| u32::from_le_bytes(blocks[lane].as_chunks().0[index]));
        // A loop over the seven rounds would be the innermost one, which prevents that.
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        run_round(&mut state, &mut words);
        for (index, values) in chaining_values.iter_mut().enumerate() {
            values[lane] = state[index] ^ state[index + 8];
        }
    }
}

/// Mixes the columns and the diagonals of `state`, and permutes `words` for the next round.
#[inline(always)]
fn run_round(state: &mut [u32; 16], words: &mut [u32; 16]) {
    mix_words(state, [0, 4, 8, 12], words[0], words[1]);
    mix_words(state, [1, 5, 9, 13], words[2], words[3]);
    mix_words(state, [2, 6, 10, 14], words[4], words[5]);
    mix_words(state, [3, 7, 11, 15], words[6], words[7]);
    mix_words(state, [0, 5, 10, 15], words[8], words[9]);
    mix_words(state, [1, 6, 11, 12], words[10], words[11]);
    mix_words(state, [2, 7, 8, 13], words[12], words[13]);
    mix_words(state, [3, 4, 9, 14], words[14], words[15]);
    *words = from_fn(|index| words[PERMUTATION[index]]);
}

/// The specification's function G.
#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    for (word, rotations) in [(first, [16, 12]), (second, [8, 7])] {
        state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
        state[d] = (state[d] ^ state[a]).rotate_right(rotations[0]);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(rotations[1]);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_length_in_every_lane_has_the_hash_of_the_blake3_crate() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(5);
        let bytes: Vec<u8> = (&mut random).random_iter().take(2048).collect();
        for length in 0..=MAX_INPUT_BYTES + 1 {
            let mut inputs: Vec<&[u8]> = (0..random.random_range(1..20))
                .map(|start| &bytes[start..][..random.random_range(0..200)])
                .collect();
            let index = random.random_range(0..inputs.len());
            inputs[index] = &bytes[100..][..length];
            for key in [None, Some(&random.random())] {
                let hash_singly = |input: &&[u8]| match key {
                    Some(key) => Hash::from(blake3::keyed_hash(key, input)),
                    None => blake3::hash(input).into(),
                };
                let expected: Vec<Hash> = inputs.iter().map(hash_singly).collect();
                let mut hashes = Vec::new();
                hash_inputs(key, &inputs, &mut hashes);
                assert_eq!(hashes, expected, "length {length}");
                let count = inputs.len().min(LANE_COUNT);
                assert_eq!(
                    hash_group(key, &inputs[..count])[..count],
                    expected[..count]
                );
            }
        }
    }
}
