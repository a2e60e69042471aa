//! Keeps old evidence out of the backlogs of nodes that would only delete it.

use hmesh_api::ConnectionId;

use super::Replicator;
use crate::context::Context;
use crate::link::Urgency;
use crate::log::ChunkId;
use crate::wire::Purpose;

/// Whether the peer on `connection` keeps nothing as old as `chunk`.
pub(super) fn is_below_floor(
    context: &mut Context,
    connection: ConnectionId,
    chunk: ChunkId,
) -> bool {
    chunk.log.stream.is_evidence()
        && context.links.get(connection).is_some_and(|link| {
            link.peer_floor_ms > i64::MIN
                && (context.logs)
                    .read_chunk(chunk, |chunk| chunk.times.newest_ms < link.peer_floor_ms)
        })
}

impl Replicator {
    pub fn handle_floor(&mut self, context: &mut Context, connection: ConnectionId, floor_ms: i64) {
        if let Some(link) = context.links.get_mut(connection) {
            link.peer_floor_ms = floor_ms;
            self.apply_floor(context, connection);
            context.links.schedule_flush(connection, Urgency::Routine);
        }
    }

    /// Removes what is below the peer's floor from the tree subscription on `connection`.
    pub(super) fn apply_floor(&mut self, context: &Context, connection: ConnectionId) {
        if let Some(link) = context.links.get(connection)
            && let Some(outbound) = self.outbound.get_mut(&(context.identity.site, connection))
        {
            outbound.cancel_positions(&context.logs.select_below_floor(link.peer_floor_ms));
        }
    }

    /// Asks every server of evidence again for all that this node lacks.
    pub fn restart_subscriptions(&mut self, context: &mut Context) {
        let subscriptions = (self.inbound.iter()).map(|(key, inbound)| (*key, inbound.purpose));
        for (key, purpose) in subscriptions.collect::<Vec<_>>() {
            if matches!(
                purpose,
                Purpose::Tree | Purpose::Mirror | Purpose::Handoff | Purpose::Uplink
            ) {
                self.start_subscription(context, key, purpose);
            }
        }
    }
}
