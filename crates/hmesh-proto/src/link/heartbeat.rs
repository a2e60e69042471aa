//! Heartbeats, which also acknowledge received bytes, and the expiry of silent or unused links.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;

use super::delivery_window::DeliverySample;
use super::time_scale::MAX_TIME_SCALE;
use super::{LOOPBACK, Link, LinkKind, Links, Urgency, is_dialled};
use crate::site::membership::MAX_SLACK_MS;
use crate::wire::{Message, Priority};

const UNUSED_TIMEOUT_MS: i64 = 4000;
/// A receiver acknowledges at once after this many bytes.
const ACKNOWLEDGEMENT_BYTES: u64 = 24 << 10;
/// The same over a satellite: a third of a gateway's smallest window.
const SATELLITE_ACKNOWLEDGEMENT_BYTES: u64 = 4 << 10;
/// With more in flight, a thin shore link may complete no message within the peer's timeout. So the
/// messages that it queues replace no heartbeat.
const QUEUED_BYTES: u64 = 4 << 10;
/// A silent satellite link stays open this long, because replacing all of a vessel's connections
/// after a short cut takes about 15 s of the spare capacity of a 64 kbit/s link.
const STALL_TIMEOUT_MS: i64 = 12_000;
const STALLED_HEARTBEAT_MS: i64 = 500;
/// The heartbeat interval of a mirror that is receiving data, whose acknowledgement the gateway
/// times.
const MIRROR_HEARTBEAT_INTERVAL_MS: i64 = 400;
/// How long after the last received data [`MIRROR_HEARTBEAT_INTERVAL_MS`] applies.
const MIRROR_HEARTBEAT_DURATION_MS: i64 = 3000;
/// The interval between acknowledgements on a link that is receiving data.
const ACKNOWLEDGEMENT_REPEAT_INTERVAL_MS: i64 = 1500;
/// How long after the last received data [`ACKNOWLEDGEMENT_REPEAT_INTERVAL_MS`] applies.
const ACKNOWLEDGEMENT_REPEAT_DURATION_MS: i64 = 5000;
/// A saturated peer sends frequent heartbeats only once it has read a subscription, which can take this long.
const SUBSCRIPTION_TRANSIT_MS: i64 = 10_000;
/// Until then it is pinged after this silence: two intervals of those heartbeats.
const PING_SILENCE_MS: i64 = 480;

impl Link {
    pub(super) fn record_proof_progress(&mut self, message: &Message, clock_ms: i64) {
        if matches!(message, Message::Proof { .. } | Message::ProofProgress) {
            self.proof_progress_ms = clock_ms;
        }
    }
}

