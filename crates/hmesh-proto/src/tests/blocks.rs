//! The order of blocks and unblocks, who may sign them, and their deletion.

use super::*;
use crate::timing::DAY_MS;
use crate::{BlockList, BlockTable, ControlCommand, ControlError, FLEET_SCOPE, sign_control};

fn build_list(value: &str) -> BlockList {
    BlockList::new("source.ip", [value]).unwrap()
}

fn build_block(fleet: &Fleet, value: &str, duration_ms: i64) -> ControlCommand {
    ControlCommand::Block {
        list: build_list(value),
        expires_at_ms: fleet.now.unix_ms + duration_ms,
        site_names: Vec::new(),
    }
}

fn submit_record(fleet: &mut Fleet, host: HostIndex, record: &[u8]) -> Result<(), ControlError> {
    (fleet.apply_input(host, |mesh, now| mesh.submit_control(now, record))).map(drop)
}

fn list_blocked(fleet: &mut Fleet, host: HostIndex) -> Vec<String> {
    let table = BlockTable::new(fleet.get_mesh(host).read_blocks().unwrap(), |_| false);
    let blocks = table.iter_blocks("source.ip", fleet.now.unix_ms);
    blocks.map(|(value, _)| value.to_owned()).collect()
}

#[test]
fn an_unblock_ends_a_block_that_a_fast_clock_dated_and_a_replay_restores_nothing() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let command = build_block(&fleet, "203.0.113.9", DAY_MS);
    let block = sign_control(&OPERATOR, fleet.now.unix_ms + 50_000, command.clone());
    submit_record(&mut fleet, 0, &block).unwrap();
    fleet.run_for(TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, 1), ["203.0.113.9"]);
    let console = fleet.console;
    let submit_at_console = |fleet: &mut Fleet, command| {
        (fleet.apply_input(console, |mesh, now| mesh.submit_own_command(now, command))).unwrap();
        fleet.run_for(TIMELY_MS);
    };
    submit_at_console(
        &mut fleet,
        ControlCommand::Unblock(build_list("203.0.113.9")),
    );
    submit_record(&mut fleet, 1, &block).unwrap();
    assert!(list_blocked(&mut fleet, 1).is_empty());
    submit_at_console(&mut fleet, command);
    assert_eq!(list_blocked(&mut fleet, 1), ["203.0.113.9"]);
}

#[test]
fn a_node_cannot_sign_a_block_and_an_unchecked_value_is_not_served() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let now_ms = fleet.now.unix_ms;
    let by_node = sign_control(
        &fleet.get_credentials(1),
        now_ms,
        build_block(&fleet, "198.51.100.1", DAY_MS),
    );
    assert_eq!(
        submit_record(&mut fleet, 0, &by_node),
        Err(ControlError::Unauthorized)
    );
    let mut command = build_block(&fleet, "198.51.100.2", DAY_MS);
    if let ControlCommand::Block { list, .. } = &mut command {
        list.values
            .extend(["0.0.0.0/0", "198.51.100.3\n0.0.0.0/0"].map(String::from));
    }
    let by_console = sign_control(&fleet.get_credentials(fleet.console), now_ms, command);
    assert!(submit_record(&mut fleet, 0, &by_console).is_err());
    // A compromised server stores and spreads both without the checks.
    for record in [by_node, by_console] {
        let (piece, _) = crate::control::decode_record(&record).unwrap();
        let mesh = fleet.get_mesh(1);
        mesh.context
            .logs
            .accept_piece(&piece, |_, _| i64::MAX)
            .unwrap();
        mesh.control
            .handle_control_log(&mut mesh.context, piece.chunk.log);
    }
    fleet.run_for(TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, 0), ["198.51.100.2"]);
}

#[test]
fn an_ended_block_is_deleted_and_an_unblock_is_kept() {
    let mut fleet = Fleet::start(&[("port", 1), ("plant", 1)]);
    for command in [
        build_block(&fleet, "198.51.100.1", 1000),
        build_block(&fleet, "198.51.100.2", 30 * DAY_MS),
        ControlCommand::Unblock(build_list("198.51.100.3")),
    ] {
        let record = sign_control(&OPERATOR, fleet.now.unix_ms, command);
        submit_record(&mut fleet, 0, &record).unwrap();
    }
    let count_records = |fleet: &mut Fleet| {
        [0, 1].map(|host| {
            fleet
                .get_mesh(host)
                .context
                .logs
                .held
                .iter_site(FLEET_SCOPE)
                .count()
        })
    };
    fleet.run_for(TIMELY_MS);
    assert_eq!(count_records(&mut fleet), [3, 3]);
    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = 3 * DAY_MS);
    fleet.run_for(70_000);
    assert_eq!(count_records(&mut fleet), [2, 2]);
    assert_eq!(list_blocked(&mut fleet, 1), ["198.51.100.2"]);
}

#[test]
fn a_command_that_a_fast_clock_dated_delays_the_dates_of_its_own_values_only() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let ahead_ms = fleet.now.unix_ms + 50_000;
    let block = sign_control(
        &OPERATOR,
        ahead_ms,
        build_block(&fleet, "203.0.113.9", DAY_MS),
    );
    submit_record(&mut fleet, 0, &block).unwrap();
    fleet.run_for(TIMELY_MS);
    let (console, command) = (
        fleet.console,
        ControlCommand::Unblock(build_list("203.0.113.10")),
    );
    (fleet.apply_input(console, |mesh, now| mesh.submit_own_command(now, command))).unwrap();
    fleet.run_for(1000);
    (fleet.submit_command(0, build_block(&fleet, "203.0.113.10", DAY_MS))).unwrap();
    assert_eq!(list_blocked(&mut fleet, 0), ["203.0.113.10", "203.0.113.9"]);
}

#[test]
fn of_many_expired_lists_only_the_last_stay_in_memory_and_none_enters_the_table() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let values = Vec::from_iter((0..10_000).map(|index| format!("{index:0250}")));
    for _ in 0..5 {
        let command = ControlCommand::Block {
            list: BlockList::new("user.name", values.iter().map(String::as_str)).unwrap(),
            expires_at_ms: fleet.now.unix_ms + 500,
            site_names: Vec::new(),
        };
        fleet.submit_command(0, command).unwrap();
        fleet.run_for(1000);
    }
    let snapshot = fleet.get_mesh(0).read_blocks().unwrap();
    assert_eq!(
        (snapshot.records.len(), snapshot.ended_records.len()),
        (0, 2)
    );
}
