//! Logins: each attempt counts once, for the right user and address.

use hmesh_event::Parser;
use serde_json::json;

use crate::{FAILED_LOGIN, assert_fields, parse_event};

fn add_header(program: &str, message: &str) -> String {
    format!("Jan  8 09:59:00 crane-7 {program}[41]: {message}")
}

fn count_failures(program: &str, messages: &[&str]) -> u32 {
    let mut parser = Parser::default();
    let counts = messages.iter().map(|message| {
        let line = add_header(program, message);
        let event = parse_event(&mut parser, &line);
        event.repeat_count * u32::from(event.get("event.outcome") == Some("failure"))
    });
    counts.sum()
}

#[test]
fn a_failed_password_maps_to_ecs() {
    assert_fields(
        FAILED_LOGIN,
        json!({
            "@timestamp": "2027-01-08T09:59:00.000Z", "host.name": "crane-7", "process.name": "sshd",
            "process.pid": 41, "event.category": "authentication", "event.action": "login",
            "event.outcome": "failure", "source.ip": "203.0.113.9", "source.port": 4022,
            "user.name": "ops", "message": "Failed password for ops from 203.0.113.9 port 4022 ssh2",
        }),
    );
}

#[test]
fn every_header_variant_gives_the_same_login() {
    for header in [
        "<38>Jan 08 09:59:00 crane-7 sshd-session[41]:",
        "Jan 8 09:59:00 crane-7 auth.info sshd-auth[41]:",
        "Jan  8 09:59:00 <4.6> crane-7 crane-7 /usr/sbin/sshd:",
        "2027-01-08T11:59:00.000123+02:00 crane-7 sshd[41]",
        r#"<38>1 2027-01-08T09:59:00Z crane-7 sshd 41 - [a b="]\"c"][d]"#,
        "<38>1 2027-01-08T09:59:00Z crane-7 sshd - - - \u{feff}",
    ] {
        assert_fields(
            &format!("{header} Accepted password for ops from ::ffff:203.0.113.9 port 1 ssh2"),
            json!({
                "@timestamp": "2027-01-08T09:59:00.000Z", "host.name": "crane-7",
                "event.outcome": "success", "source.ip": "203.0.113.9",
            }),
        );
    }
}

#[test]
fn an_ipv6_address_in_the_host_field_is_not_a_year() {
    for address in ["2001:db8::1", "2001:db8::", "2001::1"] {
        assert_fields(
            &FAILED_LOGIN.replace("crane-7", address),
            json!({"@timestamp": "2027-01-08T09:59:00.000Z", "host.name": address, "user.name": "ops"}),
        );
    }
}

#[test]
fn a_failed_login_that_writes_many_lines_is_one_failure() {
    let messages = [
        "Invalid user guest from 203.0.113.9 port 4022",
        "Failed none for invalid user guest from 203.0.113.9 port 4022 ssh2",
        "Failed publickey for invalid user guest from 203.0.113.9 port 4022 ssh2: RSA SHA256:x",
        "pam_unix(sshd:auth): check pass; user unknown",
        "pam_unix(sshd:auth): authentication failure; logname= uid=0 euid=0 tty=ssh ruser= rhost=203.0.113.9",
        "Failed password for invalid user guest from 203.0.113.9 port 4022 ssh2",
        "Connection closed by invalid user guest 203.0.113.9 port 4022 [preauth]",
    ];
    assert_eq!(count_failures("sshd", &messages), 1);
}

#[test]
fn a_keyboard_interactive_failure_is_one_failure() {
    for (pam_user, user) in [("ops", "ops"), ("illegal user guest", "invalid user guest")] {
        let pam = format!("error: PAM: Authentication failure for {pam_user} from 203.0.113.9");
        let failed =
            format!("Failed keyboard-interactive/pam for {user} from 203.0.113.9 port 1 ssh2");
        assert_eq!(count_failures("sshd", &[&pam, &failed]), 1);
    }
}

