//! A data directory belongs to one fleet.

use std::process::Command;

use hmesh_cluster::wait_until;
use hmesh_identity::{Authority, NEVER_EXPIRES_MS, Role, Uplink};

use super::{NODE, format_failure, start_single_node};
use crate::harness::{
    Fleet, RECOVERY_TIMEOUT, expect_failure, expect_success, read_test_rules, run_hmesh,
};

const SERVERS: [(&str, &str, Role); 2] = [
    (NODE, "node", Role::Node),
    ("console", "console", Role::Console),
];

#[track_caller]
fn expect_refusal(fleet: &Fleet, name: &str, command: &str) {
    let path = fleet.cluster.get_config_path(fleet.find_member(name));
    // A refusal must not adopt the directory.
    for _ in 0..2 {
        let output = run_hmesh(&[command, "--config", path.to_str().unwrap()]);
        expect_failure(output, "belongs to another fleet");
    }
}

#[test]
fn credentials_of_another_fleet_do_not_open_a_data_directory() {
    let fleet = start_single_node();
    let authority = Authority::from_seed([9; 32], "production");
    for (name, command, role) in SERVERS {
        fleet.run_action(&format!("kill {name}"));
        let credentials = authority.issue_credentials(
            name,
            "port-01",
            role,
            Uplink::Terrestrial,
            [1; 32],
            NEVER_EXPIRES_MS,
        );
        let directory = fleet.cluster.get_directory().join("keys").join(name);
        hmesh_credentials::write_credentials(&directory, &credentials).unwrap();
        expect_refusal(&fleet, name, command);
    }
}

#[test]
fn a_data_directory_that_release_0_1_wrote_for_another_fleet_is_refused() {
    let fleet = Fleet::create(&[("port", 1, 1)], &read_test_rules());
    for (name, command, _) in SERVERS {
        let fixture = format!(
            "{}/tests/system/stored_data/v1/{name}/.",
            env!("CARGO_MANIFEST_DIR")
        );
        let directory = fleet.cluster.get_data_directory(fleet.find_member(name));
        std::fs::create_dir_all(&directory).unwrap();
        expect_success(
            Command::new("cp")
                .args(["-R", &fixture])
                .arg(directory)
                .output()
                .unwrap(),
        );
        expect_refusal(&fleet, name, command);
    }
}

#[test]
fn a_node_at_its_disk_budget_stores_no_lines_of_retried_requests() {
    let fleet = start_single_node();
    let mut other_path = std::path::PathBuf::new();
    fleet.restart_node(|config| {
        config.mesh.disk_budget_mib = Some(64);
        other_path = config.data_directory.join("other");
        let file = std::fs::File::create(&other_path).unwrap();
        file.set_len(64 << 20).unwrap();
    });
    let is_full = || fleet.get_metric("hmesh_storage_full", "") == 1.0;
    assert!(wait_until(RECOVERY_TIMEOUT, is_full));
    let post_line = || {
        let request = (fleet.get_client(NODE)).build_request(reqwest::Method::POST, "/v1/events");
        let status = request.body(format_failure(1)).send().unwrap().status();
        (status, fleet.get_metric("hmesh_matched_lines_bytes", ""))
    };
    let (status, stored_bytes) = post_line();
    assert_eq!(status, 503);
    assert_eq!(post_line(), (status, stored_bytes));

    std::fs::remove_file(other_path).unwrap();
    assert!(wait_until(RECOVERY_TIMEOUT, || !is_full()));
    let (status, new_bytes) = post_line();
    assert!(status == 200 && new_bytes > stored_bytes);
}
