//! The client's side of RELP, whose receiver answers each message.

use anyhow::{Context, anyhow, ensure};
use hmesh_ingest::framing::decode_relp_frame;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::syslog::run_with_timeout;
use super::{CONNECT_TIMEOUT, DeliveryFailure, FailureKind, SEND_TIMEOUT, quote_reply};

/// librelp implements version 0, although the specification starts at 1.
const OFFERS: &str = "relp_version=0\nrelp_software=hmesh\ncommands=syslog";
const OPEN_TRANSACTION: usize = 1;

struct Session<S> {
    stream: S,
    input: Vec<u8>,
    last_transaction: usize,
}

/// Sends `messages` in one session, and succeeds if the receiver has accepted each of them.
pub async fn send_messages(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    messages: &[String],
) -> Result<(), DeliveryFailure> {
    let mut session = Session {
        stream,
        input: Vec::new(),
        last_transaction: OPEN_TRANSACTION - 1,
    };
    // A proxy without a backend accepts the connection, but cannot answer.
    let opening = session.run_commands("open", &[OFFERS]);
    match run_with_timeout(CONNECT_TIMEOUT, "answer to RELP's open", opening).await {
        Ok(None) => {}
        Ok(Some(error)) | Err(error) => return Err(DeliveryFailure::from_connect_error(error)),
    }
    let sending = session.run_commands("syslog", messages);
    if let Some(error) = run_with_timeout(SEND_TIMEOUT, "RELP response", sending).await? {
        let kind = FailureKind::Refused;
        return Err(DeliveryFailure { error, kind });
    }
    // The messages are delivered whatever follows, but a receiver logs a session that just ends.
    let closing = async {
        session.run_commands("close", &[""]).await?;
        anyhow::Ok(session.stream.shutdown().await?)
    };
    _ = tokio::time::timeout(CONNECT_TIMEOUT / 10, closing).await;
    Ok(())
}

impl<S: AsyncRead + AsyncWrite + Unpin> Session<S> {
    /// Sends `command` with each of `items`, and waits for all responses. Returns the first refusal.
    async fn run_commands(
        &mut self,
        command: &str,
        items: &[impl AsRef<str>],
    ) -> anyhow::Result<Option<anyhow::Error>> {
        let (mut output, mut pending) = (String::new(), Vec::new());
        for data in items.iter().map(AsRef::as_ref) {
            self.last_transaction += 1;
            let (number, separator) = (
                self.last_transaction,
                if data.is_empty() { "" } else { " " },
            );
            output += &format!("{number} {command} {}{separator}{data}\n", data.len());
            pending.push(number);
        }
        self.stream.write_all(output.as_bytes()).await?;
        self.stream.flush().await?;
        while !pending.is_empty() {
            let Some((frame, length)) = decode_relp_frame(&self.input)? else {
                let length = self.stream.read_buf(&mut self.input).await?;
                ensure!(length > 0, "the receiver closed the RELP session");
                continue;
            };
            ensure!(
                frame.command != b"serverclose",
                "the receiver closed the RELP session"
            );
            let index = (pending
                .iter()
                .position(|number| *number == frame.transaction))
            .filter(|_| frame.command == b"rsp")
            .with_context(|| format!("unexpected RELP frame number {}", frame.transaction))?;
            if !frame.data.starts_with(b"200") {
                let reply = quote_reply(&String::from_utf8_lossy(frame.data));
                return Ok(Some(anyhow!(
                    "the receiver answered RELP's {command} with {reply}"
                )));
            }
            pending.swap_remove(index);
            self.input.drain(..length);
        }
        Ok(None)
    }
}
