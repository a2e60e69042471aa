//! Keeps a partial view from mistaking a copy for a second source.
//!
//! A backlog arrives newest first, and a feed's live facts overtake its loads. So a node can see a
//! copy of an event, and the other events of its origin, before it sees the original. If the origin
//! has restarted, the original is in the log of an earlier epoch.
//!
//! A decider looks up the copies in an announced backlog of its site. Other backlogs show only as
//! gaps in the logs.

use std::collections::BTreeSet;

use hmesh_correlate::{Contribution, Fact};
use hmesh_identity::{NodeId, SiteId};

use super::copy_budget::ITEMS_PER_UNIT;
use super::prover::{MAX_PROVEN_FACTS, Proving};
use crate::log::Position;
use crate::mesh::Mesh;

/// A backlog that another holder relays may pause this long.
const BACKLOG_PAUSE_MS: i64 = 3000;
/// How far the event times in one log are usually out of order.
const REORDERING_MS: i64 = 1000;
/// The newest of this many entries dates the start of a chunk, since any one may be a late event.
const DATING_ENTRY_COUNT: u8 = 3;
/// The facts read for one key and millisecond: 64 nodes' copies of all that an unflooded node has.
pub(super) const MAX_FACTS_PER_MS: usize = 4096;
/// The facts that a range query may read for each query of one millisecond that it replaces.
const MAX_RANGE_FACTS_PER_TIME: usize = 16;

/// The result of the last two-source test of a proven witness.
pub(super) enum SourceCheck {
    Confirmed,
    Pending { due_ms: i64 },
    SoleSource,
}

/// Whether a sole source of `facts` would be flooded, so that P1 lets its copies be ignored.
fn is_flood(facts: &[Fact]) -> bool {
    facts.len() > MAX_PROVEN_FACTS
}

impl Mesh {
    /// Whether one node of `site` has acknowledged all of `facts`, or the backlog in transit may yet
    /// show that.
    pub(super) fn may_have_sole_source(&mut self, site: SiteId, facts: &[Fact]) -> bool {
        self.is_receiving_backlog(site, BACKLOG_PAUSE_MS) && self.has_recent_gap(site, facts)
            || self.has_sole_source(site, facts)
    }

    /// Whether a decider must evaluate again later instead of proving the witness `facts`.
    pub(super) fn must_defer_witness(&mut self, facts: &[Fact]) -> bool {
        let site = self.identity.site;
        match self.lacks_announced_evidence() {
            _ if is_flood(facts) => false,
            true => self.has_sole_source(site, facts),
            false => self.may_restore_originals(facts) || self.may_have_sole_source(site, facts),
        }
    }

    /// Whether `facts` predate this process, and a mirror may be restoring their originals to a site
    /// that lost its disks. Such a backlog is not announced, and no member can answer a lookup.
    fn may_restore_originals(&self, facts: &[Fact]) -> bool {
        let started_unix_ms = self.unix_ms - self.clock_ms;
        (self.tree.unannounced_backlog_ms)
            .is_some_and(|received_ms| self.clock_ms - received_ms < BACKLOG_PAUSE_MS)
            && (facts.iter()).all(|fact| fact.contribution.time_ms < started_unix_ms)
    }

    /// Tests a proven witness against the announced evidence that this node lacks or lacked.
    pub(super) fn confirm_sources(&mut self, proving: &mut Proving) -> SourceCheck {
        let facts = &proving.witness.facts;
        if is_flood(facts) {
            return SourceCheck::Confirmed;
        }
        let may_have_new_copies = proving.is_from_partial_view || proving.copy_lookup.is_some();
        if may_have_new_copies && let Some(node) = self.find_sole_source(self.identity.site, facts)
        {
            // A compromised node can cause this too (P7), so the operator needs its name.
            let origin = self.membership.get_name(node);
            tracing::info!(
                rule = proving.rule.name(),
                origin,
                "copies from one origin cancelled a witness"
            );
            self.count_drop("witness_cancelled");
            return SourceCheck::SoleSource;
        }
        if proving.copy_lookup.is_none() {
            proving.copy_lookup = self.start_copy_lookup(facts);
        }
        (proving.copy_lookup.as_mut())
            .and_then(|lookup| self.advance_copy_lookup(lookup))
            .map_or(SourceCheck::Confirmed, |due_ms| SourceCheck::Pending {
                due_ms,
            })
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

    /// Returns every indexed fact of `site` that has one of `contributions`, and the units of work
    /// spent.
    pub(super) fn load_copies(
        &mut self,
        site: SiteId,
        contributions: &BTreeSet<&Contribution>,
    ) -> (Vec<Fact>, usize) {
        let Some(holding) = self.holdings.get_mut(&site) else {
            return (Vec::new(), 0);
        };
        let times: BTreeSet<_> = (contributions.iter())
            .map(|contribution| (&contribution.key, contribution.time_ms))
            .collect();
        let (mut copies, mut unit_count) = (Vec::new(), 0);
        let mut load_facts = |key, times_ms, limit| {
            let facts = holding.engine.load_facts(key, times_ms, limit);
            unit_count += 1 + facts.len() / ITEMS_PER_UNIT;
            facts
        };
        let is_copy = |fact: &Fact| contributions.contains(&fact.contribution);
        for key_times in Vec::from_iter(times).chunk_by(|left, right| left.0 == right.0) {
            // One query for the whole period is cheaper, unless the key has many other facts in it.
            if let [(key, first_ms), .., (_, last_ms)] = *key_times {
                let limit = key_times.len() * MAX_RANGE_FACTS_PER_TIME;
                let facts = load_facts(key, first_ms..last_ms + 1, limit);
                if facts.len() < limit {
                    copies.extend(facts.into_iter().filter(is_copy));
                    continue;
                }
            }
            for &(key, time_ms) in key_times {
                let facts = load_facts(key, time_ms..time_ms + 1, MAX_FACTS_PER_MS);
                copies.extend(facts.into_iter().filter(is_copy));
            }
        }
        (copies, unit_count)
    }

    fn has_sole_source(&mut self, site: SiteId, facts: &[Fact]) -> bool {
        self.find_sole_source(site, facts).is_some()
    }

    /// Only copies under a valid head count, so a forged one cancels nothing.
    fn find_sole_source(&mut self, site: SiteId, facts: &[Fact]) -> Option<NodeId> {
        let mut nodes: Option<BTreeSet<u64>> = None;
        let mut copies = Vec::new();
        for Fact { contribution, .. } in facts {
            let (mut equal, _) = self.load_copies(site, &[contribution].into());
            equal.retain(|copy| {
                (nodes.as_ref()).is_none_or(|nodes| nodes.contains(&copy.source.node))
            });
            if equal.is_empty() {
                return None;
            }
            nodes = Some(equal.iter().map(|copy| copy.source.node).collect());
            copies.extend(equal);
        }
        nodes.into_iter().flatten().map(NodeId).find(|node| {
            let mut own_copies = copies.iter().filter(|copy| copy.source.node == node.0);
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
