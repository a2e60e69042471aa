//! Finding the copies of a witness's events that its decider does not have.
//!
//! A copy can show that two sources are one. The decider lacks it if its origin has withheld it, or
//! if the decider evaluates one site and the copy is in another. A request descends from the key's
//! owner to the holders of sites, and from those to flooded nodes, and each step asks only the
//! destinations that its index suggests. An origin publishes the withheld copies that it finds.
//! Answers are signed proofs, so a relay can omit a copy but not invent one.

mod check;
mod comparer;
mod comparison;
mod fan_out;
mod indexes;
mod old_vessels;
mod packs;
mod relay;
mod route;
mod step;
mod suspects;
mod task;
mod unanswered;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::{
    CopyAnswer, CopyCheck, CopyQuery, CopyScope, Health, LookupAnswer, Problem, RequestId,
};
use hmesh_correlate::{Engine, Witness};
use hmesh_identity::SiteId;
use hmesh_verdict::MAX_PROVEN_FACTS;

use self::check::evaluate_answer;
use self::comparer::ComparisonKey;
use self::comparison::Comparison;
use self::fan_out::FanOut;
use self::indexes::SLOW_PEER_TIMEOUT_MS;
use self::old_vessels::ReleaseWaits;
use self::relay::{Relay, compute_shared_hash};
use self::route::is_site_lagging;
use self::step::{EXTENSION_LEAD_MS, Step, is_requester_cut_off};
use self::suspects::{SiteNode, WindowFacts, get_site_node, get_window_start_ms};
use self::task::{MAX_ASKED_NODES, MAX_OTHER_EVENTS, MAX_WITNESS_EVENTS, TIMEOUT_LIMITS_MS, Task};
use self::unanswered::UnansweredRequests;
use super::Requester;
use crate::context::{Context, Signal};
use crate::detect::replicas::Replicas;
use crate::fleet::directory::is_vessel_node;
use crate::fleet::ring::RingOwner;
use crate::fleet::uplink::Gateway;
use crate::log::{Coverage, Position, Stream};
use crate::site::flood_backup::{FilterMatch, FilterRecovery};
use crate::site::lag::LagMonitor;
use crate::site::origin::{Origin, WithheldSearch};
use crate::timing::COPY_WAIT_MS;
use crate::wire::{MAX_MARKS, Message};

const MAX_TASKS: usize = 8192;
/// A task then answers that it is partial, in time for its decider to ask again. That repeats a lost request.
const MAX_TASK_AGE_MS: i64 = COPY_WAIT_MS - 3000;
/// The interval at which a requester is told that its answer is late.
const NOTIFICATION_INTERVAL_MS: i64 = 3000;
/// After a longer request, the copies that have meanwhile reached the decider's index count too.
const MAX_WITNESS_AGE_MS: i64 = 2500;
const MAX_REFUTED_KEYS: usize = 1024;
/// The time in which origins thin their withheld logs under a new pack.
const THINNING_PASS_MS: i64 = 600_000;

/// The lower parts that a search for copies uses.
pub struct CopyParts<'a> {
    pub context: &'a mut Context,
    pub replicas: &'a mut Replicas,
    pub origin: &'a mut Origin,
    pub filter_recovery: &'a mut FilterRecovery,
    pub gateway: &'a Gateway,
    pub ring: &'a mut RingOwner,
    pub lag_monitor: &'a mut LagMonitor,
    pub health_reports: &'a BTreeMap<SiteId, Health>,
}

impl CopyParts<'_> {
    /// Whether `site` is not known to run release 0.2, which ignores requests for copies.
    fn can_ask_site(&self, site: SiteId) -> bool {
        self.context.is_own_site(site)
            || !(self.health_reports.get(&site)).is_some_and(Health::runs_release_0_2)
    }

    /// Returns the index of `site`, or with `None` that of the ring.
    fn get_engine(&mut self, site: Option<SiteId>) -> Option<&mut Engine> {
        match site {
            Some(site) => self.replicas.get_engine(&site),
            None => self.ring.get_engine(),
        }
    }
}

