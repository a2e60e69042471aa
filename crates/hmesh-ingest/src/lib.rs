//! A node's inputs, and the path from their records to durable observations.

pub mod config;
mod http;
mod input;
mod pipeline;
mod problems;

pub use http::EventsApi;
pub use input::{check_inputs, framing, start_inputs};
pub use pipeline::{Ingestor, InputHealth, InputProblem, InputProblemKind, get_system_zone_path};
pub use problems::{persist_hosts, report_problems};
