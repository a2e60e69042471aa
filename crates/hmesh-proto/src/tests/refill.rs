//! A vessel that loses all its disks.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use super::partial_views::{ONE_HOST, submit_host_events};
use super::retention::{build_old_contributions, count_stored_entries};
use super::*;
use crate::log::Position;
use crate::wire::{Purpose, SyncMessage};

const PORT: HostIndex = 0;
const VESSEL: Range<HostIndex> = 1..4;

fn start_fleet() -> Fleet {
    Fleet::start(&[("port", 1), ("vessel", VESSEL.len())])
}

fn wipe_hosts(fleet: &mut Fleet, hosts: Range<HostIndex>) {
    VESSEL.for_each(|host| fleet.stop_host(host));
    for host in hosts {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.hosts[host].outcomes.clear();
        fleet.restart_host(host);
    }
}

/// Returns a counter of the evidence entries that the port sends to the vessel from now on.
fn count_refilled_entries(fleet: &mut Fleet) -> Rc<Cell<u64>> {
    let entry_count = Rc::new(Cell::new(0));
    let counter = entry_count.clone();
    fleet.add_filter(PORT, move |recipient, payload| {
        if let Payload::Pieces(_, pieces) = payload
            && VESSEL.contains(&recipient)
        {
            for piece in (pieces.iter()).filter(|piece| piece.chunk.log.stream.is_evidence()) {
                counter.set(counter.get() + piece.entries.count());
            }
        }
        true
    });
    entry_count
}

#[test]
fn evidence_survives_its_vessel_after_five_seconds_of_contact_with_the_shore() {
    let mut fleet = start_fleet();
    let key = build_key(LARGE_RULE, "target");
    // The last entries of a key that is far from its threshold are not urgent, and end no chunk.
    fleet.submit_events(2, &key, 0..20);
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(2, &key, 20..40);
    fleet.run_for(TIMELY_MS);
    wipe_hosts(&mut fleet, 0..0);
    fleet.submit_events(PORT, &key, 40..480);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn an_emptied_vessel_regains_its_alerts_and_detects_without_the_shore() {
    let mut fleet = start_fleet();
    let [decided, open] = ["decided", "open"].map(|name| build_key(SMALL_RULE, name));
    fleet.submit_events(2, &open, 0..2);
    fleet.submit_events(2, &decided, 0..2);
    fleet.submit_events(3, &decided, 2..3);
    fleet.run_for(REPAIR_MS);
    let entry_count = count_refilled_entries(&mut fleet);
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    assert_eq!(entry_count.get(), 5);
    fleet.network.isolated = VESSEL.collect();
    fleet.submit_events(3, &open, 2..3);
    fleet.run_for(TIMELY_MS);
    for host in VESSEL {
        assert!(fleet.has_verified_alert(host, &decided));
        assert!(fleet.has_verified_alert(host, &open));
        let score = fleet.get_mesh(host).get_score(&open, START_MS + 9);
        assert_eq!(score.unwrap().score, 3.0);
    }
}

#[test]
fn no_node_of_a_vessel_serves_a_partial_score_during_a_refill() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(2, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(PORT, |_, payload| !matches!(payload, Payload::Pieces(..)));
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_until(REPAIR_MS, |fleet| {
        VESSEL
            .into_iter()
            .all(|host| fleet.get_mesh(host).replicator.lacks_announced_evidence())
    });
    for host in VESSEL {
        assert!(fleet.get_mesh(host).get_score(&key, START_MS + 9).is_none());
    }
}

#[test]
fn a_refill_carries_nothing_that_the_vessel_holds_or_has_expired() {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", VESSEL.len())]);
    VESSEL.for_each(|host| fleet.hosts[host].config.retention_days = 3.0);
    fleet.start_hosts();
    fleet.submit_contributions(2, build_old_contributions(0));
    fleet.run_for(REPAIR_MS);
    let entry_count = count_refilled_entries(&mut fleet);
    wipe_hosts(&mut fleet, 1..2);
    (2..4).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_stored_entries(&fleet, 1, Stream::Evidence), 128);
    restart_fleet_after(&mut fleet, 7 * DAY_MS);
    restart_fleet_after(&mut fleet, 0);
    assert_eq!(count_stored_entries(&fleet, 1, Stream::Evidence), 0);
    assert_eq!(count_stored_entries(&fleet, PORT, Stream::Evidence), 128);
    assert_eq!(entry_count.get(), 0);
}

