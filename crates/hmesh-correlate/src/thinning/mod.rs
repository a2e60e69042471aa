//! Withholds the observations of a flood that cannot change which episodes exist.
//!
//! A flooded window of a key is divided into *terms*: one listed detection rule in one slice of
//! event time. A set of a term's events is *sufficient* if it alone meets the condition, or reaches
//! the rule's cap, for as long as its oldest member matters. The origin publishes the first such set,
//! which lasts until the slice ends, and the newest, which lasts as long as any event of the slice
//! matters. All between are redundant, whatever other nodes hold. The same goes for the first and
//! newest event of each counted value, and of two hosts. journal/design/thinning.md has the argument.
//!
//! The newest set matters only after its slice, so it is released then, or when the flood pauses. A
//! later step of an ordered rule may matter at any time, so its newest events are released at short
//! intervals.
//!
//! An observation is withheld only if all its sets have it. So the memory of all of them is reserved
//! at once or not at all, and the keys that find no room take none from the others.

mod sufficient_set;
pub(crate) mod term;
mod unreleased;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use indexmap::IndexMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::sufficient_set::SufficientSet;
use self::term::{Item, Term};
use self::unreleased::UnreleasedObservations;
pub use self::unreleased::{MAX_UNRELEASED_BYTES, UnreleasedHandle};
use crate::{Episode, EventId, Fact, Observation, ObservationOrigin, RuleSet};

/// A window is flooded once it has more distinct events than this.
pub const FLOOD_EVENT_COUNT: usize = 64;
/// A sufficient set of more events is not worth its memory.
const MAX_SET_SIZE: usize = 4096;
/// The memory of all sets together. An address that guesses passwords under the built-in pack reserves
/// about 20 kB, in about 15 windows.
const MAX_RESERVED_BYTES: usize = 64 << 20;
const MAX_WINDOW_COUNT: usize = 1 << 16;
/// A flood has paused after this many of its longest recent gaps, within [`PAUSE_LIMITS_MS`].
const PAUSE_GAP_COUNT: i64 = 3;
const PAUSE_LIMITS_MS: (i64, i64) = (700, 180_000);
/// The longest wait for a release that an episode may need. It is below the 30 s by which withheld
/// events may delay an alert.
const MAX_RELEASE_DELAY_MS: i64 = 20_000;
/// A window is forgotten after one to two times this long without an event, unless that is no pause.
const IDLE_TIMEOUT_MS: i64 = 30_000;
/// Replaces [`IDLE_TIMEOUT_MS`] for unflooded windows while there is no room for another.
const FULL_IDLE_TIMEOUT_MS: i64 = 1000;

/// What to do with an acknowledged observation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Publish it.
    Publish,
    /// Publish it at low priority, because all its keys are flooded. A window has such an
    /// observation before it withholds any.
    PublishFlood,
    /// Keep it on the local disk. It comes back from a release call if it must be published.
    Withhold,
}

/// Decides which of an origin's observations are published.
pub struct ObservationThinner {
    rules: Arc<RuleSet>,
    site_name: String,
    is_satellite: bool,
    windows: WindowTable,
    /// The indexes of the windows that have [`ThinningWindow::release_times`].
    withholding: Vec<usize>,
    unreleased: UnreleasedObservations,
    reserved_bytes: usize,
    last_cleanup_ms: i64,
    /// The distinct ids that the rules give the last offered observation.
    event_ids: Vec<EventId>,
    /// Scratch memory.
    facts: Vec<Fact>,
    items: Vec<WindowItem>,
}

/// In the order of insertion, which does not depend on the hasher's seed.
type WindowTable = IndexMap<Episode, ThinningWindow, foldhash::fast::RandomState>;
/// The index of a window, and what an observation adds to it.
type WindowItem = (usize, Item);

/// When an episode may need the unreleased events of a window.
struct ReleaseTimes {
    /// The end of their first slice, in event time.
    slice_end_ms: i64,
    /// The monotonic time at which the newest events of later steps are due.
    step_due_ms: Option<i64>,
}

