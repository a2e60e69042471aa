//! Measures a holder's CPU time for an observation under the built-in pack, by the age of its index:
//! deriving facts, bounds, the disk index, its merges and commits, and the search for each witness.
//! Logs, signatures and the network are not included.
//!
//! `cargo run --release -p hmesh-store --example pack_benchmark -- --help`

mod check;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use check::Checker;
use clap::Parser;
use hmesh_correlate::*;
use hmesh_log::IndexName;
use hmesh_store::{DiskFileSystem, DiskIndex, FileSystem};
use rand::prelude::*;
use workload::{Line, LineKind, Workload};

/// 2027-01-08T00:00:00Z, a Friday. The 7-day windows end after 6, 13 and 20 days.
const START_MS: i64 = 1_799_366_400_000;
const HOUR_MS: i64 = 3_600_000;
/// A node commits once a minute, which is this many lines in a site of 250 nodes with 1% matching.
const LINES_PER_COMMIT: u64 = 50_000;

/// Inserts the unthinned log lines of Zipf(1) internet addresses, decides every episode, and checks a
/// sample of the addresses against the oracle.
#[derive(Parser)]
struct Arguments {
    /// Hours of event time.
    #[arg(long, default_value_t = 1.0)]
    hours: f64,
    /// The number of addresses.
    #[arg(long, default_value_t = 300_000)]
    entities: u32,
    /// Matching lines per second of event time.
    #[arg(long, default_value_t = 833.0)]
    rate: f64,
    /// The share of those lines that are logins, and again the share that are odd DNS queries.
    #[arg(long, default_value_t = 0.002)]
    rare_share: f64,
    /// The share of the failed logins that name one of 5,000 users instead of root.
    #[arg(long, default_value_t = 0.0)]
    named_share: f64,
    /// The share of all lines that are port touches of one more address, which logs in first.
    #[arg(long, default_value_t = 0.0)]
    scanner_share: f64,
    /// How far the first node's lines are behind.
    #[arg(long, default_value_t = 0)]
    lag_minutes: i64,
    /// The lines that are inserted before the candidates are evaluated.
    #[arg(long, default_value_t = 200)]
    batch_lines: u64,
    /// The number of origins.
    #[arg(long, default_value_t = 250)]
    nodes: u64,
    /// The seed of the lines.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// The CPU time of some calls.
#[derive(Clone, Copy, Default)]
struct CpuTime {
    total_ns: i64,
    longest_ns: i64,
}

/// Adds the CPU time of `operation` to `cpu_time`. Other processes do not count.
fn measure_cpu<T>(cpu_time: &mut CpuTime, operation: impl FnOnce() -> T) -> T {
    let read_ns = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    let start_ns = read_ns();
    let result = operation();
    let duration_ns = read_ns() - start_ns;
    cpu_time.total_ns += duration_ns;
    cpu_time.longest_ns = cpu_time.longest_ns.max(duration_ns);
    result
}

/// Totals since the start.
#[derive(Clone, Copy, Default)]
struct Totals {
    /// The CPU time of deriving, inserting, searching and background work.
    cpu_times: [CpuTime; 4],
    line_count: u64,
    read_count: u64,
    candidate_count: u64,
    episode_count: usize,
}

impl Totals {
    /// Prints the cost of the lines since `earlier`.
    fn print_row(&self, label: &str, earlier: &Self, statistics: &Statistics) {
        let line_count = (self.line_count - earlier.line_count) as f64;
        let [derive, insert, search, background] = [0, 1, 2, 3].map(|index| {
            (self.cpu_times[index].total_ns - earlier.cpu_times[index].total_ns) as f64
                / 1e3
                / line_count
        });
        println!(
            "{label:>9} {derive:7.2} {insert:7.2} {search:7.2} {background:10.2} {:7.2} {:7.2} {:10} {:8} {:9} {:7}",
            derive + insert + search + background,
            (self.read_count - earlier.read_count) as f64 / line_count,
            self.candidate_count - earlier.candidate_count,
            self.episode_count - earlier.episode_count,
            statistics.memory_bytes >> 20,
            statistics.disk_bytes >> 20,
        );
    }
}

#[derive(Default)]
struct Decider {
    /// Stands for a node's verdicts.
    decided: BTreeSet<Episode>,
    /// The number of searches and of the facts that they read, by rule and by whether they found a witness.
    searches: BTreeMap<(RuleId, bool), (u64, u64)>,
}

impl Decider {
    fn decide_candidates(&mut self, engine: &mut Engine) {
        while let Some(episode) = engine.poll_candidate() {
            if !self.decided.contains(&episode) {
                let first_read = engine.get_read_count();
                let is_found = engine.find_witness(&episode, &|_| true) != Finding::Absent;
                let counts = (self.searches.entry((episode.key.rule, is_found))).or_default();
                *counts = (
                    counts.0 + 1,
                    counts.1 + engine.get_read_count() - first_read,
                );
                if !is_found {
                    continue;
                }
            }
            engine.mark_decided(&episode);
            self.decided.insert(episode);
        }
    }

