//! RELP, syslog and followed files.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};

use hmesh_cluster::wait_until;
use hmesh_event::MAX_LINE_BYTES;
use hmesh_ingest::config::InputKind;
use jiff::Timestamp;

use super::{
    ADDRESS, NODE, build_file_input, build_listener, format_failure, format_failure_at,
    start_single_node,
};
use crate::harness::{Fleet, RECOVERY_TIMEOUT};

#[test]
fn a_message_acknowledged_over_relp_survives_a_kill() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let exchange_frames = |frames: &[(&str, &str)]| {
        let mut client = TcpStream::connect(fleet.get_input_address(InputKind::Relp)).unwrap();
        let encode_frame = |((command, data), number): (&(&str, &str), u32)| {
            format!("{number} {command} {} {data}\n", data.len())
        };
        client
            .write_all(String::from_iter(frames.iter().zip(1..).map(encode_frame)).as_bytes())
            .unwrap();
        let mut responses = String::new();
        client.read_to_string(&mut responses).unwrap();
        responses
    };
    assert_eq!(exchange_frames(&[("syslog", &format_failure(1))]), "");
    let responses = exchange_frames(&[
        ("open", "relp_version=0\ncommands=syslog"),
        ("syslog", "no timestamp"),
        ("syslog", &format!("<38>{}", format_failure(2))),
        ("close", ""),
    ]);
    assert!(
        responses.starts_with("1 rsp 57 200 OK\nrelp_version=0\n"),
        "{responses}"
    );
    assert!(
        responses.ends_with("\n2 rsp 6 200 OK\n3 rsp 6 200 OK\n4 rsp 0\n0 serverclose 0\n"),
        "{responses}"
    );
    fleet.restart_node(|_| {});
    fleet.wait_for_score(1);
}

#[test]
fn a_zeek_header_applies_after_a_reconnection_and_a_restart() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let send_lines = |lines: &[&str]| {
        let mut client = TcpStream::connect(fleet.get_input_address(InputKind::Relp)).unwrap();
        writeln!(client, "1 open 14 relp_version=1").unwrap();
        for (line, number) in lines.iter().zip(2..) {
            let message = format!("<38>{:.3} sensor-1 zeek: {line}", Timestamp::now());
            writeln!(client, "{number} syslog {} {message}", message.len()).unwrap();
        }
        writeln!(client, "{} close 0", lines.len() + 2).unwrap();
        std::io::read_to_string(client).unwrap();
    };
    let second = Timestamp::now().as_second();
    let format_row = |uid: &str| format!("{second}.000000\t{uid}\t{ADDRESS}\tF\t1");
    send_lines(&[
        "#path\tssh",
        "#fields\tts\tuid\tid.orig_h\tauth_success\tauth_attempts",
        "#types\ttime\tstring\taddr\tbool\tcount",
        &format_row("C1"),
    ]);
    send_lines(&[&format_row("C2")]);
    fleet.wait_for_score(2);
    fleet.restart_node(|_| {});
    send_lines(&[&format_row("C2"), &format_row("C3")]);
    fleet.wait_for_score(3);
}

#[test]
fn an_oversized_relp_message_or_a_hint_blocks_no_later_message() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let mut client = TcpStream::connect(fleet.get_input_address(InputKind::Relp)).unwrap();
    let (oversized, failure) = ("x".repeat(MAX_LINE_BYTES + 1), format_failure(1));
    write!(
        client,
        "1 open 14 relp_version=1\n2 syslog {} {oversized}\n0 idle 0\n3 syslog {} {failure}\n4 close 0\n",
        oversized.len(),
        failure.len()
    )
    .unwrap();
    let responses = std::io::read_to_string(client).unwrap();
    assert!(
        responses.ends_with(
            "\n2 rsp 20 500 message too long\n3 rsp 6 200 OK\n4 rsp 0\n0 serverclose 0\n"
        ),
        "{responses}"
    );
    fleet.wait_for_score(1);
    assert_eq!(fleet.get_metric("hmesh_drops_total", "line_too_long"), 1.0);
}

