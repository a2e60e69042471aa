//! The fields of a record, with an index of their names that is built when one is looked up.
//!
//! Classifying a JSON object asks for about a hundred names, of which it has a few.

use std::cell::{Cell, OnceCell};
use std::ops::{Deref, DerefMut};

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;

use crate::Field;

const SLOT_COUNT: usize = 256;
/// Later fields are scanned. So the table is at most half full, and colliding names cost a bounded time.
const MAX_INDEXED_COUNT: usize = SLOT_COUNT / 2;

/// A hash table with linear probing. A slot has a field's index plus one, or 0.
struct NameTable([Cell<u8>; SLOT_COUNT]);

impl NameTable {
    fn new() -> Self {
        Self([const { Cell::new(0) }; SLOT_COUNT])
    }

    #[inline(always)]
    fn hash_name(name: &str) -> u8 {
        let bytes = name.as_bytes();
        let key = match (bytes.last_chunk(), bytes) {
            (Some(word), _) => u32::from_le_bytes(*word),
            (_, [first, ..]) => u32::from(*first),
            _ => 0,
        };
        ((key ^ bytes.len() as u32).wrapping_mul(0x9e37_79b1) >> 24) as u8
    }

    /// Adds `fields[start..]`, of at most [`MAX_INDEXED_COUNT`] fields.
    fn insert_fields(&self, fields: &[Field<'_>], start: usize) {
        for (field, index) in fields.get(start..).unwrap_or_default().iter().zip(start..) {
            let mut slot = Self::hash_name(field.name);
            while self.0[usize::from(slot)].get() != 0 {
                slot = slot.wrapping_add(1);
            }
            self.0[usize::from(slot)].set(index as u8 + 1);
        }
    }

    /// Returns the first of `fields` that has `name`. They are a prefix or an extension of the inserted ones.
    #[inline(always)]
    fn find_field<'f, 'a>(&self, fields: &'f [Field<'a>], name: &str) -> Option<&'f Field<'a>> {
        let mut slot = Self::hash_name(name);
        loop {
            let index = usize::from(self.0[usize::from(slot)].get().checked_sub(1)?);
            if let Some(field) = fields.get(index).filter(|field| field.name == name) {
                return Some(field);
            }
            slot = slot.wrapping_add(1);
        }
    }
}

/// A vector of fields. Any change but an append discards the index.
pub(crate) struct FieldList<'a> {
    fields: ArenaVec<'a, Field<'a>>,
    table: OnceCell<&'a NameTable>,
    /// The number of fields that lookups have seen. `table` has the first [`MAX_INDEXED_COUNT`].
    seen_count: Cell<usize>,
}

impl<'a> FieldList<'a> {
    #[inline]
    pub fn new(arena: &'a Bump) -> Self {
        Self {
            fields: ArenaVec::with_capacity_in(64, arena),
            table: OnceCell::new(),
            seen_count: Cell::new(0),
        }
    }

    #[inline(always)]
    pub fn push(&mut self, field: Field<'a>) {
        self.fields.push(field);
    }

    #[inline]
    pub fn append_fields(&mut self, fields: &[Field<'a>]) {
        self.fields.extend_from_slice_copy(fields);
    }

    #[inline]
    pub fn into_slice(self) -> &'a [Field<'a>] {
        self.fields.into_bump_slice()
    }

    /// Returns the first field with `name`.
    #[inline(always)]
    pub fn find_field(&self, name: &str) -> Option<&Field<'a>> {
        let found = self
            .index_fields(self.fields.len())
            .find_field(&self.fields, name);
        found.or_else(|| scan_fields(self.fields.get(MAX_INDEXED_COUNT..)?, name))
    }

    /// Returns the table, once it has at least the first `count` fields, up to [`MAX_INDEXED_COUNT`].
    #[inline(always)]
    fn index_fields(&self, count: usize) -> &'a NameTable {
        match self.table.get() {
            Some(table) if self.seen_count.get() >= count => table,
            _ => self.update_table(count),
        }
    }

    #[inline(never)]
    fn update_table(&self, count: usize) -> &'a NameTable {
        let table = self
            .table
            .get_or_init(|| self.fields.bump().alloc(NameTable::new()));
        table.insert_fields(
            &self.fields[..count.min(MAX_INDEXED_COUNT)],
            self.seen_count.replace(count),
        );
        table
    }

    /// Removes each of the first `old_count` fields whose name a later field has too.
    pub fn remove_overridden_fields(&mut self, old_count: usize) {
        // Nearly always, no field or only a few are overridden.
        let table = self.index_fields(old_count);
        let (old, new) = self.fields.split_at(old_count);
        let is_overriding = |field: &&Field<'_>| {
            old_count > MAX_INDEXED_COUNT || table.find_field(old, field.name).is_some()
        };
        let names = new
            .iter()
            .filter(is_overriding)
            .map(|field| (field.name.len(), field.name));
        let mut names = ArenaVec::from_iter_in(names, self.fields.bump());
        if names.is_empty() {
            return;
        }
        names.sort_unstable();
        let length_bits = names
            .iter()
            .fold(0_u64, |bits, (length, _)| bits | 1 << (length % 64));
        let fields = &mut self[..];
        let mut kept_count = 0;
        for index in 0..old_count {
            let name = fields[index].name;
            if length_bits & 1 << (name.len() % 64) == 0
                || names.binary_search(&(name.len(), name)).is_err()
            {
                fields[kept_count] = fields[index];
                kept_count += 1;
            }
        }
        self.drain(kept_count..old_count);
    }
}

#[cold]
fn scan_fields<'f, 'a>(fields: &'f [Field<'a>], name: &str) -> Option<&'f Field<'a>> {
    fields.iter().find(|field| field.name == name)
}

impl<'a> Deref for FieldList<'a> {
    type Target = ArenaVec<'a, Field<'a>>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.fields
    }
}

impl DerefMut for FieldList<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        (self.table, self.seen_count) = Default::default();
        &mut self.fields
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookups_and_overrides_agree_with_a_scan_after_every_change() {
        let arena = Bump::new();
        let texts = Vec::from_iter((0..400).map(|number| format!("n{number}")));
        for name_count in [1, 7, 150, 400] {
            let (mut list, mut expected) = (FieldList::new(&arena), Vec::new());
            for step in 0..400 {
                let field = Field::from_text(&texts[step * 31 % name_count], &texts[step]);
                list.push(field);
                expected.push(field);
                if step % 97 == 96 {
                    let new = expected.split_off(expected.len() / 4);
                    list.remove_overridden_fields(expected.len());
                    expected.retain(|old| new.iter().all(|field| field.name != old.name));
                    expected.extend(new);
                } else if step % 50 == 49 {
                    assert_eq!(list.remove(0), expected.remove(0));
                }
                assert_eq!(list[..], expected);
                for name in texts.iter().map(String::as_str).chain([""]) {
                    assert_eq!(list.find_field(name), scan_fields(&expected, name));
                }
            }
        }
    }
}
