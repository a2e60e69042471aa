//! Analysts' questions about a site, which one of its holders answers.
//!
//! A console asks over a link that already brings it the site's verdicts, so a lookup dials nothing
//! outside a site, and a vessel's is answered ashore. A node asks itself, or the holder
//! that it relies on. The holder works in short slices and serves its lookups in turn, so a large one delays neither detection nor others.
//!
//! Only the origin has the original lines, so [`Lookup::Lines`] goes on hop by hop. Every answer
//! retraces the path of its request.

mod changes;
mod copies;
mod evidence;
mod facts;
mod fleet_top_keys;
mod log_reader;
mod observations;
mod route;
mod scan;
mod top_keys;
mod values;

use std::collections::{BTreeMap, VecDeque};

use hmesh_api::{ConnectionId, Lookup, LookupAnswer, Output, RequestId};
use hmesh_correlate::Fact;
use hmesh_identity::{NodeId, Role, SiteId};

use self::changes::ChangeTable;
pub use self::copies::{CopyFinder, CopyParts};
use self::evidence::EvidenceJob;
use self::facts::FactsJob;
use self::observations::ObservationsJob;
pub use self::route::{
    LINES_HOP_LIMIT, find_alert_store, find_holder, find_site_holder, list_read_ranges,
};
use self::route::{find_holder_link, find_link_toward_origin, get_oldest_selected_ms};
use self::scan::SCAN_TIMEOUT_MS;
pub use self::scan::ScanJob;
use self::top_keys::TopKeysJob;
use self::values::VALUES_TIMEOUT_MS;
pub use self::values::ValuesJob;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;
use crate::fleet::uplink::Gateway;
use crate::site::completeness::lacks_evidence_from;
use crate::site::replication::Replicator;
use crate::timing::BACKLOG_PAUSE_MS;
use crate::wire::{Message, SiteMessage};

pub const REQUEST_TIMEOUT_MS: i64 = 4000;
/// For a request from another site, this counts from when its next hop was last heard.
const LINES_TIMEOUT_MS: i64 = REQUEST_TIMEOUT_MS * 3 / 2;
/// From another site, lines may wait behind a backlog on two satellite links.
const REMOTE_LINES_TIMEOUT_MS: i64 = 60_000;
/// A forwarded HTTP request may ask another site for lines.
const API_TIMEOUT_MS: i64 = 2 * REMOTE_LINES_TIMEOUT_MS;
const MAX_PENDING_LINE_REQUESTS: usize = 256;
const MAX_LINE_KEYS: usize = 64;
pub const MAX_JOBS: usize = 256;
/// While an analyst waits, backtests and updates of incidents get one slice in this many.
const BACKGROUND_SLICE_PERIOD: u8 = 8;
const MAX_PENDING_REQUESTS: usize = 8192;

/// The link and identifier of a peer's request.
type Requester = (ConnectionId, RequestId);

struct PendingRequest {
    /// `None` for the driver's own.
    requester: Option<Requester>,
    next_hop: Option<ConnectionId>,
    deadline_ms: i64,
    /// How far `deadline_ms` is extended while `next_hop` is heard.
    max_deadline_ms: i64,
    is_for_lines: bool,
    is_for_values: bool,
    /// The member that answers in this node's place. The request fails with it.
    holder: Option<NodeId>,
}

enum LookupJob {
    Evidence(Box<EvidenceJob>),
    TopKeys(Box<TopKeysJob>),
    Facts(Box<FactsJob>),
    Observations(ObservationsJob),
    Scan(Box<ScanJob>),
    Values(Box<ValuesJob>),
}

impl LookupJob {
    fn is_interactive(&self) -> bool {
        match self {
            Self::Evidence(job) => job.returns_facts(),
            Self::TopKeys(_) | Self::Facts(_) => true,
            Self::Observations(_) | Self::Scan(_) | Self::Values(_) => false,
        }
    }
}

