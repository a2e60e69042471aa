//! Fetching the control records that a peer has, so that a rule pack crosses each uplink once.
//!
//! The records travel as a [`Bundle`] in fragments. A process downloads from one peer of each kind
//! of link at a time, and resumes an interrupted bundle from any peer that builds the same bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::{ConnectionId, MAX_MESSAGE_BYTES};

use super::bundle::{Bundle, BundleContents};
use super::record::export_record;
use super::responses::handle_blocks_awaited;
use super::{Records, is_replicated, store_piece};
use crate::context::Context;
use crate::link::{LinkKind, Urgency, is_dialled};
use crate::log::{FLEET_SCOPE, LogId};
use crate::wire::{BundleId, ControlMessage, Message, Priority};

/// Another peer is asked after this long without a fragment.
const PROGRESS_TIMEOUT_MS: i64 = 10_000;
/// If another peer has new records, it is asked after this long without a first fragment, except by satellite.
const FIRST_FRAGMENT_TIMEOUT_MS: i64 = 1000;
/// The time in which a bundle spreads ashore from the mirror that received it.
const RETRY_INTERVAL_MS: i64 = 3000;
/// Bounds the memory, and the size of a request, that one peer's refused records can cause.
const MAX_SKIPPED_RECORDS: usize = 65_536;

struct Request {
    connection: ConnectionId,
    /// The peer's hash at the request.
    peer_hash: Option<u64>,
    omits_packs: bool,
    progress_ms: i64,
    has_fragment: bool,
}

#[derive(Default)]
struct Download {
    request: Option<Request>,
    /// The received prefix of a bundle.
    partial: Option<Bundle>,
}

struct Upload {
    bundle: Arc<Bundle>,
    offset: usize,
}

#[derive(Default)]
pub struct Transfers {
    /// By [`LinkKind`], so that a slow satellite delays no command inside a site.
    downloads: [Download; 3],
    uploads: BTreeMap<ConnectionId, Upload>,
    /// The last bundle, for the other neighbours that lack the same records, and its last use.
    cached: Option<(BundleContents, Arc<Bundle>, i64)>,
    /// When each peer that refused or timed out may be asked again.
    retries_ms: BTreeMap<ConnectionId, i64>,
    /// The mirror to which this gateway last sent a pack or a large record, and when they were last in flight.
    served_mirror: Option<(ConnectionId, i64)>,
    /// A standby has satellite links too. It fetches no pack, but all other records, because the
    /// shore refuses a revoked gateway before that can learn of its revocation.
    is_gateway: bool,
    /// The hash of each mirror when it last had no such record for this standby.
    standby_hashes: BTreeMap<ConnectionId, Option<u64>>,
    /// The records that each peer has sent without effect. A request lists them as held, so that they
    /// do not fill every bundle. They are kept by peer, because a peer can forge a record's id.
    skipped_logs: BTreeMap<ConnectionId, BTreeSet<LogId>>,
    /// The hash of each peer when it last equalled this process's. Until it changes, the peer has nothing new.
    matched_hashes: BTreeMap<ConnectionId, u64>,
    /// The peers that have left their last request unanswered. They are asked last.
    unresponsive: BTreeSet<ConnectionId>,
}

fn send_message(context: &mut Context, connection: ConnectionId, message: ControlMessage) {
    context.links.send(connection, Message::Control(message));
}

fn is_uplink(context: &Context, connection: ConnectionId) -> bool {
    is_dialled(connection)
        && (context.links.get(connection)).is_some_and(|link| link.kind == LinkKind::Satellite)
}

