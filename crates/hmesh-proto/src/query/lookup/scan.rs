//! Finds events by their host or by any recorded value, by reading a site's logs.
//!
//! An index of every value would cost each holder more than detection does. So a scan reads the logs
//! in rounds, each twice as far back in event time, and after the last one that fits reports how far it has come.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::{LineKey, LookupAnswer, ScanLookup, SiteScan};
use hmesh_correlate::{Contribution, Fact, Observation, RuleSet, Value, find_surplus_events};
use hmesh_event::{CanonicalValue, canonicalize_host, canonicalize_value};
use hmesh_identity::SiteId;
use hmesh_log::decode_observation;
use hmesh_verdict::alert::{VALUE_SEPARATOR, join_field_values};
use ipnet::IpNet;

use super::REQUEST_TIMEOUT_MS;
use super::evidence::{MAX_EVENTS, MAX_PART_BYTES, describe_observation};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{Coverage, Position, Stream};

const HOST_FIELD: &str = "host.name";
const CHUNKS_PER_SLICE: usize = 8;
/// No round starts after this time.
const TARGET_SCAN_MS: i64 = REQUEST_TIMEOUT_MS / 3;
/// A round may have to read several whole segments.
pub const SCAN_TIMEOUT_MS: i64 = 24_000;
const FIRST_ROUND_MS: i64 = 60_000;
const MAX_CONDITIONS: usize = 16;
/// The newest events that are counted.
const MAX_ENTRIES: usize = 16_384;
/// The newest facts and marks that are paired: each of [`MAX_ENTRIES`] events with one copy or mark.
const MAX_PAIRED_FACTS: usize = 2 * MAX_ENTRIES;
const MAX_SAMPLES: usize = 256;

/// One field and value that an event must have.
struct Condition {
    field: String,
    text: String,
    /// The value in each canonical form that a field may give it, and the first element of an array.
    values: Vec<Value>,
    host: Option<Value>,
    network: Option<IpNet>,
}

impl Condition {
    fn new(field: &str, text: &str) -> Self {
        let first_element = text.split(VALUE_SEPARATOR).next().unwrap_or_default();
        let values = [("", text), ("domain", text), ("", first_element)];
        let names_host = [HOST_FIELD, ScanLookup::ANY_FIELD].contains(&field);
        // The first label of `j.doe` or `evil.example` would match unrelated hosts.
        let host = match field {
            HOST_FIELD => canonicalize_host(text),
            _ => names_host.then(|| canonicalize_value("", text)),
        };
        Self {
            field: field.to_owned(),
            text: text.to_lowercase(),
            values: Vec::from(
                values.map(|(field, text)| Value::new(&canonicalize_value(field, text))),
            ),
            host: host.as_ref().map(Value::new),
            network: text.parse().ok(),
        }
    }

    fn is_in_network(&self, value: CanonicalValue<'_>) -> bool {
        matches!((self.network, value), (Some(network), CanonicalValue::Address(address)) if network.contains(&address))
    }

    fn is_met(&self, rules: &RuleSet, observation: &Observation) -> bool {
        if self.host.is_some() && self.host == observation.host {
            return true;
        }
        // Few events have the value, so only their fields are named.
        if !(observation.fields.iter()).any(|field| {
            self.values.contains(&field.value) || self.is_in_network(field.value.to_canonical())
        }) {
            return false;
        }
        let address_field = self.field.replace(".network", ".ip");
        let mut fields = rules.describe_fields(observation);
        fields.retain(|(name, _)| {
            [name, ScanLookup::ANY_FIELD].contains(&&*self.field) || *name == address_field
        });
        fields.iter().any(|(name, value)| {
            *value == self.text
                || *value == canonicalize_value(name, &self.text).to_string()
                || self.is_in_network(canonicalize_value(name, value))
        }) || join_field_values(fields)
            .values()
            .any(|joined| *joined == self.text)
    }
}

