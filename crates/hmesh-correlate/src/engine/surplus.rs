//! Finds the surplus entries of one key in the index, in slices. [`crate::marks`] does the pairing.

use std::ops::Range;
use std::task::Poll;

use super::Engine;
use super::reader::select_key;
use crate::marks::find_paired_start_ms;
use crate::{
    Direction, Fact, Key, Selection, Source, Surplus, VALID_TIMES_MS, find_surplus_entries,
};

/// The progress of [`Engine::poll_surplus`]. A first pass looks for a mark. Only if there is one, a
/// second pass loads the key's facts.
pub struct SurplusSearch {
    key: Key,
    times: Range<i64>,
    unread: Selection,
    /// The earliest time that a mark refers to.
    paired_start_ms: Option<i64>,
    is_loading: bool,
    facts: Vec<Fact>,
}

impl SurplusSearch {
    /// Pairs the facts of `key` in `times`, if one in `marked_times` has a mark. `marks` are the marks
    /// and other facts that the caller knows, which the index may lack.
    pub fn new(key: &Key, times: Range<i64>, marked_times: Range<i64>, marks: Vec<Fact>) -> Self {
        let starts_ms = (marks.iter()).filter_map(|mark| find_paired_start_ms(&mark.contribution));
        Self {
            key: key.clone(),
            times,
            unread: select_key(key, marked_times),
            paired_start_ms: starts_ms.min(),
            is_loading: false,
            facts: marks,
        }
    }
}

impl Engine {
    /// Reads up to [`crate::Limits::search_facts`] facts for `search`. After the last, returns the
    /// entries that count an event a second time, among those that satisfy `is_valid`.
    pub fn poll_surplus(
        &mut self,
        search: &mut SurplusSearch,
        is_valid: &dyn Fn(&Source) -> bool,
    ) -> Poll<Surplus> {
        let store = &mut self.store;
        let read_limit = store.read_count.saturating_add(self.limits.search_facts);
        if search.paired_start_ms.is_none() && !store.may_have_marks(search.key.rule, &search.times)
        {
            return Poll::Ready(Surplus::default());
        }
        while !search.is_loading || !search.unread.is_empty() {
            if search.unread.is_empty() {
                let Some(start_ms) = search.paired_start_ms else {
                    break;
                };
                let start_ms = start_ms.min(search.times.start).max(VALID_TIMES_MS.start);
                search.unread = select_key(&search.key, start_ms..search.times.end);
                search.is_loading = true;
            }
            if store.read_count >= read_limit {
                return Poll::Pending;
            }
            let page_size = store.page_size;
            store.read_evidence(
                &mut search.unread,
                Direction::Ascending,
                page_size,
                |fact| {
                    if fact.contribution.key != search.key || !is_valid(&fact.source) {
                    } else if search.is_loading {
                        search.facts.push(fact.clone());
                    } else if let Some(start_ms) = find_paired_start_ms(&fact.contribution) {
                        let earliest_ms = search.paired_start_ms.get_or_insert(start_ms);
                        *earliest_ms = start_ms.min(*earliest_ms);
                    }
                },
            );
        }
        let rule = store.rules.get_rule(search.key.rule).map(|rule| &**rule);
        Poll::Ready(find_surplus_entries(
            rule,
            &std::mem::take(&mut search.facts),
        ))
    }
}
