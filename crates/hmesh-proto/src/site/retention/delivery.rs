//! Which verdicts a console has stored. The others never expire, however long the outage.
//!
//! A holder that serves a console asks it for a signed *receipt*, and appends that to the site's
//! settlement log, which reaches every node of the site and its mirrors. Each checks the signature.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::ConnectionId;
use hmesh_identity::{Identity, Role, Signature, SiteId};
use hmesh_verdict::trust::Trust;

use super::Retention;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::encode;
use crate::log::{
    ChunkId, Coverage, LogStore, RANGES_PER_SETTLEMENT, Settlement, SettlementKind, Stream,
};
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose};

/// Each receipt costs a vessel's downlink about 600 bytes, and 25 per verdict log that has grown.
const RECORD_INTERVAL_MS: i64 = 3_600_000;
/// The limit on chunks read in one pass. Work that is left over only delays expiry.
const CHUNKS_PER_PASS: usize = 1024;
const RECEIPT_DOMAIN: &str = "hmesh receipt, version 1";

#[derive(Default)]
pub struct Deliveries {
    /// The settlement entries that `RetainedHistory::delivered` reflects.
    read_settlements: Coverage,
    next_record_ms: i64,
    /// The newest time of each chunk with undelivered verdicts, when it was read. Later entries only raise it.
    undelivered_times_ms: BTreeMap<ChunkId, i64>,
}

impl Deliveries {
    /// Forgets the deliveries of verdicts outside `held`, unless a stored settlement names them.
    pub fn retain_held(&mut self, logs: &mut LogStore) {
        logs.history.delivered = logs.history.delivered.select_common(&logs.held);
        self.read_settlements = Coverage::default();
    }
}

fn take_chunks(coverage: &mut Coverage) -> impl Iterator<Item = (ChunkId, std::ops::Range<u8>)> {
    std::iter::from_fn(|| coverage.pop_chunk()).take(CHUNKS_PER_PASS)
}

fn build_receipt_message(positions: &Coverage) -> Vec<u8> {
    encode(&(RECEIPT_DOMAIN, positions))
}

fn is_valid_receipt(
    trust: &Trust,
    signer: &Identity,
    positions: &Coverage,
    signature: &Signature,
) -> bool {
    signer.role == Role::Console
        && !trust.is_revoked(signer)
        && (signer.public_key).verify(&build_receipt_message(positions), signature)
}

/// Returns the verdicts that `entry` proves to be stored at a console.
fn read_receipt(trust: &mut Trust, entry: &[u8]) -> Option<Coverage> {
    let Settlement { settled, kind, .. } = Settlement::decode(entry)?;
    let SettlementKind::Receipt {
        certificate,
        signature,
    } = kind
    else {
        return None;
    };
    let signer = trust.verify_certificate(&certificate)?;
    is_valid_receipt(trust, &signer, &settled, &signature).then_some(settled)
}

/// On a console, signs the part of `positions` that is durable in its alert store.
pub fn handle_receipt_request(
    context: &mut Context,
    replicas: &Replicas,
    connection: ConnectionId,
    site: SiteId,
    positions: &Coverage,
) {
    let committed = replicas.verdicts.get_committed();
    let positions: Coverage = (positions.iter_site(site))
        .flat_map(|(log, range)| committed.intersect(log, range).map(move |part| (log, part)))
        .take(RANGES_PER_SETTLEMENT)
        .collect();
    if !positions.is_empty() {
        let signature = context.credentials.sign(&build_receipt_message(&positions));
        let receipt = Message::Receipt {
            site,
            positions,
            signature,
        };
        context.links.send(connection, receipt);
    }
}

impl Retention {
    fn select_undelivered(&self, context: &Context, site: SiteId) -> Coverage {
        let mut verdicts = context
            .logs
            .select_held(site, |log| log.stream.is_verdict());
        verdicts.subtract(&context.logs.history.delivered);
        verdicts.subtract(&context.logs.revoked);
        verdicts
    }

