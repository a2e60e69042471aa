//! Which entries of a site's settlement logs are valid.
//!
//! Of two settled entries, the later round must have evaluated both. A round cannot know what it
//! lacks, so it leaves a record of what it had, and a settlement is void once that shows an omission:
//!
//! - Each holder that serves a round logs an *inventory* of the settlements whose evidence it has.
//!   A settlement that an inventory omits is void, unless its writer already held that inventory. This
//!   happens when a site's holders return after others, with less, have served in their place.
//! - A settlement names the shore sites of its round, and is void unless they are a majority of those
//!   known now. This happens when two parts of a fleet first meet.
//! - A settlement is void if a key's history has been voided since. That key's verdicts, copies or
//!   confirmations may have been all that kept an episode from being decided.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_correlate::RuleSet;
use hmesh_identity::SiteId;

use crate::context::Context;
use crate::log::{
    Coverage, Evaluation, Inventory, LogId, LogStore, Position, RANGES_PER_SETTLEMENT, Settlement,
    SettlementKind, Stream, get_settlement_margin_ms,
};

/// What an inventory is compared with.
struct EvaluationHeader {
    position: Position,
    time_ms: i64,
    retained_from_ms: i64,
    /// The inventories that the writer held. If it is empty, only the times give an order.
    known_inventories: Arc<Coverage>,
}

struct InventoryRecord {
    position: Position,
    inventory: Inventory,
    listed: Coverage,
    /// From this time on, the writer of an evaluation may have expired this inventory.
    expiry_ms: i64,
}

impl EvaluationHeader {
    /// `latest_ms` bounds `retained_from_ms`, which a writer's wrong clock may have inflated.
    fn is_omitted_by(&self, record: &InventoryRecord, latest_ms: i64) -> bool {
        let is_unknown_to_writer = !self.known_inventories.is_empty()
            && !self.known_inventories.contains(record.position)
            && self.retained_from_ms.min(latest_ms) < record.expiry_ms;
        (is_unknown_to_writer || self.time_ms < record.inventory.time_ms)
            && self.retained_from_ms >= record.inventory.complete_ms
            && !record.listed.contains(self.position)
    }
}

#[derive(Default)]
pub struct SettlementLedger {
    /// The positions that are settled under the current rules.
    pub settled: Coverage,
    /// The positions that are settled under an earlier pack, by the time from which they need another evaluation.
    pub outdated: BTreeMap<i64, Coverage>,
    valid_evaluations: Vec<EvaluationHeader>,
    inventories: Vec<InventoryRecord>,
    retention_ms: i64,
    /// [`get_latest_retained_from_ms`] when the ledger was loaded.
    latest_ms: i64,
    /// The shore sites that were known when the ledger was loaded.
    shore_sites: Vec<SiteId>,
    voided_keys_hash: u64,
    /// Whether a valid evaluation has become void since then.
    has_void_evaluation: bool,
}

/// Returns the certified shore sites that are not retired.
fn list_known_shore_sites(context: &Context) -> Vec<SiteId> {
    let mut sites = context.directory.list_shore_sites();
    sites.retain(|site| context.directory.is_certified(*site));
    sites
}

/// Returns the `retained_from_ms` of an entry that is written at the confirmed time.
fn get_latest_retained_from_ms(context: &Context) -> i64 {
    context.logs.history.confirmed_ms.unwrap_or(0)
        + get_settlement_margin_ms(context.config.get_retention_ms())
}

fn select_settlement_entries(logs: &LogStore, site: SiteId) -> Coverage {
    let mut stored = logs.select_held(site, |log| log.stream == Stream::Settlement);
    stored.subtract(&logs.revoked);
    stored
}

/// Calls `visit` with each stored settlement entry of `site`.
fn visit_settlements(
    logs: &mut LogStore,
    site: SiteId,
    mut visit: impl FnMut(&LogStore, Position, Settlement),
) {
    let mut stored = select_settlement_entries(logs, site);
    while let Some((chunk, offsets)) = stored.pop_chunk() {
        for (position, entry) in logs.read_entries(chunk, offsets) {
            if let Some(settlement) = Settlement::decode(&entry) {
                visit(logs, position, settlement);
            }
        }
    }
}

impl SettlementLedger {
    pub fn load(context: &mut Context, site: SiteId) -> Self {
        // The second pass is needed only if an inventory voids an evaluation that was read before it.
        let mut inventories = Vec::new();
        loop {
            let mut ledger = SettlementLedger {
                shore_sites: list_known_shore_sites(context),
                voided_keys_hash: context.logs.trust.voided_keys_hash,
                inventories,
                retention_ms: context.config.get_retention_ms(),
                latest_ms: get_latest_retained_from_ms(context),
                ..Default::default()
            };
            let has_inventories = !ledger.inventories.is_empty();
            visit_settlements(&mut context.logs, site, |_, position, settlement| {
                if !(has_inventories && matches!(settlement.kind, SettlementKind::Inventory(_))) {
                    ledger.record_settlement(&context.rules, position, settlement);
                }
            });
            if !ledger.has_void_evaluation {
                return ledger;
            }
            inventories = ledger.inventories;
        }
    }

