//! The records of all active entities, and their size.

use smallvec::SmallVec;

use super::insert::POSTINGS_PER_BATCH;
use super::record::Record;
use crate::CompactBytes;
use crate::entity_map::{EntityMap, MapHash};
use crate::prefetch::prefetch_slice;

/// An entry of the map, its three buckets on average, and an allocation's header.
const RECORD_BYTES: usize = size_of::<(CompactBytes, Record)>() + 24 + 16;

/// A record's index stays valid until one is removed, which moves only the last record. So a pass
/// from the last index to the first can be interrupted, and still visits each record at least once.
#[derive(Default)]
pub(super) struct EntityTable {
    records: EntityMap<Record>,
    memory_bytes: usize,
}

fn compute_fixed_bytes(entity: &CompactBytes) -> usize {
    RECORD_BYTES + if entity.spilled() { entity.len() } else { 0 }
}

impl EntityTable {
    pub fn count_records(&self) -> usize {
        self.records.count_entries()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    #[inline]
    pub fn find_index(&self, entity: &[u8]) -> Option<usize> {
        (self.records).find_index(self.records.compute_hash(entity), entity)
    }

    pub fn find_record(&self, entity: &[u8]) -> Option<&Record> {
        Some(&self.records[self.find_index(entity)?].1)
    }

    /// Loads the records of `entities` into the processor's cache, each step for all of them at once.
    #[inline]
    pub fn prefetch_records<'a>(&self, entities: impl Iterator<Item = &'a [u8]>) {
        let mut hashes = SmallVec::<[MapHash; POSTINGS_PER_BATCH]>::new();
        for entity in entities {
            let hash = self.records.compute_hash(entity);
            self.records.prefetch_bucket(hash);
            hashes.push(hash);
        }
        let mut records = SmallVec::<[&Record; POSTINGS_PER_BATCH]>::new();
        for &hash in &hashes {
            if let Some(record) = self.records.prefetch_entry(hash) {
                records.push(record);
            }
        }
        for record in &records {
            prefetch_slice(&record.cells);
            prefetch_slice(&record.watches);
        }
    }

    /// Returns the index of the record of `entity`, which it creates if there is none.
    #[inline]
    pub fn open_record(&mut self, entity: &[u8], insert_count: u64) -> usize {
        let hash = self.records.compute_hash(entity);
        let index = self.records.find_index(hash, entity).unwrap_or_else(|| {
            let entity = CompactBytes::from_slice(entity);
            self.memory_bytes += compute_fixed_bytes(&entity);
            self.records.push_entry(hash, entity, Record::default())
        });
        self.records[index].1.last_use = insert_count as u32;
        index
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> (&CompactBytes, &Record) {
        let (entity, record) = &self.records[index];
        (entity, record)
    }

    /// The caller must not change the record's size.
    pub fn get_record_mut(&mut self, index: usize) -> &mut Record {
        &mut self.records[index].1
    }

    #[inline]
    pub fn update_record<T>(&mut self, index: usize, update: impl FnOnce(&mut Record) -> T) -> T {
        let record = &mut self.records[index].1;
        self.memory_bytes -= record.get_heap_bytes();
        let result = update(record);
        self.memory_bytes += record.get_heap_bytes();
        result
    }

    pub fn update_records(&mut self, mut update: impl FnMut(&mut Record)) {
        (0..self.count_records()).for_each(|index| self.update_record(index, &mut update));
    }

    pub fn remove_record(&mut self, index: usize) -> (CompactBytes, Record) {
        let (entity, record) = self.records.swap_remove(index);
        self.memory_bytes -= compute_fixed_bytes(&entity) + record.get_heap_bytes();
        (entity, record)
    }
}
