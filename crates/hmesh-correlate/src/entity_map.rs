//! A map by entity for tables that exceed the processor's caches.
//!
//! It has the order and the indexes of an `IndexMap`, which cannot prefetch a lookup, and copies all
//! entries when it grows. Here the entries are in pages, and growth reads only the hash table.

use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use crate::{CompactBytes, prefetch_value};

const PAGE_ENTRIES: usize = 1024;
const MIN_BUCKETS: usize = 16;

/// The low bits of an entity's seeded hash, from [`EntityMap::compute_hash`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct MapHash(u32);

#[derive(Clone, Copy, Default)]
struct Bucket {
    hash: MapHash,
    /// The entry's index plus one, or 0 in an empty bucket.
    number: u32,
}

pub(crate) struct EntityMap<T> {
    /// Linear probing. The length is a power of two, and at least twice the number of entries.
    buckets: Vec<Bucket>,
    /// No page is empty, and all but the last are full.
    pages: Vec<Vec<(CompactBytes, T)>>,
    entry_count: usize,
    /// Log text chooses the entities, so the seed is random. It has no effect on the order.
    hasher: foldhash::fast::RandomState,
}

impl<T> Default for EntityMap<T> {
    fn default() -> Self {
        Self {
            buckets: vec![Bucket::default(); MIN_BUCKETS],
            pages: Vec::new(),
            entry_count: 0,
            hasher: Default::default(),
        }
    }
}

impl<T> EntityMap<T> {
    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    /// Iterates in the order of the indexes.
    pub fn iter_entries(&self) -> impl Iterator<Item = &(CompactBytes, T)> {
        self.pages.iter().flatten()
    }

    /// Removes the entries for which `is_kept` returns false, and frees their memory.
    pub fn retain_entries(&mut self, mut is_kept: impl FnMut(&CompactBytes, &mut T) -> bool) {
        let mut removed_count = 0;
        for page in &mut self.pages {
            page.retain_mut(|(entity, value)| {
                let is_kept = is_kept(entity, value);
                removed_count += usize::from(!is_kept);
                is_kept
            });
        }
        if removed_count > 0 {
            for (entity, value) in std::mem::take(self).pages.into_iter().flatten() {
                self.push_entry(self.compute_hash(&entity), entity, value);
            }
        }
    }

    #[inline]
    pub fn find_value(&self, entity: &[u8]) -> Option<&T> {
        Some(&self[self.find_index(self.compute_hash(entity), entity)?].1)
    }

    #[inline]
    pub fn find_value_mut(&mut self, entity: &[u8]) -> Option<&mut T> {
        let index = self.find_index(self.compute_hash(entity), entity)?;
        Some(&mut self[index].1)
    }

    #[inline]
    pub fn compute_hash(&self, entity: &[u8]) -> MapHash {
        MapHash(self.hasher.hash_one(entity) as u32)
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & (self.buckets.len() - 1)
    }

    /// Returns the position of the first bucket for `hash` that is empty, or whose entry's index `is_match` selects.
    #[inline]
    fn probe_buckets(&self, hash: MapHash, is_match: impl Fn(usize) -> bool) -> usize {
        let mut position = self.wrap_position(hash.0 as usize);
        loop {
            let bucket = self.buckets[position];
            if bucket.number == 0 || bucket.hash == hash && is_match(bucket.number as usize - 1) {
                return position;
            }
            position = self.wrap_position(position + 1);
        }
    }

    #[inline]
    fn select_index(&self, hash: MapHash, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        (self.buckets[self.probe_buckets(hash, is_match)].number as usize).checked_sub(1)
    }

    #[inline]
    pub fn find_index(&self, hash: MapHash, entity: &[u8]) -> Option<usize> {
        self.select_index(hash, |index| self[index].0[..] == *entity)
    }

    /// Starts to load the bucket of `hash`.
    #[inline]
    pub fn prefetch_bucket(&self, hash: MapHash) {
        prefetch_value(&self.buckets[self.wrap_position(hash.0 as usize)]);
    }

    /// Starts to load the first entry with `hash`, and returns its value, which may be another entity's.
    #[inline]
    pub fn prefetch_entry(&self, hash: MapHash) -> Option<&T> {
        let entry = &self[self.select_index(hash, |_| true)?];
        crate::prefetch::prefetch_slice(std::slice::from_ref(entry));
        Some(&entry.1)
    }

    /// Appends `entity`, which has `hash` and must be new, and returns its index.
    #[inline]
    pub fn push_entry(&mut self, hash: MapHash, entity: CompactBytes, value: T) -> usize {
        let index = self.entry_count;
        self.entry_count += 1;
        if 2 * self.entry_count > self.buckets.len() {
            self.resize_buckets(2 * self.buckets.len());
        }
        let number = u32::try_from(self.entry_count).expect("memory bounds the entry count");
        self.insert_bucket(Bucket { hash, number });
        if index.is_multiple_of(PAGE_ENTRIES) {
            // The first page grows on demand, because most maps are small.
            self.pages.push(Vec::with_capacity(index.min(PAGE_ENTRIES)));
        }
        self.pages[index / PAGE_ENTRIES].push((entity, value));
        index
    }

