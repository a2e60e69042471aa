//! The console: a subscriber that verifies and stores the fleet's verdicts, and forwards alerts.

mod client;
mod config;
mod service;

pub use client::{AlertCursor, ApiClient, StatusError};
pub use config::ConsoleConfig;
pub use service::run_console;
