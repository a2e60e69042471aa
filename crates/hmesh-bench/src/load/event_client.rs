//! `POST /v1/events` on one persistent HTTP/1.1 connection.
//!
//! The generator shares its cores with the nodes that it measures, and a general client costs more
//! than generating the events (journal/measurements/replication-cost.md).

use std::net::SocketAddr;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{AUTHORIZATION, HOST};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

pub(super) struct EventClient {
    address: SocketAddr,
    authorization: String,
    /// `None` during a request, so that a failed or cancelled one closes its connection.
    idle_sender: Option<SendRequest<Full<Bytes>>>,
}

impl EventClient {
    pub(super) fn new(address: SocketAddr, token: &str) -> Self {
        Self {
            address,
            authorization: format!("Bearer {token}"),
            idle_sender: None,
        }
    }

    /// Returns the status and the body of the response.
    pub(super) async fn post_events(&mut self, body: Bytes) -> anyhow::Result<(StatusCode, Bytes)> {
        let request = Request::post("/v1/events")
            .header(HOST, self.address.to_string())
            .header(AUTHORIZATION, &self.authorization)
            .body(Full::new(body))?;
        let mut sender = self.acquire_sender().await?;
        let (head, reply) = sender.send_request(request).await?.into_parts();
        let reply = reply.collect().await?.to_bytes();
        self.idle_sender = Some(sender);
        Ok((head.status, reply))
    }

    /// Returns `idle_sender`, or connects if there is none or the node has closed its connection.
    async fn acquire_sender(&mut self) -> anyhow::Result<SendRequest<Full<Bytes>>> {
        if let Some(mut sender) = self.idle_sender.take()
            && sender.ready().await.is_ok()
        {
            return Ok(sender);
        }
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        let (sender, connection) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}
