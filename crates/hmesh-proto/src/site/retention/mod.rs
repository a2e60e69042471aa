//! Expiry of logs and indexes, and the disk budget.
//!
//! A site's archives keep all its logs for the retention period, and the site refuses events when
//! they are full. Its other holders keep as much as their budgets allow, which is everything above a *floor*.
//! A leaf keeps its own logs. Only `synced_copies` permits a deletion before expiry.

mod budget;
mod delivery;
mod extent;
mod floor;
mod peer_clocks;
mod release;
mod site_retentions;
mod synced_copies;

use hmesh_api::{ConnectionId, Problem, SubmitError};
use hmesh_identity::{Identity, NodeId, Role, SiteId};

use self::budget::{Budget, RELEASE_PERCENT, get_share_bytes};
use self::delivery::Deliveries;
pub use self::delivery::handle_receipt_request;
use self::floor::{Floor, MIN_KEPT_MS};
use self::peer_clocks::PeerClocks;
use self::release::EvidenceRelease;
use self::site_retentions::PeerRetentions;
pub use self::site_retentions::handle_site_retentions;
use self::synced_copies::SyncedCopies;
use crate::context::{Context, REPLICA_SYNC_MS, get_longest_horizon_ms};
use crate::detect::replicas::Replicas;
use crate::fleet::directory::is_shore_node;
use crate::fleet::ring::RingOwner;
use crate::fleet::summaries::SummaryServer;
use crate::log::{Coverage, Extent};
use crate::placement::REPLICA_COUNT;
use crate::routing::{get_role_index, list_other_archives};
use crate::site::replication::{EXPIRED_STATE_NAME, Replicator, review_partial_expiries};
use crate::storage::Floors;
use crate::timing::{CLOCK_MARGIN_MS, DAY_MS};
use crate::wire::{ClockReport, SyncedReport};

const VESSEL_STATE_NAME: &str = "expired-vessel-evidence";
const HORIZON_STATE_NAME: &str = "longest-horizon";
/// Bounds the size of the state value [`VESSEL_STATE_NAME`].
const MAX_VESSEL_RANGES: usize = 4096;
/// A horizon that has left the pack retains evidence this long, since a rollback may restore it.
const HORIZON_LINGER_MS: i64 = 3 * DAY_MS;

pub struct Retention {
    clocks: PeerClocks,
    peer_retentions: PeerRetentions,
    deliveries: Deliveries,
    budget: Budget,
    floor: Floor,
    release: EvidenceRelease,
    synced_copies: SyncedCopies,
    /// Whether the budget has limited this node since its start. Otherwise only expiry has deleted verdicts.
    was_limited: bool,
    /// The retention period for which the subscriptions and the indexes are complete.
    retention_ms: i64,
    /// The latest confirmed time since they were last extended.
    confirmed_ms: i64,
    was_site_full: bool,
    corrupt_record_count: u64,
    /// When the positions of wholly deleted logs were last forgotten.
    pruned_ms: i64,
    /// The confirmed time since which the pack has had no rule with the retained horizon.
    horizon_removed_ms: Option<i64>,
}

/// Returns how long evidence is stored.
fn get_lifetime_ms(context: &Context) -> i64 {
    let retention_ms = context.logs.history.retention_ms;
    let horizon_ms = get_longest_horizon_ms(context).max(context.logs.history.horizon_ms);
    retention_ms + horizon_ms + CLOCK_MARGIN_MS.min(retention_ms)
}

/// Returns the time below which data has expired.
fn get_expiry_ms(context: &Context) -> i64 {
    context.logs.history.confirmed_ms.unwrap_or(0) - get_lifetime_ms(context)
}

/// Stores which evidence of vessels has expired here, since an interrupted refill may await it.
fn store_expired_vessel_evidence(context: &mut Context) {
    // What a disk budget has deleted has not expired.
    if !context.logs.has_history_from(i64::MIN) {
        return;
    }
    let mut deleted: Coverage = (context.logs.get_deleted().iter())
        .filter(|(log, _)| {
            log.stream.is_evidence()
                && context.directory.is_vessel(log.site)
                && !context.is_own_site(log.site)
        })
        .take(MAX_VESSEL_RANGES)
        .collect();
    let stored = &context.logs.history.expired_vessel_evidence;
    if stored.is_superset(&deleted) {
        return;
    }
    if stored.iter().count() < MAX_VESSEL_RANGES {
        deleted.extend(stored.iter());
    }
    context.store_state(VESSEL_STATE_NAME, &deleted);
    context.logs.history.expired_vessel_evidence = deleted;
}

