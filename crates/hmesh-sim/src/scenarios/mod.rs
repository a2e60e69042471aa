//! Generators of scenarios.

mod commands;
mod copies;
mod faults;
mod features;
mod fleet;
mod handoffs;
mod identities;
mod long;
mod random;
mod sides;
mod sites;
mod streams;
mod traffic;

pub use copies::generate_copies;
pub use features::Feature;
pub use fleet::generate_fleet;
pub use identities::generate_identities;
pub use long::{generate_churn, generate_vessel_outage};
pub use random::{generate_extended, generate_large, generate_loaded, generate_random};
pub use sides::add_split_attack;
pub use traffic::add_attack;

const SECOND_MS: i64 = 1000;
const MINUTE_MS: i64 = 60 * SECOND_MS;
const HOUR_MS: i64 = 60 * MINUTE_MS;
const DAY_MS: i64 = 24 * HOUR_MS;

/// Returns one of `options`, which must not be empty.
fn choose_one<T: Clone>(rng: &mut impl rand::Rng, options: &[T]) -> T {
    options[rng.random_range(0..options.len())].clone()
}
