//! Turns events into contributions.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_event::{CanonicalValue, Event, canonicalize_value};
use hmesh_rules::MatchState;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::decimal::Decimal;
use crate::encoding::{append_token, encode_entity, tokenize_tuple};
use crate::plan::{Field, Leaf, Token};
use crate::{CompactBytes, Contribution, Key, RuleId, RuleSet};

/// Array fields give one contribution for each combination of their elements, up to this many.
const MAX_COMBINATIONS: usize = 256;

type FieldValues<'a> = SmallVec<[CanonicalValue<'a>; 1]>;

/// Matches events against a rule set. Each ingest worker has its own.
pub struct Extractor {
    rules: Arc<RuleSet>,
    match_state: MatchState,
    /// For each detection rule, the indexes of the alerting rules and leaves that list it.
    leaves_by_detection: Vec<Vec<(usize, usize)>>,
    /// The contributions of the current event, still without fingerprints.
    templates: Vec<Contribution>,
}

impl Extractor {
    /// Creates an extractor for `rules`.
    pub fn new(rules: Arc<RuleSet>) -> Self {
        let mut leaves_by_name = BTreeMap::<_, Vec<_>>::new();
        for (rule_index, rule) in rules.rules().iter().enumerate() {
            for (leaf_index, leaf) in rule.plan.leaves.iter().enumerate() {
                leaves_by_name
                    .entry(&leaf.detection_name)
                    .or_default()
                    .push((rule_index, leaf_index));
            }
        }
        let names = rules.pack().detection_names().iter();
        let leaves_by_detection = names
            .map(|name| leaves_by_name.get(name).cloned().unwrap_or_default())
            .collect();
        Self {
            rules,
            match_state: MatchState::default(),
            leaves_by_detection,
            templates: Vec::new(),
        }
    }

    /// The rules in use.
    pub fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    /// Appends the contributions of `event` to `output`. An event without a time has none.
    pub fn extract_contributions(&mut self, event: &Event<'_>, output: &mut Vec<Contribution>) {
        let Some(time_ms) = event.time_ms else { return };
        self.templates.clear();
        for &detection in self.rules.pack().match_event(event, &mut self.match_state) {
            for &(rule_index, leaf_index) in &self.leaves_by_detection[detection] {
                let rule = &self.rules.rules()[rule_index];
                append_templates(
                    rule.id(),
                    &rule.plan.leaves[leaf_index],
                    event,
                    time_ms,
                    &mut self.templates,
                );
            }
        }
        if self.templates.is_empty() {
            return;
        }
        self.templates.sort_unstable();
        self.templates.dedup();
        let identities = event.get_identities();
        let has_event_id = event.get_event_id().is_some();
        for templates in self.templates.chunk_by(|left, right| left.key == right.key) {
            // Events that share an `event.id` differ if their matched rules or values do. Other
            // fingerprints do not depend on the rules, so a replay under new rules adds nothing.
            let variant = templates
                .iter()
                .filter(|_| has_event_id)
                .fold(0, |hash, template| {
                    xxh3_64_with_seed(&template.value, hash ^ u64::from(template.matched_rule))
                });
            for identity in identities.clone() {
                let fingerprint = (identity ^ variant) as u32;
                output.extend(templates.iter().map(|template| Contribution {
                    fingerprint,
                    ..template.clone()
                }));
            }
        }
    }
}

pub(crate) fn canonicalize_field(is_domain: bool, value: &str) -> CanonicalValue<'_> {
    canonicalize_value(if is_domain { "domain" } else { "" }, value)
}

fn read_field<'a>(event: &Event<'a>, field: &Field, is_grouping: bool) -> FieldValues<'a> {
    let read_values = |name| {
        event
            .get_all(name)
            .filter(|value| !is_grouping || event.is_entity(value))
            .take(MAX_COMBINATIONS)
            .map(|value| canonicalize_field(field.is_domain, value))
            .collect()
    };
    field
        .name
        .candidates()
        .map(read_values)
        .find(|values: &FieldValues<'_>| !values.is_empty())
        .unwrap_or_default()
}

fn append_templates(
    rule: RuleId,
    leaf: &Leaf,
    event: &Event<'_>,
    time_ms: i64,
    output: &mut Vec<Contribution>,
) {
    let fields: SmallVec<[_; 4]> = leaf
        .fields
        .iter()
        .enumerate()
        .map(|(index, field)| read_field(event, field, leaf.entity.contains(&index)))
        .collect();
    let combination_count = fields.iter().fold(1, |count, values| {
        (count * values.len()).min(MAX_COMBINATIONS)
    });
    for mut combination in 0..combination_count {
        let mut chosen = SmallVec::<[_; 4]>::new();
        for values in &fields {
            chosen.push(&values[combination % values.len()]);
            combination /= values.len();
        }
        let encode_tuple =
            |indexes: &[usize]| encode_entity(indexes.iter().map(|&index| chosen[index]));
        let value = leaf
            .tokens
            .iter()
            .try_fold(CompactBytes::new(), |value, token| {
                let token = match token {
                    Token::Tuple(indexes) => tokenize_tuple(&encode_tuple(indexes)),
                    Token::Amount(index) => match &fields[*index][..] {
                        [CanonicalValue::Text(text)] => Decimal::parse(text)?.to_token(),
                        _ => return None,
                    },
                };
                Some(append_token(value, token))
            });
        let template = value.map(|value| Contribution {
            key: Key {
                rule,
                entity: encode_tuple(&leaf.entity),
            },
            matched_rule: leaf.id,
            time_ms,
            fingerprint: 0,
            value,
        });
        output.extend(template.filter(Contribution::is_within_limits));
    }
}
