//! The server side of RELP. A message gets its response only after its observations are on disk.

use std::io::Write;
use std::pin::pin;

use anyhow::{Context, bail};
use bytes::Buf;
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::framing::{RelpError, RelpFrame, decode_relp_frame};
use super::pacer::{MESSAGE_OVERHEAD_BYTES, ReadPacer};
use super::window_detector::WindowDetector;
use super::{BufferedConnection, Input};
use crate::pipeline::{BatchBuilder, DropReason, Ingestor, Protocol};

/// The transaction number of a hint, which gets no response.
const HINT_TRANSACTION: usize = 0;
/// A message that the parser rejects gets this too, since an error makes librelp reconnect.
const SUCCESS: &str = "200 OK";
/// librelp reports an error response to its user, and does not send that message again.
const TOO_LONG: &str = "500 message too long";

#[derive(Default)]
struct Session {
    is_open: bool,
    is_closed: bool,
    /// The transaction number and the unread length of an oversized frame.
    skipped_frame: Option<(usize, usize)>,
    messages: BatchBuilder,
    responses: Vec<u8>,
}

impl Session {
    fn push_response(&mut self, transaction: usize, data: &str) -> anyhow::Result<()> {
        if data == SUCCESS {
            // Formatting would take a tenth of a message's time.
            (self.responses).extend_from_slice(itoa::Buffer::new().format(transaction).as_bytes());
            self.responses.extend_from_slice(b" rsp 6 200 OK\n");
            return Ok(());
        }
        let separator = if data.is_empty() { "" } else { " " };
        Ok(writeln!(
            self.responses,
            "{transaction} rsp {}{separator}{data}",
            data.len()
        )?)
    }

    fn handle_frame(&mut self, frame: &RelpFrame<'_>) -> anyhow::Result<()> {
        match frame.command {
            b"open" => {
                self.is_open = true;
                // librelp offers version 0, although the specification starts at 1.
                let version =
                    u8::from(memchr::memmem::find(frame.data, b"relp_version=0").is_none());
                let offers =
                    format!("relp_version={version}\nrelp_software=hmesh\ncommands=syslog");
                self.push_response(frame.transaction, &format!("{SUCCESS}\n{offers}"))
            }
            b"syslog" if self.is_open => {
                self.messages.push_record(frame.data);
                self.push_response(frame.transaction, SUCCESS)
            }
            b"close" => {
                self.is_closed = true;
                self.push_response(frame.transaction, "")
            }
            _ if frame.transaction == HINT_TRANSACTION => Ok(()),
            command => bail!("unexpected RELP command `{}`", command.escape_ascii()),
        }
    }

    fn handle_frames(&mut self, buffer: &mut impl Buf, ingestor: &Ingestor) -> anyhow::Result<()> {
        while !self.is_closed {
            if let Some((transaction, unread_length)) = self.skipped_frame.take() {
                let length = unread_length.min(buffer.remaining());
                buffer.advance(length);
                if length < unread_length {
                    self.skipped_frame = Some((transaction, unread_length - length));
                    break;
                }
                ingestor.count_drop(DropReason::LineTooLong);
                self.push_response(transaction, TOO_LONG)?;
            }
            match decode_relp_frame(buffer.chunk()) {
                Ok(None) => break,
                Ok(Some((frame, length))) => {
                    self.messages.reserve_bytes(buffer.remaining());
                    self.handle_frame(&frame)?;
                    buffer.advance(length);
                }
                Err(RelpError::TooLong {
                    transaction,
                    length,
                }) if self.is_open => {
                    self.skipped_frame = Some((transaction, length));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Serves one client. An error closes the connection, and the client sends again every message
/// that has no response.
///
/// rsyslog removes a message from its disk queue when it sends it, and keeps it only in memory until
/// the response. So a node that cannot store messages takes no further ones, and keeps those it has.
pub async fn serve_session(
    input: &Input,
    pacer: &ReadPacer,
    mut client: BufferedConnection,
) -> anyhow::Result<()> {
    let gate = input.ingestor.gate.wait_until_open(Protocol::Relp);
    if input.shutdown.run_until_cancelled(gate).await.is_none() {
        return Ok(());
    }
    input.ingestor.check_storage().await?;
    let mut stream = input.open_stream(Protocol::Relp);
    let disk_failure = stream.disk_failure.insert(CancellationToken::new()).clone();
    let (mut session, mut window) = (Session::default(), WindowDetector::default());
    while !session.is_closed
        && let Some(is_open) = input
            .shutdown
            .run_until_cancelled(client.fill_buffer())
            .await
    {
        if !is_open? {
            return Ok(());
        }
        let decoded = session.handle_frames(&mut client.buffer, &input.ingestor);
        let message_count = session.messages.get_record_count();
        pacer.add_load(message_count * MESSAGE_OVERHEAD_BYTES);
        if message_count > 0 && window.record_batch(message_count, Instant::now(), pacer.max_pause)
        {
            pacer.skip_pause();
        }
        let mut ingestion = pin!(stream.ingest_batch(session.messages.take_batch()));
        if let Some(result) = disk_failure.run_until_cancelled(&mut ingestion).await {
            result?;
            client.connection.write_all(&session.responses).await?;
            client.connection.flush().await?;
        } else {
            // The client stops sending. Later iterations read what it has sent already.
            _ = client.connection.shutdown().await;
            let result = input.shutdown.run_until_cancelled(ingestion).await;
            result.context("the node is stopping")??;
        }
        session.responses.clear();
        decoded?;
    }
    // The client may have closed its end already.
    _ = client.connection.write_all(b"0 serverclose 0\n").await;
    _ = client.connection.shutdown().await;
    Ok(())
}
