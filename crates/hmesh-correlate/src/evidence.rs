//! The values that travel between nodes: keys, contributions, facts, episodes and witnesses.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The number of ring partitions that keys hash to.
pub const PARTITION_COUNT: u16 = 1 << PARTITION_BITS;
/// A key's partition is this many leading bits of its entity's hash.
pub const PARTITION_BITS: u32 = 10;
/// The maximum length of [`Key::entity`].
pub const MAX_ENTITY_BYTES: usize = 2048;
/// The maximum length of [`Contribution::value`].
pub const MAX_VALUE_BYTES: usize = 128;
/// The event times that can count. Sums and differences of them cannot overflow.
pub const VALID_TIMES_MS: Range<i64> = -(1 << 60)..1 << 60;

/// The [`Contribution::matched_rule`] of a flood marker, which release 0.1 logged. No detection rule has it.
pub const FLOOD_MARKER_RULE: u32 = u32::MAX;

/// The [`Contribution::matched_rule`] of a mark, which names another identity that the event of its
/// entry may have. No detection rule has it.
pub const MARK_RULE: u32 = u32::MAX - 1;

/// A byte string that needs no allocation up to 16 bytes.
pub type CompactBytes = SmallVec<[u8; 16]>;

/// Like `clone`, which copies one byte at a time.
#[inline]
pub(crate) fn copy_bytes(bytes: &CompactBytes) -> CompactBytes {
    match bytes.spilled() {
        true => CompactBytes::from_slice(bytes),
        // SAFETY: an inline vector of bytes owns no allocation, so its bitwise copy is independent.
        false => unsafe { std::ptr::read(bytes) },
    }
}

/// A hash of a correlation rule's name and of what gives its contributions their meaning.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RuleId(pub u32);

/// A rule and an entity.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The alerting correlation rule.
    pub rule: RuleId,
    /// The canonical encoding of the `group-by` values. One IPv4 address takes 5 bytes.
    pub entity: CompactBytes,
}

impl Clone for Key {
    #[inline]
    fn clone(&self) -> Self {
        Self {
            rule: self.rule,
            entity: copy_bytes(&self.entity),
        }
    }
}

impl Key {
    /// Returns a hash that is equal on every node and in every version.
    pub fn get_hash(&self) -> u64 {
        xxh3_64_with_seed(&self.entity, u64::from(self.rule.0))
    }

    /// Returns [`hash_entity`] of the entity, which the keys of other rules may share.
    #[inline]
    pub fn get_entity_hash(&self) -> u64 {
        hash_entity(&self.entity)
    }

    /// Returns the ring partition, which is below [`PARTITION_COUNT`].
    pub fn get_partition(&self) -> u16 {
        (self.get_entity_hash() >> (64 - PARTITION_BITS)) as u16
    }
}

/// Returns the hash of a [`Key::entity`] by which indexes are sorted and the ring is partitioned.
#[inline]
pub fn hash_entity(entity: &[u8]) -> u64 {
    xxh3_64(entity)
}

/// What one event adds to one key.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contribution {
    /// The rule and entity.
    pub key: Key,
    /// A hash that names the listed detection rule that the event matched.
    pub matched_rule: u32,
    /// The event time.
    pub time_ms: i64,
    /// A hash of the event's identity, shared by the contributions of one event to one key.
    pub fingerprint: u32,
    /// The counted value and the inner groups of a nested rule. Usually empty.
    pub value: CompactBytes,
    /// Describes this copy, and is no part of the event's identity.
    pub provenance: crate::Provenance,
}

impl Clone for Contribution {
    #[inline]
    fn clone(&self) -> Self {
        Self {
            key: self.key.clone(),
            value: copy_bytes(&self.value),
            ..*self
        }
    }
}

/// Names an event among those of one key. All its copies have the same id, and so do equal lines of
/// different declared hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventId {
    /// The event time.
    pub time_ms: i64,
    /// A hash of the event's identity.
    pub fingerprint: u32,
}

impl Contribution {
    /// Returns the id of the event.
    pub fn get_event_id(&self) -> EventId {
        EventId {
            time_ms: self.time_ms,
            fingerprint: self.fingerprint ^ self.provenance.get_host_mask().unwrap_or(0),
        }
    }

