//! An owner's candidates, and when each starts to fetch facts.
//!
//! A watch waits for the nodes that should decide first, so that their verdict saves its traffic. Once
//! started, it extends to every site that contributes, and ends only with a checked verdict, or when its
//! window expires: a saturated summary does not show further events. If there are many, those without a
//! witness are *suspended*: the owner forgets them, and the holders make each further event a change.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, Key, RuleId, RuleSet};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::wire::{EpisodePrefix, KeySelector, PageEnd, Priority, SummaryRequest};

/// The time for claimed verdicts or a first page to arrive, by [`Priority`]. The backlog channel also
/// carries the stored records.
const ANSWER_TIMEOUTS_MS: [i64; 2] = [2000, 10_000];
/// The watches of one queue that await an answer. Further ones wait, so that a handoff or a storm
/// requests verdicts and facts only as fast as they arrive.
const MAX_UNANSWERED_WATCHES: usize = 256;

/// At the limit of started watches, another waits this long for room. It then starts anyway, because the
/// others may wait for a site that is cut off.
const ROOM_TIMEOUT_MS: i64 = 60_000;
/// In a *storm*, this many verdicts of one rule arrive in each [`STORM_PERIOD_MS`]. The first owners then
/// lag by more than the wait by rank, and the others would repeat their work in the same order. So those
/// start no watch of the rule until the storm ends, or for [`MAX_STORM_WAIT_MS`].
const STORM_VERDICT_COUNT: usize = 32;
const STORM_PERIOD_MS: i64 = 2000;
const MAX_STORM_WAIT_MS: i64 = 30_000;
/// A rule with less than this share of the limit of started watches does not wait for room.
const RESERVED_SHARE_DIVISOR: usize = 64;
/// From an eighth of the limit on, a watch is suspended after this long without a fact.
const IDLE_TIMEOUT_MS: i64 = 3_600_000;
/// Near the limit, any watch is suspended this long after its last page.
const MIN_RUNNING_MS: i64 = 5000;

/// The requests that the watches have caused, each for the feed of a site.
pub type Requests = Vec<(SiteId, SummaryRequest)>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Scheduled,
    /// This many sites have claimed a verdict, and have yet to send it.
    AwaitingVerdicts(usize),
    AwaitingFirstPage,
    Running,
}

/// How much of one site's stored facts a watch has received on the present feed.
#[derive(Clone, Copy, Default)]
pub struct SiteProgress {
    /// What followed the last page.
    pub end: Option<PageEnd>,
    /// The time of the oldest fact in the pages.
    pub oldest_ms: Option<i64>,
}

pub struct Watch {
    id: u64,
    selector: KeySelector,
    /// The sites that may have evidence.
    pub sites: BTreeMap<SiteId, SiteProgress>,
    /// Whether another owner ranks first.
    is_standby: bool,
    created_ms: i64,
    /// When a summary or a new fact last changed the candidate.
    pub changed_ms: i64,
    /// When it last had a page.
    page_ms: i64,
    stage: Stage,
    /// The end of `stage`, unless that is [`Stage::Running`].
    deadline_ms: i64,
}

impl Watch {
    pub fn is_started(&self) -> bool {
        matches!(self.stage, Stage::AwaitingFirstPage | Stage::Running)
    }

    fn build_request(&self, site: SiteId) -> (SiteId, SummaryRequest) {
        let (id, selector) = (self.id, self.selector.clone());
        (site, SummaryRequest::Watch { id, selector })
    }
}

/// The deadlines and ids of the watches of one rule and priority, at the first or at the other ranks.
#[derive(Default)]
struct Queue {
    scheduled: BTreeSet<(i64, u64)>,
    unanswered: BTreeSet<(i64, u64)>,
    /// The watches that have left `scheduled`.
    started_count: usize,
    /// The start of a period of [`STORM_PERIOD_MS`], and the verdicts that have arrived in it.
    verdict_period: (i64, usize),
    /// The end of a storm, unless further verdicts arrive.
    storm_end_ms: i64,
}

