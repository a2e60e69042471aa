//! `POST /v1/events` on one persistent HTTP/1.1 connection.
//!
//! The generator shares its cores with the nodes that it measures, and a general client costs more
//! than generating the events (journal/replication-cost.md).

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use bytes::Buf;
use reqwest::StatusCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAX_HEADER_COUNT: usize = 16;
const USUAL_RESPONSE_BYTES: usize = 512;

pub(super) struct EventClient {
    address: SocketAddr,
    /// The request head up to the value of `content-length`.
    head_prefix: String,
    /// `None` during a request, so that a failed or cancelled one closes its connection.
    idle_stream: Option<TcpStream>,
}

impl EventClient {
    pub(super) fn new(address: SocketAddr, token: &str) -> Self {
        Self {
            address,
            head_prefix: format!(
                "POST /v1/events HTTP/1.1\r\nauthorization: Bearer {token}\r\naccept: */*\r\n\
                 host: {address}\r\ncontent-length: "
            ),
            idle_stream: None,
        }
    }

    /// Returns the status and the body of the response.
    pub(super) async fn post_events(
        &mut self,
        body: &[u8],
    ) -> anyhow::Result<(StatusCode, Vec<u8>)> {
        let mut stream = match self.idle_stream.take() {
            Some(stream) => stream,
            None => {
                let stream = TcpStream::connect(self.address).await?;
                stream.set_nodelay(true)?;
                stream
            }
        };
        let head = format!("{}{}\r\n\r\n", self.head_prefix, body.len());
        let mut request = Buf::chain(head.as_bytes(), body);
        stream.write_all_buf(&mut request).await?;
        let mut received = Vec::with_capacity(USUAL_RESPONSE_BYTES);
        loop {
            let byte_count = stream.read_buf(&mut received).await?;
            ensure!(byte_count > 0, "connection closed before the response");
            if let Some((status, reply)) = parse_response(&received)? {
                // A node may close the connection after a refusal.
                self.idle_stream = status.is_success().then_some(stream);
                return Ok((status, reply.to_vec()));
            }
        }
    }
}

/// Returns the status and the body, or `None` while `received` is incomplete.
fn parse_response(received: &[u8]) -> anyhow::Result<Option<(StatusCode, &[u8])>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = response.parse(received)? else {
        return Ok(None);
    };
    let status = StatusCode::from_u16(response.code.unwrap_or_default())?;
    let length = (response.headers.iter())
        .find(|header| header.name.eq_ignore_ascii_case("content-length"))
        .context("response has no content-length")?;
    let body_bytes: usize = str::from_utf8(length.value)?.parse()?;
    let body = received[head_bytes..].get(..body_bytes);
    Ok(body.map(|body| (status, body)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_complete_only_with_its_last_byte() {
        let response = b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 2\r\n\r\n{}";
        for length in 0..response.len() {
            assert_eq!(parse_response(&response[..length]).unwrap(), None);
        }
        let expected = (StatusCode::TOO_MANY_REQUESTS, &b"{}"[..]);
        assert_eq!(parse_response(response).unwrap(), Some(expected));
    }
}
