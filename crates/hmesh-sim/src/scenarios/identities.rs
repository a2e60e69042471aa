//! The scenario `copies`, with renamed hosts, repeat summaries and a node that has restarted many times.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{SECOND_MS, choose_one, generate_copies};
use crate::syslog::SUMMARY_DELAY_MS;
use crate::{
    Action, Crash, Event, EventHost, Fault, HostFault, HostIndex, LineForm, RuleKind, Scenario,
    Target,
};

const FIRST_RESTART_MS: i64 = 12 * SECOND_MS;
const RESTART_INTERVAL_MS: i64 = 4 * SECOND_MS;
/// Above the entities of `copies`.
const FIRST_RESTART_ENTITY: u32 = 1000;
/// The events of a witness of `copies`. The second half is at another node.
const EVENT_COUNT: usize = 8;

/// The time, the node and the events of a request.
type Request = (i64, HostIndex, Vec<Event>);

/// Returns [`generate_copies`] after up to 30 restarts of the node with the most events. In three quarters of its
/// witnesses without a flood, the first half has another host, or is summarized at the origin or at its copy.
pub fn generate_identities(seed: u64) -> Scenario {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    let mut scenario = generate_copies(seed);
    let restart_count = choose_one(rng, &[0, 0, 10, 30]);
    let delay_ms = restart_count * RESTART_INTERVAL_MS;
    let mut requests = BTreeMap::<u32, Vec<Request>>::new();
    let mut event_counts = BTreeMap::<HostIndex, usize>::new();
    for (time_ms, action) in std::mem::take(&mut scenario.actions) {
        match action {
            Action::Send(node, mut events) => {
                (events.iter_mut()).for_each(|event| event.time_ms += delay_ms);
                *event_counts.entry(node).or_default() += events.len();
                let entity_requests = requests.entry(events[0].entity).or_default();
                entity_requests.push((time_ms + delay_ms, node, events));
            }
            action => scenario.actions.push((time_ms + delay_ms, action)),
        }
    }
    for requests in requests.into_values() {
        add_witness(&mut scenario, rng, requests);
    }
    if let Some((node, _)) = event_counts.into_iter().max_by_key(|(_, count)| *count) {
        (0..restart_count).for_each(|index| add_restart(&mut scenario, node, index));
    }
    scenario
}

/// Makes `node` write an evidence log, and restarts it.
fn add_restart(scenario: &mut Scenario, node: HostIndex, index: i64) {
    let time_ms = FIRST_RESTART_MS + (index - 1) * RESTART_INTERVAL_MS;
    let event = Event {
        rule: RuleKind::EventCount,
        entity: FIRST_RESTART_ENTITY + index as u32,
        time_ms,
        id: 0,
        step: 0,
        value: 0,
        host: EventHost::Missing,
    };
    (scenario.actions).push((time_ms, Action::Send(node, vec![event])));
    let crash = Fault::Host(Target::Host(node), HostFault::Crash(Crash::Kill, None));
    scenario.add_fault(time_ms + SECOND_MS / 2, SECOND_MS / 2, crash);
}

/// Adds the `requests` of one entity: its originals, if it has any, and then the two halves.
fn add_witness(scenario: &mut Scenario, rng: &mut impl Rng, requests: Vec<Request>) {
    use LineForm::{Full, Relayed, Summarized};
    let topology = &scenario.topology;
    let [first, second] = [2, 1].map(|offset| requests[requests.len() - offset].1);
    // A vessel decides a witness by host from its own evidence.
    let is_on_one_vessel =
        topology.is_on_vessel(first) && topology.get_peers(first).contains(&second);
    let relayed = if is_on_one_vessel { Full } else { Relayed };
    if requests[0].2.len() > EVENT_COUNT || rng.random_ratio(1, 4) {
        let actions = requests.into_iter();
        let actions = actions.map(|(time_ms, node, events)| (time_ms, Action::Send(node, events)));
        return scenario.actions.extend(actions);
    }
    let forms = choose_one(
        rng,
        &[[Full, relayed], [Full, Summarized], [Summarized, Full]],
    );
    for (time_ms, node, mut events) in requests {
        let form = forms[usize::from(events.len() < EVENT_COUNT)];
        let is_second_half = |event: &Event| event.id >= EVENT_COUNT as u64 / 2;
        for event in &mut events {
            event.host = EventHost::Name(0);
            event.time_ms -= event.time_ms % SECOND_MS;
            event.time_ms += i64::from(is_second_half(event)) * SUMMARY_DELAY_MS;
        }
        let (second_half, first_half) = events.into_iter().partition::<Vec<_>, _>(is_second_half);
        for (events, form) in [(first_half, form), (second_half, Full)] {
            if !events.is_empty() {
                (scenario.actions).push((time_ms, Action::SendLines(node, events, form)));
            }
        }
    }
}
