//! One node acknowledges all events of a key, and another a copy of the first. A decider that has
//! yet to receive the original must not take the copy for a second source.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use super::*;
use crate::CHUNK_ENTRIES;
use crate::placement::compute_role_key;
use crate::wire::SyncMessage;

/// The event that the second node acknowledges, and whether that makes an episode.
const CASES: [(u32, bool); 2] = [(0, false), (3, true)];

/// Puts the origin's first event in an earlier chunk than its others.
fn submit_evidence(
    fleet: &mut Fleet,
    key: &Key,
    [origin, other]: [HostIndex; 2],
    other_event: u32,
) {
    fleet.submit_events(origin, key, 0..1);
    fleet.submit_events(
        origin,
        &build_key(LARGE_RULE, "filler"),
        0..CHUNK_ENTRIES as u32,
    );
    fleet.submit_events(origin, key, 1..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(other, key, other_event..other_event + 1);
}

#[test]
fn a_ring_owner_waits_for_the_older_part_of_a_backlog() {
    for (other_event, is_episode) in CASES {
        let (mirror, gateway) = (0, 1);
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.network.isolated = (1..4).collect();
        fleet.run_for(REPAIR_MS);
        submit_evidence(&mut fleet, &key, [2, 3], other_event);

        let origin = fleet.get_identity(2).node;
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let captured = delayed.clone();
        fleet.add_filter(gateway, move |recipient, payload| match payload {
            _ if recipient != mirror => true,
            Payload::Pieces(_, pieces) => {
                pieces.retain(|piece| piece.chunk.log.stream.is_evidence());
                let is_first =
                    |piece: &mut Piece| (piece.chunk.log.origin, piece.chunk.index) == (origin, 0);
                captured
                    .borrow_mut()
                    .extend(pieces.extract_if(.., is_first));
                true
            }
            Payload::Message(message) => message.get_priority() != Some(Priority::Backlog),
            _ => true,
        });
        fleet.network.isolated.clear();
        fleet.run_until(REPAIR_MS, |_| !delayed.borrow().is_empty());
        fleet.run_for(TIMELY_MS);
        fleet.inject_payload(
            gateway,
            mirror,
            Payload::Pieces(Priority::Backlog, delayed.take()),
        );
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

#[test]
fn a_mirror_takes_a_chunk_after_a_gap_for_the_start_of_a_backlog() {
    for (other_event, is_episode) in CASES {
        let (mirror, gateway) = (0, 1);
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.run_for(REPAIR_MS);
        let origin = fleet.get_credentials(2);
        let log = build_log_id(&origin, Stream::Evidence, 1);
        let mut contributions = build_contributions(&key, 0..1);
        let filler = build_key(LARGE_RULE, "filler");
        contributions.extend(build_contributions(&filler, 1..CHUNK_ENTRIES as u32));
        let first = sign_piece(&origin, log, encode_contributions(&contributions));
        let entries = encode_contributions(&build_contributions(&key, 1..3));
        let second = sign_chunk(&origin, crate::log::ChunkId { log, index: 1 }, entries);
        let copy = sign_events(
            &fleet.get_credentials(3),
            &key,
            other_event..other_event + 1,
        );
        for piece in [copy, second, first] {
            fleet.inject_piece(gateway, mirror, &piece);
            fleet.run_for(2000);
        }
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

#[test]
fn a_holder_refuses_a_witness_whose_original_is_not_fed_yet() {
    for (other_event, is_episode) in CASES {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
        let key = build_key(SMALL_RULE, "target");
        let origin = fleet.get_identity(0).node;
        for server in [0, 1] {
            fleet.add_filter(server, move |_, payload| {
                match payload {
                    Payload::Facts(_, facts) => facts.retain(|fact| {
                        (fact.source.node, fact.contribution.fingerprint) != (origin.0, 0)
                    }),
                    Payload::Pieces(_, pieces) => {
                        pieces.retain(|piece| piece.chunk.log.stream.is_evidence())
                    }
                    _ => {}
                }
                true
            });
            fleet.suppress_own_verdicts(server);
        }
        submit_evidence(&mut fleet, &key, [0, 1], other_event);
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

fn is_backlog(payload: &Payload) -> bool {
    match payload {
        Payload::Message(message) => message.get_priority() == Some(Priority::Backlog),
        _ => matches!(payload, Payload::Pieces(Priority::Backlog, _)),
    }
}

fn send_if_connected(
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
fn run_with_slow_backlog(fleet: &mut Fleet, host_count: usize, duration_ms: i64) {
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

#[test]
fn a_healed_minority_waits_for_originals_that_no_gap_reveals() {
    for (origin_event_count, is_episode) in [(3, false), (2, true)] {
        let mut fleet = Fleet::start(&[("port", 7)]);
        // The minority has the tree's root, so two of its nodes get the backlog only by relay.
        let mut hosts = Vec::from_iter(0..7);
        hosts.sort_by_key(|host| compute_role_key(fleet.get_identity(*host).node));
        let (minority, majority) = hosts.split_at(3);
        let keys: Vec<_> = (minority.iter())
            .map(|host| fleet.find_key_decided_by(*host, SMALL_RULE))
            .collect();
        fleet.network.isolated = minority.iter().copied().collect();
        fleet.run_for(REPAIR_MS);
        for key in &keys {
            fleet.submit_events(majority[0], key, 0..origin_event_count);
        }
        fleet.submit_events(
            majority[0],
            &build_key(LARGE_RULE, "filler"),
            0..CHUNK_ENTRIES as u32,
        );
        fleet.run_for(TIMELY_MS);
        for key in &keys {
            fleet.submit_events(majority[1], key, 0..2);
            fleet.submit_events(majority[2], key, 2..3);
        }
        fleet.run_for(TIMELY_MS);
        fleet.network.isolated.clear();
        run_with_slow_backlog(&mut fleet, 7, 30_000);
        for key in &keys {
            assert_eq!(fleet.has_verified_alert(fleet.console, key), is_episode);
        }
    }
}

fn send_to_neighbours(fleet: &mut Fleet, sender: HostIndex, message: SyncMessage) {
    let payload = Payload::Message(Message::Sync(fleet.get_identity(sender).site, message));
    for recipient in 0..fleet.console {
        send_if_connected(fleet, sender, recipient, &payload);
    }
}

#[test]
fn a_feigned_backlog_delays_only_old_events_and_not_for_ever() {
    for (is_recent, delay_range_ms) in [(true, 0..1000), (false, 15_000..20_000)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        let announcer = 3;
        fleet.suppress_own_verdicts(announcer);
        fleet.run_for(REPAIR_MS);
        send_to_neighbours(&mut fleet, announcer, SyncMessage::BacklogFollows);
        fleet.run_for(100);
        let start_ms = fleet.now.monotonic_ms;
        let last_event = if is_recent { start_ms as u32 } else { 2 };
        fleet.submit_events(0, &key, 0..2);
        fleet.submit_events(1, &key, last_event..last_event + 1);
        fleet.run_until(delay_range_ms.end, |fleet| {
            send_to_neighbours(fleet, announcer, SyncMessage::BacklogFollows);
            fleet.has_verified_alert(0, &key)
        });
        assert!(delay_range_ms.contains(&(fleet.now.monotonic_ms - start_ms)));
    }
}

/// Limits the backlog channels of a host to `payload_count` pieces or messages for each peer every 500 ms.
struct ThrottledBacklog {
    sender: HostIndex,
    payload_count: usize,
    queues: Rc<RefCell<BTreeMap<HostIndex, VecDeque<Payload>>>>,
}

impl ThrottledBacklog {
    const INTERVAL_MS: i64 = 500;

    fn install(fleet: &mut Fleet, sender: HostIndex, payload_count: usize) -> Self {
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

    fn run_for(&self, fleet: &mut Fleet, duration_ms: i64) {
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

fn submit_fillers(fleet: &mut Fleet, origin: HostIndex, filler_count: u32) {
    let fillers = (0..filler_count)
        .flat_map(|index| build_contributions(&build_key(LARGE_RULE, &index.to_string()), [0]));
    fleet.submit_contributions(origin, fillers.collect());
}

/// Cuts `origin` off, and restarts it after it has acknowledged event 0 of each of `keys` and
/// `filler_count` later events. Ends with the heal.
fn restart_origin_during_cut(
    fleet: &mut Fleet,
    origin: HostIndex,
    keys: &[Key],
    filler_count: u32,
) {
    fleet.network.isolated = [origin].into();
    fleet.run_for(REPAIR_MS);
    for key in keys {
        fleet.submit_events(origin, key, 0..1);
    }
    submit_fillers(fleet, origin, filler_count);
    fleet.restart_host(origin);
    // Chunks that have left the cache travel on the backlog channel.
    fleet.run_for(5 * REPAIR_MS);
    fleet.network.isolated.clear();
}

/// The restarted origin completes the evidence `event_delay_ms` after its backlog of `chunk_count`
/// chunks begins. Its original is in the chunk that arrives last.
fn check_original_in_earlier_epoch(chunk_count: u32, event_delay_ms: i64) {
    const SITE_SIZE: usize = 4;
    for (other_event, is_episode) in CASES {
        // The tree's root sends its backlog to each decider; that of a leaf is relayed.
        for origin in [0, 3] {
            let mut fleet = Fleet::start(&[("port", SITE_SIZE)]);
            let keys = [0, 1, 2].map(|host| fleet.find_key_decided_by(host, SMALL_RULE));
            for key in &keys {
                fleet.submit_events(1, key, other_event..other_event + 1);
            }
            restart_origin_during_cut(
                &mut fleet,
                origin,
                &keys,
                chunk_count * CHUNK_ENTRIES as u32,
            );
            let backlog = ThrottledBacklog::install(&mut fleet, origin, 1);
            fleet.run_until(REPAIR_MS, |_| !backlog.queues.borrow().is_empty());
            backlog.run_for(&mut fleet, event_delay_ms);
            let event_id = fleet.now.monotonic_ms as u32;
            for key in &keys {
                fleet.submit_events(origin, key, event_id - 2..event_id);
            }
            backlog.run_for(&mut fleet, if is_episode { TIMELY_MS } else { REPAIR_MS });
            for key in &keys {
                assert_eq!(
                    fleet.has_verified_alert(fleet.console, key),
                    is_episode,
                    "origin {origin}"
                );
            }
        }
    }
}

#[test]
fn a_decider_waits_for_an_earlier_epoch_of_which_it_has_received_nothing() {
    check_original_in_earlier_epoch(0, 0);
}

#[test]
fn a_decider_waits_for_an_earlier_epoch_throughout_a_long_backlog() {
    check_original_in_earlier_epoch(80, 16_000);
}

#[test]
fn a_decider_waits_for_an_original_as_long_as_the_backlog_advances() {
    for (origin_event_count, is_episode) in [(3, false), (2, true)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let (origin, key) = (3, fleet.find_key_decided_by(0, SMALL_RULE));
        fleet.network.isolated = [origin].into();
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(origin, &key, 0..origin_event_count);
        // The originals arrive last, after 25 s, and no log of another source shows a gap.
        submit_fillers(&mut fleet, origin, 50 * 24 * CHUNK_ENTRIES as u32);
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
        let backlog = ThrottledBacklog::install(&mut fleet, origin, 24);
        fleet.run_until(REPAIR_MS, |_| !backlog.queues.borrow().is_empty());
        fleet.submit_events(1, &key, 0..2);
        fleet.submit_events(2, &key, 2..3);
        backlog.run_for(&mut fleet, REPAIR_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

#[test]
fn announced_evidence_delays_only_episodes_whose_recent_events_are_all_from_its_origin() {
    // Host 0 acknowledges the first two events, and host 1 the last, which is recent.
    for (announced_origin, are_all_recent, is_backlog_feigned, delay_range_ms) in [
        (1, false, true, 15_000..20_000),
        (1, false, false, 2000..TIMELY_MS),
        (1, true, true, 0..1000),
        (0, false, true, 0..1000),
        (2, false, true, 0..1000),
    ] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        let announcer = 3;
        fleet.suppress_own_verdicts(announcer);
        fleet.run_for(REPAIR_MS);
        let log = build_log_id(
            &fleet.get_credentials(announced_origin),
            Stream::Evidence,
            1,
        );
        let announcement = SyncMessage::EvidenceFollows([(log, 0..1)].into_iter().collect());
        send_to_neighbours(&mut fleet, announcer, announcement);
        fleet.run_for(100);
        let start_ms = fleet.now.monotonic_ms;
        let last_event = start_ms as u32;
        let first_event = if are_all_recent { last_event - 2 } else { 0 };
        fleet.submit_events(0, &key, first_event..first_event + 2);
        fleet.submit_events(1, &key, last_event..last_event + 1);
        fleet.run_until(delay_range_ms.end, |fleet| {
            if is_backlog_feigned {
                send_to_neighbours(fleet, announcer, SyncMessage::BacklogFollows);
            }
            fleet.has_verified_alert(0, &key)
        });
        let delay_ms = fleet.now.monotonic_ms - start_ms;
        assert!(delay_range_ms.contains(&delay_ms), "{delay_ms} ms");
    }
}

#[test]
fn a_feigned_backlog_does_not_block_deciders_outside_the_core() {
    for (is_backlog_feigned, delay_range_ms) in [(false, 0..TIMELY_MS), (true, 60_000..70_000)] {
        let mut fleet = Fleet::start(&[("port", 11)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        let peripheral = (0..11)
            .find(|host| !fleet.get_mesh(*host).membership.is_in_core())
            .unwrap();
        for host in (0..11).filter(|host| *host != peripheral) {
            fleet.suppress_own_verdicts(host);
        }
        fleet.run_for(REPAIR_MS);
        if is_backlog_feigned {
            let log = build_log_id(&fleet.get_credentials(3), Stream::Evidence, 1);
            let announcement = SyncMessage::EvidenceFollows([(log, 0..1)].into_iter().collect());
            send_to_neighbours(&mut fleet, 3, announcement);
            fleet.run_for(1000);
        }
        let event_id = fleet.now.monotonic_ms as u32;
        fleet.submit_events(1, &key, event_id - 2..event_id);
        fleet.submit_events(2, &key, event_id..event_id + 1);
        fleet.run_until(delay_range_ms.end, |fleet| {
            if is_backlog_feigned {
                send_to_neighbours(fleet, 3, SyncMessage::BacklogFollows);
            }
            fleet.run_for(90);
            fleet.has_verified_alert(peripheral, &key)
        });
        let delay_ms = fleet.now.monotonic_ms - i64::from(event_id);
        assert!(delay_range_ms.contains(&delay_ms), "{delay_ms} ms");
    }
}
