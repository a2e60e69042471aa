//! Scratch files for cache entries that the engine evicts from memory. They end with the process.

use std::collections::BTreeMap;
use std::io;

use hmesh_correlate::MAX_SPILLED_VALUES;
use xxhash_rust::xxh3::xxh3_64;

use super::Files;

const FILE_BYTES: u64 = 4 << 20;

struct SpilledValue {
    file_number: u64,
    offset: u64,
    length: usize,
    checksum: u64,
    newest_ms: i64,
}

#[derive(Default)]
pub(super) struct SpillFiles {
    values: BTreeMap<u64, SpilledValue>,
    next_id: u64,
    /// The file being written, and its length.
    file_number: u64,
    file_length: u64,
}

fn get_file_name(files: &Files, number: u64) -> String {
    files.get_name(&format!("{number:08}.spill"))
}

impl SpillFiles {
    /// Returns the value's id.
    pub fn write_value(&mut self, files: &Files, newest_ms: i64, bytes: &[u8]) -> io::Result<u64> {
        let (file_number, offset) = (self.file_number, self.file_length);
        let name = get_file_name(files, file_number);
        let created = if offset == 0 {
            files.file_system.create_file(&name)
        } else {
            Ok(())
        };
        let written = created.and_then(|()| files.file_system.append(&name, bytes));
        self.file_length += bytes.len() as u64;
        if written.is_err() || self.file_length >= FILE_BYTES {
            // The file system keeps a descriptor open until its file is synced.
            files.file_system.start_sync(&[name]);
            (self.file_number, self.file_length) = (file_number + 1, 0);
        }
        written?;
        if self.values.len() >= MAX_SPILLED_VALUES {
            self.values.pop_first();
        }
        self.next_id += 1;
        self.values.insert(
            self.next_id,
            SpilledValue {
                file_number,
                offset,
                length: bytes.len(),
                checksum: xxh3_64(bytes),
                newest_ms,
            },
        );
        Ok(self.next_id)
    }

    pub fn take_value(&mut self, files: &Files, id: u64) -> Option<Vec<u8>> {
        let value = self.values.remove(&id)?;
        let mut bytes = vec![0; value.length];
        files
            .file_system
            .read_at(
                &get_file_name(files, value.file_number),
                value.offset,
                &mut bytes,
            )
            .ok()?;
        (xxh3_64(&bytes) == value.checksum).then_some(bytes)
    }

    pub fn expire(&mut self, before_ms: i64) {
        self.values.retain(|_, value| value.newest_ms >= before_ms);
    }

    /// Returns whether the last write completed a file.
    pub fn has_rotated(&self) -> bool {
        self.file_length == 0
    }

    pub fn list_used_files(&self, files: &Files) -> Vec<String> {
        let mut numbers: Vec<_> = self
            .values
            .values()
            .map(|value| value.file_number)
            .chain([self.file_number])
            .collect();
        numbers.dedup();
        numbers
            .into_iter()
            .map(|number| get_file_name(files, number))
            .collect()
    }
}
