//! A holder's account of which entries of a site are settled.

use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use super::settlement::Proposal;
use crate::encoding::decode_versioned;
use crate::log::{Coverage, LogStore, Position, Stream, get_contribution_time};
use crate::mesh::Mesh;

const MEASURED_CHUNKS_PER_SLICE: usize = 256;

/// An entry of a settlement log.
#[derive(Serialize, Deserialize)]
pub struct Settlement {
    /// The start of this entry's retention period, later than that of the evidence it names.
    pub retained_from_ms: i64,
    pub settled: Coverage,
}

impl Settlement {
    pub fn decode(entry: &[u8]) -> Option<Settlement> {
        decode_versioned(entry)
    }
}

pub struct Ledger {
    pub(super) proposal: Option<Proposal>,
    pub(super) next_proposal_ms: Option<i64>,
    site: SiteId,
    settled: Coverage,
    /// Unsettled positions whose times `oldest_ms` does not reflect yet.
    unmeasured: Coverage,
    oldest_ms: i64,
}

impl Ledger {
    fn load(site: SiteId, logs: &mut LogStore) -> Ledger {
        let mut settled = Coverage::default();
        let mut stored = logs.select_held(site, |log| log.stream == Stream::Settlement);
        stored.subtract(&logs.revoked);
        while let Some((chunk, offsets)) = stored.pop_chunk() {
            logs.visit_entries(chunk, offsets, |_, entry| {
                settled.extend(
                    Settlement::decode(entry)
                        .iter()
                        .flat_map(|settlement| settlement.settled.iter()),
                );
            });
        }
        let unmeasured = Coverage::default();
        let mut ledger = Ledger {
            proposal: None,
            next_proposal_ms: None,
            site,
            settled,
            unmeasured,
            oldest_ms: i64::MAX,
        };
        ledger.restart_measurement(logs);
        ledger
    }

    fn restart_measurement(&mut self, logs: &LogStore) {
        self.unmeasured = logs.select_held(self.site, |log| log.stream.is_evidence());
        self.unmeasured.subtract(&self.settled);
        self.unmeasured.subtract(&logs.revoked);
        self.oldest_ms = i64::MAX;
    }

    /// Returns the signed evidence that is held and not settled.
    pub(super) fn select_unsettled(&self, logs: &LogStore) -> Coverage {
        let mut unsettled = logs.select_signed(self.site, |log| log.stream.is_evidence());
        unsettled.subtract(&self.settled);
        unsettled
    }

    pub fn record_entry(&mut self, position: Position, time_ms: i64) {
        if time_ms < self.oldest_ms && !self.settled.contains(position) {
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
            logs.visit_entries(chunk, offsets, |_, entry| {
                let time_ms = get_contribution_time(entry).filter(|time_ms| *time_ms >= expiry_ms);
                self.oldest_ms = self.oldest_ms.min(time_ms.unwrap_or(i64::MAX));
            });
        }
        has_work
    }

    /// Returns the lowest time of an unsettled entry (`i64::MAX` if there is none), or `None`
    /// while it is being measured.
    pub fn get_oldest_unsettled_ms(&self) -> Option<i64> {
        self.unmeasured.is_empty().then_some(self.oldest_ms)
    }
}

impl Mesh {
    pub(crate) fn open_ledger(&mut self, site: SiteId) -> Option<&mut Ledger> {
        Some(
            self.holdings
                .get_mut(&site)?
                .ledger
                .get_or_insert_with(|| Ledger::load(site, &mut self.logs)),
        )
    }

    /// Reads the settlement logs again, without the entries that a revocation has voided.
    pub(crate) fn reload_settlements(&mut self) {
        self.deliveries = Default::default();
        for (site, holding) in &mut self.holdings {
            if let Some(ledger) = &mut holding.ledger {
                *ledger = Ledger::load(*site, &mut self.logs);
            }
        }
    }

    pub(crate) fn handle_settlement_entry(&mut self, site: SiteId, entry: &[u8]) {
        let Some(settlement) = Settlement::decode(entry) else {
            return self.count_drop("settlement_malformed");
        };
        if let Some(ledger) = self
            .holdings
            .get_mut(&site)
            .and_then(|holding| holding.ledger.as_mut())
        {
            ledger.settled.extend(settlement.settled.iter());
            ledger.restart_measurement(&self.logs);
        }
    }

    /// Returns a lower bound of the time of every unsettled entry that this node holds.
    pub(crate) fn find_oldest_unsettled_ms(&mut self) -> i64 {
        let sites: Vec<SiteId> = self.holdings.keys().copied().collect();
        let get_oldest = |site| {
            self.open_ledger(site)
                .and_then(|ledger| ledger.get_oldest_unsettled_ms())
        };
        sites
            .into_iter()
            .map(get_oldest)
            .min()
            .flatten()
            .unwrap_or(i64::MIN)
    }
}
