//! Alerts: verdicts as users see them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{AlertLink, Fact, Key, Observation, Rule, Source, Witness};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Unix milliseconds, written as RFC 3339 UTC with milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp(pub i64);

impl std::fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let time = jiff::Timestamp::from_millisecond(self.0).unwrap_or(jiff::Timestamp::UNIX_EPOCH);
        write!(formatter, "{time:.3}")
    }
}

impl Serialize for Timestamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Timestamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let time: jiff::Timestamp = String::deserialize(deserializer)?
            .parse()
            .map_err(serde::de::Error::custom)?;
        Ok(Timestamp(time.as_millisecond()))
    }
}

/// The window that names an episode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// Inclusive.
    pub start: Timestamp,
    /// Exclusive.
    pub end: Timestamp,
}

/// What an event contributes under one detection rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`AlertEvidence` documents the fields")]
pub struct EvidenceMatch {
    pub rule: String,
    pub weight: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
}

/// One event of an alert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AlertEvidence {
    /// The node that acknowledged the event.
    pub node: String,
    /// That node's site.
    pub site: String,
    /// The listed rule that the event matched.
    pub rule: String,
    /// The event's time.
    pub time: Timestamp,
    /// The weight before decay. For a `risk_score`, the sum over `matches`.
    pub weight: f64,
    /// The counted value, or its hash in hexadecimal if it is long.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
    /// All contributions, if the event matched several rules or has several counted values.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub matches: Vec<EvidenceMatch>,
    /// The other nodes whose copies of the event are in the proof.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copied_by: Vec<String>,
    /// The ids of the alerts as whose evidence the event matched an item `evidence-of`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub evidence_of: Vec<String>,
    /// The node that checked such an alert, and whose signature covers this item in place of that of `node`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attested_by: Option<String>,
    /// The host that logged the event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// The event's recorded values, by field.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fields: BTreeMap<String, String>,
    /// With `time`, identifies the original line at `node`.
    pub fingerprint: u32,
    /// Identifies that line among those with an equal `fingerprint`. Release 0.2.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub line_fingerprint: Option<u32>,
    /// Whether a valid signature of `node` covers the contribution, and no revocation voids it.
    pub verified: bool,
    /// The time from the event to its arrival at the decider if that exceeds a minute, and
    /// otherwise 0. `None` if the decider does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late_by_seconds: Option<u32>,
}

impl AlertEvidence {
    /// Returns the event's contributions, of which there is at least one.
    pub fn list_matches(&self) -> Vec<EvidenceMatch> {
        if !self.matches.is_empty() {
            return self.matches.clone();
        }
        vec![EvidenceMatch {
            rule: self.rule.clone(),
            weight: self.weight,
            value: self.value.clone(),
        }]
    }

    /// Adds the contributions of `other`, which describes the same log entry. A nested rule repeats a
    /// contribution for each inner rule that lists its detection rule, with or without the counted value.
    fn merge_matches(&mut self, other: &Self, has_additive_weights: bool) {
        self.evidence_of.extend_from_slice(&other.evidence_of);
        self.evidence_of.sort();
        self.evidence_of.dedup();
        self.attested_by = self
            .attested_by
            .take()
            .or_else(|| other.attested_by.clone());
        let mut matches = [self.list_matches(), other.list_matches()].concat();
        matches.sort_by(|left, right| (&left.rule, &left.value).cmp(&(&right.rule, &right.value)));
        matches.dedup_by(|next, kept| {
            let is_repeat =
                next.rule == kept.rule && (kept.value.is_none() || next.value == kept.value);
            if is_repeat {
                (kept.weight, kept.value) = (kept.weight.max(next.weight), next.value.take());
            }
            is_repeat
        });
        let weights = matches.iter().map(|item| item.weight);
        self.weight = match has_additive_weights {
            true => weights.sum(),
            false => weights.fold(0.0, f64::max),
        };
        (self.rule, self.value) = (matches[0].rule.clone(), matches[0].value.clone());
        self.matches = if matches.len() > 1 {
            matches
        } else {
            Vec::new()
        };
    }

