//! Round trips on demand. A heartbeat shows only that the peer's packets arrive, and may be seconds away.

use hmesh_api::ConnectionId;

use super::Links;
use crate::wire::Message;

/// Just below the interval of reconciliation.
const PING_INTERVAL_MS: i64 = 240;

impl Links {
    /// Asks the peer on `connection` for a [`Message::Pong`], unless this process has just done so.
    pub fn ping_link(&mut self, connection: ConnectionId) {
        let clock_ms = self.clock_ms;
        if let Some(link) = self.links.get_mut(&connection)
            && link.peer.is_some()
            && link.pinged_ms <= Some(clock_ms - PING_INTERVAL_MS * link.time_scale)
        {
            link.pinged_ms = Some(clock_ms);
            self.send(connection, Message::Ping(clock_ms));
        }
    }

    /// Records the answer to the ping of `sent_ms`.
    pub fn handle_pong(&mut self, connection: ConnectionId, sent_ms: i64) {
        if let Some(link) = self.links.get_mut(&connection) {
            let sent_ms = link.pinged_ms.min(Some(sent_ms));
            link.round_trip_started_ms = link.round_trip_started_ms.max(sent_ms);
        }
    }
}
