//! The unreleased observations of a flood survive the loss of two disks, and are still thinned.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use super::revocation::build_revocation;
use super::*;
use crate::wire::SiteMessage;

const BATCH_SIZE: u32 = 100;
/// The batches of the last 5 s of a flood need not survive.
const RECENT_BATCH_COUNT: u32 = 10;

/// Submits the batches `batch_indexes` to host 0, two a second. Event times are milliseconds after `START_MS`.
fn run_flood(fleet: &mut Fleet, key: &Key, batch_indexes: Range<u32>) {
    for index in batch_indexes {
        fleet.submit_events(0, key, index * BATCH_SIZE..(index + 1) * BATCH_SIZE);
        fleet.run_for(500);
    }
}

fn destroy_host(fleet: &mut Fleet, host: HostIndex) {
    fleet.stop_host(host);
    fleet.hosts[host].storage = MemoryStorage::default();
}

/// Submits an event of the next window to `host`, whose episode needs the flood's batch
/// `batch_index` or a later one. Returns whether the console then gets an alert.
fn is_detected(fleet: &mut Fleet, host: HostIndex, key: &Key, batch_index: u32) -> bool {
    let mut contributions = build_contributions(key, 0..1);
    contributions[0].time_ms += HOUR_MS + i64::from(batch_index * BATCH_SIZE);
    fleet.submit_contributions(host, contributions);
    fleet.run_for(REPAIR_MS);
    count_verified_alerts(fleet) > 0
}

fn count_verified_alerts(fleet: &Fleet) -> usize {
    let outcomes = fleet.hosts[fleet.console].outcomes.values();
    let ids = outcomes.filter_map(|outcome| match outcome {
        VerdictOutcome::Accepted { alert, .. } if alert.verified => Some(&alert.id),
        _ => None,
    });
    BTreeSet::from_iter(ids).len()
}

fn count_published_events(fleet: &mut Fleet, host: HostIndex) -> u64 {
    fleet.get_mesh(host).context.counters.merged_contributions
}

#[test]
fn the_end_of_a_running_flood_survives_the_loss_of_its_disk() {
    let key = build_key(SMALL_RULE, "target");
    // These end at each phase of the replacement of a backup.
    for batch_count in (20..100).step_by(9) {
        let mut fleet = Fleet::start(&[("port", 3)]);
        run_flood(&mut fleet, &key, 0..batch_count);
        destroy_host(&mut fleet, 0);
        fleet.restart_host(0);
        assert!(
            is_detected(&mut fleet, 1, &key, batch_count - RECENT_BATCH_COUNT - 1),
            "the end of a flood of {batch_count} batches was lost with its disk"
        );
    }
}

#[test]
fn a_flood_survives_its_node_and_any_second_one_and_a_restart_of_the_rest() {
    let key = build_key(SMALL_RULE, "target");
    for second_host in 1..5 {
        let mut fleet = Fleet::start(&[("vessel", 5), ("port", 1)]);
        run_flood(&mut fleet, &key, 0..40);
        for host in 0..5 {
            match host == 0 || host == second_host {
                true => destroy_host(&mut fleet, host),
                false => fleet.restart_host(host),
            }
        }
        let batch_index = 39 - RECENT_BATCH_COUNT;
        assert!(
            is_detected(&mut fleet, 5, &key, batch_index),
            "{second_host}"
        );
    }
}

#[test]
fn a_new_backup_of_an_emptied_node_does_not_replace_its_former_one() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    run_flood(&mut fleet, &key, 0..40);
    destroy_host(&mut fleet, 0);
    fleet.restart_host(0);
    run_flood(&mut fleet, &build_key(SMALL_RULE, "other"), 0..40);
    assert!(is_detected(&mut fleet, 1, &key, 39 - RECENT_BATCH_COUNT));
}

#[test]
fn a_holder_that_loses_its_disk_or_dies_is_given_the_backup_or_replaced() {
    let key = build_key(SMALL_RULE, "target");
    for survivor in 1..4 {
        let mut fleet = Fleet::start(&[("port", 4), ("other", 1)]);
        run_flood(&mut fleet, &key, 0..20);
        (1..4).for_each(|host| destroy_host(&mut fleet, host));
        fleet.restart_host(survivor);
        run_flood(&mut fleet, &key, 20..100);
        destroy_host(&mut fleet, 0);
        (0..4).for_each(|host| fleet.restart_host(host));
        assert!(
            is_detected(&mut fleet, 4, &key, 99 - RECENT_BATCH_COUNT),
            "{survivor}"
        );
    }
}

