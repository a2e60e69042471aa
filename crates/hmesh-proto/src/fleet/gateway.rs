//! A vessel's uplink.
//!
//! The first node in role order is the gateway. It keeps links to the vessel's three mirrors and
//! subscribes on one, so each entry crosses the satellite once. The second node keeps warm links
//! to two. Heartbeats over the satellite are too rare for a quick failover, so each end's failure
//! is detected by its neighbours: the gateway's by the tree, and a mirror's by the other mirrors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use hmesh_identity::{NodeId, SiteId};

use super::dial_schedule::{DialSchedule, STARTING_RANK, UplinkLoad};
use crate::api::ConnectionId;
use crate::link::{Link, LinkKind};
use crate::log::{ChunkId, Coverage};
use crate::mesh::Mesh;
use crate::placement::{REPLICA_COUNT, get_mirror_subject, rank_replicas};
use crate::wire::{Message, Priority, Purpose};

/// A shore site is passed over for [`SITE_BACKOFF_MS`] after this many failures in a row.
const MAX_SITE_FAILURES: u32 = 2;
const SITE_BACKOFF_MS: i64 = 60_000;
/// Without an uplink for this long, any shore node will do until a mirror answers.
const FALLBACK_MS: i64 = 2000;
/// A working uplink is kept this long even if a better mirror answers, because each change repeats
/// the entries that are unsigned or in flight.
const MIN_UPLINK_LIFETIME_MS: i64 = 60_000;
/// How long a gateway waits for a mirror's answer before it changes mirrors or searches. At
/// 64 kbit/s, the packets that its predecessor left in the link's queue add up to 0.9 s.
const ANSWER_TIMEOUT_MS: i64 = 1600;
/// The same while the shore is heard. That allows for a lost answer, but must end: a peer beyond a
/// one-way cut sends heartbeats too.
const LATE_ANSWER_TIMEOUT_MS: i64 = 2800;
const FAST_SEARCH_MS: i64 = 4000;
const SEARCH_INTERVAL_MS: i64 = 200;
/// One handshake takes half a second of a 64 kbit/s link.
const SLOW_SEARCH_INTERVAL_MS: i64 = 1000;
/// While a vessel starts, each node that becomes ready may rank first for a moment. It dials only
/// once it has been ready this long, or all live members are ready.
const STARTING_RANK_MS: i64 = 1500;
/// A demoted gateway uploads at most this long while its successor connects.
const HANDOVER_TIMEOUT_MS: i64 = 15_000;
/// A report that has crossed the tree looks up to this much newer than it is.
const TREE_TRANSIT_MS: i64 = 200;
/// Sending this many chunks takes at most 4 s at 64 kbit/s.
const MAX_URGENT_CHUNKS: usize = 32;

#[derive(Default)]
pub struct Gateway {
    pub uplink: Option<ConnectionId>,
    /// An uplink that has stalled. It continues where it stopped if it is heard again before
    /// another mirror has answered.
    suspended_uplink: Option<ConnectionId>,
    /// The positions that the last `OfferDigests` described.
    pub offered: Coverage,
    /// The latest chunks with an urgent contribution. A new uplink sends what the mirror lacks of
    /// them first.
    pub urgent_chunks: VecDeque<ChunkId>,
    /// Since when another node has ranked first while this one uploads.
    demoted_ms: Option<i64>,
    /// Whether that node has reported an uplink of its own.
    has_successor: bool,
    /// When this node was last not ready.
    starting_ms: i64,
    dial_schedule: DialSchedule,
    /// When this node last had an uplink or needed none.
    outage_start_ms: i64,
    reconciled_ms: i64,
    /// The last pass before an uplink failed.
    failed_ms: Option<i64>,
    next_search_ms: i64,
    search_cursor: usize,
    /// The dials of the search that have not completed.
    search_dials: BTreeSet<ConnectionId>,
    /// Consecutive failures and the time of the last, by shore site.
    failures: BTreeMap<SiteId, (u32, i64)>,
}

