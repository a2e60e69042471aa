//! Commands run through one web server, which vary in their form and in what a second device logs.

use std::net::IpAddr;
use std::ops::Range;

use crate::detection::dataset::Dataset;
use crate::detection::fleet::*;
use crate::detection::internet_noise::{ENUMERATED_PATHS, PROBED_PATHS, SCANNED_PORTS};
use crate::detection::intruders::{Identity, identify_outsider};
use crate::detection::lines::{BROWSER_AGENT, FirewallAction, LoginResult};

/// Requests in which `COMMAND` stands for the command, and their statuses.
const REQUESTS: [(&str, u16); 9] = [
    ("/uploads/thumb.php?cmd=COMMAND", 200),
    ("/files/a.jsp?pwd=023&i=COMMAND", 200),
    ("/cgi-bin/diag.cgi?host=127.0.0.1%3BCOMMAND", 200),
    ("/api/export?name=a%24%28COMMAND%29", 200),
    ("/api/ping?host=a%257CCOMMAND", 200),
    ("/view.php?page=system(%27COMMAND%27)", 200),
    ("/report/convert?file=a%60COMMAND%60", 500),
    ("/tools/trace?host=a%0ACOMMAND", 302),
    ("POST /images/2026/logo.aspx", 200),
];
const COMMANDS: [&str; 10] = [
    "id",
    "whoami",
    "uname -a",
    "cat /etc/passwd",
    "ls -la /home",
    "ps aux",
    "net user",
    "sudo -l",
    "curl http://192.0.2.7/a",
    "tar czf /tmp/a /var/www",
];

pub fn add_web_attack(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (host, source) = add_commands(dataset, period_s);
    add_second_source(dataset, period_s, host, source);
    identify_outsider(source)
}

pub fn add_web_attack_on_one_server(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    identify_outsider(add_commands(dataset, period_s).1)
}

/// Returns the server and the attacker's address.
fn add_commands(dataset: &mut Dataset, period_s: &Range<i64>) -> (Host, IpAddr) {
    let (host, source) = (
        dataset.sample_exposed_host(),
        dataset.sample_public_address(),
    );
    let (request, status) = dataset.sample_item(&REQUESTS);
    let space = dataset.sample_item(&["+", "%20", "%2520", "${IFS}"]);
    for time_s in dataset.sample_times(period_s, 1..12) {
        let command = dataset.sample_item(&COMMANDS).replace(' ', space);
        let request = request.replace("COMMAND", &command);
        dataset.log_web_request(time_s, host, source, &request, status, BROWSER_AGENT);
    }
    (host, source)
}

/// Adds the one other trace of the attack: reconnaissance, a callback, or the connection itself.
fn add_second_source(dataset: &mut Dataset, period_s: &Range<i64>, host: Host, source: IpAddr) {
    let other_host = Site((host.site.0 + 1) % PORTS.end).get_host(host.role);
    let (time_s, server) = (period_s.start, host.get_address());
    match dataset.sample_range(0..6) {
        kind @ 0..2 => {
            let path = dataset.sample_item([&PROBED_PATHS, &ENUMERATED_PATHS][kind]);
            dataset.log_web_request(time_s, other_host, source, path, 404, BROWSER_AGENT);
        }
        2 => {
            let port = dataset.sample_item(&SCANNED_PORTS);
            dataset.log_firewall_denial(time_s, host, source, port);
        }
        3 => dataset.log_login(
            time_s,
            other_host,
            source,
            "root",
            LoginResult::WrongPassword,
        ),
        4 => {
            let port = dataset.sample_item(&[443, 4444, 8000, 9001]);
            let action = dataset.sample_item(&[FirewallAction::Allow, FirewallAction::Deny]);
            dataset.log_connection(period_s.end, host.site, server, (source, port), action);
        }
        _ => dataset.log_connection(
            time_s,
            host.site,
            source,
            (server, 443),
            FirewallAction::Allow,
        ),
    }
}
