//! A console's search for the node that had every event of an alert, and was unreachable or late when
//! that was decided. The alert is then marked. It is never withdrawn, or signed copies could cancel any.
//!
//! A check first asks for the copies of the verdict's events. Only if one node has signed all of them
//! does it fetch the rest of the episode's evidence, which may still have two sources.
//!
//! An alert with two hosts needs only the copies in the holders' indexes, which show the aliases of those hosts.
//! These checks are cheap and numerous, so they have a schedule of their own, and displace no other.
//!
//! No index has the keys of a rule that has left the pack, so the holders then read their logs, and
//! the console asks the flooded nodes itself.
//!
//! Later events can give a marked episode two sources, so its checks continue and may clear the mark.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_api::{
    ConnectionId, CopyAnswer, CopyQuery, CopyScope, EvidenceLookup, Lookup, LookupAnswer, Output,
    RequestId,
};
use hmesh_correlate::{
    EventId, FLOOD_EVENT_COUNT, Fact, find_surplus_entries, remove_surplus_facts,
    select_marks_of_events,
};
use hmesh_identity::{NodeId, PublicKey, SiteId};
use hmesh_verdict::CheckedVerdict;

use super::Reporter;
use super::marked_alerts::{AlertId, MarkedAlerts};
use super::recheck_schedule::{AlertKey, RecheckSchedule};
use crate::context::Context;
use crate::detect::proof_server::pages::PageCursor;
use crate::log::{Coverage, Position, Proof, ProvenFact};
use crate::site::replication::Replicator;
use crate::wire::{MAX_MARKS, Message, Purpose};

/// For each [`Sources`].
const MAX_CHECKS: usize = 16;
const STARTS_PER_PASS: usize = 8;
const TIMEOUT_MS: i64 = 5000;
/// A site's further facts are fetched as pages of proofs.
const MAX_LOOKUP_FACTS: usize = 8192;
/// Bounds the memory of a check. An episode with this many facts is not marked, and loses its mark.
const MAX_EPISODE_FACTS: usize = 1 << 17;
/// A check of a removed rule asks this many flooded nodes at once.
const FLOODED_NODES_PER_STEP: usize = 16;
/// A copy that another node has acknowledged reaches the suspect within this time.
const COPY_SKEW_MS: i64 = 4000;
/// A newer event clears a mark only by host, because its copy may still be in transit to the suspect.
const COPY_DELAY_MS: i64 = 30_000;

/// How a verdict shows two sources. It indexes [`SourceChecks::schedules`].
#[derive(Clone, Copy, PartialEq)]
enum Sources {
    ByNode,
    /// Or by the evidence of another alert.
    ByHost,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Asking the holders' indexes for the verdict's events under other hosts or identities.
    Indexes,
    /// Asking for the copies of the verdict's events.
    Copies,
    /// Fetching the episode's facts from every site.
    Evidence,
    /// Asking the flooded nodes for the verdict's events, under a rule that has left the pack.
    FloodedNodes,
    /// Asking the suspect whether it has withheld the events that it seems to lack.
    Withheld,
    /// Waiting until this time for the copies that are in transit to the suspect.
    InTransit(i64),
    /// Asking the suspect again.
    Final,
}

struct Check {
    alert: AlertKey,
    verdict: CheckedVerdict,
    sources: Sources,
    /// The only site that is asked for copies, or `None` for the whole fleet.
    site: Option<SiteId>,
    stage: Stage,
    is_marked: bool,
    /// If the verdict follows a marked alert: the single source of that, and all marked alerts.
    followed_mark: Option<(String, BTreeSet<AlertId>)>,
    /// Whether a request has failed, so that `facts` may lack copies.
    is_partial: bool,
    /// The open requests, each with its link and the site that it asks about.
    requests: BTreeMap<(RequestId, ConnectionId), SiteId>,
    /// The position in each site's pages.
    cursors: BTreeMap<SiteId, PageCursor>,
    /// The flooded nodes that have been asked.
    asked_nodes: BTreeSet<(SiteId, NodeId)>,
    deadline_ms: i64,
    /// A copy of the node that has all of the verdict's events.
    suspect: Option<ProvenFact>,
    /// With the marks of the proven ones.
    facts: Vec<Fact>,
    /// One copy of each node, and the events that it has signed.
    held_events: BTreeMap<PublicKey, (ProvenFact, BTreeSet<EventId>)>,
}