    fn print_searches(&self, rules: &RuleSet) {
        for ((id, is_found), (search_count, read_count)) in &self.searches {
            let name = rules.get_rule(*id).map_or("", |rule| rule.name());
            let result = if *is_found { "found" } else { "absent" };
            println!("{name:>30} {result:>6}: {search_count:8} searches, {read_count:10} reads");
        }
    }
}

/// Commits until a new index would open with all facts.
fn finish_commit(engine: &mut Engine, file_system: &dyn FileSystem) {
    // An earlier commit may be in progress, and each takes two syncs.
    for _ in 0..4 {
        engine.commit(Vec::new());
        let sync = file_system.start_sync(&[]);
        while sync.get_result().is_none() || engine.has_work() {
            engine.run_work();
        }
    }
}

/// Prints the cost of reading all facts of one rare address, and of one that has none.
fn print_point_reads(engine: &mut Engine, rules: &RuleSet, entity_count: u32) {
    const READ_COUNT: u32 = 10_000;
    let rule = rules.find_rule("ip_risk").expect("a built-in rule");
    for (label, first_rank) in [
        ("a rare", entity_count / 2),
        ("an absent", 2 * entity_count),
    ] {
        let (mut cpu_time, mut fact_count) = (CpuTime::default(), 0);
        let keys = Vec::from_iter((first_rank..first_rank + READ_COUNT).map(|rank| {
            let address = workload::get_address(rank).to_string();
            rule.build_key(&[&address]).expect("one group-by field")
        }));
        measure_cpu(&mut cpu_time, || {
            for key in &keys {
                fact_count += engine.load_facts(key, VALID_TIMES_MS, usize::MAX).len();
            }
        });
        println!(
            "reading {label} address: {:.1} µs for {:.1} facts",
            cpu_time.total_ns as f64 / 1e3 / f64::from(READ_COUNT),
            fact_count as f64 / f64::from(READ_COUNT),
        );
    }
}

fn generate_line(workload: &mut Workload, arguments: &Arguments, index: u64) -> Line {
    let time_ms = START_MS + (index as f64 * 1000.0 / arguments.rate) as i64;
    let line = workload.generate_line(arguments, time_ms);
    let kind = match index {
        0 if arguments.scanner_share > 0.0 => LineKind::Login,
        _ if workload.random.random_bool(arguments.scanner_share) => {
            LineKind::PortTouch(workload.random.random_range(1..1024))
        }
        _ => return line,
    };
    let rank = arguments.entities + 1;
    Line { kind, rank, ..line }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let rules = Arc::new(RuleSet::compile(&hmesh_rules::get_default_sources())?);
    let directory = tempfile::tempdir()?;
    let file_system = Arc::new(DiskFileSystem::open(directory.path())?);
    let open_engine = || {
        let index = DiskIndex::open(file_system.clone(), IndexName::Ring);
        let mut engine = Engine::new(rules.clone(), Box::new(index));
        engine.share_terms();
        engine
    };
    let mut engine = open_engine();
    let mut workload = Workload::new(rules.clone(), &arguments);
    let count_lines = |hours: f64| (hours * (HOUR_MS / 1000) as f64 * arguments.rate) as u64;
    let line_count = count_lines(arguments.hours);
    let mut checker = Checker::new(&rules, line_count as f64, arguments.entities);
    let (mut decider, mut entries, mut facts) = (Decider::default(), Vec::new(), Vec::new());
    let (mut totals, mut start_hours) = (Totals::default(), 0.0);
    println!("{:>9} {:-^42}", "", " µs of CPU for each line ");
    println!(
        "    hours  derive  insert  search background   total   reads candidates episodes memory_MB disk_MB"
    );
    let mut row_ends = ([1, 2, 4, 6, 8].into_iter()).chain((1..).map(|day| 24 * day));
    while totals.line_count < line_count {
        let end_hours = arguments.hours.min(row_ends.next().unwrap_or(0).into());
        let (earlier, end_count) = (totals, count_lines(end_hours));
        while totals.line_count < end_count {
            let indexes =
                totals.line_count..end_count.min(totals.line_count + arguments.batch_lines);
            let is_commit_due = indexes.end / LINES_PER_COMMIT > indexes.start / LINES_PER_COMMIT;
            totals.line_count = indexes.end;
            entries.clear();
            for index in indexes {
                let line = generate_line(&mut workload, &arguments, index);
                let entry = workload.build_observation(&line);
                checker.record_line(&line, &entry.0);
                entries.push(entry);
            }
            let [derive_time, insert_time, search_time, background_time] = &mut totals.cpu_times;
            measure_cpu(derive_time, || {
                facts.clear();
                for (observation, origin) in &entries {
                    rules.derive_facts(observation, origin, &mut facts)
                }
            });
            measure_cpu(insert_time, || engine.insert_facts(&facts));
            measure_cpu(search_time, || decider.decide_candidates(&mut engine));
            if is_commit_due {
                measure_cpu(background_time, || engine.commit(Vec::new()));
            }
            while engine.has_work() {
                measure_cpu(background_time, || engine.run_work());
                measure_cpu(search_time, || decider.decide_candidates(&mut engine));
            }
        }
        let statistics = engine.get_statistics();
        totals.read_count = statistics.read_facts;
        (totals.candidate_count, totals.episode_count) =
            (statistics.candidates, decider.decided.len());
        totals.print_row(&format!("{start_hours}-{end_hours}"), &earlier, &statistics);
        start_hours = end_hours;
    }
    totals.print_row("all", &Totals::default(), &engine.get_statistics());
    let [_, insert, search, background] = totals.cpu_times.map(|time| time.longest_ns as f64 / 1e6);
    println!(
        "longest call: {insert:.1} ms to insert a batch, {search:.1} ms for its searches, {background:.1} ms in the background"
    );
    decider.print_searches(&rules);
    finish_commit(&mut engine, &*file_system);
    drop(engine);
    let mut open_time = CpuTime::default();
    let mut engine = measure_cpu(&mut open_time, open_engine);
    let disk_bytes = engine.get_disk_bytes() as f64;
    println!(
        "{:.1} bytes of index for each line, in {} files; opening it takes {} ms",
        disk_bytes / line_count as f64,
        file_system.list_files("index-")?.len(),
        open_time.total_ns / 1_000_000,
    );
    print_point_reads(&mut engine, &rules, arguments.entities);
    let [expected_count, missed_count, false_count] = checker.compare_episodes(&decider.decided);
    println!(
        "{line_count} lines; digest of all episodes {:016x}; the oracle's sample: {expected_count} episodes, {missed_count} missed, {false_count} false",
        BuildHasherDefault::<DefaultHasher>::new().hash_one(&decider.decided),
    );
    match missed_count + false_count {
        0 => Ok(()),
        _ => Err("the episodes differ from the oracle's".into()),
    }
}
