//! Numbers for values that many postings share. All runs use the same numbers, so that a merge copies
//! them without decoding. A number is reused once no stored posting can have it.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::hash::Hash;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Dictionary<T> {
    /// The value with number `index + 1`, and the newest time of a posting that uses it.
    entries: Vec<Option<(T, i64)>>,
    #[serde(skip)]
    indexes: HashMap<T, u32, FxBuildHasher>,
    #[serde(skip)]
    free_indexes: Vec<u32>,
}

impl<T: Clone + Eq + Hash> Dictionary<T> {
    /// Returns the number of `value` if it has one, and records its use at `time_ms`.
    #[inline]
    pub fn use_number<Q: Eq + Hash + ?Sized>(&mut self, value: &Q, time_ms: i64) -> Option<u32>
    where
        T: Borrow<Q>,
    {
        let index = *self.indexes.get(value)?;
        let (_, newest_ms) = self.entries[index as usize].as_mut()?;
        *newest_ms = time_ms.max(*newest_ms);
        Some(index + 1)
    }

    /// Gives the new `value` a number, unless `max_count` values have one. No number is 0.
    pub fn add_value(&mut self, value: T, time_ms: i64, max_count: usize) -> Option<u32> {
        if self.indexes.len() >= max_count {
            return None;
        }
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.entries.push(None);
            self.entries.len() as u32 - 1
        });
        self.indexes.insert(value.clone(), index);
        self.entries[index as usize] = Some((value, time_ms));
        Some(index + 1)
    }

    #[inline]
    pub fn get_value(&self, number: u32) -> Option<&T> {
        let entry = self.entries.get(number.checked_sub(1)? as usize)?;
        entry.as_ref().map(|(value, _)| value)
    }

    /// Returns each number with its value.
    pub fn iter_values(&self) -> impl Iterator<Item = (u32, &T)> {
        ((1..).zip(&self.entries)).filter_map(|(number, entry)| Some((number, &entry.as_ref()?.0)))
    }

    /// Frees the numbers that were last used before `oldest_stored_ms`, and rebuilds the lookup tables.
    pub fn expire(&mut self, oldest_stored_ms: i64) {
        self.indexes.clear();
        self.free_indexes.clear();
        for (index, entry) in self.entries.iter_mut().enumerate().rev() {
            entry.take_if(|(_, newest_ms)| *newest_ms < oldest_stored_ms);
            match entry {
                Some((value, _)) => drop(self.indexes.insert(value.clone(), index as u32)),
                None => self.free_indexes.push(index as u32),
            }
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.entries.capacity() + self.indexes.capacity()) * size_of::<Option<(T, i64)>>()
    }
}