/// Whether this node may lack evidence of `site` that `lookup` selects. A job reads the index after this
/// call, so a transfer that ends during the job does not make its answer complete.
fn is_answer_partial(
    context: &Context,
    replicas: &Replicas,
    replicator: &Replicator,
    site: SiteId,
    lookup: &Lookup,
) -> bool {
    let since_ms = get_oldest_selected_ms(context, lookup).unwrap_or(context.unix_ms);
    let pause_ms = BACKLOG_PAUSE_MS + context.links.slack_ms;
    !replicas.is_indexed(site)
        || replicator.is_receiving_backlog(context, replicas, site, pause_ms)
        || context.is_own_site(site)
            && (replicator.is_any_evidence_in_transit() || context.is_site_lagging(site))
        || lacks_evidence_from(context, replicas, replicator, site, since_ms)
}

/// Whether this node has dropped evidence of `site` from `since_ms` on, or its index, since a job began.
fn has_dropped_evidence(
    context: &Context,
    replicas: &Replicas,
    site: SiteId,
    since_ms: i64,
) -> bool {
    !replicas.is_indexed(site) || !context.logs.has_history_from(since_ms)
}

#[derive(Default)]
pub struct Lookups {
    pending: BTreeMap<RequestId, PendingRequest>,
    jobs: VecDeque<(RequestId, SiteId, LookupJob)>,
    /// The jobs that wait for the answers of other sites' holders.
    waiting_jobs: Vec<(RequestId, SiteId, Box<TopKeysJob>)>,
    slice_index: u8,
    /// Created by a site's first [`Lookup::Changes`].
    changes: BTreeMap<SiteId, ChangeTable>,
}

