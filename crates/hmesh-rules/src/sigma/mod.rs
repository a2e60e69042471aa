//! The Sigma file format.

mod condition;
pub(crate) mod correlation;
pub(crate) mod detection;
pub(crate) mod document;
pub(crate) mod filter;
mod modifiers;
mod pcre;
pub(crate) mod yaml;
