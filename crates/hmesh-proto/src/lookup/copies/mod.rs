//! Finding the copies of a witness's events that its decider does not have.
//!
//! A copy can show that two sources are one. The decider lacks it if its origin has withheld it, or
//! if the decider evaluates one site and the copy is in another. A request descends from the key's
//! owner to the holders of sites, and from those to flooded nodes, and each step asks only the
//! destinations that its index suggests. An origin publishes the withheld copies that it finds.
//! Answers are signed proofs, so a relay can omit a copy but not invent one.

mod check;
mod route;
mod suspects;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hmesh_correlate::{Engine, Rule, VALID_TIMES_MS, Witness};
use hmesh_identity::SiteId;

use self::check::evaluate_answer;
use self::route::{
    find_member_link, find_origin_link, find_owner_link, find_site_link, is_uploading_backlog,
};
use self::suspects::{SiteNode, WindowFacts, get_site_node, get_window_start_ms};
use super::Requester;
use crate::api::{
    ConnectionId, CopyAnswer, CopyCheck, CopyQuery, CopyScope, Lookup, LookupAnswer, RequestId,
};
use crate::context::{Context, Signal};
use crate::link::LinkKind;
use crate::log::{Position, Stream};
use crate::origin::{Origin, WithheldSearch};
use crate::replicas::Replicas;
use crate::ring::RingOwner;
use crate::routing::list_other_archives;
use crate::timing::SATELLITE_ROUND_TRIP_MS;
use crate::uplink::Gateway;
use crate::wire::Message;

const MAX_TIMEOUT_MS: i64 = 10_000;
/// For this long after its start, a node takes a missing link for one that is still being established.
const STARTUP_MS: i64 = 7000;
/// Each hop shortens the timeout by this, so that its partial answer arrives in time, and loops end.
const HOP_TIMEOUT_MS: i64 = 100;
const MAX_WITNESS_EVENTS: usize = 8192;
const MAX_OTHER_EVENTS: usize = 512;
/// The most flooded nodes that one step asks. A scanner floods every node.
const MAX_ASKED_NODES: usize = 16;
const MAX_TASKS: usize = 8192;
const MAX_SEARCHES: usize = 256;
const MAX_PROOFS: usize = 1024;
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

    fn load_facts(&mut self, site: Option<SiteId>, task: &Task) -> WindowFacts {
        let CopyQuery { key, events, .. } = &task.query;
        (self.get_engine(site))
            .map(|engine| WindowFacts::load(engine, &task.rule, key, events))
            .unwrap_or_default()
    }
}

enum Client {
    Peer(Requester),
    Decider {
        request: RequestId,
        /// The site that the decider evaluates, or `None` for the ring.
        site: Option<SiteId>,
        witness: Witness,
    },
}

/// One request that this node has yet to answer.
struct Task {
    id: RequestId,
    rule: Arc<Rule>,
    query: CopyQuery,
    deadline_ms: i64,
    /// The unanswered steps, each with its link unless it is a search of the withheld logs, and
    /// whether the answer is incomplete without it.
    open_steps: BTreeMap<RequestId, (Option<ConnectionId>, bool)>,
    answer: CopyAnswer,
}

impl Task {
    /// Sends the query for `scope` on `connection`, if there is one.
    fn send_request(
        &mut self,
        context: &mut Context,
        connection: Option<ConnectionId>,
        scope: CopyScope,
        is_required: bool,
    ) {
        let Some((connection, link)) = connection.and_then(|id| Some((id, context.links.get(id)?)))
        else {
            self.answer.is_partial |= context.clock_ms < STARTUP_MS;
            return;
        };
        let transit_ms = i64::from(link.kind == LinkKind::Satellite) * SATELLITE_ROUND_TRIP_MS;
        let query = CopyQuery {
            scope,
            timeout_ms: self.deadline_ms - context.clock_ms - HOP_TIMEOUT_MS - transit_ms,
            ..self.query.clone()
        };
        let request = RequestId(context.allocate_id());
        let message = Message::RequestLookup {
            request,
            site: context.identity.site,
            node: None,
            lookup: Box::new(Lookup::Copies(query)),
        };
        context.links.send(connection, message);
        (self.open_steps).insert(request, (Some(connection), is_required));
    }

