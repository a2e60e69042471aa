//! The parser history that all network inputs share, and the file that keeps its Zeek headers.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use hmesh_event::SharedHistory;
use hmesh_runtime::data_directory::replace_file;
use parking_lot::Mutex;

const FILE_NAME: &str = "zeek-headers-v1.json";

pub(super) struct HistoryStore {
    pub(super) shared: Arc<SharedHistory>,
    /// Locked during a write.
    path: Arc<Mutex<PathBuf>>,
}

impl HistoryStore {
    pub(super) fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        Self {
            shared: Arc::new(SharedHistory::with_zeek_headers(&text)),
            path: Arc::new(path.into()),
        }
    }

    /// Saves the headers if they have changed. A failure has no effect until the node restarts.
    pub(super) async fn save_zeek_headers(&self) {
        if !self.shared.has_changed_zeek_headers() {
            return;
        }
        let (shared, path) = (self.shared.clone(), self.path.clone());
        let task = tokio::task::spawn_blocking(move || {
            let path = path.lock();
            if let Some(text) = shared.take_changed_zeek_headers()
                && let Err(error) = replace_file(&path, text.as_bytes())
            {
                tracing::warn!(path = %path.display(), %error, "cannot save the Zeek headers");
            }
        });
        task.await.expect("saving the Zeek headers panicked");
    }
}
