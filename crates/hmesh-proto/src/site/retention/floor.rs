//! Chooses how far back a node keeps its peers' evidence.

use serde::{Deserialize, Serialize};

use super::CLOCK_MARGIN_MS;
use super::archive_sync::ArchiveSync;
use super::budget::{Budget, PRESSURE_PERCENT, get_share_bytes};
use super::extent::ExtentSelector;
use crate::context::{Context, get_longest_horizon_ms};
use crate::detect::replicas::Replicas;
use crate::log::Coverage;
use crate::routing::{list_other_archives, serves_history};
use crate::site::replication::Replicator;
use crate::timing::DAY_MS;
use crate::wire::Purpose;

const STATE_NAME: &str = "history";
const DELETED_STATE_NAME: &str = "deleted";
/// The floor stays this share of the longest timespan below it, and moves in steps of that size.
const SLACK_DIVISOR: i64 = 16;
/// Deleted data leaves the disk after two syncs, so the effect of a step is known by then.
const PRESSURE_STEP_INTERVAL_MS: i64 = 4000;
/// Deleting history never leaves this little of a budget in use, so the shortage had another cause.
const RECOVERY_PERCENT: u64 = 25;
/// Evidence has reached the archives at this age.
pub(super) const MIN_KEPT_MS: i64 = 5000;
/// Events that are dated ahead by less leave the floor in the past.
const MIN_FLOOR_LEAD_MS: i64 = 60_000;
/// Inputs accept events up to a day ahead of a clock that may differ from this node's.
const MAX_FLOOR_LEAD_MS: i64 = DAY_MS + CLOCK_MARGIN_MS;
/// A node keeps its history this long after it has lost a role, which often returns.
const ROLE_LINGER_MS: i64 = 120_000;
/// It fetches the history only after it has had the role this long. While a site starts, many nodes
/// have one briefly.
const ROLE_DELAY_MS: i64 = 15_000;
/// A node notices a cut within this time.
const CUT_DETECTION_MS: i64 = 30_000;

/// The exception to a floor in the future, which would keep a side without an archive from detecting.
#[derive(Clone, Copy, PartialEq)]
enum CutFloor {
    /// An archive is in reach, or the floor is in the past.
    Unused,
    /// The node keeps its side's evidence from this time on.
    Lowered(i64),
    /// That has filled the disk again.
    Exceeded,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct StoredFloor {
    floor_ms: i64,
    complete_ms: i64,
    pressure_ms: i64,
    /// The budget under which `pressure_ms` was necessary.
    budget_bytes: u64,
}

pub struct Floor {
    /// The floor that the budget has forced.
    pub(super) pressure_ms: i64,
    cut_floor: CutFloor,
    stored: Option<StoredFloor>,
    /// The evidence of other sites that the budget has deleted, as last stored.
    stored_deleted: Coverage,
    next_step_ms: i64,
    /// The size of the other files at the last step.
    step_external_bytes: u64,
    role_end_ms: i64,
    /// Since when this node has served history without a break.
    role_start_ms: Option<i64>,
    was_exhausted: bool,
    pub(super) archive_sync: ArchiveSync,
    extent: ExtentSelector,
}

/// Returns the confirmed time, or else the wall clock as far as peers' evidence supports it. That is
/// enough for a floor, below which the archives have everything.
fn get_trusted_time_ms(context: &Context, replicas: &Replicas) -> Option<i64> {
    let now_ms = (context.unix_ms).min(context.clock.estimate_unix_ms() + CLOCK_MARGIN_MS);
    (context.logs.history.confirmed_ms).or(match replicas.get_newest_peer_event_ms() {
        Some(time_ms) => Some(now_ms.min(time_ms + context.clock_ms)),
        None => (context.clock_ms >= CLOCK_MARGIN_MS).then_some(now_ms),
    })
}

fn has_evidence_before(context: &Context, time_ms: i64) -> bool {
    (context.logs.storage.get_status().oldest_evidence_ms)
        .is_some_and(|oldest_ms| oldest_ms < time_ms)
}

impl Floor {
    pub fn load(context: &mut Context) -> Self {
        let stored: Option<StoredFloor> = context.load_state(STATE_NAME);
        if let Some(stored) = stored {
            let history = &mut context.logs.history;
            (history.floor_ms, history.complete_ms) = (stored.floor_ms, stored.complete_ms);
        }
        let stored_deleted: Coverage = context.load_state(DELETED_STATE_NAME);
        context.logs.record_deleted(&stored_deleted);
        Floor {
            stored_deleted,
            pressure_ms: stored
                .filter(|stored| stored.budget_bytes >= context.config.get_disk_budget_bytes())
                .map_or(i64::MIN, |stored| stored.pressure_ms),
            cut_floor: CutFloor::Unused,
            stored,
            next_step_ms: 0,
            step_external_bytes: 0,
            role_end_ms: stored
                .filter(|stored| stored.floor_ms == i64::MIN)
                .map_or(0, |_| ROLE_LINGER_MS),
            role_start_ms: None,
            was_exhausted: false,
            archive_sync: ArchiveSync::load(context),
            extent: ExtentSelector::new(
                stored.is_some_and(|stored| stored.complete_ms == i64::MIN),
            ),
        }
    }

