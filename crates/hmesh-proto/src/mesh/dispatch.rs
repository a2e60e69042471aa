//! Decoding a peer's messages, authorizing them and routing them to their handlers.

use hmesh_api::{ConnectionId, Lookup, Now, RequestId};
use hmesh_identity::Role;

use super::Mesh;
use crate::fleet::decider_progress::handle_progress;
use crate::fleet::directory::is_shore_node;
use crate::fleet::member_lists::handle_console_list;
use crate::fleet::site_status::handle_site_status;
use crate::fleet::summaries::Delivery;
use crate::fleet::uplink::{handle_reached_sites, handle_silent_mirror};
use crate::fleet::{
    handle_dialled, handle_hashes, handle_servers, handle_sites, handle_sites_request,
    handle_substitute_request,
};
use crate::link::{Link, LinkKind, SubscriptionKey, is_dialled};
use crate::log::{Coverage, Entries, PartialExpiry};
use crate::site::backpressure::handle_held_request;
use crate::site::flood_backup::handle_decided_request;
use crate::site::lag::broadcast_lag;
use crate::site::replication::{ExpiredArrivals, handle_page_request, send_partial_expiry};
use crate::site::retention::{handle_receipt_request, handle_site_retentions};
use crate::site::tree::{
    broadcast_suspicion, handle_addresses_request, handle_archived_request, handle_members_hash,
    handle_members_request, handle_summary_request, request_members,
};
use crate::wire::{
    Decoder, Fragment, Message, Priority, Purpose, SiteMessage, SummaryReply, SummaryRequest,
    SyncMessage,
};

/// With more than this waiting for the disk, peers' entries are refused.
const MAX_BUFFERED_BYTES: u64 = 96 << 20;

impl Mesh {
    /// Passes a message that arrived on any channel of `connection`.
    pub fn handle_message(&mut self, now: Now, connection: ConnectionId, payload: &[u8]) {
        self.advance_clock(now);
        self.dispatch_message(connection, payload);
        self.route_signals();
    }

    pub(super) fn dispatch_message(&mut self, connection: ConnectionId, payload: &[u8]) {
        let Some(peer) = self.context.links.get_peer(connection).cloned() else {
            return (self.control).handle_rejected_message(
                &mut self.context,
                &mut self.backup_holder,
                connection,
                payload,
            );
        };
        let Some((message, has_unknown_fields)) = Message::decode_known_part(payload) else {
            // The stream's dictionaries and byte counts cannot skip a message.
            return self.context.reject_link(connection, "message_malformed");
        };
        if has_unknown_fields {
            self.context.count_drop("message_field_unknown");
        }
        tracing::trace!(connection = connection.0, peer = peer.name, ?message);
        self.context
            .links
            .record_receipt(connection, &message, payload.len());
        if (self.context.links).is_second_copy(connection, &message, payload) {
            return;
        }
        // A site is live only if it can be dialled. A closed minority says nothing about its open nodes.
        let is_side_closed =
            (self.context.links.get(connection)).is_some_and(|link| link.is_peer_side_closed);
        if let Some(site) = self
            .context
            .directory
            .sites
            .get_mut(&peer.site)
            .filter(|site| {
                is_shore_node(&peer) && (site.is_open && !is_side_closed || is_dialled(connection))
            })
        {
            site.suspected_since_ms = None;
        }
        if message.get_priority() != Some(Priority::Backlog) {
            self.route_message(connection, message);
        } else if !self
            .context
            .links
            .defer_message(connection, message, payload.len())
        {
            self.context.reject_link(connection, "window_exceeded");
        }
    }