impl Gateway {
    /// Records a report that the tree's root heard the shore at `last_received_ms`. One from before
    /// the demotion is this node's own.
    pub fn record_successor(&mut self, last_received_ms: i64) {
        self.has_successor |= (self.demoted_ms)
            .is_some_and(|demoted_ms| last_received_ms > demoted_ms + TREE_TRANSIT_MS);
    }

    /// Whether this node uploads only until its successor does.
    pub fn is_demoted(&self) -> bool {
        self.demoted_ms.is_some()
    }

    pub fn record_urgent_chunk(&mut self, chunk: ChunkId) {
        if !self.urgent_chunks.contains(&chunk) {
            self.urgent_chunks.push_front(chunk);
            self.urgent_chunks.truncate(MAX_URGENT_CHUNKS);
        }
    }
}

impl Mesh {
    /// Returns the addresses of the best `count` mirrors that have not failed recently.
    fn select_mirror_addresses(&self, count: usize) -> Vec<SocketAddr> {
        let subject = get_mirror_subject(self.identity.site);
        let mut sites = self.directory.list_shore_sites();
        sites.retain(|site| {
            self.gateway
                .failures
                .get(site)
                .is_none_or(|(failure_count, time_ms)| {
                    *failure_count < MAX_SITE_FAILURES || self.clock_ms - time_ms > SITE_BACKOFF_MS
                })
        });
        let select_address = |(site, rank): (SiteId, usize)| {
            let is_usable = |address: &SocketAddr| !self.links.is_backed_off(*address);
            let delegates = self
                .rank_delegates(site, subject)
                .into_iter()
                .filter_map(|(_, address)| address);
            let seed = self.directory.sites[&site]
                .config
                .seeds
                .iter()
                .copied()
                .find(is_usable);
            delegates
                .filter(is_usable)
                .nth(rank)
                .or(seed.filter(|_| rank == 0))
        };
        rank_replicas(subject, &sites)
            .take(sites.len() * REPLICA_COUNT)
            .filter_map(select_address)
            .take(count)
            .collect()
    }

    /// Keeps the link to `address`, or dials it if the schedule allows. Returns it once established.
    fn require_satellite_link(&mut self, address: SocketAddr) -> Option<ConnectionId> {
        if !self.links.has_dialled(address) && !self.gateway.dial_schedule.admit_dial(self.clock_ms)
        {
            return None;
        }
        self.links.require_link(address, LinkKind::Satellite)
    }

    /// Keeps a link to an ordinary node of the site of `mirror`. If all mirrors fail together, that
    /// node announces their successors, and can carry the uplink meanwhile.
    fn require_monitor_link(&mut self, mirror: ConnectionId) -> Option<ConnectionId> {
        let site = self
            .directory
            .sites
            .get(&self.links.get_peer(mirror)?.site)?;
        let is_usable = |address: &SocketAddr| {
            !self.links.is_backed_off(*address) && !site.has_delegate_at(*address)
        };
        let address = site.config.seeds.iter().copied().find(is_usable)?;
        self.require_satellite_link(address)
    }

    /// Whether this node must go on uploading although its `rank` is no longer the first. A gateway
    /// that returns after a failure has no warm connection, and needs seconds to take over.
    fn is_handing_over(&mut self, rank: usize) -> bool {
        let is_demoted = rank > 0 && self.get_uplink_last_received_ms().is_some();
        let gateway = &mut self.gateway;
        if !is_demoted {
            (gateway.demoted_ms, gateway.has_successor) = (None, false);
            return false;
        }
        let demoted_ms = *gateway.demoted_ms.get_or_insert(self.clock_ms);
        self.clock_ms - demoted_ms < HANDOVER_TIMEOUT_MS && !gateway.has_successor
    }