#[test]
fn syslog_accepts_both_framings_datagrams_and_local_times() {
    let fleet = start_single_node();
    fleet.restart_node(|config| {
        config.inputs = vec![
            build_listener(InputKind::SyslogTcp),
            build_listener(InputKind::SyslogUdp),
        ];
        config.inputs[1].time_zone = "Asia/Tokyo".to_owned().try_into().ok();
    });
    let [counted, delimited, zero_terminated] =
        [1, 2, 3].map(|port| format!("<38>{}", format_failure(port)));
    let mut client = TcpStream::connect(fleet.get_input_address(InputKind::SyslogTcp)).unwrap();
    write!(
        client,
        "{} {counted}{delimited}\r\n{zero_terminated}\0",
        counted.len()
    )
    .unwrap();
    drop(client);
    fleet.wait_for_score(3);

    let local_time = Timestamp::now()
        .in_tz("Asia/Tokyo")
        .unwrap()
        .strftime("<38>%b %e %T")
        .to_string();
    let undated =
        format!("<38>1 - crane-7 sshd 812 - - Failed password for ops from {ADDRESS} port 5 ssh2");
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for message in [format_failure_at(local_time, 4), undated] {
        socket
            .send_to(
                message.as_bytes(),
                fleet.get_input_address(InputKind::SyslogUdp),
            )
            .unwrap();
    }
    fleet.wait_for_score(5);
}

#[test]
fn equal_lines_of_a_file_count_once_each_across_restarts_and_a_rotation() {
    let fleet = start_single_node();
    let path = fleet.cluster.get_directory().join("auth.log");
    let line = format_failure(1);
    let mut file = File::create(&path).unwrap();
    writeln!(file, "\u{feff}{line}\r\n\r\n{line}").unwrap();
    fleet.restart_node(|config| config.inputs = vec![build_file_input(&path)]);
    fleet.wait_for_score(2);

    // Without its registry, the node reads the file again.
    let data_directory = fleet.cluster.get_data_directory(fleet.find_member(NODE));
    let registry_path = data_directory.join("file-registry-v1.jsonl");
    fleet.restart_node(|_| {
        fs::remove_file(&registry_path).unwrap();
        writeln!(file, "{line}").unwrap();
    });
    fleet.wait_for_score(3);

    let checkpoint = format!("[[{},", file.metadata().unwrap().len());
    assert!(wait_until(RECOVERY_TIMEOUT, || {
        fs::read_to_string(&registry_path).is_ok_and(|text| text.contains(&checkpoint))
    }));
    fleet.restart_node(|_| {
        writeln!(file, "{line}").unwrap();
        fs::rename(&path, path.with_extension("log.1")).unwrap();
        fs::write(&path, format_failure(2) + "\n").unwrap();
    });
    fleet.wait_for_score(5);
    let get_accepted_count = || fleet.get_metric("hmesh_ingest_accepted_events_total", "file");
    wait_until(RECOVERY_TIMEOUT, || get_accepted_count() >= 2.0);
    assert_eq!(get_accepted_count(), 2.0);
}

#[test]
fn a_file_that_is_rotated_after_an_early_kill_loses_no_line() {
    let fleet = start_single_node();
    let path = fleet.cluster.get_directory().join("auth.log");
    let mut file = File::create(&path).unwrap();
    writeln!(file, "{}", format_failure(1)).unwrap();
    fleet.restart_node(|config| config.inputs = vec![build_file_input(&path)]);
    fleet.wait_for_score(1);
    fleet.restart_node(|_| {
        writeln!(file, "{}", format_failure(2)).unwrap();
        assert!(
            std::process::Command::new("gzip")
                .arg(&path)
                .status()
                .unwrap()
                .success()
        );
        fs::rename(
            path.with_extension("log.gz"),
            path.with_extension("log.1.gz"),
        )
        .unwrap();
        fs::write(&path, format_failure(3) + "\n").unwrap();
    });
    fleet.wait_for_score(3);
}

#[test]
fn otlp_json_reports_rejections_and_feeds_the_health_summary() {
    use serde_json::{Value, json};
    let fleet = start_single_node();
    let unknown = format!("{:.3} crane-7 winch[5]: started", Timestamp::now());
    let records = [format_failure(1), unknown, "no time".into()]
        .map(|line| json!({"body": {"stringValue": line}}));
    let body = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]});
    let client = fleet.get_client(NODE);
    let (_, reply) = super::send_request(
        client
            .build_request(reqwest::Method::POST, "/v1/logs")
            .json(&body),
    );
    assert_eq!(reply["partialSuccess"]["rejectedLogRecords"], 1, "{reply}");
    fleet.wait_for_score(1);
    let health: Value = client.get_json("/v1/inputs/health").unwrap();
    let sample = &health["problems"][1]["sample"];
    assert!(sample.to_string().contains("winch[5]: started"), "{health}");
    let expected =
        json!({"kind": "unrecognised_lines", "subject": "winch", "value": 1, "sample": sample});
    assert!(
        health["problems"].as_array().unwrap().contains(&expected),
        "{health}"
    );
}

