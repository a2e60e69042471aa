//! Compiles published packs. A pack from a server that had missed earlier publications inherits
//! their renames, because the fleet's evidence and alert ids have those original names.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::{RuleSet, RuleSource};
use hmesh_rules::{RulePack, inherit_by_definition, inherit_renames};

use super::{ControlCommand, Records, read_entry, record_rule_digests};
use crate::context::{Context, DetectionRenames, Signal};
use crate::log::LogId;
use crate::routing::is_delegate;
use crate::wire::PublicationTimes;

/// When this delegate last had the same control records as a peer in another site.
const CONTACT_STATE: &str = "control-contact";
const CONTACT_RESOLUTION_MS: u64 = 600_000;

/// Updates and stores `contact_ms`. A pack that this node lacks was published after that time.
pub(super) fn record_contact(context: &mut Context, contact_ms: &mut Option<i64>) {
    if !(context.membership.view.get_ready()).contains(&context.identity.node) {
        return;
    }
    let synchronized_links = context.links.find_links(|link, peer| {
        !context.is_own_site(peer.site) && link.control_hash == Some(context.directory.control_hash)
    });
    let is_recent = |time_ms: &i64| time_ms.abs_diff(context.unix_ms) < CONTACT_RESOLUTION_MS;
    let current_ms = if !is_delegate(context) {
        // Other nodes keep no link to another site.
        None
    } else if synchronized_links.is_empty() {
        *contact_ms
    } else {
        contact_ms.filter(is_recent).or(Some(context.unix_ms))
    };
    if std::mem::replace(contact_ms, current_ms) != current_ms {
        context.store_state(CONTACT_STATE, &current_ms);
    }
}

pub(super) fn load_contact(context: &mut Context) -> Option<i64> {
    context.load_state(CONTACT_STATE)
}

/// Records when the new record in `log` was published, if it is a pack.
pub(super) fn record_fetched_pack(
    context: &mut Context,
    log: LogId,
    sender_times: Option<&PublicationTimes>,
    requested_ms: i64,
) {
    if let Some(sources) = read_sources(context, log) {
        let contact_ms = load_contact(context);
        context.record_fetched_pack(&sources, sender_times, requested_ms, contact_ms);
    }
}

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
    // The id of a republished pack is also in the history from before the renames, whose names were right.
    if missed
        .last()
        .is_some_and(|missed| is_published_before(context, records, &sources, *missed))
    {
        former_versions.retain(|former| former.pack_id() != published.pack_id());
    }
    context
        .signals
        .extend(former_versions.iter().filter_map(|former| {
            let renames = DetectionRenames::compute(former, &rules)?;
            Some(Signal::RenamesInherited(former.pack_id(), renames))
        }));
    Some(rules)
}

/// Whether a pack with `sources` was issued before the record in `log`.
fn is_published_before(
    context: &mut Context,
    records: &Records,
    sources: &[RuleSource],
    log: LogId,
) -> bool {
    records.iter().any(|(other, record)| {
        record.issued_at_ms < records[&log].issued_at_ms
            && matches!(record.command, ControlCommand::PublishRules(_))
            && read_sources(context, *other).is_some_and(|other| other == sources)
    })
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
    rules.correct_future_times(context.publications.get_times(), context.unix_ms);
    record_rule_digests(context, &rules);
    Some(Arc::new(rules))
}
