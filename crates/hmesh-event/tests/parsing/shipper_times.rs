//! The times and zones that shippers add to a line or a record.

use hmesh_event::{Parser, ParserOptions, TimeZone};
use serde_json::{Value, json};

use crate::{FAILED_LOGIN, NOW_MS, assert_fields, parse_event};

/// The time of [`FAILED_LOGIN`].
const LOGIN_MS: i64 = NOW_MS - 60_000;
const MESSAGE: &str = "Failed password for ops from 203.0.113.9 port 4022 ssh2";

fn get_identity(line: &str, time_zone: &str) -> (Option<i64>, Vec<u32>) {
    let mut parser = Parser::new(ParserOptions {
        time_zone: TimeZone::get(time_zone).unwrap(),
        ..ParserOptions::default()
    });
    let event = parse_event(&mut parser, line);
    (event.time_ms, event.get_fingerprints().collect())
}

#[test]
fn a_stated_zone_or_time_wins_over_the_zone_of_the_input() {
    const TIME: &str = "2027-01-08T09:59:00.000Z";
    const LOCAL_TIME: &str = "2027-01-08T17:59:00+08:00";
    const READ_TIME: &str = "2027-01-08T12:34:56.789Z";
    let line = FAILED_LOGIN.replace("09:59", "17:59");
    let (read_date, login_ns) = (1_799_411_696.789, LOGIN_MS * 1_000_000);
    for envelope in [
        // Filebeat's add_locale, a module's zone, and its syslog input
        json!({"@timestamp": READ_TIME, "event": {"timezone": "+08:00"}, "log.offset": 0, "message": line}),
        json!({"@timestamp": READ_TIME, "event.timezone": "Asia/Singapore", "message": line}),
        json!({"@timestamp": TIME, "log.syslog": {"appname": "sshd", "procid": "41"}, "event.original": line, "message": MESSAGE}),
        // Logstash's syslog input, with and without ECS
        json!({"@timestamp": TIME, "process": {"name": "sshd", "pid": 41}, "event.original": format!("<38>{line}\n"), "message": MESSAGE}),
        json!({"@timestamp": TIME, "timestamp": "Jan  8 17:59:00", "program": "sshd", "pid": "41", "message": MESSAGE}),
        // An OTLP record's own time
        json!({"@timestamp": login_ns, "message": line}),
        json!({"@timestamp": login_ns + 1_250_000_000, "message": line}),
        // Vector's syslog and journald sources
        json!({"timestamp": TIME, "source_type": "syslog", "appname": "sshd", "procid": 41, "message": MESSAGE}),
        json!({"timestamp": READ_TIME, "source_type": "journald", "_SOURCE_REALTIME_TIMESTAMP": (login_ns / 1000).to_string(), "SYSLOG_IDENTIFIER": "sshd", "_PID": "41", "message": MESSAGE}),
        // Fluent Bit's syslog parser, and its systemd input with renamed fields
        json!({"date": 1_799_402_340.0, "time": "Jan  8 17:59:00", "ident": "sshd", "pid": "41", "message": MESSAGE}),
        json!({"date": read_date, "source_realtime_timestamp": (login_ns / 1000).to_string(), "syslog_identifier": "sshd", "pid": "41", "message": MESSAGE}),
        // rsyslog's jsonmesg, and a template of it through Logstash
        json!({"timereported": LOCAL_TIME, "timegenerated": READ_TIME, "programname": "sshd", "procid": "41", "msg": format!(" {MESSAGE}")}),
        json!({"@timestamp": READ_TIME, "timereported": LOCAL_TIME, "syslogtag": "sshd[41]:", "message": MESSAGE}),
        // syslog-ng, through Logstash and with its offset
        json!({"@timestamp": READ_TIME, "ISODATE": LOCAL_TIME, "PROGRAM": "sshd", "PID": "41", "MESSAGE": MESSAGE}),
        json!({"DATE": "Jan  8 17:59:00", "TZOFFSET": "+08:00", "PROGRAM": "sshd", "PID": "41", "MESSAGE": MESSAGE}),
        // NXLog's parse_syslog, through Logstash
        json!({"@timestamp": READ_TIME, "EventTime": LOCAL_TIME, "SourceModuleName": "in", "SourceName": "sshd", "ProcessID": 41, "Message": MESSAGE}),
    ] {
        for time_zone in ["UTC", "America/Lima", "Asia/Singapore"] {
            let actual = get_identity(&envelope.to_string(), time_zone);
            assert_eq!(actual, get_identity(FAILED_LOGIN, "UTC"), "{envelope}");
        }
    }
}

