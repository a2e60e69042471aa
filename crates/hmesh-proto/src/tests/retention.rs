//! Expiry, and old evidence at the ring.

use super::*;

/// Returns 128 contributions to different keys, `age_ms` older than the start: two full chunks.
pub(super) fn build_old_contributions(age_ms: i64) -> Vec<Contribution> {
    (0..128)
        .flat_map(|index| build_contributions(&build_key(SMALL_RULE, &format!("old-{index}")), [0]))
        .map(|contribution| Contribution {
            time_ms: START_MS - age_ms,
            ..contribution
        })
        .collect()
}

pub(super) fn count_stored_entries(fleet: &Fleet, host: HostIndex, stream: Stream) -> u64 {
    let content = fleet.hosts[host].storage.lock_content();
    let records = content
        .chunks
        .values()
        .filter(|record| record.log.stream == stream);
    records.map(|record| record.entries.count()).sum()
}

/// Submits one current event to every node, and waits for expiry to run.
pub(super) fn corroborate_clocks(fleet: &mut Fleet) {
    let mut current = build_contributions(&build_key(SMALL_RULE, "current"), [0]);
    current[0].time_ms = fleet.now.unix_ms;
    (0..fleet.console).for_each(|host| fleet.submit_contributions(host, current.clone()));
    fleet.run_for(2 * REPAIR_MS);
}

#[test]
fn a_new_owner_loads_no_fact_of_the_keys_below_their_threshold() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 2), ("vessel", 1)]);
    fleet.submit_contributions(3, build_old_contributions(10 * HOUR_MS));
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(0);
    fleet.run_for(20_000);
    let counters = &fleet.get_mesh(0).context.counters;
    assert!(counters.feed_records >= 128);
    assert_eq!(counters.feed_facts, [0; 2]);
}

#[test]
fn a_late_event_completes_an_episode_with_evidence_of_two_weeks_ago() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 2), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, 14 * DAY_MS);
    assert_eq!(fleet.get_mesh(0).context.counters.feed_facts, [0; 2]);
    fleet.submit_events(3, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn evidence_and_verdicts_expire_after_the_retention_period_and_rule_packs_never() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet
        .submit_command(0, ControlCommand::PublishRules(RULES.sources().to_vec()))
        .unwrap();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.run_for(TIMELY_MS);
    // Each round adds two current events, which corroborate the clocks.
    for (downtime_ms, expected_score, expected_counts) in
        [(21 * DAY_MS, 3.0, [5, 1, 1]), (2 * DAY_MS, 0.0, [4, 0, 1])]
    {
        restart_fleet_after(&mut fleet, downtime_ms);
        corroborate_clocks(&mut fleet);
        for host in 0..2 {
            let streams = [Stream::Evidence, Stream::Verdict, Stream::Control];
            assert_eq!(
                streams.map(|stream| count_stored_entries(&fleet, host, stream)),
                expected_counts
            );
            let score = fleet.get_mesh(host).get_score(&key, START_MS + 2).unwrap();
            assert_eq!(score.score, expected_score);
        }
    }
}

#[test]
fn a_gateway_that_starts_with_its_clock_a_year_ahead_keeps_and_forwards_evidence() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
    let (gateway, key) = (1, build_key(SMALL_RULE, "target"));
    fleet.submit_events(2, &key, 0..1);
    fleet.run_for(TIMELY_MS);
    fleet.hosts[gateway].clock_offset_ms = 365 * DAY_MS;
    fleet.restart_host(gateway);
    for (host, event_id) in [(2, 1), (0, 2)] {
        fleet.run_for(3 * REPAIR_MS);
        fleet.submit_events(host, &key, event_id..event_id + 1);
    }
    fleet.expect_alert(&key, TIMELY_MS);
    assert_eq!(count_stored_entries(&fleet, gateway, Stream::Evidence), 2);
}

