//! One module per subcommand.

mod alerts;
mod bench;
mod bench_detection;
mod block;
mod ca;
mod cluster;
mod console;
mod control;
mod demo;
mod entity;
mod incident;
mod incident_archive;
mod join;
mod keygen;
mod load;
mod log_file;
mod node;
mod parse;
mod renew;
mod retained_commands;
mod rules;
mod send;
mod server;
mod source;
mod status;
mod verify;

/// The subcommands of `hmesh`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the fleet's certificate authority, and issue certificates
    #[command(subcommand)]
    Ca(ca::Command),
    /// Enrol this host with a join token, and write its configuration
    Join(join::Arguments),
    /// Create a private key on the host that will use it, and print its public key
    Keygen(keygen::Arguments),
    /// Renew the certificates that expire soon, and have each node and console install its own
    Renew(renew::Arguments),
    /// Stop counting a node as a member of its site, or a site as part of the fleet
    Retire(control::RetireArguments),
    /// Make the fleet refuse a key
    Revoke(control::RevokeArguments),
    /// Make the fleet's firewalls refuse an address, user or domain for some time
    Block(block::BlockArguments),
    /// End the blocks of an address, user or domain
    Unblock(block::ListArguments),
    /// Print the alerts of a node or console
    Alerts(alerts::Arguments),
    /// Print the events and scores of an address, user, host or domain, or check a list of them
    Entity(entity::Arguments),
    /// Export an incident
    #[command(subcommand)]
    Incident(incident::Command),
    /// Check an alert's exported proof or an incident's archive offline
    Verify(verify::Arguments),
    /// Run a console: the fleet's alert store, the analysts' page and the outputs
    Console(console::Arguments),
    /// Print the state of a node or console, and of the sites that it knows
    Status(status::Arguments),
    /// Start a small local fleet and show it detecting attacks
    Demo(demo::Arguments),
    /// Run a fleet of local processes with emulated links, and inject faults
    Cluster(cluster::Arguments),
    /// Send the reference load to a cluster, and check every alert
    Load(load::Arguments),
    /// Start a cluster, run a load scenario on it, and report latency and cost
    Bench(Box<bench::Arguments>),
    /// Run a node
    Node(node::Arguments),
    /// Replay log files to a node
    Send(send::Arguments),
    /// Print each event of a log file as one line of JSON with ECS fields
    Parse(parse::Arguments),
    /// Check, test, publish and export Sigma rules
    #[command(subcommand)]
    Rules(rules::Command),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Ca(command) => ca::run(command),
            Self::Join(arguments) => join::run(arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Renew(arguments) => renew::run(arguments),
            Self::Retire(arguments) => control::retire_node_or_site(arguments),
            Self::Revoke(arguments) => control::revoke_key(arguments),
            Self::Block(arguments) => block::block_values(arguments),
            Self::Unblock(arguments) => block::unblock_values(arguments),
            Self::Alerts(arguments) => alerts::run(arguments),
            Self::Entity(arguments) => entity::run(arguments),
            Self::Incident(command) => incident::run(command),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Console(arguments) => console::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Demo(arguments) => arguments.run(),
            Self::Cluster(arguments) => arguments.run(),
            Self::Load(arguments) => arguments.run(),
            Self::Bench(arguments) => arguments.run(),
            Self::Node(arguments) => node::run(arguments),
            Self::Send(arguments) => send::run(arguments),
            Self::Parse(arguments) => parse::run(arguments),
            Self::Rules(command) => command.run(),
        }
    }
}