    /// Whether the budget leaves less than the retention period.
    pub(super) fn is_limited(&self, context: &Context) -> bool {
        self.pressure_ms > context.logs.get_retention_start_ms()
    }

    /// Whether the budget leaves less than the longest timespan.
    pub fn is_short(&self, context: &Context) -> bool {
        self.pressure_ms > context.unix_ms - get_longest_horizon_ms(context)
    }

    /// Gives up an eighth of the history if space is short. Returns whether to expire data now.
    pub(super) fn relieve_pressure(&mut self, context: &mut Context, budget: &Budget) -> bool {
        // No event can be dated that far ahead, so a wrong clock has set the floor. If only this node's
        // clock has become slow, its peers' show that.
        if (context.logs.history.peer_clock_ms).is_some_and(|peer_ms| {
            (self.pressure_ms).saturating_sub(peer_ms.max(context.unix_ms)) > MAX_FLOOR_LEAD_MS
        }) {
            self.pressure_ms = i64::MIN;
        }
        // A floor in the future leaves the disk nearly empty, and a lower one would fill it again.
        let is_ahead =
            (1..=MAX_FLOOR_LEAD_MS).contains(&self.pressure_ms.saturating_sub(context.unix_ms));
        if budget.used_bytes < get_share_bytes(context, RECOVERY_PERCENT)
            && (context.logs.history.external_bytes < self.step_external_bytes / 2
                || !is_ahead && context.clock_ms >= self.next_step_ms + ROLE_LINGER_MS)
        {
            self.pressure_ms = i64::MIN;
        }
        // A node of an archive's size may be a server that has not been dialled again yet.
        let is_lingering = match context.config.has_leaves {
            true => self.extent.is_lingering(context.clock_ms),
            false => context.clock_ms < self.role_end_ms,
        };
        let may_be_server = is_lingering && context.membership.has_archive_budget();
        if context.membership.is_required_archive() || may_be_server {
            return false;
        }
        if budget.used_bytes < get_share_bytes(context, PRESSURE_PERCENT)
            || context.clock_ms < self.next_step_ms
        {
            return false;
        }
        self.next_step_ms = context.clock_ms + PRESSURE_STEP_INTERVAL_MS;
        if self.cut_floor != CutFloor::Unused {
            self.cut_floor = CutFloor::Exceeded;
        }
        self.step_external_bytes = context.logs.history.external_bytes;
        let was_short = self.is_short(context);
        let newest_ms = context.unix_ms - MIN_KEPT_MS;
        let status = context.logs.storage.get_status();
        let oldest_ms = (status.oldest_evidence_ms).map_or(newest_ms, |time_ms| {
            time_ms.max(context.logs.history.floor_ms).min(newest_ms)
        });
        let step_ms = ((newest_ms - oldest_ms) / 8).max(PRESSURE_STEP_INTERVAL_MS * 2);
        let mut pressure_ms = newest_ms.min(oldest_ms + step_ms);
        // One event that is dated ahead keeps its whole segment, so the last step passes those too.
        if let Some(expiry_ms) = status.replica_expiry_ms
            && expiry_ms > context.unix_ms + MIN_FLOOR_LEAD_MS
            && self.pressure_ms >= newest_ms - step_ms
        {
            pressure_ms = expiry_ms
                .saturating_add(1)
                .min(context.unix_ms + MAX_FLOOR_LEAD_MS);
        }
        self.pressure_ms = self.pressure_ms.max(pressure_ms);
        if !was_short && self.is_short(context) {
            tracing::warn!(
                budget_mib = context.config.disk_budget_mib,
                "disk_budget_mib does not hold the longest timespan; this node ranks last for every role"
            );
        }
        true
    }

