//! `hmesh cluster`: a fleet of real processes with emulated links.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use hmesh_cluster::{Bundle, Cluster, Placement, Topology};

/// The arguments of `hmesh cluster`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's directory: its keys, configuration, data and logs (required)
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Definition {
    /// A topology file, or a preset: 24, 100, 200, 1000 or 6000 nodes
    #[arg(long)]
    topology: PathBuf,
    /// A directory of Sigma rules [default: the built-in rules]
    #[arg(long)]
    rules: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Targets {
    /// Node names, site names or `console`
    #[arg(required = true, value_name = "TARGET")]
    targets: Vec<String>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a cluster in the background, wait until it is ready, and write DIR/cluster.json
    Up(Definition),
    /// Send SIGKILL
    Kill(Targets),
    /// Start again from whatever is in the data directory
    Start(Targets),
    /// Send SIGSTOP
    Pause(Targets),
    /// Send SIGCONT
    Resume(Targets),
    /// Empty the data directory of stopped processes
    Wipe(Targets),
    /// Drop mesh packets between sides. Replaces the last network partition
    Partition {
        /// Comma-separated targets. All others form one more side
        #[arg(required = true, value_name = "SIDE")]
        sides: Vec<String>,
    },
    /// End the network partition
    Heal,
    /// Print the state of every process
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop every process
    Down,
    /// Write the layout, keys and rules of a cluster on several machines to DIR, for `join`
    Init {
        #[command(flatten)]
        definition: Definition,
        #[command(flatten)]
        placement: Placement,
    },
    /// Start this machine's share of a cluster in DIR, and wait until it is ready
    Join {
        /// A copy of the directory that `init` wrote
        #[arg(long)]
        bundle: PathBuf,
        /// This machine's index in the list given to `init`, from 0
        #[arg(long)]
        machine: usize,
    },
}

impl Arguments {
    /// Runs the action.
    pub fn run(self) -> anyhow::Result<()> {
        let directory = &self.dir.context("--dir is required")?;
        match self.action {
            Action::Up(definition) => start_cluster(directory, &definition),
            Action::Kill(targets) => targets.apply_action(directory, Cluster::kill),
            Action::Start(targets) => targets.apply_action(directory, Cluster::start),
            Action::Pause(targets) => targets.apply_action(directory, Cluster::pause),
            Action::Resume(targets) => targets.apply_action(directory, Cluster::resume),
            Action::Wipe(targets) => targets.apply_action(directory, Cluster::wipe),
            Action::Partition { sides } => {
                let cluster = Cluster::open(directory)?;
                cluster.set_partition(&cluster.get_layout().resolve_sides(&sides)?)
            }
            Action::Heal => Cluster::open(directory)?.set_partition(&[]),
            Action::Status { json } => print_status(&Cluster::open(directory)?, json),
            Action::Down => Cluster::open(directory)?.shut_down(),
            Action::Init {
                definition,
                placement,
            } => {
                let rules = match &definition.rules {
                    Some(rules_directory) => hmesh_rules::read_rule_directory(rules_directory)?,
                    None => hmesh_rules::get_default_sources(),
                };
                Bundle::create(
                    directory,
                    &Topology::resolve(&definition.topology)?,
                    &rules,
                    placement,
                )
            }
            Action::Join { bundle, machine } => {
                Cluster::join(directory, &bundle, machine)?.start_all()
            }
        }
    }
}

impl Targets {
    fn apply_action(
        &self,
        directory: &Path,
        action: fn(&Cluster, &[usize]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let cluster = Cluster::open(directory)?;
        action(&cluster, &cluster.resolve_targets(&self.targets)?)
    }
}

fn start_cluster(directory: &Path, definition: &Definition) -> anyhow::Result<()> {
    let topology = Topology::resolve(&definition.topology)?;
    let cluster = Cluster::create(directory, &topology, definition.rules.as_deref())?;
    if let Err(error) = cluster.start_all() {
        cluster.shut_down()?;
        return Err(error);
    }
    println!(
        "{} nodes and the console are ready. URLs and token: {}",
        topology.count_nodes(),
        directory.join("cluster.json").display()
    );
    Ok(())
}

fn print_status(cluster: &Cluster, prints_json: bool) -> anyhow::Result<()> {
    let statuses = cluster.get_statuses(&cluster.get_local_members());
    let mut output = std::io::stdout().lock();
    if prints_json {
        let (nodes, console) = cluster.split_console(statuses);
        let document = serde_json::json!({"nodes": nodes, "console": console});
        return Ok(writeln!(output, "{document}")?);
    }
    for status in statuses {
        let state = match (status.running, status.paused, status.ready) {
            (false, _, _) => "stopped",
            (_, true, _) => "paused",
            (_, _, false) => "not ready",
            (_, _, true) => "ready",
        };
        let pid = status.pid.map_or(String::new(), |pid| format!("pid {pid}"));
        let role = match status.members_alive {
            Some(_) if status.leaf => "leaf",
            Some(_) if status.name != hmesh_cluster::CONSOLE_NAME => "holder",
            _ => "",
        };
        write!(
            output,
            "{:<20} {state:<10} {pid:<12} {role:<7}",
            status.name
        )?;
        if let Some((cpu_ms, heap_kib)) = status.cpu_ms.zip(status.heap_kib) {
            let (cpu_s, heap_mb) = (cpu_ms as f64 / 1e3, heap_kib as f64 * 1_024.0 / 1e6);
            write!(output, " CPU {cpu_s:.1} s, heap {heap_mb:.1} MB,")?;
        }
        writeln!(output, " disk {:.1} MB", status.disk_bytes as f64 / 1e6)?;
    }
    Ok(())
}