#[test]
fn a_refill_adds_no_entry_that_its_origin_has_not_signed() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(2, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    let forged = encode_contributions(&build_contributions(&key, 2..9));
    fleet.add_filter(PORT, move |_, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            (pieces.iter_mut())
                .filter(|piece| piece.chunk.log.stream.is_evidence())
                .for_each(|piece| piece.entries.append(&forged));
        }
        true
    });
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    let score = fleet.get_mesh(1).get_score(&key, START_MS + 9);
    assert_eq!(score.unwrap().score, 2.0);
}

#[test]
fn a_mirror_that_skips_the_request_for_a_refill_blocks_nothing() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(2, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(VESSEL.start, |_, payload| {
        if let Payload::Message(message @ Message::Sync(_, SyncMessage::RequestRefill { .. })) =
            payload
        {
            *message = Message::Unknown(message.get_priority());
        }
        true
    });
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_drops(PORT, "message_unknown"), 1);
    assert!(fleet.get_mesh(1).get_score(&key, START_MS + 9).is_some());
    fleet.submit_events(3, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn an_emptied_vessel_lists_the_alert_of_its_own_evidence() {
    let is_listed_on_board = |second_source| {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(1, &key, 0..2);
        fleet.run_for(REPAIR_MS);
        (1..3).for_each(|host| fleet.stop_host(host));
        for host in 1..3 {
            fleet.hosts[host].storage = MemoryStorage::default();
            fleet.restart_host(host);
        }
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(second_source, &key, 2..3);
        fleet.expect_alert(&key, REPAIR_MS);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(1, &key)
    };
    assert!(is_listed_on_board(0));
    assert!(is_listed_on_board(2), "the vessel lacks the alert");
}

/// Submits `events` of `key` in one chunk of `host`'s log, which ends with them.
fn submit_in_own_chunk(fleet: &mut Fleet, host: HostIndex, key: &Key, events: Range<u32>) {
    let filler_count = crate::CHUNK_ENTRIES as u32 - events.len() as u32;
    fleet.submit_events(host, &build_key(LARGE_RULE, "filler"), 0..filler_count);
    fleet.submit_events(host, key, events);
}

/// Empties the vessel, and withholds the first chunk of host 2 from its refill while the result is set.
fn start_incomplete_refill(fleet: &mut Fleet) -> Rc<Cell<bool>> {
    fleet.run_for(REPAIR_MS);
    let origin = fleet.get_identity(2).node;
    let is_withheld = Rc::new(Cell::new(true));
    let is_filtering = is_withheld.clone();
    fleet.add_filter(PORT, move |recipient, payload| {
        if let Payload::Pieces(_, pieces) = payload
            && VESSEL.contains(&recipient)
            && is_filtering.get()
        {
            pieces.retain(|piece| (piece.chunk.log.origin, piece.chunk.index) != (origin, 0));
        }
        true
    });
    wipe_hosts(fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    is_withheld
}

#[test]
fn an_interrupted_refill_makes_no_copy_a_second_source() {
    let mut fleet = start_fleet();
    let [copied, open] = ["copied", "open"].map(|name| build_key(SMALL_RULE, name));
    submit_in_own_chunk(&mut fleet, 2, &copied, 0..1);
    fleet.submit_events(2, &copied, 1..3);
    fleet.submit_events(2, &open, 0..2);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(3, &copied, 0..1);
    let is_withheld = start_incomplete_refill(&mut fleet);
    fleet.network.isolated = VESSEL.collect();
    fleet.submit_events(3, &open, 2..3);
    fleet.run_for(60_000);
    assert!(!fleet.has_verified_alert(1, &copied));
    VESSEL.for_each(|host| fleet.restart_host(host));
    fleet.submit_events(3, &copied, 0..1);
    fleet.run_for(60_000);
    assert!(!fleet.has_verified_alert(1, &copied));
    is_withheld.set(false);
    fleet.network.isolated.clear();
    fleet.run_for(60_000);
    assert!(!fleet.has_verified_alert(fleet.console, &copied));
    assert!(fleet.has_verified_alert(1, &open));
}

/// Returns a fleet whose refill lacks only the flood log of host 2, which has the originals of the
/// copies at host 3. The flood log is withheld while the second result is set.
fn start_refill_without_flood_log(key: &Key) -> (Fleet, Rc<Cell<bool>>) {
    wipe_after_flood(start_fleet(), key)
}

fn wipe_after_flood(mut fleet: Fleet, key: &Key) -> (Fleet, Rc<Cell<bool>>) {
    submit_host_events(&mut fleet, 2, ONE_HOST, 0..200);
    fleet.run_for(REPAIR_MS);
    submit_host_events(&mut fleet, 3, ONE_HOST, 100..102);
    fleet.expect_no_alert(key, REPAIR_MS);
    assert!(count_stored_entries(&fleet, PORT, Stream::Flood) > 0);
    let is_withheld = Rc::new(Cell::new(true));
    let is_filtering = is_withheld.clone();
    fleet.add_filter(PORT, move |_, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            pieces.retain(|piece| piece.chunk.log.stream != Stream::Flood || !is_filtering.get());
        }
        true
    });
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    (fleet, is_withheld)
}

