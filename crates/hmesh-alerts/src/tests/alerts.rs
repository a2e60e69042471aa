use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use hmesh_verdict::alert::{Alert, AlertEvidence, Timestamp, VerdictOutcome};
use serde_json::json;

use super::{DAY_MS, TestServer};
use crate::testing::{build_alert, build_position, submit_alert};
use crate::{AlertStore, AlertStoreOptions, Outbox};

pub(super) fn build_unverified_alert(user_name: &str) -> Alert {
    Alert {
        verified: false,
        ..build_alert(user_name, 1)
    }
}

pub(super) fn submit_quarantined(store: &AlertStore, log_sequence: u64) {
    let outcome = VerdictOutcome::Quarantined {
        origin: "port-01-009".to_owned(),
        reason: "bad signature".to_owned(),
        voided_alert_id: None,
    };
    store.submit(build_position(log_sequence), Box::new(outcome));
}

#[tokio::test]
async fn each_episode_is_listed_once_in_sequence_order() {
    let (_directory, server) = TestServer::start_console().await;
    for (log_sequence, user_name) in (0..).zip(["a", "b", "a", "c", "b"]) {
        submit_alert(&server.store, log_sequence, build_alert(user_name, 1));
    }
    assert_eq!(server.list_field("alerts", "", "sequence").await, [1, 2, 3]);
    let page = server.get_json("/v1/alerts?after=1&limit=1").await;
    assert_eq!(page["store_id"].as_str().unwrap().len(), 32);
    assert_eq!(page["alerts"].as_array().unwrap().len(), 1);
    assert_eq!(page["alerts"][0]["entity"], json!({"user.name": "b"}));
    assert_eq!(page["alerts"][0]["event_time"], "1970-01-01T01:00:02.000Z");
}

#[tokio::test]
async fn a_long_poll_ignores_duplicates_and_returns_the_first_new_alert() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        AlertStoreOptions::for_node(DAY_MS, u64::MAX),
    )
    .await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert!(
        server
            .list_field("alerts", "after=1&wait=0.05", "id")
            .await
            .is_empty()
    );
    let (sequences, ()) = tokio::join!(
        server.list_field("alerts", "after=1&wait=30", "sequence"),
        async {
            for (log_sequence, user_name) in [(1, "a"), (2, "b")] {
                tokio::time::sleep(Duration::from_millis(100)).await;
                submit_alert(&server.store, log_sequence, build_alert(user_name, 1));
            }
        }
    );
    assert_eq!(sequences, [2]);
}

#[tokio::test]
async fn a_crash_keeps_served_alerts_and_leaves_the_others_out_of_the_coverage() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        AlertStoreOptions::for_node(DAY_MS, u64::MAX),
    )
    .await;
    submit_alert(&server.store, 0, build_alert("served", 1));
    submit_alert(&server.store, 1, build_unverified_alert("unverified"));
    submit_quarantined(&server.store, 2);
    let served = server.get_json("/v1/alerts").await;
    submit_alert(&server.store, 3, build_alert("never-served", 1));

    let restarted = TestServer::start(
        directory.path(),
        AlertStoreOptions::for_node(DAY_MS, u64::MAX),
    )
    .await;
    assert_eq!(restarted.get_json("/v1/alerts").await, served);
    let coverage = restarted.store.get_coverage();
    let covered = [0, 1, 2, 3].map(|sequence| coverage.contains(build_position(sequence)));
    assert_eq!(covered, [true, false, true, false]);
}

