//! Finds the alerts of a complete set of facts with a node's engine, without a mesh.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::task::Poll;

use anyhow::Context;
use hmesh_correlate::{
    AlertLink, Engine, Episode, Fact, FactUse, Finding, MemoryIndex, Observation,
    ObservationOrigin, Rule, RuleId, RuleSet, ScopedSearch, Source, Witness,
};
use hmesh_proto::{Alert, Timestamp};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::commands::alerts::format_json;

/// One engine evaluates at least this many facts, and all of their last key.
const FACTS_PER_ENGINE: usize = 4096;
/// An episode that is complete within this time of meeting its condition needs no finding.
const SECOND_SOURCE_WAIT_MS: i64 = 5000;
/// The [`Source::log`] of the evidence of alerts. No file has it.
const EVIDENCE_LOG: u64 = u64::MAX;

/// By event time and episode.
type Witnesses = BTreeMap<(i64, Episode), Witness>;

/// The episodes that some facts prove.
pub struct Replay {
    rules: Arc<RuleSet>,
    witnesses: Witnesses,
    /// The observations that alerts can list, and those that were derived from the evidence of alerts.
    observations: BTreeMap<Source, Observation>,
    /// If they were requested, the findings.
    findings: Option<Witnesses>,
    /// If it was requested, an entry for each key that met its condition but has no alert.
    pub watchlist: Option<Vec<Value>>,
}

impl Replay {
    pub fn new(rules: Arc<RuleSet>, has_watchlist: bool) -> Self {
        Self {
            rules,
            witnesses: BTreeMap::new(),
            observations: BTreeMap::new(),
            findings: None,
            watchlist: has_watchlist.then(Vec::new),
        }
    }

    /// Makes the evaluation look for findings too.
    pub fn enable_findings(&mut self) {
        self.findings = Some(Witnesses::new());
    }

    /// Evaluates `facts`, which must be all facts of their keys. The marks among them exclude the
    /// surplus entries.
    pub fn evaluate_facts(&mut self, mut facts: Vec<Fact>) {
        // In time order, the engine's bounds are as tight as for live events.
        facts.par_sort_unstable_by(|left, right| {
            let (left, right) = (&left.contribution, &right.contribution);
            (&left.key, left.time_ms).cmp(&(&right.key, right.time_ms))
        });
        remove_surplus_facts(&self.rules, &mut facts);
        let (witnesses, findings): (Vec<_>, Vec<_>) = (split_between_keys(&facts).into_par_iter())
            .map(|facts| find_witnesses(&self.rules, facts, self.findings.is_some()))
            .unzip();
        let witnesses = Witnesses::from_iter(witnesses.into_iter().flatten());
        if let Some(all_findings) = &mut self.findings {
            all_findings.extend(findings.into_iter().flatten());
        }
        if let Some(watchlist) = &mut self.watchlist {
            let alerted_keys =
                BTreeSet::from_iter(witnesses.keys().map(|(_, episode)| &episode.key));
            watchlist.par_extend(
                facts
                    .par_chunk_by(|left, right| left.contribution.key == right.contribution.key)
                    .filter(|facts| !alerted_keys.contains(&facts[0].contribution.key))
                    .filter_map(|facts| build_watchlist_entry(&self.rules, facts)),
            );
        }
        self.witnesses.extend(witnesses);
    }

