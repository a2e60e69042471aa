//! Which verdicts a console has received. The others never expire, however long the outage.
//!
//! A holder that serves a console names the delivered positions in the site's settlement log,
//! which reaches every node of the site and its mirrors.

use hmesh_identity::SiteId;

use crate::log::{ChunkId, Coverage, Stream};
use crate::mesh::Mesh;
use crate::ring::Settlement;
use crate::wire::{Priority, Purpose};

/// Each record costs a vessel's downlink about 25 bytes per verdict log that has grown.
const RECORD_INTERVAL_MS: i64 = 3_600_000;
/// The limit on chunks read in one pass. Work that is left over only delays expiry.
const CHUNKS_PER_PASS: usize = 1024;

#[derive(Default)]
pub struct Deliveries {
    delivered: Coverage,
    /// The settlement entries that `delivered` reflects.
    read_settlements: Coverage,
    next_record_ms: i64,
}

fn take_chunks(coverage: &mut Coverage) -> impl Iterator<Item = (ChunkId, std::ops::Range<u8>)> {
    std::iter::from_fn(|| coverage.pop_chunk()).take(CHUNKS_PER_PASS)
}

impl Mesh {
    fn select_undelivered(&self, site: SiteId) -> Coverage {
        let mut verdicts = self.logs.select_held(site, |log| log.stream.is_verdict());
        verdicts.subtract(&self.deliveries.delivered);
        verdicts.subtract(&self.logs.revoked);
        verdicts
    }

    /// Reads new settlement entries, and logs the verdicts that a console has acknowledged.
    pub(crate) fn update_deliveries(&mut self) {
        let settlements = self
            .logs
            .held
            .iter()
            .filter(|(log, _)| log.stream == Stream::Settlement);
        let mut unread: Coverage = settlements.collect();
        unread.subtract(&self.deliveries.read_settlements);
        unread.subtract(&self.logs.revoked);
        for (chunk, offsets) in take_chunks(&mut unread) {
            self.logs.visit_entries(chunk, offsets, |position, entry| {
                self.deliveries.read_settlements.insert_position(position);
                if let Some(Settlement { settled, .. }) = Settlement::decode(entry) {
                    let verdicts = settled.iter().filter(|(log, _)| log.stream.is_verdict());
                    self.deliveries.delivered.extend(verdicts);
                }
            });
        }
        if !unread.is_empty() || self.clock_ms < self.deliveries.next_record_ms {
            return;
        }
        let mut drained_sites: Vec<SiteId> = (self.subscriptions.outbound.iter())
            .filter(|((_, connection), outbound)| {
                let is_drained = |priority| {
                    let link = self.links.get(*connection);
                    !outbound.has_pending(priority)
                        && link.is_some_and(|link| link.count_bytes_in_flight(priority) == 0)
                };
                outbound.purpose == Purpose::Verdicts
                    && is_drained(Priority::Live)
                    && is_drained(Priority::Backlog)
            })
            .map(|((site, _), _)| *site)
            .collect();
        drained_sites.dedup();
        for site in drained_sites {
            let delivered = self.select_undelivered(site);
            if !delivered.is_empty() {
                self.deliveries.next_record_ms = self.clock_ms + RECORD_INTERVAL_MS;
                self.append_settlement(site, &delivered);
            }
        }
    }

    /// Returns a time below which expiry deletes no undelivered verdict.
    pub(crate) fn find_oldest_undelivered_ms(&mut self) -> i64 {
        let mut undelivered = Coverage::default();
        for site in self.holdings.keys() {
            undelivered.extend(self.select_undelivered(*site).iter());
        }
        if undelivered.count_entries() > CHUNKS_PER_PASS as u64 {
            return 0;
        }
        take_chunks(&mut undelivered)
            .map(|(chunk, _)| self.logs.read_chunk(chunk, |chunk| chunk.times.newest_ms))
            .fold(i64::MAX, i64::min)
    }
}
