//! The driver's inputs, other than messages and timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use hmesh_api::{
    ConnectionId, HostHash, LineKey, Lookup, LookupAnswer, Now, RequestId, SilentHosts,
    SubmissionId, SubmitError,
};
use hmesh_correlate::Observation;
use hmesh_identity::{Identity, NodeId, Role, SiteId};
use rand::Rng;

use super::Mesh;
use crate::context::{Context, ReportQueue};
use crate::control::ControlError;
use crate::fleet::directory::{is_shore_node, is_vessel_node};
use crate::fleet::{handle_resolved_name, list_names_to_resolve, send_initial_messages};
use crate::link::{LinkKind, is_dialled};
use crate::log::{ANNOTATION_SCOPE, Stream};
use crate::query::lookup::LINES_HOP_LIMIT;
use crate::site::tree::is_index_current;
use crate::storage::SyncToken;
use crate::wire::Message;

/// The time after a pause in which closed links are noticed and replaced.
const RECONNECTION_MS: i64 = 3000;
/// The longest time after a pause for which [`Mesh::is_resuming`] holds.
const RESUMPTION_TIMEOUT_MS: i64 = 10_000;

impl Mesh {
    /// Reports a completed handshake, dialled or accepted.
    pub fn handle_connected(
        &mut self,
        now: Now,
        connection: ConnectionId,
        peer: Identity,
        address: SocketAddr,
    ) {
        self.advance_clock(now);
        let kind = if peer.role == Role::Node && self.context.is_own_site(peer.site) {
            LinkKind::Site
        } else if is_vessel_node(&peer) || is_vessel_node(&self.context.identity) {
            LinkKind::Satellite
        } else {
            LinkKind::Shore
        };
        // Between sites, only a shore node accepts connections.
        let acceptor = if is_dialled(connection) {
            &peer
        } else {
            &*self.context.identity
        };
        let is_permitted = (kind == LinkKind::Site || is_shore_node(acceptor))
            && peer.role != Role::Operator
            && peer.node != self.context.identity.node;
        if self.context.logs.trust.is_revoked(&peer) {
            self.control
                .reject_revoked_peer(&mut self.context, connection, &peer);
        } else if self.context.is_expired(&peer) {
            self.context.reject_link(connection, "peer_expired");
        } else if is_permitted
            && self
                .context
                .links
                .establish_link(connection, Arc::new(peer), address, kind)
        {
            if kind == LinkKind::Shore {
                self.context.links.send(connection, Message::AcceptsPacked);
            }
            (self.retention).send_clock_report(&mut self.context, connection);
            send_initial_messages(&mut self.context, connection);
            self.context.request_reconciliation();
        } else {
            self.context.reject_link(connection, "connection_refused");
        }
    }

    /// Reports that a connection has ended or a dial has failed.
    pub fn handle_closed(&mut self, now: Now, connection: ConnectionId) {
        self.advance_clock(now);
        // An accepting end closes only for cause; a dialling end also when it has no more need.
        self.context.remove_link(connection, is_dialled(connection));
    }

    /// Passes a datagram that arrived outside any connection.
    pub fn handle_probe(&mut self, now: Now, address: SocketAddr, payload: &[u8]) {
        self.advance_clock(now);
        let Context {
            membership, logs, ..
        } = &mut self.context;
        let result = membership.handle_probe(address, payload, &mut logs.trust);
        match result {
            Ok(Some((sender, kind))) => {
                self.route_check
                    .handle_probe(&mut self.context, address, sender, kind)
            }
            Ok(None) => {}
            Err(reason) => self.context.count_drop(reason),
        }
    }

    /// Returns the configured `HOST:PORT` names that have no address yet, or none that answers.
    pub fn list_names_to_resolve(&self) -> BTreeSet<String> {
        list_names_to_resolve(&self.context)
    }

    /// Passes the result of a lookup of `name`. `addresses` is empty if the lookup has failed.
    pub fn handle_resolved_name(&mut self, now: Now, name: &str, addresses: Vec<SocketAddr>) {
        self.advance_clock(now);
        handle_resolved_name(&mut self.context, name, addresses);
    }

