//! Lookups that read a site's logs.

use std::collections::BTreeSet;

use hmesh_correlate::{Observation, Value};
use hmesh_event::canonicalize_value;

use super::*;
use crate::log::CHUNK_ENTRIES;
use crate::query::lookup::{REQUEST_TIMEOUT_MS, ScanJob};
use crate::{LookupAnswer, ScanLookup, SiteScan};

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
    let build_observation = |index: u32| Observation {
        time_ms: now_ms - i64::from(EVENT_COUNT - index) * 100,
        fingerprint: index,
        host: Some(Value::new(&canonicalize_value(
            "",
            ["crane", "crane-2"][usize::from(!index.is_multiple_of(50))],
        ))),
        detections: [1].into_iter().collect(),
        ..Observation::default()
    };
    let observations = Vec::from_iter((0..EVENT_COUNT).map(build_observation));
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
