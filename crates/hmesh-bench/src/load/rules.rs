//! The load's rule pack. One table yields both the Sigma text and the oracle's rules.

use hmesh_oracle::{Condition, Input, Kind, Rule};
use hmesh_rules::RuleSource;
use serde_json::{Value, json};

use super::events::Signal;

const HOUR_MS: i64 = 3_600_000;
pub(super) const SOAK_TIMESPAN_MS: i64 = 300_000;
/// A background entity crosses at about 2,000 events, which under 0.1% of the entities reach in
/// ten minutes of the whole fleet's load.
const BACKGROUND_WEIGHT: f64 = 0.05;

/// Detection rules that nothing in the load matches. They bring the pack to 20 rules.
const IDLE_SELECTIONS: [(&str, &str); 6] = [
    ("process.command_line|contains", "sekurlsa::"),
    ("url.path|contains", "/etc/passwd"),
    ("url.path|endswith", "/.git/config"),
    ("user_agent.original|startswith", "sqlmap"),
    ("dns.question.name|re", "^[a-z0-9]{48,}\\."),
    ("message|contains", "possible break-in attempt"),
];

pub(super) struct Correlation {
    pub(super) name: &'static str,
    kind: &'static str,
    group_by: &'static str,
    timespan_ms: i64,
    /// The listed rules and their weights. Each signal is listed by exactly one correlation.
    signals: &'static [(Signal, f64)],
    threshold: u32,
}

pub(super) const CORRELATIONS: [Correlation; 8] = {
    use Signal::*;
    const fn define(
        name: &'static str,
        kind: &'static str,
        threshold: u32,
        signals: &'static [(Signal, f64)],
    ) -> Correlation {
        Correlation {
            name,
            kind,
            group_by: "source.ip",
            timespan_ms: HOUR_MS,
            signals,
            threshold,
        }
    }
    [
        define(
            "ip_risk",
            "risk_score",
            100,
            &[
                (FirewallDenial, BACKGROUND_WEIGHT),
                (LoginFailure, 15.0),
                (PortTouch, 25.0),
                (OddDns, 40.0),
            ],
        ),
        Correlation {
            group_by: "user.name",
            timespan_ms: 24 * HOUR_MS,
            ..define(
                "user_risk",
                "risk_score",
                100,
                &[(FileDenial, BACKGROUND_WEIGHT), (SudoFailure, 30.0)],
            )
        },
        define("web_errors", "event_count", 2_000, &[(WebError, 1.0)]),
        define("tool_use", "event_count", 5, &[(ToolStart, 1.0)]),
        define("port_sweep", "value_count", 6, &[(UnansweredFlow, 1.0)]),
        define("large_upload", "value_sum", 50_000, &[(Upload, 1.0)]),
        define(
            "covered_tracks",
            "temporal",
            2,
            &[(ServiceStop, 1.0), (LogDeletion, 1.0)],
        ),
        define(
            "new_administrator",
            "temporal_ordered",
            2,
            &[(UserCreation, 1.0), (GroupChange, 1.0)],
        ),
    ]
};

/// Returns the correlations with a timespan that lets their evidence expire within a load.
pub(super) fn build_soak_correlations() -> [Correlation; 8] {
    CORRELATIONS.map(|correlation| Correlation {
        timespan_ms: SOAK_TIMESPAN_MS,
        ..correlation
    })
}

impl Correlation {
    fn get_half_life_ms(&self) -> i64 {
        self.timespan_ms / 4
    }

    /// Returns the `group-by` value of the entity that is encoded as `bits`.
    pub(super) fn format_entity(&self, bits: u32) -> String {
        match self.group_by {
            "user.name" => format!("u{bits:08x}"),
            _ => std::net::Ipv4Addr::from_bits(bits).to_string(),
        }
    }

    pub(super) fn build_oracle_rule(&self) -> Rule {
        let kind = match self.kind {
            "risk_score" => Kind::RiskScore {
                terms: self
                    .signals
                    .iter()
                    .map(|&(_, weight)| (weight, None))
                    .collect(),
                half_life_ms: self.get_half_life_ms(),
            },
            "event_count" => Kind::EventCount,
            "value_count" => Kind::ValueCount(0),
            "value_sum" => Kind::ValueSum(0),
            "temporal" => Kind::Temporal,
            _ => Kind::TemporalOrdered,
        };
        Rule {
            kind,
            timespan_ms: self.timespan_ms,
            inputs: self
                .signals
                .iter()
                .map(|&(signal, _)| Input::Detection(signal as u32))
                .collect(),
            condition: if self.kind.starts_with("temporal") {
                Condition::All
            } else {
                Condition::Gte(self.threshold.into())
            },
        }
    }

    /// Returns the listed detection rules, then the correlation.
    fn build_documents(&self) -> Vec<Value> {
        let mut selections: Vec<(String, Value)> = self.signals.iter().map(|(signal, _)| {
            let [category, action, outcome, _] = signal.get_template();
            (format!("{action}_{outcome}"), json!({"event.category": category, "event.action": action, "event.outcome": outcome}))
        }).collect();
        if self.name == "tool_use" {
            let idle = IDLE_SELECTIONS.iter().enumerate();
            selections.extend(
                idle.map(|(index, &(field, value))| {
                    (format!("tool_{index}"), json!({field: value}))
                }),
            );
        }
        let names: Vec<_> = selections.iter().map(|(name, _)| name.clone()).collect();
        let mut correlation = json!({"type": self.kind, "rules": names, "group-by": [self.group_by], "timespan": format!("{}s", self.timespan_ms / 1_000)});
        if !self.kind.starts_with("temporal") {
            correlation["condition"]["gte"] = self.threshold.into();
        }
        match self.kind {
            "risk_score" => {
                correlation["half-life"] = format!("{}s", self.get_half_life_ms() / 1_000).into();
                correlation["weights"] = names
                    .into_iter()
                    .zip(self.signals.iter().map(|&(_, weight)| weight))
                    .collect();
            }
            "value_count" => correlation["condition"]["field"] = "destination.port".into(),
            "value_sum" => correlation["condition"]["field"] = "source.bytes".into(),
            _ => {}
        }
        let detections = selections.into_iter().map(|(name, selection)| {
            json!({"title": name, "name": name, "logsource": {"product": "hmesh_load"}, "detection": {"selection": selection, "condition": "selection"}})
        });
        detections.chain([json!({"title": self.name, "name": self.name, "level": "high", "correlation": correlation})]).collect()
    }
}

/// Returns the Sigma rules that a cluster must run for the load, in YAML's JSON subset.
pub(super) fn build_rule_sources(correlations: &[Correlation]) -> Vec<RuleSource> {
    let build_source = |correlation: &Correlation| {
        let documents = correlation.build_documents();
        let texts: Vec<_> = documents
            .iter()
            .map(|document| format!("{document:#}\n"))
            .collect();
        RuleSource {
            path: format!("{}.yml", correlation.name),
            text: texts.join("---\n"),
        }
    };
    correlations.iter().map(build_source).collect()
}