fn count_hosts_with_score(fleet: &mut Fleet, key: &Key) -> usize {
    VESSEL
        .filter(|host| fleet.get_mesh(*host).get_score(key, START_MS + 9).is_some())
        .count()
}

#[test]
fn a_refill_that_lacks_a_flood_log_makes_no_copy_a_second_source() {
    let key = build_key(SMALL_RULE, "target");
    let (mut fleet, is_withheld) = start_refill_without_flood_log(&key);
    fleet.expect_no_alert(&key, 0);
    assert_eq!(count_hosts_with_score(&mut fleet, &key), 0);
    is_withheld.set(false);
    VESSEL.for_each(|host| fleet.restart_host(host));
    fleet.expect_no_alert(&key, REPAIR_MS);
    assert_eq!(count_hosts_with_score(&mut fleet, &key), VESSEL.len());
}

#[test]
fn a_refill_that_lacks_an_unrelated_flood_log_decides_an_episode_on_board() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "unrelated");
    fleet.submit_events(2, &key, 0..2);
    let (mut fleet, _) = wipe_after_flood(fleet, &build_key(SMALL_RULE, "target"));
    fleet.network.isolated = VESSEL.collect();
    fleet.submit_events(3, &key, 2..3);
    fleet.run_for(2 * REPAIR_MS);
    assert!(
        fleet.has_verified_alert(3, &key),
        "an unrelated flood log delays the refilled episode"
    );
}

#[test]
fn a_refill_completes_if_its_missing_flood_log_is_revoked() {
    let key = build_key(SMALL_RULE, "target");
    let (mut fleet, _) = start_refill_without_flood_log(&key);
    assert_eq!(count_hosts_with_score(&mut fleet, &key), 0);
    fleet.stop_host(2);
    let command = super::revocation::build_revocation(fleet.get_identity(2), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    for host in [1, 3] {
        assert!(fleet.get_mesh(host).get_score(&key, START_MS + 9).is_some());
    }
}

#[test]
fn a_refill_completes_if_its_missing_flood_log_expires() {
    let (mut fleet, _) = start_refill_without_flood_log(&build_key(SMALL_RULE, "target"));
    let log = (fleet.get_mesh(PORT).context.logs.held.iter_logs())
        .find(|log| log.stream == Stream::Flood)
        .unwrap();
    let position = Position { log, sequence: 0 };
    assert_eq!(count_incomplete_hosts(&mut fleet, position), VESSEL.len());
    restart_fleet_after(&mut fleet, 30 * DAY_MS);
    assert_eq!(count_incomplete_hosts(&mut fleet, position), 0);
}

#[test]
fn a_vessel_decides_its_new_evidence_during_an_interrupted_refill() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    submit_in_own_chunk(&mut fleet, 2, &build_key(SMALL_RULE, "other"), 0..1);
    fleet.submit_events(2, &key, 0..2);
    start_incomplete_refill(&mut fleet);
    fleet.network.isolated = VESSEL.collect();
    fleet.run_for(60_000);
    fleet.submit_events(3, &key, 2..4);
    fleet.submit_events(2, &key, 4..5);
    fleet.run_for(TIMELY_MS);
    assert!(fleet.has_verified_alert(1, &key));
}

