//! The counters behind the protocol's metrics.

use std::collections::BTreeMap;

#[derive(Default)]
pub struct Counters {
    pub submitted_contributions: u64,
    pub withheld_contributions: u64,
    pub merged_contributions: u64,
    pub duplicate_records: u64,
    pub feed_facts: [u64; 2],
    pub evaluations: u64,
    pub verdicts: u64,
    pub findings: u64,
    pub proof_requests: u64,
    pub head_requests: u64,
    pub feed_records: u64,
    pub watches: u64,
    pub suspended_watches: u64,
    pub preview_record_bytes: u64,
    pub preview_facts: u64,
    pub requested_chunks: u64,
    pub grafts: u64,
    pub link_failures: u64,
    pub deleted_entries: u64,
    pub stalls: u64,
    pub drops: BTreeMap<&'static str, u64>,
}
