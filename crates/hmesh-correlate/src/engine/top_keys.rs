//! Nominates the keys of each rule that have recently come closest to its threshold.
//!
//! A pass over the records ranks them by their bounds, so inserts pay nothing for this. Callers
//! evaluate the nominees exactly.

use std::collections::BTreeMap;

use super::Engine;
use super::layout::{FULL_SHARE, StageTotals};
use super::record::{Cell, sum_cells};
use crate::ranking::Ranking;
use crate::{Key, RuleId};

const RECORDS_PER_CALL: usize = 4096;
/// The most stored facts of one rule that a query reads to count them after a restart.
const MAX_RESTORED_FACTS: u64 = 1 << 17;

/// The progress of [`Engine::continue_top_keys`].
pub struct TopKeysQuery {
    at_ms: i64,
    rankings: BTreeMap<RuleId, Ranking>,
    /// The rules whose uncounted facts have yet to be read, and how many the last has had.
    unrestored_rules: Vec<RuleId>,
    restored_count: u64,
    unvisited_count: usize,
}

impl TopKeysQuery {
    /// Selects up to `limit` keys of each of `rules` that have evidence in the timespan before `at_ms`.
    pub fn new(rules: &[RuleId], at_ms: i64, limit: usize) -> Self {
        Self {
            at_ms,
            rankings: rules.iter().map(|id| (*id, Ranking::new(limit))).collect(),
            unrestored_rules: rules.to_vec(),
            restored_count: 0,
            unvisited_count: usize::MAX,
        }
    }
}

impl Engine {
    /// Does one slice of `query`. After the last, returns each rule's keys that `is_excluded` does not
    /// select, the strongest first, each with the bound of its share of the threshold at its newest event.
    /// It also works in an index-only engine, because a vessel's mirror answers for its watchlist.
    pub fn continue_top_keys(
        &mut self,
        query: &mut TopKeysQuery,
        is_excluded: &dyn Fn(&Key) -> bool,
    ) -> Option<BTreeMap<RuleId, Vec<(Key, f32)>>> {
        while let Some(&id) = query.unrestored_rules.last() {
            if self.restore_counts(id, query).is_some() {
                return None;
            }
            query.unrestored_rules.pop();
            query.restored_count = 0;
        }
        let end = query.unvisited_count.min(self.entities.count_records());
        query.unvisited_count = end.saturating_sub(RECORDS_PER_CALL);
        for index in query.unvisited_count..end {
            let (entity, record) = self.entities.get_entry(index);
            for cells in (record.cells).chunk_by(|left, right| left.get_slot() == right.get_slot())
            {
                let bounds = &self.bounds[cells[0].get_slot()];
                let (rule, layout) = (&bounds.rule, &bounds.layout);
                let counts = cells.iter().filter(|cell| cell.get_channel().is_some());
                let Some((ranking, slice)) = (query.rankings.get_mut(&rule.id()))
                    .zip(counts.map(|cell: &Cell| cell.slice).max())
                else {
                    continue;
                };
                let newest_ms = (record.activity.newest_ms).min(layout.get_slice_end_ms(slice));
                if newest_ms < query.at_ms - rule.timespan_ms() {
                    continue;
                }
                let mut totals = StageTotals::default();
                sum_cells(layout, cells, slice, &mut totals);
                let share = layout.compute_root_share(&mut totals);
                let share = share as f64 / FULL_SHARE as f64;
                ranking.add_key(rule, entity, (share, newest_ms), is_excluded);
            }
        }
        (query.unvisited_count == 0).then(|| {
            let rankings = std::mem::take(&mut query.rankings).into_iter();
            (rankings.map(|(id, ranking)| (id, ranking.into_keys()))).collect()
        })
    }

    /// Counts some facts of the rule `id` that were stored before the start. Returns `None` if
    /// `query` need not wait for more.
    fn restore_counts(&mut self, id: RuleId, query: &mut TopKeysQuery) -> Option<()> {
        let slot = self.bounds.find_slot(id)?;
        let bounds = &mut self.bounds[slot];
        if bounds.count_facts_since(&self.store, query.at_ms - bounds.rule.timespan_ms()) {
            self.snapshots.cancel_write();
        }
        bounds.get_rebuild_size()?;
        if query.restored_count >= MAX_RESTORED_FACTS {
            if self.is_index_only {
                bounds.abandon_rebuild();
            }
            return None;
        }
        let first_read = self.store.read_count;
        self.continue_rule_rebuild(slot);
        query.restored_count +=
            (self.store.read_count - first_read).max(self.store.page_size as u64);
        Some(())
    }
}
