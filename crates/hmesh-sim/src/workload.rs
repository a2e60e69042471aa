//! The simulated fleet's rules and events, both as the nodes and as the oracle see them.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use hmesh_correlate::{Extractor, Observation};
use hmesh_event::{DeclaredHost, Parser, ParserOptions, SourceSettings};
use hmesh_oracle::{Condition, Delivery, Episode, Host, Input, Kind, Rule};
use hmesh_proto::{Alert, Timestamp};

use crate::history::Submission;
use crate::{HostIndex, Pack, PackChange, Topology};

/// The value of the `group-by` field, and the site if the entity is site-local.
pub type Entity = (u32, Option<usize>);

/// The rule of an event, and the value of its `group-by` field.
pub type EventKey = (RuleKind, u32);

/// The true Unix time at virtual time 0: 50 s before a midnight, so windows of all rules end early in a run.
pub const EPOCH_MS: i64 = 20_826 * 86_400_000 - 50_000;
const HOST_BITS: u32 = 16;
/// The number of detection rules. Every correlation lists all of them.
pub const STEP_COUNT: u32 = 3;

/// For each value of [`Event::step`], its `event.action`, and the masks of the detection rules that
/// it matches without and with [`PackChange::BroadenDetection`].
pub const STEPS: [(&str, [u32; 2]); 8] = [
    ("step_0", [0b001; 2]),
    ("step_1", [0b010; 2]),
    ("step_2", [0b100; 2]),
    ("step_0 step_1", [0b011; 2]),
    ("step_1 step_2", [0b110; 2]),
    ("step_0 step_2", [0b101; 2]),
    ("step_0 step_1 step_2", [0b111; 2]),
    ("step_0 added", [0b001, 0b101]),
];

/// The correlation rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// Weights 25, 25 and 40 reach 110 in ten minutes; the first two steps are capped at 40.
    Capped,
    /// Two events of the first two steps in a minute, then the third step within two minutes.
    Nested,
    /// The third step and one of the others in a minute.
    Alternatives,
    /// Three events in a minute. Each vessel has its own entities.
    SiteLocal,
    /// Five events in a minute. The first pack lacks this rule.
    Published,
    /// Four events in a minute; six in its second version.
    Raised,
    /// Six events in a minute; four in its second version.
    Lowered,
    /// Five events in 30 seconds; in two minutes in its second version.
    Lengthened,
    /// Five events in a minute. Some packs lack this rule.
    Removed,
}

impl RuleKind {
    pub(crate) const ALL: [RuleKind; 15] = [
        Self::RiskScore,
        Self::EventCount,
        Self::ValueCount,
        Self::ValueSum,
        Self::Temporal,
        Self::TemporalOrdered,
        Self::Capped,
        Self::Nested,
        Self::Alternatives,
        Self::SiteLocal,
        Self::Published,
        Self::Raised,
        Self::Lowered,
        Self::Lengthened,
        Self::Removed,
    ];
    /// The rules that packs add, change or remove.
    pub(crate) const CHANGED: &[RuleKind] = Self::ALL.split_at(Self::Published as usize).1;
    /// One rule of each correlation type.
    pub(crate) const BASIC: &[RuleKind] = Self::ALL.split_at(Self::Capped as usize).0;

