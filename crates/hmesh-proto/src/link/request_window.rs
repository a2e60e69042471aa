//! Limits the unanswered requests to one peer, so that overload creates no work.
//!
//! A request's age frees no slot: a repetition would wait behind the answer to the first request, and
//! delay all later ones (journal/design/request-windows.md).

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct Flow {
    /// The ids of the unsent requests. The lowest goes first.
    queued: BTreeSet<u64>,
    /// When each unanswered request was sent, and its size with that of its expected answer.
    open: BTreeMap<u64, (i64, usize)>,
    open_bytes: usize,
}

/// The requests to one peer. The *flows*, which `K` names, share the window equally.
pub struct RequestWindow<K> {
    window_bytes: usize,
    open_bytes: usize,
    flows: BTreeMap<K, Flow>,
    flow_keys: BTreeMap<u64, K>,
}

impl<K: Copy + Ord> RequestWindow<K> {
    pub fn new(window_bytes: usize) -> Self {
        Self {
            window_bytes,
            open_bytes: 0,
            flows: BTreeMap::new(),
            flow_keys: BTreeMap::new(),
        }
    }

    /// Queues the request `id` in the flow `key`. It replaces another request with that id.
    pub fn queue_request(&mut self, key: K, id: u64) {
        self.remove_request(id);
        self.flow_keys.insert(id, key);
        self.flows.entry(key).or_default().queued.insert(id);
    }

    /// Returns the next request that may be sent. The caller must then open or remove it.
    pub fn find_ready_request(&self) -> Option<u64> {
        let flows = self.flows.values().filter(|flow| !flow.queued.is_empty());
        let flow = flows.min_by_key(|flow| flow.open_bytes)?;
        let has_room = self.open_bytes < self.window_bytes
            || flow.open_bytes <= self.window_bytes / self.flows.len();
        flow.queued.first().copied().filter(|_| has_room)
    }

    /// Counts `byte_count` bytes for the queued request `id`, which is sent at `clock_ms`.
    pub fn open_request(&mut self, id: u64, byte_count: usize, clock_ms: i64) {
        let flow = (self.flow_keys.get(&id)).and_then(|key| self.flows.get_mut(key));
        if let Some(flow) = flow
            && flow.queued.remove(&id)
        {
            flow.open.insert(id, (clock_ms, byte_count));
            flow.open_bytes += byte_count;
            self.open_bytes += byte_count;
        }
    }

    /// Frees the slot of the request `id`, or removes it from its queue.
    pub fn remove_request(&mut self, id: u64) -> Option<()> {
        let key = self.flow_keys.remove(&id)?;
        let flow = self.flows.get_mut(&key)?;
        flow.queued.remove(&id);
        let (_, byte_count) = flow.open.remove(&id).unwrap_or_default();
        flow.open_bytes -= byte_count;
        self.open_bytes -= byte_count;
        if flow.queued.is_empty() && flow.open.is_empty() {
            self.flows.remove(&key);
        }
        Some(())
    }

    pub fn get_flow_key(&self, id: u64) -> Option<K> {
        self.flow_keys.get(&id).copied()
    }

    fn find_flow(&self, id: u64) -> Option<&Flow> {
        self.flows.get(self.flow_keys.get(&id)?)
    }

    pub fn is_queued(&self, id: u64) -> bool {
        (self.find_flow(id)).is_some_and(|flow| flow.queued.contains(&id))
    }

    /// Returns when the request `id` was sent, if it is open.
    pub fn get_sent_ms(&self, id: u64) -> Option<i64> {
        Some(self.find_flow(id)?.open.get(&id)?.0)
    }

    /// Returns when the open request with the lowest id in the flow of `id` was sent.
    pub fn get_first_sent_ms(&self, id: u64) -> Option<i64> {
        Some(self.find_flow(id)?.open.first_key_value()?.1.0)
    }

    /// Iterates over the open request with the lowest id of each flow, and when it was sent.
    pub fn iter_first_open(&self) -> impl Iterator<Item = (u64, i64)> {
        let requests = self.flows.values().map(|flow| flow.open.first_key_value());
        requests.flatten().map(|(id, (sent_ms, _))| (*id, *sent_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send_requests(window: &mut RequestWindow<char>) -> Vec<u64> {
        Vec::from_iter(std::iter::from_fn(|| {
            let id = window.find_ready_request()?;
            window.open_request(id, 40, 0);
            Some(id)
        }))
    }

    #[test]
    fn a_full_window_admits_a_request_for_each_answer_and_the_share_of_another_flow() {
        let mut window = RequestWindow::new(100);
        (0..10).for_each(|id| window.queue_request('a', id));
        assert_eq!(send_requests(&mut window), [0, 1, 2]);
        window.remove_request(1);
        window.remove_request(3);
        assert_eq!(send_requests(&mut window), [4]);
        (10..20).for_each(|id| window.queue_request('b', id));
        assert_eq!(send_requests(&mut window), [10, 11]);
        window.remove_request(0);
        assert!(send_requests(&mut window).is_empty());
    }
}
