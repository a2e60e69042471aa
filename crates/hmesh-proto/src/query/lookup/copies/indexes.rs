//! Finding the copies that give a witness's events other hosts or other identities.
//!
//! Nearly every witness has two hosts, so this search is cheap: the key's owner asks only the holders that may
//! have such a copy and whose facts it has not loaded, and each answers from its index. No member is polled, and
//! no request goes on to a vessel. A step that is late is given up, and the console's check repeats the search.

use std::collections::BTreeSet;

use hmesh_correlate::Fact;
use hmesh_identity::SiteId;
use hmesh_verdict::MAX_PROVEN_FACTS;

use super::fan_out::FanOut;
use super::route::{Destination, needs_archive};
use super::step::Step;
use super::suspects::WindowFacts;

/// A decider's wait for the aliases of its hosts: several round trips between shore sites.
const ALIAS_TIMEOUT_MS: i64 = 1000;
/// Leaves a second of an alert's 5 s.
pub const SLOW_PEER_TIMEOUT_MS: i64 = 4000;

impl FanOut<'_, '_> {
    /// Returns when `step`, which leads to another index, is given up. Marks can change a score, so they get the
    /// task's whole time. A peer that is known to be slow, and not gone, gets [`SLOW_PEER_TIMEOUT_MS`].
    pub fn get_index_deadline_ms(&self, step: &Step) -> i64 {
        let (context, task) = (&*self.parts.context, &self.task);
        let mut sites = (step.destination.get_site().into_iter()).chain([context.identity.site]);
        let is_slow = step.is_extended
            || sites
                .any(|site| !context.directory.is_vessel(site) && context.is_site_lagging(site));
        let timeout_ms = match is_slow {
            true => SLOW_PEER_TIMEOUT_MS,
            false if task.is_relayed || !task.query.marks.is_empty() => return task.deadline_ms,
            false => (ALIAS_TIMEOUT_MS + context.links.slack_ms).min(SLOW_PEER_TIMEOUT_MS),
        };
        task.started_ms + timeout_ms
    }

    /// Returns the facts in the index of `site`, or with `None` of the ring, of the nodes that may have one of the
    /// events under another identity.
    pub fn load_paired_facts(&mut self, site: Option<SiteId>) -> Vec<Fact> {
        let (rule, query) = (&self.task.rule, &self.task.query);
        (self.parts.get_engine(site)).map_or(Vec::new(), |engine| {
            engine.load_paired_facts(rule, &query.key, &query.events, &query.marks)
        })
    }

    /// Returns the copies of the events in the index of `site`, or with `None` of the ring, and the paired facts.
    fn load_copies_and_pairs(&mut self, site: Option<SiteId>) -> Vec<Fact> {
        let query = &self.task.query;
        let mut facts = (self.parts.get_engine(site)).map_or(Vec::new(), |engine| {
            WindowFacts::load_copies(engine, &query.key, &query.events)
        });
        facts.extend(self.load_paired_facts(site));
        facts
    }

    /// Adds the proofs of as many of `facts` as one message holds.
    pub fn prove_facts(&mut self, facts: &[Fact]) {
        let known = &self.task.query.known;
        let positions = (facts.iter().map(|fact| fact.source.into()))
            .filter(|position| !known.contains(*position));
        let positions = positions.take(MAX_PROVEN_FACTS).collect();
        self.task.add_proof(self.parts.context, positions);
    }

    /// Answers as a holder of `site`.
    pub fn search_site_index(&mut self, site: SiteId) {
        let facts = self.load_copies_and_pairs(Some(site));
        self.prove_facts(&facts);
        let context = &*self.parts.context;
        if context.is_own_site(site) && needs_archive(context, &self.task.query) {
            self.open_step(Destination::ArchiveIndex, false);
        }
    }

    /// Asks the key's owner, which may be this node, for what the indexes of other sites than `asking_site` have.
    pub fn ask_owner_indexes(&mut self, asking_site: Option<SiteId>) {
        self.open_step(Destination::OwnerIndexes(asking_site), false);
    }

    /// Answers as the key's owner.
    pub fn search_fleet_indexes(&mut self, asking_site: Option<SiteId>) {
        let (rule, query) = (&self.task.rule, &self.task.query);
        let Some((oldest, newest)) = query.events.first().zip(query.events.last()) else {
            return;
        };
        let (episode, oldest_ms) = (rule.get_episode(&query.key, newest.time_ms), oldest.time_ms);
        // A further verdict raises no further alert. So a scanner costs one search, and not one for each site.
        if asking_site.is_some()
            && (self.parts.ring).check_summaries(|owner| owner.get_watches().is_decided(&episode))
        {
            return;
        }
        let facts = self.load_copies_and_pairs(None);
        let mut sites = self.list_unknown_sites(oldest_ms);
        sites.extend(facts.iter().map(|fact| SiteId(fact.source.site)));
        sites.retain(|site| Some(*site) != asking_site);
        self.ask_holder_indexes(sites);
    }

    /// As the ring's decider, asks the sites whose facts from `since_ms` on its own index may lack.
    pub fn ask_unknown_sites(&mut self, since_ms: i64) {
        let sites = self.list_unknown_sites(since_ms);
        self.ask_holder_indexes(sites);
    }

    fn ask_holder_indexes(&mut self, sites: BTreeSet<SiteId>) {
        for site in sites {
            self.open_step(Destination::HolderIndex(site), false);
        }
    }

    /// Returns the sites that may have facts which the ring's index lacks: from `since_ms` on, or in the times that
    /// the query's marks need.
    fn list_unknown_sites(&mut self, since_ms: i64) -> BTreeSet<SiteId> {
        let (rule, query) = (&self.task.rule, &self.task.query);
        let newest_ms = query.events.last().map_or(0, |event| event.time_ms);
        let start_ms = match &query.marks[..] {
            [] => since_ms,
            marks => rule.get_paired_times(&query.key, newest_ms, marks).start,
        };
        let Some(summaries) = self.parts.ring.get_summaries() else {
            return BTreeSet::new();
        };
        let mut sites = summaries.list_unloaded_sites(rule, &query.key, &(start_ms..newest_ms + 1));
        if !rule.is_site_local_key(&query.key) {
            // A congested site's feed to a new owner stays incomplete, so it would delay every alert (P2).
            let directory = &self.parts.context.directory;
            sites.extend(directory.list_sites().into_iter().filter(|site| {
                !summaries.is_feed_complete(*site) && !directory.avoided_sites.contains(site)
            }));
        }
        sites
    }
}
