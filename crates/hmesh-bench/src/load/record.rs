//! What one machine observed during a load, and its file format.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::Context;
use hmesh_cluster::{Alert, Layout};
use serde::{Deserialize, Serialize};

use super::breakdown::MachineSample;
use super::events::Event;
use super::faults::Fault;
use super::inspection::{NodeAlert, ObservedScore};
use super::options::LoadOptions;
use super::plan::Plan;

/// Starts a record file, and names its version. The rest is postcard, compressed with zstd.
const FILE_HEADER: &[u8] = b"hmesh load record 7\n";

/// What happened to the batches of one node. They are sent and acknowledged in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SenderRecord {
    pub(super) node: usize,
    pub(super) sent_batch_count: usize,
    /// From due time to acknowledgement, for each acknowledged batch that has a matching event.
    pub(super) latencies_ms: Vec<u32>,
    /// The result of [`update_checksum`] over all matching events that were sent.
    pub(super) checksum: u64,
    pub(super) acknowledged_event_count: u64,
    pub(super) acknowledged_bytes: u64,
    pub(super) last_acknowledged_ms: i64,
    pub(super) request_count: u64,
    /// Requests answered with 429 or 503.
    pub(super) refused_count: u64,
    /// Requests without a reply.
    pub(super) unanswered_count: u64,
}

/// Lets the check prove that it regenerated the events that were sent.
pub(super) fn update_checksum(checksum: u64, event: &Event) -> u64 {
    checksum.rotate_left(1)
        ^ event.id
        ^ u64::from(event.entity)
        ^ event.time_ms.cast_unsigned() << 20
}

/// The counters in a [`Sample`].
#[derive(Clone, Copy)]
pub(super) enum Counter {
    CpuMs,
    SentPackets,
    SentBytes,
    WanSentBytes,
    WanReceivedBytes,
    RunQueueMs,
}

/// The resources that one process used in one sampling interval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) member: usize,
    /// The scheduled start of the interval, from the start of the load.
    pub(super) offset_s: u32,
    pub(super) elapsed_ms: u32,
    pub(super) resident_kib: u64,
    /// The anonymous part of `resident_kib`.
    pub(super) heap_kib: u64,
    /// Whether the process kept only its own logs at both ends of the interval.
    pub(super) is_leaf: bool,
    /// The size of the data directory.
    pub(super) disk_bytes: u64,
    pub(super) descriptor_count: usize,
    /// The increase of each [`Counter`].
    pub(super) increases: [u64; 6],
}

/// An alert that the console lists at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ObservedAlert {
    pub(super) alert: Alert,
    /// When a client that follows the console first read it.
    pub(super) read_ms: i64,
}

/// What one machine observed during a load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub(super) options: LoadOptions,
    pub(super) layout: Layout,
    pub(super) start_ms: i64,
    pub(super) machine: usize,
    pub(super) senders: Vec<SenderRecord>,
    pub(super) samples: Vec<Sample>,
    pub(super) machine_samples: Vec<MachineSample>,
    pub(super) faults: Vec<Fault>,
    pub(super) cut_ms: Option<Range<i64>>,
    /// Each machine, and when its last node saw its whole site again after the heal.
    pub(super) membership_whole_ms: Vec<(usize, i64)>,
    pub(super) alerts: Vec<ObservedAlert>,
    /// The alerts that nodes served, by id.
    pub(super) node_alerts: BTreeMap<String, Vec<NodeAlert>>,
    /// Each verdict behind `node_alerts`, once. Nodes list only the sources in its own proof.
    pub(super) node_verdicts: Vec<Alert>,
    pub(super) scores: Vec<ObservedScore>,
    /// The CPU time of the load generator.
    pub(super) generator_cpu_ms: u64,
    /// Crashed processes, rejected events and other failures.
    pub(super) errors: Vec<String>,
}

impl Record {
    pub(super) fn new(plan: &Plan, machine: usize) -> Self {
        Self {
            options: plan.options.clone(),
            layout: plan.layout.clone(),
            start_ms: plan.start_ms,
            machine,
            senders: Vec::new(),
            samples: Vec::new(),
            machine_samples: Vec::new(),
            faults: Vec::new(),
            cut_ms: None,
            membership_whole_ms: Vec::new(),
            alerts: Vec::new(),
            node_alerts: BTreeMap::new(),
            node_verdicts: Vec::new(),
            scores: Vec::new(),
            generator_cpu_ms: 0,
            errors: Vec::new(),
        }
    }

    /// Writes the record to `path`.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let mut bytes = FILE_HEADER.to_vec();
        zstd::stream::copy_encode(&*postcard::to_stdvec(self)?, &mut bytes, 0)?;
        std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads the record at `path`.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let bytes = std::fs::read(path)?;
            let compressed = bytes
                .strip_prefix(FILE_HEADER)
                .context("not a load record of this version")?;
            anyhow::Ok(postcard::from_bytes(&zstd::decode_all(compressed)?)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Merges the records of all machines of one load.
    pub(super) fn merge(records: Vec<Self>) -> anyhow::Result<Self> {
        let machines: Vec<usize> = records.iter().map(|record| record.machine).collect();
        let mut records = records.into_iter();
        let mut merged = records.next().context("no record was given")?;
        for machine in 0..merged.layout.machines.len() {
            let record_count = machines.iter().filter(|&&other| other == machine).count();
            anyhow::ensure!(
                record_count == 1,
                "machine {machine} has {record_count} records, expected 1"
            );
        }
        for record in records {
            anyhow::ensure!(
                (&record.options, &record.layout, record.start_ms)
                    == (&merged.options, &merged.layout, merged.start_ms),
                "machines {} and {} ran different loads",
                merged.machine,
                record.machine
            );
            merged.senders.extend(record.senders);
            merged.samples.extend(record.samples);
            merged.faults.extend(record.faults);
            merged.alerts.extend(record.alerts);
            merged.errors.extend(record.errors);
            merged.generator_cpu_ms += record.generator_cpu_ms;
            merged
                .membership_whole_ms
                .extend(record.membership_whole_ms);
            merged.machine_samples.extend(record.machine_samples);
            merged.cut_ms = merged
                .cut_ms
                .into_iter()
                .chain(record.cut_ms)
                .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        }
        Ok(merged)
    }
}