    /// Whether this node has a role that keeps history, has lately had one, or knows no other archive.
    fn must_keep_history(&self, context: &Context) -> bool {
        context.membership.is_archive()
            || context.clock_ms < self.role_end_ms
            || list_other_archives(context).is_empty()
    }

    fn choose_floor_ms(&mut self, context: &Context, replicas: &Replicas) -> i64 {
        let is_ready = context.membership.is_ready();
        if context.membership.is_required_archive() && is_ready {
            self.pressure_ms = i64::MIN;
        }
        if context.config.has_leaves {
            return self.pressure_ms;
        }
        // A former mirror may hold the only copy ashore until it has handed that off.
        let has_role = is_ready && serves_history(context);
        self.role_start_ms = has_role.then(|| self.role_start_ms.unwrap_or(context.clock_ms));
        let is_role_lasting = (self.role_start_ms)
            .is_some_and(|start_ms| context.clock_ms - start_ms >= ROLE_DELAY_MS);
        if has_role || replicas.holds_other_sites() {
            self.role_end_ms = context.clock_ms + ROLE_LINGER_MS;
        }
        let current_ms = context.logs.history.floor_ms;
        let step_ms = (get_longest_horizon_ms(context) / SLACK_DIVISOR).max(1);
        let needed_ms = context.unix_ms - get_longest_horizon_ms(context);
        let floor_ms = if context.membership.is_archive() || is_role_lasting {
            // A starting node's view is partial, and makes it take itself for an archive.
            if is_ready { i64::MIN } else { current_ms }
        } else if current_ms > needed_ms && current_ms > self.pressure_ms {
            needed_ms - step_ms
        } else if self.must_keep_history(context)
            || self.archive_sync.is_handoff_pending() && has_evidence_before(context, needed_ms)
        {
            current_ms
        } else {
            // With an empty disk, a wrong clock deletes nothing.
            let is_empty = context
                .logs
                .storage
                .get_status()
                .oldest_evidence_ms
                .is_none();
            let trusted_ms =
                get_trusted_time_ms(context, replicas).or(is_empty.then_some(context.unix_ms));
            match trusted_ms.map(|time_ms| time_ms - get_longest_horizon_ms(context)) {
                Some(time_ms) => current_ms.max(time_ms - time_ms.rem_euclid(step_ms) - step_ms),
                None => current_ms,
            }
        };
        floor_ms.max(self.pressure_ms)
    }

    /// Returns the highest floor with which this node's side can detect without an archive.
    fn update_cut_floor(&mut self, context: &mut Context) -> i64 {
        if self.pressure_ms <= context.unix_ms && self.cut_floor == CutFloor::Unused
            || !list_other_archives(context).is_empty()
        {
            self.cut_floor = CutFloor::Unused;
        } else if self.cut_floor == CutFloor::Unused && context.membership.is_ready() {
            // The origins send their events since the cut again. The floor is lower, since the
            // nodes that relay them may notice the cut later.
            let cut_ms = context.unix_ms - CUT_DETECTION_MS;
            context.logs.history.complete_ms = cut_ms;
            self.cut_floor = CutFloor::Lowered(cut_ms - CUT_DETECTION_MS);
        }
        match self.cut_floor {
            CutFloor::Lowered(floor_ms) => floor_ms,
            CutFloor::Unused | CutFloor::Exceeded => i64::MAX,
        }
    }

