//! The seeded schedule of a network partition and of process faults, and its execution.

use std::ops::Range;

use hmesh_cluster::{Cluster, Layout, get_unix_ms, sleep_until};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::RECONNECT_MS;
use super::options::{LoadOptions, Scenario};
use super::roles::{Role, plan_role_faults};
use super::slowness::{delay_syncs, stop_repeatedly};

pub(super) const DOWNTIME_MS: Range<i64> = 3_000..30_000;
/// The time that a returned node gets to replicate its evidence before it can fail again.
const RECOVERY_MS: i64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum FaultKind {
    Kill,
    Pause,
    /// A kill, and a start with an empty disk.
    Wipe,
    /// A network partition between one process and all others.
    Isolate,
    /// Stops that are each too short to count as a failure.
    Stutter,
    SlowSync,
}

/// The outage of one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fault {
    pub(super) member: usize,
    pub(super) kind: FaultKind,
    /// The role that the fault is aimed at. In a record, only if the member held it then.
    pub(super) role: Option<Role>,
    pub(super) period_ms: Range<i64>,
}

/// A network partition with two sides.
#[derive(Clone, Debug)]
pub(super) struct Cut {
    /// For each member, whether it is on the side without the console.
    pub(super) is_cut_off: Vec<bool>,
    pub(super) period_ms: Range<i64>,
}

/// Whether `interval_ms` overlaps `outage_ms` or the reconnection after it.
pub(super) fn is_disturbed(interval_ms: &Range<i64>, outage_ms: &Range<i64>) -> bool {
    interval_ms.start < outage_ms.end + RECONNECT_MS && outage_ms.start <= interval_ms.end
}

pub(super) fn plan_cut(
    options: &LoadOptions,
    layout: &Layout,
    start_ms: i64,
    random: &mut impl Rng,
) -> Cut {
    let duration_ms = options.get_duration_ms();
    let cut_ms = options.cut_s.map_or(duration_ms / 2, |cut_s| cut_s * 1_000);
    let cut_start_ms = start_ms + (duration_ms - cut_ms) / 2;
    if options.history_millions.is_some() {
        return Cut {
            is_cut_off: super::aged::mark_absent_members(layout),
            period_ms: start_ms..cut_start_ms + cut_ms,
        };
    }
    let is_listed = |member: usize| {
        options
            .cut_machines
            .contains(&layout.members[member].machine)
    };
    let is_cut_off = if options.cut_machines.is_empty() {
        choose_third(layout, random)
    } else {
        let console = layout.get_console_index();
        (0..=console)
            .map(|member| is_listed(member) != is_listed(console))
            .collect()
    };
    Cut {
        is_cut_off,
        period_ms: cut_start_ms..cut_start_ms + cut_ms,
    }
}

/// Chooses a third of the nodes: mostly whole sites, then minorities of further sites.
fn choose_third(layout: &Layout, random: &mut impl Rng) -> Vec<bool> {
    let mut is_cut_off = vec![false; layout.members.len()];
    let mut remaining_count = layout.get_nodes().len() / 3;
    let minority_count = remaining_count.div_ceil(10);
    let mut sites: Vec<_> = (0..layout.sites.len())
        .map(|site| layout.get_site_nodes(site))
        .collect();
    sites.shuffle(random);
    sites.retain(|nodes| {
        let fits = nodes.len() + minority_count <= remaining_count;
        if fits {
            is_cut_off[nodes.clone()].fill(true);
            remaining_count -= nodes.len();
        }
        !fits
    });
    for nodes in sites {
        let count = remaining_count.min(nodes.len() * 2 / 5);
        // Of a firewalled site's open nodes, which are its first, the minority takes only the last.
        let site = layout.get_site(nodes.start);
        let start = (site.count_open_nodes().saturating_sub(1)).min(nodes.len() - count);
        is_cut_off[nodes][start..start + count].fill(true);
        remaining_count -= count;
    }
    is_cut_off
}

/// Whether `period_ms` is within the recovery time of `outage_ms`, before or after it.
fn is_near(period_ms: &Range<i64>, outage_ms: &Range<i64>) -> bool {
    is_disturbed(
        &(period_ms.start - RECOVERY_MS..period_ms.end + RECOVERY_MS),
        outage_ms,
    )
}

/// Whether `node` has none of `faults` near `period_ms`.
pub(super) fn is_free(faults: &[Fault], node: usize, period_ms: &Range<i64>) -> bool {
    !faults
        .iter()
        .any(|other| other.member == node && is_near(period_ms, &other.period_ms))
}

/// Evidence is only promised to survive the loss of a disk after contact with its site.
pub(super) fn may_lack_contact(
    layout: &Layout,
    cut: Option<&Cut>,
    node: usize,
    period_ms: &Range<i64>,
) -> bool {
    layout.get_site(node).node_count < 4
        || cut.is_some_and(|cut| cut.is_cut_off[node] && is_near(period_ms, &cut.period_ms))
}

