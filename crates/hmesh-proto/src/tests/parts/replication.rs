//! Replicas, the replicator, the tree, and the health reports that follow subscriptions.

use super::*;
use crate::query::health::HealthReports;
use crate::site::tree::Tree;
use crate::wire::{Decoder, Priority};

#[test]
fn a_new_replica_indexes_the_stored_logs() {
    let (mut context, mut replicas) = create_node("port");
    let site = store_events(&mut context, &issue_node("origin", "vessel"), 0..5)
        .chunk
        .log
        .site;
    replicas.open_replica(&mut context, site);
    assert!(!replicas.is_indexed(site));
    while replicas.run_rebuild_work(&mut context, |_, _, _, _| {}) {}
    assert!(replicas.is_indexed(site));
    let engine = replicas.get_engine(&site).unwrap();
    assert_eq!(
        engine
            .load_facts(&build_target_key(), START_MS..START_MS + 9, 9)
            .len(),
        5
    );
}

#[test]
fn a_subscriber_gets_only_what_it_does_not_cover() {
    let (mut context, mut replicas) = create_node("port");
    let mut replicator = Replicator::default();
    let log = store_events(&mut context, &issue_node("origin", "port"), 0..5)
        .chunk
        .log;
    let connection = accept_link(&mut context, &issue_node("child", "port"));
    let request = SyncMessage::Subscribe {
        purpose: Purpose::Tree,
        covered: Coverage::from_iter([(log, 0..2)]),
    };
    replicator.handle_sync_message(&mut context, &mut replicas, (log.site, connection), request);
    for priority in [Priority::Live, Priority::Backlog] {
        replicator.flush_subscriptions(&mut context, connection, priority, false);
    }
    let pieces = take_messages(&mut context, connection)
        .into_iter()
        .filter_map(|message| match message {
            Message::Pieces(_, batch) => Decoder::default().take_piece(&mut &batch[..]),
            _ => None,
        });
    assert_eq!(
        Vec::from_iter(pieces.map(|piece| (piece.offset, piece.entries.count()))),
        [(2, 3)]
    );
}

#[test]
fn a_vessel_cannot_subscribe_to_another_site() {
    for purpose in [
        Purpose::Tree,
        Purpose::Mirror,
        Purpose::Uplink,
        Purpose::Verdicts,
    ] {
        let (mut context, mut replicas) = create_node("port");
        let key = (
            context.identity.site,
            accept_link(&mut context, &issue_node("gateway", "vessel")),
        );
        receive_subscription(
            &mut context,
            &mut replicas,
            &mut Replicator::default(),
            key,
            purpose,
        );
        assert_eq!(context.counters.drops["subscription_unauthorized"], 1);
        assert!(!context.links.is_active(key.1));
    }
}

#[test]
fn a_node_without_peers_becomes_ready_after_discovery_and_the_last_backlog() {
    let mut context = start_context(issue_node("local", "port"), &MemoryStorage::default());
    let (mut replicas, mut replicator, mut tree) = <(Replicas, Replicator, Tree)>::default();
    replicas.open_replica(&mut context, SiteId::from_name("port"));
    for (has_backlog, expected) in [(false, false), (true, false), (false, true)] {
        advance_time(&mut context, 2000);
        if has_backlog {
            tree.record_backlog(context.clock_ms);
        }
        tree.reconcile_tree(&mut context, &replicas, &mut replicator);
        assert_eq!(
            context.membership.is_ready(),
            expected,
            "at {} ms",
            context.clock_ms
        );
    }
    assert!(!tree.has_synchronized());
}

#[test]
fn a_health_report_is_sent_only_when_it_changes() {
    let (mut context, mut replicas) = create_node("port");
    let (mut replicator, mut health) = <(Replicator, HealthReports)>::default();
    let console = issue_credentials(&AUTHORITY, "console", "office", Role::Console);
    let key = (context.identity.site, accept_link(&mut context, &console));
    receive_subscription(
        &mut context,
        &mut replicas,
        &mut replicator,
        key,
        Purpose::Verdicts,
    );
    let message_counts = [0, 0, 1, 1, 0].map(|problem_count| {
        health.send_reports(
            &mut context,
            &replicator,
            vec![Default::default(); problem_count],
            Vec::new(),
        );
        take_messages(&mut context, key.1).len()
    });
    assert_eq!(message_counts, [1, 0, 1, 0, 1]);
}