impl Check {
    fn iter_events(&self) -> impl Iterator<Item = EventId> {
        (self.verdict.facts.iter()).map(|proven| proven.fact.contribution.get_event_id())
    }

    fn get_times_ms(&self) -> Range<i64> {
        let body = &self.verdict.body;
        let window = body.get_episode().get_time_range();
        window.start - body.rule.horizon_ms()..window.end
    }

    fn is_rule_removed(&self, context: &Context) -> bool {
        context.rules.get_rule(self.verdict.body.key.rule).is_none()
    }

    /// Whether the evidence must come with its entries, which have the marks and name the followed alerts.
    fn needs_entries(&self) -> bool {
        self.followed_mark.is_some() || self.facts.iter().any(|fact| fact.contribution.is_mark())
    }

    /// Returns `facts` with each event under one identity.
    fn list_counted_facts(&self) -> Vec<Fact> {
        remove_surplus_facts(Some(&self.verdict.body.rule), &self.facts)
    }

    /// Sends the request of [`Stage::Indexes`] or of [`Stage::Copies`].
    fn request_copies(&mut self, context: &mut Context, replicator: &Replicator) {
        let scope = match (self.stage, self.site) {
            (Stage::Indexes, Some(site)) => CopyScope::SiteIndex(site),
            (Stage::Indexes, None) => CopyScope::FleetIndexes(None),
            (_, Some(site)) => CopyScope::Site(site),
            (_, None) => CopyScope::Fleet(context.identity.site),
        };
        // Any holder passes a request on to the key's owner.
        let site = self.site.unwrap_or(self.alert.1.log.site);
        let lookup = self.build_copies_lookup(self.iter_events().collect(), scope);
        self.send_lookup(context, replicator, site, lookup);
    }

    fn send_lookup(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        site: SiteId,
        lookup: Lookup,
    ) {
        let holders = replicator.find_inbound(site, Purpose::Verdicts).into_iter();
        let get_heard_ms = |link: &ConnectionId| Some(context.links.get(*link)?.last_received_ms);
        if let Some(connection) = holders.max_by_key(get_heard_ms) {
            // An origin can search its withheld logs without an index.
            let is_search = matches!(self.stage, Stage::FloodedNodes | Stage::Withheld);
            if self.is_rule_removed(context) && !is_search
                || self.stage == Stage::Evidence && self.needs_entries()
            {
                let cursor = PageCursor::with_large_pages(self.get_times_ms());
                return self.request_page(context, (site, connection), cursor);
            }
            self.send_request(context, (site, connection), |request| {
                Message::RequestLookup {
                    request,
                    site,
                    node: None,
                    lookup: Box::new(lookup),
                }
            });
        }
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        (site, connection): (SiteId, ConnectionId),
        build_message: impl FnOnce(RequestId) -> Message,
    ) {
        let request = RequestId(context.allocate_id());
        context.links.send(connection, build_message(request));
        self.requests.insert((request, connection), site);
        self.deadline_ms = context.clock_ms + 2 * TIMEOUT_MS;
    }

    /// Requests the next page of `cursor`, if it has one.
    fn request_page(
        &mut self,
        context: &mut Context,
        (site, connection): (SiteId, ConnectionId),
        cursor: PageCursor,
    ) {
        if !cursor.is_finished() && self.facts.len() < MAX_EPISODE_FACTS {
            let body = &self.verdict.body;
            let former_rule = self.is_rule_removed(context).then_some(&body.rule);
            let query = cursor.build_query(&body.key, former_rule);
            self.cursors.insert(site, cursor);
            self.send_request(context, (site, connection), |RequestId(id)| {
                Message::RequestProof { id, site, query }
            });
        }
    }

