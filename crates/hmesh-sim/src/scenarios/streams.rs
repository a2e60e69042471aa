//! Traffic that tests the two sources: copies of one host's events at several collectors.

use std::ops::Range;

use rand::Rng;

use super::{SECOND_MS, choose_one};
use crate::workload::STEP_COUNT;
use crate::{Action, CutDirection, Event, EventHost, Fault, HostIndex, RuleKind, Scenario};

/// The largest number of requests in a stream.
const MAX_REQUEST_COUNT: usize = 30;

/// Returns two of `nodes`, more often than not of one site. They are equal only by chance.
fn draw_collectors(
    scenario: &Scenario,
    rng: &mut impl Rng,
    nodes: Range<HostIndex>,
) -> [HostIndex; 2] {
    let topology = &scenario.topology;
    let first = rng.random_range(nodes);
    let peers = topology.get_peers(first);
    let others = if peers.len() > 1 && rng.random_bool(0.6) {
        peers
    } else {
        topology.get_nodes()
    };
    let offset = first - others.start + rng.random_range(1..others.len().max(2));
    [first, others.start + offset % others.len()]
}

fn draw_host(rng: &mut impl Rng) -> EventHost {
    use EventHost::{Address, Missing, Name};
    choose_one(rng, &[Missing, Missing, Name(1), Name(1), Address(1)])
}

/// Adds `event_count` events of one host and a new entity, which one of `nodes` gets during
/// `send_times`. A second collector gets all or some of them, at once or as a later replay. That
/// is no episode, unless the first collector fails or the second also gets an event of its own.
pub fn add_copied_stream(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rule: RuleKind,
    event_count: usize,
    nodes: Range<HostIndex>,
    send_times: Range<i64>,
) {
    let entity = scenario.actions.len() as u32;
    let [first, second] = draw_collectors(scenario, rng, nodes);
    let host = draw_host(rng);
    let start_ms = rng.random_range(send_times.clone());
    let duration_ms = (send_times.end - start_ms).min(choose_one(rng, &[1, 5, 25]) * SECOND_MS);
    let build_event = |index: usize| Event {
        rule,
        entity,
        time_ms: start_ms + duration_ms * index as i64 / event_count as i64,
        id: index as u64,
        step: index as u32 % STEP_COUNT,
        value: 3 + index as u32 % 7,
        host,
    };
    let events = Vec::from_iter((0..event_count).map(build_event));
    let requests = Vec::from_iter(events.chunks(event_count.div_ceil(MAX_REQUEST_COUNT)));
    let middle = rng.random_range(0..requests.len());
    let copied = choose_one(
        rng,
        &[0..requests.len(), middle..requests.len(), 0..middle + 1],
    );
    let loss_probability = choose_one(rng, &[0.0, 0.0, 0.3]);
    let replay_ms = rng.random_range(0..=send_times.end - start_ms - duration_ms);
    let delay_ms = choose_one(rng, &[0, 30, replay_ms, replay_ms]);
    for (index, request) in requests.iter().enumerate() {
        let sent_ms = request[request.len() - 1].time_ms;
        (scenario.actions).push((sent_ms, Action::Send(first, request.to_vec())));
        if copied.contains(&index) && !rng.random_bool(loss_probability) {
            (scenario.actions).push((sent_ms + delay_ms, Action::Send(second, request.to_vec())));
        }
    }
    if rng.random_bool(0.3) {
        let event = Event {
            id: u64::MAX,
            ..build_event(rng.random_range(0..event_count))
        };
        let sent_ms = rng.random_range(event.time_ms..send_times.end);
        (scenario.actions).push((sent_ms, Action::Send(second, vec![event])));
    }
}

/// Adds an attack whose events have one `event.id`, host and time, and differ only in the value that
/// their rule counts.
pub fn add_attack_with_shared_id(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    send_times: Range<i64>,
) {
    let collectors = draw_collectors(scenario, rng, scenario.topology.get_nodes());
    let first = Event {
        rule: choose_one(rng, &[RuleKind::ValueCount, RuleKind::ValueSum]),
        entity: scenario.actions.len() as u32,
        time_ms: rng.random_range(send_times.clone()),
        id: 0,
        step: 0,
        value: 0,
        host: draw_host(rng),
    };
    for value in 4..rng.random_range(7..10) {
        let sent_ms = (first.time_ms + rng.random_range(0..5 * SECOND_MS)).min(send_times.end);
        let request = Action::Send(choose_one(rng, &collectors), vec![Event { value, ..first }]);
        scenario.actions.push((sent_ms, request));
    }
}