#[test]
fn otlp_takes_20_mib_and_counts_what_it_refuses() {
    let fleet = start_single_node();
    let records = serde_json::json!([{"body": 7}, {"body": {"stringValue": format_failure(1)}}]);
    let body = serde_json::json!({"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]});
    let post_body = |length: usize| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        let mut bytes = body.to_string().into_bytes();
        bytes.resize(length, b' ');
        encoder.write_all(&bytes).unwrap();
        let request = (fleet
            .get_client(NODE)
            .build_request(reqwest::Method::POST, "/v1/logs"))
        .header("Content-Type", "application/json")
        .header("Content-Encoding", "gzip");
        super::send_request(
            request
                .timeout(RECOVERY_TIMEOUT)
                .body(encoder.finish().unwrap()),
        )
    };
    assert_eq!(
        post_body(20 << 20).1["partialSuccess"]["rejectedLogRecords"],
        1
    );
    fleet.wait_for_score(1);
    let expected = serde_json::json!({"message": "the body exceeds 20 MiB, uncompressed"});
    assert_eq!(post_body((20 << 20) + 1), (413, expected));
    assert_eq!(post_body(10).0, 400);
    assert_eq!(fleet.get_metric("hmesh_drops_total", "invalid_record"), 1.0);
    assert_eq!(
        fleet.get_metric("hmesh_drops_total", "request_refused"),
        2.0
    );
}

#[test]
fn a_partial_line_blames_nobody_and_counts_once_when_it_is_complete() {
    let fleet = start_single_node();
    let path = fleet.cluster.get_directory().join("auth.log");
    let format_line = |user| {
        let time = Timestamp::now();
        format!(
            "{time:.3} crane-7 sshd[812]: error: PAM: Authentication failure for {user} from {ADDRESS}"
        )
    };
    // The address continues after this part.
    fs::write(&path, format_line("first")).unwrap();
    fleet.restart_node(|config| {
        config.inputs = vec![
            build_listener(InputKind::SyslogTcp),
            build_file_input(&path),
        ];
    });
    let [first, second] = [1, 2].map(format_failure);
    let after_a_line = format!("{first}\n{}", &second[..second.len() - 2]);
    for text in [
        after_a_line,
        format_line("second"),
        second.clone(),
        second + "\n",
    ] {
        let mut client = TcpStream::connect(fleet.get_input_address(InputKind::SyslogTcp)).unwrap();
        client.write_all(text.as_bytes()).unwrap();
        client.shutdown(std::net::Shutdown::Write).unwrap();
        std::io::read_to_string(client).unwrap();
    }
    assert_eq!(fleet.get_metric("hmesh_drops_total", "partial_line"), 3.0);
    fleet.wait_for_log("a message needs a newline");
    let get_waiting_bytes = || fleet.get_metric("hmesh_file_unterminated_bytes", "") as u64;
    let length = path.metadata().unwrap().len();
    assert!(wait_until(RECOVERY_TIMEOUT, || get_waiting_bytes() == length));
    fleet.wait_for_score(2);
    let mut file = fs::File::options().append(true).open(path).unwrap();
    file.write_all(b"\n").unwrap();
    fleet.wait_for_score(3);
    assert!(wait_until(RECOVERY_TIMEOUT, || get_waiting_bytes() == 0));
}

#[test]
fn more_file_inputs_than_blocking_threads_are_all_read() {
    const INPUT_COUNT: usize = 520;
    let fleet = start_single_node();
    let create_input = |index| {
        let path = fleet.cluster.get_directory().join(format!("{index}.log"));
        fs::write(
            &path,
            format!("{:.3} crane-7 cron[1]: {index}\n", Timestamp::now()),
        )
        .unwrap();
        build_file_input(&path)
    };
    fleet.restart_node(|config| config.inputs = (0..INPUT_COUNT).map(create_input).collect());
    let get_accepted_count = || fleet.get_metric("hmesh_ingest_accepted_events_total", "file");
    assert!(wait_until(RECOVERY_TIMEOUT, || get_accepted_count()
        == INPUT_COUNT as f64));
}

#[test]
fn an_event_with_too_many_array_elements_is_counted_as_a_drop() {
    let fleet = start_single_node();
    for (address_count, expected_count) in [(256, 0.0), (257, 1.0)] {
        let addresses =
            (0..address_count).map(|index| format!("198.18.{}.{}", index / 256, index % 256));
        let event = serde_json::json!({
            "@timestamp": Timestamp::now().as_millisecond(), "event.category": "authentication",
            "event.outcome": "failure", "source.ip": Vec::from_iter(addresses),
        });
        assert_eq!(
            super::send_request(fleet.build_post(event.to_string())).0,
            200
        );
        assert_eq!(
            fleet.get_metric("hmesh_drops_total", "array_limit"),
            expected_count
        );
    }
}

/// Sends `event` as one window, and returns whether it is acknowledged.
pub fn send_beats_event(fleet: &Fleet, event: &serde_json::Value) -> bool {
    let (event, one) = (event.to_string(), 1u32.to_be_bytes());
    let length = (event.len() as u32).to_be_bytes();
    let mut client = TcpStream::connect(fleet.get_input_address(InputKind::Beats)).unwrap();
    client.set_read_timeout(Some(RECOVERY_TIMEOUT)).unwrap();
    let frames: [&[u8]; 6] = [b"2W", &one, b"2J", &one, &length, event.as_bytes()];
    client.write_all(&frames.concat()).unwrap();
    // A response with sequence 0 is a keepalive.
    let mut response = [0; 6];
    while client.read_exact(&mut response).is_ok() {
        if response[2..] == one {
            return true;
        }
    }
    false
}

#[test]
fn a_beats_event_with_a_long_value_counts_once() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Beats)]);
    let event = serde_json::json!({
        "array": vec!["x".repeat(1024); MAX_LINE_BYTES / 1024],
        "padding": "x".repeat(MAX_LINE_BYTES), "message": format_failure(1),
    });
    assert!(send_beats_event(&fleet, &event) && send_beats_event(&fleet, &event));
    assert!(wait_until(RECOVERY_TIMEOUT, || fleet
        .get_score(NODE, ADDRESS)
        == 1.0));
    assert_eq!(
        fleet.get_metric("hmesh_drops_total", "event_shortened"),
        2.0
    );
}

