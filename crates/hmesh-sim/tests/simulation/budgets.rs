//! Small disk budgets while archives are down, and while a site grows.

use hmesh_sim::scenarios::add_attack;
use hmesh_sim::{Crash, Fault, HostFault, RuleKind, Scenario, Target, Topology, run_scenario};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// Returns a port with `budgets_mib`, whose hosts 3 and 4 are at 85% of theirs and receive attacks.
fn build_scenario(seed: u64, budgets_mib: &[u32]) -> Scenario {
    let mut scenario = Scenario::new(seed, Topology::new(&[budgets_mib.len()], &[]));
    scenario.topology.disk_budgets_mib = budgets_mib.to_vec();
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..20 {
        add_attack(
            &mut scenario,
            rng,
            RuleKind::EventCount,
            3..5,
            15_000..60_000,
            0,
        );
    }
    for host in 3..5 {
        let fault = Fault::Host(Target::Host(host), HostFault::UsedBudget { percent: 85 });
        // A floor from before the archives stop would leave the older events to them.
        scenario.add_fault(20_000, 140_000, fault);
    }
    scenario
}

fn stop_hosts(
    scenario: &mut Scenario,
    hosts: std::ops::Range<usize>,
    start_ms: i64,
    duration_ms: i64,
) {
    for host in hosts {
        let fault = Fault::Host(Target::Host(host), HostFault::Crash(Crash::Kill, None));
        scenario.add_fault(start_ms, duration_ms, fault);
    }
}

#[test]
fn small_holders_delete_nothing_that_the_stopped_archives_lack() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut scenario = build_scenario(seed, &[512, 512, 512, 64, 64]);
        stop_hosts(&mut scenario, 0..3, 12_000, 90_000);
        assert_eq!(run_scenario(&scenario).violations, [], "seed {seed}");
    });
}

#[test]
fn former_archives_delete_nothing_that_their_larger_successors_lack() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut scenario = build_scenario(seed, &[512, 512, 512, 64, 64, 32, 32]);
        // The large nodes join late, and stop again before they have the history.
        stop_hosts(&mut scenario, 0..3, 0, 65_000);
        stop_hosts(&mut scenario, 0..3, 65_300, 50_000);
        assert_eq!(run_scenario(&scenario).violations, [], "seed {seed}");
    });
}
