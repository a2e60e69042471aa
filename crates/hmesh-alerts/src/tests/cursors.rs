//! The `cursor` of `/v1/alerts`, and numeric incident ids.

use hmesh_verdict::alert::Alert;
use serde_json::Value;

use super::TestServer;
use super::alerts::{build_unverified_alert, submit_quarantined};
use crate::AlertStoreOptions;
use crate::store::read_clock;
use crate::testing::{TIMESPAN_MS, build_alert, submit_alert};

async fn get_cursor(server: &TestServer, query: &str) -> String {
    let page = server.get_json(&format!("/v1/alerts?{query}")).await;
    format!("cursor={}", page["cursor"].as_str().unwrap())
}

#[tokio::test]
async fn a_cursor_resumes_after_a_withdrawn_alert_and_waits_for_the_next() {
    let (_directory, server) = TestServer::start_console().await;
    let start = get_cursor(&server, "").await;
    submit_alert(&server.store, 0, build_unverified_alert("withdrawn"));
    submit_alert(&server.store, 1, build_alert("second", 1));
    let first = get_cursor(&server, &format!("{start}&limit=1")).await;
    submit_quarantined(&server.store, 0);
    assert_eq!(server.list_field("alerts", &first, "sequence").await, [2]);
    let end = get_cursor(&server, &first).await;
    for query in [&end, "after=2", "after=99"] {
        assert_eq!(get_cursor(&server, query).await, end);
    }
    let query = format!("{end}&wait=60");
    let (sequences, ()) = tokio::join!(server.list_field("alerts", &query, "sequence"), async {
        submit_alert(&server.store, 2, build_alert("third", 1));
    });
    assert_eq!(sequences, [3]);
}

#[tokio::test]
async fn a_cursor_outlasts_the_deletion_of_its_alert() {
    let directory = tempfile::tempdir().unwrap();
    let options = AlertStoreOptions::for_node(-1, u64::MAX);
    let server = TestServer::start(directory.path(), options).await;
    submit_alert(&server.store, 0, build_alert("deleted", 1));
    let cursor = get_cursor(&server, "after=1").await;
    assert!(cursor.starts_with("cursor=1-"), "{cursor}");
    submit_alert(&server.store, 1, build_alert("ahead", 1_000_000));
    assert_eq!(server.list_field("alerts", &cursor, "sequence").await, [2]);
}

#[tokio::test]
async fn a_cursor_is_refused_by_a_store_with_other_earlier_alerts() {
    let mut cursor = None;
    for (user_names, expected_status) in [(["a", "b"], 200), (["c", "b"], 410), (["a", "b"], 200)] {
        let (_directory, server) = TestServer::start_console().await;
        for (number, user_name) in (0..).zip(user_names) {
            submit_alert(&server.store, number, build_alert(user_name, 1));
        }
        let cursor = cursor.get_or_insert(get_cursor(&server, "").await);
        let (status, _) = server
            .send_request(&format!("/v1/alerts?{cursor}"), None)
            .await;
        assert_eq!(status, expected_status);
        for query in [
            "cursor=",
            "cursor=2",
            "cursor=2-x",
            &format!("{cursor}&after=1"),
        ] {
            let (status, _) = server
                .send_request(&format!("/v1/alerts?{query}"), None)
                .await;
            assert_eq!(status, 400, "{query}");
        }
    }
}

#[tokio::test]
async fn an_incident_id_names_its_entity_after_a_refill_in_another_order() {
    let mut ids = Vec::new();
    for window_indexes in [[1, 3, 2], [3, 2, 1]] {
        let (_directory, server) = TestServer::start_console().await;
        for (number, window_index) in (0..).zip(window_indexes) {
            submit_alert(&server.store, number, build_alert("a", window_index));
            ids.extend(server.list_field("incidents", "", "id").await);
        }
        let first_id = &build_alert("a", window_indexes[0]).id[..13];
        let expected_id = i64::from_str_radix(first_id, 16).unwrap();
        for id in &ids {
            let detail = server.get_json(&format!("/v1/incidents/{id}")).await;
            assert_eq!(detail["incident"]["id"], expected_id);
        }
    }
}

#[tokio::test]
async fn incidents_whose_alert_ids_share_52_bits_get_different_ids() {
    let (_directory, server) = TestServer::start_console().await;
    for (number, user_name) in (0..).zip(["a", "b"]) {
        let alert = Alert {
            id: format!("abcdef0123456{number:019}"),
            ..build_alert(user_name, 1)
        };
        submit_alert(&server.store, number, alert);
    }
    let mut names = Vec::<Value>::new();
    for sequence in [1, 2] {
        names.push(server.get_incident(sequence).await["incident"]["entity"]["user.name"].take());
    }
    assert_eq!(names, ["a", "b"]);
}

#[tokio::test]
async fn a_sequence_names_an_incident_unless_the_store_was_refilled() {
    let (_directory, server) = TestServer::start_console().await;
    let window_index = read_clock().0 / TIMESPAN_MS;
    for (number, (window_index, expected_status)) in
        (0..).zip([(window_index + 1, 200), (window_index - 1, 404)])
    {
        submit_alert(&server.store, number, build_alert("a", window_index));
        assert_eq!(
            server.send_request("/v1/incidents/1", None).await.0,
            expected_status
        );
    }
}
