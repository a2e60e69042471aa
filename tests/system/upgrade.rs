//! A fleet of the previous release is upgraded as docs/operations.md describes, under load, and its vessels
//! keep working with the upgraded shore.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use hmesh_bench::load::RECONNECT_MS;
use hmesh_cluster::{Alert, Cluster, get_unix_ms, sum_metric, wait_until};
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{
    DETECTION_TIMEOUT, EXECUTABLE, RECOVERY_TIMEOUT, RULES_DIRECTORY, expect_success,
};

const TOPOLOGY: &str = r#"site = [
    {name = "port", count = 2, nodes = 3, uplink = "terrestrial"},
    {name = "vessel", count = 2, nodes = 2, uplink = "satellite"},
]"#;
const NODE_COUNT: usize = 10;
const CUT_OFF_VESSEL: &str = "vessel-02";
const UPGRADE_ORDER: [&str; 5] = ["console", "port-01", "port-02", "vessel-01", CUT_OFF_VESSEL];
const SHORE: [&str; 3] = ["console", "port-01", "port-02"];
const UPGRADE_INTERVAL: Duration = Duration::from_secs(8);
const ATTACK_COUNT: usize = 450;
const HOUR_MS: i64 = 3_600_000;

/// A cluster whose keys and configuration files the previous release wrote. It stops when it is dropped.
struct OldFleet {
    old_executable: OsString,
    directory: tempfile::TempDir,
}

impl OldFleet {
    fn start(topology: &str, rules_directory: &Path) -> (Self, Cluster) {
        let fleet = OldFleet {
            old_executable: std::env::var_os("HMESH_PREVIOUS").expect("HMESH_PREVIOUS is not set"),
            directory: tempfile::TempDir::with_prefix("hmesh-upgrade-").unwrap(),
        };
        std::fs::write(fleet.directory.path().join("sites.toml"), topology).unwrap();
        let mut up = fleet.build_command(&fleet.old_executable, "up --topology sites.toml --rules");
        expect_success(up.arg(rules_directory).output().unwrap());
        let cluster = Cluster::open(fleet.directory.path()).unwrap();
        (fleet, cluster)
    }

    /// Restarts the members of `target` with `executable`.
    fn restart_target(&self, executable: impl Into<OsString>, target: &str) {
        self.run_action(EXECUTABLE, &format!("kill {target}"));
        self.run_action(executable, &format!("start {target}"));
    }

    fn build_command(&self, executable: impl Into<OsString>, action: &str) -> Command {
        let mut command = Command::new(executable.into());
        command
            .args(["cluster", "--dir", "."])
            .args(action.split(' '));
        command.current_dir(&self.directory);
        command
    }

    #[track_caller]
    fn run_action(&self, executable: impl Into<OsString>, action: &str) {
        expect_success(self.build_command(executable, action).output().unwrap());
    }
}

impl Drop for OldFleet {
    fn drop(&mut self) {
        _ = self.build_command(EXECUTABLE, "down").output();
    }
}

/// Lines that a shipper sends to `node` from `due_ms` on, until they are acknowledged.
struct Batch {
    due_ms: i64,
    node: usize,
    lines: Vec<String>,
}

/// Returns one failed login, as a log line or as JSON.
fn format_failure(is_json: bool, time_ms: i64, node: usize, address: &str, port: i64) -> String {
    let time = Timestamp::from_millisecond(time_ms).unwrap();
    let event = json!({
        "@timestamp": time.to_string(),
        "host": {"name": format!("host-{node}")},
        "event": {"category": "authentication", "outcome": "failure"},
        "source": {"ip": address, "port": port},
    });
    if is_json {
        return event.to_string();
    }
    format!("{time} host-{node} sshd[812]: Failed password for ops from {address} port {port} ssh2")
}

