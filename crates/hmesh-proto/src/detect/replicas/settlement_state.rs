//! A holder's account of which entries of a site are settled.

use hmesh_identity::SiteId;

use super::Replicas;
use super::settlement_ledger::{SettlementLedger, append_inventory};
use crate::context::Context;
use crate::log::{
    Coverage, Evaluation, LogStore, Position, RANGES_PER_SETTLEMENT, Settlement, SettlementKind,
    get_event_time,
};

/// Bounds the cost of a backlog of settlement logs, in which any inventory may void an evaluation.
const RELOAD_INTERVAL_MS: i64 = 1000;
const MEASURED_CHUNKS_PER_SLICE: usize = 256;
/// With more unsettled entries than this, as after an outage, the times of whole segments are used.
const MAX_READ_ENTRIES: u64 = 16_384;

pub struct SettlementState {
    site: SiteId,
    ledger: SettlementLedger,
    loaded_ms: i64,
    /// Entries that have outlived the retention period, and maybe their settlement.
    expired: Coverage,
    /// Unsettled positions whose times `oldest_ms` does not reflect yet.
    unmeasured: Coverage,
    oldest_ms: i64,
    /// Further such positions. They are read last, and only where they may be older than `oldest_ms`.
    deferred: Coverage,
}

impl SettlementState {
    fn load(site: SiteId, context: &mut Context) -> SettlementState {
        let mut settlement_state = SettlementState {
            site,
            ledger: SettlementLedger::load(context, site),
            loaded_ms: context.clock_ms,
            expired: Coverage::default(),
            unmeasured: Coverage::default(),
            oldest_ms: i64::MAX,
            deferred: Coverage::default(),
        };
        settlement_state.restart_measurement(&context.logs);
        settlement_state
    }

    fn restart_measurement(&mut self, logs: &LogStore) {
        self.unmeasured = logs.select_held(self.site, |log| log.stream.is_evidence());
        self.unmeasured.subtract(&self.ledger.settled);
        self.unmeasured.subtract(&logs.revoked);
        self.oldest_ms = i64::MAX;
        self.expired = Coverage::default();
        for (changed_ms, outdated) in self.ledger.outdated.iter().rev() {
            let entry_count = self.unmeasured.count_entries();
            self.unmeasured.subtract(outdated);
            if self.unmeasured.count_entries() < entry_count {
                self.oldest_ms = *changed_ms;
            }
        }
        self.deferred = Coverage::default();
        if self.unmeasured.count_entries() > MAX_READ_ENTRIES {
            self.expired = logs.storage.select_older(logs.get_retention_start_ms());
            self.unmeasured.subtract(&self.expired);
            // The first entry of a range is usually its oldest.
            let ranges = self.unmeasured.iter();
            self.deferred = ranges
                .map(|(log, range)| (log, range.start + 1..range.end))
                .collect();
            self.unmeasured.subtract(&self.deferred);
        }
    }

    /// Returns the signed evidence that is held and not settled.
    pub fn select_unsettled(&self, logs: &LogStore) -> Coverage {
        let mut unsettled = logs.select_signed(self.site, |log| log.stream.is_evidence());
        unsettled.subtract(&self.ledger.settled);
        unsettled.subtract(&logs.unknown_entries);
        // Other holders may have deleted these, and then no feed would cover the proposal.
        unsettled.subtract(&self.expired);
        unsettled
    }

    pub fn record_entry(&mut self, position: Position, time_ms: i64) {
        if time_ms < self.oldest_ms && !self.ledger.settled.contains(position) {
            self.oldest_ms = time_ms;
        }
    }

    /// Reads the times of some unsettled entries. Returns whether there were any.
    pub fn measure_slice(&mut self, logs: &mut LogStore) -> bool {
        let has_work = !self.unmeasured.is_empty();
        // The settlement of an expired entry may have expired too.
        let expiry_ms = logs.get_retention_start_ms();
        for (chunk, offsets) in
            std::iter::from_fn(|| self.unmeasured.pop_chunk()).take(MEASURED_CHUNKS_PER_SLICE)
        {
            logs.visit_entries(chunk, offsets, |position, entry| {
                match get_event_time(entry) {
                    Some(time_ms) if time_ms < expiry_ms => self.expired.insert_position(position),
                    time_ms => self.oldest_ms = self.oldest_ms.min(time_ms.unwrap_or(i64::MAX)),
                }
            });
        }
        if self.unmeasured.is_empty() && !self.deferred.is_empty() {
            self.unmeasured = std::mem::take(&mut self.deferred);
            (self.unmeasured).subtract(&logs.storage.select_newer(self.oldest_ms));
        }
        has_work
    }

