//! The messages about the fleet's problems and the audit trail, after a store is lost or damaged.

use serde_json::Map;

use super::TestServer;
use super::damage::{copy_store, flip_bit};
use crate::store::{annotation_updates, annotations, read_clock, reports};
use crate::testing::copy_annotations;
use crate::{AlertStore, AlertStoreOptions, MessageKind, Outbox, Report, ReportType};

fn build_report(r#type: ReportType, id: &str) -> Report {
    Report {
        r#type,
        id: id.to_owned(),
        title: "Down".to_owned(),
        level: "medium".to_owned(),
        time: read_clock(),
        details: Map::new(),
    }
}

async fn start_problem(store: &AlertStore) {
    let report = build_report(ReportType::FleetProblem, "ab");
    let update = store.write(|transaction| reports::start_problem(transaction, report));
    update.await.unwrap();
}

async fn end_open_problems(store: &AlertStore) {
    let update = store.write(|transaction| {
        let mut open = reports::list_open_problems(transaction)?.into_values();
        open.try_for_each(|report| reports::end_problem(transaction, report, read_clock()))
    });
    update.await.unwrap();
}

/// Delivers the due messages of `kind`, and returns their keys.
async fn deliver_keys(store: &AlertStore, kind: MessageKind) -> Vec<String> {
    let outbox = Outbox::for_receiver(store.clone(), "pager".into(), "a", kind, |_| true);
    let entries = outbox.load_entries(64).await.unwrap();
    let keys = Vec::from_iter(entries.iter().map(|entry| entry.message.format_key()));
    outbox.record_results(entries, Vec::new()).await.unwrap();
    keys
}

#[tokio::test]
async fn a_new_disk_continues_a_problem_from_each_of_its_delivered_messages() {
    let messages = [
        "ab-1-started",
        "ab-1-ended",
        "ab-2-started",
        "ab-2-ended",
        "ab-3-started",
    ];
    let (_directory, original) = TestServer::start_console().await;
    for (index, expected) in messages.into_iter().enumerate() {
        let [(_first_directory, early), (_second_directory, late)] = [
            TestServer::start_console().await,
            TestServer::start_console().await,
        ];
        // The annotations arrive before one store's output has started, and after the other's.
        copy_annotations(&original.store, &early.store).await;
        for store in [&early.store, &late.store] {
            assert!(
                deliver_keys(store, MessageKind::FleetProblems)
                    .await
                    .is_empty()
            );
        }
        copy_annotations(&original.store, &late.store).await;
        for store in [&early.store, &late.store, &original.store] {
            match index % 2 {
                0 => start_problem(store).await,
                _ => end_open_problems(store).await,
            }
            assert_eq!(
                deliver_keys(store, MessageKind::FleetProblems).await,
                [expected]
            );
        }
    }
}

/// V58, open.
#[tokio::test]
#[should_panic(expected = "the problem's end is not sent")]
async fn a_new_disk_ends_a_problem_whose_start_release_0_3_3_delivered() {
    let (_first_directory, original) = TestServer::start_console().await;
    let (_second_directory, restored) = TestServer::start_console().await;
    let kind = MessageKind::FleetProblems;
    start_problem(&original.store).await;
    assert_eq!(deliver_keys(&original.store, kind).await, ["ab-1-started"]);
    let payloads = original.store.read(annotations::list_unlogged).await;
    let payload = String::from_utf8(payloads.unwrap().pop().unwrap()).unwrap();
    // Release 0.3.3 wrote no `problems`, and an unknown member is ignored.
    let old_payload = payload.replace(r#""problems":"#, r#""unknown":"#);
    assert_ne!(old_payload, payload);
    let insertion = restored.store.write(move |transaction| {
        annotation_updates::insert_annotation(transaction, old_payload.as_bytes(), true)
    });
    insertion.await.unwrap();
    assert!(deliver_keys(&restored.store, kind).await.is_empty());
    end_open_problems(&restored.store).await;
    assert_eq!(
        deliver_keys(&restored.store, kind).await,
        ["ab-1-ended"],
        "the problem's end is not sent"
    );
}

#[tokio::test]
async fn a_console_sends_no_problem_that_another_has_sent_to_its_own_receiver() {
    let [(_first_directory, first), (_second_directory, second)] = [
        TestServer::start_console().await,
        TestServer::start_console().await,
    ];
    let kind = MessageKind::FleetProblems;
    let outbox = Outbox::for_receiver(second.store.clone(), "pager".into(), "b", kind, |_| true);
    outbox.load_entries(64).await.unwrap();
    start_problem(&first.store).await;
    deliver_keys(&first.store, kind).await;
    copy_annotations(&first.store, &second.store).await;
    assert!(outbox.load_entries(64).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_repair_keeps_undelivered_audit_records_and_open_problems() {
    let (directory, server) = TestServer::start_console().await;
    let record = build_report(ReportType::Audit, "cd-audit");
    server.store.add_reports(vec![record]).await.unwrap();
    start_problem(&server.store).await;
    server.store.run_checkpoint().await.unwrap();
    let copy = copy_store(directory.path());
    std::fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
    // The second page is the root of another table.
    let path = copy.path().join("alerts.sqlite");
    let header = std::fs::read(&path).unwrap();
    let page_bytes = u16::from_be_bytes([header[16], header[17]]);
    flip_bit(&path, 8 * (u64::from(page_bytes) + 100));
    let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
    assert!(copy.path().join("alerts.sqlite.corrupt").exists());
    assert_eq!(
        deliver_keys(&repaired.store, MessageKind::Audit).await,
        ["cd-audit"]
    );
    end_open_problems(&repaired.store).await;
    let keys = deliver_keys(&repaired.store, MessageKind::FleetProblems).await;
    assert_eq!(keys, ["ab-1-started", "ab-1-ended"]);
}