#[test]
fn a_refill_carries_the_current_evidence_of_a_log_that_ends_with_expired_events() {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", VESSEL.len())]);
    VESSEL.for_each(|host| fleet.hosts[host].config.retention_days = 3.0);
    fleet.start_hosts();
    fleet.hosts[PORT].storage.lock_content().has_mixed_segments = true;
    let key = build_key(SMALL_RULE, "target");
    submit_in_own_chunk(&mut fleet, 2, &key, 0..2);
    fleet.submit_contributions(2, build_old_contributions(2 * DAY_MS));
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 3 * DAY_MS / 2);
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    let entry_count = count_stored_entries(&fleet, 1, Stream::Evidence);
    assert_eq!(entry_count, crate::CHUNK_ENTRIES);
}

#[test]
fn a_mirror_refills_a_vessel_with_what_it_gets_from_another_mirror_later() {
    for current_port in 0..2 {
        let stale_port = 1 - current_port;
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("vessel", 1)]);
        let (vessel, key) = (2, build_key(SMALL_RULE, "target"));
        fleet.stop_host(stale_port);
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(vessel, &key, 0..2);
        fleet.run_for(REPAIR_MS);
        fleet.stop_host(current_port);
        fleet.stop_host(vessel);
        fleet.hosts[vessel].storage = MemoryStorage::default();
        fleet.restart_host(stale_port);
        fleet.restart_host(vessel);
        fleet.run_for(60_000);
        // The gateway keeps its mirror.
        fleet.add_filter(current_port, move |recipient, _| recipient != vessel);
        fleet.restart_host(current_port);
        fleet.run_for(60_000);
        let score = fleet.get_mesh(vessel).get_score(&key, START_MS + 9);
        assert_eq!(score.unwrap().score, 2.0);
    }
}

/// Whether a refilled vessel decides an episode by node, if the log with its first events also has
/// expired chunks, at its start or after a current one.
fn has_alert_after_refill_with_expired_chunks(is_log_start: bool) -> bool {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", VESSEL.len())]);
    (fleet.hosts.iter_mut()).for_each(|host| host.config.retention_days = 3.0);
    fleet.start_hosts();
    fleet.hosts[PORT].storage.lock_content().has_mixed_segments = true;
    let key = build_key(SMALL_RULE, "target");
    if !is_log_start {
        submit_in_own_chunk(&mut fleet, 2, &build_key(SMALL_RULE, "other"), 0..1);
    }
    fleet.submit_contributions(2, build_old_contributions(5 * DAY_MS / 2));
    submit_in_own_chunk(&mut fleet, 2, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    super::retention::corroborate_clocks(&mut fleet);
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = VESSEL.collect();
    fleet.submit_events(3, &key, 2..3);
    fleet.run_for(60_000);
    fleet.has_verified_alert(1, &key)
}

#[test]
fn a_refill_completes_without_the_expired_start_of_a_log() {
    let has_alert = has_alert_after_refill_with_expired_chunks(true);
    assert!(has_alert, "the refill never completes");
}

#[test]
fn a_refill_completes_without_the_expired_middle_of_a_log() {
    let has_alert = has_alert_after_refill_with_expired_chunks(false);
    assert!(has_alert, "the refill never completes");
}

#[test]
fn an_emptied_vessel_without_an_uplink_says_that_its_scores_may_be_incomplete() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    let get_score = |fleet: &mut Fleet| {
        fleet.run_for(REPAIR_MS);
        let reply = fleet.get_mesh(1).get_score(&key, START_MS + 9).unwrap();
        (reply.score, reply.complete)
    };
    fleet.submit_events(2, &key, 0..2);
    assert_eq!(get_score(&mut fleet), (2.0, true));
    fleet.network.isolated = VESSEL.collect();
    VESSEL.for_each(|host| fleet.restart_host(host));
    assert_eq!(get_score(&mut fleet), (2.0, true));
    wipe_hosts(&mut fleet, VESSEL);
    assert_eq!(get_score(&mut fleet), (0.0, false));
    fleet.network.isolated.clear();
    assert_eq!(get_score(&mut fleet), (2.0, true));
}

