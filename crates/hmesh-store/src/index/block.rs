//! A block: about 4 KiB of sorted postings.
//!
//! It starts with the number of its distinct payloads ([`super::codec`]), and those as byte strings.
//! Then it has one group for each entity: the entity and its postings, again as byte strings, so that a
//! reader can skip them. A posting is
//!
//! - the index of its payload, in one byte;
//! - a control byte, with a code for the length of the body and one for the time since the group's previous
//!   posting, or since the base time of the run;
//! - that time and that length, if their codes do not give them;
//! - the body.

use std::hash::BuildHasher;
use std::ops::Range;

use hmesh_correlate::{Extent, IndexPosition, Selection, hash_entity};
use hmesh_log::encoding::{put_bytes, put_varint, take_bytes, take_varint};
use rustc_hash::FxBuildHasher;

use super::codec::{PostingDecoder, ShapeExtents, ShapeMask, get_shape_mask, get_shape_number};

const BLOCK_BYTES: usize = 4096;
/// The usual content of a block of frequent entities.
pub(super) const POSTINGS_PER_BLOCK: usize = 320;
const MAX_PAYLOADS: usize = u8::MAX as usize;
const PAYLOAD_SLOT_COUNT: usize = 512;

const LENGTH_BITS: u32 = 3;
/// Smaller length codes stand for this length and the next ones.
const MIN_BODY_BYTES: usize = 6;
const EXPLICIT_LENGTH: u8 = (1 << LENGTH_BITS) - 1;
/// Smaller time codes are whole seconds.
const EXPLICIT_SECONDS: u8 = 30;
const EXPLICIT_MILLISECONDS: u8 = 31;
pub(super) const SECOND_MS: u64 = 1000;

/// An encoded posting. The derived order is that of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EncodedPosting<'a> {
    pub sort_key: SortKey,
    pub entity: &'a [u8],
    pub body: &'a [u8],
    pub payload: &'a [u8],
}

/// The position, and the fingerprint, which breaks almost all ties.
pub(super) type SortKey = (IndexPosition, u32);

#[inline]
pub(super) fn get_fingerprint(body: &[u8]) -> u32 {
    body.first_chunk().copied().map_or(0, u32::from_le_bytes)
}

/// Removes the first of `postings`, moves `time_ms` to it, and returns its payload's index and its body.
#[inline]
pub(super) fn take_posting<'a>(
    postings: &mut &'a [u8],
    time_ms: &mut i64,
) -> Option<(u8, &'a [u8])> {
    let (&[payload_index, control], mut rest) = postings.split_first_chunk()?;
    let delta_ms = match control >> LENGTH_BITS {
        EXPLICIT_MILLISECONDS => take_varint(&mut rest)?,
        EXPLICIT_SECONDS => take_varint(&mut rest)?.wrapping_mul(SECOND_MS),
        seconds => u64::from(seconds) * SECOND_MS,
    };
    let body = match control & EXPLICIT_LENGTH {
        EXPLICIT_LENGTH => take_bytes(&mut rest)?,
        code => rest.split_off(..MIN_BODY_BYTES + usize::from(code))?,
    };
    (*postings, *time_ms) = (rest, time_ms.wrapping_add_unsigned(delta_ms));
    Some((payload_index, body))
}

#[inline]
fn put_posting(payload_index: u8, delta_ms: u64, body: &[u8], output: &mut Vec<u8>) {
    let (time_code, explicit_time) = match (delta_ms / SECOND_MS, delta_ms % SECOND_MS) {
        (seconds, 0) if seconds < EXPLICIT_SECONDS.into() => (seconds as u8, None),
        (seconds, 0) => (EXPLICIT_SECONDS, Some(seconds)),
        _ => (EXPLICIT_MILLISECONDS, Some(delta_ms)),
    };
    let length_code = (body.len().wrapping_sub(MIN_BODY_BYTES)).min(EXPLICIT_LENGTH.into()) as u8;
    output.extend([payload_index, time_code << LENGTH_BITS | length_code]);
    if let Some(time) = explicit_time {
        put_varint(time, output);
    }
    match length_code {
        EXPLICIT_LENGTH => put_bytes(body, output),
        _ => output.extend_from_slice(body),
    }
}

/// Removes the payloads from the start of `block`, and returns them.
#[inline]
pub(super) fn take_payloads<'a, 'b>(
    block: &'b mut &'a [u8],
) -> impl Iterator<Item = &'a [u8]> + use<'a, 'b> {
    let count = block.split_off_first().map_or(0, |count| *count);
    (0..count).map_while(|_| take_bytes(block))
}

/// Removes the first of `groups`, and returns its entity and its postings.
#[inline]
pub(super) fn take_group<'a>(groups: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    Some((take_bytes(groups)?, take_bytes(groups)?))
}

