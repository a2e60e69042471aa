//! The messages of a feed, between a ring owner and a holder of one site.

use std::ops::Range;

use hmesh_correlate::{CounterId, Episode, Key, VALID_TIMES_MS};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{PreviewUpdate, Priority};

/// The first bytes of an episode's id. A collision only postpones a watch.
pub type EpisodePrefix = [u8; 8];

/// Selects the stored and the new facts of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeySelector {
    pub key: Key,
    /// The holder waits until its rule has this derivation.
    pub derivation_id: u32,
    pub times_ms: Range<i64>,
    /// The channel of the stored facts.
    pub priority: Priority,
}

impl KeySelector {
    pub fn has_valid_times(&self) -> bool {
        [self.times_ms.start, self.times_ms.end]
            .iter()
            .all(|time_ms| VALID_TIMES_MS.contains(time_ms))
    }
}

/// From a ring owner to a holder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SummaryRequest {
    /// Asks for all records of `partitions`, newest first, and then for their changes. A new `feed`
    /// replaces the site's feed on this link and its watches. The same one only changes its partitions.
    Subscribe {
        feed: u64,
        /// Sorted.
        partitions: Vec<u16>,
        /// The records name each counter by its index here.
        counters: Vec<CounterId>,
    },
    Unsubscribe,
    /// Subscribes to the new facts of `selector`, and asks for the newest page of the stored ones.
    Watch {
        id: u64,
        selector: KeySelector,
    },
    /// Asks for the page after one that ended with [`PageEnd::Unfinished`].
    RequestPage {
        id: u64,
    },
    Unwatch {
        id: u64,
    },
    /// Asks for the verdicts that [`SummaryReply::Decided`] has claimed, on behalf of the watch `id`.
    RequestVerdicts {
        id: u64,
        episode: Episode,
        priority: Priority,
    },
    /// Ends the watch of an undecided episode. Each further fact that it selects changes a summary instead.
    Suspend {
        id: u64,
    },
}

impl SummaryRequest {
    /// Returns the request for the next page of `selector`, and sets `is_sent`.
    pub fn request_page(id: u64, selector: &KeySelector, is_sent: &mut bool) -> Self {
        match std::mem::replace(is_sent, true) {
            true => Self::RequestPage { id },
            false => Self::Watch {
                id,
                selector: selector.clone(),
            },
        }
    }
}

/// What follows a page of a watch's stored facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageEnd {
    Unfinished,
    Complete,
    /// Nothing follows, but the holder lacks or has expired a part of the site's evidence of these times.
    Partial,
    /// The page is empty, and follows unasked once the holder has the rule and an intact index. With a
    /// failed disk that may be never.
    Postponed,
}

/// From a holder to a ring owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SummaryReply {
    /// A batch for `FleetTable::merge_batch`.
    Records(Priority, ByteBuf),
    /// Episodes that have a verdict in the site's logs. It precedes the records of their partition.
    Decided(Vec<EpisodePrefix>),
    /// Whether the records so far cover all of the site's retained evidence, for all of the counters.
    Complete(bool),
    /// Facts of watched keys, in the encoding of an `Encoder` that the feed has for this channel.
    Facts {
        priority: Priority,
        facts: ByteBuf,
        /// The watch, if these are a page of its stored facts.
        page: Option<(u64, PageEnd)>,
    },
    /// A new or a requested verdict in the site's logs.
    Verdict(Priority, ByteBuf),
    /// Ends the answer to the [`SummaryRequest::RequestVerdicts`] with this id.
    VerdictsEnd(Priority, u64),
    /// Whether the holder itself lacks records or facts, so that another one may serve better.
    Degraded(bool),
    /// Repeated while the holder receives old evidence of the feed's partitions, which may include copies.
    ReceivingBacklog,
    /// A part of a vessel's preview, which the number names on this feed.
    Preview(u64, PreviewUpdate),
}

impl SummaryReply {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Records(priority, _)
            | Self::Facts { priority, .. }
            | Self::Verdict(priority, _)
            | Self::VerdictsEnd(priority, _) => *priority,
            Self::Degraded(_) | Self::ReceivingBacklog => Priority::Live,
            Self::Preview(_, update) => update.get_priority(),
            Self::Decided(_) | Self::Complete(_) => Priority::Backlog,
        }
    }
}
