//! What a verdict carries in place of a rule that is too large for it: enough to list an unverified
//! alert. A reader that has the rule finds it by its digest.

use hmesh_correlate::Rule;
use hmesh_rules::{Correlation, FieldName, ListedRule};

const MAX_NAME_CHARS: usize = 128;
const MAX_DESCRIPTION_CHARS: usize = 1024;
const MAX_TAGS: usize = 16;

fn truncate_names(names: &[String], max_count: usize) -> Vec<String> {
    let names = names.iter().take(max_count);
    names.map(|name| truncate_name(name)).collect()
}

fn truncate_name(name: &str) -> String {
    name.chars().take(MAX_NAME_CHARS).collect()
}

/// Returns a valid definition of bounded size, whose one listed rule is a placeholder.
pub fn summarize_rule(rule: &Rule) -> Correlation {
    let definition = rule.definition();
    let placeholder = ListedRule {
        name: String::new(),
        original_name: String::new(),
        title: None,
        weight: 1.0,
        cap: None,
        group_by_fields: vec![FieldName::from(""); definition.group_by.len()],
        counted_fields: vec![FieldName::from(""); definition.counted_fields.len()],
        nested: None,
        is_alert_evidence: rule.lists_alert_evidence(),
    };
    let description = definition.description.chars();
    Correlation {
        name: truncate_name(&definition.name),
        original_name: truncate_name(&definition.original_name),
        title: truncate_name(&definition.title),
        description: description.take(MAX_DESCRIPTION_CHARS).collect(),
        level: truncate_name(&definition.level),
        tags: truncate_names(&definition.tags, MAX_TAGS),
        rules: vec![placeholder],
        group_by: truncate_names(&definition.group_by, usize::MAX),
        site_local: None,
        counted_fields: truncate_names(&definition.counted_fields, usize::MAX),
        alternatives: Vec::new(),
        ..*definition
    }
}
