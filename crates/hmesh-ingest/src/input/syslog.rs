//! Syslog over TCP, TLS and UDP. Nothing is acknowledged.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use bytes::Buf;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::framing::{SyslogDecoder, SyslogFrame};
use super::pacer::{MESSAGE_OVERHEAD_BYTES, ReadPacer};
use super::{BufferedConnection, Input};
use crate::pipeline::{Batch, BatchBuilder, DropReason, Protocol, Reservation};

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// Bounds the datagrams that wait while the previous batch is synced, and the socket's buffer.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The socket buffer that a millisecond of a sudden burst takes: 150,000 short datagrams a second.
const BURST_BYTES_PER_MS: usize = 150 * 1280;
/// How long a stopped input goes on reading from a sender that always has more.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// The messages of one connection or UDP socket.
trait BatchSource {
    /// Returns what has arrived, or `None` from the end onwards. Cancelling it loses no message.
    fn receive_batch(&mut self) -> impl Future<Output = Option<Batch>> + Send;
}

/// Receives batches, and so fixes their receipt times, until `gate` opens or the budget is full.
async fn queue_batches(
    source: &mut impl BatchSource,
    gate: impl Future<Output = ()>,
    reservation: &mut Reservation,
) -> Vec<Batch> {
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    let receive_batches = async {
        while reservation.try_grow_to(byte_count)
            && let Some(batch) = source.receive_batch().await
        {
            byte_count += size_of::<Batch>() + batch.get_byte_count();
            batches.push(batch);
        }
    };
    tokio::select! {
        biased;
        () = gate => {}
        () = receive_batches => {}
    }
    batches
}

async fn ingest_source(
    input: &Input,
    protocol: Protocol,
    source: &mut impl BatchSource,
) -> anyhow::Result<()> {
    let mut stream = input.open_stream(protocol);
    let mut reservation = input.ingestor.budget.create_reservation();
    let gate = input.ingestor.gate.wait_until_open(protocol);
    for batch in queue_batches(source, gate, &mut reservation).await {
        stream.ingest_batch(batch).await?;
    }
    drop(reservation);
    while let Some(batch) = source.receive_batch().await {
        stream.ingest_batch(batch).await?;
    }
    Ok(())
}

struct StreamSource<'a> {
    input: &'a Input,
    client: BufferedConnection,
    decoder: SyslogDecoder,
    /// Set once the input has stopped.
    drain_deadline: Option<Instant>,
    /// How the stream ended.
    result: Option<std::io::Result<()>>,
}

impl StreamSource<'_> {
    /// A message without its delimiter may be the start of one that its sender will send again.
    fn end_stream(&mut self, result: std::io::Result<()>) {
        let byte_count = self.client.buffer.trim_ascii().len();
        if byte_count > 0 {
            self.input.ingestor.count_drop(DropReason::PartialLine);
        }
        self.result = Some(result.and_then(|()| match byte_count {
            0 => Ok(()),
            _ => Err(std::io::Error::other(format!(
                "dropped the last {byte_count} bytes: a message needs a newline, a zero byte or an octet count"
            ))),
        }));
    }
}

impl BatchSource for StreamSource<'_> {
    async fn receive_batch(&mut self) -> Option<Batch> {
        if self.result.is_some() {
            return None;
        }
        let (shutdown, deadline) = (&self.input.shutdown, &mut self.drain_deadline);
        let is_open = match read_until_shutdown(&mut self.client, shutdown, deadline).await {
            Ok(Some(is_open)) => is_open,
            result => {
                self.end_stream(result.map(drop));
                return None;
            }
        };
        let (buffer, mut messages) = (&mut self.client.buffer, BatchBuilder::default());
        while let Some((frame, length)) = self.decoder.decode_frame(buffer) {
            match frame {
                SyslogFrame::Message(range) => {
                    messages.reserve_bytes(buffer.len());
                    messages.push_record(&buffer[range]);
                }
                SyslogFrame::TooLong => self.input.ingestor.count_drop(DropReason::LineTooLong),
                SyslogFrame::Skipped => {}
            }
            buffer.advance(length);
        }
        if !is_open {
            self.end_stream(Ok(()));
        }
        Some(messages.take_batch())
    }
}

/// Serves one TCP or TLS client. While the node is busy, TCP flow control slows the client.
pub async fn serve_stream(input: &Input, client: BufferedConnection) -> anyhow::Result<()> {
    let mut source = StreamSource {
        input,
        client,
        decoder: SyslogDecoder::default(),
        drain_deadline: None,
        result: None,
    };
    ingest_source(input, Protocol::SyslogTcp, &mut source).await?;
    // RFC 5425 asks for a close_notify in return. The client may be gone already.
    _ = source.client.connection.shutdown().await;
    Ok(source.result.unwrap_or(Ok(()))?)
}

/// Returns whether the stream continues after one read, or `None` once `shutdown` has closed it.
/// After `shutdown`, it reads what has arrived until `drain_deadline`, which it sets.
async fn read_until_shutdown(
    client: &mut BufferedConnection,
    shutdown: &CancellationToken,
    drain_deadline: &mut Option<Instant>,
) -> std::io::Result<Option<bool>> {
    let may_read = !shutdown.is_cancelled()
        || Instant::now() < *drain_deadline.get_or_insert_with(|| Instant::now() + DRAIN_TIMEOUT);
    tokio::select! {
        biased;
        is_open = client.fill_buffer(), if may_read => is_open.map(Some),
        () = shutdown.cancelled() => {
            // RFC 5425 requires a close_notify from a receiver that closes first.
            _ = client.connection.shutdown().await;
            Ok(None)
        }
    }
}

