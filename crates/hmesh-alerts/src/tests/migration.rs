use std::collections::BTreeSet;
use std::path::Path;

use hmesh_verdict::alert::Timestamp;
use serde_json::{Value, json};

use super::TestServer;
use super::damage::copy_store;
use crate::store::columns::{Document, get_document};
use crate::store::connection::open_connection;
use crate::testing::{build_alert, copy_annotations, submit_alert};
use crate::{AlertStoreOptions, Outbox, StoredAlert};

const FIXTURE_DIRECTORY: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/system/stored_data/v1/console"
);

#[tokio::test]
async fn schema_version_1_keeps_ids_states_proofs_and_output_queues() {
    let directory = copy_store(Path::new(FIXTURE_DIRECTORY));
    let old = rusqlite::Connection::open(directory.path().join("alerts.sqlite")).unwrap();
    old.execute_batch(
        "INSERT INTO outputs VALUES ('siem', 2); INSERT INTO outbox VALUES ('siem', 3, 1);
         UPDATE incidents SET document = json_set(document, '$.state', 'acknowledged') WHERE id = 2",
    )
    .unwrap();
    let sql = "SELECT store_id, id, proof FROM metadata, alerts WHERE sequence = 1";
    let (store_id, alert_id, proof): (String, String, Vec<u8>) =
        old.query_row(sql, [], |row| row.try_into()).unwrap();
    drop(old);
    // An interrupted migration leaves this file.
    std::fs::write(directory.path().join("alerts.sqlite.new"), [7; 5000]).unwrap();

    for _ in 0..2 {
        let server = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
        let page = server.get_json("/v1/alerts").await;
        assert_eq!(
            json!([page["store_id"], page["alerts"][0]["id"]]),
            json!([store_id, alert_id])
        );
        assert_eq!(server.list_field("incidents", "", "id").await, [2, 1]);
        assert_eq!(
            server.list_field("incidents", "", "state").await,
            ["acknowledged", "closed"]
        );
        assert!(!server.store.get_coverage().is_empty());
        let response = server
            .client
            .get(format!("{}/v1/alerts/{alert_id}/proof", server.url))
            .send();
        assert_eq!(response.await.unwrap().bytes().await.unwrap(), proof);
        let entries = Outbox::new(server.store.clone(), "siem".to_owned())
            .load_entries(8)
            .await
            .unwrap();
        let queued = entries
            .iter()
            .map(|entry| (entry.sequence, entry.failure_count));
        assert_eq!(Vec::from_iter(queued), [(1, 3)]);
    }
}

#[tokio::test]
async fn a_damaged_database_of_version_1_keeps_its_other_alerts_and_states() {
    let directory = copy_store(Path::new(FIXTURE_DIRECTORY));
    let sql = "UPDATE alerts SET document = substr(document, 2) WHERE sequence = 2";
    rusqlite::Connection::open(directory.path().join("alerts.sqlite"))
        .and_then(|old| old.execute(sql, []))
        .unwrap();
    let server = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        [Value::from("closed")]
    );
    assert!(server.store.get_coverage().is_empty());
}

