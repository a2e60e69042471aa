//! The I/O shell of a node: configuration, inputs, the mesh driver and the HTTP API.
//!
//! [`Service`] is what a node and a console have in common. [`run_node`] adds the ingest path.

pub mod config;
mod data_directory;
mod descriptors;
mod disk_budget;
mod driver;
mod drop_log;
mod http;
mod ingest;
mod input;
mod listener;
mod metrics;
mod node;
mod problems;
mod process;
mod reload;
mod resolver;
mod service;
mod shared_host;
mod tls;

pub use disk_budget::measure_directory;
pub use driver::MeshHandle;
pub use ingest::{InputHealth, InputProblem, InputProblemKind};
pub use input::framing;
pub use metrics::MetricsWriter;
pub use node::run_node;
pub use problems::write_site_metrics;
pub use process::run_process;
pub use service::{Service, ServiceConfig, load_rules};
pub use tls::read_certificates;
