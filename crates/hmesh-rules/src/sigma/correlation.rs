//! The `correlation` section: parsing, validation, and the resolution of listed rules.

use std::collections::{BTreeMap, BTreeSet};

use super::document::{Catalog, Document, DocumentKind, MAX_NAME_BYTES};
use super::evidence_of::{EVIDENCE_KEY, check_followed_rules, resolve_followed_rule};
use super::response::RESPOND_KEY;
use super::selector::{
    check_level, get_level, is_selector, iter_selectors, list_tactics, select_rules,
};
use super::temporal::parse_alternatives;
use super::yaml::{Node, Value};
use crate::error::LineError;
use crate::{
    ACCOUNT_FIELD, Condition, Correlation, CorrelationKind, FieldName, ListedRule,
    MAX_GROUP_BY_FIELDS, MAX_LISTED_RULES, MAX_NESTING_DEPTH, MAX_TIMESPAN_MS, RULE_FIELD,
    RuleError, SiteLocal, TACTIC_FIELD,
};

const KEYS: [&str; 14] = [
    "type",
    "rules",
    "group-by",
    "timespan",
    "condition",
    "aliases",
    "generate",
    "weights",
    "level-weights",
    "half-life",
    "caps",
    "site-local",
    "single-source",
    RESPOND_KEY,
];
pub(super) const NOT_MONOTONE: &str = "is not monotone: missing evidence could make it true, and a node may hold only part of the evidence";

/// Loads every correlation of `catalog` that is valid, keyed by document index.
pub(crate) fn load_correlations(
    catalog: &Catalog,
    errors: &mut Vec<RuleError>,
) -> BTreeMap<usize, Correlation> {
    let mut definitions = BTreeMap::new();
    for (index, document) in catalog.iter_kind(DocumentKind::Correlation) {
        match parse_definition(catalog, document) {
            Ok(definition) => drop(definitions.insert(index, definition)),
            Err(error) => errors.push(document.locate_error(error)),
        }
    }
    let mut is_generated = BTreeMap::<usize, bool>::new();
    for definition in definitions.values() {
        for index in definition.iter_direct_indexes() {
            *is_generated.entry(index).or_default() |= definition.generates;
        }
    }
    for (index, definition) in &mut definitions {
        definition.correlation.is_alerting = is_generated.get(index).copied().unwrap_or(true);
    }
    share_site_local(catalog, &mut definitions, errors);
    let mut correlations = BTreeMap::new();
    for &index in definitions.keys() {
        match inline_nested(&definitions, index, &[], &mut 0) {
            Ok(correlation) => drop(correlations.insert(index, correlation)),
            Err(reason) => errors.push(catalog.documents[index].build_error(reason)),
        }
    }
    check_followed_rules(catalog, &correlations, errors);
    correlations
}

/// A correlation whose nested correlations are not inlined yet.
struct Definition {
    correlation: Correlation,
    /// The document index of each element of `correlation.rules`.
    listed_indexes: Vec<usize>,
    generates: bool,
}

impl Definition {
    /// Iterates over `listed_indexes`, without those of the items `evidence-of`.
    fn iter_direct_indexes(&self) -> impl Iterator<Item = usize> {
        (self.correlation.rules.iter().zip(&self.listed_indexes))
            .filter_map(|(rule, index)| (!rule.is_alert_evidence).then_some(*index))
    }
}

