use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use hmesh_identity::{Certificate, NodeId, Signature, SiteId};
use hmesh_log::{
    CHUNK_ENTRIES, Entries, Floors, Storage, StoredPiece, Stream, SyncToken, TimeRange,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::MemoryFileSystem;
use crate::file_system::UnsyncedWrites;

const OPTIONS: StoreOptions = StoreOptions {
    index_memtable_facts: 64,
    max_merge_bytes: u64::MAX,
    flush_bytes: 2000,
    min_segment_bytes: 3000,
};
const DAY_MS: i64 = 86_400_000;

type Chunks = BTreeMap<ChunkKey, StoredPiece>;

struct Fixture {
    disk: Arc<MemoryFileSystem>,
    store: Store,
    sync_results: mpsc::Receiver<Result<(), String>>,
}

impl Fixture {
    fn open(disk: Arc<MemoryFileSystem>) -> Self {
        let (sender, sync_results) = mpsc::channel();
        let store = Store::open(disk.clone(), OPTIONS, move |_, result| {
            sender.send(result).unwrap()
        })
        .unwrap();
        Fixture {
            disk,
            store,
            sync_results,
        }
    }

    fn sync_store(&mut self) -> Result<(), String> {
        self.store.begin_sync(SyncToken(0));
        self.disk.complete_all_syncs();
        self.sync_results.try_recv().unwrap()
    }

    fn append_synced(&mut self, record: StoredPiece) {
        self.store
            .store_certificate(record.log, &create_certificate(record.log));
        self.store.append(record);
        self.sync_store().unwrap();
    }

    fn read_all_chunks(&mut self) -> Chunks {
        let coverage = self.store.load_coverage();
        let ids = coverage
            .iter()
            .flat_map(|(log, range)| get_chunk_indexes(log, &range).map(move |index| (log, index)));
        ids.filter_map(|id| Some((id, self.store.read_chunk(id.0, id.1).unwrap()?)))
            .collect()
    }
}

pub(super) fn create_log(origin: u64, stream: Stream) -> LogId {
    LogId {
        site: SiteId(1),
        stream,
        origin: NodeId(origin),
        epoch: 7,
    }
}

fn create_certificate(log: LogId) -> Certificate {
    Certificate::from_bytes(format!("{log:?}").as_bytes())
}

fn create_record(log: LogId, sequences: Range<u64>, time_ms: i64) -> StoredPiece {
    let mut rng = ChaCha8Rng::seed_from_u64(time_ms as u64 ^ sequences.start);
    let mut entries = Entries::default();
    sequences
        .clone()
        .for_each(|_| entries.push(&rng.random::<[u8; 4]>()));
    let (signature, times) = (Signature([rng.random(); 64]), TimeRange::from_time(time_ms));
    StoredPiece {
        log,
        first_sequence: sequences.start,
        entries,
        signature,
        times,
    }
}

pub(super) fn create_chunk(log: LogId, index: u64, time_ms: i64) -> StoredPiece {
    create_record(log, log.get_chunk_sequences(index), time_ms)
}

fn get_coverage(chunks: &Chunks) -> Coverage {
    chunks
        .values()
        .map(|chunk| {
            (
                chunk.log,
                chunk.first_sequence..chunk.first_sequence + chunk.entries.count(),
            )
        })
        .collect()
}

/// Applies one random change to both `store` and `model`.
fn apply_random_change(
    store: &mut Store,
    model: &mut Chunks,
    time_ms: i64,
    can_expire: bool,
    rng: &mut ChaCha8Rng,
) {
    let stream = [
        Stream::Evidence,
        Stream::Evidence,
        Stream::Verdict,
        Stream::Withheld,
    ][rng.random_range(0..4)];
    let id @ (log, index) = (
        create_log(rng.random_range(0..2), stream),
        rng.random_range(0..4),
    );
    let chunk = log.get_chunk_sequences(index);
    match rng.random_range(0..100) {
        0 => {
            store.remove_log(log);
            model.retain(|id, _| id.0 != log);
        }
        1..3 => {
            store.remove_chunk(log, index);
            model.remove(&id);
        }
        3..8 if can_expire => {
            let before_ms = time_ms - rng.random_range(20..150);
            let result = store.expire(before_ms, before_ms);
            let discarded = result.expired;
            let is_expired = |record: &StoredPiece| {
                record.times.newest_ms < before_ms
                    && discarded
                        .intersect(
                            record.log,
                            record.log.get_chunk_range(record.first_sequence),
                        )
                        .next()
                        .is_some()
            };
            let expired = (model.values())
                .filter(|record| record.log.stream.is_evidence() && is_expired(record));
            assert!(
                expired.map(|record| record.times.newest_ms).max() <= result.newest_evidence_ms
            );
            assert!(result.newest_evidence_ms < Some(before_ms));
            assert_eq!(
                discarded,
                get_coverage(
                    &model
                        .extract_if(.., |_, record| is_expired(record))
                        .collect()
                )
            );
        }
        choice => {
            if !model.keys().any(|id| id.0 == log) {
                store.store_certificate(log, &create_certificate(log));
            }
            let prefix = model.remove(&id).map(|record| record.entries);
            let mut entries = prefix
                .filter(|prefix| choice > 15 && prefix.count() < log.get_chunk_length().into())
                .unwrap_or_default();
            let start = chunk.start + entries.count();
            let record = create_record(
                log,
                start..chunk.end.min(start + rng.random_range(1..40)),
                time_ms,
            );
            entries.append(&record.entries);
            model.insert(
                id,
                StoredPiece {
                    first_sequence: chunk.start,
                    entries,
                    ..record
                },
            );
            store.append(record);
        }
    }
    assert_eq!(
        store.read_chunk(log, index).unwrap().as_ref(),
        model.get(&id)
    );
}

#[test]
fn every_crash_recovers_each_chunk_as_of_the_last_sync_or_later() {
    for seed in 0..150 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::open(Arc::default());
        let mut model = Chunks::new();
        // Every version of `model` since the last durable one, and the version being synced.
        let (mut versions, mut syncing_index) = (vec![model.clone()], None);
        let mut is_disk_full = false;
        for time_ms in 0..1000 {
            match rng.random_range(0..100) {
                0..20 if syncing_index.is_none() => {
                    fixture.store.begin_sync(SyncToken(0));
                    syncing_index = Some(versions.len() - 1);
                }
                0..45 => {
                    fixture.disk.set_sync_failing(rng.random_bool(0.1));
                    fixture.disk.complete_sync();
                    if let Ok(result) = fixture.sync_results.try_recv() {
                        let index = syncing_index.take().unwrap();
                        versions.drain(..if result.is_ok() { index } else { 0 });
                        is_disk_full = result.is_err_and(|error| error.contains("space"));
                    }
                }
                45..48 => {
                    let capacity_bytes = fixture.disk.get_used_bytes() + rng.random_range(0..2000);
                    fixture
                        .disk
                        .set_capacity(rng.random_bool(0.2).then_some(capacity_bytes));
                    fixture.disk.evict_page_cache();
                }
                48..50 => {
                    match rng.random_range(0..3) {
                        0 => fixture.disk.kill_process(),
                        1 => fixture.disk.lose_power(UnsyncedWrites::Drop),
                        _ => fixture
                            .disk
                            .lose_power(UnsyncedWrites::Tear { seed: rng.random() }),
                    }
                    (fixture, syncing_index) = (Fixture::open(fixture.disk), None);
                    let coverage = fixture.store.load_coverage();
                    model = fixture.read_all_chunks();
                    assert_eq!(coverage, get_coverage(&model), "seed {seed}");
                    for id in model.keys().chain(versions[0].keys()) {
                        assert!(
                            versions
                                .iter()
                                .any(|version| version.get(id) == model.get(id)),
                            "seed {seed}: {id:?}"
                        );
                    }
                    for &(log, _) in model.keys() {
                        // Only a torn batch can hold a record without its certificate.
                        if versions
                            .iter()
                            .all(|version| version.keys().any(|id| id.0 == log))
                        {
                            assert_eq!(
                                fixture.store.load_certificate(log).unwrap(),
                                Some(create_certificate(log)),
                                "seed {seed}"
                            );
                        } else {
                            fixture
                                .store
                                .store_certificate(log, &create_certificate(log));
                        }
                    }
                    versions.push(model.clone());
                }
                _ => {
                    apply_random_change(
                        &mut fixture.store,
                        &mut model,
                        time_ms,
                        !is_disk_full,
                        &mut rng,
                    );
                    versions.push(model.clone());
                }
            }
            assert_eq!(
                fixture.store.get_status().corrupt_record_count,
                0,
                "seed {seed}"
            );
        }
        assert_eq!(fixture.read_all_chunks(), model, "seed {seed}");
    }
}

