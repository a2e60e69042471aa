//! Which messages outputs send, on one console and on those that share its annotations.

use hmesh_api::SiteEvidence;
use hmesh_verdict::alert::Alert;

use super::TestServer;
use super::alerts::{build_unverified_alert, submit_quarantined};
use crate::store::{annotation_updates, annotations, incident_updates, incidents};
use crate::testing::{TIMESPAN_MS, build_alert, copy_annotations, submit_alert};
use crate::{Outbox, StoredAlert};

fn build_outbox(server: &TestServer, address: &str) -> Outbox {
    let is_selected = |alert: &Alert| alert.level != "low";
    Outbox::for_receiver(
        server.store.clone(),
        "siem".into(),
        address,
        crate::MessageKind::Alerts,
        is_selected,
    )
}

/// Delivers the due messages, and returns them.
async fn deliver_messages(outbox: &Outbox) -> Vec<StoredAlert> {
    let mut messages = Vec::new();
    loop {
        let entries = outbox.load_entries(64).await.unwrap();
        let entries = outbox.record_attempts(entries).await.unwrap();
        if entries.is_empty() {
            return messages;
        }
        messages.extend(
            entries
                .iter()
                .map(|entry| entry.message.as_alert().unwrap().clone()),
        );
        outbox.record_results(entries, Vec::new()).await.unwrap();
    }
}

/// Delivers the due messages to the receiver `a`, and returns each one's user name and kind.
async fn deliver_kinds(server: &TestServer) -> Vec<String> {
    let describe = |stored: StoredAlert| {
        let key = stored.format_message_key();
        let kind = key.split('-').nth(1).unwrap_or("alert");
        format!("{} {kind}", stored.alert.entity["user.name"])
    };
    let messages = deliver_messages(&build_outbox(server, "a")).await;
    messages.into_iter().map(describe).collect()
}

#[tokio::test]
async fn a_console_with_a_new_disk_repeats_nothing_and_another_receiver_gets_everything() {
    const ALERT_COUNT: u64 = 1100;
    let [(_first_directory, first), (_second_directory, second)] = [
        TestServer::start_console().await,
        TestServer::start_console().await,
    ];
    for number in 0..ALERT_COUNT {
        submit_alert(&first.store, number, build_alert(&number.to_string(), 1));
        submit_alert(
            &second.store,
            number,
            build_alert(&(ALERT_COUNT - 1 - number).to_string(), 1),
        );
    }
    submit_alert(&second.store, ALERT_COUNT, build_alert("new", 1));
    first.store.flush().await.unwrap();
    second.store.flush().await.unwrap();
    assert_eq!(deliver_kinds(&first).await.len() as u64, ALERT_COUNT);
    copy_annotations(&first.store, &second.store).await;
    let (_third_directory, third) = TestServer::start_console().await;
    copy_annotations(&first.store, &third.store).await;
    submit_alert(&third.store, 0, build_unverified_alert("7"));
    assert!(deliver_kinds(&third).await.is_empty());
    let (_fourth_directory, fourth) = TestServer::start_console().await;
    copy_annotations(&first.store, &fourth.store).await;
    submit_alert(&fourth.store, 0, build_alert("7", 1));
    assert_eq!(deliver_messages(&build_outbox(&fourth, "b")).await.len(), 1);
    assert_eq!(deliver_kinds(&second).await, ["new alert"]);
    assert_eq!(
        second.get_incident(1).await["history"],
        serde_json::json!([])
    );
}

#[tokio::test]
async fn a_new_url_continues_the_output_and_withdraws_what_the_former_one_received() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_unverified_alert("forged"));
    submit_alert(&server.store, 1, build_alert("genuine", 1));
    assert_eq!(
        deliver_messages(&build_outbox(&server, "former"))
            .await
            .len(),
        2
    );
    assert!(deliver_kinds(&server).await.is_empty());
    submit_quarantined(&server.store, 0);
    assert_eq!(deliver_kinds(&server).await, ["forged withdrawn"]);
}

