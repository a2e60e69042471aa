//! Keeps a watch's stored facts from the index until all its sites have sent those of the same times.
//!
//! A search finds the earliest witness in the index, and the decider then awaits every site's pages back to that.
//! With all pages in the index, the witness would recede with each, until a busy key's whole history was loaded.

use std::collections::BTreeMap;

use hmesh_correlate::Fact;

/// After this time a slow site is left to the decider's own wait, which needs a witness.
const BUFFER_TIMEOUT_MS: i64 = 1000;
/// About 10 MB for all watches.
const MAX_BUFFERED_FACTS: usize = 1 << 17;

struct PageBuffer {
    facts: Vec<Fact>,
    /// All of `facts` are older.
    end_ms: i64,
    deadline_ms: i64,
}

#[derive(Default)]
pub struct PageBuffers {
    /// By the id of the watch.
    buffers: BTreeMap<u64, PageBuffer>,
    fact_count: usize,
}

impl PageBuffers {
    pub fn open_buffer(&mut self, id: u64, clock_ms: i64) {
        self.buffers.entry(id).or_insert(PageBuffer {
            facts: Vec::new(),
            end_ms: i64::MAX,
            deadline_ms: clock_ms + BUFFER_TIMEOUT_MS,
        });
    }

    pub fn list_ids(&self) -> Vec<u64> {
        self.buffers.keys().copied().collect()
    }

    /// Returns the time below which the index may lack facts that the watch `id` has received.
    pub fn get_end_ms(&self, id: u64) -> Option<i64> {
        Some(self.buffers.get(&id)?.end_ms)
    }

    /// Adds the page `facts`, and returns those for the index, or `None` if it is as complete as before.
    /// `loading_end_ms` is the time below which a site has yet to send its facts.
    pub fn release_facts(
        &mut self,
        (id, facts): (u64, Vec<Fact>),
        loading_end_ms: Option<i64>,
        clock_ms: i64,
    ) -> Option<Vec<Fact>> {
        let Some(buffer) = self.buffers.get_mut(&id) else {
            return Some(facts);
        };
        self.fact_count += facts.len();
        buffer.facts.extend(facts);
        let may_wait = clock_ms < buffer.deadline_ms && self.fact_count <= MAX_BUFFERED_FACTS;
        let Some(end_ms) = loading_end_ms.filter(|_| may_wait) else {
            return Some(self.remove_buffer(id));
        };
        let has_advanced = std::mem::replace(&mut buffer.end_ms, end_ms) != end_ms;
        let is_loaded = |fact: &mut Fact| fact.contribution.time_ms >= end_ms;
        let released = Vec::from_iter(buffer.facts.extract_if(.., is_loaded));
        self.fact_count -= released.len();
        (has_advanced || !released.is_empty()).then_some(released)
    }

    pub fn remove_buffer(&mut self, id: u64) -> Vec<Fact> {
        let facts = self
            .buffers
            .remove(&id)
            .map_or(Vec::new(), |buffer| buffer.facts);
        self.fact_count -= facts.len();
        facts
    }
}