    pub(super) fn route_message(&mut self, connection: ConnectionId, message: Message) {
        let Some(peer) = self.context.links.get_peer(connection).cloned() else {
            return;
        };
        let is_shore_link = is_shore_node(&peer) && is_shore_node(&self.context.identity);
        match message {
            Message::Unknown(_) => self.context.count_drop("message_unknown"),
            Message::Heartbeat { .. } | Message::ProofProgress => {}
            Message::Ping(sent_ms) => self.context.links.send(connection, Message::Pong(sent_ms)),
            Message::Pong(sent_ms) => self.context.links.handle_pong(connection, sent_ms),
            Message::Pieces(priority, batch) => self.handle_pieces(connection, priority, &batch),
            Message::AcceptsPacked => {
                if let Some(link) = self.context.links.get_mut(connection) {
                    link.accepts_packed = link.kind == LinkKind::Shore;
                }
            }
            Message::Packed(priority, packed) => {
                match (self.context.links).unpack_message(connection, priority, &packed) {
                    Some(message) => self.route_message(connection, message),
                    None => self.context.reject_link(connection, "message_malformed"),
                }
            }
            Message::Urgent { fragment, .. } => self.handle_fragment(connection, fragment),
            Message::RepeatedSubscription(covered) => {
                let purpose = Purpose::Uplink;
                let subscription = SyncMessage::Subscribe { purpose, covered };
                self.route_message(connection, Message::Sync(peer.site, subscription))
            }
            Message::UrgentParity(parity) => {
                let flow = self.context.links.get_urgent_flow(connection);
                if let Some(fragment) = flow.and_then(|flow| flow.restore_fragment(parity)) {
                    self.handle_fragment(connection, fragment)
                }
            }
            Message::Sync(site, SyncMessage::PartlyExpired(expiry)) => {
                let is_from_feed = self.ring.get_feed_link(site) == Some(connection);
                self.route_partial_expiry((site, connection), expiry, is_from_feed)
            }
            Message::Sync(site, message) => self.replicator.handle_sync_message(
                &mut self.context,
                &mut self.replicas,
                (site, connection),
                message,
            ),
            Message::Control(message) => {
                self.control
                    .handle_message(&mut self.context, connection, message)
            }
            Message::Outline => {}
            Message::Site(message) => self.handle_site_message(connection, message),
            Message::StateHashes { control, sites } => {
                handle_hashes(&mut self.context, connection, control, sites)
            }
            Message::RequestSites { known } => {
                handle_sites_request(&mut self.context, connection, known)
            }
            Message::Revocation(record) => self.control.handle_revocation(
                &mut self.context,
                &mut self.backup_holder,
                connection,
                &record,
            ),
            Message::Sites(records) => handle_sites(&mut self.context, connection, records),
            Message::ReachedSites(sites) if is_shore_node(&peer) => {
                handle_reached_sites(&mut self.context, connection, sites)
            }
            Message::Servers(list) => handle_servers(&mut self.context, connection, list),
            Message::MemberList(members) if self.context.identity.role == Role::Console => {
                (self.member_lists).handle_site_list(&mut self.context, connection, members)
            }
            Message::MemberList(members) if peer.role == Role::Console => {
                handle_console_list(&mut self.context, connection, members)
            }
            Message::RequestSubstitute => handle_substitute_request(&mut self.context, connection),
            Message::Dialled { address, is_seed } => {
                handle_dialled(&mut self.context, connection, address, is_seed)
            }
            Message::SiteStatus {
                site,
                site_status,
                age_ms,
            } => handle_site_status(
                &mut self.context,
                &self.replicator,
                &mut self.gateway,
                &self.ring,
                (site, connection),
                site_status,
                age_ms,
            ),
            Message::RequestLookup {
                request,
                site,
                node,
                lookup,
            } if self.context.identity.role == Role::Node
                && (peer.role == Role::Console
                    || matches!(*lookup, Lookup::Lines { .. } | Lookup::Copies(_))
                    || matches!(*lookup, Lookup::Facts(_)) && is_shore_node(&peer)
                    || self.context.is_own_site(peer.site)) =>
            {
                if let Lookup::Copies(query) = *lookup {
                    let (finder, mut parts) = self.split_copy_finder();
                    return finder.handle_request(&mut parts, (connection, request), query);
                }
                if matches!(*lookup, Lookup::Score(..)) && self.context.is_own_site(peer.site) {
                    return self.defer_lookup((connection, request), Default::default(), lookup);
                }
                self.lookups.handle_request(
                    &mut self.context,
                    &self.replicas,
                    (&self.replicator, &self.gateway),
                    Some((connection, request)),
                    (site, node),
                    *lookup,
                );
            }
            Message::Announcement(announcement) => self.announcements.handle_announcement(
                &mut self.context,
                &self.replicator,
                connection,
                *announcement,
            ),
            Message::Health(site, health) => {
                self.health
                    .handle_report(&self.replicator, (site, connection), &health, Vec::new())
            }
            Message::HealthAndBlocks(site, health, block_ids) => (self.health).handle_report(
                &self.replicator,
                (site, connection),
                &health,
                block_ids,
            ),
            Message::LookupAnswer(request, answer) if self.copy_finder.has_request(request) => {
                let (finder, mut parts) = self.split_copy_finder();
                finder.handle_answer(
                    &mut parts,
                    (connection, request),
                    answer.map(|answer| *answer),
                )
            }
            Message::LookupAnswer(request, answer)
                if self.reporter.has_request(request, connection) =>
            {
                self.reporter.handle_lookup_answer(
                    &mut self.context,
                    &self.replicator,
                    (request, connection),
                    answer.map(|answer| *answer),
                )
            }
            Message::LookupAnswer(request, answer) => self.lookups.handle_answer(
                &mut self.context,
                connection,
                request,
                answer.map(|answer| *answer),
            ),
            Message::MirrorSilent(mirror) if is_shore_node(&peer) => {
                // The uplink's peer may be the one that hears nothing, and then only the others can replace it.
                if self.gateway.get_uplink() != Some(connection) {
                    handle_silent_mirror(&mut self.context, mirror)
                }
            }
            Message::Proof { id, proof, .. }
                if self.reporter.has_request(RequestId(id), connection) =>
            {
                let request = (RequestId(id), connection);
                (self.reporter).handle_evidence_page(
                    &mut self.context,
                    &self.replicator,
                    request,
                    proof,
                )
            }
            Message::Proof {
                id,
                priority: Priority::Backlog,
                proof,
            } if is_shore_link => self.evidence_repair.samples.handle_page(
                &mut self.context,
                &mut self.replicas,
                &self.ring,
                (id, connection),
                &proof,
            ),
            Message::Proof {
                id,
                priority: Priority::Backlog,
                proof,
            } => self.reporter.handle_page(
                &mut self.context,
                &mut self.replicas,
                &self.replicator,
                id,
                &proof,
            ),
            Message::RequestProof { id, site, query }
                if is_shore_link || peer.role == Role::Console =>
            {
                self.proof_server.handle_proof_request(
                    &mut self.context,
                    &mut self.replicas,
                    &self.preview_relay,
                    (site, connection),
                    id,
                    query,
                );
            }
            Message::Proof { id, proof, .. } if is_shore_link => self.decider.handle_proof(
                &mut self.context,
                &mut self.replicas,
                &mut self.ring,
                connection,
                id,
                proof,
            ),
            Message::DeciderProgress(progress) if peer.role == Role::Node => handle_progress(
                &mut self.context,
                (&self.replicator, &self.feed_server, &self.ring),
                connection,
                progress,
            ),
            Message::ProofDelays { id, delays_seconds } => {
                (self.decider).handle_proof_delays((id, connection), delays_seconds)
            }
            Message::SummaryRequest(site, request) if is_shore_link => {
                let key = (site, connection);
                (self.preview_relay).handle_feed_request(&mut self.context, key, &request);
                self.attest_requested_verdicts(key, &request);
                (self.feed_server).handle_request(
                    &mut self.context,
                    &mut self.replicas,
                    key,
                    request,
                )
            }
            Message::SummaryReply(site, feed, reply) if is_shore_link => {
                self.route_summary_reply((site, connection), feed, reply)
            }
            Message::AttestedVerdict(_, verdict, attestation) if is_shore_link => {
                if self.ring.get_feed_link(peer.site) == Some(connection) {
                    self.decider.handle_feed_verdict(
                        &mut self.context,
                        &mut self.replicas,
                        &mut self.ring,
                        (peer.site, connection),
                        (verdict.into_vec(), Some(&attestation)),
                    )
                }
            }
            Message::PreviewRequest(site, id, request) if is_shore_link => (self.preview_relay)
                .handle_request(&mut self.context, (site, connection, id), request),
            Message::PreviewRequest(_, id, request) if is_shore_node(&peer) => {
                (self.preview_sender).handle_request(&mut self.context, (connection, id), request)
            }
            Message::PreviewReply(site, id, reply) if is_shore_node(&self.context.identity) => {
                (self.preview_relay).handle_reply(
                    &mut self.context,
                    &self.replicator,
                    (site, connection, id),
                    reply,
                )
            }
            Message::UplinkUsage(site, usage) => (self.uplink_budget).handle_usage(
                &self.context,
                &self.replicator,
                (site, connection),
                usage,
            ),
            Message::Notice { site, verdict } if is_shore_link => {
                self.replicas
                    .handle_notice(&mut self.context, site, verdict.into_vec())
            }
            Message::QueryNotices { site, episodes } if is_shore_link => {
                (self.replicas).handle_notice_query(&mut self.context, (site, connection), episodes)
            }
            Message::NoticeStates { site, episodes } if is_shore_link => {
                if self.ring.get_feed_link(site) == Some(connection) {
                    (self.notifier).handle_answer(&mut self.context, (site, connection), episodes)
                }
            }
            Message::Congestion(message) => {
                (self.congestion).handle_message(&mut self.context, connection, message)
            }
            Message::Clock(report) => {
                self.retention
                    .handle_clock_report(&mut self.context, (connection, &peer), report)
            }
            Message::SiteRetentions(periods_ms) if is_shore_link => {
                handle_site_retentions(&mut self.context, periods_ms)
            }
            Message::RequestReceipt(site, positions)
                if self.context.identity.role == Role::Console =>
            {
                handle_receipt_request(
                    &mut self.context,
                    &self.replicas,
                    connection,
                    site,
                    &positions,
                )
            }
            Message::Receipt {
                site,
                positions,
                signature,
            } if peer.role == Role::Console => (self.retention).handle_receipt(
                &mut self.context,
                &peer,
                site,
                positions,
                signature,
            ),
            _ => self.context.reject_link(connection, "message_unauthorized"),
        }
    }

