//! CUBIC with a higher minimum window, for paths without a satellite.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, Cubic};

use crate::quic_settings::{PACKET_BYTES, PACKETS_PER_ACK};

/// With a window below `PACKETS_PER_ACK` packets, every flight would wait for the acknowledgement delay.
const MIN_WINDOW_BYTES: u64 = 3 * PACKETS_PER_ACK as u64 * PACKET_BYTES;

pub(crate) struct TerrestrialFactory;

impl ControllerFactory for TerrestrialFactory {
    fn build(self: Arc<Self>, now: Instant, current_mtu: u16) -> Box<dyn Controller> {
        Box::new(TerrestrialController(Cubic::new(
            Arc::default(),
            now,
            current_mtu,
        )))
    }
}

#[derive(Clone)]
struct TerrestrialController(Cubic);

impl Controller for TerrestrialController {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        self.0.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        self.0
            .on_congestion_event(now, sent, is_persistent, lost_bytes);
    }

    fn on_mtu_update(&mut self, new_mtu: u16) {
        self.0.on_mtu_update(new_mtu);
    }

    fn window(&self) -> u64 {
        self.0.window().max(MIN_WINDOW_BYTES)
    }

    fn initial_window(&self) -> u64 {
        MIN_WINDOW_BYTES
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
