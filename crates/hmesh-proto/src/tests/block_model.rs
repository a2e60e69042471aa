//! Compares every host's block list with a naive model, over random histories.

use std::collections::BTreeSet;

use hmesh_identity::Role;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::responses::{publish_rules, submit_dated_failures};
use super::revocation::build_revocation;
use super::*;
use crate::{Audience, BlockList, BlockTable};

const ADDRESSES: [&str; 4] = ["203.0.113.1", "203.0.113.2", "203.0.113.3", "203.0.113.4"];
/// The sources of every attack: a node ashore and one on a vessel.
const SOURCES: [HostIndex; 2] = [0, 3];

#[derive(Debug)]
struct Command {
    address: &'static str,
    issued_ms: i64,
    /// `None` for an unblock.
    end_ms: Option<i64>,
    is_by_second_operator: bool,
}

#[derive(Debug, Default)]
struct Model {
    /// The address and the time of each attack. Each is an episode of two events.
    attacks: Vec<(&'static str, i64)>,
    commands: Vec<Command>,
    /// The attacks that a mute or a mark covers.
    suppressed: BTreeSet<(&'static str, i64)>,
    weight: u32,
    duration_hours: Option<i64>,
    is_second_operator_void: bool,
}

impl Model {
    fn list_blocked(&self, now_ms: i64) -> Vec<&str> {
        let iter_commands = || {
            (self.commands.iter())
                .filter(|command| !(command.is_by_second_operator && self.is_second_operator_void))
        };
        let manual = iter_commands()
            .filter_map(|command| Some((command.address, command.issued_ms, command.end_ms?)));
        let automatic = (self.attacks.iter())
            .filter(|attack| 2 * self.weight > 100 && !self.suppressed.contains(attack))
            .filter_map(|&(address, time_ms)| {
                let end_ms = time_ms + self.duration_hours? * HOUR_MS;
                Some((address, time_ms - time_ms % HOUR_MS, end_ms))
            });
        let blocks = manual
            .chain(automatic)
            .filter(|&(address, issued_ms, end_ms)| {
                end_ms > now_ms
                    && !iter_commands().any(|command| {
                        command.end_ms.is_none()
                            && command.address == address
                            && command.issued_ms >= issued_ms
                    })
            });
        Vec::from_iter(BTreeSet::from_iter(blocks.map(|(address, ..)| address)))
    }

    fn publish_pack(&self, fleet: &mut Fleet) {
        let respond = (self.duration_hours)
            .map(|hours| format!("respond: {{block: source.ip, duration: {hours}h}},"));
        let rule = format!(
            "{{title: risk, name: risk, level: high, {} correlation: {{type: risk_score, rules: [failure], \
             weights: {{failure: {}}}, half-life: 5m, group-by: [source.ip], timespan: 1h, condition: {{gte: 100}}}}}}",
            respond.unwrap_or_default(),
            self.weight
        );
        publish_rules(fleet, &[rule]);
    }
}

fn get_time_ms(fleet: &Fleet) -> i64 {
    fleet.now.unix_ms + fleet.hosts[0].clock_offset_ms
}

fn advance_clocks(fleet: &mut Fleet, hours: i64) {
    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms += hours * HOUR_MS);
    fleet.run_for(TIMELY_MS);
}

fn submit_as(fleet: &mut Fleet, signer: &Credentials, server: HostIndex, command: ControlCommand) {
    let record = sign_control(signer, get_time_ms(fleet), command);
    (fleet.apply_input(server, |mesh, now| mesh.submit_control(now, &record))).unwrap();
}

fn list_served(fleet: &mut Fleet, host: HostIndex) -> Vec<String> {
    let snapshot = fleet.get_mesh(host).read_blocks().unwrap();
    let payloads = BTreeSet::from_iter(
        snapshot
            .annotations
            .iter()
            .map(|shared| shared.payload.clone()),
    );
    let table = BlockTable::new(snapshot, |alert| {
        payloads.contains(&alert.event_time.0.to_le_bytes()[..])
    });
    let blocks = table.iter_blocks("source.ip", get_time_ms(fleet));
    blocks.map(|(value, _)| value.to_owned()).collect()
}

fn run_history(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut fleet = Fleet::start(&[("port", 3), ("vessel", 1)]);
    let second_operator = issue_credentials(&AUTHORITY, "second", "office", Role::Operator);
    let mut model = Model {
        weight: 60,
        duration_hours: Some(30),
        ..Model::default()
    };
    model.publish_pack(&mut fleet);
    for step in 0..24 {
        let address = *ADDRESSES.choose(&mut random).unwrap();
        let server = random.random_range(0..=fleet.console);
        match random.random_range(0..12) {
            0..3 => {
                advance_clocks(&mut fleet, 3);
                let attack = (address, get_time_ms(&fleet));
                submit_dated_failures(&mut fleet, &SOURCES, address, attack.1);
                model.attacks.push(attack);
                // A console shares a suppression for the duration of that time.
                if let Some(hours) = model.duration_hours.filter(|_| random.random_bool(0.4)) {
                    let (end_ms, payload) = (attack.1 + hours * HOUR_MS, attack.1.to_le_bytes());
                    fleet.apply_input(fleet.console, |mesh, now| {
                        mesh.share_annotation(now, Audience::Fleet, end_ms, payload.into())
                    });
                    model.suppressed.insert(attack);
                }
            }
            3..6 => {
                let is_by_second_operator = !model.is_second_operator_void && random.random();
                let issued_ms = get_time_ms(&fleet);
                let end_ms = (random.random_bool(0.4))
                    .then(|| issued_ms + random.random_range(1..90) * HOUR_MS + HOUR_MS / 2);
                let list = BlockList::new("source.ip", [address]).unwrap();
                let command = match end_ms {
                    Some(expires_at_ms) => ControlCommand::Block {
                        list,
                        expires_at_ms,
                        site_names: Vec::new(),
                    },
                    None => ControlCommand::Unblock(list),
                };
                let signer = if is_by_second_operator {
                    &second_operator
                } else {
                    &OPERATOR
                };
                submit_as(&mut fleet, signer, server, command);
                model.commands.push(Command {
                    address,
                    issued_ms,
                    end_ms,
                    is_by_second_operator,
                });
            }
            6..9 => {
                model.weight = *[40, 55, 60, 70].choose(&mut random).unwrap();
                model.duration_hours = *[None, Some(4), Some(30), Some(400)]
                    .choose(&mut random)
                    .unwrap();
                model.publish_pack(&mut fleet);
            }
            9 => advance_clocks(&mut fleet, random.random_range(1..70)),
            10 => fleet.restart_host(server),
            _ => {
                let command = build_revocation(second_operator.identity(), false);
                submit_as(&mut fleet, &OPERATOR, server, command);
                model.is_second_operator_void = true;
            }
        }
        fleet.run_for(REPAIR_MS);
        let expected = model.list_blocked(get_time_ms(&fleet));
        for host in 0..=fleet.console {
            assert_eq!(
                list_served(&mut fleet, host),
                expected,
                "seed {seed}, step {step}, host {host}: {model:#?}"
            );
        }
    }
}

#[test]
fn the_block_list_is_a_function_of_verdicts_suppressions_commands_and_the_pack() {
    (0..6).for_each(run_history);
}
