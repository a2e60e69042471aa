//! `hmesh rules`: commands on a rule directory.

mod backtest;
mod fact_spool;
mod node_log;
mod publish;
mod replay;
mod test;

use std::path::{Component, Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use hmesh_console::ApiClient;
use hmesh_correlate::RuleSet;
use hmesh_log::MAX_CONTROL_BYTES;
use hmesh_proto::ControlCommand;
use hmesh_rules::{
    RulePack, RuleSource, continue_pack, get_builtin_sources, read_rule_directory, stamp_sources,
};

use super::server::ServerArguments;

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
    /// Print the alerts that the rules would have raised on the evidence of a running fleet
    Backtest(backtest::Arguments),
    /// Sign the rules, and replace those of the whole fleet with them
    Publish(publish::Arguments),
    /// Write the built-in rules or the fleet's to a directory, each rule with its `hmesh-id`
    Export {
        /// Created if it is missing
        directory: PathBuf,
        /// `builtin`, `builtin-0.1` for the pack of release 0.1, `builtin-parsers`, or `fleet` for the one that the server uses
        #[arg(long, default_value = "builtin")]
        pack: String,
        #[command(flatten)]
        server: ServerArguments,
    },
}

impl Command {
    /// Runs the subcommand.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Check { directory, strict } => check_rules(&directory, strict),
            Self::Test(arguments) => test::run(arguments),
            Self::Backtest(arguments) => backtest::run(arguments),
            Self::Publish(arguments) => publish::run(arguments),
            Self::Export {
                directory,
                pack,
                server,
            } if pack == "fleet" => server.run_with_client(async |client| {
                export_rules(&directory, &fetch_fleet_sources(client).await?)
            }),
            Self::Export {
                directory, pack, ..
            } => {
                let sources = get_builtin_sources(&pack).with_context(|| {
                    format!("--pack must be `builtin`, `builtin-0.1`, `builtin-parsers` or `fleet`, not `{pack}`")
                })?;
                export_rules(&directory, &sources)
            }
        }
    }
}

/// The name of a compiled-in pack stands for that pack, unless such a directory exists.
pub(super) fn read_sources(directory: &Path) -> anyhow::Result<Vec<RuleSource>> {
    if let Some(sources) = directory.to_str().and_then(get_builtin_sources)
        && !directory.exists()
    {
        return Ok(sources);
    }
    Ok(read_rule_directory(directory)?)
}

/// Returns the files of the pack that the server uses.
async fn fetch_fleet_sources(client: &ApiClient) -> anyhow::Result<Vec<RuleSource>> {
    let sources = client.fetch_json("/v1/control/rules").await;
    sources.context("cannot get the rules in use")
}

/// Compiles `sources` as a node does. The error lists every refused rule.
pub(super) fn compile_rules(sources: &[RuleSource]) -> anyhow::Result<RuleSet> {
    RuleSet::compile(sources).map_err(|first_error| {
        let errors = RulePack::compile_with_all_errors(sources)
            .err()
            .unwrap_or_else(|| vec![first_error]);
        anyhow!(Vec::from_iter(errors.iter().map(ToString::to_string)).join("\nerror: "))
    })
}

/// Fails if the pack `sources`, which includes its generated file, does not fit a control record.
fn check_pack_size(sources: &[RuleSource]) -> anyhow::Result<()> {
    let largest = sources.iter().max_by_key(|source| source.text.len());
    let (path, byte_count) = largest.map_or(("", 0), |source| (&source.path, source.text.len()));
    (ControlCommand::PublishRules(sources.to_vec()).check_size()).with_context(|| {
        format!(
            "the pack is too large to publish; its largest file is {path}, with {byte_count} bytes"
        )
    })
}

fn check_rules(directory: &Path, is_strict: bool) -> anyhow::Result<()> {
    let sources = read_sources(directory)?;
    let rules = compile_rules(&sources)?;
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let published_sources = continue_pack(&[], &sources, now_ms)?.sources;
    check_pack_size(&published_sources)?;
    let pack = rules.pack();
    let mut warnings = pack.warnings().to_vec();
    for rule in rules.rules() {
        let reasons = [rule.explain_unthinnable(), rule.explain_costly_search()];
        warnings.extend(
            (reasons.into_iter().flatten())
                .map(|reason| pack.build_correlation_error(rule.name(), reason)),
        );
    }
    for warning in &warnings {
        println!("warning: {warning}");
    }
    println!(
        "detection rules: {}, filters: {}, correlations: {} ({} alerting), warnings: {}",
        pack.detection_names().len(),
        pack.filter_count(),
        pack.correlations().len(),
        rules.rules().len(),
        warnings.len(),
    );
    let byte_count: usize = (published_sources.iter())
        .map(|source| source.path.len() + source.text.len())
        .sum();
    println!(
        "size: {} of {} KiB",
        byte_count.div_ceil(1024),
        MAX_CONTROL_BYTES / 1024
    );
    if pack.parser_count() > 0 {
        println!("parsers: {}, whose samples pass", pack.parser_count());
    }
    if let Some(feature) = pack.find_recent_feature() {
        println!("needs release 0.3: {feature}");
    }
    ensure!(
        !is_strict || warnings.is_empty(),
        "--strict allows no warnings"
    );
    Ok(())
}

fn export_rules(directory: &Path, sources: &[RuleSource]) -> anyhow::Result<()> {
    let mut sources = stamp_sources(sources)?;
    for source in &mut sources {
        // A pack that was published from one file has that file's path, and a server may send any.
        let names = Path::new(&source.path).components();
        let names = names.filter(|name| matches!(name, Component::Normal(_)));
        source.path = PathBuf::from_iter(names).display().to_string();
        let path = directory.join(&source.path);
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
