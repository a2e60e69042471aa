use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use hmesh_verdict::alert::{Alert, Timestamp};

use super::alerts::{build_unverified_alert, submit_quarantined};
use super::{DAY_MS, TestServer};
use crate::AlertStoreOptions;
use crate::store::metadata::get_last_sequence;
use crate::store::read_clock;
use crate::testing::{TIMESPAN_MS, build_alert, build_position, submit_alert};

#[tokio::test]
async fn a_node_deletes_expired_incidents_and_never_reuses_their_sequences() {
    let directory = tempfile::tempdir().unwrap();
    let server =
        TestServer::start(directory.path(), AlertStoreOptions::for_node(-1, u64::MAX)).await;
    submit_alert(&server.store, 0, build_alert("expired", 1));
    assert!(server.list_field("alerts", "", "id").await.is_empty());
    submit_alert(
        &server.store,
        1,
        build_alert("ahead", read_clock().0 / TIMESPAN_MS + 1),
    );
    assert_eq!(server.list_field("alerts", "", "sequence").await, [2]);
    assert_eq!(server.list_first_sequences("search=login").await, [2]);
}

#[tokio::test]
async fn a_clock_step_deletes_nothing_even_across_a_restart() {
    static STEP_MS: AtomicI64 = AtomicI64::new(0);
    let mut options = AlertStoreOptions::for_node(21 * DAY_MS, u64::MAX);
    options.read_clock = || Timestamp(read_clock().0 + STEP_MS.load(Relaxed));
    let (directory, window) = (tempfile::tempdir().unwrap(), read_clock().0 / TIMESPAN_MS);
    let server = TestServer::start(directory.path(), options).await;
    submit_alert(&server.store, 0, build_alert("a", window));
    assert_eq!(server.put_state(1, "acknowledged", 1).await, 200);

    STEP_MS.store(30 * DAY_MS, Relaxed);
    submit_alert(&server.store, 1, build_alert("b", window));
    server.store.flush().await.unwrap();
    let restarted = TestServer::start(directory.path(), options).await;
    submit_alert(&restarted.store, 2, build_alert("c", window + 30 * 24));
    assert_eq!(
        restarted.list_field("incidents", "", "state").await,
        ["open", "open", "acknowledged"]
    );
}

#[tokio::test]
async fn a_full_store_deletes_its_oldest_incidents_and_counts_them() {
    const MAX_BYTES: u64 = 256 << 10;
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        AlertStoreOptions::for_node(DAY_MS, MAX_BYTES),
    )
    .await;
    for number in 1..=1000 {
        submit_alert(&server.store, number, build_alert(&number.to_string(), 1));
        if number % 20 == 0 {
            server.store.flush().await.unwrap();
        }
    }
    let evicted_count = server.store.get_metrics().drops["alert_store_full"];
    assert!((1..1000).contains(&evicted_count));
    assert_eq!(
        server.list_field("alerts", "", "sequence").await,
        Vec::from_iter(evicted_count + 1..=1000)
    );
    server.store.run_checkpoint().await.unwrap();
    let file_bytes = directory
        .path()
        .join("alerts.sqlite")
        .metadata()
        .unwrap()
        .len();
    assert!(file_bytes < MAX_BYTES * 5 / 4, "{file_bytes}");
    assert!(server.store.get_used_bytes() > file_bytes);
}

#[tokio::test]
async fn a_revocation_does_not_insert_a_deleted_alert_again() {
    let directory = tempfile::tempdir().unwrap();
    let server =
        TestServer::start(directory.path(), AlertStoreOptions::for_node(-1, u64::MAX)).await;
    for revoked in [false, true] {
        let mut alert = build_alert("expired", 1);
        alert.revoked = revoked;
        submit_alert(&server.store, 0, alert);
        assert!(server.list_field("alerts", "", "id").await.is_empty());
    }
    let next_window = read_clock().0 / TIMESPAN_MS + 1;
    submit_alert(&server.store, 1, build_alert("ahead", next_window));
    let sequences = server.list_field("alerts", "", "sequence").await;
    assert!(sequences == [2], "the deleted alert was inserted again");
}

/// Starts a node that deletes each alert of 1970 in the commit that inserts it.
async fn start_expiring_node() -> (tempfile::TempDir, TestServer) {
    let directory = tempfile::tempdir().unwrap();
    let options = AlertStoreOptions::for_node(-1, u64::MAX);
    let server = TestServer::start(directory.path(), options).await;
    (directory, server)
}

/// Commits `alert` as the verdict at `log_sequence`, and returns whether it got a sequence.
async fn commit_alert(server: &TestServer, log_sequence: u64, alert: Alert) -> bool {
    let former_sequence = server.store.read(get_last_sequence).await.unwrap();
    submit_alert(&server.store, log_sequence, alert);
    server.store.read(get_last_sequence).await.unwrap() > former_sequence
}

#[tokio::test]
async fn a_verdict_that_leaves_the_quarantine_is_inserted_only_if_it_was_never_listed() {
    let (_directory, server) = start_expiring_node().await;
    assert!(commit_alert(&server, 0, build_alert("deleted", 1)).await);
    for log_sequence in [0, 1, 0, 1] {
        submit_quarantined(&server.store, log_sequence);
        server.store.flush().await.unwrap();
    }
    let quarantine = server.get_json("/v1/quarantine").await.to_string();
    assert!(quarantine.contains("bad signature") && !quarantine.contains("was_listed"));
    assert!(!commit_alert(&server, 0, build_alert("deleted", 1)).await);
    assert!(commit_alert(&server, 1, build_alert("unlisted", 1)).await);
    assert!(!commit_alert(&server, 1, build_alert("unlisted", 1)).await);
}

