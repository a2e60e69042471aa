use std::collections::BTreeSet;

use hmesh_api::SiteEvidence;
use hmesh_verdict::alert::{Alert, AlertEvidence};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

use super::TestServer;
use crate::StoredAlert;
use crate::incident::Incident;
use crate::store::watchlist::KnownScores;
use crate::store::{incident_updates, incidents, read_clock};
use crate::testing::{TIMESPAN_MS, build_alert, submit_alert};

#[tokio::test]
async fn a_new_alert_reopens_a_closed_incident_but_not_an_acknowledged_one() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert_eq!(server.put_state(1, "acknowledged", 1).await, 200);
    submit_alert(&server.store, 1, build_alert("a", 2));
    assert_eq!(server.put_state(1, "closed", 1).await, 409);
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        ["acknowledged"]
    );

    assert_eq!(server.put_state(1, "closed", 2).await, 200);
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
    assert_eq!(server.list_first_sequences("").await, [2, 1]);
    let first_id = server.get_incident_id(1).await;
    submit_alert(&server.store, 2, build_alert("a", 2));
    let merged = server.get_incident(2).await;
    assert_eq!(merged["incident"]["id"], first_id);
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
    critical.evidence[1].rule = "odd_dns".to_owned();
    critical.evidence[1].host = Some("crane-12".to_owned());
    critical.evidence[1].fields = [("dns.question.name".into(), "c2.example".into())].into();
    submit_alert(&server.store, 0, build_alert("203.0.113.9", 1));
    submit_alert(&server.store, 1, build_alert("203.0.114.9", 1));
    submit_alert(&server.store, 2, critical.clone());
    assert_eq!(server.put_state(2, "closed", 2).await, 200);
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
        ("search=odd_dns+CRANE+c2.example.", &[3]),
        ("level=critical", &[3]),
        ("level=medium", &[3, 2, 1]),
        ("rule=login", &[3]),
        ("site=vessel-0", &[3]),
        ("site=vessel-01&state=closed", &[2]),
    ] {
        assert_eq!(
            server.list_first_sequences(query).await,
            expected_ids,
            "{query}"
        );
    }
}

/// Returns the entity values of all pages of `query`.
async fn list_in_pages(server: &TestServer, query: &str) -> Vec<String> {
    let (mut values, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = server
            .get_json(&format!("/v1/incidents?limit=2&{query}{cursor}"))
            .await;
        let incidents: Vec<crate::Incident> =
            serde_json::from_value(page["incidents"].clone()).unwrap();
        let Some(last) = incidents.last() else {
            return values;
        };
        cursor = format!(
            "&before={}&before_time={}",
            last.last_sequence, last.last_event_time
        );
        values.extend(
            incidents
                .into_iter()
                .flat_map(|incident| incident.entity.into_values()),
        );
    }
}

