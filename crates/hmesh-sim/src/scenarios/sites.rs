//! Faults and settings of whole sites.

use rand::Rng;

use super::faults::draw_crash;
use super::streams::add_copied_stream;
use super::traffic::add_attack;
use super::{DAY_MS, HOUR_MS, MINUTE_MS, SECOND_MS, choose_one};
use crate::{
    Action, Crash, CutDirection, DiskReplacement, Fault, HostFault, RuleKind, Scenario, Target,
};

/// A site that starts with the run has reached its mirrors by this time.
const FIRST_UPLOAD_MS: i64 = 12 * SECOND_MS;

/// The rules that would keep evidence for longer than a run lasts.
const LONG_RULES: [RuleKind; 5] = [
    RuleKind::RiskScore,
    RuleKind::ValueCount,
    RuleKind::ValueSum,
    RuleKind::Capped,
    RuleKind::Nested,
];

/// Takes all disks of a site at once, and perhaps interrupts their restore from the mirrors. Attacks
/// begin before that and end after it, and the site has copies of one host's events.
pub fn add_site_disk_loss(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let topology = &scenario.topology;
    let last_site = topology.get_sites().end - 1;
    let any_site = rng.random_range(0..=last_site);
    let nodes = topology.get_site_hosts(choose_one(rng, &[any_site, last_site]));
    let lost_ms = rng.random_range(end_ms * 2 / 3..end_ms - 2 * SECOND_MS);
    for _ in 0..10 {
        let rule = choose_one(rng, RuleKind::BASIC);
        let attacked = choose_one(rng, &[nodes.clone(), 0..nodes.end]);
        let first_index = scenario.actions.len();
        add_attack(
            scenario,
            rng,
            rule,
            attacked,
            FIRST_UPLOAD_MS..lost_ms / 2,
            0,
        );
        // The last request follows the loss.
        let last_index = scenario.actions.len() - 1;
        scenario.actions[rng.random_range(first_index..=last_index)].0 =
            rng.random_range(lost_ms..end_ms);
    }
    for _ in 0..4 {
        let (rule, event_count) = (choose_one(rng, RuleKind::BASIC), choose_one(rng, &[8, 60]));
        add_copied_stream(scenario, rng, rule, event_count, nodes.clone(), 0..lost_ms);
    }
    let max_duration_ms = choose_one(rng, &[SECOND_MS, end_ms - lost_ms]);
    for node in nodes.clone() {
        use DiskReplacement::{Backup, Empty};
        let crash = HostFault::Crash(Crash::Kill, Some(choose_one(rng, &[Empty, Empty, Backup])));
        let duration_ms = rng.random_range(1..=max_duration_ms);
        scenario.add_fault(lost_ms, duration_ms, Fault::Host(Target::Host(node), crash));
    }
    if rng.random() {
        let start_ms = end_ms.min(lost_ms + rng.random_range(0..8 * SECOND_MS));
        let cut = Fault::Cut(nodes.collect(), CutDirection::Both);
        scenario.add_fault(start_ms, rng.random_range(1..45 * SECOND_MS), cut);
    }
}

/// Steps all clocks of a site, or that of the console. It may be cut off, and restart with the wrong time.
pub fn add_site_clock_step(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let topology = &scenario.topology;
    let hosts = topology.get_peers(rng.random_range(topology.get_hosts()));
    let step_ms = choose_one(
        rng,
        &[2 * MINUTE_MS, 3 * HOUR_MS, 30 * DAY_MS, 400 * DAY_MS],
    );
    let offset_ms = choose_one(rng, &[-step_ms, step_ms]);
    let start_ms = rng.random_range(0..end_ms) * rng.random_range(0..4).min(1);
    let any_duration_ms = rng.random_range(1..=end_ms - start_ms);
    let duration_ms = choose_one(rng, &[any_duration_ms, end_ms - start_ms]);
    if rng.random() {
        // No mirror can replace what the site deletes.
        let cut_ms = rng.random_range(0..=start_ms / 2);
        let cut = Fault::Cut(hosts.clone().collect(), CutDirection::Both);
        scenario.add_fault(cut_ms, start_ms + duration_ms - cut_ms, cut);
    }
    let restart_probability = choose_one(rng, &[0.0, 0.5, 1.0]);
    for host in hosts {
        let (target, step) = (Target::Host(host), HostFault::ClockOffset { offset_ms });
        scenario.add_fault(start_ms, duration_ms, Fault::Host(target, step));
        if rng.random_bool(restart_probability) {
            let crash = Fault::Host(target, draw_crash(rng, 0.2));
            let crashed_ms = start_ms + rng.random_range(0..duration_ms);
            scenario.add_fault(crashed_ms, rng.random_range(1..3 * SECOND_MS), crash);
        }
    }
}

/// Gives every host a retention period of minutes, or some sites a longer one. One site may restart
/// with a longer period. Attacks and copies of streams arrive shortly before they expire.
pub fn add_short_retention(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    scenario.omitted_rules = &LONG_RULES;
    let topology = scenario.topology.clone();
    let retention_ms = choose_one(rng, &[MINUTE_MS, MINUTE_MS, 2 * MINUTE_MS]);
    let longer_probability = choose_one(rng, &[0.0, 0.0, 0.5]);
    let factors = Vec::from_iter(
        (0..=topology.get_sites().end)
            .map(|_| 1 + 9 * i64::from(rng.random_bool(longer_probability))),
    );
    let get_retention_ms = |host| retention_ms * factors[topology.get_site(host)];
    scenario.topology.retentions_ms = topology.get_hosts().map(get_retention_ms).collect();
    let rules = [
        RuleKind::EventCount,
        RuleKind::Temporal,
        RuleKind::TemporalOrdered,
    ];
    for _ in 0..30 {
        let peers = topology.get_peers(rng.random_range(topology.get_nodes()));
        let (rule, nodes) = (
            choose_one(rng, &rules),
            choose_one(rng, &[peers, topology.get_nodes()]),
        );
        let start_ms = rng.random_range(0..end_ms);
        let send_times = start_ms..end_ms.min(start_ms + retention_ms / 2);
        let time_shift_ms = -rng.random_range(0..retention_ms / 2);
        add_attack(scenario, rng, rule, nodes, send_times, time_shift_ms);
    }
    for _ in 0..20 {
        let (rule, event_count) = (choose_one(rng, &rules), choose_one(rng, &[8, 40]));
        let start_ms = rng.random_range(0..end_ms);
        let send_times = start_ms..end_ms.min(start_ms + retention_ms);
        add_copied_stream(
            scenario,
            rng,
            rule,
            event_count,
            topology.get_nodes(),
            send_times,
        );
    }
    if rng.random() {
        let peers = topology.get_peers(rng.random_range(topology.get_nodes()));
        let raised_ms = rng.random_range(end_ms * 3 / 4..end_ms);
        for host in choose_one(rng, &[peers, topology.get_hosts()]) {
            let action = Action::SetRetention(host, 20 * retention_ms);
            scenario.actions.push((raised_ms, action));
            let crash = Fault::Host(Target::Host(host), draw_crash(rng, 0.2));
            scenario.add_fault(
                raised_ms + rng.random_range(0..20 * SECOND_MS),
                SECOND_MS,
                crash,
            );
        }
    }
}