    /// Whether the ledger must be loaded again, because an evaluation may have become void or valid.
    pub fn is_stale(&self, context: &Context) -> bool {
        let latest_ms = get_latest_retained_from_ms(context);
        self.has_void_evaluation
            || self.shore_sites != list_known_shore_sites(context)
            || (self.inventories.iter())
                .any(|record| (self.latest_ms < record.expiry_ms) != (latest_ms < record.expiry_ms))
    }

    fn has_shore_majority(&self, evaluation: &Evaluation) -> bool {
        evaluation.shore_sites.as_ref().is_none_or(|sites| {
            let shared = self.shore_sites.iter().filter(|site| sites.contains(site));
            shared.count() * 2 > self.shore_sites.len()
        })
    }

    pub fn record_settlement(
        &mut self,
        rules: &RuleSet,
        position: Position,
        settlement: Settlement,
    ) {
        let voided_keys_hash = settlement.kind.get_voided_keys_hash();
        match settlement.kind {
            SettlementKind::Evaluation(evaluation)
            | SettlementKind::EvaluationWithoutKeys(evaluation, _) => {
                let (known_inventories, evidence): (Vec<_>, Vec<_>) = (settlement.settled.iter())
                    .partition(|(log, _)| log.stream == Stream::Settlement);
                let known_inventories = Arc::new(Coverage::from_iter(known_inventories));
                // Consecutive evaluations usually name the same inventories, and share one allocation.
                let known_inventories = (self.valid_evaluations.last())
                    .map(|header| header.known_inventories.clone())
                    .filter(|previous| *previous == known_inventories)
                    .unwrap_or(known_inventories);
                let header = EvaluationHeader {
                    known_inventories,
                    position,
                    time_ms: evaluation.time_ms,
                    retained_from_ms: settlement.retained_from_ms,
                };
                if !self.has_shore_majority(&evaluation)
                    || voided_keys_hash != self.voided_keys_hash
                    || (self.inventories.iter())
                        .any(|inventory| header.is_omitted_by(inventory, self.latest_ms))
                {
                    return;
                }
                self.valid_evaluations.push(header);
                let coverage = match evaluation.find_outdated_ms(rules) {
                    Some(changed_ms) => self.outdated.entry(changed_ms).or_default(),
                    None => &mut self.settled,
                };
                coverage.extend(evidence);
            }
            SettlementKind::Inventory(inventory) => {
                let inventory = InventoryRecord {
                    position,
                    inventory,
                    listed: settlement.settled,
                    expiry_ms: (settlement.retained_from_ms).saturating_add(self.retention_ms),
                };
                self.has_void_evaluation |= (self.valid_evaluations.iter())
                    .any(|header| header.is_omitted_by(&inventory, self.latest_ms));
                self.inventories.push(inventory);
            }
            SettlementKind::Receipt { .. } => {}
        }
    }

    /// Returns the time of an evaluation that is logged now, which no held inventory voids.
    pub fn get_evaluation_time_ms(&self, unix_ms: i64) -> i64 {
        (self.inventories.iter())
            .map(|record| record.inventory.time_ms)
            .fold(unix_ms, i64::max)
    }

    /// Returns the positions of each settlement log of `site` up to its last held inventory, or none
    /// if they would take more than half of an entry.
    pub fn select_known_inventories(&self, site: SiteId) -> Coverage {
        let mut known: Coverage = (self.inventories.iter())
            .map(|record| (record.position.log, 0..record.position.sequence + 1))
            .collect();
        if known.is_empty() {
            // An empty set leaves the order to the clocks. No node writes this log.
            let log = LogId {
                site,
                stream: Stream::Settlement,
                origin: Default::default(),
                epoch: 0,
            };
            known.insert(log, 0..1);
        }
        if known.iter().count() > RANGES_PER_SETTLEMENT / 2 {
            return Coverage::default();
        }
        known
    }
}

/// Logs which settlements of `site` this node has, with all their evidence that it must keep.
pub fn append_inventory(context: &mut Context, site: SiteId) {
    // The peers that supplied the evidence may have expired it a little earlier.
    let margin_ms = get_settlement_margin_ms(context.config.get_retention_ms());
    let logs = &mut context.logs;
    let complete_ms = logs
        .history
        .get_guaranteed_ms()
        .max(logs.history.complete_ms);
    let mut listed = select_settlement_entries(logs, site);
    let mut time_ms = context.unix_ms;
    visit_settlements(logs, site, |logs, position, settlement| {
        if let SettlementKind::Evaluation(evaluation)
        | SettlementKind::EvaluationWithoutKeys(evaluation, _) = settlement.kind
        {
            time_ms = time_ms.max(evaluation.time_ms.saturating_add(1));
            let mut missing = settlement.settled;
            logs.retain_missing(&mut missing);
            if evaluation.oldest_ms >= complete_ms.saturating_add(margin_ms)
                && missing.iter_logs().any(|log| log.stream.is_evidence())
            {
                listed.remove(position.log, position.sequence..position.sequence + 1);
            }
        }
    });
    // What exceeds one entry is only evaluated again.
    let listed = listed.iter().take(RANGES_PER_SETTLEMENT).collect();
    let inventory = Inventory {
        time_ms,
        complete_ms,
    };
    context.append_settlement(site, listed, SettlementKind::Inventory(inventory));
    context.schedule_sync(0);
}
