//! `hmesh rules backtest`: evaluates a pack in this process, on the observations that a fleet has recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use hmesh_alerts::FleetReport;
use hmesh_console::ApiClient;
use hmesh_correlate::{ObservationOrigin, Rule, RuleSet, Source};
use hmesh_proto::{ObservationPage, ObservationRun};
use hmesh_rules::continue_pack;
use indicatif::ProgressBar;

use super::fact_spool::FactSpool;
use super::replay::{Replay, print_objects};
use super::{compile_rules, fetch_fleet_sources, read_sources};
use crate::commands::server::ServerArguments;

const DAY_MS: i64 = 86_400_000;

/// The arguments of `hmesh rules backtest`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The rule directory, or `builtin`
    directory: PathBuf,
    /// Print the alerts of this many past days
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
    /// Evaluate only this correlation; may be repeated
    #[arg(long = "rule", value_name = "NAME")]
    rule_names: Vec<String>,
    /// Use only this site's evidence; may be repeated
    #[arg(long = "site", value_name = "NAME")]
    site_names: Vec<String>,
    /// Also print each entity that met a rule's condition, but only on one source
    #[arg(long)]
    watchlist: bool,
    /// Fail instead of writing more to the temporary directory
    #[arg(long, default_value_t = 8192)]
    max_disk_mib: u32,
    #[command(flatten)]
    server: ServerArguments,
}

/// Prints the alerts to standard output, and what limits the result and a summary to standard error.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let sources = read_sources(&arguments.directory)?;
    let rules = compile_rules(&sources)?;
    for name in &arguments.rule_names {
        ensure!(
            rules.find_rule(name).is_some(),
            "--rule: the pack has no alerting correlation `{name}`"
        );
    }
    arguments.server.run_with_client(async |client| {
        let fleet_sources = fetch_fleet_sources(client).await?;
        // With change time 0, no new rule's alert is retroactive.
        let continuation = continue_pack(&fleet_sources, &sources, 0)?;
        eprint!("{}", continuation.report);
        eprintln!("note: filters and lists apply to recorded events as they did when each was acknowledged");
        let rules = Arc::new(compile_rules(&continuation.sources)?);
        let start_ms = jiff::Timestamp::now().as_millisecond() - i64::from(arguments.days) * DAY_MS;
        let mut evidence = Evidence::new(&rules, &arguments.rule_names, start_ms, arguments.max_disk_mib)?;
        evidence.fetch_sites(client, &arguments.site_names).await?;
        evidence.print_counts(RuleSet::compile_published(&fleet_sources)?.pack_id());

        let mut replay = Replay::new(rules, arguments.watchlist);
        while let Some(facts) = evidence.spool.pop_partition()? {
            replay.evaluate_facts(facts);
        }
        replay.discard_before(start_ms);
        let get_names = |source: &Source| evidence.names_by_node[&source.node].clone();
        let mut objects = replay.build_alerts("rules backtest", &get_names)?;
        objects.extend(replay.watchlist.take().into_iter().flatten());
        print_objects(&objects)?;
        for rule in &evidence.rules {
            let (alert_count, entity_count) = replay.count_alerts(rule.id());
            eprintln!("{} ({}): alerts: {alert_count}, entities: {entity_count}", rule.name(), rule.level());
        }
        Ok(())
    })
}

/// The facts that the fleet's observations give to `rules`.
struct Evidence {
    rules: Vec<Arc<Rule>>,
    /// The earliest event time that an alert of the period can depend on.
    since_ms: i64,
    max_disk_mib: u32,
    spool: FactSpool,
    /// The name of each node, and of its site.
    names_by_node: BTreeMap<u64, (String, String)>,
    observation_counts_by_pack: BTreeMap<u32, u64>,
    other_entry_count: u64,
    flooded_nodes: BTreeSet<u64>,
}

impl Evidence {
    fn new(
        rules: &RuleSet,
        rule_names: &[String],
        start_ms: i64,
        max_disk_mib: u32,
    ) -> anyhow::Result<Self> {
        let mut rules = rules.rules().to_vec();
        rules.retain(|rule| {
            rule_names.is_empty() || rule_names.iter().any(|name| name == rule.name())
        });
        let horizon_ms = rules.iter().map(|rule| rule.horizon_ms()).max();
        Ok(Self {
            rules,
            since_ms: start_ms - horizon_ms.unwrap_or(0),
            max_disk_mib,
            spool: FactSpool::create().context("cannot create temporary files")?,
            names_by_node: BTreeMap::new(),
            observation_counts_by_pack: BTreeMap::new(),
            other_entry_count: 0,
            flooded_nodes: BTreeSet::new(),
        })
    }

