//! Reads the postings of one run in order, for a merge.

use std::cmp::Ordering;
use std::io;
use std::ops::Range;

use hmesh_correlate::{IndexPosition, hash_entity};

use super::block::{
    EncodedPosting, SortKey, get_fingerprint, take_group, take_payloads, take_posting,
};
use super::build_corruption_error;
use super::run::IndexRun;
use crate::FileSystem;

/// All ranges and offsets refer to the loaded block of `run`.
#[derive(Default)]
pub(super) struct PostingCursor {
    pub run: IndexRun,
    next_block: usize,
    payloads: Vec<Range<usize>>,
    /// The key and the parts of the current posting.
    pub sort_key: SortKey,
    entity: Range<usize>,
    body: Range<usize>,
    payload: Range<usize>,
    group_end: usize,
}

#[inline]
fn locate_slice(block: &[u8], slice: &[u8]) -> Range<usize> {
    let start = slice.as_ptr().addr() - block.as_ptr().addr();
    start..start + slice.len()
}

impl PostingCursor {
    /// Returns a cursor at the first posting of `run`, which is not empty.
    pub fn open(file_system: &dyn FileSystem, run: &IndexRun) -> io::Result<Self> {
        let mut cursor = Self {
            run: run.clone_without_filter(),
            ..Self::default()
        };
        cursor.load_next_block(file_system)?;
        cursor.enter_group().ok_or_else(build_corruption_error)?;
        Ok(cursor)
    }

    #[inline]
    pub fn get_posting(&self) -> EncodedPosting<'_> {
        let block = self.run.get_block();
        EncodedPosting {
            sort_key: self.sort_key,
            entity: &block[self.entity.clone()],
            body: &block[self.body.clone()],
            payload: &block[self.payload.clone()],
        }
    }

    /// Compares the current postings of two unfinished cursors.
    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        let by_key = self.sort_key.cmp(&other.sort_key);
        by_key.then_with(|| self.get_posting().cmp(&other.get_posting()))
    }

    /// Moves to the next posting, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self, file_system: &dyn FileSystem) -> io::Result<bool> {
        let result = if self.body.end < self.group_end {
            self.read_posting(self.body.end)
        } else {
            if self.group_end == self.run.get_block().len() {
                if self.next_block == self.run.block_count {
                    return Ok(false);
                }
                self.load_next_block(file_system)?;
            }
            self.enter_group()
        };
        result.map(|()| true).ok_or_else(build_corruption_error)
    }

    fn load_next_block(&mut self, file_system: &dyn FileSystem) -> io::Result<()> {
        self.run.load_block(file_system, self.next_block)?;
        self.next_block += 1;
        let (block, mut groups) = (self.run.get_block(), self.run.get_block());
        self.payloads.clear();
        (self.payloads)
            .extend(take_payloads(&mut groups).map(|payload| locate_slice(block, payload)));
        self.group_end = block.len() - groups.len();
        Ok(())
    }

    /// Moves to the first posting of the group at `group_end`.
    #[inline]
    fn enter_group(&mut self) -> Option<()> {
        let block = self.run.get_block();
        let (entity, postings) = take_group(&mut &block[self.group_end..])?;
        self.sort_key.0 = IndexPosition {
            key_hash: hash_entity(entity),
            time_ms: self.run.base_ms,
        };
        let postings = locate_slice(block, postings);
        (self.entity, self.group_end) = (locate_slice(block, entity), postings.end);
        self.read_posting(postings.start)
    }

    #[inline]
    fn read_posting(&mut self, offset: usize) -> Option<()> {
        let block = self.run.get_block();
        let (payload_index, body) = take_posting(
            &mut &block[offset..self.group_end],
            &mut self.sort_key.0.time_ms,
        )?;
        self.sort_key.1 = get_fingerprint(body);
        self.body = locate_slice(block, body);
        self.payload = self.payloads.get(usize::from(payload_index))?.clone();
        Some(())
    }
}
