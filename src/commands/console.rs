//! `hmesh console`: runs a console in the foreground.

use std::path::PathBuf;

use hmesh_console::run_console;

/// The arguments of `hmesh console`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration file
    #[arg(long, value_name = "FILE", default_value = "/etc/hmesh/console.toml")]
    config: PathBuf,
}

/// Runs until SIGTERM or SIGINT.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    hmesh_runtime::run_process(run_console(arguments.config))
}
