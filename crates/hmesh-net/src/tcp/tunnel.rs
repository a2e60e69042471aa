//! One TCP connection that carries datagrams. Each end sends [`GREETING`], and then each datagram after its
//! length in two bytes. It adds no security: QUIC and the probes authenticate themselves.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::timeout;

const GREETING: [u8; 8] = *b"hmesh/t1";
/// Above the largest probe and the largest QUIC packet.
const MAX_DATAGRAM_BYTES: usize = 1500;
/// Further datagrams are dropped, which QUIC's congestion control takes as its signal.
const MAX_QUEUED_DATAGRAMS: usize = 512;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// A tunnel ends after this long without a datagram. A link has a heartbeat at least every 10 s.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(25);
/// A datagram that has waited this long for the connection would give a wrong round trip.
const MAX_CONNECT_WAIT: Duration = Duration::from_secs(3);

/// What a tunnel's task reports, with the address under which the endpoint knows its other end.
pub(super) type TunnelReport = (SocketAddr, TunnelEvent);

pub(super) enum TunnelEvent {
    /// The other end has sent its greeting.
    Opened,
    Received(BytesMut),
}

/// The sending side of a tunnel. After its drop, the datagrams under way still arrive.
pub(super) struct Tunnel {
    queue: mpsc::Sender<(Instant, BytesMut)>,
    task: tokio::task::AbortHandle,
}

impl Tunnel {
    pub(super) fn dial(
        tcp_address: SocketAddr,
        remote: SocketAddr,
        reports: mpsc::Sender<TunnelReport>,
    ) -> Self {
        Self::spawn(TcpStream::connect(tcp_address), remote, reports)
    }

    pub(super) fn accept(
        stream: TcpStream,
        remote: SocketAddr,
        reports: mpsc::Sender<TunnelReport>,
    ) -> Self {
        Self::spawn(std::future::ready(Ok(stream)), remote, reports)
    }

    fn spawn(
        connect: impl Future<Output = io::Result<TcpStream>> + Send + 'static,
        remote: SocketAddr,
        reports: mpsc::Sender<TunnelReport>,
    ) -> Self {
        let (queue, outbound) = mpsc::channel(MAX_QUEUED_DATAGRAMS);
        let run_tunnel = async move {
            let mut stream = timeout(CONNECT_TIMEOUT, connect).await??;
            stream.set_nodelay(true)?;
            let (reader, writer) = stream.split();
            tokio::select! {
                result = read_datagrams(reader, remote, reports) => result,
                Err(error) = write_datagrams(writer, outbound) => Err(error),
            }
        };
        let task = tokio::spawn(async move {
            let result: io::Result<()> = run_tunnel.await;
            tracing::debug!(%remote, ?result, "a TCP tunnel has ended");
        });
        Self {
            queue,
            task: task.abort_handle(),
        }
    }

    /// Returns false if the datagram is dropped.
    pub(super) fn send_datagram(&self, now: Instant, payload: BytesMut) -> bool {
        self.queue.try_send((now, payload)).is_ok()
    }

    pub(super) fn is_closed(&self) -> bool {
        self.task.is_finished()
    }

    /// Frees the socket at once.
    pub(super) fn abort(self) {
        self.task.abort()
    }
}

async fn read_datagrams(
    reader: ReadHalf<'_>,
    remote: SocketAddr,
    reports: mpsc::Sender<TunnelReport>,
) -> io::Result<()> {
    let (mut reader, mut greeting) = (BufReader::new(reader), [0; GREETING.len()]);
    timeout(CONNECT_TIMEOUT, reader.read_exact(&mut greeting)).await??;
    if greeting != GREETING {
        return Err(io::Error::other("the other end is no hmesh tunnel"));
    }
    let mut event = TunnelEvent::Opened;
    while reports.send((remote, event)).await.is_ok() {
        let read_datagram = async {
            let byte_count = usize::from(reader.read_u16().await?);
            if byte_count > MAX_DATAGRAM_BYTES {
                return Err(io::Error::other("a datagram exceeds MAX_DATAGRAM_BYTES"));
            }
            let mut payload = BytesMut::zeroed(byte_count);
            reader.read_exact(&mut payload).await?;
            Ok(payload)
        };
        event = TunnelEvent::Received(timeout(SILENCE_TIMEOUT, read_datagram).await??);
    }
    Ok(())
}

async fn write_datagrams(
    writer: WriteHalf<'_>,
    mut outbound: mpsc::Receiver<(Instant, BytesMut)>,
) -> io::Result<()> {
    let (mut writer, connected_at) = (BufWriter::new(writer), Instant::now());
    writer.write_all(&GREETING).await?;
    loop {
        if outbound.is_empty() {
            writer.flush().await?;
        }
        let Some((queued_at, payload)) = outbound.recv().await else {
            return writer.shutdown().await;
        };
        if queued_at + MAX_CONNECT_WAIT > connected_at {
            writer.write_u16(payload.len() as u16).await?;
            writer.write_all(&payload).await?;
        }
    }
}
