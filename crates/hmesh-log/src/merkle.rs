//! The Merkle tree of a chunk, and its signed head.
//!
//! The tree has the shape of RFC 6962: the left subtree holds the largest power of two of leaves
//! below the total. One proof covers any subset of a chunk's entries, given as a bit mask.

use std::ops::Range;

use hmesh_identity::{Credentials, PublicKey, Signature, SignedMessage};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::encoding::encode;
use crate::hash_lanes::hash_inputs;
use crate::{CHUNK_ENTRIES, ChunkId};

/// A BLAKE3 hash.
pub type Hash = [u8; 32];
/// The leaf hashes of one chunk.
pub type Leaves = ChunkItems<Hash>;
/// One item for each entry of a chunk.
type ChunkItems<T> = SmallVec<[T; CHUNK_ENTRIES as usize]>;
type Block = [u8; blake3::BLOCK_LEN];

const LEAF_KEY: &[u8; 32] = b"hmesh merkle leaf, version 1    ";
const BRANCH_KEY: &[u8; 32] = b"hmesh merkle branch, version 1  ";

/// The origin's signature over the first `entry_count` entries of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The number of signed entries.
    pub entry_count: u8,
    /// The signature over the chunk's id, `entry_count` and the Merkle root.
    pub signature: Signature,
}

impl Head {
    /// Signs the `leaves` of `chunk`.
    pub fn sign(credentials: &Credentials, chunk: ChunkId, leaves: &[Hash]) -> Head {
        let entry_count = leaves.len() as u8;
        let signature = credentials.sign(&encode_head(chunk, entry_count, compute_root(leaves)));
        Head {
            entry_count,
            signature,
        }
    }

    /// Returns the signature to check if this is the head of `chunk` with `root`.
    pub fn to_signed_message(self, key: PublicKey, chunk: ChunkId, root: Hash) -> SignedMessage {
        SignedMessage {
            key,
            message: encode_head(chunk, self.entry_count, root),
            signature: self.signature,
        }
    }
}

fn encode_head(chunk: ChunkId, entry_count: u8, root: Hash) -> Vec<u8> {
    encode(&("hmesh head 1", chunk, entry_count, root))
}

/// Returns the result of [`hash_leaf`] for each of `entries`.
pub fn hash_leaves<'a>(entries: impl IntoIterator<Item = &'a [u8]>) -> Leaves {
    let entries = ChunkItems::from_iter(entries);
    let long_entries = (entries.iter().copied()).filter(|entry| entry.len() >= size_of::<Block>());
    let mut long_hashes = Leaves::new();
    hash_inputs(None, &ChunkItems::from_iter(long_entries), &mut long_hashes);
    let mut long_hashes = long_hashes.iter().copied();
    let mut blocks = ChunkItems::from_elem([0; _], entries.len());
    for (entry, block) in entries.iter().zip(&mut blocks) {
        encode_leaf(entry, || long_hashes.next().unwrap_or_default(), block);
    }
    hash_blocks(LEAF_KEY, &blocks)
}

/// Returns the hash of one block with the length and bytes of `entry`; if they do not fit, with
/// 255 and the entry's hash.
pub fn hash_leaf(entry: &[u8]) -> Hash {
    let mut block = [0; _];
    encode_leaf(entry, || blake3::hash(entry).into(), &mut block);
    blake3::keyed_hash(LEAF_KEY, &block).into()
}

/// Writes the input of [`hash_leaf`] to the zeroed `block`.
#[inline]
fn encode_leaf(entry: &[u8], hash_entry: impl FnOnce() -> Hash, block: &mut Block) {
    let [length, content @ ..] = block;
    if let Some(content) = content.get_mut(..entry.len()) {
        *length = entry.len() as u8;
        content.copy_from_slice(entry);
    } else {
        *length = u8::MAX;
        content[..size_of::<Hash>()].copy_from_slice(&hash_entry());
    }
}

fn hash_blocks(key: &[u8; 32], blocks: &[Block]) -> ChunkItems<Hash> {
    let inputs = ChunkItems::from_iter(blocks.iter().map(Block::as_slice));
    let mut hashes = ChunkItems::new();
    hash_inputs(Some(key), &inputs, &mut hashes);
    hashes
}

fn hash_branch(left: Hash, right: Hash) -> Hash {
    blake3::keyed_hash(BRANCH_KEY, [left, right].as_flattened()).into()
}

fn split_range(range: Range<usize>) -> [Range<usize>; 2] {
    let middle = range.start + range.len().next_power_of_two() / 2;
    [range.start..middle, middle..range.end]
}

fn is_any_selected(selection: u64, range: &Range<usize>) -> bool {
    range.clone().any(|index| selection >> index & 1 == 1)
}

/// All hashes of one chunk's tree, from which its root and any path are read without further hashing.
pub struct Tree {
    /// The leaves, and then each level above them.
    hashes: SmallVec<[Hash; 2 * CHUNK_ENTRIES as usize]>,
    leaf_count: usize,
}

