//! Response logs, which carry automatic blocks and the annotations that reach nodes.
//!
//! The fleet's scope holds a copy of each verdict of a rule with `respond`, and the mutes and marks that
//! suppress their blocks. Every process checks a copy itself, so its writer needs no trust. A vessel's scope
//! holds the annotations of that vessel's incidents. See journal/design/automatic-blocks.md.

mod admission;
mod automatic_block;
mod copier;
mod refill;
mod subscriptions;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::{Audience, SharedAnnotation};
use hmesh_identity::SiteId;
use hmesh_verdict::VerdictHeader;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::admission::SuppressionParser;
use self::automatic_block::{
    EpisodeId, derive_block, find_block_end_ms, find_episode_id, list_entity_addresses,
    merge_blocks,
};
pub use self::copier::VerdictCopier;
pub use self::refill::{handle_blocks_awaited, send_refill_state};
pub use self::subscriptions::reconcile_response_subscriptions;
use super::blocks::{compute_log_end_id, is_past_deletion, iter_fleet_addresses};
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
/// A site reports this many of its newest automatic blocks, which a server may have from a longer log.
const REPORTED_BLOCK_COUNT: usize = 16;
/// It reports how much it holds of this many logs.
const REPORTED_LOG_COUNT: usize = 1024;
/// A log is deleted as a whole, so it is closed at this length.
const MAX_LOG_ENTRIES: u64 = 500;
/// From this many entries of one origin and scope, its logs are deleted as soon as they have no effect.
const CROWDED_ENTRY_COUNT: u64 = MAX_RESPONSE_ENTRIES / 2;
const DELETION_INTERVAL_MS: i64 = 1000;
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

