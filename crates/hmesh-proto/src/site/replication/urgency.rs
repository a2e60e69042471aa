//! Selects the few facts that travel unpaced: those likeliest to complete an episode.
//!
//! A fact qualifies if its rule is at least of level `medium`, and it still raises the score that
//! its site gives to its key and window. It then falls into a *rank* by its rule, its listed rule
//! and that score. A rank is urgent as a whole while its rate is low, so an abundant one costs
//! nothing and displaces no other. On a vessel, where an urgent fact costs 400 bytes of the uplink,
//! a rank earns most of its rate from the alerts that its facts lead to (journal/design/urgency.md).

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use hmesh_correlate::{Fact, Key, Rate, Rule, TokenBucket};
use hmesh_identity::SiteId;
use hmesh_verdict::encode_level;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// The level `medium`. Facts and verdicts of lower levels are never urgent.
pub(super) const MIN_URGENT_LEVEL: u8 = 2;
/// A contribution with a lower share of its threshold is never urgent.
const MIN_SHARE: f64 = 1.0 / 32.0;
/// A key is hot once two origins have contributed, and this many thresholds in all.
const HOT_KEY_SHARE: f32 = 2.0;
/// Keys and terms in each of the two generations: 400 kB.
const MAX_TRACKED_SHARES: usize = 14_000;
const MAX_TRACKED_RATES: usize = 8192;
/// A rank covers one part in this many of the threshold.
const RANK_COUNT: i64 = 10;
/// What a vessel's rank regains for each of its facts whose key alerts.
const TOKENS_PER_ALERT: i64 = 4;
/// 64 kB, and 45 s of a vessel's production load.
const MAX_RECENT_FACTS: usize = 2048;
/// An origin above this rate for one listed rule is flooded with distinct entities, and is left
/// out of that listed rule's ranks.
const ORIGIN_RATE: Rate = Rate {
    interval_ms: 20,
    burst: 128,
};
/// Bounds the packets that urgency adds to each link of a shore site's evidence.
const SHORE_SITE_RATE: Rate = Rate {
    interval_ms: 40,
    burst: 64,
};
/// The least time for which a rank or an origin is excluded after it has exceeded its rate.
const EXCLUSION_MS: i64 = 2000;

/// Returns the rate up to which a rank is urgent without any alert.
fn get_rank_rate(score_rank: i64, is_from_vessel: bool) -> Rate {
    let interval_ms = match is_from_vessel {
        true if 2 * score_rank < RANK_COUNT => 8000,
        true => 1000,
        // It falls with the cube of the score, to 8 a second at half of the threshold.
        false => 16 * RANK_COUNT.pow(3) / score_rank.pow(3),
    };
    Rate {
        interval_ms,
        burst: 16,
    }
}

/// How likely a fact is to complete an episode.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Relevance {
    /// It raises no score that matters, or is part of a flood.
    Low,
    /// It qualifies, but its rank or its site exceeds its rate.
    Ranked,
    Urgent,
}

#[derive(Clone, Copy, Default)]
struct Total {
    /// Of the threshold.
    share: f32,
    /// A hash of the only origin, or 0 if there are several.
    sole_origin: u32,
}

#[derive(Default)]
pub struct UrgencyFilter {
    /// By the hash of a site, key and window, or of those and a term. The newer generation is first.
    totals: [FxHashMap<u64, Total>; 2],
    /// By the hash of an origin or a rank, with the end of its exclusion.
    rates: FxHashMap<u64, (TokenBucket, i64)>,
    sites: FxHashMap<u32, TokenBucket>,
    /// For the latest ranked facts of vessels, the hash of the site and key, and the rank's hash and rate.
    recent_facts: VecDeque<(u64, u64, Rate)>,
}

impl UrgencyFilter {
    /// Records the live `fact` of `rule`, and returns its relevance.
    pub fn rank_fact(
        &mut self,
        rule: &Rule,
        fact: &Fact,
        is_from_vessel: bool,
        clock_ms: i64,
    ) -> Relevance {
        let Fact {
            contribution,
            source,
        } = fact;
        let share = rule.get_significance(contribution);
        let term_hash = FxBuildHasher.hash_one((source.site, rule.id(), contribution.matched_rule));
        let origin_hash = FxBuildHasher.hash_one((term_hash, source.node));
        if share < MIN_SHARE
            || encode_level(rule.level()) < MIN_URGENT_LEVEL
            || !self.is_within_rate(origin_hash, ORIGIN_RATE, clock_ms)
        {
            return Relevance::Low;
        }
        let window = contribution.time_ms.div_euclid(rule.timespan_ms());
        let key = (source.site, contribution.key.get_hash(), window);
        let [newer, older] = &mut self.totals;
        if newer.len() >= MAX_TRACKED_SHARES {
            std::mem::swap(newer, older);
            newer.clear();
        }
        let key_total = *self.find_total(key, true);
        if key_total.share >= HOT_KEY_SHARE && key_total.sole_origin == 0 {
            return Relevance::Low;
        }
        let term_subject = (key, contribution.matched_rule, &contribution.value);
        let term = self.find_total(term_subject, key_total.share > 0.0);
        let gain =
            (rule.get_share_limit(contribution) as f32 - term.share).clamp(0.0, share as f32);
        term.share += gain;
        let total = self.find_total(key, false);
        let origin = source.node as u32 | 1;
        let is_second_origin = total.sole_origin != 0 && total.sole_origin != origin;
        let is_raised = gain > f32::EPSILON && total.share < HOT_KEY_SHARE;
        if total.share == 0.0 {
            total.sole_origin = origin;
        } else if is_second_origin {
            total.sole_origin = 0;
        }
        total.share += gain;
        if !(is_raised || is_second_origin && total.share >= 0.99) {
            return Relevance::Low;
        }
        let score_rank = ((total.share * RANK_COUNT as f32).round() as i64).clamp(1, RANK_COUNT);
        let is_site_local = rule.is_site_local_key(&contribution.key);
        let rank_hash = FxBuildHasher.hash_one((term_hash, is_site_local, score_rank));
        let rate = get_rank_rate(score_rank, is_from_vessel);
        if is_from_vessel {
            if self.recent_facts.len() == MAX_RECENT_FACTS {
                self.recent_facts.pop_front();
            }
            let key_hash = FxBuildHasher.hash_one((key.0, key.1));
            self.recent_facts.push_back((key_hash, rank_hash, rate));
        }
        let is_urgent = self.is_within_rate(rank_hash, rate, clock_ms)
            && (is_from_vessel
                || (self.sites.entry(source.site).or_default())
                    .take_token(SHORE_SITE_RATE, clock_ms));
        if is_urgent {
            Relevance::Urgent
        } else {
            Relevance::Ranked
        }
    }

