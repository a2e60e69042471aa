//! A vessel's uplink across a cut.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;
use crate::encoding::encode;
use crate::log::Coverage;

const VESSEL: std::ops::Range<HostIndex> = 1..4;

fn start_fleet() -> Fleet {
    Fleet::start(&[("port", 1), ("vessel", 3)])
}

#[test]
fn every_vessel_node_reports_the_state_of_the_uplink() {
    let mut fleet = start_fleet();
    for is_connected in [true, false, true] {
        fleet.network.isolated = VESSEL.filter(|_| !is_connected).collect();
        fleet.run_for(25_000);
        for host in VESSEL {
            let report = &fleet.get_mesh(host).get_fleet()[0];
            assert_eq!((report.connected, report.members_alive), (is_connected, 3));
        }
    }
}

fn append_evidence(fleet: &mut Fleet, epochs: std::ops::Range<u64>, entry_count: u32) {
    let origin = fleet.hosts[VESSEL.start].credentials.clone();
    for epoch in epochs {
        let key = build_key(SMALL_RULE, &epoch.to_string());
        let entries = encode_contributions(&build_contributions(&key, 0..entry_count));
        let log = build_log_id(
            &origin,
            Stream::Evidence,
            crate::encoding::compute_hash(&epoch) >> 3,
        );
        let piece = sign_piece(&origin, log, entries);
        fleet.apply_input(VESSEL.start, |mesh, _| {
            let change = mesh
                .context
                .logs
                .accept_piece(&piece, |_, _| START_MS)
                .ok()
                .unwrap();
            mesh.handle_change(&change, None, Priority::Backlog);
        });
    }
}

fn select_evidence(fleet: &mut Fleet, host: HostIndex) -> Coverage {
    let site = fleet.get_identity(VESSEL.start).site;
    fleet
        .get_mesh(host)
        .context
        .logs
        .select_signed(site, |log| log.stream.is_evidence())
}

#[test]
fn a_reconnection_names_few_of_many_logs_and_loses_nothing() {
    for log_count in [2500, 16_000] {
        assert!(measure_reconnection(log_count, 10) < 1500);
        assert!(measure_reconnection(log_count, 100) < 20_000);
    }
}

/// Returns the bytes with which an uplink resumes after `changed_count` of `log_count` logs changed.
fn measure_reconnection(log_count: u64, changed_count: u64) -> usize {
    let mut fleet = start_fleet();
    append_evidence(&mut fleet, 0..log_count, 1);
    fleet.run_for(15_000);
    fleet.network.isolated = VESSEL.collect();
    fleet.run_for(40_000);
    let unchanged_count = log_count + 5 - changed_count;
    append_evidence(&mut fleet, unchanged_count..log_count + 5, 2);

    let byte_count = Arc::new(AtomicUsize::new(0));
    for sender in 0..VESSEL.end {
        let byte_count = byte_count.clone();
        fleet.hosts[sender]
            .filters
            .push(Box::new(move |recipient, payload| {
                if let Payload::Message(message @ Message::Sync(..)) = payload
                    && VESSEL.contains(&sender) != VESSEL.contains(&recipient)
                {
                    byte_count.fetch_add(message.encode().len(), Ordering::Relaxed);
                }
                true
            }));
    }
    fleet.network.isolated.clear();
    let duplicate_count = fleet.get_mesh(0).context.counters.duplicate_records;
    fleet.run_for(20_000);

    let held = select_evidence(&mut fleet, 0);
    assert_eq!(held.count_entries(), unchanged_count + changed_count * 2);
    assert_eq!(
        fleet.get_mesh(0).context.counters.duplicate_records,
        duplicate_count
    );
    let (sent_bytes, coverage_bytes) = (byte_count.load(Ordering::Relaxed), encode(&held).len());
    println!("{sent_bytes} bytes for a coverage of {coverage_bytes}");
    assert!(sent_bytes * 3 < coverage_bytes);
    sent_bytes
}

