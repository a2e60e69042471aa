//! Finds lines by their keys. An alert's lines come in many pages, so each segment that one page has
//! read keeps an index for the next ones.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hmesh_alerts::OriginalLine;
use hmesh_proto::LineKey;

use super::{CURRENT_FILE_NAME, LineRecord, LineStore, is_compressed};

/// A page ends with the line that reaches this size.
const PAGE_BYTES: usize = 16 << 10;
/// An index takes about 250 KB. Further segments are indexed again for each page.
const MAX_INDEX_COUNT: usize = 64;
/// The cache is freed after this time without a lookup.
const CACHE_TIMEOUT: Duration = Duration::from_secs(10);

/// The start of a record.
pub(super) struct RecordHead<'a> {
    pub time_ms: i64,
    offset: usize,
    /// Comma-separated.
    fingerprints: &'a str,
}

/// Returns the records in `bytes` whose start is readable.
pub(super) fn list_records(bytes: &[u8]) -> impl Iterator<Item = RecordHead<'_>> {
    memchr::memchr_iter(b'\n', bytes).filter_map(|index| {
        let record = bytes[index + 1..].strip_prefix(b"[")?;
        let head = str::from_utf8(&record[..memchr::memchr2(b']', b'\n', record)?]).ok()?;
        let (time, fingerprints) = head.split_once(',')?;
        Some(RecordHead {
            time_ms: time.parse().ok()?,
            offset: index + 1,
            fingerprints: fingerprints.strip_prefix('[')?,
        })
    })
}

/// Returns the records of a segment, up to the first error.
pub(super) fn read_segment(file: File) -> Vec<u8> {
    let (mut reader, mut bytes) = (std::io::BufReader::new(&file), Vec::new());
    _ = match is_compressed(&mut reader) {
        true => zstd::stream::copy_decode(reader, &mut bytes),
        // A device could be endless.
        false => file.metadata().and_then(|metadata| {
            reader
                .take(metadata.len())
                .read_to_end(&mut bytes)
                .map(drop)
        }),
    };
    bytes
}

fn hash_key(time_ms: i64, fingerprint: u32) -> u32 {
    fingerprint ^ (time_ms as u32).wrapping_mul(0x9e37_79b1)
}

/// A segment's number, and its file's length and modification time.
type SegmentVersion = (u64, u64, Option<SystemTime>);

#[derive(Default)]
pub(super) struct LookupCache {
    /// The [`hash_key`] and the offset of each record's keys, sorted.
    indexes: BTreeMap<SegmentVersion, Arc<[(u32, u32)]>>,
    /// The segment that was read last, and its records.
    content: (Option<SegmentVersion>, Vec<u8>),
    lookup_count: u64,
    #[cfg(test)]
    read_count: usize,
}

impl LookupCache {
    /// Calls `visit` with the index of each of `keys` that the segment may have, and its record.
    fn visit_records(
        &mut self,
        number: u64,
        file: File,
        keys: &[LineKey],
        mut visit: impl FnMut(usize, LineRecord),
    ) {
        let Ok(metadata) = file.metadata() else {
            return;
        };
        let (version, mut file) = (
            (number, metadata.len(), metadata.modified().ok()),
            Some(file),
        );
        let index = self.indexes.get(&version).cloned().unwrap_or_else(|| {
            let index = build_index(self.load_content(version, &mut file));
            self.indexes
                .retain(|(other_number, ..), _| *other_number != number);
            if self.indexes.len() < MAX_INDEX_COUNT {
                self.indexes.insert(version, index.clone());
            }
            index
        });
        for (key_index, key) in keys.iter().enumerate() {
            let hash = hash_key(key.time_ms, key.fingerprint);
            let entries = &index[index.partition_point(|entry| entry.0 < hash)..];
            for (_, offset) in entries.iter().take_while(|entry| entry.0 == hash) {
                let rest = self
                    .load_content(version, &mut file)
                    .get(*offset as usize..)
                    .unwrap_or_default();
                let length = memchr::memchr(b'\n', rest).unwrap_or(rest.len());
                if let Ok(record) = serde_json::from_slice(&rest[..length]) {
                    visit(key_index, record);
                }
            }
        }
    }

    fn load_content(&mut self, version: SegmentVersion, file: &mut Option<File>) -> &[u8] {
        if let Some(file) = file.take_if(|_| self.content.0 != Some(version)) {
            self.content = (Some(version), read_segment(file));
            #[cfg(test)]
            {
                self.read_count += 1;
            }
        }
        &self.content.1
    }
}

