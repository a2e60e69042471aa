//! Exact evaluation of candidates and scores.

use std::ops::Range;

use super::Engine;
use super::partial::{Outcome, Partial};
use super::reader::{FactStore, KeyReader};
use super::shortfall::Shortfall;
use super::watch::{MaskedPartial, Partials, WatchStatus};
use super::witness::{WitnessProgress, build_witness, expand_support};
use crate::plan::Plan;
use crate::{Episode, Finding, Source, Witness};

/// A search that fits its budget this many times is cheaper to repeat than to cache.
const UNCACHED_SEARCHES_PER_BUDGET: u64 = 2048;

/// Resuming a cached partial of this size takes at most as long as reading a fact.
const CLONED_BYTES_PER_READ: usize = 1024;

/// A checkpoint has the shortfall of an episode whose search read this many facts.
const MIN_COSTLY_READS: u64 = 256;
const MAX_COSTLY_EPISODES: usize = 4096;

/// The result of searching for a witness within a budget.
enum SearchProgress {
    Found(Witness),
    Masked {
        is_suspended: bool,
    },
    /// The search over all facts did not find the episode, or not yet.
    Unproven(Outcome),
}

/// Returns the reads of one slice of a search. A fact takes longer if it may create a nested group.
pub(super) fn get_search_budget(plan: &Plan, search_facts: u64) -> u64 {
    search_facts.div_ceil(if plan.is_nested() { 4 } else { 1 })
}

impl Engine {
    /// Evaluates `episode` exactly. A witness has the earliest possible time. It lists all the
    /// evidence if that is at most 32 events, and otherwise the newest that suffices.
    ///
    /// If that needs more than [`crate::Limits::search_facts`] reads, the result is not `Found`, and
    /// the episode becomes a candidate again when there is more to tell.
    ///
    /// `is_visible` may change between calls. If it hid over 1,024 facts of the episode, a change is
    /// certain to be noticed only if it reveals the first or the last hidden fact of a log.
    pub fn find_witness(
        &mut self,
        episode: &Episode,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Finding {
        let Some(plan) = self
            .find_bounds(episode)
            .map(|bounds| bounds.rule.plan.clone())
        else {
            return Finding::Absent;
        };
        let (mut partials, cached_bytes) = self.take_partials(episode);
        let first_read = self.store.read_count;
        let progress = search_witness(
            &mut self.store,
            &plan,
            episode,
            &mut partials,
            is_visible,
            get_search_budget(&plan, self.limits.search_facts),
        );
        self.enqueue_if_copied(episode, &mut partials);
        self.enqueue_if_finding(episode, &mut partials);
        let is_absent = matches!(progress, SearchProgress::Unproven(Outcome::Absent(_)));
        if cached_bytes > 0
            || !is_absent
            || self.store.read_count - first_read
                >= self.limits.search_facts / UNCACHED_SEARCHES_PER_BUDGET
        {
            self.store_partials(episode, partials, cached_bytes);
        }
        self.get_watch(episode).read_count = match progress {
            SearchProgress::Unproven(_) => {
                self.store.read_count - first_read + (cached_bytes / CLONED_BYTES_PER_READ) as u64
            }
            _ => 0,
        };
        let finding = match progress {
            SearchProgress::Found(witness) => Finding::Found(witness),
            SearchProgress::Masked { is_suspended } => {
                if is_suspended {
                    self.enqueue_candidate(episode.clone());
                }
                Finding::Masked
            }
            SearchProgress::Unproven(outcome) => {
                let is_decided = self.is_marked_decided(episode);
                let watch = self.get_watch(episode);
                match (outcome, watch.status) {
                    _ if is_decided => {}
                    (Outcome::Suspended, WatchStatus::Searching) => {}
                    (Outcome::Absent(shortfall), _) => self.record_absence(episode, shortfall),
                    _ => {
                        watch.status = WatchStatus::Searching;
                        self.searches.push_back(episode.clone());
                    }
                }
                Finding::Absent
            }
        };
        self.enforce_budgets();
        finding
    }

    fn record_absence(&mut self, episode: &Episode, shortfall: Shortfall) {
        let watch = self.get_watch(episode);
        (watch.status, watch.shortfall) = (WatchStatus::Idle, shortfall);
        if watch.read_count >= MIN_COSTLY_READS && self.costly_episodes.len() < MAX_COSTLY_EPISODES
        {
            self.costly_episodes.insert(episode.clone());
        }
    }

    /// Returns the work of the last search of `episode`, in facts read, unless it found the episode.
    pub fn get_futile_read_count(&mut self, episode: &Episode) -> u64 {
        self.find_watch(episode).map_or(0, |watch| watch.read_count)
    }

    /// Continues one suspended search over all facts. Returns `None` if there is none.
    pub(super) fn continue_search(&mut self) -> Option<()> {
        let episode = self.searches.pop_front()?;
        let plan = self.find_bounds(&episode)?.rule.plan.clone();
        if self.find_watch(&episode).map(|watch| watch.status) != Some(WatchStatus::Searching) {
            return Some(());
        }
        let (mut partials, cached_bytes) = self.take_partials(&episode);
        let first_read = self.store.read_count;
        let budget = get_search_budget(&plan, self.limits.search_facts);
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |_| true,
            classify: None,
            cache: Default::default(),
        };
        let mut outcome =
            (partials.unmasked).search(&mut reader, &episode.get_time_range(), first_read + budget);
        if let Outcome::Found(crossing) = &mut outcome
            && !expand_support(&mut reader, crossing, budget)
            && let Outcome::Found(crossing) = std::mem::replace(&mut outcome, Outcome::Suspended)
        {
            partials.unmasked.keep_crossing(crossing);
        }
        self.get_watch(&episode).read_count += self.store.read_count - first_read;
        match outcome {
            Outcome::Suspended => self.searches.push_back(episode.clone()),
            Outcome::Absent(shortfall) => self.record_absence(&episode, shortfall),
            Outcome::Found(crossing) => {
                partials.unmasked.keep_crossing(crossing);
                let watch = self.get_watch(&episode);
                (watch.status, watch.read_count) = (WatchStatus::Queued, 0);
                watch.changed_ms = i64::MIN;
                self.candidates.push_back(episode.clone());
            }
        }
        self.enqueue_if_copied(&episode, &mut partials);
        self.enqueue_if_finding(&episode, &mut partials);
        self.store_partials(&episode, partials, cached_bytes);
        Some(())
    }

