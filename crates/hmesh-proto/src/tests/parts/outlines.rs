//! The gateway's, the mirror's and the owner's part in outlining a backlog.

use hmesh_correlate::{Fact, KeyPrefix, Outline, OutlineBuilder};

use super::ring::RingNode;
use super::*;
use crate::fleet::outline::{OutlineRelay, Outliner, WindowRequester};
use crate::fleet::ring::FeedServer;
use crate::link::LOOPBACK;
use crate::wire::OutlineMessage;

/// Returns the outline of one event of `key`.
fn build_outline(key: &Key) -> Outline {
    let mut builder = OutlineBuilder::new(get_rule(key).clone().into());
    builder.add_contribution(key.get_entity_hash(), &build_contributions(key, [2])[0]);
    builder.finish().unwrap()
}

fn take_outline_messages(context: &mut Context, connection: ConnectionId) -> Vec<OutlineMessage> {
    let messages = take_messages(context, connection).into_iter();
    Vec::from_iter(messages.filter_map(|message| match message {
        Message::Outline(_, message) => Some(message),
        _ => None,
    }))
}

#[test]
fn a_gateway_outlines_only_a_long_backlog() {
    let outline_counts = [2, 300].map(|chunk_count| {
        let (mut context, mut replicas) = create_node("vessel");
        let (mut replicator, mut outliner) = <(Replicator, Outliner)>::default();
        let origin = issue_node("origin", "vessel");
        for index in 0..chunk_count {
            index_events(
                &mut context,
                &mut replicas,
                &origin,
                64 * index..64 * (index + 1),
            );
        }
        // Cached chunks would travel live.
        context.logs.evict_chunks(60_000);
        let key = (
            context.identity.site,
            dial_seed(&mut context, LinkKind::Satellite),
        );
        replicator.start_subscription(&mut context, key, Purpose::Uplink);
        receive_subscription(
            &mut context,
            &mut replicas,
            &mut replicator,
            key,
            Purpose::Uplink,
        );
        outliner.reconcile_outlines(&mut context, &replicator, Some(key.1));
        while outliner.run_slice(&mut context, &mut replicas, &replicator) {}
        outliner.flush_answers(&mut context, &mut replicator, key.1);
        take_outline_messages(&mut context, key.1).len()
    });
    assert_eq!(outline_counts, [0, 1]);
}

#[test]
fn a_mirror_relays_an_outline_once_and_ends_it_with_the_uplink() {
    let (mut context, mut replicas) = create_node("port");
    let (mut replicator, mut server, mut relay) =
        <(Replicator, FeedServer, OutlineRelay)>::default();
    let [gateway, mirror] =
        [("vessel", Purpose::Uplink), ("port", Purpose::Mirror)].map(|(site, purpose)| {
            let key = (
                SiteId::from_name("vessel"),
                accept_link(&mut context, &issue_node("peer", site)),
            );
            receive_subscription(&mut context, &mut replicas, &mut replicator, key, purpose);
            key
        });
    let outline = OutlineMessage::Outline(START_MS, build_outline(&build_target_key()));
    relay.handle_message(
        &mut context,
        &replicator,
        &mut server,
        gateway,
        outline.clone(),
    );
    for _ in 0..2 {
        relay.reconcile_relay(&mut context, &mut replicas, &replicator, &server);
    }
    replicator.remove_link_state(gateway.1);
    relay.reconcile_relay(&mut context, &mut replicas, &replicator, &server);
    assert_eq!(
        take_outline_messages(&mut context, mirror.1),
        [outline, OutlineMessage::End]
    );
}

#[test]
fn an_owner_requests_only_a_window_that_the_backlog_can_complete() {
    for (user, expected_count) in [("target", 1), ("other", 0)] {
        let (mut node, mut requester) = (RingNode::start(), WindowRequester::default());
        node.run_for(5000, None);
        let (context, key) = (&mut node.context, build_key(SMALL_RULE, user));
        requester.handle_outline(
            context,
            &node.ring,
            (context.identity.site, LOOPBACK),
            build_outline(&key),
        );
        requester.reconcile_requests(context, &node.ring);
        while requester
            .run_slice(context, &node.replicas, &mut node.ring)
            .is_some()
        {}
        requester.reconcile_requests(context, &node.ring);
        let requests = take_outline_messages(context, LOOPBACK)
            .into_iter()
            .flat_map(|message| match message {
                OutlineMessage::RequestWindows(_, requests) => requests,
                _ => Vec::new(),
            });
        let mut keys = Vec::from_iter(requests.map(|request| request.key));
        keys.dedup();
        assert_eq!(
            keys,
            vec![KeyPrefix::new(key.get_entity_hash()); expected_count]
        );
    }
}

#[test]
fn an_owner_searches_again_once_loaded_facts_are_evaluated() {
    let (mut node, mut requester) = (RingNode::start(), WindowRequester::default());
    node.run_for(5000, None);
    let key = build_key(SMALL_RULE, "other");
    let feed = (node.context.identity.site, LOOPBACK);
    requester.handle_outline(&mut node.context, &node.ring, feed, build_outline(&key));
    let has_requests = |node: &mut RingNode, requester: &mut WindowRequester| {
        let context = &mut node.context;
        context.clock_ms += 10_000;
        requester.reconcile_requests(context, &node.ring);
        while (requester.run_slice(context, &node.replicas, &mut node.ring)).is_some() {}
        requester.reconcile_requests(context, &node.ring);
        !take_outline_messages(context, LOOPBACK).is_empty()
    };
    assert!(!has_requests(&mut node, &mut requester));

    let facts = build_contributions(&key, 0..2)
        .into_iter()
        .map(|contribution| Fact {
            contribution,
            source: Default::default(),
        });
    node.ring
        .get_engine()
        .unwrap()
        .insert_unevaluated(&Vec::from_iter(facts));
    requester.record_load(node.context.clock_ms);
    assert!(!has_requests(&mut node, &mut requester));

    let engine = node.ring.get_engine().unwrap();
    engine.start_evaluation();
    while engine.is_evaluating() {
        engine.run_work();
    }
    assert!(has_requests(&mut node, &mut requester));
}
