//! The last step before a verdict: asking for the copies that no index of this node would ever get. A
//! flooded node withholds them, and a site's index has none of another site. The request also finds the
//! copies that replication has yet to deliver. Only a reachable node that answers nothing times out.

use std::task::Poll;

use hmesh_api::{CopyCheck, RequestId};

use super::candidate::{Candidate, CandidateKey, Decider, MAX_REFUTED_WITNESSES, State, Tier};
use super::gaps::{GapCause, get_expiry_clock_ms};
use super::prover::Proving;
use super::repeats::poll_surplus_exclusion;
use super::search::{classify_sources, collect_gaps};
use super::steps::{Next, Parts, schedule_state};
use super::waits::{
    COPY_RETRY_MS, COPY_SKEW_MS, Sources, WaitReason, compute_rank_wait_ms, find_single_site,
};
use crate::context::{Context, Signal};
use crate::encoding::compute_hash;
use crate::fleet::directory::is_vessel_node;
use crate::timing::{COPY_WAIT_MS, RANK_WAIT_MS};

/// The wait for the answer of a link that has gone silent. The lookup notices it up to 250 ms late, which leaves half of an alert's 5 s.
const COPY_TIMEOUT_MS: i64 = 2250;
/// A witness of one host has waited [`COPY_SKEW_MS`] already. This still allows two satellite round trips.
const ONE_HOST_TIMEOUT_MS: i64 = 1750;
/// While another site's copies refute an episode, a decider asks about new events after this many times
/// its wait by rank, plus [`COPY_SKEW_MS`]. So a site of 250 asks about 12 times a second, and not 250.
const REFUTATION_BACKOFF_FACTOR: i64 = 16;

/// A partial answer is requested again after this share of the candidate's age, up to [`MAX_RETRY_MS`].
const RETRY_AGE_DIVISOR: i64 = 8;
const MAX_RETRY_MS: i64 = 10_000;
/// The time by which evidence expires is updated once a second. A larger advance is a correction.
const MAX_CLOCK_LAG_MS: i64 = 5000;
/// Beyond this, a refuted episode needs two hosts.
const MAX_PRESUMED_COPIES: usize = 1 << 16;

impl Decider {
    pub(super) fn request_copies(context: &mut Context, tier: Tier, proving: Box<Proving>) -> Next {
        let timeout_ms = match classify_sources(&proving.rule, &proving.witness) {
            Sources::OneHost { .. } => ONE_HOST_TIMEOUT_MS,
            _ => COPY_TIMEOUT_MS,
        };
        let request = RequestId(context.allocate_id());
        context.signals.push_back(Signal::CopiesRequested {
            request,
            is_ring: tier == Tier::Ring,
            witness: proving.witness.clone(),
            timeout_ms,
        });
        // The answer comes by the timeout, which a slow link extends to just below this.
        let due_ms = context.clock_ms + COPY_WAIT_MS;
        schedule_state(
            State::AwaitingCopies(proving, request, context.clock_ms),
            due_ms,
        )
    }

    pub fn handle_copies(&mut self, context: &Context, request: RequestId, check: CopyCheck) {
        if let Some(key) = self.requests.get(&request.0).cloned()
            && let Some(mut candidate) = self.take_candidate(&key)
        {
            let mut state = std::mem::take(&mut candidate.state);
            let mut due_ms = context.clock_ms;
            if let State::AwaitingCopies(proving, _, requested_ms) = &mut state {
                proving.copy_check = check.clone();
                // A gateway answers all ranks at once, and so does a link that fails or returns.
                let is_shared =
                    is_vessel_node(&context.identity) && context.clock_ms > *requested_ms;
                if !check.is_refuted
                    && (is_shared || context.clock_ms - *requested_ms > RANK_WAIT_MS)
                {
                    due_ms += proving.rank_wait_ms / 2;
                }
            }
            self.put_candidate(key, candidate, (state, Some(due_ms)));
        }
    }

