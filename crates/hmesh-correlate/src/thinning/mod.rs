//! Withholds the observations of a flood that cannot change which episodes exist.
//!
//! A flooded window of a key is divided into *terms*: one listed detection rule in one slice of
//! event time. A set of a term's events is *sufficient* if it alone meets the condition, or reaches
//! the rule's cap, for as long as its oldest member matters. The origin publishes the first such set,
//! which lasts until the slice ends, and the newest, which lasts as long as any event of the slice
//! matters. All between are redundant, whatever other nodes hold. The same goes for the first and
//! newest event of each counted value, and of two hosts. journal/thinning.md has the argument.
//!
//! The newest set matters only after its slice, so it is released then, or when the flood pauses. That of
//! a later step of an ordered rule may matter at any time. If that step is a detection rule, its set is
//! small, and is also released at short intervals.

mod sufficient_set;
pub(crate) mod term;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use smallvec::SmallVec;

use self::sufficient_set::SufficientSet;
use self::term::{Item, Term};
use crate::{Episode, Fact, Observation, ObservationOrigin, RuleSet};

/// A window is flooded once it has more distinct events than this.
pub const FLOOD_EVENT_COUNT: usize = 64;
/// A sufficient set of more events is not worth its memory.
const MAX_SET_SIZE: usize = 4096;
/// The limit of all sets together.
const MAX_TOTAL_SET_SIZE: usize = 1 << 15;
const MAX_WINDOW_COUNT: usize = 1 << 15;
/// A flood has paused after three of its longest recent gaps, but at least this long.
const MIN_PAUSE_MS: i64 = 700;
/// The longest wait for a release that an episode may need. It is below [`IDLE_TIMEOUT_MS`], and
/// below the 30 s by which withheld events may delay an alert.
const MAX_RELEASE_DELAY_MS: i64 = 20_000;
/// A window is forgotten after one to two times this long without an event.
const IDLE_TIMEOUT_MS: i64 = 30_000;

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
    windows: BTreeMap<Episode, ThinningWindow>,
    /// The windows with unreleased events, each with the event time from which an episode may need those.
    withholding: BTreeMap<Episode, i64>,
    total_set_size: usize,
    next_cleanup_ms: i64,
    /// Scratch memory.
    facts: Vec<Fact>,
}

#[derive(Default)]
struct ThinningWindow {
    /// The times and fingerprints of its first distinct events, until it is flooded.
    events: SmallVec<[(i64, u32); 1]>,
    is_flooded: bool,
    follows_flood: bool,
    /// Empty until the window is flooded.
    sets: BTreeMap<Term, SufficientSet>,
    /// The latest event time of the key.
    newest_ms: i64,
    last_offer_ms: i64,
    /// The longest recent time between offers.
    gap_ms: i64,
    last_release_ms: Option<i64>,
}

impl ThinningWindow {
    fn count_event(&mut self, observation: &Observation, now_ms: i64) {
        let event = (observation.time_ms, observation.fingerprint);
        if !self.is_flooded && !self.events.contains(&event) {
            if self.events.len() == FLOOD_EVENT_COUNT {
                (self.is_flooded, self.events) = (true, SmallVec::new());
            } else {
                self.events.push(event);
            }
        }
        let gap_ms = now_ms
            .saturating_sub(self.last_offer_ms)
            .clamp(0, MAX_RELEASE_DELAY_MS);
        self.gap_ms = gap_ms.max(self.gap_ms - gap_ms / 16);
        self.last_offer_ms = now_ms;
        self.newest_ms = self.newest_ms.max(observation.time_ms);
    }

    fn is_release_due(&self, slice_end_ms: i64, now_ms: i64, unix_ms: i64) -> bool {
        let pause_ms = (3 * self.gap_ms).clamp(MIN_PAUSE_MS, MAX_RELEASE_DELAY_MS);
        let may_release = self
            .last_release_ms
            .is_none_or(|last_ms| now_ms.saturating_sub(last_ms) >= MAX_RELEASE_DELAY_MS);
        now_ms.saturating_sub(self.last_offer_ms) >= pause_ms
            || may_release && slice_end_ms <= unix_ms.max(self.newest_ms)
    }
}

