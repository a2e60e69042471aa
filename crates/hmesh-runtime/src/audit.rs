//! The audit trail: who failed to authenticate, gave a command, or looked something up.
//!
//! Each record is a log line with the target `audit`, and a message for the outputs that include `audit`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hmesh_alerts::{AlertStore, Report, ReportType};
use hmesh_correlate::{Rate, TokenBucket};
use hmesh_proto::{CommandSummary, Timestamp};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::driver::get_unix_ms;

/// Anyone can cause a failure, and a console keeps its messages.
const FAILURE_RATE: Rate = Rate {
    interval_ms: 60_000,
    burst: 60,
};
/// For each user, and for the commands of each signer.
const ACTION_RATE: Rate = Rate {
    interval_ms: 1000,
    burst: 1000,
};
const RETRY_DELAY: Duration = Duration::from_secs(5);
const SUMMARY_INTERVAL: Duration = Duration::from_secs(60);

/// What shares one rate, so that a flood hides nobody else's records.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Source {
    Unauthenticated,
    User(String),
    Signer(String),
}

#[derive(Default)]
struct Allowance {
    tokens: TokenBucket,
    suppressed_count: u64,
}

struct SharedTrail {
    server_name: String,
    started_at: Instant,
    allowances: Mutex<BTreeMap<Source, Allowance>>,
    has_output: AtomicBool,
    reports: mpsc::UnboundedSender<Report>,
}

/// A cheap, cloneable reference to the audit trail of this process.
#[derive(Clone)]
pub struct AuditTrail(Arc<SharedTrail>);

impl AuditTrail {
    /// Returns the trail, and the argument of [`Self::store_reports`].
    pub(crate) fn new(server_name: String) -> (Self, mpsc::UnboundedReceiver<Report>) {
        let (reports, receiver) = mpsc::unbounded_channel();
        let shared = SharedTrail {
            server_name,
            started_at: Instant::now(),
            allowances: Mutex::default(),
            has_output: false.into(),
            reports,
        };
        (Self(Arc::new(shared)), receiver)
    }

    /// Records are stored only while an output includes them.
    pub fn set_has_output(&self, has_output: bool) {
        self.0.has_output.store(has_output, Relaxed);
    }

    /// `details` describe a request whose credentials are wrong.
    pub(crate) fn record_failure(&self, details: Value) {
        if self.admit_record(Source::Unauthenticated, FAILURE_RATE) {
            let title = "Authentication failed".to_owned();
            self.write_record("authentication_failed", title, None, details);
        }
    }

    pub(crate) fn record_request(&self, user: &str, action: &str, mut details: Value) {
        if self.admit_record(Source::User(user.to_owned()), ACTION_RATE) {
            details["user"] = user.into();
            let title = format!("{user}: {}", action.replace('_', " "));
            self.write_record(action, title, None, details);
        }
    }

    /// Every server gives the record of one command the same key, so a receiver gets it once.
    pub(crate) fn record_command(&self, summary: CommandSummary) {
        if self.admit_record(Source::Signer(summary.signer.clone()), ACTION_RATE) {
            let title = format!("{} signed {}", summary.signer, summary.command);
            let details = json!({
                "command": summary.command,
                "subject": summary.subject,
                "signer": summary.signer,
                "signer_key": summary.signer_key.to_string(),
                "issued_at": Timestamp(summary.issued_at_ms),
            });
            self.write_record("command", title, Some(summary.id), details);
        }
    }

    fn get_clock_ms(&self) -> i64 {
        self.0.started_at.elapsed().as_millis() as i64
    }

    fn admit_record(&self, source: Source, rate: Rate) -> bool {
        let mut allowances = self.0.allowances.lock();
        let allowance = allowances.entry(source).or_default();
        let is_admitted = allowance.tokens.take_token(rate, self.get_clock_ms());
        allowance.suppressed_count += u64::from(!is_admitted);
        is_admitted
    }

    fn write_record(&self, action: &str, title: String, id: Option<u64>, mut details: Value) {
        tracing::info!(target: "audit", action, %details, "audit");
        if !self.0.has_output.load(Relaxed) {
            return;
        }
        (details["action"], details["server"]) = (action.into(), self.0.server_name.clone().into());
        let is_failure = ["authentication_failed", "request_forbidden"].contains(&action);
        _ = self.0.reports.send(Report {
            r#type: ReportType::Audit,
            id: format!("{:016x}-audit", id.unwrap_or_else(rand::random)),
            title,
            level: if is_failure { "low" } else { "informational" }.to_owned(),
            time: Timestamp(get_unix_ms()),
            details: details.as_object().cloned().unwrap_or_default(),
        });
    }

    fn write_summaries(&self) {
        self.0.allowances.lock().retain(|source, allowance| {
            let count = std::mem::take(&mut allowance.suppressed_count);
            if count > 0 {
                let title = format!("{count} audit records exceeded the rate limit");
                let details = json!({"source": source, "count": count});
                self.write_record("records_suppressed", title, None, details);
            }
            !allowance.tokens.is_full(self.get_clock_ms())
        });
    }

    /// Stores the messages for the outputs, and counts the suppressed records, until `shutdown`.
    pub(crate) async fn store_reports(
        self,
        mut reports: mpsc::UnboundedReceiver<Report>,
        store: AlertStore,
        shutdown: CancellationToken,
    ) {
        let mut summaries = tokio::time::interval(SUMMARY_INTERVAL);
        let (mut is_stopping, mut batch) = (false, Vec::new());
        while !is_stopping {
            tokio::select! {
                report = reports.recv(), if batch.is_empty() => batch.extend(report),
                () = tokio::time::sleep(RETRY_DELAY), if !batch.is_empty() => {}
                _ = summaries.tick() => self.write_summaries(),
                () = shutdown.cancelled() => {
                    self.write_summaries();
                    is_stopping = true;
                }
            }
            batch.extend(std::iter::from_fn(|| reports.try_recv().ok()));
            if !batch.is_empty() {
                match store.add_reports(batch.clone()).await {
                    Ok(()) => batch.clear(),
                    Err(error) => {
                        tracing::error!(%error, "cannot store audit records for the outputs")
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_failures_is_counted_and_hides_no_user() {
        let (trail, mut reports) = AuditTrail::new("console".to_owned());
        trail.set_has_output(true);
        (0..1000).for_each(|_| trail.record_failure(json!({})));
        trail.record_request("kim", "lookup", json!({}));
        trail.write_summaries();
        let reports = Vec::from_iter(std::iter::from_fn(|| reports.try_recv().ok()));
        assert_eq!(reports.len(), 62);
        assert_eq!(reports[60].details["user"], "kim");
        assert_eq!(reports[61].details["count"], 940);
    }
}
