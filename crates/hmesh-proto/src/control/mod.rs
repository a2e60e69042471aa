//! Operators' commands. Each is a log of one entry in the fleet scope, signed by an operator key.
//! Peers compare a hash of their control logs on every link, and fetch what they lack when it differs.
//!
//! The pack, revocations and retirements in force are a function of the held records, whatever
//! their order of arrival. So revoking an operator undoes the commands of that key, except
//! those that the revocation retains.

pub mod annotations;
mod blocks;
mod bundle;
mod export;
mod packs;
mod precedence;
mod record;
mod rejection;
mod renewal;
pub mod responses;
mod revocation;
mod site_clocks;
mod status;
mod summary;
mod transfer;

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_api::{ConnectionId, SubmissionId};
use hmesh_correlate::RuleSet;
use hmesh_identity::{Identity, Role};
use hmesh_rules::PackHeader;
use hmesh_verdict::list_rule_digests;

pub use self::blocks::{
    BlockList, BlockRecord, BlockSnapshot, BlockTable, ReportedRecords, Unblocks,
    canonicalize_block_field, canonicalize_block_value, parse_network,
};
pub use self::export::{SignedPack, import_pack, import_revocations};
use self::packs::{Packs, RulePacks, list_missed_packs, load_rule_packs};
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use self::record::sign_entry;
pub use self::record::{ControlCommand, ControlError, sign_control};
pub(crate) use self::record::{ControlEntry, decode_record};
pub use self::renewal::{Renewal, install_certificate};
use self::revocation::{admits_voided, iter_valid_records, update_revocations};
use self::site_clocks::SiteClocks;
pub use self::status::{ControlStatus, Retirements};
use self::transfer::Transfers;
use crate::context::{Context, Signal};
use crate::encoding::compute_hash;
use crate::log::{FLEET_SCOPE, LogId, Piece, Position, Refusal, Stream};
use crate::site::flood_backup::BackupHolder;
use crate::wire::ControlMessage;

const KNOWN_RULES_STATE: &str = "known-rules";
/// Release 0.2.0 and earlier ones did not store it.
const FIRST_START_STATE: &str = "first-start";
/// A starting node that reaches no peer uses its own pack after this long.
const FIRST_CONTACT_TIMEOUT_MS: i64 = 4500;
/// A record of this size crosses a slow satellite link in under a second.
const MAX_URGENT_BYTES: usize = 8 << 10;

/// A stored control record. A rule pack's files and a block's values stay on the disk.
struct HeldRecord {
    signer: Arc<Identity>,
    issued_at_ms: i64,
    command: ControlCommand,
    /// Empty unless the command is a rule pack.
    header: PackHeader,
    /// A block or an unblock with its values, once a client has asked for blocks.
    block: Option<Arc<BlockRecord>>,
    /// The size of its entry.
    byte_count: usize,
}

impl HeldRecord {
    fn is_large(&self) -> bool {
        self.byte_count > MAX_URGENT_BYTES
    }

    /// Whether it must not wait for the transfer of a large record.
    fn is_urgent(&self) -> bool {
        self.command.is_revocation()
            || !self.is_large() && !matches!(self.command, ControlCommand::PublishRules(_))
    }
}

type Records = BTreeMap<LogId, HeldRecord>;

/// Whether peers exchange `log`. A voided revocation is exchanged, because it may void its own revocation.
fn is_replicated(context: &Context, records: &Records, log: LogId) -> bool {
    (records.get(&log)).is_some_and(|record| record.command.is_revocation())
        || !(context.logs).is_invalid_or_revoked(Position { log, sequence: 0 })
}

pub struct Control {
    records: Records,
    /// The records that arrived since the last application.
    new_logs: Vec<LogId>,
    /// The rules that apply while no published pack is valid.
    configured_rules: Arc<RuleSet>,
    /// The issue time and log of the published pack in use.
    published: Option<(i64, LogId)>,
    /// The packs whose renames it inherits.
    missed_packs: Vec<LogId>,
    /// Whether a linked peer has sent its hash.
    has_peer_hash: bool,
    has_newest_pack: bool,
    /// Whether this process has, since its start, fetched all records of a peer, or has no peer.
    has_compared_records: bool,
    rule_packs: RulePacks,
    site_clocks: SiteClocks,
    transfers: Transfers,
    rejections: BTreeMap<ConnectionId, rejection::Rejection>,
    history_knowledge: revocation::HistoryKnowledge,
}