    /// Like [`Self::evaluate_facts`] for all facts, and evaluates each rule with `evidence-of` after the rules
    /// that it follows. `observations` must have the events of those. `get_origin` returns a source's node.
    pub fn evaluate_hops<'a>(
        &mut self,
        mut facts: Vec<Fact>,
        observations: BTreeMap<Source, Observation>,
        get_origin: &dyn Fn(&Source) -> (&'a str, ObservationOrigin<'a>),
    ) {
        self.observations = observations;
        let rules = self.rules.clone();
        let mut pending = Vec::from_iter(rules.rules());
        while !pending.is_empty() {
            let names = BTreeSet::from_iter(pending.iter().map(|rule| rule.name()));
            let ready = Vec::from_iter(pending.extract_if(.., |rule| {
                let followed = rule.definition().list_followed_rules();
                !followed.iter().any(|name| names.contains(name))
            }));
            let later_ids = Vec::from_iter(pending.iter().map(|rule| rule.id()));
            let is_later = |fact: &mut Fact| later_ids.contains(&fact.contribution.key.rule);
            let later_facts = Vec::from_iter(facts.extract_if(.., is_later));
            self.evaluate_facts(std::mem::replace(&mut facts, later_facts));
            for rule in ready.iter().filter(|rule| rules.is_followed(rule.id())) {
                self.derive_alert_evidence(rule, get_origin, &mut facts);
            }
        }
    }

    /// Appends the facts that the evidence of the alerts of `rule` gives to the rules that follow it.
    fn derive_alert_evidence<'a>(
        &mut self,
        rule: &Rule,
        get_origin: &dyn Fn(&Source) -> (&'a str, ObservationOrigin<'a>),
        facts: &mut Vec<Fact>,
    ) {
        let alerts =
            (self.witnesses.iter()).filter(|((_, episode), _)| episode.key.rule == rule.id());
        for ((_, episode), witness) in alerts {
            let alert_id = hex::encode(episode.get_id());
            let sources = BTreeSet::from_iter(witness.facts.iter().map(|fact| fact.source));
            for source in &sources {
                let (node, mut origin) = get_origin(source);
                let other_node = (sources.iter())
                    .filter_map(|other| {
                        Some(
                            self.observations
                                .get(other)?
                                .list_source_names(get_origin(other).0),
                        )
                    })
                    .flatten()
                    .find(|name| *name != node);
                let link = AlertLink {
                    alert_id: &alert_id,
                    node,
                    site: origin.site_name,
                    is_satellite: origin.is_satellite,
                    other_node: other_node.unwrap_or(node),
                };
                let observation = self.observations.get(source);
                if let Some(evidence) =
                    observation.and_then(|one| one.to_alert_evidence(rule, link))
                {
                    origin.source = Source {
                        log: EVIDENCE_LOG,
                        sequence: self.observations.len() as u64,
                        ..*source
                    };
                    self.rules.derive_facts(&evidence, &origin, facts);
                    self.observations.insert(origin.source, evidence);
                }
            }
        }
    }

    /// Discards the alerts before `start_ms`.
    pub fn discard_before(&mut self, start_ms: i64) {
        self.witnesses
            .retain(|(time_ms, _), _| *time_ms >= start_ms);
    }

    /// Returns the number of alerts of `rule`, and of their entities.
    pub fn count_alerts(&self, rule: RuleId) -> (usize, usize) {
        let keys = self.witnesses.keys().map(|(_, episode)| &episode.key);
        let keys = keys.filter(|key| key.rule == rule);
        (keys.clone().count(), BTreeSet::from_iter(keys).len())
    }

    /// Returns the alerts in event time order. `get_names` returns a source's node and site.
    pub fn build_alerts(
        &self,
        detected_by: &str,
        get_names: &dyn Fn(&Source) -> (String, String),
    ) -> anyhow::Result<Vec<Value>> {
        self.build_objects(&self.witnesses, detected_by, get_names)
    }

    /// Like [`Self::build_alerts`], for the findings.
    pub fn build_findings(
        &self,
        detected_by: &str,
        get_names: &dyn Fn(&Source) -> (String, String),
    ) -> anyhow::Result<Vec<Value>> {
        let Some(findings) = &self.findings else {
            return Ok(Vec::new());
        };
        let alerted = BTreeSet::from_iter(self.witnesses.keys().map(|(_, episode)| episode));
        let mut objects = self.build_objects(findings, detected_by, get_names)?;
        for (object, (_, episode)) in objects.iter_mut().zip(findings.keys()) {
            object["finding"] = true.into();
            if alerted.contains(episode) {
                object["superseded"] = true.into();
            }
        }
        Ok(objects)
    }

    fn build_objects(
        &self,
        witnesses: &Witnesses,
        detected_by: &str,
        get_names: &dyn Fn(&Source) -> (String, String),
    ) -> anyhow::Result<Vec<Value>> {
        let now = Timestamp(jiff::Timestamp::now().as_millisecond());
        let mut objects = Vec::new();
        for (sequence, ((_, episode), witness)) in (1u64..).zip(witnesses) {
            let rule = self
                .rules
                .get_rule(episode.key.rule)
                .context("an episode has no rule")?;
            let mut facts = Vec::from_iter(&witness.facts);
            // This is the order of `Alert::evidence`.
            facts.sort_by_key(|fact| fact.contribution.time_ms);
            let links = Vec::from_iter(
                (facts.iter()).map(|fact| self.observations.get(&fact.source)?.get_alert_link()),
            );
            let alert = Alert::from_witness(rule, &episode.key, witness, get_names);
            let mut object = serde_json::to_value(Alert {
                detected_at: now,
                detected_by: detected_by.into(),
                ..alert.resolve_sources(&links).group_evidence()
            })?;
            object["sequence"] = sequence.into();
            object["received_at"] = now.to_string().into();
            objects.push(object);
        }
        Ok(objects)
    }
}

