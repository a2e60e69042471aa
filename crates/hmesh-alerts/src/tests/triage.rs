use hmesh_api::SiteEvidence;
use hmesh_verdict::alert::{Alert, Timestamp};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use super::{DAY_MS, TestServer};
use crate::Outbox;
use crate::annotation::Annotation;
use crate::incident::IncidentState;
use crate::store::triage::build_state_actions;
use crate::store::{annotation_updates, annotations, incident_updates, incidents, read_clock};
use crate::testing::{TIMESPAN_MS, build_alert, submit_alert};

/// Sends `body` to `/v1/incidents/{path}`, and returns the reply. A number in `path` is an alert's sequence.
pub async fn annotate(server: &TestServer, path: &str, body: Value) -> Value {
    let path = match path
        .split_once('/')
        .map(|(id, action)| (id.parse(), action))
    {
        Some((Ok(sequence), action)) => {
            format!("{}/{action}", server.get_incident_id(sequence).await)
        }
        _ => path.to_owned(),
    };
    let (status, reply) = server
        .send_request(&format!("/v1/incidents/{path}"), Some(body))
        .await;
    assert_eq!(status, 200, "{reply}");
    reply
}

pub async fn list_forwarded(server: &TestServer) -> Vec<i64> {
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let mut sequences = Vec::new();
    while let Some(entry) = outbox.load_entries(1).await.unwrap().pop() {
        sequences.push(entry.sequence);
        outbox
            .record_results(vec![entry], Vec::new())
            .await
            .unwrap();
    }
    assert_eq!(outbox.count_entries().await.unwrap(), 0);
    sequences
}

#[tokio::test]
async fn the_history_names_each_action_once_with_its_user() {
    let (_directory, server) = TestServer::start_console().await;
    for window in 1..=70 {
        submit_alert(&server.store, window, build_alert("a", window as i64));
    }
    annotate(&server, "1/assignee", json!({"assignee": "lee"})).await;
    annotate(&server, "1/notes", json!({"text": " Called the vessel. "})).await;
    for _ in 0..2 {
        let closed = annotate(
            &server,
            "1/state",
            json!({"state": "closed", "reason": "benign"}),
        )
        .await;
        assert_eq!(
            [
                &closed["state"],
                &closed["close_reason"],
                &closed["assignee"]
            ],
            ["closed", "benign", "lee"]
        );
    }
    submit_alert(&server.store, 0, build_alert("a", 0));
    let mut detail = server.get_incident(1).await;
    assert_eq!(
        detail["incident"]["reopen_reason"],
        "new alert of rule login_count"
    );
    for item in detail["history"].as_array_mut().unwrap() {
        item.as_object_mut()
            .unwrap()
            .retain(|name, _| name != "time" && name != "alert_id");
    }
    let expected = json!([
        {"user": "kim", "action": "assign", "assignee": "lee"},
        {"user": "kim", "action": "add_note", "text": "Called the vessel."},
        {"user": "kim", "action": "set_state", "state": "closed", "reason": "benign"},
    ]);
    assert_eq!(detail["history"], expected);
    assert_eq!(
        server.list_first_sequences("assignee=lee&state=open").await,
        [1]
    );
}

#[tokio::test]
async fn a_bulk_close_skips_incidents_with_unseen_alerts() {
    let (_directory, server) = TestServer::start_console().await;
    for (log_sequence, (user_name, window)) in (0..).zip([("a", 1), ("b", 1), ("b", 2)]) {
        submit_alert(&server.store, log_sequence, build_alert(user_name, window));
    }
    let stable_id = build_alert("a", 1).id;
    let id = server.get_incident_id(2).await;
    let incidents = json!([{"id": stable_id}, {"id": id, "last_sequence": 2}, {"id": 9}]);
    let reply = annotate(
        &server,
        "close",
        json!({"incidents": incidents, "reason": "drill"}),
    )
    .await;
    assert_eq!(reply["closed"], json!([stable_id]));
    assert_eq!(
        [&reply["refused"][0]["id"], &reply["refused"][1]["id"]],
        [id, 9]
    );
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        ["open", "closed"]
    );
}