impl Queue {
    fn record_verdict(&mut self, clock_ms: i64) {
        let (start_ms, count) = &mut self.verdict_period;
        if clock_ms - *start_ms >= STORM_PERIOD_MS {
            (*start_ms, *count) = (clock_ms, 0);
        }
        *count += 1;
        if *count >= STORM_VERDICT_COUNT {
            self.storm_end_ms = clock_ms + STORM_PERIOD_MS;
        }
    }

    /// Returns the next deadline, and its watch. A scheduled one waits `delay_ms` longer.
    fn find_next(&self, delay_ms: i64) -> Option<(i64, u64)> {
        let scheduled = (self.scheduled.first())
            .filter(|_| self.unanswered.len() < MAX_UNANSWERED_WATCHES)
            .map(|(due_ms, id)| {
                let storm_end_ms = self
                    .storm_end_ms
                    .min(due_ms.saturating_add(MAX_STORM_WAIT_MS));
                (due_ms.saturating_add(delay_ms).max(storm_end_ms), *id)
            });
        (self
            .unanswered
            .first()
            .copied()
            .into_iter()
            .chain(scheduled))
        .min()
    }
}

/// Neither a storm of one rule nor a handoff delays the other watches.
#[derive(Default)]
struct Queues(BTreeMap<(usize, RuleId, bool), Queue>);

impl Queues {
    fn get_queue(&mut self, selector: &KeySelector, is_standby: bool) -> &mut Queue {
        let key = (selector.priority as usize, selector.key.rule, is_standby);
        self.0.entry(key).or_default()
    }

    fn count_started(&self) -> usize {
        self.0.values().map(|queue| queue.started_count).sum()
    }

    /// Iterates over the next deadline of each queue, with at most `max_count` started watches.
    fn iter_deadlines(&self, max_count: usize) -> impl Iterator<Item = (i64, u64)> {
        let is_full = self.count_started() >= max_count;
        self.0.values().filter_map(move |queue| {
            let must_wait = is_full && queue.started_count > max_count / RESERVED_SHARE_DIVISOR;
            queue.find_next(i64::from(must_wait) * ROOM_TIMEOUT_MS)
        })
    }

    fn get_set(&mut self, watch: &Watch) -> Option<&mut BTreeSet<(i64, u64)>> {
        let queue = self.get_queue(&watch.selector, watch.is_standby);
        match watch.stage {
            Stage::Scheduled => Some(&mut queue.scheduled),
            Stage::AwaitingVerdicts(_) | Stage::AwaitingFirstPage => Some(&mut queue.unanswered),
            Stage::Running => None,
        }
    }

    fn remove_watch(&mut self, watch: &Watch) {
        self.get_queue(&watch.selector, watch.is_standby)
            .started_count -= usize::from(watch.stage != Stage::Scheduled);
        if let Some(set) = self.get_set(watch) {
            set.remove(&(watch.deadline_ms, watch.id));
        }
    }

    fn set_stage(&mut self, watch: &mut Watch, stage: Stage, deadline_ms: i64) {
        self.remove_watch(watch);
        (watch.stage, watch.deadline_ms) = (stage, deadline_ms);
        self.get_queue(&watch.selector, watch.is_standby)
            .started_count += usize::from(stage != Stage::Scheduled);
        if let Some(set) = self.get_set(watch) {
            set.insert((deadline_ms, watch.id));
        }
    }
}

#[derive(Default)]
pub struct Watches {
    pub requests: Requests,
    /// The number of watches that have started since the caller last reset this.
    pub started_count: u64,
    watches: BTreeMap<Episode, Watch>,
    episodes: BTreeMap<u64, Episode>,
    queues: Queues,
    decided: BTreeSet<Episode>,
    /// The sites that claim to have a verdict of an episode.
    claims: FxHashMap<EpisodePrefix, SmallVec<[SiteId; 3]>>,
    last_id: u64,
    /// Suspensions keep the started watches below this.
    max_running_count: usize,
    /// The limit of the started watches, and of the scheduled ones of each queue.
    max_count: usize,
    /// The last watch that was tested for a suspension.
    last_tested_id: Option<u64>,
}

