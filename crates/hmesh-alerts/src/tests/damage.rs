use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use hmesh_verdict::alert::Timestamp;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use super::{DAY_MS, TestServer};
use crate::store::read_clock;
use crate::testing::{build_alert, build_position, submit_alert};
use crate::{AlertStore, AlertStoreOptions, Outbox, StoredAlert};

const ALERT_COUNT: u64 = 40;

/// Submits the alerts that the coverage lacks, as the mesh does.
fn refill_store(store: &AlertStore) {
    let coverage = store.get_coverage();
    for number in (1..=ALERT_COUNT).rev() {
        if !coverage.contains(build_position(number)) {
            submit_alert(store, number, build_alert(&format!("user-{number}"), 1));
        }
    }
}

/// Returns a server whose first incident is closed, and whose last five alerts are only in the WAL.
pub async fn start_filled_server() -> (tempfile::TempDir, TestServer) {
    let (directory, server) = TestServer::start_console().await;
    for number in 1..=ALERT_COUNT {
        submit_alert(
            &server.store,
            number,
            build_alert(&format!("user-{number}"), 1),
        );
        if number == ALERT_COUNT - 5 {
            assert_eq!(server.put_state(1, "closed", 1).await, 200);
            server.store.run_checkpoint().await.unwrap();
        }
    }
    server.store.flush().await.unwrap();
    (directory, server)
}

pub fn copy_store(source: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        if entry.path().is_file() {
            fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
    }
    copy
}

pub fn flip_bit(path: &Path, bit_index: u64) {
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, bit_index / 8).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (bit_index % 8)], bit_index / 8)
        .unwrap();
}

/// Checks that `server` lists and finds each alert unchanged, and under its `original` sequence
/// unless the `store_id` differs.
pub async fn check_alerts(server: &TestServer, original: &Value) {
    let page = server.get_json("/v1/alerts").await;
    let alerts: Vec<StoredAlert> = serde_json::from_value(page["alerts"].clone()).unwrap();
    let user_names = BTreeSet::from_iter(
        alerts
            .iter()
            .map(|stored| &stored.alert.entity["user.name"]),
    );
    assert_eq!([alerts.len(), user_names.len()], [ALERT_COUNT as usize; 2]);
    for stored in &alerts {
        let user_name = &stored.alert.entity["user.name"];
        assert_eq!(stored.alert, build_alert(user_name, 1));
        if page["store_id"] == original["store_id"] {
            assert_eq!(*user_name, format!("user-{}", stored.sequence));
        }
    }
    let list = server.get_json("/v1/incidents?search=user").await;
    assert_eq!(
        list["incidents"].as_array().unwrap().len() as u64,
        ALERT_COUNT
    );
    assert_eq!(list["counts"]["level"]["high"], ALERT_COUNT);
}

#[tokio::test]
async fn a_flipped_bit_in_any_file_never_gives_a_wrong_answer() {
    let (directory, server) = start_filled_server().await;
    let original = server.get_json("/v1/alerts").await;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for (suffix, case_count) in [("", 60), ("-wal", 20), ("-shm", 2), (".sequence", 4)] {
        for _ in 0..case_count {
            let copy = copy_store(directory.path());
            let path = copy.path().join(format!("alerts.sqlite{suffix}"));
            // Most bytes are unused zeros.
            let content = fs::read(&path).unwrap();
            let offsets = Vec::from_iter((0..content.len()).filter(|offset| content[*offset] != 0));
            let offset = offsets[random.random_range(0..offsets.len())] as u64;
            flip_bit(&path, offset * 8 + random.random_range(0..8));
            let damaged =
                TestServer::start(copy.path(), AlertStoreOptions::for_node(DAY_MS, u64::MAX)).await;
            refill_store(&damaged.store);
            check_alerts(&damaged, &original).await;
        }
    }
}

