//! A holder's side of the watches of one feed.
//!
//! A watch selects new facts from its first moment, and its pages read the index later. So a fact may
//! be sent twice, but none is missed.
//!
//! If a key's new facts exceed what the link takes, they are *skipped*, and pages bring them from the
//! index. The owner asks for each of those, so a busy key gets only its share of the owner's window.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_correlate::{Episode, Fact, Key, RuleSet, Source};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::LogStore;
use crate::wire::{Encoder, KeySelector, PageEnd, Priority, SummaryReply};

/// Most witnesses need no more of one site. Each further page is four times as long.
const FIRST_PAGE_FACTS: usize = 32;
const MAX_PAGE_FACTS: usize = 2048;
/// With more new facts waiting for the link, those of the busiest keys are skipped.
const MAX_QUEUED_FACTS: usize = 4096;
/// An owner ignores a verdict that the holder itself has signed, so a second one can save a decision.
const MAX_SENT_VERDICTS: usize = 2;

/// Whether this node has all evidence of its sites from `time_ms` on.
fn has_complete_history(logs: &LogStore, time_ms: i64) -> bool {
    logs.has_history_from(time_ms) && time_ms >= logs.get_retention_start_ms()
}

/// Whether `fact` names no host, and this node may have deleted its other copies. An owner would take
/// it for a second source, so it is sent only when the watch starts again with the whole history.
fn is_doubtful_copy(context: &Context, fact: &Fact) -> bool {
    fact.contribution.provenance.get_host().is_none()
        && context.is_own_site(SiteId(fact.source.site))
        && (context.logs).has_deleted_copies_at(fact.contribution.time_ms)
}

pub struct ServedWatch {
    pub selector: KeySelector,
    /// The time and the source of the oldest fact that a page has had.
    cursor: Option<(i64, Source)>,
    page_length: usize,
    /// The time at which the pages end. The owner has had all older facts.
    start_ms: i64,
    /// Whether the last page has yet to be sent.
    is_paging: bool,
    /// Whether the pages replace skipped facts, so that further ones are skipped too.
    is_skipping: bool,
    /// The earliest time of the skipped facts that the present pages may miss.
    skipped_ms: Option<i64>,
    /// Whether the owner has been told that the requested page must wait.
    is_postponed: bool,
    /// Whether it ends with the requested page.
    is_suspended: bool,
}

impl ServedWatch {
    pub fn new(selector: KeySelector) -> Self {
        Self {
            start_ms: selector.times_ms.start,
            is_paging: true,
            is_skipping: false,
            skipped_ms: None,
            selector,
            cursor: None,
            page_length: FIRST_PAGE_FACTS,
            is_postponed: false,
            is_suspended: false,
        }
    }

    /// Starts the pages of the skipped facts, if there are any and no other pages are running. Returns
    /// whether it did.
    fn start_skipped_pages(&mut self) -> bool {
        let Some(skipped_ms) = self.skipped_ms.take_if(|_| !self.is_paging) else {
            return false;
        };
        (self.start_ms, self.cursor, self.page_length) = (skipped_ms, None, MAX_PAGE_FACTS);
        (self.is_paging, self.is_skipping) = (true, true);
        true
    }

    fn skip_fact(&mut self, time_ms: i64) {
        if self.selector.times_ms.contains(&time_ms) {
            self.skipped_ms = Some(self.skipped_ms.map_or(time_ms, |ms| ms.min(time_ms)));
        }
    }

    pub fn is_derived_by(&self, rules: &RuleSet) -> bool {
        let rule = rules.get_rule(self.selector.key.rule);
        rule.is_some_and(|rule| rule.derivation_id() == self.selector.derivation_id)
    }

