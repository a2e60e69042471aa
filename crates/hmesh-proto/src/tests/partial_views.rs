//! One node acknowledges all events of a key, and another a copy of the first. A decider that has
//! yet to receive the original must not take the copy for a second source.

use std::cell::RefCell;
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

/// Runs for `duration_ms`, with the backlog channels of the first `host_count` hosts 200 ms slow.
fn run_with_slow_backlog(fleet: &mut Fleet, host_count: usize, duration_ms: i64) {
    const DELAY_MS: i64 = 200;
    let delayed = Rc::new(RefCell::new(Vec::new()));
    for _ in 0..duration_ms / DELAY_MS {
        for sender in 0..host_count {
            let captured = delayed.clone();
            fleet.add_filter(sender, move |recipient, payload| {
                let is_backlog = match payload {
                    Payload::Message(message) => message.get_priority() == Some(Priority::Backlog),
                    _ => matches!(payload, Payload::Pieces(Priority::Backlog, _)),
                } && recipient < host_count;
                if is_backlog {
                    captured
                        .borrow_mut()
                        .push((sender, recipient, payload.clone()));
                }
                !is_backlog
            });
        }
        fleet.run_for(DELAY_MS);
        (0..host_count).for_each(|host| fleet.hosts[host].filters.clear());
        for (sender, recipient, payload) in delayed.take() {
            for endpoint in fleet.network.find_endpoints(sender, recipient) {
                fleet.send_payload(endpoint, payload.clone());
            }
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

#[test]
fn a_feigned_backlog_delays_only_old_events_and_not_for_ever() {
    for (is_recent, delay_range_ms) in [(true, 0..1000), (false, 15_000..20_000)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        let (announcer, site) = (3, fleet.get_identity(0).site);
        fleet.suppress_own_verdicts(announcer);
        fleet.run_for(REPAIR_MS);
        let announce_backlog = |fleet: &mut Fleet| {
            for recipient in 0..announcer {
                for endpoint in fleet.network.find_endpoints(announcer, recipient) {
                    let message = Message::Sync(site, SyncMessage::BacklogFollows);
                    fleet.send_payload(endpoint, Payload::Message(message));
                }
            }
        };
        announce_backlog(&mut fleet);
        fleet.run_for(100);
        let start_ms = fleet.now.monotonic_ms;
        let last_event = if is_recent { start_ms as u32 } else { 2 };
        fleet.submit_events(0, &key, 0..2);
        fleet.submit_events(1, &key, last_event..last_event + 1);
        fleet.run_until(delay_range_ms.end, |fleet| {
            announce_backlog(fleet);
            fleet.has_verified_alert(0, &key)
        });
        assert!(delay_range_ms.contains(&(fleet.now.monotonic_ms - start_ms)));
    }
}
