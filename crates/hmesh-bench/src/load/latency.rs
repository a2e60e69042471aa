//! Classification of episodes by the path and the faults that their evidence met.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_oracle::RequiredEpisode;

use super::events::{FIRST_PLANTED_ENTITY, FIRST_SCANNER_ENTITY};
use super::faults::{Fault, FaultKind, is_disturbed};
use super::inspection::NodeAlert;
use super::options::Scenario;
use super::plan::Plan;
use super::record::{ObservedAlert, Record};
use super::report::{DETECTION_LIMIT_MS, Distribution, Heal, TIMELY_CLASS};

/// Evidence survives the loss of its origin's disk after this much contact with the site.
const REPLICATION_MS: i64 = 5_000;
const AFTER_FAULT_MS: i64 = 10_000;
const AFTER_HEAL_MS: i64 = 60_000;

/// The faults that a load actually caused.
pub(super) struct Outages<'a> {
    plan: &'a Plan,
    record: &'a Record,
    member_faults: Vec<Vec<&'a Fault>>,
}

impl<'a> Outages<'a> {
    pub(super) fn new(plan: &'a Plan, record: &'a Record) -> Self {
        let mut member_faults = vec![Vec::new(); plan.layout.members.len()];
        for fault in &record.faults {
            // A slow node is running and connected, so it excuses nothing.
            if !matches!(fault.kind, FaultKind::Stutter | FaultKind::SlowSync) {
                member_faults[fault.member].push(fault);
            }
        }
        Self {
            plan,
            record,
            member_faults,
        }
    }

    /// Returns the end of the last process fault of `member` that disturbs `interval_ms`.
    pub(super) fn find_fault_end(&self, member: usize, interval_ms: &Range<i64>) -> Option<i64> {
        let periods = self.member_faults[member]
            .iter()
            .map(|fault| &fault.period_ms);
        periods
            .filter(|period_ms| is_disturbed(interval_ms, period_ms))
            .map(|period_ms| period_ms.end)
            .max()
    }

    /// Like [`Self::find_fault_end`], but being cut off from the console counts too.
    pub(super) fn find_outage_end(&self, member: usize, interval_ms: &Range<i64>) -> Option<i64> {
        let cut_ms = self
            .record
            .cut_ms
            .as_ref()
            .filter(|cut_ms| self.is_cut_off(member) && is_disturbed(interval_ms, cut_ms));
        self.find_fault_end(member, interval_ms)
            .max(cut_ms.map(|cut_ms| cut_ms.end))
    }

    /// Whether `node` was wiped before it had to replicate what it acknowledged at `time_ms`.
    pub(super) fn may_be_lost(&self, node: usize, time_ms: i64) -> bool {
        self.member_faults[node].iter().any(|fault| {
            fault.kind == FaultKind::Wipe
                && (fault.period_ms.start - REPLICATION_MS..fault.period_ms.end).contains(&time_ms)
        })
    }

    /// Returns when `observed` was first readable under P2: at the console, or on a node on the
    /// side of `sources` (in their site, if they share one).
    pub(super) fn find_readable_ms(&self, observed: &ObservedAlert, sources: &[usize]) -> i64 {
        let layout = &self.plan.layout;
        let sites = BTreeSet::from_iter(sources.iter().map(|&node| layout.get_site_index(node)));
        let cut_ms = self.record.cut_ms.as_ref();
        let is_across_cut = |alert: &NodeAlert| {
            cut_ms.is_some_and(|cut_ms| cut_ms.contains(&alert.received_ms))
                && sources
                    .iter()
                    .any(|&node| self.is_cut_off(node) != self.is_cut_off(alert.node))
        };
        self.iter_node_alerts(observed)
            .filter(|alert| sites.len() > 1 || sites.contains(&layout.get_site_index(alert.node)))
            .filter(|alert| !is_across_cut(alert))
            .map(|alert| alert.received_ms)
            .fold(observed.read_ms, i64::min)
    }

    fn iter_node_alerts(&self, observed: &ObservedAlert) -> impl Iterator<Item = &NodeAlert> {
        self.record
            .node_alerts
            .get(&observed.alert.id)
            .into_iter()
            .flatten()
    }

