//! The protocol's counters and gauges.

use std::collections::BTreeMap;

use super::Mesh;
use crate::status::{Metric, Metrics};

#[derive(Default)]
pub struct Counters {
    pub submitted_contributions: u64,
    pub withheld_contributions: u64,
    pub merged_contributions: u64,
    pub duplicate_records: u64,
    pub feed_facts: [u64; 2],
    pub evaluations: u64,
    pub verdicts: u64,
    pub head_requests: u64,
    pub settlements: u64,
    pub grafts: u64,
    pub link_failures: u64,
    pub stalls: u64,
    drops: BTreeMap<&'static str, u64>,
}

fn build_metrics(values: &[(&'static str, &'static str, u64)]) -> Vec<Metric> {
    values
        .iter()
        .map(|&(name, help, value)| Metric {
            name,
            help,
            value: value as f64,
        })
        .collect()
}

impl Mesh {
    pub(crate) fn count_drop(&mut self, reason: &'static str) {
        *self.counters.drops.entry(reason).or_default() += 1;
    }

    /// Returns the current metrics.
    #[rustfmt::skip]
    pub fn get_metrics(&self) -> Metrics {
        let (counts, view) = (&self.counters, &self.membership.view);
        let storage = self.logs.storage.get_status();
        let get_age_seconds = |time_ms: Option<i64>| time_ms.map_or(0, |time_ms| self.unix_ms.saturating_sub(time_ms).max(0) as u64 / 1000);
        let ledgers = self.holdings.values().filter_map(|holding| holding.ledger.as_ref());
        let unsettled_ms = ledgers.filter_map(|ledger| ledger.get_oldest_unsettled_ms()).min();
        let counters = build_metrics(&[
            ("contributions_submitted", "Contributions made from this node's events", counts.submitted_contributions),
            ("contributions_withheld", "Contributions that flood thinning kept on this node", counts.withheld_contributions),
            ("contributions_merged", "Contributions added from held logs", counts.merged_contributions),
            ("records_duplicate", "Received records that added nothing", counts.duplicate_records),
            ("feed_live_facts", "Live contributions received as a ring owner", counts.feed_facts[0]),
            ("feed_backlog_facts", "Old or flooded contributions received as a ring owner", counts.feed_facts[1]),
            ("signature_checks", "Chunk heads checked", self.logs.signature_check_count),
            ("signature_failures", "Chunk heads that proved false", self.logs.false_signature_count),
            ("evaluations", "Exact evaluations of candidate episodes", counts.evaluations),
            ("verdicts_decided", "Verdicts written by this node", counts.verdicts),
            ("head_requests", "Proofs that had to wait for a signature from a vessel", counts.head_requests),
            ("settlements", "Settlement rounds that this node completed", counts.settlements),
            ("grafts", "Repairs of the broadcast through a lazy peer", counts.grafts),
            ("link_failures", "Connections and dials that failed", counts.link_failures),
            ("suspicions", "Members that this node found silent", self.membership.suspicion_count),
            ("stalls", "Times that this process was not scheduled in time", counts.stalls),
            ("storage_corrupt_records", "Damaged records found on this disk", storage.corrupt_record_count),
        ]);
        let mut gauges = build_metrics(&[
            ("ready", "1 once the node has caught up", self.get_status().ready.into()),
            ("members_alive", "Members of the site that are not dead", view.alive.len() as u64),
            ("members_enrolled", "Enrolled members of the site", view.enrolled_count as u64),
            ("links", "Open connections and dials", self.links.len() as u64),
            ("candidates", "Episodes that wait for a decision or are masked", self.decider.count_candidates() as u64),
            ("owned_partitions", "Ring partitions that this node owns", self.count_owned_partitions() as u64),
            ("uplink_backlog_entries", "Entries that wait for the satellite link", self.count_uplink_backlog()),
            ("unsettled_age_seconds", "Age of the oldest held evidence that the ring has not settled", get_age_seconds(unsettled_ms)),
            ("evidence_age_seconds", "How far back the stored evidence reaches", get_age_seconds(storage.oldest_evidence_ms)),
            ("storage_used_bytes", "Size of the logs and indexes", storage.used_bytes),
            ("storage_budget_bytes", "The disk budget", self.config.disk_budget_mib.saturating_mul(1 << 20)),
            ("storage_failing", "1 while the disk refuses writes", self.durability.failure.is_some().into()),
        ]);
        gauges.push(Metric { name: "timeout_slack_seconds", help: "Time added to failure timeouts because of overload", value: self.links.slack_ms as f64 / 1000.0 });
        let mut drops = counts.drops.clone();
        drops.extend(Some(("message_oversized", self.links.oversized_count)).filter(|(_, count)| *count > 0));
        Metrics { counters, gauges, drops }
    }
}