#[tokio::test]
async fn a_retroactive_alert_in_an_existing_incident_reopens_nothing_and_goes_to_no_output() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    for (log_sequence, user_name) in [(1, "a"), (2, "b")] {
        submit_alert(
            &server.store,
            log_sequence,
            Alert {
                retroactive: true,
                ..build_alert(user_name, 2)
            },
        );
    }
    assert_eq!(server.list_field("alerts", "", "sequence").await, [1, 2, 3]);
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        ["open", "closed"]
    );
    assert_eq!(list_forwarded(&server).await, [1, 3]);
}

#[tokio::test]
async fn a_retroactive_alert_does_not_close_an_incident_that_its_site_had_reopened() {
    for (has_earlier_event, expected) in [(false, "closed"), (true, "open")] {
        let (_directory, server) = TestServer::start_console().await;
        submit_alert(&server.store, 0, build_alert("a", 1));
        assert_eq!(server.put_state(1, "closed", 1).await, 200);
        if has_earlier_event {
            let evidence = SiteEvidence {
                event_count: 1,
                last_times_ms: [("login_failure".to_owned(), 2 * TIMESPAN_MS)].into(),
                ..SiteEvidence::default()
            };
            let update = server.store.write(move |transaction| {
                let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
                incident_updates::update_incident(transaction, &incident, |incident| {
                    incident.add_evidence("port-02", evidence)
                })
            });
            update.await.unwrap();
        }
        let mut alert = build_alert("a", 2);
        (alert.retroactive, alert.evidence[0].site) = (true, "port-02".to_owned());
        submit_alert(&server.store, 1, alert);
        assert_eq!(
            server.list_field("incidents", "", "state").await,
            [expected]
        );
        assert_eq!(server.put_state(1, "closed", 2).await, 200);
        assert_eq!(
            server.list_field("incidents", "", "state").await,
            ["closed"]
        );
    }
}

#[tokio::test]
async fn a_mute_covers_one_entity_and_rule_until_its_date() {
    let (_directory, server) = TestServer::start_console().await;
    let build_future_alert =
        |user_name, hours| build_alert(user_name, read_clock().0 / TIMESPAN_MS + hours);
    submit_alert(&server.store, 0, build_alert("a", 1));
    let until = Timestamp(read_clock().0 + DAY_MS);
    annotate(
        &server,
        "1/mute",
        json!({"rule": "login_count", "until": until}),
    )
    .await;
    let other_rule = Alert {
        rule: "takeover".to_owned(),
        ..build_future_alert("a", 9)
    };
    let alerts = [
        build_future_alert("a", 2),
        build_future_alert("b", 2),
        other_rule,
        build_future_alert("a", 26),
    ];
    for (log_sequence, alert) in (1..).zip(alerts) {
        submit_alert(&server.store, log_sequence, alert);
    }
    assert_eq!(server.list_field("alerts", "", "sequence").await.len(), 5);
    assert_eq!(server.list_first_sequences("state=closed").await, [2]);
    assert_eq!(list_forwarded(&server).await, [1, 3, 4, 5]);
    assert_eq!(
        server.list_field("mutes", "", "until").await,
        [json!(until)]
    );

    annotate(
        &server,
        "2/mute",
        json!({"rule": "login_count", "until": null}),
    )
    .await;
    submit_alert(&server.store, 5, build_future_alert("a", 6));
    assert!(server.list_field("mutes", "", "until").await.is_empty());
    assert_eq!(list_forwarded(&server).await, [6]);
}

#[tokio::test]
async fn bad_annotations_are_refused_with_their_cause() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    for (path, body, expected) in [
        ("notes", json!({"text": " "}), "empty"),
        ("notes", json!({"text": "x".repeat(2001)}), "limit is 2000"),
        ("mute", json!({"rule": "other"}), "login_count"),
        (
            "mute",
            json!({"rule": "login_count", "until": Timestamp(0)}),
            "future",
        ),
    ] {
        let (status, reply) = server
            .send_request(
                &format!("/v1/incidents/{}/{path}", server.get_incident_id(1).await),
                Some(body),
            )
            .await;
        assert!(
            status == 400 && reply["error"].as_str().unwrap().contains(expected),
            "{reply}"
        );
    }
    assert_eq!(server.get_incident(1).await["history"], json!([]));
}

