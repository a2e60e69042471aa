//! Expected failures. Each test asserts the correct behaviour, after a control that holds.

use super::slow_backlog::{ThrottledBacklog, submit_fillers};
use super::*;

#[test]
#[should_panic(expected = "a feed server hides its site's evidence")]
fn a_feed_server_cannot_withhold_the_evidence_of_its_site() {
    let has_alert = |is_withholding: bool| {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
        fleet.suppress_own_verdicts(0);
        fleet.add_filter(0, move |_, payload| {
            if let Payload::Facts(_, facts) = payload {
                facts.retain(|_| !is_withholding);
            }
            true
        });
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(0, &key, 0..2);
        fleet.submit_events(1, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(false));
    assert!(has_alert(true), "a feed server hides its site's evidence");
}

#[test]
#[should_panic(expected = "an alert waits for the restore")]
fn a_site_detects_in_time_while_a_mirror_restores_it() {
    let is_timely = |is_wiped: bool| {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(0, &key, 0..2);
        submit_fillers(&mut fleet, 0, 10_000);
        fleet.run_for(REPAIR_MS);
        (0..3).for_each(|host| fleet.stop_host(host));
        let backlog = ThrottledBacklog::install(&mut fleet, 2, 1);
        for host in 0..2 {
            if is_wiped {
                fleet.hosts[host].storage = MemoryStorage::default();
            }
            fleet.restart_host(host);
        }
        fleet.run_for(TIMELY_MS);
        fleet.restart_host(2);
        backlog.run_for(&mut fleet, 20_000);
        fleet.submit_events(1, &key, 2..3);
        backlog.run_for(&mut fleet, TIMELY_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(is_timely(false));
    assert!(is_timely(true), "an alert waits for the restore");
}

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
#[should_panic(expected = "entries without a head raise no alert")]
fn evidence_that_the_shore_has_received_survives_its_vessel() {
    let has_alert = |contact_ms| {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        let key = build_key(LARGE_RULE, "target");
        fleet.submit_events(1, &key, 0..20);
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(1, &key, 20..40);
        fleet.run_for(contact_ms);
        assert_eq!(fleet.get_mesh(0).context.counters.merged_contributions, 40);
        fleet.hosts[1].storage = MemoryStorage::default();
        fleet.restart_host(1);
        fleet.submit_events(0, &key, 40..480);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(TIMELY_MS));
    assert!(has_alert(2000), "entries without a head raise no alert");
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