/// Starts [`ATTACK_COUNT`] attacks, ten a second, and returns the addresses of the episodes.
///
/// An attack has five events on one node, and up to 20 s later four or five on another, when the
/// first five are also sent again. An episode gets one more event after that.
fn run_load(cluster: &Cluster) -> BTreeSet<String> {
    // An attack must not span two windows.
    let shift_ms = if get_unix_ms() % HOUR_MS > HOUR_MS - 600_000 {
        900_000
    } else {
        0
    };
    let (mut pending, mut expected) = (Vec::new(), BTreeSet::new());
    for index in 0.. {
        let now_ms = get_unix_ms();
        if index < ATTACK_COUNT {
            let address = format!("198.18.{}.{}", index / 250, 1 + index % 250);
            let first = index % NODE_COUNT;
            let second = (first + 1 + index / NODE_COUNT % (NODE_COUNT - 1)) % NODE_COUNT;
            let (is_episode, delay_ms) = (index % 7 < 4, 2000 + (index as i64 % 19) * 1000);
            let mut add_batch = |node, due_ms, time_ms: i64, ports: std::ops::Range<i64>| {
                let format_line =
                    |port| format_failure(index % 3 == 0, time_ms - shift_ms, node, &address, port);
                let lines = ports.map(format_line).collect();
                pending.push(Batch {
                    due_ms,
                    node,
                    lines,
                });
            };
            let second_ms = now_ms + delay_ms;
            add_batch(first, now_ms, now_ms, 0..5);
            add_batch(first, second_ms, now_ms, 0..5);
            add_batch(second, second_ms, second_ms, 5..9 + i64::from(is_episode));
            if is_episode {
                add_batch(first, second_ms + 5000, second_ms + 5000, 10..11);
                expected.insert(address);
            }
        } else if pending.is_empty() {
            break;
        }
        pending.retain(|batch: &Batch| {
            assert!(
                now_ms < batch.due_ms + 60_000,
                "node {} refuses events",
                batch.node
            );
            let client = cluster.get_client(batch.node);
            batch.due_ms > now_ms || client.post_events(&batch.lines).is_err()
        });
        hmesh_cluster::sleep_until(now_ms + 100);
    }
    expected
}

/// Floods `node`, and sends another node an event that needs the flood's last nine events.
fn send_flood(cluster: &Cluster, node: usize, address: &str) {
    let last_ms = get_unix_ms();
    let other_node = (node + NODE_COUNT / 2) % NODE_COUNT;
    let line = format_failure(true, last_ms + HOUR_MS - 9, other_node, address, 0);
    cluster.get_client(other_node).post_events(&[line]).unwrap();
    let lines =
        (0..1000).map(|index| format_failure(true, last_ms - 999 + index, node, address, index));
    cluster
        .get_client(node)
        .post_events(&Vec::from_iter(lines))
        .unwrap();
}

/// Asserts that a vessel of the previous release detects in time, alone and with an upgraded port,
/// and lists both alerts. Returns their addresses.
fn detect_with_old_vessel(cluster: &Cluster) -> Vec<String> {
    let find_member = |name| cluster.get_layout().find_member(name).unwrap();
    let vessel_node = find_member("vessel-01-001");
    let attacks = [
        ("198.51.100.1", find_member("vessel-01-002")),
        ("198.51.100.2", find_member("port-01-001")),
    ];
    hmesh_cluster::sleep_until(get_unix_ms() + RECONNECT_MS);
    for (address, other_node) in attacks {
        let time_ms = get_unix_ms();
        for (node, ports) in [(other_node, 0..5), (vessel_node, 5..10)] {
            let lines = ports.map(|port| format_failure(false, time_ms, node, address, port));
            (cluster.get_client(node).post_events(&Vec::from_iter(lines))).unwrap();
        }
        for member in [find_member("console"), vessel_node] {
            let alert = (cluster.get_client(member)).wait_for_alert(address, DETECTION_TIMEOUT);
            assert!(alert.is_some(), "member {member} lacks {address}");
        }
    }
    attacks.map(|(address, _)| address.to_owned()).into()
}

/// Asserts that the console lists one verified alert for each of the addresses `expected` and no other, and
/// that no member has met damaged data. Returns the alerts.
fn check_alerts(cluster: &Cluster, expected: &BTreeSet<String>) -> Vec<Alert> {
    let console = cluster.get_client(cluster.get_layout().get_console_index());
    let list_entities = || {
        Vec::from_iter(
            console
                .list_alerts()
                .unwrap()
                .iter()
                .map(Alert::format_entity),
        )
    };
    wait_until(RECOVERY_TIMEOUT, || list_entities().len() >= expected.len());
    std::thread::sleep(DETECTION_TIMEOUT);
    let entities = list_entities();
    let listed = BTreeSet::from_iter(entities.iter().cloned());
    for address in expected - &listed {
        let evidence = console.get_text(&format!("/v1/entity?field=source.ip&value={address}"));
        println!("no alert for {address}: {}", evidence.unwrap());
    }
    assert_eq!(expected - &listed, BTreeSet::new(), "missed");
    assert_eq!(&listed - expected, BTreeSet::new(), "false");
    assert_eq!(entities.len(), listed.len(), "repeated");

    let alerts = console.list_alerts().unwrap();
    for alert in &alerts {
        let details: Value = console
            .get_json(&format!("/v1/alerts/{}", alert.id))
            .unwrap();
        assert!(
            details["verified"] == true && alert.score <= 11.0,
            "{details}"
        );
    }
    for member in cluster.get_local_members() {
        let metrics = cluster.get_client(member).get_text("/metrics").unwrap();
        for name in [
            "hmesh_storage_corrupt_records_total",
            "hmesh_signature_failures_total",
            "hmesh_alerts_quarantined_total",
        ] {
            assert_eq!(
                sum_metric(&metrics, name, ""),
                0.0,
                "{name} of member {member}"
            );
        }
    }
    alerts
}

