//! The transitions between the states of a candidate.

use std::sync::Arc;
use std::task::Poll;

use hmesh_correlate::{Episode, Rule, Timing, Witness};
use hmesh_identity::SiteId;

use super::cancellation::{SampleCheck, poll_decided};
use super::candidate::{Candidate, CandidateKey, Decider, State, Tier};
use super::deferral::{defer_candidate, expire_refutations};
use super::entries::find_entry_wait_ms;
use super::gaps::{GapCause, get_expiry_clock_ms};
use super::prover::{Proving, request_proofs};
use super::repeats::{needs_surplus_entries, poll_surplus_exclusion};
use super::rule_changes::PACK_POLL_MS;
use super::search::{SearchResult, classify_sources, collect_gaps, continue_search, start_search};
use super::waits::{
    COPY_RETRY_MS, Decision, Sources, WaitReason, compute_rank_wait_ms,
    compute_single_site_wait_ms, decide_or_wait, find_single_site,
};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;
use crate::site::replication::Replicator;
use crate::timing::BACKLOG_PAUSE_MS;

/// The interval between the starts of attempts to prove the same evidence.
const UNPROVEN_RETRY_MS: i64 = 2000;
/// A leaf notices the loss of its holders within this time.
const LEAF_WAIT_MS: i64 = 5000;
pub(super) const LEAF_RETRY_MS: i64 = 1000;

/// The parts that a decision reads and changes.
pub(super) struct Parts<'a> {
    pub context: &'a mut Context,
    pub replicas: &'a mut Replicas,
    pub replicator: &'a Replicator,
    pub ring: &'a mut RingOwner,
}

/// The next state of a candidate and when it is due, or `None` if the candidate ends.
pub(super) type Next = Option<(State, Option<i64>)>;

pub(super) fn schedule_state(state: State, due_ms: i64) -> Next {
    Some((state, Some(due_ms)))
}

fn is_watched(ring: &RingOwner, episode: &Episode) -> bool {
    ring.check_summaries(|summaries| summaries.get_started_watch(episode).is_some())
}

/// Whether the ring must not decide from a part of its watch's stored facts. All of them may confirm
/// a sampled verdict, and they show whether an episode from before its rule's last change alerts.
/// Those as old as the witness's two hosts may show that they are aliases.
fn must_load_watch(parts: &Parts<'_>, episode: &Episode, rule: &Rule, witness: &Witness) -> bool {
    let verdicts = &parts.replicas.verdicts;
    let owner = parts.ring.get_owner();
    let watch = owner.and_then(|owner| owner.summaries.get_started_watch(episode));
    let may_confirm = watch.is_none_or(|watch| !watch.has_unconfirmed_sample);
    (owner.and_then(|owner| owner.summaries.find_loading_end_ms(episode))).is_some_and(|end_ms| {
        rule.definition().changed_ms > Some(witness.time_ms)
            || may_confirm && !verdicts.find_logged(episode).is_empty()
            || may_confirm && !verdicts.find_from_feeds(episode).is_empty()
            || (rule.find_host_pair_start_ms(&episode.key, witness.time_ms, &witness.facts))
                .is_some_and(|start_ms| start_ms < end_ms)
    })
}

/// Sends the missing proof requests of `proving`, and schedules its next step.
fn continue_proving(parts: &mut Parts<'_>, tier: Tier, mut proving: Box<Proving>) -> Next {
    let Parts {
        context,
        replicas,
        ring,
        ..
    } = parts;
    request_proofs(context, replicas, ring, tier, &mut proving);
    let due_ms = proving.get_due_ms(context.clock_ms);
    schedule_state(State::Proving(proving), due_ms)
}

/// Schedules a candidate whose episode needs masked or unproven evidence.
fn schedule_masked(parts: &Parts<'_>, candidate: &mut Candidate) -> Next {
    let (ring, clock_ms) = (&parts.ring, parts.context.clock_ms);
    let Some(attempts) = &mut candidate.attempts else {
        return Some((State::Masked, None));
    };
    let sources = std::mem::take(&mut attempts.unproven_sources);
    let sites = std::mem::take(&mut attempts.unproven_sites);
    // Its next witness has other evidence, whose gaps it has not awaited.
    if sources.is_empty() && sites.is_empty() {
        attempts.timers = Default::default();
    }
    // A site without a feed is tried again when the feed returns.
    if sources.is_empty() && (sites.iter()).all(|site| ring.get_feed_link(*site).is_none()) {
        attempts.overdue_proving = None;
        return Some((State::Masked, None));
    }
    let due_ms = clock_ms.max(attempts.attempted_ms + UNPROVEN_RETRY_MS);
    schedule_state(State::Waiting(WaitReason::ProofRetry), due_ms)
}

