//! The CPU time for each line of a node, of another release, and of other programs, in alternating runs.

use std::time::{Duration, Instant};

use anyhow::ensure;
use hmesh_rules::RuleSource;
use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::clients::Input;
use super::lines::{CorpusMessages, Lines, generate_line};
use super::node::Node;
use super::peers::SyslogDaemon;
use super::workload::{USUAL_BATCH_SIZE, USUAL_EVENTS_PER_S, Workload};
use super::{IngestOptions, sigmahq};
use crate::load::Distribution;

const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);
/// A process has finished its deferred work once it uses under a tenth of a core for this long.
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
pub(super) const BULK_HTTP: Input = Input::Http { batch_size: 1000 };

/// A process that lines are sent to.
pub(super) trait Receiver {
    fn get_pid(&self) -> anyhow::Result<i32>;

    /// Returns the number of lines that have matched since the start.
    fn count_matches(&self) -> anyhow::Result<usize>;

    /// Sends `lines` in bulk, or at `lines_per_s`.
    fn send_lines(
        &self,
        input: Input,
        lines: &[String],
        lines_per_s: Option<f64>,
    ) -> anyhow::Result<()>;
}

/// The lines of a case, and with them its rules.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// Generated syslog lines, of which this percentage matches the built-in pack.
    Generated(u8),
    /// The same at 1% and at [`USUAL_EVENTS_PER_S`].
    UsualRate,
    Corpus,
    SigmaHq,
    /// ECS documents for 2,000 generated rules.
    ManyRules,
}

const CASES: &[(&str, Input, Source)] = &[
    ("light-tcp", Input::Tcp, Source::UsualRate),
    ("light-udp", Input::Udp, Source::UsualRate),
    ("light-relp", Input::Relp, Source::UsualRate),
    (
        "light-http",
        Input::Http {
            batch_size: USUAL_BATCH_SIZE,
        },
        Source::UsualRate,
    ),
    ("tcp", Input::Tcp, Source::Generated(1)),
    ("http", BULK_HTTP, Source::Generated(1)),
    ("tcp-0", Input::Tcp, Source::Generated(0)),
    ("tcp-10", Input::Tcp, Source::Generated(10)),
    ("http-10", BULK_HTTP, Source::Generated(10)),
    ("corpus", Input::Tcp, Source::Corpus),
    ("relp", Input::Relp, Source::Generated(1)),
    ("file", Input::File, Source::Generated(1)),
    ("beats", Input::Beats, Source::Generated(1)),
    ("otlp", Input::Otlp, Source::Generated(1)),
    ("sigmahq", BULK_HTTP, Source::SigmaHq),
    ("many-rules", BULK_HTTP, Source::ManyRules),
];

pub(super) fn list_case_names() -> Vec<&'static str> {
    CASES.iter().map(|(name, ..)| *name).collect()
}

pub(super) fn compare_costs(options: &IngestOptions) -> anyhow::Result<()> {
    println!(
        "CPU microseconds for each line, or % of a core for light traffic: median (range) of {} alternating runs, and the ratio to the first",
        options.runs
    );
    for &(name, input, source) in CASES {
        if !options.cases.is_empty() && !options.cases.iter().any(|selected| selected == name) {
            continue;
        }
        if options.corpus.is_none() && matches!(source, Source::Corpus | Source::SigmaHq) {
            println!("{name:11} skipped: needs --corpus");
        } else {
            measure_case(options, name, input, source)?;
        }
    }
    Ok(())
}

