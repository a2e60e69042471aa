//! The receive buffers of an input's connections, whose total size is bounded.
//!
//! Each connection may hold a small buffer. A large one needs a permit, so that thousands of busy
//! clients are slowed by TCP instead of filling the memory.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use hmesh_runtime::listener::Connection;
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

const SMALL_READ_BYTES: usize = 4 << 10;
const LARGE_READ_BYTES: usize = 256 << 10;
/// One batch may use this many permits while they are free, because each batch is signed and synced.
pub const MAX_BATCH_PERMITS: usize = 4;
/// An incomplete message over this length needs a permit. It may grow to 1 MiB.
const SHORT_MESSAGE_BYTES: usize = 32 << 10;
/// The number of permits of each kind.
const PERMIT_COUNT: usize = 64;
/// After this time, a client does not keep the permit of a long message while it sends nothing.
const LONG_MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The total length of the long messages that wait for their clients without such a permit.
const MAX_STALLED_BYTES: usize = 64 << 20;
/// Beyond [`MAX_STALLED_BYTES`], a client that sends nothing for this time is disconnected.
const STALLED_CLIENT_TIMEOUT: Duration = Duration::from_secs(10);

/// The permits of one input. Its clones share them.
#[derive(Clone)]
pub struct BufferPool {
    large_reads: Arc<Semaphore>,
    long_messages: Arc<Semaphore>,
    stalled_bytes: Arc<Semaphore>,
    /// For decompressed data that is not yet on disk.
    pub decompressions: Arc<Semaphore>,
}

impl Default for BufferPool {
    fn default() -> Self {
        let create_permits = || Arc::new(Semaphore::new(PERMIT_COUNT));
        Self {
            large_reads: create_permits(),
            long_messages: create_permits(),
            stalled_bytes: Arc::new(Semaphore::new(MAX_STALLED_BYTES)),
            decompressions: create_permits(),
        }
    }
}

/// A connection and the bytes that are not yet decoded.
pub struct BufferedConnection {
    pub connection: Connection,
    pub buffer: BytesMut,
    pool: BufferPool,
    /// Held until the next read, by which time the messages of this one are on disk.
    large_read: Option<OwnedSemaphorePermit>,
    /// The permit, and the end of its [`LONG_MESSAGE_TIMEOUT`].
    long_message: Option<(OwnedSemaphorePermit, Instant)>,
    /// Replaces `long_message` while the client sends nothing.
    stalled_bytes: Option<OwnedSemaphorePermit>,
    /// An error that followed the bytes of the last read.
    pending_error: Option<io::Error>,
}

impl BufferedConnection {
    pub fn new(connection: Connection, pool: BufferPool) -> Self {
        Self {
            connection,
            buffer: BytesMut::new(),
            pool,
            large_read: None,
            long_message: None,
            stalled_bytes: None,
            pending_error: None,
        }
    }