impl Watches {
    pub fn new(max_running_count: usize) -> Self {
        Self {
            max_running_count,
            max_count: max_running_count.max(MAX_UNANSWERED_WATCHES),
            ..Self::default()
        }
    }

    /// Whether the queue of `selector` takes another watch, or `episode` has one.
    pub fn has_room(
        &mut self,
        episode: &Episode,
        selector: &KeySelector,
        is_standby: bool,
    ) -> bool {
        self.queues.get_queue(selector, is_standby).scheduled.len() < self.max_count
            || self.watches.contains_key(episode)
    }

    /// Whether all queues are at most half full.
    pub fn has_spare_room(&self) -> bool {
        (self.queues.0.values()).all(|queue| queue.scheduled.len() <= self.max_count / 2)
    }

    /// Whether facts may be in transit for a watch that has been suspended since.
    pub fn may_have_suspended(&self) -> bool {
        self.last_tested_id.is_some()
    }

    /// If many watches have started, suspends some of those that have all their facts, and for which
    /// `is_needed` is false. Returns their number.
    pub fn suspend_watches(&mut self, clock_ms: i64, is_needed: impl Fn(&Episode) -> bool) -> u64 {
        /// Without and with a surplus.
        const TESTED_WATCHES: [usize; 2] = [64, 4096];
        let started_count = self.queues.count_started();
        if started_count <= self.max_running_count / 8 {
            return 0;
        }
        let mut surplus_count = started_count.saturating_sub(self.max_running_count * 3 / 4);
        let first_id = self.last_tested_id.unwrap_or(0) + 1;
        let tested = (self.episodes.range(first_id..)).chain(self.episodes.range(..first_id));
        let mut suspended = Vec::new();
        for (id, episode) in tested.take(TESTED_WATCHES[usize::from(surplus_count > 0)]) {
            let watch = &self.watches[episode];
            let is_idle = clock_ms - watch.page_ms.max(watch.changed_ms) >= IDLE_TIMEOUT_MS;
            self.last_tested_id = Some(*id);
            if (is_idle || surplus_count > 0 && clock_ms - watch.page_ms >= MIN_RUNNING_MS)
                && (watch.sites.values()).all(|site| site.end == Some(PageEnd::Complete))
                && watch.stage == Stage::Running
                && !is_needed(episode)
            {
                surplus_count = surplus_count.saturating_sub(1);
                suspended.push(episode.clone());
            }
        }
        for episode in &suspended {
            self.remove_watch(episode, |id| SummaryRequest::Suspend { id });
        }
        suspended.len() as u64
    }

    pub fn get_watch(&self, episode: &Episode) -> Option<&Watch> {
        self.watches.get(episode)
    }

    pub fn has_id(&self, id: u64) -> bool {
        self.episodes.contains_key(&id)
    }

    /// Whether a watch has yet to start, or to get a page.
    pub fn is_loading(&self) -> bool {
        let is_loading = |site: &SiteProgress| matches!(site.end, None | Some(PageEnd::Unfinished));
        self.poll_timeout().is_some()
            || (self.watches.values()).any(|watch| watch.sites.values().any(is_loading))
    }

    pub fn count_watches(&self) -> usize {
        self.watches.len()
    }

    pub fn is_decided(&self, episode: &Episode) -> bool {
        self.decided.contains(episode)
    }

    pub fn add_claims(&mut self, site: SiteId, prefixes: Vec<EpisodePrefix>) {
        /// Further claims are ignored, which costs only traffic.
        const MAX_CLAIMS: usize = 1 << 20;
        let room = MAX_CLAIMS.saturating_sub(self.claims.len());
        for prefix in prefixes.into_iter().take(room) {
            let sites = self.claims.entry(prefix).or_default();
            if sites.len() < sites.inline_size() && !sites.contains(&site) {
                sites.push(site);
            }
        }
    }

