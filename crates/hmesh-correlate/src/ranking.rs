//! The strongest keys of one rule, for the watchlist.

use std::collections::BTreeSet;

use crate::{CompactBytes, Key, Rule};

/// With this limit of its share, a key loses its rank soon after its evidence has left the timespan.
const MAX_RANKED_SHARE: f64 = 2.0;

struct Nominee {
    /// The logarithm of the share, plus its time in timespans.
    rank: f64,
    key: Key,
    share: f32,
}

pub(crate) struct Ranking {
    limit: usize,
    nominees: Vec<Nominee>,
    /// A key needs a higher rank once the limit has been reached.
    min_rank: Option<f64>,
}

impl Ranking {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            nominees: Vec::new(),
            min_rank: None,
        }
    }

    /// Ranks `entity`, whose bound had `share` of the threshold of `rule` at `newest_ms`.
    pub fn add_key(
        &mut self,
        rule: &Rule,
        entity: &[u8],
        (share, newest_ms): (f64, i64),
        is_excluded: &dyn Fn(&Key) -> bool,
    ) {
        let rank =
            share.min(MAX_RANKED_SHARE).log2() + newest_ms as f64 / rule.timespan_ms() as f64;
        if rank <= self.min_rank.unwrap_or(f64::MIN) {
            return;
        }
        let key = Key {
            rule: rule.id(),
            entity: CompactBytes::from_slice(entity),
        };
        if !is_excluded(&key) {
            let share = share as f32;
            self.nominees.push(Nominee { rank, key, share });
        }
        if self.nominees.len() / 2 > self.limit {
            self.truncate_nominees();
        }
    }

    fn truncate_nominees(&mut self) {
        (self.nominees).sort_by(|left, right| {
            right
                .rank
                .total_cmp(&left.rank)
                .then(left.key.cmp(&right.key))
        });
        // A pass may visit a record twice.
        let mut keys = BTreeSet::new();
        (self.nominees)
            .retain(|nominee| keys.len() < self.limit && keys.insert(nominee.key.clone()));
        let last = self.nominees.last().filter(|_| keys.len() == self.limit);
        self.min_rank = last.map(|nominee| nominee.rank);
    }

    /// Returns the keys with their shares, the strongest first.
    pub fn into_keys(mut self) -> Vec<(Key, f32)> {
        self.truncate_nominees();
        let nominees = self.nominees.into_iter();
        nominees.map(|item| (item.key, item.share)).collect()
    }
}
