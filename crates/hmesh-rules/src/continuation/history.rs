//! The earlier versions of each alerting correlation, and the episodes that each version may raise.
//!
//! The publisher computes and signs them, so that no node's disk or clock enters that decision.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Pairing;
use super::lineage::Lineage;
use crate::Correlation;

const DAY_MS: i64 = 86_400_000;
/// A rule that returns within this time is evaluated for its absence too. After a longer one, that
/// would raise many old alerts.
const MAX_ROLLBACK_DELAY_MS: i64 = 3 * DAY_MS;
/// A version matters while a site that was cut off may still deliver the evidence of its time.
const MAX_VERSION_AGE_MS: i64 = 90 * DAY_MS;
const MAX_VERSIONS_PER_RULE: usize = 256;
/// The most JSON of all former definitions of a pack.
const MAX_DEFINITION_BYTES: usize = 1 << 20;

/// The episodes that one version of a correlation raises by itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// The date of the version's publication.
    pub changed_ms: i64,
    /// The episodes from this event time on are in scope.
    pub since_ms: i64,
    /// So are those with an event that no pack from before this date has matched.
    pub first_pack_ms: i64,
}

/// A version that a publication has replaced or removed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerVersion {
    /// `None` stands for all episodes: the version is of the initial pack, or release 0.2 published it.
    pub scope: Option<Scope>,
    /// The date of that publication.
    pub until_ms: i64,
    /// Untyped, so that a field of a later release does not invalidate the pack.
    definition: serde_json::Value,
}

impl FormerVersion {
    /// Returns the definition, unless it was too large to keep or is of a later release.
    pub fn decode_definition(&self) -> Option<Correlation> {
        Correlation::deserialize(&self.definition).ok()
    }
}

/// The versions of one correlation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleHistory {
    /// The current version's; see [`FormerVersion::scope`].
    pub scope: Option<Scope>,
    /// Oldest first.
    pub former_versions: Vec<FormerVersion>,
}

/// Returns the histories of the new pack of `pairing`, by original name. `lineage` has its names.
pub(super) fn build_histories(
    pairing: &Pairing,
    lineage: &Lineage,
    published_ms: i64,
    min_time_ms: Option<i64>,
) -> BTreeMap<String, RuleHistory> {
    let mut histories = pairing.old.lineage.histories.clone();
    // An earlier publisher's clock may have been far ahead. Such a scope would hide episodes.
    for history in histories.values_mut() {
        let former_scopes = (history.former_versions.iter_mut()).map(|version| {
            version.until_ms = version.until_ms.min(published_ms);
            &mut version.scope
        });
        for scope in former_scopes.chain([&mut history.scope]) {
            scope.take_if(|scope| scope.changed_ms > published_ms);
        }
    }
    let mut ended = BTreeMap::from_iter(
        (pairing.old.correlations().iter())
            .filter(|old| old.is_alerting)
            .map(|old| (old.original_name.as_str(), old)),
    );
    let mut started = Vec::new();
    for rule in &pairing.new.identities {
        let original_name = lineage.get_original_name(&rule.name);
        match pairing.new.get_correlation(rule) {
            Some(_) if pairing.is_unchanged(rule) => drop(ended.remove(original_name)),
            Some(new) if new.is_alerting => started.push((original_name, rule, new.timespan_ms)),
            _ => {}
        }
    }
    for (original_name, old) in ended {
        let history = histories.entry(original_name.to_owned()).or_default();
        history.former_versions.push(FormerVersion {
            scope: history.scope.take(),
            until_ms: published_ms,
            definition: encode_definition(old),
        });
    }
    for (original_name, rule, timespan_ms) in started {
        let history = histories.entry(original_name.to_owned()).or_default();
        // Release 0.2 did not date a removal, which is the last publication or an earlier one.
        let undated_removal_ms = (pairing.get_predecessor(&rule.name))
            .filter(|old| old.is_removed() && pairing.old.lineage.is_legacy())
            .and(pairing.old.get_published_ms());
        let first_pack_ms = (history.former_versions.last())
            .map(|version| version.until_ms)
            .or(undated_removal_ms)
            .filter(|ended_ms| {
                (0..=MAX_ROLLBACK_DELAY_MS).contains(&published_ms.saturating_sub(*ended_ms))
            })
            .unwrap_or(published_ms);
        let since_ms = first_pack_ms.min(published_ms.saturating_sub(timespan_ms));
        history.scope = Some(Scope {
            changed_ms: published_ms,
            since_ms: since_ms.min(min_time_ms.unwrap_or(i64::MAX)),
            first_pack_ms,
        });
    }
    limit_histories(&mut histories, published_ms);
    histories
}

fn encode_definition(correlation: &Correlation) -> serde_json::Value {
    let definition = Correlation {
        description: String::new(),
        tags: Vec::new(),
        ..correlation.clone()
    };
    serde_json::to_value(definition).expect("a correlation has no map")
}

fn limit_histories(histories: &mut BTreeMap<String, RuleHistory>, published_ms: i64) {
    for versions in (histories.values_mut()).map(|history| &mut history.former_versions) {
        versions.drain(..versions.len().saturating_sub(MAX_VERSIONS_PER_RULE));
        versions
            .retain(|version| published_ms.saturating_sub(version.until_ms) <= MAX_VERSION_AGE_MS);
    }
    histories.retain(|_, history| *history != RuleHistory::default());
    let mut versions =
        Vec::from_iter((histories.values_mut()).flat_map(|history| &mut history.former_versions));
    versions.sort_by_key(|version| std::cmp::Reverse(version.until_ms));
    let mut free_bytes = MAX_DEFINITION_BYTES;
    for version in versions {
        match free_bytes.checked_sub(version.definition.to_string().len()) {
            Some(remaining_bytes) => free_bytes = remaining_bytes,
            None => version.definition = serde_json::Value::Null,
        }
    }
}
