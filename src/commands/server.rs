//! The options of the commands that call the HTTP API of a node or console.

use std::path::PathBuf;

use anyhow::{Context, bail};
use hmesh_console::ApiClient;

/// Which server to call, and with which token.
#[derive(clap::Args)]
pub struct ServerArguments {
    /// The base URL of a node or console
    #[arg(long, env = "HMESH_URL", default_value = "http://127.0.0.1:7480")]
    url: String,
    /// The bearer token. Other users can read a command line, so prefer the variable or a file
    #[arg(long, env = "HMESH_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file that holds the bearer token; overrides --token
    #[arg(long)]
    token_file: Option<PathBuf>,
    /// PEM certificates to trust for HTTPS instead of the system's roots
    #[arg(long)]
    ca_file: Option<PathBuf>,
}

impl ServerArguments {
    /// Runs `command` with a client of the server. A closed standard output is not an error.
    pub fn run_with_client(
        self,
        command: impl AsyncFnOnce(&ApiClient) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let token = match (self.token_file, self.token) {
            (Some(path), _) => std::fs::read_to_string(&path)
                .with_context(|| format!("cannot read {}", path.display()))?,
            (None, Some(token)) => token,
            (None, None) => bail!("no token: set HMESH_TOKEN or pass --token-file"),
        };
        let client = ApiClient::new(&self.url, &token, self.ca_file.as_deref())?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(command(&client)).or_else(|error| {
            match error.downcast_ref().map(std::io::Error::kind) {
                Some(std::io::ErrorKind::BrokenPipe) => Ok(()),
                _ => Err(error),
            }
        })
    }
}
