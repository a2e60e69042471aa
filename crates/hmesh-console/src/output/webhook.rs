//! Posts each alert as JSON.

use anyhow::{Context, anyhow};
use hmesh_alerts::OutboxEntry;
use reqwest::StatusCode;
use reqwest::header::{HeaderMap, HeaderName};
use url::Url;

use super::{OutputConfig, SEND_TIMEOUT};
use crate::tls::build_http_client;

pub struct WebhookSender {
    client: reqwest::Client,
    url: Url,
    headers: HeaderMap,
}

impl WebhookSender {
    pub fn new(config: &OutputConfig) -> anyhow::Result<Self> {
        let mut headers = HeaderMap::new();
        for (name, value) in &config.headers {
            let describe = || format!("header {name:?}");
            headers.insert(
                HeaderName::try_from(name).with_context(describe)?,
                value.parse().with_context(describe)?,
            );
        }
        let url = config.url.url.clone();
        let client = build_http_client(&url, config.ca_file.as_deref())?;
        Ok(Self {
            client,
            url,
            headers,
        })
    }

    /// Returns a result for each entry, up to the first that finds the receiver unavailable.
    pub async fn send_batch(&self, entries: &[OutboxEntry]) -> Vec<anyhow::Result<()>> {
        let mut results = Vec::new();
        for entry in entries {
            let request = (self.client.post(self.url.clone()))
                .headers(self.headers.clone())
                .header("Idempotency-Key", &entry.stored.alert.id)
                .json(&entry.stored)
                .timeout(SEND_TIMEOUT);
            let status = request.send().await.map(|response| response.status());
            let is_unavailable = matches!(
                status,
                Err(_) | Ok(StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
            );
            results.push(match status {
                Ok(status) if status.is_success() => Ok(()),
                Ok(status) => Err(anyhow!("the receiver answered {status}")),
                // The URL of a webhook is often its secret.
                Err(error) => Err(error.without_url().into()),
            });
            if is_unavailable {
                break;
            }
        }
        results
    }
}
