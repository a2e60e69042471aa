//! `hmesh renew` on a running fleet.

use std::path::PathBuf;

use hmesh_cluster::{get_unix_ms, sleep_until, wait_until};
use hmesh_credentials::{Registry, read_credentials};
use hmesh_identity::Subject;
use serde_json::Value;

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success, read_test_rules};
use crate::outputs::append_config;
use crate::receivers::{MockReceiver, ReceiverKind};

const PORT: [&str; 2] = ["port-01-001", "port-01-002"];
const VESSEL: [&str; 2] = ["vessel-01-001", "vessel-01-002"];
const RENEWAL: &str = "renew --ca ca --within 30d --operator keys/operator";

fn get_key_directory(fleet: &Fleet, name: &str) -> PathBuf {
    fleet.cluster.get_directory().join("keys").join(name)
}

fn read_expiry_ms(fleet: &Fleet, name: &str) -> i64 {
    let credentials = read_credentials(&get_key_directory(fleet, name)).unwrap();
    credentials.identity().expires_ms
}

/// Starts a fleet with the authority `ca`. Returns it with the expiry of its members' certificates.
fn start_fleet(sizes: &[(&str, u16, usize)], lifetime_ms: i64) -> (Fleet, i64) {
    let fleet = Fleet::create(sizes, &read_test_rules());
    let registry = Registry::create_fleet(&fleet.cluster.get_directory().join("ca"), "acme");
    let (registry, expires_ms) = (registry.unwrap(), get_unix_ms() + lifetime_ms);
    for name in (fleet.list_nodes().iter().map(String::as_str)).chain(["console", "operator"]) {
        let directory = get_key_directory(&fleet, name);
        let identity = read_credentials(&directory).unwrap().identity().clone();
        let subject = Subject {
            name: identity.name,
            site_name: identity.site_name,
            role: identity.role,
            uplink: identity.uplink,
        };
        std::fs::remove_dir_all(&directory).unwrap();
        let expires_ms = expires_ms + i64::from(name == "operator") * 86_400_000;
        (registry.enrol_subject(&subject, None, expires_ms, &directory)).unwrap();
    }
    fleet.cluster.start_all().unwrap();
    (fleet, expires_ms)
}

fn run_command(fleet: &Fleet, server: &str, arguments: &str) -> std::process::Output {
    fleet.build_api_command(server, arguments).output().unwrap()
}

#[track_caller]
fn wait_for_problems(fleet: &Fleet, kind: &str, expected: &[&str]) {
    let mut listed = Vec::new();
    let is_listed = wait_until(RECOVERY_TIMEOUT, || {
        let reply: Value = fleet.get_client("console").get_json("/v1/fleet").unwrap();
        listed = (reply["sites"].as_array().unwrap().iter())
            .flat_map(|site| site["health"]["problems"].as_array().unwrap())
            .filter(|problem| problem["kind"] == kind)
            .map(|problem| problem["node"].as_str().unwrap().to_owned())
            .collect();
        listed == expected
    });
    assert!(is_listed, "{kind}: {listed:?}, expected {expected:?}");
}

#[test]
fn one_command_renews_a_running_fleet_and_a_vessel_that_returns_later() {
    let (fleet, former_ms) = start_fleet(&[("port", 1, 2), ("vessel", 1, 2)], 40_000);
    fleet.run_action("partition vessel-01");
    let planned = expect_success(run_command(
        &fleet,
        "console",
        &format!("{RENEWAL} --dry-run"),
    ));
    assert!(planned.contains(VESSEL[1]), "{planned}");
    let output = run_command(&fleet, "console", RENEWAL);
    assert!(String::from_utf8_lossy(&output.stderr).contains("is an operator"));
    assert_eq!(expect_success(output), "Renewed 5 certificates\n");
    wait_for_problems(&fleet, "renewal_pending", &VESSEL);
    fleet.run_action("heal");
    wait_for_problems(&fleet, "renewal_pending", &[]);
    let repeated = expect_success(run_command(&fleet, "console", RENEWAL));
    assert_eq!(repeated, "Renewed 0 certificates\n");

    // The other ends of the restarted node's new connections have not restarted.
    sleep_until(former_ms + 1500);
    fleet.run_action(&format!("kill {}", PORT[0]));
    fleet.run_action(&format!("start {}", PORT[0]));
    fleet.send_attack([PORT[0], VESSEL[1]], "203.0.113.1");
    fleet.wait_for_alert("console", "203.0.113.1", RECOVERY_TIMEOUT);
    for name in PORT.into_iter().chain(VESSEL).chain(["console"]) {
        assert!(read_expiry_ms(&fleet, name) > former_ms, "{name}");
    }
}

