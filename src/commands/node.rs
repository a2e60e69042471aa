//! `hmesh node`: runs a collector's node.

use std::path::PathBuf;

/// The arguments of `hmesh node`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/hmesh/node.toml")]
    config: PathBuf,
    /// Check the configuration, the credentials and the rules, and start nothing
    #[arg(long)]
    check: bool,
}

/// Runs the node until SIGTERM or SIGINT.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.check {
        let identity = hmesh_node::check_node(&arguments.config)?;
        let path = arguments.config.display();
        println!(
            "{path} is valid, for {} of site {}.",
            identity.name, identity.site_name
        );
        return Ok(());
    }
    hmesh_runtime::run_process(hmesh_node::run_node(arguments.config))
}