#[tokio::test]
async fn alerts_and_annotations_give_one_result_in_any_order() {
    let (_directory, first) = TestServer::start_console().await;
    let alerts = [1, 3, 2].map(|window| build_alert("a", window));
    for (sequence, alert) in (1..).zip(alerts.clone()) {
        submit_alert(&first.store, sequence, alert);
        annotate(
            &first,
            &format!("{sequence}/assignee"),
            json!({"assignee": sequence.to_string()}),
        )
        .await;
        annotate(
            &first,
            &format!("{sequence}/state"),
            json!({"state": "closed"}),
        )
        .await;
    }
    let path = format!("/v1/incidents/{}", alerts[0].id);
    let expected_history = first.get_json(&path).await["history"].take();
    let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
    let mut inputs = Vec::from_iter(
        alerts
            .map(Ok)
            .into_iter()
            .chain(payloads.into_iter().map(Err)),
    );
    inputs.extend_from_within(..);
    for seed in 0..20 {
        inputs.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let (_directory, second) = TestServer::start_console().await;
        for (log_sequence, input) in (0..).zip(inputs.clone()) {
            match input {
                Ok(alert) => submit_alert(&second.store, log_sequence, alert),
                Err(payload) => (second
                    .store
                    .write(move |transaction| {
                        annotation_updates::insert_annotation(transaction, &payload, true)
                    })
                    .await)
                    .unwrap(),
            }
        }
        let detail = second.get_json(&path).await;
        assert_eq!(
            [
                &detail["incident"]["state"],
                &detail["incident"]["assignee"]
            ],
            ["closed", "3"]
        );
        assert_eq!(detail["history"], expected_history);
    }
}

#[tokio::test]
async fn a_mute_that_has_ended_covers_only_the_events_of_its_period() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    let until = Timestamp(read_clock().0 + DAY_MS);
    let body = json!({"rule": "login_count", "until": until});
    annotate(&server, "1/mute", body).await;
    for (log_sequence, hours) in [(1, -48), (2, 2)] {
        let alert = Alert {
            detected_at: until,
            ..build_alert("a", read_clock().0 / TIMESPAN_MS + hours)
        };
        submit_alert(&server.store, log_sequence, alert);
    }
    assert_eq!(list_forwarded(&server).await, [1, 2]);
}

#[tokio::test]
async fn a_mute_and_its_end_apply_to_the_alerts_that_arrived_first() {
    let (_directory, first) = TestServer::start_console().await;
    submit_alert(&first.store, 0, build_alert("a", 1));
    for until in [Some(Timestamp(read_clock().0 + DAY_MS)), None] {
        let body = json!({"rule": "login_count", "until": until});
        annotate(&first, "1/mute", body).await;
    }
    let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
    let (_directory, second) = TestServer::start_console().await;
    let alert = build_alert("a", read_clock().0 / TIMESPAN_MS + 2);
    submit_alert(&second.store, 0, alert);
    for (payload, expected) in payloads.into_iter().zip([vec![], vec![1]]) {
        let insertion = (second.store).write(move |transaction| {
            annotation_updates::insert_annotation(transaction, &payload, true)
        });
        insertion.await.unwrap();
        assert_eq!(list_forwarded(&second).await, expected);
    }
}