    fn is_cut_off(&self, member: usize) -> bool {
        self.plan
            .cut
            .as_ref()
            .is_some_and(|cut| cut.is_cut_off[member])
    }

    fn is_after_fault(&self, time_ms: i64) -> bool {
        let mut periods = self
            .record
            .faults
            .iter()
            .map(|fault| &fault.period_ms)
            .chain(&self.record.cut_ms);
        periods.any(|period_ms| (0..=AFTER_FAULT_MS).contains(&(time_ms - period_ms.start)))
    }
}

/// Detection latencies by class. docs/local-cluster.md defines the classes.
#[derive(Default)]
pub(super) struct LatencySamples {
    classes: BTreeMap<String, Vec<f64>>,
    /// From the heal to each alert that only the cut delayed, and whether its verdict was waiting.
    late_alerts: Vec<(i64, bool)>,
    /// The decider of each of those alerts, and when it was read.
    pub(super) late_deciders: Vec<(usize, i64)>,
    /// The completion time and the latency of each episode that must be timely.
    pub(super) detections: Vec<(i64, i64)>,
}

impl LatencySamples {
    /// Returns the alert's delay since the episode was complete and its participants were back. Episodes of
    /// the history and of the window boundary have no deadline, and give 0.
    pub(super) fn add_episode(
        &mut self,
        outages: &Outages,
        required: &RequiredEpisode<u32>,
        observed: &ObservedAlert,
    ) -> i64 {
        let layout = &outages.plan.layout;
        let completed_ms = required.completed_ms;
        if completed_ms < outages.plan.start_ms {
            return 0;
        }
        if (outages.plan.get_continuing_entities()).contains(&required.episode.entity) {
            self.add_sample("window_boundary", observed.read_ms - completed_ms);
            return 0;
        }
        // A fault that begins after the deadline does not excuse a slow alert.
        let end_ms = observed
            .read_ms
            .min(completed_ms + DETECTION_LIMIT_MS)
            .max(completed_ms);
        let sources = required
            .sources
            .iter()
            .map(|(&node, &first_ms)| (node as usize, first_ms..end_ms));
        let participants = sources
            .clone()
            .chain([(layout.get_console_index(), completed_ms..end_ms)]);
        let sites: BTreeSet<usize> = sources
            .clone()
            .map(|(node, _)| layout.get_site_index(node))
            .collect();
        let outage_ends = participants
            .clone()
            .filter_map(|(member, interval_ms)| outages.find_outage_end(member, &interval_ms));
        if outage_ends.count() == 0 {
            self.add_timely_episode(outages, required, &sites, observed);
            return observed.read_ms - completed_ms;
        }

        // The deadline for completeness runs from the return of the last participant.
        let outage_ends = participants.filter_map(|(member, interval_ms)| {
            outages.find_outage_end(member, &(interval_ms.start..observed.read_ms.max(end_ms)))
        });
        let recovered_ms = outage_ends.fold(completed_ms, i64::max);
        let delay_ms = observed.read_ms - recovered_ms;
        self.add_sample("recovered", delay_ms);
        let source_nodes = Vec::from_iter(sources.clone().map(|(node, _)| node));
        let readable_ms = outages.find_readable_ms(observed, &source_nodes);
        // Other scenarios do not record `node_alerts`.
        let has_node_alerts = outages.plan.options.scenario == Scenario::Promises;
        if has_node_alerts
            && sources
                .clone()
                .all(|(node, interval_ms)| outages.find_outage_end(node, &interval_ms).is_none())
        {
            self.add_sample("console_down_decision", readable_ms - completed_ms);
        }
        let Some(cut_ms) = outages
            .record
            .cut_ms
            .as_ref()
            .filter(|cut_ms| cut_ms.end == recovered_ms)
        else {
            return delay_ms;
        };
        if observed.read_ms >= cut_ms.end {
            // The console keeps the first verdict that it receives, which need not be the earliest.
            let was_waiting = observed.alert.detected_at.as_millisecond() < cut_ms.end
                || outages
                    .iter_node_alerts(observed)
                    .any(|alert| alert.received_ms < cut_ms.end);
            self.late_alerts
                .push((observed.read_ms - cut_ms.end, was_waiting));
            let decider = layout.find_member(&observed.alert.detected_by);
            (self.late_deciders).extend(decider.map(|decider| (decider, observed.read_ms)));
        }
        let is_only_cut_off = |(node, interval_ms)| {
            outages.is_cut_off(node) && outages.find_fault_end(node, &interval_ms).is_none()
        };
        if has_node_alerts && sites.len() == 1 && sources.clone().all(is_only_cut_off) {
            self.add_sample("cut_off_decision", readable_ms - completed_ms);
        }
        delay_ms
    }

