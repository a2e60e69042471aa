//! Sweeps of one port that no firewall reports as blocked, and the ordinary traffic that the same sensors log.

use std::net::IpAddr;
use std::ops::Range;

use crate::detection::dataset::{DAY_S, Dataset, HOUR_S, MINUTE_S};
use crate::detection::fleet::*;
use crate::detection::internet_noise::SCANNED_PORTS;
use crate::detection::intruders::{Identity, sample_insider};
use crate::detection::lines::LoginResult::{Success, WrongPassword};

const SCAN_SIGNATURE: &str = "[1:2001219:20] ET SCAN Potential Scan of One Service";
const SWEEP_SIGNATURE: &str = "[122:3:1] (portscan) TCP Portsweep";
const POLICY_SIGNATURE: &str = "[1:2012709:5] ET POLICY Remote Administration Request";

/// Logs a new connection at a firewall whose rule logs before any verdict.
fn log_new_connection(
    dataset: &mut Dataset,
    time_s: i64,
    site: Site,
    source: IpAddr,
    (target, port): (IpAddr, u16),
) {
    let source_port = dataset.sample_range(1024..65_535);
    let message = match site.0 % 2 {
        0 => format!(
            "kernel: NEW TCP: IN=br0 OUT=br0 SRC={source} DST={target} LEN=60 TOS=0x00 PREC=0x00 TTL=50 ID=7 DF \
             PROTO=TCP SPT={source_port} DPT={port} WINDOW=5840 RES=0x00 SYN URGP=0"
        ),
        _ => format!(
            "firewall,info forward: in:ether1 out:bridge, connection-state:new src-mac 52:54:00:12:34:56, \
             proto TCP (SYN), {source}:{source_port}->{target}:{port}, len 60"
        ),
    };
    dataset.add_syslog_line(time_s, site.get_host(FIREWALL), message);
}

fn log_ids_alert(
    dataset: &mut Dataset,
    time_s: i64,
    site: Site,
    signature: &str,
    source: IpAddr,
    (target, port): (IpAddr, u16),
) {
    let source_port = dataset.sample_range(1024..65_535);
    let message = format!(
        "snort[530]: {signature} [Classification: Attempted Information Leak] [Priority: 2] {{TCP}} {source}:{source_port} -> {target}:{port}"
    );
    dataset.add_syslog_line(time_s, site.get_host(FIREWALL), message);
}

/// The connections of one sweep, in the order of their times.
struct Sweep {
    site: Site,
    source: IpAddr,
    connections: Vec<(i64, (IpAddr, u16))>,
}

/// Samples a sweep from inside or from the internet, and logs the login that ends it.
fn sample_sweep(dataset: &mut Dataset, period_s: &Range<i64>) -> Sweep {
    let is_inside = dataset.sample_bool(0.4);
    let (site, workstation, account) =
        sample_insider(dataset, if is_inside { SITES } else { PORTS });
    let (source, roles, port) = match is_inside {
        true => (
            workstation,
            INTERNAL_SERVERS,
            dataset.sample_item(&[22, 22, 3389, 445]),
        ),
        false => (
            dataset.sample_public_address(),
            EDGE_SERVERS,
            dataset.sample_item(&[22, 22, 3389]),
        ),
    };
    let times = dataset.sample_times(period_s, 8..250).into_iter();
    let connections =
        (times.zip(1..)).map(|(time_s, index)| (time_s, (site.get_address(0, index), port)));
    let host = dataset.sample_host(site, roles);
    let login_s = period_s.end + dataset.sample_range(MINUTE_S..30 * MINUTE_S);
    for attempt in 1..dataset.sample_range(1..4) {
        dataset.log_login(login_s - 5 * attempt, host, source, &account, WrongPassword);
    }
    dataset.log_login(login_s, host, source, &account, Success);
    Sweep {
        site,
        source,
        connections: connections.collect(),
    }
}