#[tokio::test]
async fn a_repair_keeps_the_rows_of_every_intact_page() {
    const PAGE_BYTES: u64 = 4096;
    let (directory, server) = start_filled_server().await;
    // Hexadecimal digits compress to half their size, so this alert needs overflow pages.
    let mut large_alert = build_alert("large", 1);
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    large_alert.description = hex::encode(random.random::<[u8; 10_000]>());
    submit_alert(&server.store, 0, large_alert);
    server.store.flush().await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let original = server.get_json("/v1/alerts").await["alerts"].take();
    let list_pages = async |name: &'static str| -> Vec<(i64, i64)> {
        let pages = server.store.read(move |connection| {
            let sql = "SELECT pageno, ncell FROM dbstat
                       WHERE name = ? AND pagetype != 'overflow' ORDER BY path";
            let mut select = connection.prepare(sql)?;
            let pages = select.query_map([name], |row| Ok((row.get(0)?, row.get(1)?)))?;
            pages.collect()
        });
        pages.await.unwrap()
    };
    let pages = list_pages("alerts").await;
    let (root, leaves) = ((pages[0].0, 0), &pages[1..]);
    assert!(leaves.len() > 3);
    let last_leaves = [leaves[1], leaves[leaves.len() - 1]];
    for zeroed in [&[root][..], &[(1, 0)], &last_leaves] {
        let copy = copy_store(directory.path());
        let path = copy.path().join("alerts.sqlite");
        _ = fs::remove_file(copy.path().join("alerts.sqlite-wal"));
        let file = fs::File::options().write(true).open(path).unwrap();
        for (number, _) in zeroed {
            let offset = (*number as u64 - 1) * PAGE_BYTES;
            (file.write_all_at(&[0; PAGE_BYTES as usize], offset)).unwrap();
        }
        let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
        let alerts = repaired.get_json("/v1/alerts").await["alerts"].take();
        let (alerts, original) = (alerts.as_array().unwrap(), original.as_array().unwrap());
        let lost_count: i64 = zeroed.iter().map(|(_, row_count)| row_count).sum();
        assert_eq!(alerts.len(), original.len() - lost_count as usize);
        assert!(alerts.iter().all(|alert| original.contains(alert)));
        let closed = repaired.list_first_sequences("state=closed").await;
        assert_eq!(closed, [1]);
    }
}

#[tokio::test]
async fn a_file_that_is_no_database_is_kept_and_replaced_once() {
    let directory = tempfile::tempdir().unwrap();
    let get_store_id = async || {
        let server = TestServer::start(directory.path(), AlertStoreOptions::for_console()).await;
        server.get_json("/v1/alerts").await["store_id"].take()
    };
    let first_store_id = get_store_id().await;
    // The WAL of a new store holds every page.
    _ = fs::remove_file(directory.path().join("alerts.sqlite-wal"));
    fs::write(directory.path().join("alerts.sqlite"), [7; 8192]).unwrap();
    let second_store_id = get_store_id().await;
    assert_ne!(second_store_id, first_store_id);
    assert_eq!(get_store_id().await, second_store_id);
    let kept = fs::read(directory.path().join("alerts.sqlite.corrupt")).unwrap();
    assert_eq!(kept, [7; 8192]);
}

#[tokio::test]
async fn damage_under_a_running_store_is_repaired_and_keeps_the_annotations() {
    let (directory, server) = start_filled_server().await;
    server.store.run_checkpoint().await.unwrap();
    let path = directory.path().join("alerts.sqlite");
    for page_number in 2..=path.metadata().unwrap().len() / 4096 {
        flip_bit(&path, page_number * 4096 * 8 - 1);
    }
    assert_eq!(server.send_request("/v1/alerts", None).await.0, 503);
    assert!(server.store.is_damaged());

    let (sender, mut refill_requests) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(server.store.run_writer(move || sender.send(()).unwrap()));
    refill_requests.recv().await.unwrap();
    assert!(!server.store.is_damaged() && server.store.get_coverage().is_empty());
    check_alerts(&server, &Value::Null).await;
    assert_eq!(server.list_first_sequences("state=closed").await, [1]);
}

