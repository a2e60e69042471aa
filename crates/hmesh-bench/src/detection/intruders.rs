//! The intruder classes. Each instance has random targets, counts and duration.

use std::net::IpAddr;
use std::ops::Range;

use crate::detection::dataset::{DAY_S, Dataset, HOUR_S, Label, MINUTE_S, format_network};
use crate::detection::dns_tunnels::{add_dns_tunnel, add_dns_tunnel_through_one_resolver};
use crate::detection::fleet::*;
use crate::detection::internet_noise::{INDUSTRIAL_PORTS, SCANNED_PORTS};
use crate::detection::lines::LoginResult::{Success, WrongPassword};
use crate::detection::single_host::{
    add_host_takeover, add_industrial_probe_of_one_host, add_privilege_failure_on_one_host,
};
use crate::detection::sweeps::{add_sweep_seen_by_ids, add_sweep_without_verdicts};
use crate::detection::web_attacks::{add_web_attack, add_web_attack_on_one_server};

pub const INSTANCES_PER_CLASS: usize = 5;
/// An intruder's last steps follow its main activity within this time.
pub const FOLLOW_UP_S: i64 = HOUR_S;

/// The entity values that identify an intruder, and the site to which they belong.
pub type Identity = (Vec<String>, Option<Site>);
type Generator = fn(&mut Dataset, &Range<i64>) -> Identity;
/// The name, the range of durations and the generator of a class.
type Class = (&'static str, Range<i64>, Generator);

pub const CLASSES: [Class; 12] = [
    (
        "weak signals from outside",
        10 * MINUTE_S..5 * DAY_S,
        add_outside_signals,
    ),
    (
        "weak signals from inside",
        10 * MINUTE_S..5 * DAY_S,
        add_inside_signals,
    ),
    (
        "slow spray of existing accounts",
        4 * HOUR_S..5 * DAY_S,
        add_spray,
    ),
    (
        "rotation through a network",
        HOUR_S..3 * DAY_S,
        add_rotation,
    ),
    (
        "distributed guessing, then success",
        HOUR_S..2 * DAY_S,
        add_distributed_guessing,
    ),
    (
        "sweep, then a login that never failed",
        10 * MINUTE_S..DAY_S,
        add_sweep_and_login,
    ),
    (
        "failures, success, privilege failure",
        10 * MINUTE_S..12 * HOUR_S,
        add_privilege_failure,
    ),
    (
        "lateral movement on Windows",
        20 * MINUTE_S..DAY_S,
        add_lateral_movement,
    ),
    ("DNS tunnel", 30 * MINUTE_S..3 * DAY_S, add_dns_tunnel),
    (
        "web request that ran a command",
        10 * MINUTE_S..DAY_S,
        add_web_attack,
    ),
    (
        "inside probe of industrial ports",
        10 * MINUTE_S..3 * DAY_S,
        add_industrial_probe,
    ),
    (
        "brute force with success on one collector",
        5 * MINUTE_S..6 * HOUR_S,
        add_brute_force,
    ),
];

pub const SWEEP_CLASSES: [Class; 2] = [
    (
        "sweep of one port without verdicts, then a login",
        MINUTE_S..12 * HOUR_S,
        add_sweep_without_verdicts,
    ),
    (
        "sweep of one port seen by an IDS, then a login",
        MINUTE_S..12 * HOUR_S,
        add_sweep_seen_by_ids,
    ),
];

pub const SINGLE_HOST_CLASSES: [Class; 5] = [
    (
        "takeover of one Windows host",
        5 * MINUTE_S..12 * HOUR_S,
        add_host_takeover,
    ),
    (
        "failures, success, privilege failure on one host",
        10 * MINUTE_S..12 * HOUR_S,
        add_privilege_failure_on_one_host,
    ),
    (
        "web command on one server",
        10 * MINUTE_S..DAY_S,
        add_web_attack_on_one_server,
    ),
    (
        "DNS tunnel through one resolver",
        30 * MINUTE_S..3 * DAY_S,
        add_dns_tunnel_through_one_resolver,
    ),
    (
        "industrial probe of one host",
        10 * MINUTE_S..3 * DAY_S,
        add_industrial_probe_of_one_host,
    ),
];

pub fn add_intruders(dataset: &mut Dataset, classes: &[Class]) {
    for (class, duration_s, add_intruder) in classes.iter().cloned() {
        for _ in 0..INSTANCES_PER_CLASS {
            let period_s = dataset.sample_period(duration_s.clone());
            let (values, site) = add_intruder(dataset, &period_s);
            dataset.labels.push(Label {
                class,
                values,
                site: site.map(Site::get_name),
                attack_period_s: Some(period_s.start..period_s.end + FOLLOW_UP_S),
            });
        }
    }
}

pub fn identify_outsider(source: IpAddr) -> Identity {
    (vec![source.to_string(), format_network(source)], None)
}

/// Samples a site, and the workstation and account of one of its employees.
pub fn sample_insider(dataset: &mut Dataset, sites: Range<usize>) -> (Site, IpAddr, String) {
    let site = Site(dataset.sample_range(sites));
    let (source, account) = dataset.sample_employee(site);
    (site, source, account)
}

/// Three failed logins on one host, a port touch on a second and an odd DNS query on a third.
fn add_weak_signals(dataset: &mut Dataset, period_s: &Range<i64>, host: Host, source: IpAddr) {
    let mut times = [
        period_s.start,
        dataset.sample_range(period_s.clone()),
        period_s.end,
    ];
    times.rotate_left(dataset.sample_range(0..3));
    let (_, account) = dataset.sample_employee(host.site);
    for attempt in 0..3 {
        dataset.log_login(
            times[0] + 20 * attempt,
            host,
            source,
            &account,
            WrongPassword,
        );
    }
    let port = dataset.sample_item(&SCANNED_PORTS);
    dataset.log_firewall_denial(times[1], host, source, port);
    let encoded_name = dataset.sample_dns_label(40..60) + ".sync-status.top";
    let (name, record_type) =
        dataset.sample_item(&[("corp.example", "AXFR"), (&encoded_name, "TXT")]);
    dataset.log_dns_query(times[2], host.site, source, name, record_type, true);
}

fn add_outside_signals(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (host, source) = (
        dataset.sample_exposed_host(),
        dataset.sample_public_address(),
    );
    add_weak_signals(dataset, period_s, host, source);
    identify_outsider(source)
}

fn add_inside_signals(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (site, source, _) = sample_insider(dataset, SITES);
    let host = dataset.sample_host(site, INTERNAL_SERVERS);
    add_weak_signals(dataset, period_s, host, source);
    (vec![source.to_string()], Some(site))
}

fn guess_random_account(dataset: &mut Dataset, time_s: i64, source: IpAddr) {
    let host = dataset.sample_exposed_host();
    let (_, account) = dataset.sample_employee(host.site);
    dataset.log_login(time_s, host, source, &account, WrongPassword);
}

fn add_spray(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let source = dataset.sample_public_address();
    for time_s in dataset.sample_times(period_s, 5..60) {
        guess_random_account(dataset, time_s, source);
    }
    identify_outsider(source)
}

fn add_rotation(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let network = if dataset.sample_bool(0.4) {
        IpAddr::from([0x2a0b, dataset.sample_range(1..u16::MAX), 7, 1, 0, 0, 0, 0])
    } else {
        dataset.sample_public_address()
    };
    let mut values = vec![format_network(network)];
    for time_s in dataset.sample_times(period_s, 12..80) {
        let source = dataset.sample_neighbour(network);
        guess_random_account(dataset, time_s, source);
        values.push(source.to_string());
    }
    (values, None)
}

fn add_distributed_guessing(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (site, _, account) = sample_insider(dataset, PORTS);
    let mut values = vec![account.clone()];
    let failures = dataset
        .sample_times(period_s, 5..50)
        .into_iter()
        .map(|time_s| (time_s, WrongPassword));
    for (time_s, result) in failures.chain([(period_s.end, Success)]) {
        let (host, source) = (
            dataset.sample_host(site, EDGE_SERVERS),
            dataset.sample_public_address(),
        );
        dataset.log_login(time_s, host, source, &account, result);
        values.push(source.to_string());
    }
    (values, None)
}

fn add_sweep_and_login(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let is_inside = dataset.sample_bool(0.5);
    let (site, workstation, account) =
        sample_insider(dataset, if is_inside { SITES } else { PORTS });
    let (source, roles) = if is_inside {
        (workstation, LINUX_SERVERS)
    } else {
        (dataset.sample_public_address(), EDGE_SERVERS)
    };
    for time_s in dataset.sample_times(period_s, 8..60) {
        let (host, port) = (
            dataset.sample_host(site, roles.clone()),
            dataset.sample_item(&SCANNED_PORTS),
        );
        dataset.log_host_denial(time_s, host, source, port);
    }
    let host = dataset.sample_host(site, roles);
    dataset.log_login(
        period_s.end + 10 * MINUTE_S,
        host,
        source,
        &account,
        Success,
    );
    (vec![source.to_string()], Some(site))
}

fn add_privilege_failure(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (entry_host, source) = (
        dataset.sample_exposed_host(),
        dataset.sample_public_address(),
    );
    let (_, account) = dataset.sample_employee(entry_host.site);
    for time_s in dataset.sample_times(period_s, 3..12) {
        dataset.log_login(time_s, entry_host, source, &account, WrongPassword);
    }
    dataset.log_login(period_s.end, entry_host, source, &account, Success);
    let second_host = dataset.sample_host(entry_host.site, LINUX_SERVERS);
    let time_s = period_s.end + dataset.sample_range(MINUTE_S..FOLLOW_UP_S / 2);
    dataset.log_login(
        time_s,
        second_host,
        entry_host.get_address(),
        &account,
        Success,
    );
    let reason = dataset.sample_item(&["user NOT in sudoers", "3 incorrect password attempts"]);
    dataset.log_sudo_failure(time_s + MINUTE_S, second_host, &account, reason);
    (vec![source.to_string(), account], None)
}

fn add_lateral_movement(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (site, _, actor) = sample_insider(dataset, SHORE);
    let host = dataset.sample_host(site, WINDOWS_SERVERS);
    let stolen_account = format!("adm-{}", Site(dataset.sample_range(SHORE)).get_account(0));
    // The intruder works from the first host, or continues from each host that it reaches.
    let (is_chain, mut current_host) = (dataset.sample_bool(0.5), host);
    for time_s in dataset.sample_times(period_s, 2..12) {
        let target_site = Site(dataset.sample_range(SHORE));
        let target = dataset.sample_host(target_site, WINDOWS_SERVERS);
        dataset.log_explicit_credentials(time_s, current_host, &actor, &stolen_account, target);
        if is_chain {
            current_host = target;
        }
    }
    (
        vec![
            host.get_address().to_string(),
            host.get_name() + ".corp.example",
            actor,
            stolen_account,
        ],
        None,
    )
}

fn add_industrial_probe(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (site, source, _) = sample_insider(dataset, PLANTS.start..VESSELS.end);
    for (time_s, role) in dataset
        .sample_times(period_s, 4..30)
        .into_iter()
        .zip(LINUX_SERVERS.cycle())
    {
        let port = dataset.sample_item(&INDUSTRIAL_PORTS);
        dataset.log_host_denial(time_s, site.get_host(role), source, port);
    }
    (vec![source.to_string()], Some(site))
}

fn add_brute_force(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (host, source) = (
        dataset.sample_exposed_host(),
        dataset.sample_public_address(),
    );
    let (_, personal_account) = dataset.sample_employee(host.site);
    let account = dataset.sample_item(&["root", &personal_account]);
    for time_s in dataset.sample_times(period_s, 30..500) {
        dataset.log_login(time_s, host, source, account, WrongPassword);
    }
    dataset.log_login(period_s.end, host, source, account, Success);
    identify_outsider(source)
}
