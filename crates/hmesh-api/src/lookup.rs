//! The questions that a holder of a site answers, and its answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_correlate::{EventId, Fact, Key, KeyScore, RepeatQuery, RuleId, Source};
use hmesh_identity::{NodeId, SiteId};
use hmesh_log::{Coverage, Position};
use hmesh_verdict::proof::Proof;
use serde::{Deserialize, Serialize};

use crate::LineKey;

/// A question about one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lookup {
    /// The site's events for some keys.
    Evidence(EvidenceLookup),
    /// Which keys may have gained evidence recently.
    Changes {
        /// The low halves of their hashes.
        key_hashes: Vec<u32>,
        /// How far back to look.
        age_ms: i64,
    },
    /// The keys with the highest scores: in the site, and in the ring partitions of the answering node.
    TopKeys {
        /// The rules.
        rules: Vec<RuleId>,
        /// The most keys of each rule.
        limit: usize,
        /// The low halves of the hashes of the keys to omit, sorted.
        excluded_hashes: Vec<u32>,
    },
    /// One page of the site's observations, whatever their keys.
    Observations {
        /// The earliest event time.
        since_ms: i64,
        /// The [`ObservationPage::next`] of the previous page.
        cursor: Option<Position>,
    },
    /// The site's score of a key at a time. Only members of the site ask this.
    Score(Key, i64),
    /// The original log lines of some events, which only their origin has.
    Lines {
        /// At most 64 events.
        keys: Vec<LineKey>,
        /// The most processes that the request may still pass.
        hop_limit: u8,
    },
    /// The copies of some events, including those that flooded nodes have withheld.
    Copies(CopyQuery),
    /// The events with given values, whether or not a rule groups by them.
    Scan(ScanLookup),
    /// The newest facts of some keys. Only ring owners ask this.
    Facts(Vec<FactRequest>),
    /// The facts that a repeat summary is matched with. Only members of the site ask this.
    RepeatFacts(RepeatQuery),
    /// A request to the receiver's alert store, from a member of the site that receives no verdicts.
    Api(ApiRequest),
    /// The newest event of each of many values.
    Values(ValuesLookup),
}

/// An HTTP request that its sender has authorized.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApiRequest {
    /// The HTTP method.
    pub method: String,
    /// The path and the query string.
    pub target: String,
    /// The name of the authenticated user.
    pub user: String,
    /// The value of `Content-Type`.
    pub content_type: Option<String>,
    /// The body.
    pub body: Vec<u8>,
}

/// The reply to an [`ApiRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApiReply {
    /// The HTTP status code.
    pub status: u16,
    /// The value of `Content-Type`.
    pub content_type: Option<String>,
    /// The body, compressed with Zstandard.
    pub compressed_body: Vec<u8>,
}

/// One key of a [`Lookup::Facts`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FactRequest {
    /// The key.
    pub key: Key,
    /// The earliest event time.
    pub since_ms: i64,
    /// The most facts.
    pub max_facts: usize,
}

/// The answer to the [`Lookup`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LookupAnswer {
    /// The events.
    Evidence(SiteEvidence),
    /// The hashes of the keys that may have changed.
    Changes(Vec<u32>),
    /// The scores.
    TopKeys {
        /// Their exact scores.
        scores: Vec<KeyScore>,
        /// The site's other ring owners, which can be asked through the same holder.
        owners: Vec<NodeId>,
        /// Whether a score may lack the evidence of a site that did not answer this ring owner.
        is_partial: bool,
    },
    /// The page.
    Observations(ObservationPage),
    /// The score.
    Score(super::SiteScore),
    /// One item for each key; `None` if the line was not kept.
    Lines(Vec<Option<String>>),
    /// Only release 0.2 sends it: the time of a [`Lookup::Score`] precedes the events that it has derived.
    ScoreBeforeRule,
    /// The copies.
    Copies(CopyAnswer),
    /// The answer to [`Lookup::Scan`].
    Scan(SiteScan),
    /// The facts in the order of their requests, in the protocol's encoding of facts.
    Facts(Vec<u8>),
    /// The facts.
    RepeatFacts(Vec<Fact>),
    /// The reply.
    Api(ApiReply),
    /// The events.
    Values(SiteValues),
}

