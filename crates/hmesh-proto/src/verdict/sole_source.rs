//! Keeps a partial view from mistaking a copy for a second source.
//!
//! A backlog arrives newest first, and a feed's live facts overtake its loads. So a node can see a
//! copy of an event, and the other events of its origin, before it sees the original. If the origin
//! has restarted, the original is in the log of an earlier epoch.

use std::collections::BTreeSet;

use hmesh_correlate::Fact;
use hmesh_identity::SiteId;

use crate::log::Position;
use crate::mesh::Mesh;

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
    /// Those copies can be in any log, so no gap needs to show. Every copy of a recent event may be
    /// ignored, so only the node from which the witness has that event can be the sole source.
    pub(super) fn may_backlog_hold_copies(&self, facts: &[Fact]) -> bool {
        let mut recent_logs = (facts.iter())
            .filter(|fact| fact.contribution.time_ms.abs_diff(self.unix_ms) < RECENT_COPY_MS)
            .map(|fact| Position::from(fact.source).log);
        match recent_logs.next() {
            Some(log) => {
                recent_logs.all(|other| other.origin == log.origin)
                    && self.is_evidence_in_transit(log)
            }
            None => self.is_site_backlog_in_transit(),
        }
    }

    /// Whether a backlog of this node's site is arriving or has been announced.
    fn is_site_backlog_in_transit(&self) -> bool {
        let pause_ms = SITE_BACKLOG_PAUSE_MS + self.get_batch_delay_ms() + self.links.slack_ms;
        self.is_any_evidence_in_transit() || self.is_receiving_backlog(self.identity.site, pause_ms)
    }

    /// Whether a log of an origin of `facts` lacks entries from the period that they span.
    fn has_recent_gap(&mut self, site: SiteId, facts: &[Fact]) -> bool {
        let oldest_ms = facts.iter().map(|fact| fact.contribution.time_ms).min();
        let mut chunks_after_gaps = BTreeSet::new();
        for fact in facts.iter().filter(|fact| fact.source.site == site.0) {
            let position = Position::from(fact.source);
            for (log, held) in self.logs.held.iter_epochs(position.log) {
                let sequence = held.start;
                if sequence > 0 && (log != position.log || sequence <= position.sequence) {
                    chunks_after_gaps.insert(Position { log, sequence }.get_chunk());
                }
            }
        }
        chunks_after_gaps.into_iter().any(|chunk| {
            let first_facts = self.logs.read_facts(chunk, 0..DATING_ENTRY_COUNT);
            (first_facts.iter())
                .any(|fact| Some(fact.contribution.time_ms + REORDERING_MS) >= oldest_ms)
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