fn record_rule_digests(context: &mut Context, rules: &RuleSet) {
    context.store_large_rules(rules);
    let known_count = context.known_rules.len();
    context.known_rules.extend(
        rules
            .rules()
            .iter()
            .flat_map(|rule| list_rule_digests(rule)),
    );
    if context.known_rules.len() > known_count {
        context.store_state(KNOWN_RULES_STATE, &context.known_rules.clone());
        context.signals.push_back(Signal::RulesLearned);
    }
}

fn read_entry(context: &mut Context, log: LogId) -> Option<ControlEntry> {
    ControlEntry::decode(&context.logs.read_entry(Position { log, sequence: 0 })?)
}

/// Verifies and logs a record. Returns whether it is new.
fn store_piece(context: &mut Context, records: &Records, piece: &Piece) -> Result<bool, Refusal> {
    let entry = piece.entries.iter().next().and_then(ControlEntry::decode);
    if (entry.as_ref())
        .is_some_and(|entry| blocks::is_obsolete(context, &entry.command, entry.issued_at_ms))
    {
        return Ok(false);
    }
    let revoked_key = entry.and_then(|entry| entry.command.get_revoked_key());
    let change = match context.logs.accept_piece(piece, |_, _| i64::MAX) {
        // Whether a revocation is in force depends on the others, in whichever order they arrive.
        Err(Refusal::Revoked)
            if revoked_key.is_some_and(|key| admits_voided(context, records, piece, key)) =>
        {
            context.logs.accept_revoked_record(piece)
        }
        result => result,
    }?;
    let is_new = !change.offsets.is_empty();
    context
        .signals
        .extend(is_new.then_some(Signal::Appended(change)));
    Ok(is_new)
}

impl Control {
    pub fn new(configured_rules: Arc<RuleSet>) -> Self {
        Self {
            records: Records::new(),
            new_logs: Vec::new(),
            configured_rules,
            published: None,
            missed_packs: Vec::new(),
            has_peer_hash: false,
            has_newest_pack: false,
            has_compared_records: false,
            rule_packs: RulePacks::new(),
            site_clocks: SiteClocks::default(),
            transfers: Transfers::default(),
            rejections: BTreeMap::new(),
            history_knowledge: Default::default(),
        }
    }

    /// Whether this process has, since its start, caught up with the peers that it reaches.
    pub fn has_newest_pack(&self) -> bool {
        self.has_newest_pack
    }

    /// Whether the records may be taken for the fleet's: false on an empty disk until a peer has
    /// confirmed that there are none.
    pub fn has_fleet_records(&self) -> bool {
        self.has_compared_records || self.has_newest_pack && !self.records.is_empty()
    }

    /// Returns the lowest issue time that replaces the pack in use, if that is in the future.
    pub fn find_min_issue_ms(&self, context: &Context) -> Option<i64> {
        let (issued_at_ms, _) = self.published?;
        (issued_at_ms >= context.unix_ms).then(|| issued_at_ms.saturating_add(1))
    }

    /// Called while no peer is known to hold other records.
    pub fn check_newest_pack(&mut self, context: &Context) {
        let is_alone = context.membership.view.enrolled_count <= 1
            && (context.config.sites.iter()).all(|site| site.name == context.identity.site_name);
        // Without a published pack, the first peer may only be another node with an empty disk.
        let has_compared =
            self.has_peer_hash && (self.published.is_some() || context.membership.is_ready());
        self.has_newest_pack |=
            is_alone || has_compared || context.clock_ms >= FIRST_CONTACT_TIMEOUT_MS;
        self.has_compared_records |= is_alone || self.has_peer_hash && self.has_newest_pack;
    }

