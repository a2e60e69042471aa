//! The withheld log is thinned again after a crash and after a pack change.

use super::control::{is_version_everywhere, publish_threshold};
use super::*;

/// The longest interval between two closings of the withheld log.
const CLOSE_INTERVAL_MS: i64 = 600_000;
const FLOOD_EVENT_COUNT: u32 = 5000;

/// Returns a fleet whose host 0 has acknowledged a flood dated from `first_ms`, and the flood's key.
fn start_flooded_fleet(first_ms: i64) -> (Fleet, Key) {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    submit_events_at(&mut fleet, 0, &key, first_ms, 0..FLOOD_EVENT_COUNT);
    (fleet, key)
}

/// Submits one event for each of `event_ids`, dated that many milliseconds after `first_ms`.
fn submit_events_at(
    fleet: &mut Fleet,
    host: HostIndex,
    key: &Key,
    first_ms: i64,
    event_ids: std::ops::Range<u32>,
) {
    let mut contributions = build_contributions(key, event_ids);
    for contribution in &mut contributions {
        contribution.time_ms += first_ms - START_MS;
    }
    fleet.submit_contributions(host, contributions);
}

fn count_published_events(fleet: &mut Fleet) -> u64 {
    fleet.get_mesh(1).context.counters.merged_contributions
}

fn count_withheld_logs(fleet: &mut Fleet) -> usize {
    let logs = fleet.get_mesh(0).context.logs.held.iter_logs();
    logs.filter(|log| log.stream == Stream::Withheld).count()
}

/// Submits an event dated `time_ms` to host 1, and waits for an alert at that time with `score`.
#[track_caller]
fn expect_completion(fleet: &mut Fleet, key: &Key, time_ms: i64, score: f64) {
    submit_events_at(fleet, 1, key, time_ms, 0..1);
    fleet.run_until(TIMELY_MS, |fleet| {
        (fleet.hosts[fleet.console].outcomes.values()).any(|outcome| {
            matches!(outcome, VerdictOutcome::Accepted { alert, .. }
                if alert.event_time.0 == time_ms && alert.score >= score)
        })
    });
}

#[test]
fn a_raised_threshold_publishes_what_it_needs_of_an_open_or_closed_log() {
    for delay_ms in [1000, 3 * CLOSE_INTERVAL_MS] {
        let (mut fleet, key) = start_flooded_fleet(START_MS);
        fleet.run_for(delay_ms);
        assert_eq!(count_published_events(&mut fleet), 64 + 2 * 3);
        publish_threshold(&mut fleet, 1, 500);
        fleet.run_for(TIMELY_MS);
        // Only the newest 499 events of the flood are evidence at this time.
        let time_ms = START_MS + HOUR_MS + i64::from(FLOOD_EVENT_COUNT) - 500;
        expect_completion(&mut fleet, &key, time_ms, 500.0);
        assert!(count_published_events(&mut fleet) < 1200);
    }
}

#[test]
fn a_crash_during_a_pack_change_loses_no_withheld_event() {
    let (mut fleet, key) = start_flooded_fleet(START_MS);
    fleet.run_for(CLOSE_INTERVAL_MS);
    let command = ControlCommand::PublishRules(build_rule_pack(&[(SMALL_RULE, 500)]));
    fleet.submit_command(0, command).unwrap();
    fleet.restart_host(0);
    assert!(count_published_events(&mut fleet) < 500);
    fleet.run_for(REPAIR_MS);
    let time_ms = START_MS + HOUR_MS + i64::from(FLOOD_EVENT_COUNT) - 500;
    expect_completion(&mut fleet, &key, time_ms, 500.0);
}

#[test]
fn a_crash_releases_the_newest_events_once() {
    let (mut fleet, key) = start_flooded_fleet(START_MS);
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    let published_count = count_published_events(&mut fleet);
    assert!(published_count < 200, "{published_count} events");
    fleet.restart_host(0);
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_published_events(&mut fleet), published_count);
    let time_ms = START_MS + HOUR_MS + i64::from(FLOOD_EVENT_COUNT) - 3;
    expect_completion(&mut fleet, &key, time_ms, 3.0);
}

