//! Random faults in a random fleet of up to 5 shore sites and 3 vessels.

use hmesh_store::StoreOptions;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::faults::{draw_crash, draw_faults};
use super::features::{Feature, add_features};
use super::sides::draw_archive_count;
use super::traffic::{add_attacks, add_burst};
use super::{SECOND_MS, choose_one};
use crate::{Action, CutDirection, Fault, HostFault, RuleKind, Scenario, Target, Topology};

const SITE_SIZES: [usize; 13] = [1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 5, 6, 12];

/// Returns 40 to 160 s of faults in sites of 1 to 12 nodes.
pub fn generate_random(seed: u64, features: &[Feature]) -> Scenario {
    generate_scenario(seed, features, &SITE_SIZES, 1)
}

/// Returns up to 21 minutes of faults, so that they interleave with the saves and sweeps of summaries, and with cache evictions.
pub fn generate_extended(seed: u64, features: &[Feature]) -> Scenario {
    generate_scenario(seed, features, &SITE_SIZES[..10], 8)
}

/// Returns faults in sites of up to 90 nodes, whose broadcast trees have up to four levels.
pub fn generate_large(seed: u64, features: &[Feature]) -> Scenario {
    generate_scenario(seed, features, &[3, 12, 12, 20, 20, 30, 90], 1)
}

/// Returns faults under about 10,000 events, so that they interrupt the transfer of backlogs.
pub fn generate_loaded(seed: u64, features: &[Feature]) -> Scenario {
    let mut scenario = generate_scenario(seed, features, &SITE_SIZES[..10], 1);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed.rotate_left(32) + 1);
    let last_ms = scenario
        .actions
        .iter()
        .map(|action| action.0)
        .max()
        .unwrap_or(0);
    for entity_count in [100, 10_000, 10_000].repeat(20) {
        let start_ms = rng.random_range(0..=(last_ms - 20 * SECOND_MS).max(0));
        add_burst(&mut scenario, rng, start_ms, entity_count);
    }
    add_flapping_uplink(&mut scenario, rng, last_ms + 1);
    scenario.remove_events_of_omitted_rules();
    scenario
}

fn generate_scenario(
    seed: u64,
    features: &[Feature],
    site_sizes: &[usize],
    time_scale: i64,
) -> Scenario {
    let time_scale = match Feature::ShortRetention.draw_use(seed, features) {
        Some(_) => time_scale.max(5),
        None => time_scale,
    };
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let shore_site_count = choose_one(rng, &[0, 1, 1, 2, 2, 3, 3, 4, 5]);
    let vessel_count = choose_one(rng, &[0, 1, 1, 2, 2, 3]).max(usize::from(shore_site_count == 0));
    let mut sizes: Vec<usize> = (0..shore_site_count + vessel_count)
        .map(|_| choose_one(rng, site_sizes))
        .collect();
    let archive_count = (Feature::Leaves.draw_use(seed, features))
        .map(|mut rng| draw_archive_count(&mut rng, &mut sizes));
    let mut scenario = Scenario::new(
        seed,
        Topology::new(&sizes[..shore_site_count], &sizes[shore_site_count..]),
    );
    if seed % 4 == 3 {
        // The summaries then spill and the watches are suspended all the time.
        scenario.topology.summary_memory_mib = 1.0 / 256.0;
    }
    if let Some(archive_count) = archive_count {
        scenario.topology.archive_count = archive_count;
    }
    let flush_bytes = choose_one(rng, &[1 << 10, 8 << 10, 1 << 20]);
    scenario.store_options = StoreOptions {
        flush_bytes,
        min_segment_bytes: flush_bytes,
        ..StoreOptions::default()
    };

    let end_ms = rng.random_range(40..160) * SECOND_MS * time_scale;
    add_attacks(
        &mut scenario,
        rng,
        RuleKind::BASIC,
        15 + 10 * time_scale as usize,
        0..end_ms,
    );
    for entity_count in [1, 300] {
        if rng.random_bool(0.3) {
            let start_ms = rng.random_range(0..end_ms - 20 * SECOND_MS);
            add_burst(&mut scenario, rng, start_ms, entity_count);
        }
    }
    scenario.actions.retain(|(time_ms, _)| *time_ms < end_ms);
    add_crashes_after_requests(&mut scenario, rng);
    scenario
        .actions
        .push((rng.random_range(0..end_ms / 2), Action::BackUpDisks));
    for _ in 0..choose_one(rng, &[1, 2, 4, 8, 16]) {
        let start_ms = rng.random_range(0..end_ms);
        let max_duration_ms =
            choose_one(rng, &[2, 15, 60 * time_scale, 120 * time_scale]) * SECOND_MS;
        for fault in draw_faults(rng, &scenario.topology) {
            scenario.add_fault(
                start_ms,
                rng.random_range(1..max_duration_ms).min(end_ms - start_ms),
                fault,
            );
        }
    }
    if rng.random_bool(0.2) {
        add_flapping_uplink(&mut scenario, rng, end_ms);
    }
    if rng.random_bool(0.3) {
        for host in scenario.topology.get_hosts() {
            let offset_ms = rng.random_range(-300 * SECOND_MS..300 * SECOND_MS);
            scenario.add_fault(
                0,
                end_ms,
                Fault::Host(Target::Host(host), HostFault::ClockOffset { offset_ms }),
            );
        }
    }
    add_features(&mut scenario, features, end_ms);
    scenario
}

/// Crashes nodes while they sync, acknowledge or publish a request, which random times rarely hit.
fn add_crashes_after_requests(scenario: &mut Scenario, rng: &mut impl Rng) {
    for _ in 0..choose_one(rng, &[0, 0, 1, 4]) {
        if let (sent_ms, Action::Send(host, _)) = choose_one(rng, &scenario.actions) {
            let max_delay_ms = choose_one(rng, &[30, 400]);
            let fault = Fault::Host(Target::Host(host), draw_crash(rng, 0.0));
            scenario.add_fault(
                sent_ms + rng.random_range(0..max_delay_ms),
                rng.random_range(1..5 * SECOND_MS),
                fault,
            );
        }
    }
}

fn add_flapping_uplink(scenario: &mut Scenario, rng: &mut impl Rng, end_ms: i64) {
    let hosts = scenario
        .topology
        .get_site_hosts(scenario.topology.get_sites().end - 1);
    let max_interval_ms = choose_one(rng, &[2, 10]) * SECOND_MS;
    let mut time_ms = rng.random_range(0..end_ms);
    let end_ms = end_ms.min(time_ms + 200 * SECOND_MS);
    while time_ms < end_ms {
        let duration_ms = rng.random_range(100..max_interval_ms);
        scenario.add_fault(
            time_ms,
            duration_ms,
            Fault::Cut(hosts.clone().collect(), CutDirection::Both),
        );
        time_ms += duration_ms + rng.random_range(100..max_interval_ms);
    }
}