#[tokio::test]
async fn a_console_that_never_listed_an_attempted_alert_withdraws_it_once() {
    let (_directory, first) = TestServer::start_console().await;
    let mut alert = build_unverified_alert("forged");
    alert.description = "x".repeat(100_000);
    submit_alert(&first.store, 0, alert);
    assert_eq!(deliver_kinds(&first).await, ["forged unverified"]);
    let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
    assert!(payloads.iter().all(|payload| payload.len() < 2000));
    for is_quarantined_first in [false, true] {
        let (_directory, second) = TestServer::start_console().await;
        if is_quarantined_first {
            submit_quarantined(&second.store, 0);
        }
        copy_annotations(&first.store, &second.store).await;
        if !is_quarantined_first {
            submit_quarantined(&second.store, 0);
        }
        assert_eq!(deliver_kinds(&second).await, ["forged withdrawn"]);
        submit_quarantined(&second.store, 0);
        assert!(deliver_kinds(&second).await.is_empty());
        assert!(second.list_field("alerts", "", "id").await.is_empty());
    }
}

#[tokio::test]
async fn an_alert_that_was_verified_after_its_attempt_is_never_withdrawn() {
    let (_directory, first) = TestServer::start_console().await;
    submit_alert(&first.store, 0, build_unverified_alert("a"));
    assert_eq!(deliver_kinds(&first).await, ["a unverified"]);
    submit_alert(&first.store, 0, build_alert("a", 1));
    submit_quarantined(&first.store, 0);
    assert_eq!(deliver_kinds(&first).await, ["a alert"]);
    let (_directory, second) = TestServer::start_console().await;
    copy_annotations(&first.store, &second.store).await;
    submit_quarantined(&second.store, 0);
    assert!(deliver_kinds(&second).await.is_empty());
}

#[tokio::test]
async fn a_voided_delivery_is_sent_again() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert_eq!(deliver_kinds(&server).await, ["a alert"]);
    delete_all_annotations(&server).await;
    assert_eq!(deliver_kinds(&server).await, ["a alert"]);
}

async fn delete_all_annotations(server: &TestServer) {
    let deletion = server.store.write(|transaction| {
        let payloads = annotations::list_unlogged(transaction)?;
        let ids = payloads
            .iter()
            .map(|payload| annotations::compute_id(payload));
        annotation_updates::delete_annotations(transaction, ids)
    });
    deletion.await.unwrap();
}

#[tokio::test]
async fn a_single_source_mark_reaches_every_console_and_each_output_once() {
    let (_directory, first) = TestServer::start_console().await;
    let alert = build_alert("a", 1);
    submit_alert(&first.store, 0, alert.clone());
    assert_eq!(deliver_kinds(&first).await, ["a alert"]);
    for expected in [&["a single"][..], &[]] {
        let mark = (first.store).mark_single_source(alert.id.clone(), "port-01-001".into());
        mark.await.unwrap();
        assert_eq!(deliver_kinds(&first).await, expected);
    }
    let (_directory, second) = TestServer::start_console().await;
    copy_annotations(&first.store, &second.store).await;
    submit_alert(&second.store, 0, alert);
    assert!(deliver_kinds(&second).await.is_empty());
    for server in [&first, &second] {
        assert_eq!(
            server.list_field("alerts", "", "single_source").await,
            [true]
        );
        let detail = server.get_incident(1).await;
        assert_eq!(
            detail["incident"]["flags"],
            serde_json::json!(["single_source"])
        );
        assert_eq!(detail["incident"]["state"], "open");
        assert_eq!(detail["history"][0]["node"], "port-01-001");
    }
    delete_all_annotations(&first).await;
    assert!(
        !first
            .get_incident(1)
            .await
            .to_string()
            .contains("single_source")
    );
}