impl Retention {
    pub fn new(context: &mut Context) -> Self {
        (context.logs.storage).set_floors(Floors::keep_all(context.identity.node));
        let clocks = PeerClocks::load(context);
        let expired_ms: Option<i64> = context.load_state(EXPIRED_STATE_NAME);
        context.logs.history.expired_ms = expired_ms.unwrap_or(i64::MIN);
        context.logs.history.expired_vessel_evidence = context.load_state(VESSEL_STATE_NAME);
        let (horizon_ms, horizon_removed_ms) = context.load_state(HORIZON_STATE_NAME);
        context.logs.history.horizon_ms = horizon_ms;
        // Otherwise the entries that await deletion would count as retained until the first expiry pass.
        let expiry_ms = get_expiry_ms(context);
        context.logs.extend_retention(expiry_ms);
        Retention {
            clocks,
            peer_retentions: PeerRetentions::default(),
            deliveries: Deliveries::default(),
            budget: Budget::default(),
            floor: Floor::load(context),
            release: EvidenceRelease::load(context),
            synced_copies: SyncedCopies::default(),
            was_limited: false,
            retention_ms: context.logs.history.retention_ms,
            confirmed_ms: context.logs.history.confirmed_ms.unwrap_or(0),
            was_site_full: false,
            corrupt_record_count: 0,
            pruned_ms: 0,
            horizon_removed_ms,
        }
    }

    pub fn is_copying_history(&self, context: &Context) -> bool {
        context.membership.is_archive()
            && context.logs.history.extent == Extent::WholeSite
            && !context.logs.history.is_exhausted
            && !context.logs.has_history_from(self.floor.pressure_ms)
    }

    /// Returns why this node refuses events, if it does.
    pub fn check_space(&self, context: &Context) -> Result<(), SubmitError> {
        self.budget.check_space(context)
    }

    /// Compares the disk with the budget if much has been submitted since the last comparison.
    pub fn review_submissions(&mut self, context: &mut Context) {
        self.budget.review_submissions(context);
    }

    pub fn send_clock_report(&self, context: &mut Context, connection: ConnectionId) {
        self.clocks.send_report(context, connection);
    }

    pub fn handle_clock_report(
        &mut self,
        context: &mut Context,
        (connection, peer): (ConnectionId, &Identity),
        report: ClockReport,
    ) {
        self.clocks.handle_report(context, connection, peer, report);
        if is_shore_node(peer) {
            (self.peer_retentions).record_period(connection, report.retention_ms);
        }
        self.review_clocks(context);
    }

    /// On a ring owner, tells the holders of other sites how long the fleet keeps evidence.
    pub fn send_site_retentions(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        ring: &RingOwner,
    ) {
        self.peer_retentions.send_periods(context, replicator, ring);
    }

    /// If the retention period has grown, or the confirmed time has stepped back by more than
    /// [`CLOCK_MARGIN_MS`], fetches and evaluates what the former period excluded.
    fn apply_longer_retention(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &mut Replicator,
    ) {
        let retention_ms = context.logs.history.retention_ms;
        let growth_ms = retention_ms - std::mem::replace(&mut self.retention_ms, retention_ms);
        let confirmed_ms = context.logs.history.confirmed_ms.unwrap_or(0);
        self.confirmed_ms = self.confirmed_ms.max(confirmed_ms);
        let step_ms = Some(self.confirmed_ms - confirmed_ms).filter(|ms| *ms > CLOCK_MARGIN_MS);
        if growth_ms <= 0 && step_ms.is_none() {
            return;
        }
        self.confirmed_ms = confirmed_ms;
        context.logs.extend_retention(get_expiry_ms(context));
        replicas.extend_indexes(context, growth_ms.max(0) + step_ms.unwrap_or(0));
        replicator.restart_subscriptions(context);
    }

    /// Advances the confirmed time, and reports a step of it or of the wall clock.
    fn review_clocks(&mut self, context: &mut Context) {
        self.clocks.update_time(context);
        self.clocks.store_changes(context);
        self.clocks.announce_changes(context);
    }

