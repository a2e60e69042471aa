//! SIGHUP. It reloads the tokens and the certificates here, and the inputs and outputs through their watchers.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::bail;
use serde::Deserialize;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::certificate_file::reload_certificate;
use crate::config::{HttpConfig, read_toml};
use crate::driver::MeshHandle;
use crate::http::Tokens;
use crate::tls::ServerTls;

/// The keys of a configuration file that SIGHUP applies, apart from `http.listen`.
const RELOADED_KEYS: [&str; 3] = ["http", "input", "output"];

#[derive(Default, Deserialize)]
#[serde(default)]
struct HttpSection {
    http: HttpConfig,
}

/// Logs that a setting keeps its previous value because of `error`.
pub fn log_reload_error(error: &anyhow::Error) {
    let error = format!("{error:#}");
    tracing::error!(error, "cannot reload; the previous setting stays in use");
}

/// Gives a task its part of the configuration after each SIGHUP.
pub struct ConfigWatcher<T> {
    pub(crate) config_path: PathBuf,
    pub(crate) load_config: fn(&Path) -> anyhow::Result<T>,
    pub(crate) reloads: watch::Receiver<()>,
    pub(crate) shutdown: CancellationToken,
}

impl<T> ConfigWatcher<T> {
    /// Returns `None` when the shutdown begins. Cancelling it loses no reload.
    pub async fn wait_for_reload(&mut self) -> Option<T> {
        loop {
            let reload = self.shutdown.run_until_cancelled(self.reloads.changed());
            reload.await?.ok()?;
            match (self.load_config)(&self.config_path) {
                Ok(config) => return Some(config),
                Err(error) => log_reload_error(&error),
            }
        }
    }
}

pub(crate) struct Reloader {
    pub config_path: PathBuf,
    pub check_config: fn(&Path) -> anyhow::Result<()>,
    /// The file at the start.
    pub initial_config: toml::Table,
    pub data_directory: PathBuf,
    pub credentials_directory: PathBuf,
    pub mesh: MeshHandle,
    pub tokens: Tokens,
    pub http_address: std::net::SocketAddr,
    pub http_tls: Option<ServerTls>,
    pub reloads: watch::Sender<()>,
}

impl Reloader {
    /// Reads the configuration file again. A setting that fails to load keeps its previous value.
    pub fn reload_settings(&self) {
        let section = (self.check_config)(&self.config_path)
            .and_then(|()| read_toml::<HttpSection>(&self.config_path));
        let mut http = match section {
            Ok(section) => section.http,
            Err(error) => return log_reload_error(&error),
        };
        http.resolve_paths(&self.config_path);
        let results = [
            self.reload_listener(&http),
            self.tokens.reload(&http, &self.data_directory),
            reload_certificate(&self.mesh, &self.credentials_directory),
        ];
        if results.iter().all(Result::is_ok) {
            tracing::info!("reloaded the tokens and the TLS certificates");
        }
        (results.into_iter().chain([self.check_fixed_settings()]))
            .filter_map(Result::err)
            .for_each(|error| log_reload_error(&error));
        self.reloads.send_replace(());
    }

    fn reload_listener(&self, http: &HttpConfig) -> anyhow::Result<()> {
        match (&self.http_tls, &http.tls) {
            _ if http.listen != self.http_address => {
                bail!("a change of http.listen needs a restart")
            }
            (Some(tls), Some(config)) => tls.reload(config),
            (None, None) => Ok(()),
            _ => bail!("adding or removing http.tls needs a restart"),
        }
    }

    fn check_fixed_settings(&self) -> anyhow::Result<()> {
        let (initial, config) = (
            &self.initial_config,
            read_toml::<toml::Table>(&self.config_path)?,
        );
        let keys = initial.keys().chain(config.keys()).map(String::as_str);
        let changed =
            BTreeSet::from_iter(keys.filter(|key| {
                !RELOADED_KEYS.contains(key) && initial.get(*key) != config.get(*key)
            }));
        if !changed.is_empty() {
            bail!(
                "a change of {} needs a restart",
                Vec::from_iter(changed).join(", ")
            );
        }
        Ok(())
    }
}