pub fn add_sweep_without_verdicts(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let Sweep {
        site,
        source,
        connections,
    } = sample_sweep(dataset, period_s);
    for (time_s, target) in connections {
        log_new_connection(dataset, time_s, site, source, target);
    }
    (vec![source.to_string()], Some(site))
}

/// The IDS has a signature that alerts on every fifth connection, a detector that alerts once, or only
/// a policy about the protocol.
pub fn add_sweep_seen_by_ids(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let Sweep {
        site,
        source,
        connections,
    } = sample_sweep(dataset, period_s);
    let (signature, skipped_count, step) = dataset.sample_item(&[
        (SCAN_SIGNATURE, 4, 5),
        (SWEEP_SIGNATURE, 4, usize::MAX),
        (POLICY_SIGNATURE, 0, 1),
    ]);
    for (time_s, target) in connections.into_iter().skip(skipped_count).step_by(step) {
        log_ids_alert(dataset, time_s, site, signature, source, target);
    }
    (vec![source.to_string()], Some(site))
}

pub fn add_sensor_noise(dataset: &mut Dataset) {
    let (period_s, day_count) = (dataset.period_s.clone(), dataset.day_count as i64);
    for _ in 0..100 * day_count {
        let (site, source) = (
            dataset.sample_exposed_host().site,
            dataset.sample_public_address(),
        );
        dataset.label_noise("internet sweep", None, source, &[]);
        let port = dataset.sample_item(&[&SCANNED_PORTS[..], &[22; 8]].concat());
        for (time_s, index) in (dataset.sample_burst(10..HOUR_S, 2..120).into_iter()).zip(1..) {
            let target = (site.get_address(0, index), port);
            log_new_connection(dataset, time_s, site, source, target);
            if index % 5 == 0 {
                log_ids_alert(dataset, time_s, site, SCAN_SIGNATURE, source, target);
            }
        }
    }
    for site in SITES.map(Site) {
        // The administrator of `internal_noise` also reaches switches and cameras, some days many.
        let administrator = site.get_address(1, 10);
        for _ in 0..day_count {
            for time_s in dataset.sample_burst(HOUR_S..10 * HOUR_S, 1..12) {
                let target = (site.get_address(0, dataset.sample_range(1..30)), 22);
                log_new_connection(dataset, time_s, site, administrator, target);
            }
        }
        // A script's quick connections to one server raise the scan signature.
        let (workstation, _) = dataset.sample_employee(site);
        let target = (dataset.sample_host(site, LINUX_SERVERS).get_address(), 22);
        for time_s in dataset.sample_times(&period_s, day_count..10 * day_count) {
            log_ids_alert(dataset, time_s, site, SCAN_SIGNATURE, workstation, target);
        }
        if site.0 % 5 == 2 {
            add_configuration_management(dataset, site);
        }
    }
}

/// A server that connects to 40 hosts each day. One in the fleet logs in with a password.
fn add_configuration_management(dataset: &mut Dataset, site: Site) {
    let source = site.get_address(0, 41);
    dataset.label_noise(
        "configuration management",
        Some(site),
        source,
        &["svc-deploy"],
    );
    let start_s = dataset.period_s.start + dataset.sample_range(0..DAY_S / 2);
    for time_s in (start_s..dataset.period_s.end).step_by(DAY_S as usize) {
        for index in 1..=40 {
            log_new_connection(
                dataset,
                time_s + index as i64,
                site,
                source,
                (site.get_address(0, index), 22),
            );
        }
        let method = if site.0 == 2 { "password" } else { "publickey" };
        for host in LINUX_SERVERS.map(|role| site.get_host(role)) {
            let message = format!(
                "sshd[900]: Accepted {method} for svc-deploy from {source} port {} ssh2",
                40_000 + host.role
            );
            dataset.add_syslog_line(time_s + MINUTE_S, host, message);
        }
    }
}
