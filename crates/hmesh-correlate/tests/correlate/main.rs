//! Tests of the public API, from rule text and JSON events to episodes.

mod bounds;
mod contract;
mod costs;
mod declared_hosts;
mod former_identities;
mod generator;
mod naive;
mod nesting;
mod properties;
mod repeats;
mod shared_terms;
mod sources;
mod summaries;
mod support;
mod thinning;
mod top_keys;
