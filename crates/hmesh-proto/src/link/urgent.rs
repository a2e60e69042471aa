//! A satellite link's sequence of urgent pieces, which one lost packet does not delay.
//!
//! Each fragment is sent twice: at once as a datagram, and with the next flush of the live stream.
//! An earlier loss may hold up that stream, so a link with room repeats the datagram at that flush. A busy
//! one sends the parity of each group of them instead, which restores one that is lost.
//! The receiver takes the first copy, in the order of the indexes. So the sequence is reliable and
//! ordered, and has dictionaries and a compressor like a stream (journal/design/urgency.md).

use std::collections::BTreeMap;

use hmesh_api::{ConnectionId, MAX_MESSAGE_BYTES};

use super::{LinkKind, Links};
use crate::log::Piece;
use crate::wire::{Decoder, Encoder, Fragment, Message, Parity};

/// With its message and QUIC headers, a fragment fits a packet of 1,200 bytes.
const FRAGMENT_BYTES: usize = 1100;
/// Datagrams that are further ahead are ignored; their copies follow on the stream.
const MAX_EARLY_FRAGMENTS: u64 = 64;
/// At 1% loss, one group in 300 loses more than its parity restores.
const PARITY_GROUP_FRAGMENTS: usize = 8;
/// The copy takes another packet, late enough to escape 100 ms of loss.
pub(super) const COPY_DELAY_MS: i64 = 120;

#[derive(Default)]
pub struct UrgentFlow {
    encoder: Encoder,
    sent_count: u64,
    unsent_copies: Vec<Fragment>,
    pub decoder: Decoder,
    received_count: u64,
    /// Those that have arrived early, and the last delivered ones, which a parity may need.
    fragments: BTreeMap<u64, Fragment>,
    partial_batch: Vec<u8>,
}

/// Adds `fragment` to `parity`, or removes it if it is included.
fn toggle_fragment(parity: &mut Parity, fragment: &Fragment) {
    parity.length ^= fragment.bytes.len() as u16;
    parity.ends_batch ^= fragment.ends_batch;
    let length = parity.bytes.len().max(fragment.bytes.len());
    parity.bytes.resize(length, 0);
    (parity.bytes.iter_mut().zip(&fragment.bytes)).for_each(|(sum, byte)| *sum ^= byte);
}

/// Returns the parity of the consecutive `fragments`.
fn compute_parity(fragments: &[Fragment]) -> Parity {
    let mut parity = Parity {
        first_index: fragments[0].index,
        fragment_count: fragments.len() as u8,
        ..Parity::default()
    };
    (fragments.iter()).for_each(|fragment| toggle_fragment(&mut parity, fragment));
    parity
}

impl UrgentFlow {
    pub fn encode_pieces(&mut self, pieces: &[Piece]) -> Vec<Fragment> {
        self.encoder.compresses_verdicts = true;
        let mut batch = Vec::new();
        for piece in pieces {
            self.encoder.put_piece(piece, &mut batch);
        }
        let first_index = self.sent_count;
        self.sent_count += batch.len().div_ceil(FRAGMENT_BYTES) as u64;
        ((first_index..).zip(batch.chunks(FRAGMENT_BYTES)))
            .map(|(index, bytes)| Fragment {
                index,
                ends_batch: index + 1 == self.sent_count,
                bytes: bytes.to_vec().into(),
            })
            .collect()
    }

    /// Returns the fragment of the group of `parity` that is missing, if that is the only one.
    pub fn restore_fragment(&self, mut parity: Parity) -> Option<Fragment> {
        let end_index = (parity.first_index).checked_add(parity.fragment_count.into())?;
        let mut missing_index = None;
        for index in parity.first_index..end_index {
            match self.fragments.get(&index) {
                Some(fragment) => toggle_fragment(&mut parity, fragment),
                None if missing_index.replace(index).is_some() => return None,
                None => {}
            }
        }
        Some(Fragment {
            index: missing_index?,
            ends_batch: parity.ends_batch,
            bytes: parity.bytes.get(..parity.length.into())?.to_vec().into(),
        })
    }

