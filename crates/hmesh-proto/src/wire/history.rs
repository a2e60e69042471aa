//! The messages with which a holder that lacks its site's history reads a member's own evidence.

use std::ops::Range;

use hmesh_correlate::Key;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::log::{ChunkId, Coverage, LogId};

/// Selects the newest facts of `key` in `times_ms`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryPage {
    pub key: Key,
    /// The member postpones the page until its rule has this derivation.
    pub derivation_id: u32,
    pub times_ms: Range<i64>,
    pub fact_limit: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryRequest {
    /// Whether the reply must have [`HistoryReply::evaluated`].
    pub is_first: bool,
    /// The member's logs whose certificates the sender has.
    pub known_logs: Vec<LogId>,
    pub chunks: Vec<ChunkId>,
    pub pages: Vec<HistoryPage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryPageEnd {
    Complete,
    /// There are further facts before this time.
    Unfinished(i64),
    /// The member lacks the rule, or is rebuilding its index.
    Postponed,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryReply {
    /// The member's entries that a complete holder has had the time to evaluate.
    pub evaluated: Option<Coverage>,
    /// The requested chunks, and one of each unknown log in `facts`, in the encoding of a new `Encoder`.
    pub pieces: ByteBuf,
    /// How many of the requested chunks the member has looked for.
    pub chunk_count: usize,
    /// The facts of all pages, in the encoding of a new `Encoder`.
    pub facts: ByteBuf,
    /// For each page, its end and the number of facts that the member has read.
    pub page_ends: Vec<(HistoryPageEnd, usize)>,
}
