//! What opens a closed or muted incident again, and what the list and the outputs then show.

use std::collections::BTreeMap;

use hmesh_api::{DescribedEvent, LineKey, SiteEvidence};
use hmesh_correlate::RuleSet;
use hmesh_verdict::alert::{Alert, Timestamp, VerdictOutcome};
use serde_json::{Value, json};

use super::triage::{annotate, list_forwarded};
use super::{DAY_MS, TestServer};
use crate::store::verdicts::{PendingVerdict, store_verdicts};
use crate::store::{annotation_updates, incident_updates, incidents, read_clock};
use crate::testing::{TIMESPAN_MS, build_alert, build_position, submit_alert};
use crate::{AlertStoreOptions, Outbox};

const FAILURE: &str = "login_failure";
const SUCCESS: &str = "login_success";

/// Gives the incident of the alert `sequence` an event, as the follower does.
async fn add_event(
    server: &TestServer,
    sequence: i64,
    (rule, time_ms): (&str, i64),
    [site, host, account]: [&'static str; 3],
) {
    let evidence = SiteEvidence {
        event_count: 1,
        last_times_ms: [(rule.to_owned(), time_ms)].into(),
        events: vec![DescribedEvent {
            key: LineKey {
                time_ms,
                fingerprint: 0,
            },
            node: format!("{site}-001"),
            host: Some(host.to_owned()),
            rules: [rule.to_owned()].into(),
            fields: BTreeMap::from([("user.name".to_owned(), account.to_owned())]),
        }],
        ..SiteEvidence::default()
    };
    static RULES: std::sync::LazyLock<RuleSet> =
        std::sync::LazyLock::new(|| RuleSet::compile(&hmesh_rules::get_default_sources()).unwrap());
    let update = server.store.write(move |transaction| {
        let incident = incidents::find_incident_by_sequence(transaction, sequence)?.unwrap();
        incident_updates::add_site_evidence(
            transaction,
            &incident,
            [(site.to_owned(), evidence)],
            &RULES,
        )
    });
    update.await.unwrap();
}

/// Stores a mute or unmute of the user `a` that another console has made at `time_ms`.
async fn insert_mute(server: &TestServer, time_ms: i64, until_ms: Option<i64>) {
    let mute = json!({
        "alert_id": "0", "time": Timestamp(time_ms), "user": "kim", "action": "mute",
        "entity": {"user.name": "a"}, "rule": "login_count", "until": until_ms.map(Timestamp),
    });
    let insertion = server.store.write(move |transaction| {
        annotation_updates::insert_annotation(transaction, mute.to_string().as_bytes(), true)
    });
    insertion.await.unwrap();
}

async fn get_reopen_reason(server: &TestServer, sequence: i64) -> Value {
    server.get_incident(sequence).await["incident"]["reopen_reason"].take()
}

/// Delivers the due messages, and returns their keys.
async fn deliver_messages(server: &TestServer) -> Vec<String> {
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let entries = outbox.load_entries(16).await.unwrap();
    let keys = Vec::from_iter(entries.iter().map(|entry| entry.message.format_key()));
    outbox.record_results(entries, Vec::new()).await.unwrap();
    keys
}

#[tokio::test]
async fn an_event_after_the_end_of_a_mute_opens_the_muted_incident_and_reaches_the_outputs() {
    let end_ms = 5 * TIMESPAN_MS + 60_000;
    for is_unmuted in [false, true] {
        let (_directory, server) = TestServer::start_console().await;
        insert_mute(&server, 0, Some(if is_unmuted { DAY_MS } else { end_ms })).await;
        let alert = build_alert("a", 5);
        submit_alert(&server.store, 0, alert.clone());
        if is_unmuted {
            insert_mute(&server, end_ms, None).await;
        }
        add_event(
            &server,
            1,
            (SUCCESS, end_ms - 1),
            ["port-02", "crane", "root"],
        )
        .await;
        assert_eq!(server.get_incident(1).await["incident"]["muted"], true);
        assert!(deliver_messages(&server).await.is_empty());

        add_event(&server, 1, (FAILURE, end_ms), ["port-01", "gate", "ops"]).await;
        assert_eq!(server.list_first_sequences("state=open").await, [1]);
        let expected_keys = [format!("{}-reopened-{end_ms}", alert.id)];
        assert_eq!(deliver_messages(&server).await, expected_keys);

        assert_eq!(server.put_state(1, "closed", 1).await, 200);
        add_event(
            &server,
            1,
            (FAILURE, end_ms + 1),
            ["port-01", "gate", "ops"],
        )
        .await;
        assert_eq!(server.list_first_sequences("state=closed").await, [1]);
        assert!(deliver_messages(&server).await.is_empty());
        add_event(
            &server,
            1,
            (FAILURE, end_ms + 2),
            ["port-03", "gate", "ops"],
        )
        .await;
        assert_eq!(deliver_messages(&server).await.len(), 1);
    }
}

#[tokio::test]
async fn a_muted_alert_that_has_joined_a_closed_incident_opens_it_after_the_mute() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 4));
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    let end_ms = 5 * TIMESPAN_MS + 60_000;
    insert_mute(&server, 5 * TIMESPAN_MS, Some(end_ms)).await;
    submit_alert(&server.store, 1, build_alert("a", 5));
    assert_eq!(list_forwarded(&server).await, [1]);
    assert_eq!(get_reopen_reason(&server, 1).await, Value::Null);
    add_event(&server, 1, (FAILURE, end_ms), ["port-01", "gate", "ops"]).await;
    let expected = "events after the end of the mute of rule login_count";
    assert_eq!(get_reopen_reason(&server, 1).await, expected);
    assert_eq!(deliver_messages(&server).await.len(), 1);
}

