//! Posts each message as JSON.

use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use reqwest::header::{CONTENT_LENGTH, HeaderMap, HeaderName, RETRY_AFTER};
use reqwest::{Body, Request, StatusCode};
use tokio::sync::Mutex;
use tokio::time::Instant;
use url::Url;

use super::progress::ConnectionProgress;
use super::text::{LinkedMessage, Template};
use super::webhook_body::build_body;
use super::{DeliveryFailure, FailureKind, OutputConfig, SEND_TIMEOUT, WebhookFormat, quote_reply};
use crate::tls::build_http_client;

/// Bounds the effect of a receiver's mistaken `Retry-After`.
const MAX_REQUESTED_DELAY: Duration = Duration::from_secs(3600);
/// Slack allows one message a second, and Teams 60 in 30 s. The rest is for the network's jitter.
const SLACK_INTERVAL: Duration = Duration::from_millis(1050);
const TEAMS_INTERVAL: Duration = Duration::from_millis(550);
/// A Teams connector answers 200, and states the real status after this text in the body.
const TEAMS_ERROR_MARKER: &str = "returned HTTP error ";
const TEAMS_FAILURE_MARKER: &str = "Webhook message delivery failed";
const MAX_REPLY_BYTES: usize = 8 << 10;
/// A shorter part of a URL or a header is no secret, and may be a word of a reply.
const MIN_SECRET_BYTES: usize = 12;

pub struct WebhookSender {
    client: reqwest::Client,
    url: Url,
    format: Option<WebhookFormat>,
    template: Option<Template>,
    headers: HeaderMap,
    /// The earliest time of the next request.
    next_request: Mutex<Instant>,
}

/// Returns `request` with a body that updates `progress`. The client reads it once it has a connection.
fn track_connection(mut request: Request, progress: &ConnectionProgress) -> Request {
    let bytes = request.body().and_then(Body::as_bytes).unwrap_or_default();
    let (bytes, progress) = (Bytes::copy_from_slice(bytes), progress.clone());
    (request.headers_mut()).insert(CONTENT_LENGTH, bytes.len().into());
    progress.start_connecting();
    *request.body_mut() = Some(Body::wrap(Full::new(bytes).map_frame(move |frame| {
        progress.finish_connecting();
        frame
    })));
    request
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
            template: (config
                .template
                .clone()
                .map(|fields| Template::compile(fields.into())))
            .transpose()?,
            headers,
            next_request: Mutex::new(Instant::now()),
        })
    }

    async fn wait_for_rate_limit(&self) {
        let interval = match self.format {
            Some(WebhookFormat::Slack) => SLACK_INTERVAL,
            Some(WebhookFormat::Teams) => TEAMS_INTERVAL,
            _ => return,
        };
        let mut next_request = self.next_request.lock().await;
        tokio::time::sleep_until(*next_request).await;
        *next_request = Instant::now() + interval;
    }

    /// Removes the secrets of the request from `reply`, since an error page may repeat them.
    fn redact_secrets(&self, reply: String) -> String {
        let header_values = self.headers.values().flat_map(|value| value.to_str());
        let parts = [self.url.as_str()].into_iter().chain(header_values);
        (parts.flat_map(|part| part.split(['/', '?', '&', '=', ':', '@', ' '])))
            .filter(|part| part.len() >= MIN_SECRET_BYTES)
            .fold(reply, |reply, secret| reply.replace(secret, "[redacted]"))
    }

    pub async fn send_message(
        &self,
        linked: &LinkedMessage<'_>,
        progress: &ConnectionProgress,
    ) -> Result<(), DeliveryFailure> {
        self.wait_for_rate_limit().await;
        let request = (self.client.post(self.url.clone()))
            .headers(self.headers.clone())
            .header("Idempotency-Key", linked.message.format_key())
            .timeout(SEND_TIMEOUT);
        let request = request.json(&match (self.format, &self.template) {
            (Some(format), _) => build_body(format, linked),
            (None, Some(template)) => template
                .render(linked)
                .map_err(DeliveryFailure::from_refusal)?,
            (None, None) => linked.to_json(),
        });
        let response = async {
            self.client
                .execute(track_connection(request.build()?, progress))
                .await
        };
        // The URL of a webhook is often its secret.
        let response = response.await.map_err(|error| {
            let error = error.without_url();
            match error.is_connect() {
                true => DeliveryFailure::from_connect_error(error.into()),
                false => anyhow!(error).into(),
            }
        })?;
        let (mut status, is_teams) = (
            response.status(),
            matches!(self.format, Some(WebhookFormat::Teams)),
        );
        if status.is_success() && !is_teams {
            return Ok(());
        }
        let requested_delay = parse_retry_after(response.headers()).unwrap_or_default();
        let reply = read_reply(response).await;
        if status.is_success() {
            let reply =
                (reply.as_ref()).map_err(|error| anyhow!("cannot read the reply: {error}"))?;
            match find_teams_error(reply) {
                Some(error_status) => status = error_status,
                None => return Ok(()),
            }
        }
        let kind = if status == StatusCode::TOO_MANY_REQUESTS || !requested_delay.is_zero() {
            FailureKind::Unavailable(requested_delay.min(MAX_REQUESTED_DELAY))
        } else if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT {
            FailureKind::Transient
        } else {
            FailureKind::Refused
        };
        let reply = quote_reply(&self.redact_secrets(reply.unwrap_or_default()));
        let error = anyhow!("the receiver answered {status}: {reply}");
        Err(DeliveryFailure { error, kind })
    }
}

/// Returns the start of the body.
async fn read_reply(mut response: reqwest::Response) -> reqwest::Result<String> {
    let mut bytes = Vec::new();
    while bytes.len() < MAX_REPLY_BYTES
        && let Some(chunk) = (response.chunk().await).map_err(reqwest::Error::without_url)?
    {
        bytes.extend(chunk);
    }
    Ok(String::from_utf8_lossy(&bytes).into())
}

fn find_teams_error(reply: &str) -> Option<StatusCode> {
    let stated = (reply.split_once(TEAMS_ERROR_MARKER))
        .and_then(|(_, rest)| StatusCode::from_bytes(rest.as_bytes().get(..3)?).ok());
    stated.or(reply
        .contains(TEAMS_FAILURE_MARKER)
        .then_some(StatusCode::BAD_GATEWAY))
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