    fn build_copies_lookup(&self, events: BTreeSet<EventId>, scope: CopyScope) -> Lookup {
        let mut known = Coverage::default();
        (self.verdict.facts.iter())
            .for_each(|proven| known.insert_position(proven.fact.source.into()));
        let mut marks = select_marks_of_events(&self.facts, &events);
        marks.truncate(MAX_MARKS);
        Lookup::Copies(CopyQuery {
            key: self.verdict.body.key.clone(),
            events,
            other_events: BTreeSet::new(),
            known,
            suspects: Vec::new(),
            scope,
            timeout_ms: TIMEOUT_MS,
            summary: None,
            marks,
        })
    }

    /// Adds the valid `copies`, and notes a node that has all of the verdict's events.
    fn add_copies(&mut self, copies: Vec<ProvenFact>) {
        let body = &self.verdict.body;
        let events = BTreeSet::from_iter(self.iter_events());
        for copy in copies {
            let follows_mark = (self.followed_mark.as_ref().zip(copy.get_followed_id()))
                .is_some_and(|((_, marked_ids), id)| marked_ids.contains(&id));
            if copy.is_revoked || copy.fact.contribution.key != body.key || follows_mark {
                continue;
            }
            let (_, held) = (self.held_events.entry(copy.origin.public_key))
                .or_insert_with(|| (copy.clone(), BTreeSet::new()));
            held.insert(copy.fact.contribution.get_event_id());
            self.facts.extend(copy.iter_marked_facts());
            if held.len() >= events.len() && held.is_superset(&events) {
                self.suspect.get_or_insert(copy);
            }
        }
        if self.facts.len() >= MAX_EPISODE_FACTS {
            // Several stages may have fetched one fact.
            self.facts.sort_unstable();
            self.facts.dedup();
        }
    }

    /// Returns whether some events of the verdict count under other identities. The suspect is then the node
    /// with the most events among those that have all its other events.
    fn find_paired_suspect(&mut self) -> bool {
        let surplus = find_surplus_entries(Some(&self.verdict.body.rule), &self.facts);
        let (paired, counted): (Vec<_>, Vec<_>) =
            (self.verdict.facts.iter()).partition(|proven| surplus.contains(&proven.fact.source));
        if !paired.is_empty() && self.suspect.is_none() {
            let events = (counted.iter()).map(|proven| proven.fact.contribution.get_event_id());
            self.suspect = (self.held_events.values())
                .filter(|(_, held)| events.clone().all(|event| held.contains(&event)))
                .max_by_key(|(_, held)| held.len())
                .map(|(copy, _)| copy.clone());
        }
        !paired.is_empty()
    }

    fn request_evidence(&mut self, context: &mut Context, replicator: &Replicator) {
        let lookup = Lookup::Evidence(EvidenceLookup {
            keys: vec![self.verdict.body.key.clone()],
            times: self.get_times_ms(),
            max_facts: MAX_LOOKUP_FACTS,
            returns_facts: true,
            before: None,
            max_events: 0,
        });
        for site in context.directory.list_sites() {
            self.send_lookup(context, replicator, site, lookup.clone());
        }
    }

