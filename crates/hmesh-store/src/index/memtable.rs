//! The newest postings, unsorted, chained by the leading bits of their entity's hash.

use hmesh_correlate::{Extent, IndexPosition, Posting, Selection};

use super::block::{EncodedPosting, SortKey};
use super::codec::{Codec, PostingDecoder, ShapeExtents};

const BUCKET_BITS: u32 = 11;
const END_OF_CHAIN: u32 = u32::MAX;

struct Entry {
    position: IndexPosition,
    fingerprint: u32,
    next: u32,
    /// Where `Memtable::bytes` has the entity, the body and the payload.
    offset: u32,
    entity_length: u16,
    body_length: u8,
}

const _: () = assert!(size_of::<Entry>() == 32);

impl Entry {
    #[inline]
    fn get_sort_key(&self) -> SortKey {
        (self.position, self.fingerprint)
    }
}

pub(super) struct Memtable {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    chain_heads: Vec<u32>,
    /// Entries are chained at the first read after their insert.
    chained_count: usize,
    pub extent: Extent,
    pub shape_extents: ShapeExtents,
}

impl Default for Memtable {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            bytes: Vec::new(),
            chain_heads: vec![END_OF_CHAIN; 1 << BUCKET_BITS],
            chained_count: 0,
            extent: Extent::default(),
            shape_extents: ShapeExtents::default(),
        }
    }
}

fn get_bucket(position: IndexPosition) -> usize {
    (position.key_hash >> (u64::BITS - BUCKET_BITS)) as usize
}

impl Memtable {
    #[inline]
    pub fn insert(&mut self, codec: &mut Codec, posting: &Posting<'_>) {
        let (offset, time_ms) = (self.bytes.len(), posting.event.time_ms);
        self.bytes.extend_from_slice(posting.entity);
        codec.encode_body(&posting.event, &mut self.bytes);
        self.entries.push(Entry {
            position: posting.get_position(),
            fingerprint: posting.event.fingerprint,
            next: END_OF_CHAIN,
            offset: offset as u32,
            entity_length: posting.entity.len() as u16,
            body_length: (self.bytes.len() - offset - posting.entity.len()) as u8,
        });
        let shape_number = codec.encode_payload(posting.terms, time_ms, &mut self.bytes);
        let mut extent = Extent::default();
        extent.add_fact(time_ms);
        self.shape_extents.add_extent(shape_number, extent);
        self.extent = self.extent.merge(extent);
    }

    #[inline]
    pub fn get_posting(&self, index: u32) -> EncodedPosting<'_> {
        let entry = &self.entries[index as usize];
        let end = (self.entries.get(index as usize + 1))
            .map_or(self.bytes.len(), |next| next.offset as usize);
        let (entity, rest) =
            self.bytes[entry.offset as usize..end].split_at(entry.entity_length.into());
        let (body, payload) = rest.split_at(entry.body_length.into());
        EncodedPosting {
            sort_key: entry.get_sort_key(),
            entity,
            body,
            payload,
        }
    }

    /// Returns `None` if a posting cannot be decoded.
    pub fn read_postings(
        &mut self,
        page: &Selection,
        decoder: &mut PostingDecoder<'_>,
    ) -> Option<()> {
        if !self.extent.overlaps(&page.times) {
            return Some(());
        }
        for (index, entry) in self.entries.iter_mut().enumerate().skip(self.chained_count) {
            let head = &mut self.chain_heads[get_bucket(entry.position)];
            entry.next = std::mem::replace(head, index as u32);
        }
        self.chained_count = self.entries.len();
        let buckets = get_bucket(page.positions.start)..=get_bucket(page.positions.end);
        for mut index in self.chain_heads[buckets].iter().copied() {
            while let Some(entry) = self.entries.get(index as usize) {
                if page.contains(entry.position) {
                    let posting = self.get_posting(index);
                    decoder.clear_payloads();
                    let terms = decoder.decode_payload(posting.payload)?;
                    decoder.visit_posting(entry.position, posting.entity, posting.body, terms)?;
                }
                index = entry.next;
            }
        }
        Some(())
    }

    /// Returns the arguments of [`Self::get_posting`] for the distinct postings, in order.
    pub fn sort_postings(&self) -> Vec<u32> {
        // Integers sort several times faster than entries. Each has leading bits of the entity's hash,
        // and the entry's index, which mostly follows the time.
        let mut items: Vec<u64> = (self.entries.iter().zip(0..))
            .map(|(entry, index)| entry.position.key_hash & !u64::from(u32::MAX) | index)
            .collect();
        items.sort_unstable();
        let mut order = Vec::with_capacity(items.len());
        let mut keyed = Vec::new();
        for group in items.chunk_by(|left, right| (left ^ right) >> u32::BITS == 0) {
            if let [item] = group {
                order.push(*item as u32);
                continue;
            }
            let indexes = group.iter().map(|item| *item as u32);
            keyed.extend(indexes.map(|index| (self.entries[index as usize].get_sort_key(), index)));
            let compare = |left: &(SortKey, u32), right: &(SortKey, u32)| {
                let by_key = left.0.cmp(&right.0);
                by_key.then_with(|| self.get_posting(left.1).cmp(&self.get_posting(right.1)))
            };
            keyed.sort_unstable_by(compare);
            keyed.dedup_by(|left, right| compare(left, right).is_eq());
            order.extend(keyed.drain(..).map(|(_, index)| index));
        }
        order
    }

    #[inline]
    pub fn get_time_ms(&self, index: u32) -> i64 {
        self.entries[index as usize].position.time_ms
    }

    /// Removes all postings, and keeps the memory that a similar number needs.
    pub fn clear(&mut self) {
        self.entries.shrink_to(2 * self.entries.len());
        self.bytes.shrink_to(2 * self.bytes.len());
        self.entries.clear();
        self.bytes.clear();
        (self.extent, self.shape_extents) = Default::default();
        self.chain_heads.fill(END_OF_CHAIN);
        self.chained_count = 0;
    }

    pub fn count_postings(&self) -> usize {
        self.entries.len()
    }

    /// Returns the length of the encoded postings.
    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
            + self.bytes.capacity()
            + size_of_val(&self.chain_heads[..])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hmesh_correlate::{PostedEvent, Term, TermId};
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn postings_with_equal_abbreviations_are_sorted_and_distinct() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (term_count, time_shift) in [(1, 0), (4, 0), (5, 50)] {
            let (mut memtable, mut codec) = (Memtable::default(), Codec::default());
            for _ in 0..5000 {
                let event = PostedEvent {
                    time_ms: (random.random_range(-1..2) << time_shift) + random.random_range(0..3),
                    fingerprint: random.random_range(0..3),
                    ..PostedEvent::default()
                };
                let (id, value) = (
                    TermId(random.random_range(0..term_count)),
                    Default::default(),
                );
                let posting = Posting {
                    entity: &[],
                    entity_hash: 1 << random.random_range(0..64),
                    event,
                    terms: &[Term { id, value }],
                };
                memtable.insert(&mut codec, &posting);
            }
            let expected = BTreeSet::from_iter((0..5000).map(|index| memtable.get_posting(index)));
            let order = memtable.sort_postings().into_iter();
            assert!(order.map(|index| memtable.get_posting(index)).eq(expected));
        }
    }
}
