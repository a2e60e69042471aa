//! When a console asks again for the copies of an alert: soon after it arrives,
//! and whenever a site regains something that it lacked at the decision. The checks of
//! a marked alert continue until its mark is cleared.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_identity::SiteId;

use crate::context::{Context, get_received_site_status, is_site_status_fresh};
use crate::log::{Coverage, Position, Stream};

const STORE_INTERVAL_MS: i64 = 15_000;
/// Beyond this, the oldest alerts are not checked again.
pub const MAX_ALERTS: usize = 8192;
/// The delays of the rounds that follow an alert or a return, each from the previous one. The later
/// ones cover a lost request, and the backlog inside a site, which no report shows.
const ROUND_DELAYS_MS: [i64; 4] = [8000, 15_000, 60_000, 600_000];
/// The delay between the checks of a marked alert, and after a failed check, is the alert's age divided by this.
const MARK_AGE_DIVISOR: i64 = 8;
/// Limits that delay until the alert's window has ended.
const MAX_OPEN_WINDOW_DELAY_MS: i64 = 30_000;
/// The round of a check that no further round follows.
const EXTRA_ROUND: usize = ROUND_DELAYS_MS.len();
/// The round of a check that repeats a failed one.
const RETRY_ROUND: usize = EXTRA_ROUND + 1;
/// Covers the time until a site reports a failure.
const DEGRADATION_MARGIN_MS: i64 = 120_000;

/// When an alert arrived, on the protocol's clock, and the position of its verdict. A wall clock may be
/// wrong, and an alert that was decided during a failure arrives after its start.
pub type AlertKey = (i64, Position);

/// The parts of a site's report that rise when a node or its evidence returns: whether the report is
/// fresh, whether it shows no backlog, and the live members.
type Presence = [usize; 3];

/// The checks of one site for all alerts since it lacked something.
struct Sweep {
    since_ms: i64,
    round: usize,
    due_ms: i64,
    /// The last alert of the running round, which goes from the newest to the oldest.
    cursor: Option<AlertKey>,
}

#[derive(Default)]
struct SiteState {
    presence: Presence,
    /// The time since which the site has lacked a node, its link or a part of its upload.
    degraded_ms: Option<i64>,
    sweep: Option<Sweep>,
}

#[derive(Default)]
pub struct RecheckSchedule {
    /// The name under which the alerts are stored.
    state_name: &'static str,
    alerts: BTreeSet<AlertKey>,
    /// The positions in `alerts`.
    positions: BTreeSet<Position>,
    /// The `positions` that are marked as single-source, each with the due time of its next check.
    marks: BTreeMap<Position, i64>,
    /// The verdicts that have been examined. A crash can lose the record of the last ones.
    examined: Coverage,
    /// The due time and the round of the checks in the whole fleet.
    fleet_checks: BTreeSet<(i64, AlertKey, usize)>,
    /// The alerts that have a check of [`RETRY_ROUND`] in `fleet_checks`.
    retried: BTreeSet<AlertKey>,
    sites: BTreeMap<SiteId, SiteState>,
    /// When the stored alerts were loaded, which schedules their checks in the whole fleet.
    loaded_ms: Option<i64>,
    is_changed: bool,
    next_store_ms: i64,
}

fn compute_delay_ms((arrived_ms, _): AlertKey, clock_ms: i64) -> i64 {
    ((clock_ms - arrived_ms) / MARK_AGE_DIVISOR).max(ROUND_DELAYS_MS[0])
}

impl RecheckSchedule {
    pub fn new(state_name: &'static str) -> Self {
        Self {
            state_name,
            ..Self::default()
        }
    }

    pub fn has_alert(&self, alert: &AlertKey) -> bool {
        self.alerts.contains(alert)
    }

    pub fn add_extra_check(&mut self, alert: AlertKey, due_ms: i64) {
        self.fleet_checks.insert((due_ms, alert, EXTRA_ROUND));
    }

