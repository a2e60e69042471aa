//! Whom a node asks for copies: as a decider, as the key's owner, as a site's holder and as an origin.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::RequestId;
use hmesh_identity::SiteId;

use super::old_vessels::ReleaseWaits;
use super::route::{
    Destination, Route, STARTUP_MS, find_archive, is_mirror_current, is_reporting, is_site_lagging,
    needs_archive,
};
use super::step::Step;
use super::suspects::{SiteNode, WindowFacts, get_site_node, get_window_start_ms};
use super::task::{MAX_ASKED_NODES, Task};
use super::{CopyParts, Search};
use crate::detect::replicas::lacks_complete_holder;
use crate::log::Stream;
use crate::site::lag::REPORT_TIMEOUT_MS;
use crate::site::origin::{SummaryBuilder, WithheldSearch};
use crate::timing::BACKLOG_PAUSE_MS;

const MAX_SEARCHES: usize = 256;
/// The members' reports may be this much older than a task. A copy that they omit is under 5 s old.
const MAX_REPORT_AGE_MS: i64 = 1000;

/// Opens and advances the steps of one task.
pub struct FanOut<'a, 'b> {
    pub parts: &'a mut CopyParts<'b>,
    pub task: &'a mut Task,
    pub searches: &'a mut VecDeque<Search>,
    pub release_waits: &'a mut ReleaseWaits,
    /// Whether a node may have withheld an event under another rule, and so have no flood entry of the key.
    pub is_rule_new: bool,
}

impl FanOut<'_, '_> {
    /// Reads the index of `site`, or with `None` that of the ring.
    pub fn load_facts(&mut self, site: Option<SiteId>) -> WindowFacts {
        let Task { rule, query, .. } = &self.task;
        let mut facts = (self.parts.get_engine(site))
            .map(|engine| WindowFacts::load(engine, rule, &query.key, &query.events))
            .unwrap_or_default();
        // A void copy refutes nothing, so it must not end the search.
        let logs = &self.parts.context.logs;
        facts.retain_facts(|fact| !logs.is_invalid_or_revoked(fact.source.into()));
        facts
    }

    fn get_window_start_ms(&self) -> i64 {
        let Task { rule, query, .. } = &self.task;
        get_window_start_ms(rule, &query.key, &query.events)
    }

    /// Sends the query toward `destination`, unless that is unreachable.
    pub fn open_step(&mut self, destination: Destination, is_required: bool) -> RequestId {
        let context = &mut *self.parts.context;
        let (request, clock_ms) = (RequestId(context.allocate_id()), context.clock_ms);
        let step = Step::new(destination, is_required || clock_ms < STARTUP_MS, clock_ms);
        self.advance_step(request, step);
        request
    }

    /// Follows the routes of the open steps, and ends those that are no longer awaited.
    pub fn advance_steps(&mut self) {
        for (request, step) in std::mem::take(&mut self.task.open_steps) {
            self.advance_step(request, step);
        }
    }

    fn advance_step(&mut self, request: RequestId, mut step: Step) {
        let (clock_ms, mut deadline_ms) = (self.parts.context.clock_ms, self.task.deadline_ms);
        if step.destination.is_index() {
            deadline_ms = self.get_index_deadline_ms(&step);
            if clock_ms >= deadline_ms && clock_ms > self.task.started_ms {
                return step.log_end(clock_ms, &self.task.query, "late");
            }
        }
        let route = (step.destination).find_route(self.parts, &self.task.query.key);
        let context = &mut *self.parts.context;
        let mut next_hop = None;
        match (route, step.destination) {
            (Route::Unreachable, _) => {
                return self.give_up_step(&step, "unreachable");
            }
            (Route::Link(connection), _) => {
                next_hop = Some(connection);
                let query = (request, &self.task.query);
                step.follow_route(context, connection, query, deadline_ms)
            }
            (Route::Local, Destination::Holder(_) | Destination::Mirror(_)) => {
                return self.ask_own_site();
            }
            (Route::Local, Destination::Owner(site)) => return self.search_fleet(site),
            (Route::Local, Destination::OwnerIndexes(site)) => {
                return self.search_fleet_indexes(site);
            }
            (Route::Local, Destination::HolderIndex(site)) => return self.search_site_index(site),
            (Route::Local, Destination::Archive) => {
                let site = context.identity.site;
                return self.search_site(site);
            }
            (Route::Local, Destination::Members) => {
                let time_ms = self.task.started_ms - MAX_REPORT_AGE_MS;
                let lag_monitor = &mut *self.parts.lag_monitor;
                let is_polling = lag_monitor.poll_unreachable_members(context, time_ms);
                let nodes = lag_monitor.poll_lagging_members(context, time_ms);
                let site = context.identity.site;
                if is_polling || !nodes.is_empty() && clock_ms - step.sent_ms < REPORT_TIMEOUT_MS {
                    context.request_reconciliation();
                } else if nodes.len() <= MAX_ASKED_NODES {
                    let nodes = nodes.into_iter().map(|node| (site, node));
                    return self.search_index(site, nodes.collect());
                }
            }
            (Route::Local, Destination::ArchiveIndex) => return,
            (Route::Local | Route::Missing, _) => {}
        }
        if matches!(step.destination, Destination::Search | Destination::Members)
            || step.probe_routes(context, next_hop)
        {
            self.task.open_steps.insert(request, step);
        } else {
            self.give_up_step(&step, "silent");
        }
    }

