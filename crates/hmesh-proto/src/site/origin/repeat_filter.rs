//! Recognises the entries that this node has logged recently.
//!
//! A repeat never changes a score, but logging it costs every node of the site and the uplink.
//! Shippers repeat most after an outage, when both are busiest.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Origin;
use crate::context::Context;
use crate::log::{ChunkId, LogId, Position, Stream};

/// Fills a table of 360 kB, in over two hours at the reference load.
const GENERATION_SIZE: usize = 28_672;
/// Over an hour at the reference load.
const MAX_RECOVERED_CHUNKS: usize = 224;

#[derive(Default)]
struct Generation {
    /// Maps the hash of an entry to an index in `chunks`. A `u64` key would add padding.
    chunk_indexes: FxHashMap<[u8; 8], u16>,
    chunks: Vec<ChunkId>,
}

/// Maps the hashes of entries to the chunks that hold them.
pub struct RepeatFilter {
    /// Random, so that collisions differ between nodes and runs.
    seed: u64,
    /// The current generation and the one before.
    generations: [Generation; 2],
    corrupt_record_count: u64,
}

impl RepeatFilter {
    pub fn new(seed: u64) -> Self {
        RepeatFilter {
            seed,
            generations: Default::default(),
            corrupt_record_count: 0,
        }
    }

    /// Forgets everything when storage finds new damage, which may have destroyed a first copy.
    pub fn record_damage(&mut self, corrupt_record_count: u64) {
        if std::mem::replace(&mut self.corrupt_record_count, corrupt_record_count)
            != corrupt_record_count
        {
            self.generations = Default::default();
        }
    }

    pub fn hash_entry(&self, entry: &[u8]) -> u64 {
        xxh3_64_with_seed(entry, self.seed)
    }

    /// Returns the chunk in which the entry with `hash` was last logged.
    pub fn find_chunk(&self, hash: u64) -> Option<ChunkId> {
        self.generations.iter().find_map(|generation| {
            let index = generation.chunk_indexes.get(&hash.to_le_bytes())?;
            Some(generation.chunks[usize::from(*index)])
        })
    }

    /// Records that `chunk` holds the entry with `hash`.
    pub fn insert(&mut self, hash: u64, chunk: ChunkId) {
        let [current, previous] = &mut self.generations;
        if current.chunk_indexes.len().max(current.chunks.len()) == GENERATION_SIZE {
            std::mem::swap(current, previous);
            current.chunk_indexes.clear();
            current.chunks.clear();
        }
        if current.chunks.last() != Some(&chunk) {
            current.chunks.push(chunk);
        }
        let index = (current.chunks.len() - 1) as u16;
        current.chunk_indexes.insert(hash.to_le_bytes(), index);
    }
}

impl Origin {
    /// Fills the filter with the newest entries that earlier runs signed with the current key.
    pub fn recover_repeat_filter(&mut self, context: &mut Context) {
        let (logs, identity) = (&mut context.logs, &context.identity);
        let mut unread = logs.select_signed(identity.site, |log| {
            log.stream == Stream::Evidence && log.origin == identity.node
        });
        let mut own_logs: Vec<LogId> = unread.iter_logs().collect();
        own_logs.sort_by_cached_key(|&log| {
            let sequence = unread.get_last_range(log)?.end - 1;
            let last_chunk = Position { log, sequence }.get_chunk();
            Some(logs.read_chunk(last_chunk, |chunk| chunk.times.newest_ms))
        });
        for _ in 0..MAX_RECOVERED_CHUNKS {
            let Some(log) = own_logs.last() else { return };
            let Some((chunk, offsets)) = unread.pop_chunk_of(*log) else {
                own_logs.pop();
                continue;
            };
            if logs.get_origin(chunk.log).is_none()
                || !logs.is_chunk_signed_by(chunk, identity.public_key)
            {
                continue;
            }
            logs.visit_entries(chunk, offsets, |_, entry| {
                let hash = self.repeat_filter.hash_entry(entry);
                self.repeat_filter.insert(hash, chunk);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::{Fleet, LARGE_RULE, build_key};

    fn count_new(filter: &mut RepeatFilter, times_ms: std::ops::Range<usize>) -> usize {
        let log = LogId {
            site: hmesh_identity::SiteId::from_name("port"),
            stream: Stream::Evidence,
            origin: hmesh_identity::NodeId(1),
            epoch: 0,
        };
        let insert_entry = |time_ms: &usize| {
            let sequence = *time_ms as u64;
            let chunk = Position { log, sequence }.get_chunk();
            let hash = filter.hash_entry(&time_ms.to_le_bytes());
            let known_chunk = filter.find_chunk(hash);
            match known_chunk {
                Some(known_chunk) => assert_eq!(known_chunk, chunk),
                None => filter.insert(hash, chunk),
            }
            known_chunk.is_none()
        };
        times_ms.filter(insert_entry).count()
    }

    #[test]
    fn a_repeat_is_not_logged_after_a_restart() {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let key = build_key(LARGE_RULE, "target");
        for event_count in [10, 11, 12] {
            fleet.submit_events(0, &key, 0..event_count);
            fleet.restart_host(0);
            fleet.run_for(5000);
        }
        assert_eq!(fleet.get_mesh(1).context.counters.merged_contributions, 12);
    }

    #[test]
    fn a_repeat_is_logged_if_the_certificate_of_its_first_copy_is_lost() {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let key = build_key(LARGE_RULE, "target");
        fleet.stop_host(1);
        fleet.submit_events(0, &key, 0..3);
        fleet.hosts[0].storage.lock_content().certificates.clear();
        (0..2).for_each(|host| fleet.restart_host(host));
        fleet.submit_events(0, &key, 0..3);
        fleet.run_for(5000);
        assert_eq!(fleet.get_mesh(1).context.counters.merged_contributions, 3);
    }

    #[test]
    fn repeats_are_recognised_for_two_generations_or_until_damage() {
        let mut filter = RepeatFilter::new(7);
        assert_eq!(
            count_new(&mut filter, 0..3 * GENERATION_SIZE - 20),
            3 * GENERATION_SIZE - 20
        );
        assert_eq!(
            count_new(&mut filter, GENERATION_SIZE..3 * GENERATION_SIZE - 20),
            0
        );
        assert_eq!(count_new(&mut filter, 0..10), 10);
        filter.record_damage(0);
        assert_eq!(count_new(&mut filter, 0..10), 0);
        filter.record_damage(1);
        assert_eq!(count_new(&mut filter, 0..10), 10);
    }
}
