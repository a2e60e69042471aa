//! The gateway's part: summarizing the evidence that waits, and sending that and the answers ahead of it.

use std::collections::VecDeque;

use hmesh_api::ConnectionId;
use hmesh_correlate::{PreviewDefaults, PreviewQueue, Rate, TokenBucket, VALID_TIMES_MS, get_day};

use super::answers::Answers;
use super::hash_counters;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::summaries::{ExportCursor, SummaryServer};
use crate::link::{Shares, Urgency};
use crate::log::{ChunkId, Coverage, LogStore, Position};
use crate::routing::get_role_index;
use crate::site::replication::Replicator;
use crate::timing::{DAY_MS, SATELLITE_ROUND_TRIP_MS};
use crate::wire::{Message, PreviewReply, PreviewRequest, PreviewUpdate, Priority};

/// A few entries wait this long while a new uplink gathers speed, and a preview would only delay them.
const START_DELAY_MS: i64 = 5000;
/// With this many waiting entries, a second of a 64 kbit/s link, one round trip is enough of a delay.
const QUICK_START_ENTRIES: u64 = 512;
/// A preview ends when no evidence has waited for this long.
const END_DELAY_MS: i64 = 10_000;
/// More evidence than this at once is a backlog, whose summaries must not delay those of new events.
const MAX_LIVE_ENTRIES: u64 = 2048;
/// About a second of reading. A longer backlog takes the stored summaries of its days, which also
/// count what the shore has.
const MAX_READ_ENTRIES: u64 = 1 << 18;
/// About 2 ms.
const CHUNKS_PER_SLICE: usize = 16;
/// Live records that wait this long are a flood, whose weakest are left to a default.
const SHEDDING_DELAY_MS: i64 = 1000;
/// After this time without shedding, weak records are listed again.
const SHEDDING_DURATION_MS: i64 = 20_000;
/// An owner evaluates all of its entities again for each change of the defaults.
const DEFAULTS_INTERVAL_MS: i64 = 1000;
/// A token is a millisecond at a quarter of the link's rate.
const LIVE_RECORD_RATE: Rate = Rate {
    interval_ms: 1,
    burst: 2000,
};
/// The limits of the records beyond the daily budget, by [`Priority`]. Each has the bytes of a second, and the
/// milliseconds of that rate which may be sent at once. Both allow about 86 MB a day.
///
/// Each new uplink repeats the stored records, which take up to about 3 MB. So half of their daily limit is
/// available at once, or the weakest keys of a backlog would wait for up to an hour after a failover.
const METERED_LIMITS: [(u32, i64); 2] = [(1000, 2_000_000), (500, DAY_MS)];
/// A quarter of a 64 kbit/s link.
const MIN_LIVE_BYTES_PER_SECOND: u32 = 2000;
/// The weights of stored facts and stored records.
const STORED_WEIGHTS: [u64; 2] = [4, 1];
/// While verdicts wait, the backlog gets this many bytes for each of the preview.
const VERDICT_WEIGHT: u64 = 7;
/// A requested chunk with a newer event may be on the path of a live alert.
const RECENT_CHUNK_MS: i64 = 60_000;
/// On a link with room, the chunks of so few live facts follow unasked, which saves their proof a round trip.
const MAX_PROVEN_AHEAD_FACTS: usize = 8;
/// An owner repeats its request for a proof, so those over this limit need no count.
const MAX_REQUESTED_CHUNKS: usize = 4096;

/// The limits of the records by [`Priority`], while the vessel is beyond its daily budget.
type MeteredBudgets<'a> = Option<&'a mut [TokenBucket; 2]>;

/// The stored summaries that have yet to be read.
struct StoredScan {
    first_day: i32,
    /// The day in progress, and the position in it.
    cursor: (i32, ExportCursor),
}