/// Returns a store with a sealed segment, an unsealed segment and a WAL of several batches.
fn create_populated_fixture() -> Fixture {
    let mut fixture = Fixture::open(Arc::default());
    for index in 0..19 {
        fixture.append_synced(create_chunk(
            create_log(index % 2, Stream::Evidence),
            index / 2,
            1000,
        ));
    }
    assert_eq!(fixture.disk.list_files("").unwrap().len(), 3);
    fixture
}

#[test]
fn any_corrupt_byte_loses_at_most_one_chunk_and_is_reported() {
    let mut fixture = create_populated_fixture();
    let expected = fixture.read_all_chunks();
    let (disk, snapshot) = (fixture.disk.clone(), fixture.disk.take_snapshot());
    for name in disk.list_files("").unwrap() {
        for offset in 0..disk.get_length(&name).unwrap() {
            disk.restore_snapshot(&snapshot);
            disk.corrupt_byte(&name, offset).unwrap();
            let mut fixture = Fixture::open(disk.clone());
            let actual = fixture.read_all_chunks();
            assert!(actual.iter().all(|(id, record)| expected[id] == *record));
            assert!(actual.len() + 1 >= expected.len(), "{name} at {offset}");
            if actual.len() < expected.len() {
                assert_eq!(
                    fixture.store.get_status().corrupt_record_count,
                    1,
                    "{name} at {offset}"
                );
            }
        }
    }
}

