//! One node acknowledges all events of a key, and another a copy of the first. A decider that has
//! yet to receive the original must not take the copy for a second source.

use std::cell::RefCell;
use std::rc::Rc;

use hmesh_correlate::Value;

use super::slow_backlog::*;
use super::*;
use crate::CHUNK_ENTRIES;
use crate::placement::compute_role_key;

/// The event that the second node acknowledges, and whether that makes an episode.
const CASES: [(u32, bool); 2] = [(0, false), (3, true)];

/// The ring notices a cut within this time, and leaves a witness of one host to its site for longer.
const STALE_REPORT_MS: i64 = 20_000;

/// Puts the origin's first event in an earlier chunk than its others.
fn submit_evidence(
    fleet: &mut Fleet,
    key: &Key,
    [origin, other]: [HostIndex; 2],
    other_event: u32,
) {
    fleet.submit_events(origin, key, 0..1);
    fleet.submit_events(
        origin,
        &build_key(LARGE_RULE, "filler"),
        0..CHUNK_ENTRIES as u32,
    );
    fleet.submit_events(origin, key, 1..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(other, key, other_event..other_event + 1);
}

#[test]
fn a_ring_owner_waits_for_the_older_part_of_a_backlog() {
    for (other_event, is_episode) in CASES {
        let (mirror, gateway) = (0, 1);
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.network.isolated = (1..4).collect();
        fleet.run_for(REPAIR_MS);
        submit_evidence(&mut fleet, &key, [2, 3], other_event);

        let origin = fleet.get_identity(2).node;
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let captured = delayed.clone();
        fleet.add_filter(gateway, move |recipient, payload| match payload {
            _ if recipient != mirror => true,
            Payload::Pieces(_, pieces) => {
                pieces.retain(|piece| piece.chunk.log.stream.is_evidence());
                let is_first =
                    |piece: &mut Piece| (piece.chunk.log.origin, piece.chunk.index) == (origin, 0);
                captured
                    .borrow_mut()
                    .extend(pieces.extract_if(.., is_first));
                true
            }
            Payload::Message(message) => message.get_priority() != Some(Priority::Backlog),
            _ => true,
        });
        fleet.network.isolated.clear();
        fleet.run_until(REPAIR_MS, |_| !delayed.borrow().is_empty());
        fleet.run_for(TIMELY_MS);
        fleet.inject_payload(
            gateway,
            mirror,
            Payload::Pieces(Priority::Backlog, delayed.take()),
        );
        // The backlog never ends, so the owner waits its full 30 s.
        fleet.run_for(30_000);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

#[test]
fn a_mirror_takes_a_chunk_after_a_gap_for_the_start_of_a_backlog() {
    for (other_event, is_episode) in CASES {
        let (mirror, gateway) = (0, 1);
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.run_for(REPAIR_MS);
        let origin = fleet.get_credentials(2);
        let log = build_log_id(&origin, Stream::Evidence, 1);
        let mut contributions = build_contributions(&key, 0..1);
        let filler = build_key(LARGE_RULE, "filler");
        contributions.extend(build_contributions(&filler, 1..CHUNK_ENTRIES as u32));
        let first = sign_piece(&origin, log, encode_contributions(&contributions));
        let entries = encode_contributions(&build_contributions(&key, 1..3));
        let second = sign_chunk(&origin, crate::log::ChunkId { log, index: 1 }, entries);
        let copy = sign_events(
            &fleet.get_credentials(3),
            &key,
            other_event..other_event + 1,
        );
        for piece in [copy, second, first] {
            fleet.inject_piece(gateway, mirror, &piece);
            fleet.run_for(2000);
        }
        fleet.run_for(TIMELY_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

#[test]
fn a_healed_minority_waits_for_originals_that_no_gap_reveals() {
    for (origin_event_count, is_episode) in [(3, false), (2, true)] {
        let mut fleet = Fleet::start(&[("port", 7)]);
        // The minority has the tree's root, so two of its nodes get the backlog only by relay.
        let mut hosts = Vec::from_iter(0..7);
        hosts.sort_by_key(|host| compute_role_key(fleet.get_identity(*host).node));
        let (minority, majority) = hosts.split_at(3);
        let keys: Vec<_> = (minority.iter())
            .map(|host| fleet.find_key_decided_by(*host, SMALL_RULE))
            .collect();
        fleet.network.isolated = minority.iter().copied().collect();
        fleet.run_for(REPAIR_MS);
        for key in &keys {
            fleet.submit_events(majority[0], key, 0..origin_event_count);
        }
        fleet.submit_events(
            majority[0],
            &build_key(LARGE_RULE, "filler"),
            0..CHUNK_ENTRIES as u32,
        );
        fleet.run_for(TIMELY_MS);
        for key in &keys {
            fleet.submit_events(majority[1], key, 0..2);
            fleet.submit_events(majority[2], key, 2..3);
        }
        fleet.run_for(TIMELY_MS);
        fleet.network.isolated.clear();
        run_with_slow_backlog(&mut fleet, 7, 30_000);
        for key in &keys {
            assert_eq!(fleet.has_verified_alert(fleet.console, key), is_episode);
        }
    }
}

/// Cuts `origin` off, and restarts it after it has acknowledged event 0 of each of `keys` and
/// `filler_count` later events. Ends with the heal.
fn restart_origin_during_cut(
    fleet: &mut Fleet,
    origin: HostIndex,
    keys: &[Key],
    filler_count: u32,
) {
    fleet.network.isolated = [origin].into();
    fleet.run_for(REPAIR_MS);
    for key in keys {
        fleet.submit_events(origin, key, 0..1);
    }
    submit_fillers(fleet, origin, filler_count);
    fleet.restart_host(origin);
    // Chunks that have left the cache travel on the backlog channel.
    fleet.run_for(5 * REPAIR_MS);
    fleet.network.isolated.clear();
}

/// The restarted origin completes the evidence `event_delay_ms` after its backlog of `chunk_count`
/// chunks begins. Its original is in the chunk that arrives last.
fn check_original_in_earlier_epoch(chunk_count: u32, event_delay_ms: i64) {
    const SITE_SIZE: usize = 4;
    for (other_event, is_episode) in CASES {
        // The tree's root sends its backlog to each decider; that of a leaf is relayed.
        for origin in [0, 3] {
            let mut fleet = Fleet::start(&[("port", SITE_SIZE)]);
            let keys = [0, 1, 2].map(|host| fleet.find_key_decided_by(host, SMALL_RULE));
            for key in &keys {
                fleet.submit_events(1, key, other_event..other_event + 1);
            }
            restart_origin_during_cut(
                &mut fleet,
                origin,
                &keys,
                chunk_count * CHUNK_ENTRIES as u32,
            );
            let backlog = ThrottledBacklog::install(&mut fleet, origin, 1);
            backlog.wait_for_start(&mut fleet);
            backlog.run_for(&mut fleet, event_delay_ms);
            let event_id = fleet.now.monotonic_ms as u32;
            for key in &keys {
                fleet.submit_events(origin, key, event_id - 2..event_id);
            }
            backlog.run_for(
                &mut fleet,
                if is_episode {
                    TIMELY_MS + 30_000
                } else {
                    REPAIR_MS
                },
            );
            for key in &keys {
                assert_eq!(
                    fleet.has_verified_alert(fleet.console, key),
                    is_episode,
                    "origin {origin}"
                );
            }
        }
    }
}

#[test]
fn a_decider_waits_for_an_earlier_epoch_of_which_it_has_received_nothing() {
    check_original_in_earlier_epoch(0, 0);
}

#[test]
fn a_decider_waits_for_an_earlier_epoch_throughout_a_long_backlog() {
    check_original_in_earlier_epoch(80, 16_000);
}

#[test]
fn a_decider_waits_for_an_original_as_long_as_the_backlog_advances() {
    for (origin_event_count, is_episode) in [(3, false), (2, true)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let (origin, key) = (3, fleet.find_key_decided_by(0, SMALL_RULE));
        fleet.network.isolated = [origin].into();
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(origin, &key, 0..origin_event_count);
        // The originals arrive last, after 25 s, and no log of another source shows a gap.
        submit_fillers(&mut fleet, origin, 50 * 24 * CHUNK_ENTRIES as u32);
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
        let backlog = ThrottledBacklog::install(&mut fleet, origin, 24);
        backlog.wait_for_start(&mut fleet);
        fleet.submit_events(1, &key, 0..2);
        fleet.submit_events(2, &key, 2..3);
        backlog.run_for(&mut fleet, REPAIR_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

pub(super) const ONE_HOST: Option<&str> = Some("crane-7");

pub(super) fn submit_host_events(
    fleet: &mut Fleet,
    node: HostIndex,
    host: Option<&str>,
    event_ids: std::ops::Range<u32>,
) {
    let host = host.map(|name| Value::new(&hmesh_event::canonicalize_value("", name)));
    let contributions = build_contributions(&build_key(SMALL_RULE, "target"), event_ids);
    let mut observations = Vec::from_iter(contributions.iter().map(build_observation));
    for observation in &mut observations {
        observation.host = host.clone();
    }
    fleet.submit_observations(node, &observations);
}

/// Sends the last event to `other`, and its copy, if there is one, later to the node with the rest.
fn has_timely_alert_after_race(host: Option<&str>, other: HostIndex, has_copy: bool) -> bool {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
    submit_host_events(&mut fleet, 0, host, 0..2);
    fleet.run_for(TIMELY_MS);
    submit_host_events(&mut fleet, other, host, 2..3);
    fleet.run_for(400);
    submit_host_events(&mut fleet, 0, host, 2..2 + u32::from(has_copy));
    fleet.run_for(if has_copy { REPAIR_MS } else { TIMELY_MS - 400 });
    fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target"))
}

#[test]
fn a_healed_node_waits_for_the_flood_log_that_shows_the_originals() {
    let (origin, other, healed) = (0, 1, 2);
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.network.isolated = [healed].into();
    fleet.run_for(REPAIR_MS);
    submit_host_events(&mut fleet, origin, ONE_HOST, 0..200);
    fleet.run_for(TIMELY_MS);
    submit_host_events(&mut fleet, other, ONE_HOST, 100..103);
    fleet.expect_no_alert(&key, REPAIR_MS);
    let delayed = Rc::new(RefCell::new(Vec::new()));
    for sender in [origin, other] {
        let captured = delayed.clone();
        fleet.add_filter(sender, move |recipient, payload| {
            if let Payload::Pieces(priority, pieces) = payload
                && recipient == healed
            {
                let floods = pieces.extract_if(.., |piece| piece.chunk.log.stream == Stream::Flood);
                let delayed = floods.map(|piece| (sender, Payload::Pieces(*priority, vec![piece])));
                captured.borrow_mut().extend(delayed);
            }
            true
        });
    }
    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |_| !delayed.borrow().is_empty());
    fleet.expect_no_alert(&key, 2 * TIMELY_MS);
    (fleet.hosts.iter_mut()).for_each(|host| host.filters.clear());
    for (sender, payload) in delayed.take() {
        send_if_connected(&mut fleet, sender, healed, &payload);
    }
    fleet.expect_no_alert(&key, REPAIR_MS);
    assert!(!fleet.get_mesh(healed).replicator.lacks_announced_evidence());
}

#[test]
fn the_collector_that_missed_events_of_one_host_may_get_the_last_one_first() {
    for other in [1, 2] {
        assert!(!has_timely_alert_after_race(ONE_HOST, other, true));
        assert!(has_timely_alert_after_race(ONE_HOST, other, false));
    }
}

#[test]
fn a_collector_in_another_site_that_has_every_event_is_the_only_source() {
    let has_alert = |full_node| {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        submit_host_events(&mut fleet, full_node, ONE_HOST, 0..3);
        fleet.run_for(REPAIR_MS);
        submit_host_events(&mut fleet, 0, ONE_HOST, 0..2);
        submit_host_events(&mut fleet, 1, ONE_HOST, 2..3);
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target"))
    };
    assert!(!has_alert(2));
    assert!(!has_alert(3), "a site ignores another site's copies");
}

/// Uploads all of a vessel's evidence except the chunk with the origin's first event, and then cuts
/// the link again.
fn has_alert_after_partial_upload(host: Option<&str>, other_event: u32) -> bool {
    let (gateway, origin, other) = (1, 2, 3);
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let node = fleet.get_identity(origin).node;
    fleet.network.isolated = (1..4).collect();
    fleet.run_for(REPAIR_MS);
    submit_host_events(&mut fleet, origin, host, 0..1);
    submit_fillers(&mut fleet, origin, CHUNK_ENTRIES as u32);
    submit_host_events(&mut fleet, origin, host, 1..3);
    fleet.run_for(TIMELY_MS);
    submit_host_events(&mut fleet, other, host, other_event..other_event + 1);
    fleet.add_filter(gateway, move |recipient, payload| {
        if let (0, Payload::Pieces(_, pieces)) = (recipient, payload) {
            pieces.retain(|Piece { chunk, .. }| {
                (chunk.log.origin, chunk.log.stream, chunk.index) != (node, Stream::Evidence, 0)
            });
        }
        true
    });
    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.get_mesh(0).context.counters.merged_contributions > 0
    });
    fleet.run_for(3000);
    fleet.network.isolated = (1..4).collect();
    fleet.run_for(2 * REPAIR_MS);
    fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target"))
}

#[test]
fn an_upload_that_lacks_the_originals_of_one_host_raises_no_alert_ashore() {
    for (other_event, is_episode) in CASES {
        assert_eq!(
            has_alert_after_partial_upload(ONE_HOST, other_event),
            is_episode
        );
    }
}

#[test]
fn an_upload_that_lacks_originals_without_a_host_raises_no_alert_ashore() {
    let has_alert = has_alert_after_partial_upload(None, 0);
    assert!(!has_alert, "an uploaded copy is a second source");
}

/// A vessel uploads all of its evidence except the origin's first chunk, which stays queued on the
/// link. Meanwhile its reports show no backlog.
#[test]
fn a_report_of_no_backlog_makes_no_copy_a_second_source_while_the_backlog_arrives() {
    for (other_event, is_episode) in CASES {
        let (mirror, gateway, origin, other) = (0, 1, 2, 3);
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
        let node = fleet.get_identity(origin).node;
        fleet.network.isolated = (1..4).collect();
        fleet.run_for(REPAIR_MS);
        submit_host_events(&mut fleet, origin, ONE_HOST, 0..1);
        submit_fillers(&mut fleet, origin, 20 * CHUNK_ENTRIES as u32);
        submit_host_events(&mut fleet, origin, ONE_HOST, 1..3);
        fleet.run_for(TIMELY_MS);
        submit_host_events(&mut fleet, other, ONE_HOST, other_event..other_event + 1);

        let queued = Rc::new(RefCell::new(Vec::new()));
        let captured = queued.clone();
        fleet.add_filter(gateway, move |recipient, payload| match payload {
            _ if recipient != mirror => true,
            Payload::Pieces(_, pieces) => {
                let is_queued = |Piece { chunk, .. }: &mut Piece| {
                    (chunk.log.origin, chunk.log.stream) == (node, Stream::Evidence)
                        && chunk.index < 15
                };
                (captured.borrow_mut()).extend(pieces.extract_if(.., is_queued));
                true
            }
            Payload::Message(message) => message.get_priority() != Some(Priority::Backlog),
            _ => true,
        });
        fleet.network.isolated.clear();
        fleet.run_until(REPAIR_MS, |_| queued.borrow().len() >= 15);
        let mut pieces = queued.take();
        pieces.sort_by_key(|piece| std::cmp::Reverse(piece.chunk.index));
        pieces.dedup_by_key(|piece| piece.chunk.index);
        for piece in pieces {
            fleet.inject_payload(
                gateway,
                mirror,
                Payload::Pieces(Priority::Backlog, vec![piece]),
            );
            fleet.run_for(4000);
        }
        let key = build_key(SMALL_RULE, "target");
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), is_episode);
    }
}

#[test]
fn the_ring_decides_an_episode_of_one_host_whose_vessel_has_lost_its_disks() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
    submit_host_events(&mut fleet, 1, ONE_HOST, 0..2);
    fleet.run_for(REPAIR_MS);
    (1..3).for_each(|host| fleet.stop_host(host));
    for host in 1..3 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    submit_host_events(&mut fleet, 2, ONE_HOST, 2..3);
    fleet.expect_alert(&build_key(SMALL_RULE, "target"), 15_000);
}

/// Returns a fleet whose site `name`, of hosts 2 and 3, was cut off after it had sent an episode of one
/// host and before it had sent a verdict.
fn cut_off_witness_of_one_host(name: &str) -> Fleet {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), (name, 2)]);
    fleet.run_for(REPAIR_MS);
    (2..4).for_each(|host| fleet.suppress_own_verdicts(host));
    submit_host_events(&mut fleet, 2, ONE_HOST, 0..2);
    submit_host_events(&mut fleet, 3, ONE_HOST, 2..3);
    fleet.run_for(3000);
    fleet.network.isolated = (2..4).collect();
    fleet.run_for(STALE_REPORT_MS);
    assert!(!fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target")));
    fleet
}

#[test]
fn an_unreachable_sites_witness_of_one_host_hides_no_later_witness() {
    for name in ["vessel", "port-c"] {
        // One event suffices together with those of the unreachable site.
        for hosts in [&[Some("web-1"), Some("web-2"), Some("web-2")][..], &[None]] {
            let mut fleet = cut_off_witness_of_one_host(name);
            for (host, event_id) in hosts.iter().zip(3..) {
                submit_host_events(
                    &mut fleet,
                    event_id as usize % 2,
                    *host,
                    event_id..event_id + 1,
                );
            }
            fleet.run_for(TIMELY_MS);
            assert!(fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target")));
        }
    }
}

#[test]
fn a_later_witness_is_found_behind_more_facts_than_one_slice_reads() {
    const FACT_COUNT: u32 = 70_000;
    let mut fleet = cut_off_witness_of_one_host("port-c");
    let key = build_key(SMALL_RULE, "target");
    for owner in 0..2 {
        fleet.apply_input(owner, |mesh, _| {
            let engine = mesh.ring.get_engine().unwrap();
            let first = engine.load_facts(&key, START_MS..START_MS + 1, 1).remove(0);
            // They stand for a flood of that host which its origin cannot thin.
            engine.insert_facts(&Vec::from_iter((10..FACT_COUNT).map(|index| {
                let mut fact = first.clone();
                fact.contribution.time_ms += i64::from(index);
                (fact.contribution.fingerprint, fact.source.sequence) = (index, index.into());
                fact
            })));
        });
    }
    // These have one time, so that the witness needs no fact without a proof.
    let contributions = build_contributions(&key, FACT_COUNT..FACT_COUNT + 4);
    let mut observations = Vec::from_iter(contributions.iter().map(build_observation));
    for (observation, host) in observations.iter_mut().zip(["a", "b", "c", "d"]) {
        observation.host = Some(Value::new(&hmesh_event::canonicalize_value("", host)));
        observation.time_ms = contributions[0].time_ms;
    }
    fleet.submit_observations(0, &observations[..3]);
    fleet.submit_observations(1, &observations[3..]);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn the_ring_decides_a_deferred_witness_of_one_host_when_its_vessel_returns() {
    let mut fleet = cut_off_witness_of_one_host("vessel");
    for host in 2..4 {
        fleet.stop_host(host);
        fleet.hosts[host].storage = MemoryStorage::default();
    }
    (2..4).for_each(|host| fleet.restart_host(host));
    fleet.network.isolated.clear();
    fleet.expect_alert(&build_key(SMALL_RULE, "target"), 30_000);
}

#[test]
fn a_witness_of_one_host_on_a_cut_off_vessel_hides_no_episode_of_two_ports() {
    let has_alert = |vessel_event_count| {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("vessel", 2)]);
        let key = build_key(SMALL_RULE, "target");
        let submit_event = |fleet: &mut Fleet, node, host: &str, event_id: u32| {
            let mut observation = build_observation(&build_contributions(&key, [event_id])[0]);
            let host = hmesh_event::canonicalize_value("", host);
            observation.host = Some(hmesh_correlate::Value::new(&host));
            fleet.submit_observations(node, &[observation]);
        };
        for event_id in 0..vessel_event_count {
            submit_event(&mut fleet, 2 + event_id as usize % 2, "crane-7", event_id);
        }
        // The link fails after the evidence has left, and before the verdict has.
        fleet.run_for(700);
        fleet.network.isolated = [2, 3].into();
        fleet.run_for(TIMELY_MS);
        for event_id in 10..13 {
            let node = event_id as usize % 2;
            submit_event(&mut fleet, node, ["quay-1", "quay-2"][node], event_id);
        }
        fleet.run_for(REPAIR_MS);
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_alert(0));
    assert!(
        has_alert(3),
        "a cut-off vessel's witness hides the episode of two ports"
    );
}

#[test]
fn the_ring_decides_the_episodes_of_a_vessel_that_lost_its_disks_during_a_cut() {
    let has_all_alerts = |hosts: [&str; 2]| {
        let ports =
            ["port-a", "port-b", "port-c", "port-d", "port-e", "port-f"].map(|name| (name, 1));
        let mut fleet = Fleet::start(&[&ports[..], &[("vessel", 2)]].concat());
        let keys = Vec::from_iter((0..16).map(|index| build_key(SMALL_RULE, &index.to_string())));
        let submit_events = |fleet: &mut Fleet, node, host, event_ids: std::ops::Range<u32>| {
            let contributions = keys
                .iter()
                .flat_map(|key| build_contributions(key, event_ids.clone()));
            let host = hmesh_correlate::Value::new(&hmesh_event::canonicalize_value("", host));
            let mut observations =
                Vec::from_iter(contributions.map(|item| build_observation(&item)));
            for observation in &mut observations {
                observation.host = Some(host.clone());
            }
            fleet.submit_observations(node, &observations);
        };
        submit_events(&mut fleet, 6, hosts[0], 0..2);
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated = [6, 7].into();
        (6..8).for_each(|host| fleet.stop_host(host));
        for host in 6..8 {
            fleet.hosts[host].storage = MemoryStorage::default();
            fleet.restart_host(host);
        }
        fleet.run_for(REPAIR_MS);
        submit_events(&mut fleet, 7, hosts[1], 2..3);
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
        fleet.run_for(2 * REPAIR_MS);
        (keys.iter()).all(|key| fleet.has_verified_alert(fleet.console, key))
    };
    assert!(has_all_alerts(["crane-7", "crane-8"]));
    assert!(
        has_all_alerts(["crane-7", "crane-7"]),
        "the ring drops an emptied vessel's episodes of one host"
    );
}

/// A site sends `burst_size` events of one host and one time, and is cut off before its verdict has
/// left. Then a port acknowledges one event without a host, dated `offset_ms` after them.
fn has_alert_after_burst(name: &str, burst_size: u32, offset_ms: i64) -> bool {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), (name, 2)]);
    let key = build_key(SMALL_RULE, "target");
    let submit_events =
        |fleet: &mut Fleet, node, host: Option<&str>, time_ms, event_ids: std::ops::Range<u32>| {
            let host = host.map(|name| Value::new(&hmesh_event::canonicalize_value("", name)));
            let contributions = build_contributions(&key, event_ids);
            let mut observations = Vec::from_iter(contributions.iter().map(build_observation));
            for observation in &mut observations {
                (observation.host, observation.time_ms) = (host.clone(), time_ms);
            }
            fleet.submit_observations(node, &observations);
        };
    fleet.run_for(REPAIR_MS);
    (2..4).for_each(|host| fleet.suppress_own_verdicts(host));
    submit_events(&mut fleet, 2, ONE_HOST, START_MS, 1..burst_size);
    submit_events(&mut fleet, 3, ONE_HOST, START_MS, 100..101);
    fleet.run_for(3000);
    fleet.network.isolated = (2..4).collect();
    fleet.run_for(STALE_REPORT_MS);
    assert!(!fleet.has_verified_alert(fleet.console, &key));
    submit_events(&mut fleet, 0, None, START_MS + offset_ms, 0..1);
    fleet.run_for(TIMELY_MS);
    fleet.has_verified_alert(fleet.console, &key)
}

#[test]
fn an_unreachable_sites_witness_of_one_host_hides_no_simultaneous_or_earlier_event() {
    for name in ["vessel", "port-c"] {
        // A witness lists all of the smaller burst, and only a part of the larger one.
        for burst_size in [3, 60] {
            for offset_ms in [1000, 0, -1000] {
                assert!(
                    has_alert_after_burst(name, burst_size, offset_ms),
                    "site {name}, burst_size {burst_size}, offset_ms {offset_ms}"
                );
            }
        }
    }
}

#[test]
fn an_episode_of_one_host_alerts_although_its_site_never_returns() {
    let mut fleet = cut_off_witness_of_one_host("vessel");
    fleet.run_for(10_000);
    let has_alert = fleet.has_verified_alert(fleet.console, &build_key(SMALL_RULE, "target"));
    assert!(has_alert, "the alert waits for its site");
}
