//! What differs between the reference load and the production load.

use std::sync::LazyLock;

use hmesh_cluster::{Alert, Layout, Topology};
use hmesh_oracle::{Delivery, Host, Rule};
use hmesh_rules::RuleSource;
use serde::{Deserialize, Serialize};

use super::events::{self, EntityCodec, Event, Signal};
use super::rules::{CORRELATIONS, SOAK_TIMESPAN_MS, build_rule_sources, build_soak_correlations};
use super::{attacks, production};

/// The steps of an attack, with their values. Every step is necessary.
pub(super) type Recipe = &'static [(Signal, u16)];

/// The events, rules and network of a load.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// ECS JSON and the benchmark's own rules
    #[default]
    Reference,
    /// Raw lines, the built-in pack, redundant collectors and firewalls
    Production,
    /// As `reference`, with a timespan and a retention period of 5 minutes, so that data expires
    Soak,
}

impl Workload {
    /// Returns the rules that a cluster must run.
    pub fn build_rule_sources(self) -> Vec<RuleSource> {
        match self {
            Self::Reference => build_rule_sources(&CORRELATIONS),
            Self::Soak => build_rule_sources(&build_soak_correlations()),
            // Every release can run these, and the oracle has none of the others.
            Self::Production => hmesh_rules::get_release_0_2_sources(),
        }
    }

    /// Returns `mesh.retention_days`, unless the default applies.
    pub fn get_retention_days(self) -> Option<f64> {
        (self == Self::Soak).then_some(SOAK_TIMESPAN_MS as f64 / 86_400_000.0)
    }

    /// Sets `inbound_nodes` of the shore sites that lack it: in production, 0 for plants and 3 for others.
    pub fn add_firewalls(self, topology: &mut Topology) {
        for site in &mut topology.sites {
            if self == Self::Production && !site.is_vessel() {
                site.inbound_nodes
                    .get_or_insert(if site.name.starts_with("plant") { 0 } else { 3 });
            }
        }
    }

    /// Returns the names and the oracle's form of the rules that can alert.
    pub(super) fn get_rules(self) -> &'static [(&'static str, Rule)] {
        static RULES: LazyLock<[Vec<(&str, Rule)>; 3]> = LazyLock::new(|| {
            let [reference, soak] = [CORRELATIONS, build_soak_correlations()].map(|correlations| {
                correlations.map(|correlation| (correlation.name, correlation.build_oracle_rule()))
            });
            [
                reference.into(),
                production::build_oracle_rules(),
                soak.into(),
            ]
        });
        &RULES[self as usize]
    }

    /// Returns the attacks, each of another rule. The first is that of `ip_risk`.
    pub(super) fn get_recipes(self) -> &'static [Recipe] {
        match self {
            Self::Reference | Self::Soak => &attacks::RECIPES,
            Self::Production => &production::RECIPES,
        }
    }

    fn get_matched_rules(self, event: &Event) -> u32 {
        match self {
            Self::Reference | Self::Soak => 1 << event.signal as u32,
            Self::Production => production::get_matched_rules(event),
        }
    }

    /// Returns the indexes of the rules to which `event` gives evidence.
    pub(super) fn find_rules(self, event: &Event) -> impl Iterator<Item = usize> + use<> {
        let (rules, mask) = (self.get_rules(), self.get_matched_rules(event));
        (0..rules.len()).filter(move |&index| rules[index].1.get_detection_mask() & mask != 0)
    }

    /// Returns the precision with which nodes record an event's time.
    pub(super) fn get_resolution_ms(self) -> i64 {
        match self {
            Self::Reference | Self::Soak => 1,
            Self::Production => 1_000,
        }
    }

    pub(super) fn build_delivery(
        self,
        event: &Event,
        layout: &Layout,
        node: usize,
        acknowledged_ms: Option<i64>,
    ) -> Delivery {
        Delivery {
            event_id: event.id,
            time_ms: event.time_ms - event.time_ms % self.get_resolution_ms(),
            matched_rules: self.get_matched_rules(event),
            values: [event.value.into(), 0, 0],
            host: Host::Name(event.host as u32),
            node: node as u32,
            site: layout.get_site_index(node) as u32,
            acknowledged_ms,
        }
    }

    pub(super) fn format_entity(self, codec: EntityCodec, rule: usize, entity: u32) -> String {
        match self {
            Self::Reference | Self::Soak => {
                CORRELATIONS[rule].format_entity(codec.encode_index(entity))
            }
            Self::Production => production::format_entity(codec, self.get_rules()[rule].0, entity),
        }
    }

    pub(super) fn parse_entity(self, codec: EntityCodec, alert: &Alert) -> Option<u32> {
        // `hmesh.site` sorts before `source.ip`.
        let text = alert.entity.values().next_back()?;
        match self {
            Self::Reference | Self::Soak => codec.decode_text(text),
            Self::Production => production::parse_entity(codec, text),
        }
    }

    pub(super) fn render_head(self, time_ms: i64, host_name: &str) -> String {
        match self {
            Self::Reference | Self::Soak => events::render_head(time_ms, host_name),
            Self::Production => production::render_head(time_ms, host_name),
        }
    }

    pub(super) fn render_line(
        self,
        output: &mut Vec<u8>,
        codec: EntityCodec,
        event: &Event,
        host_name: &str,
    ) {
        output.extend(self.render_head(event.time_ms, host_name).as_bytes());
        match self {
            Self::Reference | Self::Soak => events::render_tail(
                output,
                event.signal.get_template(),
                event.id,
                codec.encode_index(event.entity),
                event.value,
            ),
            Self::Production => production::render_tail(output, codec, event),
        }
    }
}
