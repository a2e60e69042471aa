//! How soon late alerts follow the heal of a vessel whose backlog takes far longer.

use hmesh_sim::scenarios::add_attack;
use hmesh_sim::{Action, CutDirection, Event, Fault, RuleKind, Scenario, Topology, run_scenario};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const HOUR_MS: i64 = 3_600_000;
const CUT_MS: i64 = 10_000;
const HEAL_MS: i64 = 60_000;
const RULES: [RuleKind; 9] = [
    RuleKind::RiskScore,
    RuleKind::EventCount,
    RuleKind::ValueCount,
    RuleKind::ValueSum,
    RuleKind::Temporal,
    RuleKind::TemporalOrdered,
    RuleKind::Capped,
    RuleKind::Nested,
    RuleKind::Alternatives,
];

/// Two vessels are cut off, and each logs `entry_count` harmless entities. Among them are attacks
/// over both vessels and the last port node.
fn build_scenario(entry_count: u32) -> Scenario {
    let mut scenario = Scenario::new(1, Topology::new(&[3, 3, 3], &[2, 2]));
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for site in [3, 4] {
        let vessel = scenario.topology.get_site_hosts(site).collect();
        scenario.add_fault(
            CUT_MS,
            HEAL_MS - CUT_MS,
            Fault::Cut(vessel, CutDirection::Both),
        );
    }
    for (index, rule) in (0..180).zip(RULES.into_iter().cycle()) {
        let time_shift_ms = -72 * HOUR_MS * index / 180;
        add_attack(
            &mut scenario,
            rng,
            rule,
            8..13,
            35_000..55_000,
            time_shift_ms,
        );
    }
    for (index, first) in (0..entry_count).step_by(1000).enumerate() {
        for node in [9, 11] {
            let build_event = |number: u32| Event {
                rule: RULES[number as usize % 3],
                entity: (node << 24) + number,
                time_ms: -72 * HOUR_MS * i64::from(entry_count - number) / i64::from(entry_count),
                id: 0,
                step: 0,
                value: 0,
                host: Default::default(),
            };
            let action = Action::Send(
                node as usize + index % 2,
                (first..first + 1000).map(build_event).collect(),
            );
            scenario.actions.push((
                35_000 + 20_000 * i64::from(first) / i64::from(entry_count),
                action,
            ));
        }
    }
    scenario
}

#[test]

fn late_alerts_of_every_rule_type_precede_the_backlog() {
    // Each backlog needs about 40 s.
    let report = run_scenario(&build_scenario(150_000));
    assert_eq!(report.violations, []);
    assert!(report.episode_count > 100, "{}", report.episode_count);
    let delay_ms = report.last_episode_ms - HEAL_MS;
    println!(
        "the last of {} alerts came {delay_ms} ms after the heal",
        report.episode_count
    );
    assert!(delay_ms < 25_000);
}
