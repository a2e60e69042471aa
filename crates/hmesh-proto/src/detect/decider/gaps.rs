//! The evidence whose other copies this node is known to lack.
//!
//! The test for two sources by node is not monotone: a missing original makes its copy look like a
//! second source. All copies of an event have one event time, so missing entries can only affect the
//! events in their time range. Those events still count for the condition and for the test by host. The
//! test by node ignores them, and what passes it then passes it whatever the missing entries are.

use std::collections::BTreeSet;
use std::ops::Range;

use hmesh_correlate::{Episode, EventId, Fact, Rule};
use hmesh_identity::SiteId;

use super::candidate::Tier;
use crate::context::{
    Context, get_received_site_status, get_uplink_site_status, is_served_by_mirrors,
    is_site_status_fresh,
};
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;
use crate::log::Coverage;
use crate::site::replication::Replicator;
use crate::timing::BACKLOG_PAUSE_MS;

const ALL_TIMES_MS: Range<i64> = i64::MIN..i64::MAX;
/// A site's report omits what is queued on its link and between its mirrors. So it shows the end of an
/// upload only if it is this much newer than the last entry of the backlog.
const UPLOAD_DRAIN_MS: i64 = 20_000;
/// The backlog of an outage begins to reach the ring within this time after the first report.
const RECONNECTION_MS: i64 = 8000;

/// Why entries are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapCause {
    /// A backlog or a refill is announced or arriving.
    Backlog,
    /// The ring's index is being loaded by a watch, or the site's from the logs.
    Loading,
    /// All evidence names one host and is of one site, whose own index gets the copies first.
    FeedLag,
    /// The facts of a new rule are being derived.
    Derivation,
    /// This node is fetching evidence that it had left to the archives.
    Restore,
    /// The site that has all evidence has not finished its upload, or its mirror has deleted a part.
    Upload,
    /// This vessel was cut off during a refill. While it is connected, the request for copies finds them.
    Refill,
    /// As [`Self::FeedLag`], for a connected shore site, whose server has not sent the whole history.
    SiteDecides,
    /// This node has left the evidence to the archives, which decide.
    Floor,
    /// The entries have expired.
    Expiry,
    /// A request for copies has refuted the earliest witness with copies that this index cannot hold.
    UnindexedCopies,
}

/// When a gap stops delaying a decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GapEnd {
    /// When it is filled, or after [`crate::timing::COPY_WAIT_MS`]. No other node may decide, and a peer
    /// can feign such a gap.
    Timeout,
    /// When it is filled, which is tested at this interval. The end depends only on this node, or
    /// other nodes decide meanwhile.
    Filled {
        retry_ms: i64,
    },
    Never,
}

impl GapCause {
    pub fn get_end(self) -> GapEnd {
        match self {
            Self::Backlog | Self::Loading | Self::FeedLag => GapEnd::Timeout,
            Self::Derivation => GapEnd::Filled { retry_ms: 300 },
            Self::Restore | Self::Refill => GapEnd::Filled { retry_ms: 2000 },
            Self::Upload => GapEnd::Filled { retry_ms: 5000 },
            Self::SiteDecides | Self::Floor | Self::Expiry | Self::UnindexedCopies => GapEnd::Never,
        }
    }
}

/// Selects the facts whose other copies may be missing.
struct Gap {
    cause: GapCause,
    times_ms: Range<i64>,
    /// `None` selects the facts of all sites.
    site: Option<SiteId>,
    /// Limits the gap to these entries.
    positions: Option<Coverage>,
}

impl Gap {
    fn contains(&self, fact: &Fact) -> bool {
        self.times_ms.contains(&fact.contribution.time_ms)
            && self.site.is_none_or(|site| site.0 == fact.source.site)
            && (self.positions.as_ref()).is_none_or(|held| held.contains(fact.source.into()))
    }
}

/// What the gaps of one evaluation depend on.
pub struct GapQuery<'a> {
    pub tier: Tier,
    pub rule: &'a Rule,
    pub episode: &'a Episode,
    /// The event times that the episode can use.
    pub times_ms: Range<i64>,
    /// The sites that are known to have evidence in `times_ms`.
    pub sites: BTreeSet<SiteId>,
    /// Whether every event of the earliest witness names a host.
    pub names_one_host: bool,
    /// Whether the key has so many facts that a flood log may have some.
    pub may_be_flooded: bool,
}

