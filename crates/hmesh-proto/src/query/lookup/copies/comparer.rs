//! Starting [`Comparison`]s for the episodes that have a single source, and sending their requests.

use std::collections::BTreeSet;

use hmesh_api::{CopyQuery, CopyScope, EventSummary};
use hmesh_correlate::{Episode, EventId};
use hmesh_identity::SiteId;

use super::comparison::{Comparison, Requests};
use super::suspects::{SiteNode, WindowFacts};
use super::task::Task;
use super::{Client, CopyFinder, CopyParts};
use crate::context::Context;
use crate::encoding::compute_hash;

const MAX_COMPARISONS: usize = 4096;
/// The most rounds that run together. Each can fill a few kB of a satellite link's queue.
const MAX_RUNNING_ROUNDS: usize = 4;
/// Bounds the reads of the index in one call.
const MAX_STARTS: usize = 16;
/// A standby takes a comparison over if the first decider fails within this time.
const STANDBY_MS: i64 = 600_000;
const STATE_NAME: &str = "flood-comparisons";
const STORE_INTERVAL_MS: i64 = 2000;
/// After a start, the stored comparisons wait this long for the roles and the ring's feeds.
const RESUMPTION_DELAY_MS: i64 = 15_000;
const TIMEOUT_MS: i64 = 9000;
/// The time between the reads that find the nodes of a key with many facts.
const SCAN_INTERVAL_MS: i64 = 500;

/// An episode in the index of a site, or with `None` in that of the ring.
pub type ComparisonKey = (Option<SiteId>, Episode);

fn is_first_decider(parts: &CopyParts<'_>, (site, episode): &ComparisonKey) -> bool {
    let (context, key) = (&*parts.context, &episode.key);
    match site {
        Some(_) => {
            let deciders = context.membership.view.rank_deciders(key.get_hash());
            deciders.first() == Some(&context.identity.node)
        }
        None => parts.ring.get_ring_rank(key) == Some(0),
    }
}

impl CopyFinder {
    /// Whether the ring compares the floods of `episode`.
    pub fn needs_watch(&self, episode: &Episode) -> bool {
        self.comparisons.contains_key(&(None, episode.clone()))
    }

    /// Keeps the keys of the comparisons across restarts, since an index reports only new facts.
    fn store_comparisons(&mut self, context: &mut Context) {
        let clock_ms = context.clock_ms;
        let (stored_ms, stored_hash) = self.stored_comparisons.get_or_insert_with(|| {
            let keys: Vec<ComparisonKey> = context.load_state(STATE_NAME);
            for key in &keys {
                (self.comparisons)
                    .insert(key.clone(), Comparison::new(clock_ms + RESUMPTION_DELAY_MS));
            }
            (clock_ms, compute_hash(&keys))
        });
        if clock_ms - *stored_ms >= STORE_INTERVAL_MS {
            let keys = Vec::from_iter(self.comparisons.keys());
            let hash = compute_hash(&keys);
            *stored_ms = clock_ms;
            if std::mem::replace(stored_hash, hash) != hash {
                context.store_state(STATE_NAME, &keys);
            }
        }
    }

    /// Starts the rounds that are due.
    pub fn reconcile_comparisons(&mut self, parts: &mut CopyParts<'_>) {
        let clock_ms = parts.context.clock_ms;
        self.store_comparisons(parts.context);
        if self.comparisons.len() >= MAX_COMPARISONS {
            // Those that only wait, for a node or as a standby, make room for new ones.
            self.comparisons.retain(|_, comparison| {
                comparison.due_ms.is_none()
                    || comparison.failed_ms.is_none() && !comparison.is_idle(clock_ms)
            });
        }
        for site in [Some(parts.context.identity.site), None] {
            while self.comparisons.len() < MAX_COMPARISONS
                && let Some(episode) =
                    (parts.get_engine(site)).and_then(|engine| engine.poll_single_source_episode())
            {
                let entry = self.comparisons.entry((site, episode));
                entry
                    .or_insert_with(|| Comparison::new(clock_ms))
                    .changed_ms = clock_ms;
            }
        }
        let mut due = Vec::from_iter((self.comparisons.iter()).filter_map(|(key, comparison)| {
            Some((
                comparison.due_ms.filter(|due_ms| *due_ms <= clock_ms)?,
                key.clone(),
            ))
        }));
        due.sort();
        for (_, key) in due.into_iter().take(MAX_STARTS) {
            let running = self
                .comparisons
                .values()
                .filter(|comparison| comparison.due_ms.is_none());
            if running.count() < MAX_RUNNING_ROUNDS && self.start_round(parts, &key).is_none() {
                self.comparisons.remove(&key);
            }
        }
    }

