//! A map by entity that also lists the entities of each partition.
//!
//! A map for each partition would add two cache misses to every lookup.

use rustc_hash::FxHashMap;

use crate::entity_map::EntityMap;
use crate::evidence::copy_bytes;
use crate::{CompactBytes, PARTITION_BITS, hash_entity};

pub(super) fn get_partition(entity_hash: u64) -> u16 {
    (entity_hash >> (u64::BITS - PARTITION_BITS)) as u16
}

pub(super) struct PartitionedMap<T> {
    entries: EntityMap<T>,
    /// The sorted indexes of the entries of each partition. No list is empty.
    indexes: FxHashMap<u16, Vec<u32>>,
}

impl<T> Default for PartitionedMap<T> {
    fn default() -> Self {
        Self {
            entries: EntityMap::default(),
            indexes: FxHashMap::default(),
        }
    }
}

impl<T> PartitionedMap<T> {
    pub fn get_entries(&self) -> &EntityMap<T> {
        &self.entries
    }

    pub fn find_value_mut(&mut self, entity: &[u8]) -> Option<&mut T> {
        self.entries.find_value_mut(entity)
    }

    /// Returns the value of `entity`, which is in `partition`, and whether `create_value` has just made it.
    #[inline]
    pub fn open_value(
        &mut self,
        (partition, entity): (u16, &CompactBytes),
        create_value: impl FnOnce() -> T,
    ) -> (&mut T, bool) {
        let hash = self.entries.compute_hash(entity);
        let found = self.entries.find_index(hash, entity);
        let index = found.unwrap_or_else(|| {
            let index = (self.entries).push_entry(hash, copy_bytes(entity), create_value());
            self.indexes
                .entry(partition)
                .or_default()
                .push(index as u32);
            index
        });
        (&mut self.entries[index].1, found.is_none())
    }

    /// Returns the partitions from `first` on that have entries, sorted.
    pub fn list_partitions(&self, first: u16) -> Vec<u16> {
        let mut partitions = Vec::from_iter(self.indexes.keys().copied());
        partitions.retain(|partition| *partition >= first);
        partitions.sort_unstable();
        partitions
    }

    pub fn iter_partition(&self, partition: u16) -> impl Iterator<Item = &(CompactBytes, T)> {
        let indexes = self.indexes.get(&partition).into_iter().flatten();
        indexes.map(|index| &self.entries[*index as usize])
    }

    /// Removes the entries of `partition` for which `is_kept` returns false.
    pub fn retain_partition(
        &mut self,
        partition: u16,
        mut is_kept: impl FnMut(&CompactBytes, &mut T) -> bool,
    ) {
        let indexes = self.indexes.remove(&partition).unwrap_or_default();
        let (kept, removed): (Vec<_>, Vec<_>) = indexes.into_iter().partition(|index| {
            let (entity, value) = &mut self.entries[*index as usize];
            is_kept(entity, value)
        });
        (self.indexes).extend((!kept.is_empty()).then_some((partition, kept)));
        // In this order, the last entry of the map is the removed one, or the last of its list.
        for index in removed.into_iter().rev() {
            self.entries.swap_remove(index as usize);
            if (index as usize) < self.entries.count_entries() {
                let partition = get_partition(hash_entity(&self.entries[index as usize].0));
                let indexes = self.indexes.entry(partition).or_default();
                indexes.pop();
                indexes.insert(indexes.partition_point(|other| *other < index), index);
            }
        }
        if self.indexes.is_empty() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_partition_lists_its_entries_while_others_are_removed() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected) = (PartitionedMap::default(), BTreeMap::new());
        let entities =
            (0..200_000_u32).map(|number| CompactBytes::from_slice(&number.to_le_bytes()));
        let entities = entities.map(|entity| (get_partition(hash_entity(&entity)), entity));
        let entities = Vec::from_iter(entities.filter(|(partition, _)| *partition < 8));
        for step in 0..30_000 {
            let key @ (partition, entity) = &entities[random.random_range(0..entities.len())];
            let is_new = !expected.contains_key(key);
            let value = expected.entry(key.clone()).or_insert(step);
            assert_eq!(
                map.open_value((*partition, entity), || step),
                (value, is_new)
            );
            if random.random_bool(0.01) {
                let divisor = random.random_range(1..4);
                map.retain_partition(*partition, |_, value| *value % divisor != 0);
                expected.retain(|key, value| key.0 != *partition || *value % divisor != 0);
                let listed = map.list_partitions(0).into_iter().flat_map(|partition| {
                    let entries = map.iter_partition(partition);
                    entries.map(move |(entity, value)| ((partition, entity.clone()), *value))
                });
                assert_eq!(BTreeMap::from_iter(listed), expected);
            }
        }
    }
}