/// Gives the `site-local` of a correlation to all that it lists or is listed by, and checks it.
fn share_site_local(
    catalog: &Catalog,
    definitions: &mut BTreeMap<usize, Definition>,
    errors: &mut Vec<RuleError>,
) {
    let mut neighbours = BTreeMap::<usize, Vec<usize>>::new();
    for (&outer, definition) in &*definitions {
        for inner in definition.iter_direct_indexes() {
            if definitions.contains_key(&inner) {
                neighbours.entry(outer).or_default().push(inner);
                neighbours.entry(inner).or_default().push(outer);
            }
        }
    }
    let mut pending = Vec::from_iter(definitions.iter().filter_map(|(&index, definition)| {
        Some((index, index, definition.correlation.site_local.clone()?))
    }));
    let mut visited = BTreeSet::new();
    while let Some((index, origin, site_local)) = pending.pop() {
        let correlation = &mut definitions
            .get_mut(&index)
            .expect("a correlation's index")
            .correlation;
        let (document, origin_name) = (&catalog.documents[index], catalog.documents[origin].name);
        if *correlation
            .site_local
            .get_or_insert_with(|| site_local.clone())
            != site_local
        {
            errors.push(document.build_error(format!(
                "nested correlations share one `site-local`, but that of `{origin_name}` differs"
            )));
        } else if visited.insert(index) {
            if let Some(field) = site_local.find_unavailable_field(&correlation.group_by) {
                errors.push(document.build_error(format!(
                    "the `site-local` of `{origin_name}` tests `{field}`, which is not in `group-by`"
                )));
            }
            let next_indexes = neighbours.get(&index).into_iter().flatten();
            pending.extend(next_indexes.map(|&next| (next, origin, site_local.clone())));
        }
    }
}

fn inline_nested(
    definitions: &BTreeMap<usize, Definition>,
    index: usize,
    ancestors: &[usize],
    rule_count: &mut usize,
) -> Result<Correlation, String> {
    let Definition {
        correlation,
        listed_indexes,
        ..
    } = &definitions[&index];
    *rule_count += listed_indexes.len();
    if ancestors.contains(&index) {
        return Err(format!(
            "`rules` has a cycle: `{}` lists itself",
            correlation.name
        ));
    } else if ancestors.len() >= MAX_NESTING_DEPTH {
        return Err(format!(
            "correlations are nested over {MAX_NESTING_DEPTH} levels deep"
        ));
    } else if *rule_count > MAX_LISTED_RULES {
        return Err(format!(
            "over {MAX_LISTED_RULES} rules are listed, nested ones included"
        ));
    }
    let ancestors = [ancestors, &[index]].concat();
    let mut correlation = correlation.clone();
    for (rule, listed_index) in correlation.rules.iter_mut().zip(listed_indexes) {
        if definitions.contains_key(listed_index) && !rule.is_alert_evidence {
            rule.nested = Some(Box::new(inline_nested(
                definitions,
                *listed_index,
                &ancestors,
                rule_count,
            )?));
        }
    }
    Ok(correlation)
}

