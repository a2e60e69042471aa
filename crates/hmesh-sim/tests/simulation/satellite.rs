//! An alert crosses a lossy satellite link once.

use hmesh_sim::{Action, Event, EventHost, RuleKind, Scenario, Topology, run_scenario};

const ATTACK_COUNT: u32 = 600;
/// The link's delay is 350 ms; a retransmission or a request for a head adds at least 700.
const LIMIT_MS: i64 = 600;

#[test]
fn the_p99_of_attacks_that_involve_a_vessel_is_below_one_round_trip() {
    let mut scenario = Scenario::new(1, Topology::new(&[2, 2, 2], &[4]));
    scenario.queries_scores = false;
    for entity in 0..ATTACK_COUNT {
        // Hosts from 6 on are on the vessel.
        let nodes = [[0, 7], [8, 3], [6, 9]][entity as usize % 3];
        for (index, node) in (0..).zip(nodes) {
            let time_ms = 15_000 + 200 * i64::from(entity) + 130 * index;
            let event = Event {
                rule: RuleKind::Alternatives,
                entity,
                time_ms,
                id: 0,
                step: 2 * index as u32,
                value: 0,
                host: EventHost::Name(node as u32),
            };
            (scenario.actions).push((time_ms, Action::Send(node, vec![event])));
        }
    }
    let report = run_scenario(&scenario);
    assert_eq!(report.violations, []);
    assert_eq!(report.latencies.len(), ATTACK_COUNT as usize);
    let latencies_ms = report.latencies.iter().map(|sample| sample.latency_ms);
    let late_ms: Vec<i64> = latencies_ms
        .filter(|latency_ms| *latency_ms > LIMIT_MS)
        .collect();
    assert!(late_ms.len() <= ATTACK_COUNT as usize / 100, "{late_ms:?}");
}
