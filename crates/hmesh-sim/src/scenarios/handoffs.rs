//! The loss of a key's ring owners in the middle of its watch.

use rand::Rng;

use super::faults::draw_crash;
use super::traffic::add_attack;
use super::{DAY_MS, HOUR_MS, SECOND_MS, choose_one};
use crate::{Action, Fault, RuleKind, Scenario, Target};

/// Adds an attack on the whole fleet, which may be days old. Some or all of its key's owners crash
/// shortly before or after its last request.
pub fn add_handoff(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let first_index = scenario.actions.len();
    let start_ms = rng.random_range(0..end_ms - 20 * SECOND_MS);
    let send_times = start_ms..start_ms + choose_one(rng, &[100, 3000, 15_000]);
    let max_age_ms = choose_one(rng, &[0, HOUR_MS, 17 * DAY_MS]);
    let age_ms = rng.random_range(0..=max_age_ms);
    let (rule, nodes) = (
        choose_one(rng, RuleKind::BASIC),
        scenario.topology.get_nodes(),
    );
    add_attack(scenario, rng, rule, nodes, send_times.clone(), -age_ms);
    let requests = (scenario.actions[first_index..].iter()).filter_map(|action| match action {
        (sent_ms, Action::Send(_, events)) if send_times.contains(sent_ms) => {
            Some((*sent_ms, events[0]))
        }
        _ => None,
    });
    let (last_ms, event) = requests.max().expect("an attack has events");
    let offset_ms = choose_one(rng, &[-3000, -300, 0, 300]) + rng.random_range(0..200);
    let crash_ms = (last_ms + offset_ms).max(0);
    let duration_ms = rng.random_range(SECOND_MS..end_ms - crash_ms);
    for _ in 0..choose_one(rng, &[1, 3, 3]) {
        let fault = Fault::Host(Target::KeyOwner(event), draw_crash(rng, 0.1));
        scenario.add_fault(crash_ms, duration_ms, fault);
    }
}
