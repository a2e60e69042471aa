//! Cuts and firewalls between some nodes of different sites, which other nodes can route around.

use std::collections::BTreeSet;

use hmesh_sim::scenarios::add_split_attack;
use hmesh_sim::{Fault, HostIndex, RuleKind, Scenario, TIMELY_MS, Topology, run_scenario};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const CUT_MS: i64 = 20_000;
const ATTACK_MS: i64 = CUT_MS + 15_000;
const HEAL_MS: i64 = ATTACK_MS + 30_000;

fn add_cut(scenario: &mut Scenario, start_ms: i64, groups: [&[HostIndex]; 2]) {
    let [left, right] = groups.map(|hosts| BTreeSet::from_iter(hosts.iter().copied()));
    scenario.add_fault(start_ms, HEAL_MS - start_ms, Fault::CutBetween(left, right));
}

/// Runs six seeds in which `add_faults` returns the attacked nodes. The console must list every episode
/// within the deadline, which is long before the heal.
#[track_caller]
fn assert_timely(topology: Topology, add_faults: impl Fn(&mut Scenario) -> Vec<HostIndex> + Sync) {
    (0..6).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::new(seed, topology.clone());
        scenario.queries_scores = false;
        let attacked = add_faults(&mut scenario);
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..40 {
            let times_ms = (ATTACK_MS - 1000, ATTACK_MS);
            add_split_attack(
                &mut scenario,
                rng,
                RuleKind::EventCount,
                &attacked,
                times_ms,
            );
        }
        let report = run_scenario(&scenario);
        assert_eq!(report.violations, [], "seed {seed}");
        assert!(report.episode_count >= 10, "seed {seed} has few episodes");
        let latency_ms = report.last_episode_ms - ATTACK_MS;
        assert!(latency_ms <= TIMELY_MS, "seed {seed}: {latency_ms} ms");
    });
}

#[test]
fn firewalls_may_admit_only_the_console_to_nodes_that_are_no_seeds() {
    assert_timely(Topology::new(&[8, 8], &[2]), |scenario| {
        let [[left, left_seeds], [right, right_seeds]] =
            [0, 1].map(|site| scenario.topology.partition_archives(site));
        scenario.topology.closed_nodes = left.iter().chain(&right).copied().collect();
        scenario.topology.is_console_admitted = true;
        add_cut(scenario, 0, [&left, &right]);
        vec![left_seeds[0], right_seeds[0], 16]
    });
}

#[test]
fn a_console_may_reach_only_the_leaves_of_a_port() {
    assert_timely(Topology::new(&[9, 3], &[]), |scenario| {
        let [archives, leaves] = scenario.topology.partition_archives(0);
        let console = scenario.topology.get_console();
        add_cut(scenario, CUT_MS, [&[console], &archives]);
        leaves
    });
}

#[test]
fn the_archives_of_two_ports_may_not_reach_each_other() {
    assert_timely(Topology::new(&[9, 7], &[]), |scenario| {
        let [[left, left_leaves], [right, right_leaves]] =
            [0, 1].map(|site| scenario.topology.partition_archives(site));
        add_cut(scenario, CUT_MS, [&left, &right]);
        [left_leaves, right_leaves].concat()
    });
}

#[test]
fn five_of_six_ports_may_reach_only_the_sixth() {
    assert_timely(Topology::new(&[2; 6], &[3]), |scenario| {
        for host in (0..8).step_by(2) {
            let others = Vec::from_iter(host + 2..10);
            add_cut(scenario, CUT_MS, [&[host, host + 1], &others]);
        }
        vec![10, 12, 13]
    });
}

/// Returns the latency of attacks at the leaves of a vessel, whose archives have just lost their route ashore.
fn measure_route_failover_ms(seed: u64) -> i64 {
    let mut scenario = Scenario::new(seed, Topology::new(&[3, 3], &[8]));
    scenario.queries_scores = false;
    let [archives, leaves] = scenario.topology.partition_archives(2);
    add_cut(&mut scenario, ATTACK_MS, [&archives, &Vec::from_iter(0..6)]);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..10 {
        let times_ms = (ATTACK_MS - 1000, ATTACK_MS);
        add_split_attack(&mut scenario, rng, RuleKind::EventCount, &leaves, times_ms);
    }
    run_scenario(&scenario).last_episode_ms - ATTACK_MS
}

#[test]
#[should_panic(expected = "the route failover took")]
fn alerts_are_timely_after_the_holders_of_a_vessel_have_lost_their_route() {
    let latency_ms = measure_route_failover_ms(0);
    assert!(
        latency_ms <= TIMELY_MS,
        "the route failover took {latency_ms} ms"
    );
}
