//! `hmesh bench detection`: runs `hmesh rules test` on generated, labelled logs, and scores it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use hmesh_bench::detection::{Detection, Report, generate_dataset};
use hmesh_rules::RuleSource;

/// The arguments of `hmesh bench detection`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The rule directory, or `builtin`
    #[arg(default_value = "builtin")]
    rules: PathBuf,
    /// Determines the logs
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The length of the generated period
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(1..=28))]
    days: u32,
    /// The pack's list that is replaced by the addresses of the fleet's own scanners
    #[arg(long, default_value = "own_scanners")]
    scanner_list: String,
    /// Keep the logs, labels and alerts in this new directory [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print the report as JSON, with each missed intruder
    #[arg(long)]
    json: bool,
}

impl Arguments {
    /// Prints recall by intruder class and false entities by cause.
    pub fn run(self) -> anyhow::Result<()> {
        ensure!(
            !self.rules.is_file(),
            "{} is not a rule directory",
            self.rules.display()
        );
        let mut sources = super::rules::read_sources(&self.rules)?;
        let temporary_directory = tempfile::tempdir()?;
        let directory = self
            .dir
            .unwrap_or_else(|| temporary_directory.path().join("logs"));
        fs::create_dir(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let mut dataset = generate_dataset(self.seed, self.days);
        let log_paths = dataset
            .write_files(&directory)
            .with_context(|| format!("cannot write to {}", directory.display()))?;

        let rule_directory = directory.join("rules");
        sources.push(RuleSource {
            path: format!("lists/{}.txt", self.scanner_list),
            text: dataset.format_scanner_list(),
        });
        hmesh_cluster::write_rules(&rule_directory, &sources)?;

        let output = Command::new(std::env::current_exe()?)
            .args(["rules", "test", "--findings", "--watchlist", "--topology"])
            .args([directory.join("topology.toml"), rule_directory])
            .args(log_paths)
            .output()?;
        ensure!(
            output.status.success(),
            "rules test failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        fs::write(directory.join("alerts.ndjson"), &output.stdout)?;
        let detections: Vec<Detection> = serde_json::Deserializer::from_slice(&output.stdout)
            .into_iter()
            .collect::<Result<_, _>>()?;
        let report = Report::new(&dataset, &detections);
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("{report}");
        }
        Ok(())
    }
}
