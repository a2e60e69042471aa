//! Warnings about rules that load, but cannot do what their author intended.

use std::collections::BTreeSet;

use crate::expression::Expression;
use crate::sigma::document::{Catalog, Document};
use crate::sigma::selector::{iter_selectors, select_rules};
use crate::sigma::yaml::Node;
use crate::site_local::SITE_FIELDS;
use crate::{ACCOUNT_FIELD, Correlation};

/// The top-level field sets of ECS, and that of Winlogbeat.
const ECS_ROOTS: &str = "agent client cloud container data_stream destination device dll dns \
    ecs email error event faas file group host http labels log network observer orchestrator \
    organization package process registry related rule server service source span threat tls trace \
    transaction url user user_agent volume vulnerability winlog";
/// The ECS fields of a network endpoint, and the derived `network`. A final dot marks an object.
const ENDPOINT_FIELDS: &str = "address as. bytes domain geo. ip mac nat. network packets port \
    registered_domain subdomain top_level_domain user.";
/// The ECS fields of a user, and the `exists` that the parsers add.
const USER_FIELDS: &str = "changes. domain effective. email entity. exists full_name group. hash id \
    name risk. roles target.";
/// The satisfiability check is exponential in the number of distinct atoms.
const MAX_ENUMERATED_ATOMS: usize = 8;

/// Returns whether ECS events, or the events of the rule's `logsource`, can have the field `name`.
fn is_known_field(document: &Document, name: &str) -> bool {
    let is_ecs = match name.split_once('.') {
        Some((root, _)) => ECS_ROOTS.split(' ').any(|known| known == root),
        None => matches!(name, "@timestamp" | "message" | "tags"),
    };
    is_ecs
        || SITE_FIELDS.contains(&name)
        || document
            .route
            .as_ref()
            .is_some_and(|route| route.provides_field(name))
}

/// Returns whether `name` starts like an ECS field, but cannot be one.
fn is_misspelled_field(name: &str) -> bool {
    let Some((root, rest)) = name.split_once('.') else {
        return false;
    };
    let members = match root {
        "source" | "destination" | "client" | "server" => ENDPOINT_FIELDS,
        "user" => USER_FIELDS,
        "winlog" => return false,
        _ => return rest.contains(['/', '|', ',', ' ', '*', '(', '[']),
    };
    !members
        .split(' ')
        .any(|member| rest == member || (member.ends_with('.') && rest.starts_with(member)))
}

fn describe_unknown_fields<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    let names: BTreeSet<_> = names.into_iter().collect();
    format!(
        "can never match ECS events: `{}` has no ECS mapping under this `logsource`, so only events with that exact key count",
        Vec::from_iter(names).join("`, `")
    )
}

/// Checks a detection rule, whose `expression` includes its filters.
pub(crate) fn check_detection(document: &Document, expression: &Expression) -> Option<String> {
    if is_contradiction(expression) {
        return Some("can never match: the condition contradicts itself or a filter".into());
    }
    let result = expression.evaluate(&|atom| {
        let is_missing = !is_known_field(document, &atom.field.as_ref()?.name);
        is_missing.then(|| atom.matches_missing_field())
    });
    if result == Some(false) {
        let names = expression
            .collect_atoms()
            .into_iter()
            .filter_map(|atom| Some(atom.field.as_ref()?.name.as_str()));
        return Some(describe_unknown_fields(
            names.filter(|name| !is_known_field(document, name)),
        ));
    }
    (document.route.is_none() && expression.matches_empty_event()).then(|| {
        "matches every event that lacks its fields, because its `logsource` restricts nothing"
            .into()
    })
}

fn is_contradiction(expression: &Expression) -> bool {
    let mut atoms = Vec::new();
    for atom in expression.collect_atoms() {
        if !atoms.contains(&atom) {
            atoms.push(atom);
        }
        if atoms.len() > MAX_ENUMERATED_ATOMS {
            return false;
        }
    }
    (0..1u32 << atoms.len()).rev().all(|assignment| {
        let result = expression.evaluate(&|atom| {
            Some(assignment >> atoms.iter().position(|known| *known == atom)? & 1 == 1)
        });
        result == Some(false)
    })
}

/// The specification's example excludes with a bare `selection`; pySigma keeps what it selects.
/// A condition with `not` shows that its author knows this.
pub(crate) fn check_filter(document: &Document, expression: &Expression) -> Option<&'static str> {
    let condition = document
        .section
        .get_text_list("condition")
        .unwrap_or_default()
        .join(" ");
    let is_deliberate = condition.split_whitespace().any(|word| word == "not");
    (!is_deliberate && expression.evaluate(&|_| Some(false)) == Some(false))
        .then_some("this filter keeps only the events that it selects; to exclude them, write `condition: not …`")
}

/// Checks that the listed detection rules can supply the fields that `correlation` needs.
pub(crate) fn check_correlation(
    catalog: &Catalog,
    document: &Document,
    correlation: &Correlation,
) -> Option<String> {
    if document.section.get("group-by").is_none() {
        let reason = "has no `group-by`, so all events are one entity; write `group-by: []` if that is intended";
        return Some(reason.into());
    }
    let is_unmatched =
        |node: &&Node| select_rules(catalog, node).is_ok_and(|indexes| indexes.is_empty());
    if let Some(selector) = iter_selectors(document.section).find(is_unmatched) {
        return Some(format!(
            "the selector in line {} matches no detection rule",
            selector.line
        ));
    }
    correlation
        .rules
        .iter()
        .filter(|rule| rule.nested.is_none())
        .find_map(|rule| {
            let listed = &catalog.documents[catalog
                .resolve_reference(&rule.name, document.section)
                .ok()?];
            let fields = rule.group_by_fields.iter().chain(&rule.counted_fields);
            let mut fields =
                fields.filter(|field| !field.is_constant() && field.name != ACCOUNT_FIELD);
            if let Some(field) = fields
                .clone()
                .find(|field| is_misspelled_field(&field.name))
            {
                let hint = if field.name.contains("ip/") {
                    "; `source.network` and `destination.network` hold an address's /24 or /64"
                } else {
                    ""
                };
                return Some(format!(
                    "can never match ECS events: they have no field `{}`{hint}",
                    field.name
                ));
            }
            let field = fields.find(|field| !is_known_field(listed, &field.name))?;
            Some(format!(
                "through `{}`, {}",
                rule.name,
                describe_unknown_fields([field.name.as_str()])
            ))
        })
}
