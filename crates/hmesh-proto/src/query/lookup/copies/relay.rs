//! Keeps a burst of requests for copies from filling a satellite link.
//!
//! Each decider of a vessel asks about a refuted witness, since no verdict stops it, and a refutation
//! has a few kB of proofs. So the gateway asks once for all of them. And proofs leave at a limited rate,
//! so that the empty answers, for which alerts wait, overtake them.

use std::collections::{BTreeMap, VecDeque};

use hmesh_api::{ConnectionId, CopyAnswer, CopyQuery, CopyScope, LookupAnswer, RequestId};
use hmesh_correlate::{Rate, TokenBucket};

use crate::context::Context;
use crate::encoding::{compute_hash, encode};
use crate::fleet::directory::is_vessel_node;
use crate::link::LinkKind;
use crate::query::lookup::Requester;
use crate::timing::COPY_WAIT_MS;
use crate::wire::Message;

/// In units of [`TOKEN_BYTES`]: half of a link of 512 kbit/s.
const PROOF_RATE: Rate = Rate {
    interval_ms: 8,
    burst: 64,
};
const TOKEN_BYTES: usize = 256;
const MAX_QUEUED_ANSWERS: usize = 1024;
/// Exceeds the last decider's wait by rank. A copy that such an answer lacks is under 5 s old.
const CACHE_LIFETIME_MS: i64 = 2500;
const MAX_CACHED_ANSWERS: usize = 1024;
const MAX_FOLLOWERS: usize = 512;

/// The answers with proofs that wait for one link, each with the time at which it was complete.
#[derive(Default)]
struct AnswerQueue {
    bucket: TokenBucket,
    answers: VecDeque<(i64, RequestId, CopyAnswer)>,
}

#[derive(Default)]
pub struct Relay {
    queues: BTreeMap<ConnectionId, AnswerQueue>,
    /// For the hash of each open query, the further requesters that get its answer.
    followers: BTreeMap<u64, Vec<Requester>>,
    /// The recent answers with proofs, by the hash of their query, each with its expiry.
    cache: BTreeMap<u64, (i64, CopyAnswer)>,
}

fn send_now(context: &mut Context, (connection, request): Requester, answer: CopyAnswer) {
    let answer = Some(Box::new(LookupAnswer::Copies(answer)));
    (context.links).send(connection, Message::LookupAnswer(request, answer));
}

/// Returns the hash of `query`, if it is one that a vessel's deciders share.
pub fn compute_shared_hash(context: &Context, query: &CopyQuery) -> Option<u64> {
    (is_vessel_node(&context.identity) && matches!(query.scope, CopyScope::Fleet(_)))
        .then(|| compute_hash(&(&query.key, &query.events, &query.other_events, &query.known)))
}

impl Relay {
    /// Returns whether `requester` gets the answer of an equal query. If not, its query becomes the open one.
    pub fn join_query(&mut self, context: &mut Context, hash: u64, requester: Requester) -> bool {
        if let Some((_, answer)) = self.cache.get(&hash) {
            send_now(context, requester, answer.clone());
        } else if let Some(followers) = self.followers.get_mut(&hash) {
            followers.truncate(MAX_FOLLOWERS - 1);
            followers.push(requester);
        } else {
            self.followers.insert(hash, Vec::new());
            return false;
        }
        true
    }

    /// Answers `requester`, and the followers of the query with `hash`.
    pub fn send_answer(
        &mut self,
        context: &mut Context,
        requester: Requester,
        hash: Option<u64>,
        answer: CopyAnswer,
    ) {
        if let Some(hash) = hash.filter(|_| !answer.is_pending) {
            for follower in self.followers.remove(&hash).unwrap_or_default() {
                send_now(context, follower, answer.clone());
            }
            if !answer.proofs.is_empty()
                && !answer.is_partial
                && self.cache.len() < MAX_CACHED_ANSWERS
            {
                let expiry_ms = context.clock_ms + CACHE_LIFETIME_MS;
                self.cache.insert(hash, (expiry_ms, answer.clone()));
            }
        }
        let link = context.links.get(requester.0);
        if answer.proofs.is_empty() || link.is_none_or(|link| link.kind != LinkKind::Satellite) {
            return send_now(context, requester, answer);
        }
        let answers = &mut self.queues.entry(requester.0).or_default().answers;
        match answers.len() < MAX_QUEUED_ANSWERS {
            true => answers.push_back((context.clock_ms, requester.1, answer)),
            // Its requester asks again.
            false => context.count_drop("lookup_overload"),
        }
        self.send_due_answers(context);
    }

    /// Sends the queued answers for which there is room, and forgets those that have expired.
    pub fn send_due_answers(&mut self, context: &mut Context) {
        let clock_ms = context.clock_ms;
        self.queues.retain(|connection, queue| {
            let Some(time_scale) = context.links.get(*connection).map(|link| link.time_scale)
            else {
                return false;
            };
            while queue.bucket.has_tokens(PROOF_RATE, clock_ms)
                && let Some((complete_ms, request, answer)) = queue.answers.pop_front()
            {
                if clock_ms - complete_ms < COPY_WAIT_MS {
                    // A link's rate falls faster than its time scale grows.
                    let byte_count = encode(&answer).len() * time_scale.pow(2) as usize;
                    (queue.bucket).overdraw_tokens(
                        PROOF_RATE,
                        byte_count.div_ceil(TOKEN_BYTES),
                        clock_ms,
                    );
                    send_now(context, (*connection, request), answer);
                }
            }
            true
        });
    }

    pub fn expire_cache(&mut self, clock_ms: i64) {
        self.cache.retain(|_, (expiry_ms, _)| *expiry_ms > clock_ms);
    }
}
