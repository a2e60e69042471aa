//! A holder's side of one feed.
//!
//! Every batch carries states of counters that only rise, so the stored records and the changes need
//! no order between them, and anything can be sent again.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_correlate::{CounterId, CounterMap, FULL_BATCH_BYTES, PARTITION_COUNT, SummaryUpdate};

use super::held::{ExportCursor, HeldSummaries};
use super::key_server::KeyServer;
use super::update_queue::UpdateQueue;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{Links, SiteStatusCursor, SubscriptionKey};
use crate::wire::{Message, Priority, SummaryReply};

const PREFIXES_PER_MESSAGE: usize = 4096;
/// The interval of [`SummaryReply::ReceivingBacklog`], well below a backlog's longest pause.
const BACKLOG_REPORT_INTERVAL_MS: i64 = 500;

/// The stored records that a feed has yet to send of some partitions.
struct Snapshot {
    partitions: Vec<u16>,
    /// The day in progress. It is `i32::MAX` while the decided episodes are being sent.
    day: i32,
    /// The last day to send.
    oldest_day: i32,
    /// The next partition whose decided episodes are sent.
    partition_index: usize,
    cursor: ExportCursor,
}

impl Snapshot {
    fn new(partitions: Vec<u16>, day: i32, oldest_day: i32) -> Self {
        Self {
            partitions,
            day,
            oldest_day,
            partition_index: 0,
            cursor: ExportCursor::default(),
        }
    }
}

pub struct ServedFeed {
    pub id: u64,
    pub keys: KeyServer,
    pub site_status: SiteStatusCursor,
    key: SubscriptionKey,
    partitions: Vec<u16>,
    counters: Vec<CounterId>,
    counter_map: CounterMap,
    /// The last one runs first.
    snapshots: Vec<Snapshot>,
    /// Changes, by [`Priority`].
    queues: [UpdateQueue; 2],
    /// The days whose changes a queue has dropped. They are sent whole once `snapshots` has ended.
    stale_days: BTreeSet<i32>,
    is_reported_complete: bool,
    is_reported_degraded: bool,
    next_backlog_report_ms: i64,
}

pub fn has_window(links: &Links, connection: ConnectionId, priority: Priority) -> bool {
    (links.get(connection)).is_some_and(|link| link.has_window(priority))
}

impl ServedFeed {
    /// Creates a feed without partitions.
    pub fn new(
        key: SubscriptionKey,
        id: u64,
        counters: Vec<CounterId>,
        held: &HeldSummaries,
    ) -> Self {
        Self {
            id,
            keys: KeyServer::default(),
            site_status: SiteStatusCursor::default(),
            key,
            partitions: Vec::new(),
            counter_map: held.table.map_counters(&counters),
            counters,
            snapshots: Vec::new(),
            queues: Default::default(),
            stale_days: BTreeSet::new(),
            is_reported_complete: false,
            is_reported_degraded: false,
            next_backlog_report_ms: 0,
        }
    }

    pub fn get_partitions(&self) -> &[u16] {
        &self.partitions
    }

    pub fn get_counters(&self) -> &[CounterId] {
        &self.counters
    }

    pub fn has_partition(&self, partition: u16) -> bool {
        self.partitions.binary_search(&partition).is_ok()
    }

    pub fn has_snapshot(&self) -> bool {
        !self.snapshots.is_empty() || !self.stale_days.is_empty()
    }

    /// Whether [`Self::run_slice`] may have something to send.
    pub fn has_work(&self) -> bool {
        self.has_snapshot() || self.keys.has_work()
    }

    fn start_snapshot(&mut self, partitions: Vec<u16>) {
        if !partitions.is_empty() {
            (self.snapshots).push(Snapshot::new(partitions, i32::MAX, i32::MIN));
        }
    }

    fn restart_snapshot(&mut self) {
        (self.snapshots, self.queues, self.stale_days) = Default::default();
        self.start_snapshot(self.partitions.clone());
    }

    pub fn set_partitions(&mut self, partitions: Vec<u16>) {
        let mut added = partitions.clone();
        added.retain(|partition| !self.has_partition(*partition));
        self.partitions = partitions;
        self.start_snapshot(added);
        if self.snapshots.len() > usize::from(PARTITION_COUNT) {
            self.restart_snapshot();
        }
    }

    pub fn handle_new_rules(&mut self, context: &Context, held: &HeldSummaries) {
        self.counter_map = held.table.map_counters(&self.counters);
        // A record that was saturated under the former pack may now change again.
        self.restart_snapshot();
        self.keys.handle_new_rules(&context.rules);
    }

    pub fn queue_update(&mut self, update: SummaryUpdate, priority: Priority) {
        self.queues[priority as usize].push_update(update, &mut self.stale_days);
    }

