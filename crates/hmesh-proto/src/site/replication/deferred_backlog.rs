//! Keeps a gateway from uploading the backlog of a heal, which the other side's gateway has uploaded.
//!
//! The tree delivers that backlog about a second before the mirror can say that it has it too. Nothing
//! can withdraw what the transport has accepted by then (journal/design/uplink-after-a-heal.md).

use std::collections::BTreeMap;

use hmesh_identity::NodeId;

use super::Replicator;
use crate::context::Context;
use crate::link::Urgency;
use crate::log::{ChunkId, Coverage};

/// Covers the reconnection of the mirrors after the same heal, and the transit of their report.
const DEFERRAL_MS: i64 = 3000;

/// What suggests that another gateway of this vessel uploads.
#[derive(Default)]
pub(super) struct OtherUplinks {
    /// When each member was last silent, for [`DEFERRAL_MS`].
    silent_members_ms: BTreeMap<NodeId, i64>,
    has_successor: bool,
}

impl OtherUplinks {
    /// Whether another gateway may upload the entries of `origin`, or have done so.
    pub(super) fn may_carry(&self, origin: NodeId) -> bool {
        self.has_successor || self.silent_members_ms.contains_key(&origin)
    }
}

/// The positions that join an upload's backlog later, unless the mirror reports them first.
#[derive(Default)]
pub(super) struct DeferredBacklog {
    pub(super) positions: Coverage,
    end_ms: Option<i64>,
}

impl DeferredBacklog {
    /// Returns whether the next change is deferred. The first is not, because a mirror reports what it
    /// holds when it receives a duplicate.
    pub(super) fn admit_change(&mut self, context: &Context) -> bool {
        let is_started = self.end_ms.is_some();
        (self.end_ms).get_or_insert(context.clock_ms + context.links.scale_delay(DEFERRAL_MS));
        is_started
    }

    /// Moves the deferred part of `chunk` to `backlog`.
    pub(super) fn release_chunk(&mut self, chunk: ChunkId, backlog: &mut Coverage) {
        let (log, range) = (chunk.log, chunk.get_range_from(0));
        backlog.extend((self.positions.intersect(log, range.clone())).map(|part| (log, part)));
        self.positions.remove(log, range);
    }
}

impl Replicator {
    /// On a gateway, records the silent members, and queues the deferred positions that are due.
    pub fn reconcile_deferred_backlog(&mut self, context: &mut Context, is_demoted: bool) {
        self.other_uplinks.has_successor = is_demoted;
        let (clock_ms, members) = (context.clock_ms, &mut self.other_uplinks.silent_members_ms);
        members.retain(|_, silent_ms| clock_ms - *silent_ms < DEFERRAL_MS);
        for ((_, connection), outbound) in &mut self.outbound {
            if !outbound.is_satellite_upload() {
                continue;
            }
            let silent_members = context.membership.list_silent_members();
            members.extend(silent_members.into_iter().map(|node| (node, clock_ms)));
            if outbound.deferred.end_ms.is_some_and(|ms| ms <= clock_ms) {
                let deferred = std::mem::take(&mut outbound.deferred);
                outbound.backlog.extend(deferred.positions.iter());
                context.links.schedule_flush(*connection, Urgency::Routine);
            }
        }
    }
}
