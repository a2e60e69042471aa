//! Raw lines inside JSON, and JSON inside syslog.

use serde_json::json;

use crate::{FAILED_LOGIN, assert_fields, get_fingerprints};

const MESSAGE: &str = "Failed password for ops from 203.0.113.9 port 1 ssh2";

#[test]
fn a_wrapped_line_keeps_its_own_time_host_and_identity() {
    let envelope = json!({"@timestamp": "2027-01-09T00:00:00Z", "host": {"name": "relay"}, "site": "quay", "message": FAILED_LOGIN}).to_string();
    assert_fields(
        &envelope,
        json!({"@timestamp": "2027-01-08T09:59:00.000Z", "host.name": "crane-7", "source.ip": "203.0.113.9", "site": "quay"}),
    );
    assert_eq!(get_fingerprints(&envelope), get_fingerprints(FAILED_LOGIN));
}

#[test]
fn the_envelope_supplies_what_the_line_lacks() {
    for envelope in [
        json!({"timestamp": "2020-01-08T09:59:00Z", "hostname": "crane-7", "appname": "sshd", "message": MESSAGE}),
        json!({"date": 1578477999.5, "log": format!("{FAILED_LOGIN}\n")}),
        json!({"__REALTIME_TIMESTAMP": "1578477540000000", "_HOSTNAME": "crane-7", "_COMM": "sshd", "MESSAGE": MESSAGE.as_bytes()}),
    ] {
        assert_fields(
            &envelope.to_string(),
            json!({"@timestamp": "2020-01-08T09:59:00.000Z", "host.name": "crane-7", "user.name": "ops"}),
        );
    }
}

#[test]
fn the_message_of_an_ecs_document_is_not_parsed() {
    let time = "2027-01-08T10:00:00.000Z";
    for document in [
        json!({"@timestamp": time, "event": {"category": "authentication"}, "message": FAILED_LOGIN}),
        json!({"@timestamp": time, "message": "2001-01-01 00:00:00 backup started"}),
    ] {
        assert_fields(
            &document.to_string(),
            json!({"@timestamp": time, "source.ip": null, "host.name": null}),
        );
    }
}

#[test]
fn a_json_record_is_recognised_inside_syslog_and_inside_an_envelope() {
    let record = r#"{"timestamp":"2027-01-08T09:00:00Z","event_type":"alert","src_ip":"10.0.0.9","alert":{"signature_id":7}}"#;
    for line in [
        format!("Jan  8 09:59:00 tap suricata[1]: {record}"),
        json!({"host.name": "tap", "message": record}).to_string(),
    ] {
        assert_fields(
            &line,
            json!({"@timestamp": "2027-01-08T09:00:00.000Z", "host.name": "tap", "rule.id": 7, "source.ip": "10.0.0.9"}),
        );
    }
}

#[test]
fn a_duration_named_time_does_not_override_the_syslog_header() {
    assert_fields(
        r#"Jan  8 09:59:00 web app: {"time":12}"#,
        json!({"@timestamp": "2027-01-08T09:59:00.000Z"}),
    );
}

#[test]
fn a_line_whose_header_a_shipper_has_parsed_equals_the_raw_line() {
    let (time, message) = (
        "2027-01-08T09:59:00Z",
        FAILED_LOGIN.split_once(": ").unwrap().1,
    );
    for envelope in [
        json!({"@timestamp": time, "host.name": "relay", "hostname": "crane-7", "process": {"program": "sshd", "pid": 41}, "message": message}),
        json!({"@timestamp": time, "hostname": "crane-7", "appname": "sshd", "proc_id": "41", "message": message}),
        json!({"@timestamp": time, "message": message, "event.original": FAILED_LOGIN}),
    ] {
        let line = envelope.to_string();
        assert_eq!(
            get_fingerprints(&line),
            get_fingerprints(FAILED_LOGIN),
            "{line}"
        );
        assert_fields(&line, json!({"host.name": "crane-7"}));
    }
}

