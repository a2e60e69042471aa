//! Checks and compiles published packs, and finds the one that has a verdict's rule.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{RuleSet, RuleSource};
use hmesh_identity::NodeId;
use hmesh_rules::{PackHeader, RulePack, inherit_by_definition, inherit_renames};
use hmesh_verdict::alert::Timestamp;
use hmesh_verdict::{RuleDigest, attach_pack, list_rule_digests, read_rule_digest};

use super::record::export_record;
use super::{Control, ControlCommand, ControlError, Records, read_entry, record_rule_digests};
use crate::context::{Context, MAX_CLOCK_SKEW_MS};
use crate::log::{LogId, Position};

const RULE_PACKS_STATE: &str = "rule-packs";

/// The issue times and logs of valid packs.
pub(super) type Packs = BTreeSet<(i64, LogId)>;

/// For each published rule and each operator, the first of its packs that was compiled with that rule.
pub(super) type RulePacks = BTreeMap<RuleDigest, BTreeMap<NodeId, LogId>>;

pub(super) fn load_rule_packs(context: &mut Context) -> RulePacks {
    context.load_state(RULE_PACKS_STATE)
}

/// Returns those of the `earlier` packs whose renames the pack in `log` inherits, oldest first. Only
/// a pack of release 0.2 inherits any.
pub(super) fn list_missed_packs(records: &Records, earlier: &Packs, log: LogId) -> Vec<LogId> {
    let header = &records[&log].header;
    (earlier.iter().map(|(_, log)| *log))
        .filter(|other| header.lacks_renames_of(&records[other].header))
        .collect()
}

impl Control {
    /// Checks a pack that an operator has submitted here. No process corrects its dates afterwards.
    pub(super) fn check_submitted_pack(
        &self,
        context: &Context,
        sources: &[RuleSource],
        (issued_at_ms, log): (i64, LogId),
    ) -> Result<(), ControlError> {
        RuleSet::compile(sources).map_err(|error| ControlError::InvalidRules(error.to_string()))?;
        if let Some((later_ms, _)) = self.published.filter(|used| *used > (issued_at_ms, log)) {
            return Err(ControlError::Superseded(Timestamp(later_ms)));
        }
        let now = Timestamp(context.unix_ms);
        if issued_at_ms > context.unix_ms.saturating_add(MAX_CLOCK_SKEW_MS)
            && Some(issued_at_ms) != self.find_min_issue_ms(context)
        {
            return Err(ControlError::IssuedInFuture(now));
        }
        let is_near = |date_ms: i64, time_ms| date_ms.abs_diff(time_ms) <= MAX_CLOCK_SKEW_MS as u64;
        let median_ms = context.unix_ms.saturating_sub(context.clock_error_ms);
        match PackHeader::read(sources).get_published_ms() {
            Some(date_ms)
                if !context.rules.pack().descends_from(date_ms)
                    && !is_near(date_ms, context.unix_ms)
                    && !is_near(date_ms, median_ms) =>
            {
                Err(ControlError::WrongDate(Timestamp(date_ms), now))
            }
            _ => Ok(()),
        }
    }

    /// Compiles the pack in `log` with the renames of `missed`, and accepts verdicts under its rules
    /// from now on, also from nodes that had received only the first of `missed`, or none.
    pub(super) fn compile_pack(
        &mut self,
        context: &mut Context,
        log: LogId,
        missed: &[LogId],
    ) -> Option<Arc<RuleSet>> {
        let sources = read_sources(context, log)?;
        let published = self.compile_sources(context, log, &sources)?;
        let mut rules = published.clone();
        for missed_count in 1..=missed.len() {
            let headers = missed[..missed_count].iter();
            let headers = Vec::from_iter(headers.map(|log| &self.records[log].header));
            rules = inherit_renames(published.pack(), &sources, &headers)
                .and_then(|sources| self.compile_sources(context, log, &sources))
                .unwrap_or_else(|| published.clone());
        }
        let inherited = (missed.last())
            .and_then(|log| RulePack::compile_published(&read_sources(context, *log)?).ok())
            .and_then(|missed| inherit_by_definition(rules.pack(), rules.sources(), &missed))
            .and_then(|sources| self.compile_sources(context, log, &sources));
        Some(inherited.unwrap_or(rules))
    }

    fn compile_sources(
        &mut self,
        context: &mut Context,
        log: LogId,
        sources: &[RuleSource],
    ) -> Option<Arc<RuleSet>> {
        let rules = RuleSet::compile_published(sources).inspect_err(|error| {
            tracing::error!(%error, "a published rule pack is invalid; the old rules stay");
            context.count_drop("rule_pack_invalid");
        });
        let rules = rules.ok()?;
        record_rule_digests(context, &rules);
        (context.publications).insert_pack(rules.pack_id(), rules.pack().get_published_ms());
        let mut has_new_rule = false;
        for digest in (rules.rules().iter()).flat_map(|rule| list_rule_digests(rule)) {
            let logs = self.rule_packs.entry(digest).or_default();
            has_new_rule |= !logs.contains_key(&log.origin);
            logs.entry(log.origin).or_insert(log);
        }
        if has_new_rule {
            context.store_state(RULE_PACKS_STATE, &self.rule_packs);
        }
        Some(Arc::new(rules))
    }

    /// Returns `proof` with a signed pack that has its rule, if there is one.
    pub fn export_proof(&self, context: &mut Context, proof: Vec<u8>) -> Vec<u8> {
        let record = read_rule_digest(&proof).and_then(|digest| {
            let is_initial = context.rules.pack().has_initial_digest(digest);
            let current = (self.published.map(|(_, log)| log)).filter(|_| is_initial);
            let logs = self.rule_packs.get(&digest).into_iter();
            let log =
                (logs.flat_map(|logs| logs.values().copied()).chain(current)).find(|&log| {
                    !(context.logs).is_invalid_or_revoked(Position { log, sequence: 0 })
                })?;
            export_record(&mut context.logs, log)
        });
        match record {
            Some(record) => attach_pack(&proof, &record),
            None => proof,
        }
    }
}

fn read_sources(context: &mut Context, log: LogId) -> Option<Vec<RuleSource>> {
    match read_entry(context, log)?.command {
        ControlCommand::PublishRules(sources) => Some(sources),
        _ => None,
    }
}
