//! The built-in rules on raw log lines, offline and on a mesh.

use hmesh_cluster::get_unix_ms;
use hmesh_proto::Timestamp;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Fleet, RECOVERY_TIMEOUT};
use crate::rules_commands::run_rules_test;

const INTRUDER: &str = "203.0.113.9";
const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 1440 * MINUTE_MS;

/// The logs of three collectors.
struct Logs {
    lines: [Vec<String>; 3],
    time_ms: i64,
    interval_ms: i64,
}

impl Logs {
    fn new(interval_ms: i64) -> Self {
        Self {
            lines: Default::default(),
            time_ms: get_unix_ms() - DAY_MS,
            interval_ms,
        }
    }

    fn add_line(&mut self, node: usize, message: String) {
        self.time_ms += self.interval_ms;
        self.lines[node].push(format!("{} host-{node} {message}", Timestamp(self.time_ms)));
    }

    fn add_failure(&mut self, node: usize, address: &str, user: &str) {
        self.add_line(node, format!("sshd[7]: pam_unix(sshd:auth): authentication failure; logname= uid=0 euid=0 tty=ssh ruser= rhost={address}  user={user}"));
        self.add_line(
            node,
            format!("sshd[7]: Failed password for {user} from {address} port 50022 ssh2"),
        );
    }

    fn add_login(&mut self, node: usize, address: &str, user: &str) {
        self.add_line(
            node,
            format!("sshd[7]: Accepted password for {user} from {address} port 50022 ssh2"),
        );
    }

    fn add_blocked_packet(&mut self, node: usize, address: &str, transport_fields: &str) {
        self.add_line(node, format!("kernel: [UFW BLOCK] IN=eth0 OUT= SRC={address} DST=10.0.0.5 LEN=60 TTL=52 ID=1 {transport_fields}"));
    }

    fn add_port_touch(&mut self, node: usize, address: &str, port: u16) {
        self.add_blocked_packet(
            node,
            address,
            &format!("PROTO=TCP SPT=50023 DPT={port} WINDOW=1024 RES=0x00 SYN URGP=0"),
        );
    }

    fn add_query(&mut self, node: usize, address: &str, name: &str, record_type: &str) {
        self.add_line(node, format!("named[9]: client @0x7f1 {address}#5300 ({name}): query: {name} IN {record_type} +E(0) (10.0.0.53)"));
    }