    pub(super) fn close_expired_links(&mut self) {
        self.control.reject_expired_peers(&mut self.context);
        let inbound = self.replicator.iter_inbound(..);
        let feeds = self
            .ring
            .get_owner()
            .into_iter()
            .flat_map(|owner| owner.iter_feed_links());
        let mut subscribed_since_ms = BTreeMap::new();
        for (connection, since_ms) in inbound
            .map(|(key, inbound)| (key.1, inbound.started_ms))
            .chain(feeds)
        {
            let earliest_ms = subscribed_since_ms.entry(connection).or_insert(since_ms);
            *earliest_ms = since_ms.min(*earliest_ms);
        }
        for (connection, has_failed) in self.context.links.find_expired(&subscribed_since_ms) {
            // Missed heartbeats are first-hand evidence, so no further check is needed.
            if has_failed
                && subscribed_since_ms.contains_key(&connection)
                && let Some(link) = self.context.links.get(connection)
                && let Some(peer) = &link.peer
            {
                (self.context.membership).suspect_member(peer.node, true, link.last_received_ms);
            }
            self.context.close_link(connection, has_failed);
        }
    }

    pub(super) fn send_heartbeats(&mut self) {
        let serving: BTreeSet<ConnectionId> = self
            .replicator
            .iter_outbound(..)
            .map(|(key, _)| key.1)
            .chain(self.feed_server.iter_feeds().map(|key| key.1))
            .collect();
        self.context
            .links
            .send_heartbeats(|connection| serving.contains(&connection));
    }

    /// Asks `node` of `site` for log lines. [`crate::Output::LookupAnswered`] follows.
    pub fn request_lines(
        &mut self,
        now: Now,
        site: &str,
        node: &str,
        keys: Vec<LineKey>,
    ) -> RequestId {
        let lookup = Lookup::Lines {
            keys,
            hop_limit: LINES_HOP_LIMIT,
        };
        self.request_lookup(now, site, Some(NodeId::from_names(site, node)), lookup)
    }

    /// Asks a holder of `site`, or through it `node`. [`crate::Output::LookupAnswered`] follows.
    pub fn request_lookup(
        &mut self,
        now: Now,
        site: &str,
        node: Option<NodeId>,
        lookup: Lookup,
    ) -> RequestId {
        self.advance_clock(now);
        self.lookups.handle_request(
            &mut self.context,
            &self.replicas,
            (&self.replicator, &self.gateway),
            None,
            (SiteId::from_name(site), node),
            lookup,
        )
    }

    /// Replaces the problems that this node reports to the consoles.
    pub fn set_problems(&mut self, problems: Vec<crate::Problem>) {
        self.health.set_input_problems(problems);
    }

    /// Asks the site for the `silent` hosts, and answers the members' questions with `has_heard_since`,
    /// which takes a host and its silence there in seconds. Returns the hosts that members have found.
    pub fn search_hosts(
        &mut self,
        now: Now,
        silent: SilentHosts,
        has_heard_since: impl Fn(HostHash, u32) -> bool,
    ) -> BTreeSet<HostHash> {
        self.advance_clock(now);
        let context = &mut self.context;
        if !silent.is_empty() {
            let header = (context.random.random(), context.identity.node);
            (self.host_search).broadcast_question(context, &self.replicator, None, header, silent);
        }
        self.host_search.answer_questions(context, has_heard_since);
        self.host_search.take_moved_hosts()
    }

    /// Appends `entries` to this console's annotation log.
    pub fn append_annotations(&mut self, now: Now, entries: Vec<Vec<u8>>) {
        self.advance_clock(now);
        self.context
            .append_entries(ANNOTATION_SCOPE, Stream::Annotation, entries);
        self.route_signals();
    }

    /// Signs the annotation `payload`, and spreads it to `audience`, which keeps it until `expires_at_ms`.
    /// Returns false if this process has reached its limit of such entries.
    pub fn share_annotation(
        &mut self,
        now: Now,
        audience: crate::Audience,
        expires_at_ms: i64,
        payload: Vec<u8>,
    ) -> bool {
        self.advance_clock(now);
        let is_shared =
            (self.responses).share_annotation(&mut self.context, audience, expires_at_ms, payload);
        self.route_signals();
        is_shared
    }

    /// Answers [`crate::Output::LinesRequested`] or [`crate::Output::ApiRequested`].
    pub fn answer_lookup(&mut self, now: Now, request: RequestId, answer: LookupAnswer) {
        self.advance_clock(now);
        (self.lookups).finish_request(&mut self.context, request, Some(answer));
    }

    /// Whether this process has just been paused, and may lack evidence that its site already has.
    pub fn is_resuming(&mut self, now: Now) -> bool {
        self.advance_clock(now);
        match self.context.clock.get_time_since_pause_ms() {
            Some(..RECONNECTION_MS) => true,
            Some(RECONNECTION_MS..RESUMPTION_TIMEOUT_MS) => {
                !is_index_current(&self.context, &self.replicas, &self.replicator)
            }
            _ => false,
        }
    }

