//! The outputs of nodes and consoles. They deliver every message at least once to each receiver that
//! acknowledges, and send it to the others.

mod batch;
mod cef;
mod config;
#[cfg(test)]
mod failure_tests;
mod lease;
mod level_filter;
mod progress;
mod relp;
#[cfg(test)]
mod relp_tests;
mod schedule;
mod service;
mod smtp;
mod smtp_session;
#[cfg(test)]
mod smtp_tests;
mod splunk;
mod syslog;
#[cfg(test)]
mod tests;
mod text;
mod tls;
mod udp;
mod webhook;
mod webhook_body;
#[cfg(test)]
mod webhook_tests;
mod yield_timeout;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use hmesh_alerts::{AlertStore, MessageKind, Outbox, OutboxEntry, StoreError};
use hmesh_proto::{Metric, Metrics};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use url::Url;

use self::config::Protocol;
pub use self::config::{OutputConfig, OutputUrl, WebhookFormat};
use self::lease::Lease;
use self::level_filter::LevelFilter;
use self::schedule::{Schedule, classify_entry};
pub use self::service::{OutputSettings, check_outputs, start_outputs};
use self::smtp::SmtpSender;
use self::syslog::SyslogSender;
pub use self::tls::build_http_client;
use self::webhook::WebhookSender;

/// The most entries of one class that an output loads at once.
const BATCH_SIZE: u32 = 64;
/// The same for UDP, where each batch waits for ICMP errors.
const UDP_BATCH_SIZE: u32 = 1024;
const SEND_TIMEOUT: Duration = Duration::from_secs(15);
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// An unverified alert waits this long for the rest of its proof, so that it is usually sent once.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);

/// What a failed delivery shows about the next one.
#[derive(Clone, Copy, PartialEq)]
enum FailureKind {
    /// The receiver is unreachable or overloaded, whatever the alert. It asked for no request
    /// during the given time, which may be zero.
    Unavailable(Duration),
    /// The cause may be the receiver or the alert.
    Transient,
    /// The receiver rejected the request itself, so a retry will probably fail too.
    Refused,
}

/// A failed delivery.
struct DeliveryFailure {
    error: anyhow::Error,
    kind: FailureKind,
}

impl DeliveryFailure {
    fn from_connect_error(error: anyhow::Error) -> Self {
        let kind = FailureKind::Unavailable(Duration::ZERO);
        Self { error, kind }
    }

    fn from_refusal(error: anyhow::Error) -> Self {
        let kind = FailureKind::Refused;
        Self { error, kind }
    }
}

impl From<anyhow::Error> for DeliveryFailure {
    fn from(error: anyhow::Error) -> Self {
        let kind = FailureKind::Transient;
        Self { error, kind }
    }
}

enum Sender {
    Webhook(WebhookSender),
    Syslog(SyslogSender),
    Smtp(SmtpSender),
}

impl Sender {
    /// Validates `config`. `host_name` is the sender's name in syslog headers.
    fn new(config: &OutputConfig, host_name: &str) -> anyhow::Result<Self> {
        config.check_keys()?;
        match config.url.protocol {
            Protocol::Webhook => WebhookSender::new(config).map(Self::Webhook),
            protocol if protocol.is_smtp() => SmtpSender::new(config).map(Self::Smtp),
            _ => SyslogSender::new(config, host_name).map(Self::Syslog),
        }
    }

    /// Returns the most entries of the next attempt.
    fn get_batch_limit(&self) -> usize {
        match self {
            Self::Webhook(_) | Self::Smtp(_) => 1,
            Self::Syslog(sender) => sender.get_batch_limit(),
        }
    }
}

/// The process that has the outputs.
struct Server {
    store: AlertStore,
    name: String,
    is_console: bool,
    page_url: Url,
}

/// One receiver's durable queue of one kind of messages.
struct OutputQueue {
    name: String,
    store: AlertStore,
    outbox: Outbox,
    sender: Arc<Sender>,
    page_url: Url,
    /// `None` without a mesh, as in tests.
    lease: Option<Lease>,
    /// Held during a batch. The queue that replaces this one at a reload shares it, and the two totals.
    batch_lock: Arc<tokio::sync::Mutex<()>>,
    /// Ends the queue after the attempt in progress.
    stop: CancellationToken,
    /// Whether the receiver confirms each message. Otherwise a sent one may not be delivered.
    is_acknowledged: bool,
    sent_count: Arc<AtomicU64>,
    failure_count: Arc<AtomicU64>,
    pending_count: AtomicU64,
}

/// Returns the start of a receiver's `reply`, for an error message.
fn quote_reply(reply: &str) -> String {
    const MAX_QUOTED_BYTES: usize = 500;
    let reply = reply.trim();
    format!(
        "{:?}",
        &reply[..reply.floor_char_boundary(MAX_QUOTED_BYTES)]
    )
}

/// Returns the rest of the [`VERIFICATION_TIMEOUT`] of an unverified alert.
fn get_verification_delay(entry: &OutboxEntry) -> Option<Duration> {
    let stored = entry.message.as_alert()?;
    let received_at = UNIX_EPOCH + Duration::from_millis(stored.received_at.0.try_into().ok()?);
    let delay = VERIFICATION_TIMEOUT.checked_sub(received_at.elapsed().ok()?);
    delay.filter(|_| !stored.alert.verified && !stored.withdrawn)
}

