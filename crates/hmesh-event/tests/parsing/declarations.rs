//! An input's declared host and format.

use std::sync::Arc;

use hmesh_event::{Parser, SourceSettings};
use serde_json::{Value, json};

use crate::{FAILED_LOGIN, parse_event};

pub const ACCESS_LINE: &str =
    r#"203.0.113.9 - - [08/Jan/2027:09:59:00 +0000] "GET /.env HTTP/1.1" 404 1"#;
const CEF: &str = "CEF:0|Vendor|Firewall|1|100|Blocked|5|src=203.0.113.9 dpt=22 act=deny";

/// Returns a parser with the [`SourceSettings`] that `settings` spells out.
pub fn create_parser(settings: Value) -> Parser {
    let mut parser = Parser::default();
    let settings: SourceSettings = serde_json::from_value(settings).unwrap();
    parser.set_settings(Arc::new(settings));
    parser
}

fn get_field(settings: Value, line: &str, name: &str) -> Option<String> {
    let mut parser = create_parser(settings);
    parse_event(&mut parser, line).get(name).map(str::to_owned)
}

fn get_identity(settings: Value, line: &str) -> (Option<i64>, Vec<u32>) {
    let mut parser = create_parser(settings);
    let event = parse_event(&mut parser, line);
    (event.time_ms, event.get_fingerprints().collect())
}

#[test]
fn a_declared_host_applies_to_the_lines_that_name_no_other() {
    let document = r#"{"@timestamp":"2027-01-08T09:59:00Z","host":{"name":""},"a":1}"#;
    let relayed = FAILED_LOGIN.replace("crane-7", "10.0.0.7");
    for (host, line, expected) in [
        ("web-1", ACCESS_LINE, (Some("web-1"), true)),
        ("web-1", document, (Some("web-1"), true)),
        ("CRANE-7.example", FAILED_LOGIN, (Some("crane-7"), true)),
        ("web-1", FAILED_LOGIN, (Some("crane-7"), false)),
        ("*", FAILED_LOGIN, (Some("crane-7"), true)),
        ("*", &relayed, (Some("10.0.0.7"), false)),
        ("*", ACCESS_LINE, (None, false)),
    ] {
        let settings = json!({"host": host});
        let mut parser = create_parser(settings.clone());
        let event = parse_event(&mut parser, line);
        assert_eq!((event.get("host.name"), event.has_declared_host), expected);
        assert_eq!(get_identity(settings, line), get_identity(json!({}), line));
    }
}

#[test]
fn an_address_or_an_empty_text_is_no_declared_host() {
    for host in ["", "10.0.0.1", "::1", ".a", "web 1", "web-*"] {
        let error = host.parse::<hmesh_event::DeclaredHost>().unwrap_err();
        assert!(error.to_string().starts_with("invalid host"), "{error}");
    }
}

