//! An event counts once through any input, and redundant collectors neither add nor hide a source.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};

use hmesh_cluster::{get_unix_ms, sleep_until, sum_metric, wait_until};
use hmesh_ingest::config::InputKind;
use hmesh_node::config::NodeConfig;
use hmesh_rules::get_builtin_sources;
use jiff::Timestamp;

use super::{build_file_input, build_listener};
use crate::harness::{DETECTION_TIMEOUT, Fleet, RECOVERY_TIMEOUT};

const PAIR: [&str; 2] = ["port-01-001", "port-01-002"];
/// The pack whose `ip_risk` gives 16 for a failed login, 22 for a port touch and 45 for an odd DNS
/// query, with no caps, so that every repeat would show in the score.
const UNCAPPED_PACK: &str = "builtin-0.1";

fn get_current_second() -> Timestamp {
    Timestamp::from_second(Timestamp::now().as_second()).unwrap()
}

fn format_failure(time: Timestamp, host: &str, address: &str, port: usize) -> String {
    format!("{time} {host} sshd[812]: Failed password for ops from {address} port {port} ssh2")
}

fn format_asa_denial(address: &str, port: usize) -> String {
    format!(
        r#"%ASA-4-106023: Deny tcp src outside:{address}/{port} dst inside:192.0.2.40/3389 by access-group "outside_in" [0x0, 0x0]"#
    )
}

impl Fleet {
    fn count_accepted_events(&self, node: &str) -> usize {
        let metrics = self.get_client(node).get_text("/metrics").unwrap();
        sum_metric(&metrics, "hmesh_ingest_accepted_events_total", "") as usize
    }

    #[track_caller]
    fn wait_for_accepted_events(&self, node: &str, count: usize) {
        assert!(wait_until(RECOVERY_TIMEOUT, || {
            self.count_accepted_events(node) == count
        }));
    }

    pub(super) fn send_over_relp(&self, node: &str, messages: &[String]) {
        let address = self.find_input_address(node, InputKind::Relp);
        let mut client = TcpStream::connect(address).unwrap();
        writeln!(client, "1 open 14 relp_version=1").unwrap();
        for (message, number) in messages.iter().zip(2..) {
            writeln!(client, "{number} syslog {} {message}", message.len()).unwrap();
        }
        writeln!(client, "{} close 0", messages.len() + 2).unwrap();
        std::io::read_to_string(client).unwrap();
    }
}

#[test]
fn copies_through_files_relays_and_datagrams_count_once() {
    let rules = get_builtin_sources(UNCAPPED_PACK).unwrap();
    let fleet = Fleet::create(&[("port", 1, 2)], &rules);
    let log_path = fleet.cluster.get_directory().join("auth.log");
    let time = get_current_second();
    let ports = 4001..4005;
    let format_file_line = |port| format_failure(time, "crane-7", "203.0.113.1", port) + "\n";
    let content = String::from_iter(ports.clone().map(format_file_line));
    std::fs::write(&log_path, content).unwrap();
    for node in PAIR {
        let path = fleet.cluster.get_config_path(fleet.find_member(node));
        let mut config = NodeConfig::load(&path).unwrap();
        config.inputs = [InputKind::Relp, InputKind::SyslogUdp]
            .map(build_listener)
            .into();
        (config.inputs).extend((node == PAIR[0]).then(|| build_file_input(&log_path)));
        std::fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }
    fleet.cluster.start_all().unwrap();

    // The template that docs/inputs.md gives for rsyslog.
    let format_relp_message = |port| {
        let message = format!("Failed password for ops from 203.0.113.1 port {port} ssh2");
        format!("<38>1 {time:.6} crane-7 sshd 812 - -  {message}\n")
    };
    fleet.wait_for_accepted_events(PAIR[0], 4);
    fleet.send_over_relp(PAIR[1], &Vec::from_iter(ports.map(format_relp_message)));

    // Each relay adds a header with its own name and clock to a FortiGate line.
    for (index, node) in (1..).zip(PAIR) {
        let relay_time = time + jiff::SignedDuration::from_secs(index);
        let format_message = |port| {
            let date = time.strftime("date=%Y-%m-%d time=%H:%M:%S");
            format!(
                r#"<189>{relay_time} relay-{index} {date} devname="fw-1" devid="FGT60F" logid="0000000013" type="traffic" subtype="forward" tz="+0000" srcip=203.0.113.2 srcport={port} dstip=192.0.2.40 dstport=3389 proto=6 action="deny""#
            )
        };
        fleet.send_over_relp(node, &[4001, 4002, 4003].map(format_message));
    }

    // A line without a timestamp is dated by its receipt, and so its copies are one event only if
    // both nodes receive them in the same second. An attempt that cannot confirm that is discarded.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let udp_addresses = PAIR.map(|node| fleet.find_input_address(node, InputKind::SyslogUdp));
    let send_datagrams = |attempt: usize| {
        let address = format!("198.51.100.{attempt}");
        sleep_until((get_unix_ms() / 1000 + 1) * 1000 + 50);
        let receipt_time = get_current_second();
        for port in 4001..4004 {
            let message = format!("<164>{}", format_asa_denial(&address, port));
            for udp_address in udp_addresses {
                socket.send_to(message.as_bytes(), udp_address).unwrap();
            }
        }
        for node in PAIR {
            fleet.wait_for_accepted_events(node, 7 + 3 * attempt);
        }
        (get_current_second() == receipt_time).then_some((address, receipt_time))
    };
    let (asa_address, asa_time) = (1..20).find_map(send_datagrams).unwrap();

    fleet.run_action("heal");
    fleet.wait_until_connected();
    let alerts = fleet.get_client("console").list_alerts().unwrap();
    for (address, time, expected_score) in [
        ("203.0.113.1", time, 64.0),
        ("203.0.113.2", time, 66.0),
        (&asa_address, asa_time, 66.0),
    ] {
        for node in PAIR {
            let score = fleet.get_rule_score(node, "ip_risk", address, time);
            assert_eq!(score, expected_score, "{address} at {node}");
        }
        assert!(alerts.iter().all(|alert| alert.format_entity() != address));
    }
}