#[test]
fn a_disk_that_fills_during_a_sync_marker_loses_no_batch() {
    let log = create_log(0, Stream::Evidence);
    let mut reference = Fixture::open(Arc::default());
    reference.append_synced(create_chunk(log, 0, 1));
    let mut fixture = Fixture::open(Arc::default());
    fixture
        .disk
        .set_capacity(Some(reference.disk.get_used_bytes() - 1));
    fixture.append_synced(create_chunk(log, 0, 1));
    fixture.disk.set_capacity(None);
    fixture.append_synced(create_chunk(log, 1, 1));
    fixture.disk.lose_power(UnsyncedWrites::Drop);
    let mut fixture = Fixture::open(fixture.disk);
    assert_eq!(fixture.read_all_chunks().len(), 2);
    assert_eq!(fixture.store.get_status().corrupt_record_count, 0);
}

#[test]
fn chunks_recovered_after_a_crash_before_the_first_sync_survive_a_power_loss() {
    let log = create_log(0, Stream::Evidence);
    let mut fixture = Fixture::open(Arc::default());
    (0..10).for_each(|index| fixture.store.append(create_chunk(log, index, 1)));
    fixture.disk.kill_process();
    let mut fixture = Fixture::open(fixture.disk);
    let expected = fixture.read_all_chunks();
    fixture.sync_store().unwrap();
    fixture.disk.lose_power(UnsyncedWrites::Drop);
    assert_eq!(Fixture::open(fixture.disk).read_all_chunks(), expected);
}

