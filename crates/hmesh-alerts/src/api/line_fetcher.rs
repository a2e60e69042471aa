//! Fetches original lines in pages, with a bound on what is in flight from each site.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_api::LineKey;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::ApiError;
use crate::MeshView;

/// With an origin's page size, this fills a link of 512 kbit/s, and takes 16 s at 64 kbit/s.
const MAX_PAGES_IN_FLIGHT: usize = 8;

/// Shared by all requests of one server.
#[derive(Default)]
pub struct LineFetcher {
    page_slots_by_site: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

impl LineFetcher {
    /// Returns the lines of `keys` in order. It returns fewer if `node` becomes unreachable.
    pub async fn fetch_lines(
        &self,
        mesh: &dyn MeshView,
        (site, node): (&str, &str),
        keys: Vec<LineKey>,
    ) -> Result<Vec<Option<String>>, ApiError> {
        let page_slots = (self.page_slots_by_site.lock().entry(site.into()))
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_PAGES_IN_FLIGHT)))
            .clone();
        let _slot = page_slots.acquire().await;
        let mut lines = Vec::new();
        while lines.len() < keys.len() {
            let remaining = keys[lines.len()..].to_vec();
            match mesh.fetch_lines(site.into(), node.into(), remaining).await {
                None => break,
                Some(page) if page.is_empty() => {
                    let message = format!("node {node} has too many requests for lines");
                    return Err(ApiError::unavailable(message));
                }
                Some(page) => lines.extend(page),
            }
        }
        Ok(lines)
    }
}
