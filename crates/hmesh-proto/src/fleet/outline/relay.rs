//! A mirror's part: outlines and facts go toward the ring owners, and requests toward the gateway.
//! Mirrors also pass them to each other; each follows the first peer that reports the newest upload.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Outline, RuleId};
use hmesh_identity::SiteId;

use super::{RequestQueue, has_window, send_message};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::FeedServer;
use crate::link::{SubscriptionKey, Urgency, get_site_keys};
use crate::log::Position;
use crate::site::replication::Replicator;
use crate::wire::{OutlineMessage, Priority, Purpose};

/// A receiver of outlines: another mirror, or the owner of some partitions.
#[derive(Default)]
struct Recipient {
    /// `None` for a mirror.
    partitions: Option<Vec<u16>>,
    /// The highest number among the outlines that it has.
    sent_number: u64,
}

struct RelayedBacklog {
    upstream: ConnectionId,
    upload_ms: i64,
    /// Each with its number in the order of arrival.
    outlines: BTreeMap<RuleId, (u64, Outline)>,
    /// By link, and by whether the peer is a mirror on it.
    recipients: BTreeMap<(ConnectionId, bool), Recipient>,
    requests: RequestQueue,
}

impl RelayedBacklog {
    fn get_oldest_ms(&self) -> Option<i64> {
        self.outlines
            .values()
            .map(|(_, outline)| outline.times_ms.start)
            .min()
    }
}

#[derive(Default)]
pub struct OutlineRelay {
    backlogs: BTreeMap<SiteId, RelayedBacklog>,
}

fn get_purpose(replicator: &Replicator, key: SubscriptionKey) -> Option<Purpose> {
    replicator.get_inbound(&key).map(|inbound| inbound.purpose)
}

/// Returns the links to the mirrors that get from this node what `upstream` sends.
fn list_mirrors(replicator: &Replicator, (site, upstream): SubscriptionKey) -> Vec<ConnectionId> {
    (replicator.iter_outbound(get_site_keys(site)))
        .filter(|(key, outbound)| key.1 != upstream && outbound.purpose == Purpose::Mirror)
        .map(|(key, _)| key.1)
        .collect()
}

