//! Membership, links, durability and the origin.

use super::*;
use crate::site::origin::Origin;
use crate::wire::Priority;
use crate::{Output, Stream, SubmissionId, SubmitError};

/// Runs the failure detectors of two members. Datagrams arrive only if `is_connected`.
fn run_detectors(members: &mut [Context; 2], duration_ms: i64, is_connected: bool) {
    for sender in (0..duration_ms as usize / 5).map(|step| step % 2) {
        advance_time(&mut members[sender], 10);
        members[sender].membership.handle_timeout();
        let datagrams = std::mem::take(&mut members[sender].membership.datagrams);
        let Context {
            membership, logs, ..
        } = &mut members[1 - sender];
        for (_, datagram) in datagrams.iter().filter(|_| is_connected) {
            _ = membership.handle_probe(get_address(sender), datagram, &mut logs.trust);
        }
    }
}

#[test]
fn a_member_loses_its_rank_when_silent_but_not_when_only_accused() {
    let mut members =
        ["a", "b"].map(|name| start_context(issue_node(name, "port"), &MemoryStorage::default()));
    let peer = members[1].identity.clone();
    let Context {
        membership, logs, ..
    } = &mut members[0];
    membership.merge_members(
        vec![(peer.certificate.clone(), get_address(1))],
        &mut logs.trust,
    );
    let count_ranked_and_alive = |context: &Context| {
        (
            context.membership.view.order.len(),
            context.membership.view.alive.len(),
        )
    };
    run_detectors(&mut members, 3000, true);
    members[0]
        .membership
        .handle_accusation(peer.node, hmesh_identity::NodeId(1));
    run_detectors(&mut members, 500, true);
    assert_eq!(count_ranked_and_alive(&members[0]), (2, 2));
    run_detectors(&mut members, 3000, false);
    assert_eq!(count_ranked_and_alive(&members[0]), (1, 2));
    run_detectors(&mut members, 13_000, false);
    assert_eq!(count_ranked_and_alive(&members[0]), (1, 1));
}

#[test]
fn a_heartbeat_reopens_a_full_window_and_the_other_channel_stays_open() {
    let (mut context, _) = create_node("port");
    let connection = dial_seed(&mut context, LinkKind::Site);
    let list_open_windows = |context: &Context| {
        [Priority::Live, Priority::Backlog]
            .map(|priority| context.links.get(connection).unwrap().has_window(priority))
    };
    context.links.send(
        connection,
        Message::Pieces(Priority::Backlog, vec![0; 1 << 20].into()),
    );
    assert_eq!(list_open_windows(&context), [true, false]);
    let heartbeat = Message::Heartbeat {
        received_bytes: [u64::MAX; 2],
        slack_ms: 0,
        time_scale: 1,
    };
    context.links.record_receipt(connection, &heartbeat, 0);
    assert_eq!(list_open_windows(&context), [true, true]);
}

fn submit_events(
    context: &mut Context,
    origin: &mut Origin,
    event_ids: Range<u32>,
) -> Result<SubmissionId, SubmitError> {
    let contributions = build_contributions(&build_target_key(), event_ids);
    origin.handle_submission(
        context,
        &Vec::from_iter(contributions.iter().map(build_observation)),
    )
}

#[test]
fn only_a_sync_that_began_after_a_submission_acknowledges_it() {
    let storage = MemoryStorage::default();
    let mut context = start_context(issue_node("local", "port"), &storage);
    let mut origin = Origin::new(&mut context);
    let take_token = || storage.lock_content().pending_sync.take().unwrap();
    context.schedule_sync(0);
    context.start_due_sync();
    submit_events(&mut context, &mut origin, 0..1).unwrap();
    context.complete_sync(take_token(), Ok(()));
    assert!(context.outputs.is_empty());
    context.start_due_sync();
    assert_eq!(storage.lock_content().chunks.len(), 1);
    context.complete_sync(take_token(), Ok(()));
    assert!(matches!(
        context.outputs[0],
        Output::Acknowledged { result: Ok(()), .. }
    ));
}

#[test]
fn an_origin_logs_a_repeat_once_and_withholds_most_of_a_flood() {
    let (mut context, _) = create_node("port");
    let mut origin = Origin::new(&mut context);
    for _ in 0..2 {
        submit_events(&mut context, &mut origin, 0..1000).unwrap();
    }
    assert_eq!(context.logs.held.count_entries(), 1000);
    let withheld = context
        .logs
        .select_held(context.identity.site, |log| log.stream == Stream::Withheld);
    assert!(withheld.count_entries() > 900);
}
