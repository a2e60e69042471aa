//! Asks a holder for the full copies of a repeat summary, before a leaf logs it.
//!
//! Without an answer the repeats are logged with marks, and readers pair them with the same result. An
//! answer spares those the second search, and serves the deciders of releases before 0.3.3.

use std::sync::mpsc;
use std::time::Duration;

use hmesh_correlate::Fact;
use hmesh_proto::{Lookup, LookupAnswer};
use hmesh_runtime::driver::MeshHandle;

const HOLDER_TIMEOUT: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After this many consecutive timeouts, the rest of a batch asks no holder.
const MAX_TIMEOUT_COUNT: u8 = 3;

/// The requests of one batch. They block, so the batch must run on a worker thread.
#[derive(Default)]
pub struct RepeatFetcher {
    timeout_count: u8,
}

impl RepeatFetcher {
    /// Returns the answer to `lookup`, or `None` after a timeout.
    pub fn fetch_facts(&mut self, mesh: &MeshHandle, lookup: Lookup) -> Option<Vec<Fact>> {
        (self.timeout_count < MAX_TIMEOUT_COUNT).then_some(())?;
        let (mesh, (sender, receiver)) = (mesh.clone(), mpsc::channel());
        let request = async move {
            let site = &mesh.run_query(|mesh| mesh.get_identity()).site_name;
            while mesh.run_query(|mesh| mesh.relies_on_holder()) {
                match mesh.request_lookup(site, None, lookup.clone()).await {
                    Some(LookupAnswer::RepeatFacts(facts)) => return facts,
                    _ => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
            mesh.wait_for_evidence(&lookup).await;
            Vec::new()
        };
        // The task drops `sender` at its timeout, and when the process stops.
        tokio::spawn(async move {
            sender
                .send(tokio::time::timeout(HOLDER_TIMEOUT, request).await.ok()?)
                .ok()
        });
        let facts = receiver.recv().ok();
        self.timeout_count = if facts.is_some() {
            0
        } else {
            self.timeout_count + 1
        };
        facts
    }
}
