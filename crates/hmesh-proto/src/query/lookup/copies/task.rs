//! One request for copies that this node has yet to answer, and its open steps.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use hmesh_api::{CopyAnswer, CopyQuery, CopyScope, EventSummary, RequestId};
use hmesh_correlate::{EventId, Rule, VALID_TIMES_MS};
use hmesh_identity::NodeId;

use super::step::Step;
use crate::context::Context;
use crate::log::Position;
use crate::wire::MAX_MARKS;

pub const MAX_WITNESS_EVENTS: usize = 8192;
pub const MAX_OTHER_EVENTS: usize = 512;
const MAX_SLICES: i64 = 64;
/// The most flooded nodes that one step asks. A scanner floods every node.
pub const MAX_ASKED_NODES: usize = 16;
/// The most proofs, and deletions, that one peer's answer adds.
const MAX_ANSWER_ITEMS: usize = 1024;
/// A request whose answer will be late still goes on, so that the next one finds the copies published.
/// The lower limit ends loops.
pub const TIMEOUT_LIMITS_MS: Range<i64> = -2000..10_000;

pub struct Task {
    pub id: RequestId,
    pub rule: Arc<Rule>,
    pub query: CopyQuery,
    pub started_ms: i64,
    /// The end of the steps that nothing extends.
    pub deadline_ms: i64,
    /// When the requester was last told that the answer is late.
    pub notified_ms: Option<i64>,
    /// Whether a peer has sent the query.
    pub is_relayed: bool,
    /// Whether a step has ended because its destination was unreachable.
    pub has_given_up: bool,
    pub open_steps: BTreeMap<RequestId, Step>,
    pub answer: CopyAnswer,
}

impl Task {
    /// Returns `None` if `query` exceeds a limit, or this node lacks its rule.
    pub fn new(context: &mut Context, query: CopyQuery) -> Option<Task> {
        let mut events = query.events.iter().chain(&query.other_events);
        let is_valid = query.events.len() <= MAX_WITNESS_EVENTS
            && query
                .summary
                .as_ref()
                .map_or(!query.events.is_empty(), |summary| {
                    let Range { start, end } = summary.times;
                    matches!(query.scope, CopyScope::Node(..))
                        && summary.slice_ms > 0
                        && start < end
                        && end
                            .checked_sub(start)
                            .is_some_and(|length_ms| length_ms / summary.slice_ms <= MAX_SLICES)
                })
            && query.other_events.len() <= MAX_OTHER_EVENTS
            && query.marks.len() <= MAX_MARKS
            && query.suspects.len() <= MAX_ASKED_NODES
            && TIMEOUT_LIMITS_MS.contains(&query.timeout_ms)
            && events.all(|event| VALID_TIMES_MS.contains(&event.time_ms));
        // A search of one node's withheld logs needs no index, so a console can ask under a removed rule.
        let rule = context.rules.get_rule(query.key.rule).cloned().or_else(|| {
            let is_search = matches!(query.scope, CopyScope::Node(..)) && query.summary.is_none();
            is_search.then(|| context.load_removed_rule(query.key.rule))?
        });
        Some(Task {
            rule: rule.filter(|_| is_valid)?,
            id: RequestId(context.allocate_id()),
            started_ms: context.clock_ms,
            deadline_ms: context.clock_ms + query.timeout_ms,
            notified_ms: None,
            is_relayed: false,
            has_given_up: false,
            query,
            open_steps: BTreeMap::new(),
            answer: CopyAnswer::default(),
        })
    }

    /// Whether an event precedes the last change of the rule.
    pub fn precedes_rule_change(&self) -> bool {
        self.query.events.first().map(|event| event.time_ms) < self.rule.definition().changed_ms
    }

    pub fn add_proof(&mut self, context: &mut Context, mut positions: Vec<Position>) {
        positions.retain(|position| !self.query.known.contains(*position));
        if !positions.is_empty() {
            self.answer.proofs.push(context.logs.build_proof(positions));
        }
    }

    /// Records that `node` no longer has its withheld events up to `until_ms`. `events` are the only ones
    /// of the query that it may have had, if that is known.
    pub fn add_deletion(&mut self, node: NodeId, until_ms: i64, events: Option<BTreeSet<EventId>>) {
        let mut asked = self.query.events.iter().chain(&self.query.other_events);
        if asked.any(|event| event.time_ms <= until_ms) {
            self.merge_deleted_events(events);
            self.answer.deletions.push((node, until_ms));
        }
    }

    /// Adds the `events` of further deletions to those of the answer. `None` stands for all events.
    fn merge_deleted_events(&mut self, mut events: Option<BTreeSet<EventId>>) {
        if !self.answer.deletions.is_empty() {
            let former = self
                .answer
                .summary
                .take()
                .and_then(|summary| summary.events);
            events = events.zip(former).map(|(events, former)| &events | &former);
        }
        self.answer.summary = events.map(|events| EventSummary {
            events: Some(events),
            ..EventSummary::default()
        });
    }

    /// Iterates over the query's events that a deletion up to `until_ms` may have removed.
    pub fn iter_deleted_events(&self, until_ms: i64) -> impl Iterator<Item = &EventId> {
        let listed = (self.answer.summary.as_ref()).and_then(|summary| summary.events.as_ref());
        (self.query.events.iter().chain(&self.query.other_events)).filter(move |event| {
            event.time_ms <= until_ms && listed.is_none_or(|listed| listed.contains(event))
        })
    }

    pub fn merge_answer(&mut self, answer: CopyAnswer) {
        self.answer.is_partial |= answer.is_partial;
        if self.query.summary.is_some() {
            self.answer.summary = answer.summary;
        } else if !answer.deletions.is_empty() {
            self.merge_deleted_events(answer.summary.and_then(|summary| summary.events));
        }
        (self.answer.proofs).extend(answer.proofs.into_iter().take(MAX_ANSWER_ITEMS));
        (self.answer.deletions).extend(answer.deletions.into_iter().take(MAX_ANSWER_ITEMS));
    }
}
