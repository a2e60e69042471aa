use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};

use crate::*;

const TIMESPAN_MS: i64 = 1_000;
const EPISODE: Episode<()> = Episode {
    rule: 0,
    entity: (),
    window: 0,
};

fn build_copy(event_id: u64, time_ms: i64, node: u32) -> Delivery {
    Delivery {
        event_id,
        time_ms,
        matched_rules: 1,
        value: 0.0,
        node,
        acknowledged_ms: Some(time_ms),
    }
}

fn build_oracle(kind: Kind, threshold: f64, deliveries: &[Delivery]) -> Oracle<()> {
    let condition = Condition::Gte(threshold);
    let mut history = History::new(vec![Rule {
        kind,
        timespan_ms: TIMESPAN_MS,
        condition,
    }]);
    for delivery in deliveries {
        history.add_delivery(0, (), *delivery);
    }
    history.into_oracle()
}

fn build_alert(event_time_ms: i64, score: f64, detected_ms: i64) -> Alert<()> {
    Alert {
        episode: EPISODE,
        event_time_ms,
        score,
        detected_ms,
    }
}

fn build_risk_kind(weights: &[f64]) -> Kind {
    Kind::RiskScore {
        weights: weights.to_vec(),
        half_life_ms: 250,
    }
}

#[test]
fn scores_follow_the_definitions() {
    let deliveries = [
        (1, 0, 0b001, 9.0),
        (2, 500, 0b110, 2.0),
        (2, 500, 0b110, 2.0),
        (3, 750, 0b001, 2.0),
        (4, 1000, 0b010, 3.0),
    ]
    .map(|(id, time_ms, matched_rules, value)| Delivery {
        matched_rules,
        value,
        ..build_copy(id, time_ms, 0)
    });
    for (kind, expected) in [
        (build_risk_kind(&[10.0, 20.0, 40.0]), 15.0 + 5.0 + 20.0),
        (Kind::EventCount, 3.0),
        (Kind::ValueCount, 2.0),
        (Kind::ValueSum, 7.0),
        (Kind::Temporal, 3.0),
        (Kind::TemporalOrdered, 2.0),
    ] {
        assert_eq!(
            build_oracle(kind, 1.0, &deliveries).get_score(0, &(), 1000),
            expected
        );
    }
}

#[test]
fn simultaneous_events_match_an_ordered_rule_in_any_order_but_once_each() {
    let deliveries = [(1, 0b11), (2, 0b01)].map(|(id, matched_rules)| Delivery {
        matched_rules,
        ..build_copy(id, 5, 0)
    });
    let get_score =
        |deliveries| build_oracle(Kind::TemporalOrdered, 2.0, deliveries).get_score(0, &(), 5);
    assert_eq!(get_score(&deliveries), 2.0);
    assert_eq!(get_score(&deliveries[..1]), 1.0);
}

#[test]
fn a_risk_score_at_the_threshold_is_required_only_without_decay() {
    let simultaneous = [build_copy(1, 5, 0), build_copy(2, 5, 1)];
    let oracle = build_oracle(build_risk_kind(&[50.0]), 100.0, &simultaneous);
    assert_eq!(oracle.find_required_episodes().len(), 1);

    let decayed = [build_copy(1, 0, 0), build_copy(2, 250, 1)];
    let oracle = build_oracle(build_risk_kind(&[50.0]), 75.0, &decayed);
    assert_eq!(oracle.find_required_episodes(), []);
    assert_eq!(
        oracle.find_optional_cause(&EPISODE, 250),
        OptionalCause::ScoreAtThreshold
    );
    assert_eq!(
        oracle.check_alert(&build_alert(250, 75.0, 250), |_| true),
        Ok(())
    );
}

#[test]
fn an_unacknowledged_event_permits_an_alert_without_requiring_it() {
    let unacknowledged = Delivery {
        acknowledged_ms: None,
        ..build_copy(2, 20, 1)
    };
    let oracle = build_oracle(
        Kind::EventCount,
        2.0,
        &[build_copy(1, 10, 0), unacknowledged],
    );
    assert_eq!(oracle.find_required_episodes(), []);
    assert_eq!(
        oracle.find_optional_cause(&EPISODE, 20),
        OptionalCause::UnacknowledgedOrWiped
    );
    for (event_time_ms, score, expected) in [
        (20, 2.0, Ok(())),
        (20, 3.0, Err(Violation::ScoreTooHigh(2.0))),
        (10, 2.0, Err(Violation::ConditionNotMet(1.0))),
        (21, 2.0, Err(Violation::NoEventAtTime)),
        (1020, 2.0, Err(Violation::WrongWindow)),
    ] {
        assert_eq!(
            oracle.check_alert(&build_alert(event_time_ms, score, 30), |_| true),
            expected
        );
    }
}

#[test]
fn a_copy_is_a_second_source_only_while_the_original_cannot_be_known() {
    let deliveries = [
        build_copy(1, 10, 0),
        build_copy(2, 20, 0),
        build_copy(2, 20, 1),
    ];
    let oracle = build_oracle(Kind::EventCount, 2.0, &deliveries);
    assert_eq!(oracle.find_required_episodes(), []);
    assert_eq!(
        oracle.check_alert(&build_alert(20, 2.0, 5_019), |_| true),
        Ok(())
    );
    assert_eq!(
        oracle.find_optional_cause(&EPISODE, 20),
        OptionalCause::CopyAsSecondSource
    );
    let late_alert = build_alert(20, 2.0, 5_020);
    assert_eq!(
        oracle.check_alert(&late_alert, |_| true),
        Err(Violation::SingleSource(0))
    );
    assert_eq!(oracle.check_alert(&late_alert, |_| false), Ok(()));
}

#[test]
fn the_pruned_search_equals_an_exhaustive_search() {
    let kinds = [
        build_risk_kind(&[0.7, 1.1, 0.3]),
        Kind::EventCount,
        Kind::ValueCount,
        Kind::ValueSum,
        Kind::Temporal,
        Kind::TemporalOrdered,
    ];
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut episode_count = 0;
    for kind in kinds.iter().cycle().take(300) {
        let deliveries: Vec<_> = (0..random.random_range(1..20))
            .map(|id| Delivery {
                matched_rules: random.random_range(1..8),
                value: f64::from(random.random_range(0..4)),
                acknowledged_ms: Some(random.random_range(0..30)),
                ..build_copy(
                    id,
                    random.random_range(0..30) * 100,
                    random.random_range(0..2),
                )
            })
            .collect();
        let mut expected = BTreeMap::new();
        for deadline_ms in 0..30 {
            let mut known = deliveries.clone();
            known.retain(|copy| copy.is_acknowledged_by(deadline_ms));
            let oracle = build_oracle(kind.clone(), 3.0, &known);
            for last in &known {
                let has_second_source = known.iter().any(|other| {
                    other.node != last.node
                        && (0..TIMESPAN_MS).contains(&(last.time_ms - other.time_ms))
                });
                if has_second_source && oracle.get_score(0, &(), last.time_ms) >= 3.0 {
                    expected
                        .entry(last.time_ms / TIMESPAN_MS)
                        .or_insert(deadline_ms);
                }
            }
        }
        let required = build_oracle(kind.clone(), 3.0, &deliveries).find_required_episodes();
        let actual: BTreeMap<_, _> = required
            .iter()
            .map(|found| (found.episode.window, found.completed_ms))
            .collect();
        assert_eq!(actual, expected, "{kind:?}: {deliveries:?}");
        episode_count += expected.len();
    }
    assert!(
        episode_count > 200,
        "only {episode_count} episodes were generated"
    );
}