#[test]
fn a_declared_format_gives_the_events_of_auto_and_of_no_other_format() {
    let windows = r#"{"@timestamp":"2027-01-08T09:59:00Z","winlog":{"event_id":4625,"channel":"Security","event_data":{"IpAddress":"203.0.113.9"}}}"#;
    let samples = [
        ("sshd", FAILED_LOGIN),
        ("web_access", ACCESS_LINE),
        ("cef", CEF),
        ("windows", windows),
        (
            "json",
            r#"{"@timestamp":"2027-01-08T09:59:00Z","source.ip":"203.0.113.9"}"#,
        ),
        (
            "suricata",
            r#"{"timestamp":"2027-01-08T09:59:00Z","event_type":"flow","src_ip":"203.0.113.9"}"#,
        ),
        (
            "zeek",
            r#"{"ts":1799402340.0,"_path":"conn","id.orig_h":"203.0.113.9"}"#,
        ),
        (
            "dropbear",
            "Jan  8 09:59:00 a dropbear[1]: Bad password attempt for 'root' from 203.0.113.9:22",
        ),
        (
            "pam",
            "Jan  8 09:59:00 a vsftpd[1]: pam_unix(vsftpd:auth): authentication failure; rhost=203.0.113.9",
        ),
        (
            "iptables",
            "Jan  8 09:59:00 a kernel: DROP IN=a OUT= SRC=203.0.113.9 DST=10.0.0.1 PROTO=TCP",
        ),
        (
            "cisco",
            "Jan  8 09:59:00 a %ASA-4-106023: Deny tcp src outside:203.0.113.9/1 dst inside:10.0.0.1/22 by access-group \"a\"",
        ),
        (
            "dnsmasq",
            "Jan  8 09:59:00 a dnsmasq[1]: query[A] a.example from 203.0.113.9",
        ),
        (
            "bind",
            "Jan  8 09:59:00 a named[1]: client 203.0.113.9#53 (a.example): query: a.example IN A + (10.0.0.1)",
        ),
        (
            "web_error",
            "2027/01/08 09:59:00 [error] 1#1: *7 user \"a\": password mismatch, client: 203.0.113.9, server: a",
        ),
    ];
    let wrap_line = |line: &str| {
        json!({"@timestamp": "2027-01-08T09:59:01Z", "log.file.path": "/a.log", "message": line})
            .to_string()
    };
    for (own_format, line) in samples {
        for line in [line.to_owned(), wrap_line(line)] {
            for format in samples
                .map(|(format, _)| format)
                .into_iter()
                .chain(["text"])
            {
                let settings = json!({"format": format});
                let address = get_field(settings.clone(), &line, "source.ip");
                assert_eq!(address.is_some(), format == own_format, "{format}: {line}");
                if format == own_format {
                    assert_eq!(
                        get_identity(settings, &line),
                        get_identity(json!({}), &line)
                    );
                }
            }
        }
    }
}

#[test]
fn the_longest_key_of_formats_selects_by_tag_path_or_file_name() {
    let formats = json!({"fw": "cef", "/logs/*": "text", "/logs/fw-*.log": "cef", "fw.txt": "cef"});
    let is_parsed = |file_path: &str, line: &str| {
        let settings = json!({"format": "text", "formats": formats, "file_path": file_path});
        get_field(settings, line, "source.ip").is_some()
    };
    for (path, expected) in [
        ("/logs/fw-1.log", true),
        ("/logs/app.log", false),
        (r"C:\logs\fw.txt", true),
        ("/other.log", false),
    ] {
        assert_eq!(is_parsed(path, CEF), expected, "{path}");
        let envelope = json!({"log": {"file": {"path": path}}, "message": CEF});
        assert_eq!(is_parsed("", &envelope.to_string()), expected, "{path}");
    }
    let tagged = format!("<13>Jan  8 09:59:00 a fw: {CEF}");
    assert!(is_parsed("/other.log", &tagged));
    // The message of a declared source cannot select another one's format.
    assert!(!is_parsed("/logs/app.log", &tagged));
    assert!(!is_parsed("", &format!("Jan  8 09:59:00 a app: {tagged}")));
}

#[test]
fn an_envelope_adds_no_event_fields_to_a_source_of_another_format() {
    let line = json!({"event.category": "authentication", "user.name": "root", "message": CEF});
    let get_value = |name| get_field(json!({"format": "cef"}), &line.to_string(), name);
    assert_eq!(get_value("event.category").as_deref(), Some("network"));
    assert_eq!(get_value("user.name"), None);
}

