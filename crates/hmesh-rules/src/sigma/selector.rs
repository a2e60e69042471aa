//! The items of a correlation's `rules` that stand for several detection rules, and what is derived
//! from a rule's metadata.

use glob::{MatchOptions, Pattern};

use super::document::{Catalog, Document, DocumentKind};
use super::evidence_of::EVIDENCE_KEY;
use super::yaml::{Node, Value};
use crate::error::LineError;

pub(super) const LEVELS: [&str; 5] = ["informational", "low", "medium", "high", "critical"];
const KEYS: [&str; 4] = ["tags", "level", "status", "path"];
/// The tactics of MITRE ATT&CK, as Sigma's tags spell them. Version 19 has split `defense-evasion`.
const TACTICS: &str = "reconnaissance resource-development initial-access execution persistence \
    privilege-escalation defense-evasion stealth defense-impairment credential-access discovery \
    lateral-movement collection command-and-control exfiltration impact evasion \
    inhibit-response-function impair-process-control";

pub(super) fn is_selector(node: &Node) -> bool {
    matches!(node.value, Value::Mapping(_)) && node.get(EVIDENCE_KEY).is_none()
}

/// Returns the `level` of a rule in lower case.
pub(super) fn get_level(document: &Document) -> String {
    let level = document.root.get_text("level").ok().flatten();
    level.unwrap_or("medium").to_lowercase()
}

/// Fails unless `level` is one of Sigma's.
pub(super) fn check_level(level: &str, node: &Node) -> Result<(), LineError> {
    LEVELS.contains(&level).then_some(()).ok_or_else(|| {
        let names = LEVELS.join(", ");
        node.build_error(format!("unknown level `{level}`; expected one of {names}"))
    })
}

/// Older rules write `attack.credential_access`.
fn normalize_tag(tag: &str) -> String {
    tag.to_lowercase().replace('_', "-")
}

fn list_tags(document: &Document) -> Vec<String> {
    let tags = document.root.get_text_list("tags").unwrap_or_default();
    tags.iter().map(|tag| normalize_tag(tag)).collect()
}

/// Returns the tactics in the tags of `document`, without their prefix `attack.`.
pub(super) fn list_tactics(document: &Document) -> Vec<String> {
    let tags = list_tags(document);
    let is_tagged =
        |tactic: &&str| (tags.iter()).any(|tag| tag.strip_prefix("attack.") == Some(tactic));
    TACTICS
        .split(' ')
        .filter(is_tagged)
        .map(str::to_owned)
        .collect()
}

/// Returns the indexes of the detection rules that meet all keys of `selector`, in file order.
pub(crate) fn select_rules(catalog: &Catalog, selector: &Node) -> Result<Vec<usize>, LineError> {
    let mut conditions = Vec::new();
    for (key, node) in selector.as_mapping("rules")? {
        if !KEYS.contains(&key.as_str()) {
            let keys = KEYS.join(", ");
            return Err(node.build_error(format!(
                "unknown key `{key}` in a selector; expected one of {keys}"
            )));
        }
        let parse_pattern = |element: &Node| {
            let text = match (key.as_str(), element.as_text(key)?) {
                ("path", text) => text.to_owned(),
                (_, text) => normalize_tag(text),
            };
            if key == "level" {
                check_level(&text, element)?;
            }
            Pattern::new(&text).map_err(|error| {
                element.build_error(format!("invalid pattern `{text}`: {}", error.msg))
            })
        };
        let patterns = node.as_list().iter().map(parse_pattern);
        conditions.push((key.as_str(), patterns.collect::<Result<Vec<_>, _>>()?));
    }
    if conditions.is_empty() {
        let keys = KEYS.join(", ");
        return Err(selector.build_error(format!("a selector needs at least one of {keys}")));
    }
    let options = MatchOptions {
        require_literal_separator: true,
        ..MatchOptions::new()
    };
    let is_selected = |(_, document): &(usize, &Document)| {
        conditions.iter().all(|(key, patterns)| {
            let values = match *key {
                "tags" => list_tags(document),
                "level" => vec![get_level(document)],
                "path" => vec![document.path.to_owned()],
                _ => document.root.get_text_list(key).unwrap_or_default(),
            };
            (values.iter()).any(|value| {
                patterns
                    .iter()
                    .any(|pattern| pattern.matches_with(value, options))
            })
        })
    };
    let detections = catalog.iter_kind(DocumentKind::Detection);
    Ok(detections
        .filter(is_selected)
        .map(|(index, _)| index)
        .collect())
}

/// Returns the selectors in the `rules` of the correlation `section`.
pub(crate) fn iter_selectors(section: &Node) -> impl Iterator<Item = &Node> {
    section
        .get_list("rules")
        .iter()
        .filter(|node| is_selector(node))
}