#[test]
fn an_equal_chunk_takes_space_again_only_if_its_stored_copy_is_damaged() {
    let mut fixture = create_populated_fixture();
    let expected = fixture.read_all_chunks();
    let append_all_chunks = |fixture: &mut Fixture| {
        for chunk in expected.values() {
            fixture.append_synced(chunk.clone());
        }
        fixture.store.catalog.get_totals().byte_count
    };
    let byte_counts = Vec::from_iter((0..20).map(|_| append_all_chunks(&mut fixture)));
    assert_eq!(byte_counts[14], byte_counts[19]);
    for name in fixture.disk.list_files("segment-").unwrap() {
        fixture.disk.corrupt_byte(&name, 300).unwrap();
    }
    append_all_chunks(&mut fixture);
    fixture.disk.lose_power(UnsyncedWrites::Drop);
    assert_eq!(Fixture::open(fixture.disk).read_all_chunks(), expected);
}

#[test]
fn scrubbing_reports_damage_that_no_read_has_found() {
    let mut fixture = create_populated_fixture();
    let expected = fixture.read_all_chunks();
    for name in fixture.disk.list_files("segment-").unwrap() {
        fixture.disk.corrupt_byte(&name, 300).unwrap();
    }
    let damaged = fixture.store.expire(0, 0).damaged;
    assert_eq!(damaged.count_entries(), 2 * CHUNK_ENTRIES);
    for (log, range) in damaged.iter() {
        fixture.append_synced(expected[&(log, range.start / CHUNK_ENTRIES)].clone());
    }
    assert!(fixture.store.expire(0, 0).damaged.is_empty());
    assert_eq!(fixture.store.get_status().corrupt_record_count, 2);
    assert_eq!(Fixture::open(fixture.disk).read_all_chunks(), expected);
}

#[test]
fn expiry_bounds_the_disk_despite_chunks_that_do_not_expire() {
    let mut fixture = Fixture::open(Arc::default());
    let control = create_record(create_log(9, Stream::Control), 0..1, i64::MAX);
    let dated_ahead = create_chunk(create_log(8, Stream::Evidence), 0, 9000 * DAY_MS);
    fixture.append_synced(control.clone());
    for index in 0..3000 {
        let time_ms = index as i64 * DAY_MS / 50;
        fixture.append_synced(create_chunk(
            create_log(0, Stream::Evidence),
            index,
            time_ms,
        ));
        fixture
            .store
            .expire(time_ms - 10 * DAY_MS, time_ms - 10 * DAY_MS);
        if index == 1000 {
            fixture.append_synced(dated_ahead.clone());
        }
    }
    assert!(fixture.store.get_status().oldest_evidence_ms > Some(47 * DAY_MS));
    assert!(fixture.disk.get_used_bytes() < 300_000);
    assert_eq!(
        fixture.store.read_chunk(control.log, 0).unwrap(),
        Some(control)
    );
    assert_eq!(
        fixture.store.read_chunk(dated_ahead.log, 0).unwrap(),
        Some(dated_ahead)
    );
}

#[test]
fn expiry_frees_a_full_disk() {
    let mut fixture = create_populated_fixture();
    fixture
        .disk
        .set_capacity(Some(fixture.disk.get_used_bytes()));
    let record = create_chunk(create_log(0, Stream::Evidence), 50, 5000);
    fixture.store.append(record.clone());
    assert!(fixture.sync_store().is_err());
    assert!(fixture.store.get_status().buffered_bytes > 0);
    fixture.store.expire(0, 2000);
    fixture.sync_store().unwrap();
    assert_eq!(fixture.store.get_status().buffered_bytes, 0);
    fixture.disk.lose_power(UnsyncedWrites::Drop);
    assert_eq!(
        Fixture::open(fixture.disk)
            .read_all_chunks()
            .into_values()
            .collect::<Vec<_>>(),
        [record]
    );
}

