//! One module per subcommand.

mod parse;

/// The subcommands of `hmesh`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Print each event of a log file as one line of JSON with ECS fields
    Parse(parse::Arguments),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Parse(arguments) => parse::run(arguments),
        }
    }
}