    pub(crate) fn get_name(self) -> &'static str {
        [
            "risk_score",
            "event_count",
            "value_count",
            "value_sum",
            "temporal",
            "temporal_ordered",
            "capped",
            "nested",
            "alternatives",
            "site_local",
            "published",
            "raised",
            "lowered",
            "lengthened",
            "removed",
        ][self as usize]
    }

    /// Returns the oracle's index of the second version. That of the first is `self`.
    pub(crate) fn get_second_index(self) -> usize {
        let has_two_versions = matches!(self, Self::Raised | Self::Lowered | Self::Lengthened);
        self as usize + usize::from(has_two_versions) * Self::ALL.len()
    }

    pub(crate) fn build_second_oracle_rule(self) -> Rule {
        let mut rule = self.build_oracle_rule();
        match self {
            Self::Raised => rule.condition = Condition::Gte(6.0),
            Self::Lowered => rule.condition = Condition::Gte(4.0),
            Self::Lengthened => rule.timespan_ms = 120_000,
            _ => {}
        }
        rule
    }

    /// Returns the rule's first version.
    pub(crate) fn build_oracle_rule(self) -> Rule {
        let build_rule = |kind, timespan_s: i64, condition| Rule {
            kind,
            inputs: (0..STEP_COUNT).map(Input::Detection).collect(),
            timespan_ms: timespan_s * 1000,
            condition,
        };
        let build_risk = |terms: [_; 3], half_life_ms| Kind::RiskScore {
            terms: terms.into(),
            half_life_ms,
        };
        match self {
            Self::RiskScore => build_rule(
                build_risk([(15.0, None), (25.0, None), (40.0, None)], 900_000),
                3600,
                Condition::Gte(100.0),
            ),
            Self::EventCount | Self::Published | Self::Removed => {
                build_rule(Kind::EventCount, 60, Condition::Gte(5.0))
            }
            Self::ValueCount => build_rule(Kind::ValueCount(0), 86_400, Condition::Gte(4.0)),
            Self::ValueSum => build_rule(Kind::ValueSum(0), 600, Condition::Gt(20.0)),
            Self::Temporal => build_rule(Kind::Temporal, 30, Condition::All),
            Self::TemporalOrdered => build_rule(Kind::TemporalOrdered, 120, Condition::All),
            Self::Capped => build_rule(
                build_risk(
                    [(25.0, Some(40.0)), (25.0, Some(40.0)), (40.0, None)],
                    3_600_000,
                ),
                600,
                Condition::Gte(110.0),
            ),
            Self::Nested => {
                let mut rule = build_rule(Kind::EventCount, 60, Condition::Gte(2.0));
                let mut inputs = rule.inputs.split_off(2);
                inputs.insert(
                    0,
                    Input::Nested {
                        rule,
                        group_field: None,
                    },
                );
                Rule {
                    inputs,
                    ..Self::TemporalOrdered.build_oracle_rule()
                }
            }
            Self::Alternatives => build_rule(
                Kind::Temporal,
                60,
                Condition::AnyOf(vec![vec![0, 2], vec![1, 2]]),
            ),
            Self::SiteLocal => build_rule(Kind::EventCount, 60, Condition::Gte(3.0)),
            Self::Raised => build_rule(Kind::EventCount, 60, Condition::Gte(4.0)),
            Self::Lowered => build_rule(Kind::EventCount, 60, Condition::Gte(6.0)),
            Self::Lengthened => build_rule(Kind::EventCount, 30, Condition::Gte(5.0)),
        }
    }
}

/// A log record that gives evidence to one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Event {
    /// The rule whose `group-by` field the event has.
    pub rule: RuleKind,
    /// The value of that field.
    pub entity: u32,
    /// The event's own timestamp, in virtual time.
    pub time_ms: i64,
    /// Distinguishes events that are otherwise equal.
    pub id: u64,
    /// The index of the detection rule that the event matches. 3 to 7 stand for several rules.
    pub step: u32,
    /// The counted or summed value.
    pub value: u32,
    /// The host that this copy names. It is part of the identity, unless the input declares it.
    pub host: Host,
}

impl Event {
    /// Formats the event as a log line, and passes that through the real parser and matcher.
    pub(crate) fn extract_observations(&self, extractor: &mut Extractor) -> Vec<Observation> {
        let line = serde_json::json!({
            "@timestamp": Timestamp(EPOCH_MS + self.time_ms),
            "event.id": self.id.to_string(),
            "event.action": STEPS[self.step as usize].0,
            "amount": self.value,
            "host.name": match self.host {
                Host::Missing | Host::Declared(_) => None,
                Host::Name(index) => Some(format!("server-{index}")),
                Host::Address(index) => Some(format!("198.51.100.{index}")),
            },
            self.rule.get_name(): self.entity.to_string(),
        })
        .to_string();
        let mut parser = Parser::new(ParserOptions::default());
        if let Host::Declared(index) = self.host {
            let host = Some(DeclaredHost::Name(format!("server-{index}")));
            parser.set_settings(
                SourceSettings {
                    host,
                    ..SourceSettings::default()
                }
                .into(),
            );
        }
        let event = parser
            .parse_line(line.as_bytes(), EPOCH_MS)
            .ok()
            .flatten()
            .expect("the line is an event");
        let mut observations = Vec::new();
        extractor.extract_observations(&event, &mut observations);
        observations
    }

    pub(crate) fn get_key(&self) -> EventKey {
        (self.rule, self.entity)
    }

    /// Returns the entity of a copy that `node` acknowledges.
    pub(crate) fn get_entity(&self, topology: &Topology, node: HostIndex) -> Entity {
        let is_local = self.rule == RuleKind::SiteLocal && topology.is_on_vessel(node);
        (self.entity, is_local.then(|| topology.get_site(node)))
    }

