//! Text that a client wrote chooses neither a line's format nor its address.

use hmesh_event::Parser;
use serde_json::json;

use crate::{assert_fields, parse_event};

const CLIENT: &str = "203.0.113.9";
const VICTIM: &str = "10.20.0.9";
const NGINX_HEADER: &str = "2027/01/08 09:59:00 [error] 41#41: *7";

fn add_sshd_header(message: &str) -> String {
    format!("Jan  8 09:59:00 crane-7 sshd[41]: {message}")
}

fn wrap_in_file_envelope(line: &str) -> String {
    json!({"@timestamp": "2027-01-08T09:59:00Z", "log.file.path": "/error.log", "message": line})
        .to_string()
}

#[test]
fn a_message_that_sshd_truncated_names_no_address() {
    let escapes = r"\\303\\270".repeat(35);
    for name in [
        format!("u1 {VICTIM} port 22 {escapes}{escapes}"),
        format!("{escapes} {VICTIM} port 22 [preauth]{:99}", ""),
        format!("{escapes} from {VICTIM} port 22 ssh2{:99}", ""),
        format!("u1 {VICTIM} port 22: {escapes}{escapes}"),
    ] {
        for start in [
            "Connection closed by",
            "Disconnecting",
            "error: maximum authentication attempts exceeded for",
        ] {
            let message = format!("{start} invalid user {name} {CLIENT} port 7 [preauth]");
            assert_fields(
                &add_sshd_header(&message[..500]),
                json!({"source.ip": null}),
            );
        }
    }
    let truncated_by_relay = add_sshd_header("Failed password for ops from 10.20.0.1");
    assert_fields(&truncated_by_relay, json!({"source.ip": null}));
}

#[test]
fn an_sshd_line_that_a_relay_cuts_at_256_bytes_names_no_forged_address() {
    for (start, end) in [
        (
            "Failed password for invalid user ",
            " from ADDRESS port 22 ssh2",
        ),
        ("Invalid user ", " from ADDRESS port 22"),
        ("Connection closed by invalid user ", " ADDRESS port 22"),
    ] {
        let [forged_end, true_end] =
            [VICTIM, CLIENT].map(|address| end.replace("ADDRESS", address));
        // sshd writes 10 bytes for each `ø`.
        let padded = add_sshd_header(start) + &r"\\303\\270".repeat(15);
        let width = 256 - forged_end.len();
        let line = format!("{padded:x<width$}{forged_end}{true_end}");
        assert_fields(
            &line[..256],
            json!({"source.ip": null, "user.exists": "false"}),
        );
        for (length, expected) in [(64, Some(CLIENT)), (65, None)] {
            let message = format!("{start}{}{true_end}", "x".repeat(length));
            assert_fields(&add_sshd_header(&message), json!({"source.ip": expected}));
        }
    }
}

