//! Sends alerts as CEF in RFC 5424 messages.
//!
//! Syslog has no acknowledgement, and a write to a connection whose peer has died succeeds. So each
//! batch has its own connection, and counts as delivered only when the receiver acknowledges our close
//! and sends its own: a receiver that closes with unread data resets the connection instead.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::{OutboxEntry, StoredAlert, get_level_rank};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use url::{Host, Url};

use super::cef::format_cef;
use super::udp::send_datagrams;
use super::{CONNECT_TIMEOUT, DeliveryFailure, OutputConfig, Protocol, SEND_TIMEOUT};
use crate::tls::build_client_config;

/// "Security/authorization messages" in RFC 5424.
const FACILITY: u8 = 4;
/// From informational (6) to critical (2), indexed by level rank.
const SEVERITIES: [u8; 5] = [6, 5, 4, 3, 2];
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);

enum SyslogTransport {
    Udp,
    Tcp,
    Tls(TlsConnector, ServerName<'static>),
}

pub struct SyslogSender {
    transport: SyslogTransport,
    address: (String, u16),
    host_name: String,
    batch_limit: AtomicUsize,
}

impl SyslogSender {
    pub fn new(config: &OutputConfig, host_name: &str) -> anyhow::Result<Self> {
        anyhow::ensure!(config.headers.is_empty(), "headers apply to webhooks only");
        let url = &config.url.url;
        let host = decode_host(url)?;
        let (transport, default_port) = match config.url.protocol {
            Protocol::SyslogTls => {
                let tls_config = Arc::new(build_tls_config(config)?);
                (
                    SyslogTransport::Tls(tls_config.into(), host.clone().try_into()?),
                    6514,
                )
            }
            Protocol::SyslogUdp => (SyslogTransport::Udp, 514),
            _ => (SyslogTransport::Tcp, 514),
        };
        Ok(Self {
            transport,
            address: (host, url.port().unwrap_or(default_port)),
            host_name: host_name.to_owned(),
            batch_limit: usize::MAX.into(),
        })
    }

    /// Returns the most entries for the next batch: 1 after a failure on an open connection, and
    /// otherwise as many as the receiver confirms well within [`SEND_TIMEOUT`].
    pub fn get_batch_limit(&self) -> usize {
        self.batch_limit.load(Relaxed)
    }

    pub fn is_udp(&self) -> bool {
        matches!(self.transport, SyslogTransport::Udp)
    }

    pub async fn send_batch(&self, entries: &[OutboxEntry]) -> Result<(), DeliveryFailure> {
        let frames = Vec::from_iter(entries.iter().map(|entry| self.format_frame(&entry.stored)));
        let addresses = self.resolve_addresses().await?;
        if self.is_udp() {
            return send_datagrams(&addresses, &frames).await;
        }
        let mut stream =
            (connect_stream(&addresses).await).map_err(DeliveryFailure::from_connect_error)?;
        let started_at = Instant::now();
        let result = match &self.transport {
            SyslogTransport::Tls(connector, server_name) => {
                let handshake = connector.connect(server_name.clone(), &mut stream);
                let tls_stream =
                    run_with_timeout(CONNECT_TIMEOUT, "TLS handshake", handshake).await;
                let tls_stream = tls_stream.map_err(DeliveryFailure::from_connect_error)?;
                run_with_timeout(
                    SEND_TIMEOUT,
                    "confirmation",
                    write_and_close(tls_stream, frames),
                )
                .await
            }
            _ => {
                run_with_timeout(
                    SEND_TIMEOUT,
                    "confirmation",
                    write_and_close(&mut stream, frames),
                )
                .await
            }
        };
        let result = match result {
            Ok(()) => {
                run_with_timeout(SEND_TIMEOUT, "acknowledgement", wait_until_closed(&stream)).await
            }
            error => error,
        };
        let limit = match result {
            Err(_) => 1,
            Ok(()) if started_at.elapsed() > SEND_TIMEOUT / 4 => entries.len().div_ceil(2),
            Ok(()) => self.get_batch_limit().max(2 * entries.len()),
        };
        self.batch_limit.store(limit, Relaxed);
        Ok(result?)
    }

    async fn resolve_addresses(&self) -> Result<Vec<SocketAddr>, DeliveryFailure> {
        let lookup = tokio::net::lookup_host(&self.address);
        let addresses = run_with_timeout(SEND_TIMEOUT, "DNS answer", lookup).await;
        (addresses.map(Vec::from_iter)).map_err(DeliveryFailure::from_connect_error)
    }

