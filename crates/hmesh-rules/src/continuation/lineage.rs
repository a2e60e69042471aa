//! The generated file of a published pack that stores original names, change times and former versions.
//!
//! Release 0.2 reads it too, and ignores the fields from `earlier_packs` on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Definition, RuleHistory, RuleIdentity};
use crate::{RuleError, RuleSource};

/// The file's path among the sources of a pack.
pub(crate) const LINEAGE_PATH: &str = "lineage.json";

/// The maps are keyed by rule name. Published packs store this form as JSON.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Lineage {
    /// For each present or former name, the original name of the last rule that had it. Release 0.2
    /// omitted equal names, and lets a rule without an entry inherit one.
    pub original_names: BTreeMap<String, String>,
    /// The last change of each correlation.
    pub changed_ms: BTreeMap<String, i64>,
    /// The changes before that, oldest first.
    pub earlier_changes_ms: BTreeMap<String, Vec<i64>>,
    /// The rules of earlier packs that no rule continues, the last removed first.
    pub removed_rules: Vec<RemovedRule>,
    /// The times of the publications that wrote this file and its predecessors, in that order.
    pub publications_ms: Vec<i64>,
    /// The other publications whose renames this file has inherited.
    pub inherited_ms: BTreeSet<i64>,
    /// The id and the date of the last packs that this one descends from, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub earlier_packs: Vec<(u32, Option<i64>)>,
    /// By the original name of each correlation that has changed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub histories: BTreeMap<String, RuleHistory>,
    /// The BLAKE3 hash of each alerting correlation of the initial pack, which no operator has signed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub initial_digests: Vec<String>,
}

/// What is known of a published pack without compiling it.
#[derive(Clone, Debug, Default)]
pub struct PackHeader(pub(super) Lineage);

impl PackHeader {
    /// Reads the header of the pack `sources`.
    pub fn read(sources: &[RuleSource]) -> Self {
        let source = sources.iter().find(|source| source.path == LINEAGE_PATH);
        let lineage = source.and_then(|source| Lineage::parse(&source.text).ok());
        let lineage = lineage.unwrap_or_default();
        let mut header = Lineage {
            publications_ms: lineage.publications_ms.clone(),
            inherited_ms: lineage.inherited_ms.clone(),
            earlier_packs: Vec::from_iter(lineage.earlier_packs.last().copied()),
            ..Lineage::default()
        };
        header.original_names = lineage.original_names;
        (header.original_names).retain(|name, original_name| name != original_name);
        Self(header)
    }

    /// Returns the date of the last publication that added, changed, renamed or removed a rule.
    pub fn get_published_ms(&self) -> Option<i64> {
        self.0.publications_ms.last().copied()
    }
}

/// What a later pack needs to continue a rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RemovedRule {
    pub name: String,
    pub id: Option<String>,
    pub original_name: String,
    pub is_correlation: bool,
    pub definition_hash: u64,
    pub change_times_ms: Vec<i64>,
}

impl RemovedRule {
    pub fn to_identity(&self) -> RuleIdentity {
        RuleIdentity {
            name: self.name.clone(),
            id: self.id.clone(),
            original_name: self.original_name.clone(),
            is_stamped: false,
            change_times_ms: self.change_times_ms.clone(),
            definition: Definition::Removed {
                is_correlation: self.is_correlation,
                hash: self.definition_hash,
            },
        }
    }
}

impl Lineage {
    pub fn parse(text: &str) -> Result<Self, RuleError> {
        serde_json::from_str(text).map_err(|error| RuleError {
            path: LINEAGE_PATH.into(),
            line: Some(error.line()),
            rule: None,
            reason: error.to_string(),
        })
    }

    /// Whether release 0.2 wrote this file, or the pack has none.
    pub fn is_legacy(&self) -> bool {
        self.earlier_packs.is_empty()
    }

    pub fn get_original_name<'a>(&'a self, name: &'a str) -> &'a str {
        self.original_names.get(name).map_or(name, String::as_str)
    }

    pub fn set_original_name(&mut self, name: &str, original_name: String) {
        if original_name == name {
            self.original_names.remove(name);
        } else {
            self.original_names.insert(name.to_owned(), original_name);
        }
    }

    /// Returns every change of the rule `name`, oldest first.
    pub fn list_change_times(&self, name: &str) -> Vec<i64> {
        let earlier_ms = self.earlier_changes_ms.get(name).into_iter().flatten();
        (earlier_ms.chain(self.changed_ms.get(name)).copied()).collect()
    }

    pub fn set_change_times(&mut self, name: &str, mut times_ms: Vec<i64>) {
        let last_ms = times_ms.pop();
        (self.changed_ms).extend(last_ms.map(|time_ms| (name.to_owned(), time_ms)));
        if !times_ms.is_empty() {
            self.earlier_changes_ms.insert(name.to_owned(), times_ms);
        }
    }

    pub fn to_source(&self) -> RuleSource {
        RuleSource {
            path: LINEAGE_PATH.into(),
            text: serde_json::to_string(self).expect("the keys are strings"),
        }
    }
}
