//! What the answer to a request for copies means for the witness.

use std::collections::BTreeSet;

use hmesh_api::{CopyAnswer, CopyCheck, CopyQuery};
use hmesh_correlate::{EventId, Fact, Rule, Witness};
use hmesh_identity::SiteId;
use hmesh_verdict::trust::NodeKeys;

use super::task::Task;
use crate::context::Context;
use crate::log::{Position, ProvenFact};

/// Returns what a task's answer means for `witness`, and the copies in it. `site` is the one that the decider
/// evaluates, in whose index two keys with one name are two nodes. `indexed_copies` count without proofs.
pub fn evaluate_answer(
    context: &mut Context,
    task @ Task {
        rule,
        query,
        answer,
        ..
    }: &Task,
    site: Option<SiteId>,
    mut witness: Witness,
    indexed_copies: Vec<Fact>,
) -> (CopyCheck, Vec<Fact>) {
    let mut copies = verify_facts(context, rule, query, answer);
    // A holder adds other events only if they may be the asked ones under other identities.
    let has_pairs = !(copies.iter()).all(|copy| {
        query
            .events
            .contains(&copy.fact.contribution.get_event_id())
    });
    let paired_facts =
        (copies.iter().filter(|_| has_pairs)).flat_map(ProvenFact::iter_marked_facts);
    let paired_facts = paired_facts.collect();
    copies.retain(|copy| is_asked(query, copy));
    let mut check = CopyCheck {
        paired_facts,
        is_complete: !answer.is_partial,
        duration_ms: context.clock_ms - task.started_ms,
        ..CopyCheck::default()
    };
    if copies.is_empty() && answer.deletions.is_empty() && indexed_copies.is_empty() {
        return (check, Vec::new());
    }
    let mut keys = NodeKeys::default();
    let mut aliased = indexed_copies;
    for fact in (witness.facts.iter_mut().chain(&mut aliased)).filter(|_| site.is_some()) {
        let origin = context.logs.get_origin(Position::from(fact.source).log);
        fact.source.node =
            (origin.and_then(|origin| keys.assign_alias(&origin))).unwrap_or(fact.source.node);
    }
    aliased.extend(copies.iter().map(|copy| {
        let mut fact = copy.fact.clone();
        fact.source.node =
            (site.and_then(|_| keys.assign_alias(&copy.origin))).unwrap_or(fact.source.node);
        fact
    }));
    (check.is_refuted, check.presumed_copies) = test_witness(task, &witness, &aliased);
    (check, copies.into_iter().map(|copy| copy.fact).collect())
}

/// Returns the facts of `answer` that are authentic, not revoked, and asked for by `query`.
pub fn verify_copies(
    context: &mut Context,
    rule: &Rule,
    query: &CopyQuery,
    answer: &CopyAnswer,
) -> Vec<ProvenFact> {
    let mut copies = verify_facts(context, rule, query, answer);
    copies.retain(|copy| is_asked(query, copy));
    copies
}

fn is_asked(query: &CopyQuery, copy: &ProvenFact) -> bool {
    let event = copy.fact.contribution.get_event_id();
    query.events.contains(&event) || query.other_events.contains(&event)
}

/// Returns the facts of `answer` that are authentic, not revoked, and have the key of `query`.
fn verify_facts(
    context: &mut Context,
    rule: &Rule,
    query: &CopyQuery,
    answer: &CopyAnswer,
) -> Vec<ProvenFact> {
    let mut copies = Vec::new();
    for proof in &answer.proofs {
        match proof.verify(&mut context.logs.trust, rule) {
            Some(mut facts) => copies.append(&mut facts),
            None => context.count_drop("proof_false"),
        }
    }
    copies.retain(|copy| !copy.is_revoked && copy.fact.contribution.key == query.key);
    copies
}

/// Returns whether `witness` has lost its two sources, or its two hosts, to `copies`. A witness by node also
/// loses them to a node that may have deleted every event that it lacks. Those events are then returned.
fn test_witness(task: &Task, witness: &Witness, copies: &[Fact]) -> (bool, BTreeSet<EventId>) {
    let (rule, query, deletions) = (&task.rule, &task.query, &task.answer.deletions);
    let get_event = |fact: &Fact| fact.contribution.get_event_id();
    let mut facts = witness.facts.clone();
    facts.extend(
        (copies
            .iter()
            .filter(|copy| query.events.contains(&get_event(copy))))
        .cloned(),
    );
    let (key, time_ms) = (&query.key, witness.time_ms);
    if rule.has_two_hosts(key, time_ms, &witness.facts) {
        return (!rule.has_two_hosts(key, time_ms, &facts), BTreeSet::new());
    } else if rule.evaluate_at(key, time_ms, &facts).is_none() {
        return (true, BTreeSet::new());
    }
    let mut presumed = BTreeSet::new();
    for &(node, until_ms) in deletions {
        let held = facts.iter().filter(|fact| fact.source.node == node.0);
        let held = BTreeSet::from_iter(held.map(get_event));
        // Before the rule's change, the deleted flood may be of any key.
        if held.is_empty() && task.precedes_rule_change() {
            continue;
        }
        let deleted = &BTreeSet::from_iter(task.iter_deleted_events(until_ms).copied()) - &held;
        let mut facts = facts.clone();
        for fact in (witness.facts.iter()).filter(|fact| deleted.contains(&get_event(fact))) {
            let mut copy = fact.clone();
            copy.source.node = node.0;
            facts.push(copy);
        }
        if rule.evaluate_at(key, time_ms, &facts).is_none() {
            presumed.extend(deleted);
        }
    }
    (!presumed.is_empty(), presumed)
}
