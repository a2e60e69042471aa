use std::collections::BTreeSet;

use hmesh_proto::Alert;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

use super::TestServer;
use crate::StoreOptions;
use crate::store::read_clock;
use crate::testing::{TIMESPAN_MS, build_alert, submit_alert};

async fn put_state(server: &TestServer, id: i64, state: &str, last_sequence: i64) -> u16 {
    let body = json!({"state": state, "last_sequence": last_sequence});
    let path = format!("/v1/incidents/{id}/state");
    server.send_request(&path, Some(body)).await.0
}

#[tokio::test]
async fn a_new_alert_reopens_a_closed_incident_but_not_an_acknowledged_one() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert_eq!(put_state(&server, 1, "acknowledged", 1).await, 200);
    submit_alert(&server.store, 1, build_alert("a", 2));
    assert_eq!(put_state(&server, 1, "closed", 1).await, 409);
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        ["acknowledged"]
    );

    assert_eq!(put_state(&server, 1, "closed", 2).await, 200);
    submit_alert(&server.store, 2, build_alert("a", 2));
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        ["closed"]
    );
    submit_alert(&server.store, 3, build_alert("a", 3));
    assert_eq!(
        server.get_json("/v1/incidents").await["counts"]["state"],
        json!({"open": 1})
    );
}

#[tokio::test]
async fn a_late_episode_merges_two_incidents_and_both_ids_stay_valid() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    submit_alert(&server.store, 1, build_alert("a", 3));
    assert_eq!(server.list_field("incidents", "", "id").await, [2, 1]);
    submit_alert(&server.store, 2, build_alert("a", 2));
    let merged = server.get_json("/v1/incidents/2").await;
    assert_eq!(merged["incident"]["id"], 1);
    assert_eq!(merged["alerts"].as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn search_and_filters_combine() {
    let (_directory, server) = TestServer::start_console().await;
    let mut critical = Alert {
        level: "critical".to_owned(),
        rule: "login".to_owned(),
        ..build_alert("jörg \"or\" 7", 1)
    };
    critical.evidence[1].site = "vessel-0".to_owned();
    submit_alert(&server.store, 0, build_alert("203.0.113.9", 1));
    submit_alert(&server.store, 1, build_alert("203.0.114.9", 1));
    submit_alert(&server.store, 2, critical.clone());
    assert_eq!(put_state(&server, 2, "closed", 2).await, 200);
    for (query, expected_ids) in [
        ("search=", &[3, 2, 1][..]),
        ("search=0.113", &[1]),
        ("search=203.0+FAILURES", &[2, 1]),
        ("search=203.0&state=open", &[1]),
        ("search=203.0&limit=1", &[2]),
        ("search=203.0&before=2", &[1]),
        ("search=JÖ", &[3]),
        ("search=7", &[3]),
        ("search=\"OR\"", &[3]),
        ("search=NOT+*+(+%00+%25", &[]),
        (&format!("search={}", critical.id), &[3]),
        ("level=critical", &[3]),
        ("level=medium", &[3, 2, 1]),
        ("rule=login", &[3]),
        ("site=vessel-0", &[3]),
        ("site=vessel-01&state=closed", &[2]),
    ] {
        assert_eq!(
            server.list_field("incidents", query, "id").await,
            expected_ids,
            "{query}"
        );
    }
}

#[tokio::test]
async fn a_node_deletes_expired_incidents_and_never_reuses_their_sequences() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(directory.path(), StoreOptions::for_node(-1)).await;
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

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn incidents_are_the_runs_of_consecutive_windows_in_any_arrival_order(
        episodes in prop::collection::vec((0..3u8, 1..20i64), 1..60),
    ) {
        let distinct = BTreeSet::from_iter(episodes.iter().copied());
        let mut expected_counts: Vec<u64> = Vec::from_iter(distinct)
            .chunk_by(|first, second| (first.0, first.1 + 1) == *second)
            .map(|run| run.len() as u64)
            .collect();
        expected_counts.sort();
        let mut counts = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (_directory, server) = TestServer::start_console().await;
            for (log_sequence, (user, window)) in (0..).zip(episodes) {
                submit_alert(&server.store, log_sequence, build_alert(&user.to_string(), window));
            }
            server.list_field("incidents", "search=login", "alert_count").await
        });
        counts.sort_by_key(|count| count.as_u64());
        prop_assert_eq!(counts, expected_counts);
    }
}
