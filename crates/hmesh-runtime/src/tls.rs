//! The TLS settings of a listener, from PEM files.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use tokio_rustls::TlsAcceptor;

use crate::config::TlsConfig;

/// A listener's TLS settings. Its clones share them, so that a reload reaches the listener.
#[derive(Clone)]
pub struct ServerTls(Arc<Mutex<TlsAcceptor>>);

impl ServerTls {
    pub(crate) fn load(config: &TlsConfig) -> anyhow::Result<Self> {
        Ok(Self(Arc::new(Mutex::new(build_acceptor(config)?))))
    }

    /// Applies `config` to later connections. An error leaves the previous settings in use.
    pub fn reload(&self, config: &TlsConfig) -> anyhow::Result<()> {
        *self.0.lock() = build_acceptor(config)?;
        Ok(())
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.0.lock().clone()
    }
}

fn build_acceptor(config: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    #[expect(
        deprecated,
        reason = "the mesh uses ring, and a second provider would add a C build"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = match &config.client_ca_file {
        None => WebPkiClientVerifier::no_client_auth(),
        Some(path) => {
            let mut roots = rustls::RootCertStore::empty();
            for certificate in read_certificates(path)? {
                roots
                    .add(certificate)
                    .with_context(|| path.display().to_string())?;
            }
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone()).build()?
        }
    };
    let key_path = config.key_file.display();
    let key = PrivateKeyDer::from_pem_file(&config.key_file)
        .with_context(|| format!("cannot read a private key from {key_path}"))?;
    let mut server_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_single_cert(read_certificates(&config.certificate_file)?, key)
        .with_context(|| {
            format!(
                "cannot use {key_path} with {}",
                config.certificate_file.display()
            )
        })?;
    // A syslog sender may close without reading (RFC 5425, 4.4). An unread ticket would make its
    // kernel reset the connection, and discard the messages that it has not sent yet.
    server_config.send_tls13_tickets = 0;
    // A resumed TLS 1.2 session would skip the check of a client certificate that has expired since.
    server_config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
    Ok(Arc::new(server_config).into())
}

/// Reads the PEM file at `path`, which must hold at least one certificate.
pub fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read {}", path.display()))?;
    anyhow::ensure!(
        !certificates.is_empty(),
        "{} holds no PEM certificate",
        path.display()
    );
    Ok(certificates)
}
