//! What a publication changes, as text for the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use super::{Pairing, RuleIdentity};
use crate::{Correlation, FieldName, ListedRule, RuleSource};

/// The fields that every observation has from its origin.
const ORIGIN_FIELDS: [&str; 2] = ["hmesh.site", "hmesh.uplink"];
/// A selector can give one warning for each of thousands of rules.
const MAX_PRINTED_WARNINGS: usize = 100;

/// The changes from one pack to the next. `Display` prints one a line.
#[derive(Debug, Default)]
pub struct ChangeReport {
    /// The added, changed, renamed, restored and removed rules, and then files.
    pub changes: Vec<String>,
    /// The recorded evidence that stops counting, or that a new definition cannot use.
    pub evidence_warnings: Vec<String>,
}

/// Pairs of a detection rule's name and a field that is recorded for its events.
type RecordedFields<'a> = BTreeSet<(&'a str, &'a FieldName)>;

impl ChangeReport {
    pub(super) fn build(
        pairing: &Pairing,
        old_sources: &[RuleSource],
        new_sources: &[RuleSource],
    ) -> Self {
        let listed_rules = pairing
            .old
            .correlations()
            .iter()
            .flat_map(|rule| &rule.rules);
        let recorded_fields = listed_rules
            .flat_map(|rule| iter_fields(rule).map(|field| (rule.name.as_str(), field)))
            .collect();
        let mut report = Self::default();
        for rule in &pairing.new.identities {
            report.compare_rule(pairing, rule);
            report.compare_response(pairing, &rule.name);
            if let Some(correlation) = pairing.new.get_correlation(rule) {
                report.check_evidence(pairing, correlation, &recorded_fields);
            }
        }
        for rule in (pairing.iter_unpaired_rules()).filter(|rule| !rule.is_removed()) {
            report
                .changes
                .push(format!("removed {}", describe_rule(rule)));
        }
        report.compare_files(old_sources, new_sources);
        report
    }

    fn compare_rule(&mut self, pairing: &Pairing, rule: &RuleIdentity) {
        let subject = describe_rule(rule);
        let Some(old_rule) = pairing.get_predecessor(&rule.name) else {
            return self.changes.push(format!("added {subject}"));
        };
        if old_rule.is_removed() {
            let change = format!("restored {subject}: it continues `{}`", old_rule.name);
            return self.changes.push(change);
        }
        if old_rule.name != rule.name {
            self.changes.push(format!(
                "renamed {subject}: it continues `{}`",
                old_rule.name
            ));
        }
        if !pairing.has_same_definition(old_rule, rule) {
            let get_episode_key = |rule: &Correlation| {
                (
                    rule.kind,
                    rule.group_by.clone(),
                    rule.counted_fields.clone(),
                    rule.timespan_ms,
                )
            };
            let keeps_ids = pairing.old.get_correlation(old_rule).map(get_episode_key)
                == pairing.new.get_correlation(rule).map(get_episode_key);
            let note = if keeps_ids {
                ""
            } else {
                ": its episodes get new ids"
            };
            self.changes.push(format!("changed {subject}{note}"));
        }
    }

    fn compare_response(&mut self, pairing: &Pairing, name: &str) {
        let old_response = (pairing.get_predecessor(name))
            .and_then(|old_rule| pairing.old.get_responses().get(&old_rule.name));
        match pairing.new.get_responses().get(name) {
            response if response == old_response => {}
            Some(response) => self.changes.push(format!(
                "`{name}` blocks its `{}` for {} s, also that of recent alerts",
                response.listed_field,
                response.duration_ms as f64 / 1000.0
            )),
            None => (self.changes).push(format!("`{name}` stops blocking, and its blocks end")),
        }
    }

    fn check_evidence(
        &mut self,
        pairing: &Pairing,
        correlation: &Correlation,
        recorded_fields: &RecordedFields,
    ) {
        let name = &correlation.name;
        let mut continued_names = BTreeSet::new();
        for rule in &correlation.rules {
            let old_rule = pairing.get_predecessor(&rule.name);
            continued_names.extend(old_rule.map(|old_rule| &old_rule.original_name));
            if rule.nested.is_some() || rule.is_alert_evidence {
                continue;
            }
            let mut add_warning = |verb: &str, reason: String| {
                let warning = format!("`{name}` {verb} earlier events of `{}`{reason}", rule.name);
                if !self.evidence_warnings.contains(&warning) {
                    self.evidence_warnings.push(warning);
                }
            };
            let Some(old_rule) = old_rule else {
                add_warning(
                    "cannot count",
                    ", because that detection rule is new".into(),
                );
                continue;
            };
            let mut new_rules = pairing.new.identities.iter();
            if new_rules.any(|new_rule| {
                new_rule.name == rule.name && !pairing.has_same_definition(old_rule, new_rule)
            }) {
                add_warning("counts", " as its previous definition matched them".into());
            }
            if old_rule.is_removed() {
                add_warning("cannot count", " from after that rule's removal".into());
                continue;
            }
            for field in iter_fields(rule) {
                let is_recorded = recorded_fields.contains(&(&old_rule.name, field))
                    || field.name == crate::ACCOUNT_FIELD
                        && recorded_fields.contains(&(&old_rule.name, &"user.name".into()));
                if !field.is_constant()
                    && !ORIGIN_FIELDS.contains(&field.name.as_str())
                    && !is_recorded
                {
                    add_warning(
                        "cannot count",
                        format!(", because their `{}` was not recorded", field.name),
                    );
                }
            }
        }
        let old_correlation = pairing
            .get_predecessor(name)
            .and_then(|rule| pairing.old.get_correlation(rule));
        for rule in old_correlation.iter().flat_map(|old| &old.rules) {
            if !continued_names.contains(&rule.original_name) {
                self.evidence_warnings.push(format!(
                    "`{name}` stops counting the recorded events of `{}`",
                    rule.name
                ));
            }
        }
    }

    /// Covers what the rules' definitions do not: lists, filters, titles and levels.
    fn compare_files(&mut self, old_sources: &[RuleSource], new_sources: &[RuleSource]) {
        let old_files = old_sources
            .iter()
            .map(|source| (source.path.as_str(), &source.text));
        let mut old_files: BTreeMap<_, _> = old_files.collect();
        for RuleSource { path, text } in new_sources {
            match old_files.remove(path.as_str()) {
                None => self.changes.push(format!("added file {path}")),
                Some(old_text) if old_text != text => {
                    self.changes.push(format!("changed file {path}"))
                }
                Some(_) => {}
            }
        }
        self.changes
            .extend(old_files.keys().map(|path| format!("removed file {path}")));
    }
}

fn iter_fields(rule: &ListedRule) -> impl Iterator<Item = &FieldName> {
    rule.group_by_fields.iter().chain(&rule.counted_fields)
}

fn describe_rule(rule: &RuleIdentity) -> String {
    let kind = match rule.is_correlation() {
        true => "correlation",
        false => "detection rule",
    };
    format!("{kind} `{}`", rule.name)
}

impl fmt::Display for ChangeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.changes.is_empty() {
            writeln!(formatter, "no changes")?;
        }
        for change in &self.changes {
            writeln!(formatter, "{change}")?;
        }
        for warning in self.evidence_warnings.iter().take(MAX_PRINTED_WARNINGS) {
            writeln!(formatter, "warning: {warning}")?;
        }
        match self
            .evidence_warnings
            .len()
            .saturating_sub(MAX_PRINTED_WARNINGS)
        {
            0 => Ok(()),
            omitted_count => writeln!(formatter, "and {omitted_count} more warnings"),
        }
    }
}
