//! The latency of alerts in the seconds after leaves have lost all their holders.

use hmesh_sim::scenarios::{Feature, add_split_attack, generate_random};
use hmesh_sim::{
    Crash, CutDirection, DiskReplacement, Fault, HostFault, HostIndex, RuleKind, Scenario,
    TIMELY_MS, Target, Topology, run_scenario,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const FAULT_MS: i64 = 40_000;
const RULES: [RuleKind; 7] = [
    RuleKind::RiskScore,
    RuleKind::EventCount,
    RuleKind::ValueCount,
    RuleKind::ValueSum,
    RuleKind::TemporalOrdered,
    RuleKind::Capped,
    RuleKind::Nested,
];

/// Runs three seeds in which `add_faults` gets the archives and the leaves of `site`, and returns the
/// attacked nodes. Each attack's last event comes from 1 s before the fault to 9 s after it.
#[track_caller]
fn assert_timely(
    topology: Topology,
    site: usize,
    add_faults: impl Fn(&mut Scenario, [Vec<HostIndex>; 2]) -> Vec<HostIndex> + Sync,
) {
    let run_seed = |seed| {
        let mut scenario = Scenario::new(seed, topology.clone());
        scenario.queries_scores = false;
        let nodes = scenario.topology.partition_archives(site);
        let attacked = add_faults(&mut scenario, nodes);
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        for (index, rule) in (0..100).zip(RULES.into_iter().cycle()) {
            let times_ms = (15_000, FAULT_MS - 1000 + 100 * index);
            add_split_attack(&mut scenario, rng, rule, &attacked, times_ms);
        }
        let report = run_scenario(&scenario);
        assert_eq!(report.violations, [], "seed {seed}");
        let mut samples = report.latencies;
        samples.retain(|sample| sample.completed_ms >= FAULT_MS - 1000);
        samples
    };
    let mut samples: Vec<_> = (0..3).into_par_iter().flat_map(run_seed).collect();
    samples.sort_by_key(|sample| sample.latency_ms);
    assert!(samples.len() >= 50, "only {} samples", samples.len());
    let [median, slowest] = [&samples[samples.len() / 2], &samples[samples.len() - 1]];
    let (count, median_ms, max_ms) = (samples.len(), median.latency_ms, slowest.latency_ms);
    println!("{count} samples, median {median_ms} ms, maximum {max_ms} ms");
    assert!(max_ms <= TIMELY_MS, "{slowest:?}");
}

fn cut_off(scenario: &mut Scenario, side: &[HostIndex]) -> Vec<HostIndex> {
    let cut = Fault::Cut(side.iter().copied().collect(), CutDirection::Both);
    scenario.add_fault(FAULT_MS, 20_000, cut);
    side.to_vec()
}

fn kill_hosts(scenario: &mut Scenario, hosts: &[HostIndex], replacement: Option<DiskReplacement>) {
    let duration_ms = if replacement.is_some() { 500 } else { 20_000 };
    for host in hosts {
        let crash = HostFault::Crash(Crash::Kill, replacement);
        scenario.add_fault(
            FAULT_MS,
            duration_ms,
            Fault::Host(Target::Host(*host), crash),
        );
    }
}

#[test]
fn two_leaves_of_a_port_detect_from_their_old_evidence() {
    assert_timely(Topology::new(&[24, 2], &[]), 0, |scenario, [_, leaves]| {
        cut_off(scenario, &leaves[..2])
    });
}

#[test]
fn most_leaves_of_a_vessel_detect_from_their_old_evidence() {
    assert_timely(Topology::new(&[2], &[16]), 1, |scenario, [_, leaves]| {
        cut_off(scenario, &leaves[..10])
    });
}

#[test]
fn a_port_whose_holders_have_died_gives_the_ring_its_old_evidence() {
    assert_timely(
        Topology::new(&[12, 3, 3], &[]),
        0,
        |scenario, [archives, leaves]| {
            kill_hosts(scenario, &archives, None);
            [&leaves[..], &[12, 15]].concat()
        },
    );
}

#[test]
fn a_vessel_whose_holders_have_died_gives_the_ring_its_new_evidence() {
    assert_timely(
        Topology::new(&[3, 3], &[12]),
        2,
        |scenario, [archives, leaves]| {
            kill_hosts(scenario, &archives, None);
            [&leaves[..], &[0, 3]].concat()
        },
    );
}

#[test]
fn a_site_whose_holders_are_wiped_detects_while_they_restart() {
    assert_timely(
        Topology::new(&[12], &[]),
        0,
        |scenario, [archives, leaves]| {
            kill_hosts(scenario, &archives, Some(DiskReplacement::Empty));
            leaves
        },
    );
}

#[test]
fn the_loss_of_holders_among_random_faults_breaks_no_promise() {
    use Feature::{CompositeRules, HolderLoss, Leaves, Redundancy, TwoDisks};
    let features = [CompositeRules, Redundancy, Leaves, HolderLoss, TwoDisks];
    let scenarios = (0..).map(|seed| generate_random(seed, &features));
    let scenarios = scenarios.filter(|scenario| scenario.features.contains(&HolderLoss));
    Vec::from_iter(scenarios.take(12))
        .into_par_iter()
        .for_each(|scenario| {
            assert_eq!(
                run_scenario(&scenario).violations,
                [],
                "seed {}",
                scenario.seed
            );
        });
}
