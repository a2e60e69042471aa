use std::path::Path;

use hmesh_verdict::alert::Alert;
use serde_json::{Value, json};

use super::alerts::submit_quarantined;
use super::damage::{copy_store, flip_bit};
use super::{DAY_MS, TestServer};
use crate::store::connection::open_connection;
use crate::testing::{build_alert, build_finding, build_position, submit_alert};
use crate::{AlertStoreOptions, Outbox};

#[tokio::test]
async fn a_finding_is_listed_once_and_is_no_alert_incident_or_message() {
    let (_directory, server) = TestServer::start_console().await;
    let outbox = Outbox::new(server.store.clone(), "siem".into());
    for (log_sequence, user_name) in (0..).zip(["a", "b", "a"]) {
        submit_alert(&server.store, log_sequence, build_finding(user_name, 1));
    }
    assert_eq!(server.list_field("findings", "", "sequence").await, [1, 2]);
    assert_eq!(
        server.list_field("findings", "after=1", "finding").await,
        [true]
    );
    assert!(server.list_field("alerts", "", "id").await.is_empty());
    assert!(server.list_field("incidents", "", "id").await.is_empty());
    assert!(outbox.load_entries(8).await.unwrap().is_empty());
    assert!(server.store.get_coverage().contains(build_position(2)));
    let id = build_finding("b", 1).id;
    assert_eq!(
        server.get_json(&format!("/v1/findings/{id}/proof")).await,
        1
    );
    assert_eq!(
        server
            .send_request(&format!("/v1/alerts/{id}"), None)
            .await
            .0,
        404
    );
}

#[tokio::test]
async fn an_alert_supersedes_its_finding_in_either_order_until_it_is_withdrawn() {
    let (_directory, server) = TestServer::start_console().await;
    let unverified = Alert {
        verified: false,
        ..build_alert("c", 1)
    };
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|user_name| build_finding(user_name, 1));
    for (log_sequence, alert) in (0..).zip([
        unverified,
        a,
        build_alert("a", 1),
        build_alert("b", 1),
        b,
        c,
        d,
    ]) {
        submit_alert(&server.store, log_sequence, alert);
    }
    assert_eq!(server.list_field("alerts", "", "sequence").await, [1, 2, 3]);
    assert_eq!(
        json!(server.list_field("findings", "", "superseded").await),
        json!([true, true, true, null])
    );
    submit_quarantined(&server.store, 0);
    for (query, expected) in [
        ("", json!([4, 3])),
        ("include_superseded=true&before=4&limit=2", json!([3, 2])),
    ] {
        let page = server
            .get_json(&format!("/v1/findings/newest?{query}"))
            .await;
        let findings = page["findings"].as_array().unwrap().iter();
        assert_eq!(
            Value::from_iter(findings.map(|finding| finding["sequence"].clone())),
            expected
        );
    }
}

#[tokio::test]
async fn an_unverified_finding_is_replaced_or_withdrawn() {
    let (_directory, server) = TestServer::start_console().await;
    for (log_sequence, user_name) in (0..).zip(["a", "b"]) {
        let finding = Alert {
            verified: false,
            ..build_finding(user_name, 1)
        };
        submit_alert(&server.store, log_sequence, finding);
    }
    submit_alert(&server.store, 0, build_finding("a", 1));
    submit_quarantined(&server.store, 1);
    assert_eq!(server.list_field("findings", "", "verified").await, [true]);
    submit_alert(&server.store, 2, build_finding("b", 1));
    assert_eq!(server.list_field("findings", "", "sequence").await, [1, 3]);
}

#[tokio::test]
async fn a_cursor_resumes_only_in_a_store_with_the_same_findings() {
    let (_first_directory, first) = TestServer::start_console().await;
    let (_second_directory, second) = TestServer::start_console().await;
    for (server, user_names) in [(&first, ["a", "b"]), (&second, ["b", "a"])] {
        for (log_sequence, user_name) in (0..).zip(user_names) {
            submit_alert(&server.store, log_sequence, build_finding(user_name, 1));
        }
    }
    let page = first.get_json("/v1/findings?limit=1").await;
    let query = format!("cursor={}", page["cursor"].as_str().unwrap());
    assert_eq!(first.list_field("findings", &query, "sequence").await, [2]);
    assert_eq!(
        second
            .send_request(&format!("/v1/findings?{query}"), None)
            .await
            .0,
        410
    );
}

#[tokio::test]
async fn a_storm_of_findings_displaces_no_alert_and_a_deleted_one_stays_deleted() {
    const COUNT: u64 = 2000;
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        AlertStoreOptions::for_node(DAY_MS, 1 << 20),
    )
    .await;
    submit_alert(&server.store, 0, build_alert("ops", 1));
    for number in 1..=COUNT {
        submit_alert(&server.store, number, build_finding(&number.to_string(), 1));
        if number % 50 == 0 {
            server.store.flush().await.unwrap();
        }
    }
    // One has a row that outlasts it, and the other is only in the coverage.
    submit_alert(
        &server.store,
        COUNT + 1,
        build_finding(&(COUNT - 300).to_string(), 1),
    );
    submit_alert(&server.store, 1, build_finding("1", 1));
    assert_eq!(
        server.list_field("findings", "", "sequence").await,
        Vec::from_iter(COUNT - 255..=COUNT)
    );
    assert_eq!(server.list_field("alerts", "", "sequence").await, [1]);
}

