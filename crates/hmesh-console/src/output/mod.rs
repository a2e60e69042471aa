//! Delivers every alert at least once to each configured receiver.

mod cef;
mod config;
mod syslog;
#[cfg(test)]
mod tests;
mod webhook;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use hmesh_alerts::{AlertStore, Outbox, StoreError};
use hmesh_proto::{Metric, Metrics};
use tokio::time::Instant;

use self::config::Protocol;
pub use self::config::{OutputConfig, OutputUrl};
use self::syslog::SyslogSender;
use self::webhook::WebhookSender;

/// The most alerts that a crash makes an output send again.
const BATCH_SIZE: u32 = 64;
const SEND_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);

enum Sender {
    Webhook(WebhookSender),
    Syslog(SyslogSender),
}

/// One receiver with its durable queue.
pub struct Output {
    name: String,
    store: AlertStore,
    outbox: Outbox,
    sender: Sender,
    delivered_count: AtomicU64,
    failure_count: AtomicU64,
    pending_count: AtomicU64,
}

struct Backoff {
    delay: Duration,
    next_attempt: Instant,
}

impl Default for Backoff {
    fn default() -> Self {
        Self {
            delay: Duration::ZERO,
            next_attempt: Instant::now(),
        }
    }
}

impl Backoff {
    fn record_attempt(&mut self, has_delivered: bool) {
        self.delay = match has_delivered {
            true => Duration::ZERO,
            false => (self.delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        self.next_attempt = Instant::now() + self.delay;
    }
}

/// Retries back off separately, so an alert that the receiver always refuses delays no new one.
#[derive(Default)]
struct Schedule {
    first_attempts: Backoff,
    retries: Backoff,
}

impl Output {
    /// Validates `config`. `host_name` is the sender's name in syslog headers.
    pub fn new(
        config: &OutputConfig,
        store: &AlertStore,
        host_name: &str,
    ) -> anyhow::Result<Arc<Self>> {
        let has_client_identity = config.certificate_file.is_some() || config.key_file.is_some();
        let sender = match config.url.protocol {
            protocol if has_client_identity && protocol != Protocol::SyslogTls => Err(
                anyhow::anyhow!("certificate_file and key_file apply to syslog+tls only"),
            ),
            Protocol::Webhook => WebhookSender::new(config).map(Sender::Webhook),
            _ => SyslogSender::new(config, host_name).map(Sender::Syslog),
        };
        Ok(Arc::new(Self {
            name: config.name.clone(),
            store: store.clone(),
            outbox: Outbox::new(store.clone(), config.name.clone()),
            sender: sender.with_context(|| format!("output {:?}", config.name))?,
            delivered_count: 0.into(),
            failure_count: 0.into(),
            pending_count: 0.into(),
        }))
    }

    /// Delivers alerts until the future is dropped.
    pub async fn run(self: Arc<Self>) {
        let mut revision = self.store.watch_revision();
        let mut schedule = Schedule::default();
        loop {
            match self.deliver_batch(&mut schedule).await {
                Ok(Some(deadline)) => {
                    drop(tokio::time::timeout_at(deadline, revision.changed()).await)
                }
                Ok(None) => drop(revision.changed().await),
                Err(error) => {
                    tracing::error!(output = self.name, %error, "cannot update the outbox");
                    tokio::time::sleep(MAX_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Sends one batch if it is due. Returns when to call again, or `None` if the outbox is empty.
    async fn deliver_batch(&self, schedule: &mut Schedule) -> Result<Option<Instant>, StoreError> {
        let mut entries = self.outbox.load_entries(BATCH_SIZE).await?;
        self.pending_count
            .store(self.outbox.count_entries().await? as u64, Relaxed);
        let backoff = match entries.first().map(|entry| entry.failure_count) {
            None => return Ok(None),
            Some(0) => {
                entries.retain(|entry| entry.failure_count == 0);
                &mut schedule.first_attempts
            }
            Some(_) => &mut schedule.retries,
        };
        if Instant::now() < backoff.next_attempt {
            return Ok(Some(backoff.next_attempt));
        }
        let mut completed: Vec<_> = entries
            .extract_if(.., |entry| entry.stored.withdrawn)
            .collect();
        // A sender may stop early. The entries without a result stay queued.
        let results = match &self.sender {
            Sender::Webhook(sender) => sender.send_batch(&entries).await,
            Sender::Syslog(sender) => sender.send_batch(&entries).await,
        };
        let mut failed = Vec::new();
        for (entry, result) in entries.into_iter().zip(results) {
            if let Err(error) = result {
                if failed.is_empty() {
                    let (alert, error) = (&entry.stored.alert.id, format!("{error:#}"));
                    tracing::warn!(
                        output = self.name,
                        alert,
                        error,
                        "delivery failed; retrying"
                    );
                }
                self.failure_count.fetch_add(1, Relaxed);
                failed.push(entry);
            } else {
                self.delivered_count.fetch_add(1, Relaxed);
                completed.push(entry);
            }
        }
        backoff.record_attempt(!completed.is_empty());
        self.outbox.record_results(completed, failed).await?;
        Ok(Some(Instant::now()))
    }
}

/// Returns the sums over `outputs`.
pub fn collect_metrics(outputs: &[Arc<Output>]) -> Metrics {
    let build_metric = |name, help, select: fn(&Output) -> &AtomicU64| {
        let values = outputs.iter().map(|output| select(output).load(Relaxed));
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
                "Alerts that outputs delivered",
                |output| &output.delivered_count,
            ),
            build_metric("output_failures", "Failed delivery attempts", |output| {
                &output.failure_count
            }),
        ],
        gauges: vec![build_metric(
            "output_pending_alerts",
            "Alerts that outputs have yet to deliver",
            |output| &output.pending_count,
        )],
        ..Metrics::default()
    }
}
