//! Finds the newest event of each of many values.
//!
//! The index answers for the whole history, but only for the events that count for a rule which groups
//! by one field. One pass over the logs then finds the others, as far back as the time allows.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hmesh_api::{LineKey, LookupAnswer, SiteValues, ValuesLookup};
use hmesh_correlate::{Engine, Observation, Value};
use hmesh_event::{CanonicalValue, canonicalize_value};
use hmesh_identity::SiteId;
use hmesh_log::decode_observation;
use ipnet::IpNet;

use super::evidence::{MAX_PART_BYTES, describe_observation};
use super::log_reader::{LogReader, ReadBudget};
use super::scan::iter_accounts;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::Position;

/// Leaves a client's whole request under a minute.
pub const VALUES_TIMEOUT_MS: i64 = 50_000;
const PROBES_PER_SLICE: usize = 32;
const EVENTS_PER_SLICE: usize = 32;

/// The values, and the newest entry of each so far.
#[derive(Default)]
struct ValueTable {
    indexes: HashMap<Value, u32>,
    network_indexes: HashMap<IpNet, u32>,
    prefix_lengths: BTreeSet<u8>,
    newest: BTreeMap<u32, (i64, Position)>,
}

impl ValueTable {
    fn insert_value(&mut self, index: u32, text: &str) {
        (self.indexes).insert(Value::new(&canonicalize_value("", text)), index);
        if let Ok(network) = text.parse::<IpNet>() {
            self.network_indexes.insert(network.trunc(), index);
            self.prefix_lengths.insert(network.prefix_len());
        }
    }

    fn record_entry(&mut self, index: u32, entry: (i64, Position)) {
        let newest = self.newest.entry(index).or_insert(entry);
        *newest = entry.max(*newest);
    }

    fn add_observation(&mut self, position: Position, observation: &Observation) {
        let entry = (observation.time_ms, position);
        for account in iter_accounts(observation) {
            if let Some(&index) = self.indexes.get(&account) {
                self.record_entry(index, entry);
            }
        }
        let fields = observation.fields.iter().map(|field| &field.value);
        for value in fields.chain(&observation.host) {
            let mut indexes = Vec::from_iter(self.indexes.get(value).copied());
            if !self.prefix_lengths.is_empty()
                && let CanonicalValue::Address(address) = value.to_canonical()
            {
                indexes.extend(self.prefix_lengths.iter().filter_map(|length| {
                    (self.network_indexes).get(&IpNet::new(address, *length).ok()?.trunc())
                }));
            }
            for index in indexes {
                self.record_entry(index, entry);
            }
        }
    }
}

pub struct ValuesJob {
    /// Its values are removed from the end as the index is asked for them.
    lookup: ValuesLookup,
    table: ValueTable,
    /// `None` once it has finished.
    reader: Option<LogReader>,
    described_bytes: usize,
    answer: SiteValues,
}

impl ValuesJob {
    /// Returns `None` if `lookup` has too many values.
    pub fn new(
        context: &Context,
        site: SiteId,
        lookup: ValuesLookup,
        is_partial: bool,
    ) -> Option<Self> {
        let target_ms = lookup.scan_ms.clamp(0, ValuesLookup::MAX_SCAN_MS);
        let budget = ReadBudget {
            target_ms,
            max_ms: target_ms + target_ms / 5,
            growth_divisor: 4,
        };
        (lookup.values.len() <= ValuesLookup::MAX_VALUES).then(|| Self {
            reader: LogReader::new(context, site, lookup.times.clone(), budget).into(),
            lookup,
            table: ValueTable::default(),
            described_bytes: 0,
            answer: SiteValues {
                is_partial,
                ..SiteValues::default()
            },
        })
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        if !self.lookup.values.is_empty() {
            self.probe_index(context, replicas.get_engine(&site)?);
        } else if let Some(reader) = &mut self.reader {
            let visit = |position, observation| self.table.add_observation(position, &observation);
            if reader.read_slice(context, visit) {
                self.answer.complete_since_ms = reader.get_complete_since_ms();
                self.answer.is_partial |= reader.has_skipped_entries;
                self.reader = None;
            }
        } else if !self.table.newest.is_empty() {
            self.describe_events(context);
        } else {
            self.answer.is_partial |=
                super::has_dropped_evidence(context, replicas, site, self.lookup.times.start);
            return Some(LookupAnswer::Values(std::mem::take(&mut self.answer)));
        }
        None
    }

    fn probe_index(&mut self, context: &Context, engine: &mut Engine) {
        let lookup = &mut self.lookup;
        let is_valid = |source| !context.logs.revoked.contains(Position::from(source));
        for _ in 0..PROBES_PER_SLICE {
            let Some(text) = lookup.values.pop() else {
                return;
            };
            let (index, times) = (lookup.values.len() as u32, lookup.times.clone());
            self.table.insert_value(index, &text);
            if let Some((time_ms, source)) =
                engine.find_newest_entry(&text, &lookup.site_name, times, is_valid)
            {
                self.table.record_entry(index, (time_ms, source.into()));
            }
        }
    }

    fn describe_events(&mut self, context: &mut Context) {
        for _ in 0..EVENTS_PER_SLICE {
            let Some((index, (time_ms, position))) = self.table.newest.pop_first() else {
                return;
            };
            let entry = (self.described_bytes < MAX_PART_BYTES)
                .then(|| context.logs.read_entry(position))
                .flatten();
            let observation =
                (entry.and_then(|entry| decode_observation(&entry))).unwrap_or_default();
            let key = LineKey {
                time_ms,
                fingerprint: observation.get_masked_fingerprint(),
            };
            let event = describe_observation(context, key, position, observation);
            self.described_bytes += crate::encoding::encode(&event).len();
            self.answer.events.push((index, event));
        }
    }
}
