//! Measures the detection latency of each episode to which P2 applies.

use std::collections::BTreeMap;

use hmesh_oracle::{Episode, Oracle, RequiredEpisode};

use super::connectivity::find_route_end_ms;
use super::expiry::Expiry;
use super::rule_changes::find_stable_pack;
use crate::history::{History, ServedAlert};
use crate::workload::{EPOCH_MS, Entity, get_host, get_identity, get_rule_kind, parse_episode};
use crate::{HostIndex, RuleKind, Topology};

/// The promised 99th percentile of the detection latency.
pub const TIMELY_MS: i64 = 5000;
/// The limit for any single episode. The percentile is checked over many runs.
pub const MAX_LATENCY_MS: i64 = 20_000;
/// What P2 adds for withheld events, and for sources only by node while the decider has a backlog.
const ALLOWANCE_MS: i64 = 30_000;
/// A backlog may last this long after a fault.
const BACKLOG_MS: i64 = 30_000;
const FAULT_PROXIMITY_MS: i64 = 10_000;

/// A group of episodes whose latencies are summarized together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LatencyClass {
    /// All sources are in one site.
    Site,
    /// The sources are in several shore sites.
    Shore,
    /// The sources are in several sites, one of them a vessel.
    Satellite,
    /// Any of those, completed within 10 s of the start or end of a fault.
    NearFault,
    /// The episode needs events that a flooded node may withhold. It is in no other class.
    Withheld,
}

impl LatencyClass {
    /// Returns the promised 99th percentile.
    pub fn get_limit_ms(self) -> i64 {
        TIMELY_MS
            + if self == Self::Withheld {
                ALLOWANCE_MS
            } else {
                0
            }
    }
}

/// The latency of one episode.
#[derive(Clone, Debug, PartialEq)]
pub struct LatencySample {
    /// The episode.
    pub episode: Episode<Entity>,
    /// The nodes that acknowledged its evidence.
    pub sources: Vec<HostIndex>,
    /// The classes that the sample belongs to.
    pub classes: Vec<LatencyClass>,
    /// Whether the alert was due at the console, as opposed to a node on the sources' side.
    pub is_due_at_console: bool,
    /// The time of the last necessary acknowledgement.
    pub completed_ms: i64,
    /// The time from then until the alert, or until a fault ended the obligation.
    pub latency_ms: i64,
    /// Whether only a comparison of withheld events shows two sources.
    pub needs_flood_comparison: bool,
    /// The further delay that P2 permits for this episode.
    pub allowance_ms: i64,
}

impl LatencySample {
    /// Whether the latency exceeds `limit_ms` by more than the allowance.
    pub fn exceeds_limit(&self, limit_ms: i64) -> bool {
        self.latency_ms > limit_ms + self.allowance_ms
    }
}

/// Returns the sample count, the median, the 99th percentile and the maximum of each class.
pub fn summarize_latencies(samples: &[LatencySample]) -> BTreeMap<LatencyClass, (usize, [i64; 3])> {
    let mut latencies = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        sample
            .classes
            .iter()
            .for_each(|&class| latencies.entry(class).or_default().push(sample.latency_ms));
    }
    let summarize = |mut values: Vec<i64>| {
        values.sort_unstable();
        (
            values.len(),
            [50, 99, 100].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]),
        )
    };
    latencies
        .into_iter()
        .map(|(class, values)| (class, summarize(values)))
        .collect()
}

pub(super) fn measure_latencies(
    topology: &Topology,
    history: &History,
    oracle: &Oracle<Entity>,
    expiry: &Expiry,
) -> Vec<LatencySample> {
    let mut alerts = BTreeMap::<_, Vec<_>>::new();
    for served in &history.alerts {
        alerts
            .entry(parse_episode(&served.alert))
            .or_default()
            .push(served);
    }
    let required = oracle.find_required_episodes().into_iter();
    // No deadline is promised for the distribution of a pack.
    let stable_pack = find_stable_pack(topology, history);
    let has_stable_rule = |required: &RequiredEpisode<Entity>| {
        let rule = get_rule_kind(required.episode.rule);
        !RuleKind::CHANGED.contains(&rule)
            || stable_pack.is_some_and(|(pack, known_ms)| {
                pack.find_rule_index(rule) == Some(required.episode.rule)
                    && (required.event_time_ms - EPOCH_MS).min(required.completed_ms) > known_ms
            })
    };
    required
        .filter(has_stable_rule)
        .filter(|required| {
            let deadline_ms = required.completed_ms + MAX_LATENCY_MS;
            !expiry.may_have_expired(required.event_time_ms - EPOCH_MS, deadline_ms)
        })
        .filter_map(|required| {
            measure_latency(
                topology,
                history,
                (alerts.entry(Some(get_identity(required.episode)))).or_default(),
                &required,
            )
        })
        .collect()
}

