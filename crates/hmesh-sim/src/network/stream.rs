//! Reliable ordered streams, and the satellite links that they share.

use std::collections::VecDeque;

use super::{Endpoint, EndpointId, Network, NetworkEvent, State};

const PACKET_PAYLOAD_BYTES: usize = 1150;
/// IP, UDP and QUIC headers.
const PACKET_OVERHEAD_BYTES: usize = 65;
/// What a sender transmits without receiving an acknowledgement.
const CONGESTION_WINDOW_BYTES: usize = 32 << 10;
/// The longest interval between heartbeats, and two satellite round trips.
const LOSS_DETECTION_MS: i64 = 5400;

#[derive(Default)]
pub struct Stream {
    /// Messages that wait for a satellite link.
    unsent: VecDeque<Vec<u8>>,
    /// The part of the first of them that has been transmitted.
    transmitted_bytes: usize,
    /// Messages with their arrival times.
    in_flight: VecDeque<(i64, Vec<u8>)>,
    /// When all packets so far will have arrived.
    last_arrival_ms: i64,
    /// The time of the current `StreamData` event. Others are obsolete.
    wakeup_ms: Option<i64>,
    retry_count: u32,
}

impl Stream {
    /// Drops the messages that could arrive by `deadline_ms` only with the sender's help.
    pub fn discard_after(&mut self, deadline_ms: i64) {
        self.unsent.clear();
        self.in_flight
            .retain(|message| message.0 <= deadline_ms && self.retry_count == 0);
    }
}

/// One direction of a vessel's link. Connections take turns, one packet each.
#[derive(Default)]
pub struct SatelliteLink {
    idle_us: i64,
    senders: VecDeque<EndpointId>,
    is_scheduled: bool,
}

impl Network {
    pub(super) fn send_message(
        &mut self,
        sender: EndpointId,
        stream_index: usize,
        payload: Vec<u8>,
    ) {
        self.get_stream(sender, stream_index)
            .unsent
            .push_back(payload);
        let Endpoint { host, peer, .. } = self.endpoints[&sender];
        let Some((link_index, _)) = self.paths.find_limited_link(host, peer) else {
            while self.send_stream_packet(sender).is_some() {}
            return;
        };
        let link = self.links.entry(link_index).or_default();
        if !link.senders.contains(&sender) {
            link.senders.push_back(sender);
        }
        if !std::mem::replace(&mut link.is_scheduled, true) {
            self.scheduler
                .schedule_event(self.now_ms, NetworkEvent::LinkIdle(link_index));
        }
    }

    fn get_stream(&mut self, sender: EndpointId, stream_index: usize) -> &mut Stream {
        &mut self
            .endpoints
            .get_mut(&sender)
            .expect("the caller found the endpoint")
            .streams[stream_index]
    }

    /// Returns the time at which a packet with `length` bytes of payload has left the sender's link.
    pub(super) fn occupy_link(&mut self, from: usize, to: usize, length: usize) -> i64 {
        let Some((link_index, kbit_s)) = self.paths.find_limited_link(from, to) else {
            return self.now_ms;
        };
        let link = self.links.entry(link_index).or_default();
        link.idle_us = link.idle_us.max(self.now_ms * 1000)
            + (length + PACKET_OVERHEAD_BYTES) as i64 * 8000 / kbit_s;
        link.idle_us / 1000
    }

    pub(super) fn transmit_packet(&mut self, link_index: usize) {
        while let Some(sender) = self
            .links
            .entry(link_index)
            .or_default()
            .senders
            .pop_front()
        {
            if let Some(sent_ms) = self.send_turn(sender) {
                self.links
                    .entry(link_index)
                    .or_default()
                    .senders
                    .push_back(sender);
                return self
                    .scheduler
                    .schedule_event(sent_ms, NetworkEvent::LinkIdle(link_index));
            }
        }
        self.links.entry(link_index).or_default().is_scheduled = false;
    }

    /// Sends what `sender` may in one turn, and returns when that has left.
    fn send_turn(&mut self, sender: EndpointId) -> Option<i64> {
        let mut sent_ms = self.send_stream_packet(sender)?;
        let Endpoint { host, peer, .. } = self.endpoints[&sender];
        if self.coalesces_messages
            && self.paths.find_satellite_link(host, peer).is_none()
            && let Some((_, kbit_s)) = self.paths.find_limited_link(host, peer)
        {
            let end_ms = self.now_ms + PACKET_PAYLOAD_BYTES as i64 * 8 / kbit_s;
            while sent_ms < end_ms
                && let Some(next_ms) = self.send_stream_packet(sender)
            {
                sent_ms = next_ms;
            }
        }
        Some(sent_ms)
    }

