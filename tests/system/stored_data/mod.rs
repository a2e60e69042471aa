//! Every release must open the data directories that earlier releases wrote.
//!
//! A fixture holds the data directories of [`NODE`] and the console after a SIGKILL, and a
//! [`Recording`] of what they answered before it. A released fixture is never rewritten.

mod damage;
mod recorder;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use hmesh_cluster::{sum_metric, wait_until};
use hmesh_identity::{Authority, NEVER_EXPIRES_MS, Role, Uplink};
use hmesh_proto::{Storage, StoredPiece};
use hmesh_store::{DiskFileSystem, Store};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_success, read_test_rules};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/stored_data");
const RECORDING_FILE: &str = "recording.json";
const NODE: &str = "port-01-001";
/// The second source of the alerts. Its data directory is not part of a fixture.
const PEER: &str = "port-01-002";
/// Has nine failed logins, one fewer than the threshold.
const PENDING_ADDRESS: &str = "192.0.2.9";

#[derive(Deserialize, Serialize)]
struct Recording {
    /// The time of all events.
    event_time: Timestamp,
    /// Some of the lines that [`NODE`] acknowledged.
    lines: Vec<String>,
    /// The number of entries in all logs, by server name.
    entry_counts: BTreeMap<String, u64>,
    /// JSON replies by server name and request path.
    replies: BTreeMap<String, BTreeMap<String, Value>>,
}

/// All fixtures have the same keys, and store the ports of their recording. If another fixture's
/// fleet had leased one of those, the two would join. So only the holder of this lock runs a fleet.
fn lock_fixtures() -> fs::File {
    let lock_file = fs::File::open(DIRECTORY).unwrap();
    lock_file.lock().unwrap();
    lock_file
}

/// Returns a stopped fleet whose retention period reaches back to `event_time`. Its keys derive from
/// fixed seeds, so that a fixture needs no key files.
fn create_fleet(event_time: Timestamp) -> Fleet {
    let fleet = Fleet::create(&[("port", 1, 2)], &read_test_rules());
    let authority = Authority::from_seed([0; 32], "fixture");
    for (name, site, role, seed) in [
        (NODE, "port-01", Role::Node, [1; 32]),
        (PEER, "port-01", Role::Node, [2; 32]),
        ("console", "console", Role::Console, [3; 32]),
        ("operator", "operator", Role::Operator, [4; 32]),
    ] {
        let uplink = Uplink::Terrestrial;
        let credentials =
            authority.issue_credentials(name, site, role, uplink, seed, NEVER_EXPIRES_MS);
        let directory = fleet.cluster.get_directory().join("keys").join(name);
        hmesh_credentials::write_credentials(&directory, &credentials).unwrap();
    }
    let age_days = Timestamp::now().duration_since(event_time).as_hours() / 24;
    for member in fleet.cluster.get_local_members() {
        let path = fleet.cluster.get_config_path(member);
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["mesh"]["retention_days"] = (age_days + 2).into();
        fs::write(path, config.to_string()).unwrap();
    }
    fleet
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination.parent().unwrap()).unwrap();
    let output = Command::new("cp")
        .arg("-R")
        .args([source, destination])
        .output();
    expect_success(output.unwrap());
}

fn read_chunks(store: &mut Store) -> Vec<StoredPiece> {
    let mut records = Vec::new();
    for (log, sequences) in store.load_coverage().iter() {
        for sequence in sequences.step_by(log.get_chunk_length().into()) {
            records.push(
                store
                    .read_chunk(log, log.get_chunk_index(sequence))
                    .unwrap()
                    .unwrap(),
            );
        }
    }
    records
}

/// Reads every log entry from a copy of `data_directory`.
fn count_entries(data_directory: &Path) -> u64 {
    let copy = tempfile::tempdir().unwrap();
    let mesh_directory = copy.path().join("mesh");
    copy_directory(&data_directory.join("mesh"), &mesh_directory);
    let file_system = Arc::new(DiskFileSystem::open(&mesh_directory).unwrap());
    let mut store = Store::open(file_system, Default::default(), |_, _| ()).unwrap();
    let records = read_chunks(&mut store);
    records.iter().map(|record| record.entries.count()).sum()
}

/// Returns whether `actual` equals `expected`, apart from fields that a later release added.
fn is_superset(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (_, Value::Object(fields)) => fields
            .iter()
            .all(|(name, value)| is_superset(&actual[name], value)),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && std::iter::zip(actual, expected).all(|(left, right)| is_superset(left, right))
        }
        _ => actual == expected,
    }
}