struct Preview {
    connection: ConnectionId,
    id: u64,
    counters_hash: u16,
    /// The evidence that waited at the last reconciliation, and when there last was any.
    waiting: Coverage,
    waiting_ms: i64,
    /// The waiting entries that have not been counted, by [`Priority`].
    unread: [Coverage; 2],
    scan: Option<StoredScan>,
    records: PreviewQueue,
    /// Those of [`PreviewSender::metered_budgets`] replace this beyond the daily budget.
    live_budget: TokenBucket,
    /// When no live record last waited, and when some were last shed.
    drained_ms: i64,
    shed_ms: i64,
    /// The last defaults and their time. `None` until the preview has been announced.
    sent_defaults: Option<(PreviewDefaults, i64)>,
    answers: Answers,
    /// Recent chunks, and then old ones.
    requested_chunks: [VecDeque<ChunkId>; 2],
    stored_shares: Shares<2>,
    /// The position of the backlog channel from which the preview may use it again.
    resume_bytes: u64,
}

/// Returns the day of the oldest event in the first chunk of each range of `entries`.
fn find_first_day(logs: &mut LogStore, entries: &Coverage) -> i32 {
    const MAX_READS: usize = 1024;
    let times_ms = entries.iter().take(MAX_READS).map(|(log, range)| {
        let index = log.get_chunk_index(range.start);
        logs.read_chunk(ChunkId { log, index }, |chunk| chunk.times.oldest_ms)
    });
    get_day(times_ms.fold(VALID_TIMES_MS.end, i64::min))
}

impl Preview {
    fn new(
        context: &mut Context,
        summaries: &mut SummaryServer,
        (connection, id): (ConnectionId, u64),
        waiting: &Coverage,
    ) -> Self {
        let plan = summaries.get_plan(context);
        let scan = (waiting.count_entries() > MAX_READ_ENTRIES).then(|| StoredScan {
            first_day: find_first_day(&mut context.logs, waiting),
            cursor: (i32::MAX, ExportCursor::default()),
        });
        tracing::debug!(entry_count = waiting.count_entries(), "starting a preview");
        Self {
            connection,
            id,
            counters_hash: hash_counters(&plan.list_counters()),
            waiting: scan.as_ref().map(|_| waiting.clone()).unwrap_or_default(),
            waiting_ms: context.clock_ms,
            unread: Default::default(),
            scan,
            records: PreviewQueue::new(plan),
            live_budget: TokenBucket::default(),
            drained_ms: context.clock_ms,
            shed_ms: context.clock_ms,
            sent_defaults: None,
            answers: Answers::default(),
            requested_chunks: Default::default(),
            stored_shares: Shares::new(STORED_WEIGHTS),
            resume_bytes: 0,
        }
    }

    fn set_waiting(&mut self, waiting: Coverage, clock_ms: i64) {
        let mut added = waiting.clone();
        added.subtract(&self.waiting);
        let priority = match added.count_entries() > MAX_LIVE_ENTRIES {
            true => Priority::Backlog,
            false => Priority::Live,
        };
        self.unread[priority as usize].extend(added.iter());
        self.waiting_ms = if waiting.is_empty() {
            self.waiting_ms
        } else {
            clock_ms
        };
        self.waiting = waiting;
    }

    /// Whether the stored records are still being collected, and so have no order yet.
    fn is_collecting(&self) -> bool {
        self.scan.is_some() || !self.unread[Priority::Backlog as usize].is_empty()
    }

    fn send_reply(&self, context: &mut Context, reply: PreviewReply) {
        let message = Message::PreviewReply(context.identity.site, self.id, reply);
        context.links.send(self.connection, message);
    }

    fn send_update(&self, context: &mut Context, update: PreviewUpdate) {
        self.send_reply(context, PreviewReply::Update(self.counters_hash, update));
    }

    /// Sheds the live records that the link cannot carry, and sends the defaults if they have changed.
    fn reconcile_defaults(&mut self, context: &mut Context) {
        let clock_ms = context.clock_ms;
        if !self.records.has_records(true) {
            self.drained_ms = clock_ms;
        }
        if clock_ms - self.drained_ms > context.links.scale_delay(SHEDDING_DELAY_MS) {
            self.records.shed_live_records();
            (self.drained_ms, self.shed_ms) = (clock_ms, clock_ms);
        } else if clock_ms - self.shed_ms > SHEDDING_DURATION_MS {
            self.records.resume_live_records();
        }
        let defaults = self.records.get_defaults();
        if (self.sent_defaults.as_ref()).is_none_or(|(sent, sent_ms)| {
            sent != defaults && clock_ms - sent_ms >= DEFAULTS_INTERVAL_MS && self.scan.is_none()
        }) {
            self.send_update(context, PreviewUpdate::Defaults(defaults.clone()));
            self.sent_defaults = Some((defaults.clone(), clock_ms));
        }
    }

