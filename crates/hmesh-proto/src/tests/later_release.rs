//! A node of a later release shares a fleet with this one.

use super::*;
use crate::log::encode_observation;

/// The offset of the kind in an evidence entry.
const KIND_OFFSET: usize = 20;
/// The vessel node that runs the later release. It is not the gateway.
const LATER_NODE: HostIndex = 3;

fn start_fleet() -> Fleet {
    Fleet::start(&[("port", 2), ("vessel", 2)])
}

fn append_entry(fleet: &mut Fleet, stream: Stream, entry: Vec<u8>) -> Position {
    let held_before = fleet.get_mesh(LATER_NODE).context.logs.held.clone();
    fleet.apply_input(LATER_NODE, |mesh, now| {
        mesh.advance_clock(now);
        (mesh.context).append_entries(mesh.context.identity.site, stream, [entry]);
    });
    let mut appended = fleet.get_mesh(LATER_NODE).context.logs.held.clone();
    appended.subtract(&held_before);
    appended.pop_position().unwrap()
}

fn read_entry(fleet: &mut Fleet, host: HostIndex, position: Position) -> Option<Vec<u8>> {
    fleet.get_mesh(host).context.logs.read_entry(position)
}

/// Whether a receipt of the vessel, as `host` holds them, names `position`.
fn has_receipt(fleet: &mut Fleet, host: HostIndex, position: Position) -> bool {
    let logs = &mut fleet.get_mesh(host).context.logs;
    let mut stored = logs.select_held(position.log.site, |log| log.stream == Stream::Settlement);
    std::iter::from_fn(|| stored.pop_position()).any(|stored_position| {
        let entry = logs.read_entry(stored_position).unwrap();
        let settlement = crate::log::Settlement::decode(&entry).unwrap();
        settlement.settled.contains(position)
    })
}

#[test]
fn an_entry_of_a_later_kind_is_relayed_and_stored_but_not_counted() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    let encode_event =
        |id| encode_observation(&build_observation(&build_contributions(&key, [id])[0]));
    let mut later_entry = encode_event(0);
    later_entry[KIND_OFFSET] += 2;
    later_entry.extend(b"a new field");
    let later = append_entry(&mut fleet, Stream::Evidence, later_entry.clone());
    append_entry(&mut fleet, Stream::Evidence, encode_event(1));
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_no_alert(&key, TIMELY_MS);
    // The proof of this alert includes the chunk with the later entry.
    fleet.submit_events(0, &key, 3..4);
    fleet.expect_alert(&key, TIMELY_MS);

    restart_fleet_after(&mut fleet, 0);
    fleet.run_for(SWEEP_MS);
    for host in 0..fleet.console {
        assert_eq!(
            read_entry(&mut fleet, host, later),
            Some(later_entry.clone())
        );
    }
}

#[test]
fn a_verdict_of_a_later_version_is_kept_and_neither_quarantined_nor_recorded_as_delivered() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(2, &key, 0..2);
    fleet.submit_events(LATER_NODE, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    let console = fleet.console;
    let known = *fleet.hosts[console].outcomes.keys().next().unwrap();
    let mut later_verdict = read_entry(&mut fleet, console, known).unwrap();
    later_verdict[0] += 1;
    later_verdict.extend(b"a new field");
    let later = append_entry(&mut fleet, Stream::Verdict, later_verdict.clone());

    fleet.run_for(HOUR_MS + SWEEP_MS);
    assert!(has_receipt(&mut fleet, 2, known) && !has_receipt(&mut fleet, 2, later));
    // An upgrade is a restart, at which the console checks the stored verdict again.
    fleet.network.isolated = [console].into();
    fleet.restart_host(console);
    fleet.run_for(TIMELY_MS);
    assert_eq!(fleet.count_drops(console, "verdict_of_later_release"), 1);
    assert_eq!(read_entry(&mut fleet, console, later), Some(later_verdict));
    assert!((fleet.hosts.iter()).all(|host| !host.outcomes.contains_key(&later)));
}

#[test]
fn later_messages_and_fields_from_a_gateway_delay_no_alert() {
    const GATEWAY: HostIndex = 2;
    let mut fleet = start_fleet();
    fleet.add_filter(GATEWAY, |_, payload| {
        if let Payload::Message(message) = payload {
            *payload = Payload::Bytes([&message.encode()[..], b"a new field"].concat());
        }
        true
    });
    let unknown_message = Payload::Bytes(vec![2, 100, 7]);
    fleet.inject_payload(GATEWAY, LATER_NODE, unknown_message);
    fleet.run_for(REPAIR_MS);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(LATER_NODE, &key, 0..2);
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    assert!(fleet.count_drops(LATER_NODE, "message_unknown") > 0);
    for host in 0..=fleet.console {
        assert_eq!(fleet.count_drops(host, "message_malformed"), 0);
    }
    assert!((0..2).any(|host| fleet.count_drops(host, "message_field_unknown") > 0));
}
