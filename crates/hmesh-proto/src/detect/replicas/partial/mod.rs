//! Detection on a side that has no complete holder.
//!
//! Its holders get the members' new entries, and lack the old ones. Copying those can take hours, so each
//! holder keeps a *partial replica* in its site's index:
//!
//! 1. Each member says which of its entries a complete holder has evaluated. The others are *new*.
//! 2. For each key and window with a new entry, its first two deciders ask every member for its own facts,
//!    newest first and in growing pages, and index them. They are unsigned, so they can only start a search.
//! 3. When the decider has found a witness, the holder fetches the chunks of its entries into the logs.
//!    The decision then goes on as at any holder.
//!
//! A witness by node does not wait for step 2 to end. Its request for copies goes to every member instead.
//! journal/design/sides-without-holders.md has the alternatives.

mod loads;
mod server;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Episode, Fact, Key, Rule, Source, VALID_TIMES_MS};
use hmesh_event::MAX_FUTURE_MS;
use hmesh_identity::NodeId;

use self::loads::{LoadTable, PageQueue, PendingPage};
use self::server::{EvaluatedEntries, MAX_CHUNKS, MAX_FACTS, MAX_PAGES};
use super::Replicas;
use super::derivation::ReverseScan;
use crate::context::Context;
use crate::link::LinkKind;
use crate::log::{ChunkId, Coverage, LogId, Position, Stream};
use crate::routing::lacks_history;
use crate::wire::{
    Decoder, HistoryPage, HistoryPageEnd, HistoryReply, HistoryRequest, Message, SiteMessage,
};

/// With two, the failure of one delays no load. Each further one would cost every member as much again.
const LOADING_DECIDER_COUNT: usize = 2;
/// Exceeds the time in which a node notices that the deciders before it have failed.
const SKIPPED_LIFETIME_MS: i64 = 10_000;
const MAX_SKIPPED_EPISODES: usize = 1 << 17;
/// The first pages of one load have about this many facts together.
const FIRST_PAGES_FACTS: usize = 256;
const MAX_FIRST_PAGE_FACTS: usize = 16;
const PAGE_GROWTH_FACTOR: usize = 8;
/// The requests to one member are this far apart, unless the last one was full. It bounds their packets.
const REQUEST_INTERVAL_MS: i64 = 20;
/// A member that has not answered in this time is probed.
const SLOW_MEMBER_MS: i64 = 200;
const POSTPONED_RETRY_MS: i64 = 500;
/// After this, the decider looks for a witness without the chunk.
const CHUNK_TIMEOUT_MS: i64 = 1500;
/// A chunk that has not arrived is requested again after this.
const CHUNK_RETRY_MS: i64 = 4000;
const CHUNK_POLL_MS: i64 = 50;
/// A witness without a new entry is of an episode that was nearly always decided before. Its chunks are
/// fetched at this interval, and indexing them takes about a tenth of it.
const OLD_CHUNK_INTERVAL_MS: i64 = 5;
const OLD_WITNESS_RETRY_MS: i64 = 2000;

/// Whether this node and every member that it reaches lack a part of the site's history.
pub fn lacks_complete_holder(context: &Context) -> bool {
    context.membership.is_ready()
        && lacks_history(context, context.identity.site)
        && !context.logs.has_history_from(i64::MIN)
}

/// Whether the logs hold the entries of a witness.
pub enum EntryAvailability {
    Held,
    /// They are being fetched. The witness is due again at this time.
    Pending(i64),
    /// No member supplies these.
    Missing(Vec<Source>),
}

struct SentRequest {
    sent_ms: i64,
    chunks: Vec<ChunkId>,
    pages: Vec<PendingPage>,
}

/// The requests to one responsive member.
struct MemberClient {
    connection: Option<ConnectionId>,
    has_replied: bool,
    request: Option<SentRequest>,
    next_request_ms: i64,
    pages: PageQueue,
    postponed_pages: Vec<PendingPage>,
    postponed_until_ms: i64,
    chunks: BTreeSet<ChunkId>,
}

