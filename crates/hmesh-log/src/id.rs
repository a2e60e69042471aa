//! Names of logs and of positions in them.

use std::ops::Range;

use hmesh_correlate::Source;
use hmesh_identity::{NodeId, SiteId};
use serde::{Deserialize, Serialize};

/// Entries per chunk of contributions. A live stream starts at a chunk boundary, so larger chunks delay the first
/// live entry after an outage; smaller ones cost more signatures in a backlog.
pub const CHUNK_ENTRIES: u64 = 64;

/// The scope of control logs, which every node and console replicates.
pub const FLEET_SCOPE: SiteId = SiteId(0);

/// The scope of annotation logs, which consoles and a few shore nodes replicate.
pub const ANNOTATION_SCOPE: SiteId = SiteId(1);

/// The scope of the fleet's response logs, which every process replicates while a rule has `respond`.
pub const RESPONSE_SCOPE: SiteId = SiteId(2);

/// Maps a vessel to the scope of its response logs, and that scope to the vessel.
pub fn toggle_vessel_scope(id: SiteId) -> SiteId {
    SiteId(!id.0)
}

/// The content of a log. Streams are sent in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stream {
    /// Rule packs, revocations and retirements, written by an operator.
    Control,
    /// Verdicts that the origin decided.
    Verdict,
    /// Verdicts decided elsewhere that involve the log's site.
    Notice,
    /// Ranges of the site's evidence that the ring has finished evaluating.
    Settlement,
    /// Contributions that the origin acknowledged.
    Evidence,
    /// Contributions to keys that flood the origin; they queue behind `Evidence`.
    Flood,
    /// Contributions that thinning keeps on the origin's disk. Never sent.
    Withheld,
    /// What analysts did, written by a console.
    Annotation,
}

impl Stream {
    /// Every stream, indexed by its discriminant.
    pub const ALL: [Stream; 8] = [
        Stream::Control,
        Stream::Verdict,
        Stream::Notice,
        Stream::Settlement,
        Stream::Evidence,
        Stream::Flood,
        Stream::Withheld,
        Stream::Annotation,
    ];

    /// Whether entries are published contributions.
    pub fn is_evidence(self) -> bool {
        matches!(self, Stream::Evidence | Stream::Flood)
    }

    /// Whether entries are verdicts.
    pub fn is_verdict(self) -> bool {
        matches!(self, Stream::Verdict | Stream::Notice)
    }
}

/// The name of an append-only log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    /// The site whose nodes and mirrors replicate the log, or [`FLEET_SCOPE`].
    pub site: SiteId,
    /// What the entries are.
    pub stream: Stream,
    /// The only writer.
    pub origin: NodeId,
    /// Random below 2^61 at every start, so an old or empty disk never reuses a sequence number.
    #[serde(with = "postcard::fixint::le")]
    pub epoch: u64,
}

impl LogId {
    /// Epochs are below this, which leaves three bits for the stream in [`Source::log`].
    pub const EPOCH_LIMIT: u64 = 1 << 61;

    /// Returns the number of entries in a full chunk. A receiver takes a chunk only in order, so
    /// each large entry is a chunk of its own: a new verdict never waits for older ones.
    pub fn get_chunk_length(self) -> u8 {
        match self.stream {
            Stream::Evidence | Stream::Flood | Stream::Withheld => CHUNK_ENTRIES as u8,
            _ => 1,
        }
    }

    /// Returns the index of the chunk that contains `sequence`.
    pub fn get_chunk_index(self, sequence: u64) -> u64 {
        sequence >> self.get_chunk_length().ilog2()
    }

    /// Returns the sequence numbers of the chunk at `index`.
    pub fn get_chunk_sequences(self, index: u64) -> Range<u64> {
        let length = u64::from(self.get_chunk_length());
        let start = index.saturating_mul(length);
        start..start.saturating_add(length)
    }

    /// Returns the sequence numbers of the chunk that contains `sequence`.
    pub fn get_chunk_range(self, sequence: u64) -> Range<u64> {
        self.get_chunk_sequences(self.get_chunk_index(sequence))
    }
}

/// The position of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The log that holds the entry.
    pub log: LogId,
    /// The entry's index in the log, from 0.
    pub sequence: u64,
}

impl From<Position> for Source {
    fn from(Position { log, sequence }: Position) -> Self {
        Source {
            site: log.site.0,
            node: log.origin.0,
            log: log.epoch << 3 | log.stream as u64,
            sequence,
        }
    }
}

impl From<Source> for Position {
    fn from(source: Source) -> Self {
        let stream_index = (source.log & 7) as usize;
        let log = LogId {
            site: SiteId(source.site),
            stream: Stream::ALL[stream_index.min(Stream::ALL.len() - 1)],
            origin: NodeId(source.node),
            epoch: source.log >> 3,
        };
        Position {
            log,
            sequence: source.sequence,
        }
    }
}

/// The name of one chunk of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The log.
    pub log: LogId,
    /// The chunk's index in the log, from 0.
    pub index: u64,
}

impl ChunkId {
    /// Indexes from a peer must be below this, so that sequence arithmetic cannot overflow.
    pub const INDEX_LIMIT: u64 = 1 << 48;

    /// Returns the position of the entry at `offset` in this chunk.
    pub fn get_position(self, offset: u8) -> Position {
        Position {
            log: self.log,
            sequence: self.log.get_chunk_sequences(self.index).start + u64::from(offset),
        }
    }

    /// Returns the sequence numbers of the entries from `offset` to the end of a full chunk.
    pub fn get_range_from(self, offset: u8) -> Range<u64> {
        self.get_range(offset..self.log.get_chunk_length())
    }

    /// Returns the sequence numbers of the entries at `offsets`.
    pub fn get_range(self, offsets: Range<u8>) -> Range<u64> {
        self.get_position(offsets.start).sequence..self.get_position(offsets.end).sequence
    }
}

impl Position {
    /// Returns the chunk that contains the entry.
    pub fn get_chunk(self) -> ChunkId {
        ChunkId {
            log: self.log,
            index: self.log.get_chunk_index(self.sequence),
        }
    }

    /// Returns the entry's offset in its chunk.
    pub fn get_offset(self) -> u8 {
        (self.sequence - self.log.get_chunk_range(self.sequence).start) as u8
    }
}