fn build_index(bytes: &[u8]) -> Arc<[(u32, u32)]> {
    let mut entries = Vec::from_iter(list_records(bytes).flat_map(|record| {
        (record
            .fingerprints
            .split(',')
            .filter_map(|text| text.parse().ok()))
        .map(move |fingerprint| (hash_key(record.time_ms, fingerprint), record.offset as u32))
    }));
    entries.sort_unstable();
    entries.into()
}

impl LineStore {
    /// Returns a page of the first keys' encoded [`OriginalLine`] values, each `None` if it is not kept.
    /// Runs one lookup at a time, off the event loop.
    pub async fn find_lines(self: Arc<Self>, keys: Vec<LineKey>) -> Vec<Option<String>> {
        let Ok(_slot) = self.free_lookup_slots.try_acquire() else {
            return Vec::new();
        };
        let mut cache = self.lookup_cache.clone().lock_owned().await;
        cache.lookup_count += 1;
        let (shared_cache, lookup_count) = (self.lookup_cache.clone(), cache.lookup_count);
        tokio::spawn(async move {
            tokio::time::sleep(CACHE_TIMEOUT).await;
            let mut cache = shared_cache.lock().await;
            if cache.lookup_count == lookup_count {
                (cache.indexes, cache.content) = Default::default();
            }
        });
        let store = self.clone();
        tokio::task::spawn_blocking(move || {
            let lines = store.search_segments(&keys, &mut cache).into_iter();
            let mut byte_count = 0;
            (lines.map(|line| Some(line?.encode())))
                .take_while(|line| {
                    let has_room = byte_count < PAGE_BYTES;
                    byte_count += line.as_ref().map_or(0, String::len);
                    has_room
                })
                .collect()
        })
        .await
        .unwrap_or_default()
    }

    pub(super) fn search_segments(
        &self,
        keys: &[LineKey],
        cache: &mut LookupCache,
    ) -> Vec<Option<OriginalLine>> {
        let state = self.state.lock();
        // Opened under the lock, because an append may rename it.
        let mut current_file = Some(File::open(self.directory.join(CURRENT_FILE_NAME)));
        let segments = Vec::from_iter(state.sealed.iter().copied().chain([state.current]));
        drop(state);
        let mut lines = vec![None; keys.len()];
        for segment in segments.iter().rev() {
            let opened_file = current_file.take();
            let is_needed = (keys.iter().zip(&lines))
                .any(|(key, line)| line.is_none() && segment.may_contain(key));
            let open_file = || File::open(self.directory.join(segment.get_file_name()));
            if is_needed && let Ok(file) = opened_file.unwrap_or_else(open_file) {
                cache.visit_records(segment.number, file, keys, |index, record| {
                    if keys[index].time_ms == record.0
                        && record.1.contains(&keys[index].fingerprint)
                    {
                        lines[index] = lines[index]
                            .take()
                            .max(Some(self.authenticator.check_record(&record)));
                    }
                });
            }
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::super::MAX_QUEUED_LOOKUPS;
    use super::super::tests::append_line;
    use super::*;

    #[tokio::test]
    async fn lines_come_in_pages_and_an_overloaded_store_denies_none() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(LineStore::open(directory.path(), 1 << 24, [1; 32]).unwrap());
        let line = "x".repeat(PAGE_BYTES / 4);
        let keys = Vec::from_iter((0..64).map(|index| append_line(&store, 5, index, &line)));
        let page = store.clone().find_lines(keys.clone()).await;
        assert_eq!(page.iter().flatten().count(), 4);
        assert_eq!(page.len(), 4);

        let _slots = store
            .free_lookup_slots
            .acquire_many(MAX_QUEUED_LOOKUPS as u32)
            .await;
        assert_eq!(store.clone().find_lines(keys).await, []);
    }

    #[tokio::test]
    async fn the_pages_of_one_alert_read_each_segment_a_bounded_number_of_times() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(LineStore::open(directory.path(), 200_000, [1; 32]).unwrap());
        let keys =
            Vec::from_iter((0..4000).map(|index| append_line(&store, 5, index, &"x".repeat(80))));
        for page in keys.chunks(64) {
            let lines = store.clone().find_lines(page.to_vec()).await;
            assert_eq!(lines.iter().flatten().count(), page.len());
        }
        let segment_count = store.state.lock().sealed.len() + 1;
        assert!(segment_count > 8, "{segment_count}");
        // A page that spans two segments reads the older one last.
        assert!(store.lookup_cache.lock().await.read_count <= 4 * segment_count);
    }
}