impl Decider {
    /// Takes the next step with a candidate, and puts it back unless it has ended.
    pub(super) fn advance_candidate(
        &mut self,
        parts: &mut Parts<'_>,
        key: CandidateKey,
        mut candidate: Candidate,
    ) {
        let state = std::mem::take(&mut candidate.state);
        let former_state = tracing::enabled!(tracing::Level::DEBUG).then(|| state.to_string());
        let age_ms = parts.context.clock_ms - candidate.created_ms;
        let next = self.take_step(parts, &key, &mut candidate, state);
        if let Some(former_state) = former_state {
            let state = (next.as_ref()).map_or("ended".to_owned(), |next| next.0.to_string());
            if state != former_state {
                let alert_id = hex::encode(key.1.get_id());
                tracing::debug!(alert_id, tier = ?key.0, age_ms, former_state, state, "candidate changed its state");
            }
        }
        if let Some(next) = next {
            self.put_candidate(key, candidate, next);
        } else {
            (self.standbys.progress_ms).insert(key.1.key.rule, parts.context.clock_ms);
        }
    }

    fn take_step(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (tier, episode): &CandidateKey,
        candidate: &mut Candidate,
        state: State,
    ) -> Next {
        let context = &mut *parts.context;
        let clock_ms = context.clock_ms;
        let rule = (context.rules.get_rule(episode.key.rule))
            .filter(|rule| rule.timespan_ms() == episode.timespan_ms)
            .filter(|_| *tier == Tier::Site || is_watched(parts.ring, episode))?
            .clone();
        if *tier == Tier::Site && context.is_leaf() {
            // The holders decide. If they have failed, this node may be a stand-in by then.
            let end_ms = candidate.created_ms + LEAF_WAIT_MS + context.links.slack_ms;
            return (clock_ms < end_ms).then(|| (State::Queued, Some(clock_ms + LEAF_RETRY_MS)));
        }
        let mut check: SampleCheck = (candidate.attempts.as_mut())
            .map(|attempts| std::mem::take(&mut attempts.sample_check))
            .unwrap_or_default();
        match poll_decided(
            context,
            parts.replicas,
            parts.ring,
            (*tier, episode),
            &mut check,
        ) {
            Poll::Ready(true) => {
                self.finish_candidate(context, parts.replicas, parts.ring, *tier, episode);
                return None;
            }
            Poll::Pending => {
                candidate.get_attempts().sample_check = check;
                return schedule_state(state, clock_ms);
            }
            Poll::Ready(false) => {}
        }
        let next = self.continue_decision(parts, key, candidate, rule, state);
        self.deferrals.has_dropped_candidate |= next.is_none() && candidate.has_witness;
        next
    }

    /// Takes the next step with a candidate that has no verdict.
    fn continue_decision(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (_, episode): &CandidateKey,
        candidate: &mut Candidate,
        rule: Arc<Rule>,
        state: State,
    ) -> Next {
        let (context, clock_ms) = (&*parts.context, parts.context.clock_ms);
        let result = match state {
            State::Searching(search) => {
                continue_search(parts, &self.audits, key, candidate, &rule, search)
            }
            State::Proving(proving) => return self.advance_proving(parts, key, candidate, proving),
            State::AwaitingCopies(proving, request, requested_ms) => {
                let request = (proving, request, requested_ms);
                return self.conclude_copy_request(parts, key, candidate, request);
            }
            State::LeftToRing if !candidate.has_new_facts => {
                return defer_candidate(context, episode, candidate, GapCause::UnindexedCopies);
            }
            State::LeftToRing => {
                candidate.get_attempts().refutations = Default::default();
                return schedule_state(State::Queued, clock_ms);
            }
            State::Queued | State::Masked | State::Deferred(_) | State::Waiting(_) => {
                if let Some(wait) = self.find_standby_wait(context, parts.ring, key, candidate) {
                    return Some(wait);
                }
                candidate.has_new_facts = false;
                candidate.expiry_offset_ms = get_expiry_clock_ms(context) - clock_ms;
                expire_refutations(context, candidate);
                start_search(parts, &self.audits, key, candidate, &rule)
            }
        };
        self.apply_search_result(parts, key, candidate, rule, result)
    }

