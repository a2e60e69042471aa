//! Records a fixture in the formats of the current build.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hmesh_cluster::wait_until;
use hmesh_proto::{Storage, SyncToken};
use hmesh_store::{DiskFileSystem, Store, StoreOptions};
use jiff::Timestamp;
use serde_json::{Value, json};

use super::{
    NODE, PEER, PENDING_ADDRESS, RECORDING_FILE, Recording, check_fixture, copy_directory,
    count_entries, create_fleet, lock_fixtures, publish_rules, read_chunks, wait_for_reply,
};
use crate::harness::{Fleet, RECOVERY_TIMEOUT};

/// A node commits its indexes once a minute.
const INDEX_COMMIT_TIMEOUT: Duration = Duration::from_secs(120);
/// Within this time a holder syncs its peers' entries (P4).
const REPLICA_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

/// Moves the chunks of a stopped node to sealed and unsealed segments, as megabytes of events would.
pub fn flush_to_segments(mesh_directory: &Path) {
    let file_system = Arc::new(DiskFileSystem::open(mesh_directory).unwrap());
    let options = StoreOptions {
        flush_bytes: 1,
        min_segment_bytes: 2048,
        ..StoreOptions::default()
    };
    let (sender, results) = mpsc::channel();
    let on_synced = move |_, result| _ = sender.send(result);
    let mut store = Store::open(file_system, options, on_synced).unwrap();
    for record in read_chunks(&mut store) {
        store.append(record);
        // The manifest is only rewritten if the flush ends before the chunk is in the WAL.
        std::thread::sleep(Duration::from_millis(200));
        // The first sync follows the flush, and the second records it in the manifest.
        for token in [0, 1] {
            store.begin_sync(SyncToken(token));
            results.recv().unwrap().unwrap();
        }
    }
}

/// Waits for a commit with facts. The first one may be empty.
pub fn wait_for_index_commit(mesh_directory: &Path) {
    let find_modification_time = |suffix| {
        let entries = fs::read_dir(mesh_directory).unwrap().flatten();
        entries
            .filter(|entry| entry.file_name().to_string_lossy().ends_with(suffix))
            .filter_map(|entry| entry.metadata().ok()?.modified().ok())
            .max()
    };
    assert!(wait_until(INDEX_COMMIT_TIMEOUT, || {
        find_modification_time(".run")
            .is_some_and(|run_time| Some(run_time) <= find_modification_time("-manifest"))
    }));
}

fn fetch_replies(fleet: &Fleet, name: &str, paths: &[String]) -> BTreeMap<String, Value> {
    let fetch_reply = |path: &String| {
        let mut reply: Value = fleet.get_client(name).get_json(path).unwrap();
        // These describe the process, not its data.
        let volatile_fields = ["revision", "ready", "members_alive", "complete"];
        (reply.as_object_mut().unwrap()).retain(|field, _| !volatile_fields.contains(&&**field));
        // A server refreshes these from the evidence in the background.
        let derived_fields = [
            "activity",
            "event_count",
            "hosts",
            "values",
            "scope_revision",
        ];
        let incidents = reply.get_mut("incidents").and_then(Value::as_array_mut);
        for incident in incidents
            .into_iter()
            .flatten()
            .filter_map(Value::as_object_mut)
        {
            incident.retain(|field, _| !derived_fields.contains(&&**field));
        }
        (path.clone(), reply)
    };
    paths.iter().map(fetch_reply).collect()
}

