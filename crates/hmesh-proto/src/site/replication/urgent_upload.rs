//! What a gateway sends in its uplink's urgent sequence: new verdicts, and urgent facts together
//! with everything that an owner needs to prove them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Contribution, Engine, Fact, Rate, TokenBucket};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;

use super::urgency::Relevance;
use super::{ChangeClass, Outbound, Replicator};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{Link, Urgency, get_site_keys};
use crate::log::{ChunkId, Coverage, LogId, Piece, Position};
use crate::wire::Priority;

/// For evidence and for verdicts: 32 kbit/s for each copy, in bursts of 32 kB.
const BYTE_RATE: Rate = Rate {
    interval_ms: 4,
    burst: 2000,
};
const BYTES_PER_TOKEN: usize = 16;
/// Verdicts may exceed the live window by this much: 1 s of a 64 kbit/s link.
const VERDICT_RESERVE_BYTES: u64 = 8 << 10;
/// The heads of this many of a key's newest facts accompany an urgent one.
const MAX_EARLIER_FACTS: usize = 16;
/// An earlier fact in the backlog costs its whole chunk. One that is older than this is left to the preview.
const MAX_BACKLOG_AGE_MS: i64 = 60_000;
/// In one batch.
const MAX_URGENT_PIECES: usize = 32;
const MAX_TRACKED_HEADS: usize = 2048;

#[derive(Default)]
pub struct UrgentUpload {
    /// Queued on the subscription too, which sends them if the budget does not suffice.
    pub(super) chunks: BTreeSet<ChunkId>,
    contributions: Vec<Contribution>,
    /// The pieces that a lost packet or the transport's queue may still hold up, by [`Priority`]: the stream's
    /// position before each, its chunk and its offsets.
    unacknowledged: [VecDeque<(u64, ChunkId, Range<u8>)>; 2],
    /// The logs whose certificate the live stream has yet to deliver, and its position before each.
    unacknowledged_certificates: VecDeque<(u64, LogId)>,
    /// The entries that the last head sent of each recent chunk covers.
    signed_counts: FxHashMap<ChunkId, u8>,
    /// For evidence and for verdicts.
    budgets: [TokenBucket; 2],
}

impl UrgentUpload {
    /// Records a piece of the next message of `priority` on `link`.
    pub(super) fn record_piece(&mut self, link: &Link, priority: Priority, piece: &Piece) {
        self.remove_acknowledged(link);
        let sent_bytes = link.flows[priority as usize].get_sent_bytes();
        if priority == Priority::Live {
            self.record_head(piece);
            let log = piece.certificate.as_ref().map(|_| piece.chunk.log);
            (self.unacknowledged_certificates).extend(log.map(|log| (sent_bytes, log)));
        }
        let offsets = piece.offset..piece.offset + piece.entries.iter().count() as u8;
        self.unacknowledged[priority as usize].push_back((sent_bytes, piece.chunk, offsets));
    }

    fn record_head(&mut self, piece: &Piece) {
        if self.signed_counts.len() >= MAX_TRACKED_HEADS {
            self.signed_counts.clear();
        }
        self.signed_counts
            .extend(piece.head.map(|head| (piece.chunk, head.entry_count)));
    }

    /// Adds the chunks with the newest facts of the urgent keys, unless their heads have been sent. With
    /// `has_preview`, those in the `backlog` stay there. The mirror probably has the `deferred` ones.
    fn add_earlier_chunks(
        &mut self,
        context: &Context,
        engine: &mut Engine,
        [backlog, deferred]: [&Coverage; 2],
        has_preview: bool,
    ) {
        for Contribution { key, time_ms, .. } in self.contributions.drain(..) {
            let horizon_ms = context
                .rules
                .get_rule(key.rule)
                .map_or(1, |rule| rule.horizon_ms());
            let times_ms = time_ms - horizon_ms..time_ms + horizon_ms;
            for fact in engine.load_facts(&key, times_ms, MAX_EARLIER_FACTS) {
                let position = Position::from(fact.source);
                let is_left_to_preview =
                    has_preview || fact.contribution.time_ms < context.unix_ms - MAX_BACKLOG_AGE_MS;
                if !(is_left_to_preview && backlog.contains(position)
                    || deferred.contains(position))
                    && self.signed_counts.get(&position.get_chunk()) <= Some(&position.get_offset())
                {
                    self.chunks.insert(position.get_chunk());
                }
            }
        }
    }

    /// Returns whether an urgent piece of `log` may overtake its certificate, and so must repeat it.
    pub(super) fn take_certificate_in_flight(&mut self, log: LogId) -> bool {
        let certificates = &mut self.unacknowledged_certificates;
        let index = certificates.iter().position(|(_, other)| *other == log);
        index.and_then(|index| certificates.remove(index)).is_some()
    }

    fn remove_acknowledged(&mut self, link: &Link) {
        let live_bytes = link.flows[Priority::Live as usize].get_acknowledged_bytes();
        (self.unacknowledged_certificates).retain(|(start, _)| *start >= live_bytes);
        for (pieces, flow) in self.unacknowledged.iter_mut().zip(&link.flows) {
            while pieces
                .pop_front_if(|(start, ..)| *start < flow.get_acknowledged_bytes())
                .is_some()
            {}
        }
    }

    pub(super) fn find_unacknowledged_offset(&self, chunk: ChunkId) -> Option<u8> {
        let pieces = self.unacknowledged.iter().flatten();
        pieces
            .filter(|piece| piece.1 == chunk)
            .map(|piece| piece.2.start)
            .min()
    }

