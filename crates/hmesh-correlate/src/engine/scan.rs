//! Reading stored facts back, by key or by partition.

use std::cmp::Reverse;
use std::ops::Range;

use super::Engine;
use super::reader::{FactStore, select_key};
use crate::{
    Contribution, Direction, Fact, Key, PARTITION_BITS, PARTITION_COUNT, RuleId, Selection, Source,
};

/// One call of [`Engine::scan_facts`] reads at most this many pages.
const MAX_PAGES_PER_SCAN: usize = 16;
/// Up to this many facts for each selected partition, reading all partitions is cheaper than seeking.
const MAX_UNSELECTIVE_FACTS: u64 = 16;

/// Rules whose time ranges are closer than this are read in one pass, because they share runs.
const MAX_PASS_GAP_MS: i64 = 86_400_000;

/// Selects the facts that are in one of `partitions` and match one of `ranges`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanQuery {
    /// Ring partitions.
    pub partitions: Vec<u16>,
    /// Rules, each with the event times to read.
    pub ranges: Vec<(RuleId, Range<i64>)>,
}

impl ScanQuery {
    /// Groups the rules into passes over the index, newest first, each with the times that it spans.
    fn plan_passes(&self) -> Vec<(Vec<RuleId>, Range<i64>)> {
        let mut ranges = Vec::from_iter(self.ranges.iter().filter(|(_, times)| !times.is_empty()));
        ranges.sort_by_key(|(_, times)| Reverse(times.end));
        let mut passes = Vec::<(Vec<RuleId>, Range<i64>)>::new();
        for (rule, times) in ranges {
            match passes.last_mut() {
                Some((rules, span)) if span.start.saturating_sub(times.end) < MAX_PASS_GAP_MS => {
                    rules.extend((!rules.contains(rule)).then_some(*rule));
                    span.start = span.start.min(times.start);
                }
                _ => passes.push((vec![*rule], times.clone())),
            }
        }
        passes
    }
}

/// The progress of one [`ScanQuery`]. It stays valid across inserts and merges.
#[derive(Clone, Debug, Default)]
pub struct ScanCursor {
    /// The result of [`ScanQuery::plan_passes`].
    passes: Vec<(Vec<RuleId>, Range<i64>)>,
    pass_index: usize,
    /// [`ScanQuery::ranges`], sorted by rule.
    sorted_ranges: Vec<(RuleId, Range<i64>)>,
    partition_index: usize,
    unread: Option<Selection>,
    /// Whether `unread` includes partitions that the query does not select.
    is_unselective: bool,
    /// Facts that were read but exceeded the limit.
    buffered: Vec<Fact>,
}

impl ScanCursor {
    #[inline]
    fn is_in_range(&self, Contribution { key, time_ms, .. }: &Contribution) -> bool {
        let start = (self.sorted_ranges).partition_point(|(rule, _)| *rule < key.rule);
        (self.sorted_ranges[start..].iter())
            .take_while(|(rule, _)| *rule == key.rule)
            .any(|(_, times)| times.contains(time_ms))
    }

    /// Returns the selection of the next run of consecutive partitions, or of all partitions if the
    /// pass has few facts. So a scan's cost follows the number of facts, and not that of rules.
    fn select_next(&mut self, query: &ScanQuery, store: &FactStore) -> Option<Selection> {
        if self.passes.is_empty() {
            self.passes = query.plan_passes();
            self.sorted_ranges = query.ranges.clone();
            self.sorted_ranges.sort_by_key(|(rule, _)| *rule);
        }
        if self.partition_index >= query.partitions.len() {
            self.partition_index = 0;
            self.pass_index += 1;
        }
        while self.partition_index == 0 {
            let (rules, times) = self.passes.get(self.pass_index)?;
            let fact_count = store.get_joint_extent(rules, times).fact_count;
            self.is_unselective =
                fact_count <= MAX_UNSELECTIVE_FACTS * query.partitions.len() as u64;
            if !self.is_unselective {
                break;
            }
            if fact_count > 0 {
                self.partition_index = query.partitions.len();
                return Some(Selection::for_rules(
                    rules.iter().copied(),
                    0..=u64::MAX,
                    times.clone(),
                ));
            }
            self.pass_index += 1;
        }
        let (rules, times) = self.passes.get(self.pass_index)?;
        let partitions = query.partitions[self.partition_index..]
            .chunk_by(|left, right| right.checked_sub(1) == Some(*left))
            .next()?;
        self.partition_index += partitions.len();
        let get_first_hash =
            |partition: u16| u64::from(partition.min(PARTITION_COUNT - 1)) << (64 - PARTITION_BITS);
        let last_hash =
            get_first_hash(partitions[partitions.len() - 1]) | u64::MAX >> PARTITION_BITS;
        let times = if partitions[0] < PARTITION_COUNT {
            times.clone()
        } else {
            0..0
        };
        Some(Selection::for_rules(
            rules.iter().copied(),
            get_first_hash(partitions[0])..=last_hash,
            times,
        ))
    }
}

