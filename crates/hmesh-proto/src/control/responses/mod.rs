//! Response logs, which carry automatic blocks and the annotations that reach nodes.
//!
//! The fleet's scope holds a copy of each verdict of a rule with `respond`, and the mutes and marks that
//! suppress their blocks. Every process checks a copy itself, so its writer needs no trust. A vessel's scope
//! holds the annotations of that vessel's incidents. See journal/design/automatic-blocks.md.

mod automatic_block;
mod copier;
mod refill;
mod subscriptions;

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_api::{Audience, SharedAnnotation};
use hmesh_identity::SiteId;
use hmesh_verdict::VerdictHeader;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::automatic_block::{VerdictHash, derive_block, find_block_end_ms, hash_verdict};
pub use self::copier::VerdictCopier;
pub use self::subscriptions::reconcile_response_subscriptions;
use super::blocks::{is_past_deletion, iter_fleet_addresses};
use super::{BlockRecord, BlockSnapshot};
use crate::context::Context;
use crate::encoding::{compute_hash, decode_versioned, encode_versioned};
use crate::log::{
    Coverage, LogId, MAX_RESPONSE_ENTRIES, Position, RESPONSE_SCOPE, Stream, is_response_log,
    toggle_vessel_scope,
};
use crate::site::replication::Replicator;
use crate::timing::DAY_MS;
use crate::wire::Purpose;

const ENTRY_VERSION: u8 = 1;
/// Checking this many verdicts takes about 3 ms.
const ENTRIES_PER_SLICE: usize = 6;
/// A site reports this many of its newest automatic blocks, so that the report stays small.
pub const REPORTED_BLOCK_COUNT: usize = 64;
/// After this long, a process no longer awaits its peers' entries. Those may run an earlier release.
const SYNCHRONIZATION_TIMEOUT_MS: i64 = 5000;

/// Entries are signed and stored, so variants may only be appended.
#[derive(Serialize, Deserialize)]
enum ResponseEntry {
    Verdict(ByteBuf),
    Annotation {
        expires_at_ms: i64,
        payload: ByteBuf,
    },
}

fn get_scope(audience: Audience) -> SiteId {
    match audience {
        Audience::Fleet => RESPONSE_SCOPE,
        Audience::Vessel(vessel) => toggle_vessel_scope(vessel),
    }
}

fn has_responding_rule(context: &Context) -> bool {
    !context.rules.pack().get_responses().is_empty()
}

/// What the held response logs say under the current pack and revocations.
#[derive(Default)]
pub struct Responses {
    unread: Coverage,
    /// Whether `unread` has entries from before the last change of the pack or the revocations.
    is_reloading: bool,
    /// Whether the peers have sent the fleet's entries since the pack has had a responding rule.
    is_synchronized: bool,
    /// When this process started to await that.
    awaited_since_ms: Option<i64>,
    /// Whether this node started without the shore's blocks, and has yet to tell its peers that it has them.
    is_refill_unannounced: bool,
    blocks: BTreeMap<VerdictHash, Arc<BlockRecord>>,
    annotations: BTreeMap<Position, Arc<SharedAnnotation>>,
    /// The time after which no entry of each log has an effect.
    log_ends_ms: BTreeMap<LogId, i64>,
    /// Changes with `annotations`.
    annotation_version: u64,
    /// The day of the last deletion pass, by the confirmed time.
    deletion_day: Option<i64>,
    /// The day on which this process last appended to each scope. Each day has its own log.
    append_days: BTreeMap<SiteId, i64>,
}

impl Responses {
    /// Reads every entry again: at the start, and after a change of the rules or the revocations.
    pub fn reload_logs(&mut self, context: &Context) {
        let held = context.logs.held.iter();
        self.unread = held.filter(|(log, _)| is_response_log(*log)).collect();
        self.is_reloading = !self.unread.is_empty();
        self.blocks.clear();
        self.annotations.clear();
        self.log_ends_ms.clear();
        self.annotation_version += 1;
        self.deletion_day = None;
    }