/// Quarantines the verdicts at 0 and 1, and evicts the entry of the first.
async fn start_node_with_evicted_entry() -> (tempfile::TempDir, TestServer) {
    let (directory, server) = start_expiring_node().await;
    (0..2).for_each(|log_sequence| submit_quarantined(&server.store, log_sequence));
    let eviction = (server.store)
        .write(|transaction| transaction.execute("DELETE FROM quarantine WHERE id = 1", []));
    assert_eq!(eviction.await.unwrap(), 1);
    (directory, server)
}

#[tokio::test]
async fn a_verdict_whose_quarantine_entry_was_evicted_is_inserted() {
    let (_directory, server) = start_node_with_evicted_entry().await;
    assert!(commit_alert(&server, 0, build_alert("unlisted", 1)).await);
}

#[tokio::test]
async fn the_verdict_of_a_deleted_unverified_alert_is_final() {
    let (_directory, server) = start_expiring_node().await;
    submit_quarantined(&server.store, 1);
    for (log_sequence, user_name) in [(0, "deleted"), (1, "once-quarantined")] {
        assert!(commit_alert(&server, log_sequence, build_unverified_alert(user_name)).await);
        assert!(!commit_alert(&server, log_sequence, build_unverified_alert(user_name)).await);
        assert!((server.store.get_coverage()).contains(build_position(log_sequence)));
    }
    let listed = Alert {
        verified: false,
        ..build_alert("ahead", read_clock().0 / TIMESPAN_MS + 1)
    };
    assert!(commit_alert(&server, 2, listed).await);
    assert!(!server.store.get_coverage().contains(build_position(2)));
}

#[tokio::test]
async fn a_node_keeps_the_coverage_of_an_inactive_log_beyond_its_retention_period() {
    let directory = tempfile::tempdir().unwrap();
    let options = AlertStoreOptions::for_node(100 * DAY_MS, u64::MAX);
    let server = TestServer::start(directory.path(), options).await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    for is_expected in [true, false] {
        let sql = "UPDATE coverage SET updated_at = updated_at - 100 * 86400";
        let update = (server.store).write(|transaction| transaction.execute(sql, []));
        assert_eq!(update.await.unwrap(), 1);
        let coverage = server.store.get_coverage();
        assert_eq!(coverage.contains(build_position(0)), is_expected);
    }
}

#[tokio::test]
async fn a_deletion_makes_every_verdict_of_an_episode_final_unless_its_alert_was_withdrawn() {
    let (_directory, server) = start_expiring_node().await;
    // One commit has all of these.
    for (log_sequence, user_name) in (0..).zip(["verified", "verified", "withdrawn", "withdrawn"]) {
        submit_alert(
            &server.store,
            log_sequence,
            build_unverified_alert(user_name),
        );
    }
    submit_alert(&server.store, 4, build_alert("verified", 1));
    submit_quarantined(&server.store, 2);
    server.store.flush().await.unwrap();
    for log_sequence in 0..2 {
        assert!(!commit_alert(&server, log_sequence, build_unverified_alert("verified")).await);
    }
    assert!(commit_alert(&server, 3, build_unverified_alert("withdrawn")).await);
}

#[tokio::test]
async fn a_deleted_alert_is_not_inserted_again_after_a_quarantine_entry_was_evicted() {
    let (_directory, server) = start_node_with_evicted_entry().await;
    assert!(commit_alert(&server, 2, build_alert("deleted", 1)).await);
    let is_inserted = commit_alert(&server, 2, build_alert("deleted", 1)).await;
    assert!(!is_inserted, "the deleted alert was inserted again");
}

#[tokio::test]
async fn a_new_verdict_of_a_deleted_episode_is_not_listed() {
    let (_directory, server) = start_expiring_node().await;
    assert!(commit_alert(&server, 0, build_alert("deleted", 1)).await);
    assert!(!commit_alert(&server, 1, build_alert("deleted", 1)).await);
}

#[tokio::test]
async fn tombstones_are_bounded_and_the_coverage_stands_in_for_evicted_ones() {
    let directory = tempfile::tempdir().unwrap();
    // Room for 10 tombstones.
    let server = TestServer::start(directory.path(), AlertStoreOptions::for_node(-1, 16_000)).await;
    for number in 0..30 {
        assert!(commit_alert(&server, number, build_alert(&number.to_string(), 1)).await);
    }
    let count = (server.store).read(|connection| {
        connection.query_row("SELECT count(*) FROM listings", [], |row| {
            row.get::<_, i64>(0)
        })
    });
    assert_eq!(count.await.unwrap(), 11);
    assert!(!commit_alert(&server, 0, build_alert("0", 1)).await);
}

#[tokio::test]
#[should_panic(expected = "a deleted episode is listed again")]
async fn a_new_verdict_of_an_episode_whose_tombstone_was_evicted_is_not_listed() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(directory.path(), AlertStoreOptions::for_node(-1, 16_000)).await;
    for number in 0..30 {
        commit_alert(&server, number, build_alert(&number.to_string(), 1)).await;
    }
    let is_listed = commit_alert(&server, 30, build_alert("0", 1)).await;
    assert!(!is_listed, "a deleted episode is listed again");
}