/// Where a [`CopyQuery`] looks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyScope {
    /// In the fleet, for a decider of this site. An owner of the key answers.
    Fleet(SiteId),
    /// In one site. One of its holders answers.
    Site(SiteId),
    /// At one node, which answers itself.
    Node(SiteId, NodeId),
    /// In a mirror of the decider's site, for the copies that the site has lost with its disks.
    Mirror(SiteId),
    /// In the indexes of the holders that feed the key's owner, which answers. No member or vessel is asked. It leaves
    /// out the site of the decider, which a console has not.
    FleetIndexes(Option<SiteId>),
    /// In the receiver's index of one site.
    SiteIndex(SiteId),
}

/// Reads a list that ends its message, and is absent if it is empty or the sender has an earlier release.
fn deserialize_trailing_list<'de, D: serde::Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    Ok(Vec::deserialize(deserializer).unwrap_or_default())
}

/// Asks for the copies of a witness's events.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyQuery {
    /// The witness's key.
    pub key: Key,
    /// The witness's events. With a `summary` of one millisecond, the first and last one to summarize.
    pub events: BTreeSet<EventId>,
    /// Further events of the key, about which only flooded nodes are asked.
    pub other_events: BTreeSet<EventId>,
    /// The witness's entries, which an answer leaves out.
    pub known: Coverage,
    /// The witness's nodes, which are asked if they have a flood of any key.
    pub suspects: Vec<NodeId>,
    /// Where to look.
    pub scope: CopyScope,
    /// The time after which the receiver answers with what it has.
    pub timeout_ms: i64,
    /// Asks the node in `scope` for a summary of its events instead.
    pub summary: Option<SummaryQuery>,
    /// The marks that name other identities of the events. Releases up to 0.3.3 skip them as unknown last bytes,
    /// and answer the rest. So a query must end its message.
    #[serde(
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "deserialize_trailing_list"
    )]
    pub marks: Vec<hmesh_correlate::Contribution>,
}

/// Asks a node for an [`EventSummary`] of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummaryQuery {
    /// The event times to summarize.
    pub times: Range<i64>,
    /// The length of a slice. Slices start at its multiples.
    pub slice_ms: i64,
    /// Later events are only counted, because their copies may be in transit.
    pub settled_ms: Option<i64>,
    /// Whether to list the events, if they are few.
    pub is_listed: bool,
}

/// The events that a node has acknowledged, whether published or withheld.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EventSummary {
    /// Their number.
    pub event_count: u64,
    /// The time of the newest.
    pub newest_ms: Option<i64>,
    /// The sum of the hashes of the settled ones, by the index of their slice. The slices of one
    /// millisecond are ranges of fingerprints.
    pub digests: BTreeMap<i64, u64>,
    /// The settled ones, if they are listed.
    pub events: Option<BTreeSet<EventId>>,
}

/// The copies that a [`CopyQuery`] has found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyAnswer {
    /// Their entries, not yet verified.
    pub proofs: Vec<Proof>,
    /// The asked nodes that have deleted withheld events of those times, each with the newest such time.
    pub deletions: Vec<(NodeId, i64)>,
    /// Whether a node that is reachable has not answered.
    pub is_partial: bool,
    /// Whether this only extends the timeout, because the next hop is slow. The answer follows.
    pub is_pending: bool,
    /// The answer to [`CopyQuery::summary`]. With `deletions`, it lists the only asked events that those
    /// nodes may have had.
    pub summary: Option<EventSummary>,
}

/// What the copies of its events mean for a witness.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CopyCheck {
    /// Whether it lacks two sources with them, or has lost its two hosts. The decider's index has
    /// then got those that belong in it.
    pub is_refuted: bool,
    /// If it is refuted: the asked events of which a node may have had a copy that no longer exists.
    pub presumed_copies: BTreeSet<EventId>,
    /// The facts and marks of the nodes that may have its events under other identities.
    pub paired_facts: Vec<Fact>,
    /// Whether every asked node that is reachable has answered.
    pub is_complete: bool,
    /// The time that the request took.
    pub duration_ms: i64,
}

/// Some of a site's observations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObservationPage {
    /// The observations.
    pub runs: Vec<ObservationRun>,
    /// The number of evidence entries that are no observations, such as those of release 0.1.
    pub other_entry_count: u64,
    /// Whether the holder is still receiving the site's logs.
    pub is_partial: bool,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Position>,
}

