//! The messages of a preview: between a gateway and its mirror, and between mirrors.

use hmesh_correlate::PreviewDefaults;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{FactBatch, KeySelector, Priority};
use crate::log::ChunkId;

/// A change of the summaries of a vessel's waiting evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PreviewUpdate {
    /// A batch for `FleetTable::add_preview_batch`.
    Records(Priority, ByteBuf),
    /// Replaces the former defaults.
    Defaults(PreviewDefaults),
    /// The evidence has arrived, or the link that brought the preview has failed.
    End,
}

/// Toward the shore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PreviewReply {
    /// The number is a hash of the gateway's counters, by whose indexes the update names them.
    Update(u16, PreviewUpdate),
    /// Waiting facts of watched keys.
    Facts(Priority, FactBatch),
}

/// Toward the gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PreviewRequest {
    /// Ends some watches, and then starts others.
    Watch {
        ended: Vec<u64>,
        started: Vec<(u64, KeySelector)>,
    },
    /// Asks for these chunks ahead of the other evidence, because an owner needs their proofs.
    Chunks(Vec<ChunkId>),
}

impl PreviewUpdate {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Records(priority, _) => *priority,
            Self::Defaults(_) => Priority::Live,
            Self::End => Priority::Backlog,
        }
    }
}

impl PreviewReply {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Update(_, update) => update.get_priority(),
            Self::Facts(priority, _) => *priority,
        }
    }
}