    /// Repeats a failed check of `alert` in the whole fleet, unless a retry is pending. The delay grows with its age.
    pub fn schedule_retry(&mut self, alert: AlertKey, clock_ms: i64) {
        if self.alerts.contains(&alert) && self.retried.insert(alert) {
            self.fleet_checks.insert((
                clock_ms + compute_delay_ms(alert, clock_ms),
                alert,
                RETRY_ROUND,
            ));
        }
    }

    pub fn record_examined(&mut self, position: Position) {
        self.examined.insert_position(position);
        self.is_changed = true;
    }

    pub fn add_alert(&mut self, position: Position, clock_ms: i64) {
        if self.positions.insert(position) {
            let alert = (clock_ms, position);
            self.alerts.insert(alert);
            self.is_changed = true;
            (self.fleet_checks).insert((clock_ms + ROUND_DELAYS_MS[0], alert, 0));
        }
        if let Some(&oldest) = self
            .alerts
            .first()
            .filter(|_| self.alerts.len() > MAX_ALERTS)
        {
            self.remove_alert(&oldest);
        }
        if self.fleet_checks.len() > 2 * MAX_ALERTS {
            (self.fleet_checks).retain(|(_, alert, _)| self.alerts.contains(alert));
        }
    }

    pub fn remove_alert(&mut self, alert: &AlertKey) {
        self.positions.remove(&alert.1);
        self.marks.remove(&alert.1);
        self.retried.remove(alert);
        self.is_changed |= self.alerts.remove(alert);
    }

    pub fn is_marked(&self, alert: &AlertKey) -> bool {
        self.marks.contains_key(&alert.1)
    }

    /// Whether `alert` is marked, and is checked again soon.
    pub fn is_mark_check_near(&self, alert: &AlertKey, clock_ms: i64) -> bool {
        (self.marks.get(&alert.1))
            .is_some_and(|due_ms| (0..=ROUND_DELAYS_MS[0]).contains(&(due_ms - clock_ms)))
    }

    /// Records that `alert` is marked, and replaces its next check.
    pub fn schedule_mark_check(&mut self, alert: AlertKey, clock_ms: i64, is_window_open: bool) {
        if !self.alerts.contains(&alert) {
            return;
        }
        let mut delay_ms = compute_delay_ms(alert, clock_ms);
        if is_window_open {
            delay_ms = delay_ms.min(MAX_OPEN_WINDOW_DELAY_MS);
        }
        match self.marks.insert(alert.1, clock_ms + delay_ms) {
            Some(due_ms) => _ = self.fleet_checks.remove(&(due_ms, alert, EXTRA_ROUND)),
            None => self.is_changed = true,
        }
        (self.fleet_checks).insert((clock_ms + delay_ms, alert, EXTRA_ROUND));
    }

    /// Keeps `alert` scheduled, so that a later check repeats a report that a crash has lost.
    pub fn remove_mark(&mut self, alert: &AlertKey) {
        self.is_changed |= self.marks.remove(&alert.1).is_some();
    }