pub fn bind_udp(address: SocketAddr) -> std::io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(MAX_QUEUED_BYTES)?;
    Ok(socket)
}

struct DatagramSource<'a> {
    queue: &'a Mutex<BatchBuilder>,
    has_messages: &'a Notify,
    shutdown: &'a CancellationToken,
    is_finished: bool,
}

impl BatchSource for DatagramSource<'_> {
    async fn receive_batch(&mut self) -> Option<Batch> {
        if self.is_finished {
            return None;
        }
        self.has_messages.notified().await;
        self.is_finished = self.shutdown.is_cancelled();
        Some(self.queue.lock().take_batch())
    }
}

/// Treats each datagram as one message, and keeps receiving while a batch is synced.
pub async fn serve_datagrams(input: Input, socket: UdpSocket) -> anyhow::Result<()> {
    // The kernel may have granted a smaller buffer, and drops what arrives while that is full.
    let buffer_bytes = socket2::SockRef::from(&socket).recv_buffer_size()?;
    let buffer_time = Duration::from_millis((buffer_bytes / BURST_BYTES_PER_MS) as u64);
    let pacer = ReadPacer::start(input.ingestor.max_read_delay.min(buffer_time))?;
    let socket = pacer.register(socket)?;
    let (queue, has_messages) = (Mutex::new(BatchBuilder::default()), Notify::new());
    let receive_datagrams = async {
        let mut datagram = vec![0; MAX_DATAGRAM_BYTES];
        let queue_datagram = |result: std::io::Result<(usize, SocketAddr)>, datagram: &[u8]| {
            let mut queue = queue.lock();
            match result {
                Err(_) => input.ingestor.count_drop(DropReason::ConnectionError),
                Ok(_) if queue.get_byte_count() >= MAX_QUEUED_BYTES => {
                    input.ingestor.count_drop(DropReason::UdpQueueFull)
                }
                Ok((length, sender)) => {
                    pacer.add_load(length + MESSAGE_OVERHEAD_BYTES);
                    queue.push_datagram(&datagram[..length], sender.ip())
                }
            }
        };
        while let Some(result) = (input.shutdown)
            .run_until_cancelled(std::future::poll_fn(|context| {
                socket.poll_operation(context, |socket| socket.recv_from(&mut datagram))
            }))
            .await
        {
            queue_datagram(result, &datagram);
            has_messages.notify_one();
        }
        // These arrived during the last pause.
        for _ in 0..buffer_bytes / MESSAGE_OVERHEAD_BYTES {
            let Ok(received) = socket.get_socket().recv_from(&mut datagram) else {
                break;
            };
            queue_datagram(Ok(received), &datagram);
        }
        has_messages.notify_one();
    };
    let mut source = DatagramSource {
        queue: &queue,
        has_messages: &has_messages,
        shutdown: &input.shutdown,
        is_finished: false,
    };
    let ingest_queue = ingest_source(&input, Protocol::SyslogUdp, &mut source);
    tokio::join!(receive_datagrams, ingest_queue).1
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::pipeline::MemoryBudget;

    /// Yields a batch of this many bytes each second.
    struct PeriodicSource(usize);

    impl BatchSource for PeriodicSource {
        async fn receive_batch(&mut self) -> Option<Batch> {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Some(Batch::from_lines(vec![b'x'; self.0].into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn messages_are_received_behind_a_closed_gate_until_the_budget_is_full() {
        let budget = MemoryBudget::new(16).unwrap();
        for (batch_bytes, expected_count) in [(100, 20), (5 << 20, 4)] {
            let gate = tokio::time::sleep(Duration::from_millis(20_500));
            let mut reservation = budget.create_reservation();
            let batches =
                queue_batches(&mut PeriodicSource(batch_bytes), gate, &mut reservation).await;
            assert_eq!(batches.len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shutdown_disconnects_a_sender_that_always_has_more() {
        let (mut sender, receiver) = tokio::io::duplex(64);
        let mut client = BufferedConnection::new(Box::new(receiver), Default::default());
        let (shutdown, mut deadline, mut results) = (CancellationToken::new(), None, Vec::new());
        shutdown.cancel();
        for _ in 0..3 {
            sender.write_all(b"line\n").await.unwrap();
            let result = read_until_shutdown(&mut client, &shutdown, &mut deadline).await;
            results.push(result.unwrap());
            tokio::time::sleep(DRAIN_TIMEOUT / 2).await;
        }
        assert_eq!(results, [Some(true), Some(true), None]);
    }

    #[tokio::test]
    async fn a_shutdown_reads_what_has_arrived_and_then_closes_the_stream() {
        let (mut sender, receiver) = tokio::io::duplex(64);
        let mut client = BufferedConnection::new(Box::new(receiver), Default::default());
        let shutdown = CancellationToken::new();
        sender.write_all(b"line\n").await.unwrap();
        shutdown.cancel();
        for expected in [Some(true), None] {
            let result = read_until_shutdown(&mut client, &shutdown, &mut None).await;
            assert_eq!(result.unwrap(), expected);
        }
        // `client` is not dropped yet, so only an explicit close ends the sender's stream.
        let mut reply = Vec::new();
        let end = tokio::time::timeout(Duration::from_secs(5), sender.read_to_end(&mut reply));
        assert_eq!(end.await.unwrap().unwrap(), 0);
        assert_eq!(client.buffer, "line\n");
    }
}
