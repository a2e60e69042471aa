//! Turns events into observations.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_event::{CanonicalValue, Collector, Event, canonicalize_value};
use hmesh_rules::MatchState;

use crate::decimal::Decimal;
use crate::derivation::{MAX_COMBINATIONS, SITE_FIELD, UPLINK_FIELD, get_sum_tag};
use crate::observation::FORMER_IDENTITY_TAG;
use crate::plan::Field;
use crate::{
    BusyKeys, Contribution, MAX_OBSERVATION_BYTES, Observation, ObservationOrigin, ObservedField,
    RuleSet, Value, hash_name,
};

/// The detection ids may fill half of an observation.
const MAX_DETECTIONS: usize = MAX_OBSERVATION_BYTES / 2 / size_of::<u32>();

/// What is recorded when a listed detection rule matches.
struct Recording {
    detection_id: u32,
    /// The tag and the name of each field that a correlation over the rule groups by or counts.
    fields: Vec<(u32, String)>,
}

/// Matches events against a rule set. Each ingest worker has its own.
pub struct Extractor {
    rules: Arc<RuleSet>,
    match_state: MatchState,
    /// By detection rule. `None` if no alerting correlation lists it.
    recordings: Vec<Option<Recording>>,
    /// The tags of the fields that a rule sums.
    summed_tags: BTreeSet<u32>,
    site_name: String,
    is_satellite: bool,
    /// The number of events that had more array elements than count, since the caller last reset it.
    pub capped_event_count: u64,
    /// This worker's argument for [`crate::Engine::identify_repeats`].
    pub busy_keys: BusyKeys,
}

impl Extractor {
    /// Creates an extractor for `rules`.
    pub fn new(rules: Arc<RuleSet>) -> Self {
        let plan_recording = |original_name: &String| {
            let detection_id = hash_name(original_name);
            rules.iter_leaves(detection_id).next()?;
            let mut fields: Vec<_> = (rules.list_reading_leaves(detection_id).into_iter())
                .flat_map(|leaf| &leaf.fields)
                .filter(|field| !field.name.is_constant())
                .flat_map(|field| field.name.candidates())
                .filter(|name| ![SITE_FIELD, UPLINK_FIELD].contains(name))
                .map(|name| (hash_name(name), name.to_owned()))
                .collect();
            fields.sort_unstable();
            fields.dedup();
            Some(Recording {
                detection_id,
                fields,
            })
        };
        Self {
            recordings: rules
                .pack()
                .detection_original_names()
                .iter()
                .map(plan_recording)
                .collect(),
            summed_tags: collect_summed_tags(&rules),
            rules,
            match_state: MatchState::default(),
            site_name: String::new(),
            is_satellite: false,
            capped_event_count: 0,
            busy_keys: BusyKeys::default(),
        }
    }

    /// Sets the `hmesh.site` and `hmesh.uplink` that detection rules see.
    pub fn set_site(&mut self, site_name: &str, is_satellite: bool) {
        site_name.clone_into(&mut self.site_name);
        self.is_satellite = is_satellite;
    }

    /// The rules in use.
    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    /// Appends one observation for each repeat of `event`, if it has a time and matches a detection
    /// rule that a correlation lists.
    pub fn extract_observations(&mut self, event: &Event<'_>, output: &mut Vec<Observation>) {
        let (Some(time_ms), None) = (event.time_ms, event.get_blocked_source()) else {
            return;
        };
        let collected = event.with_collector(Collector {
            site_name: &self.site_name,
            is_satellite: self.is_satellite,
        });
        let matches = self
            .rules
            .pack()
            .match_event(&collected, &mut self.match_state);
        let recordings = matches
            .iter()
            .filter_map(|&index| self.recordings[index].as_ref());
        if recordings.clone().next().is_none() {
            return;
        }
        let mut observation = Observation {
            time_ms,
            pack_id: self.rules.pack_id(),
            host: event.get_host().as_ref().map(Value::new),
            ..Observation::default()
        };
        for recording in recordings.take(MAX_DETECTIONS) {
            observation.detections.push(recording.detection_id);
            for (tag, name) in &recording.fields {
                if observation.fields.iter().any(|field| field.tag == *tag) {
                    continue;
                }
                // The elements stay, so that the entry does not depend on how the pack uses the sum.
                let sum = (self.summed_tags.contains(tag)).then(|| sum_array(event, name));
                observation
                    .fields
                    .extend(sum.flatten().map(|value| ObservedField {
                        tag: get_sum_tag(*tag),
                        is_entity: false,
                        value,
                    }));
                let values = event.get_all(name).take(MAX_COMBINATIONS + 1);
                observation.fields.extend(values.map(|value| ObservedField {
                    tag: *tag,
                    is_entity: event.is_entity(value),
                    value: Value::new(&canonicalize_value(name, value)),
                }));
            }
        }
        observation.detections.sort_unstable();
        observation.fields.sort_by_key(|field| field.tag);
        if event.has_declared_host {
            observation.declare_host();
        }
        let is_oversized = observation.get_size_bytes() > MAX_OBSERVATION_BYTES;
        self.capped_event_count +=
            u64::from(is_oversized || self.has_surplus_combinations(&observation));
        if is_oversized {
            drop_surplus_values(&mut observation);
        }
        observation.record_pack_date(self.rules.pack().get_published_ms());
        let fingerprints = event.get_fingerprints();
        let copies = std::iter::repeat_n(observation, fingerprints.len());
        let mut former_identities = event.iter_former_identities();
        output.extend(copies.zip(fingerprints).map(|(mut copy, fingerprint)| {
            copy.fingerprint = fingerprint;
            if let Some(former) = former_identities.next() {
                copy.add_mark(FORMER_IDENTITY_TAG, &former.encode_mark());
            }
            copy
        }));
    }

