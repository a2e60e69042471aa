//! Encodes a large page of a snapshot a slice at a time, as postcard would encode it at once.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::Serialize;
use xxhash_rust::xxh3::Xxh3;

use crate::encoding::serialize_value;

enum PagePart {
    Bytes(Vec<u8>),
    /// The words from an index on. Their owner copies them before it changes them.
    Words(Arc<[u64]>, usize),
}

#[derive(Default)]
pub(super) struct PageWriter {
    parts: VecDeque<PagePart>,
    hasher: Xxh3,
}

impl PageWriter {
    /// Queues `value`. A struct is the sequence of its fields, and a collection starts with its length.
    pub fn push_value(&mut self, value: &impl Serialize) {
        (self.parts).push_back(PagePart::Bytes(serialize_value(value)));
    }

    /// Like [`Self::push_value`], but encodes `words` later.
    pub fn push_words(&mut self, words: &Arc<[u64]>) {
        self.push_value(&words.len());
        self.parts.push_back(PagePart::Words(words.clone(), 0));
    }

    /// Returns the next bytes of the page, which have up to `word_count` of the words.
    pub fn take_bytes(&mut self, mut word_count: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        while word_count > 0
            && let Some(part) = self.parts.pop_front()
        {
            match part {
                PagePart::Bytes(encoded) => bytes.extend(encoded),
                PagePart::Words(words, start) => {
                    let end = words.len().min(start + word_count);
                    let mut buffer = [0; 10];
                    for word in &words[start..end] {
                        let encoded = postcard::to_slice(word, &mut buffer);
                        bytes.extend_from_slice(encoded.expect("a u64 takes at most 10 bytes"));
                    }
                    word_count -= end - start;
                    if end < words.len() {
                        self.parts.push_front(PagePart::Words(words, end));
                    }
                }
            }
        }
        self.hasher.update(&bytes);
        bytes
    }

    /// Returns the checksum of the page once all its bytes have been taken.
    pub fn get_checksum(&self) -> Option<u64> {
        self.parts.is_empty().then(|| self.hasher.digest())
    }
}
