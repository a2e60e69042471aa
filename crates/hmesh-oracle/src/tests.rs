use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};

use crate::*;

const TIMESPAN_MS: i64 = 1_000;
const NODES_PER_SITE: u32 = 10;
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
        values: [0; FIELD_COUNT],
        host: Host::Missing,
        node,
        site: node / NODES_PER_SITE,
        acknowledged_ms: Some(time_ms),
    }
}

fn build_rule(kind: Kind, threshold: f64) -> Rule {
    let is_temporal = matches!(kind, Kind::Temporal | Kind::TemporalOrdered);
    let (input_count, condition) = if is_temporal {
        (threshold as u32, Condition::All)
    } else {
        (3, Condition::Gte(threshold))
    };
    Rule {
        kind,
        inputs: (0..input_count).map(Input::Detection).collect(),
        timespan_ms: TIMESPAN_MS,
        condition,
    }
}

fn build_oracle(kind: Kind, threshold: f64, deliveries: &[Delivery]) -> Oracle<()> {
    build_rule_oracle(build_rule(kind, threshold), deliveries)
}

fn build_rule_oracle(rule: Rule, deliveries: &[Delivery]) -> Oracle<()> {
    let mut history = History::new(vec![rule]);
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
        terms: weights.iter().map(|&weight| (weight, None)).collect(),
        half_life_ms: 250,
    }
}

#[test]
fn the_evidence_of_an_alert_has_two_sources_by_itself() {
    for (input, expected) in [
        (Input::Detection(0), false),
        (Input::AlertEvidence(0), true),
    ] {
        let rule = Rule {
            inputs: vec![input],
            ..build_rule(Kind::EventCount, 1.0)
        };
        let oracle = build_rule_oracle(rule, &[build_copy(1, 0, 0)]);
        assert_eq!(oracle.find_required_episodes().len(), usize::from(expected));
        assert_eq!(
            oracle
                .check_alert(&build_alert(0, 1.0, 0), |_| true)
                .is_ok(),
            expected
        );
    }
}

#[test]
fn scores_follow_the_definitions() {
    let deliveries = [
        (1, 0, 0b001, 9),
        (2, 500, 0b110, 2),
        (2, 500, 0b110, 2),
        (3, 750, 0b001, 2),
        (4, 1000, 0b010, 3),
    ]
    .map(|(id, time_ms, matched_rules, value)| Delivery {
        matched_rules,
        values: [value, 0, 0],
        ..build_copy(id, time_ms, 0)
    });
    for (kind, expected) in [
        (build_risk_kind(&[10.0, 20.0, 40.0]), 15.0 + 5.0 + 20.0),
        (Kind::EventCount, 3.0),
        (Kind::ValueCount(0), 2.0),
        (Kind::ValueSum(0), 7.0),
        (Kind::Temporal, 3.0),
        (Kind::TemporalOrdered, 2.0),
    ] {
        assert_eq!(
            build_oracle(kind, 3.0, &deliveries).get_score(0, &(), 1000),
            expected
        );
    }
}