    /// Returns the lowest time of an unsettled entry (`i64::MAX` if there is none), or `None`
    /// while it is being measured.
    pub fn get_oldest_unsettled_ms(&self) -> Option<i64> {
        self.unmeasured.is_empty().then_some(self.oldest_ms)
    }
}

impl Replicas {
    pub fn open_settlement_state(
        &mut self,
        context: &mut Context,
        site: SiteId,
    ) -> Option<&mut SettlementState> {
        Some(
            self.sites
                .get_mut(&site)?
                .settlement_state
                .get_or_insert_with(|| SettlementState::load(site, context)),
        )
    }

    /// Reads the settlement logs again, without the entries that a revocation has voided.
    pub fn reload_settlements(&mut self, context: &mut Context) {
        for (site, replica) in &mut self.sites {
            if let Some(settlement_state) = &mut replica.settlement_state {
                *settlement_state = SettlementState::load(*site, context);
            }
        }
    }

    /// Reads the settlement logs again where an evaluation may have become void.
    pub fn reload_stale_settlements(&mut self, context: &mut Context) {
        for (site, replica) in &mut self.sites {
            if let Some(settlement_state) = &mut replica.settlement_state
                && context.clock_ms - settlement_state.loaded_ms >= RELOAD_INTERVAL_MS
                && settlement_state.ledger.is_stale(context)
            {
                *settlement_state = SettlementState::load(*site, context);
            }
        }
    }

    pub fn handle_settlement_entry(
        &mut self,
        context: &mut Context,
        position: Position,
        entry: &[u8],
    ) {
        let Some(settlement) = Settlement::decode(entry) else {
            return context.count_drop("settlement_malformed");
        };
        if let Some(settlement_state) = self
            .sites
            .get_mut(&position.log.site)
            .and_then(|replica| replica.settlement_state.as_mut())
        {
            (settlement_state.ledger).record_settlement(&context.rules, position, settlement);
            settlement_state.restart_measurement(&context.logs);
        }
    }

    /// Logs that the owners of `shore_sites` have evaluated `settled`, whose lowest time is `oldest_ms`.
    pub fn append_evaluation(
        &mut self,
        context: &mut Context,
        site: SiteId,
        settled: &Coverage,
        oldest_ms: i64,
        shore_sites: Vec<SiteId>,
    ) {
        let Some(settlement_state) = self.open_settlement_state(context, site) else {
            return;
        };
        let evaluation = Evaluation {
            time_ms: (settlement_state.ledger).get_evaluation_time_ms(context.unix_ms),
            oldest_ms,
            pack_changed_ms: context.rules.pack().get_published_ms(),
            shore_sites: Some(shore_sites),
        };
        let kind = SettlementKind::from_evaluation(evaluation, context.logs.trust.voided_keys_hash);
        let known_inventories = settlement_state.ledger.select_known_inventories(site);
        let range_limit = RANGES_PER_SETTLEMENT - known_inventories.iter().count();
        for ranges in Vec::from_iter(settled.iter()).chunks(range_limit) {
            let positions = ranges.iter().cloned().chain(known_inventories.iter());
            context.append_settlement(site, positions.collect(), kind.clone());
        }
    }

    /// Logs an inventory of `site`, unless this node has followed the same holders since its last one.
    pub fn require_inventory(&mut self, context: &mut Context, site: SiteId) {
        if let Some(replica) = self.sites.get_mut(&site)
            && !std::mem::replace(&mut replica.has_inventory, true)
        {
            append_inventory(context, site);
        }
    }

    /// Makes the next round need a new inventory of `site` if `peers_hash` has changed, because the
    /// other holders may have settled entries that this node lacks.
    pub fn review_inventory(&mut self, site: SiteId, peers_hash: u64) {
        if let Some(replica) = self.sites.get_mut(&site) {
            let former_hash = std::mem::replace(&mut replica.peers_hash, peers_hash);
            replica.has_inventory &= replica.is_synchronized && former_hash == peers_hash;
        }
    }
}