    /// Returns whether some rule has over [`MAX_COMBINATIONS`] for the arrays of `observation`.
    fn has_surplus_combinations(&self, observation: &Observation) -> bool {
        let fields = &observation.fields;
        let count_values = |field: &Field| {
            let count_tag =
                |(tag, _): &(u32, bool)| fields.iter().filter(|value| value.tag == *tag).count();
            field
                .tags
                .iter()
                .map(count_tag)
                .find(|count| *count > 0)
                .unwrap_or(1)
        };
        fields.windows(2).any(|pair| pair[0].tag == pair[1].tag)
            && (observation.detections.iter())
                .flat_map(|&detection_id| self.rules.iter_leaves(detection_id))
                .any(|(_, leaf)| {
                    (0..leaf.fields.len())
                        .filter(|index| leaf.needs_elements(*index))
                        .map(|index| count_values(&leaf.fields[index]))
                        .fold(1, usize::saturating_mul)
                        > MAX_COMBINATIONS
                })
    }

    /// Appends the contributions of the observations of `event` to `output`.
    pub fn extract_contributions(&mut self, event: &Event<'_>, output: &mut Vec<Contribution>) {
        let (mut observations, mut facts) = (Vec::new(), Vec::new());
        self.extract_observations(event, &mut observations);
        let origin = ObservationOrigin {
            site_name: &self.site_name,
            is_satellite: self.is_satellite,
            ..Default::default()
        };
        for observation in &observations {
            self.rules.derive_facts(observation, &origin, &mut facts);
        }
        output.extend(facts.into_iter().map(|fact| fact.contribution));
    }
}

fn collect_summed_tags(rules: &RuleSet) -> BTreeSet<u32> {
    let leaves = rules.rules().iter().flat_map(|rule| &rule.plan.leaves);
    leaves
        .flat_map(|leaf| leaf.fields.iter().filter(|field| leaf.sums_field(field)))
        .flat_map(|field| field.tags.iter().map(|(tag, _)| *tag))
        .collect()
}

/// Returns the sum of the non-negative numbers in the field `name`, if it has several values.
fn sum_array(event: &Event<'_>, name: &str) -> Option<Value> {
    event.get_all(name).nth(1)?;
    let numbers = Vec::from_iter(event.get_all(name).filter_map(Decimal::parse));
    let sum = (!numbers.is_empty()).then(|| Decimal::compute_sum(&numbers))?;
    Some(Value::new(&CanonicalValue::Text(sum.to_string().into())))
}

/// Keeps every field's first value before any second one, and short values before long ones, so
/// that one large array cannot displace another field.
fn drop_surplus_values(observation: &mut Observation) {
    let fields = std::mem::take(&mut observation.fields);
    let arrays = fields.chunk_by(|left, right| left.tag == right.tag);
    let mut ranked: Vec<_> = arrays
        .flat_map(|values| values.iter().enumerate())
        .collect();
    ranked.sort_by_key(|(index, field)| (*index, field.get_size_bytes()));
    let mut size_bytes = observation.get_size_bytes();
    for (_, field) in ranked {
        if size_bytes + field.get_size_bytes() <= MAX_OBSERVATION_BYTES {
            size_bytes += field.get_size_bytes();
            observation.fields.push(field.clone());
        }
    }
    observation.fields.sort_by_key(|field| field.tag);
}

pub(crate) fn canonicalize_field(is_domain: bool, value: &str) -> CanonicalValue<'_> {
    canonicalize_value(if is_domain { "domain" } else { "" }, value)
}
