//! What employees, services and the operator's own scanners log.

use std::net::IpAddr;

use crate::detection::dataset::{DAY_S, Dataset, HEX_DIGITS, HOUR_S, MINUTE_S};
use crate::detection::fleet::*;
use crate::detection::internet_noise::{INDUSTRIAL_PORTS, PROBED_PATHS, SCANNED_PORTS};
use crate::detection::lines::{BROWSER_AGENT, FirewallAction, LoginResult};

/// Services with random host names that no pack can list, and the length of their labels.
const UNLISTED_SERVICES: [(&str, usize); 4] = [
    ("chart-tiles.net", 12),
    ("ad-metrics.io", 16),
    ("file-reputation.com", 32),
    ("url-rating.net", 52),
];

/// Every fifth site uses this product, whose names look exactly like those of a tunnel.
const UNLISTED_ANTIVIRUS: &str = "endpoint-cloud.com";

pub fn add_internal_noise(dataset: &mut Dataset) {
    for site in SITES.map(Site) {
        if site.0 % 9 == 1 {
            add_expired_password(dataset, site);
        }
        add_administrator(dataset, site);
        add_forwarding_resolver(dataset, site);
        add_vulnerability_scan(dataset, site);
        let nat_address = dataset.sample_public_address();
        dataset.label_noise("NAT", None, nat_address, &[]);
        for employee in 0..site.count_employees() {
            add_employee(dataset, site, employee, nat_address);
        }
    }
}

/// Samples times in the whole period, at between half of and twice `daily_count` a day.
fn sample_routine(dataset: &mut Dataset, daily_count: usize) -> Vec<i64> {
    let count = (daily_count * dataset.day_count) as i64;
    dataset.sample_times(&dataset.period_s.clone(), (count / 2).max(1)..count * 2)
}

/// Logs a successful login. One in twelve follows a mistyped password or account.
fn add_session(dataset: &mut Dataset, time_s: i64, host: Host, source: IpAddr, account: &str) {
    if dataset.sample_bool(0.07) {
        for attempt in 1..=dataset.sample_log_uniform(1..4) {
            dataset.log_login(
                time_s - 6 * attempt,
                host,
                source,
                account,
                LoginResult::WrongPassword,
            );
        }
    } else if dataset.sample_bool(0.015) {
        dataset.log_login(
            time_s - 15,
            host,
            source,
            &account[1..],
            LoginResult::UnknownAccount,
        );
    }
    dataset.log_login(time_s, host, source, account, LoginResult::Success);
    if LINUX_SERVERS.contains(&host.role) && dataset.sample_bool(0.004) {
        let reason = dataset.sample_item(&[
            "1 incorrect password attempt",
            "3 incorrect password attempts",
            "user NOT in sudoers",
        ]);
        dataset.log_sudo_failure(time_s + 90, host, account, reason);
    }
}

fn add_employee(dataset: &mut Dataset, site: Site, employee: usize, nat_address: IpAddr) {
    let (workstation, account) = (site.get_workstation(employee), site.get_account(employee));
    dataset.label_noise("employee", Some(site), workstation, &[&account]);
    for time_s in sample_routine(dataset, 3) {
        let host = dataset.sample_host(site, INTERNAL_SERVERS);
        add_session(dataset, time_s, host, workstation, &account);
    }
    for time_s in sample_routine(dataset, 12) {
        add_ordinary_query(dataset, time_s, site, workstation);
    }
    // Software that keeps trying a blocked service.
    if dataset.sample_bool(0.1) {
        let (host, port) = (
            dataset.sample_host(site, LINUX_SERVERS),
            dataset.sample_item(&[445, 631, 7680, 8080, 9100]),
        );
        for time_s in sample_routine(dataset, 10) {
            dataset.log_host_denial(time_s, host, workstation, port);
            dataset.log_firewall_denial(time_s, host, workstation, port);
        }
    }
    // A device with a built-in resolver address.
    if dataset.sample_bool(0.03) {
        let resolver = dataset.sample_item(&[[8, 8, 8, 8], [8, 8, 4, 4], [1, 1, 1, 1], [114; 4]]);
        for time_s in sample_routine(dataset, 10) {
            dataset.log_connection(
                time_s,
                site,
                workstation,
                (resolver.into(), 53),
                FirewallAction::Deny,
            );
        }
    }
    // Crews reach the ports through their vessel's NAT address, and shore employees from home.
    if dataset.sample_bool(0.3) {
        let mut source = nat_address;
        if !site.is_vessel() {
            source = dataset.sample_public_address();
            dataset.label_noise("remote employee", None, source, &[]);
        }
        let port_site = Site(site.0 % PORTS.end);
        let is_mobile = !site.is_vessel() && dataset.sample_bool(0.3);
        for time_s in sample_routine(dataset, 2) {
            if is_mobile {
                source = dataset.sample_public_address();
                dataset.label_noise("remote employee", None, source, &[]);
            }
            let host = dataset.sample_host(port_site, EDGE_SERVERS);
            add_session(dataset, time_s, host, source, &account);
            let (path, status) = dataset.sample_item(&[
                ("/portal/schedule?id=7", 200),
                ("/favicon.ico", 404),
                ("/portal/", 401),
            ]);
            dataset.log_web_request(time_s + 40, host, source, path, status, BROWSER_AGENT);
        }
    }
}

