//! The newest sufficient set of one window, which decides what may be withheld.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_rules::CorrelationKind as Kind;

use crate::encoding::get_token;
use crate::plan::Plan;
use crate::{Contribution, Demand};

/// Contributions with equal slots count once together.
type Slot = (u128, usize);

struct Member {
    units: u128,
    newest_ms: i64,
    /// The earliest published contribution of the slot.
    first_published_ms: Option<i64>,
    /// While `withheld` is set, the newest published contribution of the slot with the same units.
    last_published_ms: Option<i64>,
    /// The contribution at `newest_ms`, while it is unpublished.
    withheld: Option<Box<Contribution>>,
}

/// The newest contributions of a window, down to a sufficient set.
#[derive(Default)]
pub(super) struct NewestSet {
    members: BTreeMap<Slot, Member>,
    slots_by_time: BTreeSet<(i64, Slot)>,
    total_units: u128,
    /// From this time on, published contributions meet the condition until the window ends.
    satisfied_from_ms: Option<i64>,
    /// The time of the oldest member when the set was last sufficient and wholly published.
    published_from_ms: Option<i64>,
    has_withheld: bool,
}

impl NewestSet {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// Returns whether an unpublished member can affect the condition in a timespan of `demand`.
    pub fn is_demanded(&self, demand: &Demand) -> bool {
        let last_start_ms = Some(demand.last_start_ms);
        self.published_from_ms < last_start_ms
            && self.members.values().any(|member| {
                member.withheld.is_some()
                    && member.newest_ms >= demand.first_start_ms
                    && member.last_published_ms < last_start_ms
            })
    }

    /// Returns the members that are unpublished, and marks them as published.
    pub fn release_contributions(&mut self) -> impl Iterator<Item = Contribution> {
        self.has_withheld = false;
        (self.members.values_mut())
            .filter_map(|member| member.withheld.take())
            .map(|contribution| *contribution)
    }

    /// Records `contribution`, and returns whether it is withheld.
    pub fn record_contribution(
        &mut self,
        plan: &Plan,
        leaf: usize,
        contribution: &Contribution,
        may_withhold: bool,
        may_grow: bool,
    ) -> bool {
        let (stage, edge, time_ms) = (
            plan.root(),
            &plan.leaves[leaf].path[0],
            contribution.time_ms,
        );
        let event = (time_ms as u128) << u32::BITS | u128::from(contribution.fingerprint);
        let slot = match stage.kind {
            Kind::ValueCount => (get_token(&contribution.value, edge.counted_token), 0),
            Kind::Temporal => (0, edge.input),
            Kind::RiskScore => (event, edge.input),
            _ => (event, 0),
        };
        if !may_grow && !self.members.contains_key(&slot) {
            return false;
        }
        if !self.has_withheld && self.total_units >= stage.sufficient_units {
            self.published_from_ms = self.slots_by_time.first().map(|(time_ms, _)| *time_ms);
        }
        let units = plan.get_units(edge, &contribution.value);
        let member = self.members.entry(slot).or_insert(Member {
            units: 0,
            newest_ms: i64::MIN,
            first_published_ms: None,
            last_published_ms: None,
            withheld: None,
        });
        let covered_from = [
            self.satisfied_from_ms,
            member.first_published_ms.filter(|_| units <= member.units),
        ];
        let is_withheld = may_withhold
            && covered_from
                .into_iter()
                .flatten()
                .any(|from_ms| from_ms <= time_ms);
        self.has_withheld |= is_withheld;
        if !is_withheld {
            member.first_published_ms =
                Some(member.first_published_ms.unwrap_or(time_ms).min(time_ms));
        }
        if (time_ms, units) > (member.newest_ms, member.units) {
            if units != member.units {
                member.last_published_ms = None;
            } else if member.withheld.is_none() {
                member.last_published_ms = Some(member.newest_ms);
            }
            self.slots_by_time.remove(&(member.newest_ms, slot));
            self.slots_by_time.insert((time_ms, slot));
            self.total_units = self.total_units - member.units + units;
            (member.newest_ms, member.units) = (time_ms, units);
            member.withheld = is_withheld.then(|| Box::new(contribution.clone()));
        }
        if self.total_units >= stage.sufficient_units && self.satisfied_from_ms.is_none() {
            self.satisfied_from_ms = self
                .members
                .values()
                .filter_map(|member| member.first_published_ms)
                .max();
        }
        while self.members.len() > 1
            && let Some(&(_, oldest)) = self.slots_by_time.first()
            && self.total_units - self.members[&oldest].units >= stage.sufficient_units
        {
            self.slots_by_time.pop_first();
            self.total_units -= self
                .members
                .remove(&oldest)
                .map_or(0, |member| member.units);
        }
        is_withheld
    }
}
