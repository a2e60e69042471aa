//! Measures the ingest path of a real node: CPU cost by input, latency, and overload.

mod builtin_pack;
mod latency;
mod node;
mod stages;
mod throughput;
mod usual_rate;
mod workload;

use std::path::PathBuf;

/// The settings of the ingest benchmark.
#[derive(clap::Args)]
pub struct IngestOptions {
    /// The parts to run
    #[arg(value_enum, default_values = ["stages", "throughput", "builtin-pack", "usual-rate", "latency", "overload"])]
    parts: Vec<Part>,
    /// An rsigma executable, to compare with `rsigma engine eval` on the same events
    #[arg(long)]
    rsigma: Option<PathBuf>,
    /// The hmesh executable to measure [default: this one]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// Another hmesh executable, to compare with in the builtin-pack part
    #[arg(long)]
    baseline: Option<PathBuf>,
    /// The numbers of rules for the throughput part, comma-separated
    #[arg(long, value_delimiter = ',', default_value = "20,2000", value_parser = clap::value_parser!(u16).range(1..))]
    rule_counts: Vec<u16>,
    /// The events in each run of the throughput and builtin-pack parts. They are held in memory, about 1 KB each
    #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u32).range(100_000..))]
    events: u32,
    /// The runs of each measurement in the throughput, builtin-pack and usual-rate parts
    #[arg(long, default_value = "3")]
    runs: std::num::NonZeroUsize,
    /// Restricts the throughput and builtin-pack parts to the inputs whose label contains this text
    #[arg(long, default_value = "")]
    input: String,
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
    Stages,
    Throughput,
    BuiltinPack,
    UsualRate,
    Latency,
    Overload,
}

/// Runs the benchmark and prints its results. Fails if any event is lost or matched wrongly.
pub fn run_ingest_benchmark(options: &IngestOptions) -> anyhow::Result<()> {
    options.parts.iter().try_for_each(|part| match part {
        Part::Throughput => options
            .rule_counts
            .iter()
            .try_for_each(|&count| throughput::measure_inputs(options, count.into())),
        Part::BuiltinPack => builtin_pack::measure_builtin_pack(options),
        Part::UsualRate => usual_rate::measure_usual_rate(options),
        Part::Stages => stages::measure_stages(options),
        Part::Latency => latency::measure_latency(options),
        Part::Overload => latency::measure_overload(options),
    })
}
