//! The keys whose old facts are needed, and the order in which one member is asked for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use hmesh_correlate::{Episode, Rule, VALID_TIMES_MS};
use hmesh_identity::NodeId;

/// For each [`LoadId::class`]; about 12 MB. A key whose load is evicted is loaded again at its next event.
const MAX_LOADS: usize = 1 << 16;
/// A load that has read fewer facts is continued before further ones start.
const SMALL_LOAD_FACTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LoadId {
    /// 0 if this node is the key's first decider, and 1 if it is the second. Each stand-in loads its own
    /// keys first, so three of them have three times the capacity, and none depends on another.
    class: usize,
    index: u64,
}

/// The facts that the new events of one window can be counted with.
pub(super) struct Load {
    pub episode: Episode,
    /// The facts that the members have read for it.
    pub fact_count: usize,
    /// Set if a lookup needs it. It then goes on although its episode is decided.
    pub lookup: Option<Box<LookupLoad>>,
}

pub(super) struct LookupLoad {
    /// The load also has the facts from this time on.
    pub start_ms: i64,
    /// The members that have sent their last page.
    pub finished_nodes: BTreeSet<NodeId>,
}

impl Load {
    /// A late event can complete the episodes of later windows too.
    pub fn get_times_ms(&self, rule: &Rule) -> Range<i64> {
        let times_ms = rule.get_evidence_times(&self.episode);
        let end_ms = times_ms.end.saturating_add(rule.horizon_ms());
        let start_ms = (self.lookup.as_ref()).map_or(times_ms.start, |lookup| lookup.start_ms);
        start_ms.max(VALID_TIMES_MS.start)..end_ms.min(VALID_TIMES_MS.end - 1)
    }

    fn get_cost_class(&self) -> u32 {
        (self.fact_count / SMALL_LOAD_FACTS)
            .checked_ilog2()
            .map_or(0, |log| log + 1)
    }
}

#[derive(Default)]
pub(super) struct LoadTable {
    /// By class, the oldest first.
    loads: [VecDeque<Load>; 2],
    first_indexes: [u64; 2],
    episodes: BTreeSet<Episode>,
    /// The last load for a lookup that ends in each window.
    lookups: BTreeMap<Episode, LoadId>,
}

impl LoadTable {
    pub fn has_load(&self, episode: &Episode) -> bool {
        self.episodes.contains(episode)
    }

    /// Whether `episode` is among those that the new events of a load can complete.
    pub fn covers_episode(&self, rule: &Rule, episode: &Episode) -> bool {
        let first = rule.get_episode(&episode.key, rule.get_evidence_times(episode).start);
        self.episodes.range(&first..=episode).next().is_some()
    }

    pub fn add_load(&mut self, episode: Episode, is_first_decider: bool) {
        self.episodes.insert(episode.clone());
        self.push_load(usize::from(!is_first_decider), episode, None);
    }

    /// Returns the load of the facts from `start_ms` to the end of `episode`, and adds it if there is none.
    pub fn open_lookup(&mut self, episode: Episode, start_ms: i64) -> Option<&LookupLoad> {
        let known = self.lookups.get(&episode).copied().filter(|id| {
            (self.get_load(*id).and_then(|load| load.lookup.as_ref()))
                .is_some_and(|lookup| lookup.start_ms <= start_ms)
        });
        let id = known.unwrap_or_else(|| {
            let finished_nodes = BTreeSet::new();
            let lookup = Box::new(LookupLoad {
                start_ms,
                finished_nodes,
            });
            let id = self.push_load(0, episode.clone(), Some(lookup));
            self.lookups.insert(episode, id);
            id
        });
        self.get_load(id)?.lookup.as_deref()
    }

    /// Forgets which members have finished the loads of lookups.
    pub fn restart_lookups(&mut self) {
        self.lookups.clear();
    }

    fn push_load(
        &mut self,
        class: usize,
        episode: Episode,
        lookup: Option<Box<LookupLoad>>,
    ) -> LoadId {
        if self.loads[class].len() >= MAX_LOADS
            && let Some(oldest) = self.loads[class].pop_front()
        {
            self.first_indexes[class] += 1;
            if oldest.lookup.is_some() {
                self.lookups.remove(&oldest.episode);
            } else {
                self.episodes.remove(&oldest.episode);
            }
        }
        let index = self.get_indexes(class).end;
        self.loads[class].push_back(Load {
            episode,
            fact_count: 0,
            lookup,
        });
        LoadId { class, index }
    }

