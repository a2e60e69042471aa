//! What SIGHUP reloads: the mesh certificate, the tokens, and the TLS files of the listeners.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Deserialize;

use crate::certificate_file::reload_certificate;
use crate::config::{HttpConfig, TlsConfig, read_toml, resolve_paths};
use crate::driver::MeshHandle;
use crate::http::Tokens;
use crate::tls::ServerTls;

/// The sections of a node's or console's configuration that have reloadable settings.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Sections {
    http: HttpConfig,
    input: Vec<InputListener>,
}

/// The part of an `[[input]]` section that is reloaded.
#[derive(Deserialize)]
struct InputListener {
    listen: Option<SocketAddr>,
    tls: Option<TlsConfig>,
}

impl Sections {
    fn find_tls(&self, address: SocketAddr) -> Option<&TlsConfig> {
        let inputs = self.input.iter().map(|input| (input.listen, &input.tls));
        inputs
            .chain([(Some(self.http.listen), &self.http.tls)])
            .find_map(|(listen, tls)| tls.as_ref().filter(|_| listen == Some(address)))
    }
}

pub struct Reloader {
    pub config_path: PathBuf,
    pub check_config: fn(&Path) -> anyhow::Result<()>,
    pub data_directory: PathBuf,
    pub credentials_directory: PathBuf,
    pub mesh: MeshHandle,
    pub tokens: Tokens,
    /// The TLS listeners, each with its `listen` setting.
    pub listeners: Vec<(SocketAddr, ServerTls)>,
}

impl Reloader {
    /// Reads the configuration file again. A setting that fails to load keeps its previous value.
    pub fn reload_settings(&self) {
        let sections = (self.check_config)(&self.config_path)
            .and_then(|()| read_toml::<Sections>(&self.config_path));
        let errors = match sections {
            Err(error) => vec![error],
            Ok(sections) => (self.listeners.iter())
                .map(|(address, tls)| self.reload_listener(&sections, *address, tls))
                .chain([self.tokens.reload(&sections.http, &self.data_directory)])
                .chain([reload_certificate(&self.mesh, &self.credentials_directory)])
                .filter_map(Result::err)
                .collect(),
        };
        if errors.is_empty() {
            tracing::info!("reloaded the tokens and the TLS certificates");
        }
        for error in errors {
            let error = format!("{error:#}");
            tracing::error!(error, "cannot reload; the previous setting stays in use");
        }
    }

    fn reload_listener(
        &self,
        sections: &Sections,
        address: SocketAddr,
        tls: &ServerTls,
    ) -> anyhow::Result<()> {
        let mut config = sections.find_tls(address).cloned().with_context(|| {
            format!("moving or removing the TLS listener on {address} needs a restart")
        })?;
        resolve_paths(&self.config_path, config.get_paths_mut());
        tls.reload(&config)
    }
}