#[test]
fn a_json_record_is_recognised_inside_a_journal_entry_and_nested_wrappers() {
    let document = r#"{"@timestamp":"2027-01-08T09:00:00Z","source.ip":"10.0.0.9"}"#;
    for envelope in [
        json!({"__REALTIME_TIMESTAMP": "1799402340000000", "MESSAGE": document}),
        json!({"message": document}),
        json!({"message": format!("Jan  8 09:59:00 tap app[1]: {document}")}),
    ] {
        assert_fields(&envelope.to_string(), json!({"source.ip": "10.0.0.9"}));
    }
}

#[test]
fn a_repeat_summary_applies_only_to_its_own_file_and_sender() {
    let summary = "Jan  8 09:59:30 crane-7 syslogd: last message repeated 20 times";
    let wrap_line = |path, line| json!({"log.file.path": path, "message": line}).to_string();
    for (first, second, second_sender, expected_count) in [
        (wrap_line("a", FAILED_LOGIN), wrap_line("a", summary), 0, 20),
        (wrap_line("a", FAILED_LOGIN), wrap_line("b", summary), 0, 1),
        (FAILED_LOGIN.into(), summary.into(), 1, 1),
    ] {
        let mut parser = hmesh_event::Parser::default();
        crate::parse_event(&mut parser, &first);
        parser.set_sender(second_sender);
        assert_eq!(
            crate::parse_event(&mut parser, &second).repeat_count,
            expected_count
        );
    }
}

#[test]
fn an_unrecognised_original_line_does_not_hide_the_message() {
    let original = "Jan  8 09:59:00 crane-7 wrapper[1]: some text";
    let line = json!({"event.original": original, "message": crate::FAILED_LOGIN});
    assert_fields(&line.to_string(), json!({"source.ip": "203.0.113.9"}));
}

#[test]
fn a_syslog_ng_envelope_has_the_time_of_its_line() {
    let message = FAILED_LOGIN.split_once(": ").unwrap().1;
    for mut envelope in [
        json!({"DATE": "Jan  8 09:59:00"}),
        json!({"DATE": "Jan  8 10:59:00", "ISODATE": "2027-01-08T10:59:00+01:00"}),
    ] {
        for (name, value) in [("PROGRAM", "sshd"), ("PID", "41"), ("MESSAGE", message)] {
            envelope[name] = value.into();
        }
        let line = envelope.to_string();
        assert_fields(&line, json!({"@timestamp": "2027-01-08T09:59:00.000Z"}));
        assert_eq!(get_fingerprints(&line), get_fingerprints(FAILED_LOGIN));
    }
    // An application's `DATE` may mean anything.
    assert_fields(
        r#"Jan  8 09:59:00 web app: {"DATE":"2020-01-01 00:00:00"}"#,
        json!({"@timestamp": "2027-01-08T09:59:00.000Z"}),
    );
}

#[test]
fn the_message_of_a_wrapped_line_is_that_of_the_bare_line() {
    for line in [FAILED_LOGIN, "Jan  8 09:59:00 web app[7]: Error: no disk"] {
        let expected = json!({"message": line.split_once(": ").unwrap().1});
        assert_fields(line, expected.clone());
        for envelope in [json!({"message": line}), json!({"log": line})] {
            assert_fields(&envelope.to_string(), expected.clone());
        }
    }
    // A shipper that states the tag has removed the header.
    for message in ["Error: no disk", "2027-01-08 09:59:00 no disk"] {
        let envelope = json!({"appname": "app", "message": message});
        assert_fields(&envelope.to_string(), json!({"message": message}));
    }
}

#[test]
fn documents_with_a_tag_and_an_event_id_are_separate_events_of_one_stream() {
    let mut parser = hmesh_event::Parser::default();
    let mut get_fingerprint = |number: u32, has_id: bool| {
        let time = format!("2027-01-08T09:59:00.{number}Z");
        let mut document =
            json!({"@timestamp": time, "appname": "portal", "message": "Login failed"});
        if has_id {
            document["event.id"] = number.into();
        }
        Vec::from_iter(crate::parse_event(&mut parser, &document.to_string()).get_fingerprints())
    };
    let [first, second, third, resent] = [1, 2, 3, 3].map(|number| get_fingerprint(number, true));
    assert!(first != second && second != third && third != first);
    assert_eq!(resent, first, "a resent event takes no new number");
    assert_eq!(get_fingerprint(4, false), first);
}