    /// Counts some of the unread entries, the live ones first. Returns whether there were any.
    fn count_entries(&mut self, context: &mut Context, replicas: &Replicas) -> bool {
        let mut priorities = [Priority::Live, Priority::Backlog].into_iter();
        let Some(priority) =
            priorities.find(|priority| !self.unread[*priority as usize].is_empty())
        else {
            return false;
        };
        let (unread, mut facts) = (&mut self.unread[priority as usize], Vec::new());
        for (chunk, offsets) in std::iter::from_fn(|| unread.pop_chunk()).take(CHUNKS_PER_SLICE) {
            (context.logs).read_facts(&context.rules, chunk, offsets, &mut facts);
        }
        self.records.add_facts(&facts, priority == Priority::Live);
        (self.answers).add_waiting_facts((context, replicas), &facts, priority);
        true
    }

    /// Reads some of the stored summaries, once those are complete. Returns whether it did.
    fn scan_summaries(&mut self, context: &mut Context, summaries: &mut SummaryServer) -> bool {
        let Some(scan) = &mut self.scan else {
            return false;
        };
        let Some(batches) = summaries.export_own_records(context, &mut scan.cursor) else {
            return false;
        };
        (batches.iter()).for_each(|batch| self.records.add_stored_batch(batch));
        if scan.cursor.0 < scan.first_day {
            tracing::debug!(defaults = ?self.records.get_defaults(), "the preview has read the summaries");
            self.scan = None;
        }
        true
    }

    /// Sends one batch of the records of `priority`, if their rate allows it.
    fn send_records(
        &mut self,
        context: &mut Context,
        priority: Priority,
        metered: &mut MeteredBudgets,
    ) -> bool {
        let is_live = priority == Priority::Live;
        let Some(link) = context.links.get(self.connection) else {
            return false;
        };
        let live_rate = (link.get_delivered_bytes_per_second() / 4).max(MIN_LIVE_BYTES_PER_SECOND);
        let limit = match metered {
            Some(budgets) => {
                let (bytes_per_second, burst) = METERED_LIMITS[priority as usize];
                let rate = Rate {
                    interval_ms: 1,
                    burst,
                };
                Some((&mut budgets[priority as usize], rate, bytes_per_second))
            }
            None => is_live.then_some((&mut self.live_budget, LIVE_RECORD_RATE, live_rate)),
        };
        if !self.records.has_records(is_live)
            || (limit.as_ref())
                .is_some_and(|(budget, rate, _)| !budget.has_tokens(*rate, context.clock_ms))
        {
            return false;
        }
        let batch = self.records.pop_batch(is_live, link.get_message_bytes());
        if let Some((budget, rate, bytes_per_second)) = limit {
            let token_count = (1000 * batch.len()).div_ceil(bytes_per_second as usize);
            budget.overdraw_tokens(rate, token_count, context.clock_ms);
        }
        if is_live && !self.records.has_records(true) {
            self.drained_ms = context.clock_ms;
        }
        context.counters.preview_record_bytes += batch.len() as u64;
        self.send_update(context, PreviewUpdate::Records(priority, batch.into()));
        true
    }

    fn send_facts(&mut self, context: &mut Context, priority: Priority) -> bool {
        let has_facts = self.answers.has_facts(priority);
        if has_facts {
            let batch = self.answers.pop_batch(priority);
            let has_room = (context.links.get(self.connection))
                .is_some_and(|link| !link.exceeds_live_share(8));
            if priority == Priority::Live
                && has_room
                && batch.count_facts() <= MAX_PROVEN_AHEAD_FACTS
            {
                let facts = batch.unpack_facts().into_iter().flatten();
                (self.requested_chunks[0])
                    .extend(facts.map(|fact| Position::from(fact.source).get_chunk()));
            }
            context.counters.preview_facts += batch.count_facts() as u64;
            self.send_reply(context, PreviewReply::Facts(priority, batch));
        }
        has_facts
    }