    /// Returns `None` if the episode of `key` needs no further round.
    fn start_round(
        &mut self,
        parts: &mut CopyParts<'_>,
        key @ (site, episode): &ComparisonKey,
    ) -> Option<()> {
        let (clock_ms, is_first) = (parts.context.clock_ms, is_first_decider(parts, key));
        let rule = parts.context.rules.get_rule(episode.key.rule)?.clone();
        let is_ready = parts.context.membership.is_ready()
            && site.is_none_or(|site| parts.replicas.is_indexed(site));
        let (comparison, engine) = (self.comparisons.get_mut(key)?, parts.get_engine(*site)?);
        if engine.is_marked_decided(episode) {
            return None;
        } else if !is_first || !is_ready {
            comparison.due_ms = Some(clock_ms + TIMEOUT_MS);
            return (clock_ms < comparison.changed_ms + STANDBY_MS).then_some(());
        } else if comparison.nodes.is_empty() {
            comparison.changed_ms = clock_ms;
        } else if comparison.is_idle(clock_ms) {
            return None;
        }
        let window = episode.get_time_range();
        let times = window.start - rule.horizon_ms()..window.end;
        let facts =
            WindowFacts::load_times(engine, &episode.key, [times.start..window.start, window]);
        let mut nodes = facts.list_compared_nodes();
        if facts.is_truncated {
            // One node has published every event, so each other node shares its events with that one.
            let scan = &mut comparison.scan;
            let known_count = scan.nodes.len();
            scan.read_page(engine, &episode.key, times.clone());
            nodes.extend(&scan.nodes - &BTreeSet::from_iter(nodes.iter().copied()));
            if scan.nodes.len() > known_count || !scan.is_complete {
                comparison.changed_ms = clock_ms;
            }
            if !scan.is_complete {
                comparison.due_ms = Some(clock_ms + SCAN_INTERVAL_MS);
                return Some(());
            }
        }
        // The ring leaves the nodes of one site to that site.
        let first = *nodes.first()?;
        (nodes.iter()).find(|node| node.0 != first.0 || site.is_some() && **node != first)?;
        let requests = comparison.start_round(nodes, times);
        self.send_requests(parts, key, requests);
        Some(())
    }

    pub(super) fn handle_summary(
        &mut self,
        parts: &mut CopyParts<'_>,
        key: &ComparisonKey,
        node: SiteNode,
        summary: Option<EventSummary>,
    ) {
        if let Some(comparison) = self.comparisons.get_mut(key) {
            let requests = comparison.handle_summary(&key.1, node, summary, parts.context.clock_ms);
            self.send_requests(parts, key, requests);
        }
    }

    fn send_requests(
        &mut self,
        parts: &mut CopyParts<'_>,
        key: &ComparisonKey,
        requests: Requests,
    ) {
        let build_query = |(site, node): SiteNode, events: BTreeSet<EventId>, summary| CopyQuery {
            key: key.1.key.clone(),
            events,
            other_events: BTreeSet::new(),
            known: Default::default(),
            suspects: Vec::new(),
            scope: CopyScope::Node(site, node),
            timeout_ms: TIMEOUT_MS,
            summary,
            marks: Vec::new(),
        };
        let mut queries =
            Vec::from_iter((requests.publications.into_iter()).map(|(node, events)| {
                (node, Client::Publication, build_query(node, events, None))
            }));
        if let Some((summary, bounds)) = requests.summary {
            queries.extend(self.comparisons[key].nodes.iter().map(|node| {
                let query = build_query(*node, bounds.clone(), Some(summary.clone()));
                (*node, Client::Comparison(key.clone(), *node), query)
            }));
        }
        for (node, client, query) in queries {
            let Some(mut task) = Task::new(parts.context, query) else {
                self.comparisons.remove(key);
                return;
            };
            self.start_fan_out(parts, &mut task).ask_origin(node, false);
            self.put_task(parts, client, task);
        }
    }
}