/// The gaps of one index that can affect one episode, and the events that have presumed copies.
#[derive(Default)]
pub struct Gaps(Vec<Gap>, BTreeSet<EventId>);

impl Gaps {
    pub fn collect(
        context: &Context,
        replicas: &Replicas,
        replicator: &Replicator,
        ring: &RingOwner,
        query: &GapQuery<'_>,
    ) -> Self {
        let mut gaps = Self::default();
        if let Some(newest_ms) = replicator.get_announced_newest_ms() {
            let times_ms = i64::MIN..newest_ms.saturating_add(1);
            gaps.add_gap(GapCause::Backlog, times_ms, None);
        }
        for &site in &query.sites {
            gaps.add_expiry_gaps(context, query, site);
        }
        match query.tier {
            Tier::Site => gaps.add_site_gaps(context, replicas, replicator, query),
            Tier::Ring => gaps.add_ring_gaps(context, replicas, replicator, ring, query),
        }
        gaps
    }

    /// Returns gaps that leave only the test by host.
    pub fn cover_all(cause: GapCause) -> Self {
        let mut gaps = Self::default();
        gaps.add_gap(cause, ALL_TIMES_MS, None);
        gaps
    }

    pub fn contains(&self, fact: &Fact) -> bool {
        self.has_presumed_copy(fact) || self.0.iter().any(|gap| gap.contains(fact))
    }

    /// Adds the `events` of which a node may have had a copy that no longer exists.
    pub fn add_presumed_copies(&mut self, events: &BTreeSet<EventId>) {
        self.1.extend(events);
    }

    fn has_presumed_copy(&self, fact: &Fact) -> bool {
        self.1.contains(&fact.contribution.get_event_id())
    }

    /// Returns the causes of the gaps that contain one of `facts`.
    pub fn find_causes(&self, facts: &[Fact]) -> BTreeSet<GapCause> {
        let is_presumed = facts.iter().any(|fact| self.has_presumed_copy(fact));
        (self.0.iter())
            .filter(|gap| facts.iter().any(|fact| gap.contains(fact)))
            .map(|gap| gap.cause)
            .chain(is_presumed.then_some(GapCause::UnindexedCopies))
            .collect()
    }

    /// Removes the gaps that end with [`GapEnd::Timeout`].
    pub fn apply_timeout(&mut self) {
        self.0.retain(|gap| gap.cause.get_end() != GapEnd::Timeout);
    }

    fn add_gap(&mut self, cause: GapCause, times_ms: Range<i64>, site: Option<SiteId>) {
        self.0.push(Gap {
            cause,
            times_ms,
            site,
            positions: None,
        });
    }

    /// A site expires whole chunks, so it may keep a copy for longer than its original.
    fn add_expiry_gaps(&mut self, context: &Context, query: &GapQuery<'_>, site: SiteId) {
        let history = &context.logs.history;
        let retention_ms = match context.is_own_site(site) {
            true => context.config.get_retention_ms(),
            false => (history.site_retentions_ms.get(&site))
                .map_or(history.retention_ms, |ms| history.retention_ms.min(*ms)),
        };
        let end_ms = get_expiry_clock_ms(context) - retention_ms - query.rule.horizon_ms();
        self.add_gap(GapCause::Expiry, i64::MIN..end_ms, Some(site));
        if let Some(expiry) = history.partial_expiries.get(&site)
            && expiry.before_ms > query.times_ms.start
        {
            self.0.push(Gap {
                cause: GapCause::Expiry,
                times_ms: i64::MIN..expiry.before_ms,
                site: Some(site),
                positions: Some(expiry.positions.clone()),
            });
        }
    }