    /// Sends the next live message. Old chunks leave half of the window to the rest.
    fn send_live_message(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        metered: &mut MeteredBudgets,
    ) -> Option<()> {
        let link = context.links.get(self.connection)?;
        let is_congested = link
            .has_window(Priority::Live)
            .then(|| link.is_live_congested())?;
        let key = (context.identity.site, self.connection);
        if let Some(chunk) = self.requested_chunks[0].pop_front() {
            replicator.send_requested_chunk(context, key, chunk);
        } else if !self.send_facts(context, Priority::Live)
            && !self.send_records(context, Priority::Live, metered)
        {
            let chunk = self.requested_chunks[1].pop_front_if(|_| !is_congested)?;
            replicator.send_requested_chunk(context, key, chunk);
        }
        Some(())
    }

    /// Sends the next message of the backlog channel, unless it is the turn of the verdicts.
    fn send_stored_message(
        &mut self,
        context: &mut Context,
        has_verdicts: bool,
        metered: &mut MeteredBudgets,
    ) -> Option<()> {
        let connection = self.connection;
        let get_sent_bytes = |context: &Context| {
            Some(context.links.get(connection)?.flows[Priority::Backlog as usize].get_sent_bytes())
        };
        let start_bytes = get_sent_bytes(context)?;
        (context.links.get(connection)?.has_window(Priority::Backlog)
            && (!has_verdicts || start_bytes >= self.resume_bytes))
            .then_some(())?;
        let has_records = self.records.has_records(false) && !self.is_collecting();
        let is_pending = [self.answers.has_facts(Priority::Backlog), has_records];
        let mut class = self.stored_shares.select_class(is_pending)?;
        if class == 0 || !self.send_records(context, Priority::Backlog, metered) {
            class = self.send_facts(context, Priority::Backlog).then_some(0)?;
        }
        let byte_count = get_sent_bytes(context)? - start_bytes;
        self.stored_shares.charge_cost(class, byte_count as usize);
        self.resume_bytes = start_bytes + (1 + VERDICT_WEIGHT) * byte_count;
        Some(())
    }

    fn schedule_flush(&self, context: &mut Context) {
        if self.answers.has_facts(Priority::Live) || self.answers.has_facts(Priority::Backlog) {
            (context.links).schedule_flush(self.connection, Urgency::Immediate);
        } else if self.records.has_records(true) || self.records.has_records(false) {
            (context.links).schedule_flush(self.connection, Urgency::Routine);
        }
    }
}

/// Makes the gateway and its standby keep the vessel's summaries once `waiting_count` entries show that a
/// preview may need them. A vessel whose link keeps up never pays for that.
pub fn prepare_summaries(context: &mut Context, summaries: &mut SummaryServer, waiting_count: u64) {
    if waiting_count >= MAX_READ_ENTRIES / 16
        && context.membership.is_ready()
        && get_role_index(context) < 2
    {
        summaries.open_own_site(context);
    }
}

#[derive(Default)]
pub struct PreviewSender {
    preview: Option<Preview>,
    /// Since when evidence has waited for the uplink, until a preview starts.
    queued_since_ms: Option<i64>,
    /// The id of the last preview. It is small, because every message has it.
    last_id: u64,
    /// They outlast a preview, because each new uplink sends all records again.
    metered_budgets: [TokenBucket; 2],
}

impl PreviewSender {
    /// Ends the preview. The next reconciliation starts another if evidence still waits.
    pub fn end_preview(&mut self, context: &mut Context) {
        if let Some(preview) = self.preview.take() {
            tracing::debug!("ending the preview");
            preview.send_update(context, PreviewUpdate::End);
        }
    }