#[test]
fn new_events_without_a_host_alert_in_time_on_board_during_a_refill() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    fleet.submit_events(2, &build_key(SMALL_RULE, "earlier"), 0..2);
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(PORT, |_, payload| !matches!(payload, Payload::Pieces(..)));
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_until(REPAIR_MS, |fleet| {
        (VESSEL.into_iter()).all(|host| {
            let mesh = fleet.get_mesh(host);
            mesh.get_status().ready && mesh.replicator.lacks_announced_evidence()
        })
    });
    let first_id = (fleet.now.unix_ms - START_MS) as u32;
    fleet.submit_events(2, &key, first_id..first_id + 2);
    fleet.submit_events(3, &key, first_id + 2..first_id + 3);
    fleet.run_for(TIMELY_MS);
    let has_alert = fleet.has_verified_alert(2, &key);
    assert!(has_alert, "a refill delays an alert of new events");
}

/// Returns a fleet whose refill lacks a chunk that expires within two days, and a position that has arrived.
fn interrupt_refill_before_expiry(has_mixed_segments: bool) -> (Fleet, Position) {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", VESSEL.len())]);
    (fleet.hosts.iter_mut()).for_each(|host| host.config.retention_days = 3.0);
    fleet.start_hosts();
    fleet.hosts[PORT].storage.lock_content().has_mixed_segments = has_mixed_segments;
    fleet.submit_contributions(2, build_old_contributions(5 * DAY_MS / 2));
    submit_in_own_chunk(&mut fleet, 2, &build_key(SMALL_RULE, "target"), 0..2);
    let log = (fleet.get_mesh(2).context.logs.held.iter_logs())
        .find(|log| log.stream == Stream::Evidence);
    let position = Position {
        log: log.unwrap(),
        sequence: 128,
    };
    start_incomplete_refill(&mut fleet).set(false);
    assert_eq!(count_incomplete_hosts(&mut fleet, position), VESSEL.len());
    (fleet, position)
}

fn count_incomplete_hosts(fleet: &mut Fleet, position: Position) -> usize {
    VESSEL
        .filter(|host| (fleet.get_mesh(*host).replicator).is_in_incomplete_refill(position))
        .count()
}

#[test]
fn a_refill_completes_if_its_missing_part_expires_during_an_interruption() {
    let (mut fleet, position) = interrupt_refill_before_expiry(true);
    // Host 3 misses the end of the refill, and later names the expired chunk to restarted nodes.
    fleet.network.isolated = [3].into();
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.run_for(REPAIR_MS);
    (1..3).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_incomplete_hosts(&mut fleet, position), 0);
}

/// Returns whether a refill completes after its mirror has deleted the missing part.
fn is_refill_complete_after_deletion(is_mirror_restarted: bool) -> bool {
    let (mut fleet, position) = interrupt_refill_before_expiry(false);
    fleet.network.isolated = VESSEL.collect();
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    super::retention::corroborate_clocks(&mut fleet);
    assert!(count_stored_entries(&fleet, PORT, Stream::Evidence) < 128);
    if is_mirror_restarted {
        fleet.restart_host(PORT);
    }
    fleet.network.isolated.clear();
    fleet.run_for(2 * REPAIR_MS);
    count_incomplete_hosts(&mut fleet, position) == 0
}