impl Links {
    /// Accounts for a received message of `byte_count` bytes.
    pub fn record_receipt(
        &mut self,
        connection: ConnectionId,
        message: &Message,
        byte_count: usize,
    ) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        link.last_received_ms = self.clock_ms;
        if link.kind != LinkKind::Site {
            self.wan_received_ms = Some(self.clock_ms);
        }
        link.record_proof_progress(message, self.clock_ms);
        let has_resumed = link.stalled_ms.take().is_some();
        if has_resumed {
            link.progress_ms = self.clock_ms;
        }
        let mut has_window_opened = false;
        if let Message::Heartbeat {
            received_bytes,
            slack_ms,
            time_scale,
        } = message
        {
            if link.kind == LinkKind::Satellite && !is_dialled(connection) {
                link.time_scale = (*time_scale).clamp(1, MAX_TIME_SCALE).into();
            }
            link.peer_slack_ms = i64::from(*slack_ms).min(MAX_SLACK_MS);
            has_window_opened = link.may_await_window();
            if received_bytes[Priority::Live as usize]
                > link.flows[Priority::Live as usize].acknowledged_bytes
            {
                link.progress_ms = self.clock_ms;
                link.acknowledged_ms = Some(self.clock_ms);
            }
            for (flow, received) in link.flows.iter_mut().zip(received_bytes) {
                flow.acknowledged_bytes =
                    (*received).clamp(flow.acknowledged_bytes, flow.sent_bytes);
            }
            if let Some(window) = &mut link.delivery_window {
                let sample = DeliverySample {
                    time_ms: self.clock_ms,
                    sent_bytes: link.flows.iter().map(|flow| flow.sent_bytes).sum(),
                    acknowledged_bytes: link.flows.iter().map(|flow| flow.acknowledged_bytes).sum(),
                };
                window.record_acknowledgement(sample, link.handshake_ms);
            }
        }
        link.awaiting_ms =
            (link.count_bytes_in_flight(Priority::Live) > 0).then_some(self.clock_ms);
        if has_resumed {
            self.send_heartbeat(connection);
        }
        if message.get_priority() == Some(Priority::Live) {
            self.acknowledge_bytes(connection, Priority::Live, byte_count);
        }
        if has_window_opened {
            self.schedule_flush(connection, Urgency::Immediate);
        }
    }

    pub(super) fn acknowledge_bytes(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        byte_count: usize,
    ) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        link.flows[priority as usize].received_bytes += byte_count as u64;
        link.unacknowledged_bytes += byte_count as u64;
        link.received_data_ms = self.clock_ms;
        let limit_bytes = match link.kind {
            LinkKind::Satellite => SATELLITE_ACKNOWLEDGEMENT_BYTES,
            _ => ACKNOWLEDGEMENT_BYTES,
        };
        if link.unacknowledged_bytes >= limit_bytes {
            self.send_heartbeat(connection);
        }
    }

    pub(super) fn send_heartbeat(&mut self, connection: ConnectionId) {
        let Some(link) = self.links.get_mut(&connection) else {
            return;
        };
        link.unacknowledged_bytes = 0;
        link.heartbeat_ms = self.clock_ms;
        let received_bytes = link.flows.each_ref().map(|flow| flow.received_bytes);
        self.send(
            connection,
            Message::Heartbeat {
                received_bytes,
                slack_ms: self.slack_ms as u16,
                time_scale: self.time_scale.get_factor(),
            },
        );
    }

    /// Sends due heartbeats. `is_serving` says whether the peer subscribes to anything.
    pub fn send_heartbeats(&mut self, is_serving: impl Fn(ConnectionId) -> bool) {
        let is_due = |connection: ConnectionId, link: &Link| {
            let profile = link.kind.get_profile();
            let is_mirror = link.kind == LinkKind::Satellite && !is_dialled(connection);
            // A mirror that hears nothing stays silent, so that the gateway notices a one-way cut.
            if link.stalled_ms.is_some() {
                return !is_mirror
                    && self.clock_ms - link.heartbeat_ms >= STALLED_HEARTBEAT_MS * link.time_scale;
            }
            let interval_ms = if is_mirror
                && self.clock_ms - link.received_data_ms < MIRROR_HEARTBEAT_DURATION_MS
            {
                MIRROR_HEARTBEAT_INTERVAL_MS * link.time_scale
            } else if is_serving(connection) {
                profile.active_ms.0
            } else {
                profile.standby_ms.0
            };
            // Other messages carry no acknowledgement, and a lost one must be repeated.
            let is_receiving =
                self.clock_ms - link.received_data_ms < ACKNOWLEDGEMENT_REPEAT_DURATION_MS;
            let repeat_ms = if is_mirror && link.unacknowledged_bytes > 0 {
                MIRROR_HEARTBEAT_INTERVAL_MS * link.time_scale
            } else if is_receiving {
                ACKNOWLEDGEMENT_REPEAT_INTERVAL_MS
            } else {
                profile.standby_ms.0
            };
            let is_acknowledgement_due = self.clock_ms - link.heartbeat_ms >= repeat_ms;
            let is_queueing = link.kind == LinkKind::Shore
                && [Priority::Live, Priority::Backlog]
                    .iter()
                    .any(|priority| link.count_bytes_in_flight(*priority) > QUEUED_BYTES);
            let sent_ms = if is_queueing {
                link.heartbeat_ms
            } else {
                link.sent_ms
            };
            link.peer.is_some()
                && (self.clock_ms - sent_ms >= interval_ms || is_acknowledgement_due)
        };
        let due: Vec<_> = self
            .links
            .iter()
            .filter(|(id, link)| is_due(**id, link))
            .map(|(id, _)| *id)
            .collect();
        for connection in due {
            self.send_heartbeat(connection);
        }
    }

    /// Returns the links to close, each with whether it failed. `subscribed_since_ms` gives the
    /// links on which this process subscribes, and since when.
    pub fn find_expired(
        &mut self,
        subscribed_since_ms: &BTreeMap<ConnectionId, i64>,
    ) -> Vec<(ConnectionId, bool)> {
        self.backoff_until_ms
            .retain(|_, until_ms| *until_ms > self.clock_ms);
        self.expire_dial_failures();
        for (connection, since_ms) in subscribed_since_ms {
            if self.clock_ms - since_ms < SUBSCRIPTION_TRANSIT_MS
                && self.links.get(connection).is_some_and(|link| {
                    link.kind != LinkKind::Satellite
                        && self.clock_ms - link.last_received_ms.max(*since_ms) >= PING_SILENCE_MS
                })
            {
                self.ping_link(*connection);
            }
        }
        let mut expired = Vec::new();
        for (connection, link) in self
            .links
            .iter_mut()
            .filter(|(connection, _)| **connection != LOOPBACK)
        {
            if link.kind == LinkKind::Satellite && is_dialled(*connection) {
                link.time_scale = self.time_scale.get_factor().into();
            }
            let extension_ms = (self.slack_ms.max(self.saturation_ms)).max(link.peer_slack_ms);
            let adjusted_clock_ms = self.clock_ms - extension_ms;
            let subscribed_since_ms = subscribed_since_ms.get(connection).copied();
            let is_silent = link.is_silent(*connection, subscribed_since_ms, adjusted_clock_ms);
            if is_silent && subscribed_since_ms.is_some() && link.kind == LinkKind::Satellite {
                link.stalled_ms.get_or_insert(self.clock_ms);
            }
            let has_failed = match link.stalled_ms {
                Some(stalled_ms) => self.clock_ms - stalled_ms > STALL_TIMEOUT_MS * link.time_scale,
                None => is_silent || link.is_stream_blocked(adjusted_clock_ms),
            };
            let is_unused = link.peer.is_some()
                && self.clock_ms - link.required_ms > UNUSED_TIMEOUT_MS * link.time_scale;
            if has_failed || (is_dialled(*connection) && is_unused) {
                expired.push((*connection, has_failed));
            }
        }
        expired
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::Fleet;

    #[test]
    fn messages_that_may_wait_in_a_shore_link_s_queue_replace_no_heartbeat() {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
        let links = &mut fleet.get_mesh(0).context.links;
        let connection = links.find_links(|link, _| link.kind == LinkKind::Shore)[0];
        for (byte_count, is_expected) in [(10, false), (20_000, true)] {
            links.send_heartbeat(connection);
            links.clock_ms += 300;
            links.send(
                connection,
                Message::Pieces(Priority::Live, vec![0; byte_count].into()),
            );
            links.send_heartbeats(|_| true);
            let heartbeat_ms = links.get(connection).unwrap().heartbeat_ms;
            assert_eq!(heartbeat_ms == links.clock_ms, is_expected);
        }
    }

    #[test]
    fn a_mirror_acknowledges_promptly_although_it_sends_other_messages() {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
        let links = &mut fleet.get_mesh(0).context.links;
        let uplink = links.find_links(|link, _| link.kind == LinkKind::Satellite)[0];
        for (byte_count, delay_ms) in [(100, 400), (4096, 0)] {
            links.send_heartbeat(uplink);
            links.acknowledge_bytes(uplink, Priority::Live, byte_count);
            links.clock_ms += delay_ms;
            links.send(uplink, Message::Sites(Vec::new()));
            links.send_heartbeats(|_| true);
            assert_eq!(links.get(uplink).unwrap().unacknowledged_bytes, 0);
        }
    }
}
