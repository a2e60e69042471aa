//! Leaves, and the faults that leave them without a holder.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::faults::draw_crash;
use super::streams::add_copied_stream;
use super::traffic::{add_attack, add_flood};
use super::{DAY_MS, SECOND_MS, choose_one};
use crate::timeline::RECONNECTION_MS;
use crate::{
    Action, Crash, CutDirection, DiskReplacement, EventHost, Fault, HostFault, HostIndex, RuleKind,
    Scenario, Target,
};

/// P2 covers the events from this time on.
const CONNECTED_MS: i64 = RECONNECTION_MS + 2 * SECOND_MS;

/// Draws the number of archives, and enlarges one of the site `sizes` so that it has leaves.
pub fn draw_archive_count(rng: &mut impl Rng, sizes: &mut [usize]) -> usize {
    let archive_count = choose_one(rng, &[3, 3, 3, 5]);
    let size = &mut sizes[rng.random_range(0..sizes.len())];
    *size = (archive_count + choose_one(rng, &[2, 2, 3, 5])).max(*size);
    archive_count
}

/// Returns the archives of a site that has at least two other nodes, and those nodes.
fn draw_site_with_leaves(scenario: &Scenario, rng: &mut impl Rng) -> Option<[Vec<HostIndex>; 2]> {
    let topology = &scenario.topology;
    let sites = topology
        .get_sites()
        .map(|site| topology.partition_archives(site));
    sites.filter(|[_, leaves]| leaves.len() >= 2).choose(rng)
}

/// Moves the requests and queries from `first_index` on to `nodes`, whose indexes they name.
fn redirect_actions(scenario: &mut Scenario, first_index: usize, nodes: &[HostIndex]) {
    for (_, action) in &mut scenario.actions[first_index..] {
        if let Action::Send(node, _) | Action::QueryScore(node, _) = action {
            *node = nodes[*node % nodes.len()];
        }
    }
}

/// Adds an attack on `nodes` whose last request is sent at `last_ms`, and the others before `old_end_ms`.
pub fn add_split_attack(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rule: RuleKind,
    nodes: &[HostIndex],
    (old_end_ms, last_ms): (i64, i64),
) {
    let first_index = scenario.actions.len();
    let age_ms = choose_one(rng, &[0, 0, 7 * DAY_MS]);
    let time_shift_ms = -rng.random_range(0..=age_ms);
    let send_times = CONNECTED_MS..old_end_ms.max(CONNECTED_MS + 1);
    add_attack(
        scenario,
        rng,
        rule,
        0..nodes.len(),
        send_times,
        time_shift_ms,
    );
    redirect_actions(scenario, first_index, nodes);
    let names_hosts = rng.random();
    let mut last_request = None;
    for (sent_ms, action) in &mut scenario.actions[first_index..] {
        let events = match action {
            Action::Send(_, events) => {
                last_request = Some(sent_ms);
                &mut events[..]
            }
            Action::QueryScore(_, event) => std::slice::from_mut(event),
            _ => &mut [],
        };
        for event in events.iter_mut().filter(|_| names_hosts) {
            event.host = EventHost::Name(1 + event.id as u32 % 2);
        }
    }
    *last_request.expect("an attack has a request") = last_ms;
}

/// Cuts some leaves off from all holders, or stops those. Attacks, copies and a flood begin long before
/// that, and end in the seconds around it, before any stand-in has copied the history.
pub fn add_holder_loss(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rules: &[RuleKind],
    end_ms: i64,
) {
    let Some([archives, mut leaves]) = draw_site_with_leaves(scenario, rng) else {
        return;
    };
    let lost_ms = rng.random_range(end_ms * 2 / 3..end_ms - 5 * SECOND_MS);
    let duration_ms = rng.random_range(5 * SECOND_MS..45 * SECOND_MS);
    let mut attacked = Vec::new();
    if rng.random() {
        let count = rng.random_range(2..=leaves.len());
        leaves = leaves.into_iter().choose_multiple(rng, count);
        let side = BTreeSet::from_iter(leaves.iter().copied());
        scenario.add_fault(lost_ms, duration_ms, Fault::Cut(side, CutDirection::Both));
    } else {
        let disk_loss_probability = choose_one(rng, &[0.0, 0.0, 0.4, 1.0]);
        for archive in archives {
            let fault = match rng.random_bool(0.2) {
                true => HostFault::Pause,
                false => draw_crash(rng, disk_loss_probability),
            };
            let duration_ms = choose_one(rng, &[duration_ms, duration_ms, SECOND_MS]);
            scenario.add_fault(
                lost_ms,
                duration_ms,
                Fault::Host(Target::Host(archive), fault),
            );
        }
        let peers = scenario.topology.get_peers(leaves[0]);
        let others = (scenario.topology.get_nodes()).filter(|node| !peers.contains(node));
        attacked = others.choose_multiple(rng, 2);
    }
    attacked.extend(&leaves);
    for _ in 0..12 {
        let (rule, nodes) = (
            choose_one(rng, rules),
            choose_one(rng, &[&leaves, &attacked]),
        );
        let last_ms = lost_ms + rng.random_range(-2 * SECOND_MS..duration_ms.min(20 * SECOND_MS));
        add_split_attack(scenario, rng, rule, nodes, (lost_ms / 2, last_ms));
    }
    for _ in 0..3 {
        let (first_index, rule) = (scenario.actions.len(), choose_one(rng, rules));
        let send_times = CONNECTED_MS..lost_ms + duration_ms;
        match rng.random_range(0..4) {
            0 => add_flood(scenario, rng, rule, send_times),
            _ => add_copied_stream(
                scenario,
                rng,
                rule,
                8,
                scenario.topology.get_nodes(),
                send_times,
            ),
        }
        redirect_actions(scenario, first_index, &leaves);
    }
}

/// Takes two disks of a site at once, seconds after attacks on them have begun.
pub fn add_loss_of_two_disks(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let Some([archives, leaves]) = draw_site_with_leaves(scenario, rng) else {
        return;
    };
    let lost_ms = rng.random_range(end_ms / 2..end_ms);
    let lost = [(); 2].map(|()| {
        let nodes = choose_one(rng, &[&archives, &leaves]);
        choose_one(rng, nodes)
    });
    let nodes = [lost[0], lost[1], choose_one(rng, &leaves)];
    for _ in 0..8 {
        let (rule, last_ms) = (
            choose_one(rng, RuleKind::BASIC),
            rng.random_range(lost_ms..end_ms),
        );
        add_split_attack(
            scenario,
            rng,
            rule,
            &nodes,
            (lost_ms - 5 * SECOND_MS, last_ms),
        );
    }
    for node in lost {
        let replacement = choose_one(rng, &[DiskReplacement::Empty, DiskReplacement::Backup]);
        let fault = Fault::Host(
            Target::Host(node),
            HostFault::Crash(Crash::Kill, Some(replacement)),
        );
        scenario.add_fault(lost_ms, rng.random_range(1..10 * SECOND_MS), fault);
    }
}
