use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use hmesh_proto::Timestamp;

use super::{DAY_MS, TestServer};
use crate::AlertStoreOptions;
use crate::store::read_clock;
use crate::testing::{TIMESPAN_MS, build_alert, submit_alert};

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
    assert_eq!(
        server.list_field("incidents", "search=login", "id").await,
        [2]
    );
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
#[should_panic(expected = "the deleted alert was inserted again")]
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