    fn format_frame(&self, stored: &StoredAlert) -> String {
        let priority = FACILITY * 8 + SEVERITIES[get_level_rank(&stored.alert.level).unwrap_or(0)];
        let (time, host_name, cef) = (stored.received_at, &self.host_name, format_cef(stored));
        // RFC 5424 asks for a byte order mark, but receivers look for `CEF:` at the first byte.
        let message = format!("<{priority}>1 {time} {host_name} hmesh - - - {cef}");
        match self.transport {
            SyslogTransport::Udp => message,
            SyslogTransport::Tcp => message + "\n",
            // RFC 5425 requires octet counting.
            SyslogTransport::Tls(..) => format!("{} {message}", message.len()),
        }
    }
}

async fn run_with_timeout<T, E: Into<anyhow::Error>>(
    timeout: Duration,
    description: &str,
    future: impl Future<Output = Result<T, E>>,
) -> anyhow::Result<T> {
    let result = tokio::time::timeout(timeout, future).await;
    (result.with_context(|| format!("no {description} within {timeout:?}"))?).map_err(Into::into)
}

/// Tries each of `addresses` with its own timeout, so that a silent one hides no other.
async fn connect_stream(addresses: &[SocketAddr]) -> anyhow::Result<TcpStream> {
    let mut result = Err(anyhow::anyhow!("the host has no address"));
    for address in addresses {
        result = run_with_timeout(CONNECT_TIMEOUT, "connection", TcpStream::connect(address)).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

/// Returns the address or the ASCII (IDNA) name of the host. `Url` only percent-encodes the host of
/// a scheme that it does not know.
fn decode_host(url: &Url) -> anyhow::Result<String> {
    let text = url.host_str().unwrap_or_default();
    let host = Host::parse(text).with_context(|| format!("invalid host {text:?}"))?;
    Ok(match host {
        Host::Ipv6(address) => address.to_string(),
        host => host.to_string(),
    })
}

fn build_tls_config(config: &OutputConfig) -> anyhow::Result<rustls::ClientConfig> {
    let mut tls_config = build_client_config(config.ca_file.as_deref())?;
    let (certificate_file, key_file) = match (&config.certificate_file, &config.key_file) {
        (None, None) => return Ok(tls_config),
        (Some(certificate_file), Some(key_file)) => (certificate_file, key_file),
        _ => anyhow::bail!("certificate_file and key_file must be set together"),
    };
    let key_path = key_file.display();
    let key = PrivateKeyDer::from_pem_file(key_file)
        .with_context(|| format!("cannot read a private key from {key_path}"))?;
    let certificates = hmesh_node::read_certificates(certificate_file)?;
    let identity = CertifiedKey::from_der(certificates, key, tls_config.crypto_provider())
        .with_context(|| format!("cannot use {key_path} with {}", certificate_file.display()))?;
    tls_config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
    Ok(tls_config)
}

async fn write_and_close(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    frames: Vec<String>,
) -> anyhow::Result<()> {
    stream.write_all(frames.concat().as_bytes()).await?;
    stream.shutdown().await?;
    match tokio::io::copy(&mut stream, &mut tokio::io::sink()).await {
        // `UnexpectedEof` is an orderly TCP close without TLS's close_notify.
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error.into()),
        _ => Ok(()),
    }
}

/// Waits until the receiver has acknowledged or reset everything sent. Its FIN does not show that:
/// a receiver that closes right after accepting sends the FIN before the batch reaches it.
async fn wait_until_closed(stream: &TcpStream) -> anyhow::Result<()> {
    // No readiness event follows the end of the stream, but a closed socket has no peer address.
    while stream.peer_addr().is_ok() {
        tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
    }
    stream
        .take_error()?
        .map_or(Ok(()), |error| Err(error.into()))
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    #[tokio::test]
    async fn an_address_that_does_not_answer_hides_no_other() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = socket.listen(0).unwrap();
        let receiver = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&silent, &receiver].map(|listener| listener.local_addr().unwrap());
        // This fills the accept queue, after which Linux drops each SYN.
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let stream = super::connect_stream(&addresses).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }

    #[test]
    fn a_host_is_decoded_to_an_address_or_an_ascii_name() {
        for (host, expected) in [
            ("bücher.example", "xn--bcher-kva.example"),
            ("log_1.example", "log_1.example"),
            ("192.0.2.1", "192.0.2.1"),
            ("[2001:db8::1]", "2001:db8::1"),
        ] {
            let url = format!("syslog+tls://{host}:6514").parse().unwrap();
            assert_eq!(super::decode_host(&url).unwrap(), expected);
        }
    }
}