#[tokio::test]
async fn a_withdrawal_follows_a_mute_only_to_the_outputs_that_attempted_the_alert() {
    let (_directory, first) = TestServer::start_console().await;
    submit_alert(&first.store, 0, build_alert("a", 1));
    for until in [Some(Timestamp(read_clock().0 + DAY_MS)), None] {
        let body = json!({"rule": "login_count", "until": until});
        annotate(&first, "1/mute", body).await;
    }
    let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
    // The second annotation ends the mute.
    for annotation_count in [1, 2] {
        let (_directory, second) = TestServer::start_console().await;
        let alert = Alert {
            verified: false,
            ..build_alert("a", read_clock().0 / TIMESPAN_MS + 2)
        };
        submit_alert(&second.store, 0, alert);
        second.store.flush().await.unwrap();
        let outboxes = ["siem", "attempted", "loaded", "idle"]
            .map(|name| Outbox::new(second.store.clone(), name.to_owned()));
        assert_eq!(list_forwarded(&second).await, [1]);
        let entries = outboxes[1].load_entries(8).await.unwrap();
        outboxes[1].record_attempts(entries).await.unwrap();
        outboxes[2].load_entries(8).await.unwrap();
        for payload in &payloads[..annotation_count] {
            let payload = payload.clone();
            let insertion = second.store.write(move |transaction| {
                annotation_updates::insert_annotation(transaction, &payload, true)
            });
            insertion.await.unwrap();
        }
        super::alerts::submit_quarantined(&second.store, 0);
        second.store.flush().await.unwrap();
        for (outbox, expected) in outboxes.iter().zip([&[true][..], &[true], &[], &[]]) {
            let entries = outbox.load_entries(8).await.unwrap();
            let flags = Vec::from_iter(
                entries
                    .iter()
                    .map(|entry| entry.message.as_alert().unwrap().withdrawn),
            );
            assert_eq!(flags, expected, "annotation_count={annotation_count}");
        }
    }
}

#[tokio::test]
async fn an_acknowledged_incident_keeps_its_state_when_it_joins_a_closed_one() {
    let (_directory, server) = TestServer::start_console().await;
    let get_states = async || server.list_field("incidents", "", "state").await;
    submit_alert(&server.store, 1, build_alert("a", 4));
    submit_alert(&server.store, 2, build_alert("a", 2));
    for (id, state) in [(1, "closed"), (1, "acknowledged"), (2, "closed")] {
        assert_eq!(server.put_state(id, state, id).await, 200);
    }
    submit_alert(&server.store, 3, build_alert("a", 3));
    assert_eq!(get_states().await, ["acknowledged"]);
    assert_eq!(server.put_state(1, "closed", 3).await, 200);
    assert_eq!(get_states().await, ["closed"]);
}

#[tokio::test]
async fn an_annotation_applies_without_the_alerts_that_have_expired() {
    let (_directory, first) = TestServer::start_console().await;
    for (log_sequence, window) in (0..).zip([1, 3, 2]) {
        submit_alert(&first.store, log_sequence, build_alert("a", window));
    }
    assert_eq!(first.put_state(1, "acknowledged", 3).await, 200);
    let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
    let (_directory, second) = TestServer::start_console().await;
    submit_alert(&second.store, 0, build_alert("a", 3));
    let insertion = (second.store).write(move |transaction| {
        annotation_updates::insert_annotation(transaction, &payloads[0], true)
    });
    insertion.await.unwrap();
    assert_eq!(
        second.list_field("incidents", "", "state").await,
        ["acknowledged"]
    );
}

#[tokio::test]
async fn a_mute_follows_its_rule_through_renames() {
    let (_directory, server) = TestServer::start_console().await;
    let build_renamed_alert = |rule: &str, original_rule: &str, window| Alert {
        rule: rule.to_owned(),
        original_rule: Some(original_rule.to_owned()),
        ..build_alert("a", window)
    };
    submit_alert(&server.store, 0, build_renamed_alert("second", "first", 1));
    let body = json!({"rule": "second", "until": Timestamp(read_clock().0 + DAY_MS)});
    annotate(&server, "1/mute", body).await;
    let window = read_clock().0 / TIMESPAN_MS + 2;
    submit_alert(
        &server.store,
        1,
        build_renamed_alert("third", "first", window),
    );
    submit_alert(
        &server.store,
        2,
        build_renamed_alert("second", "other", window + 2),
    );
    assert_eq!(list_forwarded(&server).await, [1, 3]);
}