    /// Asks the next flooded nodes for the verdict's events that they have not published.
    fn request_withheld_copies(&mut self, context: &mut Context, replicator: &Replicator) {
        let mut published = BTreeMap::<_, (bool, BTreeSet<EventId>)>::new();
        for Fact {
            contribution,
            source,
        } in &self.facts
        {
            let (is_flooded, events) = published
                .entry((SiteId(source.site), NodeId(source.node)))
                .or_default();
            events.insert(contribution.get_event_id());
            *is_flooded |=
                contribution.provenance.is_flooded() || events.len() >= FLOOD_EVENT_COUNT;
        }
        let events = BTreeSet::from_iter(self.iter_events());
        published.retain(|node, (is_flooded, _)| *is_flooded && !self.asked_nodes.contains(node));
        for ((site, node), (_, published)) in published.into_iter().take(FLOODED_NODES_PER_STEP) {
            self.asked_nodes.insert((site, node));
            let lookup =
                self.build_copies_lookup(&events - &published, CopyScope::Node(site, node));
            self.send_lookup(context, replicator, site, lookup);
        }
    }

    /// Adds the `answer` to a request. Returns whether the episode has one source, once that is known.
    fn add_answer(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        answer: Option<LookupAnswer>,
    ) -> Option<bool> {
        match answer {
            Some(LookupAnswer::Copies(answer)) => {
                for proof in &answer.proofs {
                    let copies = proof.verify(&mut context.logs.trust, &self.verdict.body.rule);
                    self.add_copies(copies.unwrap_or_default());
                }
            }
            Some(LookupAnswer::Evidence(evidence)) => self.facts.extend(evidence.facts),
            _ if self.is_marked => self.is_partial = true,
            // The check is repeated.
            _ => {
                self.is_partial = true;
                self.requests.clear();
                return None;
            }
        }
        if self.facts.len() >= MAX_EPISODE_FACTS {
            let alert_id = hex::encode(self.verdict.body.get_episode().get_id());
            tracing::warn!(
                alert_id,
                "cannot check whether the alert has a single source: its episode has over {MAX_EPISODE_FACTS} facts"
            );
            return Some(false);
        } else if !self.requests.is_empty() {
            return None;
        } else if self.has_regained_two_hosts() {
            return Some(false);
        }
        self.advance_stage(context, replicator)
    }

    /// Whether the fetched evidence clears the mark of an alert by node, even without its suspect. It counts only
    /// once every site has answered or timed out, because any may have the aliases of those hosts.
    fn has_regained_two_hosts(&self) -> bool {
        let body = &self.verdict.body;
        (self.is_marked, self.sources, self.stage) == (true, Sources::ByNode, Stage::Evidence)
            && (body.rule).has_episode_by_host(&body.get_episode(), &self.list_counted_facts())
    }

    /// Starts the next stage. Returns whether the episode has one source, once that is known.
    fn advance_stage(&mut self, context: &mut Context, replicator: &Replicator) -> Option<bool> {
        let is_paired = self.find_paired_suspect();
        let body = &self.verdict.body;
        let is_first_stage = matches!(self.stage, Stage::Indexes | Stage::Copies);
        if self.followed_mark.is_some() && !is_first_stage {
            let has_episode =
                (body.rule).has_episode(&body.get_episode(), &self.list_counted_facts());
            return Some(!has_episode);
        } else if is_first_stage
            && self.sources == Sources::ByHost
            && !(self.is_marked || is_paired || self.followed_mark.is_some())
            && (body.rule).has_two_hosts(&body.key, body.time_ms, &self.facts)
        {
            return None;
        }
        if is_first_stage && (self.is_marked || self.followed_mark.is_some())
            || (is_first_stage || self.stage == Stage::FloodedNodes) && self.suspect.is_some()
        {
            self.stage = Stage::Evidence;
            let mut unasked = body.sites.clone();
            self.request_evidence(context, replicator);
            unasked.retain(|site| self.requests.values().all(|asked| asked != site));
            // A sample says nothing about the rest of those sites' evidence.
            if !unasked.is_empty() && !self.verdict.is_complete && !self.is_marked {
                self.requests.clear();
            }
            return None;
        }
        if (is_first_stage || matches!(self.stage, Stage::Evidence | Stage::FloodedNodes))
            && self.suspect.is_none()
            && self.is_rule_removed(context)
        {
            self.stage = Stage::FloodedNodes;
            self.request_withheld_copies(context, replicator);
            return None;
        }
        let source = self
            .suspect
            .as_ref()
            .filter(|_| !self.is_partial)?
            .fact
            .source;
        if self.is_marked {
            let recent = context.unix_ms - COPY_DELAY_MS..context.unix_ms + COPY_DELAY_MS;
            (self.facts).retain(|fact| !recent.contains(&fact.contribution.time_ms));
        }
        let facts = self.list_counted_facts();
        let has_episode = body.rule.has_episode(&body.get_episode(), &facts);
        if !has_episode || self.stage == Stage::Final {
            return Some(!has_episode);
        } else if self.stage == Stage::Withheld {
            // While a stream goes on, one of its collectors is always ahead.
            self.stage = Stage::InTransit(context.clock_ms + COPY_SKEW_MS);
            return None;
        }
        let get_event = |fact: &Fact| fact.contribution.get_event_id();
        let mut lacking = BTreeSet::from_iter(facts.iter().map(get_event));
        for fact in facts.iter().filter(|fact| fact.source.node == source.node) {
            lacking.remove(&get_event(fact));
        }
        self.stage = match self.stage {
            Stage::InTransit(_) => Stage::Final,
            _ => Stage::Withheld,
        };
        let site = SiteId(source.site);
        let lookup = self.build_copies_lookup(lacking, CopyScope::Node(site, NodeId(source.node)));
        self.send_lookup(context, replicator, site, lookup);
        None
    }
}