    /// Logs `observations`. [`crate::Output::Acknowledged`] follows when they are
    /// durable.
    pub fn submit_observations(
        &mut self,
        now: Now,
        observations: &[Observation],
    ) -> Result<SubmissionId, SubmitError> {
        self.advance_clock(now);
        self.retention.review_submissions(&mut self.context);
        self.check_space()?;
        if self.context.logs.trust.is_revoked(&self.context.identity) {
            return Err(SubmitError::KeyRevoked);
        }
        let result = self
            .origin
            .handle_submission(&mut self.context, observations);
        self.route_signals();
        result
    }

    /// Stores a value of the driver's own. The next sync covers it, and no sync begins during
    /// [`Self::submit_observations`].
    pub fn store_driver_state(&mut self, name: &str, value: Vec<u8>) {
        self.context.logs.storage.store_state(name, value);
    }

    /// Accepts the result of [`crate::sign_control`] and spreads it. [`crate::Output::Acknowledged`]
    /// follows when it is durable.
    pub fn submit_control(
        &mut self,
        now: Now,
        record: &[u8],
    ) -> Result<SubmissionId, ControlError> {
        self.advance_clock(now);
        let min_issue_ms = self.find_min_block_issue_ms();
        let result = (self.control).handle_record(
            &mut self.context,
            &mut self.backup_holder,
            record,
            min_issue_ms,
        );
        self.route_signals();
        result
    }

    /// Sends `payload` to the outputs of this node's site, or to those of the other consoles. It may be lost.
    pub fn send_announcement(&mut self, now: Now, payload: Vec<u8>) {
        self.advance_clock(now);
        (self.announcements).send_announcement(&mut self.context, &self.replicator, payload);
    }

    /// Lets this process tell which automatic blocks are suppressed, so that those count toward no limit.
    pub fn set_suppression_parser(&mut self, parse_suppressions: crate::SuppressionParser) {
        self.verdict_copier.parse_suppressions = Some(parse_suppressions);
    }

    /// Like [`Self::submit_control`], for a block or an unblock that this console signs.
    pub fn submit_own_command(
        &mut self,
        now: Now,
        command: crate::ControlCommand,
    ) -> Result<SubmissionId, ControlError> {
        if self.context.identity.role != hmesh_identity::Role::Console {
            let reason = "only a console signs blocks; at a node, use `hmesh block`";
            return Err(ControlError::InvalidBlock(reason.to_owned()));
        }
        self.advance_clock(now);
        let min_issue_ms = match &command {
            crate::ControlCommand::Block { list, .. } | crate::ControlCommand::Unblock(list) => {
                (self.read_blocks()).and_then(|snapshot| snapshot.find_min_issue_ms(list))
            }
            _ => None,
        };
        let issued_at_ms =
            (min_issue_ms.unwrap_or(i64::MIN)).max(now.unix_ms - self.context.clock_error_ms);
        let record = crate::sign_control(&self.context.credentials, issued_at_ms, command);
        self.submit_control(now, &record)
    }

    /// Uses `certificate` from now on. Returns false unless it differs from the present one only in a later expiry.
    pub fn install_certificate(
        &mut self,
        now: Now,
        certificate: &hmesh_identity::Certificate,
    ) -> bool {
        self.advance_clock(now);
        crate::control::install_certificate(&mut self.context, certificate)
    }

    /// Changes [`crate::MeshConfig::has_outputs`]. A leaf that gains it fetches its site's verdicts.
    pub fn set_has_outputs(&mut self, has_outputs: bool) {
        self.context.config.has_outputs = has_outputs;
    }

    /// Reports whether the next start would lack the certificate of the last `SetCertificate`.
    pub fn set_certificate_unsaved(&mut self, is_unsaved: bool) {
        self.diagnosis.is_certificate_unsaved = is_unsaved;
    }

    /// Reports the result of the [`crate::Storage::begin_sync`] call that had `token`.
    pub fn handle_synced(&mut self, now: Now, token: SyncToken, result: Result<(), String>) {
        self.advance_clock(now);
        if let Some((duration_ms, verdicts)) = self.context.complete_sync(token, result) {
            self.bulk.observe_sync(duration_ms);
            for queue in ReportQueue::ALL {
                (self.replicas.verdicts).queue_reports(queue, &verdicts[queue as usize]);
            }
        }
    }
}