#[tokio::test]
async fn a_restored_backup_keeps_its_coverage_and_gets_a_new_store_id() {
    let (directory, server) = start_filled_server().await;
    let original = server.get_json("/v1/alerts").await;
    let backup_path = directory.path().join("backup");
    let shell = rusqlite::Connection::open(directory.path().join("alerts.sqlite")).unwrap();
    shell
        .execute("VACUUM INTO ?", [backup_path.to_str()])
        .unwrap();
    submit_alert(&server.store, 0, build_alert("after-backup", 1));
    server.store.flush().await.unwrap();

    let copy = copy_store(directory.path());
    fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
    fs::copy(backup_path, copy.path().join("alerts.sqlite")).unwrap();
    let restored = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
    assert_eq!(restored.store.get_coverage().count_entries(), ALERT_COUNT);
    assert_ne!(
        restored.get_json("/v1/alerts").await["store_id"],
        original["store_id"]
    );
    check_alerts(&restored, &original).await;
    // The lost alert's incident id names no other incident.
    submit_alert(&restored.store, 0, build_alert("after-restore", 1));
    assert_eq!(restored.put_state(41, "closed", 99).await, 404);
}

#[tokio::test]
async fn a_restart_keeps_the_store_id_and_an_old_copy_of_the_directory_does_not() {
    let (directory, server) = start_filled_server().await;
    let store_id = server.get_json("/v1/alerts").await["store_id"].take();
    let get_store_id = async |path: &Path| {
        let server = TestServer::start(path, AlertStoreOptions::for_console()).await;
        server.get_json("/v1/alerts").await["store_id"].take()
    };
    let old_copy = copy_store(directory.path());
    submit_alert(&server.store, 0, build_alert("after-copy", 1));
    server.store.flush().await.unwrap();
    assert_eq!(get_store_id(directory.path()).await, store_id);
    assert_ne!(
        get_store_id(copy_store(old_copy.path()).path()).await,
        store_id
    );

    // A hard link has the identity of the live file, as a restore that overwrites that file does.
    let name = "alerts.sqlite.sequence";
    let record = fs::read(old_copy.path().join(name)).unwrap();
    fs::remove_file(old_copy.path().join(name)).unwrap();
    fs::hard_link(directory.path().join(name), old_copy.path().join(name)).unwrap();
    fs::write(old_copy.path().join(name), record).unwrap();
    assert_ne!(get_store_id(old_copy.path()).await, store_id);
}

#[tokio::test]
async fn a_repair_keeps_the_progress_of_outputs_and_survives_an_interruption() {
    let (directory, server) = start_filled_server().await;
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let mut delivered = outbox.load_entries(38).await.unwrap();
    let failed = vec![delivered.remove(4)];
    outbox.record_results(delivered, failed).await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let copy = copy_store(directory.path());
    let path = copy.path().join("alerts.sqlite");
    fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
    flip_bit(&path, 2 * 4096 * 8 - 1);
    drop(AlertStore::open(copy.path(), AlertStoreOptions::for_console()).unwrap());
    assert!(copy.path().join("alerts.sqlite.corrupt").exists());
    // This is the state after the damaged file has been moved.
    fs::rename(&path, path.with_added_extension("new")).unwrap();

    let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
    check_alerts(&repaired, &Value::Null).await;
    let outbox = Outbox::new(repaired.store.clone(), "siem".to_owned());
    let entries = outbox.load_entries(100).await.unwrap();
    let sequences = entries.iter().map(|entry| entry.sequence);
    assert_eq!(Vec::from_iter(sequences), [5, 39, 40]);
}