enum Client {
    /// With the hash of its query, if other peers may share the answer.
    Peer(Requester, Option<u64>),
    Comparison(ComparisonKey, SiteNode),
    /// It needs no answer, because the flood log brings the events.
    Publication,
    /// A decider that needs the packs of the copies.
    Packs(RequestId),
    Decider {
        request: RequestId,
        /// The site that the decider evaluates, or `None` for the ring.
        site: Option<SiteId>,
        witness: Witness,
        has_two_hosts: bool,
    },
}

/// It outlasts its task, so that a repeated request finds the copies published.
struct Search {
    step: RequestId,
    query: CopyQuery,
    withheld: WithheldSearch,
}

#[derive(Default)]
pub struct CopyFinder {
    tasks: BTreeMap<RequestId, (Client, Task)>,
    /// The task of each open step.
    task_ids: BTreeMap<RequestId, RequestId>,
    searches: VecDeque<Search>,
    comparisons: BTreeMap<ComparisonKey, Comparison>,
    /// When their keys were last compared with the stored ones, and the hash of those.
    stored_comparisons: Option<(i64, u64)>,
    /// The hashes of the keys whose witnesses were last refuted. Their other events are likely copies too.
    refuted_keys: VecDeque<u64>,
    relay: Relay,
    unanswered: UnansweredRequests,
    release_waits: ReleaseWaits,
    /// The publication of the pack in use.
    published_ms: Option<i64>,
    /// When this process last replaced its pack, and the publication of the one that origins have
    /// thinned their logs under.
    replacement: Option<(i64, Option<i64>)>,
}

impl CopyFinder {
    pub fn handle_new_rules(&mut self, context: &Context) {
        let published_ms = context.rules.pack().get_published_ms();
        let former_ms = std::mem::replace(&mut self.published_ms, published_ms);
        // A pack that is loaded at the start is not new.
        if context.clock_ms > 0 {
            let thinned_ms = self.find_thinned_pack_ms(context).unwrap_or(former_ms);
            self.replacement = Some((context.clock_ms, thinned_ms));
        }
    }

    /// While origins may still be thinning their logs again, returns the publication of their former pack.
    fn find_thinned_pack_ms(&self, context: &Context) -> Option<Option<i64>> {
        let (replaced_ms, thinned_ms) = self.replacement?;
        (context.clock_ms < replaced_ms + THINNING_PASS_MS).then_some(thinned_ms)
    }

    fn start_fan_out<'a, 'b>(
        &'a mut self,
        parts: &'a mut CopyParts<'b>,
        task: &'a mut Task,
    ) -> FanOut<'a, 'b> {
        let is_rule_new = task.precedes_rule_change()
            || (self.find_thinned_pack_ms(parts.context))
                .is_some_and(|thinned_ms| thinned_ms < task.rule.definition().changed_ms);
        FanOut {
            parts,
            task,
            searches: &mut self.searches,
            release_waits: &mut self.release_waits,
            is_rule_new,
        }
    }

