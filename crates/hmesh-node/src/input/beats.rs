//! The server side of Beats. A window is acknowledged only after its contributions are on disk.

use std::pin::pin;
use std::time::Duration;

use tokio::io::AsyncWriteExt;

use super::framing::{LumberjackDecoder, LumberjackItem};
use super::{BufferedConnection, Input};
use crate::ingest::{BatchBuilder, DropReason, Protocol};
use crate::listener::Connection;

/// Beats reconnect after 30 s without an acknowledgement.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Acknowledges no event.
const KEEPALIVE_SEQUENCE: u32 = 0;

/// Serves one client. An error closes the connection, and the client sends again every window that
/// has no acknowledgement.
pub async fn serve_session(input: &Input, mut client: BufferedConnection) -> anyhow::Result<()> {
    let mut stream = input.open_stream(Protocol::Beats);
    let mut decoder = LumberjackDecoder::default();
    loop {
        let permit = input.buffers.decompressions.acquire().await;
        let (mut events, mut sequences) = (BatchBuilder::default(), Vec::new());
        let has_more = decoder.decode_step(&mut client.buffer, |item| match item {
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
        });
        let mut ingestion = pin!(stream.ingest_batch(events.take_batch()));
        loop {
            match tokio::time::timeout(KEEPALIVE_INTERVAL, &mut ingestion).await {
                Ok(result) => break result,
                Err(_) => send_acknowledgement(&mut client.connection, KEEPALIVE_SEQUENCE).await?,
            }
        }?;
        drop(permit);
        for sequence in sequences {
            send_acknowledgement(&mut client.connection, sequence).await?;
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

async fn send_acknowledgement(connection: &mut Connection, sequence: u32) -> std::io::Result<()> {
    connection
        .write_all(&[&b"2A"[..], &sequence.to_be_bytes()].concat())
        .await?;
    connection.flush().await
}