    /// Watches `episode` with `selector` at `sites`, `wait_ms` after it first was a candidate.
    pub fn add_candidate(
        &mut self,
        (episode, selector): (Episode, KeySelector),
        sites: impl Iterator<Item = SiteId>,
        (clock_ms, wait_ms): (i64, i64),
        is_standby: bool,
    ) {
        let priority = selector.priority;
        let watch = self.watches.entry(episode).or_insert_with_key(|episode| {
            self.last_id += 1;
            self.episodes.insert(self.last_id, episode.clone());
            Watch {
                id: self.last_id,
                selector,
                sites: BTreeMap::new(),
                is_standby,
                created_ms: clock_ms,
                changed_ms: clock_ms,
                page_ms: clock_ms,
                stage: Stage::Scheduled,
                deadline_ms: i64::MAX,
            }
        });
        for site in sites {
            if let Entry::Vacant(entry) = watch.sites.entry(site) {
                entry.insert(SiteProgress::default());
                (self.requests).extend(watch.is_started().then(|| watch.build_request(site)));
            }
        }
        watch.changed_ms = clock_ms;
        if watch.stage == Stage::Scheduled {
            if priority == Priority::Live {
                self.queues.remove_watch(watch);
                watch.selector.priority = priority;
            }
            let due_ms = watch.deadline_ms.min(watch.created_ms + wait_ms);
            self.queues.set_stage(watch, Stage::Scheduled, due_ms);
        }
    }

    /// Notes that `site` has sent a verdict of `episode`. If that `needs_facts` to be checked, a watch that has
    /// yet to start asks for it again, because only the latest of such verdicts are kept.
    pub fn record_verdict(
        &mut self,
        (site, episode): (SiteId, &Episode),
        needs_facts: bool,
        clock_ms: i64,
    ) {
        let stage = self.watches.get(episode).map(|watch| watch.stage);
        // An answer to a request shows no progress of another owner.
        if matches!(stage, Some(Stage::AwaitingVerdicts(_))) {
            return;
        }
        for priority in [Priority::Live, Priority::Backlog] {
            if let Some(queue) =
                (self.queues.0).get_mut(&(priority as usize, episode.key.rule, true))
            {
                queue.record_verdict(clock_ms);
            }
        }
        if needs_facts && stage == Some(Stage::Scheduled) {
            self.add_claims(
                site,
                Vec::from_iter(episode.get_id().first_chunk().copied()),
            );
        }
    }

