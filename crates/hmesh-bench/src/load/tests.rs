//! The check must pass a perfect record, and fail each kind of wrong one.

use std::net::Ipv4Addr;

use clap::Parser;
use hmesh_cluster::{Alert, Layout, Topology};
use jiff::Timestamp;

use super::check::replay_senders;
use super::events::FIRST_PLANTED_ENTITY;
use super::inspection::{NodeAlert, ObservedScore, select_keys};
use super::latency::Outages;
use super::record::{ObservedAlert, Sample, SenderRecord, update_checksum};
use super::roles::{ROLES, Role};
use super::rules::CORRELATIONS;
use super::*;

/// Thirty seconds before a window boundary.
const START_MS: i64 = 1_799_999_970_000;
const NODE_ALERT: NodeAlert = NodeAlert {
    received_ms: START_MS,
    node: 0,
};
const DETECTION_MS: i64 = 400;

fn build_layout(preset: &str, machine_count: u8) -> Layout {
    let topology = Topology::resolve(preset.as_ref()).unwrap();
    let machines = Vec::from_iter((1..=machine_count).map(|host| [127, 0, 0, host].into()));
    Layout::new(&topology, machines, &Vec::from_iter(9_000..16_000), false).unwrap()
}

pub(super) fn build_plan(preset: &str, arguments: &str) -> Plan {
    let mut options = LoadOptions::parse_from(format!("load {arguments} --seed 1").split(' '));
    let layout = build_layout(preset, 1);
    options.node_roles = layout
        .get_nodes()
        .map(|node| vec![ROLES[node % ROLES.len()]])
        .collect();
    Plan::new(options, layout, START_MS).unwrap()
}

/// Returns the record of a mesh that acknowledges in 2 ms, without alerts.
fn build_acknowledged_record(plan: &Plan) -> Record {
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
    record
}

