//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use hmesh_cluster::wait_until;
use hmesh_event::MAX_LINE_BYTES;
use hmesh_node::config::InputKind;
use jiff::Timestamp;
use serde_json::json;

use super::inputs::send_beats_event;
use super::{ADDRESS, NODE, build_listener, start_single_node};
use crate::harness::{Fleet, RECOVERY_TIMEOUT};

const CONTROL_ADDRESS: &str = "203.0.113.10";

fn build_failure(address: &str, event_id: usize, time: Timestamp) -> serde_json::Value {
    json!({
        "@timestamp": time.as_millisecond(), "event.id": event_id.to_string(), "source.ip": address,
        "event.category": "authentication", "event.outcome": "failure",
    })
}

#[track_caller]
fn wait_for_control_score(fleet: &Fleet, expected: f64) {
    let has_score = || fleet.get_score(NODE, CONTROL_ADDRESS) == expected;
    assert!(wait_until(2 * RECOVERY_TIMEOUT, has_score));
}

#[test]
#[should_panic(expected = "an oversized Beats event is acknowledged and discarded")]
fn a_beats_event_is_acknowledged_only_if_it_counts() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Beats)]);
    let is_acknowledged = |address, value_count| {
        let mut event = build_failure(address, value_count, Timestamp::now());
        (0..value_count).for_each(|index| event[format!("f{index}")] = "x".repeat(1024).into());
        send_beats_event(&fleet, &event)
    };
    let is_oversized_acknowledged = is_acknowledged(ADDRESS, MAX_LINE_BYTES / 1024);
    assert!(is_acknowledged(CONTROL_ADDRESS, 1));
    wait_for_control_score(&fleet, 1.0);
    assert!(
        !is_oversized_acknowledged || fleet.get_score(NODE, ADDRESS) == 1.0,
        "an oversized Beats event is acknowledged and discarded"
    );
}
