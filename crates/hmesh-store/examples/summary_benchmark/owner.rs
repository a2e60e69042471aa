//! A model of the watches of one owner of all partitions, whose messages take no time.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use hmesh_correlate::*;
use hmesh_log::Encoder;

/// The lengths of the protocol's messages, without their facts, records and entities.
pub const BATCH_HEADER_BYTES: usize = 11;
const WATCH_BYTES: usize = 35;
const PAGE_HEADER_BYTES: usize = 16;
const SHORT_REQUEST_BYTES: usize = 11;
/// The pages that are requested while a witness is being proven.
const SURPLUS_PAGE_COUNT: usize = 2;
pub const OWNER_COUNT: usize = 3;

/// The facts of each key and site, in order of time.
pub type StoredFacts = HashMap<Key, BTreeMap<u32, VecDeque<Fact>>>;

struct Watch {
    times: Range<i64>,
    sites: BTreeSet<u32>,
}

/// Finds the episodes in the facts that it is given.
pub struct Decider {
    engine: Engine,
    pub decided: BTreeSet<Episode>,
}

impl Decider {
    pub fn new(rules: &Arc<RuleSet>) -> Self {
        Self {
            engine: Engine::new(rules.clone(), Box::new(MemoryIndex::default())),
            decided: BTreeSet::new(),
        }
    }

    pub fn insert_facts(&mut self, facts: &[Fact]) {
        self.engine.insert_facts(facts);
        loop {
            while let Some(episode) = self.engine.poll_candidate() {
                if self.decided.contains(&episode)
                    || matches!(
                        self.engine.find_witness(&episode, &|_| true),
                        Finding::Found(_)
                    )
                {
                    self.engine.mark_decided(&episode);
                    self.decided.insert(episode);
                }
            }
            if !self.engine.has_work() {
                return;
            }
            self.engine.run_work();
        }
    }
}

pub struct Owner {
    pub table: FleetTable,
    pub decider: Decider,
    /// The bytes of all three owners' watches.
    pub watch_bytes: usize,
    /// The episodes whose last fact had to be fetched from several sites, and those for which it came unasked.
    pub fetched_count: usize,
    pub pushed_count: usize,
    rules: Arc<RuleSet>,
    is_early: bool,
    feeds: BTreeMap<u32, (FeedId, Encoder)>,
    watches: BTreeMap<Key, BTreeMap<Episode, Watch>>,
}

pub fn create_table(plan: &Arc<SummaryPlan>) -> FleetTable {
    let mut table = FleetTable::new(plan.clone());
    table.set_partitions(&Vec::from_iter(0..PARTITION_COUNT));
    table
}

pub fn count_encoded_bytes(encoder: &mut Encoder, facts: &[Fact]) -> usize {
    let mut bytes = Vec::new();
    (facts.iter()).for_each(|fact| encoder.put_fact(fact, &mut bytes));
    bytes.len()
}

impl Owner {
    pub fn new(rules: &Arc<RuleSet>, plan: &Arc<SummaryPlan>, is_early: bool) -> Self {
        Self {
            table: create_table(plan),
            decider: Decider::new(rules),
            watch_bytes: 0,
            fetched_count: 0,
            pushed_count: 0,
            rules: rules.clone(),
            is_early,
            feeds: BTreeMap::new(),
            watches: BTreeMap::new(),
        }
    }

    pub fn iter_undecided(&self) -> impl Iterator<Item = &Episode> {
        (self.watches.values().flat_map(BTreeMap::keys))
            .filter(|episode| !self.decider.decided.contains(episode))
    }

    fn get_feed(&mut self, site: u32) -> &mut (FeedId, Encoder) {
        (self.feeds.entry(site)).or_insert_with(|| (self.table.open_feed(), Encoder::default()))
    }