#[tokio::test]
async fn a_failed_commit_loses_nothing_and_leaves_stored_alerts_readable() {
    let (directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    server.store.flush().await.unwrap();
    let connection = rusqlite::Connection::open(directory.path().join("alerts.sqlite")).unwrap();
    let sql = "CREATE TRIGGER fault AFTER UPDATE ON metadata BEGIN SELECT raise(FAIL, 'full'); END";
    connection.execute_batch(sql).unwrap();
    submit_alert(&server.store, 1, build_alert("b", 1));
    assert!(server.store.flush().await.is_err());
    assert_eq!(server.list_field("alerts", "", "sequence").await, [1]);
    connection.execute_batch("DROP TRIGGER fault").unwrap();
    assert_eq!(server.list_field("alerts", "", "sequence").await, [1, 2]);
}

#[tokio::test]
async fn a_verified_verdict_upgrades_an_unverified_alert_in_place() {
    let (_directory, server) = TestServer::start_console().await;
    let path = format!("/v1/alerts/{}", build_alert("a", 1).id);
    submit_alert(&server.store, 0, build_unverified_alert("a"));
    let mut expected = server.get_json(&path).await;
    assert_eq!(expected["verified"], false);

    submit_alert(&server.store, 1, build_alert("a", 1));
    submit_alert(&server.store, 2, build_unverified_alert("a"));
    submit_quarantined(&server.store, 0);
    expected["verified"] = json!(true);
    assert_eq!(
        server.get_json("/v1/alerts").await["alerts"],
        json!([expected])
    );
    assert_eq!(server.get_json(&format!("{path}/proof")).await, 1);
    assert_eq!(server.list_field("incidents", "", "alert_count").await, [1]);
}

#[tokio::test]
async fn only_the_revocation_of_its_own_verdict_marks_a_listed_alert() {
    let (_directory, server) = TestServer::start_console().await;
    let build_revoked_alert = |user_name, decider: &str| Alert {
        revoked: true,
        detected_by: decider.to_owned(),
        ..build_alert(user_name, 1)
    };
    submit_alert(&server.store, 0, build_alert("a", 1));
    submit_alert(&server.store, 1, build_alert("b", 1));
    submit_alert(&server.store, 0, build_revoked_alert("a", "port-01-002"));
    submit_alert(&server.store, 2, build_revoked_alert("b", "port-01-003"));
    assert_eq!(
        server.list_field("alerts", "", "revoked").await,
        [true, false]
    );
    let incident = server.get_incident(1).await["incident"].take();
    assert_eq!(incident["flags"], json!(["revoked"]));
    assert_eq!(incident["alert_count"], 1);
}

#[tokio::test]
async fn a_quarantined_verdict_withdraws_its_alert_and_blocks_no_other() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_unverified_alert("a"));
    submit_quarantined(&server.store, 0);
    submit_quarantined(&server.store, 0);
    assert!(server.list_field("alerts", "", "id").await.is_empty());
    let quarantine = server.get_json("/v1/quarantine").await;
    assert_eq!(quarantine["quarantined_count"], 1);
    assert_eq!(quarantine["verdicts"][0]["reason"], "bad signature");

    submit_alert(&server.store, 1, build_alert("a", 1));
    assert_eq!(
        server.list_field("alerts", "after=1", "verified").await,
        [true]
    );
    assert_eq!(server.get_incident(1).await["alerts"][1]["withdrawn"], true);
}

#[tokio::test]
async fn extreme_values_in_one_alert_block_no_other() {
    let (_directory, server) = TestServer::start_console().await;
    let mut extreme = build_unverified_alert("a\0\"\u{f0000}");
    (extreme.score, extreme.threshold) = (f64::NAN, f64::INFINITY);
    (extreme.window.start, extreme.window.end) = (Timestamp(i64::MIN), Timestamp(i64::MAX));
    submit_alert(&server.store, 0, extreme.clone());
    submit_alert(
        &server.store,
        1,
        Alert {
            verified: true,
            ..extreme.clone()
        },
    );
    submit_alert(&server.store, 2, build_alert("b", 1));
    assert_eq!(
        server.list_field("alerts", "", "verified").await,
        [true, true]
    );
    assert_eq!(server.list_first_sequences("").await, [2, 1]);
}

#[tokio::test]
async fn lines_are_returned_in_evidence_order_with_their_status() {
    let (_directory, server) = TestServer::start_console().await;
    let mut alert = build_alert("a", 1);
    let port_evidence = alert.evidence[0].clone();
    alert
        .evidence
        .extend((2..100).map(|fingerprint| AlertEvidence {
            fingerprint,
            ..port_evidence.clone()
        }));
    submit_alert(&server.store, 0, alert.clone());
    let lines = &server
        .get_json(&format!("/v1/alerts/{}/lines", alert.id))
        .await["lines"];
    assert_eq!(lines[1], json!({"status": "unreachable"}));
    assert_eq!(lines[2], json!({"status": "not_kept"}));
    assert_eq!(
        lines[99],
        json!({"status": "found", "line": "port-01-001 99", "truncated": false, "verified": true})
    );
}

#[tokio::test]
async fn a_line_without_a_stored_line_fingerprint_is_found_by_its_event() {
    let (_directory, server) = TestServer::start_console().await;
    let mut alert = build_alert("a", 1);
    alert.evidence = Vec::from(
        [(1, 3), (5, 2), (4, 6)].map(|(fingerprint, line_fingerprint)| AlertEvidence {
            fingerprint,
            line_fingerprint: Some(line_fingerprint),
            ..alert.evidence[0].clone()
        }),
    );
    submit_alert(&server.store, 0, alert.clone());
    let path = format!("/v1/alerts/{}/lines", alert.id);
    let lines = &server.get_json(&path).await["lines"];
    assert_eq!(lines[0]["line"], "port-01-001 3");
    assert_eq!(lines[1]["line"], "port-01-001 5");
    assert_eq!(lines[2], json!({"status": "not_kept"}));
}