#[tokio::test]
async fn pages_list_exact_matches_first_and_can_be_in_time_order() {
    let (_directory, server) = TestServer::start_console().await;
    let [exact, tenth, eleventh, twelfth, version_6] = [
        "198.51.100.1",
        "198.51.100.10",
        "198.51.100.11",
        "198.51.100.12",
        "2001:db8::1",
    ];
    let episodes = [
        (exact, 3),
        (tenth, 9),
        (exact, 1),
        (eleventh, 2),
        (exact, 5),
        (twelfth, 7),
        (version_6, 4),
    ];
    for (log_sequence, (value, window)) in (0..).zip(episodes) {
        submit_alert(&server.store, log_sequence, build_alert(value, window));
    }
    for (query, expected) in [
        (
            "search=198.51.100.1",
            &[exact, exact, exact, twelfth, eleventh, tenth][..],
        ),
        (
            "search=::ffff:198.51.100.1&order=time",
            &[exact, exact, exact, tenth, twelfth, eleventh],
        ),
        (
            "order=time",
            &[tenth, twelfth, exact, version_6, exact, eleventh, exact],
        ),
        (
            "search=2001:0DB8:0000:0000:0000:0000:0000:0001",
            &[version_6],
        ),
    ] {
        assert_eq!(list_in_pages(&server, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_stable_id_names_the_same_incident_in_any_arrival_order() {
    let mut episodes = [("a", 1), ("a", 2), ("b", 1)];
    for _ in 0..2 {
        let (_directory, server) = TestServer::start_console().await;
        for (log_sequence, (user_name, window)) in (0..).zip(episodes) {
            submit_alert(&server.store, log_sequence, build_alert(user_name, window));
        }
        let detail = server
            .get_json(&format!("/v1/incidents/{}", build_alert("a", 2).id))
            .await;
        assert_eq!(detail["incident"]["stable_id"], build_alert("a", 1).id);
        episodes.reverse();
    }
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

#[tokio::test]
async fn log_text_cannot_match_a_filter() {
    let (_directory, server) = TestServer::start_console().await;
    let user_name = crate::store::search::encode_facet("state", "closed");
    submit_alert(&server.store, 0, build_alert(&user_name, 1));
    for (query, expected_count) in [("state=open", 1), ("state=closed", 0)] {
        let ids = server.list_first_sequences(query).await;
        assert_eq!(ids.len(), expected_count, "{query}");
    }
}

#[tokio::test]
async fn a_stable_id_of_an_expired_alert_is_not_found_after_a_refill() {
    let path = format!("/v1/incidents/{}", build_alert("a", 1).id);
    let get_status = async |windows: &[i64]| {
        let (_directory, server) = TestServer::start_console().await;
        for (log_sequence, window) in (0..).zip(windows) {
            submit_alert(&server.store, log_sequence, build_alert("a", *window));
        }
        server.send_request(&path, None).await.0
    };
    assert_eq!(get_status(&[1, 2]).await, 200);
    assert_eq!(get_status(&[2]).await, 404);
}

#[tokio::test]
async fn the_search_finds_values_beyond_the_lists_and_a_rare_rule_s_value_after_any_number() {
    let (_directory, server) = TestServer::start_console().await;
    for window in [1, 2] {
        let mut alert = build_alert("a", window);
        let build_item = |rule: &str, name: String| AlertEvidence {
            rule: rule.into(),
            fields: [("user.target".to_owned(), name)].into(),
            ..alert.evidence[0].clone()
        };
        let mut items = Vec::from_iter(
            (0..3000).map(|index| build_item("failure", format!("name-{window}-{index}x"))),
        );
        items.push(build_item("success", format!("victim-{window}")));
        alert.evidence = items;
        submit_alert(&server.store, window as u64, alert);
    }
    for query in ["search=name-1-900x", "search=victim-1", "value=VICTIM-2"] {
        assert_eq!(server.list_first_sequences(query).await, [1], "{query}");
    }
    assert!(server.list_first_sequences("value=victim").await.is_empty());
    let incident = server.get_incident(1).await["incident"].take();
    assert!((1000..=4096).contains(&incident["unlisted_value_count"].as_u64().unwrap()));
    assert!(incident.get("unlisted_values").is_none());
}

#[tokio::test]
async fn a_closed_incident_hides_only_its_own_rules_from_the_watchlist_and_only_until_an_event() {
    let (_directory, server) = TestServer::start_console().await;
    let alert = build_alert("a", read_clock().0 / TIMESPAN_MS);
    submit_alert(&server.store, 0, alert.clone());
    let list_hidden = async || {
        let entity = alert.entity.clone();
        let known = (server.store)
            .read(move |connection| KnownScores::load(connection, &entity, read_clock()));
        let known = known.await.unwrap();
        [
            ("login_count", "high"),
            ("other", "high"),
            ("other", "critical"),
        ]
        .map(|(rule, level)| known.contains(rule, level))
    };
    assert_eq!(list_hidden().await, [true, true, false]);
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    assert_eq!(list_hidden().await, [true, false, false]);
    let update = server.store.write(|transaction| {
        let evidence = SiteEvidence {
            // It arrives late, so only the count shows that it is new.
            event_count: 3,
            last_times_ms: [("login_failure".to_owned(), read_clock().0 - 60_000)].into(),
            ..SiteEvidence::default()
        };
        let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
        incident_updates::update_incident(transaction, &incident, |incident| {
            incident.add_evidence("port-01", evidence)
        })
    });
    update.await.unwrap();
    assert_eq!(list_hidden().await, [false; 3]);
    let mute = serde_json::json!({"rule": "login_count", "until": "9000-01-01T00:00:00Z"});
    super::triage::annotate(&server, "1/mute", mute).await;
    assert_eq!(list_hidden().await, [true, false, false]);
}

#[tokio::test]
async fn the_search_recognises_pasted_values() {
    let (_directory, server) = TestServer::start_console().await;
    let names = [
        "68.21.137.138",
        "68.21.200.1",
        "168.21.137.138",
        "jon.doe",
        "2001:db8:0:1::9",
        "jon",
    ];
    for (log_sequence, name) in (0..).zip(names) {
        let mut alert = build_alert(name, 1);
        alert.evidence[0].host = Some(format!("crane-{log_sequence}"));
        submit_alert(&server.store, log_sequence, alert);
    }
    for (text, expected) in [
        ("68[.]21[.]137[.]138", &[1, 3][..]),
        ("68.21.137.138:22", &[1]),
        ("\"68.21.137.138\"", &[1]),
        ("(68.21.137.138).", &[1]),
        ("hxxp://68.21.137.138/a crane-0", &[1]),
        ("68.21.0.0/16", &[2, 1]),
        ("68.21.128.0/18", &[1]),
        ("64.0.0.0/2", &[2, 1]),
        ("68.21.137.", &[3, 1]),
        ("2001:db8::/48", &[5]),
        ("2001:db8::/64", &[]),
        (r"CORP\Jon.Doe", &[4]),
        ("jon.doe@corp.example", &[4]),
        ("jon.doe", &[4]),
        ("Crane-2.port.example", &[3]),
        ("crane-2.evil[.]example", &[]),
        ("https://crane-2.evil.example/login", &[]),
    ] {
        let text = String::from_iter(url::form_urlencoded::byte_serialize(text.as_bytes()));
        let sequences = server.list_first_sequences(&format!("search={text}")).await;
        assert_eq!(sequences, expected, "{text}");
    }
    // The newest candidate is outside the network.
    for query in [
        "search=68.21.128.0/18&limit=1",
        "value=68.21.128.0/18&limit=1&order=time",
    ] {
        assert_eq!(server.list_first_sequences(query).await, [1], "{query}");
    }
    let (status, body) = server.send_request("/v1/incidents?state=x", None).await;
    assert_eq!(status, 400);
    assert!(
        body["error"]
            .as_str()
            .unwrap()
            .starts_with("state must be one of")
    );
}

#[tokio::test]
async fn an_alert_that_is_older_than_the_store_is_late_only_if_its_decision_was() {
    let (_directory, server) = TestServer::start_console().await;
    let restored = build_alert("restored", 1);
    let mut decided_late = build_alert("decided late", 1);
    decided_late.detected_at.0 = decided_late.event_time.0 + 61_000;
    let mut decided_now = build_alert("decided now", 1);
    decided_now.detected_at = read_clock();
    for (log_sequence, alert) in (0..).zip([restored, decided_late, decided_now]) {
        submit_alert(&server.store, log_sequence, alert);
    }
    let flags = server.list_field("incidents", "", "flags").await;
    assert_eq!(json!(flags), json!([["late"], ["late"], []]));
}

#[test]
fn another_rule_of_an_alerts_own_events_is_no_new_activity() {
    for (other_time_ms, expected_revision) in [(5000, 0), (6000, 1)] {
        let stored = StoredAlert::new(1, build_alert("a", 1), read_clock());
        let (mut incident, item) = (Incident::from_alert(&stored), &stored.alert.evidence[0]);
        let evidence = SiteEvidence {
            last_times_ms: [(item.rule.clone(), 5000), ("other".into(), other_time_ms)].into(),
            ..SiteEvidence::default()
        };
        incident.add_evidence(&item.site, evidence);
        assert!(incident.detection_rules.contains("other"));
        assert_eq!(incident.scope_revision, expected_revision);
    }
}

/// V134, open: see journal/bugs/console/V134-foreign-domain-finds-own-host.md.
#[tokio::test]
#[should_panic(expected = "a foreign domain matches the fleet's host")]
async fn the_search_for_a_foreign_domain_finds_no_host_by_its_first_label() {
    let (_directory, server) = TestServer::start_console().await;
    let mut alert = build_alert("a", 1);
    alert.evidence[0].host = Some("mail".to_owned());
    submit_alert(&server.store, 0, alert);
    let sequences = server
        .list_first_sequences("search=mail.evil.example")
        .await;
    assert!(
        sequences.is_empty(),
        "a foreign domain matches the fleet's host"
    );
}
