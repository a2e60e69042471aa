//! Load generators and benchmarks, whose results are checked against the oracle. Linux only.

// Its `println!` and `eprintln!` replace those of `std`, which panic on a closed pipe.
#[macro_use]
extern crate anstream;

pub mod detection;
pub mod ingest;
pub mod load;
