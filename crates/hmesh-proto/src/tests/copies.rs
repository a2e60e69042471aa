//! Copies of events in several sites, which make one node the sole source at a ring owner.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use hmesh_correlate::{Fact, Observation, Provenance, Value};
use hmesh_identity::NodeId;

use super::*;
use crate::log::LogId;
use crate::wire::SyncMessage;

/// The only node of its site, so every owner takes that site's feed from it.
const SERVER: HostIndex = 0;
/// The wait for deferred heads, three proof timeouts and a decision.
const AUDIT_MS: i64 = 25_000;

fn start_fleet() -> (Fleet, Key) {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)]);
    fleet.suppress_own_verdicts(SERVER);
    (fleet, build_key(SMALL_RULE, "target"))
}

/// Feeds both honest owners unsigned copies of `event_ids` in the name of `origin`.
fn feed_forged_copies(fleet: &mut Fleet, key: &Key, origin: NodeId, event_ids: Range<u32>) {
    let log = LogId {
        origin,
        ..build_log_id(&fleet.get_credentials(SERVER), Stream::Evidence, 1)
    };
    let build_fact = |contribution: Contribution| {
        let sequence = contribution.fingerprint.into();
        Fact {
            contribution,
            source: Position { log, sequence }.into(),
        }
    };
    let contributions = build_contributions(key, event_ids);
    let facts: Vec<Fact> = contributions.into_iter().map(build_fact).collect();
    for owner in [1, 2] {
        fleet.inject_facts(SERVER, owner, facts.clone());
    }
    fleet.run_for(100);
}

fn submit_episode(fleet: &mut Fleet, key: &Key) {
    fleet.submit_events(1, key, 0..2);
    fleet.submit_events(2, key, 2..3);
}

#[test]
fn forged_copies_hide_no_episode() {
    for claimed_origin in [SERVER, 1] {
        let (mut fleet, key) = start_fleet();
        let origin = fleet.get_identity(claimed_origin).node;
        feed_forged_copies(&mut fleet, &key, origin, 0..3);
        submit_episode(&mut fleet, &key);
        fleet.expect_alert(&key, AUDIT_MS);
    }
}

#[test]
fn forged_copies_hide_no_episode_if_their_server_answers_no_proof_request() {
    let (mut fleet, key) = start_fleet();
    fleet.add_filter(SERVER, |_, payload| {
        !matches!(payload, Payload::Message(Message::Proof { .. }))
    });
    feed_forged_copies(&mut fleet, &key, NodeId(1), 0..3);
    submit_episode(&mut fleet, &key);
    fleet.expect_alert(&key, AUDIT_MS);
}

#[test]
fn forged_copies_hide_no_episode_whose_watch_is_suspended_during_the_audit() {
    let (mut fleet, key) = start_fleet();
    for owner in [1, 2] {
        fleet.hosts[owner].config.summary_memory_mib = 0.0;
        fleet.restart_host(owner);
    }
    fleet.run_for(REPAIR_MS);
    feed_forged_copies(&mut fleet, &key, NodeId(1), 0..3);
    submit_episode(&mut fleet, &key);
    fleet.expect_alert(&key, AUDIT_MS);
    assert!(fleet.get_mesh(1).context.counters.suspended_watches > 0);
}

#[test]
fn a_forged_flood_entry_hides_no_episode() {
    let (mut fleet, key) = start_fleet();
    let host = Value::new(&hmesh_event::canonicalize_value("host.name", "crane"));
    let mut contributions = build_contributions(&key, 0..4);
    let mut contribution = contributions.remove(0);
    contribution.provenance = Provenance::new(Some(&host), true);
    let log = build_log_id(&fleet.get_credentials(SERVER), Stream::Flood, 1);
    let source = Position { log, sequence: 0 }.into();
    for owner in [1, 2] {
        let contribution = contribution.clone();
        fleet.inject_facts(
            SERVER,
            owner,
            vec![Fact {
                contribution,
                source,
            }],
        );
    }
    fleet.run_for(100);
    for (origin, contribution) in [1, 1, 2].into_iter().zip(&contributions) {
        let observation = Observation {
            host: Some(host.clone()),
            ..build_observation(contribution)
        };
        fleet.submit_observations(origin, &[observation]);
    }
    fleet.expect_alert(&key, AUDIT_MS);
}

#[test]
fn a_stream_of_new_forged_copies_hides_no_episode() {
    let (mut fleet, key) = start_fleet();
    feed_forged_copies(&mut fleet, &key, NodeId(0), 0..3);
    submit_episode(&mut fleet, &key);
    for origin in 1..=AUDIT_MS as u64 / 100 {
        feed_forged_copies(&mut fleet, &key, NodeId(origin), 0..3);
    }
    fleet.expect_alert(&key, 0);
}

