//! Serves the verdicts that a small node has deleted, or never had, from the archives of its site.
//!
//! Consoles and mirrors reach a site only through its servers or its gateway, whose disks may be too
//! small for all verdicts. Such a node asks each archive for what its subscriber lacks, a page at a
//! time, and forwards the pieces without storing them. The subscriber checks their signatures. So that
//! this also works for the sites that the node mirrors, it sends their verdicts to two archives.

use std::collections::{BTreeSet, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_identity::{NodeId, SiteId};

use super::Replicator;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::link::{LinkKind, SubscriptionKey, Urgency, is_dialled};
use crate::log::{ChunkId, Coverage, Piece};
use crate::routing::list_other_archives;
use crate::wire::{Decoder, Encoder, Message, Purpose, SiteMessage, VerdictPageRequest};

/// A page ends with the verdict that reaches this size. Each subscription buffers at most one page.
const PAGE_BYTES: usize = 128 << 10;
const PAGE_TIMEOUT_MS: i64 = 5000;
/// With the mirror's other replicas in other sites, this survives the loss of any two disks.
const ARCHIVE_COPY_COUNT: usize = 2;

/// The relay's state for one subscriber.
#[derive(Default)]
pub struct VerdictRelay {
    /// The verdicts that the subscriber had or has been sent, and those in `pieces`.
    covered: Coverage,
    pieces: VecDeque<Piece>,
    /// The archives that have no further verdict for the subscriber.
    finished_archives: BTreeSet<NodeId>,
    /// The id and the time of the unanswered request.
    request: Option<(u64, i64)>,
}

impl VerdictRelay {
    pub fn new(site: SiteId, covered: &Coverage) -> Self {
        let verdicts = covered
            .iter_site(site)
            .filter(|(log, _)| log.stream.is_verdict());
        VerdictRelay {
            covered: verdicts.collect(),
            ..Self::default()
        }
    }

    pub fn has_pieces(&self) -> bool {
        !self.pieces.is_empty()
    }

    pub fn pop_piece(&mut self) -> Option<Piece> {
        self.pieces.pop_front()
    }

    pub fn record_sent(&mut self, chunk: ChunkId) {
        self.covered.insert_position(chunk.get_position(0));
    }

    /// Records that the verdict in `chunk` was deleted while it waited for the link.
    pub fn record_deleted(&mut self, chunk: ChunkId) {
        if !self.covered.contains(chunk.get_position(0)) {
            // The unanswered request names it as covered.
            (self.finished_archives, self.request) = Default::default();
        }
    }
}

fn require_archive_link(context: &mut Context, archive: NodeId) -> Option<ConnectionId> {
    let address = context.membership.get_address(archive)?;
    context.links.require_link(address, LinkKind::Site)
}

/// On an archive, sends the next page of the verdicts that `request` selects.
pub fn handle_page_request(
    context: &mut Context,
    connection: ConnectionId,
    request: VerdictPageRequest,
) {
    let logs = &mut context.logs;
    let mut missing = logs.select_signed(request.site, |log| {
        log.stream.is_verdict() && (request.purpose).carries_stream(log.stream, request.to_dialler)
    });
    missing.subtract(&request.covered);
    let (mut encoder, mut pieces, mut last_log) = (Encoder::default(), Vec::new(), None);
    while pieces.len() < PAGE_BYTES
        && let Some((id, _)) = missing.pop_chunk()
    {
        let piece = logs.read_chunk(id, |chunk| {
            (chunk.entry_count > 0).then(|| chunk.build_piece(id, 0))
        });
        if let Some(mut piece) = piece {
            if last_log.replace(id.log) != Some(id.log) {
                piece.certificate = logs
                    .get_origin(id.log)
                    .map(|origin| origin.certificate.clone());
            }
            encoder.put_piece(&piece, &mut pieces);
        }
    }
    let page = SiteMessage::VerdictPage {
        id: request.id,
        pieces: pieces.into(),
    };
    context.links.send(connection, Message::Site(page));
}

impl Replicator {
    /// Sends the verdicts of the sites that this node mirrors to the archives of its own.
    pub fn archive_mirrored_verdicts(&mut self, context: &mut Context, replicas: &Replicas) {
        if !replicas.holds_other_sites() {
            return;
        }
        for archive in list_other_archives(context)
            .into_iter()
            .take(ARCHIVE_COPY_COUNT)
        {
            let Some(connection) = require_archive_link(context, archive) else {
                continue;
            };
            for (&site, _) in replicas.iter_replicas() {
                // A subscription between mirrors carries the verdicts too.
                let is_unused = (self.inbound.get(&(site, connection)))
                    .is_none_or(|inbound| inbound.purpose == Purpose::Archive);
                if is_unused && !context.is_own_site(site) {
                    self.require_subscription(context, (site, connection), Purpose::Archive);
                }
            }
        }
    }

    /// Requests a page for each subscriber outside the site that has been sent the previous one.
    pub fn relay_verdicts(&mut self, context: &mut Context) {
        let archives = list_other_archives(context);
        for key in Vec::from_iter(self.outbound.keys().copied()) {
            self.request_page(context, key, &archives);
        }
    }

    fn request_page(&mut self, context: &mut Context, key: SubscriptionKey, archives: &[NodeId]) {
        let Some(outbound) = self.outbound.get_mut(&key) else {
            return;
        };
        let (purpose, relay) = (outbound.purpose, &mut outbound.verdict_relay);
        let is_awaiting = (relay.request)
            .is_some_and(|(_, sent_ms)| context.clock_ms - sent_ms < PAGE_TIMEOUT_MS);
        if matches!(
            purpose,
            Purpose::Tree | Purpose::Annotations | Purpose::Responses | Purpose::Archive
        ) || relay.has_pieces()
            || is_awaiting
        {
            return;
        }
        let mut unfinished =
            (archives.iter()).filter(|node| !relay.finished_archives.contains(node));
        let Some(connection) =
            unfinished.find_map(|archive| require_archive_link(context, *archive))
        else {
            return;
        };
        let mut covered = context
            .logs
            .select_held(key.0, |log| log.stream.is_verdict());
        covered.extend(relay.covered.iter());
        let request = VerdictPageRequest {
            id: context.allocate_id(),
            site: key.0,
            purpose,
            to_dialler: !is_dialled(key.1),
            covered,
        };
        relay.request = Some((request.id, context.clock_ms));
        (context.links).send(
            connection,
            Message::Site(SiteMessage::RequestVerdictPage(request)),
        );
    }

    /// Queues the verdicts that `archive` has sent for the request `id`.
    pub fn handle_page(
        &mut self,
        context: &mut Context,
        archive: NodeId,
        id: u64,
        mut pieces: &[u8],
    ) {
        let mut relays =
            (self.outbound.iter_mut()).map(|(key, outbound)| (*key, &mut outbound.verdict_relay));
        let Some(((site, connection), relay)) = relays.find(|(_, relay)| {
            relay
                .request
                .is_some_and(|(request_id, _)| request_id == id)
        }) else {
            return;
        };
        relay.request = None;
        let (mut decoder, mut relayed) = (Decoder::default(), Coverage::default());
        while let Some(piece) = decoder.take_piece(&mut pieces) {
            let position = piece.chunk.get_position(0);
            if position.log.site == site
                && position.log.stream.is_verdict()
                && !relay.covered.contains(position)
            {
                relay.record_sent(piece.chunk);
                relay.pieces.push_back(piece);
                relayed.insert_position(position);
            }
        }
        if relayed.is_empty() {
            relay.finished_archives.insert(archive);
        }
        // Consoles are asked for receipts of the deleted verdicts too.
        context.logs.retain_missing(&mut relayed);
        context.logs.record_deleted(&relayed);
        context.links.schedule_flush(connection, Urgency::Immediate);
        context.request_reconciliation();
    }
}
