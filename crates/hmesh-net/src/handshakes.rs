//! The accepted connections whose peer is not authenticated. Anyone can open these, so they have a
//! limit of their own, at which the source that has the most loses its oldest.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

/// One IPv6 host may use every address of its /64 prefix.
const IPV6_PREFIX_MASK: u128 = u128::MAX << 64;

pub(crate) struct Handshakes<Handle> {
    /// The connections of each source, by sequence number.
    sources: BTreeMap<IpAddr, BTreeMap<u64, Handle>>,
    /// The source and sequence number of each connection.
    keys: BTreeMap<Handle, (IpAddr, u64)>,
    next_sequence: u64,
}

impl<Handle> Default for Handshakes<Handle> {
    fn default() -> Self {
        Self {
            sources: BTreeMap::new(),
            keys: BTreeMap::new(),
            next_sequence: 0,
        }
    }
}

impl<Handle: Copy + Ord> Handshakes<Handle> {
    pub(crate) fn len(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn insert(&mut self, handle: Handle, address: SocketAddr) {
        let source = match address.ip().to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & IPV6_PREFIX_MASK).into(),
            address => address,
        };
        self.next_sequence += 1;
        (self.sources.entry(source).or_default()).insert(self.next_sequence, handle);
        self.keys.insert(handle, (source, self.next_sequence));
    }

    pub(crate) fn remove(&mut self, handle: Handle) {
        if let Some((source, sequence)) = self.keys.remove(&handle)
            && let Some(handles) = self.sources.get_mut(&source)
        {
            handles.remove(&sequence);
            if handles.is_empty() {
                self.sources.remove(&source);
            }
        }
    }

    /// Returns the oldest connection of the source that has the most.
    pub(crate) fn select_evicted(&self) -> Option<Handle> {
        let oldest = self.sources.values().filter_map(|handles| {
            let (sequence, handle) = handles.first_key_value()?;
            Some((handles.len(), Reverse(*sequence), *handle))
        });
        oldest.max().map(|(.., handle)| handle)
    }
}
