//! The summaries of one site that this node holds.
//!
//! Invariant: the facts of every held entry are in the table's open records, in a sealed segment, or are
//! selected by one of `replays`.
//!
//! Each segment is a cache file. A *save* copies the open records into further segments, one in each
//! slice, and then stores a manifest with the hash of each file and the entries that they count. A restart
//! reads only the manifest: it takes the copies for sealed, and counts the later entries from the logs. A
//! lost file is noticed when a feed needs it, and its day is then counted again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use hmesh_correlate::{
    CounterId, CounterMap, DAY_MS, Fact, Rule, Sealing, SiteTable, SummaryPlan, SummaryUpdate,
    get_day,
};
use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use super::{get_first_open_day, get_first_retained_day};
use crate::context::Context;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::Coverage;

const MANIFEST_VERSION: u8 = 2;
const ALL_SLOTS: Range<usize> = 0..usize::MAX;
const ALL_DAYS: Range<i32> = i32::MIN..i32::MAX;
/// A slice of a replay ends with the chunk that reaches this many entries, which take about 3 ms.
const ENTRIES_PER_SLICE: usize = 1024;
/// Reading a chunk costs as much as this many entries.
const ENTRIES_PER_CHUNK: usize = 16;
/// A replay first reads the entries of the last hour, and then goes back one day at a time for this long.
const DAILY_REPLAY_DAYS: i64 = 32;
/// Each save rewrites the open records of the changed days, and a restart reads what came after the last one.
pub const SAVE_INTERVAL_MS: i64 = 600_000;
/// Each restart adds the saved records as a generation, so a crash loop saves none.
const FIRST_SAVE_DELAY_MS: i64 = 15_000;

/// Stored entries whose facts of `days` have yet to be counted for the counters in `slots`.
#[derive(Clone, Serialize, Deserialize)]
struct Replay {
    entries: Coverage,
    slots: Range<usize>,
    days: Range<i32>,
}

/// The file of a segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct SegmentFile {
    number: u32,
    hash: [u8; 16],
}

/// The files of each day.
type DayFiles = BTreeMap<i32, Vec<SegmentFile>>;

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    slots: Vec<Option<CounterId>>,
    has_site_local_keys: bool,
    first_day: i32,
    counted: Coverage,
    replays: Vec<Replay>,
    files: DayFiles,
    generations: BTreeMap<i32, u32>,
}

/// A save in progress. Records that change meanwhile count later entries too, which only overstates.
struct Save {
    /// As of the start, and without files.
    manifest: Manifest,
    change_count: u64,
    /// The days to copy, each with its next partition. The last one runs first.
    pending_days: Vec<(i32, u16)>,
    copies: DayFiles,
}

/// How far a feed has got with the records of one day.
#[derive(Default)]
pub struct ExportCursor {
    partition_index: usize,
    segment_index: usize,
}

pub struct HeldSummaries {
    pub table: SiteTable,
    site: SiteId,
    /// A shore site decides its site-local keys alone, but only the ring may have all evidence of a vessel.
    has_site_local_keys: bool,
    first_day: i32,
    sealed: DayFiles,
    /// The copies of open records that the stored manifest lists.
    copies: DayFiles,
    /// The numbers of all files that exist, including those of `save`.
    file_numbers: BTreeSet<u32>,
    /// The last one runs first.
    replays: Vec<Replay>,
    save: Option<Save>,
    /// The table's change count at the start of the last finished save.
    saved_count: u64,
    /// Whether the stored manifest is outdated although the table has had no new fact.
    has_unsaved_files: bool,
    next_save_ms: i64,
}

fn format_segment_name(site: SiteId, number: u32) -> String {
    format!("summaries-{:08x}-{number}", site.0)
}

fn format_manifest_name(site: SiteId) -> String {
    format!("summaries-{:08x}", site.0)
}

