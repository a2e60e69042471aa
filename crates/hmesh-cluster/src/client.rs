//! A blocking client of the HTTP API of one node or console.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use jiff::Timestamp;
use reqwest::StatusCode;
use reqwest::blocking::{RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The longest time for which a starting node holds back its network inputs.
const START_GATE_TIMEOUT: Duration = Duration::from_secs(30);
const START_GATE_POLL_INTERVAL: Duration = Duration::from_millis(50);

const ALERT_PAGE_LIMIT: usize = 1_000;

/// The fields of an alert that checks use.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// The position in the answering store.
    pub sequence: u64,
    /// The hash of the episode.
    pub id: String,
    /// The correlation rule's name.
    pub rule: String,
    /// The rule's level.
    pub level: String,
    /// The value of each `group-by` field.
    pub entity: BTreeMap<String, String>,
    /// The event time at which the condition holds.
    pub event_time: Timestamp,
    /// When a node decided.
    pub detected_at: Timestamp,
    /// When the answering server stored the alert.
    pub received_at: Timestamp,
    /// The node that decided.
    pub detected_by: String,
    /// The score at `event_time`.
    pub score: f64,
    /// The nodes that supplied the evidence.
    pub sources: Vec<String>,
}

impl Alert {
    /// Returns the entity's values, comma-separated.
    pub fn format_entity(&self) -> String {
        Vec::from_iter(self.entity.values().cloned()).join(",")
    }
}

/// The reply to `GET /v1/alerts`.
#[derive(Debug, Deserialize)]
pub struct AlertPage {
    /// Changes when sequence numbers restart.
    pub store_id: String,
    /// In sequence order.
    pub alerts: Vec<Alert>,
}

/// The reply to `GET /v1/status`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct NodeStatus {
    /// Whether the node has caught up.
    pub ready: bool,
    /// The live nodes of its site, itself included.
    pub members_alive: usize,
}

/// The reply to `POST /v1/events`.
#[derive(Debug, Deserialize)]
pub struct Acknowledgement {
    accepted: usize,
    rejected: Vec<serde_json::Value>,
}

impl Acknowledgement {
    /// Fails unless the node accepted `line_count` lines.
    pub fn ensure_accepted(&self, line_count: usize) -> anyhow::Result<()> {
        let first_rejection = self.rejected.first().cloned().unwrap_or_default();
        ensure!(
            self.accepted == line_count,
            "{} of {line_count} events were accepted: {first_rejection}",
            self.accepted
        );
        Ok(())
    }
}

/// The HTTP API of one member of a cluster.
pub struct Client<'a> {
    pub(crate) http: &'a reqwest::blocking::Client,
    pub(crate) token: &'a str,
    /// The base URL of the member.
    pub url: String,
    pub(crate) timeout: Duration,
}

impl Client<'_> {
    /// Replaces the timeout of each request.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Builds an authorized request for `path`, which may have a query string.
    pub fn build_request(&self, method: reqwest::Method, path: &str) -> RequestBuilder {
        self.http
            .request(method, format!("{}{path}", self.url))
            .bearer_auth(self.token)
            .timeout(self.timeout)
    }

    /// Gets `path`, and decodes the reply.
    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_str(&self.get_text(path)?)?)
    }

    /// Gets `path`.
    pub fn get_text(&self, path: &str) -> anyhow::Result<String> {
        Ok(send_request(self.build_request(reqwest::Method::GET, path))?.text()?)
    }

    /// Posts `lines`, and fails unless all of them are acknowledged.
    ///
    /// A starting node answers 503 until it has the newest rule pack, so that answer is retried.
    pub fn post_events(&self, lines: &[String]) -> anyhow::Result<()> {
        let deadline = Instant::now() + START_GATE_TIMEOUT;
        let response = loop {
            let request = self.build_request(reqwest::Method::POST, "/v1/events");
            let response = request.body(lines.join("\n")).send()?;
            if response.status() != StatusCode::SERVICE_UNAVAILABLE || Instant::now() > deadline {
                break response;
            }
            std::thread::sleep(START_GATE_POLL_INTERVAL);
        };
        check_response(response)?
            .json::<Acknowledgement>()?
            .ensure_accepted(lines.len())
    }

    /// Gets the status.
    pub fn get_status(&self) -> anyhow::Result<NodeStatus> {
        self.get_json("/v1/status")
    }

    /// Gets the alerts after sequence number `after`, and waits up to `wait_s` for the first.
    pub fn get_alert_page(&self, after: u64, wait_s: u32) -> anyhow::Result<AlertPage> {
        self.get_json(&format!(
            "/v1/alerts?after={after}&limit={ALERT_PAGE_LIMIT}&wait={wait_s}"
        ))
    }

    /// Returns the first alert for `entity` that is listed within `timeout`.
    pub fn wait_for_alert(&self, entity: &str, timeout: Duration) -> Option<Alert> {
        let mut found = None;
        crate::wait_until(timeout, || {
            let mut alerts = self.list_alerts().into_iter().flatten();
            found = alerts.find(|alert| alert.format_entity() == entity);
            found.is_some()
        });
        found
    }

    /// Gets all alerts.
    pub fn list_alerts(&self) -> anyhow::Result<Vec<Alert>> {
        let mut alerts: Vec<Alert> = Vec::new();
        loop {
            let page = self.get_alert_page(alerts.last().map_or(0, |last| last.sequence), 0)?;
            if page.alerts.is_empty() {
                return Ok(alerts);
            }
            alerts.extend(page.alerts);
        }
    }
}

fn send_request(request: RequestBuilder) -> anyhow::Result<Response> {
    check_response(request.send()?)
}

fn check_response(response: Response) -> anyhow::Result<Response> {
    let (status, url) = (response.status(), response.url().clone());
    if !status.is_success() {
        bail!("{url} answered {status}: {}", response.text()?);
    }
    Ok(response)
}

/// Sums the samples of metric `name` in Prometheus `text` whose labels contain `label`.
pub fn sum_metric(text: &str, name: &str, label: &str) -> f64 {
    text.lines()
        .filter_map(|line| line.strip_prefix(name))
        .filter(|rest| rest.starts_with([' ', '{']) && rest.contains(label))
        .filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok())
        .sum()
}
