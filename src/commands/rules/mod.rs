//! `hmesh rules`: commands on a rule directory.

mod test;

use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};
use hmesh_correlate::RuleSet;
use hmesh_proto::ControlCommand;
use hmesh_rules::{RulePack, RuleSource, get_default_sources, read_rule_directory};

use super::control::OperatorArguments;

/// Stands for the built-in pack where a rule directory is expected.
const BUILTIN_NAME: &str = "builtin";

/// The subcommands of `hmesh rules`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Load the rules, and report those that are refused or can never match
    Check {
        /// The rule directory, or `builtin`
        directory: PathBuf,
        /// Fail on warnings too
        #[arg(long)]
        strict: bool,
    },
    /// Print the alerts that log files would raise, one JSON object a line
    Test(test::Arguments),
    /// Sign the rules, and replace those of the whole fleet with them
    Publish {
        /// The rule directory, or `builtin`
        directory: PathBuf,
        #[command(flatten)]
        operator: OperatorArguments,
    },
    /// Write the built-in rules to a directory, as a starting point for your own
    Export {
        /// Created if it is missing
        directory: PathBuf,
    },
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Check { directory, strict } => check_rules(&directory, strict),
            Self::Test(arguments) => test::run(arguments),
            Self::Publish {
                directory,
                operator,
            } => publish_rules(&directory, operator),
            Self::Export { directory } => export_rules(&directory),
        }
    }
}

fn read_sources(directory: &Path) -> anyhow::Result<Vec<RuleSource>> {
    if directory == Path::new(BUILTIN_NAME) && !directory.exists() {
        return Ok(get_default_sources());
    }
    Ok(read_rule_directory(directory)?)
}

/// Compiles `sources` as a node does. The error lists every refused rule.
fn compile_rules(sources: &[RuleSource]) -> anyhow::Result<RuleSet> {
    RuleSet::compile(sources).map_err(|first_error| {
        let errors = RulePack::compile_with_all_errors(sources)
            .err()
            .unwrap_or_else(|| vec![first_error]);
        anyhow!(Vec::from_iter(errors.iter().map(ToString::to_string)).join("\nerror: "))
    })
}

fn check_rules(directory: &Path, is_strict: bool) -> anyhow::Result<()> {
    let rules = compile_rules(&read_sources(directory)?)?;
    let pack = rules.pack();
    for warning in pack.warnings() {
        println!("warning: {warning}");
    }
    println!(
        "detection rules: {}, filters: {}, correlations: {} ({} alerting), warnings: {}",
        pack.detection_names().len(),
        pack.filter_count(),
        pack.correlations().len(),
        rules.rules().len(),
        pack.warnings().len(),
    );
    ensure!(
        !is_strict || pack.warnings().is_empty(),
        "--strict allows no warnings"
    );
    Ok(())
}

fn publish_rules(directory: &Path, operator: OperatorArguments) -> anyhow::Result<()> {
    let sources = read_sources(directory)?;
    let rules = compile_rules(&sources)?;
    ensure!(
        !rules.rules().is_empty(),
        "{} has no correlation rule, so the fleet would raise no alerts",
        directory.display()
    );
    let summary = format!("Published rule version {:016x}", rules.version());
    operator.submit_command(async |_, _| Ok((ControlCommand::PublishRules(sources), summary)))
}

fn export_rules(directory: &Path) -> anyhow::Result<()> {
    let sources = get_default_sources();
    for path in sources.iter().map(|source| directory.join(&source.path)) {
        ensure!(!path.exists(), "{} already exists", path.display());
    }
    hmesh_cluster::write_rules(directory, &sources)?;
    println!(
        "wrote {} rule files to {}",
        sources.len(),
        directory.display()
    );
    Ok(())
}