    /// Appends to `buffer`. Returns false at the end of the stream. Cancelling it loses no bytes.
    pub async fn fill_buffer(&mut self) -> io::Result<bool> {
        if let Some(error) = self.pending_error.take() {
            return Err(error);
        }
        if self.buffer.len() > SHORT_MESSAGE_BYTES {
            if self.long_message.is_none() {
                let permit = self.pool.long_messages.clone().acquire_owned().await.ok();
                self.long_message = permit.zip(Some(Instant::now() + LONG_MESSAGE_TIMEOUT));
            }
        } else if self.long_message.take().is_some()
            || self.large_read.is_some()
            || self.stalled_bytes.is_some()
        {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        (self.large_read, self.stalled_bytes) = (None, None);
        let byte_count = match self.long_message {
            Some((_, deadline)) => match timeout_at(deadline, self.read_small_block()).await {
                Ok(result) => result?,
                Err(_) => self.read_stalled_message().await?,
            },
            None => self.read_small_block().await?,
        };
        if byte_count == SMALL_READ_BYTES && self.stalled_bytes.is_none() {
            self.pending_error = self.read_large_blocks().err();
        }
        Ok(byte_count > 0)
    }

    /// Waits for bytes, and appends at most [`SMALL_READ_BYTES`].
    async fn read_small_block(&mut self) -> io::Result<usize> {
        self.buffer.reserve(SMALL_READ_BYTES);
        let mut space = (&mut self.buffer).limit(SMALL_READ_BYTES);
        self.connection.read_buf(&mut space).await
    }

    /// Waits for more of a long message, so that its permit becomes free within a bounded time.
    async fn read_stalled_message(&mut self) -> io::Result<usize> {
        let capacity = self.buffer.len() + SMALL_READ_BYTES;
        let stalled_bytes = self.pool.stalled_bytes.clone();
        let Ok(permit) = stalled_bytes.try_acquire_many_owned(capacity as u32) else {
            let result = timeout(STALLED_CLIENT_TIMEOUT, self.read_small_block()).await;
            let message = "the client stalled in a long message, and the input's buffers are full";
            return result.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, message))?;
        };
        let buffer = std::mem::replace(&mut self.buffer, BytesMut::with_capacity(capacity));
        self.buffer.put(buffer);
        (self.long_message, self.stalled_bytes) = (None, Some(permit));
        self.read_small_block().await
    }

    /// Appends what has arrived, up to [`LARGE_READ_BYTES`] for each permit that it can take.
    fn read_large_blocks(&mut self) -> io::Result<()> {
        for index in 0..MAX_BATCH_PERMITS {
            let permits = &self.pool.large_reads;
            // Other clients keep half of the permits for their first block.
            if index > 0 && permits.available_permits() <= PERMIT_COUNT / 2 {
                break;
            }
            let Ok(permit) = permits.clone().try_acquire_owned() else {
                break;
            };
            match &mut self.large_read {
                Some(held) => held.merge(permit),
                None => self.large_read = Some(permit),
            }
            let full_length = self.buffer.len() + LARGE_READ_BYTES;
            self.read_available_bytes()?;
            if self.buffer.len() < full_length {
                break;
            }
        }
        Ok(())
    }

    /// Appends at most [`LARGE_READ_BYTES`] without waiting.
    fn read_available_bytes(&mut self) -> io::Result<()> {
        self.buffer.reserve(LARGE_READ_BYTES);
        let mut space = (&mut self.buffer).limit(LARGE_READ_BYTES);
        loop {
            let read = pin!(self.connection.read_buf(&mut space));
            match read.poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Ok(0)) | Poll::Pending => return Ok(()),
                Poll::Ready(result) => _ = result?,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    fn create_busy_clients(count: usize) -> Vec<BufferedConnection> {
        let pool = BufferPool::default();
        let create_client = |_| {
            let stream = tokio::io::join(tokio::io::repeat(b'x'), tokio::io::sink());
            BufferedConnection::new(Box::new(stream), pool.clone())
        };
        (0..count).map(create_client).collect()
    }

    #[tokio::test]
    async fn the_buffers_of_many_busy_clients_have_a_bounded_total() {
        let mut clients = create_busy_clients(500);
        for _ in 0..8 {
            for client in &mut clients {
                client.buffer.clear();
                assert!(client.fill_buffer().await.unwrap());
            }
        }
        let sizes = Vec::from_iter(clients.iter().map(|client| client.buffer.capacity()));
        assert!(sizes.iter().any(|size| *size >= LARGE_READ_BYTES));
        assert!(sizes.iter().sum::<usize>() < 32 << 20);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_message_waits_until_another_one_is_complete() {
        let mut clients = create_busy_clients(PERMIT_COUNT + 1);
        for (index, client) in clients.iter_mut().enumerate() {
            client.buffer.resize(SHORT_MESSAGE_BYTES + 1, b'x');
            let result = tokio::time::timeout(Duration::from_secs(1), client.fill_buffer()).await;
            assert_eq!(result.is_ok(), index < PERMIT_COUNT);
        }
        clients[0].buffer.clear();
        assert!(clients[0].fill_buffer().await.unwrap());
        assert!(clients[PERMIT_COUNT].fill_buffer().await.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_clients_do_not_block_a_long_message() {
        for (length, has_timeouts) in [(40_000, false), (1 << 20, true)] {
            let mut client = create_busy_clients(1).remove(0);
            let mut stalled_clients = Vec::new();
            for _ in 0..2 * PERMIT_COUNT {
                let (writer, stream) = tokio::io::duplex(1);
                let mut stalled = BufferedConnection::new(Box::new(stream), client.pool.clone());
                stalled.buffer.resize(length, b'x');
                let task = tokio::spawn(async move {
                    stalled.fill_buffer().await.ok()?;
                    Some(stalled.buffer.len())
                });
                stalled_clients.push((writer, task));
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
            client.buffer.resize(length, b'x');
            let result = timeout(Duration::from_secs(30), client.fill_buffer()).await;
            assert!(result.unwrap().unwrap());
            tokio::time::sleep(Duration::from_secs(600)).await;
            let mut kept_count = 0;
            for (mut writer, task) in stalled_clients {
                _ = writer.write_all(b"x").await;
                kept_count += usize::from(task.await.unwrap() == Some(length + 1));
            }
            assert!(kept_count * length <= MAX_STALLED_BYTES);
            assert_eq!(kept_count < 2 * PERMIT_COUNT, has_timeouts);
        }
    }
}