    fn add_request(&mut self, node: usize, address: &str, path: &str, status: u16) {
        let time = jiff::Timestamp::from_millisecond(self.time_ms)
            .unwrap()
            .strftime("%d/%b/%Y:%T +0000");
        self.add_line(node, format!(r#"nginx: {address} - - [{time}] "GET {path} HTTP/1.1" {status} 512 "-" "Mozilla/5.0""#));
    }

    fn add_opening_attack(&mut self, address: &str, name: &str, record_type: &str) {
        (0..3).for_each(|_| self.add_failure(0, address, "ops"));
        self.add_port_touch(1, address, 3389);
        self.add_query(2, address, name, record_type);
    }

    fn add_mistyped_passwords(&mut self) {
        for node in 0..2 {
            (0..3).for_each(|_| self.add_failure(node, "10.9.0.7", "alice"));
            self.add_login(node, "10.9.0.7", "alice");
        }
    }

    /// Adds one action of 200 workstations, a mail server or the internet's background noise.
    fn add_ordinary_action(&mut self, random: &mut ChaCha8Rng) {
        let (node, number) = (random.random_range(0..3), random.random_range(1..=200));
        let (address, user) = (format!("10.1.0.{number}"), format!("user{number}"));
        let hash = format!("{:032x}", random.random::<u128>());
        match random.random_range(0..100) {
            0..2 => {
                while random.random_bool(0.05) {
                    self.add_failure(node, &address, &user);
                }
                self.add_login(node, &address, &user);
            }
            2 => {
                let scanner = format!("198.18.{number}.{}", random.random::<u8>());
                (0..random.random_range(1..=3))
                    .for_each(|node| self.add_port_touch(node, &scanner, 23));
            }
            3..6 => self.add_blocked_packet(node, &address, "PROTO=UDP SPT=137 DPT=137 LEN=58"),
            6..8 => self.add_blocked_packet(
                node,
                "192.0.2.80",
                "PROTO=TCP SPT=50100 DPT=993 WINDOW=0 RES=0x00 ACK FIN URGP=0",
            ),
            8..11 => {
                let name = [
                    "example.org",
                    "_dmarc.example.org",
                    "s20260101a._domainkey.example.org",
                ];
                self.add_query(node, "10.1.1.25", name.choose(random).unwrap(), "TXT");
            }
            11..13 => self.add_query(
                node,
                &address,
                &format!("{hash}.safeframe.googlesyndication.com"),
                "A",
            ),
            13..60 => {
                let names = [
                    "www.example.com",
                    "_ldap._tcp.dc._msdcs.corp.example",
                    "7.0.1.10.in-addr.arpa",
                    "abc.xyz",
                    "r3---sn-4g5e6nz7.googlevideo.com",
                ];
                self.add_query(node, &address, names.choose(random).unwrap(), "AAAA");
            }
            60..65 => self.add_request(node, &address, "/favicon.ico", 404),
            _ => self.add_request(node, &address, &format!("/cargo/{hash}?view=manifest"), 200),
        }
    }

    /// Returns the sorted rule names of the alerts.
    fn list_alerts(&self) -> Vec<String> {
        let alerts = run_rules_test("builtin", &self.lines);
        let mut names: Vec<_> = alerts
            .iter()
            .map(|alert| alert["rule"].as_str().unwrap().to_owned())
            .collect();
        names.sort();
        names
    }
}

#[test]
fn opening_attack_over_half_an_hour_raises_exactly_one_alert() {
    for (name, record_type) in [
        (
            "mfrggzdfmztwq2lknnwg23tpobyxe43uov3ho6dz.t.example.net",
            "A",
        ),
        ("aGVsbG8gd29ybGQ.example.net", "TXT"),
        ("x7k2q9zt4.top", "A"),
        ("fleet.example", "AXFR"),
    ] {
        let mut logs = Logs::new(5 * MINUTE_MS);
        logs.add_opening_attack(INTRUDER, name, record_type);
        assert_eq!(logs.list_alerts(), ["ip_risk"], "{name}");
    }
}

#[test]
fn mistyped_password_and_known_scanner_raise_no_alert() {
    let mut logs = Logs::new(1000);
    logs.add_mistyped_passwords();
    logs.add_opening_attack("2001:db8:5ca9::5ca9", "fleet.example", "AXFR");
    assert_eq!(logs.list_alerts(), [""; 0]);
}

#[test]
fn day_of_ordinary_traffic_raises_no_alert_and_hides_no_attack() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut logs = Logs::new(1000);
    let end_ms = logs.time_ms + DAY_MS;
    while logs.time_ms < end_ms {
        logs.add_ordinary_action(&mut random);
    }
    assert_eq!(logs.list_alerts(), [""; 0]);
    logs.add_opening_attack(INTRUDER, "fleet.example", "ANY");
    assert_eq!(logs.list_alerts(), ["ip_risk"]);
}

#[test]
fn each_correlation_detects_its_attack() {
    let list_alerts = |step_count: usize, add_step: fn(&mut Logs, usize)| {
        // The start of a window of every rule, so that no attack spans two.
        let mut logs = Logs {
            time_ms: 20_000 * DAY_MS,
            ..Logs::new(1000)
        };
        (0..step_count).for_each(|step| add_step(&mut logs, step));
        logs.list_alerts()
    };
    let spray = list_alerts(6, |logs, step| {
        logs.add_failure(step % 3, INTRUDER, &format!("user{step}"))
    });
    assert_eq!(spray, ["password_spray"]);
    let key_only_spray = list_alerts(6, |logs, step| {
        logs.add_line(
            step % 3,
            format!("sshd[7]: Invalid user user{step} from {INTRUDER} port 50022"),
        )
    });
    assert_eq!(key_only_spray, ["password_spray"]);
    let guessing = list_alerts(13, |logs, step| {
        logs.add_failure(step % 3, &format!("198.51.100.{step}"), "ops")
    });
    assert_eq!(guessing, ["user_risk"]);
    let tunnel = list_alerts(11, |logs, step| {
        logs.add_query(
            step % 3,
            &format!("10.1.0.{step}"),
            &format!("{step:040}.example.net"),
            "A",
        )
    });
    assert_eq!(tunnel, ["domain_risk"]);
    let web_scan = list_alerts(5, |logs, step| {
        logs.add_request(step % 3, INTRUDER, "/.git/config", 404)
    });
    assert_eq!(web_scan, ["ip_risk"]);
    let intrusion = list_alerts(4, |logs, step| match step {
        0..3 => logs.add_port_touch(0, INTRUDER, 20 + step as u16),
        _ => logs.add_login(1, INTRUDER, "ops"),
    });
    assert_eq!(intrusion, ["scan_then_login"]);
}

#[test]
fn mesh_alerts_on_the_opening_attack_but_not_on_a_mistyped_password() {
    let fleet = Fleet::start_with_rules(&[("port", 1, 3)], &hmesh_rules::get_default_sources());
    let mut logs = Logs {
        time_ms: get_unix_ms() - 30 * MINUTE_MS,
        ..Logs::new(MINUTE_MS)
    };
    logs.add_mistyped_passwords();
    logs.add_opening_attack(INTRUDER, "aGVsbG8gd29ybGQ.example.net", "TXT");
    for (node, lines) in fleet.list_nodes().iter().zip(&logs.lines) {
        fleet.get_client(node).post_events(lines).unwrap();
    }
    let alert = fleet.wait_for_alert("console", INTRUDER, RECOVERY_TIMEOUT);
    assert_eq!(
        (alert.rule.as_str(), alert.sources),
        ("ip_risk", fleet.list_nodes())
    );
    fleet.assert_only_alerts("console", &[INTRUDER]);
}