/// Removes the marks from the sorted `facts`, and the facts that count an event a second time.
fn remove_surplus_facts(rules: &RuleSet, facts: &mut Vec<Fact>) {
    if !facts.iter().any(|fact| fact.contribution.is_mark()) {
        return;
    }
    let mut counted = Vec::with_capacity(facts.len());
    for facts in facts.chunk_by(|left, right| left.contribution.key == right.contribution.key) {
        let rule = rules.get_rule(facts[0].contribution.key.rule);
        counted.extend(hmesh_correlate::remove_surplus_facts(
            rule.map(|rule| &**rule),
            facts,
        ));
    }
    *facts = counted;
}

/// Splits the sorted `facts` into batches, so that the cost of an index does not grow with their number.
fn split_between_keys(mut facts: &[Fact]) -> Vec<&[Fact]> {
    let mut batches = Vec::new();
    while !facts.is_empty() {
        let last_key = &facts[facts.len().min(FACTS_PER_ENGINE) - 1]
            .contribution
            .key;
        let batch;
        (batch, facts) =
            facts.split_at(facts.partition_point(|fact| fact.contribution.key <= *last_key));
        batches.push(batch);
    }
    batches
}

/// Returns the witnesses of the alerts, and if `has_findings` those of the findings. It decides only after
/// all `facts` are inserted, so that their order cannot change the result.
fn find_witnesses(
    rules: &Arc<RuleSet>,
    facts: &[Fact],
    has_findings: bool,
) -> (Witnesses, Witnesses) {
    let mut engine = Engine::new(rules.clone(), Box::new(MemoryIndex::default()));
    if has_findings {
        engine.enable_findings();
    }
    engine.insert_facts(facts);
    let mut alerts = Witnesses::new();
    loop {
        if let Some(episode) = engine.poll_candidate() {
            if let Finding::Found(witness) = engine.find_witness(&episode, &|_| true) {
                engine.mark_decided(&episode);
                // The engine may forget a decision, and then finds the same witness again.
                alerts.insert((witness.time_ms, episode), witness);
            }
        } else if engine.has_work() {
            engine.run_work();
        } else {
            break;
        }
    }
    for episode in engine.take_abandoned_episodes() {
        if let Some(rule) = rules.get_rule(episode.key.rule) {
            eprintln!("warning: {}", rule.describe_abandoned_episode(&episode));
        }
    }
    let alert_times_ms =
        BTreeMap::from_iter(alerts.keys().map(|(time_ms, episode)| (episode, *time_ms)));
    let mut findings = Witnesses::new();
    while let Some(episode) = engine.poll_finding_candidate() {
        let mut search = ScopedSearch::default();
        let witness = loop {
            if let Poll::Ready(witness) =
                engine.poll_finding_witness(&episode, &mut search, &mut |_, _| FactUse::Counted)
            {
                break witness;
            }
        };
        let alert_ms = alert_times_ms.get(&episode).copied().unwrap_or(i64::MAX);
        if let Some(witness) =
            witness.filter(|witness| witness.time_ms + SECOND_SOURCE_WAIT_MS < alert_ms)
        {
            findings.insert((witness.time_ms, episode), witness);
        }
    }
    (alerts, findings)
}

/// Returns the entry of the key that all `facts` have, if they meet its condition.
fn build_watchlist_entry(rules: &RuleSet, facts: &[Fact]) -> Option<Value> {
    let key = &facts[0].contribution.key;
    let rule = rules.get_rule(key.rule)?;
    let scores = rule.compute_scores(key, facts, facts[0].contribution.time_ms);
    scores.has_met_condition.then(|| {
        json!({
            "watchlist": true,
            "rule": rule.name(),
            "level": rule.level(),
            "entity": BTreeMap::from_iter(rule.describe_entity(key)),
            "score": scores.peak_score,
            "threshold": rule.threshold(),
            "source_count": 1,
        })
    })
}

/// Prints one object a line to standard output.
pub fn print_objects(objects: &[Value]) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    for object in objects {
        writeln!(output, "{}", format_json(object)?)?;
    }
    output.flush()
}