    fn attest_requested_verdicts(&mut self, key: SubscriptionKey, request: &SummaryRequest) {
        if let SummaryRequest::RequestVerdicts {
            episode, priority, ..
        } = request
            && self.context.is_own_site(key.0)
        {
            for position in self.replicas.verdicts.find_logged(episode) {
                let (context, verdict) = (&mut self.context, (position, *priority));
                (self.attester).request_attestation(context, &self.replicator, verdict, [key.1]);
            }
        }
    }

    fn route_partial_expiry(
        &mut self,
        key: SubscriptionKey,
        expiry: PartialExpiry,
        includes_held: bool,
    ) {
        if (self.replicator).handle_partial_expiry(&mut self.context, key, expiry, includes_held) {
            for key in self.feed_server.iter_site_feeds(key.0) {
                send_partial_expiry(&mut self.context, key, &Coverage::default());
            }
        }
    }

    fn handle_site_message(&mut self, connection: ConnectionId, message: SiteMessage) {
        let link = self.context.links.get(connection);
        let site_link = link.filter(|link| link.kind == LinkKind::Site);
        let Some(peer) = site_link.and_then(|link| link.peer.clone()) else {
            return self.context.reject_link(connection, "message_unauthorized");
        };
        match message {
            SiteMessage::Suspect { suspect, accuser } => broadcast_suspicion(
                &mut self.context,
                &self.replicator,
                suspect,
                accuser,
                Some(connection),
            ),
            SiteMessage::RequestMembers { known } => {
                handle_members_request(&mut self.context, connection, known)
            }
            SiteMessage::CompareMembers(hash) => {
                handle_members_hash(&mut self.context, connection, hash)
            }
            SiteMessage::MembersDiffer => request_members(&mut self.context, connection),
            SiteMessage::Roster(records) => {
                if let Some(address) = site_link.map(|link| link.address) {
                    self.context.membership.merge_records(address, records)
                }
            }
            SiteMessage::RequestAddresses { silent } => {
                handle_addresses_request(&mut self.context, connection, silent)
            }
            SiteMessage::Members(members) => self
                .context
                .membership
                .merge_members(members, &mut self.context.logs.trust),
            SiteMessage::RequestHeld(positions) => {
                handle_held_request(&mut self.context, connection, positions)
            }
            SiteMessage::Held(held) => {
                (self.backpressure).handle_held(peer.node, held, self.context.clock_ms)
            }
            SiteMessage::RequestVerdictPage(request) => {
                handle_page_request(&mut self.context, connection, request)
            }
            SiteMessage::VerdictPage { id, pieces } => {
                (self.replicator).handle_page(&mut self.context, peer.node, id, &pieces)
            }
            SiteMessage::RequestLookupAfter {
                positions,
                request,
                lookup,
            } => self.defer_lookup((connection, request), positions, lookup),
            SiteMessage::FindHosts { id, asker, hosts } => self.host_search.broadcast_question(
                &mut self.context,
                &self.replicator,
                Some(connection),
                (id, asker),
                hosts,
            ),
            SiteMessage::Lagging => {
                broadcast_lag(&mut self.context, &self.replicator, Some(connection))
            }
            SiteMessage::RequestLogRanges => self
                .lag_monitor
                .send_log_ranges(&mut self.context, connection),
            SiteMessage::LogRanges { hash, ranges } => {
                (self.lag_monitor).handle_log_ranges(&self.context, peer.node, hash, ranges)
            }
            SiteMessage::FoundHosts(hosts) => self.host_search.handle_answer(hosts),
            SiteMessage::RequestSummary => handle_summary_request(&mut self.context, connection),
            SiteMessage::Floor(floor_ms) => {
                self.replicator
                    .handle_floor(&mut self.context, connection, floor_ms)
            }
            SiteMessage::Filter(filter) => {
                if let Some(link) = self.context.links.get_mut(connection) {
                    link.peer_filter = filter;
                }
            }
            SiteMessage::RequestArchived(positions) => {
                handle_archived_request(&mut self.context, &self.replicator, connection, &positions)
            }
            SiteMessage::Archived {
                held,
                archived,
                is_receiving_backlog,
            } => {
                self.tree.handle_archive_answer(peer.node, &held);
                self.tree.handle_standby_answer(
                    &mut self.context,
                    connection,
                    (&held, &archived),
                    is_receiving_backlog,
                )
            }
            SiteMessage::Completeness(completeness) => {
                self.completeness
                    .handle_announcement(connection, completeness);
                self.context.request_reconciliation();
            }
            SiteMessage::RequestBridge => {
                (self.tree.bridge).handle_request(&mut self.context, peer.node)
            }
            SiteMessage::RequestAttestation(position) => {
                (self.attester).handle_request(&mut self.context, connection, position)
            }
            SiteMessage::Attestation(position, attestation) => {
                (self.attester).handle_attestation(&mut self.context, position, attestation);
            }
            SiteMessage::RequestSynced => self.context.report_after_sync(connection),
            SiteMessage::Synced(report) => self.retention.handle_synced_report(peer.node, report),
            SiteMessage::RequestDecided(episodes) => {
                handle_decided_request(&mut self.context, &mut self.replicas, connection, &episodes)
            }
            SiteMessage::Decided(is_decided) => {
                (self.backup_writer).handle_decided(is_decided, self.context.clock_ms)
            }
            SiteMessage::Summary(summary) => {
                self.tree.handle_summary(&self.context, connection, summary)
            }
            SiteMessage::FloodBackup {
                epoch,
                first_sequence,
                pieces,
            } => self.backup_holder.handle_update(
                &mut self.context,
                &peer,
                epoch,
                first_sequence,
                pieces,
            ),
            SiteMessage::StoreFilters(filters) => {
                (self.filter_store).store_filters(&mut self.context, peer.node, filters)
            }
            SiteMessage::RequestFilters => {
                (self.filter_store).return_filters(&mut self.context, peer.node, connection)
            }
            SiteMessage::ReturnedFilters(filters) => {
                self.filter_recovery.handle_filters(peer.node, filters)
            }
            SiteMessage::RequestHistory(request) => {
                self.handle_history_request(connection, request)
            }
            SiteMessage::History(reply) => {
                self.handle_history_reply((peer.node, connection), reply)
            }
            SiteMessage::EndFloodBackup { epoch } => {
                (self.backup_holder).handle_end(&mut self.context, &peer, epoch)
            }
        }
    }