    /// Iterates over the chunks and offsets that the backlog channel of `link` has yet to deliver. The
    /// transport serves that channel last, so they can wait there for many seconds.
    pub(super) fn iter_queued_backlog(
        &self,
        link: &Link,
    ) -> impl Iterator<Item = (ChunkId, Range<u8>)> {
        let acknowledged_bytes = link.flows[Priority::Backlog as usize].get_acknowledged_bytes();
        (self.unacknowledged[Priority::Backlog as usize].iter())
            .filter(move |(start, ..)| *start >= acknowledged_bytes)
            .map(|(_, chunk, offsets)| (*chunk, offsets.clone()))
    }

    /// Forgets the earlier pieces of `chunk`, which another piece has overtaken.
    pub(super) fn forget_pieces(&mut self, chunk: ChunkId) {
        for pieces in &mut self.unacknowledged {
            pieces.retain(|piece| piece.1 != chunk);
        }
    }

    pub(super) fn has_budget(&self, link: &Link, is_verdict: bool, clock_ms: i64) -> bool {
        link.has_window_with_reserve(
            Priority::Live,
            u64::from(is_verdict) * VERDICT_RESERVE_BYTES,
        ) && self.budgets[usize::from(is_verdict)].has_tokens(BYTE_RATE, clock_ms)
    }
}

/// Sends `chunks`, which are all verdicts or all evidence, in one batch as far as the budget allows.
fn send_batch(
    context: &mut Context,
    connection: ConnectionId,
    outbound: &mut Outbound,
    chunks: &[ChunkId],
) {
    let Some(link) = context.links.get(connection) else {
        return;
    };
    let is_verdict = chunks[0].log.stream.is_verdict();
    outbound.urgent_upload.remove_acknowledged(link);
    // An urgent piece of a storm's log repeats up to a whole chunk, twice.
    let is_too_costly = !is_verdict && outbound.has_storm() && link.is_live_congested();
    let has_budget = !is_too_costly
        && outbound
            .urgent_upload
            .has_budget(link, is_verdict, context.clock_ms);
    let mut pieces = Vec::new();
    for &chunk in chunks {
        if has_budget && pieces.len() < MAX_URGENT_PIECES {
            let offset = outbound.urgent_upload.find_unacknowledged_offset(chunk);
            pieces.extend(outbound.take_urgent_piece(chunk, offset, &mut context.logs));
        } else {
            outbound.expedite_chunk(chunk);
            context.links.schedule_flush(connection, Urgency::Immediate);
        }
    }
    let token_count = context
        .links
        .send_urgent_pieces(connection, &pieces)
        .div_ceil(BYTES_PER_TOKEN);
    let upload = &mut outbound.urgent_upload;
    upload.budgets[usize::from(is_verdict)].overdraw_tokens(
        BYTE_RATE,
        token_count,
        context.clock_ms,
    );
    for piece in &pieces {
        upload.record_head(piece);
        upload.forget_pieces(piece.chunk);
    }
}

impl Replicator {
    /// Whether a subscription on another link than `source` carries `log`.
    pub fn has_recipient(&self, log: LogId, source: Option<ConnectionId>) -> bool {
        self.recipients.iter_connections(log).any(|connection| {
            Some(connection) != source
                && (self.outbound.get(&(log.site, connection)))
                    .is_some_and(|outbound| outbound.carries_log(log))
        })
    }

    /// Raises the urgencies in `class` if one of the live `facts` of `site` is urgent.
    pub fn classify_facts(
        &mut self,
        context: &Context,
        site: SiteId,
        facts: &[Fact],
        class: &mut ChangeClass,
    ) {
        let is_from_vessel = context.directory.is_vessel(site);
        for fact in facts {
            self.classify_fact(context, fact, is_from_vessel, class);
        }
    }

    fn classify_fact(
        &mut self,
        context: &Context,
        fact: &Fact,
        is_from_vessel: bool,
        class: &mut ChangeClass,
    ) {
        let key = &fact.contribution.key;
        let Some(rule) = context.rules.get_rule(key.rule) else {
            return;
        };
        let relevance =
            (self.urgency_filter).rank_fact(rule, fact, is_from_vessel, context.clock_ms);
        if relevance == Relevance::Low {
            return;
        }
        let is_site_local = rule.is_site_local_key(key);
        class.has_ranked_fact |= !is_site_local;
        if relevance == Relevance::Ranked {
            return;
        }
        class.site_urgency = Urgency::Urgent;
        if is_site_local {
            return;
        }
        class.fleet_urgency = Urgency::Urgent;
        for ((_, connection), outbound) in self
            .outbound
            .range_mut(get_site_keys(SiteId(fact.source.site)))
        {
            if outbound.is_satellite_upload()
                && !(context.links.get(*connection))
                    .is_some_and(|link| outbound.yields_to_preview(link))
            {
                outbound
                    .urgent_upload
                    .contributions
                    .push(fact.contribution.clone());
            }
        }
    }

    /// Sends what has become urgent since the last call.
    pub fn send_urgent_uploads(&mut self, context: &mut Context, replicas: &mut Replicas) {
        for ((site, connection), outbound) in self
            .outbound
            .range_mut(get_site_keys(context.identity.site))
        {
            let upload = &mut outbound.urgent_upload;
            if let Some(engine) = replicas.get_engine(site) {
                let waiting = [&outbound.backlog, &outbound.deferred.positions];
                upload.add_earlier_chunks(context, engine, waiting, outbound.has_preview);
            }
            let chunks = Vec::from_iter(std::mem::take(&mut upload.chunks));
            for batch in chunks.chunk_by(|left, right| {
                left.log.stream.is_verdict() == right.log.stream.is_verdict()
            }) {
                send_batch(context, *connection, outbound, batch);
            }
        }
    }
}