    /// Looks for copies of the events of `witness`. [`Signal::CopiesChecked`] follows.
    pub fn check_witness(
        &mut self,
        parts: &mut CopyParts<'_>,
        request: RequestId,
        is_ring: bool,
        witness: Witness,
        timeout_ms: i64,
    ) {
        let (own_site, key) = (
            parts.context.identity.site,
            &witness.facts[0].contribution.key,
        );
        let events = (witness.facts.iter()).map(|fact| fact.contribution.get_event_id());
        let nodes = BTreeSet::from_iter(witness.facts.iter().map(get_site_node));
        let mut known = Coverage::default();
        (witness.facts.iter().take(MAX_WITNESS_EVENTS))
            .for_each(|fact| known.insert_position(fact.source.into()));
        let query = CopyQuery {
            key: key.clone(),
            events: events.take(MAX_WITNESS_EVENTS).collect(),
            other_events: BTreeSet::new(),
            known,
            suspects: Vec::from_iter(nodes.iter().map(|(_, node)| *node).take(MAX_ASKED_NODES)),
            scope: CopyScope::Site(own_site),
            timeout_ms,
            summary: None,
            marks: Vec::new(),
        };
        let Some(mut task) = Task::new(parts.context, query) else {
            let check = CopyCheck::default();
            return (parts.context.signals).push_back(Signal::CopiesChecked(request, check));
        };
        let site = (!is_ring).then_some(own_site);
        let has_two_hosts = (task.rule).has_two_hosts(key, witness.time_ms, &witness.facts);
        let mut marks = (parts.get_engine(site)).map_or(Vec::new(), |engine| {
            engine.load_witness_marks(&task.rule, key, &task.query.events)
        });
        marks.truncate(MAX_MARKS);
        // The time from which a copy under another host name or identity can refute a witness by host.
        let refutable_ms = match marks.is_empty() {
            true => (task.rule).find_host_pair_start_ms(key, witness.time_ms, &witness.facts),
            false => task.query.events.first().map(|event| event.time_ms),
        };
        task.query.marks = marks;
        let is_site_local = task.rule.is_site_local_key(key);
        // A vessel decides a witness by host from its own evidence.
        let asks_for_aliases = !is_site_local && !is_vessel_node(&parts.context.identity);
        let was_refuted = self.refuted_keys.contains(&key.get_hash());
        let mut fan_out = self.start_fan_out(parts, &mut task);
        let facts = fan_out.load_facts(site);
        let mut flooded = facts.list_flooded_nodes();
        // A scanner floods every node, so a witness by host asks only its own.
        flooded.retain(|node| !has_two_hosts || nodes.contains(node));
        flooded.truncate(MAX_ASKED_NODES);
        // A scanner's witnesses have two hosts and no copies, so their first request stays small.
        if was_refuted || !has_two_hosts {
            fan_out.task.query.other_events =
                facts.list_unshared_events(&flooded, MAX_OTHER_EVENTS);
        }
        if has_two_hosts {
            (flooded.iter()).for_each(|node| fan_out.ask_origin(*node, true));
            match refutable_ms {
                Some(since_ms) if is_ring => fan_out.ask_unknown_sites(since_ms),
                Some(_) if asks_for_aliases => fan_out.ask_owner_indexes(Some(own_site)),
                _ => {}
            }
        } else if is_ring {
            fan_out.ask_sites(&facts, None);
        } else {
            fan_out.ask_own_site();
            if !is_site_local {
                fan_out.ask_owner(own_site);
            }
        }
        let client = Client::Decider {
            request,
            site,
            witness,
            has_two_hosts,
        };
        self.put_task(parts, client, task);
    }

    pub fn handle_request(
        &mut self,
        parts: &mut CopyParts<'_>,
        requester: Requester,
        query: CopyQuery,
    ) {
        // Members with different views pass a request to each other. A refusal would say that the rule is unknown.
        if query.timeout_ms < TIMEOUT_LIMITS_MS.start {
            let answer = CopyAnswer {
                is_partial: true,
                ..CopyAnswer::default()
            };
            return (self.relay).send_answer(parts.context, requester, None, answer);
        }
        let scope = query.scope;
        let Some(mut task) = Task::new(parts.context, query) else {
            let refusal = Message::LookupAnswer(requester.1, None);
            return parts.context.links.send(requester.0, refusal);
        };
        task.is_relayed = true;
        if self.tasks.len() >= MAX_TASKS {
            task.answer.is_partial = true;
            return self.put_task(parts, Client::Peer(requester, None), task);
        }
        let hash = compute_shared_hash(parts.context, &task.query);
        if hash.is_some_and(|hash| self.relay.join_query(parts.context, hash, requester)) {
            return;
        }
        let mut fan_out = self.start_fan_out(parts, &mut task);
        match scope {
            CopyScope::Fleet(site) => fan_out.ask_owner(site),
            CopyScope::Site(site) => fan_out.search_site(site),
            CopyScope::Mirror(site) => fan_out.search_mirror(site),
            CopyScope::Node(site, node) => fan_out.ask_origin((site, node), true),
            CopyScope::FleetIndexes(asking_site) => fan_out.ask_owner_indexes(asking_site),
            CopyScope::SiteIndex(site) => fan_out.search_site_index(site),
        }
        self.put_task(parts, Client::Peer(requester, hash), task);
    }