#[test]
fn a_time_of_reading_or_an_unknown_zone_leaves_the_zone_of_the_input() {
    let hour_later = "2027-01-08T10:59:00.000Z";
    for envelope in [
        json!({"@timestamp": hour_later, "log.offset": 0, "message": FAILED_LOGIN}),
        json!({"date": 1_799_405_940.0, "log": FAILED_LOGIN}),
        json!({"timestamp": hour_later, "source_type": "file", "message": FAILED_LOGIN}),
        json!({"@timestamp": (LOGIN_MS + 3_700_000) * 1_000_000, "message": FAILED_LOGIN}),
        json!({"@timestamp": (LOGIN_MS + 86_400_000) * 1_000_000, "message": FAILED_LOGIN}),
        json!({"otlp.observed_time": (LOGIN_MS + 3_600_000) * 1_000_000, "message": FAILED_LOGIN}),
        json!({"event.timezone": "IST", "message": FAILED_LOGIN}),
        json!({"event.timezone": "../No/Zone", "message": FAILED_LOGIN}),
    ] {
        let actual = get_identity(&envelope.to_string(), "UTC");
        assert_eq!(actual, get_identity(FAILED_LOGIN, "UTC"), "{envelope}");
    }
}

#[test]
fn a_stated_zone_applies_to_no_other_line_and_to_no_timestamp_with_an_offset() {
    let mut parser = Parser::default();
    let dated_line = FAILED_LOGIN.replace("Jan  8 09:59:00", "2027-01-08T09:59:00Z");
    for (line, expected_ms) in [
        (
            json!({"event.timezone": "-01:30", "message": FAILED_LOGIN}).to_string(),
            LOGIN_MS + 5_400_000,
        ),
        (FAILED_LOGIN.into(), LOGIN_MS),
        (
            json!({"event.timezone": "-01:30", "message": dated_line}).to_string(),
            LOGIN_MS,
        ),
    ] {
        assert_eq!(parse_event(&mut parser, &line).time_ms, Some(expected_ms));
    }
}

#[test]
fn an_input_zone_that_agrees_with_the_offset_dates_a_line_from_before_summer_time() {
    let line = FAILED_LOGIN.replace("Jan  8", "Mar 27");
    let envelope =
        json!({"@timestamp": "2027-03-29T09:00:00Z", "event.timezone": "+02:00", "message": line});
    let expected: jiff::Timestamp = "2027-03-27T08:59:00Z".parse().unwrap();
    let (time_ms, _) = get_identity(&envelope.to_string(), "Europe/Oslo");
    assert_eq!(time_ms, Some(expected.as_millisecond()));
}

