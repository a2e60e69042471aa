//! Sigma 2.1 loading and the compiled matcher.
//!
//! [`RulePack::compile`] parses YAML into one boolean expression per detection rule (`sigma`),
//! adds its filters and its `logsource` routing, resolves the correlations, and compiles all
//! expressions into one index (`matcher`).

mod blocking;
mod continuation;
mod correlation;
mod diagnostics;
mod error;
mod expression;
mod logsource;
mod matcher;
mod pack;
mod parsers;
mod pattern;
mod required_literals;
mod sigma;
mod site_local;
mod source;
mod version1;

pub use blocking::check_block_field;
pub use continuation::{
    ChangeReport, Continuation, FormerVersion, PackHeader, RuleHistory, Scope, continue_pack,
    continue_pack_since, inherit_by_definition, inherit_renames, stamp_sources,
};
pub use correlation::*;
pub use error::RuleError;
pub use matcher::MatchState;
pub use pack::RulePack;
pub use parsers::get_builtin_parsers;
pub use sigma::lists::iter_list_values;
pub use sigma::response::Response;
pub use site_local::SiteLocal;
pub use source::{
    RuleSource, compute_pack_version, get_builtin_sources, get_default_sources,
    get_release_0_2_sources, read_rule_directory,
};
pub use version1::CorrelationV1;