    fn add_timely_episode(
        &mut self,
        outages: &Outages,
        required: &RequiredEpisode<u32>,
        sites: &BTreeSet<usize>,
        observed: &ObservedAlert,
    ) {
        let (plan, completed_ms) = (outages.plan, required.completed_ms);
        let latency_ms = observed.read_ms - completed_ms;
        let has_vessel = sites
            .iter()
            .any(|&site| plan.layout.sites[site].is_vessel());
        let class = match (required.episode.entity, sites.len(), has_vessel) {
            (..FIRST_SCANNER_ENTITY, _, _) => "background",
            (FIRST_SCANNER_ENTITY..FIRST_PLANTED_ENTITY, _, _) => "scanner",
            (_, 1, false) => "site",
            (_, _, false) => "shore",
            (_, 1, true) => "vessel",
            (_, _, true) => "satellite",
        };
        let detected_ms = observed.alert.detected_at.as_millisecond();
        let received_ms = observed.alert.received_at.as_millisecond();
        let path = if has_vessel { "at_sea" } else { "ashore" };
        for (stage, stage_ms) in [
            ("1_decided", detected_ms - completed_ms),
            ("2_stored", received_ms - detected_ms),
            ("3_read", observed.read_ms - received_ms),
        ] {
            self.add_sample(&format!("stage_{path}_{stage}"), stage_ms);
        }
        let suffix = if outages.is_after_fault(completed_ms) {
            "_after_fault"
        } else {
            ""
        };
        self.add_sample(&format!("{class}{suffix}"), latency_ms);
        self.add_sample(TIMELY_CLASS, latency_ms);
        self.detections.push((completed_ms, latency_ms));
        if outages.is_after_fault(completed_ms) {
            self.add_sample("all_after_fault", latency_ms);
        }
        if let Some(start_ms) = plan
            .get_scanner_start_ms()
            .filter(|_| required.episode.entity >= FIRST_PLANTED_ENTITY)
        {
            self.add_sample(
                if completed_ms < start_ms {
                    "planted_before_scanner"
                } else {
                    "planted_during_scanner"
                },
                latency_ms,
            );
        }
        if outages
            .record
            .cut_ms
            .as_ref()
            .is_some_and(|cut_ms| (0..AFTER_HEAL_MS).contains(&(completed_ms - cut_ms.end)))
        {
            self.add_sample("all_after_heal", latency_ms);
        }
    }

    /// An alert can precede the client's receipt of the acknowledgement; that counts as 0.
    fn add_sample(&mut self, class: &str, latency_ms: i64) {
        self.classes
            .entry(class.to_owned())
            .or_default()
            .push(latency_ms.max(0) as f64);
    }

    pub(super) fn summarize_heal(&self, plan: &Plan, record: &Record) -> Option<Heal> {
        let heal_ms = record.cut_ms.as_ref()?.end;
        let waiting_verdicts = self
            .late_alerts
            .iter()
            .filter(|&&(_, was_waiting)| was_waiting);
        Some(Heal {
            cut_off_node_count: plan
                .cut
                .as_ref()?
                .is_cut_off
                .iter()
                .filter(|&&is_cut_off| is_cut_off)
                .count(),
            late_alert_count: self.late_alerts.len(),
            membership_whole_ms: (record.membership_whole_ms.iter())
                .map(|(_, whole_ms)| whole_ms - heal_ms)
                .max(),
            last_waiting_verdict_ms: waiting_verdicts.map(|&(delay_ms, _)| delay_ms).max(),
            last_late_alert_ms: self.late_alerts.iter().map(|&(delay_ms, _)| delay_ms).max(),
        })
    }

    pub(super) fn into_distributions(self) -> BTreeMap<String, Distribution> {
        self.classes
            .into_iter()
            .map(|(class, samples)| (class, Distribution::new(samples)))
            .collect()
    }
}
