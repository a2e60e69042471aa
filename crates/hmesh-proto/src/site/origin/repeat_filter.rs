//! Recognises the entries that this node has logged recently.
//!
//! A repeat never changes a score, but logging it costs every node of the site and the uplink.
//! Shippers repeat most after an outage, when both are busiest.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Origin;
use crate::context::Context;
use crate::log::{ChunkId, LogId, Position, Stream, get_event_time};

/// Fills a table of 200 kB, in over two hours at the reference load.
const GENERATION_SIZE: usize = 28_672;
/// A busy node remembers the entries of this long, which a shipper may replay after an outage.
const REPLAY_WINDOW_MS: i64 = 600_000;
/// About 6 MB, which is [`REPLAY_WINDOW_MS`] at 1,500 entries a second.
const MAX_SEALED_GENERATIONS: usize = 32;
/// Over an hour at the reference load.
const MIN_RECOVERED_CHUNKS: usize = 224;
/// Each costs a signature check at the start.
const MAX_RECOVERED_CHUNKS: usize = 2048;

/// The hash of an entry. A collision costs the read of one chunk. A `u32` would add padding.
type EntryHash = [u8; 4];

/// Maps the hashes of entries to indexes in `chunks`.
#[derive(Default)]
struct Generation<Table> {
    chunk_indexes: Table,
    chunks: Vec<ChunkId>,
    /// The oldest and the newest event time. New events are mostly outside those of full generations.
    times_ms: Option<(i64, i64)>,
}

/// A full generation, sorted by hash.
type SealedGeneration = Generation<Vec<(EntryHash, u16)>>;

impl SealedGeneration {
    fn find_chunk(&self, hash: EntryHash, time_ms: i64) -> Option<ChunkId> {
        (self.times_ms)
            .filter(|(oldest_ms, newest_ms)| (oldest_ms..=newest_ms).contains(&&time_ms))?;
        let index = (self.chunk_indexes)
            .binary_search_by_key(&u32::from_ne_bytes(hash), |(hash, _)| {
                u32::from_ne_bytes(*hash)
            })
            .ok()?;
        Some(self.chunks[usize::from(self.chunk_indexes[index].1)])
    }
}

/// What identifies an entry in the filter.
#[derive(Clone, Copy)]
pub struct EntryKey {
    pub hash: u64,
    time_ms: i64,
}

impl EntryKey {
    fn get_short_hash(self) -> EntryHash {
        (self.hash as u32).to_ne_bytes()
    }
}

/// Maps the hashes of entries to the chunks that hold them.
pub struct RepeatFilter {
    /// Random, so that collisions differ between nodes and runs.
    seed: u64,
    current: Generation<FxHashMap<EntryHash, u16>>,
    /// The full generations, the newest first, each with the time at which it became full.
    sealed: VecDeque<(i64, SealedGeneration)>,
    corrupt_record_count: u64,
}

impl RepeatFilter {
    pub fn new(seed: u64) -> Self {
        RepeatFilter {
            seed,
            current: Generation::default(),
            sealed: VecDeque::new(),
            corrupt_record_count: 0,
        }
    }

    /// Forgets everything when storage finds new damage, which may have destroyed a first copy.
    pub fn record_damage(&mut self, corrupt_record_count: u64) {
        if std::mem::replace(&mut self.corrupt_record_count, corrupt_record_count)
            != corrupt_record_count
        {
            (self.current, self.sealed) = Default::default();
        }
    }

    pub fn compute_key(&self, entry: &[u8]) -> EntryKey {
        EntryKey {
            hash: xxh3_64_with_seed(entry, self.seed),
            time_ms: get_event_time(entry).unwrap_or(0),
        }
    }

    /// Returns the chunk in which an entry with `key` was last logged.
    pub fn find_chunk(&self, key: EntryKey) -> Option<ChunkId> {
        let hash = key.get_short_hash();
        let index = self.current.chunk_indexes.get(&hash);
        (index.map(|index| self.current.chunks[usize::from(*index)])).or_else(|| {
            (self.sealed.iter()).find_map(|(_, sealed)| sealed.find_chunk(hash, key.time_ms))
        })
    }

