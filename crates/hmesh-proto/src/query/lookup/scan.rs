//! Finds events by their host or by any recorded value, by reading a site's logs.
//!
//! An index of every value would cost each holder more than detection does. So a scan reads the logs
//! for as long as a person waits, and reports how far it has come.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use hmesh_api::{LineKey, LookupAnswer, ScanLookup, SiteScan};
use hmesh_correlate::{
    Contribution, Fact, Observation, RuleSet, Value, find_surplus_events, hash_name, remove_domain,
};
use hmesh_event::{CanonicalValue, canonicalize_host, canonicalize_value};
use hmesh_identity::SiteId;
use hmesh_verdict::alert::{VALUE_SEPARATOR, join_field_values};
use ipnet::IpNet;

use super::REQUEST_TIMEOUT_MS;
use super::evidence::{MAX_EVENTS, MAX_PART_BYTES, describe_observation};
use super::log_reader::{LogReader, ReadBudget};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{Position, Stream};

const HOST_FIELD: &str = "host.name";
const USER_FIELD: &str = "user.name";
pub const SCAN_TIMEOUT_MS: i64 = 24_000;
const READ_BUDGET: ReadBudget = ReadBudget {
    target_ms: REQUEST_TIMEOUT_MS / 3,
    max_ms: SCAN_TIMEOUT_MS - REQUEST_TIMEOUT_MS,
    growth_divisor: 1,
};
const MAX_CONDITIONS: usize = 16;
/// The newest events that are counted.
const MAX_ENTRIES: usize = 16_384;
/// The newest facts and marks that are paired: each of [`MAX_ENTRIES`] events with one copy or mark.
const MAX_PAIRED_FACTS: usize = 2 * MAX_ENTRIES;
const MAX_SAMPLES: usize = 256;

/// Iterates over the values of `user.name` in `observation`, without their domains.
pub(super) fn iter_accounts(observation: &Observation) -> impl Iterator<Item = Value> {
    static USER_TAG: LazyLock<u32> = LazyLock::new(|| hash_name(USER_FIELD));
    let names = (observation.fields.iter()).filter(|field| field.tag == *USER_TAG);
    names.map(|field| match field.value.to_canonical() {
        CanonicalValue::Text(name) => {
            Value::new(&CanonicalValue::Text(remove_domain(&name).into()))
        }
        address => Value::new(&address),
    })
}

/// One field and value that an event must have.
struct Condition {
    field: String,
    text: String,
    /// The value in each canonical form that a field may give it, and the first element of an array.
    values: Vec<Value>,
    host: Option<Value>,
    /// The value, if it is also compared with [`iter_accounts`].
    account: Option<Value>,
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
            account: ([USER_FIELD, ScanLookup::ANY_FIELD].contains(&field))
                .then(|| Value::new(&canonicalize_value("", text))),
            network: text.parse().ok(),
        }
    }

    fn is_in_network(&self, value: CanonicalValue<'_>) -> bool {
        matches!((self.network, value), (Some(network), CanonicalValue::Address(address)) if network.contains(&address))
    }

    fn is_met(&self, rules: &RuleSet, observation: &Observation) -> bool {
        if self.host.is_some() && self.host == observation.host
            || (self.account.as_ref())
                .is_some_and(|account| iter_accounts(observation).any(|other| other == *account))
        {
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
    reader: LogReader,
    matches: ScanMatches,
}

/// The events that a scan has found so far.
struct ScanMatches {
    lookup: ScanLookup,
    conditions: Vec<Condition>,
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
        lookup.max_events = lookup.max_events.min(MAX_EVENTS);
        let conditions = lookup.conditions.iter().take(MAX_CONDITIONS);
        Self {
            reader: LogReader::new(context, site, lookup.times.clone(), READ_BUDGET),
            matches: ScanMatches {
                conditions: conditions
                    .map(|(field, text)| Condition::new(field, text))
                    .collect(),
                entries: BTreeMap::new(),
                copy_keys: BTreeSet::new(),
                facts: BTreeSet::new(),
                page: BTreeMap::new(),
                samples: BTreeMap::new(),
                is_partial,
                lookup,
            },
        }
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        let (rules, matches) = (context.rules.clone(), &mut self.matches);
        let visit = |position, observation| matches.add_observation(&rules, position, observation);
        self.reader.read_slice(context, visit).then_some(())?;
        let complete_since_ms = self.reader.get_complete_since_ms();
        matches.is_partial |= complete_since_ms.is_some()
            || self.reader.has_skipped_entries
            || super::has_dropped_evidence(context, replicas, site, matches.lookup.times.start);
        Some(LookupAnswer::Scan(
            matches.build_answer(context, complete_since_ms),
        ))
    }
}

impl ScanMatches {
    fn add_observation(&mut self, rules: &RuleSet, position: Position, observation: Observation) {
        if !(self.conditions.iter()).all(|condition| condition.is_met(rules, &observation)) {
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

    fn build_answer(&mut self, context: &mut Context, complete_since_ms: Option<i64>) -> SiteScan {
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
            complete_since_ms,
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
