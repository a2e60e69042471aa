//! Asking for the copies of a proven witness before it is decided.

use super::candidate::{Candidate, CandidateKey, Decider, Tier};
use crate::api::{CopyCheck, RequestId};
use crate::context::{Context, Signal};
use crate::timing::COPY_WAIT_MS;

const TIMEOUT_MS: i64 = 2300;
const RETRY_MS: i64 = 1000;

impl Decider {
    /// Asks about the witness of `candidate`, and puts it back.
    pub(super) fn request_copies(
        &mut self,
        context: &mut Context,
        key: CandidateKey,
        candidate: Candidate,
    ) {
        let request = RequestId(context.allocate_id());
        if let Some(proving) = &candidate.proving {
            context.signals.push_back(Signal::CopiesRequested {
                request,
                is_ring: key.0 == Tier::Ring,
                witness: proving.witness.clone(),
                timeout_ms: TIMEOUT_MS,
            });
        }
        self.copy_requests.insert(request, key.clone());
        self.put_candidate(key, candidate, Some(context.clock_ms + COPY_WAIT_MS));
    }

    pub fn handle_copies(&mut self, context: &mut Context, request: RequestId, check: CopyCheck) {
        let Some(key) = self.copy_requests.remove(&request) else {
            return;
        };
        let Some(mut candidate) = self.take_candidate(&key) else {
            return;
        };
        let mut due_ms = context.clock_ms;
        if check.is_refuted {
            let refuted = candidate.proving.take().map(|proving| proving.witness);
            // The copies are in another site, or were deleted.
            if candidate.refuted_witness == refuted {
                return;
            }
            candidate.refuted_witness = refuted;
        } else if let Some(proving) = &mut candidate.proving {
            let (rule, witness) = (&proving.rule, &proving.witness);
            proving.has_checked_copies = check.is_complete
                || rule.has_two_hosts(&key.1.key, witness.time_ms, &witness.facts)
                || due_ms
                    >= *candidate
                        .backlog_deadline_ms
                        .get_or_insert(due_ms + COPY_WAIT_MS);
            due_ms += i64::from(!proving.has_checked_copies) * RETRY_MS;
        }
        self.put_candidate(key, candidate, Some(due_ms));
    }
}
