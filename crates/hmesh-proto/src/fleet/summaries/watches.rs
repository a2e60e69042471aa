//! An owner's candidates, and when each starts to fetch facts.
//!
//! A watch waits for the nodes that should decide first, so that their verdict saves its traffic. Once
//! started, it extends to every site that contributes, and ends only with a checked verdict, or when its
//! window expires: a saturated summary does not show further events.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, RuleId, RuleSet};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;

use crate::wire::{EpisodePrefix, KeySelector, PageEnd, SummaryRequest};

/// The time for a claimed verdict to arrive and be checked.
const VERDICT_TIMEOUT_MS: i64 = 2000;
/// Bounds the work of one call, and the rate at which a handoff asks for old verdicts and facts.
const MAX_DUE_WATCHES: usize = 16;

/// The requests that the watches have caused, each for the feed of a site.
pub type Requests = Vec<(SiteId, SummaryRequest)>;

pub struct Watch {
    id: u64,
    selector: KeySelector,
    /// The sites that may have evidence, each with the end of its last page on the present feed.
    pub sites: BTreeMap<SiteId, Option<PageEnd>>,
    created_ms: i64,
    /// `None` once the watch has started.
    due_ms: Option<i64>,
    has_requested_verdict: bool,
}

impl Watch {
    pub fn is_started(&self) -> bool {
        self.due_ms.is_none()
    }

    /// Neither a storm of one rule nor a handoff delays the other watches.
    fn get_queue(&self) -> (usize, RuleId) {
        (self.selector.priority as usize, self.selector.key.rule)
    }

    fn build_request(&self, site: SiteId) -> (SiteId, SummaryRequest) {
        let (id, selector) = (self.id, self.selector.clone());
        (site, SummaryRequest::Watch { id, selector })
    }
}

#[derive(Default)]
pub struct Watches {
    pub requests: Requests,
    /// The number of watches that have started.
    pub started_count: u64,
    watches: BTreeMap<Episode, Watch>,
    episodes: BTreeMap<u64, Episode>,
    /// The due time and the id of each watch that has not started, by [`Watch::get_queue`].
    schedules: BTreeMap<(usize, RuleId), BTreeSet<(i64, u64)>>,
    decided: BTreeSet<Episode>,
    /// The episodes of which a site claims to have a verdict.
    claims: FxHashMap<EpisodePrefix, SiteId>,
    last_id: u64,
}

impl Watches {
    pub fn get_watch(&self, episode: &Episode) -> Option<&Watch> {
        self.watches.get(episode)
    }

    pub fn is_decided(&self, episode: &Episode) -> bool {
        self.decided.contains(episode)
    }

    pub fn add_claims(&mut self, site: SiteId, prefixes: Vec<EpisodePrefix>) {
        /// Further claims are ignored, which costs only traffic.
        const MAX_CLAIMS: usize = 1 << 20;
        let room = MAX_CLAIMS.saturating_sub(self.claims.len());
        (self.claims).extend(prefixes.into_iter().take(room).map(|prefix| (prefix, site)));
    }

    /// Watches `episode` with `selector` at `sites`, `wait_ms` after it first was a candidate.
    pub fn add_candidate(
        &mut self,
        (episode, selector): (Episode, KeySelector),
        sites: impl Iterator<Item = SiteId>,
        (clock_ms, wait_ms): (i64, i64),
    ) {
        let watch = self.watches.entry(episode).or_insert_with_key(|episode| {
            self.last_id += 1;
            self.episodes.insert(self.last_id, episode.clone());
            Watch {
                id: self.last_id,
                selector,
                sites: BTreeMap::new(),
                created_ms: clock_ms,
                due_ms: Some(i64::MAX),
                has_requested_verdict: false,
            }
        });
        for site in sites {
            if let Entry::Vacant(entry) = watch.sites.entry(site) {
                entry.insert(None);
                (self.requests).extend(watch.is_started().then(|| watch.build_request(site)));
            }
        }
        let due_ms = watch.created_ms + wait_ms;
        if let Some(former_ms) = watch
            .due_ms
            .filter(|ms| due_ms < *ms && !watch.has_requested_verdict)
        {
            let schedule = self.schedules.entry(watch.get_queue()).or_default();
            schedule.remove(&(former_ms, watch.id));
            schedule.insert((due_ms, watch.id));
            watch.due_ms = Some(due_ms);
        }
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        (self
            .schedules
            .values()
            .filter_map(|schedule| Some(schedule.first()?.0)))
        .min()
    }