impl OutlineRelay {
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        feed_server: &mut FeedServer,
        key @ (site, connection): SubscriptionKey,
        message: OutlineMessage,
    ) {
        if let OutlineMessage::Outline(upload_ms, outline) = message {
            return self.add_outline(context, replicator, key, upload_ms, outline);
        }
        let Some(backlog) = self.backlogs.get_mut(&site) else {
            return;
        };
        let is_recipient = [false, true]
            .iter()
            .any(|is_mirror| backlog.recipients.contains_key(&(connection, *is_mirror)));
        match message {
            OutlineMessage::Facts(batch) if connection == backlog.upstream => {
                let Some(facts) = batch.unpack_facts() else {
                    return context.count_drop("message_malformed");
                };
                for fact in facts.iter().filter(|fact| fact.source.site == site.0) {
                    feed_server.feed_fact(context, fact, Priority::Backlog, Urgency::Routine);
                }
                for mirror in list_mirrors(replicator, key) {
                    send_message(context, mirror, site, OutlineMessage::Facts(batch.clone()));
                }
            }
            OutlineMessage::End if connection == backlog.upstream => {
                self.end_backlog(context, site)
            }
            OutlineMessage::RequestWindows(rule, requests) if is_recipient => {
                backlog.requests.add_windows(context, rule, requests)
            }
            OutlineMessage::RequestChunks(chunks) if is_recipient => {
                backlog.requests.add_chunks(chunks)
            }
            _ => {}
        }
    }

    fn add_outline(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        key @ (site, upstream): SubscriptionKey,
        upload_ms: i64,
        outline: Outline,
    ) {
        if !context.directory.is_vessel(site)
            || !matches!(
                get_purpose(replicator, key),
                Some(Purpose::Uplink | Purpose::Mirror)
            )
            || !(context.rules.get_rule(outline.rule)).is_some_and(|rule| outline.describes(rule))
        {
            return context.count_drop("outline_unsolicited");
        }
        match self.backlogs.get(&site) {
            Some(backlog) if backlog.upload_ms < upload_ms => self.end_backlog(context, site),
            Some(backlog) if backlog.upstream != upstream => return,
            _ => {}
        }
        let backlog = self.backlogs.entry(site).or_insert_with(|| RelayedBacklog {
            upstream,
            upload_ms,
            outlines: BTreeMap::new(),
            recipients: BTreeMap::new(),
            requests: RequestQueue::default(),
        });
        backlog
            .outlines
            .insert(outline.rule, (context.allocate_id(), outline));
        context.request_reconciliation();
    }

    fn end_backlog(&mut self, context: &mut Context, site: SiteId) {
        for (connection, is_mirror) in self
            .backlogs
            .remove(&site)
            .into_iter()
            .flat_map(|backlog| backlog.recipients.into_keys())
        {
            let message = if is_mirror {
                OutlineMessage::End
            } else {
                OutlineMessage::EndOfPartitions
            };
            send_message(context, connection, site, message);
        }
    }

    /// Asks the gateway for the chunks of those `positions` of `site` that are still in its backlog.
    /// Returns whether there are any.
    pub fn request_chunks(
        &mut self,
        context: &Context,
        site: SiteId,
        positions: &[Position],
    ) -> bool {
        self.backlogs.get_mut(&site).is_some_and(|backlog| {
            let missing = positions
                .iter()
                .filter(|position| !context.logs.held.contains(**position));
            backlog
                .requests
                .add_chunks(missing.clone().map(|position| position.get_chunk()));
            missing.count() > 0
        })
    }

    /// Sends each recipient the outlines that it lacks, and the requests upstream.
    pub fn reconcile_relay(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        feed_server: &FeedServer,
    ) {
        let is_ended = |(site, backlog): &(&SiteId, &RelayedBacklog)| {
            get_purpose(replicator, (**site, backlog.upstream)).is_none()
        };
        for site in Vec::from_iter(self.backlogs.iter().filter(is_ended).map(|(site, _)| *site)) {
            self.end_backlog(context, site);
        }
        replicas.set_outlined_times(|site| self.backlogs.get(site)?.get_oldest_ms());
        for (&site, backlog) in &mut self.backlogs {
            let mirrors = list_mirrors(replicator, (site, backlog.upstream)).into_iter();
            let owners = (feed_server.iter_feeds(get_site_keys(site)))
                .map(|(key, feed)| (key.1, feed.get_selector()));
            // An owner first lowers its low watermark, or its feed would not select the answers.
            let oldest_ms = backlog
                .get_oldest_ms()
                .max(Some(context.logs.get_retention_start_ms()));
            let owners = owners
                .filter(|(_, selector)| Some(selector.reach_ms.start) <= oldest_ms)
                .map(|(connection, selector)| (connection, Some(&selector.partitions[..])))
                .collect::<Vec<_>>();
            (backlog.recipients).retain(|(connection, is_mirror), _| match is_mirror {
                true => replicator.get_outbound(&(site, *connection)).is_some(),
                false => feed_server.has_feed(&(site, *connection)),
            });
            for (connection, partitions) in mirrors.map(|mirror| (mirror, None)).chain(owners) {
                let id = (connection, partitions.is_none());
                let mut recipient = (backlog.recipients.remove(&id))
                    .filter(|recipient| recipient.partitions.as_deref() == partitions)
                    .unwrap_or_else(|| Recipient {
                        partitions: partitions.map(<[u16]>::to_vec),
                        sent_number: 0,
                    });
                while has_window(context, connection)
                    && let Some((number, outline)) = (backlog.outlines.values())
                        .filter(|(number, _)| *number > recipient.sent_number)
                        .min_by_key(|(number, _)| *number)
                {
                    recipient.sent_number = *number;
                    let message = match partitions {
                        Some(partitions) => OutlineMessage::OutlineOfPartitions(
                            outline.select_partitions(partitions),
                        ),
                        None => OutlineMessage::Outline(backlog.upload_ms, outline.clone()),
                    };
                    send_message(context, connection, site, message);
                }
                backlog.recipients.insert(id, recipient);
            }
            backlog
                .requests
                .send_requests(context, backlog.upstream, site);
        }
    }
}