    fn add_site_gaps(
        &mut self,
        context: &Context,
        replicas: &Replicas,
        replicator: &Replicator,
        query: &GapQuery<'_>,
    ) {
        let site = context.identity.site;
        if !replicas.is_indexed_from(site, query.times_ms.start) {
            self.add_gap(GapCause::Loading, ALL_TIMES_MS, None);
        }
        if (replicas.get_replica(&site)).is_some_and(|replica| {
            !(replica.derivation).is_derived(query.episode.key.rule, query.times_ms.start)
        }) {
            self.add_gap(GapCause::Derivation, ALL_TIMES_MS, None);
        }
        if get_uplink_site_status(context).is_none_or(|(_, ms)| !is_site_status_fresh(context, ms))
            && let Some(positions) =
                replicator.find_incomplete_refill(context, query.may_be_flooded)
        {
            self.0.push(Gap {
                cause: GapCause::Refill,
                times_ms: ALL_TIMES_MS,
                site: None,
                positions: Some(positions.clone()),
            });
        }
        // A partial replica asks every member for copies, which finds those of any time.
        if !context.logs.has_history_from(query.times_ms.start)
            && !replicas.partial.covers_episode(query.rule, query.episode)
        {
            let history = &context.logs.history;
            let end_ms = match history.is_exhausted {
                true => i64::MAX,
                false => history.complete_ms,
            };
            self.add_gap(GapCause::Floor, i64::MIN..history.floor_ms, None);
            self.add_gap(GapCause::Restore, history.floor_ms..end_ms, None);
        }
    }

    fn add_ring_gaps(
        &mut self,
        context: &Context,
        replicas: &Replicas,
        replicator: &Replicator,
        ring: &RingOwner,
        query: &GapQuery<'_>,
    ) {
        let summaries = ring.get_owner().map(|owner| &owner.summaries);
        if let Some(end_ms) =
            summaries.and_then(|summaries| summaries.find_loading_end_ms(query.episode))
        {
            self.add_gap(GapCause::Loading, i64::MIN..end_ms, None);
        }
        let is_single_site = query.sites.len() == 1;
        for &site in &query.sites {
            // The request for copies reaches a vessel ahead of its backlog, and the tree announces the
            // backlogs of this node's site.
            if (is_single_site || !context.directory.is_vessel(site))
                && (ring.is_feed_relaying_backlog(context, site, BACKLOG_PAUSE_MS)
                    || !context.is_own_site(site)
                        && replicator.is_receiving_backlog(
                            context,
                            replicas,
                            site,
                            BACKLOG_PAUSE_MS,
                        ))
            {
                self.add_gap(GapCause::Backlog, ALL_TIMES_MS, Some(site));
            }
            if is_single_site && query.names_one_host {
                self.add_gap(GapCause::FeedLag, ALL_TIMES_MS, Some(site));
                let is_connected = context.is_own_site(site)
                    || get_received_site_status(context, site)
                        .is_some_and(|(_, time_ms)| is_site_status_fresh(context, time_ms));
                if is_connected
                    && !context.directory.is_vessel(site)
                    && !ring.check_summaries(|summaries| summaries.has_loaded(site, query.episode))
                {
                    self.add_gap(GapCause::SiteDecides, ALL_TIMES_MS, Some(site));
                }
            }
            // The site decides the episodes of its own evidence, so the ring can wait for any time.
            if is_single_site
                && !context.is_own_site(site)
                && is_uploading(context, ring, site, query.episode)
            {
                self.add_gap(GapCause::Upload, ALL_TIMES_MS, Some(site));
            }
        }
    }
}

/// Returns the time by which sites expire evidence, also if this node's clock is slow. It is too early until this
/// node has had a contact since its start.
pub fn get_expiry_clock_ms(context: &Context) -> i64 {
    let history = &context.logs.history;
    (history.confirmed_ms.max(history.consensus_clock_ms)).map_or(0, |time_ms| time_ms.max(0))
}

/// Whether the ring has yet to see the end of an upload of `site`. That stays so while it is cut off.
fn is_uploading(context: &Context, ring: &RingOwner, site: SiteId, episode: &Episode) -> bool {
    let is_mirrored = context.directory.is_vessel(site) || is_served_by_mirrors(context, site);
    let Some((site_status, reported_ms)) = get_received_site_status(context, site) else {
        return is_mirrored;
    };
    // A lag is reported as one entry, and the request for copies covers it.
    site_status.backlog_entries > 1
        || context.directory.sites[&site].reconnected_ms > Some(reported_ms - RECONNECTION_MS)
        || ring.is_feed_relaying_backlog(
            context,
            site,
            context.clock_ms - reported_ms + UPLOAD_DRAIN_MS,
        )
        || is_mirrored && !ring.check_summaries(|summaries| summaries.has_loaded(site, episode))
}
