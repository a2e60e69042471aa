//! Reads an entity's facts from a site's index, and describes some of them from the logs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_api::{DescribedEvent, EvidenceLookup, LineKey, LookupAnswer, SiteEvidence};
use hmesh_correlate::{Engine, Fact, Key, Observation, VALID_TIMES_MS, find_surplus_events};
use hmesh_identity::SiteId;
use hmesh_verdict::alert::join_field_values;

use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{Position, Stream};

const FACTS_PER_SLICE: usize = 2048;
const EVENTS_PER_SLICE: usize = 16;
pub const MAX_KEYS: usize = 256;
pub const MAX_EVENTS: usize = 1024;
/// The most facts of one key that are read to fill a page. `max_facts` may be less than a page needs.
const MAX_PAGE_FACTS: usize = 48 * MAX_EVENTS;
const MAX_SAMPLES: usize = 256;
/// A detection rule gets this many samples even if another has filled [`MAX_SAMPLES`].
const MIN_SAMPLES_PER_RULE: usize = 16;
/// Bounds the facts of an answer, and separately its described events, so that it fits a message.
pub const MAX_PART_BYTES: usize = 3 << 20;

/// Reads the unrevoked facts of one key and their marks, from the newest.
pub struct KeyPager {
    pub key: Key,
    unread_times: Range<i64>,
    remaining_count: usize,
}

impl KeyPager {
    pub fn new(key: Key, times: Range<i64>, max_facts: usize) -> Self {
        let unread_times = times.start.max(VALID_TIMES_MS.start)..times.end.min(VALID_TIMES_MS.end);
        Self {
            key,
            unread_times,
            remaining_count: max_facts,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unread_times.is_empty() || self.remaining_count == 0
    }

    pub fn is_truncated(&self) -> bool {
        self.remaining_count == 0
    }

    pub fn read_slice(&mut self, context: &Context, engine: &mut Engine) -> Vec<Fact> {
        let limit = FACTS_PER_SLICE.min(self.remaining_count);
        let mut facts = engine.load_marked_facts(&self.key, self.unread_times.clone(), limit);
        self.unread_times.end = self.unread_times.start;
        // A slice ends with a whole millisecond, so that a time is enough to resume from.
        if let Some(last) = facts.last().filter(|_| facts.len() == limit) {
            let last_ms = last.contribution.time_ms;
            facts.retain(|fact| fact.contribution.time_ms > last_ms);
            facts.extend(engine.load_marked_facts(
                &self.key,
                last_ms..last_ms + 1,
                self.remaining_count - facts.len(),
            ));
            self.unread_times.end = last_ms;
        }
        self.remaining_count -= facts.len();
        facts.retain(|fact| {
            !fact.contribution.is_flood_marker()
                && !context.logs.revoked.contains(fact.source.into())
        });
        facts
    }
}

/// One copy of an event, and the detection rules that any copy matched.
struct EventCopy {
    position: Position,
    rules: BTreeSet<String>,
}

pub struct EvidenceJob {
    lookup: EvidenceLookup,
    /// Each with whether it reads only for the page, and not for the counts.
    readers: Vec<(KeyPager, bool)>,
    event_keys: BTreeSet<LineKey>,
    /// The keys of any undeclared copies of the events with a declared host.
    copy_keys: BTreeSet<LineKey>,
    /// The fingerprint of each entry. The facts of a rule that sums a field have another one.
    fingerprints: BTreeMap<Position, u32>,
    page: BTreeMap<Reverse<LineKey>, EventCopy>,
    /// The hashes of all but the time, fingerprint and sequence of the facts that have a sample.
    patterns: BTreeSet<u64>,
    samples: BTreeMap<Position, LineKey>,
    sample_counts_by_rule: BTreeMap<String, usize>,
    /// The hashes of the host and account of each sampled success. These samples have their own limit.
    success_targets: BTreeSet<u64>,
    read_successes: BTreeSet<Position>,
    described_bytes: usize,
    evidence: SiteEvidence,
}

impl EvidenceJob {
    pub fn new(mut lookup: EvidenceLookup, is_partial: bool) -> Self {
        const FACT_BYTES_WITHOUT_ENTITY: usize = 64;
        let is_partial = is_partial || lookup.keys.len() > MAX_KEYS;
        lookup.keys.truncate(MAX_KEYS);
        lookup.max_events = lookup.max_events.min(MAX_EVENTS);
        let mut readers = Vec::new();
        for key in &lookup.keys {
            let fact_bytes = FACT_BYTES_WITHOUT_ENTITY + key.entity.len();
            let max_facts = lookup
                .max_facts
                .min(MAX_PART_BYTES / lookup.keys.len() / fact_bytes);
            readers.push((
                KeyPager::new(key.clone(), lookup.times.clone(), max_facts),
                false,
            ));
            if let Some(before) = lookup.before {
                let times =
                    lookup.times.start..lookup.times.end.min(before.time_ms.saturating_add(1));
                readers.push((KeyPager::new(key.clone(), times, MAX_PAGE_FACTS), true));
            }
        }
        Self {
            lookup,
            readers,
            event_keys: BTreeSet::new(),
            copy_keys: BTreeSet::new(),
            fingerprints: BTreeMap::new(),
            page: BTreeMap::new(),
            patterns: BTreeSet::new(),
            samples: BTreeMap::new(),
            sample_counts_by_rule: BTreeMap::new(),
            success_targets: BTreeSet::new(),
            read_successes: BTreeSet::new(),
            described_bytes: 0,
            evidence: SiteEvidence {
                is_partial,
                ..SiteEvidence::default()
            },
        }
    }

