//! Sites' reports on themselves, which travel with their logs and feeds.

use hmesh_identity::{NodeId, SiteId};

use super::is_vessel_node;
use crate::api::ConnectionId;
use crate::encoding::compute_digest;
use crate::link::{LOOPBACK, is_dialled};
use crate::mesh::Mesh;
use crate::replication::get_site_keys;
use crate::wire::{Message, Presence, Purpose};

const REFRESH_MS: i64 = 5000;
/// A site whose latest report is older than this is cut off. P3 allows 30 s.
const STALE_MS: i64 = 18_000;
/// A peer that has been silent this long gets no reports. A link outlasts a one-way cut by up to
/// 17 s, which with [`STALE_MS`] would exceed P3's limit. Subscribers send a heartbeat within 4 s.
const MAX_SILENCE_MS: i64 = 6000;
/// Ages do not include transit time, so a relayed copy looks slightly newer than its original.
const TRANSIT_MS: i64 = 1000;
/// Smaller changes of a backlog wait for the refresh. On a busy uplink, every pass sees one.
const BACKLOG_RESOLUTION_ENTRIES: u64 = 1024;

/// The time and digest of the last report sent on a subscription.
#[derive(Default)]
pub struct PresenceCursor(Option<(i64, u64)>);

impl PresenceCursor {
    /// Returns whether the report must be sent, and records it if so.
    fn advance(&mut self, time_ms: i64, digest: u64) -> bool {
        let is_due = self.0.is_none_or(|(sent_ms, sent_digest)| {
            time_ms - sent_ms
                >= if digest == sent_digest {
                    REFRESH_MS - TRANSIT_MS
                } else {
                    TRANSIT_MS / 2
                }
        });
        if is_due {
            self.0 = Some((time_ms, digest));
        }
        is_due
    }
}

impl Mesh {
    /// Returns the latest report of `site` and its time.
    pub(crate) fn get_presence(&self, site: SiteId) -> Option<(Presence, i64)> {
        if !self.is_own_site(site) {
            return self.get_received_presence(site);
        }
        let view = &self.membership.view;
        let presence = Presence {
            members_alive: view.alive.len(),
            members_enrolled: view.enrolled_count,
            minority: view.get_minority().map(<[NodeId]>::to_vec),
            rule_version: self.rules.version(),
            backlog_entries: self.count_uplink_backlog(),
        };
        Some((presence, self.clock_ms))
    }

    fn get_received_presence(&self, site: SiteId) -> Option<(Presence, i64)> {
        let (presence, time_ms, _) = self.directory.sites.get(&site)?.presence.clone()?;
        Some((presence, time_ms))
    }

    /// On a vessel, returns its gateway's report, dated when the gateway last heard the shore.
    pub(super) fn get_uplink_presence(&self) -> Option<(Presence, i64)> {
        self.get_received_presence(self.identity.site)
    }

    /// Returns the report of `site` for display, and the time of the last contact: with the site, or on a
    /// vessel with the shore.
    pub(crate) fn get_contact(&self, site: SiteId) -> (Option<Presence>, Option<i64>) {
        let (mut presence, time_ms) = self.get_presence(site).unzip();
        if !is_vessel_node(&self.identity) {
            return (presence, time_ms);
        }
        let (uplink, last_received_ms) = self.get_uplink_presence().unzip();
        if let Some((presence, uplink)) = presence.as_mut().zip(uplink) {
            presence.backlog_entries = uplink.backlog_entries;
        }
        (presence, last_received_ms)
    }

