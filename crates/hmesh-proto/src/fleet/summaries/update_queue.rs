//! The changes of summaries that wait for a feed's link.
//!
//! The counters share each message equally, and an overflow drops only the changes of the busiest. So a
//! storm of one rule delays no change of another.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::SummaryUpdate;

/// About 2 MB.
const MAX_QUEUED_UPDATES: usize = 32_768;
const UPDATES_PER_MESSAGE: usize = 1024;

#[derive(Default)]
pub struct UpdateQueue {
    /// All changes, as long as one message takes them.
    unsorted: Vec<SummaryUpdate>,
    /// Otherwise by the slot of their counter. None is empty.
    updates: BTreeMap<u32, Vec<SummaryUpdate>>,
    update_count: usize,
}

impl UpdateQueue {
    pub fn is_empty(&self) -> bool {
        self.update_count == 0
    }

    /// Queues `update`, and adds to `stale_days` the days of the changes that an overflow drops.
    pub fn push_update(&mut self, update: SummaryUpdate, stale_days: &mut BTreeSet<i32>) {
        self.unsorted.push(update);
        self.update_count += 1;
        if self.update_count <= UPDATES_PER_MESSAGE && self.updates.is_empty() {
            return;
        }
        for update in self.unsorted.drain(..) {
            (self.updates.entry(update.get_slot()).or_default()).push(update);
        }
        if self.update_count > MAX_QUEUED_UPDATES
            && let Some((&slot, _)) = self.updates.iter().max_by_key(|(_, queue)| queue.len())
            && let Some(dropped) = self.updates.remove(&slot)
        {
            self.update_count -= dropped.len();
            stale_days.extend(dropped.iter().map(SummaryUpdate::get_day));
        }
    }

    /// Removes the changes of one message, the newest of each counter first.
    pub fn pop_updates(&mut self) -> Vec<SummaryUpdate> {
        if self.updates.is_empty() {
            self.update_count = 0;
            return std::mem::take(&mut self.unsorted);
        }
        let share = match self.update_count > UPDATES_PER_MESSAGE {
            true => UPDATES_PER_MESSAGE.div_ceil(self.updates.len()),
            false => usize::MAX,
        };
        let mut popped = Vec::with_capacity(self.update_count.min(UPDATES_PER_MESSAGE));
        self.updates.retain(|_, queue| {
            popped.extend(queue.drain(queue.len().saturating_sub(share)..));
            !queue.is_empty()
        });
        self.update_count -= popped.len();
        popped
    }
}
