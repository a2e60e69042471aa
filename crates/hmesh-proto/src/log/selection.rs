//! The coverages that describe a log store to its peers.

use std::ops::Range;

use hmesh_identity::{NodeId, SiteId};

use super::{Coverage, LogId, LogStore, Position, Stream};
use crate::timing::RECENT_EVENT_MS;

/// The most missing ranges of one origin whose times are estimated.
const MAX_DATED_RANGES: usize = 64;

impl LogStore {
    /// Returns the held positions of the selected logs of `site`, unsigned ones included.
    pub fn select_held(&self, site: SiteId, is_selected: impl Fn(LogId) -> bool) -> Coverage {
        self.held
            .iter_site(site)
            .filter(|(log, _)| is_selected(*log))
            .collect()
    }

    /// Returns the held positions of the selected logs of `site` that a head covers, and no
    /// revocation.
    pub fn select_signed(&self, site: SiteId, is_selected: impl Fn(LogId) -> bool) -> Coverage {
        let mut coverage = self.select_held(site, is_selected);
        coverage.subtract(&self.revoked);
        for (id, chunk) in &self.chunks {
            if chunk.get_signed_count() < chunk.entry_count {
                coverage.remove(id.log, id.get_range(chunk.get_unsigned_offsets()));
            }
        }
        coverage
    }

    /// Iterates over the unsigned entries of `site` except the last of each chunk. A peer that sends
    /// only that one sends the missing head with it.
    pub fn iter_unsigned_prefixes(
        &self,
        site: SiteId,
    ) -> impl Iterator<Item = (LogId, Range<u64>)> {
        let chunks = self
            .chunks
            .iter()
            .filter(move |(id, _)| id.log.site == site);
        chunks.map(|(id, chunk)| {
            (
                id.log,
                id.get_range(chunk.get_signed_count()..chunk.entry_count.saturating_sub(1)),
            )
        })
    }

    /// Returns the positions of the selected logs of `site` that no peer needs to send.
    pub fn select_covered(&self, site: SiteId, is_selected: impl Fn(LogId) -> bool) -> Coverage {
        let mut coverage = self.select_signed(site, &is_selected);
        coverage.extend(
            self.expired
                .iter_site(site)
                .filter(|(log, _)| is_selected(*log)),
        );
        coverage
    }

    /// Returns the signed positions of the selected logs of `site` that changed since the call
    /// that set `cursor`. A cursor of 0 selects them all.
    pub fn select_changed(
        &mut self,
        site: SiteId,
        cursor: &mut u64,
        is_selected: impl Fn(LogId) -> bool,
    ) -> Coverage {
        self.version += 1;
        let since = std::mem::replace(cursor, self.version);
        self.select_signed(site, |log| {
            is_selected(log) && self.log_versions.get(&log).copied().unwrap_or(0) >= since
        })
    }

    /// Whether an evidence log of `origin` lacks unexpired entries that precede held ones, and that may
    /// have been acknowledged after `time_ms`, judging by the event times of the chunk that follows them.
    pub fn lacks_entries_since(&mut self, site: SiteId, origin: NodeId, time_ms: i64) -> bool {
        let stream = Stream::Evidence;
        let first_log = LogId {
            site,
            stream,
            origin,
            epoch: 0,
        };
        let following_chunks: Vec<_> = (self.held.iter_from(first_log))
            .take_while(|(log, _)| (log.site, log.stream, log.origin) == (site, stream, origin))
            .filter_map(|(log, range)| {
                let sequence = range.start.checked_sub(1)?;
                let is_expired = self.expired.contains(Position { log, sequence });
                let sequence = range.start;
                (!is_expired).then(|| Position { log, sequence }.get_chunk())
            })
            .collect();
        let oldest_ms = time_ms.saturating_sub(RECENT_EVENT_MS);
        following_chunks.len() > MAX_DATED_RANGES
            || (following_chunks.into_iter())
                .any(|id| self.read_chunk(id, |chunk| chunk.times.newest_ms >= oldest_ms))
    }

    /// Returns the number of positions of `coverage` that are not held.
    pub fn count_missing(&self, coverage: &Coverage) -> u64 {
        let held = (coverage.iter()).flat_map(|(log, range)| self.held.intersect(log, range));
        coverage.count_entries() - held.map(|range| range.end - range.start).sum::<u64>()
    }

    /// Removes from `coverage` what is held or was refused as expired.
    pub fn retain_missing(&self, coverage: &mut Coverage) {
        let known: Vec<_> = coverage
            .iter()
            .flat_map(|(log, range)| {
                let parts = self.held.intersect(log, range.clone());
                parts
                    .chain(self.expired.intersect(log, range))
                    .map(move |part| (log, part))
            })
            .collect();
        for (log, range) in known {
            coverage.remove(log, range);
        }
    }
}