fn is_window_open(context: &Context, verdict: &CheckedVerdict) -> bool {
    context.unix_ms - 2 * COPY_DELAY_MS < verdict.body.get_episode().get_time_range().end
}

/// Returns `None` if `verdict` cannot be checked.
fn classify_sources(verdict: &CheckedVerdict) -> Option<Sources> {
    let body = &verdict.body;
    let facts = Vec::from_iter(verdict.facts.iter().map(|proven| proven.fact.clone()));
    match body.rule.has_two_hosts(&body.key, body.time_ms, &facts) {
        _ if verdict.has_rule_summary => None,
        true => Some(Sources::ByHost),
        false => Some(Sources::ByNode),
    }
}

pub struct SourceChecks {
    /// By [`Sources`].
    schedules: [RecheckSchedule; 2],
    marked_alerts: MarkedAlerts,
    running: Vec<Check>,
}

impl Default for SourceChecks {
    fn default() -> Self {
        Self {
            schedules: ["alerts-by-node", "alerts-by-host"].map(RecheckSchedule::new),
            marked_alerts: MarkedAlerts::default(),
            running: Vec::new(),
        }
    }
}

impl SourceChecks {
    /// Keeps a restart from scheduling checks of the verdict at `position`.
    pub fn record_examined(&mut self, position: Position) {
        (self.schedules.iter_mut()).for_each(|schedule| schedule.record_examined(position));
    }

    /// Schedules the checks of `verdict`.
    pub fn add_verdict(&mut self, verdict: &CheckedVerdict, position: Position, clock_ms: i64) {
        self.record_examined(position);
        if let Some(sources) = classify_sources(verdict) {
            self.schedules[sources as usize].add_alert(position, clock_ms);
        }
    }

    /// Returns the check that has sent `request`, and the site that it asks about.
    fn find_check(&mut self, request: (RequestId, ConnectionId)) -> Option<(&mut Check, SiteId)> {
        self.running.iter_mut().find_map(|check| {
            let site = *check.requests.get(&request)?;
            Some((check, site))
        })
    }

