//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use super::slow_backlog::ThrottledBacklog;
use super::*;

#[test]
#[should_panic(expected = "an episode that the outlines miss waits for the backlogs")]
fn an_episode_of_low_ranking_keys_on_three_vessels_precedes_their_backlogs() {
    let has_early_alert = |sources: [HostIndex; 3]| {
        let mut fleet = Fleet::start(&[
            ("port", 1),
            ("vessel-a", 1),
            ("vessel-b", 1),
            ("vessel-c", 1),
        ]);
        let (key, vessels) = (build_key(SMALL_RULE, "target"), 1..4);
        fleet.network.isolated = vessels.clone().collect();
        fleet.run_for(REPAIR_MS);
        for (event_id, host) in (0..).zip(sources) {
            fleet.submit_events(host, &key, event_id..event_id + 1);
        }
        // These keys outrank the target, and fill each outline.
        for index in 0..12_000 {
            for vessel in vessels.clone() {
                let filler = build_key(SMALL_RULE, &format!("{vessel}-{index}"));
                fleet.submit_events(vessel, &filler, 0..2);
            }
        }
        fleet.run_for(REPAIR_MS);
        // A gateway sends first the chunks that were urgent during its run.
        vessels.clone().for_each(|host| fleet.restart_host(host));
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
        let backlogs =
            Vec::from_iter(vessels.map(|vessel| ThrottledBacklog::install(&mut fleet, vessel, 1)));
        // Each backlog has 375 chunks, of which this sends at most 300.
        for backlog in backlogs.iter().cycle().take(3 * 300) {
            backlog.run_for(&mut fleet, 500);
        }
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_early_alert([0, 0, 1]));
    assert!(
        has_early_alert([1, 2, 3]),
        "an episode that the outlines miss waits for the backlogs"
    );
}

#[test]
#[should_panic(expected = "the vessel detects with only one half of the shore")]
fn a_vessel_detects_with_both_halves_of_four_ports() {
    let mut fleet = Fleet::start(&[
        ("port-a", 1),
        ("port-b", 1),
        ("port-c", 1),
        ("port-d", 1),
        ("vessel", 1),
    ]);
    fleet.network.cut_groups = [[0, 1, fleet.console].into(), [2, 3].into()];
    fleet.run_for(2 * REPAIR_MS);
    let mut has_alert = |port: HostIndex| {
        let key = build_key(SMALL_RULE, &port.to_string());
        fleet.submit_events(4, &key, 0..2);
        fleet.submit_events(port, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        (0..5).any(|host| fleet.has_verified_alert(host, &key))
    };
    assert!(has_alert(0));
    assert!(
        has_alert(2),
        "the vessel detects with only one half of the shore"
    );
}