    /// Moves the floor, and obtains from the archives what this node lacks above it.
    pub fn reconcile_floor(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &mut Replicator,
        feed_server: &SummaryServer,
    ) {
        self.apply_longer_retention(context, replicas, replicator);
        review_partial_expiries(context);
        let has_feeds = (feed_server.iter_site_feeds(context.identity.site).next()).is_some();
        (self.floor.extent).check_history_size(context, replicator, &self.budget);
        self.floor
            .reconcile_floor(context, replicas, replicator, has_feeds);
        self.release.reconcile_role(context, replicas);
        if context.membership.is_ready() {
            self.was_limited |= self.floor.is_limited(context);
            if !context.membership.has_archive_budget() {
                replicator.archive_mirrored_verdicts(context, replicas);
            }
            if self.was_limited
                || !context.membership.has_archive_budget()
                || !context.logs.has_history_from(i64::MIN)
            {
                replicator.relay_verdicts(context);
            }
        }
    }

    /// Makes the next pass read the settlement logs again.
    pub fn reset_deliveries(&mut self) {
        self.deliveries = Deliveries::default();
    }

    /// Whether the lack of space makes this node rank last for every role.
    pub fn is_demoted(&self, context: &Context) -> bool {
        let is_limited = self.floor.is_limited(context);
        context.logs.history.is_exhausted
            || self.floor.is_short(context)
            || is_limited && context.membership.is_archive()
    }

    /// Whether storage has found damage since the last call. An expiry pass requests the lost chunks.
    pub fn has_new_damage(&mut self, context: &Context) -> bool {
        let count = context.logs.storage.get_status().corrupt_record_count;
        std::mem::replace(&mut self.corrupt_record_count, count) != count
    }

    /// Reviews the clocks, and compares the disk with the budget. Returns whether to expire data now.
    pub fn review_budget(&mut self, context: &mut Context) -> bool {
        self.review_clocks(context);
        if context.identity.role != Role::Node {
            return false;
        }
        self.budget.review_usage(context);
        context
            .membership
            .announce_limit(self.floor.is_limited(context));
        let is_site_full = context.membership.view.are_archives_full;
        match (
            std::mem::replace(&mut self.was_site_full, is_site_full),
            is_site_full,
        ) {
            (false, true) => tracing::error!("the archives of this site are full; refusing events"),
            (true, false) => tracing::info!("the archives of this site have room again"),
            _ => {}
        }
        let may_delete = self.poll_copies(context);
        self.floor
            .relieve_pressure(context, &self.budget, may_delete)
    }

    /// Asks the members whose copies this node may soon rely on. Returns whether a higher floor would take effect.
    fn poll_copies(&mut self, context: &mut Context) -> bool {
        let (membership, own_node) = (&context.membership, context.identity.node);
        let view = &membership.view;
        if view.lacks_archives() {
            // The successors of the stand-ins must know what to omit before a child subscribes to them.
            let mut members = Vec::new();
            if context.is_leaf() && view.own_index < 2 * REPLICA_COUNT {
                members.extend(view.order.iter().filter(|node| {
                    view.holders.contains(node) || membership.is_member_exhausted(**node)
                }));
            }
            self.synced_copies.poll_members(context, &members);
            let positions = self.synced_copies.select_stand_in_copies(context);
            self.floor.extent.omit_entries(context, positions);
            return false;
        }
        let needs_confirmations = (context.logs.held.iter_logs()).any(|log| {
            log.stream.is_verdict() || log.stream.is_evidence() && log.origin != own_node
        }) || !context.is_leaf();
        let is_deletion_due = context.logs.history.is_short_of_space
            || self.floor.is_limited(context)
            || self.release.find_surplus(context).is_some();
        let archives = match needs_confirmations && is_deletion_due {
            true => view.complete_archives.clone(),
            false => Vec::new(),
        };
        self.synced_copies.poll_members(context, &archives);
        !needs_confirmations || self.synced_copies.has_confirmations(context)
    }

    pub fn handle_synced_report(&mut self, node: NodeId, report: SyncedReport) {
        self.synced_copies.handle_report(node, report);
    }

    /// Returns how long the stored evidence will grow before any expires.
    fn get_growth_ms(context: &Context) -> i64 {
        let oldest_ms = context.logs.storage.get_status().oldest_evidence_ms;
        oldest_ms.unwrap_or(context.unix_ms) + get_lifetime_ms(context) - context.unix_ms
    }

    /// Returns the time until this archive is full, if that is soon.
    pub fn predict_full_ms(&self, context: &Context) -> Option<i64> {
        self.budget
            .predict_full_ms(context, Self::get_growth_ms(context))
    }

