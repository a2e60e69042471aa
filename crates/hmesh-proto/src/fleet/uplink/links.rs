//! The shore links that a gateway and its standby keep.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;

use super::Gateway;
use super::dial_schedule::UplinkLoad;
use crate::context::{Context, get_uplink_site_status, is_site_status_fresh};
use crate::link::{Link, LinkKind};
use crate::placement::{REPLICA_COUNT, get_mirror_subject, rank_replicas};
use crate::routing::rank_servers;
use crate::site::replication::Replicator;
use crate::wire::Priority;

/// A shore site is passed over for [`SITE_BACKOFF_MS`] after this many failures in a row.
const MAX_SITE_FAILURES: u32 = 2;
const SITE_BACKOFF_MS: i64 = 60_000;
/// How often a revoked node dials a shore that does not answer.
const REVOKED_DIAL_INTERVAL_MS: i64 = 10_000;
/// Its pause after the shore has confirmed the revocation. Each handshake costs a metered link 7 kB.
const REJECTION_BACKOFF_MS: i64 = 300_000;

/// The consecutive failures of the links to one shore site.
#[derive(Default)]
pub(super) struct SiteFailures {
    total_count: u32,
    /// The part of `total_count` that this node has observed itself, without `MirrorSilent` reports.
    observed_count: u32,
    /// The addresses whose backoff a `MirrorSilent` report has started.
    reported_addresses: BTreeSet<SocketAddr>,
    last_ms: i64,
}

/// Returns the first `count` addresses in `sites` that are not backed off, in the order of this vessel's mirrors.
fn rank_mirror_addresses(context: &Context, sites: &[SiteId], count: usize) -> Vec<SocketAddr> {
    let subject = get_mirror_subject(context.identity.site);
    let select_address = |(site, rank): (SiteId, usize)| {
        let is_usable = |address: &SocketAddr| !context.links.is_backed_off(*address);
        let delegates = rank_servers(context, site, subject)
            .into_iter()
            .filter_map(|(_, address)| address);
        let seed = context.directory.sites[&site]
            .contacts
            .iter()
            .copied()
            .find(is_usable);
        delegates
            .filter(is_usable)
            .nth(rank)
            .or(seed.filter(|_| rank == 0))
    };
    rank_replicas(subject, sites)
        .take(sites.len() * REPLICA_COUNT)
        .filter_map(select_address)
        .take(count)
        .collect()
}

impl Gateway {
    fn is_site_backed_off(
        &self,
        context: &Context,
        site: &SiteId,
        get_count: fn(&SiteFailures) -> u32,
    ) -> bool {
        (self.failures.get(site)).is_some_and(|failures| {
            get_count(failures) >= MAX_SITE_FAILURES
                && context.clock_ms - failures.last_ms <= SITE_BACKOFF_MS
        })
    }

    /// Keeps a link to the best of `sites` that has not failed recently. Reported failures count only once this
    /// node has observed one too, because a mirror also reports the live nodes on the other side of a network partition.
    pub(super) fn dial_any_site(&mut self, context: &mut Context, mut sites: Vec<SiteId>) {
        sites.retain(|site| {
            !self.is_site_backed_off(context, site, |failures| {
                failures.total_count * u32::from(failures.observed_count > 0)
            })
        });
        if rank_mirror_addresses(context, &sites, 1).is_empty() {
            for site in &sites {
                if let Some(failures) = self.failures.get_mut(site) {
                    for address in std::mem::take(&mut failures.reported_addresses) {
                        context.links.clear_backoff(address);
                    }
                }
            }
        }
        for address in rank_mirror_addresses(context, &sites, 1) {
            self.require_satellite_link(context, address);
        }
    }

    /// Returns the addresses of the best `count` mirrors that have not failed recently.
    fn select_mirror_addresses(&self, context: &Context, count: usize) -> Vec<SocketAddr> {
        let mut sites = context.directory.hosting_sites.clone();
        sites.retain(|site| {
            !self.is_site_backed_off(context, site, |failures| failures.total_count)
        });
        // If all that offer mirrors have failed, the cause may have been the vessel's own link.
        if (sites.iter()).all(|site| context.directory.sites[site].is_dial_out()) {
            sites = context.directory.list_shore_sites();
        }
        rank_mirror_addresses(context, &sites, count)
    }

    /// Keeps the link to `address`, or dials it if the schedule allows. Returns it once established.
    fn require_satellite_link(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
    ) -> Option<ConnectionId> {
        let may_answer = !context.links.is_cut_off() || self.dial_schedule.has_uplink_report;
        if !(context.links.has_dialled(address)
            || may_answer && self.dial_schedule.admit_dial(context.clock_ms))
        {
            return None;
        }
        context.links.require_link(address, LinkKind::Satellite)
    }

