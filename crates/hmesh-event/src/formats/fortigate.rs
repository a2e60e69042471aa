//! FortiGate's `key=value` logs.

use crate::record::{DESTINATION, FirewallAction, Record, SOURCE};
use crate::syslog::Header;
use crate::text::{split_first, split_quoted, split_while, strip_any_prefix};

/// Parses the pairs, keeps them under their own names, and maps them.
#[inline]
pub(super) fn parse_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    let mut text = header.message;
    strip_any_prefix(
        text,
        &[
            "date=",
            "logver=",
            "timestamp=",
            "itime=",
            "devid=",
            "devname=",
            "time=",
            "logid=",
            "eventtime=",
        ],
    )?;
    split_first(text, "logid=").or_else(|| split_first(text, "devid="))?;
    while let Some((key, rest)) = split_first(text, "=") {
        let value;
        (value, text) = split_quoted(rest)
            .unwrap_or_else(|| split_while(rest, |byte| !matches!(byte, b' ' | b',')));
        record.add_native_text(
            split_while(key, |byte| matches!(byte, b' ' | b',')).1,
            value,
        );
    }
    if !record.set_time(record.get("eventtime")) {
        let [date, time, zone] = ["date", "time", "tz"].map(|name| record.get(name));
        let timestamp = record.split_timestamp(
            bumpalo::format!(in record.arena, "{} {}{}", date, time, zone).into_bump_str(),
        );
        record.set_inner_time(timestamp.map(|(time_ms, _)| time_ms));
    }
    header.override_host(record.get("devname"));
    map_fields(record);
    Some(())
}

fn map_fields(record: &mut Record<'_>) {
    match record.get("remip") {
        "" => record.copy_connection(["proto", "srcip", "srcport", "dstip", "dstport"]),
        remote_address => {
            let (remote, local) = if record.get("init") == "local" {
                (DESTINATION, SOURCE)
            } else {
                (SOURCE, DESTINATION)
            };
            record.add_endpoint(remote, remote_address, record.get("remport"));
            record.add_endpoint(local, record.get("locip"), record.get("locport"));
        }
    }
    record.add_user(record.get_any(&["xauthuser", "user"]));
    match (
        record.get("type"),
        record.get("subtype"),
        record.get("action"),
    ) {
        ("traffic", _, action) => {
            // A session's last record counts. One for its start, and periodic statistics, may precede it.
            let is_preliminary = action == "start" || record.get("logid") == "0000000020";
            record.add_firewall_action(match action {
                "deny" => FirewallAction::Deny,
                _ if is_preliminary => FirewallAction::Log,
                _ => FirewallAction::Allow,
            });
            record.copy_fields(&[("policyid", "rule.id")]);
        }
        (_, "dns", _) | ("dns", ..) => {
            let is_query = record.get_any(&["eventtype", "subtype"]) == "dns-query";
            record.add_dns_question(is_query, record.get("qname"), record.get("qtype"));
            if record.get("rcode") == "3" {
                record.add_text("dns.response_code", "NXDOMAIN");
            }
        }
        (_, "ips" | "anomaly", _) => {
            record.add_text("event.category", "intrusion_detection");
            record.copy_fields(&[("attack", "rule.name"), ("attackid", "rule.id")]);
        }
        (.., "ssl-login-fail") => add_login_failure(record),
        (.., "tunnel-up") => record.add_authentication("login", true),
        (.., "login" | "authentication") => match record.get("status") {
            "success" => record.add_authentication("login", true),
            "failed" | "failure" => add_login_failure(record),
            _ => {}
        },
        _ => {}
    }
    record.add_text("event.dataset", "fortigate");
}

/// Marks a failed login. `sslvpn_login_permission_denied` does not say whether the user exists.
pub(super) fn add_login_failure(record: &mut Record<'_>) {
    let user_exists = match record.get("reason") {
        "name_invalid" | "sslvpn_login_unknown_user" => Some(false),
        "passwd_invalid" => Some(true),
        _ => None,
    };
    record.add_login(false, user_exists);
}
