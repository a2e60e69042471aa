//! The key `respond` of a correlation.

use super::correlation::parse_duration;
use super::document::Document;
use crate::Correlation;
use crate::error::LineError;

pub(super) const RESPOND_KEY: &str = "respond";

/// The block that each verified alert of a correlation causes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// The `group-by` field whose value is blocked.
    pub blocked_field: String,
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
            blocked_field,
            duration_ms,
        }));
    };
    Err(node.build_error(refusal))
}
