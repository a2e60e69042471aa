//! Routing signals and new log entries, local or received, to the parts that use them.

use hmesh_api::{ConnectionId, Output};
use hmesh_identity::Role;
use hmesh_verdict::read_episode;

use super::Mesh;
use crate::context::{REPLICA_SYNC_MS, ReportQueue, Signal};
use crate::detect::decider::Tier;
use crate::detect::reporter::select_report_queue;
use crate::fleet::directory::{is_shore_node, is_vessel_node};
use crate::fleet::restore_servers;
use crate::fleet::uplink::report_silent_mirror;
use crate::link::{Link, LinkKind, Urgency, is_dialled};
use crate::log::{Appended, Coverage, LogId, Position, Stream};
use crate::site::replication::ChangeClass;
use crate::wire::{Priority, Purpose};

/// The engine is faster with many facts of each rule. This many take 50 KB.
const MAX_PENDING_FACTS: usize = 448;
/// The delay before a peer's verdict is synced and served. It batches the syncs that one verdict
/// causes on every node of a site.
const PEER_VERDICT_SYNC_MS: i64 = 150;

impl Mesh {
    /// Passes the queued signals, and those that they cause, to the parts that they concern.
    pub(crate) fn route_signals(&mut self) {
        while let Some(event) = self.context.signals.pop_front() {
            match event {
                Signal::Appended(change) => {
                    self.backpressure.record_change(&self.context, &change);
                    self.handle_change(&change, None, Priority::Live)
                }
                Signal::LinkClosed {
                    connection,
                    link,
                    has_failed,
                } => self.handle_closed_link(connection, &link, has_failed),
                Signal::CandidateRecovered(episode) => {
                    self.decider
                        .add_candidate(&self.context, Tier::Site, episode)
                }
                Signal::RulesLearned => self.replicas.verdicts.handle_learned_rules(),
                Signal::RulesReplaced => self.handle_new_rules(),
                Signal::Revoked {
                    positions,
                    voids_history,
                } => self.handle_revocation(&positions, voids_history),
                Signal::CopiesRequested {
                    request,
                    is_ring,
                    witness,
                    timeout_ms,
                } => {
                    let (finder, mut parts) = self.split_copy_finder();
                    finder.check_witness(&mut parts, request, is_ring, witness, timeout_ms)
                }
                Signal::PacksRequested(request, facts) => {
                    let (finder, mut parts) = self.split_copy_finder();
                    finder.find_packs(&mut parts, request, &facts)
                }
                Signal::PacksFound(request, copies) => self.decider.handle_packs(request, copies),
                Signal::CopiesChecked(request, check) => {
                    self.decider.handle_copies(&self.context, request, check)
                }
            }
        }
    }

    fn reload_responses(&mut self) {
        self.responses.reload_logs(&self.context);
        (self.responses).request_deleted_logs(&mut self.context, &mut self.replicator);
        self.verdict_copier.restart_comparison();
    }

    fn handle_new_rules(&mut self) {
        self.reload_responses();
        self.origin.restart_thinning(&mut self.context);
        self.evidence_repair.restart_comparison();
        self.notifier.restart_visits();
        self.copy_finder.handle_new_rules(&self.context);
        let rules = self.context.rules.clone();
        self.replicas.handle_new_rules(&mut self.context);
        self.feed_server.handle_new_rules(&self.context);
        self.preview_sender.end_preview(&mut self.context);
        self.ring.handle_new_rules(&mut self.context);
        self.context.outputs.push_back(Output::RulesChanged(rules));
    }

    fn handle_revocation(&mut self, revoked: &Coverage, voids_history: bool) {
        // The episodes that a revoked verdict had cancelled must be decided again.
        let mut episodes = Vec::new();
        self.context
            .logs
            .visit_verdict_entries(revoked, |_, entry| episodes.extend(read_episode(entry)));
        for episode in episodes {
            (self.decider).reopen_site_episode(&self.context, &mut self.replicas, episode);
        }
        self.ring
            .handle_revocation(&mut self.context, voids_history || !revoked.is_empty());
        self.reload_responses();
        self.decider.forget_proven_copies();
        self.reporter.handle_revocation();
        self.decider.findings.forget_decisions();
        self.evidence_repair.restart_comparison();
        self.replicas.exclude_revoked_evidence(&self.context);
        self.feed_server.handle_revocation();
        // It has ignored the watches of decided episodes.
        self.preview_sender.end_preview(&mut self.context);
        // Listed alerts are reported again, to mark those of a revoked decider or source.
        if self.context.clock_ms > 0 {
            self.replicas.verdicts.forget_reports();
            self.queue_stored_reports(&Coverage::default(), ReportQueue::Revocation);
        }
        self.retention.reset_deliveries();
    }

