//! Posts each alert as JSON.

use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use hmesh_alerts::StoredAlert;
use reqwest::StatusCode;
use reqwest::header::{HeaderMap, HeaderName, RETRY_AFTER};
use url::Url;

use super::webhook_body::build_body;
use super::{DeliveryFailure, FailureKind, OutputConfig, SEND_TIMEOUT, WebhookFormat};
use crate::tls::build_http_client;

/// Bounds the effect of a receiver's mistaken `Retry-After`.
const MAX_REQUESTED_DELAY: Duration = Duration::from_secs(3600);

pub struct WebhookSender {
    client: reqwest::Client,
    url: Url,
    format: Option<WebhookFormat>,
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
            format: config.format,
            headers,
        })
    }

    pub async fn send_alert(&self, stored: &StoredAlert) -> Result<(), DeliveryFailure> {
        let request = (self.client.post(self.url.clone()))
            .headers(self.headers.clone())
            .header("Idempotency-Key", stored.format_message_key())
            .timeout(SEND_TIMEOUT);
        let request = match self.format {
            None => request.json(stored),
            Some(format) => request.json(&build_body(format, stored)),
        };
        // The URL of a webhook is often its secret.
        let response = request.send().await.map_err(|error| {
            let error = error.without_url();
            match error.is_connect() {
                true => DeliveryFailure::from_connect_error(error.into()),
                false => anyhow!(error).into(),
            }
        })?;
        let status = response.status();
        if status.is_success() {
            return Ok(());
        }
        let requested_delay = parse_retry_after(response.headers()).unwrap_or_default();
        let kind = if status == StatusCode::TOO_MANY_REQUESTS || !requested_delay.is_zero() {
            FailureKind::Unavailable(requested_delay.min(MAX_REQUESTED_DELAY))
        } else if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT {
            FailureKind::Transient
        } else {
            FailureKind::Refused
        };
        let error = anyhow!("the receiver answered {status}");
        Err(DeliveryFailure { error, kind })
    }
}

/// Reads a number of seconds or a date.
fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => httpdate::parse_http_date(text)
            .ok()?
            .duration_since(SystemTime::now())
            .ok(),
    }
}
