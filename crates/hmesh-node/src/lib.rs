//! The I/O shell of a node: configuration, inputs, the mesh driver and the HTTP API.
//!
//! [`Service`] is what a node and a console have in common. [`run_node`] adds the ingest path.

pub mod config;
mod driver;
mod http;
mod ingest;
mod input;
mod listener;
mod metrics;
mod node;
mod process;
mod service;
mod shared_host;
mod tls;

pub use driver::MeshHandle;
pub use input::framing;
pub use metrics::MetricsWriter;
pub use node::run_node;
pub use process::run_process;
pub use service::{Service, ServiceConfig, load_rules};
pub use tls::read_certificates;
