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

fn get_identity(line: &str) -> (Option<i64>, Vec<u32>) {
    let time_ms = crate::parse_event(&mut hmesh_event::Parser::default(), line).time_ms;
    (time_ms, get_fingerprints(line))
}

#[test]
fn an_application_event_with_a_tag_field_is_no_envelope() {
    let raw_identity = get_identity("Jan  8 09:59:00 web portal: Login failed");
    for (mut document, is_envelope) in [
        (json!({"appname": "portal", "event.id": "7"}), false),
        (json!({"appname": "portal", "level": "WARN"}), false),
        (json!({"ident": "portal", "logger_name": "Login"}), false),
        (json!({"ident": "portal", "site": "quay"}), true),
        (
            json!({"appname": "portal", "level": "warn", "facility": "user"}),
            true,
        ),
        (
            json!({"ident": "portal", "event.id": "7", "pri": "13"}),
            true,
        ),
        (
            json!({"log.syslog.appname": "portal", "event.id": "7"}),
            true,
        ),
        (json!({"programname": "portal", "level": "warn"}), true),
    ] {
        document["@timestamp"] = "2027-01-08T09:59:00.250Z".into();
        document["message"] = "Login failed".into();
        let line = document.to_string();
        assert_eq!(get_identity(&line) == raw_identity, is_envelope, "{line}");
        assert_fields(&line, json!({"process.name": "portal"}));
    }
    let line = json!({"@timestamp": "2027-01-08T09:59:00.250Z", "appname": "sshd", "pid": 41, "level": "info", "message": FAILED_LOGIN.split_once(": ").unwrap().1});
    assert_eq!(get_identity(&line.to_string()), get_identity(FAILED_LOGIN));
}

/// Returns envelopes of Filebeat, Docker, Vector and OTLP around `line`.
fn wrap_shipped_line(line: &str, read_time: &str, offset: u32) -> [String; 4] {
    [
        json!({"@timestamp": read_time, "agent.id": "a", "log.file.path": "/a", "log.offset": offset, "message": line}),
        json!({"time": read_time, "stream": "stdout", "log": format!("{line}\n")}),
        json!({"timestamp": read_time, "source_type": "file", "message": line}),
        json!({"@timestamp": read_time, hmesh_event::JSON_BODY_FIELD: true, "message": line}),
    ]
    .map(|envelope| envelope.to_string())
}

#[test]
fn a_shipped_json_line_has_the_fields_and_the_identity_of_the_bare_line() {
    for time in ["2027-01-08T09:00:00.250Z", "2027-01-08T09:59:00Z"] {
        let line = json!({"time": time, "action": "login_failed"}).to_string();
        for envelope in wrap_shipped_line(&line, "2027-01-08T09:59:00.500Z", 0) {
            assert_fields(&envelope, json!({"action": "login_failed"}));
            assert_eq!(get_identity(&envelope), get_identity(&line), "{envelope}");
        }
        // An application may log a payload, which is not its event.
        let event = json!({"@timestamp": time, "action": "received", "message": line});
        assert_fields(&event.to_string(), json!({"action": "received"}));
    }
}

