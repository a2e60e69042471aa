//! Runs many seeds of a scenario in parallel. See `docs/simulator.md`.

use std::panic::catch_unwind;
use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use hmesh_sim::scenarios::{
    Feature, generate_churn, generate_copies, generate_extended, generate_fleet,
    generate_identities, generate_large, generate_loaded, generate_random, generate_vessel_outage,
};
use hmesh_sim::{Report, Scenario, TIMELY_MS, Violation, run_scenario, summarize_latencies};
use rayon::prelude::*;

const HOUR_MS: i64 = 3_600_000;

#[derive(Clone, Copy, ValueEnum)]
enum ScenarioName {
    /// A few minutes of random faults in a random fleet
    Random,
    /// The same for up to 21 minutes
    Extended,
    /// The same in sites of up to 90 nodes
    Large,
    /// The same under about 10,000 events
    Loaded,
    /// Witnesses by node and their copies, 100 a minute, under faults and overload
    Copies,
    /// The same with renamed hosts and repeat summaries, after up to 30 restarts of a node
    Identities,
    /// A vessel is cut off while all its nodes restart and a third lose their disks
    VesselOutage,
    /// 5% of the nodes stop each hour
    Churn,
    /// 6,000 nodes through a scanner, a network partition and churn
    Fleet,
}

/// Simulates hmesh fleets under faults and checks their promises
#[derive(Parser)]
struct Arguments {
    #[arg(value_enum, default_value_t = ScenarioName::Random)]
    scenario: ScenarioName,
    /// The optional parts of the first four scenarios, comma-separated
    #[arg(long, value_enum, num_args = 0.., value_delimiter = ',', default_values_t = Feature::list_all().to_vec())]
    features: Vec<Feature>,
    /// The features to omit, comma-separated
    #[arg(long, value_enum, value_delimiter = ',')]
    without: Vec<Feature>,
    /// Skips the seeds that do not use all of these features, comma-separated
    #[arg(long, value_enum, value_delimiter = ',')]
    with: Vec<Feature>,
    /// Adds the rules with `evidence-of` to every pack
    #[arg(long)]
    followers: bool,
    /// Gives some rules `respond`, and adds unblocks and shared annotations
    #[arg(long)]
    responses: bool,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    count: usize,
    /// The virtual duration [default: 336 for vessel-outage, 24 for churn]
    #[arg(long, value_parser = clap::value_parser!(i64).range(1..=336))]
    hours: Option<i64>,
    /// Logs actions and alerts (info), connections (debug) or messages (trace)
    #[arg(long, value_name = "LEVEL")]
    log: Option<tracing::Level>,
    /// First removes the events of all other entities
    #[arg(long)]
    entity: Option<u32>,
    /// First removes every action that the seed does not need in order to fail
    #[arg(long)]
    shrink: bool,
}

impl Arguments {
    fn generate_scenario(&self, seed: u64) -> Scenario {
        let scenario = match self.scenario {
            ScenarioName::Random => generate_random(seed, &self.features),
            ScenarioName::Extended => generate_extended(seed, &self.features),
            ScenarioName::Copies => generate_copies(seed),
            ScenarioName::Identities => generate_identities(seed),
            ScenarioName::Fleet => generate_fleet(seed),
            ScenarioName::Large => generate_large(seed, &self.features),
            ScenarioName::Loaded => generate_loaded(seed, &self.features),
            ScenarioName::VesselOutage => {
                generate_vessel_outage(seed, self.hours.unwrap_or(14 * 24) * HOUR_MS)
            }
            ScenarioName::Churn => generate_churn(seed, self.hours.unwrap_or(24) * HOUR_MS),
        };
        let scenario = Scenario {
            has_followers: self.followers,
            ..scenario
        };
        match self.responses {
            true => scenario.add_responses(),
            false => scenario,
        }
    }
}

fn run_catching_panics(scenario: &Scenario) -> Report {
    catch_unwind(|| run_scenario(scenario)).unwrap_or_else(|_| {
        let violation = Violation {
            promise: "no panic",
            message: "see stderr".into(),
        };
        Report {
            violations: vec![violation],
            ..Report::default()
        }
    })
}

