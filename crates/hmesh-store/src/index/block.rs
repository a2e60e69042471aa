//! A block: about 4 KiB of sorted facts of one rule.
//!
//! It is a sequence of groups, one for each key: the entity, the first time as an offset from the
//! block's, the time span, and the facts as one byte string, so that a reader can skip them. A fact
//! is its distance from the previous time, and its body. All of this is postcard.

use hmesh_correlate::{IndexPosition, IndexedRule, hash_entity};
use hmesh_log::encoding::{
    put_bytes, put_signed_varint, put_varint, take_bytes, take_signed_varint, take_varint,
};

const BLOCK_BYTES: usize = 4096;
/// The usual content of a block of frequent keys.
pub(super) const FACTS_PER_BLOCK: usize = 320;

pub(super) type SortKey = (IndexedRule, IndexPosition);

/// An encoded fact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EncodedFact<'a> {
    pub sort_key: SortKey,
    pub entity: &'a [u8],
    pub body: &'a [u8],
}

/// Returns the body of the first of `facts`, and moves `position` from the previous fact to it.
#[inline]
pub(super) fn take_fact<'a>(
    facts: &mut &'a [u8],
    position: &mut IndexPosition,
) -> Option<&'a [u8]> {
    let (delta_ms, body) = (take_varint(facts)?, take_bytes(facts)?);
    position.time_ms = position.time_ms.wrapping_add_unsigned(delta_ms);
    Some(body)
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    /// `None` while the block is empty.
    first_key: Option<SortKey>,
    groups: Vec<u8>,
    entity: Vec<u8>,
    /// The first and the last position of the open group.
    positions: [IndexPosition; 2],
    facts: Vec<u8>,
}

impl BlockBuilder {
    #[inline]
    pub fn has_room_for(&self, record: &EncodedFact<'_>) -> bool {
        self.groups.len() + self.facts.len() < BLOCK_BYTES
            && self
                .first_key
                .is_none_or(|(rule, _)| rule == record.sort_key.0)
    }

    #[inline]
    pub fn push_record(&mut self, record: EncodedFact<'_>) {
        let position = record.sort_key.1;
        self.first_key.get_or_insert(record.sort_key);
        if self.facts.is_empty()
            || self.positions[0].key_hash != position.key_hash
            || !self.entity.iter().eq(record.entity)
        {
            self.close_group();
            record.entity.clone_into(&mut self.entity);
            self.positions = [position; 2];
        }
        put_varint(
            position.time_ms.abs_diff(self.positions[1].time_ms),
            &mut self.facts,
        );
        put_bytes(record.body, &mut self.facts);
        self.positions[1] = position;
    }

    /// Appends the encoded facts `tail`, which follow the last record and end at `last`, if they
    /// fit. Returns their number.
    #[inline]
    pub fn try_push_group_tail(&mut self, mut tail: &[u8], last: IndexPosition) -> Option<usize> {
        (self.groups.len() + self.facts.len() + tail.len() <= BLOCK_BYTES).then(|| {
            self.facts.extend_from_slice(tail);
            self.positions[1] = last;
            std::iter::from_fn(|| take_fact(&mut tail, &mut IndexPosition::default())).count()
        })
    }

    fn close_group(&mut self) {
        if let Some((_, block_start)) = self.first_key
            && !self.facts.is_empty()
        {
            let [first_ms, last_ms] = self.positions.map(|position| position.time_ms);
            put_bytes(&self.entity, &mut self.groups);
            put_signed_varint(first_ms - block_start.time_ms, &mut self.groups);
            put_signed_varint(last_ms - first_ms, &mut self.groups);
            put_bytes(&self.facts, &mut self.groups);
            self.facts.clear();
        }
    }

    /// Moves the block to the end of `output`, and returns its first key unless it is empty.
    pub fn drain_into(&mut self, output: &mut Vec<u8>) -> Option<SortKey> {
        self.close_group();
        output.append(&mut self.groups);
        self.first_key.take()
    }
}

/// The facts of one key in a block.
pub(super) struct KeyGroup<'a> {
    pub entity: &'a [u8],
    pub first: IndexPosition,
    pub last: IndexPosition,
    pub facts: &'a [u8],
}

/// Iterates over a block whose checksum has been verified.
pub(super) fn iterate_groups(
    (_, block_start): SortKey,
    mut block: &[u8],
) -> impl Iterator<Item = KeyGroup<'_>> {
    std::iter::from_fn(move || {
        let entity = take_bytes(&mut block)?;
        let offset_ms = take_signed_varint(&mut block)?;
        let span_ms = take_signed_varint(&mut block)?;
        let facts = take_bytes(&mut block)?;
        let first = IndexPosition {
            key_hash: hash_entity(entity),
            time_ms: block_start.time_ms.wrapping_add(offset_ms),
        };
        Some(KeyGroup {
            entity,
            first,
            last: IndexPosition {
                time_ms: first.time_ms.wrapping_add(span_ms),
                ..first
            },
            facts,
        })
    })
}

impl<'a> KeyGroup<'a> {
    /// Returns the position and the body of each fact.
    #[inline]
    pub fn iterate_facts(&self) -> impl Iterator<Item = (IndexPosition, &'a [u8])> + use<'a> {
        let (mut position, mut facts) = (self.first, self.facts);
        std::iter::from_fn(move || {
            let body = take_fact(&mut facts, &mut position)?;
            Some((position, body))
        })
    }
}
