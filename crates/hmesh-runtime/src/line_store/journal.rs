//! Makes a few lines durable with the sync of their evidence, instead of one of their own.
//!
//! The lines since the last submission are copied to one of [`SLOT_COUNT`] state values of the mesh's
//! store, which its write-ahead log covers. A slot is reused only after the line files have been
//! synced, so they need one sync for that many submissions. A start restores what a power loss took.
//!
//! A slot has the number of the lines' segment, as 8 little-endian bytes, and their records.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;

use hmesh_proto::{Storage, TimeRange};

use super::lookup::{list_records, read_segment};
use super::{CURRENT_FILE_NAME, LineStore};

const SLOT_COUNT: usize = 64;
/// More lines are synced in their file, since the store keeps every slot in memory.
const MAX_SLOT_BYTES: usize = 8 << 10;

fn format_slot_name(index: usize) -> String {
    format!("matched-lines-{index}")
}

/// What makes the lines that were appended so far durable.
pub struct LineCommit {
    /// The name and the value of a state that the mesh must store before its next sync.
    pub state: Option<(String, Vec<u8>)>,
    /// The argument for [`LineStore::sync_lines`].
    pub append_count: u64,
}

#[derive(Default)]
pub(super) struct Journal {
    /// The content of the next slot.
    pending: Vec<u8>,
    /// For each slot whose lines are not yet synced in their file, oldest first: its last append.
    unsynced_slots: VecDeque<u64>,
    next_slot: usize,
    /// The last append that only a sync of the files makes durable.
    required_count: u64,
}

impl Journal {
    /// Records that the append number `append_count` has added `records` to the segment `number`.
    pub fn record_append(&mut self, append_count: u64, number: u64, records: &[u8]) {
        if self.pending.len() + records.len() > MAX_SLOT_BYTES {
            return self.require_sync(append_count);
        }
        if self.pending.is_empty() {
            self.pending.extend(number.to_le_bytes());
        }
        self.pending.extend_from_slice(records);
    }

    /// Leaves the first `append_count` appends, which are all so far, to a sync of the files.
    pub fn require_sync(&mut self, append_count: u64) {
        self.pending.clear();
        self.required_count = append_count;
    }

    /// Frees the slots of the first `append_count` appends, which are synced in their files.
    pub fn record_sync(&mut self, append_count: u64) {
        self.unsynced_slots
            .retain(|last_count| *last_count > append_count);
    }

    /// `append_count` is the number of appends so far.
    pub fn take_commit(&mut self, append_count: u64) -> LineCommit {
        if self.unsynced_slots.len() == SLOT_COUNT {
            self.require_sync(append_count);
        }
        let state = (!self.pending.is_empty()).then(|| {
            self.unsynced_slots.push_back(append_count);
            self.next_slot = (self.next_slot + 1) % SLOT_COUNT;
            (
                format_slot_name(self.next_slot),
                std::mem::take(&mut self.pending),
            )
        });
        LineCommit {
            state,
            append_count: self.required_count,
        }
    }
}

impl LineStore {
    /// Appends the lines in the slots of `storage` that their segments lack, syncs those, and empties the slots.
    pub fn restore_lines(&self, storage: &mut dyn Storage) -> io::Result<()> {
        let slots = Vec::from_iter((0..SLOT_COUNT).map(format_slot_name).filter_map(|name| {
            let value = storage
                .load_state(&name)
                .filter(|value| !value.is_empty())?;
            Some((name, value))
        }));
        self.restore_slots(slots.iter().map(|(_, value)| &value[..]))?;
        for (name, _) in slots {
            storage.store_state(&name, Vec::new());
        }
        Ok(())
    }

    fn restore_slots<'a>(&self, slots: impl Iterator<Item = &'a [u8]>) -> io::Result<()> {
        let mut slots_by_segment = BTreeMap::<_, Vec<_>>::new();
        for (number, records) in slots.filter_map(<[u8]>::split_first_chunk) {
            slots_by_segment
                .entry(u64::from_le_bytes(*number))
                .or_default()
                .push(records);
        }
        let mut buffer = self.create_buffer();
        for (number, slots) in slots_by_segment {
            let mut state = self.state.lock();
            let current_number = state.current.number;
            let file_name = match state.find_sealed(number) {
                Some(segment) => segment.get_file_name(),
                // The segment has been evicted.
                None if number < current_number => continue,
                None => CURRENT_FILE_NAME.into(),
            };
            // After a crash of the process alone, the lines are only in the page cache.
            let file = File::open(self.directory.join(file_name));
            let bytes = file
                .and_then(|file| file.sync_data().map(|()| read_segment(file)))
                .unwrap_or_default();
            state.has_new_names |= !bytes.is_empty();
            for records in slots
                .into_iter()
                .filter(|records| memchr::memmem::find(&bytes, records).is_none())
            {
                buffer.bytes.extend_from_slice(records);
                for record in list_records(records) {
                    buffer.times = buffer.times.merge(TimeRange::from_time(record.time_ms));
                }
            }
        }
        self.append_lines(&mut buffer)?;
        self.state.lock().journal.pending.clear();
        self.sync_files()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::tests::{append_unsynced_line, build_intact};
    use super::*;

    /// Cuts the power after each submission: the file keeps its synced length, and the slots their values.
    #[tokio::test]
    async fn every_committed_line_survives_a_power_loss_with_one_sync_for_many() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(LineStore::open(directory.path(), 1 << 24, [1; 32]).unwrap());
        let path = store.directory.join(CURRENT_FILE_NAME);
        let (mut slots, mut keys, mut expected) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut synced_bytes, mut synced_count, mut sync_count) = (Vec::new(), 0, 0);
        for index in 0..150 {
            let line = format!(
                "line {index:0width$}",
                width = if index == 20 { MAX_SLOT_BYTES - 20 } else { 1 }
            );
            keys.push(append_unsynced_line(&store, index.into(), index, &line));
            expected.push(build_intact(&line));
            let commit = store.commit_lines();
            slots.extend(commit.state);
            store.sync_lines(commit.append_count).await.unwrap();
            if commit.append_count > synced_count {
                (synced_bytes, synced_count) = (std::fs::read(&path).unwrap(), commit.append_count);
                sync_count += 1;
            }

            let copy = tempfile::tempdir().unwrap();
            let copied_path = copy
                .path()
                .join(path.strip_prefix(directory.path()).unwrap());
            std::fs::create_dir(copied_path.parent().unwrap()).unwrap();
            std::fs::write(&copied_path, &synced_bytes).unwrap();
            let mut restored = LineStore::open(copy.path(), 1 << 24, [1; 32]).unwrap();
            restored.skips_syncs = true;
            restored
                .restore_slots(slots.values().map(Vec::as_slice))
                .unwrap();
            assert_eq!(
                restored.scan_segments(&keys),
                expected,
                "after line {index}"
            );
            assert_eq!(restored.get_used_bytes(), store.get_used_bytes());
        }
        assert_eq!(sync_count, 2);
    }
}