fn parse_definition(catalog: &Catalog, document: &Document) -> Result<Definition, LineError> {
    let Document {
        root,
        section,
        name,
        ..
    } = *document;
    let kind = parse_kind(section.require("type")?)?;
    check_keys(section, kind)?;
    let is_temporal = matches!(
        kind,
        CorrelationKind::Temporal | CorrelationKind::TemporalOrdered
    );
    // The condition comes first, because no other edit makes a non-monotone rule load.
    let threshold = (!is_temporal)
        .then(|| parse_threshold(section.require("condition")?))
        .transpose()?;
    let counted_fields = parse_counted_fields(section, kind)?;
    let group_by = parse_field_names(section, "group-by")?;
    let timespan_ms = parse_duration(section, "timespan")?;
    let half_life_ms = (kind == CorrelationKind::RiskScore)
        .then(|| parse_duration(section, "half-life"))
        .transpose()?;

    let (mut listed_indexes, mut selected_indexes) = (Vec::new(), BTreeSet::new());
    // For each rule that is listed by name, whether its item is `evidence-of`.
    let mut is_followed = BTreeMap::new();
    for node in section.get_list("rules") {
        if is_selector(node) {
            let indexes = select_rules(catalog, node)?.into_iter();
            listed_indexes.extend(indexes.filter(|index| selected_indexes.insert(*index)));
        } else {
            let followed = resolve_followed_rule(catalog, node)?;
            let index = match followed {
                Some(index) => index,
                None => catalog.resolve_reference(node.as_text("rules")?, node)?,
            };
            if *is_followed.entry(index).or_insert(followed.is_some()) != followed.is_some() {
                let name = catalog.documents[index].name;
                return Err(node.build_error(format!(
                    "`rules` lists `{name}` both as a nested correlation and in `evidence-of`"
                )));
            }
            listed_indexes.push(index);
        }
    }
    if section.get_list("rules").is_empty()
        && let Ok(Some(text)) = section.get_text("condition")
    {
        // With an `and`/`or` condition, `rules` is optional.
        let words =
            text.split(|character: char| character.is_whitespace() || "()".contains(character));
        let mut seen = BTreeSet::new();
        let indexes = words.flat_map(|word| catalog.resolve_reference(word, section));
        listed_indexes.extend(indexes.filter(|&index| seen.insert(index)));
    }
    if kind != CorrelationKind::TemporalOrdered {
        let mut seen = BTreeSet::new();
        listed_indexes.retain(|&index| seen.insert(index));
    }
    if listed_indexes.is_empty() {
        return Err(match iter_selectors(section).next() {
            Some(selector) => selector.build_error("the selector matches no detection rule"),
            None => section.build_error("`rules` must list at least one rule"),
        });
    }
    let (condition, alternatives) = match threshold {
        Some(condition) => (condition, Vec::new()),
        None => parse_temporal_condition(catalog, section, &listed_indexes)?,
    };
    let mut correlation = Correlation {
        name: name.to_owned(),
        original_name: catalog.lineage.get_original_name(name).to_owned(),
        description: parse_description(root),
        changed_ms: catalog.lineage.changed_ms.get(name).copied(),
        site_local: section
            .get("site-local")
            .map(|node| SiteLocal::parse(node, &catalog.lists))
            .transpose()?,
        alternatives,
        title: root.get_text("title")?.unwrap_or(name).to_owned(),
        level: parse_level(root)?,
        tags: root.get_text_list("tags")?,
        kind,
        rules: Vec::new(),
        group_by,
        counted_fields,
        timespan_ms,
        half_life_ms,
        condition,
        is_alerting: true,
    };
    correlation.rules = parse_listed_rules(
        catalog,
        section,
        &correlation,
        &listed_indexes,
        &is_followed,
    )?;
    for (rule, index) in correlation.rules.iter_mut().zip(&listed_indexes) {
        let title = catalog.documents[*index]
            .root
            .get_text("title")
            .ok()
            .flatten();
        rule.title = title
            .filter(|title| *title != rule.name && selected_indexes.contains(index))
            .map(|title| title.chars().take(MAX_NAME_BYTES).collect());
    }
    let mut generates = false;
    for node in [root, section]
        .iter()
        .filter_map(|node| node.get("generate"))
    {
        generates |= node.as_boolean("generate")?;
    }
    Ok(Definition {
        correlation,
        listed_indexes,
        generates,
    })
}

fn parse_kind(node: &Node) -> Result<CorrelationKind, LineError> {
    let text = node.as_text("type")?;
    if matches!(text, "value_avg" | "value_percentile" | "value_median") {
        return Err(node.build_error(format!("type `{text}` {NOT_MONOTONE}")));
    }
    CorrelationKind::ALL
        .into_iter()
        .find(|kind| kind.as_str() == text)
        .ok_or_else(|| {
            let names = CorrelationKind::ALL.map(CorrelationKind::as_str).join(", ");
            node.build_error(format!("unknown type `{text}`; expected one of {names}"))
        })
}

/// A misspelled `group-by` would otherwise merge all entities without notice.
fn check_keys(section: &Node, kind: CorrelationKind) -> Result<(), LineError> {
    for (key, node) in section.as_mapping("correlation")? {
        if !KEYS.contains(&key.as_str()) {
            return Err(node.build_error(format!(
                "unknown key `{key}`; expected one of {}",
                KEYS.join(", ")
            )));
        } else if kind != CorrelationKind::RiskScore
            && matches!(
                key.as_str(),
                "weights" | "level-weights" | "caps" | "half-life"
            )
        {
            return Err(node.build_error(format!("`{key}` applies only to type `risk_score`")));
        }
    }
    Ok(())
}

