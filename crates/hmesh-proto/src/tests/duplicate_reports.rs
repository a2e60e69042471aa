//! What a console does with the further verdicts of an episode.

use std::collections::BTreeSet;

use hmesh_verdict::VerdictBody;

use super::*;
use crate::{Coverage, VerdictError};

const SIGNER: HostIndex = 0;

/// Returns a fleet whose console has listed the first verdict of an episode of `rule`, and a valid body of another.
fn start_fleet_with_alert(rule: &str) -> (Fleet, Key, VerdictBody) {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = fleet.find_key_decided_by(1, rule);
    fleet.submit_large_episode(&key, [1, 2, 3]);
    fleet.run_until(TIMELY_MS, |fleet| {
        !fleet.list_alerts(fleet.console, &key).is_empty()
    });
    let mut body = build_verdict(&key, fleet.prove_own_evidence(&[1, 2, 3]));
    body.detected_ms = fleet.list_alerts(fleet.console, &key)[0].detected_at.0;
    (fleet, key, body)
}

fn log_verdicts(fleet: &mut Fleet, body: &VerdictBody, delays_ms: &[i64]) {
    for delay_ms in delays_ms {
        let mut body = body.clone();
        body.detected_ms += delay_ms;
        fleet.log_verdict(SIGNER, body);
    }
}

fn count_duplicates(fleet: &Fleet) -> usize {
    let outcomes = fleet.hosts[fleet.console].outcomes.values();
    (outcomes.filter(|outcome| **outcome == VerdictOutcome::Duplicate)).count()
}

/// Returns the date of each verified alert, relative to that of `body`.
fn list_verified_delays_ms(fleet: &Fleet, body: &VerdictBody) -> BTreeSet<i64> {
    let alerts = fleet.list_alerts(fleet.console, &body.key).into_iter();
    (alerts.filter(|alert| alert.verified))
        .map(|alert| alert.detected_at.0 - body.detected_ms)
        .collect()
}

#[test]
fn a_later_verdict_of_a_verified_episode_is_a_duplicate_and_an_earlier_one_is_not() {
    for rule in [SMALL_RULE, LARGE_RULE] {
        let (mut fleet, _, body) = start_fleet_with_alert(rule);
        log_verdicts(&mut fleet, &body, &[1, 2, 3, -1]);
        fleet.run_for(15_000);
        log_verdicts(&mut fleet, &body, &[4]);
        fleet.run_for(TIMELY_MS);
        assert_eq!(count_duplicates(&fleet), 4, "{rule}");
        assert_eq!(list_verified_delays_ms(&fleet, &body), [-1, 0].into());
    }
}

#[test]
fn a_false_verdict_of_a_verified_episode_is_still_quarantined() {
    let (mut fleet, _, mut body) = start_fleet_with_alert(SMALL_RULE);
    body.proof.chunks[0].head.signature.0[0] ^= 1;
    log_verdicts(&mut fleet, &body, &[1]);
    fleet.run_for(TIMELY_MS);
    assert_eq!(
        fleet.list_quarantine_reasons(),
        [VerdictError::InvalidProof.to_string()]
    );
}

#[test]
fn a_refill_after_a_repair_reports_the_alert_again_whichever_verdict_is_first() {
    let (mut fleet, key, body) = start_fleet_with_alert(SMALL_RULE);
    log_verdicts(&mut fleet, &body, &[1]);
    fleet.run_for(TIMELY_MS);
    let console = fleet.console;
    let outcomes = std::mem::take(&mut fleet.hosts[console].outcomes);
    let mut reported = Coverage::default();
    for (position, outcome) in outcomes {
        if outcome != VerdictOutcome::Duplicate {
            reported.insert_position(position);
        }
    }
    fleet.apply_input(console, |mesh, _| mesh.report_stored(&reported));
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_sample_that_is_never_completed_does_not_make_a_true_one_redundant() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = fleet.find_key_decided_by(1, LARGE_RULE);
    let share = get_rule(&key).threshold() as u32 / 3;
    fleet.submit_events(1, &key, 0..share);
    fleet.submit_events(2, &key, share..2 * share);
    let mut body = build_verdict(&key, fleet.prove_own_evidence(&[1, 2]));
    body.score *= 2.0;
    log_verdicts(&mut fleet, &body, &[0]);
    fleet.run_for(TIMELY_MS);
    assert_eq!(fleet.list_alerts(fleet.console, &key).len(), 1);
    fleet.suppress_own_verdicts(SIGNER);
    fleet.submit_events(3, &key, 2 * share..3 * share);
    fleet.expect_alert(&key, 15_000);
}
