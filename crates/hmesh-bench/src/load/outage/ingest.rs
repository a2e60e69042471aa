//! Sending a plan that started in the past.

use std::time::Duration;

use anyhow::{Context, ensure};
use hmesh_cluster::parallel::map_chunks_parallel;
use hmesh_cluster::{Cluster, get_unix_ms, sleep_until, wait_until};

use crate::load::Plan;
use crate::load::record::SenderRecord;
use crate::load::sender::Sender;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const IDLE_TIMEOUT: Duration = Duration::from_secs(1_800);
const IDLE_INTERVAL_MS: u64 = 3_000;
/// A quarter of a core.
const MAX_IDLE_CPU_MS: u64 = IDLE_INTERVAL_MS / 4;

pub(super) struct Ingest<'a> {
    cluster: &'a Cluster,
    pub(super) sender: Sender,
    /// The local nodes have acknowledged every batch that was due by this time.
    sent_until_ms: i64,
}

impl<'a> Ingest<'a> {
    pub(super) fn new(cluster: &'a Cluster, plan: Plan) -> Self {
        Self {
            cluster,
            sent_until_ms: plan.start_ms,
            sender: Sender::new(plan, cluster.get_token()),
        }
    }

    /// Sends the local nodes their batches that are due by `end_ms`, none before its due time.
    pub(super) fn send_events_until(&mut self, end_ms: i64) -> anyhow::Result<()> {
        let (nodes, _) = self.cluster.split_console(self.cluster.get_local_members());
        let results = map_chunks_parallel(&nodes, 1, |nodes| {
            vec![self.send_node_events(nodes[0], end_ms)]
        });
        self.sent_until_ms = end_ms;
        results.into_iter().collect()
    }

    fn send_node_events(&self, node: usize, end_ms: i64) -> anyhow::Result<()> {
        let plan = &self.sender.plan;
        let client = self.cluster.get_client(node).with_timeout(REQUEST_TIMEOUT);
        let mut record = SenderRecord {
            node,
            sent_batch_count: plan.count_due_batches(node, self.sent_until_ms),
            ..SenderRecord::default()
        };
        while record.sent_batch_count < plan.count_due_batches(node, end_ms) {
            sleep_until(plan.get_due_ms(node, record.sent_batch_count));
            let due_count = plan.count_due_batches(node, end_ms.min(get_unix_ms()));
            let request =
                (self.sender).build_request(record.sent_batch_count..due_count, &mut record);
            let lines = Vec::from_iter(str::from_utf8(&request.body)?.lines().map(str::to_owned));
            let mut result = Ok(());
            wait_until(REQUEST_TIMEOUT, || {
                result = client.post_events(&lines);
                result.is_ok()
            });
            result.with_context(|| plan.layout.members[node].name.clone())?;
        }
        Ok(())
    }
}

/// Waits until the local nodes have replicated, indexed and evaluated their events, as they would
/// have during a real outage.
pub(super) fn wait_until_idle(cluster: &Cluster) -> anyhow::Result<()> {
    let read_cpu_ms = |member| Some(cluster.get_process(member)?.get_usage()?.cpu_ms);
    let list_cpu_ms = || Vec::from_iter(cluster.get_local_members().into_iter().map(read_cpu_ms));
    let is_idle = wait_until(IDLE_TIMEOUT, || {
        let before = list_cpu_ms();
        std::thread::sleep(Duration::from_millis(IDLE_INTERVAL_MS));
        (before.into_iter().zip(list_cpu_ms()))
            .all(|(before_ms, after_ms)| after_ms <= before_ms.map(|ms| ms + MAX_IDLE_CPU_MS))
    });
    ensure!(is_idle, "the nodes are still busy after {IDLE_TIMEOUT:?}");
    Ok(())
}
