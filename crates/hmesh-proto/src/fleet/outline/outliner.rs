//! The gateway's part: outlining the backlog, and sending the answers to requests ahead of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Outline, OutlineBuilder, Rule, Selection, VALID_TIMES_MS};

use super::responder::{OutlinedBacklog, Responder};
use super::{FACTS_PER_SLICE, READ_COST, RuleOrder, get_rule_order, send_message};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{Shares, Urgency};
use crate::log::{Coverage, Position};
use crate::site::replication::Replicator;
use crate::wire::{OutlineMessage, Priority};

/// A smaller backlog drains about as fast as outlines, requests and answers would cross.
const MIN_BACKLOG_ENTRIES: u64 = 16_384;
/// The shortest interval between two rounds of outlines.
const ROUND_INTERVAL_MS: i64 = 10_000;
/// The pause after a round, as a multiple of its time, including that on the link.
const PAUSE_FACTOR: i64 = 3;
/// The weights of the backlog while it has verdicts, and of outlines and answers.
const SHARE_WEIGHTS: [u64; 2] = [8, 1];
const VERDICT_CLASS: usize = 0;
const ANSWER_CLASS: usize = 1;

/// The outlining of one state of the backlog.
struct OutlineRound {
    started_ms: i64,
    oldest_ms: i64,
    /// The rules that remain, last first.
    rules: Vec<Arc<Rule>>,
    current: Option<(OutlineBuilder, Selection)>,
    /// Small after a key was skipped, since the next one probably is too.
    page_size: usize,
}

/// Divides the uplink's backlog channel by [`SHARE_WEIGHTS`].
struct ChannelShare {
    shares: Shares<2>,
    /// The class that was selected last, and the channel's sent bytes at that time.
    selected: (usize, u64),
}

impl Default for ChannelShare {
    fn default() -> Self {
        Self {
            shares: Shares::new(SHARE_WEIGHTS),
            selected: (VERDICT_CLASS, 0),
        }
    }
}

impl ChannelShare {
    fn is_answer_due(&mut self, sent_bytes: u64, is_pending: [bool; 2]) -> bool {
        let (class, former_bytes) = self.selected;
        self.shares
            .charge_cost(class, (sent_bytes - former_bytes) as usize);
        if is_pending == [false; 2] {
            // Bytes that no class competed for are nobody's debt.
            self.shares = Shares::new(SHARE_WEIGHTS);
        }
        self.selected = (
            self.shares
                .select_class(is_pending)
                .unwrap_or(VERDICT_CLASS),
            sent_bytes,
        );
        self.selected.0 == ANSWER_CLASS
    }
}

#[derive(Default)]
pub struct Outliner {
    /// The uplink that `pending` and `responder` belong to.
    connection: Option<ConnectionId>,
    upload_ms: i64,
    share: ChannelShare,
    /// The evidence that was in the backlog at the start of the last round.
    outlined: Coverage,
    outlines: BTreeMap<RuleOrder, Outline>,
    round: Option<OutlineRound>,
    next_round_ms: i64,
    responder: Responder,
    pending: VecDeque<OutlineMessage>,
}

/// Returns the oldest event time in the first chunk of each range of `backlog`.
fn find_oldest_ms(context: &mut Context, backlog: &Coverage) -> i64 {
    const MAX_READS: usize = 1024;
    let get_oldest_ms = |(log, range): (_, std::ops::Range<u64>)| {
        let first = Position {
            log,
            sequence: range.start,
        };
        (context.logs).read_chunk(first.get_chunk(), |chunk| chunk.times.oldest_ms)
    };
    (backlog.iter().take(MAX_READS).map(get_oldest_ms)).fold(VALID_TIMES_MS.end, i64::min)
}

impl Outliner {
    /// Starts, repeats or ends the outlining. `uplink` is the link on which this gateway uploads.
    pub fn reconcile_outlines(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        uplink: Option<ConnectionId>,
    ) {
        let site = context.identity.site;
        let upload =
            uplink.and_then(|uplink| Some((uplink, replicator.get_outbound(&(site, uplink))?)));
        let Some((connection, backlog)) =
            upload.map(|(uplink, upload)| (uplink, upload.get_backlog()))
        else {
            // The outlines stay, so that a flapping link does not restart a long round.
            self.connection = None;
            return;
        };
        let entry_count = backlog.count_entries();
        if entry_count == 0 {
            if !self.outlines.is_empty() {
                send_message(context, connection, site, OutlineMessage::End);
            }
            *self = Outliner::default();
            return;
        }
        if self.connection != Some(connection) {
            let mut added = backlog.clone();
            added.subtract(&self.outlined);
            if added.count_entries() >= MIN_BACKLOG_ENTRIES.max(entry_count / 8) {
                *self = Outliner::default();
            }
            // The time without an uplink is no part of a round's cost.
            (self.round.iter_mut()).for_each(|round| round.started_ms = context.clock_ms);
            self.connection = Some(connection);
            self.upload_ms = context.unix_ms;
            self.pending = (self.outlines.values())
                .map(|outline| OutlineMessage::Outline(self.upload_ms, outline.clone()))
                .collect();
            self.share = ChannelShare::default();
            self.responder = Responder::default();
            context.links.schedule_flush(connection, Urgency::Immediate);
        }
        if self.round.is_some()
            || context.clock_ms < self.next_round_ms
            || entry_count < MIN_BACKLOG_ENTRIES
        {
            return;
        }
        let backlog: Coverage = backlog
            .iter()
            .filter(|(log, _)| log.stream.is_evidence())
            .collect();
        if !self.outlined.is_superset(&backlog) {
            let mut rules = context.rules.rules().to_vec();
            rules.sort_by_key(|rule| std::cmp::Reverse(get_rule_order(rule)));
            self.round = Some(OutlineRound {
                started_ms: context.clock_ms,
                oldest_ms: find_oldest_ms(context, &backlog),
                rules,
                current: None,
                page_size: READ_COST,
            });
            self.outlined = backlog;
        }
    }