    /// Keeps a link to an ordinary node of the site of `mirror`. If all mirrors fail together, that
    /// node announces their successors, and can carry the uplink meanwhile.
    pub(super) fn require_monitor_link(
        &mut self,
        context: &mut Context,
        mirror: ConnectionId,
    ) -> Option<ConnectionId> {
        let site = context
            .directory
            .sites
            .get(&context.links.get_peer(mirror)?.site)?;
        let mirror_address = context.links.get(mirror)?.address;
        let is_usable = |address: &SocketAddr| {
            !context.links.is_backed_off(*address)
                && !site.has_server_at(*address)
                && *address != mirror_address
        };
        let address = site.contacts.iter().copied().find(is_usable)?;
        self.require_satellite_link(context, address)
    }

    /// Dials a mirror now and then while this node is revoked. Only the shore may know that the
    /// revocation is void, and the vessel may have no other node to ask it.
    pub(super) fn dial_while_revoked(&mut self, context: &mut Context) {
        if context.logs.trust.is_revoked(&context.identity) {
            let is_backed_off = (context.links.shore_rejection_ms)
                .is_some_and(|time_ms| context.clock_ms - time_ms < REJECTION_BACKOFF_MS);
            if is_backed_off || context.clock_ms < self.next_revoked_dial_ms {
                return;
            }
            let addresses = self.select_mirror_addresses(context, REPLICA_COUNT);
            if addresses.is_empty() {
                return;
            }
            self.search_cursor += 1;
            let address = addresses[self.search_cursor % addresses.len()];
            context.links.dial_link(address, LinkKind::Satellite);
        }
        self.next_revoked_dial_ms =
            context.clock_ms + context.links.scale_delay(REVOKED_DIAL_INTERVAL_MS);
    }

    fn get_uplink_load(&self, context: &Context, replicator: &Replicator) -> UplinkLoad {
        let uplink = self.uplink.filter(|connection| {
            let outbound = replicator.get_outbound(&(context.identity.site, *connection));
            outbound.is_some_and(|outbound| outbound.is_caught_up[Priority::Live as usize])
        });
        match uplink.and_then(|uplink| context.links.get(uplink)) {
            Some(link) if link.count_bytes_in_flight(Priority::Live) == 0 => UplinkLoad::Idle,
            Some(link) if !link.is_live_congested() => UplinkLoad::Busy,
            _ => UplinkLoad::Congested,
        }
    }

    /// Keeps the links of a node of `rank`. Returns the active ones to mirrors, and to any shore
    /// node.
    pub(super) fn require_mirror_links(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        rank: usize,
    ) -> (Vec<ConnectionId>, Vec<ConnectionId>) {
        let mut mirrors = Vec::new();
        let mut shore_links = context
            .links
            .find_links(|link, _| link.kind == LinkKind::Satellite);
        self.dial_schedule.has_uplink_report = (get_uplink_site_status(context))
            .is_some_and(|(_, time_ms)| is_site_status_fresh(context, time_ms));
        self.dial_schedule.extra_time_scale = context.links.scale_delay(1) - 1;
        self.dial_schedule.uplink_load = self.get_uplink_load(context, replicator);
        self.dial_schedule
            .record_rank(rank, !shore_links.is_empty(), context.clock_ms);
        if rank <= 1 {
            for link in shore_links
                .iter()
                .filter_map(|connection| context.links.get(*connection))
            {
                let site = link.peer.as_ref().map(|peer| peer.site);
                self.failures.retain(|failed, failures| {
                    Some(*failed) != site || failures.last_ms >= link.last_received_ms
                });
            }
            for address in self.select_mirror_addresses(context, REPLICA_COUNT - rank) {
                mirrors.extend(self.require_satellite_link(context, address));
                self.search_dials.retain(|dial| {
                    context
                        .links
                        .get(*dial)
                        .is_some_and(|link| link.address != address)
                });
            }
        }
        if rank == 1
            && let Some(mirror) = mirrors.first()
        {
            self.require_monitor_link(context, *mirror);
        }
        mirrors.retain(|connection| {
            context.links.is_active(*connection)
                && (context.links.get(*connection)).is_some_and(|link| !link.is_peer_exhausted)
        });
        shore_links.retain(|connection| context.links.is_active(*connection));
        (mirrors, shore_links)
    }

    pub fn record_uplink_failure(&mut self, context: &Context, link: &Link) {
        if let Some(site) = context.directory.find_site_at(link.address) {
            let failures = self.failures.entry(site).or_default();
            failures.total_count += 1;
            if link.is_reported_silent {
                failures.reported_addresses.insert(link.address);
            } else {
                failures.observed_count += 1;
                failures.reported_addresses.remove(&link.address);
            }
            failures.last_ms = context.clock_ms;
        }
    }
}
