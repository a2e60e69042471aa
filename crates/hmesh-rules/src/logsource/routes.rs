//! The known log sources: how to recognize their events, and their field names.

use super::windows::build_windows_route;
use super::{FieldTable, Route, match_field, require_field};
use crate::expression::Expression;

/// The values of `event.dataset` that the built-in parsers write.
pub(super) const KNOWN_DATASETS: &[&str] = &[
    "sshd",
    "pam",
    "sudo",
    "su",
    "dropbear",
    "iptables",
    "pfsense",
    "cisco.asa",
    "cisco.ios",
    "fortigate",
    "cef",
    "bind",
    "dnsmasq",
    "unbound",
    "web.*",
    "zeek.*",
    "suricata.*",
    "windows.*",
];

/// The equivalents whose values differ from those that a format keeps under the Sigma name, such as
/// `allow` for FortiGate's `action=accept`, and `NXDOMAIN` for Zeek's `rcode` 3.
pub(super) const NORMALIZED_FIELDS: &[&str] = &[
    "event.action",
    "dns.response_code",
    "dns.question.type",
    "network.transport",
];

const NETWORK_FIELDS: FieldTable = &[
    ("src_ip", "source.ip"),
    ("dst_ip", "destination.ip"),
    ("dest_ip", "destination.ip"),
    ("src_port", "source.port"),
    ("dst_port", "destination.port"),
    ("dest_port", "destination.port"),
    ("SourceIp", "source.ip"),
    ("SourcePort", "source.port"),
    ("DestinationIp", "destination.ip"),
    ("DestinationPort", "destination.port"),
    ("DestinationHostname", "destination.domain"),
    ("Protocol", "network.transport"),
];

const HOST_FIELDS: FieldTable = &[
    ("User", "user.name"),
    ("username", "user.name"),
    ("Computer", "winlog.computer_name"),
    ("Computer", "host.name"),
    ("ComputerName", "winlog.computer_name"),
    ("ComputerName", "host.name"),
    ("hostname", "host.name"),
];

const FIREWALL_FIELDS: FieldTable = &[("action", "event.action")];

pub(super) const DNS_FIELDS: FieldTable = &[
    ("query", "dns.question.name"),
    ("QueryName", "dns.question.name"),
    ("record_type", "dns.question.type"),
    ("parent_domain", "dns.question.registered_domain"),
    ("answer", "dns.answers.data"),
    ("rcode", "dns.response_code"),
];

const WEB_FIELDS: FieldTable = &[
    ("c-ip", "source.ip"),
    ("ClientIP", "source.ip"),
    ("c-uri", "url.original"),
    ("cs-uri", "url.original"),
    ("c-uri-stem", "url.path"),
    ("cs-uri-stem", "url.path"),
    ("c-uri-query", "url.query"),
    ("cs-uri-query", "url.query"),
    ("c-uri-extension", "url.extension"),
    ("cs-method", "http.request.method"),
    ("cs-host", "url.domain"),
    ("r-dns", "url.domain"),
    ("c-useragent", "user_agent.original"),
    ("cs-user-agent", "user_agent.original"),
    ("cs-referer", "http.request.referrer"),
    ("cs-referrer", "http.request.referrer"),
    ("cs-username", "user.name"),
    ("cs-version", "http.version"),
    ("cs-bytes", "http.request.body.bytes"),
    ("sc-bytes", "http.response.body.bytes"),
    ("sc-status", "http.response.status_code"),
];

const ZEEK_FIELDS: FieldTable = &[
    ("id.orig_h", "source.ip"),
    ("id.orig_p", "source.port"),
    ("id.resp_h", "destination.ip"),
    ("id.resp_p", "destination.port"),
    ("proto", "network.transport"),
    ("qtype_name", "dns.question.type"),
    ("rcode_name", "dns.response_code"),
];

pub(super) const PROCESS_FIELDS: FieldTable = &[
    ("Image", "process.executable"),
    ("CommandLine", "process.command_line"),
    ("CurrentDirectory", "process.working_directory"),
    ("ProcessId", "process.pid"),
    ("ParentImage", "process.parent.executable"),
    ("ParentCommandLine", "process.parent.command_line"),
    ("TargetFilename", "file.path"),
];

