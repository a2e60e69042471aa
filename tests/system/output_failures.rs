//! What a webhook and a mail server receive when a sender is restored, paused, reloaded or stopped.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use hmesh_cluster::wait_until;
use rustix::process::Signal;

use crate::harness::{Fleet, RECOVERY_TIMEOUT, read_test_rules};
use crate::outputs::{REPEAT_TIMEOUT, append_config, start_fleet};
use crate::receivers::{GREYLISTED_RECIPIENT, MockReceiver, ReceiverKind, UNKNOWN_RECIPIENT};

const KINDS: [ReceiverKind; 2] = [ReceiverKind::Webhook, ReceiverKind::Mail];
const SENDERS: [&str; 2] = ["vessel-01-001", "vessel-01-002"];
const ALERT_COUNT: usize = 8;
const LOOKUP_PATH: &str = "/v1/entity?field=source.ip&value=203.0.113.1";

fn create_fleet() -> Fleet {
    Fleet::create(&[("port", 1, 3), ("vessel", 1, 3)], &read_test_rules())
}

fn read_log(fleet: &Fleet, name: &str) -> String {
    std::fs::read_to_string(fleet.cluster.get_log_path(fleet.find_member(name))).unwrap()
}

#[track_caller]
fn wait_for_log(fleet: &Fleet, name: &str, expected: &str, count: usize) {
    let has_lines = || read_log(fleet, name).matches(expected).count() >= count;
    assert!(
        wait_until(RECOVERY_TIMEOUT, has_lines),
        "{name} has not logged {expected:?}"
    );
}

/// Raises alerts for `count` addresses of `network`, and waits until both senders list them.
fn raise_alerts(fleet: &Fleet, network: u8, count: usize) {
    let addresses = Vec::from_iter((1..=count).map(|index| format!("203.0.{network}.{index}")));
    for address in &addresses {
        fleet.send_attack(SENDERS, address);
    }
    for (address, node) in addresses
        .iter()
        .flat_map(|address| SENDERS.map(|node| (address, node)))
    {
        fleet.wait_for_alert(node, address, RECOVERY_TIMEOUT);
    }
}

/// Runs `scenario` for each kind of receiver, when two nodes have just got an output with a full queue.
fn run_with_backlog(scenario: fn(&Fleet, &MockReceiver)) {
    std::thread::scope(|scope| {
        for kind in KINDS {
            scope.spawn(move || {
                let fleet = Fleet::start(&[("port", 1, 1), ("vessel", 1, 3)]);
                let receiver = MockReceiver::start(kind);
                raise_alerts(&fleet, 1, ALERT_COUNT);
                for node in SENDERS {
                    append_config(&fleet, node, &receiver.format_section(node, "alerts"));
                    fleet.send_sighup(node);
                }
                scenario(&fleet, &receiver);
            });
        }
    });
}

/// Receives `count` messages that `keys` lacks, and no other.
#[track_caller]
fn receive_new_keys(receiver: &MockReceiver, keys: &mut BTreeSet<String>, count: usize) {
    for _ in 0..count {
        let delivery = receiver.receive_delivery();
        assert!(keys.insert(delivery.key.clone()), "repeated: {delivery:?}");
    }
}

#[track_caller]
fn assert_no_message(receiver: &MockReceiver) {
    let delivery = receiver.try_receive(REPEAT_TIMEOUT);
    assert!(delivery.is_none(), "unexpected: {delivery:?}");
}

#[test]
fn a_reload_during_a_slow_delivery_repeats_no_message() {
    run_with_backlog(|fleet, receiver| {
        let mut keys = BTreeSet::new();
        receive_new_keys(receiver, &mut keys, 3);
        let unconfirmed = receiver.receive_delivery();
        fleet.send_sighup(&unconfirmed.sender);
        wait_for_log(fleet, &unconfirmed.sender, "reloaded the outputs", 2);
        keys.insert(unconfirmed.key.clone());
        drop(unconfirmed);
        receive_new_keys(receiver, &mut keys, ALERT_COUNT - 4);
        assert_no_message(receiver);
    });
}

#[test]
fn a_paused_sender_causes_a_repeat_of_only_the_unconfirmed_message() {
    run_with_backlog(|fleet, receiver| {
        let mut keys = BTreeSet::new();
        receive_new_keys(receiver, &mut keys, 3);
        let unconfirmed = receiver.receive_delivery();
        let sender = unconfirmed.sender.clone();
        // The reply shows that the node has had a turn to announce its deliveries.
        fleet.get_client(&sender).get_status().unwrap();
        fleet.run_action(&format!("pause {sender}"));
        drop(unconfirmed);
        receive_new_keys(receiver, &mut keys, ALERT_COUNT - 3);
        fleet.run_action(&format!("resume {sender}"));
        raise_alerts(fleet, 2, ALERT_COUNT);
        receive_new_keys(receiver, &mut keys, ALERT_COUNT);
        assert_no_message(receiver);
    });
}

