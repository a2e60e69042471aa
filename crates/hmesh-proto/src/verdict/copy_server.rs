//! A node's answer to the copy lookup of a decider in its site.

use std::collections::BTreeSet;

use hmesh_correlate::Contribution;

use super::MAX_PROVEN_FACTS;
use super::copy_budget::{count_max_units, count_request_units};
use crate::api::ConnectionId;
use crate::log::{Coverage, Piece, Position};
use crate::mesh::Mesh;
use crate::wire::{Encoder, Message, Priority, SiteMessage};

/// An answer takes no further chunk at this size, which is about 250 ordinary chunks.
pub(super) const MAX_ANSWER_BYTES: usize = 256 << 10;

impl Mesh {
    /// Sends the chunks that hold one of `contributions` at one of `positions`. The decider repeats
    /// a request that is refused.
    pub(crate) fn handle_copy_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        contributions: &[Contribution],
        mut positions: Coverage,
    ) {
        let Some(node) = self.links.get_peer(connection).map(|peer| peer.node) else {
            return;
        };
        if contributions.len() > MAX_PROVEN_FACTS
            || !contributions.iter().all(Contribution::is_within_limits)
        {
            return self.count_drop("copy_request_over_limit");
        }
        let is_over_rate = !self.decider.answer_budgets.has_units(node, self.clock_ms)
            || !(self.links.get(connection)).is_some_and(|link| link.has_window(Priority::Live));
        if is_over_rate || !self.is_indexed(self.identity.site) {
            let refusal = SiteMessage::CopiesRefused { id, is_over_rate };
            self.links.send(connection, Message::Site(refusal));
            return self.count_drop(if is_over_rate {
                "copy_request_over_rate"
            } else {
                "copy_request_unindexed"
            });
        }
        let (copies, mut unit_count) =
            self.load_copies(self.identity.site, &contributions.iter().collect());
        unit_count += count_request_units(contributions, &positions);
        let (mut encoder, mut batch) = (Encoder::default(), Vec::new());
        let (mut sent_chunks, mut unsearched) = (BTreeSet::new(), positions.clone());
        self.logs.retain_missing(&mut unsearched);
        for position in copies.iter().map(|copy| Position::from(copy.source)) {
            if !positions.contains(position)
                || sent_chunks.contains(&position.get_chunk()) && !self.logs.is_unsigned(position)
            {
                continue;
            }
            let has_room = batch.len() < MAX_ANSWER_BYTES;
            unit_count += usize::from(has_room);
            if has_room && let Some(piece) = self.build_signed_piece(position) {
                encoder.put_piece(&piece, &mut batch);
                sent_chunks.insert(piece.chunk);
            } else {
                unsearched.insert_position(position);
            }
        }
        unit_count = unit_count.min(count_max_units(contributions, &positions));
        (self.decider.answer_budgets).charge_units(node, unit_count, self.clock_ms);
        positions.subtract(&unsearched);
        let answer = SiteMessage::Copies {
            id,
            batch: batch.into(),
            searched: positions,
        };
        self.links.send(connection, Message::Site(answer));
    }

    /// Returns the entries of a chunk that a valid head covers, if they include `position`.
    fn build_signed_piece(&mut self, position: Position) -> Option<Piece> {
        let mut proof = self.logs.build_proof([position]);
        let (id, head) = (position.get_chunk(), proof.chunks.first()?.head);
        let mut piece = self.logs.read_chunk(id, |chunk| chunk.build_piece(id, 0));
        piece.entries.truncate(head.entry_count.into());
        (piece.head, piece.certificate) = (Some(head), proof.certificates.pop());
        Some(piece)
    }
}