    /// Starts, updates or ends the preview. `uplink` is the link on which this gateway uploads.
    pub fn reconcile_preview(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        summaries: &mut SummaryServer,
        uplink: Option<ConnectionId>,
    ) {
        replicator.set_preview_link(self.preview.as_ref().map(|preview| preview.connection));
        let find_waiting = |connection| {
            let mut waiting = replicator.find_waiting_evidence(context, connection)?;
            // An owner cannot tell that such a fact is revoked, and would await its proof.
            waiting.subtract(&context.logs.revoked);
            Some(waiting)
        };
        // A stalled uplink may continue, and then needs nothing again.
        let connection = uplink.or(self.preview.as_ref().map(|preview| preview.connection));
        let Some((connection, waiting)) = connection.zip(connection.and_then(find_waiting)) else {
            self.queued_since_ms = None;
            return self.end_preview(context);
        };
        let (clock_ms, is_paused) = (context.clock_ms, replicator.is_evidence_paused());
        if (self.preview.as_ref()).is_some_and(|preview| {
            preview.connection != connection
                || !is_paused && waiting.is_empty() && clock_ms - preview.waiting_ms > END_DELAY_MS
        }) {
            self.end_preview(context);
        }
        self.queued_since_ms =
            (!waiting.is_empty()).then(|| self.queued_since_ms.unwrap_or(clock_ms));
        let start_delay_ms =
            context
                .links
                .scale_delay(match waiting.count_entries() < QUICK_START_ENTRIES {
                    true => START_DELAY_MS,
                    false => SATELLITE_ROUND_TRIP_MS,
                });
        let is_due = (self.queued_since_ms).is_some_and(|ms| clock_ms - ms >= start_delay_ms);
        if self.preview.is_none() && (is_due || is_paused) {
            self.last_id += 1;
            let key = (connection, self.last_id);
            self.preview = Some(Preview::new(context, summaries, key, &waiting));
        }
        if let Some(preview) = &mut self.preview {
            preview.set_waiting(waiting, clock_ms);
            if uplink.is_some() {
                preview.reconcile_defaults(context);
                preview.schedule_flush(context);
            }
        }
    }

    /// Handles a request of the mirror that has the preview `id`.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        (connection, id): (ConnectionId, u64),
        request: PreviewRequest,
    ) {
        let preview = self.preview.as_mut();
        let Some(preview) =
            preview.filter(|preview| (preview.connection, preview.id) == (connection, id))
        else {
            return;
        };
        match request {
            PreviewRequest::Watch { ended, started } => {
                for id in ended {
                    preview.answers.remove_watch(id);
                }
                for (id, selector) in started {
                    preview.answers.add_watch(context, id, selector);
                }
            }
            PreviewRequest::Chunks(chunks) => {
                for chunk in chunks.into_iter().take(hmesh_verdict::MAX_PROVEN_FACTS) {
                    if chunk.log.stream.is_evidence() && context.logs.holds_chunk(chunk) {
                        let newest_ms = context.logs.read_chunk(chunk, |held| held.times.newest_ms);
                        let is_old = newest_ms < context.unix_ms - RECENT_CHUNK_MS;
                        let queue = &mut preview.requested_chunks[usize::from(is_old)];
                        if queue.len() < MAX_REQUESTED_CHUNKS && !queue.contains(&chunk) {
                            queue.push_back(chunk);
                        }
                    }
                }
                context.links.schedule_flush(connection, Urgency::Immediate);
            }
        }
    }

    /// Does one slice of summarizing and one of answering. Returns whether more may remain.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        summaries: &mut SummaryServer,
    ) -> bool {
        let Some(preview) = &mut self.preview else {
            return false;
        };
        let had_facts =
            [Priority::Live, Priority::Backlog].map(|priority| preview.answers.has_facts(priority));
        let has_counted =
            preview.count_entries(context, replicas) | preview.scan_summaries(context, summaries);
        let has_pages = preview
            .answers
            .read_pages(context, replicas, &preview.waiting);
        if has_counted
            || had_facts
                != [Priority::Live, Priority::Backlog]
                    .map(|priority| preview.answers.has_facts(priority))
        {
            preview.schedule_flush(context);
        }
        has_counted || has_pages
    }

    /// Sends requested chunks, facts and records ahead of the evidence on `connection`. Returns whether
    /// there were any.
    pub fn flush_preview(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        connection: ConnectionId,
    ) -> bool {
        let preview = self.preview.as_mut();
        let Some(preview) = preview.filter(|preview| preview.connection == connection) else {
            return false;
        };
        let upload = replicator.get_outbound(&(context.identity.site, connection));
        let has_verdicts = upload.is_some_and(|upload| upload.has_backlog_verdicts());
        let metered = &mut (replicator.is_evidence_paused()).then_some(&mut self.metered_budgets);
        let mut has_sent = false;
        while (preview.send_live_message(context, replicator, metered))
            .or_else(|| preview.send_stored_message(context, has_verdicts, metered))
            .is_some()
        {
            has_sent = true;
        }
        has_sent
    }
}
