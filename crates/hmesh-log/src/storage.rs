//! What the protocol needs from a disk.
//!
//! Writes are buffered and visible to reads at once. They are durable only after a later
//! [`Storage::begin_sync`] has completed, which the driver reports with `Mesh::handle_synced`.

use std::io;

use hmesh_correlate::EvidenceIndex;
use hmesh_identity::{Certificate, NodeId, Signature, SiteId};
use serde::{Deserialize, Serialize};

use crate::{Coverage, Entries, LogId};

/// The lowest and highest time of some entries, both inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRange {
    /// The lowest time.
    pub oldest_ms: i64,
    /// The highest time. Control logs have `i64::MAX`: they never expire.
    pub newest_ms: i64,
}

impl TimeRange {
    /// The range of no entries; the identity of [`TimeRange::merge`].
    pub const EMPTY: TimeRange = TimeRange {
        oldest_ms: i64::MAX,
        newest_ms: i64::MIN,
    };

    /// Returns the range of one entry.
    pub fn from_time(time_ms: i64) -> Self {
        TimeRange {
            oldest_ms: time_ms,
            newest_ms: time_ms,
        }
    }

    /// Returns the smallest range that contains both.
    pub fn merge(self, other: TimeRange) -> Self {
        TimeRange {
            oldest_ms: self.oldest_ms.min(other.oldest_ms),
            newest_ms: self.newest_ms.max(other.newest_ms),
        }
    }
}

/// Consecutive entries of one chunk, with the signed head of that chunk up to the last of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredPiece {
    /// The log.
    pub log: LogId,
    /// The sequence number of the first entry.
    pub first_sequence: u64,
    /// At least one entry: about 60 bytes for an observation, up to 64 KiB for a verdict or a
    /// settlement, up to 6 MiB for a rule pack.
    pub entries: Entries,
    /// The origin's signature over the chunk's entries so far.
    pub signature: Signature,
    /// The times of the chunk's entries so far.
    pub times: TimeRange,
}

impl StoredPiece {
    /// Returns the index of the record's chunk.
    pub fn get_chunk_index(&self) -> u64 {
        self.log.get_chunk_index(self.first_sequence)
    }

    /// Whether the record begins with the first entry of its chunk.
    pub fn starts_chunk(&self) -> bool {
        self.first_sequence == self.log.get_chunk_range(self.first_sequence).start
    }
}

/// Identifies one [`Storage::begin_sync`] call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncToken(pub u64);

/// Names a derived evidence index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexName {
    /// The evidence of the node's own site, or of a site that it mirrors.
    Site(SiteId),
    /// The evidence of the ring partitions that the node owns.
    Ring,
    /// The summaries of those partitions that do not fit the memory.
    Summaries,
}

/// The state of the disk, for decisions and metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StorageStatus {
    /// Bytes in all files, indexes included.
    pub used_bytes: u64,
    /// Bytes accepted but not yet written, which grow while the disk is full or failing.
    pub buffered_bytes: u64,
    /// Damaged records found since the start, a torn tail excluded.
    pub corrupt_record_count: u64,
    /// The lowest time of any stored evidence.
    pub oldest_evidence_ms: Option<i64>,
    /// The time that [`Floors::replica_ms`] must exceed to free the space of all peers' evidence.
    pub replica_expiry_ms: Option<i64>,
    /// The part of `used_bytes` that [`IndexName::Ring`] takes.
    pub ring_index_bytes: u64,
}

/// The times below which a node leaves data to its site's archives, although it has not expired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Floors {
    /// The origin whose evidence is exempt.
    pub own_node: NodeId,
    /// The floor of other origins' evidence.
    pub replica_ms: i64,
    /// The floor of verdicts, notices and settlements.
    pub decision_ms: i64,
    /// The formerly mirrored sites, of whose evidence nothing is kept.
    pub released_sites: Vec<SiteId>,
    /// The floors apply only to the chunks whose stored entries are all in this.
    pub deletable: Coverage,
}

impl Floors {
    /// Returns the floor of other origins' evidence of `site`.
    pub fn get_replica_ms(&self, site: SiteId) -> i64 {
        if self.released_sites.contains(&site) {
            i64::MAX
        } else {
            self.replica_ms
        }
    }

    /// Returns floors that delete nothing.
    pub fn keep_all(own_node: NodeId) -> Self {
        Floors {
            own_node,
            replica_ms: i64::MIN,
            decision_ms: i64::MIN,
            released_sites: Vec::new(),
            deletable: Coverage::default(),
        }
    }
}