#[tokio::test]
async fn a_success_against_an_account_or_host_that_a_close_did_not_cover_reopens_the_incident() {
    for (rule, target, expected) in [
        (SUCCESS, ["port-01", "gate", "ops"], None),
        (FAILURE, ["port-01", "winch", "guest"], None),
        (SUCCESS, ["port-01", "gate", "root"], Some("account root")),
        (
            SUCCESS,
            ["port-01", "crane", "ops"],
            Some("host crane in port-01"),
        ),
        (
            SUCCESS,
            ["vessel-01", "gate", "ops"],
            Some("host gate in vessel-01"),
        ),
    ] {
        let (_directory, server) = TestServer::start_console().await;
        submit_alert(&server.store, 0, build_alert("a", 1));
        add_event(
            &server,
            1,
            (FAILURE, TIMESPAN_MS),
            ["port-01", "crane", "root"],
        )
        .await;
        add_event(
            &server,
            1,
            (SUCCESS, TIMESPAN_MS),
            ["port-01", "gate", "ops"],
        )
        .await;
        assert_eq!(server.put_state(1, "closed", 1).await, 200);
        assert_eq!(list_forwarded(&server).await, [1]);
        add_event(&server, 1, (rule, TIMESPAN_MS + 9000), target).await;
        let reason = expected.map(|target| format!("success against new {target}"));
        assert_eq!(get_reopen_reason(&server, 1).await, json!(reason));
        let message_count = deliver_messages(&server).await.len();
        assert_eq!(message_count, usize::from(expected.is_some()));
    }
}

/// Stores `alert`, and a close of its incident as release 0.3.3 writes it.
async fn insert_legacy_close(server: &TestServer, alert: Alert, closed_ms: i64) {
    let close = json!({
        "alert_id": alert.id, "time": Timestamp(closed_ms), "user": "kim", "action": "set_state",
        "state": "closed", "reason": null,
        "scope": {
            "alert_ids": [alert.id], "sites": ["port-01"], "detection_rules": [SUCCESS], "since": Timestamp(0),
        },
    });
    submit_alert(&server.store, 0, alert);
    let insertion = server.store.write(move |transaction| {
        annotation_updates::insert_annotation(transaction, close.to_string().as_bytes(), true)
    });
    insertion.await.unwrap();
}

#[tokio::test]
async fn a_close_of_an_earlier_release_covers_a_success_of_its_alert_that_no_site_describes() {
    for (rule, expected) in [(SUCCESS, &[][..]), (FAILURE, &[1])] {
        let (_directory, server) = TestServer::start_console().await;
        let (mut alert, closed_ms) = (build_alert("a", 1), TIMESPAN_MS + 5000);
        let item = &mut alert.evidence[0];
        (item.rule, item.host) = (rule.to_owned(), Some("gate".to_owned()));
        item.fields.insert("user.name".to_owned(), "ops".to_owned());
        insert_legacy_close(&server, alert, closed_ms).await;
        add_event(
            &server,
            1,
            (SUCCESS, closed_ms + 1),
            ["port-01", "gate", "ops"],
        )
        .await;
        assert_eq!(server.list_first_sequences("state=open").await, expected);
    }
}

