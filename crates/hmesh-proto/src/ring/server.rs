//! A holder's side of a feed. Facts travel without proofs; an owner asks for those of the few that
//! it uses in a verdict.

use std::collections::VecDeque;

use hmesh_correlate::{Contribution, Fact, PARTITION_COUNT, ScanCursor, ScanQuery};
use hmesh_identity::SiteId;

use crate::api::ConnectionId;
use crate::fleet::PresenceCursor;
use crate::link::{Links, Urgency};
use crate::log::{Coverage, LogId, Position, Stream};
use crate::mesh::Mesh;
use crate::replication::{SubscriptionKey, get_site_keys};
use crate::wire::{Checkpoint, FeedReply, FeedRequest, Message, Priority, Selector};

/// An owner that falls this far behind loses its link, and resumes from its last checkpoint.
const MAX_QUEUED_FACTS: usize = 100_000;
const MAX_QUEUED_LOADS: usize = 2048;
const FACTS_PER_MESSAGE: usize = 2048;
const CHUNKS_PER_SLICE: usize = 64;
/// A resumed feed reads this many missing entries from the logs in any case.
const MIN_INDEX_RESUME_ENTRIES: u64 = 4096;
/// About the facts of a port that an owner's horizons select at the reference load.
const MAX_LOG_RESUME_ENTRIES: u64 = 250_000;
const VERDICTS_PER_SLICE: usize = 8;
const SCAN_PAUSE_MS: i64 = 3000;
const UNSETTLED_RESOLUTION_MS: i64 = 60_000;

enum Scan {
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

#[derive(Default)]
pub struct ServedFeed {
    pub presence: PresenceCursor,
    selector: Selector,
    /// New facts, by [`Priority`].
    queues: [Vec<Fact>; 2],
    scans: VecDeque<(u64, Scan)>,
    /// When a scan last advanced.
    scanned_ms: i64,
    checkpoint_cursor: u64,
    requested_checkpoint: Option<u64>,
    reported_unsettled_ms: Option<i64>,
}

impl ServedFeed {
    /// Whether a scan is in progress. One whose owner has stopped reading does not count.
    pub fn is_scan_recent(&self, clock_ms: i64) -> bool {
        !self.scans.is_empty() && clock_ms - self.scanned_ms < SCAN_PAUSE_MS
    }
}

impl Selector {
    fn is_valid(&self) -> bool {
        self.partitions.is_sorted_by(|left, right| left < right)
            && self
                .partitions
                .last()
                .is_none_or(|last| *last < PARTITION_COUNT)
            && self
                .horizons_ms
                .is_sorted_by(|left, right| left.0 < right.0)
    }

    fn selects(&self, partition: u16, contribution: &Contribution) -> bool {
        self.partitions.binary_search(&partition).is_ok()
            && (self
                .horizons_ms
                .binary_search_by_key(&contribution.key.rule, |(rule, _)| *rule))
            .is_ok_and(|index| {
                self.reach_ms.contains(
                    &contribution
                        .time_ms
                        .saturating_add(self.horizons_ms[index].1),
                )
            })
    }

