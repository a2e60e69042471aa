//! Overload costs time, and creates no work: a storm of cross-site episodes needs about as many
//! watches, proof requests and verdicts on thin links or saturated processors as without them.

use hmesh_sim::{
    Action, Event, EventHost, Fault, Report, RuleKind, Scenario, Topology, run_scenario,
};
use rayon::prelude::*;

/// Each site owns every partition, so no role can move.
const SITE_COUNT: usize = 3;
const EVENT_COUNT: usize = 5;
const EPISODE_COUNT: u32 = 1200;
const OWNER_COUNT: f64 = 3.0;
const STORM_MS: i64 = 30_000;
const OVERLOAD_MS: i64 = 120_000;

/// The events of each episode are spread over the sites. The last ones all arrive at once.
fn build_storm(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, Topology::new(&[1; SITE_COUNT], &[]));
    scenario.queries_scores = false;
    for index in 0..EVENT_COUNT {
        let node = index % SITE_COUNT;
        let time_ms = if index + 1 == EVENT_COUNT {
            STORM_MS
        } else {
            15_000
        };
        let events = (0..EPISODE_COUNT).map(|entity| Event {
            rule: RuleKind::EventCount,
            entity,
            time_ms,
            id: index as u64,
            step: 0,
            value: 0,
            host: EventHost::Name(node as u32),
        });
        (scenario.actions).push((time_ms, Action::Send(node, events.collect())));
    }
    scenario
}

fn assert_bounded_work(mut report: Report) {
    let get_ratio = |name: &str| report.counters[name] as f64 / f64::from(EPISODE_COUNT);
    let ratios = ["watches_started", "proof_requests", "verdicts_decided"].map(get_ratio);
    let drain_ms = report.last_episode_ms - STORM_MS;
    println!(
        "watches, proof requests and verdicts for each episode: {ratios:.2?}, in {drain_ms} ms"
    );
    // The checks expect P2 of the storm's own alerts too.
    (report.violations).retain(|violation| !["P2", "P8"].contains(&violation.promise));
    assert_eq!(report.violations, []);
    assert_eq!(report.episode_count, EPISODE_COUNT as usize);
    let [watch_ratio, request_ratio, verdict_ratio] = ratios;
    assert!(watch_ratio <= OWNER_COUNT);
    assert!(request_ratio <= OWNER_COUNT * SITE_COUNT as f64);
    assert!(verdict_ratio <= OWNER_COUNT);
}

fn run_storm_on_thin_links(seed: u64, kbit_s: i64) -> Report {
    let mut scenario = build_storm(seed);
    scenario.coalesces_messages = true;
    for site in 0..SITE_COUNT {
        let fault = Fault::ThinLink { site, kbit_s };
        scenario.add_fault(STORM_MS, OVERLOAD_MS, fault);
    }
    run_scenario(&scenario)
}

#[test]
fn a_storm_on_thin_links_repeats_no_work() {
    assert_bounded_work(run_storm_on_thin_links(1, 512));
}

/// V17, open.
#[test]
#[should_panic(expected = "links fail under overload")]
fn a_storm_on_links_of_128_kbit_s_closes_no_link() {
    let failure_count: u64 = (1..=6)
        .into_par_iter()
        .map(|seed| run_storm_on_thin_links(seed, 128).counters["link_failures"])
        .sum();
    assert_eq!(failure_count, 0, "links fail under overload");
}

#[test]
fn a_storm_on_thin_links_closes_no_link() {
    let reports = (1..=6)
        .into_par_iter()
        .map(|seed| run_storm_on_thin_links(seed, 512));
    let results: Vec<_> = reports
        .map(|report| {
            (
                report.counters["link_failures"],
                report.last_episode_ms - STORM_MS,
            )
        })
        .collect();
    assert!(
        (results.iter())
            .all(|&(failure_count, drain_ms)| failure_count == 0 && drain_ms < OVERLOAD_MS),
        "links fail under overload: (failure_count, drain_ms) of each seed: {results:?}"
    );
}

#[test]
fn a_storm_on_saturated_processors_repeats_no_work() {
    let mut scenario = build_storm(2);
    // A run ends soon after its last action.
    (scenario.actions).push((STORM_MS + OVERLOAD_MS, Action::BackUpDisks));
    scenario.processor_bytes_per_ms = Some(150);
    let report = run_scenario(&scenario);
    assert_eq!(report.counters["link_failures"], 0);
    assert!(report.last_episode_ms - STORM_MS < OVERLOAD_MS);
    assert_bounded_work(report);
}