impl MemberClient {
    fn new(loads: &LoadTable) -> Self {
        Self {
            connection: None,
            has_replied: false,
            request: None,
            next_request_ms: 0,
            pages: PageQueue::new(loads),
            postponed_pages: Vec::new(),
            postponed_until_ms: 0,
            chunks: BTreeSet::new(),
        }
    }

    /// Queues what the unanswered request asked for, if there is one.
    fn cancel_request(&mut self) {
        if let Some(request) = self.request.take() {
            self.chunks.extend(request.chunks);
            (request.pages.into_iter()).for_each(|page| self.pages.push_page(page));
        }
    }

    /// Removes the pages of the next request from the queue.
    fn take_pages(
        &mut self,
        context: &Context,
        (loads, engine): (&mut LoadTable, &Engine),
    ) -> (Vec<PendingPage>, Vec<HistoryPage>) {
        let member_count = context.membership.view.order.len();
        let first_limit = (FIRST_PAGES_FACTS / member_count).clamp(1, MAX_FIRST_PAGE_FACTS);
        let (mut taken, mut pages, mut fact_count) = (Vec::new(), Vec::new(), 0);
        while pages.len() < MAX_PAGES
            && let Some(page) = self.pages.pop_page(loads, first_limit)
        {
            let Some((load, rule)) = loads.get_load(page.load).and_then(|load| {
                let rule = context.rules.get_rule(load.episode.key.rule)?;
                let is_needed = load.lookup.is_some()
                    || !are_windows_decided(context, engine, rule, &load.episode);
                is_needed.then_some((load, rule))
            }) else {
                continue;
            };
            fact_count += page.fact_limit;
            if fact_count > MAX_FACTS {
                self.pages.push_page(page);
                break;
            }
            let times_ms = load.get_times_ms(rule);
            pages.push(HistoryPage {
                key: load.episode.key.clone(),
                derivation_id: rule.derivation_id(),
                times_ms: times_ms.start..page.end_ms.clamp(times_ms.start, times_ms.end),
                fact_limit: page.fact_limit,
            });
            taken.push(page);
        }
        (taken, pages)
    }
}

/// Whether `episode` is decided, and so is each later one up to the present that its events count for.
fn are_windows_decided(context: &Context, engine: &Engine, rule: &Rule, episode: &Episode) -> bool {
    let last_ms = (episode.get_time_range().end - 1).saturating_add(rule.horizon_ms());
    let last_window = last_ms.min(context.unix_ms).div_euclid(episode.timespan_ms);
    (episode.window..=last_window.max(episode.window)).all(|window| {
        engine.is_marked_decided(&Episode {
            window,
            ..episode.clone()
        })
    })
}

/// The state of a holder while its side has no complete one.
#[derive(Default)]
struct Client {
    members: BTreeMap<NodeId, MemberClient>,
    /// The last [`HistoryReply::evaluated`] of each member, and that of this node.
    evaluated: BTreeMap<NodeId, Coverage>,
    /// The new entries that had arrived before their origin's first reply.
    unscanned: ReverseScan,
    loads: LoadTable,
    /// The episodes with a new event that other deciders load, in two generations, the newer first.
    skipped: [BTreeSet<Episode>; 2],
    /// When the older generation is dropped.
    skipped_until_ms: i64,
    /// The deciders under which they were skipped.
    deciders: Vec<NodeId>,
    /// When each chunk was requested, and whether its member has looked for it.
    requested_chunks: BTreeMap<ChunkId, (i64, bool)>,
    next_old_chunk_ms: i64,
    /// When the members' queues are looked at next.
    due_ms: Option<i64>,
}