impl Engine {
    /// Returns the newest `limit` facts of `key` in `times`, by time and source, descending.
    pub fn load_facts(&mut self, key: &Key, times: Range<i64>, limit: usize) -> Vec<Fact> {
        self.load_facts_before(key, times, None, limit)
    }

    /// Like [`load_facts`](Self::load_facts), but continues a page: of the facts in the last
    /// millisecond of `times`, it returns only those with a source below `end_source`.
    pub fn load_facts_before(
        &mut self,
        key: &Key,
        times: Range<i64>,
        end_source: Option<Source>,
        limit: usize,
    ) -> Vec<Fact> {
        self.load_page(key, times, end_source, limit, false)
    }

    /// Like [`load_facts`](Self::load_facts), with the marks of the facts. They count toward `limit`.
    pub fn load_marked_facts(&mut self, key: &Key, times: Range<i64>, limit: usize) -> Vec<Fact> {
        self.load_page(key, times, None, limit, true)
    }

    /// Like [`load_facts_before`](Self::load_facts_before), with the facts' marks if `includes_marks`.
    pub fn load_page(
        &mut self,
        key: &Key,
        times: Range<i64>,
        end_source: Option<Source>,
        limit: usize,
        includes_marks: bool,
    ) -> Vec<Fact> {
        let end = end_source.map(|source| (times.end.saturating_sub(1), source));
        let mut unread = select_key(key, times);
        let mut facts = Vec::new();
        while facts.len() < limit && !unread.is_empty() {
            let mut page = Vec::new();
            self.store.read_page(
                &mut unread,
                Direction::Descending,
                limit.min(self.store.page_size),
                |_, fact| {
                    let position = (fact.contribution.time_ms, fact.source);
                    if fact.contribution.key == *key
                        && (includes_marks || !fact.contribution.is_mark())
                        && end.is_none_or(|end| position < end)
                    {
                        page.push((Reverse(position), fact.contribution.clone()));
                    }
                },
            );
            page.sort_unstable();
            page.dedup();
            facts.extend(
                page.into_iter()
                    .map(|(Reverse((_, source)), contribution)| Fact {
                        contribution,
                        source,
                    }),
            );
        }
        facts.truncate(limit);
        facts
    }

    /// Removes about `limit` facts from the start of `unread`, and returns each after its key hash,
    /// in order of key hash and time, with the copies of an event adjacent.
    pub fn read_sorted_page(&mut self, unread: &mut Selection, limit: usize) -> Vec<(u64, Fact)> {
        let mut page = Vec::new();
        (self.store).read_page(unread, Direction::Ascending, limit, |key_hash, fact| {
            page.push((key_hash, fact.clone()))
        });
        let get_event = |(key_hash, Fact { contribution, .. }): &(u64, Fact)| {
            (*key_hash, contribution.time_ms, contribution.fingerprint)
        };
        // The page consists of a few sorted runs, which the stable sort merges.
        page.sort_by(|left, right| {
            (get_event(left).cmp(&get_event(right))).then_with(|| left.cmp(right))
        });
        page.dedup();
        page
    }

    /// Returns up to `limit` more facts of `query`, possibly none, or `None` when it is finished.
    /// Together the calls return every fact inserted before the first one.
    pub fn scan_facts(
        &mut self,
        query: &ScanQuery,
        cursor: &mut ScanCursor,
        limit: usize,
    ) -> Option<Vec<Fact>> {
        for _ in 0..MAX_PAGES_PER_SCAN {
            if cursor.buffered.len() >= limit {
                break;
            }
            let unread = cursor.unread.take().filter(|unread| !unread.is_empty());
            let Some(mut unread) = unread.or_else(|| cursor.select_next(query, &self.store)) else {
                return (!cursor.buffered.is_empty()).then(|| std::mem::take(&mut cursor.buffered));
            };
            self.store.read_page(
                &mut unread,
                Direction::Ascending,
                limit.min(self.store.page_size),
                |key_hash, fact| {
                    let partition = (key_hash >> (64 - PARTITION_BITS)) as u16;
                    if cursor.is_in_range(&fact.contribution)
                        && (!cursor.is_unselective || query.partitions.contains(&partition))
                    {
                        cursor.buffered.push(fact.clone());
                    }
                },
            );
            cursor.unread = Some(unread);
        }
        Some(
            cursor
                .buffered
                .split_off(cursor.buffered.len().saturating_sub(limit)),
        )
    }
}