#[test]
fn a_pack_that_keeps_the_flooded_rule_publishes_nothing_more() {
    let (mut fleet, _) = start_flooded_fleet(START_MS);
    fleet.run_for(CLOSE_INTERVAL_MS);
    let version = publish_threshold(&mut fleet, 0, 3);
    fleet.run_for(REPAIR_MS);
    assert!(is_version_everywhere(&mut fleet, version));
    assert_eq!(count_published_events(&mut fleet), 64 + 2 * 3);
}

#[test]
fn a_rule_that_returns_gets_the_withheld_events_of_its_absence() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let publish_rules = |fleet: &mut Fleet, has_large_rule: bool| {
        let mut sources = build_rule_pack(&[(SMALL_RULE, 3)]);
        if has_large_rule {
            sources[0].text += "---\ntitle: many\nname: many\ncorrelation: {type: event_count, \
                rules: [login], group-by: [user.name], timespan: 1h, condition: {gte: 500}}\n";
        }
        let previous = fleet.get_mesh(0).get_rules();
        let pack = hmesh_rules::continue_pack(previous.sources(), &sources, fleet.now.unix_ms);
        let command = ControlCommand::PublishRules(pack.unwrap().sources);
        fleet.submit_command(0, command).unwrap();
        fleet.run_for(TIMELY_MS);
    };
    publish_rules(&mut fleet, true);
    publish_rules(&mut fleet, false);
    let (key, first_ms) = (build_key(SMALL_RULE, "target"), fleet.now.unix_ms);
    submit_events_at(&mut fleet, 0, &key, first_ms, 0..FLOOD_EVENT_COUNT);
    submit_events_at(&mut fleet, 1, &key, first_ms + 10_000, 0..1);
    fleet.run_for(CLOSE_INTERVAL_MS + REPAIR_MS);
    restart_fleet_after(&mut fleet, 3 * HOUR_MS);
    publish_rules(&mut fleet, true);
    fleet.run_until(REPAIR_MS, |fleet| {
        (fleet.hosts[fleet.console].outcomes.values()).any(|outcome| {
            matches!(outcome, VerdictOutcome::Accepted { alert, .. } if alert.score >= 500.0)
        })
    });
}

#[test]
fn a_late_flood_and_one_dated_ahead_are_thinned_again() {
    for (first_ms, delay_ms) in [
        (START_MS - 5 * HOUR_MS, CLOSE_INTERVAL_MS),
        (START_MS + 2 * HOUR_MS, 2 * HOUR_MS),
    ] {
        let (mut fleet, key) = start_flooded_fleet(first_ms);
        fleet.run_for(delay_ms);
        publish_threshold(&mut fleet, 1, 500);
        fleet.run_for(TIMELY_MS);
        expect_completion(&mut fleet, &key, first_ms + 10_000, 500.0);
    }
}

#[test]
fn a_withheld_log_is_deleted_after_the_longest_timespan_and_the_longest_outage() {
    for has_room in [false, true] {
        let mut fleet = Fleet::create(&[("port", 2)]);
        for host in &mut fleet.hosts {
            host.config.retention_days = 1.0 / 24.0;
        }
        fleet.hosts[0].config.disk_budget_mib = Some(if has_room { 1000 } else { 92 });
        fleet.hosts[0].storage.lock_content().bytes_per_entry = 1 << 20;
        fleet.start_hosts();
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(0, &key, 0..FLOOD_EVENT_COUNT);
        fleet.run_for(if has_room { 2 * HOUR_MS } else { HOUR_MS });
        assert_eq!(count_withheld_logs(&mut fleet), 1);
        fleet.run_for(3 * CLOSE_INTERVAL_MS);
        assert_eq!(count_withheld_logs(&mut fleet), 0);
    }
}

#[test]
fn a_start_with_a_clock_that_is_ahead_deletes_no_withheld_log() {
    let (mut fleet, key) = start_flooded_fleet(START_MS);
    fleet.run_for(CLOSE_INTERVAL_MS);
    for offset_ms in [30 * DAY_MS, 0] {
        fleet.hosts[0].clock_offset_ms = offset_ms;
        fleet.restart_host(0);
        fleet.run_for(CLOSE_INTERVAL_MS + REPAIR_MS);
        assert_eq!(count_withheld_logs(&mut fleet), 1);
    }
    publish_threshold(&mut fleet, 1, 500);
    fleet.run_for(TIMELY_MS);
    expect_completion(&mut fleet, &key, START_MS + 10_000, 500.0);
}

