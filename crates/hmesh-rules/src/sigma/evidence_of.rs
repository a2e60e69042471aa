//! The items `{evidence-of: NAME}` of a correlation's `rules`.

use std::collections::{BTreeMap, BTreeSet};

use super::document::{Catalog, DocumentKind};
use super::yaml::Node;
use crate::error::LineError;
use crate::{Correlation, MAX_NESTING_DEPTH, RuleError};

pub(super) const EVIDENCE_KEY: &str = "evidence-of";

/// Returns the index of the correlation that `item` follows, if it has the key `evidence-of`.
pub(super) fn resolve_followed_rule(
    catalog: &Catalog,
    item: &Node,
) -> Result<Option<usize>, LineError> {
    let Some(node) = item.get(EVIDENCE_KEY) else {
        return Ok(None);
    };
    let name = node.as_text(EVIDENCE_KEY)?;
    let index = catalog.resolve_reference(name, node)?;
    if item.as_mapping("rules")?.len() > 1 {
        Err(item.build_error("an item with `evidence-of` can have no other key"))
    } else if catalog.documents[index].kind != DocumentKind::Correlation {
        Err(node.build_error(format!(
            "`evidence-of` needs a correlation, but `{name}` is a detection rule"
        )))
    } else {
        Ok(Some(index))
    }
}

/// Checks that each followed correlation raises alerts, and that none follows itself.
pub(super) fn check_followed_rules(
    catalog: &Catalog,
    correlations: &BTreeMap<usize, Correlation>,
    errors: &mut Vec<RuleError>,
) {
    let by_name = BTreeMap::from_iter(correlations.values().map(|rule| (&*rule.name, rule)));
    let list_followed = |rules: &BTreeSet<&str>| {
        let rules = rules.iter().filter_map(|name| by_name.get(name));
        BTreeSet::from_iter(rules.flat_map(|rule| rule.list_followed_rules()))
    };
    for (index, correlation) in correlations {
        let name = &*correlation.name;
        let direct = BTreeSet::from_iter(correlation.list_followed_rules());
        let is_silent = |name: &&&str| by_name.get(**name).is_some_and(|rule| !rule.is_alerting);
        // Element `n` has the rules that are reached in `n + 1` hops.
        let hops = std::iter::successors(Some(direct.clone()), |rules| Some(list_followed(rules)));
        let hops = Vec::from_iter(hops.take(MAX_NESTING_DEPTH));
        let reason = if hops.iter().any(|rules| rules.contains(name)) {
            format!("`rules` has a cycle: `{name}` follows its own alerts through `evidence-of`")
        } else if let Some(silent) = direct.iter().find(is_silent) {
            format!(
                "`evidence-of` needs the alerts of `{silent}`, which raises none; set `generate: true` in a correlation that lists it"
            )
        } else if !hops[MAX_NESTING_DEPTH - 1].is_empty() {
            format!("`evidence-of` has a cycle, or links over {MAX_NESTING_DEPTH} correlations")
        } else {
            continue;
        };
        errors.push(catalog.documents[*index].build_error(reason));
    }
}