fn add_ordinary_query(dataset: &mut Dataset, time_s: i64, site: Site, source: IpAddr) {
    let (name, record_type, name_exists) = match dataset.sample_range(0..20) {
        0..3 => (
            dataset.sample_dns_label(13..15) + ".cloudfront.net",
            "A",
            true,
        ),
        3 => (
            dataset.sample_dns_label(32..33) + ".safeframe.googlesyndication.com",
            "A",
            true,
        ),
        4 => (
            dataset.sample_dns_label(40..60) + ".avqs.mcafee.com",
            "A",
            false,
        ),
        5 => (
            dataset.sample_dns_label(45..63) + ".s.sophosxl.net",
            "TXT",
            true,
        ),
        6 => (dataset.sample_dns_label(7..15), "A", false),
        7 => ("wpad.corp.example".into(), "A", false),
        8 => ("_ldap._tcp.dc._msdcs.corp.example".into(), "SRV", true),
        9 if dataset.sample_bool(0.5) => {
            let (domain, length) = dataset.sample_item(&UNLISTED_SERVICES);
            let label = dataset.sample_text(HEX_DIGITS, length..length + 1);
            (format!("{label}.{domain}"), "A", true)
        }
        10 if site.0.is_multiple_of(5) => (
            format!("{}.{UNLISTED_ANTIVIRUS}", dataset.sample_dns_label(52..53)),
            "TXT",
            true,
        ),
        _ => (
            dataset
                .sample_item(&[
                    "www.example.com",
                    "login.microsoftonline.com",
                    "pool.ntp.org",
                ])
                .into(),
            "A",
            true,
        ),
    };
    dataset.log_dns_query(time_s, site, source, &name, record_type, name_exists);
}

/// A domain controller forwards the queries of all its clients.
fn add_forwarding_resolver(dataset: &mut Dataset, site: Site) {
    let source = site.get_address(0, 53);
    dataset.label_noise(
        "forwarding resolver",
        Some(site),
        source,
        &[
            "cloudfront.net",
            "googlesyndication.com",
            "mcafee.com",
            "sophosxl.net",
        ],
    );
    let mut domains = UNLISTED_SERVICES.map(|(domain, _)| domain).to_vec();
    domains.push(UNLISTED_ANTIVIRUS);
    dataset.label_noise("unlisted service with random names", None, source, &domains);
    for time_s in sample_routine(dataset, 300) {
        add_ordinary_query(dataset, time_s, site, source);
    }
}

/// Uses the local accounts, from the same address on every vessel, and a second Windows account.
fn add_administrator(dataset: &mut Dataset, site: Site) {
    let (source, account) = (site.get_address(1, 10), site.get_account(0));
    let privileged_account = format!("adm-{account}");
    dataset.label_noise("administrator", Some(site), source, &[&privileged_account]);
    for time_s in sample_routine(dataset, 8) {
        let (host, account) = (
            dataset.sample_host(site, LINUX_SERVERS),
            dataset.sample_item(&LOCAL_ACCOUNTS[..3]),
        );
        add_session(dataset, time_s, host, source, account);
    }
    let host = site.get_host(WINDOWS_SERVERS.start);
    // Every eleventh administrator also maintains the servers of other sites.
    let target_sites = if site.0 % 11 == 5 {
        SHORE
    } else {
        site.0..site.0 + 1
    };
    for time_s in sample_routine(dataset, 3) {
        let target =
            Site(dataset.sample_range(target_sites.clone())).get_host(WINDOWS_SERVERS.end - 1);
        dataset.log_explicit_credentials(time_s, host, &account, &privileged_account, target);
    }
}

/// A scheduled job logs in to three servers every 10 minutes, and fails while its password is expired.
fn add_expired_password(dataset: &mut Dataset, site: Site) {
    let (source, account) = (site.get_address(0, 40), format!("svc-sync{}", site.0));
    dataset.label_noise("expired service password", Some(site), source, &[&account]);
    let expired_period_s = dataset.sample_period(6 * HOUR_S..4 * DAY_S);
    for time_s in dataset.period_s.clone().step_by(10 * MINUTE_S as usize) {
        let result = if expired_period_s.contains(&time_s) {
            LoginResult::WrongPassword
        } else {
            LoginResult::Success
        };
        for role in LINUX_SERVERS {
            dataset.log_login(time_s, site.get_host(role), source, &account, result);
        }
    }
}

fn add_vulnerability_scan(dataset: &mut Dataset, site: Site) {
    let source = IpAddr::from(OWN_SCANNERS[site.0 % OWN_SCANNERS.len()]);
    dataset.label_noise("own vulnerability scanner", None, source, &["svc-scan"]);
    for time_s in dataset.sample_burst(20 * MINUTE_S..2 * HOUR_S, 20..40) {
        let host = dataset.sample_host(site, EDGE_SERVERS.start..LINUX_SERVERS.end);
        for port in SCANNED_PORTS.into_iter().chain(INDUSTRIAL_PORTS) {
            dataset.log_host_denial(time_s, host, source, port);
        }
        let (path, account) = (
            dataset.sample_item(&PROBED_PATHS),
            dataset.sample_item(&LOCAL_ACCOUNTS),
        );
        dataset.log_web_request(time_s + 2, host, source, path, 404, BROWSER_AGENT);
        dataset.log_dns_query(time_s + 3, site, source, "version.bind", "TXT", true);
        dataset.log_login(
            time_s + 5,
            host,
            source,
            account,
            LoginResult::WrongPassword,
        );
        dataset.log_login(time_s + 9, host, source, "svc-scan", LoginResult::Success);
    }
}
