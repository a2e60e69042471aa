//! Episodes that fail only the two-source test, because of copies of events in several sites.
//!
//! Copies and flood entries are the only facts that can make an episode absent. A caller whose facts are
//! unauthenticated must therefore check the copies, and evaluate again without the false ones.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use super::Engine;
use super::partial::{Outcome, Partial};
use super::reader::KeyReader;
use super::search::{get_search_budget, prove_crossing};
use super::watch::Partials;
use crate::evaluator::{KeyFact, evaluate_entries, split_by_event};
use crate::plan::Plan;
use crate::{Direction, Episode, Fact, Finding, Provenance, Source, Witness};

/// Bounds the queue of a caller that never calls [`Engine::poll_copied_episode`].
const MAX_COPIED_EPISODES: usize = 1 << 16;

/// The progress of [`Engine::poll_wider_witness`].
pub struct WiderWitnessSearch {
    /// The witness to replace.
    pub witness: Witness,
    stage: Stage,
}

enum Stage {
    Start,
    /// The unread times of the witness's evidence.
    Earlier(Range<i64>),
    /// The unread times after the witness.
    Later(Range<i64>),
    /// The rest of the window, from the first fact of another site or host, and the plan of the partial.
    Crossing(Range<i64>, Box<Partial>, Arc<Plan>),
}

impl WiderWitnessSearch {
    /// Starts a search for a witness with more sites or hosts than `witness`.
    pub fn new(witness: Witness) -> Self {
        let stage = Stage::Start;
        Self { witness, stage }
    }
}

/// Reads the last page of `times`, and adds to `witness` an event that only other sites hold. A witness
/// of over 32 events may omit all such events.
fn extend_across_sites(
    reader: &mut KeyReader<'_>,
    witness: &Witness,
    times: &mut Range<i64>,
) -> Option<Witness> {
    let (plan, site) = (reader.plan, witness.facts[0].source.site);
    let page = reader.read_entries(times, Direction::Descending, reader.store.page_size);
    let event = split_by_event(&page).rfind(|event| {
        (event.iter()).all(|copy| copy.source.site != site && !copy.is_flood_marker())
    })?;
    // Only the newest such event is tried.
    times.end = times.start;
    let facts = witness.facts.iter();
    let mut entries = Vec::from_iter(facts.filter_map(|fact| KeyFact::new(plan, fact)));
    entries.extend_from_slice(event);
    entries.sort();
    Some(Witness {
        time_ms: witness.time_ms,
        score: evaluate_entries(plan, witness.time_ms, &entries)?,
        facts: (entries.iter().rev())
            .map(|entry| reader.build_fact(entry))
            .collect(),
    })
}

/// Reads the first page of `times`, and returns the time of a fact that adds a site or a host to `witness`.
fn find_new_origin_ms(
    reader: &mut KeyReader<'_>,
    witness: &Witness,
    times: &mut Range<i64>,
) -> Option<i64> {
    let get_origin = |source: Source, provenance: Provenance| (source.site, provenance.get_host());
    let origins: BTreeSet<_> = (witness.facts.iter())
        .map(|fact| get_origin(fact.source, fact.contribution.provenance))
        .collect();
    let page = reader.read_entries(times, Direction::Ascending, reader.store.page_size);
    (page.iter())
        .find(|entry| !origins.contains(&get_origin(entry.source, entry.provenance)))
        .map(|entry| entry.time_ms)
}

impl Engine {
    /// Returns an episode whose condition held in an evaluation, on facts of several sites, while
    /// one node had a copy of every event.
    pub fn poll_copied_episode(&mut self) -> Option<Episode> {
        self.copied_episodes.pop_first()
    }

    /// Queues `episode` for [`Self::poll_copied_episode`] if the last search of `partials` says so.
    pub(super) fn enqueue_if_copied(&mut self, episode: &Episode, partials: &mut Partials) {
        let mut is_copied = partials.unmasked.take_copied_flag();
        if let Some(masked) = &mut partials.masked {
            is_copied |= masked.partial.take_copied_flag();
        }
        if is_copied && self.copied_episodes.len() < MAX_COPIED_EPISODES {
            self.copied_episodes.insert(episode.clone());
        }
    }