    /// Returns whether this stands for events that thinning withheld, with their hash as its
    /// fingerprint. It counts as an event in the two-source test, and adds nothing to a score.
    #[inline]
    pub fn is_flood_marker(&self) -> bool {
        self.matched_rule == FLOOD_MARKER_RULE && self.is_within_limits()
    }

    /// Returns whether this is no evidence, but an input of [`crate::find_surplus_entries`].
    #[inline]
    pub fn is_mark(&self) -> bool {
        self.matched_rule == MARK_RULE && self.is_within_limits()
    }

    /// Returns whether the entity, the value and the time are within their limits. Other
    /// contributions are never stored or counted.
    #[inline]
    pub fn is_within_limits(&self) -> bool {
        self.key.entity.len() <= MAX_ENTITY_BYTES
            && self.value.len() <= MAX_VALUE_BYTES
            && VALID_TIMES_MS.contains(&self.time_ms)
    }
}

/// Where one copy of a contribution is logged.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Source {
    /// The origin's site.
    pub site: u32,
    /// The origin. The two-source rule compares this field alone.
    pub node: u64,
    /// The origin's log.
    pub log: u64,
    /// The entry's position in that log.
    pub sequence: u64,
}

/// One copy of a contribution.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fact {
    /// The content.
    pub contribution: Contribution,
    /// Where the copy is logged.
    pub source: Source,
}

/// Splits `facts` into postings, each after its entity's hash. A posting is a sequence of adjacent
/// facts that one log entry gives to one entity, under any rules.
#[inline]
pub fn split_postings(facts: &[Fact]) -> impl Iterator<Item = (u64, &[Fact])> {
    let get_event = |Fact { contribution, .. }: &Fact| {
        (
            contribution.time_ms,
            contribution.fingerprint,
            contribution.provenance,
        )
    };
    let is_same_posting = move |left: &Fact, right: &Fact| {
        left.source == right.source
            && get_event(left) == get_event(right)
            && left.contribution.key.entity == right.contribution.key.entity
    };
    (facts.chunk_by(is_same_posting))
        .map(|facts| (facts[0].contribution.key.get_entity_hash(), facts))
}

/// A key and one of its rule's windows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Episode {
    /// The rule and entity.
    pub key: Key,
    /// The `k` of the window `[k × timespan, (k + 1) × timespan)`.
    pub window: i64,
    /// The rule's timespan.
    pub timespan_ms: i64,
}

impl Episode {
    /// Returns the alert id, which is the same wherever the episode is decided.
    pub fn get_id(&self) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"hmesh episode 1");
        hasher.update(&self.key.rule.0.to_le_bytes());
        hasher.update(&self.window.to_le_bytes());
        hasher.update(&self.timespan_ms.to_le_bytes());
        hasher.update(&self.key.entity);
        let mut id = [0; 16];
        hasher.finalize_xof().fill(&mut id);
        id
    }

    /// Returns the window in Unix milliseconds, saturating at the limits of `i64`.
    pub fn get_time_range(&self) -> Range<i64> {
        let start = self.window.saturating_mul(self.timespan_ms);
        start..start.saturating_add(self.timespan_ms)
    }
}

/// Facts that prove an episode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// The event time at which the condition and the two-source rule hold.
    pub time_ms: i64,
    /// The score of `facts` alone at `time_ms`.
    pub score: f64,
    /// The evidence, newest first.
    pub facts: Vec<Fact>,
}

/// The result of an exact evaluation of one episode.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// The visible facts prove the episode.
    Found(Witness),
    /// The episode exists only if invisible facts count.
    Masked,
    /// The facts held do not prove the episode, or the evaluation continues in the background and
    /// the episode will be a candidate again.
    Absent,
}

/// A key's counter at one time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Score {
    /// The sum or count that the rule's condition tests.
    pub score: f64,
    /// Origins that together hold all the evidence, in ascending order. A copy adds an origin
    /// only if that makes two sources by host.
    pub sources: Vec<u64>,
    /// Whether the evidence proves an episode at exactly this time.
    pub is_episode: bool,
}
