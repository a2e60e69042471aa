//! Messages between two connected processes. Each is its flow-controlled channel, if any, and a
//! postcard value. Within a wire version, variants may be appended to an enum, and fields to the end
//! of a message: an earlier release skips them. [`Message::decode_shorter_form`] must then supply the
//! field for the messages of the earlier release.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use hmesh_api::{Channel, Health, HostHash, Lookup, LookupAnswer, RequestId, SilentHosts};
use hmesh_correlate::Key;
use hmesh_identity::{Certificate, NodeId, Signature, SiteId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{PreviewReply, PreviewRequest, Sketch, SummaryReply, SummaryRequest};
use crate::encoding::encode;
use crate::log::{ChunkId, Coverage, LogId, PartialExpiry, Position, Proof};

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
    /// A console with a holder, or that holder with a delegate of its site.
    Annotations,
    /// A small mirror gives another site's verdicts to an archive of its own site.
    Archive,
    /// The response logs of the fleet or of one vessel. Releases before 0.3.3 skip the subscription.
    Responses,
}

/// A site's report on itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteStatus {
    pub members_alive: usize,
    pub members_enrolled: usize,
    /// The live members, if they are not more than half of the enrolled ones.
    pub minority: Option<Vec<NodeId>>,
    pub rule_version: u64,
    pub retention_ms: i64,
    /// The entries that wait for the uplink, and at least 1 while replication in the site lags.
    pub backlog_entries: u64,
    /// Whether this is a shore site that nobody can dial, whose mirrors serve in its place.
    pub is_dial_out: bool,
    /// What the uplink has lately delivered. It is 0 except in the reports that stay on a vessel.
    pub uplink_bytes_per_second: u32,
}

/// A signed message to the outputs of the sender's site, or of the other consoles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// Selects the links, so that a relay need not read the certificate.
    pub is_from_console: bool,
    pub unix_ms: i64,
    pub payload: ByteBuf,
    pub certificate: Certificate,
    pub signature: Signature,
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

/// The nodes that other sites should dial in the sender's site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerList {
    /// Empty if the site only dials out. The sender's address is `None` if it does not know it.
    pub servers: Vec<(NodeId, Option<SocketAddr>)>,
    /// Whether dials from outside have reached `servers`.
    pub is_open: bool,
    /// The delegates that no such dial has reached. A console tries one.
    pub untested: Vec<SocketAddr>,
    /// Other members to fall back on.
    pub contacts: Vec<SocketAddr>,
    /// Whether the sender has no room for evidence, or delays it. It still relays verdicts and control records.
    pub is_sender_exhausted: bool,
    pub sender_reach: Reach,
    /// Whether the sender has a link to a console.
    pub has_sender_console: bool,
    /// Whether the sender's side has no complete holder, so that the site's mirrors have more old evidence.
    pub lacks_history: bool,
}

