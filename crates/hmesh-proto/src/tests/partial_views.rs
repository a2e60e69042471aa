//! One node acknowledges all events of a key, and another a copy of the first. A decider that has
//! yet to receive the original must not take the copy for a second source.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;
use crate::CHUNK_ENTRIES;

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