    fn apply_search_result(
        &mut self,
        parts: &mut Parts<'_>,
        key: &CandidateKey,
        candidate: &mut Candidate,
        rule: Arc<Rule>,
        result: SearchResult,
    ) -> Next {
        let clock_ms = parts.context.clock_ms;
        candidate.has_witness =
            matches!(result, SearchResult::Found { .. } | SearchResult::InGaps(_));
        let (sources, found) = match result {
            SearchResult::Suspended(search) => {
                return schedule_state(State::Searching(search), clock_ms);
            }
            SearchResult::Found {
                witness,
                has_avoided_gaps,
            } => (
                classify_sources(&rule, &witness),
                Some((witness, has_avoided_gaps)),
            ),
            SearchResult::InGaps(causes) => (Sources::InGaps(causes), None),
            // A search in several slices may have missed the facts that arrived meanwhile.
            _ if candidate.has_new_facts => return schedule_state(State::Queued, clock_ms),
            SearchResult::Masked if needs_surplus_entries(parts, key, candidate) => return None,
            SearchResult::Masked => return schedule_masked(parts, candidate),
            SearchResult::Absent => {
                self.delay_next_search(parts, key);
                return None;
            }
        };
        // A retry that meets the same gap has awaited the others before.
        if let Some(cause) = (candidate.attempts.as_mut()).and_then(|one| one.deferral_cause.take())
            && matches!(&sources, Sources::InGaps(causes) if causes.contains(&cause))
            && !candidate.has_new_facts
        {
            return defer_candidate(parts.context, &key.1, candidate, cause);
        }
        let mut timers = candidate.get_timers();
        let decision = decide_or_wait(&sources, &mut timers, clock_ms);
        if timers != candidate.get_timers() {
            candidate.get_attempts().timers = timers;
        }
        match (decision, found) {
            (Decision::Decide, Some((witness, has_avoided_gaps))) => {
                self.start_proving(parts, key, candidate, (rule, witness), has_avoided_gaps)
            }
            (Decision::Abandon(GapCause::UnindexedCopies), _) => Self::leave_to_ring(parts, key),
            (_, None) if candidate.has_new_facts => schedule_state(State::Queued, clock_ms),
            (Decision::WaitUntil(due_ms, reason), _) => {
                // A new stand-in is about to notice that no complete holder is left, which ends this gap.
                let due_ms = match reason {
                    WaitReason::Gap(GapCause::Restore) => due_ms
                        .min(clock_ms + COPY_RETRY_MS.max((clock_ms - candidate.created_ms) / 8)),
                    _ => due_ms,
                };
                let due_ms = due_ms.max(self.delay_next_search(parts, key));
                self.schedule_retry(key, reason, clock_ms, due_ms)
            }
            (Decision::Abandon(cause), _) => {
                self.delay_next_search(parts, key);
                defer_candidate(parts.context, &key.1, candidate, cause)
            }
            // The gaps have ended during the search.
            (Decision::Decide, None) => schedule_state(State::Queued, clock_ms + COPY_RETRY_MS),
        }
    }

    /// Schedules another search at `due_ms`, or later, so that the waiting candidates of a rule cause
    /// at most one a millisecond.
    fn schedule_retry(
        &self,
        key: &CandidateKey,
        reason: WaitReason,
        clock_ms: i64,
        due_ms: i64,
    ) -> Next {
        let spacing_ms = match reason {
            // These end within a few searches.
            WaitReason::CopyInTransit | WaitReason::PackDates => 0,
            _ => self.count_rule_candidates(key.1.key.rule) as i64,
        };
        schedule_state(State::Waiting(reason), due_ms.max(clock_ms + spacing_ms))
    }