/// How much of the fleet a shore node reaches. A later variant is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// At most half of its own site.
    #[default]
    SiteMinority,
    /// Most of its site, but at most half of the shore sites.
    Site,
    /// Most of its site, and most shore sites.
    Shore,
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
    /// Precedes a gateway's `Subscribe`: the hashes of the ranges that it covers.
    OfferSketch(Sketch),
    /// The mirror's coverage differs by too much for the offered sketch.
    RequestSketch { cell_count: usize },
    /// A mirror's `Subscribe`. It covers `covered`, and the sketched ranges other than `uncovered`.
    SubscribeBySketch {
        sketch_hash: u64,
        uncovered: Vec<[u8; 8]>,
        covered: Coverage,
    },
    /// Evidence that the sender holds or awaits, and has yet to send on this tree link or in a refill.
    /// The number is an upper bound of its event times. Release 0.2 skips it.
    EvidenceFollows(Coverage, i64),
    /// The subscriber takes these positions from another neighbour's backlog.
    Omit(Coverage),
    /// Ends the omission of these positions.
    Restore(Coverage),
    /// Answers `Restore` on the backlog channel. Another `CaughtUp` follows.
    Restored,
    /// Asks a mirror for the `positions` that a vessel has lost, unless they precede `since_ms`.
    RequestRefill { positions: Coverage, since_ms: i64 },
    /// Tells a tree neighbour all the evidence of an incomplete refill, also what has arrived.
    /// The number is an upper bound of its event times.
    RefillFollows(Coverage, i64),
    /// Evidence that is too old to be sent, although it may have been announced. Release 0.2.1 sends none.
    Expired(Coverage),
    /// Precedes a backlog, a refill or a feed that may lack originals. Release 0.2.2 sends none.
    PartlyExpired(PartialExpiry),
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
    /// Asks for the members of `silent` that answer the receiver.
    RequestAddresses {
        silent: Vec<NodeId>,
    },
    Members(Vec<(Certificate, SocketAddr)>),
    RequestSummary,
    /// The logs that changed since the last summary on this connection.
    Summary(Coverage),
    /// The sender needs no backlog of evidence from before this time.
    Floor(i64),
    /// Continues a flood log of the sender, which the receiver publishes if these messages stop.
    FloodBackup {
        epoch: u64,
        first_sequence: u64,
        /// In the encoding of a new `Encoder`.
        pieces: ByteBuf,
    },
    /// That log need not be published.
    EndFloodBackup {
        epoch: u64,
    },
    /// Asks which of these positions of the sender's logs the receiver holds.
    RequestHeld(Coverage),
    /// The answer, or `None` if the sender cannot store entries.
    Held(Option<Coverage>),
    /// Asks an archive for verdicts on behalf of a subscriber of the sender.
    RequestVerdictPage(VerdictPageRequest),
    /// The answer. It is empty if there are none.
    VerdictPage {
        id: u64,
        /// In the encoding of a new `Encoder`.
        pieces: ByteBuf,
    },
    /// A `RequestLookup` that the receiver answers only once it holds `positions`, the sender's last entries.
    RequestLookupAfter {
        positions: Coverage,
        request: RequestId,
        lookup: Box<Lookup>,
    },
    /// Broadcasts the hosts that `asker` no longer hears.
    FindHosts {
        id: u64,
        asker: NodeId,
        hosts: SilentHosts,
    },
    /// Those of them that the sender has heard since.
    FoundHosts(Vec<HostHash>),
    /// Broadcasts that some node lacks evidence that a member has acknowledged seconds ago.
    Lagging,
    /// A hash of the sender's enrolled members. A receiver with another one answers `MembersDiffer`.
    CompareMembers(u64),
    MembersDiffer,
    /// Members that run, as far as the sender knows.
    Roster(Vec<super::MemberRecord>),
    /// Filters of the sender's flooded events, which the receiver stores.
    StoreFilters(Vec<super::EventFilter>),
    /// Asks for the sender's stored filters.
    RequestFilters,
    ReturnedFilters(Vec<super::EventFilter>),
    /// Applies to the sender's next tree subscription on this connection.
    Filter(super::TreeFilter),
    /// Asks which of these positions the receiver holds, and which it knows to be on three archives.
    RequestArchived(Coverage),
    Archived {
        /// Empty if the sender cannot store entries.
        held: Coverage,
        archived: Coverage,
        /// Whether an announced backlog is arriving at the sender, which may have the rest.
        is_receiving_backlog: bool,
    },
    /// Asks whether one of these episodes, whose keys flood the sender, has a verdict.
    RequestDecided(Vec<hmesh_correlate::Episode>),
    Decided(bool),
    /// Asks for the receiver's own facts and chunks. The sender waits for the reply before it asks again.
    RequestHistory(super::HistoryRequest),
    History(super::HistoryReply),
    /// Asks for the ranges of the receiver's evidence logs, of which its probes have room for only a part.
    RequestLogRanges,
    LogRanges {
        /// The hash that the sender's probes carry.
        hash: u64,
        /// Each with the epoch of its log.
        ranges: Vec<(u64, std::ops::Range<u64>)>,
    },
    /// Asks which of the site's entries the receiver has on disk. It answers after its next sync.
    RequestSynced,
    Synced(super::SyncedReport),
    /// The state of a holder in the tree, whose backlog the receiver has got.
    Completeness(crate::log::Completeness),
    /// The sender is the root of a tree only because it does not reach an earlier member.
    RequestBridge,
    /// Asks a holder to attest the verdict at this position, once it has that.
    RequestAttestation(Position),
    Attestation(Position, Attestation),
}

/// A holder's signed statement that its site's logs have a verdict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attestation {
    pub certificate: Certificate,
    pub signature: Signature,
}

/// Selects the verdicts of `site` outside `covered` that a subscription carries in one direction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerdictPageRequest {
    pub id: u64,
    pub site: SiteId,
    pub purpose: Purpose,
    pub to_dialler: bool,
    pub covered: Coverage,
}

/// Names a compressed list of control records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleId {
    pub hash: u64,
    pub byte_count: usize,
    /// The rule pack against which it is compressed.
    pub base: Option<LogId>,
}