pub(super) fn plan_faults(
    options: &LoadOptions,
    layout: &Layout,
    start_ms: i64,
    cut: Option<&Cut>,
    random: &mut impl Rng,
) -> Vec<Fault> {
    let duration_ms = options.get_duration_ms();
    let mut faults: Vec<Fault> = Vec::new();
    // Each with its start as a percentage of the duration, and its downtime.
    let console_faults: &[_] = match options.scenario {
        Scenario::All => &[(FaultKind::Kill, 50, DOWNTIME_MS.start)],
        Scenario::Promises => &[
            (FaultKind::Kill, 50, duration_ms / 20),
            (FaultKind::Wipe, 90, duration_ms / 100),
        ],
        _ => &[],
    };
    for &(kind, start_percent, downtime_ms) in console_faults {
        let crash_ms = start_ms + duration_ms * start_percent / 100;
        faults.push(Fault {
            member: layout.get_console_index(),
            kind,
            role: None,
            period_ms: crash_ms..crash_ms + downtime_ms,
        });
    }
    if matches!(options.scenario, Scenario::Slow | Scenario::Promises) {
        plan_role_faults(options, layout, start_ms, cut, &mut faults, random);
    }
    if !options.includes(Scenario::Churn) {
        return faults;
    }
    let mut nodes: Vec<usize> = layout.get_nodes().collect();
    let fault_count =
        nodes.len() as f64 * options.churn_percent / 100.0 * duration_ms as f64 / 60_000.0;
    for _ in 0..fault_count.ceil() as usize {
        let begin_ms = start_ms + random.random_range(0..duration_ms);
        let period_ms =
            begin_ms..(begin_ms + random.random_range(DOWNTIME_MS)).min(start_ms + duration_ms);
        nodes.shuffle(random);
        let Some(member) = nodes
            .iter()
            .copied()
            .find(|&node| is_free(&faults, node, &period_ms))
        else {
            continue;
        };
        let kind = match random.random_range(0..5) {
            0 => FaultKind::Pause,
            1 if !may_lack_contact(layout, cut, member, &period_ms) => FaultKind::Wipe,
            _ => FaultKind::Kill,
        };
        faults.push(Fault {
            member,
            kind,
            role: None,
            period_ms,
        });
    }
    faults
}

impl Fault {
    /// Causes and ends the fault on schedule, and returns it with its actual period.
    pub(super) fn execute(&self, cluster: &Cluster) -> anyhow::Result<Self> {
        let members = &[self.member];
        let begin = || {
            cluster.require_process(self.member)?;
            match self.kind {
                FaultKind::Kill => cluster.kill(members),
                FaultKind::Pause => cluster.pause(members),
                FaultKind::Wipe => cluster.kill(members).and_then(|()| cluster.wipe(members)),
                FaultKind::Isolate => {
                    let mut sides = vec![0; cluster.get_layout().members.len()];
                    sides[self.member] = 1;
                    cluster.set_partition(&sides)
                }
                FaultKind::Stutter => stop_repeatedly(cluster, self.member, self.period_ms.end),
                FaultKind::SlowSync => delay_syncs(cluster, self.member, self.period_ms.end),
            }
        };
        let end = || match self.kind {
            FaultKind::Pause => cluster.resume(members),
            FaultKind::Isolate => cluster.set_partition(&[]),
            FaultKind::Kill | FaultKind::Wipe => cluster.start(members),
            FaultKind::Stutter | FaultKind::SlowSync => Ok(()),
        };
        Ok(Self {
            period_ms: execute_outage(&self.period_ms, begin, end)?,
            ..*self
        })
    }
}

impl Cut {
    /// Cuts and heals on schedule, and returns the actual period.
    pub(super) fn execute(&self, cluster: &Cluster) -> anyhow::Result<Range<i64>> {
        let sides: Vec<u16> = self.is_cut_off.iter().copied().map(u16::from).collect();
        execute_outage(
            &self.period_ms,
            || cluster.set_partition(&sides),
            || cluster.set_partition(&[]),
        )
    }
}

/// Calls `begin` and `end` at the bounds of `period_ms`, and returns the actual period.
pub(super) fn execute_outage(
    period_ms: &Range<i64>,
    begin: impl Fn() -> anyhow::Result<()>,
    end: impl Fn() -> anyhow::Result<()>,
) -> anyhow::Result<Range<i64>> {
    sleep_until(period_ms.start);
    let start_ms = get_unix_ms();
    begin()?;
    sleep_until(period_ms.end);
    end()?;
    Ok(start_ms..get_unix_ms())
}
