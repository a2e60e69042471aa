//! Bloom filters of a node's flooded events, on the disks of the holders of its backups.
//!
//! Withheld events exist on one disk. After its loss, the origin fetches the filters, which tell a
//! replay of those events from the events of a second source. A false positive, or a missing filter,
//! makes an event count as a copy, so neither can cause an alert.

mod recovery;
mod sender;
mod store;

pub use self::recovery::{FilterMatch, FilterRecovery};
pub(super) use self::sender::FilterSender;
pub use self::store::FilterStore;

/// The limit of the filters in one message.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