    /// Queues the requests of the mirror that this gateway uploads to.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        message: OutlineMessage,
    ) {
        match message {
            _ if self.connection != Some(connection) => {}
            OutlineMessage::RequestWindows(rule, requests) => {
                self.responder.requests.add_windows(context, rule, requests)
            }
            OutlineMessage::RequestChunks(chunks) => {
                self.responder.requests.add_chunks(chunks);
                context.links.schedule_flush(connection, Urgency::Immediate);
            }
            _ => context.count_drop("outline_unsolicited"),
        }
    }

    /// Does one slice of outlining and one of answering. Returns whether there was any.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
    ) -> bool {
        if self.round.is_none() && self.connection.is_none()
            || !replicas.is_indexed(context.identity.site)
        {
            return false;
        }
        let mut has_worked = self.continue_round(context, replicas).is_some();
        if let Some(connection) = self.connection
            && let Some(upload) = replicator.get_outbound(&(context.identity.site, connection))
        {
            let backlog = OutlinedBacklog {
                outlines: &self.outlines,
                outlined: &self.outlined,
                unsent: upload.get_backlog(),
            };
            has_worked |= self.responder.run_slice(context, replicas, &backlog);
            if has_worked && self.has_messages() {
                context.links.schedule_flush(connection, Urgency::Immediate);
            }
        }
        has_worked
    }

    fn continue_round(&mut self, context: &Context, replicas: &mut Replicas) -> Option<()> {
        let round = self.round.as_mut()?;
        let engine = replicas.get_engine(&context.identity.site)?;
        let Some(rule) = round.rules.last() else {
            if self
                .pending
                .iter()
                .all(|message| !matches!(message, OutlineMessage::Outline(..)))
            {
                let pause_ms = PAUSE_FACTOR * (context.clock_ms - round.started_ms);
                self.next_round_ms = context.clock_ms + pause_ms.max(ROUND_INTERVAL_MS);
                self.round = None;
            }
            return None;
        };
        let (builder, unread) = round.current.get_or_insert_with(|| {
            let times = round.oldest_ms..VALID_TIMES_MS.end;
            (
                OutlineBuilder::new(rule.clone()),
                Selection::new(rule.id(), 0..=u64::MAX, times),
            )
        });
        let page = engine.read_sorted_page(unread, round.page_size);
        round.page_size = (2 * round.page_size).min(FACTS_PER_SLICE);
        // Under the built-in pack, nine in ten of a vessel's facts belong to a few site-local keys.
        if let Some((key_hash, fact)) = page.last()
            && rule.is_site_local_key(&fact.contribution.key)
        {
            unread.skip_key(*key_hash);
            round.page_size = READ_COST;
        }
        for (key_hash, fact) in page {
            if self.outlined.contains(fact.source.into()) {
                builder.add_contribution(key_hash, &fact.contribution);
            }
        }
        if unread.is_empty() {
            let order = get_rule_order(&*round.rules.pop()?);
            let outline = round.current.take()?.0.finish();
            if let Some(outline) =
                outline.filter(|outline| self.outlines.get(&order) != Some(outline))
            {
                self.pending
                    .push_back(OutlineMessage::Outline(self.upload_ms, outline.clone()));
                self.outlines.insert(order, outline);
            }
        }
        Some(())
    }

    fn has_messages(&self) -> bool {
        self.pending.len() + self.responder.batches.len() + self.responder.requests.chunks.len() > 0
    }

    /// Sends requested chunks, outlines and facts, ahead of the backlog's evidence on `connection`.
    pub fn flush_answers(
        &mut self,
        context: &mut Context,
        replicator: &mut Replicator,
        connection: ConnectionId,
    ) -> bool {
        let site = context.identity.site;
        let mut has_sent = false;
        while self.connection == Some(connection)
            && let Some(link) = context.links.get(connection)
            && link.has_window(Priority::Backlog)
            && let Some(upload) = replicator.get_outbound(&(site, connection))
            && self.share.is_answer_due(
                link.flows[Priority::Backlog as usize].get_sent_bytes(),
                [
                    upload.has_backlog_verdicts() || !self.responder.has_priority(),
                    self.has_messages(),
                ],
            )
        {
            if let Some(chunk) = self.responder.requests.chunks.pop_first() {
                replicator.send_backlog_chunk(context, (site, connection), chunk);
            } else if let Some(message) = self.pending.pop_front() {
                send_message(context, connection, site, message);
            } else if let Some(batch) = self.responder.batches.pop_front() {
                send_message(context, connection, site, OutlineMessage::Facts(batch));
            }
            has_sent = true;
        }
        has_sent
    }
}