#[derive(Default)]
struct ThinningWindow {
    /// A hash of each of its first distinct events, until it is flooded.
    events: SmallVec<[u32; 4]>,
    is_flooded: bool,
    follows_flood: bool,
    /// Empty until the window is flooded.
    sets: BTreeMap<Term, Box<SufficientSet>>,
    /// The latest event time of the key.
    newest_ms: i64,
    last_offer_ms: i64,
    /// The longest recent time between offers.
    gap_ms: i64,
    last_release_ms: Option<i64>,
    /// Set while it may have unreleased events.
    release_times: Option<ReleaseTimes>,
}

impl ThinningWindow {
    fn count_event(&mut self, observation: &Observation, now_ms: i64) {
        let event = xxh3_64_with_seed(
            &observation.time_ms.to_le_bytes(),
            observation.fingerprint.into(),
        ) as u32;
        if !self.is_flooded && !self.events.contains(&event) {
            if self.events.len() == FLOOD_EVENT_COUNT {
                (self.is_flooded, self.events) = (true, SmallVec::new());
            } else {
                self.events.push(event);
            }
        }
        let gap_ms = now_ms
            .saturating_sub(self.last_offer_ms)
            .clamp(0, PAUSE_LIMITS_MS.1);
        self.gap_ms = gap_ms.max(self.gap_ms - gap_ms / 16);
        self.last_offer_ms = now_ms;
        self.newest_ms = self.newest_ms.max(observation.time_ms);
    }

    fn has_paused(&self, now_ms: i64) -> bool {
        let pause_ms = (PAUSE_GAP_COUNT * self.gap_ms).clamp(PAUSE_LIMITS_MS.0, PAUSE_LIMITS_MS.1);
        now_ms.saturating_sub(self.last_offer_ms) >= pause_ms
    }

    fn is_release_due(&self, slice_end_ms: i64, now_ms: i64, unix_ms: i64) -> bool {
        let may_release = self
            .last_release_ms
            .is_none_or(|last_ms| now_ms.saturating_sub(last_ms) >= MAX_RELEASE_DELAY_MS);
        self.has_paused(now_ms) || may_release && slice_end_ms <= unix_ms.max(self.newest_ms)
    }

    fn count_reserved_bytes(&self) -> usize {
        (self
            .sets
            .values()
            .map(|set| SufficientSet::compute_size_bytes(set.capacity)))
        .sum()
    }
}

impl ObservationThinner {
    /// Creates the thinner of a node of the site `site_name`. Replace it when the rules change.
    pub fn new(rules: Arc<RuleSet>, site_name: &str, is_satellite: bool) -> Self {
        Self {
            rules,
            site_name: site_name.to_owned(),
            is_satellite,
            windows: IndexMap::default(),
            withholding: Vec::new(),
            unreleased: UnreleasedObservations::default(),
            reserved_bytes: 0,
            last_cleanup_ms: i64::MIN,
            event_ids: Vec::new(),
            facts: Vec::new(),
            items: Vec::new(),
        }
    }

    /// Decides on one observation. `now_ms` is monotonic.
    pub fn offer_observation(&mut self, observation: &Observation, now_ms: i64) -> Admission {
        let origin = ObservationOrigin {
            site_name: &self.site_name,
            is_satellite: self.is_satellite,
            ..ObservationOrigin::default()
        };
        let mut facts = std::mem::take(&mut self.facts);
        self.rules.derive_facts(observation, &origin, &mut facts);
        let (mut is_flood, mut may_withhold) = (!facts.is_empty(), !facts.is_empty());
        let mut items = std::mem::take(&mut self.items);
        self.event_ids.clear();
        for Fact { contribution, .. } in facts.drain(..) {
            if !self.event_ids.contains(&contribution.get_event_id()) {
                self.event_ids.push(contribution.get_event_id());
            }
            let rule =
                (self.rules.get_rule(contribution.key.rule)).expect("these rules derived the fact");
            let episode = rule.get_episode(&contribution.key, contribution.time_ms);
            let end_ms = (episode.window + 1) * episode.timespan_ms;
            let (flooded_index, follows_flood) =
                count_event(&mut self.windows, episode, observation, now_ms);
            is_flood &= flooded_index.is_some() || follows_flood;
            if may_withhold
                && let Some(index) = flooded_index
                && let Some(item) = Item::for_score(&rule.plan, &contribution, end_ms)
            {
                items.push((index, item));
                // So an entry of the flood log precedes every withheld event and one follows it,
                // which tells a decider to ask this node for copies.
                items.push((index, Item::for_host(&contribution, end_ms)));
            } else {
                may_withhold = false;
            }
        }
        self.facts = facts;
        let is_withheld = may_withhold
            && self.reserve_sets(&items)
            && self.record_items(&items, observation, now_ms);
        items.clear();
        self.items = items;
        match (is_withheld, is_flood) {
            (true, _) => Admission::Withhold,
            (_, true) => Admission::PublishFlood,
            _ => Admission::Publish,
        }
    }

