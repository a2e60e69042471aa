//! A decider's reports of its progress, and a standby's wait while it gets them. See `context::busy_deciders`.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::RuleId;

use super::candidate::{Candidate, CandidateKey, Decider, MAX_STARTED_CANDIDATES, State, Tier};
use super::steps::{Next, schedule_state};
use super::waits::{WaitReason, compute_rank_wait_ms};
use crate::context::{Context, QueueId};
use crate::fleet::ring::RingOwner;
use crate::routing::find_first_owner_queue;
use crate::timing::PROGRESS_TIMEOUT_MS;
use crate::wire::{DeciderLoad, DeciderProgress};

const REPORT_INTERVAL_MS: i64 = 200;
/// While there is nothing to report, the queues are examined at most this often.
const REVIEW_INTERVAL_MS: i64 = 20;
/// A rule has a queue if this many of its candidates are started or due, or of its watches unanswered.
const MIN_QUEUE_LENGTH: usize = 64;

#[derive(Default)]
pub struct Standbys {
    /// The candidates in the state [`WaitReason::Held`].
    pub held: BTreeMap<QueueId, BTreeSet<CandidateKey>>,
    /// The queue and the creation time of each of those that has just got a verdict.
    pub held_verdicts: Vec<(QueueId, i64)>,
    /// When a candidate of each rule last ended or got a proof, or else when its queue formed.
    pub progress_ms: BTreeMap<RuleId, i64>,
    review_ms: i64,
    is_reporting: bool,
}

impl Standbys {
    pub fn poll_timeout(&self) -> Option<i64> {
        self.is_reporting.then_some(self.review_ms)
    }
}

fn find_first_decider_queue(
    context: &Context,
    ring: &RingOwner,
    (tier, episode): &CandidateKey,
) -> Option<QueueId> {
    let key = &episode.key;
    if *tier == Tier::Ring {
        return find_first_owner_queue(context, key).filter(|_| ring.get_ring_rank(key) > Some(0));
    }
    let mut queues = context.busy_deciders.iter_queues(key.rule).peekable();
    queues.peek()?;
    let deciders = context.membership.view.rank_deciders(key.get_hash());
    let is_first = |queue: &QueueId| deciders.first() == Some(&queue.node);
    queues.find_map(|(queue, site, _)| {
        (context.is_own_site(site) && is_first(&queue)).then_some(queue)
    })
}

impl Decider {
    /// Returns the wait of a standby before it searches, if it has one.
    pub(super) fn find_standby_wait(
        &self,
        context: &Context,
        ring: &RingOwner,
        key @ (tier, episode): &CandidateKey,
        candidate: &mut Candidate,
    ) -> Next {
        let episode_count = self.count_rule_candidates(episode.key.rule);
        // The time for which its watch was held counts too.
        let watch = (ring.get_owner().filter(|_| *tier == Tier::Ring))
            .and_then(|owner| owner.summaries.get_started_watch(episode));
        let since_ms = watch.map_or(candidate.created_ms, |watch| {
            watch.changed_ms.min(candidate.created_ms)
        });
        if let Some(queue) = find_first_decider_queue(context, ring, key)
            && let Some((_, end_ms)) = context.find_hold(queue, since_ms, episode_count)
        {
            return schedule_state(State::Waiting(WaitReason::Held(queue)), end_ms);
        }
        // The first report of a storm needs this long. The other half of the wait keeps the ranks apart.
        let wait_ms = (episode_count >= MAX_STARTED_CANDIDATES)
            .then(|| compute_rank_wait_ms(context, ring, *tier, episode) / 2)?;
        let remaining_ms = Some(wait_ms - candidate.served_wait_ms).filter(|ms| *ms > 0)?;
        candidate.served_wait_ms = wait_ms;
        schedule_state(
            State::Waiting(WaitReason::Storm),
            context.clock_ms + remaining_ms,
        )
    }

    /// Makes the candidates and the watches due whose first decider has stopped making progress.
    pub fn release_held_episodes(&mut self, context: &mut Context, ring: &mut RingOwner) {
        let (clock_ms, deciders) = (context.clock_ms, &mut context.busy_deciders);
        let mut verdicts = std::mem::take(&mut self.standbys.held_verdicts);
        verdicts.extend(
            (ring.get_summaries().into_iter()).flat_map(|owner| owner.take_held_verdicts()),
        );
        for (queue, created_ms) in verdicts {
            deciders.record_verdict(queue, created_ms, clock_ms);
        }
        for queue in deciders.take_expired_queues(clock_ms, context.links.slack_ms) {
            for key in self.standbys.held.remove(&queue).unwrap_or_default() {
                if let Some(candidate) = self.take_candidate(&key) {
                    self.put_candidate(key, candidate, (State::Queued, Some(clock_ms)));
                }
            }
            if let Some(owner) = ring.get_summaries() {
                owner.release_watches(queue, clock_ms);
            }
        }
    }

    /// Returns a due report of the rules with whose episodes this node is late, and makes progress.
    pub fn poll_progress(
        &mut self,
        context: &mut Context,
        ring: &RingOwner,
    ) -> Option<DeciderProgress> {
        let clock_ms = context.clock_ms;
        if clock_ms < self.standbys.review_ms {
            return None;
        }
        let mut queued = BTreeSet::from_iter(self.iter_busy_rules(clock_ms, MIN_QUEUE_LENGTH));
        let (standbys, owner) = (&mut self.standbys, ring.get_owner());
        for rule in &queued {
            standbys.progress_ms.entry(*rule).or_insert(clock_ms);
        }
        let watches = owner.map(|owner| owner.summaries.get_watches());
        for (rule, answered_ms) in
            (watches.iter()).flat_map(|all| all.iter_busy_rules(MIN_QUEUE_LENGTH))
        {
            let progress_ms = standbys.progress_ms.entry(rule).or_insert(answered_ms);
            *progress_ms = answered_ms.max(*progress_ms);
            queued.insert(rule);
        }
        let is_recent = |ms: i64| clock_ms - ms < PROGRESS_TIMEOUT_MS + context.links.slack_ms;
        (standbys.progress_ms).retain(|rule, ms| is_recent(*ms) || queued.contains(rule));
        let advancing = (standbys.progress_ms.iter()).filter(|(_, ms)| is_recent(**ms));
        let queues = Vec::from_iter(advancing.filter_map(
            |(rule, _)| match queued.contains(rule) {
                true => Some((*rule, DeciderLoad::Queue)),
                false => (context.links.slack_ms > 0).then_some((*rule, DeciderLoad::Overloaded)),
            },
        ));
        // A verdict is served only once it is synced.
        standbys.is_reporting = !queues.is_empty() && context.durability.failure.is_none();
        standbys.review_ms = clock_ms
            + if standbys.is_reporting {
                REPORT_INTERVAL_MS
            } else {
                REVIEW_INTERVAL_MS
            };
        standbys.is_reporting.then(|| DeciderProgress {
            node: context.identity.node,
            sequence: context.allocate_id(),
            partitions: (owner.into_iter())
                .flat_map(|owner| owner.summaries.iter_loaded_first_partitions(clock_ms))
                .collect(),
            queues,
        })
    }
}
