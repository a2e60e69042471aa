//! The simulated fleet's rules and events, both as the nodes and as the oracle see them.

use std::sync::{Arc, LazyLock};

use hmesh_correlate::{Contribution, Extractor, RuleSet, RuleSource};
use hmesh_event::{Parser, ParserOptions};
use hmesh_oracle::{Condition, Delivery, Episode, Kind};
use hmesh_proto::{Alert, Timestamp};

use crate::HostIndex;

/// The true Unix time at virtual time 0: 50 s before a midnight, so windows of all rules end early in a run.
pub const EPOCH_MS: i64 = 20_826 * 86_400_000 - 50_000;
/// The number of detection rules. Every correlation lists all of them.
pub const STEP_COUNT: u32 = 3;

/// The rules of `rules.yml`.
pub static RULES: LazyLock<Arc<RuleSet>> = LazyLock::new(|| {
    let source = RuleSource {
        path: "rules.yml".into(),
        text: include_str!("rules.yml").into(),
    };
    Arc::new(RuleSet::compile(&[source]).expect("rules.yml is valid"))
});

/// The correlation rules: one of each type, named after the type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RuleKind {
    /// Weights 15, 25 and 40 reach 100 in an hour.
    RiskScore,
    /// Five events in a minute.
    EventCount,
    /// Four values in 24 hours.
    ValueCount,
    /// Values sum to more than 20 in ten minutes.
    ValueSum,
    /// All steps in 30 seconds.
    Temporal,
    /// All steps in order in two minutes.
    TemporalOrdered,
}

impl RuleKind {
    pub(crate) const ALL: [RuleKind; 6] = [
        Self::RiskScore,
        Self::EventCount,
        Self::ValueCount,
        Self::ValueSum,
        Self::Temporal,
        Self::TemporalOrdered,
    ];

    fn get_name(self) -> &'static str {
        [
            "risk_score",
            "event_count",
            "value_count",
            "value_sum",
            "temporal",
            "temporal_ordered",
        ][self as usize]
    }

    pub(crate) fn build_oracle_rule(self) -> hmesh_oracle::Rule {
        let (kind, timespan_s, condition) = match self {
            Self::RiskScore => (
                Kind::RiskScore {
                    weights: vec![15.0, 25.0, 40.0],
                    half_life_ms: 900_000,
                },
                3600,
                Condition::Gte(100.0),
            ),
            Self::EventCount => (Kind::EventCount, 60, Condition::Gte(5.0)),
            Self::ValueCount => (Kind::ValueCount, 86_400, Condition::Gte(4.0)),
            Self::ValueSum => (Kind::ValueSum, 600, Condition::Gt(20.0)),
            Self::Temporal => (Kind::Temporal, 30, Condition::Gte(3.0)),
            Self::TemporalOrdered => (Kind::TemporalOrdered, 120, Condition::Gte(3.0)),
        };
        hmesh_oracle::Rule {
            kind,
            timespan_ms: timespan_s * 1000,
            condition,
        }
    }
}

/// A log record that gives evidence to one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    /// The rule whose `group-by` field the event has.
    pub rule: RuleKind,
    /// The value of that field.
    pub entity: u32,
    /// The event's own timestamp, in virtual time.
    pub time_ms: i64,
    /// Distinguishes events that are otherwise equal.
    pub id: u64,
    /// The index of the detection rule that the event matches, below 3.
    pub step: u32,
    /// The counted or summed value.
    pub value: u32,
}

impl Event {
    /// Formats the event as a log line, and passes that through the real parser and matcher.
    pub(crate) fn extract_contributions(&self, extractor: &mut Extractor) -> Vec<Contribution> {
        let line = serde_json::json!({
            "@timestamp": Timestamp(EPOCH_MS + self.time_ms),
            "event.id": self.id.to_string(),
            "event.action": format!("step_{}", self.step),
            "amount": self.value,
            self.rule.get_name(): self.entity.to_string(),
        })
        .to_string();
        let mut parser = Parser::new(ParserOptions::default());
        let event = parser
            .parse_line(line.as_bytes(), EPOCH_MS)
            .ok()
            .flatten()
            .expect("the line is an event");
        let mut contributions = Vec::new();
        extractor.extract_contributions(&event, &mut contributions);
        contributions
    }

    pub(crate) fn build_delivery(&self, host: HostIndex, acknowledged_ms: Option<i64>) -> Delivery {
        Delivery {
            event_id: self.id,
            time_ms: EPOCH_MS + self.time_ms,
            matched_rules: 1 << self.step,
            value: self.value.into(),
            node: host as u32,
            acknowledged_ms,
        }
    }
}

/// Returns the episode that `alert` names, or `None` if its rule, entity or window is malformed.
pub fn parse_episode(alert: &Alert) -> Option<Episode<u32>> {
    let rule = RuleKind::ALL
        .into_iter()
        .find(|rule| rule.get_name() == alert.rule)?;
    let timespan_ms = rule.build_oracle_rule().timespan_ms;
    let window = alert.window.start.0 / timespan_ms;
    let entity = alert.entity.get(rule.get_name())?.parse().ok()?;
    let is_aligned = (alert.window.start.0, alert.window.end.0)
        == (window * timespan_ms, (window + 1) * timespan_ms);
    is_aligned.then_some(Episode {
        rule: rule as usize,
        entity,
        window,
    })
}