#[test]
fn other_files_count_toward_the_budget_that_limits_withheld_logs() {
    let mut fleet = Fleet::create(&[("port", 2)]);
    fleet.hosts[0].config.disk_budget_mib = Some(100);
    fleet.start_hosts();
    fleet.get_mesh(0).set_external_bytes(76 << 20);
    fleet.submit_events(0, &build_key(SMALL_RULE, "target"), 0..FLOOD_EVENT_COUNT);
    fleet.run_for(HOUR_MS);
    assert_eq!(count_withheld_logs(&mut fleet), 1);
    fleet.run_for(3 * CLOSE_INTERVAL_MS);
    assert_eq!(count_withheld_logs(&mut fleet), 0);
}

/// Publishes a higher threshold while a flooded vessel is cut off. Returns whether that pack alerts,
/// and whether the flooded node reports that it has deleted events that the pack needs.
fn publish_late_pack(disk_budget_mib: u32) -> (bool, bool) {
    let mut fleet = Fleet::create(&[("vessel", 2), ("port", 1)]);
    fleet.hosts[0].config.disk_budget_mib = Some(disk_budget_mib);
    fleet.hosts[0].storage.lock_content().bytes_per_entry = 1 << 20;
    fleet.start_hosts();
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [0, 1].into();
    let sources = build_rule_pack(&[(SMALL_RULE, 500)]);
    let pack = hmesh_rules::continue_pack(RULES.sources(), &sources, fleet.now.unix_ms).unwrap();
    fleet
        .submit_command(fleet.console, ControlCommand::PublishRules(pack.sources))
        .unwrap();
    let first_ms = fleet.now.unix_ms;
    submit_events_at(&mut fleet, 0, &key, first_ms, 0..FLOOD_EVENT_COUNT);
    fleet.run_for(2 * HOUR_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    submit_events_at(&mut fleet, 1, &key, first_ms + 10_000, 0..1);
    fleet.run_for(TIMELY_MS);
    let mesh = fleet.get_mesh(0);
    let is_reported = mesh.origin.find_problem(&mesh.context).is_some();
    (
        !fleet.list_alerts(fleet.console, &key).is_empty(),
        is_reported,
    )
}

#[test]
fn a_pack_that_arrives_after_a_long_outage_gets_the_withheld_events_since_its_publication() {
    assert_eq!(publish_late_pack(10_000), (true, false));
}

#[test]
fn a_late_pack_gets_the_withheld_events_of_a_node_that_has_used_half_of_its_budget() {
    assert_eq!(publish_late_pack(120), (true, false));
}

#[test]
fn a_node_whose_budget_is_nearly_used_reports_the_deleted_events_that_a_late_pack_needs() {
    assert_eq!(publish_late_pack(92), (false, true));
}

#[test]
fn a_replacement_node_signs_nothing_from_an_inherited_withheld_log() {
    for delay_ms in [1000, 3 * CLOSE_INTERVAL_MS] {
        let (mut fleet, key) = start_flooded_fleet(START_MS);
        fleet.run_for(delay_ms);
        let published_count = count_published_events(&mut fleet);
        fleet.hosts[0].credentials = issue_credentials(
            &AUTHORITY,
            "replacement",
            "port",
            hmesh_identity::Role::Node,
        );
        fleet.restart_host(0);
        fleet.run_for(REPAIR_MS);
        publish_threshold(&mut fleet, 1, 100);
        fleet.run_for(REPAIR_MS);
        let node = fleet.get_identity(0).node;
        let mut logs = fleet.get_mesh(0).context.logs.held.iter_logs();
        assert!(!logs.any(|log| log.origin == node && log.stream.is_evidence()));
        drop(logs);
        assert_eq!(count_published_events(&mut fleet), published_count);
        fleet.expect_no_alert(&key, TIMELY_MS);
    }
}

#[test]
fn a_new_key_of_the_same_name_signs_nothing_from_the_former_withheld_log() {
    let (mut fleet, key) = start_flooded_fleet(START_MS);
    fleet.run_for(1000);
    let former = fleet.get_identity(0).clone();
    fleet.hosts[0].credentials = AUTHORITY.issue_credentials(
        &former.name,
        "port",
        former.role,
        former.uplink,
        [7; 32],
        former.expires_ms,
    );
    fleet.restart_host(0);
    fleet.expect_no_alert(&key, REPAIR_MS);
}
