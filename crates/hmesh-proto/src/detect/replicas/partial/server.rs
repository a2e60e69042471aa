//! A member's side: serving its own facts and chunks, and telling which of its entries are new.

use std::collections::{BTreeSet, VecDeque};

use hmesh_correlate::Fact;

use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{ChunkId, Coverage, LogId, Position};
use crate::wire::{Encoder, HistoryPage, HistoryPageEnd, HistoryReply, HistoryRequest};

/// The limits of one request, which a member answers in a few milliseconds from a warm index.
pub(super) const MAX_PAGES: usize = 256;
pub(super) const MAX_FACTS: usize = 4096;
pub(super) const MAX_CHUNKS: usize = 64;
/// A reply ends its chunks with the one that reaches this size.
const FULL_PIECES_BYTES: usize = 256 << 10;
const SNAPSHOT_INTERVAL_MS: i64 = 2500;
/// The oldest is then 10 s old, which covers a decision and the time to notice that the holders are gone.
const SNAPSHOT_COUNT: usize = 5;

/// The ends of this node's evidence logs at the last times at which it reached a complete holder.
#[derive(Default)]
pub(super) struct EvaluatedEntries {
    /// The oldest first.
    snapshots: VecDeque<Coverage>,
    next_snapshot_ms: i64,
}

impl EvaluatedEntries {
    pub fn take_due_snapshot(&mut self, context: &Context) {
        let is_due = context.clock_ms >= self.next_snapshot_ms
            && !context.membership.view.complete_holders.is_empty();
        if !is_due && !self.snapshots.is_empty() {
            return;
        }
        self.next_snapshot_ms = context.clock_ms + SNAPSHOT_INTERVAL_MS;
        let held =
            (context.logs).select_held(context.identity.site, |log| is_own_log(context, log));
        let prefixes = held.iter().map(|(log, range)| (log, 0..range.end));
        self.snapshots.push_back(prefixes.collect());
        if self.snapshots.len() > SNAPSHOT_COUNT {
            self.snapshots.pop_front();
        }
    }

    pub fn get_coverage(&self) -> Coverage {
        self.snapshots.front().cloned().unwrap_or_default()
    }
}

fn is_own_log(context: &Context, log: LogId) -> bool {
    (log.site, log.origin) == (context.identity.site, context.identity.node)
        && log.stream.is_evidence()
}

/// Returns the newest facts of `page`, of any origin. They include all or none of a millisecond, unless
/// that has more than [`MAX_FACTS`].
fn read_page(
    context: &Context,
    replicas: &mut Replicas,
    page: &HistoryPage,
) -> Option<(Vec<Fact>, HistoryPageEnd)> {
    let (site, key) = (context.identity.site, &page.key);
    let rule = context.rules.get_rule(key.rule)?;
    let derivation = &replicas.get_replica(&site)?.derivation;
    if rule.derivation_id() != page.derivation_id
        || !derivation.is_derived(key.rule, page.times_ms.start)
        || !replicas.is_serving(site)
    {
        return None;
    }
    let engine = replicas.get_engine(&site)?;
    let mut facts = engine.load_marked_facts(key, page.times_ms.clone(), page.fact_limit + 1);
    let Some(cut_ms) = (facts.get(page.fact_limit)).map(|fact| fact.contribution.time_ms) else {
        return Some((facts, HistoryPageEnd::Complete));
    };
    if page.fact_limit == MAX_FACTS && facts[0].contribution.time_ms == cut_ms {
        facts.truncate(MAX_FACTS);
        return Some((facts, HistoryPageEnd::Unfinished(cut_ms)));
    }
    facts.retain(|fact| fact.contribution.time_ms > cut_ms);
    Some((facts, HistoryPageEnd::Unfinished(cut_ms + 1)))
}

fn encode_chunk(context: &mut Context, id: ChunkId, encoder: &mut Encoder, output: &mut Vec<u8>) {
    if is_own_log(context, id.log)
        && context.logs.holds_chunk(id)
        && let Some(origin) = context.logs.get_origin(id.log)
        && let Some(mut piece) = (context.logs).read_chunk(id, |chunk| {
            (chunk.entry_count > 0).then(|| chunk.build_piece(id, 0))
        })
    {
        piece.certificate = Some(origin.certificate.clone());
        encoder.put_piece(&piece, output);
    }
}

impl Replicas {
    /// Returns `None` if `request` exceeds a limit.
    pub fn answer_history_request(
        &mut self,
        context: &mut Context,
        request: HistoryRequest,
    ) -> Option<HistoryReply> {
        let HistoryRequest { pages, chunks, .. } = &request;
        let fact_count =
            (pages.iter()).try_fold(0, |sum, page| page.fact_limit.checked_add(sum))?;
        let has_valid_times = |page: &HistoryPage| {
            let times_ms = [page.times_ms.start, page.times_ms.end];
            times_ms.is_sorted()
                && (times_ms.iter()).all(|ms| hmesh_correlate::VALID_TIMES_MS.contains(ms))
        };
        if pages.len() > MAX_PAGES
            || fact_count > MAX_FACTS
            || chunks.len() > MAX_CHUNKS
            || !pages.iter().all(has_valid_times)
        {
            return None;
        }
        let mut reply = HistoryReply {
            evaluated: (request.is_first).then(|| self.partial.own_evaluated.get_coverage()),
            ..HistoryReply::default()
        };
        let (mut piece_encoder, mut fact_encoder) = (Encoder::default(), Encoder::default());
        for id in chunks {
            if reply.pieces.len() < FULL_PIECES_BYTES {
                encode_chunk(context, *id, &mut piece_encoder, &mut reply.pieces);
                reply.chunk_count += 1;
            }
        }
        let mut known_logs = BTreeSet::from_iter(request.known_logs.iter().copied());
        for page in pages {
            let (facts, end) =
                read_page(context, self, page).unwrap_or((Vec::new(), HistoryPageEnd::Postponed));
            reply.page_ends.push((end, facts.len()));
            for fact in facts {
                let position = Position::from(fact.source);
                if !is_own_log(context, position.log) || !context.logs.held.contains(position) {
                    continue;
                }
                if known_logs.insert(position.log) {
                    encode_chunk(
                        context,
                        position.get_chunk(),
                        &mut piece_encoder,
                        &mut reply.pieces,
                    );
                }
                fact_encoder.put_fact(&fact, &mut reply.facts);
            }
        }
        Some(reply)
    }
}
