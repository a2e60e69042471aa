//! Many witnesses by node under faults, so that each fault interrupts requests for copies.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::faults::draw_faults;
use super::{SECOND_MS, choose_one};
use crate::{
    Action, CutDirection, Event, Fault, HostFault, HostIndex, RuleKind, Scenario, Target, Topology,
};

const START_MS: i64 = 12 * SECOND_MS;
const END_MS: i64 = 72 * SECOND_MS;
const ENTITY_INTERVAL_MS: usize = 600;
/// A node withholds the last events of a stream of this length.
const FLOOD_EVENT_COUNT: u64 = 80;

/// Returns a minute of faults in which 100 entities each get a witness by node. For two thirds of them, a
/// third node has acknowledged every event over 5 s earlier.
pub fn generate_copies(seed: u64) -> Scenario {
    use RuleKind::{Capped, Nested, RiskScore, ValueCount, ValueSum};
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let [shore_sizes, vessel_sizes] = [1..=4, 0..=2].map(|counts| {
        let count = rng.random_range(counts);
        Vec::from_iter((0..count).map(|_| choose_one(rng, &[1, 2, 2, 3, 3, 6])))
    });
    let mut scenario = Scenario::new(seed, Topology::new(&shore_sizes, &vessel_sizes));
    scenario.topology.archive_count = choose_one(rng, &[3, 5]);
    scenario.omitted_rules = &[RiskScore, ValueCount, ValueSum, Capped, Nested];
    scenario.queries_scores = false;
    let origin = rng.random_range(scenario.topology.get_nodes());
    for (entity, time_ms) in (0..).zip((START_MS..END_MS).step_by(ENTITY_INTERVAL_MS)) {
        add_witness(&mut scenario, rng, origin, entity, time_ms);
    }
    for _ in 0..choose_one(rng, &[1, 2, 4]) {
        let start_ms = rng.random_range(START_MS..END_MS);
        let max_duration_ms = choose_one(rng, &[2, 15, 60]) * SECOND_MS;
        let duration_ms = rng.random_range(1..max_duration_ms).min(END_MS - start_ms);
        for fault in draw_faults(rng, &scenario.topology) {
            scenario.add_fault(start_ms, duration_ms, fault);
        }
    }
    if let Some(fault) = draw_overload(rng, &scenario.topology, origin) {
        let start_ms = rng.random_range(START_MS..END_MS / 2);
        scenario.add_fault(start_ms, END_MS + 10 * SECOND_MS - start_ms, fault);
    }
    scenario
}

/// Returns a fault under which `origin` stays connected, or `None` for half of the seeds.
fn draw_overload(rng: &mut impl Rng, topology: &Topology, origin: HostIndex) -> Option<Fault> {
    use CutDirection::{Both, Inbound, Outbound};
    match rng.random_range(0..6) {
        0 | 1 => {
            let hosts = choose_one(rng, &[origin..origin + 1, topology.get_peers(origin)]);
            let direction = choose_one(rng, &[Both, Outbound, Inbound]);
            let delay_ms = choose_one(rng, &[8, 20, 45]) * SECOND_MS;
            Some(Fault::Saturate(hosts.collect(), direction, delay_ms))
        }
        2 => {
            let role = choose_one(rng, &Target::ROLES);
            let stop_ms = rng.random_range(200..800);
            Some(Fault::Host(
                choose_one(rng, &[Target::Host(origin), role]),
                HostFault::Stutter { stop_ms },
            ))
        }
        _ => None,
    }
}

/// Sends four events each to two nodes. Half of the originals, if there are any, go to `origin`.
fn add_witness(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    origin: HostIndex,
    entity: u32,
    time_ms: i64,
) {
    let topology = scenario.topology.clone();
    let [other, first] = [(); 2].map(|_| rng.random_range(topology.get_nodes()));
    let candidates = choose_one(rng, &[topology.get_peers(first), topology.get_nodes()]);
    let second = rng.random_range(candidates);
    let mut send_events = |sent_ms, node, ids: Range<u64>| {
        let events = ids.map(|id| Event {
            rule: RuleKind::EventCount,
            entity,
            time_ms,
            id,
            step: 0,
            value: 0,
            host: Default::default(),
        });
        (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
    };
    let event_count = choose_one(rng, &[0, 0, 0, 0, 8, 8, 8, 8, 8, 8, 8, FLOOD_EVENT_COUNT]);
    if event_count > 0 {
        send_events(time_ms, choose_one(rng, &[origin, other]), 0..event_count);
    }
    let copied_ms = time_ms + rng.random_range(5500..9000);
    let first_id = event_count.saturating_sub(8);
    send_events(copied_ms, first, first_id..first_id + 4);
    send_events(copied_ms, second, first_id + 4..first_id + 8);
}