#[tokio::test]
async fn a_close_of_an_incident_with_many_successes_is_one_update() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    let update = server.store.write(|transaction| {
        let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
        incident_updates::update_incident(transaction, &incident, |incident| {
            let successes = (0..70).map(|index| (format!("account {index}"), Timestamp(0)));
            incident.successes.extend(successes);
        })
    });
    update.await.unwrap();
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    let report_count = server.store.read(|connection| {
        connection.query_row("SELECT count(*) FROM reports", [], |row| {
            row.get::<_, i64>(0)
        })
    });
    assert_eq!(report_count.await.unwrap(), 1);
}

/// Returns whether a muted incident is open after the login of `root` at each of `delays_ms` from the end of a
/// first mute. The second begins 2 s after that end.
async fn is_open_after_logins(delays_ms: &[i64]) -> bool {
    let (_directory, server) = TestServer::start_console().await;
    let end_ms = 5 * TIMESPAN_MS + 60_000;
    insert_mute(&server, 0, Some(end_ms)).await;
    submit_alert(&server.store, 0, build_alert("a", 5));
    insert_mute(&server, end_ms + 2000, Some(DAY_MS)).await;
    for delay_ms in delays_ms {
        let event = (SUCCESS, end_ms + delay_ms);
        add_event(&server, 1, event, ["port-01", "gate", "root"]).await;
    }
    let is_open = server.list_first_sequences("state=open").await == [1];
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    assert!(server.list_first_sequences("state=open").await.is_empty());
    is_open
}

#[tokio::test]
async fn an_event_between_two_mutes_opens_the_muted_incident() {
    for delays_ms in [&[1000][..], &[1000, 3000], &[3000, 0]] {
        let is_open = is_open_after_logins(delays_ms).await;
        assert!(is_open, "the login between the mutes is hidden");
    }
    assert!(!is_open_after_logins(&[-1, 2000]).await);
}

/// V132, partly fixed: see journal/bugs/console/V132-second-mute-hides-a-break-in.md.
#[tokio::test]
#[should_panic(expected = "the repeated login between the mutes is hidden")]
async fn a_repeated_login_between_two_mutes_opens_the_muted_incident() {
    let is_open = is_open_after_logins(&[-1, 1000]).await;
    assert!(is_open, "the repeated login between the mutes is hidden");
}

#[tokio::test]
async fn a_close_of_an_earlier_release_covers_the_successes_before_it() {
    let (_directory, server) = TestServer::start_console().await;
    let closed_ms = TIMESPAN_MS + 5000;
    insert_legacy_close(&server, build_alert("a", 1), closed_ms).await;
    for time_ms in [closed_ms - 1, closed_ms + 1] {
        add_event(&server, 1, (SUCCESS, time_ms), ["port-01", "gate", "ops"]).await;
        assert_eq!(get_reopen_reason(&server, 1).await, Value::Null);
    }
    add_event(
        &server,
        1,
        (SUCCESS, closed_ms + 2),
        ["port-01", "gate", "root"],
    )
    .await;
    assert_eq!(server.list_first_sequences("state=open").await, [1]);
}

#[tokio::test]
async fn a_bulk_close_refuses_an_incident_that_has_gained_a_site_or_success() {
    for (rule, site, expected_count) in [
        (FAILURE, "port-01", 0),
        (FAILURE, "port-02", 1),
        (SUCCESS, "port-01", 1),
    ] {
        let (_directory, server) = TestServer::start_console().await;
        submit_alert(&server.store, 0, build_alert("a", 1));
        add_event(
            &server,
            1,
            (SUCCESS, TIMESPAN_MS),
            ["port-01", "gate", "ops"],
        )
        .await;
        let seen = server.get_incident(1).await["incident"].take();
        add_event(
            &server,
            1,
            (rule, TIMESPAN_MS + 9000),
            [site, "crane", "ops"],
        )
        .await;
        let seen = json!({"id": seen["id"], "scope_revision": seen["scope_revision"]});
        let reply = annotate(&server, "close", json!({"incidents": [seen]})).await;
        assert_eq!(reply["refused"].as_array().unwrap().len(), expected_count);
    }
}

