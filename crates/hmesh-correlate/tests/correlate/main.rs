//! Tests of the public API, from rule text and JSON events to episodes.

mod generator;
mod naive;
mod properties;
mod support;
