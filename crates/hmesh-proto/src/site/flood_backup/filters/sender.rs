//! Building the filters of this node's flooded events within a byte budget, and sending them.

use std::collections::{BTreeMap, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;
use rand::Rng;

use crate::context::Context;
use crate::site::origin::FloodedEvents;
use crate::wire::{EventFilter, FilterId, Message, SiteMessage};

/// This gives one false positive in 100,000 events.
const MAX_BYTES_PER_EVENT: usize = 3;
/// A shorter bit array has more false positives than its bits per event suggest.
const MIN_FILTER_BYTES: usize = 16;
/// The budget of every update. It fits into the packet of a scanner's backup.
const BASE_UPDATE_BYTES: usize = 128;
/// The capacity of the reserve, of which an update may use half, and the time in which it regains a byte.
const MAX_RESERVE_BYTES: usize = 256 << 10;
const RESERVE_BYTE_INTERVAL_MS: i64 = 8;
/// A filter is kept until a holder that failed when it was sent has been replaced.
const RESEND_PERIOD_MS: i64 = 30_000;
const MAX_QUEUED_FILTERS: usize = 1024;

#[derive(Default)]
pub struct FilterSender {
    last_id: Option<FilterId>,
    /// The time at which the reserve is full again.
    refilled_ms: i64,
    /// Oldest first, each with the time at which it was first sent.
    queue: VecDeque<(EventFilter, Option<i64>)>,
    /// The connection to each holder, and the last filter sent on it.
    sent_ids: BTreeMap<NodeId, (ConnectionId, FilterId)>,
}

impl FilterSender {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    fn push_filter(&mut self, context: &mut Context, build: impl FnOnce(FilterId) -> EventFilter) {
        let id = (self.last_id).map_or_else(|| (context.random.random(), 0), |id| (id.0, id.1 + 1));
        self.last_id = Some(id);
        if self.queue.len() >= MAX_QUEUED_FILTERS {
            self.queue.pop_front();
        }
        self.queue.push_back((build(id), None));
    }

    /// Queues the filters of `flooded`. They exceed the base budget only if `may_use_reserve` is set.
    pub fn add_events(
        &mut self,
        context: &mut Context,
        flooded: FloodedEvents,
        may_use_reserve: bool,
    ) {
        let FloodedEvents {
            mut events,
            overflow,
        } = flooded;
        if let Some(times) = overflow {
            self.push_filter(context, |id| {
                EventFilter::from_times(id, times.oldest_ms, times.newest_ms)
            });
        }
        if events.is_empty() {
            return;
        }
        events.sort_unstable();
        self.refilled_ms = self.refilled_ms.max(context.clock_ms);
        let used_bytes =
            ((self.refilled_ms - context.clock_ms) / RESERVE_BYTE_INTERVAL_MS) as usize;
        let reserve_bytes =
            usize::from(may_use_reserve) * MAX_RESERVE_BYTES.saturating_sub(used_bytes);
        let byte_count = (events.len() * MAX_BYTES_PER_EVENT)
            .clamp(MIN_FILTER_BYTES, BASE_UPDATE_BYTES + reserve_bytes / 2);
        self.refilled_ms +=
            byte_count.saturating_sub(BASE_UPDATE_BYTES) as i64 * RESERVE_BYTE_INTERVAL_MS;
        let filter_count = byte_count.div_ceil(EventFilter::MAX_BIT_BYTES);
        for events in events.chunks(events.len().div_ceil(filter_count)) {
            self.push_filter(context, |id| {
                EventFilter::from_events(id, events, byte_count / filter_count)
            });
        }
    }

    /// Sends each holder in `links` the filters that it lacks, and removes those that need no repeat.
    pub fn send_filters(&mut self, context: &mut Context, links: &[(NodeId, ConnectionId)]) {
        let clock_ms = context.clock_ms;
        (self.sent_ids).retain(|holder, (connection, _)| links.contains(&(*holder, *connection)));
        for &(holder, connection) in links {
            let sent_id = self.sent_ids.get(&holder).map(|(_, id)| *id);
            let unsent = (self.queue.iter_mut()).filter(|(filter, _)| Some(filter.id) > sent_id);
            let filters = Vec::from_iter(unsent.map(|(filter, sent_ms)| {
                sent_ms.get_or_insert(clock_ms);
                filter.clone()
            }));
            if let Some(last) = filters.last() {
                self.sent_ids.insert(holder, (connection, last.id));
                (context.links).send(
                    connection,
                    Message::Site(SiteMessage::StoreFilters(filters)),
                );
            }
        }
        (self.queue)
            .retain(|(_, sent_ms)| sent_ms.is_none_or(|ms| clock_ms < ms + RESEND_PERIOD_MS));
    }
}