#[tokio::test]
async fn a_renamed_detection_rule_reopens_nothing() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    let add_events = async |rule: &'static str, original_rule: &'static str| {
        let evidence = SiteEvidence {
            event_count: 1,
            last_times_ms: [(rule.to_owned(), TIMESPAN_MS + 1000)].into(),
            ..SiteEvidence::default()
        };
        let update = server.store.write(move |transaction| {
            let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
            incident_updates::update_incident(transaction, &incident, |incident| {
                incident.add_evidence("port-01", evidence);
                (incident.original_detection_rules).insert(rule.into(), original_rule.into());
            })
        });
        update.await.unwrap();
        server.list_field("incidents", "", "state").await
    };
    add_events("second", "first").await;
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    assert_eq!(add_events("third", "first").await, ["closed"]);
    assert_eq!(add_events("new", "other").await, ["open"]);
}

#[tokio::test]
async fn outputs_wait_for_the_first_exchange_of_annotations() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    let mesh = std::sync::Arc::new(crate::testing::MockMesh);
    let _exchange = crate::run_annotation_sync(server.store.clone(), mesh);
    submit_alert(&server.store, 1, build_alert("b", 1));
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    assert!(outbox.load_entries(8).await.unwrap().is_empty());
    assert!(server.store.has_held_alerts());
    let store_id = server.get_json("/v1/alerts").await["store_id"].take();
    server.store.release_outputs(store_id.as_str().unwrap());
    assert_eq!(outbox.load_entries(8).await.unwrap().len(), 2);
}

#[tokio::test]
async fn the_verification_of_an_alert_reopens_nothing() {
    let (_directory, server) = TestServer::start_console().await;
    let unverified = Alert {
        verified: false,
        ..build_alert("a", 1)
    };
    submit_alert(&server.store, 0, unverified);
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert_eq!(server.list_field("alerts", "", "verified").await, [true]);
    assert_eq!(
        server.list_field("incidents", "", "state").await,
        ["closed"]
    );
}

async fn copy_annotations(source: &TestServer, target: &TestServer) {
    for payload in source.store.read(annotations::list_unlogged).await.unwrap() {
        let insertion = (target.store).write(move |transaction| {
            annotation_updates::insert_annotation(transaction, &payload, true)
        });
        insertion.await.unwrap();
    }
}

#[tokio::test]
async fn a_later_close_wins_over_the_acknowledgement_of_another_console() {
    let list_states = async |was_closed: bool| {
        let (_directory, first) = TestServer::start_console().await;
        let (_directory, second) = TestServer::start_console().await;
        for server in [&first, &second] {
            submit_alert(&server.store, 0, build_alert("a", 1));
        }
        if was_closed {
            assert_eq!(first.put_state(1, "closed", 1).await, 200);
            copy_annotations(&first, &second).await;
        }
        submit_alert(&second.store, 1, build_alert("a", 2));
        // Annotations are ordered by their millisecond.
        for (server, state, last_sequence) in [(&first, "acknowledged", 1), (&second, "closed", 2)]
        {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            assert_eq!(server.put_state(1, state, last_sequence).await, 200);
        }
        copy_annotations(&first, &second).await;
        second.list_field("incidents", "", "state").await
    };
    assert_eq!(list_states(false).await, ["closed"]);
    assert_eq!(
        list_states(true).await,
        ["closed"],
        "a later close loses to an earlier acknowledgement"
    );
}

#[tokio::test]
async fn a_second_close_applies_without_the_alerts_that_have_expired() {
    let add_later_event = async |server: &TestServer| {
        let evidence = SiteEvidence {
            event_count: 1,
            last_times_ms: [("other".to_owned(), 2 * TIMESPAN_MS + 1000)].into(),
            ..SiteEvidence::default()
        };
        let update = server.store.write(move |transaction| {
            let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
            incident_updates::update_incident(transaction, &incident, |incident| {
                incident.add_evidence("port-09", evidence);
            })
        });
        update.await.unwrap();
    };
    let list_states = async |was_closed: bool| {
        let (_directory, first) = TestServer::start_console().await;
        submit_alert(&first.store, 0, build_alert("a", 1));
        add_later_event(&first).await;
        if was_closed {
            assert_eq!(first.put_state(1, "closed", 1).await, 200);
        }
        submit_alert(&first.store, 1, build_alert("a", 2));
        assert_eq!(first.put_state(1, "closed", 2).await, 200);
        let (_directory, second) = TestServer::start_console().await;
        submit_alert(&second.store, 0, build_alert("a", 2));
        copy_annotations(&first, &second).await;
        add_later_event(&second).await;
        second.list_field("incidents", "", "state").await
    };
    assert_eq!(list_states(false).await, ["closed"]);
    assert_eq!(
        list_states(true).await,
        ["closed"],
        "the refill reopens an incident that was closed twice"
    );
}

