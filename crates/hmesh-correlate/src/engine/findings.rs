//! Windows in which a rule's condition holds without two sources.
//!
//! They need no counters of their own. For a rule with findings, the filters let a single source pass until
//! the episode's search has seen the condition hold. That search then reports a *finding candidate*.

use std::task::{Poll, ready};

use super::scope::FactClassifier;
use super::watch::Partials;
use super::{Engine, ScopedSearch};
use crate::{Episode, Witness};

impl Engine {
    /// Makes the engine report finding candidates, which the caller must then drain. It must be called
    /// before the first insert.
    pub fn enable_findings(&mut self) {
        self.store.is_reporting_findings = true;
        for bounds in self.bounds.iter_mut() {
            bounds.has_findings = self.store.has_findings(bounds.rule.id());
        }
    }

    /// Returns an episode whose condition held without two sources in a search of it. It may be returned
    /// again after each further search.
    pub fn poll_finding_candidate(&mut self) -> Option<Episode> {
        self.finding_candidates.pop_first()
    }

    /// Like [`Self::poll_scoped_witness`], but the witness need not have two sources.
    pub fn poll_finding_witness(
        &mut self,
        episode: &Episode,
        search: &mut ScopedSearch,
        classify: FactClassifier<'_>,
    ) -> Poll<Option<Witness>> {
        let Some(bounds) = self
            .find_bounds(episode)
            .filter(|bounds| bounds.has_findings)
        else {
            return Poll::Ready(None);
        };
        let plan = bounds.rule.to_finding_rule().plan;
        let witness = ready!(self.poll_plan_witness(plan, episode, search, classify));
        if witness.is_none() {
            // The condition held only with ignored facts, so the same source may yet meet it.
            self.reopen_finding(episode);
        }
        Poll::Ready(witness)
    }

    /// Makes the next fact of `episode` cause another search, even if it is of the same source.
    pub fn reopen_finding(&mut self, episode: &Episode) {
        if self.find_bounds(episode).is_some() {
            self.get_watch(episode).shortfall = Default::default();
        }
    }

    /// Queues `episode` for [`Self::poll_finding_candidate`] if the last search of `partials` says so.
    pub(super) fn enqueue_if_finding(&mut self, episode: &Episode, partials: &mut Partials) {
        let mut has_finding = std::mem::take(&mut partials.unmasked.has_finding);
        if let Some(masked) = &mut partials.masked {
            has_finding |= std::mem::take(&mut masked.partial.has_finding);
        }
        if has_finding {
            self.finding_candidates.insert(episode.clone());
        }
    }

    /// Applies a pack that switches the findings of unchanged rules on or off. Those that it switches on are
    /// evaluated for their last timespan.
    pub(super) fn update_finding_rules(&mut self) {
        for slot in 0..self.bounds.iter().len() {
            let bounds = &mut self.bounds[slot];
            let has_findings = self.store.has_findings(bounds.rule.id());
            if !std::mem::replace(&mut bounds.has_findings, has_findings) && has_findings {
                let rule = bounds.rule.clone();
                let start_ms = bounds.newest_ms.saturating_sub(rule.timespan_ms());
                self.entities.update_records(|record| {
                    let watches = record.watches.iter_mut().filter(|watch| watch.slot == slot);
                    watches.for_each(|watch| watch.reset_search());
                });
                self.start_backfill(&rule, start_ms);
            }
        }
    }
}
