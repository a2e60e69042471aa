//! Lookups that read a site's logs.

use std::collections::BTreeSet;

use hmesh_correlate::{Observation, Value};
use hmesh_event::canonicalize_value;

use super::*;
use crate::harness::build_observation;
use crate::log::CHUNK_ENTRIES;
use crate::query::lookup::{REQUEST_TIMEOUT_MS, ScanJob, ValuesJob};
use crate::{LookupAnswer, ScanLookup, SiteScan, ValuesLookup};

/// Scans for the host `crane` before `end_ms`, on a holder that has time for about 12 slices.
fn scan_until(fleet: &mut Fleet, end_ms: i64) -> SiteScan {
    let lookup = ScanLookup {
        conditions: [("host.name".to_owned(), "Crane.example.com".to_owned())].into(),
        times: 0..end_ms,
        before: None,
        max_events: 3,
    };
    let mesh = fleet.get_mesh(0);
    let site = mesh.context.identity.site;
    let mut job = ScanJob::new(&mesh.context, site, lookup, false);
    loop {
        mesh.context.clock_ms += REQUEST_TIMEOUT_MS / 36 + 1;
        if let Some(LookupAnswer::Scan(scan)) =
            job.run_slice(&mut mesh.context, &mesh.replicas, site)
        {
            return scan;
        }
    }
}

#[test]
fn a_scan_that_runs_out_of_time_is_complete_from_the_time_that_it_reports() {
    const EVENT_COUNT: u32 = 200 * CHUNK_ENTRIES as u32;
    let mut fleet = Fleet::start(&[("port", 1)]);
    let now_ms = fleet.now.unix_ms;
    let build_event = |index: u32| Observation {
        time_ms: now_ms - i64::from(EVENT_COUNT - index) * 100,
        fingerprint: index,
        host: Some(Value::new(&canonicalize_value(
            "",
            ["crane", "crane-2"][usize::from(!index.is_multiple_of(50))],
        ))),
        detections: [1].into_iter().collect(),
        ..Observation::default()
    };
    let observations = Vec::from_iter((0..EVENT_COUNT).map(build_event));
    fleet.submit_observations(0, &observations);
    fleet.run_for(TIMELY_MS);
    let expected = BTreeSet::from_iter(
        observations
            .iter()
            .step_by(50)
            .map(|observation| observation.time_ms),
    );
    let (mut end_ms, mut scan_count) = (i64::MAX, 0);
    while end_ms > 0 {
        let scan = scan_until(&mut fleet, end_ms);
        let start_ms = scan.complete_since_ms.unwrap_or(0);
        assert!(start_ms < end_ms && (start_ms == 0 || scan.evidence.is_partial));
        let found = BTreeSet::from_iter(scan.entries.iter().map(|(key, _)| key.time_ms));
        assert!(found.range(start_ms..).eq(expected.range(start_ms..end_ms)));
        let page = scan.evidence.events.iter().map(|event| &event.key.time_ms);
        assert!(page.eq(expected.range(..end_ms).rev().take(3)));
        (end_ms, scan_count) = (start_ms, scan_count + 1);
    }
    assert!(scan_count > 1);
}

#[test]
fn a_check_of_values_that_runs_out_of_time_has_searched_the_whole_index() {
    const EVENT_COUNT: u32 = 100 * CHUNK_ENTRIES as u32;
    let mut fleet = Fleet::start(&[("port", 1)]);
    let now_ms = fleet.now.unix_ms;
    let get_time_ms = |index: u32| now_ms - i64::from(EVENT_COUNT - index) * 1000;
    // Users are indexed, and hosts are not. Each has two consecutive events.
    let observations = Vec::from_iter((0..EVENT_COUNT).map(|index| {
        let key = build_key(LARGE_RULE, &format!("user-{}", index / 2));
        Observation {
            time_ms: get_time_ms(index),
            host: Some(Value::new(&canonicalize_value(
                "",
                &format!("host-{}", index / 2),
            ))),
            ..build_observation(&build_contributions(&key, [index])[0])
        }
    }));
    fleet.submit_observations(0, &observations);
    fleet.run_for(TIMELY_MS);
    let last_host = format!("host-{}", EVENT_COUNT / 2 - 1);
    let values = ["user-0", "host-0", "absent", &last_host].map(String::from);
    for (slice_ms, expected) in [
        (0, &[(0, 1), (1, 1), (3, EVENT_COUNT - 1)][..]),
        (12_000, &[(0, 1), (3, EVENT_COUNT - 1)]),
    ] {
        let lookup = ValuesLookup {
            values: values.to_vec(),
            site_name: "port".into(),
            times: 0..i64::MAX,
            scan_ms: ValuesLookup::MAX_SCAN_MS,
        };
        let mesh = fleet.get_mesh(0);
        let site = mesh.context.identity.site;
        let mut job = ValuesJob::new(&mesh.context, site, lookup, false).unwrap();
        let answer = loop {
            mesh.context.clock_ms += slice_ms;
            if let Some(LookupAnswer::Values(answer)) =
                job.run_slice(&mut mesh.context, &mut mesh.replicas, site)
            {
                break answer;
            }
        };
        let found = (answer.events.iter()).map(|(index, event)| (*index, event.key.time_ms));
        let expected = (expected.iter()).map(|(index, event)| (*index, get_time_ms(*event)));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
        assert_eq!(answer.complete_since_ms.is_some(), slice_ms > 0);
    }
}