    fn start_proving(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (tier, episode): &CandidateKey,
        candidate: &mut Candidate,
        (rule, witness): (Arc<Rule>, Witness),
        has_avoided_gaps: bool,
    ) -> Next {
        if *tier == Tier::Site
            && let Some(due_ms) = find_entry_wait_ms(parts, candidate, &witness)
        {
            return schedule_state(State::Waiting(WaitReason::Entries), due_ms);
        }
        let (context, clock_ms) = (&*parts.context, parts.context.clock_ms);
        let single_site = find_single_site(&witness.facts).filter(|_| *tier == Tier::Ring);
        let is_catching_up = |site: SiteId| {
            !context.is_own_site(site)
                && (parts.ring).is_feed_relaying_backlog(context, site, BACKLOG_PAUSE_MS)
        };
        if single_site.is_some_and(is_catching_up) {
            let due_ms = clock_ms + COPY_RETRY_MS;
            return self.schedule_retry(key, WaitReason::SiteFeed, clock_ms, due_ms);
        }
        if *tier == Tier::Ring
            && must_load_watch(parts, episode, &rule, &witness)
            && !candidate.get_timers().has_gap_timed_out(clock_ms)
        {
            candidate.get_attempts().timers.start_gap_wait(clock_ms);
            let due_ms = clock_ms + COPY_RETRY_MS;
            return self.schedule_retry(key, WaitReason::WatchLoading, clock_ms, due_ms);
        }
        let rank_wait_ms = compute_rank_wait_ms(context, parts.ring, *tier, episode);
        let wait_ms = rank_wait_ms
            + single_site.map_or(0, |site| {
                compute_single_site_wait_ms(context, site, &classify_sources(&rule, &witness))
            });
        if *tier == Tier::Ring {
            // The other deciders have had the evidence since its last change. Half of the wait by rank
            // stays, because all ranks may await the same signature or gap.
            let watch = (parts.ring.get_owner()?.summaries).get_started_watch(episode)?;
            let served_ms = (clock_ms - watch.changed_ms).min(wait_ms - rank_wait_ms / 2);
            candidate.served_wait_ms = candidate.served_wait_ms.max(served_ms);
        }
        let timing = match (self.pack_requests).poll_timing(
            parts.context,
            parts.replicas,
            parts.ring,
            key,
            witness.time_ms,
        ) {
            Poll::Pending => {
                let due_ms = clock_ms + PACK_POLL_MS;
                return self.schedule_retry(key, WaitReason::PackDates, clock_ms, due_ms);
            }
            Poll::Ready(Timing::OutOfScope) => {
                let alert_id = hex::encode(episode.get_id());
                tracing::debug!(
                    alert_id,
                    "the episode is out of the scope of its rule's change"
                );
                candidate.has_witness = false;
                return None;
            }
            Poll::Ready(timing) => timing,
        };
        let remaining_ms = (wait_ms - candidate.served_wait_ms).max(0);
        let mut proving = Box::new(Proving::new(rule, witness, timing, parts.context));
        (proving.has_avoided_gaps, proving.rank_wait_ms) = (has_avoided_gaps, wait_ms);
        // Proofs from the shore take one round trip, so fetching them in turn delays no failover.
        let directory = &parts.context.directory;
        let may_postpone = remaining_ms > 0
            && (candidate.attempts.as_ref()).is_none_or(|attempts| attempts.attempted_ms == 0)
            && !(proving.witness.facts.iter())
                .any(|fact| directory.is_vessel(SiteId(fact.source.site)));
        match tier {
            // A site has hundreds of standbys, so each keeps its witness and proves it only in turn.
            Tier::Site => schedule_state(State::Proving(proving), clock_ms + remaining_ms),
            Tier::Ring if may_postpone => {
                proving.postpone_requests(remaining_ms);
                schedule_state(State::Proving(proving), clock_ms + remaining_ms)
            }
            // All ranks may get a vessel's deferred heads at the same time, so they wait by rank afterwards.
            Tier::Ring => {
                proving.turn_delay_ms = remaining_ms;
                if let Some(attempts) = &mut candidate.attempts {
                    proving.resume_attempt(attempts);
                }
                continue_proving(parts, *tier, proving)
            }
        }
    }

    fn advance_proving(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (tier, _): &CandidateKey,
        candidate: &mut Candidate,
        mut proving: Box<Proving>,
    ) -> Next {
        let clock_ms = parts.context.clock_ms;
        if !proving.is_visible(parts.context, *tier) {
            return schedule_state(State::Queued, clock_ms);
        }
        if proving.is_finished() {
            match poll_surplus_exclusion(parts, key, candidate, &mut proving) {
                Poll::Pending => return schedule_state(State::Proving(proving), clock_ms),
                Poll::Ready(true) => return schedule_state(State::Queued, clock_ms),
                Poll::Ready(false) => {}
            }
            let witness = &proving.witness;
            let is_in_new_gap = !proving.has_avoided_gaps && {
                let gaps = collect_gaps(parts, key, candidate, &proving.rule, witness);
                witness.facts.iter().any(|fact| gaps.contains(fact))
            };
            return match is_in_new_gap {
                true => schedule_state(State::Queued, clock_ms),
                false => Self::request_copies(parts.context, *tier, proving),
            };
        }
        let may_continue = match tier {
            Tier::Site => proving.has_open_requests(),
            Tier::Ring => proving.extend_deadline(parts.context, parts.ring),
        };
        if !may_continue {
            proving.record_failure(parts.context, parts.ring, candidate.get_attempts());
            return schedule_state(State::Queued, clock_ms);
        }
        continue_proving(parts, *tier, proving)
    }
}