    /// Does one slice of the oldest search of the withheld logs. Returns whether more work remains.
    pub fn run_slice(&mut self, parts: &mut CopyParts<'_>) -> bool {
        let finished = (self.searches).pop_front_if(|search| {
            (parts.origin).run_search_slice(parts.context, &mut search.withheld)
        });
        let Some(Search {
            step,
            query,
            mut withheld,
        }) = finished
        else {
            return !self.searches.is_empty();
        };
        if let Some(builder) = withheld.summary.take() {
            self.finish_step(parts, step, |_, task, _| {
                task.answer.summary = Some(builder.summary)
            });
            return true;
        }
        let (site, node) = (parts.context.identity.site, parts.context.identity.node);
        let rule = parts.context.rules.get_rule(query.key.rule);
        let start_ms = rule.map_or(i64::MIN, |rule| {
            get_window_start_ms(rule, &query.key, &query.events)
        });
        let facts = (parts.replicas.get_engine(&site).zip(rule))
            .map(|(engine, rule)| WindowFacts::load(engine, rule, &query.key, &query.events))
            .unwrap_or_default();
        let mut positions: Vec<Position> = (facts.iter_copies(&query.events))
            .filter(|fact| fact.source.node == node.0)
            .map(|fact| fact.source.into())
            .collect();
        let lost_until_ms = withheld.unconfirmed.map(|event| event.time_ms);
        let filter_match = match lost_until_ms.filter(|_| !facts.is_truncated) {
            Some(_) => {
                let flood_facts = Vec::from_iter(facts.iter_flood_facts(node));
                let published =
                    (parts.origin.written_floods).list_events_of_returned_logs(&flood_facts);
                (parts.filter_recovery).match_events(parts.context, &published, &query.events)
            }
            None => FilterMatch::Unknown,
        };
        positions.extend(withheld.publish_copies(parts.context, &positions));
        if let Some((engine, rule)) =
            (parts.replicas.get_engine(&site)).zip(parts.context.rules.get_rule(query.key.rule))
        {
            let paired = engine.load_paired_facts(rule, &query.key, &query.events, &query.marks);
            let own = paired.iter().filter(|fact| fact.source.node == node.0);
            positions.extend(
                own.take(MAX_PROVEN_FACTS)
                    .map(|fact| Position::from(fact.source)),
            );
        }
        let is_flooded = facts.list_flooded_nodes().contains(&(site, node));
        let deleted_until_ms = parts.origin.get_deleted_until_ms();
        // A starting node may have yet to get its entries back.
        let is_indexed =
            parts.replicas.is_indexed_from(site, start_ms) && parts.context.has_own_logs();
        // The index has no facts below the floor. That matters only if no holder has them either.
        let is_below_floor = parts.context.membership.view.complete_holders.is_empty()
            && (query.events.first())
                .is_some_and(|event| event.time_ms < parts.context.logs.history.floor_ms);
        self.finish_step(parts, step, |context, task, _| {
            task.add_proof(context, positions);
            task.answer.is_partial |= !is_indexed
                || is_below_floor
                || (context.logs).has_unreadable(|log| log.stream == Stream::Withheld);
            // The deleted flood of another key hides only the episodes that precede their rule.
            if let Some(time_ms) =
                deleted_until_ms.filter(|_| is_flooded || task.precedes_rule_change())
            {
                task.add_deletion(node, time_ms, None);
            }
            match (lost_until_ms, filter_match) {
                (None, _) => {}
                (_, FilterMatch::Pending) => task.answer.is_partial = true,
                (Some(time_ms), FilterMatch::Unknown) => task.add_deletion(node, time_ms, None),
                (Some(time_ms), FilterMatch::Events(events)) => {
                    task.add_deletion(node, time_ms, Some(events))
                }
            }
        });
        true
    }

