//! Confirms the evidence of a rule with `evidence-of` with the stored verdicts of the followed alerts.
//!
//! An alert stays unverified until those have arrived and are proven. A console also fetches the rest of
//! their samples, and the original of an event that none of them has.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_verdict::{CheckedVerdict, ProofPart};

use super::completion::{Completions, MAX_ATTACHED_PAGE_BYTES, Target};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{Coverage, Position, ProvenFact};

type AlertId = [u8; 16];

/// A rule may follow a chain of six correlations.
const MAX_DEPTH: usize = 6;

/// The search for the verdicts that one alert follows.
pub struct Confirmation<'a> {
    completions: &'a Completions,
    /// The verdicts of each alert that has been visited. The list is empty while they are checked.
    verdicts: BTreeMap<AlertId, Vec<(Position, CheckedVerdict)>>,
    /// The verdicts that have confirmed an entry, each after those that it follows.
    used: Vec<Position>,
    /// What a console must fetch to confirm more.
    pub targets: BTreeSet<(u8, Target)>,
}

impl<'a> Confirmation<'a> {
    pub fn new(completions: &'a Completions) -> Self {
        Confirmation {
            completions,
            verdicts: BTreeMap::new(),
            used: Vec::new(),
            targets: BTreeSet::new(),
        }
    }

    fn load_verdicts(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        id: AlertId,
        depth: usize,
    ) {
        self.verdicts.insert(id, Vec::new());
        let mut verdicts = Vec::new();
        for position in replicas.find_alert_verdicts(context, id) {
            if let Some(mut verdict) = self.completions.load_verdict(context, position)
                && context.is_rule_known(&verdict.rule_digest)
                && !verdict.has_rule_summary
                && !verdict.body.is_finding
            {
                self.confirm_verdict(context, replicas, &mut verdict, depth + 1);
                verdicts.push((position, verdict));
            }
        }
        self.verdicts.insert(id, verdicts);
    }

    /// Confirms as much of the evidence of `verdict` as the stored verdicts allow.
    pub fn confirm_verdict(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        verdict: &mut CheckedVerdict,
        depth: usize,
    ) {
        let ids = verdict
            .iter_unconfirmed()
            .filter_map(ProvenFact::get_followed_id);
        for id in BTreeSet::from_iter(ids.filter(|_| depth < MAX_DEPTH)) {
            if !self.verdicts.contains_key(&id) {
                self.load_verdicts(context, replicas, id, depth);
            }
            for (position, followed) in &self.verdicts[&id] {
                if verdict.confirm_evidence(followed) && !self.used.contains(position) {
                    self.used.push(*position);
                }
            }
            self.add_targets(verdict, id);
        }
    }

    fn add_targets(&mut self, verdict: &CheckedVerdict, id: AlertId) {
        let level = verdict.body.build_header().level;
        let unconfirmed =
            (verdict.iter_unconfirmed()).filter(|proven| proven.get_followed_id() == Some(id));
        let times_ms =
            BTreeSet::from_iter(unconfirmed.map(|proven| proven.fact.contribution.time_ms));
        let mut verdicts = self.verdicts[&id].iter();
        if let Some((position, _)) = verdicts.clone().find(|(_, followed)| followed.is_proven()) {
            let targets = times_ms
                .iter()
                .map(|time_ms| Target::Event(*position, *time_ms));
            self.targets.extend(targets.map(|target| (level, target)));
        } else if !times_ms.is_empty() {
            let samples = verdicts
                .by_ref()
                .filter(|(_, followed)| !followed.is_complete);
            (self.targets).extend(samples.map(|(position, _)| (level, Target::Sample(*position))));
        }
    }

    /// Iterates over the alerts on which the result depends.
    pub fn iter_alert_ids(&self) -> impl Iterator<Item = AlertId> {
        self.verdicts.keys().copied()
    }

    /// Returns the parts that an exported proof needs before it can confirm the same entries.
    pub fn build_proof_parts(&self, context: &mut Context) -> Vec<ProofPart> {
        let build_part = |position: &Position| {
            Some(ProofPart {
                verdict: context.logs.read_entry(*position)?.into(),
                pages: self
                    .completions
                    .get_pages(*position, MAX_ATTACHED_PAGE_BYTES),
            })
        };
        self.used.iter().filter_map(build_part).collect()
    }
}

/// The verdicts whose evidence is unconfirmed.
#[derive(Default)]
pub struct Followers {
    /// Each verdict, under every alert on which it depends.
    waiting: BTreeSet<(AlertId, Option<Position>)>,
    /// The size of `waiting` at which the expired verdicts are removed.
    pruning_count: usize,
    /// The verdicts to check again.
    pub due: Coverage,
}

impl Followers {
    pub fn add_verdict(
        &mut self,
        context: &Context,
        position: Position,
        ids: impl Iterator<Item = AlertId>,
    ) {
        self.waiting.extend(ids.map(|id| (id, Some(position))));
        if self.waiting.len() > self.pruning_count {
            let is_held = |position| context.logs.held.contains(position);
            (self.waiting).retain(|(_, position)| position.is_some_and(is_held));
            self.pruning_count = 2 * self.waiting.len();
        }
    }

    /// Makes the verdicts that depend on the alert `id` due.
    pub fn wake_followers(&mut self, id: AlertId) {
        while let Some(&waiting) = self.waiting.range((id, None)..).next()
            && let (true, Some(position)) = (waiting.0 == id, waiting.1)
        {
            self.waiting.remove(&waiting);
            self.due.insert_position(position);
        }
    }
}
