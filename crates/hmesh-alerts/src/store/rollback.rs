//! Changes the `store_id` of a database that may have been rolled back, and would then assign
//! sequences again that clients have seen.
//!
//! A file beside the database records the last sequences. That reveals a restored backup, and the commits
//! that SQLite silently discards after a damaged WAL frame. A copy of the whole directory is consistent in
//! itself, so the file also records its own identity, which no copy has, and the kernel's ids of the
//! boot and of the disk's attachment, because a snapshot of a machine or of a disk preserves that identity.
//!
//! A rollback of the mounted file system preserves all of those, but not a second record in the
//! service's runtime directory. A snapshot with the machine's memory shows only as a step of the clock.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Instant;

use hmesh_verdict::alert::Timestamp;
use rustix::fs::{major, minor};

use super::StoreError;
use super::database::Database;
use super::findings;
use super::metadata::{generate_store_id, get_last_sequence};

static BOOT_ID: LazyLock<String> =
    LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default());

/// The directory that systemd provides in memory.
pub static RUNTIME_DIRECTORY: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from));

/// A higher recorded sequence is damage. It leaves half of the sort key's range.
const MAX_RECORDED_SEQUENCE: i64 = 1 << 30;
/// A smaller step of the wall clock is ignored. No restore of a snapshot is that fast.
const MIN_CLOCK_STEP_MS: i64 = 1000;

/// A sequence of the alerts, and one of the findings.
pub type Sequences = [i64; 2];

/// Parses `ALERTS` or `ALERTS+FINDINGS`.
fn parse_sequences(text: &str) -> Option<Sequences> {
    let (alerts, findings) = text.split_once('+').unwrap_or((text, "0"));
    Some([alerts.parse().ok()?, findings.parse().ok()?]).filter(|sequences| {
        sequences
            .iter()
            .all(|sequence| *sequence <= MAX_RECORDED_SEQUENCE)
    })
}

/// Compares the wall clock with the monotonic one.
pub struct ClockStepDetector {
    started_at: Instant,
    /// An upper bound of their difference at the last call.
    max_offset_ms: Option<i64>,
}

impl ClockStepDetector {
    pub fn new(read_clock: fn() -> Timestamp) -> Self {
        let mut detector = Self {
            started_at: Instant::now(),
            max_offset_ms: None,
        };
        detector.detect_step(read_clock);
        detector
    }

    /// Returns whether the wall clock has stepped forward since the last call.
    pub fn detect_step(&mut self, read_clock: fn() -> Timestamp) -> bool {
        // The process may be paused between two readings.
        let read_uptime_ms = || self.started_at.elapsed().as_millis() as i64;
        let (before_ms, wall_ms, after_ms) = (read_uptime_ms(), read_clock().0, read_uptime_ms());
        (self.max_offset_ms.replace(wall_ms - before_ms))
            .is_some_and(|former_ms| wall_ms - after_ms - former_ms >= MIN_CLOCK_STEP_MS)
    }
}

/// Returns the sequences in the record at `path`, and whether that file is the one that was written.
fn read_record(path: &Path) -> io::Result<Option<(Sequences, bool)>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut content = Vec::new();
    io::Read::read_to_end(&mut file, &mut content)?;
    let identity = describe_file(&file)?;
    let content = String::from_utf8_lossy(&content);
    Ok((content.split_once(' ')).and_then(|(sequences, recorded)| {
        Some((parse_sequences(sequences)?, recorded == identity))
    }))
}

/// Writes a new file, so that an older record cannot be copied over it unnoticed.
fn write_record(path: &Path, [alerts, findings]: Sequences) -> io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    let mut file = (File::options().write(true).create(true).truncate(true))
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(format!("{alerts}+{findings} {}", describe_file(&file)?).as_bytes())?;
    fs::rename(&temporary_path, path)
}

/// Returns the number that Linux increments whenever it attaches a disk, if `device` is on a disk.
fn read_disk_sequence(device: u64) -> Option<String> {
    let directory = format!("/sys/dev/block/{}:{}", major(device), minor(device));
    // A partition's directory is inside that of its disk.
    (["diskseq", "../diskseq"].iter())
        .find_map(|name| fs::read_to_string(format!("{directory}/{name}")).ok())
}

/// Returns a text that differs for every copy of `file`, and whenever its disk is attached again.
fn describe_file(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let created =
        (metadata.created().ok()).and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    let created_ns = created.unwrap_or_default().as_nanos();
    let (device, inode) = (metadata.dev(), metadata.ino());
    let disk_sequence = read_disk_sequence(device).unwrap_or_default();
    let boot_id = &*BOOT_ID;
    Ok(format!(
        "{device} {inode} {created_ns} {disk_sequence} {boot_id}"
    ))
}

impl Database {
    fn get_sequence_path(&self) -> PathBuf {
        self.path.with_added_extension("sequence")
    }

    fn get_runtime_path(&self) -> Option<PathBuf> {
        let hash = xxhash_rust::xxh3::xxh3_64(self.path.as_os_str().as_encoded_bytes());
        Some((self.options.runtime_directory?).join(format!("{hash:016x}.sequence")))
    }

    /// Changes the `store_id` unless the records show that the database has every served sequence.
    /// The sequences that it has lost stay unused, so that an old incident id names no other incident.
    pub fn check_rollback(&mut self) -> Result<(), StoreError> {
        let writer = self.writer.get_mut();
        let stored = [
            get_last_sequence(writer)?,
            findings::get_last_sequence(writer)?,
        ];
        let record = read_record(&self.get_sequence_path())?;
        let runtime_record = (self.get_runtime_path()).and_then(|path| read_record(&path).ok()?);
        let served = (record.into_iter().chain(runtime_record))
            .fold(stored, |served, (recorded, _)| {
                [0, 1].map(|index| served[index].max(recorded[index]))
            });
        if served != stored || record.is_none_or(|(_, is_original)| !is_original) {
            self.replace_store_id(served);
        }
        self.record_sequences(served);
        Ok(())
    }

    /// Starts a new `store_id`, whose new alerts and findings have sequences above `served`.
    pub fn replace_store_id(&mut self, served: Sequences) {
        self.store_id = generate_store_id();
        tracing::info!(self.store_id, "the alert store has a new store_id");
        let sql = "UPDATE metadata SET store_id = ?, last_sequence = max(last_sequence, ?),
                   last_finding_sequence = max(last_finding_sequence, ?)";
        let result = (self.writer.get_mut()).execute(sql, (&self.store_id, served[0], served[1]));
        self.is_store_id_durable = result.is_ok();
        if let Err(error) = result {
            tracing::warn!(%error, "cannot store the store_id; the next start changes it again");
            _ = fs::remove_file(self.get_sequence_path());
        }
    }

    /// Records the last `sequences` beside the database, and in the runtime directory.
    pub fn record_sequences(&self, sequences: Sequences) {
        let own_path = self.is_store_id_durable.then(|| self.get_sequence_path());
        for path in own_path.into_iter().chain(self.get_runtime_path()) {
            if let Err(error) = write_record(&path, sequences) {
                tracing::warn!(%error, ?path, "cannot record the last alert's sequence");
            }
        }
    }
}
