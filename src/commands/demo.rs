//! `hmesh demo`: a scripted attack on a small local fleet.

/// The arguments of `hmesh demo`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Exit at the end, with status 0 only if exactly the expected alerts arrived
    #[arg(long)]
    check: bool,
}

impl Arguments {
    /// Runs the demonstration.
    pub fn run(self) -> anyhow::Result<()> {
        hmesh_cluster::run_demo(self.check)
    }
}
