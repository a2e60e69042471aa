//! The check must pass a perfect record, and fail each kind of wrong one.

use std::net::Ipv4Addr;

use clap::Parser;
use jiff::Timestamp;

use super::check::replay_senders;
use super::events::FIRST_PLANTED_ENTITY;
use super::latency::Outages;
use super::record::{ObservedAlert, SenderRecord, update_checksum};
use super::rules::CORRELATIONS;
use super::*;
use crate::Alert;
use crate::layout::tests::build_layout;

/// Thirty seconds before a window boundary.
const START_MS: i64 = 1_799_999_970_000;
const DETECTION_MS: i64 = 400;

fn build_plan(preset: &str, arguments: &str) -> Plan {
    let options = LoadOptions::parse_from(format!("load {arguments} --seed 1").split(' '));
    Plan::new(options, build_layout(preset, 1), START_MS).unwrap()
}

/// Returns the record of a mesh that acknowledges in 2 ms and alerts in `DETECTION_MS`.
fn build_perfect_record(plan: &Plan) -> Record {
    let mut record = Record::new(plan, 0);
    for node in plan.layout.get_nodes() {
        let mut sender = SenderRecord {
            node,
            sent_batch_count: plan.get_batch_count(),
            ..SenderRecord::default()
        };
        for batch in 0..plan.get_batch_count() {
            let events = plan.generate_events(node, batch);
            sender.latencies_ms.extend(events.first().map(|_| 2));
            sender.checksum = events.iter().fold(sender.checksum, update_checksum);
        }
        record.senders.push(sender);
    }
    let (oracle, _) = replay_senders(plan, &record, &Outages::new(plan, &record)).unwrap();
    for (required, sequence) in oracle.find_required_episodes().iter().zip(1..) {
        let episode = required.episode;
        let completed_at = Timestamp::from_millisecond(required.completed_ms).unwrap();
        let address = Ipv4Addr::from_bits(plan.codec.encode_index(episode.entity));
        let alert = Alert {
            sequence,
            id: format!("{episode:?}"),
            rule: CORRELATIONS[episode.rule].name.to_owned(),
            entity: [("source.ip".to_owned(), address.to_string())].into(),
            event_time: Timestamp::from_millisecond(required.event_time_ms).unwrap(),
            detected_at: completed_at,
            received_at: completed_at,
            detected_by: "port-01-001".to_owned(),
            score: oracle.get_score(episode.rule, &episode.entity, required.event_time_ms),
            sources: Vec::new(),
        };
        record.alerts.push(ObservedAlert {
            alert,
            read_ms: required.completed_ms + DETECTION_MS,
        });
    }
    record
}

#[test]
fn a_perfect_record_passes_with_samples_in_every_class_and_no_decoy() {
    let plan = build_plan("24", "scanner --duration-s 60");
    let file = tempfile::NamedTempFile::new().unwrap();
    build_perfect_record(&plan).write(file.path()).unwrap();
    let record = Record::read(file.path()).unwrap();
    let first_decoy_entity = FIRST_PLANTED_ENTITY + 4 * 60;
    for observed in &record.alerts {
        assert!(
            plan.codec
                .decode_text(&observed.alert.format_entity())
                .unwrap()
                < first_decoy_entity
        );
    }
    let report = check_records(vec![record]).unwrap();
    report.ensure_passed().unwrap();
    for class in ["site", "shore", "vessel", "satellite"] {
        assert!(report.detection_ms[class].count > 40, "{report}");
        assert_eq!(report.detection_ms[class].p99, DETECTION_MS as f64);
    }
    assert_eq!(report.detection_ms["scanner"].count, 2);
}

#[test]
fn each_kind_of_wrong_record_fails() {
    let perfect = build_perfect_record(&build_plan("24", "steady --duration-s 15"));
    let assert_failure = |expected: &str, corrupt: fn(&mut Record)| {
        let mut record = perfect.clone();
        corrupt(&mut record);
        let error = check_records(vec![record])
            .and_then(|report| report.ensure_passed())
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    };
    assert_failure("missed episode count is 1", |record| {
        drop(record.alerts.pop())
    });
    assert_failure("duplicate alert count is 1", |record| {
        record.alerts.push(record.alerts[0].clone())
    });
    assert_failure("false alert count is 1", |record| {
        record.alerts[0].alert.score += 0.001
    });
    assert_failure("latency is 5400 ms", |record| {
        record.alerts[0].read_ms += 5_000
    });
    assert_failure("cannot regenerate", |record| record.options.seed = Some(2));
    assert_failure("machine 0 has 0 records", |record| record.machine = 1);
}

#[test]
fn the_whole_fleet_is_cut_at_a_third_and_churns_at_the_given_rate() {
    let plan = build_plan("6000", "all --duration-s 60 --churn-percent 1");
    assert_eq!(
        plan.cut
            .unwrap()
            .is_cut_off
            .iter()
            .filter(|&&is_cut_off| is_cut_off)
            .count(),
        2_000
    );
    assert_eq!(plan.faults.len(), 60 + 1);
}

#[test]
#[ignore = "needs 1.5 GB of memory and a minute"]
fn ten_minutes_of_the_whole_fleet_can_be_checked_and_few_entities_cross() {
    let record = build_perfect_record(&build_plan("6000", "all --duration-s 600"));
    let report = check_records(vec![record]).unwrap();
    report.ensure_passed().unwrap();
    println!("{report}");
    assert!(report.ingest.matching_event_count > 15_000_000);
    assert!((0.01..=0.1).contains(&report.correctness.crossing_background_percent));
}