#[test]
fn a_shipped_json_line_without_a_time_keeps_the_identity_of_its_envelope() {
    let [first, second] = ["2027-01-08T09:59:00.100Z", "2027-01-08T09:59:00.200Z"]
        .map(|time| wrap_shipped_line(r#"{"action":"login_failed"}"#, time, 0));
    for (first, second) in first.iter().zip(&second) {
        assert_fields(
            first,
            json!({"action": "login_failed", "@timestamp": "2027-01-08T09:59:00.100Z"}),
        );
        assert_ne!(get_fingerprints(first), get_fingerprints(second));
    }
}

#[test]
fn equal_ecs_lines_without_a_time_or_an_id_are_as_many_events_as_their_envelopes() {
    for envelope in [
        json!({hmesh_event::JSON_BODY_FIELD: true}),
        json!({"log.offset": 7, "log.file.path": "/a"}),
    ] {
        for (id, is_distinct) in [("", true), ("a", false)] {
            let [first, second] = ["100", "200"].map(|fraction| {
                let mut envelope = envelope.clone();
                envelope["@timestamp"] = format!("2027-01-08T09:59:00.{fraction}Z").into();
                envelope["message"] = json!({"source.ip": "192.0.2.1", "event.id": id})
                    .to_string()
                    .into();
                assert_fields(&envelope.to_string(), json!({"source.ip": "192.0.2.1"}));
                let (mut parser, line) = (hmesh_event::Parser::default(), envelope.to_string());
                // Equal marks would pair the two events.
                assert_eq!(
                    crate::parse_event(&mut parser, &line)
                        .iter_former_identities()
                        .count(),
                    0
                );
                get_fingerprints(&line)
            });
            assert_eq!(
                first != second,
                is_distinct,
                "{envelope} with the id {id:?}"
            );
        }
    }
}

#[test]
fn equal_json_lines_at_two_offsets_count_as_in_their_file() {
    let line = r#"{"time":"2027-01-08T09:00:00Z","action":"login_failed"}"#;
    let list_fingerprints = |count_equal_lines, lines: &[&str]| {
        let mut parser = hmesh_event::Parser::new(hmesh_event::ParserOptions {
            count_equal_lines,
            ..Default::default()
        });
        let get_first = |line: &&str| {
            crate::parse_event(&mut parser, line)
                .get_fingerprints()
                .next()
        };
        Vec::from_iter(lines.iter().map(get_first))
    };
    let [[first, ..], [second, ..]] =
        [0, 60].map(|offset| wrap_shipped_line(line, "2027-01-08T09:59:00Z", offset));
    let expected = list_fingerprints(true, &[line, line]);
    assert_eq!(
        list_fingerprints(false, &[&first, &second, &second]),
        [expected[0], expected[1], expected[0]]
    );
}

#[test]
fn equal_json_lines_of_a_container_count_as_in_a_plain_file() {
    const LINE: &str = r#"{"time":"2027-01-08T09:00:00Z","action":"login_failed"}"#;
    let count_in_file = |wrap_line: fn(&str) -> String| {
        let mut parser = hmesh_event::Parser::new(hmesh_event::ParserOptions {
            count_equal_lines: true,
            ..Default::default()
        });
        let fingerprints = ["2027-01-08T09:00:00.1Z", "2027-01-08T09:00:00.2Z"].map(|time| {
            crate::parse_event(&mut parser, &wrap_line(time))
                .get_fingerprints()
                .next()
        });
        std::collections::BTreeSet::from(fingerprints).len()
    };
    assert_eq!(
        count_in_file(|time| wrap_shipped_line(LINE, time, 0)[1].clone()),
        2
    );
    assert_eq!(count_in_file(|time| format!("{time} stdout F {LINE}")), 2);
    // A shipper may read one line twice, and a relay may receive it twice.
    assert_eq!(
        count_in_file(|time| wrap_shipped_line(LINE, time, 0)[0].clone()),
        1
    );
    assert_eq!(
        count_in_file(|time| format!("{time} node-1 pod: 2027-01-08T09:00:00Z stdout F {LINE}")),
        1
    );
    assert_eq!(
        count_in_file(|time| {
            let line = format!("2027-01-08T09:00:00Z stdout F {LINE}");
            wrap_shipped_line(&line, time, 0)[0].clone()
        }),
        1
    );
}

#[test]
fn a_shipped_kubernetes_json_line_equals_the_line_in_its_file() {
    for document in [
        json!({"time": "2027-01-08T09:00:00.250Z", "action": "login_failed"}),
        json!({"action": "login_failed"}),
    ] {
        let line = format!("2027-01-08T09:00:01.100000001Z stdout F {document}");
        let read_time = "2027-01-08T09:59:00.500Z";
        let unmarked = json!({"@timestamp": read_time, "message": line}).to_string();
        for envelope in wrap_shipped_line(&line, read_time, 0)
            .iter()
            .chain([&unmarked])
        {
            assert_fields(envelope, json!({"action": "login_failed"}));
            assert_eq!(get_identity(envelope), get_identity(&line), "{envelope}");
        }
    }
}

#[test]
fn text_after_a_timestamp_and_two_words_selects_no_format() {
    for prefix in [
        "2027/01/08 09:59:00",
        "2027-01-08T09:59:00+00:00",
        "Jan  8 09:59:00 web portal[812]: 2027/01/08 09:59:00",
    ] {
        for text in [
            "CEF:0|a|b|1|1|login failed|5|src=203.0.113.9 cnt=9",
            r#"{"source":{"ip":"203.0.113.9"}}"#,
            r#"sshd[1]: Failed password for ops from 203.0.113.9 port 1 ssh2"#,
        ] {
            assert_fields(
                &format!("{prefix} unknown user {text}"),
                json!({"source.ip": null}),
            );
        }
    }
    let message = r#"login_failed {"user":{"name":"ops"}}"#;
    assert_fields(
        &format!("2027-01-08T09:59:00Z WARN {message}"),
        json!({"message": message}),
    );
}

#[test]
fn a_rounded_time_with_an_exponent_overrides_no_other_time() {
    for name in ["time", "timestamp", "date"] {
        let line = format!(r#"{{"ts":1.79952e+09,"{name}":"2027-01-08T09:59:00Z"}}"#);
        assert_fields(&line, json!({"@timestamp": "2027-01-08T09:59:00.000Z"}));
    }
}

#[test]
fn a_time_field_may_have_an_exponent() {
    let parse_time = |number: &str| {
        let line = format!(r#"{{"ts":{number},"msg":"denied"}}"#);
        crate::parse_event(&mut hmesh_event::Parser::default(), &line).time_ms
    };
    assert_eq!(parse_time("1790000000.25"), Some(1_790_000_000_250));
    for duration in ["1.5e-05", "2e+08", "1e999", "12.5"] {
        assert_eq!(parse_time(duration), None, "{duration}");
    }
    assert_eq!(
        ["1.79e+09", "1.79000000025E9", "1.79e+12"].map(parse_time),
        [0, 250, 0].map(|fraction_ms| Some(1_790_000_000_000 + fraction_ms)),
        "a time with an exponent is ignored"
    );
}

#[test]
fn the_original_json_of_a_pipeline_s_document_overrides_no_field() {
    let original = json!({"time": "2027-01-08T11:59:00", "client": "192.0.2.1:4711"}).to_string();
    let expected = json!({"@timestamp": "2027-01-08T09:59:00.000Z", "client": "192.0.2.1"});
    for message in [original.as_str(), "Login failed"] {
        let mut document = expected.clone();
        document["log.file.path"] = "/a".into();
        document["event.original"] = original.as_str().into();
        document["message"] = message.into();
        assert_fields(&document.to_string(), expected.clone());
    }
}

#[test]
fn a_kubernetes_json_line_is_unwrapped_from_logstash_and_fluentd() {
    let text = r#"2027-01-08T09:00:00Z stdout F {"action":"login_failed"}"#;
    for mut document in [
        json!({"@version": "1", "event": {"original": text}, "log": {"file": {"path": "/a"}}}),
        json!({"@version": "1", "path": "/a", "host": "web", "tags": ["a"], "type": "pod"}),
        json!({"tag": "kubernetes.a"}),
    ] {
        document["@timestamp"] = "2027-01-08T09:00:05Z".into();
        document["message"] = text.into();
        assert_fields(&document.to_string(), json!({"action": "login_failed"}));
    }
}

#[test]
fn a_kubernetes_json_line_is_unwrapped_from_filebeat_through_logstash() {
    let text = r#"2027-01-08T09:00:00Z stdout F {"action":"login_failed"}"#;
    let envelope = json!({
        "@timestamp": "2027-01-08T09:00:05Z",
        "@version": "1",
        "message": text,
        "event.original": text,
        "agent": {"id": "x", "type": "filebeat"},
        "data_stream": {"type": "logs"},
        "ecs": {"version": "8.0.0"},
        "host": {"name": "web", "os": {"type": "linux"}},
        "input": {"type": "filestream"},
        "log": {"file": {"path": "/a", "inode": "7"}, "offset": 5},
    });
    assert_fields(&envelope.to_string(), json!({"action": "login_failed"}));
    // Each of these shows that `message` is a field of an application's object.
    let original = json!({"message": text, "agent": {"id": "x"}}).to_string();
    for (name, value) in [
        ("client", "192.0.2.1"),
        ("log.level", "warn"),
        ("log.logger", "login"),
        ("input.user", "ops"),
        ("event.original", &original),
    ] {
        let mut document = envelope.clone();
        document[name] = value.into();
        assert_fields(&document.to_string(), json!({"action": null}));
    }
}

#[test]
fn a_message_with_the_kubernetes_prefix_overrides_no_field_of_an_application() {
    let text = r#"2027-01-08T09:00:00Z stdout F {"client":"203.0.113.9","role":"admin"}"#;
    let time = "2027-01-08T09:59:00.000Z";
    for mut document in [
        json!({}),
        json!({"level": "warn", "host": "web"}),
        json!({"log.file.path": "/a", "event.original": text}),
    ] {
        for (name, value) in [
            ("@timestamp", time),
            ("client", "192.0.2.1"),
            ("message", text),
        ] {
            document[name] = value.into();
        }
        assert_fields(
            &document.to_string(),
            json!({"@timestamp": time, "client": "192.0.2.1", "message": text, "role": null}),
        );
    }
}
