//! What the answer to a request for copies means for the witness.

use std::collections::BTreeSet;

use hmesh_correlate::{Fact, Rule, Witness};
use hmesh_identity::NodeId;

use crate::api::{CopyAnswer, CopyQuery};
use crate::context::Context;

/// Returns the facts of `answer` that are authentic, not revoked, and asked for by `query`.
pub fn verify_copies(
    context: &mut Context,
    rule: &Rule,
    query: &CopyQuery,
    answer: &CopyAnswer,
) -> Vec<Fact> {
    let mut copies = Vec::new();
    for proof in &answer.proofs {
        let Some(facts) = proof.verify(&mut context.logs.trust, rule) else {
            context.count_drop("proof_false");
            continue;
        };
        let valid = facts.into_iter().filter(|proven| !proven.is_revoked);
        copies.extend(valid.map(|proven| proven.fact).filter(|fact| {
            let event = fact.contribution.get_event_id();
            fact.contribution.key == query.key
                && (query.events.contains(&event) || query.other_events.contains(&event))
        }));
    }
    copies
}

/// Whether `witness` has lost its two sources, or its two hosts, to `copies`. A witness by node also
/// loses them to one of its nodes that has deleted the time of every event that it lacks.
pub fn is_refuted(
    rule: &Rule,
    query: &CopyQuery,
    witness: &Witness,
    copies: &[Fact],
    deletions: &[(NodeId, i64)],
) -> bool {
    if copies.is_empty() && deletions.is_empty() {
        return false;
    }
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
        return !rule.has_two_hosts(key, time_ms, &facts);
    }
    let may_have_held_all = |&(node, deleted_until_ms): &(NodeId, i64)| {
        let held = facts.iter().filter(|fact| fact.source.node == node.0);
        let held = BTreeSet::from_iter(held.map(get_event));
        !held.is_empty()
            && (query.events.difference(&held)).all(|event| event.time_ms <= deleted_until_ms)
    };
    rule.evaluate_at(key, time_ms, &facts).is_none() || deletions.iter().any(may_have_held_all)
}