    /// Ends the wait as a standby of the watches for which this owner `is_first` now.
    pub fn promote_watches(&mut self, is_first: impl Fn(&Episode) -> bool) {
        for (episode, watch) in &mut self.watches {
            if watch.is_standby && watch.stage == Stage::Scheduled && is_first(episode) {
                self.queues.remove_watch(watch);
                watch.is_standby = false;
                self.queues
                    .set_stage(watch, Stage::Scheduled, watch.deadline_ms);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        Some(self.queues.iter_deadlines(self.max_count).min()?.0)
    }

    /// Advances the watches whose stage has ended.
    pub fn start_due_watches(&mut self, clock_ms: i64) {
        loop {
            let is_due = |(deadline_ms, _): &(i64, u64)| *deadline_ms <= clock_ms;
            let Some((_, id)) = self.queues.iter_deadlines(self.max_count).find(is_due) else {
                return;
            };
            let episode = &self.episodes[&id];
            let watch = self.watches.get_mut(episode).expect("an id has a watch");
            let priority = watch.selector.priority;
            let claimants = (episode.get_id().first_chunk())
                .filter(|_| watch.stage == Stage::Scheduled)
                .and_then(|prefix| self.claims.remove(prefix));
            let stage = if let Some(sites) = claimants {
                let episode = episode.clone();
                let request = SummaryRequest::RequestVerdicts {
                    id,
                    episode,
                    priority,
                };
                (self.requests).extend(sites.iter().map(|site| (*site, request.clone())));
                Stage::AwaitingVerdicts(sites.len())
            } else if watch.is_started() {
                Stage::Running
            } else {
                let (alert_id, age_ms) =
                    (hex::encode(episode.get_id()), clock_ms - watch.created_ms);
                tracing::debug!(
                    alert_id,
                    age_ms,
                    site_count = watch.sites.len(),
                    "started a watch"
                );
                self.started_count += 1;
                (self.requests).extend(watch.sites.keys().map(|site| watch.build_request(*site)));
                Stage::AwaitingFirstPage
            };
            let deadline_ms = clock_ms + ANSWER_TIMEOUTS_MS[priority as usize];
            self.queues.set_stage(watch, stage, deadline_ms);
        }
    }

    /// Notes that a site has sent its claimed verdicts, none of which has ended the watch `id`.
    pub fn handle_verdicts_end(&mut self, id: u64, clock_ms: i64) {
        let watch = (self.episodes.get(&id)).and_then(|episode| self.watches.get_mut(episode));
        if let Some(watch) = watch
            && let Stage::AwaitingVerdicts(count @ 1..) = watch.stage
        {
            let deadline_ms = [watch.deadline_ms, clock_ms][usize::from(count == 1)];
            (self.queues).set_stage(watch, Stage::AwaitingVerdicts(count - 1), deadline_ms);
        }
    }

    /// Forgets what `site` has claimed on a feed that has ended.
    pub fn remove_claims(&mut self, site: SiteId) {
        self.claims.retain(|_, sites| {
            sites.retain(|claimant| *claimant != site);
            !sites.is_empty()
        });
    }

    /// Sends the started watches of `site` again, so that they load their facts from the start.
    pub fn repeat_watches(&mut self, site: SiteId) {
        for watch in self.watches.values_mut().filter(|watch| watch.is_started()) {
            if let Some(progress) = watch.sites.get_mut(&site) {
                *progress = SiteProgress::default();
                self.requests.push(watch.build_request(site));
            }
        }
    }

    /// Records a page from `site`, and requests the next. Returns the episode of the watch `id`.
    pub fn handle_page(
        &mut self,
        (site, id): (SiteId, u64),
        page: SiteProgress,
        clock_ms: i64,
    ) -> Option<&Episode> {
        let episode = self.episodes.get(&id)?;
        let watch = (self.watches.get_mut(episode)).filter(|watch| watch.is_started())?;
        *watch.sites.get_mut(&site)? = page;
        watch.page_ms = clock_ms;
        self.queues.set_stage(watch, Stage::Running, i64::MAX);
        let request = (site, SummaryRequest::RequestPage { id });
        (self.requests).extend((page.end == Some(PageEnd::Unfinished)).then_some(request));
        Some(episode)
    }

    pub fn record_new_fact(&mut self, key: &Key, clock_ms: i64) {
        let build_bound = |window| Episode {
            key: key.clone(),
            window,
            timespan_ms: 0,
        };
        for (_, watch) in (self.watches).range_mut(build_bound(i64::MIN)..build_bound(i64::MAX)) {
            watch.changed_ms = clock_ms;
        }
    }

    /// Ends the watch of an episode whose verdict this node has checked or written.
    pub fn mark_decided(&mut self, episode: &Episode) {
        self.decided.insert(episode.clone());
        self.remove_watch(episode, |id| SummaryRequest::Unwatch { id });
    }

    fn remove_watch(&mut self, episode: &Episode, build_request: fn(u64) -> SummaryRequest) {
        let Some(watch) = self.watches.remove(episode) else {
            return;
        };
        let id = watch.id;
        self.episodes.remove(&id);
        self.queues.remove_watch(&watch);
        if watch.is_started() {
            let sites = watch.sites.into_keys();
            (self.requests).extend(sites.map(|site| (site, build_request(id))));
        }
    }

    /// Forgets the watches and the decisions of the episodes that fail `is_kept`.
    pub fn retain_episodes(&mut self, is_kept: impl Fn(&Episode) -> bool) {
        self.decided.retain(&is_kept);
        let episodes = self.watches.keys().filter(|episode| !is_kept(episode));
        for episode in Vec::from_iter(episodes.cloned()) {
            self.remove_watch(&episode, |id| SummaryRequest::Unwatch { id });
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
            ..Self::new(self.max_running_count)
        };
    }
}
