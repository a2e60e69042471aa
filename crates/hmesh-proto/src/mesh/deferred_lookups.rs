//! Lookups that wait for evidence before they read the index.
//!
//! A member's request waits for that member's last entries: it may have just acknowledged them, and they
//! travel on another stream. A score also waits until every member has reported its logs and those entries
//! have arrived, because a member can answer probes while its entries are late. On a side without a complete holder, a lookup
//! of keys waits until the members have sent their facts.

use std::task::Poll;

use hmesh_api::{ConnectionId, Lookup, Now, RequestId};
use hmesh_correlate::VALID_TIMES_MS;
use hmesh_identity::NodeId;

use super::Mesh;
use crate::context::Context;
use crate::detect::replicas::lacks_complete_holder;
use crate::log::Coverage;
use crate::query::lookup::{REQUEST_TIMEOUT_MS, list_read_ranges};
use crate::wire::Message;

/// Leaves a quarter of the requester's timeout for the lookup itself.
const ARRIVAL_TIMEOUT_MS: i64 = REQUEST_TIMEOUT_MS * 3 / 4;
const MAX_DEFERRED_LOOKUPS: usize = 256;
/// The leaves of a failed holder have another parent within this time.
const FAILOVER_MS: i64 = 5000;
/// A member's report counts for a score that is requested this much later. It exceeds the interval of the
/// polls, so that consecutive scores share the reports and none waits for the next poll.
const REPORT_LIFETIME_MS: i64 = 2000;

struct DeferredLookup {
    requester: (ConnectionId, RequestId),
    missing: Coverage,
    lookup: Box<Lookup>,
    started_ms: i64,
}

#[derive(Default)]
pub(super) struct DeferredLookups {
    lookups: Vec<DeferredLookup>,
    /// The core of the last view.
    core: Vec<NodeId>,
    failover_end_ms: i64,
}

impl DeferredLookups {
    /// Notes whether a node of the core has stopped answering.
    pub fn observe_core(&mut self, context: &Context) {
        let membership = &context.membership;
        if self.core != membership.view.get_core() {
            if self.core.iter().any(|node| membership.is_silent(*node)) {
                self.failover_end_ms = context.clock_ms + FAILOVER_MS + context.links.slack_ms;
            }
            self.core = membership.view.get_core().to_vec();
        }
    }
}

impl Mesh {
    /// Advances the wait of the driver's own `lookup`, which began `age_ms` ago. The result says whether
    /// the evidence has arrived before the timeout.
    pub fn poll_evidence(&mut self, now: Now, lookup: &Lookup, age_ms: i64) -> Poll<bool> {
        self.advance_clock(now);
        self.poll_arrival(lookup, self.context.clock_ms - age_ms)
    }

    fn poll_arrival(&mut self, lookup: &Lookup, started_ms: i64) -> Poll<bool> {
        let mut has_arrived = !matches!(lookup, Lookup::Score(..)) || self.poll_members(started_ms);
        if lacks_complete_holder(&self.context) && !self.context.is_leaf() {
            for (key, times) in list_read_ranges(&self.context, lookup) {
                has_arrived &= self.replicas.partial.poll_key(&self.context, key, times);
            }
        }
        match has_arrived || self.context.clock_ms >= started_ms + ARRIVAL_TIMEOUT_MS {
            true => Poll::Ready(has_arrived),
            false => Poll::Pending,
        }
    }

    /// Whether this node has the members' entries for a score that was requested at `time_ms`.
    fn poll_members(&mut self, time_ms: i64) -> bool {
        let (context, deferred) = (&mut self.context, &mut self.deferred_lookups);
        deferred.observe_core(context);
        if self.completeness.is_confirming_members(context) {
            return false;
        }
        // The leaves of a failed holder must send their last entries again.
        let is_failover = time_ms < deferred.failover_end_ms;
        let has_core = is_failover || context.membership.poll_answers(&deferred.core, time_ms);
        // Without confirmed members the score is incomplete anyway.
        if !is_failover && context.logs.history.members_confirmed_unix_ms.is_none() {
            return has_core;
        }
        let since_ms = time_ms - i64::from(!is_failover) * REPORT_LIFETIME_MS;
        let has_entries = (self.lag_monitor.poll_lagging_members(context, since_ms)).is_empty();
        if !has_entries {
            context.request_reconciliation();
        }
        has_core && has_entries
    }

    pub(super) fn defer_lookup(
        &mut self,
        requester: (ConnectionId, RequestId),
        positions: Coverage,
        lookup: Box<Lookup>,
    ) {
        let is_valid =
            !matches!(*lookup, Lookup::Score(_, at_ms) if !VALID_TIMES_MS.contains(&at_ms));
        if !is_valid || self.deferred_lookups.lookups.len() >= MAX_DEFERRED_LOOKUPS {
            return (self.context.links)
                .send(requester.0, Message::LookupAnswer(requester.1, None));
        }
        self.advance_deferred_lookup(DeferredLookup {
            requester,
            missing: positions,
            lookup,
            started_ms: self.context.clock_ms,
        });
    }

    /// Starts the lookups whose evidence has arrived, and ends the waits that have timed out.
    pub(super) fn start_deferred_lookups(&mut self) {
        for deferred in std::mem::take(&mut self.deferred_lookups.lookups) {
            self.advance_deferred_lookup(deferred);
        }
    }

    fn advance_deferred_lookup(&mut self, mut deferred: DeferredLookup) {
        let (requester, started_ms) = (deferred.requester, deferred.started_ms);
        self.context.logs.retain_missing(&mut deferred.missing);
        let has_timed_out = self.context.clock_ms >= started_ms + ARRIVAL_TIMEOUT_MS;
        match self.poll_arrival(&deferred.lookup, started_ms) {
            Poll::Ready(has_arrived) if deferred.missing.is_empty() => match *deferred.lookup {
                Lookup::Score(key, at_ms) => {
                    self.handle_score_request(requester, key, at_ms, has_arrived)
                }
                Lookup::RepeatFacts(query) => self.answer_repeat_query(requester, &query),
                _ => self.route_message(
                    requester.0,
                    Message::RequestLookup {
                        request: requester.1,
                        site: self.context.identity.site,
                        node: None,
                        lookup: deferred.lookup,
                    },
                ),
            },
            _ if has_timed_out => {
                (self.context.links).send(requester.0, Message::LookupAnswer(requester.1, None))
            }
            _ => self.deferred_lookups.lookups.push(deferred),
        }
    }
}
