//! A disk that fails reads, loses a certificate, hangs or lags loses nothing.

use super::control::publish_threshold;
use hmesh_api::ReportPause;

use super::*;
use crate::log::Refusal;

/// Long enough for every chunk to leave the cache.
const EVICTION_MS: i64 = HOUR_MS / 4;

fn set_unreadable(fleet: &mut Fleet, host: HostIndex, is_unreadable: bool) {
    fleet.hosts[host].storage.lock_content().is_unreadable = is_unreadable;
}

/// Returns a fleet whose cut-off vessel, host 1, has stored a part of an episode, and its key.
fn start_with_backlog() -> (Fleet, Key) {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [1].into();
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(0, &key, 2..3);
    fleet.run_for(EVICTION_MS);
    (fleet, key)
}

#[test]
fn a_backlog_is_uploaded_after_a_read_error() {
    for restarts in [false, true] {
        let (mut fleet, key) = start_with_backlog();
        set_unreadable(&mut fleet, 1, true);
        if restarts {
            fleet.restart_host(1);
        }
        fleet.network.isolated.clear();
        fleet.expect_no_alert(&key, 2 * REPAIR_MS);
        set_unreadable(&mut fleet, 1, false);
        fleet.expect_alert(&key, 2 * TIMELY_MS);
    }
}

#[test]
fn a_node_without_peers_replaces_the_lost_certificate_of_its_own_log() {
    let (mut fleet, key) = start_with_backlog();
    fleet.hosts[1].storage.lock_content().certificates.clear();
    fleet.restart_host(1);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_mirror_fetches_a_log_again_whose_certificate_is_lost_or_whose_chunk_is_unreadable() {
    for loses_certificate in [false, true] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(1, &key, 0..2);
        fleet.run_for(EVICTION_MS);
        if loses_certificate {
            fleet.hosts[0].storage.lock_content().certificates.clear();
            fleet.restart_host(0);
            fleet.run_for(REPAIR_MS);
        } else {
            set_unreadable(&mut fleet, 0, true);
        }
        fleet.submit_events(0, &key, 2..3);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn a_shorter_copy_does_not_replace_an_unreadable_chunk() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (origin, key) = (fleet.get_credentials(1), build_key(LARGE_RULE, "target"));
    let [short, long] = [0..2, 0..5].map(|event_ids| sign_events(&origin, &key, event_ids));
    let logs = &mut fleet.get_mesh(0).context.logs;
    assert!(logs.accept_piece(&long, |_, _| START_MS).is_ok());
    fleet.stop_host(1);
    fleet.run_for(EVICTION_MS);
    set_unreadable(&mut fleet, 0, true);
    let logs = &mut fleet.get_mesh(0).context.logs;
    let result = logs.accept_piece(&short, |_, _| START_MS);
    assert_eq!(result.err(), Some(Refusal::Unreadable));
    set_unreadable(&mut fleet, 0, false);
    fleet.run_for(TIMELY_MS);
    let held = &fleet.get_mesh(0).context.logs.held;
    assert!(held.contains_range(long.chunk.log, &(0..5)));
}

#[test]
fn a_withheld_log_that_is_unreadable_at_a_pack_change_is_thinned_later() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.submit_events(0, &build_key(SMALL_RULE, "target"), 0..5000);
    fleet.run_for(EVICTION_MS);
    set_unreadable(&mut fleet, 0, true);
    publish_threshold(&mut fleet, 1, 500);
    fleet.run_for(REPAIR_MS);
    set_unreadable(&mut fleet, 0, false);
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.get_mesh(1).context.counters.merged_contributions >= 1000
    });
}

#[test]
fn a_node_without_peers_acknowledges_no_event_into_a_damaged_chunk() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(1000);
    // The damage is silent: nothing reads the chunk before the restart.
    let is_evidence = |log: &crate::LogId| log.stream.is_evidence();
    let storage = fleet.hosts[0].storage.clone();
    for ((log, _), record) in storage.lock_content().chunks.iter_mut() {
        if is_evidence(log) {
            record.entries = encode_contributions(&build_contributions(&key, 7..9));
        }
    }
    fleet.submit_events(0, &key, 2..3);
    fleet.run_for(1000);
    let content = storage.lock_content();
    let mut stored = content.chunks.values();
    assert_eq!(
        stored
            .find(|record| is_evidence(&record.log))
            .unwrap()
            .entries,
        encode_contributions(&build_contributions(&key, 0..3))
    );
}

