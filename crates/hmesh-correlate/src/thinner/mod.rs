//! Withholds the contributions of a flood that cannot change which episodes exist.
//!
//! Each window of a key is thinned on its own. A set of contributions is *sufficient* if it meets
//! the condition alone for as long as its oldest member is evidence. The origin publishes the first
//! sufficient set, which satisfies the condition until the window ends, and the newest one, which
//! satisfies it for as long as any contribution of the window is evidence. All between are redundant,
//! whatever other nodes hold. For `value_count` and `temporal`, the same goes for the first and the
//! newest contribution of each value. [`tail`] adds what the two-source test needs if other nodes
//! hold copies. journal/thinning.md has the full argument.
//!
//! The newest set is released after half a timespan, at the next window and when the flood pauses,
//! which finds every episode. A [`Demand`] releases it earlier, so that the alert is also timely.

mod demand;
mod newest_set;
mod tail;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_rules::CorrelationKind as Kind;
use smallvec::SmallVec;

use self::demand::DemandTable;
pub use self::demand::{DEMAND_LEASE_MS, Demand};
use self::newest_set::NewestSet;
use self::tail::Tail;
use crate::plan::Plan;
use crate::{Contribution, Episode, Key, Rate, RuleSet, TokenBucket};

/// A window is flooded once it has more distinct events than this.
pub(crate) const FLOOD_EVENT_COUNT: usize = 64;
/// Most windows have at most this many events, and need no sufficient set.
const UNTRACKED_EVENT_COUNT: usize = 4;
/// A sufficient set of more contributions is not worth its memory.
const MAX_SET_SIZE: usize = 4096;
/// The limit of all sets together: about 10 MB.
const MAX_TOTAL_SET_SIZE: usize = 1 << 15;
/// The limit of windows that have withheld something: about 16 MB.
const MAX_TAIL_COUNT: usize = 2048;
const MAX_WINDOW_COUNT: usize = 1 << 15;
/// A flood has paused after three of its longest recent gaps, within these limits. The upper one
/// must be below [`IDLE_TIMEOUT_MS`].
const PAUSE_LIMITS_MS: (i64, i64) = (700, 20_000);
/// The shortest interval between a window's checks for a demand, and between its demanded releases.
const DEMAND_INTERVAL_MS: i64 = 1000;
/// The burst size of a release budget, in sets of at least [`FLOOD_EVENT_COUNT`] contributions.
const BURST_SET_COUNT: usize = 4;
/// A budget refills by two contributions a second, which is less than the reference load.
const REFILL_INTERVAL_MS: i64 = 500;
/// A window is forgotten after one to two times this long without a contribution.
const IDLE_TIMEOUT_MS: i64 = 30_000;

/// An event's time and fingerprint.
type EventId = (i64, u32);

fn get_event_id(contribution: &Contribution) -> EventId {
    (contribution.time_ms, contribution.fingerprint)
}

/// What to do with an acknowledged contribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Publish it.
    Publish,
    /// Publish it at low priority, because its key is flooded. A window has such a contribution
    /// before it withholds any.
    PublishFlood,
    /// Keep it on the local disk. It comes back from a release call if it must be published.
    Withhold,
}

/// Decides which of an origin's contributions are published.
pub struct Thinner {
    rules: Arc<RuleSet>,
    windows: BTreeMap<Episode, Window>,
    /// The windows that hold withheld contributions, each with the time of its next demand check.
    withholding: BTreeMap<Episode, i64>,
    demands: DemandTable,
    total_set_size: usize,
    tail_count: usize,
    next_cleanup_ms: i64,
}

#[derive(Default)]
struct Window {
    /// The oldest [`FLOOD_EVENT_COUNT`] distinct events, sorted. They are never withheld.
    oldest_events: SmallVec<[EventId; 1]>,
    is_flooded: bool,
    follows_flood: bool,
    newest: Option<Box<NewestSet>>,
    tail: Option<Box<Tail>>,
    last_offer_ms: i64,
    /// The longest recent time between offers.
    gap_ms: i64,
    /// A withheld contribution from this event time on makes a release due.
    refresh_time_ms: i64,
    is_release_due: bool,
    demand_state: Option<Box<DemandState>>,
}

/// The pacing of the demanded releases of a window that has withheld something.
#[derive(Default)]
struct DemandState {
    next_release_ms: i64,
    set_budget: TokenBucket,
    /// Separate, so that a flood with copies cannot use up `set_budget`.
    tail_budget: TokenBucket,
}

impl Window {
    /// Records `event`, and returns whether it is one of the window's oldest.
    fn record_event(&mut self, event: EventId) -> bool {
        let Err(index) = self.oldest_events.binary_search(&event) else {
            return true;
        };
        if let Some(&(last_ms, _)) = self.oldest_events.get(FLOOD_EVENT_COUNT - 1) {
            self.is_flooded = true;
            if last_ms <= event.0 {
                return false;
            }
            self.oldest_events.pop();
        }
        self.oldest_events.insert(index, event);
        true
    }

