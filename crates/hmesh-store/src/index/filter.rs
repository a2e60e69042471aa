//! A Bloom filter of the entities of one run, whose probes all fall into one word.

/// About 4% of the absent entities pass.
const ENTITIES_PER_WORD: usize = 8;
const PROBE_COUNT: u32 = 4;
/// A run with more entities has no filter, which bounds each filter to 512 KiB.
pub(super) const MAX_FILTERED_ENTITIES: usize = 1 << 19;

/// An empty filter passes every entity.
#[derive(Clone, Debug, Default)]
pub(super) struct EntityFilter(pub Vec<[u8; 8]>);

#[inline]
fn get_probe_mask(entity_hash: u64) -> u64 {
    (0..PROBE_COUNT).fold(0, |mask, probe| {
        mask | 1 << (entity_hash >> (6 * probe) & 63)
    })
}

impl EntityFilter {
    pub fn build(entity_hashes: &[u64]) -> Self {
        let mut filter = Self(vec![
            [0; 8];
            entity_hashes.len().div_ceil(ENTITIES_PER_WORD)
        ]);
        for &entity_hash in entity_hashes {
            let index = filter.get_word_index(entity_hash);
            let word = u64::from_le_bytes(filter.0[index]) | get_probe_mask(entity_hash);
            filter.0[index] = word.to_le_bytes();
        }
        filter
    }

    /// The leading bits of a hash are its partition, and a ring owner has only a few of those.
    #[inline]
    fn get_word_index(&self, entity_hash: u64) -> usize {
        (((entity_hash >> 24 & 0xff_ffff) * self.0.len() as u64) >> 24) as usize
    }

    #[inline]
    pub fn may_contain(&self, entity_hash: u64) -> bool {
        let mask = get_probe_mask(entity_hash);
        (self.0.get(self.get_word_index(entity_hash)))
            .is_none_or(|word| u64::from_le_bytes(*word) & mask == mask)
    }
}