#[tokio::test]
async fn a_reopened_incident_is_first_in_the_list_until_it_is_closed_again() {
    let (_directory, server) = TestServer::start_console().await;
    let window = read_clock().0 / TIMESPAN_MS;
    submit_alert(&server.store, 0, build_alert("a", window - 9));
    submit_alert(&server.store, 1, build_alert("b", window - 1));
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    let time_ms = (window - 9) * TIMESPAN_MS;
    add_event(&server, 1, (FAILURE, time_ms), ["port-02", "gate", "ops"]).await;
    for (state, expected) in [("acknowledged", [1, 2]), ("closed", [2, 1])] {
        assert_eq!(server.put_state(1, state, 1).await, 200);
        for query in ["order=time", "order=time&level=high"] {
            assert_eq!(server.list_first_sequences(query).await, expected);
        }
    }
}

#[tokio::test]
async fn an_episode_that_was_decided_before_a_mute_is_unmuted_in_any_order_of_its_verdicts() {
    let early = build_alert("a", 1);
    let late = Alert {
        detected_at: Timestamp(3 * TIMESPAN_MS),
        ..early.clone()
    };
    for verdicts in [[&early, &late], [&late, &early]] {
        let (_directory, server) = TestServer::start_console().await;
        insert_mute(&server, 2 * TIMESPAN_MS, Some(DAY_MS)).await;
        let mut forwarded = Vec::new();
        for (log_sequence, alert) in (0..).zip(verdicts) {
            submit_alert(&server.store, log_sequence, alert.clone());
            forwarded.extend(list_forwarded(&server).await);
        }
        assert_eq!(forwarded, [1]);
        assert_eq!(server.list_first_sequences("state=open").await, [1]);
    }
}

#[tokio::test]
async fn an_event_after_an_unmute_is_not_muted_by_the_date_of_a_slow_decider() {
    let (_directory, server) = TestServer::start_console().await;
    insert_mute(&server, 0, Some(DAY_MS)).await;
    insert_mute(&server, TIMESPAN_MS, None).await;
    let alert = Alert {
        detected_at: Timestamp(TIMESPAN_MS - 20_000),
        ..build_alert("a", 1)
    };
    submit_alert(&server.store, 0, alert);
    assert_eq!(list_forwarded(&server).await, [1]);
}

#[tokio::test]
async fn a_transaction_reads_the_alerts_of_a_muted_incident_once() {
    const ALERT_COUNT: i64 = 200;
    let (_directory, server) = TestServer::start_console().await;
    insert_mute(&server, 0, Some(100 * DAY_MS)).await;
    let verdicts = Vec::from_iter((0..ALERT_COUNT).map(|window| PendingVerdict {
        position: build_position(window as u64),
        outcome: Box::new(VerdictOutcome::Accepted {
            alert: build_alert("a", window),
            proof: Vec::new(),
        }),
        received_at: read_clock(),
    }));
    let run_count = server.store.write(move |transaction| {
        store_verdicts(transaction, &verdicts, &AlertStoreOptions::for_console())?;
        let statement = transaction.prepare_cached(crate::store::triage::SELECT_ALERTS)?;
        Ok(statement.get_status(rusqlite::StatementStatus::Run))
    });
    assert_eq!(run_count.await.unwrap(), 1);
    assert_eq!(server.get_incident(1).await["incident"]["muted"], true);
}

/// Closes an incident, adds a retroactive alert with evidence of `site`, and reopens it with an event of port-02.
async fn reopen_beside_retroactive_alert(server: &TestServer, site: &str) -> [Alert; 2] {
    let mut alerts = [build_alert("a", 1), build_alert("a", 2)];
    (alerts[1].retroactive, alerts[1].evidence[0].site) = (true, site.to_owned());
    submit_alert(&server.store, 0, alerts[0].clone());
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    assert_eq!(list_forwarded(server).await, [1]);
    add_event(
        server,
        1,
        (FAILURE, TIMESPAN_MS),
        ["port-02", "gate", "ops"],
    )
    .await;
    submit_alert(&server.store, 1, alerts[1].clone());
    alerts
}

