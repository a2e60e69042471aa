//! The console's real alert store, in a temporary directory. Its clock is the real one, and no
//! simulated fault of a disk but its replacement affects it.

use std::path::Path;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use hmesh_alerts::testing::MockMesh;
use hmesh_alerts::{AlertStore, AlertStoreOptions, StoredAlert, build_router};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tower::ServiceExt;

use crate::DiskReplacement;

/// What a client reads from `/v1/alerts` or `/v1/findings`.
#[derive(Default, Deserialize)]
pub struct AlertListing {
    pub store_id: String,
    #[serde(alias = "findings")]
    pub alerts: Vec<StoredAlert>,
}

pub struct ConsoleStore {
    /// `None` while the console is stopped. Its uncommitted verdicts end with it.
    store: Option<AlertStore>,
    runtime: Runtime,
    directory: TempDir,
    backup_directory: TempDir,
}

/// Prefers memory, where the store's syncs take no time.
fn create_directory() -> TempDir {
    (tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()))
        .expect("cannot create a temporary directory")
}

fn copy_directory(source: &Path) -> TempDir {
    let copy = create_directory();
    for entry in source.read_dir().expect("the directory exists").flatten() {
        std::fs::copy(entry.path(), copy.path().join(entry.file_name()))
            .expect("cannot copy the alert store");
    }
    copy
}

impl ConsoleStore {
    pub fn new() -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        ConsoleStore {
            store: None,
            runtime: runtime.expect("cannot create a runtime"),
            directory: create_directory(),
            backup_directory: create_directory(),
        }
    }

    /// Returns the store, which it opens if the console has just started.
    pub fn open_store(&mut self) -> &AlertStore {
        self.store.get_or_insert_with(|| {
            AlertStore::open(self.directory.path(), AlertStoreOptions::for_console())
                .expect("the alert store opens after every crash")
        })
    }

    pub fn mark_single_source(&mut self, alert_id: String, node: String) {
        let store = self.open_store().clone();
        (self
            .runtime
            .block_on(store.mark_single_source(alert_id, node)))
        .expect("cannot write to the alert store");
    }

    pub fn clear_single_source(&mut self, alert_id: String) {
        let store = self.open_store().clone();
        (self.runtime.block_on(store.clear_single_source(alert_id)))
            .expect("cannot write to the alert store");
    }

    pub fn back_up_store(&mut self) {
        self.backup_directory = copy_directory(self.directory.path());
    }

    pub fn crash_store(&mut self, replacement: Option<DiskReplacement>) {
        self.store = None;
        self.directory = match replacement {
            None => return,
            Some(DiskReplacement::Empty) => create_directory(),
            Some(DiskReplacement::Backup) => copy_directory(self.backup_directory.path()),
        };
    }

    /// Commits every pending verdict, in place of `AlertStore::run_writer`, which uses real time.
    /// A read commits one batch at most, and none while the writer is behind.
    fn commit_verdicts(&mut self) {
        let store = self.open_store().clone();
        (self.runtime.block_on(store.flush())).expect("cannot write to the alert store");
        assert!(store.is_committed(), "the flush left pending verdicts");
    }

    /// Commits the pending verdicts, and reads the alerts with a sequence above `after`.
    pub fn list_alerts(&mut self, after: i64) -> AlertListing {
        self.list_collection("alerts", after)
    }

    pub fn list_findings(&mut self) -> Vec<StoredAlert> {
        self.list_collection("findings", 0).alerts
    }

    fn list_collection(&mut self, name: &str, mut after: i64) -> AlertListing {
        self.commit_verdicts();
        let router = build_router(self.open_store().clone(), Arc::new(MockMesh));
        let mut listing = AlertListing::default();
        loop {
            let request = Request::get(format!("/v1/{name}?after={after}")).body(Body::empty());
            let body = self.runtime.block_on(async {
                let Ok(response) = router
                    .clone()
                    .oneshot(request.expect("the URI is valid"))
                    .await;
                to_bytes(response.into_body(), usize::MAX).await
            });
            let page: AlertListing = serde_json::from_slice(&body.expect("the body is in memory"))
                .expect("the reply is a list of alerts");
            listing.store_id = page.store_id;
            match page.alerts.last() {
                Some(last) => after = last.sequence,
                None => return listing,
            }
            listing.alerts.extend(page.alerts);
        }
    }
}