    /// Spreads the gateway's report over the vessel's tree, so that every node can show the uplink.
    pub(crate) fn send_uplink_presence(&mut self) {
        let site = self.identity.site;
        // While the tree changes, a demoted gateway's report would return to it as its successor's.
        if let Some(last_received_ms) = self.get_uplink_last_received_ms()
            && !self.gateway.is_demoted()
            && let Some((presence, _)) = self.get_presence(site)
            && let Some(entry) = self.directory.sites.get_mut(&site)
        {
            entry.presence = Some((presence, last_received_ms, LOOPBACK));
        }
        let Some((presence, time_ms)) = self.get_uplink_presence() else {
            return;
        };
        let age_ms = u32::try_from(self.clock_ms - time_ms).unwrap_or(u32::MAX);
        let is_uploading = self.get_uplink_last_received_ms().is_some();
        // The gateway is the root, so reports travel only toward children. The digest limits
        // them to the refresh interval, except for the first of a new gateway.
        for ((_, connection), outbound) in
            self.subscriptions.outbound.range_mut(get_site_keys(site))
        {
            if !is_dialled(*connection) && outbound.presence.advance(time_ms, is_uploading.into()) {
                self.links.send(
                    *connection,
                    Message::Presence {
                        site,
                        presence: presence.clone(),
                        age_ms,
                    },
                );
            }
        }
    }

    /// The protocol's clock omits a stall, but reports age meanwhile, and peers rely on their ages.
    pub(crate) fn age_presences(&mut self, stall_ms: i64) {
        for site in self.directory.sites.values_mut() {
            if let Some((_, time_ms, _)) = &mut site.presence {
                *time_ms -= stall_ms;
            }
        }
    }

    pub(crate) fn is_presence_fresh(&self, time_ms: i64) -> bool {
        self.clock_ms - time_ms < STALE_MS
    }

    pub(crate) fn count_uplink_backlog(&self) -> u64 {
        let uploads = self
            .subscriptions
            .outbound
            .values()
            .filter(|outbound| outbound.is_satellite_upload());
        uploads
            .map(|outbound| outbound.count_backlog_entries())
            .sum()
    }

    /// Sends each held site's report along with its logs and feeds, where they leave the site.
    pub(crate) fn send_presence(&mut self) {
        for site in self.holdings.keys().copied().collect::<Vec<_>>() {
            let Some((presence, time_ms)) = self.get_presence(site) else {
                continue;
            };
            let digest = compute_digest(&Presence {
                backlog_entries: presence.backlog_entries / BACKLOG_RESOLUTION_ENTRIES,
                ..presence.clone()
            });
            let age_ms = u32::try_from(self.clock_ms - time_ms).unwrap_or(u32::MAX);
            let subscriptions = (self.subscriptions.outbound.range_mut(get_site_keys(site)))
                .filter(|(_, outbound)| {
                    outbound.is_satellite_upload()
                        || matches!(outbound.purpose, Purpose::Mirror | Purpose::Verdicts)
                })
                .map(|(key, outbound)| (key.1, &mut outbound.presence));
            let feeds = self
                .feeds
                .range_mut(get_site_keys(site))
                .map(|(key, feed)| (key.1, &mut feed.presence));
            for (connection, cursor) in subscriptions.chain(feeds) {
                let has_received_recently = (self.links.get(connection))
                    .is_some_and(|link| self.clock_ms - link.last_received_ms < MAX_SILENCE_MS);
                if connection != LOOPBACK
                    && has_received_recently
                    && cursor.advance(time_ms, digest)
                {
                    self.links.send(
                        connection,
                        Message::Presence {
                            site,
                            presence: presence.clone(),
                            age_ms,
                        },
                    );
                }
            }
        }
    }

    pub(crate) fn handle_presence(
        &mut self,
        connection: ConnectionId,
        id: SiteId,
        presence: Presence,
        age_ms: u32,
    ) {
        let is_subscribed = self.subscriptions.inbound.contains_key(&(id, connection))
            || self.get_feed_link(id) == Some(connection);
        let Some(site) = self.directory.sites.get_mut(&id).filter(|_| is_subscribed) else {
            return;
        };
        // The message may have waited in the socket while this process was paused.
        let time_ms = self.clock_ms - i64::from(age_ms) - self.clock.get_recent_stall_ms();
        self.gateway.record_successor(time_ms);
        let is_newer = site.presence.as_ref().is_none_or(|(known, known_ms, _)| {
            time_ms > known_ms + if *known == presence { TRANSIT_MS } else { 0 }
        });
        if is_newer {
            site.presence = Some((presence, time_ms, connection));
        }
    }
}