impl ObservationThinner {
    /// Creates the thinner of a node of the site `site_name`. Replace it when the rules change.
    pub fn new(rules: Arc<RuleSet>, site_name: &str, is_satellite: bool) -> Self {
        Self {
            rules,
            site_name: site_name.to_owned(),
            is_satellite,
            windows: BTreeMap::new(),
            withholding: BTreeMap::new(),
            total_set_size: 0,
            next_cleanup_ms: i64::MIN,
            facts: Vec::new(),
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
        let (mut items, mut host_items) = (Vec::new(), Vec::new());
        for Fact { contribution, .. } in facts.drain(..) {
            let rule = self
                .rules
                .get_rule(contribution.key.rule)
                .expect("these rules derived the fact")
                .clone();
            let episode = rule.get_episode(&contribution.key, contribution.time_ms);
            let (is_flooded, follows_flood) = self.count_event(&episode, observation, now_ms);
            is_flood &= is_flooded || follows_flood;
            let end_ms = (episode.window + 1) * episode.timespan_ms;
            if is_flooded && let Some(item) = Item::for_score(&rule.plan, &contribution, end_ms) {
                items.push((episode.clone(), item));
                host_items.push((episode, Item::for_host(&contribution, end_ms)));
            } else {
                may_withhold = false;
            }
        }
        self.facts = facts;
        if is_flood {
            // Only entries of the flood log report hosts. So one of them precedes every withheld
            // event and one follows it, which tells a decider that this node may hold more.
            items.append(&mut host_items);
        }
        let is_withheld = may_withhold
            && items.iter().all(|(episode, item)| {
                self.is_redundant(episode, item, observation.time_ms, items.len())
            });
        self.record_items(&items, observation, is_withheld);
        match (is_withheld, is_flood) {
            (true, _) => Admission::Withhold,
            (_, true) => Admission::PublishFlood,
            _ => Admission::Publish,
        }
    }

    /// Returns whether the window `episode` is flooded, and whether the previous one was.
    fn count_event(
        &mut self,
        episode: &Episode,
        observation: &Observation,
        now_ms: i64,
    ) -> (bool, bool) {
        if let Some(window) = self.windows.get_mut(episode) {
            window.count_event(observation, now_ms);
            return (window.is_flooded, window.follows_flood);
        }
        let previous = self.windows.get_mut(&Episode {
            window: episode.window - 1,
            ..episode.clone()
        });
        let follows_flood = previous.is_some_and(|previous| {
            previous.newest_ms = observation.time_ms;
            previous.is_flooded
        });
        if self.windows.len() < MAX_WINDOW_COUNT {
            let mut window = ThinningWindow {
                follows_flood,
                last_offer_ms: now_ms,
                ..ThinningWindow::default()
            };
            window.count_event(observation, now_ms);
            self.windows.insert(episode.clone(), window);
        }
        (false, follows_flood)
    }

    /// Also requires room for the observation's `item_count` items, so that it can be released.
    fn is_redundant(
        &self,
        episode: &Episode,
        item: &Item,
        time_ms: i64,
        item_count: usize,
    ) -> bool {
        self.windows[episode]
            .sets
            .get(&item.term)
            .is_some_and(|set| {
                set.covers_event(item.slot, time_ms)
                    && (set.has_slot(item.slot)
                        || set.len() < MAX_SET_SIZE
                            && self.total_set_size + item_count <= MAX_TOTAL_SET_SIZE)
            })
    }

    fn record_items(
        &mut self,
        items: &[(Episode, Item)],
        observation: &Observation,
        is_withheld: bool,
    ) {
        let withheld = is_withheld.then(|| Arc::new(Mutex::new(Some(observation.clone()))));
        for (episode, item) in items {
            // Published events leave room for withheld ones, which mostly replace a member.
            if !is_withheld && self.total_set_size >= MAX_TOTAL_SET_SIZE - MAX_SET_SIZE {
                return;
            }
            let window = self.windows.get_mut(episode).expect("a flooded window");
            let set = window.sets.entry(item.term.clone()).or_default();
            if is_withheld || set.len() < MAX_SET_SIZE {
                self.total_set_size -= set.len();
                set.record_event(item, observation.time_ms, withheld.as_ref());
                self.total_set_size += set.len();
            }
            if is_withheld {
                let end_ms = self.withholding.entry(episode.clone()).or_insert(i64::MAX);
                *end_ms = item.term.end_ms.min(*end_ms);
                if item.is_later_step {
                    *end_ms = (observation.time_ms + MAX_RELEASE_DELAY_MS).min(*end_ms);
                }
            }
        }
    }

    /// Returns the withheld observations that must be published in the flood log now. Call it
    /// several times a second. `now_ms` is monotonic, and `unix_ms` is the wall clock.
    pub fn poll_release(&mut self, now_ms: i64, unix_ms: i64) -> Vec<Observation> {
        let released =
            self.release_windows(|window, end_ms| window.is_release_due(end_ms, now_ms, unix_ms));
        let is_full = self.windows.len() >= MAX_WINDOW_COUNT;
        if now_ms >= self.next_cleanup_ms || is_full {
            self.next_cleanup_ms = now_ms.saturating_add(IDLE_TIMEOUT_MS);
            self.windows.retain(|_, window| {
                now_ms.saturating_sub(window.last_offer_ms) < IDLE_TIMEOUT_MS
                    && (window.is_flooded || !is_full)
            });
            let sets = self
                .windows
                .values()
                .flat_map(|window| window.sets.values());
            self.total_set_size = sets.map(SufficientSet::len).sum();
        }
        released
    }

    /// Returns what must be published so that these rules need nothing else withheld so far.
    pub fn release_all(&mut self) -> Vec<Observation> {
        self.release_windows(|_, _| true)
    }

    /// Iterates over what [`release_all`](Self::release_all) would return, with duplicates.
    /// The windows with the fewest set members come first.
    pub fn iter_unreleased(&self) -> impl Iterator<Item = Observation> {
        let mut windows = Vec::from_iter(self.withholding.keys().map(|key| &self.windows[key]));
        windows.sort_by_cached_key(|window| {
            window.sets.values().map(SufficientSet::len).sum::<usize>()
        });
        (windows.into_iter())
            .flat_map(|window| window.sets.values())
            .flat_map(SufficientSet::iter_unreleased)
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
        self.withholding.retain(|episode, end_ms| {
            let window = self
                .windows
                .get_mut(episode)
                .expect("a window is released before it is forgotten");
            if !is_due(window, *end_ms) {
                return true;
            }
            window.last_release_ms = Some(window.last_offer_ms);
            window.sets.retain(|term, set| {
                released.extend(set.release_observations());
                let has_ended = term.end_ms <= window.newest_ms;
                self.total_set_size -= if has_ended { set.len() } else { 0 };
                !has_ended
            });
            false
        });
        released.into_iter().collect()
    }
}
