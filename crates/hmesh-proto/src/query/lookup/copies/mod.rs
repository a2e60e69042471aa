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
mod packs;
mod route;
mod suspects;
mod task;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::{CopyAnswer, CopyCheck, CopyQuery, CopyScope, LookupAnswer, RequestId};
use hmesh_correlate::{Engine, Witness};
use hmesh_identity::{NodeId, SiteId};

use self::check::evaluate_answer;
use self::comparer::ComparisonKey;
use self::comparison::Comparison;
use self::fan_out::FanOut;
use self::suspects::{SiteNode, WindowFacts, get_site_node};
use self::task::{MAX_ASKED_NODES, MAX_OTHER_EVENTS, MAX_WITNESS_EVENTS, STARTUP_MS, Step, Task};
use super::Requester;
use crate::context::{Context, Signal};
use crate::detect::replicas::Replicas;
use crate::fleet::ring::RingOwner;
use crate::fleet::uplink::Gateway;
use crate::log::{Coverage, Position, Stream};
use crate::site::origin::{Origin, WithheldSearch};
use crate::wire::Message;

const MAX_TASKS: usize = 8192;
const MAX_REFUTED_KEYS: usize = 1024;
/// The time in which origins thin their withheld logs under a new pack.
const THINNING_PASS_MS: i64 = 600_000;

/// The lower parts that a search for copies uses.
pub struct CopyParts<'a> {
    pub context: &'a mut Context,
    pub replicas: &'a mut Replicas,
    pub origin: &'a mut Origin,
    pub gateway: &'a Gateway,
    pub ring: &'a mut RingOwner,
}

impl CopyParts<'_> {
    /// Returns the index of `site`, or with `None` that of the ring.
    fn get_engine(&mut self, site: Option<SiteId>) -> Option<&mut Engine> {
        match site {
            Some(site) => self.replicas.get_engine(&site),
            None => self.ring.get_engine(),
        }
    }
}

enum Client {
    Peer(Requester),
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
        /// The nodes that the decider knows to be flooded with the key.
        flooded_nodes: Vec<NodeId>,
    },
}

impl Client {
    /// Extends the deadline of `task`, and that of the peer which waits for it.
    fn extend_deadline(&self, context: &mut Context, task: &mut Task) {
        // Two hosts are decided at the first deadline.
        let has_two_hosts = matches!(
            self,
            Client::Decider {
                has_two_hosts: true,
                ..
            } | Client::Packs(_)
        );
        if !has_two_hosts
            && task.extend_deadline(context.clock_ms)
            && let Client::Peer(requester) = self
        {
            let answer = CopyAnswer {
                is_pending: true,
                ..CopyAnswer::default()
            };
            send_answer(context, *requester, answer);
        }
    }
}

