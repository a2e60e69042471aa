//! A client of the HTTP API of a node or console.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::StoredAlert;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::Url;

use crate::tls::build_http_client;

const LONG_POLL_SECONDS: u64 = 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(LONG_POLL_SECONDS + 40);

/// A reply whose status is not 2xx.
#[derive(Debug, thiserror::Error)]
#[error("the server answered {status}: {message}")]
pub struct StatusError {
    /// The status code.
    pub status: StatusCode,
    /// The `error` field of the body.
    pub message: String,
}

/// Sends authenticated requests to one server.
pub struct ApiClient {
    client: reqwest::Client,
    base_url: String,
    token: String,
}

impl ApiClient {
    /// Returns a client of the server at `base_url`. `ca_file` replaces the system's TLS roots.
    pub fn new(base_url: &str, token: &str, ca_file: Option<&Path>) -> anyhow::Result<Self> {
        let url = Url::parse(base_url)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.with_context(|| format!("{base_url:?} is not an http:// or https:// URL"))?;
        Ok(Self {
            client: build_http_client(&url, ca_file)?,
            base_url: base_url.trim_end_matches('/').to_owned(),
            token: token.trim_start_matches('\u{feff}').trim().to_owned(),
        })
    }

    /// Starts a request for `path`, which begins with a slash. Finish it with [`Self::send`].
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self
            .client
            .request(method, format!("{}{path}", self.base_url));
        request.bearer_auth(&self.token).timeout(REQUEST_TIMEOUT)
    }

    /// Sends `request`. A status other than 2xx is a [`StatusError`].
    pub async fn send(request: RequestBuilder) -> anyhow::Result<Response> {
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body: serde_json::Value = response.json().await.unwrap_or_default();
        let message = body["error"]
            .as_str()
            .unwrap_or("no reason given")
            .to_owned();
        Err(StatusError { status, message }.into())
    }

    /// Returns the body of `GET path`.
    pub async fn fetch_bytes(&self, path: &str) -> anyhow::Result<Vec<u8>> {
        let response = Self::send(self.build_request(Method::GET, path)).await?;
        Ok(response.bytes().await?.into())
    }

    /// Returns the parsed body of `GET path`.
    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        serde_json::from_slice(&self.fetch_bytes(path).await?)
            .with_context(|| format!("unexpected reply to GET {path}"))
    }
}

/// A position in a server's alerts. It returns to the start if the server's numbering restarts.
pub struct AlertCursor {
    store_id: Option<String>,
    after: u64,
}

#[derive(Deserialize)]
struct AlertPage {
    store_id: String,
    alerts: Vec<StoredAlert>,
}

impl AlertCursor {
    /// Returns the position just past the sequence `after`.
    pub fn new(after: u64) -> Self {
        Self {
            store_id: None,
            after,
        }
    }

    /// Returns the next alerts and advances past them. With `should_wait` it is a long poll.
    pub async fn fetch_next(
        &mut self,
        client: &ApiClient,
        should_wait: bool,
    ) -> anyhow::Result<Vec<StoredAlert>> {
        let wait_seconds = if should_wait { LONG_POLL_SECONDS } else { 0 };
        loop {
            let path = format!("/v1/alerts?after={}&wait={wait_seconds}", self.after);
            let page: AlertPage = client.fetch_json(&path).await?;
            let previous_store_id = self.store_id.replace(page.store_id);
            if previous_store_id.is_none() || previous_store_id == self.store_id {
                self.after = page
                    .alerts
                    .last()
                    .map_or(self.after, |last| last.sequence as u64);
                return Ok(page.alerts);
            }
            self.after = 0;
        }
    }
}
