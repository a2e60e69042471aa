//! Whom a node asks for copies: as a decider, as the key's owner, as a site's holder and as an origin.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::{CopyScope, RequestId};
use hmesh_identity::SiteId;

use super::route::{
    find_member_link, find_origin_link, find_owner_link, find_site_link, is_uploading_backlog,
};
use super::suspects::{SiteNode, WindowFacts, get_site_node, get_window_start_ms};
use super::task::{MAX_ASKED_NODES, Step, Task};
use super::{CopyParts, Search};
use crate::log::Stream;
use crate::routing::list_other_archives;
use crate::site::origin::{SummaryBuilder, WithheldSearch};

const MAX_SEARCHES: usize = 256;

/// Opens the steps of one task.
pub struct FanOut<'a, 'b> {
    pub parts: &'a mut CopyParts<'b>,
    pub task: &'a mut Task,
    pub searches: &'a mut VecDeque<Search>,
    /// Whether a node may have withheld an event under another rule, and so have no flood entry of the key.
    pub is_rule_new: bool,
    /// Whether an answer is partial without that of the key's owner.
    pub is_interrupted: bool,
}

impl FanOut<'_, '_> {
    /// Reads the index of `site`, or with `None` that of the ring.
    pub fn load_facts(&mut self, site: Option<SiteId>) -> WindowFacts {
        let Task { rule, query, .. } = &self.task;
        (self.parts.get_engine(site))
            .map(|engine| WindowFacts::load(engine, rule, &query.key, &query.events))
            .unwrap_or_default()
    }

    fn get_window_start_ms(&self) -> i64 {
        let Task { rule, query, .. } = &self.task;
        get_window_start_ms(rule, &query.key, &query.events)
    }

    /// Asks the key's owner, or as that owner the sites that may have a copy which `asking_site` lacks.
    pub fn ask_owner(&mut self, asking_site: SiteId) {
        let key = self.task.query.key.clone();
        if self.parts.ring.get_ring_rank(&key).is_none() {
            let link = find_owner_link(self.parts.context, self.parts.gateway, &key);
            let scope = CopyScope::Fleet(asking_site);
            self.task.answer.is_partial |= self.is_interrupted && link.is_none();
            return (self.task).send_request(self.parts.context, link, scope, self.is_interrupted);
        }
        let (facts, events) = (self.load_facts(None), &self.task.query.events);
        let copies = facts.list_refuting_copies(&self.task.rule, events);
        let mut sites = BTreeSet::from_iter(copies.iter().map(|copy| SiteId(copy.source.site)));
        // The asker has its own site's copies, unless it has lost them with its disks.
        let holders = facts.list_full_holders(events);
        if !holders.iter().any(|(site, _)| *site == asking_site) {
            sites.remove(&asking_site);
        }
        let newest_ms = events.last().map_or(0, |event| event.time_ms);
        let all_sites = self.parts.context.directory.list_sites().into_iter();
        sites.extend(all_sites.filter(|site| !self.parts.ring.has_loaded(*site, &key, newest_ms)));
        self.ask_sites(&facts, sites, Some(asking_site));
    }

    /// As an owner with the ring's `facts`, asks a holder of each of `sites` and of each flooded
    /// site. `asking_site` has asked its own flooded nodes.
    pub fn ask_sites(
        &mut self,
        facts: &WindowFacts,
        mut sites: BTreeSet<SiteId>,
        asking_site: Option<SiteId>,
    ) {
        let (context, task) = (&mut *self.parts.context, &mut *self.task);
        let is_other = |site: &SiteId| Some(*site) != asking_site;
        let flooded = facts.list_flooded_nodes().into_iter().map(|(site, _)| site);
        let mut required = BTreeSet::from_iter(flooded.filter(is_other).take(MAX_ASKED_NODES));
        if self.is_rule_new && !task.rule.is_site_local_key(&task.query.key) {
            required.extend(context.directory.list_sites().into_iter().filter(is_other));
        }
        let holders = facts.list_full_holders(&task.query.events).into_iter();
        required.extend((holders.map(|(site, _)| site)).filter(|site| sites.contains(site)));
        sites.extend(&required);
        for site in sites {
            let link = self.parts.ring.get_feed_link(site);
            task.send_request(
                context,
                link,
                CopyScope::Site(site),
                required.contains(&site),
            );
        }
    }

