//! `hmesh bench`: a local cluster, a load and its check in one command.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use hmesh_bench::ingest::{IngestOptions, run_ingest_benchmark};
use hmesh_bench::load::{
    LoadOptions, OutageOptions, Plan, UplinkOptions, age_cluster, check_late_episodes, run_load,
    run_outage_benchmark, run_uplink_benchmark, send_history,
};
use hmesh_cluster::{ScopedCluster, Topology};

use super::load::ReportFormat;

/// The arguments of `hmesh bench`.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    special_scenario: Option<SpecialScenario>,
    /// A topology file, or a preset: 24, 100, 200, 1000 or 6000 nodes
    #[arg(long, default_value = "200")]
    topology: PathBuf,
    /// Keep the cluster's logs and data in this directory [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run the nodes and the console from this executable, such as an earlier release [default: this one]
    #[arg(long)]
    executable: Option<PathBuf>,
    #[command(flatten)]
    options: Option<LoadOptions>,
    #[command(flatten)]
    format: ReportFormat,
}

/// The scenarios that have options of their own.
#[derive(clap::Subcommand)]
enum SpecialScenario {
    /// Measure the CPU cost and latency of one node's inputs, against syslog-ng, rsyslog and rsigma
    Ingest(IngestOptions),
    /// Measure a rule pack's recall and false alerts on a generated, labelled week of logs
    Detection(super::bench_detection::Arguments),
    /// Measure the traffic and latency of one vessel's satellite link
    Uplink(UplinkOptions),
    /// Measure the late alerts of vessels that return from a long outage
    Outage(OutageOptions),
}

impl Arguments {
    /// Runs the scenario, and fails if its check does.
    pub fn run(self) -> anyhow::Result<()> {
        match self.special_scenario {
            Some(SpecialScenario::Ingest(options)) => return run_ingest_benchmark(&options),
            Some(SpecialScenario::Detection(arguments)) => return arguments.run(),
            Some(SpecialScenario::Uplink(options)) => return run_uplink_benchmark(&options),
            Some(SpecialScenario::Outage(options)) => return run_outage_benchmark(&options),
            None => {}
        }
        let mut options = self.options.context("name a scenario")?;
        options.validate()?;
        let mut topology = Topology::resolve(&self.topology)?;
        options.workload.add_firewalls(&mut topology);
        let start = Instant::now();
        let cluster = ScopedCluster::create(
            self.dir.as_deref(),
            &topology,
            &options.workload.build_rule_sources(),
            (self.executable).map_or_else(std::env::current_exe, std::path::absolute)?,
        )?;
        cluster.destroy_on_signal()?;
        if let Some(retention_days) = options.workload.get_retention_days() {
            for member in cluster.get_local_members() {
                cluster.set_mesh_setting(member, "retention_days", retention_days)?;
            }
        }
        cluster.start_all()?;
        eprintln!(
            "{} nodes were ready in {:.1?}; running the load",
            topology.count_nodes(),
            start.elapsed()
        );
        age_cluster(&cluster, &options)?;
        options.discover_roles(&cluster)?;
        let start_ms = send_history(&cluster, &mut options)?;
        let plan = Plan::new(options, cluster.get_layout().clone(), start_ms)?;
        let mut record = run_load(&cluster, plan)?;
        check_late_episodes(&cluster, &mut record)?;
        record.write(&cluster.get_directory().join("load.record"))?;
        drop(cluster);
        self.format.report_records(vec![record])
    }
}
