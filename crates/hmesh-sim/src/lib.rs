//! A deterministic simulator that runs the real protocol, correlation and storage code on virtual
//! time, a virtual network and virtual disks. `docs/simulator.md` describes the model.
//!
//! A [`Scenario`] lists the events that clients send and the faults that occur. [`run_scenario`]
//! executes it, records a history, and checks that history against each promise.

mod alert_store;
mod checks;
mod deletions;
mod fault;
mod follower;
mod history;
mod host;
mod network;
mod operator;
mod pack;
mod responses;
mod scenario;
pub mod scenarios;
mod scheduler;
mod syslog;
mod timeline;
mod topology;
mod workload;
mod world;

pub use checks::{LatencyClass, LatencySample, Report, TIMELY_MS, Violation, summarize_latencies};
pub use fault::{Crash, DiskReplacement, Fault, HostFault, Target};
pub use hmesh_oracle::Host as EventHost;
pub use network::{CutDirection, Impairment};
pub use operator::{Command, RevokedKey};
pub use pack::{Pack, PackChange};
pub use scenario::{Action, Scenario};
pub use syslog::LineForm;
pub use topology::{HostIndex, Topology};
pub use workload::{Event, RuleKind};

/// Runs `scenario` and checks every promise. Equal scenarios give equal reports.
pub fn run_scenario(scenario: &Scenario) -> Report {
    checks::check_history(scenario, &world::World::new(scenario).run())
}