/// Adds requests that one to three servers log alike. Each server's collector declares its host. A log
/// server's collector, which may be one of those, gets some of the lines without a host.
pub fn add_equal_lines(
    scenario: &mut Scenario,
    rng: &mut impl Rng,
    rule: RuleKind,
    send_times: Range<i64>,
) {
    let (entity, nodes) = (scenario.actions.len() as u32, scenario.topology.get_nodes());
    let [first, second] = draw_collectors(scenario, rng, nodes.clone());
    let servers = [first, second, rng.random_range(nodes.clone())];
    let servers = &servers[..rng.random_range(1..=servers.len())];
    let log_server = choose_one(rng, &[first, second, nodes.end - 1]);
    let start_ms = rng.random_range(send_times.clone());
    let line_count = choose_one(rng, &[2, 3, 4, 8, 50, 150]);
    for index in 0..line_count {
        let line = Event {
            rule,
            entity,
            time_ms: start_ms + (send_times.end - start_ms).min(SECOND_MS) * index / line_count,
            id: index as u64,
            step: index as u32 % STEP_COUNT,
            value: 3 + index as u32 % 7,
            host: EventHost::Missing,
        };
        for (host, &node) in (0..).map(EventHost::Declared).zip(servers) {
            let request = Action::Send(node, vec![Event { host, ..line }]);
            scenario.actions.push((line.time_ms, request));
        }
        if rng.random_bool(0.7) {
            let sent_ms = (line.time_ms + choose_one(rng, &[0, 30, 8000])).min(send_times.end);
            (scenario.actions).push((sent_ms, Action::Send(log_server, vec![line])));
        }
    }
}

/// Gives one node all events of many entities at once. Two nodes of the last site, which is a vessel
/// if there is one, later get half of them each. No entity has an episode.
pub fn add_copied_burst(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let nodes = scenario.topology.get_nodes();
    let peers = scenario.topology.get_peers(nodes.end - 1);
    let first_entity = (scenario.actions.len() as u32 + 1) * 100_000;
    let entities = first_entity..first_entity + choose_one(rng, &[20, 60, 150]);
    let (time_ms, host) = (rng.random_range(0..end_ms / 2), draw_host(rng));
    let copied_ms = rng.random_range(time_ms + 6 * SECOND_MS..end_ms);
    for (sent_ms, node, ids) in [
        (time_ms, rng.random_range(nodes), 0..8),
        (copied_ms, peers.start, 0..4),
        (copied_ms, peers.end - 1, 4..8),
    ] {
        for id in ids {
            let events = entities.clone().map(|entity| Event {
                rule: RuleKind::EventCount,
                entity,
                time_ms,
                id,
                step: 0,
                value: 0,
                host,
            });
            (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
        }
    }
}

/// Saturates one node or its whole site for up to 80 s. Meanwhile that node gets all events of some
/// entities, and one or two other nodes get copies. No entity has an episode.
pub fn add_saturation(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    use CutDirection::{Both, Inbound, Outbound};
    let topology = scenario.topology.clone();
    let origin = rng.random_range(topology.get_nodes());
    let peers = topology.get_peers(origin);
    let hosts = choose_one(
        rng,
        &[origin..origin + 1, origin..origin + 1, peers.clone()],
    );
    let start_ms = rng.random_range(0..end_ms / 3);
    let duration_ms = (end_ms - start_ms).min(80 * SECOND_MS);
    let direction = choose_one(rng, &[Both, Outbound, Outbound, Inbound]);
    let delay_ms = choose_one(rng, &[4, 8, 45]) * SECOND_MS;
    let fault = Fault::Saturate(hosts.collect(), direction, delay_ms);
    scenario.add_fault(start_ms, duration_ms, fault);
    for _ in 0..8 {
        let (entity, host) = (scenario.actions.len() as u32, draw_host(rng));
        let time_ms = start_ms + rng.random_range(0..duration_ms - 15 * SECOND_MS);
        let copied_ms = time_ms + rng.random_range(6 * SECOND_MS..15 * SECOND_MS);
        let others = choose_one(rng, &[peers.clone(), peers.clone(), topology.get_nodes()]);
        let [second, third] = draw_collectors(scenario, rng, others);
        // The first half may have left the origin before its saturation.
        let first_ms = choose_one(rng, &[time_ms, start_ms / 2]);
        for (sent_ms, node, ids) in [
            (first_ms, origin, 0..4),
            (time_ms, origin, 4..8),
            (copied_ms, choose_one(rng, &[origin, second]), 0..4),
            (copied_ms, third, 4..8),
        ] {
            let events = ids.map(|id| Event {
                rule: RuleKind::EventCount,
                entity,
                time_ms: first_ms,
                id,
                step: 0,
                value: 0,
                host,
            });
            (scenario.actions).push((sent_ms, Action::Send(node, events.collect())));
        }
    }
}
