//! Inputs other than HTTP.

mod beats;
mod buffer;
mod file;
pub mod framing;
mod pacer;
mod relp;
mod supervisor;
mod syslog;
mod window_detector;

use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;

use anyhow::{Context, bail};
use hmesh_event::{SourceSettings, TimeZone};
use hmesh_runtime::config::TlsConfig;
use hmesh_runtime::descriptors::DescriptorUse;
use hmesh_runtime::listener::{Connection, Listener};
use hmesh_runtime::tls::ServerTls;
use tokio_util::sync::CancellationToken;

use self::buffer::{BufferPool, BufferedConnection};
use self::file::FileInputs;
use self::pacer::ReadPacer;
pub use self::supervisor::{check_inputs, start_inputs};
use crate::config::{InputConfig, InputKind};
use crate::pipeline::{DropReason, EventStream, Ingestor, Protocol};

/// What the connections or files of one input share.
#[derive(Clone)]
struct Input {
    ingestor: Arc<Ingestor>,
    time_zone: Option<TimeZone>,
    settings: Arc<SourceSettings>,
    shutdown: CancellationToken,
    buffers: BufferPool,
}

impl Input {
    fn open_stream(&self, protocol: Protocol) -> EventStream {
        let mut stream = self.ingestor.open_stream(protocol, self.time_zone.clone());
        stream.settings = self.settings.clone();
        stream
    }
}

/// Where an input reads.
enum Endpoint<'a> {
    Files(&'a Path),
    Udp(SocketAddr),
    Tcp(SocketAddr, Option<&'a TlsConfig>),
}

fn get_endpoint(config: &InputConfig) -> anyhow::Result<Endpoint<'_>> {
    Ok(
        match (config.kind, config.listen, &config.path, &config.tls) {
            (InputKind::File, None, Some(pattern), None) => Endpoint::Files(pattern),
            (InputKind::File, ..) => {
                bail!("a file input needs `path`, and takes neither `listen` nor `tls`")
            }
            (InputKind::SyslogUdp, Some(address), None, None) => Endpoint::Udp(address),
            (InputKind::SyslogUdp, ..) => {
                bail!("a syslog_udp input needs `listen`, and takes neither `path` nor `tls`")
            }
            (_, Some(address), None, tls) => Endpoint::Tcp(address, tls.as_ref()),
            _ => bail!("a relp, beats or syslog_tcp input needs `listen`, and takes no `path`"),
        },
    )
}

/// Fails if [`start_input`] would refuse `config`. It binds no port.
fn check_input(config: &InputConfig) -> anyhow::Result<()> {
    match get_endpoint(config)? {
        Endpoint::Files(pattern) => file::parse_pattern(pattern).map(drop),
        Endpoint::Tcp(_, Some(tls)) => tls.check_files(),
        _ => Ok(()),
    }
}

type InputTask = Pin<Box<dyn Future<Output = anyhow::Result<()>> + Send>>;

/// Binds the input's port or starts following its files. Returns its task, which ends after `shutdown`, and its TLS settings.
fn start_input(
    ingestor: &Arc<Ingestor>,
    config: &InputConfig,
    file_inputs: &Arc<FileInputs>,
    shutdown: CancellationToken,
) -> anyhow::Result<(InputTask, Option<ServerTls>)> {
    let input = Input {
        ingestor: ingestor.clone(),
        time_zone: config.time_zone.clone().map(|name| name.0),
        settings: Arc::new(config.get_source_settings()),
        shutdown,
        buffers: BufferPool::default(),
    };
    let kind = config.kind;
    match get_endpoint(config)? {
        Endpoint::Files(pattern) => {
            let task = file::follow_files(input, pattern, file_inputs.clone())?;
            Ok((Box::pin(task), None))
        }
        Endpoint::Udp(address) => {
            let socket = syslog::bind_udp(address)
                .with_context(|| format!("cannot listen on UDP {address}"))?;
            tracing::info!(?kind, address = %socket.local_addr()?, "listening");
            Ok((Box::pin(syslog::serve_datagrams(input, socket)), None))
        }
        Endpoint::Tcp(address, tls) => {
            let mut listener = Listener::bind(address, tls, DescriptorUse::Input)?;
            // A Beats client sends batches itself.
            let pacer =
                (kind != InputKind::Beats).then(|| ReadPacer::start(ingestor.max_read_delay));
            let pacer = pacer.transpose()?;
            if let Some(pacer) = pacer.clone() {
                listener.wrap_socket = Box::new(move |socket| {
                    Ok(Box::new(
                        pacer.register(socket2::Socket::from(socket.into_std()?))?,
                    ))
                });
            }
            let tls = listener.tls.clone();
            tracing::info!(?kind, address = %listener.get_address()?, "listening");
            let task = async move {
                let shutdown = input.shutdown.clone();
                let handler =
                    move |connection, peer| serve_connection(input, kind, pacer, connection, peer);
                listener.serve_connections(shutdown, handler).await;
                Ok(())
            };
            Ok((Box::pin(task), tls))
        }
    }
}

async fn serve_connection(
    input: Input,
    kind: InputKind,
    pacer: Option<Arc<ReadPacer>>,
    connection: Connection,
    peer: SocketAddr,
) {
    let connection = BufferedConnection::new(connection, input.buffers.clone());
    let result = match (kind, pacer) {
        (InputKind::Relp, Some(pacer)) => relp::serve_session(&input, &pacer, connection).await,
        (InputKind::Beats, _) => beats::serve_session(&input, connection).await,
        _ => syslog::serve_stream(&input, connection).await,
    };
    if let Err(error) = result {
        input.ingestor.count_drop(DropReason::ConnectionError);
        tracing::warn!(?kind, %peer, %error, "closed a connection");
    }
}
