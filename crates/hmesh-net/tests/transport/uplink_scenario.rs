//! A vessel sends live messages, and perhaps an endless backlog, over an emulated satellite link.

use std::time::Duration;

use hmesh_api::Channel;
use hmesh_net::{CongestionControl, LinkProfile, NetworkConfig, TransportEvent};

use crate::virtual_network::{DIALLED, PORT, VESSEL, VirtualNetwork, issue_credentials};

const STEP_MS: u64 = 10;
/// With `LIVE_MESSAGE_BYTES`, the 16 kbit/s of evidence that a vessel produces at the reference load.
const LIVE_INTERVAL_MS: u64 = 250;
const LIVE_MESSAGE_BYTES: usize = 500;
const BACKLOG_MESSAGE_BYTES: usize = 4096;
const BACKLOG_WINDOW_BYTES: usize = 1 << 20;
const CROSS_PACKET_BYTES: u64 = 1250;

#[derive(Clone)]
pub struct UplinkScenario {
    pub link: LinkProfile,
    pub config: NetworkConfig,
    pub has_backlog: bool,
    pub jitter_ms: u64,
    /// Other traffic on the uplink, which runs during every second minute and never slows down.
    pub cross_kbit_s: u64,
    /// Another host uploads with CUBIC all the time, which keeps the link's queue full.
    pub has_competitor: bool,
    /// The link is cut for this long at the end of every 30 s.
    pub outage_ms: u64,
    pub duration_ms: u64,
}

#[derive(Debug)]
pub struct UplinkResult {
    /// Message content delivered, as a share of what outages and cross traffic leave of the link's rate.
    pub goodput_percent: f64,
    /// The median, p99 and maximum delay of the live messages, except from 2 s before a cut to its end.
    pub live_delay_ms: [u128; 3],
    pub uplink_kbit_s: f64,
    pub downlink_kbit_s: f64,
}

impl UplinkScenario {
    pub fn new(kbit_s: u32) -> Self {
        Self {
            link: LinkProfile {
                rtt_ms: 700,
                kbit_s: Some(kbit_s),
                loss_percent: 1.0,
                ..LinkProfile::default()
            },
            config: NetworkConfig::default(),
            has_backlog: true,
            jitter_ms: 0,
            cross_kbit_s: 0,
            has_competitor: false,
            outage_ms: 0,
            duration_ms: 300_000,
        }
    }

    /// Measures from the end of the handshake, so the controller's start-up is included.
    pub fn run_with_seed(&self, seed: u16) -> UplinkResult {
        let mut network = VirtualNetwork::new(self.link, &self.config, seed);
        network.jitter = Duration::from_millis(self.jitter_ms);
        network.dial_host(VESSEL, PORT);
        if self.has_competitor {
            network.hosts[VESSEL + 1]
                .config
                .satellite_congestion_control = CongestionControl::Cubic;
            network.restart_host(VESSEL + 1, &issue_credentials(VESSEL + 1));
            network.dial_host(VESSEL + 1, PORT + 1);
            (0..4).for_each(|_| {
                network.send_message(VESSEL + 1, DIALLED, Channel::Backlog, vec![0; 5 << 20])
            });
        }
        while network.hosts[VESSEL].events.is_empty() {
            network.advance_ms(STEP_MS);
        }
        let mut live_sends = std::collections::VecDeque::new();
        let mut delays_ms = Vec::new();
        let (mut backlog_bytes, mut delivered_bytes, mut capacity_bits, mut cross_bits) =
            (0, 0, 0, 0);
        for time_ms in (0..self.duration_ms).step_by(STEP_MS as usize) {
            let is_up = time_ms % 30_000 < 30_000 - self.outage_ms;
            if self.outage_ms > 0 && time_ms % 1000 == 0 {
                network.isolate_hosts(if is_up { &[] } else { &[VESSEL] });
            }
            let cross_kbit_s = self.cross_kbit_s * (time_ms / 60_000 % 2);
            capacity_bits +=
                u64::from(is_up) * (u64::from(self.link.kbit_s.unwrap()) - cross_kbit_s) * STEP_MS;
            cross_bits += cross_kbit_s * STEP_MS;
            while cross_bits >= CROSS_PACKET_BYTES * 8 {
                cross_bits -= CROSS_PACKET_BYTES * 8;
                network.send_probe(
                    VESSEL + 1,
                    PORT + 1,
                    vec![0; CROSS_PACKET_BYTES as usize - 29],
                );
            }
            if time_ms % LIVE_INTERVAL_MS == 0 {
                network.send_message(VESSEL, DIALLED, Channel::Live, vec![0; LIVE_MESSAGE_BYTES]);
                let is_measured = self.outage_ms == 0 || time_ms % 30_000 < 28_000 - self.outage_ms;
                live_sends.push_back(is_measured.then_some(network.now));
            }
            while self.has_backlog && backlog_bytes < BACKLOG_WINDOW_BYTES {
                network.send_message(
                    VESSEL,
                    DIALLED,
                    Channel::Backlog,
                    vec![0; BACKLOG_MESSAGE_BYTES],
                );
                backlog_bytes += BACKLOG_MESSAGE_BYTES;
            }
            network.advance_ms(STEP_MS);
            for (time, event) in network.hosts[PORT].events.drain(..) {
                if let TransportEvent::Message { payload, .. } = event {
                    delivered_bytes += payload.len();
                    if payload.len() == BACKLOG_MESSAGE_BYTES {
                        backlog_bytes -= payload.len();
                    } else if let Some(sent_at) = live_sends.pop_front().unwrap() {
                        delays_ms.push((time - sent_at).as_millis());
                    }
                }
            }
        }
        // A message that never arrived counts with its delay so far.
        delays_ms.extend(
            live_sends
                .into_iter()
                .flatten()
                .map(|sent_at| (network.now - sent_at).as_millis()),
        );
        delays_ms.sort_unstable();
        let traffic = network.hosts[VESSEL].endpoint.get_metrics().wan;
        UplinkResult {
            goodput_percent: 800.0 * delivered_bytes as f64 / capacity_bits as f64,
            live_delay_ms: [50, 99, 100]
                .map(|percentile| delays_ms[(delays_ms.len() - 1) * percentile / 100]),
            uplink_kbit_s: 8.0 * traffic.sent_bytes as f64 / self.duration_ms as f64,
            downlink_kbit_s: 8.0 * traffic.received_bytes as f64 / self.duration_ms as f64,
        }
    }
}
