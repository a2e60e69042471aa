//! The Sigma file format.

mod condition;
pub(crate) mod correlation;
pub(crate) mod detection;
pub(crate) mod document;
mod evidence_of;
pub(crate) mod filter;
pub(crate) mod lists;
pub(crate) mod modifiers;
mod pcre;
pub(crate) mod response;
pub(crate) mod selector;
mod temporal;
pub(crate) mod yaml;
