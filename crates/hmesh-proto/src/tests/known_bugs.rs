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
