//! Operators' commands. Each is a log of one entry in the fleet scope, signed by an operator key.
//! Peers compare a digest of their control logs on every link, and subscribe when it differs.

mod record;

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::{Rule, RuleSet, Thinner};
use hmesh_identity::{NodeId, PublicKey};

pub use self::record::{ControlCommand, ControlError, sign_control};
use self::record::{ControlEntry, decode_record};
use crate::api::{Now, Output, SubmissionId};
use crate::encoding::{compute_digest, decode_versioned};
use crate::log::{FLEET_SCOPE, LogId, Position, Refusal};
use crate::mesh::Mesh;
use crate::replication::get_site_keys;
use crate::verdict::{Level, Verdict};
use crate::wire::{Priority, Purpose};

const KNOWN_RULES_STATE: &str = "known-rules";
/// One transfer runs at a time, so that a rule pack arrives once; a stalled one blocks for this long.
const TRANSFER_WAIT_MS: i64 = 10_000;

#[derive(Default)]
pub struct Control {
    pub digest: u64,
    /// The issue time and log of the published pack in use.
    published: Option<(i64, LogId)>,
    /// The digests of all rules that this process has used or an operator has published.
    known_rules: BTreeSet<[u8; 32]>,
}

impl Control {
    pub fn is_rule_known(&self, rule: &Rule) -> bool {
        self.known_rules.contains(&rule.get_digest())
    }
}

impl Mesh {
    /// Accepts the result of [`sign_control`] and spreads it. [`Output::Acknowledged`] follows
    /// when it is durable.
    pub fn submit_control(
        &mut self,
        now: Now,
        record: &[u8],
    ) -> Result<SubmissionId, ControlError> {
        self.advance_clock(now);
        let (piece, entry) = decode_record(record)?;
        if let ControlCommand::PublishRules(sources) = &entry.command {
            RuleSet::compile(sources)
                .map_err(|error| ControlError::InvalidRules(error.to_string()))?;
            if let Some((issued_at_ms, _)) = self
                .control
                .published
                .filter(|(time_ms, _)| *time_ms > entry.issued_at_ms)
            {
                return Err(ControlError::Superseded(crate::alert::Timestamp(
                    issued_at_ms,
                )));
            }
        }
        match self.logs.accept_piece(&piece, |_, _| i64::MAX) {
            Ok(change) if change.offsets.is_empty() => {}
            Ok(change) => self.handle_change(&change, None, Priority::Live),
            Err(Refusal::Malformed) => return Err(ControlError::Malformed),
            Err(_) => return Err(ControlError::Unauthorized),
        }
        Ok(self.acknowledge_after_sync())
    }

    /// Applies the stored commands at the start. Of the rule packs, only the latest is compiled.
    pub(crate) fn load_control(&mut self) {
        self.control.known_rules = self.load_state(KNOWN_RULES_STATE);
        self.record_rule_digests(&self.rules.clone());
        let mut stored = self.logs.select_held(FLEET_SCOPE, |_| true);
        let mut packs = BTreeSet::new();
        while let Some((chunk, _)) = stored.pop_chunk() {
            let position = chunk.get_position(0);
            match self
                .logs
                .read_entry(position)
                .and_then(|entry| decode_versioned(&entry))
            {
                Some(ControlEntry {
                    issued_at_ms,
                    command: ControlCommand::PublishRules(_),
                }) => drop(packs.insert((issued_at_ms, position))),
                Some(entry) => self.apply_command(position.log, entry),
                None => self.count_drop("control_malformed"),
            }
        }
        while let Some((_, position)) = packs
            .pop_last()
            .filter(|_| self.control.published.is_none())
        {
            let entry = self.logs.read_entry(position).unwrap_or_default();
            self.handle_control_entry(position, &entry);
        }
    }

    pub(crate) fn handle_control_entry(&mut self, position: Position, entry: &[u8]) {
        match decode_versioned(entry) {
            Some(entry) => self.apply_command(position.log, entry),
            None => self.count_drop("control_malformed"),
        }
        self.request_reconciliation();
    }