#[tokio::test]
async fn a_second_close_covers_an_alert_that_outlives_the_anchor_of_the_first() {
    // A verdict expires with the newest one in its chunk, so an older alert can outlive a later one.
    let [older, mut anchor, later] =
        [("a", 1), ("b", 1), ("a", 2)].map(|(user_name, window)| build_alert(user_name, window));
    (anchor.entity, anchor.event_time.0) = (older.entity.clone(), older.event_time.0 + 1);
    let (_directory, first) = TestServer::start_console().await;
    submit_alert(&first.store, 0, older.clone());
    submit_alert(&first.store, 1, anchor);
    assert_eq!(first.put_state(1, "closed", 2).await, 200);
    submit_alert(&first.store, 2, later.clone());
    assert_eq!(first.put_state(1, "closed", 3).await, 200);

    let (_directory, second) = TestServer::start_console().await;
    submit_alert(&second.store, 0, older);
    submit_alert(&second.store, 2, later);
    copy_annotations(&first, &second).await;
    assert_eq!(
        second.list_field("incidents", "", "state").await,
        ["closed"]
    );
}

#[tokio::test]
async fn a_single_close_covers_an_alert_that_outlives_its_anchor() {
    let list_states = async |has_anchor: bool| {
        let [older, anchor] = [1, 2].map(|window| build_alert("a", window));
        let (_directory, first) = TestServer::start_console().await;
        submit_alert(&first.store, 0, older.clone());
        submit_alert(&first.store, 1, anchor.clone());
        assert_eq!(first.put_state(1, "closed", 2).await, 200);
        let (_directory, second) = TestServer::start_console().await;
        submit_alert(&second.store, 0, older);
        if has_anchor {
            submit_alert(&second.store, 1, anchor);
        }
        copy_annotations(&first, &second).await;
        second.list_field("incidents", "", "state").await
    };
    assert_eq!(list_states(true).await, ["closed"]);
    assert_eq!(
        list_states(false).await,
        ["closed"],
        "the refill loses a close whose anchor has expired"
    );
}

#[tokio::test]
async fn a_refill_of_any_closed_alerts_keeps_the_triage_and_the_stable_id() {
    let (_directory, first) = TestServer::start_console().await;
    for window in 1..=3 {
        submit_alert(&first.store, window, build_alert("a", window as i64));
    }
    let path = format!("/v1/incidents/{}", build_alert("a", 1).id);
    for state in ["closed", "acknowledged"] {
        assert_eq!(first.put_state(1, state, 3).await, 200);
        for windows in [&[2][..], &[3], &[1, 3]] {
            for are_annotations_first in [true, false] {
                let (_directory, second) = TestServer::start_console().await;
                if are_annotations_first {
                    copy_annotations(&first, &second).await;
                }
                for window in windows {
                    submit_alert(&second.store, *window, build_alert("a", *window as i64));
                }
                submit_alert(&second.store, 0, build_alert("b", 2));
                second.store.flush().await.unwrap();
                copy_annotations(&first, &second).await;
                let entities =
                    (second.list_field("incidents", &format!("state={state}"), "entity")).await;
                let expected = serde_json::json!({"user.name": "a"});
                assert_eq!(entities, vec![expected.clone(); windows.len()]);
                assert_eq!(second.get_json(&path).await["incident"]["entity"], expected);
            }
        }
    }
}