impl BundleId {
    /// A bundle above this size would delay live evidence on a satellite link.
    const MAX_LIVE_BYTES: usize = 4 << 10;

    pub fn get_priority(&self) -> Priority {
        if self.byte_count <= Self::MAX_LIVE_BYTES {
            Priority::Live
        } else {
            Priority::Backlog
        }
    }
}

/// The transfer of control records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ControlMessage {
    /// Asks for the records outside `held`. `resume` is the length of a bundle's received prefix.
    Request {
        held: Coverage,
        resume: Option<(BundleId, usize)>,
        /// Whether rule packs are left out, because a vessel's gateway fetches them.
        omits_packs: bool,
    },
    /// Withdraws the request.
    Cancel,
    /// Refuses the request for now.
    Busy,
    Fragment {
        id: BundleId,
        offset: usize,
        bytes: ByteBuf,
    },
    /// Only releases 0.2.2 and 0.2.3 send it, and it is ignored.
    PublicationTimes(Priority, PublicationTimes),
    /// For each site, a time that one of its clocks has reached. Release 0.3.0 and earlier ones skip it.
    SiteClocks(BTreeMap<SiteId, i64>),
    /// `Some` while the sender, which started with an empty disk, may lack blocks: the shore sites that have
    /// turned out to be empty too. A sender that does not wait sends none, like releases before 0.3.4.
    BlocksAwaited(Option<std::collections::BTreeSet<SiteId>>),
}

/// When the sender's rule packs were published, by its clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicationTimes {
    /// The present, by that clock.
    pub unix_ms: i64,
    /// The time of each publication that is known to differ from its date, by date.
    pub times_ms: BTreeMap<i64, i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProofQuery {
    Positions(Vec<Position>),
    /// The newest `limit` facts of `key` in `times_ms`, by time and then source.
    Key {
        key: Key,
        times_ms: Range<i64>,
        /// Excludes the facts of the last millisecond from this source on.
        end_source: Option<hmesh_correlate::Source>,
        limit: usize,
    },
    /// A console's query like `Key`, under a rule that no index has any more.
    FormerKey {
        /// The rule as verdicts carry it.
        rule: ByteBuf,
        key: Key,
        times_ms: Range<i64>,
        end_source: Option<hmesh_correlate::Source>,
        limit: usize,
    },
}

/// The sender's clock and retention period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReport {
    pub unix_ms: i64,
    /// As much of `unix_ms` as another site has confirmed.
    pub confirmed_ms: Option<i64>,
    pub retention_ms: i64,
}

/// The measurement of a site's link, and its result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CongestionMessage {
    RequestEcho,
    Echo {
        /// How much of the delay the sender's own overload can explain.
        slack_ms: u16,
    },
    /// The sender's site if it is congested. To a vessel, all sites that it should avoid.
    Sites(Vec<SiteId>),
    /// Asks for a `LinkState`, because an echo is late. Both are datagrams, which pass the streams' queues. Releases before 0.3.4 skip it.
    RequestLinkState,
    LinkState {
        /// Whether the sender is not busy, and its links to most sites other than the receiver's have spare capacity.
        is_prompt: bool,
    },
}

/// The partition and the id of an episode.
pub type EpisodeKey = (u16, [u8; 16]);

/// A part of a batch of urgent pieces, in the encoding of `Encoder`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    /// Counts the fragments in one direction of a connection.
    pub index: u64,
    pub ends_batch: bool,
    pub bytes: ByteBuf,
}

/// The exclusive or of some consecutive fragments.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Parity {
    pub first_index: u64,
    pub fragment_count: u8,
    pub length: u16,
    pub ends_batch: bool,
    pub bytes: ByteBuf,
}

