//! Sends alerts as CEF in RFC 5424 messages, over RELP or plain syslog.
//!
//! Plain syslog has no acknowledgement, and a write to a connection whose peer has died succeeds. So each
//! batch has its own connection, and counts as sent only when the receiver acknowledges our close
//! and sends its own: a receiver that closes with unread data resets the connection instead.
//! A proxy without a backend reads the batch and closes too, but does not wait for our close. So the
//! connection first stays open for a *hold time*.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::get_level_rank;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, ServerName};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use url::{Host, Url};

use super::cef::format_cef;
use super::progress::ConnectionProgress;
use super::text::LinkedMessage;
use super::udp::send_datagrams;
use super::{
    CONNECT_TIMEOUT, DeliveryFailure, FailureKind, OutputConfig, Protocol, SEND_TIMEOUT, relp,
};
use crate::tls::build_client_config;

/// "Security/authorization messages" in RFC 5424.
const FACILITY: u8 = 4;
/// From informational (6) to critical (2), indexed by level rank.
const SEVERITIES: [u8; 5] = [6, 5, 4, 3, 2];
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Covers a proxy whose one attempt to connect is refused.
const SHORT_HOLD_TIME: Duration = Duration::from_millis(200);
/// Covers HAProxy's three retries, which are one second apart.
const LONG_HOLD_TIME: Duration = Duration::from_secs(4);
/// A close after this long may be a proxy's, after its retries.
const SLOW_CLOSE_TIME: Duration = Duration::from_secs(1);

