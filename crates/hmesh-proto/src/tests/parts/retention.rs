//! Expiry and the disk budget.

use super::*;
use crate::site::retention::Retention;
use crate::timing::DAY_MS;
use crate::{Stream, SubmitError};

#[test]
fn a_full_archive_refuses_events_until_it_is_clearly_below_the_limit() {
    let storage = MemoryStorage::default();
    let mut context = start_context(issue_node("local", "port"), &storage);
    context.config.disk_budget_mib = Some(100);
    let mut retention = Retention::new(&mut context);
    store_events(&mut context, &issue_node("origin", "port"), 0..1);
    context.logs.store_replicas();
    let refusals = [89, 91, 89, 80].map(|used_mib| {
        storage.lock_content().bytes_per_entry = used_mib << 20;
        assert!(
            !retention.review_budget(&mut context),
            "an archive deletes nothing early"
        );
        matches!(
            retention.check_space(&context),
            Err(SubmitError::DiskBudget { .. })
        )
    });
    assert_eq!(refusals, [false, true, true, false]);
}

#[test]
fn evidence_expires_and_an_undelivered_verdict_does_not() {
    let (mut context, mut replicas) = create_node("port");
    let mut retention = Retention::new(&mut context);
    store_events(&mut context, &issue_node("origin", "port"), 0..1);
    let verdict = build_verdict(&build_target_key(), Default::default()).sign(&context.credentials);
    context.append_entries(context.identity.site, Stream::Verdict, [verdict]);
    for expected in [&[Stream::Verdict, Stream::Evidence][..], &[Stream::Verdict]] {
        advance_time(&mut context, 20 * DAY_MS);
        context.logs.evict_chunks(context.clock_ms);
        retention.expire_data(&mut context, &mut replicas, &Replicator::default());
        assert_eq!(
            Vec::from_iter(context.logs.held.iter_logs().map(|log| log.stream)),
            expected
        );
    }
}

#[test]
fn subscriptions_list_a_deleted_log_for_at_most_a_retention_period() {
    let (mut context, mut replicas) = create_node("port");
    let mut retention = Retention::new(&mut context);
    let origin = issue_node("origin", "mirrored-port");
    store_events(&mut context, &origin, 0..1);
    context.logs.history.floor_ms = START_MS + DAY_MS;
    let covered_counts = [(); 2].map(|()| {
        advance_time(&mut context, 15 * DAY_MS);
        context.logs.evict_chunks(context.clock_ms);
        let replicator = Default::default();
        retention.expire_data(&mut context, &mut replicas, &replicator);
        assert!(context.logs.held.is_empty());
        (context
            .logs
            .select_covered(origin.identity().site, |_| true))
        .count_entries()
    });
    assert_eq!(covered_counts, [1, 0]);
}
