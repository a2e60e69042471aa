//! What all Sigma documents have in common, and how they refer to each other.

use std::collections::BTreeMap;

use super::lists::Lists;
use super::yaml::Node;
use crate::RuleError;
use crate::continuation::lineage::Lineage;
use crate::error::LineError;
use crate::logsource::{LogSource, Route};

/// Names travel in verdicts and label metrics.
pub(crate) const MAX_NAME_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum DocumentKind {
    Detection,
    Filter,
    Correlation,
}

impl DocumentKind {
    /// Returns the top-level key that holds the document's logic.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Detection => "detection",
            Self::Filter => "filter",
            Self::Correlation => "correlation",
        }
    }
}

pub(crate) struct Document<'a> {
    pub path: &'a str,
    /// The `name`, else the `id`, else the `title`.
    pub name: &'a str,
    pub id: Option<&'a str>,
    pub kind: DocumentKind,
    pub logsource: LogSource,
    pub route: Option<Route>,
    pub root: &'a Node,
    /// The value of the key `kind`.
    pub section: &'a Node,
}

impl<'a> Document<'a> {
    pub fn parse(path: &'a str, root: &'a Node) -> Result<Self, RuleError> {
        let name = ["name", "id", "title"]
            .iter()
            .find_map(|key| root.get_text(key).transpose());
        let name = name
            .transpose()
            .map_err(|error| error.into_rule_error(path, None))?;
        Self::parse_named(path, root, name).map_err(|error| error.into_rule_error(path, name))
    }

    fn parse_named(
        path: &'a str,
        root: &'a Node,
        name: Option<&'a str>,
    ) -> Result<Self, LineError> {
        if let Some(action) = root.get("action") {
            return Err(action.build_error("Sigma 2 has no `action`; write each rule in full"));
        }
        let kinds = [
            DocumentKind::Detection,
            DocumentKind::Filter,
            DocumentKind::Correlation,
        ];
        let mut sections = kinds
            .into_iter()
            .filter_map(|kind| Some((kind, root.get(kind.as_str())?)));
        let (Some((kind, section)), None) = (sections.next(), sections.next()) else {
            return Err(
                root.build_error("expected exactly one of `detection`, `filter` and `correlation`")
            );
        };
        section.as_mapping(kind.as_str())?;
        let name = name
            .filter(|name| (1..=MAX_NAME_BYTES).contains(&name.len()))
            .ok_or_else(|| {
                root.build_error(format!(
                    "expected a `name`, `id` or `title` of 1 to {MAX_NAME_BYTES} bytes"
                ))
            })?;
        let logsource = LogSource::parse(root)?;
        let route = logsource.find_route();
        Ok(Self {
            path,
            name,
            id: root.get_text("id")?,
            kind,
            logsource,
            route,
            root,
            section,
        })
    }

    pub fn locate_error(&self, error: LineError) -> RuleError {
        error.into_rule_error(self.path, Some(self.name))
    }

    /// Returns an error or warning that points at the document's section.
    pub fn build_error(&self, reason: impl Into<String>) -> RuleError {
        self.locate_error(self.section.build_error(reason))
    }
}

/// The documents of a pack, with detection and correlation rules indexed by `name` and `id`.
#[derive(Default)]
pub(crate) struct Catalog<'a> {
    pub documents: Vec<Document<'a>>,
    pub lists: Lists<'a>,
    pub lineage: Lineage,
    /// The `hmesh-id` of each rule that has one, by name.
    pub stamps: BTreeMap<&'a str, &'a str>,
    indexes: BTreeMap<&'a str, usize>,
}

impl<'a> Catalog<'a> {
    pub fn insert(&mut self, document: Document<'a>) -> Result<(), RuleError> {
        if document.kind != DocumentKind::Filter {
            let keys = [document.name, document.id.unwrap_or(document.name)];
            for key in keys {
                if let Some(&index) = self.indexes.get(key) {
                    let Document { path, root, .. } = self.documents[index];
                    let reason = format!(
                        "duplicate rule: `{key}` is also defined at {path}:{}",
                        root.line
                    );
                    return Err(document.locate_error(document.root.build_error(reason)));
                }
            }
            self.indexes
                .extend(keys.map(|key| (key, self.documents.len())));
        }
        self.documents.push(document);
        Ok(())
    }

    /// Returns the index of the rule whose `name` or `id` is `reference`, which occurs at `node`.
    pub fn resolve_reference(&self, reference: &str, node: &Node) -> Result<usize, LineError> {
        let index = self.indexes.get(reference).copied();
        index.ok_or_else(|| {
            node.build_error(format!(
                "unknown rule `{reference}`: no rule has that `name` or `id`"
            ))
        })
    }

    /// Returns the indexes of the rules in the `rules` list of `section`.
    pub fn resolve_rule_list(&self, section: &Node) -> Result<Vec<usize>, LineError> {
        let nodes = section.get_list("rules").iter();
        nodes
            .map(|node| self.resolve_reference(node.as_text("rules")?, node))
            .collect()
    }

    pub fn iter_kind(&self, kind: DocumentKind) -> impl Iterator<Item = (usize, &Document<'a>)> {
        self.documents
            .iter()
            .enumerate()
            .filter(move |(_, document)| document.kind == kind)
    }
}
