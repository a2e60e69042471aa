//! The requests of one link that wait for its window, and the reports of their progress.

use std::collections::VecDeque;

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use crate::link::{Link, Links};
use crate::log::Position;
use crate::timing::PROGRESS_TIMEOUT_MS;
use crate::wire::{Message, Priority, ProofQuery};

/// Proofs of positions may have this much in flight although other messages fill the live window.
const RESERVED_BYTES: u64 = 128 << 10;
const REPORT_INTERVAL_MS: i64 = PROGRESS_TIMEOUT_MS / 4;

#[derive(Default)]
pub struct ClientQueue {
    /// The requests for positions whose heads have arrived, or are no longer awaited.
    pub proofs: VecDeque<(u64, Vec<Position>)>,
    pub pages: VecDeque<(u64, SiteId, ProofQuery)>,
    /// The memory of the link's unanswered requests, including those that wait elsewhere.
    pub request_bytes: usize,
    /// The offset in the live stream at which each unacknowledged proof ends, and its size.
    unacknowledged: VecDeque<(u64, u64)>,
    unacknowledged_bytes: u64,
    /// By [`Priority`], the offset at which the last answer ends, and when the slowest link has delivered it.
    last_answers: [(u64, i64); 2],
    report_due_ms: i64,
}

impl ClientQueue {
    pub fn new(clock_ms: i64) -> Self {
        Self {
            report_due_ms: clock_ms + REPORT_INTERVAL_MS,
            ..Self::default()
        }
    }

    /// Whether another proof of positions may be sent on `link`.
    pub fn has_proof_window(&mut self, link: &Link) -> bool {
        let offset = link.flows[Priority::Live as usize].get_acknowledged_bytes();
        while let Some((_, byte_count)) = self.unacknowledged.pop_front_if(|sent| sent.0 <= offset)
        {
            self.unacknowledged_bytes -= byte_count;
        }
        self.unacknowledged_bytes < RESERVED_BYTES || link.has_window(Priority::Live)
    }

    /// Sends `messages`, which answer one request on the channel of `priority`.
    pub fn send_answer(
        &mut self,
        links: &mut Links,
        (connection, priority): (ConnectionId, Priority),
        messages: impl IntoIterator<Item = Message>,
    ) -> Option<()> {
        let get_offset =
            |links: &Links| Some(links.get(connection)?.flows[priority as usize].get_sent_bytes());
        let start_offset = get_offset(links)?;
        (messages.into_iter()).for_each(|message| links.send(connection, message));
        let end_offset = get_offset(links)?;
        let delivered_ms = links.clock_ms + links.get(connection)?.get_max_transit_ms(priority);
        self.last_answers[priority as usize] = (end_offset, delivered_ms);
        if priority == Priority::Live {
            (self.unacknowledged).push_back((end_offset, end_offset - start_offset));
            self.unacknowledged_bytes += end_offset - start_offset;
        }
        Some(())
    }

    /// Sends a due [`Message::ProofProgress`] if requests wait, or if answers may wait in a stream.
    /// Returns whether any request or unacknowledged answer of the link remains.
    pub fn report_progress(&mut self, links: &mut Links, connection: ConnectionId) -> bool {
        let Some(link) = links.get(connection) else {
            return false;
        };
        let delivered_ms = (link.flows.iter().zip(self.last_answers))
            .filter(|(flow, (end_offset, _))| flow.get_acknowledged_bytes() < *end_offset)
            .map(|(_, (_, delivered_ms))| delivered_ms)
            .max();
        if links.clock_ms >= self.report_due_ms
            && (self.request_bytes > 0 || delivered_ms > Some(links.clock_ms))
        {
            self.report_due_ms = links.clock_ms + REPORT_INTERVAL_MS;
            links.send(connection, Message::ProofProgress);
        }
        self.request_bytes > 0 || delivered_ms.is_some()
    }
}