/// Returns the route of a `logsource`, whose absent attributes are empty.
pub(super) fn find_route(product: &str, category: &str, service: &str) -> Option<Route> {
    let match_dataset = |patterns: &[&str]| match_field("event.dataset", patterns);
    let route_program = |datasets, programs| Route {
        discriminators: &["process.name"],
        ..build_route(
            [
                match_dataset(datasets),
                match_field("process.name", programs),
            ],
            &[],
        )
    };
    let route_native = |datasets: &[&str], field_tables: &[FieldTable]| Route {
        native_prefix: Some(""),
        ..build_route([match_dataset(datasets)], field_tables)
    };
    Some(match (product, category, service) {
        ("windows", ..) => build_windows_route(category, service),
        ("zeek" | "suricata", ..) => {
            let log_name = if service.is_empty() { "*" } else { service };
            // The parser names a JSON record of these logs even if it has no `_path`.
            let is_inferred = matches!(service, "conn" | "dns" | "ssh" | "http" | "kerberos");
            Route {
                unlabelled_dataset: (product == "zeek" && !is_inferred).then_some("zeek.log"),
                ..route_native(
                    &[&format!("{product}.{log_name}")],
                    &[ZEEK_FIELDS, DNS_FIELDS, WEB_FIELDS],
                )
            }
        }
        ("fortigate" | "fortinet" | "fortios", ..) => {
            route_native(&["fortigate", "fortinet*"], &[])
        }
        ("cef", ..) => route_native(&["cef", "cef.log"], &[]),
        ("cisco", _, "asa") => build_route(
            [match_dataset(&["cisco.asa", "cisco_asa.log"])],
            &[FIREWALL_FIELDS],
        ),
        ("pfsense" | "opnsense", _, "" | "filterlog") => {
            build_route([match_dataset(&["pfsense*"])], &[FIREWALL_FIELDS])
        }
        (_, _, "iptables" | "ufw") => {
            build_route([match_dataset(&["iptables*"])], &[FIREWALL_FIELDS])
        }
        (_, _, "sshd") => route_program(&["sshd"][..], &["sshd*"][..]),
        (_, _, "sudo") => route_program(&["sudo"], &["sudo"]),
        ("linux", _, "auth") => build_route(
            [
                match_dataset(&["sshd", "pam", "sudo", "su", "dropbear", "system.auth"]),
                match_field("event.category", &["authentication"]),
            ],
            &[],
        ),
        (_, "firewall", _) => build_route(
            [
                match_dataset(&["iptables", "pfsense", "cisco.asa", "fortigate"]),
                match_field("observer.type", &["firewall"]),
            ],
            &[FIREWALL_FIELDS],
        ),
        (_, "dns" | "dns_query", _) | (_, _, "dns") => build_route(
            [
                match_dataset(&["bind", "dnsmasq", "*.dns"]),
                match_field("network.protocol", &["dns"]),
                require_field("dns.question.name"),
            ],
            &[DNS_FIELDS],
        ),
        (_, "webserver" | "proxy", _) | (_, _, "apache" | "nginx") | ("apache" | "nginx", ..) => {
            build_route(
                [
                    match_dataset(&["web.*", "*.http"]),
                    match_field("event.category", &["web"]),
                    require_field("url.original"),
                    require_field("url.path"),
                ],
                &[WEB_FIELDS],
            )
        }
        (_, "process_creation", _) => build_route(
            [match_field("event.category", &["process"])],
            &[PROCESS_FIELDS],
        ),
        _ => return None,
    })
}

/// Builds the route of events for which any of `selectors` holds.
pub(super) fn build_route(
    selectors: impl IntoIterator<Item = Expression>,
    field_tables: &[FieldTable],
) -> Route {
    Route {
        selector: Expression::any_of(selectors),
        discriminators: &[],
        field_tables: [field_tables, &[NETWORK_FIELDS, HOST_FIELDS]].concat(),
        native_prefix: None,
        unlabelled_dataset: None,
    }
}