#[test]
fn sighup_installs_the_renewed_file_of_an_expired_node() {
    let (fleet, former_ms) = start_fleet(&[("port", 1, 1)], 8000);
    let is_ready = || {
        fleet
            .get_client(PORT[0])
            .get_json::<Value>("/v1/status")
            .unwrap()["ready"]
            == true
    };
    sleep_until(former_ms + 1000);
    assert!(!is_ready());
    for name in [PORT[0], "console"] {
        let arguments =
            format!("ca renew keys/{name}/certificate.pem --ca ca --output keys/{name}");
        expect_success(run_command(&fleet, name, &arguments));
        fleet.send_sighup(name);
    }
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        let reply: Value = fleet.get_client("console").get_json("/v1/fleet").unwrap();
        is_ready() && reply["sites"][0]["connected"] == true
    }));
}

#[test]
fn an_output_starts_on_a_node_whose_certificate_has_expired() {
    let (fleet, expiry_ms) = start_fleet(&[("port", 1, 1)], 8000);
    sleep_until(expiry_ms + 1000);
    let receiver = MockReceiver::start(ReceiverKind::Webhook);
    append_config(&fleet, PORT[0], &receiver.format_section(PORT[0], "audit"));
    fleet.send_sighup(PORT[0]);
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        _ = (fleet.get_client(PORT[0])).get_text("/v1/entity?field=source.ip&value=192.0.2.1");
        receiver
            .try_receive(std::time::Duration::from_millis(500))
            .is_some()
    }));
}

#[test]
fn revoked_and_retired_keys_are_not_renewed_and_an_unsaved_renewal_is_reported() {
    let (fleet, former_ms) = start_fleet(&[("port", 1, 3)], 3_600_000);
    // The authority does not learn of this revocation.
    for command in ["revoke keys/port-01-002", "retire keys/port-01-003"] {
        let arguments = format!("{command}/certificate.pem --operator keys/operator");
        expect_success(run_command(&fleet, "console", &arguments));
    }
    let [path, moved_path] =
        ["certificate.pem", "moved.pem"].map(|name| get_key_directory(&fleet, PORT[0]).join(name));
    std::fs::rename(&path, &moved_path).unwrap();
    let output = expect_success(run_command(&fleet, "console", RENEWAL));
    assert_eq!(output, "Renewed 2 certificates\n");
    wait_for_problems(&fleet, "certificate_unsaved", &PORT[..1]);
    std::fs::rename(&moved_path, &path).unwrap();
    wait_for_problems(&fleet, "certificate_unsaved", &[]);
    assert!(read_expiry_ms(&fleet, PORT[0]) > former_ms);
    assert!(read_expiry_ms(&fleet, "port-01-003") <= former_ms);
    let shorter = "renew --ca ca --within 3000d --days 10 --operator keys/operator";
    expect_failure(run_command(&fleet, "console", shorter), "would not outlast");
}

#[test]
fn a_renewal_that_is_voided_before_a_vessel_has_it_is_sent_again() {
    let (fleet, former_ms) = start_fleet(&[("port", 1, 1), ("vessel", 1, 1)], 3_600_000);
    let enrolment =
        "ca enrol --ca ca --site office --name second --role operator --output keys/second";
    expect_success(run_command(&fleet, "console", enrolment));
    fleet.wait_until_connected();
    fleet.run_action("partition vessel-01");
    expect_success(run_command(&fleet, "console", RENEWAL));
    let revocation = "revoke keys/operator/certificate.pem --void-history --operator keys/second";
    expect_success(run_command(&fleet, "console", revocation));
    fleet.run_action("heal");
    let renewal = RENEWAL.replace("keys/operator", "keys/second");
    for expected in ["Renewed 3 certificates\n", "Renewed 0 certificates\n"] {
        assert_eq!(
            expect_success(run_command(&fleet, "console", &renewal)),
            expected
        );
    }
    assert!(wait_until(RECOVERY_TIMEOUT, || read_expiry_ms(
        &fleet, VESSEL[0]
    ) > former_ms));
}
