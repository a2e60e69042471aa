//! Tells whether a flooded node may have withheld the full copies of a syslog summary's repeats.
//!
//! No stored event pairs with such repeats, so they would pass for a second source. The flood meets
//! the condition without them, so they give no evidence.

use std::collections::BTreeMap;

use crate::{Fact, Rule};

/// A flood that continues has a release within this time.
const MAX_RELEASE_INTERVAL_MS: i64 = 660_000;

/// Whether a node other than that of `repeat` has a sufficient flood of events like it at its time.
/// `facts` are of its key.
pub(crate) fn is_withheld_by_peer<'a>(
    rule: &Rule,
    repeat: &Fact,
    facts: impl IntoIterator<Item = &'a Fact>,
) -> bool {
    let own = &repeat.contribution;
    let window = rule.get_episode(&own.key, own.time_ms).get_time_range();
    let required_significance = rule.get_share_limit(own).min(1.0);
    // For each node: the significance of its earlier events, and whether its flood has begun and continues.
    let mut floods = BTreeMap::<u64, (f64, bool, bool)>::new();
    let is_similar = |Fact {
                          contribution,
                          source,
                      }: &&Fact| {
        source.node != repeat.source.node
            && contribution.matched_rule == own.matched_rule
            && contribution.provenance.get_host() == own.provenance.get_host()
            && window.contains(&contribution.time_ms)
    };
    facts.into_iter().filter(is_similar).any(|fact| {
        let (other, is_flooded) = (
            &fact.contribution,
            fact.contribution.provenance.is_flooded(),
        );
        let (significance, has_begun, continues) = floods.entry(fact.source.node).or_default();
        if other.time_ms <= own.time_ms {
            *significance += rule.get_significance(other);
            *has_begun |= is_flooded;
        }
        *continues |= is_flooded && other.time_ms >= own.time_ms - MAX_RELEASE_INTERVAL_MS;
        *significance >= required_significance && *has_begun && *continues
    })
}