#[test]
#[ignore = "needs the executable of the previous release in HMESH_PREVIOUS"]
fn an_upgrade_from_the_previous_release_misses_adds_and_repeats_no_episode() {
    let (fleet, cluster) = OldFleet::start(TOPOLOGY, RULES_DIRECTORY.as_ref());
    fleet.run_action(
        &fleet.old_executable,
        &format!("partition {CUT_OFF_VESSEL}"),
    );
    let console = cluster.get_client(cluster.get_layout().get_console_index());

    let (mut old_alerts, mut flood_addresses, mut mixed_addresses) = (vec![], vec![], vec![]);
    let mut expected = std::thread::scope(|scope| {
        let load = scope.spawn(|| run_load(&cluster));
        for target in UPGRADE_ORDER {
            std::thread::sleep(UPGRADE_INTERVAL);
            if target == "console" {
                old_alerts = console.list_alerts().unwrap();
            } else {
                let node = cluster.resolve_targets(&[target]).unwrap()[0];
                flood_addresses.push(format!("203.0.113.{}", 1 + node));
                send_flood(&cluster, node, flood_addresses.last().unwrap());
            }
            if target == "vessel-01" {
                mixed_addresses = detect_with_old_vessel(&cluster);
            }
            fleet.restart_target(EXECUTABLE, target);
        }
        fleet.run_action(EXECUTABLE, "heal");
        load.join().unwrap()
    });
    expected.extend(flood_addresses.into_iter().chain(mixed_addresses));

    let alerts = check_alerts(&cluster, &expected);
    assert!(!old_alerts.is_empty());
    for (old, new) in old_alerts.iter().zip(&alerts) {
        assert_eq!((old.sequence, &old.id), (new.sequence, &new.id));
    }
}

#[test]
#[ignore = "needs the executable of the previous release in HMESH_PREVIOUS"]
fn vessels_of_the_previous_release_work_with_an_upgraded_shore_under_load() {
    let (fleet, cluster) = OldFleet::start(TOPOLOGY, RULES_DIRECTORY.as_ref());
    (SHORE.iter()).for_each(|target| fleet.restart_target(EXECUTABLE, target));
    let vessel_nodes = cluster
        .resolve_targets(&["vessel-01", CUT_OFF_VESSEL])
        .unwrap();
    let cut_off_node = cluster.resolve_targets(&[CUT_OFF_VESSEL]).unwrap()[0];
    let console = cluster.get_layout().get_console_index();
    let get_version = |member| {
        let status: Value = cluster.get_client(member).get_json("/v1/status").unwrap();
        status["rule_version"].as_str().unwrap().to_owned()
    };
    let first_version = get_version(console);

    let expected = std::thread::scope(|scope| {
        let load = scope.spawn(|| run_load(&cluster));
        let timely_addresses = detect_with_old_vessel(&cluster);
        fleet.run_action(EXECUTABLE, &format!("partition {CUT_OFF_VESSEL}"));
        // With this backlog, the gateway sends outlines, which the shore must ignore.
        for first in (0..20_000).step_by(1000) {
            let lines = (first..first + 1000).map(|index| {
                let address = format!("100.64.{}.{}", index / 256, index % 256);
                format_failure(true, get_unix_ms(), cut_off_node, &address, 1)
            });
            (cluster
                .get_client(cut_off_node)
                .post_events(&Vec::from_iter(lines)))
            .unwrap();
        }
        let rules_directory = fleet.directory.path().join("new-rules");
        let rules = std::fs::read_to_string(Path::new(RULES_DIRECTORY).join("rules.yml")).unwrap();
        std::fs::create_dir(&rules_directory).unwrap();
        std::fs::write(
            rules_directory.join("rules.yml"),
            rules.replace("level: high", "level: critical"),
        )
        .unwrap();
        let (url, token) = (cluster.get_layout().get_url(console), cluster.get_token());
        let mut publish = Command::new(EXECUTABLE);
        (publish.current_dir(&fleet.directory))
            .args("rules publish new-rules --operator keys/operator".split(' '))
            .args(["--url", &url, "--token", token]);
        expect_success(publish.output().unwrap());
        std::thread::sleep(Duration::from_secs(20));
        fleet.run_action(EXECUTABLE, "heal");
        let mut expected = load.join().unwrap();
        expected.extend(timely_addresses);
        expected
    });
    let alerts = check_alerts(&cluster, &expected);

    assert_ne!(get_version(console), first_version);
    for node in vessel_nodes {
        assert_eq!(get_version(node), get_version(console), "member {node}");
        // The vessel has its own verdicts, and notices of the others that it is a source of.
        let name = &cluster.get_layout().members[node].name;
        let involved = alerts.iter().filter(|alert| alert.sources.contains(name));
        let involved = BTreeSet::from_iter(involved.map(|alert| alert.id.clone()));
        let find_missing = || {
            let listed = cluster.get_client(node).list_alerts().unwrap().into_iter();
            &involved - &BTreeSet::from_iter(listed.map(|alert| alert.id))
        };
        wait_until(RECOVERY_TIMEOUT, || find_missing().is_empty());
        assert!(
            involved.len() > 20,
            "{name} is a source of {} alerts",
            involved.len()
        );
        assert_eq!(find_missing(), BTreeSet::new(), "alerts that {name} lacks");
    }
}

