//! A count-min sketch that grows with its content. It never underestimates.
//!
//! Cells saturate at the rule's threshold, so a hot key occupies no more than one at the threshold,
//! and the size follows the smaller of the number of keys and the total divided by the threshold.

use std::sync::Arc;

use serde::Deserialize;

use super::page_writer::PageWriter;

const PROBE_COUNT: u64 = 3;
const MIN_WORDS: usize = 32;
/// Up to 16 KiB the only layer grows by duplication. That copies its noise too, so it is kept sparse.
const MAX_DUPLICATED_WORDS: usize = 2048;
const SPARSE_CELLS_PER_KEY: u64 = 512;
/// A layer is full when it holds one saturated key's worth for this many cells.
const CELLS_PER_KEY: u64 = 40;
const LAYER_GROWTH: usize = 4;
/// A layer of 4 MiB is the last. When it is full, estimates get less precise.
const MAX_WORDS: usize = 1 << 19;

/// The width of a sketch's cells.
#[derive(Clone, Copy, Debug)]
pub(super) struct CellFormat {
    bits_log2: u32,
    /// Cells saturate at this many steps.
    limit: u64,
}

impl CellFormat {
    /// Returns the narrowest format that counts up to the positive `limit`.
    #[inline]
    pub fn new(limit: u64) -> Self {
        let bits_log2 = (limit.ilog2() + 1).next_power_of_two().ilog2();
        Self { bits_log2, limit }
    }

    fn get_mask(&self) -> u64 {
        (1 << (1 << self.bits_log2)) - 1
    }

    /// Returns the word index and the bit offset of each cell of a key.
    #[inline]
    fn locate_cells(
        &self,
        word_count: usize,
        key_hash: u64,
    ) -> impl Iterator<Item = (usize, u32)> + use<> {
        // The size salts the hash, so that keys that collide in one layer do not in the next.
        let product = u128::from(key_hash ^ word_count.max(MAX_DUPLICATED_WORDS) as u64)
            * 0x9E37_79B9_7F4A_7C15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let bits_log2 = self.bits_log2;
        (0..PROBE_COUNT).map(move |probe| {
            let bit = hash.wrapping_add(probe * (hash >> 32 | 1)) << bits_log2;
            ((bit / 64) as usize & (word_count - 1), (bit % 64) as u32)
        })
    }

    #[inline]
    fn estimate_layer(&self, layer: &[u64], key_hash: u64) -> u64 {
        let cells = self
            .locate_cells(layer.len(), key_hash)
            .map(|(word, shift)| layer[word] >> shift & self.get_mask());
        cells.fold(u64::MAX, u64::min)
    }
}

#[derive(Debug, Default, Deserialize)]
pub(super) struct BoundSketch {
    /// A key's estimate is the sum over the layers. Only the last one is written. A snapshot shares them.
    layers: Vec<Arc<[u64]>>,
    /// The steps added to the last layer.
    step_count: u64,
    /// The last layer is full at this `step_count`.
    step_capacity: u64,
    /// The steps added to all layers.
    total_step_count: u64,
    /// The steps that the first layer is sized for.
    expected_step_count: u64,
}

fn create_layer(word_count: usize) -> Arc<[u64]> {
    std::iter::repeat_n(0, word_count).collect()
}

impl BoundSketch {
    /// Queues the encoding that [`Deserialize`] reads.
    pub fn write_page(&self, writer: &mut PageWriter) {
        writer.push_value(&self.layers.len());
        (self.layers.iter()).for_each(|layer| writer.push_words(layer));
        writer.push_value(&[
            self.step_count,
            self.step_capacity,
            self.total_step_count,
            self.expected_step_count,
        ]);
    }

    /// Returns an empty sketch that needs one layer for as much content as this one has.
    pub fn create_successor(&self) -> Self {
        Self {
            expected_step_count: self.total_step_count + self.total_step_count / 8,
            ..Self::default()
        }
    }

    /// Returns an upper bound of the key's steps, or at least `format.limit`.
    #[inline]
    pub fn estimate(&self, format: &CellFormat, key_hash: u64) -> u64 {
        let mut total = 0;
        for layer in &self.layers {
            total += format.estimate_layer(layer, key_hash);
            if total >= format.limit {
                break;
            }
        }
        total
    }

    /// Adds `steps` with a conservative update.
    #[inline]
    pub fn add(&mut self, format: &CellFormat, key_hash: u64, steps: u64) {
        if self.step_count >= self.step_capacity {
            self.grow(format);
        }
        let (layer, older_layers) = self
            .layers
            .split_last_mut()
            .expect("an empty sketch is full");
        let older_steps: u64 = older_layers
            .iter()
            .map(|layer| format.estimate_layer(layer, key_hash))
            .sum();
        let estimate = format.estimate_layer(layer, key_hash);
        let target = (estimate + steps).min(format.limit.saturating_sub(older_steps));
        if target > estimate {
            self.step_count += target - estimate;
            self.total_step_count += target - estimate;
            let layer = Arc::make_mut(layer);
            for (word, shift) in format.locate_cells(layer.len(), key_hash) {
                layer[word] +=
                    target.saturating_sub(layer[word] >> shift & format.get_mask()) << shift;
            }
        }
    }

    fn grow(&mut self, format: &CellFormat) {
        match &mut self.layers[..] {
            [] => {
                let bit_count =
                    (self.expected_step_count / format.limit * CELLS_PER_KEY) << format.bits_log2;
                let word_count = (bit_count as usize / 64).clamp(MIN_WORDS, MAX_WORDS);
                self.layers
                    .push(create_layer(word_count.next_power_of_two()));
            }
            [layer] if layer.len() < MAX_DUPLICATED_WORDS => *layer = layer.repeat(2).into(),
            [.., last] => {
                let word_count = MAX_WORDS.min(last.len() * LAYER_GROWTH);
                self.layers.push(create_layer(word_count));
                self.step_count = 0;
            }
        }
        let word_count = self.layers[self.layers.len() - 1].len();
        let cells_per_key = if word_count < MAX_DUPLICATED_WORDS {
            SPARSE_CELLS_PER_KEY
        } else {
            CELLS_PER_KEY
        };
        self.step_capacity = match word_count {
            MAX_WORDS => u64::MAX,
            _ => ((word_count as u64 * 64) >> format.bits_log2) * format.limit / cells_per_key,
        };
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self
                .layers
                .iter()
                .map(|layer| size_of_val(&layer[..]))
                .sum::<usize>()
    }
}