    /// Visits, oldest first, the facts of every event that several nodes or a flood log hold and that takes part
    /// in a two-source test of `episode`. It reads one slice from `start_ms` on, and returns the start of the next.
    pub fn visit_copies(
        &mut self,
        episode: &Episode,
        start_ms: i64,
        mut visit: impl FnMut(Fact),
    ) -> Option<i64> {
        let (plan, window) = (
            self.find_bounds(episode)?.rule.plan.clone(),
            episode.get_time_range(),
        );
        let mut times = start_ms.max(window.start + 1 - plan.root().horizon_ms)..window.end;
        let read_limit = self.store.read_count + self.limits.search_facts;
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |_| true,
        };
        while !times.is_empty() && reader.store.read_count < read_limit {
            let page =
                reader.read_entries(&mut times, Direction::Ascending, reader.store.page_size);
            split_by_event(&page)
                .filter(|event| {
                    (event.iter())
                        .any(|copy| copy.source.node != event[0].source.node || copy.shows_flood())
                })
                .flatten()
                .for_each(|copy| visit(reader.build_fact(copy)));
        }
        (!times.is_empty()).then_some(times.start)
    }

    /// Reads one slice for `search`. The result is its witness with one more event, if all its facts are
    /// of one site and only other sites hold that event. Otherwise it is the earliest witness once a
    /// later fact adds a site or a host. It may miss the facts that are inserted between two slices.
    pub fn poll_wider_witness(
        &mut self,
        episode: &Episode,
        search: &mut WiderWitnessSearch,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Poll<Option<Witness>> {
        let Some(bounds) = self.find_bounds(episode) else {
            return Poll::Ready(None);
        };
        let plan = bounds.rule.plan.clone();
        let budget = get_search_budget(&plan, self.limits.search_facts);
        let read_limit = self.store.read_count + budget;
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |source| is_visible(source),
        };
        let WiderWitnessSearch { witness, stage } = search;
        let (time_ms, end_ms) = (witness.time_ms, episode.get_time_range().end);
        while reader.store.read_count < read_limit {
            match stage {
                Stage::Start => {
                    let sites = witness.facts.iter().map(|fact| fact.source.site);
                    *stage = match BTreeSet::from_iter(sites).len() {
                        1 => Stage::Earlier(time_ms + 1 - plan.root().horizon_ms..time_ms + 1),
                        _ => Stage::Later(time_ms + 1..end_ms),
                    };
                }
                Stage::Earlier(times) if times.is_empty() => {
                    *stage = Stage::Later(time_ms + 1..end_ms)
                }
                Stage::Earlier(times) => {
                    if let Some(extended) = extend_across_sites(&mut reader, witness, times) {
                        return Poll::Ready(Some(extended));
                    }
                }
                Stage::Later(times) if times.is_empty() => return Poll::Ready(None),
                Stage::Later(times) => {
                    if let Some(start_ms) = find_new_origin_ms(&mut reader, witness, times) {
                        *stage = Stage::Crossing(start_ms..end_ms, Box::default(), plan.clone());
                    }
                }
                Stage::Crossing(.., former_plan) if !Arc::ptr_eq(former_plan, &plan) => {
                    *stage = Stage::Start
                }
                Stage::Crossing(window, partial, _) => {
                    return match prove_crossing(partial, &mut reader, window, budget) {
                        Err(Outcome::Suspended) => Poll::Pending,
                        result => Poll::Ready(result.ok()),
                    };
                }
            }
        }
        Poll::Pending
    }

    /// Like [`find_witness`](Self::find_witness), as if the facts at `excluded` were not stored.
    /// It uses no cache and defers no reads.
    pub fn find_witness_without(
        &mut self,
        episode: &Episode,
        excluded: &BTreeSet<Source>,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Finding {
        let Some(bounds) = self.find_bounds(episode) else {
            return Finding::Absent;
        };
        let (plan, window) = (bounds.rule.plan.clone(), episode.get_time_range());
        let mut search_facts = |is_visible: &dyn Fn(&Source) -> bool| {
            let mut reader = KeyReader {
                store: &mut self.store,
                plan: &plan,
                key: &episode.key,
                is_visible: &mut |source| !excluded.contains(source) && is_visible(source),
            };
            prove_crossing(&mut Partial::default(), &mut reader, &window, u64::MAX).ok()
        };
        match search_facts(is_visible) {
            Some(witness) => Finding::Found(witness),
            None if search_facts(&|_| true).is_some() => Finding::Masked,
            None => Finding::Absent,
        }
    }
}
