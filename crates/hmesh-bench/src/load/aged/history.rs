//! The content of aged disks, and which node holds which part.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use hmesh_cluster::Cluster;
use hmesh_cluster::parallel::map_parallel;
use hmesh_correlate::RuleSet;
use hmesh_log::StoredPiece;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::writer::{Disk, LogWriter};
use crate::load::events::{FIRST_SCANNER_ENTITY, Signal};

const DAY_MS: i64 = 86_400_000;
/// Less than the default retention period.
const HISTORY_MS: i64 = 20 * DAY_MS;
const ABSENCE_MS: i64 = 10 * DAY_MS;
/// What a node that is no archive keeps of its peers' evidence under the reference rules.
const RECENT_MS: i64 = DAY_MS * 9 / 8;
/// All sites advance by this together, so that segments follow each other in time.
const STEP_MS: i64 = 3_600_000;
/// The entities whose episodes need evidence that only the absent vessel holds.
pub(super) const LATE_ENTITIES: std::ops::Range<u32> = 1 << 30..(1 << 30) + 50;

pub(super) struct History<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) rules: Arc<RuleSet>,
    pub(super) end_ms: i64,
    pub(super) contribution_count: u64,
    pub(super) absent_vessel: usize,
    /// For each site, its archives and mirrors.
    pub(super) keepers: Vec<Vec<usize>>,
}

type Disks = BTreeMap<usize, Mutex<Disk>>;

fn draw_signal(random: &mut impl Rng) -> Signal {
    match random.random_range(0..100) {
        0..45 => Signal::FirewallDenial,
        45..75 => Signal::WebError,
        75..95 => Signal::FileDenial,
        _ => Signal::UnansweredFlow,
    }
}

impl History<'_> {
    fn store_records(
        &self,
        disks: &Disks,
        node: usize,
        writer: &LogWriter,
        records: &[StoredPiece],
        is_uploaded: bool,
    ) -> anyhow::Result<()> {
        let layout = self.cluster.get_layout();
        let site = layout.get_site_index(node);
        // Each node starts at its own disk, so that the threads do not queue for one lock.
        for (holder, disk) in disks.range(node..).chain(disks.range(..node)) {
            let is_member = layout.get_site_index(*holder) == site;
            let is_keeper = *holder == node
                || self.keepers[site].contains(holder) && (is_member || is_uploaded);
            if !is_member && !is_keeper {
                continue;
            }
            let mut disk = disk.lock().unwrap_or_else(PoisonError::into_inner);
            for record in records {
                if is_keeper || record.times.newest_ms >= self.end_ms - RECENT_MS {
                    disk.append_record(&writer.credentials, record.clone())?;
                }
            }
        }
        Ok(())
    }

    /// Writes the background events of `node` in the step that starts at `start_ms`.
    fn write_step(
        &self,
        disks: &Disks,
        node: usize,
        writer: &mut LogWriter,
        start_ms: i64,
    ) -> anyhow::Result<()> {
        let layout = self.cluster.get_layout();
        if layout.get_site_index(node) == self.absent_vessel && start_ms >= self.end_ms - ABSENCE_MS
        {
            return Ok(());
        }
        let absent_count = layout.sites[self.absent_vessel].node_count as i64;
        let step_count =
            (layout.get_nodes().len() as i64 * HISTORY_MS - absent_count * ABSENCE_MS) / STEP_MS;
        let event_count = self.contribution_count.div_ceil(step_count as u64) as i64;
        let random =
            &mut Xoshiro256PlusPlus::seed_from_u64(start_ms.cast_unsigned() ^ (node as u64) << 48);
        let ranks = Zipf::new(f64::from(FIRST_SCANNER_ENTITY), 1.0)?;
        let mut records = Vec::new();
        for index in 0..event_count {
            let time_ms =
                start_ms + (index * STEP_MS + random.random_range(0..STEP_MS)) / event_count;
            records.extend(writer.append_event(
                draw_signal(random),
                ranks.sample(random) as u32,
                time_ms,
            )?);
        }
        self.store_records(disks, node, writer, &records, true)
    }

    /// Writes three events of each late episode at `shore_node`, and two on the absent vessel.
    fn write_late_episodes(&self, disks: &Disks, shore_node: usize) -> anyhow::Result<()> {
        let vessel_node = self
            .cluster
            .get_layout()
            .get_site_nodes(self.absent_vessel)
            .start;
        for (node, offsets_ms) in [(shore_node, 0..3), (vessel_node, 3..5)] {
            let mut writer = LogWriter::new(self.cluster, &self.rules, node)?;
            for (index, entity) in (0..).zip(LATE_ENTITIES) {
                let start_ms =
                    self.end_ms - ABSENCE_MS + index * ABSENCE_MS / LATE_ENTITIES.len() as i64;
                for offset_ms in offsets_ms.clone() {
                    let record =
                        writer.append_event(Signal::ToolStart, entity, start_ms + offset_ms)?;
                    self.store_records(
                        disks,
                        node,
                        &writer,
                        record.as_slice(),
                        node == shore_node,
                    )?;
                }
            }
            let record = writer.seal_chunk();
            self.store_records(disks, node, &writer, record.as_slice(), node == shore_node)?;
        }
        Ok(())
    }

    /// Writes everything. No node may be running.
    pub(super) fn write_disks(&self, shore_node: usize) -> anyhow::Result<()> {
        let nodes = Vec::from_iter(self.cluster.get_layout().get_nodes());
        let open_disk = |node| Ok((node, Mutex::new(Disk::open(self.cluster, node)?)));
        let disks = map_parallel(&nodes, open_disk)
            .into_iter()
            .collect::<anyhow::Result<Disks>>()?;
        let writers = (nodes.iter())
            .map(|&node| Ok(Mutex::new(LogWriter::new(self.cluster, &self.rules, node)?)))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let lock_writer =
            |node: usize| writers[node].lock().unwrap_or_else(PoisonError::into_inner);
        for start_ms in (self.end_ms - HISTORY_MS..self.end_ms).step_by(STEP_MS as usize) {
            let results = map_parallel(&nodes, |node| {
                self.write_step(&disks, node, &mut lock_writer(node), start_ms)
            });
            results.into_iter().collect::<anyhow::Result<()>>()?;
        }
        for &node in &nodes {
            let mut writer = lock_writer(node);
            let record = writer.seal_chunk();
            self.store_records(&disks, node, &writer, record.as_slice(), true)?;
        }
        self.write_late_episodes(&disks, shore_node)?;
        (disks.into_values()).try_for_each(|disk| {
            disk.into_inner()
                .unwrap_or_else(PoisonError::into_inner)
                .close()
        })
    }
}
