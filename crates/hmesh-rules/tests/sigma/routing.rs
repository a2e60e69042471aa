//! `logsource` routing and field mapping.

use crate::{assert_matches, compile_text, format_rule};

fn format_routed_rule(logsource: &str, selection: &str) -> String {
    format!(
        "logsource: {{{logsource}}}\n{}",
        format_rule("rule", selection)
    )
}

#[test]
fn negated_rule_matches_only_its_own_source() {
    assert_matches(
        &format_routed_rule(
            "product: zeek, service: rdp",
            "{id.orig_h|cidr|neq: 10.0.0.0/8}",
        ),
        &[r#"{"event.dataset":"zeek.rdp","source.ip":"203.0.113.9"}"#],
        &[
            r#"{"event.dataset":"zeek.rdp","source.ip":"10.0.0.1"}"#,
            r#"{"event.dataset":"zeek.dns","source.ip":"203.0.113.9"}"#,
            r#"{"source.ip":"203.0.113.9"}"#,
            "any text",
        ],
    );
}

#[test]
fn unknown_logsource_restricts_nothing() {
    let rule = format_routed_rule("product: crane", "{user.name: ops}");
    assert_matches(
        &rule,
        &[r#"{"event.dataset":"sshd","user.name":"ops"}"#],
        &[],
    );
}

#[test]
fn event_that_names_no_source_is_not_excluded() {
    assert_matches(
        &format_routed_rule("product: linux, service: sshd", "[corrupted]"),
        &[
            r#"{"process.name":"sshd-session","message":"Corrupted MAC"}"#,
            r#"{"message":"Corrupted MAC"}"#,
        ],
        &[
            r#"{"process.name":"fsck","message":"corrupted"}"#,
            r#"{"event.dataset":"bind","message":"corrupted"}"#,
        ],
    );
}

#[test]
fn standard_field_names_map_to_ecs() {
    assert_matches(
        &format_routed_rule("category: dns", "{query|endswith: .nip.io}"),
        &[
            r#"{"dns":{"question":{"name":"a.nip.io"}}}"#,
            r#"{"query":"a.nip.io"}"#,
        ],
        &[r#"{"event.dataset":"web.access","query":"a.nip.io"}"#],
    );
    assert_matches(
        &format_routed_rule(
            "product: windows, service: security",
            "{EventID: 4625, LogonType: 10}",
        ),
        &[
            r#"{"event.code":"4625","winlog":{"channel":"Security","event_data":{"LogonType":"10"}}}"#,
            r#"{"EventID":4625,"LogonType":10}"#,
        ],
        &[r#"{"EventID":4625,"LogonType":10,"Channel":"Application"}"#],
    );
    assert_matches(
        &format_routed_rule(
            "product: windows, category: process_creation",
            "{Image: a.exe}",
        ),
        &[
            r#"{"EventID":1,"Image":"a.exe"}"#,
            r#"{"Image":"a.exe"}"#,
            r#"{"event.code":4688,"winlog.event_data.NewProcessName":"a.exe"}"#,
        ],
        &[r#"{"EventID":3,"Image":"a.exe"}"#],
    );
}

#[test]
fn group_by_uses_the_normalized_field() {
    let text = format_routed_rule("product: windows", "{EventID: 4625}")
        + "name: c\ncorrelation: {type: temporal, rules: rule, group-by: [IpAddress, Status], timespan: 1m}";
    let pack = compile_text(&text).unwrap();
    let fields = &pack.correlations()[0].rules[0].group_by_fields;
    assert_eq!(fields[0].fallbacks, ["source.ip"]);
    assert_eq!(fields[1].fallbacks, ["winlog.event_data.Status"]);
}

#[test]
fn a_windows_service_sees_only_its_channel() {
    let channels = [
        ("applocker", "Microsoft-Windows-AppLocker/EXE and DLL"),
        ("ntlm", "Microsoft-Windows-NTLM/Operational"),
        ("security", "Security"),
        (
            "security-mitigations",
            "Microsoft-Windows-Security-Mitigations/Kernel Mode",
        ),
        ("smbclient-security", "Microsoft-Windows-SmbClient/Security"),
        ("dns-client", "Microsoft-Windows-DNS-Client/Operational"),
        ("dns-server", "DNS Server"),
        (
            "iis-configuration",
            "Microsoft-IIS-Configuration/Operational",
        ),
        ("openssh", "OpenSSH/Operational"),
    ];
    let rules = channels.map(|(service, _)| {
        format!("logsource: {{product: windows, service: {service}}}\n")
            + &format_rule(service, "{EventID: 8004}")
    });
    let pack = compile_text(&rules.concat()).unwrap();
    for (service, channel) in channels {
        let line = format!(r#"{{"winlog":{{"channel":"{channel}","event_id":8004}}}}"#);
        assert_eq!(crate::match_line(&pack, &line), [service]);
    }
}

#[test]
fn cs_uri_query_matches_the_query_or_the_whole_target() {
    let format_request = |target| {
        format!(r#"203.0.113.9 - - [08/Jan/2027:10:00:00 +0000] "GET {target} HTTP/1.1" 200 5"#)
    };
    for (selection, matching, other) in [
        (
            "{cs-uri-query|contains|all: [/api/run, 'job=']}",
            "/api/run?job=1",
            "/api/run",
        ),
        ("{cs-uri-query: /api/run}", "/api/run", "/api/runs"),
        (
            "{cs-uri-query|startswith: 'job='}",
            "/a?job=1",
            "/a?b&job=1",
        ),
        ("{cs-uri-query: null}", "/a", "/a?b"),
    ] {
        let rule = format_routed_rule("category: webserver", selection);
        assert_matches(
            &rule,
            &[&format_request(matching)],
            &[&format_request(other)],
        );
    }
}

#[test]
fn a_standard_name_matches_the_normalized_value_and_the_native_one() {
    let fortigate = r#"date=2027-01-08 time=10:00:00 devname="fw" devid="FG100" logid="0000000013" type="traffic" subtype="forward" srcip=198.18.0.7 dstip=10.0.0.5 proto=6 action="accept""#;
    let zeek = r#"{"ts":1799377800.0,"_path":"dns","id.orig_h":"198.18.0.8","query":"a.example.com","rcode":3,"rcode_name":"NXDOMAIN"}"#;
    for (category, field, values, line) in [
        ("firewall", "action", ["allow", "accept", "deny"], fortigate),
        ("dns", "rcode", ["NXDOMAIN", "3", "NOERROR"], zeek),
    ] {
        let [normalized, native, other] = values.map(|value| {
            let selection = format!("{{{field}: {value}}}");
            format_routed_rule(&format!("category: {category}"), &selection)
        });
        assert_matches(&normalized, &[line], &[]);
        assert_matches(&native, &[line], &[]);
        assert_matches(&other, &[], &[line]);
        let text = format!(
            "{native}name: c\ncorrelation: {{type: temporal, rules: rule, group-by: {field}, timespan: 1m}}"
        );
        let pack = compile_text(&text).unwrap();
        let group = read_group(&pack, line);
        assert_eq!(group, [(values[0].to_owned(), true)]);
    }
}

/// Returns the value of each `group-by` field that `line` has, and whether it is an entity.
fn read_group(pack: &hmesh_rules::RulePack, line: &str) -> Vec<(String, bool)> {
    let mut parser = hmesh_event::Parser::default();
    let event = parser.parse_line(line.as_bytes(), 1_800_000_000_000);
    let event = event.unwrap().unwrap();
    (pack.correlations()[0].rules[0].group_by_fields.iter())
        .filter_map(|field| field.candidates().find_map(|name| event.get(name)))
        .map(|value| (value.to_owned(), event.is_entity(value)))
        .collect()
}

#[test]
fn sysmon_events_have_their_user_and_source_address_and_an_empty_value_is_no_entity() {
    let text = format_routed_rule("product: windows", "{EventID: 3}")
        + "name: c\ncorrelation: {type: temporal, rules: rule, group-by: [User, SourceIp], timespan: 1m}";
    let pack = compile_text(&text).unwrap();
    let line = r#"{"winlog":{"channel":"Microsoft-Windows-Sysmon/Operational","event_id":3,"event_data":{"User":"CORP\\ops","SourceIp":"10.1.0.9"}}}"#;
    assert_eq!(
        read_group(&pack, line),
        [("ops".into(), true), ("10.1.0.9".into(), true)]
    );
    assert_eq!(
        read_group(&pack, r#"{"user.name":"","source.ip":" "}"#),
        [("".into(), false), (" ".into(), true)]
    );
}

#[test]
fn a_filter_sees_only_its_own_logsource_and_maps_its_fields() {
    let format_pack = |logsource, field| {
        format_rule("rule", "{source.ip: 198.18.0.1}")
            + &format!(
                "title: f\nlogsource: {{{logsource}}}\nfilter: {{rules: rule, known: {{{field}: 198.18.0.1}}, condition: not known}}"
            )
    };
    let [firewall, sshd, windows] = [
        r#""event.dataset":"iptables""#,
        r#""event.dataset":"sshd""#,
        r#""winlog.channel":"Security","winlog.event_id":1"#,
    ]
    .map(|source| format!(r#"{{{source},"source.ip":"198.18.0.1"}}"#));
    let firewall_pack = format_pack("category: firewall", "src_ip");
    assert_matches(&firewall_pack, &[&sshd, &windows], &[&firewall]);
    let windows_pack = format_pack("product: windows", "source.ip");
    assert_matches(&windows_pack, &[&sshd, &firewall], &[&windows]);
}

#[test]
fn dropbear_su_ios_and_unbound_match_only_their_own_sources() {
    for (logsource, message) in [
        (
            "product: linux, service: auth",
            "dropbear[1]: Bad password attempt for 'ops' from 203.0.113.9:7",
        ),
        (
            "product: linux, service: auth",
            "su: BAD SU ops to root on /dev/ttyp2",
        ),
        (
            "category: firewall",
            "12: %SEC-6-IPACCESSLOGP: list 101 denied tcp 203.0.113.9(7) -> 10.0.0.1(23), 1 packet",
        ),
        (
            "category: dns",
            "unbound: [1:0] info: 203.0.113.9 a.test. A IN",
        ),
    ] {
        let line = format!("2027-01-08T09:59:00Z host {message}");
        let format_rule = |logsource| format_routed_rule(logsource, "{event.dataset|exists: true}");
        assert_matches(&format_rule(logsource), &[&line], &[]);
        assert_matches(&format_rule("product: zeek, service: dns"), &[], &[&line]);
    }
}

#[test]
fn a_zeek_record_without_a_log_name_is_not_excluded() {
    let record = r#"{"ts":1799402340,"id.orig_h":"203.0.113.9","operation":"NetrJobAdd"}"#;
    let other_log = record.replace('}', r#","_path":"rdp"}"#);
    let format_rule = |service, selection| {
        format_routed_rule(&format!("product: zeek, service: {service}"), selection)
    };
    assert_matches(
        &format_rule("dce_rpc", "{operation: NetrJobAdd}"),
        &[record],
        &[&other_log],
    );
    assert_matches(
        &format_rule("dns", "{operation: NetrJobAdd}"),
        &[],
        &[record],
    );
    assert_matches(
        &format_rule("rdp", "{id.orig_h|cidr|neq: 10.0.0.0/8}"),
        &[&other_log],
        &[record],
    );
}
