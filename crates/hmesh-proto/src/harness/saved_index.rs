//! An index in memory whose commits survive a restart.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use hmesh_correlate::{
    Direction, EvidenceIndex, Extent, IndexUsage, MemoryIndex, Posting, Selection, TermId,
};

pub struct SavedIndex {
    index: MemoryIndex,
    committed: Arc<Mutex<MemoryIndex>>,
}

impl SavedIndex {
    pub fn open(committed: Arc<Mutex<MemoryIndex>>) -> Self {
        let index = committed.lock().unwrap().clone();
        SavedIndex { index, committed }
    }
}

impl EvidenceIndex for SavedIndex {
    fn insert(&mut self, posting: &Posting<'_>) {
        self.index.insert(posting);
    }

    fn read_page(
        &mut self,
        terms: &[TermId],
        selection: &mut Selection,
        direction: Direction,
        page_size: usize,
        visit: &mut dyn FnMut(&Posting<'_>),
    ) -> u64 {
        (self.index).read_page(terms, selection, direction, page_size, visit)
    }

    fn get_extent(&self, terms: &[TermId], times: &Range<i64>) -> Extent {
        self.index.get_extent(terms, times)
    }

    fn commit(&mut self, checkpoint: Vec<u8>) {
        self.index.commit(checkpoint);
        *self.committed.lock().unwrap() = self.index.clone();
    }

    fn get_checkpoint(&self) -> Option<Vec<u8>> {
        self.index.get_checkpoint()
    }

    fn expire(&mut self, before_ms: i64) {
        self.index.expire(before_ms);
    }

    fn clear(&mut self) {
        self.index.clear();
    }

    fn get_usage(&self) -> IndexUsage {
        self.index.get_usage()
    }

    fn remove_cache(&mut self, id: u32) -> bool {
        self.index.remove_cache(id)
    }

    fn append_cache(&mut self, id: u32, bytes: &[u8]) {
        self.index.append_cache(id, bytes);
    }

    fn load_cache(&self, id: u32) -> Option<Vec<u8>> {
        self.index.load_cache(id)
    }
}
