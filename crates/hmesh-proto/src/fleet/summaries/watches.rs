//! An owner's candidates, and when each starts to fetch facts.
//!
//! A watch waits for the nodes that should decide first, so that their verdict saves its traffic. Once
//! started, it extends to every site that contributes, and ends only with a checked verdict, or when its
//! window expires: a saturated summary does not show further events. If there are many, those without a
//! witness are *suspended*: the owner forgets them, and the holders make each further event a change.
//!
//! If a rule's horizon has many windows, they need nearly the same facts. So they share one watch.

use std::borrow::Cow;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Engine, Episode, Key, Rule, RuleId, RuleSet};
use hmesh_identity::SiteId;
use hmesh_verdict::VerdictBody;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::page_buffers::PageBuffers;
use super::sample_check::SampleCheck;
use super::watch_queues::{
    MAX_UNANSWERED_WATCHES, QueueEntry, QueueKey, Queues, Stage, WatchClass, WatchKind,
};
use super::watch_requests::{FlowKey, WatchRequests};
use crate::context::{Context, QueueId};
use crate::routing::find_first_owner_queue;
use crate::timing::RANK_WAIT_MS;
use crate::wire::{EpisodePrefix, KeySelector, PageEnd, SummaryRequest};

/// The time for claimed verdicts or a first page to arrive, by [`crate::wire::Priority`]. The backlog channel also
/// carries the stored records.
const ANSWER_TIMEOUTS_MS: [i64; 2] = [2000, 10_000];
/// Claimed verdicts are awaited for up to this many timeouts while their channel delivers other messages.
const MAX_VERDICT_TIMEOUTS: i64 = 15;
/// A watch requests the claimed verdicts of this many of its windows at once.
const MAX_CLAIMED_WINDOWS: usize = 32;
/// From an eighth of the limit on, a watch is suspended after this long without a fact.
const IDLE_TIMEOUT_MS: i64 = 3_600_000;
/// Near the limit, any watch is suspended this long after its last page.
const MIN_RUNNING_MS: i64 = 5000;
/// A watch counts once more for each this many bytes of its key, of which an owner has several copies.
const KEY_BYTES_PER_WEIGHT: usize = 512;
/// The longest time in [`Stage::Deciding`].
const DECISION_TIMEOUT_MS: i64 = 500;
const MIN_SHARED_WINDOWS: i64 = 4;

/// Returns the number of consecutive windows of `rule` that share a watch.
pub fn count_shared_windows(rule: &Rule) -> i64 {
    Some(rule.horizon_ms() / rule.timespan_ms())
        .filter(|count| *count >= MIN_SHARED_WINDOWS)
        .unwrap_or(1)
}

fn get_prefix(episode: &Episode) -> EpisodePrefix {
    *(episode.get_id().first_chunk()).expect("an id is longer than its prefix")
}

/// How much of one site's stored facts a watch has received on the present feed.
#[derive(Clone, Copy, Default)]
pub struct SiteProgress {
    /// What followed the last page.
    pub end: Option<PageEnd>,
    /// The time of the oldest fact in the pages.
    pub oldest_ms: Option<i64>,
    /// Whether the watch has been sent since this progress was reset.
    is_sent: bool,
    /// Whether the holder has the watch.
    is_served: bool,
}

/// The requests for verdicts, and those of a sample check, that a watch awaits before it starts.
struct VerdictRound {
    requests: Vec<(SiteId, u64)>,
    started_ms: i64,
    /// Until when the attestation of a verdict is awaited.
    earliest_end_ms: Option<i64>,
    /// The number of the watch's windows at that time.
    window_count: usize,
}

pub struct Watch {
    entry: QueueEntry,
    selector: KeySelector,
    /// The windows that are candidates, sorted.
    windows: SmallVec<[i64; 1]>,
    /// The sites that may have evidence.
    pub sites: BTreeMap<SiteId, SiteProgress>,
    /// The further sites, which a speculative watch does not ask.
    unasked_sites: BTreeSet<SiteId>,
    created_ms: i64,
    /// When a summary or a new fact last changed the candidate.
    pub changed_ms: i64,
    /// When it last had a page.
    page_ms: i64,
    verdict_round: Option<Box<VerdictRound>>,
    sample_check: Option<Box<SampleCheck>>,
    /// Whether the facts of a sampled verdict's witness are unreachable, or do not confirm it.
    pub has_unconfirmed_sample: bool,
    is_sample_unreachable: bool,
}

impl Watch {
    pub fn is_started(&self) -> bool {
        matches!(
            self.entry.stage,
            Stage::AwaitingFirstPage | Stage::Deciding | Stage::Running
        )
    }

    fn is_waiting(&self) -> bool {
        matches!(self.entry.stage, Stage::Scheduled | Stage::Held(_))
    }

    pub fn get_id(&self) -> u64 {
        self.entry.id
    }

