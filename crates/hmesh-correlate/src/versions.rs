//! Events that both release 0.1 and a later release acknowledged.
//!
//! The two releases compute different fingerprints, and 0.1 keeps a line's milliseconds. So among
//! the equal contributions of one second, each of one version may repeat one of the other. A
//! contribution counts only if it makes its version's group the larger one.
//!
//! `event_count` and `value_sum` count an event once, whichever listed rules it matched. So there an
//! event that matched several listed rules merges their groups.

use std::borrow::Cow;
use std::collections::BTreeMap;

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::encoding::decode_value;
use crate::evaluator::KeyFact;
use crate::plan::Plan;
use crate::sources::NodeTest;
use crate::{Contribution, Fact, ObservationOrigin, Provenance, Rule};

pub(crate) const SECOND_MS: i64 = 1000;

/// Returns the start of the second of `time_ms`. An evaluation that started later would take the
/// repeats in that second for new events.
pub(crate) fn round_down_to_second(time_ms: i64) -> i64 {
    time_ms - time_ms.rem_euclid(SECOND_MS)
}

const VERSION_1_MASK: u32 = 0x9e37_79b9;

/// Masks or unmasks a fingerprint of release 0.1. Both releases give most JSON events the same
/// fingerprint, but the groups are correct only if all copies of an event have one version.
#[inline]
pub(crate) fn toggle_version_mask(fingerprint: u32, provenance: Provenance) -> u32 {
    fingerprint
        ^ if provenance.is_version_1() {
            VERSION_1_MASK
        } else {
            0
        }
}

/// Returns the entries of `event`, followed by those of the other version that have its fingerprint.
/// `entries` are all those of its millisecond, sorted.
pub(crate) fn link_versions(event: &[KeyFact], entries: &[KeyFact]) -> Vec<KeyFact> {
    let fingerprint = event[0].fingerprint ^ VERSION_1_MASK;
    let start = entries.partition_point(|entry| entry.fingerprint < fingerprint);
    let copies = (entries[start..].iter())
        .take_while(|entry| entry.fingerprint == fingerprint)
        .filter(|entry| entry.provenance.is_version_1() != event[0].provenance.is_version_1());
    event.iter().chain(copies).cloned().collect()
}

/// Returns the fact of a contribution that release 0.1 recorded for `rule`. That release had no
/// `site-local`, so the key gains the origin's site if the entity is site-local now.
pub(crate) fn derive_version_1_fact(
    rule: Option<&Rule>,
    contribution: &Contribution,
    origin: &ObservationOrigin<'_>,
) -> Fact {
    let mut fact = Fact {
        contribution: contribution.clone(),
        source: origin.source,
    };
    if let Some(rule) = rule.filter(|rule| rule.has_site_keys()) {
        let (mut values, mut rest) = (SmallVec::<[_; 4]>::new(), &contribution.key.entity[..]);
        while let Some((value, remainder)) = decode_value(rest) {
            values.push(value);
            rest = remainder;
        }
        let group = SmallVec::<[_; 4]>::from_iter(&values);
        if group.len() == rule.group_by().len() && rule.is_site_local(&group, origin) {
            fact.contribution.key = rule.encode_key(&group, Some(origin.site_name));
        }
    }
    fact
}

/// Identifies the contributions that can repeat each other.
type GroupId = u64;

fn get_group_id(plan: &Plan, entry: &KeyFact) -> Option<GroupId> {
    let edge = plan.leaves.get(entry.leaf as usize)?.path.last()?;
    let seed = match plan.stages[edge.stage].kind {
        // These count an event once, whichever listed rules it matched.
        Kind::EventCount | Kind::ValueSum => !(edge.stage as u64),
        _ => entry.leaf.into(),
    };
    Some(match &entry.value[..] {
        [] => seed,
        value => xxh3_64_with_seed(value, seed),
    })
}

/// What one event adds to a [`GroupId`].
#[derive(Clone, Copy, Debug)]
struct GroupMember {
    group_id: GroupId,
    /// The leaves that the event matched. Leaves with equal bits share a group.
    leaf_mask: u64,
}

fn collect_members(plan: &Plan, event: &[KeyFact]) -> SmallVec<[GroupMember; 1]> {
    let mut members = SmallVec::<[GroupMember; 1]>::new();
    for entry in event {
        let Some(group_id) = get_group_id(plan, entry) else {
            continue;
        };
        let leaf_mask = 1u64.rotate_left(entry.leaf);
        match (members.iter_mut()).find(|member| member.group_id == group_id) {
            Some(member) => member.leaf_mask |= leaf_mask,
            None => members.push(GroupMember {
                group_id,
                leaf_mask,
            }),
        }
    }
    members
}

/// The members of one [`GroupId`] that are connected by shared leaves.
#[derive(Clone, Copy, Debug, Default)]
struct Group {
    leaf_mask: u64,
    /// In the first version of the current second, and in the other.
    member_counts: [usize; 2],
    /// The members that were not taken for repeats.
    distinct_count: usize,
}

