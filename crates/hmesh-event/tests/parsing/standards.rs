//! The forms that RFC 3164, RFC 5424 and the CEF standard permit.

use serde_json::json;

use crate::assert_fields;

const FAILURE: &str = "Failed password for ops from 203.0.113.9 port 4022 ssh2";

#[test]
fn a_space_or_a_bare_colon_ends_the_tag_of_a_known_program() {
    for tag in ["sshd ", "sshd:", "sshd: ", "sshd[41] ", "sshd[41]:"] {
        assert_fields(
            &format!("<38>Jan  8 09:59:00 crane-7 {tag}{FAILURE}"),
            json!({"host.name": "crane-7", "process.name": "sshd", "event.outcome": "failure", "message": FAILURE}),
        );
    }
    assert_fields(
        "<38>Jan  8 09:59:00 crane-7 hoist is idle",
        json!({"process.name": null, "message": "hoist is idle"}),
    );
}

#[test]
fn structured_data_ends_at_its_last_unescaped_bracket() {
    for data in ["-", "[a]", r#"[a@1 b="\"\] c" d="\\"][e f="[g\]"]"#] {
        assert_fields(
            &format!(
                "<38>1 2027-01-08T02:59:00.000999-07:00 2001:db8::7 sshd worker ID1 {data} \u{feff}{FAILURE}"
            ),
            json!({"@timestamp": "2027-01-08T09:59:00.000Z", "host.name": "2001:db8::7", "message": FAILURE}),
        );
    }
}

#[test]
fn a_nil_host_name_is_absent() {
    assert_fields(
        "<38>1 2027-01-08T09:59:00Z - - - - - CEF:0|v|p|1|7|name|3|dvchost=gate-2",
        json!({"host.name": "gate-2", "process.name": null}),
    );
}

#[test]
fn every_cef_date_format_gives_the_time() {
    for date in ["Jan 08", "Jan 08 2027"] {
        for time in ["09:59:00", "09:59:00.000"] {
            for zone in ["", " UTC", " GMT+00:00", " WET", " MSK"] {
                assert_fields(
                    &format!("CEF:0|v|p|1|7|name|3|rt={date} {time}{zone} src=203.0.113.9"),
                    json!({"@timestamp": "2027-01-08T09:59:00.000Z"}),
                );
            }
        }
    }
}

#[test]
fn cef_escapes_are_decoded() {
    assert_fields(
        r"CEF:1|v|p|1|id\=7\#1|50\% a\|b = c\\|3|msg=a|b \= c\\\nd act=log",
        json!({"event.code": "id=7#1", "cef.name": r"50% a|b = c\", "msg": "a|b = c\\\nd"}),
    );
}

#[test]
fn an_upper_case_host_name_is_no_time_zone() {
    for timestamp in ["Jan  8 09:59:00", "2027-01-08T09:59:00"] {
        assert_fields(
            &format!("{timestamp} PORT cron: text"),
            json!({"host.name": "PORT"}),
        );
    }
}

#[test]
fn content_that_starts_with_an_angle_bracket_loses_no_word() {
    for (content, expected) in [
        ("<00>hoist is idle", "hoist is idle"),
        ("<alarm id='7'>hoist</alarm>", "<alarm id='7'>hoist</alarm>"),
        ("<alarm>hoist</alarm>", "<alarm>hoist</alarm>"),
        ("<auth.info> hoist is idle", "hoist is idle"),
    ] {
        assert_fields(
            &format!("<13>Jan  8 09:59:00 crane-7 {content}"),
            json!({"host.name": "crane-7", "message": expected}),
        );
    }
    assert_fields(
        &format!("<13>Jan  8 09:59:00 crane-7 <038>sshd[41]: {FAILURE}"),
        json!({"process.name": "sshd", "event.outcome": "failure"}),
    );
}

#[test]
fn an_aggregated_cef_line_stands_for_cnt_events() {
    for (extension, expected) in [
        ("cnt=7", 7),
        ("type=2 cnt=7", 1),
        ("cnt=0", 1),
        ("cnt=-3", 1),
        ("", 1),
    ] {
        assert_fields(
            &format!("CEF:0|v|p|1|7|Login failed|3|{extension}"),
            json!({"event.count": expected}),
        );
    }
}

#[test]
fn a_custom_ipv6_field_is_an_endpoint_only_if_its_label_says_so() {
    for (extension, expected) in [
        (
            "c6a2Label=Source IPv6 Address c6a3Label=Destination IPv6 Address",
            json!({"source.ip": "2001:db8::9", "destination.ip": "2001:db8::2"}),
        ),
        (
            "c6a2Label=Next hop",
            json!({"source.ip": null, "destination.ip": null}),
        ),
        (
            "c6a2Label=Source IPv6 Address src=203.0.113.9",
            json!({"source.ip": "203.0.113.9"}),
        ),
    ] {
        assert_fields(
            &format!("CEF:0|v|p|1|7|name|3|c6a2=2001:DB8::9 c6a3=2001:db8::2 {extension}"),
            expected,
        );
    }
}

#[test]
fn a_cef_correlation_event_is_no_login_or_firewall_action() {
    let format_line = |vendor: &str, name: &str, kind: u8| {
        format!("CEF:0|{vendor}|a|1|1|{name}|5|type={kind} src=203.0.113.9 dpt=22 act=deny")
    };
    for (name, action) in [("Failed logins", "login"), ("Scan", "deny")] {
        assert_fields(
            &format_line("Vendor", name, 0),
            json!({"event.action": action}),
        );
        assert_fields(
            &format_line("Vendor", name, 2),
            json!({"event.action": null, "event.outcome": null, "source.ip": "203.0.113.9"}),
        );
        assert_fields(
            &format_line("hmesh", name, 2),
            json!({"event.action": null, "source.ip": null, "src": "203.0.113.9"}),
        );
    }
}