#[test]
fn simultaneous_events_match_an_ordered_rule_in_any_order_but_once_each() {
    let deliveries = [(1, 0b11), (2, 0b01)].map(|(id, matched_rules)| Delivery {
        matched_rules,
        ..build_copy(id, 5, id as u32)
    });
    let rule = build_rule(Kind::TemporalOrdered, 2.0);
    assert_eq!(judge_episode(&rule, &deliveries), REQUIRED);
    let oracle = build_rule_oracle(rule, &deliveries[..1]);
    assert_eq!(
        oracle.check_alert(&build_alert(5, 2.0, 5), |_| true),
        Err(Violation::ConditionNotMet(1.0))
    );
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
        Kind::ValueCount(0),
        Kind::ValueSum(0),
        Kind::Temporal,
        Kind::TemporalOrdered,
    ];
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut episode_count = 0;
    for kind in kinds.iter().cycle().take(300) {
        let deliveries: Vec<_> = (0..random.random_range(1..20))
            .map(|id| Delivery {
                matched_rules: random.random_range(1..8),
                values: [random.random_range(0..4), 0, 0],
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

const REQUIRED: (bool, bool) = (true, true);
const OPTIONAL: (bool, bool) = (false, true);
const FORBIDDEN: (bool, bool) = (false, false);

/// Returns whether an episode is required, and whether a decider that knows every copy may raise it
/// at the time of the last event.
fn judge_episode(rule: &Rule, deliveries: &[Delivery]) -> (bool, bool) {
    let oracle = build_rule_oracle(rule.clone(), deliveries);
    let last_ms = deliveries.iter().map(|copy| copy.time_ms).max().unwrap();
    let result = oracle.check_alert(&build_alert(last_ms, 0.0, 60_000), |_| true);
    (!oracle.find_required_episodes().is_empty(), result.is_ok())
}

/// Builds one copy for each millisecond of each `(times, detection rule, node, host)`.
fn build_copies(runs: &[(std::ops::Range<i64>, u32, u32, Host)]) -> Vec<Delivery> {
    (runs.iter().cloned())
        .flat_map(|(times_ms, detection, node, host)| {
            times_ms.map(move |time_ms| Delivery {
                matched_rules: 1 << detection,
                host,
                ..build_copy(0, time_ms, node)
            })
        })
        .collect()
}

#[test]
fn sources_are_two_by_host_or_by_node() {
    use Host::{Address, Missing, Name};
    let rule = build_rule(Kind::EventCount, 1.0);
    let build_pair = |first, second| {
        [0, 1]
            .map(|node| [(1..2, 0, node, first), (2..3, 0, node, second)])
            .concat()
    };
    for (runs, expected) in [
        (build_pair(Name(1), Name(2)), REQUIRED),
        (build_pair(Address(1), Address(2)), REQUIRED),
        (build_pair(Name(1), Name(1)), FORBIDDEN),
        (build_pair(Name(1), Address(2)), FORBIDDEN),
        (build_pair(Name(1), Missing), FORBIDDEN),
        (
            vec![(1..2, 0, 0, Name(1)), (1..2, 0, 1, Name(2))],
            FORBIDDEN,
        ),
        (
            vec![(1..2, 0, 0, Name(1)), (2..3, 0, 0, Name(2))],
            FORBIDDEN,
        ),
        (
            vec![(0..64, 0, 0, Name(1)), (99..100, 0, 1, Name(1))],
            REQUIRED,
        ),
        (
            vec![(0..65, 0, 0, Name(1)), (99..100, 0, 1, Name(1))],
            REQUIRED,
        ),
        (
            vec![(0..65, 0, 0, Missing), (99..100, 0, 1, Missing)],
            REQUIRED,
        ),
        (
            vec![(0..99, 0, 0, Name(1)), (0..99, 0, 1, Name(1))],
            FORBIDDEN,
        ),
        (
            vec![(0..99, 0, 0, Missing), (0..99, 0, 1, Missing)],
            FORBIDDEN,
        ),
    ] {
        assert_eq!(
            judge_episode(&rule, &build_copies(&runs)),
            expected,
            "{runs:?}"
        );
    }
}

#[test]
fn caps_alternatives_nesting_and_floods_decide_episodes() {
    let build_risk = |cap, half_life_ms| {
        build_rule(
            Kind::RiskScore {
                terms: vec![(50.0, cap), (50.0, None)],
                half_life_ms,
            },
            100.0,
        )
    };
    let either = Rule {
        condition: Condition::AnyOf(vec![vec![0, 2], vec![1, 2]]),
        ..build_rule(Kind::TemporalOrdered, 3.0)
    };
    let inner = Rule {
        inputs: vec![Input::Detection(0)],
        timespan_ms: 100,
        ..build_rule(Kind::EventCount, 3.0)
    };
    let nested = Rule {
        inputs: vec![
            Input::Nested {
                rule: inner,
                group_field: None,
            },
            Input::Detection(1),
        ],
        ..build_rule(Kind::TemporalOrdered, 2.0)
    };
    for (rule, first_ms, second_ms, second_detection, expected) in [
        (&build_risk(Some(49.0), 250), 1..9, 9, 1, FORBIDDEN),
        (&build_risk(Some(50.0), 250), 1..9, 9, 1, REQUIRED),
        (&build_risk(None, 100), 0..300, 700, 1, REQUIRED),
        (&build_risk(None, 100), 0..300, 910, 1, OPTIONAL),
        (&either, 1..2, 9, 2, REQUIRED),
        (&either, 1..2, 9, 1, FORBIDDEN),
        (&either, 10..11, 9, 2, FORBIDDEN),
        (&nested, 1..4, 3, 1, REQUIRED),
        (&nested, 1..4, 2, 1, FORBIDDEN),
        (&nested, 1..3, 9, 1, FORBIDDEN),
        (&nested, 100..300, 110, 1, OPTIONAL),
        (&nested, 100..300, 130, 1, REQUIRED),
    ] {
        let mut copies = build_copies(&[(first_ms.clone(), 0, 0, Host::Missing)]);
        copies.push(Delivery {
            matched_rules: 1 << second_detection,
            ..build_copy(1, second_ms, 1)
        });
        assert_eq!(
            judge_episode(rule, &copies),
            expected,
            "{rule:?}: {first_ms:?}, {second_ms}"
        );
    }
}

#[test]
fn copies_that_matched_different_rules_are_one_event_that_matched_all() {
    let copies = build_copies(&[(5..6, 0, 0, Host::Missing), (5..6, 1, 1, Host::Missing)]);
    let get_score = |kind| build_oracle(kind, 2.0, &copies).get_score(0, &(), 5);
    assert_eq!(
        [Kind::EventCount, Kind::Temporal].map(get_score),
        [1.0, 2.0]
    );
}

#[test]
fn an_inner_episode_counts_once_and_its_last_event_serves_no_other_step() {
    let inner = Input::Nested {
        rule: Rule {
            inputs: vec![Input::Detection(0)],
            timespan_ms: 100,
            ..build_rule(Kind::EventCount, 3.0)
        },
        group_field: None,
    };
    let count = Rule {
        inputs: vec![inner.clone()],
        ..build_rule(Kind::EventCount, 2.0)
    };
    let sequence = Rule {
        inputs: vec![inner, Input::Detection(0)],
        ..build_rule(Kind::TemporalOrdered, 2.0)
    };
    for (rule, times_ms, expected) in [
        (&count, 2..9, FORBIDDEN),
        (&count, 202..205, FORBIDDEN),
        (&count, 97..103, REQUIRED),
        (&sequence, 2..4, FORBIDDEN),
        (&sequence, 2..5, REQUIRED),
    ] {
        let mut copies = build_copies(&[(times_ms.clone(), 0, 0, Host::Missing)]);
        copies.push(Delivery {
            matched_rules: 1,
            ..build_copy(1, 1, 1)
        });
        assert_eq!(judge_episode(rule, &copies), expected, "{times_ms:?}");
    }
}

#[test]
fn no_event_that_an_inner_match_needs_serves_a_later_step_of_its_millisecond() {
    let inner = Input::Nested {
        rule: build_rule(Kind::EventCount, 2.0),
        group_field: None,
    };
    let rule = Rule {
        inputs: vec![inner, Input::Detection(3)],
        ..build_rule(Kind::TemporalOrdered, 2.0)
    };
    let copies = [0b1001, 0b1001, 0b1000]
        .into_iter()
        .zip(0..)
        .map(|(matched_rules, node)| Delivery {
            matched_rules,
            ..build_copy(node.into(), 5, node)
        });
    let copies = Vec::from_iter(copies);
    assert_eq!(judge_episode(&rule, &copies[..2]), FORBIDDEN);
    assert_eq!(judge_episode(&rule, &copies), REQUIRED);
}

#[test]
fn the_hosts_of_one_events_copies_are_aliases() {
    use Host::Name;
    let rule = build_rule(Kind::EventCount, 1.0);
    let renamed = [(1..3, 0, 0, Name(1)), (1..3, 0, 1, Name(2))];
    assert_eq!(judge_episode(&rule, &build_copies(&renamed)), FORBIDDEN);
    let behind_relay = [
        (1..2, 0, 0, Name(1)),
        (2..3, 0, 0, Name(3)),
        (1..3, 0, 1, Name(2)),
    ];
    assert_eq!(judge_episode(&rule, &build_copies(&behind_relay)), REQUIRED);

    let oracle = build_rule_oracle(rule, &build_copies(&renamed));
    let alert = build_alert(2, 2.0, 60_000);
    assert_eq!(oracle.check_alert(&alert, |_| false), Ok(()));
}

#[test]
fn floods_excuse_an_episode_by_node_only_if_all_its_nodes_differ_only_in_withheld_events() {
    let rule = build_rule(Kind::EventCount, 1.0);
    let judge_runs = |runs: &[(std::ops::Range<i64>, u32)]| {
        let runs =
            (runs.iter().cloned()).map(|(times_ms, node)| (times_ms, 0, node, Host::Name(1)));
        judge_episode(&rule, &build_copies(&Vec::from_iter(runs)))
    };
    let withheld = [(0..70, 0), (0..69, 1), (70..71, 1)];
    assert_eq!(judge_runs(&withheld), OPTIONAL);
    assert_eq!(judge_runs(&[(0..70, 0), (1..71, 1)]), REQUIRED);
    assert_eq!(judge_runs(&[(0..70, 0), (0..9, 1), (99..100, 1)]), REQUIRED);
}

#[test]
fn an_inner_correlations_sources_count_for_as_long_as_its_match() {
    let inner = Rule {
        inputs: vec![Input::Detection(0)],
        timespan_ms: 500,
        ..build_rule(Kind::EventCount, 2.0)
    };
    let inner = Input::Nested {
        rule: inner,
        group_field: None,
    };
    let rule = Rule {
        inputs: vec![inner, Input::Detection(1)],
        ..build_rule(Kind::TemporalOrdered, 2.0)
    };
    // The first event precedes the outer timespan of the last one.
    for (first_node, first_host, expected) in [
        (1, Host::Name(2), REQUIRED),
        (1, Host::Missing, REQUIRED),
        (0, Host::Name(2), FORBIDDEN),
    ] {
        let copies = build_copies(&[
            (-400..-399, 0, first_node, first_host),
            (10..11, 0, 0, Host::Name(1)),
            (900..901, 1, 0, Host::Name(1)),
        ]);
        assert_eq!(judge_episode(&rule, &copies), expected, "{copies:?}");
    }
    let flooded = [(-400..-399, 0, 1), (10..80, 0, 0), (900..901, 1, 0)]
        .map(|(times_ms, detection, node)| (times_ms, detection, node, Host::Missing));
    assert_eq!(judge_episode(&rule, &build_copies(&flooded)), REQUIRED);
}

#[test]
fn equal_lines_count_once_for_each_declared_host_and_at_least_once() {
    use Host::{Declared, Missing, Name};
    for (hosts, expected_score) in [
        ([Missing, Name(1), Name(2)], 1.0),
        ([Declared(1), Missing, Name(2)], 1.0),
        ([Declared(1), Declared(1), Name(1)], 1.0),
        ([Missing, Declared(1), Declared(2)], 2.0),
    ] {
        let copies = [0, 1, 2].map(|node| Delivery {
            host: hosts[node as usize],
            ..build_copy(7, 0, node)
        });
        let oracle = build_oracle(Kind::EventCount, 2.0, &copies);
        assert_eq!(oracle.get_score(0, &(), 0), expected_score, "{hosts:?}");
        assert_eq!(
            oracle.find_required_episodes().len() as f64,
            expected_score - 1.0
        );
    }
}

/// N120: with a copy of the earlier events for each inner match, this history needs 160 GB.
#[test]
fn steps_that_share_a_busy_detection_rule_need_linear_memory() {
    const EVENT_COUNT: i64 = 100_000;
    let build_step = |threshold| Input::Nested {
        rule: Rule {
            timespan_ms: EVENT_COUNT,
            ..build_rule(Kind::EventCount, threshold)
        },
        group_field: None,
    };
    let rule = Rule {
        inputs: vec![build_step(2.0), build_step(3.0)],
        timespan_ms: EVENT_COUNT,
        ..build_rule(Kind::TemporalOrdered, 2.0)
    };
    let copies = (0..EVENT_COUNT).map(|time_ms| build_copy(0, time_ms, time_ms as u32 % 2));
    let oracle = build_rule_oracle(rule, &Vec::from_iter(copies));
    assert_eq!(oracle.get_score(0, &(), EVENT_COUNT - 1), 2.0);
}