/// Removes ever smaller blocks of actions while the same promise stays broken.
fn shrink_scenario(scenario: &mut Scenario) {
    let find_broken_promise = |scenario: &Scenario| {
        let report = run_catching_panics(scenario);
        let is_late = report
            .latencies
            .iter()
            .any(|sample| sample.latency_ms > TIMELY_MS);
        report
            .violations
            .first()
            .map(|violation| violation.promise)
            .or(is_late.then_some("P2"))
    };
    let Some(promise) = find_broken_promise(scenario) else {
        return;
    };
    // Any change alters the timing of a run, so a candidate that fails to reproduce is tried again
    // in the next pass.
    let mut former_count = usize::MAX;
    while scenario.actions.len() < former_count {
        former_count = scenario.actions.len();
        for block_length in [256, 64, 16, 4, 1] {
            if block_length * 100 < scenario.actions.len() {
                break;
            }
            let mut end = scenario.actions.len();
            while end > 0 {
                // Tries one block on each thread, from the last to the first.
                let ends = (1..=end)
                    .rev()
                    .step_by(block_length)
                    .take(rayon::current_num_threads());
                let blocks = Vec::from_iter(ends.map(|end| end.saturating_sub(block_length)..end));
                let smaller = blocks.par_iter().find_map_first(|block| {
                    let mut candidate = scenario.clone();
                    candidate.actions.drain(block.clone());
                    (find_broken_promise(&candidate) == Some(promise))
                        .then_some((block.start, candidate))
                });
                match smaller {
                    Some(smaller) => (end, *scenario) = smaller,
                    None => end = blocks[blocks.len() - 1].start,
                }
            }
        }
    }
}

fn run_seed(arguments: &Arguments, seed: u64) -> Report {
    let mut scenario = arguments.generate_scenario(seed);
    if let Some(entity) = arguments.entity {
        scenario.retain_events(|event| event.entity == entity);
    }
    if arguments.shrink {
        shrink_scenario(&mut scenario);
    }
    let _subscriber = arguments.log.map(|level| {
        let builder = tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false);
        tracing::subscriber::set_default(builder.finish())
    });
    tracing::info!("{:?}", scenario.topology);
    let report = run_catching_panics(&scenario);
    let slow_samples = (report.latencies.iter()).filter(|sample| sample.latency_ms > TIMELY_MS);
    if let Some(sample) = slow_samples.max_by_key(|sample| sample.latency_ms) {
        println!("seed {seed} has a slow alert: {sample:?}");
    }
    for violations in report
        .violations
        .chunk_by(|left, right| left.promise == right.promise)
    {
        let Violation { promise, message } = &violations[0];
        println!(
            "seed {seed} breaks {promise} ({} times): {message}",
            violations.len()
        );
    }
    if !report.violations.is_empty() {
        println!("seed {seed} has {:?}", scenario.features);
    }
    for sample in report.latencies.iter().filter(|sample| {
        report.violations.is_empty() && sample.latency_ms > sample.classes[0].get_limit_ms()
    }) {
        println!("seed {seed} has a late alert: {sample:?}");
    }
    report
}

fn main() -> ExitCode {
    let mut arguments = Arguments::parse();
    (arguments.features).retain(|feature| !arguments.without.contains(feature));
    let has_features =
        |seed: &u64| (arguments.with.iter()).all(|feature| feature.is_used_by(*seed));
    let seeds = (arguments.seed..)
        .filter(has_features)
        .take(arguments.count);
    let reports: Vec<Report> = seeds
        .par_bridge()
        .map(|seed| run_seed(&arguments, seed))
        .collect();
    let failed_count = reports
        .iter()
        .filter(|report| !report.violations.is_empty())
        .count();
    let episode_count: usize = reports.iter().map(|report| report.episode_count).sum();
    let hours =
        reports.iter().map(|report| report.duration_ms).sum::<i64>() as f64 / HOUR_MS as f64;
    println!(
        "{failed_count} of {} seeds failed; {episode_count} episodes in {hours:.1} virtual hours",
        reports.len()
    );
    let samples: Vec<_> = reports
        .into_iter()
        .flat_map(|report| report.latencies)
        .collect();
    let mut is_timely = true;
    for (class, (sample_count, [median_ms, p99_ms, max_ms])) in summarize_latencies(&samples) {
        println!(
            "{class:?}: {sample_count} samples, median {median_ms} ms, p99 {p99_ms} ms, maximum {max_ms} ms"
        );
        is_timely &= p99_ms <= class.get_limit_ms();
    }
    if !is_timely {
        println!("P2 is broken: a p99 exceeds its limit");
    }
    ExitCode::from(u8::from(failed_count > 0 || !is_timely))
}