impl Client {
    fn is_new(&self, source: Source) -> bool {
        (self.evaluated.get(&NodeId(source.node)))
            .is_some_and(|evaluated| !evaluated.contains(source.into()))
    }

    fn schedule_requests(&mut self, due_ms: i64) {
        self.due_ms = Some(
            self.due_ms
                .map_or(due_ms, |former_ms| former_ms.min(due_ms)),
        );
    }

    fn record_evaluated(&mut self, context: &Context, node: NodeId, evaluated: Coverage) {
        if !self.evaluated.contains_key(&node) {
            let mut unread = (context.logs).select_held(context.identity.site, |log| {
                log.origin == node && log.stream.is_evidence()
            });
            unread.subtract(&evaluated);
            self.unscanned.unread.extend(unread.iter());
        }
        self.evaluated.insert(node, evaluated);
    }

    fn add_loads(&mut self, context: &Context, facts: &[Fact]) {
        for Fact {
            contribution,
            source,
        } in facts
        {
            let key = &contribution.key;
            let Some(rule) = context.rules.get_rule(key.rule) else {
                continue;
            };
            if !contribution.is_within_limits() || !self.is_new(*source) {
                continue;
            }
            let episode = rule.get_episode(key, contribution.time_ms);
            if !self.loads.has_load(&episode) && !self.skipped[0].contains(&episode) {
                self.add_load(context, episode);
            }
        }
    }

    /// Starts the load of `episode` if this node is one of its first two deciders.
    fn add_load(&mut self, context: &Context, episode: Episode) {
        let deciders = (context.membership.view).rank_deciders(episode.key.get_hash());
        let mut first_deciders = deciders.iter().take(LOADING_DECIDER_COUNT);
        if let Some(rank) = first_deciders.position(|node| *node == context.identity.node) {
            self.loads.add_load(episode, rank == 0);
            self.schedule_requests(context.clock_ms);
        } else if self.skipped[0].len() < MAX_SKIPPED_EPISODES {
            self.skipped[0].insert(episode);
        }
    }

    /// Ranks the skipped episodes again if the deciders have changed, and forgets the old ones.
    fn review_skipped(&mut self, context: &Context) {
        let deciders = context.membership.view.rank_deciders(0);
        if std::mem::replace(&mut self.deciders, deciders) != self.deciders {
            for episode in std::mem::take(&mut self.skipped).into_iter().flatten() {
                if !self.loads.has_load(&episode) {
                    self.add_load(context, episode);
                }
            }
        } else if context.clock_ms < self.skipped_until_ms {
            return;
        } else {
            self.skipped[1] = std::mem::take(&mut self.skipped[0]);
        }
        self.skipped_until_ms = context.clock_ms + SKIPPED_LIFETIME_MS + context.links.slack_ms;
    }

    /// Keeps a link to each responsive member.
    fn reconcile_members(&mut self, context: &mut Context) {
        let (clock_ms, own_node) = (context.clock_ms, context.identity.node);
        (self.members).retain(|node, _| context.membership.view.alive.binary_search(node).is_ok());
        for node in context.membership.view.order.clone() {
            let Some(address) = (context.membership.get_address(node)).filter(|_| node != own_node)
            else {
                continue;
            };
            let member =
                (self.members.entry(node)).or_insert_with(|| MemberClient::new(&self.loads));
            let connection = (context.links.require_link(address, LinkKind::Site)).filter(|id| {
                context
                    .links
                    .get_peer(*id)
                    .is_some_and(|peer| peer.node == node)
            });
            if std::mem::replace(&mut member.connection, connection) != connection {
                member.cancel_request();
                member.has_replied = false;
            }
            if (member.request.as_ref())
                .is_some_and(|request| clock_ms - request.sent_ms >= SLOW_MEMBER_MS)
            {
                context.membership.check_silent_member(address);
            }
            if clock_ms >= member.postponed_until_ms {
                (member.postponed_pages.drain(..)).for_each(|page| member.pages.push_page(page));
            }
        }
        let retry_ms = CHUNK_RETRY_MS + context.links.slack_ms;
        (self.requested_chunks).retain(|_, (requested_ms, _)| clock_ms - *requested_ms < retry_ms);
        self.schedule_requests(clock_ms);
    }