#[test]
fn a_state_value_never_survives_a_crash_without_earlier_records() {
    let log = create_log(0, Stream::Evidence);
    for seed in 0..200 {
        let mut fixture = Fixture::open(Arc::default());
        fixture.store.store_state("chunk_count", vec![0]);
        fixture.sync_store().unwrap();
        fixture.store.append(create_chunk(log, 0, 1));
        fixture.store.store_state("chunk_count", vec![1]);
        fixture.store.begin_sync(SyncToken(1));
        fixture.disk.lose_power(UnsyncedWrites::Tear { seed });
        let mut fixture = Fixture::open(fixture.disk);
        let chunk_count = fixture.store.load_state("chunk_count").unwrap()[0];
        assert!(
            fixture.read_all_chunks().len() >= chunk_count.into(),
            "seed {seed}"
        );
    }
}

#[test]
fn a_crash_loses_only_replaceable_chunks_that_are_whole_and_new() {
    let log = create_log(0, Stream::Evidence);
    for (earlier, record, survives) in [
        (None, create_chunk(log, 0, 2), false),
        (None, create_record(log, 0..5, 2), true),
        (
            Some(create_record(log, 0..5, 1)),
            create_chunk(log, 0, 2),
            true,
        ),
    ] {
        let mut fixture = Fixture::open(Arc::default());
        earlier
            .into_iter()
            .for_each(|earlier| fixture.append_synced(earlier));
        fixture.store.append_replaceable(record.clone());
        fixture.sync_store().unwrap();
        assert_eq!(
            fixture.store.read_chunk(log, 0).unwrap().as_ref(),
            Some(&record)
        );
        fixture.disk.lose_power(UnsyncedWrites::Tear { seed: 0 });
        let recovered = Fixture::open(fixture.disk)
            .store
            .read_chunk(log, 0)
            .unwrap();
        assert_eq!(recovered, survives.then_some(record));
    }
}

#[test]
fn a_replaceable_chunk_is_durable_after_two_expiry_passes() {
    let log = create_log(0, Stream::Evidence);
    for (pass_count, survives) in [(1, false), (2, true)] {
        let mut fixture = Fixture::open(Arc::default());
        fixture.store.append_replaceable(create_chunk(log, 0, 2));
        for _ in 0..pass_count {
            fixture.store.expire(i64::MIN, i64::MIN);
            fixture.sync_store().unwrap();
        }
        fixture.disk.lose_power(UnsyncedWrites::Drop);
        let recovered = Fixture::open(fixture.disk)
            .store
            .read_chunk(log, 0)
            .unwrap();
        assert_eq!(recovered.is_some(), survives);
    }
}

#[test]
fn a_replaceable_chunk_is_durable_on_request() {
    let log = create_log(0, Stream::Evidence);
    let mut fixture = Fixture::open(Arc::default());
    fixture.store.append_replaceable(create_chunk(log, 0, 2));
    fixture.sync_store().unwrap();
    fixture.store.persist_replaceable();
    fixture.sync_store().unwrap();
    fixture.disk.lose_power(UnsyncedWrites::Drop);
    let recovered = Fixture::open(fixture.disk)
        .store
        .read_chunk(log, 0)
        .unwrap();
    assert_eq!(recovered, Some(create_chunk(log, 0, 2)));
}

#[test]
fn flushed_replaceable_chunks_start_no_wal_file_until_an_expiry_pass_or_a_request() {
    let triggers: [fn(&mut Store); 2] = [Store::persist_replaceable, |store| {
        drop(store.expire(i64::MIN, i64::MIN))
    }];
    for trigger in triggers {
        let log = create_log(0, Stream::Evidence);
        let mut fixture = Fixture::open(Arc::default());
        for index in 0..40 {
            fixture
                .store
                .append_replaceable(create_chunk(log, index, 2));
            fixture.sync_store().unwrap();
        }
        assert_eq!(list_file_ids(&*fixture.disk, "wal-").unwrap(), [1]);
        trigger(&mut fixture.store);
        fixture.sync_store().unwrap();
        fixture.disk.lose_power(UnsyncedWrites::Drop);
        let recovered = Fixture::open(fixture.disk).read_all_chunks();
        assert!((0..35).all(|index| recovered[&(log, index)] == create_chunk(log, index, 2)));
    }
}