#[tokio::test]
async fn a_close_ends_an_earlier_acknowledgement_that_its_console_had_not_received() {
    // The acknowledgement names the alert of `last_window`, which may not be the one that a close names.
    for last_window in [1, 2, 3] {
        let (_directory, first) = TestServer::start_console().await;
        let (_directory, second) = TestServer::start_console().await;
        for window in 1..=last_window {
            submit_alert(&first.store, window, build_alert("a", window as i64));
        }
        assert_eq!(
            first.put_state(1, "acknowledged", last_window as i64).await,
            200
        );
        let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
        let acknowledgement: Annotation = serde_json::from_slice(&payloads[0]).unwrap();
        for window in 1..=4 {
            submit_alert(&second.store, window, build_alert("a", window as i64));
            if window > 1 {
                // The last close follows the acknowledgement, and the others precede it.
                let time = Timestamp(acknowledgement.time.0 + 20 * window as i64 - 70);
                let close = second.store.write(move |transaction| {
                    let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
                    let state = IncidentState::Closed;
                    let actions = build_state_actions(transaction, &incident, state, None, time)?;
                    annotation_updates::annotate_incident(
                        transaction,
                        &incident,
                        "lee",
                        time,
                        actions,
                    )
                });
                second.store.flush().await.unwrap();
                close.await.unwrap();
            }
        }
        copy_annotations(&first, &second).await;
        let states = second.list_field("incidents", "", "state").await;
        assert_eq!(states, ["closed"], "last_window {last_window}");
    }
}

#[tokio::test]
async fn a_live_verdict_that_replaces_an_unverified_retroactive_one_goes_to_the_outputs() {
    for is_muted in [false, true] {
        let (_directory, server) = TestServer::start_console().await;
        let window = read_clock().0 / TIMESPAN_MS + 2;
        submit_alert(&server.store, 0, build_alert("a", window - 1));
        assert_eq!(server.put_state(1, "closed", 1).await, 200);
        assert_eq!(list_forwarded(&server).await, [1]);
        if is_muted {
            let until = Timestamp(read_clock().0 + DAY_MS);
            annotate(
                &server,
                "1/mute",
                json!({"rule": "login_count", "until": until}),
            )
            .await;
        }
        let submit_report = |verified, retroactive| {
            let alert = Alert {
                verified,
                retroactive,
                ..build_alert("a", window)
            };
            submit_alert(&server.store, 1, alert);
        };
        submit_report(false, true);
        assert!(list_forwarded(&server).await.is_empty());
        let expected_state = if is_muted { "closed" } else { "open" };
        // The repeat sends nothing.
        for expected in [Vec::from_iter((!is_muted).then_some(2)), Vec::new()] {
            submit_report(true, false);
            assert_eq!(list_forwarded(&server).await, expected);
            assert_eq!(
                server.list_field("incidents", "", "state").await,
                [expected_state]
            );
            assert_eq!(
                server.list_field("incidents", "", "flags").await,
                [json!([])]
            );
        }
    }
}

#[tokio::test]
async fn a_mute_and_its_end_apply_at_once_after_an_annotation_from_a_fast_clock() {
    let (_directory, server) = TestServer::start_console().await;
    let first = build_alert("a", 1);
    let (now_ms, window) = (read_clock().0, read_clock().0 / TIMESPAN_MS);
    let time = Timestamp(now_ms + 10 * DAY_MS);
    let note = json!({"alert_id": first.id, "time": time, "user": "kim", "action": "add_note", "text": "a"});
    submit_alert(&server.store, 0, first);
    let insertion = server.store.write(move |transaction| {
        annotation_updates::insert_annotation(transaction, note.to_string().as_bytes(), true)
    });
    insertion.await.unwrap();
    assert_eq!(list_forwarded(&server).await, [1]);
    for (log_sequence, until, expected) in [
        (2, Some(Timestamp(now_ms + DAY_MS)), vec![]),
        (3, None, vec![3]),
    ] {
        annotate(
            &server,
            "1/mute",
            json!({"rule": "login_count", "until": until}),
        )
        .await;
        submit_alert(
            &server.store,
            log_sequence,
            build_alert("a", window + log_sequence as i64),
        );
        assert_eq!(list_forwarded(&server).await, expected);
    }
}