/// Refuses an unindented key or an empty `group-by`, which would merge all entities or sites.
pub(crate) fn check_layout(document: &Document) -> Result<(), LineError> {
    for (key, node) in document.root.as_mapping("the rule")? {
        // Sigma permits custom keys at the top level, and has `generate` there.
        if KEYS.contains(&key.as_str())
            && !matches!(key.as_str(), "generate" | "single-source" | RESPOND_KEY)
            && document.section.get(key).is_none()
        {
            return Err(node.build_error(format!("`{key}` must be indented inside `correlation`")));
        }
    }
    let mut entries = document.section.as_mapping("correlation")?.iter();
    match entries.find(|(key, node)| key == "group-by" && matches!(node.value, Value::Null)) {
        Some((_, node)) => Err(node.build_error(
            "`group-by` has no value; list its fields, or write `[]` to count all events together",
        )),
        None => Ok(()),
    }
}

/// Returns the first feature of `correlation`, whose source is `document`, that release 0.2 refuses or misreads.
pub(crate) fn find_recent_feature(
    document: &Document,
    correlation: &Correlation,
) -> Option<LineError> {
    let section = document.section;
    let mut fields = (correlation.rules.iter())
        .flat_map(|rule| rule.group_by_fields.iter().chain(&rule.counted_fields));
    (iter_selectors(section)
        .next()
        .map(|node| node.build_error("a selector")))
    .or_else(|| {
        let mut items = section.get_list("rules").iter();
        Some(
            items
                .find_map(|item| item.get(EVIDENCE_KEY))?
                .build_error("`evidence-of`"),
        )
    })
    .or_else(|| Some(section.get("level-weights")?.build_error("`level-weights`")))
    .or_else(|| {
        ["single-source", RESPOND_KEY].into_iter().find_map(|key| {
            Some((section.get(key)?).build_error(format!("`{key}` inside `correlation`")))
        })
    })
    .or_else(|| {
        let field = fields.find(|field| field.is_constant() || field.name == ACCOUNT_FIELD)?;
        Some(section.build_error(format!("`{}`", field.name)))
    })
}

/// Returns whether the correlation in `document` gives findings. The key may be at the top level, where
/// release 0.2 ignores it.
pub(crate) fn parse_single_source(document: &Document) -> Result<bool, LineError> {
    let key = "single-source";
    let Some(node) = document.section.get(key).or(document.root.get(key)) else {
        return Ok(matches!(&*parse_level(document.root)?, "high" | "critical"));
    };
    match node.as_text(key)? {
        "finding" => Ok(true),
        "ignore" => Ok(false),
        text => Err(node.build_error(format!(
            "`{key}` must be `finding` or `ignore`, not `{text}`"
        ))),
    }
}

/// Returns the `description` as one paragraph.
fn parse_description(root: &Node) -> String {
    let text = root
        .get_text("description")
        .ok()
        .flatten()
        .unwrap_or_default();
    Vec::from_iter(text.split_whitespace()).join(" ")
}

fn parse_level(root: &Node) -> Result<String, LineError> {
    let level = root.get_text("level")?.unwrap_or("medium").to_lowercase();
    check_level(&level, root.get("level").unwrap_or(root))?;
    Ok(level)
}

fn parse_field_names(parent: &Node, key: &str) -> Result<Vec<String>, LineError> {
    let mut names = parent.get_text_list(key)?;
    let mut seen = BTreeSet::new();
    names.retain(|name| seen.insert(name.clone()));
    if names.len() > MAX_GROUP_BY_FIELDS {
        let reason = format!(
            "`{key}` has {} fields; the limit is {MAX_GROUP_BY_FIELDS}",
            names.len()
        );
        return Err(parent.require(key)?.build_error(reason));
    }
    Ok(names)
}

pub(super) fn parse_duration(section: &Node, key: &str) -> Result<i64, LineError> {
    const UNITS_MS: [(&str, i64); 6] = [
        ("ms", 1),
        ("s", 1000),
        ("m", 60_000),
        ("h", 3_600_000),
        ("d", 86_400_000),
        ("w", 604_800_000),
    ];
    let node = section.require(key)?;
    let text = node.as_text(key)?;
    UNITS_MS
        .iter()
        .find_map(|(unit, unit_ms)| text.strip_suffix(unit)?.parse::<i64>().ok()?.checked_mul(*unit_ms))
        .filter(|duration_ms| (1..=MAX_TIMESPAN_MS).contains(duration_ms))
        .ok_or_else(|| {
            node.build_error(format!("`{key}` must be a positive integer followed by s, m, h, d or w, at most 366d, not `{text}`"))
        })
}

