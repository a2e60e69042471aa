//! Keeps a partial view from mistaking a copy for a second source.
//!
//! A backlog arrives newest first, and a feed's live facts overtake its loads. So a node can see a
//! copy of an event, and the other events of its origin, before it sees the original.

use std::collections::BTreeSet;

use hmesh_correlate::Fact;
use hmesh_identity::SiteId;

use crate::link::is_dialled;
use crate::log::{Position, Stream};
use crate::mesh::Mesh;
use crate::sync::get_site_keys;

/// A backlog that another holder relays may pause this long.
const BACKLOG_PAUSE_MS: i64 = 3000;
/// The same inside a site, without the slack for overload.
const SITE_BACKLOG_PAUSE_MS: i64 = 1000;
/// P1 lets a decider ignore a copy that is younger than this.
const RECENT_COPY_MS: u64 = 5000;
/// How far the event times in one log are usually out of order.
const REORDERING_MS: i64 = 1000;
/// The newest of this many entries dates the start of a chunk, since any one may be a late event.
const DATING_ENTRY_COUNT: u8 = 3;
const MAX_COPIES: usize = 64;

impl Mesh {
    /// Whether one node of `site` has acknowledged all of `facts`, or the backlog in transit may yet
    /// show that.
    pub(super) fn may_have_sole_source(&mut self, site: SiteId, facts: &[Fact]) -> bool {
        self.is_receiving_backlog(site, BACKLOG_PAUSE_MS) && self.has_recent_gap(site, facts)
            || self.has_sole_source(site, facts)
    }

    /// Whether the backlog of this node's site may hold a copy of each of `facts` that P1 forbids ignoring.
    /// Those copies can be in any log, so no gap needs to show. A recent event rules them out.
    pub(super) fn may_backlog_hold_copies(&self, facts: &[Fact]) -> bool {
        let is_recent =
            |fact: &Fact| fact.contribution.time_ms.abs_diff(self.unix_ms) < RECENT_COPY_MS;
        !facts.iter().any(is_recent)
            && self.is_receiving_backlog(
                self.identity.site,
                SITE_BACKLOG_PAUSE_MS + self.links.slack_ms,
            )
    }

    fn is_receiving_backlog(&self, site: SiteId, pause_ms: i64) -> bool {
        let mut subscriptions = self.subscriptions.inbound.range(get_site_keys(site));
        subscriptions.any(|(key, inbound)| {
            !inbound.is_caught_up()
                && inbound
                    .purpose
                    .carries_stream(Stream::Evidence, is_dialled(key.1))
        }) || (self.holdings.get(&site))
            .is_some_and(|holding| self.clock_ms - holding.backlog_active_ms < pause_ms)
    }

    /// Whether a log of one of `facts` lacks entries from the period that they span.
    fn has_recent_gap(&mut self, site: SiteId, facts: &[Fact]) -> bool {
        let oldest_ms = facts.iter().map(|fact| fact.contribution.time_ms).min();
        let sources = facts.iter().map(|fact| fact.source);
        sources
            .filter(|source| source.site == site.0)
            .any(|source| {
                let Position { log, sequence } = source.into();
                let held = self
                    .logs
                    .held
                    .intersect(log, 0..sequence.saturating_add(1))
                    .next_back();
                held.filter(|held| held.start > 0).is_some_and(|held| {
                    let chunk = Position {
                        log,
                        sequence: held.start,
                    }
                    .get_chunk();
                    let first_facts = self.logs.read_facts(chunk, 0..DATING_ENTRY_COUNT);
                    (first_facts.iter())
                        .any(|fact| Some(fact.contribution.time_ms + REORDERING_MS) >= oldest_ms)
                })
            })
    }

    /// Only copies under a valid head count, so a forged one cancels nothing.
    fn has_sole_source(&mut self, site: SiteId, facts: &[Fact]) -> bool {
        let Some(holding) = self.holdings.get_mut(&site) else {
            return false;
        };
        let mut nodes: Option<BTreeSet<u64>> = None;
        let mut copies = Vec::new();
        for Fact { contribution, .. } in facts {
            let times_ms = contribution.time_ms..contribution.time_ms + 1;
            let mut equal = holding
                .engine
                .load_facts(&contribution.key, times_ms, MAX_COPIES);
            equal.retain(|copy| {
                copy.contribution == *contribution
                    && nodes
                        .as_ref()
                        .is_none_or(|nodes| nodes.contains(&copy.source.node))
            });
            if equal.is_empty() {
                return false;
            }
            nodes = Some(equal.iter().map(|copy| copy.source.node).collect());
            copies.extend(equal);
        }
        nodes.into_iter().flatten().any(|node| {
            let mut own_copies = copies.iter().filter(|copy| copy.source.node == node);
            own_copies.all(|copy| self.is_authentic(copy))
        })
    }

    fn is_authentic(&mut self, fact: &Fact) -> bool {
        let position = Position::from(fact.source);
        !self.logs.build_proof([position]).chunks.is_empty()
            && !self.logs.is_discredited(position)
            && self.read_facts_at(&[position]) == [fact.clone()]
    }

    pub(super) fn read_facts_at(&mut self, positions: &[Position]) -> Vec<Fact> {
        let mut facts = Vec::new();
        for position in positions {
            if position.log.stream.is_evidence() && self.logs.held.contains(*position) {
                let offset = position.get_offset();
                facts.extend(
                    self.logs
                        .read_facts(position.get_chunk(), offset..offset + 1),
                );
            }
        }
        facts
    }
}
