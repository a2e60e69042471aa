//! Opens and uses a store whose WAL and segment files were altered. Checksums are recomputed for
//! half of the inputs, so that the decoders behind them see the altered bytes.

#![no_main]

use std::sync::{Arc, LazyLock};

use hmesh_identity::{Certificate, NodeId, Signature, SiteId};
use hmesh_proto::{
    CHUNK_ENTRIES, Entries, LogId, Storage, StoredPiece, Stream, SyncToken, TimeRange,
};
use hmesh_store::{FileSystem, MemoryFileSystem, Store, StoreOptions};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const OPTIONS: StoreOptions = StoreOptions {
    flush_bytes: 300,
    min_segment_bytes: 500,
    index_memtable_facts: 64,
    max_merge_bytes: u64::MAX,
};

static ORIGINAL: LazyLock<Arc<MemoryFileSystem>> = LazyLock::new(|| {
    let disk = Arc::new(MemoryFileSystem::default());
    let mut store = Store::open(disk.clone(), OPTIONS, |_, _| {}).unwrap();
    for index in 0..20 {
        append_record(&mut store, &disk, 0, index * 16);
        if index % 6 == 0 {
            append_record(&mut store, &disk, 1, index / 6 * 16);
        }
    }
    store.store_state("name", vec![1, 2, 3]);
    store.remove_chunk(create_log(0), 1);
    append_record(&mut store, &disk, 2, 0);
    disk
});

fn create_log(origin: u64) -> LogId {
    LogId {
        site: SiteId(1),
        stream: Stream::Evidence,
        origin: NodeId(origin),
        epoch: 0,
    }
}

fn append_record(store: &mut Store, disk: &MemoryFileSystem, origin: u64, first_sequence: u64) {
    let log = create_log(origin);
    store.store_certificate(log, &Certificate::from_bytes(b"certificate"));
    store.append(StoredPiece {
        log,
        first_sequence,
        entries: Entries::from_bytes(vec![1; 32]),
        signature: Signature([0; 64]),
        times: TimeRange::from_time(first_sequence as i64),
    });
    store.begin_sync(SyncToken(0));
    disk.complete_all_syncs();
}

fn recompute_checksums(content: &mut [u8]) -> Option<()> {
    let mut offset = 0;
    loop {
        let (header, remainder) = content[offset..].split_at_mut_checked(12)?;
        let length = u32::from_le_bytes(*header.first_chunk()?) as usize;
        header[4..8].copy_from_slice(&xxh3_64(remainder.get(..length)?).to_le_bytes()[..4]);
        let checksum = xxh3_64_with_seed(&header[..8], offset as u64);
        header[8..].copy_from_slice(&checksum.to_le_bytes()[..4]);
        offset += 12 + length;
    }
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(usize, u16, Vec<u8>)>)| {
    let (has_valid_checksums, edits) = input;
    let disk = Arc::new(MemoryFileSystem::default());
    let names = ORIGINAL.list_files("").unwrap();
    for (file_index, name) in names.iter().enumerate() {
        let mut content = ORIGINAL.read_file(name).unwrap();
        for (_, offset, bytes) in edits
            .iter()
            .filter(|edit| edit.0 % names.len() == file_index)
        {
            let start = usize::from(*offset) % (content.len() + 1);
            let end = if bytes.is_empty() {
                content.len()
            } else {
                content.len().min(start + bytes.len())
            };
            content.splice(start..end, bytes.iter().copied());
        }
        if has_valid_checksums {
            recompute_checksums(&mut content);
        }
        disk.create_file(name).unwrap();
        disk.append(name, &content).unwrap();
    }
    let Ok(mut store) = Store::open(disk.clone(), OPTIONS, |_, _| {}) else {
        assert!(has_valid_checksums, "damage must not prevent a start");
        return;
    };
    for (log, range) in store.load_coverage().iter() {
        _ = store.load_certificate(log);
        for sequence in range.step_by(CHUNK_ENTRIES as usize) {
            _ = store.read_chunk(log, sequence / CHUNK_ENTRIES);
        }
    }
    store.expire(200, 200);
    for index in 0..4 {
        append_record(&mut store, &disk, 3, index * 16);
    }
    assert_eq!(
        store
            .read_chunk(create_log(3), 0)
            .unwrap()
            .unwrap()
            .entries
            .count(),
        CHUNK_ENTRIES
    );
});