#[test]
fn a_backup_is_small_and_unpublished_while_its_origin_runs() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let sent_bytes = Rc::new(Cell::new(0));
    let counter = sent_bytes.clone();
    fleet.add_filter(0, move |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::FloodBackup { pieces, .. })) = payload {
            counter.set(counter.get() + pieces.len());
        }
        true
    });
    run_flood(&mut fleet, &build_key(SMALL_RULE, "target"), 0..200);
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_published_events(&mut fleet, 1), 64 + 2 * 3);
    assert!((1..20_000).contains(&sent_bytes.get()), "{sent_bytes:?}");
    // No holder has kept a backup that a restart would publish.
    (1..4).for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_published_events(&mut fleet, 0), 64 + 2 * 3);
}

#[test]
fn a_backup_that_is_published_in_a_network_partition_can_be_continued() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    run_flood(&mut fleet, &key, 0..10);
    fleet.network.isolated = [0].into();
    run_flood(&mut fleet, &key, 10..40);
    fleet.network.isolated.clear();
    run_flood(&mut fleet, &key, 40..80);
    assert!(fleet.hosts[fleet.console].outcomes.is_empty());
    assert!(count_published_events(&mut fleet, 1) < 200);
    destroy_host(&mut fleet, 0);
    assert!(is_detected(&mut fleet, 1, &key, 79 - RECENT_BATCH_COUNT));
}

#[test]
fn a_holder_publishes_only_what_the_sender_has_signed_as_its_flood_log() {
    let count_accepted = |signer: HostIndex, stream: Stream, is_signed: bool| {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let credentials = fleet.get_credentials(signer);
        let contributions = build_contributions(&build_key(SMALL_RULE, "target"), 0..2);
        let log = build_log_id(&credentials, stream, 7);
        let mut piece = sign_piece(&credentials, log, encode_contributions(&contributions[..1]));
        if !is_signed {
            piece.entries = encode_contributions(&contributions);
        }
        let mut pieces = Vec::new();
        crate::wire::Encoder::default().put_piece(&piece, &mut pieces);
        let message = Message::Site(SiteMessage::FloodBackup {
            epoch: 7,
            first_sequence: 0,
            pieces: pieces.into(),
        });
        fleet.inject_payload(1, 0, Payload::Message(message));
        fleet.run_for(REPAIR_MS);
        count_published_events(&mut fleet, 0)
    };
    assert_eq!(count_accepted(1, Stream::Flood, true), 1);
    assert_eq!(count_accepted(2, Stream::Flood, true), 0);
    assert_eq!(count_accepted(1, Stream::Evidence, true), 0);
    assert_eq!(count_accepted(1, Stream::Flood, false), 0);
}

fn count_stored_bytes(fleet: &mut Fleet, host: HostIndex) -> usize {
    let storage = &mut fleet.get_mesh(host).context.logs.storage;
    let values = (0..).map_while(|index| storage.load_state(&format!("flood-backup-{index}")));
    // An unused value has a version and a tag.
    values.map(|value| value.len() - 2).sum()
}

#[test]
fn a_holder_limits_the_backups_of_one_sender_and_deletes_them_after_their_publication() {
    for (update_bytes, update_count, stored_count) in [(1 << 20, 70, 64), (100, 1100, 1024)] {
        let mut fleet = Fleet::start(&[("port", 2)]);
        for epoch in 0..update_count {
            let message = Message::Site(SiteMessage::FloodBackup {
                epoch,
                first_sequence: 0,
                pieces: vec![0xff; update_bytes].into(),
            });
            fleet.inject_payload(1, 0, Payload::Message(message));
        }
        fleet.run_for(TIMELY_MS);
        let stored_bytes = count_stored_bytes(&mut fleet, 0);
        let expected_bytes = stored_count * update_bytes..stored_count * (update_bytes + 64);
        assert!(expected_bytes.contains(&stored_bytes), "{stored_bytes}");
        fleet.run_for(4 * REPAIR_MS);
        assert_eq!(count_stored_bytes(&mut fleet, 0), 0);
    }
}

#[test]
fn the_backup_of_a_revoked_node_is_not_published() {
    for is_revoked in [false, true] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        run_flood(&mut fleet, &build_key(SMALL_RULE, "target"), 0..20);
        let published_count = count_published_events(&mut fleet, 1);
        fleet.stop_host(0);
        if is_revoked {
            let command = build_revocation(fleet.get_identity(0), false);
            fleet.submit_command(1, command).unwrap();
        }
        fleet.run_for(REPAIR_MS);
        let is_published = count_published_events(&mut fleet, 1) > published_count;
        assert_eq!(is_published, !is_revoked);
    }
}