    /// Keeps the alerts across restarts, and starts a sweep of each site that has regained something.
    pub fn reconcile_schedule(&mut self, context: &mut Context) {
        let clock_ms = context.clock_ms;
        if self.loaded_ms.is_none() {
            self.loaded_ms = Some(clock_ms);
            let (positions, examined, marks): (BTreeSet<Position>, Coverage, _) =
                context.load_state(self.state_name);
            self.marks = marks;
            self.examined.extend(examined.iter());
            let held = context.logs.held.iter();
            let mut unexamined: Coverage = held
                .filter(|(log, _)| log.stream == Stream::Verdict)
                .collect();
            unexamined.subtract(&self.examined);
            self.examined.extend(unexamined.iter());
            let room = MAX_ALERTS.saturating_sub(positions.len());
            let unexamined = std::iter::from_fn(|| unexamined.pop_position()).take(room);
            for position in positions.into_iter().chain(unexamined) {
                self.add_alert(position, clock_ms);
            }
        }
        if self.is_changed && clock_ms >= self.next_store_ms {
            (self.is_changed, self.next_store_ms) = (false, clock_ms + STORE_INTERVAL_MS);
            self.examined = self.examined.select_common(&context.logs.held);
            context.store_state(
                self.state_name,
                &(&self.positions, &self.examined, &self.marks),
            );
        }
        for site in context.directory.list_sites() {
            let Some((status, time_ms)) = get_received_site_status(context, site) else {
                continue;
            };
            let is_connected = is_site_status_fresh(context, time_ms);
            let has_uploaded = status.backlog_entries == 0;
            let presence = [
                is_connected.into(),
                has_uploaded.into(),
                status.members_alive,
            ];
            // The first checks in the whole fleet cover the sites that report before those start.
            // The first report of any other site is a return.
            let is_covered = (self.loaded_ms).is_some_and(|ms| clock_ms < ms + ROUND_DELAYS_MS[0]);
            let state = self.sites.entry(site).or_insert(SiteState {
                presence: if is_covered { presence } else { [0; 3] },
                degraded_ms: Some(i64::MIN),
                sweep: None,
            });
            let former = std::mem::replace(&mut state.presence, presence);
            if let Some(degraded_ms) = state.degraded_ms
                && presence
                    .iter()
                    .zip(former)
                    .any(|(now, former)| *now > former)
            {
                let since_ms = degraded_ms.saturating_sub(DEGRADATION_MARGIN_MS);
                let due_ms = clock_ms + ROUND_DELAYS_MS[0];
                let former = state.sweep.take();
                state.sweep = Some(Sweep {
                    since_ms: (former.as_ref())
                        .map_or(since_ms, |sweep| sweep.since_ms.min(since_ms)),
                    round: 0,
                    due_ms: (former.as_ref()).map_or(due_ms, |sweep| sweep.due_ms.min(due_ms)),
                    cursor: former.and_then(|sweep| sweep.cursor),
                });
            }
            let is_whole =
                is_connected && has_uploaded && status.members_alive >= status.members_enrolled;
            state.degraded_ms = (!is_whole).then(|| state.degraded_ms.unwrap_or(clock_ms));
        }
    }

    /// Returns an alert that is due, with the site to ask, or `None` for the whole fleet.
    pub fn pop_due_check(&mut self, clock_ms: i64) -> Option<(AlertKey, Option<SiteId>)> {
        let sweep = (self.sites.iter_mut())
            .filter(|(_, state)| {
                (state.sweep.as_ref()).is_some_and(|sweep| sweep.due_ms <= clock_ms)
            })
            .min_by_key(|(_, state)| state.sweep.as_ref().map(|sweep| sweep.due_ms));
        let sweep_due_ms =
            (sweep.as_ref()).and_then(|(_, state)| Some(state.sweep.as_ref()?.due_ms));
        while let Some(&(due_ms, alert, round)) = self.fleet_checks.first()
            && due_ms <= sweep_due_ms.unwrap_or(clock_ms)
        {
            self.fleet_checks.pop_first();
            if round == RETRY_ROUND {
                self.retried.remove(&alert);
            }
            if self.alerts.contains(&alert) {
                if let Some(delay_ms) = ROUND_DELAYS_MS.get(round + 1) {
                    (self.fleet_checks).insert((clock_ms + delay_ms, alert, round + 1));
                }
                return Some((alert, None));
            }
        }
        let (&site, state) = sweep?;
        let mut sweep = state.sweep.take()?;
        let next = match sweep.cursor {
            Some(cursor) => self.alerts.range(..cursor).next_back(),
            None => self.alerts.last(),
        };
        sweep.cursor = next.copied().filter(|alert| alert.0 >= sweep.since_ms);
        sweep.round += usize::from(sweep.cursor.is_none());
        // The sites and the checks in the whole fleet take turns.
        let delay_ms = sweep
            .cursor
            .map_or(ROUND_DELAYS_MS.get(sweep.round), |_| Some(&0));
        sweep.due_ms = clock_ms + delay_ms?;
        Some((state.sweep.insert(sweep).cursor?, Some(site)))
    }
}