    /// Accepts the result of [`sign_control`], applies it and spreads it. An acknowledgement follows
    /// when it is durable.
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        backups: &mut BackupHolder,
        record: &[u8],
        min_block_issue_ms: Option<i64>,
    ) -> Result<SubmissionId, ControlError> {
        let (piece, entry) = decode_record(record)?;
        (piece.certificate.as_ref())
            .and_then(|certificate| context.logs.trust.verify_certificate(certificate))
            .filter(|signer| {
                signer.role != Role::Node && entry.command.may_be_signed_by(signer.role)
            })
            .filter(|signer| signer.expires_ms >= context.unix_ms)
            .filter(|signer| !context.logs.trust.is_revoked(signer))
            .ok_or(ControlError::Unauthorized)?;
        if context.is_excluded() {
            return Err(ControlError::ServerExcluded);
        }
        if let ControlCommand::PublishRules(sources) = &entry.command {
            self.check_submitted_pack(context, sources, (entry.issued_at_ms, piece.chunk.log))?;
        }
        self.check_submitted_block(context, &entry, min_block_issue_ms)?;
        self.append_piece(context, &piece)?;
        self.history_knowledge.last_sender = None;
        self.publish_revoked_backups(context, backups);
        self.apply_records(context);
        Ok(context.acknowledge_after_sync())
    }

    fn append_piece(&mut self, context: &mut Context, piece: &Piece) -> Result<(), ControlError> {
        match store_piece(context, &self.records, piece) {
            Ok(_) => {}
            Err(Refusal::Malformed) => return Err(ControlError::Malformed),
            Err(_) => return Err(ControlError::Unauthorized),
        }
        self.handle_control_log(context, piece.chunk.log);
        Ok(())
    }

    /// Applies the stored commands at the start. Of the rule packs, only the latest is compiled,
    /// unless an earlier release stored them.
    pub fn load_control(&mut self, context: &mut Context) {
        self.rule_packs = load_rule_packs(context);
        self.site_clocks.load_bounds(context);
        (context.publications).insert_ancestry(&self.configured_rules);
        context.known_rules = context.load_state(KNOWN_RULES_STATE);
        let stored_start_ms: Option<i64> = context.load_state(FIRST_START_STATE);
        let is_new_disk = context.known_rules.is_empty();
        let first_start_ms = stored_start_ms.unwrap_or(if is_new_disk {
            context.unix_ms
        } else {
            i64::MIN
        });
        self.history_knowledge.first_start_ms = first_start_ms;
        record_rule_digests(context, &self.configured_rules);
        let stored = context
            .logs
            .select_held(FLEET_SCOPE, |log| log.stream == Stream::Control);
        stored
            .iter_logs()
            .for_each(|log| self.handle_control_log(context, log));
        (self.history_knowledge).load_former_keys(context, &self.records);
        self.new_logs.retain(|log| {
            stored_start_ms.is_none()
                || self.rule_packs.is_empty()
                || !matches!(self.records[log].command, ControlCommand::PublishRules(_))
        });
        self.apply_records(context);
        if stored_start_ms.is_none() {
            context.store_state(FIRST_START_STATE, &Some(first_start_ms));
        }
        // A revocation that an earlier run answered must retain nothing more.
        self.history_knowledge.stored_at_start = Some(context.logs.held.clone());
    }

    /// Reads a record that the log store has accepted. It takes effect with the rest of its transfer.
    pub fn handle_control_log(&mut self, context: &mut Context, log: LogId) {
        if self.records.contains_key(&log) {
            return;
        }
        context.request_reconciliation();
        let bytes = (context.logs.read_entry(Position { log, sequence: 0 })).unwrap_or_default();
        let Some((entry, signer)) = ControlEntry::decode(&bytes).zip(context.logs.get_origin(log))
        else {
            return context.count_drop("control_malformed");
        };
        if !entry.command.may_be_signed_by(signer.role) {
            return context.count_drop("control_unauthorized");
        }
        // The records that the start loads have been reported before.
        if self.history_knowledge.stored_at_start.is_some()
            && let Some(summary) = summary::summarize_command(log, &entry, &signer)
        {
            (context.outputs).push_back(hmesh_api::Output::Command(Box::new(summary)));
        }
        let (issued_at_ms, mut command) = (entry.issued_at_ms, entry.command);
        let mut header = PackHeader::default();
        if let ControlCommand::PublishRules(sources) = &mut command {
            let sources = std::mem::take(sources);
            header = PackHeader::read(&sources);
            (context.publications).insert_pack(
                RuleSet::compute_pack_id(&sources),
                header.get_published_ms(),
            );
        }
        if let ControlCommand::Block { list, .. } | ControlCommand::Unblock(list) = &mut command {
            *list = BlockList::default();
        }
        if let ControlCommand::Renew(renewal) = &mut command {
            renewal.release_foreign_certificates(&context.identity);
        }
        self.records.insert(
            log,
            HeldRecord {
                signer,
                issued_at_ms,
                command,
                header,
                block: None,
                byte_count: bytes.len(),
            },
        );
        self.new_logs.push(log);
    }

    /// Adds to the held logs the flood backups of the nodes whose history a new revocation keeps, so
    /// that this node's answer retains them. Once the revocation applies, they would be refused.
    fn publish_revoked_backups(&self, context: &mut Context, backups: &mut BackupHolder) {
        for log in &self.new_logs {
            if let ControlCommand::RevokeKeepingHistory { origins, .. } = &self.records[log].command
            {
                backups.publish_backups_of(context, origins);
            }
        }
    }

    fn apply_records(&mut self, context: &mut Context) {
        let new_logs = std::mem::take(&mut self.new_logs);
        self.apply_revocations(context, &new_logs);
        (self.transfers).push_urgent_records(context, &self.records, &new_logs);
        self.install_own_renewal(context);
        let mut packs: Packs = iter_valid_records(&self.records, &context.logs.trust)
            .filter(|(_, record)| matches!(record.command, ControlCommand::PublishRules(_)))
            .map(|(log, record)| (record.issued_at_ms, log))
            .collect();
        let Retirements { nodes, sites } = self.list_retirements(context);
        context.membership.set_retired(nodes);
        context.directory.set_retired(sites);
        self.apply_latest_pack(context, &mut packs);
        // A site that was cut off may have decided episodes under a superseded pack.
        if !packs.iter().any(|(_, log)| new_logs.contains(log)) {
            return;
        }
        while let Some((_, log)) = packs.pop_last() {
            let missed = list_missed_packs(&self.records, &packs, log);
            if (missed.iter().chain([&log])).any(|log| new_logs.contains(log)) {
                self.compile_pack(context, log, &missed);
            }
        }
    }

    /// Uses the latest of `packs` that compiles, and leaves the earlier ones in `packs`.
    fn apply_latest_pack(&mut self, context: &mut Context, packs: &mut Packs) {
        let (published, missed, rules) = loop {
            let latest = packs.pop_last();
            let missed = latest.map(|(_, log)| list_missed_packs(&self.records, packs, log));
            let missed = missed.unwrap_or_default();
            match latest {
                _ if latest == self.published && missed == self.missed_packs => return,
                None => break (None, missed, self.configured_rules.clone()),
                Some((_, log)) => match self.compile_pack(context, log, &missed) {
                    Some(rules) => break (latest, missed, rules),
                    None => drop(self.records.remove(&log)),
                },
            }
        };
        self.missed_packs = missed;
        if published != self.published || rules.version() != context.rules.version() {
            context.publications.insert_ancestry(&rules);
            context.store_removed_rules(&rules);
            (self.published, context.rules) = (published, rules);
            context.signals.push_back(Signal::RulesReplaced);
        }
    }

    fn append_answers(&mut self, context: &mut Context, answers: &[Vec<u8>]) {
        for record in answers {
            let result =
                decode_record(record).and_then(|(piece, _)| self.append_piece(context, &piece));
            if result.is_err() {
                context.count_drop("retained_history_over_limit");
            }
        }
    }

    /// Retains what this node has deferred because it learned of a revocation right after its start.
    fn retain_deferred_history(&mut self, context: &mut Context) {
        let answers =
            revocation::sign_deferred_history(context, &self.records, &mut self.history_knowledge);
        if !answers.is_empty() {
            self.append_answers(context, &answers);
            self.apply_records(context);
        }
    }

    fn apply_revocations(&mut self, context: &mut Context, new_logs: &[LogId]) {
        let former_revocations = context.logs.trust.revocations.clone();
        let former_hash = context.logs.trust.voided_keys_hash;
        update_revocations(&self.records, &mut context.logs.trust);
        let answers = revocation::sign_held_history(
            context,
            &self.records,
            new_logs,
            &mut self.history_knowledge,
        );
        self.append_answers(context, &answers);
        if !answers.is_empty() {
            update_revocations(&self.records, &mut context.logs.trust);
        }
        if context.logs.trust.revocations == former_revocations
            && context.logs.trust.voided_keys_hash == former_hash
        {
            return;
        }
        self.transfers.retry_skipped_records();
        for record in self.records.values() {
            if let ControlCommand::Revoke {
                node, public_key, ..
            }
            | ControlCommand::RevokeKeepingHistory {
                node, public_key, ..
            } = record.command
                && !former_revocations.contains_key(&public_key)
                && context.logs.trust.revocations.contains_key(&public_key)
            {
                context.membership.remove_revoked(node, &context.logs.trust);
            }
        }
        for connection in context
            .links
            .find_links(|_, peer| context.logs.trust.is_revoked(peer))
        {
            if let Some(peer) = context.links.get_peer(connection).cloned() {
                self.reject_revoked_peer(context, connection, &peer);
            }
        }
        let voids_history = new_logs
            .iter()
            .any(|log| revocation::voids_history(context, &self.records[log]));
        let positions = context.logs.apply_revocations();
        context.signals.push_back(Signal::Revoked {
            positions,
            voids_history,
        });
    }

    /// Applies a `Message::Revocation`.
    pub fn handle_revocation(
        &mut self,
        context: &mut Context,
        backups: &mut BackupHolder,
        connection: ConnectionId,
        record: &[u8],
    ) {
        let sender = context.links.get_peer(connection).cloned();
        self.apply_revocation_record(context, backups, sender, record);
        self.answer_revocation(context, connection, record);
    }

    fn apply_revocation_record(
        &mut self,
        context: &mut Context,
        backups: &mut BackupHolder,
        sender: Option<Arc<Identity>>,
        record: &[u8],
    ) {
        self.history_knowledge.last_sender = sender;
        match decode_record(record).and_then(|(piece, _)| self.append_piece(context, &piece)) {
            Ok(()) => {
                self.publish_revoked_backups(context, backups);
                self.apply_records(context);
            }
            Err(_) => context.count_drop("control_unauthorized"),
        }
    }

    /// Handles a peer's request for records, or a part of its answer.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: ControlMessage,
    ) {
        if let ControlMessage::SiteClocks(bounds_ms) = message {
            return (self.site_clocks).handle_bounds(context, connection, bounds_ms);
        }
        if matches!(message, ControlMessage::Fragment { .. }) {
            self.history_knowledge.last_sender = context.links.get_peer(connection).cloned();
        }
        (self.transfers).handle_message(context, &self.records, connection, message);
    }

    /// Sends what `connection` has asked for, as far as its window allows.
    pub fn flush_upload(&mut self, context: &mut Context, connection: ConnectionId) -> bool {
        self.transfers.flush_upload(context, connection)
    }

    fn compute_control_hash(&self, context: &Context) -> u64 {
        let is_selected = |log| is_replicated(context, &self.records, log);
        compute_hash(&context.logs.select_held(FLEET_SCOPE, is_selected))
    }

    /// Applies the new records, and fetches more from the peers whose hash differs.
    pub fn reconcile_control(
        &mut self,
        context: &mut Context,
        backups: &mut BackupHolder,
        is_gateway: bool,
    ) {
        self.publish_revoked_backups(context, backups);
        self.site_clocks.reconcile_bounds(context);
        self.retain_deferred_history(context);
        self.close_rejected_connections(context);
        rejection::request_own_revocation(context);
        if !self.new_logs.is_empty() {
            self.apply_records(context);
        }
        self.delete_obsolete_blocks(context);
        context.directory.control_hash = self.compute_control_hash(context);
        self.history_knowledge.record_synchronized_peers(context);
        let has_differing_peer = self.transfers.reconcile_transfers(context, is_gateway);
        if !self.has_compared_records {
            // A peer that has turned out to be revoked has no link, and may have lacked later records.
            self.has_peer_hash = !(context.links)
                .find_links(|link, _| link.control_hash.is_some() || link.has_sent_all_records)
                .is_empty();
            if !has_differing_peer {
                self.check_newest_pack(context);
            }
        }
    }
}