impl Transfers {
    /// Stores the records of a bundle that `message` completes.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        records: &Records,
        connection: ConnectionId,
        message: ControlMessage,
    ) {
        match message {
            ControlMessage::Request {
                held,
                resume,
                omits_packs,
            } => {
                let selection = BundleContents::new(context, records, &held, omits_packs);
                self.start_upload(context, selection, connection, resume)
            }
            ControlMessage::Cancel => drop(self.uploads.remove(&connection)),
            ControlMessage::Busy => self.abandon_request(context, connection),
            ControlMessage::Fragment { id, offset, bytes } => {
                self.handle_fragment(context, records, connection, id, offset, &bytes);
            }
            ControlMessage::BlocksAwaited(sites) => {
                handle_blocks_awaited(context, connection, sites)
            }
            ControlMessage::PublicationTimes(..) | ControlMessage::SiteClocks(_) => {}
        }
    }

    fn start_upload(
        &mut self,
        context: &mut Context,
        selection: BundleContents,
        connection: ConnectionId,
        resume: Option<(BundleId, usize)>,
    ) {
        // All mirrors ask for a large record that was issued at sea, and one of them is enough.
        if is_uplink(context, connection) && selection.has_bulk_record {
            let is_other_served = (self.served_mirror)
                .is_some_and(|(served, _)| served != connection && context.links.is_active(served));
            if !self.is_gateway || is_other_served {
                return send_message(context, connection, ControlMessage::Busy);
            }
            self.served_mirror = Some((connection, context.clock_ms));
        }
        let bundle = match self.cached.take() {
            Some((cached, bundle, _)) if cached == selection => bundle,
            _ => Arc::new(selection.build_bundle(context)),
        };
        self.cached = Some((selection, bundle.clone(), context.clock_ms));
        let offset = resume
            .filter(|(id, offset)| *id == bundle.id && *offset < bundle.bytes.len())
            .map_or(0, |(_, offset)| offset);
        self.uploads.insert(connection, Upload { bundle, offset });
        context.links.schedule_flush(connection, Urgency::Immediate);
    }

    /// Sends fragments on `connection` as far as its window allows. Returns whether there were any.
    pub fn flush_upload(&mut self, context: &mut Context, connection: ConnectionId) -> bool {
        let mut has_sent = false;
        while let Some(Upload { bundle, offset }) = self.uploads.get_mut(&connection)
            && let Some(link) = context.links.get(connection)
        {
            let end = bundle.bytes.len().min(*offset + link.get_message_bytes());
            if bundle.id.get_priority() == Priority::Backlog && !link.has_window(Priority::Backlog)
            {
                break;
            }
            let fragment = ControlMessage::Fragment {
                id: bundle.id,
                offset: *offset,
                bytes: bundle.bytes[*offset..end].to_vec().into(),
            };
            *offset = end;
            if end == bundle.bytes.len() {
                self.uploads.remove(&connection);
            }
            send_message(context, connection, fragment);
            has_sent = true;
        }
        has_sent
    }

    /// Sends the urgent ones of `new_logs` ahead of the bundles that are in transfer.
    pub fn push_urgent_records(
        &self,
        context: &mut Context,
        records: &Records,
        new_logs: &[LogId],
    ) {
        for &connection in self.uploads.keys() {
            for &log in new_logs {
                if records.get(&log).is_some_and(|record| record.is_urgent())
                    && is_replicated(context, records, log)
                    && let Some(record) = export_record(&mut context.logs, log)
                {
                    (context.links).send(connection, Message::Revocation(record.into()));
                }
            }
        }
    }

    /// Called when a refused record may have become acceptable.
    pub fn retry_skipped_records(&mut self) {
        self.skipped_logs.clear();
    }

    fn find_download(&mut self, connection: ConnectionId) -> Option<&mut Download> {
        self.downloads.iter_mut().find(|download| {
            (download.request.as_ref()).is_some_and(|request| request.connection == connection)
        })
    }

    fn abandon_request(&mut self, context: &Context, connection: ConnectionId) {
        if let Some(download) = self.find_download(connection) {
            download.request = None;
            (self.retries_ms).insert(connection, context.clock_ms + RETRY_INTERVAL_MS);
        }
    }

    fn handle_fragment(
        &mut self,
        context: &mut Context,
        records: &Records,
        connection: ConnectionId,
        id: BundleId,
        offset: usize,
        bytes: &[u8],
    ) -> Option<()> {
        self.unresponsive.remove(&connection);
        let download = self.find_download(connection)?;
        if offset == 0 {
            let bytes = Vec::new();
            download.partial = Some(Bundle { id, bytes });
        }
        let partial = (download.partial.as_mut())
            .filter(|partial| partial.id == id && partial.bytes.len() == offset)
            .filter(|_| !bytes.is_empty() && id.byte_count <= MAX_MESSAGE_BYTES)?;
        partial.bytes.extend_from_slice(bytes);
        let request = download.request.as_mut()?;
        (request.progress_ms, request.has_fragment) = (context.clock_ms, true);
        if partial.bytes.len() < id.byte_count {
            return None;
        }
        let Request {
            peer_hash,
            omits_packs,
            ..
        } = download.request.take()?;
        let pieces = download.partial.take()?.decode_pieces(context);
        if pieces.is_none() {
            context.count_drop("control_malformed");
        }
        let skipped_logs = self.skipped_logs.entry(connection).or_default();
        let mut has_progress = false;
        for piece in pieces.iter().flatten() {
            let result = store_piece(context, records, piece);
            if let Err(refusal) = result {
                context.count_drop(refusal.get_reason());
            }
            has_progress |= result == Ok(true)
                || skipped_logs.len() < MAX_SKIPPED_RECORDS && skipped_logs.insert(piece.chunk.log);
        }
        // The peer is asked again until a bundle has nothing unseen, and then only when its hash changes.
        if !has_progress && omits_packs {
            self.standby_hashes.insert(connection, peer_hash);
        } else if !has_progress {
            let link = context.links.get_mut(connection)?;
            link.has_sent_all_records = true;
            (link.control_hash).take_if(|hash| Some(*hash) == peer_hash);
        }
        context.request_reconciliation();
        Some(())
    }

    /// Expires transfers, and asks the peers whose hash differs. Returns whether any still does.
    pub fn reconcile_transfers(&mut self, context: &mut Context, is_gateway: bool) -> bool {
        self.is_gateway = is_gateway;
        let clock_ms = context.clock_ms;
        self.retries_ms.retain(|_, due_ms| *due_ms > clock_ms);
        (self.uploads).retain(|connection, _| context.links.get(*connection).is_some());
        (self.skipped_logs).retain(|connection, _| context.links.get(*connection).is_some());
        (self.cached).take_if(|(.., used_ms)| clock_ms - *used_ms > RETRY_INTERVAL_MS);
        if let Some((connection, active_ms)) = &mut self.served_mirror
            && context.links.is_active(*connection)
            && self.uploads.contains_key(connection)
        {
            *active_ms = clock_ms;
        }
        // The window's worth of data that is still in flight needs time too.
        (self.served_mirror).take_if(|(_, active_ms)| clock_ms - *active_ms > PROGRESS_TIMEOUT_MS);
        for connection in self.uploads.keys() {
            context.links.keep_link(*connection);
        }
        let own_hash = context.directory.control_hash;
        for connection in (context.links).find_links(|link, _| link.control_hash == Some(own_hash))
        {
            self.matched_hashes.insert(connection, own_hash);
        }
        self.matched_hashes.retain(|connection, hash| {
            (context.links.get(*connection)).is_some_and(|link| link.control_hash == Some(*hash))
        });
        (self.unresponsive).retain(|connection| context.links.get(*connection).is_some());
        let mut differing = (context.links)
            .find_links(|link, _| (link.control_hash).is_some_and(|hash| hash != own_hash));
        self.standby_hashes.retain(|connection, hash| {
            !is_gateway
                && (context.links.get(*connection)).is_some_and(|link| link.control_hash == *hash)
        });
        differing.retain(|connection| {
            !self.standby_hashes.contains_key(connection)
                && !self.matched_hashes.contains_key(connection)
        });
        differing.sort_by_key(|connection| self.unresponsive.contains(connection));
        for index in 0..self.downloads.len() {
            let Some(request) = &self.downloads[index].request else {
                continue;
            };
            let connection = request.connection;
            context.links.keep_link(connection);
            let is_alternative = |other: &ConnectionId| {
                *other != connection
                    && !self.unresponsive.contains(other)
                    && (context.links.get(*other)).is_some_and(|link| {
                        link.kind as usize == index && link.kind != LinkKind::Satellite
                    })
            };
            let is_preempted = !request.has_fragment
                && clock_ms - request.progress_ms > FIRST_FRAGMENT_TIMEOUT_MS
                && differing.iter().any(is_alternative);
            self.unresponsive.extend(is_preempted.then_some(connection));
            if is_preempted
                || clock_ms - request.progress_ms > PROGRESS_TIMEOUT_MS
                || !context.links.is_active(connection)
                || !differing.contains(&connection)
            {
                send_message(context, connection, ControlMessage::Cancel);
                self.abandon_request(context, connection);
            }
        }
        for &connection in &differing {
            if context.links.is_active(connection) && !self.retries_ms.contains_key(&connection) {
                self.send_request(context, connection);
            }
        }
        !differing.is_empty()
    }

    fn send_request(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(link) = context.links.get(connection) else {
            return;
        };
        let download = &mut self.downloads[link.kind as usize];
        if download.request.is_some() {
            return;
        }
        let omits_packs = !self.is_gateway && is_uplink(context, connection);
        download.request = Some(Request {
            omits_packs,
            connection,
            peer_hash: link.control_hash,
            progress_ms: context.clock_ms,
            has_fragment: false,
        });
        let mut held = context.logs.select_covered(FLEET_SCOPE, |_| true);
        let skipped_logs = self.skipped_logs.get(&connection).into_iter().flatten();
        held.extend(skipped_logs.map(|log| (*log, 0..1)));
        let request = ControlMessage::Request {
            omits_packs,
            held,
            resume: (download.partial.as_ref()).map(|partial| (partial.id, partial.bytes.len())),
        };
        send_message(context, connection, request);
    }
}