    /// As a holder of `site`, proves its published copies and asks for the others.
    pub fn search_site(&mut self, site: SiteId) {
        let facts = self.load_facts(Some(site));
        let (context, task) = (&mut *self.parts.context, &mut *self.task);
        // The pack of any copy can show that an event is no late evidence.
        let copies = match task.precedes_rule_change() {
            true => facts.iter_copies(&task.query.events).collect(),
            false => facts.list_refuting_copies(&task.rule, &task.query.events),
        };
        // Only the origin can prove an entry whose head an uplink has deferred, or one that the index has
        // from an earlier answer and the logs do not hold yet.
        let logs = &context.logs;
        let unsigned: Vec<_> = (copies.iter())
            .filter(|fact| {
                let position = fact.source.into();
                logs.is_unsigned(position) || !logs.held.contains(position)
            })
            .map(|fact| get_site_node(fact))
            .collect();
        let positions = Vec::from_iter(copies.iter().map(|fact| fact.source.into()));
        task.add_proof(context, positions);
        // A further question could only delay this refutation beyond the asker's timeout.
        if unsigned.is_empty() && !facts.list_full_holders(&task.query.events).is_empty() {
            return;
        }
        if is_uploading_backlog(context, self.parts.replicas, site) {
            let link = find_site_link(context, site);
            return task.send_request(context, link, CopyScope::Site(site), true);
        }
        self.ask_flooded_nodes(site, &facts, unsigned);
    }

    /// Asks the flooded members, or an archive if this node may have deleted their flood entries.
    pub fn ask_own_site(&mut self, facts: &WindowFacts) {
        let (site, start_ms) = (self.parts.context.identity.site, self.get_window_start_ms());
        let context = &mut *self.parts.context;
        if !context.logs.has_history_from(start_ms)
            && let Some(archive) = list_other_archives(context).first()
        {
            let link = find_member_link(context, *archive);
            return (self.task).send_request(context, link, CopyScope::Site(site), true);
        }
        self.ask_flooded_nodes(site, facts, Vec::new());
    }

    /// As a holder of `site` with its `facts`, asks the nodes that may have withheld a copy, and `others`.
    fn ask_flooded_nodes(&mut self, site: SiteId, facts: &WindowFacts, others: Vec<SiteNode>) {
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
        let mut asked = BTreeMap::new();
        for (nodes, is_required) in [
            (facts.list_flooded_nodes(), true),
            (self.list_lagging_nodes(site), true),
            (suspects, is_index_partial),
            (others, false),
            (unrelated, true),
        ] {
            for node in nodes {
                if asked.len() < MAX_ASKED_NODES {
                    asked.entry(node).or_insert(is_required);
                }
            }
        }
        for (node, is_required) in asked {
            self.ask_origin(node, is_required);
        }
    }

    /// Returns the witness's nodes in this node's own `site` whose later entries have overtaken earlier ones.
    fn list_lagging_nodes(&mut self, site: SiteId) -> Vec<SiteNode> {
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
        let (context, task) = (&mut *self.parts.context, &mut *self.task);
        if node != context.identity.node {
            let link = find_origin_link(context, site, node);
            return task.send_request(context, link, CopyScope::Node(site, node), is_required);
        } else if self.searches.len() >= MAX_SEARCHES {
            task.answer.is_partial |= is_required;
            return context.count_drop("lookup_overload");
        }
        let mut query = task.query.clone();
        query.events.append(&mut query.other_events);
        let summary = query.summary.clone().map(|summary| {
            let facts = (self.parts.replicas.get_engine(&context.identity.site))
                .map(|engine| WindowFacts::load_times(engine, &query.key, [summary.times.clone()]));
            SummaryBuilder::new(summary, facts.unwrap_or_default().list_events_of(node))
        });
        let withheld =
            WithheldSearch::new(context, query.key.clone(), query.events.clone(), summary);
        let step = RequestId(context.allocate_id());
        task.open_steps.insert(
            step,
            Step {
                connection: None,
                is_required,
                is_extensible: false,
            },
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