    pub fn add_entry(&mut self, position: Position) {
        if is_response_log(position.log) {
            self.unread.insert_position(position);
        }
    }

    /// Reads some new entries. Returns whether any remain.
    pub fn run_slice(&mut self, context: &mut Context) -> bool {
        for _ in 0..ENTRIES_PER_SLICE {
            let Some(position) = self.unread.pop_position() else {
                break;
            };
            let end_ms = self.read_entry(context, position).unwrap_or(i64::MIN);
            let log_end_ms = self.log_ends_ms.entry(position.log).or_insert(end_ms);
            *log_end_ms = end_ms.max(*log_end_ms);
        }
        self.is_reloading &= !self.unread.is_empty();
        !self.unread.is_empty()
    }

    /// Applies the entry at `position`. Returns the end of its effect, unless it is invalid.
    fn read_entry(&mut self, context: &mut Context, position: Position) -> Option<i64> {
        let entry = context.logs.read_entry(position)?;
        if context.logs.is_invalid_or_revoked(position) {
            return None;
        }
        let audience = match position.log.site {
            RESPONSE_SCOPE => Audience::Fleet,
            scope => Audience::Vessel(toggle_vessel_scope(scope)),
        };
        match decode_versioned(ENTRY_VERSION, &entry)? {
            ResponseEntry::Verdict(verdict) if audience == Audience::Fleet => {
                // The pack that gives the verdict a block may still be in transit.
                let end_ms = find_block_end_ms(context, &verdict)
                    .or_else(|| Some(VerdictHeader::decode(&verdict)?.time_ms))?;
                let hash = hash_verdict(&verdict);
                if !self.blocks.contains_key(&hash)
                    && !is_past_deletion(context, end_ms)
                    && let Some(block) = derive_block(context, &verdict)
                {
                    self.blocks.insert(hash, Arc::new(block));
                }
                Some(end_ms)
            }
            ResponseEntry::Verdict(_) => None,
            ResponseEntry::Annotation {
                expires_at_ms,
                payload,
            } => {
                let annotation = SharedAnnotation {
                    audience,
                    signer: context.logs.get_origin(position.log)?,
                    expires_at_ms,
                    payload: payload.into_vec(),
                };
                self.annotations.insert(position, Arc::new(annotation));
                self.annotation_version += 1;
                Some(expires_at_ms)
            }
        }
    }

    /// Returns false if this process has reached its limit of entries in `scope`.
    fn append_entry(
        &mut self,
        context: &mut Context,
        scope: SiteId,
        entry: &ResponseEntry,
    ) -> bool {
        let entry = encode_versioned(ENTRY_VERSION, entry);
        let entry_count = (context.logs).count_response_entries(scope, context.identity.node);
        if entry_count >= MAX_RESPONSE_ENTRIES || entry.len() > crate::log::MAX_ENTRY_BYTES {
            context.count_drop("response_over_limit");
            return false;
        }
        let day = context.unix_ms / DAY_MS;
        if self.append_days.insert(scope, day) != Some(day) {
            context.close_log(scope, Stream::Annotation);
        }
        context.append_entries(scope, Stream::Annotation, [entry]);
        true
    }

    /// Signs and spreads an annotation. Returns false if this process has reached its limit.
    pub fn share_annotation(
        &mut self,
        context: &mut Context,
        audience: Audience,
        expires_at_ms: i64,
        payload: Vec<u8>,
    ) -> bool {
        let entry = ResponseEntry::Annotation {
            expires_at_ms,
            payload: payload.into(),
        };
        self.append_entry(context, get_scope(audience), &entry)
    }

    /// Returns a number that changes with [`Self::list_annotations`], or `None` while that is incomplete.
    pub fn get_annotation_version(&self) -> Option<u64> {
        (!self.is_reloading).then_some(self.annotation_version)
    }