#[test]
fn a_revocation_that_keeps_the_history_keeps_the_backup() {
    let key = build_key(SMALL_RULE, "target");
    // The server of the command is a holder, a node of another site, or the console.
    for (server, is_stopped) in [(1, false), (1, true), (3, false), (4, false), (4, true)] {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        run_flood(&mut fleet, &key, 0..40);
        if is_stopped {
            fleet.stop_host(0);
        }
        let command = build_revocation(fleet.get_identity(0), true);
        fleet.submit_command(server, command).unwrap();
        fleet.run_for(REPAIR_MS);
        assert!(
            is_detected(&mut fleet, 3, &key, 39 - RECENT_BATCH_COUNT),
            "server {server}, is_stopped {is_stopped}"
        );
    }
}

/// Floods host 0 with keys whose unreleased entries take 8 MB together, and with `small_key`.
/// Returns the former keys.
fn run_large_flood(fleet: &mut Fleet, small_key: &Key) -> Vec<Key> {
    let keys = Vec::from_iter((0..30).map(|index| build_key(HUGE_RULE, &format!("{index:0250}"))));
    for index in 0..40 {
        for key in &keys {
            fleet.submit_events(0, key, index * BATCH_SIZE..(index + 1) * BATCH_SIZE);
        }
        run_flood(fleet, small_key, index..index + 1);
    }
    keys
}

#[test]
fn a_large_flood_is_thinned_and_displaces_no_backup_of_a_smaller_one() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let small_key = build_key(SMALL_RULE, "target");
    let key_count = run_large_flood(&mut fleet, &small_key).len() as u64;
    let expected_count = key_count * (64 + 900) + 64 + 3;
    assert_eq!(count_published_events(&mut fleet, 1), expected_count);
    destroy_host(&mut fleet, 0);
    let batch_index = 39 - RECENT_BATCH_COUNT;
    assert!(is_detected(&mut fleet, 1, &small_key, batch_index));
}

#[test]
fn a_flood_of_many_large_sets_survives_the_loss_of_its_disk() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let keys = run_large_flood(&mut fleet, &build_key(SMALL_RULE, "target"));
    destroy_host(&mut fleet, 0);
    for key in &keys {
        let mut contributions = build_contributions(key, 0..1);
        contributions[0].time_ms += HOUR_MS + i64::from(10 * BATCH_SIZE);
        fleet.submit_contributions(1, contributions);
    }
    fleet.run_for(REPAIR_MS);
    assert_eq!(count_verified_alerts(&fleet), keys.len());
}

#[test]
fn the_backup_of_a_flood_with_old_dates_passes_the_nodes_that_keep_no_history() {
    let mut fleet = Fleet::start(&[("port", 100)]);
    fleet.run_for(REPAIR_MS);
    // The holders follow the origin's id. These are leaves.
    let view = fleet.get_mesh(0).context.membership.view.clone();
    let node = (view.alive.windows(3))
        .find(|nodes| nodes.iter().all(|node| !view.holders.contains(node)))
        .unwrap()[0];
    let origin = (0..100)
        .find(|host| fleet.get_identity(*host).node == node)
        .unwrap();
    let key = build_key(SMALL_RULE, "target");
    let submit_old_events = |fleet: &mut Fleet, host, event_ids, age_ms: i64| {
        let mut contributions = build_contributions(&key, event_ids);
        (contributions.iter_mut()).for_each(|contribution| contribution.time_ms -= age_ms);
        fleet.submit_contributions(host, contributions);
    };
    for index in 0..36 {
        submit_old_events(
            &mut fleet,
            origin,
            index * BATCH_SIZE..(index + 1) * BATCH_SIZE,
            DAY_MS,
        );
        fleet.run_for(500);
    }
    destroy_host(&mut fleet, origin);
    fleet.run_for(REPAIR_MS / 2);
    let event_id = 25 * BATCH_SIZE;
    submit_old_events(
        &mut fleet,
        (origin + 1) % 100,
        event_id..event_id + 1,
        DAY_MS - HOUR_MS,
    );
    fleet.run_until(2 * TIMELY_MS, |fleet| count_verified_alerts(fleet) > 0);
}

#[test]
fn a_site_that_is_retired_during_a_flood_uploads_its_end() {
    for site_name in ["vessel", "port-a"] {
        let mut fleet = Fleet::start(&[(site_name, 3), ("port-b", 1), ("port-c", 1)]);
        let key = build_key(SMALL_RULE, "target");
        run_flood(&mut fleet, &key, 0..20);
        let site = fleet.get_identity(0).site;
        (fleet.submit_command(3, ControlCommand::RetireSite { site })).unwrap();
        run_flood(&mut fleet, &key, 20..40);
        fleet.run_for(REPAIR_MS);
        (0..3).for_each(|host| destroy_host(&mut fleet, host));
        assert!(is_detected(&mut fleet, 3, &key, 39), "{site_name}");
    }
}
