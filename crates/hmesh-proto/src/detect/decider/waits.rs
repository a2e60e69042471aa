//! How long a decider waits: for those of a higher rank, and for the copies of a witness's events.

use std::collections::BTreeSet;

use hmesh_correlate::{Episode, Fact};
use hmesh_identity::SiteId;

use super::candidate::Tier;
use super::gaps::{GapCause, GapEnd};
use crate::context::{Context, QueueId};
use crate::fleet::ring::RingOwner;
use crate::placement::REPLICA_COUNT;
use crate::timing::{COPY_WAIT_MS, RANK_WAIT_MS, SATELLITE_ROUND_TRIP_MS, SINGLE_SITE_WAIT_MS};

/// The wait of the last node of a site.
const LAST_RANK_WAIT_MS: i64 = 2000;
/// A host's copies of one event normally reach its collectors, and the decider, within this time.
pub(super) const COPY_SKEW_MS: i64 = 1000;
/// The interval at which a candidate that waits for copies is evaluated again.
pub(super) const COPY_RETRY_MS: i64 = 300;

/// Returns the site that acknowledged all of `facts`, if there is one.
pub(super) fn find_single_site(facts: &[Fact]) -> Option<SiteId> {
    let site = facts.first()?.source.site;
    (facts.iter().all(|fact| fact.source.site == site)).then_some(SiteId(site))
}

/// Returns how long this node leaves `episode` to the deciders of a higher rank.
pub(super) fn compute_rank_wait_ms(
    context: &Context,
    ring: &RingOwner,
    tier: Tier,
    episode: &Episode,
) -> i64 {
    if tier == Tier::Ring {
        // A verdict is served only once it is synced, so an owner whose disk fails ranks last.
        let demotion = usize::from(context.durability.failure.is_some()) * (REPLICA_COUNT + 1);
        return (ring.get_ring_rank(&episode.key).unwrap_or(0) + demotion) as i64 * RANK_WAIT_MS;
    }
    let deciders = (context.membership.view).rank_deciders(episode.key.get_hash());
    let rank = (deciders.iter())
        .take_while(|node| **node != context.identity.node)
        .count() as i64;
    let spread_ms = LAST_RANK_WAIT_MS - 3 * RANK_WAIT_MS;
    rank.min(3) * RANK_WAIT_MS + (rank - 3).max(0) * spread_ms / deciders.len().max(1) as i64
}

/// Returns how much longer the ring leaves an episode to `site`, which has all of its witness.
pub(super) fn compute_single_site_wait_ms(
    context: &Context,
    site: SiteId,
    sources: &Sources,
) -> i64 {
    // A vessel first asks the shore for copies.
    let asks_shore = context.directory.is_vessel(site) && *sources != Sources::ByHost;
    SINGLE_SITE_WAIT_MS + i64::from(asks_shore) * SATELLITE_ROUND_TRIP_MS
}

/// How the best witness of an episode shows two sources.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Sources {
    /// No copy can refute this, except one under another host name.
    ByHost,
    /// By node, outside all gaps. Some event names no host.
    ByNode,
    /// By node, outside all gaps. All events may be of one host that logs to two nodes.
    OneHost { witness_ms: i64 },
    /// By node, and only if the missing entries of these gaps are no copies.
    InGaps(BTreeSet<GapCause>),
}

/// Why a candidate is not decided yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WaitReason {
    Gap(GapCause),
    /// Another copy of an event of one host may be in transit.
    CopyInTransit,
    /// The site that has all evidence decides in time, and its feed is still catching up.
    SiteFeed,
    /// The watch has yet to load facts that may confirm a sampled verdict, that a former rule used, or with aliases.
    WatchLoading,
    /// The rule has so many candidates that a part of the wait by rank precedes the search.
    Storm,
    /// The first decider is working through this queue.
    Held(QueueId),
    /// The episode precedes its rule's last change, and the packs that matched its events are requested.
    PackDates,
    /// A partial replica is fetching the entries of the witness.
    Entries,
    /// Some evidence could not be proven.
    ProofRetry,
    /// A node that seems connected has not answered the request for copies.
    UnansweredCopies,
}

