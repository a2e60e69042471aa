//! How much of its peers' evidence a node keeps, and from when it has all of it.

use std::collections::BTreeMap;

use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

/// Bounds the time for which reads of expired chunks block the event loop. A segment can have 80,000.
pub const MAX_EXPIRED_READS: usize = 1024;

/// The evidence at `positions` that precedes `before_ms` may be copies whose originals have expired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartialExpiry {
    pub before_ms: i64,
    pub positions: super::Coverage,
}

/// The part of its site's logs that a node takes. A later variant includes the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Extent {
    /// A leaf takes the logs that it has written, and the consoles' receipts.
    OwnLogs,
    /// A stand-in takes what is not yet known to be on three archives.
    Unarchived,
    #[default]
    WholeSite,
}

/// Whether a holder's copy of its site's history is known to be all that exists. It has no default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Completeness {
    /// Another holder or a mirror may have more.
    Unknown,
    /// It has received everything from a complete holder, or from the site's mirrors.
    Complete,
}

/// Archives keep the whole retention period. Other nodes keep their own logs, and what their roles need.
pub struct RetainedHistory {
    pub extent: Extent,
    pub completeness: Completeness,
    /// The wall clock at which this holder last knew all members to answer, and to have delivered their backlogs.
    pub members_confirmed_unix_ms: Option<i64>,
    /// The positions of this node's site that three archives have confirmed.
    pub archived: super::Coverage,
    /// The verdicts that a console's receipt names.
    pub delivered: super::Coverage,
    /// Whether this node carries the site's entries between two roots that do not reach each other.
    pub is_bridge: bool,
    /// Whether this leaf may lack entries of its own logs that its parent has yet to return.
    pub is_restoring_own_logs: bool,
    /// Peers' evidence from before this time is deleted to stay within the budget, and not asked for.
    pub floor_ms: i64,
    /// The node has every copy from this time on. It exceeds `floor_ms` until other holders have
    /// supplied the difference, and is `i64::MAX` on a leaf and on a stand-in.
    pub complete_ms: i64,
    /// Whether the budget has no room for peers' evidence at all.
    pub is_exhausted: bool,
    /// Whether this node, which is no required archive, is close to deleting or refusing peers' evidence.
    pub is_short_of_space: bool,
    /// What the last expiry pass has deleted, if nothing could have expired. The simulator audits it.
    pub deleted_early: super::Coverage,
    /// The size of the files in the data directory that the storage does not manage.
    pub external_bytes: u64,
    /// The time by which data expires: this process's wall clock, as far as another site has confirmed it.
    pub confirmed_ms: Option<i64>,
    /// The wall clock of the connected peer that is furthest ahead.
    pub peer_clock_ms: Option<i64>,
    /// The time that the wall clocks of two sites and of most peers have reached, even if this process's has not.
    pub consensus_clock_ms: Option<i64>,
    /// The retention period in force, which is at least the configured one.
    pub retention_ms: i64,
    /// The evidence that this node has deleted as expired, under any retention period, precedes this time.
    pub expired_ms: i64,
    /// On a mirror, the evidence of vessels that it has deleted for its age, also in earlier runs.
    pub expired_vessel_evidence: super::Coverage,
    /// For each site, what has survived an expiry that reached into the present retention period.
    pub partial_expiries: BTreeMap<SiteId, PartialExpiry>,
    /// The longest horizon of the current pack, and of those that a rollback may restore.
    pub horizon_ms: i64,
    /// On a shore node, the configured retention periods of other sites.
    pub site_retentions_ms: BTreeMap<SiteId, i64>,
}

impl RetainedHistory {
    /// Returns the time from which the evidence of episodes is retained.
    pub fn get_guaranteed_ms(&self) -> i64 {
        (self.confirmed_ms.unwrap_or(0) - self.retention_ms).max(0)
    }
}

impl Default for RetainedHistory {
    fn default() -> Self {
        RetainedHistory {
            extent: Extent::WholeSite,
            completeness: Completeness::Unknown,
            members_confirmed_unix_ms: None,
            archived: Default::default(),
            delivered: Default::default(),
            is_bridge: false,
            is_restoring_own_logs: false,
            floor_ms: i64::MIN,
            complete_ms: i64::MIN,
            is_exhausted: false,
            is_short_of_space: false,
            deleted_early: Default::default(),
            external_bytes: 0,
            confirmed_ms: None,
            peer_clock_ms: None,
            consensus_clock_ms: None,
            retention_ms: 0,
            expired_ms: i64::MIN,
            expired_vessel_evidence: Default::default(),
            partial_expiries: BTreeMap::new(),
            horizon_ms: 0,
            site_retentions_ms: BTreeMap::new(),
        }
    }
}

impl super::LogStore {
    /// Whether this node has all evidence from `time_ms` on that has not expired.
    pub fn has_history_from(&self, time_ms: i64) -> bool {
        !self.history.is_exhausted
            && self.history.complete_ms <= time_ms.max(self.get_retention_start_ms())
    }

