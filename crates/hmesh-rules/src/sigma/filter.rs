//! Joins each detection rule with the filters that apply to it.

use std::collections::BTreeMap;

use super::detection::parse_detection;
use super::document::{Catalog, Document, DocumentKind};
use crate::error::LineError;
use crate::expression::Expression;
use crate::{RuleError, diagnostics};

/// The most comparisons in a pack, with a filter counted once for each rule that it applies to.
const MAX_PACK_ATOMS: usize = 2_000_000;

/// The detection rules of a pack.
#[derive(Default)]
pub(crate) struct Detections {
    /// By document index: the rule's own condition, followed by those of its filters.
    pub conjuncts: BTreeMap<usize, Vec<Expression>>,
    /// The conditions of filters for another `logsource` than the rule's, restricted and mapped by it.
    pub routed_filters: BTreeMap<usize, Vec<Expression>>,
    atom_count: usize,
    pub warnings: Vec<RuleError>,
}

/// Parses the detection rules, and then the filters that restrict them. Returns `None` if they
/// exceed [`MAX_PACK_ATOMS`].
pub(crate) fn load_detections(
    catalog: &Catalog,
    errors: &mut Vec<RuleError>,
) -> Option<Detections> {
    let mut detections = Detections::default();
    for (index, document) in catalog
        .iter_kind(DocumentKind::Detection)
        .chain(catalog.iter_kind(DocumentKind::Filter))
    {
        if let Err(error) = detections.load_document(catalog, index) {
            errors.push(document.locate_error(error));
        }
        if detections.atom_count > MAX_PACK_ATOMS {
            return None;
        }
    }
    Some(detections)
}

impl Detections {
    fn load_document(&mut self, catalog: &Catalog, index: usize) -> Result<(), LineError> {
        let document = &catalog.documents[index];
        let expression = parse_detection(document, &catalog.lists)?;
        let mut targets = vec![index];
        if document.kind == DocumentKind::Filter {
            targets = find_filter_targets(catalog, document)?;
            let warning = match targets[..] {
                [] => Some(
                    "this filter applies to no rule, because it lists none or none has its `logsource`",
                ),
                _ => diagnostics::check_filter(document, &expression),
            };
            self.warnings
                .extend(warning.map(|reason| document.build_error(reason)));
        }
        self.atom_count += expression.collect_atoms().len() * targets.len();
        if self.atom_count > MAX_PACK_ATOMS {
            return Err(document
                .section
                .build_error(format!("the pack has over {MAX_PACK_ATOMS} comparisons")));
        }
        for target in targets {
            let is_other_source =
                !(document.logsource).includes(&catalog.documents[target].logsource);
            let (conditions, condition) = match &document.route {
                Some(route) if is_other_source => {
                    (&mut self.routed_filters, !route.apply(!expression.clone()))
                }
                _ => (&mut self.conjuncts, expression.clone()),
            };
            conditions.entry(target).or_default().push(condition);
        }
        Ok(())
    }
}

/// Returns the rules that `filter` lists, or for `rules: any` all rules with its `logsource`.
fn find_filter_targets(catalog: &Catalog, filter: &Document) -> Result<Vec<usize>, LineError> {
    let rules = filter.section.require("rules")?;
    let references = filter.section.get_text_list("rules")?;
    if references.is_empty() {
        return Ok(Vec::new());
    }
    if references.iter().all(|reference| reference == "any") {
        let detections = catalog.iter_kind(DocumentKind::Detection);
        return Ok(detections
            .filter(|(_, rule)| filter.logsource.includes(&rule.logsource))
            .map(|(index, _)| index)
            .collect());
    }
    let targets = catalog.resolve_rule_list(filter.section)?;
    let mut documents = targets.iter().map(|&index| &catalog.documents[index]);
    match documents.find(|document| document.kind != DocumentKind::Detection) {
        Some(Document { name, .. }) => Err(rules.build_error(format!(
            "a filter applies to detection rules, but `{name}` is a correlation"
        ))),
        None => Ok(targets),
    }
}