    /// Returns the time below which a site that `is_connected` has yet to send its stored facts.
    pub fn find_loading_end_ms(&self, is_connected: impl Fn(&SiteId) -> bool) -> Option<i64> {
        (self.sites.iter())
            .filter(|(_, progress)| matches!(progress.end, None | Some(PageEnd::Unfinished)))
            .filter(|(site, _)| is_connected(site))
            .map(|(_, progress)| (progress.oldest_ms).map_or(i64::MAX, |ms| ms.saturating_add(1)))
            .max()
    }

    pub fn is_speculative(&self) -> bool {
        self.entry.key.kind == WatchKind::Speculative
    }

    fn get_flow(&self) -> FlowKey {
        let key = self.entry.key;
        (key.class, key.kind, key.rule)
    }

    /// Iterates over the candidates of this watch, whose first episode is `first`.
    pub fn iter_episodes(&self, first: &Episode) -> impl Iterator<Item = Episode> {
        self.windows.iter().map(|&window| Episode {
            window,
            ..first.clone()
        })
    }
}

fn get_watch_mut<'a>(watches: &'a mut BTreeMap<Episode, Watch>, first: &Episode) -> &'a mut Watch {
    watches.get_mut(first).expect("the caller has found it")
}

/// An episode that the summaries do not rule out.
pub struct WatchCandidate {
    pub episode: Episode,
    /// Selects the facts of all episodes that share its watch.
    pub selector: KeySelector,
    pub queue: QueueKey,
    /// The time from its first being a candidate to the start of its watch.
    pub wait_ms: i64,
    /// The sites that may have evidence, and those of them whose previews have a default for it.
    pub sites: BTreeSet<SiteId>,
    pub default_sites: BTreeSet<SiteId>,
}

#[derive(Default)]
pub struct Watches {
    pub requests: WatchRequests,
    pub buffers: PageBuffers,
    /// The number of watches that have started since the caller last reset this.
    pub started_count: u64,
    /// The queue and the creation time of each held watch that has got a verdict, until the caller takes them.
    pub held_verdicts: Vec<(QueueId, i64)>,
    /// The episodes that have joined a started watch, until the caller takes them.
    pub joined_episodes: Vec<Episode>,
    /// By the first of the episodes that share each.
    watches: BTreeMap<Episode, Watch>,
    episodes: BTreeMap<u64, Episode>,
    /// The id of the watch and the window of each candidate.
    prefixes: FxHashMap<EpisodePrefix, (u64, i64)>,
    /// The results of [`count_shared_windows`] above 1.
    shared_window_counts: BTreeMap<RuleId, i64>,
    queues: Queues,
    /// The episode of each [`SampleCheck`], by its id.
    sample_checks: BTreeMap<u64, Episode>,
    decided: BTreeSet<Episode>,
    /// The episodes whose sampled verdicts other owners check, each with the site that has sent it.
    delegated: BTreeMap<Episode, SiteId>,
    /// The sites that claim to have a verdict of an episode.
    claims: FxHashMap<EpisodePrefix, SmallVec<[SiteId; 3]>>,
    last_id: u64,
    /// Suspensions keep the weight of the started watches below this.
    max_running_weight: usize,
    /// The limit of the started watches, and of the scheduled ones of each queue.
    max_weight: usize,
    /// The last watch that was tested for a suspension.
    last_tested_id: Option<u64>,
}

impl Watches {
    pub fn new(max_running_weight: usize, rules: &RuleSet) -> Self {
        let counts = (rules.rules().iter()).map(|rule| (rule.id(), count_shared_windows(rule)));
        Self {
            max_running_weight,
            max_weight: max_running_weight.max(MAX_UNANSWERED_WATCHES),
            shared_window_counts: counts.filter(|(_, count)| *count > 1).collect(),
            ..Self::default()
        }
    }

    /// Returns the first and the last of the episodes that share a watch with `episode`.
    pub fn get_shared_episodes(&self, episode: &Episode) -> [Episode; 2] {
        let count = *(self.shared_window_counts.get(&episode.key.rule)).unwrap_or(&1);
        let first_window = episode.window - episode.window.rem_euclid(count);
        [first_window, first_window + count - 1].map(|window| Episode {
            window,
            ..episode.clone()
        })
    }

