//! The daily byte budget of a metered uplink.
//!
//! Every node of the vessel adds its own traffic to the highest count of the day that it knows, stores
//! that, and tells its tree neighbours. So a restart or a new gateway continues the count. The count
//! follows the site's status to the mirrors and the consoles.

use std::collections::BTreeMap;

use hmesh_api::UplinkUsage;
use hmesh_correlate::get_day;
use hmesh_identity::SiteId;

use crate::context::Context;
use crate::encoding::compute_hash;
use crate::fleet::directory::is_vessel_node;
use crate::link::SubscriptionKey;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose};

const USAGE_STATE: &str = "uplink-usage";
/// The count is stored and sent in steps of this part of the budget, so a crash forgets at most that.
const STEPS_PER_BUDGET: u64 = 256;
/// The steps of a small budget: 20 s of a vessel's production load.
const MIN_STEP_BYTES: u64 = 64 << 10;

/// Changes with every step of the count.
fn compute_version(usage: &UplinkUsage) -> u64 {
    let step_bytes = (usage.budget_bytes / STEPS_PER_BUDGET).max(MIN_STEP_BYTES);
    compute_hash(&(
        usage.day,
        usage.budget_bytes,
        usage.used_bytes / step_bytes,
        usage.is_exhausted(),
    ))
}

#[derive(Default)]
pub struct UplinkBudget {
    /// The last known usage of each metered vessel, which may be this node's.
    sites: BTreeMap<SiteId, UplinkUsage>,
    /// What the driver has last reported, and how much of that has been counted.
    wan_bytes: u64,
    counted_bytes: u64,
    stored_version: u64,
    sent_versions: BTreeMap<SubscriptionKey, u64>,
}

impl UplinkBudget {
    pub fn load(context: &mut Context) -> Self {
        let mut budget = Self::default();
        if let Some(budget_bytes) = context.config.get_uplink_budget_bytes()
            && is_vessel_node(&context.identity)
        {
            let usage = UplinkUsage {
                budget_bytes,
                ..context.load_state(USAGE_STATE)
            };
            budget.sites.insert(context.identity.site, usage);
            budget.count_traffic(context);
        }
        budget
    }

    /// Records the bytes that this process has exchanged with other sites since its start.
    pub fn set_wan_bytes(&mut self, byte_count: u64) {
        self.wan_bytes = self.wan_bytes.max(byte_count);
    }

    /// Returns the usage of `site` if it is metered. A report from before yesterday is obsolete.
    pub fn get_usage(&self, site: SiteId, unix_ms: i64) -> Option<UplinkUsage> {
        let usage = self.sites.get(&site).copied();
        usage.filter(|usage| usage.day >= get_day(unix_ms).saturating_sub(1))
    }

    /// Whether this node's vessel has used its budget for today.
    pub fn is_exhausted(&self, context: &Context) -> bool {
        (self.sites.get(&context.identity.site)).is_some_and(UplinkUsage::is_exhausted)
    }

    fn count_traffic(&mut self, context: &mut Context) -> Option<()> {
        let usage = self.sites.get_mut(&context.identity.site)?;
        let day = get_day(context.unix_ms);
        if std::mem::replace(&mut usage.day, day) != day {
            usage.used_bytes = 0;
        }
        let added_bytes =
            self.wan_bytes - std::mem::replace(&mut self.counted_bytes, self.wan_bytes);
        usage.used_bytes = usage.used_bytes.saturating_add(added_bytes);
        let version = compute_version(usage);
        if std::mem::replace(&mut self.stored_version, version) != version {
            context.store_state(USAGE_STATE, usage);
        }
        Some(())
    }

    pub fn handle_usage(
        &mut self,
        context: &Context,
        replicator: &Replicator,
        key @ (site, _): SubscriptionKey,
        usage: UplinkUsage,
    ) {
        let Some(inbound) = replicator.get_inbound(&key) else {
            return;
        };
        if !context.is_own_site(site) {
            let known = self.sites.entry(site).or_insert(usage);
            // The vessel's own report also counts after its clock has been set back.
            if inbound.purpose == Purpose::Uplink
                || usage.day > known.day && usage.day <= get_day(context.unix_ms) + 1
                || usage.day == known.day && usage.used_bytes > known.used_bytes
                || known.day > get_day(context.unix_ms) + 1
            {
                *known = usage;
            }
        } else if let Some(own) = self.sites.get_mut(&site)
            && (own.day, inbound.purpose) == (usage.day, Purpose::Tree)
        {
            own.used_bytes = own.used_bytes.max(usage.used_bytes);
        }
    }

    /// Counts this node's traffic, and sends the counts that have changed by a step.
    pub fn reconcile_usage(&mut self, context: &mut Context, replicator: &Replicator) {
        if self.sites.is_empty() {
            return;
        }
        self.count_traffic(context);
        (self.sent_versions).retain(|key, _| replicator.get_outbound(key).is_some());
        for (&key @ (site, connection), outbound) in replicator.iter_outbound(..) {
            let is_carried = outbound.is_satellite_upload()
                || matches!(
                    outbound.purpose,
                    Purpose::Tree | Purpose::Mirror | Purpose::Verdicts
                );
            if let Some(usage) = self.sites.get(&site).filter(|_| is_carried)
                && let version = compute_version(usage)
                && self.sent_versions.insert(key, version) != Some(version)
            {
                (context.links).send(connection, Message::UplinkUsage(site, *usage));
            }
        }
    }
}