#[tokio::test]
async fn bad_requests_get_a_json_error_that_names_the_cause() {
    let (_directory, server) = TestServer::start_console().await;
    for (path, expected_status, expected_text) in [
        ("/v1/alerts?after=-1", 400, "after"),
        ("/v1/alerts?limit=many", 400, "limit"),
        ("/v1/alerts?wait=NaN", 400, "wait"),
        ("/v1/alerts/abc/proof", 404, "abc"),
        ("/v1/incidents?state=done", 400, "done"),
        ("/v1/incidents?level=severe", 400, "severe"),
        (
            &format!("/v1/incidents?search={:300}x", 0),
            400,
            "limit is 256",
        ),
        ("/v1/incidents/7", 404, "7"),
    ] {
        let (status, body) = server.send_request(path, None).await;
        assert_eq!(status, expected_status, "{path}");
        assert!(
            body["error"].as_str().unwrap().contains(expected_text),
            "{body}"
        );
    }
}

#[test]
fn a_newer_schema_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || AlertStore::open(directory.path(), AlertStoreOptions::for_console());
    let store = open_store().unwrap();
    let connection = rusqlite::Connection::open(directory.path().join("alerts.sqlite")).unwrap();
    connection.pragma_update(None, "user_version", 99).unwrap();
    drop((connection, store));
    let message = open_store().err().unwrap().to_string();
    assert!(
        message.contains("alerts.sqlite: schema version is 99"),
        "{message}"
    );
}

#[tokio::test]
async fn an_output_receives_an_alert_again_once_it_is_verified() {
    for is_verified_during_delivery in [false, true] {
        let (_directory, server) = TestServer::start_console().await;
        let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
        submit_alert(&server.store, 0, build_unverified_alert("a"));
        let mut received = Vec::new();
        for _ in 0..3 {
            let entries = outbox.load_entries(8).await.unwrap();
            received.extend(
                entries
                    .iter()
                    .map(|entry| entry.message.as_alert().unwrap().alert.verified),
            );
            if is_verified_during_delivery {
                submit_alert(&server.store, 0, build_alert("a", 1));
            }
            outbox.record_results(entries, Vec::new()).await.unwrap();
            submit_alert(&server.store, 0, build_alert("a", 1));
        }
        assert_eq!(received, [false, true]);
    }
}

#[tokio::test]
async fn the_database_and_its_wal_are_private_to_their_owner() {
    let (directory, _server) = TestServer::start_console().await;
    for name in [
        "alerts.sqlite",
        "alerts.sqlite-wal",
        "alerts.sqlite.sequence",
    ] {
        let mode = directory.path().join(name).metadata().unwrap().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
}

#[tokio::test]
async fn a_background_checkpoint_moves_alerts_into_the_database_file() {
    let (directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    server.store.flush().await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let copy_directory = tempfile::tempdir().unwrap();
    let [source, destination] =
        [&directory, &copy_directory].map(|parent| parent.path().join("alerts.sqlite"));
    std::fs::copy(source, destination).unwrap();
    let copy = TestServer::start(copy_directory.path(), AlertStoreOptions::for_console()).await;
    assert_eq!(copy.list_field("alerts", "", "sequence").await, [1]);
}

#[tokio::test]
async fn a_verdict_that_another_release_quarantined_is_checked_again_once() {
    let (directory, server) = TestServer::start_console().await;
    let list_covered = async || {
        server.store.flush().await.unwrap();
        let coverage = server.store.get_coverage();
        [0, 1, 2].map(|sequence| coverage.contains(build_position(sequence)))
    };
    (0..3).for_each(|sequence| submit_quarantined(&server.store, sequence));
    let mut expected = server.get_json("/v1/quarantine").await;
    // Release 0.2.1 wrote no `release`.
    let sql = "UPDATE quarantine SET document = json_remove(document, '$.release')";
    let connection = rusqlite::Connection::open(directory.path().join("alerts.sqlite")).unwrap();
    connection.execute(sql, []).unwrap();
    assert_eq!(list_covered().await, [false; 3]);

    submit_alert(&server.store, 0, build_alert("a", 1));
    submit_alert(&server.store, 1, build_unverified_alert("b"));
    submit_quarantined(&server.store, 2);
    assert_eq!(list_covered().await, [true, false, true]);
    expected["verdicts"].as_array_mut().unwrap().pop();
    assert_eq!(server.get_json("/v1/quarantine").await, expected);

    // A revocation voids the accepted verdict.
    submit_quarantined(&server.store, 0);
    let quarantine = server.get_json("/v1/quarantine").await;
    assert_eq!(quarantine["verdicts"].as_array().unwrap().len(), 3);
}
