//! A *preview*: the summaries of the evidence that waits for a vessel's uplink, sent ahead of it.
//!
//! 1. While evidence queues, the gateway's [`PreviewSender`] sends its summaries, strongest first.
//! 2. The mirror's [`PreviewRelay`] keeps them, and passes them to the other mirrors and to the owners,
//!    which add them to the site's records.
//! 3. An owner watches a candidate as usual. The relay merges all owners' watches into one, and the
//!    gateway answers with the key's waiting facts.
//! 4. If the owner finds an episode, its request for proofs makes the gateway send those chunks next.
//!
//! This only changes the order. The evidence follows, and the mirrors' own summaries count it, so a lost
//! message costs only time. journal/design/previews.md has the measurements.

mod answers;
mod relay;
mod sender;

use hmesh_correlate::CounterId;

pub use self::relay::PreviewRelay;
pub use self::sender::{PreviewSender, prepare_summaries};
use crate::encoding::compute_hash;

/// For one preview: about 50 MB. Further watches get their facts with the backlog.
const MAX_WATCHES: usize = 1 << 18;

/// After a collision, an owner would misread the counters, and so only watch the wrong keys.
pub fn hash_counters(counters: &[CounterId]) -> u16 {
    compute_hash(&counters) as u16
}
