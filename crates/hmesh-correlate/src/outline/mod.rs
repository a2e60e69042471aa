//! Finds, from the outline of a backlog, the few keys whose evidence can complete an episode.
//!
//! A *term* is one listed detection rule, and a key's *peak* is the highest score of that term alone.
//! Peaks of different sites add up to an upper bound of the score. A vessel lists its highest peaks
//! in an [`Outline`], a ring owner adds its own in a [`WindowFinder`], and the vessel answers with the
//! facts that a [`Sampler`] keeps. All three read facts in order of key hash and time.
//!
//! Nothing here decides an episode: an error only changes the order in which evidence travels.

mod builder;
mod finder;
mod peak;
mod sampler;
mod shared_values;

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

pub use self::builder::OutlineBuilder;
pub use self::finder::{WindowFinder, WindowRequest};
use self::peak::{Peak, count_terms};
pub use self::sampler::Sampler;
use self::shared_values::SharedValues;
use crate::{PARTITION_BITS, Rule, RuleId};

/// The leading bits of [`crate::Key::get_entity_hash`]. Keys that share them count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyPrefix(pub u32);

impl KeyPrefix {
    /// Returns the prefix of `key_hash`.
    pub fn new(key_hash: u64) -> Self {
        Self((key_hash >> u32::BITS) as u32)
    }

    /// Returns the key hashes that have this prefix.
    pub fn get_hashes(self) -> RangeInclusive<u64> {
        let first = u64::from(self.0) << u32::BITS;
        first..=first | u64::from(u32::MAX)
    }

    /// Returns the ring partition of those keys.
    pub fn get_partition(self) -> u16 {
        (self.0 >> (u32::BITS - PARTITION_BITS)) as u16
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct OutlineTerm {
    /// Bounds the peak of every key that is not listed.
    default: Peak,
    /// Sorted by key.
    #[serde(with = "differences")]
    listed: Vec<(KeyPrefix, Peak)>,
}

/// Encodes each key as its difference from the previous one, which saves a third of the bytes.
mod differences {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(
        listed: &[(KeyPrefix, Peak)],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut previous = 0;
        serializer.collect_seq(
            (listed.iter())
                .map(|(key, peak)| (key.0 - std::mem::replace(&mut previous, key.0), peak)),
        )
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<(KeyPrefix, Peak)>, D::Error> {
        let mut listed = Vec::<(KeyPrefix, Peak)>::deserialize(deserializer)?;
        let mut previous = 0_u32;
        for (key, _) in &mut listed {
            previous = previous.saturating_add(key.0);
            key.0 = previous;
        }
        Ok(listed)
    }
}

impl OutlineTerm {
    fn find_peak(&self, key: KeyPrefix) -> Option<Peak> {
        let index = self.listed.binary_search_by_key(&key, |(key, _)| *key);
        index.ok().map(|index| self.listed[index].1)
    }
}

/// Bounds what a site's backlog can add to each key of one rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// The rule.
    pub rule: RuleId,
    derivation_id: u32,
    /// The event times of the backlog's facts.
    pub times_ms: Range<i64>,
    terms: Vec<OutlineTerm>,
    shared_values: SharedValues,
}

impl Outline {
    /// Whether this was built under the same derivation as `rule`, and has valid times.
    pub fn describes(&self, rule: &Rule) -> bool {
        (self.rule, self.derivation_id) == (rule.id(), rule.derivation_id())
            && self.terms.len() == count_terms(&rule.plan)
            && !self.times_ms.is_empty()
            && crate::VALID_TIMES_MS.contains(&self.times_ms.start)
            && crate::VALID_TIMES_MS.contains(&self.times_ms.end)
    }

    /// Returns the outline of the keys in the sorted `partitions`.
    pub fn select_partitions(&self, partitions: &[u16]) -> Self {
        let is_selected =
            |(key, _): &&(KeyPrefix, Peak)| partitions.binary_search(&key.get_partition()).is_ok();
        let terms = self.terms.iter().map(|term| OutlineTerm {
            default: term.default,
            listed: term.listed.iter().filter(is_selected).copied().collect(),
        });
        Self {
            terms: terms.collect(),
            times_ms: self.times_ms.clone(),
            shared_values: self.shared_values.clone(),
            ..*self
        }
    }

    /// Whether the backlog may have evidence of `key`.
    pub fn may_contain(&self, key: KeyPrefix) -> bool {
        self.iter_peaks(key).any(|peak| peak > 0)
    }

    fn iter_peaks(&self, key: KeyPrefix) -> impl Iterator<Item = Peak> {
        (self.terms.iter()).map(move |term| term.find_peak(key).unwrap_or(term.default))
    }

    fn iter_listed_keys(&self) -> impl Iterator<Item = KeyPrefix> {
        (self.terms.iter()).flat_map(|term| term.listed.iter().map(|(key, _)| *key))
    }
}