#[test]
fn a_peer_takes_over_from_a_sender_whose_mail_server_does_not_answer() {
    let fleet = Fleet::start(&[("port", 1, 1), ("vessel", 1, 3)]);
    let receiver = MockReceiver::start(ReceiverKind::Mail);
    let silent_server = TcpListener::bind("127.0.0.1:0").unwrap();
    let [working, silent] = [receiver.get_address(), silent_server.local_addr().unwrap()]
        .map(|address| address.to_string());
    raise_alerts(&fleet, 1, 1);
    let [stalled_node, peer] = SENDERS;
    let section = receiver.format_section(stalled_node, "alerts");
    append_config(&fleet, stalled_node, &section.replace(&working, &silent));
    fleet.send_sighup(stalled_node);
    let _connection = silent_server.accept().unwrap();
    append_config(&fleet, peer, &receiver.format_section(peer, "alerts"));
    fleet.send_sighup(peer);
    assert_eq!(receiver.receive_delivery().sender, peer);
    wait_for_log(&fleet, stalled_node, "a peer takes over", 1);
    assert_no_message(&receiver);
}

#[test]
fn a_refused_or_deferred_recipient_keeps_an_email_from_no_other() {
    let (fleet, receiver) = (create_fleet(), MockReceiver::start(ReceiverKind::Mail));
    let recipients = format!("['{UNKNOWN_RECIPIENT}', '{GREYLISTED_RECIPIENT}', 'soc@");
    let section = receiver.format_section("console", "alerts");
    append_config(&fleet, "console", &section.replace("['soc@", &recipients));
    start_fleet(&fleet);
    fleet.send_attack(SENDERS, "203.0.113.1");
    for expected in ["soc@example.com", GREYLISTED_RECIPIENT] {
        assert_eq!(receiver.receive_delivery().recipients, [expected]);
    }
    wait_for_log(
        &fleet,
        "console",
        &format!("recipient {UNKNOWN_RECIPIENT}"),
        1,
    );
    assert_no_message(&receiver);
}

#[test]
fn a_console_with_a_new_disk_ends_an_open_problem_and_starts_its_next_occurrence() {
    let (fleet, receivers) = (create_fleet(), KINDS.map(MockReceiver::start));
    for receiver in &receivers {
        append_config(
            &fleet,
            "console",
            &receiver.format_section("console", "fleet_problems"),
        );
    }
    start_fleet(&fleet);
    let expect_messages = |suffix: &str| {
        for receiver in &receivers {
            let key = receiver.receive_delivery().key;
            assert!(key.ends_with(suffix), "{key} does not end with {suffix}");
        }
    };
    fleet.run_action("kill port-01-003");
    expect_messages("-1-started");
    // The documented time that the replication of an annotation needs.
    std::thread::sleep(Duration::from_secs(5));
    fleet.run_action("kill console");
    fleet.run_action("wipe console");
    fleet.run_action("start port-01-003 console");
    expect_messages("-1-ended");
    fleet.run_action("kill port-01-003");
    expect_messages("-2-started");
}

#[test]
fn a_node_that_keeps_sending_audit_records_delays_none_of_its_peers() {
    let (fleet, receiver) = (create_fleet(), MockReceiver::start(ReceiverKind::Webhook));
    for node in SENDERS {
        append_config(&fleet, node, &receiver.format_section(node, "audit"));
    }
    start_fleet(&fleet);
    let [busy_node, peer] = SENDERS;
    _ = fleet.get_client(busy_node).get_text(LOOKUP_PATH);
    let mut unconfirmed = receiver.receive_delivery();
    _ = fleet.get_client(peer).get_text(LOOKUP_PATH);
    // The busy node always has a record in progress, and another in its queue.
    let has_arrived = wait_until(RECOVERY_TIMEOUT, || {
        _ = fleet.get_client(busy_node).get_text(LOOKUP_PATH);
        drop(std::mem::take(&mut unconfirmed));
        unconfirmed = receiver.receive_delivery();
        unconfirmed.sender == peer
    });
    assert!(has_arrived, "the receiver got no record of {peer}");
}

#[test]
fn a_request_that_completes_during_a_shutdown_reaches_the_audit_output() {
    let (fleet, receiver) = (create_fleet(), MockReceiver::start(ReceiverKind::Webhook));
    append_config(
        &fleet,
        "console",
        &receiver.format_section("console", "audit"),
    );
    start_fleet(&fleet);
    let (url, token) = (fleet.get_client("console").url, fleet.cluster.get_token());
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let headers = "Host: console\r\nContent-Type: application/json\r\nContent-Length: 2\r\nExpect: 100-continue";
    write!(
        stream,
        "PUT /v1/incidents/1/state HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{headers}\r\n\r\n"
    )
    .unwrap();
    let mut replies = BufReader::new(stream.try_clone().unwrap()).lines();
    assert_eq!(replies.next().unwrap().unwrap(), "HTTP/1.1 100 Continue");
    fleet.send_signal("console", Signal::TERM);
    wait_for_log(&fleet, "console", "stopping", 1);
    stream.write_all(b"{}").unwrap();
    let member = fleet.find_member("console");
    assert!(wait_until(RECOVERY_TIMEOUT, || fleet
        .cluster
        .require_process(member)
        .is_err()));
    fleet.run_action("start console");
    assert!(receiver.receive_delivery().key.ends_with("-audit"));
}