    fn handle_fragment(&mut self, connection: ConnectionId, fragment: Fragment) {
        let flow = self.context.links.get_urgent_flow(connection);
        let Some(batches) = flow.and_then(|flow| flow.receive_fragment(fragment)) else {
            return self.context.reject_link(connection, "message_malformed");
        };
        for batch in batches {
            self.handle_batch(connection, Priority::Live, &batch, |link| {
                &mut link.urgent_flow.get_or_insert_default().decoder
            });
        }
    }

    pub(crate) fn handle_pieces(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        batch: &[u8],
    ) {
        self.handle_batch(connection, priority, batch, |link| {
            &mut link.flows[priority as usize].decoder
        });
    }

    fn handle_batch(
        &mut self,
        connection: ConnectionId,
        priority: Priority,
        mut batch: &[u8],
        get_decoder: impl Fn(&mut Link) -> &mut Decoder,
    ) {
        if self.context.logs.storage.get_status().buffered_bytes > MAX_BUFFERED_BYTES {
            return self.context.reject_link(connection, "disk_backlog");
        }
        if priority == Priority::Backlog {
            self.tree.record_backlog(self.context.clock_ms);
        }
        let (mut entries, mut expired) = (Entries::default(), ExpiredArrivals::default());
        while !batch.is_empty()
            && let Some(link) = self.context.links.get_mut(connection)
        {
            let Some(mut piece) = get_decoder(link).take_piece_into(&mut batch, entries) else {
                self.context.reject_link(connection, "message_malformed");
                break;
            };
            if let Some(change) =
                self.replicator
                    .handle_piece(&mut self.context, connection, &mut piece)
            {
                expired.record_change(&mut self.context, &change);
                self.apply_change(&change, Some(connection), priority);
            }
            entries = piece.entries;
            if self.context.logs.is_cache_full() {
                self.context.logs.evict_chunks(self.context.clock_ms);
                self.context.schedule_sync(100);
            }
        }
        for (site, expiry) in expired.finish(&mut self.context) {
            self.route_partial_expiry((site, connection), expiry, true);
        }
        self.index_pending_facts();
    }

    fn route_summary_reply(&mut self, key: SubscriptionKey, feed: u64, reply: SummaryReply) {
        let (context, replicas, ring) = (&mut self.context, &mut self.replicas, &mut self.ring);
        match (ring.get_summaries()).and_then(|owner| owner.handle_reply(context, key, feed, reply))
        {
            Some(Delivery::Facts { is_backlog: true }) => {
                (self.decider).collect_backlog_candidates(context, replicas, ring)
            }
            Some(Delivery::Facts { .. }) => {
                self.decider.collect_candidates(context, replicas, ring)
            }
            Some(Delivery::Verdict(verdict)) => {
                (self.decider).handle_feed_verdict(context, replicas, ring, key, (verdict, None))
            }
            None => {}
        }
    }
}
