//! The summaries of one site that this node holds.
//!
//! Invariant: the facts of every held entry are in the table, or are selected by one of `replays`.
//!
//! Each day is saved as one cache file, and a manifest has the hash of each and the entries that they
//! count. A restart reads only the later entries from the logs, and those of a day whose file is lost.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hmesh_correlate::{CounterId, DAY_MS, Fact, SiteTable, SummaryPlan, SummaryUpdate, get_day};
use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use super::{get_first_open_day, get_first_retained_day};
use crate::context::Context;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::log::Coverage;

const MANIFEST_VERSION: u8 = 1;
const ALL_SLOTS: Range<usize> = 0..usize::MAX;
const ALL_DAYS: Range<i32> = i32::MIN..i32::MAX;
const CHUNKS_PER_SLICE: usize = 64;
/// A replay first reads the entries that are younger than each of these.
const REPLAY_AGES_MS: [i64; 4] = [DAY_MS / 24, DAY_MS, 3 * DAY_MS, 8 * DAY_MS];
/// Each save rewrites the current day, and a restart reads what came after the last one.
const SAVE_INTERVAL_MS: i64 = 600_000;

/// Stored entries whose facts of `days` have yet to be counted for the counters in `slots`.
#[derive(Clone, Serialize, Deserialize)]
struct Replay {
    entries: Coverage,
    slots: Range<usize>,
    days: Range<i32>,
}

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    slots: Vec<Option<CounterId>>,
    has_site_local_keys: bool,
    first_day: i32,
    day_hashes: BTreeMap<i32, [u8; 32]>,
    counted: Coverage,
    replays: Vec<Replay>,
}

pub struct HeldSummaries {
    pub table: SiteTable,
    site: SiteId,
    /// A shore site decides its site-local keys alone, but only the ring may have all evidence of a vessel.
    has_site_local_keys: bool,
    first_day: i32,
    day_hashes: BTreeMap<i32, [u8; 32]>,
    /// The last one runs first.
    replays: Vec<Replay>,
    next_save_ms: i64,
}

fn format_day_name(site: SiteId, day: i32) -> String {
    format!("summaries-{:08x}-{day}", site.0)
}

fn format_manifest_name(site: SiteId) -> String {
    format!("summaries-{:08x}", site.0)
}

fn load_manifest(context: &mut Context, site: SiteId) -> Option<Manifest> {
    let bytes = (context.logs.storage).load_cache(&format_manifest_name(site))?;
    let (hash, body) = bytes.split_first_chunk()?;
    (blake3::hash(body) == *hash).then(|| decode_versioned(MANIFEST_VERSION, body))?
}

fn select_evidence(context: &Context, site: SiteId) -> Coverage {
    (context.logs).select_held(site, |log| log.stream.is_evidence())
}

impl HeldSummaries {
    /// Restores the saved summaries of `site`, and schedules the entries that they lack.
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
            day_hashes: manifest.day_hashes,
            replays: manifest.replays,
            next_save_ms: context.clock_ms,
        };
        for (day, hash) in held.day_hashes.clone() {
            let bytes = (context.logs.storage).load_cache(&format_day_name(site, day));
            let bytes = bytes.filter(|bytes| blake3::hash(bytes) == hash);
            if (bytes.and_then(|bytes| held.table.restore_day(day, &bytes))).is_none() {
                held.add_replay(
                    context,
                    manifest.counted.clone(),
                    saved_slots.clone(),
                    day..day + 1,
                );
            }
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
        let mut periods = Vec::new();
        for age_ms in REPLAY_AGES_MS {
            let mut newer = entries.clone();
            newer.subtract(&storage.select_older(context.unix_ms - age_ms));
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
    }

    /// Replays some chunks, or else packs buckets of old days. Returns whether there was such work.
    pub fn run_slice(&mut self, context: &mut Context, updates: &mut Vec<SummaryUpdate>) -> bool {
        let Some(replay) = self.replays.last_mut() else {
            return self.table.pack_buckets(get_first_open_day(context));
        };
        let mut facts = Vec::new();
        for (chunk, offsets) in
            std::iter::from_fn(|| replay.entries.pop_chunk()).take(CHUNKS_PER_SLICE)
        {
            facts.clear();
            (context.logs).read_facts(&context.rules, chunk, offsets, &mut facts);
            facts.retain(|fact| replay.days.contains(&get_day(fact.contribution.time_ms)));
            self.table.add_facts(&facts, &replay.slots, updates);
        }
        self.replays.pop_if(|replay| replay.entries.is_empty());
        true
    }

    /// Follows the start of the retention period, which may also move back.
    pub fn expire_days(&mut self, context: &mut Context) {
        let first_day = get_first_retained_day(context);
        let restored_days = first_day..std::mem::replace(&mut self.first_day, first_day);
        self.table.expire_days(first_day);
        if !restored_days.is_empty() {
            let slots = 0..self.table.list_slots().len();
            self.add_replay(
                context,
                select_evidence(context, self.site),
                slots,
                restored_days,
            );
        }
        for (day, _) in self.day_hashes.extract_if(..first_day, |_, _| true) {
            (context.logs.storage).store_cache(&format_day_name(self.site, day), &[]);
        }
    }

    pub fn save_if_due(&mut self, context: &mut Context) {
        let days = self.table.list_unsaved_days();
        if context.clock_ms < self.next_save_ms || days.is_empty() {
            return;
        }
        self.next_save_ms = context.clock_ms + SAVE_INTERVAL_MS;
        for day in days {
            let bytes = self.table.save_day(day);
            self.day_hashes.insert(day, blake3::hash(&bytes).into());
            (context.logs.storage).store_cache(&format_day_name(self.site, day), &bytes);
        }
        let mut counted = (context.logs).select_signed(self.site, |log| log.stream.is_evidence());
        counted.subtract(&context.logs.unknown_entries);
        let manifest = Manifest {
            slots: self.table.list_slots().to_vec(),
            has_site_local_keys: self.has_site_local_keys,
            first_day: self.first_day,
            day_hashes: self.day_hashes.clone(),
            counted,
            replays: self.replays.clone(),
        };
        let body = encode_versioned(MANIFEST_VERSION, &manifest);
        let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        (context.logs.storage).store_cache(&format_manifest_name(self.site), &bytes);
    }

    pub fn delete_files(&self, context: &mut Context) {
        let days = self
            .day_hashes
            .keys()
            .map(|day| format_day_name(self.site, *day));
        for name in days.chain([format_manifest_name(self.site)]) {
            context.logs.storage.store_cache(&name, &[]);
        }
    }
}