#[derive(Debug, PartialEq)]
pub(super) enum Decision {
    Decide,
    WaitUntil(i64, WaitReason),
    /// No wait is known to end the gap, so the candidate is deferred.
    Abandon(GapCause),
}

/// When the waits of one candidate began.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct WaitTimers {
    gap_started_ms: Option<i64>,
    /// The time of the latest witness of one host, and when it was first found.
    one_host: Option<(i64, i64)>,
}

impl WaitTimers {
    pub fn start_gap_wait(&mut self, clock_ms: i64) -> i64 {
        *self.gap_started_ms.get_or_insert(clock_ms)
    }

    /// Whether the gaps that end with [`GapEnd::Timeout`] have been awaited for long enough.
    pub fn has_gap_timed_out(&self, clock_ms: i64) -> bool {
        (self.gap_started_ms).is_some_and(|started_ms| clock_ms >= started_ms + COPY_WAIT_MS)
    }
}

/// Returns what to do with a witness at `clock_ms`, and starts the timer of a new wait.
pub(super) fn decide_or_wait(
    sources: &Sources,
    timers: &mut WaitTimers,
    clock_ms: i64,
) -> Decision {
    match sources {
        Sources::ByHost | Sources::ByNode => Decision::Decide,
        &Sources::OneHost { witness_ms } => {
            // A later witness means that copies have refuted the former one.
            (timers.one_host).take_if(|(time_ms, _)| *time_ms < witness_ms);
            let (_, found_ms) = *timers.one_host.get_or_insert((witness_ms, clock_ms));
            match found_ms + COPY_SKEW_MS {
                end_ms if end_ms <= clock_ms => Decision::Decide,
                end_ms => Decision::WaitUntil(
                    end_ms.min(clock_ms + COPY_RETRY_MS),
                    WaitReason::CopyInTransit,
                ),
            }
        }
        Sources::InGaps(causes) => {
            let get_retry_ms = |cause: &GapCause| match cause.get_end() {
                GapEnd::Timeout => Some(
                    (clock_ms + COPY_RETRY_MS).min(timers.start_gap_wait(clock_ms) + COPY_WAIT_MS),
                ),
                GapEnd::Filled { retry_ms } => Some(clock_ms + retry_ms),
                GapEnd::Never => None,
            };
            let retries = causes.iter().map(get_retry_ms).zip(causes);
            let first_retry = retries.filter_map(|(due_ms, cause)| Some((due_ms?, *cause)));
            match (first_retry.min(), causes.first()) {
                (Some((due_ms, cause)), _) => Decision::WaitUntil(due_ms, WaitReason::Gap(cause)),
                (None, Some(cause)) => Decision::Abandon(*cause),
                (None, None) => Decision::Decide,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_one_host_restarts_only_for_a_later_witness() {
        let mut timers = WaitTimers::default();
        let mut is_decided = |witness_ms, clock_ms| {
            decide_or_wait(&Sources::OneHost { witness_ms }, &mut timers, clock_ms)
                == Decision::Decide
        };
        assert!(!is_decided(5, 0));
        assert!(!is_decided(6, 999));
        assert!(!is_decided(6, 1998));
        assert!(is_decided(4, 1999));
    }

    #[test]
    fn only_a_gap_with_a_timeout_starts_the_timer() {
        let mut timers = WaitTimers::default();
        let mut decide = |causes: &[GapCause], clock_ms| {
            let sources = Sources::InGaps(causes.iter().copied().collect());
            let decision = decide_or_wait(&sources, &mut timers, clock_ms);
            (decision, timers.has_gap_timed_out(COPY_WAIT_MS + 100))
        };
        let build_wait = |due_ms, cause| Decision::WaitUntil(due_ms, WaitReason::Gap(cause));
        let [backlog, upload, expiry] = [GapCause::Backlog, GapCause::Upload, GapCause::Expiry];
        assert_eq!(decide(&[expiry], 0), (Decision::Abandon(expiry), false));
        assert_eq!(
            decide(&[upload, expiry], 0),
            (build_wait(5000, upload), false)
        );
        assert_eq!(
            decide(&[backlog, upload], 100),
            (build_wait(400, backlog), true)
        );
        assert_eq!(
            decide(&[backlog], COPY_WAIT_MS),
            (build_wait(COPY_WAIT_MS + 100, backlog), true)
        );
    }
}
