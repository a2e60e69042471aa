//! The sections of the configuration that a node and a console share.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The shortest bearer token that the configuration accepts.
const MIN_TOKEN_LENGTH: usize = 16;
/// With this, a link fits into a syslog message.
const MAX_URL_BYTES: usize = 200;

/// The `[http]` section of a node or a console.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct HttpConfig {
    /// The TCP address. An address other than loopback needs `tls`.
    pub listen: SocketAddr,
    /// The page's address for users, with which the links in messages start.
    pub public_url: Option<url::Url>,
    /// Permits `POST /v1/events` and `POST /v1/logs` only.
    pub ingest_token: Option<Token>,
    /// Permits reading alerts, scores, status and metrics.
    pub read_token: Option<Token>,
    /// Permits everything. Without it, one is generated in `admin.token` in the data directory.
    pub admin_token: Option<Token>,
    /// People with their own tokens. An incident's history names them.
    #[serde(rename = "user", skip_serializing_if = "Vec::is_empty")]
    pub users: Vec<UserConfig>,
    /// Lets a reverse proxy name the user, so that its single sign-on replaces tokens. Off by default because
    /// any client at its addresses can then be any user. Turn it on behind a proxy that authenticates every
    /// request and overwrites the header. See journal/design/audit-trail.md.
    pub proxy: Option<ProxyConfig>,
    /// Serves HTTPS.
    pub tls: Option<TlsConfig>,
}

impl Default for HttpConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7480).into(),
            public_url: None,
            ingest_token: None,
            read_token: None,
            admin_token: None,
            users: Vec::new(),
            proxy: None,
            tls: None,
        }
    }
}

impl HttpConfig {
    /// Returns `public_url`, or else the address of `listen`, with the host's name for a wildcard.
    pub fn get_page_url(&self) -> anyhow::Result<url::Url> {
        if let Some(url) = &self.public_url {
            anyhow::ensure!(
                ["http", "https"].contains(&url.scheme()) && url.as_str().len() <= MAX_URL_BYTES,
                "http.public_url must start with http:// or https://, and have at most {MAX_URL_BYTES} bytes"
            );
            return Ok(url.clone());
        }
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let (address, port) = (self.listen.ip(), self.listen.port());
        let mut url: url::Url =
            format!("{scheme}://{}/", SocketAddr::new(address, port)).parse()?;
        if address.is_unspecified() {
            // A host whose name no URL can have keeps the address.
            _ = url.set_host(rustix::system::uname().nodename().to_str().ok());
        }
        Ok(url)
    }

    /// Makes this section's relative paths start at the directory of `config_path`.
    pub fn resolve_paths(&mut self, config_path: &Path) {
        let paths = self.tls.iter_mut().flat_map(TlsConfig::get_paths_mut);
        resolve_paths(config_path, paths);
    }
}

/// The `[http.proxy]` section.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ProxyConfig {
    /// The proxy's IP addresses.
    pub addresses: Vec<std::net::IpAddr>,
    /// The header with the name of the authenticated user.
    pub user_header: String,
    /// The role of a user who has no `[[http.user]]`. Without it, such a user is refused.
    pub role: Option<UserRole>,
}

/// An `[[http.user]]` section.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct UserConfig {
    /// Unique among the users.
    pub name: String,
    /// Unique among all tokens. A user without one signs in through the proxy.
    pub token: Option<Token>,
    /// What the token permits.
    #[serde(default)]
    pub role: UserRole,
    /// Lets an analyst block and unblock at a console.
    #[serde(default)]
    pub may_block: bool,
}

/// What a token permits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum UserRole {
    /// Sending events.
    Ingest,
    /// Reading the blocks in force.
    Firewall,
    /// Reading.
    Read,
    /// Reading, and annotating incidents.
    #[default]
    Analyst,
    /// Everything.
    Admin,
}

/// A bearer token. Its `Debug` output hides the value.
#[derive(Clone, Deserialize, Serialize)]
#[serde(try_from = "String")]
pub struct Token(String);

impl Token {
    /// Returns the secret value.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Token {
    type Error = anyhow::Error;

    fn try_from(value: String) -> anyhow::Result<Self> {
        anyhow::ensure!(
            value.len() >= MIN_TOKEN_LENGTH && value.bytes().all(|byte| byte.is_ascii_graphic()),
            "a token needs at least {MIN_TOKEN_LENGTH} ASCII characters, without spaces"
        );
        Ok(Self(value))
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Token(..)")
    }
}

/// The PEM files of a TLS listener.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The server's certificate chain.
    pub certificate_file: PathBuf,
    /// The server's private key.
    pub key_file: PathBuf,
    /// If set, clients need a certificate that one of these authorities issued.
    pub client_ca_file: Option<PathBuf>,
}

impl TlsConfig {
    /// Fails if a listener could not use the files.
    pub fn check_files(&self) -> anyhow::Result<()> {
        crate::tls::ServerTls::load(self).map(drop)
    }

    /// Returns the paths that [`resolve_paths`] resolves.
    pub fn get_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.certificate_file, &mut self.key_file]
            .into_iter()
            .chain(&mut self.client_ca_file)
    }
}

/// Reads a TOML file. An error has the form `FILE:LINE: cause`, and never quotes the line, which
/// may hold a token.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|b| *b == b'\n').count();
        anyhow!("{}:{line_number}: {}", path.display(), error.message())
    })
}

/// Makes each relative path in `paths` start at the directory of `config_path`.
pub fn resolve_paths<'a>(config_path: &Path, paths: impl IntoIterator<Item = &'a mut PathBuf>) {
    let base_directory = config_path.parent().unwrap_or(Path::new(""));
    for path in paths {
        *path = base_directory.join(&*path);
    }
}