    fn build_query(&self) -> ScanQuery {
        let ranges = self.horizons_ms.iter().map(|(rule, horizon_ms)| {
            (
                *rule,
                self.reach_ms.start.saturating_sub(*horizon_ms)
                    ..self.reach_ms.end.saturating_sub(*horizon_ms),
            )
        });
        ScanQuery {
            partitions: self.partitions.clone(),
            ranges: ranges.collect(),
        }
    }
}

fn is_fed_log(log: LogId) -> bool {
    log.stream.is_evidence() || log.stream == Stream::Verdict
}

fn send_facts(links: &mut Links, connection: ConnectionId, priority: Priority, facts: &[Fact]) {
    for facts in facts.chunks(FACTS_PER_MESSAGE) {
        let Some(link) = links.get_mut(connection) else {
            return;
        };
        let mut batch = Vec::new();
        facts.iter().for_each(|fact| {
            link.flows[priority as usize]
                .encoder
                .put_fact(fact, &mut batch)
        });
        links.send(connection, Message::Facts(priority, batch.into()));
    }
}

impl Mesh {
    pub(crate) fn handle_feed_request(&mut self, key: SubscriptionKey, request: FeedRequest) {
        let (site, connection) = key;
        if let FeedRequest::Subscribe(selector) | FeedRequest::Load { selector, .. } = &request
            && !(selector.is_valid() && self.may_hold_site(site))
        {
            return self.reject_link(connection, "feed_refused");
        }
        if let FeedRequest::Subscribe(_) = request {
            self.open_holding(site);
            self.open_ledger(site);
            self.feeds.entry(key).or_default();
            self.request_reconciliation();
        }
        let Some(feed) = self.feeds.get_mut(&key) else {
            return;
        };
        match request {
            FeedRequest::Subscribe(selector) => feed.selector = selector,
            FeedRequest::Unsubscribe => drop(self.feeds.remove(&key)),
            _ if feed.scans.len() >= MAX_QUEUED_LOADS => {
                self.reject_link(connection, "feed_overflow")
            }
            FeedRequest::Load { id, selector } => feed
                .scans
                .push_back((id, Scan::Waiting(selector, Coverage::default()))),
            FeedRequest::Resume { id, covered } => {
                let mut missing = self.logs.select_held(site, is_fed_log);
                let selected_count = missing.count_entries() / u64::from(PARTITION_COUNT)
                    * feed.selector.partitions.len() as u64;
                missing.subtract(&covered);
                // The logs hold all partitions, and the index all times.
                if missing.count_entries()
                    > selected_count.clamp(MIN_INDEX_RESUME_ENTRIES, MAX_LOG_RESUME_ENTRIES)
                {
                    return feed
                        .scans
                        .push_back((id, Scan::Waiting(feed.selector.clone(), covered)));
                }
                let mut verdicts = self.verdicts.select_positions(site, &feed.selector);
                verdicts.retain(|position| missing.contains(*position));
                let missing = missing
                    .iter()
                    .filter(|(log, _)| log.stream.is_evidence())
                    .collect();
                feed.scans.push_back((id, Scan::Logs { verdicts, missing }));
            }
            FeedRequest::Checkpoint { id } => {
                feed.requested_checkpoint = Some(id);
                self.links.schedule_flush(connection, Urgency::Routine);
            }
        }
    }

    /// Queues a new fact for the owners of its partition.
    pub(crate) fn feed_fact(&mut self, fact: &Fact, priority: Priority, urgency: Urgency) {
        let mut partition = None;
        let mut overflowed = None;
        for ((_, connection), feed) in self
            .feeds
            .range_mut(get_site_keys(SiteId(fact.source.site)))
        {
            let partition = *partition.get_or_insert_with(|| fact.contribution.key.get_partition());
            if feed.selector.selects(partition, &fact.contribution) {
                let queue = &mut feed.queues[priority as usize];
                queue.push(fact.clone());
                overflowed = overflowed.or((queue.len() > MAX_QUEUED_FACTS).then_some(*connection));
                self.links.schedule_flush(
                    *connection,
                    if queue.len() >= FACTS_PER_MESSAGE {
                        Urgency::Immediate
                    } else {
                        urgency
                    },
                );
            }
        }
        if let Some(connection) = overflowed {
            self.reject_link(connection, "feed_overflow");
        }
    }

    /// Sends a new verdict of `site` to the owners of `partition`, so that they need not decide.
    pub(crate) fn feed_verdict(
        &mut self,
        site: SiteId,
        partition: u16,
        verdict: &[u8],
        priority: Priority,
    ) {
        for ((_, connection), feed) in self.feeds.range(get_site_keys(site)) {
            let has_window = self
                .links
                .get(*connection)
                .is_some_and(|link| link.has_window(priority));
            if has_window && feed.selector.partitions.binary_search(&partition).is_ok() {
                self.links.send(
                    *connection,
                    Message::FeedReply(site, FeedReply::Verdict(priority, verdict.to_vec().into())),
                );
            }
        }
    }