    pub fn returns_facts(&self) -> bool {
        self.lookup.returns_facts
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        let mut read_count = 0;
        while let Some((mut reader, is_page)) = self.readers.pop() {
            if is_page && self.is_page_full_from(reader.unread_times.end) {
                continue;
            }
            let facts = reader.read_slice(context, replicas.get_engine(&site)?);
            read_count += facts.len() + FACTS_PER_SLICE / EVENTS_PER_SLICE;
            facts
                .into_iter()
                .for_each(|fact| self.add_fact(context, fact, is_page));
            self.evidence.is_partial |= reader.is_truncated();
            if !reader.is_finished() {
                self.readers.push((reader, is_page));
            } else if reader.is_truncated() && !is_page && self.lookup.before.is_none() {
                // The limit may have split the last millisecond.
                let times = reader.unread_times.start..reader.unread_times.end + 1;
                (self.readers).push((KeyPager::new(reader.key, times, MAX_PAGE_FACTS), true));
            }
            if read_count >= FACTS_PER_SLICE {
                return None;
            }
        }
        for _ in 0..EVENTS_PER_SLICE {
            if let Some((Reverse(key), copy)) = self.page.pop_first() {
                let event = self.describe_event(context, key, copy);
                self.evidence.events.push(event);
            } else if let Some((position, key)) = self.samples.pop_first() {
                let event = self.describe_event(
                    context,
                    key,
                    EventCopy {
                        position,
                        rules: BTreeSet::new(),
                    },
                );
                self.evidence.samples.push(event);
            } else {
                self.exclude_surplus_events();
                self.evidence.event_count =
                    self.event_keys.difference(&self.copy_keys).count() as u64;
                self.evidence.is_partial |=
                    super::has_dropped_evidence(context, replicas, site, self.lookup.times.start);
                return Some(LookupAnswer::Evidence(std::mem::take(&mut self.evidence)));
            }
        }
        None
    }

    /// Keeps the events that count twice within this site out of the count. They stay in the page,
    /// whose length tells the requester whether another follows.
    fn exclude_surplus_events(&mut self) {
        let get_key = |fact: &Fact| LineKey {
            time_ms: fact.contribution.time_ms,
            fingerprint: (self.fingerprints.get(&fact.source.into()).copied()).unwrap_or_default(),
        };
        (self.copy_keys).append(&mut find_surplus_events(&self.evidence.facts, get_key));
        if !self.lookup.returns_facts {
            self.evidence.facts = Vec::new();
        }
    }

    /// Whether the page has no room for an event before `time_ms`.
    fn is_page_full_from(&self, time_ms: i64) -> bool {
        self.page.len() >= self.lookup.max_events
            && (self.page.keys().next_back()).is_none_or(|oldest| oldest.0.time_ms >= time_ms)
    }

