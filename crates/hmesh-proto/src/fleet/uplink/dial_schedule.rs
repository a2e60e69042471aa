//! When a vessel's gateway and its standby may dial the shore.
//!
//! A handshake takes half a second of a 64 kbit/s link. Concurrent ones delay each other beyond
//! their retransmission timeout, and the uplink with them (journal/design/uplink.md). So links are dialled
//! one at a time, unless the gateway is searching for a shore node that answers.

use crate::timing::SATELLITE_HANDSHAKE_MS;

/// The rank of a node that is not ready.
pub(super) const STARTING_RANK: usize = usize::MAX;
/// How long a gateway without links waits for its first handshake before it searches.
const FIRST_HANDSHAKE_TIMEOUT_MS: i64 = SATELLITE_HANDSHAKE_MS * 3 / 2;
/// The same for a restarted gateway. Its predecessor is still uploading, and may have filled the link.
const HANDOVER_HANDSHAKE_TIMEOUT_MS: i64 = 4 * SATELLITE_HANDSHAKE_MS;
/// Leaves a 64 kbit/s link enough capacity for the reference load.
const BUSY_INTERVAL_MS: i64 = 2 * SATELLITE_HANDSHAKE_MS;
/// Long enough for a new uplink to catch up. An overloaded one still gets its spare links.
const CONGESTED_INTERVAL_MS: i64 = 8 * SATELLITE_HANDSHAKE_MS;
/// A standby cannot observe the uplink's queue, so it waits for as long as a failover takes.
const STANDBY_INTERVAL_MS: i64 = 5000;

/// How much live data a handshake would delay.
#[derive(Clone, Copy, Default)]
pub(super) enum UplinkLoad {
    Idle,
    Busy,
    /// The uplink has a queue, or has yet to start.
    #[default]
    Congested,
}

#[derive(Default)]
pub(super) struct DialSchedule {
    rank: Option<usize>,
    /// The time of the last dial or change of rank. `None` permits a dial at once.
    interval_start_ms: Option<i64>,
    search_start_ms: i64,
    /// Whether the gateway is searching, which lifts the limit.
    pub(super) is_searching: bool,
    pub(super) uplink_load: UplinkLoad,
    /// The link is slower than VSAT by this factor plus 1.
    pub(super) extra_time_scale: i64,
    /// Whether a node of the vessel has recently reported a working uplink.
    pub(super) has_uplink_report: bool,
    /// Whether such a report was current when this node got its first rank after a start.
    pub(super) has_working_predecessor: bool,
}

impl DialSchedule {
    /// Records this node's `rank` for the uplink, and whether it has an established shore link.
    pub(super) fn record_rank(&mut self, rank: usize, has_link: bool, clock_ms: i64) {
        let former_rank = self.rank.replace(rank);
        if former_rank == Some(rank) {
            return;
        }
        self.interval_start_ms = Some(clock_ms);
        self.has_working_predecessor = former_rank == Some(STARTING_RANK) && self.has_uplink_report;
        if rank == 0 && !has_link {
            self.interval_start_ms = None;
            self.search_start_ms = clock_ms
                + match self.has_working_predecessor {
                    true => HANDOVER_HANDSHAKE_TIMEOUT_MS,
                    false => FIRST_HANDSHAKE_TIMEOUT_MS,
                };
        }
    }

    /// Whether the last recorded rank was the first.
    pub(super) fn is_gateway(&self) -> bool {
        self.rank == Some(0)
    }

    pub(super) fn may_search(&self, clock_ms: i64) -> bool {
        clock_ms >= self.search_start_ms
    }

    /// Returns whether a dial may start at `clock_ms`, and records it if so.
    pub(super) fn admit_dial(&mut self, clock_ms: i64) -> bool {
        let interval_ms = match self.uplink_load {
            _ if self.rank != Some(0) => STANDBY_INTERVAL_MS,
            _ if self.is_searching && self.extra_time_scale == 0 => 0,
            UplinkLoad::Idle => SATELLITE_HANDSHAKE_MS,
            UplinkLoad::Busy => BUSY_INTERVAL_MS,
            UplinkLoad::Congested => CONGESTED_INTERVAL_MS,
        };
        let is_due = (self.interval_start_ms).is_none_or(|start_ms| {
            clock_ms - start_ms >= interval_ms * (1 + self.extra_time_scale)
        });
        if is_due {
            self.interval_start_ms = Some(clock_ms);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_are_spaced_by_rank_and_load_except_in_a_search() {
        for (rank, has_link, uplink_load, expected_ms) in [
            (0, false, UplinkLoad::Congested, &[0, 8000][..]),
            (0, true, UplinkLoad::Busy, &[2000, 4000, 6000, 8000]),
            (1, false, UplinkLoad::Idle, &[5000]),
        ] {
            let mut schedule = DialSchedule {
                uplink_load,
                ..DialSchedule::default()
            };
            schedule.record_rank(rank, has_link, 0);
            assert_eq!(schedule.may_search(0), rank == 1 || has_link);
            let dials_ms: Vec<i64> = (0..9000)
                .filter(|clock_ms| schedule.admit_dial(*clock_ms))
                .collect();
            assert_eq!(dials_ms, expected_ms);
            schedule.is_searching = true;
            assert_eq!(schedule.admit_dial(9000), rank == 0);
        }
    }
}