    /// Returns `None` until the index has the selected facts.
    pub fn read_page(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        site: SiteId,
    ) -> Option<(Vec<Fact>, PageEnd)> {
        let KeySelector { key, times_ms, .. } = &self.selector;
        let derivation = &replicas.get_replica(&site)?.derivation;
        if !(self.is_derived_by(&context.rules)
            && derivation.is_derived(key.rule, times_ms.start)
            && replicas.is_serving(site))
        {
            return None;
        }
        // The first page reads the index, which has every fact that has been skipped so far.
        if let Some(skipped_ms) = self.skipped_ms.take_if(|_| self.cursor.is_none()) {
            self.start_ms = self.start_ms.min(skipped_ms);
        }
        // The last page may have ended within the facts of one entry, so that entry is repeated.
        let (end_ms, end_source) = match self.cursor {
            None => (times_ms.end, None),
            Some((time_ms, source)) => {
                let sequence = source.sequence + 1;
                (time_ms + 1, Some(Source { sequence, ..source }))
            }
        };
        let engine = replicas.get_engine(&site)?;
        let mut facts = engine.load_page(
            key,
            self.start_ms..end_ms,
            end_source,
            self.page_length,
            true,
        );
        if engine.is_damaged() {
            return None;
        }
        let end = match facts.len() < self.page_length {
            false => PageEnd::Unfinished,
            true if has_complete_history(&context.logs, times_ms.start) => PageEnd::Complete,
            true => PageEnd::Partial,
        };
        let cursor = (facts.last()).map(|fact| (fact.contribution.time_ms, fact.source));
        // An entry with arrays can have more facts of one key than a page.
        let is_stalled = end == PageEnd::Unfinished && cursor == self.cursor;
        self.cursor = cursor.or(self.cursor);
        self.is_paging = end == PageEnd::Unfinished;
        self.is_skipping &= self.is_paging;
        self.page_length = (4 * self.page_length).min(if is_stalled {
            usize::MAX
        } else {
            MAX_PAGE_FACTS
        });
        facts.retain(|fact| !is_doubtful_copy(context, fact));
        Some((facts, end))
    }
}

#[derive(Default)]
pub struct KeyServer {
    watches: BTreeMap<u64, ServedWatch>,
    ids_by_key: FxHashMap<Key, SmallVec<[u64; 2]>>,
    /// The watches that are owed a page, by [`Priority`].
    requested_pages: [BTreeSet<u64>; 2],
    /// The watch from which the next search of `requested_pages` starts.
    next_id: u64,
    /// New facts, by [`Priority`].
    queues: [Vec<Fact>; 2],
    encoders: [Encoder; 2],
    /// The ids and episodes whose verdicts the owner has asked for, by [`Priority`].
    requested_verdicts: [VecDeque<(u64, Episode)>; 2],
    /// The earliest time from which this node had all evidence at the last review.
    history_start_ms: Option<i64>,
}

impl KeyServer {
    /// Returns the number of watches and of unanswered requests for verdicts.
    pub fn count_requests(&self) -> usize {
        self.watches.len() + (self.requested_verdicts.iter().map(VecDeque::len)).sum::<usize>()
    }

    pub fn request_verdicts(&mut self, id: u64, episode: Episode, priority: Priority) {
        self.requested_verdicts[priority as usize].push_back((id, episode));
    }

    pub fn iter_watches(&self) -> impl Iterator<Item = (u64, &KeySelector)> {
        self.watches
            .iter()
            .map(|(id, watch)| (*id, &watch.selector))
    }

    pub fn add_watch(&mut self, id: u64, selector: KeySelector) {
        self.remove_watch(id);
        (self.ids_by_key.entry(selector.key.clone()).or_default()).push(id);
        self.watches.insert(id, ServedWatch::new(selector));
        self.request_page(id);
    }

    pub fn remove_watch(&mut self, id: u64) {
        let Some(ServedWatch { selector, .. }) = self.watches.remove(&id) else {
            return;
        };
        self.requested_pages[selector.priority as usize].remove(&id);
        if let Some(mut ids) = self.ids_by_key.remove(&selector.key) {
            ids.retain(|other| *other != id);
            self.ids_by_key
                .extend((!ids.is_empty()).then_some((selector.key, ids)));
        }
    }

