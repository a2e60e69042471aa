//! `hmesh rules test`: runs log files through a node's extractor and engine, without a mesh.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use hmesh_cluster::Topology;
use hmesh_correlate::{Fact, Observation, RuleSet, Source};
use hmesh_event::{DeclaredHost, TimeZone};
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::node_log::NodeLog;
use super::replay::{Replay, print_objects};
use crate::commands::source::FormatArguments;

/// The arguments of `hmesh rules test`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The rule directory, or `builtin`
    directory: PathBuf,
    /// Log files. Each is the log of one node, and an alert needs evidence from two
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The IANA time zone of timestamps that state none
    #[arg(long, default_value = "UTC", value_parser = TimeZone::get)]
    time_zone: TimeZone,
    /// The machine that wrote the lines, or * if each line names it. Give it once, or once for each file
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<DeclaredHost>,
    #[command(flatten)]
    formats: FormatArguments,
    /// A topology file of `hmesh cluster`. Each log file's stem is then its node's name, which gives its site
    #[arg(long)]
    topology: Option<PathBuf>,
    /// Also print each entity that met a rule's condition, but only on one source
    #[arg(long)]
    watchlist: bool,
    /// Also print the findings: conditions that held without two sources, of the rules that give findings
    #[arg(long)]
    findings: bool,
}

/// Prints the alerts to standard output in event time order, and a summary to standard error.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let sources = super::read_sources(&arguments.directory)?;
    let rules = Arc::new(super::compile_rules(&sources)?);
    (arguments.formats).check_parser_names(&rules.pack().get_parsers())?;
    let topology = arguments
        .topology
        .as_deref()
        .map(Topology::resolve)
        .transpose()?;
    let logs = list_logs(&arguments, topology.as_ref())?;
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let (facts, observations) = read_logs(&logs, &rules, &arguments.time_zone, now_ms)?;

    let mut replay = Replay::new(rules, arguments.watchlist);
    if arguments.findings {
        replay.enable_findings();
    }
    let get_names = |source: &Source| {
        let log = &logs[source.node as usize];
        (log.node_name.clone(), log.origin.site_name.to_owned())
    };
    replay.evaluate_hops(facts, observations, &|source| {
        let log = &logs[source.node as usize];
        (&log.node_name, log.origin)
    });
    let mut objects = replay.build_alerts("rules test", &get_names)?;
    let findings = replay.build_findings("rules test", &get_names)?;
    let (alert_count, finding_count) = (objects.len(), findings.len());
    objects.extend(findings);
    objects.extend(replay.watchlist.into_iter().flatten());
    match print_objects(&objects) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        result => result?,
    }
    eprintln!("alerts: {alert_count}");
    if arguments.findings {
        eprintln!("findings: {finding_count}");
    } else if logs.len() == 1 && !arguments.watchlist {
        eprintln!(
            "note: one file is one node, and an alert needs evidence from two nodes; try --findings or --watchlist"
        );
    }
    Ok(())
}

fn list_logs<'a>(
    Arguments {
        files,
        hosts,
        formats,
        ..
    }: &'a Arguments,
    topology: Option<&'a Topology>,
) -> anyhow::Result<Vec<NodeLog<'a>>> {
    anyhow::ensure!(
        hosts.len() <= 1 || hosts.len() == files.len(),
        "--host is given {} times, expected once, or once for each of the {} files",
        hosts.len(),
        files.len()
    );
    let (mut seen_paths, mut nodes_by_name) = (BTreeSet::new(), BTreeMap::new());
    let mut logs = Vec::new();
    let distinct_files = files
        .iter()
        .enumerate()
        .filter(|(_, path)| seen_paths.insert(*path));
    for (index, (file_index, path)) in (0..).zip(distinct_files) {
        let mut log = NodeLog::new(path, index, topology)?;
        let host = hosts.get(file_index).or(hosts.first());
        log.settings = formats.build_settings(path, host.cloned());
        // Files with one stem, such as a log and its rotated predecessor, are one node's.
        log.origin.source.node = *nodes_by_name.entry(log.node_name.clone()).or_insert(index);
        logs.push(log);
    }
    Ok(logs)
}

/// Reads `logs` in parallel, and returns their facts, and the observations of followed rules.
fn read_logs(
    logs: &[NodeLog],
    rules: &Arc<RuleSet>,
    time_zone: &TimeZone,
    now_ms: i64,
) -> anyhow::Result<(Vec<Fact>, BTreeMap<Source, Observation>)> {
    let metadata = logs.iter().flat_map(|log| log.path.metadata());
    let progress = ProgressBar::new(metadata.map(|file| file.len()).sum());
    let results = logs.par_iter().map(|log| {
        log.read_facts(rules, time_zone, now_ms, &progress)
            .with_context(|| format!("cannot read {}", log.path.display()))
    });
    let results: anyhow::Result<Vec<_>> = results.collect();
    progress.finish_and_clear();
    let (facts, observations): (Vec<_>, Vec<_>) = results?.into_iter().unzip();
    Ok((
        facts.into_iter().flatten().collect(),
        observations.into_iter().flatten().collect(),
    ))
}
