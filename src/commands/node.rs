//! `hmesh node`: runs a collector's node.

use std::path::PathBuf;

/// The arguments of `hmesh node`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/hmesh/node.toml")]
    config: PathBuf,
}

/// Runs the node until SIGTERM or SIGINT.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    hmesh_runtime::run_process(hmesh_node::run_node(arguments.config))
}
