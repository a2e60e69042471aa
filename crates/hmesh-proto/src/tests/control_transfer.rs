//! No voided, refused or large control record holds up another, and no limit refuses a revocation.

use std::cell::Cell;
use std::rc::Rc;

use hmesh_identity::Role;

use super::control::{is_version_everywhere, publish_threshold};
use super::pack_transfer::publish_large_pack;
use super::revocation::build_revocation;
use super::*;
use crate::BlockList;
use crate::control::decode_record;
use crate::wire::ControlMessage;

/// Signs a block of `value_count` values of 250 bytes.
fn sign_block(signer: &Credentials, time_ms: i64, value_count: usize) -> Vec<u8> {
    let values = Vec::from_iter((0..value_count).map(|index| format!("{index:0250}")));
    let command = ControlCommand::Block {
        list: BlockList::new("user.name", values.iter().map(String::as_str)).unwrap(),
        expires_at_ms: time_ms + DAY_MS,
        site_names: Vec::new(),
    };
    sign_control(signer, time_ms, command)
}

fn submit_record(fleet: &mut Fleet, host: HostIndex, record: &[u8]) -> Position {
    (fleet.apply_input(host, |mesh, now| mesh.submit_control(now, record))).unwrap();
    let log = decode_record(record).unwrap().0.chunk.log;
    Position { log, sequence: 0 }
}

fn has_record(fleet: &mut Fleet, host: HostIndex, position: Position) -> bool {
    fleet.get_mesh(host).context.logs.held.contains(position)
}

#[test]
fn voided_blocks_of_over_a_bundle_are_not_sent_and_hold_up_no_pack() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let stolen = issue_credentials(&AUTHORITY, "stolen", "office", Role::Operator);
    for offset_ms in 0..2 {
        let record = sign_block(&stolen, fleet.now.unix_ms + offset_ms, 16_000);
        submit_record(&mut fleet, 0, &record);
    }
    fleet.run_for(REPAIR_MS);
    (fleet.submit_command(0, build_revocation(stolen.identity(), false))).unwrap();
    fleet.run_for(TIMELY_MS);
    let version = publish_threshold(&mut fleet, 0, 2);
    fleet.run_until(TIMELY_MS, |fleet| is_version_everywhere(fleet, version));
    assert_eq!(fleet.count_drops(1, "record_revoked"), 0);
}

#[test]
fn blocks_that_only_the_receiver_takes_for_obsolete_hold_up_no_pack() {
    let mut fleet = Fleet::start(&[("port", 1), ("plant", 1)]);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = [1].into();
    for offset_ms in 0..2 {
        let record = sign_block(&OPERATOR, fleet.now.unix_ms + offset_ms, 16_000);
        submit_record(&mut fleet, 0, &record);
    }
    let version = publish_threshold(&mut fleet, 0, 2);
    fleet.network.isolated.clear();
    let confirmed_ms = Some(fleet.now.unix_ms + 9 * DAY_MS);
    fleet.run_until(30_000, |fleet| {
        fleet.get_mesh(1).context.logs.history.confirmed_ms = confirmed_ms;
        is_version_everywhere(fleet, version)
    });
    assert!(
        fleet
            .get_mesh(1)
            .context
            .logs
            .held
            .iter_site(crate::FLEET_SCOPE)
            .count()
            < 3
    );
}

#[test]
fn a_revocation_overtakes_a_large_pack_on_its_way_to_a_vessel() {
    for is_during_transfer in [false, true] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        // The end of a large bundle never arrives.
        fleet.add_filter(0, |recipient, payload| {
            !matches!(payload, Payload::Message(Message::Control(ControlMessage::Fragment { offset, .. }))
                if recipient == 1 && *offset > 100_000)
        });
        publish_large_pack(&mut fleet, 0, 2);
        fleet.run_for(if is_during_transfer { 2000 } else { 0 });
        let stolen = issue_credentials(&AUTHORITY, "stolen", "office", Role::Operator);
        (fleet.submit_command(0, build_revocation(stolen.identity(), true))).unwrap();
        fleet.run_until(TIMELY_MS, |fleet| {
            (fleet.get_mesh(1).context.logs.trust).is_revoked(stolen.identity())
        });
    }
}