#[test]
#[ignore = "writes a new fixture to target/tmp/stored_data"]
fn record_fixture() {
    let event_time: Timestamp = "2025-01-08T10:00:00Z".parse().unwrap();
    let lock_file = lock_fixtures();
    let fleet = create_fleet(event_time);
    let get_data_directory = |name| fleet.cluster.get_data_directory(fleet.find_member(name));
    let mesh_directory = get_data_directory(NODE).join("mesh");
    let send_failures = |node, address, count| {
        fleet.send_failures_at(node, address, count, event_time.as_millisecond())
    };
    let raise_alert = |address| {
        send_failures(NODE, address, 4);
        send_failures(PEER, address, 6);
        fleet.wait_for_alert(NODE, address, RECOVERY_TIMEOUT);
        fleet
            .wait_for_alert("console", address, RECOVERY_TIMEOUT)
            .id
    };
    let build_score_path =
        |rule, value| format!("/v1/score?rule={rule}&value={value}&at=2025-01-08T10:07:00Z");

    // The published pack differs from the configured one, so only the control log can supply it.
    fleet.cluster.start_all().unwrap();
    publish_rules(&fleet);
    wait_for_reply(
        &fleet,
        PEER,
        &build_score_path("user_risk", "ops"),
        &json!({"score": 0.0}),
    );
    send_failures(NODE, "192.0.2.7", 60);
    send_failures(NODE, "192.0.2.8", 60);
    let alert_id = raise_alert("192.0.2.1");
    fleet.run_action(&format!("kill {NODE}"));
    flush_to_segments(&mesh_directory);
    fleet.cluster.start_all().unwrap();
    wait_for_index_commit(&mesh_directory);

    // What follows is in the WAL only.
    raise_alert("192.0.2.2");
    let mut lines = send_failures(NODE, PENDING_ADDRESS, 7);
    lines.extend(["ops", "root"].map(|user| {
        let message = format!("Failed password for {user} from {PENDING_ADDRESS} port 4022 ssh2");
        format!("{event_time} crane-7 sshd[812]: {message}")
    }));
    // This line has a mark, because release 0.1 dated it by its header.
    lines.push(format!(
        "2025-01-08T10:05:00Z fw CEF:0|Fortinet|Fortigate|v7|32002|system event login|7|FTNTFGTeventtime={} duser=kim src=192.0.2.8 act=login status=failed",
        event_time.as_nanosecond()
    ));
    fleet.get_client(NODE).post_events(&lines).unwrap();
    wait_for_reply(
        &fleet,
        NODE,
        &build_score_path("ten_failures", "192.0.2.8"),
        &json!({"score": 61.0}),
    );
    for name in [NODE, "console"] {
        wait_for_reply(&fleet, name, "/v1/findings", &json!({"findings": [{}, {}]}));
    }
    // A declared host is a further field of the observation.
    let line =
        format!("{event_time} sshd[813]: Failed password for ops from 192.0.2.7 port 4023 ssh2");
    let client = fleet.get_client(NODE);
    let request = client.build_request(reqwest::Method::POST, "/v1/events?host=crane-8");
    let reply: Value = request.body(line).send().unwrap().json().unwrap();
    assert_eq!(reply["accepted"], 1);
    let request = fleet
        .get_client("console")
        .build_request(reqwest::Method::PUT, "/v1/incidents/1/state");
    let response = request.json(&json!({"state": "closed"})).send();
    response.unwrap().error_for_status().unwrap();
    fleet.run_action(&format!("kill {PEER}"));

    let score_paths = [
        build_score_path("ten_failures", "192.0.2.1"),
        build_score_path("ten_failures", "192.0.2.2"),
        build_score_path("ten_failures", "192.0.2.7"),
        build_score_path("ten_failures", "192.0.2.8"),
        build_score_path("ten_failures", PENDING_ADDRESS),
        build_score_path("many_users", PENDING_ADDRESS),
        build_score_path("user_risk", "ops"),
    ];
    let alert_paths = [
        "/v1/alerts",
        "/v1/findings",
        "/v1/incidents",
        "/v1/incidents?search=0.2.2",
        "/v1/status",
    ]
    .map(String::from);
    let lines_path = format!("/v1/alerts/{alert_id}/lines");
    let mut node_replies = fetch_replies(&fleet, NODE, &[&score_paths[..], &alert_paths].concat());
    let mut original_lines: Value = fleet.get_client(NODE).get_json(&lines_path).unwrap();
    for item in original_lines["lines"].as_array_mut().unwrap() {
        // The status of a line of `PEER` depends on whether that node runs.
        *item = json!({"line": item["line"]});
    }
    node_replies.insert(lines_path, original_lines);
    // The events predate the published rules, so a node that fetches them before the pack need not
    // evaluate them under those rules.
    let mut peer_paths = score_paths.to_vec();
    peer_paths.retain(|path| path.contains("ten_failures"));
    let replies = BTreeMap::from([
        (NODE.into(), node_replies),
        (PEER.into(), fetch_replies(&fleet, NODE, &peer_paths)),
        (
            "console".into(),
            fetch_replies(&fleet, "console", &alert_paths),
        ),
    ]);
    // The replies count the entries of `PEER`, whose disk is not part of the fixture.
    std::thread::sleep(REPLICA_SYNC_TIMEOUT);
    fleet.run_action(&format!("kill {NODE} console"));

    let output_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("stored_data");
    _ = fs::remove_dir_all(&output_directory);
    let mut entry_counts = BTreeMap::new();
    for name in [NODE, "console"] {
        entry_counts.insert(name.into(), count_entries(&get_data_directory(name)));
        copy_directory(&get_data_directory(name), &output_directory.join(name));
    }
    let json = serde_json::to_string_pretty(&Recording {
        event_time,
        lines,
        entry_counts,
        replies,
    });
    fs::write(output_directory.join(RECORDING_FILE), json.unwrap()).unwrap();
    drop(lock_file);
    check_fixture(&output_directory, false);
}