    /// Returns the batches that `fragment` completes, or `None` if a size is over its limit.
    pub fn receive_fragment(&mut self, fragment: Fragment) -> Option<Vec<Vec<u8>>> {
        if fragment.bytes.len() > FRAGMENT_BYTES || self.partial_batch.len() > MAX_MESSAGE_BYTES {
            return None;
        }
        if fragment.index.wrapping_sub(self.received_count) < MAX_EARLY_FRAGMENTS {
            self.fragments.insert(fragment.index, fragment);
        }
        let mut batches = Vec::new();
        while let Some(fragment) = self.fragments.get(&self.received_count) {
            self.received_count += 1;
            self.partial_batch.extend_from_slice(&fragment.bytes);
            batches.extend(
                fragment
                    .ends_batch
                    .then(|| std::mem::take(&mut self.partial_batch)),
            );
        }
        let first_index = (self.received_count).saturating_sub(PARITY_GROUP_FRAGMENTS as u64);
        self.fragments.retain(|index, _| *index >= first_index);
        Some(batches)
    }
}

impl Links {
    /// Returns `None` unless `connection` is a satellite link.
    pub fn get_urgent_flow(&mut self, connection: ConnectionId) -> Option<&mut UrgentFlow> {
        let link = self
            .get_mut(connection)
            .filter(|link| link.kind == LinkKind::Satellite)?;
        Some(link.urgent_flow.get_or_insert_default())
    }

    /// Sends `pieces` in datagrams, and schedules their copies. Returns the size of one copy.
    pub fn send_urgent_pieces(&mut self, connection: ConnectionId, pieces: &[Piece]) -> usize {
        let Some(flow) = self
            .get_urgent_flow(connection)
            .filter(|_| !pieces.is_empty())
        else {
            return 0;
        };
        let fragments = flow.encode_pieces(pieces);
        let byte_count = fragments.iter().map(|fragment| fragment.bytes.len()).sum();
        let is_first_copy = flow.unsent_copies.is_empty();
        flow.unsent_copies.extend_from_slice(&fragments);
        for fragment in fragments {
            self.send(
                connection,
                Message::Urgent {
                    is_copy: false,
                    fragment,
                },
            );
        }
        if is_first_copy {
            self.move_routine_flush(connection, self.clock_ms + COPY_DELAY_MS);
        }
        byte_count
    }

    /// Must precede every flush of the live stream, whose pieces may continue the urgent ones.
    pub fn send_urgent_copies(&mut self, connection: ConnectionId) -> bool {
        let flow = self
            .get_mut(connection)
            .and_then(|link| link.urgent_flow.as_mut());
        let copies = flow
            .map(|flow| std::mem::take(&mut flow.unsent_copies))
            .unwrap_or_default();
        let has_copies = !copies.is_empty();
        let has_room = has_copies
            && self
                .get(connection)
                .is_some_and(|link| !link.is_live_congested());
        if !has_room {
            // A whole repetition of a single fragment is what this link has no room for.
            for group in (copies.chunks(PARITY_GROUP_FRAGMENTS)).filter(|group| group.len() > 1) {
                self.send(connection, Message::UrgentParity(compute_parity(group)));
            }
        }
        for fragment in copies {
            if has_room {
                let (is_copy, fragment) = (false, fragment.clone());
                self.send(connection, Message::Urgent { is_copy, fragment });
            }
            self.send(
                connection,
                Message::Urgent {
                    is_copy: true,
                    fragment,
                },
            );
        }
        has_copies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_batch_is_delivered_once_and_in_order_from_whichever_copy_comes_first() {
        let mut flow = UrgentFlow::default();
        let mut receive_fragment = |index: u64| {
            let fragment = Fragment {
                index,
                ends_batch: index != 1,
                bytes: vec![index as u8].into(),
            };
            flow.receive_fragment(fragment).unwrap()
        };
        assert_eq!(receive_fragment(0), [[0]]);
        for index in [2, 3, 0, 2, 100] {
            assert!(receive_fragment(index).is_empty());
        }
        assert_eq!(receive_fragment(1), [vec![1, 2], vec![3]]);
        assert!(receive_fragment(3).is_empty() && flow.fragments.keys().eq(&[0, 1, 2, 3]));
    }

    #[test]
    fn a_parity_restores_one_lost_fragment_of_its_group_but_not_two() {
        let fragments = Vec::from_iter((0..16).map(|index| Fragment {
            index,
            ends_batch: index % 3 == 0,
            bytes: vec![index as u8 + 1; 1 + index as usize * 7 % 10].into(),
        }));
        let parity = compute_parity(&fragments[PARITY_GROUP_FRAGMENTS..]);
        for lost in &fragments[PARITY_GROUP_FRAGMENTS..] {
            let mut flow = UrgentFlow::default();
            for fragment in fragments.iter().filter(|fragment| *fragment != lost) {
                assert_eq!(flow.restore_fragment(parity.clone()), None);
                flow.receive_fragment(fragment.clone()).unwrap();
            }
            assert_eq!(flow.restore_fragment(parity.clone()).as_ref(), Some(lost));
        }
    }
}