    /// Adds the host and the readable values of the event's `observation`.
    pub fn describe_observation(&mut self, rule: &Rule, observation: &Observation) {
        // The fact's fingerprint also hashes the values that the rule sums.
        self.fingerprint = observation.get_masked_fingerprint();
        self.line_fingerprint = Some(observation.compute_line_fingerprint());
        self.host = observation.host.as_ref().map(ToString::to_string);
        let fields = rule.describe_fields(observation);
        let counted_fields = &rule.definition().counted_fields;
        let mut counted = fields
            .iter()
            .filter(|(name, _)| counted_fields.contains(name));
        if let (Some(value), Some((_, readable)), None) =
            (&mut self.value, counted.next(), counted.next())
        {
            value.clone_from(readable);
        }
        self.fields = join_field_values(fields);
    }
}

/// Separates the values of an array.
pub const VALUE_SEPARATOR: &str = ", ";

/// Maps each field's name to its value, or to the comma-separated values of an array.
pub fn join_field_values(fields: Vec<(String, String)>) -> BTreeMap<String, String> {
    let mut joined = BTreeMap::<String, String>::new();
    for (name, value) in fields {
        let entry = joined.entry(name);
        (entry.and_modify(|values| *values += &format!("{VALUE_SEPARATOR}{value}")))
            .or_insert(value);
    }
    joined
}

/// One episode. The alert store adds `sequence` and `received_at`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// The hash of the episode, in hexadecimal.
    pub id: String,
    /// The correlation rule's name.
    pub rule: String,
    /// Its first name, if it has been renamed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_rule: Option<String>,
    /// The rule's title.
    pub title: String,
    /// The rule's description.
    #[serde(default)]
    pub description: String,
    /// The rule's level.
    pub level: String,
    /// The rule's tags.
    pub tags: Vec<String>,
    /// The rule's correlation type.
    pub correlation_type: String,
    /// The half-life of a `risk_score` rule.
    pub half_life_ms: Option<i64>,
    /// The most that a listed rule adds to a `risk_score`, by that rule's name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub caps: BTreeMap<String, f64>,
    /// The titles of the rules in `evidence` that a selector lists, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rule_titles: BTreeMap<String, String>,
    /// The titles of the listed correlations that `evidence` matches, by name. Releases before 0.3.3 stored none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub matched_correlations: BTreeMap<String, String>,
    /// The canonical `group-by` values, by field.
    pub entity: BTreeMap<String, String>,
    /// The episode's window.
    pub window: Window,
    /// The event time at which the condition held.
    pub event_time: Timestamp,
    /// The decider's clock at the decision.
    pub detected_at: Timestamp,
    /// The decider.
    pub detected_by: String,
    /// The decider's site.
    pub detected_in: String,
    /// A lower bound of the score at `event_time`.
    pub score: f64,
    /// The rule's threshold.
    pub threshold: f64,
    /// The nodes in `evidence`, sorted. The evidence of another alert adds a second source of that alert.
    pub sources: Vec<String>,
    /// The proven events, oldest first. A sample if `evidence_count` is larger.
    pub evidence: Vec<AlertEvidence>,
    /// The number of events behind `score`. For a sample in which an event has several contributions,
    /// it is extrapolated from the sample.
    pub evidence_count: u64,
    /// Whether signed evidence proves the whole score under a rule that this fleet has used.
    pub verified: bool,
    /// Why `verified` is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unverified_reason: Option<String>,
    /// Whether the episode was complete before the rule's last change.
    #[serde(default)]
    pub retroactive: bool,
    /// Whether the decider or a source has been revoked since.
    #[serde(default)]
    pub revoked: bool,
    /// Whether this is a finding and no alert: the condition held without two sources.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub finding: bool,
}