    fn get_first_episode<'a>(&self, episode: &'a Episode) -> Cow<'a, Episode> {
        match self.shared_window_counts.contains_key(&episode.key.rule) {
            true => Cow::Owned(self.get_shared_episodes(episode)[0].clone()),
            false => Cow::Borrowed(episode),
        }
    }

    /// Whether `queue` takes another watch, or `episode` needs no further one. A deferred episode gets only
    /// the first half of a queue.
    pub fn has_room(&self, episode: &Episode, queue: QueueKey, is_deferred: bool) -> bool {
        self.queues.get_scheduled_weight(queue) < self.max_weight >> usize::from(is_deferred)
            || self.watches.contains_key(&self.get_first_episode(episode))
    }

    /// Whether all queues are at most half full.
    pub fn has_spare_room(&self) -> bool {
        self.queues.get_max_scheduled_weight() <= self.max_weight / 2
    }

    /// See [`Queues::iter_busy_rules`].
    pub fn iter_busy_rules(&self, min_count: usize) -> impl Iterator<Item = (RuleId, i64)> {
        self.queues.iter_busy_rules(min_count)
    }

    /// Whether facts may be in transit for a watch that has been suspended since.
    pub fn may_have_suspended(&self) -> bool {
        self.last_tested_id.is_some()
    }

    /// If many watches have started, suspends some of those that have all their facts, and no episode
    /// for which `is_needed` is true. Returns their episodes.
    pub fn suspend_watches(
        &mut self,
        clock_ms: i64,
        is_needed: impl Fn(&Episode) -> bool,
    ) -> Vec<Episode> {
        /// Without and with a surplus.
        const TESTED_WATCHES: [usize; 2] = [64, 4096];
        let started_weight = self.queues.get_started_weight();
        if started_weight <= self.max_running_weight / 8 {
            return Vec::new();
        }
        let mut surplus = started_weight.saturating_sub(self.max_running_weight * 3 / 4);
        let first_id = self.last_tested_id.unwrap_or(0) + 1;
        let tested = (self.episodes.range(first_id..)).chain(self.episodes.range(..first_id));
        let (mut suspended, mut episodes) = (Vec::new(), Vec::new());
        for (id, first) in tested.take(TESTED_WATCHES[usize::from(surplus > 0)]) {
            let watch = &self.watches[first];
            let is_idle = clock_ms - watch.page_ms.max(watch.changed_ms) >= IDLE_TIMEOUT_MS;
            self.last_tested_id = Some(*id);
            if (is_idle || surplus > 0 && clock_ms - watch.page_ms >= MIN_RUNNING_MS)
                && (watch.sites.values()).all(|site| site.end == Some(PageEnd::Complete))
                && watch.entry.stage == Stage::Running
                && !(watch.iter_episodes(first)).any(|episode| is_needed(&episode))
            {
                surplus = surplus.saturating_sub(watch.entry.weight);
                episodes.extend(watch.iter_episodes(first));
                suspended.push(first.clone());
            }
        }
        for first in &suspended {
            self.remove_watch(first, |id| SummaryRequest::Suspend { id });
        }
        episodes
    }

    pub fn get_watch(&self, episode: &Episode) -> Option<&Watch> {
        (self.watches.get(&self.get_first_episode(episode)))
            .filter(|watch| watch.windows.binary_search(&episode.window).is_ok())
    }

    /// Returns the watch `id` and its first episode.
    pub fn find_watch_by_id(&self, id: u64) -> Option<(&Episode, &Watch)> {
        self.watches.get_key_value(self.episodes.get(&id)?)
    }

    pub fn has_id(&self, id: u64) -> bool {
        self.episodes.contains_key(&id) || self.sample_checks.contains_key(&id)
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

    /// Whether `episode` has a verdict that this owner has checked, or leaves to others to check.
    pub fn is_decided(&self, episode: &Episode) -> bool {
        self.decided.contains(episode) || self.delegated.contains_key(episode)
    }

    pub fn is_claimed(&self, episode: &Episode) -> bool {
        !self.claims.is_empty() && self.claims.contains_key(&get_prefix(episode))
    }

    /// Records that `site` claims verdicts, and requests those of the episodes whose watch has started.
    pub fn add_claims(&mut self, site: SiteId, prefixes: Vec<EpisodePrefix>) {
        /// Further claims are ignored, which costs only traffic.
        const MAX_CLAIMS: usize = 1 << 20;
        let room = MAX_CLAIMS.saturating_sub(self.claims.len());
        for prefix in prefixes.into_iter().take(room) {
            let sites = self.claims.entry(prefix).or_default();
            if sites.len() == sites.inline_size() || sites.contains(&site) {
                continue;
            }
            sites.push(site);
            let Some((&(_, window), first)) = (self.prefixes.get(&prefix))
                .and_then(|entry| Some((entry, self.episodes.get(&entry.0)?.clone())))
            else {
                continue;
            };
            let watch = &self.watches[&first];
            if watch.is_started() {
                self.last_id += 1;
                let episode = Episode { window, ..first };
                (self.requests).request_verdicts(site, watch.get_flow(), self.last_id, episode);
            } else {
                self.mark_claimed(&first);
            }
        }
    }

    pub fn add_candidate(&mut self, candidate: WatchCandidate, clock_ms: i64) {
        let WatchCandidate { episode, queue, .. } = candidate;
        let first = self.get_first_episode(&episode).into_owned();
        let watch = self
            .watches
            .entry(first.clone())
            .or_insert_with_key(|first| {
                self.last_id += 1;
                self.episodes.insert(self.last_id, first.clone());
                let entry = QueueEntry {
                    id: self.last_id,
                    key: queue,
                    stage: Stage::Scheduled,
                    deadline_ms: i64::MAX,
                    weight: 1 + first.key.entity.len() / KEY_BYTES_PER_WEIGHT,
                };
                self.queues.insert_entry(&entry);
                Watch {
                    entry,
                    selector: candidate.selector,
                    windows: SmallVec::new(),
                    sites: BTreeMap::new(),
                    unasked_sites: BTreeSet::new(),
                    created_ms: clock_ms,
                    changed_ms: clock_ms,
                    page_ms: clock_ms,
                    verdict_round: None,
                    sample_check: None,
                    has_unconfirmed_sample: false,
                    is_sample_unreachable: false,
                }
            });
        let id = watch.entry.id;
        watch.changed_ms = clock_ms;
        if queue.class < watch.entry.key.class {
            (self.queues).update_entry(&mut watch.entry, |entry| entry.key.class = queue.class);
            watch.selector.priority = queue.class.get_priority();
            for site in watch.sites.keys() {
                self.requests.move_request(*site, watch.get_flow(), id);
            }
        }
        if queue.kind != WatchKind::Speculative {
            self.end_speculation(&first, clock_ms);
        }
        let (mut sites, watch) = (candidate.sites, get_watch_mut(&mut self.watches, &first));
        if watch.is_speculative() {
            watch
                .unasked_sites
                .extend(std::mem::replace(&mut sites, candidate.default_sites));
        }
        self.add_sites(&first, sites, clock_ms);
        let watch = get_watch_mut(&mut self.watches, &first);
        if watch.entry.stage == Stage::Scheduled {
            let due_ms = (watch.entry.deadline_ms).min(watch.created_ms + candidate.wait_ms);
            (self.queues).set_stage(&mut watch.entry, Stage::Scheduled, due_ms);
        }
        let Err(index) = watch.windows.binary_search(&episode.window) else {
            return;
        };
        if queue.kind == WatchKind::Regular {
            self.queues.set_kind(&mut watch.entry, queue.kind);
        }
        let prefix = get_prefix(&episode);
        watch.windows.insert(index, episode.window);
        self.prefixes.insert(prefix, (id, episode.window));
        let claimants = self.claims.get(&prefix).filter(|_| watch.is_started());
        for site in claimants.into_iter().flatten() {
            self.last_id += 1;
            (self.requests).request_verdicts(
                *site,
                watch.get_flow(),
                self.last_id,
                episode.clone(),
            );
        }
        (self.joined_episodes).extend(watch.is_started().then_some(episode));
    }

    fn add_sites(&mut self, first: &Episode, sites: BTreeSet<SiteId>, clock_ms: i64) {
        let watch = get_watch_mut(&mut self.watches, first);
        for site in sites {
            if let Entry::Vacant(entry) = watch.sites.entry(site) {
                entry.insert(SiteProgress::default());
                if watch.is_started() {
                    (self.requests).request_page(site, watch.get_flow(), watch.entry.id);
                } else if watch.is_waiting() && watch.entry.stage != Stage::Scheduled {
                    // It may be held for a site that no longer has all the evidence.
                    (self.queues).set_stage(&mut watch.entry, Stage::Scheduled, clock_ms);
                }
            }
        }
    }

    /// If the watch of `first` is speculative, extends it to all sites.
    fn end_speculation(&mut self, first: &Episode, clock_ms: i64) {
        let watch = get_watch_mut(&mut self.watches, first);
        if watch.is_speculative() {
            self.queues.set_kind(&mut watch.entry, WatchKind::Regular);
            if watch.is_started() {
                self.joined_episodes.extend(watch.iter_episodes(first));
            }
            let sites = std::mem::take(&mut watch.unasked_sites);
            self.add_sites(first, sites, clock_ms);
        }
    }

    /// Ends the speculative watches that ask none of `default_sites`. Any episode of theirs needs a change of
    /// a summary.
    pub fn retain_speculative_watches(&mut self, default_sites: &BTreeSet<SiteId>) {
        let ended = self.watches.iter().filter(|(_, watch)| {
            watch.is_speculative() && !watch.sites.keys().any(|site| default_sites.contains(site))
        });
        for first in Vec::from_iter(ended.map(|(first, _)| first.clone())) {
            self.remove_watch(&first, |id| SummaryRequest::Unwatch { id });
        }
    }

    /// Notes the verdict `body` from `site`, which proves only a sample. Unless its watch has started, that checks
    /// it first if `can_check`. Otherwise a later watch asks for it again, because only the latest samples are kept.
    pub fn record_sample(
        &mut self,
        (site, body): (SiteId, &VerdictBody),
        can_check: bool,
        clock_ms: i64,
    ) {
        let episode = body.get_episode();
        if self.is_decided(&episode) || self.get_watch(&episode).is_some_and(Watch::is_started) {
            return;
        }
        // The witnesses of a shared watch overlap, so it loads their facts once.
        let watch = (self.watches.get_mut(&episode))
            .filter(|_| !self.shared_window_counts.contains_key(&episode.key.rule));
        let Some(watch) = watch else {
            if self.get_watch(&episode).is_none_or(Watch::is_waiting) {
                self.add_claims(site, vec![get_prefix(&episode)]);
            }
            return;
        };
        if watch.sample_check.is_some() {
            return;
        }
        (watch.has_unconfirmed_sample, watch.is_sample_unreachable) = (!can_check, !can_check);
        if can_check {
            self.last_id += 1;
            let check = SampleCheck::new(self.last_id, watch.selector.clone(), body);
            self.sample_checks.insert(check.id, episode.clone());
            watch.sample_check = Some(Box::new(check));
            match watch.is_waiting() {
                true => self.mark_claimed(&episode),
                false => self.start_sample_check(&episode, clock_ms),
            }
        }
    }

    /// Moves the watch of `first` behind those without a claim, unless it has other episodes.
    fn mark_claimed(&mut self, first: &Episode) {
        let watch = get_watch_mut(&mut self.watches, first);
        if watch.is_waiting()
            && watch.windows.len() == 1
            && watch.entry.key.kind == WatchKind::Regular
        {
            self.queues.set_kind(&mut watch.entry, WatchKind::Claimed);
        }
    }

    /// Adds the requests of the sample check of `episode` to the round of its watch.
    fn start_sample_check(&mut self, episode: &Episode, clock_ms: i64) {
        let watch = get_watch_mut(&mut self.watches, episode);
        let flow = watch.get_flow();
        if let Some((check, round)) = watch
            .sample_check
            .as_ref()
            .zip(watch.verdict_round.as_mut())
        {
            self.started_count += 1;
            for site in check.list_pending_sites() {
                self.requests.request_page(site, flow, check.id);
                round.requests.push((site, check.id));
            }
            let deadline_ms = clock_ms + ANSWER_TIMEOUTS_MS[watch.selector.priority as usize];
            (self.queues).set_stage(&mut watch.entry, Stage::AwaitingVerdicts, deadline_ms);
        }
    }

    /// Records a page of the sample check `id`. After the last, ends the episode if `engine` confirms the sample.
    pub fn handle_check_page(
        &mut self,
        context: &Context,
        engine: &mut Engine,
        (site, id): (SiteId, u64),
        end: PageEnd,
    ) -> Option<()> {
        let clock_ms = context.clock_ms;
        let episode = self.sample_checks.get(&id)?.clone();
        let watch = get_watch_mut(&mut self.watches, &episode);
        let flow = watch.get_flow();
        let check = (watch.sample_check.as_mut())
            .filter(|check| check.is_pending(site) && watch.verdict_round.is_some())?;
        if end == PageEnd::Unfinished {
            self.requests.request_page(site, flow, id);
            return Some(());
        }
        self.requests.end_pages(
            (site, id),
            check
                .remove_site(site)
                .then_some(SummaryRequest::Unwatch { id }),
        );
        match check
            .is_loaded()
            .then(|| check.confirm_score(&context.logs, engine))
            .flatten()
        {
            Some(true) => {
                engine.mark_decided(&episode);
                self.mark_decided(&episode);
                Some(())
            }
            result => {
                watch.has_unconfirmed_sample = result.is_some();
                self.finish_round_request(&episode, (site, id), clock_ms)
            }
        }
    }

    fn end_sample_check(&mut self, first: &Episode) -> Option<()> {
        let mut check = self.watches.get_mut(first)?.sample_check.take()?;
        let id = check.id;
        self.sample_checks.remove(&id);
        for site in check.list_pending_sites() {
            self.requests.end_pages(
                (site, id),
                check
                    .remove_site(site)
                    .then_some(SummaryRequest::Unwatch { id }),
            );
        }
        Some(())
    }

    /// Leaves the check of a sampled verdict from `site` to the owners of a higher rank.
    pub fn delegate_episode(&mut self, site: SiteId, episode: Episode) {
        if !self.is_decided(&episode) {
            self.remove_episode(&episode);
            self.delegated.insert(episode, site);
        }
    }

    /// Returns the delegated episodes that `must_check` selects, which are only claimed from now on.
    pub fn take_delegated_episodes(&mut self, must_check: impl Fn(&Key) -> bool) -> Vec<Episode> {
        let taken = (self.delegated).extract_if(.., |episode, _| must_check(&episode.key));
        let taken = Vec::from_iter(taken);
        let claim_episode = |(episode, site)| {
            self.add_claims(site, vec![get_prefix(&episode)]);
            episode
        };
        taken.into_iter().map(claim_episode).collect()
    }

    /// Notes that a feed has sent a verdict of `episode`. Unless it `is_corroborated`, its attestation may follow.
    pub fn record_verdict(&mut self, episode: &Episode, is_corroborated: bool, clock_ms: i64) {
        self.record_held_verdict(episode);
        if !is_corroborated
            && let Some(watch) = self.watches.get_mut(&self.get_first_episode(episode))
            && let Some(round) = &mut watch.verdict_round
        {
            round.earliest_end_ms.get_or_insert(clock_ms + RANK_WAIT_MS);
        }
    }

    fn record_held_verdict(&mut self, episode: &Episode) {
        if let Some(watch) = self.get_watch(episode)
            && let Stage::Held(queue) = watch.entry.stage
        {
            self.held_verdicts.push((queue, watch.created_ms));
        }
    }

    /// Makes the watches due that are held for `queue`.
    pub fn release_watches(&mut self, queue: QueueId, clock_ms: i64) {
        for id in self.queues.list_held_ids(queue) {
            let watch = self.watches.get_mut(&self.episodes[&id]);
            let entry = &mut watch.expect("an id has a watch").entry;
            self.queues.set_stage(entry, Stage::Scheduled, clock_ms);
        }
    }

    /// Ends the wait as a standby of the watches for which this owner `is_first` now.
    pub fn promote_watches(&mut self, clock_ms: i64, is_first: impl Fn(&Episode) -> bool) {
        for (first, watch) in &mut self.watches {
            if watch.entry.key.is_standby && watch.is_waiting() && is_first(first) {
                self.queues.update_entry(&mut watch.entry, |entry| {
                    entry.key.is_standby = false;
                    if entry.stage != Stage::Scheduled {
                        (entry.stage, entry.deadline_ms) = (Stage::Scheduled, clock_ms);
                    }
                });
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        Some(self.queues.iter_deadlines(self.max_weight).min()?.0)
    }

    /// Advances the watches whose stage has ended.
    pub fn start_due_watches(&mut self, context: &Context) {
        let clock_ms = context.clock_ms;
        loop {
            let is_due = |(deadline_ms, _): &(i64, u64)| *deadline_ms <= clock_ms;
            let Some((_, id)) = self.queues.iter_deadlines(self.max_weight).find(is_due) else {
                return;
            };
            let first = self.episodes[&id].clone();
            let watch = &self.watches[&first];
            let (stage, deadline_ms) = if watch.is_started() {
                (Stage::Running, i64::MAX)
            } else if let Some((queue, end_ms)) = self.find_hold(context, watch) {
                (Stage::Held(queue), end_ms)
            } else if let Some(end_ms) = self.find_verdict_deadline_ms(watch, clock_ms) {
                (Stage::AwaitingVerdicts, end_ms)
            } else if self.requeue_unconfirmable_watch(&first) {
                (Stage::Scheduled, clock_ms)
            } else {
                self.start_requests(&first, clock_ms)
            };
            let watch = self.watches.get_mut(&first).expect("an id has a watch");
            self.queues.set_stage(&mut watch.entry, stage, deadline_ms);
        }
    }

    /// Returns the queue of a higher rank for which `watch` must wait, and until when. A site that has all
    /// the evidence ranks before the ring.
    fn find_hold(&self, context: &Context, watch: &Watch) -> Option<(QueueId, i64)> {
        let key = watch.is_waiting().then_some(&watch.selector.key)?;
        let site_queue = (context.busy_deciders.iter_queues(key.rule))
            .find(|(_, site, _)| watch.sites.keys().eq([site]))
            .map(|(queue, ..)| queue);
        let ring_queue = (watch.entry.key.is_standby).then(|| find_first_owner_queue(context, key));
        let episode_count = self.queues.get_scheduled_weight(watch.entry.key);
        context.find_hold(
            site_queue.or(ring_queue.flatten())?,
            watch.created_ms,
            episode_count,
        )
    }

    /// Returns a later end of the wait for claimed verdicts, if a site that owes one is busy sending.
    fn find_verdict_deadline_ms(&self, watch: &Watch, clock_ms: i64) -> Option<i64> {
        let round = watch.verdict_round.as_ref()?;
        let timeout_ms = ANSWER_TIMEOUTS_MS[watch.selector.priority as usize];
        let progress_ms = (round.requests.iter())
            .filter_map(|(site, id)| self.requests.find_progress_ms(*site, *id))
            .max()?;
        Some((progress_ms + timeout_ms).min(round.started_ms + MAX_VERDICT_TIMEOUTS * timeout_ms))
            .filter(|end_ms| *end_ms > clock_ms)
    }

    /// Moves the due watch of `first` to its queue of [`WatchKind::Unconfirmable`], if a site of its sample has no
    /// feed or has not answered. Returns whether it did.
    fn requeue_unconfirmable_watch(&mut self, first: &Episode) -> bool {
        let watch = get_watch_mut(&mut self.watches, first);
        let is_unanswered = watch.verdict_round.is_some()
            && (watch.sample_check.as_ref()).is_some_and(|check| !check.is_loaded());
        if !matches!(
            watch.entry.key.kind,
            WatchKind::Regular | WatchKind::Claimed
        ) || !(watch.is_sample_unreachable || is_unanswered)
        {
            return false;
        }
        watch.has_unconfirmed_sample = true;
        self.queues
            .set_kind(&mut watch.entry, WatchKind::Unconfirmable);
        watch.verdict_round = None;
        self.claims.remove(&get_prefix(first));
        self.end_sample_check(first);
        true
    }

    /// Requests the claimed verdicts of the watch of `first`, or else its facts. Returns its next stage.
    fn start_requests(&mut self, first: &Episode, clock_ms: i64) -> (Stage, i64) {
        let watch = get_watch_mut(&mut self.watches, first);
        let deadline_ms = clock_ms + ANSWER_TIMEOUTS_MS[watch.selector.priority as usize];
        self.queues.record_request(watch.entry.key, clock_ms);
        // False claims must not postpone the watch again and again.
        let is_round_futile = (watch.verdict_round.take())
            .is_some_and(|round| watch.windows.len() >= round.window_count);
        let claimed = (watch.iter_episodes(first))
            .filter_map(|episode| Some((self.claims.remove(&get_prefix(&episode))?, episode)));
        let max_count = if is_round_futile {
            usize::MAX
        } else {
            MAX_CLAIMED_WINDOWS
        };
        let mut requests = Vec::new();
        let has_sample = watch.sample_check.is_some() && !is_round_futile;
        for (sites, episode) in claimed.take(max_count).filter(|_| !has_sample) {
            for site in sites {
                self.last_id += 1;
                (self.requests).request_verdicts(
                    site,
                    watch.get_flow(),
                    self.last_id,
                    episode.clone(),
                );
                requests.push((site, self.last_id));
            }
        }
        if (has_sample || !requests.is_empty()) && !is_round_futile {
            watch.verdict_round = Some(Box::new(VerdictRound {
                requests,
                started_ms: clock_ms,
                earliest_end_ms: None,
                window_count: watch.windows.len(),
            }));
            self.start_sample_check(first, clock_ms);
            return (Stage::AwaitingVerdicts, deadline_ms);
        }
        self.end_sample_check(first);
        let watch = &self.watches[first];
        tracing::debug!(
            alert_id =
                (watch.iter_episodes(first).next()).map(|episode| hex::encode(episode.get_id())),
            age_ms = clock_ms - watch.created_ms,
            site_count = watch.sites.len(),
            "started a watch"
        );
        self.started_count += 1;
        for site in watch.sites.keys() {
            (self.requests).request_page(*site, watch.get_flow(), watch.entry.id);
        }
        (Stage::AwaitingFirstPage, deadline_ms)
    }

    /// Returns the messages that the sites' windows admit.
    pub fn take_messages(&mut self, clock_ms: i64) -> Vec<(SiteId, SummaryRequest)> {
        let is_decided = |episode: &Episode| {
            self.decided.contains(episode) || self.delegated.contains_key(episode)
        };
        (self.requests).take_messages(clock_ms, is_decided, |site, id| {
            if let Some(episode) = self.sample_checks.get(&id) {
                return (self.watches.get_mut(episode)?.sample_check.as_mut()?).build_request(site);
            }
            let watch = self.watches.get_mut(self.episodes.get(&id)?)?;
            let progress = watch.sites.get_mut(&site)?;
            progress.is_served = true;
            Some(SummaryRequest::request_page(
                id,
                &watch.selector,
                &mut progress.is_sent,
            ))
        })
    }

    /// Notes that `site` has sent the verdicts of the request `id`.
    pub fn handle_verdicts_end(&mut self, (site, id): (SiteId, u64), clock_ms: i64) -> Option<()> {
        let episode = self.requests.remove_verdict_request(site, id)?;
        self.finish_round_request(&episode, (site, id), clock_ms)
    }

    fn finish_round_request(
        &mut self,
        episode: &Episode,
        request: (SiteId, u64),
        clock_ms: i64,
    ) -> Option<()> {
        let first = self.get_first_episode(episode);
        let watch = self.watches.get_mut(&first)?;
        let round = watch.verdict_round.as_mut()?;
        round.requests.retain(|other| *other != request);
        self.queues.record_answer(watch.entry.key, clock_ms);
        if round.requests.is_empty() {
            let end_ms = round.earliest_end_ms.unwrap_or(clock_ms);
            (self.queues).set_stage(&mut watch.entry, Stage::AwaitingVerdicts, end_ms);
        }
        Some(())
    }

    /// Forgets the claims and the requests of a feed of `site` that has ended.
    pub fn remove_feed(&mut self, site: SiteId) {
        self.requests.remove_site(site);
        self.claims.retain(|_, sites| {
            sites.retain(|claimant| *claimant != site);
            !sites.is_empty()
        });
    }

    /// Queues the started watches of `site` again, so that they load their facts from the start. Only
    /// those that have changed since `recent_ms` remain new.
    pub fn repeat_watches(&mut self, site: SiteId, recent_ms: i64) {
        for watch in self
            .watches
            .values_mut()
            .filter(|watch| !watch.is_waiting())
        {
            let (flow, is_started) = (watch.get_flow(), watch.is_started());
            if let Some(check) = &mut watch.sample_check
                && check.restart_site(site)
            {
                self.requests.request_page(site, flow, check.id);
            }
            let Some(progress) = watch.sites.get_mut(&site).filter(|_| is_started) else {
                continue;
            };
            *progress = SiteProgress {
                is_served: progress.is_served,
                ..SiteProgress::default()
            };
            if watch.entry.key.class == WatchClass::New && watch.changed_ms < recent_ms {
                (self.queues)
                    .update_entry(&mut watch.entry, |entry| entry.key.class = WatchClass::Open);
            }
            (self.requests).request_page(site, watch.get_flow(), watch.entry.id);
        }
    }

    /// Records a page from `site`, and requests the next. Returns `None` unless the watch `id` has asked for it.
    pub fn handle_page(
        &mut self,
        (site, id): (SiteId, u64),
        (end, oldest_ms): (PageEnd, Option<i64>),
        clock_ms: i64,
    ) -> Option<()> {
        let first = self.episodes.get(&id)?;
        let watch = (self.watches.get_mut(first)).filter(|watch| watch.is_started())?;
        let is_first_page = watch.sites.values().all(|progress| progress.end.is_none());
        // Otherwise the page belongs to the facts that have been dropped since.
        let progress = (watch.sites.get_mut(&site)).filter(|progress| progress.is_sent)?;
        (progress.end, progress.oldest_ms) = (Some(end), oldest_ms);
        watch.page_ms = clock_ms;
        self.queues.record_answer(watch.entry.key, clock_ms);
        if is_first_page {
            self.buffers.open_buffer(id, clock_ms);
        }
        if watch.entry.stage == Stage::AwaitingFirstPage {
            let (stage, deadline_ms) = match watch.entry.key.kind {
                WatchKind::Unconfirmable => (Stage::Deciding, clock_ms + DECISION_TIMEOUT_MS),
                _ => (Stage::Running, i64::MAX),
            };
            self.queues.set_stage(&mut watch.entry, stage, deadline_ms);
        }
        match end {
            PageEnd::Unfinished => self.requests.request_page(site, watch.get_flow(), id),
            _ => self.requests.end_pages((site, id), None),
        }
        Some(())
    }

    pub fn record_new_fact(&mut self, key: &Key, clock_ms: i64) {
        let build_bound = |window| Episode {
            key: key.clone(),
            window,
            timespan_ms: 0,
        };
        let mut speculative = Vec::new();
        for (first, watch) in (self.watches).range_mut(build_bound(i64::MIN)..build_bound(i64::MAX))
        {
            watch.changed_ms = clock_ms;
            speculative.extend(watch.is_speculative().then(|| first.clone()));
        }
        for first in speculative {
            self.end_speculation(&first, clock_ms);
        }
    }

    /// Stops watching an episode whose verdict this node has checked or written.
    pub fn mark_decided(&mut self, episode: &Episode) {
        self.record_held_verdict(episode);
        self.decided.insert(episode.clone());
        self.delegated.remove(episode);
        self.remove_episode(episode);
    }

    fn remove_episode(&mut self, episode: &Episode) -> Option<()> {
        let first = self.get_first_episode(episode);
        let windows = &mut self.watches.get_mut(&first)?.windows;
        windows.remove(windows.binary_search(&episode.window).ok()?);
        let prefix = get_prefix(episode);
        self.prefixes.remove(&prefix);
        self.claims.remove(&prefix);
        if windows.is_empty() {
            self.remove_watch(&first, |id| SummaryRequest::Unwatch { id });
        }
        Some(())
    }

    fn remove_watch(&mut self, first: &Episode, build_request: fn(u64) -> SummaryRequest) {
        self.end_sample_check(first);
        let Some(watch) = self.watches.remove(first) else {
            return;
        };
        let id = watch.entry.id;
        self.episodes.remove(&id);
        self.buffers.remove_buffer(id);
        self.queues.remove_entry(&watch.entry);
        for episode in watch.iter_episodes(first) {
            self.prefixes.remove(&get_prefix(&episode));
        }
        for (site, progress) in watch.sites.iter().filter(|_| watch.is_started()) {
            (self.requests).end_pages((*site, id), progress.is_served.then(|| build_request(id)));
        }
    }

    /// Forgets the episodes whose windows end by `start_ms`, and the watches of the keys that fail
    /// `is_owned`. Their decisions stay, so that a partition that returns costs no facts.
    pub fn retain_episodes(&mut self, start_ms: i64, is_owned: impl Fn(&Key) -> bool) {
        let is_retained = |episode: &Episode| episode.get_time_range().end > start_ms;
        self.decided.retain(is_retained);
        (self.delegated).retain(|episode, _| is_retained(episode) && is_owned(&episode.key));
        let episodes = (self.watches.iter())
            .flat_map(|(first, watch)| watch.iter_episodes(first))
            .filter(|episode| !is_retained(episode) || !is_owned(&episode.key));
        for episode in Vec::from_iter(episodes) {
            self.remove_episode(&episode);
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
            ..Self::new(self.max_running_weight, rules)
        };
    }
}