#[test]
fn counts_inside_a_line_are_applied_once() {
    let failure = "Failed password for root from 203.0.113.9 port 1 ssh2";
    let repeated = format!("message repeated 5 times: [ {failure}]");
    let summary =
        "PAM 5 more authentication failures; logname= ruser= rhost=203.0.113.9  user=root";
    assert_eq!(count_failures("sshd", &[failure, &repeated, summary]), 6);
    assert_eq!(
        count_failures("sshd", &[&repeated.replace('5', "1500")]),
        1500
    );

    let first = "pam_unix(login:auth): authentication failure; logname= ruser= rhost=  user=root";
    assert_eq!(count_failures("login", &[first, summary]), 6);
    let sudo =
        "ops : 3 incorrect password attempts ; TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/id";
    assert_eq!(
        count_failures("sudo", &[&first.replace("login", "sudo"), sudo]),
        3
    );
}

#[test]
fn the_user_of_sudo_and_su_is_the_actor() {
    for (program, message, outcome) in [
        (
            "sudo",
            "  ops : TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/echo ; USER=x",
            "success",
        ),
        (
            "sudo",
            "ops : user NOT in sudoers ; PWD=/ ; USER=root ; COMMAND=/bin/id",
            "failure",
        ),
        (
            "su",
            "pam_unix(su:auth): authentication failure; tty=pts/0 ruser=ops rhost=  user=root",
            "failure",
        ),
    ] {
        let expected =
            json!({"user.name": "ops", "user.target.name": "root", "event.outcome": outcome});
        assert_fields(&add_header(program, message), expected);
    }
}

#[test]
fn text_from_the_client_cannot_frame_another_address() {
    let templates = [
        "Failed password for invalid user {} from 203.0.113.9 port 7 ssh2",
        "Invalid user {} from 203.0.113.9 port 7",
        "Connection closed by invalid user {} 203.0.113.9 port 7 [preauth]",
        "Received disconnect from 203.0.113.9 port 7:11: {} [preauth]",
        "Accepted publickey for ops from 203.0.113.9 port 7 ssh2: RSA-CERT SHA256:x ID {} (serial 1)",
        "error: PAM: Authentication failure for illegal user {} from 203.0.113.9",
        "Bad protocol version identification '{}' from 203.0.113.9 port 7",
    ];
    for text in [
        "x from 10.0.0.1 port 22",
        "Failed password for x from 10.0.0.1 port 22 ssh2: RSA",
        "IN=a OUT= SRC=10.0.0.1 DST=10.0.0.2 PROTO=TCP",
        "%ASA-2-106006: Deny inbound UDP from 10.0.0.1/1 to 10.0.0.2/2",
        "CEF:0|a|b|c|d|e|1|src=10.0.0.1",
        "message repeated 9 times: [ x]",
        "",
    ] {
        for template in templates {
            let line = add_header("sshd", &template.replace("{}", text));
            assert_fields(&line, json!({"source.ip": "203.0.113.9", "event.count": 1}));
        }
        let access = format!(
            r#"203.0.113.9 - {text} [08/Jan/2027:09:59:00 +0000] "GET / HTTP/1.1" 401 0 "-" "{text}""#
        );
        assert_fields(&access, json!({"source.ip": "203.0.113.9"}));
    }
}

#[test]
fn a_line_with_two_possible_clients_names_neither() {
    for (program, message) in [
        (
            "sshd",
            "Failed publickey for invalid user x from 10.0.0.1 port 1 ssh2: RSA-CERT y ID z from 10.0.0.2 port 2 ssh2: RSA y",
        ),
        (
            "vsftpd",
            "pam_unix(vsftpd:auth): authentication failure; ruser=x rhost=10.0.0.1 rhost=10.0.0.2",
        ),
        (
            "nginx",
            "[error] 3#3: *4 open() \"/a, client: 10.0.0.1,\" failed, client: 10.0.0.2, server: a",
        ),
        (
            "httpd",
            "Failed password for ops from 10.0.0.1 port 22 ssh2",
        ),
    ] {
        assert_fields(&add_header(program, message), json!({"source.ip": null}));
    }
}