    /// Records that `chunk` holds the entry with `key`.
    pub fn insert(&mut self, key: EntryKey, chunk: ChunkId, clock_ms: i64) {
        if (self.current.chunk_indexes.len()).max(self.current.chunks.len()) == GENERATION_SIZE {
            self.seal_generation(clock_ms);
        }
        let current = &mut self.current;
        if current.chunks.last() != Some(&chunk) {
            current.chunks.push(chunk);
        }
        let index = (current.chunks.len() - 1) as u16;
        current.chunk_indexes.insert(key.get_short_hash(), index);
        let (oldest_ms, newest_ms) = current.times_ms.get_or_insert((key.time_ms, key.time_ms));
        (*oldest_ms, *newest_ms) = (key.time_ms.min(*oldest_ms), key.time_ms.max(*newest_ms));
    }

    fn seal_generation(&mut self, clock_ms: i64) {
        (self.sealed).retain(|(sealed_ms, _)| clock_ms - sealed_ms < REPLAY_WINDOW_MS);
        self.sealed.truncate(MAX_SEALED_GENERATIONS - 1);
        let mut chunk_indexes = Vec::from_iter(self.current.chunk_indexes.drain());
        chunk_indexes.sort_unstable_by_key(|(hash, _)| u32::from_ne_bytes(*hash));
        let sealed = SealedGeneration {
            chunk_indexes,
            chunks: std::mem::take(&mut self.current.chunks),
            times_ms: self.current.times_ms.take(),
        };
        self.sealed.push_front((clock_ms, sealed));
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
        for chunk_count in 0..MAX_RECOVERED_CHUNKS {
            let Some(log) = own_logs.last() else { return };
            let Some((chunk, offsets)) = unread.pop_chunk_of(*log) else {
                own_logs.pop();
                continue;
            };
            if chunk_count >= MIN_RECOVERED_CHUNKS
                && logs.read_chunk(chunk, |chunk| chunk.times.newest_ms)
                    < context.unix_ms - REPLAY_WINDOW_MS
            {
                return;
            }
            if logs.get_origin(chunk.log).is_none()
                || !logs.is_chunk_signed_by(chunk, identity.public_key)
            {
                continue;
            }
            logs.visit_entries(chunk, offsets, |_, entry| {
                let key = self.repeat_filter.compute_key(entry);
                self.repeat_filter.insert(key, chunk, context.clock_ms);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::harness::{Fleet, LARGE_RULE, build_key};

    /// Offers one entry for each of `sequences`, at 10 entries a second.
    fn count_new(filter: &mut RepeatFilter, sequences: Range<usize>) -> usize {
        count_new_at(filter, sequences, |sequence| 100 * sequence as i64)
    }

    fn count_new_at(
        filter: &mut RepeatFilter,
        sequences: Range<usize>,
        get_clock_ms: impl Fn(u64) -> i64,
    ) -> usize {
        let log = LogId {
            site: hmesh_identity::SiteId::from_name("port"),
            stream: Stream::Evidence,
            origin: hmesh_identity::NodeId(1),
            epoch: 0,
        };
        let insert_entry = |sequence: &usize| {
            let sequence = *sequence as u64;
            let chunk = Position { log, sequence }.get_chunk();
            // An odd factor makes the short hashes distinct.
            let key = EntryKey {
                hash: sequence.wrapping_mul(0x9e37_79b9_7f4a_7c15),
                time_ms: sequence as i64,
            };
            let known_chunk = filter.find_chunk(key);
            match known_chunk {
                Some(known_chunk) => assert_eq!(known_chunk, chunk),
                None => filter.insert(key, chunk, get_clock_ms(sequence)),
            }
            known_chunk.is_none()
        };
        sequences.filter(insert_entry).count()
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

    #[test]
    fn a_busy_node_recognises_the_repeats_of_its_replay_window_within_its_memory_limit() {
        let mut filter = RepeatFilter::new(7);
        let get_clock_ms = |sequence| 3 * sequence as i64;
        let (end, window_count) = (10 * GENERATION_SIZE, REPLAY_WINDOW_MS as usize / 3);
        assert_eq!(count_new_at(&mut filter, 0..end, get_clock_ms), end);
        assert_eq!(
            count_new_at(&mut filter, end - window_count..end, get_clock_ms),
            0
        );
        assert_eq!(count_new_at(&mut filter, 0..10, get_clock_ms), 10);
        let burst = end..end + (MAX_SEALED_GENERATIONS + 1) * GENERATION_SIZE;
        count_new_at(&mut filter, burst, |_| get_clock_ms(end as u64));
        assert_eq!(filter.sealed.len(), MAX_SEALED_GENERATIONS);
    }
}
