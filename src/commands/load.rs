//! `hmesh load`: the reference load on a running cluster, and the check of its records.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use hmesh_bench::load::{
    LoadOptions, Plan, Record, Workload, check_records, run_load, send_history_share,
};
use hmesh_cluster::{Cluster, get_unix_ms, write_rules};

/// The time to plan a load that has no agreed start time.
const START_DELAY_MS: i64 = 2_000;

/// The arguments of `hmesh load`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write the rules that a cluster must run for the load
    Rules {
        /// Created if it is missing
        output_directory: PathBuf,
        /// The load that the rules are for
        #[arg(long, value_enum, default_value_t)]
        workload: Workload,
    },
    /// Send this machine's share of the load and cause its faults. On one machine, check it too
    Run(Box<RunArguments>),
    /// Merge the records of all machines, and check every alert against the oracle
    Check {
        /// One record per machine
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        format: ReportFormat,
    },
}

#[derive(clap::Args)]
struct RunArguments {
    /// The directory of a running cluster
    #[arg(long)]
    dir: PathBuf,
    /// The start of the load in Unix seconds, the same on all machines [default: now]
    #[arg(long)]
    start_at: Option<u32>,
    /// Write this machine's record to this file
    #[arg(long)]
    record: Option<PathBuf>,
    #[command(flatten)]
    options: LoadOptions,
    #[command(flatten)]
    format: ReportFormat,
}

/// How a report is printed.
#[derive(clap::Args)]
pub struct ReportFormat {
    /// Print the report as JSON, and its text form to standard error
    #[arg(long)]
    json: bool,
}

impl ReportFormat {
    /// Checks `records`, prints the report, and fails if the check does.
    pub fn report_records(&self, records: Vec<Record>) -> anyhow::Result<()> {
        let report = check_records(records)?;
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
            eprintln!("{report}");
        } else {
            println!("{report}");
        }
        report.ensure_passed()
    }
}

impl Arguments {
    /// Runs the action.
    pub fn run(self) -> anyhow::Result<()> {
        match self.action {
            Action::Rules {
                output_directory,
                workload,
            } => write_rules(&output_directory, &workload.build_rule_sources()),
            Action::Run(arguments) => arguments.run(),
            Action::Check { records, format } => {
                let records = records.iter().map(|path| Record::read(path));
                format.report_records(records.collect::<anyhow::Result<_>>()?)
            }
        }
    }
}

impl RunArguments {
    fn run(mut self) -> anyhow::Result<()> {
        let cluster = Cluster::open(&self.dir)?;
        let is_whole = cluster.get_layout().machines.len() == 1;
        ensure!(
            is_whole || (self.start_at.is_some() && self.record.is_some()),
            "a cluster on several machines needs --start-at and --record"
        );
        if let Some(path) = &self.record {
            // An unwritable path must fail before the load, not after it.
            let opened = std::fs::File::options()
                .create(true)
                .append(true)
                .open(path);
            opened.with_context(|| format!("cannot write {}", path.display()))?;
        }
        self.options.discover_roles(&cluster)?;
        let start_ms = self
            .start_at
            .map_or(get_unix_ms() + START_DELAY_MS, |start_s| {
                i64::from(start_s) * 1_000
            });
        send_history_share(&cluster, &mut self.options, start_ms)?;
        let record = run_load(
            &cluster,
            Plan::new(self.options, cluster.get_layout().clone(), start_ms)?,
        )?;
        if let Some(path) = &self.record {
            record.write(path)?;
        }
        if is_whole {
            self.format.report_records(vec![record])?;
        } else {
            eprintln!(
                "Wrote the record. Keep the nodes running until `load run` has ended on every machine."
            );
        }
        Ok(())
    }
}