    /// Suspends a stalled uplink or resumes a suspended one, and returns the uplink that works.
    fn review_uplink(&mut self, is_gateway: bool) -> Option<ConnectionId> {
        let site = self.identity.site;
        let is_uploading = self.get_uplink_last_received_ms().is_some();
        let gateway = &mut self.gateway;
        if let Some(replaced) = gateway
            .suspended_uplink
            .take_if(|_| is_uploading || !is_gateway)
        {
            self.close_link(replaced, true);
        }
        let gateway = &mut self.gateway;
        if let Some(failed) = gateway
            .uplink
            .take_if(|uplink| !self.links.is_active(*uplink))
        {
            tracing::info!("the uplink has failed");
            gateway.failed_ms = Some(gateway.reconciled_ms);
            if is_uploading {
                gateway.suspended_uplink = Some(failed);
            } else {
                self.end_subscription((site, failed));
            }
        }
        let gateway = &mut self.gateway;
        gateway
            .suspended_uplink
            .take_if(|uplink| self.links.get(*uplink).is_none());
        if let Some(suspended) = gateway.suspended_uplink {
            self.require_subscription((site, suspended), Purpose::Uplink);
            if self.links.is_active(suspended) {
                let resumed = self.gateway.suspended_uplink.take();
                if let Some(unanswered) = std::mem::replace(&mut self.gateway.uplink, resumed) {
                    self.end_subscription((site, unanswered));
                }
            }
        }
        self.gateway.uplink
    }

    /// Returns this node's rank for the uplink: 0 while it must upload.
    fn update_gateway_rank(&mut self) -> usize {
        if !self.membership.is_ready() {
            self.gateway.starting_ms = self.clock_ms;
        }
        let view = &self.membership.view;
        let is_rank_stable = view.ready_count == view.order.len()
            || self.clock_ms - self.gateway.starting_ms > STARTING_RANK_MS;
        let rank = if self.membership.is_ready() && is_rank_stable {
            self.get_role_index()
        } else {
            STARTING_RANK
        };
        if self.is_handing_over(rank) { 0 } else { rank }
    }

    fn get_uplink_load(&self) -> UplinkLoad {
        let uplink = self.gateway.uplink.filter(|connection| {
            let outbound = self
                .subscriptions
                .outbound
                .get(&(self.identity.site, *connection));
            outbound.is_some_and(|outbound| outbound.is_caught_up[Priority::Live as usize])
        });
        match uplink.and_then(|uplink| self.links.get(uplink)) {
            Some(link) if link.count_bytes_in_flight(Priority::Live) == 0 => UplinkLoad::Idle,
            Some(link) if !link.is_live_congested() => UplinkLoad::Busy,
            _ => UplinkLoad::Congested,
        }
    }

    /// Keeps the links of a node of `rank`. Returns the active ones to mirrors, and to any shore
    /// node.
    fn require_mirror_links(&mut self, rank: usize) -> (Vec<ConnectionId>, Vec<ConnectionId>) {
        let mut mirrors = Vec::new();
        let mut shore_links = self
            .links
            .find_links(|link, _| link.kind == LinkKind::Satellite);
        self.gateway.dial_schedule.has_uplink_report = (self.get_uplink_presence())
            .is_some_and(|(_, time_ms)| self.is_presence_fresh(time_ms));
        self.gateway.dial_schedule.uplink_load = self.get_uplink_load();
        self.gateway
            .dial_schedule
            .record_rank(rank, !shore_links.is_empty(), self.clock_ms);
        if rank <= 1 {
            for link in shore_links
                .iter()
                .filter_map(|connection| self.links.get(*connection))
            {
                let site = link.peer.as_ref().map(|peer| peer.site);
                self.gateway.failures.retain(|failed, (_, time_ms)| {
                    Some(*failed) != site || *time_ms >= link.last_received_ms
                });
            }
            for address in self.select_mirror_addresses(REPLICA_COUNT - rank) {
                mirrors.extend(self.require_satellite_link(address));
                self.gateway.search_dials.retain(|dial| {
                    self.links
                        .get(*dial)
                        .is_some_and(|link| link.address != address)
                });
            }
        }
        if rank == 1
            && let Some(mirror) = mirrors.first()
        {
            self.require_monitor_link(*mirror);
        }
        mirrors.retain(|connection| self.links.is_active(*connection));
        shore_links.retain(|connection| self.links.is_active(*connection));
        (mirrors, shore_links)
    }

    /// Whether `connection` was dialled during this outage. Unlike a heartbeat, its handshake proves
    /// that the peer hears this node.
    fn is_dialled_since_outage(&self, connection: ConnectionId) -> bool {
        (self.links.get(connection))
            .is_some_and(|link| link.opened_ms >= self.gateway.outage_start_ms)
    }

