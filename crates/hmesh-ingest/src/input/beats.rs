//! The server side of Beats. A window is acknowledged only after its contributions are on disk.

use std::pin::pin;
use std::time::Duration;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

use super::buffer::MAX_BATCH_PERMITS;
use super::framing::{LumberjackDecoder, LumberjackItem};
use super::{BufferedConnection, Input};
use crate::pipeline::{BatchBuilder, DropReason, Protocol};

/// Beats reconnect after 30 s without an acknowledgement.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Acknowledges no event.
const KEEPALIVE_SEQUENCE: u32 = 0;

/// Serves one client. An error closes the connection, and the client sends again every window that
/// has no acknowledgement.
pub async fn serve_session(input: &Input, mut client: BufferedConnection) -> anyhow::Result<()> {
    let mut stream = input.open_stream(Protocol::Beats);
    let mut decoder = LumberjackDecoder::default();
    let mut responder = Responder::new();
    loop {
        // Without keepalives here, queued clients would time out and queue again, and an overloaded
        // node would complete no window.
        let permit = input.buffers.decompressions.acquire();
        let permit = (responder.run_with_keepalives(&mut client.connection, permit)).await?;
        let (mut events, mut sequences) = (BatchBuilder::default(), Vec::new());
        let mut handle_item = |item: LumberjackItem<'_>| match item {
            LumberjackItem::Event(json) => events.push_record(json),
            LumberjackItem::Shortened(json) => {
                input.ingestor.count_drop(DropReason::EventShortened);
                events.push_record(json);
            }
            LumberjackItem::TooLong(start) => {
                input.ingestor.count_drop(DropReason::LineTooLong);
                events.push_record(start);
            }
            LumberjackItem::WindowEnd(sequence) => sequences.push(sequence),
        };
        let mut has_more = decoder.decode_step(&mut client.buffer, &mut handle_item);
        // Further steps share the sync. A permit is free only if no other client waits for one.
        let mut extra_permits = Vec::new();
        while matches!(has_more, Ok(true))
            && extra_permits.len() < MAX_BATCH_PERMITS
            && let Ok(permit) = input.buffers.decompressions.try_acquire()
        {
            extra_permits.push(permit);
            has_more = decoder.decode_step(&mut client.buffer, &mut handle_item);
        }
        let ingestion = stream.ingest_batch(events.take_batch());
        (responder.run_with_keepalives(&mut client.connection, ingestion)).await??;
        drop((permit, extra_permits));
        for sequence in sequences {
            (responder.send_acknowledgement(&mut client.connection, sequence)).await?;
        }
        if has_more? {
            // A small compressed frame can expand to many steps.
            tokio::task::yield_now().await;
        } else if !input
            .shutdown
            .run_until_cancelled(client.fill_buffer())
            .await
            .unwrap_or(Ok(false))?
        {
            return Ok(());
        }
    }
}

/// Sends acknowledgements, and a keepalive whenever the node has been busy for [`KEEPALIVE_INTERVAL`]
/// without one. A window can take many steps, each of which is shorter than that.
struct Responder {
    time_until_keepalive: Duration,
}

impl Responder {
    fn new() -> Self {
        Self {
            time_until_keepalive: KEEPALIVE_INTERVAL,
        }
    }

    async fn run_with_keepalives<T>(
        &mut self,
        connection: &mut (impl AsyncWrite + Unpin),
        work: impl Future<Output = T>,
    ) -> std::io::Result<T> {
        let mut work = pin!(work);
        loop {
            let deadline = Instant::now() + self.time_until_keepalive;
            if let Ok(result) = timeout_at(deadline, &mut work).await {
                self.time_until_keepalive = deadline.saturating_duration_since(Instant::now());
                return Ok(result);
            }
            self.send_acknowledgement(connection, KEEPALIVE_SEQUENCE)
                .await?;
        }
    }

    async fn send_acknowledgement(
        &mut self,
        connection: &mut (impl AsyncWrite + Unpin),
        sequence: u32,
    ) -> std::io::Result<()> {
        self.time_until_keepalive = KEEPALIVE_INTERVAL;
        connection
            .write_all(&[&b"2A"[..], &sequence.to_be_bytes()].concat())
            .await?;
        connection.flush().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_window_gets_keepalives_during_one_long_step_or_many_short_ones() {
        for (step_count, step_seconds) in [(1, 33), (11, 3)] {
            let (mut responder, mut output) = (Responder::new(), Vec::new());
            for _ in 0..step_count {
                let step = tokio::time::sleep(Duration::from_secs(step_seconds));
                responder
                    .run_with_keepalives(&mut output, step)
                    .await
                    .unwrap();
            }
            assert_eq!(output, b"2A\0\0\0\0".repeat(6), "{step_count} steps");
        }
    }
}
