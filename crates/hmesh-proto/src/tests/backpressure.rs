//! A fast origin, and peers that are slow, stuck, dead or unreachable.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use hmesh_identity::Identity;

use super::slow_backlog::{build_fillers, send_if_connected};
use super::*;
use crate::wire::SiteMessage;

const STEP_MS: i64 = 100;
/// 10,000 entries a second.
const STEP_ENTRIES: u32 = 1000;

/// Submits to one origin whenever its backpressure allows, as a driver does.
struct Load {
    origin: HostIndex,
    /// The number of entries submitted up to the end of each step.
    totals: Vec<u32>,
}

impl Load {
    fn new(origin: HostIndex) -> Self {
        let totals = vec![0];
        Load { origin, totals }
    }

    fn run_step(&mut self, fleet: &mut Fleet, entry_count: u32) {
        let mut total = self.totals[self.totals.len() - 1];
        if !fleet.get_mesh(self.origin).is_replication_behind() {
            fleet.submit_contributions(self.origin, build_fillers(total..total + entry_count));
            total += entry_count;
        }
        self.totals.push(total);
        fleet.run_for(STEP_MS);
    }

    fn run_for(&mut self, fleet: &mut Fleet, duration_ms: i64, entry_count: u32) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step(fleet, entry_count));
    }

    /// Returns the total time, and the longest single time, without a submission.
    fn measure_pauses_ms(&self) -> (i64, i64) {
        let runs = self.totals.chunk_by(|left, right| left == right);
        let pauses_ms = Vec::from_iter(runs.map(|run| (run.len() as i64 - 1) * STEP_MS));
        (pauses_ms.iter().sum(), pauses_ms.into_iter().max().unwrap())
    }

    /// Returns the number of entries that were submitted at least `age_ms` ago.
    fn count_entries_older_than(&self, age_ms: i64) -> u64 {
        let index = (self.totals.len() - 1).saturating_sub((age_ms / STEP_MS) as usize);
        self.totals[index].into()
    }
}

fn count_held_entries(fleet: &mut Fleet, host: HostIndex, origin: HostIndex) -> u64 {
    let Identity { site, node, .. } = *fleet.get_identity(origin);
    let logs = &fleet.get_mesh(host).context.logs;
    (logs.select_held(site, |log| log.origin == node && log.stream.is_evidence())).count_entries()
}

/// Keeps all pieces from the hosts `recipients`, and returns them in order.
fn capture_pieces(
    fleet: &mut Fleet,
    recipients: &'static [HostIndex],
) -> Rc<RefCell<VecDeque<(HostIndex, HostIndex, Piece)>>> {
    let queue = Rc::new(RefCell::new(VecDeque::new()));
    for sender in 0..fleet.console {
        let queue = queue.clone();
        fleet.add_filter(sender, move |recipient, payload| match payload {
            Payload::Pieces(_, pieces) if recipients.contains(&recipient) => {
                (queue.borrow_mut())
                    .extend(pieces.drain(..).map(|piece| (sender, recipient, piece)));
                false
            }
            _ => true,
        });
    }
    queue
}

#[test]
fn an_origin_keeps_within_seconds_of_ten_times_slower_peers() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let queue = capture_pieces(&mut fleet, &[1, 2]);
    let mut load = Load::new(0);
    for _ in 0..300 {
        load.run_step(&mut fleet, STEP_ENTRIES);
        // Each peer gets two chunks in a step. It drops those that grafts have queued twice.
        for peer in [1, 2] {
            let target_count = count_held_entries(&mut fleet, peer, 0) + 128;
            while count_held_entries(&mut fleet, peer, 0) < target_count {
                let index = queue.borrow().iter().position(|item| item.1 == peer);
                let Some((sender, _, piece)) =
                    index.and_then(|index| queue.borrow_mut().remove(index))
                else {
                    break;
                };
                let payload = Payload::Pieces(Priority::Live, vec![piece]);
                let filters = std::mem::take(&mut fleet.hosts[sender].filters);
                send_if_connected(&mut fleet, sender, peer, &payload);
                fleet.hosts[sender].filters = filters;
                fleet.run_for(2);
            }
            assert!(count_held_entries(&mut fleet, peer, 0) >= load.count_entries_older_than(5000));
        }
    }
    assert!(
        load.count_entries_older_than(0) > 25_000,
        "the peers were idle"
    );
}

#[test]
fn working_peers_never_pause_an_origin() {
    for (node_count, origin) in [(1, 0), (2, 1), (3, 0), (12, 11)] {
        let mut fleet = Fleet::start(&[("port", node_count)]);
        let mut load = Load::new(origin);
        load.run_for(&mut fleet, 4000, STEP_ENTRIES);
        assert_eq!(load.measure_pauses_ms(), (0, 0), "{node_count} nodes");
    }
}

#[test]
fn a_peer_that_receives_nothing_pauses_an_origin_once_and_only_if_it_is_needed() {
    for (node_count, max_pause_ms) in [(3, 3500), (4, 0)] {
        let mut fleet = Fleet::start(&[("port", node_count)]);
        capture_pieces(&mut fleet, &[2]);
        let mut load = Load::new(1);
        load.run_for(&mut fleet, 10_000, STEP_ENTRIES);
        let (total_ms, _) = load.measure_pauses_ms();
        assert!(
            total_ms <= max_pause_ms,
            "{node_count} nodes: {total_ms} ms"
        );
    }
}

#[test]
fn an_origin_whose_peers_all_stop_goes_on_acknowledging() {
    for (entry_count, max_pause_ms) in [(100, 0), (STEP_ENTRIES, 2000)] {
        let mut fleet = Fleet::start(&[("port", 12)]);
        let mut load = Load::new(5);
        load.run_for(&mut fleet, 2000, entry_count);
        for host in (0..12).filter(|host| *host != 5) {
            fleet.add_filter(host, |_, _| false);
        }
        load.run_for(&mut fleet, 10_000, entry_count);
        let (total_ms, _) = load.measure_pauses_ms();
        assert!(
            total_ms <= max_pause_ms,
            "{entry_count} entries: {total_ms} ms"
        );
    }
}

#[test]
fn a_peer_that_confirms_one_entry_at_a_time_cannot_stop_an_origin() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let mut confirmed_count = 0;
    fleet.add_filter(1, move |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::Held(Some(held)))) = payload {
            confirmed_count += 1;
            let first = held.iter().next();
            *held = Iterator::collect(
                first
                    .into_iter()
                    .map(|(log, range)| (log, range.start..range.start + confirmed_count)),
            );
        }
        true
    });
    let mut load = Load::new(0);
    load.run_for(&mut fleet, 20_000, STEP_ENTRIES);
    let (total_ms, longest_ms) = load.measure_pauses_ms();
    assert!(
        total_ms > 18_000 && longest_ms <= 4500,
        "{total_ms} and {longest_ms} ms"
    );
}

#[test]
fn only_a_busy_origin_polls_its_peers() {
    let mut fleet = Fleet::start(&[("port", 12)]);
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    fleet.add_filter(11, move |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::RequestHeld(_))) = payload {
            counter.set(counter.get() + 1);
        }
        true
    });
    let mut load = Load::new(11);
    load.run_for(&mut fleet, 2000, 100);
    load.run_for(&mut fleet, 7000, 1);
    assert!(request_count.replace(0) > 0);
    load.run_for(&mut fleet, 10_000, 1);
    assert_eq!(request_count.get(), 0);
}