    /// Receives the watched ones of an observation's `facts`, and the `batch` of its changes.
    pub fn receive_observation(&mut self, facts: &[Fact], batch: &[u8], stored: &StoredFacts) {
        let (site, time_ms) = (facts[0].source.site, facts[0].contribution.time_ms);
        let mut watched = Vec::new();
        for fact in facts {
            if let Some(watches) = self.watches.get_mut(&fact.contribution.key) {
                watches.retain(|episode, _| !self.decider.decided.contains(episode));
                let is_selected =
                    |watch: &Watch| watch.times.contains(&time_ms) && watch.sites.contains(&site);
                watched.extend(watches.values().any(is_selected).then(|| fact.clone()));
            }
        }
        if !watched.is_empty() {
            let decided_count = self.decider.decided.len();
            let byte_count = count_encoded_bytes(&mut self.get_feed(site).1, &watched);
            self.watch_bytes += OWNER_COUNT * (BATCH_HEADER_BYTES + byte_count);
            self.decider.insert_facts(&watched);
            self.pushed_count += self.decider.decided.len() - decided_count;
        }
        let (feed, mut candidates) = (self.get_feed(site).0, Vec::new());
        (self.table.merge_batch(feed, batch, true)).expect("the batch is well-formed");
        let early_from_ms = if self.is_early {
            time_ms - 60_000
        } else {
            i64::MAX
        };
        while (self.table).evaluate_entity(true, early_from_ms, |_| false, &mut candidates) {}
        for candidate in candidates {
            if !self.decider.decided.contains(&candidate.episode) {
                self.extend_watch(candidate, stored);
            }
        }
    }

    fn extend_watch(
        &mut self,
        SummaryCandidate { episode, feeds, .. }: SummaryCandidate,
        stored: &StoredFacts,
    ) {
        let rule = self
            .rules
            .get_rule(episode.key.rule)
            .expect("a rule of the pack");
        let times = rule.get_evidence_times(&episode);
        let watches = self.watches.entry(episode.key.clone()).or_default();
        let watch = watches.entry(episode.clone()).or_insert(Watch {
            times: times.clone(),
            sites: BTreeSet::new(),
        });
        let is_new = watch.sites.is_empty();
        let (mut unsent, mut byte_count) = (Vec::new(), 0);
        for (site, (feed, _)) in &self.feeds {
            if feeds.contains(feed) && watch.sites.insert(*site) {
                let facts = (stored.get(&episode.key).and_then(|sites| sites.get(site)))
                    .into_iter()
                    .flatten()
                    .rev();
                unsent.push((
                    *site,
                    facts.take_while(|fact| fact.contribution.time_ms >= times.start),
                ));
                byte_count += WATCH_BYTES + episode.key.entity.len() + SHORT_REQUEST_BYTES;
            }
        }
        let (mut page_length, mut surplus_count) = (32, 0);
        while !unsent.is_empty() && surplus_count <= SURPLUS_PAGE_COUNT {
            let mut received = Vec::new();
            unsent.retain_mut(|(site, facts)| {
                let page = Vec::from_iter(facts.take(page_length).cloned());
                let encoder = &mut self.feeds.get_mut(site).expect("a feed").1;
                let is_full = page.len() == page_length;
                byte_count += PAGE_HEADER_BYTES
                    + count_encoded_bytes(encoder, &page)
                    + usize::from(is_full) * SHORT_REQUEST_BYTES;
                received.extend(page);
                is_full
            });
            if surplus_count == 0 {
                self.decider.insert_facts(&received);
            }
            surplus_count += usize::from(self.decider.decided.contains(&episode));
            page_length = (4 * page_length).min(2048);
        }
        // A verdict precedes the later ranks' watches, and a site's own verdict all three.
        let is_decided = surplus_count > 0;
        self.fetched_count += usize::from(is_decided && feeds.len() > 1);
        self.watch_bytes += byte_count
            * match is_new && is_decided {
                true => usize::from(feeds.len() > 1),
                false => OWNER_COUNT,
            };
    }
}