    /// Sends a request to each member that has answered the last one and has something to be asked.
    fn send_requests(&mut self, context: &mut Context, engine: &Engine) {
        let (clock_ms, mut due_ms) = (context.clock_ms, None::<i64>);
        for (node, member) in &mut self.members {
            let Some(connection) = member.connection.filter(|_| member.request.is_none()) else {
                continue;
            };
            if clock_ms < member.next_request_ms {
                due_ms = due_ms.max(Some(member.next_request_ms));
                continue;
            }
            let chunks =
                Vec::from_iter(std::iter::from_fn(|| member.chunks.pop_first()).take(MAX_CHUNKS));
            let (taken, pages) = member.take_pages(context, (&mut self.loads, engine));
            if member.has_replied && chunks.is_empty() && pages.is_empty() {
                continue;
            }
            let is_full = pages.len() == MAX_PAGES || chunks.len() == MAX_CHUNKS;
            member.next_request_ms = clock_ms + i64::from(!is_full) * REQUEST_INTERVAL_MS;
            let request = HistoryRequest {
                is_first: !member.has_replied,
                known_logs: list_held_logs(context, *node),
                chunks: chunks.clone(),
                pages,
            };
            member.request = Some(SentRequest {
                sent_ms: clock_ms,
                chunks,
                pages: taken,
            });
            (context.links).send(
                connection,
                Message::Site(SiteMessage::RequestHistory(request)),
            );
        }
        self.due_ms = due_ms;
    }
}

fn list_held_logs(context: &Context, origin: NodeId) -> Vec<LogId> {
    let site = context.identity.site;
    let mut logs = Vec::new();
    for stream in [Stream::Evidence, Stream::Flood] {
        let first_log = LogId {
            site,
            stream,
            origin,
            epoch: 0,
        };
        let held = context.logs.held.iter_from(first_log).map(|(log, _)| log);
        logs.extend(
            held.take_while(|log| (log.site, log.stream, log.origin) == (site, stream, origin)),
        );
    }
    logs.dedup();
    logs
}

#[derive(Default)]
pub struct PartialReplica {
    own_evaluated: EvaluatedEntries,
    client: Option<Box<Client>>,
}

impl PartialReplica {
    pub fn poll_timeout(&self) -> Option<i64> {
        self.client.as_ref()?.due_ms
    }

    /// Starts the loads that the new entries among `facts` need. They are of this node's site.
    pub fn record_facts(&mut self, context: &Context, facts: &[Fact]) {
        if let Some(client) = &mut self.client {
            client.add_loads(context, facts);
        }
    }

    /// Whether the members are asked for the facts that `episode` can use.
    pub fn covers_episode(&self, rule: &Rule, episode: &Episode) -> bool {
        (self.client.as_ref()).is_some_and(|client| client.loads.covers_episode(rule, episode))
    }

    /// Starts or continues the load of the facts of `key` in `times_ms` for a lookup. Returns whether the
    /// site's index has those of every responsive member.
    pub fn poll_key(&mut self, context: &Context, key: &Key, times_ms: Range<i64>) -> bool {
        let Some((client, rule)) = self.client.as_mut().zip(context.rules.get_rule(key.rule))
        else {
            return false;
        };
        // The index would drop those facts again.
        if times_ms.start < context.logs.history.floor_ms {
            return false;
        }
        let last_ms = (times_ms.end.saturating_sub(1)).min(context.unix_ms + MAX_FUTURE_MS);
        let episode = rule.get_episode(key, last_ms.max(VALID_TIMES_MS.start));
        let start_ms = times_ms.start.min(rule.get_evidence_times(&episode).start);
        let mut nodes = context.membership.view.order.iter();
        let is_loaded = (client.loads.open_lookup(episode, start_ms)).is_some_and(|lookup| {
            nodes.all(|node| *node == context.identity.node || lookup.finished_nodes.contains(node))
        });
        if !is_loaded {
            client.schedule_requests(context.clock_ms + REQUEST_INTERVAL_MS);
        }
        is_loaded
    }