    fn get_set_size(&self) -> usize {
        self.newest.as_ref().map_or(0, |set| set.len())
    }

    /// Returns the unpublished part of the newest set, and with `includes_tail` that of the tail.
    fn release_contributions(&mut self, key: &Key, includes_tail: bool) -> BTreeSet<Contribution> {
        let mut contributions = BTreeSet::new();
        if let Some(newest) = &mut self.newest {
            contributions.extend(newest.release_contributions());
        }
        if let Some(tail) = self.tail.as_mut().filter(|_| includes_tail) {
            contributions.extend(tail.release_contributions(key));
        }
        contributions
    }

    /// Returns what `demand` needs, if the interval and the budget allow a release.
    fn release_demanded(
        &mut self,
        key: &Key,
        demand: &Demand,
        now_ms: i64,
    ) -> Option<BTreeSet<Contribution>> {
        let state = (self.demand_state.as_ref()).filter(|state| state.next_release_ms <= now_ms)?;
        let rate = Rate {
            interval_ms: REFILL_INTERVAL_MS,
            burst: (BURST_SET_COUNT * self.get_set_size().max(FLOOD_EVENT_COUNT)) as i64,
        };
        let is_set_due =
            state.set_budget.has_tokens(rate, now_ms) && self.newest.as_ref()?.is_demanded(demand);
        // Copies may show only once the set is published. Adding the tail saves a second request.
        let may_release_tail = demand.has_copies && state.tail_budget.has_tokens(rate, now_ms)
            || is_set_due && state.tail_budget.is_full(now_ms);
        let is_tail_due = may_release_tail
            && self
                .tail
                .as_ref()?
                .has_unpublished_from(demand.first_start_ms);
        if !is_tail_due && !is_set_due {
            return None;
        }
        let released = self.release_contributions(key, is_tail_due);
        let state = self.demand_state.as_mut()?;
        state.next_release_ms = now_ms + DEMAND_INTERVAL_MS;
        let budget = if is_tail_due {
            &mut state.tail_budget
        } else {
            &mut state.set_budget
        };
        budget.overdraw_tokens(rate, released.len(), now_ms);
        Some(released)
    }
}

impl Thinner {
    /// Creates a thinner. When the rules change, call [`release_all`](Self::release_all) and replace it.
    pub fn new(rules: Arc<RuleSet>) -> Self {
        Self {
            rules,
            windows: BTreeMap::new(),
            withholding: BTreeMap::new(),
            demands: DemandTable::default(),
            total_set_size: 0,
            tail_count: 0,
            next_cleanup_ms: i64::MIN,
        }
    }

    /// Decides on one contribution. `now_ms` is monotonic.
    pub fn offer_contribution(&mut self, contribution: &Contribution, now_ms: i64) -> Admission {
        let Some(rule) = self.rules.get_rule(contribution.key.rule) else {
            return Admission::Publish;
        };
        let Some(leaf) = rule.plan.find_leaf(contribution) else {
            return Admission::Publish;
        };
        let episode = rule.get_episode(&contribution.key, contribution.time_ms);
        let next_refresh_time_ms = contribution.time_ms + rule.timespan_ms() / 2 + 1;
        let Some(window) = self.windows.get_mut(&episode) else {
            self.open_window(
                episode,
                get_event_id(contribution),
                next_refresh_time_ms,
                now_ms,
            );
            return Admission::Publish;
        };
        // The event that floods a window is published, which tells the ring about the flood.
        let was_flooded = window.is_flooded;
        let is_oldest = window.record_event(get_event_id(contribution));
        let gap_ms = now_ms
            .saturating_sub(window.last_offer_ms)
            .clamp(0, PAUSE_LIMITS_MS.1);
        window.gap_ms = gap_ms.max(window.gap_ms - gap_ms / 16);
        window.last_offer_ms = now_ms;
        if window.oldest_events.len() > UNTRACKED_EVENT_COUNT && is_thinnable(&rule.plan) {
            let set_size = window.get_set_size();
            let may_grow = set_size < MAX_SET_SIZE && self.total_set_size < MAX_TOTAL_SET_SIZE;
            let may_withhold = was_flooded
                && !is_oldest
                && (window.tail.is_some() || self.tail_count < MAX_TAIL_COUNT);
            let is_withheld = window.newest.get_or_insert_default().record_contribution(
                &rule.plan,
                leaf,
                contribution,
                may_withhold,
                may_grow,
            );
            self.total_set_size = self.total_set_size - set_size + window.get_set_size();
            if is_withheld {
                self.tail_count += usize::from(window.tail.is_none());
                window
                    .tail
                    .get_or_insert_default()
                    .record_withheld(contribution);
                // The delay lets two nodes finish the same short flood, and release equal sets.
                window.demand_state.get_or_insert_with(|| {
                    Box::new(DemandState {
                        next_release_ms: now_ms + DEMAND_INTERVAL_MS,
                        ..DemandState::default()
                    })
                });
                if contribution.time_ms >= window.refresh_time_ms {
                    window.refresh_time_ms = next_refresh_time_ms;
                    window.is_release_due = true;
                }
                self.withholding.entry(episode).or_insert(now_ms);
                return Admission::Withhold;
            }
        }
        if window.is_flooded || window.follows_flood {
            Admission::PublishFlood
        } else {
            Admission::Publish
        }
    }