    /// Returns the peers that leave requests for copies unanswered.
    pub fn list_problems(&self, context: &Context) -> Vec<Problem> {
        self.unanswered.list_problems(context)
    }

    /// Whether `request` is one of this part's.
    pub fn has_request(&self, request: RequestId) -> bool {
        self.task_ids.contains_key(&request)
    }

    pub fn handle_answer(
        &mut self,
        parts: &mut CopyParts<'_>,
        (connection, request): Requester,
        answer: Option<LookupAnswer>,
    ) {
        if let Some(peer) = parts.context.links.get_peer(connection) {
            self.unanswered.record_answer(peer.node);
        }
        let step = (self.task_ids.get(&request))
            .and_then(|id| self.tasks.get_mut(id)?.1.open_steps.get_mut(&request))
            .filter(|step| step.connections.contains(&connection));
        match (step, answer) {
            (None, _) => {}
            (Some(step), Some(LookupAnswer::Copies(answer))) if answer.is_pending => {
                step.is_extended = true;
                step.confirm_route(parts.context.clock_ms)
            }
            (Some(_), answer) => {
                self.finish_step(parts, request, |context, task, step| match answer {
                    Some(LookupAnswer::Copies(mut answer)) => {
                        // A site whose disks are full cannot confirm anything, and must not stop the fleet's alerts.
                        answer.is_partial &= !step.is_feed_current
                            || step.is_required
                            || (step.destination.get_site())
                                .is_some_and(|site| is_site_lagging(context, site));
                        task.merge_answer(answer)
                    }
                    // The peer lacks the rule. It gets a published one soon, and may never get a local one.
                    _ => {
                        let is_published = task.rule.definition().changed_ms.is_some();
                        task.answer.is_partial |= step.is_required || is_published
                    }
                })
            }
        }
    }

    /// Advances the steps of all tasks, and answers those that have none left.
    pub fn reconcile_tasks(&mut self, parts: &mut CopyParts<'_>) {
        let clock_ms = parts.context.clock_ms;
        self.relay.expire_cache(clock_ms);
        self.relay.send_due_answers(parts.context);
        self.unanswered.remove_expired(clock_ms);
        self.task_ids.clear();
        for (_, (client, mut task)) in std::mem::take(&mut self.tasks) {
            let end_ms = match client {
                // Only a copy under another host name can refute it.
                Client::Decider { has_two_hosts, .. } if has_two_hosts => {
                    match (task.open_steps.values()).any(|step| step.destination.is_index()) {
                        true => task.started_ms + SLOW_PEER_TIMEOUT_MS,
                        false => task.deadline_ms,
                    }
                }
                Client::Packs(_) => task.deadline_ms,
                _ => task.started_ms + MAX_TASK_AGE_MS,
            };
            self.start_fan_out(parts, &mut task).advance_steps();
            self.unanswered.expire_steps(parts.context, &mut task);
            if clock_ms >= end_ms && !task.open_steps.is_empty() {
                let steps = std::mem::take(&mut task.open_steps).into_values();
                let destinations = Vec::from_iter(steps.map(|step| step.destination));
                tracing::debug!(?destinations, "a request for copies is unanswered");
                task.answer.is_partial = true;
            } else if let Client::Peer(requester, hash) = client
                && task.deadline_ms - clock_ms <= EXTENSION_LEAD_MS
                && task.notified_ms <= Some(clock_ms - NOTIFICATION_INTERVAL_MS)
                && !task.open_steps.is_empty()
            {
                task.notified_ms = Some(clock_ms);
                let answer = CopyAnswer {
                    is_pending: true,
                    ..CopyAnswer::default()
                };
                (self.relay).send_answer(parts.context, requester, hash, answer);
            }
            self.put_task(parts, client, task);
        }
    }