    /// Makes every member send its facts again, after the index has lost them or derives them differently.
    pub(super) fn restart_loads(&mut self) {
        if let Some(client) = &mut self.client {
            client.loads.restart_lookups();
            for member in client.members.values_mut() {
                member.pages = PageQueue::new(&client.loads);
                member.postponed_pages.clear();
            }
        }
    }

    /// Fetches the entries of `witness` that the logs lack.
    pub fn poll_entries(&mut self, context: &Context, witness: &[Fact]) -> EntryAvailability {
        let clock_ms = context.clock_ms;
        let mut lacked = Vec::from_iter(witness.iter().map(|fact| fact.source));
        lacked.retain(|source| !context.logs.held.contains((*source).into()));
        let Some(client) = self.client.as_mut().filter(|_| !lacked.is_empty()) else {
            return EntryAvailability::Held;
        };
        let get_chunk = |source: &Source| Position::from(*source).get_chunk();
        let has_failed = |source: &Source| {
            let node = NodeId(source.node);
            !(client.members.contains_key(&node) && context.membership.is_reachable(node))
                || (client.requested_chunks.get(&get_chunk(source))).is_some_and(
                    |(requested_ms, is_answered)| {
                        *is_answered
                            || clock_ms - requested_ms >= CHUNK_TIMEOUT_MS + context.links.slack_ms
                    },
                )
        };
        if lacked.iter().any(has_failed) {
            return EntryAvailability::Missing(lacked.into_iter().filter(has_failed).collect());
        }
        let mut chunks = BTreeSet::from_iter(lacked.iter().map(get_chunk));
        chunks.retain(|chunk| !client.requested_chunks.contains_key(chunk));
        if !chunks.is_empty() && !witness.iter().any(|fact| client.is_new(fact.source)) {
            let start_ms = (client.next_old_chunk_ms).max(clock_ms - OLD_WITNESS_RETRY_MS);
            if start_ms > clock_ms {
                return EntryAvailability::Pending(clock_ms + OLD_WITNESS_RETRY_MS);
            }
            client.next_old_chunk_ms = start_ms + chunks.len() as i64 * OLD_CHUNK_INTERVAL_MS;
        }
        for chunk in chunks {
            client.requested_chunks.insert(chunk, (clock_ms, false));
            (client.members.entry(chunk.log.origin)).and_modify(|member| {
                member.chunks.insert(chunk);
            });
            client.schedule_requests(clock_ms);
        }
        EntryAvailability::Pending(clock_ms + CHUNK_POLL_MS)
    }

    /// Whether a request to `node` on `connection` is unanswered.
    pub fn awaits_reply(&self, node: NodeId, connection: ConnectionId) -> bool {
        (self.client.as_ref())
            .and_then(|client| client.members.get(&node))
            .is_some_and(|member| member.connection == Some(connection) && member.request.is_some())
    }
}

impl Replicas {
    /// Starts or ends the partial replica, as the view calls for.
    pub fn reconcile_partial(&mut self, context: &mut Context) {
        let partial = &mut self.partial;
        partial.own_evaluated.take_due_snapshot(context);
        if !lacks_complete_holder(context) || context.is_leaf() {
            partial.client = None;
            return;
        }
        let client = partial.client.get_or_insert_with(|| {
            let mut client = Box::<Client>::default();
            client.record_evaluated(
                context,
                context.identity.node,
                partial.own_evaluated.get_coverage(),
            );
            client
        });
        client.review_skipped(context);
        client.reconcile_members(context);
    }