fn hash_segment(bytes: &[u8]) -> [u8; 16] {
    let hash = blake3::hash(bytes);
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn load_manifest(context: &mut Context, site: SiteId) -> Option<Manifest> {
    let bytes = (context.logs.storage).load_cache(&format_manifest_name(site))?;
    let (hash, body) = bytes.split_first_chunk()?;
    (blake3::hash(body) == *hash).then(|| decode_versioned(MANIFEST_VERSION, body))?
}

fn select_evidence(context: &Context, site: SiteId) -> Coverage {
    (context.logs).select_held(site, |log| log.stream.is_evidence())
}

fn iter_numbers(files: &DayFiles) -> impl Iterator<Item = u32> {
    files.values().flatten().map(|file| file.number)
}

impl HeldSummaries {
    /// Reads the manifest of `site`, and schedules the entries that its files lack.
    pub fn open(context: &mut Context, site: SiteId, plan: &Arc<SummaryPlan>) -> Self {
        let has_site_local_keys = context.directory.is_vessel(site);
        let manifest = load_manifest(context, site)
            .filter(|manifest| manifest.has_site_local_keys == has_site_local_keys)
            .unwrap_or(Manifest {
                first_day: i32::MIN,
                ..Manifest::default()
            });
        let saved_slots = 0..manifest.slots.len();
        let mut held = Self {
            table: SiteTable::new(plan.clone(), manifest.slots, has_site_local_keys),
            site,
            has_site_local_keys,
            first_day: manifest.first_day,
            file_numbers: iter_numbers(&manifest.files).collect(),
            sealed: manifest.files,
            copies: DayFiles::new(),
            replays: manifest.replays,
            save: None,
            saved_count: 0,
            has_unsaved_files: false,
            next_save_ms: context.clock_ms + FIRST_SAVE_DELAY_MS,
        };
        for (day, generation) in manifest.generations {
            held.table.restore_day(day, generation);
        }
        let mut entries = select_evidence(context, site);
        held.add_new_counters(context, entries.clone(), saved_slots.end);
        entries.subtract(&manifest.counted);
        held.add_replay(context, entries, saved_slots, ALL_DAYS);
        held.expire_days(context);
        held
    }

    fn add_new_counters(&mut self, context: &Context, entries: Coverage, former_slot_count: usize) {
        let slots = former_slot_count..self.table.list_slots().len();
        self.add_replay(context, entries, slots, ALL_DAYS);
    }

    /// Schedules `entries` before those of earlier calls, the newest first.
    fn add_replay(
        &mut self,
        context: &Context,
        mut entries: Coverage,
        slots: Range<usize>,
        days: Range<i32>,
    ) {
        let storage = &context.logs.storage;
        entries.subtract(&storage.select_older(i64::from(days.start) * DAY_MS));
        entries.subtract(&storage.select_newer(i64::from(days.end) * DAY_MS));
        let today = i64::from(get_day(context.unix_ms));
        let day_starts_ms = (0..DAILY_REPLAY_DAYS).map(|age| (today - age) * DAY_MS);
        let mut periods = Vec::new();
        for start_ms in [context.unix_ms - DAY_MS / 24]
            .into_iter()
            .chain(day_starts_ms)
        {
            if entries.is_empty() || slots.is_empty() {
                break;
            }
            let mut newer = entries.clone();
            newer.subtract(&storage.select_older(start_ms));
            entries.subtract(&newer);
            periods.push(newer);
        }
        periods.push(entries);
        for entries in periods.into_iter().rev() {
            if !entries.is_empty() && !slots.is_empty() {
                let (slots, days) = (slots.clone(), days.clone());
                self.replays.push(Replay {
                    entries,
                    slots,
                    days,
                });
            }
        }
    }

    /// Counts all held entries of `days` again.
    fn replay_days(&mut self, context: &Context, days: Range<i32>) {
        let (entries, slot_count) = (
            select_evidence(context, self.site),
            self.table.list_slots().len(),
        );
        self.add_replay(context, entries, 0..slot_count, days);
    }

    pub fn is_replaying(&self) -> bool {
        !self.replays.is_empty()
    }

    /// Counts the facts of new entries.
    pub fn add_facts(&mut self, facts: &[Fact], updates: &mut Vec<SummaryUpdate>) {
        self.table.add_facts(facts, &ALL_SLOTS, updates);
    }

    pub fn set_plan(&mut self, context: &Context, plan: &Arc<SummaryPlan>) {
        let slot_count = self.table.list_slots().len();
        self.table.set_plan(plan.clone());
        self.add_new_counters(context, select_evidence(context, self.site), slot_count);
        self.abort_save();
    }

    /// Counts those `facts` that a replay awaits. The index has derived them from `entries` for `rules`.
    /// Returns whether that has advanced the next replay.
    pub fn add_stored_facts(
        &mut self,
        (entries, facts): (&Coverage, &[Fact]),
        rules: &[Arc<Rule>],
        updates: &mut Vec<SummaryUpdate>,
    ) -> bool {
        let mut has_advanced = false;
        for replay in &mut self.replays {
            let awaited = entries.select_common(&replay.entries);
            has_advanced = !awaited.is_empty() && self.table.is_counted_from(&replay.slots, rules);
            if has_advanced {
                let facts = facts.iter().filter(|fact| {
                    awaited.contains(fact.source.into())
                        && replay.days.contains(&get_day(fact.contribution.time_ms))
                });
                (self.table).add_facts(&Vec::from_iter(facts.cloned()), &replay.slots, updates);
                replay.entries.subtract(&awaited);
            }
        }
        self.replays.retain(|replay| !replay.entries.is_empty());
        has_advanced
    }

    /// Reads and counts some entries of the next replay. Returns whether there is one.
    pub fn continue_replay(
        &mut self,
        context: &mut Context,
        updates: &mut Vec<SummaryUpdate>,
    ) -> bool {
        let Some(replay) = self.replays.last_mut() else {
            return false;
        };
        let (mut facts, mut cost) = (Vec::new(), 0);
        while cost < ENTRIES_PER_SLICE
            && let Some((chunk, offsets)) = replay.entries.pop_chunk()
        {
            cost += offsets.len().max(ENTRIES_PER_CHUNK);
            (context.logs).read_facts(&context.rules, chunk, offsets, &mut facts);
        }
        facts.retain(|fact| replay.days.contains(&get_day(fact.contribution.time_ms)));
        self.table.add_facts(&facts, &replay.slots, updates);
        self.replays.pop_if(|replay| replay.entries.is_empty());
        true
    }

    /// Appends some records of `day` in `partitions` to `batches`, for the owner that has `counters`.
    /// Returns whether more remain. The open records come first, so that sealing hides none.
    pub fn export_slice(
        &mut self,
        context: &mut Context,
        (day, partitions, cursor): (i32, &[u16], &mut ExportCursor),
        counters: &CounterMap,
        batches: &mut Vec<Vec<u8>>,
    ) -> bool {
        if let Some(&partition) = partitions.get(cursor.partition_index) {
            cursor.partition_index = match self.table.has_open_records(day) {
                true => cursor.partition_index + 1,
                false => partitions.len(),
            };
            self.table
                .export_bucket((day, partition), counters, batches);
            return true;
        }
        let Some(file) = (self.sealed.get(&day)).and_then(|files| files.get(cursor.segment_index))
        else {
            return false;
        };
        cursor.segment_index += 1;
        let segment =
            (context.logs.storage).load_cache(&format_segment_name(self.site, file.number));
        let exported =
            (segment.filter(|segment| hash_segment(segment) == file.hash)).and_then(|segment| {
                (self.table).export_segment((&segment, partitions), counters, batches)
            });
        if exported.is_none() {
            tracing::warn!("a file of summaries is lost; counting its day again from the logs");
            self.remove_day(day);
            self.replay_days(context, day..day + 1);
        }
        exported.is_some()
    }

    fn remove_day(&mut self, day: i32) {
        self.table.remove_day(day);
        self.sealed.remove(&day);
        self.copies.remove(&day);
        self.abort_save();
    }

    /// Stores `segment` under the lowest free number, so that a file which a crash has left is replaced.
    fn store_segment(&mut self, context: &mut Context, segment: &[u8]) -> Option<SegmentFile> {
        let used = self.file_numbers.iter().zip(0..);
        let number = used.take_while(|(number, index)| *number == index).count() as u32;
        (!segment.is_empty()).then(|| {
            self.file_numbers.insert(number);
            (context.logs.storage).store_cache(&format_segment_name(self.site, number), segment);
            let hash = hash_segment(segment);
            SegmentFile { number, hash }
        })
    }

    fn seal_records(&mut self, context: &mut Context, day: i32, sealing: Sealing) {
        let segment = self.table.seal_records(day, sealing);
        let file = self.store_segment(context, &segment);
        self.sealed.entry(day).or_default().extend(file);
        self.has_unsaved_files = true;
    }

    /// Moves one segment's worth of open records to disk.
    pub fn free_memory(&mut self, context: &mut Context) {
        if let Some((day, sealing)) = self.table.choose_sealing(get_first_open_day(context)) {
            self.seal_records(context, day, sealing);
        }
    }

    /// Follows the start of the retention period, which may also move back.
    pub fn expire_days(&mut self, context: &mut Context) {
        let first_day = get_first_retained_day(context);
        let former_day = std::mem::replace(&mut self.first_day, first_day);
        self.table.expire_days(first_day);
        for files in [&mut self.sealed, &mut self.copies] {
            *files = files.split_off(&first_day);
        }
        if first_day != former_day {
            self.abort_save();
        }
        if first_day < former_day {
            self.replay_days(context, first_day..former_day);
        }
    }

    fn abort_save(&mut self) {
        self.has_unsaved_files |= !self.file_numbers.is_empty();
        if self.save.take().is_some() {
            self.next_save_ms = i64::MIN;
        }
    }

    /// Starts a save, which [`Self::continue_save`] continues.
    pub fn save_if_due(&mut self, context: &Context) {
        let change_count = self.table.get_change_count();
        let first_open_day = get_first_open_day(context);
        let mut days = self.table.iter_open_days();
        if context.clock_ms < self.next_save_ms
            || self.save.is_some()
            || !(self.has_unsaved_files
                || days.any(|(day, count)| count > self.saved_count || day < first_open_day))
        {
            return;
        }
        self.next_save_ms = context.clock_ms + SAVE_INTERVAL_MS;
        let mut counted = (context.logs).select_signed(self.site, |log| log.stream.is_evidence());
        counted.subtract(&context.logs.unknown_entries);
        let manifest = Manifest {
            slots: self.table.list_slots().to_vec(),
            has_site_local_keys: self.has_site_local_keys,
            first_day: self.first_day,
            counted,
            replays: self.replays.clone(),
            ..Manifest::default()
        };
        self.save = Some(Save {
            manifest,
            change_count,
            pending_days: Vec::from_iter(self.table.iter_open_days().map(|(day, _)| (day, 0))),
            copies: DayFiles::new(),
        });
    }

    /// Copies one segment of a changed day, or seals one of a closed day that has been idle since the last
    /// save. Returns `None` if no save is in progress.
    pub fn continue_save(&mut self, context: &mut Context) -> Option<()> {
        let mut save = self.save.take()?;
        let Some((day, partition)) = save.pending_days.pop() else {
            self.finish_save(context, save);
            return Some(());
        };
        let changed_count = (self.table.iter_open_days()).find(|(open_day, _)| *open_day == day);
        match changed_count.map(|(_, count)| count > self.saved_count) {
            Some(true) => {
                let (segment, next_partition) = self.table.copy_records(day, partition);
                let file = self.store_segment(context, &segment);
                save.copies.entry(day).or_default().extend(file);
                (save.pending_days).extend(next_partition.map(|partition| (day, partition)));
            }
            Some(false) if day < get_first_open_day(context) => {
                self.seal_records(context, day, Sealing::All);
                save.pending_days.push((day, 0));
            }
            Some(false) => save
                .copies
                .extend((self.copies.get(&day)).map(|files| (day, files.clone()))),
            None => {}
        }
        self.save = Some(save);
        Some(())
    }

    fn finish_save(&mut self, context: &mut Context, save: Save) {
        let mut manifest = save.manifest;
        (self.copies, self.saved_count, self.has_unsaved_files) =
            (save.copies, save.change_count, false);
        for (day, files) in self.sealed.iter().chain(&self.copies) {
            manifest.files.entry(*day).or_default().extend(files);
            (manifest.generations).insert(*day, self.table.get_next_generation(*day));
        }
        let body = encode_versioned(MANIFEST_VERSION, &manifest);
        let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        (context.logs.storage).store_cache(&format_manifest_name(self.site), &bytes);
        self.retain_files(context, iter_numbers(&manifest.files).collect());
    }

    /// Deletes the segment files other than `numbers`.
    fn retain_files(&mut self, context: &mut Context, numbers: BTreeSet<u32>) {
        for number in self.file_numbers.difference(&numbers) {
            (context.logs.storage).store_cache(&format_segment_name(self.site, *number), &[]);
        }
        self.file_numbers = numbers;
    }

    pub fn delete_files(&mut self, context: &mut Context) {
        (context.logs.storage).store_cache(&format_manifest_name(self.site), &[]);
        self.retain_files(context, BTreeSet::new());
    }
}
