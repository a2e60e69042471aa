//! Asks a holder for the full copies of a repeat summary, before a leaf logs it.

use std::sync::mpsc;
use std::time::Duration;

use hmesh_correlate::{Fact, RepeatSummary};
use hmesh_proto::{Lookup, LookupAnswer};
use hmesh_runtime::driver::MeshHandle;

const HOLDER_TIMEOUT: Duration = Duration::from_millis(100);
/// Covers the failover of a holder. It applies to a summary without its previous line, which has no
/// mark, so that nothing pairs it with its copies later.
const UNMARKED_TIMEOUT: Duration = Duration::from_millis(2500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After this many consecutive timeouts, the rest of a batch asks no holder.
const MAX_TIMEOUT_COUNT: u8 = 3;

/// The requests of one batch. They block, so the batch must run on a worker thread.
pub struct RepeatFetcher {
    /// Whether [`UNMARKED_TIMEOUT`] applies. It does so until the first timeout.
    may_wait_for_failover: bool,
    timeout_count: u8,
}

impl RepeatFetcher {
    /// Without `may_wait_for_failover`, the input's sender could lose lines during a long wait.
    pub fn new(may_wait_for_failover: bool) -> Self {
        Self {
            may_wait_for_failover,
            timeout_count: 0,
        }
    }

    /// Returns the answer to `lookup`, which is for `summary`, or `None` after a timeout.
    pub fn fetch_facts(
        &mut self,
        mesh: &MeshHandle,
        summary: &RepeatSummary,
        lookup: Lookup,
    ) -> Option<Vec<Fact>> {
        (self.timeout_count < MAX_TIMEOUT_COUNT).then_some(())?;
        let timeout = match self.may_wait_for_failover && summary.get_start_ms().is_none() {
            true => UNMARKED_TIMEOUT,
            false => HOLDER_TIMEOUT,
        };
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
                .send(tokio::time::timeout(timeout, request).await.ok()?)
                .ok()
        });
        let facts = receiver.recv().ok();
        self.timeout_count = if facts.is_some() {
            0
        } else {
            self.timeout_count + 1
        };
        self.may_wait_for_failover &= facts.is_some() || timeout == HOLDER_TIMEOUT;
        facts
    }
}
