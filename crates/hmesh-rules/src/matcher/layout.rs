//! Where an event has the names that rules read.
//!
//! That depends only on its *layout*: its sequence of names, and which entries are null. A log has
//! few layouts, and comparing an event with one takes a third of the time of looking up each name.

use super::field_source::FieldSource;
use super::{Matcher, get_name_bit};

/// Ends a list in [`Layout::next_entries`].
pub(super) const END_OF_LIST: u32 = u32::MAX;
/// Layouts with one slot replace each other.
const SLOT_COUNT: usize = 512;
/// A layout with longer names in all, counting one byte between them, is not cached.
const MAX_NAME_BYTES: usize = 4 << 10;

#[derive(Debug, Default)]
pub(super) struct Layout {
    matcher_id: u64,
    /// [`encode_entry`] of each entry, and all names.
    entries: Vec<usize>,
    names: Vec<u8>,
    /// By name index: the last entry with that name.
    pub heads: Vec<u32>,
    /// By entry: the previous one with the same name.
    pub next_entries: Vec<u32>,
    /// The union of [`get_name_bit`] over the names that have an entry.
    pub present_name_bits: u64,
    /// One bit for each name index that has an entry, and then the complement of each null's name index.
    presence_words: Vec<u64>,
    /// The name index and the entry of each value of a selector.
    selectors: Vec<(u32, u32)>,
}

#[inline(always)]
fn encode_entry(name: &str, is_null: bool) -> usize {
    2 * name.len() + usize::from(is_null)
}

/// Compares two texts of equal length without a call, if they have at most 32 bytes.
#[inline(always)]
fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn have_equal_ends<const N: usize>(left: &[u8], right: &[u8]) -> bool {
        left.first_chunk::<N>() == right.first_chunk()
            && left.last_chunk::<N>() == right.last_chunk()
    }
    match left.len() {
        8..=16 => have_equal_ends::<8>(left, right),
        17..=32 => have_equal_ends::<16>(left, right),
        4..8 => have_equal_ends::<4>(left, right),
        _ => left == right,
    }
}

impl Layout {
    #[inline]
    fn describes_event(&self, matcher: &Matcher, event: &(impl FieldSource + ?Sized)) -> bool {
        if self.matcher_id != matcher.id || self.entries.len() != event.get_field_count() {
            return false;
        }
        let mut names = &self.names[..];
        for ((name, is_null), entry) in event.list_names().zip(&self.entries) {
            match names.split_at_checked(name.len()) {
                Some((expected, rest))
                    if *entry == encode_entry(name, is_null)
                        && are_bytes_equal(expected, name.as_bytes()) =>
                {
                    names = rest
                }
                _ => return false,
            }
        }
        true
    }

    /// Sets all but what [`Self::describes_event`] reads.
    #[inline(never)]
    fn load_event(&mut self, matcher: &Matcher, event: &(impl FieldSource + ?Sized)) {
        let name_count = matcher.is_selector.len();
        self.heads.clear();
        self.heads.resize(name_count, END_OF_LIST);
        self.presence_words.clear();
        self.presence_words.resize(name_count.div_ceil(64), 0);
        self.next_entries.clear();
        self.selectors.clear();
        self.present_name_bits = 0;
        for ((name, is_null), index) in event.list_names().zip(0..) {
            let Some(&name_index) = matcher.name_indexes.get(name) else {
                self.next_entries.push(END_OF_LIST);
                continue;
            };
            (self.next_entries).push(std::mem::replace(&mut self.heads[name_index], index));
            self.present_name_bits |= get_name_bit(name_index);
            self.presence_words[name_index / 64] |= get_name_bit(name_index);
            if is_null {
                self.presence_words.push(!(name_index as u64));
            } else if matcher.is_selector[name_index] {
                self.selectors.push((name_index as u32, index));
            }
        }
    }

    /// Sets `shape` to words that are equal only for events of one shape.
    #[inline]
    pub fn encode_shape(&self, event: &(impl FieldSource + ?Sized), shape: &mut Vec<u64>) {
        shape.clear();
        self.presence_words
            .iter()
            .for_each(|word| shape.push(*word));
        for &(name_index, index) in &self.selectors {
            let value = event
                .get_value(index as usize)
                .unwrap_or_default()
                .as_bytes();
            let last_word = match (
                value.last_chunk(),
                value.first_chunk().zip(value.last_chunk()),
            ) {
                (Some(word), _) => u64::from_le_bytes(*word),
                (_, Some((first, last))) => {
                    u64::from(u32::from_le_bytes(*first)) << 32
                        | u64::from(u32::from_le_bytes(*last))
                }
                _ => value
                    .iter()
                    .fold(0, |word, byte| word << 8 | u64::from(*byte)),
            };
            shape.extend([
                (value.len() as u64) << 32 | u64::from(name_index),
                last_word,
            ]);
            for word in value.as_chunks().0 {
                shape.push(u64::from_le_bytes(*word));
            }
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct LayoutCache {
    slots: Vec<Option<Box<Layout>>>,
    uncached: Layout,
}

impl LayoutCache {
    #[inline]
    pub fn find_layout(
        &mut self,
        matcher: &Matcher,
        event: &(impl FieldSource + ?Sized),
    ) -> &Layout {
        let (mut hash, mut byte_count) = (matcher.id, 0);
        for (name, is_null) in event.list_names() {
            hash = hash
                .wrapping_mul(67)
                .wrapping_add(encode_entry(name, is_null) as u64);
            byte_count += name.len() + 1;
        }
        if byte_count > MAX_NAME_BYTES {
            self.uncached.load_event(matcher, event);
            return &self.uncached;
        }
        if self.slots.is_empty() {
            self.slots.resize_with(SLOT_COUNT, || None);
        }
        let index = (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % SLOT_COUNT;
        let layout = self.slots[index].get_or_insert_default();
        if !layout.describes_event(matcher, event) {
            layout.load_event(matcher, event);
            layout.matcher_id = matcher.id;
            layout.entries.clear();
            layout.names.clear();
            for (name, is_null) in event.list_names() {
                layout.entries.push(encode_entry(name, is_null));
                layout.names.extend_from_slice(name.as_bytes());
            }
        }
        layout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_selector_values_of_any_length_differ_in_every_byte() {
        let layout = Layout {
            selectors: vec![(0, 0)],
            ..Layout::default()
        };
        let encode_value = |value: &str| {
            let mut shape = Vec::new();
            layout.encode_shape(&[("", value)][..], &mut shape);
            shape
        };
        for length in 1..=40 {
            let text = "a".repeat(length);
            assert!(are_bytes_equal(text.as_bytes(), text.as_bytes()));
            assert_ne!(encode_value(&text), encode_value(&text[1..]));
            for index in 0..length {
                let other = [&text[..index], "b", &text[index + 1..]].concat();
                assert!(
                    !are_bytes_equal(text.as_bytes(), other.as_bytes()),
                    "{other}"
                );
                assert_ne!(encode_value(&text), encode_value(&other));
            }
        }
    }
}
