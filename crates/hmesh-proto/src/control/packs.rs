//! Compiles published packs. A pack from a server that had missed earlier publications inherits
//! their renames, because the fleet's evidence and alert ids have those original names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_correlate::{RuleSet, RuleSource};
use hmesh_rules::{RulePack, inherit_by_definition, inherit_renames};

use super::{ControlCommand, Records, read_entry, record_rule_digests};
use crate::context::{Context, DetectionRenames, Signal};
use crate::log::LogId;

/// When each publication that was dated in the future arrived.
const ARRIVALS_STATE: &str = "publication-arrivals";

/// The issue times and logs of valid packs.
pub(super) type Packs = BTreeSet<(i64, LogId)>;

/// Returns those of the `earlier` packs whose renames the pack in `log` lacks, oldest first.
pub(super) fn list_missed_packs(records: &Records, earlier: &Packs, log: LogId) -> Vec<LogId> {
    let renames = &records[&log].renames;
    (earlier.iter().map(|(_, log)| *log))
        .filter(|other| renames.lacks_renames_of(&records[other].renames))
        .collect()
}

/// Compiles the pack in `log` with the renames of `missed`, and accepts verdicts under its rules
/// from now on, also from nodes that had received only the first of `missed`, or none.
pub(super) fn compile_pack(
    context: &mut Context,
    records: &Records,
    log: LogId,
    missed: &[LogId],
) -> Option<Arc<RuleSet>> {
    let sources = read_sources(context, log)?;
    let published = compile_sources(context, &sources)?;
    let histories = Vec::from_iter(missed.iter().map(|log| &records[log].renames));
    let (mut rules, mut former_versions) = (published.clone(), Vec::new());
    for missed_count in 1..=histories.len() {
        former_versions.push(rules);
        rules = inherit_renames(published.pack(), &sources, &histories[..missed_count])
            .and_then(|sources| compile_sources(context, &sources))
            .unwrap_or_else(|| published.clone());
    }
    if let Some(inherited) = (missed.last())
        .and_then(|log| RulePack::compile_published(&read_sources(context, *log)?).ok())
        .and_then(|missed| inherit_by_definition(rules.pack(), rules.sources(), &missed))
        .and_then(|sources| compile_sources(context, &sources))
    {
        former_versions.push(std::mem::replace(&mut rules, inherited));
    }
    context
        .signals
        .extend(former_versions.iter().filter_map(|former| {
            let renames = DetectionRenames::compute(former, &rules)?;
            Some(Signal::RenamesInherited(former.pack_id(), renames))
        }));
    Some(rules)
}

fn read_sources(context: &mut Context, log: LogId) -> Option<Vec<RuleSource>> {
    match read_entry(context, log)?.command {
        ControlCommand::PublishRules(sources) => Some(sources),
        _ => None,
    }
}

fn compile_sources(context: &mut Context, sources: &[RuleSource]) -> Option<Arc<RuleSet>> {
    let rules = RuleSet::compile_published(sources).inspect_err(|error| {
        tracing::error!(%error, "a published rule pack is invalid; the old rules stay");
        context.count_drop("rule_pack_invalid");
    });
    let mut rules = rules.ok()?;
    let mut arrival_times_ms: BTreeMap<i64, i64> = context.load_state(ARRIVALS_STATE);
    let known_count = arrival_times_ms.len();
    rules.correct_future_times(&mut arrival_times_ms, context.unix_ms);
    if arrival_times_ms.len() > known_count {
        context.store_state(ARRIVALS_STATE, &arrival_times_ms);
    }
    record_rule_digests(context, &rules);
    Some(Arc::new(rules))
}