#[test]
fn a_refill_completes_if_a_mirror_has_deleted_its_missing_part() {
    assert!(is_refill_complete_after_deletion(false));
}

#[test]
fn a_refill_completes_if_a_restarted_mirror_has_deleted_its_missing_part() {
    assert!(
        is_refill_complete_after_deletion(true),
        "the refill never completes"
    );
}

#[test]
fn a_refill_that_no_mirror_can_complete_delays_no_alert_and_ends_when_it_has_expired() {
    let (mut fleet, position) = interrupt_refill_before_expiry(false);
    fleet.network.isolated = VESSEL.collect();
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    fleet.hosts[PORT].storage = MemoryStorage::default();
    fleet.restart_host(PORT);
    fleet.network.isolated.clear();
    fleet.run_for(2 * REPAIR_MS);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(3, &key, 2..3);
    fleet.run_until(TIMELY_MS, |fleet| fleet.has_verified_alert(1, &key));
    let now_ms = fleet.now.unix_ms;
    assert!(
        VESSEL
            .into_iter()
            .all(|host| fleet.get_mesh(host).get_score(&key, now_ms).is_some())
    );
    restart_fleet_after(&mut fleet, 2 * DAY_MS);
    let host_count = count_incomplete_hosts(&mut fleet, position);
    assert_eq!(host_count, 0, "the refill never completes");
}

#[test]
fn no_node_serves_a_partial_score_during_an_interrupted_refill() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    submit_in_own_chunk(&mut fleet, 2, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    let is_withheld = start_incomplete_refill(&mut fleet);
    fleet.network.isolated = VESSEL.collect();
    let list_scores = |fleet: &mut Fleet, at_ms| {
        Vec::from_iter(VESSEL.map(|host| Some(fleet.get_mesh(host).get_score(&key, at_ms)?.score)))
    };
    fleet.run_for(REPAIR_MS);
    assert_eq!(list_scores(&mut fleet, START_MS + 9), [None; 3]);
    restart_fleet_after(&mut fleet, 3 * DAY_MS);
    assert_eq!(list_scores(&mut fleet, START_MS + 9), [None; 3]);
    let now_ms = fleet.now.unix_ms;
    assert_eq!(list_scores(&mut fleet, now_ms), [Some(0.0); 3]);
    is_withheld.set(false);
    fleet.network.isolated.clear();
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(list_scores(&mut fleet, START_MS + 9), [Some(3.0); 3]);
}

#[test]
fn archives_serve_scores_after_a_refill_of_evidence_that_leaves_do_not_keep() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 7)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_contributions(2, build_old_contributions(5 * DAY_MS));
    submit_in_own_chunk(&mut fleet, 2, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = (1..8).collect();
    (1..8).for_each(|host| fleet.stop_host(host));
    wipe_hosts(&mut fleet, 1..8);
    fleet.run_for(4 * REPAIR_MS);
    assert!((1..8).any(|host| fleet.get_mesh(host).context.is_leaf()));
    fleet.network.isolated.clear();
    fleet.run_for(2 * REPAIR_MS);
    let scores = (1..8).filter_map(|host| fleet.get_mesh(host).get_score(&key, START_MS + 9));
    assert_eq!(Vec::from_iter(scores.map(|reply| reply.score)), [2.0; 5]);
    for host in 1..8 {
        let now_ms = fleet.now.unix_ms;
        let score = super::archives::fetch_score(&mut fleet, host, &key, now_ms);
        assert_eq!(score, Some(2.0), "host {host}");
    }
}

