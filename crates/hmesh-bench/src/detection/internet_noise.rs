//! Background traffic at the 24 exposed hosts: about 1,500 sources and 6,000 failed logins a day at each.

use std::net::IpAddr;

use crate::detection::dataset::{DAY_S, Dataset, MINUTE_S};
use crate::detection::fleet::{Host, LOCAL_ACCOUNTS};
use crate::detection::lines::{BROWSER_AGENT, LoginResult};

pub const SCANNED_PORTS: [u16; 16] = [
    21, 23, 25, 135, 139, 445, 1433, 2323, 3306, 3389, 5432, 5900, 6379, 8080, 8443, 9200,
];
pub const INDUSTRIAL_PORTS: [u16; 6] = [102, 502, 2404, 4840, 20_000, 44_818];
pub const PROBED_PATHS: [&str; 8] = [
    "/.env",
    "/.git/config",
    "/wp-login.php",
    "/phpmyadmin/index.php",
    "/actuator/health",
    "/cgi-bin/.%2e/.%2e/.%2e/bin/sh",
    "/index.php?lang=../../../../etc/passwd",
    "/shell?cd+/tmp;wget+http://192.0.2.7/x;sh+x",
];
pub const ENUMERATED_PATHS: [&str; 8] = [
    "/admin/",
    "/upload.php",
    "/backup.zip",
    "/api/v1/users",
    "/server-status",
    "/info.php",
    "/console",
    "/old/",
];
const DICTIONARY_ACCOUNTS: [&str; 16] = [
    "test", "user", "oracle", "git", "pi", "guest", "ftpuser", "support", "ubnt", "deploy",
    "hadoop", "steam", "john", "maria", "sol", "es",
];

type Action = fn(&mut Dataset, IpAddr);

pub fn add_internet_noise(dataset: &mut Dataset) {
    // Hosting providers concentrate bots of different kinds in a few networks.
    let hosting_networks: Vec<_> = (0..150).map(|_| dataset.sample_public_address()).collect();
    let generators: [(_, _, &[Action]); 5] = [
        ("internet port scan", 5000, &[add_port_scan]),
        ("SSH bot", 900, &[add_ssh_guessing]),
        ("web bot", 700, &[add_web_probes]),
        (
            "bot that scans and guesses",
            200,
            &[add_port_scan, add_ssh_guessing],
        ),
        (
            "bot with several exploits",
            20,
            &[add_port_scan, add_ssh_guessing, add_web_probes],
        ),
    ];
    for (cause, daily_count, actions) in generators {
        for _ in 0..daily_count * dataset.day_count {
            let source = if dataset.sample_bool(0.25) {
                let network = dataset.sample_item(&hosting_networks);
                dataset.sample_neighbour(network)
            } else {
                dataset.sample_public_address()
            };
            dataset.label_noise(cause, None, source, &[]);
            actions
                .iter()
                .for_each(|add_action| add_action(dataset, source));
        }
    }
    let accounts = [&LOCAL_ACCOUNTS[..], &DICTIONARY_ACCOUNTS].concat();
    dataset.label_noise("SSH bot", None, hosting_networks[0], &accounts);
    for _ in 0..12 {
        add_survey_network(dataset);
    }
}

fn sample_targets(dataset: &mut Dataset) -> Vec<Host> {
    (0..dataset.sample_log_uniform(1..48))
        .map(|_| dataset.sample_exposed_host())
        .collect()
}

fn add_port_scan(dataset: &mut Dataset, source: IpAddr) {
    let ports: Vec<_> = (0..dataset.sample_log_uniform(1..12))
        .map(|_| dataset.sample_item(&SCANNED_PORTS))
        .collect();
    for time_s in dataset.sample_burst(MINUTE_S..2 * DAY_S, 1..20) {
        let (target, port) = (dataset.sample_exposed_host(), dataset.sample_item(&ports));
        dataset.log_firewall_denial(time_s, target, source, port);
        // In every fourth port, two devices log the same connection.
        if target.site.0.is_multiple_of(4) {
            dataset.log_host_denial(time_s, target, source, port);
        }
    }
}

fn add_ssh_guessing(dataset: &mut Dataset, source: IpAddr) {
    let targets = sample_targets(dataset);
    for time_s in dataset.sample_burst(5 * MINUTE_S..4 * DAY_S, 2..800) {
        let (account, result) = match dataset.sample_range(0..10) {
            0..4 => ("root", LoginResult::WrongPassword),
            4 => (
                dataset.sample_item(&LOCAL_ACCOUNTS),
                LoginResult::WrongPassword,
            ),
            _ => (
                dataset.sample_item(&DICTIONARY_ACCOUNTS),
                LoginResult::UnknownAccount,
            ),
        };
        let target = dataset.sample_item(&targets);
        dataset.log_login(time_s, target, source, account, result);
    }
}

fn add_web_probes(dataset: &mut Dataset, source: IpAddr) {
    let targets = sample_targets(dataset);
    let user_agent = dataset.sample_item(&[
        BROWSER_AGENT,
        "python-requests/2.32",
        "Go-http-client/1.1",
        "-",
    ]);
    for time_s in dataset.sample_burst(10..DAY_S, 1..120) {
        // The home page ignores its query string, so an exploit that is sent there gets 200.
        let (path, status) = if dataset.sample_bool(0.03) {
            (
                "/?s=/index/think/app/invokefunction&function=call_user_func_array&vars[0]=md5",
                200,
            )
        } else {
            let paths = dataset.sample_item(&[&PROBED_PATHS, &PROBED_PATHS, &ENUMERATED_PATHS]);
            (
                dataset.sample_item(paths),
                dataset.sample_item(&[404, 404, 404, 400, 403, 301, 302, 500]),
            )
        };
        let target = dataset.sample_item(&targets);
        dataset.log_web_request(time_s, target, source, path, status, user_agent);
    }
}

/// A research scanner: the addresses of one network touch ports, web servers and DNS all the time.
fn add_survey_network(dataset: &mut Dataset) {
    let (network, day_count) = (dataset.sample_public_address(), dataset.day_count as i64);
    for _ in 0..25 {
        let source = dataset.sample_neighbour(network);
        dataset.label_noise("survey scanner", None, source, &[]);
        for time_s in
            dataset.sample_times(&dataset.period_s.clone(), 20 * day_count..120 * day_count)
        {
            let target = dataset.sample_exposed_host();
            match dataset.sample_range(0..10) {
                kind @ 0..7 => {
                    let port = dataset.sample_item(if kind == 0 {
                        &INDUSTRIAL_PORTS
                    } else {
                        &SCANNED_PORTS
                    });
                    dataset.log_firewall_denial(time_s, target, source, port);
                }
                7..9 => {
                    let (path, status) = dataset.sample_item(&[
                        ("/", 200),
                        ("/favicon.ico", 404),
                        ("/.git/config", 404),
                    ]);
                    dataset.log_web_request(
                        time_s,
                        target,
                        source,
                        path,
                        status,
                        "Mozilla/5.0 zgrab/0.x",
                    );
                }
                _ => {
                    let (name, record_type) =
                        dataset.sample_item(&[("version.bind", "TXT"), ("example.com", "ANY")]);
                    dataset.log_dns_query(time_s, target.site, source, name, record_type, true);
                }
            }
        }
    }
}