#[tokio::test]
async fn an_undelivered_finding_is_deleted_only_from_a_full_store_and_is_counted() {
    let directory = tempfile::tempdir().unwrap();
    let options = AlertStoreOptions::for_node(DAY_MS, 1 << 20);
    let server = TestServer::start(directory.path(), options).await;
    let (store, kind) = (server.store.clone(), crate::MessageKind::Findings);
    let outbox = Outbox::for_receiver(store, "siem".into(), "a", kind, |_| true);
    let mut finding_count = 0;
    // The share of findings is 256.
    for (last_number, is_full) in [(400, false), (4000, true)] {
        while finding_count < last_number {
            finding_count += 1;
            submit_alert(
                &server.store,
                finding_count,
                build_finding(&finding_count.to_string(), 1),
            );
            if finding_count % 50 == 0 {
                server.store.flush().await.unwrap();
            }
        }
        let drop_count = server.store.get_metrics().drops["alert_store_full"];
        let entries = outbox.load_entries(1).await.unwrap();
        assert_eq!(entries[0].sequence.cast_unsigned(), drop_count + 1);
        assert_eq!(drop_count > 0, is_full);
    }
}

#[tokio::test]
async fn a_rollback_that_loses_only_findings_changes_the_store_id() {
    let (directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_finding("a", 1));
    let store_id = server.get_json("/v1/findings").await["store_id"].take();
    let restarted = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
    assert_eq!(
        restarted.get_json("/v1/findings").await["store_id"],
        store_id
    );
    let connection = open_connection(&directory.path().join("alerts.sqlite"), 64).unwrap();
    (connection
        .execute_batch("DELETE FROM findings; UPDATE metadata SET last_finding_sequence = 0"))
    .unwrap();
    let restored = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
    submit_alert(&restored.store, 1, build_finding("b", 1));
    let page = restored.get_json("/v1/findings").await;
    assert_ne!(page["store_id"], store_id);
    assert_eq!(page["findings"][0]["sequence"], 2);
}

#[tokio::test]
async fn a_repair_keeps_the_findings() {
    let (directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_finding("a", 1));
    let original = server.get_json("/v1/findings").await;
    server.store.run_checkpoint().await.unwrap();
    let copy = copy_store(directory.path());
    std::fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
    // The first page has the schema.
    flip_bit(&copy.path().join("alerts.sqlite"), 8 * 100);
    let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
    assert!(copy.path().join("alerts.sqlite.corrupt").exists());
    assert_eq!(
        repaired.get_json("/v1/findings").await["findings"],
        original["findings"]
    );
}

#[tokio::test]
async fn schema_version_3_keeps_its_alerts_and_gains_findings() {
    let fixture = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/system/stored_data/v3/console"
    );
    let directory = copy_store(Path::new(fixture));
    let old = open_connection(&directory.path().join("alerts.sqlite"), 64).unwrap();
    let sql = "SELECT user_version, last_sequence FROM pragma_user_version, metadata";
    let (version, last_sequence): (i64, i64) =
        old.query_row(sql, [], |row| row.try_into()).unwrap();
    assert!(version == 3 && last_sequence > 0);
    drop(old);
    for _ in 0..2 {
        let server = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
        submit_alert(&server.store, 0, build_finding("a", 1));
        assert_eq!(server.list_field("findings", "", "sequence").await, [1]);
        assert_eq!(
            server.list_field("alerts", "", "sequence").await,
            Vec::from_iter(1..=last_sequence)
        );
    }
}

#[tokio::test]
async fn schema_version_4_gains_the_chains_of_incidents() {
    let fixture = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../tests/system/stored_data/v3-0.3.2/console"
    );
    let directory = copy_store(Path::new(fixture));
    let server = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
    let detail = server.get_json("/v1/incidents/1").await;
    assert_eq!(detail["chain"], serde_json::json!([]));
}

#[tokio::test]
async fn the_search_finds_a_finding_beyond_its_first_page() {
    let (_directory, server) = TestServer::start_console().await;
    for index in 0..300 {
        let address = format!("10.{}.{}.9", index / 256, index % 256);
        submit_alert(&server.store, index, build_finding(&address, 1));
    }
    let reply = server
        .get_json("/v1/findings/newest?search=(10[.]0.2.9)")
        .await;
    let findings = reply["findings"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(findings.iter().map(|finding| &finding["sequence"])),
        [3]
    );
    assert_eq!(reply["unsearched_before"], Value::Null);
}