    /// Ends a watch, and returns its selector. A restart may have replaced new facts by a page, which is
    /// still sent, because it is all that tells the owner of them.
    pub fn suspend_watch(&mut self, id: u64) -> Option<KeySelector> {
        let watch = self.watches.get_mut(&id)?;
        let selector = watch.selector.clone();
        watch.is_suspended = true;
        if !self.requested_pages[selector.priority as usize].contains(&id) {
            self.remove_watch(id);
        }
        Some(selector)
    }

    pub fn request_page(&mut self, id: u64) {
        if let Some(watch) = self.watches.get(&id) {
            self.requested_pages[watch.selector.priority as usize].insert(id);
            self.next_id = id;
        }
    }

    fn restart_watches(&mut self, is_selected: impl Fn(&ServedWatch) -> bool) {
        for (id, watch) in self
            .watches
            .iter_mut()
            .filter(|(_, watch)| is_selected(watch))
        {
            (watch.cursor, watch.start_ms) = (None, watch.selector.times_ms.start);
            watch.is_paging = true;
            self.requested_pages[watch.selector.priority as usize].insert(*id);
        }
    }

    /// A watch whose facts `rules` do not derive misses new ones, so it starts again when that changes.
    pub fn handle_new_rules(&mut self, rules: &RuleSet) {
        self.restart_watches(|watch| !watch.is_derived_by(rules));
    }

    /// Sends all facts again, because a revocation may have changed which of them the index excludes.
    pub fn handle_revocation(&mut self) {
        self.restart_watches(|_| true);
    }

    /// Sends the facts of the watches again whose times this node has regained.
    pub fn review_history(&mut self, logs: &LogStore) {
        let start_ms = match logs.history.is_exhausted {
            true => i64::MAX,
            false => (logs.history.complete_ms).max(logs.get_retention_start_ms()),
        };
        let former_ms = self.history_start_ms.replace(start_ms).unwrap_or(start_ms);
        if start_ms < former_ms {
            self.restart_watches(|watch| {
                watch.selector.times_ms.start < former_ms && start_ms < watch.selector.times_ms.end
            });
        }
    }

    /// Queues a new `fact` if it is watched, and returns whether it is.
    pub fn feed_fact(&mut self, context: &Context, fact: &Fact, priority: Priority) -> bool {
        let Some(ids) = self.ids_by_key.get(&fact.contribution.key) else {
            return false;
        };
        let time_ms = fact.contribution.time_ms;
        let mut is_queued = false;
        for id in ids.iter().filter(|_| !is_doubtful_copy(context, fact)) {
            match self.watches.get_mut(id) {
                Some(watch) if watch.is_skipping => watch.skip_fact(time_ms),
                Some(watch) => {
                    is_queued |= watch.selector.times_ms.contains(&time_ms)
                        && watch.is_derived_by(&context.rules)
                }
                None => {}
            }
        }
        let queue = &mut self.queues[priority as usize];
        queue.extend(is_queued.then(|| fact.clone()));
        if queue.len() > MAX_QUEUED_FACTS {
            self.skip_busiest_keys(priority);
        }
        is_queued
    }