fn parse_threshold(condition: &Node) -> Result<Condition, LineError> {
    let mut conditions = Vec::new();
    for (key, node) in condition.as_mapping("condition")? {
        match key.as_str() {
            "field" => {}
            "gt" | "gte" => {
                let threshold = node.as_number(key)?;
                if threshold < 0.0 {
                    return Err(node
                        .build_error(format!("`{key}` must not be negative, but is {threshold}")));
                }
                conditions.push(Condition {
                    threshold,
                    is_inclusive: key == "gte",
                });
            }
            "lt" | "lte" | "eq" | "neq" => {
                return Err(node.build_error(format!(
                    "condition `{key}` {NOT_MONOTONE}; use `gt` or `gte`"
                )));
            }
            _ => return Err(node.build_error(format!("unknown key `{key}` in `condition`"))),
        }
    }
    match conditions[..] {
        [condition] => Ok(condition),
        _ => Err(condition.build_error("`condition` must have exactly one of `gt` and `gte`")),
    }
}

fn parse_counted_fields(section: &Node, kind: CorrelationKind) -> Result<Vec<String>, LineError> {
    let Some(condition) = section.get("condition") else {
        return Ok(Vec::new());
    };
    let names = parse_field_names(condition, "field")?;
    let reason = match (kind, names.len()) {
        (CorrelationKind::ValueCount, 0) => "`value_count` needs a `field` in `condition`",
        (CorrelationKind::ValueSum, 0 | 2..) => {
            "`value_sum` needs exactly one `field` in `condition`"
        }
        (CorrelationKind::ValueCount | CorrelationKind::ValueSum, _) | (_, 0) => return Ok(names),
        _ => "`field` applies only to `value_count` and `value_sum`",
    };
    Err(condition
        .get("field")
        .unwrap_or(condition)
        .build_error(reason))
}

/// Returns the condition and alternatives of a temporal correlation. Its `condition` is absent, an
/// expression over the listed rules, or a threshold that restates that all have to match.
fn parse_temporal_condition(
    catalog: &Catalog,
    section: &Node,
    listed_indexes: &[usize],
) -> Result<(Condition, Vec<Vec<usize>>), LineError> {
    let rule_count = listed_indexes.len();
    let mut alternatives = Vec::new();
    if let Some(node) = section.get("condition") {
        if let Value::Scalar { text, .. } = &node.value {
            alternatives = parse_alternatives(catalog, text, listed_indexes)
                .map_err(|reason| node.build_error(reason))?;
        } else {
            let condition = parse_threshold(node)?;
            if !condition.is_met(rule_count as f64) || condition.is_met(rule_count as f64 - 1.0) {
                return Err(node.build_error(format!(
                    "without `or`, a temporal correlation requires all {rule_count} listed rules, but `condition` states something else"
                )));
            }
        }
    }
    let min_count = alternatives
        .iter()
        .map(Vec::len)
        .min()
        .unwrap_or(rule_count);
    let condition = Condition {
        threshold: min_count as f64,
        is_inclusive: true,
    };
    Ok((condition, alternatives))
}

