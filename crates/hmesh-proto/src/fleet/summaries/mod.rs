//! The feeds between holders and ring owners. Sites export counters, and an owner fetches only the
//! facts of the keys that those do not rule out. See `hmesh_correlate::FleetTable` for the counters.
//!
//! | holder | owner | job |
//! | --- | --- | --- |
//! | `held` | | a site's summaries, kept up to date and saved |
//! | `server`, `served_feed` | `owner` | the feed of summaries: all records, newest first, and then their changes |
//! | `key_server` | `watches`, `watch_queues`, `watch_requests`, `page_buffers` | a *watch*: the stored and the new facts of one candidate |
//! | `key_server` | `sample_check` | the facts that confirm a sampled verdict |

mod held;
mod key_server;
mod owner;
mod page_buffers;
mod queries;
mod sample_check;
mod served_feed;
mod server;
mod update_queue;
mod watch_queues;
mod watch_requests;
mod watches;

pub use self::held::ExportCursor;
#[cfg(test)]
pub use self::held::{HeldSummaries, SAVE_INTERVAL_MS};
pub use self::key_server::ServedWatch;
pub use self::owner::{Delivery, SummaryOwner};
pub use self::sample_check::continue_sample_score;
pub use self::server::SummaryServer;
#[cfg(test)]
pub use self::update_queue::UpdateQueue;
pub use self::watches::count_shared_windows;

use hmesh_correlate::get_day;

use crate::context::Context;

/// Returns the first day whose slices stay unmerged: the one in which the timespans that use slices
/// may still begin.
fn get_first_open_day(context: &Context) -> i32 {
    const LONGEST_SLICED_TIMESPAN_MS: i64 = 8 * 3_600_000;
    get_day(context.unix_ms - LONGEST_SLICED_TIMESPAN_MS)
}

/// Returns the first day whose summaries are kept. Expired evidence may stay on disk a little longer.
fn get_first_retained_day(context: &Context) -> i32 {
    get_day(context.logs.get_retention_start_ms()).saturating_sub(1)
}
