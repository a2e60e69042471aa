//! A vessel's answer: the facts of a key, thinned across all nodes of the site.
//!
//! It keeps the first and the newest sufficient set of each term, as the thinning of floods does. So it
//! gives the same episodes, except those of ordered and nested rules that depend on 1% of a timespan.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::thinning::term::{Item, Slot, Term};
use crate::{Fact, Rule};

/// Bounds a set whose events add almost nothing, such as small summed values.
const MAX_SET_SIZE: usize = 1 << 15;
/// Bounds the groups of a nested rule. Ending sets early only adds facts to the answer.
const MAX_SET_COUNT: usize = 4096;

#[derive(Default)]
struct TermSets {
    first_slots: FxHashSet<Slot>,
    first_units: u128,
    /// The slot, units and facts of each event after the first set, oldest first.
    newest: VecDeque<(Slot, u128, Vec<Fact>)>,
    newest_units: u128,
}

impl TermSets {
    /// Returns whether `event` is in the first set.
    fn add_event(&mut self, item: &Item, event: &[Fact]) -> bool {
        if self.first_units < item.sufficient_units.max(1)
            && self.first_slots.len() < MAX_SET_SIZE
            && self.first_slots.insert(item.slot)
        {
            self.first_units += item.units;
            return true;
        }
        // A slot that names an event can repeat only in that event's copies.
        let candidate_count = if item.slot.time_ms.is_none() {
            usize::MAX
        } else {
            1
        };
        let mut candidates = self.newest.iter().enumerate().rev().take(candidate_count);
        if let Some((index, &(_, units, _))) = candidates.find(|(_, member)| member.0 == item.slot)
        {
            self.newest_units -= units;
            self.newest.remove(index);
        }
        self.newest
            .push_back((item.slot, item.units, event.to_vec()));
        self.newest_units += item.units;
        while self.newest.len() > MAX_SET_SIZE
            || self.newest.len() > 1
                && self.newest_units - self.newest[0].1 >= item.sufficient_units
        {
            self.newest_units -= self.newest[0].1;
            self.newest.pop_front();
        }
        false
    }
}

/// Thins facts that arrive in order of key and time.
pub struct Sampler {
    rule: Arc<Rule>,
    /// By term, and by whether its slots are nodes instead of hosts.
    sets: BTreeMap<(Term, bool), TermSets>,
    /// The facts of the current event. Its copies stay together, since without them one node's events
    /// could look like two sources.
    event: Vec<Fact>,
    kept: Vec<Fact>,
}

impl Sampler {
    /// Starts with no fact kept.
    pub fn new(rule: Arc<Rule>) -> Self {
        Self {
            rule,
            sets: BTreeMap::new(),
            event: Vec::new(),
            kept: Vec::new(),
        }
    }

    /// Adds the next fact.
    pub fn add_fact(&mut self, fact: Fact) {
        if let Some(Fact {
            contribution: previous,
            ..
        }) = self.event.first()
        {
            let next = &fact.contribution;
            if previous.key != next.key {
                self.finish_key();
            } else if (previous.time_ms, previous.fingerprint) != (next.time_ms, next.fingerprint) {
                self.finish_event();
            }
        }
        self.event.push(fact);
    }

    fn finish_event(&mut self) {
        let Some(time_ms) = self.event.first().map(|fact| fact.contribution.time_ms) else {
            return;
        };
        self.finish_terms(time_ms);
        let end_ms = (time_ms.div_euclid(self.rule.timespan_ms()) + 1) * self.rule.timespan_ms();
        let mut is_kept = false;
        for Fact {
            contribution,
            source,
        } in &self.event
        {
            let Some(score) = Item::for_score(&self.rule.plan, contribution, end_ms) else {
                continue;
            };
            let host = Item::for_host(contribution, end_ms);
            let node = Item {
                slot: Slot {
                    time_ms: None,
                    id: source.node,
                },
                ..Item::for_host(contribution, end_ms)
            };
            for (item, is_by_node) in [(score, false), (host, false), (node, true)] {
                let sets = self
                    .sets
                    .entry((item.term.clone(), is_by_node))
                    .or_default();
                is_kept |= sets.add_event(&item, &self.event);
            }
        }
        self.kept.extend(self.event.drain(..).filter(|_| is_kept));
    }

    /// Keeps the newest sets of the terms that end by `time_ms`.
    fn finish_terms(&mut self, time_ms: i64) {
        let is_full = self.sets.len() >= MAX_SET_COUNT;
        while let Some(first) = self.sets.first_entry()
            && (is_full || first.key().0.end_ms <= time_ms)
        {
            (self.kept).extend(
                first
                    .remove()
                    .newest
                    .into_iter()
                    .flat_map(|(_, _, event)| event),
            );
        }
    }

    /// Ends the current key. The next fact may have any key and time.
    pub fn finish_key(&mut self) {
        self.finish_event();
        self.finish_terms(i64::MAX);
    }

    /// Returns the facts that were kept since the last call, in any order and possibly repeated.
    pub fn take_facts(&mut self) -> Vec<Fact> {
        std::mem::take(&mut self.kept)
    }
}