/// Positions that are no longer stored.
#[derive(Debug, Default)]
pub struct Discarded {
    /// Deleted because of their age.
    pub expired: Coverage,
    /// The highest event time of the evidence in `expired`.
    pub newest_evidence_ms: Option<i64>,
    /// The highest event time of the verdicts and notices in `expired`.
    pub newest_verdict_ms: Option<i64>,
    /// Lost to corruption; peers may have them.
    pub damaged: Coverage,
    /// Still stored, but the verification could not read them.
    pub unreadable: Coverage,
}

/// Durable logs, small state values and evidence indexes.
pub trait Storage: Send {
    /// Returns every stored position. Each chunk is held as a prefix. Called once, at the start.
    fn load_coverage(&mut self) -> Coverage;

    /// Stores the certificate that verifies `log`. Precedes the log's first record. It is kept
    /// until `remove_log`, or until all chunks of the log have expired.
    fn store_certificate(&mut self, log: LogId, certificate: &Certificate);

    /// Returns the certificate of `log`, or `None` if it is missing or damaged. An error may be
    /// transient, and changes nothing.
    fn load_certificate(&mut self, log: LogId) -> io::Result<Option<Certificate>>;

    /// Stores `record`. It either continues the stored prefix of its chunk, or starts at the
    /// chunk's first sequence number and replaces the chunk. Chunks arrive in any order.
    fn append(&mut self, record: StoredPiece);

    /// Like [`Storage::append`], for a record that peers can supply again. If it is a whole new
    /// chunk, a crash may lose it even after a sync, which saves writing it twice. That ends with
    /// the second [`Storage::expire`].
    fn append_replaceable(&mut self, record: StoredPiece) {
        self.append(record);
    }

    /// Makes the next sync cover every record of [`Storage::append_replaceable`].
    fn persist_replaceable(&mut self) {}

    /// Returns the stored prefix of a chunk as one record, or `None` if it is missing or damaged.
    /// An error may be transient, and changes nothing.
    fn read_chunk(&mut self, log: LogId, chunk_index: u64) -> io::Result<Option<StoredPiece>>;

    /// Returns some or all of the positions whose chunks are wholly older than `time_ms`, without I/O.
    fn select_older(&self, _time_ms: i64) -> Coverage {
        Coverage::default()
    }

    /// Returns some or all of the positions whose chunks hold nothing older than `time_ms`, without I/O.
    fn select_newer(&self, _time_ms: i64) -> Coverage {
        Coverage::default()
    }

    /// Makes [`Storage::expire`] also delete the chunks below `floors`. First called before any write.
    fn set_floors(&mut self, floors: Floors);

    /// Forgets a chunk whose signature proved false.
    fn remove_chunk(&mut self, log: LogId, chunk_index: u64);

    /// Forgets a whole log.
    fn remove_log(&mut self, log: LogId);

    /// Deletes some or all chunks whose newest time is below `before_ms`, or for published
    /// evidence below `evidence_before_ms`. Called about once a minute; it may also verify a bounded
    /// part of the files. Returns the positions that are no longer stored.
    fn expire(&mut self, before_ms: i64, evidence_before_ms: i64) -> Discarded;

    /// Replaces the value of `name` (up to a few MiB; changed a few times a minute at most).
    fn store_state(&mut self, name: &str, value: Vec<u8>);

    /// Returns the value of `name`.
    fn load_state(&mut self, name: &str) -> Option<Vec<u8>>;

    /// Replaces the derived data `name`, of any size, or removes it if `bytes` is empty.
    fn store_cache(&mut self, name: &str, bytes: &[u8]);

    /// Returns the cache `name`. After a restart or a write error it may be missing, outdated or damaged.
    fn load_cache(&mut self, name: &str) -> Option<Vec<u8>>;

    /// Starts making all earlier writes durable. At most one sync is in progress. After a failed
    /// sync, the next successful one also covers the writes that the failed one was to cover.
    fn begin_sync(&mut self, token: SyncToken);

    /// Opens or creates an index. Each name is open at most once at a time.
    fn open_index(&mut self, name: IndexName) -> Box<dyn EvidenceIndex>;

    /// Measures the indexes, whose sizes in [`Storage::get_status`] are otherwise as of the last expiry.
    fn refresh_status(&mut self) {}

    /// Returns the current status, cheaply.
    fn get_status(&self) -> StorageStatus;
}
