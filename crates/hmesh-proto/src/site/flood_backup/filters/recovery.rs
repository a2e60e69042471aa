//! Fetching this node's filters after the loss of its withheld logs, and matching events against them.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_correlate::EventId;
use hmesh_identity::NodeId;

use super::MAX_MESSAGE_BYTES;
use crate::context::Context;
use crate::site::flood_backup::rank_holders;
use crate::site::tree::require_member_link;
use crate::wire::{EventFilter, FilterId, Message, SiteMessage};

/// The holders were the first two live members in their order, so some further ones are asked too.
const ASKED_RANK_COUNT: usize = 6;
const ANSWER_TIMEOUT_MS: i64 = 30_000;
const MAX_RECOVERED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

pub enum FilterMatch {
    /// This node had none of the other events.
    Events(BTreeSet<EventId>),
    /// A member has yet to return its filters.
    Pending,
    /// A filter of the flood is missing.
    Unknown,
}

enum Request {
    Open {
        deadline_ms: i64,
        connection: Option<ConnectionId>,
    },
    Answered,
}

#[derive(Default)]
pub struct FilterRecovery {
    filters: BTreeMap<FilterId, EventFilter>,
    total_bytes: usize,
    requests: BTreeMap<NodeId, Request>,
}

impl FilterRecovery {
    /// Returns those of `events` that this node may have had in a flood with the flood log entries `published`.
    pub fn match_events(
        &mut self,
        context: &Context,
        published: &BTreeSet<EventId>,
        events: &BTreeSet<EventId>,
    ) -> FilterMatch {
        if self.covers_flood(published) {
            let matches = self
                .filters
                .values()
                .flat_map(|filter| filter.iter_matches(events));
            return FilterMatch::Events(matches.collect());
        }
        let mut is_pending = false;
        // The capable members may have been others.
        for prefers_capable in [true, false] {
            for node in rank_holders(context, prefers_capable)
                .into_iter()
                .take(ASKED_RANK_COUNT)
            {
                let request = self.requests.entry(node).or_insert(Request::Open {
                    deadline_ms: context.clock_ms + ANSWER_TIMEOUT_MS,
                    connection: None,
                });
                is_pending |= matches!(request, Request::Open { deadline_ms, .. } if context.clock_ms < *deadline_ms);
            }
        }
        if is_pending {
            FilterMatch::Pending
        } else {
            FilterMatch::Unknown
        }
    }

    /// Whether the filters have all of `published`, and no filter between two of those is missing.
    /// A flood log entry precedes each withheld event and one follows it, so they then have those too.
    fn covers_flood(&self, published: &BTreeSet<EventId>) -> bool {
        let (mut matched, mut runs) = (BTreeSet::new(), BTreeMap::new());
        for (&(run, index), filter) in &self.filters {
            for event in filter.iter_matches(published) {
                matched.insert(event);
                runs.entry(run).or_insert((index, index)).1 = index;
            }
        }
        matched == *published
            && runs.into_iter().all(|(run, (first, last))| {
                self.filters.range((run, first)..(run, last)).count() as u64 == last - first
            })
    }

    /// Sends each open request, again if its member has a new connection.
    pub fn reconcile_requests(&mut self, context: &mut Context) {
        for (node, request) in &mut self.requests {
            if let Request::Open { connection, .. } = request
                && context.membership.is_reachable(*node)
                && let Some(link) = require_member_link(context, *node)
                && connection.replace(link) != Some(link)
            {
                (context.links).send(link, Message::Site(SiteMessage::RequestFilters));
            }
        }
    }

    pub fn handle_filters(&mut self, member: NodeId, filters: Vec<EventFilter>) {
        let Some(request @ Request::Open { .. }) = self.requests.get_mut(&member) else {
            return;
        };
        *request = Request::Answered;
        for filter in filters.into_iter().filter(EventFilter::is_valid) {
            if self.total_bytes < MAX_RECOVERED_BYTES && !self.filters.contains_key(&filter.id) {
                self.total_bytes += filter.get_size_bytes();
                self.filters.insert(filter.id, filter);
            }
        }
    }
}
