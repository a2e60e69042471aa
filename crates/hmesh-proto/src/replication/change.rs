//! Passing new log entries, local or received, to the roles that use them and to subscribers.

use crate::api::ConnectionId;
use crate::fleet::is_vessel_node;
use crate::link::Urgency;
use crate::log::{Appended, LogId, Position, Stream};
use crate::mesh::Mesh;
use crate::wire::Priority;

/// A contribution with at least this share of its threshold travels ahead of the pace: few of them
/// make an episode.
const SIGNIFICANT_SHARE: f64 = 1.0 / 32.0;
/// The engine is faster with many facts of each rule. This many take 50 KB.
const MAX_PENDING_FACTS: usize = 448;

impl Mesh {
    /// Applies and forwards a change to a log, made by this node or received from `source`.
    pub(crate) fn handle_change(
        &mut self,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
    ) {
        self.apply_change(change, source, priority);
        self.index_pending_facts();
    }

    /// Like [`Self::handle_change`], but the caller must call [`Self::index_pending_facts`] after
    /// its last change.
    pub(super) fn apply_change(
        &mut self,
        change: &Appended,
        source: Option<ConnectionId>,
        priority: Priority,
    ) {
        if !self.can_extend_pending_facts(change.chunk.log) {
            self.index_pending_facts();
        }
        let stream = change.chunk.log.stream;
        let mut urgency = Urgency::Routine;
        if let Some(holding) = self.holdings.get_mut(&change.chunk.log.site) {
            match priority {
                Priority::Backlog => holding.backlog_active_ms = self.clock_ms,
                Priority::Live if stream.is_evidence() => {
                    holding.upstream = source;
                    // An episode waits for a requested release, and then for its head.
                    if stream == Stream::Flood
                        && (holding
                            .release_relay
                            .iter_open_requests(self.clock_ms)
                            .next())
                        .is_some()
                    {
                        urgency = Urgency::Significant;
                    }
                    // Mirrors announce no backlog, but relay the last chunk of each log ahead of it.
                    if change.chunk.log.site != self.identity.site && self.logs.follows_gap(change)
                    {
                        holding.backlog_active_ms = self.clock_ms;
                    }
                }
                Priority::Live => {}
            }
        }
        if (stream, priority) == (Stream::Evidence, Priority::Backlog)
            && self.is_own_site(change.chunk.log.site)
            && !self.lacks_announced_evidence()
        {
            self.tree.unannounced_backlog_ms = Some(self.clock_ms);
        }
        if stream.is_evidence() {
            let mut facts = std::mem::take(&mut self.logs.pending_facts);
            let pending_count = facts.len();
            self.logs
                .read_facts_into(change.chunk, change.offsets.clone(), &mut facts);
            let may_be_urgent = stream == Stream::Evidence && priority == Priority::Live;
            for fact in &facts[pending_count..] {
                if may_be_urgent
                    && self
                        .rules
                        .get_rule(fact.contribution.key.rule)
                        .is_some_and(|rule| {
                            let share = rule.get_significance(&fact.contribution);
                            share >= SIGNIFICANT_SHARE
                                && self.subscriptions.hot_keys.admit_urgent_share(
                                    &fact.contribution.key,
                                    share,
                                    self.clock_ms,
                                )
                        })
                {
                    urgency = Urgency::Significant;
                }
                self.feed_fact(
                    fact,
                    if stream == Stream::Flood {
                        Priority::Backlog
                    } else {
                        priority
                    },
                    urgency,
                );
                if self.is_own_site(change.chunk.log.site) {
                    self.decider
                        .late_arrivals
                        .record_arrival(fact, priority, self.unix_ms);
                }
            }
            self.logs.pending_facts = facts;
            if urgency == Urgency::Significant && is_vessel_node(&self.identity) {
                self.gateway.record_urgent_chunk(change.chunk);
            }
            if change.offsets.is_empty() && !self.is_own_site(change.chunk.log.site) {
                // A head that arrives alone may be one that another mirror waits for.
                urgency = Urgency::Significant;
            }
        } else if stream != Stream::Withheld {
            urgency = Urgency::Immediate;
            for (position, entry) in self.logs.read_entries(change.chunk, change.offsets.clone()) {
                match stream {
                    Stream::Control => self.handle_control_entry(position, &entry),
                    Stream::Settlement => self.handle_settlement_entry(position.log.site, &entry),
                    _ => self.handle_verdict_entry(position, &entry, priority),
                }
            }
        }
        self.forward_change(change, source, priority, urgency);
        self.schedule_sync(crate::durability::REPLICA_SYNC_MS);
    }

    /// Whether the new entries of `log` can be indexed together with the pending facts.
    fn can_extend_pending_facts(&self, log: LogId) -> bool {
        let classify_log = |log: LogId| (log.site, log.origin == self.identity.node);
        let facts = &self.logs.pending_facts;
        // A fact may be authentic and just discarded, so its retraction must precede its restoration.
        log.stream.is_evidence()
            && self.logs.discarded_facts.is_empty()
            && facts.len() < MAX_PENDING_FACTS
            && facts.first().is_none_or(|fact| {
                classify_log(Position::from(fact.source).log) == classify_log(log)
            })
    }

    /// Indexes the pending facts, and then retracts the facts that were discarded after them.
    pub(super) fn index_pending_facts(&mut self) {
        let mut facts = std::mem::take(&mut self.logs.pending_facts);
        if let Some(first) = facts.first() {
            self.index_facts(Position::from(first.source).log, &facts);
        }
        facts.clear();
        self.logs.pending_facts = facts;
        self.retract_discarded_facts();
    }
}