pub struct ScanJob {
    lookup: ScanLookup,
    conditions: Vec<Condition>,
    started_ms: i64,
    /// The entries of the present round, and those of later rounds.
    unread: [Coverage; 2],
    /// The present round reads the events from this time.
    round_start_ms: i64,
    /// The end of the first round.
    end_ms: i64,
    /// All events from this time have been read.
    complete_since_ms: i64,
    entries: BTreeMap<LineKey, Position>,
    /// See [`SiteScan::copy_keys`].
    copy_keys: BTreeSet<LineKey>,
    /// One fact without a key for each entry, and its marks, by time.
    facts: BTreeSet<(i64, Fact)>,
    page: BTreeMap<Reverse<LineKey>, (Position, Observation)>,
    /// By a hash of the host and the values.
    samples: BTreeMap<u64, (LineKey, Position, Observation)>,
    is_partial: bool,
}

impl ScanJob {
    pub fn new(context: &Context, site: SiteId, mut lookup: ScanLookup, is_partial: bool) -> Self {
        let mut unread = (context.logs).select_held(site, |log| log.stream.is_evidence());
        unread.subtract(&context.logs.revoked);
        unread.subtract(&context.logs.storage.select_older(lookup.times.start));
        unread.subtract(&context.logs.storage.select_newer(lookup.times.end));
        lookup.max_events = lookup.max_events.min(MAX_EVENTS);
        let conditions = lookup.conditions.iter().take(MAX_CONDITIONS);
        let end_ms = lookup.times.end.min(context.unix_ms);
        Self {
            conditions: conditions
                .map(|(field, text)| Condition::new(field, text))
                .collect(),
            started_ms: context.clock_ms,
            unread: [Coverage::default(), unread],
            round_start_ms: end_ms,
            end_ms,
            complete_since_ms: end_ms,
            entries: BTreeMap::new(),
            copy_keys: BTreeSet::new(),
            facts: BTreeSet::new(),
            page: BTreeMap::new(),
            samples: BTreeMap::new(),
            is_partial,
            lookup,
        }
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        if self.unread[0].is_empty() {
            self.start_round(context);
        }
        for _ in 0..CHUNKS_PER_SLICE {
            let Some((chunk, offsets)) = self.unread[0].pop_chunk() else {
                break;
            };
            for (position, entry) in context.logs.read_entries(chunk, offsets) {
                if let Some(observation) = decode_observation(&entry)
                    && observation.get_alert_link().is_none()
                {
                    self.add_observation(&context.rules, position, observation);
                }
            }
        }
        let is_complete = self.unread.iter().all(Coverage::is_empty);
        let is_round_complete = self.unread[0].is_empty();
        let max_duration_ms = match is_round_complete {
            true => TARGET_SCAN_MS,
            false => SCAN_TIMEOUT_MS - REQUEST_TIMEOUT_MS,
        };
        if !is_complete && context.clock_ms - self.started_ms < max_duration_ms {
            return None;
        }
        if is_round_complete && !is_complete {
            self.complete_since_ms = self.find_unread_end_ms(context);
        }
        self.is_partial |= !is_complete
            || !replicas.is_indexed(site)
            || !context.membership.is_ready()
            || !context.logs.has_history_from(self.lookup.times.start);
        Some(LookupAnswer::Scan(self.build_answer(context, is_complete)))
    }

    /// Returns a time after all unread events, and so near the newest that the first round of a scan
    /// until that time reads it.
    fn find_unread_end_ms(&self, context: &Context) -> i64 {
        let mut times_ms = self.lookup.times.start.max(0)..self.round_start_ms;
        while times_ms.end.saturating_sub(times_ms.start) > FIRST_ROUND_MS {
            let middle_ms = times_ms.start.midpoint(times_ms.end);
            let mut newer = self.unread[1].clone();
            newer.subtract(&context.logs.storage.select_older(middle_ms));
            match newer.is_empty() {
                true => times_ms.end = middle_ms,
                false => times_ms.start = middle_ms,
            }
        }
        times_ms.end
    }