#[tokio::test]
async fn a_cleared_mark_stays_cleared_on_every_console_and_reaches_each_output_once() {
    let alert = build_alert("a", 1);
    let [(_first_directory, first), (_second_directory, second)] = [
        TestServer::start_console().await,
        TestServer::start_console().await,
    ];
    for (server, node) in [(&first, "port-01-001"), (&second, "port-01-002")] {
        submit_alert(&server.store, 0, alert.clone());
        assert_eq!(deliver_kinds(server).await, ["a alert"]);
        // Without a mark, this has no effect.
        (server.store.clear_single_source(alert.id.clone()).await).unwrap();
        let mark = (server.store).mark_single_source(alert.id.clone(), node.into());
        mark.await.unwrap();
        assert_eq!(deliver_kinds(server).await, ["a single"]);
    }
    for expected in [vec![format!("{}-single-source-cleared", alert.id)], vec![]] {
        (first.store.clear_single_source(alert.id.clone()).await).unwrap();
        let messages = deliver_messages(&build_outbox(&first, "a")).await;
        let keys = Vec::from_iter(messages.iter().map(StoredAlert::format_message_key));
        assert_eq!(keys, expected);
    }
    copy_annotations(&second.store, &first.store).await;
    copy_annotations(&first.store, &second.store).await;
    let (_directory, refilled) = TestServer::start_console().await;
    copy_annotations(&first.store, &refilled.store).await;
    submit_alert(&refilled.store, 0, alert);
    for server in [&first, &second, &refilled] {
        assert!(deliver_kinds(server).await.is_empty());
        let cleared = server.list_field("alerts", "", "single_source_cleared");
        assert_eq!(cleared.await, [true]);
        let incident = &server.get_incident(1).await["incident"];
        assert!(!incident["flags"].to_string().contains("single_source"));
        assert_eq!(incident["state"], "open");
    }
}

#[tokio::test]
async fn an_output_learns_once_of_each_reopening() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("a", 1));
    assert_eq!(deliver_kinds(&server).await, ["a alert"]);
    assert_eq!(server.put_state(1, "closed", 1).await, 200);
    for expected in [&["a reopened"][..], &[]] {
        let update = server.store.write(|transaction| {
            let evidence = SiteEvidence {
                last_times_ms: [("login_success".to_owned(), TIMESPAN_MS + 5000)].into(),
                ..SiteEvidence::default()
            };
            let incident = incidents::find_incident_by_sequence(transaction, 1)?.unwrap();
            incident_updates::update_incident(transaction, &incident, |incident| {
                incident.add_evidence("port-01", evidence);
            })
        });
        update.await.unwrap();
        assert_eq!(deliver_kinds(&server).await, expected);
    }
    // An alert that the output does not select cannot tell it.
    for (sequence, level, expected) in [(2, "low", "a reopened"), (3, "high", "a alert")] {
        assert_eq!(server.put_state(1, "closed", sequence - 1).await, 200);
        let alert = Alert {
            level: level.into(),
            ..build_alert("a", sequence)
        };
        submit_alert(&server.store, sequence as u64, alert);
        assert_eq!(deliver_kinds(&server).await, [expected]);
    }
}

#[tokio::test]
async fn a_retroactive_alert_is_sent_if_the_output_selects_no_earlier_alert_of_its_incident() {
    let (_directory, server) = TestServer::start_console().await;
    for (number, (level, retroactive)) in
        (0..).zip([("low", false), ("high", true), ("high", true)])
    {
        let alert = Alert {
            level: level.into(),
            retroactive,
            ..build_alert("a", number)
        };
        submit_alert(&server.store, number as u64, alert);
    }
    let messages = deliver_messages(&build_outbox(&server, "a")).await;
    assert_eq!(
        Vec::from_iter(messages.iter().map(|stored| stored.sequence)),
        [2]
    );
}

#[tokio::test]
async fn an_episode_with_a_live_and_a_retroactive_verdict_is_live_in_either_order() {
    for flags in [[true, false], [false, true]] {
        let (_directory, server) = TestServer::start_console().await;
        let outbox = build_outbox(&server, "a");
        submit_alert(&server.store, 0, build_alert("a", 0));
        let mut sequences = Vec::new();
        for (number, retroactive) in (1..).zip(flags) {
            let alert = Alert {
                retroactive,
                ..build_alert("a", 1)
            };
            submit_alert(&server.store, number, alert);
            let messages = deliver_messages(&outbox).await;
            sequences.extend(messages.iter().map(|stored| stored.sequence));
        }
        assert_eq!(sequences, [1, 2], "flags={flags:?}");
        let listed = server.list_field("alerts", "", "retroactive").await;
        assert!(listed.len() == 2 && listed[1] != true, "flags={flags:?}");
    }
}
