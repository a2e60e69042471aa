//! Firewall, DNS, web and sensor formats.

use serde_json::json;

use crate::assert_fields;

const IPTABLES_PACKET: &str = "IN=eth0 OUT= MAC=02:00 SRC=203.0.113.9 DST=10.0.0.2 LEN=44 PROTO=TCP SPT=4022 DPT=23 WINDOW=1 RES=0x00 SYN URGP=0";

#[test]
fn every_firewall_reports_a_denied_connection_alike() {
    for message in [
        &format!("kernel: [ 12.345678] [UFW BLOCK] {IPTABLES_PACKET}"),
        &format!("[WAN_LOCAL-D-4001] DESCR=\"allow nothing\" {IPTABLES_PACKET}"),
        "filterlog[9]: 5,,,77,em0,match,block,in,4,0x0,,64,1,0,DF,6,tcp,60,203.0.113.9,10.0.0.2,4022,23,0,S,1,,1,,mss",
        ": %ASA-4-106023: Deny tcp src outside:203.0.113.9/4022 dst inside:10.0.0.2/23 by access-group \"in\"",
        "%FTD-4-106100: access-list in denied tcp outside/203.0.113.9(4022) -> inside/10.0.0.2(23) hit-cnt 1",
        "date=2027-01-08 time=09:59:00 logid=\"13\" type=\"traffic\" srcip=203.0.113.9 srcport=4022 dstip=10.0.0.2 dstport=23 proto=6 action=\"deny\"",
        "CEF:0|Vendor|Firewall|1|2|Traffic|5|proto=TCP src=203.0.113.9 spt=4022 dst=10.0.0.2 dpt=23 act=Drop",
    ] {
        assert_fields(
            &format!("Jan  8 09:59:00 fw {message}"),
            json!({
                "@timestamp": "2027-01-08T09:59:00.000Z", "host.name": "fw",
                "event.category": "network", "event.action": "deny",
                "event.type": ["connection", "denied"], "network.transport": "tcp",
                "source.ip": "203.0.113.9", "source.port": 4022,
                "destination.ip": "10.0.0.2", "destination.port": 23,
            }),
        );
    }
}

#[test]
fn the_iptables_prefix_gives_the_action() {
    for (prefix, action) in [
        ("[UFW AUDIT]", "log"),
        ("", "log"),
        ("[UFW ALLOW]", "allow"),
        ("INPUT-REJECT:", "deny"),
    ] {
        let line = format!("Jan  8 09:59:00 fw kernel: {prefix} {IPTABLES_PACKET}");
        assert_fields(
            &line,
            json!({"event.action": action, "network.tcp_flags": "syn"}),
        );
    }
}

#[test]
fn an_icmp_error_has_no_ports_and_keeps_its_own_addresses() {
    assert_fields(
        "Jan  8 09:59:00 fw kernel: IN=a OUT= SRC=10.0.0.1 DST=10.0.0.2 PROTO=ICMP TYPE=3 [SRC=10.0.0.2 DST=10.0.0.3 PROTO=UDP SPT=1 DPT=2 ]",
        json!({"source.ip": "10.0.0.1", "destination.port": null}),
    );
}

#[test]
fn ipv6_endpoints_are_parsed_with_the_initiator_as_source() {
    for line in [
        "Jan  8 09:59:00 fw filterlog: 5,,,77,em0,match,pass,out,6,0x00,0x1,64,UDP,17,40,2001:db8::1,2001:db8::2,4022,53,40",
        "%ASA-6-302015: Built outbound UDP connection 7 for c1:outside:2001:db8::2/53 (2001:db8::2/53) to c1:inside:2001:db8::1/4022 (2001:db8::9/1)",
        "<166>1 - fw %ASA-6-302020 - - - Built outbound UDP connection for faddr 2001:db8::2/53 gaddr 2001:db8::9/1 laddr 2001:db8::1/4022",
    ] {
        assert_fields(
            line,
            json!({"source.ip": "2001:db8::1", "destination.port": 53, "event.action": "allow"}),
        );
    }
}

#[test]
fn asa_counts_hits_but_not_teardowns() {
    assert_fields(
        "%ASA-4-106100: access-list in denied tcp a/10.0.0.1(1) -> b/10.0.0.2(2) hit-cnt 7 300-second interval",
        json!({"event.count": 7}),
    );
    assert_fields(
        "%ASA-6-302014: Teardown TCP connection 7 for a:10.0.0.1/1 to b:10.0.0.2/2 duration 0:00:01",
        json!({"event.action": "log"}),
    );
}