    /// Starts the next due check of an alert with `sources`. Returns `None` if none is due.
    fn start_check(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        sources: Sources,
    ) -> Option<()> {
        let schedule = &mut self.schedules[sources as usize];
        let (alert, site) = schedule.pop_due_check(context.clock_ms)?;
        // Each site's return would repeat the whole check, and delay the alerts without a mark.
        if site.is_some() && schedule.is_mark_check_near(&alert, context.clock_ms) {
            return Some(());
        }
        let bytes = context.logs.read_entry(alert.1).unwrap_or_default();
        let Some(verdict) = (context.check_verdict(&bytes).ok())
            .filter(|verdict| classify_sources(verdict) == Some(sources))
        else {
            schedule.remove_alert(&alert);
            return Some(());
        };
        let is_marked = schedule.is_marked(&alert);
        if is_marked {
            let is_open = is_window_open(context, &verdict);
            schedule.schedule_mark_check(alert, context.clock_ms, is_open);
        }
        // The owner of a site-local key has no summary of a shore site.
        let key_site = (verdict.facts.first().map(|proven| proven.origin.site))
            .filter(|_| verdict.body.rule.is_site_local_key(&verdict.body.key));
        let followed_ids = (verdict.facts.iter()).filter_map(ProvenFact::get_followed_id);
        let followed_ids = BTreeSet::from_iter(followed_ids);
        let mut check = Check {
            alert,
            verdict,
            sources,
            // The suspect of a marked alert may be in any site.
            site: key_site.or(site.filter(|_| !is_marked)),
            stage: match sources {
                Sources::ByNode => Stage::Copies,
                Sources::ByHost => Stage::Indexes,
            },
            is_marked,
            followed_mark: None,
            is_partial: false,
            requests: BTreeMap::new(),
            cursors: BTreeMap::new(),
            asked_nodes: BTreeSet::new(),
            deadline_ms: 0,
            suspect: None,
            facts: Vec::new(),
            held_events: BTreeMap::new(),
        };
        if sources == Sources::ByHost && !followed_ids.is_empty() {
            self.start_follower_check(context, replicator, check, followed_ids);
            return Some(());
        } else if site.is_some() && key_site.is_some_and(|key_site| Some(key_site) != site) {
            return Some(());
        }
        check.add_copies(check.verdict.facts.clone());
        if check.site.is_none() && check.is_rule_removed(context) {
            check.stage = Stage::Evidence;
            check.request_evidence(context, replicator);
        } else {
            check.request_copies(context, replicator);
        }
        if check.requests.is_empty() {
            check.add_answer(context, replicator, None);
        }
        self.running.push(check);
        Some(())
    }

    /// Checks whether the episode exists without the evidence of marked alerts, if one of `followed_ids` is marked.
    fn start_follower_check(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        mut check: Check,
        followed_ids: BTreeSet<AlertId>,
    ) {
        let marks = self.marked_alerts.load_marks(context);
        check.followed_mark = (followed_ids.iter().find_map(|id| marks.get(id)))
            .map(|(_, node)| (node.clone(), marks.keys().copied().collect()));
        let schedule = &self.schedules[Sources::ByHost as usize];
        (self.marked_alerts).add_follower(schedule, check.alert, followed_ids);
        if check.followed_mark.is_some() {
            check.add_copies(check.verdict.facts.clone());
            check.advance_stage(context, replicator);
            self.running.push(check);
        } else if check.is_marked {
            self.report_result(context, &check, false);
        }
    }

    /// Sets or clears the mark of the alert of `check`.
    fn report_result(&mut self, context: &mut Context, check: &Check, has_one_source: bool) {
        let (episode, schedule) = (
            check.verdict.body.get_episode(),
            &mut self.schedules[check.sources as usize],
        );
        let alert_id = hex::encode(episode.get_id());
        let followed_node = (check.followed_mark.as_ref()).map(|(node, _)| node);
        let node = (followed_node.or(check.suspect.as_ref().map(|copy| &copy.origin.name)))
            .filter(|_| has_one_source)
            .cloned();
        match node.clone() {
            None => {
                schedule.remove_mark(&check.alert);
                (context.outputs).push_back(Output::SingleSourceCleared { alert_id });
            }
            Some(node) if !check.is_marked => {
                let is_open = is_window_open(context, &check.verdict);
                schedule.schedule_mark_check(check.alert, context.clock_ms, is_open);
                (context.outputs).push_back(Output::SingleSource { alert_id, node });
            }
            Some(_) => {}
        }
        let schedule = &mut self.schedules[Sources::ByHost as usize];
        (self.marked_alerts).set_mark(context, schedule, &episode, node);
    }
}