#[test]
fn a_sync_that_hangs_fails_its_submissions_until_it_completes() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let contributions = build_contributions(&build_key(SMALL_RULE, "target"), 0..1);
    let observations = Vec::from_iter(contributions.iter().map(build_observation));
    let mut now = fleet.now;
    let storage = fleet.hosts[0].storage.clone();
    let mesh = fleet.get_mesh(0);
    mesh.submit_observations(now, &observations).unwrap();
    let mut results = Vec::new();
    for _ in 0..400 {
        (now.monotonic_ms, now.unix_ms) = (now.monotonic_ms + 100, now.unix_ms + 100);
        mesh.handle_timeout(now);
        while let Some(output) = mesh.poll_output(now) {
            if let crate::Output::Acknowledged { result, .. } = output {
                results.push(result.is_ok());
            }
        }
    }
    assert_eq!(results, [false]);
    assert!(mesh.submit_observations(now, &observations).is_err());
    let token = storage.lock_content().pending_sync.take().unwrap();
    mesh.handle_synced(now, token, Ok(()));
    assert!(mesh.submit_observations(now, &observations).is_ok());
}

#[test]
fn paused_reports_wait_in_the_log() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (console, key) = (fleet.console, build_key(SMALL_RULE, "target"));
    fleet.get_mesh(console).set_report_pause(ReportPause::All);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..4);
    fleet.run_for(TIMELY_MS);
    assert!(fleet.has_verified_alert(0, &key) && !fleet.has_verified_alert(console, &key));
    fleet.get_mesh(console).set_report_pause(ReportPause::None);
    fleet.expect_alert(&key, TIMELY_MS);
}

/// Replaces the entries of each chunk that host 0 has stored of its own events, without a report.
fn damage_own_chunks(fleet: &mut Fleet, key: &Key) {
    for ((log, _), record) in fleet.hosts[0].storage.lock_content().chunks.iter_mut() {
        if log.stream.is_evidence() || log.stream == crate::log::Stream::Withheld {
            let event_ids = 9000..9000 + record.entries.count() as u32;
            record.entries = encode_contributions(&build_contributions(key, event_ids));
        }
    }
}

fn is_event_stored(fleet: &Fleet, key: &Key, event_id: u32) -> bool {
    let expected = encode_contributions(&build_contributions(key, event_id..event_id + 1));
    let content = fleet.hosts[0].storage.lock_content();
    let mut entries = (content.chunks.values()).flat_map(|record| record.entries.iter());
    entries.any(|entry| Some(entry) == expected.iter().next())
}

#[test]
fn a_node_without_peers_stores_the_repeat_of_a_damaged_event() {
    let key = build_key(SMALL_RULE, "target");
    // Event 0 is published, and event 150 is withheld.
    for (event_id, delay_ms) in [(0, 1000), (150, 1000), (0, EVICTION_MS), (150, EVICTION_MS)] {
        let mut fleet = Fleet::start(&[("port", 1)]);
        fleet.submit_events(0, &key, 0..300);
        fleet.run_for(delay_ms);
        assert!(is_event_stored(&fleet, &key, event_id));
        damage_own_chunks(&mut fleet, &key);
        fleet.submit_events(0, &key, event_id..event_id + 1);
        fleet.run_for(1000);
        assert!(
            is_event_stored(&fleet, &key, event_id),
            "an acknowledged repeat is on no disk: event_id={event_id} delay_ms={delay_ms}"
        );
    }
}

#[test]
fn a_node_whose_last_peer_has_just_stopped_acknowledges_no_event_into_a_damaged_chunk() {
    let key = build_key(LARGE_RULE, "target");
    let mut fleet = Fleet::start(&[("port", 2)]);
    fleet.submit_events(0, &key, 0..2);
    fleet.run_for(1000);
    fleet.stop_host(1);
    damage_own_chunks(&mut fleet, &key);
    fleet.submit_events(0, &key, 2..3);
    fleet.run_for(100);
    assert!((0..3).all(|event_id| is_event_stored(&fleet, &key, event_id)));
}

#[test]
fn a_vessel_that_loses_every_disk_serves_its_full_score_or_none() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(LARGE_RULE, "target");
    let get_score =
        |fleet: &mut Fleet| Some(fleet.get_mesh(1).get_score(&key, START_MS + 9)?.score);
    fleet.submit_events(1, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    assert_eq!(get_score(&mut fleet), Some(2.0));
    fleet.stop_host(1);
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.restart_host(1);
    fleet.run_for(REPAIR_MS);
    assert!(
        get_score(&mut fleet).is_none_or(|score| score == 2.0),
        "the score omits evidence that the mirrors hold"
    );
}