#[test]
fn cef_values_may_contain_spaces_pipes_and_escapes() {
    assert_fields(
        r"CEF:0|A\|B|C|1|2|Name|5|msg=a | b src\=10.0.0.1\\ request=/a?b=c src=203.0.113.9",
        json!({"observer.vendor": "A|B", "msg": r"a | b src=10.0.0.1\", "url.original": "/a?b=c", "source.ip": "203.0.113.9"}),
    );
}

#[test]
fn every_resolver_and_sensor_reports_a_query_alike() {
    for text in [
        "08-Jan-2027 09:59:00.000 queries: info: client @0x7f 10.0.0.9#4022 (a.b.example.co.uk): view lan: query: a.b.example.co.uk IN TXT +E(0) (10.0.0.53)",
        "2027-01-08T11:59:00Z dns named[1]: 08-Jan-2027 09:59:00.000 client 10.0.0.9#4022: query: a.b.example.co.uk IN TXT +",
        "Jan  8 09:59:00 dnsmasq[1]: 17 10.0.0.9/4022 query[TXT] a.b.example.co.uk. from 10.0.0.9",
        "#path\tdns\n#fields\tts\tid.orig_h\tqtype_name\tquery\n1799402340.000999\t10.0.0.9\tTXT\ta.b.example.co.uk",
        r#"{"ts":1799402340.0,"id_orig_h":"10.0.0.9","query":"a.b.example.co.uk","qtype_name":"TXT"}"#,
        r#"{"ts":1799402340.0,"id":{"orig_h":"10.0.0.9"},"query":"a.b.example.co.uk","qtype_name":"TXT"}"#,
        r#"{"timestamp":"2027-01-08T11:59:00.000000+0200","event_type":"dns","src_ip":"10.0.0.9","dns":{"type":"request","queries":[{"rrname":"a.b.example.co.uk","rrtype":"TXT"}]}}"#,
    ] {
        assert_fields(
            text,
            json!({
                "@timestamp": "2027-01-08T09:59:00.000Z", "event.action": "dns_query",
                "source.ip": "10.0.0.9", "dns.question.name": "a.b.example.co.uk",
                "dns.question.registered_domain": "example.co.uk", "dns.question.type": "TXT",
            }),
        );
    }
}

#[test]
fn a_dns_response_is_no_second_query_and_its_source_is_the_client() {
    for line in [
        "client @0x7f 10.0.0.9#1 (a.test): query failed (NXDOMAIN) for a.test/IN/A at query.c:1",
        "Jan  8 09:59:00 dns dnsmasq[1]: 17 10.0.0.9/1 reply a.test is NXDOMAIN",
        r#"{"timestamp":"2027-01-08T09:59:00Z","event_type":"dns","src_ip":"10.0.0.53","src_port":53,"dest_ip":"10.0.0.9","dest_port":1,"dns":{"type":"answer","rrname":"a.test","rcode":"NXDOMAIN"}}"#,
    ] {
        assert_fields(
            line,
            json!({
                "event.action": "dns_response", "source.ip": "10.0.0.9",
                "dns.question.name": "a.test", "dns.response_code": "NXDOMAIN",
            }),
        );
    }
}

#[test]
fn zeek_ssh_counts_attempts_and_an_unset_result_is_no_failure() {
    let header =
        "#fields\tts\tid.orig_h\tauth_success\tauth_attempts\n#types\ttime\taddr\tbool\tcount";
    for (columns, expected) in [
        (
            "F\t4",
            json!({"event.outcome": "failure", "event.count": 4, "event.dataset": "zeek.ssh"}),
        ),
        (
            "T\t2",
            json!({"event.outcome": "success", "event.count": 1}),
        ),
        ("-\t0", json!({"event.outcome": null, "auth_attempts": 0})),
    ] {
        assert_fields(
            &format!("{header}\n1799402340.000000\t10.0.0.9\t{columns}"),
            expected,
        );
    }
}

#[test]
fn access_logs_may_have_a_virtual_host_or_a_syslog_header() {
    for prefix in ["", "shop.example:443 ", "Jan  8 09:00:00 web nginx: "] {
        let line = format!(
            r#"{prefix}203.0.113.9 - ops [08/Jan/2027:10:59:00 +0100] "GET /a\"b?c=d HTTP/1.1" 404 12 "-" "curl \"8\"""#
        );
        assert_fields(
            &line,
            json!({
                "@timestamp": "2027-01-08T09:59:00.000Z", "source.ip": "203.0.113.9",
                "user.name": "ops", "url.path": r#"/a\"b"#, "url.query": "c=d",
                "http.response.status_code": 404, "http.request.referrer": null,
                "user_agent.original": r#"curl \"8\""#,
            }),
        );
    }
}

#[test]
fn a_denied_dynamic_update_is_no_lookup() {
    assert_fields(
        "Jan  8 09:59:00 ns-1 named[5]: client @0x7f 10.1.1.2#5353: update 'corp.example/IN' denied",
        json!({"source.ip": "10.1.1.2", "dns.question.type": null, "dns.response_code": null}),
    );
}

#[test]
fn a_netfilter_line_of_ulogd_or_dmesg_needs_no_tag() {
    for start in [
        "Jan  8 10:00:00 fw-1 Dropped by the firewall:",
        "[Fri Jan  8 10:00:00 2027] iptables denied:",
        "[  443.300622] Dropped by the firewall:",
        "iptables denied:",
    ] {
        assert_fields(
            &format!(
                "{start} IN=eth0 OUT= SRC=203.0.113.9 DST=192.0.2.7 PROTO=TCP SPT=4022 DPT=23"
            ),
            json!({"source.ip": "203.0.113.9", "event.action": "deny"}),
        );
    }
}

#[test]
fn a_request_has_the_extension_of_its_last_path_segment() {
    for (url, expected) in [
        ("/files/setup.tar.gz?name=a.txt", json!("gz")),
        ("http://example.com/setup.exe", json!("exe")),
        ("/v1.2/status", json!(null)),
        ("http://example.com", json!(null)),
        ("example.com:443", json!(null)),
    ] {
        assert_fields(
            &format!(r#"203.0.113.9 - - [08/Jan/2027:09:59:00 +0000] "GET {url} HTTP/1.1" 200 1"#),
            json!({"url.original": url, "url.extension": expected}),
        );
    }
}