    fn add_proof(&mut self, context: &mut Context, positions: Vec<Position>) {
        if !positions.is_empty() {
            self.answer.proofs.push(context.logs.build_proof(positions));
        }
    }
}

#[derive(Default)]
pub struct CopyFinder {
    tasks: BTreeMap<RequestId, (Client, Task)>,
    /// The task of each open step.
    task_ids: BTreeMap<RequestId, RequestId>,
    /// Each with its step and its query. A search outlasts its task, so that a repeated request finds
    /// the copies published.
    searches: VecDeque<(RequestId, CopyQuery, WithheldSearch)>,
    /// When this process last replaced its rules.
    rules_replaced_ms: Option<i64>,
}

fn create_task(context: &mut Context, query: CopyQuery) -> Option<Task> {
    let mut events = query.events.iter().chain(&query.other_events);
    let is_valid = (1..=MAX_WITNESS_EVENTS).contains(&query.events.len())
        && query.other_events.len() <= MAX_OTHER_EVENTS
        && query.suspects.len() <= MAX_ASKED_NODES
        && query.timeout_ms > 0
        && events.all(|event| VALID_TIMES_MS.contains(&event.time_ms));
    let rule = context.rules.get_rule(query.key.rule).cloned();
    Some(Task {
        rule: rule.filter(|_| is_valid)?,
        id: RequestId(context.allocate_id()),
        deadline_ms: context.clock_ms + query.timeout_ms.min(MAX_TIMEOUT_MS),
        query,
        open_steps: BTreeMap::new(),
        answer: CopyAnswer::default(),
    })
}

impl CopyFinder {
    pub fn handle_new_rules(&mut self, clock_ms: i64) {
        self.rules_replaced_ms = Some(clock_ms);
    }

