//! The rules that verdicts name only by digest. A verdict may outlive the pack of its rule, so each
//! is stored when it becomes known. The rules that have recently left the pack are stored too.

use std::sync::Arc;

use hmesh_correlate::{Rule, RuleId, RuleSet};
use hmesh_verdict::{
    CheckedVerdict, RuleDigest, Verdict, VerdictError, decode_large_rule, decode_rule,
    encode_large_rule, encode_rule, is_finding, is_large_rule_with_digest,
};
use serde_bytes::ByteBuf;

use super::Context;

const MAX_CACHED_RULES: usize = 16;
const MAX_REMOVED_RULES: usize = 1024;
const REMOVED_RULES_STATE: &str = "removed-rules";

fn get_state_name(digest: &RuleDigest) -> String {
    format!("rule-{}", hex::encode(digest))
}

impl Context {
    pub fn store_large_rules(&mut self, rules: &RuleSet) {
        for (digest, bytes) in rules.rules().iter().filter_map(encode_large_rule) {
            let name = get_state_name(&digest);
            if self.logs.storage.load_state(&name).is_none() {
                self.store_state(&name, &ByteBuf::from(bytes));
            }
        }
    }

    /// Stores the current rules that `next_rules` lacks, for the checks of their alerts.
    pub fn store_removed_rules(&mut self, next_rules: &RuleSet) {
        let removed =
            (self.rules.rules().iter()).filter(|rule| next_rules.get_rule(rule.id()).is_none());
        let mut removed =
            Vec::from_iter(removed.map(|rule| (rule.id(), ByteBuf::from(encode_rule(rule)))));
        if !removed.is_empty() {
            let mut former: Vec<(RuleId, ByteBuf)> = self.load_state(REMOVED_RULES_STATE);
            former.retain(|(id, _)| self.rules.get_rule(*id).is_none());
            removed.append(&mut former);
            removed.truncate(MAX_REMOVED_RULES);
            self.store_state(REMOVED_RULES_STATE, &removed);
        }
    }

    /// Returns the last definition of the rule `id`, if that has left the pack.
    pub fn load_removed_rule(&mut self, id: RuleId) -> Option<Arc<Rule>> {
        let removed: Vec<(RuleId, ByteBuf)> = self.load_state(REMOVED_RULES_STATE);
        let (_, bytes) = removed.iter().find(|(removed_id, _)| *removed_id == id)?;
        self.decode_former_rule(bytes)
    }

    fn load_superseded_rule(&mut self, digest: &RuleDigest) -> Option<Arc<Rule>> {
        if !self.superseded_rules.contains_key(digest) {
            let rule = decode_large_rule(&self.load_state::<ByteBuf>(&get_state_name(digest)))?;
            if self.superseded_rules.len() >= MAX_CACHED_RULES {
                self.superseded_rules.clear();
            }
            self.superseded_rules.insert(*digest, Arc::new(rule));
        }
        self.superseded_rules.get(digest).cloned()
    }

    /// Decodes a rule as verdicts carry it, and replaces the summary of a large one.
    pub fn decode_former_rule(&mut self, bytes: &[u8]) -> Option<Arc<Rule>> {
        let decoded = decode_rule(bytes)?;
        match decoded.undated_digest {
            Some(_) => self.load_superseded_rule(&decoded.digest),
            None => Some(decoded.rule),
        }
    }

    /// Like [`Verdict::check`], but replaces the summary of a known rule with that rule.
    pub fn check_verdict(&mut self, bytes: &[u8]) -> Result<CheckedVerdict, VerdictError> {
        match is_finding(bytes) {
            true => Err(VerdictError::Finding),
            false => self.check_alert_or_finding(bytes),
        }
    }

    /// Like [`Self::check_verdict`], but also accepts a finding.
    pub fn check_alert_or_finding(&mut self, bytes: &[u8]) -> Result<CheckedVerdict, VerdictError> {
        let mut verdict = Verdict::decode(bytes)?;
        let digest = verdict.rule_digest;
        if verdict.has_rule_summary() && self.is_rule_known(&digest) {
            let current = (self.rules.get_rule(verdict.body.key.rule))
                .filter(|rule| is_large_rule_with_digest(rule, &digest))
                .cloned();
            if let Some(rule) = current.or_else(|| self.load_superseded_rule(&digest)) {
                verdict.replace_rule_summary(rule)?;
            }
        }
        verdict.verify(&mut self.logs.trust)
    }
}
