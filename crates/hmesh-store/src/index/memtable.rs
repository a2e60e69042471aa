//! The newest facts, unsorted, chained by the leading bits of their key hash.

use hmesh_correlate::{Fact, Position, RuleId, Selection, prefetch_value};

use super::block::Record;
use super::codec::{Codec, Decoder};
use super::run::Extents;

const BUCKET_BITS: u32 = 11;
const END_OF_CHAIN: u32 = u32::MAX;
/// How many entries ahead a flush prefetches their bytes.
const PREFETCH_DISTANCE: usize = 16;

struct Entry {
    rule: RuleId,
    position: Position,
    next: u32,
    /// Where the entity and then the body are in `Memtable::bytes`.
    offset: u32,
    entity_length: u16,
    body_length: u16,
}

impl Entry {
    #[inline]
    fn get_record<'a>(&self, bytes: &'a [u8]) -> Record<'a> {
        let (entity, rest) = bytes[self.offset as usize..].split_at(self.entity_length.into());
        Record {
            sort_key: (self.rule, self.position),
            entity,
            body: &rest[..self.body_length.into()],
        }
    }
}

pub(super) struct Memtable {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
    chain_heads: Vec<u32>,
    /// Entries are chained at the first read after their insert.
    chained_count: usize,
    pub extents: Extents,
}

impl Default for Memtable {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            bytes: Vec::new(),
            chain_heads: vec![END_OF_CHAIN; 1 << BUCKET_BITS],
            chained_count: 0,
            extents: Extents::default(),
        }
    }
}

fn get_bucket(position: Position) -> usize {
    (position.key_hash >> (u64::BITS - BUCKET_BITS)) as usize
}

impl Memtable {
    #[inline]
    pub fn insert(&mut self, codec: &mut Codec, key_hash: u64, fact: &Fact) {
        let (key, time_ms) = (&fact.contribution.key, fact.contribution.time_ms);
        let offset = self.bytes.len();
        self.bytes.extend_from_slice(&key.entity);
        codec.encode_body(fact, &mut self.bytes);
        self.extents.get_or_insert(key.rule).add_fact(time_ms);
        self.entries.push(Entry {
            rule: key.rule,
            position: Position { key_hash, time_ms },
            next: END_OF_CHAIN,
            offset: offset as u32,
            entity_length: key.entity.len() as u16,
            body_length: (self.bytes.len() - offset - key.entity.len()) as u16,
        });
    }

    /// Returns `None` if a body cannot be decoded.
    pub fn read_facts(&mut self, page: &Selection, decoder: &mut Decoder<'_>) -> Option<()> {
        if self.extents.select(page.rule, &page.times).fact_count == 0 {
            return Some(());
        }
        for (index, entry) in self.entries.iter_mut().enumerate().skip(self.chained_count) {
            entry.next = std::mem::replace(
                &mut self.chain_heads[get_bucket(entry.position)],
                index as u32,
            );
        }
        self.chained_count = self.entries.len();
        for &head in
            &self.chain_heads[get_bucket(page.positions.start)..=get_bucket(page.positions.end)]
        {
            let chain = std::iter::successors(self.entries.get(head as usize), |entry| {
                self.entries.get(entry.next as usize)
            });
            for entry in
                chain.filter(|entry| entry.rule == page.rule && page.contains(entry.position))
            {
                let record = entry.get_record(&self.bytes);
                decoder.set_key(entry.position.key_hash, record.entity);
                decoder.visit_body(entry.position.time_ms, record.body)?;
            }
        }
        Some(())
    }

    /// Returns the distinct records in order.
    pub fn sort_records(&mut self) -> impl Iterator<Item = Record<'_>> {
        self.reset_chains();
        let bytes = &self.bytes;
        self.entries
            .sort_unstable_by_key(|entry| (entry.rule, entry.position));
        let is_same_key = |left: &Entry, right: &Entry| {
            (left.rule, left.position) == (right.rule, right.position)
        };
        for entries in self.entries.chunk_by_mut(is_same_key) {
            entries.sort_unstable_by_key(|entry| entry.get_record(bytes));
        }
        let duplicates = self.entries.chunk_by(move |left, right| {
            is_same_key(left, right) && left.get_record(bytes) == right.get_record(bytes)
        });
        let mut upcoming = self.entries.iter().skip(PREFETCH_DISTANCE);
        duplicates.map(move |entries| {
            if let Some(entry) = upcoming.nth(entries.len() - 1) {
                prefetch_value(&bytes[entry.offset as usize]);
            }
            entries[0].get_record(bytes)
        })
    }

    fn reset_chains(&mut self) {
        self.chain_heads.fill(END_OF_CHAIN);
        self.chained_count = 0;
    }

    /// Removes all facts, and keeps the memory that a similar number needs.
    pub fn clear(&mut self) {
        self.entries.shrink_to(2 * self.entries.len());
        self.bytes.shrink_to(2 * self.bytes.len());
        self.entries.clear();
        self.bytes.clear();
        self.extents = Extents::default();
        self.reset_chains();
    }

    pub fn get_fact_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
            + self.bytes.capacity()
            + size_of_val(&self.chain_heads[..])
    }
}
