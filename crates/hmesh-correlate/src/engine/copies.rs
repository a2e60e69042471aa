//! Episodes that fail only the two-source test, because of copies of events in several sites.
//!
//! Copies are the only facts that can make an episode absent. A caller whose facts are
//! unauthenticated must therefore check the copies, and evaluate again without the false ones.

use super::Engine;
use super::reader::KeyReader;
use super::watch::Partials;
use crate::evaluator::{has_several_nodes, split_by_time};
use crate::{Direction, Episode, Fact};

/// Bounds the queue of a caller that never calls [`Engine::poll_copied_episode`].
const MAX_COPIED_EPISODES: usize = 1 << 16;

impl Engine {
    /// Returns an episode whose condition held in an evaluation, on facts of several sites, while
    /// one node had a copy of every event.
    pub fn poll_copied_episode(&mut self) -> Option<Episode> {
        self.copied_episodes.pop_first()
    }

    /// Returns an episode whose condition held on facts of several nodes, one of which had every event.
    pub fn poll_single_source_episode(&mut self) -> Option<Episode> {
        self.single_source_episodes.pop_first()
    }

    /// Whether [`Self::poll_copied_episode`] or [`Self::poll_single_source_episode`] has yet to return `episode`.
    pub fn has_queued_copies(&self, episode: &Episode) -> bool {
        self.copied_episodes.contains(episode) || self.single_source_episodes.contains(episode)
    }

    /// Queues `episode` for [`Self::poll_copied_episode`] if the last search of `partials` says so.
    pub(super) fn enqueue_if_copied(&mut self, episode: &Episode, partials: &mut Partials) {
        if std::mem::take(&mut partials.unmasked.has_single_source)
            && self.single_source_episodes.len() < MAX_COPIED_EPISODES
        {
            self.single_source_episodes.insert(episode.clone());
        }
        let mut is_copied = partials.unmasked.take_copied_flag();
        if let Some(masked) = &mut partials.masked {
            is_copied |= masked.partial.take_copied_flag();
        }
        if is_copied && self.copied_episodes.len() < MAX_COPIED_EPISODES {
            self.copied_episodes.insert(episode.clone());
        }
    }

    /// Visits, oldest first, the facts of every millisecond in which several nodes have some, and that takes part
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
            classify: None,
            cache: Default::default(),
        };
        while !times.is_empty() && reader.store.read_count < read_limit {
            let page =
                reader.read_entries(&mut times, Direction::Ascending, reader.store.page_size);
            split_by_time(&page)
                .filter(|entries| has_several_nodes(entries))
                .flatten()
                .for_each(|copy| visit(reader.build_fact(copy)));
        }
        (!times.is_empty()).then_some(times.start)
    }
}