    fn give_up_step(&mut self, step: &Step, reason: &str) {
        self.task.has_given_up = true;
        step.log_end(self.parts.context.clock_ms, &self.task.query, reason);
    }

    /// Asks the key's owner, which may be this node, for the copies that `asking_site` lacks.
    pub fn ask_owner(&mut self, asking_site: SiteId) {
        self.open_step(Destination::Owner(asking_site), false);
    }

    /// As the key's owner, asks the sites that may have a copy which `asking_site` lacks.
    fn search_fleet(&mut self, asking_site: SiteId) {
        let (facts, events) = (self.load_facts(None), &self.task.query.events);
        // The asker has its own site's copies, unless it has lost them with its disks.
        let holders = facts.list_full_holders(events);
        let has_lost_copies = holders.iter().any(|(site, _)| *site == asking_site);
        if has_lost_copies {
            self.open_step(Destination::Holder(asking_site), true);
        } else if self.has_mirror(asking_site) && self.list_unloaded_sites().contains(&asking_site)
        {
            self.open_step(Destination::Mirror(asking_site), true);
        }
        self.ask_sites(&facts, Some(asking_site));
    }

    /// Whether the feed of `site` comes from a node of another site.
    fn has_mirror(&self, site: SiteId) -> bool {
        let context = &*self.parts.context;
        let link = (self.parts.ring.get_feed_link(site)).and_then(|id| context.links.get(id));
        context.directory.is_vessel(site)
            || (link.and_then(|link| link.peer.as_ref())).is_some_and(|peer| peer.site != site)
    }

    /// As a mirror of `site`, searches it only if one of its nodes has published every event.
    pub fn search_mirror(&mut self, site: SiteId) {
        let facts = self.load_facts(Some(site));
        if !facts.list_full_holders(&self.task.query.events).is_empty() {
            self.search_site(site);
        }
    }

    /// Returns the sites whose summaries have the key in the windows of the events, and whose facts
    /// the ring's index lacks.
    fn list_unloaded_sites(&mut self) -> BTreeSet<SiteId> {
        let Task { rule, query, .. } = &*self.task;
        let newest_ms = query.events.last().map_or(0, |event| event.time_ms);
        let end_ms = rule.get_episode(&query.key, newest_ms).get_time_range().end;
        let mut times = self.get_window_start_ms()..end_ms;
        if !query.marks.is_empty() {
            let paired_times = rule.get_paired_times(&query.key, newest_ms, &query.marks);
            times.start = times.start.min(paired_times.start);
        }
        (self.parts.ring.get_summaries())
            .map(|summaries| summaries.list_unloaded_sites(rule, &query.key, &times))
            .unwrap_or_default()
    }

    /// As an owner with the ring's `facts`, asks a holder of each shore site, and of each vessel that has one of
    /// the events, is flooded, or has facts that the ring lacks. `asking_site` has asked its own nodes.
    pub fn ask_sites(&mut self, facts: &WindowFacts, asking_site: Option<SiteId>) {
        let mut required = self.list_unloaded_sites();
        required.extend((self.load_paired_facts(None).iter()).map(|fact| SiteId(fact.source.site)));
        let (context, ring) = (&*self.parts.context, &*self.parts.ring);
        let Task { rule, query, .. } = &*self.task;
        let is_other = |site: &SiteId| Some(*site) != asking_site;
        let flooded = facts.list_flooded_nodes().into_iter().map(|(site, _)| site);
        required.extend(flooded.filter(is_other).take(MAX_ASKED_NODES));
        let copies = facts.iter_copies(&query.events);
        required.extend(copies.map(|copy| SiteId(copy.source.site)));
        let (mut sites, mut current_sites) = (BTreeSet::new(), BTreeSet::new());
        if !rule.is_site_local_key(&query.key) {
            for site in context.directory.list_sites() {
                if self.is_rule_new {
                    required.insert(site);
                } else if !ring.check_summaries(|summaries| summaries.is_feed_complete(site))
                    || ring.is_feed_relaying_backlog(context, site, BACKLOG_PAUSE_MS)
                    || is_site_lagging(context, site)
                {
                    sites.insert(site);
                } else if !context.directory.is_vessel(site) {
                    current_sites.insert(site);
                }
            }
        }
        sites.extend(&required);
        for site in (&sites | &current_sites).into_iter().filter(is_other) {
            let request = self.open_step(Destination::Holder(site), required.contains(&site));
            if let Some(step) = self.task.open_steps.get_mut(&request) {
                step.is_feed_current = !sites.contains(&site);
            }
        }
    }

