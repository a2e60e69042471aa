//! The slowest alerts in the seconds after a vessel's uplink loses one of its ends.

use hmesh_sim::{
    Action, Crash, CutDirection, Event, Fault, HostFault, RuleKind, Scenario, TIMELY_MS, Target,
    Topology, run_scenario,
};
use rayon::prelude::*;

const FAULT_MS: i64 = 40_000;
const PORT_SIZE: usize = 8;
const VESSEL: usize = 3;

/// Kills `targets` while ten attacks a second end on the vessel. Half of them start ashore.
fn build_scenario(seed: u64, targets: &[Target]) -> Scenario {
    let mut scenario = Scenario::new(seed, Topology::new(&[PORT_SIZE; 3], &[12]));
    scenario.queries_scores = false;
    let vessel = scenario.topology.get_site_hosts(VESSEL);
    for index in 0..80 {
        let sent_ms = FAULT_MS - 2000 + 100 * index as i64;
        let first = [
            index * 7 % vessel.start,
            vessel.start + (index + 1) % vessel.len(),
        ][index % 2];
        let last = vessel.start + index % vessel.len();
        for (id, node) in (0..).zip([first, first, first, last, last]) {
            let event = Event {
                rule: RuleKind::EventCount,
                entity: index as _,
                time_ms: sent_ms,
                id,
                step: 0,
                value: 0,
                host: Default::default(),
            };
            (scenario.actions).push((sent_ms, Action::Send(node, vec![event])));
        }
    }
    for target in targets {
        let crash = HostFault::Crash(Crash::Kill, None);
        scenario.add_fault(FAULT_MS, 20_000, Fault::Host(*target, crash));
    }
    scenario
}

/// Asserts that the 99th percentile of the latencies of several seeds is at most `limit_ms`.
#[track_caller]
fn assert_latency(limit_ms: i64, select_targets: impl Fn(u64) -> Vec<Target> + Sync) {
    let mut latencies_ms: Vec<i64> = (0..9)
        .into_par_iter()
        .flat_map(|seed| {
            let report = run_scenario(&build_scenario(seed, &select_targets(seed)));
            assert_eq!(report.violations, [], "seed {seed}");
            Vec::from_iter(report.latencies.iter().map(|sample| sample.latency_ms))
        })
        .collect();
    latencies_ms.sort_unstable();
    let p99_ms = latencies_ms[latencies_ms.len() * 99 / 100];
    println!("p99 {p99_ms} ms, maximum {:?} ms", latencies_ms.last());
    assert!(p99_ms <= limit_ms, "p99 is {p99_ms} ms");
}

#[test]
fn alerts_stay_timely_when_the_gateway_fails() {
    assert_latency(3000, |_| vec![Target::Gateway]);
}

#[test]
fn alerts_stay_timely_when_the_uplinks_mirror_fails() {
    assert_latency(3300, |_| vec![Target::UplinkPeer]);
}

#[test]
fn alerts_stay_timely_when_all_mirrors_fail() {
    assert_latency(5000, |_| vec![Target::Mirror; 9]);
}

#[test]
fn alerts_stay_timely_when_a_shore_site_fails() {
    assert_latency(4000, |seed| {
        let first = seed as usize % 3 * PORT_SIZE;
        (first..first + PORT_SIZE).map(Target::Host).collect()
    });
}

/// Returns the highest latency of a vessel's attacks while the mirror `deaf_host` receives nothing.
fn measure_inbound_cut_ms(seed: u64, deaf_host: usize) -> i64 {
    let mut scenario = Scenario::new(seed, Topology::new(&[3], &[2]));
    scenario.queries_scores = false;
    for entity in 0..40 {
        let sent_ms = FAULT_MS + 100 * i64::from(entity);
        for (id, node) in (0..).zip([3, 3, 3, 4, 4]) {
            let event = Event {
                rule: RuleKind::EventCount,
                entity,
                time_ms: sent_ms,
                id,
                step: 0,
                value: 0,
                host: Default::default(),
            };
            (scenario.actions).push((sent_ms, Action::Send(node, vec![event])));
        }
    }
    let cut = Fault::Cut([deaf_host].into(), CutDirection::Inbound);
    scenario.add_fault(FAULT_MS, 20_000, cut);
    let report = run_scenario(&scenario);
    assert_eq!(report.violations, []);
    assert_eq!(report.latencies.len(), 40);
    let latencies_ms = report.latencies.iter().map(|sample| sample.latency_ms);
    latencies_ms.max().unwrap()
}

#[test]
fn alerts_stay_timely_when_the_uplinks_mirror_sends_but_receives_nothing() {
    let max_ms = measure_inbound_cut_ms(0, 0);
    assert!(max_ms <= TIMELY_MS, "an alert took {max_ms} ms");
}

/// A known bug, which only some seeds show.
#[test]
#[should_panic(expected = "a one-way cut delays an alert")]
fn alerts_stay_timely_when_any_mirror_sends_but_receives_nothing() {
    for seed in 0..20 {
        for deaf_host in [2, 1, 0] {
            let max_ms = measure_inbound_cut_ms(seed, deaf_host);
            assert!(
                max_ms <= TIMELY_MS,
                "a one-way cut delays an alert by {max_ms} ms"
            );
        }
    }
}

#[test]
fn a_gateway_with_a_full_disk_delays_no_alert_and_rebuilds_its_index_once() {
    let mut scenario = build_scenario(0, &[]);
    // The attacks overflow a memtable of this size that cannot be written.
    scenario.store_options.index_memtable_facts = 4;
    let fault = Fault::Host(Target::Gateway, HostFault::FullDisk);
    scenario.add_fault(FAULT_MS - 3000, 30_000, fault);
    let log = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(log.reopen().unwrap());
    let report = tracing::subscriber::with_default(subscriber.finish(), || run_scenario(&scenario));
    assert_eq!(report.violations, []);
    assert!(report.latencies.len() > 60);
    assert!(!(report.latencies.iter()).any(|sample| sample.exceeds_limit(TIMELY_MS)));
    let log = std::fs::read_to_string(log.path()).unwrap();
    assert_eq!(log.matches("rebuilding it from the logs").count(), 1);
}

#[test]
fn a_mirror_or_a_port_that_exceeds_its_disk_budget_delays_no_alert() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut scenario = build_scenario(seed / 4, &[]);
        scenario.topology.disk_budgets_mib = vec![64; scenario.topology.get_console()];
        let targets = match seed as usize % 4 {
            VESSEL => vec![Target::UplinkPeer],
            port => (scenario.topology.get_site_hosts(port).map(Target::Host)).collect(),
        };
        for target in targets {
            let fault = Fault::Host(target, HostFault::UsedBudget { percent: 105 });
            scenario.add_fault(FAULT_MS, 30_000, fault);
        }
        let report = run_scenario(&scenario);
        assert_eq!(report.violations, [], "seed {seed}");
        let max_ms = report
            .latencies
            .iter()
            .map(|sample| sample.latency_ms)
            .max();
        assert!(max_ms.unwrap() <= TIMELY_MS, "seed {seed}: {max_ms:?} ms");
    });
}