#[tokio::test]
async fn a_retroactive_alert_does_not_keep_a_reopening_from_the_outputs() {
    let (_directory, server) = TestServer::start_console().await;
    let [alert, _] = reopen_beside_retroactive_alert(&server, "port-01").await;
    let keys = deliver_messages(&server).await;
    assert!(
        matches!(&keys[..], [key] if key.starts_with(&format!("{}-reopened", alert.id))),
        "{keys:?}"
    );
}

#[tokio::test]
async fn a_reopened_incident_stays_open_after_a_refill() {
    let (_directory, first) = TestServer::start_console().await;
    let alerts = reopen_beside_retroactive_alert(&first, "port-02").await;
    let (_directory, second) = TestServer::start_console().await;
    for (log_sequence, alert) in (0..).zip(alerts) {
        submit_alert(&second.store, log_sequence, alert);
    }
    crate::testing::copy_annotations(&first.store, &second.store).await;
    add_event(
        &second,
        1,
        (FAILURE, TIMESPAN_MS),
        ["port-02", "gate", "ops"],
    )
    .await;
    assert_eq!(get_reopen_reason(&second, 1).await, "new site port-02");
}

#[tokio::test]
async fn a_close_with_the_numbers_of_another_store_is_refused() {
    let (_directory, server) = TestServer::start_console().await;
    for window in [1, 2] {
        submit_alert(&server.store, window, build_alert("a", window as i64));
    }
    assert_eq!(server.put_state(1, "closed", 23).await, 409);
    let seen = json!({"id": build_alert("a", 1).id, "last_sequence": 2, "alert_count": 1});
    let reply = annotate(&server, "close", json!({"incidents": [seen]})).await;
    assert_eq!(reply["closed"], json!([]));
}

/// V87, open.
#[tokio::test]
#[should_panic(expected = "the stale close hides an unseen alert")]
async fn a_stale_close_is_refused_although_two_stores_have_the_same_last_sequence() {
    let (_first_directory, first) = TestServer::start_console().await;
    let (_second_directory, second) = TestServer::start_console().await;
    submit_alert(&first.store, 1, build_alert("b", 1));
    submit_alert(&first.store, 2, build_alert("a", 1));
    for window in [1, 2] {
        submit_alert(&second.store, window, build_alert("a", window as i64));
    }
    let page = first.get_json("/v1/incidents").await;
    let mut incidents = page["incidents"].as_array().unwrap().iter();
    let seen = incidents
        .find(|incident| incident["entity"]["user.name"] == "a")
        .unwrap();
    assert_eq!(seen["alert_count"], 1);
    let last_sequence = seen["last_sequence"].as_i64().unwrap();
    let status = second.put_state(1, "closed", last_sequence).await;
    assert_eq!(status, 409, "the stale close hides an unseen alert");
}

#[tokio::test]
async fn a_guarded_close_refuses_a_late_success_against_a_host_that_had_only_failures() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    let target = ["port-01", "crane", "ops"];
    add_event(
        &server,
        1,
        (SUCCESS, TIMESPAN_MS),
        ["port-01", "gate", "ops"],
    )
    .await;
    add_event(&server, 1, (FAILURE, TIMESPAN_MS), target).await;
    let seen = server.get_incident(1).await["incident"].take();
    add_event(&server, 1, (SUCCESS, TIMESPAN_MS + 1000), target).await;
    let seen = json!({"id": seen["id"], "scope_revision": seen["scope_revision"]});
    let reply = annotate(&server, "close", json!({"incidents": [seen]})).await;
    let refused_count = reply["refused"].as_array().unwrap().len();
    assert_eq!(refused_count, 1, "the close covers an unseen login");
}

#[tokio::test]
#[should_panic(expected = "the muted alert is sent")]
async fn an_event_during_a_mute_is_muted_although_its_decider_is_slow() {
    let (_directory, server) = TestServer::start_console().await;
    insert_mute(&server, TIMESPAN_MS, Some(DAY_MS)).await;
    let alert = Alert {
        detected_at: Timestamp(TIMESPAN_MS - 20_000),
        ..build_alert("a", 1)
    };
    submit_alert(&server.store, 0, alert);
    let sequences = list_forwarded(&server).await;
    assert!(sequences.is_empty(), "the muted alert is sent");
}
