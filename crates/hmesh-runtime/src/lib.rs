//! What a node and a console have in common: the driver of the protocol, the HTTP server with its
//! authentication, TLS and metrics. [`Service`] starts them.

mod allocator;
pub mod audit;
mod certificate_file;
mod check;
pub mod config;
pub mod data_directory;
pub mod descriptors;
pub mod disk_budget;
pub mod driver;
mod drop_log;
pub mod http;
pub mod line_store;
pub mod listener;
pub mod metrics;
mod problem_metrics;
mod process;
mod processor_time;
pub mod reload;
mod resolver;
mod response_logs;
pub mod service;
pub mod tls;

pub use allocator::Allocator;
pub use check::check_service;
pub use driver::MeshHandle;
pub use problem_metrics::write_site_metrics;
pub use process::run_process;
pub use service::{Service, ServiceConfig, load_rules};
pub use tls::read_certificates;
