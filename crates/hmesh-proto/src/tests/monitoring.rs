//! What a node finds out about its own clock and its log sources from its peers.

use std::collections::BTreeSet;

use super::*;

#[test]
fn a_silent_host_is_found_at_another_node_of_the_site() {
    let mut fleet = Fleet::start(&[("port", 12)]);
    let (asker, receiver, moved, dead) = (10, 11, 1, 2);
    let mut search_hosts = |node, silent| {
        fleet.run_for(1000);
        let has_heard_since = |host, silence_s| (node, host, silence_s) == (receiver, moved, 900);
        fleet.apply_input(node, |mesh, now| {
            mesh.search_hosts(now, silent, has_heard_since)
        })
    };
    assert!(search_hosts(asker, vec![(moved, 900), (dead, 900)]).is_empty());
    for node in [0, 5, receiver] {
        assert!(search_hosts(node, Vec::new()).is_empty());
    }
    assert_eq!(search_hosts(asker, Vec::new()), BTreeSet::from([moved]));
}

#[test]
fn only_the_node_with_the_wrong_clock_is_reported() {
    for (wrong_node, offset_ms) in [(0, HOUR_MS), (0, -HOUR_MS), (2, HOUR_MS), (2, -HOUR_MS)] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        fleet.hosts[wrong_node].clock_offset_ms = offset_ms;
        for _ in 0..10 {
            fleet.run_for(20_000);
            let problems = fleet
                .get_mesh(fleet.console)
                .get_fleet()
                .remove(0)
                .health
                .problems;
            let problems = Vec::from_iter(problems.iter().map(|problem| {
                (
                    &*problem.kind,
                    &problem.node,
                    (problem.value as f64 / 60.0).round() as i64,
                )
            }));
            assert_eq!(
                problems,
                [(
                    "clock_wrong",
                    &fleet.get_identity(wrong_node).name,
                    offset_ms / 60_000
                )]
            );
        }
    }
}