    /// Applies and forwards a change to a log, made by this node or received from `source`.
    pub(crate) fn handle_change(
        &mut self,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
    ) {
        self.apply_change(change, source, priority);
        self.index_pending_facts();
    }

    /// Like [`Self::handle_change`], but the caller must call [`Self::index_pending_facts`] after
    /// its last change.
    pub(super) fn apply_change(
        &mut self,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
    ) {
        if !self.can_extend_pending_facts(change.chunk.log) {
            self.index_pending_facts();
        }
        let stream = change.chunk.log.stream;
        if Purpose::Uplink.carries_stream(stream, false) {
            self.shore_contact.add_entries(change.offsets.len());
        }
        let mut class = ChangeClass {
            priority,
            verdict: None,
            site_urgency: Urgency::Routine,
            fleet_urgency: Urgency::Routine,
            has_ranked_fact: false,
        };
        (self.replicas).record_change(&self.context, change, source, priority);
        if stream.is_evidence() {
            (self.replicas).record_signing_key(&mut self.context, change.chunk.log);
            let mut facts = std::mem::take(&mut self.context.logs.pending_facts);
            let pending_count = facts.len();
            let is_postponed = priority == Priority::Backlog
                && !self.feed_server.has_site(change.chunk.log.site)
                && self.replicas.postpone_indexing(&mut self.context, change);
            if is_postponed {
                self.tree.record_history(self.context.clock_ms);
            } else {
                self.context.logs.read_facts(
                    &self.context.rules,
                    change.chunk,
                    change.offsets.clone(),
                    &mut facts,
                );
            }
            // Outside the core, urgency saves one short linger, which only matters before a satellite.
            let may_be_urgent = stream == Stream::Evidence
                && priority == Priority::Live
                && (self.context.membership.is_in_core()
                    || is_vessel_node(&self.context.identity)
                    || self.feed_server.has_feeds());
            let (site, new_facts) = (change.chunk.log.site, &facts[pending_count..]);
            if may_be_urgent && self.has_urgency_consumer(change.chunk.log, source) {
                (self.replicator).classify_facts(&self.context, site, new_facts, &mut class);
            }
            (self.replicas.late_arrivals).record_arrivals(
                new_facts,
                priority,
                self.context.unix_ms,
            );
            self.feed_server.feed_facts(
                &mut self.context,
                change.chunk.log,
                new_facts,
                priority,
                class.fleet_urgency,
            );
            self.context.logs.pending_facts = facts;
            if class.fleet_urgency == Urgency::Urgent && is_vessel_node(&self.context.identity) {
                self.replicator.record_urgent_chunk(change.chunk);
            }
            if change.offsets.is_empty() && !self.context.is_own_site(change.chunk.log.site) {
                // A head that arrives alone may be one that another mirror waits for.
                class.fleet_urgency = Urgency::Urgent;
            }
        } else if stream != Stream::Withheld {
            (class.site_urgency, class.fleet_urgency) = (Urgency::Immediate, Urgency::Immediate);
            for (position, entry) in self
                .context
                .logs
                .read_entries(change.chunk, change.offsets.clone())
            {
                match stream {
                    Stream::Control => self
                        .control
                        .handle_control_log(&mut self.context, position.log),
                    Stream::Annotation => {
                        self.responses.add_entry(position);
                        self.context.schedule_sync(0)
                    }
                    // The next expiry pass reads the receipts.
                    Stream::Settlement => {}
                    _ => {
                        class.verdict =
                            self.replicator
                                .classify_verdict(&self.context, position.log, &entry);
                        let is_storm = class.verdict.is_some_and(|class| class.is_storm);
                        let priority = if is_storm {
                            Priority::Backlog
                        } else {
                            priority
                        };
                        self.handle_verdict_entry(position, &entry, priority)
                    }
                }
            }
        }
        self.replicator
            .forward_change(&mut self.context, change, source, class);
        self.context.schedule_sync(REPLICA_SYNC_MS);
    }

    /// Whether the urgency of the entries of `log` from `source` matters. It does not at a shore site's mirror
    /// that passes them to nobody. The ranks of a vessel earn their rates over time, so they are always kept.
    fn has_urgency_consumer(&self, log: LogId, source: Option<ConnectionId>) -> bool {
        self.context.is_own_site(log.site)
            || self.context.directory.is_vessel(log.site)
            || self.feed_server.iter_site_feeds(log.site).next().is_some()
            || self.replicator.has_recipient(log, source)
    }