impl Group {
    fn get_surplus_count(&self, version_index: usize) -> usize {
        self.member_counts[version_index].saturating_sub(self.member_counts[1 - version_index])
    }
}

/// The events of the other version than the first event of the current second.
#[derive(Clone, Debug)]
struct Overlap {
    groups: BTreeMap<GroupId, SmallVec<[Group; 1]>>,
    /// For each version, the sum of the groups' surpluses.
    surplus_counts: [usize; 2],
    other_test: NodeTest,
}

impl Overlap {
    /// Returns whether `member` counts.
    fn add_member(&mut self, member: GroupMember, is_other: bool) -> bool {
        let groups = self.groups.entry(member.group_id).or_default();
        let mut merged = Group {
            leaf_mask: member.leaf_mask,
            ..Group::default()
        };
        groups.retain(|group| {
            if group.leaf_mask & member.leaf_mask == 0 {
                return true;
            }
            merged.leaf_mask |= group.leaf_mask;
            merged.distinct_count += group.distinct_count;
            for index in 0..2 {
                merged.member_counts[index] += group.member_counts[index];
                self.surplus_counts[index] -= group.get_surplus_count(index);
            }
            false
        });
        merged.member_counts[usize::from(is_other)] += 1;
        let is_counted = merged.member_counts[usize::from(is_other)] > merged.distinct_count;
        merged.distinct_count += usize::from(is_counted);
        for index in 0..2 {
            self.surplus_counts[index] += merged.get_surplus_count(index);
        }
        groups.push(merged);
        is_counted
    }
}

/// Finds the repeats among events in time order, and applies the test by node to the rest.
#[derive(Clone, Debug, Default)]
pub(crate) struct VersionDeduplicator {
    /// The end of the current second.
    end_ms: Option<i64>,
    starts_with_version_1: bool,
    /// The contributions of the current second, while they all have one version.
    members: SmallVec<[GroupMember; 1]>,
    /// The test before the current second.
    earlier_test: NodeTest,
    /// The test with the current second's events of its first version.
    test: NodeTest,
    overlap: Option<Box<Overlap>>,
}

impl VersionDeduplicator {
    /// Adds all entries of the next event, and returns the groups in which it is a repeat. The test by
    /// node gets `copies`, which are those entries and any known ones of the other version.
    #[inline]
    pub fn add_event(&mut self, plan: &Plan, event: &[KeyFact], copies: &[KeyFact]) -> Repeats {
        let (time_ms, is_version_1) = (event[0].time_ms, event[0].provenance.is_version_1());
        if self.end_ms <= Some(time_ms) {
            if self.overlap.is_some() {
                self.test = self.get_node_test().into_owned();
                self.overlap = None;
            }
            self.end_ms = Some(round_down_to_second(time_ms) + SECOND_MS);
            self.starts_with_version_1 = is_version_1;
            self.members.clear();
            self.earlier_test.clone_from(&self.test);
        }
        let members = collect_members(plan, event);
        let is_other = is_version_1 != self.starts_with_version_1;
        if !is_other && self.overlap.is_none() {
            self.members.extend_from_slice(&members);
            self.test.add_event(plan, copies);
            return Repeats::default();
        }
        let overlap = self.overlap.get_or_insert_with(|| {
            let mut overlap = Box::new(Overlap {
                groups: BTreeMap::new(),
                surplus_counts: [0; 2],
                other_test: self.earlier_test.clone(),
            });
            for member in self.members.drain(..) {
                overlap.add_member(member, false);
            }
            overlap
        });
        match is_other {
            true => overlap.other_test.add_event(plan, copies),
            false => self.test.add_event(plan, copies),
        }
        let repeats = (members.into_iter()).filter(|member| !overlap.add_member(*member, is_other));
        Repeats(repeats.map(|member| member.group_id).collect())
    }

    /// Returns the test by node, in which a node holds a second if it holds the larger groups.
    #[inline]
    pub fn get_node_test(&self) -> Cow<'_, NodeTest> {
        let Some(overlap) = &self.overlap else {
            return Cow::Borrowed(&self.test);
        };
        match overlap.surplus_counts {
            [0, 0] => Cow::Owned(self.test.merge(&overlap.other_test, i64::min)),
            [_, 0] => Cow::Borrowed(&self.test),
            [0, _] => Cow::Borrowed(&overlap.other_test),
            _ => Cow::Owned(self.test.merge(&overlap.other_test, i64::max)),
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let overlap_bytes = (self.overlap.as_ref()).map_or(0, |overlap| {
            size_of::<Overlap>() + 2 * overlap.groups.len() * size_of::<(GroupId, Group)>()
        });
        self.members.capacity() * size_of::<GroupMember>() + overlap_bytes
    }
}

/// The groups in which one event may repeat an earlier event of the other version.
#[derive(Default)]
pub(crate) struct Repeats(SmallVec<[GroupId; 2]>);

impl Repeats {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, plan: &Plan, entry: &KeyFact) -> bool {
        get_group_id(plan, entry).is_some_and(|group_id| self.0.contains(&group_id))
    }
}
