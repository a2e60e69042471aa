//! A witness whose facts a partial replica has indexed without their entries.

use hmesh_correlate::Witness;

use super::candidate::Candidate;
use super::steps::Parts;
use crate::detect::replicas::EntryAvailability;

/// Returns when to search again, unless the site's logs hold every entry of `witness`. That search
/// ignores the entries that no member supplies.
pub(super) fn find_entry_wait_ms(
    parts: &mut Parts<'_>,
    candidate: &mut Candidate,
    witness: &Witness,
) -> Option<i64> {
    match (parts.replicas.partial).poll_entries(parts.context, &witness.facts) {
        EntryAvailability::Held => None,
        EntryAvailability::Pending(due_ms) => Some(due_ms),
        EntryAvailability::Missing(sources) => {
            let attempts = candidate.get_attempts();
            attempts.surplus = Default::default();
            attempts.unproven_sources.extend(sources);
            attempts.attempted_ms = parts.context.clock_ms;
            Some(parts.context.clock_ms)
        }
    }
}
