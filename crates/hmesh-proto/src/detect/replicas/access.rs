//! What other parts may read and change of the replicas.

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Episode};
use hmesh_identity::SiteId;

use super::{MIN_DEFERRED_AGE_MS, Replica, Replicas};
use crate::context::Context;
use crate::log::Appended;
use crate::wire::Priority;

/// How long a former mirror keeps its index after its successors have everything.
const HANDOFF_MS: i64 = 120_000;

impl Replicas {
    pub fn get_replica(&self, site: &SiteId) -> Option<&Replica> {
        self.sites.get(site)
    }

    pub fn get_engine(&mut self, site: &SiteId) -> Option<&mut Engine> {
        Some(&mut self.sites.get_mut(site)?.engine)
    }

    /// Whether this node has checked or written a verdict of `episode` that a console will accept.
    pub fn is_marked_decided(&self, site: SiteId, episode: &Episode) -> bool {
        (self.sites.get(&site)).is_some_and(|replica| replica.engine.is_marked_decided(episode))
    }

    pub fn iter_replicas(&self) -> impl Iterator<Item = (&SiteId, &Replica)> + Clone {
        self.sites.iter()
    }

    /// Whether this node holds any site but its own.
    pub fn holds_other_sites(&self) -> bool {
        self.sites.len() > 1
    }

    pub fn record_backlog(&mut self, site: SiteId, clock_ms: i64) {
        self.sites
            .entry(site)
            .and_modify(|replica| replica.backlog_active_ms = clock_ms);
    }

    /// Records the link and the channel on which `change` has arrived.
    pub fn record_change(
        &mut self,
        context: &Context,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
    ) {
        let log = change.chunk.log;
        match (self.sites.get_mut(&log.site), priority) {
            (Some(replica), Priority::Backlog) => replica.backlog_active_ms = context.clock_ms,
            (Some(replica), Priority::Live) if log.stream.is_evidence() => {
                replica.upstream = source;
                // Mirrors announce no backlog, but relay the last chunk of each log ahead of it.
                if log.site != context.identity.site && context.logs.follows_gap(change) {
                    replica.backlog_active_ms = context.clock_ms;
                }
            }
            _ => {}
        }
    }

    /// Leaves the entries of `change` to the rebuild of the index, if they are history that this node
    /// copies before it is ready. Returns whether it does.
    pub fn postpone_indexing(&mut self, context: &mut Context, change: &Appended) -> bool {
        let (id, logs) = (change.chunk, &mut context.logs);
        if !context.membership.is_ready()
            && logs.history.extent == crate::log::Extent::WholeSite
            && id.log.site == context.identity.site
            && let Some(replica) = self.sites.get_mut(&id.log.site)
            && logs.read_chunk(id, |chunk| chunk.times.newest_ms)
                < context.unix_ms - MIN_DEFERRED_AGE_MS
        {
            (replica.unindexed.unread).insert(id.log, id.get_range(change.offsets.clone()));
            // The facts are not derived yet, so each entry counts as one.
            context.counters.merged_contributions += change.offsets.len() as u64;
            return true;
        }
        false
    }

    /// Builds the index of this node's site again, from the entries that it still holds.
    pub fn rebuild_own_index(&mut self, context: &Context) {
        if let Some(replica) = self.sites.get_mut(&context.identity.site) {
            replica.start_rebuild(context, context.identity.site);
        }
    }

    pub fn mark_needed(&mut self, site: SiteId, clock_ms: i64) {
        self.sites
            .entry(site)
            .and_modify(|replica| replica.needed_ms = clock_ms);
    }

    /// Sets [`Replica::is_synchronized`] and [`Replica::is_first_holder`].
    pub fn update_holder_state(
        &mut self,
        site: SiteId,
        is_synchronized: bool,
        is_first_holder: bool,
    ) {
        if let Some(replica) = self.sites.get_mut(&site) {
            (replica.is_synchronized, replica.is_first_holder) = (is_synchronized, is_first_holder);
        }
    }

    /// Closes the replica of `site` once `is_handed_off` has held for [`HANDOFF_MS`], and then returns
    /// true. The logs stay until they expire, and are offered again after a restart.
    pub fn advance_handoff(&mut self, site: SiteId, is_handed_off: bool, clock_ms: i64) -> bool {
        match self.sites.get_mut(&site) {
            Some(replica) if !is_handed_off => replica.handing_off_ms = clock_ms,
            Some(replica) if clock_ms - replica.handing_off_ms > HANDOFF_MS => {
                replica.engine.clear();
                return self.sites.remove(&site).is_some();
            }
            _ => {}
        }
        false
    }
}