#[test]
fn events_that_are_sent_again_to_two_nodes_during_a_refill_raise_no_alert() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    // They are dated after the start of the refill, like new events.
    let mut contributions = build_contributions(&key, 0..3);
    (contributions.iter_mut()).for_each(|contribution| contribution.time_ms += HOUR_MS / 6);
    fleet.submit_contributions(2, contributions.clone());
    fleet.run_for(REPAIR_MS);
    fleet.add_filter(PORT, |_, payload| !matches!(payload, Payload::Pieces(..)));
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_until(REPAIR_MS, |fleet| {
        (VESSEL.into_iter()).all(|host| {
            let mesh = fleet.get_mesh(host);
            mesh.get_status().ready && mesh.replicator.lacks_announced_evidence()
        })
    });
    fleet.submit_contributions(3, contributions.split_off(2));
    fleet.submit_contributions(2, contributions);
    fleet.expect_no_alert(&key, TIMELY_MS);
}

#[test]
fn a_refill_from_a_mirror_with_a_shorter_retention_period_makes_no_copy_a_second_source() {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", VESSEL.len())]);
    fleet.hosts[PORT].config.retention_days = 3.0;
    fleet.start_hosts();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..3);
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 10 * DAY_MS);
    fleet.submit_events(2, &key, 0..2);
    fleet.submit_events(3, &key, 2..3);
    // These share a chunk with the copies.
    super::retention::corroborate_clocks(&mut fleet);
    fleet.expect_no_alert(&key, REPAIR_MS);
    wipe_hosts(&mut fleet, VESSEL);
    fleet.expect_no_alert(&key, 2 * REPAIR_MS);
    let score = fleet.get_mesh(1).get_score(&key, START_MS + 9);
    assert_eq!(score.unwrap().score, 3.0);
}

#[test]
fn entries_whose_head_was_lost_with_the_vessel_prove_no_alert() {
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
        !fleet.list_alerts(fleet.console, &key).is_empty()
    };
    assert!(has_alert(TIMELY_MS));
    assert!(!has_alert(2000));
}

#[test]
fn a_mirror_resends_the_refilled_chunks_whose_certificate_the_gateway_lacks() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    // The gateway also discards the certificate if its chunk is revoked and the older ones are retained.
    let mut is_removed = false;
    fleet.add_filter(0, move |_, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            for piece in pieces.iter_mut() {
                if piece.chunk.log.stream.is_evidence() && !is_removed {
                    is_removed = piece.certificate.take().is_some();
                }
            }
        }
        true
    });
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.restart_host(1);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.count_drops(1, crate::log::Refusal::MissingCertificate.get_reason()) > 0);
    let score = fleet.get_mesh(1).get_score(&key, START_MS + 10);
    assert_eq!(score.map(|score| score.score), Some(2.0));
}

/// After the loss of a packet, the mirror answers the datagram that repeats a `Subscribe`. The stream's copy can
/// then follow the request for a refill, which has another stream.
#[test]
fn a_refill_arrives_although_a_late_subscribe_restarts_the_mirror_s_subscription() {
    let (mut fleet, key) = (start_fleet(), build_key(LARGE_RULE, "target"));
    fleet.submit_events(2, &key, 0..20);
    fleet.run_for(REPAIR_MS);
    let (gateway, messages) = (VESSEL.start, Rc::new(RefCell::new(Vec::new())));
    let recorded = messages.clone();
    fleet.add_filter(gateway, move |_, payload| {
        let mut recorded = recorded.borrow_mut();
        match (recorded.len(), &*payload) {
            (0, Payload::Message(Message::Sync(_, SyncMessage::Subscribe { purpose, .. })))
                if *purpose == Purpose::Uplink =>
            {
                recorded.push(payload.clone())
            }
            (1, Payload::Message(Message::Sync(_, SyncMessage::RequestRefill { .. }))) => {
                recorded.insert(0, replace_by_unknown_message(payload))
            }
            _ => {}
        }
        true
    });
    wipe_hosts(&mut fleet, VESSEL);
    fleet.run_until(REPAIR_MS, |_| messages.borrow().len() == 2);
    let payloads = messages.borrow().clone();
    for payload in payloads {
        fleet.inject_payload(gateway, PORT, payload);
    }
    fleet.run_for(2 * TIMELY_MS);
    let score = fleet.get_mesh(gateway).get_score(&key, START_MS + 999);
    assert_eq!(
        score.map(|score| (score.score, score.complete)),
        Some((20.0, true))
    );
}
