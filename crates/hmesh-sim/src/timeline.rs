//! The true state of the hosts and the network over time.

use crate::HostIndex;
use crate::network::Cut;

/// A node counts as connected from this long after its start, resume or heal.
pub const RECONNECTION_MS: i64 = 10_000;

#[derive(Clone, PartialEq)]
pub struct HostCondition {
    /// Whether the process runs, is not paused, and has a working disk.
    pub is_healthy: bool,
    pub is_over_budget: bool,
    pub clock_offset_ms: i64,
    pub retention_ms: i64,
}

/// The conditions from `start_ms` until the next period.
#[derive(Clone)]
pub struct Period {
    pub start_ms: i64,
    pub hosts: Vec<HostCondition>,
    pub cuts: Vec<Cut>,
    pub is_network_impaired: bool,
    /// Whether any CPU is saturated. That suspends the promises of times, but not P1.
    pub is_saturated: bool,
}

impl Period {
    pub fn is_cut(&self, from: HostIndex, to: HostIndex) -> bool {
        self.cuts.iter().any(|cut| cut.drops_packets(from, to))
    }

    pub fn is_same_side(&self, left: HostIndex, right: HostIndex) -> bool {
        !self.is_cut(left, right) && !self.is_cut(right, left)
    }

    /// Whether both hosts are healthy, and packets pass normally in both directions.
    pub fn is_connected(&self, left: HostIndex, right: HostIndex) -> bool {
        !self.is_network_impaired
            && !self.is_saturated
            && self.hosts[left].is_healthy
            && self.hosts[right].is_healthy
            && self.is_same_side(left, right)
    }
}

/// Periods in order of time. The first starts at `i64::MIN`.
#[derive(Default)]
pub struct Timeline(pub Vec<Period>);

impl Timeline {
    /// Returns the timeline in which saturated hosts count as connected.
    pub fn ignore_saturation(&self) -> Timeline {
        let periods = self.0.iter().cloned().map(|period| Period {
            is_saturated: false,
            ..period
        });
        Timeline(periods.collect())
    }

    /// Returns the period that contains `time_ms`, and all later ones.
    pub fn get_periods_from(&self, time_ms: i64) -> &[Period] {
        &self.0[self.0.partition_point(|period| period.start_ms <= time_ms) - 1..]
    }

    /// Returns the first time from `start_ms` on at which `predicate` is false, or `i64::MAX`.
    pub fn find_end_ms(&self, start_ms: i64, predicate: impl Fn(&Period) -> bool) -> i64 {
        let end = self
            .get_periods_from(start_ms)
            .iter()
            .find(|period| !predicate(period));
        end.map_or(i64::MAX, |period| period.start_ms.max(start_ms))
    }

    /// Returns until when two hosts count as connected without interruption since `start_ms`.
    pub fn find_disconnection_ms(&self, left: HostIndex, right: HostIndex, start_ms: i64) -> i64 {
        self.find_end_ms(start_ms - RECONNECTION_MS, |period| {
            period.is_connected(left, right)
        })
    }
}