    /// Returns what a console must know of this node's disk.
    pub fn list_problems(&self, context: &Context) -> Vec<Problem> {
        let is_limited = self.floor.is_limited(context);
        let servers = context.membership.view.get_servers();
        let is_serving = get_role_index(context) < 2 || servers.contains(&context.identity.node);
        let kind = if is_limited && is_serving && !context.membership.is_archive() {
            Some("history_unavailable")
        } else {
            self.floor.is_short(context).then_some("disk_small")
        };
        let history_problem = kind.map(|kind| Problem {
            kind: kind.to_owned(),
            node: context.identity.name.clone(),
            value: (context.unix_ms - self.floor.pressure_ms) / 1000,
            ..Problem::default()
        });
        let space_problem = self
            .budget
            .find_problem(context, Self::get_growth_ms(context));
        space_problem.into_iter().chain(history_problem).collect()
    }

    /// Returns the sites whose evidence this node has handed to their current mirrors, if it needs the
    /// space. Until then a copy spares a transfer when the role returns.
    fn list_released_sites(&self, context: &Context, replicas: &Replicas) -> Vec<SiteId> {
        let mut sites = context.directory.list_sites();
        let needs_space = self.budget.used_bytes >= get_share_bytes(context, RELEASE_PERCENT);
        sites.retain(|site| needs_space && replicas.get_replica(site).is_none());
        sites
    }

    /// Follows the pack's longest horizon. A shorter one applies only when the time for a rollback has passed.
    fn update_horizon(&mut self, context: &mut Context) {
        let current_ms = get_longest_horizon_ms(context);
        let history = &mut context.logs.history;
        let removed_ms = self.horizon_removed_ms.or(history.confirmed_ms);
        let delay_ms = HORIZON_LINGER_MS.min(history.retention_ms);
        let is_final = (history.confirmed_ms.zip(removed_ms))
            .is_some_and(|(now_ms, removed_ms)| now_ms - removed_ms >= delay_ms);
        let state = match current_ms >= history.horizon_ms || is_final {
            true => (current_ms, None),
            false => (history.horizon_ms, removed_ms),
        };
        if state != (history.horizon_ms, self.horizon_removed_ms) {
            (history.horizon_ms, self.horizon_removed_ms) = state;
            context.store_state(HORIZON_STATE_NAME, &state);
        }
    }

    pub fn expire_data(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
    ) {
        self.clocks.update_time(context);
        self.clocks.store_changes(context);
        self.update_horizon(context);
        let expiry_ms = get_expiry_ms(context);
        self.update_deliveries(context, replicator);
        let undelivered_ms = self.find_oldest_undelivered_ms(context, replicas);
        let floor_ms = context.logs.history.floor_ms;
        let has_archives =
            !list_other_archives(context).is_empty() && !replicas.holds_other_sites();
        self.floor.store_floor(context);
        let mut released_sites = self.list_released_sites(context, replicas);
        let deletable = self.synced_copies.select_deletable(context);
        if context.identity.role == Role::Node
            && self.release.prepare_expiry(context, replicas, &deletable)
        {
            released_sites.push(context.identity.site);
        }
        context.logs.storage.set_floors(Floors {
            own_node: context.identity.node,
            replica_ms: floor_ms,
            released_sites: released_sites.clone(),
            deletable,
            decision_ms: (self.floor.pressure_ms)
                .min(context.unix_ms - MIN_KEPT_MS)
                .min(if has_archives {
                    i64::MAX
                } else {
                    undelivered_ms
                }),
        });
        let former_expired_ms = context.logs.history.expired_ms;
        let deleted_count = context.logs.expire_chunks(expiry_ms, undelivered_ms);
        let expired_ms = context.logs.history.expired_ms;
        if expired_ms > former_expired_ms {
            context.store_state(EXPIRED_STATE_NAME, &Some(expired_ms));
        }
        context.logs.forget_deleted_sites(&released_sites);
        if deleted_count > 0 {
            store_expired_vessel_evidence(context);
        }
        if context.clock_ms - self.pruned_ms >= get_lifetime_ms(context) {
            self.pruned_ms = context.clock_ms;
            context.logs.forget_deleted_logs();
            self.deliveries.retain_held(&mut context.logs);
        }
        self.floor.store_deleted(context);
        context.counters.deleted_entries += deleted_count;
        if deleted_count > 0
            && self.floor.pressure_ms > expiry_ms
            && self.floor.pressure_ms == floor_ms
        {
            tracing::info!(
                deleted_count,
                "left entries to the archives to stay within disk_budget_mib"
            );
        }
        replicas.expire_facts(expiry_ms, floor_ms);
        replicas.verdicts.retain_held(&context.logs.held);
        context.schedule_sync(REPLICA_SYNC_MS);
    }
}