    /// As a holder of `site`, finds its copies. In its own site, each member first confirms its log ends.
    /// Without a complete holder, each searches its own logs instead.
    pub fn search_site(&mut self, site: SiteId) {
        let context = &*self.parts.context;
        if !context.is_own_site(site) {
            self.search_index(site, Vec::new());
        } else if lacks_complete_holder(context) {
            let mut nodes = context.membership.list_reachable_members();
            nodes.push(context.identity.node);
            self.search_index(site, nodes.into_iter().map(|node| (site, node)).collect());
        } else if needs_archive(context, &self.task.query) {
            self.open_step(Destination::Archive, true);
        } else {
            self.open_step(Destination::Members, true);
        }
    }

    /// Proves the published copies of `site`, and asks for the others. This node lacks evidence of `lagging`.
    fn search_index(&mut self, site: SiteId, lagging: Vec<SiteNode>) {
        let paired_facts = self.load_paired_facts(Some(site));
        self.prove_facts(&paired_facts);
        let (facts, start_ms) = (self.load_facts(Some(site)), self.get_window_start_ms());
        let (context, task) = (&mut *self.parts.context, &mut *self.task);
        // The pack of any copy can show that an event is no late evidence.
        let copies = match task.precedes_rule_change() {
            true => facts.iter_copies(&task.query.events).collect(),
            false => facts.list_refuting_copies(&task.rule, &task.query.events),
        };
        // Only the origin can prove an entry whose head an uplink has deferred, or one that the index has
        // from an earlier answer and the logs do not hold yet.
        let logs = &context.logs;
        let mut others: Vec<_> = (copies.iter().copied().chain(&paired_facts))
            .filter(|fact| {
                let position = fact.source.into();
                logs.is_unsigned(position) || !logs.held.contains(position)
            })
            .map(get_site_node)
            .collect();
        let positions = Vec::from_iter(copies.iter().map(|fact| fact.source.into()));
        task.add_proof(context, positions);
        // A further question could only delay this refutation.
        if others.is_empty() && !facts.list_full_holders(&task.query.events).is_empty() {
            return;
        }
        let has_copies =
            facts.iter_copies(&task.query.events).next().is_some() || !paired_facts.is_empty();
        let is_indexed = self.parts.replicas.is_indexed_from(site, start_ms);
        let is_own_site = context.is_own_site(site);
        if is_own_site
            && !is_indexed
            && context.durability.failure.is_some()
            && find_archive(context).is_some()
        {
            // Its index stays incomplete until the disk works.
            self.open_step(Destination::Archive, true);
            return;
        } else if !is_own_site
            && self.parts.can_ask_site(site)
            && !(is_indexed && is_mirror_current(self.parts, site, &self.task.query))
        {
            let is_required = has_copies && is_site_lagging(self.parts.context, site)
                || self.is_rule_new
                || !facts.list_flooded_nodes().is_empty();
            self.open_step(Destination::Site(site), is_required);
            return;
        }
        let context = &*self.parts.context;
        self.task.answer.is_partial |=
            !is_indexed || is_own_site && (!context.membership.is_ready() || context.is_excluded());
        if is_own_site {
            self.report_expiry();
        }
        others.extend(lagging);
        self.ask_nodes(site, &facts, others);
    }

    /// Tells a decider with a slower clock that the witness's nodes in this site may have had the expired events.
    fn report_expiry(&mut self) {
        let (context, task) = (&*self.parts.context, &mut *self.task);
        let history = &context.logs.history;
        let lifetime_ms = context.config.get_retention_ms() + task.rule.horizon_ms();
        let end_ms = (history.expired_ms).min(history.confirmed_ms.unwrap_or(0) - lifetime_ms);
        for node in task.query.suspects.clone() {
            if context.membership.get_name(node).is_some() {
                task.add_deletion(node, end_ms.saturating_sub(1), None);
            }
        }
    }

    /// As a decider, finds the copies in its own site that its index lacks.
    pub fn ask_own_site(&mut self) {
        let context = &*self.parts.context;
        // Only a node with the whole history can tell what is missing. The others share an archive's pings.
        let can_poll = context.logs.has_history_from(i64::MIN) && context.membership.is_in_core();
        if !can_poll && find_archive(context).is_some() {
            self.open_step(Destination::Archive, true);
        } else {
            self.search_site(context.identity.site);
        }
    }