fn parse_listed_rules(
    catalog: &Catalog,
    section: &Node,
    correlation: &Correlation,
    listed_indexes: &[usize],
    is_followed: &BTreeMap<usize, bool>,
) -> Result<Vec<ListedRule>, LineError> {
    let listed_set: BTreeSet<_> = listed_indexes.iter().collect();
    let resolve_listed =
        |reference: &str, node: &Node| match catalog.resolve_reference(reference, node)? {
            index if listed_set.contains(&index) => Ok(index),
            _ => Err(node.build_error(format!("`{reference}` is not listed in `rules`"))),
        };
    let get_entries = |key| {
        section
            .get(key)
            .map_or(Ok(&[][..]), |node| node.as_mapping(key))
    };

    let parse_amount = |key: &str, noun: &str, reference: &str, node: &Node| match node
        .as_number(&format!("{key}.{reference}"))?
    {
        amount if amount > 0.0 => Ok(amount),
        amount => Err(node.build_error(format!(
            "the {noun} of `{reference}` must be positive, not {amount}"
        ))),
    };
    let mut level_weights = BTreeMap::new();
    for (level, node) in get_entries("level-weights")? {
        check_level(level, node)?;
        level_weights.insert(level, parse_amount("level-weights", "weight", level, node)?);
    }
    let parse_amounts = |key, noun| {
        let mut amounts = BTreeMap::new();
        for (reference, node) in get_entries(key)? {
            let amount = parse_amount(key, noun, reference, node)?;
            amounts.insert(resolve_listed(reference, node)?, amount);
        }
        Ok(amounts)
    };
    let weights = parse_amounts("weights", "weight")?;
    let caps = parse_amounts("caps", "cap")?;
    let mut aliases = BTreeMap::new();
    for (alias, mapping) in get_entries("aliases")? {
        for (reference, node) in mapping.as_mapping(alias)? {
            aliases.insert(
                (alias.as_str(), resolve_listed(reference, node)?),
                node.as_text(reference)?,
            );
        }
    }

    let parse_listed_rule = |&index: &usize| {
        let listed = &catalog.documents[index];
        let is_alert_evidence = is_followed.get(&index) == Some(&true);
        let resolve_alias = |name: &String| {
            resolve_field(
                catalog,
                section,
                (listed, is_alert_evidence),
                aliases
                    .get(&(name.as_str(), index))
                    .copied()
                    .unwrap_or(name),
            )
        };
        let level = get_level(listed);
        let weight = match weights.get(&index).or(level_weights.get(&level)) {
            Some(&weight) => weight,
            None if correlation.kind != CorrelationKind::RiskScore => 1.0,
            None if !level_weights.is_empty() => {
                return Err(section.require("level-weights")?.build_error(format!(
                    "`level-weights` lacks `{level}`, the level of `{}`",
                    listed.name
                )));
            }
            None => {
                return Err(section
                    .require("weights")?
                    .build_error(format!("`weights` lacks `{}`", listed.name)));
            }
        };
        Ok(ListedRule {
            name: listed.name.to_owned(),
            original_name: catalog.lineage.get_original_name(listed.name).to_owned(),
            title: None,
            weight,
            cap: caps.get(&index).copied(),
            group_by_fields: correlation
                .group_by
                .iter()
                .map(resolve_alias)
                .collect::<Result<_, _>>()?,
            counted_fields: correlation
                .counted_fields
                .iter()
                .map(resolve_alias)
                .collect::<Result<_, _>>()?,
            nested: None,
            is_alert_evidence,
        })
    };
    listed_indexes.iter().map(parse_listed_rule).collect()
}

/// Returns the field that `name` denotes in the matches of the rule `listed`.
fn resolve_field(
    catalog: &Catalog,
    section: &Node,
    (listed, is_alert_evidence): (&Document, bool),
    name: &str,
) -> Result<FieldName, LineError> {
    if listed.kind == DocumentKind::Detection || is_alert_evidence {
        let constants = match (name, &listed.route) {
            (ACCOUNT_FIELD, _) => {
                let user =
                    resolve_field(catalog, section, (listed, is_alert_evidence), "user.name")?;
                return Ok(FieldName {
                    fallbacks: user.candidates().map(str::to_owned).collect(),
                    ..name.into()
                });
            }
            (RULE_FIELD, _) => vec![catalog.lineage.get_original_name(listed.name).to_owned()],
            (TACTIC_FIELD, _) => list_tactics(listed),
            (_, Some(route)) => return Ok(route.map_entity_field(name)),
            (_, None) => Vec::new(),
        };
        return Ok(FieldName {
            constants,
            ..name.into()
        });
    }
    let mut inner_names = listed
        .section
        .get_list("group-by")
        .iter()
        .flat_map(|node| node.as_text("group-by"));
    if !inner_names.any(|inner_name| inner_name == name) {
        return Err(section.build_error(format!(
            "the `group-by` of the nested correlation `{}` lacks `{name}`",
            listed.name
        )));
    }
    Ok(name.into())
}
