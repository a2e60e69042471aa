//! The key `respond` of a correlation.

use std::collections::BTreeSet;

use super::correlation::parse_duration;
use super::document::Document;
use crate::error::LineError;
use crate::{Correlation, CorrelationKind};

pub(super) const RESPOND_KEY: &str = "respond";
/// A verdict's proof holds this many events even if each is in a chunk of its own.
const MAX_PROVEN_EVENTS: f64 = 200.0;

/// The block that each verified alert of a correlation causes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// The `group-by` field whose value is blocked.
    pub blocked_field: String,
    /// The field under which the block is listed: `blocked_field` with aliases and Sigma's names resolved.
    pub listed_field: String,
    /// How long the block lasts after the alert's event time.
    pub duration_ms: i64,
}

/// Returns the response of `correlation`, whose source is `document`. The key may be at the top level,
/// where releases before 0.3.3 ignore it.
pub(crate) fn parse_response(
    document: &Document,
    correlation: &Correlation,
) -> Result<Option<Response>, LineError> {
    let Some(node) = (document.section.get(RESPOND_KEY)).or(document.root.get(RESPOND_KEY)) else {
        return Ok(None);
    };
    for (key, value) in node.as_mapping(RESPOND_KEY)? {
        if !matches!(key.as_str(), "block" | "duration") {
            return Err(value.build_error(format!(
                "unknown key `{key}` in `respond`; expected block and duration"
            )));
        }
    }
    let blocked_field = node.require("block")?.as_text("block")?.to_owned();
    let duration_ms = parse_duration(node, "duration")?;
    let refusal = if !correlation.group_by.contains(&blocked_field) {
        format!("`respond` blocks `{blocked_field}`, which is not in `group-by`")
    } else if !correlation.is_alerting {
        "`respond` needs alerts, but the rule is nested without `generate: true`".to_owned()
    } else if !correlation.list_followed_rules().is_empty() {
        "`respond` cannot be used with `evidence-of`, whose evidence one node signs alone; put it on the followed rule".to_owned()
    } else {
        return Ok(Some(Response {
            listed_field: match Vec::from_iter(list_event_fields(correlation, &blocked_field))[..] {
                [field] => field.to_owned(),
                _ => blocked_field.clone(),
            },
            blocked_field,
            duration_ms,
        }));
    };
    Err(node.build_error(refusal))
}

/// Returns the fields, by their ECS names if they have one, that supply `name` of the `group-by`.
fn list_event_fields<'a>(correlation: &'a Correlation, name: &str) -> BTreeSet<&'a str> {
    let index = correlation.group_by.iter().position(|other| other == name);
    let is_ecs_name = |name: &&String| name.contains('.') && !name.contains(char::is_uppercase);
    let mut names = BTreeSet::new();
    for rule in &correlation.rules {
        let Some(field) = index.and_then(|index| rule.group_by_fields.get(index)) else {
            continue;
        };
        match &rule.nested {
            Some(nested) => names.extend(list_event_fields(nested, &field.name)),
            None => {
                let mut candidates = std::iter::once(&field.name).chain(&field.fallbacks);
                names.insert(candidates.find(is_ecs_name).unwrap_or(&field.name).as_str());
            }
        }
    }
    names
}

impl Response {
    /// Fails if no firewall could read the blocks. Release 0.3.3 accepted such a response.
    pub(crate) fn check_field(&self, correlation: &Correlation) -> Result<(), String> {
        let fields = Vec::from_iter(list_event_fields(correlation, &self.blocked_field));
        if fields.len() > 1 {
            return Err(format!(
                "`respond` blocks `{}`, which stands for {}; a block needs one field",
                self.blocked_field,
                fields.join(" and ")
            ));
        }
        crate::check_block_field(&self.listed_field)
    }

    /// Returns a warning if the proof of an alert may be too large to cause a block.
    pub(crate) fn check_proof_size(correlation: &Correlation) -> Option<String> {
        let event_count = match correlation.kind {
            CorrelationKind::EventCount | CorrelationKind::ValueCount => {
                correlation.condition.threshold
            }
            _ => return None,
        };
        (event_count > MAX_PROVEN_EVENTS).then(|| {
            format!(
                "`respond` needs a proof of {event_count} events; at busy collectors one of over {MAX_PROVEN_EVENTS} is too large, and blocks nothing"
            )
        })
    }
}