    /// Halves the queue of `priority`.
    fn skip_busiest_keys(&mut self, priority: Priority) {
        let queue = &mut self.queues[priority as usize];
        let mut counts = BTreeMap::<&Key, usize>::new();
        (queue.iter()).for_each(|fact| *counts.entry(&fact.contribution.key).or_default() += 1);
        let mut counts = Vec::from_iter(counts.into_iter().map(|(key, count)| (count, key)));
        counts.sort_unstable();
        let (mut keys, mut kept_count) = (BTreeSet::new(), queue.len());
        while let Some((count, key)) = counts.pop().filter(|_| kept_count > MAX_QUEUED_FACTS / 2) {
            kept_count -= count;
            keys.insert(key.clone());
        }
        let get_ids = |key| self.ids_by_key.get(&key).into_iter().flatten();
        for fact in queue.extract_if(.., |fact| keys.contains(&fact.contribution.key)) {
            for id in get_ids(fact.contribution.key) {
                if let Some(watch) = self.watches.get_mut(id) {
                    watch.skip_fact(fact.contribution.time_ms);
                }
            }
        }
        for id in keys.into_iter().flat_map(get_ids) {
            if let Some(watch) = self.watches.get_mut(id)
                && watch.start_skipped_pages()
            {
                self.requested_pages[watch.selector.priority as usize].insert(*id);
            }
        }
    }

    pub fn build_reply(
        &mut self,
        priority: Priority,
        facts: &[Fact],
        page: Option<(u64, PageEnd)>,
    ) -> SummaryReply {
        let (encoder, mut bytes) = (&mut self.encoders[priority as usize], Vec::new());
        (facts.iter()).for_each(|fact| encoder.put_fact(fact, &mut bytes));
        let facts = bytes.into();
        SummaryReply::Facts {
            priority,
            facts,
            page,
        }
    }

    /// Returns some of the queued new facts.
    pub fn poll_new_facts(&mut self, priority: Priority) -> Option<SummaryReply> {
        let queue = &mut self.queues[priority as usize];
        let facts = Vec::from_iter(queue.drain(..queue.len().min(MAX_PAGE_FACTS)));
        (!facts.is_empty()).then(|| self.build_reply(priority, &facts, None))
    }

    /// Whether a page or verdicts are requested.
    pub fn has_work(&self) -> bool {
        !self.requested_pages.iter().all(BTreeSet::is_empty)
            || !self.requested_verdicts.iter().all(VecDeque::is_empty)
    }

    /// Returns the answer to the oldest request for verdicts.
    pub fn poll_verdicts(
        &mut self,
        logs: &mut LogStore,
        replicas: &Replicas,
        site: SiteId,
        priority: Priority,
    ) -> Option<Vec<SummaryReply>> {
        let (id, episode) = self.requested_verdicts[priority as usize].pop_front()?;
        let mut positions = replicas.verdicts.find_logged(&episode);
        positions.retain(|position| position.log.site == site && !logs.revoked.contains(*position));
        let verdicts = (positions.into_iter().take(MAX_SENT_VERDICTS))
            .filter_map(|position| logs.read_entry(position))
            .map(|verdict| SummaryReply::Verdict(priority, verdict.into()));
        Some(Vec::from_iter(
            verdicts.chain([SummaryReply::VerdictsEnd(priority, id)]),
        ))
    }

    /// Returns a requested page, unless the next few watches all wait for their rule or the index.
    pub fn poll_page(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        site: SiteId,
        priority: Priority,
    ) -> Option<SummaryReply> {
        const MAX_TRIED_WATCHES: usize = 64;
        let requested = &self.requested_pages[priority as usize];
        let ids = (requested.range(self.next_id..)).chain(requested.range(..self.next_id));
        let (id, (facts, end)) = ids.take(MAX_TRIED_WATCHES).find_map(|id| {
            self.next_id = id.wrapping_add(1);
            let watch = self.watches.get_mut(id)?;
            let page = watch.read_page(context, replicas, site);
            let was_postponed = std::mem::replace(&mut watch.is_postponed, page.is_none());
            Some((
                *id,
                page.or((!was_postponed).then_some((Vec::new(), PageEnd::Postponed)))?,
            ))
        })?;
        if end != PageEnd::Postponed
            && !(self.watches.get_mut(&id)).is_some_and(ServedWatch::start_skipped_pages)
        {
            self.requested_pages[priority as usize].remove(&id);
            if self.watches[&id].is_suspended {
                self.remove_watch(id);
            }
        }
        Some(self.build_reply(priority, &facts, Some((id, end))))
    }
}