#[test]
fn forged_copies_behind_a_forged_second_source_hide_no_episode() {
    let (mut fleet, key) = start_fleet();
    for origin in 1..4 {
        feed_forged_copies(&mut fleet, &key, NodeId(origin), 1..4);
    }
    feed_forged_copies(&mut fleet, &key, NodeId(4), 0..1);
    fleet.submit_events(1, &key, 1..3);
    fleet.submit_events(2, &key, 3..4);
    fleet.expect_alert(&key, AUDIT_MS);
}

#[test]
fn a_forged_copy_hides_no_episode_that_its_claimed_origin_completes_later() {
    let (mut fleet, key) = start_fleet();
    let origin = fleet.get_identity(1).node;
    // The repetition raises the key's upper bound, so the owners evaluate below the threshold.
    for _ in 0..3 {
        feed_forged_copies(&mut fleet, &key, origin, 0..1);
    }
    fleet.submit_events(2, &key, 0..1);
    fleet.expect_no_alert(&key, REPAIR_MS);
    fleet.submit_events(1, &key, 1..3);
    fleet.expect_alert(&key, AUDIT_MS);
}

#[test]
fn authentic_copies_are_proven_once_without_an_alert_or_a_request_to_a_vessel() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel-a", 1)]);
    let (key, vessel) = (build_key(LARGE_RULE, "target"), 3);
    let proof_request_count = Rc::new(Cell::new(0));
    for host in 0..vessel {
        let count = proof_request_count.clone();
        fleet.add_filter(host, move |_, payload| {
            if let Payload::Message(message) = payload {
                assert!(!matches!(
                    message,
                    Message::Sync(_, SyncMessage::RequestHeads { .. })
                ));
                count.set(count.get() + u32::from(matches!(message, Message::RequestProof { .. })));
            }
            true
        });
    }
    fleet.submit_events(vessel, &key, 0..480);
    fleet.run_for(3000);
    fleet.submit_events(0, &key, 479..480);
    fleet.expect_no_alert(&key, AUDIT_MS);
    // Three owners, each with at most one request for each of two sites.
    assert!((1..=6).contains(&proof_request_count.take()));
    fleet.expect_no_alert(&key, REPAIR_MS);
    assert_eq!(proof_request_count.get(), 0);

    fleet.submit_events(1, &key, 480..481);
    fleet.run_until(TIMELY_MS, |fleet| {
        !fleet.list_alerts(fleet.console, &key).is_empty()
    });
    // The verdict carries a sample, which the console verifies later.
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn signed_copies_hide_an_episode_without_two_hosts_only_until_their_node_is_revoked() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(2, &key, 0..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
    let command = super::revocation::build_revocation(fleet.get_identity(2), false);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_burst_of_requests_reaches_a_member_that_had_no_link() {
    const REQUEST_COUNT: u64 = 200;
    let mut fleet = Fleet::start_with_leaves(&[("port", 12)]);
    let has_link = |from, to| !fleet.network.find_endpoints(from, to).is_empty();
    let find_peer = |is_linked| (0..11).find(|peer| has_link(11, *peer) == is_linked);
    let (asker, origin) = (find_peer(true).unwrap(), find_peer(false).unwrap());
    let answer_count = Rc::new(Cell::new(0));
    let counted = answer_count.clone();
    fleet.add_filter(origin, move |_, payload| {
        let is_answer = matches!(payload, Payload::Message(Message::LookupAnswer(..)));
        counted.set(counted.get() + u64::from(is_answer));
        true
    });
    let (key, identity) = (build_key(SMALL_RULE, "target"), fleet.get_identity(origin));
    let (site, node) = (identity.site, identity.node);
    let endpoint = fleet.network.find_endpoints(asker, 11)[0];
    for id in 0..REQUEST_COUNT {
        let query = crate::CopyQuery {
            events: [build_contributions(&key, [0])[0].get_event_id()].into(),
            key: key.clone(),
            other_events: Default::default(),
            known: Default::default(),
            suspects: Vec::new(),
            scope: crate::CopyScope::Node(site, node),
            timeout_ms: 2000,
            summary: None,
            marks: Vec::new(),
        };
        let message = Message::RequestLookup {
            request: crate::RequestId(id),
            site,
            node: None,
            lookup: Box::new(crate::Lookup::Copies(query)),
        };
        fleet.send_payload(endpoint, Payload::Message(message));
    }
    fleet.run_for(1000);
    assert_eq!(answer_count.get(), REQUEST_COUNT);
}
