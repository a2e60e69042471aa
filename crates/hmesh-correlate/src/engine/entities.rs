//! The records of all active entities, and their size.

use indexmap::IndexMap;

use super::record::Record;
use crate::CompactBytes;

/// An entry of the map, its hash, its index in the half-full hash table, and an allocation's header.
const RECORD_BYTES: usize = size_of::<(CompactBytes, Record)>() + 8 + 16 + 16;

/// A record's index stays valid until one is removed, which moves only the last record. So a pass
/// from the last index to the first can be interrupted, and still visits each record at least once.
#[derive(Default)]
pub(super) struct EntityTable {
    /// The hasher's random seed has no effect on the order.
    records: IndexMap<CompactBytes, Record, foldhash::fast::RandomState>,
    memory_bytes: usize,
}

fn compute_fixed_bytes(entity: &CompactBytes) -> usize {
    RECORD_BYTES + if entity.spilled() { entity.len() } else { 0 }
}

impl EntityTable {
    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    #[inline]
    pub fn find_index(&self, entity: &[u8]) -> Option<usize> {
        self.records.get_index_of(entity)
    }

    pub fn find_record(&self, entity: &[u8]) -> Option<&Record> {
        self.records.get(entity)
    }

    /// Returns the index of the record of `entity`, which it creates if there is none.
    #[inline]
    pub fn open_record(&mut self, entity: &[u8], insert_count: u64) -> usize {
        let index = self.find_index(entity).unwrap_or_else(|| {
            let entity = CompactBytes::from_slice(entity);
            self.memory_bytes += compute_fixed_bytes(&entity);
            self.records.insert_full(entity, Record::default()).0
        });
        self.records[index].last_use = insert_count as u32;
        index
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> (&CompactBytes, &Record) {
        (self.records.get_index(index)).expect("the index is below the record count")
    }

    /// The caller must not change the record's size.
    pub fn get_record_mut(&mut self, index: usize) -> &mut Record {
        &mut self.records[index]
    }

    #[inline]
    pub fn update_record<T>(&mut self, index: usize, update: impl FnOnce(&mut Record) -> T) -> T {
        let record = &mut self.records[index];
        self.memory_bytes -= record.get_heap_bytes();
        let result = update(record);
        self.memory_bytes += record.get_heap_bytes();
        result
    }

    pub fn update_records(&mut self, mut update: impl FnMut(&mut Record)) {
        (0..self.records.len()).for_each(|index| self.update_record(index, &mut update));
    }

    pub fn remove_record(&mut self, index: usize) -> (CompactBytes, Record) {
        let (entity, record) =
            (self.records.swap_remove_index(index)).expect("the index is below the record count");
        self.memory_bytes -= compute_fixed_bytes(&entity) + record.get_heap_bytes();
        if self.records.capacity() > 4 * self.records.len() + 1024 {
            self.records.shrink_to(2 * self.records.len());
        }
        (entity, record)
    }
}