    /// Sends the queued facts of the feeds on `connection`, and then any requested checkpoint.
    pub(crate) fn flush_feeds(&mut self, connection: ConnectionId, priority: Priority) -> bool {
        let mut has_sent = false;
        for (site, holding) in &self.holdings {
            let has_window = self
                .links
                .get(connection)
                .is_some_and(|link| link.has_window(priority));
            let Some(feed) = self
                .feeds
                .get_mut(&(*site, connection))
                .filter(|_| has_window)
            else {
                continue;
            };
            let facts = std::mem::take(&mut feed.queues[priority as usize]);
            send_facts(&mut self.links, connection, priority, &facts);
            has_sent |= !facts.is_empty();
            // The channels overtake each other, so a checkpoint goes on both, behind all facts.
            if let Some(id) = feed
                .requested_checkpoint
                .take_if(|_| feed.queues.iter().all(Vec::is_empty))
            {
                let is_first = feed.checkpoint_cursor == 0;
                let changed = self
                    .logs
                    .select_changed(*site, &mut feed.checkpoint_cursor, |log| {
                        log.stream.is_evidence()
                    });
                let is_split =
                    *site == self.identity.site && self.membership.view.get_minority().is_some();
                // Each side of a cut mirrors the other's shore sites, and must not settle without them.
                let is_shore_mirror =
                    *site != self.identity.site && self.directory.is_shore_site(*site);
                let checkpoint = Checkpoint {
                    id,
                    changed,
                    is_first,
                    is_complete: holding.is_synchronized && !is_split && !is_shore_mirror,
                };
                self.links.send(
                    connection,
                    Message::FeedReply(*site, FeedReply::Loaded { id }),
                );
                self.links.send(
                    connection,
                    Message::FeedReply(*site, FeedReply::Checkpoint(checkpoint)),
                );
            }
        }
        has_sent
    }

    pub(crate) fn report_unsettled_times(&mut self) {
        for ((site, connection), feed) in &mut self.feeds {
            // Until it has the settlement logs, a new holder takes everything for unsettled.
            let holding = self
                .holdings
                .get(site)
                .filter(|holding| holding.has_settlements);
            let Some(oldest_ms) =
                holding.and_then(|holding| holding.ledger.as_ref()?.get_oldest_unsettled_ms())
            else {
                continue;
            };
            let oldest_ms = oldest_ms - oldest_ms.rem_euclid(UNSETTLED_RESOLUTION_MS);
            if feed.reported_unsettled_ms.replace(oldest_ms) != Some(oldest_ms) {
                self.links.send(
                    *connection,
                    Message::FeedReply(*site, FeedReply::Unsettled { oldest_ms }),
                );
            }
        }
    }

    /// Advances one scan, taking the feeds in turn. Returns whether it found one to advance.
    pub(crate) fn run_feed_work(&mut self) -> bool {
        let is_runnable = |(key, feed): &(&SubscriptionKey, &ServedFeed)| {
            !feed.scans.is_empty()
                && self.is_indexed(key.0)
                && self
                    .links
                    .get(key.1)
                    .is_some_and(|link| link.has_window(Priority::Backlog))
        };
        let runnable = self.feeds.iter().filter(is_runnable).map(|(key, _)| *key);
        let Some(key) = runnable.min_by_key(|key| (Some(*key) <= self.last_scanned_feed, *key))
        else {
            return false;
        };
        self.last_scanned_feed = Some(key);
        self.advance_scan(key);
        true
    }

    fn advance_scan(&mut self, key: SubscriptionKey) -> Option<()> {
        let (site, connection) = key;
        let feed = self.feeds.get_mut(&key)?;
        feed.scanned_ms = self.clock_ms;
        let (id, scan) = feed.scans.front_mut()?;
        let facts = match scan {
            Scan::Waiting(selector, covered) => {
                let verdicts = self.verdicts.select_positions(site, selector);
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
                    if let Some(verdict) = self.logs.read_entry(position) {
                        let reply = FeedReply::Verdict(Priority::Backlog, verdict.into());
                        self.links.send(connection, Message::FeedReply(site, reply));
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
                let engine = &mut self.holdings.get_mut(&site)?.engine;
                let facts = engine.scan_facts(query, cursor, FACTS_PER_MESSAGE);
                if engine.is_damaged() {
                    // The scan starts again when the index has been rebuilt.
                    *cursor = ScanCursor::default();
                    return None;
                }
                facts.map(|mut facts| {
                    facts.retain(|fact| !covered.contains(fact.source.into()));
                    facts
                })
            }
            Scan::Logs { missing, .. } => (!missing.is_empty()).then(|| {
                let chunks = std::iter::from_fn(|| missing.pop_chunk()).take(CHUNKS_PER_SLICE);
                let facts =
                    chunks.flat_map(|(chunk, offsets)| self.logs.read_facts(chunk, offsets));
                facts
                    .filter(|fact| {
                        feed.selector
                            .selects(fact.contribution.key.get_partition(), &fact.contribution)
                    })
                    .collect()
            }),
        };
        match facts {
            Some(facts) => send_facts(&mut self.links, connection, Priority::Backlog, &facts),
            None => {
                self.links.send(
                    connection,
                    Message::FeedReply(site, FeedReply::Loaded { id: *id }),
                );
                feed.scans.pop_front();
            }
        }
        Some(())
    }
}
