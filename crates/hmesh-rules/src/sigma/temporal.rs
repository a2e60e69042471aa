//! The `and`/`or` condition of a temporal correlation.

use std::collections::{BTreeMap, BTreeSet};

use super::condition::parse_condition;
use super::correlation::NOT_MONOTONE;
use super::document::Catalog;
use crate::MAX_ALTERNATIVES;
use crate::expression::{Expression, Predicate};

/// Alternatives, each a set of rule names that all have to match.
type Disjunction<'a> = BTreeSet<BTreeSet<&'a str>>;

/// Returns the [`crate::Correlation::alternatives`] that `text` states over the documents
/// `listed_indexes`.
pub(crate) fn parse_alternatives(
    catalog: &Catalog,
    text: &str,
    listed_indexes: &[usize],
) -> Result<Vec<Vec<usize>>, String> {
    let documents = Vec::from_iter(
        listed_indexes
            .iter()
            .map(|&index| &catalog.documents[index]),
    );
    let mut operands = BTreeMap::new();
    for document in &documents {
        // The grammar is that of a detection's condition. An atom stands for the rule that it names.
        let atom = Expression::from_predicate(Some(document.name), Predicate::Exists);
        operands.extend(document.id.map(|id| (id, atom.clone())));
        operands.insert(document.name, atom);
    }
    let expression = parse_condition(text, &operands, "listed rule", &mut 0)?;
    let alternatives = expand_expression(&expression)?;
    let names: BTreeSet<_> = alternatives.iter().flatten().collect();
    if let Some(unused) = documents.iter().find(|rule| !names.contains(&rule.name)) {
        return Err(format!(
            "`condition` lacks the listed rule `{}`",
            unused.name
        ));
    } else if alternatives.len() == 1 {
        return Ok(Vec::new());
    }
    let find_indexes = |names: &BTreeSet<&str>| {
        Vec::from_iter((0..documents.len()).filter(|&index| names.contains(documents[index].name)))
    };
    // Sorted by index, so that a rename changes nothing.
    Ok(Vec::from_iter(BTreeSet::from_iter(
        alternatives.iter().map(find_indexes),
    )))
}

/// Converts `expression` to disjunctive normal form.
fn expand_expression(expression: &Expression) -> Result<Disjunction<'_>, String> {
    let check_size = |size| match size {
        ..=MAX_ALTERNATIVES => Ok(()),
        _ => Err(format!(
            "the condition expands to over {MAX_ALTERNATIVES} alternatives"
        )),
    };
    let mut result = Disjunction::new();
    match expression {
        Expression::Not(_) => return Err(format!("`not` in the condition {NOT_MONOTONE}")),
        Expression::Atom(atom) => {
            result.insert(atom.field.iter().map(|field| field.name.as_str()).collect());
        }
        Expression::Or(operands) => {
            for operand in operands {
                result.extend(expand_expression(operand)?);
                check_size(result.len())?;
            }
        }
        Expression::And(operands) => {
            result.insert(BTreeSet::new());
            for operand in operands {
                let factors = expand_expression(operand)?;
                result = (result.iter())
                    .flat_map(|left| factors.iter().map(move |right| left | right))
                    .collect();
                check_size(result.len())?;
            }
        }
    }
    Ok(result)
}