#[test]
fn a_record_after_a_tag_without_a_colon_equals_its_rfc_5424_message() {
    const TIME: &str = "2027-01-08T09:59:00+00:00";
    for (format, message) in [("cef", CEF), ("json", r#"{"source.ip":"203.0.113.9"}"#)] {
        let original = format!("<189>1 {TIME} fw-1 device - - - {message}");
        let expected = get_identity(json!({}), &original);
        for (tag, settings) in [
            ("device", json!({"format": format})),
            ("-", json!({"format": format})),
            ("device", json!({"formats": {"device": format}})),
            ("device", json!({"formats": {"device": "auto"}})),
        ] {
            let line = format!("{TIME} fw-1 {tag} {message}");
            assert_eq!(get_identity(settings, &line), expected, "{line}");
            // Undeclared, the two words may be an application's, before a client's text.
            assert_eq!(get_field(json!({}), &line, "source.ip"), None);
        }
    }
}

#[test]
fn a_repeated_host_name_is_skipped_after_a_relay_has_replaced_the_first() {
    let [original, relayed] =
        ["UDM-Pro UDM-Pro", "10.0.0.1 UDM-Pro"].map(|hosts| FAILED_LOGIN.replace("crane-7", hosts));
    for settings in [
        json!({"format": "sshd"}),
        json!({"formats": {"UDM-Pro": "sshd"}}),
        json!({"formats": {"UDM-Pro": "auto"}}),
    ] {
        let expected = get_identity(json!({}), &original);
        assert_eq!(get_identity(settings, &relayed), expected);
    }
    assert_eq!(get_field(json!({}), &relayed, "source.ip"), None);
}

#[test]
fn documents_with_a_tag_and_different_fields_are_separate_events() {
    let [first, second] = ["a", "b"].map(|account| {
        let time = "2027-01-08T09:59:00Z";
        json!({"@timestamp": time, "appname": "portal", "message": "Login failed", "account": account})
            .to_string()
    });
    for (settings, is_equal) in [
        (json!({"format": "json"}), false),
        (json!({"formats": {"portal": "json"}}), false),
        (json!({}), true),
    ] {
        let identity = get_identity(settings.clone(), &first);
        assert_eq!(identity == get_identity(settings, &second), is_equal);
    }
}

#[test]
fn a_message_that_imitates_a_log_line_overrides_no_field_of_an_application() {
    let document = r#"{"client":"203.0.113.9"}"#;
    for text in [
        FAILED_LOGIN,
        document,
        &format!("Jan  8 09:59:00 web app[1]: {document}"),
    ] {
        for name in ["message", "log", "MESSAGE"] {
            let line = json!({"time": "2027-01-08T09:00:00Z", "client": "192.0.2.1", name: text});
            let shipped = json!({"log.file.path": "/app.log", "message": line.to_string()});
            for line in [line, shipped] {
                let mut parser = create_parser(json!({"format": "json"}));
                let line = line.to_string();
                let event = parse_event(&mut parser, &line);
                assert_eq!(event.get("client"), Some("192.0.2.1"), "{line}");
                assert_eq!(event.get("source.ip"), None, "{line}");
                assert_eq!(event.time_ms, Some(crate::NOW_MS - 3_600_000));
            }
        }
    }
}

#[test]
fn a_virtual_host_with_a_comma_is_not_the_client() {
    let line = ACCESS_LINE.replace("203.0.113.9", "198.51.100.7, 10.0.0.9");
    let address = get_field(json!({"format": "web_access_vhost"}), &line, "source.ip");
    assert_eq!(address.as_deref(), Some("10.0.0.9"));
}

#[test]
fn a_host_header_selects_no_other_format_in_the_first_line() {
    for format in ["web_access", "web_access_vhost"] {
        let get_address = |host: &str| {
            let line = format!("{host} {}", ACCESS_LINE.replace("404", "400"));
            get_field(json!({"format": format}), &line, "source.ip")
        };
        assert_eq!(get_address("shop.example").unwrap(), "203.0.113.9");
        for host in [
            "CEF:0|a|b|1|1|x|5|src=198.51.100.7 x=",
            "Jan 8 09:59:00 a kernel: DROP IN=a OUT= SRC=198.51.100.7 DST=10.0.0.1",
            "Jan 8 09:59:00 a nginx: 198.51.100.7 - -",
        ] {
            assert_ne!(get_address(host).as_deref(), Some("198.51.100.7"), "{host}");
        }
    }
}