/// Observations of one log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObservationRun {
    /// The log. Each entry has its own sequence.
    pub source: Source,
    /// The name of the node that acknowledged them.
    pub node: String,
    /// Whether that node's uplink is a satellite link.
    pub is_satellite: bool,
    /// Whether the log is that node's flood log.
    pub is_flooded: bool,
    /// The sequence and the encoding of each.
    pub entries: Vec<(u64, Vec<u8>)>,
}

/// Selects events, and the detail in which they are returned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EvidenceLookup {
    /// The keys of one entity.
    pub keys: Vec<Key>,
    /// The event times.
    pub times: Range<i64>,
    /// The most facts to count for each key, from the newest.
    pub max_facts: usize,
    /// Whether to fill [`SiteEvidence::facts`].
    pub returns_facts: bool,
    /// Only earlier events are described. Events sort by time, then by fingerprint.
    pub before: Option<LineKey>,
    /// The most events to describe.
    pub max_events: usize,
}

/// One event as its log entry records it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DescribedEvent {
    /// Its time and fingerprint.
    pub key: LineKey,
    /// A node that acknowledged it.
    pub node: String,
    /// The host that logged it.
    pub host: Option<String>,
    /// The detection rules that it matched.
    pub rules: BTreeSet<String>,
    /// Its recorded values.
    pub fields: BTreeMap<String, String>,
}

/// The events that an [`EvidenceLookup`] selects in one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteEvidence {
    /// The number of distinct events that were read.
    pub event_count: u64,
    /// Whether a limit left facts unread, an index is incomplete, a backlog is arriving, or a flooded
    /// node may withhold events.
    pub is_partial: bool,
    /// The time of the latest event of each detection rule.
    pub last_times_ms: BTreeMap<String, i64>,
    /// The nodes that acknowledged the events.
    pub nodes: BTreeSet<String>,
    /// The newest events, the newest first.
    pub events: Vec<DescribedEvent>,
    /// Other events, each of which differs from all newer ones in its node, host or counted value, or is
    /// the newest success of its host and account.
    pub samples: Vec<DescribedEvent>,
    /// The facts that were read, and their marks.
    pub facts: Vec<Fact>,
}

/// Selects events by their host and recorded values. No index has those, so the holder reads its logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanLookup {
    /// The fields and values that an event must all have. The field [`ScanLookup::ANY_FIELD`] stands for
    /// any, and a network matches the addresses in it.
    pub conditions: BTreeMap<String, String>,
    /// The event times.
    pub times: Range<i64>,
    /// The page has only events before this one.
    pub before: Option<LineKey>,
    /// The most events in the page.
    pub max_events: usize,
}

impl ScanLookup {
    /// Stands for the host and every recorded field.
    pub const ANY_FIELD: &str = "*";
}

/// The events that a [`ScanLookup`] selects in one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteScan {
    /// Has `event_count`, `is_partial`, `events` and `samples`. Its `facts` have no key, and serve to
    /// pair the marks among them.
    pub evidence: SiteEvidence,
    /// One log entry of each counted event.
    pub entries: Vec<(LineKey, Position)>,
    /// The keys of any undeclared copies of the events with a declared host. Such a copy is no other event.
    pub copy_keys: BTreeSet<LineKey>,
    /// If the scan ran out of time, the event time from which it is complete.
    pub complete_since_ms: Option<i64>,
}

/// Selects the events whose host or any recorded field has one of some values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValuesLookup {
    /// Distinct in their canonical form. A network matches the addresses in it.
    pub values: Vec<String>,
    /// The name of the asked site, which its site-local keys contain.
    pub site_name: String,
    /// The event times.
    pub times: Range<i64>,
    /// The time after which the holder reads no further period of its logs.
    pub scan_ms: i64,
}

impl ValuesLookup {
    /// The greatest `scan_ms` that a holder applies.
    pub const MAX_SCAN_MS: i64 = 35_000;
    /// A lookup with more values gets no answer.
    pub const MAX_VALUES: usize = 20_000;
}

/// The events that a [`ValuesLookup`] selects in one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteValues {
    /// The index of each value that has an event, and the newest one that was found.
    pub events: Vec<(u32, DescribedEvent)>,
    /// If the logs took too long to read, the event time before which only the index was searched.
    pub complete_since_ms: Option<i64>,
    /// Whether the holder lacks some of the site's evidence, or has not indexed it.
    pub is_partial: bool,
}
