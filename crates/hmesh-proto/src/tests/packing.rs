//! The dictionaries of certificates and rules on shore links.

use super::*;
use crate::wire::Packer;

/// Returns the bytes that a fleet sends for 200 cross-site episodes.
fn count_episode_bytes(accepts_packed: bool) -> usize {
    let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    for host in (0..=fleet.console).filter(|_| !accepts_packed) {
        fleet.add_filter(host, |_, payload| {
            !matches!(payload, Payload::Message(Message::AcceptsPacked))
        });
    }
    fleet.start_hosts();
    let keys = Vec::from_iter((0..200).map(|index| build_key(SMALL_RULE, &index.to_string())));
    let start_bytes = fleet.network.sent_bytes;
    for (host, event_ids) in [(0, 0..2), (1, 2..3)] {
        let events = (keys.iter()).flat_map(|key| build_contributions(key, event_ids.clone()));
        fleet.submit_contributions(host, events.collect());
    }
    (keys.iter()).for_each(|key| fleet.expect_alert(key, TIMELY_MS));
    fleet.network.sent_bytes - start_bytes
}

#[test]
fn verdicts_and_proofs_are_packed_only_for_a_peer_that_accepts_that() {
    let [packed_bytes, plain_bytes] = [true, false].map(count_episode_bytes);
    assert!(
        3 * packed_bytes < 2 * plain_bytes,
        "{packed_bytes} of {plain_bytes} bytes"
    );
}

#[test]
fn a_packed_message_is_handled_unless_it_is_nested_or_of_another_channel() {
    let pack = |priority, message: Message| {
        let packed = Packer::default().pack_message(&message.encode(), &[[0; 0]; 0]);
        Message::Packed(priority, packed.into())
    };
    let unknown = |priority| Message::Unknown(Some(priority));
    for priority in [Priority::Live, Priority::Backlog] {
        let cases = [
            (unknown(priority), "message_unknown"),
            (pack(priority, unknown(priority)), "message_malformed"),
            (Message::Ping(0), "message_malformed"),
        ];
        for (message, expected_reason) in cases {
            let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
            fleet.inject_payload(0, 1, Payload::Message(pack(priority, message)));
            fleet.run_for(100);
            assert!(fleet.count_drops(1, expected_reason) > 0);
        }
    }
}