#[tokio::test]
async fn a_commit_after_a_full_disk_wakes_the_waiting_requests() {
    let directory = tempfile::tempdir().unwrap();
    let options = AlertStoreOptions::for_node(DAY_MS, u64::MAX);
    let store = AlertStore::open(directory.path(), options).unwrap();
    let set_writable = async |is_writable: bool| {
        let update = move |connection: &rusqlite::Connection| {
            connection.pragma_update(None, "query_only", !is_writable)
        };
        store.read(update).await.unwrap();
    };
    set_writable(false).await;
    submit_alert(&store, 0, build_alert("user", 1));
    set_writable(true).await;
    let mut revision = store.watch_revision();
    tokio::spawn(store.run_writer(|| ()));
    // A node's writer otherwise waits 60 s for a larger batch.
    let change = tokio::time::timeout(std::time::Duration::from_secs(50), revision.changed());
    assert!(change.await.is_ok());
}

#[tokio::test]
async fn a_rollback_that_keeps_the_inodes_refuses_the_cursors_that_it_has_lost() {
    let (directory, server) = start_filled_server().await;
    // The hard link keeps the file's inode and creation time, as a snapshot of the file system does.
    let snapshot = copy_store(directory.path());
    let name = "alerts.sqlite.sequence";
    fs::remove_file(snapshot.path().join(name)).unwrap();
    fs::hard_link(directory.path().join(name), snapshot.path().join(name)).unwrap();
    let add_alert = async |server: &TestServer, user_name| {
        submit_alert(&server.store, 0, build_alert(user_name, 1));
        server.store.flush().await.unwrap();
        let page = server.get_json("/v1/alerts").await;
        let alerts = page["alerts"].as_array().unwrap();
        assert_eq!(alerts.len() as u64, ALERT_COUNT + 1);
        format!("/v1/alerts?cursor={}", page["cursor"].as_str().unwrap())
    };
    let earlier_cursor = server.get_json("/v1/alerts").await["cursor"].take();
    let lost_path = add_alert(&server, "before-rollback").await;
    let restored = TestServer::start(snapshot.path(), AlertStoreOptions::for_console()).await;
    assert_eq!(restored.send_request(&lost_path, None).await.0, 410);
    add_alert(&restored, "after-rollback").await;
    assert_eq!(restored.send_request(&lost_path, None).await.0, 410);
    let query = format!("cursor={}", earlier_cursor.as_str().unwrap());
    let expected = build_alert("after-rollback", 1).id;
    assert_eq!(
        restored.list_field("alerts", &query, "id").await,
        [expected]
    );
}

