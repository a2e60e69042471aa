//! Saves the counts of the records now and then, so that a restart reads only the times inserted since.
//!
//! A snapshot is written one page at a time, between inserts. A fact that is inserted meanwhile may be
//! counted twice after a restart, which keeps an upper bound. Two sets of pages alternate, so that
//! the durable checkpoint still has its own while the next is written. Decided windows are not saved,
//! because a verdict may not be durable yet.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Engine;
use super::bounds::Overflow;
use super::lifecycle::hash_definition;
use super::page_writer::PageWriter;
use super::record::{Activity, Cell};
use crate::encoding::serialize_value;
use crate::{CompactBytes, Extent, RuleId};

/// A snapshot waits for this many inserts for each record, so that its cost for each insert is constant.
const MIN_INSERTS_PER_RECORD: u64 = 64;

type RecordPage = Vec<(CompactBytes, Activity, u8, Vec<Cell>)>;
/// For each slot, the rule, the hash of its definition, and its overflow. It is the last page.
type RulePage = Vec<(RuleId, [u8; 32], Overflow)>;

/// Names a snapshot's pages, and the facts that they lack.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Snapshot {
    page_set: u32,
    checksums: Vec<u64>,
    unsaved: Extent,
}

fn get_cache_id(page_set: u32, page_index: usize) -> u32 {
    2 * page_index as u32 + page_set
}

enum Progress {
    /// The number of records that the snapshot has yet to visit.
    Records(usize),
    /// The rest of the [`RulePage`], whose sketches can have 100 MB.
    Rules(Box<PageWriter>),
}

#[derive(Default)]
pub(super) struct Snapshots {
    pub complete: Snapshot,
    /// The snapshot being written.
    next: Option<(Snapshot, Progress)>,
}

impl Snapshots {
    #[inline]
    pub fn record_inserts(&mut self, extent: Extent) {
        let next = self.next.as_mut().map(|(snapshot, _)| snapshot);
        for snapshot in std::iter::once(&mut self.complete).chain(next) {
            snapshot.unsaved = snapshot.unsaved.merge(extent);
        }
    }

    /// Makes the next snapshot due sooner, since it would save a restart from reading `fact_count` facts.
    pub fn record_rebuild(&mut self, fact_count: u64) {
        self.complete.unsaved.fact_count += fact_count;
    }

    pub fn is_writing(&self) -> bool {
        self.next.is_some()
    }

    /// Must be called when records change other than by an insert, an eviction or their expiry.
    pub fn cancel_write(&mut self) {
        self.next = None;
    }
}

impl Engine {
    pub(super) fn start_snapshot_if_due(&mut self) {
        let (record_count, complete) = (self.entities.count_records(), &self.snapshots.complete);
        let min_count = (MIN_INSERTS_PER_RECORD * record_count as u64)
            .clamp(self.limits.unsaved_facts / 16, self.limits.unsaved_facts);
        if complete.unsaved.fact_count > min_count
            && !self.is_index_only
            && !self.snapshots.is_writing()
            && !self.is_rebuilding()
        {
            let snapshot = Snapshot {
                page_set: 1 - complete.page_set,
                ..Snapshot::default()
            };
            self.snapshots.next = Some((snapshot, Progress::Records(record_count)));
        }
    }

    /// Writes up to about 1 MB by default. Returns `None` if no snapshot is being written.
    pub(super) fn continue_snapshot(&mut self) -> Option<()> {
        let (mut snapshot, progress) = self.snapshots.next.take()?;
        let id = get_cache_id(snapshot.page_set, snapshot.checksums.len());
        let page_size = self.store.page_size.max(1);
        let mut writer = match progress {
            Progress::Rules(writer) => writer,
            Progress::Records(end) => {
                self.store.index.remove_cache(id);
                let end = end.min(self.entities.count_records());
                if end > 0 {
                    let start = end.saturating_sub(2 * page_size);
                    let bytes = serialize_value(&Vec::from_iter((start..end).map(|index| {
                        let (entity, record) = self.entities.get_entry(index);
                        (entity, record.activity, record.strength, &record.cells)
                    })));
                    self.store.index.append_cache(id, &bytes);
                    snapshot.checksums.push(xxh3_64(&bytes));
                    self.snapshots.next = Some((snapshot, Progress::Records(start)));
                    return Some(());
                }
                self.start_rule_page()
            }
        };
        let index = &mut self.store.index;
        index.append_cache(id, &writer.take_bytes(16 * page_size));
        let Some(checksum) = writer.get_checksum() else {
            self.snapshots.next = Some((snapshot, Progress::Rules(writer)));
            return Some(());
        };
        snapshot.checksums.push(checksum);
        let mut page_index = snapshot.checksums.len();
        while index.remove_cache(get_cache_id(snapshot.page_set, page_index)) {
            page_index += 1;
        }
        self.snapshots.complete = snapshot;
        Some(())
    }

    /// The overflow comes last, so that it has the records that were evicted before their page.
    fn start_rule_page(&self) -> Box<PageWriter> {
        let mut writer = Box::<PageWriter>::default();
        writer.push_value(&self.bounds.iter().len());
        for bounds in self.bounds.iter() {
            writer.push_value(&(bounds.rule.id(), hash_definition(&bounds.rule)));
            bounds.overflow.write_page(&mut writer);
        }
        writer
    }

    /// Loads `snapshot` into the empty table, and starts to count the facts that it lacks. If a page
    /// is damaged, returns `None`, and all facts stay uncounted.
    pub(super) fn restore_snapshot(&mut self, snapshot: &Snapshot) -> Option<()> {
        let load_page = |page_index: usize| {
            (self
                .store
                .index
                .load_cache(get_cache_id(snapshot.page_set, page_index)))
            .filter(|bytes| xxh3_64(bytes) == snapshot.checksums[page_index])
        };
        let last_index = snapshot.checksums.len().checked_sub(1)?;
        let rules: RulePage = postcard::from_bytes(&load_page(last_index)?).ok()?;
        let slots = Vec::from_iter(rules.iter().map(|(id, digest, _)| {
            (self.bounds.find_slot(*id))
                .filter(|slot| hash_definition(&self.bounds[*slot].rule) == *digest)
        }));
        let mut entities = super::EntityTable::default();
        for page_index in 0..last_index {
            let page: RecordPage = postcard::from_bytes(&load_page(page_index)?).ok()?;
            for (entity, activity, strength, mut cells) in page {
                cells.retain_mut(|cell| {
                    let slot = slots[cell.get_slot()].filter(|_| cell.get_channel().is_some());
                    slot.map(|slot| cell.set_slot(slot)).is_some()
                });
                cells.sort_by_key(Cell::get_slot);
                // Of two pages with the record, the later has all that the overflow lacks.
                let index = entities.open_record(&entity, 0);
                entities.update_record(index, |record| {
                    (record.activity, record.strength) = (activity, strength);
                    record.cells = cells.into();
                });
            }
        }
        self.entities = entities;
        let unsaved = snapshot.unsaved;
        for ((_, _, overflow), slot) in rules.into_iter().zip(slots) {
            if let Some(bounds) = slot.map(|slot| &mut self.bounds[slot]) {
                bounds.overflow = overflow;
                if unsaved.oldest_ms <= unsaved.newest_ms {
                    bounds.start_rebuild(&self.store, unsaved.oldest_ms..unsaved.newest_ms + 1);
                }
            }
        }
        Some(())
    }
}
