//! Mergeable counters, from which a ring owner finds the keys that may have an episode.
//!
//! A *summary* is one record for each site, entity and day. A holder keeps those of a site in a
//! [`SiteTable`]. An owner adds those of all sites in a [`FleetTable`], which returns every episode of
//! their facts as a [`SummaryCandidate`], and some windows that have none. A summary only starts a
//! search, so each step here rounds up, and a fact that is counted twice does no harm.

mod bound;
mod encoding;
mod fleet_table;
mod nomination;
mod open_previews;
mod partitioned_map;
mod plan;
mod preview;
mod record;
mod record_store;
mod site_table;
mod totals_cache;

pub use self::fleet_table::{CandidateBasis, FeedId, FleetTable, SummaryCandidate};
pub use self::nomination::{Nomination, SummaryNominee};
pub use self::plan::{CounterId, SummaryPlan};
pub use self::preview::{PreviewDefaults, PreviewQueue};
pub use self::record::{DAY_MS, get_day};
pub use self::site_table::{CounterMap, FULL_BATCH_BYTES, Sealing, SiteTable, SummaryUpdate};