impl Alert {
    /// Describes the episode that `witness` proves. `get_names` returns the node and site names
    /// of a source. The fields about the decision and its verification keep their defaults.
    /// `evidence` has one item for each fact, until [`Self::group_evidence`] is called.
    pub fn from_witness(
        rule: &Rule,
        key: &Key,
        witness: &Witness,
        get_names: &dyn Fn(&Source) -> (String, String),
    ) -> Alert {
        let describe_fact = |fact: &Fact| {
            let (node, site) = get_names(&fact.source);
            let contribution = &fact.contribution;
            let (listed_rule, weight) = rule.describe_contribution(contribution);

            AlertEvidence {
                node,
                site,
                rule: listed_rule,
                time: Timestamp(contribution.time_ms),
                weight,
                value: rule.describe_counted_value(contribution),
                fingerprint: contribution.fingerprint,
                ..AlertEvidence::default()
            }
        };
        let mut evidence: Vec<AlertEvidence> = witness.facts.iter().map(describe_fact).collect();
        evidence.sort_by_key(|item| item.time);
        let sources: BTreeSet<String> = evidence.iter().map(|item| item.node.clone()).collect();
        let matched_rules = BTreeSet::from_iter(evidence.iter().map(|item| item.rule.as_str()));
        let mut rule_titles = BTreeMap::new();
        (rule.definition()).collect_titles(&|name| matched_rules.contains(name), &mut rule_titles);
        let matched_names = rule.list_matched_correlations(key, witness.time_ms, &witness.facts);
        let matched_correlations = (rule.definition().rules.iter())
            .filter(|listed| matched_names.contains(&listed.name.as_str()))
            .filter_map(|listed| Some((listed.name.clone(), listed.nested.as_ref()?.title.clone())))
            .collect();
        let episode = rule.get_episode(key, witness.time_ms);
        let window_ms = episode.get_time_range();
        Alert {
            id: hex::encode(episode.get_id()),
            rule: rule.name().to_owned(),
            original_rule: Some(rule.definition().original_name.clone())
                .filter(|name| name != rule.name()),
            title: rule.title().to_owned(),
            description: rule.definition().description.clone(),
            retroactive: rule.definition().changed_ms > Some(witness.time_ms),
            level: rule.level().to_owned(),
            tags: rule.tags().to_vec(),
            correlation_type: rule.type_name().to_owned(),
            half_life_ms: rule.half_life_ms(),
            caps: (rule.definition().rules.iter())
                .filter_map(|listed| Some((listed.name.clone(), listed.cap?)))
                .collect(),
            rule_titles,
            matched_correlations,
            entity: rule.describe_entity(key).into_iter().collect(),
            window: Window {
                start: Timestamp(window_ms.start),
                end: Timestamp(window_ms.end),
            },
            event_time: Timestamp(witness.time_ms),
            score: witness.score,
            threshold: rule.threshold(),
            sources: sources.into_iter().collect(),
            evidence_count: evidence.len() as u64,
            evidence,
            ..Alert::default()
        }
    }

