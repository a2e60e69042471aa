//! Fixtures that slow the backlog channels inside a site.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use super::*;

pub fn is_backlog(payload: &Payload) -> bool {
    match payload {
        Payload::Message(message) => message.get_priority() == Some(Priority::Backlog),
        _ => matches!(payload, Payload::Pieces(Priority::Backlog, _)),
    }
}

pub fn send_if_connected(
    fleet: &mut Fleet,
    sender: HostIndex,
    recipient: HostIndex,
    payload: &Payload,
) {
    for endpoint in fleet.network.find_endpoints(sender, recipient) {
        fleet.send_payload(endpoint, payload.clone());
    }
}

/// Runs for `duration_ms`, with the backlog channels of the first `host_count` hosts 200 ms slow.
pub fn run_with_slow_backlog(fleet: &mut Fleet, host_count: usize, duration_ms: i64) {
    const DELAY_MS: i64 = 200;
    let delayed = Rc::new(RefCell::new(Vec::new()));
    for _ in 0..duration_ms / DELAY_MS {
        for sender in 0..host_count {
            let captured = delayed.clone();
            fleet.add_filter(sender, move |recipient, payload| {
                let is_delayed = is_backlog(payload) && recipient < host_count;
                if is_delayed {
                    captured
                        .borrow_mut()
                        .push((sender, recipient, payload.clone()));
                }
                !is_delayed
            });
        }
        fleet.run_for(DELAY_MS);
        (0..host_count).for_each(|host| fleet.hosts[host].filters.clear());
        for (sender, recipient, payload) in delayed.take() {
            send_if_connected(fleet, sender, recipient, &payload);
        }
    }
}

/// Limits the backlog channels of a host to `payload_count` pieces or messages for each peer every 500 ms.
pub struct ThrottledBacklog {
    sender: HostIndex,
    payload_count: usize,
    queues: Rc<RefCell<BTreeMap<HostIndex, VecDeque<Payload>>>>,
}

impl ThrottledBacklog {
    const INTERVAL_MS: i64 = 500;

    pub fn install(fleet: &mut Fleet, sender: HostIndex, payload_count: usize) -> Self {
        let backlog = ThrottledBacklog {
            sender,
            payload_count,
            queues: Rc::default(),
        };
        let (queues, console) = (backlog.queues.clone(), fleet.console);
        fleet.add_filter(sender, move |recipient, payload| {
            if recipient == console || !is_backlog(payload) {
                return true;
            }
            let mut queues = queues.borrow_mut();
            let queue = queues.entry(recipient).or_default();
            match payload.clone() {
                Payload::Pieces(priority, pieces) => queue.extend(
                    (pieces.into_iter()).map(|piece| Payload::Pieces(priority, vec![piece])),
                ),
                message => queue.push_back(message),
            }
            false
        });
        backlog
    }

    pub fn wait_for_start(&self, fleet: &mut Fleet) {
        fleet.run_until(REPAIR_MS, |_| !self.queues.borrow().is_empty());
    }

    pub fn run_for(&self, fleet: &mut Fleet, duration_ms: i64) {
        for _ in 0..duration_ms / Self::INTERVAL_MS {
            fleet.run_for(Self::INTERVAL_MS);
            for (recipient, queue) in self.queues.borrow_mut().iter_mut() {
                for payload in queue.drain(..self.payload_count.min(queue.len())) {
                    send_if_connected(fleet, self.sender, *recipient, &payload);
                }
            }
        }
    }
}

/// Returns one contribution to each of the keys `key_indexes`.
pub fn build_fillers(key_indexes: std::ops::Range<u32>) -> Vec<Contribution> {
    key_indexes
        .flat_map(|index| build_contributions(&build_key(LARGE_RULE, &index.to_string()), [0]))
        .collect()
}

pub fn submit_fillers(fleet: &mut Fleet, origin: HostIndex, filler_count: u32) {
    fleet.submit_contributions(origin, build_fillers(0..filler_count));
}