    /// Sends one packet of the most urgent stream, if any, and returns when it has left.
    pub(super) fn send_stream_packet(&mut self, sender: EndpointId) -> Option<i64> {
        let &Endpoint {
            host,
            peer,
            ref streams,
            ..
        } = self.endpoints.get(&sender)?;
        let stream_index = streams
            .iter()
            .position(|stream| !stream.unsent.is_empty())?;
        let stream = &streams[stream_index];
        let length = PACKET_PAYLOAD_BYTES.min(stream.unsent[0].len() - stream.transmitted_bytes);
        let sent_ms = self.occupy_link(host, peer, length);
        let arrival_ms = sent_ms
            + self.paths.draw_reliable_delay_ms(host, peer)
            + self.paths.get_queue_delay_ms(host, peer, stream_index == 0);
        let stream = self.get_stream(sender, stream_index);
        stream.last_arrival_ms = stream.last_arrival_ms.max(arrival_ms);
        stream.transmitted_bytes += length;
        if let Some(payload) = stream
            .unsent
            .pop_front_if(|payload| payload.len() == stream.transmitted_bytes)
        {
            let arrival_ms = stream.last_arrival_ms;
            stream.transmitted_bytes = 0;
            stream.in_flight.push_back((arrival_ms, payload));
            if stream.wakeup_ms.is_none() {
                self.schedule_stream(sender, stream_index, arrival_ms);
            }
        }
        Some(sent_ms)
    }

    fn schedule_stream(&mut self, sender: EndpointId, stream_index: usize, time_ms: i64) {
        self.get_stream(sender, stream_index).wakeup_ms = Some(time_ms);
        self.scheduler
            .schedule_event(time_ms, NetworkEvent::StreamData(sender, stream_index));
    }

    pub(super) fn receive_stream_data(&mut self, sender: EndpointId, stream_index: usize) {
        let now_ms = self.now_ms;
        let Some(endpoint) = self.endpoints.get_mut(&sender) else {
            return;
        };
        let Endpoint { host, peer, .. } = *endpoint;
        let stream = &mut endpoint.streams[stream_index];
        if stream
            .wakeup_ms
            .take_if(|time_ms| *time_ms == now_ms)
            .is_none()
        {
            return;
        }
        let Some((_, payload)) = stream.in_flight.pop_front() else {
            return;
        };
        endpoint.unacknowledged_bytes = if self.paths.is_cut(peer, host) {
            endpoint.unacknowledged_bytes + payload.len()
        } else {
            0
        };
        let is_blocked = endpoint.unacknowledged_bytes > CONGESTION_WINDOW_BYTES
            || self.paths.is_cut(host, peer);
        let (retry_count, is_open) = (stream.retry_count, endpoint.state == State::Open);
        if !is_blocked && self.accept_packet(sender.get_remote()) {
            self.deliver_message(sender.get_remote(), payload);
            let stream = self.get_stream(sender, stream_index);
            stream.retry_count = 0;
            if let Some(&(arrival_ms, _)) = stream.in_flight.front() {
                self.schedule_stream(sender, stream_index, arrival_ms.max(now_ms));
            }
        } else if is_open {
            let stream = self.get_stream(sender, stream_index);
            stream.in_flight.push_front((now_ms, payload));
            stream.retry_count += 1;
            let timeout_ms = self
                .paths
                .get_retransmission_timeout_ms(host, peer, retry_count);
            self.schedule_stream(sender, stream_index, now_ms + timeout_ms);
        }
    }

    /// Ends an impairment or a saturation. The backoffs that its losses began last at most until the acknowledgement
    /// of a heartbeat reveals those losses.
    pub fn end_impairment(&mut self, id: usize) {
        let paths = &mut self.paths;
        if paths.impairments.remove(&id).is_none() && paths.saturations.remove(&id).is_none()
            || !paths.impairments.is_empty()
            || !paths.saturations.is_empty()
        {
            return;
        }
        let limit_ms = self.now_ms + LOSS_DETECTION_MS;
        for sender in Vec::from_iter(self.endpoints.keys().copied()) {
            for stream_index in 0..self.endpoints[&sender].streams.len() {
                let stream = self.get_stream(sender, stream_index);
                stream.last_arrival_ms = stream.last_arrival_ms.min(limit_ms);
                for (arrival_ms, _) in &mut stream.in_flight {
                    *arrival_ms = limit_ms.min(*arrival_ms);
                }
                if stream.retry_count == 0 && stream.wakeup_ms > Some(limit_ms) {
                    self.schedule_stream(sender, stream_index, limit_ms);
                }
            }
        }
    }

    /// Ends the backoff of `sender`: the acknowledgement of a later packet reveals earlier losses.
    pub(super) fn resume_streams(&mut self, sender: EndpointId) {
        let Endpoint { host, peer, .. } = self.endpoints[&sender];
        let retry_ms = self.now_ms + self.paths.get_round_trip_ms(host, peer);
        for stream_index in 0..self.endpoints[&sender].streams.len() {
            let stream = self.get_stream(sender, stream_index);
            if stream.retry_count > 0 && stream.wakeup_ms > Some(retry_ms) {
                self.schedule_stream(sender, stream_index, retry_ms);
            }
        }
    }
}