    /// Whether a node that acknowledges this event under `pack` logs it as evidence.
    pub(crate) fn is_recorded_under(&self, pack: Pack) -> bool {
        self.rule != RuleKind::Removed || !pack.has_change(PackChange::RemoveRule)
    }

    /// Returns the copy of this event in `submission`.
    pub(crate) fn build_delivery(
        &self,
        topology: &Topology,
        submission: &Submission,
        acknowledged_ms: Option<i64>,
    ) -> Delivery {
        let Submission { host, pack, .. } = *submission;
        let is_recorded = self.is_recorded_under(pack);
        let is_broadened = pack.has_change(PackChange::BroadenDetection);
        let matched_rules = STEPS[self.step as usize].1[usize::from(is_broadened)];
        let line = match self.host {
            Host::Declared(_) => Self {
                host: Host::Missing,
                ..*self
            },
            _ => *self,
        };
        Delivery {
            event_id: BuildHasherDefault::<DefaultHasher>::new().hash_one(line),
            time_ms: EPOCH_MS + self.time_ms,
            matched_rules: if is_recorded { matched_rules } else { 0 },
            values: [self.value, 0, 0],
            host: (submission.line_form).map_or(self.host, |form| form.get_host(self)),
            node: submission.key_index << HOST_BITS | host as u32,
            site: topology.get_site(host) as u32,
            acknowledged_ms,
        }
    }
}

/// Returns the host of the oracle's `node`. Each key of a host is another node.
pub fn get_host(node: u32) -> HostIndex {
    (node % (1 << HOST_BITS)) as usize
}

/// Returns the rule of an oracle's index.
pub fn get_rule_kind(rule_index: usize) -> RuleKind {
    RuleKind::ALL[rule_index % RuleKind::ALL.len()]
}

/// Names the rule's version and the entity of `episode`, and the virtual time at which its window starts.
pub fn describe_episode(episode: &Episode<Entity>) -> String {
    let (kind, (entity, _)) = (get_rule_kind(episode.rule), episode.entity);
    let (suffix, rule) = match episode.rule == kind as usize {
        true => ("", kind.build_oracle_rule()),
        false => (" (second version)", kind.build_second_oracle_rule()),
    };
    let start_ms = episode.window * rule.timespan_ms - EPOCH_MS;
    format!("{kind:?}{suffix} {entity} from {start_ms} ms")
}

/// Returns what an alert id names: a new threshold keeps the ids of the rule's first version.
pub fn get_identity(episode: Episode<Entity>) -> Episode<Entity> {
    match get_rule_kind(episode.rule) {
        kind @ (RuleKind::Raised | RuleKind::Lowered) => Episode {
            rule: kind as usize,
            ..episode
        },
        _ => episode,
    }
}

/// Returns the identity of the episode of `alert`, or `None` if its rule, entity or window is malformed.
pub fn parse_episode(alert: &Alert) -> Option<Episode<Entity>> {
    parse_versioned_episode(alert).map(get_identity)
}

/// Returns the episode of `alert` under the version of the rule that its verdict has.
pub fn parse_versioned_episode(alert: &Alert) -> Option<Episode<Entity>> {
    let name = alert.rule.replace("renamed_count", "event_count");
    let rule = RuleKind::ALL
        .into_iter()
        .find(|rule| rule.get_name() == name)?;
    let timespan_ms = alert.window.end.0 - alert.window.start.0;
    let versions = [
        (rule as usize, rule.build_oracle_rule()),
        (rule.get_second_index(), rule.build_second_oracle_rule()),
    ];
    let (rule_index, _) = versions.into_iter().find(|(_, version)| {
        let is_threshold_equal = match version.condition {
            Condition::Gt(threshold) | Condition::Gte(threshold) => threshold == alert.threshold,
            _ => true,
        };
        is_threshold_equal && version.timespan_ms == timespan_ms
    })?;
    let window = alert.window.start.0 / timespan_ms;
    let site = alert
        .entity
        .get("hmesh.site")
        .and_then(|name| Topology::parse_site_name(name));
    let entity = (alert.entity.get(rule.get_name())?.parse().ok()?, site);
    let is_aligned = (alert.window.start.0, alert.window.end.0)
        == (window * timespan_ms, (window + 1) * timespan_ms);
    is_aligned.then_some(Episode {
        rule: rule_index,
        entity,
        window,
    })
}