    pub fn list_annotations(&self) -> Vec<Arc<SharedAnnotation>> {
        self.annotations.values().cloned().collect()
    }

    /// Whether this process has the automatic blocks, and their suppressions, of the peers that it reaches.
    pub fn has_blocks(&self, context: &Context) -> bool {
        !has_responding_rule(context) || self.is_synchronized && !self.is_reloading
    }

    /// Returns the lowest issue time that follows every automatic block.
    pub fn find_min_issue_ms(&self) -> Option<i64> {
        (self.blocks.values().map(|block| block.issued_at_ms + 1)).max()
    }

    /// Returns the [`BlockRecord::id`] of the [`REPORTED_BLOCK_COUNT`] blocks with the latest events.
    pub fn list_newest_ids(&self) -> Vec<u32> {
        let get_order = |block: &Arc<BlockRecord>| (block.get_event_time_ms(), block.id);
        let mut orders = Vec::from_iter(self.blocks.values().map(get_order));
        orders.sort_unstable();
        let newest = orders.iter().rev().take(REPORTED_BLOCK_COUNT);
        newest.map(|(_, id)| *id).collect()
    }

    /// Adds the automatic blocks to the `snapshot` of the commands.
    pub fn extend_snapshot(&self, context: &Context, snapshot: &mut BlockSnapshot) {
        if self.blocks.is_empty() {
            return;
        }
        snapshot.records.extend(self.blocks.values().cloned());
        let ids = Vec::from_iter(self.blocks.values().map(|block| block.id));
        snapshot.records.sort_by_key(|record| record.issued_at_ms);
        snapshot.fleet_addresses = iter_fleet_addresses(context).collect();
        snapshot.annotations = (self.annotations.values())
            .filter(|annotation| annotation.audience == Audience::Fleet)
            .cloned()
            .collect();
        let versions = (snapshot.version, self.annotation_version);
        snapshot.version = compute_hash(&(versions, ids, &snapshot.fleet_addresses));
    }

    pub fn reconcile_responses(&mut self, context: &mut Context, replicator: &Replicator) {
        self.update_synchronization(context, replicator);
        let day = (context.logs.history.confirmed_ms).map(|time_ms| time_ms / DAY_MS);
        if self.unread.is_empty() && std::mem::replace(&mut self.deletion_day, day) != day {
            self.delete_obsolete_logs(context);
        }
    }

    fn update_synchronization(&mut self, context: &Context, replicator: &Replicator) {
        if !has_responding_rule(context) {
            (self.is_synchronized, self.awaited_since_ms) = (false, None);
        } else if !self.is_synchronized && self.unread.is_empty() {
            let since_ms = *self.awaited_since_ms.get_or_insert(context.clock_ms);
            let connections = replicator.find_inbound(RESPONSE_SCOPE, Purpose::Responses);
            let iter_inbound = || {
                (connections.iter())
                    .filter_map(|connection| replicator.get_inbound(&(RESPONSE_SCOPE, *connection)))
            };
            let is_receiving =
                iter_inbound().any(|inbound| inbound.is_live() && !inbound.is_caught_up());
            let has_ready_source =
                iter_inbound().any(|inbound| inbound.is_caught_up() && inbound.is_server_ready);
            let has_timed_out = context.clock_ms - since_ms >= SYNCHRONIZATION_TIMEOUT_MS;
            self.is_synchronized = !is_receiving && (has_ready_source || has_timed_out);
        }
    }

    fn delete_obsolete_logs(&mut self, context: &mut Context) {
        let is_obsolete = |end_ms: i64| is_past_deletion(context, end_ms);
        (self.blocks).retain(|_, block| !block.expires_at_ms.is_some_and(is_obsolete));
        let logs = self
            .log_ends_ms
            .extract_if(.., |_, end_ms| is_obsolete(*end_ms));
        for (log, _) in Vec::from_iter(logs) {
            context.logs.remove_log(log);
            self.annotations.retain(|position, _| position.log != log);
            self.annotation_version += 1;
        }
    }
}
