//! A Windows event has one time, one identity and the same fields through every shipper.

use std::collections::BTreeSet;

use hmesh_event::{Parser, ParserOptions};
use serde_json::{Value, json};

use crate::{NOW_MS, assert_fields, parse_event};

const CREATED: &str = "2027-01-08T09:59:00.1234567Z";
const CREATED_LOCALLY: &str = "2027-01-08 17:59:00 +0800";

/// Returns event 4625 with `record_id` of `computer` in each layout, as read at `read_seconds`.
fn format_failures(computer: &str, record_id: u32, read_seconds: i64) -> Vec<String> {
    let read_time = jiff::Timestamp::from_second(read_seconds)
        .unwrap()
        .to_string();
    let date = read_seconds as f64 + 0.25;
    let data = json!({"TargetUserName": "ops", "Status": "0xc000006d", "SubStatus": "0xc000006a", "IpAddress": "203.0.113.9"});
    let inserts = Vec::from_iter(
        "S-1-0-0 - - 0x0 S-1-0-0 ops CORP 0xc000006d %%2313 0xc000006a 3 NtLmSsp NTLM - - - 0 0x0 - 203.0.113.9 0".split(' '),
    );
    let data_list = Vec::from_iter(
        (data.as_object().unwrap().iter()).map(|(name, value)| json!({name: value})),
    );
    let nxlog = |time: &str, extra: Value| {
        let mut record = json!({"EventTime": time, "EventReceivedTime": read_time, "Hostname": computer, "EventID": 4625, "Channel": "Security", "RecordNumber": record_id, "Message": "text"});
        for fields in [&data, &extra] {
            (record.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
        }
        record
    };
    let winlog = json!({"event_id": "4625", "channel": "Security", "computer_name": computer, "record_id": record_id, "event_data": data});
    let records = [
        // Winlogbeat, on the machine and on an event collector, and Winlogbeat 6
        json!({"@timestamp": CREATED, "event.created": read_time, "host.name": computer, "winlog": winlog}),
        json!({"@timestamp": CREATED, "event.id": read_time, "host.name": "collector", "winlog": winlog}),
        json!({"@timestamp": CREATED, "event_id": 4625, "log_name": "Security", "computer_name": computer, "record_number": record_id.to_string(), "event_data": data}),
        // Fluent Bit's winevtlog, directly and through OTLP, and its winlog
        json!({"date": date, "EventID": 4625, "TimeCreated": CREATED_LOCALLY, "EventRecordID": record_id, "Channel": "Security", "Computer": computer, "StringInserts": inserts}),
        json!({"@timestamp": read_seconds * 1_000_000_000, "EventID": 4625, "TimeCreated": CREATED_LOCALLY, "EventRecordID": record_id, "Channel": "Security", "Computer": computer, "EventData": data, "StringInserts": inserts}),
        json!({"date": date, "EventID": 4625, "TimeGenerated": CREATED_LOCALLY, "RecordNumber": record_id, "Channel": "security", "ComputerName": computer.to_uppercase(), "StringInserts": inserts}),
        // NXLog, directly, through Logstash, and with Logstash's date filter
        nxlog("2027-01-08T10:59:00.123456+01:00", json!({})),
        nxlog(
            "2027-01-08 09:59:00",
            json!({"@timestamp": read_time.replace('Z', ".321Z"), "@version": "1"}),
        ),
        nxlog(
            "2027-01-08 17:59:00",
            json!({"@timestamp": "2027-01-08T09:59:00.000Z"}),
        ),
        // Vector, and two versions of the OpenTelemetry Collector
        json!({"timestamp": CREATED, "source_type": "windows_event_log", "host": computer, "event_id": 4625, "channel": "Security", "computer": computer, "record_id": record_id, "event_data": data}),
        json!({"system_time": CREATED, "event_id": {"id": 4625}, "channel": "Security", "computer": computer, "record_id": record_id, "event_data": data}),
        json!({"system_time": CREATED, "event_id": {"id": 4625}, "channel": "Security", "computer": computer, "record_id": record_id, "event_data": {"data": data_list}}),
    ];
    let mut lines = Vec::from_iter(records.iter().map(Value::to_string));
    lines.push(format!("<14>{read_time} relay nxlog: {}", lines[6]));
    lines
}

#[test]
fn an_event_is_its_computer_channel_record_id_and_second_through_any_shipper() {
    // Equal lines of one file count separately, unless they have an id.
    let mut parser = Parser::new(ParserOptions {
        count_equal_lines: true,
        ..ParserOptions::default()
    });
    let mut identities = BTreeSet::new();
    for (index, (computer, record_id)) in [("pc-1.corp", 0), ("pc-1.corp", 1), ("pc-2.corp", 0)]
        .into_iter()
        .enumerate()
    {
        for read_seconds in [NOW_MS / 1000, NOW_MS / 1000 + 3540] {
            for line in format_failures(computer, record_id, read_seconds) {
                let event = parse_event(&mut parser, &line);
                assert_eq!(event.time_ms, Some(NOW_MS - 60_000), "{line}");
                assert_eq!(
                    event.get_host().unwrap().to_string(),
                    computer[..4],
                    "{line}"
                );
                for (name, value) in [
                    ("event.outcome", "failure"),
                    ("source.ip", "203.0.113.9"),
                    ("user.name", "ops"),
                    ("user.exists", "true"),
                    ("winlog.event_data.Status", "0xc000006d"),
                ] {
                    assert_eq!(Vec::from_iter(event.get_all(name)), [value], "{line}");
                }
                identities.insert(Vec::from_iter(event.get_fingerprints()));
                assert_eq!(identities.len(), index + 1, "{line}");
            }
        }
    }
}

#[test]
fn string_inserts_get_the_names_of_their_event() {
    const SYSMON: &str = "Microsoft-Windows-Sysmon/Operational";
    for (channel, event_id, inserts, expected) in [
        (
            "Security",
            4624,
            "S - - 0x0 S ops CORP 0x1 3 NtLmSsp NTLM WS {0} - - 0 0x0 - 10.0.0.9 7",
            json!({"event.outcome": "success", "user.name": "ops", "source.ip": "10.0.0.9", "source.port": 7}),
        ),
        (
            "Security",
            4648,
            "S me CORP 0x0 {0} ops CORP {0} dc-1 dc-1 0x0 a.exe 10.0.0.9 7",
            json!({"winlog.event_data.TargetServerName": "dc-1", "user.name": "ops"}),
        ),
        (
            "Security",
            4688,
            r"S ops CORP 0x0 0x1 C:\a.exe %%1936 0x2 a S - - 0x0 C:\b.exe S",
            json!({"process.name": "a.exe", "process.parent.executable": r"C:\b.exe", "user.name": "ops"}),
        ),
        (
            "Security",
            4768,
            "ops CORP S krbtgt S 0x1 0x6 0xffffffff - ::ffff:10.0.0.9 7",
            json!({"event.outcome": "failure", "user.exists": "false", "source.ip": "10.0.0.9"}),
        ),
        (
            "Security",
            4771,
            "ops S krbtgt 0x1 0x18 2 10.0.0.9 7",
            json!({"event.outcome": "failure", "user.exists": "true", "source.ip": "10.0.0.9"}),
        ),
        (
            "Security",
            4776,
            "NTLM ops ws-1 0xc000006a",
            json!({"event.outcome": "failure", "user.name": "ops", "source.domain": "ws-1"}),
        ),
        (
            "Security",
            5157,
            "4 System %%14592 10.0.0.9 7 10.0.0.1 445 6",
            json!({"event.action": "deny", "source.ip": "10.0.0.9", "destination.port": 445}),
        ),
        (
            SYSMON,
            22,
            "- T {0} 4 a.example 0 - a.exe ops",
            json!({"dns.question.name": "a.example", "user.name": "ops"}),
        ),
        (
            "Application",
            4625,
            "a b",
            json!({"event.outcome": null, "winlog.event_data.SubjectUserName": null}),
        ),
    ] {
        let inserts = Vec::from_iter(inserts.split(' '));
        let record = json!({"EventID": event_id, "Channel": channel, "StringInserts": inserts});
        assert_fields(&record.to_string(), expected);
    }
}

#[test]
fn the_openssh_channel_is_parsed_through_any_shipper() {
    const CHANNEL: &str = "OpenSSH/Operational";
    let payload = "Failed password for ops from 203.0.113.9 port 4022 ssh2";
    for record in [
        json!({"winlog": {"event_id": 4, "channel": CHANNEL, "event_data": {"payload": payload}}}),
        json!({"winlog": {"event_id": 4, "channel": CHANNEL}, "message": format!("sshd: {payload}")}),
        json!({"EventID": 4, "Channel": CHANNEL, "StringInserts": ["sshd", payload]}),
        json!({"EventID": 4, "Channel": CHANNEL, "process": "sshd", "payload": payload}),
    ] {
        let expected = json!({"event.dataset": "sshd", "event.outcome": "failure", "source.ip": "203.0.113.9", "user.name": "ops"});
        assert_fields(&record.to_string(), expected);
    }
}

#[test]
fn an_application_s_event_id_and_channel_make_no_windows_event() {
    let record =
        json!({"event_id": 4625, "channel": "security", "computer": "a", "event_type": "b"});
    assert_fields(&record.to_string(), json!({"winlog.event_id": null}));
}

#[test]
fn an_event_as_xml_or_through_wazuh_is_the_one_that_winlogbeat_sends() {
    let time = "2027-01-08T09:59:00.1234567Z";
    let winlogbeat = json!({"@timestamp": time, "winlog": {
        "event_id": 4625, "channel": "Security", "computer_name": "pc-1.ship", "record_id": 7}});
    let xml = format!(
        "<Event xmlns=\"a\"><System><Provider Name=\"b\"/><EventID Qualifiers=\"0\">4625</EventID><TimeCreated SystemTime=\"{time}\"/>\
         <EventRecordID>7</EventRecordID><Channel>Security</Channel><Computer>PC-1</Computer></System><EventData>\
         <Data Name=\"TargetUserName\">a&lt;/Data&gt;&amp;b</Data><Data Name=\"Status\"/><Data Name=\"ProcessName\">C:\\a</Data>\
         <Data Name=\"IpAddress\">2001:db8::7</Data></EventData></Event>"
    );
    let wazuh = json!({"win": {
        "system": {"eventID": "4625", "channel": "Security", "computer": "PC-1", "eventRecordID": "7", "systemTime": time},
        "eventdata": {"targetUserName": "a</Data>&b", "processName": "C:\\\\a", "ipAddress": "2001:db8::7"}}});
    let alert =
        json!({"timestamp": "2027-01-08T09:59:09.000+0000", "agent": {"id": "001"}, "data": wazuh});
    for line in [
        format!("<14>Jan  8 09:59:05 collector forwarder: {xml}"),
        json!({"@timestamp": "2027-01-08T09:59:07Z", "message": xml}).to_string(),
        xml.replace("</EventData></Event>", "<Data Name=\"IpPo"),
        xml,
        format!("2027 Jan 08 09:59:08 (agent-1) 10.0.0.5->EventChannel {wazuh}"),
        alert.to_string(),
    ] {
        let expected = json!({
            "@timestamp": "2027-01-08T09:59:00.000Z", "event.outcome": "failure", "host.name": "PC-1",
            "user.name": "a</Data>&b", "source.ip": "2001:db8::7", "winlog.event_data.ProcessName": "C:\\a"});
        assert_fields(&line, expected);
        assert_eq!(
            crate::get_fingerprints(&line),
            crate::get_fingerprints(&winlogbeat.to_string())
        );
    }
}

#[test]
fn a_syslog_line_in_wazuhs_archive_is_that_line() {
    let line = format!(
        "2027 Jan 08 09:59:08 (agent-1) any->/var/log/auth.log {}",
        crate::FAILED_LOGIN
    );
    assert_fields(
        &line,
        json!({"host.name": "crane-7", "source.ip": "203.0.113.9"}),
    );
    assert_eq!(
        crate::get_fingerprints(&line),
        crate::get_fingerprints(crate::FAILED_LOGIN)
    );
}