enum SyslogTransport {
    Udp,
    Tcp,
    Tls(TlsConnector, ServerName<'static>),
}

pub struct SyslogSender {
    protocol: Protocol,
    transport: SyslogTransport,
    address: (String, u16),
    host_name: String,
    batch_limit: AtomicUsize,
    /// Whether the receiver has closed first after [`SHORT_HOLD_TIME`] since the last delivery.
    needs_long_hold: AtomicBool,
}

impl SyslogSender {
    pub fn new(config: &OutputConfig, host_name: &str) -> anyhow::Result<Self> {
        let url = &config.url.url;
        let host = decode_host(url)?;
        let protocol = config.url.protocol;
        let transport = match protocol {
            _ if protocol.is_syslog_tls() => {
                let tls_config = Arc::new(build_tls_config(config)?);
                SyslogTransport::Tls(tls_config.into(), host.clone().try_into()?)
            }
            Protocol::SyslogUdp => SyslogTransport::Udp,
            _ => SyslogTransport::Tcp,
        };
        let default_port = match protocol {
            Protocol::Relp | Protocol::RelpTls => 2514,
            Protocol::SyslogTls => 6514,
            _ => 514,
        };
        Ok(Self {
            protocol,
            transport,
            address: (host, url.port().unwrap_or(default_port)),
            host_name: host_name.to_owned(),
            batch_limit: usize::MAX.into(),
            needs_long_hold: false.into(),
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

    pub async fn send_batch(
        &self,
        entries: &[LinkedMessage<'_>],
        progress: &ConnectionProgress,
    ) -> Result<(), DeliveryFailure> {
        let frames = Vec::from_iter(entries.iter().map(|entry| self.format_frame(entry)));
        progress.start_connecting();
        let addresses = self.resolve_addresses().await?;
        if self.is_udp() {
            progress.finish_connecting();
            return send_datagrams(&addresses, &frames).await;
        }
        let send = |frames, hold_time| self.send_frames(&addresses, frames, hold_time, progress);
        let result = match self.protocol.is_relp() {
            true => send(frames, Duration::ZERO).await,
            false => deliver_frames(frames, &self.needs_long_hold, send).await,
        };
        if let Err(DeliveryFailure {
            kind: FailureKind::Unavailable(_),
            ..
        }) = result
        {
            return result.map(drop);
        }
        let limit = match result {
            Err(_) => 1,
            Ok(duration) if duration > SEND_TIMEOUT / 4 => entries.len().div_ceil(2),
            Ok(_) => self.get_batch_limit().max(2 * entries.len()),
        };
        self.batch_limit.store(limit, Relaxed);
        result.map(drop)
    }

    /// Sends `frames` on a new connection, and returns how long it was open.
    async fn send_frames(
        &self,
        addresses: &[SocketAddr],
        frames: Vec<String>,
        hold_time: Duration,
        progress: &ConnectionProgress,
    ) -> Result<Duration, DeliveryFailure> {
        let mut stream =
            (connect_stream(addresses).await).map_err(DeliveryFailure::from_connect_error)?;
        let started_at = Instant::now();
        match &self.transport {
            SyslogTransport::Tls(connector, server_name) => {
                let handshake = connector.connect(server_name.clone(), &mut stream);
                let tls_stream =
                    run_with_timeout(CONNECT_TIMEOUT, "TLS handshake", handshake).await;
                let tls_stream = tls_stream.map_err(DeliveryFailure::from_connect_error)?;
                progress.finish_connecting();
                self.exchange_frames(tls_stream, frames, hold_time).await?
            }
            _ => {
                progress.finish_connecting();
                self.exchange_frames(&mut stream, frames, hold_time).await?
            }
        }
        if !self.protocol.is_relp() {
            run_with_timeout(SEND_TIMEOUT, "acknowledgement", wait_until_closed(&stream)).await?;
        }
        Ok(started_at.elapsed())
    }

    async fn exchange_frames(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        frames: Vec<String>,
        hold_time: Duration,
    ) -> Result<(), DeliveryFailure> {
        if self.protocol.is_relp() {
            return relp::send_messages(stream, &frames).await;
        }
        let exchange = write_and_close(stream, frames, hold_time);
        Ok(run_with_timeout(SEND_TIMEOUT + hold_time, "confirmation", exchange).await?)
    }

    async fn resolve_addresses(&self) -> Result<Vec<SocketAddr>, DeliveryFailure> {
        let lookup = tokio::net::lookup_host(&self.address);
        let addresses = run_with_timeout(SEND_TIMEOUT, "DNS answer", lookup).await;
        (addresses.map(Vec::from_iter)).map_err(DeliveryFailure::from_connect_error)
    }

    fn format_frame(&self, linked: &LinkedMessage) -> String {
        let priority =
            FACILITY * 8 + SEVERITIES[get_level_rank(linked.message.get_level()).unwrap_or(0)];
        let (time, host_name, cef) = (
            linked.message.get_time(),
            &self.host_name,
            format_cef(linked),
        );
        // RFC 5424 asks for a byte order mark, but receivers look for `CEF:` at the first byte.
        let message = format!("<{priority}>1 {time} {host_name} hmesh - - - {cef}");
        match self.protocol {
            Protocol::SyslogTcp => message + "\n",
            // RFC 5425 requires octet counting.
            Protocol::SyslogTls => format!("{} {message}", message.len()),
            _ => message,
        }
    }
}

/// Delivers `frames` with `send`, which takes a hold time and returns how long its connection was open.
async fn deliver_frames<F: Future<Output = Result<Duration, DeliveryFailure>>>(
    frames: Vec<String>,
    needs_long_hold: &AtomicBool,
    send: impl Fn(Vec<String>, Duration) -> F,
) -> Result<Duration, DeliveryFailure> {
    let hold_time = match needs_long_hold.load(Relaxed) {
        true => LONG_HOLD_TIME,
        false => SHORT_HOLD_TIME,
    };
    let duration = match send(frames.clone(), hold_time).await {
        // A proxy's idle timeout may be below `LONG_HOLD_TIME`. If it has a backend, it answers a close promptly.
        Err(failure) if hold_time == LONG_HOLD_TIME && failure.kind == FailureKind::Transient => {
            let duration = send(frames, SHORT_HOLD_TIME).await.ok();
            (duration.filter(|duration| *duration < SLOW_CLOSE_TIME)).ok_or(failure)?
        }
        result => result?,
    };
    if (SLOW_CLOSE_TIME..LONG_HOLD_TIME).contains(&duration) {
        // A slow receiver keeps an idle connection open, and a proxy without a backend does not.
        needs_long_hold.store(true, Relaxed);
        send(Vec::new(), LONG_HOLD_TIME).await?;
    }
    needs_long_hold.store(false, Relaxed);
    Ok(duration)
}

pub async fn run_with_timeout<T, E: Into<anyhow::Error>>(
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
pub fn decode_host(url: &Url) -> anyhow::Result<String> {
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
    let certificates = hmesh_runtime::read_certificates(certificate_file)?;
    let identity = CertifiedKey::from_der(certificates, key, tls_config.crypto_provider())
        .with_context(|| format!("cannot use {key_path} with {}", certificate_file.display()))?;
    tls_config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
    Ok(tls_config)
}

async fn write_and_close(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    frames: Vec<String>,
    hold_time: Duration,
) -> anyhow::Result<()> {
    stream.write_all(frames.concat().as_bytes()).await?;
    stream.flush().await?;
    let mut sink = tokio::io::sink();
    if let Ok(result) =
        tokio::time::timeout(hold_time, tokio::io::copy(&mut stream, &mut sink)).await
    {
        result?;
        anyhow::bail!(
            "the receiver closed the connection first, as a proxy without a backend does"
        );
    }
    stream.shutdown().await?;
    match tokio::io::copy(&mut stream, &mut sink).await {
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
    use tokio::io::{AsyncReadExt, DuplexStream};
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Returns whether one frame counts as delivered to a receiver that runs `serve` on each connection.
    async fn is_delivered(needs_long_hold: &AtomicBool, serve: impl AsyncFn(DuplexStream)) -> bool {
        let send = async |frames, hold_time| {
            let (started_at, (client, server)) = (Instant::now(), tokio::io::duplex(64));
            tokio::join!(write_and_close(client, frames, hold_time), serve(server)).0?;
            Ok(started_at.elapsed())
        };
        let frames = vec!["alert".to_owned()];
        (deliver_frames(frames, needs_long_hold, |frames, hold_time| {
            send(frames, hold_time)
        })
        .await)
            .is_ok()
    }

    async fn close_after(_stream: DuplexStream, delay_ms: u64) {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await
    }

    #[tokio::test(start_paused = true)]
    async fn the_close_of_a_proxy_without_a_backend_is_no_confirmation() {
        for delay_ms in [1, 3000] {
            let needs_long_hold = AtomicBool::new(false);
            for _ in 0..2 {
                let serve = async |stream| close_after(stream, delay_ms).await;
                assert!(!is_delivered(&needs_long_hold, serve).await);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_or_slow_receiver_confirms_the_first_attempt() {
        for (delay_ms, had_failure) in [(0, false), (3000, false), (10_000, false), (0, true)] {
            let needs_long_hold = AtomicBool::new(had_failure);
            let serve = async |mut stream: DuplexStream| {
                if stream.read_to_end(&mut Vec::new()).await.unwrap() > 0 {
                    close_after(stream, delay_ms).await
                }
            };
            assert!(is_delivered(&needs_long_hold, serve).await);
            assert!(!needs_long_hold.into_inner());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_proxy_with_a_short_idle_timeout_ends_the_long_hold() {
        let needs_long_hold = AtomicBool::new(true);
        let serve = async |mut stream: DuplexStream| {
            let mut bytes = Vec::new();
            _ = tokio::time::timeout(Duration::from_secs(3), stream.read_to_end(&mut bytes)).await;
        };
        assert!(is_delivered(&needs_long_hold, serve).await);
        assert!(!needs_long_hold.into_inner());
    }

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
