//! Measures the ingest path of a real node: CPU cost by input, latency, and overload.

mod alert_lines;
mod clients;
mod comparison;
mod latency;
mod lines;
mod node;
mod peers;
mod read_delay;
mod sigmahq;
mod stages;
mod workload;

use std::path::PathBuf;

use clap::builder::PossibleValuesParser;

/// The settings of the ingest benchmark.
#[derive(clap::Args)]
pub struct IngestOptions {
    /// The parts to run
    #[arg(value_enum, default_value = "cost")]
    parts: Vec<Part>,
    /// The cases of the part `cost`, comma-separated [default: all]
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(comparison::list_case_names()))]
    cases: Vec<String>,
    /// The hmesh executable to measure [default: this one]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// Another hmesh executable to compare with, such as an earlier release
    #[arg(long)]
    baseline: Option<PathBuf>,
    /// Compare with the syslog-ng below this directory: `/`, or where its package is unpacked
    #[arg(long)]
    syslog_ng: Option<PathBuf>,
    /// Compare with this rsyslogd, which needs the modules imrelp and mmnormalize
    #[arg(long)]
    rsyslog: Option<PathBuf>,
    /// Compare with this rsigma executable
    #[arg(long)]
    rsigma: Option<PathBuf>,
    /// A directory with real logs in `logs/*/*.log`, and SigmaHQ's rules in `sigma/sigmahq`
    #[arg(long)]
    corpus: Option<PathBuf>,
    /// The lines in each run of a bulk case. They are held in memory
    #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(1000..))]
    events: u32,
    /// The duration of each run with light traffic
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// The values of `ingest.max_read_delay_ms` for the part `read-delay`, comma-separated
    #[arg(long, value_delimiter = ',', default_value = "0,20,40,100,250")]
    read_delays_ms: Vec<u8>,
    /// The runs of each case
    #[arg(long, default_value = "3")]
    runs: std::num::NonZeroUsize,
    /// Selects the rules and events
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl IngestOptions {
    fn get_executable(&self) -> std::io::Result<PathBuf> {
        self.executable
            .clone()
            .map_or_else(std::env::current_exe, Ok)
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// CPU time for each line, by input
    Cost,
    /// CPU time and alert latency of light traffic, for each `ingest.max_read_delay_ms`
    ReadDelay,
    /// Fetching the original lines of a small and a large alert
    AlertLines,
    /// Parsing and matching without I/O
    Stages,
    /// The latency of acknowledgements
    Latency,
    /// Twice the node's capacity
    Overload,
}

/// Runs the benchmark and prints its results. Fails if any event is lost or matched wrongly.
pub fn run_ingest_benchmark(options: &IngestOptions) -> anyhow::Result<()> {
    options.parts.iter().try_for_each(|part| match part {
        Part::Cost => comparison::compare_costs(options),
        Part::ReadDelay => read_delay::measure_read_delays(options),
        Part::AlertLines => alert_lines::measure_alert_lines(options),
        Part::Stages => stages::measure_stages(options),
        Part::Latency => latency::measure_latency(options),
        Part::Overload => latency::measure_overload(options),
    })
}