    /// Moves the floor, and obtains from the archives what this node lacks above it.
    pub fn reconcile_floor(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &mut Replicator,
        has_feeds: bool,
    ) {
        let floor_ms = self.choose_floor_ms(context, replicas);
        let floor_ms = floor_ms.min(self.update_cut_floor(context));
        let is_ready = context.membership.is_ready();
        // A starting node that catches up with a neighbour gets nothing below that one's floor.
        let neighbours = replicator.find_inbound(context.identity.site, Purpose::Tree);
        let neighbour_floor_ms = (neighbours
            .iter()
            .filter(|_| !is_ready && !context.config.has_leaves))
        .filter_map(|connection| Some(context.links.get(*connection)?.peer_floor_ms))
        .fold(i64::MIN, i64::max);
        let history = &mut context.logs.history;
        let has_regained_room = std::mem::replace(&mut self.was_exhausted, history.is_exhausted)
            && !history.is_exhausted;
        let is_lowered = std::mem::replace(&mut history.floor_ms, floor_ms) > floor_ms;
        history.complete_ms = history.complete_ms.max(floor_ms).max(neighbour_floor_ms);
        if history.is_exhausted {
            history.complete_ms = i64::MAX;
        }
        if is_lowered {
            context.logs.forget_deleted_positions();
            replicas.restore_expired_facts(context);
        }
        if is_lowered || has_regained_room {
            self.archive_sync.restart_backfill();
            self.extent.restart_copy();
            replicator.restart_subscriptions(context);
        }
        if context.config.has_leaves {
            self.extent
                .reconcile_extent(context, replicas, replicator, has_feeds);
        }
        for connection in neighbours {
            context.announce_filter(connection);
        }
        if is_ready && !context.config.has_leaves {
            self.exchange_with_archives(context, replicas, replicator);
        }
    }

    fn exchange_with_archives(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        replicator: &mut Replicator,
    ) {
        let history = &context.logs.history;
        if history.complete_ms > history.floor_ms
            && !history.is_exhausted
            && self.archive_sync.continue_backfill(context, replicator)
            && replicas.is_indexed(context.identity.site)
        {
            context.logs.history.complete_ms = context.logs.history.floor_ms;
        }
        let relayed_ms = context.unix_ms - get_longest_horizon_ms(context);
        if std::mem::replace(&mut context.logs.history.oldest_appended_ms, i64::MAX) < relayed_ms {
            self.archive_sync.schedule_check(context);
        }
        let must_keep_history = self.must_keep_history(context);
        if must_keep_history {
            self.archive_sync.set_handoff_pending(context, true);
        } else if self.archive_sync.is_handoff_pending() {
            self.archive_sync.schedule_check(context);
        }
        if (!context.membership.is_archive() || self.is_limited(context))
            && has_evidence_before(context, relayed_ms.max(self.pressure_ms))
            && self.archive_sync.continue_check(context, replicator)
        {
            (self.archive_sync).set_handoff_pending(context, must_keep_history);
        }
    }

    /// Stores what the budget has deleted of mirrored sites. Their subscriptions have no floor, so they
    /// would send it again after a restart.
    pub(super) fn store_deleted(&mut self, context: &mut Context) {
        let is_limited = self.is_limited(context);
        let deleted: Coverage = (context.logs.get_deleted().iter())
            .filter(|(log, _)| {
                is_limited && log.stream.is_evidence() && !context.is_own_site(log.site)
            })
            .collect();
        if deleted != self.stored_deleted {
            context.store_state(DELETED_STATE_NAME, &deleted);
            self.stored_deleted = deleted;
        }
    }

    /// Stores the floor. This must precede the deletions that it permits.
    pub(super) fn store_floor(&mut self, context: &mut Context) {
        let current = Some(StoredFloor {
            floor_ms: context.logs.history.floor_ms,
            complete_ms: context.logs.history.complete_ms,
            pressure_ms: self.pressure_ms,
            budget_bytes: context.config.get_disk_budget_bytes(),
        });
        if std::mem::replace(&mut self.stored, current) != current {
            context.store_state(STATE_NAME, &current);
        }
    }
}