    /// Returns the next messages of the newest snapshot.
    fn advance_snapshot(
        &mut self,
        context: &mut Context,
        held: &mut HeldSummaries,
        replicas: &Replicas,
    ) -> Vec<SummaryReply> {
        if self.snapshots.is_empty() {
            let days = std::mem::take(&mut self.stale_days).into_iter();
            (self.snapshots)
                .extend(days.map(|day| Snapshot::new(self.partitions.clone(), day, day)));
        }
        let (mut prefixes, mut batches) = (Vec::new(), vec![Vec::new()]);
        while let Some(snapshot) = self.snapshots.last_mut()
            && batches.iter().map(Vec::len).sum::<usize>() + size_of_val(&prefixes[..])
                < FULL_BATCH_BYTES
        {
            if snapshot.day != i32::MAX {
                let selection = (snapshot.day, &snapshot.partitions[..], &mut snapshot.cursor);
                if held.export_slice(context, selection, &self.counter_map, &mut batches) {
                    continue;
                }
            } else if let Some(&partition) = snapshot.partitions.get(snapshot.partition_index) {
                snapshot.partition_index += 1;
                let ids = replicas.verdicts.iter_decided(self.key.0, partition);
                prefixes.extend(ids.filter_map(|id| id.first_chunk().copied()));
                continue;
            }
            match held.table.find_day_before(snapshot.day) {
                Some(day) if day >= snapshot.oldest_day => {
                    (snapshot.day, snapshot.cursor) = (day, ExportCursor::default())
                }
                _ => drop(self.snapshots.pop()),
            }
        }
        let decided =
            (prefixes.chunks(PREFIXES_PER_MESSAGE)).map(|ids| SummaryReply::Decided(ids.to_vec()));
        batches.retain(|batch| !batch.is_empty());
        let records = (batches.into_iter())
            .map(|batch| SummaryReply::Records(Priority::Backlog, batch.into()));
        decided.chain(records).collect()
    }

    pub fn send_reply(&self, links: &mut Links, reply: SummaryReply) {
        let (site, connection) = self.key;
        links.send(connection, Message::SummaryReply(site, self.id, reply));
    }

    /// Tells the owner that old evidence of its partitions is arriving, which a saturated record would hide.
    pub fn report_backlog(&mut self, links: &mut Links) {
        if links.clock_ms >= self.next_backlog_report_ms {
            self.next_backlog_report_ms = links.clock_ms + BACKLOG_REPORT_INTERVAL_MS;
            self.send_reply(links, SummaryReply::ReceivingBacklog);
        }
    }

    /// Answers one request for verdicts or for a page. Returns whether it could.
    pub fn answer_request(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        let (site, connection) = self.key;
        let replies = [Priority::Live, Priority::Backlog]
            .into_iter()
            .find_map(|priority| {
                has_window(&context.links, connection, priority).then_some(())?;
                (self.keys.poll_page(context, replicas, site, priority))
                    .map(|page| vec![page])
                    .or_else(|| {
                        (self.keys).poll_verdicts(&mut context.logs, replicas, site, priority)
                    })
            });
        let has_answered = replies.is_some();
        for reply in replies.into_iter().flatten() {
            self.send_reply(&mut context.links, reply);
        }
        has_answered
    }

    /// Sends the queued facts and changes that the link has room for. Returns whether there were any.
    pub fn flush_queues(&mut self, links: &mut Links, priority: Priority) -> bool {
        let mut has_sent = false;
        while has_window(links, self.key.1, priority) {
            let queue = &mut self.queues[priority as usize];
            let reply = self.keys.poll_new_facts(priority).or_else(|| {
                let mut updates = queue.pop_updates();
                let batch =
                    (!updates.is_empty()).then(|| self.counter_map.encode_updates(&mut updates));
                Some(SummaryReply::Records(priority, batch?.into()))
            });
            let Some(reply) = reply else { break };
            self.send_reply(links, reply);
            has_sent = true;
        }
        has_sent
    }

    /// Answers some requests, and sends a part of a snapshot. Returns whether it sent anything.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        held: &mut HeldSummaries,
    ) -> bool {
        const ANSWERS_PER_SLICE: usize = 8;
        /// About as long as a slice of any other bulk work.
        const BATCHES_PER_SLICE: usize = 6;
        let (site, connection) = self.key;
        let answers = (0..ANSWERS_PER_SLICE).take_while(|_| self.answer_request(context, replicas));
        let has_answered = answers.count() > 0;
        let can_advance = |feed: &Self, links: &Links| {
            feed.has_snapshot() && has_window(links, connection, Priority::Backlog)
        };
        // Without the list of decided episodes, the owner would decide them again.
        if !can_advance(self, &context.links) || !replicas.verdicts.is_listed(site) {
            return has_answered;
        }
        for _ in 0..BATCHES_PER_SLICE {
            if can_advance(self, &context.links) {
                for reply in self.advance_snapshot(context, held, replicas) {
                    self.send_reply(&mut context.links, reply);
                }
            }
        }
        self.report_state(context, replicas, held);
        true
    }

    /// Tells the owner if this node has become degraded or recovered, and if the records that it has
    /// been sent have become complete or incomplete.
    pub fn report_state(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        held: &HeldSummaries,
    ) {
        let has_all_records = !held.is_replaying()
            && self.counter_map.count_counters() == self.counters.len()
            && context.logs.has_history_from(i64::MIN);
        let is_degraded = !has_all_records || !replicas.is_indexed(self.key.0);
        if std::mem::replace(&mut self.is_reported_degraded, is_degraded) != is_degraded {
            self.send_reply(&mut context.links, SummaryReply::Degraded(is_degraded));
        }
        let is_complete = has_all_records
            && !self.has_snapshot()
            && (self.is_reported_complete || self.queues[Priority::Backlog as usize].is_empty());
        if std::mem::replace(&mut self.is_reported_complete, is_complete) != is_complete {
            self.send_reply(&mut context.links, SummaryReply::Complete(is_complete));
        }
    }
}
