//! Sends the entries of one batch, and records each delivery as soon as the receiver has confirmed it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use hmesh_alerts::{Message, OutboxEntry, ReportType, StoreError};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::lease::Lease;
use crate::progress::ConnectionProgress;
use crate::smtp::SmtpSender;
use crate::text::LinkedMessage;
use crate::{DeliveryFailure, FailureKind, OutputQueue, Sender};

/// After a failure that took this long, the remaining new alerts of a batch are sent concurrently.
pub const SLOW_FAILURE_DURATION: Duration = Duration::from_secs(1);
/// The deliveries of this time share a commit and an annotation.
const RECORDING_INTERVAL: Duration = Duration::from_millis(50);

type EntryResult = Result<(), FailureKind>;

fn list_keys(entries: &[OutboxEntry]) -> Vec<String> {
    (entries.iter().map(|entry| entry.message.format_key())).collect()
}

/// Returns whether other processes may have `message` too. Of the audit records, they have only commands.
pub fn is_shared(message: &Message) -> bool {
    !matches!(message, Message::Report(report)
        if report.r#type == ReportType::Audit && report.details.get("action").is_none_or(|action| action != "command"))
}

impl OutputQueue {
    /// Returns the lease that `entries` need, which are all shared or all not.
    pub(crate) fn get_lease(&self, entries: &[OutboxEntry]) -> Option<&Lease> {
        (self.lease.as_ref()).filter(|_| entries.iter().any(|entry| is_shared(&entry.message)))
    }

    /// Returns the keys under which a peer may have delivered `entries`, to all recipients or to one.
    pub(crate) fn list_claim_keys(&self, entries: &[OutboxEntry]) -> Vec<String> {
        let mut keys = list_keys(entries);
        if let Sender::Smtp(sender) = &*self.sender {
            let list_recipient_keys = |key: &String| sender.list_recipient_keys(key);
            keys.extend(Vec::from_iter(keys.iter().flat_map(list_recipient_keys)));
        }
        keys
    }

    /// Returns how many of `entries` are still due, and the results of the first of those.
    pub(crate) async fn send_batch(
        &self,
        entries: Vec<OutboxEntry>,
    ) -> Result<(usize, Vec<EntryResult>), StoreError> {
        let progress = ConnectionProgress::default();
        let lease = self.get_lease(&entries);
        let sending = self.send_and_record(entries, &progress);
        let Some(lease) = lease else {
            return sending.await;
        };
        let result = lease.hold_during(&progress, sending).await;
        lease
            .finish_batch(matches!(&result, Ok((_, results)) if results.iter().any(Result::is_ok)));
        result
    }

    async fn send_and_record(
        &self,
        entries: Vec<OutboxEntry>,
        progress: &ConnectionProgress,
    ) -> Result<(usize, Vec<EntryResult>), StoreError> {
        let entries = self.outbox.record_attempts(entries).await?;
        let ((deliveries, mut unrecorded), is_sent) =
            (mpsc::unbounded_channel(), CancellationToken::new());
        let send_entries = async {
            let results = self.send_entries(&entries, progress, deliveries).await;
            is_sent.cancel();
            results
        };
        let record_deliveries = async {
            let mut delivered = Vec::new();
            while unrecorded.recv_many(&mut delivered, usize::MAX).await > 0 {
                (self
                    .outbox
                    .record_results(std::mem::take(&mut delivered), Vec::new()))
                .await?;
                (is_sent.run_until_cancelled(tokio::time::sleep(RECORDING_INTERVAL))).await;
            }
            Ok::<_, StoreError>(())
        };
        let (results, recorded) = tokio::join!(send_entries, record_deliveries);
        recorded?;
        let entry_count = entries.len();
        let failed = entries
            .into_iter()
            .zip(&results)
            .filter_map(|(mut entry, result)| {
                entry.is_refused |= result.err()? == FailureKind::Refused;
                Some(entry)
            });
        self.outbox
            .record_results(Vec::new(), failed.collect())
            .await?;
        Ok((entry_count, results))
    }

    /// Returns whether `entries` are still this queue's to send.
    async fn may_send(&self, entries: &[OutboxEntry]) -> bool {
        let Some(lease) = self.get_lease(entries) else {
            return !self.stop.is_cancelled();
        };
        // A peer's record may arrive late. If the store cannot be read, a repeat is better than a loss.
        let delivered = self.outbox.select_delivered(list_keys(entries)).await;
        delivered.unwrap_or_default().is_empty()
            && !self.stop.is_cancelled()
            && lease.may_continue()
    }

    /// Returns the results of a prefix of `entries`, and passes the delivered ones to `deliveries`. It
    /// stops when the receiver is unavailable or a retry fails, but a new alert's failure delays no other.
    async fn send_entries(
        &self,
        entries: &[OutboxEntry],
        progress: &ConnectionProgress,
        deliveries: mpsc::UnboundedSender<OutboxEntry>,
    ) -> Vec<EntryResult> {
        let (mut results, has_logged) = (Vec::new(), AtomicBool::new(false));
        let send_part = async |part: &[OutboxEntry], progress: ConnectionProgress| {
            let Err(failure) = self.attempt_delivery(part, &progress).await else {
                self.sent_count.fetch_add(part.len() as u64, Relaxed);
                self.announce_deliveries(&part[0].message, &list_keys(part));
                (part.iter()).for_each(|entry| _ = deliveries.send(entry.clone()));
                return Ok(());
            };
            if !has_logged.swap(true, Relaxed) {
                let (alert, error) = (part[0].message.format_key(), format!("{:#}", failure.error));
                let output = &self.name;
                tracing::warn!(output, alert, error, "delivery failed; retrying");
            }
            self.failure_count.fetch_add(1, Relaxed);
            Err(failure.kind)
        };
        while results.len() < entries.len() {
            let remaining = &entries[results.len()..];
            let part = &remaining[..remaining.len().min(self.sender.get_batch_limit())];
            if !self.may_send(part).await {
                break;
            }
            let started_at = Instant::now();
            let result = send_part(part, progress.clone()).await;
            let is_unavailable = matches!(result, Err(FailureKind::Unavailable(_)));
            if !is_unavailable {
                progress.finish_connecting();
            }
            if result.is_ok() {
                results.extend(part.iter().map(|_| result));
            } else if part.len() > 1 && !is_unavailable {
                // Any entry may be the cause. The sender has lowered its limit to find out which.
            } else if is_unavailable || part[0].failure_count > 0 {
                results.push(result);
                break;
            } else {
                results.push(result);
                // Only first attempts are concurrent, so a slow receiver is not overloaded for ever.
                if started_at.elapsed() >= SLOW_FAILURE_DURATION
                    && self.may_send(&remaining[1..]).await
                {
                    let mut requests = Vec::new();
                    for part in remaining[1..].chunks(1) {
                        requests.push(send_part(part, ConnectionProgress::default()));
                    }
                    results.extend(join_all(requests).await);
                }
            }
        }
        results
    }

    /// `keys` are those of `message` and the others of its attempt, or of its recipients.
    fn announce_deliveries(&self, message: &Message, keys: &[String]) {
        if let Some(lease) = self.lease.as_ref().filter(|_| is_shared(message)) {
            lease.announce_deliveries(keys);
        }
    }

    /// Makes one attempt, which ends early if a peer takes over before it has a connection.
    async fn attempt_delivery(
        &self,
        entries: &[OutboxEntry],
        progress: &ConnectionProgress,
    ) -> Result<(), DeliveryFailure> {
        let link_message = |entry| LinkedMessage::new(entry, &self.page_url);
        let messages = Vec::from_iter(entries.iter().map(|entry| &entry.message).map(link_message));
        let sending = async {
            match &*self.sender {
                Sender::Webhook(sender) => sender.send_message(&messages[0], progress).await,
                Sender::Syslog(sender) => sender.send_batch(&messages, progress).await,
                Sender::Smtp(sender) => self.send_email(sender, &messages[0], progress).await,
            }
        };
        let Some(lease) = self.get_lease(entries) else {
            return sending.await;
        };
        tokio::select! {
            biased;
            failure = lease.wait_for_takeover(progress) => Err(failure),
            result = sending => result,
        }
    }

    /// While the server defers a recipient, the others are recorded, so that no retry goes to them.
    async fn send_email(
        &self,
        sender: &SmtpSender,
        linked: &LinkedMessage<'_>,
        progress: &ConnectionProgress,
    ) -> Result<(), DeliveryFailure> {
        let alert = linked.message.format_key();
        let accepted_keys = self
            .outbox
            .select_delivered(sender.list_recipient_keys(&alert));
        let mut accepted_keys = accepted_keys.await.unwrap_or_default();
        let known_count = accepted_keys.len();
        let result = sender
            .send_message(linked, &mut accepted_keys, progress)
            .await;
        if result.is_err() && accepted_keys.len() > known_count {
            self.announce_deliveries(linked.message, &accepted_keys);
            let recording = self.outbox.record_peer_deliveries(accepted_keys);
            recording.await.map_err(anyhow::Error::from)?;
        }
        for refusal in result? {
            let (output, error) = (&self.name, format!("{:#}", refusal.error));
            tracing::warn!(
                output,
                alert,
                error,
                "a recipient is refused; the others have the message"
            );
            self.failure_count.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}
