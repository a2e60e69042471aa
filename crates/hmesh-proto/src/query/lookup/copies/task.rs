//! One request for copies that this node has yet to answer, and its open steps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hmesh_api::{ConnectionId, CopyAnswer, CopyQuery, CopyScope, Lookup, RequestId};
use hmesh_correlate::{Rule, VALID_TIMES_MS};

use super::route::may_reconnect;
use crate::context::Context;
use crate::link::LinkKind;
use crate::log::Position;
use crate::timing::{COPY_WAIT_MS, SATELLITE_ROUND_TRIP_MS};
use crate::wire::Message;

pub const MAX_WITNESS_EVENTS: usize = 8192;
pub const MAX_OTHER_EVENTS: usize = 512;
const MAX_SLICES: i64 = 64;
/// The most flooded nodes that one step asks. A scanner floods every node.
pub const MAX_ASKED_NODES: usize = 16;
/// The most proofs, and deletions, that one peer's answer adds.
const MAX_ANSWER_ITEMS: usize = 1024;
/// Each hop shortens the timeout by this, so that its partial answer arrives in time.
const HOP_TIMEOUT_MS: i64 = 100;
/// A request whose answer will be late still goes on, so that the next one finds the copies published.
/// The lower limit ends loops.
const TIMEOUT_LIMITS_MS: std::ops::Range<i64> = -2000..10_000;
/// For this long after its start or an interrupted request, a node takes a missing link for one that is
/// still being established.
pub const STARTUP_MS: i64 = 7000;
/// A deadline is extended this long before it, so that the requester learns of it before its own.
const EXTENSION_LEAD_MS: i64 = 500;
/// The time from an extension to the new deadline.
const EXTENSION_MS: i64 = 1500;
/// No deadline is extended after this time, so that a decider gets an answer within [`COPY_WAIT_MS`].
const MAX_EXTENDED_AGE_MS: i64 = COPY_WAIT_MS - 2 * EXTENSION_MS;

/// A request to a peer, or a search of this node's withheld logs.
#[derive(Clone, Copy)]
pub struct Step {
    /// `None` for a search.
    pub connection: Option<ConnectionId>,
    /// Whether the task's answer is partial without it.
    pub is_required: bool,
    /// Whether it outlasts the deadline while its link works. A repeat would only add to that link's queue.
    pub is_extensible: bool,
}

pub struct Task {
    pub id: RequestId,
    pub rule: Arc<Rule>,
    pub query: CopyQuery,
    started_ms: i64,
    pub deadline_ms: i64,
    /// Whether a peer on a working link has needed more than the first deadline.
    pub is_extended: bool,
    pub open_steps: BTreeMap<RequestId, Step>,
    pub answer: CopyAnswer,
}

impl Task {
    /// Returns `None` if `query` exceeds a limit, or its rule is not in this node's pack.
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
            && query.suspects.len() <= MAX_ASKED_NODES
            && TIMEOUT_LIMITS_MS.contains(&query.timeout_ms)
            && events.all(|event| VALID_TIMES_MS.contains(&event.time_ms));
        let rule = context.rules.get_rule(query.key.rule).cloned();
        Some(Task {
            rule: rule.filter(|_| is_valid)?,
            id: RequestId(context.allocate_id()),
            started_ms: context.clock_ms,
            deadline_ms: context.clock_ms + query.timeout_ms,
            is_extended: false,
            query,
            open_steps: BTreeMap::new(),
            answer: CopyAnswer::default(),
        })
    }

    /// Whether an event precedes the last change of the rule.
    pub fn precedes_rule_change(&self) -> bool {
        self.query.events.first().map(|event| event.time_ms) < self.rule.definition().changed_ms
    }

    /// Sends the query for `scope` on `connection`, if there is one.
    pub fn send_request(
        &mut self,
        context: &mut Context,
        connection: Option<ConnectionId>,
        scope: CopyScope,
        is_required: bool,
    ) {
        let Some((id, link)) = connection.and_then(|id| Some((id, context.links.get(id)?))) else {
            self.answer.is_partial |=
                context.clock_ms < STARTUP_MS || is_required && may_reconnect(context, scope);
            return;
        };
        let transit_ms = i64::from(link.kind == LinkKind::Satellite) * SATELLITE_ROUND_TRIP_MS;
        let query = CopyQuery {
            scope,
            timeout_ms: self.deadline_ms - context.clock_ms - HOP_TIMEOUT_MS - transit_ms,
            ..self.query.clone()
        };
        let request = RequestId(context.allocate_id());
        let message = Message::RequestLookup {
            request,
            site: context.identity.site,
            node: None,
            lookup: Box::new(Lookup::Copies(query)),
        };
        context.links.send(id, message);
        let step = Step {
            connection,
            is_required,
            is_extensible: matches!(scope, CopyScope::Fleet(_))
                || is_required && transit_ms > 0 && self.query.summary.is_none(),
        };
        self.open_steps.insert(request, step);
    }

    /// Whether the deadline is near, and the peer of an extensible step is slow but has not failed: since
    /// the request, its link has delivered messages for longer than it has then been silent.
    pub fn has_slow_step(&self, context: &Context) -> bool {
        let steps = self.open_steps.values().filter(|step| step.is_extensible);
        let mut links = steps.filter_map(|step| context.links.get(step.connection?));
        self.deadline_ms - context.clock_ms <= EXTENSION_LEAD_MS
            && links.any(|link| {
                context.clock_ms - link.last_received_ms < link.last_received_ms - self.started_ms
            })
    }

    /// Extends the deadline and returns `true`, or after too long makes the open steps required.
    pub fn extend_deadline(&mut self, clock_ms: i64) -> bool {
        let is_extended = clock_ms - self.started_ms < MAX_EXTENDED_AGE_MS;
        self.is_extended = true;
        if is_extended {
            self.deadline_ms = self.deadline_ms.max(clock_ms + EXTENSION_MS);
        } else {
            (self.open_steps.values_mut()).for_each(|step| step.is_required = true);
        }
        is_extended
    }

    pub fn add_proof(&mut self, context: &mut Context, mut positions: Vec<Position>) {
        positions.retain(|position| !self.query.known.contains(*position));
        if !positions.is_empty() {
            self.answer.proofs.push(context.logs.build_proof(positions));
        }
    }

    pub fn merge_answer(&mut self, answer: CopyAnswer) {
        self.answer.is_partial |= answer.is_partial;
        self.answer.summary = answer.summary;
        (self.answer.proofs).extend(answer.proofs.into_iter().take(MAX_ANSWER_ITEMS));
        (self.answer.deletions).extend(answer.deletions.into_iter().take(MAX_ANSWER_ITEMS));
    }
}
