//! The whole host names of recent events, of which evidence has only the first label.

use std::sync::atomic::{AtomicU64, Ordering};

use xxhash_rust::xxh3::xxh3_64;

use crate::Event;
use crate::fingerprint::combine_hash;
use crate::text::take_before;

/// Events with one slot replace each other, and the earlier one's name is then unknown.
const SLOT_COUNT: usize = 1 << 16;

/// The hashes of a host name that has a domain.
#[derive(Clone, Copy)]
struct QualifiedName {
    label_hash: u64,
    name_hash: u32,
}

impl QualifiedName {
    fn from_event(event: &Event<'_>) -> Option<Self> {
        let name = event.get("host.name")?.trim_end_matches('.');
        (name.contains('.') && crate::parse_ip_address(name).is_none()).then(|| {
            let name = name.to_ascii_lowercase();
            Self {
                label_hash: xxh3_64(take_before(&name, ".").as_bytes()),
                name_hash: xxh3_64(name.as_bytes()) as u32,
            }
        })
    }

    /// Returns the slot index and the tag of an event of any host with this first label.
    fn locate_event(self, time_ms: i64, fingerprint: u32) -> (usize, u64) {
        let key = combine_hash(
            self.label_hash ^ u64::from(fingerprint),
            time_ms.cast_unsigned(),
        );
        (key as usize % SLOT_COUNT, key >> 32)
    }
}

/// A direct-mapped cache that the inputs of one node share. A slot has an event's tag in its upper
/// half, and the hash of its host name in the lower.
pub struct RecentHostNames(Box<[AtomicU64]>);

impl Default for RecentHostNames {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl RecentHostNames {
    /// Records the host name of `event`, if that has a domain and is from a syslog message.
    pub fn record_event(&self, event: &Event<'_>) {
        if event.is_message()
            && let (Some(name), Some(time_ms)) = (QualifiedName::from_event(event), event.time_ms)
        {
            for fingerprint in event.get_fingerprints() {
                let (index, tag) = name.locate_event(time_ms, fingerprint);
                self.0[index].store(tag << 32 | u64::from(name.name_hash), Ordering::Relaxed);
            }
        }
    }

    /// Returns a test of a time and a fingerprint: whether that event is known to be from a host with
    /// the first label of the host of `event`, and another domain.
    pub fn build_other_host_test(&self, event: &Event<'_>) -> impl Fn(i64, u32) -> bool + use<'_> {
        let name = QualifiedName::from_event(event);
        move |time_ms, fingerprint| {
            name.is_some_and(|name| {
                let (index, tag) = name.locate_event(time_ms, fingerprint);
                let slot = self.0[index].load(Ordering::Relaxed);
                slot >> 32 == tag && slot as u32 != name.name_hash
            })
        }
    }
}