fn measure_latency(
    topology: &Topology,
    history: &History,
    alerts: &[&ServedAlert],
    required: &RequiredEpisode<Entity>,
) -> Option<LatencySample> {
    let mut completed_ms = required.completed_ms;
    if required.needs_withheld_events {
        completed_ms = completed_ms.max(required.event_time_ms - EPOCH_MS);
    }
    let sources: Vec<HostIndex> = required
        .sources
        .keys()
        .map(|&node| get_host(node))
        .collect();
    let (&first_source, &first_ms) = required.sources.iter().min_by_key(|source| source.1)?;
    let first_source = get_host(first_source);
    let find_disconnection_ms = |host, start_ms| {
        history
            .timeline
            .find_disconnection_ms(first_source, host, start_ms)
            .min(history.end_ms)
    };
    let is_one_site = sources
        .iter()
        .all(|source| topology.get_peers(first_source).contains(source));
    let hosts = [&[first_source], &sources[..]].concat();
    let relay_end_ms = find_route_end_ms(topology, &history.timeline, &hosts, first_ms);
    let source_ends = sources
        .iter()
        .map(|&source| find_disconnection_ms(source, first_ms));
    let sources_end_ms = source_ends
        .chain((!is_one_site).then_some(relay_end_ms))
        .min()?;
    let console_end_ms = find_disconnection_ms(topology.get_console(), completed_ms)
        .min(relay_end_ms)
        .min(sources_end_ms);
    let is_due_at_console = console_end_ms > completed_ms + TIMELY_MS;
    let end_ms = if is_due_at_console {
        console_end_ms
    } else {
        sources_end_ms
    };
    if end_ms <= completed_ms + TIMELY_MS {
        return None;
    }
    let is_readable = |served: &&&ServedAlert| match (is_due_at_console, is_one_site) {
        (true, _) => served.host == topology.get_console(),
        (false, true) if !topology.get_peers(first_source).contains(&served.host) => {
            served.host == topology.get_console()
        }
        (false, _) => history.timeline.get_periods_from(served.time_ms)[0]
            .is_same_side(first_source, served.host),
    };
    let alert_ms = alerts
        .iter()
        .find(is_readable)
        .map_or(end_ms, |served| served.time_ms.min(end_ms));
    let mut classes = vec![match (
        is_one_site,
        sources.iter().any(|&source| topology.is_on_vessel(source)),
    ) {
        (true, _) => LatencyClass::Site,
        (false, false) => LatencyClass::Shore,
        (false, true) => LatencyClass::Satellite,
    }];
    let is_after_change = |interval_ms| {
        let next_change = history
            .timeline
            .get_periods_from(completed_ms - interval_ms)
            .get(1);
        next_change.is_some_and(|period| period.start_ms <= completed_ms)
    };
    if required.needs_withheld_events {
        classes = vec![LatencyClass::Withheld];
    } else if is_after_change(FAULT_PROXIMITY_MS) {
        classes.push(LatencyClass::NearFault);
    }
    let may_be_deferred =
        required.needs_withheld_events || (required.is_only_by_node && is_after_change(BACKLOG_MS));
    Some(LatencySample {
        episode: required.episode,
        sources,
        classes,
        is_due_at_console,
        completed_ms,
        latency_ms: (alert_ms - completed_ms).max(0),
        needs_flood_comparison: required.needs_flood_comparison,
        allowance_ms: if may_be_deferred { ALLOWANCE_MS } else { 0 },
    })
}