#[test]
fn a_newer_format_version_is_refused() {
    let disk = Arc::new(MemoryFileSystem::default());
    let mut writer = frame::FrameWriter::new(0);
    writer.push_frame(&wal::WalFrame::Header { version: 3 });
    disk.create_file("wal-0000000001").unwrap();
    disk.append("wal-0000000001", &writer.bytes).unwrap();
    let error = Store::open(disk, OPTIONS, |_, _| {}).err().unwrap();
    assert_eq!(
        error.to_string(),
        "wal-0000000001 has format version 3; this release reads versions up to 2"
    );
}

#[test]
fn a_floor_deletes_replicas_and_keeps_own_evidence_also_from_segments_that_mix_them() {
    let mut fixture = Fixture::open(Arc::default());
    let [own_log, peer_log] = [1, 2].map(|origin| create_log(origin, Stream::Evidence));
    for index in 0..600 {
        // Until the floors name the node, its chunks share segments with its peers'.
        let own_node = NodeId(u64::from(index >= 200));
        let replica_ms = if index < 200 {
            i64::MIN
        } else {
            index as i64 - 50
        };
        (fixture.store).set_floors(Floors {
            replica_ms,
            deletable: [own_log, peer_log]
                .map(|log| (log, 0..u64::MAX))
                .into_iter()
                .collect(),
            ..Floors::keep_all(own_node)
        });
        for log in [own_log, peer_log] {
            fixture.append_synced(create_chunk(log, index, index as i64));
        }
        fixture.store.expire(i64::MIN, i64::MIN);
    }
    fixture.sync_store().unwrap();
    fixture.disk.lose_power(UnsyncedWrites::Drop);
    let chunks = Fixture::open(fixture.disk).read_all_chunks();
    let count_chunks = |log| chunks.keys().filter(|id| id.0 == log).count();
    assert_eq!(count_chunks(own_log), 600);
    assert!((50..120).contains(&count_chunks(peer_log)));
}

#[test]
fn a_floor_deletes_only_the_chunks_whose_entries_are_all_deletable() {
    for deletable_count in [0, 1, 150, 299] {
        let mut fixture = Fixture::open(Arc::default());
        let log = create_log(2, Stream::Evidence);
        for index in 0..300 {
            fixture.append_synced(create_chunk(log, index, index as i64));
        }
        // The last entry of the following chunk is missing.
        let end = (deletable_count + 1) * CHUNK_ENTRIES - 1;
        (fixture.store).set_floors(Floors {
            replica_ms: i64::MAX,
            deletable: [(log, 0..end)].into_iter().collect(),
            ..Floors::keep_all(NodeId(1))
        });
        for _ in 0..20 {
            fixture.store.expire(i64::MIN, i64::MIN);
            fixture.sync_store().unwrap();
        }
        fixture.disk.lose_power(UnsyncedWrites::Drop);
        let chunks = Fixture::open(fixture.disk).read_all_chunks();
        assert!((deletable_count..300).all(|index| chunks.contains_key(&(log, index))));
        assert!(chunks.len() as u64 <= 300 - deletable_count / 2);
    }
}

/// Returns a store whose first segment is due at `10 * DAY_MS`, and a chunk in it that is not.
fn create_mixed_segment() -> (Fixture, StoredPiece) {
    let mut fixture = Fixture::open(Arc::default());
    let unexpired = create_chunk(create_log(5, Stream::Evidence), 0, 20 * DAY_MS);
    fixture.append_synced(unexpired.clone());
    // Short chunks, so that the unexpired one is less than a tenth of its segment.
    for start in (0..200).map(|index| index * CHUNK_ENTRIES) {
        let log = create_log(1, Stream::Evidence);
        fixture.append_synced(create_record(log, start..start + 1, 1000));
    }
    let first_segment = fixture.store.catalog.segments.values().next().unwrap();
    assert!(first_segment.expiry_ms < 10 * DAY_MS);
    fixture.store.expire(i64::MIN, i64::MIN);
    fixture.sync_store().unwrap();
    (fixture, unexpired)
}

