//! Seeds of the default scenario in which a copy has counted as a second source by node.

use hmesh_sim::run_scenario;
use hmesh_sim::scenarios::{Feature, generate_random};

fn assert_no_false_alert(seed: u64) {
    let report = run_scenario(&generate_random(seed, Feature::list_without_leaves()));
    let mut violations = report.violations;
    violations.retain(|violation| violation.promise == "P1");
    assert_eq!(violations, [], "seed {seed} breaks P1");
}

/// A lagging vessel changes its uplink, and the new link delivers a report without a backlog 8 s late.
#[test]
fn a_late_report_on_a_new_uplink_does_not_end_the_lag_of_a_vessel() {
    assert_no_false_alert(5375);
}
