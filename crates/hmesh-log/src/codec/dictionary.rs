//! Dictionaries that both ends of a stream build in step.
//!
//! A value is sent as its index, and the index one past the end introduces a new value. A full
//! dictionary starts again, so frequent values soon get low indexes.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};

use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{encode_into, put_bytes, put_varint, take_bytes, take_value, take_varint};

/// The capacity of a dictionary of fixed-size values.
pub const MAX_DICTIONARY_SIZE: usize = 4096;
/// A dictionary of strings is also full at this many bytes for each string of its capacity.
const BYTES_PER_STRING: usize = 32;

/// Writes the reference to `value` and returns the state that the dictionary keeps for its `key`.
#[inline]
pub fn put_reference<'a, Key: Eq + Hash, State: Default>(
    dictionary: &'a mut FxHashMap<Key, (usize, State)>,
    key: Key,
    value: impl Serialize,
    output: &mut Vec<u8>,
) -> &'a mut State {
    let end_index = dictionary.len();
    if end_index == MAX_DICTIONARY_SIZE && !dictionary.contains_key(&key) {
        dictionary.clear();
    }
    let new_index = dictionary.len();
    match dictionary.entry(key) {
        Entry::Occupied(entry) => {
            put_varint(entry.get().0 as u64, output);
            &mut entry.into_mut().1
        }
        Entry::Vacant(entry) => {
            encode_into(&(end_index, value), output);
            &mut entry.insert((new_index, State::default())).1
        }
    }
}

#[inline]
pub fn take_reference<'a, T: DeserializeOwned, State: Default>(
    dictionary: &'a mut Vec<(T, State)>,
    input: &mut &[u8],
) -> Option<&'a mut (T, State)> {
    let index = usize::try_from(take_varint(input)?).ok()?;
    if index != dictionary.len() {
        return dictionary.get_mut(index);
    }
    if dictionary.len() == MAX_DICTIONARY_SIZE {
        dictionary.clear();
    }
    dictionary.push((take_value(input)?, State::default()));
    dictionary.last_mut()
}

/// The receiver's dictionary of byte strings.
#[derive(Default)]
pub struct Strings {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Strings {
    #[inline]
    pub fn get(&self, index: usize) -> Option<&[u8]> {
        let end = *self.ends.get(index)?;
        let start = index.checked_sub(1).map_or(0, |index| self.ends[index]);
        Some(&self.bytes[start as usize..end as usize])
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }

    /// Adds `string` and returns its index, which is 0 if the dictionary had reached `capacity`.
    #[inline]
    pub fn push(&mut self, string: &[u8], capacity: usize) -> usize {
        if self.ends.len() >= capacity || self.bytes.len() >= capacity * BYTES_PER_STRING {
            self.clear();
        }
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len() as u32);
        self.ends.len() - 1
    }

    /// Returns the index of the string that `reference` names, taking a new one from `input`.
    #[inline]
    pub fn resolve_reference(
        &mut self,
        reference: u64,
        input: &mut &[u8],
        capacity: usize,
    ) -> Option<usize> {
        if reference == self.ends.len() as u64 {
            Some(self.push(take_bytes(input)?, capacity))
        } else {
            usize::try_from(reference).ok()
        }
    }
}

/// The sender's counterpart of [`Strings`].
#[derive(Default)]
pub struct StringIndex {
    strings: Strings,
    indexes: HashTable<u32>,
}

impl StringIndex {
    #[inline]
    pub fn get(&self, index: usize) -> Option<&[u8]> {
        self.strings.get(index)
    }

    pub fn clear(&mut self) {
        self.strings.clear();
        self.indexes.clear();
    }

    /// Returns the index of `string`. If it is new, adds it and returns its index as an error.
    #[inline]
    pub fn find_or_push(&mut self, string: &[u8], capacity: usize) -> Result<usize, usize> {
        let hash = FxBuildHasher.hash_one(string);
        if let Some(index) =
            (self.indexes).find(hash, |index| self.get(*index as usize) == Some(string))
        {
            return Ok(*index as usize);
        }
        let index = self.strings.push(string, capacity);
        if index == 0 {
            self.indexes.clear();
        }
        let rehash = |index: &u32| {
            FxBuildHasher.hash_one(self.strings.get(*index as usize).unwrap_or_default())
        };
        self.indexes.insert_unique(hash, index as u32, rehash);
        Err(index)
    }

    /// Writes `base` plus the reference to `string`, and then `string` if it is new. Returns its index.
    #[inline]
    pub fn put_string(
        &mut self,
        string: &[u8],
        base: u64,
        capacity: usize,
        output: &mut Vec<u8>,
    ) -> usize {
        let end_index = self.strings.ends.len();
        let result = self.find_or_push(string, capacity);
        put_varint(base + result.unwrap_or(end_index) as u64, output);
        result.unwrap_or_else(|index| {
            put_bytes(string, output);
            index
        })
    }
}
