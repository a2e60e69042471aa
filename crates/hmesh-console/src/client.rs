//! A client of the HTTP API of a node or console.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::StoredAlert;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::Url;

use hmesh_output::build_http_client;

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
    /// The query parameter that selects the next alerts.
    position: String,
    store_id: Option<String>,
}

#[derive(Deserialize)]
struct AlertPage {
    store_id: String,
    /// Release 0.2 has none.
    cursor: Option<String>,
    alerts: Vec<StoredAlert>,
}

impl AlertCursor {
    /// Returns the position just past the sequence `after`.
    pub fn new(after: u64) -> Self {
        Self {
            position: format!("after={after}"),
            store_id: None,
        }
    }

    /// Returns the next alerts and advances past them. With `should_wait` it is a long poll.
    pub async fn fetch_next(
        &mut self,
        client: &ApiClient,
        should_wait: bool,
    ) -> anyhow::Result<Vec<StoredAlert>> {
        let wait_seconds = if should_wait { LONG_POLL_SECONDS } else { 0 };
        let is_gone = |error: &StatusError| error.status == StatusCode::GONE;
        loop {
            let path = format!("/v1/alerts?{}&wait={wait_seconds}", self.position);
            let page: AlertPage = match client.fetch_json(&path).await {
                Err(error)
                    if self.store_id.is_some() && error.downcast_ref().is_some_and(is_gone) =>
                {
                    *self = Self::new(0);
                    continue;
                }
                page => page?,
            };
            let former_store_id = self.store_id.replace(page.store_id);
            match (page.cursor, page.alerts.last()) {
                (Some(cursor), _)
                    if former_store_id.is_none() || self.position.starts_with("cursor") =>
                {
                    self.position = format!("cursor={cursor}");
                }
                _ if former_store_id.is_some() && former_store_id != self.store_id => {
                    *self = Self::new(0);
                    continue;
                }
                (_, Some(last)) => self.position = format!("after={}", last.sequence),
                (_, None) => {}
            }
            return Ok(page.alerts);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use axum::extract::RawQuery;
    use hmesh_alerts::testing::build_alert;

    use super::*;

    #[tokio::test]
    async fn a_cursor_notices_a_rollback_under_the_same_store_id() {
        // The server's alerts, one letter each, or `None` while it is down. Its cursor is the letters that it has served.
        let state = Arc::new(Mutex::new(None::<&str>));
        let served = state.clone();
        let list_alerts = async move |RawQuery(query): RawQuery| {
            let query = query.unwrap();
            let names = (*served.lock().unwrap()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
            let cursor = query
                .strip_prefix("cursor=")
                .map_or("", |rest| rest.split('&').next().unwrap());
            let unread = names.strip_prefix(cursor).ok_or(StatusCode::GONE)?;
            let alerts = (unread.matches(|_| true))
                .map(|name| StoredAlert::new(1, build_alert(name, 1), Default::default()));
            let page = serde_json::json!({"store_id": "same", "cursor": names, "alerts": Vec::from_iter(alerts)});
            Ok::<_, StatusCode>(axum::Json(page))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().route("/v1/alerts", axum::routing::get(list_alerts));
        tokio::spawn(axum::serve(listener, router).into_future());
        let client = ApiClient::new(&url, "token", None).unwrap();
        let mut cursor = AlertCursor::new(0);
        for (names, expected_count) in [("ab", 2), ("abc", 1), ("ade", 3), ("a", 1)] {
            *state.lock().unwrap() = Some(names);
            let alerts = cursor.fetch_next(&client, false).await.unwrap();
            assert_eq!(alerts.len(), expected_count);
            *state.lock().unwrap() = None;
            assert!(cursor.fetch_next(&client, false).await.is_err());
        }
    }
}