#[track_caller]
fn wait_for_reply(fleet: &Fleet, name: &str, path: &str, expected: &Value) {
    let mut reply = Ok(Value::Null);
    let has_matched = wait_until(RECOVERY_TIMEOUT, || {
        reply = fleet.get_client(name).get_json(path);
        reply
            .as_ref()
            .is_ok_and(|reply| is_superset(reply, expected))
    });
    assert!(
        has_matched,
        "{name} {path}: expected {expected}, got {reply:?}"
    );
}

/// `keeps_store_id` is false if the format can tell that the data directories are copies.
fn check_fixture(fixture_directory: &Path, keeps_store_id: bool) {
    let json = fs::read(fixture_directory.join(RECORDING_FILE)).unwrap();
    let recording: Recording = serde_json::from_slice(&json).unwrap();
    let _lock_file = lock_fixtures();
    let fleet = create_fleet(recording.event_time);
    let check_replies = |name: &str| {
        for (path, expected) in &recording.replies[name] {
            let mut expected = expected.clone();
            if !keeps_store_id && let Some(store_id) = expected.get_mut("store_id") {
                let reply: Value = fleet.get_client(name).get_json(path).unwrap();
                assert_ne!(reply["store_id"], *store_id, "{name} {path}");
                *store_id = reply["store_id"].clone();
            }
            wait_for_reply(&fleet, name, path, &expected);
        }
        let metrics = fleet.get_client(name).get_text("/metrics").unwrap();
        for metric in [
            "hmesh_storage_corrupt_records_total",
            "hmesh_signature_failures_total",
            "hmesh_alerts_quarantined_total",
        ] {
            assert!(metrics.contains(metric), "{name} lacks {metric}");
            assert_eq!(sum_metric(&metrics, metric, ""), 0.0, "{name} {metric}");
        }
    };

    // Only a node with an empty disk is reachable, so nothing can replace data that is not read.
    fleet.run_action("partition console");
    fleet.run_action(&format!("start {PEER}"));
    for name in [NODE, "console"] {
        let data_directory = fleet.cluster.get_data_directory(fleet.find_member(name));
        copy_directory(&fixture_directory.join(name), &data_directory);
        assert_eq!(count_entries(&data_directory), recording.entry_counts[name]);
        fleet.run_action(&format!("start {name}"));
        check_replies(name);
    }

    // Repeated lines keep their identity, and the peer accepts the stored logs.
    fleet
        .get_client(NODE)
        .post_events(&recording.lines)
        .unwrap();
    check_replies(PEER);
    check_replies(NODE);

    // Stored evidence and new evidence prove an alert together.
    fleet.run_action("heal");
    let time_ms = recording.event_time.as_millisecond();
    fleet.send_failures_at(PEER, PENDING_ADDRESS, 1, time_ms);
    let alert = fleet.wait_for_alert("console", PENDING_ADDRESS, RECOVERY_TIMEOUT);
    let expected = serde_json::json!({"sequence": 3, "score": 10.0, "verified": true});
    wait_for_reply(
        &fleet,
        "console",
        &format!("/v1/alerts/{}", alert.id),
        &expected,
    );
}

#[test]
fn data_directories_of_format_version_1_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v1"), true);
}

#[test]
fn data_directories_of_format_version_2_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v2"), false);
}

/// The fixture `v2` predates the release, which added encodings to format version 2.
#[test]
fn data_directories_of_release_0_2_0_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v2-0.2.0"), false);
}

#[test]
fn data_directories_of_release_0_2_1_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v2-0.2.1"), false);
}

#[test]
fn data_directories_of_release_0_2_2_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v2-0.2.2"), false);
}

#[test]
fn data_directories_of_release_0_2_3_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v2-0.2.3"), false);
}

#[test]
fn data_directories_of_release_0_3_0_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v3"), false);
}

#[test]
fn data_directories_of_release_0_3_2_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v3-0.3.2"), false);
}

#[test]
fn data_directories_of_release_0_3_3_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v3-0.3.3"), false);
}

#[test]
fn data_directories_of_release_0_3_4_open_without_loss() {
    check_fixture(&Path::new(DIRECTORY).join("v3-0.3.4"), false);
}

/// Publishes a copy of the fixtures' rules, because the command writes to their files.
fn publish_rules(fleet: &Fleet) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("rules.yml");
    fs::copy(format!("{DIRECTORY}/rules/rules.yml"), &path).unwrap();
    let mut publish = fleet.build_api_command(NODE, "rules publish --operator keys/operator");
    crate::harness::expect_success(publish.arg(directory.path()).output().unwrap());
}