/// A receiver, with its label and its input.
type Participant = (&'static str, Box<dyn Receiver>, Input);

/// Starts the nodes and the daemons that can take part in a case.
fn start_receivers(
    options: &IngestOptions,
    input: Input,
    source: Source,
    rules: &[RuleSource],
) -> anyhow::Result<Vec<Participant>> {
    let mut receivers: Vec<Participant> = Vec::new();
    let node = Node::start(&options.get_executable()?, rules, input, "")?;
    receivers.push(("hmesh", Box::new(node), input));
    if let Some(executable) = &options.baseline {
        receivers.push((
            "baseline",
            Box::new(Node::start(executable, rules, input, "")?),
            input,
        ));
    }
    let peer_input = match (input, source) {
        (_, Source::SigmaHq | Source::ManyRules) => return Ok(receivers),
        // Neither daemon has an HTTP input in Debian.
        (BULK_HTTP, _) => Input::Tcp,
        (Input::Tcp | Input::Udp | Input::Relp, _) => input,
        _ => return Ok(receivers),
    };
    if let Some(root) = options.syslog_ng.as_ref().filter(|_| input != Input::Relp) {
        receivers.push((
            "syslog-ng",
            Box::new(SyslogDaemon::start_syslog_ng(root)?),
            peer_input,
        ));
    }
    if let Some(executable) = &options.rsyslog {
        receivers.push((
            "rsyslog",
            Box::new(SyslogDaemon::start_rsyslog(executable)?),
            peer_input,
        ));
    }
    Ok(receivers)
}

fn measure_case(
    options: &IngestOptions,
    name: &str,
    input: Input,
    source: Source,
) -> anyhow::Result<()> {
    let corpus = options.corpus.clone().unwrap_or_default();
    let mut workload = Workload::new(options.seed, 2000);
    let rules = match source {
        Source::SigmaHq => sigmahq::read_rules(&corpus)?,
        Source::ManyRules => workload.build_rules().into(),
        _ => hmesh_rules::get_default_sources(),
    };
    let messages = match source {
        Source::Corpus => CorpusMessages::read(&corpus)?,
        _ => CorpusMessages::default(),
    };
    let lines_per_s = (source == Source::UsualRate).then_some(USUAL_EVENTS_PER_S);
    let count = lines_per_s.map_or(options.events as usize, |rate| {
        (rate * f64::from(options.seconds)) as usize
    });
    let receivers = start_receivers(options, input, source, &rules)?;
    let rsigma = options
        .rsigma
        .as_ref()
        .filter(|_| source == Source::SigmaHq);
    let labels = receivers
        .iter()
        .map(|(label, ..)| *label)
        .chain(rsigma.map(|_| "rsigma"));
    let mut rows = Vec::from_iter(labels.map(|label| (label, Vec::new())));
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(options.seed);
    for _ in 0..options.runs.get() {
        // Each run has new lines, because a node does less work for a repeat.
        let lines = match source {
            Source::Generated(percent) => {
                Lines::generate(count, f64::from(percent) / 100.0, random, generate_line)
            }
            Source::UsualRate => Lines::generate(count, 0.01, random, generate_line),
            Source::Corpus => {
                Lines::generate(count, 0.01, random, |time_ms, is_matching, random| {
                    messages.generate_line(time_ms, is_matching, random)
                })
            }
            Source::SigmaHq => Lines::generate(count, 0.01, random, sigmahq::generate_event),
            Source::ManyRules => {
                let events = workload.generate_events(count);
                Lines {
                    texts: events.json_lines,
                    match_count: events.matching_indexes.len(),
                }
            }
        };
        let mut cpu_times = Vec::new();
        for (label, receiver, input) in &receivers {
            let result = measure_receiver(&**receiver, *input, &lines, lines_per_s);
            cpu_times.push(result.map_err(|error| error.context(format!("{name}: {label}")))?);
        }
        if let Some(executable) = rsigma {
            cpu_times.push(sigmahq::measure_rsigma(
                executable,
                &rules[..rules.len() - 1],
                &lines,
            )?);
        }
        let factor = lines_per_s.map_or(1e6, |rate| rate * 100.0) / count as f64;
        for ((_, costs), cpu_time) in rows.iter_mut().zip(cpu_times) {
            costs.push(cpu_time.as_secs_f64() * factor);
        }
    }
    let own_cost = Distribution::new(rows[0].1.clone()).p50;
    for (label, costs) in rows {
        let min = costs.iter().copied().fold(f64::INFINITY, f64::min);
        let Distribution { p50, max, .. } = Distribution::new(costs);
        println!(
            "{name:11}{label:10}{p50:6.2} ({min:.2} to {max:.2}) {:5.1}x",
            p50 / own_cost
        );
    }
    Ok(())
}

/// Returns the user and system time of all threads of `pid`, including those that have exited.
pub(super) fn get_cpu_time(pid: i32) -> anyhow::Result<Duration> {
    let (mut clock, mut time) = (
        0,
        libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        },
    );
    // SAFETY: each call writes only to its last argument, which is a valid local.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    ensure!(is_read, "cannot read the CPU clock of process {pid}");
    Ok(Duration::new(
        time.tv_sec.try_into()?,
        time.tv_nsec.try_into()?,
    ))
}

/// Returns the CPU time of `pid` as soon as the process is idle.
fn wait_until_idle(pid: i32) -> anyhow::Result<Duration> {
    let (start, mut cpu_time) = (Instant::now(), get_cpu_time(pid)?);
    loop {
        std::thread::sleep(IDLE_INTERVAL);
        let previous = std::mem::replace(&mut cpu_time, get_cpu_time(pid)?);
        if cpu_time - previous < IDLE_INTERVAL / 10 {
            return Ok(cpu_time);
        }
        ensure!(
            start.elapsed() < COMPLETION_TIMEOUT,
            "the process stays busy"
        );
    }
}

/// Returns the CPU time that the whole process takes for `lines`. Fails unless its match count is exact.
pub(super) fn measure_receiver(
    receiver: &dyn Receiver,
    input: Input,
    lines: &Lines,
    lines_per_s: Option<f64>,
) -> anyhow::Result<Duration> {
    let (pid, initial_count) = (receiver.get_pid()?, receiver.count_matches()?);
    let start_cpu_time = wait_until_idle(pid)?;
    receiver.send_lines(input, &lines.texts, lines_per_s)?;
    let start = Instant::now();
    loop {
        // Serving metrics costs CPU too, so they are read last.
        let cpu_time = wait_until_idle(pid)? - start_cpu_time;
        let match_count = receiver.count_matches()? - initial_count;
        if match_count >= lines.match_count || start.elapsed() > COMPLETION_TIMEOUT / 4 {
            ensure!(
                match_count == lines.match_count,
                "{match_count} lines matched, expected {}",
                lines.match_count
            );
            return Ok(cpu_time);
        }
    }
}