    /// Pairs the witness's entries with those in the answer, and applies the answer if all of them still count.
    pub(super) fn conclude_copy_request(
        &mut self,
        parts: &mut Parts<'_>,
        key: &CandidateKey,
        candidate: &mut Candidate,
        (mut proving, request, requested_ms): (Box<Proving>, RequestId, i64),
    ) -> Next {
        if !proving.copy_check.paired_facts.is_empty() {
            let state = match poll_surplus_exclusion(parts, key, candidate, &mut proving) {
                Poll::Pending => State::AwaitingCopies(proving, request, requested_ms),
                Poll::Ready(true) => State::Queued,
                Poll::Ready(false) => {
                    return self.apply_copy_check(parts, key, candidate, *proving);
                }
            };
            return schedule_state(state, parts.context.clock_ms);
        }
        self.apply_copy_check(parts, key, candidate, *proving)
    }

    /// Writes the verdict, unless the copies have refuted the witness or may yet do so.
    fn apply_copy_check(
        &mut self,
        parts: &mut Parts<'_>,
        key @ (tier, _): &CandidateKey,
        candidate: &mut Candidate,
        proving: Proving,
    ) -> Next {
        let (clock_ms, witness) = (parts.context.clock_ms, &proving.witness);
        let check = &proving.copy_check;
        // With further presumed copies, the next search can find another witness by node.
        let presumed = &mut candidate.get_attempts().presumed_copies;
        if presumed.len() < MAX_PRESUMED_COPIES && !check.presumed_copies.is_subset(presumed) {
            presumed.extend(&check.presumed_copies);
        } else if check.is_refuted {
            // The earliest witness, and those by host that a search skips.
            let refutations = &mut candidate.get_attempts().refutations;
            refutations
                .witness_hashes
                .truncate(MAX_REFUTED_WITNESSES - 1);
            refutations.witness_hashes.insert(0, compute_hash(witness));
            refutations.revocations_hash = compute_hash(&parts.context.logs.trust.revocations);
        }
        if check.is_refuted || !proving.is_visible(parts.context, *tier) {
            return schedule_state(State::Queued, clock_ms);
        }
        if !check.is_complete && classify_sources(&proving.rule, witness) != Sources::ByHost {
            let waiting = State::Waiting(WaitReason::UnansweredCopies);
            // That site decides itself.
            if *tier == Tier::Ring && find_single_site(&witness.facts).is_some() {
                return schedule_state(waiting, clock_ms + COPY_WAIT_MS);
            }
            // The time that the request took counts as a part of the delay.
            let delay_ms =
                (clock_ms - candidate.created_ms) / RETRY_AGE_DIVISOR - check.duration_ms;
            return schedule_state(
                waiting,
                clock_ms + delay_ms.clamp(COPY_RETRY_MS, MAX_RETRY_MS),
            );
        }
        // The request may have been this node's first contact, which has told it the time by which evidence expires.
        if get_expiry_clock_ms(parts.context) - clock_ms
            > candidate.expiry_offset_ms + MAX_CLOCK_LAG_MS
            && (collect_gaps(parts, key, candidate, &proving.rule, witness))
                .find_causes(&witness.facts)
                .contains(&GapCause::Expiry)
        {
            return schedule_state(State::Queued, clock_ms);
        }
        self.write_verdict(parts.context, parts.replicas, parts.ring, key, proving);
        candidate.has_witness = false;
        None
    }

    /// Delays the next request about an episode whose copies the index still lacks.
    pub(super) fn leave_to_ring(parts: &Parts<'_>, (tier, episode): &CandidateKey) -> Next {
        let wait_ms = compute_rank_wait_ms(parts.context, parts.ring, *tier, episode);
        let due_ms = parts.context.clock_ms + COPY_SKEW_MS + REFUTATION_BACKOFF_FACTOR * wait_ms;
        schedule_state(State::LeftToRing, due_ms)
    }
}
