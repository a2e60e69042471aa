//! Where the time of a load went: how the machines spent it, and when each finished each phase.

use std::collections::BTreeMap;
use std::fmt;

use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use super::record::{Counter, Record};
use super::report::Distribution;

/// The states of [`MachineSample::core_ms`]. `interrupt` is mostly the receipt of packets.
const CORE_STATES: [&str; 6] = ["user", "system", "interrupt", "disk wait", "stolen", "idle"];
const BUSY_STATE_COUNT: usize = 3;
const BUSIEST_MACHINE_COUNT: usize = 3;

/// The time of all cores of one machine in one sampling interval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct MachineSample {
    pub(super) machine: usize,
    pub(super) offset_s: u32,
    /// The time in each of [`CORE_STATES`].
    pub(super) core_ms: [u64; 6],
}

/// Returns the time that this machine's cores have spent in each of [`CORE_STATES`].
pub(super) fn read_core_times_ms() -> [u64; 6] {
    KernelStats::current().map_or([0; 6], |KernelStats { total, .. }| {
        [
            total.user_ms() + total.nice_ms(),
            total.system_ms(),
            total.irq_ms().unwrap_or(0) + total.softirq_ms().unwrap_or(0),
            total.iowait_ms().unwrap_or(0),
            total.steal_ms().unwrap_or(0),
            total.idle_ms(),
        ]
    })
}

/// A part of the load. All shares are percentages of the cores' time.
#[derive(Debug, Serialize)]
struct Period {
    name: &'static str,
    /// The share of each of [`CORE_STATES`], over all machines.
    state_percent: [f64; 6],
    /// The part of the busy share that the nodes and the console used.
    mesh_percent: f64,
    /// The time for which their threads were runnable without a core.
    run_queue_percent: f64,
    /// The busy share of each machine, highest first.
    machine_busy_percent: Vec<(usize, f64)>,
}

/// When the machines finished one phase.
#[derive(Debug, Serialize)]
struct Phase {
    name: &'static str,
    finish_ms: Distribution,
    last_machine: usize,
}

#[derive(Debug, Serialize)]
pub(super) struct Breakdown {
    periods: Vec<Period>,
    phases: Vec<Phase>,
}

fn summarize_period(
    name: &'static str,
    offsets_s: std::ops::Range<u32>,
    record: &Record,
) -> Option<Period> {
    let mut machines: BTreeMap<usize, [u64; 6]> = BTreeMap::new();
    for sample in
        (record.machine_samples.iter()).filter(|sample| offsets_s.contains(&sample.offset_s))
    {
        let sums = machines.entry(sample.machine).or_default();
        *sums = std::array::from_fn(|state| sums[state] + sample.core_ms[state]);
    }
    let total_ms = Some(machines.values().flatten().sum::<u64>()).filter(|&sum| sum > 0)?;
    let get_percent = |time_ms: u64| time_ms as f64 * 100.0 / total_ms as f64;
    let sum_counter = |counter: Counter| {
        let samples = (record.samples.iter()).filter(|sample| offsets_s.contains(&sample.offset_s));
        get_percent(
            samples
                .map(|sample| sample.increases[counter as usize])
                .sum(),
        )
    };
    let mut machine_busy_percent = Vec::from_iter(machines.iter().map(|(&machine, core_ms)| {
        let busy_ms: u64 = core_ms[..BUSY_STATE_COUNT].iter().sum();
        (
            machine,
            busy_ms as f64 * 100.0 / core_ms.iter().sum::<u64>() as f64,
        )
    }));
    machine_busy_percent.sort_by(|left, right| right.1.total_cmp(&left.1));
    Some(Period {
        name,
        state_percent: std::array::from_fn(|state| {
            get_percent(machines.values().map(|core_ms| core_ms[state]).sum())
        }),
        mesh_percent: sum_counter(Counter::CpuMs),
        run_queue_percent: sum_counter(Counter::RunQueueMs),
        machine_busy_percent,
    })
}

/// `events` are pairs of a machine and a time. A machine finishes with its last event, counted from `start_ms`.
fn summarize_phase(
    name: &'static str,
    start_ms: i64,
    events: impl Iterator<Item = (usize, i64)>,
) -> Option<Phase> {
    let mut finish_ms = BTreeMap::new();
    for (machine, time_ms) in events {
        let last_ms = finish_ms.entry(machine).or_insert(0);
        *last_ms = (time_ms - start_ms).max(*last_ms);
    }
    Some(Phase {
        name,
        last_machine: *finish_ms.iter().max_by_key(|(_, time_ms)| **time_ms)?.0,
        finish_ms: Distribution::new(finish_ms.values().map(|&time_ms| time_ms as f64).collect()),
    })
}

impl Breakdown {
    /// `late_alerts` has the decider of each alert that only the cut delayed, and when the alert was read.
    pub(super) fn new(
        plan: &Plan,
        record: &Record,
        late_alerts: impl Iterator<Item = (usize, i64)>,
    ) -> Self {
        let get_machine = |member: usize| plan.layout.members[member].machine;
        let get_offset_s = |time_ms: i64| ((time_ms - plan.start_ms) / 1_000).max(0) as u32;
        let periods = match plan.cut.as_ref().map(|cut| &cut.period_ms) {
            None => vec![("load", 0..u32::MAX)],
            Some(cut_ms) => {
                let [start_s, end_s] = [cut_ms.start, cut_ms.end].map(get_offset_s);
                vec![
                    ("before the cut", 0..start_s),
                    ("during the cut", start_s..end_s),
                    ("after the heal", end_s..u32::MAX),
                ]
            }
        };
        let acknowledgements = (record.senders.iter())
            .map(|sender| (get_machine(sender.node), sender.last_acknowledged_ms));
        let heal_ms = record.cut_ms.as_ref().map_or(0, |cut_ms| cut_ms.end);
        let phases = [
            summarize_phase(
                "acknowledged, after the load",
                plan.get_end_ms(),
                acknowledgements,
            ),
            summarize_phase(
                "membership whole, after the heal",
                heal_ms,
                record.membership_whole_ms.iter().copied(),
            ),
            summarize_phase(
                "late alerts decided, after the heal",
                heal_ms,
                late_alerts.map(|(decider, read_ms)| (get_machine(decider), read_ms)),
            ),
        ];
        Self {
            periods: (periods.into_iter())
                .filter_map(|(name, offsets_s)| summarize_period(name, offsets_s, record))
                .collect(),
            phases: phases.into_iter().flatten().collect(),
        }
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{:<16}", "% of core time")?;
        for name in CORE_STATES.iter().chain(&["mesh", "run queue"]) {
            write!(output, "{name:>10}")?;
        }
        writeln!(output, "  busiest machines")?;
        for period in &self.periods {
            write!(output, "{:<16}", period.name)?;
            for percent in (period.state_percent.iter())
                .chain([&period.mesh_percent, &period.run_queue_percent])
            {
                write!(output, "{percent:>10.1}")?;
            }
            for (machine, percent) in period
                .machine_busy_percent
                .iter()
                .take(BUSIEST_MACHINE_COUNT)
            {
                write!(output, "  {machine}: {percent:.0}")?;
            }
            writeln!(output)?;
        }
        for phase in &self.phases {
            let Distribution {
                count,
                p50,
                p90,
                max,
                ..
            } = phase.finish_ms;
            writeln!(
                output,
                "{}: half of {count} machines {p50} ms, 90% {p90} ms, the last (machine {}) {max} ms",
                phase.name, phase.last_machine
            )?;
        }
        Ok(())
    }
}
