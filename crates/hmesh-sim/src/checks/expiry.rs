//! Which event times may have left the retention period.

use crate::Topology;
use crate::timeline::Timeline;

/// For each period of the timeline, its start and how far the expiry then precedes the true time.
pub struct Expiry(Vec<(i64, i64)>);

impl Expiry {
    /// Data expires by the shortest period that a host has, and by a time that two sites' clocks have
    /// reached. One clock suffices once it can have run for a whole period.
    pub fn new(topology: &Topology, timeline: &Timeline) -> Self {
        let ends_ms = (timeline.0.iter().skip(1).map(|next| next.start_ms)).chain([i64::MAX]);
        let periods = timeline.0.iter().zip(ends_ms).map(|(period, end_ms)| {
            let retentions_ms = period.hosts.iter().map(|host| host.retention_ms);
            let retention_ms = retentions_ms.min().expect("there is a console");
            let mut offsets_ms = Vec::from_iter((0..=topology.get_sites().end).map(|site| {
                let hosts = &period.hosts[topology.get_site_hosts(site)];
                (hosts.iter().map(|host| host.clock_offset_ms)).fold(0, i64::max)
            }));
            offsets_ms.sort_unstable();
            let rank = usize::from(end_ms < retention_ms);
            (
                period.start_ms,
                retention_ms - offsets_ms[offsets_ms.len() - 1 - rank],
            )
        });
        Expiry(periods.collect())
    }

    /// Whether episodes at the virtual `event_time_ms` may have expired by `time_ms`.
    pub fn may_have_expired(&self, event_time_ms: i64, time_ms: i64) -> bool {
        let ends_ms = self.0.iter().skip(1).map(|next| next.0).chain([i64::MAX]);
        (self.0.iter().zip(ends_ms)).any(|(&(start_ms, age_ms), end_ms)| {
            start_ms <= time_ms && event_time_ms < end_ms.min(time_ms) - age_ms
        })
    }
}
