//! The first and the newest sufficient set of one term, which decide what may be withheld.

use std::collections::VecDeque;
use std::sync::Arc;

use super::MAX_SET_SIZE;
use super::term::{Item, Slot};
use super::unreleased::Withheld;
use crate::Observation;

struct SetMember {
    units: u128,
    slot_id: u64,
    newest_ms: i64,
    /// The time of the slot's earliest published event, or `i64::MAX`.
    first_published_ms: i64,
    /// The event at `newest_ms`, while it is unpublished.
    withheld: Option<Arc<Withheld>>,
}

/// The newest events of a term, down to a sufficient set. Of the first set, only its end is kept.
#[derive(Default)]
pub(super) struct SufficientSet {
    /// Sorted by `newest_ms` and `slot_id`.
    members: VecDeque<SetMember>,
    /// The number of members for which memory is reserved.
    pub capacity: usize,
    total_units: u128,
    /// From this time on, published events are sufficient until the slice ends.
    satisfied_from_ms: Option<i64>,
    earlier: EarlierEvents,
    /// See [`Item::step_event_count`].
    step_event_count: usize,
}

/// Published events before `satisfied_from_ms`, which become the first set once they are sufficient.
/// So a source that lags behind another is thinned too.
#[derive(Default)]
struct EarlierEvents {
    /// Sorted.
    slots: Vec<Slot>,
    total_units: u128,
    newest_ms: Option<i64>,
}

impl SufficientSet {
    /// Returns the memory of a set with room for `capacity` members, and its share of its window's.
    pub fn compute_size_bytes(capacity: usize) -> usize {
        match capacity {
            0 => 0,
            _ => 3 * size_of::<Self>() + capacity * (size_of::<SetMember>() + size_of::<Slot>()),
        }
    }

    /// Returns the capacity that recording `item` needs, which is at least the present one, or `None`
    /// if that exceeds [`MAX_SET_SIZE`].
    pub fn compute_capacity(&self, item: &Item) -> Option<usize> {
        let replaces_member = (self.members.front()).is_some_and(|oldest| {
            self.total_units + self.count_added_units(item) - oldest.units >= item.sufficient_units
        });
        match self.members.len() < self.capacity
            || replaces_member
            || self.find_member(item.slot).is_some()
        {
            true => Some(self.capacity),
            // Only undeclared copies, and summed values that shrink, make a set grow.
            false => (self.capacity < MAX_SET_SIZE).then(|| {
                item.estimate_capacity()
                    .max(2 * self.capacity)
                    .min(MAX_SET_SIZE)
            }),
        }
    }

    fn count_added_units(&self, item: &Item) -> u128 {
        let Slot {
            time_ms: Some(time_ms),
            id,
        } = item.slot.get_undeclared()
        else {
            return item.units;
        };
        let (Ok(index) | Err(index)) = self.find_position(time_ms, id);
        item.count_added_units(self.members.range(index..).map(|member| Slot {
            time_ms: Some(member.newest_ms),
            id: member.slot_id,
        }))
    }

    fn find_position(&self, time_ms: i64, slot_id: u64) -> Result<usize, usize> {
        (self.members).binary_search_by_key(&(time_ms, slot_id), |member| {
            (member.newest_ms, member.slot_id)
        })
    }

    fn find_member(&self, slot: Slot) -> Option<usize> {
        match slot.time_ms {
            Some(time_ms) => self.find_position(time_ms, slot.id).ok(),
            None => (self.members.iter()).rposition(|member| member.slot_id == slot.id),
        }
    }

    /// Returns whether published events make one in `slot` at `time_ms` redundant within its slice.
    pub fn covers_event(&self, slot: Slot, time_ms: i64) -> bool {
        self.satisfied_from_ms
            .is_some_and(|from_ms| from_ms <= time_ms)
            || (self.find_member(slot))
                .is_some_and(|index| self.members[index].first_published_ms <= time_ms)
    }

    /// Records an event, which is published unless `withheld` holds it.
    pub fn record_event(&mut self, item: &Item, time_ms: i64, withheld: Option<&Arc<Withheld>>) {
        self.step_event_count = item.step_event_count;
        let former = (self.find_member(item.slot)).and_then(|index| self.members.remove(index));
        let mut member = former.unwrap_or_else(|| {
            let units = self.count_added_units(item);
            self.total_units += units;
            SetMember {
                units,
                slot_id: item.slot.id,
                newest_ms: i64::MIN,
                first_published_ms: i64::MAX,
                withheld: None,
            }
        });
        if withheld.is_none() {
            member.first_published_ms = member.first_published_ms.min(time_ms);
        }
        if time_ms > member.newest_ms {
            (member.newest_ms, member.withheld) = (time_ms, withheld.cloned());
        }
        let (Ok(index) | Err(index)) = self.find_position(member.newest_ms, member.slot_id);
        if self.members.len() == self.members.capacity() {
            // Doubling would exceed the reservation. The new member precedes the eviction of an old one.
            let free_count = (self.capacity + 1).saturating_sub(self.members.len());
            (self.members).reserve_exact(self.members.len().min(free_count).max(1));
        }
        self.members.insert(index, member);
        if withheld.is_none() && (self.satisfied_from_ms).is_none_or(|from_ms| time_ms < from_ms) {
            self.record_earlier_event(item, time_ms);
        }
        while self.members.len() > 1
            && self.total_units - self.members[0].units >= item.sufficient_units
        {
            self.total_units -= self.members.pop_front().map_or(0, |member| member.units);
        }
    }

    fn record_earlier_event(&mut self, item: &Item, time_ms: i64) {
        let earlier = &mut self.earlier;
        let Err(index) = earlier.slots.binary_search(&item.slot) else {
            return;
        };
        let start = (earlier.slots).partition_point(|slot| *slot < item.slot.get_undeclared());
        earlier.total_units += item.count_added_units(earlier.slots[start..].iter().copied());
        earlier.slots.insert(index, item.slot);
        earlier.newest_ms = earlier.newest_ms.max(Some(time_ms));
        if earlier.total_units >= item.sufficient_units {
            self.satisfied_from_ms = std::mem::take(earlier).newest_ms;
        } else if earlier.slots.len() > self.members.len() {
            // Only small summed values get here. The limits on `members` then bound the memory.
            *earlier = EarlierEvents::default();
        }
    }

    /// Returns the members that are unpublished, and marks them as published.
    pub fn release_observations(&mut self) -> impl Iterator<Item = Observation> {
        self.release_newest(usize::MAX)
    }

    /// Like [`Self::release_observations`], for the members that a later step of an ordered rule needs.
    pub fn release_step_observations(&mut self) -> impl Iterator<Item = Observation> {
        self.release_newest(self.step_event_count)
    }

    fn release_newest(&mut self, count: usize) -> impl Iterator<Item = Observation> {
        (self.members.iter_mut().rev().take(count))
            .filter_map(|member| member.withheld.take()?.take_observation())
    }
}