#[tokio::test]
async fn schema_version_2_keeps_ids_and_output_progress_and_lists_each_event_once() {
    let directory = copy_store(Path::new(&FIXTURE_DIRECTORY.replace("/v1/", "/v2/")));
    let old = open_connection(&directory.path().join("alerts.sqlite"), 64).unwrap();
    let sql = "SELECT document FROM alerts WHERE sequence = 1";
    let mut stored: StoredAlert = old.query_row(sql, [], get_document).unwrap();
    let expected_evidence = json!(stored.alert.evidence);
    stored.alert.evidence = (stored.alert.evidence.iter())
        .flat_map(|item| vec![item.clone(); 3])
        .collect();
    stored.alert.evidence_count *= 3;
    old.execute(
        "UPDATE alerts SET document = ? WHERE sequence = 1",
        [Document(&stored)],
    )
    .unwrap();
    old.execute_batch(
        "INSERT INTO outputs SELECT 'siem', last_sequence FROM metadata;
         INSERT INTO outbox VALUES ('siem', 3, 1)",
    )
    .unwrap();
    let sql = "SELECT last_sequence, (SELECT max(id) FROM incidents) FROM metadata";
    let (last_sequence, last_id): (i64, i64) =
        old.query_row(sql, [], |row| row.try_into()).unwrap();
    assert!(last_sequence > 1);
    drop(old);

    let server = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
    let page = server.get_json("/v1/alerts?limit=1").await;
    assert_eq!(page["alerts"][0]["evidence"], expected_evidence);
    assert_eq!(
        page["alerts"][0]["evidence_count"],
        expected_evidence.as_array().unwrap().len()
    );
    let query = format!("cursor={}", page["cursor"].as_str().unwrap());
    let sequences = server.list_field("alerts", &query, "sequence").await;
    assert_eq!(sequences, Vec::from_iter(2..=last_sequence));
    let detail = server.get_json(&format!("/v1/incidents/{last_id}")).await;
    assert_eq!(detail["incident"]["id"], last_id);
    submit_alert(&server.store, 0, build_alert("new", 1));
    assert!(server.get_incident_id(last_sequence + 1).await > 1 << 32);

    // A console with a new disk learns what release 0.2 had delivered.
    let (_directory, refilled) = TestServer::start_console().await;
    let expected = [stored.alert.id, build_alert("new", 1).id];
    for (number, alert) in (0..).zip(
        server.get_json("/v1/alerts").await["alerts"]
            .as_array()
            .unwrap(),
    ) {
        submit_alert(
            &refilled.store,
            number,
            serde_json::from_value(alert.clone()).unwrap(),
        );
    }
    for console in [&server, &refilled] {
        let entries = Outbox::new(console.store.clone(), "siem".into())
            .load_entries(64)
            .await
            .unwrap();
        let ids = BTreeSet::from_iter(
            entries
                .into_iter()
                .map(|entry| entry.message.as_alert().unwrap().alert.id.clone()),
        );
        assert_eq!(ids, expected.clone().into());
        copy_annotations(&console.store, &refilled.store).await;
    }
}

/// Closes incident 1 after an upgrade, goes back to version 1, which then has `state` for it and gets
/// another alert, and upgrades again. Returns the console once the mesh has returned the close.
async fn upgrade_twice(state: &str) -> ([tempfile::TempDir; 2], TestServer) {
    let directories = [(); 2].map(|()| copy_store(Path::new(FIXTURE_DIRECTORY)));
    let first = TestServer::start(directories[0].path(), AlertStoreOptions::for_console()).await;
    let last_sequence = first.get_incident(1).await["incident"]["last_sequence"].as_i64();
    for state in ["open", "closed"] {
        assert_eq!(first.put_state(1, state, last_sequence.unwrap()).await, 200);
    }
    let history = first.get_incident(1).await["history"].take();
    let closed_at: Timestamp = serde_json::from_value(history[2]["time"].clone()).unwrap();
    let sql = "UPDATE incidents SET document = iif(
                   id = 1, json_set(document, '$.state', ?), json_set(document, '$.received_at', ?))";
    rusqlite::Connection::open(directories[1].path().join("alerts.sqlite"))
        .and_then(|old| old.execute(sql, [state, &Timestamp(closed_at.0 + 1000).to_string()]))
        .unwrap();
    let second = TestServer::start(directories[1].path(), AlertStoreOptions::for_console()).await;
    copy_annotations(&first.store, &second.store).await;
    (directories, second)
}

#[tokio::test]
async fn a_second_upgrade_keeps_the_state_that_was_set_after_going_back() {
    let (_directories, server) = upgrade_twice("acknowledged").await;
    let incident = server.get_incident(1).await["incident"].take();
    assert_eq!(incident["state"], "acknowledged");
}

#[tokio::test]
async fn a_close_of_the_first_upgrade_returns_and_hides_no_later_alert() {
    let (_directories, server) = upgrade_twice("open").await;
    let incident = server.get_incident(1).await["incident"].take();
    assert_eq!(incident["state"], "closed");
    let mut alert: hmesh_verdict::alert::Alert =
        serde_json::from_value(server.get_json("/v1/alerts").await["alerts"][0].take()).unwrap();
    alert.id = build_alert("new", 1).id;
    submit_alert(&server.store, 0, alert);
    assert_eq!(server.get_incident(1).await["incident"]["state"], "open");
}
