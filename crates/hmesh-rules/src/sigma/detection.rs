//! The `detection` section of a rule and the `filter` section of a filter.

use std::collections::BTreeMap;

use super::condition::parse_condition;
use super::document::{Document, DocumentKind};
use super::lists::Lists;
use super::modifiers::parse_entry;
use super::yaml::{Node, Value};
use crate::error::LineError;
use crate::expression::Expression;

/// Returns the document's condition, with its selections substituted.
pub(crate) fn parse_detection(document: &Document, lists: &Lists) -> Result<Expression, LineError> {
    let mut selections = BTreeMap::new();
    for (key, node) in document.section.as_mapping(document.kind.as_str())? {
        match key.as_str() {
            "condition" => {}
            "rules" if document.kind == DocumentKind::Filter => {}
            "timeframe" => {
                return Err(node.build_error("Sigma 2 has no `timeframe`; use a correlation rule"));
            }
            name => drop(selections.insert(name, parse_selection(name, node, lists)?)),
        }
    }
    let condition = document.section.require("condition")?;
    if condition.as_list().is_empty() {
        return Err(condition.build_error("`condition` is empty"));
    }
    let mut atom_count = 0;
    let alternatives = condition.as_list().iter().map(|node| {
        parse_condition(
            node.as_text("condition")?,
            &selections,
            "selection",
            &mut atom_count,
        )
        .map_err(|reason| node.build_error(reason))
    });
    Ok(Expression::any_of(
        alternatives.collect::<Result<Vec<_>, _>>()?,
    ))
}

/// A selection is a mapping (all entries hold), or a list of mappings or keywords (one holds).
fn parse_selection(name: &str, node: &Node, lists: &Lists) -> Result<Expression, LineError> {
    let (mut alternatives, mut keywords) = (Vec::new(), Vec::new());
    let build_error =
        |node: &Node| node.build_error(format!("selection `{name}` must have fields or keywords"));
    if node.as_list().is_empty() {
        return Err(build_error(node));
    }
    for element in node.as_list() {
        match &element.value {
            Value::Mapping(entries) if !entries.is_empty() => {
                let operands = entries
                    .iter()
                    .map(|(key, values)| parse_entry(key, &*lists.expand_entry(key, values)?));
                alternatives.push(Expression::all_of(operands.collect::<Result<Vec<_>, _>>()?));
            }
            Value::Scalar { .. } => keywords.push(parse_entry("", element)?),
            _ => return Err(build_error(element)),
        }
    }
    alternatives.push(Expression::any_value_of(None, keywords));
    Ok(Expression::any_of(alternatives))
}