#[test]
fn a_mutual_revocation_revokes_both_keys_whatever_their_number_of_commands() {
    for keeps_history in [true, false] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        let stolen = issue_credentials(&AUTHORITY, "stolen", "office", Role::Operator);
        let signer = if keeps_history { &stolen } else { &*OPERATOR };
        let ends = Vec::from_iter((0..500).map(|offset_ms| {
            let record = sign_block(signer, fleet.now.unix_ms + offset_ms, 1);
            let log = submit_record(&mut fleet, 0, &record).log;
            Position { log, sequence: 1 }
        }));
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated = [1].into();
        let mut command = build_revocation(stolen.identity(), keeps_history);
        if let ControlCommand::RevokeKeepingHistory { retained, .. } = &mut command {
            retained.extend(ends.into_iter().filter(|_| keeps_history));
        }
        fleet.submit_command(0, command).unwrap();
        let command = build_revocation(OPERATOR.identity(), keeps_history);
        let record = sign_control(&stolen, fleet.now.unix_ms, command);
        submit_record(&mut fleet, 1, &record);
        fleet.network.isolated.clear();
        fleet.run_for(REPAIR_MS);
        for host in 0..=fleet.console {
            let trust = &fleet.get_mesh(host).context.logs.trust;
            let are_revoked = [&stolen, &OPERATOR].map(|key| trust.is_revoked(key.identity()));
            assert_eq!(are_revoked, [true; 2], "host {host}");
        }
    }
}

#[test]
fn a_vessel_s_block_leaves_at_once_after_the_failure_of_the_mirror_that_fetched_the_last() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 1)]);
    let (vessel, served) = (3, Rc::new(Cell::new(None)));
    let first_served = served.clone();
    fleet.add_filter(vessel, move |recipient, payload| {
        if let Payload::Message(Message::Control(ControlMessage::Fragment { .. })) = payload {
            first_served.set(first_served.get().or(Some(recipient)));
        }
        true
    });
    let record = sign_block(&OPERATOR, fleet.now.unix_ms, 1);
    submit_record(&mut fleet, vessel, &record);
    fleet.run_for(2000);
    let failed = served.get().unwrap();
    fleet.pause_host(failed, |fleet| {
        let record = sign_block(&OPERATOR, fleet.now.unix_ms, 2);
        let position = submit_record(fleet, vessel, &record);
        fleet.run_until(TIMELY_MS, |fleet| {
            has_record(fleet, (failed + 1) % 3, position)
        });
    });
}

#[test]
fn a_peer_that_answers_no_request_delays_no_command_of_another() {
    for announces_records in [false, true] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        for silent in 1..3 {
            fleet.add_filter(silent, move |_, payload| {
                !matches!(
                    payload,
                    Payload::Message(Message::Control(_) | Message::StateHashes { .. })
                )
            });
        }
        let record = sign_block(&OPERATOR, fleet.now.unix_ms, 1);
        submit_record(&mut fleet, 0, &record);
        if announces_records {
            let sites = fleet.get_mesh(0).context.directory.announced_hashes.1;
            let hashes = Message::StateHashes { control: 1, sites }.encode();
            fleet.inject_payload(1, 0, Payload::Bytes(hashes));
        }
        fleet.run_for(1000);
        fleet.hosts[2].filters.clear();
        let record = sign_block(&OPERATOR, fleet.now.unix_ms, 2);
        let position = submit_record(&mut fleet, 2, &record);
        fleet.network.cut_pair = Some([2, fleet.console]);
        fleet.run_until(TIMELY_MS, |fleet| has_record(fleet, 0, position));
    }
}
