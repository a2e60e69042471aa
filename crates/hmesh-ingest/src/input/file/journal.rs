//! An append-only file of JSON entries, which a snapshot replaces when it has doubled.
//!
//! Each entry is a newline followed by its JSON, so a torn or damaged entry spoils no other.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use hmesh_runtime::data_directory::replace_file;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Appends of up to this size never cause a snapshot.
const MIN_APPENDED_BYTES: usize = 256 << 10;

pub struct Journal {
    path: PathBuf,
    /// `None` at the start and after an error, when the file may lack entries.
    file: Option<File>,
    /// What may be appended before the next snapshot.
    free_bytes: usize,
}

fn encode_entry(bytes: &mut Vec<u8>, entry: &impl Serialize) {
    bytes.push(b'\n');
    serde_json::to_writer(bytes, entry).expect("an entry has only valid UTF-8");
}

impl Journal {
    /// Returns the journal and its intact entries.
    pub fn open<E: DeserializeOwned>(path: PathBuf) -> io::Result<(Self, Vec<E>)> {
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let lines = (bytes.split(|byte| *byte == b'\n')).filter(|line| !line.is_empty());
        let entries = Vec::from_iter(lines.clone().flat_map(serde_json::from_slice));
        let damaged_count = lines.count() - entries.len();
        if damaged_count > 0 {
            tracing::warn!(path = %path.display(), damaged_count, "skipped damaged entries; their lines may be read again");
        }
        let journal = Self {
            path,
            file: None,
            free_bytes: 0,
        };
        Ok((journal, entries))
    }

    /// Writes `entry` without a sync. After a failure, the next snapshot has its effect.
    pub fn append_entry(&mut self, entry: &impl Serialize) {
        let mut bytes = Vec::new();
        encode_entry(&mut bytes, entry);
        self.free_bytes = self.free_bytes.saturating_sub(bytes.len());
        self.file.take_if(|file| file.write_all(&bytes).is_err());
    }

    /// Syncs the appended entries. Returns false if [`Self::write_snapshot`] must be called.
    pub fn sync_entries(&mut self) -> bool {
        self.file
            .take_if(|file| self.free_bytes == 0 || file.sync_data().is_err());
        self.file.is_some()
    }

    /// Durably replaces all entries with `entries`.
    pub fn write_snapshot(
        &mut self,
        entries: impl Iterator<Item = impl Serialize>,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        entries.for_each(|entry| encode_entry(&mut bytes, &entry));
        replace_file(&self.path, &bytes)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.file = Some(File::options().append(true).open(&self.path)?);
        self.free_bytes = bytes.len().max(MIN_APPENDED_BYTES);
        Ok(())
    }
}