#[test]
fn a_beats_event_with_many_members_counts_once() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Beats)]);
    let mut event = serde_json::json!({
        "@timestamp": jiff::Timestamp::now().as_millisecond(), "source.ip": ADDRESS,
        "event.category": "authentication", "event.outcome": "failure",
    });
    (0..MAX_LINE_BYTES / 512)
        .for_each(|index| event[format!("f{index}")] = "x".repeat(1024).into());
    assert!(send_beats_event(&fleet, &event) && send_beats_event(&fleet, &event));
    fleet.wait_for_score(1);
    assert_eq!(
        fleet.get_metric("hmesh_drops_total", "event_shortened"),
        2.0
    );
}

#[test]
fn an_acknowledged_line_survives_the_loss_of_its_unsynced_file() {
    let fleet = start_single_node();
    let line = format_failure(1);
    (fleet
        .get_client(NODE)
        .post_events(std::slice::from_ref(&line)))
    .unwrap();
    fleet
        .restart_node(|config| fs::remove_dir_all(config.data_directory.join("lines-v1")).unwrap());
    let directory = fleet.cluster.get_data_directory(fleet.find_member(NODE));
    let text = fs::read_to_string(directory.join("lines-v1/current")).unwrap();
    assert_eq!(
        text.matches(&serde_json::Value::from(line).to_string())
            .count(),
        1
    );
}

#[test]
fn many_original_lines_are_synced_before_the_acknowledgement_and_a_failure_refuses_no_event() {
    let fleet = start_single_node();
    fleet.restart_node(|config| {
        // Linux accepts writes to this device, and refuses to sync it.
        let directory = config.data_directory.join("lines-v1");
        fs::create_dir_all(&directory).unwrap();
        std::os::unix::fs::symlink("/dev/null", directory.join("current")).unwrap();
    });
    let lines = Vec::from_iter((1..100).map(format_failure));
    fleet.get_client(NODE).post_events(&lines).unwrap();
    assert!(fleet.get_metric("hmesh_drops_total", "matched_lines_write") >= 1.0);
}