    /// Whether the new entries of `log` can be indexed together with the pending facts.
    fn can_extend_pending_facts(&self, log: LogId) -> bool {
        let classify_log = |log: LogId| (log.site, log.origin == self.context.identity.node);
        let facts = &self.context.logs.pending_facts;
        // A fact may be authentic and just discarded, so its retraction must precede its restoration.
        log.stream.is_evidence()
            && self.context.logs.discarded_entries.is_empty()
            && facts.len() < MAX_PENDING_FACTS
            && facts.first().is_none_or(|fact| {
                classify_log(Position::from(fact.source).log) == classify_log(log)
            })
    }

    /// Indexes the pending facts, and then retracts the facts that were discarded after them.
    pub(super) fn index_pending_facts(&mut self) {
        let mut facts = std::mem::take(&mut self.context.logs.pending_facts);
        if let Some(first) = facts.first() {
            self.lookups.record_facts(
                Position::from(first.source).log.site,
                &facts,
                self.context.clock_ms,
            );
            self.replicas
                .index_facts(&mut self.context, Position::from(first.source).log, &facts);
        }
        facts.clear();
        self.context.logs.pending_facts = facts;
        self.replicas.retract_discarded_facts(&mut self.context);
    }

    pub(crate) fn handle_verdict_entry(
        &mut self,
        position: Position,
        entry: &[u8],
        priority: Priority,
    ) {
        let site = position.log.site;
        self.evidence_repair.add_verdict(&self.context, position);
        self.verdict_copier
            .add_verdict(&mut self.context, position, entry);
        if let Some(episode) = self
            .replicas
            .list_verdict(position, entry)
            .filter(|_| position.log.stream == Stream::Verdict)
        {
            self.feed_server.feed_verdict(
                &mut self.context.links,
                (site, &episode),
                entry,
                priority,
            );
            let partition = episode.key.get_partition();
            let owners =
                (self.feed_server.iter_served_feeds(site)).filter_map(|(connection, feed)| {
                    feed.has_partition(partition).then_some(connection)
                });
            let (context, verdict) = (&mut self.context, (position, priority));
            (self.attester).request_attestation(context, &self.replicator, verdict, owners);
            self.attester.answer_request(context, position);
        }
        if self.context.identity.role == Role::Console {
            // The alert store syncs an alert before it lists it, and the sites refill the log.
            let mut positions = Coverage::default();
            positions.insert_position(position);
            let queue = select_report_queue(&self.context, entry, priority);
            self.replicas.verdicts.queue_reports(queue, &positions);
        } else if site == self.context.identity.site {
            self.context.durability.next_batch.verdicts[ReportQueue::from(priority) as usize]
                .insert_position(position);
            self.context
                .schedule_sync(if position.log.origin == self.context.identity.node {
                    0
                } else {
                    PEER_VERDICT_SYNC_MS
                });
        }
    }

    fn handle_closed_link(&mut self, connection: ConnectionId, link: &Link, has_failed: bool) {
        if has_failed {
            self.context.counters.link_failures += 1;
            tracing::debug!(address = %link.address, peer = link.peer.as_ref().map(|peer| &peer.name), "link failed");
            match (link.kind, &link.peer) {
                (LinkKind::Satellite, _) if is_dialled(connection) => {
                    self.gateway.record_uplink_failure(&self.context, link)
                }
                (LinkKind::Site, Some(peer)) => {
                    self.context.membership.check_member(peer.node, true)
                }
                (LinkKind::Shore, Some(peer)) if is_shore_node(peer) => {
                    if let Some(site) = self.context.directory.sites.get_mut(&peer.site) {
                        site.suspected_since_ms.get_or_insert(self.context.clock_ms);
                    }
                }
                _ => {}
            }
            if link.peer.is_none() {
                self.context.directory.forget_reached_address(link.address);
            }
            if let Some(peer) = &link.peer {
                report_silent_mirror(&mut self.context, &self.replicator, connection, peer.node);
                restore_servers(&mut self.context, peer.site);
            }
        }
        self.replicator.remove_link_state(connection);
        self.feed_server.remove_link_state(connection);
        self.proof_server.remove_link_state(connection);
        self.ring.remove_link_state(connection);
        self.context.request_reconciliation();
    }
}
