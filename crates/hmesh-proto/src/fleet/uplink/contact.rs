//! A vessel's last contact with the shore, and how many entries have waited since.
//!
//! Without an uplink no subscription counts them. So every node counts what it has received since
//! the gateway's last report, and stores the count during an outage.

use serde::{Deserialize, Serialize};

use crate::context::{Context, get_uplink_site_status};
use crate::timing::STATUS_INTERVAL_MS;

const CONTACT_STATE: &str = "uplink-contact";
/// Twice the interval of the gateway's reports.
const OUTAGE_MS: i64 = 2 * STATUS_INTERVAL_MS;

#[derive(Default, Serialize, Deserialize)]
struct ContactReport {
    /// The Unix time of the contact, or of the first start.
    contact_ms: Option<i64>,
    backlog_entries: u64,
    /// The entries that this node has received since.
    added_entries: u64,
}

#[derive(Default)]
pub struct ShoreContact {
    report: ContactReport,
    /// The time of `report` on the protocol's clock, if it arrived in this run.
    reported_ms: Option<i64>,
}

impl ShoreContact {
    pub fn load_report(&mut self, context: &mut Context) {
        self.report = context.load_state(CONTACT_STATE);
        self.report.contact_ms.get_or_insert(context.unix_ms);
    }

    pub fn store_report(&self, context: &mut Context) {
        context.store_state(CONTACT_STATE, &self.report);
    }

    pub fn add_entries(&mut self, entry_count: usize) {
        self.report.added_entries += entry_count as u64;
    }

    /// Takes the gateway's report if it is new.
    pub fn update_report(&mut self, context: &mut Context) {
        if let Some((site_status, time_ms)) = get_uplink_site_status(context)
            && self.reported_ms < Some(time_ms)
        {
            self.reported_ms = Some(time_ms);
            self.report = ContactReport {
                contact_ms: Some(context.unix_ms - (context.clock_ms - time_ms)),
                backlog_entries: site_status.backlog_entries,
                added_entries: 0,
            };
        }
    }

    /// Returns the Unix time of the last contact, or of the first start if there was none.
    pub fn get_contact_ms(&self) -> Option<i64> {
        self.report.contact_ms
    }

    /// Returns the waiting entries of the gateway's last report, or of the present outage.
    pub fn count_waiting_entries(&self, context: &Context) -> u64 {
        (self.count_outage_entries(context)).unwrap_or(self.report.backlog_entries)
    }

    /// Returns the number of waiting entries, unless the gateway's report is current.
    pub fn count_outage_entries(&self, context: &Context) -> Option<u64> {
        (self.reported_ms)
            .is_none_or(|reported_ms| context.clock_ms - reported_ms > OUTAGE_MS)
            .then_some(self.report.backlog_entries + self.report.added_entries)
    }
}