    fn apply_command(
        &mut self,
        log: LogId,
        ControlEntry {
            issued_at_ms,
            command,
        }: ControlEntry,
    ) {
        match command {
            ControlCommand::PublishRules(sources) => match RuleSet::compile(&sources) {
                Ok(rules) => {
                    self.record_rule_digests(&rules);
                    if self.control.published < Some((issued_at_ms, log)) {
                        self.control.published = Some((issued_at_ms, log));
                        self.replace_rules(Arc::new(rules));
                    }
                }
                Err(error) => {
                    tracing::error!(%error, "a published rule pack is invalid; the old rules stay");
                    self.count_drop("rule_pack_invalid");
                }
            },
            ControlCommand::Revoke {
                node,
                public_key,
                retained,
            } => self.revoke_key(node, public_key, &retained),
            ControlCommand::Retire { node } => self.membership.retire_member(node),
            ControlCommand::RetireSite { site } => self.directory.retire_site(site),
        }
    }

    fn record_rule_digests(&mut self, rules: &RuleSet) {
        let known_count = self.control.known_rules.len();
        self.control
            .known_rules
            .extend(rules.rules().iter().map(|rule| rule.get_digest()));
        if self.control.known_rules.len() > known_count {
            self.store_state(KNOWN_RULES_STATE, &self.control.known_rules.clone());
            let awaiting = std::mem::take(&mut self.verdicts.awaiting_rule);
            self.verdicts.unreported[Priority::Backlog as usize].extend(awaiting.iter());
        }
    }

    fn replace_rules(&mut self, rules: Arc<RuleSet>) {
        self.release_withheld_log();
        self.thinner = Thinner::new(rules.clone());
        if let Some(engine) = self.get_engine(Level::Site) {
            engine.set_rules(rules.clone());
        }
        self.rules = rules.clone();
        if self.owner.is_some() {
            self.reset_owner();
        }
        self.outputs.push_back(Output::RulesChanged(rules));
    }

    fn revoke_key(&mut self, node: NodeId, key: PublicKey, retained: &[Position]) {
        self.logs.trust.revoke_key(key, retained);
        self.membership.remove_revoked(node, &self.logs.trust);
        for connection in self
            .links
            .find_links(|_, peer| self.logs.trust.is_revoked(peer))
        {
            self.reject_link(connection, "peer_revoked");
        }
        // The episodes that a revoked verdict had cancelled must be decided again.
        let revoked = self.logs.find_revoked();
        self.visit_verdict_entries(&revoked, |mesh, entry| {
            if let Some(episode) = Verdict::decode(entry).map(|verdict| verdict.body.get_episode())
                && let Some(engine) = mesh.get_engine(Level::Site)
            {
                engine.reopen_episode(&episode);
                mesh.add_candidate(Level::Site, episode);
            }
        });
        if self.owner.is_some() {
            self.reset_owner();
        }
        self.logs.discredit_positions(&revoked);
        self.reload_settlements();
    }

    /// Fetches control logs from one peer whose digest differs.
    pub(crate) fn reconcile_control(&mut self) {
        let held = self.logs.select_held(FLEET_SCOPE, |log| {
            !self.logs.is_discredited(Position { log, sequence: 0 })
        });
        self.control.digest = compute_digest(&held);
        let mut transfers = self.subscriptions.inbound.range(get_site_keys(FLEET_SCOPE));
        if transfers.any(|(_, inbound)| self.clock_ms - inbound.started_ms < TRANSFER_WAIT_MS) {
            return;
        }
        let mut differing = self.links.find_links(|link, _| {
            link.control_digest
                .is_some_and(|digest| digest != self.control.digest)
        });
        differing.retain(|connection| {
            !self
                .subscriptions
                .inbound
                .contains_key(&(FLEET_SCOPE, *connection))
        });
        if let Some(connection) = differing.pop()
            && let Some(link) = self.links.get_mut(connection)
        {
            link.control_digest = None;
            self.start_subscription((FLEET_SCOPE, connection), Purpose::Control);
        }
    }
}
