//! The console: a subscriber that verifies and stores the fleet's verdicts, and forwards alerts.

mod config;
pub mod output;
mod tls;

pub use config::ConsoleConfig;