    /// As a holder of `site` with its `facts`, asks the nodes that may have withheld a copy, and `others`.
    fn ask_nodes(&mut self, site: SiteId, facts: &WindowFacts, others: Vec<SiteNode>) {
        let logs = &self.parts.context.logs;
        let mut floods = logs.select_held(site, |log| log.stream == Stream::Flood);
        if !floods.is_empty() {
            let oldest_ms = (self.get_window_start_ms()).saturating_sub(logs.history.horizon_ms);
            floods.subtract(&logs.storage.select_older(oldest_ms));
        }
        // These may have withheld the events under another rule, which a cut-off site has used for longer.
        let (suspects, mut unrelated): (Vec<_>, Vec<_>) = (floods.iter_logs())
            .map(|log| (site, log.origin))
            .partition(|(_, node)| self.task.query.suspects.contains(node));
        let is_index_partial = facts.is_truncated || self.is_rule_new;
        unrelated.retain(|_| is_index_partial);
        let mut asked = BTreeMap::from_iter(others.into_iter().map(|node| (node, true)));
        // Any collector of a shared flood may be the one with every event.
        let limit = asked.len() + MAX_ASKED_NODES.max(facts.list_compared_nodes().len());
        for (nodes, is_required) in [
            (facts.list_flooded_nodes(), true),
            (self.list_incomplete_nodes(site), true),
            (suspects, is_index_partial),
            (unrelated, true),
        ] {
            for node in nodes {
                if asked.len() < limit {
                    asked.entry(node).or_insert(is_required);
                }
            }
        }
        for (node, is_required) in asked {
            self.ask_origin(node, is_required);
        }
    }

    /// Returns the witness's nodes in this node's own `site` whose later entries have overtaken earlier ones.
    fn list_incomplete_nodes(&mut self, site: SiteId) -> Vec<SiteNode> {
        let (context, query) = (&mut *self.parts.context, &self.task.query);
        let oldest_ms = query.events.first().map_or(0, |event| event.time_ms);
        (query.suspects.iter())
            .filter(|node| {
                context.is_own_site(site)
                    && context.logs.lacks_entries_since(site, **node, oldest_ms)
            })
            .map(|node| (site, *node))
            .collect()
    }

    /// Passes the query toward `node`, or as that node searches the withheld logs.
    pub fn ask_origin(&mut self, (site, node): SiteNode, is_required: bool) {
        if !self.parts.can_ask_site(site) {
            let facts = self.load_facts(Some(site));
            let newest_ms = (facts.list_events_of(node).last().map(|event| event.time_ms))
                .filter(|_| facts.list_flooded_nodes().contains(&(site, node)));
            if let Some(time_ms) = newest_ms {
                let context = &*self.parts.context;
                let is_lagging = is_site_lagging(context, site) || !is_reporting(context, site);
                (self.release_waits).answer_task(
                    self.task,
                    (node, time_ms),
                    context.clock_ms,
                    is_lagging,
                );
            }
            return;
        } else if node != self.parts.context.identity.node {
            self.open_step(Destination::Origin(site, node), is_required);
            return;
        } else if self.searches.len() >= MAX_SEARCHES {
            self.task.answer.is_partial = true;
            return self.parts.context.count_drop("lookup_overload");
        }
        let step = self.open_step(Destination::Search, true);
        let facts = self.load_facts(Some(site));
        // A flood log that has begun since the last reconciliation must not look like a lost one.
        (self.parts.origin.written_floods).record_open_log(self.parts.context);
        let unconfirmed =
            (self.parts.origin.written_floods).find_returned_event(facts.iter_flood_facts(node));
        let (context, task) = (&mut *self.parts.context, &mut *self.task);
        let mut query = task.query.clone();
        query.events.append(&mut query.other_events);
        let summary = query.summary.clone().map(|summary| {
            let facts = (self.parts.replicas.get_engine(&context.identity.site))
                .map(|engine| WindowFacts::load_times(engine, &query.key, [summary.times.clone()]));
            SummaryBuilder::new(
                summary,
                &query.events,
                facts.unwrap_or_default().list_events_of(node),
            )
        });
        let withheld = WithheldSearch::new(
            context,
            (task.rule.clone(), query.key.clone()),
            query.events.clone(),
            unconfirmed,
            summary,
        );
        // A summary reads a whole flood, and no verdict waits for it.
        let index = match query.summary {
            Some(_) => self.searches.len(),
            None => (self.searches).partition_point(|search| search.query.summary.is_none()),
        };
        self.searches.insert(
            index,
            Search {
                step,
                query,
                withheld,
            },
        );
    }
}
