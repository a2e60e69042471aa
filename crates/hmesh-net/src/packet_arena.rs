//! Memory for datagrams, without an allocation for each.

use bytes::BytesMut;

/// Copies packets into consecutive parts of a block, which is reused once all of them are dropped.
pub(crate) struct PacketArena {
    block_bytes: usize,
    free: BytesMut,
}

impl PacketArena {
    /// A packet that is retained keeps `block_bytes` allocated.
    pub(crate) fn new(block_bytes: usize) -> Self {
        Self {
            block_bytes,
            free: BytesMut::new(),
        }
    }

    pub(crate) fn copy_packet(&mut self, packet: &[u8]) -> BytesMut {
        if packet.len() > self.block_bytes {
            return packet.into();
        }
        if !self.free.try_reclaim(self.block_bytes) && self.free.capacity() < packet.len() {
            self.free = BytesMut::with_capacity(self.block_bytes);
        }
        self.free.extend_from_slice(packet);
        self.free.split()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_reused_only_after_its_packets_are_dropped() {
        let mut arena = PacketArena::new(100);
        let address = arena.copy_packet(&[0; 40]).as_ptr();
        let expected = [40, 41, 42, 300, 0].map(|length| vec![length as u8; length]);
        let packets = expected.each_ref().map(|packet| arena.copy_packet(packet));
        assert_eq!(packets[0].as_ptr(), address);
        assert_eq!(packets, expected);
    }

    #[test]
    fn an_oversized_packet_does_not_enlarge_the_block_that_later_packets_retain() {
        let mut arena = PacketArena::new(1500);
        arena.copy_packet(&[0; 60_000]);
        let packet = arena.copy_packet(&[0; 40]);
        assert_eq!(packet.capacity() + arena.free.capacity(), 1500);
    }
}