    /// Like [`Self::select_undelivered`], with the verdicts that this node has left to the archives.
    fn select_without_receipt(&self, context: &Context, site: SiteId) -> Coverage {
        let deleted = context.logs.get_deleted().iter_site(site);
        let mut verdicts: Coverage = deleted.filter(|(log, _)| log.stream.is_verdict()).collect();
        verdicts.subtract(&context.logs.history.delivered);
        verdicts.subtract(&context.logs.revoked);
        verdicts.extend(self.select_undelivered(context, site).iter());
        verdicts
    }

    /// Logs the receipt of `console`, if it names a verdict of `site` that had none.
    pub fn handle_receipt(
        &mut self,
        context: &mut Context,
        console: &Identity,
        site: SiteId,
        positions: Coverage,
        signature: Signature,
    ) {
        if positions.iter().count() > RANGES_PER_SETTLEMENT
            || !is_valid_receipt(&context.logs.trust, console, &positions, &signature)
        {
            return context.count_drop("receipt_false");
        }
        let undelivered = self.select_without_receipt(context, site);
        if (positions.iter()).any(|(log, range)| undelivered.intersect(log, range).next().is_some())
        {
            self.deliveries.next_record_ms =
                context.clock_ms + RECORD_INTERVAL_MS.min(context.config.get_retention_ms());
            context.logs.history.delivered.extend(positions.iter());
            let kind = SettlementKind::Receipt {
                certificate: console.certificate.clone(),
                signature,
            };
            context.append_settlement(site, positions, kind);
        }
    }

    /// Reads new settlement entries. Returns whether all have been read.
    pub fn read_receipts(&mut self, logs: &mut LogStore) -> bool {
        let settlements = (logs.held.iter()).filter(|(log, _)| log.stream == Stream::Settlement);
        let mut unread: Coverage = settlements.collect();
        unread.subtract(&self.deliveries.read_settlements);
        unread.subtract(&logs.revoked);
        for (chunk, offsets) in take_chunks(&mut unread) {
            for (position, entry) in logs.read_entries(chunk, offsets) {
                self.deliveries.read_settlements.insert_position(position);
                if let Some(positions) = read_receipt(&mut logs.trust, &entry) {
                    logs.history.delivered.extend(positions.iter());
                }
            }
        }
        unread.is_empty()
    }

    /// Reads new settlement entries, and asks consoles for the receipts that they lack.
    pub(super) fn update_deliveries(&mut self, context: &mut Context, replicator: &Replicator) {
        if !self.read_receipts(&mut context.logs)
            || context.clock_ms < self.deliveries.next_record_ms
        {
            return;
        }
        let subscriptions = (replicator.iter_outbound(..))
            .filter(|(_, outbound)| outbound.purpose == Purpose::Verdicts);
        for (&(site, connection), _) in subscriptions {
            let undelivered = self.select_without_receipt(context, site);
            if !undelivered.is_empty() {
                (context.links).send(connection, Message::RequestReceipt(site, undelivered));
            }
        }
    }

    /// Returns a time below which expiry deletes no undelivered verdict.
    pub(super) fn find_oldest_undelivered_ms(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
    ) -> i64 {
        let mut undelivered = Coverage::default();
        if context.identity.role == Role::Console {
            let sites = BTreeSet::from_iter(context.logs.held.iter_logs().map(|log| log.site));
            for site in sites {
                undelivered.extend(self.select_undelivered(context, site).iter());
            }
            undelivered.subtract(replicas.verdicts.get_committed());
        }
        for (site, _) in replicas.iter_replicas() {
            undelivered.extend(self.select_undelivered(context, *site).iter());
        }
        let times_ms = &mut self.deliveries.undelivered_times_ms;
        let (former_times_ms, mut read_count) = (std::mem::take(times_ms), 0);
        let mut is_complete = true;
        while let Some((chunk, _)) = undelivered.pop_chunk() {
            if let Some(time_ms) = former_times_ms.get(&chunk) {
                times_ms.insert(chunk, *time_ms);
            } else if read_count < CHUNKS_PER_PASS {
                read_count += 1;
                let time_ms = (context.logs).read_chunk(chunk, |chunk| chunk.times.newest_ms);
                times_ms.insert(chunk, time_ms);
            } else {
                is_complete = false;
            }
        }
        match is_complete {
            true => times_ms.values().copied().fold(i64::MAX, i64::min),
            false => 0,
        }
    }
}
