//! A seeded, model-labelled period of a fleet's raw logs, and the scoring of alerts against it.
//!
//! [`generate_dataset`] writes noise and intruders into a [`Dataset`]. [`Report`] compares the
//! output of `hmesh rules test` with its [`Label`]s. Nothing here depends on a rule pack.

mod dataset;
mod dns_tunnels;
mod fleet;
mod hops;
mod internal_noise;
mod internet_noise;
mod intruders;
mod lines;
mod report;
mod single_host;
mod sweeps;
mod web_attacks;

pub use dataset::{Dataset, Label};
pub use report::{Detection, Report};

/// Generates `day_count` days of logs. Equal arguments give equal logs.
pub fn generate_dataset(seed: u64, day_count: u32) -> Dataset {
    let mut dataset = Dataset::new(seed, day_count);
    intruders::add_intruders(&mut dataset, &intruders::CLASSES);
    internet_noise::add_internet_noise(&mut dataset);
    internal_noise::add_internal_noise(&mut dataset);
    // Later additions come last, so that a seed keeps its other lines.
    intruders::add_intruders(&mut dataset, &intruders::SWEEP_CLASSES);
    sweeps::add_sensor_noise(&mut dataset);
    intruders::add_intruders(&mut dataset, &intruders::SINGLE_HOST_CLASSES);
    single_host::add_administration_noise(&mut dataset);
    hops::add_hopping_intruders(&mut dataset);
    dataset
}
