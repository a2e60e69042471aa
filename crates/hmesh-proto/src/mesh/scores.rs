//! Score queries. A key may have millions of facts, so they are read in slices.

use std::cell::Cell;
use std::task::Poll;

use hmesh_api::{ConnectionId, LookupAnswer, RequestId, SiteScore};
use hmesh_correlate::{Key, ScoreQuery, Source};
use hmesh_identity::NodeId;

use super::Mesh;
use crate::detect::decider::{Tier, evaluate_visible};
use crate::log::{Position, Stream};
use crate::query::lookup::{MAX_JOBS, REQUEST_TIMEOUT_MS};
use crate::site::completeness::lacks_evidence_from;
use crate::wire::Message;

/// A peer's [`crate::Lookup::Score`] that needs more than one slice.
pub(super) struct ScoreRequest {
    requester: (ConnectionId, RequestId),
    query: ScoreQuery,
    /// The requester has stopped waiting by then.
    deadline_ms: i64,
    /// Whether the wait for the members' evidence has succeeded.
    has_arrived: bool,
}

fn build_answer(request: RequestId, score: Option<SiteScore>, has_arrived: bool) -> Message {
    let answer = score.map(|mut score| {
        score.complete &= has_arrived;
        Box::new(LookupAnswer::Score(score))
    });
    Message::LookupAnswer(request, answer)
}

impl Mesh {
    /// Reads one slice of this site's evidence for `query`. The answer is `None` while the node
    /// catches up, or if only other holders have that evidence. They answer [`crate::Lookup::Score`].
    pub fn poll_score(&mut self, query: &mut ScoreQuery) -> Poll<Option<SiteScore>> {
        let rule = self.context.rules.get_rule(query.key.rule);
        let start_ms = (query.at_ms).saturating_sub(rule.map_or(0, |rule| rule.horizon_ms()));
        let times_ms = start_ms..query.at_ms.saturating_add(1);
        let has_history = self.context.logs.has_history_from(start_ms)
            || (self.replicas.partial).poll_key(&self.context, &query.key, times_ms);
        let Some(replica) = self.replicas.get_replica(&self.context.identity.site) else {
            return Poll::Ready(None);
        };
        let is_rejoining =
            !self.tree.has_synchronized() && self.context.membership.view.ready_count > 1;
        if is_rejoining
            || self.replicator.is_awaiting_evidence(&self.context)
            || (self.replicator).lacks_refilled_evidence_from(&self.context, start_ms)
            || !has_history
            || !replica.derivation.is_derived(query.key.rule, start_ms)
            || !self.context.membership.is_ready()
            || !self.replicas.is_serving(self.context.identity.site)
        {
            return Poll::Ready(None);
        }
        // The origin of a flood log withholds events of the same key.
        let is_flooded = Cell::new(false);
        let progress = evaluate_visible(
            &self.context,
            &mut self.replicas,
            &mut self.ring,
            Tier::Site,
            |engine, is_visible| {
                let inspect_source = |source: &Source| {
                    let is_counted = is_visible(source);
                    if is_counted && Position::from(*source).log.stream == Stream::Flood {
                        is_flooded.set(true);
                    }
                    is_counted
                };
                Some(engine.continue_paired_score(query, &inspect_source))
                    .filter(|_| !engine.is_damaged())
            },
        );
        query.is_lower_bound |= is_flooded.get();
        let score = match progress.flatten() {
            None => return Poll::Ready(None),
            Some(None) => return Poll::Pending,
            Some(Some(score)) => score,
        };
        let mut sources: Vec<String> = (score.sources.iter())
            .filter_map(|node| self.find_origin_name(NodeId(*node)))
            .collect();
        sources.sort();
        let (context, site) = (&self.context, self.context.identity.site);
        Poll::Ready(Some(SiteScore {
            score: score.score,
            sources,
            complete: !query.is_lower_bound
                && !lacks_evidence_from(context, &self.replicas, &self.replicator, site, start_ms),
        }))
    }

    /// Runs [`Self::poll_score`] to its end, for tests and the simulator.
    pub fn get_score(&mut self, key: &Key, at_ms: i64) -> Option<SiteScore> {
        let mut query = ScoreQuery::new(key.clone(), at_ms);
        loop {
            if let Poll::Ready(score) = self.poll_score(&mut query) {
                return score;
            }
        }
    }

    /// Like [`Self::poll_score`] for the member on `connection`, whose own events the score must include.
    fn poll_member_score(
        &mut self,
        connection: ConnectionId,
        query: &mut ScoreQuery,
    ) -> Poll<Option<SiteScore>> {
        let minority = self.context.membership.view.get_minority();
        match minority.zip(self.context.links.get_peer(connection)) {
            Some((visible_nodes, peer)) if !visible_nodes.contains(&peer.node) => Poll::Ready(None),
            _ => self.poll_score(query),
        }
    }

    /// Answers a peer at once if one slice suffices, and otherwise queues its request.
    pub(super) fn handle_score_request(
        &mut self,
        (connection, request): (ConnectionId, RequestId),
        key: Key,
        at_ms: i64,
        has_arrived: bool,
    ) {
        let answer =
            match self.poll_member_score(connection, &mut ScoreQuery::new(key.clone(), at_ms)) {
                Poll::Ready(answer) => answer,
                Poll::Pending if self.score_requests.len() >= MAX_JOBS => None,
                // It starts again in its turn, so that only one large evaluator is in memory.
                Poll::Pending => {
                    return self.score_requests.push_back(ScoreRequest {
                        requester: (connection, request),
                        query: ScoreQuery::new(key, at_ms),
                        deadline_ms: self.context.clock_ms + REQUEST_TIMEOUT_MS,
                        has_arrived,
                    });
                }
            };
        (self.context.links).send(connection, build_answer(request, answer, has_arrived));
    }

    /// Does one slice of the oldest queued request. Returns whether more work remains.
    pub(super) fn run_score_slice(&mut self) -> bool {
        if let Some(mut pending) = self.score_requests.pop_front()
            && self.context.clock_ms < pending.deadline_ms
        {
            let (connection, request) = pending.requester;
            match self.poll_member_score(connection, &mut pending.query) {
                Poll::Pending => self.score_requests.push_front(pending),
                Poll::Ready(answer) => (self.context.links).send(
                    connection,
                    build_answer(request, answer, pending.has_arrived),
                ),
            }
        }
        !self.score_requests.is_empty()
    }
}