fn has_room(context: &Context, scope: SiteId) -> bool {
    (context.logs).count_response_entries(scope, context.identity.node) < MAX_RESPONSE_ENTRIES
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
    blocks: BTreeMap<EpisodeId, Arc<BlockRecord>>,
    /// The addresses of each log's verdicts that cause no block, but may have done so before.
    lifted_addresses: BTreeMap<LogId, Vec<Arc<str>>>,
    /// Changes with `blocks` and `lifted_addresses`.
    block_version: u64,
    annotations: BTreeMap<Position, Arc<SharedAnnotation>>,
    /// The time after which no entry of each log has an effect.
    log_ends_ms: BTreeMap<LogId, i64>,
    /// Changes with `annotations`.
    annotation_version: u64,
    next_deletion_ms: i64,
    /// Whether a log of the fleet's scope has been deleted under the present pack and revocations.
    has_deleted_logs: bool,
    /// The end of each log to which this process appends, and the day of its first entry. The keys are a
    /// scope and the magnitude of the entries' lifetime, so that a long block keeps no short ones stored.
    open_logs: BTreeMap<(SiteId, u32), (Position, i64)>,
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
        self.lifted_addresses.clear();
        self.block_version += 1;
    }

    /// Requests the deleted logs again after a change of the rules or the revocations, which may have restored
    /// their effect. A peer that has kept such a log counts it as delivered.
    pub fn request_deleted_logs(&mut self, context: &mut Context, replicator: &mut Replicator) {
        if std::mem::take(&mut self.has_deleted_logs) {
            (self.is_synchronized, self.awaited_since_ms) = (false, None);
            for connection in replicator.find_inbound(RESPONSE_SCOPE, Purpose::Responses) {
                let key = (RESPONSE_SCOPE, connection);
                replicator.start_subscription(context, key, Purpose::Responses);
            }
        }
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
        let is_valid = !context.logs.is_invalid_or_revoked(position);
        let audience = match position.log.site {
            RESPONSE_SCOPE => Audience::Fleet,
            scope => Audience::Vessel(toggle_vessel_scope(scope)),
        };
        match decode_versioned(ENTRY_VERSION, &entry)? {
            ResponseEntry::Verdict(verdict) if audience == Audience::Fleet => {
                // The pack that gives the verdict a block may still be in transit.
                let end_ms = find_block_end_ms(context, &verdict)
                    .or_else(|| Some(VerdictHeader::decode(&verdict)?.time_ms))?;
                let episode = find_episode_id(&verdict)?;
                let is_known = (self.blocks.get(&episode))
                    .is_some_and(|block| block.copies.contains(&position));
                if !is_known && !is_past_deletion(context, end_ms) {
                    match is_valid.then(|| derive_block(context, &verdict)).flatten() {
                        Some(block) => self.insert_block(episode, position, block),
                        None => {
                            let addresses = self.lifted_addresses.entry(position.log).or_default();
                            addresses.extend(list_entity_addresses(&verdict));
                            self.block_version += 1;
                        }
                    }
                }
                is_valid.then_some(end_ms)
            }
            _ if !is_valid => None,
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
                // The signer's pack may have had shorter blocks than the pack in use.
                let responses = context.rules.pack().get_responses().values();
                let longest_ms = responses.map(|response| response.duration_ms).max();
                let extension_ms = longest_ms.filter(|_| audience == Audience::Fleet);
                Some(expires_at_ms.saturating_add(extension_ms.unwrap_or(0)))
            }
        }
    }

    fn insert_block(&mut self, episode: EpisodeId, position: Position, mut block: BlockRecord) {
        block.copies.push(position);
        if let Some(other) = self.blocks.get(&episode) {
            block = merge_blocks(other, &block);
        }
        self.blocks.insert(episode, Arc::new(block));
        self.block_version += 1;
    }

    /// Appends an entry whose effect ends at `end_ms`. Returns its position, unless this process has reached
    /// its limit of entries in `scope`.
    fn append_entry(
        &mut self,
        context: &mut Context,
        scope: SiteId,
        end_ms: i64,
        entry: &ResponseEntry,
    ) -> Option<Position> {
        let entry = encode_versioned(ENTRY_VERSION, entry);
        if !has_room(context, scope) || entry.len() > crate::log::MAX_ENTRY_BYTES {
            context.count_drop("response_over_limit");
            return None;
        }
        let lifetime_minutes = end_ms.saturating_sub(context.unix_ms) / 60_000;
        let (key, day) = (
            (scope, lifetime_minutes.max(1).ilog(16)),
            context.unix_ms / DAY_MS,
        );
        if let Some(&(end, first_day)) = self.open_logs.get(&key)
            && first_day == day
            && end.sequence < MAX_LOG_ENTRIES
        {
            context.reopen_log(end);
        }
        context.append_entries(scope, Stream::Annotation, [entry]);
        let end = context.get_log_end(scope, Stream::Annotation)?;
        context.close_log(scope, Stream::Annotation);
        self.open_logs.insert(key, (end, day));
        Some(Position {
            log: end.log,
            sequence: end.sequence - 1,
        })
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
        (self.append_entry(context, get_scope(audience), expires_at_ms, &entry)).is_some()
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

    /// Returns what shows another process which automatic blocks this one has: the [`BlockRecord::id`] of
    /// those with the latest events, and the ids of the ends of the logs.
    pub fn list_newest_ids(&self, context: &Context) -> Vec<u32> {
        let mut blocks = Vec::from_iter(self.blocks.values());
        blocks.retain(|block| block.expires_at_ms > Some(context.get_fleet_time_ms()));
        blocks.sort_unstable_by_key(|block| Reverse((block.get_event_time_ms(), block.id)));
        let mut logs = BTreeSet::new();
        for copy in blocks.iter().flat_map(|block| &block.copies) {
            logs.extend((logs.len() < REPORTED_LOG_COUNT).then_some(copy.log));
        }
        let ends = (context.logs.held.iter_site(RESPONSE_SCOPE))
            .filter(|(log, range)| range.start == 0 && logs.contains(log))
            .map(|(log, range)| compute_log_end_id(log, range.end));
        let newest = blocks.iter().take(REPORTED_BLOCK_COUNT);
        newest.map(|block| block.id).chain(ends).collect()
    }

    /// Adds the automatic blocks to the `snapshot` of the commands.
    pub fn extend_snapshot(&self, context: &Context, snapshot: &mut BlockSnapshot) {
        if self.blocks.is_empty() && self.lifted_addresses.is_empty() {
            return;
        }
        snapshot.records.extend(self.blocks.values().cloned());
        snapshot.records.sort_by_key(|record| record.issued_at_ms);
        snapshot.lifted_addresses = self.lifted_addresses.values().flatten().cloned().collect();
        snapshot.response_ends = (context
            .logs
            .select_held(RESPONSE_SCOPE, |_| true)
            .iter_log_ends())
        .collect();
        snapshot.fleet_addresses = iter_fleet_addresses(context).collect();
        // A vessel has the mutes and marks of its incidents even if their rule did not respond at the time.
        let audiences = [Audience::Fleet, Audience::Vessel(context.identity.site)];
        snapshot.annotations = (self.annotations.values())
            .filter(|annotation| audiences.contains(&annotation.audience))
            .cloned()
            .collect();
        let versions = (
            snapshot.version,
            self.annotation_version,
            self.block_version,
        );
        snapshot.version = compute_hash(&(versions, &snapshot.fleet_addresses));
    }

    pub fn reconcile_responses(&mut self, context: &mut Context, replicator: &Replicator) {
        self.update_synchronization(context, replicator);
        if self.unread.is_empty() && self.next_deletion_ms <= context.clock_ms {
            self.next_deletion_ms = context.clock_ms + DELETION_INTERVAL_MS;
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
        let mut entry_counts = BTreeMap::<_, u64>::new();
        for log in self.log_ends_ms.keys() {
            let length = context
                .logs
                .held
                .get_last_range(*log)
                .map_or(0, |range| range.end);
            *entry_counts.entry((log.site, log.origin)).or_default() += length;
        }
        let now_ms = (context.logs.history.confirmed_ms).unwrap_or(context.get_fleet_time_ms());
        let annotated_logs =
            BTreeSet::from_iter(self.annotations.keys().map(|position| position.log));
        let logs = self.log_ends_ms.extract_if(.., |log, end_ms| {
            // A longer `duration` brings back the blocks of all retained verdicts, so their suppressions stay.
            let has_suppressions = log.site == RESPONSE_SCOPE && annotated_logs.contains(log);
            let delay_ms = i64::from(has_suppressions) * context.config.get_retention_ms();
            is_past_deletion(context, end_ms.saturating_add(delay_ms))
                || *end_ms < now_ms && entry_counts[&(log.site, log.origin)] >= CROWDED_ENTRY_COUNT
        });
        let logs = BTreeSet::from_iter(logs.map(|(log, _)| log));
        if logs.is_empty() {
            return;
        }
        self.has_deleted_logs |= logs.iter().any(|log| log.site == RESPONSE_SCOPE);
        logs.iter().for_each(|log| context.logs.remove_log(*log));
        let is_held = |position: &Position| context.logs.held.contains(*position);
        (self.blocks).retain(|_, block| block.copies.iter().any(is_held));
        self.annotations.retain(|position, _| is_held(position));
        self.lifted_addresses.retain(|log, _| !logs.contains(log));
        self.open_logs
            .retain(|_, (end, _)| !logs.contains(&end.log));
        self.annotation_version += 1;
        self.block_version += 1;
    }
}
