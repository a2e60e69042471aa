//! Messages between two connected processes. Each is a version byte and a postcard value, so
//! variants may only be appended.

use std::net::SocketAddr;
use std::ops::Range;

use hmesh_correlate::{Contribution, Demand, Key, RuleId};
use hmesh_identity::{Certificate, NodeId, SiteId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::api::{Channel, LineKey, RequestId};
use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::{ChunkId, Coverage, Position, Proof};

/// One of the two flow-controlled channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    Live,
    Backlog,
}

/// Why two processes exchange the logs of a site. It selects the streams in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// A tree link or a graft inside the site.
    Tree,
    /// A mirror with the mirrored site, or with another mirror.
    Mirror,
    /// A former mirror offers what it holds to a current one.
    Handoff,
    /// A gateway with a mirror.
    Uplink,
    /// A console with a holder.
    Verdicts,
    /// One transfer of the control logs.
    Control,
}

/// A site's report on itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub members_alive: usize,
    pub members_enrolled: usize,
    /// The live members, if they are not more than half of the enrolled ones.
    pub minority: Option<Vec<NodeId>>,
    pub rule_version: u64,
    pub backlog_entries: u64,
}

/// The proof that a site exists, and some of its addresses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteRecord {
    /// Spares the receiver the verification if it knows the site.
    pub site: SiteId,
    /// The certificate of any node of `site`.
    pub certificate: Certificate,
    pub contacts: Vec<SocketAddr>,
}

/// The facts that a ring owner needs. A fact *reaches* its time plus its rule's horizon.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selector {
    /// Sorted.
    pub partitions: Vec<u16>,
    /// Sorted by rule.
    pub horizons_ms: Vec<(RuleId, i64)>,
    /// Selects the facts whose reach lies in this range.
    pub reach_ms: Range<i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SyncMessage {
    /// Asks for the entries outside `covered`, then for new ones. The accepting end of a
    /// connection answers with its own `Subscribe` if entries flow both ways.
    Subscribe { purpose: Purpose, covered: Coverage },
    /// Ends both directions.
    Unsubscribe,
    /// Everything that the sender held at the subscription has been sent on this channel.
    CaughtUp { priority: Priority, is_ready: bool },
    /// Asks for a chunk from `offset` with its head and certificate.
    Resend { chunk: ChunkId, offset: u8 },
    /// Asks a gateway, through its mirror, for deferred heads.
    RequestHeads { chunks: Vec<ChunkId>, hop_count: u8 },
    /// Precedes a gateway's `Subscribe`: the digest of what it holds in each bucket of logs.
    OfferDigests(Vec<[u8; 8]>),
    /// A mirror's `Subscribe`, in which `covered` omits the buckets that equal the offer's.
    SubscribeByDigests {
        offer_digest: u64,
        is_equal: Vec<bool>,
        covered: Coverage,
    },
    /// Evidence that the sender holds or awaits, and has yet to send on this tree link.
    EvidenceFollows(Coverage),
    /// The subscriber takes these positions from another neighbour's backlog.
    Omit(Coverage),
    /// Ends the omission of these positions.
    Restore(Coverage),
    /// Answers `Restore` on the backlog channel. Another `CaughtUp` follows.
    Restored,
    /// Announced evidence that the sender lacks, and whose backlog may have stopped.
    EvidenceStalled(Coverage),
    /// Asks a tree neighbour for an `EvidenceStalled` with all that it lacks.
    RequestStalled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SiteMessage {
    /// `accuser` got no answer from `suspect`.
    Suspect {
        suspect: NodeId,
        accuser: NodeId,
    },
    /// Asks for the members outside `known`.
    RequestMembers {
        known: Vec<NodeId>,
    },
    Members(Vec<(Certificate, SocketAddr)>),
    RequestSummary,
    /// The logs that changed since the last summary on this connection.
    Summary(Coverage),
    /// Asks for the chunks that hold one of `contributions` at one of `positions`.
    RequestCopies {
        id: u64,
        contributions: Vec<Contribution>,
        positions: Coverage,
    },
    Copies {
        id: u64,
        /// Signed pieces, in the encoding of a new `Encoder`.
        batch: ByteBuf,
        /// The requested positions that hold no further copy.
        searched: Coverage,
    },
    /// The decider must repeat the request `id`.
    CopiesRefused {
        id: u64,
        /// Whether the reason is the decider's earlier requests, not an incomplete index.
        is_over_rate: bool,
    },
}

/// From a ring owner to a holder of a site's logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Starts the live feed or replaces its selector.
    Subscribe(Selector),
    Unsubscribe,
    /// Asks for the stored facts that `selector` selects.
    Load {
        id: u64,
        selector: Selector,
    },
    /// Asks for the facts of the live selector that lie outside `covered`.
    Resume {
        id: u64,
        covered: Coverage,
    },
    Checkpoint {
        id: u64,
    },
}