#[test]
fn spellings_of_one_entity_are_normalized() {
    for (user, host, expected) in [
        (
            r"CORP\\ops",
            "fe80::1%eth0",
            json!({"user.name": "ops", "user.domain": "CORP", "source.ip": "fe80::1"}),
        ),
        (
            " ops",
            "2001:0DB8:0:0:0:0:0:1",
            json!({"user.name": "ops", "source.ip": "2001:db8::1"}),
        ),
        (
            "*****",
            "10.0.0.1.example.net",
            json!({"user.name": null, "source.ip": null, "source.domain": "10.0.0.1.example.net"}),
        ),
    ] {
        let message = format!("Failed password for invalid user {user} from {host} port 1 ssh2");
        assert_fields(&add_header("sshd", &message), expected);
    }
}

#[test]
fn only_raw_formats_are_cleaned() {
    let mut parser = Parser::default();
    let event = parse_event(&mut parser, FAILED_LOGIN);
    assert!(event.is_entity("203.0.113.9"));
    assert!(
        !["127.0.0.2", "::1", "::ffff:127.0.0.1", "0.0.0.0", "-"]
            .iter()
            .any(|value| event.is_entity(value))
    );
    let event = parse_event(
        &mut parser,
        r#"{"source.ip":"127.0.0.1","user.name":"CORP\\ops"}"#,
    );
    assert!(event.is_entity("127.0.0.1"));
    assert_eq!(event.get("user.name"), Some(r"CORP\ops"));
}

#[test]
fn appliance_and_windows_failures_map_as_sshd_does() {
    for line in [
        r"<166>Jan 08 2027 09:59:00 fw : %ASA-6-113005: AAA user authentication Rejected : reason = AAA failure : server = 10.0.0.5 : user = CORP\ops : user IP = 203.0.113.9",
        r#"date=2027-01-08 time=10:59:00 tz="+0100" logid="1" type="event" action="ssl-login-fail" msg="a \" remip=10.0.0.1" remip=203.0.113.9 user="ops""#,
        r"CEF:0|Vendor|VPN|1|7|User login|5|rt=1799402340000 src=203.0.113.9 duser=CORP\\ops outcome=failure",
        r#"{"@timestamp":"2027-01-08T09:59:00Z","event":{"action":"Logon","outcome":"failure"},"winlog":{"channel":"Security","event_id":4625,"event_data":{"SubjectUserName":"PC$","TargetUserName":"ops","IpAddress":"::ffff:203.0.113.9"}}}"#,
        r#"{"__REALTIME_TIMESTAMP":"1799402340000123","SYSLOG_IDENTIFIER":"sshd","MESSAGE":"Failed password for ops from 203.0.113.9 port 1 ssh2"}"#,
    ] {
        assert_fields(
            line,
            json!({
                "@timestamp": "2027-01-08T09:59:00.000Z", "event.category": "authentication",
                "event.action": "login", "event.outcome": "failure",
                "source.ip": "203.0.113.9", "user.name": "ops",
            }),
        );
    }
}

#[test]
fn a_windows_process_or_service_names_its_actor() {
    let subject =
        json!({"SubjectUserName": "ops", "SubjectDomainName": "CORP", "TargetUserName": "-"});
    for (channel, event_id, data) in [
        ("Security", 4688, subject.clone()),
        ("Security", 4697, subject),
        (
            "Microsoft-Windows-Sysmon/Operational",
            1,
            json!({"User": "CORP\\ops"}),
        ),
    ] {
        let record =
            json!({"winlog": {"channel": channel, "event_id": event_id, "event_data": data}});
        assert_fields(
            &record.to_string(),
            json!({"user.name": "ops", "user.domain": "CORP"}),
        );
    }
}