    #[inline]
    fn insert_bucket(&mut self, bucket: Bucket) {
        let position = self.probe_buckets(bucket.hash, |_| false);
        self.buckets[position] = bucket;
    }

    #[cold]
    fn resize_buckets(&mut self, bucket_count: usize) {
        let former = std::mem::replace(&mut self.buckets, vec![Bucket::default(); bucket_count]);
        for bucket in former.into_iter().filter(|bucket| bucket.number != 0) {
            self.insert_bucket(bucket);
        }
    }

    fn find_position(&self, index: usize) -> usize {
        self.probe_buckets(self.compute_hash(&self[index].0), |other| other == index)
    }

    /// Empties the bucket at `position`, and moves back the later ones whose probes pass it.
    fn remove_bucket(&mut self, mut position: usize) {
        let mut next = self.wrap_position(position + 1);
        while self.buckets[next].number != 0 {
            let get_distance = |start: usize| self.wrap_position(next.wrapping_sub(start));
            if get_distance(self.buckets[next].hash.0 as usize) >= get_distance(position) {
                self.buckets[position] = self.buckets[next];
                position = next;
            }
            next = self.wrap_position(next + 1);
        }
        self.buckets[position] = Bucket::default();
    }

    /// Removes the entry at `index`, and moves the last entry there.
    pub fn swap_remove(&mut self, index: usize) -> (CompactBytes, T) {
        self.remove_bucket(self.find_position(index));
        let last_index = self.entry_count - 1;
        if index != last_index {
            let position = self.find_position(last_index);
            self.buckets[position].number = index as u32 + 1;
        }
        let page = &mut self.pages[last_index / PAGE_ENTRIES];
        let mut entry = page.pop().expect("no page is empty");
        self.pages.pop_if(|page| page.is_empty());
        self.entry_count = last_index;
        if index != last_index {
            std::mem::swap(&mut entry, &mut self[index]);
        }
        if self.buckets.len() > 16 * self.entry_count.max(MIN_BUCKETS) {
            self.resize_buckets(self.buckets.len() / 4);
        }
        entry
    }
}

/// The cache misses of this many lookups overlap.
pub(crate) const LOOKUPS_PER_PREFETCH: usize = 32;

/// Starts to load the entry of each entity in its map, and returns their values. Some may be other entities'.
#[inline]
pub(crate) fn prefetch_entries<'a, 'b, T>(
    lookups: impl Iterator<Item = (&'a EntityMap<T>, &'b [u8])>,
) -> SmallVec<[&'a T; LOOKUPS_PER_PREFETCH]> {
    let hashes = SmallVec::<[_; LOOKUPS_PER_PREFETCH]>::from_iter(lookups.map(|(map, entity)| {
        let hash = map.compute_hash(entity);
        map.prefetch_bucket(hash);
        (map, hash)
    }));
    SmallVec::from_iter(
        hashes
            .iter()
            .filter_map(|(map, hash)| map.prefetch_entry(*hash)),
    )
}

impl<T> Index<usize> for EntityMap<T> {
    type Output = (CompactBytes, T);

    #[inline]
    fn index(&self, index: usize) -> &Self::Output {
        &self.pages[index / PAGE_ENTRIES][index % PAGE_ENTRIES]
    }
}

/// The caller must not change the entity.
impl<T> IndexMut<usize> for EntityMap<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut Self::Output {
        &mut self.pages[index / PAGE_ENTRIES][index % PAGE_ENTRIES]
    }
}

#[cfg(test)]
mod tests {
    use indexmap::IndexMap;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn indexes_equal_those_of_an_index_map_while_it_grows_and_shrinks() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected) = (EntityMap::default(), IndexMap::new());
        for step in 0..200_000 {
            let entity = CompactBytes::from_slice(&random.random_range(0..9000u32).to_le_bytes());
            let hash = map.compute_hash(&entity);
            let index = map.find_index(hash, &entity);
            assert_eq!(index, expected.get_index_of(&entity));
            if random.random_bool([0.9, 0.5, 0.2][step / 20_000 % 3]) && index.is_none() {
                assert_eq!(map.push_entry(hash, entity.clone(), step), expected.len());
                expected.insert(entity, step);
            } else if !expected.is_empty() {
                let index = random.random_range(0..expected.len());
                assert_eq!(
                    Some(map.swap_remove(index)),
                    expected.swap_remove_index(index)
                );
            }
            assert_eq!(map.count_entries(), expected.len());
            assert!(map.buckets.len() <= 16 * expected.len().max(MIN_BUCKETS));
        }
    }
}
