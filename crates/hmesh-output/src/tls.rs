//! TLS settings of outgoing connections.

use std::path::Path;

use rustls::{ClientConfig, RootCertStore};

/// Returns settings that trust the certificates in `ca_file`, or else the system's roots.
pub fn build_client_config(ca_file: Option<&Path>) -> anyhow::Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match ca_file {
        Some(path) => hmesh_runtime::read_certificates(path)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    #[expect(deprecated, reason = "ring is the workspace's only TLS provider")]
    let provider = rustls::crypto::ring::default_provider();
    Ok(ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

/// Returns an HTTP client that follows no redirect, which could turn a POST into a GET or pass a
/// secret header to another host.
pub fn build_http_client(
    url: &url::Url,
    ca_file: Option<&Path>,
) -> anyhow::Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder()
        .use_preconfigured_tls(build_client_config(ca_file)?)
        .connect_timeout(crate::CONNECT_TIMEOUT)
        // A request on an idle connection to a receiver that has vanished fails only at its timeout.
        .pool_idle_timeout(std::time::Duration::from_secs(1))
        .redirect(reqwest::redirect::Policy::none())
        .user_agent(concat!("hmesh/", env!("CARGO_PKG_VERSION")));
    // A proxy from the environment would read the tokens in a plaintext request.
    if url.scheme() == "http" {
        builder = builder.no_proxy();
    }
    Ok(builder.build()?)
}