fn send_answer(context: &mut Context, (connection, request): Requester, answer: CopyAnswer) {
    let answer = Some(Box::new(LookupAnswer::Copies(answer)));
    (context.links).send(connection, Message::LookupAnswer(request, answer));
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
    /// The hashes of the keys whose witnesses were last refuted. Their other events are likely copies too.
    refuted_keys: VecDeque<u64>,
    /// Until this time, the key's owner counts as connected even without a link or an answer, because
    /// a link has just failed under a request that it was serving.
    interrupted_until_ms: i64,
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
            is_interrupted: parts.context.clock_ms < self.interrupted_until_ms,
            parts,
            task,
            searches: &mut self.searches,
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
        };
        let Some(mut task) = Task::new(parts.context, query) else {
            let check = CopyCheck::default();
            return (parts.context.signals).push_back(Signal::CopiesChecked(request, check));
        };
        let site = (!is_ring).then_some(own_site);
        let has_two_hosts = (task.rule).has_two_hosts(key, witness.time_ms, &witness.facts);
        let was_refuted = self.refuted_keys.contains(&key.get_hash());
        let mut fan_out = self.start_fan_out(parts, &mut task);
        let facts = fan_out.load_facts(site);
        let mut flooded = facts.list_flooded_nodes();
        // Only the copies at a witness's own nodes can give its hosts aliases.
        flooded.retain(|node| !has_two_hosts || nodes.contains(node));
        flooded.truncate(MAX_ASKED_NODES);
        // A scanner's witnesses have two hosts and no copies, so their first request stays small.
        if was_refuted || !has_two_hosts {
            fan_out.task.query.other_events =
                facts.list_unshared_events(&flooded, MAX_OTHER_EVENTS);
        }
        if has_two_hosts {
            (flooded.iter()).for_each(|node| fan_out.ask_origin(*node, true));
        } else if is_ring {
            fan_out.ask_sites(&facts, nodes.iter().map(|(site, _)| *site).collect(), None);
        } else {
            fan_out.ask_own_site(&facts);
            if !fan_out.task.rule.is_site_local_key(key) {
                fan_out.ask_owner(own_site);
            }
        }
        let client = Client::Decider {
            request,
            site,
            witness,
            has_two_hosts,
            flooded_nodes: flooded.into_iter().map(|(_, node)| node).collect(),
        };
        self.put_task(parts, client, task);
    }

    pub fn handle_request(
        &mut self,
        parts: &mut CopyParts<'_>,
        requester: Requester,
        query: CopyQuery,
    ) {
        let scope = query.scope;
        let task = Task::new(parts.context, query).filter(|_| self.tasks.len() < MAX_TASKS);
        let Some(mut task) = task else {
            let refusal = Message::LookupAnswer(requester.1, None);
            return parts.context.links.send(requester.0, refusal);
        };
        let mut fan_out = self.start_fan_out(parts, &mut task);
        match scope {
            CopyScope::Fleet(site) => fan_out.ask_owner(site),
            CopyScope::Site(site) => fan_out.search_site(site),
            CopyScope::Node(site, node) => fan_out.ask_origin((site, node), true),
        }
        self.put_task(parts, Client::Peer(requester), task);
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
        let facts = (parts.replicas.get_engine(&site).zip(rule))
            .map(|(engine, rule)| WindowFacts::load(engine, rule, &query.key, &query.events))
            .unwrap_or_default();
        let mut positions: Vec<Position> = (facts.iter_copies(&query.events))
            .filter(|fact| fact.source.node == node.0)
            .map(|fact| fact.source.into())
            .collect();
        positions.extend(withheld.publish_copies(parts.context, &positions));
        let oldest_ms = query.events.first().map(|event| event.time_ms);
        let deleted_until_ms =
            (parts.origin.get_deleted_until_ms()).filter(|time_ms| oldest_ms <= Some(*time_ms));
        self.finish_step(parts, step, |context, task, _| {
            task.add_proof(context, positions);
            task.answer.is_partial |=
                (context.logs).has_unreadable(|log| log.stream == Stream::Withheld);
            (task.answer.deletions).extend(deleted_until_ms.map(|time_ms| (node, time_ms)));
        });
        true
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
        let step = (self.task_ids.get(&request)).map(|id| self.tasks[id].1.open_steps[&request]);
        if step.is_none_or(|step| step.connection != Some(connection)) {
            return;
        }
        if !matches!(&answer, Some(LookupAnswer::Copies(answer)) if answer.is_pending) {
            self.finish_step(parts, request, |_, task, step| match answer {
                Some(LookupAnswer::Copies(answer)) => task.merge_answer(answer),
                _ => task.answer.is_partial |= step.is_required,
            });
        } else if let Some((client, task)) = self.tasks.get_mut(&self.task_ids[&request]) {
            client.extend_deadline(parts.context, task);
        }
    }

    /// Answers the tasks whose time is up or whose remaining links have closed.
    pub fn expire_tasks(&mut self, parts: &mut CopyParts<'_>) {
        for (client, task) in self.tasks.values_mut() {
            if task.has_slow_step(parts.context) {
                client.extend_deadline(parts.context, task);
            }
        }
        let context = &*parts.context;
        let is_closed =
            |step: &Step| (step.connection).is_some_and(|id| context.links.get(id).is_none());
        let mut expired = Vec::from_iter(self.tasks.extract_if(.., |_, (_, task)| {
            task.deadline_ms <= context.clock_ms || task.open_steps.values().all(is_closed)
        }));
        let is_interrupted = |task: &Task| {
            task.is_extended && task.open_steps.values().any(|step| step.is_extensible)
        };
        if expired.iter().any(|(_, (_, task))| is_interrupted(task)) {
            self.interrupted_until_ms = context.clock_ms + STARTUP_MS;
            let tasks = self
                .tasks
                .values_mut()
                .chain(expired.iter_mut().map(|(_, pair)| pair));
            for step in tasks.flat_map(|(_, task)| task.open_steps.values_mut()) {
                step.is_required |= step.is_extensible;
            }
        }
        for (_, (client, mut task)) in expired {
            for (request, step) in std::mem::take(&mut task.open_steps) {
                self.task_ids.remove(&request);
                task.answer.is_partial |= step.is_required;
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
            Client::Peer(requester) => send_answer(parts.context, requester, task.answer),
            Client::Comparison(key, node) => {
                self.handle_summary(parts, &key, node, task.answer.summary)
            }
            Client::Publication => {}
            Client::Packs(request) => packs::report_packs(parts.context, request, &task),
            Client::Decider {
                request,
                site,
                witness,
                flooded_nodes,
                ..
            } => {
                // The deleted flood of another key hides only the episodes that precede their rule.
                if !task.precedes_rule_change() {
                    (task.answer.deletions).retain(|(node, _)| flooded_nodes.contains(node));
                }
                let check = self.conclude_check(parts, &task, site, witness);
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
    ) -> CopyCheck {
        let (check, mut copies) = evaluate_answer(parts.context, task, site, witness);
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