    /// Returns the ids of the last offered observation. A rule that sums a field gives it another one.
    pub fn get_last_event_ids(&self) -> &[EventId] {
        &self.event_ids
    }

    /// Iterates over the windows that may have unreleased events.
    pub fn iter_withholding_episodes(&self) -> impl Iterator<Item = &Episode> {
        (self.withholding.iter()).filter_map(|index| Some(self.windows.get_index(*index)?.0))
    }

    /// Makes room for all `items` in their sets, or for none. Returns whether it did.
    fn reserve_sets(&mut self, items: &[WindowItem]) -> bool {
        let (empty_set, mut growths, mut added_bytes) = (SufficientSet::default(), Vec::new(), 0);
        for &(index, ref item) in items {
            let set = (self.windows[index].sets.get(&item.term)).map_or(&empty_set, |set| set);
            let Some(capacity) = set.compute_capacity(item) else {
                return false;
            };
            if capacity > set.capacity {
                added_bytes += SufficientSet::compute_size_bytes(capacity)
                    - SufficientSet::compute_size_bytes(set.capacity);
                growths.push((index, item, capacity));
            }
        }
        if self.reserved_bytes + added_bytes > MAX_RESERVED_BYTES {
            return false;
        }
        for (index, item, capacity) in growths {
            let window = &mut self.windows[index];
            let set = window.sets.entry(item.term.clone()).or_default();
            self.reserved_bytes -= SufficientSet::compute_size_bytes(set.capacity);
            set.capacity = capacity.max(set.capacity);
            self.reserved_bytes += SufficientSet::compute_size_bytes(set.capacity);
        }
        true
    }

    /// Adds `items`, which are those of `observation`, to their sets. Returns whether it is withheld.
    fn record_items(
        &mut self,
        items: &[WindowItem],
        observation: &Observation,
        now_ms: i64,
    ) -> bool {
        let is_withheld = self.unreleased.has_room_for(observation)
            && items.iter().all(|&(index, ref item)| {
                self.windows[index].sets[&item.term].covers_event(item.slot, observation.time_ms)
            });
        let withheld = is_withheld.then(|| self.unreleased.insert(observation));
        for &(index, ref item) in items {
            let window = &mut self.windows[index];
            let set = window.sets.get_mut(&item.term).expect("a reserved set");
            set.record_event(item, observation.time_ms, withheld.as_ref());
            if is_withheld {
                let times = window.release_times.get_or_insert_with(|| {
                    self.withholding.push(index);
                    ReleaseTimes {
                        slice_end_ms: i64::MAX,
                        step_due_ms: None,
                    }
                });
                times.slice_end_ms = item.term.end_ms.min(times.slice_end_ms);
                if item.step_event_count > 0 {
                    let due_ms = now_ms + item.step_interval_ms;
                    times.step_due_ms = Some(times.step_due_ms.unwrap_or(due_ms).min(due_ms));
                }
            }
        }
        is_withheld
    }