#[test]
fn a_verdict_reaches_the_console_after_an_outage_longer_than_the_retention_period() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [1, 2].into();
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.run_until(TIMELY_MS, |fleet| fleet.has_verified_alert(1, &key));
    restart_fleet_after(&mut fleet, 60 * DAY_MS);
    // A contact that carries no entries confirms the vessel's clocks.
    for host in [1, 2] {
        fleet.add_filter(host, |recipient, payload| {
            recipient != 0 || !matches!(payload, Payload::Pieces(..))
        });
    }
    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.get_mesh(1).context.logs.history.confirmed_ms > Some(START_MS + DAY_MS)
    });
    fleet.network.isolated = [1, 2].into();
    corroborate_clocks(&mut fleet);
    (1..3).for_each(|host| fleet.hosts[host].filters.clear());
    assert_eq!(count_stored_entries(&fleet, 0, Stream::Verdict), 0);
    assert_eq!(count_stored_entries(&fleet, 1, Stream::Evidence), 2);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
    fleet.run_for(5 * REPAIR_MS);
    assert!((0..3).all(|host| count_stored_entries(&fleet, host, Stream::Verdict) == 0));
}

#[test]
fn a_new_owner_finds_an_episode_of_19_days_ago() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [0].into();
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    restart_fleet_after(&mut fleet, 19 * DAY_MS);
    fleet.stop_host(1);
    fleet.network.isolated.clear();
    fleet.restart_host(1);
    fleet.restart_host(0);
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn an_owner_that_has_swept_its_summaries_finds_the_episode_of_a_late_event() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..1);
    fleet.run_for(4 * HOUR_MS);
    assert_eq!(fleet.get_mesh(0).context.counters.feed_facts, [0; 2]);
    fleet.submit_events(1, &key, 1..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_fast_backlog_into_loaded_history_is_not_evaluated_key_by_key() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    let build_history = |event_id, key_count| {
        let build_contribution = |index: i64| Contribution {
            time_ms: START_MS + index % 400 * HOUR_MS,
            ..build_contributions(&build_key(SMALL_RULE, &index.to_string()), [event_id]).remove(0)
        };
        Vec::from_iter((0..key_count).map(build_contribution))
    };
    restart_fleet_after(&mut fleet, 18 * DAY_MS);
    fleet.submit_contributions(0, [build_history(0, 400), build_history(1, 1)].concat());
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 0);
    fleet.run_for(20_000);
    // The fact that completes the episode arrives last.
    fleet.submit_contributions(1, build_history(2, 8000).into_iter().rev().collect());
    fleet.expect_alert(&build_key(SMALL_RULE, "0"), 30_000);
    fleet.run_for(TIMELY_MS);
    let evaluation_count = fleet.get_mesh(0).context.counters.evaluations;
    assert!(evaluation_count < 100, "{evaluation_count}");
}

#[test]
fn an_owner_loads_an_old_event_from_the_middle_of_a_long_log() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [0].into();
    restart_fleet_after(&mut fleet, 10 * DAY_MS);
    for (host, event_ids) in [(0, 0..2), (1, 2..3)] {
        let mut contributions = Vec::from_iter((0..20_000).map(|index| Contribution {
            time_ms: fleet.now.unix_ms,
            ..build_contributions(&build_key(SMALL_RULE, &index.to_string()), [0]).remove(0)
        }));
        contributions.splice(10_000..10_000, build_contributions(&key, event_ids));
        fleet.submit_contributions(host, contributions);
    }
    fleet.run_for(TIMELY_MS);
    restart_fleet_after(&mut fleet, 0);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 30_000);
}

#[test]
fn a_delivered_verdict_that_a_peer_sends_after_its_expiry_expires_again() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    fleet.run_for(5 * REPAIR_MS);
    fleet.network.isolated = [2].into();
    restart_fleet_after(&mut fleet, 60 * DAY_MS);
    for host in 0..2 {
        fleet.stop_host(host);
        fleet.hosts[host].storage = MemoryStorage::default();
    }
    (0..2).for_each(|host| fleet.restart_host(host));
    corroborate_clocks(&mut fleet);
    fleet.stop_host(fleet.console);
    fleet.network.isolated.clear();
    let has_verdict = |fleet: &mut Fleet| count_stored_entries(fleet, 0, Stream::Verdict) > 0;
    fleet.run_until(REPAIR_MS, has_verdict);
    fleet.run_for(5 * REPAIR_MS);
    assert!(!has_verdict(&mut fleet));
}
