//! One module per subcommand.

mod alerts;
mod parse;
mod server;
mod status;

/// The subcommands of `hmesh`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the alerts of a node or console
    Alerts(alerts::Arguments),
    /// Print the state of a node or console, and of the sites that it knows
    Status(status::Arguments),
    /// Print each event of a log file as one line of JSON with ECS fields
    Parse(parse::Arguments),
}

impl Command {
    /// Runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Alerts(arguments) => alerts::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Parse(arguments) => parse::run(arguments),
        }
    }
}
