//! Resuming an uplink without naming every log.
//!
//! Each restart of a node adds logs, so a mirror's coverage of a vessel reaches thousands of ranges,
//! nearly all equal at both ends. The gateway therefore sends a [`Sketch`] of its own, and the mirror
//! names only those that differ. The cost follows that difference, and not the vessel's history.

use std::collections::BTreeSet;

use super::Replicator;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::link::{SubscriptionKey, is_dialled};
use crate::log::Coverage;
use crate::wire::{CELL_BYTES, Message, Purpose, Sketch, SyncMessage};

/// Enough if each member has extended two logs, whose old and new ranges both differ.
const CELLS_PER_MEMBER: usize = 6;
const MIN_CELLS: usize = 64;
const MAX_CELLS: usize = 65_536;
/// The factor by which a sketch grows after it has proved too small.
const GROWTH_FACTOR: usize = 4;
/// The encoded size of a range and its log.
const RANGE_BYTES: usize = 27;

fn hash_ranges(coverage: &Coverage) -> impl Iterator<Item = u64> {
    coverage.iter().map(|range| compute_hash(&range))
}

/// Whether a sketch of `cell_count` cells is clearly smaller than `coverage`.
fn is_sketch_smaller(cell_count: usize, coverage: &Coverage) -> bool {
    cell_count <= MAX_CELLS && 2 * cell_count * CELL_BYTES < coverage.iter().count() * RANGE_BYTES
}

/// Returns a mirror's replacement for `Subscribe`, if the gateway has offered a sketch.
pub(super) fn build_sketch_answer(
    context: &mut Context,
    (_, connection): SubscriptionKey,
    covered: &Coverage,
) -> Option<SyncMessage> {
    let link = context.links.get_mut(connection)?;
    let offered = link.offered_sketch.as_ref()?;
    let Some(difference) = offered.clone().find_difference(hash_ranges(covered)) else {
        let cell_count = offered.0.len() * GROWTH_FACTOR;
        link.is_sketch_requested = is_sketch_smaller(cell_count, covered);
        return (link.is_sketch_requested).then_some(SyncMessage::RequestSketch { cell_count });
    };
    let mut difference = BTreeSet::from_iter(difference);
    let covered = (covered.iter())
        .filter(|range| difference.remove(&compute_hash(range)))
        .collect();
    Some(SyncMessage::SubscribeBySketch {
        sketch_hash: compute_hash(offered),
        uncovered: difference.into_iter().map(u64::to_le_bytes).collect(),
        covered,
    })
}

impl Replicator {
    /// Sends the sketch that precedes a gateway's `Subscribe`. Returns its hash and what it describes.
    pub(super) fn send_sketch(
        &self,
        context: &mut Context,
        (site, connection): SubscriptionKey,
        is_requested: bool,
    ) -> Option<(u64, Coverage)> {
        let offered = (context.logs).select_covered(site, |log| {
            Purpose::Uplink.carries_stream(log.stream, false)
        });
        let cell_count = (CELLS_PER_MEMBER * context.membership.view.enrolled_count)
            .max(MIN_CELLS)
            .max(self.requested_cell_count);
        if !is_requested && !is_sketch_smaller(cell_count, &offered) {
            return None;
        }
        let sketch = Sketch::new(cell_count, hash_ranges(&offered));
        let hash = compute_hash(&sketch);
        context.links.send(
            connection,
            Message::Sync(site, SyncMessage::OfferSketch(sketch)),
        );
        Some((hash, offered))
    }

    pub(super) fn handle_sketch(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        sketch: Sketch,
    ) {
        let Some(link) = context.links.get_mut(key.1) else {
            return;
        };
        link.offered_sketch = Some(sketch).filter(|sketch| sketch.0.len() <= MAX_CELLS);
        if std::mem::take(&mut link.is_sketch_requested) && self.is_uplink(key) {
            self.start_subscription(context, key, Purpose::Uplink);
        }
    }

    fn is_uplink(&self, key: SubscriptionKey) -> bool {
        (self.inbound.get(&key)).is_some_and(|inbound| inbound.purpose == Purpose::Uplink)
    }

    pub(super) fn handle_sketch_request(
        &mut self,
        context: &mut Context,
        key: SubscriptionKey,
        cell_count: usize,
    ) {
        if is_dialled(key.1) && self.is_uplink(key) {
            // It outlasts this subscription, which may time out meanwhile.
            self.requested_cell_count = cell_count.min(MAX_CELLS);
            let offer = self.send_sketch(context, key, true);
            self.inbound
                .entry(key)
                .and_modify(|inbound| inbound.sketched = offer);
        }
    }

    pub(super) fn handle_sketch_answer(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        key: SubscriptionKey,
        sketch_hash: u64,
        uncovered: Vec<[u8; 8]>,
        mut covered: Coverage,
    ) {
        let sketched = (self.inbound.get(&key)).and_then(|inbound| inbound.sketched.as_ref());
        // The answer to an earlier sketch is ignored; that to the latest one follows.
        let Some((_, offered)) = sketched.filter(|(hash, _)| *hash == sketch_hash) else {
            return;
        };
        let uncovered = BTreeSet::from_iter(uncovered.into_iter().map(u64::from_le_bytes));
        covered.extend((offered.iter()).filter(|range| !uncovered.contains(&compute_hash(range))));
        self.requested_cell_count = 0;
        let purpose = Purpose::Uplink;
        self.handle_sync_message(
            context,
            replicas,
            key,
            SyncMessage::Subscribe { purpose, covered },
        );
    }
}