impl OutputQueue {
    fn new(
        config: &OutputConfig,
        kind: MessageKind,
        sender: Arc<Sender>,
        server: &Server,
    ) -> anyhow::Result<Self> {
        let (filter, store) = (LevelFilter::new(config)?, server.store.clone());
        let address = config.format_address(server.is_console.then_some(&server.name));
        let is_selected = move |alert: &_| filter.is_sent(alert);
        Ok(Self {
            name: config.name.clone(),
            outbox: Outbox::for_receiver(
                store.clone(),
                config.name.clone(),
                &address,
                kind,
                is_selected,
            ),
            store,
            sender,
            page_url: server.page_url.clone(),
            lease: None,
            batch_lock: Default::default(),
            is_acknowledged: config.url.protocol.is_acknowledged(),
            stop: CancellationToken::new(),
            sent_count: Arc::default(),
            failure_count: Arc::default(),
            pending_count: 0.into(),
        })
    }

    /// Delivers messages until `stop` is cancelled.
    async fn run(self: Arc<Self>) {
        let follow_peers = async {
            if let Some(lease) = &self.lease {
                lease.follow_peers().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = follow_peers => {}
            () = self.deliver_messages() => {}
        }
    }

    async fn deliver_messages(&self) {
        if let Some(lease) = &self.lease {
            (self.stop.run_until_cancelled(lease.wait_until_connected())).await;
        }
        let mut revision = self.store.watch_revision();
        let mut schedule = Schedule::default();
        while !self.stop.is_cancelled() {
            let result = self.deliver_batch(&mut schedule).await;
            let wait_until_due = async {
                match result {
                    Ok(Some(deadline)) => {
                        drop(tokio::time::timeout_at(deadline, revision.changed()).await)
                    }
                    Ok(None) => drop(revision.changed().await),
                    Err(error) => {
                        tracing::error!(output = self.name, %error, "cannot update the outbox");
                        tokio::time::sleep(MAX_RETRY_DELAY).await;
                    }
                }
            };
            self.stop.run_until_cancelled(wait_until_due).await;
        }
    }

    /// Sends one batch if it is due. Returns when to call again, or `None` if the outbox is empty.
    async fn deliver_batch(&self, schedule: &mut Schedule) -> Result<Option<Instant>, StoreError> {
        let _guard = self.batch_lock.lock().await;
        let limit = match &*self.sender {
            Sender::Syslog(sender) if sender.is_udp() => UDP_BATCH_SIZE,
            _ => BATCH_SIZE,
        };
        let mut entries = self.outbox.load_entries(limit).await?;
        self.pending_count
            .store(self.outbox.count_entries().await? as u64, Relaxed);
        if let Some(lease) = self.lease.as_ref().filter(|_| entries.is_empty()) {
            lease.yield_timeout.lock().reset_doublings();
        }
        let now = Instant::now();
        let get_due_time = |entry: &OutboxEntry| {
            let delay = get_verification_delay(entry).unwrap_or_default();
            schedule.get_due_time(entry).max(now + delay)
        };
        let next_due_time = entries.iter().map(get_due_time).min();
        entries.retain(|entry| get_due_time(entry) <= now);
        let due_classes = entries.iter().map(classify_entry).collect();
        let Some(class) = schedule.select_class(&due_classes, now) else {
            return Ok(next_due_time);
        };
        entries.retain(|entry| classify_entry(entry) == class);
        let is_shared = batch::is_shared(&entries[0].message);
        entries.retain(|entry| batch::is_shared(&entry.message) == is_shared);
        if let Some(lease) = self.get_lease(&entries)
            && !lease.acquire(&self.list_claim_keys(&entries)).await
        {
            return Ok(Some(Instant::now() + lease::RETRY_INTERVAL));
        }
        let (entry_count, results) = self.send_batch(entries).await?;
        schedule.record_duration(class, now, Instant::now());
        if !results.is_empty() {
            schedule.record_results(class, entry_count, &results);
        }
        Ok(Some(Instant::now()))
    }
}

/// Returns the sums over `outputs`.
fn collect_metrics(outputs: &[Arc<OutputQueue>]) -> Metrics {
    let build_metric = |name, help, select: fn(&OutputQueue) -> Option<&AtomicU64>| {
        let values = outputs
            .iter()
            .filter_map(|output| Some(select(output)?.load(Relaxed)));
        Metric {
            name,
            help,
            value: values.sum::<u64>() as f64,
        }
    };
    Metrics {
        counters: vec![
            build_metric(
                "output_delivered_alerts",
                "Alerts that the receivers of outputs acknowledged",
                |output| output.is_acknowledged.then_some(&*output.sent_count),
            ),
            build_metric(
                "output_unacknowledged_alerts",
                "Alerts that were sent over syslog, which has no acknowledgement",
                |output| (!output.is_acknowledged).then_some(&*output.sent_count),
            ),
            build_metric("output_failures", "Failed delivery attempts", |output| {
                Some(&output.failure_count)
            }),
        ],
        gauges: vec![build_metric(
            "output_pending_alerts",
            "Alerts that outputs have yet to deliver",
            |output| Some(&output.pending_count),
        )],
        ..Metrics::default()
    }
}
