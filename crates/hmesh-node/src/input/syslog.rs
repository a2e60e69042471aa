//! Syslog over TCP, TLS and UDP. Nothing is acknowledged.

use std::net::SocketAddr;

use bytes::Buf;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::framing::{SyslogDecoder, SyslogFrame, is_final_line};
use super::{BufferedConnection, Input};
use crate::ingest::{BatchBuilder, DropReason, Protocol};

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// Bounds the datagrams that wait while the previous batch is synced, and the socket's buffer.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// Serves one TCP or TLS client. While the node is busy, TCP flow control slows the client.
pub async fn serve_stream(input: &Input, mut client: BufferedConnection) -> anyhow::Result<()> {
    let mut stream = input.open_stream(Protocol::SyslogTcp);
    let (mut decoder, mut messages) = (SyslogDecoder::default(), BatchBuilder::default());
    while let Some(is_open) = read_until_shutdown(&mut client, &input.shutdown).await? {
        while let Some((frame, length)) = decoder.decode_frame(&client.buffer) {
            match frame {
                SyslogFrame::Message(range) => messages.push_record(&client.buffer[range]),
                SyslogFrame::TooLong => input.ingestor.count_drop(DropReason::LineTooLong),
                SyslogFrame::Skipped => {}
            }
            client.buffer.advance(length);
        }
        if !is_open && is_final_line(&client.buffer) {
            messages.push_record(&client.buffer);
        }
        stream.ingest_batch(messages.take_batch()).await?;
        if !is_open {
            // RFC 5425 asks for a close_notify in return. The client may be gone already.
            _ = client.connection.shutdown().await;
            break;
        }
    }
    Ok(())
}

/// Returns whether the stream continues after one read, or `None` once `shutdown` has closed it.
async fn read_until_shutdown(
    client: &mut BufferedConnection,
    shutdown: &CancellationToken,
) -> std::io::Result<Option<bool>> {
    // The read comes first, so that a shutdown still ingests what has arrived.
    tokio::select! {
        biased;
        is_open = client.fill_buffer() => is_open.map(Some),
        () = shutdown.cancelled() => {
            // RFC 5425 requires a close_notify from a receiver that closes first.
            _ = client.connection.shutdown().await;
            Ok(None)
        }
    }
}

pub fn bind_udp(address: SocketAddr) -> std::io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(MAX_QUEUED_BYTES)?;
    UdpSocket::from_std(socket)
}

/// Treats each datagram as one message, and keeps receiving while a batch is synced.
pub async fn serve_datagrams(input: Input, socket: UdpSocket) -> anyhow::Result<()> {
    let (queue, has_messages) = (Mutex::new(BatchBuilder::default()), Notify::new());
    let receive_datagrams = async {
        let mut datagram = vec![0; MAX_DATAGRAM_BYTES];
        while let Some(result) = input
            .shutdown
            .run_until_cancelled(socket.recv(&mut datagram))
            .await
        {
            let mut queue = queue.lock();
            match result {
                Err(_) => input.ingestor.count_drop(DropReason::ConnectionError),
                Ok(_) if queue.get_byte_count() >= MAX_QUEUED_BYTES => {
                    input.ingestor.count_drop(DropReason::UdpQueueFull)
                }
                Ok(length) => queue.push_record(&datagram[..length]),
            }
            has_messages.notify_one();
        }
        has_messages.notify_one();
    };
    let ingest_queue = async {
        let mut stream = input.open_stream(Protocol::SyslogUdp);
        loop {
            has_messages.notified().await;
            let is_last = input.shutdown.is_cancelled();
            let batch = queue.lock().take_batch();
            stream.ingest_batch(batch).await?;
            if is_last {
                return Ok(());
            }
        }
    };
    tokio::join!(receive_datagrams, ingest_queue).1
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_shutdown_reads_what_has_arrived_and_then_closes_the_stream() {
        let (mut sender, receiver) = tokio::io::duplex(64);
        let mut client = BufferedConnection::new(Box::new(receiver));
        let shutdown = CancellationToken::new();
        sender.write_all(b"line\n").await.unwrap();
        shutdown.cancel();
        for expected in [Some(true), None] {
            let result = read_until_shutdown(&mut client, &shutdown).await;
            assert_eq!(result.unwrap(), expected);
        }
        // `client` is not dropped yet, so only an explicit close ends the sender's stream.
        let mut reply = Vec::new();
        let end = tokio::time::timeout(Duration::from_secs(5), sender.read_to_end(&mut reply));
        assert_eq!(end.await.unwrap().unwrap(), 0);
        assert_eq!(client.buffer, "line\n");
    }
}
