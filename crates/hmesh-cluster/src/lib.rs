//! Clusters of real `hmesh` processes for demonstrations, tests and benchmarks. Linux only.

// Its `println!` and `eprintln!` replace those of `std`, which panic on a closed pipe.
#[macro_use]
extern crate anstream;

mod bundle;
mod client;
mod cluster;
mod demo;
mod files;
mod layout;
pub mod parallel;
mod ports;
mod process;
mod scoped;
mod setup;
mod time;
mod topology;

pub use bundle::{Bundle, KEYS_DIRECTORY, Placement, write_rules};
pub use client::{Acknowledgement, Alert, AlertPage, Client, NodeStatus, sum_metric};
pub use cluster::{Cluster, MemberStatus};
pub use demo::run_demo;
pub use layout::{CONSOLE_NAME, Layout, Member};
pub use process::{Process, Usage};
pub use scoped::ScopedCluster;
pub use time::{get_remaining_time, get_unix_ms, sleep_until, wait_until};
pub use topology::{Site, Topology};