    fn finish_step(
        &mut self,
        parts: &mut CopyParts<'_>,
        request: RequestId,
        add_result: impl FnOnce(&mut Context, &mut Task, Step),
    ) {
        let id = self.task_ids.remove(&request);
        if let Some((client, mut task)) = id.and_then(|id| self.tasks.remove(&id)) {
            if let Some(step) = task.open_steps.remove(&request) {
                step.log_end(parts.context.clock_ms, &task.query, "answered");
                add_result(parts.context, &mut task, step);
            }
            self.put_task(parts, client, task);
        }
    }

    /// Stores `task`, or answers `client` if no step is open.
    fn put_task(&mut self, parts: &mut CopyParts<'_>, client: Client, mut task: Task) {
        if !task.open_steps.is_empty() {
            (self.task_ids).extend(task.open_steps.keys().map(|step| (*step, task.id)));
            self.tasks.insert(task.id, (client, task));
            return;
        }
        match client {
            Client::Peer(requester, hash) => {
                // The peers of an excluded node refuse it, so their silence proves nothing.
                task.answer.is_partial |= parts.context.is_excluded()
                    || task.has_given_up
                        && is_requester_cut_off(parts.context, requester.0, task.started_ms);
                (self.relay).send_answer(parts.context, requester, hash, task.answer)
            }
            Client::Comparison(key, node) => {
                self.handle_summary(parts, &key, node, task.answer.summary)
            }
            Client::Publication => {}
            Client::Packs(request) => packs::report_packs(parts.context, request, &task),
            Client::Decider {
                request,
                site,
                witness,
                has_two_hosts,
            } => {
                let check = self.conclude_check(parts, &task, site, witness, has_two_hosts);
                (parts.context.signals).push_back(Signal::CopiesChecked(request, check));
            }
        }
    }

    /// Evaluates the answer of `task`, and gives the decider's index the copies that refute `witness`.
    fn conclude_check(
        &mut self,
        parts: &mut CopyParts<'_>,
        task: &Task,
        site: Option<SiteId>,
        witness: Witness,
        has_two_hosts: bool,
    ) -> CopyCheck {
        let mut indexed = Vec::new();
        // The witness has one copy of each event, and the others may have aliases.
        if (has_two_hosts || parts.context.clock_ms - task.started_ms > MAX_WITNESS_AGE_MS)
            && let Some(engine) = parts.get_engine(site)
        {
            let query = &task.query;
            indexed = WindowFacts::load_copies(engine, &query.key, &query.events);
            indexed.retain(|fact| {
                let position = fact.source.into();
                !query.known.contains(position)
                    && !parts.context.logs.is_invalid_or_revoked(position)
            });
        }
        let (check, mut copies) = evaluate_answer(parts.context, task, site, witness, indexed);
        if check.is_refuted && parts.context.rules.get_rule(task.rule.id()) == Some(&task.rule) {
            self.refuted_keys.truncate(MAX_REFUTED_KEYS - 1);
            self.refuted_keys.push_front(task.query.key.get_hash());
            // The flood log may take much longer to bring them.
            copies.retain(|copy| site.is_none_or(|site| site.0 == copy.source.site));
            if let Some(engine) = parts.get_engine(site) {
                engine.insert_facts(&copies);
            }
        }
        check
    }
}