    /// Whether a node may have withheld an event of `task` under another rule, and so have no flood
    /// entry of its key.
    fn is_rule_new(&self, context: &Context, task: &Task) -> bool {
        let Some(changed_ms) = task.rule.definition().changed_ms else {
            return false;
        };
        (task.query.events.first()).is_some_and(|event| event.time_ms < changed_ms)
            || (self.rules_replaced_ms)
                .is_some_and(|replaced_ms| context.clock_ms < replaced_ms + THINNING_PASS_MS)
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
        let own_site = parts.context.identity.site;
        let contributions = witness.facts.iter().map(|fact| &fact.contribution);
        let nodes = BTreeSet::from_iter(witness.facts.iter().map(get_site_node));
        let query = CopyQuery {
            key: witness.facts[0].contribution.key.clone(),
            events: (contributions.map(|contribution| contribution.get_event_id()))
                .take(MAX_WITNESS_EVENTS)
                .collect(),
            other_events: BTreeSet::new(),
            suspects: nodes
                .iter()
                .map(|(_, node)| *node)
                .take(MAX_ASKED_NODES)
                .collect(),
            scope: CopyScope::Site(own_site),
            timeout_ms,
        };
        let Some(mut task) = create_task(parts.context, query) else {
            let check = CopyCheck::default();
            return (parts.context.signals).push_back(Signal::CopiesChecked(request, check));
        };
        let site = (!is_ring).then_some(own_site);
        let facts = parts.load_facts(site, &task);
        let mut flooded = facts.list_flooded_nodes();
        let has_two_hosts =
            (task.rule).has_two_hosts(&task.query.key, witness.time_ms, &witness.facts);
        if has_two_hosts {
            // Only the copies of its own nodes can be aliases of its hosts.
            flooded.retain(|node| nodes.contains(node));
        }
        flooded.truncate(MAX_ASKED_NODES);
        if !flooded.is_empty() {
            let events = facts.list_unshared_events(&flooded, MAX_OTHER_EVENTS);
            task.query.other_events = events.into_iter().collect();
        }
        if has_two_hosts {
            for node in flooded {
                self.ask_origin(parts, &mut task, node, true);
            }
        } else if is_ring {
            let sites = BTreeSet::from_iter(nodes.iter().map(|(site, _)| *site));
            self.ask_sites(parts, &mut task, &facts, sites, None);
        } else {
            self.ask_own_site(parts, &mut task, &facts);
            if !task.rule.is_site_local_key(&task.query.key) {
                self.ask_owner(parts, &mut task, own_site);
            }
        }
        let client = Client::Decider {
            request,
            site,
            witness,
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
        let Some(mut task) =
            create_task(parts.context, query).filter(|_| self.tasks.len() < MAX_TASKS)
        else {
            let refusal = Message::LookupAnswer(requester.1, None);
            return parts.context.links.send(requester.0, refusal);
        };
        match scope {
            CopyScope::Fleet(site) => self.ask_owner(parts, &mut task, site),
            CopyScope::Site(site) => self.search_site(parts, &mut task, site),
            CopyScope::Node(site, node) => self.ask_origin(parts, &mut task, (site, node), true),
        }
        self.put_task(parts, Client::Peer(requester), task);
    }

    /// As a holder of `site`, proves its published copies and asks for the others.
    fn search_site(&mut self, parts: &mut CopyParts<'_>, task: &mut Task, site: SiteId) {
        let facts = parts.load_facts(Some(site), task);
        let copies = facts.list_refuting_copies(&task.rule, &task.query.events);
        // An uplink defers heads, and without one only the origin can prove an entry.
        let unsigned: Vec<_> = (copies.iter())
            .filter(|fact| parts.context.logs.is_unsigned(fact.source.into()))
            .map(|fact| get_site_node(fact))
            .collect();
        let positions = Vec::from_iter(copies.iter().map(|fact| fact.source.into()));
        task.add_proof(parts.context, positions);
        // A further question could only delay this refutation beyond the asker's timeout.
        if unsigned.is_empty() && !facts.list_full_holders(&task.query.events).is_empty() {
            return;
        }
        if is_uploading_backlog(parts.context, parts.replicas, site) {
            let link = find_site_link(parts.context, site);
            return task.send_request(parts.context, link, CopyScope::Site(site), true);
        }
        self.ask_flooded_nodes(parts, task, site, &facts, unsigned);
    }

    /// Asks the key's owner, or as that owner the sites that may have a copy which `asking_site` lacks.
    fn ask_owner(&mut self, parts: &mut CopyParts<'_>, task: &mut Task, asking_site: SiteId) {
        let key = &task.query.key;
        if parts.ring.get_ring_rank(key).is_none() {
            let link = find_owner_link(parts.context, parts.gateway, key);
            return task.send_request(parts.context, link, CopyScope::Fleet(asking_site), false);
        }
        let facts = parts.load_facts(None, task);
        let copies = facts
            .list_refuting_copies(&task.rule, &task.query.events)
            .into_iter();
        let mut sites = BTreeSet::from_iter(copies.map(|copy| SiteId(copy.source.site)));
        // The asker has its own site's copies, unless it has lost them with its disks.
        if !(facts.list_full_holders(&task.query.events).iter())
            .any(|(site, _)| *site == asking_site)
        {
            sites.remove(&asking_site);
        }
        let newest_ms = task.query.events.last().map_or(0, |event| event.time_ms);
        sites.extend(
            (parts.context.directory.list_sites().into_iter())
                .filter(|site| !parts.ring.has_loaded(*site, key, newest_ms)),
        );
        self.ask_sites(parts, task, &facts, sites, Some(asking_site));
    }

    /// As an owner with the ring's `facts`, asks a holder of each of `sites` and of each flooded
    /// site. `asking_site` has asked its own flooded nodes.
    fn ask_sites(
        &mut self,
        parts: &mut CopyParts<'_>,
        task: &mut Task,
        facts: &WindowFacts,
        mut sites: BTreeSet<SiteId>,
        asking_site: Option<SiteId>,
    ) {
        let is_other = |site: &SiteId| Some(*site) != asking_site;
        let flooded = facts.list_flooded_nodes().into_iter().map(|(site, _)| site);
        let flooded = BTreeSet::from_iter(flooded.filter(is_other).take(MAX_ASKED_NODES));
        sites.extend(&flooded);
        if self.is_rule_new(parts.context, task) && !task.rule.is_site_local_key(&task.query.key) {
            sites.extend(
                parts
                    .context
                    .directory
                    .list_sites()
                    .into_iter()
                    .filter(is_other),
            );
        }
        for site in sites {
            let link = parts.ring.get_feed_link(site);
            task.send_request(
                parts.context,
                link,
                CopyScope::Site(site),
                flooded.contains(&site),
            );
        }
    }

    /// Asks the flooded members, or an archive if this node may have deleted their flood entries.
    fn ask_own_site(&mut self, parts: &mut CopyParts<'_>, task: &mut Task, facts: &WindowFacts) {
        let (site, context) = (parts.context.identity.site, &mut *parts.context);
        let start_ms = get_window_start_ms(&task.rule, &task.query.key, &task.query.events);
        if !context.logs.has_history_from(start_ms)
            && let Some(archive) = list_other_archives(context).first()
        {
            let link = find_member_link(context, *archive);
            return task.send_request(context, link, CopyScope::Site(site), true);
        }
        self.ask_flooded_nodes(parts, task, site, facts, Vec::new());
    }

    /// As a holder of `site` with its `facts`, asks the nodes that may have withheld a copy, and `others`.
    fn ask_flooded_nodes(
        &mut self,
        parts: &mut CopyParts<'_>,
        task: &mut Task,
        site: SiteId,
        facts: &WindowFacts,
        others: Vec<SiteNode>,
    ) {
        let logs = &parts.context.logs;
        let start_ms = get_window_start_ms(&task.rule, &task.query.key, &task.query.events);
        let mut floods = logs.select_held(site, |log| log.stream == Stream::Flood);
        if !floods.is_empty() {
            let horizon_ms = logs.history.horizon_ms;
            floods.subtract(
                &logs
                    .storage
                    .select_older(start_ms.saturating_sub(horizon_ms)),
            );
        }
        // These may have withheld the events under another rule, which a cut-off site has used for longer.
        let (suspects, unrelated): (Vec<_>, Vec<_>) = (floods.iter_logs())
            .map(|log| (site, log.origin))
            .partition(|(_, node)| task.query.suspects.contains(node));
        let is_index_partial = facts.is_truncated || self.is_rule_new(parts.context, task);
        let nodes = (facts
            .list_flooded_nodes()
            .into_iter()
            .map(|node| (node, true)))
        .chain(suspects.into_iter().map(|node| (node, is_index_partial)))
        .chain(others.into_iter().map(|node| (node, false)))
        .chain(
            unrelated
                .into_iter()
                .filter(|_| is_index_partial)
                .map(|node| (node, true)),
        );
        let mut asked = BTreeSet::new();
        for (node, is_required) in nodes {
            if asked.len() < MAX_ASKED_NODES && asked.insert(node) {
                self.ask_origin(parts, task, node, is_required);
            }
        }
    }

    fn ask_origin(
        &mut self,
        parts: &mut CopyParts<'_>,
        task: &mut Task,
        (site, node): SiteNode,
        is_required: bool,
    ) {
        let context = &mut *parts.context;
        if node != context.identity.node {
            let link = find_origin_link(context, site, node);
            return task.send_request(context, link, CopyScope::Node(site, node), is_required);
        } else if self.searches.len() >= MAX_SEARCHES {
            task.answer.is_partial = true;
            return context.count_drop("lookup_overload");
        }
        let mut query = task.query.clone();
        query.events.append(&mut query.other_events);
        let search = WithheldSearch::new(context, query.key.clone(), query.events.clone());
        let step = RequestId(context.allocate_id());
        task.open_steps.insert(step, (None, true));
        self.searches.push_back((step, query, search));
    }

    /// Does one slice of the oldest search of the withheld logs. Returns whether more work remains.
    pub fn run_slice(&mut self, parts: &mut CopyParts<'_>) -> bool {
        let finished = (self.searches)
            .pop_front_if(|(.., search)| parts.origin.run_search_slice(parts.context, search));
        let Some((step, query, search)) = finished else {
            return !self.searches.is_empty();
        };
        let context = &mut *parts.context;
        let (site, node) = (context.identity.site, context.identity.node);
        let facts = (parts
            .replicas
            .get_engine(&site)
            .zip(context.rules.get_rule(query.key.rule)))
        .map(|(engine, rule)| WindowFacts::load(engine, rule, &query.key, &query.events))
        .unwrap_or_default();
        let mut positions: Vec<Position> = (facts.iter_copies(&query.events))
            .filter(|fact| fact.source.node == node.0)
            .map(|fact| fact.source.into())
            .collect();
        positions.extend(search.publish_copies(context, &positions));
        let deleted_until_ms = parts.origin.get_deleted_until_ms();
        self.finish_step(parts, step, |context, task| {
            task.add_proof(context, positions);
            task.answer.is_partial |= context
                .logs
                .has_unreadable(|log| log.stream == Stream::Withheld);
            if (task.query.events.first())
                .is_some_and(|event| Some(event.time_ms) <= deleted_until_ms)
            {
                task.answer
                    .deletions
                    .extend(deleted_until_ms.map(|time_ms| (node, time_ms)));
            }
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
        let Some((_, is_required)) = step.filter(|(link, _)| *link == Some(connection)) else {
            return;
        };
        self.finish_step(parts, request, |_, task| match answer {
            Some(LookupAnswer::Copies(answer)) => {
                let merged = &mut task.answer;
                merged.is_partial |= answer.is_partial;
                merged
                    .proofs
                    .extend(answer.proofs.into_iter().take(MAX_PROOFS));
                merged
                    .deletions
                    .extend(answer.deletions.into_iter().take(MAX_PROOFS));
            }
            _ => task.answer.is_partial |= is_required,
        });
    }

    /// Answers the tasks whose time is up or whose remaining links have closed.
    pub fn expire_tasks(&mut self, parts: &mut CopyParts<'_>) {
        let context = &*parts.context;
        let is_closed = |link: Option<_>| link.is_some_and(|id| context.links.get(id).is_none());
        let expired = Vec::from_iter(self.tasks.extract_if(.., |_, (_, task)| {
            task.deadline_ms <= context.clock_ms
                || task.open_steps.values().all(|(link, _)| is_closed(*link))
        }));
        for (_, (client, mut task)) in expired {
            for (step, (_, is_required)) in std::mem::take(&mut task.open_steps) {
                self.task_ids.remove(&step);
                task.answer.is_partial |= is_required;
            }
            self.put_task(parts, client, task);
        }
    }

    fn finish_step(
        &mut self,
        parts: &mut CopyParts<'_>,
        step: RequestId,
        add_result: impl FnOnce(&mut Context, &mut Task),
    ) {
        let id = self.task_ids.remove(&step);
        if let Some((client, mut task)) = id.and_then(|id| self.tasks.remove(&id)) {
            task.open_steps.remove(&step);
            add_result(parts.context, &mut task);
            self.put_task(parts, client, task);
        }
    }

    /// Stores `task`, or answers `client` if no step is open.
    fn put_task(&mut self, parts: &mut CopyParts<'_>, client: Client, task: Task) {
        if !task.open_steps.is_empty() {
            (self.task_ids).extend(task.open_steps.keys().map(|step| (*step, task.id)));
            self.tasks.insert(task.id, (client, task));
            return;
        }
        match client {
            Client::Peer((connection, request)) => {
                let answer = Some(Box::new(LookupAnswer::Copies(task.answer)));
                (parts.context.links).send(connection, Message::LookupAnswer(request, answer));
            }
            Client::Decider {
                request,
                site,
                witness,
            } => {
                let rule = &task.rule;
                let result = (&**rule, &task.query, &task.answer);
                let (check, mut copies) = evaluate_answer(parts.context, result, site, witness);
                // The flood log may take much longer to bring them.
                copies.retain(|copy| site.is_none_or(|site| site.0 == copy.source.site));
                if check.is_refuted
                    && parts.context.rules.get_rule(rule.id()) == Some(rule)
                    && let Some(engine) = parts.get_engine(site)
                {
                    engine.insert_facts(&copies);
                }
                (parts.context.signals).push_back(Signal::CopiesChecked(request, check));
            }
        }
    }
}
