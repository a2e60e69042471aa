//! Damage to pages whose checksum is zero.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::TestServer;
use super::damage::{check_alerts, copy_store, start_filled_server};
use crate::testing::build_alert;
use crate::{AlertStore, AlertStoreOptions, Outbox};

const PAGE_BYTES: usize = 4096;

/// Returns a directory with a restored backup, and the alerts that the backup holds.
async fn restore_backup() -> (tempfile::TempDir, Value) {
    let (directory, server) = start_filled_server().await;
    let restored = tempfile::tempdir().unwrap();
    let shell = rusqlite::Connection::open(directory.path().join("alerts.sqlite")).unwrap();
    let backup_path = restored.path().join("alerts.sqlite");
    (shell.execute("VACUUM INTO ?", [backup_path.to_str()])).unwrap();
    (restored, server.get_json("/v1/alerts").await)
}

fn run_sql(directory: &Path, sql: &str) {
    let shell = rusqlite::Connection::open(directory.join("alerts.sqlite")).unwrap();
    shell.execute_batch(sql).unwrap();
}

/// Applies `damage` to the root page of the B-tree `name`.
fn damage_page(directory: &Path, name: &str, damage: impl FnOnce(&mut [u8])) {
    let path = directory.join("alerts.sqlite");
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
    let page_number: u32 = (rusqlite::Connection::open(&path).unwrap())
        .query_row(sql, [name], |row| row.get(0))
        .unwrap();
    let end = page_number as usize * PAGE_BYTES;
    let mut content = fs::read(&path).unwrap();
    damage(&mut content[end - PAGE_BYTES..end]);
    fs::write(path, content).unwrap();
}

async fn start_console(directory: &Path) -> TestServer {
    TestServer::start(directory, AlertStoreOptions::for_console()).await
}

fn is_repaired(directory: &Path) -> bool {
    directory.join("alerts.sqlite.corrupt").exists()
}

#[tokio::test]
async fn the_first_start_adds_checksums_to_a_restored_backup() {
    let (directory, original) = restore_backup().await;
    drop(AlertStore::open(directory.path(), AlertStoreOptions::for_console()).unwrap());
    let damaged = copy_store(directory.path());
    check_alerts(&start_console(directory.path()).await, &original).await;
    assert!(!is_repaired(directory.path()));
    // Unused space, which only the checksum covers.
    damage_page(damaged.path(), "quarantine", |page| page[2048] ^= 1);
    check_alerts(&start_console(damaged.path()).await, &original).await;
    assert!(is_repaired(damaged.path()));
}

#[tokio::test]
async fn damaged_indexes_of_a_backup_give_no_wrong_answer() {
    let (directory, original) = restore_backup().await;
    let damaged = copy_store(directory.path());
    let id = build_alert("user-10", 1).id;
    damage_page(damaged.path(), "sqlite_autoindex_alerts_1", |page| {
        let start = (page.windows(id.len())).position(|bytes| bytes == id.as_bytes());
        page[start.unwrap() + 20] ^= 1;
    });
    let server = start_console(damaged.path()).await;
    server.get_json(&format!("/v1/alerts/{id}")).await;

    let sql = "UPDATE facet_counts SET incident_count = 1;
               INSERT INTO incident_search (incident_search) VALUES ('delete-all')";
    run_sql(directory.path(), sql);
    check_alerts(&start_console(directory.path()).await, &original).await;
}

#[tokio::test]
async fn a_zeroed_last_sector_of_the_search_settings_is_repaired() {
    let (directory, original) = restore_backup().await;
    damage_page(directory.path(), "incident_search_config", |page| {
        page[PAGE_BYTES - 512..].fill(0)
    });
    check_alerts(&start_console(directory.path()).await, &original).await;
}

#[tokio::test]
async fn a_changed_value_without_a_checksum_in_a_backup_is_detected() {
    let (directory, _) = restore_backup().await;
    let sql = "INSERT INTO quarantine VALUES (1, x'00', '{\"release\":\"a\"}')";
    run_sql(directory.path(), sql);
    for (table, change) in [
        ("alerts", "is_forwarded = 0 WHERE sequence = 2"),
        ("metadata", "last_sequence = 8"),
        (
            "coverage",
            "ranges = unhex(substr(hex(ranges), 1, length(hex(ranges)) - 2) || '7f')",
        ),
        ("annotations", "time_ms = time_ms + 1"),
        ("quarantine", "document = '{\"release\":\"b\"}'"),
    ] {
        // Only the table's pages get the change, as from damage.
        let (changed, damaged) = (copy_store(directory.path()), copy_store(directory.path()));
        run_sql(changed.path(), &format!("UPDATE {table} SET {change}"));
        let paths = [&changed, &damaged].map(|copy| copy.path().join("alerts.sqlite"));
        let [source, mut content] = paths.each_ref().map(|path| fs::read(path).unwrap());
        let shell = rusqlite::Connection::open(&paths[0]).unwrap();
        let mut select = (shell.prepare("SELECT pgoffset FROM dbstat WHERE name = ?")).unwrap();
        for offset in select
            .query_map([table], |row| row.get::<_, u32>(0))
            .unwrap()
        {
            let start = offset.unwrap() as usize;
            content[start..][..PAGE_BYTES].copy_from_slice(&source[start..][..PAGE_BYTES]);
        }
        fs::write(&paths[1], content).unwrap();
        drop(AlertStore::open(damaged.path(), AlertStoreOptions::for_console()).unwrap());
        assert!(is_repaired(damaged.path()), "{table}");
    }
}

#[tokio::test]
async fn a_changed_flag_in_a_backup_keeps_no_alert_from_the_outputs() {
    let (directory, _) = restore_backup().await;
    // A backup of release 0.2.2 lacks this index.
    let sql = "DROP INDEX alerts_copy; UPDATE alerts SET is_forwarded = 0 WHERE sequence = 2";
    run_sql(directory.path(), sql);
    let outbox = Outbox::new(start_console(directory.path()).await.store, "siem".into());
    let entries = outbox.load_entries(2).await.unwrap();
    assert_eq!(
        entries[1].sequence, 2,
        "a changed flag in a backup keeps an alert from the outputs"
    );
}
