//! The open-loop sender of one node's events.
//!
//! Batches fall due on schedule whatever the node does, and latency counts from the due time.
//! As in a log shipper, batches that fall due during a request share the next one, and a failed
//! request is repeated until it is acknowledged.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, bail};
use hmesh_cluster::{Acknowledgement, get_remaining_time, get_unix_ms};
use reqwest::StatusCode;

use super::event_client::EventClient;
use super::events::Filler;
use super::plan::{Plan, Stream};
use super::record::{SenderRecord, update_checksum};

/// A request takes no further batch once it has this size.
const FULL_REQUEST_BYTES: usize = 1 << 20;
const ESTIMATED_LINE_BYTES: usize = 340;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long after the end of the load a sender still retries.
const DRAIN_TIMEOUT_MS: i64 = 60_000;

/// What all senders of a machine share.
pub(super) struct Sender {
    pub(super) plan: Plan,
    token: String,
    filler: Filler,
}

/// Consecutive batches of one node.
#[derive(Default)]
pub(super) struct Request {
    pub(super) body: Vec<u8>,
    event_count: usize,
    /// The due time of each batch that has a matching event.
    matching_due_ms: Vec<i64>,
}

impl Sender {
    pub(super) fn new(plan: Plan, token: &str) -> Self {
        Self {
            filler: Filler::new(
                plan.options.workload,
                &mut plan.get_random(Stream::Filler, 0, 0),
            ),
            plan,
            token: token.to_owned(),
        }
    }

    /// Sends all batches of `record.node`.
    pub(super) async fn send_batches(&self, record: &mut SenderRecord) -> anyhow::Result<()> {
        let member = &self.plan.layout.members[record.node];
        let mut client =
            EventClient::new(self.plan.layout.get_http_address(record.node), &self.token);
        while record.sent_batch_count < self.plan.get_batch_count() {
            let first_batch = record.sent_batch_count;
            tokio::time::sleep(get_remaining_time(
                self.plan.get_due_ms(record.node, first_batch),
            ))
            .await;
            let due_batches = first_batch..self.plan.count_due_batches(record.node, get_unix_ms());
            let request = self.build_request(due_batches, record);
            if request.event_count > 0 {
                self.send_request(&mut client, request, record)
                    .await
                    .with_context(|| member.name.clone())?;
            }
        }
        Ok(())
    }

    pub(super) fn build_request(
        &self,
        batches: Range<usize>,
        record: &mut SenderRecord,
    ) -> Request {
        let (plan, node) = (&self.plan, record.node);
        let mut request = Request::default();
        for batch in batches {
            let due_ms = plan.get_due_ms(node, batch);
            let events = plan.generate_events(node, batch);
            let filler_count =
                plan.count_filler_events(node, batch + 1) - plan.count_filler_events(node, batch);
            request
                .body
                .reserve((filler_count + events.len()) * ESTIMATED_LINE_BYTES);
            let head = plan
                .options
                .workload
                .render_head(due_ms, &plan.layout.members[node].name);
            self.filler.append_lines(
                &mut request.body,
                &head,
                filler_count,
                &mut plan.get_random(Stream::Filler, node, batch),
            );
            for event in &events {
                plan.options.workload.render_line(
                    &mut request.body,
                    plan.codec,
                    event,
                    &plan.layout.members[event.host].name,
                );
            }
            request.event_count += filler_count + events.len();
            if !events.is_empty() {
                request.matching_due_ms.push(due_ms);
            }
            record.checksum = events.iter().fold(record.checksum, update_checksum);
            record.sent_batch_count = batch + 1;
            if request.body.len() >= FULL_REQUEST_BYTES {
                break;
            }
        }
        request
    }

    async fn send_request(
        &self,
        client: &mut EventClient,
        request: Request,
        record: &mut SenderRecord,
    ) -> anyhow::Result<()> {
        let body = bytes::Bytes::from(request.body);
        let reply = loop {
            if get_unix_ms() > self.plan.get_end_ms() + DRAIN_TIMEOUT_MS {
                bail!("events are unacknowledged {DRAIN_TIMEOUT_MS} ms after the end of the load");
            }
            let attempt = tokio::time::timeout(REQUEST_TIMEOUT, client.post_events(body.clone()));
            record.request_count += 1;
            match attempt.await.unwrap_or_else(|error| Err(error.into())) {
                Ok((StatusCode::OK, reply)) => break reply,
                Ok((StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _)) => {
                    record.refused_count += 1
                }
                Ok((status, reply)) => {
                    bail!("answered {status}: {}", String::from_utf8_lossy(&reply))
                }
                Err(_) => record.unanswered_count += 1,
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        };
        let now_ms = get_unix_ms();
        serde_json::from_slice::<Acknowledgement>(&reply)?.ensure_accepted(request.event_count)?;
        record.latencies_ms.extend(
            request
                .matching_due_ms
                .iter()
                .map(|due_ms| (now_ms - due_ms).max(0) as u32),
        );
        record.acknowledged_event_count += request.event_count as u64;
        record.acknowledged_bytes += body.len() as u64;
        record.last_acknowledged_ms = now_ms;
        Ok(())
    }
}