#[test]
fn expiry_on_a_full_disk_keeps_unexpired_chunks_and_reports_no_damage() {
    let (mut fixture, unexpired) = create_mixed_segment();
    let segment_count = fixture.disk.list_files("segment-").unwrap().len();
    fixture.disk.set_capacity(Some(0));
    fixture.store.store_state("name", vec![1]);
    assert!(fixture.sync_store().is_err());
    fixture.store.expire(10 * DAY_MS, 10 * DAY_MS);
    assert!(fixture.sync_store().is_err());
    assert!(fixture.disk.list_files("segment-").unwrap().len() < segment_count);
    fixture.disk.kill_process();
    fixture.disk.set_capacity(None);

    let mut fixture = Fixture::open(fixture.disk);
    assert_eq!(fixture.store.get_status().corrupt_record_count, 0);
    fixture.store.expire(10 * DAY_MS, 10 * DAY_MS);
    fixture.sync_store().unwrap();
    fixture.store.expire(10 * DAY_MS, 10 * DAY_MS);
    assert_eq!(
        Vec::from_iter(fixture.read_all_chunks().into_values()),
        [unexpired]
    );
    assert!(fixture.disk.list_files("expired-").unwrap().is_empty());
}

#[test]
fn an_unreadable_segment_loses_nothing_and_delays_no_other_expiry() {
    let (mut fixture, unexpired) = create_mixed_segment();
    let segments = fixture.disk.list_files("segment-").unwrap();
    for name in &segments[..2] {
        fixture.disk.set_unreadable_range(name, 0..u64::MAX);
    }
    assert!(fixture.store.read_chunk(unexpired.log, 0).is_err());
    assert!(fixture.store.load_certificate(unexpired.log).is_err());
    for _ in 0..2 {
        fixture.store.expire(10 * DAY_MS, 10 * DAY_MS);
        fixture.sync_store().unwrap();
    }
    assert_eq!(fixture.disk.list_files("segment-").unwrap(), segments[..1]);

    fixture.disk.set_unreadable_range(&segments[0], 0..0);
    assert_eq!(
        fixture.store.read_chunk(unexpired.log, 0).unwrap(),
        Some(unexpired)
    );
    assert_eq!(fixture.store.get_status().corrupt_record_count, 0);
}

#[test]
fn a_log_that_grows_during_a_read_error_keeps_its_certificate() {
    let (mut fixture, first) = create_mixed_segment();
    let name = &fixture.disk.list_files("segment-").unwrap()[0];
    fixture.disk.set_unreadable_range(name, 0..u64::MAX);
    for index in 1..20 {
        (fixture.store).append(create_chunk(first.log, index, 40 * DAY_MS));
        fixture.sync_store().unwrap();
    }
    fixture.disk.set_unreadable_range(name, 0..0);
    fixture.store.expire(30 * DAY_MS, 30 * DAY_MS);
    fixture.sync_store().unwrap();
    let mut fixture = Fixture::open(fixture.disk);
    assert_eq!(
        fixture.store.load_certificate(first.log).unwrap(),
        Some(create_certificate(first.log))
    );
}

#[test]
fn scrubbing_reports_chunks_that_cannot_be_read() {
    let (mut fixture, first) = create_mixed_segment();
    let location = fixture.store.catalog.locate_chunk((first.log, 0)).unwrap();
    let offset = u64::from(location.unwrap().offset);
    let name = &fixture.disk.list_files("segment-").unwrap()[0];
    fixture.disk.set_unreadable_range(name, offset..offset + 1);
    let discarded = fixture.store.expire(i64::MIN, i64::MIN);
    assert!(discarded.unreadable.contains_range(first.log, &(0..64)));
    assert!(discarded.damaged.is_empty());
}

