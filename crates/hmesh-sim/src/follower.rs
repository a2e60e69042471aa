//! The optional rules with `evidence-of`. Each follows one rule and reads its events, so no scenario sends them any.

use hmesh_oracle::{Condition, Episode, Input, Kind, Rule};
use hmesh_proto::Alert;

use crate::workload::{Entity, STEP_COUNT};
use crate::{Event, RuleKind};

pub const FOLLOWED_RULES: [RuleKind; 4] = [
    RuleKind::RiskScore,
    RuleKind::EventCount,
    RuleKind::Temporal,
    RuleKind::Nested,
];
/// The bit of `Delivery::matched_rules` that stands for the item `evidence-of`.
pub const EVIDENCE_BIT: u32 = STEP_COUNT;
pub const FOLLOWER_PREFIX: &str = "follower_of_";
const TIMESPAN_MS: i64 = 120_000;

/// Whether the follower of `rule` counts the evidence by entity and amount, which shows each event that
/// is lost or counted twice. The others need the evidence and then the third step of an entity.
fn is_counted(rule: RuleKind) -> bool {
    matches!(rule, RuleKind::EventCount | RuleKind::Nested)
}

/// Returns the document of the rule that follows `rule`.
pub fn format_follower(rule: RuleKind) -> String {
    let name = rule.get_name();
    let (kind, steps, group_by) = match is_counted(rule) {
        true => ("event_count, condition: {gte: 1}", "", ", amount"),
        false => ("temporal_ordered", ", step_2", ""),
    };
    format!(
        "title: {FOLLOWER_PREFIX}{name}\ncorrelation: {{type: {kind}, rules: [{{evidence-of: {name}}}{steps}], \
         group-by: [{name}{group_by}], timespan: {TIMESPAN_MS}ms}}\n"
    )
}

/// Returns the rule that follows `rule`.
pub fn build_follower_oracle_rule(rule: RuleKind) -> Rule {
    let mut follower = Rule {
        kind: Kind::EventCount,
        inputs: vec![Input::AlertEvidence(EVIDENCE_BIT)],
        timespan_ms: TIMESPAN_MS,
        condition: Condition::Gte(1.0),
    };
    if !is_counted(rule) {
        (follower.kind, follower.condition) = (Kind::TemporalOrdered, Condition::All);
        follower.inputs.push(Input::Detection(2));
    }
    follower
}

/// Returns the entity of `event` under its rule's follower. It has the amount in place of a site.
pub fn get_follower_entity(event: &Event) -> Entity {
    (
        event.entity,
        is_counted(event.rule).then_some(event.value as usize),
    )
}

/// Returns the episode of a follower's alert.
pub fn parse_follower_episode(alert: &Alert) -> Option<Episode<Entity>> {
    let name = alert.rule.strip_prefix(FOLLOWER_PREFIX)?;
    let amount = alert
        .entity
        .get("amount")
        .and_then(|text| text.parse().ok());
    Some(Episode {
        rule: FOLLOWED_RULES
            .iter()
            .position(|rule| rule.get_name() == name)?,
        entity: (alert.entity[name].parse().ok()?, amount),
        window: alert.window.start.0 / TIMESPAN_MS,
    })
}