/// Keeps the index of a variant that an earlier release sends. It decodes as [`Message::Unknown`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Removed {}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Stands for a received message of a later release. Its bytes count for flow control.
    Unknown(Option<Priority>),
    /// Proves liveness, and acknowledges the bytes received on each [`Priority`].
    Heartbeat {
        received_bytes: [u64; 2],
        /// The sender is overloaded, and asks for this much more time before it counts as silent.
        slack_ms: u16,
        /// From a vessel, the factor of the timeouts on this link.
        time_scale: u8,
    },
    /// Pieces, in the encoding of `Encoder`.
    Pieces(Priority, ByteBuf),
    RemovedFacts(Removed),
    /// Hashes of the sender's control logs and of its set of sites.
    StateHashes {
        control: u64,
        sites: u64,
    },
    /// Asks for the sites outside `known`.
    RequestSites {
        known: Vec<SiteId>,
    },
    Sites(Vec<SiteRecord>),
    Servers(ServerList),
    /// The address at which the sender has reached the receiver from outside its site.
    Dialled {
        address: SocketAddr,
        /// Whether the sender's configuration lists it.
        is_seed: bool,
    },
    SiteStatus {
        site: SiteId,
        site_status: SiteStatus,
        age_ms: u32,
    },
    /// Tells a gateway that another of its mirrors has gone silent.
    MirrorSilent(NodeId),
    Control(ControlMessage),
    Site(SiteMessage),
    Sync(SiteId, SyncMessage),
    /// Only releases up to 0.3.1 send it. Its fields are skipped, and it is ignored.
    Outline,
    RemovedFeedRequest(Removed),
    RemovedFeedReply(Removed),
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
    RemovedSettlementRequest(Removed),
    RemovedSettlementConfirmation(Removed),
    /// From a console to a holder of `site`, which forwards it if `node` is another member.
    RequestLookup {
        request: RequestId,
        site: SiteId,
        node: Option<NodeId>,
        lookup: Box<Lookup>,
    },
    LookupAnswer(RequestId, Option<Box<LookupAnswer>>),
    /// Toward the root, the report of a subtree. Otherwise that of the whole site.
    Health(SiteId, Box<Health>),
    /// The signed record that revokes the receiver's key, before a close. In answer, one that revokes its signer.
    /// During the transfer of a bundle, any urgent control record.
    Revocation(ByteBuf),
    /// Sent as a datagram, and then as a copy on the live stream.
    Urgent {
        is_copy: bool,
        fragment: Fragment,
    },
    /// Sent at the start of a link, and after a step of either time.
    Clock(ClockReport),
    /// Asks a console which of these verdicts it has stored.
    RequestReceipt(SiteId, Coverage),
    Receipt {
        site: SiteId,
        positions: Coverage,
        signature: Signature,
    },
    /// Asks a holder which of `episodes` have a verdict in the logs of `site`.
    QueryNotices {
        site: SiteId,
        episodes: Vec<EpisodeKey>,
    },
    NoticeStates {
        site: SiteId,
        episodes: Vec<(EpisodeKey, bool)>,
    },
    /// From a ring owner to a holder with a shorter period: the retention period of each site.
    SiteRetentions(Vec<(SiteId, i64)>),
    /// To a vessel, the shore sites that the sender reaches, its own included. Release 0.2.3 skips it.
    ReachedSites(Vec<SiteId>),
    Congestion(CongestionMessage),
    SummaryRequest(SiteId, SummaryRequest),
    /// The number is the `feed` of the subscription.
    SummaryReply(SiteId, u64, SummaryReply),
    /// `Health` with its `block_ids`, if it has any.
    HealthAndBlocks(SiteId, Box<Health>, Vec<u32>),
    Announcement(Box<Announcement>),
    /// The number names the preview on this link.
    PreviewRequest(SiteId, u64, PreviewRequest),
    PreviewReply(SiteId, u64, PreviewReply),
    /// Only a vessel with a daily budget has one.
    UplinkUsage(SiteId, hmesh_api::UplinkUsage),
    /// Precedes the `Proof` with this `id` if some of its entries did not reach the holder on time: by
    /// how many seconds each of those was late, if that is known.
    ProofDelays {
        id: u64,
        delays_seconds: Vec<(Position, Option<u32>)>,
    },
    /// A datagram that restores a lost `Urgent` one. Releases before 0.3.3 skip it.
    UrgentParity(Parity),
    /// Asks for a `Pong` with the same value, which is the sender's clock. Releases before 0.3.3 skip it.
    Ping(i64),
    Pong(i64),
    /// A datagram with the `covered` of a gateway's `Subscribe`. It counts only on a link on which none has
    /// arrived. Releases before 0.3.3 skip it.
    RepeatedSubscription(Coverage),
    /// The sender cannot dial a server of the receiver's site, and uses the receiver in its place. Releases
    /// before 0.3.4 skip it.
    RequestSubstitute,
    /// Repeated while the sender works on the link's `RequestProof`s. Releases before 0.3.4 skip it.
    ProofProgress,
    /// From a member, or from the server of a site's feed. Releases before 0.3.4 skip it.
    DeciderProgress(Box<super::DeciderProgress>),
    /// From the server of a site's feed, a verdict that it has decided itself. Releases before 0.3.5 skip it.
    AttestedVerdict(Priority, ByteBuf, Attestation),
    /// Starts a link between shore processes, and permits `Packed`. Releases before 0.3.5 skip it.
    AcceptsPacked,
    /// A message of this channel, in the encoding of the channel's `Packer`.
    Packed(Priority, ByteBuf),
    /// From a console, its copy of the receiver's site's members. The receiver answers with its other members.
    /// Releases before 0.3.5 skip it.
    MemberList(Vec<(Certificate, SocketAddr)>),
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        let channel = self.get_priority().map_or(0, |priority| priority as u8 + 1);
        encode(&(channel, self))
    }

    /// Returns the message, and whether unknown fields follow it.
    pub fn decode_known_part(payload: &[u8]) -> Option<(Message, bool)> {
        let (channel, body) = payload.split_first()?;
        let priority =
            *[None, Some(Priority::Live), Some(Priority::Backlog)].get(usize::from(*channel))?;
        match postcard::take_from_bytes(body) {
            Ok((message, surplus)) => Some((message, !surplus.is_empty())),
            // This is how postcard reports an unknown variant.
            Err(postcard::Error::SerdeDeCustom) => Some((Message::Unknown(priority), false)),
            Err(postcard::Error::DeserializeUnexpectedEnd) => {
                Self::decode_shorter_form(body).map(|message| (message, false))
            }
            Err(_) => None,
        }
    }

    /// Decodes a message of release 0.2.3 to which a field has since been appended.
    fn decode_shorter_form(body: &[u8]) -> Option<Message> {
        let mut message = postcard::from_bytes(&[body, &[0]].concat()).ok()?;
        match &mut message {
            // The appended flag is false.
            Message::Servers(_) => {}
            Message::LookupAnswer(_, Some(answer))
                if matches!(
                    **answer,
                    LookupAnswer::TopKeys { .. } | LookupAnswer::Score(_)
                ) => {}
            Message::Sync(
                _,
                SyncMessage::EvidenceFollows(_, newest_ms)
                | SyncMessage::RefillFollows(_, newest_ms),
            ) => *newest_ms = i64::MAX,
            _ => return None,
        }
        Some(message)
    }

    #[cfg(any(test, feature = "fuzzing"))]
    pub fn decode(payload: &[u8]) -> Option<Message> {
        Self::decode_known_part(payload).map(|(message, _)| message)
    }

    /// Returns the flow-controlled channel of this message, if it uses one.
    pub fn get_priority(&self) -> Option<Priority> {
        match self {
            Message::Unknown(priority) => *priority,
            Message::PreviewReply(_, _, reply) => Some(reply.get_priority()),
            Message::PreviewRequest(_, _, PreviewRequest::Watch { .. }) => Some(Priority::Live),
            Message::SummaryReply(_, _, reply) => Some(reply.get_priority()),
            Message::Control(ControlMessage::Fragment { id, .. }) => Some(id.get_priority()),
            Message::Control(ControlMessage::PublicationTimes(priority, _))
            | Message::Pieces(priority, _)
            | Message::Packed(priority, _)
            | Message::AttestedVerdict(priority, ..)
            | Message::Proof { priority, .. }
            | Message::Sync(_, SyncMessage::CaughtUp { priority, .. }) => Some(*priority),
            Message::ProofDelays { .. }
            | Message::Urgent { is_copy: true, .. }
            | Message::Congestion(
                CongestionMessage::RequestEcho | CongestionMessage::Echo { .. },
            )
            | Message::Sync(_, SyncMessage::EvidenceFollows(..) | SyncMessage::Expired(_)) => {
                Some(Priority::Live)
            }
            Message::LookupAnswer(_, Some(answer))
                if matches!(**answer, LookupAnswer::Lines(_)) =>
            {
                Some(Priority::Backlog)
            }
            Message::Outline
            | Message::Sync(_, SyncMessage::Restored | SyncMessage::RequestRefill { .. }) => {
                Some(Priority::Backlog)
            }
            _ => None,
        }
    }

    pub fn get_channel(&self) -> Channel {
        match (self, self.get_priority()) {
            (
                Message::Heartbeat { .. }
                | Message::Urgent { .. }
                | Message::Ping(_)
                | Message::Pong(_)
                | Message::Congestion(
                    CongestionMessage::RequestLinkState | CongestionMessage::LinkState { .. },
                ),
                None,
            ) => Channel::Datagram,
            (Message::UrgentParity(_) | Message::RepeatedSubscription(_), _) => Channel::Datagram,
            (_, None) => Channel::Control,
            (_, Some(Priority::Live)) => Channel::Live,
            (_, Some(Priority::Backlog)) => Channel::Backlog,
        }
    }
}