    /// Reads the sites `site_names`, or all if it is empty, one page at a time.
    async fn fetch_sites(
        &mut self,
        client: &ApiClient,
        site_names: &[String],
    ) -> anyhow::Result<()> {
        let fleet: FleetReport = client.fetch_json("/v1/fleet").await?;
        let active_sites = (fleet.sites.into_iter())
            .map(|site| (site.site, !site.connected || site.backlog_entries > 0));
        let retired_sites = fleet.retired_sites.into_iter().map(|name| (name, false));
        let mut sites = BTreeMap::from_iter(active_sites.chain(retired_sites));
        for name in site_names {
            ensure!(
                sites.contains_key(name),
                "--site: the fleet has no site `{name}`"
            );
        }
        sites.retain(|name, _| site_names.is_empty() || site_names.contains(name));
        let progress = ProgressBar::new(sites.len() as u64);
        let mut answered_count = 0;
        for (name, is_behind) in progress.wrap_iter(sites.iter()) {
            let (mut cursor, mut is_partial) = (String::new(), *is_behind);
            loop {
                let path = format!(
                    "/v1/observations?site={name}&since_ms={}{cursor}",
                    self.since_ms
                );
                let page: ObservationPage = match client.fetch_bytes(&path).await {
                    Ok(bytes) => postcard::from_bytes(&bytes)
                        .with_context(|| format!("unexpected reply to GET {path}"))?,
                    Err(error) => {
                        progress.suspend(|| {
                            eprintln!("warning: evidence of site {name} is missing: {error:#}")
                        });
                        break;
                    }
                };
                is_partial |= page.is_partial;
                self.other_entry_count += page.other_entry_count;
                page.runs
                    .iter()
                    .try_for_each(|run| self.add_run(name, run))?;
                let Some(next) = page.next else {
                    answered_count += 1;
                    if is_partial {
                        progress.suspend(|| eprintln!("warning: site {name} is cut off, is catching up or has silent nodes, so some of its evidence may be missing"));
                    }
                    break;
                };
                cursor = format!("&cursor={}", hex::encode(postcard::to_stdvec(&next)?));
            }
        }
        progress.finish_and_clear();
        ensure!(answered_count > 0, "no site answered");
        eprintln!("sites: {answered_count} of {}", sites.len());
        Ok(())
    }

    fn add_run(&mut self, site_name: &str, run: &ObservationRun) -> anyhow::Result<()> {
        (self.names_by_node.entry(run.source.node))
            .or_insert_with(|| (run.node.clone(), site_name.to_owned()));
        self.flooded_nodes
            .extend(run.is_flooded.then_some(run.source.node));
        let mut facts = Vec::new();
        for (sequence, entry) in &run.entries {
            let Some(observation) = hmesh_log::decode_observation(entry) else {
                bail!(
                    "node {} has a malformed observation at sequence {sequence}",
                    run.node
                );
            };
            *self
                .observation_counts_by_pack
                .entry(observation.pack_id)
                .or_default() += 1;
            let origin = ObservationOrigin {
                source: Source {
                    sequence: *sequence,
                    ..run.source
                },
                site_name,
                is_satellite: run.is_satellite,
                is_flooded: run.is_flooded,
            };
            for rule in &self.rules {
                rule.derive_indexed_facts(&observation, &origin, &mut facts);
            }
        }
        for fact in &facts {
            self.spool
                .write_fact(fact)
                .context("cannot write to a temporary file")?;
        }
        ensure!(
            self.spool.byte_count <= u64::from(self.max_disk_mib) << 20,
            "the evidence exceeds --max-disk-mib {}; narrow it with --rule, --site or --days",
            self.max_disk_mib
        );
        Ok(())
    }

    fn print_counts(&self, fleet_pack_id: u32) {
        let counts = &self.observation_counts_by_pack;
        let observation_count: u64 = counts.values().sum();
        eprintln!(
            "observations: {observation_count}, contributions: {}",
            self.spool.fact_count
        );
        let earlier_count = observation_count - counts.get(&fleet_pack_id).unwrap_or(&0);
        if earlier_count > 0 {
            eprintln!(
                "warning: {earlier_count} observations have the detection rules and fields of earlier packs"
            );
        }
        if self.other_entry_count > 0 {
            eprintln!(
                "warning: {} entries of other releases were skipped",
                self.other_entry_count
            );
        }
        if !self.flooded_nodes.is_empty() {
            eprintln!(
                "warning: {} nodes were flooded and may have withheld events, so a raised threshold can seem unmet, and a copy can seem a second source",
                self.flooded_nodes.len()
            );
        }
    }
}
