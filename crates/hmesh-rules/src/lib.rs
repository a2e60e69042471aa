//! Sigma 2.1 loading and the compiled matcher.

mod correlation;
mod error;
mod pack;
mod source;

pub use correlation::*;
pub use error::RuleError;
pub use pack::RulePack;
pub use source::{RuleSource, get_default_sources, read_rule_directory};