#[test]
fn ten_hosts_behind_a_redundant_pair_are_two_sources() {
    let fleet = Fleet::start(&[("port", 1, 2)]);
    fleet.wait_until_connected();
    let time = get_current_second();
    for port in 0..10 {
        let line = format_failure(time, &format!("crane-{port}"), "203.0.113.1", port);
        let control_line = format_failure(time, "crane-0", "203.0.113.2", port);
        for node in PAIR {
            let lines = [line.clone(), control_line.clone()];
            fleet.get_client(node).post_events(&lines).unwrap();
        }
    }
    let alert = fleet.wait_for_alert("console", "203.0.113.1", DETECTION_TIMEOUT);
    assert_eq!(alert.score, 10.0);
    fleet.assert_only_alerts("console", &["203.0.113.1"]);
}

#[test]
fn a_node_with_a_copy_of_every_line_hides_no_attack() {
    let rules = get_builtin_sources(UNCAPPED_PACK).unwrap();
    let fleet = Fleet::start_with_rules(&[("port", 1, 4)], &rules);
    fleet.wait_until_connected();
    let (nodes, time) = (fleet.list_nodes(), get_current_second());
    let addresses = Vec::from_iter((10..20).map(|index| format!("203.0.113.{index}")));
    for address in &addresses {
        let query = format!("query[TXT] aGVsbG8gd29ybGQ.example.net from {address}");
        let steps = [
            Vec::from_iter((1..4).map(|port| format_failure(time, "crane-7", address, port))),
            vec![format!("{time} fw-1 {}", format_asa_denial(address, 4001))],
            vec![format!("{time} resolver dnsmasq[136]: {query}")],
        ];
        for (lines, node) in steps.iter().zip(&nodes) {
            fleet.get_client(&nodes[3]).post_events(lines).unwrap();
            fleet.get_client(node).post_events(lines).unwrap();
        }
        let alert = fleet.wait_for_alert("console", address, DETECTION_TIMEOUT);
        assert_eq!((alert.rule.as_str(), alert.score), ("ip_risk", 115.0));
    }
}

#[test]
fn a_flood_of_one_host_at_two_collectors_is_one_source() {
    let fleet = Fleet::start(&[("port", 2, 2)]);
    fleet.wait_until_connected();
    // 600 events at 33 a second for each address; half go to one site, and half to two.
    let pairs = [PAIR, ["port-01-002", "port-02-001"]];
    let format_address = |index: usize| format!("203.0.113.{index}");
    let start_ms = get_unix_ms();
    for batch_index in 0..200 {
        sleep_until(start_ms + 90 * batch_index as i64);
        for (pair_index, nodes) in pairs.iter().enumerate() {
            let time = Timestamp::now();
            let lines = Vec::from_iter((0..60).map(|index| {
                let address = format_address(100 * pair_index + index / 3);
                format_failure(time, "crane-7", &address, 3 * batch_index + index % 3)
            }));
            for node in nodes {
                fleet.get_client(node).post_events(&lines).unwrap();
            }
        }
    }
    // The same flood with one event of another host is an episode.
    let line = format_failure(Timestamp::now(), "crane-8", &format_address(100), 9000);
    (fleet.get_client("port-02-001").post_events(&[line])).unwrap();
    fleet.wait_for_alert("console", &format_address(100), RECOVERY_TIMEOUT);
    fleet.assert_only_alerts("console", &[&format_address(100)]);
}