    pub fn get_load(&mut self, id: LoadId) -> Option<&mut Load> {
        let offset = id.index.checked_sub(self.first_indexes[id.class])?;
        self.loads[id.class].get_mut(offset as usize)
    }

    fn get_indexes(&self, class: usize) -> Range<u64> {
        self.first_indexes[class]..self.first_indexes[class] + self.loads[class].len() as u64
    }
}

/// One member's next page of a load.
#[derive(Clone, Copy)]
pub(super) struct PendingPage {
    pub load: LoadId,
    /// The page has only facts before this time.
    pub end_ms: i64,
    pub fact_limit: usize,
}

/// The pages that one member has yet to be asked for.
pub(super) struct PageQueue {
    /// By class, the loads that have had their first page. It grows at both ends, so that a member that
    /// joins late is asked for the newest loads first.
    started: [Range<u64>; 2],
    /// By the logarithm of what their loads have cost so far. A scanner's thousands of facts therefore
    /// delay no key that has few.
    continued: BTreeMap<(u32, LoadId), PendingPage>,
}

impl PageQueue {
    pub fn new(table: &LoadTable) -> Self {
        let ends = [0, 1].map(|class| table.get_indexes(class).end);
        Self {
            started: ends.map(|end| end..end),
            continued: BTreeMap::new(),
        }
    }

    pub fn push_page(&mut self, page: PendingPage) {
        self.continued.insert((0, page.load), page);
    }

    /// Removes the next page. The first page of a load has `first_limit` facts.
    pub fn pop_page(&mut self, table: &mut LoadTable, first_limit: usize) -> Option<PendingPage> {
        (self.pop_continued(table, 0))
            .or_else(|| {
                Some(PendingPage {
                    load: (0..2).find_map(|class| self.start_load(table, class))?,
                    end_ms: i64::MAX,
                    fact_limit: first_limit,
                })
            })
            .or_else(|| self.pop_continued(table, u32::MAX))
    }

    fn start_load(&mut self, table: &LoadTable, class: usize) -> Option<LoadId> {
        let (started, indexes) = (&mut self.started[class], table.get_indexes(class));
        started.end = started.end.max(indexes.start);
        let index = if started.end < indexes.end {
            started.end += 1;
            started.end - 1
        } else if started.start > indexes.start {
            started.start -= 1;
            started.start
        } else {
            return None;
        };
        Some(LoadId { class, index })
    }

    fn pop_continued(&mut self, table: &mut LoadTable, max_class: u32) -> Option<PendingPage> {
        loop {
            let entry =
                (self.continued.first_entry()).filter(|entry| entry.key().0 <= max_class)?;
            let ((queued_class, id), page) = entry.remove_entry();
            // Other members' pages may have raised the cost since.
            match table.get_load(id).map(|load| load.get_cost_class()) {
                Some(class) if class > queued_class => {
                    self.continued.insert((class, id), page);
                }
                Some(_) => return Some(page),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_loads(table: &mut LoadTable, windows: Range<i64>, is_first_decider: bool) {
        for window in windows {
            let (key, timespan_ms) = (Default::default(), 1);
            table.add_load(
                Episode {
                    key,
                    window,
                    timespan_ms,
                },
                is_first_decider,
            );
        }
    }

    fn pop_windows(queue: &mut PageQueue, table: &mut LoadTable) -> Vec<i64> {
        Vec::from_iter(std::iter::from_fn(|| {
            let page = queue.pop_page(table, 1)?;
            Some(table.get_load(page.load)?.episode.window)
        }))
    }

    #[test]
    fn a_late_member_is_asked_for_new_loads_and_then_for_earlier_ones_newest_first() {
        let mut table = LoadTable::default();
        add_loads(&mut table, 0..2, true);
        let mut queue = PageQueue::new(&table);
        add_loads(&mut table, 2..3, false);
        add_loads(&mut table, 3..5, true);
        assert_eq!(pop_windows(&mut queue, &mut table), [3, 4, 1, 0, 2]);
    }

    #[test]
    fn a_costly_load_continues_after_new_ones_and_a_cheap_one_before() {
        let mut table = LoadTable::default();
        let mut queue = PageQueue::new(&table);
        add_loads(&mut table, 0..3, true);
        let pages = [(); 3].map(|()| queue.pop_page(&mut table, 1).unwrap());
        for (page, fact_count) in pages.into_iter().zip([5000, 100, 3]) {
            queue.push_page(page);
            table.get_load(page.load).unwrap().fact_count = fact_count;
        }
        add_loads(&mut table, 3..4, true);
        assert_eq!(pop_windows(&mut queue, &mut table), [2, 3, 1, 0]);
    }
}
