//! A search in which the caller decides how each fact takes part.

use std::sync::Arc;
use std::task::Poll;

use super::Engine;
use super::partial::{Outcome, Partial};
use super::reader::KeyReader;
use super::search::{get_search_budget, prove_crossing};
use crate::plan::Plan;
use crate::{Episode, Fact, Witness};

/// How a fact takes part in a [`ScopedSearch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FactUse {
    /// As in any other search.
    Counted,
    /// Any node may hold another copy of its event, so the test by node ignores that event. It counts
    /// for the condition and for the test by host.
    InGap,
    /// Like [`Self::InGap`], but the test by host takes the hosts of all such facts for one host.
    Aliased,
    /// Its event is counted under another identity, with other rules. It counts for the condition, and
    /// is no source.
    Supplement,
    /// As if it were not stored.
    Ignored,
}

/// Returns the use of a fact, given whether another node has one of the same time, which may be a copy.
pub type FactClassifier<'a> = &'a mut dyn FnMut(&Fact, bool) -> FactUse;

/// The progress of [`Engine::poll_scoped_witness`].
#[derive(Default)]
pub struct ScopedSearch {
    partial: Partial,
    /// The plan with which `partial` was built.
    plan: Option<Arc<Plan>>,
    read_count: u64,
}

impl Engine {
    /// Reads one slice for `search`, whose result is the earliest witness under `classify`. It may miss
    /// the facts that are inserted between two slices, but returns no witness that they refute.
    pub fn poll_scoped_witness(
        &mut self,
        episode: &Episode,
        search: &mut ScopedSearch,
        classify: FactClassifier<'_>,
    ) -> Poll<Option<Witness>> {
        match self.find_bounds(episode) {
            Some(bounds) => {
                self.poll_plan_witness(bounds.rule.plan.clone(), episode, search, classify)
            }
            None => Poll::Ready(None),
        }
    }

    /// Like [`Self::poll_scoped_witness`], under a `plan` of the episode's rule.
    pub(super) fn poll_plan_witness(
        &mut self,
        plan: Arc<Plan>,
        episode: &Episode,
        search: &mut ScopedSearch,
        classify: FactClassifier<'_>,
    ) -> Poll<Option<Witness>> {
        if !(search.plan.replace(plan.clone())).is_none_or(|former| Arc::ptr_eq(&former, &plan)) {
            search.partial = Partial::default();
        }
        let first_read = self.store.read_count;
        let mut reader = KeyReader {
            store: &mut self.store,
            plan: &plan,
            key: &episode.key,
            is_visible: &mut |_| true,
            classify: Some(&mut |fact, has_copies| classify(fact, has_copies)),
            cache: Default::default(),
        };
        let budget = get_search_budget(&plan, self.limits.search_facts);
        let window = episode.get_time_range();
        let result = prove_crossing(&mut search.partial, &mut reader, &window, budget);
        search.read_count += self.store.read_count - first_read;
        match result {
            Ok(witness) => Poll::Ready(Some(witness)),
            Err(Outcome::Suspended) => Poll::Pending,
            Err(_) => {
                self.get_watch(episode).read_count = search.read_count;
                Poll::Ready(None)
            }
        }
    }
}
