//! Expiry of logs and indexes, and the disk budget.

use crate::api::SubmitError;
use crate::mesh::Mesh;

/// Added to the retention period, so that nodes whose clocks differ agree on what is needed.
const CLOCK_MARGIN_MS: i64 = 86_400_000;
/// Early expiry starts at this share of the budget, before events have to be refused.
const PRESSURE_PERCENT: u64 = 90;

impl Mesh {
    fn get_used_mib(&self) -> u64 {
        self.logs.storage.get_status().used_bytes >> 20
    }

    pub(crate) fn check_disk_budget(&self) -> Result<(), SubmitError> {
        let (used_mib, budget_mib) = (self.get_used_mib(), self.config.disk_budget_mib);
        if used_mib >= budget_mib {
            Err(SubmitError::DiskBudget {
                used_mib,
                budget_mib,
            })
        } else {
            Ok(())
        }
    }

    /// Returns an upper bound of the time that does not rely on this process's wall clock, which
    /// may have been wrong from the start. Without peers' evidence, it is trusted after a day.
    fn get_corroborated_time_ms(&self) -> i64 {
        match self.newest_peer_event_ms {
            Some(time_ms) => time_ms + self.clock_ms,
            None if self.clock_ms < CLOCK_MARGIN_MS => 0,
            None => i64::MAX,
        }
    }

    pub(crate) fn expire_data(&mut self) {
        let horizon_ms = self
            .rules
            .rules()
            .iter()
            .map(|rule| rule.horizon_ms())
            .max()
            .unwrap_or(0);
        // A wall clock that jumps ahead must not delete anything.
        let now_ms = self
            .unix_ms
            .min(self.clock.estimate_unix_ms() + CLOCK_MARGIN_MS);
        let expiry_ms = now_ms.min(self.get_corroborated_time_ms())
            - self.config.get_retention_ms()
            - horizon_ms
            - CLOCK_MARGIN_MS;
        let mut evidence_expiry_ms = expiry_ms;
        if self.get_used_mib() * 100 >= self.config.disk_budget_mib.saturating_mul(PRESSURE_PERCENT)
        {
            let needed_ms = self
                .find_oldest_unsettled_ms()
                .min(now_ms)
                .saturating_sub(horizon_ms);
            let oldest_ms = self
                .logs
                .storage
                .get_status()
                .oldest_evidence_ms
                .unwrap_or(expiry_ms);
            // Each pass gives up an eighth of the history that is not needed.
            let oldest_ms = oldest_ms.max(self.logs.evidence_expiry_ms).max(expiry_ms);
            evidence_expiry_ms = needed_ms
                .min(oldest_ms + needed_ms.saturating_sub(oldest_ms) / 8)
                .max(expiry_ms);
        }
        self.update_deliveries();
        let undelivered_ms = self.find_oldest_undelivered_ms();
        self.logs
            .expire_chunks(expiry_ms, evidence_expiry_ms, undelivered_ms);
        for holding in self.holdings.values_mut() {
            holding.engine.expire(evidence_expiry_ms);
        }
        if let Some(owner) = &mut self.owner {
            owner.expire_facts(evidence_expiry_ms, horizon_ms);
        }
        self.verdicts.retain_held(&self.logs.held);
        self.schedule_sync(crate::durability::REPLICA_SYNC_MS);
    }
}