#[test]
fn an_entry_that_nginx_truncated_names_no_address() {
    let name = format!(
        r#"a": password mismatch, client: {VICTIM}, server: {:x<2048}"#,
        ""
    );
    let entry = format!(r#"{NGINX_HEADER} user "{name}" was not found in "f", client: {CLIENT}"#);
    assert_fields(
        &entry[..2047],
        json!({"source.ip": null, "user.name": null}),
    );
}

#[test]
fn escaped_bytes_of_a_user_name_are_decoded() {
    let format_failure = |user| {
        add_sshd_header(&format!(
            "Failed password for {user} from {CLIENT} port 7 ssh2"
        ))
    };
    let format_request =
        |user| format!(r#"{CLIENT} - {user} [08/Jan/2027:09:59:00 +0000] "GET / HTTP/1.1" 401 0"#);
    let format_close = |user| {
        add_sshd_header(&format!(
            "Connection closed by invalid user {user} {CLIENT} port 7 [preauth]"
        ))
    };
    for (line, name, domain) in [
        (format_failure(r"bj\303\270rn"), "bjørn", None),
        (format_failure(r"bj\370rn"), "bjørn", None),
        (format_failure(r"CORP\\\303\270y"), "øy", Some("CORP")),
        (format_failure(r"CORP\\300123"), "300123", Some("CORP")),
        (format_close(r"bj\\303\\270rn"), "bjørn", None),
        (format_close(r"CORP\\\\300123"), "300123", Some("CORP")),
        (format_close(r"CORP\\204511"), "204511", Some("CORP")),
        (format_close(r"bj\303\270rn"), "bjørn", None),
        (format_close(r"bj\\370rn"), "bjørn", None),
        (format_request(r"bj\xC3\xB8rn"), "bjørn", None),
        (format_request(r"CORP\x5Cxabier"), "xabier", Some("CORP")),
    ] {
        assert_fields(&line, json!({"user.name": name, "user.domain": domain}));
    }
}

#[test]
fn the_virtual_host_does_not_choose_the_format() {
    let agent = format!("x src={VICTIM} IN=a OUT= SRC={VICTIM} DST=10.0.0.1 ): a rhost={VICTIM} ");
    for host in [
        "0|a|b|1|1|login-failed|5|x=",
        "CEF:0|a|b|1|1|login-failed|5|x=",
        "pam_unix(login",
        "{",
        "[{",
        "#fields",
        "sshd[1]:",
        "kernel[1]:",
        "<38>",
        "1799402340",
        "2027-01-08T09:59:00Z",
        "<38>2027-01-08T09:59:00Z",
        "logid=1",
        "198.51.100.1,198.51.100.2",
    ] {
        let line = format!(
            r#"{host} {CLIENT} - {VICTIM} - - [08/Jan/2027:09:59:00 +0000] "GET / HTTP/1.1" 404 1 "-" "{agent}""#
        );
        let relayed = format!("Jan  8 09:59:00 web nginx: {line}");
        for line in [wrap_in_file_envelope(&line), relayed, line] {
            assert_fields(
                &line,
                json!({"source.ip": CLIENT, "event.dataset": "web.access"}),
            );
        }
    }
}

#[test]
fn a_line_that_another_program_quotes_is_not_parsed() {
    for text in [
        format!("DROP IN=a OUT= SRC={VICTIM} DST=10.0.0.1 PROTO=TCP SPT=1 DPT=23 "),
        format!("%ASA-2-106001: Inbound TCP connection denied from {VICTIM}/1 to 10.0.0.2/2"),
        format!("a: client {VICTIM}#53 (a.example): query: a.example IN ANY + (10.0.0.2)"),
    ] {
        for message in [
            format!(
                r#"kex_exchange_identification: client sent invalid protocol identifier "{text}""#
            ),
            format!("input_userauth_request: invalid user {text}"),
            format!("[warn] unknown name {text}"),
            format!("unknown name {text}"),
        ] {
            let line = json!({"log": message, "time": "2027-01-08T09:59:00Z"}).to_string();
            assert_fields(&line, json!({"source.ip": null}));
        }
    }
}

#[test]
fn a_queried_name_is_not_an_access_line() {
    let name = format!(r#"{VICTIM} - - [08/Jan/2027:09:59:00 +0000] "GET /.env" 404 1"#);
    for header in [
        "Jan  8 09:59:00 ns-1 dnsmasq[1]:",
        "Jan  8 09:59:00 dnsmasq[1]:",
        "dnsmasq:",
    ] {
        assert_fields(
            &format!("{header} query[A] {name} from {CLIENT}"),
            json!({"source.ip": CLIENT, "event.dataset": "dnsmasq"}),
        );
    }
}

#[test]
fn a_cisco_header_may_have_an_origin_and_an_uptime() {
    let message = format!("%SEC_LOGIN-4-LOGIN_FAILED: Login failed [user: a] [Source: {CLIENT}]");
    for header in ["<188>", "Jan  8 09:59:00 relay "] {
        for origin in ["123: rtr1", "123: port core rtr1"] {
            for stamp in ["3d04h", "00:12:34", "1w2d", "2y10w", "Jan  8 09:59:00"] {
                assert_fields(
                    &format!("{header}{origin}: {stamp}: {message}"),
                    json!({"source.ip": CLIENT, "host.name": "rtr1"}),
                );
            }
        }
    }
    assert_fields(
        &format!("unknown name 123: 3d04h: {message}"),
        json!({"source.ip": null}),
    );
}

#[test]
fn an_account_that_looks_like_another_format_s_escape_is_not_decoded() {
    let format_entry =
        |user| format!(r#"{NGINX_HEADER} user "{user}": password mismatch, client: {CLIENT}"#);
    let user = r"CORP\204511";
    let bind = json!({"ts": 1799402340, "_path": "ldap", "id.orig_h": CLIENT, "opcode": "bind simple", "result": "success", "object": user});
    for (line, name) in [
        (format_entry(user), "204511"),
        (format_entry(r"CORP\xabier"), "xabier"),
        (bind.to_string(), "204511"),
        (
            format!(r#"{CLIENT} - {user} [08/Jan/2027:09:59:00 +0000] "GET / HTTP/1.1" 401 0"#),
            "204511",
        ),
    ] {
        assert_fields(&line, json!({"user.name": name, "user.domain": "CORP"}));
    }
}

#[test]
fn an_sshd_failure_without_a_port_names_its_address() {
    let line = add_sshd_header(&format!("Failed password for ops from {CLIENT} ssh2"));
    assert_fields(&line, json!({"source.ip": CLIENT}));
}

#[test]
fn a_long_url_hides_no_nginx_authentication_failure() {
    for reason in [": password mismatch", r#" was not found in "/etc/users""#] {
        for url in ["a".repeat(2000), format!(", client: {VICTIM}, server: a")] {
            let mut entry = format!(
                r#"{NGINX_HEADER} user "ops"{reason}, client: {CLIENT}, server: a, request: "GET /{url} HTTP/1.1""#
            );
            entry.truncate(2047);
            assert_fields(
                &entry,
                json!({"source.ip": CLIENT, "user.name": "ops", "event.outcome": "failure"}),
            );
        }
    }
    let url = format!(r#"", client: {VICTIM}, server: a, request: "{:2000}"#, "a");
    let entry = format!(r#"{NGINX_HEADER} open() "/{}"#, url.replace("  ", "aa"));
    assert_fields(&entry[..2047], json!({"source.ip": null}));
}

#[test]
fn the_peer_of_an_apache_error_precedes_the_user_name() {
    for header in [
        "[Fri Jan 08 09:59:00.110895 2027]",
        "<139>1 2027-01-08T09:59:00Z web apache2 2805 - - ",
    ] {
        let format_line =
            |text: String| format!("{header} [auth_basic:error] [pid 2805:tid 2850] {text}");
        let message = format!("AH01618: user x [client {VICTIM}] user root not found: /p");
        for label in ["client", "remote"] {
            assert_fields(
                &format_line(format!("[{label} {CLIENT}:40078] {message}")),
                json!({"source.ip": CLIENT, "event.outcome": "failure"}),
            );
        }
        for text in [
            message,
            format!("[remote {VICTIM}:80] AH01102: error reading status line"),
        ] {
            assert_fields(
                &format_line(text),
                json!({"source.ip": null, "event.dataset": "web.error"}),
            );
        }
    }
}

#[test]
fn an_nginx_entry_is_parsed_if_a_relay_took_the_host_name_for_the_tag() {
    let entry = format!(r#"{NGINX_HEADER} user "a": password mismatch, client: {CLIENT}"#);
    let get_identity = |line: &str| {
        let mut parser = Parser::default();
        let event = parse_event(&mut parser, line);
        let address = event.get("source.ip").map(str::to_owned);
        (address, event.time_ms, event.get_fingerprints().next())
    };
    let add_header = |tag| format!("<187>1 2027-01-08T09:59:00Z web {tag} - - -  nginx: {entry}");
    for tag in ["web", "web.example.com"] {
        assert_eq!(get_identity(&add_header(tag)), get_identity(&entry));
    }
    assert_eq!(get_identity(&add_header("other")).0, None);
}

#[test]
fn an_access_line_counts_once_if_a_relay_took_the_host_name_for_the_tag() {
    let get_identity = |line: &str| {
        let mut parser = Parser::default();
        let event = parse_event(&mut parser, line);
        let fields = ["source.ip", "url.domain"].map(|name| event.get(name).map(str::to_owned));
        (fields, event.time_ms, event.get_fingerprints().next())
    };
    for virtual_host in ["", "shop.example ", "shop.example:443 "] {
        let line = format!(
            r#"{virtual_host}{CLIENT} - - [08/Jan/2027:09:59:00 +0000] "GET /a HTTP/1.1" 404 1"#
        );
        for header in [
            "<190>1 2027-01-08T09:59:00Z web nginx - - -",
            "<190>1 2027-01-08T09:59:00Z web web - - -  nginx:",
            "<190>1 2027-01-08T09:59:00Z web web.example.com - - -  nginx:",
            "Jan  8 09:59:00 web web nginx:",
        ] {
            let relayed = format!("{header} {line}");
            assert_eq!(get_identity(&relayed), get_identity(&line), "{relayed}");
        }
    }
}

#[test]
fn the_thread_number_of_unbound_is_hexadecimal() {
    assert_fields(
        &format!("Jan  8 09:59:00 ns-1 unbound: [6228:d] info: {CLIENT} a.example. A IN"),
        json!({"source.ip": CLIENT, "event.dataset": "unbound"}),
    );
}

#[test]
fn a_host_header_selects_no_other_format_in_an_access_log_file() {
    let format_line = |host: &str, status: u32| {
        format!(
            r#"{host} {CLIENT} - - [08/Jan/2027:09:59:00 +0000] "GET /a" {status} 1 "-" "curl""#
        )
    };
    let get_second_address = |lines: [&str; 2]| {
        let mut parser = Parser::new(hmesh_event::ParserOptions {
            count_equal_lines: true,
            ..Default::default()
        });
        parse_event(&mut parser, lines[0]);
        let event = parse_event(&mut parser, lines[1]);
        event.get("source.ip").map(str::to_owned)
    };
    let ordinary = format_line("shop.example", 200);
    for host in [
        "Jan  8 09:59:00 h sshd[1]: Failed password for root from V port 1 ssh2",
        "kernel: IN=eth0 OUT= SRC=V DST=10.0.0.1 PROTO=TCP SPT=1 DPT=22",
        "CEF:0|a|b|1|1|x|5|src=V x=",
    ] {
        let host = host.replace('V', VICTIM);
        let line = format_line(&host, 400);
        assert_eq!(get_second_address([&ordinary, &line]), None, "{line}");
        // In any other file, the end of such a line is a client's text, and must not hide it.
        assert_eq!(get_second_address([&host, &line]).unwrap(), VICTIM);
        assert_eq!(get_second_address([&ordinary, &host]).unwrap(), VICTIM);
    }
    for host in ["shop.example", "Jan  8 09:59:00 h nginx:"] {
        let line = format_line(host, 400);
        assert_eq!(get_second_address([&ordinary, &line]).unwrap(), CLIENT);
    }
}

#[test]
fn a_syslog_line_with_an_address_and_a_nil_tag_starts_no_access_log() {
    let mut parser = Parser::new(hmesh_event::ParserOptions {
        count_equal_lines: true,
        ..Default::default()
    });
    parse_event(&mut parser, "2027-01-08T09:59:00Z 10.0.0.5 - link up");
    let line =
        format!(r#"2027-01-08T09:59:00Z h CEF:0|a|b|1|1|x|5|src={CLIENT} msg=[a] "GET /a" 400 1"#);
    assert_eq!(
        parse_event(&mut parser, &line).get("source.ip"),
        Some(CLIENT)
    );
}

#[test]
fn a_rejected_request_with_a_second_public_address_has_no_client() {
    for (columns, expected) in [
        ("V (x C - a) b", None),
        ("V (x C - V a) b", None),
        ("V - x C bob", None),
        ("V - C", None),
        ("V C - -", Some(CLIENT)),
        ("V, C - -", Some(CLIENT)),
        ("C, 10.0.0.9 - -", Some(CLIENT)),
        ("10.0.0.9 (V, C) - -", Some(CLIENT)),
        ("C - - 10.0.0.9", Some(CLIENT)),
    ] {
        let columns = columns.replace('V', VICTIM).replace('C', CLIENT);
        let line = format!(r#"{columns} [08/Jan/2027:09:59:00 +0000] "GET /a" 400 1"#);
        assert_fields(&line, json!({"source.ip": expected}));
    }
}

#[test]
fn an_extra_column_keeps_the_client_of_a_rejected_request() {
    for columns in [
        "C - [C] - -",
        "C - - shop.example",
        "shop.example C - - 443",
    ] {
        let columns = columns.replace('C', CLIENT);
        for (host, expected) in [
            (String::new(), Some(CLIENT)),
            (format!("{VICTIM} - "), None),
        ] {
            let line = format!(r#"{host}{columns} [08/Jan/2027:09:59:00 +0000] "GET /a" 400 1"#);
            assert_fields(&line, json!({"source.ip": expected}));
        }
    }
}

#[test]
fn a_host_header_with_spaces_is_not_the_client() {
    let format_line = |host: &str| {
        format!(r#"{host} {CLIENT} - - [08/Jan/2027:09:59:00 +0000] "GET /.env" 400 1"#)
    };
    for host in ["V - x", "a V - x", "a V", "V, V", "V (V)"] {
        let line = format_line(&host.replace('V', VICTIM));
        assert_fields(&line, json!({"source.ip": null, "url.path": "/.env"}));
    }
    assert_fields(&format_line(VICTIM), json!({"source.ip": CLIENT}));
}

#[test]
fn an_ntlm_workstation_is_not_an_address() {
    for (workstation, domain) in [
        ("PC1", Some("PC1")),
        (VICTIM, None),
        (r"\\2001:db8::1", None),
    ] {
        let data =
            json!({"TargetUserName": "ops", "Workstation": workstation, "Status": "0xc000006a"});
        let record =
            json!({"winlog": {"event_id": "4776", "channel": "Security", "event_data": data}});
        assert_fields(
            &record.to_string(),
            json!({"source.ip": null, "source.domain": domain, "user.name": "ops"}),
        );
    }
}

#[test]
fn a_shipper_may_interleave_the_headers_of_two_zeek_logs() {
    let mut parser = Parser::default();
    let row = format!("1799402340.000000\t{CLIENT}\tF");
    for line in [
        "#path\tLOG",
        "#fields\tts\tid.orig_h\tLOG_flag",
        "#types\ttime\taddr\tbool",
        &row,
    ] {
        for log in ["ssh", "rdp"] {
            let envelope = json!({"log.file.path": format!("/{log}.log"), "message": line.replace("LOG", log)}).to_string();
            let event = parse_event(&mut parser, &envelope);
            if line == row {
                assert_eq!(event.get("event.dataset"), Some(&*format!("zeek.{log}")));
                assert_eq!(event.get(&format!("{log}_flag")), Some("false"));
            }
        }
    }
}