    /// Reads one slice of the new entries, and sends the due requests. Returns whether entries remain.
    pub fn run_partial_work(&mut self, context: &mut Context) -> bool {
        let Some((client, replica)) =
            (self.partial.client.as_mut()).zip(self.sites.get(&context.identity.site))
        else {
            return false;
        };
        let facts = (client.unscanned)
            .read_slice(&mut context.logs, |observation, origin, facts| {
                context.rules.derive_facts(observation, origin, facts)
            });
        client.add_loads(context, &facts.unwrap_or_default().1);
        if client
            .due_ms
            .is_some_and(|due_ms| due_ms <= context.clock_ms)
        {
            client.send_requests(context, &replica.engine);
        }
        !client.unscanned.unread.is_empty()
    }

    /// Takes the reply of `node` after its pieces have been logged. Returns `None` if it is malformed.
    pub fn handle_history_reply(
        &mut self,
        context: &mut Context,
        node: NodeId,
        reply: HistoryReply,
    ) -> Option<()> {
        let (site, clock_ms) = (context.identity.site, context.clock_ms);
        let client = self.partial.client.as_mut()?;
        let member = client.members.get_mut(&node)?;
        let request =
            (member.request).take_if(|request| request.pages.len() == reply.page_ends.len())?;
        member.has_replied = true;
        for (index, chunk) in request.chunks.into_iter().enumerate() {
            match client.requested_chunks.get_mut(&chunk) {
                Some(_) if index >= reply.chunk_count => {
                    member.chunks.insert(chunk);
                }
                Some((_, is_answered)) => *is_answered = true,
                None => {}
            }
        }
        let mut keys = BTreeSet::new();
        for (page, (end, fact_count)) in request.pages.into_iter().zip(reply.page_ends) {
            let Some(load) = client.loads.get_load(page.load) else {
                continue;
            };
            load.fact_count += fact_count.min(page.fact_limit);
            keys.insert(load.episode.key.clone());
            match end {
                // At the largest size, each page must end earlier than the last.
                HistoryPageEnd::Unfinished(end_ms)
                    if page.fact_limit < MAX_FACTS || end_ms < page.end_ms =>
                {
                    member.pages.push_page(PendingPage {
                        end_ms,
                        fact_limit: MAX_FACTS.min(PAGE_GROWTH_FACTOR * page.fact_limit),
                        ..page
                    })
                }
                HistoryPageEnd::Complete | HistoryPageEnd::Unfinished(_) => {
                    if let Some(lookup) = &mut load.lookup {
                        lookup.finished_nodes.insert(node);
                    }
                }
                HistoryPageEnd::Postponed => {
                    member.postponed_pages.push(page);
                    member.postponed_until_ms = clock_ms + POSTPONED_RETRY_MS;
                }
            }
        }
        if let Some(evaluated) = reply.evaluated {
            client.record_evaluated(context, node, evaluated);
        }
        client.schedule_requests(clock_ms);
        let (mut decoder, mut bytes, mut facts) =
            (Decoder::default(), &reply.facts[..], Vec::new());
        for _ in 0..MAX_FACTS {
            if bytes.is_empty() {
                break;
            }
            let fact = decoder.take_fact(&mut bytes)?;
            let position = Position::from(fact.source);
            let (log, logs) = (position.log, &context.logs);
            // A revocation reaches only the logs of which an entry is held.
            if (log.site, log.origin) == (site, node)
                && log.stream.is_evidence()
                && logs.held.get_last_range(log).is_some()
                && !logs.held.contains(position)
                && !logs.is_invalid_or_revoked(position)
                && keys.contains(&fact.contribution.key)
            {
                facts.push(fact);
            }
        }
        self.get_engine(&site)?.insert_facts(&facts);
        bytes.is_empty().then_some(())
    }
}
