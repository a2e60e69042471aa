//! Reads one page of a site's recorded observations, for evaluation outside the mesh.
//!
//! Logs are read in ascending order, each from its end, so a position is enough to resume from
//! at any holder, and entries that arrive meanwhile cannot prolong the scan.

use hmesh_api::{LookupAnswer, ObservationPage, ObservationRun};
use hmesh_identity::{SiteId, Uplink};
use hmesh_log::decode_observation;

use super::REQUEST_TIMEOUT_MS;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{Coverage, Position, Stream};

const CHUNKS_PER_SLICE: usize = 8;
const MAX_PAGE_BYTES: usize = 512 << 10;
/// A page ends after this time even if it is empty, so that it arrives before the request's timeout.
const MAX_PAGE_MS: i64 = REQUEST_TIMEOUT_MS / 4;

pub struct ObservationsJob {
    unread: Coverage,
    since_ms: i64,
    deadline_ms: i64,
    page_bytes: usize,
    page: ObservationPage,
}

impl ObservationsJob {
    pub fn new(
        context: &Context,
        site: SiteId,
        since_ms: i64,
        cursor: Option<Position>,
        is_partial: bool,
    ) -> Self {
        let mut unread = context.logs.select_held(site, |log| {
            log.stream.is_evidence() && cursor.is_none_or(|cursor| log >= cursor.log)
        });
        if let Some(cursor) = cursor {
            unread.remove(cursor.log, cursor.sequence..u64::MAX);
        }
        unread.subtract(&context.logs.storage.select_older(since_ms));
        Self {
            unread,
            since_ms,
            deadline_ms: context.clock_ms + MAX_PAGE_MS,
            page_bytes: 0,
            page: ObservationPage {
                is_partial,
                ..ObservationPage::default()
            },
        }
    }

    /// Returns the answer once it is complete.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        site: SiteId,
    ) -> Option<LookupAnswer> {
        for _ in 0..CHUNKS_PER_SLICE {
            let Some((chunk, offsets)) = self.unread.pop_chunk() else {
                break;
            };
            let first = chunk.get_position(offsets.start);
            self.page.next = Some(first);
            let entries = context.logs.read_entries(chunk, offsets.clone());
            self.page.is_partial |= entries.len() < offsets.len();
            self.add_run(context, first, entries);
            if self.page_bytes >= MAX_PAGE_BYTES {
                break;
            }
        }
        if self.unread.is_empty() {
            self.page.next = None;
        } else if self.page_bytes < MAX_PAGE_BYTES && context.clock_ms < self.deadline_ms {
            return None;
        }
        self.page.is_partial |= super::has_dropped_evidence(context, replicas, site, self.since_ms);
        Some(LookupAnswer::Observations(std::mem::take(&mut self.page)))
    }

    fn add_run(
        &mut self,
        context: &mut Context,
        first: Position,
        entries: Vec<(Position, Vec<u8>)>,
    ) {
        let Some(origin) = context.logs.get_origin(first.log) else {
            self.page.is_partial = true;
            return;
        };
        let mut selected = Vec::new();
        for (position, entry) in entries {
            match decode_observation(&entry) {
                _ if context.logs.revoked.contains(position) => {}
                None => self.page.other_entry_count += 1,
                Some(observation) if observation.time_ms < self.since_ms => {}
                Some(_) => {
                    self.page_bytes += entry.len() + size_of::<u64>();
                    selected.push((position.sequence, entry));
                }
            }
        }
        if !selected.is_empty() {
            self.page_bytes += origin.name.len() + size_of::<ObservationRun>();
            self.page.runs.push(ObservationRun {
                source: first.into(),
                node: origin.name.clone(),
                is_satellite: origin.uplink == Uplink::Satellite,
                is_flooded: first.log.stream == Stream::Flood,
                entries: selected,
            });
        }
    }
}