    fn start_round(&mut self, context: &Context) {
        self.complete_since_ms = self.round_start_ms;
        let duration_ms = (self
            .end_ms
            .saturating_sub(self.round_start_ms)
            .saturating_mul(2))
        .max(FIRST_ROUND_MS);
        self.round_start_ms = self.end_ms.saturating_sub(duration_ms);
        let mut round = std::mem::take(&mut self.unread[1]);
        if duration_ms < i64::MAX {
            self.unread[1] =
                round.select_common(&context.logs.storage.select_older(self.round_start_ms));
            round.subtract(&self.unread[1]);
        }
        self.unread[0] = round;
    }

    fn add_observation(&mut self, rules: &RuleSet, position: Position, observation: Observation) {
        if !self.lookup.times.contains(&observation.time_ms)
            || !(self.conditions.iter()).all(|condition| condition.is_met(rules, &observation))
        {
            return;
        }
        let key = LineKey {
            time_ms: observation.time_ms,
            fingerprint: observation.get_masked_fingerprint(),
        };
        self.is_partial |= position.log.stream == Stream::Flood;
        if key.fingerprint != observation.fingerprint {
            let fingerprint = observation.fingerprint;
            self.copy_keys.insert(LineKey { fingerprint, ..key });
            if self.copy_keys.len() > MAX_ENTRIES {
                self.copy_keys.pop_first();
            }
        }
        let fact = Fact {
            contribution: Contribution {
                time_ms: key.time_ms,
                fingerprint: key.fingerprint,
                provenance: observation.get_provenance(false),
                ..Contribution::default()
            },
            source: position.into(),
        };
        (self.facts).extend(
            observation
                .derive_marks(&fact)
                .map(|mark| (key.time_ms, mark)),
        );
        self.facts.insert((key.time_ms, fact));
        while self.facts.len() > MAX_PAIRED_FACTS {
            self.facts.pop_first();
        }
        self.entries.entry(key).or_insert(position);
        if self.entries.len() > MAX_ENTRIES {
            self.entries.pop_first();
            self.is_partial = true;
        }
        if self.samples.len() < MAX_SAMPLES {
            let values = observation
                .fields
                .iter()
                .map(|field| &field.value)
                .chain(&observation.host);
            let hash = crate::encoding::compute_hash(&Vec::from_iter(values.map(Value::as_bytes)));
            (self.samples.entry(hash)).or_insert_with(|| (key, position, observation.clone()));
        }
        if self.lookup.before.is_none_or(|before| key < before) {
            self.page
                .entry(Reverse(key))
                .or_insert((position, observation));
            if self.page.len() > self.lookup.max_events {
                self.page.pop_last();
            }
        }
    }

    fn build_answer(&mut self, context: &mut Context, is_complete: bool) -> SiteScan {
        let mut described_bytes = 0;
        let mut describe = |key, position, mut observation: Observation| {
            described_bytes += observation.get_size_bytes();
            if described_bytes > MAX_PART_BYTES / 2 {
                observation.fields.clear();
            }
            describe_observation(context, key, position, observation)
        };
        self.entries.retain(|key, _| !self.copy_keys.contains(key));
        let mut scan = SiteScan {
            copy_keys: std::mem::take(&mut self.copy_keys),
            entries: std::mem::take(&mut self.entries).into_iter().collect(),
            complete_since_ms: (!is_complete).then_some(self.complete_since_ms),
            ..SiteScan::default()
        };
        // The requester pairs the facts of all sites, and may keep the other side of a pair.
        let facts = std::mem::take(&mut self.facts).into_iter();
        scan.evidence.facts = facts.map(|(_, fact)| fact).collect();
        let surplus = find_surplus_events(&scan.evidence.facts, |fact| LineKey {
            time_ms: fact.contribution.time_ms,
            fingerprint: fact.contribution.fingerprint,
        });
        let counted = (scan.entries.iter()).filter(|(key, _)| !surplus.contains(key));
        scan.evidence.event_count = counted.count() as u64;
        scan.evidence.is_partial = self.is_partial;
        for (Reverse(key), (position, observation)) in std::mem::take(&mut self.page) {
            scan.evidence
                .events
                .push(describe(key, position, observation));
        }
        for (key, position, observation) in std::mem::take(&mut self.samples).into_values() {
            scan.evidence
                .samples
                .push(describe(key, position, observation));
        }
        scan
    }
}
