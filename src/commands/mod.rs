//! One module per subcommand.

/// The subcommands of `hmesh`.
#[derive(clap::Subcommand)]
pub enum Command {}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {}
    }
}
