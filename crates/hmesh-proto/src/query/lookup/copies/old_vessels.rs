//! What a mirror answers for a flooded node of release 0.2, which ignores requests for copies.

use std::collections::BTreeMap;

use hmesh_identity::NodeId;

use super::task::Task;

/// The node publishes its newest events every 10 minutes, even if its flood goes on. So an event that
/// follows its newest published one by less may be a copy, and one that follows by more is none.
const RELEASE_TIMEOUT_MS: i64 = 630_000;
const MAX_WAITS: usize = 4096;

/// For a node and the hash of a key: the newest asked event time, and when its release is overdue.
#[derive(Default)]
pub struct ReleaseWaits(BTreeMap<(NodeId, u64), (i64, i64)>);

impl ReleaseWaits {
    /// Answers `task` for `node`, whose newest published event is dated `published_ms`. It may have
    /// withheld any earlier one. `is_lagging` says that its site has entries that the mirror lacks.
    pub fn answer_task(
        &mut self,
        task: &mut Task,
        (node, published_ms): (NodeId, i64),
        clock_ms: i64,
        is_lagging: bool,
    ) {
        let events = task.query.events.iter().chain(&task.query.other_events);
        let asked_ms = events
            .map(|event| event.time_ms)
            .max()
            .unwrap_or(published_ms);
        let (margin_end_ms, key) = (
            published_ms + RELEASE_TIMEOUT_MS,
            (node, task.query.key.get_hash()),
        );
        if !(published_ms + 1..=margin_end_ms).contains(&asked_ms) {
            return task.add_deletion(node, margin_end_ms, None);
        }
        if self.0.len() >= MAX_WAITS {
            self.0
                .retain(|_, (_, due_ms)| clock_ms < *due_ms + RELEASE_TIMEOUT_MS);
        }
        // If the node has withheld that event, its next release has that or a later one.
        let is_new = self
            .0
            .get(&key)
            .map_or(self.0.len() < MAX_WAITS, |wait| wait.0 < asked_ms);
        if is_new {
            self.0
                .insert(key, (asked_ms, clock_ms + RELEASE_TIMEOUT_MS));
        }
        task.answer.is_partial |=
            is_lagging || self.0.get(&key).is_none_or(|wait| clock_ms < wait.1);
        task.add_deletion(node, published_ms, None);
    }
}