    fn add_fact(&mut self, context: &mut Context, fact: Fact, is_page: bool) {
        if fact.contribution.is_mark() {
            return self.evidence.facts.extend((!is_page).then_some(fact));
        }
        let (contribution, position) = (&fact.contribution, Position::from(fact.source));
        let Some(rule) = context.rules.get_rule(contribution.key.rule) else {
            return;
        };
        // It counts for the score. The event is listed by the site that acknowledged it.
        if rule.is_alert_evidence(contribution) {
            return self.evidence.facts.extend((!is_page).then_some(fact));
        }
        let (detection_rule, _) = rule.describe_contribution(contribution);
        let fingerprint = self.fingerprints.entry(position).or_insert_with(|| {
            let entry = (rule.has_amounts()).then(|| context.logs.read_entry(position));
            (entry
                .flatten()
                .and_then(|entry| hmesh_log::decode_observation(&entry)))
            .map_or(contribution.fingerprint, |observation| {
                observation.get_masked_fingerprint()
            })
        });
        let key = LineKey {
            time_ms: contribution.time_ms,
            fingerprint: *fingerprint,
        };
        if self
            .lookup
            .before
            .is_none_or(|before| is_page && key < before)
        {
            let copy = self.page.entry(Reverse(key)).or_insert(EventCopy {
                position,
                rules: BTreeSet::new(),
            });
            copy.rules.insert(detection_rule.clone());
            if self.page.len() > self.lookup.max_events {
                self.page.pop_last();
            }
        }
        if is_page {
            return;
        }
        self.event_keys.insert(key);
        if let Some(mask) = contribution.provenance.get_host_mask() {
            let fingerprint = key.fingerprint ^ mask;
            self.copy_keys.insert(LineKey { fingerprint, ..key });
        }
        let last_ms = self
            .evidence
            .last_times_ms
            .entry(detection_rule.clone())
            .or_insert(key.time_ms);
        *last_ms = key.time_ms.max(*last_ms);
        self.evidence.is_partial |= position.log.stream == Stream::Flood;
        if !self.lookup.returns_facts && context.rules.pack().is_success_rule(&detection_rule) {
            self.sample_success(context, position, key);
        }
        let sample_count = self
            .sample_counts_by_rule
            .entry(detection_rule)
            .or_default();
        if self.samples.len() < MAX_SAMPLES + self.success_targets.len()
            || *sample_count < MIN_SAMPLES_PER_RULE
        {
            let pattern = hmesh_correlate::Contribution {
                time_ms: 0,
                fingerprint: 0,
                key: Key::default(),
                ..contribution.clone()
            };
            let hash = crate::encoding::compute_hash(&(position.log.origin, pattern));
            // An event has a fact for each of its rules, and needs only one sample.
            if self.patterns.insert(hash) && self.samples.insert(position, key).is_none() {
                *sample_count += 1;
                let origin = context.logs.get_origin(position.log);
                (self.evidence.nodes).extend(origin.map(|origin| origin.name.clone()));
            }
        }
        self.evidence.facts.push(fact);
    }

    /// Samples the success at `position` unless a newer one has its host and account. No fact shows the account.
    fn sample_success(&mut self, context: &mut Context, position: Position, key: LineKey) {
        if self.success_targets.len() >= MAX_SAMPLES || !self.read_successes.insert(position) {
            return;
        }
        let entry = context.logs.read_entry(position);
        if let Some(observation) = entry.and_then(|entry| hmesh_log::decode_observation(&entry)) {
            let mut accounts = context.rules.describe_fields(&observation);
            accounts.retain(|(field, _)| field == "user.name");
            let host = observation.host.map(|host| host.to_string());
            if self
                .success_targets
                .insert(crate::encoding::compute_hash(&(host, accounts)))
            {
                self.samples.insert(position, key);
                let origin = context.logs.get_origin(position.log);
                (self.evidence.nodes).extend(origin.map(|origin| origin.name.clone()));
            }
        }
    }

    /// An entry of format version 1 has no host and no fields.
    fn describe_event(
        &mut self,
        context: &mut Context,
        key: LineKey,
        copy: EventCopy,
    ) -> DescribedEvent {
        let entry = context
            .logs
            .read_entry(copy.position)
            .filter(|_| self.described_bytes < MAX_PART_BYTES / 2);
        self.described_bytes += entry.as_ref().map_or(0, Vec::len);
        let observation =
            (entry.and_then(|entry| hmesh_log::decode_observation(&entry))).unwrap_or_default();
        let mut event = describe_observation(context, key, copy.position, observation);
        event.rules.extend(copy.rules);
        event
    }
}

/// Describes the entry at `position`.
pub fn describe_observation(
    context: &mut Context,
    key: LineKey,
    position: Position,
    observation: Observation,
) -> DescribedEvent {
    let origin = context.logs.get_origin(position.log);
    DescribedEvent {
        key,
        fields: join_field_values(context.rules.describe_fields(&observation)),
        node: origin.map(|origin| origin.name.clone()).unwrap_or_default(),
        rules: BTreeSet::from_iter(context.rules.describe_detections(&observation)),
        host: observation.host.map(|host| host.to_string()),
    }
}
