//! Where evidence is known to be late. `site::lag` finds that out for this node's site and links.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

/// A site counts as lagging for this long after the last sign of it. It exceeds the interval of its reports.
pub const LAG_DURATION_MS: i64 = 7000;

#[derive(Default)]
pub struct Lag {
    /// Until when each site is taken to have evidence that some of its nodes or holders lack.
    pub sites_until_ms: BTreeMap<SiteId, i64>,
    /// The links whose peers acknowledge live messages seconds late.
    pub links: BTreeSet<ConnectionId>,
    /// When a node of each site was last heard on any link. An overloaded site may keep none for long.
    pub heard_ms: BTreeMap<SiteId, i64>,
    /// When this node last saw a network partition heal. Its earlier silence says nothing about other sites.
    pub reconnected_ms: i64,
}

impl super::Context {
    /// Whether `site` is another one, of which a node has lately been heard.
    pub fn is_site_heard(&self, site: SiteId) -> bool {
        !self.is_own_site(site)
            && self.lag.heard_ms.get(&site) > Some(&(self.clock_ms - LAG_DURATION_MS))
    }

    pub fn is_site_lagging(&self, site: SiteId) -> bool {
        self.lag.sites_until_ms.get(&site) > Some(&self.clock_ms)
    }
}