/// The positions whose selected facts a feed has delivered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub id: u64,
    /// The logs that changed since the feed's last checkpoint; all logs if `is_first`.
    pub changed: Coverage,
    pub is_first: bool,
    /// Whether the server has caught up with the other holders of the site.
    pub is_complete: bool,
}

/// From a holder to a ring owner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedReply {
    /// All backlog facts of the `Load`, `Resume` or `Checkpoint` request `id` precede this.
    Loaded {
        id: u64,
    },
    /// All live facts that the checkpoint covers precede this.
    Checkpoint(Checkpoint),
    /// The lowest time among the site's entries that the ring has not settled.
    Unsettled {
        oldest_ms: i64,
    },
    Verdict(Priority, ByteBuf),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProofQuery {
    Positions(Vec<Position>),
    /// The newest `limit` facts of `key` in `times_ms`.
    Key {
        key: Key,
        times_ms: Range<i64>,
        limit: usize,
    },
    /// Like `Positions`, for all facts of a witness. The proof is empty while they may have one source.
    Witness(Vec<Position>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinesQuery {
    pub site: SiteId,
    pub node: NodeId,
    pub keys: Vec<LineKey>,
    pub hop_limit: u8,
}

/// A ring owner's demand for the events that a site's nodes withhold of one window of a key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseRequest {
    /// Distinguishes a retry, which relays forward, from a duplicate, which they drop.
    pub nonce: u32,
    pub key_hash: u64,
    pub window: i64,
    pub demand: Demand,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Proves liveness, and acknowledges the bytes received on each [`Priority`].
    Heartbeat {
        received_bytes: [u64; 2],
        /// The sender is overloaded, and asks for this much more time before it counts as silent.
        slack_ms: u16,
    },
    /// Pieces, in the encoding of `Encoder`.
    Pieces(Priority, ByteBuf),
    /// Feed facts, in the encoding of `Encoder`.
    Facts(Priority, ByteBuf),
    /// Hashes of the sender's control logs and of its set of sites.
    Digests {
        control: u64,
        sites: u64,
    },
    /// Asks for the sites outside `known`.
    RequestSites {
        known: Vec<SiteId>,
    },
    Sites(Vec<SiteRecord>),
    /// The delegates of the sender's site, and other members to fall back on. The sender's own
    /// address is `None`: the receiver knows it better.
    Delegates {
        delegates: Vec<(NodeId, Option<SocketAddr>)>,
        contacts: Vec<SocketAddr>,
    },
    Presence {
        site: SiteId,
        presence: Presence,
        age_ms: u32,
    },
    /// Tells a gateway that another of its mirrors has gone silent.
    MirrorSilent(NodeId),
    Site(SiteMessage),
    Sync(SiteId, SyncMessage),
    FeedRequest(SiteId, FeedRequest),
    FeedReply(SiteId, FeedReply),
    RequestProof {
        id: u64,
        site: SiteId,
        query: ProofQuery,
    },
    Proof {
        id: u64,
        priority: Priority,
        proof: Proof,
    },
    /// Asks a holder to log a verdict that involves the vessel `site`.
    Notice {
        site: SiteId,
        verdict: ByteBuf,
    },
    RequestSettlement {
        id: u64,
        site: SiteId,
        proposed: Coverage,
        oldest_ms: i64,
    },
    ConfirmSettlement {
        id: u64,
        site: SiteId,
        partitions: Vec<u16>,
    },
    RequestLines(RequestId, LinesQuery),
    Lines(RequestId, Option<Vec<Option<String>>>),
    RequestRelease(SiteId, ReleaseRequest),
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(self)
    }

    pub fn decode(payload: &[u8]) -> Option<Message> {
        decode_versioned(payload)
    }

    /// Returns the flow-controlled channel of this message, if it uses one.
    pub fn get_priority(&self) -> Option<Priority> {
        match self {
            Message::Pieces(priority, _)
            | Message::Facts(priority, _)
            | Message::Proof { priority, .. }
            | Message::Sync(_, SyncMessage::CaughtUp { priority, .. })
            | Message::FeedReply(_, FeedReply::Verdict(priority, _)) => Some(*priority),
            Message::FeedReply(_, FeedReply::Checkpoint(_))
            | Message::Site(SiteMessage::Copies { .. })
            | Message::Sync(_, SyncMessage::EvidenceFollows(_) | SyncMessage::EvidenceStalled(_)) => {
                Some(Priority::Live)
            }
            Message::FeedReply(_, FeedReply::Loaded { .. })
            | Message::Sync(_, SyncMessage::Restored) => Some(Priority::Backlog),
            _ => None,
        }
    }

    pub fn get_channel(&self) -> Channel {
        match (self, self.get_priority()) {
            (Message::Heartbeat { .. }, _) => Channel::Heartbeat,
            (_, None) => Channel::Control,
            (_, Some(Priority::Live)) => Channel::Live,
            (_, Some(Priority::Backlog)) => Channel::Backlog,
        }
    }
}