    /// Whether the subscription on the uplink `connection` is too young to be replaced.
    fn is_uplink_recent(&self, connection: ConnectionId) -> bool {
        let inbound = self
            .subscriptions
            .inbound
            .get(&(self.identity.site, connection));
        inbound
            .zip(self.links.get(connection))
            .is_some_and(|(inbound, link)| {
                let min_lifetime_ms = match self.get_uplink_last_received_ms() {
                    Some(_) => MIN_UPLINK_LIFETIME_MS,
                    None if link.last_received_ms > inbound.started_ms => LATE_ANSWER_TIMEOUT_MS,
                    None => ANSWER_TIMEOUT_MS,
                };
                self.clock_ms - inbound.started_ms < min_lifetime_ms
            })
    }

    /// Returns the best link for the uplink, and whether it has been heard since the last failure.
    fn select_uplink(
        &self,
        current: Option<ConnectionId>,
        mirrors: &[ConnectionId],
        shore_links: &[ConnectionId],
    ) -> Option<(ConnectionId, bool)> {
        let outage_ms = self.clock_ms - self.gateway.outage_start_ms;
        let get_last_received_ms = |connection: &ConnectionId| {
            self.links
                .get(*connection)
                .map(|link| link.last_received_ms)
        };
        let may_fall_back = outage_ms > FALLBACK_MS || self.gateway.failed_ms.is_some();
        let needs_handshake = outage_ms > LATE_ANSWER_TIMEOUT_MS
            && self.get_uplink_last_received_ms().is_none()
            && current.is_some_and(|current| !self.is_dialled_since_outage(current));
        let choices = [
            (shore_links.iter().copied())
                .find(|connection| needs_handshake && self.is_dialled_since_outage(*connection)),
            current.filter(|connection| {
                mirrors.contains(connection) || self.is_uplink_recent(*connection)
            }),
            mirrors
                .iter()
                .copied()
                .rev()
                .max_by_key(get_last_received_ms),
            current,
            (shore_links.iter().copied().max_by_key(get_last_received_ms))
                .filter(|_| may_fall_back),
        ];
        let mut choices = choices.into_iter().flatten();
        // What broke the uplink may have broken the warm links too, so a link that has been heard
        // since comes first, even if its peer is no mirror.
        let responsive = (choices.clone())
            .find(|connection| get_last_received_ms(connection) >= self.gateway.failed_ms);
        Some((responsive.or(choices.next())?, responsive.is_some()))
    }

    pub(crate) fn reconcile_gateway(&mut self) {
        let rank = self.update_gateway_rank();
        let (mirrors, shore_links) = self.require_mirror_links(rank);
        let current = self.review_uplink(rank == 0);
        self.gateway.reconciled_ms = self.clock_ms;
        let (uplink, is_responsive) = (self.select_uplink(current, &mirrors, &shore_links))
            .filter(|_| rank == 0)
            .unzip();
        if let Some(replaced) = current.filter(|_| current != uplink) {
            self.end_subscription((self.identity.site, replaced));
        }
        if current != uplink {
            let mirror = uplink.and_then(|uplink| self.links.get_peer(uplink));
            tracing::info!(
                mirror = mirror.map(|mirror| &mirror.name),
                "the uplink changes"
            );
        }
        self.gateway.uplink = uplink;
        if let Some(connection) = uplink {
            self.require_subscription((self.identity.site, connection), Purpose::Uplink);
            self.require_monitor_link(connection);
        }
        let is_satisfied = rank != 0 || self.get_uplink_last_received_ms().is_some();
        self.reconcile_search(
            is_satisfied,
            uplink.filter(|_| is_responsive == Some(true)),
            &shore_links,
        );
    }

