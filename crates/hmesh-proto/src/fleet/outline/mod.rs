//! Sends first the part of a vessel's backlog that can raise an alert.
//!
//! 1. The gateway's [`Outliner`] sends an outline of the backlog for each rule.
//! 2. Each mirror's [`OutlineRelay`] passes it to the ring owners.
//! 3. An owner's [`WindowRequester`] requests the windows that the backlog may complete.
//! 4. The gateway answers with thinned facts, which the mirrors feed like any others.
//! 5. If an owner finds an episode, its request for proofs makes the gateway send those chunks next.
//!
//! This only changes the order. The whole backlog follows, so a lost message costs only time.
//! journal/design/backlog-outlines.md has the measurements.

mod outliner;
mod relay;
mod requester;
mod responder;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Rule, RuleId, WindowRequest};
use hmesh_identity::SiteId;
use hmesh_verdict::encode_level;

pub use self::outliner::Outliner;
pub use self::relay::OutlineRelay;
pub use self::requester::WindowRequester;
use crate::context::Context;
use crate::log::ChunkId;
use crate::wire::{Message, OutlineMessage, Priority};

/// The facts that one slice of work reads: about 2 ms.
const FACTS_PER_SLICE: usize = 8192;
/// What starting a read costs, as a number of facts.
const READ_COST: usize = 64;
/// About 12 MB. Beyond this, the requests of the lowest level are dropped.
const MAX_QUEUED_REQUESTS: usize = 1 << 18;
const REQUESTS_PER_MESSAGE: usize = 512;

/// Sorts the rules of higher levels first.
type RuleOrder = (Reverse<u8>, RuleId);

fn get_rule_order(rule: &Rule) -> RuleOrder {
    (Reverse(encode_level(rule.level())), rule.id())
}

fn send_message(
    context: &mut Context,
    connection: ConnectionId,
    site: SiteId,
    message: OutlineMessage,
) {
    match &message {
        OutlineMessage::Outline(_, outline) => {
            tracing::debug!(?site, rule = ?outline.rule, "sending an outline")
        }
        OutlineMessage::RequestWindows(rule, requests) => {
            tracing::debug!(?site, ?rule, count = requests.len(), "requesting windows")
        }
        OutlineMessage::RequestChunks(chunks) => {
            tracing::debug!(?site, count = chunks.len(), "requesting chunks")
        }
        OutlineMessage::Facts(batch) => tracing::debug!(
            ?site,
            count = batch.count_facts(),
            "sending requested facts"
        ),
        _ => {}
    }
    context
        .links
        .send(connection, Message::Outline(site, message));
}

fn has_window(context: &Context, connection: ConnectionId) -> bool {
    (context.links.get(connection)).is_some_and(|link| link.has_window(Priority::Backlog))
}

/// The requests to one vessel, without repeats.
#[derive(Default)]
pub struct RequestQueue {
    windows: BTreeSet<(RuleOrder, WindowRequest)>,
    chunks: BTreeSet<ChunkId>,
}

impl RequestQueue {
    fn add_windows(
        &mut self,
        context: &mut Context,
        rule: RuleId,
        requests: impl IntoIterator<Item = WindowRequest>,
    ) {
        let Some(order) = context
            .rules
            .get_rule(rule)
            .map(|rule| get_rule_order(rule))
        else {
            return;
        };
        for request in requests {
            self.windows.insert((order, request));
            if self.windows.len() > MAX_QUEUED_REQUESTS {
                self.windows.pop_last();
                context.count_drop("outline_request_over_limit");
            }
        }
    }

    /// An owner repeats its request for a proof, so those over the limit need no count.
    fn add_chunks(&mut self, chunks: impl IntoIterator<Item = ChunkId>) {
        let room = MAX_QUEUED_REQUESTS - self.chunks.len();
        self.chunks.extend(chunks.into_iter().take(room));
    }

    /// Sends the requests on `connection` as far as its window allows.
    fn send_requests(&mut self, context: &mut Context, connection: ConnectionId, site: SiteId) {
        while has_window(context, connection) {
            let message = if !self.chunks.is_empty() {
                let chunks = std::iter::from_fn(|| self.chunks.pop_first());
                OutlineMessage::RequestChunks(chunks.take(REQUESTS_PER_MESSAGE).collect())
            } else if let Some(&(order, _)) = self.windows.first() {
                let requests = std::iter::from_fn(|| {
                    self.windows.first().filter(|(next, _)| *next == order)?;
                    self.windows.pop_first().map(|(_, request)| request)
                });
                OutlineMessage::RequestWindows(
                    order.1,
                    requests.take(REQUESTS_PER_MESSAGE).collect(),
                )
            } else {
                return;
            };
            send_message(context, connection, site, message);
        }
    }
}