#[test]
fn a_missing_or_emptied_file_is_counted_once() {
    for (prefix, is_emptied) in [
        ("segment-", false),
        ("segment-", true),
        ("wal-", false),
        ("wal-", true),
    ] {
        let disk = create_populated_fixture().disk;
        let name = &disk.list_files(prefix).unwrap()[0];
        disk.remove_file(name).unwrap();
        if is_emptied {
            disk.create_file(name).unwrap();
        }
        for expected_count in [1, 0] {
            let mut fixture = Fixture::open(disk.clone());
            let status = fixture.store.get_status();
            assert_eq!(status.corrupt_record_count, expected_count, "{name}");
            fixture.sync_store().unwrap();
        }
    }
}

#[test]
fn damage_in_a_batch_without_a_sync_marker_is_told_from_a_torn_write() {
    const SECTOR_BYTES: usize = 512;
    let mut fixture = Fixture::open(Arc::default());
    fixture.sync_store().unwrap();
    let name = &fixture.disk.list_files("wal-").unwrap()[0];
    let start = fixture.disk.get_length(name).unwrap() as usize;
    for index in 0..3 {
        (fixture.store).append(create_chunk(create_log(0, Stream::Evidence), index, 1));
    }
    fixture.store.begin_sync(SyncToken(0));
    let batch = fixture.disk.read_file(name).unwrap();
    let count_corrupt_records = |content: &[u8]| {
        let disk = Arc::new(MemoryFileSystem::default());
        disk.set_sector_bytes(SECTOR_BYTES as u64);
        disk.create_file(name).unwrap();
        disk.append(name, content).unwrap();
        Fixture::open(disk).store.get_status().corrupt_record_count
    };
    for offset in start..batch.len() {
        // Direct writes pad the last block.
        let mut content = batch.clone();
        content.resize(4096, 0);
        content[offset] ^= 1;
        assert_eq!(count_corrupt_records(&content), 1, "flipped at {offset}");
        assert_eq!(
            count_corrupt_records(&batch[..offset]),
            0,
            "cut at {offset}"
        );
        let sector_start = offset - offset % SECTOR_BYTES;
        content[sector_start.max(start)..sector_start + SECTOR_BYTES].fill(0);
        assert_eq!(count_corrupt_records(&content), 0, "zeroed at {offset}");
    }
}

#[test]
fn blocks_of_an_older_wal_are_not_replayed() {
    let log = create_log(0, Stream::Evidence);
    let mut fixture = Fixture::open(Arc::default());
    fixture.append_synced(create_record(log, 0..1, 1));
    fixture.append_synced(create_record(log, 0..2, 1));
    let old_content = fixture.disk.read_file("wal-0000000001").unwrap();
    let acknowledged = create_record(log, 0..1, 2);
    fixture.store.wal.request_rotation([]);
    fixture.append_synced(acknowledged.clone());
    // The file has grown, but its new blocks were not written before the power loss.
    let (disk, name) = (fixture.disk, "wal-0000000002");
    let length = disk.get_length(name).unwrap() as usize;
    disk.append(name, &old_content[length..]).unwrap();
    let recovered = Fixture::open(disk).store.read_chunk(log, 0).unwrap();
    assert_eq!(recovered, Some(acknowledged));
}

#[test]
fn a_truncated_last_batch_is_dropped_whole_so_that_peers_refill_it() {
    let log = create_log(0, Stream::Evidence);
    let mut fixture = Fixture::open(Arc::default());
    fixture.sync_store().unwrap();
    let name = &fixture.disk.list_files("wal-").unwrap()[0];
    let start = fixture.disk.get_length(name).unwrap() as usize;
    fixture.append_synced(create_record(log, 0..3, 1));
    let content = fixture.disk.read_file(name).unwrap();
    for (length, is_kept) in [
        (content.len(), true),
        (start.midpoint(content.len()), false),
    ] {
        let disk = Arc::new(MemoryFileSystem::default());
        disk.create_file(name).unwrap();
        disk.append(name, &content[..length]).unwrap();
        let mut reopened = Fixture::open(disk);
        assert_eq!(
            reopened.store.read_chunk(log, 0).unwrap().is_some(),
            is_kept
        );
        reopened.append_synced(create_record(log, 0..3, 1));
        assert!(reopened.store.read_chunk(log, 0).unwrap().is_some());
    }
}