/// Returns the record of a mesh that acknowledges in 2 ms and alerts in `DETECTION_MS`.
fn build_perfect_record(plan: &Plan) -> Record {
    let mut record = build_acknowledged_record(plan);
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
            level: "high".to_owned(),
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
fn the_attacks_of_the_production_load_raise_four_rules_and_its_decoys_none() {
    let plan = build_plan(
        "24",
        "steady --workload production --rate 0 --duration-s 60",
    );
    let record = build_acknowledged_record(&plan);
    let (oracle, _) = replay_senders(&plan, &record, &Outages::new(&plan, &record)).unwrap();
    let mut rules = std::collections::BTreeSet::new();
    for required in oracle.find_required_episodes() {
        assert!(required.episode.entity < FIRST_PLANTED_ENTITY + plan.options.get_attack_count());
        rules.insert(required.episode.rule);
    }
    assert_eq!(rules.len(), plan.options.workload.get_recipes().len());
}

#[test]
fn continuing_keys_have_an_episode_on_each_side_of_the_window_boundary() {
    let arguments = "load steady --workload production --rate 1 --attack-rate 0 --duration-s 60 --aged-millions 0 --continuing-keys 30 --seed 1";
    let mut options = LoadOptions::parse_from(arguments.split(' '));
    let boundary_ms = START_MS - START_MS % production::WEEK_MS;
    options.history_end_ms = Some(boundary_ms - 600_000);
    let plan = Plan::new(options, build_layout("24", 1), boundary_ms - 30_000).unwrap();
    let record = build_acknowledged_record(&plan);
    let (oracle, _) = replay_senders(&plan, &record, &Outages::new(&plan, &record)).unwrap();
    let (before, after): (Vec<_>, Vec<_>) = (oracle.find_required_episodes().into_iter())
        .partition(|required| required.event_time_ms < boundary_ms);
    assert_eq!((before.len(), after.len()), (30, 30));
    assert!(after.iter().all(|late| late.completed_ms >= boundary_ms));
}

#[test]
fn heavy_nodes_get_most_of_the_matching_share_of_their_kind_of_site() {
    let arguments = "steady --rate 100 --match-percent 10 --vessel-match-percent 3 --heavy-nodes 2";
    let plan = build_plan("100", arguments);
    for (site, expected_count) in [(0, 15.0), (1, 50.0)] {
        let counts = &plan.matching_counts[plan.layout.get_site_nodes(site)];
        assert!((counts.iter().sum::<f64>() - expected_count).abs() < 1e-9);
        assert!(counts[48..].iter().sum::<f64>() > 0.9 * expected_count);
    }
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

/// Returns a record of churn in which a decoy has an alert, `delay_ms` after its last event.
fn build_record_with_decoy_alert(delay_ms: i64) -> Record {
    let plan = build_plan("24", "churn --duration-s 60 --churn-percent 100");
    let mut record = build_perfect_record(&plan);
    record.faults = plan.faults.clone();
    // The first decoy has all of its events on one node, and a copy of one on another.
    let entity = FIRST_PLANTED_ENTITY + plan.options.get_attack_count();
    let last_event = (plan.layout.get_nodes())
        .flat_map(|node| (0..plan.get_batch_count()).map(move |batch| (node, batch)))
        .flat_map(|(node, batch)| plan.generate_events(node, batch))
        .filter(|event| event.entity == entity)
        .max_by_key(|event| event.time_ms)
        .unwrap();
    let correlation = &CORRELATIONS[Workload::Reference.find_rules(&last_event).next().unwrap()];
    let entity_text = correlation.format_entity(plan.codec.encode_index(entity));
    let mut decoy = record.alerts[0].clone();
    decoy.alert.id = "decoy".to_owned();
    decoy.alert.rule = correlation.name.to_owned();
    decoy.alert.entity = [("source.ip".to_owned(), entity_text)].into();
    decoy.alert.event_time = Timestamp::from_millisecond(last_event.time_ms).unwrap();
    decoy.alert.detected_at = Timestamp::from_millisecond(last_event.time_ms + delay_ms).unwrap();
    decoy.alert.score = 0.0;
    record.alerts.push(decoy);
    record
}

#[test]
fn an_alert_on_the_events_of_one_node_fails_the_check() {
    let mut record = build_record_with_decoy_alert(7_000);
    record.faults.clear();
    let false_alerts = check_records(vec![record])
        .unwrap()
        .correctness
        .false_alerts;
    assert_eq!(false_alerts.len(), 1);
    assert!(false_alerts[0].ends_with("is the source of all the evidence"));
}

#[test]
fn the_deadline_of_a_late_alert_includes_the_backlog_of_its_vessel() {
    let plan = build_plan("24", "heal --duration-s 100");
    let mut record = build_perfect_record(&plan);
    let cut_ms = plan.cut.as_ref().unwrap().period_ms.clone();
    record.cut_ms = Some(cut_ms.clone());
    let count_overdue = |delay_ms: i64| {
        let mut record = record.clone();
        (record.alerts.iter_mut())
            .filter(|observed| cut_ms.contains(&observed.read_ms))
            .for_each(|observed| observed.read_ms = cut_ms.end + delay_ms);
        let correctness = check_records(vec![record]).unwrap().correctness;
        correctness.overdue_alerts.len()
    };
    // The episodes that involve no vessel get no more time.
    let [timely, within_backlog, late] = [30_000, 30_100, 40_000].map(count_overdue);
    assert!(
        timely < within_backlog && within_backlog < late,
        "{timely}, {within_backlog} and {late} alerts are overdue"
    );
}

#[test]
fn optional_alerts_pass_and_are_counted_by_cause() {
    let report = check_records(vec![build_record_with_decoy_alert(0)]).unwrap();
    report.ensure_passed().unwrap();
    let correctness = &report.correctness;
    assert_eq!(
        Vec::from_iter(correctness.optional_alerts.keys()),
        ["attack, UnacknowledgedOrWiped", "decoy, CopyAsSecondSource"]
    );
    assert_eq!(
        correctness.optional_alerts.values().flatten().count(),
        correctness.alert_count - correctness.required_episode_count
    );
}

/// Adds what only the scenario `promises` records to a perfect record.
fn build_promises_record(plan: &Plan) -> Record {
    let mut record = build_perfect_record(plan);
    let (oracle, _) = replay_senders(plan, &record, &Outages::new(plan, &record)).unwrap();
    let is_in_site = |node: u32| plan.layout.get_site_index(node as usize) == 0;
    for (rule, entity) in select_keys(plan, &plan.faults, 0) {
        let score = *oracle
            .get_score_range(rule, &entity, plan.get_end_ms(), is_in_site)
            .end();
        record.scores.push(ObservedScore {
            node: 0,
            rule,
            entity,
            score,
        });
    }
    record.faults = plan.faults.clone();
    record.cut_ms = plan.cut.as_ref().map(|cut| cut.period_ms.clone());
    record
        .node_alerts
        .insert(record.alerts[0].alert.id.clone(), vec![NODE_ALERT]);
    record.samples.extend([0, 20, 100].map(|offset_s| Sample {
        heap_kib: 0,
        is_leaf: false,
        disk_bytes: 0,
        descriptor_count: 0,
        member: 0,
        offset_s,
        elapsed_ms: 10_000,
        resident_kib: 1,
        increases: [100; 6],
    }));
    record
}

#[test]
fn each_promise_check_fails_on_a_record_that_violates_it() {
    let plan = build_plan("200", "promises --duration-s 120 --rate 10");
    let perfect = build_promises_record(&plan);
    check_records(vec![perfect.clone()])
        .unwrap()
        .ensure_passed()
        .unwrap();
    let assert_failures = |expected: &[&str], corrupt: &dyn Fn(&mut Record)| {
        let mut record = perfect.clone();
        corrupt(&mut record);
        let checks = check_records(vec![record]).unwrap().promises;
        let failed = checks.iter().filter(|check| !check.violations.is_empty());
        assert_eq!(Vec::from_iter(failed.map(|check| check.name)), expected);
    };
    assert_failures(&["faults at role holders"], &|record| {
        let faults = record.faults.iter_mut();
        let hits = faults.filter(|fault| fault.role == Some(Role::RingOwner));
        hits.skip(1).for_each(|fault| fault.role = None);
    });
    assert_failures(&["faults at role holders"], &|record| {
        record
            .faults
            .retain(|fault| fault.role != Some(Role::Gateway))
    });
    assert_failures(
        &[
            "P2 detection",
            "P2 detection after a fault",
            "P9 detection during the scan",
        ],
        &|record| {
            for observed in &mut record.alerts {
                let received_ms = observed.read_ms;
                let copies = plan
                    .layout
                    .get_nodes()
                    .map(|node| NodeAlert { received_ms, node });
                record
                    .node_alerts
                    .insert(observed.alert.id.clone(), copies.collect());
                observed.read_ms += 5_000;
            }
        },
    );
    assert_failures(
        &[
            "P2 detection",
            "P2 detection after a fault",
            "P3 detection while cut off",
            "P8 detection without the console",
            "P9 detection during the scan",
        ],
        &|record| {
            for observed in &mut record.alerts {
                observed.read_ms += 5_000;
            }
        },
    );
    let add_unreachable_source = |record: &mut Record| {
        let (layout, cut) = (&plan.layout, plan.cut.as_ref().unwrap());
        let decider = layout
            .get_nodes()
            .find(|&node| {
                cut.is_cut_off[node]
                    && !cut.is_cut_off[node + 1]
                    && layout.members[node].site == layout.members[node + 1].site
            })
            .unwrap();
        let alert = &mut record.alerts[0].alert;
        alert.detected_by = layout.members[decider].name.clone();
        alert.detected_at = Timestamp::from_millisecond(cut.period_ms.end - 1).unwrap();
        alert.sources.push(layout.members[decider + 1].name.clone());
    };
    assert_failures(&["P3 no unreachable source"], &add_unreachable_source);
    // Only the console's completion of the proof names that source.
    assert_failures(&[], &|record| {
        add_unreachable_source(record);
        let mut verdict = record.alerts[0].alert.clone();
        verdict.sources = vec![verdict.detected_by.clone()];
        record.node_verdicts.push(verdict);
    });
    // The console lists another verdict of the episode.
    assert_failures(&["P3 no unreachable source"], &|record| {
        add_unreachable_source(record);
        let verdict = std::mem::replace(&mut record.alerts[0], perfect.alerts[0].clone());
        record.node_verdicts.push(verdict.alert);
    });
    assert_failures(&["P4 acknowledgement"], &|record| {
        for sender in &mut record.senders {
            sender.latencies_ms.fill(251);
        }
    });
    assert_failures(&["P4 exact scores"], &|record| {
        record.scores[0].score *= 0.9
    });
    assert_failures(&["P4 exact scores"], &|record| {
        record.scores[0].score *= 1.000_001
    });
    assert_failures(&["P4 exact scores"], &|record| record.scores.clear());
    assert_failures(&["P5 node alerts at the console"], &|record| {
        record
            .node_alerts
            .insert("lost".to_owned(), vec![NODE_ALERT]);
    });
    assert_failures(&["P6 deadline"], &|record| {
        record.alerts[0].read_ms = plan.get_end_ms() + 31_000
    });
    assert_failures(&["P9 packet ratio"], &|record| {
        record.samples[2].increases = [201; 6]
    });
}

#[test]
fn decision_latency_counts_only_nodes_on_the_side_of_the_sources() {
    let mut plan = build_plan("200", "promises --duration-s 120 --rate 10");
    let mut record = build_promises_record(&plan);
    let (source, peer, unreachable_peer) = (0, 1, 2);
    let other_site_node = plan.layout.get_site_nodes(1).start;
    let cut = plan.cut.as_mut().unwrap();
    cut.is_cut_off.fill(false);
    cut.is_cut_off[unreachable_peer] = true;
    let (received_ms, read_ms) = (cut.period_ms.start, cut.period_ms.end);
    let observed = ObservedAlert {
        read_ms,
        ..record.alerts[0].clone()
    };
    for (sources, node, expected_ms) in [
        ([source, peer], peer, received_ms),
        ([source, peer], unreachable_peer, read_ms),
        ([source, peer], other_site_node, read_ms),
        ([source, other_site_node], peer, received_ms),
        ([source, other_site_node], unreachable_peer, read_ms),
    ] {
        let copies = vec![NodeAlert { received_ms, node }];
        record.node_alerts.insert(observed.alert.id.clone(), copies);
        let readable_ms = Outages::new(&plan, &record).find_readable_ms(&observed, &sources);
        assert_eq!(readable_ms, expected_ms, "sources {sources:?}, node {node}");
    }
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
