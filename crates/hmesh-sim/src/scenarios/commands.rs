//! Draws operators' commands. No command removes the first node of a site by itself, since that may be
//! the only one with a route or a port, or affects a site that another has affected.

use std::ops::Range;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::traffic::{add_attack, add_attacks};
use super::{HOUR_MS, SECOND_MS, choose_one};
use crate::{
    Action, Command, Crash, DiskReplacement, Fault, HostFault, HostIndex, Pack, PackChange,
    RevokedKey, RuleKind, Scenario, Target,
};

/// Every process runs and has its peers' packs from this long after `end_ms`.
const LAST_RESTART_MS: i64 = 12_000;

/// Returns the console, or the first node of the fleet or of the site of `host`.
fn draw_server(scenario: &Scenario, rng: &mut impl Rng, host: HostIndex) -> HostIndex {
    let topology = &scenario.topology;
    choose_one(
        rng,
        &[topology.get_console(), topology.get_peers(host).start, 0],
    )
}

fn publish_pack(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    time_ms: i64,
    pack: Pack,
    is_revocable: bool,
) {
    let host = rng.random_range(scenario.topology.get_hosts());
    let server = draw_server(scenario, rng, host);
    let server = choose_one(rng, &[host, server]);
    scenario.add_command(
        time_ms,
        server,
        Command::PublishRules { pack, is_revocable },
    );
}

fn draw_successor(rng: &mut impl Rng, pack: Pack) -> Pack {
    let probability = choose_one(rng, &[0.3, 0.7, 1.0]);
    (PackChange::ALL.into_iter())
        .filter(|_| rng.random_bool(probability))
        .fold(pack, Pack::toggle_change)
}

pub fn add_publication(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    add_attacks(scenario, rng, RuleKind::CHANGED, 24, 0..end_ms);
    let pack = (PackChange::ALL.into_iter()).fold(Pack::default(), Pack::toggle_change);
    let time_ms = rng.random_range(0..end_ms / 2);
    publish_pack(scenario, rng, time_ms, pack, false);
}

pub fn add_pack_sequence(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    add_attacks(scenario, rng, RuleKind::CHANGED, 30, 0..end_ms);
    let count = rng.random_range(2..6);
    let mut times_ms = Vec::from_iter((0..count).map(|_| rng.random_range(0..end_ms)));
    times_ms.sort_unstable();
    let mut packs = vec![Pack::default()];
    for time_ms in times_ms {
        let pack = match packs.split_last() {
            Some((_, earlier @ [_, ..])) if rng.random() => choose_one(rng, earlier),
            _ => draw_successor(rng, packs[packs.len() - 1]),
        };
        packs.push(pack);
        publish_pack(scenario, rng, time_ms, pack, false);
    }
}

/// The commands are at least 100 ms apart, so that their issue times are in their order.
pub fn add_blocks(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    for slot in (0..end_ms / 100).choose_multiple(rng, 12) {
        let site = rng.random_range(scenario.topology.get_sites());
        let command = Command::Block {
            user: rng.random_range(0..4),
            duration_ms: choose_one(
                rng,
                &[
                    None,
                    None,
                    Some(5 * SECOND_MS),
                    Some(HOUR_MS),
                    Some(2 * HOUR_MS),
                ],
            ),
            site: rng.random_bool(0.2).then_some(site),
        };
        let server = rng.random_range(scenario.topology.get_hosts());
        scenario.add_command(100 * slot, server, command);
    }
}

/// No certificate expires in the run, whatever a clock shows.
pub fn add_renewals(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let last_ms = hmesh_identity::NEVER_EXPIRES_MS;
    scenario.topology.certificate_expiry_ms = last_ms - 100 * HOUR_MS;
    for _ in 0..8 {
        let [host, server] = [(); 2].map(|()| rng.random_range(scenario.topology.get_hosts()));
        let command = Command::Renew {
            site: scenario.topology.get_site(host),
            expires_ms: last_ms - rng.random_range(0..120) * HOUR_MS,
        };
        scenario.add_command(rng.random_range(0..end_ms), server, command);
    }
}

/// Lets the fleet converge, and then restarts every node and empties some disks of each site.
pub fn add_late_restarts(scenario: &mut Scenario, rng: &mut impl Rng) {
    let start_ms = scenario.compute_deadline_ms() + SECOND_MS;
    for node in scenario.topology.get_nodes() {
        let peers = scenario.topology.get_peers(node);
        let is_emptied = node - peers.start < 2 && peers.len() > 2 && rng.random();
        let crash = HostFault::Crash(Crash::Kill, is_emptied.then_some(DiskReplacement::Empty));
        let duration_ms = rng.random_range(1..5 * SECOND_MS);
        scenario.add_fault(
            start_ms,
            duration_ms,
            Fault::Host(Target::Host(node), crash),
        );
    }
}

/// The key publishes before its revocation, and perhaps after it.
pub fn add_operator_revocation(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    add_attacks(scenario, rng, RuleKind::CHANGED, 15, 0..end_ms);
    let revoked_ms = rng.random_range(end_ms / 4..end_ms);
    for latest_ms in [revoked_ms, end_ms]
        .into_iter()
        .take(rng.random_range(1..=2))
    {
        let (time_ms, pack) = (
            rng.random_range(0..latest_ms),
            draw_successor(rng, Pack::default()),
        );
        publish_pack(scenario, rng, time_ms, pack, true);
    }
    let host = rng.random_range(scenario.topology.get_nodes());
    add_revocation_of(
        scenario,
        rng,
        RevokedKey::Operator,
        host,
        revoked_ms..end_ms,
    );
}