    /// Credits the ranks of the recent facts of `key` in `site`, which has an alert for it.
    pub fn record_alert(&mut self, site: SiteId, key: &Key) {
        let alert_hash = FxBuildHasher.hash_one((site.0, key.get_hash()));
        self.recent_facts.retain(|(key_hash, rank_hash, rate)| {
            if *key_hash == alert_hash
                && let Some((bucket, _)) = self.rates.get_mut(rank_hash)
            {
                bucket.refund_tokens(*rate, TOKENS_PER_ALERT);
            }
            *key_hash != alert_hash
        });
    }

    /// Returns the total of `subject` in the newer generation. With `may_be_older`, it starts from that in the older one.
    fn find_total(&mut self, subject: impl Hash, may_be_older: bool) -> &mut Total {
        let [newer, older] = &mut self.totals;
        let hash = FxBuildHasher.hash_one(subject);
        newer.entry(hash).or_insert_with(|| {
            let former = may_be_older.then(|| older.get(&hash)).flatten();
            former.copied().unwrap_or_default()
        })
    }

    fn is_within_rate(&mut self, subject_hash: u64, rate: Rate, clock_ms: i64) -> bool {
        if self.rates.len() >= MAX_TRACKED_RATES {
            self.rates.clear();
        }
        let (bucket, excluded_until_ms) = self.rates.entry(subject_hash).or_default();
        if !bucket.take_token(rate, clock_ms) {
            *excluded_until_ms = clock_ms + EXCLUSION_MS.max(2 * rate.interval_ms);
        }
        clock_ms >= *excluded_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::{RULES, SMALL_RULE, build_contributions, build_key};

    fn admit_event(
        filter: &mut UrgencyFilter,
        is_from_vessel: bool,
        entity: &str,
        origin: u64,
        clock_ms: i64,
    ) -> bool {
        let key = build_key(SMALL_RULE, entity);
        let mut fact = Fact {
            contribution: build_contributions(&key, 0..1).remove(0),
            source: Default::default(),
        };
        fact.source.node = origin << 1;
        filter.rank_fact(
            RULES.get_rule(key.rule).unwrap(),
            &fact,
            is_from_vessel,
            clock_ms,
        ) == Relevance::Urgent
    }

    #[test]
    fn a_key_is_urgent_up_to_its_threshold_and_again_for_its_second_origin() {
        let mut filter = UrgencyFilter::default();
        let results =
            [1, 1, 1, 1, 1, 2, 2, 3].map(|origin| admit_event(&mut filter, true, "a", origin, 0));
        assert_eq!(
            results,
            [true, true, true, false, false, true, false, false]
        );
    }

    #[test]
    fn a_frequent_rank_stays_urgent_only_if_enough_of_its_keys_alert() {
        for (keys_per_alert, expected_count) in [(3, 900), (10, 0)] {
            let mut filter = UrgencyFilter::default();
            let mut urgent_count = 0;
            for index in 0..1000 {
                let entity = index.to_string();
                let is_urgent =
                    admit_event(&mut filter, true, &entity, index % 50, index as i64 * 200);
                urgent_count += usize::from(is_urgent && index >= 100);
                if index % keys_per_alert == 0 {
                    filter.record_alert(SiteId::default(), &build_key(SMALL_RULE, &entity));
                }
            }
            assert_eq!(urgent_count, expected_count);
        }
    }

    #[test]
    fn abundant_first_events_are_not_urgent_and_displace_no_second_event() {
        // Without alerts, a vessel's rank is urgent at a lower rate than a shore site's.
        for (is_from_vessel, second_event_period) in [(false, 20), (true, 100)] {
            let mut filter = UrgencyFilter::default();
            for index in 0..1000 {
                let (entity, clock_ms) = (index.to_string(), index as i64 * 10);
                let is_urgent =
                    admit_event(&mut filter, is_from_vessel, &entity, index % 50, clock_ms);
                assert!(index < 100 || !is_urgent, "{index}");
                assert!(
                    index % second_event_period != 0
                        || admit_event(&mut filter, is_from_vessel, &entity, 50, clock_ms),
                    "{index}"
                );
            }
        }
    }
}
