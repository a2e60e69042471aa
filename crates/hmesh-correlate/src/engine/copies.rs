//! Episodes that fail only the two-source test, because of copies of events in several sites.
//!
//! Copies and flood entries are the only facts that can make an episode absent. A caller whose facts are
//! unauthenticated must therefore check the copies, and evaluate again without the false ones.

use std::collections::BTreeSet;

use super::Engine;
use super::partial::Partial;
use super::reader::KeyReader;
use super::search::prove_crossing;
use super::watch::Partials;
use crate::evaluator::{KeyFact, evaluate_entries, split_by_event};
use crate::{Direction, Episode, Fact, Finding, Provenance, Source, Witness};

/// Bounds the queue of a caller that never calls [`Engine::poll_copied_episode`].
const MAX_COPIED_EPISODES: usize = 1 << 16;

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
    /// in a two-source test of `episode`. It reads all of the evidence.
    pub fn visit_copies(&mut self, episode: &Episode, mut visit: impl FnMut(Fact)) {
        let Some(bounds) = self.find_bounds(episode) else {
            return;
        };
        let (plan, window) = (bounds.rule.plan.clone(), episode.get_time_range());
        let mut times = window.start + 1 - plan.root().horizon_ms..window.end;
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |_| true,
        };
        while !times.is_empty() {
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
    }

    /// Returns `witness` with one more event of its evidence, if all its facts are of one site and
    /// only other sites hold that event. A witness of over 32 events may omit all such events.
    pub fn extend_witness_across_sites(
        &mut self,
        episode: &Episode,
        witness: &Witness,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Option<Witness> {
        let site = witness.facts.first()?.source.site;
        if witness.facts.iter().any(|fact| fact.source.site != site) {
            return None;
        }
        let plan = self.find_bounds(episode)?.rule.plan.clone();
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |source| is_visible(source),
        };
        let time_ms = witness.time_ms;
        let mut times = time_ms + 1 - plan.root().horizon_ms..time_ms + 1;
        while !times.is_empty() {
            let page =
                reader.read_entries(&mut times, Direction::Descending, reader.store.page_size);
            let Some(event) = split_by_event(&page).rfind(|event| {
                (event.iter()).all(|copy| copy.source.site != site && !copy.is_flood_marker())
            }) else {
                continue;
            };
            let facts = witness.facts.iter();
            let mut entries = Vec::from_iter(facts.filter_map(|fact| KeyFact::new(&plan, fact)));
            entries.extend_from_slice(event);
            entries.sort();
            return Some(Witness {
                time_ms,
                score: evaluate_entries(&plan, time_ms, &entries)?,
                facts: (entries.iter().rev())
                    .map(|entry| reader.build_fact(entry))
                    .collect(),
            });
        }
        None
    }

    /// Returns the earliest witness of `episode` once a later fact adds a site or a host to those of
    /// `witness`. It uses no cache and defers no reads.
    pub fn find_later_witness(
        &mut self,
        episode: &Episode,
        witness: &Witness,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Option<Witness> {
        let plan = self.find_bounds(episode)?.rule.plan.clone();
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |source| is_visible(source),
        };
        let get_origin =
            |source: Source, provenance: Provenance| (source.site, provenance.get_host());
        let origins: BTreeSet<_> = (witness.facts.iter())
            .map(|fact| get_origin(fact.source, fact.contribution.provenance))
            .collect();
        let end_ms = episode.get_time_range().end;
        let mut times = witness.time_ms + 1..end_ms;
        while !times.is_empty() {
            let page =
                reader.read_entries(&mut times, Direction::Ascending, reader.store.page_size);
            if let Some(entry) = (page.iter())
                .find(|entry| !origins.contains(&get_origin(entry.source, entry.provenance)))
            {
                let window = entry.time_ms..end_ms;
                return prove_crossing(&mut Partial::default(), &mut reader, &window, u64::MAX)
                    .ok();
            }
        }
        None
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