#[test]
#[ignore = "needs the executable of the previous release in HMESH_PREVIOUS"]
fn a_vessel_of_the_previous_release_gets_receipts_and_expires_its_data() {
    const EPISODE_COUNT: usize = 30;
    const TOPOLOGY: &str = r#"site = [
        {name = "port", nodes = 1, uplink = "terrestrial"},
        {name = "vessel", nodes = 2, uplink = "satellite"},
    ]"#;
    // The mirror asks for a receipt once a minute, and the vessel expires its data as often.
    const EXPIRY_TIMEOUT: Duration = Duration::from_secs(180);
    let rules_directory = tempfile::tempdir().unwrap();
    let rules = std::fs::read_to_string(Path::new(RULES_DIRECTORY).join("rules.yml")).unwrap();
    std::fs::write(
        rules_directory.path().join("rules.yml"),
        rules.replace("timespan: 1h", "timespan: 10s"),
    )
    .unwrap();
    let (fleet, cluster) = OldFleet::start(TOPOLOGY, rules_directory.path());
    let vessel_nodes = cluster.resolve_targets(&["vessel-01"]).unwrap();
    for node in &vessel_nodes {
        cluster
            .set_mesh_setting(*node, "retention_days", 15.0 / 86_400.0)
            .unwrap();
    }
    fleet.restart_target(&fleet.old_executable, "vessel-01");
    (SHORE[..2].iter()).for_each(|target| fleet.restart_target(EXECUTABLE, target));
    hmesh_cluster::sleep_until(get_unix_ms() + RECONNECT_MS);

    let expected =
        BTreeSet::from_iter((1..=EPISODE_COUNT).map(|index| format!("198.51.100.{index}")));
    let time_ms = get_unix_ms();
    for node in &vessel_nodes {
        let lines = (expected.iter()).flat_map(|address| {
            (0..5).map(|port| format_failure(true, time_ms, *node, address, port))
        });
        (cluster
            .get_client(*node)
            .post_events(&Vec::from_iter(lines)))
        .unwrap();
    }
    let alerts = check_alerts(&cluster, &expected);
    assert!(
        alerts
            .iter()
            .any(|alert| alert.detected_by.starts_with("vessel"))
    );

    // Each episode has ten events and a verdict, which expires only after its receipt.
    let count_deleted = || {
        let metrics = cluster
            .get_client(vessel_nodes[0])
            .get_text("/metrics")
            .unwrap();
        sum_metric(&metrics, "hmesh_storage_deleted_entries_total", "") as usize
    };
    wait_until(EXPIRY_TIMEOUT, || count_deleted() >= 11 * EPISODE_COUNT);
    assert!(
        count_deleted() >= 11 * EPISODE_COUNT,
        "{} deleted entries",
        count_deleted()
    );
}
