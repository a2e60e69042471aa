//! Receivers that fail on some alerts, and withdrawals.

use axum::http::{HeaderMap, StatusCode};
use hmesh_alerts::testing::{build_alert, build_position, copy_annotations, submit_alert};
use hmesh_proto::{Alert, VerdictOutcome};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use super::batch::SLOW_FAILURE_DURATION;
use super::tests::{
    build_config, build_queue, format_test_cef, open_store, run_until, wait_for_count,
};
use super::*;
use hmesh_alerts::StoredAlert;

/// Stores `count` alerts of the user `refused`, and then one of the user `accepted`.
fn submit_refused_alerts(store: &AlertStore, count: u64) {
    for index in 0..=count {
        let user_name = if index < count { "refused" } else { "accepted" };
        submit_alert(store, index, build_alert(user_name, index as i64));
    }
}

/// Returns an output whose webhook answers each alert with the status from `respond`.
async fn build_webhook_output<F: Future<Output = StatusCode> + Send>(
    store: &AlertStore,
    respond: impl Fn(HeaderMap, StoredAlert) -> F + Clone + Send + Sync + 'static,
) -> Arc<OutputQueue> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(format!("http://{}/", listener.local_addr().unwrap()));
    let handle_post = async move |headers, axum::Json(stored)| respond(headers, stored).await;
    let router = axum::Router::new().route("/", axum::routing::post(handle_post));
    tokio::spawn(axum::serve(listener, router).into_future());
    build_queue(&config, store, "console").unwrap()
}

/// Returns an output whose receiver resets each connection for whose text `is_accepted` is false.
async fn build_tcp_output(
    store: &AlertStore,
    is_accepted: impl Fn(&str) -> bool + Send + 'static,
) -> Arc<OutputQueue> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = build_config(format!("syslog+tcp://{}", listener.local_addr().unwrap()));
    tokio::spawn(async move {
        loop {
            let (mut stream, mut text) = (listener.accept().await.unwrap().0, String::new());
            stream.read_to_string(&mut text).await.unwrap();
            if !is_accepted(&text) {
                stream.set_zero_linger().unwrap();
            }
        }
    });
    build_queue(&config, store, "console").unwrap()
}

#[tokio::test]
async fn alerts_that_fail_promptly_or_slowly_block_no_other() {
    for (delay, count) in [(Duration::ZERO, 100), (2 * SLOW_FAILURE_DURATION, 50)] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory);
        submit_refused_alerts(&store, count);
        let output = build_webhook_output(&store, move |_, stored| async move {
            if stored.alert.entity["user.name"] == "accepted" {
                return StatusCode::OK;
            }
            tokio::time::sleep(delay).await;
            StatusCode::SERVICE_UNAVAILABLE
        })
        .await;
        run_until(&output, wait_for_count(&output.sent_count, 1)).await;
    }
}

#[tokio::test]
async fn alerts_that_reset_a_syslog_connection_block_no_other_after_an_outage() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    submit_refused_alerts(&store, 12);
    let output = build_tcp_output(&store, |_| false).await;
    run_until(&output, wait_for_count(&output.failure_count, 15)).await;
    let output = build_tcp_output(&store, |text| !text.contains("suser=refused")).await;
    run_until(&output, wait_for_count(&output.sent_count, 1)).await;
}

#[tokio::test]
async fn a_syslog_receiver_that_cannot_finish_a_full_batch_gets_smaller_ones() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    submit_refused_alerts(&store, 99);
    let output = build_tcp_output(&store, |text| text.lines().count() <= 10).await;
    run_until(&output, wait_for_count(&output.sent_count, 100)).await;
}

#[tokio::test]
async fn failed_alerts_are_retried_in_rotation_and_hide_no_refused_one() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    submit_refused_alerts(&store, 2);
    store.flush().await.unwrap();
    let outbox = Outbox::new(store, "siem".to_owned());
    let record_failure = async |sequence, is_refused| {
        let mut entries = outbox.load_entries(3).await.unwrap();
        entries.retain(|entry| entry.sequence == sequence);
        entries[0].is_refused = is_refused;
        outbox.record_results(Vec::new(), entries).await.unwrap();
    };
    for sequence in [1, 1, 1, 2, 3] {
        record_failure(sequence, sequence == 3).await;
    }
    let entries = outbox.load_entries(1).await.unwrap();
    let sequences = entries.iter().map(|entry| entry.sequence);
    assert_eq!(Vec::from_iter(sequences), [1, 3]);
}

/// Stores an unverified alert of the episode of `build_alert("a", 1)`.
fn submit_unverified_alert(store: &AlertStore, log_sequence: u64) {
    let mut alert = Alert {
        verified: false,
        ..build_alert("a", 1)
    };
    alert.detected_at.0 += log_sequence as i64;
    submit_alert(store, log_sequence, alert);
}

fn quarantine_verdict(store: &AlertStore, log_sequence: u64) {
    let outcome = VerdictOutcome::Quarantined {
        origin: "port-01-002".to_owned(),
        reason: "revoked".to_owned(),
        voided_alert_id: None,
    };
    store.submit(build_position(log_sequence), Box::new(outcome));
}

