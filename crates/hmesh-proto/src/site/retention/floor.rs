//! Chooses how far back a node keeps its peers' evidence if its disk budget is too small for all of it.

use serde::{Deserialize, Serialize};

use super::CLOCK_MARGIN_MS;
use super::budget::{Budget, PRESSURE_PERCENT, get_share_bytes};
use super::extent::{ExtentSelector, ROLE_LINGER_MS};
use crate::context::{Context, get_longest_horizon_ms};
use crate::detect::replicas::Replicas;
use crate::log::Coverage;
use crate::routing::list_other_archives;
use crate::site::replication::Replicator;
use crate::timing::DAY_MS;
use crate::wire::Purpose;

const STATE_NAME: &str = "history";
const DELETED_STATE_NAME: &str = "deleted";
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
/// A node notices a cut within this time.
const CUT_DETECTION_MS: i64 = 30_000;

/// The exception to a floor in the future, which would keep a side without an archive from detecting.
#[derive(Clone, Copy, PartialEq)]
enum CutFloor {
    /// An archive is in reach, or the floor is in the past.
    Unused,
    /// The node keeps its side's evidence from this time on.
    Lowered(i64),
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
    was_exhausted: bool,
    pub(super) extent: ExtentSelector,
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
            was_exhausted: false,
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

    /// Gives up an eighth of the history if space is short and `may_delete`. Returns whether to expire data now.
    pub(super) fn relieve_pressure(
        &mut self,
        context: &mut Context,
        budget: &Budget,
        may_delete: bool,
    ) -> bool {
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
        let is_lingering = self.extent.is_lingering(context.clock_ms);
        let may_be_server = is_lingering && context.membership.has_archive_budget();
        if context.membership.is_required_archive() || may_be_server || !may_delete {
            return false;
        }
        if budget.used_bytes < get_share_bytes(context, PRESSURE_PERCENT)
            || context.clock_ms < self.next_step_ms
        {
            return false;
        }
        self.next_step_ms = context.clock_ms + PRESSURE_STEP_INTERVAL_MS;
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
            CutFloor::Unused => i64::MAX,
        }
    }

    /// Moves the floor, and obtains from other holders what this node lacks above it.
    pub fn reconcile_floor(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &mut Replicator,
        has_feeds: bool,
    ) {
        if context.membership.is_required_archive() && context.membership.is_ready() {
            self.pressure_ms = i64::MIN;
        }
        let floor_ms = self.pressure_ms.min(self.update_cut_floor(context));
        let history = &mut context.logs.history;
        let has_regained_room = std::mem::replace(&mut self.was_exhausted, history.is_exhausted)
            && !history.is_exhausted;
        let is_lowered = std::mem::replace(&mut history.floor_ms, floor_ms) > floor_ms;
        history.complete_ms = history.complete_ms.max(floor_ms);
        if history.is_exhausted {
            history.complete_ms = i64::MAX;
        }
        if is_lowered {
            context.logs.forget_deleted_positions();
            replicas.restore_expired_facts(context);
        }
        if is_lowered || has_regained_room {
            self.extent.restart_copy();
            replicator.restart_subscriptions(context);
        }
        self.extent
            .reconcile_extent(context, replicas, replicator, has_feeds);
        for connection in replicator.find_inbound(context.identity.site, Purpose::Tree) {
            context.announce_filter(connection);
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
