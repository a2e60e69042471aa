//! The reference load: seeded events and faults, a record of each run, and its check.
//!
//! A [`Plan`] is a pure function of the options, the layout and the start time. Each machine
//! executes its share with [`run_load`], and its [`Record`] holds only what a plan cannot
//! predict: acknowledgement times, alerts and resource usage. [`check_records`] generates the
//! events again and compares every alert with the oracle.

mod aged;
mod attacks;
mod breakdown;
mod check;
mod event_client;
mod events;
mod failover;
mod faults;
mod handoff;
mod history;
mod inspection;
mod latency;
mod monitor;
mod options;
mod outage;
mod plan;
mod production;
mod promises;
mod record;
mod recovery;
mod report;
mod resources;
mod roles;
mod rules;
mod run;
mod schedule;
mod sender;
mod slowness;
#[cfg(test)]
mod tests;
mod threshold_keys;
mod trend;
mod uplink;
mod workload;

pub use aged::{age_cluster, check_late_episodes};
pub use check::check_records;
pub use history::{send_history, send_history_share};
pub use options::LoadOptions;
pub use outage::{OutageOptions, run_outage_benchmark};
pub use plan::Plan;
pub use record::Record;
pub(crate) use report::Distribution;
pub use report::Report;
pub use run::run_load;
pub use uplink::{UplinkOptions, run_uplink_benchmark};
pub use workload::Workload;

/// A node counts as connected from this long after its start, resume or heal.
pub const RECONNECT_MS: i64 = 10_000;
