//! The decider, the reporter and the proof server.

use super::*;
use crate::control::Control;
use crate::detect::decider::Decider;
use crate::detect::proof_server::{HEAD_WAIT_MS, ProofServer};
use crate::detect::reporter::Reporter;
use crate::fleet::ring::RingOwner;
use crate::wire::{Priority, ProofQuery, SyncMessage};
use crate::{Output, Stream, VerdictOutcome};

/// Returns the outcomes of all verdicts that `context` holds.
fn report_verdicts(context: &mut Context, replicas: &mut Replicas) -> Vec<VerdictOutcome> {
    let verdicts = context
        .logs
        .select_held(context.identity.site, |log| log.stream.is_verdict());
    replicas
        .verdicts
        .queue_reports(Priority::Live.into(), &verdicts);
    Reporter::default().report_verdicts(
        context,
        replicas,
        &mut RingOwner::default(),
        &mut Decider::default(),
    );
    Vec::from_iter(context.outputs.drain(..).filter_map(|output| match output {
        Output::Verdict { outcome, .. } => Some(*outcome),
        _ => None,
    }))
}

/// Decides on the events that each of two origins has acknowledged.
fn decide_events(event_ids: [Range<u32>; 2]) -> Vec<VerdictOutcome> {
    let (mut context, mut replicas) = create_node("port");
    Control::new(RULES.clone()).load_control(&mut context);
    let (replicator, mut ring, mut decider) = <(Replicator, RingOwner, Decider)>::default();
    for (name, event_ids) in ["a", "b"].into_iter().zip(event_ids) {
        index_events(
            &mut context,
            &mut replicas,
            &issue_node(name, "port"),
            event_ids,
        );
    }
    while replicas.run_index_work(&mut context) {}
    decider.collect_candidates(&context, &mut replicas, &mut ring);
    decider.run_due_decisions(&mut context, &mut replicas, &replicator, &mut ring);
    while let Some(signal) = context.signals.pop_front() {
        if let crate::context::Signal::CopiesRequested { request, .. } = signal {
            let check = crate::CopyCheck {
                paired_facts: Vec::new(),
                duration_ms: 0,
                presumed_copies: Default::default(),
                is_refuted: false,
                is_complete: true,
            };
            decider.handle_copies(&context, request, check);
            decider.run_due_decisions(&mut context, &mut replicas, &replicator, &mut ring);
        }
    }
    report_verdicts(&mut context, &mut replicas)
}

#[test]
fn a_verdict_needs_the_threshold_and_two_sources() {
    let [VerdictOutcome::Accepted { alert, .. }] = &decide_events([0..2, 2..3])[..] else {
        panic!("expected one alert")
    };
    assert!(alert.verified);
    assert_eq!(alert.sources, ["a", "b"]);
    assert_eq!(decide_events([0..1, 1..2]), []);
    assert_eq!(decide_events([0..3, 2..3]), [], "b has only a copy");
}

#[test]
fn a_verdict_without_evidence_is_quarantined() {
    let (mut context, mut replicas) = create_node("port");
    let verdict = build_verdict(&build_target_key(), Default::default()).sign(&context.credentials);
    context.append_entries(context.identity.site, Stream::Verdict, [verdict]);
    assert!(matches!(
        report_verdicts(&mut context, &mut replicas)[..],
        [VerdictOutcome::Quarantined { .. }]
    ));
}

#[test]
fn a_proof_waits_for_a_deferred_head_until_its_timeout() {
    for (has_head_arrived, expected_entry_count) in [(true, 2), (false, 1)] {
        let (mut context, mut replicas) = create_node("port");
        let (origin, mut server) = (issue_node("origin", "vessel"), ProofServer::default());
        let chunk = store_events(&mut context, &origin, 0..1).chunk;
        let mut piece = sign_events(&origin, &build_target_key(), 0..2);
        let head = piece.head.take();
        context.logs.accept_piece(&piece, |_, _| START_MS).unwrap();
        let owner = accept_link(&mut context, &issue_node("owner", "port"));
        let query = ProofQuery::Positions(vec![chunk.get_position(0), chunk.get_position(1)]);
        server.handle_proof_request(
            &mut context,
            &mut replicas,
            &Default::default(),
            (chunk.log.site, owner),
            1,
            query,
        );
        server.answer_proof_requests(&mut context, &mut replicas, &Default::default());
        assert_eq!(take_messages(&mut context, owner), []);
        if has_head_arrived {
            piece.head = head;
            context.logs.accept_piece(&piece, |_, _| START_MS).unwrap();
        } else {
            advance_time(&mut context, HEAD_WAIT_MS);
        }
        server.answer_proof_requests(&mut context, &mut replicas, &Default::default());
        let mut messages = take_messages(&mut context, owner);
        messages.retain(|message| *message != Message::ProofProgress);
        let [.., Message::Proof { proof, .. }] = &messages[..] else {
            panic!("expected one proof")
        };
        assert_eq!(proof.iter_event_times().count(), expected_entry_count);
    }
}

#[test]
fn a_head_is_requested_once_from_each_upstream() {
    let (mut context, mut replicas) = create_node("port");
    let (origin, mut server) = (issue_node("origin", "vessel"), ProofServer::default());
    let change = store_events(&mut context, &origin, 0..1);
    let site = change.chunk.log.site;
    replicas.open_replica(&mut context, site);
    let mut piece = sign_events(&origin, &build_target_key(), 0..2);
    piece.head = None;
    context.logs.accept_piece(&piece, |_, _| START_MS).unwrap();
    let owner = accept_link(&mut context, &issue_node("owner", "port"));
    let query = ProofQuery::Positions(vec![change.chunk.get_position(1)]);
    server.handle_proof_request(
        &mut context,
        &mut replicas,
        &Default::default(),
        (site, owner),
        1,
        query,
    );
    for name in ["gateway", "standby"] {
        let uplink = accept_link(&mut context, &issue_node(name, "vessel"));
        replicas.record_change(&context, &change, Some(uplink), Priority::Live);
        for _ in 0..2 {
            server.answer_proof_requests(&mut context, &mut replicas, &Default::default());
        }
        assert!(matches!(
            take_messages(&mut context, uplink)[..],
            [Message::Sync(_, SyncMessage::RequestHeads { .. })]
        ));
    }
}

#[test]
fn old_facts_add_no_candidate_to_a_long_queue_and_are_not_committed_until_evaluated() {
    let (mut context, mut replicas) = create_node("port");
    let site = context.identity.site;
    advance_time(&mut context, crate::timing::DAY_MS);
    replicas.queued_candidate_count = 100_000;
    index_events(
        &mut context,
        &mut replicas,
        &issue_node("first", "port"),
        0..2,
    );
    index_events(
        &mut context,
        &mut replicas,
        &issue_node("second", "port"),
        2..3,
    );
    for is_evaluated in [false, true] {
        while replicas.run_index_work(&mut context) {}
        replicas.commit_indexes(&context, Vec::new());
        let engine = replicas.get_engine(&site).unwrap();
        assert_eq!(engine.poll_candidate().is_some(), is_evaluated);
        assert_eq!(engine.get_checkpoint().is_some(), is_evaluated);
        advance_time(&mut context, 3000);
    }
}