    fn open_window(&mut self, episode: Episode, event: EventId, refresh_time_ms: i64, now_ms: i64) {
        let previous = self.windows.get_mut(&Episode {
            window: episode.window - 1,
            ..episode.clone()
        });
        let follows_flood = previous.is_some_and(|previous| {
            previous.is_release_due = true;
            previous.is_flooded
        });
        if self.windows.len() < MAX_WINDOW_COUNT {
            self.windows.insert(
                episode,
                Window {
                    oldest_events: SmallVec::from_slice(&[event]),
                    follows_flood,
                    last_offer_ms: now_ms,
                    refresh_time_ms,
                    ..Window::default()
                },
            );
        }
    }

    /// Returns up to `limit` windows with withheld contributions, for which the caller must look for
    /// a demand. The most overdue come first.
    pub fn poll_demand_checks(&mut self, limit: usize, now_ms: i64) -> Vec<Episode> {
        let mut due: Vec<_> = (self.withholding.iter_mut())
            .filter(|(_, check_ms)| **check_ms <= now_ms)
            .collect();
        due.sort_by_key(|(_, check_ms)| **check_ms);
        let reschedule = |(episode, check_ms): (&Episode, &mut i64)| {
            *check_ms = now_ms + DEMAND_INTERVAL_MS;
            episode.clone()
        };
        due.into_iter().take(limit).map(reschedule).collect()
    }

    /// Applies `demand` to `window` of the key with `key_hash` for [`DEMAND_LEASE_MS`], also if its
    /// flood starts later. Returns false if there are too many demands.
    pub fn record_demand(
        &mut self,
        key_hash: u64,
        window: i64,
        demand: Demand,
        now_ms: i64,
    ) -> bool {
        self.demands.insert((key_hash, window), demand, now_ms)
    }

    /// Returns the withheld contributions that must be published now. Call it several times a second.
    pub fn poll_release(&mut self, now_ms: i64) -> Vec<Contribution> {
        let mut released = self.release_windows(|window| {
            let pause_ms = (3 * window.gap_ms).clamp(PAUSE_LIMITS_MS.0, PAUSE_LIMITS_MS.1);
            window.is_release_due || now_ms.saturating_sub(window.last_offer_ms) >= pause_ms
        });
        for episode in self.withholding.keys() {
            if let Some(demand) = self.demands.get((episode.key.get_hash(), episode.window))
                && let Some(window) = self.windows.get_mut(episode)
            {
                let demanded = window.release_demanded(&episode.key, &demand, now_ms);
                released.extend(demanded.unwrap_or_default());
            }
        }
        let is_full = self.windows.len() >= MAX_WINDOW_COUNT;
        if now_ms >= self.next_cleanup_ms || is_full {
            self.next_cleanup_ms = now_ms.saturating_add(IDLE_TIMEOUT_MS);
            self.demands.remove_expired(now_ms);
            self.windows.retain(|_, window| {
                now_ms.saturating_sub(window.last_offer_ms) < IDLE_TIMEOUT_MS
                    && (window.is_flooded || !is_full)
            });
            self.total_set_size = self.windows.values().map(Window::get_set_size).sum();
            self.tail_count = self
                .windows
                .values()
                .flat_map(|window| &window.tail)
                .count();
        }
        released
    }

    /// Returns what must be published so that everything withheld so far may be forgotten.
    pub fn release_all(&mut self) -> Vec<Contribution> {
        self.release_windows(|_| true)
    }

    /// Returns whether a later [`poll_release`](Self::poll_release) may return something.
    pub fn is_withholding(&self) -> bool {
        !self.withholding.is_empty()
    }

    fn release_windows(&mut self, is_due: impl Fn(&Window) -> bool) -> Vec<Contribution> {
        let mut released = Vec::new();
        self.withholding.retain(|episode, _| {
            let Some(window) = self
                .windows
                .get_mut(episode)
                .filter(|window| is_due(window))
            else {
                return true;
            };
            window.is_release_due = false;
            released.extend(window.release_contributions(&episode.key, true));
            false
        });
        released
    }
}

/// Returns false for ordered and nested rules, and if a sufficient set is certain to exceed
/// [`MAX_SET_SIZE`].
pub(crate) fn is_thinnable(plan: &Plan) -> bool {
    let stage = plan.root();
    let can_suffice =
        |input| stage.get_units(input, 0) * MAX_SET_SIZE as u128 > stage.sufficient_units;
    plan.is_additive()
        && (!matches!(stage.kind, Kind::RiskScore | Kind::EventCount)
            || (0..stage.inputs.len()).any(can_suffice))
}
