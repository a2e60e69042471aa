//! Resuming an uplink without naming every log.
//!
//! Each restart of a node adds logs, so a mirror's coverage of a vessel reaches thousands of them,
//! nearly all complete at both ends. The gateway therefore sends one digest per bucket of logs, and
//! the mirror lists only the buckets in which it holds something else.

use super::SubscriptionKey;
use crate::encoding::compute_digest;
use crate::link::is_dialled;
use crate::log::{Coverage, LogId};
use crate::mesh::Mesh;
use crate::wire::{Purpose, SyncMessage};

/// With fewer logs, most buckets contain one that is still growing.
const MIN_LOG_COUNT: usize = 256;
/// Balances 8 bytes a bucket against 27 bytes for each log in a bucket that differs.
const LOGS_PER_BUCKET: usize = 3;
const MAX_BUCKETS: usize = 16_384;

fn get_bucket(log: LogId, bucket_count: usize) -> usize {
    (log.epoch % bucket_count as u64) as usize
}

fn compute_bucket_digests(coverage: &Coverage, bucket_count: usize) -> Vec<[u8; 8]> {
    let mut digests = vec![[0; 8]; bucket_count];
    for (log, range) in coverage.iter() {
        let digest = &mut digests[get_bucket(log, bucket_count)];
        *digest = compute_digest(&(*digest, log, range)).to_le_bytes();
    }
    digests
}

impl Mesh {
    fn select_uploadable(&self, (site, _): SubscriptionKey) -> Coverage {
        self.logs.select_signed(site, |log| {
            Purpose::Uplink.carries_stream(log.stream, false)
        })
    }

    /// Returns the digests that precede a gateway's `Subscribe`, if they would save bytes.
    pub(super) fn build_digest_offer(&mut self, key: SubscriptionKey) -> Option<SyncMessage> {
        self.gateway.offered = self.select_uploadable(key);
        let log_count = self.gateway.offered.iter_logs().count();
        let bucket_count = (log_count / LOGS_PER_BUCKET).min(MAX_BUCKETS);
        (log_count >= MIN_LOG_COUNT).then(|| {
            SyncMessage::OfferDigests(compute_bucket_digests(&self.gateway.offered, bucket_count))
        })
    }

    pub(super) fn handle_digest_offer(&mut self, key: SubscriptionKey, digests: Vec<[u8; 8]>) {
        if (1..=MAX_BUCKETS).contains(&digests.len())
            && let Some(link) = self.links.get_mut(key.1)
        {
            link.offered_digests = Some(digests);
        }
    }

    /// Returns a mirror's replacement for `Subscribe`, if the gateway has offered digests.
    pub(super) fn build_digest_answer(
        &mut self,
        key: SubscriptionKey,
        covered: &Coverage,
    ) -> Option<SyncMessage> {
        let offered = self.links.get_mut(key.1)?.offered_digests.take()?;
        let held = compute_bucket_digests(&self.select_uploadable(key), offered.len());
        let is_equal: Vec<bool> = held
            .iter()
            .zip(&offered)
            .map(|(held, offered)| held == offered)
            .collect();
        Some(SyncMessage::SubscribeByDigests {
            offer_digest: compute_digest(&offered),
            covered: covered
                .iter()
                .filter(|(log, _)| !is_equal[get_bucket(*log, offered.len())])
                .collect(),
            is_equal,
        })
    }

    pub(super) fn handle_digest_answer(
        &mut self,
        key: SubscriptionKey,
        offer_digest: u64,
        is_equal: &[bool],
        mut covered: Coverage,
    ) {
        let offered = &self.gateway.offered;
        // The answer to an earlier offer is ignored; that to the latest one follows.
        if is_dialled(key.1)
            && (1..=MAX_BUCKETS).contains(&is_equal.len())
            && compute_digest(&compute_bucket_digests(offered, is_equal.len())) == offer_digest
        {
            covered.extend(
                offered
                    .iter()
                    .filter(|(log, _)| is_equal[get_bucket(*log, is_equal.len())]),
            );
            self.handle_sync_message(
                key,
                SyncMessage::Subscribe {
                    purpose: Purpose::Uplink,
                    covered,
                },
            );
        }
    }
}