impl Reporter {
    pub fn reconcile_source_checks(&mut self, context: &mut Context, replicator: &Replicator) {
        let checks = &mut self.source_checks;
        (checks.schedules.iter_mut()).for_each(|schedule| schedule.reconcile_schedule(context));
        let is_cleared = |check: &mut Check| {
            check.deadline_ms <= context.clock_ms && check.has_regained_two_hosts()
        };
        for check in Vec::from_iter(checks.running.extract_if(.., is_cleared)) {
            checks.report_result(context, &check, false);
        }
        checks.running.retain_mut(|check| {
            match check.stage {
                Stage::InTransit(due_ms) if due_ms > context.clock_ms => return true,
                // It has no result, since no fact has been added.
                Stage::InTransit(_) => _ = check.advance_stage(context, replicator),
                _ => {}
            }
            let is_running = !check.requests.is_empty() && check.deadline_ms > context.clock_ms;
            let has_failed = !is_running && (check.is_partial || !check.requests.is_empty());
            // A marked alert has its own schedule, and the return of a site repeats the checks of that site.
            if has_failed
                && !check.is_marked
                && check.site.is_none()
                && check.sources == Sources::ByNode
            {
                checks.schedules[check.sources as usize]
                    .schedule_retry(check.alert, context.clock_ms);
            }
            is_running
        });
        for sources in [Sources::ByNode, Sources::ByHost] {
            let running = (checks.running.iter()).filter(|check| check.sources == sources);
            for _ in 0..STARTS_PER_PASS.min(MAX_CHECKS - running.count()) {
                if checks.start_check(context, replicator, sources).is_none() {
                    break;
                }
            }
        }
    }

    pub fn has_request(&self, request: RequestId, connection: ConnectionId) -> bool {
        (self.source_checks.running.iter())
            .any(|check| check.requests.contains_key(&(request, connection)))
    }

    /// Handles a page of the episode's evidence in one site.
    pub fn handle_evidence_page(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        request: (RequestId, ConnectionId),
        proof: Proof,
    ) {
        if let Some((check, site)) = self.source_checks.find_check(request)
            && let Some(mut cursor) = check.cursors.remove(&site)
        {
            let page = cursor.accept_page(context, &check.verdict.body, &proof);
            check.add_copies(page);
            check.request_page(context, (site, request.1), cursor);
            let answer = LookupAnswer::Copies(CopyAnswer::default());
            self.handle_lookup_answer(context, replicator, request, Some(answer));
        }
    }

    pub fn handle_lookup_answer(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        request: (RequestId, ConnectionId),
        answer: Option<LookupAnswer>,
    ) {
        if matches!(&answer, Some(LookupAnswer::Copies(answer)) if answer.is_pending) {
            return;
        }
        let checks = &mut self.source_checks;
        let has_request = |check: &Check| check.requests.contains_key(&request);
        let Some(index) = checks.running.iter().position(has_request) else {
            return;
        };
        let check = &mut checks.running[index];
        if let Some(site) = check.requests.remove(&request)
            && let Some(LookupAnswer::Evidence(evidence)) = &answer
            && let Some(oldest_ms) = (evidence
                .facts
                .iter()
                .map(|fact| fact.contribution.time_ms)
                .min())
            && evidence.is_partial
        {
            let cursor = PageCursor::with_large_pages(check.get_times_ms().start..oldest_ms + 1);
            check.request_page(context, (site, request.1), cursor);
        }
        if let Some(has_one_source) = check.add_answer(context, replicator, answer) {
            let check = checks.running.remove(index);
            checks.report_result(context, &check, has_one_source);
        }
    }
}
