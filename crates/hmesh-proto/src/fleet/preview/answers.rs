//! The gateway's answers to the watches of one preview.
//!
//! All watches get their first page before any gets a longer one, so a busy key delays no small one. It
//! is often decided before its last page.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Fact, Key};
use hmesh_verdict::encode_level;
use rustc_hash::{FxHashMap, FxHashSet};

use super::MAX_WATCHES;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::summaries::{ServedWatch, count_shared_windows};
use crate::log::Coverage;
use crate::wire::{FactBatch, KeySelector, PageEnd, Priority};

/// About 9 kB for one key, and 30 kB for many.
const BATCH_FACTS: usize = 1024;
/// A tenth of a second at 512 kbit/s.
const LIVE_BATCH_FACTS: usize = 128;
/// About 2 ms.
const PAGES_PER_SLICE: usize = 16;
/// About 16 MB. Beyond this the sets are emptied, and facts may be sent twice.
const MAX_SENT_FACTS: usize = 1 << 20;
/// Further new facts of watched keys wait for the backlog.
const MAX_QUEUED_FACTS: usize = 16_384;

/// The number of pages that a watch has had, the level of its rule, and its id. The lowest is next.
type Turn = (u32, Reverse<u8>, u64);

#[derive(Default)]
struct WatchedKey {
    ids: Vec<u64>,
    /// The hashes of the facts that have been queued. The mirror keeps those while it watches the key.
    sent_facts: FxHashSet<u64>,
}

#[derive(Default)]
pub struct Answers {
    watches: BTreeMap<u64, ServedWatch>,
    keys: FxHashMap<Key, WatchedKey>,
    /// By the [`Priority`] of the page.
    turns: [BTreeSet<Turn>; 2],
    /// By [`Priority`].
    queues: [Vec<Fact>; 2],
    sent_fact_count: usize,
}

fn get_batch_length(priority: Priority) -> usize {
    match priority {
        Priority::Live => LIVE_BATCH_FACTS,
        Priority::Backlog => BATCH_FACTS,
    }
}

/// A logged verdict does not suffice, because it may be void. A shared watch has other episodes too.
fn is_decided(context: &Context, replicas: &Replicas, selector: &KeySelector) -> bool {
    (context.rules.get_rule(selector.key.rule)).is_none_or(|rule| {
        let episode = rule.get_episode(&selector.key, selector.times_ms.end - 1);
        count_shared_windows(rule) == 1
            && replicas.is_marked_decided(context.identity.site, &episode)
    })
}

impl Answers {
    pub fn add_watch(&mut self, context: &mut Context, id: u64, selector: KeySelector) {
        let Some(rule) = context.rules.get_rule(selector.key.rule) else {
            return;
        };
        if self.watches.len() >= MAX_WATCHES
            || self.watches.contains_key(&id)
            || !selector.has_valid_times()
        {
            return context.count_drop("preview_watch_refused");
        }
        self.turns[selector.priority as usize].insert((0, Reverse(encode_level(rule.level())), id));
        (self.keys.entry(selector.key.clone()).or_default().ids).push(id);
        self.watches.insert(id, ServedWatch::new(selector));
    }

    pub fn remove_watch(&mut self, id: u64) -> Option<()> {
        let key = self.watches.remove(&id)?.selector.key;
        let watched = self.keys.get_mut(&key)?;
        watched.ids.retain(|other| *other != id);
        if watched.ids.is_empty() {
            self.sent_fact_count -= self.keys.remove(&key)?.sent_facts.len();
        }
        // The turn of an ended watch is otherwise skipped when it comes.
        for turns in (self.turns.iter_mut()).filter(|turns| turns.len() > 2 * MAX_WATCHES) {
            turns.retain(|(.., id)| self.watches.contains_key(id));
        }
        Some(())
    }

    fn queue_fact(&mut self, fact: Fact, priority: Priority) {
        if self.sent_fact_count >= MAX_SENT_FACTS {
            (self.keys.values_mut()).for_each(|watched| watched.sent_facts = FxHashSet::default());
            self.sent_fact_count = 0;
        }
        let watched = self.keys.get_mut(&fact.contribution.key);
        if watched.is_some_and(|watched| watched.sent_facts.insert(compute_hash(&fact))) {
            self.sent_fact_count += 1;
            self.queues[priority as usize].push(fact);
        }
    }

    /// Queues those of `facts`, which have just begun to wait, that are watched.
    pub fn add_waiting_facts(
        &mut self,
        (context, replicas): (&Context, &Replicas),
        facts: &[Fact],
        priority: Priority,
    ) {
        for fact in facts {
            let watched = self.keys.get(&fact.contribution.key);
            let is_watched = (watched.iter().flat_map(|watched| &watched.ids)).any(|id| {
                let watch = &self.watches[id];
                watch.selector.times_ms.contains(&fact.contribution.time_ms)
                    && watch.is_derived_by(&context.rules)
                    && !is_decided(context, replicas, &watch.selector)
            });
            // A busy key's facts must not delay those of the others.
            let is_live_full = self.queues[Priority::Live as usize].len() >= LIVE_BATCH_FACTS;
            let priority = if is_live_full {
                Priority::Backlog
            } else {
                priority
            };
            if is_watched && self.queues[priority as usize].len() < MAX_QUEUED_FACTS {
                self.queue_fact(fact.clone(), priority);
            }
        }
    }

    /// Reads some pages, and queues their facts that are among `waiting`. Returns whether more can be read.
    pub fn read_pages(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        waiting: &Coverage,
    ) -> bool {
        (0..PAGES_PER_SLICE).all(|_| self.read_page(context, replicas, waiting).is_some())
    }

    fn read_page(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        waiting: &Coverage,
    ) -> Option<()> {
        let priority = [Priority::Live, Priority::Backlog]
            .into_iter()
            .find(|priority| {
                !self.turns[*priority as usize].is_empty()
                    && self.queues[*priority as usize].len() < get_batch_length(*priority)
            })?;
        let (page_count, level, id) = self.turns[priority as usize].pop_first()?;
        let Some(watch) = (self.watches.get_mut(&id)).filter(|watch| {
            watch.is_derived_by(&context.rules) && !is_decided(context, replicas, &watch.selector)
        }) else {
            return Some(());
        };
        let page = watch.read_page(context, replicas, context.identity.site);
        // A page that the index cannot serve yet goes behind the others.
        if page
            .as_ref()
            .is_none_or(|(_, end)| *end == PageEnd::Unfinished)
        {
            (self.turns[Priority::Backlog as usize]).insert((
                page_count.saturating_add(1),
                level,
                id,
            ));
        }
        for fact in page?.0 {
            if waiting.contains(fact.source.into()) {
                self.queue_fact(fact, priority);
            }
        }
        Some(())
    }

    pub fn has_facts(&self, priority: Priority) -> bool {
        !self.queues[priority as usize].is_empty()
    }

    pub fn pop_batch(&mut self, priority: Priority) -> FactBatch {
        let queue = &mut self.queues[priority as usize];
        FactBatch::new(
            queue
                .drain(..queue.len().min(get_batch_length(priority)))
                .collect(),
        )
    }
}
