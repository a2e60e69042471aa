//! Intruders over several hops. Only a detection of the last hop counts.

use std::ops::Range;

use crate::detection::dataset::{DAY_S, Dataset, HOUR_S, Label, MINUTE_S};
use crate::detection::fleet::*;
use crate::detection::internet_noise::SCANNED_PORTS;
use crate::detection::intruders::{FOLLOW_UP_S, INSTANCES_PER_CLASS, identify_outsider};
use crate::detection::lines::LoginResult::{Success, WrongPassword};

/// The class of the labels that only keep the detections of an earlier hop from counting as false.
pub const EARLIER_HOP_CLASS: &str = "earlier hop";
const LOGIN_CLASS: &str = "attack, then a login from a second address";
const MOVEMENT_CLASS: &str = "stolen account moving over several hosts";

pub fn add_hopping_intruders(dataset: &mut Dataset) {
    for _ in 0..INSTANCES_PER_CLASS {
        let period_s = dataset.sample_period(HOUR_S..3 * DAY_S);
        let (_, account) = add_takeover(dataset, &period_s);
        add_label(
            dataset,
            LOGIN_CLASS,
            vec![account],
            period_s.end..period_s.end,
        );
    }
    for _ in 0..INSTANCES_PER_CLASS {
        let Range { start, end } = dataset.sample_period(2 * HOUR_S..3 * DAY_S);
        let login_s = end - dataset.sample_log_uniform(5 * MINUTE_S..(end - start) / 2);
        let (mut host, account) = match dataset.sample_bool(0.5) {
            true => add_takeover(dataset, &(start..login_s)),
            false => add_sweep_with_stolen_password(dataset, &(start..login_s)),
        };
        add_label(
            dataset,
            EARLIER_HOP_CLASS,
            vec![account.clone()],
            login_s..login_s,
        );
        // The intruder works from the entry host, or continues from each host that it reaches.
        let (is_chain, first_role) = (
            dataset.sample_bool(0.5),
            dataset.sample_range(0..INTERNAL_SERVERS.len()),
        );
        let times_s = dataset.sample_times(&(login_s + 1..end), 2..5);
        for (time_s, role) in times_s
            .iter()
            .zip(INTERNAL_SERVERS.cycle().skip(first_role))
        {
            let (target, name) = (
                host.site.get_host(role),
                sample_qualified_name(dataset, &account),
            );
            dataset.log_login(*time_s, target, host.get_address(), &name, Success);
            host = if is_chain { target } else { host };
        }
        add_label(dataset, MOVEMENT_CLASS, vec![account], times_s[0]..end);
    }
}

fn add_label(
    dataset: &mut Dataset,
    class: &'static str,
    values: Vec<String>,
    period_s: Range<i64>,
) {
    dataset.labels.push(Label {
        class,
        values,
        site: None,
        attack_period_s: Some(period_s.start..period_s.end + FOLLOW_UP_S),
    });
}

fn sample_qualified_name(dataset: &mut Dataset, account: &str) -> String {
    match dataset.sample_range(0..3) {
        0 => format!("{account}@corp.example"),
        1 => format!("CORP\\{account}"),
        _ => account.to_owned(),
    }
}

/// One address attacks accounts, by a spray or among other weak signals. At the end of `period_s`, another
/// address logs in to one of them. Returns the host and the account of that login.
fn add_takeover(dataset: &mut Dataset, period_s: &Range<i64>) -> (Host, String) {
    let pause_s = dataset.sample_log_uniform(5 * MINUTE_S..(period_s.end - period_s.start) * 3 / 4);
    let (attack_s, source) = (
        period_s.start..period_s.end - pause_s,
        dataset.sample_public_address(),
    );
    let is_spray = dataset.sample_bool(0.5);
    let mut targets = Vec::<(Host, String)>::new();
    for time_s in dataset.sample_times(&attack_s, if is_spray { 5..30 } else { 3..8 }) {
        if is_spray || targets.is_empty() {
            let host = dataset.sample_exposed_host();
            targets.push((host, dataset.sample_employee(host.site).1));
        }
        let (host, account) = &targets[targets.len() - 1];
        dataset.log_login(time_s, *host, source, account, WrongPassword);
    }
    let (host, account) = targets.swap_remove(dataset.sample_range(0..targets.len()));
    if !is_spray {
        let [port_s, query_s] = [(); 2].map(|()| dataset.sample_range(attack_s.clone()));
        let port = dataset.sample_item(&SCANNED_PORTS);
        dataset.log_firewall_denial(port_s, host, source, port);
        dataset.log_dns_query(query_s, host.site, source, "corp.example", "AXFR", true);
    }
    add_label(
        dataset,
        EARLIER_HOP_CLASS,
        identify_outsider(source).0,
        attack_s,
    );
    let (source, name) = (
        dataset.sample_public_address(),
        sample_qualified_name(dataset, &account),
    );
    dataset.log_login(period_s.end, host, source, &name, Success);
    (host, account)
}

/// One address sweeps a port's exposed servers, and logs in at the end of `period_s`. Returns the host and the account.
fn add_sweep_with_stolen_password(dataset: &mut Dataset, period_s: &Range<i64>) -> (Host, String) {
    let (entry_host, source) = (
        dataset.sample_exposed_host(),
        dataset.sample_public_address(),
    );
    for time_s in dataset.sample_times(period_s, 8..60) {
        let (host, port) = (
            dataset.sample_host(entry_host.site, EDGE_SERVERS),
            dataset.sample_item(&SCANNED_PORTS),
        );
        dataset.log_host_denial(time_s, host, source, port);
    }
    let (_, account) = dataset.sample_employee(entry_host.site);
    dataset.log_login(period_s.end, entry_host, source, &account, Success);
    add_label(
        dataset,
        EARLIER_HOP_CLASS,
        identify_outsider(source).0,
        period_s.clone(),
    );
    (entry_host, account)
}
