//! The server side of RELP. A message gets its response only after its contributions are on disk.

use std::io::Write;

use anyhow::bail;
use bytes::Buf;
use tokio::io::AsyncWriteExt;

use super::framing::{RelpFrame, decode_relp_frame};
use super::{BufferedConnection, Input};
use crate::ingest::{BatchBuilder, Protocol};

#[derive(Default)]
struct Session {
    is_open: bool,
    is_closed: bool,
    messages: BatchBuilder,
    responses: Vec<u8>,
}

impl Session {
    fn handle_frame(&mut self, frame: &RelpFrame<'_>) -> anyhow::Result<()> {
        let offers;
        let response = match frame.command {
            b"open" => {
                self.is_open = true;
                // librelp offers version 0, although the specification starts at 1.
                let version =
                    u8::from(memchr::memmem::find(frame.data, b"relp_version=0").is_none());
                offers =
                    format!("200 OK\nrelp_version={version}\nrelp_software=hmesh\ncommands=syslog");
                &offers
            }
            // A rejected line gets 200 too, because sending it again could not change the result.
            b"syslog" if self.is_open => {
                self.messages.push_record(frame.data);
                "200 OK"
            }
            b"close" => {
                self.is_closed = true;
                ""
            }
            command => bail!("unexpected RELP command `{}`", command.escape_ascii()),
        };
        let separator = if response.is_empty() { "" } else { " " };
        Ok(writeln!(
            self.responses,
            "{} rsp {}{separator}{response}",
            frame.transaction,
            response.len()
        )?)
    }

    fn handle_frames(&mut self, buffer: &mut impl Buf) -> anyhow::Result<()> {
        while !self.is_closed
            && let Some((frame, length)) = decode_relp_frame(buffer.chunk())?
        {
            self.handle_frame(&frame)?;
            buffer.advance(length);
        }
        Ok(())
    }
}

/// Serves one client. An error closes the connection, and the client sends again every message
/// that has no response.
pub async fn serve_session(input: &Input, mut client: BufferedConnection) -> anyhow::Result<()> {
    let mut stream = input.open_stream(Protocol::Relp);
    let mut session = Session::default();
    while !session.is_closed
        && let Some(is_open) = input
            .shutdown
            .run_until_cancelled(client.fill_buffer())
            .await
    {
        if !is_open? {
            return Ok(());
        }
        let decoded = session.handle_frames(&mut client.buffer);
        stream.ingest_batch(session.messages.take_batch()).await?;
        client.connection.write_all(&session.responses).await?;
        client.connection.flush().await?;
        session.responses.clear();
        decoded?;
    }
    // The client may have closed its end already.
    _ = client.connection.write_all(b"0 serverclose 0\n").await;
    _ = client.connection.shutdown().await;
    Ok(())
}