    /// Removes the episode's partials from its watch, and tells them about the inserts since their
    /// last use. Also returns their size, which is 0 if they are new.
    fn take_partials(&mut self, episode: &Episode) -> (Box<Partials>, usize) {
        let watch = self.get_watch(episode);
        let cached_bytes = watch
            .partials
            .as_ref()
            .map_or(0, |partials| partials.get_memory_bytes());
        let mut partials = watch.partials.take().unwrap_or_default();
        if let Some(time_ms) = watch.earliest_insert_ms.take() {
            partials.unmasked.record_insert(time_ms);
            if let Some(masked) = &mut partials.masked {
                masked.partial.record_insert(time_ms);
            }
        }
        self.statistics.partial_loads += u64::from(cached_bytes == 0);
        (partials, cached_bytes)
    }

    fn store_partials(
        &mut self,
        episode: &Episode,
        mut partials: Box<Partials>,
        previous_bytes: usize,
    ) {
        partials.last_use = self.statistics.inserted_facts;
        self.added_partial_bytes += partials.get_memory_bytes().saturating_sub(previous_bytes);
        if previous_bytes == 0 {
            self.cached_episodes.insert(episode.clone());
        }
        self.get_watch(episode).partials = Some(partials);
    }
}

/// Searches all facts first, because that result stays valid when visibility changes.
fn search_witness(
    store: &mut FactStore,
    plan: &Plan,
    episode: &Episode,
    partials: &mut Partials,
    is_visible: &dyn Fn(&Source) -> bool,
    budget: u64,
) -> SearchProgress {
    let (key, window) = (&episode.key, episode.get_time_range());
    partials
        .masked
        .take_if(|masked| masked.hidden.iter().any(is_visible));
    if partials.masked.is_none() {
        let mut reader = KeyReader {
            store,
            plan,
            key,
            is_visible: &mut |_| true,
            classify: None,
            cache: Default::default(),
        };
        match prove_crossing(&mut partials.unmasked, &mut reader, &window, budget) {
            Ok(witness) if witness.facts.iter().all(|fact| is_visible(&fact.source)) => {
                return SearchProgress::Found(witness);
            }
            Ok(_) => {}
            Err(outcome) => return SearchProgress::Unproven(outcome),
        }
    }
    let MaskedPartial { partial, hidden } = &mut **partials.masked.get_or_insert_default();
    let mut record_visibility = |source: &Source| {
        let is_visible = is_visible(source);
        if !is_visible {
            hidden.insert(*source);
        }
        is_visible
    };
    match prove_crossing(
        partial,
        &mut KeyReader {
            store,
            plan,
            key,
            is_visible: &mut record_visibility,
            classify: None,
            cache: Default::default(),
        },
        &window,
        budget,
    ) {
        Ok(witness) => SearchProgress::Found(witness),
        Err(outcome) => SearchProgress::Masked {
            is_suspended: matches!(outcome, Outcome::Suspended),
        },
    }
}

pub(super) fn prove_crossing(
    partial: &mut Partial,
    reader: &mut KeyReader<'_>,
    window: &Range<i64>,
    budget: u64,
) -> Result<Witness, Outcome> {
    let read_limit = reader.store.read_count.saturating_add(budget);
    loop {
        match partial.search(reader, window, read_limit) {
            Outcome::Found(mut crossing) => match build_witness(reader, &mut crossing, budget) {
                WitnessProgress::Built(witness) => {
                    partial.keep_proven_crossing(crossing);
                    return Ok(witness);
                }
                // Facts that the partial counted have since expired, been hidden or been copied.
                WitnessProgress::Refuted => *partial = Partial::default(),
                WitnessProgress::Suspended => {
                    partial.keep_crossing(crossing);
                    return Err(Outcome::Suspended);
                }
            },
            outcome => return Err(outcome),
        }
    }
}
