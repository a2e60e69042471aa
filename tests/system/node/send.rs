//! `hmesh send`.

use std::process::Output;

use super::http_api::compress_gzip;
use super::{format_failure_at, start_single_node};
use crate::harness::{Fleet, expect_failure, expect_success, run_hmesh};

fn send_file(fleet: &Fleet, name: &str, content: &[u8], options: &[&str]) -> Output {
    let path = fleet.cluster.get_directory().join(name);
    std::fs::write(&path, content).unwrap();
    let url = format!("http://{}", fleet.get_http_address());
    let arguments = [
        "send",
        path.to_str().unwrap(),
        "--url",
        &url,
        "--token",
        fleet.cluster.get_token(),
    ];
    run_hmesh(&[&arguments, options].concat())
}

#[test]
fn an_old_log_counts_only_when_shifted_and_the_same_shift_adds_nothing() {
    let fleet = start_single_node();
    // The first line is more than the rule's timespan before the last.
    let lines = ["08:00", "09:30", "10:00"]
        .map(|time| format_failure_at(format!("2019-03-01T{time}:00Z"), 1));
    let log = format!("\u{feff}{}\r\n\r\nno timestamp", lines.join("\r\n")).into_bytes();
    expect_failure(
        send_file(&fleet, "old.log", &log, &[]),
        "old.log:3: timestamp is older",
    );

    let output = send_file(&fleet, "old.log.gz", &compress_gzip(&log), &["--shift"]);
    let messages = String::from_utf8(output.stderr.clone()).unwrap();
    assert_eq!(expect_success(output), "3 accepted, 1 rejected\n");
    assert!(
        messages.contains("old.log.gz:5: event has no timestamp"),
        "{messages}"
    );
    fleet.wait_for_score(2);

    let shift = messages.lines().next().unwrap().rsplit(' ').next().unwrap();
    let log = format!(
        "{}\n{}",
        lines.join("\n"),
        format_failure_at("2019-03-01T09:45:00Z", 1)
    );
    expect_success(send_file(
        &fleet,
        "old.log",
        log.as_bytes(),
        &["--shift-by", shift],
    ));
    fleet.wait_for_score(3);
}

#[test]
fn a_zeek_header_applies_to_every_request_of_a_large_file() {
    let fleet = start_single_node();
    let row = format!(
        "{}.250000\tCHhAvVGS1DHFjwGM9\t192.0.2.1\t50000\n",
        jiff::Timestamp::now().as_second()
    );
    let log = format!(
        "#separator \\x09\n#path\tconn\n#fields\tts\tuid\tid.orig_h\tid.orig_p\n{}{{\n",
        row.repeat(50_000)
    );
    let output = send_file(&fleet, "conn.log", log.as_bytes(), &[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("conn.log:50004: invalid JSON"));
    assert_eq!(expect_success(output), "50000 accepted, 1 rejected\n");
    // A later request does not inherit the columns.
    expect_failure(
        send_file(&fleet, "conn.log", row.as_bytes(), &[]),
        "every line was rejected",
    );
}

#[test]
fn a_shift_keeps_a_log_without_years_contiguous_and_refuses_a_pipe() {
    let fleet = start_single_node();
    // A date over seven days ahead is taken for one of last year.
    let dates =
        (3..12).map(|day| jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * day));
    let dates = dates.map(|time| time.strftime("%b %e %T").to_string());
    let dates = Vec::from_iter(dates.filter(|date| !date.starts_with("Feb 29")));
    let log = String::from_iter(dates.iter().map(|date| format_failure_at(date, 1) + "\n"));
    let output = send_file(&fleet, "auth.log", log.as_bytes(), &["--shift"]);
    assert_eq!(
        expect_success(output),
        format!("{} accepted, 0 rejected\n", dates.len())
    );

    let url = format!("http://{}", fleet.get_http_address());
    let output = run_hmesh(&["send", "--shift", "/dev/null", "--url", &url]);
    expect_failure(output, "/dev/null is not a regular file");
}

#[test]
fn the_gateway_errors_of_a_proxy_are_retried() {
    use std::io::{BufRead, BufReader, Write};

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (status, stream) in [502, 504, 200].into_iter().zip(listener.incoming()) {
            let mut stream = stream.unwrap();
            (BufReader::new(&stream).lines()).find(|line| line.as_ref().unwrap() == "event");
            let body = r#"{"accepted":1,"rejected":[]}"#;
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(stream, "HTTP/1.1 {status} Mock\r\n{headers}\r\n\r\n{body}").unwrap();
        }
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "event\n").unwrap();
    let path = file.path().to_str().unwrap();
    let output = run_hmesh(&["send", path, "--url", &url, "--token", "token"]);
    assert_eq!(expect_success(output), "1 accepted, 0 rejected\n");
}