impl Tree {
    /// Hashes the levels above `leaves`.
    pub fn new(leaves: &[Hash]) -> Self {
        let (mut hashes, mut start) = (SmallVec::from_slice(leaves), 0);
        // Pairing each level, and carrying an odd hash upward, yields the shape of `split_range`.
        while let level @ [_, _, ..] = &hashes[start..] {
            let mut parents = hash_blocks(BRANCH_KEY, level.as_flattened().as_chunks().0);
            parents.extend_from_slice(level.as_chunks::<2>().1);
            start = hashes.len();
            hashes.extend_from_slice(&parents);
        }
        let leaf_count = leaves.len();
        Tree { hashes, leaf_count }
    }

    /// Returns the root, which is all zeros if there are no leaves.
    pub fn get_root(&self) -> Hash {
        self.hashes.last().copied().unwrap_or_default()
    }

    /// Returns the roots of the largest subtrees that hold no selected leaf, left to right.
    pub fn build_path(&self, selection: u64) -> Vec<Hash> {
        let mut path = Vec::with_capacity(CHUNK_ENTRIES.ilog2() as usize);
        self.collect_path(0..self.leaf_count, selection, &mut path);
        path
    }

    fn collect_path(&self, range: Range<usize>, selection: u64, path: &mut Vec<Hash>) {
        if !is_any_selected(selection, &range) {
            let height = range.len().next_power_of_two().ilog2();
            let level_lengths = (0..height).map(|level| self.leaf_count.div_ceil(1 << level));
            path.push(self.hashes[level_lengths.sum::<usize>() + (range.start >> height)]);
        } else if range.len() > 1 {
            for half in split_range(range) {
                self.collect_path(half, selection, path);
            }
        }
    }
}

/// Returns the root over the `leaves` of one chunk.
pub fn compute_root(leaves: &[Hash]) -> Hash {
    Tree::new(leaves).get_root()
}

/// Recomputes the root of `range` from the selected leaves and the result of [`Tree::build_path`].
pub fn rebuild_root(
    range: Range<usize>,
    selection: u64,
    selected_leaves: &mut impl Iterator<Item = Hash>,
    path: &mut impl Iterator<Item = Hash>,
) -> Option<Hash> {
    if !is_any_selected(selection, &range) {
        path.next()
    } else if range.len() == 1 {
        selected_leaves.next()
    } else {
        let [left, right] =
            split_range(range).map(|half| rebuild_root(half, selection, selected_leaves, path));
        Some(hash_branch(left?, right?))
    }
}

/// Appends what [`Tree::build_path`] gives for the first selected leaf alone. The other arguments are
/// those of [`rebuild_root`].
pub fn collect_first_leaf_path(
    range: Range<usize>,
    selection: u64,
    selected_leaves: &mut impl Iterator<Item = Hash>,
    path: &mut impl Iterator<Item = Hash>,
    first_leaf_path: &mut Vec<Hash>,
) {
    if !range.contains(&(selection.trailing_zeros() as usize)) {
        first_leaf_path.extend(rebuild_root(range, selection, selected_leaves, path));
    } else if range.len() == 1 {
        selected_leaves.next();
    } else {
        for half in split_range(range) {
            collect_first_leaf_path(half, selection, selected_leaves, path, first_leaf_path);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn padding_and_hashing_of_entries_cause_no_collision() {
        let zeros = [0; 300];
        let long_hash = blake3::hash(&zeros);
        let entries = (0..=zeros.len()).map(|length| &zeros[..length]);
        let entries = entries.chain([&long_hash.as_bytes()[..]]);
        let leaves = hash_leaves(entries.clone());
        assert_eq!(leaves, Leaves::from_iter(entries.map(hash_leaf)));
        assert_eq!(
            std::collections::BTreeSet::from_iter(&leaves).len(),
            leaves.len()
        );
    }

    #[test]
    fn a_path_rebuilds_the_root_only_from_the_true_leaves() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        for leaf_count in 1..=64usize {
            let leaves: Vec<Hash> = (0..leaf_count)
                .map(|index| hash_leaf(&[index as u8]))
                .collect();
            let selection = random.random::<u64>() & random.random::<u64>() | 1 << (leaf_count / 2);
            let tree = Tree::new(&leaves);
            let path = tree.build_path(selection);
            let mut selected: Vec<Hash> = (0..leaf_count)
                .filter(|index| selection >> index & 1 == 1)
                .map(|index| leaves[index])
                .collect();
            let rebuild = |selected: &[Hash]| {
                rebuild_root(
                    0..leaf_count,
                    selection,
                    &mut selected.iter().copied(),
                    &mut path.iter().copied(),
                )
            };
            assert_eq!(rebuild(&selected), Some(compute_root(&leaves)));
            let mut first_leaf_path = Vec::new();
            let expected_path = tree.build_path(1 << selection.trailing_zeros());
            collect_first_leaf_path(
                0..leaf_count,
                selection,
                &mut selected.iter().copied(),
                &mut path.iter().copied(),
                &mut first_leaf_path,
            );
            assert_eq!(first_leaf_path, expected_path);
            selected[0] = hash_leaf(b"altered");
            assert_ne!(rebuild(&selected), Some(compute_root(&leaves)));
        }
    }
}