    /// Whether this node may have deleted unexpired evidence at `time_ms`, and not fetched it again.
    /// Unlike [`Self::has_history_from`], it ignores what an exhausted budget has refused.
    pub fn has_deleted_copies_at(&self, time_ms: i64) -> bool {
        let bound_ms = match self.history.complete_ms {
            i64::MAX => self.history.floor_ms,
            complete_ms => complete_ms,
        };
        bound_ms > time_ms.max(self.get_retention_start_ms())
    }

    /// Returns the evidence that a peer with `floor_ms` does not keep, as far as storage can tell.
    pub fn select_below_floor(&self, floor_ms: i64) -> super::Coverage {
        if floor_ms == i64::MIN {
            return Default::default();
        }
        let older = self.storage.select_older(floor_ms);
        older
            .iter()
            .filter(|(log, _)| log.stream.is_evidence())
            .collect()
    }

    /// Returns the archived positions that a stand-in is not sent. A chunk is sent from its start or not at all.
    pub fn select_archived_chunks(&self, site: SiteId) -> super::Coverage {
        let mut archived = self.history.archived.clone();
        let mut unarchived = self.select_held(site, |_| true);
        unarchived.subtract(&archived);
        for (log, range) in unarchived.iter() {
            for sequence in [range.start, range.end - 1] {
                archived.remove(log, log.get_chunk_range(sequence));
            }
        }
        archived
    }

    /// Returns the positions that were deleted or refused for their age, and are not asked for.
    pub fn get_deleted(&self) -> &super::Coverage {
        &self.expired
    }

    pub fn record_deleted(&mut self, positions: &super::Coverage) {
        self.expired.extend(positions.iter());
    }

    /// Makes later subscriptions to `sites` ask for what has been deleted of them.
    pub fn forget_deleted_sites(&mut self, sites: &[SiteId]) {
        if !sites.is_empty() {
            self.expired = self
                .expired
                .iter()
                .filter(|(log, _)| !sites.contains(&log.site))
                .collect();
        }
    }

    /// Forgets the logs of which nothing is left, as a restart does. Each start of a peer adds logs, and
    /// every subscription lists them. Also forgets deleted verdicts, so that those which a peer takes for
    /// undelivered reach a console's server again.
    pub fn forget_deleted_logs(&mut self) {
        self.expired = (self.expired.iter())
            .filter(|(log, _)| !log.stream.is_verdict() && self.held.get_last_range(*log).is_some())
            .collect();
    }

    /// Moves the start of the retention period back, and makes the next subscriptions ask for what that adds.
    pub fn extend_retention(&mut self, start_ms: i64) {
        self.set_retention_start(start_ms);
        self.forget_deleted_positions();
    }

    pub(super) fn set_retention_start(&mut self, start_ms: i64) {
        if std::mem::replace(&mut self.retention_start_ms, start_ms) > start_ms {
            self.stored_expired = Default::default();
        }
    }

    /// Removes from `positions` the held entries that are known to have expired, which no node is sent.
    pub fn subtract_known_expired(&self, positions: &mut super::Coverage) {
        positions.subtract(&self.stored_expired);
        positions.subtract(&self.select_below_floor(self.retention_start_ms));
    }

    /// Like [`Self::subtract_known_expired`], and also reads each range of `positions` up to its first
    /// retained chunk, for at most [`MAX_EXPIRED_READS`] expired ones. What a synchronized peer lacks of
    /// the expired evidence starts a range.
    pub fn subtract_expired(&mut self, positions: &mut super::Coverage) {
        self.subtract_known_expired(positions);
        let start_ms = self.retention_start_ms;
        let mut expired_count = 0;
        for (log, mut range) in positions.iter().filter(|(log, _)| log.stream.is_evidence()) {
            while !range.is_empty() && expired_count < MAX_EXPIRED_READS {
                let sequence = range.start;
                let id = super::Position { log, sequence }.get_chunk();
                let (entry_count, newest_ms) =
                    self.read_chunk(id, |chunk| (chunk.entry_count, chunk.times.newest_ms));
                if entry_count == 0 || newest_ms >= start_ms {
                    break;
                }
                self.record_stored_expired(id, entry_count);
                expired_count += 1;
                range.start = id.get_range_from(0).end;
            }
        }
        positions.subtract(&self.stored_expired);
    }

    /// Records that the held chunk `id`, which has `entry_count` entries, was found to have expired.
    pub fn record_stored_expired(&mut self, id: super::ChunkId, entry_count: u8) {
        (self.stored_expired).insert(id.log, id.get_range(0..entry_count));
    }

    /// Makes the next subscriptions ask for what was deleted below a former floor.
    pub fn forget_deleted_positions(&mut self) {
        self.expired = Default::default();
    }
}