#[test]
fn a_short_silence_of_the_mirror_keeps_the_uplink_and_repeats_nothing() {
    let mut fleet = start_fleet();
    let key = build_key(SMALL_RULE, "target");
    let uplink = fleet.get_mesh(VESSEL.start).gateway.get_uplink();
    assert!(uplink.is_some());
    fleet.add_filter(0, |recipient, _| !VESSEL.contains(&recipient));
    fleet.submit_events(2, &key, 0..1);
    fleet.run_for(8000);
    assert_eq!(fleet.get_mesh(VESSEL.start).gateway.get_uplink(), None);

    fleet.hosts[0].filters.clear();
    fleet.run_for(3000);
    assert_eq!(fleet.get_mesh(VESSEL.start).gateway.get_uplink(), uplink);
    fleet.submit_events(0, &key, 1..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    assert_eq!(fleet.get_mesh(0).context.counters.duplicate_records, 0);
}

#[test]
fn replayed_events_do_not_cross_the_uplink_again() {
    let mut fleet = start_fleet();
    let key = build_key(LARGE_RULE, "target");
    for event_ids in [0..10, 0..10, 5..12] {
        fleet.submit_events(2, &key, event_ids);
    }
    fleet.run_for(15_000);
    assert_eq!(select_evidence(&mut fleet, 0).count_entries(), 12);
}

#[test]
fn a_new_mirror_gets_the_history_from_the_shore_or_else_from_the_vessel() {
    for is_shore_sending in [true, false] {
        let mut fleet = Fleet::start(&[("port-a", 1), ("vessel", 3), ("port-b", 1)]);
        let key = build_key(LARGE_RULE, "target");
        let contributions = (0..20_000).flat_map(|index: u32| {
            build_contributions(
                &Key {
                    entity: index.to_le_bytes()[..].into(),
                    ..key
                },
                [index],
            )
        });
        fleet.submit_contributions(2, contributions.collect());
        fleet.run_for(REPAIR_MS);
        let has_uplink = !fleet.get_mesh(0).get_roles().uplink_sites.is_empty();
        let (old_mirror, new_mirror) = if has_uplink { (0, 4) } else { (4, 0) };

        let uploaded_count = Arc::new(AtomicUsize::new(0));
        let counter = uploaded_count.clone();
        fleet.add_filter(VESSEL.start, move |recipient, payload| {
            if let (Payload::Pieces(_, pieces), true) = (payload, recipient == new_mirror) {
                let entries = pieces.iter().flat_map(|piece| piece.entries.iter());
                counter.fetch_add(entries.count(), Ordering::Relaxed);
            }
            true
        });
        let delayed = Arc::new(std::sync::Mutex::new(Vec::new()));
        let captured = delayed.clone();
        fleet.add_filter(old_mirror, move |recipient, payload| {
            let is_backlog = match payload {
                Payload::Message(message) => message.get_priority() == Some(Priority::Backlog),
                _ => matches!(payload, Payload::Pieces(Priority::Backlog, _)),
            };
            if is_backlog && recipient == new_mirror {
                captured.lock().unwrap().push(payload.clone());
            }
            !is_backlog && !VESSEL.contains(&recipient)
        });
        fleet.hosts[new_mirror].storage = MemoryStorage::default();
        fleet.restart_host(new_mirror);
        fleet.run_until(REPAIR_MS, |_| !delayed.lock().unwrap().is_empty());
        for mirror in [old_mirror, new_mirror] {
            let node = fleet.get_identity(mirror).node;
            fleet.apply_input(VESSEL.start, |mesh, _| {
                crate::fleet::uplink::handle_silent_mirror(&mut mesh.context, node)
            });
        }
        fleet.run_until(TIMELY_MS, |fleet| {
            !fleet
                .get_mesh(new_mirror)
                .get_roles()
                .uplink_sites
                .is_empty()
        });
        fleet.run_for(1000);
        if is_shore_sending {
            fleet.hosts[old_mirror].filters.clear();
            let payloads = std::mem::take(&mut *delayed.lock().unwrap());
            payloads
                .into_iter()
                .for_each(|payload| fleet.inject_payload(old_mirror, new_mirror, payload));
        }
        fleet.run_for(REPAIR_MS);
        assert_eq!(
            select_evidence(&mut fleet, new_mirror).count_entries(),
            20_000
        );
        let uploaded_count = uploaded_count.load(Ordering::Relaxed);
        assert_eq!(
            uploaded_count < 100,
            is_shore_sending,
            "{uploaded_count} entries were uploaded"
        );
    }
}

#[test]
fn a_new_gateway_sends_the_head_of_a_chunk_that_is_longer_on_the_mirror() {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", 3)]);
    let key = build_key(LARGE_RULE, "target");
    let gateway = VESSEL.start;
    // An idle uplink defers a head for half of this.
    fleet.hosts[gateway].config.uplink_signature_interval_ms = 16_000;
    fleet.start_hosts();
    fleet.submit_events(gateway, &key, 0..1);
    fleet.run_for(REPAIR_MS);
    // These become durable in the vessel while the uplink still defers their head.
    fleet.submit_events(gateway, &key, 1..5);
    fleet.run_for(TIMELY_MS);
    fleet.add_filter(gateway, |recipient, _| !VESSEL.contains(&recipient));
    fleet.submit_events(gateway, &key, 5..7);
    let site = fleet.get_identity(gateway).site;
    fleet.run_until(TIMELY_MS, |fleet| {
        let logs = &fleet.get_mesh(0).context.logs;
        let held = logs.select_held(site, |log| log.stream.is_evidence());
        held.count_entries() == 7
    });
    fleet.stop_host(gateway);
    assert_eq!(select_evidence(&mut fleet, 0).count_entries(), 1);

    fleet.run_for(15_000);
    fleet.submit_events(0, &key, 100..575);
    fleet.run_until(TIMELY_MS, |fleet| {
        !fleet.list_alerts(fleet.console, &key).is_empty()
    });
    // The verdict carries a sample, which the console completes after 10 s.
    fleet.expect_alert(&key, 15_000);
    assert_eq!(select_evidence(&mut fleet, 0).count_entries(), 5);
}

#[test]
fn a_backlog_has_one_verdict_of_every_episode_before_any_duplicate() {
    const EPISODE_COUNT: usize = 20;
    let mut fleet = start_fleet();
    fleet.network.isolated = VESSEL.collect();
    fleet.run_for(40_000);
    for index in 0..EPISODE_COUNT {
        let key = build_key(SMALL_RULE, &index.to_string());
        fleet.submit_events(2, &key, 0..2);
        fleet.submit_events(3, &key, 2..3);
    }
    fleet.run_for(TIMELY_MS);
    let site = fleet.get_identity(VESSEL.start).site;
    fleet.apply_input(VESSEL.start, |mesh, _| {
        let mut held = (mesh.context.logs).select_held(site, |log| log.stream == Stream::Verdict);
        while let Some((chunk, _)) = held.pop_chunk() {
            let verdict = mesh.context.logs.read_entry(chunk.get_position(0)).unwrap();
            mesh.context
                .append_entries(site, Stream::Verdict, [verdict.clone(), verdict]);
        }
    });
    fleet.run_for(15_000);

    let episodes = Arc::new(std::sync::Mutex::new(Vec::new()));
    let recorded = episodes.clone();
    fleet.add_filter(VESSEL.start, move |recipient, payload| {
        if let (Payload::Pieces(_, pieces), 0) = (payload, recipient) {
            let entries = pieces.iter().flat_map(|piece| piece.entries.iter());
            let verdicts = entries.filter_map(hmesh_verdict::VerdictHeader::decode);
            recorded
                .lock()
                .unwrap()
                .extend(verdicts.map(|verdict| verdict.into_episode().get_id()));
        }
        true
    });
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    let episodes = episodes.lock().unwrap();
    assert_eq!(episodes.len(), 3 * EPISODE_COUNT);
    let first_episodes = std::collections::BTreeSet::from_iter(&episodes[..EPISODE_COUNT]);
    assert_eq!(first_episodes.len(), EPISODE_COUNT);
}

#[test]
fn a_node_with_many_verdicts_cannot_postpone_a_duplicate_until_after_all_of_them() {
    const EPISODE_COUNT: usize = 200;
    let mut fleet = start_fleet();
    fleet.network.isolated = VESSEL.collect();
    fleet.run_for(40_000);
    let mut keys = (0..).map(|index| build_key(SMALL_RULE, &format!("user-{index}")));
    for decider in [2; 2].into_iter().chain([1; EPISODE_COUNT]) {
        let name = fleet.get_identity(decider).name.clone();
        let key = keys
            .find(|key| fleet.get_mesh(1).get_owners(key).site_deciders[0] == name)
            .unwrap();
        fleet.submit_events(2, &key, 0..2);
        fleet.submit_events(3, &key, 2..3);
        fleet.run_for(100);
    }
    let (site, honest_node) = (fleet.get_identity(2).site, fleet.get_identity(2).node);
    let honest_chunk = fleet.apply_input(1, |mesh, _| {
        let log = (mesh.context.logs.held.iter_logs())
            .find(|log| log.stream == Stream::Verdict && log.origin == honest_node)
            .unwrap();
        let chunk = crate::log::ChunkId { log, index: 0 };
        // The uplink reads only the episode, so a false verdict would have the same effect.
        let verdict = mesh.context.logs.read_entry(chunk.get_position(0)).unwrap();
        mesh.context
            .append_entries(site, Stream::Verdict, [verdict]);
        chunk
    });
    fleet.run_for(15_000);

    let chunks = Arc::new(std::sync::Mutex::new(Vec::new()));
    let recorded = chunks.clone();
    fleet.add_filter(VESSEL.start, move |recipient, payload| {
        if let (Payload::Pieces(_, pieces), 0) = (payload, recipient) {
            (recorded.lock().unwrap()).extend(pieces.iter().map(|piece| piece.chunk));
        }
        true
    });
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    let index = (chunks.lock().unwrap().iter()).position(|chunk| *chunk == honest_chunk);
    assert!(index.is_some_and(|index| index < 50), "{index:?}");
}

#[test]
fn a_piece_that_is_refused_while_a_resend_is_awaited_is_requested_too() {
    let (mirror, gateway) = (0, 1);
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    // The first piece lacks its certificate, and no answer to that request includes the second.
    let (mut piece_count, mut request_count) = (0, 0);
    fleet.add_filter(gateway, move |_, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            piece_count += 1;
            pieces[0].certificate.take_if(|_| piece_count == 1);
        }
        true
    });
    fleet.add_filter(mirror, move |_, payload| {
        let is_request = matches!(
            payload,
            Payload::Message(Message::Sync(_, crate::wire::SyncMessage::Resend { .. }))
        );
        request_count += usize::from(is_request);
        !is_request || request_count > 1
    });
    for id in 0..2 {
        fleet.submit_events(gateway, &build_key(LARGE_RULE, "target"), id..id + 1);
        fleet.run_for(500);
    }
    fleet.run_until(TIMELY_MS, |fleet| {
        let held = fleet.get_mesh(gateway).context.logs.held.clone();
        fleet.get_mesh(mirror).context.logs.held.is_superset(&held)
    });
    assert!(fleet.count_drops(mirror, "record_missing_certificate") >= 2);
}

#[test]
fn a_mirror_fetches_a_damaged_chunk_again_on_its_open_uplink() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..2);
    // The chunk leaves the cache.
    fleet.run_for(HOUR_MS / 4);
    fleet.hosts[0].storage.damage_evidence();
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}
