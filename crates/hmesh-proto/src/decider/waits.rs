//! How long a decider waits: for those of a higher rank, and for a backlog.

use hmesh_correlate::{Episode, Fact, Witness};
use hmesh_identity::SiteId;

use super::candidate::{Candidate, CandidateKey, Tier};
use crate::context::{
    Context, get_received_site_status, is_served_by_mirrors, is_site_status_fresh,
};
use crate::placement::REPLICA_COUNT;
use crate::replicas::Replicas;
use crate::replication::Replicator;
use crate::ring::RingOwner;
use crate::timing::{BACKLOG_PAUSE_MS, COPY_WAIT_MS, STATUS_INTERVAL_MS};

/// The wait of each of the next two deciders; several times a verdict's way through the site.
pub(super) const RANK_WAIT_MS: i64 = 300;
/// The wait of the last node of a site.
const LAST_RANK_WAIT_MS: i64 = 2000;
/// The ring's extra wait when one site has all the evidence and normally decides by itself.
const SINGLE_SITE_WAIT_MS: i64 = 600;
/// A host's copies of one event normally reach its collectors, and the decider, within this time.
const COPY_SKEW_MS: i64 = 1000;
/// The end of a backlog reaches the ring's index this much later than the logs.
pub(super) const FEED_DELAY_MS: i64 = 800;

/// Returns the site that acknowledged all of `facts`, if there is one.
fn find_sole_site(facts: &[Fact]) -> Option<SiteId> {
    let site = facts.first()?.source.site;
    (facts.iter().all(|fact| fact.source.site == site)).then_some(SiteId(site))
}

/// Returns the wait of the ring owner of `rank` after it has proven `facts`.
pub(super) fn compute_ring_wait_ms(context: &Context, rank: usize, facts: &[Fact]) -> i64 {
    // A verdict is served only once it is synced, so an owner whose disk fails ranks last.
    let rank = rank + usize::from(context.durability.failure.is_some()) * (REPLICA_COUNT + 1);
    // A vessel's decider asks the shore for copies first.
    let site_wait_ms = find_sole_site(facts).map_or(0, |site| {
        SINGLE_SITE_WAIT_MS
            + i64::from(context.directory.is_vessel(site)) * crate::timing::SATELLITE_ROUND_TRIP_MS
    });
    rank as i64 * RANK_WAIT_MS + site_wait_ms
}

pub(super) fn compute_site_wait_ms(context: &Context, episode: &Episode) -> i64 {
    let deciders = context
        .membership
        .view
        .rank_deciders(episode.key.get_hash());
    let rank = deciders
        .iter()
        .take_while(|node| **node != context.identity.node)
        .count() as i64;
    let spread_ms = LAST_RANK_WAIT_MS - 3 * RANK_WAIT_MS;
    rank.min(3) * RANK_WAIT_MS + (rank - 3).max(0) * spread_ms / deciders.len().max(1) as i64
}

/// Whether the site's index still lacks facts of `episode`, which could be copies of its witness.
fn is_being_derived(context: &Context, replicas: &Replicas, episode: &Episode) -> bool {
    let replica = replicas.get_replica(&context.identity.site);
    (replica.zip(context.rules.get_rule(episode.key.rule))).is_some_and(|(replica, rule)| {
        let oldest_ms = episode
            .get_time_range()
            .start
            .saturating_sub(rule.horizon_ms());
        !replica.derivation.is_derived(rule.id(), oldest_ms)
    })
}

/// Whether `witness` is of this site, whose nodes may have yet to publish withheld originals under its
/// new rule. No message reports the end of that pass, so it is awaited for [`COPY_WAIT_MS`].
fn must_await_thinning(context: &Context, replicas: &Replicas, witness: &Witness) -> bool {
    let rule = witness.facts[0].contribution.key.rule;
    let start = (replicas.get_replica(&context.identity.site))
        .and_then(|replica| replica.derivation.get_start(rule))
        .filter(|start| context.clock_ms < start.clock_ms + COPY_WAIT_MS);
    start.is_some_and(|start| {
        start.has_flood
            && find_sole_site(&witness.facts) == Some(context.identity.site)
            && (witness.facts.iter()).any(|fact| fact.contribution.time_ms < start.unix_ms)
            && has_one_host(context, witness)
    })
}

fn has_two_hosts(context: &Context, witness: &Witness) -> bool {
    let key = &witness.facts[0].contribution.key;
    (context.rules.get_rule(key.rule))
        .is_some_and(|rule| rule.has_two_hosts(key, witness.time_ms, &witness.facts))
}

/// Whether every event of `witness` names a host, and they may all be of one that logs to two nodes.
fn has_one_host(context: &Context, witness: &Witness) -> bool {
    (witness.facts.iter()).all(|fact| fact.contribution.provenance.get_host().is_some())
        && !has_two_hosts(context, witness)
}

