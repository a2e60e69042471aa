//! A node: the runtime's service with the inputs of its configuration file.

pub mod config;
mod node;
mod shared_host;

pub use node::{check_node, run_node};
