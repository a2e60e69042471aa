//! The first and the newest sufficient set of one term, which decide what may be withheld.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use super::term::{Item, Slot};
use crate::Observation;

/// A withheld observation, shared by the sets that it is in. The first release takes it.
pub(super) type Withheld = Arc<Mutex<Option<Observation>>>;

struct SetMember {
    units: u128,
    newest_ms: i64,
    /// The time of the slot's earliest published event.
    first_published_ms: Option<i64>,
    /// The event at `newest_ms`, while it is unpublished.
    withheld: Option<Withheld>,
}

/// The newest events of a term, down to a sufficient set. Of the first set, only its end is kept.
#[derive(Default)]
pub(super) struct SufficientSet {
    members: BTreeMap<Slot, SetMember>,
    slots_by_time: BTreeSet<(i64, Slot)>,
    total_units: u128,
    /// From this time on, published events are sufficient until the slice ends.
    satisfied_from_ms: Option<i64>,
    earlier: EarlierEvents,
}

/// Published events before `satisfied_from_ms`, which become the first set once they are sufficient.
/// So a source that lags behind another is thinned too.
#[derive(Default)]
struct EarlierEvents {
    slots: BTreeSet<Slot>,
    total_units: u128,
    newest_ms: Option<i64>,
}

impl SufficientSet {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn has_slot(&self, slot: Slot) -> bool {
        self.members.contains_key(&slot)
    }

    /// Returns whether published events make one in `slot` at `time_ms` redundant within its slice.
    pub fn covers_event(&self, slot: Slot, time_ms: i64) -> bool {
        let slot_from_ms = self
            .members
            .get(&slot)
            .and_then(|member| member.first_published_ms);
        [self.satisfied_from_ms, slot_from_ms]
            .into_iter()
            .flatten()
            .any(|from_ms| from_ms <= time_ms)
    }

    /// Records an event, which is published unless `withheld` holds it.
    pub fn record_event(&mut self, item: &Item, time_ms: i64, withheld: Option<&Withheld>) {
        let equal_lines = self.members.range(item.get_line_slots());
        let units = item.count_added_units(equal_lines.map(|(slot, _)| slot));
        let member = self.members.entry(item.slot).or_insert_with(|| {
            self.total_units += units;
            SetMember {
                units,
                newest_ms: i64::MIN,
                first_published_ms: None,
                withheld: None,
            }
        });
        if withheld.is_none() {
            member.first_published_ms =
                Some(member.first_published_ms.unwrap_or(time_ms).min(time_ms));
        }
        if time_ms > member.newest_ms {
            self.slots_by_time.remove(&(member.newest_ms, item.slot));
            self.slots_by_time.insert((time_ms, item.slot));
            member.newest_ms = time_ms;
            member.withheld = withheld.cloned();
        }
        if withheld.is_none()
            && self
                .satisfied_from_ms
                .is_none_or(|from_ms| time_ms < from_ms)
        {
            self.record_earlier_event(item, time_ms);
        }
        while self.members.len() > 1
            && let Some(&(_, oldest)) = self.slots_by_time.first()
            && self.total_units - self.members[&oldest].units >= item.sufficient_units
        {
            self.slots_by_time.pop_first();
            self.total_units -= self
                .members
                .remove(&oldest)
                .map_or(0, |member| member.units);
        }
    }

    fn record_earlier_event(&mut self, item: &Item, time_ms: i64) {
        let earlier = &mut self.earlier;
        let units = item.count_added_units(earlier.slots.range(item.get_line_slots()));
        if !earlier.slots.insert(item.slot) {
            return;
        }
        earlier.total_units += units;
        earlier.newest_ms = earlier.newest_ms.max(Some(time_ms));
        if earlier.total_units >= item.sufficient_units {
            self.satisfied_from_ms = std::mem::take(earlier).newest_ms;
        } else if earlier.slots.len() > self.members.len() {
            // Only small summed values get here. The limits on `members` then bound the memory.
            *earlier = EarlierEvents::default();
        }
    }

    /// Iterates over the members that are unpublished.
    pub fn iter_unreleased(&self) -> impl Iterator<Item = Observation> {
        (self.members.values()).filter_map(|member| member.withheld.as_ref()?.lock().ok()?.clone())
    }

    /// Returns the members that are unpublished, and marks them as published.
    pub fn release_observations(&mut self) -> impl Iterator<Item = Observation> {
        (self.members.values_mut()).filter_map(|member| member.withheld.take()?.lock().ok()?.take())
    }
}