    /// Starts some of the due watches, or first asks for their claimed verdicts.
    pub fn start_due_watches(&mut self, clock_ms: i64) {
        for schedule in self.schedules.values_mut() {
            let due = schedule.extract_if(..(clock_ms + 1, 0), |_| true);
            for (_, id) in Vec::from_iter(due.take(MAX_DUE_WATCHES)) {
                let episode = &self.episodes[&id];
                let watch = self.watches.get_mut(episode).expect("an id has a watch");
                let claim =
                    (episode.get_id().first_chunk()).and_then(|prefix| self.claims.remove(prefix));
                if let Some(site) = claim.filter(|_| !watch.has_requested_verdict) {
                    watch.has_requested_verdict = true;
                    schedule.insert((*watch.due_ms.insert(clock_ms + VERDICT_TIMEOUT_MS), id));
                    self.requests
                        .push((site, SummaryRequest::RequestVerdict(episode.clone())));
                } else {
                    watch.due_ms = None;
                    self.started_count += 1;
                    (self.requests)
                        .extend(watch.sites.keys().map(|site| watch.build_request(*site)));
                }
            }
        }
    }

    /// Sends the started watches of `site` again, for a feed that has none.
    pub fn repeat_watches(&mut self, site: SiteId) {
        self.claims.retain(|_, claimant| *claimant != site);
        for watch in self.watches.values_mut().filter(|watch| watch.is_started()) {
            if let Some(end) = watch.sites.get_mut(&site) {
                *end = None;
                self.requests.push(watch.build_request(site));
            }
        }
    }

    pub fn handle_page(&mut self, site: SiteId, id: u64, end: PageEnd) {
        let watch = (self.episodes.get(&id)).and_then(|episode| self.watches.get_mut(episode));
        if let Some(state) = watch.and_then(|watch| watch.sites.get_mut(&site)) {
            *state = Some(end);
            let request = (site, SummaryRequest::RequestPage { id });
            self.requests
                .extend((end == PageEnd::Unfinished).then_some(request));
        }
    }

    /// Ends the watch of an episode whose verdict this node has checked or written.
    pub fn mark_decided(&mut self, episode: &Episode) {
        self.decided.insert(episode.clone());
        self.remove_watch(episode);
    }

    fn remove_watch(&mut self, episode: &Episode) {
        let Some(watch) = self.watches.remove(episode) else {
            return;
        };
        let id = watch.id;
        self.episodes.remove(&id);
        if let Some(due_ms) = watch.due_ms {
            (self.schedules.entry(watch.get_queue()).or_default()).remove(&(due_ms, id));
        } else {
            let sites = watch.sites.into_keys();
            (self.requests).extend(sites.map(|site| (site, SummaryRequest::Unwatch { id })));
        }
    }

    /// Forgets the watches and the decisions of the episodes that fail `is_kept`.
    pub fn retain_episodes(&mut self, is_kept: impl Fn(&Episode) -> bool) {
        self.decided.retain(&is_kept);
        for episode in Vec::from_iter(
            self.watches
                .keys()
                .filter(|episode| !is_kept(episode))
                .cloned(),
        ) {
            self.remove_watch(&episode);
        }
    }

    /// Forgets all watches without a request, and the decisions that `rules` have no episode for.
    pub fn reset_watches(&mut self, rules: &RuleSet) {
        let mut decided = std::mem::take(&mut self.decided);
        decided.retain(|episode| {
            (rules.get_rule(episode.key.rule))
                .is_some_and(|rule| rule.timespan_ms() == episode.timespan_ms)
        });
        *self = Self {
            decided,
            started_count: self.started_count,
            ..Self::default()
        };
    }
}