impl Lookups {
    /// Answers `lookup`, or forwards it toward a holder of `site`, or to its `node`.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        (replicator, gateway): (&Replicator, &Gateway),
        requester: Option<Requester>,
        (site, node): (SiteId, Option<NodeId>),
        mut lookup: Lookup,
    ) -> RequestId {
        let request = RequestId(context.allocate_id());
        let is_from_member = (requester.and_then(|(link, _)| context.links.get_peer(link)))
            .is_some_and(|peer| peer.role == Role::Node && context.is_own_site(peer.site));
        // A member has chosen this node. With different views, forwarding could form a cycle.
        let holder = find_holder(context, replicator, site, &lookup)
            .filter(|_| node.is_none() && !is_from_member);
        let node = node.or(holder);
        let is_for_api = matches!(lookup, Lookup::Api(_));
        if is_for_api
            && requester.is_some()
            && !(is_from_member && node == Some(context.identity.node))
        {
            Self::send_answer(context, requester, request, None);
            return request;
        }
        let has_room = self.has_room_for(&lookup);
        let is_for_lines = matches!(lookup, Lookup::Lines { .. });
        let is_for_values = matches!(lookup, Lookup::Values(_));
        let is_local = replicas.get_replica(&site).is_some()
            && node.is_none_or(|node| node == context.identity.node);
        let next_hop = match &mut lookup {
            _ if is_local || !has_room => None,
            Lookup::Lines { hop_limit, .. } => {
                *hop_limit = LINES_HOP_LIMIT.min(*hop_limit) - 1;
                node.and_then(|node| find_link_toward_origin(context, gateway, site, node))
            }
            _ => find_holder_link(context, replicator, site, node),
        };
        let deadline_ms = match is_for_lines {
            true => context.clock_ms + LINES_TIMEOUT_MS,
            false if is_for_api => context.clock_ms + API_TIMEOUT_MS,
            false if matches!(lookup, Lookup::Scan(_)) => context.clock_ms + SCAN_TIMEOUT_MS,
            // A request over a link to another site fails sooner if that goes silent.
            false if is_for_values && (is_local || holder.is_some()) => {
                context.clock_ms + VALUES_TIMEOUT_MS
            }
            false => context.clock_ms + REQUEST_TIMEOUT_MS,
        };
        let max_deadline_ms = match is_for_lines && !context.is_own_site(site) {
            true => context.clock_ms + context.links.scale_delay(REMOTE_LINES_TIMEOUT_MS),
            false if is_for_values => context.clock_ms + VALUES_TIMEOUT_MS,
            false => deadline_ms,
        };
        self.pending.insert(
            request,
            PendingRequest {
                requester,
                next_hop,
                deadline_ms,
                max_deadline_ms,
                is_for_lines,
                is_for_values,
                holder: holder.or(node.filter(|_| is_for_api && !is_local)),
            },
        );
        if let Some(connection) = next_hop {
            let lookup = Box::new(lookup);
            let message = match holder {
                Some(_) => Message::Site(SiteMessage::RequestLookupAfter {
                    positions: context.select_last_entries(),
                    request,
                    lookup,
                }),
                None => Message::RequestLookup {
                    request,
                    site,
                    node,
                    lookup,
                },
            };
            context.links.send(connection, message);
        } else if has_room && is_local {
            let is_partial = is_answer_partial(context, replicas, replicator, site, &lookup);
            self.start_job(context, request, (site, node), lookup, is_partial);
        } else {
            if !has_room {
                context.count_drop("lookup_overload");
            }
            self.finish_request(context, request, None);
        }
        request
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    fn has_room_for(&self, lookup: &Lookup) -> bool {
        let Lookup::Lines { keys, hop_limit } = lookup else {
            return self.pending.len() < MAX_PENDING_REQUESTS
                && self.jobs.len() + self.waiting_jobs.len() < MAX_JOBS;
        };
        let pending = self.pending.values().filter(|pending| pending.is_for_lines);
        keys.len() <= MAX_LINE_KEYS && *hop_limit > 0 && pending.count() < MAX_PENDING_LINE_REQUESTS
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        request: RequestId,
        (site, node): (SiteId, Option<NodeId>),
        lookup: Lookup,
        is_partial: bool,
    ) {
        let job = match lookup {
            Lookup::Evidence(lookup) => {
                LookupJob::Evidence(Box::new(EvidenceJob::new(lookup, is_partial)))
            }
            // `Mesh` passes a peer's request for these to other parts.
            Lookup::Score(..) | Lookup::Copies(_) | Lookup::RepeatFacts(_) => {
                return self.finish_request(context, request, None);
            }
            Lookup::Api(content) => {
                let content = Box::new(content);
                return (context.outputs).push_back(Output::ApiRequested { request, content });
            }
            Lookup::Lines { keys, .. } => {
                return (context.outputs).push_back(Output::LinesRequested { request, keys });
            }
            Lookup::TopKeys {
                rules,
                limit,
                excluded_hashes,
            } => {
                // The holder that named this node as an owner has answered for the site.
                let includes_site = node.is_none();
                LookupJob::TopKeys(Box::new(TopKeysJob::new(
                    context,
                    site,
                    includes_site,
                    &rules,
                    limit,
                    excluded_hashes,
                )))
            }
            Lookup::Facts(requests) => LookupJob::Facts(Box::new(FactsJob::new(requests))),
            Lookup::Observations { since_ms, cursor } => {
                let job = ObservationsJob::new(context, site, since_ms, cursor, is_partial);
                LookupJob::Observations(job)
            }
            Lookup::Scan(lookup) => {
                LookupJob::Scan(Box::new(ScanJob::new(context, site, lookup, is_partial)))
            }
            Lookup::Values(lookup) => match ValuesJob::new(context, site, lookup, is_partial) {
                Some(job) => LookupJob::Values(Box::new(job)),
                None => return self.finish_request(context, request, None),
            },
            Lookup::Changes {
                mut key_hashes,
                age_ms,
            } => {
                let table = self
                    .changes
                    .entry(site)
                    .or_insert_with(|| ChangeTable::new(context.clock_ms));
                // The request may have been in transit for up to its timeout.
                let age_ms = age_ms.saturating_add(REQUEST_TIMEOUT_MS);
                let requester = self
                    .pending
                    .get(&request)
                    .and_then(|pending| pending.requester);
                let link = requester.map(|(connection, _)| connection);
                table.retain_changed(&mut key_hashes, link, age_ms, context.clock_ms);
                return self.finish_request(
                    context,
                    request,
                    Some(LookupAnswer::Changes(key_hashes)),
                );
            }
        };
        self.jobs.push_back((request, site, job));
    }

    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: RequestId,
        answer: Option<LookupAnswer>,
    ) {
        if self
            .pending
            .get(&request)
            .is_some_and(|pending| pending.next_hop == Some(connection))
        {
            self.finish_request(context, request, answer);
        } else if let Some(job) = (self.waiting_jobs.iter_mut())
            .filter_map(|(.., job)| job.fleet_keys.as_mut())
            .find(|job| job.has_request(request, connection))
        {
            job.handle_answer(request, answer);
            self.resume_jobs(context.clock_ms);
        }
    }

    fn resume_jobs(&mut self, clock_ms: i64) {
        let resumed = (self.waiting_jobs).extract_if(.., |(.., job)| !job.is_waiting(clock_ms));
        (self.jobs).extend(resumed.map(|(id, site, job)| (id, site, LookupJob::TopKeys(job))));
    }

    /// Notes the `facts` that have been added to the index of `site`.
    pub fn record_facts(&mut self, site: SiteId, facts: &[Fact], clock_ms: i64) {
        if let Some(table) = self.changes.get_mut(&site) {
            for fact in facts {
                table.record_change(fact.contribution.key.get_hash() as u32, clock_ms);
            }
        }
    }

    /// Does one slice of one job. Returns whether more work remains.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
    ) -> bool {
        self.slice_index = (self.slice_index + 1) % BACKGROUND_SLICE_PERIOD;
        let index =
            (self.jobs.iter()).position(|(.., job)| job.is_interactive() == (self.slice_index > 0));
        if let Some((request, site, mut job)) = self.jobs.remove(index.unwrap_or(0))
            && self.pending.contains_key(&request)
        {
            let answer = match &mut job {
                LookupJob::Evidence(job) => job.run_slice(context, replicas, site),
                LookupJob::Observations(job) => job.run_slice(context, replicas, site),
                LookupJob::Scan(job) => job.run_slice(context, replicas, site),
                LookupJob::Values(job) => job.run_slice(context, replicas, site),
                LookupJob::Facts(job) => job.run_slice(context, replicas, site),
                LookupJob::TopKeys(job) => job.run_slice(context, replicas, ring, site),
            };
            match job {
                _ if answer.is_some() => self.finish_request(context, request, answer),
                LookupJob::TopKeys(job) if job.is_waiting(context.clock_ms) => {
                    self.waiting_jobs.push((request, site, job))
                }
                job => self.jobs.push_back((request, site, job)),
            }
        }
        !self.jobs.is_empty()
    }

    pub fn expire_requests(&mut self, context: &mut Context) {
        self.resume_jobs(context.clock_ms);
        for pending in self.pending.values_mut() {
            // The answer returns over both links, and this node may have dialled either for another purpose.
            let previous_hop = pending.requester.map(|(connection, _)| connection);
            for connection in previous_hop.into_iter().chain(pending.next_hop) {
                context.links.keep_link(connection);
            }
            if let Some(link) = (pending.next_hop).and_then(|next_hop| context.links.get(next_hop))
            {
                let silence_ms = context.links.scale_delay(LINES_TIMEOUT_MS);
                pending.deadline_ms = (link.last_received_ms + silence_ms)
                    .clamp(pending.deadline_ms, pending.max_deadline_ms);
            }
        }
        let has_lost_holder = |pending: &PendingRequest| {
            (pending.holder.zip(pending.next_hop)).is_some_and(|(holder, link)| {
                context.membership.is_silent(holder) || context.links.get(link).is_none()
            })
        };
        // Its job would otherwise take the time of the request that replaces it.
        let has_lost_link = |pending: &PendingRequest| {
            let previous_hop = pending.requester.map(|(connection, _)| connection);
            let mut hops = previous_hop.into_iter().chain(pending.next_hop);
            pending.is_for_values && hops.any(|link| context.links.get(link).is_none())
        };
        let expired = (self.pending.iter())
            .filter(|(_, pending)| {
                pending.deadline_ms <= context.clock_ms
                    || has_lost_holder(pending)
                    || has_lost_link(pending)
            })
            .map(|(request, _)| *request);
        for request in Vec::from_iter(expired) {
            self.finish_request(context, request, None);
        }
    }

    /// Passes `answer` to whoever made `request`.
    pub fn finish_request(
        &mut self,
        context: &mut Context,
        request: RequestId,
        answer: Option<LookupAnswer>,
    ) {
        if let Some(pending) = self.pending.remove(&request) {
            Self::send_answer(context, pending.requester, request, answer);
        }
    }

    fn send_answer(
        context: &mut Context,
        requester: Option<Requester>,
        request: RequestId,
        answer: Option<LookupAnswer>,
    ) {
        let answer = answer.map(Box::new);
        match requester {
            Some((connection, request)) => {
                (context.links).send(connection, Message::LookupAnswer(request, answer))
            }
            None => (context.outputs).push_back(Output::LookupAnswered { request, answer }),
        }
    }
}