/// Revokes `key` at the start of `times_ms`, and perhaps again later. `host` selects the site on board.
fn add_revocation_of(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    key: RevokedKey,
    host: HostIndex,
    times_ms: Range<i64>,
) {
    let command = Command::Revoke {
        key,
        is_history_void: rng.random_bool(0.3),
    };
    let repeat_ms = rng
        .random_bool(0.3)
        .then(|| rng.random_range(times_ms.clone()));
    for time_ms in [times_ms.start].into_iter().chain(repeat_ms) {
        // A console cannot spread its own revocation.
        let server = match draw_server(scenario, rng, host) {
            server if key == RevokedKey::Host(server) => 0,
            server => server,
        };
        scenario.add_command(time_ms, server, command);
    }
}

/// Returns a site of at least `min_size` nodes that no command affects so far.
fn draw_unaffected_site(
    scenario: &Scenario,
    rng: &mut impl Rng,
    sites: Range<usize>,
    min_size: usize,
) -> Option<usize> {
    let topology = &scenario.topology;
    let find_site = |(_, action): &(i64, Action)| match action {
        Action::Command(_, Command::Revoke { key, .. }) => match *key {
            RevokedKey::Host(host) | RevokedKey::RemovedHost(host) => Some(topology.get_site(host)),
            RevokedKey::SiteAuthority { site, .. } => Some(site),
            RevokedKey::Operator => None,
        },
        _ => None,
    };
    let affected = Vec::from_iter(scenario.actions.iter().filter_map(find_site));
    sites
        .filter(|site| !affected.contains(site) && topology.get_site_hosts(*site).len() >= min_size)
        .choose(rng)
}

/// Returns a site of at least `min_size` nodes that no command affects so far, and one of its nodes.
fn draw_node(
    scenario: &Scenario,
    rng: &mut impl Rng,
    min_size: usize,
) -> Option<(usize, HostIndex)> {
    let site = draw_unaffected_site(scenario, rng, scenario.topology.get_sites(), min_size)?;
    Some((
        site,
        scenario.topology.get_site_hosts(site).skip(1).choose(rng)?,
    ))
}

/// Adds attacks of which `node` gets every event first. They are episodes once its history is void.
fn add_hidden_attacks(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    node: HostIndex,
    send_times: Range<i64>,
) {
    let attacked = [
        scenario.topology.get_peers(node),
        scenario.topology.get_nodes(),
    ];
    for _ in 0..6 {
        let (rule, nodes) = (choose_one(rng, RuleKind::BASIC), choose_one(rng, &attacked));
        let (first_index, start_ms) =
            (scenario.actions.len(), rng.random_range(send_times.clone()));
        add_attack(
            scenario,
            rng,
            rule,
            nodes,
            start_ms..start_ms + SECOND_MS,
            0,
        );
        let events = scenario.actions[first_index..]
            .iter()
            .flat_map(|(_, action)| match action {
                Action::Send(_, events) => events.clone(),
                _ => Vec::new(),
            });
        let copies = Action::Send(node, events.collect());
        scenario
            .actions
            .push(((start_ms - 6 * SECOND_MS).max(0), copies));
    }
}

pub fn add_revocation(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    if let Some((_, node)) = draw_node(scenario, rng, 3) {
        let key = choose_one(
            rng,
            &[RevokedKey::Host(node), RevokedKey::RemovedHost(node)],
        );
        let time_ms = rng.random_range(0..end_ms);
        add_revocation_of(scenario, rng, key, node, time_ms..end_ms);
        add_hidden_attacks(scenario, rng, node, 0..time_ms + 1);
    }
}

pub fn add_reenrolment(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let console = scenario.topology.get_console();
    let (key, hosts) = match (draw_node(scenario, rng, 2), rng.random_range(0..5)) {
        (Some((_, node)), 0..2) => (RevokedKey::Host(node), vec![node]),
        (Some((site, kept_node)), 2..4) => {
            let mut nodes = Vec::from_iter(scenario.topology.get_site_hosts(site).skip(1));
            nodes.retain(|node| *node == kept_node || rng.random());
            scenario.topology.delegated_nodes.extend(&nodes);
            (RevokedKey::SiteAuthority { site, kept_node }, nodes)
        }
        _ => (RevokedKey::Host(console), vec![console]),
    };
    let revoked_ms = rng.random_range(0..end_ms - SECOND_MS);
    let reenrolled_ms = rng.random_range(revoked_ms + 1..end_ms);
    add_revocation_of(scenario, rng, key, hosts[0], revoked_ms..reenrolled_ms);
    for host in hosts {
        let (time_ms, keeps_disk) = (reenrolled_ms + rng.random_range(0..SECOND_MS), rng.random());
        (scenario.actions).push((time_ms, Action::Reenrol { host, keeps_disk }));
    }
}

/// The first command may be lost with its server, so the operator repeats it after the faults.
pub fn add_retirement(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let topology = &scenario.topology;
    let other_sites = 1..topology.get_sites().end * topology.get_shore_sites().len().min(1);
    let (command, host, last_server) = match draw_unaffected_site(scenario, rng, other_sites, 1) {
        Some(site) if rng.random() => (Command::RetireSite(site), 0, 0),
        _ => match draw_node(scenario, rng, 2) {
            Some((_, node)) => (
                Command::RetireNode(node),
                node,
                topology.get_peers(node).start,
            ),
            None => return,
        },
    };
    let server = draw_server(scenario, rng, host);
    scenario.add_command(rng.random_range(0..end_ms), server, command);
    scenario.add_command(end_ms + LAST_RESTART_MS, last_server, command);
}