/// Decodes the postings of `block` that are in `page`. Returns `None` if it is malformed.
pub(super) fn read_block(
    mut block: &[u8],
    base_ms: i64,
    page: &Selection,
    decoder: &mut PostingDecoder<'_>,
) -> Option<()> {
    // Each payload is decoded at its first use.
    let mut payloads = Vec::with_capacity((*block.first()?).into());
    payloads.extend(take_payloads(&mut block).map(|payload| (payload, None::<Range<usize>>)));
    decoder.clear_payloads();
    while !block.is_empty() {
        let (entity, mut postings) = take_group(&mut block)?;
        let (key_hash, mut time_ms) = (hash_entity(entity), base_ms);
        if key_hash > page.positions.end.key_hash {
            break;
        }
        while key_hash >= page.positions.start.key_hash && !postings.is_empty() {
            let (payload_index, body) = take_posting(&mut postings, &mut time_ms)?;
            let position = IndexPosition { key_hash, time_ms };
            if page.contains(position) {
                let (payload, terms) = payloads.get_mut(usize::from(payload_index))?;
                if terms.is_none() {
                    *terms = decoder.decode_payload(payload);
                }
                decoder.visit_posting(position, entity, body, terms.clone()?)?;
            } else if time_ms >= page.times.end {
                break;
            }
        }
    }
    Some(())
}

/// What a reader needs to know to skip a block, or a sequence of blocks.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct BlockSummary {
    pub first: IndexPosition,
    pub extent: Extent,
    pub shape_mask: ShapeMask,
}

struct Payload {
    /// Where [`BlockBuilder::payload_bytes`] has it.
    range: Range<usize>,
    extent: Extent,
}

pub(super) struct BlockBuilder {
    base_ms: i64,
    payloads: Vec<Payload>,
    payload_bytes: Vec<u8>,
    /// An open-addressing table of the indexes into `payloads`, plus 1.
    payload_slots: [u8; PAYLOAD_SLOT_COUNT],
    groups: Vec<u8>,
    first: IndexPosition,
    /// The entity, the last position and the postings of the open group.
    entity: Vec<u8>,
    last: IndexPosition,
    postings: Vec<u8>,
}

impl BlockBuilder {
    /// Creates a builder for postings that are no older than `base_ms`.
    pub fn new(base_ms: i64) -> Self {
        Self {
            base_ms,
            payloads: Vec::new(),
            payload_bytes: Vec::new(),
            payload_slots: [0; _],
            groups: Vec::new(),
            first: IndexPosition::default(),
            entity: Vec::new(),
            last: IndexPosition::default(),
            postings: Vec::new(),
        }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.payload_bytes.len() + self.groups.len() + self.postings.len() >= BLOCK_BYTES
            || self.payloads.len() == MAX_PAYLOADS
    }

    /// Appends `posting` to a block that is not full.
    #[inline]
    pub fn push_posting(&mut self, posting: &EncodedPosting<'_>) {
        let position = posting.sort_key.0;
        if self.payloads.is_empty() {
            self.first = position;
        }
        if self.postings.is_empty()
            || self.last.key_hash != position.key_hash
            || !self.entity.iter().eq(posting.entity)
        {
            self.close_group();
            posting.entity.clone_into(&mut self.entity);
            self.last.time_ms = self.base_ms;
        }
        let payload_index = self.intern_payload(posting.payload);
        (self.payloads[payload_index].extent).add_fact(position.time_ms);
        let delta_ms = position.time_ms.abs_diff(self.last.time_ms);
        put_posting(
            payload_index as u8,
            delta_ms,
            posting.body,
            &mut self.postings,
        );
        self.last = position;
    }

    #[inline]
    fn intern_payload(&mut self, payload: &[u8]) -> usize {
        let mut slot = FxBuildHasher.hash_one(payload) as usize % PAYLOAD_SLOT_COUNT;
        while let Some(index) = usize::from(self.payload_slots[slot]).checked_sub(1) {
            if self.payload_bytes[self.payloads[index].range.clone()] == *payload {
                return index;
            }
            slot = (slot + 1) % PAYLOAD_SLOT_COUNT;
        }
        put_bytes(payload, &mut self.payload_bytes);
        self.payloads.push(Payload {
            range: self.payload_bytes.len() - payload.len()..self.payload_bytes.len(),
            extent: Extent::default(),
        });
        self.payload_slots[slot] = self.payloads.len() as u8;
        self.payloads.len() - 1
    }

    #[inline]
    fn close_group(&mut self) {
        if !self.postings.is_empty() {
            put_bytes(&self.entity, &mut self.groups);
            put_bytes(&self.postings, &mut self.groups);
            self.postings.clear();
        }
    }

    /// Moves the block to the end of `output` unless it is empty, and adds its postings to `extents`.
    pub fn drain_into(
        &mut self,
        output: &mut Vec<u8>,
        extents: &mut ShapeExtents,
    ) -> Option<BlockSummary> {
        if self.payloads.is_empty() {
            return None;
        }
        self.close_group();
        output.push(self.payloads.len() as u8);
        let mut summary = BlockSummary {
            first: self.first,
            ..BlockSummary::default()
        };
        for Payload { range, extent } in self.payloads.drain(..) {
            let shape_number = get_shape_number(&self.payload_bytes[range]);
            extents.add_extent(shape_number, extent);
            summary.extent = summary.extent.merge(extent);
            summary.shape_mask |= get_shape_mask(shape_number);
        }
        output.append(&mut self.payload_bytes);
        output.append(&mut self.groups);
        self.payload_slots.fill(0);
        Some(summary)
    }
}