/// Returns the site that acknowledged all of `witness`, if that is a vessel other than this node's.
fn find_sole_vessel(context: &Context, witness: &Witness) -> Option<SiteId> {
    find_sole_site(&witness.facts)
        .filter(|site| context.directory.is_vessel(*site) && !context.is_own_site(*site))
}

/// Whether the ring leaves `witness` to the site that acknowledged all of it. That site has the copies
/// that could refute it, which the ring may lack. A vessel that has reported the end of its upload is
/// the exception, since nothing refills it if it has lost its disks.
fn is_left_to_site(context: &Context, witness: &Witness) -> bool {
    let Some(vessel) = find_sole_vessel(context, witness) else {
        return find_sole_site(&witness.facts).is_some() && has_one_host(context, witness);
    };
    match get_received_site_status(context, vessel) {
        // A report omits the bytes in flight, which a failed link has lost.
        Some((site_status, time_ms)) if site_status.backlog_entries == 0 => {
            !is_site_status_fresh(context, time_ms) && !has_two_hosts(context, witness)
        }
        _ => !has_two_hosts(context, witness),
    }
}

/// Whether the index of `tier` may lack copies that refute `witness`, for longer than any timeout.
pub(super) fn may_lack_copies(
    context: &Context,
    _replicas: &Replicas,
    tier: Tier,
    witness: &Witness,
) -> bool {
    may_have_expired_copies(context, witness)
        || tier == Tier::Ring && is_left_to_site(context, witness)
}

/// Whether `witness` is of one site, whose mirror may have deleted the copies that refute it. That
/// site decides meanwhile.
pub(super) fn may_lack_mirrored_copies(
    context: &Context,
    ring: &RingOwner,
    witness: &Witness,
) -> bool {
    find_sole_site(&witness.facts).is_some_and(|site| {
        !context.is_own_site(site)
            && (context.directory.is_vessel(site) || is_served_by_mirrors(context, site))
            && ring.may_have_partial_feed(site)
    }) && !has_two_hosts(context, witness)
}

/// Whether a decider should look for a witness with more sites or hosts than `witness`.
pub(super) fn needs_wider_witness(
    context: &Context,
    replicas: &Replicas,
    ring: &RingOwner,
    tier: Tier,
    witness: &Witness,
) -> bool {
    may_lack_copies(context, replicas, tier, witness)
        || may_lack_mirrored_copies(context, ring, witness)
}

/// Whether [`may_lack_copies`] holds only until a vessel reports the end of its upload.
pub(super) fn must_await_upload(
    context: &Context,
    _replicas: &Replicas,
    witness: &Witness,
) -> bool {
    find_sole_vessel(context, witness).is_some() && !may_have_expired_copies(context, witness)
}

/// Whether `witness` names one host on one vessel, whose backlog was arriving within [`COPY_WAIT_MS`].
/// A report of no backlog omits the entries that are queued on the link or between its mirrors.
pub(super) fn follows_recent_upload(
    context: &Context,
    replicas: &Replicas,
    replicator: &Replicator,
    ring: &RingOwner,
    witness: &Witness,
    candidate: &mut Candidate,
) -> bool {
    let Some(vessel) =
        find_sole_vessel(context, witness).filter(|_| has_one_host(context, witness))
    else {
        return false;
    };
    if replicator.is_receiving_backlog(context, replicas, vessel, BACKLOG_PAUSE_MS)
        || get_received_site_status(context, vessel)
            .is_some_and(|(site_status, _)| site_status.backlog_entries > 0)
    {
        candidate.upload_seen_ms = Some(context.clock_ms);
    }
    ring.is_feed_catching_up(context, vessel, COPY_WAIT_MS)
        || (candidate.upload_seen_ms)
            .is_some_and(|seen_ms| context.clock_ms - seen_ms < COPY_WAIT_MS)
}

/// Whether another copy of an event of `witness` may be in transit, given that it names one host, or
/// that it names no two and has arrived from one vessel during a backlog.
pub(super) fn must_await_copy(
    context: &Context,
    witness: &Witness,
    candidate: &mut Candidate,
) -> bool {
    let vessel = find_sole_vessel(context, witness);
    let follows_upload = vessel.is_some() && candidate.backlog_seen_ms.is_some();
    if !(has_one_host(context, witness) || follows_upload && !has_two_hosts(context, witness)) {
        return false;
    }
    let found = &mut candidate.one_host_witness_ms;
    // A later witness means that copies have refuted the former one.
    found.take_if(|(time_ms, _)| *time_ms < witness.time_ms);
    let (_, found_ms) = *found.get_or_insert((witness.time_ms, context.clock_ms));
    let report = vessel.and_then(|vessel| get_received_site_status(context, vessel));
    context.clock_ms < found_ms + COPY_SKEW_MS
        || report.is_some_and(|(_, reported_ms)| reported_ms < found_ms + STATUS_INTERVAL_MS)
}