#[tokio::test]
async fn a_withdrawal_and_the_genuine_alert_follow_an_unverified_alert_with_their_own_keys() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    let (sender, mut requests) = mpsc::unbounded_channel();
    let webhook = build_webhook_output(&store, move |headers, stored| {
        let key = headers["idempotency-key"].to_str().unwrap().to_owned();
        sender.send((key, stored.withdrawn)).unwrap();
        std::future::ready(StatusCode::OK)
    })
    .await;
    let id = build_alert("a", 1).id;
    submit_unverified_alert(&store, 0);
    run_until(&webhook, async {
        let mut received = vec![requests.recv().await.unwrap()];
        quarantine_verdict(&store, 0);
        received.extend(requests.recv().await);
        submit_alert(&store, 1, build_alert("a", 1));
        received.extend(requests.recv().await);
        let expected = [
            (format!("{id}-unverified-3602100"), false),
            (format!("{id}-withdrawn-3602100"), true),
            (id.clone(), false),
        ];
        assert_eq!(received, expected);
    })
    .await;
}

#[tokio::test]
async fn a_withdrawal_is_queued_only_after_an_attempt_even_if_its_result_is_unknown() {
    for (is_loaded, is_attempted, is_recorded) in [
        (false, false, false),
        (true, false, false),
        (true, true, false),
        (true, true, true),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(&directory);
        let outbox = Outbox::new(store.clone(), "siem".to_owned());
        submit_unverified_alert(&store, 0);
        store.flush().await.unwrap();
        let mut entries = Vec::new();
        if is_loaded {
            entries = outbox.load_entries(8).await.unwrap();
        }
        if is_attempted {
            entries = outbox.record_attempts(entries).await.unwrap();
        }
        quarantine_verdict(&store, 0);
        store.flush().await.unwrap();
        if is_recorded {
            outbox.record_results(entries, Vec::new()).await.unwrap();
        } else if !is_attempted {
            assert!(outbox.record_attempts(entries).await.unwrap().is_empty());
        }
        let entries = outbox.load_entries(8).await.unwrap();
        assert_eq!(entries.len(), usize::from(is_attempted));
        for entry in entries {
            let message = format_test_cef(&entry.message);
            for text in [
                "|Withdrawn: Repeated",
                &format!(
                    " cs5={}-withdrawn-3602100",
                    entry.message.as_alert().unwrap().alert.id
                ),
                " act=withdrawn ",
            ] {
                assert!(message.contains(text), "{message}");
            }
        }
    }
}

#[tokio::test]
async fn a_withdrawal_is_queued_although_the_console_has_lost_its_disk() {
    let has_withdrawal = async |is_wiped: bool| {
        let directories = [(); 2].map(|_| tempfile::tempdir().unwrap());
        let mut store = open_store(&directories[0]);
        let mut outbox = Outbox::new(store.clone(), "siem".to_owned());
        submit_unverified_alert(&store, 0);
        store.flush().await.unwrap();
        let entries = outbox.load_entries(8).await.unwrap();
        let entries = outbox.record_attempts(entries).await.unwrap();
        outbox.record_results(entries, Vec::new()).await.unwrap();
        if is_wiped {
            let former = std::mem::replace(&mut store, open_store(&directories[1]));
            copy_annotations(&former, &store).await;
            outbox = Outbox::new(store.clone(), "siem".to_owned());
        }
        quarantine_verdict(&store, 0);
        store.flush().await.unwrap();
        let entries = outbox.load_entries(8).await.unwrap();
        entries
            .iter()
            .any(|entry| entry.message.as_alert().unwrap().withdrawn)
    };
    assert!(has_withdrawal(false).await);
    assert!(
        has_withdrawal(true).await,
        "a console with a new disk sends no withdrawal"
    );
}

#[tokio::test]
#[should_panic(expected = "the attempt was only on the lost disk")]
async fn a_withdrawal_is_queued_although_the_disk_is_lost_before_its_attempt_has_replicated() {
    let directories = [(); 2].map(|_| tempfile::tempdir().unwrap());
    let [lost, replacement] = directories.each_ref().map(open_store);
    submit_unverified_alert(&lost, 0);
    lost.flush().await.unwrap();
    let outbox = Outbox::new(lost, "siem".to_owned());
    let entries = outbox.load_entries(8).await.unwrap();
    let sent_count = outbox.record_attempts(entries).await.unwrap().len();
    quarantine_verdict(&replacement, 0);
    replacement.flush().await.unwrap();
    let outbox = Outbox::new(replacement, "siem".to_owned());
    let withdrawal_count = outbox.load_entries(8).await.unwrap().len();
    assert_eq!(
        withdrawal_count, sent_count,
        "the attempt was only on the lost disk"
    );
}

#[tokio::test]
async fn failed_and_refused_alerts_are_retried_while_new_ones_keep_arriving() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&directory);
    submit_refused_alerts(&store, 1);
    store.flush().await.unwrap();
    let output = build_webhook_output(&store, |_, _| std::future::ready(StatusCode::OK)).await;
    let mut entries = output.outbox.load_entries(2).await.unwrap();
    entries[0].is_refused = true;
    (output.outbox.record_results(Vec::new(), entries).await).unwrap();
    let mut schedule = Schedule::default();
    let stream_alerts = async {
        for index in 2.. {
            submit_alert(&store, index, build_alert("new", index as i64));
            store.flush().await.unwrap();
            output.deliver_batch(&mut schedule).await.unwrap();
            let entries = output.outbox.load_entries(8).await.unwrap();
            if entries.iter().all(|entry| entry.failure_count == 0) {
                break;
            }
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), stream_alerts).await;
    result.expect("a failed or refused alert was never retried");
}
