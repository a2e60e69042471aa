//! Flush deadlines, which bound each link's message rate under any load, and an uplink's first rate.

use hmesh_api::{ConnectionId, NetworkCommand};

use super::{LinkKind, Links, Urgency};

impl Links {
    pub fn schedule_flush(&mut self, connection: ConnectionId, urgency: Urgency) {
        let Some(link) = self.links.get(&connection) else {
            return;
        };
        let linger_ms = link.get_linger_ms();
        let due_ms = match urgency {
            Urgency::Routine => link.paced_until_ms,
            _ => self.clock_ms,
        };
        // Sending early saves a timer's wake-up, and the next message repays the advance.
        let is_nearly_due = link.kind == LinkKind::Site && due_ms - self.clock_ms <= linger_ms / 2;
        self.schedule_flush_at(
            connection,
            if is_nearly_due { self.clock_ms } else { due_ms },
        );
    }

    pub fn schedule_flush_at(&mut self, connection: ConnectionId, due_ms: i64) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        for deadline in [&mut link.flush_ms, &mut self.next_flush_ms] {
            *deadline = Some(deadline.map_or(due_ms, |earlier_ms| earlier_ms.min(due_ms)));
        }
    }

    /// Makes `due_ms` the time of the next flush, unless one is due already.
    pub(super) fn move_routine_flush(&mut self, connection: ConnectionId, due_ms: i64) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.paced_until_ms = due_ms;
            link.flush_ms.take_if(|flush_ms| *flush_ms > self.clock_ms);
        }
        self.schedule_flush_at(connection, due_ms);
    }

    /// Charges one live message to the link's pace.
    pub fn advance_pace(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection) {
            let linger_ms = link.get_linger_ms();
            // A message that was nearly due is repaid. An urgent one restarts the interval.
            let advance_ms = (link.paced_until_ms - self.clock_ms).max(0);
            let repaid_ms = if advance_ms <= linger_ms / 2 {
                advance_ms
            } else {
                0
            };
            link.paced_until_ms = self.clock_ms + repaid_ms + linger_ms;
        }
    }

    /// Starts the window and the congestion control of an uplink at its predecessor's rate.
    pub fn inherit_rate(&mut self, connection: ConnectionId, bytes_per_second: u64) {
        if let Some(link) = self.links.get_mut(&connection)
            && let Some(window) = &mut link.delivery_window
        {
            window.inherit_rate(bytes_per_second, link.handshake_ms, self.clock_ms);
            self.commands.push_back(NetworkCommand::SuggestRate {
                connection,
                bytes_per_second,
            });
        }
    }

    pub fn get_next_flush_ms(&self) -> Option<i64> {
        self.next_flush_ms
    }

    /// Returns the links whose flush is due. Those due within a quarter of their linger are
    /// included, which merges wake-ups, except over a satellite, where packets cost more.
    pub fn take_due_flushes(&mut self) -> Vec<ConnectionId> {
        if self
            .next_flush_ms
            .is_none_or(|due_ms| due_ms > self.clock_ms)
        {
            return Vec::new();
        }
        let mut due = Vec::new();
        for (connection, link) in &mut self.links {
            let may_be_early = link.kind != LinkKind::Satellite;
            let limit_ms = self.clock_ms + i64::from(may_be_early) * link.get_linger_ms() / 4;
            if link
                .flush_ms
                .take_if(|due_ms| *due_ms <= limit_ms)
                .is_some()
            {
                due.push(*connection);
            }
        }
        self.next_flush_ms = self.links.values().filter_map(|link| link.flush_ms).min();
        due
    }
}