#[tokio::test]
async fn a_rollback_of_the_file_system_changes_the_store_id_and_reuses_no_incident_id() {
    let [directory, runtime_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut options = AlertStoreOptions::for_console();
    options.runtime_directory = Some(runtime_directory.path().to_owned().leak());
    let path = directory.path().join("data");
    let server = TestServer::start(&path, options).await;
    // The hard link keeps the file's inode and creation time, as a snapshot of the file system does.
    let (snapshot, name) = (copy_store(&path), "alerts.sqlite.sequence");
    fs::remove_file(snapshot.path().join(name)).unwrap();
    fs::hard_link(path.join(name), snapshot.path().join(name)).unwrap();
    submit_alert(&server.store, 0, build_alert("a", 1));
    let store_id = server.get_json("/v1/alerts").await["store_id"].take();
    fs::rename(&path, directory.path().join("former")).unwrap();
    fs::rename(snapshot.path(), &path).unwrap();

    let restored = TestServer::start(&path, options).await;
    submit_alert(&restored.store, 1, build_alert("b", 1));
    let new_store_id = restored.get_json("/v1/alerts").await["store_id"].take();
    assert_ne!(new_store_id, store_id);
    assert_eq!(restored.put_state(1, "closed", 9).await, 404);
    let restarted = TestServer::start(&path, options).await;
    assert_eq!(
        restarted.get_json("/v1/alerts").await["store_id"],
        new_store_id
    );
}

#[tokio::test]
async fn a_rollback_under_a_running_store_assigns_no_sequence_again() {
    let (_directory, server) = start_filled_server().await;
    let sql = "DELETE FROM alerts WHERE sequence = 40; DELETE FROM incidents WHERE id = 40;
               UPDATE metadata SET last_sequence = 39";
    let rollback = (server.store).write(|transaction| transaction.execute_batch(sql));
    rollback.await.unwrap();
    submit_alert(&server.store, 0, build_alert("after-rollback", 1));
    assert!(server.store.flush().await.is_err() && server.store.is_damaged());

    let (sender, mut refill_requests) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(server.store.run_writer(move || sender.send(()).unwrap()));
    refill_requests.recv().await.unwrap();
    let sequences = server.list_field("alerts", "after=39", "sequence").await;
    assert_eq!(sequences, [41]);
}

#[tokio::test]
async fn a_forward_step_of_the_clock_changes_the_store_id() {
    static STEP_MS: AtomicI64 = AtomicI64::new(0);
    let directory = tempfile::tempdir().unwrap();
    let mut options = AlertStoreOptions::for_console();
    options.read_clock = || Timestamp(read_clock().0 + STEP_MS.load(Relaxed));
    let server = TestServer::start(directory.path(), options).await;
    let mut store_id = server.get_json("/v1/alerts").await["store_id"].take();
    for (step_ms, is_changed) in [(0, false), (DAY_MS, true), (0, false), (-DAY_MS, false)] {
        STEP_MS.fetch_add(step_ms, Relaxed);
        let next_id = server.get_json("/v1/alerts").await["store_id"].take();
        assert_eq!(next_id != store_id, is_changed, "{step_ms}");
        store_id = next_id;
    }
}

#[tokio::test]
async fn damage_in_the_output_queues_repeats_no_delivery() {
    let (directory, server) = start_filled_server().await;
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let mut delivered = outbox.load_entries(100).await.unwrap();
    let failed = vec![delivered.remove(4)];
    outbox.record_results(delivered, failed).await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let list_pages = |connection: &rusqlite::Connection| {
        let query = "SELECT name, rootpage FROM sqlite_schema
                     WHERE name = 'incidents' OR tbl_name IN ('outputs', 'outbox')";
        let mut select = connection.prepare(query)?;
        select.query_map([], |row| row.try_into())?.collect()
    };
    let pages: Vec<(String, u32)> = server.store.read(list_pages).await.unwrap();
    assert_eq!(pages.len(), 5);
    for (name, page_number) in pages {
        let copy = copy_store(directory.path());
        fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
        let path = copy.path().join("alerts.sqlite");
        flip_bit(&path, u64::from(page_number) * 4096 * 8 - 1);
        let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
        assert!(copy.path().join("alerts.sqlite.corrupt").exists());
        let outbox = Outbox::new(repaired.store.clone(), "siem".to_owned());
        let entries = outbox.load_entries(100).await.unwrap();
        let sequences = entries.iter().map(|entry| entry.sequence);
        assert_eq!(Vec::from_iter(sequences), [5], "{name}");
    }
}

#[tokio::test]
async fn damage_in_the_schema_loses_no_delivery_and_repeats_none() {
    let (directory, server) = start_filled_server().await;
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let mut delivered = outbox.load_entries(100).await.unwrap();
    let failed = vec![delivered.remove(4)];
    outbox.record_results(delivered, failed).await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let base = copy_store(directory.path());
    fs::remove_file(base.path().join("alerts.sqlite-wal")).unwrap();
    let content = fs::read(base.path().join("alerts.sqlite")).unwrap();
    let find_text = |text: &str| {
        let mut windows = content.windows(text.len());
        windows.rposition(|bytes| bytes == text.as_bytes()).unwrap() as u64
    };
    for offset in [
        4095,
        find_text("CREATE TABLE facet_counts"),
        // The root page precedes the definition.
        find_text("CREATE TABLE outbox") - 1,
        find_text("CREATE TABLE outputs") - 1,
    ] {
        let copy = copy_store(base.path());
        flip_bit(&copy.path().join("alerts.sqlite"), offset * 8);
        let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
        assert!(copy.path().join("alerts.sqlite.corrupt").exists());
        let outbox = Outbox::new(repaired.store.clone(), "siem".to_owned());
        let entries = outbox.load_entries(100).await.unwrap();
        assert_eq!(entries.len(), 1, "offset {offset}");
        assert!(entries.iter().any(|entry| entry.sequence == 5));
    }
}

#[tokio::test]
async fn damage_in_both_copies_of_the_outputs_progress_repeats_no_delivery() {
    let (directory, server) = start_filled_server().await;
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let delivered = outbox.load_entries(100).await.unwrap();
    outbox.record_results(delivered, Vec::new()).await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let copy = copy_store(directory.path());
    fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
    for name in ["outputs", "outputs_copy"] {
        let find_page = move |connection: &rusqlite::Connection| {
            let query = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
            connection.query_row(query, [name], |row| row.get::<_, u32>(0))
        };
        let page_number = u64::from(server.store.read(find_page).await.unwrap());
        let path = copy.path().join("alerts.sqlite");
        flip_bit(&path, page_number * 4096 * 8 - 1);
    }
    let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
    let outbox = Outbox::new(repaired.store.clone(), "siem".to_owned());
    let entries = outbox.load_entries(100).await.unwrap();
    assert!(entries.is_empty(), "an output sends delivered alerts again");
}

#[tokio::test]
async fn a_delivery_whose_only_record_is_damaged_is_sent_again() {
    let (directory, server) = start_filled_server().await;
    let outbox = Outbox::new(server.store.clone(), "siem".to_owned());
    let delivered = outbox.load_entries(100).await.unwrap();
    outbox.record_results(delivered, Vec::new()).await.unwrap();
    server.store.run_checkpoint().await.unwrap();
    let document = server.store.read(|connection| {
        let query = "SELECT document FROM annotations WHERE alert_id = ''";
        connection.query_row(query, [], |row| row.get::<_, Vec<u8>>(0))
    });
    let (document, copy) = (document.await.unwrap(), copy_store(directory.path()));
    fs::remove_file(copy.path().join("alerts.sqlite-wal")).unwrap();
    let path = copy.path().join("alerts.sqlite");
    let content = fs::read(&path).unwrap();
    let offset = content
        .windows(document.len())
        .position(|bytes| bytes == document)
        .unwrap();
    flip_bit(&path, (offset + document.len() / 2) as u64 * 8);
    let repaired = TestServer::start(copy.path(), AlertStoreOptions::for_console()).await;
    let entries = Outbox::new(repaired.store, "siem".to_owned())
        .load_entries(100)
        .await;
    assert_eq!(entries.unwrap().len() as u64, ALERT_COUNT);
}

#[tokio::test]
async fn an_incident_id_from_before_a_refill_closes_no_other_incident() {
    let mut former_id = None;
    for user_names in [["a", "b"], ["b", "a"]] {
        let (_directory, server) = TestServer::start_console().await;
        for (number, user_name) in (0..).zip(user_names) {
            submit_alert(&server.store, number, build_alert(user_name, 1));
        }
        let id = *former_id.get_or_insert(server.get_incident_id(1).await);
        // Release 0.2 gave the first incident the id 1.
        for (id, expected_status) in [(1, 404), (id, 200)] {
            let (path, body) = (
                format!("/v1/incidents/{id}/state"),
                serde_json::json!({"state": "closed"}),
            );
            assert_eq!(
                server.send_request(&path, Some(body)).await.0,
                expected_status
            );
        }
        let closed = server
            .list_field("incidents", "state=closed", "entity")
            .await;
        assert_eq!(closed, [serde_json::json!({"user.name": "a"})]);
    }
}