    /// Starts or ends the search. `responsive` is the uplink if it has been heard since the last failure.
    fn reconcile_search(
        &mut self,
        is_satisfied: bool,
        responsive: Option<ConnectionId>,
        shore_links: &[ConnectionId],
    ) {
        let outage_ms = self.clock_ms - self.gateway.outage_start_ms;
        let is_answer_overdue = !is_satisfied && outage_ms > LATE_ANSWER_TIMEOUT_MS;
        let has_received_within = |connection: ConnectionId, period_ms: i64| {
            (self.links.get(connection))
                .is_some_and(|link| self.clock_ms - link.last_received_ms < period_ms)
                && (!is_answer_overdue || self.is_dialled_since_outage(connection))
        };
        // Once the shore answers, further handshakes would only delay the subscription.
        let is_answering =
            responsive.is_some_and(|uplink| has_received_within(uplink, FALLBACK_MS));
        let is_shore_silent = outage_ms > ANSWER_TIMEOUT_MS
            && !(shore_links.iter())
                .any(|connection| has_received_within(*connection, ANSWER_TIMEOUT_MS));
        self.gateway.search_dials.retain(|dial| {
            self.links
                .get(*dial)
                .is_some_and(|link| link.peer.is_none())
        });
        if is_answering {
            for dial in std::mem::take(&mut self.gateway.search_dials) {
                self.close_link(dial, false);
            }
        }
        let schedule = &mut self.gateway.dial_schedule;
        schedule.is_searching = !is_satisfied
            && !is_answering
            && (responsive.is_none() || is_shore_silent)
            && schedule.may_search(self.clock_ms);
        if is_satisfied {
            self.gateway.outage_start_ms = self.clock_ms;
        } else if schedule.is_searching {
            self.search_shore(outage_ms);
        }
    }

    /// Returns when a gateway last heard the mirror that it uploads to.
    pub(crate) fn get_uplink_last_received_ms(&self) -> Option<i64> {
        let connection = self.gateway.uplink?;
        self.subscriptions
            .outbound
            .get(&(self.identity.site, connection))?;
        Some(self.links.get(connection)?.last_received_ms)
    }

    /// Dials the next address, going round the shore sites.
    fn search_shore(&mut self, outage_ms: i64) {
        let sites = self.directory.list_shore_sites();
        if sites.is_empty() || self.clock_ms < self.gateway.next_search_ms {
            return;
        }
        let interval_ms = if outage_ms < FAST_SEARCH_MS {
            SEARCH_INTERVAL_MS
        } else {
            SLOW_SEARCH_INTERVAL_MS
        };
        self.gateway.next_search_ms = self.clock_ms + interval_ms;
        self.gateway.search_cursor += 1;
        let site = self
            .directory
            .sites
            .get_mut(&sites[self.gateway.search_cursor % sites.len()]);
        if let Some(address) = site.and_then(|site| site.take_search_address()) {
            let dial = self.links.dial_link(address, LinkKind::Satellite);
            self.gateway.search_dials.insert(dial);
        }
    }

    pub(crate) fn record_uplink_failure(&mut self, link: &Link) {
        let is_at_address = |site: &super::directory::Site| {
            site.config.seeds.contains(&link.address) || site.has_delegate_at(link.address)
        };
        if let Some((site, _)) = self
            .directory
            .sites
            .iter()
            .find(|(_, site)| is_at_address(site))
        {
            let failures = self.gateway.failures.entry(*site).or_default();
            *failures = (failures.0 + 1, self.clock_ms);
        }
    }

    /// Tells the gateways of the vessels that this node mirrored together with `mirror`, whose
    /// link `connection` has failed.
    pub(crate) fn report_silent_mirror(&mut self, connection: ConnectionId, mirror: NodeId) {
        let gateways = self.links.find_links(|link, peer| {
            let inbound = self.subscriptions.inbound.get(&(peer.site, connection));
            link.kind == LinkKind::Satellite
                && inbound.is_some_and(|inbound| inbound.purpose == Purpose::Mirror)
        });
        for gateway in gateways {
            self.links.send(gateway, Message::MirrorSilent(mirror));
        }
    }

    pub(crate) fn handle_silent_mirror(&mut self, mirror: NodeId) {
        if super::is_vessel_node(&self.identity) {
            for connection in self
                .links
                .find_links(|link, peer| link.kind == LinkKind::Satellite && peer.node == mirror)
            {
                self.close_link(connection, true);
            }
        }
    }
}
