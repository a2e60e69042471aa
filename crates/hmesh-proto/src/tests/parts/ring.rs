//! The ring owner, the feed server and the proposer of settlements.

use super::*;
use crate::fleet::ring::{FeedServer, Proposer, RingOwner};
use crate::link::{LOOPBACK, Urgency};
use crate::wire::Priority;

/// The only node of the only site, which owns every partition and serves its own feed.
pub(super) struct RingNode {
    pub context: Context,
    pub replicas: Replicas,
    pub ring: RingOwner,
    server: FeedServer,
    proposer: Proposer,
}

impl RingNode {
    /// Starts with two stored events.
    pub fn start() -> Self {
        let (mut context, mut replicas) = create_node("port");
        context.directory.sites.remove(&SiteId::from_name("vessel"));
        context.directory.live_shore_sites = vec![context.identity.site];
        context.directory.hosting_sites = vec![context.identity.site];
        index_events(
            &mut context,
            &mut replicas,
            &issue_node("origin", "port"),
            0..2,
        );
        replicas.update_holder_state(&context, context.identity.site, true, true);
        let (ring, server, proposer) = Default::default();
        RingNode {
            context,
            replicas,
            ring,
            server,
            proposer,
        }
    }

    pub fn run_for(&mut self, duration_ms: i64, undecided_partition: Option<u16>) {
        let RingNode {
            context,
            replicas,
            ring,
            server,
            proposer,
        } = self;
        let key = (context.identity.site, LOOPBACK);
        for _ in 0..duration_ms / 1000 {
            advance_time(context, 1000);
            replicas.run_rebuild_work(context);
            ring.reconcile_owner(context);
            while ring.run_owner_work(context) {}
            ring.advance_confirmations(context, |_| {
                Some(undecided_partition.into_iter().collect())
            });
            server.run_feed_work(context, replicas);
            server.flush_feeds(context, replicas, LOOPBACK, Priority::Live);
            proposer.reconcile_settlements(context, replicas);
            for message in take_messages(context, LOOPBACK) {
                match message {
                    Message::FeedRequest(_, request) => {
                        server.handle_feed_request(context, replicas, key, request)
                    }
                    Message::FeedReply(site, reply) => {
                        ring.handle_feed_reply(context, LOOPBACK, site, reply)
                    }
                    Message::Facts(priority, batch) => {
                        ring.handle_facts(context, LOOPBACK, priority, &batch, &mut Vec::new(), 0);
                    }
                    Message::RequestSettlement(_, request) => {
                        proposer.handle_request(context, ring, key, request)
                    }
                    Message::ConfirmSettlement { id, partitions, .. } => {
                        proposer.handle_confirmation(context, replicas, key, id, partitions)
                    }
                    _ => panic!("unexpected {message:?}"),
                }
            }
        }
    }
}

#[test]
fn a_new_owner_loads_the_stored_facts_from_a_feed() {
    let mut node = RingNode::start();
    node.run_for(5000, None);
    let engine = node.ring.get_engine().unwrap();
    assert_eq!(
        engine
            .load_facts(&build_target_key(), START_MS..START_MS + 9, 9)
            .len(),
        2
    );
}

#[test]
fn a_backlog_that_outruns_an_owner_is_read_from_the_logs() {
    let mut node = RingNode::start();
    node.run_for(5000, None);
    let (context, replicas) = (&mut node.context, &mut node.replicas);
    index_events(context, replicas, &issue_node("second", "port"), 2..3);
    let load_facts = |engine: Option<&mut hmesh_correlate::Engine>| {
        (engine.unwrap()).load_facts(&build_target_key(), START_MS..START_MS + 9, 9)
    };
    let fact = load_facts(replicas.get_engine(&context.identity.site)).remove(0);
    for _ in 0..200_000 {
        (node.server).feed_fact(context, &fact, Priority::Backlog, Urgency::Routine);
    }
    assert!(context.counters.drops.is_empty());
    // This flushes no backlog queue.
    node.run_for(5000, None);
    assert_eq!(load_facts(node.ring.get_engine()).len(), 3);
}

#[test]
fn nothing_settles_while_a_partition_has_an_undecided_candidate() {
    let mut node = RingNode::start();
    node.run_for(700_000, Some(7));
    assert_eq!(node.context.counters.settlements, 0);
    node.run_for(800_000, None);
    assert!(node.context.counters.settlements > 0);
}

#[test]
fn a_slow_owner_still_gets_the_facts_that_are_not_in_the_logs() {
    let mut node = RingNode::start();
    node.run_for(5000, None);
    let (context, replicas) = (&mut node.context, &mut node.replicas);
    let load_facts = |engine: Option<&mut hmesh_correlate::Engine>| {
        (engine.unwrap()).load_facts(&build_target_key(), START_MS..START_MS + 9, 9)
    };
    let logged = load_facts(replicas.get_engine(&context.identity.site)).remove(0);
    let mut answered = logged.clone();
    answered.source.sequence += 1000;
    answered.contribution.fingerprint += 1000;
    for fact in std::iter::once(&answered).chain(std::iter::repeat_n(&logged, 50_000)) {
        (node.server).feed_fact(context, fact, Priority::Backlog, Urgency::Routine);
    }
    (node.server).flush_feeds(context, replicas, LOOPBACK, Priority::Backlog);
    node.run_for(5000, None);
    assert!(load_facts(node.ring.get_engine()).contains(&answered));
}