/// Whether the two sources of `witness` may only seem so, because this node has kept its own copy of
/// an old event and not a peer's.
pub(super) fn may_have_deleted_copies(context: &Context, witness: &Witness) -> bool {
    (witness.facts.iter()).any(|fact| !context.logs.has_history_from(fact.contribution.time_ms))
        && !has_two_hosts(context, witness)
}

/// The same, because a site expires whole chunks, and so may keep a copy for longer than its original.
/// Such an episode precedes that site's retention period.
fn may_have_expired_copies(context: &Context, witness: &Witness) -> bool {
    let history = &context.logs.history;
    let is_expired = |fact: &Fact| {
        let site_retention_ms = history.site_retentions_ms.get(&SiteId(fact.source.site));
        let retention_ms = match context.is_own_site(SiteId(fact.source.site)) {
            true => context.config.get_retention_ms(),
            false => history
                .retention_ms
                .min(*site_retention_ms.unwrap_or(&i64::MAX)),
        };
        let horizon_ms = (context.rules.get_rule(fact.contribution.key.rule))
            .map_or(0, |rule| rule.horizon_ms());
        fact.contribution.time_ms < history.confirmed_ms.unwrap_or(0) - retention_ms - horizon_ms
    };
    witness.facts.iter().any(is_expired) && !has_two_hosts(context, witness)
        || may_lack_expired_originals(context, witness)
}

/// The same, because of an expiry under a shorter period or a wrong clock.
pub(super) fn may_lack_expired_originals(context: &Context, witness: &Witness) -> bool {
    witness.facts.iter().any(|fact| {
        (context
            .logs
            .history
            .find_partial_expiry_ms(fact.source.into()))
        .is_some_and(|before_ms| fact.contribution.time_ms < before_ms)
    }) && !has_two_hosts(context, witness)
}

/// The same, because a refill has brought a copy and not yet its original.
pub(super) fn may_lack_refilled_copies(
    context: &Context,
    replicator: &Replicator,
    witness: &Witness,
) -> bool {
    (witness.facts.iter()).any(|fact| replicator.is_in_incomplete_refill(fact.source.into()))
        && !has_two_hosts(context, witness)
}

/// Whether this site has acknowledged the first and the last event of `witness`.
fn has_own_copies(context: &Context, replicas: &mut Replicas, witness: &Witness) -> bool {
    const MAX_READ_FACTS: usize = 256;
    let Some(engine) = replicas.get_engine(&context.identity.site) else {
        return false;
    };
    [0, witness.facts.len() - 1].into_iter().all(|index| {
        let event = &witness.facts[index].contribution;
        let facts = engine.load_facts(&event.key, event.time_ms..event.time_ms + 1, MAX_READ_FACTS);
        facts.len() >= MAX_READ_FACTS
            || (facts.iter()).any(|fact| fact.contribution.fingerprint == event.fingerprint)
    })
}

/// Whether a backlog, a derivation or a thinning pass may yet show that one node acknowledged all
/// events of `witness`.
pub(super) fn must_await_backlog(
    context: &Context,
    replicas: &mut Replicas,
    replicator: &Replicator,
    ring: &RingOwner,
    (tier, episode): &CandidateKey,
    witness: &Witness,
    candidate: &mut Candidate,
) -> bool {
    let other_site = find_sole_site(&witness.facts).filter(|site| !context.is_own_site(*site));
    let has_two_hosts = has_two_hosts(context, witness);
    if !has_two_hosts && *tier == Tier::Site && is_being_derived(context, replicas, episode)
        || must_await_thinning(context, replicas, witness)
    {
        return true;
    }
    let awaits_own_copies = *tier == Tier::Ring
        && !has_two_hosts
        && ring.is_feed_loading(context.identity.site)
        && has_own_copies(context, replicas, witness);
    let has_backlog = awaits_own_copies
        || replicator.lacks_announced_evidence()
        || other_site.is_some_and(|site| {
            replicator.is_receiving_backlog(context, replicas, site, BACKLOG_PAUSE_MS)
        });
    if has_backlog {
        candidate.backlog_seen_ms = Some(context.clock_ms);
    }
    let deadline_ms = &mut candidate.backlog_deadline_ms;
    let is_recent = |seen_ms| context.clock_ms - seen_ms < FEED_DELAY_MS + context.links.slack_ms;
    let is_waiting = !has_two_hosts
        && candidate.backlog_seen_ms.is_some_and(is_recent)
        && context.clock_ms < *deadline_ms.get_or_insert(context.clock_ms + COPY_WAIT_MS);
    // A site decides its own episodes in time, so its feed is awaited while it advances.
    is_waiting
        || other_site.is_some_and(|site| ring.is_feed_catching_up(context, site, BACKLOG_PAUSE_MS))
}
