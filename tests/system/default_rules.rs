//! The built-in rules on raw log lines, offline and on a mesh.

use hmesh_cluster::{get_unix_ms, wait_until};
use hmesh_proto::Timestamp;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::harness::{Fleet, RECOVERY_TIMEOUT, expect_success, run_hmesh};
use crate::rules_commands::{run_rules_test, run_rules_test_on_sites};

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

    fn add_outbound_denial(&mut self, node: usize, address: &str, port: u16) {
        self.add_line(node, format!(r#"%ASA-4-106023: Deny tcp src inside:{address}/50024 dst outside:{INTRUDER}/{port} by access-group "inside_out""#));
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

    fn add_sudo_failure(&mut self, node: usize, reason: &str) {
        self.add_line(
            node,
            format!("sudo: ops : {reason} ; TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/sh"),
        );
    }

    fn add_windows_event(&mut self, node: usize, event_id: u32, event_data: Value) {
        self.time_ms += self.interval_ms;
        let winlog = json!({"channel": "Security", "event_id": event_id, "computer_name": format!("host-{node}"), "event_data": event_data});
        self.lines[node]
            .push(json!({"@timestamp": Timestamp(self.time_ms), "winlog": winlog}).to_string());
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

    /// Returns the sorted, distinct rule names of the alerts of level `medium` and above.
    fn list_alerts(&self) -> Vec<String> {
        let alerts = run_rules_test("builtin", &self.lines);
        let mut names: Vec<_> = alerts
            .iter()
            .filter(|alert| alert["level"] != "low")
            .map(|alert| alert["rule"].as_str().unwrap().to_owned())
            .collect();
        names.sort();
        names.dedup();
        names
    }
}

#[test]
fn opening_attack_over_ten_minutes_to_five_days_raises_exactly_one_alert() {
    for (name, record_type) in [
        (
            "mfrggzdfmztwq2lknnwg23tpobyxe43uov3ho6dz.t.example.net",
            "A",
        ),
        ("aGVsbG8gd29ybGQ.example.net", "TXT"),
        ("x7k2q9zt4.top", "A"),
        ("fleet.example", "AXFR"),
    ] {
        for (pack, interval_ms) in [
            ("builtin", 2 * MINUTE_MS),
            ("builtin", 5 * DAY_MS / 4),
            ("builtin-0.1", 5 * MINUTE_MS),
        ] {
            let mut logs = Logs::new(interval_ms);
            logs.add_opening_attack(INTRUDER, name, record_type);
            let alerts = run_rules_test(pack, &logs.lines);
            assert_eq!(
                Vec::from_iter(alerts.iter().map(|alert| &alert["rule"])),
                ["ip_risk"],
                "{pack} {interval_ms} {name}"
            );
        }
    }
}

#[test]
fn an_intruder_is_followed_from_an_alerted_address_to_an_account_and_further_hosts() {
    let mut logs = Logs::new(MINUTE_MS);
    logs.add_login(0, "192.0.2.1", "ops");
    logs.add_opening_attack(INTRUDER, "fleet.example", "AXFR");
    logs.add_login(0, "192.0.2.2", "alice");
    assert_eq!(logs.list_alerts(), ["ip_risk"]);
    logs.add_login(0, "198.51.100.7", "Ops@corp.example");
    assert_eq!(logs.list_alerts(), ["attacked_account_login", "ip_risk"]);
    logs.add_login(1, "10.9.0.1", r"CORP\ops");
    logs.add_login(2, "10.9.0.2", "ops");
    let alerts = run_rules_test("builtin", &logs.lines);
    let [address, login, movement] = &alerts[..] else {
        panic!("expected three alerts: {alerts:?}");
    };
    assert_eq!(movement["rule"], "compromised_account_movement");
    for (alert, followed) in [(login, address), (movement, login)] {
        assert_eq!(alert["entity"], json!({"user.name": "ops"}));
        let mut evidence = alert["evidence"].as_array().unwrap().iter();
        assert!(evidence.any(|item| item["evidence_of"] == json!([followed["id"]])));
        assert!(alert["sources"].as_array().unwrap().len() >= 2);
    }
}

#[test]
fn the_exported_proof_of_a_third_hop_is_verified_offline() {
    let mut logs = Logs::new(MINUTE_MS);
    logs.add_opening_attack(INTRUDER, "fleet.example", "AXFR");
    logs.add_login(0, "198.51.100.7", "ops");
    logs.add_login(1, "10.9.0.1", "ops");
    logs.add_login(2, "10.9.0.2", "ops");
    let fleet = Fleet::start_with_rules(&[("port", 3, 1)], &hmesh_rules::get_default_sources());
    for (node, lines) in fleet.list_nodes().iter().zip(&logs.lines) {
        fleet.get_client(node).post_events(lines).unwrap();
    }
    let console = fleet.get_client("console");
    let find_id = || {
        let page: Value = console.get_json("/v1/alerts").unwrap();
        let alert = page["alerts"].as_array()?.iter().find(|alert| {
            alert["rule"] == "compromised_account_movement" && alert["verified"] == true
        })?;
        Some(alert["id"].as_str()?.to_owned())
    };
    wait_until(RECOVERY_TIMEOUT, || find_id().is_some());
    let id = find_id().expect("the console lists the verified third hop");
    let request = console.build_request(Default::default(), &format!("/v1/alerts/{id}/proof"));
    let [proof, keys] =
        ["alert.proof", "keys/console"].map(|name| fleet.cluster.get_directory().join(name));
    std::fs::write(&proof, request.send().unwrap().bytes().unwrap()).unwrap();
    let [proof, keys] = [&proof, &keys].map(|path| path.to_str().unwrap());
    let output = run_hmesh(&["verify", proof, "--credentials-directory", keys]);
    assert!(expect_success(output).contains(&id));
}

#[test]
fn a_guessed_account_is_followed_only_to_a_second_address() {
    let mut logs = Logs::new(1000);
    (0..10).for_each(|_| logs.add_failure(0, INTRUDER, "ops"));
    (0..2).for_each(|_| logs.add_login(1, INTRUDER, "ops"));
    assert_eq!(logs.list_alerts(), ["brute_force_then_login"]);
    logs.add_login(1, "198.51.100.7", "ops");
    assert_eq!(
        logs.list_alerts(),
        ["attacked_account_login", "brute_force_then_login"]
    );
}

#[test]
fn typos_bots_and_survey_scanners_raise_no_alert_above_low() {
    let mut logs = Logs::new(1000);
    logs.add_mistyped_passwords();
    for step in 0..90 {
        let node = step % 3;
        logs.add_failure(node, INTRUDER, "root");
        logs.add_line(
            node,
            format!(
                "sshd[7]: Failed password for invalid user name{step} from {INTRUDER} port 1 ssh2"
            ),
        );
        logs.add_port_touch(node, INTRUDER, step as u16);
        logs.add_query(node, INTRUDER, "version.bind", "TXT");
        logs.add_request(
            node,
            INTRUDER,
            "/shell?cd+/tmp;wget+http://192.0.2.1/.env",
            404,
        );
        logs.add_request(node, INTRUDER, "/?cmd=id", 200);
        logs.add_request(node, "10.9.0.7", "/cargo?sort=id&dir=up&cat=7&id=3", 200);
        // From 40 names on, an unlisted service raises dns_beacon for its domain.
        let name = format!("{:032x}.reputation.example", step % 39);
        logs.add_query(node, "10.9.0.7", &name, "TXT");
        logs.add_query(node, "10.9.0.7", &format!("{step:032x}.avast.com"), "TXT");
        logs.add_failure(node, "10.9.0.8", "expired_service");
    }
    // A bot's dictionary hits accounts that are given names.
    for (index, name) in ["anna", "david", "erik", "maria", "peter"]
        .iter()
        .enumerate()
    {
        logs.add_failure(index % 3, "198.18.0.7", name);
    }
    // An administrator uses a second account of their own.
    for index in 0..4 {
        let target = format!("server{index}");
        let event_data = json!({"SubjectUserName": "jsmith", "TargetUserName": "adm-jsmith", "TargetServerName": target});
        logs.add_windows_event(index % 3, 4648, event_data);
    }
    logs.add_login(0, "192.0.2.7", "root");
    logs.add_login(0, "10.9.0.8", "alice");
    // A bot's failures are unrelated to the owner's login and mistyped sudo password.
    (0..3).for_each(|_| logs.add_failure(0, "198.51.100.7", "ops"));
    logs.add_login(1, "10.9.0.9", "ops");
    logs.add_sudo_failure(1, "1 incorrect password attempt");
    assert_eq!(logs.list_alerts(), [""; 0]);
}

#[test]
fn only_windows_accounts_that_end_in_a_dollar_sign_are_ignored() {
    let list_windows_alerts = |user: &str| {
        let mut logs = Logs::new(1000);
        for step in 0..11 {
            let (node, event_id) = if step < 10 { (0, 4625) } else { (1, 4624) };
            let event_data = json!({"TargetUserName": user, "IpAddress": INTRUDER});
            logs.add_windows_event(node, event_id, event_data);
        }
        logs.list_alerts()
    };
    assert_eq!(list_windows_alerts("ops"), ["brute_force_then_login"]);
    assert_eq!(list_windows_alerts("ops$"), [""; 0]);

    let mut logs = Logs::new(1000);
    (0..10).for_each(|_| logs.add_failure(0, INTRUDER, "ops$"));
    logs.add_login(1, INTRUDER, "ops$");
    assert_eq!(logs.list_alerts(), ["brute_force_then_login"]);
}

#[test]
fn the_several_lines_of_one_failed_login_or_refused_query_count_once() {
    let get_score = |has_all_lines: bool| {
        let mut logs = Logs::new(0);
        let client = format!("named[9]: client @0x7f1 {INTRUDER}#5300 (fleet.example):");
        for process_id in 1..=2 {
            if has_all_lines {
                logs.add_line(0, format!("sshd(pam_unix)[{process_id}]: authentication failure; logname= uid=0 euid=0 tty=NODEVssh ruser= rhost={INTRUDER}  user=ops"));
            }
            logs.add_line(
                0,
                format!("sshd[{process_id}]: Failed password for ops from {INTRUDER} port 5 ssh2"),
            );
        }
        logs.add_port_touch(1, INTRUDER, 3389);
        logs.add_query(2, INTRUDER, "fleet.example", "AXFR");
        if has_all_lines {
            logs.add_line(
                2,
                format!("{client} zone transfer 'fleet.example/AXFR/IN' denied"),
            );
            logs.add_line(
                2,
                format!(
                    "{client} query failed (REFUSED) for fleet.example/IN/AXFR at query.c:5484"
                ),
            );
        }
        let alerts = run_rules_test("builtin", &logs.lines);
        assert_eq!(alerts.len(), 1, "{alerts:?}");
        alerts[0]["score"].as_f64().unwrap()
    };
    assert_eq!(get_score(true), get_score(false));
}

#[test]
fn a_refused_query_and_a_failed_login_score_61_in_the_pack_without_caps() {
    let client = format!("named[9]: client @0x7f1 {INTRUDER}#5300 (version.bind):");
    let lines = [
        "query: version.bind CH TXT + (10.0.0.53)",
        "query 'version.bind/TXT/CH' denied",
        "query failed (REFUSED) for version.bind/CH/TXT at query.c:5484",
    ];
    for selection in [&lines[..], &lines[..2], &lines[1..], &lines[1..2]] {
        let mut logs = Logs::new(0);
        logs.add_failure(0, INTRUDER, "ops");
        for line in selection {
            logs.add_line(1, format!("{client} {line}"));
        }
        assert_eq!(run_rules_test("builtin-0.1", &logs.lines), [] as [Value; 0]);
        // Two port touches add 44, so the alert's score shows the 61 before them.
        logs.add_port_touch(2, INTRUDER, 3389);
        logs.add_port_touch(2, INTRUDER, 445);
        let alerts = run_rules_test("builtin-0.1", &logs.lines);
        assert_eq!(alerts.len(), 1, "{alerts:?}");
        assert_eq!(alerts[0]["score"].as_f64().unwrap().round(), 61.0 + 44.0);
    }
}

#[test]
fn listed_scanner_raises_no_alert() {
    let directory = tempfile::tempdir().unwrap();
    hmesh_cluster::write_rules(
        directory.path(),
        &hmesh_rules::get_builtin_sources("builtin").unwrap(),
    )
    .unwrap();
    std::fs::write(directory.path().join("lists/own_scanners.txt"), INTRUDER).unwrap();
    let mut logs = Logs::new(1000);
    logs.add_opening_attack(INTRUDER, "fleet.example", "AXFR");
    assert!(run_rules_test(directory.path().to_str().unwrap(), &logs.lines).is_empty());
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
fn each_correlation_detects_its_attack_at_the_last_step() {
    let check_attack = |rule: &str, step_count: usize, add_step: fn(&mut Logs, usize)| {
        let mut logs = Logs::new(20 * MINUTE_MS);
        (0..step_count - 1).for_each(|step| add_step(&mut logs, step));
        assert_eq!(logs.list_alerts(), [""; 0], "{rule}");
        add_step(&mut logs, step_count - 1);
        assert_eq!(logs.list_alerts(), [rule]);
    };
    check_attack("password_spray", 8, |logs, step| {
        logs.time_ms += DAY_MS / 2;
        logs.add_failure(step % 3, INTRUDER, &format!("clerk{step}"))
    });
    check_attack("external_password_spray", 5, |logs, step| {
        let names = [
            "jsmith",
            "mberg2",
            "ktanaka",
            "maria.costa",
            "eva@fleet.example",
        ];
        logs.add_failure(step % 3, INTRUDER, names[step])
    });
    check_attack("password_spray", 8, |logs, step| {
        logs.add_line(step % 3, format!("sshd[7]: Connection closed by authenticating user clerk{step} {INTRUDER} port 1 [preauth]"))
    });
    check_attack("address_rotation", 6, |logs, step| {
        logs.add_failure(
            step % 3,
            &format!("2001:db8::{step}"),
            &format!("clerk{step}"),
        )
    });
    check_attack("guessing_then_login", 6, |logs, step| match step {
        0..5 => logs.add_failure(step % 3, &format!("198.18.{step}.1"), "ops"),
        _ => logs.add_login(0, INTRUDER, "ops"),
    });
    check_attack("scan_then_login", 6, |logs, step| match step {
        0..5 => logs.add_port_touch(0, INTRUDER, 20 + step as u16),
        _ => logs.add_login(1, INTRUDER, "ops"),
    });
    check_attack("brute_force_then_login", 11, |logs, step| match step {
        0..10 => logs.add_failure(0, INTRUDER, "ops"),
        _ => logs.add_login(1, INTRUDER, "ops"),
    });
    check_attack("brute_force_then_login", 16, |logs, step| {
        logs.interval_ms = MINUTE_MS;
        match step {
            0..15 => logs.add_failure(0, INTRUDER, ["root", "admin", "pi"][step % 3]),
            _ => logs.add_login(1, INTRUDER, "ops"),
        }
    });
    check_attack("common_account_login", 7, |logs, step| match step {
        0..6 => logs.add_failure(step % 3, &format!("198.18.{step}.1"), "root"),
        _ => logs.add_login(0, INTRUDER, "root"),
    });
    check_attack("login_then_privilege_failure", 5, |logs, step| match step {
        0..3 => logs.add_failure(0, "10.1.0.9", "ops"),
        3 => logs.add_login(0, "10.1.0.9", "ops"),
        _ => logs.add_sudo_failure(1, "1 incorrect password attempt"),
    });
    check_attack(
        "external_login_then_privilege_failure",
        5,
        |logs, step| match step {
            0..3 => logs.add_failure(0, INTRUDER, "ops"),
            3 => logs.add_login(0, INTRUDER, "ops"),
            _ => {
                logs.time_ms += 3 * DAY_MS;
                logs.add_sudo_failure(1, "1 incorrect password attempt");
            }
        },
    );
    check_attack("login_then_privilege_denied", 5, |logs, step| match step {
        0..3 => logs.add_failure(0, "10.1.0.9", "ops"),
        3 => logs.add_login(0, "10.1.0.9", "ops"),
        _ => {
            logs.time_ms += DAY_MS / 2;
            logs.add_sudo_failure(1, "user NOT in sudoers");
        }
    });
    check_attack("lateral_movement", 5, |logs, step| {
        match step % 2 {
0 => logs.add_windows_event(0, 4648, json!({"SubjectUserName": "clerk", "TargetUserName": "ops", "TargetServerName": format!("server{step}")})),
_ => logs.add_windows_event(1, 4624, json!({"TargetUserName": "ops", "IpAddress": "10.1.0.9"})), }
    });
    check_attack("industrial_probe", 3, |logs, step| {
        logs.add_port_touch(step, "10.1.0.9", [102, 502, 44818][step])
    });
    check_attack("industrial_probe", 4, |logs, step| match step {
        0..3 => logs.add_port_touch(0, "10.1.0.9", [102, 502, 44818][step]),
        _ => {
            let packet = "SRC=10.1.0.9 DST=10.0.0.6 PROTO=TCP SPT=50023 DPT=502";
            logs.add_line(1, format!("kernel: [UFW ALLOW] IN=eth0 OUT= {packet}"));
        }
    });
    check_attack("dns_tunnel", 10, |logs, step| {
        logs.add_query(
            step % 3,
            "10.1.0.9",
            &format!("{step:048}.example.net"),
            "A",
        )
    });
    check_attack("dns_beacon", 40, |logs, step| {
        logs.add_query(
            step % 3,
            "10.1.0.9",
            &format!("{step:08x}.example.net"),
            "A",
        )
    });
    check_attack("dns_tunnel_client", 11, |logs, step| match step {
        0..10 => logs.add_query(0, "10.1.0.9", &format!("{step:048}.example.net"), "TXT"),
        _ => logs.add_outbound_denial(1, "10.1.0.9", 53),
    });
    let mut logs = Logs::new(20 * MINUTE_MS);
    for (step, expected) in [&[][..], &["borrowed_credentials", "lateral_movement"]]
        .into_iter()
        .enumerate()
    {
        let target = format!("host-{}", step + 1);
        let event_data = json!({"TargetUserName": "ops", "TargetServerName": target});
        logs.add_windows_event(step, 4648, event_data);
        assert_eq!(logs.list_alerts(), expected);
    }
    check_attack("borrowed_credentials", 2, |logs, step| {
        let event_data =
            json!({"TargetUserName": "ops", "TargetServerName": format!("server{step}")});
        logs.add_windows_event(0, 4648, event_data);
        // The host's two events reach different collectors.
        logs.lines.swap(0, step + 1);
    });
    check_attack("suspected_web_command", 2, |logs, step| {
        logs.add_request(step, INTRUDER, &format!("/ping?host=a;sleep+{step}"), 500)
    });
    check_attack("web_command", 4, |logs, step| match step {
        0 => logs.add_outbound_denial(1, "10.0.0.5", 4444),
        _ => logs.add_request(0, INTRUDER, &format!("/ping?host=a;sleep+{step}"), 500),
    });
    check_attack("ip_risk", 2, |logs, step| match step {
        0 => logs.add_request(0, INTRUDER, "/.git/config", 404),
        _ => logs.add_request(1, INTRUDER, "/ping.cgi?host=a%3Bcat%20/etc/shadow", 200),
    });
    check_attack("web_shell", 2, |logs, step| {
        logs.add_windows_event(
            0,
            4688,
            json!({"ParentProcessName": r"C:\w3wp.exe", "NewProcessName": r"C:\cmd.exe"}),
        );
        // The host's two events reach different collectors.
        logs.lines.swap(0, step + 1);
    });
}

#[test]
fn only_a_script_in_a_dated_directory_names_its_client() {
    for (path, is_dated) in [
        ("/uploads/2027/01/a.php", true),
        ("/images/resize.php", false),
    ] {
        let mut logs = Logs::new(1000);
        for node in 0..2 {
            logs.add_request(node, INTRUDER, path, 200);
            logs.lines[node][0] = logs.lines[node][0].replace("GET", "POST");
        }
        let has_alert = logs.list_alerts().contains(&"web_shell_client".to_owned());
        assert_eq!(has_alert, is_dated, "{path}");
    }
}

#[test]
fn four_accounts_are_a_spray_only_in_three_sites() {
    for site_count in [2, 3] {
        let mut logs = Logs::new(DAY_MS / 2);
        for (index, name) in ["jsmith", "mberg2", "ktanaka", "maria.costa"]
            .iter()
            .enumerate()
        {
            logs.add_failure(index % site_count, INTRUDER, name);
        }
        let nodes = ["port-01-001", "port-02-001", "vessel-01-001"].into_iter();
        let alerts = run_rules_test_on_sites(&["builtin"], nodes.zip(&logs.lines));
        let has_alert = (alerts.iter()).any(|alert| alert["rule"] == "cross_site_password_spray");
        assert_eq!(has_alert, site_count == 3, "{alerts:?}");
    }
}

#[test]
fn web_command_matches_each_form_of_command_and_no_ordinary_query() {
    let commands = [
        "/a.php?cmd=id",
        "/a.php?0=uname",
        "/ping.cgi?host=127.0.0.1;id",
        "/ping.cgi?host=gateway%26%26id",
        "/view.cgi?file=notes.txt|id|",
        "/view.cgi?file=%3Bls",
        "/a.jsp?pwd=023&i=ls%20-la",
        "/ping.cgi?host=a%3Bcat%20/etc/shadow",
        "/ping.cgi?host=a%253Bps%2520aux",
        "/ping.cgi?host=a|cat${IFS}notes",
        "/ping.cgi?host=%24%28%2Fusr%2Fbin%2Fid%29",
        "/a.php?page=system(%27id%27)",
        "/a.php?z=d2hvYW1p",
        "/a.php?z=0%3C/dev/tcp/192.0.2.1/443",
        "/cgi-bin/.%2e/.%2e/bin/sh",
    ];
    let ordinary_requests = [
        "/cargo?sort=id&dir=up&cat=7&env=test",
        "/cargo?c=catalog&run=shipments",
        "/cargo;jsessionid=4F2A?name=ps-4&type=cd+player",
        "/cargo?columns=weight%7Cid",
        "/cargo?show=gross;net;tare",
        "/cargo?goods=dog+%26+cat",
        "/cargo?goods=a|cat+food",
        "/cargo?fields=address2|id|eta",
        "/cargo?note=first%0Asleep+well",
        "/session?action=whoami",
        "/files/connector.php?cmd=ls&target=l1",
        "/search?q=whoami",
        "/images/resize.php?width=20",
    ];
    let mut logs = Logs::new(1000);
    let requests = [&commands[..], &ordinary_requests].concat();
    for (index, request) in requests.iter().enumerate() {
        let address = format!("203.0.113.{index}");
        logs.add_request(0, &address, "/upload.php", 404);
        logs.add_request(1, &address, request, 200);
    }
    let alerts = run_rules_test("builtin", &logs.lines);
    for (index, request) in requests.iter().enumerate() {
        let has_alert = alerts.iter().any(|alert| {
            alert["rule"] == "web_command"
                && alert["entity"]["source.ip"] == format!("203.0.113.{index}")
        });
        assert_eq!(has_alert, index < commands.len(), "{request}");
    }
}

#[test]
fn mesh_raises_the_alerts_of_rules_test_beneath_a_flood() {
    let mut logs = Logs::new(1000);
    logs.add_mistyped_passwords();
    logs.add_opening_attack(INTRUDER, "aGVsbG8gd29ybGQ.example.net", "TXT");
    for address in ["192.168.1.50", "198.51.100.7"] {
        (0..600).for_each(|port| logs.add_port_touch(usize::from(port % 3), address, port));
        logs.add_login(1, address, "bob");
    }
    // ip_risk, and for each address noisy_address and scan_then_login.
    let alerts = crate::corpus_replay::compare_mesh_with_rules_test("builtin", &logs.lines);
    assert!(alerts.len() >= 5, "{alerts:?}");
}

#[test]
fn a_sweep_of_one_port_and_a_login_alert_without_a_firewalls_verdict() {
    let logged = "kernel: INBOUND TCP: IN=br0 OUT=br0 SRC=SOURCE DST=TARGET LEN=60 PROTO=TCP SPT=50023 DPT=22 WINDOW=5840 RES=0x00 SYN URGP=0";
    let reported = "snort: [1:2001219:20] ET SCAN Potential SSH Scan [Priority: 2]: {TCP} SOURCE:50023 -> TARGET:22";
    let summarized =
        "snort: [122:3:0] (portscan) TCP Portsweep [Priority: 3] {PROTO:255} SOURCE -> TARGET";
    for (line, source, host_count, method, is_expected) in [
        (logged, INTRUDER, 5, "publickey", true),
        (logged, INTRUDER, 4, "password", false),
        (logged, "10.9.0.7", 12, "password", true),
        (logged, "10.9.0.7", 11, "password", false),
        (logged, "10.9.0.7", 40, "publickey", false),
        (reported, INTRUDER, 3, "password", true),
        (reported, INTRUDER, 1, "password", false),
        (summarized, INTRUDER, 1, "password", true),
    ] {
        let mut logs = Logs::new(1000);
        for index in (1..=host_count).cycle().take(40) {
            logs.add_line(
                0,
                line.replace("SOURCE", source)
                    .replace("TARGET", &format!("10.0.0.{index}")),
            );
        }
        logs.add_line(
            1,
            format!("sshd[7]: Accepted {method} for ops from {source} port 50022 ssh2"),
        );
        let expected = Vec::from_iter(is_expected.then_some("sweep_then_login"));
        assert_eq!(
            logs.list_alerts(),
            expected,
            "{line} {source} {host_count} {method}"
        );
    }
}