    /// Attributes each item of `evidence` that has an element in `links` to the node that acknowledged its
    /// event. It must precede [`Self::group_evidence`].
    pub fn resolve_sources(mut self, links: &[Option<AlertLink<'_>>]) -> Self {
        if links.iter().all(Option::is_none) {
            return self;
        }
        let mut sources = BTreeSet::new();
        for (item, link) in self.evidence.iter_mut().zip(links) {
            if let Some(link) = link {
                item.attested_by = Some(std::mem::replace(&mut item.node, link.node.to_owned()));
                (item.site, item.late_by_seconds) = (link.site.to_owned(), None);
                item.evidence_of = vec![link.alert_id.to_owned()];
                sources.insert(link.other_node.to_owned());
            }
            sources.insert(item.node.clone());
        }
        self.sources = Vec::from_iter(sources);
        self
    }

    /// Merges the items of `evidence` that describe one event. A second call changes nothing.
    pub fn group_evidence(mut self) -> Self {
        let item_count = self.evidence.len() as u64;
        // The copies of each event, in the order of `evidence`.
        let (mut events, mut indexes) = (Vec::<Vec<AlertEvidence>>::new(), BTreeMap::new());
        for item in std::mem::take(&mut self.evidence) {
            let identity = (item.time, item.fingerprint, item.line_fingerprint);
            let key = (identity, item.host.clone(), item.verified);
            let index = *indexes.entry(key).or_insert_with(|| {
                events.push(Vec::new());
                events.len() - 1
            });
            match events[index].iter_mut().find(|copy| copy.node == item.node) {
                Some(copy) => copy.merge_matches(&item, self.half_life_ms.is_some()),
                None => events[index].push(item),
            }
        }
        let mut item_counts_by_node = BTreeMap::<String, usize>::new();
        for mut copies in events {
            // The least listed node comes last, so that the items name all sources if they can.
            copies.sort_by_key(|copy| Reverse(item_counts_by_node.get(&copy.node).copied()));
            while let Some(mut item) = copies.pop() {
                let matches = item.list_matches();
                let equal = copies.extract_if(.., |copy| copy.list_matches() == matches);
                item.copied_by.extend(equal.map(|copy| copy.node));
                *item_counts_by_node.entry(item.node.clone()).or_default() += 1;
                self.evidence.push(item);
            }
        }
        if item_count > 0 {
            let scaled = u128::from(self.evidence_count) * self.evidence.len() as u128;
            self.evidence_count = scaled.div_ceil(item_count.into()) as u64;
        }
        self
    }
}

/// The result of checking a verdict.
#[derive(Clone, Debug, PartialEq)]
pub enum VerdictOutcome {
    /// The verdict is an alert, verified or not yet.
    Accepted {
        /// The alert.
        alert: Alert,
        /// The self-contained signed verdict, which `verify_proof` checks offline.
        proof: Vec<u8>,
    },
    /// The verdict is a finding, verified or not yet.
    Finding {
        /// The finding.
        finding: Alert,
        /// The self-contained signed verdict.
        proof: Vec<u8>,
    },
    /// The verdict is valid and changes nothing: an earlier outcome has a verified alert of its episode that
    /// is not retroactive, and was decided no later. It must not be stored before that outcome.
    Duplicate,
    /// The verdict failed its check. An unverified alert or finding from the same position is withdrawn.
    Quarantined {
        /// The name of the node whose log holds the verdict.
        origin: String,
        /// Why the check failed.
        reason: String,
        /// The id of the verdict's episode, if its only fault is that a revocation voids it.
        voided_alert_id: Option<String>,
    },
    /// The stored verdicts have been reported again under one set of revocations. The position stands
    /// for that set. A start whose reported positions lack it reports them again.
    RevocationsApplied,
}

impl VerdictOutcome {
    /// Whether the verdict needs no further check after a restart.
    pub fn is_final(&self) -> bool {
        !matches!(self, VerdictOutcome::Accepted { alert, .. } | VerdictOutcome::Finding { finding: alert, .. } if !alert.verified)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_item(node: &str, fingerprint: u32, rule: &str, weight: f64) -> AlertEvidence {
        AlertEvidence {
            node: node.into(),
            rule: rule.into(),
            weight,
            fingerprint,
            ..AlertEvidence::default()
        }
    }

    fn group_items(evidence: Vec<AlertEvidence>, half_life_ms: Option<i64>) -> Alert {
        let alert = Alert {
            evidence_count: evidence.len() as u64,
            evidence,
            half_life_ms,
            ..Alert::default()
        };
        let grouped = alert.group_evidence();
        assert_eq!(grouped.clone().group_evidence(), grouped);
        assert_eq!(grouped.evidence_count, grouped.evidence.len() as u64);
        grouped
    }

    #[test]
    fn an_event_that_several_inner_rules_count_is_listed_once() {
        let item = build_item("a", 1, "failure", 1.0);
        let counted = AlertEvidence {
            value: Some("ops".into()),
            ..item.clone()
        };
        let other = build_item("a", 2, "failure", 1.0);
        let items = vec![item.clone(), other.clone(), counted.clone(), item];
        assert_eq!(group_items(items, None).evidence, [counted, other]);
    }

    #[test]
    fn an_event_of_two_listed_rules_has_both_matches_and_their_total_risk() {
        let items = vec![
            build_item("a", 1, "dns", 40.0),
            build_item("a", 1, "port", 25.0),
        ];
        for (half_life_ms, expected_weight) in [(Some(1000), 65.0), (None, 40.0)] {
            let [item] = &group_items(items.clone(), half_life_ms).evidence[..] else {
                panic!("expected one item");
            };
            assert_eq!(item.weight, expected_weight);
            assert_eq!(
                item.matches,
                [items[0].list_matches(), items[1].list_matches()].concat()
            );
        }
    }

    #[test]
    fn copies_at_two_nodes_are_listed_once_and_the_items_name_both_nodes() {
        let items = [("a", 1), ("b", 1), ("a", 2), ("b", 2)];
        let items = items.map(|(node, fingerprint)| build_item(node, fingerprint, "failure", 1.0));
        let nodes = (group_items(items.into(), None).evidence.into_iter())
            .map(|item| format!("{} {:?}", item.node, item.copied_by));
        assert_eq!(Vec::from_iter(nodes), [r#"b ["a"]"#, r#"a ["b"]"#]);
    }

    #[test]
    fn events_with_one_id_and_different_values_stay_apart() {
        let items = [7, 8].map(|line_fingerprint| AlertEvidence {
            line_fingerprint: Some(line_fingerprint),
            ..build_item("a", 1, "failure", 1.0)
        });
        assert_eq!(group_items(items.to_vec(), None).evidence, items);
    }

    #[test]
    fn the_event_count_of_a_sample_is_scaled_like_its_items() {
        let sample = Alert {
            evidence: vec![build_item("a", 1, "failure", 1.0); 3],
            evidence_count: 3000,
            ..Alert::default()
        };
        assert_eq!(sample.group_evidence().evidence_count, 1000);
    }
}
