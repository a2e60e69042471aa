//! Reads the `file-offsets-v1-*.json` files of releases 0.1 and 0.2, which nothing writes any more.
//!
//! Their checkpoints have no content id, so each is tried in the files of its directory. The
//! registry takes over one that verifies. The files stay, for a log that is mounted later.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::content::FileVersion;
use super::identity::Checkpoint;
use super::rotation::list_log_paths;

const FILE_PREFIX: &str = "file-offsets-v1-";

#[derive(Deserialize)]
struct StoredOffset {
    path: PathBuf,
    /// The name that the pattern matched, if it is a symbolic link.
    link_path: Option<PathBuf>,
    offset: u64,
    signature: u64,
    /// A rotation of `path` that is not older may have unread lines. Release 0.1 did not store it.
    modified_ns: Option<i64>,
    #[serde(default)]
    is_finished: bool,
    /// An earlier position, which a power loss leaves in the file.
    written_back: Option<Checkpoint>,
}

#[derive(Default)]
pub struct OffsetsV1 {
    /// By directory, in ascending order.
    checkpoints: BTreeMap<PathBuf, Vec<Checkpoint>>,
    /// For each log, the time from which its rotations may have unread lines.
    unread_times_ns: BTreeMap<PathBuf, i64>,
    /// For the hash of each pattern, the time of its last scan.
    scan_times_ns: BTreeMap<u64, i64>,
}

impl OffsetsV1 {
    /// Loads the offsets of every present and former input. `inputs` are the present ones.
    pub fn load(data_directory: &Path, inputs: &[u64]) -> Self {
        let mut offsets = Self::default();
        let entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
        let mut files = Vec::from_iter(entries.filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let hash = name.strip_prefix(FILE_PREFIX)?.strip_suffix(".json")?;
            let saved_ns = FileVersion::from(&entry.metadata().ok()?).modified_ns;
            Some((u64::from_str_radix(hash, 16).ok()?, saved_ns, entry.path()))
        }));
        // The times of a former input are older than what its successor has read.
        files.sort_by_key(|(input, saved_ns, _)| (inputs.contains(input), *saved_ns));
        for (input, saved_ns, path) in files {
            offsets.scan_times_ns.insert(input, saved_ns);
            match fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?)) {
                Ok(stored) => offsets.add_offsets(stored, saved_ns),
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "cannot load the file offsets of an earlier release");
                }
            }
        }
        for checkpoints in offsets.checkpoints.values_mut() {
            checkpoints.sort_unstable();
            checkpoints.dedup();
        }
        offsets
    }

    fn add_offsets(&mut self, offsets: Vec<StoredOffset>, saved_ns: i64) {
        let mut unread_times_ns = BTreeMap::new();
        for stored in offsets {
            // Release 0.1 stored the names of symbolic links.
            let target = stored.path.canonicalize().ok();
            for path in [Some(stored.path), stored.link_path, target]
                .iter()
                .flatten()
            {
                let directory = path.parent().unwrap_or(path).to_owned();
                let checkpoints = self.checkpoints.entry(directory).or_default();
                checkpoints.push(Checkpoint(stored.offset, stored.signature));
                checkpoints.extend(stored.written_back);
                if !stored.is_finished {
                    let time_ns = unread_times_ns.entry(path.clone()).or_insert(i64::MAX);
                    *time_ns = stored.modified_ns.unwrap_or(saved_ns).min(*time_ns);
                }
            }
        }
        self.unread_times_ns.extend(unread_times_ns);
    }

    /// Returns the time of the last scan of `input`, or of any input if it is `None`.
    pub fn get_scan_time(&self, input: Option<u64>) -> Option<i64> {
        match input {
            Some(input) => self.scan_times_ns.get(&input).copied(),
            None => self.scan_times_ns.values().max().copied(),
        }
    }

    /// Returns the time from which the rotation `path` may have unread lines, if its log is known.
    pub fn get_unread_time(&self, path: &Path) -> Option<i64> {
        (list_log_paths(path).iter())
            .filter_map(|log_path| self.unread_times_ns.get(log_path).copied())
            .min()
    }

    /// Returns the checkpoints at `offsets` that may have been taken in the file `path`.
    pub fn list_checkpoints(&self, path: &Path, offsets: RangeInclusive<u64>) -> &[Checkpoint] {
        let checkpoints = (path.parent()).and_then(|directory| self.checkpoints.get(directory));
        let checkpoints = checkpoints.map_or(&[][..], Vec::as_slice);
        let end = checkpoints.partition_point(|item| item.get_offset() <= *offsets.end());
        let start = checkpoints.partition_point(|item| item.get_offset() < *offsets.start());
        &checkpoints[start.min(end)..end]
    }
}
