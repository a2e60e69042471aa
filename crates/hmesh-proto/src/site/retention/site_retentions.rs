//! Passes the retention periods of all sites to the holders that are no ring owners.
//!
//! Only an owner hears from every site. It reports to a holder only if that one's own period is shorter
//! than the one in force, so a fleet with one period sends nothing.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use crate::context::{Context, record_site_retention};
use crate::encoding::compute_hash;
use crate::fleet::ring::RingOwner;
use crate::routing::is_delegate;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose};

/// For each link to a shore node, its configured period and the hash of the last report to it.
#[derive(Default)]
pub struct PeerRetentions(BTreeMap<ConnectionId, (i64, Option<u64>)>);

impl PeerRetentions {
    pub fn record_period(&mut self, connection: ConnectionId, retention_ms: i64) {
        self.0.entry(connection).or_default().0 = retention_ms;
    }

    pub fn send_periods(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        ring: &RingOwner,
    ) {
        (self.0).retain(|connection, _| context.links.get(*connection).is_some());
        let history = &context.logs.history;
        let mut recipients = (self.0.iter_mut())
            .filter(|(_, (period_ms, hash))| *period_ms < history.retention_ms || hash.is_some())
            .peekable();
        let Some(owner) = ring.get_owner().filter(|_| recipients.peek().is_some()) else {
            return;
        };
        let mirrors = (replicator.iter_outbound(..))
            .filter(|(_, outbound)| outbound.purpose == Purpose::Mirror)
            .map(|(key, _)| key.1);
        let servers = owner.iter_feed_links().map(|(connection, _)| connection);
        let holders = BTreeSet::from_iter(mirrors.chain(servers));
        let mut periods_ms = Vec::from_iter(history.site_retentions_ms.clone());
        periods_ms.push((context.identity.site, context.config.get_retention_ms()));
        let hash = compute_hash(&periods_ms);
        for (connection, (_, sent_hash)) in recipients {
            if holders.contains(connection) && sent_hash.replace(hash) != Some(hash) {
                (context.links).send(*connection, Message::SiteRetentions(periods_ms.clone()));
            }
        }
    }
}

/// Records an owner's report. An owner ignores it, so an outdated period cannot circulate.
pub fn handle_site_retentions(context: &mut Context, periods_ms: Vec<(SiteId, i64)>) {
    for (site, retention_ms) in periods_ms {
        if !is_delegate(context) && context.directory.sites.contains_key(&site) {
            record_site_retention(context, site, retention_ms);
        }
    }
}