    /// Returns the withheld observations that must be published in the flood log now. Call it
    /// several times a second. `now_ms` is monotonic, and `unix_ms` is the wall clock.
    pub fn poll_release(&mut self, now_ms: i64, unix_ms: i64) -> Vec<Observation> {
        let mut released =
            self.release_windows(|window, end_ms| window.is_release_due(end_ms, now_ms, unix_ms));
        for &index in &self.withholding {
            let window = &mut self.windows[index];
            let times = window.release_times.as_mut().expect("a withholding window");
            if times
                .step_due_ms
                .take_if(|due_ms| *due_ms <= now_ms)
                .is_some()
            {
                let sets = window.sets.values_mut();
                released.extend(sets.flat_map(|set| set.release_step_observations()));
            }
        }
        self.remove_idle_windows(now_ms);
        released
    }

    fn remove_idle_windows(&mut self, now_ms: i64) {
        let is_full = self.windows.len() >= MAX_WINDOW_COUNT;
        let interval_ms = if is_full {
            FULL_IDLE_TIMEOUT_MS
        } else {
            IDLE_TIMEOUT_MS
        };
        if now_ms.saturating_sub(self.last_cleanup_ms) < interval_ms {
            return;
        }
        self.last_cleanup_ms = now_ms;
        // A window with unreleased events has not paused.
        self.windows.retain(|_, window| {
            let idle_ms = now_ms.saturating_sub(window.last_offer_ms);
            match is_full && !window.is_flooded {
                true => idle_ms < FULL_IDLE_TIMEOUT_MS,
                false => idle_ms < IDLE_TIMEOUT_MS || !window.has_paused(now_ms),
            }
        });
        let windows = self.windows.values().enumerate();
        self.withholding = Vec::from_iter(
            windows.filter_map(|(index, window)| window.release_times.as_ref().map(|_| index)),
        );
        self.windows.shrink_to(2 * self.windows.len());
        self.reserved_bytes = (self
            .windows
            .values()
            .map(ThinningWindow::count_reserved_bytes))
        .sum();
    }

    /// Returns what must be published so that these rules need nothing else withheld so far.
    pub fn release_all(&mut self) -> Vec<Observation> {
        self.release_windows(|_, _| true)
    }

    /// Returns a handle of each observation since the last call that a release may have to publish.
    pub fn take_new_unreleased(&mut self) -> Vec<UnreleasedHandle> {
        self.unreleased.take_new_handles()
    }

    /// Returns whether a later [`poll_release`](Self::poll_release) may return something.
    pub fn is_withholding(&self) -> bool {
        !self.withholding.is_empty()
    }

    fn release_windows(
        &mut self,
        is_due: impl Fn(&ThinningWindow, i64) -> bool,
    ) -> Vec<Observation> {
        let mut released = BTreeSet::new();
        self.withholding.retain(|&index| {
            let window = &mut self.windows[index];
            let times = window.release_times.as_ref().expect("a withholding window");
            if !is_due(window, times.slice_end_ms) {
                return true;
            }
            window.release_times = None;
            window.last_release_ms = Some(window.last_offer_ms);
            window.sets.retain(|term, set| {
                released.extend(set.release_observations());
                let has_ended = term.end_ms <= window.newest_ms;
                if has_ended {
                    self.reserved_bytes -= SufficientSet::compute_size_bytes(set.capacity);
                }
                !has_ended
            });
            false
        });
        released.into_iter().collect()
    }
}

/// Returns the index of the window `episode` if it is flooded, and whether the previous one was.
fn count_event(
    windows: &mut WindowTable,
    mut episode: Episode,
    observation: &Observation,
    now_ms: i64,
) -> (Option<usize>, bool) {
    if let Some((index, _, window)) = windows.get_full_mut(&episode) {
        window.count_event(observation, now_ms);
        return (window.is_flooded.then_some(index), window.follows_flood);
    }
    episode.window -= 1;
    let follows_flood = windows.get_mut(&episode).is_some_and(|previous| {
        previous.newest_ms = observation.time_ms;
        previous.is_flooded
    });
    episode.window += 1;
    if windows.len() < MAX_WINDOW_COUNT {
        let mut window = ThinningWindow {
            follows_flood,
            last_offer_ms: now_ms,
            ..ThinningWindow::default()
        };
        window.count_event(observation, now_ms);
        windows.insert(episode, window);
    }
    (None, follows_flood)
}
