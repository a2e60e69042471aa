//! Sending a feed's stored facts and verdicts, a slice at a time.

use std::ops::Bound;

use hmesh_correlate::{Fact, ScanCursor, ScanQuery};

use super::{FACTS_PER_MESSAGE, FeedServer, send_facts};
use crate::context::Context;
use crate::detect::replicas::{Replica, Replicas};
use crate::fleet::ring::selector::is_ring_fact;
use crate::link::{SubscriptionKey, Urgency};
use crate::log::{Coverage, Position};
use crate::wire::{FeedReply, Message, Priority, SelectedRule, Selector};

const MESSAGES_PER_SLICE: usize = 3;
const CHUNKS_PER_SLICE: usize = 64;
const VERDICTS_PER_SLICE: usize = 8;

pub(super) enum Scan {
    /// An index scan that has not started, and the positions that it omits.
    Waiting(Selector, Coverage),
    /// Sends the verdicts of the selected partitions, then their facts from the index.
    Index {
        covered: Coverage,
        verdicts: Vec<Position>,
        query: ScanQuery,
        cursor: ScanCursor,
    },
    /// Sends the selected verdicts and then facts at these positions.
    Logs {
        verdicts: Vec<Position>,
        missing: Coverage,
    },
}

impl Scan {
    /// Whether a rebuild of the index has yet to reach the selected times. Such a scan is not postponed,
    /// so that its owner does not count the site as loaded.
    fn is_awaiting_rebuild(&self, replica: &Replica) -> bool {
        let Self::Waiting(selector, _) = self else {
            return false;
        };
        let get_start_ms =
            |rule: &SelectedRule| selector.reach_ms.start.saturating_sub(rule.horizon_ms);
        (selector.rules.iter()).any(|rule| !replica.derivation.is_rebuilt_from(get_start_ms(rule)))
    }
}

impl FeedServer {
    /// Advances one scan, taking the feeds in turn. Returns whether it found one to advance.
    pub fn run_feed_work(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        let has_summary_work = self.summaries.run_feed_slice(context, replicas);
        let Some(key) = self.find_runnable_feed(context, replicas) else {
            return has_summary_work;
        };
        self.last_scanned_feed = Some(key);
        for _ in 0..MESSAGES_PER_SLICE {
            let has_window =
                (context.links.get(key.1)).is_some_and(|link| link.has_window(Priority::Backlog));
            if !has_window || self.advance_scan(context, replicas, key).is_none() {
                break;
            }
        }
        true
    }

    fn find_runnable_feed(
        &mut self,
        context: &Context,
        replicas: &Replicas,
    ) -> Option<SubscriptionKey> {
        let last = self.last_scanned_feed.or(self.scanning.last().copied())?;
        let later = self
            .scanning
            .range((Bound::Excluded(last), Bound::Unbounded));
        let mut finished = Vec::new();
        let runnable = later
            .chain(self.scanning.range(..=last))
            .copied()
            .find(|key| {
                let Some(feed) = (self.feeds.get_mut(key))
                    .filter(|feed| feed.scans.len() + feed.postponed.len() > 0)
                else {
                    finished.push(*key);
                    return false;
                };
                if let Some(replica) = replicas.get_replica(&key.0) {
                    feed.resume_postponed_scans(&context.rules, replica);
                }
                replicas.is_serving(key.0)
                    && (feed.scans.front().zip(replicas.get_replica(&key.0)))
                        .is_some_and(|((_, scan), replica)| !scan.is_awaiting_rebuild(replica))
                    && (context.links.get(key.1))
                        .is_some_and(|link| link.has_window(Priority::Backlog))
            });
        for key in finished {
            self.scanning.remove(&key);
        }
        runnable
    }

    fn advance_scan(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
    ) -> Option<()> {
        let (site, connection) = key;
        let feed = self.feeds.get_mut(&key)?;
        feed.scanned_ms = context.clock_ms;
        let (id, scan) = feed.scans.front_mut()?;
        let facts = match scan {
            Scan::Waiting(selector, covered) => {
                let is_indexed =
                    selector.build_index_test(&context.rules, replicas.get_replica(&site)?);
                let postponed = selector.split_off_rules(|rule| !is_indexed(rule));
                feed.postponed
                    .extend(postponed.map(|selector| (selector, covered.clone())));
                let verdicts = replicas.verdicts.select_positions(site, selector);
                *scan = Scan::Index {
                    covered: std::mem::take(covered),
                    verdicts,
                    query: selector.build_query(),
                    cursor: ScanCursor::default(),
                };
                Some(Vec::new())
            }
            Scan::Index { verdicts, .. } | Scan::Logs { verdicts, .. } if !verdicts.is_empty() => {
                for position in verdicts.drain(verdicts.len().saturating_sub(VERDICTS_PER_SLICE)..)
                {
                    if let Some(verdict) = context.logs.read_entry(position) {
                        let reply = FeedReply::Verdict(Priority::Backlog, verdict.into());
                        context
                            .links
                            .send(connection, Message::FeedReply(site, reply));
                    }
                }
                Some(Vec::new())
            }
            Scan::Index {
                covered,
                query,
                cursor,
                ..
            } => {
                let engine = replicas.get_engine(&site)?;
                let facts = engine.scan_facts(query, cursor, FACTS_PER_MESSAGE);
                if engine.is_damaged() {
                    // The scan starts again when the index has been rebuilt.
                    *cursor = ScanCursor::default();
                    return None;
                }
                facts.map(|mut facts| {
                    // The rules may have changed since the scan started.
                    facts.retain(|fact| {
                        !covered.contains(fact.source.into())
                            && feed
                                .selector
                                .find_rule(fact.contribution.key.rule)
                                .is_some()
                    });
                    facts
                })
            }
            Scan::Logs { missing, .. } => (!missing.is_empty()).then(|| {
                let chunks = std::iter::from_fn(|| missing.pop_chunk()).take(CHUNKS_PER_SLICE);
                let mut facts = Vec::new();
                for (chunk, offsets) in chunks {
                    context
                        .logs
                        .read_facts(&context.rules, chunk, offsets, &mut facts);
                }
                facts.retain(|Fact { contribution, .. }| {
                    feed.selector
                        .selects(contribution.key.get_partition(), contribution)
                });
                facts
            }),
        };
        match facts {
            Some(mut facts) => {
                facts.retain(|fact| is_ring_fact(context, fact));
                feed.withhold_doubtful_copies(context, &mut facts);
                send_facts(&mut context.links, connection, Priority::Backlog, &facts)
            }
            None => {
                match *id {
                    Some(id) => context.links.send(
                        connection,
                        Message::FeedReply(site, FeedReply::Loaded { id }),
                    ),
                    // A checkpoint may have waited for this scan.
                    None => context.links.schedule_flush(connection, Urgency::Routine),
                }
                feed.scans.pop_front();
            }
        }
        Some(())
    }
}
