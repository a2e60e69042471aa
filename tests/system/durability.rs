//! Acknowledged evidence survives crashes and lost disks (P4), and so do alerts (P5).

use std::net::Ipv4Addr;
use std::thread::sleep;

use hmesh_cluster::wait_until;

use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT};

#[test]
fn evidence_that_only_its_origin_holds_survives_a_crash_right_after_the_acknowledgement() {
    let fleet = Fleet::start(&[("port", 1, 3)]);
    fleet.run_action("partition port-01-001");
    fleet.send_failures("port-01-001", "192.0.2.1", 4);
    fleet.run_action("kill port-01");
    fleet.run_action("heal");
    fleet.run_action("start port-01");
    fleet.send_failures("port-01-002", "192.0.2.1", 6);
    assert_eq!(
        fleet
            .wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT)
            .score,
        10.0
    );
}

#[test]
fn evidence_survives_two_lost_disks_and_an_empty_node_catches_up_before_it_answers() {
    let fleet = Fleet::start(&[("port", 1, 3)]);
    fleet.send_failures("port-01-001", "192.0.2.1", 4);
    sleep(DETECTION_TIMEOUT);
    fleet.run_action("kill port-01");
    fleet.run_action("wipe port-01-001 port-01-002");
    fleet.run_action("start port-01");
    assert_eq!(fleet.get_score("port-01-001", "192.0.2.1"), 4.0);
    fleet.send_failures("port-01-002", "192.0.2.1", 6);
    let alert = fleet.wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT);
    assert_eq!(alert.sources, ["port-01-001", "port-01-002"]);
}

#[test]
fn a_disk_restored_from_an_old_copy_loses_and_repeats_nothing() {
    let fleet = Fleet::start(&[("port", 1, 3)]);
    let data_directory = fleet
        .cluster
        .get_data_directory(fleet.find_member("port-01-001"));
    let old_copy = data_directory.with_extension("old");
    fleet.send_failures("port-01-001", "192.0.2.1", 2);
    fleet.run_action("kill port-01-001");
    std::fs::rename(&data_directory, &old_copy).unwrap();
    fleet.run_action("start port-01-001");
    fleet.wait_until_connected();
    let newer_lines = fleet.send_failures("port-01-001", "192.0.2.1", 3);
    sleep(DETECTION_TIMEOUT);

    fleet.run_action("kill port-01-001");
    fleet.run_action("wipe port-01-001");
    std::fs::rename(&old_copy, &data_directory).unwrap();
    fleet.run_action("start port-01-001");
    assert_eq!(fleet.get_score("port-01-001", "192.0.2.1"), 5.0);
    fleet
        .get_client("port-01-001")
        .post_events(&newer_lines[1..])
        .unwrap();
    fleet.send_failures("port-01-001", "192.0.2.1", 3);
    fleet.send_failures("port-01-002", "192.0.2.1", 1);
    fleet.assert_only_alerts("console", &[]);
    fleet.send_failures("port-01-002", "192.0.2.1", 1);
    assert_eq!(
        fleet
            .wait_for_alert("console", "192.0.2.1", RECOVERY_TIMEOUT)
            .score,
        10.0
    );
}

#[test]
fn a_corrupt_byte_in_the_last_acknowledged_record_is_reported_and_repaired() {
    const ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 201);
    let fleet = Fleet::start(&[("port", 1, 3)]);
    fleet.wait_until_connected();
    fleet.send_failures("port-01-001", &ADDRESS.to_string(), 4);
    let is_replicated = || fleet.get_score("port-01-002", &ADDRESS.to_string()) == 4.0;
    assert!(wait_until(DETECTION_TIMEOUT, is_replicated));
    fleet.run_action("kill port-01-001");

    let data_directory = fleet
        .cluster
        .get_data_directory(fleet.find_member("port-01-001"));
    let entries = data_directory.join("mesh").read_dir().unwrap();
    // The newest WAL has the greatest name.
    let wal_path = entries.map(|entry| entry.unwrap().path()).max().unwrap();
    let mut content = std::fs::read(&wal_path).unwrap();
    let offset = content
        .windows(4)
        .rposition(|bytes| bytes == ADDRESS.octets());
    content[offset.unwrap()] ^= 1;
    std::fs::write(&wal_path, content).unwrap();

    fleet.run_action("start port-01-001");
    assert_eq!(fleet.get_score("port-01-001", &ADDRESS.to_string()), 4.0);
    let metrics = fleet
        .get_client("port-01-001")
        .get_text("/metrics")
        .unwrap();
    assert!(metrics.contains("\nhmesh_storage_corrupt_records_total 1\n"));
}

#[test]
fn detection_continues_without_the_console_which_is_refilled_from_the_sites() {
    let fleet = Fleet::start(&[("vessel", 1, 2), ("port", 1, 2)]);
    let get_store_id = || {
        fleet
            .get_client("console")
            .get_alert_page(0, 0)
            .unwrap()
            .store_id
    };
    let first_store_id = get_store_id();
    fleet.wait_until_connected();
    fleet.send_attack(["vessel-01-001", "vessel-01-002"], "192.0.2.1");
    let first = fleet.wait_for_alert("console", "192.0.2.1", DETECTION_TIMEOUT);
    fleet.run_action("kill console");
    fleet.send_attack(["vessel-01-001", "port-01-001"], "192.0.2.2");
    let second = fleet.wait_for_alert("port-01-002", "192.0.2.2", DETECTION_TIMEOUT);

    for keeps_store in [true, false] {
        fleet.run_action("start console");
        for alert in [&first, &second] {
            assert_eq!(
                fleet
                    .wait_for_alert("console", &alert.format_entity(), RECOVERY_TIMEOUT)
                    .id,
                alert.id
            );
        }
        fleet.assert_only_alerts("console", &["192.0.2.1", "192.0.2.2"]);
        assert_eq!(get_store_id() == first_store_id, keeps_store);
        fleet.run_action("kill console");
        fleet.run_action("wipe console");
    }
}
