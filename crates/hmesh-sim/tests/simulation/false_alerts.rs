//! Seeds of the default scenario in which a copy has counted as a second source by node.

use hmesh_sim::run_scenario;
use hmesh_sim::scenarios::{Feature, generate_random};

fn assert_no_false_alert(seed: u64) {
    let report = run_scenario(&generate_random(seed, Feature::list_all()));
    let mut violations = report.violations;
    violations.retain(|violation| violation.promise == "P1");
    assert_eq!(violations, [], "seed {seed} breaks P1");
}

/// A lagging vessel changes its uplink, and the new link delivers a report without a backlog 8 s late.
#[test]
fn a_late_report_on_a_new_uplink_does_not_end_the_lag_of_a_vessel() {
    assert_no_false_alert(5375);
}

/// See `journal/bugs/detection/S10-revoked-holder-answers-for-its-site.md`.
#[test]
#[should_panic(expected = "node 0 is the source of all the evidence")]
fn a_revoked_holder_does_not_answer_without_the_members_that_refuse_it() {
    assert_no_false_alert(249);
}

/// See `journal/bugs/detection/S11-replay-after-a-longer-retention.md`.
#[test]
#[should_panic(expected = "node 8 is the source of all the evidence")]
fn a_replay_of_expired_events_raises_no_alert_after_the_retention_period_grows() {
    assert_no_false_alert(5030);
}
