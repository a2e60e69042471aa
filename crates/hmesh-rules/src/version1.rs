//! The serialized correlation of release 0.1.
//!
//! It is inside signed version 1 verdicts, in an encoding without field tags. So no field or
//! variant here may be added, removed or reordered, and no type is shared with the current form.

use serde::{Deserialize, Serialize};

use crate::correlation::deserialize_nested;
use crate::{Condition, Correlation, CorrelationKind, FieldName, ListedRule};

/// A correlation as version 1 verdicts carry it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CorrelationV1 {
    name: String,
    title: String,
    level: String,
    tags: Vec<String>,
    #[serde(with = "CorrelationKindV1")]
    kind: CorrelationKind,
    rules: Vec<ListedRuleV1>,
    group_by: Vec<String>,
    counted_fields: Vec<String>,
    timespan_ms: i64,
    half_life_ms: Option<i64>,
    threshold: f64,
    is_inclusive: bool,
    is_alerting: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "CorrelationKind")]
enum CorrelationKindV1 {
    RiskScore,
    EventCount,
    ValueCount,
    ValueSum,
    Temporal,
    TemporalOrdered,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ListedRuleV1 {
    name: String,
    weight: f64,
    group_by_fields: Vec<FieldNameV1>,
    counted_fields: Vec<FieldNameV1>,
    #[serde(deserialize_with = "deserialize_nested")]
    nested: Option<Box<CorrelationV1>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct FieldNameV1 {
    name: String,
    fallbacks: Vec<String>,
}

fn convert_all<T: Into<U>, U>(values: Vec<T>) -> Vec<U> {
    values.into_iter().map(T::into).collect()
}

impl From<CorrelationV1> for Correlation {
    fn from(old: CorrelationV1) -> Self {
        Self {
            original_name: old.name.clone(),
            name: old.name,
            title: old.title,
            description: String::new(),
            level: old.level,
            tags: old.tags,
            changed_ms: None,
            kind: old.kind,
            rules: convert_all(old.rules),
            group_by: old.group_by,
            site_local: None,
            counted_fields: old.counted_fields,
            timespan_ms: old.timespan_ms,
            half_life_ms: old.half_life_ms,
            condition: Condition {
                threshold: old.threshold,
                is_inclusive: old.is_inclusive,
            },
            alternatives: Vec::new(),
            is_alerting: old.is_alerting,
        }
    }
}

/// Drops what version 1 cannot express. It restores exactly a value that came from version 1.
impl From<Correlation> for CorrelationV1 {
    fn from(new: Correlation) -> Self {
        Self {
            name: new.name,
            title: new.title,
            level: new.level,
            tags: new.tags,
            kind: new.kind,
            rules: convert_all(new.rules),
            group_by: new.group_by,
            counted_fields: new.counted_fields,
            timespan_ms: new.timespan_ms,
            half_life_ms: new.half_life_ms,
            threshold: new.condition.threshold,
            is_inclusive: new.condition.is_inclusive,
            is_alerting: new.is_alerting,
        }
    }
}

impl From<ListedRuleV1> for ListedRule {
    fn from(old: ListedRuleV1) -> Self {
        Self {
            original_name: old.name.clone(),
            name: old.name,
            title: None,
            weight: old.weight,
            cap: None,
            group_by_fields: convert_all(old.group_by_fields),
            counted_fields: convert_all(old.counted_fields),
            is_alert_evidence: false,
            nested: old.nested.map(|nested| Box::new((*nested).into())),
        }
    }
}

impl From<ListedRule> for ListedRuleV1 {
    fn from(new: ListedRule) -> Self {
        Self {
            name: new.name,
            weight: new.weight,
            group_by_fields: convert_all(new.group_by_fields),
            counted_fields: convert_all(new.counted_fields),
            nested: new.nested.map(|nested| Box::new((*nested).into())),
        }
    }
}

impl From<FieldNameV1> for FieldName {
    fn from(FieldNameV1 { name, fallbacks }: FieldNameV1) -> Self {
        Self {
            name,
            fallbacks,
            constants: Vec::new(),
        }
    }
}

impl From<FieldName> for FieldNameV1 {
    fn from(
        FieldName {
            name, fallbacks, ..
        }: FieldName,
    ) -> Self {
        Self { name, fallbacks }
    }
}