#[test]
fn a_record_with_a_time_of_its_own_is_the_same_event_whenever_it_is_read() {
    const TIME: &str = "2027-01-08T09:59:00.250Z";
    let records = [
        json!({"@timestamp": TIME, "source.ip": "203.0.113.9"}),
        json!({"time": TIME, "action": "login_failed"}),
        json!({"ts": 1_799_402_340.25, "_path": "conn", "id.orig_h": "203.0.113.9"}),
        json!({"time_iso8601": TIME, "remote_addr": "203.0.113.9", "request": "GET / HTTP/1.1"}),
        json!({"timestamp": TIME, "event_type": "flow", "src_ip": "203.0.113.9"}),
    ];
    let read_record = |record: &Value, name: &str, time: Value| {
        let mut record = record.clone();
        record[name] = time;
        if name == "timestamp" {
            record["source_type"] = "file".into();
        }
        get_identity(&record.to_string(), "UTC")
    };
    let times = ["2027-01-08T10:00:00.000001Z", "2027-01-08T11:22:33.444555Z"].map(Value::from);
    for (name, times, records) in [
        (
            "date",
            [1_799_402_400.5, 1_799_407_353.444].map(Value::from),
            &records[..],
        ),
        ("date", times.clone(), &records[..]),
        ("timestamp", times.clone(), &records[..4]),
        ("@timestamp", times, &records[2..]),
    ] {
        for record in records {
            let [first, second] = times.clone().map(|time| read_record(record, name, time));
            assert_eq!(first.0, Some(LOGIN_MS + 250), "{name} {record}");
            assert_eq!(first, second, "{name} {record}");
        }
    }
}

#[test]
fn an_application_s_time_wins_over_the_timestamp_that_filebeat_or_logstash_adds() {
    let read_record = |marker: &str, read_time: &str| {
        let record = json!({"@timestamp": read_time, marker: 1, "time": "2027-01-08T09:59:00Z", "action": "a"});
        get_identity(&record.to_string(), "UTC")
    };
    for marker in ["log.offset", "@version"] {
        let identity = read_record(marker, "2027-01-08T10:00:00Z");
        assert_eq!(identity.0, Some(LOGIN_MS));
        assert_eq!(identity, read_record(marker, "2027-01-08T11:00:00Z"));
    }
    assert_eq!(read_record("other", "2027-01-08T10:00:00Z").0, Some(NOW_MS));
}

#[test]
fn a_decoded_cef_record_is_classified_with_or_without_its_line() {
    let line = "CEF:0|Acme|Gate|1|100|Packet|5|act=Drop src=203.0.113.9 dst=10.0.0.1 dpt=22 cnt=3";
    let mut record = json!({
        "@timestamp": "2027-01-08T09:59:00Z", "event.action": "Drop", "message": "Packet",
        "source.ip": "203.0.113.9", "destination": {"ip": "10.0.0.1", "port": 22},
        "cef": {"name": "Packet", "extensions": {"baseEventCount": 3}},
    });
    let expected = json!({"event.action": "deny", "event.category": "network", "source.ip": "203.0.113.9", "destination.port": 22, "event.count": 3});
    assert_fields(&record.to_string(), expected.clone());
    record["event.original"] = line.into();
    assert_fields(&record.to_string(), expected);
    assert_eq!(
        get_identity(&record.to_string(), "UTC"),
        get_identity(&format!("Jan  8 09:59:00 fw {line}"), "UTC")
    );
    // A pipeline that has classified the record is trusted.
    record["event.category"] = "network".into();
    assert_fields(&record.to_string(), json!({"event.action": "Drop"}));
}

#[test]
fn the_unset_clock_of_a_cisco_device_yields_to_the_relay_or_the_receipt_unless_it_agrees() {
    let format_line = |header: &str, time: &str| {
        format!(
            "{header}88: {time}: %SEC_LOGIN-4-LOGIN_FAILED: Login failed [user: a] [Source: 10.0.0.9]"
        )
    };
    for header in ["2027-01-08T10:00:00Z sw-7 ", "<188>"] {
        for (time, expected_ms) in [
            ("*Mar  1 04:10:00.100", NOW_MS),
            ("*Jan  8 09:59:58.100", NOW_MS - 2000),
            (".Jan  8 09:00:00.100", NOW_MS - 3_600_000),
            ("Jan  8 09:00:00.100", NOW_MS - 3_600_000),
        ] {
            let (mut parser, line) = (Parser::default(), format_line(header, time));
            let mut event = parse_event(&mut parser, &line);
            event.set_receipt_time(NOW_MS);
            assert_eq!(event.time_ms, Some(expected_ms), "{line}");
        }
    }
}
